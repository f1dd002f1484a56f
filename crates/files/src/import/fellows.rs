//! What no row shows alone: that it is wider than the others, or that its quotation mark has a partner.

use super::error::{ImportError, LineProblem};
use super::layout::Layout;
use super::options::{Options, Quotes};
use super::records::Record;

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
}

impl<'a> Fellows<'a> {
    pub fn new(layout: &'a Layout, options: &Options) -> Self {
        let keeps_inner_quotes = options.quotes.is_some_and(|style| style != Quotes::Csv);
        Self { layout, keeps_inner_quotes, first: None, rows: 0, inner_quotes: 0 }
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

    /// A lone row has only the header for a fellow.
    pub fn finish(self) -> Result<(), ImportError> {
        match (self.rows, self.first, self.header()) {
            (1, Some(row), Some(header)) if row.fields > header.fields => Err(uneven(row, header)),
            _ => Ok(()),
        }
    }

    fn header(&self) -> Option<Width> {
        self.layout.header_width.map(|fields| Width { line: self.layout.header_line, fields })
    }
}

fn uneven(odd: Width, other: Width) -> ImportError {
    LineProblem::Uneven { found: odd.fields, other: other.line, expected: other.fields }
        .at(odd.line)
}
