//! Reads whose names did not all mean what they do at their records' positions.
//!
//! Today's records of these say so themselves. Those that 0.5.0 made look like any other.

use std::collections::BTreeSet;

use daybook_query::ast::Statement;
use daybook_query::{Parsed, parse};

use super::reach::has_any_name;
use crate::words::tokens;

/// Whether an insert from the past may have met rows under one of these names, at another position.
/// A repeat's record has no ids, and the position of its commit. An upsert's has that of its query.
pub fn crosses_positions(sql: &str, has_ids: bool, names: &BTreeSet<String>) -> bool {
    let parsed = parse(sql).unwrap_or_default();
    let [Parsed { statement: Statement::Insert(insert), at: Some(clause) }] = &parsed[..] else {
        return false;
    };
    clause.is_past()
        && (!has_ids || insert.on.is_some())
        && tokens(sql).is_none_or(|tokens| has_any_name(&tokens, names))
}

/// Whether a repeat of it can be given rows.
pub fn can_show_rows(sql: &str) -> bool {
    use Statement::{Delete, Insert, Query, Update};
    let is_of_rows =
        |it: &Parsed| matches!(it.statement, Query(_) | Insert(_) | Update(_) | Delete(_));
    parse(sql).unwrap_or_default().iter().all(is_of_rows)
}
