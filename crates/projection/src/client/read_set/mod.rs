//! What a transaction has looked at.

mod changes;
mod roles;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use daybook_format::{KeyHash, KeyRange, Reads, Space};
use daybook_store::Watch;

pub(super) use self::roles::Role;
use self::roles::Roles;
use crate::LastWrite;

/// Past these counts, reads are widened to whole spaces. That can only add conflicts, and it
/// bounds this memory, the proposal's size and the leader's work.
const MAX_KEYS: usize = 1 << 20;
const MAX_RANGES: usize = 1 << 10;
/// Past this many reads, the leader is sent the hash of a key that need only be live, not the key.
const MAX_LIVE_KEYS: usize = 1 << 14;
/// No stored key is this long, so a bound that is cut here still has the same keys on each side.
const MAX_BOUND_BYTES: usize = 16 << 10;
/// Past this many keys, it is quicker to look at what has been written than at what was read.
const FEW_KEYS: usize = 1 << 10;

#[derive(Clone, Debug, Default)]
pub(super) struct ReadSet {
    /// The keys' bytes, back to back.
    bytes: Vec<u8>,
    keys: Vec<KeyRead>,
    /// None of this many first keys is a peek, or rebased.
    plain_keys: usize,
    ranges: Vec<(KeyRange, Role)>,
    watched: Vec<Watched>,
    /// Spaces that count as read in full.
    spaces: Vec<(Space, Role)>,
    roles: Roles,
    /// By space, each key's hash and index in `keys`, in order. It is made when first needed.
    sorted: BTreeMap<Option<Space>, Vec<(KeyHash, u32)>>,
}

/// A range within one space, where only the changes that its watch notices are conflicts.
#[derive(Clone)]
struct Watched {
    range: KeyRange,
    watch: Arc<dyn Watch>,
    role: Role,
}

impl fmt::Debug for Watched {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.range.fmt(f)
    }
}

#[derive(Clone, Copy, Debug)]
struct KeyRead {
    end: usize,
    kind: ReadKind,
    role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReadKind {
    Whole,
    /// As `Whole`, but for just so many rows, so that it goes with their work.
    ForRows(u16),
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
            // Enough for a few rows and a request id.
            (self.bytes, self.keys) = (Vec::with_capacity(256), Vec::with_capacity(8));
        }
        self.bytes.extend_from_slice(key);
        self.keys.push(KeyRead { end: self.bytes.len(), kind, role: self.roles.of(key) });
    }

    pub fn add_range(&mut self, range: &KeyRange) {
        let (space, role) = (only_space(range), self.roles.of(&range.start));
        if let Some(key) = range.as_single() {
            self.add_key(key, ReadKind::Whole);
        } else if self.ranges.len() >= MAX_RANGES && space.is_some() {
            self.spaces_add(space);
        } else if self.ranges.last().is_none_or(|last| (&last.0, last.1) != (range, role)) {
            self.ranges.push((cut(range), role));
        }
    }

    pub fn add_watched(&mut self, range: &KeyRange, watch: impl FnOnce() -> Arc<dyn Watch>) {
        match self.watched.len() < MAX_RANGES && only_space(range).is_some() {
            true => self.watched.push(Watched {
                range: cut(range),
                watch: watch(),
                role: self.roles.of(&range.start),
            }),
            false => self.add_range(range),
        }
    }

    fn spaces_add(&mut self, space: Option<Space>) {
        let read = space.map(|space| (space, self.roles.of(&space.prefix())));
        self.spaces.extend(read.filter(|read| !self.spaces.contains(read)));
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
        let first = std::mem::replace(&mut self.plain_keys, self.keys.len());
        let reads = self.keys[first..].iter_mut();
        let reads = reads.filter(|read| matches!(read.kind, ReadKind::Peek | ReadKind::Rebased));
        reads.for_each(|read| read.kind = ReadKind::Whole);
    }

    fn unwatched(&self) -> impl Iterator<Item = (KeyRange, Role)> {
        let spaces = self.spaces.iter().map(|&(space, role)| (space.range(), role));
        self.ranges.iter().cloned().chain(spaces)
    }

    fn plain_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.unwatched().map(|(range, _)| range)
    }

    fn watched_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.watched.iter().map(|watched| watched.range.clone())
    }

    fn all_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.plain_ranges().chain(self.watched_ranges())
    }

    /// The reads for which the leader refuses writes that [`ReadSet::written_since`] passes over.
    pub fn coarse(&self) -> impl Iterator<Item = KeyRange> {
        let late = MAX_LIVE_KEYS..self.keys.len();
        let live = late.filter(|&index| self.keys[index].kind == ReadKind::Live);
        live.map(|index| KeyRange::single(self.key(index))).chain(self.watched_ranges())
    }

    /// Where any write can make the leader refuse these reads, if nothing is rebased.
    pub fn exposed(&self) -> impl Iterator<Item = KeyRange> {
        let keys = self.valued_keys().map(|key| cut(&KeyRange::single(key)));
        keys.chain(self.plain_ranges()).chain(self.coarse())
    }

    /// Whether [`ReadSet::written_since`] may take long.
    pub fn is_large(&self) -> bool {
        !self.watched.is_empty() || self.count() > FEW_KEYS
    }

    /// The reads to certify. `is_rebased` says whether a key's update still has its rebase.
    pub fn for_leader(&self, is_rebased: impl Fn(&[u8]) -> bool) -> Reads {
        let (keys, ranges) = (Vec::with_capacity(self.keys.len()), self.all_ranges().collect());
        let mut reads = Reads { keys, ranges, ..Reads::default() };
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
        self.keys.len() + self.ranges.len() + self.watched.len() + self.spaces.len()
    }

    /// The keys whose values were read.
    pub fn valued_keys(&self) -> impl Iterator<Item = &[u8]> {
        let valued = (0..self.keys.len()).filter(|&index| self.keys[index].kind != ReadKind::Live);
        valued.map(|index| self.key(index))
    }

    pub fn scanned(&self, key: &[u8]) -> bool {
        self.all_ranges().any(|range| range.contains(key))
    }

    /// Whether anything here may have been changed by `write`, in a way that the leader would
    /// refuse. `ignores_cells` says whether a key's update can be rebased onto any row.
    pub fn may_depend_on(&self, write: &LastWrite, ignores_cells: impl Fn(&[u8]) -> bool) -> bool {
        let mut keys =
            self.keys.iter().enumerate().map(|(index, read)| (self.key(index), read.kind));
        keys.any(|(key, kind)| match kind {
            ReadKind::Live => false,
            ReadKind::Rebased if ignores_cells(key) => false,
            _ => write.may_have(key),
        }) || self.all_ranges().any(|range| write.may_meet(&range))
    }
}

/// `range`, or a wider one with short bounds. A query's arguments can be of any length.
fn cut(KeyRange { start, end }: &KeyRange) -> KeyRange {
    let end = match end.len() > MAX_BOUND_BYTES {
        true => KeyRange::prefixed(&end[..MAX_BOUND_BYTES]).end,
        false => end.clone(),
    };
    KeyRange { start: start[..start.len().min(MAX_BOUND_BYTES)].to_vec(), end }
}

/// The space that holds all of `range`, if one does.
fn only_space(range: &KeyRange) -> Option<Space> {
    Space::of(&range.start).filter(|space| range.end <= space.range().end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leader_is_sent_short_bounds_that_cover_the_long_ones() {
        let key = |byte, length| [&b"\0\0\0\x09"[..], &vec![byte; length]].concat();
        let range = KeyRange { start: key(b'a', 1 << 20), end: key(b'c', 1 << 20) };
        let mut reads = ReadSet::default();
        reads.add_range(&range);
        let [sent] = &reads.for_leader(|_| false).ranges[..] else { panic!("not one range") };
        assert!(sent.start.len().max(sent.end.len()) <= MAX_BOUND_BYTES);
        assert!(sent.start <= range.start && range.end <= sent.end);
        assert!(!sent.contains(&key(b'a', 8 << 10)) && !sent.contains(&key(b'd', 1)));
    }
}
