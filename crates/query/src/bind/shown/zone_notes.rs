//! How a shown definition gives its time zone, if some part of it cannot name one.
//!
//! A view starts with `WITH daybook_time_zone AS (SELECT '<zone>')`. Any other definition is put in
//! `CASE WHEN 'daybook_time_zone=<zone>' IS NOT NULL THEN ... END`. Neither changes a value, so
//! PostgreSQL can load both. Daybook takes them off when the definition is saved, and stores the zone.

use std::ops::ControlFlow;

use daybook_value::{Result, SqlError, TimeZone};
use sqlparser::ast::{self, CaseWhen, Expr};

use crate::parse_query;

const ZONE_QUERY: &str = "daybook_time_zone";

/// How much of a definition works in its own zone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Whole,
    /// The rest follows each writer.
    Constants,
}

impl Reach {
    /// What a note has before its zone.
    pub fn key(self) -> &'static str {
        match self {
            Self::Whole => "daybook_time_zone",
            Self::Constants => "daybook_constants_zone",
        }
    }
}

pub(super) fn with_zone_note(sql: &str, zone: &str, reach: Reach) -> String {
    let note = ast::Value::SingleQuotedString(format!("{}={zone}", reach.key()));
    format!("CASE WHEN {note} IS NOT NULL THEN {sql} END")
}

/// Takes every note out of an expression, and gives what they say. They must agree.
pub fn take_zone_note(whole: &mut Expr) -> Result<Option<(TimeZone, Reach)>> {
    let mut notes = Vec::new();
    if let Some((note, inner)) = note_around(bare(whole, false)) {
        notes.push(note);
        *whole = inner.clone();
    }
    let _ = ast::visit_expressions_mut(whole, |part| {
        if let Some((note, inner)) = note_around(part) {
            notes.push(note);
            *part = Expr::Nested(Box::new(inner.clone()));
        }
        ControlFlow::<()>::Continue(())
    });
    notes.dedup();
    match &notes[..] {
        [] => Ok(None),
        [(zone, reach)] => Ok(Some((TimeZone::parse(zone)?, *reach))),
        [one, other, ..] => {
            let [one, other] = [one, other].map(|(zone, reach)| format!("{}={zone}", reach.key()));
            Err(SqlError::invalid_parameter(format!(
                "one definition cannot have both '{one}' and '{other}'"
            ))
            .with_hint("Save its parts as separate checks or policies."))
        }
    }
}

/// The zone and reach that `expr` notes, and what it is around. PostgreSQL gives a note back with
/// brackets, casts and an `ELSE NULL`.
fn note_around(expr: &Expr) -> Option<((String, Reach), &Expr)> {
    let Expr::Case { operand: None, conditions, else_result, .. } = expr else { return None };
    let [CaseWhen { condition, result }] = &conditions[..] else { return None };
    let Expr::IsNotNull(note) = bare(condition, false) else { return None };
    let Expr::Value(note) = bare(note, true) else { return None };
    let note = note.value.clone().into_string()?;
    let (key, zone) = note.split_once('=')?;
    let reach = [Reach::Whole, Reach::Constants].into_iter().find(|it| it.key() == key)?;
    let is_null = |it| matches!(bare(it, true), Expr::Value(it) if it.value == ast::Value::Null);
    else_result.as_deref().is_none_or(is_null).then(|| ((zone.to_owned(), reach), result))
}

fn bare(mut expr: &Expr, skips_casts: bool) -> &Expr {
    loop {
        match expr {
            Expr::Nested(inner) => expr = inner,
            Expr::Cast { expr: inner, .. } if skips_casts => expr = inner,
            _ => return expr,
        }
    }
}

/// Starts a view's text with `WITH daybook_time_zone AS (SELECT '<zone>')`.
pub(super) fn with_zone_query(sql: &str, zone: &str) -> Result<String> {
    let zone = ast::Value::SingleQuotedString(zone.to_owned());
    let start = parse_query(&format!("WITH {ZONE_QUERY} AS (SELECT {zone}) SELECT"))?.with;
    let (mut query, start) = (parse_query(sql)?, start.expect("it has a WITH"));
    match &mut query.with {
        Some(with) => _ = with.cte_tables.splice(..0, start.cte_tables),
        None => query.with = Some(start),
    }
    Ok(query.to_string())
}

/// Takes `WITH daybook_time_zone AS (SELECT '<zone>')` off the start of a view's query, and gives that zone.
pub fn take_zone_query(query: &mut ast::Query) -> Result<Option<TimeZone>> {
    let Some(with) = &mut query.with else { return Ok(None) };
    let first = with.cte_tables.first().map(ToString::to_string).unwrap_or_default();
    let name = first.strip_prefix(ZONE_QUERY).and_then(|it| it.strip_prefix(" AS (SELECT '"));
    let Some(name) = name.and_then(|it| it.strip_suffix("')")) else { return Ok(None) };
    let zone = TimeZone::parse(name)?;
    with.cte_tables.remove(0);
    if with.cte_tables.is_empty() {
        query.with = None;
    }
    Ok(Some(zone))
}
