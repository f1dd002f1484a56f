//! What a run gives to a group, and what it asks of one.

use daybook_format::{Op, Space, SpeculativeRead};
use daybook_store::{Reader, Result, View};
use parking_lot::Mutex;

use super::Transaction;
use super::pending::Pending;
use crate::client::speculation::Speculation;
use crate::desk::{Loser, Permit, Proposed};

/// A transaction that reads or writes more would hold up a group, and takes a place of its own.
const MAX_SPECULATING_READS: usize = 128;
const MAX_SPECULATING_BYTES: usize = 256 << 10;

impl Transaction {
    pub(in crate::client) fn speculative(Permit { snapshot, rows, .. }: Permit) -> Self {
        Self {
            speculation: Some(Box::new(Mutex::new(Speculation::new(rows)))),
            ..Self::new(snapshot)
        }
    }

    /// Whether it is a run in the queue, which is thrown away if any statement fails.
    pub fn is_speculative(&self) -> bool {
        self.speculation.is_some()
    }

    /// Whether it has read a row that has not committed. If so, all that it gave is true only if
    /// it commits, and then of the position before its own.
    pub fn has_speculated(&self) -> bool {
        self.speculation.as_ref().is_some_and(|speculation| !speculation.lock().taken.is_empty())
    }

    pub(super) fn speculative_reads(&self) -> Vec<SpeculativeRead> {
        self.speculation
            .as_ref()
            .map_or_else(Vec::new, |speculation| speculation.lock().taken.clone())
    }

    pub(in crate::client) fn is_spoilt(&self) -> bool {
        self.speculation.as_ref().is_some_and(|speculation| speculation.lock().is_spoilt)
    }

    /// Its writes, for the next in its group. Only updates in `first` or a later space have images.
    pub(in crate::client) fn hand_on(&self, first: Space) -> Proposed {
        self.speculation.iter().for_each(|speculation| speculation.lock().close());
        let image = |key, own: &Pending| may_be_read(key, own, first).then(|| own.value.clone());
        self.writes.by_key.iter().map(|(key, own)| (key.clone(), image(key, own))).collect()
    }

    /// Whether it is brief enough to run speculatively.
    pub(in crate::client) fn is_small(&self) -> bool {
        self.reads.lock().count() <= MAX_SPECULATING_READS
            && self.writes.bytes <= MAX_SPECULATING_BYTES
            && !self.writes_cluster_keys()
    }

    /// What it has lost on by the view's tip, unless it has updated none of those rows.
    pub(in crate::client) fn as_loser(&self, view: &View, first: Space) -> Result<Option<Loser>> {
        let (since, floor) = (self.position(), view.tip().position);
        if !(view.horizon()..=floor).contains(&since) {
            return Ok(None);
        }
        let mut loser = Loser { floor, rows: Vec::new() };
        let (speculative, reads) = (self.speculative_reads(), self.reads.lock());
        let mut written: Vec<_> = speculative.iter().map(|read| (&read.key[..], since)).collect();
        for key in reads.valued_keys() {
            written.extend(view.written_since(since, key)?.map(|position| (key, position)));
        }
        for (key, position) in written {
            let own = self.writes.by_key.get(key);
            if own.is_some_and(|own| may_be_read(key, own, first)) && !reads.scanned(key) {
                loser.rows.push((key.to_vec(), position));
            }
        }
        Ok(Some(loser).filter(|loser| !loser.rows.is_empty()))
    }
}

fn may_be_read(key: &[u8], write: &Pending, first: Space) -> bool {
    write.op == Op::Update && Space::of(key) >= Some(first)
}
