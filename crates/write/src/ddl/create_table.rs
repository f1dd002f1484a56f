//! `CREATE TABLE`.

use daybook_catalog::{Catalog, Column, Table};
use daybook_format::Space;
use daybook_query::{OutputColumn, identifier};
use daybook_value::{Result, SqlError, SqlState, Type};
use sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use sqlparser::ast::{self, TableConstraint};

use super::columns::{check_column_name, check_room, storable};
use super::{Editor, already_exists, with_editor};
use crate::errors::refuse_if;
use crate::{Execution, Outcome};

impl Editor<'_, '_> {
    pub(super) fn create_table(&mut self, create: &ast::CreateTable) -> Result<()> {
        check_clauses(create)?;
        refuse_if(create.columns.is_empty(), "a table without columns")?;
        refuse_if(create.with_data.is_some(), "WITH DATA and no query")?;
        let Some(id) = self.add_table(create)? else { return Ok(()) };
        let mut constraints = Vec::new();
        for column in &create.columns {
            constraints.extend(self.add_column(id, column)?);
        }
        create.columns.iter().try_for_each(|column| self.set_generation(id, column))?;
        constraints.extend_from_slice(&create.constraints);
        // A foreign key may point at a key that is declared after it.
        constraints.sort_by_key(|constraint| matches!(constraint, TableConstraint::ForeignKey(_)));
        constraints.iter().try_for_each(|constraint| self.add_constraint(id, constraint))
    }

    /// Adds it with no columns yet. `None` if it is skipped.
    fn add_table(&mut self, create: &ast::CreateTable) -> Result<Option<Space>> {
        let name = self.to_create(&create.name)?;
        if self.is_taken(&name) {
            return self.skip_if(create.if_not_exists, already_exists(&name.name)).map(|()| None);
        }
        let id = self.new_relation(&name)?;
        self.catalog.give_default_grants(id);
        self.catalog.put_relation(Table { schema: name.schema, ..Table::new(id, name.name) });
        Ok(Some(id))
    }

    fn add_outputs(
        &mut self,
        id: Space,
        names: &[ast::ColumnDef],
        outputs: &[OutputColumn],
    ) -> Result<()> {
        let mut table = self.table(id);
        for (place, OutputColumn { name, ty }) in outputs.iter().enumerate() {
            let name = names.get(place).map_or_else(|| name.clone(), |it| identifier(&it.name));
            check_column_name(&table, &name).map_err(|it| it.with_hint("Give it an alias."))?;
            check_room(&table)?;
            refuse_if(*ty == Type::INT2VECTOR, "a column of type int2vector")?;
            // The query may be of the past.
            if ty.enum_id().is_some() && self.catalog.labels(*ty).is_none() {
                let message = format!("the type of column \"{name}\" has been dropped");
                return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message)
                    .with_hint("Cast it to text."));
            }
            table.add_column(Column::new(name, storable(*ty)?));
        }
        self.catalog.put_relation(table);
        Ok(())
    }
}

/// Makes a table for a query's rows, and gives its id unless it was skipped.
pub(crate) fn create_table_for(
    create: &ast::CreateTable,
    outputs: &[OutputColumn],
    before: &Catalog,
    run: &mut Execution<'_>,
) -> Result<(Outcome, Option<Space>)> {
    check_clauses(create)?;
    let is_name =
        |it: &ast::ColumnDef| it.data_type.to_string() == "unknown" && it.options.is_empty();
    if !(create.columns.iter().all(is_name) && create.constraints.is_empty()) {
        return Err(SqlError::syntax("CREATE TABLE ... AS takes only the names of columns"));
    }
    if create.columns.len() > outputs.len() {
        return Err(SqlError::syntax("too many column names were specified"));
    }
    refuse_if(outputs.is_empty(), "a table without columns")?;
    let mut id = None;
    let outcome = with_editor("CREATE TABLE AS", before, run, |editor| {
        id = editor.add_table(create)?;
        id.map_or(Ok(()), |id| editor.add_outputs(id, &create.columns, outputs))
    })?;
    Ok((outcome, id))
}

/// Refuses a statement that is more than its name, columns and constraints.
fn check_clauses(create: &ast::CreateTable) -> Result<()> {
    refuse_if(create.temporary || create.unlogged, "a temporary or unlogged table")?;
    let plain = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .constraints(create.constraints.clone())
        .with_data(create.with_data.map(|with| ast::WithData { statistics: None, ..with }))
        .build();
    refuse_if(plain != *create, "a clause of CREATE TABLE besides columns and constraints")
}
