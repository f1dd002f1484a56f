//! The writes of a run that later ones replaced. Its entry has no trace of them, but the statements
//! in between saw them, so mending must know of them.

use std::collections::BTreeMap;

use daybook_format::{MAX_BODY_BYTES, Op};

/// About what the map spends on a key besides its bytes.
const ENTRY_BYTES: usize = 32;

/// A write that a savepoint undid need not be here: if a sweep saw it, that sweep was undone too.
#[derive(Clone, Debug, Default)]
pub(super) struct Superseded {
    pub by_key: BTreeMap<Vec<u8>, Trace>,
    bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Trace {
    writes: u32,
    /// One of them was an insert or a delete.
    pub was_absent: bool,
}

impl Superseded {
    /// Past as many keys as an entry holds, it forgets them all.
    pub fn is_complete(&self) -> bool {
        self.bytes <= MAX_BODY_BYTES
    }

    pub fn note(&mut self, key: &[u8], op: Op) {
        let known = self.by_key.get(key).copied().unwrap_or_default();
        let was_absent = known.was_absent || op != Op::Update;
        self.put(key, Trace { writes: known.writes.saturating_add(1), was_absent });
    }

    pub fn put(&mut self, key: &[u8], trace: Trace) {
        if self.is_complete() && self.by_key.insert(key.to_vec(), trace).is_none() {
            self.bytes += key.len() + ENTRY_BYTES;
        }
        if !self.is_complete() {
            self.by_key.clear();
        }
    }

    pub fn take(&mut self, key: &[u8]) -> Option<Trace> {
        self.by_key.remove(key).inspect(|_| self.bytes -= key.len() + ENTRY_BYTES)
    }
}
