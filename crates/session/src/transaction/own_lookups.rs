//! Whether a request has itself changed what a statement's policies looked up. A repeat seeks such
//! changes only in later entries.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_format::{KeyRange, Space, row};
use daybook_store::Reader;
use daybook_value::Result;
use ring::digest::{Context, SHA256};

use super::run::Attempt;
use crate::job::Job;
use crate::permit::cells_of_policies;
use crate::plans::{Plan, Planned};

/// A statement that saw more keeps only their digest.
const MAX_SEEN: usize = 256;

/// What a statement's policies saw of its transaction's writes.
pub struct OwnLookups {
    planned: Arc<Planned>,
    ranges: Vec<KeyRange>,
    seen: Changes,
    digest: Option<[u8; 32]>,
}

/// For each key that is written, whether it is new, and the columns that are looked up, unless it is deleted.
type Changes = BTreeMap<Vec<u8>, (bool, Option<Vec<u8>>)>;

impl Attempt {
    /// Call once a statement has run. `None` if its policies looked nothing up.
    pub(super) fn own_lookups(&self, job: &Job, planned: &Arc<Planned>) -> Option<OwnLookups> {
        // A receipt's query has lookups that the plan does not know.
        let lookups = Some(&planned.guards().lookups)
            .filter(|it| !it.is_empty() || planned.needs.reads_committed_past())?;
        let (planned, ranges) = (Arc::clone(planned), job.settings_read.lookups());
        let mut own = OwnLookups { planned, ranges, seen: Changes::new(), digest: None };
        // Its policies did not see what it wrote itself. That cannot be told from earlier writes.
        let target = if let Plan::Write(plan) = &own.planned.plan { plan.target() } else { None };
        let has_own =
            target.is_some_and(|it| lookups.iter().any(|to| self.reaches(it.table.id, to.id)));
        match self.changes_to(&own).ok().filter(|_| !has_own) {
            Some(many) if many.len() > MAX_SEEN => own.digest = Some(digest_of(&many)),
            few => own.seen = few.unwrap_or_default(),
        }
        Some(own)
    }

    /// Whether a write to one table may change another.
    pub(super) fn reaches(&self, target: Space, other: Space) -> bool {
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
        let is_harmless = |(key, now @ (is_new, _)): (&Vec<u8>, &(bool, _))| match own.seen.get(key)
        {
            Some(seen) => seen == now,
            None => *is_new && own.planned.needs.only_widens(),
        };
        let is_as_seen = |now: &Changes| own.digest.is_some_and(|seen| seen == digest_of(now));
        !self.changes_to(own).is_ok_and(|now| now.iter().all(is_harmless) || is_as_seen(&now))
    }

    /// The pending writes that change a key or a column that was looked up.
    fn changes_to(&self, own: &OwnLookups) -> Result<Changes> {
        let (guards, mut changes) = (own.planned.guards(), Changes::new());
        let mut cells = BTreeSet::new();
        for (key, new) in own.ranges.iter().flat_map(|range| self.txn.pending_in(range)) {
            if cells.is_empty() {
                cells.extend(cells_of_policies(guards));
            }
            let mut tables = guards.lookups.iter().filter_map(|it| self.catalog.table_by_id(it.id));
            let table = tables.find(|it| Some(it.space()) == Space::of(key));
            let read = |value: &[u8]| -> Result<Vec<u8>> {
                let Some(table) = table else { return Ok(value.to_vec()) };
                let mut read = Vec::new();
                for column in table.columns.iter().filter(|it| cells.contains(&(table.id, it.cell)))
                {
                    let cell = row::cells(value).nth(column.cell.into()).transpose()?;
                    row::put_cell(&mut read, cell.unwrap_or(column.missing.as_deref()));
                }
                Ok(read)
            };
            let old = self.txn.snapshot().get(key)?.map(|it| read(&it.value)).transpose()?;
            let new = new.map(read).transpose()?;
            if old != new {
                changes.insert(key.to_vec(), (old.is_none(), new));
            }
        }
        Ok(changes)
    }
}

fn digest_of(changes: &Changes) -> [u8; 32] {
    let mut hash = Context::new(&SHA256);
    for (key, (is_new, columns)) in changes {
        hash.update(&[(*is_new).into(), columns.is_some().into()]);
        for part in [key, columns.as_deref().unwrap_or_default()] {
            hash.update(&(part.len() as u64).to_le_bytes());
            hash.update(part);
        }
    }
    *hash.finish().as_ref().first_chunk().expect("SHA-256 gives 32 bytes")
}
