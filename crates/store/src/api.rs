//! The public signatures. Their bodies land next.
#![allow(unused_variables, clippy::todo)]

use std::sync::Arc;

use bytes::Bytes;
use daybook_disk::Disk;
use daybook_format::{Batch, Hash, KeyRange, Position, Time, Timestamp, Tip};
use serde::{Deserialize, Serialize};

use crate::{Cursor, Options, Reader, Result, Stamp, StoreError, Version};

/// What a step did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// There was nothing to do. Call again in a few milliseconds.
    Idle,
    /// It did some work. Call again at once.
    Worked,
}

/// Figures for `status` and metrics. Counts run from when the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub tail_bytes: u64,
    pub runs: u64,
    pub files: u64,
    pub disk_bytes: u64,
    pub disk_versions: u64,
    /// Merges that have begun and not ended.
    pub merges: u64,
    /// Cleanup has removed everything that this horizon allows.
    pub cleaned: Position,
    pub flushed_bytes: u64,
    pub merged_bytes: u64,
    pub dropped_versions: u64,
    pub reads: u64,
}

/// Cloning shares the store.
#[derive(Clone, Debug)]
pub struct Store;

impl Store {
    /// Opens the store at its last manifest, or empty. It touches only its own files
    /// (`manifest*`, `import*`, `*.run`, `*.part`), so the folder may hold others.
    pub fn open(disk: Arc<dyn Disk>, options: Options) -> Result<Self> {
        todo!()
    }
    /// Empties a folder that [`Store::open`] refused as damaged.
    pub fn erase(disk: &dyn Disk) -> Result<()> {
        todo!()
    }
    /// Applies committed entries whose chain ends at `after`. No I/O; all or nothing.
    pub fn apply(&self, batch: &Batch, after: Tip) -> Result<()> {
        todo!()
    }
    pub fn view(&self) -> View {
        todo!()
    }
    pub fn durable(&self) -> Tip {
        todo!()
    }
    /// Whether to pause applying until flushes and merges catch up.
    pub fn is_full(&self) -> bool {
        todo!()
    }
    pub fn flush_step(&self, now: Time) -> Result<Progress> {
        todo!()
    }
    pub fn merge_step(&self, now: Time) -> Result<Progress> {
        todo!()
    }
    /// Makes everything applied so far durable: for a clean stop.
    pub fn flush(&self) -> Result<()> {
        todo!()
    }
    /// Checks one more chunk. `Idle` ends a pass over every file; the next call starts another.
    pub fn scrub_step(&self) -> Result<Progress> {
        todo!()
    }
    /// The first damage that any read or step has met since the last install or reset.
    pub fn damage(&self) -> Option<StoreError> {
        todo!()
    }
    /// Durably returns to the origin. Open views stay valid.
    pub fn reset(&self) -> Result<()> {
        todo!()
    }
    /// Pins the durable state until the result is dropped.
    pub fn export(&self) -> Export {
        todo!()
    }
    /// Starts or resumes copying a peer's [`Export::manifest`]. One importer at a time.
    pub fn import(&self, manifest: &[u8]) -> Result<Importer> {
        todo!()
    }
    /// Frees what unfinished imports have received.
    pub fn abandon_import(&self) -> Result<()> {
        todo!()
    }
    pub fn stats(&self) -> Stats {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct View;

impl View {
    pub fn tip(&self) -> Tip {
        todo!()
    }
    pub fn horizon(&self) -> Position {
        todo!()
    }
    /// The time of the last entry.
    pub fn time(&self) -> Timestamp {
        todo!()
    }
    /// The position of the last write to `key::SCHEMA`.
    pub fn schema_changed(&self) -> Position {
        todo!()
    }
    /// The last position whose time is at most `time`; the origin if there is none.
    pub fn position_at(&self, time: Timestamp) -> Result<Position> {
        todo!()
    }
    pub fn at(&self, position: Position) -> Result<Snapshot> {
        todo!()
    }
    /// The snapshot at the tip.
    pub fn latest(&self) -> Snapshot {
        todo!()
    }
    /// The last write to `key`, if it is later than `after`. Refused if `after` is below the horizon.
    pub fn written_since(&self, after: Position, key: &[u8]) -> Result<Option<Position>> {
        todo!()
    }
    /// Some write in `range` later than `after`. Refused if `after` is below the horizon.
    pub fn range_written_since(
        &self,
        after: Position,
        range: &KeyRange,
    ) -> Result<Option<Position>> {
        todo!()
    }
    /// Starts a digest of what `horizon` retains up to `position`.
    pub fn digest(&self, position: Position, horizon: Position) -> Result<StateDigest> {
        todo!()
    }
}

#[derive(Clone, Debug)]
pub struct Snapshot;

impl Snapshot {
    pub fn view(&self) -> &View {
        todo!()
    }
}

impl Reader for Snapshot {
    fn position(&self) -> Position {
        todo!()
    }
    fn horizon(&self) -> Position {
        todo!()
    }
    fn get(&self, key: &[u8]) -> Result<Option<Version>> {
        todo!()
    }
    fn scan(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        todo!()
    }
    fn history(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        todo!()
    }
    fn diff(&self, range: &KeyRange, from: Position, to: Position) -> Result<Box<dyn Cursor>> {
        todo!()
    }
    fn stamp(&self, position: Position) -> Result<Stamp> {
        todo!()
    }
    fn split(&self, range: &KeyRange, parts: usize) -> Result<Vec<KeyRange>> {
        todo!()
    }
    fn estimate(&self, range: &KeyRange) -> Result<u64> {
        todo!()
    }
}

pub struct StateDigest;

impl StateDigest {
    /// Does a bounded piece of work, and returns the digest once it is complete.
    pub fn step(&mut self) -> Result<Option<Hash>> {
        todo!()
    }
}

/// A file's name: the hash of its contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId([u8; 16]);

/// A piece of a file to transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Chunk {
    pub file: FileId,
    pub offset: u64,
    pub length: u32,
}

#[derive(Clone, Debug)]
pub struct Export;

impl Export {
    pub fn tip(&self) -> Tip {
        todo!()
    }
    pub fn manifest(&self) -> Bytes {
        todo!()
    }
    pub fn total_bytes(&self) -> u64 {
        todo!()
    }
    pub fn read(&self, chunk: Chunk) -> Result<Bytes> {
        todo!()
    }
}

#[derive(Debug)]
pub struct Importer;

impl Importer {
    /// Check this against the log before installing.
    pub fn tip(&self) -> Tip {
        todo!()
    }
    pub fn total_bytes(&self) -> u64 {
        todo!()
    }
    pub fn missing_bytes(&self) -> u64 {
        todo!()
    }
    /// The first `limit` chunks not yet accepted, those in flight included.
    pub fn missing(&self, limit: usize) -> Vec<Chunk> {
        todo!()
    }
    /// Takes a chunk, in any order. A repeated or unwanted one is ignored.
    pub fn accept(&mut self, chunk: Chunk, bytes: &[u8]) -> Result<()> {
        todo!()
    }
    /// Checks and syncs files that are here. Call it until `Idle` after starting and after accepting.
    pub fn step(&mut self) -> Result<Progress> {
        todo!()
    }
    pub fn is_complete(&self) -> bool {
        todo!()
    }
    /// Durably replaces the store's whole state, even by an earlier one. Open views stay valid.
    pub fn install(&mut self) -> Result<()> {
        todo!()
    }
}
