//! Bringing a transaction in line with an error.
//!
//! The results before the error are confirmed and given first. If that cannot be done, the error
//! takes the place of the first of them, and all the rest are forgotten. An error that takes
//! another statement's place always passes through the fate of the request.

use daybook_format::probe::planted;
use daybook_projection::Script;
use daybook_value::{Result, SqlError, SqlState};

use super::{Order, Stage, Work, run};
use crate::errors::{ends_transaction, is_transient};
use crate::fate::Fate;
use crate::job::Pace;
use crate::request::{self, Fingerprint, Part, Recorded, Repeat};
use crate::{Call, Outcome, Permit};

pub struct Aborted {
    pub error: SqlError,
    /// `None` if every held result has been given.
    pub replaced: Option<Replaced>,
    /// What an error in this one's place would hide.
    pub fate: Fate,
    /// For the rows that the error may quote.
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
    pub async fn abort(&mut self, mut error: SqlError, released: &mut Vec<Outcome>) -> Aborted {
        let is_stored = |repeat: &Repeat| is_transient(&error) && repeat.has_just_given(&error);
        let stored = self.repeat().is_some_and(is_stored).then(|| error.clone());
        let mut are_true = self.steps.has_failed() && !is_transient(&error);
        if !self.steps.has_failed() && self.may_confirm_before(&error) {
            match self.confirm_before(&error).await {
                Ok(()) => are_true = true,
                Err(earlier) if !is_transient(&earlier) => (error, are_true) = (earlier, true),
                Err(other) if !is_transient(&error) || ends_transaction(&other) => error = other,
                Err(_) => {}
            }
        }
        let (fate_of_request, first_try) =
            (self.fate_of_request(), self.repeat().map(Repeat::fate));
        let permit = self.permit_of_error();
        let must_replace = self.stage == Stage::OutputFailed && !self.steps.has_failed();
        if are_true && self.attempts.is_fresh() {
            let recorded = self.record_results(false).await;
            let mut end = self.steps.len();
            if must_replace || recorded.is_err() {
                // Commands about savepoints show nothing, so they need no record.
                let held = self.steps.held().iter().rev().skip(1).rev();
                end = self.steps.seen()
                    + held.take_while(|step| step.order.changes_savepoints()).count();
            }
            error = recorded.err().filter(|_| !is_transient(&error)).unwrap_or(error);
            // From a savepoint, it could go on to commit rows that it has not been given.
            let reached = self.steps.failure().map_or(end, |failure| failure.min(end));
            if let Some(early) = self.steps.first_stamped().filter(|&it| it < reached)
                && self.steps[early..reached].iter().any(|step| step.order.is_savepoint())
            {
                (end, error) = (early, run::stamp_too_early());
            }
            self.hand_over(released, end, false);
        }
        if self.steps.iter().all(|step| !step.order.is_savepoint()) {
            self.attempts.unlock();
        }
        let is_at_fault =
            self.steps.take_failure() == Some(self.steps.seen()) && !is_transient(&error);
        let keeps_run = !is_at_fault && self.has_lost_readers_query();
        let loses_savepoint = self.steps.holds_savepoint_command();
        let replaced = self.steps.held().first().map(|step| Replaced {
            call: step.order.job.call.clone(),
            is_in_block: step.order.is_in_block,
            is_at_fault,
            loses_savepoint: loses_savepoint && !keeps_run,
            outlasts_end: keeps_run && !self.has_locks(),
        });
        let displaces_answer =
            replaced.is_some() && !is_at_fault && !planted("sql-stored-error-out-of-place");
        // A repeat is given its first try's transient errors as they were, each in its own place.
        let is_as_stored = !displaces_answer && stored.as_ref() == Some(&error);
        let fate = if is_as_stored { self.fate } else { fate_of_request };
        // A repeat is given the same error, so that it goes on in the same way.
        let held = self.steps.held().first().map(|step| step.order.clone());
        let taken_back = self.request.taken_back.take().map(|order| *order);
        let failed = held
            .or(taken_back)
            .filter(|it| is_transient(&error) && !it.job.settings.request_id.is_empty());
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
        if let Some(Order { job, .. }) = &failed {
            self.note_aside(Recorded::new(job, Fingerprint::of(job), Part::Aside, Err(&error)));
        }
        let was_ending = std::mem::take(&mut self.stage) == Stage::Ending;
        if error == request::contested() {
            error = self.close_id().await.unwrap_or(error);
        } else if was_ending && error.code == SqlState::SERIALIZATION_FAILURE {
            self.free_id().await;
        }
        self.request.logged = None;
        if let Some(first_try) = first_try.filter(|_| displaces_answer) {
            error = first_try.qualify(error);
        }
        Aborted { error, replaced, fate, permit }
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
    fn may_confirm_before(&self, error: &SqlError) -> bool {
        if self.steps.held().is_empty() || self.fate != Fate::Unwritten {
            return false;
        }
        let is_at_hand = self.attempts.is_fresh() && self.run.own().is_some();
        let may_go_on = self.stage != Stage::Ending && !ends_transaction(error);
        !is_transient(error) || may_go_on && (is_at_hand || self.steps.holds_savepoint_command())
    }

    async fn confirm_before(&mut self, error: &SqlError) -> Result<()> {
        if is_transient(error) && self.run.any().is_none() {
            self.run_again().await?;
        }
        self.confirm().await
    }
}
