//! One SQL value, with a total order and a matching hash.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::mem::discriminant;
use std::sync::Arc;

use crate::{Date, Interval, Json, Label, Numeric, Result, SqlError, TimeOfDay, Timestamp, Type};

/// Immutable UTF-8. Up to 23 bytes lie inline; longer text is shared.
pub type Text = smol_str::SmolStr;

/// The largest text, byte string, array or JSON document that a function builds.
pub const MAX_VALUE_BYTES: usize = 64 << 20;

/// A value of some [`Type`], which the plan knows. Cloning never allocates.
///
/// `Eq`, `Ord` and `Hash` are those of GROUP BY and ORDER BY: NULL equals NULL and sorts last,
/// `1.0` equals `1.00`, and text sorts by its bytes. They do not convert, so cast both sides to
/// one type first. All integer widths count as one type, and so do `text` and `varchar`.
#[derive(Clone, Debug, Default)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    /// `smallint`, `integer`, `bigint`, `oid` and the `reg` types.
    Int(i64),
    Float4(f32),
    Float8(f64),
    Numeric(Numeric),
    /// `text`, `varchar`, `name`, `"char"`, `unknown`, and `void` (empty).
    Text(Text),
    /// `char(n)`, whose trailing spaces do not count in comparisons.
    Padded(Arc<str>),
    Bytes(Arc<[u8]>),
    Date(Date),
    Time(TimeOfDay),
    Timestamp(Timestamp),
    TimestampTz(Timestamp),
    Interval(Interval),
    Uuid([u8; 16]),
    /// `json`: checked text, kept as written.
    Json(Arc<str>),
    Jsonb(Arc<Json>),
    Array(Arc<[Value]>),
    Enum(Arc<Label>),
    /// The error of an expression, kept until something needs its value. It never leaves a running
    /// query, and no function is given one. It sorts first, and equals any other.
    Failed(Arc<SqlError>),
}

impl Value {
    #[inline]
    pub fn text(text: impl AsRef<str>) -> Self {
        Self::Text(Text::new(text))
    }

    pub fn bytes(bytes: &[u8]) -> Self {
        Self::Bytes(bytes.into())
    }

    /// An unquoted number in a statement: `integer` or `bigint` if it fits, else `numeric`.
    pub fn number_literal(digits: &str) -> Result<(Self, Type)> {
        Ok(match digits.parse::<i64>() {
            Ok(n) if i32::try_from(n).is_ok() => (Self::Int(n), Type::Int4),
            Ok(n) => (Self::Int(n), Type::Int8),
            Err(_) => (Self::Numeric(digits.parse()?), Type::NUMERIC),
        })
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    #[inline]
    pub fn as_failure(&self) -> Option<&Arc<SqlError>> {
        if let Self::Failed(error) = self { Some(error) } else { None }
    }

    /// Whether a WHERE clause keeps the row.
    #[inline]
    pub fn is_true(&self) -> bool {
        matches!(self, Self::Bool(true))
    }

    #[inline]
    pub fn as_bool(&self) -> Option<bool> {
        if let Self::Bool(value) = self { Some(*value) } else { None }
    }

    #[inline]
    pub fn as_int(&self) -> Option<i64> {
        if let Self::Int(value) = self { Some(*value) } else { None }
    }

    #[inline]
    pub fn as_str(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            Self::Padded(text) | Self::Json(text) => Some(text),
            _ => None,
        }
    }

    pub fn as_bytes(&self) -> Option<&[u8]> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }

    pub fn as_array(&self) -> Option<&[Self]> {
        if let Self::Array(items) = self { Some(items) } else { None }
    }

    /// Roughly the memory that the value holds outside itself, or that its text would.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Jsonb(json) => json.heap_bytes(),
            Self::Array(items) => array_bytes(items),
            Self::Failed(error) => size_of_val(&***error) + error.message.len(),
            _ => self.own_bytes(),
        }
    }

    /// The same, leaving out what would take a walk through a tree or a list.
    #[inline]
    pub(crate) fn own_bytes(&self) -> usize {
        /// `1e-16000` fits in a few bytes, but its text does not.
        const SHORT_SCALE: u16 = 20;
        match self {
            Self::Text(text) if text.is_heap_allocated() => text.len(),
            Self::Padded(text) | Self::Json(text) => text.len(),
            Self::Bytes(bytes) => bytes.len(),
            Self::Numeric(number) => {
                number.heap_bytes() + usize::from(number.scale().saturating_sub(SHORT_SCALE))
            }
            Self::Array(items) => size_of_val(&**items),
            _ => 0,
        }
    }

    /// Refuses a value that functions have built, and that would be refused as input.
    #[inline]
    pub fn check_limits(&self) -> Result<()> {
        match self {
            Self::Json(text) => text.parse::<Json>().map(drop),
            Self::Jsonb(json) => json.check_limits(),
            Self::Array(items) => {
                check_size(array_bytes(items))?;
                items.iter().try_for_each(Self::check_limits)
            }
            _ => Ok(()),
        }
    }

    /// Equal and written the same: unlike `==`, this tells `1.0` from `1.00`.
    pub fn is_identical(&self, other: &Self) -> bool {
        self == other && self.cmp_spelling(other).is_eq()
    }

    /// Orders values that are equal but written differently, so that a choice among them need
    /// not depend on which came first.
    pub fn cmp_spelling(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Float4(a), Self::Float4(b)) if !a.is_nan() => a.total_cmp(b),
            (Self::Float8(a), Self::Float8(b)) if !a.is_nan() => a.total_cmp(b),
            (Self::Numeric(a), Self::Numeric(b)) => a.scale().cmp(&b.scale()),
            (Self::Padded(a), Self::Padded(b)) => a.len().cmp(&b.len()),
            (Self::Interval(a), Self::Interval(b)) => (a.months, a.days).cmp(&(b.months, b.days)),
            (Self::Jsonb(a), Self::Jsonb(b)) => a.to_string().cmp(&b.to_string()),
            (Self::Array(a), Self::Array(b)) => {
                a.iter().zip(b.iter()).fold(Ordering::Equal, |o, (a, b)| o.then(a.cmp_spelling(b)))
            }
            _ => Ordering::Equal,
        }
    }

    /// The error for a value that is not of the type its plan promised.
    #[cold]
    pub(crate) fn mistyped(&self, wanted: impl std::fmt::Display) -> SqlError {
        SqlError::internal(format!("expected a value of type {wanted}, found {self:?}"))
    }

    /// Orders values of different variants.
    fn rank(&self) -> i8 {
        match self {
            Self::Failed(_) => -1,
            Self::Bool(_) => 0,
            Self::Int(_) => 1,
            Self::Float4(_) => 2,
            Self::Float8(_) => 3,
            Self::Numeric(_) => 4,
            Self::Text(_) => 5,
            Self::Padded(_) => 6,
            Self::Bytes(_) => 7,
            Self::Date(_) => 8,
            Self::Time(_) => 9,
            Self::Timestamp(_) => 10,
            Self::TimestampTz(_) => 11,
            Self::Interval(_) => 12,
            Self::Uuid(_) => 13,
            Self::Json(_) => 14,
            Self::Jsonb(_) => 15,
            Self::Array(_) => 16,
            Self::Enum(_) => 17,
            Self::Null => 18,
        }
    }
}

fn array_bytes(items: &[Value]) -> usize {
    items.iter().map(|item| size_of::<Value>() + item.heap_bytes()).sum()
}

/// Bits that sort as PostgreSQL sorts floats: the two zeros are equal, and NaN is greatest.
pub(crate) fn float_rank(value: f64) -> u64 {
    let bits = if value.is_nan() { i64::MAX as u64 } else { (value + 0.0).to_bits() };
    if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }
}

pub(crate) fn unpadded(text: &str) -> &str {
    text.trim_end_matches(' ')
}

/// Refuses to build a value of more than [`MAX_VALUE_BYTES`], or to go on building one once the
/// statement has had its memory.
#[inline]
pub(crate) fn check_size(bytes: usize) -> Result<()> {
    if bytes > MAX_VALUE_BYTES {
        return Err(SqlError::limit(format!("a value may have at most {MAX_VALUE_BYTES} bytes")));
    }
    Ok(daybook_memory::check()?)
}

/// Makes a value whose size is known beforehand, if there is room for it.
pub(crate) fn build<T: Into<Value>>(bytes: usize, make: impl FnOnce() -> T) -> Result<Value> {
    check_size(bytes)?;
    crate::interrupt::spend(bytes)?;
    let _copy = daybook_memory::book(bytes)?;
    Ok(make().into())
}

/// Runs a function or a cast within the statement's memory and time.
#[inline(always)]
pub(crate) fn guarded(input_bytes: usize, call: impl FnOnce() -> Result<Value>) -> Result<Value> {
    /// What smaller input can grow to is checked as it is built.
    const LARGE_BYTES: usize = 16 << 10;
    /// Most results are no larger than their input, and are copied once.
    const ROOM_PER_BYTE: usize = 2;
    /// Some calls are slow however short their input.
    const STEPS_PER_CALL: usize = 256;

    crate::interrupt::spend(STEPS_PER_CALL + input_bytes)?;
    if input_bytes < LARGE_BYTES {
        daybook_memory::check()?;
        return call();
    }
    let _room = daybook_memory::book(ROOM_PER_BYTE * input_bytes)?;
    let value = call()?;
    if value.own_bytes() > input_bytes {
        check_size(value.own_bytes()).map(|()| value)
    } else {
        Ok(value)
    }
}

impl Ord for Value {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (Self::Int(a), Self::Int(b)) => a.cmp(b),
            (Self::Text(a), Self::Text(b)) => a.as_str().cmp(b.as_str()),
            (Self::Bool(a), Self::Bool(b)) => a.cmp(b),
            (Self::Float4(a), Self::Float4(b)) => {
                float_rank((*a).into()).cmp(&float_rank((*b).into()))
            }
            (Self::Float8(a), Self::Float8(b)) => float_rank(*a).cmp(&float_rank(*b)),
            (Self::Numeric(a), Self::Numeric(b)) => a.cmp(b),
            (Self::Padded(a), Self::Padded(b)) => unpadded(a).cmp(unpadded(b)),
            (Self::Bytes(a), Self::Bytes(b)) => a.cmp(b),
            (Self::Date(a), Self::Date(b)) => a.cmp(b),
            (Self::Time(a), Self::Time(b)) => a.cmp(b),
            (Self::Timestamp(a), Self::Timestamp(b))
            | (Self::TimestampTz(a), Self::TimestampTz(b)) => a.cmp(b),
            (Self::Interval(a), Self::Interval(b)) => a.cmp(b),
            (Self::Uuid(a), Self::Uuid(b)) => a.cmp(b),
            (Self::Json(a), Self::Json(b)) => a.cmp(b),
            (Self::Jsonb(a), Self::Jsonb(b)) => a.cmp_documents(b),
            (Self::Array(a), Self::Array(b)) => a.cmp(b),
            (Self::Enum(a), Self::Enum(b)) => a.cmp(b),
            _ => self.rank().cmp(&other.rank()),
        }
    }
}

impl PartialOrd for Value {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Value {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Int(a), Self::Int(b)) => a == b,
            (Self::Text(a), Self::Text(b)) => a == b,
            _ => self.cmp(other).is_eq(),
        }
    }
}

impl Eq for Value {}

impl Hash for Value {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        match self {
            Self::Null | Self::Failed(_) => discriminant(self).hash(state),
            Self::Bool(value) => value.hash(state),
            Self::Int(value) => value.hash(state),
            Self::Float4(value) => float_rank((*value).into()).hash(state),
            Self::Float8(value) => float_rank(*value).hash(state),
            Self::Numeric(value) => value.hash(state),
            Self::Text(text) => text.hash(state),
            Self::Padded(text) | Self::Json(text) => unpadded(text).hash(state),
            Self::Bytes(bytes) => bytes.hash(state),
            Self::Date(date) => date.hash(state),
            Self::Time(time) => time.hash(state),
            Self::Timestamp(time) | Self::TimestampTz(time) => time.hash(state),
            Self::Interval(interval) => interval.hash(state),
            Self::Uuid(bytes) => bytes.hash(state),
            Self::Jsonb(json) => json.hash(state),
            Self::Array(items) => items.hash(state),
            Self::Enum(label) => label.rank.hash(state),
        }
    }
}

macro_rules! value_from {
    ($($source:ty => $variant:ident),* $(,)?) => {$(
        impl From<$source> for Value {
            #[inline]
            fn from(value: $source) -> Self {
                Self::$variant(value.into())
            }
        }
    )*};
}

value_from! {
    bool => Bool, i16 => Int, i32 => Int, i64 => Int, u32 => Int, f32 => Float4, f64 => Float8,
    Numeric => Numeric, &str => Text, String => Text, Text => Text, Vec<u8> => Bytes,
    Date => Date, TimeOfDay => Time, Interval => Interval, Json => Jsonb, Vec<Value> => Array,
}

/// An entry's time, as a `timestamptz`.
impl From<daybook_format::Timestamp> for Value {
    fn from(time: daybook_format::Timestamp) -> Self {
        Self::TimestampTz(time.into())
    }
}

impl<T: Into<Self>> From<Option<T>> for Value {
    #[inline]
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}
