//! What an error does to the session.

use daybook_format::probe::planted;
use daybook_value::SqlError;

use super::state::{Doom, EarlyCommit, State};
use super::straight::Handover;
use super::{Session, TransactionStatus};
use crate::errors::is_transient;
use crate::failure::{Case, CommitStatus, Failure, Place};
use crate::settings::Scopes;
use crate::transaction::{Aborted, Work};
use crate::witness::{Refused, may_quote_value};
use crate::{Permit, Replaces};

/// What an error leaves of a transaction block.
struct Damage {
    /// The block stays open, as a failed one.
    is_in_block: bool,
    /// A command about a savepoint has not taken effect, though its client may think so.
    has_lost_savepoint: bool,
    /// The same for the `COMMIT` or `ROLLBACK`.
    has_lost_end: bool,
}

impl Session {
    /// Fails the transaction, and returns the error to show. That may be another: an earlier
    /// statement can turn out to have failed first.
    pub async fn abort(&mut self, error: SqlError) -> SqlError {
        self.abort_for_output(error).await.0
    }

    /// The same, with the permits that the error needs in order to leave, if it may quote a row.
    pub async fn abort_for_output(&mut self, met: SqlError) -> (SqlError, Vec<Permit>) {
        let met = self.abort_lookups(met).await;
        self.is_in_script = false;
        self.usage.note_error();
        let (context, person) = (self.context(), self.settings().person.clone());
        let aborted = match &mut self.work {
            Some(work) => Box::pin(work.abort(met, &mut self.released)).await,
            None => Aborted { cause: met, case: Case::default(), replaced: None, permit: None },
        };
        let (mut case, has_committed) = self.case_of(&aborted);
        let damage = self.damage_of(&aborted);
        let Aborted { cause, replaced, permit, .. } = aborted;
        let mut permits = Vec::from_iter(self.error_permit.take().into_iter().chain(permit));
        let refused = match (self.at_fault.take(), &replaced) {
            (Some(refused), _) if is_transient(&cause) => Some(refused),
            (_, Some(replaced)) => Some(Refused::Call(replaced.call.clone())),
            (refused, None) => refused,
        };
        if replaced.is_some() {
            self.positions.rewind();
        }
        self.take_position();
        self.note_statement_told();

        // The cause's own code would say that the earlier statements stand.
        case.is_lost =
            damage.has_lost_savepoint && self.work.as_ref().is_some_and(Work::has_answered);
        let chosen = case.error(cause);
        match damage.is_in_block {
            true => self.fail_block(&chosen, &damage),
            false if has_committed => self.end_committed(),
            false => self.end(Scopes::roll_back),
        }
        let final_error = (!is_transient(&chosen)).then(|| chosen.clone());
        let mut error =
            Box::pin(self.caller().witness_refusal(chosen, refused, (context, &person))).await;
        if let Some(unseen) = final_error.filter(|_| is_transient(&error)) {
            let is_of_step = replaced.is_some_and(|it| it.is_at_fault);
            self.work.iter_mut().for_each(|work| work.take_back_error(&unseen, is_of_step));
            // Its record was late. A `ROLLBACK` would now fail a request that has reserved its id
            // for good, with an error that its client never got.
            let is_lost = self.work.take_if(|work| work.has_reserved_id()).is_some();
            error = Case { place: Place::Outcome, is_lost, ..case }.error(error);
            if is_lost {
                self.state =
                    State::Doomed(Doom { error: error.clone(), has_lost_savepoint: false }.into());
            }
        }
        self.forget_cancel();
        self.renew_wait_limit();
        permits.retain(|_| may_quote_value(&error));
        (error, permits)
    }

    /// Adds what the session knows to the transaction's case. Returns too whether the failed
    /// statement has itself committed.
    fn case_of(&mut self, Aborted { cause, case, .. }: &Aborted) -> (Case, bool) {
        if let Some(Handover::Doubt) = self.handover {
            self.untold.note(CommitStatus::InDoubt);
        }
        // Later errors of this request, such as one that ends the connection, must heed these too.
        let request = if case.place == Place::Stored { case.commit } else { case.request };
        let own = self.untold.of(Replaces::Statement).max(case.commit);
        self.untold.note(own.max(request));
        let mut case = Case { commit: own, ..*case };
        if std::mem::take(&mut self.early_commit) != EarlyCommit::No {
            case.commit = self.untold.of(Replaces::Request);
        }
        if self.work.is_some() && Failure::of(cause).may_stop_repeat() {
            case = self.with_first_try(case, cause);
        }
        (case, matches!(own, CommitStatus::Committed(_)))
    }

    fn damage_of(&mut self, aborted: &Aborted) -> Damage {
        let mut damage = Damage {
            is_in_block: self.status() != TransactionStatus::Idle,
            has_lost_savepoint: self.state == State::LosingSavepoint,
            // The straight path had already come as far as the commit.
            has_lost_end: self.handover.take().is_some(),
        };
        match &aborted.replaced {
            None => {}
            Some(first) if first.is_at_fault => {
                (damage.is_in_block, damage.has_lost_savepoint) = (first.is_in_block, false);
            }
            // The client's later messages are read again, and none of them may take effect before
            // the one that ends the block.
            Some(first) => {
                damage.is_in_block |= self.state == State::Ending { was_open: true };
                damage.has_lost_end =
                    matches!(self.state, State::Ending { .. }) && !first.outlasts_end;
                damage.has_lost_savepoint |= first.loses_savepoint && !damage.has_lost_end;
            }
        }
        damage.has_lost_savepoint &=
            damage.is_in_block && !planted("sql-error-displaces-savepoint");
        damage
    }

    fn fail_block(&mut self, error: &SqlError, damage: &Damage) {
        let (failure, has_lost_savepoint) = (Failure::of(error), damage.has_lost_savepoint);
        if matches!(self.state, State::Doomed(_)) {
            assert!(self.work.is_none(), "a doomed transaction runs nothing");
        } else if has_lost_savepoint || damage.has_lost_end || failure.ends_transaction() {
            // One that has neither been answered nor written has had no conflict to report.
            let is_blank = |work: Work| !work.has_answered() && !work.tried_to_write();
            let is_lost = !(self.work.take().is_some_and(is_blank) && failure.is_transient());
            let error = Case { is_lost, ..Case::default() }.error(error.clone());
            self.state = State::Doomed(Doom { error, has_lost_savepoint }.into());
        } else {
            self.state = State::Failed;
        }
    }

    /// The error that a client may be given in place of this much, for a cause that no statement
    /// is at fault for. [`Session::abort`] does this for a statement's error.
    pub fn error_for(&self, cause: SqlError, replaces: Replaces) -> SqlError {
        let mut case = Case::after(self.untold.of(replaces));
        let has_ended =
            self.work.as_ref().is_some_and(|it| it.request_status() == CommitStatus::Ended);
        case.request = if has_ended { CommitStatus::Ended } else { CommitStatus::Unwritten };
        if replaces == Replaces::Output && Failure::of(&cause).may_stop_repeat() {
            case = self.with_first_try(case, &cause);
        }
        case.error(cause)
    }

    /// For a role that `SET ROLE` does not find. If it was dropped after its request's first try, the
    /// repeat is stopped half way, as by a denial.
    pub(super) fn unless_role_was_dropped(&self, cause: SqlError) -> SqlError {
        let is_in_request = self.status() != TransactionStatus::Idle || self.is_in_script;
        match is_in_request && !is_transient(&cause) {
            true => self.with_first_try(Case::default(), &cause).error_as(Failure::Denied, cause),
            false => cause,
        }
    }

    /// Adds what the record of the request says, since a repeat may be stopped before it finds that.
    fn with_first_try(&self, case: Case, cause: &SqlError) -> Case {
        let Ok(Some((record, position))) = self.repeated_request() else { return case };
        if case.place == Place::Aside && record.errors().any(|stored| stored == cause) {
            return Case { place: Place::Outcome, ..case };
        }
        let first_try =
            if record.has_succeeded() { CommitStatus::Committed(position) } else { case.first_try };
        Case { first_try, ..case }
    }
}
