//! Sealed segments: compressed frames, then a footer, then the footer's offset.

use std::cell::RefCell;
use std::sync::Arc;

use daybook_disk::{Disk, File};
use daybook_format::protocol::Stretch;
use daybook_format::{Header, MAX_BODY_BYTES, Position, Term, Timestamp, Tip};
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use super::frame::{self, Slice, Stamp};
use super::segment::{Index, Segment, read_span, sync_folder};
use crate::roster::Roster;
use crate::{LogError, record};

/// A sealed segment's name until it is complete.
pub const DRAFT: &str = "sealing.new";

const ZSTD_LEVEL: i32 = 1;

/// More than any block holds, so that a bad length cannot cause a huge allocation.
const MAX_BLOCK_BYTES: usize = 4 * MAX_BODY_BYTES;

thread_local! {
    // Making either asks the processor what it supports, which a virtual machine is slow to say.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// All that recovery needs of the log up to one entry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    pub tip: Tip,
    pub term: Term,
    pub time: Timestamp,
    pub roster: Roster,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Footer {
    pub summary: Summary,
    pub index: Index,
}

pub fn salt(after: Position) -> u64 {
    u64::from_le_bytes(*b"daybook!") ^ after.get()
}

pub fn decompress(block: &[u8]) -> Option<Vec<u8>> {
    let length = zstd::zstd_safe::get_frame_content_size(block).ok()??;
    DECOMPRESSOR
        .with_borrow_mut(|it| it.decompress(block, (length as usize).min(MAX_BLOCK_BYTES)).ok())
}

/// The footer, or `None` if it is damaged or another segment's.
pub fn read_footer(segment: &Segment, file: &dyn File) -> Result<Option<Footer>, LogError> {
    let name = segment.name();
    let end = file.size().map_err(LogError::io("read", &name))?.saturating_sub(8);
    let pointer = read_span(file, &name, end..end + 8)?;
    let start = u64::from_le_bytes(pointer.try_into().expect("eight bytes were read"));
    let footer = record::decode::<Footer>(&read_span(file, &name, start..end)?, &name)?;
    Ok(footer.filter(|it| it.summary.tip.position == segment.last && it.index.bytes == start))
}

/// A sealed segment being written.
pub struct Draft {
    disk: Arc<dyn Disk>,
    file: Arc<dyn File>,
    after: Position,
    index: Index,
    last_block: Option<Stretch>,
}

impl std::fmt::Debug for Draft {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Draft({}..={})", self.after.next(), self.last())
    }
}

impl Draft {
    pub fn new(disk: Arc<dyn Disk>, after: Position) -> Result<Self, LogError> {
        let file = disk.create(DRAFT).map_err(LogError::io("create", DRAFT))?;
        Ok(Self { disk, file, after, index: Index::default(), last_block: None })
    }

    pub fn last(&self) -> Position {
        self.last_block.as_ref().map_or(self.after, |block| block.after.position)
    }

    /// Adds committed entries as one block.
    pub fn add(&mut self, block: Stretch) -> Result<(), LogError> {
        assert_eq!(block.before.position, self.last(), "a block is out of place");
        if self.last_block.as_ref().is_some_and(|last| last.after != block.before) {
            return Err(LogError::Forked { position: self.last() });
        }
        let packed = COMPRESSOR.with_borrow_mut(|it| it.compress(&block.entries.0));
        let packed = packed.map_err(LogError::io("compress", DRAFT))?;
        let (offset, mut bytes) = (self.index.bytes, Vec::new());
        let entries = Slice { bytes: &packed, ..Slice::of(&block) };
        frame::encode(&mut bytes, salt(self.after), offset, Stamp::default(), entries);
        self.file.write_at(offset, &bytes).map_err(LogError::io("write", DRAFT))?;
        self.index.add(block.before.position, offset..offset + bytes.len() as u64, 0);
        self.last_block = Some(block);
        Ok(())
    }

    /// Makes the segment durable under its own name. `roster` may run past its end.
    pub fn finish(self, mut roster: Roster) -> Result<(), LogError> {
        let block = self.last_block.expect("a sealed segment has entries");
        let segment = Segment::sealed(self.after, block.after.position);
        let entry = block.entries.entries().last().and_then(Result::ok).unwrap_or_default();
        let (header, _) = Header::decode(entry).map_err(|_| segment.damaged(segment.last))?;
        roster.truncate(segment.last);
        let summary = Summary { tip: block.after, term: header.term, time: header.time, roster };
        let offset = self.index.bytes;
        let mut bytes = record::encode(&Footer { summary, index: self.index });
        bytes.extend_from_slice(&offset.to_le_bytes());
        self.file.write_at(offset, &bytes).map_err(LogError::io("write", DRAFT))?;
        self.file.sync().map_err(LogError::sync(DRAFT))?;
        self.disk.rename(DRAFT, &segment.name()).map_err(LogError::io("rename", DRAFT))?;
        sync_folder(&*self.disk)
    }
}
