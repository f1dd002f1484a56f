//! Reading published files: from the pages that are kept, or else from the supplier.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use daybook_disk::Disk;
use daybook_format::probe::planted;
use daybook_lock::Mutex;
use daybook_memory::uncharged;

use super::pages::{Pages, Tag};
use super::{Base, CacheStats, Caching, Care, Supplier};
use crate::folder::{FileRef, io_error};
use crate::{Chunk, Result, StoreError};

const PAGES: &str = "cache";
pub const MOST_FETCHED_BYTES: u32 = 1 << 20;

pub struct Borrowed {
    pages: Pages,
    supplier: Arc<dyn Supplier>,
    /// Oldest first.
    bases: Mutex<Vec<Weak<Base>>>,
    fetches: AtomicU64,
    failed_fetches: AtomicU64,
    wrong_reads: AtomicU64,
}

impl Borrowed {
    pub fn new(disk: &dyn Disk, Caching { bytes, page_bytes, supplier }: Caching) -> Result<Self> {
        if !page_bytes.is_power_of_two() || page_bytes > MOST_FETCHED_BYTES {
            return Err(StoreError::BadOptions("a page takes a power of two, up to 1 MiB"));
        }
        let file = disk.create(PAGES).map_err(|cause| io_error(PAGES, cause))?;
        let (bases, fetches, failed_fetches, wrong_reads) = Default::default();
        let pages = Pages::new(file, bytes, page_bytes.into());
        Ok(Self { pages, supplier, bases, fetches, failed_fetches, wrong_reads })
    }

    pub fn note(&self, base: &Arc<Base>) {
        let mut bases = self.bases.lock();
        bases.retain(|it| it.strong_count() > 0 && !planted("cache-forgets-readers"));
        bases.push(Arc::downgrade(base));
    }

    pub fn labels(&self) -> Vec<Vec<u8>> {
        self.bases.lock().iter().filter_map(Weak::upgrade).map(|it| it.label.clone()).collect()
    }

    /// The numbers of the pages that hold these bytes.
    fn pages_of(&self, offset: u64, length: usize) -> Range<u64> {
        let size = self.pages.page_bytes;
        offset / size..offset.saturating_add(length as u64).div_ceil(size)
    }

    /// Reads bytes that the caller must check.
    pub fn read(&self, base: &Base, file: FileRef, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.read_with(Care::Quick, (base, file), offset, buffer)
    }

    /// Replaces bytes that have failed that check.
    pub fn read_again(
        &self,
        base: &Base,
        file: FileRef,
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<()> {
        self.wrong_reads.fetch_add(1, Relaxed);
        let pages = self.pages_of(offset, buffer.len()).filter(|_| !planted("cache-keeps-wrong"));
        pages.for_each(|page| self.pages.evict(Tag::of(file.id, page)));
        self.read_with(Care::Sure, (base, file), offset, buffer)
    }

    fn read_with(
        &self,
        care: Care,
        (base, file): (&Base, FileRef),
        mut offset: u64,
        mut buffer: &mut [u8],
    ) -> Result<()> {
        let size = self.pages.page_bytes;
        while !buffer.is_empty() {
            let (tag, within) = (Tag::of(file.id, offset / size), offset % size);
            let mut length = buffer.len().min((size - within) as usize);
            if care == Care::Sure || self.pages.read(tag, within, &mut buffer[..length]).is_none() {
                length = buffer.len().min(MOST_FETCHED_BYTES as usize - within as usize);
                uncharged(|| self.fetch(care, (base, file), offset, &mut buffer[..length]))
                    .inspect_err(|_| _ = self.failed_fetches.fetch_add(1, Relaxed))
                    .map_err(|problem| StoreError::Unfetched { file: file.id, problem })?;
            }
            (offset, buffer) = (offset + length as u64, &mut buffer[length..]);
        }
        Ok(())
    }

    /// Asks for whole pages only if it will keep them.
    fn fetch(
        &self,
        care: Care,
        (base, file): (&Base, FileRef),
        offset: u64,
        buffer: &mut [u8],
    ) -> Result<(), String> {
        let (pages, size) = (self.pages_of(offset, buffer.len()), self.pages.page_bytes);
        let keeps = care == Care::Sure || self.pages.admits(Tag::of(file.id, pages.start));
        let (mut start, mut end) = (offset, offset + buffer.len() as u64);
        if keeps {
            (start, end) = (pages.start * size, file.bytes.min(pages.end * size).max(end));
        }
        self.fetches.fetch_add(1, Relaxed);
        let chunk = Chunk { file: file.id, offset: start, length: (end - start) as u32 };
        let bytes = self.supplier.fetch(&base.label, chunk, care)?;
        if bytes.len() != chunk.length as usize {
            return Err("what came has the wrong length".into());
        }
        buffer.copy_from_slice(&bytes[(offset - start) as usize..][..buffer.len()]);
        for (page, bytes) in pages.zip(bytes.chunks(size as usize)).filter(|_| keeps) {
            self.pages.keep(Tag::of(file.id, page), bytes);
        }
        Ok(())
    }

    /// Only what it has kept. If it fetched for others, two peers could wait for each other.
    pub fn lend(&self, Chunk { file, offset, length }: Chunk) -> Option<Bytes> {
        let pages = self.pages_of(offset, length as usize);
        let pages = pages.map(|page| self.pages.read_checked(Tag::of(file, page)));
        let bytes = pages.collect::<Option<Vec<_>>>()?.concat();
        let within = (offset % self.pages.page_bytes) as usize;
        bytes.get(within..within + length as usize).map(Bytes::copy_from_slice)
    }

    pub fn evict_all(&self) {
        self.pages.evict_all();
    }

    pub fn stats(&self) -> CacheStats {
        CacheStats {
            limit_bytes: self.pages.limit_bytes(),
            kept_bytes: self.pages.kept_bytes(),
            fetches: self.fetches.load(Relaxed),
            failed_fetches: self.failed_fetches.load(Relaxed),
            wrong_reads: self.wrong_reads.load(Relaxed),
            ..CacheStats::default()
        }
    }
}
