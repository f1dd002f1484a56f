//! Every answered read has its record in the log, or in a stream that is still to be recovered.

use std::collections::{BTreeMap, BTreeSet};

use daybook_evidence::read_log::{Kind, Scratch, Stored, keys_before};
use daybook_format::witness::Epoch;
use daybook_format::{Actor, Entry, Position, Timestamp};
use daybook_witness::Stream;

use crate::sql::name_of;

/// A request, and a projection that it asked.
type Reader = (usize, String);

#[derive(Default)]
pub struct Reads {
    /// The positions in each one's records.
    logged: BTreeMap<Reader, Vec<Option<Position>>>,
    /// How many reads each has had answered.
    answered: BTreeMap<Reader, usize>,
    owed: Vec<Owed>,
    /// With their projections.
    open_streams: BTreeMap<Epoch, String>,
    pub last_reader: Option<usize>,
}

#[derive(Debug)]
struct Owed {
    reader: Reader,
    /// How many records it needs, with this one.
    count: usize,
    /// The position that the record must name, if that is known.
    at: Option<Position>,
    /// Those that may have it.
    streams: BTreeSet<Epoch>,
}

impl Reads {
    pub fn committed<'a>(&mut self, entry: &Entry<'_>, open: impl Iterator<Item = &'a Stream>) {
        let (batches, mut scratch) = (keys_before(Timestamp(i64::MAX)), Scratch::default());
        for write in entry.body.writes().filter(|write| batches.contains(write.key)) {
            let batch = Stored::new(write.key, write.value).expect("a batch decodes");
            let mut records = batch.unpack(&mut scratch).expect("a batch unpacks");
            while let Some((_, record)) = records.next().expect("a record decodes") {
                if record.kind.name() == Kind::Read.name()
                    && let Ok(request) = Actor::decode(record.actor).person.parse()
                {
                    self.logged
                        .entry((request, batch.projection.into()))
                        .or_default()
                        .push(record.position);
                }
            }
        }
        self.open_streams = open.map(|it| (it.epoch, it.opening.projection.clone())).collect();
        self.check();
    }

    pub fn answered(&mut self, request: usize, projection: usize, at: Option<Position>) {
        let reader = (request, name_of(projection));
        let count = self.answered.entry(reader.clone()).or_default();
        *count += 1;
        let streams =
            self.open_streams.iter().filter(|it| *it.1 == reader.1).map(|it| *it.0).collect();
        self.owed.push(Owed { reader, count: *count, at, streams });
        self.last_reader = Some(request);
        self.check();
    }

    pub fn are_all_logged(&self) -> bool {
        self.owed.is_empty()
    }

    fn check(&mut self) {
        self.owed.retain(|Owed { reader, count, at, streams }| {
            let logged = self.logged.get(reader).map_or(&[][..], Vec::as_slice);
            let is_logged = logged.len() >= *count && (at.is_none() || logged.contains(at));
            assert!(
                is_logged || streams.iter().any(|epoch| self.open_streams.contains_key(epoch)),
                "read {count} of request {reader:?}, at {at:?}, was answered and has no record among {logged:?}"
            );
            !is_logged
        });
    }
}
