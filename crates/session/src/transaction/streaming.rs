//! Long queries inside a transaction. Their rows are not kept: a digest stands for them.
//!
//! A query borrows the run. If it is unfinished when the next statement comes, as a cursor is, it
//! keeps that run and the transaction goes on with a copy. Rows that the client takes after that
//! are not among the copy's reads, so the transaction runs again before it commits. If it has moved
//! to a later snapshot, a [`Recheck`] compares them with that one's before they leave.

use std::sync::Arc;

use daybook_format::Position;
use daybook_projection::{CommitError, ReadError, Script};
use daybook_store::Reader;
use daybook_value::Result;
use daybook_write::{commit_error, read_error};

use super::recheck::Recheck;
use super::run::Attempt;
use super::{Current, Effect, Stage, Step, Work};
use crate::host::is_drivers_query;
use crate::job::Job;
use crate::permit::Permit;
use crate::plans::Plan;
use crate::statement::Action;
use crate::stream::{self, Digest, Prefix, Seen, Source, Start};
use crate::{Claim, CopyEncoder, Outcome, RowStream, TrueAt};

/// A query whose rows are going to the client.
pub struct Streaming {
    /// Its place among the steps. Invariant: that step exists.
    place: usize,
    /// The snapshot that it reads.
    position: Position,
    seen: Seen,
    /// The rows that the run's [`Recheck`] has passed, if its step does not stand for them yet.
    confirmed: Option<Prefix>,
}

impl Work {
    /// A result that turns out to be short is an ordinary one, and can still be replaced.
    pub(super) async fn start_stream(
        &mut self,
        job: &Job,
    ) -> Result<(Effect, Option<Box<RowStream>>)> {
        let Action::Planned(source) = job.call.action() else { unreachable!("a query has a plan") };
        let run = self.run.get();
        let catalogs = (&run.catalog, run.today.as_ref().unwrap_or(&run.catalog));
        let planned = job.plan_anywhere_by_rules(source, catalogs).await?;
        let Plan::Read(plan) = &planned.plan else { unreachable!("only queries stream") };
        let (is_drivers, shows_records) =
            (is_drivers_query(source, plan), plan.needs.shows_records);
        if let Some(copy) = job.call.copy.as_deref() {
            CopyEncoder::new(copy.clone(), job.layout(&planned)?)?;
        }
        let notices = job.notices(plan, self.run.get().txn.snapshot())?;
        let claim = Claim::new(&job.caller, self.run.get().txn.held_bytes())?;
        let pin = job.caller.pins.add(self.run.get().txn.snapshot().view());
        let run = Arc::<Attempt>::from(self.run.take());
        let (position, layout) = (run.position(), job.layout(&planned)?);
        let permit = Permit::begin(job, &plan.needs, run.catalogs());
        let settings = job.settings.with_role_of_this_run();
        let (lent, moved) = (Arc::clone(&run), Job { settings, ..job.clone() });
        let source = Source {
            query: Box::new(move |is_resumed, sink| {
                let _held_with_the_run = &claim;
                lent.stream(&moved, is_resumed, sink)
            }),
            pin,
            is_repeatable: plan.is_repeatable(),
            is_packed: false,
            holds_up_writers: self.has_locks() || run.txn.has_locks(),
            digest: Some(Digest::new(Arc::clone(&layout.columns))),
        };
        let whole = match stream::start(job, source, &layout, (plan, &permit)).await {
            Ok(Start::Long(mut rows, seen)) => {
                let effect =
                    Effect { is_drivers, shows_records, ..Effect::of_stream(*seen.lock()) };
                let basis = effect.basis(job, position);
                (rows.at, rows.notices) = (Some(TrueAt { position, basis }), notices);
                let place = self.steps.len();
                self.streams.push(Streaming { place, position, seen, confirmed: None });
                self.run = Current::Lent(run);
                return Ok((effect, Some(rows)));
            }
            Ok(Start::Whole(rows)) => Ok(rows),
            Err(error) => Err(error),
        };
        self.run = Current::taken_back(run);
        let outcome = Outcome { notices, ..plan.outcome(layout, whole?, permit) };
        Ok((Effect { is_drivers, shows_records, ..outcome.into() }, None))
    }

    pub fn has_locks(&self) -> bool {
        self.attempts.is_locking() || self.run.any().is_some_and(|run| run.txn.has_locks())
    }

    /// Takes the run back from the last query, if that has it.
    pub(super) fn reclaim(&mut self) {
        if self.run.reclaim() {
            let last = self.streams.last().expect("a run is lent to the last query");
            self.steps[last.place].result = Ok(Effect::of_stream(*last.seen.lock()));
        }
    }

    /// Call when steps have been dropped. A run that was lent for one of them is ahead of the rest.
    pub(super) fn forget_unseen_stream(&mut self) {
        if self.streams.pop_if(|last| last.place >= self.steps.len()).is_some() {
            self.run.forget_lent();
        }
    }

    /// Call before a later run performs this step.
    pub(super) fn prepare_recheck(&mut self, place: usize) {
        let Ok(found) = self.streams.binary_search_by_key(&place, |it| it.place) else { return };
        let (stream, run) = (&self.streams[found], self.run.get_mut());
        let may_go_on = Arc::strong_count(&stream.seen) > 1 && self.stage != Stage::Ending;
        if may_go_on && stream.position != run.position() {
            run.rechecks.push(Arc::new(Recheck::new(place, run)));
        }
    }

    /// Drops the rechecks of queries that have ended with no rows left to compare.
    pub(super) fn drop_spent_rechecks(&mut self) {
        let Some(run) = self.run.unshared() else {
            return;
        };
        let is_spent = |Streaming { place, seen, confirmed, .. }: &Streaming| {
            let streamed = self.steps[*place].result.as_ref().ok().and_then(|it| it.streamed);
            Arc::strong_count(seen) == 1 && confirmed.or(streamed) == Some(*seen.lock())
        };
        run.rechecks.retain(|recheck| {
            let found = self.streams.binary_search_by_key(&recheck.place, |it| it.place);
            !found.is_ok_and(|found| is_spent(&self.streams[found]))
        });
    }

    /// Call before more of a query's rows leave. They must be true of the transaction's snapshot.
    /// After an error, drop the query: the rows that were refused no longer count as taken.
    pub async fn confirm_rows(&mut self) -> Result<()> {
        let (run, has_locks) = (self.run.any(), self.has_locks());
        for Streaming { place, position, seen, confirmed } in &mut self.streams {
            let (Step { order, result }, taken) = (&self.steps[*place], *seen.lock());
            let Ok(effect) = result else { continue };
            let known = confirmed.or(effect.streamed);
            if known == Some(taken) || run.is_some_and(|run| run.position() == *position) {
                continue;
            }
            let Some((run, recheck)) = run.and_then(|run| Some((run, recheck_of(run, *place)?)))
            else {
                Box::pin(self.run_again()).await?;
                return Box::pin(self.settle()).await;
            };
            let verdict = Box::pin(Arc::clone(recheck).judge(&order.job, taken, has_locks)).await;
            match verdict {
                Ok(true) => *confirmed = Some(taken),
                _ => *seen.lock() = known.unwrap_or(taken),
            }
            if !verdict? {
                let (requested, horizon) = (*position, run.txn.snapshot().horizon());
                let only_reads = !self.intent.writes() && !run.txn.has_locks();
                return Err(match only_reads && requested < horizon {
                    true => read_error(ReadError::BeforeHorizon { requested, horizon }),
                    false => commit_error(CommitError::Changed),
                });
            }
        }
        Ok(())
    }

    /// Makes the steps stand for all that the client has taken. Returns whether the run must be
    /// made again for that. One that only reads need not, if the rows are of its snapshot or were
    /// compared with it. Any that differed there have not left.
    pub(super) fn note_rows_taken(&mut self) -> bool {
        self.reclaim();
        let mut is_behind = false;
        for Streaming { place, position, seen, confirmed } in &mut self.streams {
            if let Ok(effect) = &mut self.steps[*place].result {
                let taken = *seen.lock();
                let has_grown = effect.streamed.replace(taken) != Some(taken);
                let is_confirmed = confirmed.take() == Some(taken);
                let is_checked = self.run.own().is_some_and(|run| {
                    run.position() == *position
                        || is_confirmed
                        || recheck_of(run, *place).is_some_and(|it| it.verdict(taken).is_some())
                });
                is_behind |= has_grown && (self.intent.writes() || !is_checked);
            }
        }
        is_behind
    }
}

fn recheck_of(run: &Attempt, place: usize) -> Option<&Arc<Recheck>> {
    run.rechecks.iter().find(|it| it.place == place)
}
