//! Cutting a part's entries into blocks, with leaves in place of those that a cut has destroyed.

use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::Leaves;
use daybook_format::{BatchBuilder, Hash, Position, Tip};
use daybook_proof::Kept;

use crate::ArchiveError;

/// A block closes at the first entry that brings it to this size, which is that of a log's blocks.
pub(crate) const BLOCK_BYTES: usize = 128 << 10;

/// Whether a cut destroys the entry at `position`. The first entry stays, since it names the cluster
/// and shows whether its keys are the right ones.
pub(crate) fn is_destroyed(position: Position, cut: Position) -> bool {
    Position::ORIGIN.next() < position && position <= cut
}

/// The size that counts towards a part's.
pub(crate) fn kept_bytes(kept: &Kept) -> usize {
    match kept {
        Kept::Entries(stretch) => stretch.entries.len_bytes(),
        Kept::Leaves(leaves) => size_of_val(&leaves.hashes[..]),
    }
}

/// Each entry, or `None` for ever if there are only leaves.
pub(crate) fn entries_of(kept: &Kept) -> impl Iterator<Item = Option<&[u8]>> {
    let stretch = if let Kept::Entries(stretch) = kept { Some(stretch) } else { None };
    let entries = stretch.into_iter().flat_map(|it| it.entries.entries().flatten());
    entries.map(Some).chain(std::iter::repeat(None))
}

pub(crate) struct Blocks {
    cut: Position,
    /// How much more may be put in closed blocks.
    room: usize,
    closed: Vec<Kept>,
    /// The open block goes from here to `tip`. Invariant: it has entries or leaves, and never both.
    before: Tip,
    entries: BatchBuilder,
    leaves: Vec<Hash>,
    pub tip: Tip,
}

impl Blocks {
    pub fn new(before: Tip, cut: Position, room: usize) -> Self {
        let (closed, entries, leaves) = Default::default();
        Self { cut, room, closed, before, entries, leaves, tip: before }
    }

    pub fn is_full(&self) -> bool {
        self.room == 0
    }

    /// Adds the next entry. It may be missing only if the cut has destroyed it.
    pub fn push(&mut self, entry: Option<&[u8]>, leaf: Hash) -> Result<(), ArchiveError> {
        let position = self.tip.position.next();
        let is_leaf = is_destroyed(position, self.cut);
        if is_leaf == self.leaves.is_empty() {
            self.close();
        }
        match entry {
            _ if is_leaf => self.leaves.push(leaf),
            Some(entry) => self.entries.push(entry),
            None => return Err(ArchiveError::UnknownCut(position)),
        }
        self.tip = self.tip.extend_leaf(leaf);
        if self.entries.len_bytes() + size_of_val(&self.leaves[..]) >= BLOCK_BYTES.min(self.room) {
            self.close();
        }
        Ok(())
    }

    fn close(&mut self) {
        let (before, after) = (std::mem::replace(&mut self.before, self.tip), self.tip);
        let block = match std::mem::take(&mut self.leaves) {
            _ if before == after => return,
            hashes if hashes.is_empty() => {
                Kept::Entries(Stretch { before, entries: self.entries.finish(), after })
            }
            hashes => Kept::Leaves(Leaves { before, hashes, after }),
        };
        self.room = self.room.saturating_sub(kept_bytes(&block));
        self.closed.push(block);
    }

    pub fn finish(mut self) -> Vec<Kept> {
        self.close();
        self.closed
    }
}
