//! What PostgreSQL prints in a dump, back to the spelling that was typed. `sqlparser` reads only that.
//!
//! Each rule looks at the end of the tokens so far, so the work grows only with their number.

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::respell::is_word;

pub(super) fn respell(written: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let mut tokens = Vec::with_capacity(written.len());
    // For each open bracket, whether it is of a call that takes a JSON path.
    let mut calls = Vec::new();
    for token in written {
        let takes_path = |it| is_any(it, &["jsonb_extract_path", "jsonb_extract_path_text"]);
        match token.token {
            Token::LParen => calls.push(tokens.last().is_some_and(takes_path)),
            Token::RParen if calls.pop() == Some(true) => spread_path(&mut tokens),
            _ => {}
        }
        tokens.push(token);
        interval_field(&mut tokens);
        frame_offset(&mut tokens);
        fetch_count(&mut tokens);
    }
    tokens
}

fn is_any(token: &TokenWithSpan, words: &[&str]) -> bool {
    words.iter().any(|word| is_word(token, word))
}

fn is_cast_text(text: &TokenWithSpan, cast: &TokenWithSpan) -> bool {
    matches!((&text.token, &cast.token), (Token::SingleQuotedString(_), Token::DoubleColon))
}

/// `'30 days'::interval day` is `interval '30 days' day`.
fn interval_field(tokens: &mut Vec<TokenWithSpan>) {
    if let [before @ .., text, cast, ty, field] = &tokens[..]
        && is_cast_text(text, cast)
        && is_word(ty, "interval")
        && is_any(field, &["year", "month", "day", "hour", "minute", "second"])
    {
        let at = before.len();
        tokens.remove(at + 1);
        tokens.swap(at, at + 1);
    }
}

/// `'7 days'::interval PRECEDING` needs brackets.
fn frame_offset(tokens: &mut Vec<TokenWithSpan>) {
    if let [before @ .., text, cast, _, side] = &tokens[..]
        && is_cast_text(text, cast)
        && is_any(side, &["preceding", "following"])
        && before.last().is_some_and(|it| is_any(it, &["range", "between", "and"]))
    {
        let at = before.len();
        tokens.insert(at + 3, TokenWithSpan::wrap(Token::RParen));
        tokens.insert(at, TokenWithSpan::wrap(Token::LParen));
    }
}

/// `FETCH FIRST (3)` is `FETCH FIRST 3`.
fn fetch_count(tokens: &mut Vec<TokenWithSpan>) {
    if let [.., fetch, first, open, count, close] = &tokens[..]
        && let (Token::LParen, Token::Number(..), Token::RParen) =
            (&open.token, &count.token, &close.token)
        && is_word(fetch, "fetch")
        && is_any(first, &["first", "next"])
    {
        tokens.pop();
        tokens.remove(tokens.len() - 2);
    }
}

/// As the last argument, `VARIADIC ARRAY['a', 'b']` is `'a', 'b'`.
fn spread_path(tokens: &mut Vec<TokenWithSpan>) {
    let is_bracket = |it: &TokenWithSpan| matches!(it.token, Token::LBracket | Token::RBracket);
    if let [rest @ .., close] = &tokens[..]
        && close.token == Token::RBracket
        && let Some(open) = rest.iter().rposition(is_bracket)
        && let [.., variadic, array] = &rest[..open]
        && is_word(variadic, "variadic")
        && is_word(array, "array")
    {
        tokens.pop();
        tokens.drain(open - 2..=open);
    }
}
