//! A client's last write, which its next transaction need not wait to see applied.
//!
//! A run on a snapshot from before that write is merely stale, and the leader refuses it if that
//! matters. This only spares it the refusal: a run that has read what the write changed can wait
//! for the write and begin again, without a round trip.

use daybook_format::{KeyHash, KeyRange, Position, Space};
use smallvec::SmallVec;

/// A write of more keys is taken to have changed everything.
const MAX_KEYS: usize = 16;

type Keys = SmallVec<[(Option<Space>, KeyHash); 4]>;

#[derive(Clone, Debug)]
pub struct LastWrite {
    position: Position,
    /// `None` if there were too many.
    keys: Option<Keys>,
}

impl LastWrite {
    pub(super) fn new<'k>(
        position: Position,
        keys: impl ExactSizeIterator<Item = &'k [u8]>,
    ) -> Self {
        let is_few = keys.len() <= MAX_KEYS;
        let keys = is_few.then(|| keys.map(|key| (Space::of(key), KeyHash::of(key))).collect());
        Self { position, keys }
    }

    /// The same write, once it is known where it has landed.
    #[must_use]
    pub fn at(self, position: Position) -> Self {
        Self { position, ..self }
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub(super) fn may_have(&self, key: &[u8]) -> bool {
        let hash = KeyHash::of(key);
        self.keys.as_ref().is_none_or(|keys| keys.iter().any(|&(_, written)| written == hash))
    }

    pub(super) fn may_meet(&self, range: &KeyRange) -> bool {
        let meets =
            |space: Space| space.range().start < range.end && range.start < space.range().end;
        self.keys.as_ref().is_none_or(|keys| keys.iter().any(|(space, _)| space.is_none_or(meets)))
    }
}
