//! A reader that gives true rows but false estimates, and so makes the planner choose otherwise.

use daybook_format::{KeyRange, Position, Timestamp};
use daybook_store::{Cursor, Reader, Result, Snapshot, Stamp, Version};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub struct Distorted {
    pub snapshot: Snapshot,
    pub seed: u64,
}

impl Reader for Distorted {
    fn start_of_last(&self, range: &KeyRange, versions: u64) -> Result<Vec<u8>> {
        self.snapshot.start_of_last(range, versions)
    }

    fn estimate(&self, range: &KeyRange) -> Result<u64> {
        Ok(10_u64.pow((xxh3_64_with_seed(&range.start, self.seed) % 7) as u32))
    }

    /// Cuts at every few keys, however small the range.
    fn split(&self, range: &KeyRange, parts: usize) -> Result<Vec<KeyRange>> {
        let (mut cuts, mut cursor) = (vec![range.start.clone()], self.snapshot.history(range)?);
        while let Some(version) = cursor.next()? {
            if cuts.len() < parts && xxh3_64_with_seed(version.key, self.seed).is_multiple_of(16) {
                cuts.push(version.key.to_vec());
            }
        }
        cuts.push(range.end.clone());
        cuts.dedup();
        Ok(cuts
            .windows(2)
            .map(|pair| KeyRange { start: pair[0].clone(), end: pair[1].clone() })
            .collect())
    }

    fn position(&self) -> Position {
        self.snapshot.position()
    }

    fn horizon(&self) -> Position {
        self.snapshot.horizon()
    }

    fn snapshot_at(&self, position: Position) -> Result<Snapshot> {
        self.snapshot.snapshot_at(position)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Version>> {
        self.snapshot.get(key)
    }

    fn scan(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.snapshot.scan(range)
    }

    fn history(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.snapshot.history(range)
    }

    fn scan_after(&self, range: &KeyRange, after: Position) -> Result<Box<dyn Cursor>> {
        self.snapshot.scan_after(range, after)
    }

    fn history_within(
        &self,
        range: &KeyRange,
        after: Position,
        through: Position,
    ) -> Result<Box<dyn Cursor>> {
        self.snapshot.history_within(range, after, through)
    }

    fn position_at(&self, time: Timestamp) -> Result<Option<Position>> {
        self.snapshot.position_at(time)
    }

    fn diff(&self, range: &KeyRange, from: Position, to: Position) -> Result<Box<dyn Cursor>> {
        self.snapshot.diff(range, from, to)
    }

    fn stamp(&self, position: Position) -> Result<Stamp> {
        self.snapshot.stamp(position)
    }
}
