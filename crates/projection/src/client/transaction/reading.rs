//! A run's reads, which are recorded, and see its own writes.

use std::ops::Bound;
use std::sync::Arc;

use daybook_format::probe::planted;
use daybook_format::{KeyRange, Op, Position, Space};
use daybook_store::{Cursor, Reader, Result, Snapshot, Stamp, StoreError, Version, Watch};

use super::Transaction;
use super::pending::Pending;
use crate::client::overlay::{Overlay, OwnWrite};
use crate::client::read_set::ReadKind;

pub(super) type MakeWatch<'a> = dyn Fn() -> Arc<dyn Watch> + 'a;

impl Transaction {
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

    /// As [`Reader::get`], but an [`Transaction::update_rebasable`] may follow and stand in for it.
    pub fn peek(&self, key: &[u8]) -> Result<Option<Version>> {
        self.read_key(key, ReadKind::Peek)
    }

    /// As [`Reader::get`], for a test that is made anew for each row that takes or gives up `key`.
    pub fn get_for_row(&self, key: &[u8]) -> Result<Option<Version>> {
        self.read_key(key, ReadKind::ForRows(1))
    }

    /// Whether a key has a live row. If it has, others may update that row without a conflict.
    /// `rows` is how many of the statement's rows need it, if it is asked only for those.
    pub fn exists(&self, key: &[u8], rows: Option<usize>) -> Result<bool> {
        // An own write says nothing new of the snapshot: its writer read what it depends on.
        if let Some(op) = self.own_op(key) {
            // But mending could take that write back, unless it takes those rows with it.
            if self.has_sweeps() {
                let rows = rows.filter(|_| op == Op::Insert).and_then(|it| it.try_into().ok());
                self.reads.lock().add_key(key, rows.map_or(ReadKind::Live, ReadKind::ForRows));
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
            let is_too_late = own.is_some() && kind == ReadKind::Peek;
            self.reads.lock().add_key(key, if is_too_late { ReadKind::Whole } else { kind });
        }
        let Some(Pending { op, value, .. }) = own else { return self.or_stored(uncommitted, key) };
        let position = Position::UNCOMMITTED;
        Ok((*op != Op::Delete).then(|| Version { position, op: *op, value: value.clone() }))
    }

    pub(super) fn uncommitted(&self, key: &[u8]) -> Option<Version> {
        let value = self.speculation.as_ref()?.lock().take(key)?;
        Some(Version { position: Position::SPECULATIVE, op: Op::Update, value })
    }

    pub(super) fn or_stored(
        &self,
        uncommitted: Option<Version>,
        key: &[u8],
    ) -> Result<Option<Version>> {
        uncommitted.map_or_else(|| self.snapshot.get(key), |uncommitted| Ok(Some(uncommitted)))
    }

    fn check_retained(&self, requested: Position) -> Result<()> {
        if requested < self.horizon {
            return Err(StoreError::BeforeHorizon { requested, horizon: self.horizon });
        }
        Ok(())
    }

    fn record(&self, range: &KeyRange, watch: Option<&MakeWatch<'_>>) {
        self.speculation.iter().for_each(|speculation| speculation.lock().note_scan(range));
        match watch {
            _ if planted("index-keys-unchecked") => {}
            Some(watch) => self.reads.lock().add_watched(range, watch),
            None => self.reads.lock().add_range(range),
        }
    }

    pub(super) fn scan_with(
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
        self.history_within(range, Position::ORIGIN, self.position())
    }

    fn history_within(
        &self,
        range: &KeyRange,
        after: Position,
        through: Position,
    ) -> Result<Box<dyn Cursor>> {
        self.record(range, None);
        // What history shows also depends on the horizon.
        self.reads.lock().add_key(daybook_format::key::HORIZON, ReadKind::Whole);
        self.check_retained(self.position())?;
        self.snapshot.history_within(range, after, through)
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
