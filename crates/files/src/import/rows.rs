//! A file's rows of data: its records, without those that are blank, skipped or above the header.

use std::fs::File;

use super::error::{ImportError, LineProblem, ValueProblem};
use super::layout::Layout;
use super::options::Options;
use super::records::{Record, Records};
use super::{Event, Stage, Watcher};
use crate::{NULL_MARK, formula};

const TOTALS: [&str; 9] =
    ["total", "totals", "grand total", "subtotal", "sum", "summe", "gesamt", "totale", "totaal"];

/// A file, and how to read it.
pub struct Source {
    pub file: File,
    pub options: Options,
    pub layout: Layout,
    pub watcher: Watcher,
}

pub struct Row<'a> {
    source: &'a Source,
    pub record: &'a Record,
}

impl Source {
    /// Makes one pass over the rows, and counts the blank ones.
    pub fn for_each<E: From<ImportError>>(
        &self,
        stage: Option<Stage>,
        mut visit: impl FnMut(&Row<'_>, u64) -> Result<(), E>,
    ) -> Result<u64, E> {
        let Self { file, options, layout, watcher } = self;
        let mut records = Records::new(file, options.encoding, layout.separator);
        while records.line() <= layout.header_line && self.pass_heading(&mut records)? {}
        let (mut record, mut blanks, mut totals, mut told) = (Record::default(), 0, None, 0);
        loop {
            if options.skip_lines.contains(&records.line()) {
                records.skip_line()?;
                continue;
            }
            if !records.next(&mut record)? {
                break;
            }
            let has_empty_text = !layout.quotes_everything && record.fields().any(|f| f.is_quoted);
            if record.extent() == 0 && !has_empty_text {
                blanks += 1;
                continue;
            }
            self.check_shape(&record)?;
            totals = totals_label(&record).map(|label| (label.to_owned(), record.line));
            visit(&Row { source: self, record: &record }, records.offset)?;
            if let Some(stage) = stage.filter(|_| told < records.offset) {
                told = records.offset;
                watcher(Event::Progress { stage, bytes: told });
            }
        }
        match totals.filter(|_| !options.keep_last_row) {
            Some((label, line)) => Err(LineProblem::Totals { label, line }.at(line).into()),
            None => Ok(blanks),
        }
    }

    /// Passes one line above the header, or the header, whose names may hold line breaks.
    fn pass_heading(&self, records: &mut Records<'_>) -> Result<bool, ImportError> {
        match records.line() == self.layout.header_line {
            true => records.next(&mut Record::default()),
            false => Ok(records.skip_line()?.is_some()),
        }
    }

    fn check_shape(&self, record: &Record) -> Result<(), ImportError> {
        let (names, line) = (&self.layout.names, record.line);
        if record.width() < names.len() || record.extent() > names.len() {
            let separator = char::from(self.layout.separator).to_string();
            let start = record.fields().map(|f| f.text).collect::<Vec<_>>().join(&separator);
            let (found, expected) = (record.width(), names.len());
            return Err(LineProblem::Width { start, found, expected }.at(line));
        }
        if names.len() > 1 && record.fields().zip(names).all(|(field, name)| field.text == name) {
            return Err(LineProblem::SecondHeader(line).at(line));
        }
        Ok(())
    }

    pub fn note(&self, text: String) {
        (self.watcher)(Event::Note(text));
    }

    pub fn refusal(
        &self,
        line: u64,
        place: usize,
        value: &str,
        problem: ValueProblem,
    ) -> ImportError {
        let column = self.layout.names[place].clone();
        ImportError::Value { line, column, value: value.into(), problem }
    }
}

fn totals_label(record: &Record) -> Option<&str> {
    let label = record.filled().next().filter(|_| record.width() > 1)?;
    TOTALS
        .iter()
        .any(|word| word.eq_ignore_ascii_case(label.trim_end_matches(':')))
        .then_some(label)
}

impl Row<'_> {
    /// A field's text, or `None` for NULL.
    pub fn text(&self, place: usize) -> Option<&str> {
        let (field, Source { options, layout, .. }) = (self.record.field(place), self.source);
        let is_literal = field.is_quoted && !layout.quotes_everything;
        let is_null = (field.text.is_empty() && !is_literal)
            || (field.text == NULL_MARK && !field.is_quoted)
            || options.nulls.iter().any(|null| null == field.text);
        let may_be_guarded = field.is_quoted && !options.keep_apostrophes;
        let unguarded = may_be_guarded.then(|| formula::unguard(field.text)).flatten();
        (!is_null).then(|| unguarded.unwrap_or(field.text))
    }

    pub fn refusal(&self, place: usize, problem: ValueProblem) -> ImportError {
        self.source.refusal(self.record.line, place, self.record.field(place).text, problem)
    }
}
