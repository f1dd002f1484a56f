//! Keys that come back ahead of work that goes by hidden keys.
//!
//! Under an added primary key, a row that is deleted and inserted again gets a new hidden key, which
//! may be one that the work has yet to reach. The history of the key's entry tells that it was passed.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Index, Table};
use daybook_format::{KeyRange, Op, Position};
use daybook_projection::{Portion, Transaction};
use daybook_store::{Reader, Snapshot, Version, Watch};
use daybook_value::{Result, interrupt};

use super::{Parts, Progress};

impl Parts {
    /// The rows in a range of hidden keys, less those whose primary key an earlier part has covered.
    pub fn unless_covered(
        &self,
        (table, index): (&Arc<Table>, &Index),
        range: &KeyRange,
        txn: &Transaction,
    ) -> Result<Portion> {
        let whole = Portion { rows: table.space(), range: range.clone(), keys: None };
        let now = txn.snapshot();
        let Some(began) = Progress::first_retained(&self.name, now)? else { return Ok(whole) };
        let then = now.snapshot_at(began)?;
        let watch = || Arc::new(Returns(Arc::clone(table), index.clone())) as _;
        let (mut rows, mut keys, mut has_left_out) =
            (txn.scan_watched(range, &watch)?, BTreeSet::new(), false);
        while let Some(row) = rows.next()? {
            interrupt::spend(1)?;
            if row.position > began
                && then.get(row.key)?.is_none()
                && self.has_covered(
                    table,
                    &table.entry_key(index, row.key, row.value)?,
                    began,
                    now,
                )?
            {
                has_left_out = true;
            } else {
                keys.insert(row.key.to_vec());
            }
        }
        Ok(Portion { keys: has_left_out.then(|| Arc::new(keys)), ..whole })
    }

    /// Whether a row has given up this entry of the key's index after the work had passed that row.
    fn has_covered(
        &self,
        table: &Table,
        entry: &[u8],
        began: Position,
        now: &Snapshot,
    ) -> Result<bool> {
        let (mut versions, mut holder) = (now.history(&KeyRange::single(entry))?, None::<Vec<u8>>);
        while let Some(version) = versions.next()? {
            interrupt::spend(1)?;
            if let Some(row) = holder.filter(|_| version.position >= began) {
                let progress =
                    self.start.or_stored(&self.name, &now.snapshot_at(version.position)?)?;
                if !progress.rest_of(table.space()).contains(&row) {
                    return Ok(true);
                }
            }
            let prefix = table.space().prefix();
            holder = (version.op != Op::Delete).then(|| [&prefix, version.value].concat());
        }
        Ok(false)
    }
}

/// Mending would take a row without asking about its key. So one that gets a key which another has
/// had makes the part run again.
struct Returns(Arc<Table>, Index);

impl Returns {
    fn is_return(&self, key: &[u8], rows: [Option<&Version>; 2], later: &Snapshot) -> Result<bool> {
        let entries = rows.map(|row| row.map(|it| self.0.entry_key(&self.1, key, &it.value)));
        let [old, Some(new)] = entries else { return Ok(false) };
        let new = new?;
        if old.transpose()?.is_some_and(|old| old == new) {
            return Ok(false);
        }
        let mut versions = later.history(&KeyRange::single(&new))?;
        Ok(versions.next()?.is_some() && versions.next()?.is_some())
    }
}

impl Watch for Returns {
    fn notices(&self, key: &[u8], rows: [Option<&Version>; 2], later: &Snapshot) -> bool {
        self.is_return(key, rows, later).unwrap_or(true)
    }
}
