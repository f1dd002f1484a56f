//! Finds a file's separator and its header, from its first rows.

mod header;
mod sample;
mod separator;
mod untried;

use std::fs::File;
use std::os::unix::fs::FileExt;

use encoding_rs::{Encoding, UTF_8};

use self::header::Known;
use self::sample::Sample;
use super::error::{ImportError, LineProblem};
use super::options::Options;
use super::records::{Record, Records};
use crate::{Column, formula};

const SEPARATORS: [u8; 4] = *b",;\t|";
const OTHER_FORMATS: [(&[u8], &str); 9] = [
    (b"PGCOPY\n", "in COPY's binary format"),
    (b"PGDMP", "an archive of pg_dump"),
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
    /// It starts with a byte order mark, or its first row ends with a carriage return.
    pub is_from_windows: bool,
}

impl Layout {
    /// `table` has the columns to look for, and is empty for a new table. `required` names those that
    /// refuse NULL.
    pub fn find(
        file: &File,
        options: &Options,
        (table, required): (&[Column], &[String]),
    ) -> Result<Self, ImportError> {
        let mut start = vec![0; 64 << 10];
        let count = file.read_at(&mut start, 0)?;
        if let Some((_, format)) = OTHER_FORMATS.iter().find(|f| start[..count].starts_with(f.0)) {
            return Err(ImportError::NotCsv(format));
        }
        let mut records = Records::new(file, options, b',');
        let line = records.skip_line()?.ok_or(ImportError::Empty)?;
        let first = line.trim_matches('"');
        // Excel's way to name the separator.
        let named = match first.as_bytes() {
            _ if options.is_copied() => None,
            // As `export` writes a lone column of that name.
            _ if line != first && matches!(table, [only] if only.name == first) => None,
            &[b's', b'e', b'p', b'=', separator] => Some(separator),
            _ => None,
        };
        let first_line = options.header_line.unwrap_or(1 + u64::from(named.is_some()));
        let mark = Encoding::for_bom(&start).map(|(encoding, _)| encoding);
        // COPY writes no mark of its own, and no UTF-16. An editor may have added either.
        let may_be_value = mark.is_some_and(|it| it == UTF_8 || options.encoding != UTF_8);
        let starts_with_row =
            !options.columns.is_empty() && first_line == 1 && !options.skip_lines.contains(&1);
        if options.is_copied() && starts_with_row && may_be_value {
            return Err(LineProblem::MarkOrValue.at(1));
        }
        let sample = |separator| Sample::take(file, options, separator, first_line);
        let samples = SEPARATORS.map(sample);
        let known = Known::new(table.iter().map(|column| column.name.as_str()));
        let separator = match options.separator.or(named).or(options.copy_separator()) {
            Some(separator) => separator,
            None => separator::choose((file, first_line), &samples, options, &known)?,
        };
        let mut sample = sample(separator);
        let is_from_windows =
            mark.is_some() || sample.rows.first().is_some_and(|row| row.ends_in_return);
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
                is_from_windows,
            });
        }
        if sample.rows.is_empty() {
            let missing = options.header_line.map(|line| LineProblem::NoHeader.at(line));
            return Err(sample.error.take().or(missing).unwrap_or(ImportError::Empty));
        }
        let check_separator = |sample: &Sample, place| match options.separator.or(named) {
            Some(_) => Ok(()),
            None => untried::check(sample, place, table),
        };
        let place = match options.header_line {
            Some(line) if sample.rows[0].line != line => return Err(LineProblem::NoHeader.at(line)),
            Some(_) => check_separator(&sample, 0).map(|()| 0)?,
            None => {
                let place = if options.is_copied() { 0 } else { header::find(&sample, &known) };
                check_separator(&sample, place)?;
                let others = samples.into_iter().filter(|it| it.separator != separator);
                let required = Known::new(required.iter().map(String::as_str));
                header::check(&sample, place, (&known, &required), &Vec::from_iter(others))?;
                place
            }
        };
        let header = &sample.rows[place];
        let fields = || header.fields().take(header.extent());
        // Under `--create`, the table may have been made from this very row.
        let is_sure =
            options.header_line.is_some() || (!options.create && known.count_in(header) > 1);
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
            is_from_windows,
        })
    }
}

fn quotes_everything(row: &Record) -> bool {
    let is_plain = |text: &str| text.chars().all(|c| c.is_alphanumeric() || " _".contains(c));
    row.fields().take(row.extent()).all(|field| field.is_quoted)
        && row.filled().any(|text| is_plain(text) && text == text.trim())
}
