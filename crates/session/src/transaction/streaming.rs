//! Long queries inside a transaction. Their rows are not kept: a digest stands for them.
//!
//! A query borrows the run. If it is unfinished when the next statement comes, as a cursor is, it
//! keeps that run and the transaction goes on with a copy. Rows that the client takes after that
//! are not among the copy's reads, so the transaction runs again before it commits. If it has moved
//! to a later snapshot, it does so before they leave.

use std::sync::Arc;

use daybook_format::Position;
use daybook_projection::Script;
use daybook_value::Result;

use super::run::Attempt;
use super::{Effect, Work};
use crate::host::is_drivers_query;
use crate::job::Job;
use crate::plans::Plan;
use crate::position::Basis;
use crate::stream::{self, Digest, Seen, Source, Start};
use crate::{Claim, CopyEncoder, RowStream, TrueAt};

/// A query whose rows are going to the client.
pub struct Streaming {
    /// Its place among the steps.
    place: usize,
    /// The snapshot that it reads.
    position: Position,
    seen: Seen,
}

impl Work {
    /// A result that turns out to be short is an ordinary one, and can still be replaced.
    pub(super) async fn start_stream(&mut self, job: &Job) -> Result<(Effect, Option<RowStream>)> {
        let (source, planned) = self.current().query(job)?;
        let Plan::Read(plan) = &planned.plan else { unreachable!("only queries stream") };
        let is_drivers = is_drivers_query(source, plan);
        if let Some(copy) = job.call.copy.as_deref() {
            CopyEncoder::new(copy.clone(), job.layout(&planned))?;
        }
        let claim = Claim::new(&job.caller, self.current().txn.held_bytes())?;
        let run = Arc::new(self.run.take().expect("a run has begun"));
        let (position, layout) = (run.position(), job.layout(&planned));
        let (lent, moved) = (Arc::clone(&run), job.clone());
        let source = Source {
            query: Box::new(move |is_resumed, sink| {
                let _held_with_the_run = &claim;
                lent.stream(&moved, is_resumed, sink)
            }),
            is_repeatable: plan.is_repeatable(),
            is_packed: false,
            digest: Some(Digest::new(Arc::clone(&layout.columns))),
        };
        let whole = match stream::start(job, source, &layout, plan).await {
            Ok(Start::Long(mut rows, seen)) => {
                let effect = Effect { is_drivers, ..Effect::of_stream(*seen.lock()) };
                let basis = if is_drivers { Basis::Catalog } else { Basis::Present };
                rows.at = Some(TrueAt { position, basis });
                self.streams.push(Streaming { place: self.steps.len(), position, seen });
                self.lent = Some(run);
                return Ok((effect, Some(*rows)));
            }
            Ok(Start::Whole(rows)) => Ok(rows),
            Err(error) => Err(error),
        };
        self.run = Some(take_back(run));
        Ok((Effect { is_drivers, ..plan.outcome(layout, whole?).into() }, None))
    }

    /// Takes the run back from the last query, if that has it.
    pub(super) fn reclaim(&mut self) {
        let (Some(run), Some(last)) = (self.lent.take(), self.streams.last()) else { return };
        // If the step was dropped unseen, the run is ahead of the steps and must be made again.
        let Some(step) = self.steps.get_mut(last.place) else {
            self.streams.pop();
            return;
        };
        step.result = Ok(Effect::of_stream(*last.seen.lock()));
        self.run = Some(take_back(run));
    }

    /// Call before more of a query's rows leave. They must be true of the transaction's snapshot.
    pub async fn confirm_rows(&mut self) -> Result<()> {
        let at = self.run.as_ref().or(self.lent.as_deref()).map(Attempt::position);
        let is_unchecked = |Streaming { place, position, seen }: &Streaming| {
            let effect = self.steps.get(*place).and_then(|step| step.result.as_ref().ok());
            at != Some(*position) && effect.is_some_and(|it| it.streamed != Some(*seen.lock()))
        };
        if self.streams.iter().any(is_unchecked) {
            Box::pin(self.run_again()).await?;
            Box::pin(self.settle()).await?;
        }
        Ok(())
    }

    /// Makes the steps stand for all that the client has taken. Returns whether the run must be
    /// made again for that, which one that only reads need not while it has the same snapshot.
    pub(super) fn note_rows_taken(&mut self) -> bool {
        self.reclaim();
        let (mut is_behind, at) = (false, self.run.as_ref().map(Attempt::position));
        for Streaming { place, position, seen } in &self.streams {
            if let Some(Ok(effect)) = self.steps.get_mut(*place).map(|step| &mut step.result) {
                let seen = *seen.lock();
                let has_grown = effect.streamed.replace(seen) != Some(seen);
                is_behind |= has_grown && (self.tried_to_write || at != Some(*position));
            }
        }
        is_behind
    }
}

fn take_back(run: Arc<Attempt>) -> Attempt {
    Arc::try_unwrap(run).unwrap_or_else(|lent| lent.fork())
}
