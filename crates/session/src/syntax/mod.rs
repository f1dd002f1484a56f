//! The part of SQL that a session reads for itself, before or instead of the full parser.

mod command;
mod copy;
mod lexer;
mod lift;
mod liftable;
mod outline;
mod words;

use std::borrow::Cow;

use daybook_evidence::read_log::{BLANK, CUT, sets_password};
use daybook_value::SqlError;

pub use command::{Command, Hold, Operand, SettingCall, SettingUse};
pub use lexer::split;
pub use lift::{Lifted, lift};
pub use liftable::binds_like_literals;
pub use outline::Outline;

/// Whether a statement's meaning is worth keeping for others. The rest are rare, and may hold a
/// password.
pub fn is_shareable(sql: &str) -> bool {
    let verbs = ["select", "insert", "update", "delete", "with", "values", "table", "("];
    lexer::Lexer::new(sql).next().is_some_and(|first| verbs.iter().any(|verb| first.is(verb)))
}

/// Anything but one query or change of rows may hold one, however it is misspelt. A stray quote can
/// make a script look like one statement.
pub fn may_hold_password(sql: &str) -> bool {
    !is_shareable(sql)
        || split(sql).nth(1).is_some()
        || lexer::Lexer::new(sql).any(|token| token.is("password"))
        || sets_password(sql, &[])
        || (sql.trim_end().trim_end_matches(';').contains(';') && has_stray_quote(sql))
}

/// Whether a quote is left open, or a string touches a word that is not its prefix.
fn has_stray_quote(sql: &str) -> bool {
    use lexer::Kind::{Number, String as Plain, Unterminated, Word};
    let mut last = None;
    lexer::Lexer::new(sql).any(|token| {
        let touching = last.replace(token).filter(|it| it.end() == token.start);
        token.kind == Unterminated
            || touching.is_some_and(|last| match (last.kind, token.kind) {
                (Plain, Word | Number) => true,
                (Word, Plain) => last.text.len() > 1,
                _ => false,
            })
    })
}

/// What may be recorded of the first `max_bytes` of a text. If any of it may hold a password, it
/// loses its comments, its strings and what follows `PASSWORD`. With a stray quote it ends at its
/// first string, since no later one can be told from what is around it.
pub fn without_secrets(sql: &str, max_bytes: usize) -> Cow<'_, str> {
    use lexer::Kind::{FancyString, String as Plain, Unterminated};
    let start = &sql[..sql.floor_char_boundary(max_bytes)];
    if !may_hold_password(sql) {
        return start.into();
    }
    let (mut kept, mut end, is_askew) = (String::new(), 0, has_stray_quote(sql));
    for token in lexer::Lexer::new(start) {
        if token.start > end && end > 0 {
            kept.push(' ');
        }
        end = token.end();
        let is_string = matches!(token.kind, Plain | FancyString | Unterminated);
        kept.push_str(if is_string { BLANK } else { token.text });
        if token.is("password") || (is_string && is_askew) {
            return (kept + CUT).into();
        }
    }
    kept.into()
}

/// The highest `$n` in a statement.
pub fn count_parameters(sql: &str) -> usize {
    let parameters = lexer::Lexer::new(sql).filter(|token| token.kind == lexer::Kind::Parameter);
    parameters.filter_map(|token| token.text[1..].parse::<u16>().ok()).max().map_or(0, usize::from)
}

/// Refuses a statement by its first two words, with a way round if there is one.
pub fn refusal(sql: &str) -> SqlError {
    let words = lexer::Lexer::new(sql).take(2).filter(|token| token.kind == lexer::Kind::Word);
    let words: Vec<_> = words.map(|token| token.text.to_ascii_uppercase()).collect();
    let error = SqlError::unsupported(words.join(" "));
    error.with_hint(match words.last().map_or("", String::as_str) {
        "DATABASE" => "A cluster has one database. `daybook up` starts another cluster.",

        "DO" | "FUNCTION" | "PROCEDURE" | "TRIGGER" => {
            "Send the statements from the application. history() shows every change."
        }
        _ => "docs/schema.md and docs/sql.md list the statements.",
    })
}
