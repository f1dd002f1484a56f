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
const SECTOR_BYTES: usize = 512;
/// Not zero, so that a file that was never used differs from one that has been wiped.
const FILLER: u8 = 0xff;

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
    /// As they were found.
    sizes: [usize; 2],
    file_bytes: usize,
    /// Seeds each file's first checksum, so that another replica's file is not taken for its own.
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

/// What a ring's files held when it was opened.
pub struct Found {
    /// Those of the newer file, all of which are now synced.
    pub frames: Vec<Frame>,
    /// False if a later frame may have been synced, and then lost.
    pub is_whole: bool,
    /// Whether the next frame is there and unreadable. It was either torn or damaged afterwards.
    pub has_bad_end: bool,
    /// What other replicas of the cluster wrote there, as when disks have been mixed up.
    pub strays: Vec<Run>,
}

impl Ring {
    /// Follow it with [`Ring::begin`]. `others` are the owners of the cluster's other rings.
    pub fn open(
        disk: &dyn Disk,
        owner: u64,
        others: &[u64],
        file_bytes: usize,
    ) -> io::Result<(Self, Found)> {
        let [first, second] = NAMES.map(|name| open_file(disk, name, owner));
        let mut both = [first?, second?];
        let mut strays = [Vec::new(), Vec::new()];
        for (file, strays) in both.iter().zip(&mut strays) {
            for &other in others {
                strays.extend(read_frames(&mut &file.bytes[..], other)?.0);
            }
        }
        let start = |at: usize| [&both[at].frames, &strays[at]].map(|it| Some(it.first()?.number));
        let current = usize::from(start(1) > start(0));
        let strays = strays.into_iter().flatten().flat_map(|frame| frame.runs).collect();
        let frames = std::mem::take(&mut both[current].frames);
        let is_whole = frames.last().is_some_and(|last| {
            // Only the next frame can have been torn. Any later one shows that it was synced.
            let is_later = |(number, life): (u64, Life)| {
                life.ring == last.life.ring && number > last.number + 1
            };
            // 0.5.0 counted from 0, and filled the file that it had yet to use with zeros.
            let may_be_blank = frames[0].number == 0;
            both.iter().all(|file| {
                file.bytes.len() >= file_bytes
                    && (may_be_blank || !file.is_blank())
                    && !file.ends_in_zeros
                    && !frame::has_any(&file.bytes, is_later)
            })
        });
        let has_bad_end = frames.last().is_some_and(|last| {
            let (next, (offset, seed)) = ((last.number + 1, last.life.ring), both[current].end);
            frame::has_remains(&both[current].bytes[offset..], seed, &next)
                || frame::has_remains(&both[1 - current].bytes, owner, &next)
        });
        let sizes = both.each_ref().map(|it| if it.is_blank() { 0 } else { it.bytes.len() });
        let files = both.map(|it| it.file);
        disk.sync()?;
        Ok((
            Self { files, sizes, file_bytes, owner, current, end: None },
            Found { frames, is_whole, has_bad_end, strays },
        ))
    }

    /// Syncs the first frame, and only then fills the files: a short one is the sign of its loss
    /// until that frame has renamed the ring.
    pub fn begin(&mut self, frame: &Frame) -> io::Result<()> {
        let write = self.restarting(frame);
        self.sync(&write)?;
        self.sizes[write.file] = self.sizes[write.file].max(write.bytes.len());
        for (file, mut size) in self.files.iter().zip(self.sizes) {
            let is_short = size < self.file_bytes;
            while size < self.file_bytes {
                let end = (size + 1).next_multiple_of(PAGE_BYTES).min(self.file_bytes);
                file.write_at(size as u64, &[FILLER; PAGE_BYTES][..end - size])?;
                size = end;
            }
            if is_short {
                file.sync()?;
            }
        }
        Ok(())
    }

    /// Moves each file's bytes to a new one, which may take the writes that it has refused.
    pub fn renew(disk: &dyn Disk) -> io::Result<()> {
        NAMES.into_iter().try_for_each(|name| match disk.read(name)? {
            Some(bytes) => disk.replace(name, &bytes),
            None => Ok(()),
        })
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

struct Opened {
    file: Arc<dyn File>,
    bytes: Vec<u8>,
    frames: Vec<Frame>,
    /// Where its frames end, and the last one's checksum.
    end: (usize, u64),
    /// Its frames break off at a wiped sector, which no torn write over the filler leaves.
    ends_in_zeros: bool,
}

impl Opened {
    fn is_blank(&self) -> bool {
        self.bytes.iter().take(PAGE_BYTES).all(|&byte| byte == 0)
    }
}

/// Takes the frames that chain on from `seed`. Returns the seed of the next one too.
fn read_frames(input: &mut &[u8], mut seed: u64) -> io::Result<(Vec<Frame>, u64)> {
    let mut frames = Vec::new();
    while let Some((frame, checksum)) = frame::decode(input, seed)? {
        frames.push(frame);
        seed = checksum;
    }
    Ok((frames, seed))
}

fn open_file(disk: &dyn Disk, name: &str, owner: u64) -> io::Result<Opened> {
    let found =
        disk.read(name).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })?;
    let file = if found.is_some() { disk.open(name)? } else { disk.create(name)? };
    let bytes = found.unwrap_or_default();
    let mut rest = &bytes[..];
    let (frames, seed) = read_frames(&mut rest, owner)?;
    let end = (bytes.len() - rest.len(), seed);
    // After a failed sync, the cache may show bytes that no later sync would write.
    for (page, offset) in
        bytes[..bytes.len() - rest.len()].chunks(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES))
    {
        file.write_at(offset, page)?;
    }
    file.sync()?;
    let near = bytes.chunks_exact(SECTOR_BYTES).skip((bytes.len() - rest.len()) / SECTOR_BYTES);
    let ends_in_zeros = bytes.last() == Some(&FILLER)
        && near.take(PAGE_BYTES / SECTOR_BYTES).any(|sector| sector == [0; SECTOR_BYTES]);
    Ok(Opened { file, bytes, frames, end, ends_in_zeros })
}
