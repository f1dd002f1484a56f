//! The system relations as a view of an earlier release saw them. Its `*` must keep its columns.
//!
//! 0.3.0 changed two of the tables. A release that changes another must do the same for the views before it.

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

/// `*` leaves out the columns that a system view has gained since its release. Only a statement may name them.
pub(super) fn hide_later_columns(view: &str, columns: &mut Vec<Column>, is_statement: bool) {
    columns.retain_mut(|column| {
        column.hidden = view == "columns"
            && column.name.starts_with("identity_")
            && column.name != "identity_generation";
        is_statement || !column.hidden
    });
}
