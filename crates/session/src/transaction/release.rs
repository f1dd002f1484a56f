//! Giving a transaction's results to its client, each with the position that it is true at.

use std::sync::Arc;

use daybook_format::Position;
use daybook_projection::Script;
use daybook_value::Result;

use super::{Step, Work, run};
use crate::failure::CommitStatus;
use crate::job::Job;
use crate::position::Basis;
use crate::request::Repeat;
use crate::{Outcome, TrueAt};

impl Work {
    /// Confirms the results, for a client that is about to be given them.
    pub async fn release(&mut self, released: &mut Vec<Outcome>) -> Result<()> {
        self.confirm().await?;
        if let Some(early) = self.steps.first_stamped() {
            self.steps.replace(early, Err(run::stamp_too_early()));
            return Err(run::stamp_too_early());
        }
        self.record_results(false).await?;
        self.hand_over(released, self.steps.len(), false);
        Ok(())
    }

    /// Call before [`Work::hand_over`]. It cannot fail once the transaction has written.
    pub(super) async fn record_results(&mut self, has_committed: bool) -> Result<()> {
        if self.commit_status == CommitStatus::Unwritten && self.has_held_long() {
            Box::pin(self.check_held()).await?;
        }
        if self.commit_status == CommitStatus::Unwritten && self.intent.writes() {
            Box::pin(self.permit_counts()).await?;
        }
        let is_kept = has_committed && self.steps.iter().all(|step| step.order.scopes.is_none());
        let mut has_results = false;
        for step in self.steps.held() {
            let Ok(effect) = &step.result else { break };
            has_results |= !step.order.changes_savepoints();
            if let Some(matched) = effect.matched.filter(|it| it.rows == 0 || !is_kept) {
                step.order.job.witness_count(matched, self.read_position());
            }
        }
        match self.commit_status {
            // A cancel would say that the request's id is as it was.
            CommitStatus::Unwritten if has_results && self.request.logged.is_some() => {
                self.caller.wait_to_release_uncanceled().await?;
            }
            CommitStatus::Unwritten if has_results => self.caller.wait_to_release().await?,
            CommitStatus::Unwritten => {}
            _ => self.caller.unsent.release_unsaved(),
        }
        Ok(())
    }

    /// Gives the results that have not been seen, up to `end` or the first error. They must be final.
    pub(super) fn hand_over(
        &mut self,
        released: &mut Vec<Outcome>,
        end: usize,
        has_committed: bool,
    ) {
        if end > self.steps.seen() || end == self.steps.len() {
            self.attempts.rely_on_locks();
        }
        let position = self.shown_position().filter(|_| !has_committed);
        for place in self.steps.seen()..end {
            let step = &self.steps[place];
            let at = position.and_then(|position| step.true_at(position));
            if let Some(at) = at {
                self.report.note_result(at, step.order.job.number, step.result.is_ok());
            }
            let Ok(effect) = &step.result else { break };
            let outcome = || {
                let mut outcome = Outcome { at, ..effect.outcome.clone() };
                // Only a commit completes such rows, and an error has come in its place.
                if !has_committed && !effect.stamps.is_empty() {
                    outcome.table = outcome.table.map(|it| Arc::new(it.without_rows()));
                }
                if let (Some(permit), CommitStatus::Committed(position)) =
                    (&mut outcome.permit, self.commit_status)
                {
                    permit.note_commit(position);
                }
                outcome
            };
            released.extend(effect.streamed.is_none().then(outcome));
            self.steps.see(1);
        }
    }

    /// The position that goes with the results of a transaction that is still open.
    fn shown_position(&self) -> Option<Position> {
        let run = self.run.any()?;
        let repeat = run.repeat().filter(|repeat| !repeat.has_strayed);
        Some(repeat.map_or(run.position(), Repeat::true_at))
    }
}

impl Step {
    /// `None` for a command, which reads nothing.
    fn true_at(&self, position: Position) -> Option<TrueAt> {
        let basis =
            self.result.as_ref().map_or(Basis::Present, |it| it.basis(&self.order.job, position));
        self.order.scopes.is_none().then_some(TrueAt { position, basis })
    }
}

impl run::Effect {
    /// How the result of `job` stands to the snapshot that its transaction read.
    pub(super) fn basis(&self, job: &Job, snapshot: Position) -> Basis {
        match &job.barrier {
            _ if self.is_drivers => Basis::Catalog,
            Some(barrier) if self.shows_records && barrier.may_follow(snapshot) => Basis::Between,
            _ => Basis::Present,
        }
    }
}
