//! Turns batches of entries into versions in the tail.

use std::sync::Arc;

use daybook_format::{
    Batch, DecodeError, Entry, KeyHash, Label, Position, Space, Timestamp, Tip, Write, key, reads,
};

use super::segment::{Room, Segment, SegmentWriter};
use crate::layout::{Head, allows_timelines};
use crate::tally::Tally;
use crate::{Options, Result, StoreError, VersionRef};

/// How many versions wait for memory together.
const PREFETCH_VERSIONS: usize = 64;

/// A low guess, so that a batch's lists seldom have to grow.
const USUAL_VERSION_BYTES: usize = 96;

/// Offsets in a segment are 32 bits wide.
const MAX_SEGMENT_BYTES: usize = u32::MAX as usize;

/// The segments that one flush will write, which get no more entries.
#[derive(Clone)]
pub struct Sealed {
    pub segments: Vec<Arc<Segment>>,
    pub head: Head,
    /// Of every version in them, computed from the entries.
    pub tally: Tally,
}

pub struct Applier {
    head: Head,
    /// The segments not yet sealed, and their tally.
    segments: Vec<Arc<Segment>>,
    tally: Tally,
    /// Writes the last of `segments`.
    writer: Option<SegmentWriter>,
    /// Sealed segments, to be reused or freed once nothing else holds them.
    retired: Vec<Arc<Segment>>,
    /// Follows the load, because a hash table costs its whole size however little it holds.
    next_size: usize,
    max_size: usize,
    keeps_history: bool,
}

/// A batch that has been read to its end without error.
struct Decoded<'a> {
    head: Head,
    room: Room,
    stamps: Vec<(Timestamp, Label<'a>)>,
    versions: Vec<(KeyHash, VersionRef<'a>)>,
}

impl<'a> Decoded<'a> {
    fn new(batch: &'a Batch, head: Head) -> Result<Self> {
        let guess = (batch.len_bytes() / USUAL_VERSION_BYTES).min(4096);
        let (stamps, versions) = (Vec::with_capacity(guess / 2), Vec::with_capacity(guess));
        let mut decoded = Self { head, room: Room::default(), stamps, versions };
        for entry in batch.entries() {
            let position = decoded.head.tip.position.next();
            let bad = |cause| StoreError::BadEntry { position, cause };
            let Entry { header, body } = entry.and_then(Entry::decode).map_err(bad)?;
            if header.position != position {
                return Err(StoreError::OutOfOrder { expected: position, found: header.position });
            }
            body.writes().try_for_each(|write| decoded.add(position, write)).map_err(bad)?;
            decoded.stamps.push((header.time, body.label));
            decoded.room.data_bytes += body.label.actor.len() + body.label.reason.len();
            decoded.room.slots = decoded.versions.len().max(decoded.stamps.len());
            if decoded.room.size() > MAX_SEGMENT_BYTES {
                return Err(bad(DecodeError::Invalid("batch size")));
            }
            (decoded.head.tip.position, decoded.head.time) = (position, header.time);
        }
        Ok(decoded)
    }

    #[inline]
    fn add(&mut self, position: Position, write: Write<'a>) -> Result<(), DecodeError> {
        let Write { op, key, value } = write;
        match Space::of(key) {
            Some(Space::CLUSTER) if key == key::SCHEMA => self.head.schema_changed = position,
            Some(Space::CLUSTER) if key == key::HORIZON => {
                let horizon = key::horizon_from(value).ok_or(DecodeError::Invalid("horizon"))?;
                self.head.horizon = self.head.horizon.max(horizon.min(position));
            }
            Some(Space::CLUSTER) if key == key::VERSION => {
                self.head.allows_timelines = allows_timelines(value);
            }
            Some(Space::READ_LOG) if key == reads::FLOOR => {
                let floor = key::horizon_from(value).ok_or(DecodeError::Invalid("floor"))?;
                self.head.reads_floor = self.head.reads_floor.max(floor.min(position));
            }
            _ => {}
        }
        self.room.data_bytes += key.len() + value.len();
        self.versions.push((KeyHash::of(key), VersionRef { key, position, op, value }));
        Ok(())
    }
}

impl Applier {
    pub fn new(head: Head, options: &Options) -> Self {
        let (segments, retired, tally) = Default::default();
        Self {
            head,
            segments,
            retired,
            tally,
            writer: None,
            next_size: 0,
            max_size: (options.tail_bytes + options.borrowed_tail_bytes) / 2,
            keeps_history: options.keeps_history,
        }
    }

    /// Appends a batch. Returns the new head, and the new segment if it needed one.
    pub fn apply(&mut self, batch: &Batch, after: Tip) -> Result<(Head, Option<Arc<Segment>>)> {
        let decoded = Decoded::new(batch, self.head)?;
        if decoded.head.tip.position != after.position {
            let cause = DecodeError::Invalid("tip for the batch");
            return Err(StoreError::BadEntry { position: decoded.head.tip.position, cause });
        }
        if decoded.stamps.is_empty() {
            return Ok((self.head, None));
        }
        if let Some(full) = self.writer.take_if(|writer| !writer.has(decoded.room)) {
            self.next_size = 4 * full.segment.used().size();
        }
        let opened = self.writer.is_none().then(|| self.open_segment(decoded.room));
        let writer = self.writer.as_mut().expect("a segment is open");
        for &(time, label) in &decoded.stamps {
            writer.push_stamp(time, label);
        }
        for group in decoded.versions.chunks(PREFETCH_VERSIONS) {
            for &(hash, version) in group {
                writer.segment.prefetch_bucket(hash);
                self.tally += Tally::of(hash, version);
            }
            writer.segment.prefetch_keys(group.iter().map(|&(hash, _)| hash));
            group.iter().for_each(|&(hash, version)| writer.push_version(hash, version));
        }

        let horizon = if self.keeps_history { self.head.cut } else { decoded.head.horizon };
        self.head = Head { tip: after, horizon, ..decoded.head };
        Ok((self.head, opened))
    }

    fn open_segment(&mut self, room: Room) -> Arc<Segment> {
        let first = self.head.tip.position.next();
        let size = self.next_size.clamp(self.max_size / 256, self.max_size).max(room.size());
        let unused = self.retired.extract_if(.., |segment| Arc::strong_count(segment) == 1);
        let suitable: Vec<_> =
            unused.filter(|segment| (size..=4 * size).contains(&segment.size)).collect();
        let reused =
            suitable.into_iter().find_map(|old| SegmentWriter::reuse(first, Arc::into_inner(old)?));
        let roomy = (size + size / 4).min(self.max_size).max(size);
        let writer = self.writer.insert(reused.unwrap_or_else(|| SegmentWriter::new(first, roomy)));
        self.segments.push(writer.segment.clone());
        writer.segment.clone()
    }

    /// How many versions [`Self::seal`] would hand over.
    pub fn unsealed_versions(&self) -> u64 {
        self.tally.versions
    }

    /// Hands over everything applied since the last call, if there is anything.
    pub fn seal(&mut self) -> Option<Sealed> {
        self.writer = None;
        let segments = std::mem::take(&mut self.segments);
        let used: usize = segments.iter().map(|segment| segment.used().size()).sum();
        self.next_size = used + used / 4;
        self.retired.extend_from_slice(&segments);
        let tally = std::mem::take(&mut self.tally);
        (!segments.is_empty()).then_some(Sealed { segments, head: self.head, tally })
    }
}
