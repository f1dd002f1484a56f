//! The right edge of a tree: all that appending and the root need.

use std::convert::Infallible;

use daybook_format::{Hash, Position};
use serde::{Deserialize, Serialize};
use tlog_tiles::tlog;

use crate::tile::{Nodes, WIDTH, root_of};
use crate::{Tile, TileId};

/// The unfinished tile of each level: at most 40 KiB for a trillion entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier {
    /// Invariant: from level 0 up, their lengths are the size's digits in base 256.
    levels: Vec<Vec<Hash>>,
}

impl Frontier {
    pub fn size(&self) -> Position {
        let digits = self.levels.iter().rev().map(|level| level.len() as u64);
        Position::new(digits.fold(0, |size, digit| size * WIDTH as u64 + digit))
    }

    /// Check this first of one that was read from a file.
    pub fn is_well_formed(&self) -> bool {
        self.levels.len() < 8 && self.levels.iter().all(|level| level.len() < WIDTH)
    }

    /// Adds a leaf, and hands over each tile that it completes.
    pub fn push(&mut self, leaf: Hash, mut completed: impl FnMut(TileId, &[Hash])) {
        if let Some(leaves) = self.levels.first_mut().filter(|leaves| leaves.len() + 1 < WIDTH) {
            return leaves.push(leaf);
        }
        let (size, mut carried) = (self.size(), leaf);
        for (level, hashes) in (0..).zip(&mut self.levels) {
            hashes.push(carried);
            if hashes.len() < WIDTH {
                return;
            }
            completed(TileId::open_at(level, size), hashes);
            carried = root_of(hashes);
            hashes.clear();
        }
        self.levels.push(vec![carried]);
    }

    fn tiles(&self) -> impl DoubleEndedIterator<Item = (TileId, &[Hash])> {
        let size = self.size();
        let levels = self.levels.iter().enumerate();
        levels.map(move |(level, hashes)| (TileId::open_at(level as u8, size), &hashes[..]))
    }

    /// The tile, if it is one of the unfinished.
    pub fn tile(&self, id: TileId) -> Option<Tile> {
        self.tiles().find(|(open, _)| *open == id).map(|(_, hashes)| hashes.into())
    }

    /// Its hashes from left to right, each with the last position under it.
    fn hashes(&self) -> impl Iterator<Item = (Position, Hash)> {
        self.tiles().rev().flat_map(|(id, hashes)| {
            hashes.iter().zip(1..).map(move |(&hash, next)| (id.before(next), hash))
        })
    }

    /// The last position under that hash of the edge which covers `position`.
    pub fn end_of_hash_over(&self, position: Position) -> Position {
        self.hashes().map(|(end, _)| end).find(|&end| end >= position).unwrap_or(self.size())
    }

    /// Whether the edges show that both trees have the same leaves up to `end`. They can only if a
    /// hash of each ends there.
    pub fn agrees_up_to(&self, other: &Self, end: Position) -> bool {
        let mut shared = self.hashes().zip(other.hashes()).take_while(|(own, its)| own == its);
        shared.any(|((last, _), _)| last == end)
    }

    pub fn root(&self) -> Hash {
        let tile = |id| Ok::<_, Infallible>(self.tile(id).expect("a root needs only the edge"));
        let Ok(root) = Nodes::with(tile, |nodes| tlog::tree_hash(self.size().get(), nodes));
        Hash(root.0)
    }
}
