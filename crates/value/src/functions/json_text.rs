//! Reading parts of `json`, which keeps its spelling: its spaces, its order and its escapes.

use super::resolve::params::*;
use super::{ScalarFn, Scalars};
use crate::{Json, Result, Value};

pub(super) fn register(r: &mut Scalars) {
    let json: ScalarFn = f!(|json: &Value, step: &Value| as_json(part(json, step)?));
    let text: ScalarFn = f!(|json: &Value, step: &Value| as_text(part(json, step)?)?);
    for (name, result, body) in [("->", JSON, json), ("->>", TEXT, text)] {
        // A bare literal has always meant `jsonb` here.
        r.add(name, [JSON, TEXT], result, body).needs_typed_first();
        r.add(name, [JSON, INT4], result, body).needs_typed_first();
    }
}

fn part<'a>(json: &'a Value, step: &Value) -> Result<Option<&'a str>> {
    Json::spelt_part(json.as_str().unwrap_or_default(), step.as_str(), step.as_int())
}

fn as_json(part: Option<&str>) -> Value {
    part.map_or(Value::Null, |part| Value::Json(part.into()))
}

/// A string loses its quotes, and `null` becomes NULL.
fn as_text(part: Option<&str>) -> Result<Value> {
    Ok(match part {
        None | Some("null") => Value::Null,
        Some(string) if string.starts_with('"') => {
            super::json::as_text(&Json::parse_stored(string)?)
        }
        Some(other) => Value::text(other),
    })
}
