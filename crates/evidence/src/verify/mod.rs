//! Offline checks of a copy of the log, and of a stopped projection's rows.
//!
//! Checksums find accidents. A forger can compute them again, and the chain and the tree as well,
//! but cannot match a checkpoint or a copy of the log that someone else has kept.

mod log;
mod rows;
mod stored_tree;

use std::fmt;

use daybook_format::{DecodeError, Position};
use daybook_proof::{EntriesError, TreeFileError};
use daybook_store::StoreError;

use crate::ReplayError;
pub use log::{Against, LogFindings, check_log};
pub use rows::{RowFindings, StoredRows};

/// The positions from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub first: Position,
    pub last: Position,
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.first == self.last {
            true => write!(f, "position {}", self.first),
            false => write!(f, "positions {} to {}", self.first, self.last),
        }
    }
}

/// The first thing found wrong.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Log(#[from] EntriesError),

    #[error("the entry at position {position} cannot be read: {cause}")]
    Undecodable { position: Position, cause: DecodeError },

    #[error("position {position} holds entry {found}, so an entry was dropped, added or moved")]
    Misplaced { position: Position, found: Position },

    #[error("the entry at position {0} has an earlier time or term than the one before it")]
    Backward(Position),

    #[error("the entries at {0} do not have the chain hash stored after them: one was altered")]
    Unchained(Span),

    #[error("the entries at {span} do not have the hashes that {file} holds for them")]
    Tree { span: Span, file: String },

    #[error(transparent)]
    TreeFile(#[from] TreeFileError),

    #[error("entries are missing from position {} on: {witness} covers {size}", .last.next())]
    Cut { last: Position, size: Position, witness: &'static str },

    #[error(
        "this is not the history that the checkpoint of size {size} signed: it first differs within \
         {0}; compare it with another copy of the log to see where", size = .0.last
    )]
    Checkpoint(Span),

    #[error("the entry at position {0} is gone, and no cut in the log has destroyed it")]
    Uncovered(Position),

    #[error("the entry at position {0} does not make the cut that this copy rests on")]
    FalseCut(Position),

    #[error("the two copies of the log first differ at position {0}")]
    Forked(Position),

    #[error("the other copy of the log cannot be compared: {0}")]
    OtherCopy(EntriesError),

    #[error(
        "the other copy of the log cannot be compared: none of its entries is known to be \
         committed; it needs its file `vote`, and its cluster's genesis"
    )]
    NothingToCompare,

    #[error(transparent)]
    Store(#[from] StoreError),

    #[error("the store's file `manifest` is missing")]
    NoManifest,

    #[error("the projection's {what} at position {position} is not the log's")]
    Head { what: &'static str, position: Position },

    #[error("the rows first differ from the log at position {position}: {what}")]
    Rows { position: Position, what: &'static str },

    #[error(transparent)]
    Replay(#[from] ReplayError),
}
