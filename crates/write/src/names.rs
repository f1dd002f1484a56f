//! From the names in a statement to the things that they stand for.

use std::fmt::Display;

use daybook_catalog::{Catalog, Relation, SYSTEM_SCHEMAS, Schema, SearchPath, Table};
use daybook_query::is_value_word;
pub(crate) use daybook_query::qualified_name as split;
use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;

use crate::errors::denied;
use crate::limits::MAX_NAME_BYTES;

/// A name that may not be qualified.
pub(crate) fn bare(name: &ast::ObjectName) -> Result<String> {
    match split(name)? {
        (None, name) => Ok(name),
        _ => Err(SqlError::unsupported(format_args!("the qualified name {name} here"))),
    }
}

/// One that statements may change.
pub(crate) fn schema<'c>(catalog: &'c Catalog, name: &str) -> Result<&'c Schema> {
    check_not_system(name)?;
    catalog.schema(name).ok_or_else(|| no_schema(name))
}

fn check_not_system(schema: &str) -> Result<()> {
    if SYSTEM_SCHEMAS.contains(&schema) {
        return Err(denied(format!("permission denied: schema {schema} is read-only")));
    }
    Ok(())
}

pub(crate) fn no_schema(schema: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{schema}\" does not exist"))
}

pub(crate) fn no_relation(name: impl Display) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist"))
}

/// The one whose rows a statement writes.
pub(crate) fn relation<'c>(
    catalog: &'c Catalog,
    path: &SearchPath,
    name: &ast::ObjectName,
) -> Result<&'c Relation> {
    let (schema, name) = split(name)?;
    schema.as_deref().map_or(Ok(()), check_not_system)?;
    let found = catalog.resolve(path, schema.as_deref(), &name);
    found.ok_or_else(|| {
        no_relation(schema.map_or(name.clone(), |schema| format!("{schema}.{name}")))
    })
}

pub(crate) fn wrong_kind(name: &str, wanted: &str) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not {wanted}"))
}

pub(crate) fn place(table: &Table, name: &str) -> Result<usize> {
    table.place(name).ok_or_else(|| no_column(&table.name, name))
}

pub(crate) fn no_column(relation: &str, name: &str) -> SqlError {
    let message = format!("column \"{name}\" of relation \"{relation}\" does not exist");
    SqlError::new(SqlState::UNDEFINED_COLUMN, message)
}

/// The places of a list of columns, none of which may come twice.
pub(crate) fn places(table: &Table, names: impl IntoIterator<Item = String>) -> Result<Vec<usize>> {
    let mut places = Vec::new();
    for name in names {
        let place = place(table, &name)?;
        if places.contains(&place) {
            return Err(repeated_column(&name));
        }
        places.push(place);
    }
    Ok(places)
}

pub(crate) fn repeated_column(name: &str) -> SqlError {
    let message = format!("column \"{name}\" specified more than once");
    SqlError::new(SqlState::DUPLICATE_COLUMN, message)
}

pub(crate) fn column_names<'t>(table: &'t Table, places: &[usize]) -> Vec<&'t str> {
    places.iter().map(|&place| table.columns[place].name.as_str()).collect()
}

/// Checks a name that is about to be given to something.
pub(crate) fn check_new(name: &str) -> Result<()> {
    if name.is_empty() {
        return Err(SqlError::syntax("zero-length delimited identifier"));
    }
    crate::limits::check(name.len(), MAX_NAME_BYTES, "a name", "bytes")
}

/// Refuses a column's name that, written the same way in an expression, would not mean the column.
pub(crate) fn check_not_value_word(name: &ast::Ident) -> Result<()> {
    if is_value_word(name) {
        return Err(SqlError::syntax(format!("syntax error at or near \"{name}\"")).with_hint(
            "It is a reserved word. Choose another name, or always write it in double quotes.",
        ));
    }
    Ok(())
}

/// The first free name of the form `table_columns_suffix`, then `table_columns_suffix1`...
pub(crate) fn invent(
    table: &Table,
    places: &[usize],
    suffix: &str,
    is_taken: impl Fn(&str) -> bool,
) -> String {
    let stem = [vec![table.name.as_str()], column_names(table, places)].concat().join("_");
    numbered(&stem, suffix, is_taken)
}

pub(crate) fn numbered(stem: &str, suffix: &str, is_taken: impl Fn(&str) -> bool) -> String {
    (0..)
        .map(|number| {
            let suffix = if number == 0 { suffix.to_owned() } else { format!("{suffix}{number}") };
            let room = stem.floor_char_boundary(MAX_NAME_BYTES - 1 - suffix.len());
            format!("{}_{suffix}", &stem[..room])
        })
        .find(|name| !is_taken(name))
        .expect("there are more numbers than names")
}

pub(crate) fn no_constraint(table: &Table, name: &str) -> SqlError {
    let message = format!("constraint \"{name}\" of relation \"{}\" does not exist", table.name);
    SqlError::new(SqlState::UNDEFINED_OBJECT, message)
}
