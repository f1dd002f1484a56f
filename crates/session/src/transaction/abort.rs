//! Bringing a transaction in line with an error.
//!
//! The results before the error are confirmed and given first. If that cannot be done, the error
//! takes the place of the first of them, and all the rest are forgotten. This finds the cause and its
//! place. What the client is then told is chosen in [`crate::failure`].

use daybook_format::probe::planted;
use daybook_projection::Script;
use daybook_value::{SqlError, SqlState};

use super::{Order, Stage, Work, run};
use crate::errors::is_transient;
use crate::failure::{Case, CommitStatus, Failure, Place};
use crate::job::Pace;
use crate::request::{self, Fingerprint, Part, Recorded, Repeat};
use crate::{Call, Outcome, Permit};

pub struct Aborted {
    /// It may be another than the one that was met: an earlier statement can turn out to fail first.
    pub cause: SqlError,
    pub case: Case,
    /// `None` if every held result has been given.
    pub replaced: Option<Replaced>,
    /// For the rows that the cause may quote.
    pub permit: Option<Permit>,
}

/// The statement whose result an error stands in for.
pub struct Replaced {
    pub call: Call,
    /// It came after BEGIN.
    pub is_in_block: bool,
    /// The error is that statement's outcome, so the later ones were never to run.
    pub is_at_fault: bool,
    /// It, or a later one, was a command about a savepoint, and the transaction cannot do without.
    pub loses_savepoint: bool,
    /// The transaction only reads, so a `COMMIT` that the error has cut short has changed nothing.
    pub outlasts_end: bool,
}

impl Work {
    pub async fn abort(&mut self, met: SqlError, released: &mut Vec<Outcome>) -> Aborted {
        let is_stored = |repeat: &Repeat| is_transient(&met) && repeat.has_just_given(&met);
        let stored = self.repeat().is_some_and(is_stored).then(|| met.clone());
        let (cause, are_true) = self.confirm_before(met).await;
        let (request, permit) = (self.request_status(), self.permit_of_error());
        let first_try = self.repeat().map(Repeat::commit_status).unwrap_or_default();
        let cause = match are_true && self.attempts.is_fresh() {
            true => self.release_before(cause, released).await,
            false => cause,
        };
        let replaced = self.forget_held(&cause);
        let place = match &replaced {
            Some(replaced) if replaced.is_at_fault => Place::Outcome,
            Some(_) if !planted("sql-stored-error-out-of-place") => Place::Held,
            _ if stored.as_ref() == Some(&cause) => Place::Stored,
            _ => Place::Aside,
        };
        let case = Case { place, commit: self.commit_status, request, first_try, is_lost: false };
        Aborted { cause: self.settle_id(cause).await, case, replaced, permit }
    }

    /// Returns the cause that counts, and whether the held results before it are true.
    async fn confirm_before(&mut self, met: SqlError) -> (SqlError, bool) {
        let failure = Failure::of(&met);
        if self.steps.has_failed() || !self.may_confirm_before(failure) {
            return (met, self.steps.has_failed() && !failure.is_transient());
        }
        let confirmed = async {
            if failure.is_transient() && self.run.any().is_none() {
                self.run_again().await?;
            }
            self.confirm().await
        };
        let Err(other) = confirmed.await else { return (met, true) };
        match Failure::of(&other) {
            earlier if !earlier.is_transient() => (other, true),
            later if later.ends_transaction() || !failure.is_transient() => (other, false),
            _ => (met, false),
        }
    }

    /// Gives as many of those true results as may leave. Returns the cause that follows them.
    async fn release_before(&mut self, cause: SqlError, released: &mut Vec<Outcome>) -> SqlError {
        let must_replace = self.stage == Stage::OutputFailed && !self.steps.has_failed();
        let recorded = self.record_results(false).await;
        let mut end = self.steps.len();
        if must_replace || recorded.is_err() {
            // Commands about savepoints show nothing, so they need no record.
            let held = self.steps.held().iter().rev().skip(1).rev();
            end =
                self.steps.seen() + held.take_while(|step| step.order.changes_savepoints()).count();
        }
        // From a savepoint, it could go on to commit rows that it has not been given.
        let reached = self.steps.failure().map_or(end, |failure| failure.min(end));
        let early = self.steps.first_stamped().filter(|&early| {
            early < reached && self.steps[early..reached].iter().any(|it| it.order.is_savepoint())
        });
        self.hand_over(released, early.unwrap_or(end), false);
        match recorded {
            _ if early.is_some() => run::stamp_too_early(),
            Err(unrecorded) if !is_transient(&cause) => unrecorded,
            _ => cause,
        }
    }

    /// Drops the results that are still held, and returns the first of them.
    fn forget_held(&mut self, cause: &SqlError) -> Option<Replaced> {
        if self.steps.iter().all(|step| !step.order.is_savepoint()) {
            self.attempts.unlock();
        }
        let is_at_fault =
            self.steps.take_failure() == Some(self.steps.seen()) && !is_transient(cause);
        let keeps_run = !is_at_fault && self.has_lost_readers_query();
        let loses_savepoint = self.steps.holds_savepoint_command();
        let first = self.steps.held().first().map(|step| step.order.clone());
        let replaced = first.as_ref().map(|order| Replaced {
            call: order.job.call.clone(),
            is_in_block: order.is_in_block,
            is_at_fault,
            loses_savepoint: loses_savepoint && !keeps_run,
            outlasts_end: keeps_run && !self.has_locks(),
        });
        let taken_back = self.request.taken_back.take().map(|order| *order);
        self.request.asides.forget_after(self.steps.seen());
        self.schema_errors.forget_after(self.steps.seen());
        if is_at_fault {
            self.see_error();
        } else if keeps_run {
            // Another run would be on a later snapshot, and a reader sees only one.
            self.run.reclaim();
            if loses_savepoint {
                self.restore_savepoints();
            }
        } else if replaced.is_some() {
            self.run.spoil();
        }
        self.steps.forget_held();
        self.forget_unseen_stream();
        // A repeat is given the same error, so that it goes on in the same way.
        if let Some(Order { job, .. }) = &first.or(taken_back)
            && is_transient(cause)
            && !job.settings.request_id.is_empty()
        {
            self.note_aside(Recorded::new(job, Fingerprint::of(job), Part::Aside, Err(cause)));
        }
        replaced
    }

    /// Closes an id that another try has reserved, or frees its own after a conflict of its commit.
    async fn settle_id(&mut self, cause: SqlError) -> SqlError {
        let was_ending = std::mem::take(&mut self.stage) == Stage::Ending;
        self.request.logged = None;
        if cause == request::contested() {
            return self.close_id().await.unwrap_or(cause);
        }
        if was_ending && cause.code == SqlState::SERIALIZATION_FAILURE {
            self.free_id().await;
        }
        cause
    }

    /// Call when a transient error has taken the place of the final one that [`Work::abort`] gave.
    /// Its client has not seen that, so no later run need give it again. A request keeps it, since
    /// its record has every statement.
    pub fn take_back_error(&mut self, error: &SqlError, is_of_step: bool) {
        match is_of_step {
            _ if !self.request.id.is_empty() => {}
            true => self.steps.forget_last_seen(),
            false => self.schema_errors.take_back(error, self.steps.len()),
        }
    }

    /// Call when the error under way has no statement of its own.
    pub fn note_failed_output(&mut self) {
        self.stage = Stage::OutputFailed;
    }

    /// Goes on past a query that has failed, if it is all that the client has not seen. Its error
    /// is final, so every later run must give it too.
    pub fn pass_over_failure(&mut self) {
        if let Some(place) = self.steps.take_failure() {
            assert_eq!(
                (place, place + 1),
                (self.steps.seen(), self.steps.len()),
                "results are held"
            );
            self.attempts.rely_on_locks();
            self.see_error();
        }
    }

    /// If so, the held statements have changed nothing in the run but its savepoints.
    fn has_lost_readers_query(&self) -> bool {
        let held = self.steps.held();
        !self.intent.writes()
            && self.has_answered()
            && self.run.any().is_some_and(|run| run.repeat().is_none())
            && held.first().is_some_and(|step| !step.order.changes_savepoints())
            && held.iter().all(|step| !step.order.job.call.takes_locks())
    }

    /// Gives a reader the savepoints that its client has been told of.
    fn restore_savepoints(&mut self) {
        let run = self.run.get_mut();
        run.savepoints.clear();
        let told = self.steps[..self.steps.seen()].iter().filter(|step| step.result.is_ok());
        let mut commands = told.filter(|step| step.order.changes_savepoints());
        if commands.any(|step| run.perform(&step.order, Pace::Brief).is_err()) {
            self.run.spoil();
        }
    }

    /// A transient error is not kept waiting for results that nothing can come to depend on.
    fn may_confirm_before(&self, failure: Failure) -> bool {
        if self.steps.held().is_empty() || self.commit_status != CommitStatus::Unwritten {
            return false;
        }
        let is_at_hand = self.attempts.is_fresh() && self.run.own().is_some();
        let may_go_on = self.stage != Stage::Ending && !failure.ends_transaction();
        !failure.is_transient() || may_go_on && (is_at_hand || self.steps.holds_savepoint_command())
    }
}
