//! A file's first rows, split at one separator.

use std::fs::File;

use crate::import::error::ImportError;
use crate::import::options::Options;
use crate::import::records::{Record, Records};

const SAMPLE_ROWS: usize = 200;
const SAMPLE_BYTES: u64 = 4 << 20;

pub struct Sample {
    pub separator: u8,
    /// None is blank.
    pub rows: Vec<Record>,
    /// For each of `rows`, whether a blank one comes before it.
    follows_gap: Vec<bool>,
    /// What ended the sample early.
    pub error: Option<ImportError>,
}

impl Sample {
    pub fn take(file: &File, options: &Options, separator: u8, first_line: u64) -> Self {
        let (mut rows, mut follows_gap) = (Vec::new(), Vec::new());
        let mut read = || {
            let mut records = Records::new(file, options, separator);
            while records.line() < first_line && records.skip_line()?.is_some() {}
            let (mut record, mut is_past_gap) = (Record::default(), false);
            while rows.len() < SAMPLE_ROWS && (records.offset < SAMPLE_BYTES || rows.len() < 2) {
                let line = records.line();
                if options.skip_lines.contains(&line) {
                    records.skip_record(&mut record)?;
                    if records.line() == line {
                        break;
                    }
                } else if !records.next(&mut record)? {
                    break;
                } else if record.extent() > 0 {
                    rows.push(record.clone());
                    follows_gap.push(std::mem::take(&mut is_past_gap));
                } else {
                    is_past_gap |= !record.fields().any(|it| it.is_quoted);
                }
            }
            Ok(())
        };
        let error = read().err();
        Self { separator, rows, follows_gap, error }
    }

    /// Whether a blank row comes before this one, in a file that is not double-spaced.
    pub fn is_set_apart(&self, place: usize) -> bool {
        match self.follows_gap.get(place..) {
            Some([true, below @ ..]) => below.is_empty() || below.contains(&false),
            _ => false,
        }
    }

    /// Whether its fields have another separator, but only inside quotes.
    pub fn encloses(&self, other: u8) -> bool {
        let fields = self.rows.iter().flat_map(Record::fields);
        let mut holders = fields.filter(|it| it.text.contains(char::from(other))).peekable();
        other != self.separator && holders.peek().is_some() && holders.all(|it| it.is_quoted)
    }
}
