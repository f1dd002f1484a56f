//! A transaction's statements, as the loop in [`daybook_projection::Script`] runs them.

use daybook_format::Position;
use daybook_projection::{Attempts, CommitError, Finish, Script, Transaction};
use daybook_runtime::yield_now;
use daybook_store::View;
use daybook_value::{Result, SqlError};
use daybook_write::{FollowUp, commit_error};

use super::run::{Attempt, Earlier};
use super::{Current, Effect, Order, Work, perform_patiently};
use crate::errors::is_transient;
use crate::failure::CommitStatus;
use crate::job::Pace;
use crate::request;
use crate::stream::Digest;
use crate::witness::Event;

/// A long run lets other sessions use the thread after this many statements.
const STEPS_PER_YIELD: usize = 64;

impl Script for Work {
    type Error = SqlError;

    fn error(error: CommitError) -> SqlError {
        commit_error(error)
    }

    fn parts(&mut self) -> (&mut Attempts, Option<&Transaction>) {
        (&mut self.attempts, self.run.own().map(|run| &run.txn))
    }

    async fn replay(&mut self, txn: Transaction) -> Result<()> {
        self.run = Current::Own(self.next_run(txn)?);
        self.perform_steps().await.inspect_err(|_| self.run.spoil())
    }

    async fn replay_briefly(&mut self, txn: Transaction) -> Result<bool> {
        if self.schema_errors.has_any() {
            return Ok(false);
        }
        let mut run = self.next_run(txn)?;
        let effects = self.steps.iter().map(|step| run.perform(&step.order, Pace::Brief).ok()?);
        let effects: Option<Vec<Effect>> = effects.collect();
        let is_plain = run.repeat().is_none()
            && !self.drawn.deferred.is_pending()
            // The snapshot lacks the uncommitted rows that this run has read.
            && !run.host_reads.has_used_snapshot();
        let Some(effects) = effects.filter(|_| is_plain) else { return Ok(false) };
        self.steps.iter_mut().zip(effects).for_each(|(step, effect)| step.result = Ok(effect));
        self.run = Current::Own(run);
        Ok(true)
    }

    async fn mend(&mut self, view: View) -> Result<bool> {
        self.mend_run(view).await
    }

    fn has_failed(&self) -> bool {
        self.steps.has_failed()
    }

    async fn is_outdated(&mut self) -> Result<bool> {
        Ok(self.has_held_long() && Box::pin(self.must_run_under_today()).await?)
    }

    /// If the request has an id, the error is recorded first.
    async fn fail(&mut self) -> Result<()> {
        let place = self.steps.failure().expect("the run has failed");
        if Box::pin(self.record_failure(place)).await? {
            return self.steps[place].result.as_ref().map(drop).map_err(Clone::clone);
        }
        Ok(())
    }

    async fn finish(&mut self) -> Result<Finish> {
        if let Earlier::Barred(error) = &self.run.get().earlier {
            let error = error.clone();
            return Err(self.fail_commit(error));
        }
        if let Some(repeat) = self.run.own().and_then(Attempt::repeat) {
            // A policy's lookups are today's, and no change of a row waits for this projection.
            if repeat.record.has_lookups() && !self.attempts.is_fresh() {
                return Ok(Finish::RunAgain);
            }
            match repeat.commit() {
                None => {
                    return Err(
                        self.fail_commit(request::reused(&self.request.id, repeat.position))
                    );
                }
                Some(Err(error)) => return Err(self.fail_commit(error.clone())),
                Some(Ok(()))
                    if repeat.record.is_ambiguous
                        && !Box::pin(self.would_write_entry(repeat.position)).await? =>
                {
                    let error = request::ambiguous(&self.request.id, repeat.position);
                    return Err(self.fail_commit(error));
                }
                Some(Ok(())) => {}
            }
            if let Some(effect) =
                self.steps.effects_mut().next().filter(|_| repeat.record.has_follow_up)
            {
                effect.follow_up =
                    Some(Box::new(FollowUp::of_repeat(repeat.record.builds.as_deref())));
            }
            self.commit_status = CommitStatus::Committed(repeat.position);
            return Ok(Finish::Held(repeat.position));
        }
        if self.drawn.deferred.is_pending() && !Box::pin(self.check_deferred()).await? {
            return Ok(Finish::RunAgain);
        }
        if self.run.get().host_reads.has_used_snapshot() {
            // The leader checks only keys, so it cannot tell that a position is stale.
            if !self.attempts.is_fresh() {
                return Ok(Finish::RunAgain);
            }
            self.run.get_mut().txn.forbid_rebases();
        }
        // A run that writes nothing cannot conflict with a change of the catalog, which would make it run again.
        if !self.run.get().txn.has_writes() && Box::pin(self.is_outdated()).await? {
            return Ok(Finish::RunAgain);
        }
        self.caller.check_canceled()?;
        let finish = self.propose(self.steps.len()).await?;
        if let Finish::Committed(at) = finish {
            self.commit_status = CommitStatus::Committed(at);
            self.caller.witness(Event::Commit { at });
            self.witness_speculative_reads(at);
            self.witness_mended_reads();
            if crate::is_shadowing() {
                Box::pin(self.shadow(at)).await;
            }
        }
        Ok(finish)
    }

    async fn begin_fresh(&mut self) -> Result<Transaction> {
        self.note_rows_taken();
        self.begin(true).await
    }

    async fn lock(&mut self) -> Result<bool> {
        let Self { caller, attempts, run, .. } = self;
        let txn = &run.get().txn;
        let lock = async { attempts.lock(txn).await.map_err(commit_error) };
        let is_current = caller.unless_canceled(lock).await;
        // The locks are held now, so this run must not pass for one that was made under them.
        run.take_if(|_| is_current == Ok(false));
        is_current
    }
}

impl Work {
    fn next_run(&mut self, txn: Transaction) -> Result<Box<Attempt>> {
        assert_eq!(
            self.commit_status,
            CommitStatus::Unwritten,
            "what may have committed is never run again"
        );
        self.run.spoil();
        self.caller.witness(Event::RunAgain);
        self.new_run(txn)
    }

    /// Performs every step, up to an error that the client has not seen.
    async fn perform_steps(&mut self) -> Result<()> {
        self.steps.take_failure();
        self.run.get_mut().is_again = true;
        for place in 0..self.steps.len() {
            if place % STEPS_PER_YIELD == STEPS_PER_YIELD - 1 {
                yield_now().await;
            }
            self.check_schema_errors(place).await?;
            let mark = self.caller.unsent.mark();
            let result = self.perform_again(place).await;
            if place < self.steps.seen() {
                self.caller.unsent.forget_since(mark);
            }
            let is_same = match (&self.steps[place].result, &result) {
                (_, Err(error)) if is_transient(error) => return Err(error.clone()),
                (Ok(before), Ok(now)) => self.looks_same(place, before, now),
                (before, now) => before.as_ref().err() == now.as_ref().err(),
            };
            if place < self.steps.seen() && !is_same {
                return Err(commit_error(CommitError::Changed));
            }
            self.steps.replace(place, result);
            if self.steps.has_failed() {
                break;
            }
        }
        if !self.steps.has_failed() {
            self.check_schema_errors(self.steps.len()).await?;
        }
        self.run.get_mut().is_again = false;
        self.note_catalog();
        Ok(())
    }

    async fn perform_again(&mut self, place: usize) -> Result<Effect> {
        self.prepare_recheck(place);
        let (step, run) = (&self.steps[place], self.run.get_mut());
        if let Ok(Effect { streamed: Some(earlier), .. }) = step.result {
            let repeat = move |run: &mut Attempt, order: &Order| {
                let digest = Digest::new(order.job.layout(&run.query(&order.job)?.1)?.columns);
                digest
                    .repeat(earlier, |sink| run.stream(&order.job, false, sink))
                    .map(Effect::of_stream)
            };
            return self.lend(step.order.clone(), repeat).await;
        }
        match run.perform(&step.order, Pace::Brief)? {
            Some(effect) => Ok(effect),
            None => self.lend(step.order.clone(), perform_patiently).await,
        }
    }

    /// The run's reads were recorded at its snapshot, which does not have the rows that they show.
    fn witness_speculative_reads(&self, committed: Position) {
        if self.run.own().is_some_and(|run| run.txn.has_speculated()) {
            let showing =
                self.steps.iter().filter(|step| step.result.as_ref().is_ok_and(Effect::shows_rows));
            showing.for_each(|step| step.order.job.witness_late(Some(committed.previous()), false));
        }
    }
}
