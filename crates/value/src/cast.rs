//! Conversions between types.

use std::sync::Arc;

use crate::datetime::parse::mentions_clock;
use crate::datetime::{DAY, round_micros};
use crate::numeric::Rounding;
use crate::text::{self, float};
use crate::value::{check_size, guarded, unpadded};
use crate::{
    Context, Dependence, Interval, Json, Labels, Numeric, Result, SqlError, SqlState, TimeOfDay,
    Timestamp, Type, Value,
};

/// Where a cast is wanted. Each allows all that the one before does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// A resolved conversion, modifier included. From `Unknown`, it parses the text.
#[derive(Clone, Debug, PartialEq)]
pub struct Cast {
    pub from: Type,
    pub to: Type,
    pub zone: crate::OwnZone,
    /// Those of `to`, if it is an enum or an array of one. Without them, text stays text.
    pub labels: Option<Arc<Labels>>,
    /// False in a check, a default or a policy, where each session would find other names. Only
    /// built-in types' are then converted.
    pub finds_names: bool,
    keeps_padding: bool,
    coercion: Coercion,
}

/// A number converts implicitly to a type of higher rank.
fn number_rank(ty: Type) -> Option<usize> {
    use Type::{Float4, Float8, Int2, Int4, Int8};
    [Int2, Int4, Int8, Type::NUMERIC, Float4, Float8].iter().position(|&number| number == ty.base())
}

/// The most lenient place in which the cast is made, if there is one.
fn needed(from: Type, to: Type) -> Option<Coercion> {
    use Coercion::{Assignment, Explicit, Implicit};
    use Type::*;
    if let (Some(from), Some(to)) = (number_rank(from), number_rank(to)) {
        return Some(if from <= to { Implicit } else { Assignment });
    }
    Some(match (from, to) {
        _ if from.base() == to.base() => Implicit,
        (Unknown, _) => Implicit,
        (Array(from), Array(to)) => return needed(from.get(), to.get()),
        (Name, Varchar(_) | Bpchar(_)) => Assignment,
        _ if from.is_string() && to.is_string() => Implicit,
        _ if from.is_integer() && to.is_oid() => Implicit,
        (Char | RegClass | RegType | RegNamespace | RegProc, Text) => Implicit,
        (Text | Varchar(_), RegClass) => Implicit,
        (Oid, other) | (other, Oid) if other.is_oid() => Implicit,
        (Date, Timestamp(_) | TimestampTz(_)) | (Timestamp(_), TimestampTz(_)) => Implicit,
        (Time(_), Interval) => Implicit,
        (_, Int4 | Int8) if from.is_oid() => Assignment,
        (Timestamp(_) | TimestampTz(_), Date | Time(_) | Timestamp(_)) => Assignment,
        (Interval, Time(_)) | (Json, Jsonb) | (Jsonb, Json) => Assignment,
        (Text | Varchar(_) | Bpchar(_), Char) => Assignment,
        _ if to.is_string() => Assignment,
        (Int4, Bool) | (Bool, Int4) | (Jsonb, Bool) => Explicit,
        (Jsonb, _) if number_rank(to).is_some() => Explicit,
        _ if from.is_string() => Explicit,
        _ => return None,
    })
}

/// Whether every `Value` of type `from` is already the right `Value` of type `to`.
pub(crate) fn keeps_every_value(from: Type, to: Type) -> bool {
    use Type::*;
    match (from, to) {
        _ if from == to || from.base() == to => true,
        (Int2, Int4 | Int8) | (Int4, Int8) => true,
        (Unknown | Text | Varchar(_) | Name | Char, Text | Varchar(None)) => true,
        (Varchar(Some(from)), Varchar(Some(to))) => from <= to,
        (Numeric(Some(from)), Numeric(Some(to))) => {
            from.scale == to.scale && from.digits <= to.digits
        }
        (Timestamp(from), Timestamp(Some(to))) | (TimestampTz(from), TimestampTz(Some(to))) => {
            from.unwrap_or(6) <= to
        }
        (Array(from), Array(to)) => keeps_every_value(from.get(), to.get()),
        _ => from.is_oid() && to.is_oid(),
    }
}

impl Cast {
    /// Fails with `42846` if there is no such cast.
    pub fn resolve(from: Type, to: Type, coercion: Coercion) -> Result<Self> {
        if !Self::exists(from, to, coercion) {
            let message = format!("cannot cast type {} to {}", from.base(), to.base());
            return Err(SqlError::new(SqlState::CANNOT_COERCE, message));
        }
        // Only an explicit cast to a string differs, by truncating. Others should compare equal.
        let coercion =
            if to.is_string() { coercion.max(Coercion::Assignment) } else { Coercion::Assignment };
        Ok(Self {
            from,
            to,
            zone: None,
            labels: None,
            finds_names: true,
            keeps_padding: false,
            coercion,
        })
    }

    /// The cast as a text of SQL means it.
    #[must_use]
    pub fn under(self, reading: crate::Reading) -> Self {
        let [from, to] = [self.from, self.to].map(|it| it.element().unwrap_or(it));
        let shows_padding = matches!((from, to), (Type::Bpchar(_), Type::Bytea | Type::Json));
        Self { keeps_padding: shows_padding && reading >= crate::Reading::Fifth, ..self }
    }

    pub fn exists(from: Type, to: Type, coercion: Coercion) -> bool {
        needed(from, to).is_some_and(|needed| needed <= coercion)
    }

    /// Whether every value comes out unchanged, as from `integer` to `bigint`.
    pub fn is_noop(&self) -> bool {
        keeps_every_value(self.from, self.to)
    }

    pub fn dependence(&self) -> Dependence {
        let [from, to] = [self.from, self.to].map(|ty| ty.element().unwrap_or(ty).base());
        let is_parsed = from == Type::Unknown || from.is_string();
        let reads_settings = |ty: Type| ty == Type::TIMESTAMPTZ || ty.is_oid() && ty != Type::Oid;
        match to.category() {
            _ if self.is_noop() || from == to => Dependence::Immutable,
            'D' if is_parsed => Dependence::Clock,
            _ if reads_settings(from) || reads_settings(to) => Dependence::Settings,
            _ => Dependence::Immutable,
        }
    }

    /// Like `dependence`, for one known input: a literal date depends on nothing, `'today'` does.
    pub fn dependence_for(&self, value: &Value) -> Dependence {
        match (self.dependence(), value.as_str()) {
            _ if value.is_null() => Dependence::Immutable,
            (Dependence::Clock, Some(text)) if !mentions_clock(text) => {
                let has_zone = self.to.element().unwrap_or(self.to).base() == Type::TIMESTAMPTZ;
                if has_zone { Dependence::Settings } else { Dependence::Immutable }
            }
            (dependence, _) => dependence,
        }
    }

    #[cold]
    fn check_needs_no_name(&self, value: &Value) -> Result<()> {
        let [from, to] = [self.from, self.to].map(|ty| ty.element().unwrap_or(ty));
        let is_built_in =
            |oid| oid == 0 || from == Type::RegType && Type::built_in(oid as u32).is_some();
        let items = value.as_array().unwrap_or(std::slice::from_ref(value));
        // A cast to `oid` changes nothing, so a binder keeps one only to guard `format_type`.
        let is_spelt = from.is_oid() && from != Type::Oid && (to.is_string() || to == Type::Oid);
        if is_spelt && !items.iter().filter_map(Value::as_int).all(is_built_in) {
            return Err(SqlError::unsupported(
                "an object's name in a check, a default or a policy",
            )
            .with_hint("Replace that definition with one that uses the OID."));
        }
        Ok(())
    }

    /// NULL stays NULL.
    #[inline]
    pub fn apply(&self, value: Value, context: &Context) -> Result<Value> {
        let context = &mut context.in_zone(&self.zone);
        if !self.finds_names {
            context.to_mut().names = None;
            self.check_needs_no_name(&value)?;
        }
        guarded(value.own_bytes(), || {
            let value = if self.keeps_padding { with_padding_as_text(value) } else { value };
            let value = convert(value, self.from, self.to, context)?;
            match &self.labels {
                Some(labels) => labels.resolve(value),
                None => apply_modifier(value, self.to, self.coercion),
            }
        })
    }
}

fn with_padding_as_text(value: Value) -> Value {
    match value {
        Value::Padded(text) => Value::text(text),
        Value::Array(all) => Value::Array(all.iter().cloned().map(with_padding_as_text).collect()),
        other => other,
    }
}

/// Changes the type, leaving the modifier for later.
fn convert(value: Value, from: Type, to: Type, context: &Context) -> Result<Value> {
    if value.is_null() || from.base() == to.base() {
        return Ok(value);
    }
    match (&value, to) {
        (Value::Text(_), Type::Text | Type::Varchar(_)) => Ok(value),
        (Value::Text(text), _) => text::parse_unmodified(to, text, context),
        (Value::Padded(text), _) => text::parse_unmodified(to, unpadded(text), context),
        (Value::Bool(value), Type::Text | Type::Varchar(_) | Type::Bpchar(_)) => {
            text::parse_unmodified(to, if *value { "true" } else { "false" }, context)
        }
        _ if to.is_string() || matches!(to, Type::Json | Type::Jsonb) => {
            text::parse_unmodified(to, &text::to_string(from, &value, context), context)
        }
        (Value::Date(_) | Value::Timestamp(_) | Value::TimestampTz(_), _) => {
            to_time(&value, to, context)
        }
        (Value::Array(items), Type::Array(to)) => {
            let from = from.element().unwrap_or(from);
            let mut bytes = 0;
            let items = items.iter().map(|item| {
                let item = convert(item.clone(), from, to.get(), context)?;
                bytes += item.heap_bytes();
                check_size(bytes).map(|()| item)
            });
            Ok(Value::Array(items.collect::<Result<_>>()?))
        }
        (Value::Jsonb(json), _) => match (&**json, to == Type::Bool) {
            (Json::Bool(value), true) => Ok(Value::Bool(*value)),
            (Json::Number(number), false) => to_number(&number.clone().into(), to),
            _ => Err(SqlError::invalid_parameter(format!(
                "cannot cast jsonb {} to type {to}",
                json.kind()
            ))),
        },
        (Value::Int(number), Type::Bool) => Ok(Value::Bool(*number != 0)),
        _ if matches!(to.category(), 'D' | 'T') => to_time(&value, to, context),
        _ => to_number(&value, to),
    }
}

#[cold]
pub(crate) fn integer_overflow(ty: Type) -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("{ty} out of range"))
}

#[cold]
pub(crate) fn float_out_of_range(how: &str) -> SqlError {
    SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, format!("value out of range: {how}"))
}

/// A result that may have overflowed, as a value of an integer type.
#[inline]
pub(crate) fn fit_integer(number: Option<i64>, ty: Type) -> Result<Value> {
    match (number, ty.integer_range()) {
        (Some(number), Some((min, max))) if min <= number && number <= max => {
            Ok(Value::Int(number))
        }
        _ => Err(integer_overflow(ty)),
    }
}

pub(crate) fn narrow_float(wide: f64) -> Result<f32> {
    match wide as f32 {
        narrow if narrow.is_infinite() && wide.is_finite() => Err(float_out_of_range("overflow")),
        0.0 if wide != 0.0 => Err(float_out_of_range("underflow")),
        narrow => Ok(narrow),
    }
}

fn to_number(value: &Value, to: Type) -> Result<Value> {
    let from_float = |float: f64, digits: usize| match to {
        Type::Float4 => narrow_float(float).map(Value::Float4),
        Type::Float8 => Ok(Value::Float8(float)),
        Type::Numeric(_) => Numeric::from_float(float, digits).map(Value::Numeric),
        _ => fit_integer(num_traits::cast(float.round_ties_even()), to),
    };
    match (value, to) {
        (Value::Bool(value), _) => Ok(Value::Int((*value).into())),
        (Value::Int(number), Type::Float4) => Ok(Value::Float4(*number as f32)),
        (Value::Int(number), Type::Float8) => Ok(Value::Float8(*number as f64)),
        (Value::Int(number), Type::Numeric(_)) => Ok(Value::Numeric((*number).into())),
        (Value::Int(number), _) => fit_integer(Some(*number), to),
        (Value::Numeric(number), Type::Float4) => {
            float::parse(to, &number.to_string()).map(Value::Float4)
        }
        (Value::Numeric(number), Type::Float8) => match number.small() {
            Some(_) if number.scale() < 300 => Ok(Value::Float8(number.to_f64())),
            _ => float::parse(to, &number.to_string()).map(Value::Float8),
        },
        (Value::Numeric(_), Type::Numeric(_)) => Ok(value.clone()),
        (Value::Numeric(number), _) => {
            fit_integer(number.round(0, Rounding::HalfAway)?.small(), to)
        }
        (Value::Float4(float), _) => from_float((*float).into(), f32::DIGITS as usize),
        (Value::Float8(float), _) => from_float(*float, f64::DIGITS as usize),
        _ => Err(value.mistyped("numeric")),
    }
}

fn to_time(value: &Value, to: Type, context: &Context) -> Result<Value> {
    let local = match *value {
        Value::Time(time) => return Ok(Interval::from_micros(time.0).into()),
        Value::Interval(interval) => return Ok(TimeOfDay(interval.micros.rem_euclid(DAY)).into()),
        Value::Date(date) => date.midnight()?,
        Value::Timestamp(time) => time,
        Value::TimestampTz(time) => context.zone.to_local(time)?,
        _ => return Err(value.mistyped("timestamp")),
    };
    Ok(match to {
        Type::Date => local.date().into(),
        Type::Time(_) => local.is_finite().then(|| local.time()).into(),
        Type::TimestampTz(_) => Value::TimestampTz(context.zone.to_utc(local)?),
        _ => Value::Timestamp(local),
    })
}

/// Fits a value to its type's length, precision or scale.
#[inline]
pub(crate) fn apply_modifier(value: Value, ty: Type, coercion: Coercion) -> Result<Value> {
    let rounded = |time: &Timestamp, digits| {
        time.map_finite(|time| Timestamp::from_parts(0, round_micros(time.0, digits)))
    };
    Ok(match (&value, ty) {
        (Value::Numeric(number), Type::Numeric(Some(precision))) => number.fit(precision)?.into(),
        (Value::Text(text), Type::Varchar(Some(length))) if text.len() > length as usize => {
            Value::text(shortened(text, length, ty, coercion)?)
        }
        (Value::Padded(text), Type::Bpchar(Some(length))) => {
            let text = shortened(text, length, ty, coercion)?;
            let padding = " ".repeat(length as usize - text.chars().count());
            Value::Padded([text, &padding].concat().into())
        }
        (Value::Time(time), Type::Time(Some(digits))) => {
            TimeOfDay(round_micros(time.0, digits)).into()
        }
        (Value::Timestamp(time), Type::Timestamp(Some(digits))) => {
            Value::Timestamp(rounded(time, digits)?)
        }
        (Value::TimestampTz(time), Type::TimestampTz(Some(digits))) => {
            Value::TimestampTz(rounded(time, digits)?)
        }
        _ => value,
    })
}

/// Only an explicit cast may cut off more than spaces.
fn shortened(text: &str, length: u32, ty: Type, coercion: Coercion) -> Result<&str> {
    let end = text.char_indices().nth(length as usize).map_or(text.len(), |(end, _)| end);
    if coercion != Coercion::Explicit && unpadded(text).len() > end {
        let message = format!("value too long for type {ty}");
        return Err(SqlError::new(SqlState::STRING_DATA_RIGHT_TRUNCATION, message));
    }
    Ok(&text[..end])
}

/// The type of a `construct` such as CASE, COALESCE, UNION or IN. All unknown gives `text`.
pub fn common_type(construct: &str, types: &[Type]) -> Result<Type> {
    let is_implicit = |from, to| Cast::exists(from, to, Coercion::Implicit);
    let known = types.iter().filter(|&&ty| ty != Type::Unknown).map(|ty| ty.base());
    let Some(mut common) = known.clone().next() else { return Ok(Type::Text) };
    if types.iter().all(|&ty| ty == types[0]) {
        return Ok(types[0]);
    }
    for ty in known.clone() {
        if ty.category() != common.category() {
            let message = format!("{construct} types {common} and {ty} cannot be matched");
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        if !common.is_preferred() && is_implicit(common, ty) && !is_implicit(ty, common) {
            common = ty;
        }
    }
    if let Some(ty) = known.clone().find(|&ty| !is_implicit(ty, common)) {
        let message = format!("{construct} could not convert type {ty} to {common}");
        return Err(SqlError::new(SqlState::CANNOT_COERCE, message));
    }
    Ok(common)
}
