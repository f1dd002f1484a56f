//! Compares a replica's saved tree with the one that its entries make.

use std::collections::BTreeMap;

use daybook_format::{Hash, Position, Tip};
use daybook_proof::{Frontier, Tile, TileId, TreeFiles, root_of};

use super::{Fault, Span};

pub struct StoredTree {
    files: TreeFiles,
    pub tip: Tip,
    edge: Frontier,
    /// The log's. A tree that began there lacks the tiles below it.
    floor: Position,
    /// By level: the tile last looked in, empty if it is missing, and its file.
    current: BTreeMap<u8, (TileId, Tile, String)>,
}

impl StoredTree {
    pub fn open(files: TreeFiles, floor: Position) -> Result<Option<Self>, Fault> {
        let head = files.head()?;
        Ok(head.map(|(tip, edge)| Self { files, tip, edge, floor, current: BTreeMap::new() }))
    }

    /// Checks the stored leaf for `position`, if there is one.
    pub fn check_leaf(&mut self, position: Position, leaf: Hash) -> Result<(), Fault> {
        let id = TileId::open_at(0, position.previous());
        self.check(id, position.previous().since(id.before(0)) as usize, || leaf)
    }

    /// Checks the stored root of a tile that the entries have just completed.
    pub fn check_root(&mut self, id: TileId, hashes: &[Hash]) -> Result<(), Fault> {
        let (parent, place) = id.parent();
        self.check(parent, place, || root_of(hashes))
    }

    fn check(&mut self, id: TileId, place: usize, hash: impl Fn() -> Hash) -> Result<(), Fault> {
        let span = Span { first: id.before(place).next(), last: id.before(place + 1) };
        if span.last > self.tip.position {
            return Ok(());
        }
        if self.current.get(&id.level).is_none_or(|(held, ..)| *held != id) {
            let (tile, file) = match self.edge.tile(id) {
                Some(tile) => (tile, TreeFiles::HEAD.into()),
                None => (self.files.tile(id)?.unwrap_or_default(), self.files.place(id).0),
            };
            self.current.insert(id.level, (id, tile, file));
        }
        let (_, tile, file) = &self.current[&id.level];
        let may_lack = id.level == 0 || id.last() <= self.floor;
        let is_sound = tile.get(place).map_or(may_lack, |&stored| stored == hash());
        is_sound.then_some(()).ok_or_else(|| Fault::Tree { span, file: file.clone() })
    }
}
