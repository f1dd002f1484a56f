//! Every answered read is in the log exactly once, or in a stream that is still to be recovered.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::witness::{Epoch, Life};
use daybook_format::{Entry, LogId, Op, Position};
use daybook_witness::Stream;

use crate::witnesses::{GAP, key_of_gap, records_in};

#[derive(Default)]
pub struct Records {
    made: u64,
    logged: BTreeMap<u64, Position>,
    /// The answered reads that the log lacks, each with the stream that it relies on.
    owed: BTreeMap<u64, Epoch>,
    pub open: BTreeMap<Vec<u8>, Stream>,
    /// The lives whose disks the faults have taken away.
    pub lost: BTreeSet<Life>,
    /// The replicas for which a replaced process may still answer, with another ring.
    pub doubled: BTreeSet<LogId>,
    /// Streams of whose lives a majority was lost or doubled when their opening committed. The lost
    /// had left the minority while no open stream named them, and the opening puts them back in it.
    /// So a majority is then unreliable, which is past the promise. Only these streams may end in a
    /// gap, and only if no answer has relied on them.
    pub(super) born_lost: BTreeSet<Epoch>,
}

impl Records {
    pub fn make(&mut self) -> u64 {
        self.made += 1;
        self.made
    }

    pub(super) fn committed(&mut self, entry: &Entry<'_>) {
        let (position, mut gaps) = (entry.header.position, Vec::new());
        for write in entry.body.writes().filter(|write| !Stream::keys().contains(write.key)) {
            assert_eq!(write.op, Op::Insert, "entry {position} changed a batch of records");
            for record in records_in(write.value) {
                if record == GAP {
                    gaps.push(write.key);
                    continue;
                }
                let first = self.logged.insert(record, position);
                assert_eq!(first, None, "record {record} is in the log again at {position}");
                self.owed.remove(&record);
            }
        }
        let sealed = self.follow_streams(entry);
        for &epoch in sealed.iter().filter(|epoch| self.born_lost.contains(epoch)) {
            gaps.retain(|key| *key != key_of_gap(epoch));
        }
        assert!(gaps.is_empty(), "a minority of lost disks left a gap at {position}");
        if let Some((record, epoch)) = self.owed.iter().find(|(_, epoch)| sealed.contains(epoch)) {
            panic!("entry {position} sealed stream {epoch} without answered record {record}");
        }
    }

    /// Returns those that the entry seals.
    pub(super) fn follow_streams(&mut self, entry: &Entry<'_>) -> Vec<Epoch> {
        let (position, mut sealed) = (entry.header.position, Vec::new());
        for write in entry.body.writes().filter(|write| Stream::keys().contains(write.key)) {
            if write.op == Op::Delete {
                sealed.extend(self.open.remove(write.key).map(|stream| stream.epoch));
            } else {
                let stream = Stream::decode(position, write.value).expect("a stream decodes");
                let is_lost = |(log, life): &(LogId, Life)| {
                    self.lost.contains(life) || self.doubled.contains(log)
                };
                if stream.named().filter(is_lost).count() >= stream.majority() {
                    self.born_lost.insert(position);
                }
                let last = self.open.insert(write.key.to_vec(), stream);
                assert_eq!(last, None, "entry {position} changed an open stream");
            }
        }
        sealed
    }

    /// Returns whether it relied on witnesses.
    pub fn answered(&mut self, record: u64, stream: Option<Epoch>) -> bool {
        if self.logged.contains_key(&record) {
            return false;
        }
        let open = stream.filter(|&epoch| self.open.values().any(|it| it.epoch == epoch));
        let open = open.unwrap_or_else(|| panic!("record {record} was answered on no open stream"));
        self.born_lost.remove(&open);
        self.owed.insert(record, open);
        true
    }

    pub fn owed(&self) -> BTreeSet<u64> {
        self.owed.keys().copied().collect()
    }

    /// A reader who began when these were owed has passed its barrier, and reads this position.
    pub fn expect_shown(&self, owed: &BTreeSet<u64>, at: Position) {
        for record in owed {
            let is_shown = self.logged.get(record).is_some_and(|&logged| logged <= at);
            assert!(is_shown, "a barrier ended at {at} without answered record {record}");
        }
    }
}
