//! Why a replica or a tool stops.

use std::io;

use daybook_format::{ClusterId, DecodeError, Position};

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("cannot {action} {file}: {source}; check the disk, then start again")]
    Io { action: &'static str, file: String, source: io::Error },

    #[error("syncing {file} failed: {source}; check or replace the disk, then start again")]
    SyncFailed { file: String, source: io::Error },

    #[error(
        "the log is damaged at position {position}, in {file}; \
         a running replica repairs it from a peer, and without one, restore from a backup"
    )]
    Damaged { position: Position, file: String },

    /// Says nothing about what the archives hold.
    #[error(
        "the entries up to position {floor} are in the archives, which cannot be read: {cause}"
    )]
    Archived { floor: Position, cause: String },

    #[error("{file} has format version {version}, which this build cannot read; upgrade Daybook")]
    UnknownVersion { file: String, version: u8 },

    #[error("this folder belongs to cluster {found}, not {expected}; name the right data folder")]
    WrongCluster { found: ClusterId, expected: ClusterId },

    #[error(
        "this folder holds segments of another cluster's log, as when a bundle is unpacked over \
         an old folder; move the folder aside, then unpack the bundle or start with an empty one"
    )]
    ForeignLog,

    #[error(
        "the log had reached position {had}, but this folder does not have that entry, and there \
         is no other replica; put the newer files back, or restore from a backup"
    )]
    Forgotten { had: Position },

    #[error(
        "the leader's log differs from this replica's at committed position {position}: \
         too many disks were lost or rolled back; keep every data folder as evidence"
    )]
    Forked { position: Position },

    #[error("replica {id} of {replicas} is not possible; a cluster has 1 to 9 log replicas")]
    BadShape { id: usize, replicas: usize },

    #[error("the folder already holds a log ({file}); name an empty one")]
    NotEmpty { file: String },

    #[error("the entries given after position {after} are not valid: {source}")]
    BadEntries { after: Position, source: DecodeError },

    #[error("position {requested} is past the end of the log, which is at {last}")]
    PastEnd { requested: Position, last: Position },
}

impl LogError {
    /// For `map_err` on a failed call other than a sync.
    pub(crate) fn io(action: &'static str, file: &str) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { action, file: file.to_owned(), source }
    }

    /// For `map_err` on a failed sync, which is never tried again.
    pub(crate) fn sync(file: &str) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::SyncFailed { file: file.to_owned(), source }
    }

    /// Whether freeing space would let the same call succeed.
    pub(crate) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { source, .. } if matches!(source.kind(), StorageFull | QuotaExceeded))
    }
}
