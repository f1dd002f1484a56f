//! Why a read or a step failed.

use std::io;
use std::sync::Arc;

use daybook_format::{DecodeError, Position};

use crate::FileId;

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    #[error("position {requested} is no longer retained; query {horizon} or later")]
    BeforeHorizon { requested: Position, horizon: Position },

    #[error("position {requested} is later than the position read, {tip}")]
    BeyondTip { requested: Position, tip: Position },

    #[error("a difference runs from an earlier position to a later one, not from {from} to {to}")]
    Backward { from: Position, to: Position },

    #[error("the records of reads up to position {floor} have left the store meanwhile; try again")]
    ReadsLeft { floor: Position },

    /// The batch was not applied, and the store is unchanged.
    #[error("the store needs entry {expected} next, not {found}")]
    OutOfOrder { expected: Position, found: Position },

    /// The batch was not applied, and the store is unchanged.
    #[error("entry {position} cannot be applied: {cause}")]
    BadEntry { position: Position, cause: DecodeError },

    /// Nothing from the damaged part was served. Also reported by [`crate::Store::damage`].
    #[error(
        "store file {file} is damaged ({problem}), and must be replaced from a peer or the log"
    )]
    Damaged {
        file: String,
        problem: String,
        /// Whether a table or a dictionary has only lost the bytes that were written to it.
        is_decay: bool,
    },

    /// A read has waited for as long as it may for a decayed file's replacement.
    #[error(
        "store file {file} is damaged, and this projection has not yet replaced it; retry, or use \
         another projection"
    )]
    Unrepaired { file: String },

    #[error("store format version {found} is newer than this build; upgrade Daybook")]
    NewerFormat { found: u8 },

    #[error("the store cannot work with these options: {0}")]
    BadOptions(&'static str),

    /// What a peer sent or asked for is wrong. Nothing of it was kept.
    #[error("the transfer of {file} failed ({problem}); try again, or from another peer")]
    BadTransfer { file: String, problem: String },

    /// Nothing was lost and reads go on. Keep stepping: writing resumes once there is space.
    #[error("the disk is full, writing {file}; free some space")]
    DiskFull { file: String },

    /// Nothing was lost and reads go on. Only a bug could make a table so large.
    #[error("a store file would pass {limit} bytes, so its runs stay unmerged; report this")]
    TooLarge { limit: u32 },

    /// Nothing was lost, and the call may be repeated.
    #[error("cannot read or write store file {file}: {cause}")]
    Io { file: String, cause: Arc<io::Error> },

    /// A sync failed, so what the disk holds is unknown. The store never writes again.
    #[error("cannot make {file} durable: {cause}; check the disk and restart this node")]
    Fatal { file: String, cause: Arc<io::Error> },

    /// A caching store did not get the right bytes. It is not damaged, and the call may be repeated.
    #[error(
        "this projection caches, and could not fetch a part of store file {file} ({problem}); \
         retry, or use another projection"
    )]
    Unfetched { file: FileId, problem: String },

    #[error("this store is a caching projection's, and lacks the older files; use a full one's")]
    Caching,
}

impl StoreError {
    /// Damage that no repair of one file can mend.
    pub(crate) fn damaged(file: impl ToString, problem: impl ToString) -> Self {
        Self::Damaged { file: file.to_string(), problem: problem.to_string(), is_decay: false }
    }

    pub fn is_decay(&self) -> bool {
        matches!(self, Self::Damaged { is_decay: true, .. })
    }
}
