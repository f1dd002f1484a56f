//! A file's rows of data: its records, without those that are blank, skipped or above the header.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use sha2::{Digest, Sha256};

use super::error::{ImportError, LineProblem, ValueProblem};
use super::fellows::Fellows;
use super::layout::Layout;
use super::options::{EmptyRows, Options, Quotes};
use super::records::{Field, Passed, Record, Records};
use super::{Event, Stage, Watcher};
use crate::{BYTE_ORDER_MARK, END_MARK, NULL_MARK, formula, is_like_name, is_totals_label};

/// So many rows of the right width show that a skipped line whose quotes pair up was a row alone.
const ROWS_AFTER_LONE_LINE: u64 = 20;

/// A skipped line that was no whole record, whose row may go on.
struct Torn {
    line: u64,
    /// How many more rows could be the rest of it, if there is a limit.
    rows_left: Option<u64>,
}

/// A file, and how to read it.
pub struct Source {
    pub file: File,
    pub options: Options,
    pub layout: Layout,
    pub watcher: Watcher,
    /// The table would accept a row of NULLs.
    pub takes_null_rows: bool,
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
        let Self { file, options, layout, watcher, .. } = self;
        let mut records = Records::new(file, options, layout.separator);
        while records.line() <= layout.header_line && self.pass_heading(&mut records)? {}
        let (mut record, mut blanks, mut totals, mut told) = (Record::default(), 0, None, 0);
        let mut torn: Option<Torn> = None;
        let mut fellows = Fellows::new(options);
        loop {
            let mut first = records.line();
            let mut is_skipped = options.skip_lines.contains(&first);
            let passed = match is_skipped {
                true => records.skip_record(&mut record)?,
                false if records.next(&mut record)? => Passed::Record,
                false => Passed::End,
            };
            match passed {
                Passed::End => break,
                Passed::Line { quotes } => {
                    let is_open = torn.is_some_and(|it| it.rows_left.is_none());
                    let may_be_alone = quotes % 2 == 0 && layout.names.len() > 1 && !is_open;
                    let rows_left = may_be_alone.then_some(ROWS_AFTER_LONE_LINE);
                    torn = Some(Torn { line: first, rows_left });
                }
                Passed::Record => {
                    let may_go_on = |it: &Torn| it.rows_left != Some(0);
                    if let Some(it) = torn.take_if(|it| may_go_on(it) && record.has_closing_quote())
                    {
                        (first, is_skipped) = (it.line, true);
                    }
                }
            }
            if (first + 1..records.line()).any(|it| options.skip_lines.contains(&it) != is_skipped)
            {
                let last = records.line() - 1;
                return Err(LineProblem::PartlySkipped { first, last }.at(first).into());
            }
            if is_skipped {
                continue;
            }
            if self.is_gap(&record)? {
                blanks += 1;
                continue;
            }
            self.check_quotes(&record)?;
            self.check_shape(&record)?;
            fellows.admit(&record)?;
            if let Some(Torn { rows_left: Some(left), .. }) = &mut torn {
                *left = left.saturating_sub(1);
            }
            totals = self.totals_label(&record).map(|label| (label.to_owned(), record.line));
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

    /// Of the file's bytes.
    pub fn digest(&self) -> io::Result<String> {
        let (mut hash, mut bytes, mut offset) = (Sha256::new(), vec![0; 1 << 20], 0);
        loop {
            match self.file.read_at(&mut bytes, offset)? {
                0 => return Ok(format!("{:x}", hash.finalize())),
                count => {
                    hash.update(&bytes[..count]);
                    offset += count as u64;
                }
            }
        }
    }

    /// Passes one line above the header, or the header, whose names may hold line breaks.
    fn pass_heading(&self, records: &mut Records<'_>) -> Result<bool, ImportError> {
        match records.line() == self.layout.header_line {
            true => records.next(&mut Record::default()),
            false => Ok(records.skip_line()?.is_some()),
        }
    }

    fn is_gap(&self, record: &Record) -> Result<bool, ImportError> {
        if record.extent() > 0 {
            return Ok(false);
        }
        if record.fields().any(|field| !self.may_be_null(field)) {
            let is_open = self.layout.quotes_everything && self.options.quotes.is_none();
            return if is_open { Err(LineProblem::QuotedGap.at(record.line)) } else { Ok(false) };
        }
        match self.options.empty_rows {
            _ if self.check_width(record).is_err() => Ok(true),
            Some(meaning) => Ok(meaning == EmptyRows::Skip),
            None if self.takes_null_rows => Err(LineProblem::GapOrNulls.at(record.line)),
            None => Ok(true),
        }
    }

    /// Refuses a record that a writer who never quotes could have meant otherwise: as whole rows,
    /// or as text with quotation marks that no field would need.
    fn check_quotes(&self, record: &Record) -> Result<(), ImportError> {
        let mut quoted = record.fields().filter(|field| field.is_quoted).peekable();
        if !self.layout.may_lack_quoting || quoted.peek().is_none() {
            return Ok(());
        }
        let separator = char::from(self.layout.separator);
        let joined = self.joined(record);
        let lines = || joined.split(['\r', '\n']).filter(|line| !line.is_empty());
        let is_whole_row = |line: &str| line.split(separator).count() == self.layout.names.len();
        let may_be_rows = lines().count() > 1 && lines().all(is_whole_row);
        let needs_quotes = |text: &str| {
            let is_padded_or_empty = text.is_empty() || text.trim() != text;
            is_padded_or_empty
                || text.contains([separator, ',', ';', '"', '\t', '\r', '\n'])
                || formula::unguard(text).is_some()
        };
        match quoted.find(|field| may_be_rows || !needs_quotes(field.text)) {
            Some(field) => Err(LineProblem::QuotesOrText(field.text.into()).at(record.line)),
            None => Ok(()),
        }
    }

    /// Its fields with separators between them, and no quotes.
    fn joined(&self, record: &Record) -> String {
        let separator = char::from(self.layout.separator).to_string();
        record.fields().map(|field| field.text).collect::<Vec<_>>().join(&separator)
    }

    /// A row that ends with a separator has the same bytes as one with a split value and an empty
    /// last column. So only the header, the format or the user can say that it does.
    fn check_width(&self, record: &Record) -> Result<(), LineProblem> {
        let (found, expected) = (record.width(), self.layout.names.len());
        if found < expected || record.extent() > expected {
            return Err(LineProblem::Width { start: self.joined(record), found, expected });
        }
        let extra = found - expected;
        match self.options.trailing_separators.map(usize::from) {
            Some(said) if said != extra => Err(LineProblem::OtherEnding { extra, said }),
            None if found > self.layout.header_width && !self.is_bar_terminated(record) => {
                Err(LineProblem::Wider { found, expected: self.layout.header_width, extra })
            }
            _ => Ok(()),
        }
    }

    /// The format of RxNorm's and UMLS's files: no header, no escapes, and a bar after each field.
    fn is_bar_terminated(&self, record: &Record) -> bool {
        self.layout.may_end_with_bars
            && record.width() == self.layout.names.len() + 1
            && !record.fields().any(|field| field.text.ends_with('\\'))
    }

    fn check_shape(&self, record: &Record) -> Result<(), ImportError> {
        let (names, line) = (&self.layout.names, record.line);
        self.check_width(record).map_err(|problem| problem.at(line))?;
        let first = record.field(0);
        if first.text.starts_with(BYTE_ORDER_MARK) && !first.is_quoted {
            return Err(LineProblem::SecondFile.at(line));
        }
        if record.width() == 1 && first.text == END_MARK && !first.is_quoted {
            return Err(LineProblem::EndMark(line).at(line));
        }
        if names.len() > 1 && self.has_only_names(record) {
            return Err(LineProblem::SecondHeader(line).at(line));
        }
        let Some(header) = &self.layout.presumed_header else { return Ok(()) };
        let mut pairs = header.fields().zip(record.fields());
        let is_lone_name = names.len() == 1 && self.has_only_names(record);
        match pairs.find(|(name, value)| is_lone_name || (name == value && !name.text.is_empty())) {
            Some((name, _)) => {
                let (name, header) = (name.text.into(), header.line);
                Err(LineProblem::NameIsValue { name, header, again: line }.at(header))
            }
            None => Ok(()),
        }
    }

    /// Whether it has the header's names, in any order and spelling.
    fn has_only_names(&self, record: &Record) -> bool {
        let names = &self.layout.names;
        let fields = || record.fields().take(names.len());
        let is_there = |(place, name): (usize, &String)| {
            record.field(place).text == name || fields().any(|it| is_like_name(it.text, name))
        };
        names.iter().enumerate().all(is_there) && !fields().any(|it| self.is_literal(it))
    }

    /// As for COPY, nothing in quotes is NULL, unless the user has said that the writer quotes all.
    fn may_be_null(&self, field: Field<'_>) -> bool {
        !field.is_quoted || self.options.quotes == Some(Quotes::All)
    }

    /// Whether its quotes say that it is data, and no name or label.
    fn is_literal(&self, field: Field<'_>) -> bool {
        !self.may_be_null(field) && !self.layout.quotes_everything
    }

    fn totals_label<'a>(&self, record: &'a Record) -> Option<&'a str> {
        let label = record.fields().find(|field| !field.text.is_empty())?;
        (!self.is_literal(label) && is_totals_label(label.text)).then_some(label.text)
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

impl Row<'_> {
    /// A field's text, or `None` for NULL.
    pub fn text(&self, place: usize) -> Option<&str> {
        let (field, options) = (self.record.field(place), &self.source.options);
        let is_null = (self.source.may_be_null(field) && self.is_spelt_as_null(place))
            || (field.text == NULL_MARK && !field.is_quoted);
        let may_be_guarded = field.is_quoted && !options.keep_apostrophes;
        let unguarded = may_be_guarded.then(|| formula::unguard(field.text)).flatten();
        (!is_null).then(|| unguarded.unwrap_or(field.text))
    }

    /// Whether a field is empty or a word of `--null`, whatever quotes it has.
    pub fn is_spelt_as_null(&self, place: usize) -> bool {
        let text = self.record.field(place).text;
        text.is_empty() || self.source.options.nulls.iter().any(|null| null == text)
    }

    pub fn refusal(&self, place: usize, problem: ValueProblem) -> ImportError {
        self.source.refusal(self.record.line, place, self.record.field(place).text, problem)
    }
}
