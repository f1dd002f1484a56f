//! PostgreSQL's text format.

mod array;
pub(crate) mod bytea;
pub(crate) mod float;

use std::fmt::Display;
use std::io::Write;
use std::num::IntErrorKind;

use crate::cast::{Coercion, apply_modifier};
use crate::datetime::write::{self as time_text, Style};
use crate::datetime::{TimeZone, parse as time_parse};
use crate::{Context, Json, Result, SqlError, SqlState, Type, Value};

/// The longest `name`, in bytes.
const MAX_NAME_BYTES: usize = 63;

/// Reads a literal, a text parameter or a COPY field, and applies the modifier as assignment does.
/// That of an enum stays text, for [`crate::Labels`] to complete.
pub fn parse(ty: Type, text: &str, context: &Context) -> Result<Value> {
    apply_modifier(parse_unmodified(ty, text, context)?, ty, Coercion::Assignment)
}

/// A `"char"`: the first byte of the text, or a backslash and three octal digits.
fn parse_byte(text: &str) -> Result<Value> {
    let is_octal =
        |digits: &&str| digits.len() == 3 && digits.bytes().all(|it| matches!(it, b'0'..=b'7'));
    let byte = match text.strip_prefix('\\').filter(is_octal) {
        Some(digits) => u8::from_str_radix(digits, 8).unwrap_or(u8::MAX),
        None => text.bytes().next().unwrap_or(0),
    };
    match byte {
        0 => Ok(Value::text("")),
        1..128 => Ok(char::from(byte).to_string().into()),
        _ => Err(SqlError::unsupported("a \"char\" outside ASCII")),
    }
}

pub(crate) fn parse_unmodified(ty: Type, text: &str, context: &Context) -> Result<Value> {
    Ok(match ty {
        Type::Date => time_parse::date(text, context)?.into(),
        Type::Time(_) => time_parse::time(text, context)?.into(),
        Type::Timestamp(_) => Value::Timestamp(time_parse::timestamp(text, context)?),
        Type::TimestampTz(_) => Value::TimestampTz(time_parse::timestamptz(text, context)?),
        Type::Interval => Value::Interval(text.parse()?),
        Type::Unknown | Type::Text | Type::Varchar(_) | Type::Enum(_) => Value::text(text),
        Type::Bpchar(_) => Value::Padded(text.into()),
        Type::Name => Value::text(&text[..text.floor_char_boundary(MAX_NAME_BYTES)]),
        Type::Char => parse_byte(text)?,
        Type::Void => Value::text(""),
        Type::Bool => parse_bool(text).ok_or_else(|| invalid_syntax(ty, text))?.into(),
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => parse_integer(ty, text)?.into(),
        Type::RegClass | Type::RegType | Type::RegNamespace | Type::RegProc => {
            parse_object(ty, text, context)?.into()
        }
        Type::Float4 => Value::Float4(float::parse(ty, text)?),
        Type::Float8 => Value::Float8(float::parse(ty, text)?),
        Type::Numeric(_) => Value::Numeric(text.parse()?),
        Type::Uuid => Value::Uuid(parse_uuid(text).ok_or_else(|| invalid_syntax(ty, text))?),
        Type::Bytea => bytea::parse(text)?.into(),
        Type::Json => text.parse::<Json>().map(|_| Value::Json(text.into()))?,
        Type::Jsonb => text.parse::<Json>()?.into(),
        Type::INT2VECTOR => {
            let items = text.split_whitespace().map(|item| parse(Type::Int2, item, context));
            Value::Array(items.collect::<Result<_>>()?)
        }
        Type::Array(element) => array::parse(element.get(), text, context)?.into(),
    })
}

/// A client's bytes as text: refuses bad UTF-8 and NUL with `22021`.
#[inline]
pub fn utf8(bytes: &[u8]) -> Result<&str> {
    let bad_byte = match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => return Ok(text),
        Ok(_) => 0,
        Err(error) => bytes[error.valid_up_to()],
    };
    let message = format!("invalid byte sequence for encoding \"UTF8\": 0x{bad_byte:02x}");
    Err(SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message))
}

pub(crate) fn invalid_syntax(ty: impl Display, text: &str) -> SqlError {
    let message = format!("invalid input syntax for type {ty}: \"{text}\"");
    SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
}

fn out_of_range(ty: Type, text: &str) -> SqlError {
    let message = format!("value \"{text}\" is out of range for type {ty}");
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
}

fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

pub(crate) fn trim(text: &str) -> &str {
    text.trim_matches(is_space)
}

/// Any unambiguous start of `true`, `false`, `yes`, `no`, `on` or `off`; or `1` or `0`.
pub fn parse_bool(text: &str) -> Option<bool> {
    let word = trim(text);
    let starts = |full: &&str| full.get(..word.len()).is_some_and(|s| s.eq_ignore_ascii_case(word));
    let (yes, no) = (["true", "yes", "on", "1"], ["false", "no", "off", "0"]);
    let is_true = yes.iter().any(starts);
    (is_true != no.iter().any(starts)).then_some(is_true)
}

fn parse_integer(ty: Type, text: &str) -> Result<i64> {
    let (min, max) = ty.integer_range().unwrap_or_default();
    match trim(text).parse::<i64>().map_err(|error| *error.kind()) {
        Ok(number) if (min..=max).contains(&number) => Ok(number),
        Ok(_) | Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => {
            Err(out_of_range(ty, text))
        }
        Err(_) => Err(invalid_syntax(ty, text)),
    }
}

fn parse_object(ty: Type, text: &str, context: &Context) -> Result<u32> {
    match (text.parse(), &context.names) {
        (Ok(oid), _) => Ok(oid),
        _ if text == "-" => Ok(0),
        (_, names) if ty == Type::RegType => Type::parse(text).map(Type::oid).or_else(|error| {
            names.as_ref().and_then(|names| names.oid_of(ty, text).ok()).ok_or(error)
        }),
        (_, Some(names)) => names.oid_of(ty, text),
        (_, None) => Err(SqlError::unsupported(format_args!("looking up a {ty} here"))),
    }
}

/// Thirty-two hex digits, perhaps in braces, with a hyphen allowed after each four.
fn parse_uuid(text: &str) -> Option<[u8; 16]> {
    let mut rest = text.strip_prefix('{').and_then(|t| t.strip_suffix('}')).unwrap_or(text);
    let mut uuid = [0; 16];
    for (index, pair) in uuid.chunks_mut(2).enumerate() {
        if index > 0 {
            rest = rest.strip_prefix('-').unwrap_or(rest);
        }
        let (digits, after) = rest.split_at_checked(4)?;
        hex::decode_to_slice(digits, pair).ok()?;
        rest = after;
    }
    rest.is_empty().then_some(uuid)
}

/// Appends the value's text form; nothing for NULL.
#[inline]
pub fn write(out: &mut Vec<u8>, ty: Type, value: &Value, context: &Context) {
    match (ty, value) {
        (_, &Value::Int(oid)) if ty.is_oid() && ty != Type::Oid => {
            let name = match (ty, oid as u32) {
                (_, 0) => Some("-".to_owned()),
                (_, oid) if let Some(name) = context.name_of(ty, oid) => Some(name),
                (Type::RegType, oid) => Type::built_in(oid).map(|ty| ty.to_string()),
                _ => None,
            };
            display(out, name.unwrap_or_else(|| oid.to_string()));
        }
        (Type::INT2VECTOR, Value::Array(items)) => {
            let items: Vec<_> = items.iter().map(|item| untyped(item, &context.zone)).collect();
            display(out, items.join(" "));
        }
        (Type::Array(element), Value::Array(items)) => {
            array::write(out, items, |out, item| write(out, element.get(), item, context));
        }
        _ => write_untyped(out, value, &context.zone),
    }
}

/// [`write`], for a result that is sent to a client.
#[inline]
pub fn write_for_client(out: &mut Vec<u8>, ty: Type, value: &Value, context: &Context) {
    match value {
        _ if !context.sends_iso_intervals => write(out, ty, value, context),
        Value::Interval(interval) => interval.write_iso(out),
        Value::Array(items) if ty.element() == Some(Type::Interval) => {
            array::write(out, items, |out, it| write_for_client(out, Type::Interval, it, context));
        }
        _ => write(out, ty, value, context),
    }
}

/// The value's text form; empty for NULL.
pub fn to_string(ty: Type, value: &Value, context: &Context) -> String {
    collect(|out| write(out, ty, value, context))
}

/// Like [`to_string`], for any type but the `reg` ones.
pub(crate) fn untyped(value: &Value, zone: &TimeZone) -> String {
    collect(|out| write_untyped(out, value, zone))
}

pub(crate) fn collect(write: impl FnOnce(&mut Vec<u8>)) -> String {
    let mut text = Vec::new();
    write(&mut text);
    String::from_utf8(text).expect("text forms are UTF-8")
}

pub(crate) fn display(out: &mut Vec<u8>, value: impl Display) {
    write!(out, "{value}").expect("writing to memory cannot fail");
}

fn write_untyped(out: &mut Vec<u8>, value: &Value, zone: &TimeZone) {
    match value {
        Value::Null => {}
        Value::Bool(value) => out.push(if *value { b't' } else { b'f' }),
        Value::Int(value) => out.extend_from_slice(itoa::Buffer::new().format(*value).as_bytes()),
        Value::Float4(value) => float::write(out, *value),
        Value::Float8(value) => float::write(out, *value),
        Value::Numeric(value) => value.write(out),
        Value::Text(text) => out.extend_from_slice(text.as_bytes()),
        Value::Padded(text) | Value::Json(text) => out.extend_from_slice(text.as_bytes()),
        Value::Failed(error) => unreachable!("a query gave out its failure as a value: {error}"),
        Value::Enum(label) => out.extend_from_slice(label.text.as_bytes()),
        Value::Bytes(bytes) => {
            out.extend_from_slice(b"\\x");
            bytea::write_hex(out, bytes);
        }
        Value::Date(date) => time_text::date(out, *date),
        Value::Time(time) => time_text::clock(out, time.0.unsigned_abs()),
        Value::Timestamp(time) => time_text::timestamp(out, *time, None, Style::Sql),
        Value::TimestampTz(time) => time_text::timestamp(out, *time, Some(zone), Style::Sql),
        Value::Interval(interval) => display(out, interval),
        Value::Uuid(uuid) => {
            bytea::write_hex(out, &uuid[..4]);
            for group in [4..6, 6..8, 8..10, 10..16] {
                out.push(b'-');
                bytea::write_hex(out, &uuid[group]);
            }
        }
        Value::Jsonb(json) => display(out, json),
        Value::Array(items) => array::write(out, items, |out, item| write_untyped(out, item, zone)),
    }
}
