//! Tiles: 256 neighbouring hashes from every eighth level of the tree.
//!
//! A tile of level 0 holds leaves, and each hash in a higher one is the root of a tile below.
//! Any other node is computed from one tile.

use std::cell::RefCell;
use std::fmt;
use std::sync::Arc;

use daybook_format::{Hash, Position};
use tlog_tiles::tlog;

const HEIGHT: u8 = 8;
pub const WIDTH: usize = 1 << HEIGHT;

/// Invariant: at most [`WIDTH`] hashes. Only the last tile of a level has fewer.
pub type Tile = Arc<[Hash]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TileId {
    pub level: u8,
    pub index: u64,
}

impl TileId {
    /// The tile at `level` that a tree of this size is still filling.
    pub fn open_at(level: u8, size: Position) -> Self {
        let index = size.get().checked_shr(u32::from(HEIGHT * (level + 1))).unwrap_or(0);
        Self { level, index }
    }

    /// The tile that holds this one's root, and the place of that in it.
    pub fn parent(self) -> (Self, usize) {
        (Self { level: self.level + 1, index: self.index >> HEIGHT }, self.index as usize % WIDTH)
    }

    pub fn children(self) -> impl Iterator<Item = Self> {
        let first = self.index << HEIGHT;
        (first..first + WIDTH as u64).map(move |index| Self { level: self.level - 1, index })
    }

    /// The position before the entries under this tile's hash number `place`.
    pub fn before(self, place: usize) -> Position {
        Position::new(((self.index << HEIGHT) + place as u64) << (HEIGHT * self.level))
    }

    /// The last position under this tile.
    pub fn last(self) -> Position {
        self.before(WIDTH)
    }
}

impl fmt::Display for TileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the tree's hashes for positions {} to {}", self.before(0).next(), self.last())
    }
}

/// The root over `hashes`, whose number is a power of two.
pub fn root_of(hashes: &[Hash]) -> Hash {
    if let [only] = hashes {
        return *only;
    }
    let (left, right) = hashes.split_at(hashes.len() / 2);
    Hash(tlog::node_hash(tlog::Hash(root_of(left).0), tlog::Hash(root_of(right).0)).0)
}

/// Serves the nodes that `tlog` asks for from tiles, and keeps the error if one cannot be had.
pub struct Nodes<F, E> {
    tile: RefCell<F>,
    error: RefCell<Option<E>>,
}

impl<F: FnMut(TileId) -> Result<Tile, E>, E> Nodes<F, E> {
    /// `compute` must ask only for nodes that the tree has.
    pub fn with<T>(tile: F, compute: impl FnOnce(&Self) -> Result<T, tlog::Error>) -> Result<T, E> {
        let nodes = Self { tile: RefCell::new(tile), error: RefCell::new(None) };
        compute(&nodes).map_err(|error| {
            nodes.error.take().unwrap_or_else(|| panic!("a bad question was let through: {error}"))
        })
    }

    fn node(&self, stored_index: u64) -> Result<tlog::Hash, E> {
        let (height, number) = tlog::split_stored_hash_index(stored_index);
        let first = number << (height % HEIGHT);
        let tile =
            self.tile.borrow_mut()(TileId { level: height / HEIGHT, index: first >> HEIGHT })?;
        Ok(tlog::Hash(root_of(&tile[first as usize % WIDTH..][..1 << (height % HEIGHT)]).0))
    }
}

impl<F: FnMut(TileId) -> Result<Tile, E>, E> tlog::HashReader for Nodes<F, E> {
    fn read_hashes(&self, indexes: &[u64]) -> Result<Vec<tlog::Hash>, tlog::Error> {
        indexes.iter().map(|&index| self.node(index)).collect::<Result<_, E>>().map_err(|error| {
            self.error.replace(Some(error));
            tlog::Error::InvalidTile
        })
    }
}
