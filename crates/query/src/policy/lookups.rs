//! Telling an [`Occasion`] which keys a policy has read. While those stay, so does its verdict on a row.

use std::sync::Arc;

use daybook_format::{KeyRange, Position};
use daybook_store::{Cursor, Reader, Result, Snapshot, Stamp, Version, Watch};

use super::Occasion;

pub(crate) struct Noted<'a> {
    pub reader: &'a dyn Reader,
    pub occasion: &'a dyn Occasion,
}

impl Noted<'_> {
    fn within(&self, range: &KeyRange) -> &dyn Reader {
        self.occasion.note_lookup(range.clone());
        self.reader
    }
}

impl Reader for Noted<'_> {
    fn position(&self) -> Position {
        self.reader.position()
    }

    fn horizon(&self) -> Position {
        self.reader.horizon()
    }

    fn snapshot_at(&self, position: Position) -> Result<Snapshot> {
        self.reader.snapshot_at(position)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Version>> {
        self.within(&KeyRange::single(key)).get(key)
    }

    fn scan(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.within(range).scan(range)
    }

    fn scan_watched(
        &self,
        range: &KeyRange,
        watch: &dyn Fn() -> Arc<dyn Watch>,
    ) -> Result<Box<dyn Cursor>> {
        self.within(range).scan_watched(range, watch)
    }

    fn history(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.within(range).history(range)
    }

    fn diff(&self, range: &KeyRange, from: Position, to: Position) -> Result<Box<dyn Cursor>> {
        self.within(range).diff(range, from, to)
    }

    fn stamp(&self, position: Position) -> Result<Stamp> {
        self.reader.stamp(position)
    }

    fn estimate(&self, range: &KeyRange) -> Result<u64> {
        self.reader.estimate(range)
    }

    fn start_of_last(&self, range: &KeyRange, versions: u64) -> Result<Vec<u8>> {
        self.reader.start_of_last(range, versions)
    }

    fn split(&self, range: &KeyRange, parts: usize) -> Result<Vec<KeyRange>> {
        self.reader.split(range, parts)
    }
}
