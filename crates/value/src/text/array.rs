//! Arrays as text: `{1,NULL,"a b"}`.

use std::iter::Peekable;
use std::str::Chars;

use super::{is_space, parse_unmodified, trim};
use crate::value::check_size;
use crate::{Context, Result, SqlError, SqlState, Type, Value};

pub(super) fn parse(element: Type, text: &str, context: &Context) -> Result<Vec<Value>> {
    let malformed = || {
        let message = format!("malformed array literal: \"{text}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    };
    if trim(text).starts_with('[') && text.contains("]=") {
        return Err(SqlError::unsupported("an array with explicit bounds"));
    }
    let inside = trim(text).strip_prefix('{').and_then(|text| text.strip_suffix('}'));
    let inside = inside.ok_or_else(malformed)?.trim_start_matches(is_space);
    if inside.starts_with('{') {
        return Err(SqlError::unsupported("an array of more than one dimension"));
    }
    let (mut items, mut rest) = (Vec::new(), inside.chars().peekable());
    let (mut has_more, mut bytes) = (!inside.is_empty(), 0);
    while has_more {
        bytes += size_of::<Value>() + items.last().map_or(0, Value::heap_bytes);
        check_size(bytes)?;
        items.push(match next_item(&mut rest).ok_or_else(malformed)? {
            (item, false) if item.eq_ignore_ascii_case("null") => Value::Null,
            (item, _) => parse_unmodified(element, &item, context)?,
        });
        has_more = match rest.next() {
            Some(',') => true,
            Some(_) => return Err(malformed()),
            None => false,
        };
    }
    Ok(items)
}

/// An item's text, and whether any of it was quoted or escaped. `None` if it is malformed.
fn next_item(rest: &mut Peekable<Chars<'_>>) -> Option<(String, bool)> {
    while rest.next_if(|&c| is_space(c)).is_some() {}
    let is_quoted = rest.next_if_eq(&'"').is_some();
    let (mut item, mut kept, mut is_literal) = (String::new(), 0, is_quoted);
    let belongs = |c: &char| *c != '"' && (is_quoted || !matches!(c, ',' | '{' | '}'));
    while let Some(character) = rest.next_if(belongs) {
        is_literal |= character == '\\';
        item.push(if character == '\\' { rest.next()? } else { character });
        if is_quoted || !is_space(character) {
            kept = item.len();
        }
    }
    item.truncate(kept);
    if is_quoted {
        rest.next()?;
        while rest.next_if(|&c| is_space(c)).is_some() {}
    }
    (is_quoted || !item.is_empty()).then_some((item, is_literal))
}

pub(super) fn write(out: &mut Vec<u8>, items: &[Value], write_item: impl Fn(&mut Vec<u8>, &Value)) {
    let mut text = Vec::new();
    out.push(b'{');
    for (index, item) in items.iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        text.clear();
        write_item(&mut text, item);
        let is_special = |&byte: &u8| b"{},\"\\".contains(&byte) || is_space(byte.into());
        if item.is_null() {
            out.extend_from_slice(b"NULL");
        } else if text.is_empty()
            || text.eq_ignore_ascii_case(b"null")
            || text.iter().any(is_special)
        {
            out.push(b'"');
            for &byte in &text {
                if byte == b'"' || byte == b'\\' {
                    out.push(b'\\');
                }
                out.push(byte);
            }
            out.push(b'"');
        } else {
            out.extend_from_slice(&text);
        }
    }
    out.push(b'}');
}
