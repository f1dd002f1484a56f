//! A simulated disk that shows the files that are open, although they have lost their names.

use std::io;
use std::sync::{Arc, Weak};

use daybook_disk::{Disk, File, SimDisk};
use parking_lot::Mutex;

#[derive(Debug)]
pub struct WatchedDisk {
    pub sim: SimDisk,
    /// The room that others have left.
    pub room_bytes: Mutex<u64>,
    created: Mutex<Vec<Weak<dyn File>>>,
}

impl WatchedDisk {
    pub fn new(seed: u64) -> Arc<Self> {
        let (sim, room_bytes) = (SimDisk::new(seed), Mutex::new(1 << 40));
        Arc::new(Self { sim, room_bytes, created: Mutex::default() })
    }

    pub fn open_files(&self) -> Vec<Arc<dyn File>> {
        let mut created = self.created.lock();
        created.retain(|file| file.strong_count() > 0);
        created.iter().filter_map(Weak::upgrade).collect()
    }

    pub fn used_bytes(&self) -> u64 {
        self.open_files().iter().map(|file| file.size().unwrap()).sum()
    }
}

impl Disk for WatchedDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.sim.create(name).inspect(|file| self.created.lock().push(Arc::downgrade(file)))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.sim.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.sim.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.sim.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.sim.list()
    }

    fn sync(&self) -> io::Result<()> {
        self.sim.sync()
    }

    fn free_bytes(&self) -> Option<u64> {
        let room = *self.room_bytes.lock();
        Some(room.saturating_sub(self.used_bytes()))
    }
}
