//! Sizes and intervals. None of them changes an answer, and all may differ between restarts.

use std::time::Duration;

use crate::{Result, StoreError};

const MIB: usize = 1 << 20;

/// The defaults keep a store within 1.5 GiB of memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Options {
    /// The memory tail's bound. A flush starts at half of it.
    pub tail_bytes: usize,
    /// The most that the tail adds to its bound, out of what filters leave of `filter_bytes`.
    pub borrowed_tail_bytes: usize,
    /// Memory for whole filters, given to the newest runs. Other filters are paged.
    pub filter_bytes: usize,
    /// Memory for index pages, paged filters and blocks.
    pub cache_bytes: usize,
    pub max_open_files: usize,
    /// The time from the start of one flush, and so one manifest, to the start of the next.
    /// It grows in proportion once the store has more than 256 tables.
    pub flush_interval: Duration,
    /// In a burst, a flush waits for up to this many intervals, if the tail has the room. Runs are
    /// then larger and fewer, so lookups ask fewer and merges come later. See `journal/fewer-runs.md`.
    pub burst_intervals: u32,
    /// What one lookup reads from a run. Old runs double it, to halve their indexes.
    pub block_bytes: usize,
    /// Blocks listed by one index page.
    pub blocks_per_page: usize,
    /// Where a run is cut into files, counting their indexes. A merge needs one file of spare disk for each input.
    pub file_bytes: usize,
    /// What no file may pass. Its offsets have 32 bits.
    pub max_file_bytes: u32,
    /// How many runs of one tier merge into one of the next.
    pub fan_in: usize,
    /// Runs with fewer versions are cheap to rewrite, and merge four at a time.
    pub small_run_versions: u64,
    /// Runs with at least this many versions are packed more tightly, and merge four at a time.
    pub old_run_versions: u64,
    /// With this many runs the store counts as full, until merging catches up.
    pub max_runs: usize,
    /// Versions that one step samples or surveys.
    pub step_versions: usize,
    /// Versions that one step of a flush or a merge writes. Clients may wait for its core meanwhile.
    /// Fewer cost more for each: see `journal/lookups-first.md`.
    pub written_versions: usize,
    /// Bytes in one chunk of a transfer, or checked by one step of a scrub or an import.
    pub chunk_bytes: usize,
    /// The least time between the horizon moving and the cleanup that follows.
    pub cleanup_delay: Duration,
    /// Runs of up to this size in all are cleaned up however little garbage they have.
    pub free_cleanup_bytes: u64,
    /// After this long with only small runs arriving, merges stop waiting for a full tier.
    pub lull: Duration,
    /// Whether the log's horizon is ignored, so that no version expires. For a replay's scratch store.
    pub keeps_history: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            keeps_history: false,
            tail_bytes: 256 * MIB,
            borrowed_tail_bytes: 0,
            filter_bytes: 640 * MIB,
            cache_bytes: 256 * MIB,
            max_open_files: 512,
            flush_interval: Duration::from_secs(1),
            burst_intervals: 6,
            block_bytes: 2048,
            blocks_per_page: 128,
            file_bytes: 64 * MIB,
            max_file_bytes: u32::MAX,
            fan_in: 32,
            small_run_versions: 32 << 10,
            old_run_versions: 32 << 20,
            max_runs: 256,
            step_versions: 4096,
            written_versions: 4096,
            chunk_bytes: MIB,
            cleanup_delay: Duration::from_secs(5),
            free_cleanup_bytes: 4 << 20,
            lull: Duration::from_secs(10),
        }
    }
}

impl Options {
    /// For a tail, a block, a file or a chunk.
    pub const MAX_PIECE_BYTES: usize = 1024 * MIB;

    /// Sizes at which a few hundred entries reach every path: for tests and the simulator.
    pub fn tiny() -> Self {
        Self {
            keeps_history: false,
            tail_bytes: 16 << 10,
            borrowed_tail_bytes: 0,
            filter_bytes: 512,
            cache_bytes: 6 << 10,
            max_open_files: 4,
            flush_interval: Duration::from_millis(100),
            burst_intervals: 1,
            block_bytes: 96,
            blocks_per_page: 3,
            file_bytes: 768,
            max_file_bytes: u32::MAX,
            fan_in: 3,
            small_run_versions: 8,
            old_run_versions: 128,
            max_runs: 24,
            step_versions: 32,
            written_versions: 32,
            chunk_bytes: 400,
            cleanup_delay: Duration::from_millis(300),
            free_cleanup_bytes: 4 << 20,
            lull: Duration::from_secs(1),
        }
    }

    /// The part of `cache_bytes` that holds the newest runs' indexes for good.
    pub(crate) fn kept_index_bytes(&self) -> usize {
        self.cache_bytes / 4
    }

    pub(crate) fn check(&self) -> Result<()> {
        let sizes = [self.tail_bytes, self.block_bytes, self.file_bytes, self.chunk_bytes];
        let counts =
            [self.max_open_files, self.blocks_per_page, self.step_versions, self.written_versions];
        let problem = if !sizes.iter().all(|size| (1..=Self::MAX_PIECE_BYTES).contains(size)) {
            "tails, blocks, files and chunks take from 1 byte to 1 GiB"
        } else if self.borrowed_tail_bytes > self.tail_bytes {
            "a tail may borrow no more than its own size"
        } else if counts.contains(&0) {
            "max_open_files, blocks_per_page and the steps must not be zero"
        } else if self.fan_in < 2 || self.max_runs < self.fan_in {
            "fan_in must be from 2 to max_runs"
        } else {
            return Ok(());
        };
        Err(StoreError::BadOptions(problem))
    }
}
