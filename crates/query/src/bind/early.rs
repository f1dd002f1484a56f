//! The system relations as a view of 0.2.0 or earlier saw them. Its `*` must keep its columns.
//!
//! 0.3.0 changed these two. A release that changes another must do the same for the views before it.

use super::scope::Column;

const PG_CONSTRAINT: [&str; 8] = [
    "oid",
    "conrelid",
    "conname",
    "connamespace",
    "contype",
    "condeferrable",
    "condeferred",
    "convalidated",
];

pub(super) fn restore_columns(relation: &str, columns: &mut Vec<Column>) {
    match relation {
        "reads" => columns.retain(|column| column.name != "person"),
        "pg_constraint" => columns.sort_by_key(|column| {
            PG_CONSTRAINT.iter().position(|name| *name == column.name).unwrap_or(usize::MAX)
        }),
        _ => {}
    }
}
