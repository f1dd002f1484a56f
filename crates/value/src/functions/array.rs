//! Functions on arrays, which have one dimension and start at 1.

use std::collections::BTreeSet;
use std::slice::from_ref;

use super::resolve::params::*;
use super::string::join;
use super::{ScalarFn, Scalars};
use crate::value::check_size;
use crate::{Dependence, Result, Value};

pub(super) fn register(r: &mut Scalars) {
    let at: ScalarFn = f!(|items: &[Value], index: i64| items.get((index - 1) as usize).cloned());
    r.add("[]", [ARRAY, INT4], ELEMENT, at);
    // A `name` is subscripted by byte, from 0.
    let letter: ScalarFn = f!(|name: &str, at: i64| {
        (0..64)
            .contains(&at)
            .then(|| Value::text(name.get(at as usize..=at as usize).unwrap_or("")))
    });
    r.add("name[]", [TEXT, INT4], TEXT, letter);
    r.add("cardinality", [ARRAY], INT4, f!(|items: &[Value]| items.len() as i64));
    r.add("array_ndims", [ARRAY], INT4, f!(|items: &[Value]| length(items, 1).and(Some(1))));
    r.add(
        "array_lower",
        [ARRAY, INT4],
        INT4,
        f!(|items: &[Value], n: i64| length(items, n).and(Some(1))),
    );
    for name in ["array_length", "array_upper"] {
        r.add(name, [ARRAY, INT4], INT4, f!(|items: &[Value], n: i64| length(items, n)));
    }
    r.add("@>", [ARRAY; 2], BOOL, f!(|a: &[Value], b: &[Value]| b.iter().all(member_of(a))));
    r.add("<@", [ARRAY; 2], BOOL, f!(|a: &[Value], b: &[Value]| a.iter().all(member_of(b))));
    r.add("&&", [ARRAY; 2], BOOL, f!(|a: &[Value], b: &[Value]| a.iter().any(member_of(b))));
    edits(r);

    let to_text: ScalarFn =
        f!(cx, |items: Option<&[Value]>, between: Option<&str>, null: Option<&str>| {
            items.zip(between).map(|(items, between)| join(items, between, null, cx)).transpose()?
        });
    let signature = r.add("array_to_string", [ARRAY, TEXT, TEXT], TEXT, to_text);
    signature.optional(1).takes_nulls().reads(Dependence::Settings);
    let from_text: ScalarFn =
        f!(|text: Option<&str>, between: Option<&str>, null: Option<&str>| {
            text.map(|text| split(text, between, null)).transpose()?
        });
    r.add("string_to_array", [TEXT; 3], TEXTS, from_text).optional(1).takes_nulls();
}

fn edits(r: &mut Scalars) {
    for name in ["||", "array_cat"] {
        let body: ScalarFn = f!(|a: Option<&[Value]>, b: Option<&[Value]>| concat(a, b)?);
        r.add(name, [ARRAY, ARRAY], ARRAY, body).takes_nulls();
    }
    for name in ["||", "array_append"] {
        let body: ScalarFn = f!(|a: Option<&[Value]>, b: &Value| concat(a, Some(from_ref(b)))?);
        r.add(name, [ARRAY, ELEMENT], ARRAY, body).takes_nulls();
    }
    for name in ["||", "array_prepend"] {
        let body: ScalarFn = f!(|a: &Value, b: Option<&[Value]>| concat(Some(from_ref(a)), b)?);
        r.add(name, [ELEMENT, ARRAY], ARRAY, body).takes_nulls();
    }
    let position: ScalarFn = f!(|items: Option<&[Value]>, wanted: &Value| {
        items.and_then(|items| items.iter().position(|item| item == wanted)).map(|at| at as i64 + 1)
    });
    r.add("array_position", [ARRAY, ELEMENT], INT4, position).takes_nulls();
    let remove: ScalarFn = f!(|items: Option<&[Value]>, old: &Value| {
        items.map(|items| items.iter().filter(|&item| item != old).cloned().collect::<Vec<_>>())
    });
    r.add("array_remove", [ARRAY, ELEMENT], ARRAY, remove).takes_nulls();
}

/// An empty array has no dimensions.
fn length(items: &[Value], dimension: i64) -> Option<i64> {
    (dimension == 1 && !items.is_empty()).then_some(items.len() as i64)
}

fn member_of(items: &[Value]) -> impl Fn(&Value) -> bool {
    let members: BTreeSet<_> = items.iter().filter(|item| !item.is_null()).collect();
    move |value| members.contains(value)
}

fn concat(a: Option<&[Value]>, b: Option<&[Value]>) -> Result<Value> {
    let items = a.or(b).map(|_| [a.unwrap_or_default(), b.unwrap_or_default()].concat());
    let array = Value::from(items);
    check_size(array.heap_bytes()).map(|()| array)
}

/// Without a delimiter, each character is an item.
pub(super) fn split(text: &str, between: Option<&str>, null: Option<&str>) -> Result<Vec<Value>> {
    let item = |(index, part): (usize, &str)| {
        check_size(index * size_of::<Value>())?;
        Ok(if Some(part) == null { Value::Null } else { Value::text(part) })
    };
    match between {
        _ if text.is_empty() => Ok(Vec::new()),
        None => text.split_inclusive(|_| true).enumerate().map(item).collect(),
        Some("") => Ok(vec![item((0, text))?]),
        Some(between) => text.split(between).enumerate().map(item).collect(),
    }
}
