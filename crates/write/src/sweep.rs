//! Letting the rows of dropped tables and indexes expire.
//!
//! Cleanup keeps every key's last version, so a dropped table would stay on disk for ever. Once a
//! cluster has a horizon or a retention period, its keys are deleted a batch at a time. No query sees
//! those deletes: positions that have the table are earlier. The disk is freed when the horizon passes them.

use std::collections::VecDeque;
use std::ops::Range;

use daybook_catalog::{Catalog, spaces};
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{KeyRange, Label, Position, Space};
use daybook_store::Reader;
use daybook_value::{Result, SqlError};

use crate::errors::write_error;
use crate::{Writer, keys};

const BATCH_KEY_BYTES: usize = 256 << 10;
const BATCH_READ_BYTES: usize = 64 << 20;

/// How far this process has looked. Its size follows the tables that exist, not those that have.
#[derive(Default)]
pub(crate) struct Progress {
    /// Of the catalog that `unused` is from.
    version: Option<Position>,
    unused: Vec<Range<u32>>,
    /// The parts of those spaces that may still have keys. Nothing writes there any more.
    left: VecDeque<KeyRange>,
}

/// Keys to delete.
pub struct Leftovers {
    seen_at: Position,
    keys: Vec<Vec<u8>>,
}

impl Writer {
    /// The next batch. This may read for long, so call it where it holds up nothing.
    pub fn find_leftovers(&self) -> Result<Option<Leftovers>> {
        let mut progress = self.sweep.lock();
        let latest = self.projection.view().latest();
        if latest.horizon() == Position::ORIGIN && crate::period::period(&latest)?.is_none() {
            return Ok(None);
        }
        if !progress.follow(&*self.catalogs.of(&latest)?) {
            return Ok(None);
        }
        let keys = progress.next_keys(&latest)?;
        Ok((!keys.is_empty()).then(|| Leftovers { seen_at: latest.position(), keys }))
    }

    /// Does nothing if any projection has deleted a batch since these were found.
    pub async fn delete_leftovers(&self, Leftovers { seen_at, keys }: Leftovers) -> Result<()> {
        let label = Label { reason: "retention", ..Label::default() };
        let mark = [spaces::SWEEPS.prefix(); 2].concat();
        let sweeping = self.transact(seen_at, label, OWN_WAIT_LIMIT, |txn| {
            if txn.get(&mark)?.is_some_and(|last| last.position > seen_at) {
                return Ok(());
            }
            let unused = self.catalogs.of(txn.snapshot())?.unused_spaces();
            if !keys.iter().all(|key| is_in(&unused, key)) {
                return Err(SqlError::internal("the sweep found a key of a table that is in use"));
            }
            keys::set(txn, mark.clone(), Some(seen_at.get().to_be_bytes().to_vec()))?;
            // No history will show these deletes, so they need not carry the rows into the log again.
            keys.iter().try_for_each(|key| txn.delete(key.clone(), Vec::new()).map_err(write_error))
        });
        sweeping.await.map(drop)
    }
}

/// Whether the key's space is in one of these runs, which are in order.
fn is_in(runs: &[Range<u32>], key: &[u8]) -> bool {
    let place = runs.partition_point(|run| Space(run.end).prefix()[..] <= *key);
    runs.get(place).is_some_and(|run| Space(run.start).prefix()[..] <= *key)
}

impl Progress {
    /// Adds the spaces that have fallen out of use. False for a catalog older than the last, as a
    /// store has while it is rebuilt.
    fn follow(&mut self, catalog: &Catalog) -> bool {
        let version = Some(catalog.version());
        if version <= self.version {
            return version == self.version;
        }
        self.version = version;
        let known = std::mem::replace(&mut self.unused, catalog.unused_spaces());
        let mut known = known.into_iter().peekable();
        let mut add = |start, end| {
            let [start, end] = [start, end].map(|space| Space(space).prefix().to_vec());
            self.left.extend((start < end).then_some(KeyRange { start, end }));
        };
        // Runs only grow, so each old one lies within a new one.
        for run in &self.unused {
            let mut start = run.start;
            while let Some(old) = known.next_if(|old| old.end <= run.end) {
                add(start, old.start);
                start = old.end;
            }
            add(start, run.end);
        }
        true
    }

    /// It moves on only to the first key that it finds, since the batch may not commit.
    fn next_keys(&mut self, reader: &dyn Reader) -> Result<Vec<Vec<u8>>> {
        let (mut keys, mut key_bytes, mut read_bytes, mut place) = (Vec::new(), 0, 0, 0);
        while let Some(range) = self.left.get_mut(place) {
            let mut rows = reader.scan(range)?;
            while let Some(row) = rows.next()? {
                if keys.is_empty() {
                    range.start = row.key.to_vec();
                }
                keys.push(row.key.to_vec());
                (key_bytes, read_bytes) = (key_bytes + row.key.len(), read_bytes + row.value.len());
                if key_bytes >= BATCH_KEY_BYTES || read_bytes >= BATCH_READ_BYTES {
                    return Ok(keys);
                }
            }
            if keys.is_empty() {
                self.left.pop_front();
            } else {
                place += 1;
            }
        }
        Ok(keys)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_keys_of_unused_spaces_pass() {
        let key = |space| [&Space(space).prefix()[..], b"k"].concat();
        let passing = (0..12).filter(|&space| is_in(&[2..4, 7..8], &key(space)));
        assert_eq!(Vec::from_iter(passing), [2, 3, 7]);
    }

    #[test]
    fn an_older_catalog_adds_nothing() {
        let mut older = Catalog::default();
        older.new_space();
        let mut progress = Progress { version: Some(older.version().next()), ..<_>::default() };
        assert!(!progress.follow(&older));
        assert!(progress.left.is_empty());
    }
}
