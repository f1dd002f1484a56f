//! What no row shows alone: that it ends unlike the others, or that its quotation mark has a partner.

use super::error::{ImportError, LineProblem};
use super::options::{Options, Quotes};
use super::records::Record;

/// The rows of one pass so far.
pub struct Fellows {
    keeps_inner_quotes: bool,
    /// The first row's number of fields, and its line.
    first: Option<(usize, u64)>,
    /// Quotation marks inside fields that are not quoted.
    inner_quotes: usize,
}

impl Fellows {
    pub fn new(options: &Options) -> Self {
        let keeps_inner_quotes = options.quotes.is_some_and(|style| style != Quotes::Csv);
        Self { keeps_inner_quotes, first: None, inner_quotes: 0 }
    }

    pub fn admit(&mut self, record: &Record) -> Result<(), ImportError> {
        // To COPY, any two marks enclose what is between them. One alone can only be text.
        for text in record.stray_quotes().filter(|_| !self.keeps_inner_quotes) {
            self.inner_quotes += text.matches('"').count();
            if self.inner_quotes > 1 {
                return Err(LineProblem::InnerQuotes(text.into()).at(record.line));
            }
        }
        // Under a header that ends with separators, all rows have as many, or all leave them out.
        let this = (record.width(), record.line);
        let first = *self.first.get_or_insert(this);
        let ((found, line), (expected, other)) = (this.min(first), this.max(first));
        match found == expected {
            true => Ok(()),
            false => Err(LineProblem::Uneven { found, other, expected }.at(line)),
        }
    }
}
