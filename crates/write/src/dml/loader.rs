//! Rows in bulk, for `COPY`.

use std::sync::Arc;

use daybook_catalog::{Catalog, Privileges};
use daybook_query::{Binder, Extensions, OutputColumn, identifier};
use daybook_value::{Result, SqlError, Value};
use sqlparser::ast;

use super::Scope;
use super::insert::Layout;
use super::rules::Rules;
use super::staging::Staging;
use crate::run::ROWS_PER_CHECK;
use crate::{Run, names};

/// Inserts rows that already have their columns' types. Like a [`crate::Plan`], it may only run in
/// a transaction that sees its catalog, and it may block its thread.
pub struct Loader {
    catalog: Arc<Catalog>,
    rules: Rules,
    layout: Layout,
    columns: Vec<OutputColumn>,
}

impl Loader {
    /// No `columns` mean all of them. As in PostgreSQL, they may include identity columns.
    pub fn new(
        table: &ast::ObjectName,
        columns: &[ast::Ident],
        catalog: &Arc<Catalog>,
        extensions: &dyn Extensions,
    ) -> Result<Self> {
        let binder = &mut Binder::new(catalog, extensions, Vec::new());
        let scope = Scope { catalog, extensions, binder };
        let rules = scope.rules(table)?;
        let table = &rules.table;
        let mut given = names::places(table, columns.iter().map(identifier))?;
        if given.is_empty() {
            given.extend(0..table.columns.len());
        }
        let columns = given.iter().map(|&place| &table.columns[place]);
        let columns = columns.map(|c| OutputColumn { name: c.name.clone(), ty: c.ty }).collect();
        let layout = Layout::new(table, given, &scope)?;
        Ok(Self { catalog: Arc::clone(catalog), rules, layout, columns })
    }

    pub fn columns(&self) -> &[OutputColumn] {
        &self.columns
    }

    /// Inserts one batch, and counts it. Foreign keys must hold at the batch's end. With no rows,
    /// it only checks the privilege.
    pub fn load(
        &self,
        run: &mut Run<'_>,
        rows: impl IntoIterator<Item = Vec<Value>>,
    ) -> Result<u64> {
        // Row by row, so that the caller knows which one was a duplicate.
        self.insert(run, rows, |staging, run| staging.write_keys(run))
    }

    /// As [`Loader::load`], and quicker for many rows. But duplicates are found only at the end,
    /// so an error need not be the first, nor about the row last taken.
    pub fn load_in_bulk(
        &self,
        run: &mut Run<'_>,
        rows: impl IntoIterator<Item = Vec<Value>>,
    ) -> Result<u64> {
        self.insert(run, rows, |_, _| Ok(()))
    }

    fn insert(
        &self,
        run: &mut Run<'_>,
        rows: impl IntoIterator<Item = Vec<Value>>,
        after_row: impl Fn(&mut Staging<'_>, &mut Run<'_>) -> Result<()>,
    ) -> Result<u64> {
        let table = &self.rules.table;
        self.catalog.check(run.role, table.id, &table.name, Privileges::INSERT)?;
        let mut staging = Staging::new(&self.catalog, &self.rules, None);
        let mut row = vec![Value::Null; table.columns.len()];
        for (count, values) in (1..).zip(rows) {
            let env = run.env();
            if count % ROWS_PER_CHECK == 0 {
                env.check()?;
            }
            if values.len() != self.layout.given.len() {
                return Err(SqlError::internal("a loaded row has the wrong number of values"));
            }
            values
                .into_iter()
                .zip(&self.layout.given)
                .for_each(|(value, &place)| row[place] = value);
            self.layout.complete(&mut row, (run, &env), &mut staging)?;
            staging.insert(run, &row)?;
            staging.report(run, &env, &mut row)?;
            drop(env);
            after_row(&mut staging, run)?;
        }
        staging.write_new_keys_sorted(run)?;
        staging.write(run)?;
        Ok(staging.into_results().0)
    }
}
