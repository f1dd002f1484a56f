//! CSV that `import` and PostgreSQL's `COPY` read back exactly: NULL is an empty field, and empty
//! text is `""`.

use std::io::{self, Write};

use daybook_value::Value;

use super::{ExportError, Sink, is_number, spell};
use crate::{BYTE_ORDER_MARK, Column, END_MARK, NULL_MARK, formula, is_like_name, is_totals_label};

pub struct Csv<'a, W> {
    pub out: W,
    columns: &'a [Column],
    guards_formulas: bool,
    scratch: Vec<u8>,
}

impl<'a, W: Write> Csv<'a, W> {
    pub fn new(mut out: W, columns: &'a [Column], guards_formulas: bool) -> io::Result<Self> {
        csv_line(&mut out, columns.iter().map(|column| Some(&*column.name)), guards_formulas)?;
        Ok(Self { out, columns, guards_formulas, scratch: Vec::new() })
    }
}

impl<W: Write> Sink for Csv<'_, W> {
    fn row(&mut self, values: &[Value]) -> Result<(), ExportError> {
        for (place, (value, column)) in values.iter().zip(self.columns).enumerate() {
            self.out.write_all(if place > 0 { b"," } else { b"" })?;
            if !value.is_null() {
                let text = spell(column.ty, value, &mut self.scratch);
                let may_guard = self.guards_formulas && !is_number(value, text);
                // Unquoted, these could pass for a second header or a row of totals.
                let is_name =
                    place == 0 && self.columns.iter().any(|it| is_like_name(text, &it.name));
                let must_quote = text == column.name || is_name || is_totals_label(text);
                field(&mut self.out, text, may_guard, must_quote)?;
            }
        }
        Ok(self.out.write_all(b"\n")?)
    }

    fn finish(mut self: Box<Self>) -> Result<(), ExportError> {
        Ok(self.out.flush()?)
    }
}

/// Writes one row of texts whose types are not known. A negative number needs no guard.
pub fn csv_line<'a>(
    out: &mut impl Write,
    texts: impl Iterator<Item = Option<&'a str>>,
    guards_formulas: bool,
) -> io::Result<()> {
    for (place, text) in texts.enumerate() {
        out.write_all(if place > 0 { b"," } else { b"" })?;
        if let Some(text) = text {
            let is_negative = text.starts_with('-') && text.parse().is_ok_and(f64::is_finite);
            field(out, text, guards_formulas && !is_negative, false)?;
        }
    }
    out.write_all(b"\n")
}

fn field(out: &mut impl Write, text: &str, may_guard: bool, must_quote: bool) -> io::Result<()> {
    let is_guarded = may_guard && formula::is_risky(text);
    // Any separator is quoted, since a spreadsheet splits at its own.
    let is_special = |byte| matches!(byte, b',' | b';' | b'\t' | b'|' | b'"' | b'\n' | b'\r');
    let is_padded = text.starts_with([' ', BYTE_ORDER_MARK]) || text.ends_with(' ');
    let is_mark = ["", NULL_MARK, END_MARK].contains(&text);
    // Unquoted, it could pass for COPY's text format. That never has the `\x` of `BYTEA`.
    let may_be_escaped = text.contains('\\') && !text.starts_with("\\x");
    let is_unclear = is_padded || is_mark || may_be_escaped;
    if !(must_quote || is_guarded || is_unclear || text.bytes().any(is_special)) {
        return out.write_all(text.as_bytes());
    }
    out.write_all(b"\"")?;
    if is_guarded {
        write!(out, "{}", formula::GUARD)?;
    }
    write!(out, "{}\"", text.replace('"', "\"\""))
}
