//! The start of a `COPY ... FROM`, which invites the data.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_copy::Format;
use daybook_value::{Column, Result};

use super::Session;
use crate::copy::CopyFrom;
use crate::errors::{is_transient, unless_final};
use crate::plans::{Plan, Source};
use crate::request::Fingerprint;
use crate::transaction::Work;
use crate::{Call, CopyIn, Reply, Statement};

impl Session {
    pub(super) async fn copy_in(&mut self, copy: &Arc<CopyFrom>, call: &Call) -> Result<Reply> {
        self.check_writable(self.settings().as_of.is_some())?;
        let catalog = self.catalog(false).await?;
        let job = self.job(call.clone());
        // Only from a savepoint can a request go on after an error.
        let is_recorded = self.scopes.nesting.depth > 0 && !job.settings.request_id.is_empty();
        let text = is_recorded.then(|| Fingerprint::of_invitation(self.shared(), copy));
        if let Some((work, text)) = self.work.as_mut().zip(text) {
            work.recall_unprepared(&job, text).await?;
        }
        let committed = self.work.as_ref().and_then(Work::committed_catalog).unwrap_or(&catalog);
        let invited = match copy.invite(&catalog, committed, &job) {
            // Its record will answer it, whatever has become of the table.
            Err(_) if self.repeated_request()?.is_some() => copy.invite_repeat(),
            invited => {
                let (copy, job) = (Arc::clone(copy), job.clone());
                let invite = move |own: &Arc<Catalog>, committed: &Catalog| {
                    copy.invite(own, committed, &job)
                };
                let invited = self.or_in_transaction(invited, invite, (call.memory_bytes(), true));
                invited.await.inspect_err(|error| {
                    let noted = self.work.as_mut().zip(text).filter(|_| !is_transient(error));
                    noted.into_iter().for_each(|(work, text)| work.note_unprepared(text, error));
                })?
            }
        };
        let is_binary = copy.options.format == Format::Binary;
        let is_stale = is_binary && self.has_stale_types(copy, &catalog).await?;
        Ok(Reply::CopyIn(Box::new(CopyIn::new(invited.with_stale_types(is_stale), job))))
    }

    /// Binary data has no types. Drivers learn them from a query of the table, which they
    /// only prepare, and may keep for later loads.
    async fn has_stale_types(&mut self, copy: &CopyFrom, catalog: &Arc<Catalog>) -> Result<bool> {
        if let Some(probe) = self.probe_made_elsewhere(copy).await? {
            let today = unless_final(self.plan(&probe, Arc::clone(catalog)).await)?;
            let Some(today) = today.and_then(|it| it.columns.clone()) else { return Ok(false) };
            let told = self.shapes_probed(&probe).await?;
            let is_stale = |told: &[Column]| misleads(told, &today, &copy.columns);
            return Ok(told.is_none_or(|all| all.iter().any(|it| is_stale(&it.columns))));
        }
        // A driver that has prepared a text again may not have closed the first yet.
        let mut is_current = BTreeMap::<&str, bool>::new();
        let may_apply = |it: &&Statement| !self.guest.is_asyncpgs_copy || self.is_guests_own(it);
        for statement in self.statements.all().filter(may_apply) {
            let Some((source, told)) = statement.as_probe() else { continue };
            let Some(planned) = unless_final(self.plan(source, Arc::clone(catalog)).await)? else {
                continue;
            };
            let columns = planned.columns.as_deref().unwrap_or_default();
            if let Plan::Read(plan) = &planned.plan
                && let [table] = &plan.bound.relations[..]
                && copy.table.last() == Some(&table.name)
            {
                *is_current.entry(&*source.sql).or_default() |=
                    !misleads(&told, columns, &copy.columns);
            }
        }
        Ok(is_current.values().any(|is_current| !is_current))
    }

    /// The query that asyncpg always prepares for a load, if it has not done so on this connection.
    async fn probe_made_elsewhere(&self, copy: &CopyFrom) -> Result<Option<Arc<Source>>> {
        if !self.guest.is_asyncpgs_copy {
            return Ok(None);
        }
        let quoted = |names: &[String], between| {
            Vec::from_iter(names.iter().map(|it| format!("\"{}\"", it.replace('"', "\"\""))))
                .join(between)
        };
        let columns =
            if copy.columns.is_empty() { "*".into() } else { quoted(&copy.columns, ", ") };
        let sql = format!("SELECT {columns} FROM {} LIMIT 1", quoted(&copy.table, "."));
        let is_own = |it: &Statement| {
            self.is_guests_own(it) && it.as_probe().is_some_and(|(source, _)| *source.sql == sql)
        };
        if self.statements.all().any(is_own) {
            return Ok(None);
        }
        self.with_text(&sql, |shared, sql| shared.sources.get(sql, &[])).await.map(Some)
    }
}

/// Whether data for the `loaded` columns, or for all, would have another type by the old description.
/// With another number of columns, the data itself is refused.
fn misleads(told: &[Column], today: &[Column], loaded: &[String]) -> bool {
    let differs = |(old, new): (&Column, &Column)| {
        old.ty.base() != new.ty.base() && !(old.ty.is_string() && new.ty.is_string())
    };
    let is_loaded = |column: &&Column| loaded.is_empty() || loaded.contains(&column.name);
    let namesake = |old: &Column| today.iter().find(|new| new.name == old.name);
    told.iter().filter(is_loaded).any(|old| namesake(old).is_some_and(|new| differs((old, new))))
        || loaded.is_empty() && told.len() == today.len() && told.iter().zip(today).any(differs)
}
