//! A disk in memory that fails in every way that a real one may, from a seed.

mod contents;
mod state;

use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Disk, File};
use state::{Inode, NameChange, Names, State};

/// Firmware faults: the write reports success.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFault {
    /// Its bytes go nowhere.
    Lost,
    /// Its bytes go to another place in the same file.
    Misdirected,
}

/// Clones share one folder.
#[derive(Clone, Debug)]
pub struct SimDisk(Arc<Mutex<State>>);

impl SimDisk {
    pub fn new(seed: u64) -> Self {
        Self::holding(seed, Names::new())
    }

    fn holding(seed: u64, names: Names) -> Self {
        Self(Arc::new(Mutex::new(State::new(ChaCha8Rng::seed_from_u64(seed), names))))
    }

    /// A separate, fully synced disk with the files as they read now: a backup taken with `cp`.
    pub fn copy(&self, seed: u64) -> Self {
        Self::copied(seed, &self.0.lock().names, |contents| &contents.cached)
    }

    /// A separate disk with only what has been synced: the least that a power cut would leave.
    pub fn copy_synced(&self, seed: u64) -> Self {
        Self::copied(seed, &self.0.lock().durable_names, |contents| &contents.durable)
    }

    fn copied(seed: u64, names: &Names, bytes: fn(&contents::Contents) -> &Vec<u8>) -> Self {
        let copy = |inode: &Inode| {
            let mut contents = contents::Contents::default();
            contents.cached.clone_from(bytes(&inode.lock()));
            contents.durable.clone_from(&contents.cached);
            Arc::new(Mutex::new(contents))
        };
        Self::holding(seed, names.iter().map(|(name, inode)| (name.clone(), copy(inode))).collect())
    }

    /// How many changing operations (all but opens, reads and listings) have been made.
    pub fn changes(&self) -> u64 {
        self.0.lock().changes
    }

    /// How many reads have been made.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Lets `changes` more changing operations through, then fails everything until a restart.
    pub fn crash_after(&self, changes: u64) {
        let mut state = self.0.lock();
        state.crash_at = Some(state.changes + changes);
    }

    /// Whether the point set by [`SimDisk::crash_after`] has been reached.
    pub fn has_crashed(&self) -> bool {
        self.0.lock().crashed
    }

    /// The process ends, and the system's cache stays. Files that it had open stop working.
    pub fn restart(&self) {
        let mut state = self.0.lock();
        state.life += 1;
        (state.crash_at, state.crashed) = (None, false);
    }

    /// A restart that keeps any subset of the unsynced sectors and name changes.
    pub fn lose_power(&self) {
        self.restart();
        self.0.lock().lose_power();
    }

    /// The next file sync fails. Its data still reads back, but only some of it will ever
    /// reach the disk, however often the sync is repeated.
    pub fn fail_next_sync(&self) {
        self.0.lock().fail_next_sync = true;
    }

    /// Whether the next read fails. The data is unharmed, and a later read gets it.
    pub fn fail_next_read(&self, fail: bool) {
        self.0.lock().fail_next_read = fail;
    }

    /// Which of the next writes fail as at a bad sector: one bit for each, the lowest first.
    pub fn fail_writes(&self, which: u64) {
        self.0.lock().failing_writes = which;
    }

    pub fn spoil_next_write(&self, fault: WriteFault) {
        self.0.lock().next_write_fault = Some(fault);
    }

    /// The files whose writes have been spoiled since the last call.
    pub fn take_spoiled_writes(&self) -> Vec<String> {
        std::mem::take(&mut self.0.lock().spoiled_writes)
    }

    /// Cancels the crash, failed sync and spoiled write that have not happened yet.
    pub fn disarm(&self) {
        let mut state = self.0.lock();
        (state.crash_at, state.fail_next_sync, state.next_write_fault) = (None, false, None);
    }

    /// Files may grow only while their total size stays within this.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }

    /// Flips one bit on the disk and in the cache. Returns whether the file has that byte.
    pub fn flip_bit(&self, name: &str, offset: u64, bit: u8) -> bool {
        let Ok(inode) = self.0.lock().find(name) else { return false };
        let contents = &mut *inode.lock();
        for copy in [&mut contents.cached, &mut contents.durable] {
            if let Some(byte) = copy.get_mut(offset as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
        offset < contents.cached.len() as u64
    }

    /// From now on that file fails to open, as with a damaged inode. One that replaces it is sound.
    pub fn spoil_inode(&self, name: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.find(name)?;
        state.spoiled.push(inode);
        Ok(())
    }

    /// From now on that name cannot be removed.
    pub fn forbid_removal(&self, name: &str) {
        self.0.lock().locked.insert(name.to_owned());
    }

    fn alive(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.0.lock();
        state.check_alive(state.life)?;
        Ok(state)
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        let life = state.life;
        state.begin_change(life)?;
        Ok(state)
    }
}

impl Disk for SimDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let bind = Some((name.to_owned(), Inode::default()));
        self.changing()?.change_names(NameChange { remove: None, bind });
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let state = self.alive()?;
        let inode = state.find(name)?;
        if state.spoiled.iter().any(|it| Arc::ptr_eq(it, &inode)) {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        Ok(Arc::new(SimFile { disk: self.clone(), life: state.life, inode }))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.changing()?;
        state.find(name)?;
        if state.locked.contains(name) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        state.change_names(NameChange { remove: Some(name.to_owned()), bind: None });
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.changing()?;
        let bind = Some((to.to_owned(), state.find(from)?));
        state.change_names(NameChange { remove: Some(from.to_owned()), bind });
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.alive()?.names.keys().cloned().collect())
    }

    fn sync(&self) -> io::Result<()> {
        self.changing()?.sync_names();
        Ok(())
    }

    fn free_bytes(&self) -> Option<u64> {
        let state = self.0.lock();
        Some(state.capacity_bytes?.saturating_sub(state.used_bytes()))
    }
}

#[derive(Debug)]
struct SimFile {
    disk: SimDisk,
    life: u64,
    inode: Inode,
}

impl SimFile {
    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.disk.0.lock();
        state.begin_change(self.life)?;
        Ok(state)
    }
}

impl File for SimFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.check_alive(self.life)?;
        state.reads += 1;
        if std::mem::take(&mut state.fail_next_read) {
            return Err(io::Error::other("simulated read failure"));
        }
        let contents = self.inode.lock();
        let bytes =
            contents.cached.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.changing()?;
        let later = state.failing_writes >> 1;
        if std::mem::replace(&mut state.failing_writes, later) & 1 == 1 {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let end = offset + bytes.len() as u64;
        if let Err(full) = state.check_room(&self.inode, end) {
            let mut contents = self.inode.lock();
            let fits = contents.cached.len().saturating_sub(offset as usize);
            if fits > 0 {
                contents.write(offset as usize, &bytes[..fits]);
            }
            return Err(full);
        }
        let mut contents = self.inode.lock();
        let Some(fault) = state.next_write_fault.take() else {
            contents.write(offset as usize, bytes);
            return Ok(());
        };
        let named = state.names.iter().find(|(_, inode)| Arc::ptr_eq(inode, &self.inode));
        let name = named.map(|(name, _)| name.clone());
        state.spoiled_writes.extend(name);
        let size = contents.cached.len().max(end as usize);
        contents.resize(size);
        if fault == WriteFault::Misdirected {
            contents.write(state.rng.random_range(0..=size - bytes.len()), bytes);
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        self.disk.0.lock().check_alive(self.life)?;
        Ok(self.inode.lock().cached.len() as u64)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.changing()?.check_room(&self.inode, size)?;
        self.inode.lock().resize(size as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.changing()?;
        if std::mem::take(&mut state.fail_next_sync) {
            self.inode.lock().sync_partly(&mut state.rng);
            return Err(io::Error::other("simulated sync failure"));
        }
        self.inode.lock().sync();
        Ok(())
    }
}
