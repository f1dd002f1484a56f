//! Why a backup cannot be written, read or restored.

use std::path::PathBuf;

use daybook_archive::{ArchiveError, Damage, KeyId, Unsafe};
use daybook_cluster::ClusterError;
use daybook_format::{ClusterId, Position};
use daybook_log::LogError;
use daybook_node::NodeError;
use daybook_store::StoreError;

use crate::RetiredKey;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error(transparent)]
    Archive(#[from] ArchiveError),

    #[error(
        "the entries up to position {reached} are saved, but checking older parts failed: {cause}"
    )]
    Unchecked { reached: Position, cause: ArchiveError },

    #[error(
        "the backup reaches position {backup}, and the log replicas that answer have committed \
         only {cluster}; see `daybook status`"
    )]
    ClusterBehind { backup: Position, cluster: Position },

    #[error("no log replica gave {wanted} ({reasons}); see `daybook status`")]
    Unanswered { wanted: String, reasons: String },

    #[error(
        "there is no {0}, and no log replica gave the key of the backups; see `daybook status`"
    )]
    NoBackupKey(PathBuf),

    #[error(
        "nothing was added, since a retired key might open it: {0}. To back up all the same, add \
         --allow-retired-key"
    )]
    RetiredKey(RetiredKey),

    #[error("{0} is not this cluster's, so its own keys would not open the backup")]
    OtherCheckpointKey(PathBuf),

    #[error("{0} is not an archive's key; put it back from a copy")]
    BadArchiveKey(PathBuf),

    #[error(
        "the cluster already has an archive, and there is no {0}. Copy that file from where \
         `archive set` was run. If it is lost, run `daybook archive stop` and `archive rotate-key`, and \
         then set new places; or, if log replicas trim, restore a new `daybook backup`"
    )]
    KeyElsewhere(PathBuf),

    #[error(
        "the key of the cluster's last archive is not in {0}. Copy that file from where `archive \
         set` was run, or from the off-site keys. If it is lost, run `daybook archive rotate-key` first"
    )]
    KeyUnknown(PathBuf),

    #[error(
        "the snapshot of position {0} and the archived entries are from different sides of a \
         destruction of expired records"
    )]
    OtherBase(Position),

    #[error(
        "its entries up to position {0} were destroyed, so the new cluster would have to read their \
         hashes from it with the old keys; leave out --new-keys"
    )]
    NewKeysAfterCut(Position),

    #[error("a cluster may have at most {0} archives")]
    ManyArchives(usize),

    #[error(
        "{0} is one of the archives, but holds none now. If its mount is gone, mount it. To copy the \
         history there anew, add --start-again"
    )]
    Gone(String),

    #[error("{0} is named twice")]
    SameArchive(String),

    #[error(
        "{0} holds a backup from before the upgrade, which is not encrypted; name an empty place"
    )]
    PlainBackup(String),

    #[error("no projection saved the archive's settings ({0})")]
    NotSet(String),

    #[error(transparent)]
    Unsafe(#[from] Unsafe),

    #[error("this cluster has no archive; `daybook archive set` starts one")]
    NoArchive,

    #[error(
        "{0} lies in the cluster's own folder; --keys names the copy that is kept off the site"
    )]
    NoCopy(PathBuf),

    #[error(
        "{0} lies in the archive {1}, so it would be lost or read with that; keep the copy of the \
         keys apart from every archive"
    )]
    CopyInArchive(PathBuf, String),

    #[error("their cluster.toml is of another cluster, {0}")]
    CopyOfOther(ClusterId),

    #[error(
        "the keys in {0} would not restore the archives: {1}. Copy cluster.toml and keys/operator/ \
         there again"
    )]
    UnfitCopy(PathBuf, Box<Self>),

    #[error("they lack key {0}")]
    LacksKey(KeyId),

    #[error(
        "{0} has not shown that it shares the archives ({1}). Every log replica must be serving, \
         and needs each folder, or the AWS_ settings in its environment. A new archive must first \
         catch up"
    )]
    NotShared(daybook_cluster::Peer, String),

    #[error("the archive {0} cannot be relied on: {1}")]
    NotWhole(String, ArchiveError),

    #[error("no projection could ask for a snapshot: {0}")]
    NotRequested(String),

    #[error(
        "a snapshot is confirmed by a second projection, and this cluster has one; `daybook member \
         add` adds another. A restore needs no snapshot"
    )]
    NoConfirmer,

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
        "{0} opens no password of position {1}, so nobody could log in. It is not this backup's, or \
         that position is from before a restore with --new-keys. Add --new-keys"
    )]
    ClusterKeyOfOtherTime(PathBuf, Position),

    #[error("cannot read the restored roles: {0}")]
    Roles(Box<dyn std::error::Error + Send + Sync>),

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
