//! What an error does to the session.

use std::mem;

use daybook_value::{SqlError, SqlState};

use super::{Session, TransactionStatus};
use crate::errors::{ends_transaction, is_transient};
use crate::fate::{Fate, Replaces};
use crate::settings::Scopes;
use crate::witness::Refused;

impl Session {
    /// Fails the transaction, and returns the error to show. That may be another: an earlier
    /// statement can turn out to have failed first.
    pub async fn abort(&mut self, mut error: SqlError) -> SqlError {
        self.is_in_script = false;
        let (mut refused, context) = (self.at_fault.take(), self.context());
        let (person, ending) = (self.settings().person.clone(), self.ending.take());
        if let Some(Refused::Text(script)) = &refused {
            self.has_tried_to_write |= self.may_write(script);
        }
        let mut is_in_block = self.status != TransactionStatus::Idle;
        let mut is_doomed = mem::take(&mut self.has_lost_savepoint);
        if let Some(work) = &mut self.work {
            let aborted = Box::pin(work.abort(error, &mut self.released)).await;
            error = aborted.error;
            if work.fate() != Fate::Unwritten {
                self.untold.note(work.fate());
            }
            if let Some(replaced) = aborted.replaced {
                self.positions.rewind();
                if replaced.is_at_fault {
                    (is_in_block, is_doomed) = (replaced.is_in_block, false);
                } else {
                    // The client's later messages are read again, and none of them may take
                    // effect before the one that ends the block.
                    is_in_block |= ending == Some(TransactionStatus::Open);
                    is_doomed |= replaced.loses_savepoint || ending.is_some();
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
        self.await_retry(&error);
        if is_in_block {
            self.status = TransactionStatus::Failed;
            if is_doomed || ends_transaction(&error) {
                self.work = None;
                self.doom.get_or_insert_with(|| doom(&error));
            }
        } else if matches!(fate, Fate::Committed(_)) {
            self.end_committed();
        } else {
            self.end(Scopes::roll_back);
        }
        let error =
            Box::pin(self.caller().witness_refusal(error, refused, (context, &person))).await;
        self.forget_cancel();
        self.renew_wait_limit();
        error
    }
}

fn doom(cause: &SqlError) -> SqlError {
    if ends_transaction(cause) {
        return cause.clone();
    }
    let message = "the transaction cannot go on: an error kept its COMMIT, or a command about a \
                   savepoint, from taking effect";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_detail(cause.to_string())
        .with_hint("Nothing was written. Run the transaction again.")
}
