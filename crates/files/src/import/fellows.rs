//! What no row shows alone: that it is wider than the others, or that its quotation mark has a partner.

use super::error::{ImportError, LineProblem};
use super::layout::Layout;
use super::numbers;
use super::options::{Options, Quotes};
use super::records::{Field, Record};

/// A row's line, and its number of fields.
#[derive(Clone, Copy)]
struct Width {
    line: u64,
    fields: usize,
}

/// The rows of one pass so far.
pub struct Fellows<'a> {
    layout: &'a Layout,
    keeps_inner_quotes: bool,
    first: Option<Width>,
    rows: u64,
    /// Quotation marks inside fields that are not quoted.
    inner_quotes: usize,
    /// Each row is wider than the header, and has a separator that looks like part of a value.
    may_all_be_split: bool,
}

impl<'a> Fellows<'a> {
    pub fn new(layout: &'a Layout, options: &Options) -> Self {
        let keeps_inner_quotes = options.quotes.is_some_and(|style| style != Quotes::Csv);
        let may_all_be_split = true;
        Self { layout, keeps_inner_quotes, first: None, rows: 0, inner_quotes: 0, may_all_be_split }
    }

    pub fn admit(&mut self, record: &Record) -> Result<(), ImportError> {
        // To COPY, any two marks enclose what is between them. One alone can only be text.
        for text in record.stray_quotes().filter(|_| !self.keeps_inner_quotes) {
            self.inner_quotes += text.matches('"').count();
            if self.inner_quotes > 1 {
                return Err(LineProblem::InnerQuotes(text.into()).at(record.line));
            }
        }
        self.rows += 1;
        self.may_all_be_split = self.may_all_be_split
            && record.width() > self.header_fields()
            && may_be_split(record, self.layout.separator);
        let this = Width { line: record.line, fields: record.width() };
        let first = *self.first.get_or_insert(this);
        let is_like_header = |row: Width| self.header().is_some_and(|it| it.fields == row.fields);
        match this.fields == first.fields {
            true => Ok(()),
            false if is_like_header(first) => Err(uneven(this, first)),
            false if is_like_header(this) || first.fields > this.fields => Err(uneven(first, this)),
            false => Err(uneven(this, first)),
        }
    }

    /// Rows that are all too wide end with a separator, unless they could all have the same slip.
    /// A lone row has only the header for a fellow.
    pub fn finish(self) -> Result<(), ImportError> {
        match (self.rows, self.first, self.header()) {
            (1, Some(row), Some(header)) if row.fields > header.fields => Err(uneven(row, header)),
            (_, Some(Width { line, fields }), _) if self.may_all_be_split => {
                Err(LineProblem::AllWide { found: fields, expected: self.header_fields() }.at(line))
            }
            _ => Ok(()),
        }
    }

    fn header_fields(&self) -> usize {
        self.layout.header_width.unwrap_or(self.layout.names.len())
    }

    fn header(&self) -> Option<Width> {
        self.layout.header_width.map(|fields| Width { line: self.layout.header_line, fields })
    }
}

/// Whether a separator stands as people write one inside a value: `1,200`, `Lee, Jr` or `day\|night`.
fn may_be_split(record: &Record, separator: u8) -> bool {
    let digits = |text: &str| text.bytes().take_while(u8::is_ascii_digit).count();
    let is_cut = |(left, right): (Field<'_>, Field<'_>)| {
        let is_grouped = separator == b','
            && digits(right.text) == 3
            && numbers::Spelling::of(&format!("{},{}", left.text, right.text)).is_some();
        !left.is_quoted && !right.is_quoted && (is_grouped || left.text.ends_with('\\'))
    };
    let followers = record.fields().skip(1).filter(|field| !field.text.is_empty()).count();
    (1..followers).contains(&record.spaced)
        || record.fields().zip(record.fields().skip(1)).any(is_cut)
}

fn uneven(odd: Width, other: Width) -> ImportError {
    LineProblem::Uneven { found: odd.fields, other: other.line, expected: other.fields }
        .at(odd.line)
}
