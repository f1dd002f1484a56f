//! Sealed segments: compressed frames, then a footer, then the footer's offset.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use daybook_disk::{Disk, File};
use daybook_fetch::Block;
use daybook_format::protocol::Stretch;
use daybook_format::{Header, Position, Term, Timestamp, Tip};
use serde::{Deserialize, Serialize};

use super::frame::{self, Slice, Stamp};
use super::parsed::Parsed;
use super::segment::{Index, Layout, Segment, read_span, remove_if_present, sync_folder};
use crate::incarnations::Incarnations;
use crate::{LogError, record};

/// A sealed segment's name until it is complete.
pub const DRAFT: &str = "sealing.new";

/// A draft leaves the system's cache in pieces of this size, so that the next piece takes the same
/// pages. Sealed entries are seldom read, and would otherwise fill the machine's memory. A virtual
/// machine stalls when it later reclaims them and returns them to its host.
pub const UNCACHED_BYTES: u64 = 2 << 20;

/// All that recovery needs of the log up to one entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub tip: Tip,
    pub term: Term,
    pub time: Timestamp,
    pub incarnations: Incarnations,
}

impl Summary {
    /// Takes account of the next entries, which end at `tip`.
    pub(super) fn extend(&mut self, tip: Tip, entries: &Parsed) {
        entries.namings.iter().for_each(|(at, kind)| self.incarnations.record(*at, kind));
        (self.tip, (self.term, self.time)) = (tip, entries.ending);
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Footer {
    pub summary: Summary,
    pub index: Index,
}

/// The part of a block within `wanted`. Only one that reaches outside it is compressed again.
fn within(block: Block, wanted: &Range<Position>) -> Option<Block> {
    if wanted.start <= block.before.position && block.after.position <= wanted.end {
        return Some(block);
    }
    let whole = block.unpack()?;
    let part = Slice::of(&whole).split(wanted.start).ok()?.1.split(wanted.end).ok()?.0;
    Some(Block::of(&part.to_stretch()))
}

pub fn salt(after: Position) -> u64 {
    u64::from_le_bytes(*b"daybook!") ^ after.get()
}

/// The footer, or `None` if it is damaged, another segment's or another log's.
pub fn read_footer(segment: &Segment, file: &dyn File) -> Result<Option<Footer>, LogError> {
    let name = segment.name();
    let end = file.size().map_err(LogError::io("read", &name))?.saturating_sub(8);
    let pointer = read_span(file, &name, end..end + 8)?;
    let start = u64::from_le_bytes(pointer.try_into().expect("eight bytes were read"));
    let bytes = read_span(file, &name, start..end)?;
    let footer = match record::decode::<(Footer, Vec<Position>)>(&bytes, &name)? {
        Some((mut footer, geneses)) => {
            footer.summary.incarnations.geneses = geneses;
            Some(footer)
        }
        None => record::decode(&bytes, &name)?,
    };
    let is_kin = |it: &Footer| match segment.layout {
        Layout::Sealed { lineage: Some(ours) } => {
            it.summary.incarnations.lineage(segment.last) == ours
        }
        _ => true,
    };
    let footer = footer.filter(is_kin);
    Ok(footer.filter(|it| it.summary.tip.position == segment.last && it.index.bytes == start))
}

/// The footer's summary, or `None` if there is no file or no sound footer.
pub fn read_summary(disk: &dyn Disk, segment: &Segment) -> Result<Option<Summary>, LogError> {
    let Some(file) = segment.file(disk)? else { return Ok(None) };
    Ok(read_footer(segment, &*file)?.map(|footer| footer.summary))
}

/// An index of the intact frames, made without the footer.
pub fn index_frames(disk: &dyn Disk, segment: &Segment) -> Result<Index, LogError> {
    let (bytes, mut index) = (segment.read_whole(disk)?, Index::default());
    for frame in frame::find_all(&bytes, segment.salt(), 0) {
        index.add(frame.entries.before.position, frame.offset..frame.end(), 0);
    }
    Ok(index)
}

/// What a damaged footer said, if all the entries are intact and go on from `summary`.
pub fn summarise(
    disk: &dyn Disk,
    segment: &Segment,
    mut summary: Summary,
) -> Result<Option<Summary>, LogError> {
    let bytes = segment.read_whole(disk)?;
    for frame in frame::find_all(&bytes, segment.salt(), 0) {
        let plain = frame.plain(true).filter(|_| frame.entries.before == summary.tip);
        let stretch = plain.map(|bytes| Slice { bytes: &bytes, ..frame.entries }.to_stretch());
        let Some(Ok(parsed)) = stretch.as_ref().map(Parsed::of) else { return Ok(None) };
        summary.extend(frame.entries.after, &parsed);
    }
    Ok(Some(summary).filter(|summary| summary.tip.position == segment.last))
}

/// The first blocks of `wanted.start + 1..=wanted.end`: about `max_bytes`, or up to any damage.
pub fn read_blocks(
    disk: &dyn Disk,
    segment: &Segment,
    wanted: Range<Position>,
    max_bytes: usize,
) -> Option<Vec<Block>> {
    let name = segment.name();
    let file = segment.file(disk).ok()??;
    let index = read_footer(segment, &*file).ok()??.index;
    let mut spans = index.spans_from(wanted.start.next());
    let Range { start, end } = spans.next()?;
    let end = spans
        .map(|it| it.end)
        .take_while(|end| end - start <= max_bytes as u64)
        .fold(end, u64::max);
    let bytes = Bytes::from(read_span(&*file, &name, start..end).ok()?);
    let (mut blocks, mut reached) = (Vec::new(), wanted.start);
    for frame in frame::find_all(&bytes, segment.salt(), start) {
        let Slice { before, bytes: packed, after } = frame.entries;
        if before.position > reached || reached >= wanted.end {
            break;
        }
        blocks.push(within(Block { before, bytes: bytes.slice_ref(packed), after }, &wanted)?);
        reached = after.position;
    }
    (!blocks.is_empty()).then_some(blocks)
}

/// Gives back the space of a half-made file if `error` says that the disk is full.
pub fn discard_if_full(disk: &dyn Disk, name: &str, error: LogError) -> LogError {
    let removal = if error.is_disk_full() { remove_if_present(disk, name) } else { Ok(()) };
    removal.err().unwrap_or(error)
}

/// A sealed segment being written.
#[derive(Debug)]
pub struct Draft {
    disk: Arc<dyn Disk>,
    name: &'static str,
    file: Arc<dyn File>,
    after: Position,
    index: Index,
    /// The last entry's tip, term and time.
    ending: Option<(Tip, (Term, Timestamp))>,
}

impl Draft {
    pub fn new(disk: Arc<dyn Disk>, after: Position) -> Result<Self, LogError> {
        Self::named(disk, DRAFT, after)
    }

    pub fn named(
        disk: Arc<dyn Disk>,
        name: &'static str,
        after: Position,
    ) -> Result<Self, LogError> {
        let file = disk.create(name).map_err(LogError::io("create", name))?;
        Ok(Self { disk, name, file, after, index: Index::default(), ending: None })
    }

    pub fn last(&self) -> Position {
        self.ending.map_or(self.after, |(tip, _)| tip.position)
    }

    pub fn tip(&self) -> Option<Tip> {
        self.ending.map(|(tip, _)| tip)
    }

    /// Adds committed entries as one block.
    pub fn add(&mut self, block: Stretch) -> Result<(), LogError> {
        let entry = block.entries.entries().last().and_then(Result::ok).unwrap_or_default();
        let damaged =
            |_| LogError::Damaged { position: block.after.position, file: self.name.into() };
        let (header, _) = Header::decode(entry).map_err(damaged)?;
        self.add_packed(&Block::of(&block), (header.term, header.time))
    }

    /// `ending` is the term and time of the block's last entry.
    pub fn add_packed(&mut self, block: &Block, ending: (Term, Timestamp)) -> Result<(), LogError> {
        assert_eq!(block.before.position, self.last(), "a block is out of place");
        if self.ending.is_some_and(|(tip, _)| tip != block.before) {
            return Err(LogError::Forked { position: self.last() });
        }
        let (offset, mut bytes) = (self.index.bytes, Vec::new());
        let entries = Slice { before: block.before, bytes: &block.bytes, after: block.after };
        frame::encode(&mut bytes, salt(self.after), offset, Stamp::default(), entries);
        self.file.write_at(offset, &bytes).map_err(LogError::io("write", self.name))?;
        self.index.add(block.before.position, offset..offset + bytes.len() as u64, 0);
        self.ending = Some((block.after, ending));
        let settled = |end: u64| (end / UNCACHED_BYTES).saturating_sub(1) * UNCACHED_BYTES;
        self.file.forget(settled(offset)..settled(self.index.bytes));
        Ok(())
    }

    /// Makes the segment durable under its own name. `incarnations` may run past its end.
    pub fn finish(self, mut incarnations: Incarnations) -> Result<(), LogError> {
        let (tip, (term, time)) = self.ending.expect("a sealed segment has entries");
        let (name, sealed) = (self.name, Segment::sealed(self.after, tip.position).name());
        incarnations.truncate(tip.position);
        let geneses = incarnations.geneses.clone();
        let (summary, offset) = (Summary { tip, term, time, incarnations }, self.index.bytes);
        let mut bytes = record::encode(&(Footer { summary, index: self.index }, geneses));
        bytes.extend_from_slice(&offset.to_le_bytes());
        self.file.write_at(offset, &bytes).map_err(LogError::io("write", name))?;
        self.file.sync().map_err(LogError::sync(name))?;
        self.file.forget(0..offset);
        self.disk.rename(name, &sealed).map_err(LogError::io("rename", name))?;
        sync_folder(&*self.disk)
    }
}
