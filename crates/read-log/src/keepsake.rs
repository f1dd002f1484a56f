//! The file by which a data folder shows that it is the one that the log knows, and no older copy.

use std::io;
use std::sync::Arc;

use daybook_disk::Disk;
use daybook_lock::Mutex;

const NAME: &str = "read-log-custody";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keepsake {
    /// Drawn at random when the file is made.
    pub folder: u64,
    /// Rises while the folder is in use.
    pub age: u64,
    /// Names the machine's boot, or is 0 if the folder holds nothing that a power cut could take.
    pub boot: u64,
}

pub struct KeepsakeFile {
    disk: Arc<dyn Disk>,
    /// As this process found it.
    pub found: Keepsake,
    /// Held while the file is written.
    writing: Mutex<()>,
    saved: Mutex<Keepsake>,
}

impl KeepsakeFile {
    /// A folder whose file is missing or damaged becomes another folder.
    pub fn open(disk: Arc<dyn Disk>) -> Self {
        let found = disk.read(NAME).ok().flatten().and_then(|bytes| decode(&bytes));
        let found = found.unwrap_or_else(|| {
            let new = Keepsake { folder: rand::random(), age: 0, boot: 0 };
            _ = write(&*disk, new);
            new
        });
        Self { disk, found, writing: Mutex::new(()), saved: Mutex::new(found) }
    }

    /// What the file is known to hold. It never waits for the disk.
    pub fn saved(&self) -> Keepsake {
        *self.saved.lock()
    }

    /// Makes the folder older, and records what `boot` gives. It waits for the disk.
    pub fn renew(&self, boot: impl FnOnce() -> u64) {
        let _writing = self.writing.lock();
        let last = self.saved();
        let next = Keepsake { age: last.age + 1, boot: boot(), ..last };
        if write(&*self.disk, next).is_ok() {
            *self.saved.lock() = next;
        }
    }
}

fn write(disk: &dyn Disk, Keepsake { folder, age, boot }: Keepsake) -> io::Result<()> {
    let body = [folder, age, boot].map(u64::to_be_bytes).concat();
    disk.replace(NAME, &[&body[..], &crc32fast::hash(&body).to_be_bytes()].concat())
}

fn decode(bytes: &[u8]) -> Option<Keepsake> {
    let (body, checksum) = bytes.split_last_chunk()?;
    let [folder, age, boot] = numbers(body)?;
    (crc32fast::hash(body).to_be_bytes() == *checksum).then_some(Keepsake { folder, age, boot })
}

pub fn numbers(bytes: &[u8]) -> Option<[u64; 3]> {
    let (&[a, b, c], []) = bytes.as_chunks() else { return None };
    Some([a, b, c].map(u64::from_be_bytes))
}
