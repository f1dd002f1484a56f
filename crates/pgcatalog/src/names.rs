//! `regclass` and `regnamespace`: from names to OIDs and back.

use std::sync::Arc;

use daybook_catalog::{Catalog, Relation, RoleId, Table};
use daybook_query::sqlparser::dialect::PostgreSqlDialect;
use daybook_query::sqlparser::parser::Parser;
use daybook_query::{identifier, is_catalog_name};
use daybook_value::{ObjectNames, Result, SqlError, SqlState, Type, quote_identifier};

use crate::objects::{ARRAY_IN, NAMESPACES, Oid, index_oid, indexes, oid_of, sequences};
use crate::tables::TABLES;
use crate::{PgCatalog, Schema, is_pg_catalog};

/// Far more than two quoted names and a dot.
const MAX_NAME_BYTES: usize = 1024;

/// A [`Schema`] that owns its catalogs, for results that are written after their statement ends.
pub struct Names {
    pub catalog: Arc<Catalog>,
    pub today: Arc<Catalog>,
    pub role: RoleId,
}

impl Names {
    fn schema(&self) -> Schema<'_> {
        Schema { catalog: &self.catalog, today: &self.today, role: self.role, views: None }
    }
}

impl ObjectNames for Names {
    fn oid_of(&self, ty: Type, name: &str) -> Result<u32> {
        let missing =
            |state, kind| SqlError::new(state, format!("{kind} \"{name}\" does not exist"));
        let oid = match ty {
            Type::RegClass => self.schema().existing_class(name)?,
            Type::RegNamespace => namespace_named(name)
                .ok_or_else(|| missing(SqlState::INVALID_SCHEMA_NAME, "schema"))?,
            _ if matches!(name, "array_in" | "pg_catalog.array_in") => ARRAY_IN,
            _ => return Err(SqlError::unsupported(format_args!("looking up a {ty}"))),
        };
        Ok(oid as u32)
    }

    fn name_of(&self, ty: Type, oid: u32) -> Option<String> {
        let name = match ty {
            Type::RegClass => self.schema().class_name(oid.into())?,
            Type::RegNamespace => NAMESPACES.iter().find(|n| n.0 == Oid::from(oid))?.1.to_owned(),
            _ if ARRAY_IN == Oid::from(oid) => "array_in".to_owned(),
            _ => return None,
        };
        Some(quote_identifier(&name).to_string())
    }
}

/// The schema and the name in `text`, which is written as in a statement.
fn split(text: &str) -> Option<(Option<String>, String)> {
    let text = Some(text).filter(|text| text.len() <= MAX_NAME_BYTES)?;
    let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(text).ok()?;
    match parser.parse_multipart_identifier().ok()?.as_slice() {
        [name] => Some((None, identifier(name))),
        [schema, name] => Some((Some(identifier(schema)), identifier(name))),
        [database, schema, name] if identifier(database) == "daybook" => {
            Some((Some(identifier(schema)), identifier(name)))
        }
        _ => None,
    }
}

pub fn namespace_named(text: &str) -> Option<Oid> {
    let (None, name) = split(text)? else { return None };
    NAMESPACES.iter().find(|namespace| namespace.1 == name).map(|namespace| namespace.0)
}

fn parts_of(table: &Table) -> impl Iterator<Item = (Oid, String)> {
    let indexes = indexes(table).map(|i| (index_oid(table.id, i.space), i.name.clone()));
    indexes.chain(sequences(table).map(|s| (s.oid(), s.name())))
}

/// The OID and name of a relation, and of each of its indexes and sequences.
pub fn classes_of(relation: &Relation) -> impl Iterator<Item = (Oid, String)> {
    let parts = relation.as_table().into_iter().flat_map(|table| parts_of(table));
    [(oid_of(relation.id()), relation.name().to_owned())].into_iter().chain(parts)
}

/// The name that a `regclass` constant has in the schema `public`, if that is where it points.
pub fn public_class(text: &str) -> Option<String> {
    let (schema, name) = split(text)?;
    is_in_public(schema.as_deref(), &name).then_some(name)
}

fn is_in_public(schema: Option<&str>, name: &str) -> bool {
    schema.map_or_else(|| !is_catalog_name(&PgCatalog, name), |schema| schema == "public")
}

impl Schema<'_> {
    /// The OID and name of each index and sequence.
    fn parts(self) -> impl Iterator<Item = (Oid, String)> {
        self.tables().flat_map(parts_of)
    }

    pub(crate) fn class_named(self, text: &str) -> Option<Oid> {
        let (schema, name) = split(text)?;
        let is_public = is_in_public(schema.as_deref(), &name);
        if let Some(relation) = self.catalog.relation_in("public", &name).filter(|_| is_public) {
            return self.sees(relation.id()).then(|| oid_of(relation.id()));
        }
        match TABLES.iter().find(|table| table.name == name) {
            Some(table) if is_pg_catalog(schema.as_deref()) => Some(table.oid),
            _ => self.parts().find(|part| is_public && part.1 == name).map(|part| part.0),
        }
    }

    pub(crate) fn existing_class(self, text: &str) -> Result<Oid> {
        self.class_named(text).ok_or_else(|| {
            SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{text}\" does not exist"))
        })
    }

    pub(crate) fn class_name(self, oid: Oid) -> Option<String> {
        let system = || Some(TABLES.iter().find(|table| table.oid == oid)?.name.to_owned());
        let part = || Some(self.parts().find(|part| part.0 == oid)?.1);
        self.relation(oid).map(|relation| relation.name().to_owned()).or_else(system).or_else(part)
    }
}
