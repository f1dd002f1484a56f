//! A write is refused where psqlODBC may report it as saved though its commit has failed.
//!
//! With `UseDeclareFetch=1` the driver opens a block for a query's cursor. In autocommit, it
//! commits that block after the next write, and ignores the answer. Without autocommit it sends
//! the same messages up to that write, so only an earlier statement shows whose block it is.

use daybook_value::{Result, SqlError};

use super::{Session, TransactionStatus};
use crate::Call;
use crate::statement::Action;
use crate::syntax::{Command, Hold};

/// The application may have given it another name, with `SQLSetCursorName`.
pub(super) fn is_drivers_cursor(name: &str, hold: Hold) -> bool {
    name.starts_with("SQL_CUR") || hold == Hold::AsPsqlodbc
}

/// A block's first statement, not counting savepoints.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Opening {
    #[default]
    NoneYet,
    DriversCursor,
    Other,
}

impl Session {
    /// Call before each call runs.
    pub(super) fn note_opening(&mut self, call: &Call) {
        if self.status != TransactionStatus::Open || self.opening != Opening::NoneYet {
            return;
        }
        self.opening = match call.action() {
            Action::Command(Command::Savepoint(_)) => Opening::NoneYet,
            Action::Command(Command::Declare { name, with_hold, .. })
                if *with_hold != Hold::No && is_drivers_cursor(name, *with_hold) =>
            {
                Opening::DriversCursor
            }
            _ => Opening::Other,
        };
    }

    /// In autocommit, the driver ends the block when its last result is closed.
    pub(super) fn check_commit_will_be_heard(&self) -> Result<()> {
        if self.opening != Opening::DriversCursor || !self.cursors.values().any(|it| it.is_drivers)
        {
            return Ok(());
        }
        Err(SqlError::unsupported("a write in a transaction that an open result of psqlODBC began")
            .with_detail("In autocommit, the driver would ignore a failure of its commit.")
            .with_hint(
                "Close the result first, or set UseDeclareFetch=0. With autocommit off, the \
                 transaction can also start with another statement, such as SET LOCAL.",
            ))
    }
}
