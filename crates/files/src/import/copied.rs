//! Stops a file that PostgreSQL's `COPY` may have written, if it would have meant other values.
//!
//! The file is read in each of COPY's formats. One is ruled out by a row that COPY would never write,
//! such as one with `C:\Users`. Otherwise an escape is enough for doubt. Spaces, quotes and empty
//! fields are common in any file, so they count only beside another sign of COPY.

use std::fs::File;

use super::cells::is_text;
use super::error::{ImportError, LineProblem};
use super::layout::Layout;
use super::mapping::Mapped;
use super::options::{Format, Options, Quotes};
use super::records::{Field, Record, Records};
use crate::{Column, END_MARK, NULL_MARK};

/// The first value of one kind that the two readings differ on.
#[derive(Default)]
struct Doubt {
    first: Option<(u64, String)>,
    /// A column that cannot hold such a value has one, so this is the writer's habit.
    is_habit: bool,
}

impl Doubt {
    fn see(&mut self, line: u64, field: Field<'_>, can_be_value: bool) {
        self.first.get_or_insert_with(|| (line, field.text.into()));
        self.is_habit |= !can_be_value;
    }

    fn open(self) -> Option<(u64, String)> {
        self.first.filter(|_| !self.is_habit)
    }
}

/// What a file shows when it is read in one of COPY's formats.
#[derive(Default)]
struct Findings {
    escape: Doubt,
    null_mark: Doubt,
    padding: Doubt,
    empty: Doubt,
    quotes: Doubt,
}

/// `table` is empty for a new table.
pub fn check(
    file: &File,
    options: &Options,
    layout: &Layout,
    (table, mapped): (&[Column], &[Mapped]),
) -> Result<(), ImportError> {
    if options.format.is_some() {
        return Ok(());
    }
    let column = |name: &String| table.iter().find(|it| it.name == *name);
    let mut holds_text = vec![None; layout.names.len()];
    for Mapped { place, name } in mapped {
        holds_text[*place] = Some(column(name).is_none_or(|it| is_text(it.ty)));
    }
    // COPY spells each name as the table does, and has none of a spreadsheet's habits.
    let looks_copied = mapped.iter().all(|it| column(&layout.names[it.place]).is_some())
        && layout.header_line <= 1
        && !layout.is_from_windows;
    let read = |form| Findings::of(file, options, layout, &holds_text, form);
    let refuse = |(format, separator): (Format, u8), doubts: Vec<Doubt>| {
        let Some((line, value)) = doubts.into_iter().filter_map(Doubt::open).min() else {
            return Ok(());
        };
        Err(LineProblem::MaybeCopied { value, options: format.spelt(separator) }.at(line))
    };
    // One column shows no separator, so COPY may have used its own.
    let own = (layout.names.len() == 1 && layout.separator != b'\t').then_some(b'\t');
    let mut may_be_text = false;
    for separator in own.into_iter().chain([layout.separator]) {
        let text = (Format::CopyText, separator);
        let Some(Findings { escape, null_mark, padding, empty, quotes }) = read(text)? else {
            continue;
        };
        may_be_text = true;
        let has_sign = null_mark.first.is_some() || (looks_copied && layout.separator == b'\t');
        let mut doubts = vec![escape];
        if has_sign && options.quotes.is_none_or(|it| it == Quotes::None) {
            doubts.extend([padding, empty]);
            doubts.extend(options.quotes.is_none().then_some(quotes));
        }
        refuse(text, doubts)?;
    }
    let csv = (Format::CopyCsv, layout.separator);
    if looks_copied && let Some(Findings { null_mark, padding, empty, .. }) = read(csv)? {
        let mut doubts = vec![padding];
        doubts.extend((options.quotes != Some(Quotes::All)).then_some(empty));
        doubts.extend((!may_be_text).then_some(null_mark));
        refuse(csv, doubts)?;
    }
    Ok(())
}

impl Findings {
    /// `None` if COPY cannot have written the file in this format. `holds_text` has `None` for a
    /// column that is not loaded.
    fn of(
        file: &File,
        options: &Options,
        layout: &Layout,
        holds_text: &[Option<bool>],
        (format, separator): (Format, u8),
    ) -> Result<Option<Self>, ImportError> {
        let options = Options { format: Some(format), ..options.clone() };
        let mut records = Records::new(file, &options, separator);
        while records.line() < layout.header_line && records.skip_line()?.is_some() {}
        let (mut record, mut found) = (Record::default(), Self::default());
        loop {
            if options.skip_lines.contains(&records.line()) && records.skip_line()?.is_some() {
                continue;
            }
            match records.next(&mut record) {
                Ok(true) => {}
                Ok(false) => return Ok(Some(found)),
                Err(ImportError::Line { .. }) => return Ok(None),
                Err(other) => return Err(other),
            }
            let is_blank = record.width() == 1 && ["", END_MARK].contains(&record.field(0).text);
            if is_blank && holds_text.len() > 1 {
                continue;
            }
            let is_header = record.line <= layout.header_line;
            if record.width() != holds_text.len()
                || record.has_foreign_escape()
                || (is_header && !record.fields().map(|it| it.text).eq(&layout.names))
            {
                return Ok(None);
            }
            if !is_header {
                found.see(&record, format, separator, holds_text);
            }
        }
    }

    fn see(&mut self, record: &Record, format: Format, separator: u8, holds_text: &[Option<bool>]) {
        let (line, is_csv) = (record.line, format == Format::CopyCsv);
        for (place, (field, holds_text)) in record.fields().zip(holds_text).enumerate() {
            let Some(is_text) = *holds_text else { continue };
            let (text, is_marked) = (field.text, record.is_marked(place));
            if is_csv && is_marked {
                continue;
            }
            let starts_quote = !is_csv && text.starts_with('"');
            // As `export` writes a value with a backslash.
            let is_csv_field = separator == b',' && starts_quote && text.ends_with('"');
            if is_marked && !is_csv_field {
                self.escape.see(line, field, true);
            } else if starts_quote {
                self.quotes.see(line, field, true);
            } else if text == NULL_MARK {
                self.null_mark.see(line, field, is_text);
            } else if text.is_empty() && field.is_quoted {
                self.empty.see(line, field, is_text);
            } else if text.trim_matches([' ', '\t']) != text {
                self.padding.see(line, field, is_text);
            }
        }
    }
}
