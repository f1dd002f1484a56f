//! LIKE and ILIKE.

use super::Scalars;
use super::resolve::params::*;
use super::string::lower;
use crate::{Result, SqlError, SqlState, interrupt};

const MAX_STEPS: usize = 1 << 29;
const STEPS_AT_ONCE: usize = 1 << 12;

pub(super) fn register(r: &mut Scalars) {
    for pair in [[TEXT, TEXT], [BPCHAR, TEXT]] {
        r.add("~~", pair, BOOL, f!(|s: &str, pattern: &str| like(s, pattern, |c| c)?));
        r.add("!~~", pair, BOOL, f!(|s: &str, pattern: &str| !like(s, pattern, |c| c)?));
        r.add("~~*", pair, BOOL, f!(|s: &str, pattern: &str| like(s, pattern, lower)?));
        r.add("!~~*", pair, BOOL, f!(|s: &str, pattern: &str| !like(s, pattern, lower)?));
    }
    r.add(
        "like_escape",
        [TEXT; 2],
        TEXT,
        f!(|pattern: &str, escape: &str| reescape(pattern, escape)?),
    );
}

/// The text that every match of a LIKE pattern starts with.
pub fn like_prefix(pattern: &str) -> String {
    let mut characters = pattern.chars();
    let literal = || match characters.next()? {
        '%' | '_' => None,
        '\\' => characters.next(),
        character => Some(character),
    };
    std::iter::from_fn(literal).collect()
}

/// On a mismatch, only the latest `%` need take another character, so this never goes exponential.
fn like(text: &str, pattern: &str, fold: impl Fn(char) -> char) -> Result<bool> {
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    let mut retry = None;
    // It can take as many steps as the two lengths multiplied.
    for step in 1..=MAX_STEPS {
        if step % STEPS_AT_ONCE == 0 {
            interrupt::spend(STEPS_AT_ONCE)?;
        }
        let wanted = pattern.next();
        if wanted == Some('%') {
            if pattern.as_str().is_empty() {
                return Ok(true);
            }
            retry = Some((text.clone(), pattern.clone()));
            continue;
        }
        let matches = match (wanted, text.next()) {
            (_, None) => return Ok(wanted.is_none()),
            (None, Some(_)) => false,
            (Some('_'), Some(_)) => true,
            (Some('\\'), Some(found)) => {
                fold(pattern.next().ok_or_else(dangling_escape)?) == fold(found)
            }
            (Some(wanted), Some(found)) => fold(wanted) == fold(found),
        };
        match &mut retry {
            _ if matches => {}
            None => return Ok(false),
            Some((from, after_wildcard)) => {
                from.next();
                (text, pattern) = (from.clone(), after_wildcard.clone());
            }
        }
    }
    Err(SqlError::limit(format!("one LIKE may compare at most {MAX_STEPS} characters")))
}

fn dangling_escape() -> SqlError {
    SqlError::new(
        SqlState::INVALID_ESCAPE_SEQUENCE,
        "LIKE pattern must not end with escape character",
    )
}

/// The character of an ESCAPE clause; `None` for the empty string.
pub(super) fn escape_character(escape: &str) -> Result<Option<char>> {
    if escape.chars().count() > 1 {
        return Err(SqlError::new(SqlState::INVALID_ESCAPE_SEQUENCE, "invalid escape string")
            .with_hint("The escape string must be empty or one character."));
    }
    Ok(escape.chars().next())
}

/// The same pattern, with a backslash as its escape.
fn reescape(pattern: &str, escape: &str) -> Result<String> {
    let escape = escape_character(escape)?;
    let (mut out, mut is_escaped) = (String::with_capacity(pattern.len()), false);
    for character in pattern.chars() {
        let escapes = !is_escaped && Some(character) == escape;
        if escapes || !is_escaped && character == '\\' {
            out.push('\\');
        }
        if !escapes {
            out.push(character);
        }
        is_escaped = escapes;
    }
    Ok(out)
}
