//! Parquet, one row group in memory at a time. A type that Parquet lacks is written as text.

use std::io::Write;
use std::sync::Arc;

use daybook_value::{Type, Value};
use parquet::basic::{Compression, LogicalType, Repetition, TimeUnit, Type as Physical};
use parquet::column::writer::{ColumnWriter, ColumnWriterImpl};
use parquet::data_type::{ByteArray, DataType};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type as Schema;

use super::{ExportError, Sink, spell};
use crate::Column;

const GROUP_BYTES: usize = 64 << 20;
/// From 1970, where Parquet counts from, to 2000.
const EPOCH_DAYS: i32 = 10_957;
const EPOCH_MICROS: i64 = EPOCH_DAYS as i64 * 86_400_000_000;

pub struct Parquet<'a, W: Write + Send> {
    writer: SerializedFileWriter<W>,
    columns: &'a [Column],
    /// The row group so far, by column.
    group: Vec<Vec<Value>>,
    group_bytes: usize,
}

impl<'a, W: Write + Send> Parquet<'a, W> {
    pub fn new(out: W, columns: &'a [Column]) -> Result<Self, ExportError> {
        let fields = columns.iter().map(|column| field(column).map(Arc::new));
        let schema = Schema::group_type_builder("schema")
            .with_fields(fields.collect::<Result<_, _>>()?)
            .build()?;
        let properties =
            WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
        let writer = SerializedFileWriter::new(out, schema.into(), properties.build().into())?;
        Ok(Self { writer, columns, group: vec![Vec::new(); columns.len()], group_bytes: 0 })
    }

    fn write_group(&mut self) -> Result<(), ExportError> {
        let mut group = self.writer.next_row_group()?;
        for (column, values) in self.columns.iter().zip(&mut self.group) {
            let mut writer = group.next_column()?.expect("the schema has each column");
            write_column(writer.untyped(), column, values)?;
            writer.close()?;
            values.clear();
        }
        group.close()?;
        self.group_bytes = 0;
        Ok(())
    }
}

impl<W: Write + Send> Sink for Parquet<'_, W> {
    fn row(&mut self, values: &[Value]) -> Result<(), ExportError> {
        for (value, column) in values.iter().zip(&mut self.group) {
            self.group_bytes += size_of::<Value>() + value.heap_bytes();
            column.push(value.clone());
        }
        if self.group_bytes >= GROUP_BYTES { self.write_group() } else { Ok(()) }
    }

    fn finish(mut self: Box<Self>) -> Result<(), ExportError> {
        if self.group_bytes > 0 {
            self.write_group()?;
        }
        Ok(self.writer.into_inner()?.flush()?)
    }
}

fn field(column: &Column) -> parquet::errors::Result<Schema> {
    let micros = |is_utc| Some(LogicalType::timestamp(is_utc, TimeUnit::MICROS));
    let (mut digits, mut scale) = (-1, -1);
    let (physical, logical) = match column.ty {
        Type::Bool => (Physical::BOOLEAN, None),
        Type::Int2 => (Physical::INT32, Some(LogicalType::integer(16, true))),
        Type::Int4 => (Physical::INT32, None),
        Type::Int8 => (Physical::INT64, None),
        Type::Float4 | Type::Float8 => (Physical::DOUBLE, None),
        Type::Numeric(Some(precision)) if (precision.scale..=38).contains(&precision.digits) => {
            (digits, scale) = (precision.digits.into(), precision.scale.into());
            (Physical::FIXED_LEN_BYTE_ARRAY, Some(LogicalType::decimal(scale, digits)))
        }
        Type::Date => (Physical::INT32, Some(LogicalType::Date)),
        Type::Timestamp(_) => (Physical::INT64, micros(false)),
        Type::TimestampTz(_) => (Physical::INT64, micros(true)),
        Type::Uuid => (Physical::FIXED_LEN_BYTE_ARRAY, Some(LogicalType::Uuid)),
        Type::Bytea => (Physical::BYTE_ARRAY, None),
        Type::Json | Type::Jsonb => (Physical::BYTE_ARRAY, Some(LogicalType::Json)),
        _ => (Physical::BYTE_ARRAY, Some(LogicalType::String)),
    };
    Schema::primitive_type_builder(&column.name, physical)
        .with_repetition(Repetition::OPTIONAL)
        .with_logical_type(logical)
        .with_length(if physical == Physical::FIXED_LEN_BYTE_ARRAY { 16 } else { -1 })
        .with_precision(digits)
        .with_scale(scale)
        .build()
}

fn write_column(
    writer: &mut ColumnWriter<'_>,
    column: &Column,
    values: &[Value],
) -> Result<(), ExportError> {
    let (cells, mut scratch) = (Cells { column, values }, Vec::new());
    match writer {
        ColumnWriter::BoolColumnWriter(writer) => {
            cells.write(writer, |value| Some(matches!(value, Value::Bool(true))))
        }
        ColumnWriter::Int32ColumnWriter(writer) => cells.write(writer, |value| match value {
            Value::Int(number) => i32::try_from(*number).ok(),
            Value::Date(date) if date.is_finite() => date.0.checked_add(EPOCH_DAYS),
            _ => None,
        }),
        ColumnWriter::Int64ColumnWriter(writer) => cells.write(writer, |value| match value {
            Value::Int(number) => Some(*number),
            Value::Timestamp(time) | Value::TimestampTz(time) if time.is_finite() => {
                time.0.checked_add(EPOCH_MICROS)
            }
            _ => None,
        }),
        ColumnWriter::DoubleColumnWriter(writer) => cells.write(writer, |value| match value {
            Value::Float4(number) => Some(f64::from(*number)),
            Value::Float8(number) => Some(*number),
            _ => None,
        }),
        ColumnWriter::FixedLenByteArrayColumnWriter(writer) => cells.write(writer, |value| {
            let bytes = match value {
                Value::Uuid(bytes) => *bytes,
                _ => unscaled(column.ty, spell(column.ty, value, &mut scratch))?.to_be_bytes(),
            };
            Some(bytes.to_vec().into())
        }),
        ColumnWriter::ByteArrayColumnWriter(writer) => cells.write(writer, |value| match value {
            Value::Bytes(bytes) => Some(ByteArray::from(&**bytes)),
            _ => Some(spell(column.ty, value, &mut scratch).into()),
        }),
        ColumnWriter::Int96ColumnWriter(_) | ColumnWriter::FloatColumnWriter(_) => {
            unreachable!("no column is given these types")
        }
    }
}

/// A number in units of its column's last place, if the column can hold it exactly.
fn unscaled(ty: Type, number: &str) -> Option<i128> {
    let Type::Numeric(Some(precision)) = ty else { return None };
    let (whole, places) = number.split_once('.').unwrap_or((number, ""));
    let (places, scale) = (places.trim_end_matches('0'), usize::from(precision.scale));
    let units: i128 = format!("{whole}{places:0<scale$}").parse().ok()?;
    let fits = units.unsigned_abs() < 10_u128.pow(precision.digits.into());
    (places.len() <= scale && fits).then_some(units)
}

struct Cells<'a> {
    column: &'a Column,
    values: &'a [Value],
}

impl Cells<'_> {
    /// `convert` gives `None` for a value that is out of range.
    fn write<T: DataType>(
        &self,
        writer: &mut ColumnWriterImpl<'_, T>,
        convert: impl FnMut(&Value) -> Option<T::T>,
    ) -> Result<(), ExportError> {
        let present = self.values.iter().filter(|value| !value.is_null());
        let cells: Option<Vec<_>> = present.map(convert).collect();
        let cells = cells.ok_or_else(|| ExportError::OutOfRange(self.column.name.clone()))?;
        let levels: Vec<_> = self.values.iter().map(|value| i16::from(!value.is_null())).collect();
        writer.write_batch(&cells, Some(&levels), None)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_of_another_scale_keeps_its_value_or_is_refused() {
        let ty = Type::try_from((Type::NUMERIC.oid(), (4 << 16 | 2) + 4)).unwrap();
        let units =
            ["1.25", "-0.5", "7", "1.2500", "99.99", "1.255", "100"].map(|it| unscaled(ty, it));
        assert_eq!(units, [Some(125), Some(-50), Some(700), Some(125), Some(9999), None, None]);
    }
}
