//! The projection's refusals as SQL errors.

use daybook_projection::{CommitError, ReadError, TooLarge, WriteError};
use daybook_value::{Result, SqlError, SqlState, interrupt};

pub fn read_error(error: ReadError) -> SqlError {
    let code = match error {
        ReadError::BeyondCommit { .. } | ReadError::FutureTime { .. } => SqlState::BEYOND_COMMIT,
        ReadError::BeforeHorizon { .. } => SqlState::BEFORE_HORIZON,
        ReadError::WaitLimit { .. } => SqlState::WAIT_LIMIT,
        ReadError::Failed(_) => SqlState::CANNOT_CONNECT_NOW,
        ReadError::Canceled => return interrupt::canceled(),
        ReadError::TimedOut => return interrupt::timed_out(),
        ReadError::Store(error) => return error.into(),
    };
    SqlError::new(code, error.to_string())
}

pub fn commit_error(error: CommitError) -> SqlError {
    let code = match error {
        CommitError::NotWritten(error) => return read_error(error),
        CommitError::TooLarge(error) => return too_large(error),
        CommitError::Conflict { .. } => SqlState::WAIT_LIMIT,
        CommitError::Outrun { .. } => {
            return SqlError::new(SqlState::WAIT_LIMIT, error.to_string()).with_hint(
                "Nothing was written. Read the busy tables AS OF a position, or change fewer rows \
                 in each transaction, as CALL daybook.in_parts does. A table's owner can make its \
                 writers wait, with LOCK TABLE.",
            );
        }
        CommitError::Changed | CommitError::Lapsed | CommitError::Deadlock => {
            let message = format!("could not serialize access: {error}");
            return SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Nothing was written. Run the transaction again.");
        }
        CommitError::TooManyLocks => {
            return SqlError::limit(error.to_string())
                .with_hint("Commit more often, or have the table's owner use LOCK TABLE.");
        }
        CommitError::Locked => SqlState::LOCK_NOT_AVAILABLE,
        CommitError::Unknown => SqlState::STATEMENT_COMPLETION_UNKNOWN,
    };
    SqlError::new(code, error.to_string())
}

pub fn write_error(error: WriteError) -> SqlError {
    match error {
        WriteError::TooLarge(error) => too_large(error),
        WriteError::Store(error) => error.into(),
    }
}

pub(crate) fn too_large(error: TooLarge) -> SqlError {
    SqlError::limit(error.to_string()).with_hint(
        "Nothing was written. CALL daybook.in_parts('a name', $$UPDATE ...$$) runs an UPDATE, a \
         DELETE or an INSERT ... SELECT as many transactions.",
    )
}

pub(crate) fn denied(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
}

/// Refuses with `0A000` if a statement has a clause that is not implemented.
pub(crate) fn refuse_if(present: bool, clause: &str) -> Result<()> {
    if present { Err(SqlError::unsupported(clause)) } else { Ok(()) }
}
