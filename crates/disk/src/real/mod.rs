//! A folder of the operating system's.

mod file;
mod linux;
mod reclaim;

use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use self::file::{RealFile, wait_for};
use crate::detour::Detouring;
use crate::{Disk, File};

/// Runs a call that is about to wait for the disk. It must run it exactly once.
pub type Waiting = fn(&mut dyn FnMut());

#[derive(Debug)]
pub struct RealDisk(Detouring<Folder>);

#[derive(Debug)]
struct Folder {
    path: PathBuf,
    folder: fs::File,
    is_writable: bool,
    waiting: Option<Waiting>,
}

impl RealDisk {
    /// Opens a folder, creating it, for its owner only, if it is missing.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        if !path.is_dir() {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            path.parent().map_or(Ok(()), |parent| fs::File::open(parent)?.sync_all())?;
        }
        let mut disk = Self::read_only(path)?;
        disk.0.plain.is_writable = true;
        Ok(disk)
    }

    /// Opens an existing folder, which nothing done through this value can then change.
    pub fn read_only(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let folder = fs::File::open(&path)?;
        Detouring::new(Folder { folder, path, is_writable: false, waiting: None }).map(Self)
    }

    /// Sends through `waiting` the opening of a file, and each read that the system's cache cannot
    /// answer. So a thread with other duties can hand them on first.
    pub fn waiting_with(mut self, waiting: Waiting) -> Self {
        self.0.plain.waiting = Some(waiting);
        self
    }

    /// Excludes other processes that ask for the same lock, until this value is dropped.
    /// Fails with [`io::ErrorKind::WouldBlock`] if one holds it.
    pub fn lock(&self) -> io::Result<()> {
        self.0.plain.folder.try_lock()?;
        // The last holder may have marked a file since this value was made.
        self.list().map(drop)
    }
}

impl Disk for RealDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn abandon(&self, name: &str) -> io::Result<()> {
        self.0.abandon(name)
    }

    fn abandoned(&self) -> Vec<String> {
        self.0.abandoned()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn free_bytes(&self) -> Option<u64> {
        self.0.free_bytes()
    }
}

impl Folder {
    fn to_change(&self, name: &str) -> io::Result<PathBuf> {
        self.is_writable
            .then(|| self.path.join(name))
            .ok_or(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn open_with(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(self.is_writable).create_new(create).mode(0o600);
        let file = wait_for(self.waiting, || options.open(self.path.join(name)))?;
        Ok(Arc::new(RealFile::new(file, self.waiting)))
    }
}

impl Disk for Folder {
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
        reclaim::remove(&self.to_change(name)?, || self.free_bytes())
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

    fn free_bytes(&self) -> Option<u64> {
        // A file system with no fixed size may give zero for everything.
        let about = rustix::fs::fstatvfs(&self.folder).ok().filter(|it| it.f_blocks > 0)?;
        Some(about.f_bavail.saturating_mul(about.f_frsize))
    }
}
