//! Functions on text. Positions count characters from 1.

use std::borrow::Cow;
use std::ops::Range;

use super::call::Rest;
use super::resolve::params::*;
use super::{ScalarFn, Scalars};
use crate::value::{build, check_size, unpadded};
use crate::{Context, Result, SqlError, SqlState, Value, text};

pub(super) fn register(r: &mut Scalars) {
    for pair in [[TEXT, TEXT], [SCALAR, TEXT], [TEXT, SCALAR]] {
        r.add(
            "||",
            pair,
            TEXT,
            f!(cx, |a: &Value, b: &Value| joined(&[&cast(a, cx), &cast(b, cx)])?),
        );
    }
    let concat: ScalarFn = f!(cx, |all: Rest| join(all.0, "", None, cx)?);
    r.add("concat", [ANY], TEXT, concat).variadic().takes_nulls();
    let concat_ws: ScalarFn = f!(cx, |between: Option<&str>, all: Rest| {
        between.map(|between| join(all.0, between, None, cx)).transpose()?
    });
    r.add("concat_ws", [TEXT, ANY], TEXT, concat_ws).variadic().takes_nulls();
    for name in ["length", "char_length", "character_length"] {
        r.add(name, [TEXT], INT4, f!(|s: &str| length(s)));
    }
    for param in [TEXT, BPCHAR] {
        r.add("octet_length", [param], INT4, f!(|s: &str| s.len() as i64));
    }
    r.add("bit_length", [TEXT], INT4, f!(|s: &str| s.len() as i64 * 8));
    r.add("lower", [TEXT], TEXT, f!(|s: &str| s.chars().map(lower).collect::<String>()));
    r.add("upper", [TEXT], TEXT, f!(|s: &str| s.chars().map(upper).collect::<String>()));
    r.add("initcap", [TEXT], TEXT, f!(|s: &str| initcap(s)));
    r.add("reverse", [TEXT], TEXT, f!(|s: &str| s.chars().rev().collect::<String>()));
    r.add("ascii", [TEXT], INT4, f!(|s: &str| s.chars().next().map_or(0, u32::from)));
    r.add("chr", [INT4], TEXT, f!(|code: i64| character(code)?.to_string()));
    r.add("repeat", [TEXT, INT4], TEXT, f!(|s: &str, n: i64| repeat(s, n.max(0) as usize)?));
    r.add("replace", [TEXT; 3], TEXT, f!(|s: &str, from: &str, to: &str| replace(s, from, to)?));
    r.add("translate", [TEXT; 3], TEXT, f!(|s: &str, from: &str, to: &str| translate(s, from, to)));
    for name in ["starts_with", "^@"] {
        r.add(name, [TEXT; 2], BOOL, f!(|s: &str, start: &str| s.starts_with(start)));
    }
    for name in ["strpos", "position"] {
        let body: ScalarFn =
            f!(|s: &str, part: &str| s.find(part).map_or(0, |at| length(&s[..at]) + 1));
        r.add(name, [TEXT; 2], INT4, body);
    }
    parts(r);
    edges(r);
}

fn parts(r: &mut Scalars) {
    for name in ["substring", "substr"] {
        let body: ScalarFn = f!(|s: &str, from: i64, n: Option<i64>| slice(s, span(from, n)?));
        r.add(name, [TEXT, INT4, INT4], TEXT, body).optional(1);
    }
    let overlay: ScalarFn = f!(|s: &str, new: &str, from: i64, n: Option<i64>| {
        let after = span(from + n.unwrap_or(length(new)), None)?;
        joined(&[slice(s, span(1, Some(from - 1))?), new, slice(s, after)])?
    });
    r.add("overlay", [TEXT, TEXT, INT4, INT4], TEXT, overlay).optional(1);
    let left: ScalarFn = f!(|s: &str, n: i64| slice(s, 0..kept(s, n)));
    r.add("left", [TEXT, INT4], TEXT, left);
    let right: ScalarFn =
        f!(|s: &str, n: i64| slice(s, length(s) as usize - kept(s, n)..usize::MAX));
    r.add("right", [TEXT, INT4], TEXT, right);
    let split: ScalarFn = f!(|s: &str, between: &str, n: i64| split_part(s, between, n)?);
    r.add("split_part", [TEXT, TEXT, INT4], TEXT, split);
}

fn edges(r: &mut Scalars) {
    let trims: [(&str, ScalarFn); 3] = [
        ("btrim", f!(|s: &str, set: Option<&str>| s.trim_matches(among(set)))),
        ("ltrim", f!(|s: &str, set: Option<&str>| s.trim_start_matches(among(set)))),
        ("rtrim", f!(|s: &str, set: Option<&str>| s.trim_end_matches(among(set)))),
    ];
    for (name, body) in trims {
        r.add(name, [TEXT; 2], TEXT, body).optional(1);
    }
    let pads: [(&str, ScalarFn); 2] = [
        ("lpad", f!(|s: &str, n: i64, fill: Option<&str>| pad(s, n, fill, |s, pad| pad + s)?)),
        (
            "rpad",
            f!(|s: &str, n: i64, fill: Option<&str>| pad(s, n, fill, |s, pad| [s, &pad].concat())?),
        ),
    ];
    for (name, body) in pads {
        r.add(name, [TEXT, INT4, TEXT], TEXT, body).optional(1);
    }
}

/// The value cast to text, which differs from its output form for booleans and `char(n)`.
pub(super) fn cast<'a>(value: &'a Value, context: &Context) -> Cow<'a, str> {
    match value {
        Value::Text(text) => text.as_str().into(),
        Value::Padded(text) => unpadded(text).into(),
        Value::Bool(value) => value.to_string().into(),
        _ => text::untyped(value, &context.zone).into(),
    }
}

fn joined(parts: &[&str]) -> Result<Value> {
    build(parts.iter().map(|part| part.len()).sum(), || {
        let mut text = smol_str::SmolStrBuilder::new();
        parts.iter().for_each(|part| text.push_str(part));
        text.finish()
    })
}

/// Joins output forms. NULLs are written as `null`, or else left out.
pub(super) fn join(
    values: &[Value],
    between: &str,
    null: Option<&str>,
    context: &Context,
) -> Result<String> {
    let written = values.iter().filter_map(|value| match value {
        Value::Null => null.map(str::to_owned),
        _ => Some(text::untyped(value, &context.zone)),
    });
    written.enumerate().try_fold(String::new(), |all, (index, part)| {
        check_size(all.len() + between.len() + part.len())?;
        Ok(all + if index > 0 { between } else { "" } + &part)
    })
}

fn length(text: &str) -> i64 {
    text.chars().count() as i64
}

/// Case changes one character into one, so `ß` has no upper case.
pub(super) fn lower(character: char) -> char {
    character.to_lowercase().next().unwrap_or(character)
}

fn upper(character: char) -> char {
    let mut upper = character.to_uppercase();
    if upper.len() == 1 { upper.next().unwrap_or(character) } else { character }
}

fn initcap(text: &str) -> String {
    let mut in_word = false;
    let change = |c: char| {
        if std::mem::replace(&mut in_word, c.is_alphanumeric()) { lower(c) } else { upper(c) }
    };
    text.chars().map(change).collect()
}

fn character(code: i64) -> Result<char> {
    if code < 0 {
        return Err(SqlError::invalid_parameter("character number must be positive"));
    }
    let valid = char::from_u32(code as u32).filter(|&character| character != '\0');
    // The read log takes an error of this class for one that quotes no value.
    valid.ok_or_else(|| SqlError::limit("the character number is not allowed in text"))
}

fn repeat(text: &str, times: usize) -> Result<Value> {
    build(text.len().saturating_mul(times), || text.repeat(times))
}

fn replace(text: &str, from: &str, to: &str) -> Result<Value> {
    if from.is_empty() {
        return Ok(text.into());
    }
    let growth = to.len().saturating_sub(from.len());
    build(text.len() + text.matches(from).count() * growth, || text.replace(from, to))
}

fn translate(text: &str, from: &str, to: &str) -> String {
    let to = to.chars().map(Some).chain(std::iter::repeat(None));
    let mut changes = std::collections::BTreeMap::new();
    for (from, to) in from.chars().zip(to) {
        changes.entry(from).or_insert(to);
    }
    text.chars().filter_map(|c| changes.get(&c).copied().unwrap_or(Some(c))).collect()
}

/// The offsets, from 0, that `FROM start FOR count` covers. They may pass the end.
pub(super) fn span(start: i64, count: Option<i64>) -> Result<Range<usize>> {
    let offset = |position: i64| (position - 1).max(0) as usize;
    match count {
        Some(..0) => {
            Err(SqlError::new(SqlState::SUBSTRING_ERROR, "negative substring length not allowed"))
        }
        Some(count) => Ok(offset(start)..offset(start + count)),
        None => Ok(offset(start)..usize::MAX),
    }
}

fn slice(text: &str, characters: Range<usize>) -> &str {
    let offset = |text: &str, n: usize| text.char_indices().nth(n).map_or(text.len(), |(at, _)| at);
    let rest = &text[offset(text, characters.start)..];
    &rest[..offset(rest, characters.len())]
}

/// How many characters `left` and `right` keep: `count`, or all but that many if it is negative.
fn kept(text: &str, count: i64) -> usize {
    let length = length(text);
    (if count < 0 { length + count } else { count }).clamp(0, length) as usize
}

fn split_part<'a>(text: &'a str, between: &str, field: i64) -> Result<&'a str> {
    let part = match field {
        0 => return Err(SqlError::invalid_parameter("field position must not be zero")),
        _ if between.is_empty() => (field.abs() == 1).then_some(text),
        1.. => text.split(between).nth(field as usize - 1),
        _ => usize::try_from(text.split(between).count() as i64 + field)
            .ok()
            .and_then(|index| text.split(between).nth(index)),
    };
    Ok(part.unwrap_or(""))
}

fn among(set: Option<&str>) -> impl Fn(char) -> bool {
    /// Searching a longer one for each character would take quadratic time.
    const SHORT_SET_BYTES: usize = 64;
    let set = set.unwrap_or(" ");
    let members = (set.len() > SHORT_SET_BYTES).then(|| {
        let mut members = std::collections::BTreeSet::new();
        members.extend(set.chars());
        members
    });
    move |character| {
        members.as_ref().map_or_else(|| set.contains(character), |all| all.contains(&character))
    }
}

/// Joins the text, cut to `width`, with the padding that brings it to that width.
fn pad(
    text: &str,
    width: i64,
    fill: Option<&str>,
    join: fn(&str, String) -> String,
) -> Result<Value> {
    let (fill, missing) = (fill.unwrap_or(" "), (width - length(text)).max(0) as usize);
    let (times, rest) = match length(fill) as usize {
        0 => (0, ""),
        each => (missing / each, slice(fill, 0..missing % each)),
    };
    build(times * fill.len() + rest.len(), || {
        let mut padding = String::with_capacity(times * fill.len() + rest.len());
        padding.extend(std::iter::repeat_n(fill, times).chain([rest]));
        join(slice(text, 0..width.max(0) as usize), padding)
    })
}
