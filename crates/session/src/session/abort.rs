//! What an error does to the session.

use daybook_format::probe::planted;
use daybook_value::{SqlError, SqlState};

use super::straight::Handover;
use super::{Session, TransactionStatus};
use crate::Permit;
use crate::errors::{ends_transaction, is_transient};
use crate::fate::{Fate, Replaces};
use crate::settings::Scopes;
use crate::transaction::Work;
use crate::witness::{Refused, may_quote_value};

impl Session {
    /// Fails the transaction, and returns the error to show. That may be another: an earlier
    /// statement can turn out to have failed first.
    pub async fn abort(&mut self, error: SqlError) -> SqlError {
        self.abort_for_output(error).await.0
    }

    /// The same, with the permits that the error needs in order to leave, if it may quote a row.
    pub async fn abort_for_output(&mut self, mut error: SqlError) -> (SqlError, Vec<Permit>) {
        let mut permits = Vec::from_iter(self.error_permit.take());
        let handover = self.handover.take();
        if let Some(Handover::Doubt) = handover {
            self.untold.note(Fate::InDoubt);
        }
        self.is_in_script = false;
        self.usage.note_error();
        let (mut refused, context) = (self.at_fault.take(), self.context());
        let (person, ending) = (self.settings().person.clone(), self.ending.take());
        let mut is_in_block = self.status != TransactionStatus::Idle;
        // The straight path had already come as far as the commit.
        let mut has_lost_end = handover.is_some();
        if let Some(work) = &mut self.work {
            let aborted = Box::pin(work.abort(error, &mut self.released)).await;
            error = aborted.error;
            permits.extend(aborted.permit);
            if aborted.fate != Fate::Unwritten {
                self.untold.note(aborted.fate);
            }
            if aborted.replaced.as_ref().is_none_or(|replaced| !replaced.is_at_fault) {
                error = self.unless_committed_earlier(error);
            }
            if let Some(replaced) = aborted.replaced {
                self.positions.rewind();
                if replaced.is_at_fault {
                    (is_in_block, self.has_lost_savepoint) = (replaced.is_in_block, false);
                } else {
                    // The client's later messages are read again, and none of them may take
                    // effect before the one that ends the block.
                    is_in_block |= ending == Some(TransactionStatus::Open);
                    has_lost_end = ending.is_some() && !replaced.outlasts_end;
                    self.has_lost_savepoint |= replaced.loses_savepoint && !has_lost_end;
                }
                if refused.is_none() || !is_transient(&error) {
                    refused = Some(Refused::Call(replaced.call));
                }
            }
            self.take_position();
        }
        let fate = self.untold.of(Replaces::Statement);
        self.note_told(Replaces::Statement);
        error = fate.qualify(error);
        if std::mem::take(&mut self.has_committed_early) {
            error = self.qualify(error, Replaces::Request);
        }
        if is_in_block {
            self.status = TransactionStatus::Failed;
            self.has_lost_savepoint &= !planted("sql-error-displaces-savepoint");
            if self.has_lost_savepoint && self.work.as_ref().is_some_and(Work::has_answered) {
                // Its own code would say that the earlier statements stand.
                error = doom(&error);
            }
            if self.has_lost_savepoint || has_lost_end || ends_transaction(&error) {
                // One that has neither been answered nor written has had no conflict to report.
                let is_blank = |work: Work| !work.has_answered() && !work.tried_to_write();
                let stands = self.work.take().is_some_and(is_blank) && is_transient(&error);
                self.doom.get_or_insert_with(|| if stands { error.clone() } else { doom(&error) });
            }
        } else if matches!(fate, Fate::Committed(_)) {
            self.end_committed();
        } else {
            self.end(Scopes::roll_back);
        }
        let was_final = !is_transient(&error);
        error = Box::pin(self.caller().witness_refusal(error, refused, (context, &person))).await;
        // A `ROLLBACK` would now fail the request for good, with an error that its client never got.
        if was_final
            && is_transient(&error)
            && self.work.as_ref().is_some_and(Work::has_reserved_id)
        {
            error = doom(&error);
            (self.work, self.doom) = (None, Some(error.clone()));
        }
        self.forget_cancel();
        self.renew_wait_limit();
        let error = fate.qualify(error);
        permits.retain(|_| may_quote_value(&error));
        (error, permits)
    }

    /// That of the commits whose answers are in this part, until [`Session::note_told`].
    pub fn fate_of(&self, part: Replaces) -> Fate {
        self.untold.of(part)
    }

    /// A `REVOKE` or the horizon can stop a repeat half way. No client retries those errors, so they
    /// would say that a request which has committed had failed.
    pub fn unless_committed_earlier(&self, error: SqlError) -> SqlError {
        match error.code {
            SqlState::INSUFFICIENT_PRIVILEGE | SqlState::BEFORE_HORIZON => self.as_repeats(error),
            _ => error,
        }
    }

    /// The same for a role that is not found.
    pub(super) fn unless_role_was_dropped(&self, error: SqlError) -> SqlError {
        let is_in_request = self.status != TransactionStatus::Idle || self.is_in_script;
        match is_in_request && !is_transient(&error) {
            true => self.as_repeats(error),
            false => error,
        }
    }

    fn as_repeats(&self, error: SqlError) -> SqlError {
        if let Ok(Some((record, position))) = self.repeated_request()
            && record.has_succeeded()
            && record.errors().all(|stored| *stored != error)
        {
            return Fate::Committed(position).qualify(error);
        }
        error
    }
}

fn doom(cause: &SqlError) -> SqlError {
    if ends_transaction(cause) {
        return cause.clone();
    }
    let message = "the transaction cannot go on: an error kept its COMMIT, or a command about a \
                   savepoint, from taking effect";
    let (code, hint) = match is_transient(cause) && !cause.code.as_str().starts_with("54") {
        true => {
            (SqlState::SERIALIZATION_FAILURE, "Nothing was written. Run the transaction again.")
        }
        false => (SqlState::TRANSACTION_ROLLBACK, "Nothing was written."),
    };
    SqlError::new(code, message).with_detail(cause.to_string()).with_hint(hint)
}
