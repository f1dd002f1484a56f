//! Indexes and constraints as SQL, in the spelling that tools parse.

use daybook_catalog::{Action, Constraint as KeyKind, Index, Table, Timing};
use daybook_value::quote_identifier;

use crate::Schema;
use crate::objects::Constraint;

fn column_list(table: &Table, places: &[usize]) -> String {
    let column = |place: &usize| quote_identifier(&table.columns[*place].name);
    places.iter().map(column).collect::<Vec<_>>().join(", ")
}

fn indexed_columns(table: &Table, index: &Index) -> String {
    let column = |(position, place): (usize, &usize)| {
        let class = index.classes.get(&position).map_or(String::new(), |name| format!(" {name}"));
        let order = if index.descending.contains(place) { " DESC" } else { "" };
        format!("{}{class}{order}", quote_identifier(&table.columns[*place].name))
    };
    index.columns.iter().enumerate().map(column).collect::<Vec<_>>().join(", ")
}

/// The pretty form leaves out the schema.
pub fn index(table: &Table, index: &Index, is_pretty: bool) -> String {
    format!(
        "CREATE {}INDEX {} ON {}{} USING btree ({})",
        if index.unique { "UNIQUE " } else { "" },
        quote_identifier(&index.name),
        if is_pretty { "" } else { "public." },
        quote_identifier(&table.name),
        indexed_columns(table, index),
    )
}

/// An action's letter in `pg_constraint`, and its words.
pub fn action(action: Action) -> (&'static str, &'static str) {
    match action {
        Action::NoAction => ("a", "NO ACTION"),
        Action::Restrict => ("r", "RESTRICT"),
        Action::Cascade => ("c", "CASCADE"),
        Action::SetNull => ("n", "SET NULL"),
    }
}

pub fn constraint(schema: Schema, table: &Table, constraint: &Constraint) -> Option<String> {
    let text = match constraint {
        Constraint::Key(index) => {
            let is_primary = index.constraint == Some(KeyKind::PrimaryKey);
            let kind = if is_primary { "PRIMARY KEY" } else { "UNIQUE" };
            format!("{kind} ({})", column_list(table, &index.columns))
        }
        Constraint::Check(check) => format!("CHECK ({})", check.expression),
        Constraint::Foreign(foreign) => {
            let (parent, places) = schema.parent(foreign)?;
            let on = |event, chosen| match chosen {
                Action::NoAction => String::new(),
                _ => format!(" ON {event} {}", action(chosen).1),
            };
            format!(
                "FOREIGN KEY ({}) REFERENCES {}({}){}{}",
                column_list(table, &foreign.columns),
                quote_identifier(&parent.name),
                column_list(parent, places),
                on("UPDATE", foreign.on_update),
                on("DELETE", foreign.on_delete),
            )
        }
    };
    let timing = match constraint.timing() {
        Timing::NotDeferrable => "",
        Timing::InitiallyImmediate => " DEFERRABLE",
        Timing::InitiallyDeferred => " DEFERRABLE INITIALLY DEFERRED",
    };
    // No statement could add a key that way.
    let is_plain = constraint.is_valid() || matches!(constraint, Constraint::Key(_));
    Some(text + timing + if is_plain { "" } else { " NOT VALID" })
}
