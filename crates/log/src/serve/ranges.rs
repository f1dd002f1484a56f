//! Checking range reads: the recently written keys themselves, for each space.

use std::collections::{BTreeMap, VecDeque};

use daybook_format::{KeyRange, Position, Refusal, Space};

/// A proposal is checked against at most about this many writes, to keep the leader quick.
/// Past that it is too old, and the projection checks most of the way itself.
const MAX_CHECKED_WRITES: usize = 1 << 14;

/// A query's ranges are checked against no more than this many in each space. It can wait instead.
const MAX_BRIEF_WRITES: usize = 1 << 11;

/// What a remembered key costs beyond its bytes.
const OVERHEAD_BYTES: usize = 48;

/// Ranges in order, none touching another.
#[derive(Debug)]
pub struct RangeSet(Vec<KeyRange>);

impl RangeSet {
    pub fn new(mut ranges: Vec<KeyRange>) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches && next.end > kept.end {
                kept.end = std::mem::take(&mut next.end);
            }
            touches
        });
        Self(ranges)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first range that ends after `key`.
    fn reaching(&self, key: &[u8]) -> Option<&KeyRange> {
        self.0.get(self.0.partition_point(|range| range.end.as_slice() <= key))
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.reaching(key).is_some_and(|range| range.contains(key))
    }

    fn enters(&self, space: Space) -> bool {
        let prefix = space.prefix();
        self.reaching(&prefix).is_some_and(|range| {
            range.start.as_slice() <= prefix.as_slice() || range.start.starts_with(&prefix)
        })
    }
}

#[derive(Debug, Default)]
struct SpaceWrites {
    /// Each write's position and the length of its key, in order of position.
    writes: VecDeque<(Position, usize)>,
    /// Their keys, end to end, after `dead_bytes` of forgotten ones.
    keys: Vec<u8>,
    dead_bytes: usize,
    /// Writes up to this position may be missing.
    forgotten: Position,
}

impl SpaceWrites {
    /// Returns the length of the key that was forgotten to make room, if one was.
    fn record(&mut self, position: Position, key: &[u8]) -> Option<usize> {
        let is_full = self.writes.len() == MAX_CHECKED_WRITES;
        let oldest = self.writes.pop_front_if(|_| is_full);
        if let Some((oldest, length)) = oldest {
            self.forgotten = oldest;
            self.dead_bytes += length;
        }
        if self.dead_bytes > self.keys.len() / 2 {
            self.keys.drain(..std::mem::take(&mut self.dead_bytes));
        }
        self.writes.push_back((position, key.len()));
        self.keys.extend_from_slice(key);
        oldest.map(|(_, length)| length)
    }

    fn newest_first(&self) -> impl Iterator<Item = (Position, &[u8])> {
        self.writes.iter().rev().scan(self.keys.len(), |end, &(position, length)| {
            *end -= length;
            Some((position, &self.keys[*end..*end + length]))
        })
    }
}

#[derive(Debug)]
pub struct WrittenKeys {
    spaces: BTreeMap<Space, SpaceWrites>,
    bytes: usize,
    max_bytes: usize,
    /// Writes up to this position may be missing, in any space.
    forgotten: Position,
}

impl WrittenKeys {
    pub fn new(max_keys: usize) -> Self {
        let max_bytes = max_keys * OVERHEAD_BYTES;
        Self { spaces: BTreeMap::new(), bytes: 0, max_bytes, forgotten: Position::ORIGIN }
    }

    pub fn record(&mut self, position: Position, key: &[u8]) {
        let space =
            self.spaces.entry(Space::of(key).expect("a decoded key has a space")).or_default();
        if let Some(length) = space.record(position, key) {
            self.bytes -= OVERHEAD_BYTES + length;
        }
        self.bytes += OVERHEAD_BYTES + key.len();
        if self.bytes > self.max_bytes {
            (self.spaces, self.bytes, self.forgotten) = (BTreeMap::new(), 0, position);
        }
    }

    /// Whether [`WrittenKeys::check`] has little to go through, and passes.
    pub fn holds_briefly(&self, snapshot: Position, ranges: &RangeSet) -> bool {
        let mut entered = self.spaces.iter().filter(|(space, _)| ranges.enters(**space));
        let has_few = |space: &SpaceWrites| {
            space.writes.iter().nth_back(MAX_BRIEF_WRITES).is_none_or(|write| write.0 <= snapshot)
        };
        entered.all(|(_, space)| has_few(space)) && self.check(snapshot, ranges).is_ok()
    }

    /// Refuses if a key in `ranges` was, or may have been, written after `snapshot`.
    pub fn check(&self, snapshot: Position, ranges: &RangeSet) -> Result<(), Refusal> {
        let mut oldest = self.forgotten;
        for (_, space) in self.spaces.iter().filter(|(space, _)| ranges.enters(**space)) {
            let mut newer = space.newest_first().take_while(|(position, _)| *position > snapshot);
            if let Some((with, _)) = newer.find(|(_, key)| ranges.contains(key)) {
                return Err(Refusal::Conflict { with });
            }
            oldest = oldest.max(space.forgotten);
        }
        if snapshot < oldest { Err(Refusal::TooOld { oldest }) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_keys_of_a_space_are_found_however_many_were_forgotten() {
        let key = |n: u64| format!("\0\0\0\x09{n}").into_bytes();
        let (mut written, last) = (WrittenKeys::new(1 << 20), 5 * MAX_CHECKED_WRITES as u64);
        (1..=last).for_each(|n| written.record(Position::new(n), &key(n)));
        let oldest = Position::new(last - MAX_CHECKED_WRITES as u64);
        let check =
            |snapshot, n| written.check(snapshot, &RangeSet::new(vec![KeyRange::single(&key(n))]));
        for with in [oldest.next(), Position::new(last)] {
            assert_eq!(check(oldest, with.get()), Err(Refusal::Conflict { with }));
            assert_eq!(check(with, with.get()), Ok(()));
        }
        assert_eq!(check(oldest.previous(), oldest.get()), Err(Refusal::TooOld { oldest }));
    }
}
