//! The start of a `COPY ... FROM`, which invites the data.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_copy::Format;
use daybook_value::Result;

use super::Session;
use crate::copy::CopyFrom;
use crate::errors::unless_final;
use crate::plans::Plan;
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
        let is_binary = copy.options.format == Format::Binary;
        let is_stale = is_binary && self.has_stale_types(copy, &catalog).await?;
        Ok(Reply::CopyIn(Box::new(CopyIn::new(invited.with_stale_types(is_stale), job))))
    }

    /// Binary data has no types. Drivers learn them from a query of the same columns, which they
    /// only prepare, and may keep for later loads.
    async fn has_stale_types(&self, copy: &CopyFrom, catalog: &Arc<Catalog>) -> Result<bool> {
        // A driver that has prepared a text again may not have closed the first yet.
        let mut is_current = BTreeMap::<&str, bool>::new();
        for statement in self.statements.all() {
            let Some((source, told)) = statement.as_probe() else { continue };
            let Some(planned) = unless_final(self.plan(source, Arc::clone(catalog)).await)? else {
                continue;
            };
            let columns = planned.columns.as_deref().unwrap_or_default();
            let has_same_columns = match source.sql.contains('*') {
                true => copy.columns.is_empty(),
                false => columns.iter().map(|it| &it.name).eq(&copy.columns),
            };
            if let Plan::Read(plan) = &planned.plan
                && let [table] = &plan.bound.relations[..]
                && copy.table.last() == Some(&table.name)
                && has_same_columns
            {
                *is_current.entry(&*source.sql).or_default() |= told.allows(columns);
            }
        }
        Ok(is_current.values().any(|is_current| !is_current))
    }
}
