//! Whether a request has itself changed what a statement's policies looked up. A repeat seeks such
//! changes only in later entries.

use std::sync::Arc;

use daybook_format::{KeyRange, Space, row};
use daybook_store::Reader;
use daybook_value::Result;
use xxhash_rust::xxh3::Xxh3;

use super::run::Attempt;
use crate::job::Job;
use crate::plans::{Plan, Planned};

/// What a statement's policies saw of its transaction's writes.
pub struct OwnLookups {
    planned: Arc<Planned>,
    ranges: Vec<KeyRange>,
    seen: Option<u128>,
}

impl Attempt {
    /// Call once a statement has run. `None` if its policies looked nothing up.
    pub(super) fn own_lookups(&self, job: &Job, planned: &Arc<Planned>) -> Option<OwnLookups> {
        let lookups = Some(&planned.guards().lookups).filter(|it| !it.is_empty())?;
        let (planned, ranges) = (Arc::clone(planned), job.settings_read.lookups());
        let mut own = OwnLookups { planned, ranges, seen: None };
        // Its policies did not see what it wrote itself. That cannot be told from earlier writes.
        let target = if let Plan::Write(plan) = &own.planned.plan { plan.target() } else { None };
        let has_own =
            target.is_some_and(|it| lookups.iter().any(|to| self.reaches(it.table.id, to.id)));
        own.seen = self.digest_of_writes(&own).ok().flatten().filter(|_| !has_own);
        Some(own)
    }

    /// Whether a write to one table may change another.
    fn reaches(&self, target: Space, other: Space) -> bool {
        let (mut parents, mut next) = (vec![other], 0);
        while let Some(&child) = parents.get(next) {
            next += 1;
            for key in self.catalog.table_by_id(child).iter().flat_map(|it| &it.foreign_keys) {
                if super::own_writes::cascades(key) && !parents.contains(&key.parent) {
                    parents.push(key.parent);
                }
            }
        }
        parents.contains(&target)
    }

    /// Writes that come to nothing do not count, since the role could make them again.
    pub(super) fn has_changed(&self, own: &OwnLookups) -> bool {
        !self.digest_of_writes(own).is_ok_and(|now| now.is_none() || now == own.seen)
    }

    /// Of the pending writes that change a key or a column that was looked up, if there are any.
    fn digest_of_writes(&self, own: &OwnLookups) -> Result<Option<u128>> {
        let mut digest = None;
        for (key, new) in own.ranges.iter().flat_map(|range| self.txn.pending_in(range)) {
            let guards = own.planned.guards();
            let mut tables = guards.lookups.iter().filter_map(|it| self.catalog.table_by_id(it.id));
            let table = tables.find(|it| Some(it.space()) == Space::of(key)).map(|it| it.id);
            let read = |value: &[u8]| -> Result<Vec<u8>> {
                let Some(table) = table else { return Ok(value.to_vec()) };
                let mut read = Vec::new();
                for used in guards.columns.iter().filter(|it| it.table == table) {
                    let cell = row::cells(value).nth(used.cell.into()).transpose()?;
                    row::put_cell(&mut read, cell.flatten());
                }
                Ok(read)
            };
            let old = self.txn.snapshot().get(key)?.map(|it| read(&it.value)).transpose()?;
            let new = new.map(read).transpose()?;
            if old != new {
                std::hash::Hash::hash(&(key, new), digest.get_or_insert_with(Xxh3::new));
            }
        }
        Ok(digest.map(|it| it.digest128()))
    }
}
