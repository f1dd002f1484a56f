//! Defining generated columns. No row is ever rewritten, so nothing may change what one would be.

use daybook_catalog::{Action, Catalog, ForeignKey, Table};
use daybook_format::Space;
use daybook_query::{Yield, identifier};
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast::{self, ColumnOption};

use super::Editor;
use crate::dml::Generated;
use crate::names;

/// The expression that a column is generated from, if it is.
pub(super) fn expression_of(definition: &ast::ColumnDef) -> Result<Option<&ast::Expr>> {
    let mut found = definition.options.iter().filter_map(|it| match &it.option {
        ColumnOption::Generated { generation_expr, .. } => generation_expr.as_ref(),
        _ => None,
    });
    match (found.next(), found.next()) {
        (only, None) => Ok(only),
        _ => Err(SqlError::syntax("multiple generation clauses specified for a column")),
    }
}

impl Editor<'_, '_> {
    /// Completes a column that has been added, once those that it may read have been too.
    pub(super) fn set_generation(&mut self, id: Space, definition: &ast::ColumnDef) -> Result<()> {
        let Some(written) = expression_of(definition)? else { return Ok(()) };
        let mut table = self.table(id);
        let place = names::place(&table, &identifier(&definition.name))?;
        let column = &table.columns[place];
        if column.default.is_some() || column.identity.is_some() {
            return Err(no_default(&column.name));
        }
        let (formula, _) = self.formula(&table, written, Yield::Column(column.ty))?;
        table.columns[place].generated = Some(Box::new(formula));
        let all = Generated::all(&self.catalog, &table)?;
        if let Some(read) = all.iter().find(|read| all.iter().any(|it| it.reads_any(&[read.place])))
        {
            let name = &table.columns[read.place].name;
            let message =
                format!("cannot use generated column \"{name}\" in a generation expression");
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
        if !self.is_new(id) && self.has_rows(&table)? {
            return Err(SqlError::unsupported("adding a generated column to a table with rows")
                .with_detail("No change of schema rewrites a row.")
                .with_hint(
                    "Put the expression in a view, and in an index if it is searched for.",
                ));
        }
        self.catalog.put_relation(table);
        Ok(())
    }

    /// Cascades are all worked out before any generated column is, so they can neither set one nor go
    /// on from one.
    pub(super) fn check_cascades(&self, table: &Table) -> Result<()> {
        let sets = |foreign: &&ForeignKey| {
            matches!(foreign.on_update, Action::Cascade | Action::SetNull)
                || foreign.on_delete == Action::SetNull
        };
        for generated in Generated::all(&self.catalog, table)? {
            let referred = self.catalog.references_to(table.id).map(|(_, it)| it.parent_key);
            let mut keys = referred.chain(table.declared_primary_key().map(|key| key.space));
            let is_in_key = keys
                .any(|key| table.places_of(key).is_some_and(|it| it.contains(&generated.place)));
            let column = &table.columns[generated.place].name;
            for ForeignKey { name, columns, .. } in table.foreign_keys.iter().filter(sets) {
                if columns.contains(&generated.place) {
                    return Err(SqlError::syntax(format!(
                        "foreign key \"{name}\" has an action that would set generated column \"{column}\""
                    )));
                }
                if is_in_key && generated.reads_any(columns) {
                    return Err(SqlError::unsupported(format_args!(
                        "an action of foreign key \"{name}\" that would change the generated key \"{column}\""
                    ))
                    .with_hint("Use NO ACTION or RESTRICT."));
                }
            }
        }
        Ok(())
    }
}

/// The names of the generated columns that read one.
pub(super) fn readers_of(catalog: &Catalog, table: &Table, place: usize) -> Result<Vec<String>> {
    let readers = Generated::all(catalog, table)?.into_iter().filter(|it| it.reads_any(&[place]));
    Ok(readers.map(|it| table.columns[it.place].name.clone()).collect())
}

pub(super) fn no_default(column: &str) -> SqlError {
    SqlError::syntax(format!("generated column \"{column}\" can have no default or identity"))
}
