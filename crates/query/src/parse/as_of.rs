//! `as_of('rx', 1780)`, for tools whose own parser stops at `AS OF`.
//!
//! It becomes `"rx" AS OF POSITION (1780)` as the text is cut into tokens. So plans, receipts, policies
//! and whatever judges a record of a read by its tokens all see the clause, and only that.

use daybook_catalog::name_in_text;
use daybook_value::{Result, SqlError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::read_clause::leads_to_table;
use super::respell::{closing, is_word};

/// The length of `as_of (` or `daybook.as_of (` at the start.
fn opening(tokens: &[TokenWithSpan]) -> Option<usize> {
    let schema = match tokens {
        [schema, period, ..] if period.token == Token::Period && is_word(schema, "daybook") => 2,
        _ => 0,
    };
    let [name, bracket, ..] = &tokens[schema..] else { return None };
    (bracket.token == Token::LParen && is_word(name, "as_of")).then_some(schema + 2)
}

/// A call that is not well formed stays as it is.
pub(super) fn respell(tokens: &mut Vec<TokenWithSpan>) {
    if !tokens.iter().any(|token| is_word(token, "as_of")) {
        return;
    }
    let all = std::mem::take(tokens);
    let mut rest = &all[..];
    while let [first, after @ ..] = rest {
        match tokens.last().filter(|lead| leads_to_table(lead)).and_then(|_| clause_for(rest)) {
            Some((clause, opened)) => {
                tokens.extend(clause);
                rest = &rest[opened..];
            }
            None => {
                tokens.push(first.clone());
                rest = after;
            }
        }
    }
}

/// What takes the place of a call's start, up to its comma, and how many tokens that had.
fn clause_for(call: &[TokenWithSpan]) -> Option<(Vec<TokenWithSpan>, usize)> {
    /// Enough for `CAST(('...') AS timestamp(6) with time zone)`.
    const MAX_TOKENS: usize = 32;
    let (open, call) = (opening(call)?, &call[..call.len().min(MAX_TOKENS)]);
    let [table, comma, point @ ..] = &call[open..closing(call, open - 1)?] else { return None };
    let (Token::SingleQuotedString(text), Token::Comma) = (&table.token, &comma.token) else {
        return None;
    };
    let (schema, name) = name_in_text(text)?;
    let quoted = |name: &str| Token::make_word(name, Some('"'));
    let schema = schema.into_iter().flat_map(|schema| [quoted(&schema), Token::Period]);
    let kind = if point.iter().any(suggests_time) { "TIME" } else { "POSITION" };
    let words = ["AS", "OF", kind].map(Token::make_keyword).into_iter().chain([Token::LParen]);
    let clause = (schema.map(|token| TokenWithSpan::new(token, call[0].span)))
        .chain([TokenWithSpan::new(quoted(&name), table.span)])
        .chain(words.map(|token| TokenWithSpan::new(token, comma.span)));
    Some((clause.collect(), open + 2))
}

fn suggests_time(token: &TokenWithSpan) -> bool {
    match &token.token {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => {
            text.trim().parse::<i128>().is_err()
        }
        _ => ["timestamptz", "timestamp", "date"].iter().any(|name| is_word(token, name)),
    }
}

/// Refuses the calls that [`respell`] has left in `FROM`.
pub(super) fn refuse_others(tokens: &[TokenWithSpan]) -> Result<()> {
    let is_call = |at: usize| {
        opening(&tokens[at..]).is_some()
            && (is_word(&tokens[at - 1], "from") || is_word(&tokens[at - 1], "join"))
    };
    if !(1..tokens.len()).any(is_call) {
        return Ok(());
    }
    Err(SqlError::unsupported("this form of as_of()").with_hint(
        "Give it a table's name in quotes, and then a position or a time: as_of('rx', 1780).",
    ))
}
