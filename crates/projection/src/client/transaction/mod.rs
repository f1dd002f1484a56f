//! One run of a transaction: a snapshot, what was read from it, and the writes to propose.

mod claims;
mod portion;
mod put_back;
mod speculative;
mod sweeps;

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use daybook_format::probe::planted;
use daybook_format::{
    Body, KeyRange, Label, MAX_BODY_BYTES, Op, Position, Proposal, Reads, Rebase, Space, Step,
    Write,
};
use daybook_store::{Cursor, Reader, Result, Snapshot, Stamp, StoreError, Version, View, Watch};
use parking_lot::Mutex;

pub use self::portion::Portion;
use self::put_back::{Replaces, Turned};
use self::sweeps::Sweeps;
use super::overlay::{Overlay, OwnWrite};
use super::read_set::{ReadKind, ReadSet};
use super::speculation::Speculation;
use crate::{LastWrite, Lock, TooLarge, WriteError};

/// The most that a write takes in a body besides its key and value.
const WRITE_FRAME_BYTES: usize = 8;
/// Once its rebases take this much, with the old cells that they expect, its updates are plain.
const MAX_REBASE_BYTES: usize = 16 << 20;

/// Reads through [`Reader`] are recorded, and see the transaction's own writes, at
/// [`Position::UNCOMMITTED`]. `history` and `diff` show committed versions only.
///
/// In a speculative run, a key's row may be at [`Position::SPECULATIVE`]. Whoever needs more of
/// such a row than its value must ask for its stamp, which fails.
///
/// A write is not a read. Whoever calls `insert`, `update` or `delete` must have read something
/// that proves the key absent or present: the key itself, or the row that an index key is for.
#[derive(Debug)]
pub struct Transaction {
    snapshot: Snapshot,
    /// The newest that is known. It may have passed the snapshot.
    horizon: Position,
    reads: Mutex<ReadSet>,
    writes: Writes,
    /// Of every rebase that it has had.
    rebase_bytes: usize,
    speculation: Option<Box<Mutex<Speculation>>>,
    locks: Vec<Lock>,
    /// Rows that it does away with, though it writes none of their keys.
    left_behind: Vec<KeyRange>,
    /// Each old space that it has put a key back from, with the new one.
    successions: Vec<(Space, Space)>,
    sweeps: Option<Box<Sweeps>>,
    /// All that a statement is shown of one table, while it picks its rows.
    portion: Option<Box<Portion>>,
}

#[derive(Clone, Debug, Default)]
struct Writes {
    by_key: BTreeMap<Vec<u8>, Pending>,
    bytes: usize,
    /// Kept only while there is a savepoint.
    undo: Option<Undo>,
}

/// What each write replaced, oldest first.
#[derive(Clone, Debug, Default)]
struct Undo {
    replaced: Vec<(Vec<u8>, Option<Pending>)>,
    bytes: usize,
}

impl Writes {
    /// Gives a key its pending write, or none, and returns the one that it had.
    fn replace(&mut self, key: Vec<u8>, write: Option<Pending>) -> Option<Pending> {
        let key_bytes = key.len();
        self.bytes += write.as_ref().map_or(0, |write| size(key_bytes, write));
        let old = match write {
            Some(write) => self.by_key.insert(key, write),
            None => self.by_key.remove(&key),
        };
        self.bytes -= old.as_ref().map_or(0, |old| size(key_bytes, old));
        old
    }

    fn set(&mut self, key: Vec<u8>, write: Option<Pending>) {
        let kept = self.undo.is_some().then(|| key.clone());
        let old = self.replace(key, write);
        if let (Some(undo), Some(key)) = (&mut self.undo, kept) {
            undo.bytes += undo_size(&key, old.as_ref());
            undo.replaced.push((key, old));
        }
    }
}

#[derive(Clone, Debug)]
struct Pending {
    /// Relative to the snapshot, however many statements have touched the key.
    op: Op,
    value: Bytes,
    rebase: Option<Vec<Step>>,
    /// Only an insert has one.
    replaces: Option<Replaces>,
}

impl Pending {
    fn new(op: Op, value: impl Into<Bytes>) -> Self {
        Self { op, value: value.into(), rebase: None, replaces: None }
    }
}

/// A transaction's writes at one moment. It lasts until an earlier one is returned to, or all are
/// released.
#[derive(Clone, Debug)]
pub struct Savepoint {
    replaced: usize,
    left_behind: usize,
    successions: usize,
    sweeps_begun: usize,
}

impl Transaction {
    pub fn new(snapshot: Snapshot) -> Self {
        let (horizon, writes) = (snapshot.horizon(), Writes::default());
        Self {
            snapshot,
            horizon,
            reads: Mutex::default(),
            writes,
            rebase_bytes: 0,
            speculation: None,
            locks: Vec::new(),
            left_behind: Vec::new(),
            successions: Vec::new(),
            sweeps: None,
            portion: None,
        }
    }

    /// From now on, its reads of the past leave out or refuse what expires at `horizon`.
    pub fn raise_horizon(&mut self, horizon: Position) -> Result<()> {
        if horizon > self.horizon {
            let position = self.position();
            self.snapshot =
                self.snapshot.view().with_horizon(horizon.min(position))?.at(position)?;
            self.horizon = horizon;
        }
        Ok(())
    }

    /// Moves its snapshot to the files and the tail of `newest`. If the horizon has passed it and it
    /// `may_expire`, later reads are refused instead. Returns whether it has let go of its own.
    pub fn renew(&mut self, newest: &View, may_expire: bool) -> bool {
        let expired = || self.snapshot.expired(newest).filter(|_| may_expire);
        let Some(snapshot) = self.snapshot.renewed(newest).or_else(expired) else { return false };
        (self.horizon, self.snapshot) = (self.horizon.max(snapshot.horizon()), snapshot);
        true
    }

    fn check_retained(&self, requested: Position) -> Result<()> {
        if requested < self.horizon {
            return Err(StoreError::BeforeHorizon { requested, horizon: self.horizon });
        }
        Ok(())
    }

    /// Reads from this are not recorded. It is for the catalog, which every transaction
    /// depends on anyway.
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.by_key.is_empty()
    }

    pub fn writes_in(&self, space: Space) -> bool {
        let KeyRange { start, end } = space.range();
        self.writes.by_key.range(start..end).next().is_some()
    }

    /// Records a read of this range that was made through [`Transaction::snapshot`].
    pub fn depend_on(&self, range: &KeyRange) {
        match range.as_single() {
            Some(key) => self.depend_on_key(key),
            None => self.record(range, None),
        }
    }

    pub fn depend_on_key(&self, key: &[u8]) {
        self.reads.lock().add_key(key, ReadKind::Whole);
    }

    /// Notes a lock that must be held before the results so far may leave.
    pub fn lock(&mut self, lock: Lock) {
        self.locks.push(lock);
    }

    /// Notes that its commit does away with these rows, so that it waits for whoever has locked any.
    pub fn leave_behind(&mut self, rows: KeyRange) {
        if !planted("sql-truncate-passes-lock") {
            self.left_behind.push(rows);
        }
    }

    pub(super) fn leaves_rows_behind(&self) -> bool {
        !self.left_behind.is_empty()
    }

    pub fn lock_count(&self) -> usize {
        self.locks.len()
    }

    /// No longer asks for any but its first `count` locks.
    pub fn keep_locks(&mut self, count: usize) {
        self.locks.truncate(count);
    }

    pub fn has_locks(&self) -> bool {
        !self.locks.is_empty()
    }

    pub(super) fn locks(&self) -> &[Lock] {
        &self.locks
    }

    /// The keys in `range` that it has given a live row.
    pub fn written_keys(&self, range: &KeyRange) -> Vec<Vec<u8>> {
        let own = self.writes.by_key.range(range.start.clone()..range.end.clone());
        own.filter(|(_, own)| own.op != Op::Delete).map(|(key, _)| key.clone()).collect()
    }

    /// About the size that the entry would have.
    pub fn written_bytes(&self) -> usize {
        self.writes.bytes
    }

    /// [`Transaction::written_bytes`], and what its savepoints keep.
    pub fn held_bytes(&self) -> usize {
        self.writes.bytes + self.writes.undo.as_ref().map_or(0, |undo| undo.bytes)
    }

    /// The keys in `range` that it has written, each with whether it is now live.
    pub fn own_keys(&self, range: &KeyRange) -> Vec<(Vec<u8>, bool)> {
        let own = self.writes.by_key.range(range.start.clone()..range.end.clone());
        own.map(|(key, write)| (key.clone(), write.op != Op::Delete)).collect()
    }

    /// A copy with the same reads and writes. It must not be in a group.
    pub fn fork(&self) -> Self {
        assert!(self.speculation.is_none(), "a run in a group is never copied");
        Self {
            snapshot: self.snapshot.clone(),
            reads: Mutex::new(self.reads.lock().clone()),
            writes: self.writes.clone(),
            speculation: None,
            locks: self.locks.clone(),
            left_behind: self.left_behind.clone(),
            successions: self.successions.clone(),
            sweeps: self.sweeps.clone(),
            portion: None,
            ..*self
        }
    }

    /// As [`Reader::get`], but an [`Transaction::update_rebasable`] may follow and stand in for it.
    pub fn peek(&self, key: &[u8]) -> Result<Option<Version>> {
        self.read_key(key, ReadKind::Peek)
    }

    /// Whether a key has a live row. If it has, others may update that row without a conflict.
    pub fn exists(&self, key: &[u8]) -> Result<bool> {
        // An own write says nothing new of the snapshot: its writer read what it depends on.
        if let Some(op) = self.own_op(key) {
            // But mending could take that write back.
            if self.has_sweeps() {
                self.reads.lock().add_key(key, ReadKind::Live);
            }
            return Ok(op != Op::Delete);
        }
        let exists = self.snapshot.get(key)?.is_some();
        self.reads.lock().add_key(key, if exists { ReadKind::Live } else { ReadKind::Whole });
        Ok(exists)
    }

    fn read_key(&self, key: &[u8], kind: ReadKind) -> Result<Option<Version>> {
        if self.portion.as_ref().is_some_and(|portion| portion.hides(key)) {
            return Ok(None);
        }
        let (own, uncommitted) = (self.writes.by_key.get(key), self.uncommitted(key));
        // A speculative read is never a peek, so nothing computed from one is rebased.
        if uncommitted.is_none() {
            self.reads.lock().add_key(key, if own.is_some() { ReadKind::Whole } else { kind });
        }
        let Some(Pending { op, value, .. }) = own else { return self.or_stored(uncommitted, key) };
        let position = Position::UNCOMMITTED;
        Ok((*op != Op::Delete).then(|| Version { position, op: *op, value: value.clone() }))
    }

    fn uncommitted(&self, key: &[u8]) -> Option<Version> {
        let value = self.speculation.as_ref()?.lock().take(key)?;
        Some(Version { position: Position::SPECULATIVE, op: Op::Update, value })
    }

    fn or_stored(&self, uncommitted: Option<Version>, key: &[u8]) -> Result<Option<Version>> {
        uncommitted.map_or_else(|| self.snapshot.get(key), |uncommitted| Ok(Some(uncommitted)))
    }

    /// Writes a key that has no live row.
    pub fn insert(&mut self, key: Vec<u8>, value: impl Into<Bytes>) -> Result<(), TooLarge> {
        let op = match self.own_op(&key) {
            Some(Op::Delete | Op::Update) => Op::Update,
            Some(Op::Insert) | None => Op::Insert,
        };
        self.write(key, Pending::new(op, value))
    }

    /// Replaces a key's live row.
    pub fn update(&mut self, key: Vec<u8>, value: impl Into<Bytes>) -> Result<(), TooLarge> {
        let op = if self.own_op(&key) == Some(Op::Insert) { Op::Insert } else { Op::Update };
        self.write(key, Pending::new(op, value))
    }

    /// Replaces a row that was just read with [`Transaction::peek`]. The caller vouches that
    /// all it did and showed depends on that row only through its existence and `steps`.
    /// If anything else in the transaction reads or writes the row, this is a plain update. So it
    /// is after a change of schema, whose rules a newer row has not had to meet.
    pub fn update_rebasable(
        &mut self,
        key: Vec<u8>,
        value: impl Into<Bytes>,
        steps: Vec<Step>,
    ) -> Result<(), TooLarge> {
        let is_plain = self.own_op(&key).or(self.own_op(daybook_format::key::SCHEMA)).is_some();
        let bytes = self.rebase_bytes + steps.iter().map(step_size).sum::<usize>();
        if is_plain || bytes > MAX_REBASE_BYTES || !self.reads.get_mut().rebase(&key) {
            return self.update(key, value);
        }
        self.rebase_bytes = bytes;
        self.write(key, Pending { rebase: Some(steps), ..Pending::new(Op::Update, value) })
    }

    /// Replaces the steps of a key's update, and returns true, if that is still rebasable.
    /// The caller vouches for them as for [`Transaction::update_rebasable`].
    pub fn loosen_rebase(&mut self, key: &[u8], steps: Vec<Step>) -> bool {
        let rebase = self.writes.by_key.get_mut(key).and_then(|own| own.rebase.as_mut());
        rebase.map(|old| *old = steps).is_some()
    }

    /// Removes a key's live row, which is `old`.
    pub fn delete(&mut self, key: Vec<u8>, old: impl Into<Bytes>) -> Result<(), WriteError> {
        let value = match self.own_op(&key) {
            Some(Op::Insert) => {
                self.writes.set(key, None);
                return Ok(());
            }
            // History must show the row that had committed, not one that never did.
            Some(_) => self
                .or_stored(self.uncommitted(&key), &key)?
                .map_or_else(|| old.into(), |row| row.value),
            None => old.into(),
        };
        Ok(self.write(key, Pending::new(Op::Delete, value))?)
    }

    /// Reads a key, then inserts or updates it.
    pub fn put(&mut self, key: Vec<u8>, value: impl Into<Bytes>) -> Result<(), WriteError> {
        let exists = self.get(&key)?.is_some();
        Ok(if exists { self.update(key, value) } else { self.insert(key, value) }?)
    }

    fn own_op(&self, key: &[u8]) -> Option<Op> {
        self.writes.by_key.get(key).map(|write| write.op)
    }

    fn write(&mut self, key: Vec<u8>, mut write: Pending) -> Result<(), TooLarge> {
        let old = self.writes.by_key.get(&key);
        write.replaces = write.replaces.or(old.and_then(|old| old.replaces));
        let replaced = old.map_or(0, |old| size(key.len(), old));
        if self.writes.bytes - replaced + size(key.len(), &write) > MAX_BODY_BYTES {
            return Err(TooLarge);
        }
        self.writes.set(key, Some(write));
        Ok(())
    }

    /// Drops every write and keeps every read, so that an error can be checked like an answer.
    pub fn discard_writes(&mut self) {
        self.writes = Writes::default();
        self.left_behind.clear();
        self.successions.clear();
        self.forget_sweeps();
        self.reads.get_mut().forget_rebases();
    }

    pub fn savepoint(&mut self) -> Savepoint {
        let replaced = self.writes.undo.get_or_insert_default().replaced.len();
        Savepoint {
            replaced,
            left_behind: self.left_behind.len(),
            successions: self.successions.len(),
            sweeps_begun: self.sweeps_begun(),
        }
    }

    pub fn release_savepoints(&mut self) {
        self.writes.undo = None;
    }

    /// Drops the writes made since, and keeps every read.
    pub fn roll_back_to(&mut self, savepoint: &Savepoint) {
        let mut undo = self.writes.undo.take().unwrap_or_default();
        for (key, old) in undo.replaced.drain(savepoint.replaced.min(undo.replaced.len())..).rev() {
            undo.bytes -= undo_size(&key, old.as_ref());
            self.writes.replace(key, old);
        }
        self.writes.undo = Some(undo);
        self.left_behind.truncate(savepoint.left_behind);
        self.successions.truncate(savepoint.successions);
        if savepoint.sweeps_begun < self.sweeps_begun() {
            self.forget_sweeps();
        }
        // A later update of the same key must not pass for one that was undone.
        self.reads.get_mut().forget_rebases();
    }

    pub(super) fn proposal(&self, label: Label<'_>) -> Result<Proposal, TooLarge> {
        self.proposal_with(label, &Turned::new())
    }

    pub(super) fn proposal_with(
        &self,
        label: Label<'_>,
        turned: &Turned,
    ) -> Result<Proposal, TooLarge> {
        let by_key = &self.writes.by_key;
        let label_bytes = label.actor.len() + label.request_id.len() + label.reason.len();
        let mut body = Vec::with_capacity(self.writes.bytes + label_bytes + WRITE_FRAME_BYTES);
        let writes = by_key.iter().map(|(key, own)| Write {
            op: own.logged_op(key, turned),
            key,
            value: &own.value,
        });
        Body::encode(label, writes, &mut body);
        if body.len() > MAX_BODY_BYTES {
            return Err(TooLarge);
        }
        let rebases = by_key.values().zip(0..).filter_map(|(own, write)| {
            own.rebase.as_ref().map(|steps| Rebase { write, steps: steps.clone() })
        });
        let is_rebased = |key: &[u8]| by_key.get(key).is_some_and(|own| own.rebase.is_some());
        let mut reads = self.reads.lock().for_leader(is_rebased);
        reads.ranges.extend(self.replaced_ranges());
        Ok(Proposal {
            sequence: 0,
            snapshot: self.position(),
            place: None,
            reads: Reads { speculative: self.speculative_reads(), ..reads },
            rebases: rebases.collect(),
            body: body.into(),
        })
    }

    /// For the client's next transaction, once this one has committed at `position`.
    pub fn as_last_write(&self, position: Position) -> LastWrite {
        LastWrite::new(position, self.writes.by_key.keys().map(Vec::as_slice))
    }

    /// Whether it began before `write` was applied, and may have read what that changed.
    pub fn has_missed(&self, write: &LastWrite) -> bool {
        let ignores_cells = |key: &[u8]| {
            let steps = self.writes.by_key.get(key).and_then(|own| own.rebase.as_ref());
            steps.is_some_and(|steps| !steps.iter().any(|step| matches!(step, Step::Expect { .. })))
        };
        self.position() < write.position() && self.reads.lock().may_depend_on(write, ignores_cells)
    }

    pub(super) fn writes_cluster_keys(&self) -> bool {
        self.writes.by_key.keys().next().is_some_and(|key| Space::of(key) == Some(Space::CLUSTER))
    }

    /// Whether [`Transaction::holds_in`] may take long.
    pub(super) fn has_read_much(&self) -> bool {
        self.reads.lock().is_large()
    }

    /// Whether the reads, known to be true at `since`, are still true at the view's tip.
    /// It gives false once `must_stop`, which it asks for each write that it judges, gives true.
    pub(super) fn holds_in(
        &self,
        view: &View,
        since: Position,
        must_stop: &mut dyn FnMut() -> bool,
    ) -> Result<bool> {
        // Below the horizon, the evidence of a change may have been cleaned up.
        if since < view.horizon() || since < view.schema_changed() || self.has_speculated() {
            return Ok(false);
        }
        Ok(since == view.tip().position
            || !self.reads.lock().written_since((view, since), |_| true, must_stop)?)
    }

    fn record(&self, range: &KeyRange, watch: Option<&MakeWatch<'_>>) {
        self.speculation.iter().for_each(|speculation| speculation.lock().note_scan(range));
        match watch {
            _ if planted("index-keys-unchecked") => {}
            Some(watch) => self.reads.lock().add_watched(range, watch),
            None => self.reads.lock().add_range(range),
        }
    }

    fn scan_with(
        &self,
        range: &KeyRange,
        watch: Option<&MakeWatch<'_>>,
    ) -> Result<Box<dyn Cursor>> {
        let stored = self.snapshot.scan(range)?;
        if range.is_empty() {
            return Ok(stored);
        }
        self.record(range, watch);
        let bounds = (Bound::Included(&range.start[..]), Bound::Excluded(&range.end[..]));
        let own: Vec<OwnWrite> = (self.writes.by_key.range::<[u8], _>(bounds))
            .map(|(key, own)| OwnWrite { key: key.clone(), op: own.op, value: own.value.clone() })
            .collect();
        Ok(if own.is_empty() { stored } else { Box::new(Overlay::new(stored, own)) })
    }
}

type MakeWatch<'a> = dyn Fn() -> Arc<dyn Watch> + 'a;

fn size(key_bytes: usize, write: &Pending) -> usize {
    key_bytes + write.value.len() + WRITE_FRAME_BYTES
}

fn step_size(step: &Step) -> usize {
    let cell = if let Step::Expect { cell: Some(cell), .. } = step { cell.len() } else { 0 };
    size_of::<Step>() + cell
}

fn undo_size(key: &[u8], old: Option<&Pending>) -> usize {
    size_of::<(Vec<u8>, Pending)>() + key.len() + old.map_or(0, |old| old.value.len())
}

impl Reader for Transaction {
    fn position(&self) -> Position {
        self.snapshot.position()
    }

    fn horizon(&self) -> Position {
        self.snapshot.horizon()
    }

    fn snapshot_at(&self, position: Position) -> Result<Snapshot> {
        self.check_retained(position)?;
        self.snapshot.snapshot_at(position)
    }

    fn get(&self, key: &[u8]) -> Result<Option<Version>> {
        self.read_key(key, ReadKind::Whole)
    }

    fn scan(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.scan_portion(range, None)
    }

    fn scan_watched(&self, range: &KeyRange, watch: &MakeWatch<'_>) -> Result<Box<dyn Cursor>> {
        self.scan_portion(range, Some(watch))
    }

    fn history(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.record(range, None);
        // What history shows also depends on the horizon.
        self.reads.lock().add_key(daybook_format::key::HORIZON, ReadKind::Whole);
        self.check_retained(self.position())?;
        self.snapshot.history(range)
    }

    /// Not recorded: no later entry can change it.
    fn diff(&self, range: &KeyRange, from: Position, to: Position) -> Result<Box<dyn Cursor>> {
        self.check_retained(from)?;
        self.snapshot.diff(range, from, to)
    }

    fn stamp(&self, position: Position) -> Result<Stamp> {
        if let (Some(speculation), Position::SPECULATIVE) = (&self.speculation, position) {
            speculation.lock().is_spoilt = true;
        }
        self.snapshot.stamp(position)
    }

    fn split(&self, range: &KeyRange, parts: usize) -> Result<Vec<KeyRange>> {
        self.split_portion(range, parts)
    }

    fn start_of_last(&self, range: &KeyRange, versions: u64) -> Result<Vec<u8>> {
        self.snapshot.start_of_last(range, versions)
    }

    fn estimate(&self, range: &KeyRange) -> Result<u64> {
        self.estimate_portion(range)
    }

    fn estimate_whole(&self, space: Space) -> Result<u64> {
        self.snapshot.estimate_whole(space)
    }
}
