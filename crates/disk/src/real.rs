//! A folder of the operating system's.

use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use crate::{Disk, File};

/// A large file goes to the disk in pieces of this size as it is written. Left for its sync, it
/// would go in one burst, and a log's syncs on the same disk would wait behind all of it.
const WRITE_BACK_BYTES: u64 = 2 << 20;

#[derive(Debug)]
pub struct RealDisk {
    path: PathBuf,
    folder: fs::File,
    is_writable: bool,
}

impl RealDisk {
    /// Opens a folder, creating it, for its owner only, if it is missing.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        if !path.is_dir() {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            path.parent().map_or(Ok(()), |parent| fs::File::open(parent)?.sync_all())?;
        }
        Ok(Self { is_writable: true, ..Self::read_only(path)? })
    }

    /// Opens an existing folder, which nothing done through this value can then change.
    pub fn read_only(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        Ok(Self { folder: fs::File::open(&path)?, path, is_writable: false })
    }

    /// Excludes other processes that ask for the same lock, until this value is dropped.
    /// Fails with [`io::ErrorKind::WouldBlock`] if one holds it.
    pub fn lock(&self) -> io::Result<()> {
        Ok(self.folder.try_lock()?)
    }

    fn to_change(&self, name: &str) -> io::Result<PathBuf> {
        self.is_writable
            .then(|| self.path.join(name))
            .ok_or(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn open_with(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(self.is_writable).create_new(create).mode(0o600);
        Ok(Arc::new(RealFile(options.open(self.path.join(name))?)))
    }
}

impl Disk for RealDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match self.remove(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.open_with(name, true),
        }
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_with(name, false)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.to_change(name)?)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.to_change(from)?, self.path.join(to))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if entry.file_type()?.is_file() {
                names.extend(entry.file_name().into_string());
            }
        }
        names.sort();
        Ok(names)
    }

    fn sync(&self) -> io::Result<()> {
        if self.is_writable { self.folder.sync_all() } else { Ok(()) }
    }
}

#[derive(Debug)]
struct RealFile(fs::File);

impl File for RealFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)?;
        let [start, end] =
            [offset, offset + bytes.len() as u64].map(|at| at - at % WRITE_BACK_BYTES);
        if start < end {
            start_write_back(&self.0, start, end - start);
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

/// Only a hint. It waits for nothing, so any failure is left for the next sync to report.
#[cfg(target_os = "linux")]
fn start_write_back(file: &fs::File, offset: u64, length: u64) {
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: the descriptor is open, and no memory is passed.
    unsafe {
        libc::sync_file_range(descriptor, offset as _, length as _, libc::SYNC_FILE_RANGE_WRITE)
    };
}

#[cfg(not(target_os = "linux"))]
fn start_write_back(_: &fs::File, _: u64, _: u64) {}
