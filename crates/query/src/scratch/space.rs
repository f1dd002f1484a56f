//! One spill file's claim on the disk, which a log may share.
//!
//! A log's syncs wait both for what is written to its disk and for what is freed there. So a young
//! file stays in the system's cache, where it costs neither, and the rest is done in small steps.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use daybook_disk::File;
use daybook_runtime::Instant;
use parking_lot::RwLock;

/// At 30 s, Linux would by default write all of a file in one burst.
const LONGEST_CACHED: Duration = Duration::from_secs(20);
const WRITING_STEP_BYTES: u64 = 8 << 20;
const FREEING_STEP_BYTES: u64 = 2 << 20;

/// Invariant: the sums over all files.
#[derive(Debug, Default)]
pub(super) struct Totals {
    pub bytes: AtomicU64,
    cached_bytes: AtomicU64,
}

#[derive(Debug)]
pub(super) struct Space {
    /// `None` once it has been freed.
    file: RwLock<Option<Arc<dyn File>>>,
    made: Instant,
    totals: Arc<Totals>,
    /// From then on, it is neither read nor written.
    is_wanted_back: AtomicBool,
    bytes: AtomicU64,
    /// From then on, each block goes to the disk as it is written.
    has_reached_disk: AtomicBool,
    /// What was written before that. It counts until `written_back` reaches the end.
    cached_bytes: AtomicU64,
    written_back: AtomicU64,
}

impl Space {
    pub fn new(file: Arc<dyn File>, totals: Arc<Totals>) -> Self {
        Self {
            file: RwLock::new(Some(file)),
            made: Instant::now(),
            totals,
            is_wanted_back: false.into(),
            bytes: 0.into(),
            has_reached_disk: false.into(),
            cached_bytes: 0.into(),
            written_back: 0.into(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// `None` if it is wanted back.
    pub fn with_file<T>(&self, work: impl FnOnce(&dyn File) -> T) -> Option<T> {
        self.file.read().as_deref().filter(|_| !self.is_wanted_back.load(Relaxed)).map(work)
    }

    /// Gives a new block's offset. Call within [`Space::with_file`], once the total counts it.
    pub fn grow(&self, bytes: u64) -> u64 {
        self.bytes.fetch_add(bytes, Relaxed)
    }

    /// `most_cached` is for all the files together.
    pub fn write(
        &self,
        file: &dyn File,
        at: u64,
        block: &[u8],
        most_cached: u64,
    ) -> io::Result<()> {
        let bytes = block.len() as u64;
        let is_cache_full = self.totals.cached_bytes.load(Relaxed) + bytes > most_cached;
        if self.has_reached_disk.fetch_or(is_cache_full, Relaxed) || is_cache_full {
            return file.write_at(at, block);
        }
        self.totals.cached_bytes.fetch_add(bytes, Relaxed);
        self.cached_bytes.fetch_add(bytes, Relaxed);
        file.write_to_cache(at, block)
    }

    pub fn is_due_on_disk(&self) -> bool {
        self.cached_bytes.load(Relaxed) > 0 && self.made.elapsed() >= LONGEST_CACHED
    }

    pub fn write_back_a_step(&self) {
        self.has_reached_disk.store(true, Relaxed);
        let start = self.written_back.fetch_add(WRITING_STEP_BYTES, Relaxed);
        self.file.read().iter().for_each(|file| file.write_back(start..start + WRITING_STEP_BYTES));
        if start + WRITING_STEP_BYTES >= self.cached_bytes.load(Relaxed) {
            self.leave_cache();
        }
    }

    fn leave_cache(&self) {
        self.totals.cached_bytes.fetch_sub(self.cached_bytes.swap(0, Relaxed), Relaxed);
    }

    pub fn is_slow_to_free(&self) -> bool {
        self.has_reached_disk.load(Relaxed) && self.bytes() > FREEING_STEP_BYTES
    }

    /// Says whether any of it is left.
    pub fn free_a_step(&self) -> bool {
        self.is_wanted_back.store(true, Relaxed);
        let mut file = self.file.write();
        let shorter = self.bytes().saturating_sub(1) / FREEING_STEP_BYTES * FREEING_STEP_BYTES;
        // Closing it frees whatever shortening does not.
        file.take_if(|file| file.resize(shorter).is_err() || shorter == 0);
        let left = if file.is_some() { shorter } else { 0 };
        self.totals.bytes.fetch_sub(self.bytes.swap(left, Relaxed) - left, Relaxed);
        if file.is_none() {
            self.leave_cache();
        }
        file.is_some()
    }

    pub fn free(&self) {
        while self.free_a_step() {}
    }
}
