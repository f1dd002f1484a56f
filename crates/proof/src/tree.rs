//! One replica's tree: it grows with the committed log, answers proofs, and mends itself.
//!
//! Leaves are not stored. Hashing 256 entries again costs about as much as reading their tile, and
//! saves 32 bytes an entry. Every tile is checked against its parent before use, up to the edge in
//! memory, so damage on disk can cost time but cannot reach a proof. Only another tree can check
//! the edge itself: see [`crate::Keeper`].
//!
//! Below the log's floor nothing is hashed in bulk. A tree that is behind it starts from the archived
//! edge there, and takes older tiles from the archives when a proof needs them.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::probe::reached;
use daybook_format::{Hash, Position, Tip};
use tlog_tiles::tlog;

use crate::tile::{Nodes, WIDTH, root_of};
use crate::{Entries, EntriesError, Frontier, Kept, Tile, TileId, TreeFileError, TreeFiles, Walk};

/// The leaves of 256 entries are kept after all if the entries are larger than this together.
const HEAVY_BYTES: usize = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub enum TreeError {
    #[error("the tree has {size} leaves so far, not {wanted}")]
    Behind { wanted: Position, size: Position },

    #[error("a proof needs a position from 1 to the tree's size, {size}, not {position}")]
    Outside { position: Position, size: Position },

    #[error("the saved tree is of another log at position {0}, and is being built again")]
    OtherLog(Position),

    #[error("{0} cannot be mended, and the tree is being built again")]
    Lost(TileId),

    #[error("the tree's root at size {0} is contradicted, and the tree is being built again")]
    Disagrees(Position),

    #[error(transparent)]
    Log(#[from] EntriesError),
}

impl TreeError {
    pub fn starts_again(&self) -> bool {
        matches!(self, Self::OtherLog(_) | Self::Lost(_) | Self::Disagrees(_))
    }
}

#[derive(Debug)]
pub struct Tree {
    files: TreeFiles,
    /// Invariant: `tip.position == edge.size()`.
    tip: Tip,
    edge: Frontier,
    /// Whether the log has shown that `tip` is one of its own, since the tree was opened.
    is_joined: bool,
    /// The size of the entries under the unfinished tile of leaves.
    leaf_bytes: usize,
    heavy_bytes: usize,
    /// Tiles that are new or mended since the last save.
    unsaved: BTreeMap<TileId, Tile>,
    saved: Position,
    /// The tile of level 1 that the scrub checks next.
    scrubbed: u64,
    mended: u64,
}

impl Tree {
    /// Resumes from the last save, or starts from nothing if there is none that can be read.
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        Self::from_files(TreeFiles::new(disk))
    }

    pub(crate) fn empty(files: TreeFiles) -> Self {
        Self::at(files, Tip::ORIGIN, Frontier::default())
    }

    pub(crate) fn from_files(files: TreeFiles) -> Self {
        let (tip, edge) = files.head().ok().flatten().unwrap_or_default();
        Self::at(files, tip, edge)
    }

    /// Keeps every leaf from now on, to measure what that would cost and save.
    pub fn keeping_leaves(self) -> Self {
        Self { heavy_bytes: 0, ..self }
    }

    fn at(files: TreeFiles, tip: Tip, edge: Frontier) -> Self {
        let (unsaved, saved) = (BTreeMap::new(), tip.position);
        let is_joined = tip == Tip::ORIGIN;
        Self {
            files,
            tip,
            edge,
            is_joined,
            leaf_bytes: 0,
            heavy_bytes: HEAVY_BYTES,
            unsaved,
            saved,
            scrubbed: 0,
            mended: 0,
        }
    }

    pub(crate) fn start_again(&mut self, why: TreeError) -> TreeError {
        reached("tree-built-again");
        *self = Self { mended: self.mended + 1, ..Self::empty(self.files.clone()) };
        why
    }

    pub fn size(&self) -> Position {
        self.tip.position
    }

    /// The size that a restart would find.
    pub(crate) fn saved(&self) -> Position {
        self.saved
    }

    /// How many times it has found damage and computed hashes again.
    pub fn mended(&self) -> u64 {
        self.mended
    }

    /// Drops a saved tree that goes past `last`, the end of a log which has lost nothing.
    pub(crate) fn check_end(&mut self, last: Position) -> Result<(), TreeError> {
        match !self.is_joined && self.size() > last {
            true => Err(self.start_again(TreeError::OtherLog(self.size()))),
            false => Ok(()),
        }
    }

    fn join(&mut self, log: &dyn Entries) -> Result<(), TreeError> {
        if self.size() < log.floor() {
            reached("trim-tree-starts-at-floor");
            (self.tip, self.edge) = log.edge(log.floor())?;
            (self.is_joined, self.leaf_bytes) = (false, 0);
        }
        if !self.is_joined && log.read(self.size(), self.size())?.after != self.tip {
            return Err(self.start_again(TreeError::OtherLog(self.size())));
        }
        self.is_joined = true;
        Ok(())
    }

    /// Takes in one read's worth of the entries up to `last`. `log` must give committed entries
    /// only. It writes nothing.
    pub fn grow(&mut self, log: &dyn Entries, last: Position) -> Result<(), TreeError> {
        self.join(log)?;
        let mut walk = Walk::new(log, self.tip);
        let next = walk.next_kept(last);
        // The tip may have gone wrong in memory, which the next call then finds.
        self.is_joined &= !matches!(next, Err(EntriesError::Unjoined(_)));
        let Some(kept) = next? else { return Ok(()) };
        let mut entries = match &kept {
            Kept::Entries(stretch) => Some(stretch.entries.entries().flatten()),
            Kept::Leaves(_) => None,
        };
        for &leaf in walk.leaves() {
            self.leaf_bytes += entries.as_mut().and_then(Iterator::next).map_or(0, <[u8]>::len);
            self.edge.push(leaf, |id, hashes| {
                if id.level > 0 || std::mem::take(&mut self.leaf_bytes) > self.heavy_bytes {
                    self.unsaved.insert(id, hashes.into());
                }
            });
        }
        self.tip = kept.after();
        Ok(())
    }

    /// Makes the tree durable, if it has changed. After an error, a later call writes it all again.
    pub fn save(&mut self) -> Result<(), TreeFileError> {
        if self.saved != self.size() || !self.unsaved.is_empty() {
            self.files.save(&self.unsaved, self.tip, &self.edge)?;
            self.unsaved.clear();
            self.saved = self.size();
        }
        Ok(())
    }

    /// Checks, and mends, the stored hashes for the next 65,536 entries, going round and round.
    /// Those below the floor are checked only when they are used.
    pub fn scrub(&mut self, log: &dyn Entries) -> Result<(), TreeError> {
        let whole = TileId::open_at(1, self.size()).index;
        let kept = TileId::open_at(1, log.floor()).index..whole;
        let Some(index) = [self.scrubbed, kept.start].into_iter().find(|it| kept.contains(it))
        else {
            return Ok(());
        };
        self.scrubbed = index + 1;
        self.join(log)?;
        self.tile(log, TileId { level: 1, index }, &mut BTreeMap::new()).map(drop)
    }

    /// The root of the tree over entries `1..=size`.
    pub fn root(&mut self, log: &dyn Entries, size: Position) -> Result<Hash, TreeError> {
        let root =
            self.compute(log, size, |nodes| Ok(vec![tlog::tree_hash(size.get(), &nodes)?]))?;
        Ok(root[0])
    }

    pub fn leaf(&mut self, log: &dyn Entries, position: Position) -> Result<Hash, TreeError> {
        check_within(position, self.size())?;
        let index = tlog::stored_hash_index(0, position.get() - 1);
        Ok(self.compute(log, position, |nodes| nodes.0.read_hashes(&[index]))?[0])
    }

    /// Shows that entry `position` is in the tree of `size`.
    pub fn inclusion_proof(
        &mut self,
        log: &dyn Entries,
        position: Position,
        size: Position,
    ) -> Result<Vec<Hash>, TreeError> {
        check_within(position, size)?;
        self.compute(log, size, |nodes| tlog::prove_record(size.get(), position.get() - 1, &nodes))
    }

    /// Shows that the tree of `size` starts with the tree of `old_size`.
    pub fn consistency_proof(
        &mut self,
        log: &dyn Entries,
        old_size: Position,
        size: Position,
    ) -> Result<Vec<Hash>, TreeError> {
        check_within(old_size, size)?;
        self.compute(log, size, |nodes| tlog::prove_tree(size.get(), old_size.get(), &nodes))
    }

    fn compute(
        &mut self,
        log: &dyn Entries,
        size: Position,
        hashes: impl FnOnce(AnyNodes<'_>) -> Result<Vec<tlog::Hash>, tlog::Error>,
    ) -> Result<Vec<Hash>, TreeError> {
        self.join(log)?;
        if size > self.size() {
            return Err(TreeError::Behind { wanted: size, size: self.size() });
        }
        let mut checked = BTreeMap::new();
        let tile = |id| self.tile(log, id, &mut checked);
        let found = Nodes::with(tile, |nodes| hashes(AnyNodes(nodes)))?;
        Ok(found.into_iter().map(|hash| Hash(hash.0)).collect())
    }

    /// A tile that the edge vouches for.
    fn tile(
        &mut self,
        log: &dyn Entries,
        id: TileId,
        checked: &mut BTreeMap<TileId, Tile>,
    ) -> Result<Tile, TreeError> {
        if let Some(tile) = checked.get(&id).cloned().or_else(|| self.edge.tile(id)) {
            return Ok(tile);
        }
        let (parent, place) = id.parent();
        let root = self.tile(log, parent, checked)?[place];
        let tile = match self.stored(id) {
            Some(tile) if root_of(&tile) == root => tile,
            stored => {
                let made = self.make(log, id)?.filter(|tile| root_of(tile) == root);
                let tile = made.ok_or_else(|| self.start_again(TreeError::Lost(id)))?;
                if id.level > 0 || stored.is_some() {
                    reached("tree-tile-mended");
                    self.mended += u64::from(stored.is_some() || id.last() > log.floor());
                    self.unsaved.insert(id, tile.clone());
                }
                tile
            }
        };
        checked.insert(id, tile.clone());
        Ok(tile)
    }

    fn stored(&self, id: TileId) -> Option<Tile> {
        self.unsaved.get(&id).cloned().or_else(|| self.files.tile(id).ok().flatten())
    }

    /// Computes a tile from what is under it, or gives `None` if some of that is missing too.
    fn make(&self, log: &dyn Entries, id: TileId) -> Result<Option<Tile>, EntriesError> {
        let early = match id.before(0) < log.floor() {
            true => log.fetched_tile(id).unwrap_or_else(|| read_tile(log, id))?,
            false => read_tile(log, id)?,
        };
        let Some(early) = early.as_ref().filter(|_| id.level > 1) else { return Ok(early) };
        let late = id.children().skip(early.len()).map(|it| Some(root_of(&self.stored(it)?)));
        Ok(early.iter().copied().map(Some).chain(late).collect())
    }
}

/// As much of a tile as the log must give. Above level 1, the rest comes from its stored children.
pub fn read_tile(log: &dyn Entries, id: TileId) -> Result<Option<Tile>, EntriesError> {
    let floor = log.floor();
    if id.level > 0 && id.last() <= floor {
        return archived_tile(log, id);
    }
    if id.level > 1 {
        // The edge at the floor has the roots of the children that end below it.
        let edge = (floor > id.before(0)).then(|| log.edge(floor)).transpose()?;
        return Ok(Some(edge.and_then(|(_, edge)| edge.tile(id)).unwrap_or_default()));
    }
    let (mut walk, mut leaves) = (Walk::from_position(log, id.before(0)), Vec::new());
    while walk.next_kept(id.last())?.is_some() {
        leaves.extend_from_slice(walk.leaves());
    }
    Ok(Some(leaves.chunks(leaves.len() / WIDTH).map(root_of).collect()))
}

/// The edge just before a tile's last entry lacks only that entry.
fn archived_tile(log: &dyn Entries, id: TileId) -> Result<Option<Tile>, EntriesError> {
    let ((tip, mut edge), mut tile) = (log.edge(id.last().previous())?, None);
    let mut walk = Walk::new(log, tip);
    walk.next_kept(id.last())?;
    edge.push(walk.leaves()[0], |completed, hashes| {
        if completed == id {
            tile = Some(hashes.into());
        }
    });
    Ok(tile)
}

fn check_within(position: Position, size: Position) -> Result<(), TreeError> {
    let is_within = position != Position::ORIGIN && position <= size;
    is_within.then_some(()).ok_or(TreeError::Outside { position, size })
}

/// `tlog` takes only readers of a known size.
struct AnyNodes<'a>(&'a dyn tlog::HashReader);

impl tlog::HashReader for AnyNodes<'_> {
    fn read_hashes(&self, indexes: &[u64]) -> Result<Vec<tlog::Hash>, tlog::Error> {
        self.0.read_hashes(indexes)
    }
}
