//! The start of a `COPY ... FROM`, which invites the data.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_copy::Format;
use daybook_value::Result;

use super::Session;
use crate::copy::CopyFrom;
use crate::description::stale;
use crate::errors::unless_final;
use crate::plans::Plan;
use crate::statement::Action;
use crate::transaction::Work;
use crate::{Call, CopyIn, Reply};

impl Session {
    pub(super) async fn copy_in(&mut self, copy: &Arc<CopyFrom>, call: &Call) -> Result<Reply> {
        self.check_writable(self.settings().as_of.is_some())?;
        let catalog = self.catalog(false).await?;
        let job = self.job(call.clone());
        let committed = self.work.as_ref().and_then(Work::committed_catalog).unwrap_or(&catalog);
        let invited = match copy.invite(&catalog, committed) {
            // Its record will answer it, whatever has become of the table.
            Err(_) if self.repeated_request()?.is_some() => copy.invite_repeat(),
            invited => {
                let copy = Arc::clone(copy);
                let invite =
                    move |own: &Arc<Catalog>, committed: &Catalog| copy.invite(own, committed);
                self.or_in_transaction(invited, invite, (call.memory_bytes(), true)).await?
            }
        };
        if copy.options.format == Format::Binary && self.repeated_request()?.is_none() {
            self.check_described_types(copy, &catalog).await?;
        }
        Ok(Reply::CopyIn(Box::new(CopyIn::new(invited, job))))
    }

    /// Binary data has no types. Drivers learn them from a query of the table that they never run,
    /// and keep for later loads.
    async fn check_described_types(&self, copy: &CopyFrom, catalog: &Arc<Catalog>) -> Result<()> {
        // A driver that has prepared a text again may not have closed the first yet.
        let mut is_current = BTreeMap::<&str, bool>::new();
        for statement in self.statements.all() {
            let (Action::Planned(source), Some(told)) =
                (&statement.0.action, statement.only_described())
            else {
                continue;
            };
            if source.is_write || source.at.is_some() {
                continue;
            }
            let Some(planned) = unless_final(self.plan(source, Arc::clone(catalog)).await)? else {
                continue;
            };
            if let Plan::Read(plan) = &planned.plan
                && let [table] = &plan.bound.relations[..]
                && copy.table.last() == Some(&table.name)
            {
                let is_true = told.allows(planned.columns.as_deref().unwrap_or_default());
                *is_current.entry(&*source.sql).or_default() |= is_true;
            }
        }
        if is_current.values().all(|&it| it) {
            return Ok(());
        }
        Err(stale("A prepared query was told of other columns of this table.").with_hint(
            "Close that statement, or reconnect. In asyncpg, call reload_schema_state().",
        ))
    }
}
