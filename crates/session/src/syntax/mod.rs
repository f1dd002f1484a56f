//! The part of SQL that a session reads for itself, before or instead of the full parser.

mod command;
mod copy;
mod lexer;
mod lift;
mod words;

pub use command::{Command, Operand, SettingCall, SettingUse};
pub use lexer::split;
pub use lift::{Lifted, lift};

/// Whether a statement's meaning is worth keeping for others. The rest are rare, and may hold a
/// password.
pub fn is_shareable(sql: &str) -> bool {
    let verbs = ["select", "insert", "update", "delete", "with", "values", "table", "("];
    lexer::Lexer::new(sql).next().is_some_and(|first| verbs.iter().any(|verb| first.is(verb)))
}

/// The highest `$n` in a statement.
pub fn count_parameters(sql: &str) -> usize {
    let parameters = lexer::Lexer::new(sql).filter(|token| token.kind == lexer::Kind::Parameter);
    parameters.filter_map(|token| token.text[1..].parse::<u16>().ok()).max().map_or(0, usize::from)
}

/// Whether a statement may ask what time it is. It errs toward yes.
pub fn mentions_clock(sql: &str) -> bool {
    lexer::Lexer::new(sql).any(|token| token.is_about_clock())
}

/// Enough of a statement to name its kind in an error, such as `CREATE FUNCTION`.
pub fn opening_words(sql: &str) -> String {
    let words = lexer::Lexer::new(sql).take(2).filter(|token| token.kind == lexer::Kind::Word);
    words.map(|token| token.text.to_ascii_uppercase()).collect::<Vec<_>>().join(" ")
}
