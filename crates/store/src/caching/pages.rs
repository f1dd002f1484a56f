//! Pages of published files, kept in one file of a fixed size.
//!
//! A page may be in any slot of one small set, so finding it needs 16 bytes of memory and no map.
//! Nothing is synced, and a restart forgets them all. Any failure counts as a miss.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use daybook_disk::File;
use daybook_lock::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::FileId;

const WAYS: usize = 8;
/// A full set takes one page in this many that it lacks. A page in demand soon gets in, while a scan,
/// or reads that are spread evenly, would otherwise write all that they read and gain nothing.
const ADMIT_EVERY: u32 = 8;

/// Stands for one page of one file. Were two pages to share it, a reader's checksum would tell.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Tag(u64);

impl Tag {
    const EMPTY: Self = Self(0);
    const BEING_WRITTEN: Self = Self(1);

    pub fn of(file: FileId, page: u64) -> Self {
        Self(file.hash_with(page).max(2))
    }
}

#[derive(Clone, Copy, Default)]
struct Slot {
    tag: Tag,
    checksum: u32,
    used_at: u32,
}

#[derive(Default)]
struct Set {
    slots: [Slot; WAYS],
    clock: u32,
    misses: u32,
}

impl Set {
    fn find(&self, tag: Tag) -> Option<usize> {
        self.slots.iter().position(|slot| slot.tag == tag)
    }

    fn touch(&mut self, way: usize) {
        self.clock = self.clock.wrapping_add(1);
        self.slots[way].used_at = self.clock;
    }

    fn least_recent(&self) -> Option<usize> {
        let settled = (0..WAYS).filter(|&way| self.slots[way].tag != Tag::BEING_WRITTEN);
        settled.max_by_key(|&way| self.clock.wrapping_sub(self.slots[way].used_at))
    }
}

/// No lock is held during I/O.
pub struct Pages {
    file: Arc<dyn File>,
    pub page_bytes: u64,
    sets: Vec<Mutex<Set>>,
    filled: AtomicU64,
}

impl Pages {
    /// It has at least one set, whatever `bytes` is.
    pub fn new(file: Arc<dyn File>, bytes: u64, page_bytes: u64) -> Self {
        let sets = (0..(bytes / page_bytes / WAYS as u64).max(1)).map(|_| Mutex::default());
        Self { file, page_bytes, sets: sets.collect(), filled: AtomicU64::new(0) }
    }

    pub fn limit_bytes(&self) -> u64 {
        (self.sets.len() * WAYS) as u64 * self.page_bytes
    }

    pub fn kept_bytes(&self) -> u64 {
        self.filled.load(Relaxed) * self.page_bytes
    }

    fn number(&self, tag: Tag) -> usize {
        (tag.0 % self.sets.len() as u64) as usize
    }

    fn set(&self, tag: Tag) -> &Mutex<Set> {
        &self.sets[self.number(tag)]
    }

    fn offset(&self, tag: Tag, way: usize) -> u64 {
        (self.number(tag) * WAYS + way) as u64 * self.page_bytes
    }

    /// Fills `buffer` from `within` a page. Gives the checksum that the whole page had.
    pub fn read(&self, tag: Tag, within: u64, buffer: &mut [u8]) -> Option<u32> {
        let mut set = self.set(tag).lock();
        let way = set.find(tag)?;
        set.touch(way);
        drop(set);
        let read = self.file.read_at(self.offset(tag, way) + within, buffer);
        read.inspect_err(|_| self.evict(tag)).ok()?;
        // The slot may have gone to another page meanwhile.
        let slot = self.set(tag).lock().slots[way];
        (slot.tag == tag).then_some(slot.checksum)
    }

    /// A whole page, unless it has decayed.
    pub fn read_checked(&self, tag: Tag) -> Option<Vec<u8>> {
        let mut page = vec![0; self.page_bytes as usize];
        (self.read(tag, 0, &mut page)? == xxh3_64(&page) as u32).then_some(page)
    }

    /// Whether a page that has just been missed is worth keeping.
    pub fn admits(&self, tag: Tag) -> bool {
        let mut set = self.set(tag).lock();
        set.misses = set.misses.wrapping_add(1);
        set.find(Tag::EMPTY).is_some() || set.misses.is_multiple_of(ADMIT_EVERY)
    }

    /// A file's last page may be short.
    pub fn keep(&self, tag: Tag, bytes: &[u8]) {
        let mut set = self.set(tag).lock();
        let way = set.find(Tag::EMPTY).or_else(|| set.least_recent());
        let Some(way) = way.filter(|_| set.find(tag).is_none()) else { return };
        self.empty(&mut set.slots[way]);
        set.slots[way].tag = Tag::BEING_WRITTEN;
        drop(set);
        let mut page = bytes.to_vec();
        page.resize(self.page_bytes as usize, 0);
        let slot = match self.file.write_at(self.offset(tag, way), &page) {
            Ok(()) => Slot { tag, checksum: xxh3_64(&page) as u32, used_at: 0 },
            Err(_) => Slot::default(),
        };
        let mut set = self.set(tag).lock();
        self.filled.fetch_add((slot.tag == tag).into(), Relaxed);
        set.slots[way] = slot;
        set.touch(way);
    }

    fn empty(&self, slot: &mut Slot) {
        if ![Tag::EMPTY, Tag::BEING_WRITTEN].contains(&slot.tag) {
            *slot = Slot::default();
            self.filled.fetch_sub(1, Relaxed);
        }
    }

    pub fn evict(&self, tag: Tag) {
        let mut set = self.set(tag).lock();
        set.find(tag).inspect(|&way| self.empty(&mut set.slots[way]));
    }

    pub fn evict_all(&self) {
        for set in &self.sets {
            set.lock().slots.iter_mut().for_each(|slot| self.empty(slot));
        }
        // A page that is written meanwhile then fails its read or its reader's checksum.
        _ = self.file.resize(0);
    }
}
