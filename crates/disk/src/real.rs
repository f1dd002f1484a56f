//! A folder of the operating system's.

use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use crate::{Disk, File};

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
        self.0.write_all_at(bytes, offset)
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
