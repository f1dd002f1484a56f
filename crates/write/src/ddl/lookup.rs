//! The schema that each name in a schema change belongs to, and the role's right to use it.

use std::sync::Arc;

use daybook_catalog::{PUBLIC, Privileges, QualifiedName, Schema, Table};
use daybook_query::is_catalog_name;
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;

use super::types::type_exists;
use super::{Editor, already_exists};
use crate::names;

impl Editor<'_, '_> {
    /// Where a relation, an index or a sequence is. If there is none, nothing has the name given back.
    pub(super) fn existing(
        &self,
        name: &ast::ObjectName,
        if_exists: bool,
    ) -> Result<QualifiedName> {
        let (path, (schema, name)) = (self.run.extensions.search_path(), names::split(name)?);
        let Some(schema) = schema else {
            // The plainest for messages. No schema's name is empty.
            let nowhere = if self.catalog.is_taken(PUBLIC, &name) { "" } else { PUBLIC };
            return Ok(QualifiedName::new(
                self.catalog.locate(path, &name).unwrap_or(nowhere),
                name,
            ));
        };
        match names::schema(&self.catalog, &schema) {
            Ok(found) => self.catalog.check_schema(self.run.role, found, Privileges::USAGE)?,
            Err(error) if if_exists && error.code == SqlState::INVALID_SCHEMA_NAME => {}
            Err(error) => return Err(error),
        }
        Ok(QualifiedName { schema, name })
    }

    pub(super) fn table_named(&self, name: &ast::ObjectName) -> Result<&Arc<Table>> {
        let name = self.existing(name, false)?;
        let relation =
            self.catalog.relation_named(&name).ok_or_else(|| names::no_relation(&name))?;
        relation.as_table().ok_or_else(|| names::wrong_kind(&name.name, "a table"))
    }

    /// Where a new relation goes.
    pub(super) fn to_create(&self, name: &ast::ObjectName) -> Result<QualifiedName> {
        let (path, (schema, name)) = (self.run.extensions.search_path(), names::split(name)?);
        let schema = schema.as_deref().or(path.iter().next()).ok_or_else(|| {
            SqlError::new(SqlState::INVALID_SCHEMA_NAME, "no schema has been selected to create in")
        })?;
        let name = QualifiedName::new(&self.schema_to_create_in(schema)?.name, name);
        self.check_no_type(&name).map(|()| name)
    }

    /// `IF NOT EXISTS` must not take a type for what it is to make.
    pub(super) fn check_no_type(&self, name: &QualifiedName) -> Result<()> {
        let found = self.catalog.type_named(self.run.extensions.search_path(), &name.quoted());
        found.map_or(Ok(()), |_| Err(type_exists(&name.name)))
    }

    pub(super) fn schema_to_create_in(&self, name: &str) -> Result<&Schema> {
        let schema = names::schema(&self.catalog, name)?;
        self.catalog.check_schema(self.run.role, schema, Privileges::CREATE).map(|()| schema)
    }

    pub(super) fn is_taken(&self, name: &QualifiedName) -> bool {
        self.catalog.is_taken(&name.schema, &name.name)
    }

    /// As PostgreSQL counts them: with indexes and columns' sequences, and without types.
    pub(super) fn is_any_relation(&self, name: &QualifiedName) -> bool {
        self.catalog.relation_named(name).is_some()
            || self.catalog.table_with_part(&name.schema, &name.name).is_some()
    }

    pub(super) fn check_free(&self, schema: &str, name: &str) -> Result<()> {
        names::check_new(name)?;
        if is_catalog_name(self.run.extensions, name) {
            let message = format!("\"{name}\" is the name of a system catalog");
            return Err(SqlError::new(SqlState::RESERVED_NAME, message));
        }
        if self.catalog.is_taken(schema, name) { Err(already_exists(name)) } else { Ok(()) }
    }
}
