//! What a schema change does to the definitions that are stored as text.
//!
//! They are bound afresh by each statement, so they are judged here in the same way: by binding them.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, Relation, View};
use daybook_format::Space;
use daybook_query::{Binder, Bound, BoundIndex, ColumnUse, parse_query};
use daybook_value::{Result, SqlError, SqlState};

use super::Editor;
use crate::dml::{Generated, bind_check, bind_default, bind_domain};
use crate::errors::refuse_if;

impl Editor<'_, '_> {
    pub(super) fn views_over(&self, id: Space) -> Vec<Arc<View>> {
        let views = self.catalog.views().filter(|view| view.sources.iter().any(|it| it.id == id));
        views.cloned().collect()
    }

    /// The views whose own queries use a column, in any way.
    pub(super) fn views_using(&self, table: Space, cell: u16) -> Vec<Arc<View>> {
        let mut views = self.views_over(table);
        views.retain(|view| {
            let used = ColumnUse { table, cell, through: Some(view.id) };
            self.read(&self.catalog, view).map_or(true, |bound| bound.columns.contains(&used))
        });
        views
    }

    /// The views over a table that the statement has so far made unreadable.
    pub(super) fn views_broken(&self, table: Space) -> Vec<Arc<View>> {
        let mut views = self.views_over(table);
        views.retain(|view| self.breakage(&Relation::View(Arc::clone(view))).is_err());
        views
    }

    /// Drops the views that `change` takes with it, those over them, and the policies that need any of it.
    /// Without `cascade`, refuses.
    pub(super) fn drop_views(
        &mut self,
        mut views: Vec<Arc<View>>,
        change: &str,
        cascade: bool,
    ) -> Result<()> {
        while let Some(view) = views.pop() {
            if self.catalog.relation_by_id(view.id).is_some() {
                self.cascade_to(&format!("view {}", view.qualified_name()), change, cascade)?;
                self.catalog.remove_relation(view.id);
                views.extend(self.views_over(view.id));
            }
        }
        self.drop_broken_policies(change, cascade)
    }

    /// Ends every schema change. Refuses one that would leave a definition which cannot be used.
    pub(super) fn check_definitions(&self) -> Result<()> {
        let is_changed = |it: &&Relation| {
            self.before
                .relation_by_id(it.id())
                .is_none_or(|old| !std::ptr::eq(old, *it) && old != *it)
        };
        let touched = self.catalog.touched_since(self.before).into_iter();
        let touched = touched.filter_map(|id| self.catalog.relation_by_id(id));
        let mut seen = BTreeSet::from_iter(touched.filter(is_changed).map(Relation::id));
        let mut waiting = Vec::from_iter(seen.iter().copied());
        while let Some(id) = waiting.pop() {
            self.run.env().check()?;
            self.catalog.relation_by_id(id).map_or(Ok(()), |relation| self.breakage(relation))?;
            if let Some(table) = self.catalog.table_by_id(id) {
                // `COPY` would have no column to carry its rows.
                let is_all_generated = table.columns.iter().all(|it| it.generated.is_some());
                refuse_if(
                    is_all_generated && !table.columns.is_empty(),
                    "a table of only generated columns",
                )?;
                let parents = table.foreign_keys.iter().map(|foreign| foreign.parent);
                let mut tables = parents.chain([id]).filter_map(|id| self.catalog.table_by_id(id));
                tables.try_for_each(|table| self.check_cascades(table))?;
            }
            waiting.extend(
                self.views_over(id).iter().map(|view| view.id).filter(|&id| seen.insert(id)),
            );
        }
        Ok(())
    }

    /// What was unusable before the statement does not count, so that it can be mended bit by bit.
    pub(super) fn breakage(&self, relation: &Relation) -> Result<()> {
        let Err(error) = self.bind_stored(&self.catalog, relation) else { return Ok(()) };
        let is_rewritten = |old: &Relation| {
            old.as_view().map(|view| &view.sql) != relation.as_view().map(|view| &view.sql)
        };
        match self.before.relation_by_id(relation.id()) {
            Some(old) if !is_rewritten(old) && self.bind_stored(self.before, old).is_err() => {
                Ok(())
            }
            _ => Err(error.with_hint(format!("\"{}\" would be left unusable.", relation.name()))),
        }
    }

    fn bind_stored(&self, catalog: &Catalog, relation: &Relation) -> Result<()> {
        let extensions = self.run.extensions;
        match relation {
            Relation::Table(table) => {
                BoundIndex::all(catalog, table)?;
                Generated::all(catalog, table)?;
                let (mut checks, mut columns) = (table.checks.iter(), table.columns.iter());
                checks.try_for_each(|check| {
                    bind_check(catalog, extensions, table, check).map(drop)
                })?;
                columns.try_for_each(|column| bind_default(catalog, extensions, column).map(drop))
            }
            Relation::View(view) => self.read(catalog, view).map(drop),
            Relation::Type(defined) if let Some(domain) = defined.as_domain() => {
                bind_default(catalog, extensions, &domain.value)?;
                bind_domain(catalog, extensions, (&defined.name, domain), 0).map(drop)
            }
            Relation::Sequence(_) | Relation::Type(_) => Ok(()),
        }
    }

    /// Binds a query of the whole view, which must have the columns that it was declared with.
    pub(super) fn read(&self, catalog: &Catalog, view: &View) -> Result<Bound> {
        let query = parse_query(&format!("SELECT * FROM {}", view.qualified_name().quoted()))?;
        let mut binder = Binder::new(catalog, self.run.extensions, Vec::new());
        let plan = binder.query(&query)?;
        let is_kept = view.columns.iter().zip(plan.columns()).all(|(old, new)| old.admits(new.ty));
        if !is_kept || plan.columns().len() != view.columns.len() {
            let message = format!("the columns of view \"{}\" would change", view.name);
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        binder.finish()
    }
}
