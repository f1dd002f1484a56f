//! A simulated folder's names, files and armed faults.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::WriteFault;
use super::contents::Contents;

pub(super) type Inode = Arc<Mutex<Contents>>;
pub(super) type Names = BTreeMap<String, Inode>;

/// One atomic change to the folder: a creation, a removal, or both for a rename.
#[derive(Debug)]
pub(super) struct NameChange {
    pub remove: Option<String>,
    pub bind: Option<(String, Inode)>,
}

impl NameChange {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.remove {
            names.remove(name);
        }
        names.extend(self.bind.clone());
    }
}

#[derive(Debug)]
pub(super) struct State {
    pub rng: ChaCha8Rng,
    pub names: Names,
    pub durable_names: Names,
    unsynced: Vec<NameChange>,
    /// Rises with each restart. Files opened before it are dead.
    pub life: u64,
    pub changes: u64,
    pub reads: u64,
    pub crash_at: Option<u64>,
    pub crashed: bool,
    pub fail_next_sync: bool,
    pub fail_next_read: bool,
    /// One bit for each of the next writes, the lowest first.
    pub failing_writes: u64,
    /// Files that no longer open, under any name.
    pub spoiled: Vec<Inode>,
    /// Names that cannot be removed.
    pub locked: std::collections::BTreeSet<String>,
    pub next_write_fault: Option<WriteFault>,
    /// The file of each write that such a fault has struck.
    pub spoiled_writes: Vec<String>,
    pub capacity_bytes: Option<u64>,
}

impl State {
    pub fn new(rng: ChaCha8Rng, names: Names) -> Self {
        Self {
            rng,
            durable_names: names.clone(),
            names,
            unsynced: Vec::new(),
            life: 0,
            changes: 0,
            reads: 0,
            crash_at: None,
            crashed: false,
            fail_next_sync: false,
            fail_next_read: false,
            failing_writes: 0,
            spoiled: Vec::new(),
            locked: Default::default(),
            next_write_fault: None,
            spoiled_writes: Vec::new(),
            capacity_bytes: None,
        }
    }

    pub fn check_alive(&self, life: u64) -> io::Result<()> {
        if self.crashed || life != self.life {
            return Err(io::Error::other("the simulated process has crashed"));
        }
        Ok(())
    }

    /// Counts one changing operation, or crashes instead of it.
    pub fn begin_change(&mut self, life: u64) -> io::Result<()> {
        self.crashed |= life == self.life && self.crash_at == Some(self.changes);
        self.check_alive(life)?;
        self.changes += 1;
        Ok(())
    }

    pub fn find(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    pub fn change_names(&mut self, change: NameChange) {
        change.apply(&mut self.names);
        self.unsynced.push(change);
    }

    pub fn sync_names(&mut self) {
        self.unsynced.drain(..).for_each(|change| change.apply(&mut self.durable_names));
    }

    pub fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().cached.len() as u64).sum()
    }

    pub fn check_room(&self, inode: &Inode, size: u64) -> io::Result<()> {
        let growth = size.saturating_sub(inode.lock().cached.len() as u64);
        match self.capacity_bytes {
            Some(capacity) if growth > 0 && self.used_bytes() + growth > capacity => {
                Err(io::ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }

    pub fn lose_power(&mut self) {
        for change in std::mem::take(&mut self.unsynced) {
            if self.rng.random() {
                change.apply(&mut self.durable_names);
            }
        }
        for inode in self.durable_names.values_mut() {
            let mut contents = inode.lock().clone();
            contents.lose_power(&mut self.rng);
            *inode = Arc::new(Mutex::new(contents));
        }
        self.names = self.durable_names.clone();
    }
}
