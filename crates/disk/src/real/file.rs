//! A file of the operating system's, which takes care not to hold up others.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use super::{Waiting, linux};
use crate::File;

/// A large file goes to the disk as it is written, one piece of this size at a time. Otherwise it
/// would fill the disk's queue, and a log's syncs on the same disk would wait behind all of it.
const PIECE_BYTES: u64 = 512 << 10;

pub fn wait_for<T>(waiting: Option<Waiting>, mut call: impl FnMut() -> T) -> T {
    let Some(waiting) = waiting else { return call() };
    let mut result = None;
    waiting(&mut || result = Some(call()));
    result.expect("`waiting` runs the call")
}

#[derive(Debug)]
pub struct RealFile {
    file: fs::File,
    waiting: Option<Waiting>,
    /// Cleared if the file system cannot say whether a read would wait, as one in memory cannot.
    knows_cache: AtomicBool,
    /// The system reports a failed write-back only once, and it is for the next sync to report.
    write_back_error: OnceLock<i32>,
}

impl RealFile {
    pub fn new(file: fs::File, waiting: Option<Waiting>) -> Self {
        let knows_cache = waiting.is_some().into();
        Self { file, waiting, knows_cache, write_back_error: OnceLock::new() }
    }

    /// Waits for the piece before the one that ends at `end`, and then starts writing that one.
    fn write_back_piece(&self, end: u64) {
        let start = end - PIECE_BYTES;
        let earlier = start.saturating_sub(PIECE_BYTES)..start;
        if let Err(error) = linux::write_back(&self.file, earlier, start..end) {
            self.write_back_error.get_or_init(|| error.raw_os_error().unwrap_or(libc::EIO));
        }
    }
}

impl File for RealFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if !self.knows_cache.load(Ordering::Relaxed) {
            return self.file.read_exact_at(buffer, offset);
        }
        match linux::read_cached(&self.file, offset, buffer) {
            Ok(length) if length == buffer.len() => return Ok(()),
            Err(error) if error.kind() == io::ErrorKind::Unsupported => {
                self.knows_cache.store(false, Ordering::Relaxed);
            }
            _ => {}
        }
        wait_for(self.waiting, || self.file.read_exact_at(buffer, offset))
    }

    fn write_at(&self, mut offset: u64, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let room = PIECE_BYTES - offset % PIECE_BYTES;
            let (piece, rest) = bytes.split_at(bytes.len().min(room as usize));
            self.file.write_all_at(piece, offset)?;
            (offset, bytes) = (offset + piece.len() as u64, rest);
            if offset.is_multiple_of(PIECE_BYTES) {
                self.write_back_piece(offset);
            }
        }
        Ok(())
    }

    fn write_to_cache(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn write_back(&self, range: Range<u64>) {
        for piece in range.start / PIECE_BYTES..range.end.div_ceil(PIECE_BYTES) {
            self.write_back_piece((piece + 1) * PIECE_BYTES);
        }
    }

    fn forget(&self, range: Range<u64>) {
        linux::forget(&self.file, range);
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()?;
        self.write_back_error.get().map_or(Ok(()), |&code| Err(io::Error::from_raw_os_error(code)))
    }
}
