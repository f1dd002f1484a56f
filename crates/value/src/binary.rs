//! PostgreSQL's binary format.

use daybook_format::DecodeError;
use daybook_format::codec::Decoder;

use crate::cast::{Coercion, apply_modifier};
use crate::datetime::{DAY, out_of_range};
use crate::numeric::{MAX_SCALE, Rounding};
use crate::value::check_size;
use crate::{
    Context, Date, Interval, Json, Numeric, Result, SqlError, SqlState, TimeOfDay, Timestamp, Type,
    Value, text,
};

const JSONB_VERSION: u8 = 1;
const NUMERIC_NEGATIVE: u16 = 0x4000;

fn malformed(ty: Type) -> SqlError {
    let message = format!("incorrect binary data format for type {}", ty.base());
    SqlError::new(SqlState::INVALID_BINARY_REPRESENTATION, message)
}

/// The bytes of one value of a type.
struct Input<'a>(Decoder<'a>, Type);

impl Input<'_> {
    #[inline]
    fn next<const N: usize, T>(&mut self, convert: fn([u8; N]) -> T) -> Result<T> {
        self.0.array().map(convert).map_err(|_: DecodeError| malformed(self.1))
    }
}

/// The one type that stands for all whose values have the same bytes and meaning as those of `ty`.
pub fn form(ty: Type) -> Type {
    if ty.is_string() || matches!(ty, Type::Enum(_)) { Type::Text } else { ty.base() }
}

/// Reads a binary parameter or COPY field, and applies the modifier as assignment does.
pub fn parse(ty: Type, bytes: &[u8]) -> Result<Value> {
    let as_text = |bytes| text::parse(ty, text::utf8(bytes)?, &Context::default());
    let mut input = Input(Decoder(bytes), ty);
    let value = match ty {
        Type::Unknown => {
            let message = "could not determine the data type of a binary value";
            return Err(SqlError::new(SqlState::INDETERMINATE_DATATYPE, message));
        }
        Type::Text | Type::Enum(_) => return Ok(Value::text(text::utf8(bytes)?)),
        Type::Char if bytes == [0] => return Ok(Value::text("")),
        Type::Varchar(_) | Type::Bpchar(_) | Type::Name | Type::Char | Type::Json | Type::Void => {
            return as_text(bytes);
        }
        Type::Jsonb => {
            return as_text(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(|| malformed(ty))?);
        }
        Type::Bytea => return Ok(Value::bytes(bytes)),
        Type::Bool => (input.next(u8::from_be_bytes)? != 0).into(),
        Type::Int2 => input.next(i16::from_be_bytes)?.into(),
        Type::Int4 => input.next(i32::from_be_bytes)?.into(),
        Type::Int8 => input.next(i64::from_be_bytes)?.into(),
        Type::Oid | Type::RegClass | Type::RegType | Type::RegNamespace | Type::RegProc => {
            input.next(u32::from_be_bytes)?.into()
        }
        Type::Float4 => input.next(f32::from_be_bytes)?.into(),
        Type::Float8 => input.next(f64::from_be_bytes)?.into(),
        Type::Numeric(_) => parse_numeric(&mut input)?.into(),
        Type::Date => Date(input.next(i32::from_be_bytes)?).plus_days(0)?.into(),
        Type::Time(_) => match input.next(i64::from_be_bytes)? {
            micros @ 0..=DAY => TimeOfDay(micros).into(),
            _ => return Err(out_of_range("time")),
        },
        Type::Timestamp(_) => Value::Timestamp(parse_timestamp(&mut input)?),
        Type::TimestampTz(_) => Value::TimestampTz(parse_timestamp(&mut input)?),
        Type::Interval => Value::Interval(Interval {
            micros: input.next(i64::from_be_bytes)?,
            days: input.next(i32::from_be_bytes)?,
            months: input.next(i32::from_be_bytes)?,
        }),
        Type::Uuid => input.next(Value::Uuid)?,
        Type::Array(element) => {
            let mut size = 0;
            let items = parse_array(&mut input, element.get(), |element, bytes| {
                let item = bytes.map_or(Ok(Value::Null), |bytes| parse(element, bytes))?;
                size += size_of::<Value>() + item.heap_bytes();
                check_size(size).map(|()| item)
            });
            items?.into()
        }
    };
    if input.0.is_empty() {
        apply_modifier(value, ty, Coercion::Assignment)
    } else {
        Err(malformed(ty))
    }
}

/// Reads what [`write`] has saved, which no limit on input may keep from being read.
pub fn parse_stored(ty: Type, bytes: &[u8]) -> Result<Value> {
    match ty {
        Type::Json => Ok(Value::Json(text::utf8(bytes)?.into())),
        Type::Jsonb => {
            let text = bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(|| malformed(ty))?;
            Ok(Json::parse_stored(text::utf8(text)?)?.into())
        }
        Type::Array(element) => {
            let mut input = Input(Decoder(bytes), ty);
            let items = parse_array(&mut input, element.get(), |element, bytes| {
                daybook_memory::check()?;
                bytes.map_or(Ok(Value::Null), |bytes| parse_stored(element, bytes))
            })?;
            if input.0.is_empty() { Ok(items.into()) } else { Err(malformed(ty)) }
        }
        _ => parse(ty, bytes),
    }
}

fn parse_timestamp(input: &mut Input<'_>) -> Result<Timestamp> {
    Timestamp(input.next(i64::from_be_bytes)?).plus_micros(0)
}

fn parse_numeric(input: &mut Input<'_>) -> Result<Numeric> {
    let count = input.next(u16::from_be_bytes)?;
    let weight = input.next(i16::from_be_bytes)?;
    let sign = input.next(u16::from_be_bytes)?;
    let scale = i32::from(input.next(u16::from_be_bytes)?);
    if matches!(sign, 0xc000 | 0xd000 | 0xf000) {
        return Err(SqlError::unsupported("a numeric NaN or infinity"));
    }
    let bytes = input.0.take(usize::from(count) * 2).map_err(|_| malformed(input.1))?;
    let groups = bytes.as_chunks().0.iter().map(|&pair| u16::from_be_bytes(pair));
    if sign & !NUMERIC_NEGATIVE != 0 || scale > MAX_SCALE || groups.clone().any(|g| g > 9999) {
        return Err(malformed(input.1));
    }
    // The last group may reach past the scale; those digits are dropped.
    let written_scale = (i32::from(count) - 1 - i32::from(weight)) * 4;
    let kept_scale = written_scale.min(scale);
    let kept = (i32::from(count) * 4 - (written_scale - kept_scale)).max(0) as usize;
    let digits = groups.flat_map(|g| [g / 1000, g / 100, g / 10, g].map(|n| b'0' + (n % 10) as u8));
    Numeric::from_digits(sign != 0, digits.take(kept), kept_scale)?
        .round(scale, Rounding::TowardZero)
}

fn parse_array(
    input: &mut Input<'_>,
    element: Type,
    mut read: impl FnMut(Type, Option<&[u8]>) -> Result<Value>,
) -> Result<Vec<Value>> {
    let dimensions = input.next(i32::from_be_bytes)?;
    let _has_nulls = input.next(i32::from_be_bytes)?;
    let oid = input.next(u32::from_be_bytes)?;
    if oid != element.oid() {
        let message = format!("binary data has array element type {oid} instead of {element}");
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
    }
    let (count, first_index) = match dimensions {
        0 => (0, 1),
        1 => (input.next(u32::from_be_bytes)?, input.next(i32::from_be_bytes)?),
        _ => return Err(SqlError::unsupported("an array of more than one dimension")),
    };
    if first_index != 1 && count > 0 {
        return Err(SqlError::unsupported("an array that does not start at 1"));
    }
    let item = |_| match input.next(i32::from_be_bytes)? {
        -1 => read(element, None),
        length => {
            read(element, Some(input.0.take(length as usize).map_err(|_| malformed(input.1))?))
        }
    };
    (0..count).map(item).collect()
}

/// Appends a value's binary form after its length, which is -1 for NULL.
pub fn write_field(out: &mut Vec<u8>, ty: Type, value: &Value) {
    let start = out.len();
    out.extend_from_slice(&(-1i32).to_be_bytes());
    if !value.is_null() {
        write(out, ty, value);
        let length = (out.len() - start - 4) as u32;
        out[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }
}

/// Appends the value's binary form, without its length; nothing for NULL.
pub fn write(out: &mut Vec<u8>, ty: Type, value: &Value) {
    match value {
        Value::Null => {}
        Value::Bool(value) => out.push((*value).into()),
        Value::Int(value) => match ty {
            Type::Int8 => out.extend(value.to_be_bytes()),
            Type::Int2 => out.extend((*value as i16).to_be_bytes()),
            _ => out.extend((*value as i32).to_be_bytes()),
        },
        // Processors differ in the bits of the NaNs that they produce.
        Value::Float4(value) if value.is_nan() => out.extend(0x7fc0_0000_u32.to_be_bytes()),
        Value::Float8(value) if value.is_nan() => out.extend((0x7ff8_u64 << 48).to_be_bytes()),
        Value::Float4(value) => out.extend(value.to_be_bytes()),
        Value::Float8(value) => out.extend(value.to_be_bytes()),
        Value::Numeric(value) => write_numeric(out, value),
        Value::Text(text) if ty == Type::Char => out.push(text.bytes().next().unwrap_or(0)),
        Value::Text(text) => out.extend_from_slice(text.as_bytes()),
        Value::Padded(text) | Value::Json(text) => out.extend_from_slice(text.as_bytes()),
        Value::Bytes(bytes) => out.extend_from_slice(bytes),
        Value::Date(date) => out.extend(date.0.to_be_bytes()),
        Value::Time(time) => out.extend(time.0.to_be_bytes()),
        Value::Timestamp(time) | Value::TimestampTz(time) => out.extend(time.0.to_be_bytes()),
        Value::Interval(interval) => {
            out.extend(interval.micros.to_be_bytes());
            out.extend(interval.days.to_be_bytes());
            out.extend(interval.months.to_be_bytes());
        }
        Value::Uuid(uuid) => out.extend(uuid),
        Value::Failed(error) => unreachable!("a query gave out its failure as a value: {error}"),
        Value::Enum(label) => out.extend_from_slice(label.text.as_bytes()),
        Value::Jsonb(json) => {
            out.push(JSONB_VERSION);
            text::display(out, json);
        }
        Value::Array(items) => write_array(out, ty, items),
    }
}

fn write_numeric(out: &mut Vec<u8>, number: &Numeric) {
    let groups = number.groups();
    let sign = if number.signum() < 0 { NUMERIC_NEGATIVE } else { 0 };
    let header = [groups.len() as u16, number.leading_group().0 as u16, sign, number.scale()];
    out.extend(header.iter().chain(&groups).flat_map(|word| word.to_be_bytes()));
}

fn write_array(out: &mut Vec<u8>, ty: Type, items: &[Value]) {
    let (element, first) = (ty.element().unwrap_or(ty), u32::from(ty != Type::INT2VECTOR));
    let has_nulls = items.iter().any(Value::is_null);
    let header =
        [(!items.is_empty()).into(), has_nulls.into(), element.oid(), items.len() as u32, first];
    out.extend(header[..if items.is_empty() { 3 } else { 5 }].iter().flat_map(|w| w.to_be_bytes()));
    for item in items {
        out.extend((-1_i32).to_be_bytes());
        if !item.is_null() {
            let start = out.len();
            write(out, element, item);
            let length = (out.len() - start) as u32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }
}
