//! What a folder holds, found by reading the newest footer and the open segments.
//!
//! A bad frame followed by one written after a later sync is damage, and leaves a [`Hole`].
//! With nothing of that kind after it, it is a torn write, and the log ends there. Scanning
//! changes nothing on disk.
//!
//! Hashes join the frames, and names do not. A frame's commit point is a claim about the chain
//! that leads to that frame, so it says nothing of what lies before a hole until that is filled.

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
use super::sealed::Summary;
use super::segment::Segment;
use super::survey::Survey;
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
    /// How far the frames between it and the next hole say that their log has committed.
    pub commit: Position,
}

#[derive(Debug)]
pub struct Scan {
    pub catalog: Catalog,
    /// As [`Survey::rejected`].
    pub rejected: Vec<Segment>,
    /// As [`Survey::overlapped`].
    pub overlapped: Vec<Segment>,
    /// Whether the newest open segment has intact frames that are no part of the log.
    pub has_strays: bool,
    /// Whether a write follows the end of the log, which was either torn or damaged afterwards.
    pub has_bad_end: bool,
    pub cluster: Option<ClusterId>,
    pub vote: Vote,
    /// As [`vote::Ballot::is_founder`].
    pub is_founder: bool,
    pub last: Tip,
    /// Known to be committed. Invariant: no hole begins before it.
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
    /// `expected` is the cluster that the folder must belong to, if the caller knows.
    pub fn of(
        disk: Arc<dyn Disk>,
        expected: Option<ClusterId>,
        sizes: &Sizes,
    ) -> Result<Self, LogError> {
        let ballot = vote::load(&*disk)?;
        let found = ballot.map(|ballot| ballot.cluster);
        if let Some((found, expected)) = found.zip(expected).filter(|(a, b)| a != b) {
            return Err(LogError::WrongCluster { found, expected });
        }
        let cluster = expected.or(found);
        let Survey { catalog, base, is_footer_damaged, rejected, overlapped } =
            Survey::of(disk, cluster, ballot.is_some_and(|ballot| ballot.is_all_marked))?;
        let vote = ballot.map(|ballot| ballot.vote).unwrap_or_default();
        let mut scan = Self {
            commit: base.tip.position,
            catalog,
            rejected,
            overlapped,
            has_strays: false,
            has_bad_end: false,
            cluster,
            vote: vote.max(Vote { term: base.term, choice: None }),
            is_founder: ballot.is_some_and(|ballot| ballot.is_founder),
            last: base.tip,
            holes: VecDeque::new(),
            damaged: Vec::from_iter(is_footer_damaged.then_some(base.tip.position)),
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
        // With no vote, no genesis and no mark, nothing says that these are this cluster's.
        let is_unmarked = cluster.is_some_and(|id| !scan.catalog.is_all_marked(id));
        if ballot.is_none() && is_unmarked && !scan.is_founded() {
            return Err(LogError::ForeignLog);
        }
        scan.check_cluster()?;
        Ok(scan)
    }

    /// Takes in a segment's frames up to `limit`, where the next segment takes over.
    fn read_open(
        &mut self,
        segment: &mut Segment,
        limit: Position,
        sizes: &Sizes,
    ) -> Result<(), LogError> {
        let (name, bytes) = (segment.name(), segment.read_whole(&*self.catalog.disk)?);
        let mut written = None;
        self.has_strays = false;
        for frame in frame::find_all(&bytes, segment.salt(), 0) {
            if ![frame::FIRST_VERSION, frame::PACKED_VERSION].contains(&frame.version) {
                return Err(LogError::UnknownVersion { file: name, version: frame.version });
            }
            let end = segment.used_bytes();
            if frame.offset > end && frame.stamp.synced_bytes <= end {
                reached("log-torn-write");
                self.has_strays = true;
                continue;
            }
            if self.take_frame(&frame, limit).is_none() {
                self.has_strays = true;
                break;
            }
            let entries = frame.entries.before..frame.entries.after;
            segment.add_frame(entries, frame.offset..frame.end(), sizes.block_bytes);
            written = Some(frame.stamp.synced_bytes..frame.end());
        }
        if let Some(written) = written {
            self.last_write = Some((name, written));
            self.has_bad_end = false;
        }
        let rest = bytes.get(segment.used_bytes() as usize..).unwrap_or_default();
        self.has_bad_end |= frame::has_remains(rest, segment.salt(), self.last);
        Ok(())
    }

    /// Returns `None` if the frame does not continue the log.
    fn take_frame(&mut self, frame: &Frame<'_>, limit: Position) -> Option<()> {
        let bytes = &frame.plain(false)?;
        let entries = Slice { bytes, ..frame.entries }.split(limit).ok()?.0;
        let before = entries.before;
        if before.position > limit || (before.position <= self.last.position && before != self.last)
        {
            return None;
        }
        self.take_entries(entries).ok()?;
        if before != self.last {
            reached("log-hole-at-start");
            let (term, commit) = (frame.stamp.term, Position::ORIGIN);
            self.holes.push_back(Hole { before: self.last, last: before, term, commit });
            self.damaged.extend([self.last.position.next(), before.position]);
        }
        // The next segment may have cut this frame short, and go on with other entries.
        let stamped = frame.stamp.commit.min(entries.after.position);
        let commit = self.holes.back_mut().map_or(&mut self.commit, |hole| &mut hole.commit);
        *commit = stamped.max(*commit);
        self.vote = self.vote.max(Vote { term: frame.stamp.term, choice: None });
        self.last = entries.after;
        Some(())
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
        let starts = self.catalog.open.iter().map(|segment| segment.after);
        let span = entries.before.position..=entries.after.position;
        for start in starts.filter(|start| span.contains(start)).collect::<Vec<_>>() {
            self.catalog.join_at(entries.split(start)?.0.after);
        }
        if let Some(ending) = ending {
            self.endings.insert(entries.after.position, ending);
            // A hole may be as long as the log. These will be committed if it is filled, and go if not.
            let last = entries.after.position;
            if self.holes.front().is_none_or(|it| last >= it.commit.min(it.last.position)) {
                self.recent.insert(last, entries.to_stretch());
            }
        }
        self.forget_committed();
        Ok(())
    }

    fn forget_committed(&mut self) {
        while let Some(oldest) = self.recent.first_entry().filter(|it| *it.key() < self.commit) {
            oldest.remove();
        }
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
        self.last = last;
    }

    /// The first hole has been filled with entries that join both of its sides.
    pub fn close_hole(&mut self) {
        let hole = self.holes.pop_front().expect("there is a hole");
        self.commit = self.commit.max(hole.commit);
        self.forget_committed();
    }

    /// The commit point, if every hole can be filled.
    pub fn claimed_commit(&self) -> Position {
        self.holes.iter().map(|hole| hole.commit).fold(self.commit, Position::max)
    }

    fn incarnations(&self) -> Incarnations {
        let mut incarnations = self.base_incarnations.clone();
        self.namings.iter().for_each(|(&position, kind)| incarnations.record(position, kind));
        incarnations
    }

    /// The end of the part that has no hole.
    fn joined(&self) -> Position {
        self.holes.front().map_or(self.last, |hole| hole.before).position
    }

    /// The position of this cluster's genesis, if that part has it.
    fn founded_at(&self) -> Option<Position> {
        self.incarnations().founded_at(self.cluster?).filter(|&at| at <= self.joined())
    }

    pub fn is_founded(&self) -> bool {
        self.founded_at().is_some()
    }

    /// Refuses a log that is, or may be, another cluster's. A stray file beside a log that is
    /// plainly this one's is only left out.
    pub fn check_cluster(&self) -> Result<(), LogError> {
        let Some(cluster) = self.cluster else { return Ok(()) };
        let has_foreign_segment = self.rejected.iter().any(|segment| !segment.is_sealed());
        let is_own_but_covered =
            |it: &Segment| it.after < self.catalog.sealed_end() && it.is_marked(cluster);
        let is_foreign = match self.founded_at() {
            Some(genesis) => has_foreign_segment && genesis == self.last.position,
            // Only a refill may lack the genesis. It writes no open segment before it gets there.
            None => {
                has_foreign_segment
                    || self.joined() > self.catalog.sealed_end()
                    || self.overlapped.iter().any(is_own_but_covered)
            }
        };
        if is_foreign { Err(LogError::ForeignLog) } else { Ok(()) }
    }

    /// The first sign in the folder that the log had entries which cannot be read.
    pub fn loss(&self) -> Option<LogError> {
        let position = self.joined().next();
        let mut left_out = self.rejected.iter().chain(&self.overlapped);
        let segment = left_out.rfind(|it| it.last >= position).cloned();
        segment.or_else(|| self.catalog.find(position)).map(|segment| segment.damaged(position))
    }

    /// For a log that is known to have gone further.
    pub fn lost_end(&self) -> LogError {
        let file = self.catalog.open.back().map(Segment::name);
        let file = file.unwrap_or("an open segment that is missing".into());
        LogError::Damaged { position: self.last.position.next(), file }
    }

    /// The state at the end of the log, which must have no holes.
    pub fn summary(&self) -> Summary {
        let (term, time) = self.endings[&self.last.position];
        Summary { tip: self.last, term, time, incarnations: self.incarnations() }
    }
}

#[cfg(test)]
mod tests {
    use daybook_disk::SimDisk;
    use daybook_format::{BatchBuilder, Body};

    use super::*;

    fn entry_after(before: Tip) -> Stretch {
        let (position, term, time) = (before.position.next(), Term(1), Timestamp(0));
        let kind = Kind::Transaction { link: Position::ORIGIN, sequence: 0 };
        let (mut entry, mut batch) = (Vec::new(), BatchBuilder::default());
        Header { position, term, time, kind }.encode(&mut entry);
        entry.extend(Body::EMPTY);
        batch.push(&entry);
        Stretch { before, entries: batch.finish(), after: before.extend(&entry) }
    }

    #[test]
    fn only_the_uncommitted_end_of_a_filled_hole_is_kept_in_memory() {
        let next = |it: &Stretch| Some(entry_after(it.after));
        let log: Vec<_> =
            std::iter::successors(Some(entry_after(Tip::ORIGIN)), next).take(100).collect();
        let mut scan = Scan::of(Arc::new(SimDisk::new(0)), None, &Sizes::tiny()).unwrap();
        log[..10].iter().for_each(|it| scan.take_entries(Slice::of(it)).unwrap());
        let (before, last, commit) = (log[9].after, log[99].after, Position::new(98));
        scan.holes.push_back(Hole { before, last, term: Term(1), commit });
        log[10..].iter().for_each(|it| scan.take_entries(Slice::of(it)).unwrap());
        assert_eq!(scan.recent.len(), 10 + 3);
        scan.close_hole();
        assert!(scan.recent.values().eq(&log[97..]));
    }
}
