//! Every answered read or refusal has its record in the log, or in a stream that is still to be
//! recovered. A `synced` role's is in the log in the end, unless a disk was lost and a gap says so.

use std::collections::{BTreeMap, BTreeSet};

use daybook_evidence::read_log::{Kind, Scratch, Stored, keys_before};
use daybook_format::witness::Epoch;
use daybook_format::{Actor, Entry, Position, Time, Timestamp, reads};
use daybook_witness::Stream;

use super::Wait;
use super::gaps::Gaps;
use crate::sql::name_of;
use crate::sql::step::Role;

#[derive(Default)]
pub struct Reads {
    is_clerk_synced: bool,
    /// The position in each record.
    logged: BTreeMap<Series, Vec<Option<Position>>>,
    answered: BTreeMap<Series, usize>,
    owed: Vec<Owed>,
    /// The keys of the batches and pieces so far.
    batches: BTreeSet<Vec<u8>>,
    /// The first entry that let any leave the stores.
    pub first_left: Option<Position>,
    /// With their projections.
    open_streams: BTreeMap<Epoch, String>,
    /// The last request whose read a barrier must show.
    pub last_reader: Option<usize>,
    pub gaps: Gaps,
    lost_disks: Vec<LostDisk>,
    /// When a projection's write to a file of records was lost or misdirected.
    pub spoiled_writes: BTreeSet<(usize, Time)>,
}

/// It is kept for an answer that had left before it, and that a slow client has yet to read.
struct LostDisk {
    projection: String,
    when: Time,
    /// It needs no gap, or has had one.
    is_excused: bool,
}

/// The answers of one kind that one projection has given to one request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Series {
    request: usize,
    projection: String,
    kind: &'static str,
}

#[derive(Debug)]
struct Owed {
    series: Series,
    /// How many records the series needs, with this one.
    count: usize,
    /// The position that the record must name, if that is known.
    at: Option<Position>,
    keeper: Keeper,
    /// Such a write came while its client waited, and so may have been this record's.
    may_be_unwritten: bool,
}

/// Where a record may be until it commits.
#[derive(Debug, PartialEq, Eq)]
enum Keeper {
    Streams(BTreeSet<Epoch>),
    Disk,
    /// A later gap may take its place.
    LostDisk,
}

impl Reads {
    pub fn new(is_clerk_synced: bool) -> Self {
        Self { is_clerk_synced, ..Self::default() }
    }

    pub fn committed<'a>(
        &mut self,
        entry: &Entry<'_>,
        open: impl Iterator<Item = &'a Stream>,
        has_lost_stream: bool,
    ) {
        let (batches, mut scratch) = (keys_before(Timestamp(i64::MAX)), Scratch::default());
        for write in entry.body.writes().filter(|write| batches.contains(write.key)) {
            let is_new = !reads::may_leave(write.key) || self.batches.insert(write.key.to_vec());
            assert!(is_new, "entry {} repeats a batch of records", entry.header.position);
            let batch = Stored::new(write.key, write.value).expect("a batch decodes");
            let mut records = batch.unpack(&mut scratch).expect("a batch unpacks");
            while let Some((_, record)) = records.next().expect("a record decodes") {
                let (projection, kind) = (batch.projection.to_owned(), record.kind.name());
                if matches!(record.kind, Kind::Gap | Kind::GapInLogins) {
                    self.gaps.check(&projection, record.statement, has_lost_stream);
                }
                if record.kind == Kind::Gap {
                    self.excuse(&projection, |_| true);
                    let lost = self.lost_disks.iter_mut().filter(|it| it.projection == projection);
                    lost.for_each(|disk| disk.is_excused = true);
                } else if let Ok(request) = Actor::decode(record.actor).person.parse() {
                    let series = Series { request, projection, kind };
                    self.logged.entry(series).or_default().push(record.position);
                }
            }
        }
        if entry.body.writes().any(|write| write.key == reads::FLOOR) {
            self.first_left.get_or_insert(entry.header.position);
        }
        self.open_streams = open.map(|it| (it.epoch, it.opening.projection.clone())).collect();
        self.check();
    }

    pub fn answered(
        &mut self,
        (request, role): (usize, Role),
        Wait { projection, began, .. }: Wait,
        kind: Kind,
        at: Option<Position>,
    ) {
        let series = Series { request, projection: name_of(projection), kind: kind.name() };
        let count = self.answered.entry(series.clone()).or_default();
        *count += 1;
        let streams = self.open_streams.iter().filter(|it| *it.1 == series.projection);
        let is_since = |it: &&LostDisk| it.projection == series.projection && it.when >= began;
        let lost = self.lost_disks.iter().filter(is_since).map(|it| it.is_excused).max();
        let keeper = match role {
            Role::Clerk if self.is_clerk_synced && lost.is_some() => Keeper::LostDisk,
            Role::Clerk if self.is_clerk_synced => Keeper::Disk,
            _ => Keeper::Streams(streams.map(|it| *it.0).collect()),
        };
        if kind == Kind::Read && matches!(keeper, Keeper::Streams(_)) {
            self.last_reader = Some(request);
        }
        let may_be_unwritten =
            self.spoiled_writes.iter().any(|&(of, when)| of == projection && when >= began);
        if keeper == Keeper::LostDisk && (lost == Some(true) || may_be_unwritten) {
            return self.logged.entry(series).or_default().push(None);
        }
        self.owed.push(Owed { series, count: *count, at, keeper, may_be_unwritten });
        self.check();
    }

    /// What this projection has kept so far may never be read again. A copy of its own folder that
    /// is only seconds old passes for that, and so leaves no gap. Nor need a lost write.
    pub fn lose_disk(&mut self, projection: usize, when: Time, may_pass_unnoticed: bool) {
        let name = name_of(projection);
        self.lost_disks.push(LostDisk {
            projection: name.clone(),
            when,
            is_excused: may_pass_unnoticed,
        });
        let is_lost = |it: &&mut Owed| it.keeper == Keeper::Disk && it.series.projection == name;
        self.owed.iter_mut().filter(is_lost).for_each(|owed| owed.keeper = Keeper::LostDisk);
        self.excuse(&name, |owed| may_pass_unnoticed || owed.may_be_unwritten);
    }

    /// The records of this projection's lost disks count as logged, so that later ones still can be.
    fn excuse(&mut self, projection: &str, is_meant: impl Fn(&Owed) -> bool) {
        let is_lost = |it: &mut Owed| {
            it.keeper == Keeper::LostDisk && it.series.projection == projection && is_meant(it)
        };
        for Owed { series, .. } in self.owed.extract_if(.., is_lost) {
            self.logged.entry(series).or_default().push(None);
        }
    }

    pub fn first_owed(&self) -> Option<String> {
        self.owed.first().map(|owed| format!("{owed:?}"))
    }

    fn check(&mut self) {
        self.owed.retain(|owed @ Owed { series, count, at, keeper, .. }| {
            let logged = self.logged.get(series).map_or(&[][..], Vec::as_slice);
            let is_logged = logged.len() >= *count && (at.is_none() || logged.contains(at));
            if let (Keeper::Streams(streams), false) = (keeper, is_logged) {
                let is_kept = streams.iter().any(|epoch| self.open_streams.contains_key(epoch));
                assert!(is_kept, "an answer has no record: {owed:?} is not among {logged:?}");
            }
            !is_logged
        });
    }
}
