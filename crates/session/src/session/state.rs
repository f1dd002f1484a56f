//! Where a session stands in its transaction block, and the steps between those states.
//!
//! ```text
//!          BEGIN          an error           ROLLBACK TO
//!   Idle --------> Open ------------> Failed ------------> Open
//!    ^              |  \                 |
//!    |              |   `--> Doomed <----'  an error that no savepoint undoes
//!    `--- Ending <--'           COMMIT or ROLLBACK, from any state but Ending
//! ```

use daybook_value::{Result, SqlError, SqlState};

/// What the protocol tells a client of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    /// Outside BEGIN and COMMIT.
    Idle,
    Open,
    /// Only the end of the transaction, or a return to a savepoint, is accepted.
    Failed,
}

#[derive(Debug, Default, PartialEq)]
pub(super) enum State {
    /// Outside BEGIN and COMMIT. The statements before the next Sync are still one transaction.
    #[default]
    Idle,
    Open,
    /// A command about a savepoint has just failed, and `abort` is next.
    LosingSavepoint,
    /// A statement has failed, and the transaction may go on from a savepoint.
    Failed,
    /// The transaction has been dropped, and its block has yet to end.
    Doomed(Box<Doom>),
    /// Its commit or rollback has begun, and ends the block even if it fails. Only `abort` finds
    /// the session in this state.
    Ending {
        was_open: bool,
    },
}

#[derive(Debug, PartialEq)]
pub(super) struct Doom {
    /// What `COMMIT`, and each command about a savepoint, will get.
    pub error: SqlError,
    /// An error has kept a command about a savepoint from taking effect. Drivers send those unasked
    /// and hide their errors, so every other statement gets this one too.
    pub has_lost_savepoint: bool,
}

impl State {
    pub fn status(&self) -> TransactionStatus {
        match self {
            Self::Idle | Self::Ending { .. } => TransactionStatus::Idle,
            Self::Open | Self::LosingSavepoint => TransactionStatus::Open,
            Self::Failed | Self::Doomed(_) => TransactionStatus::Failed,
        }
    }

    /// Refuses a statement in a block that has failed.
    pub fn check_may_go_on(&self) -> Result<()> {
        match self {
            Self::Idle | Self::Open => Ok(()),
            Self::Doomed(doom) if doom.has_lost_savepoint => Err(doom.error.clone()),
            Self::Failed | Self::Doomed(_) => Err(SqlError::new(
                SqlState::IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block",
            )),
            Self::LosingSavepoint | Self::Ending { .. } => unreachable!("an error was not aborted"),
        }
    }

    /// For BEGIN, or a command about a savepoint that has succeeded.
    pub fn open(&mut self) {
        assert!(matches!(self, Self::Idle | Self::Open | Self::Failed), "{self:?} cannot open");
        *self = Self::Open;
    }

    /// Returns the error of a transaction that was doomed.
    pub fn begin_ending(&mut self) -> Option<SqlError> {
        let ending = Self::Ending { was_open: *self == Self::Open };
        match std::mem::replace(self, ending) {
            Self::Idle | Self::Open | Self::Failed => None,
            Self::Doomed(doom) => Some(doom.error),
            before => unreachable!("{before:?} cannot end"),
        }
    }
}

/// Whether a cursor's write has committed before the end of its request, so that its rows could leave.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum EarlyCommit {
    #[default]
    No,
    Unlabelled,
    /// It has used up a request id or a reason.
    Labelled,
}
