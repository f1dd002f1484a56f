//! Which of a transaction's writes a query shows, for the position of a cursor that outlives it.

use daybook_catalog::{Action, ForeignKey, Relation};
use daybook_format::Space;

use super::Work;
use crate::permit::Needs;

impl Work {
    /// Whether a query that runs now may show the transaction's changes.
    pub fn shows_own(&self, needs: &Needs) -> bool {
        let shows_schema = self.own_catalog.is_some() && needs.reads_system_tables();
        shows_schema || needs.relations().any(|id| self.has_changed(needs, id))
    }

    /// Whether it may show those with NULL for what the commit will fill in, such as `_position`.
    pub fn shows_own_stamps(&self, needs: &Needs) -> bool {
        needs.stamped_tables().any(|id| self.has_changed(needs, id))
    }

    fn has_changed(&self, needs: &Needs, id: Space) -> bool {
        let Some(run) = self.run.any() else { return false };
        run.catalog.relation_by_id(id) != run.committed.relation_by_id(id)
            || needs.reads_rows_of(id)
                && run.catalog.table_by_id(id).is_some_and(|it| run.txn.writes_in(it.space()))
    }

    /// Whether the commit, or a write after the job of this number, may change what a query read.
    pub fn may_have_changed(&self, needs: &Needs, job: u64) -> bool {
        let Some(run) = self.run.own().filter(|_| !needs.reads_committed_past()) else {
            return true;
        };
        let may_reach = |target, id| match run.catalog.relation_by_id(id) {
            Some(Relation::Table(table)) => id == target || table.foreign_keys.iter().any(cascades),
            Some(Relation::View(_)) => false,
            _ => true,
        };
        let later = self.steps.iter().rev().take_while(|step| step.order.job.number > job);
        let writes = later.filter(|step| step.order.job.call.is_write());
        writes.flat_map(|step| &step.result).any(|effect| {
            let target = effect.binding.as_ref().and_then(|it| it.target());
            needs.reads_system_tables()
                || target.is_none_or(|target| needs.relations().any(|id| may_reach(target, id)))
        })
    }
}

pub(super) fn cascades(key: &ForeignKey) -> bool {
    [key.on_delete, key.on_update].iter().any(|it| matches!(it, Action::Cascade | Action::SetNull))
}
