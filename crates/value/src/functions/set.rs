//! Functions that give rows.

use std::sync::LazyLock;

use super::json::{as_text, elements, wrong_kind};
use super::resolve::params::*;
use super::resolve::{Registry, Syntax};
use super::{array, pattern};
use crate::{
    Context, Dependence, Interval, Json, Numeric, Reading, Result, SqlError, TimeZone, Timestamp,
    Type, Value,
};

type Iter = Box<dyn Iterator<Item = Result<Value>> + Send>;
type SetFn = fn(&[Value], &Context) -> Result<Rows>;

struct Rows(Iter);

impl From<Vec<Value>> for Rows {
    fn from(values: Vec<Value>) -> Self {
        Self(Box::new(values.into_iter().map(Ok)))
    }
}

static SETS: LazyLock<Registry<SetFn>> = LazyLock::new(|| {
    let mut r = Registry::<SetFn>::default();
    for int in [INT4, INT8] {
        let body: SetFn = f!(|from: i64, to: i64, step: Option<i64>| {
            let step = step.unwrap_or(1);
            series(from, to, step.signum(), move |n| Ok(n.checked_add(step)), Value::Int)?
        });
        r.add("generate_series", [int; 3], int, body).optional(1);
    }
    let body: SetFn = f!(|from: &Numeric, to: &Numeric, step: Option<&Numeric>| {
        let step = step.cloned().unwrap_or(Numeric::ONE);
        series(
            from.clone(),
            to.clone(),
            step.signum(),
            move |n| n.plus(&step).map(Some),
            Value::Numeric,
        )?
    });
    r.add("generate_series", [NUMERIC; 3], NUMERIC, body).optional(1);
    let body: SetFn = f!(|from: Timestamp, to: Timestamp, step: Interval| times(
        from,
        to,
        step,
        TimeZone::UTC,
        Value::Timestamp
    )?);
    r.add("generate_series", [TIMESTAMP, TIMESTAMP, INTERVAL], TIMESTAMP, body);
    let body: SetFn = f!(cx, |from: Timestamp, to: Timestamp, step: Interval| times(
        from,
        to,
        step,
        cx.zone.clone(),
        Value::TimestampTz
    )?);
    r.add("generate_series", [TIMESTAMPTZ, TIMESTAMPTZ, INTERVAL], TIMESTAMPTZ, body)
        .reads(Dependence::Settings);

    r.add("unnest", [ARRAY], ELEMENT, f!(|items: &[Value]| items.to_vec()));
    let body: SetFn = f!(|items: &[Value], dimension: i64| subscripts(1, items, dimension));
    r.add("generate_subscripts", [ARRAY, INT4], INT4, body);
    let body: SetFn = f!(|text: &str, between: Option<&str>, null: Option<&str>| array::split(
        text, between, null
    )?);
    r.add("string_to_table", [TEXT; 3], TEXT, body).optional(1).takes_nulls();
    let body: SetFn =
        f!(|text: &str, p: &str, flags: Option<&str>| pattern::split::<false>(text, p, flags)?);
    r.add("regexp_split_to_table", [TEXT; 3], TEXT, body).optional(1);

    let body: SetFn =
        f!(|json: &Json| elements(json)?.iter().cloned().map(Value::from).collect::<Vec<_>>());
    r.add("jsonb_array_elements", [JSONB], JSONB, body);
    let body: SetFn = f!(|json: &Json| elements(json)?.iter().map(as_text).collect::<Vec<_>>());
    r.add("jsonb_array_elements_text", [JSONB], TEXT, body);
    r.add("jsonb_object_keys", [JSONB], TEXT, f!(|json: &Json| keys(json)?));
    r
});

fn keys(json: &Json) -> Result<Vec<Value>> {
    let Json::Object(members) = json else { return Err(wrong_kind("take keys of", json)) };
    Ok(members.iter().map(|(key, _)| key.clone().into()).collect())
}

/// Steps up or down, by the sign of `direction`, until it passes `to` or `step` gives `None`.
fn series<T: Ord + Clone + Send + 'static>(
    from: T,
    to: T,
    direction: i64,
    step: impl Fn(&T) -> Result<Option<T>> + Send + 'static,
    value: fn(T) -> Value,
) -> Result<Rows> {
    if direction == 0 {
        return Err(SqlError::invalid_parameter("step size cannot equal zero"));
    }
    let all =
        std::iter::successors(Some(Ok(from)), move |last| step(last.as_ref().ok()?).transpose());
    let is_within =
        move |item: &Result<T>| !item.as_ref().is_ok_and(|item| item.cmp(&to) as i64 == direction);
    Ok(Rows(Box::new(all.take_while(is_within).map(move |item| item.map(value)))))
}

fn subscripts(first: i64, items: &[Value], dimension: i64) -> Vec<Value> {
    (first..).take(if dimension == 1 { items.len() } else { 0 }).map(Value::Int).collect()
}

fn times(
    from: Timestamp,
    to: Timestamp,
    step: Interval,
    zone: TimeZone,
    value: fn(Timestamp) -> Value,
) -> Result<Rows> {
    series(
        from,
        to,
        step.span().signum() as i64,
        move |time| time.plus_in(step, &zone).map(Some),
        value,
    )
}

/// A function that gives rows of one column: `generate_series`, `unnest` and the like.
#[derive(Clone, Debug)]
pub struct SetFunction {
    pub name: &'static str,
    pub args: Vec<Type>,
    pub result: Type,
    pub dependence: Dependence,
    pub zone: crate::OwnZone,
    strict: bool,
    call: SetFn,
}

impl SetFunction {
    pub fn exists(name: &str) -> bool {
        SETS.contains(name)
    }

    /// The function that a text with this reading means.
    pub fn resolve(name: &str, args: &[Type], reading: Reading) -> Result<Self> {
        let found = SETS.resolve(name, args, Syntax::Function)?;
        let (name, strict, call) =
            (found.signature.name, found.signature.strict, found.signature.body);
        let call: SetFn = match name {
            "regexp_split_to_table" if reading.is_first() => {
                f!(|text: &str, p: &str, flags: Option<&str>| pattern::split::<true>(
                    text, p, flags
                )?)
            }
            "generate_subscripts" if reading >= Reading::Fourth && args[0] == Type::INT2VECTOR => {
                f!(|items: &[Value], dimension: i64| subscripts(0, items, dimension))
            }
            _ => call,
        };
        let dependence = found.dependence();
        Ok(Self {
            name,
            args: found.args,
            result: found.result,
            dependence,
            zone: None,
            strict,
            call,
        })
    }

    /// The rows, made as they are asked for. A NULL argument gives none.
    pub fn rows(&self, args: &[Value], context: &Context) -> Result<Iter> {
        let needed = if self.strict { args.len() } else { 1 };
        if args.iter().take(needed).any(Value::is_null) {
            return Ok(Box::new(std::iter::empty()));
        }
        Ok((self.call)(args, &context.in_zone(&self.zone))?.0)
    }
}
