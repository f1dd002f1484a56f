//! Errors that several modules raise, and which errors are final.

pub use daybook_value::interrupt::canceled;
use daybook_value::{SqlError, SqlState};

pub fn needs_block(command: &str) -> SqlError {
    let message = format!("{command} can only be used in transaction blocks");
    SqlError::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message)
}

/// Whether an error is about this try, and not about the statement and the data. Such an error
/// is never a transaction's outcome: it is not confirmed, compared or recorded.
pub fn is_transient(error: &SqlError) -> bool {
    let class = &error.code.as_str()[..2];
    ["08", "40", "53", "54", "57", "58", "XX", "YD"].contains(&class)
        || error.code == SqlState::LOCK_NOT_AVAILABLE
}

/// Whether an error is about the whole transaction, so that no savepoint undoes it.
pub fn ends_transaction(error: &SqlError) -> bool {
    error.code.as_str().starts_with("40") || error.code == SqlState::REQUEST_CLOSED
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
