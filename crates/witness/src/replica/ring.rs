//! A witness's two files, which are used in turn.
//!
//! Frames are appended to one until it is full. The other then starts with all that is still held,
//! so a stream that is stuck pins only its own bytes. Both are filled beforehand, so a sync changes
//! no metadata and needs no free space.

use std::io;
use std::sync::Arc;

use daybook_disk::{Disk, File, is_damage};
use daybook_format::probe::reached;
use daybook_format::witness::{Life, Run};
use serde::{Deserialize, Serialize};

use super::frame;

const NAMES: [&str; 2] = ["witness-0", "witness-1"];
/// A sync writes whole pages of the cache, whose size follows that of the write that made them.
const PAGE_BYTES: usize = 4 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub struct Frame {
    /// Rises by one with each that is synced.
    pub number: u64,
    pub life: Life,
    pub runs: Vec<Run>,
}

#[derive(Debug)]
pub struct Ring {
    files: [Arc<dyn File>; 2],
    file_bytes: usize,
    /// Seeds each file's first checksum, so that another replica's file is taken for empty.
    owner: u64,
    /// The file that has all that was synced. It is never the one that is started again.
    current: usize,
    /// Where its frames end, and the last one's checksum. `None` if it must not be appended to.
    end: Option<(usize, u64)>,
}

/// A frame, and its place.
#[derive(Debug)]
pub struct Write {
    file: usize,
    offset: usize,
    bytes: Vec<u8>,
    checksum: u64,
}

impl Ring {
    /// Returns it with the frames of its newer file, all of which are now synced.
    pub fn open(disk: &dyn Disk, owner: u64, file_bytes: usize) -> io::Result<(Self, Vec<Frame>)> {
        let [first, second] = NAMES.map(|name| open_file(disk, name, owner, file_bytes));
        let ((first, older), (second, newer)) = (first?, second?);
        disk.sync()?;
        let start = |frames: &[Frame]| frames.first().map(|it| it.number);
        let (current, frames) = if start(&newer) > start(&older) { (1, newer) } else { (0, older) };
        Ok((Self { files: [first, second], file_bytes, owner, current, end: None }, frames))
    }

    /// `None` if it does not fit, or the last write failed.
    pub fn appending(&self, frame: &Frame) -> Option<Write> {
        let (offset, seed) = self.end?;
        let (bytes, checksum) = frame::encode(frame, seed);
        let fits = offset + bytes.len() <= self.file_bytes;
        fits.then_some(Write { file: self.current, offset, bytes, checksum })
    }

    /// The frame must have everything that is held.
    pub fn restarting(&self, frame: &Frame) -> Write {
        let (bytes, checksum) = frame::encode(frame, self.owner);
        Write { file: 1 - self.current, offset: 0, bytes, checksum }
    }

    pub fn sync(&mut self, write: &Write) -> io::Result<()> {
        self.end = None;
        let file = &self.files[write.file];
        file.write_at(write.offset as u64, &write.bytes)?;
        file.sync().inspect_err(|_| reached("witness-sync-failed"))?;
        self.current = write.file;
        self.end = Some((write.offset + write.bytes.len(), write.checksum));
        Ok(())
    }
}

fn open_file(
    disk: &dyn Disk,
    name: &str,
    mut seed: u64,
    file_bytes: usize,
) -> io::Result<(Arc<dyn File>, Vec<Frame>)> {
    let found =
        disk.read(name).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })?;
    let file = if found.is_some() { disk.open(name)? } else { disk.create(name)? };
    let (bytes, mut frames) = (found.unwrap_or_default(), Vec::new());
    let mut rest = &bytes[..];
    while let Some((frame, checksum)) = frame::decode(&mut rest, seed)? {
        frames.push(frame);
        seed = checksum;
    }
    // After a failed sync, the cache may show bytes that no later sync would write.
    for (page, offset) in
        bytes[..bytes.len() - rest.len()].chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES))
    {
        file.write_at(offset, page)?;
    }
    for offset in (bytes.len()..file_bytes).step_by(PAGE_BYTES) {
        file.write_at(offset as u64, &[0; PAGE_BYTES][..PAGE_BYTES.min(file_bytes - offset)])?;
    }
    file.sync()?;
    Ok((file, frames))
}
