//! An archive after a cut: hollow parts, the base that stands for their entries, and a file that
//! says which entry made the cut.
//!
//! They are written in the reverse of that order. So a hollow part always has a cut's file, and that
//! always has a whole base, unless files have been lost since.
//!
//! - `base` stores, reads and mends the base's pieces.
//! - `marker` is the cut's file.
//! - `hollow` replaces a part's entries by their leaves.
//! - `find` is how a reader with no cluster to ask comes to believe in a cut.
//! - `scrub` checks the base along with the parts.

mod base;
mod find;
mod hollow;
mod marker;
mod scrub;

pub use base::{Ensured, StoredBase};
pub(crate) use base::{read_index, read_piece};
pub(crate) use marker::{marker_name, read_marker};
pub(crate) use scrub::BaseScrub;

/// Whether it is exactly a piece's or a marker's.
pub(crate) fn is_own_name(name: &str) -> bool {
    base::is_piece_name(name) || marker::position_in(name).is_some()
}
