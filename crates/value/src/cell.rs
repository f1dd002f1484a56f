//! Values as the cells of a stored row.

use daybook_format::DecodeError;
use daybook_format::codec::{Decoder, put_varint};
use daybook_format::row::{self, Cell};

use crate::numeric::small_power;
use crate::{
    Cast, Coercion, Context, Date, Json, Numeric, Precision, Result, SqlState, Timestamp, Type,
    Value, binary, key, text,
};

/// A `NUMERIC` of up to this many digits is stored as a scaled integer.
const MAX_SCALED_DIGITS: u16 = 18;

/// The scale of a type that is stored as a scaled integer.
#[inline]
fn fixed_scale(ty: Type) -> Option<u16> {
    match ty {
        Type::Numeric(Some(Precision { digits: ..=MAX_SCALED_DIGITS, scale })) => Some(scale),
        _ => None,
    }
}

/// Appends one cell, length included. The value must already have been cast to `ty`.
#[inline]
pub fn put(row: &mut Vec<u8>, ty: Type, value: &Value) -> Result<()> {
    match (ty, value) {
        (_, Value::Null) => row::put_cell(row, None),
        (Type::Text | Type::Varchar(_), Value::Text(text)) => {
            row::put_cell(row, Some(text.as_bytes()))
        }
        (Type::Bpchar(_), Value::Padded(text)) => row::put_cell(row, Some(text.as_bytes())),
        (Type::Int2 | Type::Int4 | Type::Int8, Value::Int(n)) => row::put_integer(row, *n),
        (Type::Bool, Value::Bool(value)) => row::put_integer(row, (*value).into()),
        (Type::Date, Value::Date(date)) => row::put_integer(row, date.0.into()),
        (Type::Timestamp(_), Value::Timestamp(time))
        | (Type::TimestampTz(_), Value::TimestampTz(time)) => row::put_integer(row, time.0),
        (Type::Numeric(_), Value::Numeric(number)) => match fixed_scale(ty) {
            Some(scale) => {
                row::put_integer(row, number.to_scaled(scale).ok_or_else(|| value.mistyped(ty))?)
            }
            None => put_decimal(row, number),
        },
        (Type::Uuid, Value::Uuid(uuid)) => row::put_cell(row, Some(uuid)),
        (Type::Bytea, Value::Bytes(bytes)) => row::put_cell(row, Some(bytes)),
        (Type::Jsonb, Value::Jsonb(json)) => row::put_cell(row, Some(json.to_string().as_bytes())),
        _ if ty.enum_id().is_some() => {
            let items = value.as_array().unwrap_or(std::slice::from_ref(value));
            if !items.iter().all(|item| matches!(item, Value::Enum(_) | Value::Null)) {
                return Err(value.mistyped(ty));
            }
            let mut bytes = Vec::new();
            key::put(&mut bytes, value);
            row::put_cell(row, Some(&bytes));
        }
        _ if ty.is_keyable() => return Err(value.mistyped(ty)),
        _ => {
            let mut bytes = Vec::new();
            binary::write(&mut bytes, ty, value);
            row::put_cell(row, Some(&bytes));
        }
    }
    Ok(())
}

/// The scale, then the coefficient in two's complement, low byte first.
fn put_decimal(row: &mut Vec<u8>, number: &Numeric) {
    let mut bytes = Vec::new();
    put_varint(&mut bytes, number.scale().into());
    bytes.extend(number.big().to_signed_bytes_le());
    row::put_cell(row, Some(&bytes));
}

fn decimal(bytes: &[u8]) -> Result<Numeric> {
    let mut input = Decoder(bytes);
    let scale = u16::try_from(input.varint()?).map_err(|_| DecodeError::Invalid("scale"))?;
    match row::integer(input.0) {
        Ok(coefficient) => Ok(Numeric::new(coefficient, scale)),
        Err(_) => Numeric::from_signed_bytes(input.0, scale.into()),
    }
}

/// A statement that runs out of memory here has not found damage.
fn json(text: &str) -> Result<Json> {
    Json::parse_stored(text).map_err(|error| match error.code {
        SqlState::PROGRAM_LIMIT_EXCEEDED => error,
        _ => DecodeError::Invalid("jsonb").into(),
    })
}

/// The value that an integer stands for in a cell or key of this type.
#[inline]
pub(crate) fn from_integer(ty: Type, number: i64) -> Result<Value> {
    Ok(match ty {
        Type::Bool => Value::Bool(number != 0),
        Type::Date => Date(number.try_into().map_err(|_| DecodeError::Invalid("date"))?).into(),
        Type::Timestamp(_) => Value::Timestamp(Timestamp(number)),
        Type::TimestampTz(_) => Value::TimestampTz(Timestamp(number)),
        _ => Value::Int(number),
    })
}

/// Reads a cell that `daybook_format::row::cells` gave.
#[inline(always)]
pub fn get(ty: Type, cell: Cell<'_>) -> Result<Value> {
    let Some(bytes) = cell else { return Ok(Value::Null) };
    let text = || str::from_utf8(bytes).map_err(|_| DecodeError::Invalid("text"));
    Ok(match ty {
        Type::Text | Type::Varchar(_) => Value::text(text()?),
        Type::Int2 | Type::Int4 | Type::Int8 => Value::Int(row::integer(bytes)?),
        Type::Bool | Type::Date | Type::Timestamp(_) | Type::TimestampTz(_) => {
            from_integer(ty, row::integer(bytes)?)?
        }
        Type::Numeric(_) => match fixed_scale(ty) {
            Some(scale) => Numeric::new(row::integer(bytes)?, scale).into(),
            None => decimal(bytes)?.into(),
        },
        Type::Uuid => Value::Uuid(bytes.try_into().map_err(|_| DecodeError::Invalid("uuid"))?),
        Type::Bytea => Value::bytes(bytes),
        Type::Jsonb => json(text()?)?.into(),
        _ if ty.enum_id().is_some() => key::take(&mut { bytes }, ty)?,
        _ => binary::parse_stored(ty, bytes)?,
    })
}

/// The same, into a place that most often holds the last row's value. Changing just its number
/// is several times quicker than building a value and moving it in.
#[inline(always)]
pub fn get_into(ty: Type, bytes: &[u8], place: &mut Value) -> Result<()> {
    match (ty, &mut *place) {
        (Type::Int2 | Type::Int4 | Type::Int8, Value::Int(number)) => {
            *number = row::integer(bytes)?
        }
        (Type::Date, Value::Date(date)) if bytes.len() <= size_of::<i32>() => {
            date.0 = row::integer(bytes)? as i32
        }
        (Type::Text | Type::Varchar(_), Value::Text(text)) if text.as_bytes() == bytes => {}
        _ => *place = get(ty, Some(bytes))?,
    }
    Ok(())
}

/// Takes a saved value to the type that its column was given later. Up to 0.3.0 such a change
/// tested no row, so a date may be later than every timestamp. It then reads as `infinity`.
pub fn convert(value: Value, from: Type, to: Type) -> Result<Value> {
    let context = &Context::default();
    match value {
        Value::Date(date) if matches!(to, Type::Timestamp(_)) => {
            Ok(Value::Timestamp(date.midnight().unwrap_or(Timestamp::INFINITY)))
        }
        // Its text may be longer than a cast would allow.
        Value::Array(_) if to.is_string() => Ok(text::to_string(from, &value, context).into()),
        // Shortening a `VARCHAR` cuts no earlier version.
        _ if matches!(to, Type::Varchar(Some(_))) => convert(value, from, Type::VARCHAR),
        _ => Cast::resolve(from, to, Coercion::Explicit)?.apply(value, context),
    }
}

/// Whether every cell and key of type `from` is, unchanged, the same value of type `to`.
pub fn widens_in_place(from: Type, to: Type) -> bool {
    let loses_key_scale = key::round_trips(from) && !key::round_trips(to);
    from.is_keyable()
        && from.is_integer() == to.is_integer()
        && crate::cast::keeps_every_value(from, to)
        && fixed_scale(from) == fixed_scale(to)
        && !loses_key_scale
}

/// A column that the leader can add to: an integer, or `NUMERIC(p, s)` with `p <= 18`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct IntegerCell {
    pub min: i64,
    pub max: i64,
    scale: u16,
}

impl IntegerCell {
    pub fn of(ty: Type) -> Option<Self> {
        match ty {
            Type::Numeric(Some(precision)) => {
                let (scale, max) = (fixed_scale(ty)?, small_power(precision.digits.into())? - 1);
                Some(Self { min: -max, max, scale })
            }
            _ if ty.is_integer() => {
                ty.integer_range().map(|(min, max)| Self { min, max, scale: 0 })
            }
            _ => None,
        }
    }

    /// An `Int` or `Numeric` in the cell's units; `None` if it is NULL, too large or would round.
    #[inline]
    pub fn delta(&self, value: &Value) -> Option<i64> {
        match value {
            Value::Int(whole) => whole.checked_mul(small_power(self.scale.into())?),
            Value::Numeric(number) => number.to_scaled(self.scale),
            _ => None,
        }
    }
}
