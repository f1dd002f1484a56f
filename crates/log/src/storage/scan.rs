//! What a folder holds, found by reading the newest footer and the open segments.
//!
//! A bad frame followed by one written after a later sync is damage, and leaves a [`Hole`].
//! With nothing of that kind after it, it is a torn write, and the log ends there. Scanning
//! changes nothing on disk.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::codec::{DecodeError, Decoder};
use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, Header, Kind, Position, Term, Timestamp, Tip};

use super::catalog::Catalog;
use super::frame::{self, Frame, Slice};
use super::sealed::{self, Summary};
use super::segment::{Segment, open_if_present, read_span};
use super::vote::{self, Vote};
use crate::incarnations::Incarnations;
use crate::{LogError, Sizes};

/// Entries that this log had, and that cannot be read.
#[derive(Clone, Copy, Debug)]
pub struct Hole {
    pub before: Tip,
    pub last: Tip,
    /// No entry in it has a later term.
    pub term: Term,
}

#[derive(Debug)]
pub struct Scan {
    pub catalog: Catalog,
    /// Segments that sealed ones have replaced.
    pub replaced: Vec<String>,
    pub cluster: Option<ClusterId>,
    pub vote: Vote,
    pub last: Tip,
    /// Known to be committed. At most `last`.
    pub commit: Position,
    pub holes: VecDeque<Hole>,
    /// A position in each segment where damage was seen.
    pub damaged: Vec<Position>,
    /// The last write that was found. It may be only in the system's cache.
    pub last_write: Option<(String, Range<u64>)>,
    /// The entries above `commit`, and a few more, by their last position.
    pub recent: BTreeMap<Position, Stretch>,
    base_incarnations: Incarnations,
    namings: BTreeMap<Position, Kind>,
    /// The term and time of every entry at which the log might end.
    endings: BTreeMap<Position, (Term, Timestamp)>,
}

impl Scan {
    pub fn of(disk: Arc<dyn Disk>, sizes: &Sizes) -> Result<Self, LogError> {
        let (cluster, vote) = vote::load(&*disk)?.unzip();
        let (catalog, replaced) = Catalog::list(disk)?;
        let (base, damaged) = newest_summary(&catalog)?;
        let mut scan = Self {
            commit: catalog.sealed_end(),
            catalog,
            replaced,
            cluster,
            vote: vote.unwrap_or_default().max(Vote { term: base.term, choice: None }),
            last: base.tip,
            holes: VecDeque::new(),
            damaged,
            last_write: None,
            recent: BTreeMap::new(),
            base_incarnations: base.incarnations,
            namings: BTreeMap::new(),
            endings: BTreeMap::from([(base.tip.position, (base.term, base.time))]),
        };
        for number in 0..scan.catalog.open.len() {
            let mut segment = scan.catalog.open[number].clone();
            let limit = scan.catalog.open.get(number + 1).map(|next| next.after);
            scan.read_open(&mut segment, limit.unwrap_or(Position::UNCOMMITTED), sizes)?;
            segment.last = limit.unwrap_or(segment.last);
            scan.catalog.open[number] = segment;
        }
        scan.commit = scan.commit.min(scan.last.position);
        Ok(scan)
    }

    /// Takes in a segment's frames up to `limit`, where the next segment takes over.
    fn read_open(
        &mut self,
        segment: &mut Segment,
        limit: Position,
        sizes: &Sizes,
    ) -> Result<(), LogError> {
        let name = segment.name();
        let Some(file) = open_if_present(&*self.catalog.disk, &name)? else { return Ok(()) };
        let size = file.size().map_err(LogError::io("read", &name))?;
        let bytes = read_span(&*file, &name, 0..size)?;
        let mut written = None;
        for frame in frame::find_all(&bytes, segment.salt(), 0) {
            if ![frame::FIRST_VERSION, frame::PACKED_VERSION].contains(&frame.version) {
                return Err(LogError::UnknownVersion { file: name, version: frame.version });
            }
            let end = segment.used_bytes();
            if frame.offset > end && frame.stamp.synced_bytes <= end {
                reached("log-torn-write");
                continue;
            }
            let Some(entries) = self.take_frame(&frame, limit) else { break };
            segment.add_frame(entries, frame.offset..frame.end(), sizes.block_bytes);
            written = Some(frame.stamp.synced_bytes..frame.end());
        }
        if let Some(written) = written {
            self.last_write = Some((name, written));
        }
        Ok(())
    }

    /// Returns the positions taken, or `None` if the frame does not continue the log.
    fn take_frame(&mut self, frame: &Frame<'_>, limit: Position) -> Option<Range<Position>> {
        let bytes = &frame.plain(false)?;
        let entries = Slice { bytes, ..frame.entries }.split(limit).ok()?.0;
        let before = entries.before;
        if before.position > limit || (before.position <= self.last.position && before != self.last)
        {
            return None;
        }
        self.commit = self.commit.max(frame.stamp.commit);
        self.take_entries(entries).ok()?;
        if before != self.last {
            reached("log-hole-at-start");
            self.holes.push_back(Hole { before: self.last, last: before, term: frame.stamp.term });
            self.damaged.extend([self.last.position.next(), before.position]);
        }
        self.vote = self.vote.max(Vote { term: frame.stamp.term, choice: None });
        self.last = entries.after;
        Some(before.position..entries.after.position)
    }

    /// Takes in entries that were read here, or that a peer sent to fill a hole.
    pub fn take_entries(&mut self, entries: Slice<'_>) -> Result<(), DecodeError> {
        let (mut input, mut ending) = (Decoder(entries.bytes), None);
        while !input.is_empty() {
            let (header, _) = Header::decode(input.bytes()?)?;
            ending = Some((header.term, header.time));
            if Incarnations::is_changed_by(&header.kind) {
                self.namings.insert(header.position, header.kind);
            }
        }
        if let Some(ending) = ending {
            self.endings.insert(entries.after.position, ending);
            self.recent.insert(entries.after.position, entries.to_stretch());
        }
        while let Some(oldest) = self.recent.first_entry().filter(|it| *it.key() < self.commit) {
            oldest.remove();
        }
        Ok(())
    }

    /// Whether the log had this tip, which must be above `commit`. `None` if it lies in a hole.
    pub fn holds(&self, tip: Tip) -> Option<bool> {
        if tip.position > self.last.position {
            return Some(false);
        }
        let (_, stretch) = self.recent.range(tip.position..).next()?;
        let found = Slice::of(stretch).split(tip.position).ok()?.0.after;
        (found.position == tip.position).then_some(found == tip)
    }

    /// Ends the log at `last`, the start of a hole whose last entry can never commit.
    pub fn end_at(&mut self, last: Tip) {
        let first_dropped = last.position.next();
        self.recent.split_off(&first_dropped);
        self.namings.split_off(&first_dropped);
        self.damaged.retain(|&position| position <= last.position);
        self.holes.clear();
        self.commit = self.commit.min(last.position);
        self.last = last;
    }

    /// The state at the end of the log, which must have no holes.
    pub fn summary(&self) -> Summary {
        let mut incarnations = self.base_incarnations.clone();
        self.namings.iter().for_each(|(&position, kind)| incarnations.record(position, kind));
        let (term, time) = self.endings[&self.last.position];
        Summary { tip: self.last, term, time, incarnations }
    }
}

/// The newest intact footer's summary, and a position in each later sealed segment.
fn newest_summary(catalog: &Catalog) -> Result<(Summary, Vec<Position>), LogError> {
    let mut damaged = Vec::new();
    for segment in (0..catalog.sealed_count()).rev().map(|number| catalog.sealed(number)) {
        if let Some(file) = open_if_present(&*catalog.disk, &segment.name())?
            && let Some(footer) = sealed::read_footer(&segment, &*file)?
        {
            return Ok((footer.summary, damaged));
        }
        reached("log-footer-damaged-at-start");
        damaged.push(segment.last);
    }
    Ok((Summary::default(), damaged))
}
