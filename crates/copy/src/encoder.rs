//! Rows to the bytes of `COPY ... TO`.

use std::borrow::Borrow;

use daybook_value::{Layout, Result, Value, binary, text};

use super::BINARY_SIGNATURE;
use super::escapes::text_escape;
use super::options::{CopyOptions, Format, Header};

const LENGTH_BYTES: usize = size_of::<usize>();

/// The rows that [`CopyEncoder::pack`] wrote.
pub fn unpack(mut packed: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = packed.split_first_chunk()?;
        let row;
        (row, packed) = rest.split_at(usize::from_ne_bytes(*length));
        Some(row)
    })
}

pub struct CopyEncoder {
    options: CopyOptions,
    layout: Layout,
    always_quoted: Vec<bool>,
    /// By byte, whether a field that has it must be quoted or escaped.
    is_special: [bool; 256],
}

impl CopyEncoder {
    pub fn new(options: CopyOptions, layout: Layout) -> Result<Self> {
        let is_special = std::array::from_fn(|byte| match (options.format, byte as u8) {
            (Format::Text, byte) => text_escape(byte, options.delimiter).is_some(),
            (_, byte) => [options.delimiter, options.quote, b'\n', b'\r'].contains(&byte),
        });
        Ok(Self {
            always_quoted: options.force_quote.among(&layout.columns)?,
            is_special,
            options,
            layout,
        })
    }

    pub fn is_binary(&self) -> bool {
        self.options.format == Format::Binary
    }

    /// What comes before the first row.
    pub fn header(&self) -> Vec<u8> {
        let mut out = Vec::new();
        if self.is_binary() {
            // No flags, and no extension.
            out = [BINARY_SIGNATURE, &[0; 8]].concat();
        } else if self.options.header != Header::Absent {
            self.line(&mut out, |place, out| {
                let start = out.len();
                out.extend_from_slice(self.layout.columns[place].name.as_bytes());
                self.protect(out, start, false);
            });
        }
        out
    }

    /// What comes after the last row.
    pub fn trailer(&self) -> &'static [u8] {
        if self.is_binary() { &[0xff, 0xff] } else { &[] }
    }

    /// Appends a row after its length.
    pub fn pack(&self, row: &[impl Borrow<Value>], out: &mut Vec<u8>) {
        let start = out.len() + LENGTH_BYTES;
        out.resize(start, 0);
        self.row(row, out);
        let length = out.len() - start;
        out[start - LENGTH_BYTES..start].copy_from_slice(&length.to_ne_bytes());
    }

    fn row(&self, row: &[impl Borrow<Value>], out: &mut Vec<u8>) {
        if self.is_binary() {
            return self.binary_row(row, out);
        }
        self.line(out, |place, out| {
            let value = row[place].borrow();
            if value.is_null() {
                return out.extend_from_slice(self.options.null.as_bytes());
            }
            let start = out.len();
            text::write_for_client(out, self.layout.columns[place].ty, value, &self.layout.context);
            self.protect(out, start, self.always_quoted[place]);
        });
    }

    fn line(&self, out: &mut Vec<u8>, field: impl Fn(usize, &mut Vec<u8>)) {
        for place in 0..self.layout.columns.len() {
            out.extend((place > 0).then_some(self.options.delimiter));
            field(place, out);
        }
        out.push(b'\n');
    }

    fn binary_row(&self, row: &[impl Borrow<Value>], out: &mut Vec<u8>) {
        out.extend_from_slice(&(row.len() as u16).to_be_bytes());
        for (value, column) in row.iter().zip(self.layout.columns.iter()) {
            binary::write_field(out, column.ty, value.borrow());
        }
    }

    /// Quotes or escapes the field that `out` has from `start` on, if it needs that.
    fn protect(&self, out: &mut Vec<u8>, start: usize, is_forced: bool) {
        let CopyOptions { delimiter, quote, escape, ref null, .. } = self.options;
        let field = &out[start..];
        let has_special = field.iter().any(|&byte| self.is_special[usize::from(byte)]);
        if self.options.format == Format::Text {
            if has_special {
                for byte in out.split_off(start) {
                    match text_escape(byte, delimiter) {
                        Some(letter) => out.extend([b'\\', letter]),
                        None => out.push(byte),
                    }
                }
            }
        } else if is_forced
            || field == null.as_bytes()
            || (field == b"\\." && self.layout.columns.len() == 1)
            || has_special
        {
            let field = out.split_off(start);
            out.push(quote);
            for byte in field {
                out.extend((byte == quote || byte == escape).then_some(escape));
                out.push(byte);
            }
            out.push(quote);
        }
    }
}
