//! One JSON object a line. Numbers keep every digit.

use std::borrow::Cow;
use std::io::{self, Write};

use daybook_value::{Type, Value};

use super::{ExportError, Sink, is_number, spell};
use crate::Column;

pub struct JsonLines<'a, W> {
    out: W,
    columns: &'a [Column],
    scratch: Vec<u8>,
}

impl<'a, W: Write> JsonLines<'a, W> {
    pub fn new(out: W, columns: &'a [Column]) -> Self {
        Self { out, columns, scratch: Vec::new() }
    }

    fn value(&mut self, ty: Type, value: &Value) -> io::Result<()> {
        if let (Type::Array(element), Value::Array(values)) = (ty, value) {
            self.out.write_all(b"[")?;
            for (place, value) in values.iter().enumerate() {
                self.out.write_all(if place > 0 { b"," } else { b"" })?;
                self.value(element.get(), value)?;
            }
            return self.out.write_all(b"]");
        }
        let text = spell(ty, value, &mut self.scratch);
        match value {
            Value::Null => self.out.write_all(b"null"),
            Value::Bool(_) | Value::Jsonb(_) => self.out.write_all(text.as_bytes()),
            // In valid JSON, a line break can only be white space.
            Value::Json(_) => self.out.write_all(text.replace(['\n', '\r'], " ").as_bytes()),
            Value::Timestamp(time) | Value::TimestampTz(time) if time.is_finite() => {
                let iso = text.replacen(' ', "T", 1).replacen("+00", "Z", 1);
                write!(self.out, "\"{}\"", with_iso_year(&iso))
            }
            Value::Date(_) => write!(self.out, "\"{}\"", with_iso_year(text)),
            _ if is_number(value, text) => self.out.write_all(text.as_bytes()),
            _ => Ok(serde_json::to_writer(&mut self.out, text)?),
        }
    }
}

/// ISO 8601 has a year 0, which is 1 BC, and gives a sign to those before it and after 9999.
fn with_iso_year(text: &str) -> Cow<'_, str> {
    let before_christ = text.strip_suffix(" BC");
    let parts = before_christ.unwrap_or(text).split_once('-');
    match parts.and_then(|(year, rest)| Some((year.parse::<i64>().ok()?, rest))) {
        Some((1, rest)) if before_christ.is_some() => format!("0000-{rest}").into(),
        Some((year, rest)) if before_christ.is_some() => format!("-{:06}-{rest}", year - 1).into(),
        Some((year @ 10_000.., rest)) => format!("+{year:06}-{rest}").into(),
        _ => text.into(),
    }
}

impl<W: Write> Sink for JsonLines<'_, W> {
    fn row(&mut self, values: &[Value]) -> Result<(), ExportError> {
        for (place, (value, column)) in values.iter().zip(self.columns).enumerate() {
            self.out.write_all(if place > 0 { b"," } else { b"{" })?;
            serde_json::to_writer(&mut self.out, &column.name).map_err(io::Error::from)?;
            self.out.write_all(b":")?;
            self.value(column.ty, value)?;
        }
        Ok(self.out.write_all(b"}\n")?)
    }

    fn finish(mut self: Box<Self>) -> Result<(), ExportError> {
        Ok(self.out.flush()?)
    }
}

#[cfg(test)]
mod tests {
    use daybook_value::{Context, Type, text};

    use super::JsonLines;

    #[test]
    fn every_year_is_written_as_iso_8601_has_it() {
        for (ty, sql, iso) in [
            (Type::TIMESTAMPTZ, "0044-03-15 12:00Z BC", "-000043-03-15T12:00:00Z"),
            (Type::TIMESTAMPTZ, "12345-01-01 00:00Z", "+012345-01-01T00:00:00Z"),
            (Type::Timestamp(None), "0001-12-31 23:00 BC", "0000-12-31T23:00:00"),
            (Type::Date, "0002-01-01 BC", "-000001-01-01"),
            (Type::Date, "0001-01-01", "0001-01-01"),
            (Type::Date, "-infinity", "-infinity"),
        ] {
            let mut lines = JsonLines::new(Vec::new(), &[]);
            lines.value(ty, &text::parse(ty, sql, &Context::default()).unwrap()).unwrap();
            assert_eq!(String::from_utf8(lines.out).unwrap(), format!("\"{iso}\""));
        }
    }
}
