//! The checked parts of tables that are kept in memory: roots, index and filter pages, and blocks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use daybook_memory::uncharged;
use quick_cache::Weighter;

use super::block::Block;
use super::filter::Line;
use super::{Index, Root};
use crate::folder::{Extent, FileId};
use crate::prompt_cache::PromptCache;

/// What the cache spends on an item, beside its bytes.
const OVERHEAD_BYTES: usize = 240;

/// About what an item takes.
const USUAL_BYTES: usize = 3072;

#[derive(Clone)]
pub enum Page {
    Root(Arc<Root>),
    Index(Index),
    Filter(Arc<[Line]>),
    Block(Arc<Block>),
}

/// A file and an offset. A name never changes its meaning, so nothing here goes stale.
type Place = (FileId, u32);

#[derive(Clone)]
struct PageWeight;

impl Weighter<Place, Page> for PageWeight {
    fn weight(&self, _: &Place, page: &Page) -> u64 {
        let bytes = match page {
            Page::Root(root) => root.pages.0.len() + size_of_val(&*root.filter_checksums),
            Page::Index(index) => index.0.len(),
            Page::Filter(lines) => size_of_val(&**lines),
            Page::Block(block) => block.memory_bytes(),
        };
        (bytes + OVERHEAD_BYTES) as u64
    }
}

pub struct PageCache {
    pages: PromptCache<Place, Page, PageWeight>,
    /// Parts of the checksums of the blocks last missed. Caching a block costs as much as reading
    /// it, so one is admitted only when it is sought again while it is still here.
    missed: Box<[AtomicU32]>,
}

impl PageCache {
    pub fn new(bytes: usize) -> Self {
        let items = bytes / USUAL_BYTES + 1;
        let missed = std::iter::repeat_with(AtomicU32::default).take(items / 4 + 1).collect();
        Self { pages: PromptCache::new(items, bytes, PageWeight), missed }
    }

    #[inline]
    pub fn get(&self, file: FileId, extent: Extent) -> Option<Page> {
        self.pages.get(&(file, extent.start))
    }

    pub fn insert(&self, file: FileId, extent: Extent, page: Page) {
        uncharged(|| self.pages.insert((file, extent.start), page));
    }

    /// Drops the pages of files that are gone. They would otherwise stay until the cache is full, however
    /// small the store is.
    pub fn forget(&self, files: &BTreeSet<FileId>) {
        if !files.is_empty() {
            self.pages.remove_all(|(file, _)| files.contains(file));
        }
    }

    pub fn bytes(&self) -> u64 {
        self.pages.weight()
    }

    /// Notes that a block was missed, and says whether it was so a short while ago too.
    pub fn is_missed_again(&self, extent: Extent) -> bool {
        let slot = ((extent.checksum >> 32) * self.missed.len() as u64) >> 32;
        self.missed[slot as usize].swap(extent.checksum as u32, Relaxed) == extent.checksum as u32
    }
}
