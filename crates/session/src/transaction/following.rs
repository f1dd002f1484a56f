//! A later try of a request whose errors stand gets the answers that they came with.
//!
//! It runs on today's state for as long as that gives those answers. Once it does not, the try
//! moves to the snapshot of the last error, where they are all true, and stays for as long as its
//! results need that. It can commit only from today's state. If the schema has changed since that
//! snapshot, or the horizon has passed it, the try stays on today's state and borrows the errors.
//! So it does if that snapshot would give it a new error, which today's state does not.

use std::sync::Arc;

use daybook_format::Position;
use daybook_projection::{CommitError, Script, Transaction};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, SqlState};
use daybook_write::commit_error;

use super::run::Attempt;
use super::{Effect, Order, Step, Work};
use crate::errors::is_transient;
use crate::request::{Answer, Fingerprint, Identity, Refusal};

/// What a run's results are true of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Footing {
    #[default]
    Today,
    /// The snapshot of an earlier try. Today's state was last tried with so many steps.
    Earlier { steps: usize },
    /// Today's state, but for the errors that stand.
    Borrowing,
}

/// How far a run has got.
#[derive(PartialEq, Eq)]
pub(super) enum Reached {
    /// The last step, or an error that the client has not seen.
    End,
    /// A result that the client has seen, and that differs now.
    Change,
    /// A result that the client has not seen, and for which an earlier try got another.
    OtherAnswer,
}

impl Work {
    /// Performs every step on the first footing that gives the answers that it must.
    pub(super) async fn perform_on_footing(&mut self, today: Snapshot) -> Result<()> {
        let mut reached = self.perform_steps().await?;
        let must_follow = match reached {
            Reached::End => false,
            Reached::Change => self.is_following && self.last_refusal().is_some(),
            Reached::OtherAnswer => true,
        };
        if must_follow {
            self.has_followed = true;
            if let Some(earlier) = self.earlier_snapshot(&today)? {
                reached = self.perform_on_earlier(earlier.clone()).await?;
                if reached == Reached::End
                    && let Some(place) = self.new_failure()
                {
                    self.begin_on(today.clone(), Footing::Borrowing)?;
                    reached = self.perform_steps().await?;
                    if reached != Reached::End || self.failure.is_some_and(|it| it <= place) {
                        reached = self.perform_on_earlier(earlier).await?;
                    }
                }
            }
            if reached != Reached::End {
                self.begin_on(today, Footing::Borrowing)?;
                reached = self.perform_steps().await?;
            }
        }
        if reached != Reached::End {
            return Err(commit_error(CommitError::Changed));
        }
        self.is_following = must_follow;
        Ok(())
    }

    async fn perform_on_earlier(&mut self, earlier: Snapshot) -> Result<Reached> {
        let refusals = std::mem::take(&mut self.current().refusals);
        self.begin_on(earlier, Footing::Earlier { steps: self.steps.len() })?;
        self.current().take_as_found(refusals);
        self.perform_steps().await
    }

    /// The step at which the run has stopped, unless an earlier try failed there too.
    fn new_failure(&self) -> Option<usize> {
        self.failure.filter(|&place| self.refusal_of(&self.steps[place].order, place).is_none())
    }

    fn begin_on(&mut self, snapshot: Snapshot, footing: Footing) -> Result<()> {
        self.run = None;
        let (txn, drawn) = (Transaction::new(snapshot), Arc::clone(&self.drawn));
        self.run = Some(Attempt::new(&self.caller.engine.0, txn, drawn)?);
        self.current().footing = footing;
        Ok(())
    }

    /// Privileges and plans are today's, so the schema must be too.
    fn earlier_snapshot(&self, today: &Snapshot) -> Result<Option<Snapshot>> {
        let oldest = today.horizon().max(today.view().schema_changed()).max(self.token);
        let read_at = self.last_refusal().and_then(|refusal| refusal.read_at);
        Ok(read_at.filter(|&at| at >= oldest).map(|at| today.snapshot_at(at)).transpose()?)
    }

    pub(super) fn footing(&self) -> Footing {
        self.run.as_ref().map_or(Footing::Today, |run| run.footing)
    }

    /// The position below which its run must be replaced.
    pub(super) fn oldest_run(&self) -> Position {
        if matches!(self.footing(), Footing::Earlier { .. }) { self.token } else { self.floor }
    }

    /// Makes a try that follows an earlier one run on today's state, if its results allow.
    pub(super) async fn try_today(&mut self) -> Result<()> {
        if self.footing() != Footing::Today {
            self.run = None;
            self.run_again().await?;
            self.settle().await?;
        }
        Ok(())
    }

    /// Whether a run holds an answer that may not be true of today's state.
    pub(super) fn has_untrue_answer(&self) -> bool {
        self.run.as_ref().is_some_and(|run| {
            run.has_borrowed_error || matches!(run.footing, Footing::Earlier { .. })
        })
    }

    /// Holds a step's result to what earlier tries got. Returns false if it needs another footing.
    pub(super) fn follow(
        &mut self,
        order: &Order,
        place: usize,
        result: &mut Result<Effect>,
    ) -> bool {
        let (footing, is_seen) = (self.footing(), place < self.seen);
        if self.last_refusal().is_none()
            || order.job.settings.is_read_only() && !self.tried_to_write
            || is_seen && footing == Footing::Today
            || result.as_ref().is_err_and(is_transient)
        {
            return true;
        }
        // Once its client has asked to commit, no answer can change what it sends.
        let is_free = footing != Footing::Today || self.is_committing;
        let (from_latest, from_any) =
            if is_free { (false, false) } else { self.differs_from_earlier(order, place, result) };
        // Tries have had different answers if the schema changed between them.
        self.has_followed |= from_any;
        // Should it write after all, its commit is refused for the errors that it has not met.
        self.is_other_work |= from_latest && self.is_id_left_over && !self.tried_to_write;
        if self.is_other_work {
            return true;
        }
        let Some(refusal) = self.refusal_of(order, place) else { return !from_latest };
        let error = &refusal.error;
        // The error may quote a row that the role can no longer read.
        if result
            .as_ref()
            .is_err_and(|it| it == error || it.code == SqlState::INSUFFICIENT_PRIVILEGE)
        {
            return true;
        }
        if footing == Footing::Today {
            return false;
        }
        // It may have been seen to succeed before another try failed there.
        if !is_seen || self.steps[place].result.as_ref().err() == Some(error) {
            *result = Err(SqlError::clone(error));
            let run = self.current();
            run.txn.keep_locks(run.earlier_locks);
            run.has_borrowed_error = true;
        }
        true
    }

    /// Whether the latest try that sent this step got another result, and whether any did.
    fn differs_from_earlier(
        &self,
        order: &Order,
        place: usize,
        result: &Result<Effect>,
    ) -> (bool, bool) {
        let is_drivers = result.as_ref().map_or_else(crate::is_stale, |it| it.is_drivers);
        let is_own = !is_drivers && !order.changes_savepoints();
        let Some((run, fingerprint)) = self.run.as_ref().zip(order.fingerprint).filter(|_| is_own)
        else {
            return (false, false);
        };
        let digest = || result.as_ref().ok().map(|it| Fingerprint::of_result(&order.job, it));
        let answers = run.refusals.answers_at(self.ordinal(place));
        let mut differ = answers
            .filter(|first| first.statement.fits(&order.job, fingerprint))
            .map(|first| digest() != Some(first.result));
        let from_latest = differ.next() == Some(true);
        (from_latest, from_latest || differ.any(|it| it))
    }

    /// The results that lead up to a step's error, since the last that has been recorded.
    pub(super) fn answers_before(&self, place: usize) -> Vec<Answer> {
        let start = self.refused.map_or(0, |it| it.step + 1).min(place);
        let own = self.steps[start..place].iter().filter(|step| step.is_own());
        let answer = |(place, Step { order, result }): (usize, &Step)| {
            let result = Fingerprint::of_result(&order.job, result.as_ref().ok()?);
            Some(Answer { place, statement: Identity::of(&order.job, order.fingerprint?), result })
        };
        (self.ordinal(start)..).zip(own).filter_map(answer).collect()
    }

    fn last_refusal(&self) -> Option<&Refusal> {
        self.run.as_ref().filter(|run| run.repeat().is_none())?.refusals.standing.last()
    }

    pub(super) fn refusal_of(&self, order: &Order, place: usize) -> Option<&Refusal> {
        let standing = &self.run.as_ref()?.refusals.standing;
        let (fingerprint, ordinal) =
            (order.fingerprint?, standing.first().map(|_| self.ordinal(place))?);
        let is_same = |it: &Identity| it.fits(&order.job, fingerprint);
        // A timeout or a refused lock leaves no step, so what follows it in only one try has another
        // place. That is no matter for a statement that each has sent once.
        let has_moved = |it: &&Refusal| {
            let is_before = |Step { order, .. }: &Step| {
                order.fingerprint.is_some_and(|given| it.statement.fits(&order.job, given))
            };
            it.read_at.is_some()
                && is_same(&it.statement)
                && !self.steps[..place].iter().any(is_before)
                && !standing.iter().flat_map(|it| &it.answers).any(|it| is_same(&it.statement))
        };
        let is_here = |it: &&Refusal| {
            it.place == ordinal && (is_same(&it.statement) || self.has_shape_of(it, order, place))
        };
        let in_place = standing.iter().find(is_here);
        in_place.or_else(|| standing.iter().find(has_moved))
    }

    /// A shape says which statement it is only in a try that has come the same way.
    pub(super) fn has_shape_of(&self, refusal: &Refusal, order: &Order, place: usize) -> bool {
        self.may_stand_for(refusal.shape, order) && refusal.skips == self.skips(place, Some(order))
    }

    /// A statement's values may come from an answer that no later try can have, such as a serial.
    pub(super) fn may_stand_for(&self, shape: Option<Fingerprint>, order: &Order) -> bool {
        self.has_followed && shape.is_some() && shape == Fingerprint::shape_of(&order.job)
    }

    /// Whether an earlier try sent the last statement too, and went on from it to an error. Its
    /// values may be others, once an answer has been.
    pub(super) fn is_on_way_to_refusal(&self) -> bool {
        let Some((run, Step { order, .. })) = self.run.as_ref().zip(self.steps.last()) else {
            return false;
        };
        let mut answers = run.refusals.standing.iter().flat_map(|it| &it.answers);
        let place = self.has_followed.then(|| self.ordinal(self.steps.len() - 1));
        order.fingerprint.is_some_and(|given| {
            answers.any(|it| Some(it.place) == place || it.statement.fits(&order.job, given))
        })
    }

    /// How many of the request's statements come before a step, without those of its driver.
    pub(super) fn ordinal(&self, place: usize) -> usize {
        self.steps[..place].iter().filter(|step| step.is_own()).count()
    }
}

impl Step {
    pub(super) fn is_own(&self) -> bool {
        let is_drivers = self.result.as_ref().map_or_else(crate::is_stale, |it| it.is_drivers);
        self.order.fingerprint.is_some() && !self.order.changes_savepoints() && !is_drivers
    }
}
