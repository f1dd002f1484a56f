//! What a transaction has looked at.

use daybook_format::{KeyHash, KeyRange, Position, Reads, Space};
use daybook_store::{Reader, Result, View};

/// Past these counts, reads are widened to whole spaces. That can only add conflicts, and it
/// bounds this memory, the proposal's size and the leader's work.
const MAX_KEYS: usize = 1 << 20;
const MAX_RANGES: usize = 1 << 10;
/// Past this many reads, the leader is sent the hash of a key that need only be live, not the key.
const MAX_LIVE_KEYS: usize = 1 << 14;

#[derive(Debug, Default)]
pub(super) struct ReadSet {
    /// The keys' bytes, back to back.
    bytes: Vec<u8>,
    keys: Vec<KeyRead>,
    ranges: Vec<KeyRange>,
    /// Spaces that count as read in full.
    spaces: Vec<Space>,
}

#[derive(Clone, Copy, Debug)]
struct KeyRead {
    end: usize,
    kind: ReadKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReadKind {
    Whole,
    /// As `Whole`, unless a rebasable update follows.
    Peek,
    /// A rebase stands in for it at the leader, as long as that update stays in the transaction.
    Rebased,
    /// Only that the key has a live row.
    Live,
}

impl ReadSet {
    pub fn add_key(&mut self, key: &[u8], kind: ReadKind) {
        if self.keys.len() >= MAX_KEYS {
            return self.spaces_add(Space::of(key));
        }
        if self.keys.is_empty() {
            self.bytes.reserve(128);
        }
        self.bytes.extend_from_slice(key);
        self.keys.push(KeyRead { end: self.bytes.len(), kind });
    }

    pub fn add_range(&mut self, range: &KeyRange) {
        let space = Space::of(&range.start).filter(|space| range.end <= space.range().end);
        if let Some(key) = range.as_single() {
            self.add_key(key, ReadKind::Whole);
        } else if self.ranges.len() >= MAX_RANGES && space.is_some() {
            self.spaces_add(space);
        } else if self.ranges.last() != Some(range) {
            self.ranges.push(range.clone());
        }
    }

    fn spaces_add(&mut self, space: Option<Space>) {
        self.spaces.extend(space.filter(|space| !self.spaces.contains(space)));
    }

    fn key(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |before| self.keys[before].end);
        &self.bytes[start..self.keys[index].end]
    }

    /// Marks the latest read of `key` as rebased, if it was a peek. Returns whether it was.
    pub fn rebase(&mut self, key: &[u8]) -> bool {
        // A statement peeks just before it updates, so a short look back is enough.
        let latest = (0..self.keys.len()).rev().take(64).find(|&index| self.key(index) == key);
        let peek = latest.filter(|&index| self.keys[index].kind == ReadKind::Peek);
        peek.inspect(|&index| self.keys[index].kind = ReadKind::Rebased).is_some()
    }

    /// Makes every rebased read a plain one again.
    pub fn forget_rebases(&mut self) {
        let reads = self.keys.iter_mut().filter(|read| read.kind != ReadKind::Live);
        reads.for_each(|read| read.kind = ReadKind::Whole);
    }

    fn all_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.ranges.iter().cloned().chain(self.spaces.iter().map(|space| space.range()))
    }

    /// The reads to certify. `is_rebased` says whether a key's update still has its rebase.
    pub fn for_leader(&self, is_rebased: impl Fn(&[u8]) -> bool) -> Reads {
        let mut reads = Reads { ranges: self.all_ranges().collect(), ..Reads::default() };
        for (index, read) in self.keys.iter().enumerate() {
            let key = self.key(index);
            match read.kind {
                ReadKind::Rebased if is_rebased(key) => {}
                ReadKind::Live if index < MAX_LIVE_KEYS => reads.live.push(key.to_vec()),
                _ => reads.keys.push(KeyHash::of(key)),
            }
        }
        reads
    }

    /// How many keys and ranges were read.
    pub fn count(&self) -> usize {
        self.keys.len() + self.ranges.len() + self.spaces.len()
    }

    /// The keys whose values were read.
    pub fn valued_keys(&self) -> impl Iterator<Item = &[u8]> {
        let valued = (0..self.keys.len()).filter(|&index| self.keys[index].kind != ReadKind::Live);
        valued.map(|index| self.key(index))
    }

    pub fn scanned(&self, key: &[u8]) -> bool {
        self.all_ranges().any(|range| range.contains(key))
    }

    /// Whether anything here has been changed after `after`.
    pub fn written_since(&self, view: &View, after: Position) -> Result<bool> {
        for index in 0..self.keys.len() {
            let key = self.key(index);
            if view.written_since(after, key)?.is_some()
                && (self.keys[index].kind != ReadKind::Live || view.latest().get(key)?.is_none())
            {
                return Ok(true);
            }
        }
        for range in self.all_ranges() {
            if view.range_written_since(after, &range)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
