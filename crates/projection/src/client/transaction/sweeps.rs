//! Moving a run to a later snapshot, by working out again only the rows that have changed.
//!
//! A *sweep* is a statement that goes through the rows of one table, its *driver*, one by one. To
//! mend a run, its sweeps are run twice on the changed rows alone, each time in a blank transaction:
//! on the old snapshot, to learn what they wrote for those rows, and on the new. The second's writes
//! then take the place of the first's.
//!
//! That gives what a whole new run would if those rows' work and all the rest are independent:
//! neither reads or writes a key that the other writes. [`Transaction::splice`] tests that on the keys
//! themselves, so it needs to know nothing of constraints or cascades. Every write counts, and not
//! only those that are left at the end: a row that came and went was there for the statements between.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::{KeyRange, Op, Space};
use daybook_store::{Reader, Result, View};

use super::Transaction;
use super::pending::Writes;
use crate::client::read_set::{ReadKind, ReadSet, Role};

#[derive(Clone, Debug, Default)]
pub(super) struct Sweeps {
    /// Those that can be mended, in order.
    standing: Vec<Sweep>,
    /// Counts the forgotten ones too.
    begun: usize,
}

#[derive(Clone, Debug)]
struct Sweep {
    statement: u64,
    /// How many had begun before it.
    ordinal: usize,
    rows: Space,
    /// That space, and those of the driver's indexes.
    picked: Box<[Space]>,
}

impl Transaction {
    /// Until [`Transaction::end_picking`], reads of these spaces are how `statement` finds its rows.
    pub fn begin_sweep(
        &mut self,
        statement: u64,
        rows: Space,
        indexes: impl Iterator<Item = Space>,
    ) {
        let sweeps = self.sweeps.get_or_insert_default();
        let picked: Box<[Space]> = indexes.chain([rows]).collect();
        sweeps.standing.push(Sweep {
            statement,
            ordinal: sweeps.begun,
            rows,
            picked: picked.clone(),
        });
        sweeps.begun += 1;
        self.reads.get_mut().begin_picking(picked);
    }

    /// The statements that mending must run.
    pub fn sweeps(&self) -> impl Iterator<Item = u64> {
        self.standing_sweeps().iter().map(|sweep| sweep.statement)
    }

    fn standing_sweeps(&self) -> &[Sweep] {
        self.sweeps.as_ref().map_or(&[], |sweeps| &sweeps.standing)
    }

    pub(super) fn has_sweeps(&self) -> bool {
        !self.standing_sweeps().is_empty()
    }

    pub(super) fn sweeps_begun(&self) -> usize {
        self.sweeps.as_ref().map_or(0, |sweeps| sweeps.begun)
    }

    /// Their reads become like any others.
    pub(super) fn forget_sweeps(&mut self) {
        if let Some(sweeps) = self.sweeps.as_mut().filter(|sweeps| !sweeps.standing.is_empty()) {
            sweeps.standing.clear();
            self.reads.get_mut().forget_roles();
        }
    }

    /// The same for those that a savepoint has undone. The others stand, unless their picks cannot be
    /// told apart.
    pub(super) fn forget_sweeps_from(&mut self, ordinal: usize) {
        let all = self.standing_sweeps();
        let (kept, undone) = all.split_at(all.partition_point(|sweep| sweep.ordinal < ordinal));
        if undone.is_empty() {
            return;
        }
        let picked = |sweeps: &[Sweep]| -> BTreeSet<Space> {
            sweeps.iter().flat_map(|sweep| sweep.picked.iter().copied()).collect()
        };
        let (count, undone) = (kept.len(), picked(undone));
        if kept.is_empty() || !picked(kept).is_disjoint(&undone) {
            return self.forget_sweeps();
        }
        self.sweeps.iter_mut().for_each(|sweeps| sweeps.standing.truncate(count));
        self.reads.get_mut().forget_picks(&undone);
    }

    pub(in crate::client) fn is_mendable(&self) -> bool {
        self.has_sweeps() && !self.is_speculative() && !self.writes_cluster_keys()
    }

    /// The keys, of rows and of indexes, that its sweeps would find otherwise at the view's tip.
    /// `None` if it cannot be moved there, or once `must_stop` says so.
    pub fn changed_picks(
        &mut self,
        view: &View,
        must_stop: &mut dyn FnMut() -> bool,
    ) -> Result<Option<Vec<Vec<u8>>>> {
        let since = self.position();
        if !(view.horizon().max(view.schema_changed())..=view.tip().position).contains(&since) {
            return Ok(None);
        }
        self.reads.get_mut().changed_picks((view, since), must_stop)
    }

    /// Moves to the snapshot of `new`. `old` and `new` have each run the sweeps on `rows` alone, which
    /// has every row behind [`Transaction::changed_picks`]. After `false` it must never be proposed.
    pub fn splice(
        &mut self,
        rows: &BTreeSet<Vec<u8>>,
        [old, new]: [&Self; 2],
        must_stop: &mut dyn FnMut() -> bool,
    ) -> Result<bool> {
        if ![self, old, new].iter().all(|run| run.writes.superseded.is_complete()) {
            return Ok(false);
        }
        for (key, undone) in &old.writes.by_key {
            let own = self.writes.replace(key.clone(), None);
            if own.is_none_or(|own| (own.op, &own.value) != (undone.op, &undone.value)) {
                return Ok(false);
            }
        }
        for key in old.ever_written() {
            if self.writes.superseded.take(key).as_ref() != old.writes.superseded.by_key.get(key) {
                return Ok(false);
            }
        }
        self.reads.get_mut().void(&old.reads.lock());

        let span = (new.snapshot.view(), self.position());
        let must_hold = |role| matches!(role, Role::Earlier | Role::Later);
        if !self.is_independent_of(rows, [old, new])
            || self.reads.get_mut().written_since(span, must_hold, must_stop)?
        {
            return Ok(false);
        }
        for (key, write) in &new.writes.by_key {
            self.writes.replace(key.clone(), Some(write.clone()));
        }
        for (key, &trace) in &new.writes.superseded.by_key {
            self.writes.superseded.put(key, trace);
        }
        let reads = self.reads.get_mut();
        reads.absorb(&new.reads.lock());
        reads.begin_picking(
            BTreeSet::from_iter(rows.iter().flat_map(|it| Space::of(it))).into_iter().collect(),
        );
        rows.iter().for_each(|row| reads.add_key(row, ReadKind::Whole));
        reads.end_picking();
        (self.snapshot, self.horizon) = (new.snapshot.clone(), self.horizon.max(new.horizon));
        Ok(true)
    }

    /// Call once it has none of the writes that were made for `rows`.
    fn is_independent_of(&self, rows: &BTreeSet<Vec<u8>>, parts: [&Self; 2]) -> bool {
        let swept: BTreeSet<_> = self.standing_sweeps().iter().map(|sweep| sweep.rows).collect();
        let is_anothers_row = |key: &Vec<u8>| {
            Space::of(key).is_some_and(|space| swept.contains(&space)) && !rows.contains(key)
        };
        let Writes { by_key, superseded, .. } = &self.writes;
        let is_written = |key| by_key.contains_key(key) || superseded.by_key.contains_key(key);
        !rows.iter().any(is_written)
            && parts.iter().all(|part| {
                !(part.ever_written().any(|key| is_written(key) || is_anothers_row(key))
                    || self.could_see(part)
                    || part.could_see(self))
            })
    }

    /// Each key once.
    fn ever_written(&self) -> impl Iterator<Item = &Vec<u8>> {
        let Writes { by_key, superseded, .. } = &self.writes;
        by_key.keys().chain(superseded.by_key.keys().filter(|key| !by_key.contains_key(*key)))
    }

    /// Whether any of its later reads could tell if the writes of `other` had been made or not.
    fn could_see(&self, other: &Self) -> bool {
        let reads = self.reads.lock();
        sees(&reads, &other.writes.by_key, |write| write.op == Op::Update)
            || sees(&reads, &other.writes.superseded.by_key, |trace| !trace.was_absent)
    }
}

/// `stays` says whether a write leaves its key's row in place.
fn sees<W>(reads: &ReadSet, writes: &BTreeMap<Vec<u8>, W>, stays: impl Fn(&W) -> bool) -> bool {
    let sees_key = |(key, kind): (&[u8], _)| {
        writes.get(key).is_some_and(|write| kind != ReadKind::Live || !stays(write))
    };
    let sees_range =
        |KeyRange { start, end }| start < end && writes.range(start..end).next().is_some();
    reads.later_keys().any(sees_key) || reads.later_ranges().any(sees_range)
}
