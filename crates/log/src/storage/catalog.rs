//! Which file holds each position, and reading from it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, LogId, Position, Tip};

use super::Floor;
use super::sealed::Summary;
use super::sealing::Ending;
use super::segment::{Layout, Segment, open_if_present};
use crate::incarnations::Incarnations;
use crate::{ClientId, LogError};

/// Of the open segment that stands in for lost files.
const LOST_SALT: u64 = 0;

/// Invariant: the segments, sealed then open, cover the positions above the floor without a gap.
/// A lost file keeps its place here, and reading it reports damage.
#[derive(Debug)]
pub struct Catalog {
    pub disk: Arc<dyn Disk>,
    pub floor: Option<Arc<Floor>>,
    /// The last position of each sealed segment: all that a long log costs in memory.
    sealed: Vec<Position>,
    pub open: VecDeque<Segment>,
    /// What the sealed segments have named, once that is known. Every footer must agree with it.
    named: Option<Incarnations>,
    /// The tip at which each open segment begins, and at which the sealed ones end.
    joints: BTreeMap<Position, Tip>,
}

impl Catalog {
    /// Takes segments in the order of their names. Also returns those that begin inside others.
    pub fn of(
        disk: Arc<dyn Disk>,
        floor: Option<Arc<Floor>>,
        segments: &[Segment],
    ) -> (Self, Vec<Segment>) {
        let (sealed, open): (Vec<_>, Vec<_>) =
            segments.iter().cloned().partition(Segment::is_sealed);
        let (named, joints) = Default::default();
        let mut catalog =
            Self { disk, floor, sealed: Vec::new(), open: VecDeque::new(), named, joints };
        let overlapped =
            sealed.into_iter().chain(open).filter_map(|it| catalog.place(it)).collect();
        (catalog, overlapped)
    }

    /// Adds the next segment in order of position, or gives it back if it overlaps.
    fn place(&mut self, segment: Segment) -> Option<Segment> {
        let end = self.sealed_end();
        if segment.after < end || self.open.back().is_some_and(|it| it.after == segment.after) {
            return Some(segment);
        }
        if segment.is_sealed() {
            self.sealed.extend((segment.after > end).then_some(segment.after));
            self.sealed.push(segment.last);
            return None;
        }
        if self.open.is_empty() && segment.after > end {
            self.open.push_back(Segment::open(end, LOST_SALT));
        }
        if let Some(previous) = self.open.back_mut() {
            previous.last = segment.after;
        }
        self.open.push_back(segment);
        None
    }

    /// The origin, if it has no floor.
    pub fn floor_tip(&self) -> Tip {
        self.floor.as_ref().map_or(Tip::ORIGIN, |floor| floor.tip())
    }

    /// Forgets the sealed segments up to a new floor, which is inside none.
    pub fn raise(&mut self, floor: Arc<Floor>) {
        self.sealed.retain(|&last| last > floor.tip().position);
        self.floor = Some(floor);
    }

    /// The answer to a read that asks only for a tip which no segment has.
    pub fn known_tip(&self, after: Position, last: Position) -> Option<Stretch> {
        let is_asked = |tip: &Tip| after >= last && tip.position == last;
        let tip = [Tip::ORIGIN, self.floor_tip()].into_iter().find(is_asked)?;
        Some(Stretch { before: tip, after: tip, ..Stretch::default() })
    }

    pub fn sealed_count(&self) -> usize {
        self.sealed.len()
    }

    pub fn sealed_end(&self) -> Position {
        self.sealed.last().copied().unwrap_or(self.floor_tip().position)
    }

    pub fn end(&self) -> Position {
        self.open.back().map_or(self.sealed_end(), |segment| segment.last)
    }

    pub fn sealed(&self, number: usize) -> Segment {
        let after = number.checked_sub(1).map_or(self.floor_tip().position, |it| self.sealed[it]);
        let last = self.sealed[number];
        let lineage = self.named.as_ref().map(|named| named.lineage(last));
        Segment { after, last, layout: Layout::Sealed { lineage } }
    }

    /// Whether every open segment that has a file is marked as this cluster's.
    pub fn is_all_marked(&self, cluster: ClusterId) -> bool {
        self.open.iter().all(|segment| segment.salt() == LOST_SALT || segment.is_marked(cluster))
    }

    /// Notes the tip at which an open segment begins.
    pub fn join_at(&mut self, tip: Tip) {
        self.joints.insert(tip.position, tip);
    }

    /// How a segment that another follows, or a sealed one, must end.
    pub fn ending(&self, segment: &Segment) -> Ending {
        match self.joints.get(&segment.last) {
            Some(&tip) => Ending::At(tip),
            None => Ending::Before(self.find(segment.last.next()).expect("the last has a joint")),
        }
    }

    /// The segment that holds `position`.
    pub fn find(&self, position: Position) -> Option<Segment> {
        if self.floor.as_ref().is_some_and(|floor| position <= floor.tip().position) {
            return None;
        }
        let number = self.sealed.partition_point(|&last| last < position);
        if number < self.sealed.len() {
            return Some(self.sealed(number));
        }
        self.open.iter().find(|segment| position <= segment.last).cloned()
    }

    /// Whether a segment that has a file begins right after `last`.
    pub fn is_continued(&self, last: Position) -> Result<bool, LogError> {
        let mut open = self.open.iter().filter(|it| it.after == last).cloned();
        let next = open.next().or_else(|| self.find(last.next()).filter(|it| it.after == last));
        let Some(next) = next else { return Ok(false) };
        Ok(open_if_present(&*self.disk, &next.name())?.is_some())
    }

    /// The oldest open segment now has a sealed copy. `named` may run past its end.
    pub fn seal_oldest(&mut self, named: Incarnations) {
        self.sealed.extend(self.open.pop_front().map(|segment| segment.last));
        self.joints = self.joints.split_off(&self.sealed_end());
        self.named = Some(named);
    }

    /// The sealed segments end as this says. That adds one if a refill has just made it.
    pub fn seal_to(&mut self, summary: &Summary) {
        let last = summary.tip.position;
        self.sealed.extend((last > self.sealed_end()).then_some(last));
        self.joints = BTreeMap::from([(last, summary.tip)]);
        self.named = Some(summary.incarnations.clone());
    }

    /// Forgets everything after `last`. Returns the files to remove, newest first.
    pub fn cut(&mut self, last: Position) -> Vec<String> {
        let mut doomed = Vec::new();
        while let Some(segment) = self.open.pop_back_if(|segment| segment.after >= last) {
            doomed.push(segment.name());
        }
        self.joints.split_off(&last.next());
        if let Some(segment) = self.open.back_mut() {
            segment.last = last;
        }
        assert_eq!(self.end(), last, "the log was cut among the sealed segments");
        doomed
    }

    /// Prepares to read the first entries of `after + 1..=last`, which must be on disk.
    pub fn job(
        &self,
        reader: Reader,
        after: Position,
        last: Position,
        max_bytes: usize,
    ) -> ReadJob {
        let segment = self.find(after.next().min(last));
        let segment = segment.unwrap_or_else(|| panic!("{after}..={last} is not on disk"));
        ReadJob { disk: self.disk.clone(), reader, segment, after, last, max_bytes }
    }

    /// Reads at once, on this thread.
    pub fn read(
        &self,
        after: Position,
        last: Position,
        max_bytes: usize,
    ) -> Result<Stretch, LogError> {
        if let Some(known) = self.known_tip(after, last) {
            return Ok(known);
        }
        let (wanted, floor) = (after.next().min(last), self.floor_tip().position);
        if wanted <= floor {
            return Err(LogError::Archived { floor, cause: "none is open".into() });
        }
        let past_end = LogError::PastEnd { requested: wanted, last: self.end() };
        self.find(wanted).ok_or(past_end)?.read(&*self.disk, after.min(last), last, max_bytes)
    }
}

/// Who is waiting for a read.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    Query {
        client: ClientId,
        ask: u64,
    },
    /// A follower that has fetched entries up to here, and wants the leader's hash for them.
    Voucher {
        peer: LogId,
        position: Position,
    },
    /// Projections that want parts of this entry.
    Parts(Position),
    Scrub,
}

#[derive(Debug)]
pub struct ReadJob {
    disk: Arc<dyn Disk>,
    reader: Reader,
    segment: Segment,
    after: Position,
    last: Position,
    max_bytes: usize,
}

#[derive(Debug)]
pub struct ReadDone {
    pub reader: Reader,
    pub result: Result<Stretch, LogError>,
}

impl ReadJob {
    pub fn run(self) -> ReadDone {
        let result = self.segment.read(&*self.disk, self.after, self.last, self.max_bytes);
        ReadDone { reader: self.reader, result }
    }
}
