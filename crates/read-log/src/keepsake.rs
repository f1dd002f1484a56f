//! The file by which a data folder shows that it is the one that the log knows, and no older copy,
//! and that it still has all of its files of records.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use daybook_disk::Disk;
use daybook_lock::Mutex;
use daybook_runtime::random;

const NAME: &str = "read-log-custody";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keepsake {
    /// Drawn at random when the file is made, and never 0.
    pub folder: u64,
    /// Rises while the folder is in use. It starts at 1 if a release before 0.4.0 used the folder.
    pub age: u64,
    /// Names the machine's boot, or is 0 if the folder holds nothing that a power cut could take.
    pub boot: u64,
}

pub struct KeepsakeFile {
    disk: Arc<dyn Disk>,
    /// As this process found it.
    pub found: Keepsake,
    /// The files of records that must exist. Held while this file is written.
    listed: Mutex<BTreeSet<u64>>,
    saved: Mutex<Keepsake>,
}

impl KeepsakeFile {
    /// A folder whose file is missing or damaged becomes another folder.
    pub fn open(disk: Arc<dyn Disk>, was_used: bool) -> Self {
        let found = disk.read(NAME).ok().flatten().and_then(|bytes| decode(&bytes));
        let (found, listed) = found.unwrap_or_else(|| {
            let new = Keepsake { folder: random::<u64>() | 1, age: was_used.into(), boot: 0 };
            _ = write(&*disk, new, &BTreeSet::new());
            (new, BTreeSet::new())
        });
        Self { disk, found, listed: Mutex::new(listed), saved: Mutex::new(found) }
    }

    /// What the file is known to hold. It never waits for the disk.
    pub fn saved(&self) -> Keepsake {
        *self.saved.lock()
    }

    /// It may wait for the disk.
    pub fn listed(&self) -> BTreeSet<u64> {
        self.listed.lock().clone()
    }

    /// Makes the folder older, and records what `boot` gives. It waits for the disk.
    pub fn renew(&self, boot: impl FnOnce() -> u64) {
        let listed = self.listed.lock();
        let last = self.saved();
        let next = Keepsake { age: last.age + 1, boot: boot(), ..last };
        // A disk that takes no new file must not go on saying that the last stop was clean.
        let overwrite = |error| {
            let bytes = encode(next, &listed);
            if next.boot == last.boot
                || self.disk.read(NAME)?.is_none_or(|it| it.len() != bytes.len())
            {
                return Err(error);
            }
            let file = self.disk.open(NAME)?;
            file.write_at(0, &bytes).and_then(|()| file.sync())
        };
        if write(&*self.disk, next, &listed).or_else(overwrite).is_ok() {
            *self.saved.lock() = next;
        }
    }

    /// A file is listed once its name is durable, and is struck off before it is removed. It waits
    /// for the disk.
    pub fn relist(&self, change: impl FnOnce(&mut BTreeSet<u64>)) -> io::Result<()> {
        let mut listed = self.listed.lock();
        change(&mut listed);
        write(&*self.disk, self.saved(), &listed)
    }
}

fn write(disk: &dyn Disk, keepsake: Keepsake, listed: &BTreeSet<u64>) -> io::Result<()> {
    disk.replace(NAME, &encode(keepsake, listed))
}

fn encode(keepsake: Keepsake, listed: &BTreeSet<u64>) -> Vec<u8> {
    let Keepsake { folder, age, boot } = keepsake;
    let numbers = [&folder, &age, &boot].into_iter().chain(listed);
    let body: Vec<u8> = numbers.flat_map(|number| number.to_be_bytes()).collect();
    [&body[..], &crc32fast::hash(&body).to_be_bytes()].concat()
}

fn decode(bytes: &[u8]) -> Option<(Keepsake, BTreeSet<u64>)> {
    let (body, checksum) = bytes.split_last_chunk()?;
    let (own, listed) = body.split_at_checked(3 * 8)?;
    let [folder, age, boot] = numbers(own)?;
    let listed = listed.as_chunks().0.iter().copied().map(u64::from_be_bytes).collect();
    let is_sound = crc32fast::hash(body).to_be_bytes() == *checksum;
    is_sound.then_some((Keepsake { folder, age, boot }, listed))
}

pub fn numbers(bytes: &[u8]) -> Option<[u64; 3]> {
    let (&[a, b, c], []) = bytes.as_chunks() else { return None };
    Some([a, b, c].map(u64::from_be_bytes))
}
