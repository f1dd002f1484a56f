//! A statement without what depends on how a driver sent it.
//!
//! Spacing, comments and the case of words are dropped. A value is its text, whether it came as a
//! literal or as an argument, and whatever type the driver gave it. These bytes are hashed into
//! stored records, so a change to them needs a new version of the record.

use daybook_value::{Context, Type, Value, text};
use ring::digest::{SHA256, digest};

use super::lexer::{Kind, Lexer, Token};

/// A longer value stands as its digest, since a statement may name one argument many times.
const LONG_VALUE_BYTES: usize = 255;

pub struct Outline {
    /// For each token but the parameters: a kind, a length in one byte, and the text.
    bytes: Vec<u8>,
    /// Where in `bytes` each parameter stands, and its number from 0.
    holes: Vec<(usize, usize)>,
}

impl Outline {
    pub fn of(sql: &str) -> Self {
        let (mut bytes, mut holes) = (Vec::with_capacity(sql.len()), Vec::new());
        for token in Lexer::new(sql) {
            match token.kind {
                Kind::Parameter if let Ok(number @ 1..) = token.text[1..].parse::<usize>() => {
                    holes.push((bytes.len(), number - 1));
                }
                _ => put_token(&mut bytes, &token),
            }
        }
        Self { bytes, holes }
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.holes.capacity() * size_of::<(usize, usize)>()
    }

    /// Gives `emit` the bytes in parts, with each argument in its places.
    pub fn fill(&self, types: &[Type], arguments: &[Value], mut emit: impl FnMut(&[u8])) {
        let (mut values, mut scratch) = (Vec::with_capacity(512), Vec::with_capacity(128));
        let mut ends = Vec::with_capacity(arguments.len() + 1);
        ends.push(0);
        for (&ty, value) in types.iter().zip(arguments) {
            put_value(&mut values, ty, value, &mut scratch);
            ends.push(values.len());
        }
        let mut from = 0;
        for &(at, number) in &self.holes {
            emit(&self.bytes[from..at]);
            if let Some(&[start, end]) = ends.get(number..number + 2) {
                emit(&values[start..end]);
            }
            from = at;
        }
        emit(&self.bytes[from..]);
    }

    /// Gives `emit` the tokens that are neither literals nor parameters.
    pub fn without_values(&self, mut emit: impl FnMut(&[u8])) {
        let mut rest = &self.bytes[..];
        while let &[kind, length, ..] = rest {
            let token = rest.split_off(..2 + usize::from(length)).expect("a token is whole");
            if !kind.eq_ignore_ascii_case(&b'v') {
                emit(token);
            }
        }
    }
}

fn put_token(out: &mut Vec<u8>, token: &Token<'_>) {
    if let Some(name) = token.name() {
        put(out, b'w', name.as_bytes());
    } else if let Ok(Some(string)) = token.string() {
        put_text(out, string.as_bytes());
    } else if token.kind == Kind::Number
        && token.text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
        && let Ok((value, ty)) = Value::number_literal(token.text)
    {
        put_value(out, ty, &value, &mut Vec::new());
    } else {
        put(out, b's', token.text.as_bytes());
    }
}

fn put_value(out: &mut Vec<u8>, ty: Type, value: &Value, scratch: &mut Vec<u8>) {
    match value {
        Value::Null => put(out, b'w', b"null"),
        Value::Bool(is) => put(out, b'w', if *is { b"true" } else { b"false" }),
        _ => {
            scratch.clear();
            text::write(scratch, ty, value, &Context::default());
            put_text(out, scratch);
        }
    }
}

/// In a literal, a number's sign is a token of its own.
fn put_text(out: &mut Vec<u8>, mut text: &[u8]) {
    if let [b'-', b'0'..=b'9', ..] = text {
        put(out, b's', b"-");
        text = &text[1..];
    }
    put(out, b'v', text);
}

fn put(out: &mut Vec<u8>, kind: u8, text: &[u8]) {
    if text.len() > LONG_VALUE_BYTES {
        return put(out, kind.to_ascii_uppercase(), digest(&SHA256, text).as_ref());
    }
    out.extend([kind, text.len() as u8]);
    out.extend_from_slice(text);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::syntax::lift;

    fn filled(sql: &str, types: &[Type], arguments: &[Value]) -> Vec<u8> {
        let mut all = Vec::new();
        Outline::of(sql).fill(types, arguments, |part| all.extend_from_slice(part));
        all
    }

    #[test]
    fn lifting_changes_nothing() {
        let long = format!("UPDATE t SET a = '{}'", "x".repeat(1000));
        for sql in ["UPDATE t SET a = a - 007, b = .50, c = 'it''s' WHERE d IN ('-1', 2)", &long] {
            let lifted = lift(sql).unwrap();
            assert_eq!(
                filled(&lifted.sql, &lifted.types, &lifted.arguments),
                filled(sql, &[], &[])
            );
        }
    }

    #[test]
    fn an_argument_is_its_literal() {
        let types = [Type::Int2, Type::Text, Type::Bool, Type::Int4];
        let arguments = [Value::Int(-5), Value::text("a\n"), Value::Bool(true), Value::Null];
        assert_eq!(
            filled("insert into \"t\" values($2,$1,$3,$4,$1) -- try 2", &types, &arguments),
            filled(r"INSERT INTO t VALUES (E'a\n', -5, TRUE, NULL, -5)", &[], &[]),
        );
    }

    #[test]
    fn other_statements_stay_apart() {
        let values =
            ["a", "\"A\"", "'a'", "'A'", "'a', 'b'", "'ab'", "NULL", "'null'", "1", "-1", "1.0"];
        let all = values.map(|value| filled(&format!("SELECT {value}"), &[], &[]));
        assert_eq!(std::collections::BTreeSet::from(all).len(), values.len());
    }
}
