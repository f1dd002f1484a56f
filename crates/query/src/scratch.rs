//! Room on a disk for the rows that do not fit in memory.
//!
//! A file loses its name before anything is written to it, so the system frees it however its
//! process ends. Each has a key of its own, which is never stored. A block is sealed with its
//! place as the nonce, so one that is changed, lost or misplaced does not open.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use daybook_disk::{Disk, File};
use daybook_queue::{Resource, Stop, Ticket};
use daybook_value::{Result, SqlError, SqlState, interrupt};
use parking_lot::{Mutex, RwLock};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

/// What each file is called until it is open. A crash just then leaves it there, empty.
const NAME: &str = "spill";

/// Freeing more than this in one call would hold up the syncs of a log on the same disk.
const FREEING_STEP_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Debug)]
pub struct ScratchLimits {
    /// For all the files together.
    pub bytes: u64,
    /// What stays free on the disk, for the store.
    pub reserve_bytes: u64,
    /// Each takes a descriptor.
    pub files: usize,
}

impl Default for ScratchLimits {
    fn default() -> Self {
        Self { bytes: 64 << 30, reserve_bytes: 2 << 30, files: 1024 }
    }
}

/// The spill files of all of a process's statements. Cloning shares them.
#[derive(Clone, Debug)]
pub struct Scratch {
    disk: Arc<dyn Disk>,
    limits: ScratchLimits,
    /// Invariant: the sum of the files' `end`.
    used_bytes: Arc<AtomicU64>,
    written_bytes: Arc<AtomicU64>,
    files: Arc<Mutex<Vec<Weak<Space>>>>,
}

/// One file's claim on the disk.
#[derive(Debug)]
struct Space {
    /// `None` once it has been freed.
    file: RwLock<Option<Arc<dyn File>>>,
    is_wanted_back: AtomicBool,
    end: AtomicU64,
    used_bytes: Arc<AtomicU64>,
}

impl Scratch {
    pub fn new(disk: Arc<dyn Disk>, limits: ScratchLimits) -> Self {
        // It is seldom there, and if it stays the first spill replaces it.
        _ = disk.remove(NAME);
        let (used_bytes, written_bytes, files) = Default::default();
        Self { disk, limits, used_bytes, written_bytes, files }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Since the start, freed or not.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// Frees files, the largest first, until the reserve is free again. Their statements fail when
    /// they next use them. Call it often: a statement that waits for its client does not look.
    pub fn give_way(&self) {
        let mut spaces: Vec<_> = self.files.lock().iter().filter_map(Weak::upgrade).collect();
        spaces.sort_by_cached_key(|space| space.end.load(Relaxed));
        while let Some(space) = spaces.pop().filter(|_| !self.has_room_for(0)) {
            space.free();
        }
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        self.disk.free_bytes().is_none_or(|free| free >= self.limits.reserve_bytes + bytes)
    }

    /// What the files could take together, as things stand.
    pub fn room_bytes(&self) -> u64 {
        let beyond_reserve = |free: u64| {
            free.saturating_add(self.used_bytes()).saturating_sub(self.limits.reserve_bytes)
        };
        self.disk.free_bytes().map_or(u64::MAX, beyond_reserve).min(self.limits.bytes)
    }

    /// Whether a new file could grow to this size, now or once other reports have ended.
    pub(crate) fn could_take(&self, bytes: u64) -> bool {
        let open = self.files.lock().iter().filter(|space| space.strong_count() > 0).count();
        let to_come = interrupt::ticket().map_or(0, |ticket| ticket.disk_bytes_to_come());
        open < self.limits.files
            && self.used_bytes().saturating_sub(to_come) + bytes <= self.room_bytes()
    }

    pub(crate) fn create(&self) -> Result<SpillFile> {
        let mut files = self.files.lock();
        files.retain(|space| space.strong_count() > 0);
        if files.len() >= self.limits.files {
            let most = self.limits.files;
            return Err(SqlError::limit(format!("at most {most} steps may spill to disk at once"))
                .with_hint("Try later, or on another projection."));
        }
        let file = self.disk.create(NAME).map_err(failed)?;
        self.disk.remove(NAME).map_err(failed)?;
        let space = Arc::new(Space {
            file: RwLock::new(Some(file)),
            is_wanted_back: AtomicBool::new(false),
            end: AtomicU64::new(0),
            used_bytes: self.used_bytes.clone(),
        });
        files.push(Arc::downgrade(&space));
        let key = UnboundKey::new(&AES_256_GCM, &daybook_runtime::random::<[u8; 32]>());
        let key = LessSafeKey::new(key.expect("the key has the cipher's length"));
        Ok(SpillFile {
            scratch: self.clone(),
            space,
            key: Box::new(key),
            ticket: interrupt::ticket(),
            bytes: 0.into(),
        })
    }

    fn claim(&self, bytes: u64) -> Result<()> {
        if !self.has_room_for(bytes) {
            return Err(no_room());
        }
        let most = self.limits.bytes;
        let add = |used: u64| Some(used + bytes).filter(|&sum| sum <= most);
        self.used_bytes
            .fetch_update(Relaxed, Relaxed, add)
            .map_err(|_| Stop::Refused(Resource::Disk, most))?;
        self.written_bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }
}

impl Space {
    fn with_file<T>(&self, work: impl FnOnce(&dyn File) -> Result<T>) -> Result<T> {
        if self.is_wanted_back.load(Relaxed) {
            return Err(no_room());
        }
        work(self.file.read().as_deref().ok_or_else(no_room)?)
    }

    fn free(&self) {
        self.is_wanted_back.store(true, Relaxed);
        let Some(file) = self.file.write().take() else { return };
        let end = self.end.swap(0, Relaxed);
        // Closing it frees whatever this does not.
        let mut steps = (0..end.div_ceil(FREEING_STEP_BYTES)).rev();
        _ = steps.try_for_each(|step| file.resize(step * FREEING_STEP_BYTES));
        drop(file);
        self.used_bytes.fetch_sub(end, Relaxed);
    }
}

/// Blocks that any thread may add and read. Dropping it frees them.
pub(crate) struct SpillFile {
    scratch: Scratch,
    space: Arc<Space>,
    key: Box<LessSafeKey>,
    ticket: Option<Arc<Ticket>>,
    /// What that has been told of.
    bytes: AtomicU64,
}

/// Where a block is.
#[derive(Clone, Copy)]
pub(crate) struct Block {
    offset: u64,
    pub bytes: usize,
}

impl Block {
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.offset) << 64 | self.bytes as u128).to_le_bytes()
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let both = u128::from_le_bytes(bytes);
        Self { offset: (both >> 64) as u64, bytes: both as u64 as usize }
    }
}

impl SpillFile {
    fn with_file<T>(&self, work: impl FnOnce(&dyn File) -> Result<T>) -> Result<T> {
        self.space.with_file(work).inspect_err(|error| {
            if let Some(ticket) = &self.ticket
                && is_for_want_of_room(error)
            {
                ticket.was_crowded_out(Resource::Disk);
            }
        })
    }

    /// Takes the contents of `buffer`, and leaves it empty.
    pub fn append(&self, buffer: &mut Vec<u8>) -> Result<Block> {
        let bytes = buffer.len() + AES_256_GCM.tag_len();
        buffer.reserve_exact(AES_256_GCM.tag_len());
        if let Some(ticket) = &self.ticket {
            self.bytes.fetch_add(bytes as u64, Relaxed);
            ticket.add_disk_bytes(bytes as u64);
            interrupt::advance(1)?;
        }
        self.with_file(|file| {
            self.scratch.claim(bytes as u64)?;
            let offset = self.space.end.fetch_add(bytes as u64, Relaxed);
            self.key
                .seal_in_place_append_tag(nonce(offset), Aad::empty(), buffer)
                .expect("a block is far shorter than the cipher allows");
            file.write_at(offset, buffer).map_err(failed)?;
            buffer.clear();
            Ok(Block { offset, bytes })
        })
    }

    /// Replaces the contents of `buffer`.
    pub fn read(&self, block: Block, buffer: &mut Vec<u8>) -> Result<()> {
        buffer.reserve_exact(block.bytes.saturating_sub(buffer.len()));
        buffer.resize(block.bytes, 0);
        self.with_file(|file| file.read_at(block.offset, buffer).map_err(failed))?;
        let opened = self.key.open_in_place(nonce(block.offset), Aad::empty(), buffer);
        let length = opened.map_err(|_| damaged())?.len();
        buffer.truncate(length);
        Ok(())
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.space.free();
        self.ticket.iter().for_each(|ticket| ticket.free_disk_bytes(self.bytes.load(Relaxed)));
    }
}

/// No offset is used twice, since a file only grows.
fn nonce(offset: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

pub(crate) fn is_for_want_of_room(error: &SqlError) -> bool {
    [SqlState::DISK_FULL, SqlState::PROGRAM_LIMIT_EXCEEDED].contains(&error.code)
}

fn no_room() -> SqlError {
    SqlError::new(SqlState::DISK_FULL, "the disk has too little room for the statement to spill")
        .with_hint("Use fewer rows or columns, try another projection, or free some space.")
}

fn damaged() -> SqlError {
    SqlError::new(SqlState::DATA_CORRUPTED, "the statement's spill file is damaged")
        .with_hint("No stored data is affected. Run it again, and check this projection's disk.")
}

fn failed(error: io::Error) -> SqlError {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => no_room(),
        io::ErrorKind::UnexpectedEof => damaged(),
        _ => SqlError::new(SqlState::IO_ERROR, format!("could not use a spill file: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_whole_block_in_the_place_of_another_does_not_open() {
        let scratch = Scratch::new(Arc::new(daybook_disk::SimDisk::new(1)), Default::default());
        let (file, mut buffer) = (scratch.create().unwrap(), Vec::new());
        let [first, second] = [b"10 mg", b"99 mg"].map(|it| file.append(&mut it.to_vec()).unwrap());
        let (raw, mut sealed) = (file.space.file.read().clone().unwrap(), vec![0; second.bytes]);
        raw.read_at(second.offset, &mut sealed).unwrap();
        raw.write_at(first.offset, &sealed).unwrap();
        assert_eq!(file.read(first, &mut buffer), Err(damaged()));
        file.read(second, &mut buffer).unwrap();
        assert_eq!(buffer, b"99 mg");
    }
}
