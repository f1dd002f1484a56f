//! Why a backup cannot be written, read or restored.

use std::path::PathBuf;

use daybook_cluster::ClusterError;
use daybook_format::{ClusterId, Position};
use daybook_log::LogError;
use daybook_node::NodeError;
use daybook_proof::{EntriesError, NoteError};
use daybook_store::StoreError;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(
        "{0:?} is neither a folder nor s3://BUCKET/PREFIX; start a folder of that name with ./"
    )]
    BadPlace(String),

    #[error("set {0} to reach S3; credentials are taken from the environment only")]
    NoCredentials(&'static str),

    #[error("the S3 endpoint {0} must start with https://, unless AWS_ALLOW_HTTP is true")]
    PlainHttp(String),

    #[error("cannot {action} {what}: {cause}")]
    Storage { action: &'static str, what: String, cause: String },

    #[error(
        "{0} overwrote a file in spite of If-None-Match, so two backups at once could spoil each \
         other there; use storage with conditional writes"
    )]
    Overwrites(String),

    #[error("{0} holds no backup")]
    NoBackup(String),

    #[error("{place} holds {file}, and no backup; a new backup needs an empty folder or prefix")]
    Occupied { place: String, file: String },

    #[error("the backup's file {file} {damage}")]
    Damaged { file: String, damage: Damage },

    #[error("the backup's file {file} has format version {version}; upgrade Daybook to read it")]
    UnknownVersion { file: String, version: u8 },

    #[error("the backup is of cluster {found}, and this is {wanted}; give it a backup of its own")]
    OtherCluster { found: ClusterId, wanted: ClusterId },

    #[error(
        "the backup and the cluster have different histories at position {0}; keep both as \
         evidence, and compare them with `daybook verify --log`"
    )]
    OtherHistory(Position),

    #[error(
        "the backup reaches position {backup}, and the log replicas that answer have committed \
         only {cluster}; see `daybook status`"
    )]
    ClusterBehind { backup: Position, cluster: Position },

    #[error("no log replica gave {wanted} ({reasons}); see `daybook status`")]
    Unanswered { wanted: String, reasons: String },

    #[error("the cluster's log cannot be copied: {0}")]
    Log(#[from] EntriesError),

    #[error("the cluster's checkpoint at position {0} does not vouch for the entries that it gave")]
    Unvouched(Position),

    #[error("the backup's file {file} was not signed with these keys: {cause}")]
    OtherKeys { file: String, cause: NoteError },

    #[error("the backup holds positions 1 to {last}, and not {requested}")]
    Outside { requested: Position, last: Position },

    #[error("there is no {0}; --keys names a folder with the old cluster.toml and keys/operator/")]
    NoKeys(PathBuf),

    #[error(
        "the backup's file head {damage}, so nothing shows whether later parts are lost. To restore \
         those that are there, add --position {last}"
    )]
    Headless { damage: Damage, last: Position },

    #[error("{0} is not this backup's: it opens none of its passwords, so nobody could log in")]
    OtherClusterKey(PathBuf),

    #[error(
        "the backup is of cluster {backup}, and the cluster.toml in --keys is of {config}. It may \
         lack the keys that the backup's receipts verify by. Give that of {backup}, or if it is \
         lost, add --accept-other-config"
    )]
    OtherConfig { backup: ClusterId, config: ClusterId },

    #[error("cannot write the restored log: {0}")]
    Build(#[from] LogError),

    #[error("cannot replay the restored log: {0}")]
    Replay(#[from] StoreError),

    #[error(transparent)]
    Cluster(#[from] ClusterError),

    #[error(transparent)]
    Node(#[from] NodeError),
}

/// What is wrong with one file. Each reads on from the file's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("is missing")]
    Missing,
    #[error("is damaged or cut short")]
    Unreadable,
    #[error("holds the entries from position {0}, so it was renamed or swapped")]
    Misnamed(Position),
    #[error("belongs to cluster {0}")]
    OtherCluster(ClusterId),
    #[error("has entries that do not give its hashes, so one was altered, dropped, added or moved")]
    Unchained,
    #[error("does not follow from the parts before it")]
    Unjoined,
    #[error("has entries that its checkpoint does not vouch for")]
    Unvouched,
    #[error("starts inside another part")]
    Stray,
}

impl Damage {
    pub(crate) fn of(self, file: impl Into<String>) -> BackupError {
        BackupError::Damaged { file: file.into(), damage: self }
    }
}
