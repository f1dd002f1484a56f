//! Which refusals may have shown a record. An error can quote any row that its statement met.

use std::collections::BTreeSet;

use daybook_query::sqlparser::tokenizer::Token;
use daybook_value::SqlState;

use super::reach::has_any_name;
use super::{CUT, Record};
use crate::words::{name_in, tokens};

/// Of a refused statement, and of its parameters, no more than this is kept.
pub const MAX_REFUSED_BYTES: usize = 16 << 10;

/// False for the errors that are about a try, a session, or a statement's text or privileges.
pub fn may_quote_rows(sqlstate: &str) -> bool {
    const OF_TRIES: &[&str] = &["08", "40", "53", "54", "55", "57", "58", "XX", "YD"];
    const OF_SESSIONS: &[&str] = &["25", "26", "28", "2B", "34", "3B"];
    // A cast to `regclass` quotes a value as a name that is missing or malformed.
    const OF_NAMES: &[&str] = &["42P01", "42602", "42704"];
    match sqlstate.get(..2) {
        Some("42") => OF_NAMES.contains(&sqlstate),
        Some(class) => !OF_TRIES.contains(&class) && !OF_SESSIONS.contains(&class),
        None => false,
    }
}

/// Whether a refusal may have quoted a row that one of these names leads to.
pub fn may_have_shown(refusal: &Record<'_>, names: &BTreeSet<String>) -> bool {
    let sql = refusal.statement;
    let Some(tokens) = tokens(sql) else { return true };
    let verb = tokens.first().and_then(name_in);
    // `COMMIT`, which leaves no statement, and `SET CONSTRAINTS` test any table's deferred keys.
    if refusal.sqlstate == SqlState::FOREIGN_KEY_VIOLATION.as_str()
        && verb.as_deref().is_none_or(|verb| verb == "set")
    {
        return true;
    }
    let is_about_schema = verb.is_some_and(|verb| {
        matches!(&*verb, "create" | "alter" | "drop" | "grant" | "revoke" | "set")
    });
    // Its query is a value, which may be computed.
    let is = |token: &Token, name: &str| match token {
        Token::SingleQuotedString(text) => text == name,
        word => name_in(word).is_some_and(|it| it == name),
    };
    let is_receipt =
        |it: &[Token]| it[1] == Token::Period && is(&it[0], "daybook") && is(&it[2], "receipt");
    // Up to 0.5.0, the record of a `COPY` had its table's name without quotes.
    let copied = sql.strip_prefix("COPY ").and_then(|it| it.strip_suffix(" FROM STDIN"));
    let is_named = |table: &str| {
        let mut schemas = names.iter().filter_map(|name| table.strip_suffix(name));
        schemas.any(|it| it.is_empty() || it.ends_with('.'))
    };
    sql.len() + char::MAX_LEN_UTF8 > MAX_REFUSED_BYTES
        || (sql.ends_with(CUT) && !is_about_schema)
        || copied.is_some_and(is_named)
        || tokens.windows(3).any(is_receipt)
        || has_any_name(&tokens, names)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read_log::Kind;

    #[test]
    fn a_copy_that_was_recorded_without_quotes_names_its_table() {
        let names = BTreeSet::from(["Patient".into(), "old patients".into()]);
        for (table, is_listed) in
            [("Patient", true), ("north.old patients", true), ("OutPatient", false)]
        {
            let (actor, address, time_zone, types, parameters) = Default::default();
            let refusal = Record {
                kind: Kind::Refusal,
                actor,
                address,
                session: 0,
                statement: &format!("COPY {table} FROM STDIN"),
                parameters,
                position: None,
                sqlstate: "23505",
                time_zone,
                types,
            };
            assert_eq!(may_have_shown(&refusal, &names), is_listed, "{table}");
        }
    }
}
