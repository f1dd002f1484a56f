//! Why an archive cannot be written or read.

use daybook_format::{ClusterId, Position};
use daybook_proof::{EntriesError, NoteError};

use crate::KeyId;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error(
        "{0:?} is neither a folder nor s3://BUCKET/PREFIX; start a folder of that name with ./"
    )]
    BadPlace(String),

    #[error("set {0} to reach S3; credentials are taken from the environment only")]
    NoCredentials(&'static str),

    #[error("the S3 endpoint {0} must start with https://, unless AWS_ALLOW_HTTP is true")]
    PlainHttp(String),

    /// Says nothing about what the place holds.
    #[error("cannot {action} {what}: {cause}")]
    Storage { action: &'static str, what: String, cause: String },

    #[error("cannot write {0}: its storage is full")]
    Full(String),

    #[error("{0} is in cold storage; have S3 restore it before it is read")]
    Cold(String),

    #[error(
        "{0} overwrote a file in spite of If-None-Match or If-Match, so two writers at once could \
         spoil each other there; use storage with conditional writes"
    )]
    Overwrites(String),

    #[error(
        "{0} and {1} are the same place, or one lies in the other, so they are one copy; give each \
         archive a place of its own with `daybook archive set`"
    )]
    NotApart(String, String),

    #[error("{0} holds no backup or archive")]
    Empty(String),

    #[error(
        "{place} holds {file}, and no backup or archive; a new one needs an empty folder or prefix"
    )]
    Occupied { place: String, file: String },

    #[error("its file {file} {damage}")]
    Damaged { file: String, damage: Damage },

    #[error("its file {file} {damage}, and cannot be written again: {cause}")]
    Unmended { file: String, damage: Damage, cause: Box<Self> },

    #[error("its file {file} has format version {version}; upgrade Daybook to read it")]
    UnknownVersion { file: String, version: u8 },

    #[error("{place} is of cluster {found}, and this is {wanted}; give it a place of its own")]
    OtherCluster { place: String, found: ClusterId, wanted: ClusterId },

    #[error(
        "it and the cluster have different histories at position {0}; keep both as evidence, and \
         compare them with `daybook verify --log`"
    )]
    OtherHistory(Position),

    #[error(
        "it reaches position {archive}, and the cluster has committed only {cluster}. The cluster may \
         have been rolled back; keep the archive, which has the later entries"
    )]
    Ahead { archive: Position, cluster: Position },

    #[error("the cluster's log cannot be copied: {0}")]
    Log(#[from] EntriesError),

    #[error("the cluster's checkpoint at position {0} does not vouch for the entries that it gave")]
    Unvouched(Position),

    #[error("its file {file} was not signed with these keys: {cause}")]
    OtherKeys { file: String, cause: NoteError },

    #[error(
        "its file {file} is encrypted with key {key}, which is not among those given; it needs the \
         cluster's keys/operator/, as that was when the file was written or later"
    )]
    NoKey { file: String, key: KeyId },

    #[error("there is no key to encrypt with; run this where keys/operator/ is whole")]
    Keyless,

    #[error("the log has made no cut, so nothing may be destroyed")]
    NoCut,

    #[error("the cluster has only the hash of entry {0}, and no cut that far is known; try again")]
    UnknownCut(Position),

    #[error("a piece that was given for the base at position {0} is not of that base")]
    OtherBase(Position),

    #[error(
        "the entries up to position {cut} were destroyed by entry {entry}, so it has no state at \
         position {requested}; choose {cut} or later"
    )]
    BelowCut { requested: Position, cut: Position, entry: Position },

    #[error("it holds positions 1 to {last}, and not {requested}")]
    Outside { requested: Position, last: Position },
}

impl ArchiveError {
    pub fn failed<E: ToString>(
        action: &'static str,
        what: impl ToString,
    ) -> impl FnOnce(E) -> Self {
        move |cause| Self::Storage { action, what: what.to_string(), cause: cause.to_string() }
    }

    /// Whether a file is gone or has decayed. Other damage may be somebody's doing, and is evidence.
    pub(crate) fn is_loss(&self) -> bool {
        matches!(self, Self::Damaged { damage: Damage::Missing | Damage::Unreadable, .. })
    }
}

/// What is wrong with one file. Each reads on from the file's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("is missing")]
    Missing,
    #[error("is damaged or cut short")]
    Unreadable,
    #[error("is damaged, though its parity still gives all of it")]
    Decayed,
    #[error("holds the entries from position {0}, so it was renamed or swapped")]
    Misnamed(Position),
    #[error("belongs to cluster {0}")]
    OtherCluster(ClusterId),
    #[error("was altered, and given a new checksum")]
    Altered,
    #[error("has entries that do not give its hashes, so one was altered, dropped, added or moved")]
    Unchained,
    #[error("does not follow from the parts before it")]
    Unjoined,
    #[error("has entries that its checkpoint does not vouch for")]
    Unvouched,
    #[error("starts inside another part, and is not a sound one; no restore needs it")]
    Stray,
    #[error("has only the hashes of entries that no cut in the log has destroyed")]
    Uncovered,
    #[error("names a cut that the archived entries do not make")]
    Unlogged,
}

impl Damage {
    pub fn of(self, file: impl Into<String>) -> ArchiveError {
        ArchiveError::Damaged { file: file.into(), damage: self }
    }
}
