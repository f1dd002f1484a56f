//! Values as parts of a key: bytes that sort as `Value` does, NULL last.
//!
//! No encoding is a prefix of another, so parts concatenate, and inverting a part's bytes
//! reverses its order. The bytes depend on the value alone, not on its width or modifier.

use daybook_format::DecodeError;
use daybook_format::codec::Decoder;

use crate::json::MAX_DEPTH;
use crate::numeric::Rounding;
use crate::value::{float_rank, unpadded};
use crate::{Json, Label, Numeric, Result, Text, Type, Value, cell};

/// NULL's whole encoding. Every other value starts with a lower byte.
pub const NULL: u8 = 0xff;

/// Starts a value whose own first byte could be [`NULL`], and each element of an array.
const PRESENT: u8 = 1;
/// Ends a string or an array.
const END: u8 = 0;
/// In a string, the bytes 0 and 1 are written as this and then themselves plus one.
const ESCAPE: u8 = 1;

/// The integers from `SMALL_MIN` are one byte each, from `SMALL_FIRST` to `SMALL_LAST`. For any
/// other, the first byte's distance beyond that range is the number of bytes that follow.
const SMALL_MIN: i64 = -16;
const SMALL_FIRST: u8 = 0x10;
const SMALL_LAST: u8 = 0xef;

/// A numeric's first byte is this plus its sign.
const NUMERIC_ZERO: u8 = 0x80;

#[inline]
pub fn put(key: &mut Vec<u8>, value: &Value) {
    match value {
        Value::Null => key.push(NULL),
        Value::Int(number) => put_integer(key, *number),
        Value::Text(text) => put_string(key, text.as_bytes()),
        Value::Bool(value) => put_integer(key, (*value).into()),
        Value::Date(date) => put_integer(key, date.0.into()),
        Value::Time(time) => put_integer(key, time.0),
        Value::Timestamp(time) | Value::TimestampTz(time) => put_integer(key, time.0),
        Value::Numeric(number) => put_numeric(key, number),
        _ => put_rare(key, value),
    }
}

fn put_rare(key: &mut Vec<u8>, value: &Value) {
    key.push(PRESENT);
    match value {
        Value::Uuid(uuid) => key.extend(uuid),
        Value::Enum(label) => {
            put_integer(key, label.rank);
            put_string(key, label.text.as_bytes());
        }
        Value::Bytes(bytes) => put_string(key, bytes),
        Value::Padded(text) => put_string(key, unpadded(text).as_bytes()),
        Value::Json(text) => put_string(key, text.as_bytes()),
        Value::Float4(value) => key.extend(float_rank((*value).into()).to_be_bytes()),
        Value::Float8(value) => key.extend(float_rank(*value).to_be_bytes()),
        Value::Interval(interval) => key.extend((interval.span() ^ i128::MIN).to_be_bytes()),
        Value::Jsonb(json) if json.sorts_first() => key.push(END),
        Value::Jsonb(json) => put_json(key, json),
        Value::Array(items) => {
            for item in items.iter() {
                key.push(PRESENT);
                put(key, item);
            }
            key.push(END);
        }
        _ => unreachable!("`put` writes {value:?}"),
    }
}

#[inline]
fn put_integer(key: &mut Vec<u8>, number: i64) {
    if (SMALL_MIN..=SMALL_MIN + i64::from(SMALL_LAST - SMALL_FIRST)).contains(&number) {
        return key.push(SMALL_FIRST + (number - SMALL_MIN) as u8);
    }
    let length = 8 - ((number ^ (number >> 63)).leading_zeros() / 8) as u8;
    key.push(if number < 0 { SMALL_FIRST - length } else { SMALL_LAST + length });
    key.extend_from_slice(&number.to_be_bytes()[usize::from(8 - length)..]);
}

#[inline]
fn put_escaped(key: &mut Vec<u8>, bytes: &[u8]) {
    if bytes.iter().all(|&byte| byte > ESCAPE) {
        return key.extend_from_slice(bytes);
    }
    for &byte in bytes {
        if byte > ESCAPE { key.push(byte) } else { key.extend([ESCAPE, byte + 1]) }
    }
}

#[inline]
fn put_string(key: &mut Vec<u8>, bytes: &[u8]) {
    put_escaped(key, bytes);
    key.push(END);
}

/// Appends the bytes that start the encoding of exactly those texts that start with `prefix`.
pub fn put_text_prefix(key: &mut Vec<u8>, prefix: &str) {
    put_escaped(key, prefix.as_bytes());
}

/// The sign, the first digit's power of ten, and pairs of digits: each doubled, plus one if more
/// follow. A negative number inverts all but the sign.
fn put_numeric(key: &mut Vec<u8>, number: &Numeric) {
    key.push(NUMERIC_ZERO.wrapping_add_signed(number.signum() as i8));
    if number.signum() == 0 {
        return;
    }
    let start = key.len();
    put_integer(key, number.magnitude().into());
    number.with_digits(|digits| {
        let mut pairs = digits.trim_end_matches('0').as_bytes().chunks(2).peekable();
        while let Some(pair) = pairs.next() {
            let pair = (pair[0] - b'0') * 10 + pair.get(1).map_or(0, |digit| digit - b'0');
            key.push(pair * 2 + u8::from(pairs.peek().is_some()));
        }
    });
    if number.signum() < 0 {
        key[start..].iter_mut().for_each(|byte| *byte = !*byte);
    }
}

fn put_json(key: &mut Vec<u8>, json: &Json) {
    key.push(json.rank() + 1);
    match json {
        Json::Null => {}
        Json::String(text) => put_string(key, text.as_bytes()),
        Json::Number(number) => put_numeric(key, number),
        Json::Bool(value) => key.push((*value).into()),
        Json::Array(items) => {
            put_integer(key, items.len() as i64);
            items.iter().for_each(|item| put_json(key, item));
        }
        Json::Object(members) => {
            put_integer(key, members.len() as i64);
            for (name, value) in members {
                put_string(key, name.as_bytes());
                put_json(key, value);
            }
        }
    }
}

/// Reads one part of a keyable type, or of an array of one, from the front of `key`.
#[inline]
pub fn take(key: &mut &[u8], ty: Type) -> Result<Value> {
    let mut input = Decoder(key);
    let value = match ty {
        _ if key.first() == Some(&NULL) => input.byte().map(|_| Value::Null)?,
        Type::Text | Type::Varchar(_) | Type::Name | Type::Char => take_text(&mut input)?.into(),
        Type::Int2 | Type::Int4 | Type::Int8 | Type::Oid => take_integer(&mut input, 0)?.into(),
        Type::Bool | Type::Date | Type::Timestamp(_) | Type::TimestampTz(_) => {
            cell::from_integer(ty, take_integer(&mut input, 0)?)?
        }
        Type::Numeric(None) => take_numeric(&mut input)?.into(),
        Type::Numeric(Some(precision)) => {
            take_numeric(&mut input)?.round(precision.scale.into(), Rounding::HalfAway)?.into()
        }
        _ => take_rare(&mut input, ty)?,
    };
    *key = input.0;
    Ok(value)
}

fn take_rare(input: &mut Decoder<'_>, ty: Type) -> Result<Value> {
    Ok(match (input.byte()?, ty) {
        (PRESENT, Type::Uuid) => Value::Uuid(input.array()?),
        (PRESENT, Type::Bpchar(_)) => Value::Padded(take_text(input)?.as_str().into()),
        (PRESENT, Type::Bytea) => unescape(take_escaped(input)?).into(),
        (PRESENT, Type::Jsonb) => take_json(input, 0)?.into(),
        (PRESENT, Type::Enum(_)) => {
            let rank = take_integer(input, 0)?;
            Value::Enum(Label { rank, text: take_text(input)?.into() }.into())
        }
        (PRESENT, Type::Array(element)) => {
            let mut items = Vec::new();
            while input.byte()? == PRESENT {
                daybook_memory::check()?;
                items.push(take(&mut input.0, element.get())?);
            }
            items.into()
        }
        _ => return Err(DecodeError::Invalid("key part").into()),
    })
}

/// Steps over one part.
#[inline]
pub fn skip(key: &mut &[u8], ty: Type) -> Result<()> {
    if !matches!(ty, Type::Text | Type::Varchar(_)) || key.first() == Some(&NULL) {
        return take(key, ty).map(drop);
    }
    let mut input = Decoder(key);
    take_escaped(&mut input)?;
    *key = input.0;
    Ok(())
}

/// Reads an integer whose bytes were XORed with `flip`.
#[inline]
fn take_integer(input: &mut Decoder<'_>, flip: u8) -> Result<i64, DecodeError> {
    let (length, sign) = match input.byte()? ^ flip {
        first @ SMALL_FIRST..=SMALL_LAST => return Ok(i64::from(first - SMALL_FIRST) + SMALL_MIN),
        first @ ..SMALL_FIRST => (SMALL_FIRST - first, -1),
        first => (first - SMALL_LAST, 0),
    };
    if length > 8 {
        return Err(DecodeError::Invalid("integer key"));
    }
    Ok(input.take(length.into())?.iter().fold(sign, |n, &byte| n << 8 | i64::from(byte ^ flip)))
}

#[inline]
fn take_escaped<'a>(input: &mut Decoder<'a>) -> Result<&'a [u8], DecodeError> {
    let length = input.0.iter().position(|&byte| byte == END).ok_or(DecodeError::Truncated)?;
    Ok(&input.take(length + 1)?[..length])
}

fn unescape(escaped: &[u8]) -> Vec<u8> {
    let mut bytes = escaped.iter().copied();
    let next = || {
        bytes.next().and_then(|b| if b == ESCAPE { bytes.next().map(|b| b - 1) } else { Some(b) })
    };
    std::iter::from_fn(next).collect()
}

#[inline]
fn take_text(input: &mut Decoder<'_>) -> Result<Text, DecodeError> {
    let text =
        |bytes: &[u8]| str::from_utf8(bytes).map(Text::new).or(Err(DecodeError::Invalid("text")));
    let escaped = take_escaped(input)?;
    if escaped.contains(&ESCAPE) { text(&unescape(escaped)) } else { text(escaped) }
}

fn take_numeric(input: &mut Decoder<'_>) -> Result<Numeric> {
    let invalid = DecodeError::Invalid("numeric key");
    let flip = match input.byte()?.wrapping_sub(NUMERIC_ZERO) as i8 {
        0 => return Ok(Numeric::ZERO),
        1 => 0,
        -1 => u8::MAX,
        _ => return Err(invalid.into()),
    };
    let magnitude = take_integer(input, flip)?;
    let last = input.0.iter().position(|byte| (byte ^ flip) & 1 == 0).ok_or(invalid)?;
    let pairs = input.take(last + 1)?.iter().map(|byte| (byte ^ flip) / 2);
    let ends_in_zero = pairs.clone().next_back().is_some_and(|pair| pair % 10 == 0);
    let count = 2 * pairs.len() - usize::from(ends_in_zero);
    let scale = i32::try_from((count as i64 - 1).saturating_sub(magnitude)).or(Err(invalid))?;
    let digits = pairs.flat_map(|pair| [b'0' + pair / 10, b'0' + pair % 10]).take(count);
    Ok(Numeric::from_digits(flip != 0, digits, scale).or(Err(invalid))?)
}

fn take_json(input: &mut Decoder<'_>, depth: usize) -> Result<Json> {
    Ok(match input.byte()? {
        END => Json::Array(Vec::new()),
        1 => Json::Null,
        2 => Json::String(take_text(input)?),
        3 => Json::Number(take_numeric(input)?),
        4 => Json::Bool(input.byte()? != 0),
        5 if depth < MAX_DEPTH => {
            let count = take_integer(input, 0)?;
            Json::Array((0..count).map(|_| take_json(input, depth + 1)).collect::<Result<_>>()?)
        }
        6 if depth < MAX_DEPTH => {
            let count = take_integer(input, 0)?;
            let member = |_| Ok((take_text(input)?, take_json(input, depth + 1)?));
            Json::object((0..count).map(member).collect::<Result<_>>()?)
        }
        _ => return Err(DecodeError::Invalid("jsonb key").into()),
    })
}

/// Whether [`take`] gives back the identical value. If not (unconstrained `numeric` and `jsonb`
/// lose trailing zeros, and `char` its padding), it gives an equal one, and the row must hold the column too.
pub fn round_trips(ty: Type) -> bool {
    ty.is_keyable() && !matches!(ty, Type::Numeric(None) | Type::Jsonb | Type::Bpchar(_))
}
