//! Why a read or a commit was refused, and why a projection stops.

use std::time::Duration;

use daybook_format::queue::MAX_LOCKED_WEIGHT;
use daybook_format::{Hash, MAX_BODY_BYTES, Position, Timestamp};
use daybook_store::StoreError;

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    /// SQLSTATE `YD001`.
    #[error("position {requested} is beyond commit point {commit}; retry once it commits")]
    BeyondCommit { requested: Position, commit: Position },

    /// SQLSTATE `YD001`.
    #[error("that time is still in the future; the commit point is {commit}")]
    FutureTime { requested: Timestamp, clock: Timestamp, commit: Position },

    /// SQLSTATE `YD002`.
    #[error("position {requested} is no longer retained; query {horizon} or later")]
    BeforeHorizon { requested: Position, horizon: Position },

    /// SQLSTATE `YD003`. Nothing was written.
    #[error("waited {limit:?} for {awaited}; retry, or use another projection")]
    WaitLimit { limit: Duration, awaited: Awaited },

    /// SQLSTATE `57014`. Nothing was written.
    #[error("its client has canceled the request")]
    Canceled,

    /// SQLSTATE `57014`. Nothing was written.
    #[error("the request has run for as long as its client allows")]
    TimedOut,

    #[error("this projection has stopped: {0}")]
    Failed(Failure),

    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What a request was waiting for when its limit passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Awaited {
    #[error("a fresh commit point from a majority of the log replicas")]
    CommitPoint,
    #[error("this projection to apply position {0}")]
    Position(Position),
    #[error("the log's leader to take the write, which was not written")]
    Leader,
    #[error("other transactions to let go of rows that this one needs")]
    Queue,
    #[error("a log replica to answer")]
    LogAnswer,
    #[error("two of the log replicas' trees to agree on the root")]
    Agreement,
}

#[derive(Debug, thiserror::Error)]
pub enum CommitError {
    /// Nothing was written.
    #[error(transparent)]
    NotWritten(#[from] ReadError),

    /// SQLSTATE `YD003`: no result changed, but time ran out. Nothing was written.
    #[error(
        "the wait limit passed in the queue for rows that others keep changing \
         ({conflicts} conflicts); run the transaction again"
    )]
    Conflict { conflicts: u32 },

    /// SQLSTATE `YD003`. Nothing was written.
    #[error(
        "others keep changing rows that this transaction read, or the schema, and it runs too \
         long ({run_time:.1?}) to make them wait"
    )]
    Outrun { run_time: Duration },

    /// SQLSTATE `40001`. Nothing was written.
    #[error("another transaction changed a result that this one has seen")]
    Changed,

    /// SQLSTATE `40001`. Nothing was written.
    #[error("this transaction lost its locks, because their lease ran out or the leader changed")]
    Lapsed,

    /// SQLSTATE `40001`. Nothing was written.
    #[error("deadlock: this transaction and another each need what the other has locked")]
    Deadlock,

    /// SQLSTATE `55P03`.
    #[error("could not obtain the lock without waiting, or within lock_timeout")]
    Locked,

    /// SQLSTATE `54000`.
    #[error("a transaction may lock {MAX_LOCKED_WEIGHT} rows, or fewer if their keys are long")]
    TooManyLocks,

    /// SQLSTATE `40003`.
    #[error(
        "the write may or may not have committed; it is safe to send again only under the same \
         daybook.request_id"
    )]
    Unknown,

    /// SQLSTATE `54000`. Nothing was written.
    #[error(transparent)]
    TooLarge(#[from] TooLarge),
}

/// Why a write that also reads failed.
#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error(transparent)]
    TooLarge(#[from] TooLarge),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// SQLSTATE `54000`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a transaction may write at most {} MiB; split it", MAX_BODY_BYTES >> 20)]
pub struct TooLarge;

/// Why a projection has stopped for good. Its data is kept, as evidence.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("its hash at position {position} is {ours}, but the log's is {theirs}")]
    Diverged { position: Position, ours: Hash, theirs: Hash },

    #[error("it had applied position {applied}, but the log's commit point is {commit}")]
    LogRolledBack { applied: Position, commit: Position },

    #[error(
        "its rows at position {position} differ from the log's; keep its data folder as \
         evidence, and start it with an empty one"
    )]
    WrongRows { position: Position },

    #[error("its store failed: {0}")]
    Store(String),
}
