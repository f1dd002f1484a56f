//! A copy of each uncommitted batch in a mapped file, which outlives a killed process.
//!
//! Adding a record costs no system call, and nothing is synced, so a machine that loses power
//! loses the copies too. `docs/read-log.md` specifies the bytes.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::MmapMut;

const PREFIX: &str = "read-log-";
/// The length and checksum of what follows.
const SEAL_BYTES: usize = 8;
/// Holds a full batch, unless its last record is long.
const USUAL_BYTES: usize = super::BATCH_BYTES + (16 << 10);
/// One batch is being filled while another commits.
const SPARES: usize = 2;

#[derive(Default)]
pub struct Spool {
    /// `None` keeps no copies.
    folder: Option<PathBuf>,
    spares: Vec<Sheet>,
    is_failing: bool,
}

/// One file, holding one batch or nothing.
pub struct Sheet {
    path: PathBuf,
    file: File,
    map: MmapMut,
    length: usize,
    checksum: crc32fast::Hasher,
}

impl Spool {
    /// Also returns what earlier processes left. The caller must have the folder to itself.
    pub fn open(folder: &Path) -> (Self, Vec<Sheet>) {
        let mut left = Vec::new();
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            if !entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
                continue;
            }
            match Sheet::open(entry.path()) {
                Ok(sheet) if sheet.length > 0 => left.push(sheet),
                Ok(empty) => empty.remove(),
                Err(error) => {
                    tracing::error!(%error, file = ?entry.file_name(), "records of reads are lost");
                    _ = fs::remove_file(entry.path());
                }
            }
        }
        (Self { folder: Some(folder.into()), ..Self::default() }, left)
    }

    /// An empty sheet, unless the disk is full or failing.
    pub fn take(&mut self) -> Option<Sheet> {
        let sheet = match self.spares.pop() {
            Some(spare) => Ok(spare),
            None => Sheet::create(self.folder.as_ref()?),
        };
        if let (Err(error), false) = (&sheet, self.is_failing) {
            tracing::warn!(%error, "records of reads are kept only in memory until they commit");
        }
        self.is_failing = sheet.is_err();
        sheet.ok()
    }

    /// Takes back the sheet of a batch that has committed. Returns it if it is one too many,
    /// for the caller to remove once it holds no lock.
    #[must_use]
    pub fn give_back(&mut self, mut sheet: Sheet) -> Option<Sheet> {
        (sheet.length, sheet.checksum) = Default::default();
        sheet.seal();
        if self.spares.len() == SPARES || sheet.map.len() != USUAL_BYTES {
            return Some(sheet);
        }
        self.spares.push(sheet);
        None
    }
}

impl Sheet {
    fn create(folder: &Path) -> io::Result<Self> {
        let path = folder.join(format!("{PREFIX}{:016x}", rand::random::<u64>()));
        let file =
            File::options().read(true).append(true).create_new(true).mode(0o600).open(&path)?;
        let map = map_at_least(&file, USUAL_BYTES).inspect_err(|_| _ = fs::remove_file(&path))?;
        Ok(Self { path, file, map, length: 0, checksum: Default::default() })
    }

    fn open(path: PathBuf) -> io::Result<Self> {
        let file = File::options().read(true).append(true).open(&path)?;
        let map = map_at_least(&file, SEAL_BYTES)?;
        let seal = u64::from_le_bytes(*map.first_chunk().expect("it is at least that long"));
        let (length, mut checksum) = (seal as u32 as usize, crc32fast::Hasher::new());
        checksum.update(map[SEAL_BYTES..].get(..length).ok_or(io::ErrorKind::UnexpectedEof)?);
        let sheet = Self { path, file, map, length, checksum };
        (sheet.seal_value() == seal).then_some(sheet).ok_or(io::ErrorKind::InvalidData.into())
    }

    pub fn contents(&self) -> &[u8] {
        &self.map[SEAL_BYTES..][..self.length]
    }

    /// A process killed at any instruction leaves all of `bytes` or none. So does an error.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (start, end) = (SEAL_BYTES + self.length, SEAL_BYTES + self.length + bytes.len());
        if end > self.map.len() {
            self.map = map_at_least(&self.file, end)?;
        }
        self.map[start..end].copy_from_slice(bytes);
        self.length += bytes.len();
        self.checksum.update(bytes);
        self.seal();
        Ok(())
    }

    pub fn remove(self) {
        // One that stays behind is sent again by the next process, and found to have committed.
        _ = fs::remove_file(self.path);
    }

    fn seal_value(&self) -> u64 {
        u64::from(self.checksum.clone().finalize()) << 32 | self.length as u64
    }

    fn seal(&mut self) {
        let seal = self.seal_value().to_le();
        // SAFETY: the map starts on a page, has at least eight bytes, and is borrowed exclusively.
        unsafe { AtomicU64::from_ptr(self.map.as_mut_ptr().cast()) }.store(seal, Ordering::Release);
    }
}

/// Lengthens the file with real zeros: a store into a hole on a full disk would kill the process.
fn map_at_least(mut file: &File, bytes: usize) -> io::Result<MmapMut> {
    let missing = (bytes as u64).saturating_sub(file.metadata()?.len());
    io::copy(&mut io::repeat(0).take(missing), &mut file)?;
    // SAFETY: the process holds its folder's lock, and only this value changes the file.
    unsafe { MmapMut::map_mut(file) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn left_in(folder: &Path) -> Vec<Vec<u8>> {
        let mut left: Vec<_> =
            Spool::open(folder).1.iter().map(|s| s.contents().to_vec()).collect();
        left.sort();
        left
    }

    #[test]
    fn what_was_not_given_back_is_found_again_at_any_size() {
        let folder = tempfile::tempdir().unwrap();
        let mut spool = Spool::open(folder.path()).0;
        let [mut done, mut long] = [(); 2].map(|()| spool.take().unwrap());
        done.append(b"committed long ago").unwrap();
        assert!(spool.give_back(done).is_none());
        spool.take().unwrap().append(b"short").unwrap();
        long.append(b"x").unwrap();
        long.append(&[b'x'; USUAL_BYTES]).unwrap();
        drop((spool, long));
        assert_eq!(left_in(folder.path()), [b"short".to_vec(), vec![b'x'; USUAL_BYTES + 1]]);
    }

    #[test]
    fn a_damaged_file_gives_nothing_and_is_removed() {
        let damages: [fn(&mut Vec<u8>); 4] =
            [|file| file[9] ^= 1, |file| file[3] = 9, |file| file.truncate(10), Vec::clear];
        for damage in damages {
            let folder = tempfile::tempdir().unwrap();
            let mut sheet = Spool::open(folder.path()).0.take().unwrap();
            sheet.append(b"a batch").unwrap();
            let (path, mut bytes) = (sheet.path.clone(), sheet.map.to_vec());
            drop(sheet);
            damage(&mut bytes);
            fs::write(&path, bytes).unwrap();
            assert!(left_in(folder.path()).is_empty() && !path.exists());
        }
    }
}
