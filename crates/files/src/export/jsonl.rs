//! One JSON object a line. Numbers keep every digit.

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
                write!(self.out, "\"{iso}\"")
            }
            _ if is_number(value, text) => self.out.write_all(text.as_bytes()),
            _ => Ok(serde_json::to_writer(&mut self.out, text)?),
        }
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
