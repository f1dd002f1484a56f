//! One file of the log: its name, its sparse index, and reading entries from it.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use daybook_disk::{Disk, File};
use daybook_fetch::Block;
use daybook_format::packable::compress;
use daybook_format::protocol::Stretch;
use daybook_format::{Batch, ClusterId, Position, Tip};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::frame::{self, Frame, Slice};
use super::sealed;
use crate::LogError;

const PAGE_BYTES: usize = 4096;

/// The file that holds `after + 1..=last`.
#[derive(Clone, Debug)]
pub struct Segment {
    pub after: Position,
    pub last: Position,
    pub layout: Layout,
}

#[derive(Clone, Debug)]
pub enum Layout {
    /// Frames as they were appended. Any past `last` were replaced by the next segment.
    Open {
        salt: u64,
        index: Index,
        /// The tip at which each span of the index ends. An older version of the file has the
        /// same salt, and may have other entries there.
        ends: Vec<Tip>,
    },
    /// Committed entries in compressed frames. The index is in the footer.
    Sealed {
        /// What [`crate::incarnations::Incarnations::lineage`] must give for the footer, if known.
        lineage: Option<u64>,
    },
}

/// Where to start reading for a position.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Index {
    /// For some frames, in order: the position before its entries, and its offset.
    starts: Vec<(Position, u64)>,
    /// The end of the last frame.
    pub bytes: u64,
}

impl Index {
    /// Notes a frame. It gets its own line if the last is at least `spacing` bytes back.
    pub fn add(&mut self, after: Position, frame: Range<u64>, spacing: usize) {
        if self.starts.last().is_none_or(|&(_, start)| frame.start - start >= spacing as u64) {
            self.starts.push((after, frame.start));
        }
        self.bytes = frame.end;
    }

    /// Runs of frames, from the one that holds `position`.
    pub fn spans_from(&self, position: Position) -> impl Iterator<Item = Range<u64>> {
        let first = self.starts.partition_point(|&(after, _)| after < position).saturating_sub(1);
        (first..self.starts.len()).map(|line| {
            self.starts[line].1..self.starts.get(line + 1).map_or(self.bytes, |next| next.1)
        })
    }
}

impl Segment {
    pub fn open(after: Position, salt: u64) -> Self {
        let (index, ends) = Default::default();
        Self { after, last: after, layout: Layout::Open { salt, index, ends } }
    }

    /// The open segment that begins with this cluster's genesis, as a bundle has it.
    pub fn founding(after: Position, cluster: ClusterId) -> Self {
        Self::open(after, xxh3_64_with_seed(&cluster.0, u64::MAX) | 1)
    }

    /// A new open segment, whose salt is half random and half a mark of its cluster.
    pub fn marked(after: Position, cluster: ClusterId, random: u32) -> Self {
        let high = u64::from(random) << 32;
        let mark = xxh3_64_with_seed(&cluster.0, high ^ after.get()) as u32;
        // No salt is all zeros, like an unwritten file.
        Self::open(after, high | u64::from(mark) | 1)
    }

    /// Whether an open segment's name shows it to be this cluster's. Before 0.4.0,
    /// only the first one's did.
    pub fn is_marked(&self, cluster: ClusterId) -> bool {
        let marked = Self::marked(self.after, cluster, (self.salt() >> 32) as u32);
        [marked, Self::founding(self.after, cluster)].iter().any(|it| it.salt() == self.salt())
    }

    pub fn sealed(after: Position, last: Position) -> Self {
        Self { after, last, layout: Layout::Sealed { lineage: None } }
    }

    pub fn name(&self) -> String {
        let first = self.after.next().get();
        match self.layout {
            Layout::Open { salt, .. } => format!("{first:016}-{salt:016x}.open"),
            Layout::Sealed { .. } => format!("{first:016}-{:016}.sealed", self.last.get()),
        }
    }

    /// The inverse of [`Segment::name`]. An open segment comes back empty.
    pub fn from_name(name: &str) -> Option<Self> {
        let (first, rest) = name.split_once('-')?;
        let after = Position::new(first.parse::<u64>().ok()?.checked_sub(1)?);
        let segment = match rest.split_once('.')? {
            (salt, "open") => Self::open(after, u64::from_str_radix(salt, 16).ok()?),
            (last, "sealed") => {
                Self::sealed(after, Position::new(last.parse().ok().filter(|&l| l > after.get())?))
            }
            _ => return None,
        };
        (segment.name() == name).then_some(segment)
    }

    /// Every file in the folder that is named as one, in order of position.
    pub fn list(disk: &dyn Disk) -> Result<Vec<Self>, LogError> {
        let names = disk.list().map_err(LogError::io("list", "the data folder"))?;
        Ok(names.iter().filter_map(|name| Self::from_name(name)).collect())
    }

    /// Whether a listed file is no part of a log with this floor.
    pub fn is_below(&self, floor: Position) -> bool {
        self.after < floor && self.last <= floor
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.layout, Layout::Sealed { .. })
    }

    /// How many bytes of frames an open segment has.
    pub fn used_bytes(&self) -> u64 {
        match &self.layout {
            Layout::Open { index, .. } => index.bytes,
            Layout::Sealed { .. } => 0,
        }
    }

    pub fn salt(&self) -> u64 {
        match self.layout {
            Layout::Open { salt, .. } => salt,
            Layout::Sealed { .. } => sealed::salt(self.after),
        }
    }

    /// Notes a frame that was appended to an open segment, or found in it.
    pub fn add_frame(&mut self, entries: Range<Tip>, frame: Range<u64>, spacing: usize) {
        let Layout::Open { index, ends, .. } = &mut self.layout else {
            panic!("a frame was added to {}", self.name());
        };
        index.add(entries.start.position, frame, spacing);
        ends.truncate(index.starts.len() - 1);
        ends.push(entries.end);
        self.last = entries.end.position;
    }

    /// The intact frames in a span's bytes, or none if they are not the ones that were noted.
    fn frames<'a>(&self, bytes: &'a [u8], offset: u64) -> Vec<Frame<'a>> {
        let frames: Vec<_> = frame::find_all(bytes, self.salt(), offset).collect();
        let Layout::Open { index, ends, .. } = &self.layout else { return frames };
        let end = ends[index.starts.partition_point(|&(_, start)| start < offset)];
        if frames.last().is_some_and(|last| last.entries.after == end) {
            frames
        } else {
            Vec::new()
        }
    }

    pub fn damaged(&self, position: Position) -> LogError {
        LogError::Damaged { position, file: self.name() }
    }

    /// The first entries of `after + 1..=last`: about `max_bytes` of them, or fewer if the
    /// segment ends or damage follows. If `after == last`, only the tip there.
    pub fn read(
        &self,
        disk: &dyn Disk,
        after: Position,
        last: Position,
        max_bytes: usize,
    ) -> Result<Stretch, LogError> {
        self.read_by(disk, None, after, last, max_bytes)
    }

    /// As [`Segment::read`], with an index that stands in for the footer.
    pub fn read_by(
        &self,
        disk: &dyn Disk,
        index: Option<&Index>,
        after: Position,
        last: Position,
        max_bytes: usize,
    ) -> Result<Stretch, LogError> {
        let (name, wanted) = (self.name(), after.next().min(last));
        let file = self.file(disk)?.ok_or_else(|| self.damaged(wanted))?;
        let footer;
        let index = match (&self.layout, index) {
            (Layout::Open { index, .. }, _) | (_, Some(index)) => index,
            (Layout::Sealed { .. }, None) => {
                footer = sealed::read_footer(self, &*file)?.ok_or_else(|| self.damaged(wanted))?;
                &footer.index
            }
        };
        let mut joiner = Joiner { after, last: last.min(self.last), tips: None, bytes: Vec::new() };
        'spans: for span in index.spans_from(wanted) {
            let bytes = read_span(&*file, &name, span.clone())?;
            let frames = self.frames(&bytes, span.start).into_iter();
            for frame in frames.filter(|frame| frame.entries.after.position >= wanted) {
                if self.join(&mut joiner, frame).is_none() || joiner.is_complete() {
                    break 'spans;
                }
            }
            if joiner.tips.is_none() || joiner.bytes.len() >= max_bytes {
                // Whoever fills a message is passing through, as the scrub does, and will not be back.
                if self.is_sealed() {
                    file.forget(span.end.saturating_sub(sealed::UNCACHED_BYTES * 2)..span.end);
                }
                break;
            }
        }
        let (before, after) = joiner.tips.ok_or_else(|| self.damaged(wanted))?;
        Ok(Stretch { before, entries: Batch::new(joiner.bytes.into()), after })
    }

    /// Its file, to read. A sealed one that is too damaged to open counts as missing, and so is
    /// fetched again. An open one does not, since its absence would pass for the end of the log.
    pub fn file(&self, disk: &dyn Disk) -> Result<Option<std::sync::Arc<dyn File>>, LogError> {
        match open_if_present(disk, &self.name()) {
            Err(LogError::Io { source, .. })
                if self.is_sealed() && daybook_disk::is_damage(&source) =>
            {
                Ok(None)
            }
            file => file,
        }
    }

    /// The file's bytes, or none if it is missing.
    pub fn read_whole(&self, disk: &dyn Disk) -> Result<Vec<u8>, LogError> {
        let name = self.name();
        let Some(file) = self.file(disk)? else { return Ok(Vec::new()) };
        read_span(&*file, &name, 0..file.size().map_err(LogError::io("read", &name))?)
    }

    /// Where the intact frames of an open segment's file end, if they lead to `tip` on the way.
    pub fn end_through(&self, disk: &dyn Disk, tip: Tip) -> Result<Option<Position>, LogError> {
        let bytes = self.read_whole(disk)?;
        let frames: Vec<_> = frame::find_all(&bytes, self.salt(), 0).collect();
        let has_tip = |frame: &&Frame<'_>| {
            frame.plain(false).is_some_and(|bytes| {
                let parts = Slice { bytes: &bytes, ..frame.entries }.split(tip.position);
                parts.is_ok_and(|(early, _)| early.after == tip)
            })
        };
        let frame = frames.iter().find(|frame| frame.entries.after.position >= tip.position);
        Ok(frame.filter(has_tip).and(frames.last()).map(|last| last.entries.after.position))
    }

    fn join(&self, joiner: &mut Joiner, frame: Frame<'_>) -> Option<()> {
        joiner.add(Slice { bytes: &frame.plain(self.is_sealed())?, ..frame.entries })
    }

    /// From an open segment, the next few frames after `after` as sealed blocks, if they are long
    /// enough that compressing them together would gain little. Never the segment's last frame.
    pub fn ready_blocks(
        &self,
        disk: &dyn Disk,
        after: Position,
        least_bytes: usize,
    ) -> Option<Vec<Block>> {
        let (Layout::Open { index, .. }, name) = (&self.layout, self.name()) else { return None };
        let span = index.spans_from(after.next()).next()?;
        let bytes = Bytes::from(read_span(&*disk.open(&name).ok()?, &name, span.clone()).ok()?);
        let frames = self.frames(&bytes, span.start);
        if frames.len() > bytes.len() / least_bytes {
            return None;
        }
        let (mut blocks, mut reached) = (Vec::new(), after);
        for frame in frames {
            let Slice { before, bytes: payload, after } = frame.entries;
            if before.position != reached || after.position >= self.last {
                return None;
            }
            if std::mem::replace(&mut reached, after.position) < reached {
                let is_packed = frame.version == frame::PACKED_VERSION;
                let bytes = if is_packed { bytes.slice_ref(payload) } else { compress(payload) };
                blocks.push(Block { before, bytes, after });
            }
        }
        Some(blocks).filter(|blocks| !blocks.is_empty())
    }
}

/// Gathers `after + 1..=last` from frames, for as long as they join on.
struct Joiner {
    after: Position,
    last: Position,
    tips: Option<(Tip, Tip)>,
    bytes: Vec<u8>,
}

impl Joiner {
    fn add(&mut self, entries: Slice<'_>) -> Option<()> {
        let entries = entries.split(self.after).ok()?.1.split(self.last).ok()?.0;
        let before = match self.tips {
            Some((before, after)) => (after == entries.before).then_some(before)?,
            None => (entries.before.position == self.after).then_some(entries.before)?,
        };
        self.tips = Some((before, entries.after));
        self.bytes.extend_from_slice(entries.bytes);
        Some(())
    }

    fn is_complete(&self) -> bool {
        self.tips.is_some_and(|(_, after)| after.position == self.last)
    }
}

pub fn open_if_present(
    disk: &dyn Disk,
    name: &str,
) -> Result<Option<std::sync::Arc<dyn File>>, LogError> {
    match disk.open(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        file => file.map(Some).map_err(LogError::io("open", name)),
    }
}

pub fn remove_if_present(disk: &dyn Disk, name: &str) -> Result<(), LogError> {
    match disk.remove(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(LogError::io("remove", name)),
    }
}

pub fn sync_folder(disk: &dyn Disk) -> Result<(), LogError> {
    disk.sync().map_err(LogError::sync("the data folder"))
}

/// Reads part of a file. What is missing or unreadable comes back as zeros, for checksums to judge.
pub fn read_span(file: &dyn File, name: &str, span: Range<u64>) -> Result<Vec<u8>, LogError> {
    let is_damage = |error: &io::Error| {
        error.kind() == io::ErrorKind::UnexpectedEof || daybook_disk::is_damage(error)
    };
    let mut bytes = vec![0; span.end.saturating_sub(span.start) as usize];
    let pages = match file.read_at(span.start, &mut bytes) {
        Err(error) if is_damage(&error) => bytes.chunks_mut(PAGE_BYTES),
        result => return result.map(|()| bytes).map_err(LogError::io("read", name)),
    };
    for (page, offset) in pages.zip(span.step_by(PAGE_BYTES)) {
        match file.read_at(offset, page) {
            Err(error) if is_damage(&error) => page.fill(0),
            result => result.map_err(LogError::io("read", name))?,
        }
    }
    Ok(bytes)
}
