//! Rows in bulk, for `COPY`.

use std::sync::Arc;

use daybook_catalog::{Catalog, Command, Privileges, RoleId};
use daybook_query::{Binder, Env, Extensions, OutputColumn, Viewer, identifier, map_in_parallel};
use daybook_value::{Labels, Result, SqlError, SqlState, Value};
use sqlparser::ast;

use super::Scope;
use super::insert::Layout;
use super::new_keys::NewKeys;
use super::policies::Policies;
use super::rules::Rules;
use super::staging::Staging;
use crate::run::ROWS_PER_CHECK;
use crate::{Execution, names};

/// Inserts rows that already have their columns' types. Like a [`crate::Plan`], it may only run in
/// a transaction that sees its catalog, and it may block its thread.
pub struct Loader {
    catalog: Arc<Catalog>,
    rules: Rules,
    layout: Layout,
    columns: Vec<OutputColumn>,
    /// The places of those that are enums. Their values come as text.
    enums: Vec<(usize, Labels)>,
}

impl Loader {
    /// No `columns` mean all but the generated ones. As in PostgreSQL, they may include identities.
    pub fn new(
        table: &ast::ObjectName,
        columns: &[ast::Ident],
        catalog: &Arc<Catalog>,
        extensions: &dyn Extensions,
    ) -> Result<Self> {
        let binder = &mut Binder::new(catalog, extensions, Vec::new());
        let scope = Scope { catalog, is_past: false, extensions, binder };
        let rules = scope.rules(table)?;
        let table = &rules.table;
        let mut given = names::places(table, columns.iter().map(identifier))?;
        let is_generated = |place: &usize| table.columns[*place].generated.is_some();
        if let Some(place) = given.iter().copied().find(is_generated) {
            let message = format!("column \"{}\" is a generated column", table.columns[place].name);
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message)
                .with_hint("Leave it out of the data."));
        }
        if given.is_empty() {
            given.extend((0..table.columns.len()).filter(|place| !is_generated(place)));
        }
        let columns = given.iter().map(|&place| &table.columns[place]);
        let columns = columns.map(|c| OutputColumn { name: c.name.clone(), ty: c.ty }).collect();
        let labels = |&place: &usize| Some((place, catalog.labels(table.columns[place].ty)?));
        let enums = given.iter().filter_map(labels).collect();
        let layout = Layout::new(table, given, &scope)?;
        Ok(Self { catalog: Arc::clone(catalog), rules, layout, columns, enums })
    }

    pub fn columns(&self) -> &[OutputColumn] {
        &self.columns
    }

    pub fn target(&self) -> super::Target<'_> {
        super::Target {
            table: &self.rules.table,
            given: &self.layout.given,
            assigned: &[],
            passes_conflicts: false,
        }
    }

    /// Inserts one batch, and counts it. Foreign keys must hold at the batch's end. With no rows,
    /// it only checks the privilege.
    pub fn load(
        &self,
        run: &mut Execution<'_>,
        rows: impl IntoIterator<Item = Vec<Value>>,
    ) -> Result<u64> {
        let rules = &self.rules_for(run)?;
        let (mut staging, mut row) = self.start(rules, run.role);
        for values in rows {
            self.stage(values, &mut row, (run, &run.env()), &mut staging)?;
            // Row by row, so that the caller knows which one was a duplicate. But a policy must not
            // meet the statement's own rows.
            if !rules.policies.inserted.as_ref().is_some_and(|test| test.reads(rules.table.id)) {
                staging.write_keys(run)?;
            }
        }
        staging.write(run)?;
        Ok(staging.into_results().0)
    }

    /// Whether [`Loader::load_in_bulk`] may be given several pieces. It may not if a row's key or
    /// values depend on the rows before it.
    pub fn takes_pieces(&self) -> bool {
        !self.rules.table.key.is_empty()
            && self.layout.is_order_free()
            && !self.rules.checks.iter().any(|check| check.test.is_volatile())
    }

    /// As [`Loader::load`], and quicker for many rows: each piece is read on any thread. But
    /// duplicates are found only at the end, so an error need not be the first.
    pub fn load_in_bulk(
        &self,
        run: &mut Execution<'_>,
        pieces: Vec<impl Iterator<Item = Result<Vec<Value>>> + Send>,
    ) -> Result<u64> {
        let rules = &self.rules_for(run)?;
        let (mut all, _) = self.start(rules, run.role);
        let pieces = {
            let (run, env) = (&*run, run.env());
            map_in_parallel(pieces, true, &env, |rows| {
                let ((mut staging, mut row), mut writes) =
                    (self.start(rules, run.role), NewKeys::default());
                for values in rows {
                    self.stage(values?, &mut row, (run, &env), &mut staging)?;
                    staging.move_new_keys(&mut writes);
                }
                Ok((staging, writes))
            })?
        };
        let mut writes = Vec::new();
        for (staging, keys) in pieces {
            all.absorb(staging);
            writes.push(keys);
        }
        all.write_new_keys(run, writes)?;
        all.write(run)?;
        Ok(all.into_results().0)
    }

    /// Checks the privileges, and adds the role's policies.
    fn rules_for(&self, run: &Execution<'_>) -> Result<Rules> {
        let table = &self.rules.table;
        self.catalog.check_columns(run.role, table, Privileges::INSERT, &self.layout.given)?;
        let viewer = Viewer::new(&self.catalog, run.role);
        let mut binder =
            Binder::new(&self.catalog, run.extensions, Vec::new()).with_viewer(Some(viewer));
        let policies = Policies::bind(&mut binder, table, &[Command::Insert], false)?;
        let guards = binder.finish()?.guards;
        guards.check(viewer)?;
        guards.enter(&run.env())?;
        Ok(Rules { policies, ..self.rules.clone() })
    }

    /// Room for changes, and for one row.
    fn start<'s>(&'s self, rules: &'s Rules, role: RoleId) -> (Staging<'s>, Vec<Value>) {
        (
            Staging::new((&self.catalog, role), rules, None),
            vec![Value::Null; rules.table.columns.len()],
        )
    }

    fn stage(
        &self,
        values: Vec<Value>,
        row: &mut [Value],
        (run, env): (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<()> {
        if staging.count() % ROWS_PER_CHECK == ROWS_PER_CHECK - 1 {
            env.check()?;
        }
        if values.len() != self.layout.given.len() {
            return Err(SqlError::internal("a loaded row has the wrong number of values"));
        }
        values.into_iter().zip(&self.layout.given).for_each(|(value, &place)| row[place] = value);
        for (place, labels) in &self.enums {
            row[*place] = labels.resolve(std::mem::take(&mut row[*place]))?;
        }
        self.layout.complete(row, (run, env), staging)?;
        staging.insert(run, row)?;
        staging.report(run, env, row)
    }
}
