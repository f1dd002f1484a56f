//! The tables that a visitor may read, as they are today and as they were at a position.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use daybook_catalog::{Column, PUBLIC, Table};
use daybook_value::{Result, Type};
use serde_json::{Value as Document, json};

use crate::error::Answer;
use crate::logins::Visitor;
use crate::moments::parse_position;
use crate::timeline::shows_stored_rows;
use crate::{Console, Surroundings};

pub async fn tables<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(position): Json<String>,
) -> Answer<Json<Document>> {
    let (position, session) =
        (parse_position(&position)?, console.engine.resume(&pass, &[]).await?);
    let mut tables = session.readable_tables(|_| true).await?;
    tables.sort_by_cached_key(|(it, _)| (it.schema != PUBLIC, it.qualified_name()));
    let described = tables.iter().map(|(today, lineage)| {
        let was = lineage.at(position).map(|then| describe(then, today));
        let (id, since) =
            (today.id.0.to_string(), session.readable_since(today, lineage)?.to_string());
        Ok(json!({ "id": id, "is": describe(today, today), "was": was, "readableSince": since }))
    });
    Ok(Json(described.collect::<Result<_>>()?))
}

fn describe(table: &Table, today: &Table) -> Document {
    let columns = table.columns.iter().map(|it| json!({ "name": it.name, "kind": kind(it.ty) }));
    let key: Vec<_> = key_columns(table, today).iter().map(|column| &column.name).collect();
    json!({
        // Bare, it could be taken for a table of another schema.
        "name": if table.name.contains('.') { spelt(table) } else { table.qualified_name().to_string() },
        "sql": spelt(table),
        "columns": columns.collect::<Vec<_>>(),
        "key": key,
        "isKeyed": table.primary_key().is_some(),
        "hasStoredRows": shows_stored_rows(table),
    })
}

/// A table's name in a statement. It always has the schema, so no `search_path` changes its meaning.
pub fn spelt(table: &Table) -> String {
    table.qualified_name().quoted()
}

/// What the columns of today's primary key were in `table`. None, if it lacked any of them.
pub fn key_columns<'a>(table: &'a Table, today: &Table) -> Vec<&'a Column> {
    let places = today.primary_key().map_or(&[][..], |(_, _, places)| places);
    let then =
        |&place: &usize| Some(&table.columns[table.place_of_cell(today.columns[place].cell)?]);
    places.iter().map(then).collect::<Option<_>>().unwrap_or_default()
}

/// How a column is searched.
fn kind(ty: Type) -> &'static str {
    match ty {
        Type::Date => "date",
        Type::Timestamp(_) | Type::TimestampTz(_) => "time",
        Type::Bool => "boolean",
        _ if ty.category() == 'N' => "number",
        _ if ty.category() == 'E' => "label",
        _ if ty.is_string() || ty == Type::Uuid => "text",
        _ => "other",
    }
}
