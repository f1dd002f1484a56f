//! Tables: one file of a run, holding a range of its keys.
//!
//! The file has blocks, index pages that list the blocks, filter pages, perhaps a timeline, and a
//! root that lists the pages. The manifest has the root's checksum, the root the pages', and the
//! pages the blocks'.

mod audit;
mod block;
mod cache;
mod change;
mod dictionary;
mod filter;
mod index;
mod marks;
mod timeline;
mod trail;
mod trainer;
mod value;
mod words;
mod writer;

use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::{Arc, OnceLock};

use daybook_format::{DecodeError, KeyHash, Position, Space};
use daybook_memory::uncharged;
use serde::{Deserialize, Serialize};

pub use audit::TableAudit;
pub use block::BlockReader;
pub use cache::PageCache;
pub use dictionary::{DictionaryFile, Lexicon, Trained};
pub use filter::{Filter, Probe, STEM_BYTES};
pub use index::Index;
pub use timeline::blocks_in_group;
pub use trail::Trail;
pub use trainer::{FULL_SAMPLE_ROWS, Trainer};
pub use value::Encoder;
pub use writer::RunWriter;

use self::block::Block;
use self::cache::Page;
use self::filter::{LINE_BYTES, LINES_PER_PAGE, Line};
use self::marks::KEYS_PER_MARK;
use crate::folder::{Extent, FileRef, StoredFile};
use crate::tally::Tally;
use crate::{Result, StoreError, Version, VersionRef};

/// What the manifest says about a table.
#[derive(Debug, Serialize, Deserialize)]
pub struct TableMeta {
    pub file: FileRef,
    pub dictionary: Option<FileRef>,
    pub root: Extent,
    pub blocks: u32,
    pub blocks_per_page: u32,
    pub filter_lines: u32,
    pub first_key: Vec<u8>,
    /// The first version's position if its key began in the table before; otherwise the origin.
    pub first_fence: Position,
    pub last_key: Vec<u8>,
    pub oldest: Position,
    pub newest: Position,
    pub tally: Tally,
    /// How many versions become garbage as the horizon passes those in this table.
    pub supersedes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Root {
    /// Lists the index pages. The filter starts where they end.
    pages: Index,
    filter_checksums: Vec<u64>,
    /// Whether the filter has them. A root of format 1 ends before this.
    has_stems: bool,
    /// Its directory, if the table has one. An earlier release's root ends before this.
    timeline: Option<Extent>,
}

/// Why a block is read. One that is passing neither enters the cache, nor is looked for there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Visit {
    Sought,
    /// Sought by a scan, among one key's many versions. A long scan may do that for every key, so
    /// even a compressed block enters the cache only at its second miss.
    Skimmed,
    Passing,
}

/// A larger block is cached only if it is stored compressed.
const MOST_CACHED_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct Table {
    pub meta: Arc<TableMeta>,
    pub stored: Arc<StoredFile>,
    pub dictionary: Option<Arc<DictionaryFile>>,
    /// The whole filter, read when first needed. `None` if it is paged instead.
    pub filter: Option<Arc<OnceLock<Filter>>>,
    /// The root and index pages, likewise. `None` if they go through the cache instead.
    pub index: Option<Arc<KeptIndex>>,
    /// Those that it has keys in, rising. Known only to the process that wrote it.
    pub spaces: Option<Arc<[Space]>>,
}

/// An index page with more than this for each block, because of long keys, is left to the cache.
const KEPT_BYTES_A_BLOCK: usize = 64;

/// Reading these takes no lock and counts no references.
#[derive(Default)]
pub struct KeptIndex {
    root: OnceLock<Arc<Root>>,
    /// As many as the root lists.
    pages: OnceLock<Box<[OnceLock<Index>]>>,
}

impl Table {
    /// A copy that keeps no filter or index in memory.
    pub fn bare(&self) -> Self {
        Self { filter: None, index: None, ..self.clone() }
    }

    /// False only if it has no key from `start` up to `end`. Most small runs lack most tables.
    pub fn may_meet(&self, start: &[u8], end: &[u8]) -> bool {
        let has_space = |spaces: &[Space], first| {
            let next = spaces.get(spaces.partition_point(|space| *space < first));
            next.is_some_and(|space| space.prefix()[..] < *end)
        };
        let spaces = self.spaces.as_deref().zip(Space::of(start));
        *self.meta.first_key < *end
            && *start <= *self.meta.last_key
            && spaces.is_none_or(|(spaces, first)| has_space(spaces, first))
    }

    /// About the most that keeping its index takes.
    pub fn index_bytes(&self) -> usize {
        self.meta.blocks as usize * KEPT_BYTES_A_BLOCK + self.meta.root.len()
    }

    pub fn filter_bytes(&self) -> usize {
        self.meta.filter_lines as usize * LINE_BYTES
    }

    #[cold]
    pub fn undecodable(&self, cause: DecodeError) -> StoreError {
        self.stored.damaged(cause)
    }

    fn page(&self, extent: Extent, read: impl FnOnce() -> Result<Page>) -> Result<Page> {
        let (cache, file) = (&self.stored.folder.cache, self.meta.file.id);
        if let Some(page) = cache.get(file, extent) {
            return Ok(page);
        }
        uncharged(read).inspect(|page| cache.insert(file, extent, page.clone()))
    }

    fn read_root(&self) -> Result<Arc<Root>> {
        let mut bytes = self.stored.read(self.meta.root)?;
        bytes.extend([0, 0]);
        postcard::from_bytes(&bytes).map_err(|cause| self.stored.damaged(cause))
    }

    #[inline]
    fn root(&self) -> Result<Cow<'_, Arc<Root>>> {
        if let Some(kept) = &self.index {
            return get_or_read(&kept.root, || self.read_root()).map(Cow::Borrowed);
        }
        match self.page(self.meta.root, || self.read_root().map(Page::Root))? {
            Page::Root(root) => Ok(Cow::Owned(root)),
            _ => unreachable!("an offset holds one kind of page"),
        }
    }

    #[inline]
    fn index_page(&self, root: &Root, number: usize) -> Result<Cow<'_, Index>> {
        let read = || Ok(Index(self.stored.read(root.pages.extent(number))?.into()));
        if let Some(kept) = &self.index {
            let pages =
                get_or_read(&kept.pages, || Ok(vec![OnceLock::new(); root.pages.len()].into()))?;
            let most = self.meta.blocks_per_page as usize * KEPT_BYTES_A_BLOCK;
            if pages[number].get().is_some() || root.pages.extent(number).len() <= most {
                return get_or_read(&pages[number], read).map(Cow::Borrowed);
            }
        }
        match self.page(root.pages.extent(number), || read().map(Page::Index))? {
            Page::Index(index) => Ok(Cow::Owned(index)),
            _ => unreachable!("an offset holds one kind of page"),
        }
    }

    fn filter_extent(&self, root: &Root, number: usize) -> Extent {
        let offset = |page: usize| {
            root.pages.end() + (page * LINES_PER_PAGE * LINE_BYTES).min(self.filter_bytes()) as u32
        };
        Extent {
            start: offset(number),
            end: offset(number + 1),
            checksum: root.filter_checksums[number],
        }
    }

    #[cold]
    fn read_filter(&self) -> Result<Filter> {
        let root = self.root()?;
        let mut bytes = vec![0; self.filter_bytes()];
        self.stored.read_at(root.pages.end().into(), &mut bytes)?;
        for (number, page) in bytes.chunks_mut(LINES_PER_PAGE * LINE_BYTES).enumerate() {
            self.stored.check(self.filter_extent(&root, number), page)?;
        }
        Ok(Filter { lines: filter::decode(&bytes), has_stems: root.has_stems })
    }

    pub fn filter_in_memory(&self) -> Option<&Filter> {
        self.filter.as_ref()?.get()
    }

    /// False only if the table has no version of the key.
    #[inline]
    pub fn may_have(&self, key: &[u8], hash: KeyHash) -> Result<bool> {
        let probe = Probe::new(hash);
        match self.filter_in_memory() {
            Some(filter) => Ok(filter.line(hash).may_have(&probe)),
            None => Ok(*key <= *self.meta.last_key && self.read_line(hash)?.may_have(&probe)),
        }
    }

    /// False only if no key in the table starts with the stem that has this hash.
    pub fn may_have_stem(&self, hash: KeyHash) -> Result<bool> {
        // A page of the filter would cost as much to read as the block that it might save.
        let Some(whole) = &self.filter else { return Ok(true) };
        let filter = get_or_read(whole, || self.read_filter())?;
        Ok(!filter.has_stems || filter.line(hash).may_have(&Probe::new(hash)))
    }

    fn read_line(&self, hash: KeyHash) -> Result<Line> {
        if let Some(whole) = &self.filter {
            return Ok(*get_or_read(whole, || self.read_filter())?.line(hash));
        }
        let line = filter::line_of(hash, self.meta.filter_lines as usize);
        let extent = self.filter_extent(&*self.root()?, line / LINES_PER_PAGE);
        match self.page(extent, || Ok(Page::Filter(filter::decode(&self.stored.read(extent)?))))? {
            Page::Filter(lines) => Ok(lines[line % LINES_PER_PAGE]),
            _ => unreachable!("an offset holds one kind of page"),
        }
    }

    /// The block that holds the key's last version up to `at`, if any does.
    pub fn find_block(&self, key: &[u8], at: Position) -> Result<BlockPlace> {
        let root = self.root()?;
        let number = root.pages.find(key, at);
        let page = self.index_page(&root, number)?.into_owned();
        let entry = page.find(key, at);
        Ok(BlockPlace {
            number: number as u32 * self.meta.blocks_per_page + entry as u32,
            page,
            entry,
        })
    }

    pub fn block(&self, number: u32) -> Result<BlockPlace> {
        let page = self
            .index_page(&*self.root()?, (number / self.meta.blocks_per_page) as usize)?
            .into_owned();
        Ok(BlockPlace { number, page, entry: (number % self.meta.blocks_per_page) as usize })
    }

    /// Where the blocks that are dead at `at` end, from the one at `place` on.
    pub fn end_of_dead(&self, place: &BlockPlace, at: Position) -> Result<Vec<u8>> {
        let page = (place.number / self.meta.blocks_per_page) as usize;
        let alive = match place.page.next_alive(place.entry, at) {
            None => self.root()?.pages.next_alive(page, at),
            in_page => in_page,
        };
        Ok(alive.unwrap_or_else(|| [&self.meta.last_key[..], &[0]].concat()))
    }

    /// Opens a block whose bytes `fill` supplies.
    pub fn open_block(
        &self,
        extent: Extent,
        visit: Visit,
        reader: &mut BlockReader,
        fill: impl FnOnce(&mut [u8]) -> Result<()>,
    ) -> Result<()> {
        if visit != Visit::Passing
            && let Some(block) = self.cached_block(extent)
        {
            return reader.open_cached(block).map_err(|cause| self.undecodable(cause));
        }
        let checked =
            |buffer: &mut [u8]| fill(buffer).and_then(|()| self.stored.check(extent, buffer));
        let is_packed = reader.open(extent.len(), checked)?.map_err(|it| self.undecodable(it))?;
        let cache = &self.stored.folder.cache;
        let is_admitted = match visit {
            Visit::Passing => false,
            Visit::Sought if is_packed => true,
            _ => (is_packed || extent.len() <= MOST_CACHED_BYTES) && cache.is_missed_again(extent),
        };
        if is_admitted {
            let block = uncharged(|| reader.to_cached()).map_err(|it| self.undecodable(it))?;
            cache.insert(self.meta.file.id, extent, Page::Block(block));
        }
        Ok(())
    }

    #[inline]
    fn cached_block(&self, extent: Extent) -> Option<Arc<Block>> {
        self.stored.folder.cache.get(self.meta.file.id, extent).map(|page| match page {
            Page::Block(block) => block,
            _ => unreachable!("an offset holds one kind of page"),
        })
    }

    /// A key below `end`, from which it has about `versions` up to `end`, or the rest of a block.
    /// Its first key must be below `end`.
    pub fn start_of_last(&self, end: &[u8], versions: u64) -> Result<Vec<u8>> {
        let back = versions * u64::from(self.meta.blocks) / self.meta.tally.versions.max(1);
        let mut place = self.find_block(end, Position::ORIGIN)?;
        if back > 0 {
            place = self.block(place.number.saturating_sub(back.try_into().unwrap_or(u32::MAX)))?;
        }
        loop {
            if back == 0
                && let Some(block) = self.cached_block(place.extent())
                && let Some(marks) = &block.marks
                && let Some(mark) = marks
                    .count_below(end)
                    .checked_sub(1 + (versions as usize).saturating_sub(1).div_ceil(KEYS_PER_MARK))
            {
                return Ok(marks.get(mark).0.to_vec());
            }
            match place.page.fence_key(place.entry) {
                _ if place.number == 0 => return Ok(self.meta.first_key.clone()),
                fence if *fence < *end => return Ok(fence),
                _ => place = self.block(place.number - 1)?,
            }
        }
    }

    pub fn read_block(&self, extent: Extent, visit: Visit, reader: &mut BlockReader) -> Result<()> {
        let fill = |buffer: &mut [u8]| self.stored.read_at(extent.start.into(), buffer);
        self.open_block(extent, visit, reader, fill)
    }

    /// The version that a reader of one of this table's blocks stands on.
    #[inline]
    pub fn version<'r>(&self, reader: &'r mut BlockReader) -> Result<VersionRef<'r>> {
        let words = self.dictionary.as_ref().map_or(Ok(&[][..]), |file| file.words())?;
        reader.version(words).map_err(|cause| self.undecodable(cause))
    }

    /// The same as this table's tally counts it: with its value coded, except in format 1.
    #[inline]
    pub fn tallied<'r>(&self, reader: &'r mut BlockReader) -> Result<VersionRef<'r>> {
        if reader.is_format_1 {
            return self.version(reader);
        }
        reader.coded().map_err(|cause| self.undecodable(cause))
    }

    /// The key's last version up to `at`.
    pub fn get(&self, key: &[u8], at: Position) -> Result<Option<Version>> {
        let root = self.root()?;
        let page = self.index_page(&root, root.pages.find(key, at))?;
        let extent = page.extent(page.find(key, at));
        self.get_in(extent, key, at, |buffer| self.stored.read_at(extent.start.into(), buffer))
    }

    /// The same in one block, whose bytes `fill` supplies.
    fn get_in(
        &self,
        extent: Extent,
        key: &[u8],
        at: Position,
        fill: impl FnOnce(&mut [u8]) -> Result<()>,
    ) -> Result<Option<Version>> {
        /// Larger buffers are not kept for the thread's next lookup.
        const KEPT_BYTES: usize = 64 << 10;
        thread_local!(static READER: RefCell<BlockReader> = RefCell::default());

        READER.with_borrow_mut(|reader| {
            self.open_block(extent, Visit::Sought, reader, fill)?;
            let found = reader.find(key, at).map_err(|cause| self.undecodable(cause))?;
            let version = found.then(|| self.version(reader).map(VersionRef::to_version));
            if reader.memory_bytes() > KEPT_BYTES {
                *reader = BlockReader::default();
            }
            version.transpose()
        })
    }
}

/// Nobody waits for another's read, since that one may be waiting for the disk.
#[inline]
fn get_or_read<T>(cell: &OnceLock<T>, read: impl FnOnce() -> Result<T>) -> Result<&T> {
    cell.get().map_or_else(|| uncharged(read).map(|value| cell.get_or_init(|| value)), Ok)
}

/// A block's number in its table, with the index page that lists it.
pub struct BlockPlace {
    pub number: u32,
    pub page: Index,
    pub entry: usize,
}

impl BlockPlace {
    pub fn extent(&self) -> Extent {
        self.page.extent(self.entry)
    }
}
