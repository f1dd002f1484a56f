//! A run's writes by key, with their size and what each replaced.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;
use daybook_format::{Op, Step};

use super::put_back::Replaces;
use super::superseded::Superseded;

/// The most that a write takes in a body besides its key and value.
pub(super) const WRITE_FRAME_BYTES: usize = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct Writes {
    pub by_key: BTreeMap<Vec<u8>, Pending>,
    pub bytes: usize,
    /// Kept only while there is a savepoint.
    pub undo: Option<Undo>,
    pub superseded: Superseded,
}

/// What each write replaced, oldest first.
#[derive(Clone, Debug, Default)]
pub(super) struct Undo {
    pub replaced: Vec<(Vec<u8>, Option<Pending>)>,
    pub bytes: usize,
}

impl Writes {
    /// Gives a key its pending write, or none, and returns the one that it had.
    pub fn replace(&mut self, key: Vec<u8>, write: Option<Pending>) -> Option<Pending> {
        self.exchange(key, write, |_, _, _| {})
    }

    fn exchange(
        &mut self,
        key: Vec<u8>,
        write: Option<Pending>,
        note_old: impl FnOnce(&mut Superseded, &[u8], Op),
    ) -> Option<Pending> {
        let key_bytes = key.len();
        self.bytes += write.as_ref().map_or(0, |write| size(key_bytes, write));
        let entry = self.by_key.entry(key);
        if let Entry::Occupied(old) = &entry {
            note_old(&mut self.superseded, old.key(), old.get().op);
        }
        let old = match (entry, write) {
            (Entry::Occupied(mut old), Some(write)) => Some(old.insert(write)),
            (Entry::Occupied(old), None) => Some(old.remove()),
            (Entry::Vacant(free), Some(write)) => {
                free.insert(write);
                None
            }
            (Entry::Vacant(_), None) => None,
        };
        self.bytes -= old.as_ref().map_or(0, |old| size(key_bytes, old));
        old
    }

    /// A statement's write.
    pub fn set(&mut self, key: Vec<u8>, write: Option<Pending>) {
        let kept = self.undo.is_some().then(|| key.clone());
        let old = self.exchange(key, write, Superseded::note);
        if let (Some(undo), Some(key)) = (&mut self.undo, kept) {
            undo.bytes += undo_size(&key, old.as_ref());
            undo.replaced.push((key, old));
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Pending {
    /// Relative to the snapshot, however many statements have touched the key.
    pub op: Op,
    pub value: Bytes,
    pub rebase: Option<Vec<Step>>,
    /// Only an insert has one.
    pub replaces: Option<Replaces>,
}

impl Pending {
    pub fn new(op: Op, value: impl Into<Bytes>) -> Self {
        Self { op, value: value.into(), rebase: None, replaces: None }
    }
}

pub(super) fn size(key_bytes: usize, write: &Pending) -> usize {
    key_bytes + write.value.len() + WRITE_FRAME_BYTES
}

pub(super) fn undo_size(key: &[u8], old: Option<&Pending>) -> usize {
    size_of::<(Vec<u8>, Pending)>() + key.len() + old.map_or(0, |old| old.value.len())
}
