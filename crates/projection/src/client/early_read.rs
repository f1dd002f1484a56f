//! A fresh read that need not wait for the feed.
//!
//! A commit point arrives sooner than its entries, which come by way of a follower. So a short query
//! runs first, on what is applied, and its poll tells the leader what it looked at. If no later entry
//! has written there, or changed the schema or the horizon, the query would give the same bytes at the
//! fresh commit point. That is then the position of its answer, though it may not be applied yet.

use std::time::Duration;

use daybook_format::poll::{Footprint, MAX_KEYS, MAX_RANGE_BYTES, MAX_RANGES};
use daybook_format::probe::reached;
use daybook_format::{KeyHash, KeyRange, Position};
use daybook_lock::Mutex;
use daybook_store::{Cursor, Reader, Result, Snapshot, Stamp, Version};

use super::waits::Waits;
use crate::{Projection, ReadError};

/// Reads what is applied, and notes where. Nothing read may leave before [`Projection::confirm`].
pub struct EarlyRead {
    snapshot: Snapshot,
    /// `None` once it is too large, or the answer may depend on more than it can say.
    footprint: Mutex<Option<Footprint>>,
}

pub enum Freshness {
    /// The answer is true at this fresh position.
    Confirmed(Position),
    /// It must be worked out again, from this fresh snapshot.
    Outdated(Snapshot),
}

impl Projection {
    /// `None` unless it is serving, and its next poll has room for a footprint.
    pub fn early_read(&self) -> Option<EarlyRead> {
        let snapshot = self.0.desk.lock().for_early_read()?.latest();
        let footprint = Footprint { snapshot: snapshot.view().tip(), keys: vec![], ranges: vec![] };
        Some(EarlyRead { snapshot, footprint: Mutex::new(Some(footprint)) })
    }

    /// Waits as a [`crate::ReadAt::Fresh`] does, or less.
    pub async fn confirm(
        &self,
        read: EarlyRead,
        wait_limit: Duration,
    ) -> Result<Freshness, ReadError> {
        let (footprint, position) = (read.footprint.lock().take(), read.snapshot.position());
        drop(read);
        // A query of no table is how a client waits for this projection to be current.
        let footprint = footprint.filter(|it| !it.keys.is_empty() || !it.ranges.is_empty());
        let (mut waits, is_whole) = (Waits::new(self, wait_limit), footprint.is_some());
        let point = waits.commit_point(footprint).await?;
        if is_whole && (point.is_unchanged || point.position <= position) {
            reached("early-read-confirmed");
            return Ok(Freshness::Confirmed(point.position.max(position)));
        }
        Ok(Freshness::Outdated(waits.applied(point.position).await?.latest()))
    }
}

impl EarlyRead {
    /// Its schema and horizon are vouched for. Other reads of it are not noted.
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// Says that there is no answer to confirm.
    pub fn abandon(&self) {
        *self.footprint.lock() = None;
    }

    fn unnoted(&self) -> &Snapshot {
        self.abandon();
        &self.snapshot
    }

    fn note(&self, add: impl FnOnce(&mut Footprint)) -> &Snapshot {
        self.footprint.lock().take_if(|footprint| {
            add(footprint);
            footprint.keys.len() > MAX_KEYS || footprint.ranges.len() > MAX_RANGES
        });
        &self.snapshot
    }

    fn note_range(&self, range: &KeyRange) -> &Snapshot {
        match range.as_single() {
            Some(key) => self.note(|footprint| footprint.keys.push(KeyHash::of(key))),
            None if range.start.len() + range.end.len() > MAX_RANGE_BYTES => self.unnoted(),
            None => self.note(|footprint| footprint.ranges.push(range.clone())),
        }
    }
}

impl Reader for EarlyRead {
    fn position(&self) -> Position {
        self.unnoted().position()
    }

    fn horizon(&self) -> Position {
        self.snapshot.horizon()
    }

    fn snapshot_at(&self, position: Position) -> Result<Snapshot> {
        self.unnoted().snapshot_at(position)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Version>> {
        self.note(|footprint| footprint.keys.push(KeyHash::of(key))).get(key)
    }

    fn scan(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.note_range(range).scan(range)
    }

    fn history(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.note_range(range).history(range)
    }

    fn scan_after(&self, range: &KeyRange, after: Position) -> Result<Box<dyn Cursor>> {
        self.note_range(range).scan_after(range, after)
    }

    fn history_within(
        &self,
        range: &KeyRange,
        after: Position,
        through: Position,
    ) -> Result<Box<dyn Cursor>> {
        self.note_range(range).history_within(range, after, through)
    }

    fn diff(&self, range: &KeyRange, from: Position, to: Position) -> Result<Box<dyn Cursor>> {
        self.unnoted().diff(range, from, to)
    }

    /// An entry's stamp never changes.
    fn stamp(&self, position: Position) -> Result<Stamp> {
        self.snapshot.stamp(position)
    }

    fn split(&self, range: &KeyRange, parts: usize) -> Result<Vec<KeyRange>> {
        self.snapshot.split(range, parts)
    }

    fn start_of_last(&self, range: &KeyRange, versions: u64) -> Result<Vec<u8>> {
        self.snapshot.start_of_last(range, versions)
    }

    fn estimate(&self, range: &KeyRange) -> Result<u64> {
        self.snapshot.estimate(range)
    }
}
