//! Which file holds each position, and reading from it.

use std::collections::VecDeque;
use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::Position;
use daybook_format::protocol::Stretch;

use super::segment::Segment;
use crate::{ClientId, LogError};

/// Invariant: the segments, sealed then open, cover the positions from 1 without a gap.
/// A lost file keeps its place here, and reading it reports damage.
#[derive(Debug)]
pub struct Catalog {
    pub disk: Arc<dyn Disk>,
    /// The last position of each sealed segment: all that a long log costs in memory.
    sealed: Vec<Position>,
    pub open: VecDeque<Segment>,
}

impl Catalog {
    /// Lists a folder. Also returns the segments that sealed ones have replaced.
    pub fn list(disk: Arc<dyn Disk>) -> Result<(Self, Vec<String>), LogError> {
        let names = disk.list().map_err(LogError::io("list", "the data folder"))?;
        let (sealed, open): (Vec<_>, Vec<_>) =
            names.iter().filter_map(|name| Segment::from_name(name)).partition(Segment::is_sealed);
        let mut catalog = Self { disk, sealed: Vec::new(), open: VecDeque::new() };
        let mut replaced = Vec::new();
        for segment in sealed.into_iter().chain(open) {
            replaced.extend(catalog.place(segment).as_ref().map(Segment::name));
        }
        Ok((catalog, replaced))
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
            self.open.push_back(Segment::open(end, 0));
        }
        if let Some(previous) = self.open.back_mut() {
            previous.last = segment.after;
        }
        self.open.push_back(segment);
        None
    }

    pub fn sealed_count(&self) -> usize {
        self.sealed.len()
    }

    pub fn sealed_end(&self) -> Position {
        self.sealed.last().copied().unwrap_or_default()
    }

    pub fn end(&self) -> Position {
        self.open.back().map_or(self.sealed_end(), |segment| segment.last)
    }

    pub fn sealed(&self, number: usize) -> Segment {
        let after = number.checked_sub(1).map_or(Position::ORIGIN, |it| self.sealed[it]);
        Segment::sealed(after, self.sealed[number])
    }

    /// The segment that holds `position`.
    pub fn find(&self, position: Position) -> Option<Segment> {
        let number = self.sealed.partition_point(|&last| last < position);
        if number < self.sealed.len() {
            return Some(self.sealed(number));
        }
        self.open.iter().find(|segment| position <= segment.last).cloned()
    }

    /// The oldest open segment now has a sealed copy.
    pub fn seal_oldest(&mut self) {
        self.sealed.extend(self.open.pop_front().map(|segment| segment.last));
    }

    /// A refill has made the next sealed segment.
    pub fn add_sealed(&mut self, last: Position) {
        self.sealed.push(last);
    }

    /// Forgets everything after `last`. Returns the files to remove, newest first.
    pub fn cut(&mut self, last: Position) -> Vec<String> {
        let mut doomed = Vec::new();
        while let Some(segment) = self.open.pop_back_if(|segment| segment.after >= last) {
            doomed.push(segment.name());
        }
        while self.sealed_end() > last {
            doomed.push(self.sealed(self.sealed.len() - 1).name());
            self.sealed.pop();
        }
        if let Some(segment) = self.open.back_mut() {
            segment.last = last;
        }
        assert_eq!(self.end(), last, "the log was cut inside a sealed segment");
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
        if last == Position::ORIGIN {
            return Ok(Stretch::default());
        }
        let wanted = after.next().min(last);
        let past_end = LogError::PastEnd { requested: wanted, last: self.end() };
        self.find(wanted).ok_or(past_end)?.read(&*self.disk, after.min(last), last, max_bytes)
    }
}

/// Who is waiting for a read.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    Query { client: ClientId, ask: u64 },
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
