//! Operators and functions on `jsonb`, and building `json`.

use super::call::Rest;
use super::resolve::params::*;
use super::{ScalarFn, Scalars};
use crate::datetime::write::{self, Style};
use crate::value::check_size;
use crate::{Context, Json, Result, SqlError, SqlState, Text, Value, text};

pub(super) fn register(r: &mut Scalars) {
    reads(r);
    super::json_text::register(r);
    r.add("@>", [JSONB; 2], BOOL, f!(|a: &Json, b: &Json| contains_document(a, b)?));
    r.add("<@", [JSONB; 2], BOOL, f!(|a: &Json, b: &Json| contains_document(b, a)?));
    r.add("?", [JSONB, TEXT], BOOL, f!(|json: &Json, key: &str| has(json, key)?));
    r.add(
        "?|",
        [JSONB, TEXTS],
        BOOL,
        f!(|json: &Json, keys: &[Value]| finds(true, texts(keys), |key| has(json, key))?),
    );
    r.add(
        "?&",
        [JSONB, TEXTS],
        BOOL,
        f!(|json: &Json, keys: &[Value]| !finds(false, texts(keys), |key| has(json, key))?),
    );
    r.add("||", [JSONB; 2], JSONB, f!(|a: &Json, b: &Json| concat(a, b).into_checked()?));
    r.add("-", [JSONB, TEXT], JSONB, f!(|json: &Json, key: Rest| without(json, key.0)?));
    r.add("-", [JSONB, TEXTS], JSONB, f!(|json: &Json, keys: &[Value]| without(json, keys)?));
    r.add("-", [JSONB, INT4], JSONB, f!(|json: &Json, index: i64| without_element(json, index)?));
    r.add(
        "#-",
        [JSONB, TEXTS],
        JSONB,
        f!(|json: &Json, path: &[Value]| edited(json, path, None, false)?),
    );
    let set: ScalarFn = f!(|json: &Json, path: &[Value], new: &Json, create: Option<bool>| {
        edited(json, path, Some(new), create.unwrap_or(true))?
    });
    r.add("jsonb_set", [JSONB, TEXTS, JSONB, BOOL], JSONB, set).optional(1);
    r.add("jsonb_strip_nulls", [JSONB], JSONB, f!(|json: &Json| strip_nulls(json)));

    r.add("to_jsonb", [ANY], JSONB, f!(cx, |value: &Value| to_jsonb(value, cx)?.into_checked()?));
    r.add("to_json", [ANY], JSON, f!(cx, |value: &Value| Value::Json(to_json(value, cx)?.into())));
    let builders: [(_, _, ScalarFn); 4] = [
        ("jsonb_build_array", JSONB, f!(cx, |all: Rest| build_array(all.0, cx)?.into_checked()?)),
        ("jsonb_build_object", JSONB, f!(cx, |all: Rest| build_object(all.0, cx)?.into_checked()?)),
        ("json_build_array", JSON, f!(cx, |all: Rest| json_array(all.0, ", ", cx)?)),
        ("json_build_object", JSON, f!(cx, |all: Rest| json_object(all.0, cx)?)),
    ];
    for (name, result, body) in builders {
        r.add(name, [ANY], result, body).optional(1).variadic().takes_nulls();
    }
}

fn reads(r: &mut Scalars) {
    r.add("->", [JSONB, TEXT], JSONB, f!(|json: &Json, key: &str| json.member(key).cloned()));
    r.add("->>", [JSONB, TEXT], TEXT, f!(|json: &Json, key: &str| json.member(key).map(as_text)));
    r.add("->", [JSONB, INT4], JSONB, f!(|json: &Json, index: i64| element(json, index).cloned()));
    r.add(
        "->>",
        [JSONB, INT4],
        TEXT,
        f!(|json: &Json, index: i64| element(json, index).map(as_text)),
    );
    r.add("[]", [JSONB, TEXT], JSONB, f!(|json: &Json, step: Rest| follow(json, step.0).cloned()));
    r.add(
        "[]",
        [JSONB, INT4],
        JSONB,
        f!(|json: &Json, index: i64| follow(json, &[index.to_string().into()]).cloned()),
    );
    r.add(
        "#>",
        [JSONB, TEXTS],
        JSONB,
        f!(|json: &Json, path: &[Value]| follow(json, path).cloned()),
    );
    r.add(
        "#>>",
        [JSONB, TEXTS],
        TEXT,
        f!(|json: &Json, path: &[Value]| follow(json, path).map(as_text)),
    );
    let path: ScalarFn = f!(|json: &Json, path: Rest| follow(json, path.0).cloned());
    r.add("jsonb_extract_path", [JSONB, TEXT], JSONB, path).variadic();
    let path_text: ScalarFn = f!(|json: &Json, path: Rest| follow(json, path.0).map(as_text));
    r.add("jsonb_extract_path_text", [JSONB, TEXT], TEXT, path_text).variadic();
    r.add("jsonb_typeof", [JSONB], TEXT, f!(|json: &Json| json.kind()));
    r.add("jsonb_pretty", [JSONB], TEXT, f!(|json: &Json| pretty(json)?));
    r.add("jsonb_array_length", [JSONB], INT4, f!(|json: &Json| elements(json)?.len() as i64));
}

pub(super) fn wrong_kind(action: &str, json: &Json) -> SqlError {
    SqlError::invalid_parameter(format!("cannot {action} a jsonb {}", json.kind()))
}

pub(super) fn elements(json: &Json) -> Result<&[Json]> {
    if let Json::Array(items) = json {
        Ok(items)
    } else {
        Err(wrong_kind("take elements of", json))
    }
}

/// A string loses its quotes, and `null` becomes NULL.
pub(super) fn as_text(json: &Json) -> Value {
    match json {
        Json::Null => Value::Null,
        Json::String(text) => text.clone().into(),
        _ => json.to_string().into(),
    }
}

fn texts(values: &[Value]) -> impl Iterator<Item = &str> {
    values.iter().filter_map(Value::as_str)
}

/// A whole document that is a scalar counts as an array of one.
fn element(json: &Json, index: i64) -> Option<&Json> {
    if json.is_scalar() { matches!(index, 0 | -1).then_some(json) } else { json.element(index) }
}

fn follow<'a>(json: &'a Json, path: &[Value]) -> Option<&'a Json> {
    path.iter().try_fold(json, |json, step| {
        let step = step.as_str()?;
        json.member(step).or_else(|| json.element(step.trim_start().parse().ok()?))
    })
}

fn is_string(json: &Json, wanted: &str) -> bool {
    matches!(json, Json::String(text) if text == wanted)
}

/// Whether `test` gives `wanted` for any item. These searches nest, so each turn is counted.
fn finds<T>(
    wanted: bool,
    items: impl IntoIterator<Item = T>,
    mut test: impl FnMut(T) -> Result<bool>,
) -> Result<bool> {
    const STEPS_PER_ITEM: usize = 16;
    for item in items {
        crate::interrupt::spend(STEPS_PER_ITEM)?;
        if test(item)? == wanted {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has(json: &Json, key: &str) -> Result<bool> {
    match json {
        Json::Array(items) => finds(true, &items[..], |item| Ok(is_string(item, key))),
        _ => Ok(is_string(json, key) || json.member(key).is_some()),
    }
}

fn contains_document(outer: &Json, inner: &Json) -> Result<bool> {
    match outer {
        Json::Array(items) if inner.is_scalar() => Ok(items.contains(inner)),
        _ => contains(outer, inner),
    }
}

fn contains(outer: &Json, inner: &Json) -> Result<bool> {
    Ok(match (outer, inner) {
        (Json::Object(_), Json::Object(members)) => !finds(false, &members[..], |(key, inner)| {
            outer.member(key).map_or(Ok(false), |outer| contains(outer, inner))
        })?,
        (Json::Array(outer), Json::Array(inner)) => !finds(false, &inner[..], |inner| {
            finds(true, &outer[..], |outer| contains(outer, inner))
        })?,
        _ => outer == inner,
    })
}

fn concat(a: &Json, b: &Json) -> Json {
    match (a, b) {
        (Json::Object(a), Json::Object(b)) => Json::object([&a[..], b].concat()),
        _ => Json::Array(
            [a, b].map(|json| elements(json).unwrap_or(std::slice::from_ref(json))).concat(),
        ),
    }
}

fn without(json: &Json, keys: &[Value]) -> Result<Json> {
    let (mut json, keys) = (json.clone(), std::collections::BTreeSet::from_iter(texts(keys)));
    match &mut json {
        Json::Object(members) => members.retain(|member| !keys.contains(&*member.0)),
        Json::Array(items) => {
            items.retain(|item| !matches!(item, Json::String(text) if keys.contains(&**text)));
        }
        scalar => return Err(wrong_kind("delete from", scalar)),
    }
    Ok(json)
}

fn without_element(json: &Json, index: i64) -> Result<Value> {
    elements(json)?;
    edited(json, &[index.to_string().into()], None, false)
}

/// Replaces what is at `path` with `new`, or deletes it. `create` adds a missing last step.
fn edited(json: &Json, path: &[Value], new: Option<&Json>, create: bool) -> Result<Value> {
    if json.is_scalar() {
        return Err(wrong_kind("change a path in", json));
    }
    let mut json = json.clone();
    if create || !json.sorts_first() {
        edit(&mut json, path, new, create)?;
    }
    json.into_checked()
}

fn edit(json: &mut Json, path: &[Value], new: Option<&Json>, create: bool) -> Result<()> {
    let Some((step, rest)) = path.split_first() else { return Ok(()) };
    let null_step = || SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "a path element is null");
    let step = step.as_str().ok_or_else(null_step)?;
    let created = new.filter(|_| create && rest.is_empty()).cloned();
    match json {
        Json::Object(members) => match (members.iter().position(|m| m.0 == step), new) {
            (Some(at), _) if !rest.is_empty() => edit(&mut members[at].1, rest, new, create)?,
            (Some(at), Some(new)) => members[at].1 = new.clone(),
            (Some(at), None) => drop(members.remove(at)),
            (None, _) => {
                members.extend(created.map(|new| (step.into(), new)));
                *json = Json::object(std::mem::take(members));
            }
        },
        Json::Array(items) => {
            let index: i32 = step.parse().map_err(|_| text::invalid_syntax("integer", step))?;
            let index = i64::from(index) + if index < 0 { items.len() as i64 } else { 0 };
            match (usize::try_from(index).ok().filter(|&at| at < items.len()), new) {
                (Some(at), _) if !rest.is_empty() => edit(&mut items[at], rest, new, create)?,
                (Some(at), Some(new)) => items[at] = new.clone(),
                (Some(at), None) => drop(items.remove(at)),
                (None, _) if index < 0 => drop(items.splice(..0, created)),
                (None, _) => items.extend(created),
            }
        }
        _ => {}
    }
    Ok(())
}

fn strip_nulls(json: &Json) -> Json {
    match json {
        Json::Array(items) => Json::Array(items.iter().map(strip_nulls).collect()),
        Json::Object(members) => {
            let kept = members.iter().filter(|(_, value)| *value != Json::Null);
            Json::Object(kept.map(|(key, value)| (key.clone(), strip_nulls(value))).collect())
        }
        scalar => scalar.clone(),
    }
}

impl Json {
    /// What `to_jsonb` gives for a value that has been saved, whatever its size.
    pub fn of_stored(value: &Value, context: &Context) -> Result<Self> {
        match value {
            Value::Json(text) => Self::parse_stored(text),
            Value::Array(items) => {
                let items = items.iter().map(|item| Self::of_stored(item, context));
                items.collect::<Result<_>>().map(Self::Array)
            }
            other => to_jsonb(other, context),
        }
    }
}

pub(crate) fn to_jsonb(value: &Value, context: &Context) -> Result<Json> {
    let written = || text::untyped(value, &context.zone);
    let timestamp =
        |time, zone| text::collect(|out| write::timestamp(out, time, zone, Style::Json));
    Ok(match value {
        Value::Null => Json::Null,
        Value::Bool(value) => Json::Bool(*value),
        Value::Int(number) => Json::Number((*number).into()),
        Value::Numeric(number) => Json::Number(number.clone()),
        Value::Float4(_) | Value::Float8(_) => {
            written().parse().map_or_else(|_| Json::String(written().into()), Json::Number)
        }
        Value::Text(text) => Json::String(text.clone()),
        Value::Timestamp(time) => Json::String(timestamp(*time, None).into()),
        Value::TimestampTz(time) => Json::String(timestamp(*time, Some(&context.zone)).into()),
        Value::Json(text) => text.parse()?,
        Value::Jsonb(json) => (**json).clone(),
        Value::Array(items) => build_array(items, context)?,
        _ => Json::String(written().into()),
    })
}

fn build_array(items: &[Value], context: &Context) -> Result<Json> {
    items.iter().map(|item| to_jsonb(item, context)).collect::<Result<_>>().map(Json::Array)
}

pub(crate) fn object_key(key: &Value, context: &Context) -> Result<Text> {
    match (key, to_jsonb(key, context)?) {
        (Value::Null | Value::Json(_) | Value::Jsonb(_) | Value::Array(_), _) => {
            Err(SqlError::invalid_parameter("a key must be a scalar, and must not be null"))
        }
        (_, Json::String(text)) => Ok(text),
        (_, other) => Ok(other.to_string().into()),
    }
}

fn pairs(values: &[Value]) -> Result<&[[Value; 2]]> {
    match values.as_chunks() {
        (pairs, []) => Ok(pairs),
        _ => Err(SqlError::invalid_parameter("argument list must have even number of elements")),
    }
}

fn build_object(values: &[Value], context: &Context) -> Result<Json> {
    let member =
        |[key, value]: &[Value; 2]| Ok((object_key(key, context)?, to_jsonb(value, context)?));
    pairs(values)?.iter().map(member).collect::<Result<_>>().map(Json::object)
}

/// Unlike `jsonb`, `json` keeps the text of what it holds.
pub(crate) fn to_json(value: &Value, context: &Context) -> Result<String> {
    Ok(match (value, to_jsonb(value, context)?) {
        (Value::Array(items), _) => text::untyped(&json_array(items, ",", context)?, &context.zone),
        (Value::Json(_), _) | (Value::Float4(_) | Value::Float8(_), Json::Number(_)) => {
            text::untyped(value, &context.zone)
        }
        (_, json) => json.to_string(),
    })
}

/// Indenting can make a deep document many times larger.
fn pretty(json: &Json) -> Result<String> {
    fn indentation(json: &Json, level: usize) -> usize {
        4 * level + json.children().map(|child| indentation(child, level + 1)).sum::<usize>()
    }
    check_size(indentation(json, 0)).map(|()| format!("{json:#}"))
}

fn enclosed(open: &str, parts: &[String], between: &str, close: &str) -> Result<Value> {
    check_size(parts.iter().map(String::len).sum())?;
    Ok(Value::Json([open, &parts.join(between), close].concat().into()))
}

fn json_array(items: &[Value], between: &str, context: &Context) -> Result<Value> {
    let items: Vec<_> = items.iter().map(|item| to_json(item, context)).collect::<Result<_>>()?;
    enclosed("[", &items, between, "]")
}

fn json_object(values: &[Value], context: &Context) -> Result<Value> {
    let member = |[key, value]: &[Value; 2]| {
        Ok(format!("{} : {}", Json::String(object_key(key, context)?), to_json(value, context)?))
    };
    enclosed("{", &pairs(values)?.iter().map(member).collect::<Result<Vec<_>>>()?, ", ", "}")
}
