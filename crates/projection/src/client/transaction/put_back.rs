//! Keys that take the place of those in a space that the transaction leaves behind.
//!
//! Such a write is an update if the old space has the key just before the entry, and otherwise an
//! insert. Nothing else depends on that, so a write there changes the op, and causes no new run.

use std::collections::BTreeSet;

use bytes::Bytes;
use daybook_format::{KeyRange, Op, Space};
use daybook_store::{Reader, Result, Snapshot};

use super::Transaction;
use super::pending::Pending;
use crate::WriteError;

#[derive(Clone, Copy, Debug)]
pub(super) struct Replaces {
    old: Space,
    /// In the transaction's snapshot.
    was_live: bool,
}

/// The keys put back whose old row has come or gone since the transaction's snapshot.
pub(in crate::client) type Turned = BTreeSet<Vec<u8>>;

fn in_space(space: Space, key: &[u8]) -> Vec<u8> {
    [&space.prefix(), &key[Space::PREFIX_BYTES..]].concat()
}

impl Pending {
    pub(super) fn logged_op(&self, key: &[u8], turned: &Turned) -> Op {
        match self.replaces {
            Some(it) if it.was_live != turned.contains(key) => Op::Update,
            _ => self.op,
        }
    }
}

impl Transaction {
    /// Inserts a key in a new space, which takes the place of `old`.
    pub fn put_back(
        &mut self,
        key: Vec<u8>,
        value: impl Into<Bytes>,
        old: Space,
    ) -> Result<(), WriteError> {
        let was_live = self.snapshot.get(&in_space(old, &key))?.is_some();
        let succession = Space::of(&key).map(|new| (old, new));
        let is_new = succession.is_some_and(|it| !self.successions.contains(&it));
        self.successions.extend(succession.filter(|_| is_new));
        let replaces = Some(Replaces { old, was_live });
        Ok(self.write(key, Pending { replaces, ..Pending::new(Op::Insert, value) })?)
    }

    pub(in crate::client) fn puts_back(&self) -> bool {
        !self.successions.is_empty()
    }

    /// Where no write may come between a proposal's snapshot and its entry.
    pub(super) fn replaced_ranges(&self) -> impl Iterator<Item = KeyRange> {
        self.successions.iter().map(|(old, _)| old.range())
    }

    /// The horizon of `later` must not have passed the transaction's snapshot.
    pub(in crate::client) fn turned_by(&self, later: &Snapshot) -> Result<Turned> {
        let mut turned = Turned::new();
        for &(old, new) in &self.successions {
            later.view().find_write_since(self.position(), &old.range(), |written| {
                let key = in_space(new, written);
                if let Some(it) = self.writes.by_key.get(&key).and_then(|own| own.replaces)
                    && it.old == old
                    && it.was_live != later.get(written)?.is_some()
                {
                    turned.insert(key);
                }
                Ok(false)
            })?;
        }
        Ok(turned)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use daybook_disk::SimDisk;
    use daybook_format::Label;
    use daybook_store::{Options, Store};

    use super::*;

    #[test]
    fn an_undone_reload_leaves_no_read() {
        let store = Store::open(Arc::new(SimDisk::new(0)), Options::default()).unwrap();
        let mut txn = Transaction::new(store.view().latest());
        let key = |space: u32| [&Space(space).prefix()[..], b"k"].concat();
        txn.put_back(key(101), "kept", Space(100)).unwrap();
        let savepoint = txn.savepoint();
        txn.put_back(key(103), "undone", Space(102)).unwrap();
        txn.roll_back_to(&savepoint);
        assert_eq!(txn.proposal(Label::default()).unwrap().reads.ranges, [Space(100).range()]);
        txn.discard_writes();
        assert!(!txn.puts_back());
    }
}
