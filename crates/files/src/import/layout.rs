//! Finds a file's separator and its header, from its first rows.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

use super::error::{ImportError, LineProblem};
use super::mapping::simplified;
use super::options::Options;
use super::records::{Field, Record, Records};
use super::survey::{is_bool, is_uuid};
use super::{dates, numbers};
use crate::{Column, NULL_MARK, formula};

const SEPARATORS: [u8; 4] = *b",;\t|";
const SAMPLE_ROWS: usize = 200;
const SAMPLE_BYTES: u64 = 4 << 20;
const OTHER_FORMATS: [(&[u8], &str); 7] = [
    (b"PK\x03\x04", "a workbook or a zip archive"),
    (b"\xd0\xcf\x11\xe0", "an Excel workbook"),
    (b"\x1f\x8b", "compressed with gzip"),
    (b"PAR1\x15", "Parquet"),
    (b"%PDF-", "a PDF"),
    (b"{\"", "JSON"),
    (b"[{", "JSON"),
];

#[derive(Debug)]
pub struct Layout {
    pub separator: u8,
    /// As written. Empty ones at the end are left out.
    pub names: Vec<String>,
    /// Zero if the names came from `--columns`.
    pub header_line: u64,
    /// The header's fields, with any empty ones at its end, or the names of `--columns`.
    pub header_width: usize,
    /// It has bars, no header, and several rows, which must all end alike.
    pub may_end_with_bars: bool,
    /// Lines above the header that were not blank.
    pub has_title: bool,
    /// The header, if only its place says that it is no row of data.
    pub presumed_header: Option<Record>,
    /// The first row has even its plain words in quotes, so the writer may quote NULLs too.
    pub quotes_everything: bool,
    /// Nothing has shown that its writer quotes fields, and files with this separator often do not.
    pub may_lack_quoting: bool,
    /// It starts as a database writes CSV: a header with commas, no byte order mark, and LF.
    pub is_plain: bool,
}

/// The first rows, split at one separator.
struct Sample {
    separator: u8,
    /// None is blank.
    rows: Vec<Record>,
    /// The lines that have only separators.
    fillers: HashSet<u64>,
    /// What ended the sample early.
    error: Option<ImportError>,
}

impl Layout {
    /// `table` has the columns to look for, and is empty for a new table.
    pub fn find(file: &File, options: &Options, table: &[Column]) -> Result<Self, ImportError> {
        let mut start = vec![0; 64 << 10];
        let count = file.read_at(&mut start, 0)?;
        let starts_plainly = encoding_rs::Encoding::for_bom(&start).is_none()
            && start.iter().find(|byte| b"\r\n".contains(byte)) == Some(&b'\n');
        if let Some((_, format)) = OTHER_FORMATS.iter().find(|f| start[..count].starts_with(f.0)) {
            return Err(ImportError::NotCsv(format));
        }
        let mut records = Records::new(file, options, b',');
        let line = records.skip_line()?.ok_or(ImportError::Empty)?;
        let first = line.trim_matches('"');
        // Excel's way to name the separator.
        let named = match first.as_bytes() {
            // As `export` writes a lone column of that name.
            _ if line != first && matches!(table, [only] if only.name == first) => None,
            &[b's', b'e', b'p', b'=', separator] => Some(separator),
            _ => None,
        };
        let first_line = options.header_line.unwrap_or(1 + u64::from(named.is_some()));
        let sample = |separator| Sample::take(file, options, separator, first_line);
        let mut sample = match options.separator.or(named) {
            Some(separator) => sample(separator),
            None => Sample::best(SEPARATORS.map(sample))?,
        };
        let separator = sample.separator;
        let may_lack_quoting = options.quotes.is_none() && !b",;".contains(&separator);
        if !options.columns.is_empty() {
            return Ok(Self {
                separator,
                names: options.columns.clone(),
                header_line: first_line - 1,
                header_width: options.columns.len(),
                may_end_with_bars: separator == b'|' && sample.rows.len() > 1,
                has_title: false,
                presumed_header: None,
                quotes_everything: sample.rows.first().is_some_and(quotes_everything),
                may_lack_quoting,
                is_plain: false,
            });
        }
        if sample.rows.is_empty() {
            let missing = options.header_line.map(|line| LineProblem::NoHeader.at(line));
            return Err(sample.error.take().or(missing).unwrap_or(ImportError::Empty));
        }
        let place = match options.header_line {
            Some(line) if sample.rows[0].line != line => return Err(LineProblem::NoHeader.at(line)),
            Some(_) => 0,
            None => sample.header(table)?,
        };
        let (top, header) = (&sample.rows[0], &sample.rows[place]);
        let is_unbroken = header.line == top.line + place as u64;
        if table.is_empty()
            && place > 0
            && top.width() == 1
            && is_unbroken
            && is_prose(file, options, header.line)?
        {
            let start = top.field(0).text.into();
            return Err(LineProblem::TitleOrColumn { start, header: header.line }.at(top.line));
        }
        let fields = || header.fields().take(header.extent());
        // Under `--create`, the table may have been made from this very row.
        let is_sure = options.header_line.is_some()
            || (!options.create && matches(&names_of(table), header) > 1);
        let name = |text| formula::unguard(text).unwrap_or(text).to_owned();
        Ok(Self {
            separator,
            names: fields().map(|field| name(field.text)).collect(),
            header_line: header.line,
            header_width: header.width(),
            may_end_with_bars: false,
            has_title: place > 0,
            presumed_header: (!is_sure).then(|| header.clone()),
            quotes_everything: quotes_everything(header),
            may_lack_quoting: may_lack_quoting && !fields().any(|field| field.is_quoted),
            is_plain: separator == b',' && header.line == 1 && starts_plainly,
        })
    }
}

impl Sample {
    fn take(file: &File, options: &Options, separator: u8, first_line: u64) -> Self {
        let (mut rows, mut fillers) = (Vec::new(), HashSet::new());
        let mut read = || {
            let mut records = Records::new(file, options, separator);
            while records.line() < first_line && records.skip_line()?.is_some() {}
            let mut record = Record::default();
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
                } else if record.width() > 1 {
                    fillers.insert(record.line);
                }
            }
            Ok(())
        };
        let error = read().err();
        Self { separator, rows, fillers, error }
    }

    /// The commonest number of fields above one, and how many rows have it.
    fn usual_width(&self) -> (usize, usize) {
        let count = |width| self.rows.iter().filter(|row| row.width() == width).count();
        let widths = self.rows.iter().map(Record::width).filter(|&width| width > 1);
        widths.max_by_key(|&width| (count(width), width)).map_or((1, 0), |w| (w, count(w)))
    }

    fn stray_quotes(&self) -> usize {
        self.rows.iter().flat_map(Record::stray_quotes).count()
    }

    /// Whether a row as wide as the others has a line break inside quotes.
    fn has_quoted_lines(&self) -> bool {
        let (width, rows) = self.usual_width();
        rows > 1 && self.rows.iter().any(|row| row.width() == width && row.has_line_break())
    }

    /// The one whose separator makes the most rows equally wide.
    fn best(mut samples: [Self; 4]) -> Result<Self, ImportError> {
        // Decimal commas split every row of data alike, but leave the header whole.
        let score = |sample: &Self| {
            let (width, rows) = sample.usual_width();
            let first = sample.rows.iter().find(|row| row.width() > 1);
            (first.is_some_and(|row| data_in(row).is_none()) && rows > 0, rows, width)
        };
        let rank = |sample: &Self| {
            let (has_names, rows, _) = score(sample);
            (rows + usize::from(has_names), has_names)
        };
        // To another separator, the lines inside a field's quotes look like rows.
        let most_strays =
            samples.iter().filter(|it| it.has_quoted_lines()).map(Self::stray_quotes).min();
        let fits = |sample: &Self| most_strays.is_none_or(|most| sample.stray_quotes() <= most);
        samples.sort_by_cached_key(|it| Reverse((fits(it), rank(it), score(it))));
        let [best, next, ..] = samples;
        if score(&best).1 > 0 && fits(&next) && score(&best) == score(&next) {
            let problem = LineProblem::TwoSeparators(best.separator.into(), next.separator.into());
            return Err(problem.at(best.rows[0].line));
        }
        Ok(best)
    }

    /// Which row has the names. Rows above it are passed over only on good evidence.
    fn header(&self, table: &[Column]) -> Result<usize, ImportError> {
        let known = names_of(table);
        let is_named = |row: &Record| matches(&known, row) * 2 > row.filled().count();
        let usual = self.usual_width().0;
        let rows = || self.rows.iter().filter(|row| row.width() == usual);
        let width = rows().map(Record::extent).max().unwrap_or(1);
        let is_full =
            |row: &Record| row.filled().count() >= width.saturating_sub(1).max(width.min(2));
        let top = &self.rows[0];
        if let Some(place) = self.rows.iter().position(|row| is_named(row) && is_full(row)) {
            return self.pass_over(place);
        }
        if is_named(top) {
            return Ok(0);
        }
        if let Some(place @ 1..) = self.rows.iter().position(is_full) {
            let (above, row) = (&self.rows[place - 1], &self.rows[place]);
            let is_set_apart = row.line > above.line + 1;
            let heads_data = self.rows[place + 1..].iter().any(|row| data_in(row).is_some());
            if data_in(row).is_none() && (is_set_apart || heads_data) {
                return self.pass_over(place);
            }
        }
        data_in(top).map_or(Ok(0), |text| Err(LineProblem::HeaderIsData(text.into()).at(top.line)))
    }

    /// Refuses if a row above the header, with no empty line between, could be one of the data.
    fn pass_over(&self, place: usize) -> Result<usize, ImportError> {
        let header = &self.rows[place];
        let below = &self.rows[place + 1..];
        let fits = |(column, field): (usize, Field<'_>)| {
            let is_alike = |text: &str| !text.is_empty() && is_data(text) == is_data(field.text);
            field.text.is_empty() || below.iter().any(|row| is_alike(row.field(column).text))
        };
        let may_be_data = |row: &Record| {
            let filled = row.filled().count();
            let is_like_data = filled > 1 && row.fields().enumerate().all(fits);
            row.width() >= header.extent() && (filled * 2 > header.extent() || is_like_data)
        };
        let is_whole_row = |row: &Record| {
            row.filled().count() >= header.extent() && row.fields().enumerate().all(fits)
        };
        // A line of separators is a spreadsheet's empty line, or a row of NULLs among the data.
        let mut is_past_filler = false;
        for pair in self.rows[..=place].windows(2).rev() {
            let mut between = pair[0].line + 1..pair[1].line;
            if !between.is_empty() && !pair[0].has_line_break() {
                if !between.all(|line| self.fillers.contains(&line)) {
                    break;
                }
                is_past_filler = true;
            }
            if may_be_data(&pair[0]) && (!is_past_filler || is_whole_row(&pair[0])) {
                let start = pair[0].filled().next().unwrap_or_default().into();
                let problem = LineProblem::AboveHeader { start, header: header.line };
                return Err(problem.at(pair[0].line));
            }
        }
        Ok(place)
    }
}

fn names_of(table: &[Column]) -> HashSet<String> {
    table.iter().map(|column| simplified(&column.name)).collect()
}

fn matches(known: &HashSet<String>, row: &Record) -> usize {
    row.filled().filter(|name| known.contains(&simplified(name))).count()
}

fn quotes_everything(row: &Record) -> bool {
    let is_plain = |text: &str| text.chars().all(|c| c.is_alphanumeric() || " _".contains(c));
    row.fields().take(row.extent()).all(|field| field.is_quoted)
        && row.filled().any(|text| is_plain(text) && text == text.trim())
}

/// Whether a line has commas, each with a space after it, and no quotes.
fn is_prose(file: &File, options: &Options, line: u64) -> Result<bool, ImportError> {
    let mut records = Records::new(file, options, b',');
    while records.line() < line && records.skip_line()?.is_some() {}
    let text = records.skip_line()?.unwrap_or_default();
    let is_spaced = text.split(',').skip(1).all(|it| it.starts_with(' '));
    Ok(text.contains(',') && is_spaced && !text.contains(['"', ';', '\t', '|']))
}

fn data_in(row: &Record) -> Option<&str> {
    row.filled().find(|text| is_data(text))
}

/// Whether its spelling makes it a value, rather than a name.
fn is_data(text: &str) -> bool {
    numbers::Spelling::of(text).is_some()
        || dates::Spelling::of(text).is_some()
        || dates::time_of_day(text).is_ok()
        || is_uuid(text)
        || is_bool(text)
        || text == NULL_MARK
}
