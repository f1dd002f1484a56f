//! `CREATE TABLE`.

use daybook_catalog::Table;
use daybook_value::{Result, SqlError};
use sqlparser::ast::helpers::stmt_create_table::CreateTableBuilder;
use sqlparser::ast::{self, TableConstraint};

use super::{Editor, already_exists};
use crate::errors::refuse_if;

impl Editor<'_, '_> {
    pub(super) fn create_table(&mut self, create: &ast::CreateTable) -> Result<()> {
        check_clauses(create)?;
        let name = self.to_create(&create.name)?;
        if self.is_taken(&name) {
            return self.skip_if(create.if_not_exists, already_exists(&name.name));
        }
        let id = self.new_relation(&name)?;
        self.catalog.give_default_grants(id);
        self.catalog.put_relation(Table { schema: name.schema, ..Table::new(id, name.name) });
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
}

/// Refuses a statement that is more than its name, columns and constraints.
fn check_clauses(create: &ast::CreateTable) -> Result<()> {
    refuse_if(create.temporary || create.unlogged, "a temporary or unlogged table")?;
    if create.query.is_some() {
        return Err(SqlError::unsupported("CREATE TABLE ... AS")
            .with_hint("Create the table, then use INSERT ... SELECT, through daybook.in_parts if it is large."));
    }
    let plain = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .constraints(create.constraints.clone())
        .build();
    refuse_if(plain != *create, "a clause of CREATE TABLE besides columns and constraints")?;
    refuse_if(create.columns.is_empty(), "a table without columns")
}
