//! A run's inserts, updates and deletes.

use bytes::Bytes;
use daybook_format::{KeyRange, MAX_BODY_BYTES, Op, Space, Step};
use daybook_store::Reader;

use super::Transaction;
use super::pending::{Pending, size};
use crate::{TooLarge, WriteError};

/// Once its rebases take this much, with the old cells that they expect, its updates are plain.
const MAX_REBASE_BYTES: usize = 16 << 20;

impl Transaction {
    pub fn has_writes(&self) -> bool {
        !self.writes.by_key.is_empty()
    }

    pub fn writes_in(&self, space: Space) -> bool {
        let KeyRange { start, end } = space.range();
        self.writes.by_key.range(start..end).next().is_some()
    }

    /// Its writes in `range`. A delete has no value.
    pub fn pending_in(&self, range: &KeyRange) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let own =
            self.writes.by_key.range(range.start.clone()..).take_while(|it| *it.0 < range.end);
        own.map(|(key, own)| (&key[..], (own.op != Op::Delete).then_some(&own.value[..])))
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

    /// Makes each rebasable update so far conflict with a newer row, as a plain one does.
    pub fn forbid_rebases(&mut self) {
        self.reads.get_mut().forget_rebases();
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

    pub(super) fn own_op(&self, key: &[u8]) -> Option<Op> {
        self.writes.by_key.get(key).map(|write| write.op)
    }

    pub(super) fn write(&mut self, key: Vec<u8>, mut write: Pending) -> Result<(), TooLarge> {
        let old = self.writes.by_key.get(&key);
        write.replaces = write.replaces.or(old.and_then(|old| old.replaces));
        let replaced = old.map_or(0, |old| size(key.len(), old));
        if self.writes.bytes - replaced + size(key.len(), &write) > MAX_BODY_BYTES {
            return Err(TooLarge);
        }
        self.writes.set(key, Some(write));
        Ok(())
    }
}

fn step_size(step: &Step) -> usize {
    let cell = if let Step::Expect { cell: Some(cell), .. } = step { cell.len() } else { 0 };
    size_of::<Step>() + cell
}
