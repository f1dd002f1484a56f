//! The RFC 6962 tree over the log's entries, its proofs, and C2SP signed checkpoints.
//!
//! Position `p` is leaf `p - 1`, so the tree of size `n` covers entries `1..=n`, and sizes are
//! positions too. The tree is derived: it follows the committed log from outside, through
//! [`Entries`], and whatever it loses it computes again. `docs/formats.md` gives the formats.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod checkpoint;
mod entries;
mod files;
mod frontier;
mod inquiry;
mod keeper;
mod note;
mod tile;
mod tree;

pub use checkpoint::Checkpoint;
pub use entries::{Entries, EntriesError, Kept, Walk};
pub use files::{TreeFileError, TreeFiles};
pub use frontier::Frontier;
pub use inquiry::{Evidence, Heard, Inquiry};
pub use keeper::{Keeper, TreeStatus};
pub use note::{Name, NoteError, NoteKey, PublicKeys, Signed};
pub use tile::{Tile, TileId, root_of};
pub use tree::{Tree, TreeError, read_tile};
