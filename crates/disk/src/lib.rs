//! One flat folder of files, behind a trait, so that the same storage code runs on a real
//! disk and in the simulator.
//!
//! Nothing is durable until it is synced: contents by [`File::sync`], and names (created,
//! renamed or removed) by [`Disk::sync`]. A failed sync must never be retried, because the
//! system may have dropped the data and would then report success.

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

mod detour;
mod real;
mod sim;

pub use real::{RealDisk, Waiting};
pub use sim::{SimDisk, WriteFault};

/// Ends the name of a file that has been [set aside](Disk::set_aside).
pub const ASIDE: &str = ".aside";

/// Whether a failure to open or read says that the file itself is spoiled: a bad sector, or an
/// inode that the file system finds corrupt. A lack of descriptors, memory or rights does not.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EUCLEAN | libc::EBADMSG))
}

pub trait Disk: Debug + Send + Sync {
    /// Makes an empty file, replacing any of that name. Open handles keep the old contents.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Opens a file to read and write. Fails with [`io::ErrorKind::NotFound`] if there is none.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// Removes a name. Open handles go on working.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Atomically replaces `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Frees a name without touching its file, which is too damaged to be renamed.
    fn abandon(&self, _name: &str) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Frees a name, and keeps its file, if any, under one that nothing reads or removes.
    fn set_aside(&self, name: &str) -> io::Result<()> {
        match self.rename(name, &format!("{name}{ASIDE}")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) if is_damage(&error) => self.abandon(name).map_err(|_| error),
            moved => moved,
        }
    }

    /// The files that are still there although their names were freed, replaced or removed.
    /// It does not wait for the disk.
    fn abandoned(&self) -> Vec<String> {
        Vec::new()
    }

    /// Every file's name, sorted.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Makes earlier creations, renames and removals durable.
    fn sync(&self) -> io::Result<()>;

    /// How much more may be written, if that is known.
    fn free_bytes(&self) -> Option<u64> {
        None
    }

    /// A whole small file, or `None` if there is none.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let file = match self.open(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes)?;
        Ok(Some(bytes))
    }

    /// A small file that its owner can do without. It is empty if it is missing, or too damaged to read.
    fn read_unless_damaged(&self, name: &str) -> io::Result<Vec<u8>> {
        match self.read(name) {
            Err(error) if is_damage(&error) => Ok(Vec::new()),
            bytes => bytes.map(Option::unwrap_or_default),
        }
    }

    /// Writes into such a file in place, and leaves it to be synced. One that is missing is made.
    ///
    /// One that is too damaged to open or write is replaced by one with these bytes alone, so
    /// nothing else in it may be needed. The fault may pass, so the successor is durable first.
    fn overwrite(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        let write = |file: Arc<dyn File>| file.write_at(offset, bytes).map(|()| file);
        match self.open(name).and_then(write) {
            Err(error) if is_damage(&error) => {
                let draft = format!("{name}.new");
                let file = self.create(&draft).and_then(write)?;
                file.sync()?;
                self.rename(&draft, name).map(|()| file)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.create(name).and_then(write)
            }
            written => written,
        }
    }

    /// Durably replaces a small file. A crash leaves the old contents or the new, and perhaps
    /// a stray `NAME.new`.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = format!("{name}.new");
        let file = self.create(&draft)?;
        file.write_at(0, bytes)?;
        file.sync()?;
        self.rename(&draft, name)?;
        self.sync()
    }
}

pub trait File: Debug + Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes`, growing the file if needed. A full disk fails with
    /// [`io::ErrorKind::StorageFull`], and may have written a part.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// The same, for bytes that may never need to reach the disk. They stay in the system's cache
    /// until [`File::write_back`], or until the system writes them all in a burst.
    fn write_to_cache(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_at(offset, bytes)
    }

    /// Sends such bytes to the disk, a piece at a time. They do not become durable.
    fn write_back(&self, _range: std::ops::Range<u64>) {}

    fn size(&self) -> io::Result<u64>;

    /// Cuts the file, or extends it with zeros.
    fn resize(&self, size: u64) -> io::Result<()>;

    /// Makes earlier writes, and the size, durable.
    fn sync(&self) -> io::Result<()>;

    /// A hint that these bytes will not be read soon. The system may drop from its cache those
    /// that are on the disk already.
    fn forget(&self, _range: std::ops::Range<u64>) {}
}
