//! Host functions and system tables reach the snapshot only through [`HostView`], which notes for
//! their transaction what they read.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_format::{KeyRange, Position, Space};
use daybook_lock::Mutex;
use daybook_projection::Transaction;
use daybook_query::Edition;
use daybook_store::Snapshot;
use daybook_value::Result;
use daybook_write::Drawn;

use crate::barrier::Barrier;

/// Those of one run of a transaction.
pub struct HostReads(Mutex<Notes>, Arc<Drawn>);

#[derive(Clone, Default)]
struct Notes {
    has_used_snapshot: bool,
    ranges: BTreeSet<KeyRange>,
    counters: BTreeSet<Space>,
}

impl HostReads {
    pub fn new(drawn: &Arc<Drawn>) -> Self {
        Self(Mutex::default(), Arc::clone(drawn))
    }

    pub fn has_used_snapshot(&self) -> bool {
        self.0.lock().has_used_snapshot
    }

    pub fn fork(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()), Arc::clone(&self.1))
    }

    /// Makes them reads of `txn`, but for any identity counter that is not to be checked.
    pub fn pass_to(&self, txn: &Transaction, is_checked: impl Fn(Space) -> bool) {
        let notes = self.0.lock();
        notes.ranges.iter().for_each(|range| txn.depend_on(range));
        for &counter in notes.counters.iter().filter(|&&counter| is_checked(counter)) {
            txn.depend_on_key(&daybook_write::counter_key(counter));
        }
    }
}

#[derive(Clone, Copy)]
pub struct HostView<'a> {
    snapshot: &'a Snapshot,
    /// `None` outside a transaction, and for the past.
    reads: Option<&'a HostReads>,
    pub(super) barrier: Option<&'a Barrier>,
}

impl<'a> HostView<'a> {
    pub fn new(
        snapshot: &'a Snapshot,
        reads: Option<&'a HostReads>,
        barrier: Option<&'a Barrier>,
    ) -> Self {
        Self { snapshot, reads, barrier }
    }

    /// For its position, its schema and its log. Whoever reads any key must say so too.
    pub(super) fn snapshot(self) -> &'a Snapshot {
        self.note(|notes| notes.has_used_snapshot = true);
        self.snapshot
    }

    /// The last entry that had been applied when the snapshot was taken. No answer may depend on it.
    pub(super) fn tip(self) -> Position {
        self.snapshot.view().tip().position
    }

    /// It needs no note: the entry that raises the version counts as a change of schema.
    pub(super) fn edition(self) -> Result<Edition> {
        Edition::in_force(self.snapshot)
    }

    pub(super) fn depend_on(self, range: KeyRange) {
        self.note(|notes| _ = notes.ranges.insert(range));
    }

    /// Returns [`Drawn::reserved`].
    pub(super) fn depend_on_counter(self, counter: Space) -> u64 {
        self.note(|notes| _ = notes.counters.insert(counter));
        self.reads.map_or(0, |reads| reads.1.reserved(counter))
    }

    fn note(self, change: impl FnOnce(&mut Notes)) {
        if let Some(reads) = self.reads {
            change(&mut reads.0.lock());
        }
    }
}
