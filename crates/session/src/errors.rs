//! Errors that several modules raise, and which errors are final.

pub use daybook_value::interrupt::canceled;
use daybook_value::{SqlError, SqlState};

use crate::failure::Failure;

pub fn needs_block(command: &str) -> SqlError {
    let message = format!("{command} can only be used in transaction blocks");
    SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message)
}

/// See [`Failure::is_transient`].
pub fn is_transient(error: &SqlError) -> bool {
    Failure::of(error).is_transient()
}

/// See [`Failure::ends_transaction`].
pub fn ends_transaction(error: &SqlError) -> bool {
    Failure::of(error).ends_transaction()
}

/// `None` for an error that another try would give too.
pub(crate) fn unless_final<T>(
    result: daybook_value::Result<T>,
) -> daybook_value::Result<Option<T>> {
    match result {
        Err(error) if is_transient(&error) => Err(error),
        result => Ok(result.ok()),
    }
}
