//! Room on a disk for the rows that do not fit in memory.
//!
//! A file loses its name before anything is written to it, so the system frees it however its
//! process ends. Each has a key of its own, which is never stored. A block is sealed with its
//! place as the nonce, so one that is changed, lost or misplaced does not open.

mod space;

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use daybook_disk::{Disk, File};
use daybook_queue::{Resource, Stop, Ticket};
use daybook_value::{Result, SqlError, SqlState, interrupt};
use parking_lot::Mutex;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use self::space::{Space, Totals};

/// What each file is called until it is open. A crash just then leaves it there, empty.
const NAME: &str = "spill";

#[derive(Clone, Copy, Debug)]
pub struct ScratchLimits {
    /// For all the files together.
    pub bytes: u64,
    /// What stays free on the disk, for the store.
    pub reserve_bytes: u64,
    /// Each takes a descriptor.
    pub files: usize,
    /// What may stay in the system's cache, without going to the disk.
    pub cached_bytes: u64,
}

impl Default for ScratchLimits {
    fn default() -> Self {
        Self { bytes: 64 << 30, reserve_bytes: 2 << 30, files: 1024, cached_bytes: 256 << 20 }
    }
}

/// The spill files of all of a process's statements. Cloning shares them.
#[derive(Clone, Debug)]
pub struct Scratch {
    disk: Arc<dyn Disk>,
    limits: ScratchLimits,
    totals: Arc<Totals>,
    written_bytes: Arc<AtomicU64>,
    files: Arc<Mutex<Vec<Weak<Space>>>>,
    /// Those of them that no statement needs. They are freed slowly, until their room is wanted.
    spent: Arc<Mutex<Vec<Arc<Space>>>>,
}

impl Scratch {
    pub fn new(disk: Arc<dyn Disk>, limits: ScratchLimits) -> Self {
        // It is seldom there, and if it stays the first spill replaces it.
        _ = disk.remove(NAME);
        let (totals, written_bytes, files, spent) = Default::default();
        Self { disk, limits, totals, written_bytes, files, spent }
    }

    pub fn used_bytes(&self) -> u64 {
        self.totals.bytes.load(Relaxed)
    }

    /// Since the start, freed or not.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// Frees files, the largest first, until the reserve is free again. Their statements fail when
    /// they next use them. Call it often: a statement that waits for its client does not look.
    pub fn give_way(&self) {
        while !self.has_room_for(0) && self.free_a_spent_step() {}
        let mut spaces: Vec<_> = self.files.lock().iter().filter_map(Weak::upgrade).collect();
        spaces.sort_by_cached_key(|space| space.bytes());
        while let Some(space) = spaces.pop().filter(|_| !self.has_room_for(0)) {
            space.free();
        }
    }

    /// Does a little of the writing and freeing that no statement waits for, and says whether there
    /// was any. Leave the disk to others for a while before the next call.
    pub fn tend(&self) -> bool {
        let due = self.files.lock().iter().filter_map(Weak::upgrade).find(|it| it.is_due_on_disk());
        due.inspect(|space| space.write_back_a_step()).is_some() | self.free_a_spent_step()
    }

    fn free_a_spent_step(&self) -> bool {
        let mut spent = self.spent.lock();
        let had_any = !spent.is_empty();
        spent.pop_if(|space| !space.free_a_step());
        had_any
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
        let spent = self.spent.lock();
        let to_come = to_come + spent.iter().map(|space| space.bytes()).sum::<u64>();
        open < self.limits.files + spent.len()
            && self.used_bytes().saturating_sub(to_come) + bytes <= self.room_bytes()
    }

    pub(crate) fn create(&self) -> Result<SpillFile> {
        let mut files = self.files.lock();
        files.retain(|space| space.strong_count() > 0);
        while files.len() >= self.limits.files && self.free_a_spent_step() {
            files.retain(|space| space.strong_count() > 0);
        }
        if files.len() >= self.limits.files {
            let most = self.limits.files;
            return Err(SqlError::limit(format!("at most {most} steps may spill to disk at once"))
                .with_hint("Try later, or on another projection."));
        }
        let file = self.disk.create(NAME).map_err(failed)?;
        self.disk.remove(NAME).map_err(failed)?;
        let space = Arc::new(Space::new(file, Arc::clone(&self.totals)));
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
        while self.claim_if_free(bytes).is_err() {
            if !self.free_a_spent_step() {
                // Another thread may just have freed the last.
                return self.claim_if_free(bytes);
            }
        }
        Ok(())
    }

    fn claim_if_free(&self, bytes: u64) -> Result<()> {
        if !self.has_room_for(bytes) {
            return Err(no_room());
        }
        let most = self.limits.bytes;
        let add = |used: u64| Some(used + bytes).filter(|&sum| sum <= most);
        self.totals
            .bytes
            .fetch_update(Relaxed, Relaxed, add)
            .map_err(|_| Stop::Refused(Resource::Disk, most))?;
        self.written_bytes.fetch_add(bytes, Relaxed);
        Ok(())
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
        self.space.with_file(work).unwrap_or_else(|| Err(no_room())).inspect_err(|error| {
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
            let offset = self.space.grow(bytes as u64);
            self.key
                .seal_in_place_append_tag(nonce(offset), Aad::empty(), buffer)
                .expect("a block is far shorter than the cipher allows");
            self.space
                .write(file, offset, buffer, self.scratch.limits.cached_bytes)
                .map_err(failed)?;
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
        match self.space.is_slow_to_free() {
            true => self.scratch.spent.lock().push(Arc::clone(&self.space)),
            false => self.space.free(),
        }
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
    use std::time::Duration;

    use daybook_runtime::{Simulated, sleep};

    use super::*;

    const MIB: u64 = 1 << 20;

    fn small_scratch() -> Scratch {
        let limits =
            ScratchLimits { bytes: 16 * MIB, files: 2, cached_bytes: 8 * MIB, reserve_bytes: 0 };
        Scratch::new(Arc::new(daybook_disk::SimDisk::new(1)), limits)
    }

    fn file_of(scratch: &Scratch, mib: u64) -> SpillFile {
        let file = scratch.create().unwrap();
        for _ in 0..mib {
            file.append(&mut vec![0; MIB as usize - AES_256_GCM.tag_len()]).unwrap();
        }
        file
    }

    #[test]
    fn only_a_file_that_has_reached_the_disk_is_freed_in_steps() {
        Simulated::run(1, async {
            let scratch = small_scratch();
            let steps = || std::iter::repeat_with(|| scratch.tend()).take_while(|&it| it).count();
            for (mib, age, expected) in [(7, 0, 0), (12, 0, 6), (7, 0, 0), (7, 25, 4), (7, 15, 0)] {
                let file = file_of(&scratch, mib);
                sleep(Duration::from_secs(age)).await;
                steps();
                drop(file);
                assert_eq!((steps(), scratch.used_bytes()), (expected, 0), "{mib} MiB, {age} s");
            }
        });
    }

    #[test]
    fn spent_files_give_up_their_room_and_their_descriptors_when_those_are_wanted() {
        let scratch = small_scratch();
        let open = file_of(&scratch, 0);
        for _ in 0..3 {
            assert!(scratch.could_take(16 * MIB));
            drop(file_of(&scratch, 16));
            assert_eq!(scratch.used_bytes(), 16 * MIB);
        }
        drop(open);
        let whole = file_of(&scratch, 16);
        assert!(whole.append(&mut vec![0]).is_err_and(|error| is_for_want_of_room(&error)));
    }

    #[test]
    fn a_whole_block_in_the_place_of_another_does_not_open() {
        let scratch = Scratch::new(Arc::new(daybook_disk::SimDisk::new(1)), Default::default());
        let (file, mut buffer) = (scratch.create().unwrap(), Vec::new());
        let [first, second] = [b"10 mg", b"99 mg"].map(|it| file.append(&mut it.to_vec()).unwrap());
        let mut sealed = vec![0; second.bytes];
        file.space.with_file(|raw| {
            raw.read_at(second.offset, &mut sealed).unwrap();
            raw.write_at(first.offset, &sealed).unwrap();
        });
        assert_eq!(file.read(first, &mut buffer), Err(damaged()));
        file.read(second, &mut buffer).unwrap();
        assert_eq!(buffer, b"99 mg");
    }
}
