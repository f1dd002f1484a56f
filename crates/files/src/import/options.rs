//! What the user can say about a file. Each option settles one thing that a file may leave open.

use std::num::NonZeroU32;

use daybook_value::Type;
use encoding_rs::Encoding;

#[derive(Clone, Debug, clap::Parser)]
#[group(id = "import")]
#[command(group(clap::ArgGroup::new("csv").multiple(true).requires("table").args([
    "format", "create", "encoding", "separator", "quotes", "empty_rows", "header_line", "columns", "skip_lines",
    "keep_last_row", "rename", "ignore", "decimal", "dates", "years_from", "time_zone", "nulls",
    "round", "drop_zeros", "keep_apostrophes", "trailing_separators",
])))]
pub struct Options {
    /// The table to load a CSV file into. Without it, the file is a plain dump of pg_dump
    #[arg(long, value_parser = crate::table_name)]
    pub table: Option<String>,
    /// Create the table, with types inferred from the whole file
    #[arg(long)]
    pub create: bool,
    /// The new table's primary key [default: a hidden one]
    #[arg(long, value_name = "COL,...", value_delimiter = ',', requires = "create")]
    pub key: Vec<String>,
    /// The type of one of the new table's columns
    #[arg(long = "type", value_name = "COL=TYPE", value_parser = typed, requires = "create")]
    pub types: Vec<(String, Type)>,
    /// Why, for the history [default: the file's name]
    #[arg(long, value_name = "TEXT")]
    pub reason: Option<String>,
    /// Check the file and show how it would be read, without writing
    #[arg(long)]
    pub dry_run: bool,
    /// Add to a table that has rows. The name stands for this file for ever, so it is added once
    #[arg(long, value_name = "NAME", value_parser = load_name)]
    pub append: Option<String>,
    /// Load a file that was loaded before, or append beside an unfinished load. Once for each label
    #[arg(long, value_name = "LABEL")]
    pub again: Option<String>,
    /// The most rows in one transaction
    #[arg(long, value_name = "N", default_value = "250000")]
    pub part_rows: NonZeroU32,

    /// What wrote the file [default: plain, unless the file leaves that open]
    #[arg(long, help_heading = "Layout")]
    pub format: Option<Format>,
    /// The encoding of a file with no byte order mark, such as windows-1252
    #[arg(long, value_parser = encoding, default_value = "utf-8", help_heading = "Layout")]
    pub encoding: &'static Encoding,
    /// The character between fields, or "tab" [default: found from the file]
    #[arg(long, value_name = "CHAR", value_parser = separator, help_heading = "Layout")]
    pub separator: Option<u8>,
    /// How many separators follow each row's last column [default: no more than in the header]
    #[arg(long, value_name = "N", help_heading = "Layout")]
    pub trailing_separators: Option<u16>,
    /// What quotation marks mean [default: csv, unless the file leaves that open]
    #[arg(long, value_name = "STYLE", help_heading = "Layout")]
    pub quotes: Option<Quotes>,
    /// What a row of empty fields is [default: a gap, unless the file leaves that open]
    #[arg(long, value_name = "MEANING", help_heading = "Layout")]
    pub empty_rows: Option<EmptyRows>,
    /// The line with the columns' names [default: found from the file]
    #[arg(long, value_name = "LINE", help_heading = "Layout")]
    pub header_line: Option<u64>,
    /// The columns' names, for a file that has none
    #[arg(long, value_name = "COL,...", value_delimiter = ',', help_heading = "Layout")]
    #[arg(conflicts_with = "header_line")]
    pub columns: Vec<String>,
    /// Lines that are not data, such as units or totals
    #[arg(long, value_name = "LINE,...", value_delimiter = ',', help_heading = "Layout")]
    pub skip_lines: Vec<u64>,
    /// Load a last row that looks like a row of totals
    #[arg(long, help_heading = "Layout")]
    pub keep_last_row: bool,
    /// Load a column under another name. FROM may be its number
    #[arg(long, value_name = "FROM=TO", value_parser = pair, help_heading = "Layout")]
    pub rename: Vec<(String, String)>,
    /// Columns to leave out, by name or number
    #[arg(long, value_name = "COL,...", value_delimiter = ',', help_heading = "Layout")]
    pub ignore: Vec<String>,

    /// The decimal mark [default: found from the file]
    #[arg(long, value_name = "MARK", help_heading = "Values")]
    pub decimal: Option<Decimal>,
    /// How to read dates that do not start with the year [default: found from the file]
    #[arg(long, value_name = "STYLE", help_heading = "Values")]
    pub dates: Option<Dates>,
    /// Read two-digit years as the hundred years from this one
    #[arg(long, value_name = "YEAR", help_heading = "Values")]
    #[arg(value_parser = clap::value_parser!(i32).range(1..9900))]
    pub years_from: Option<i32>,
    /// The zone of times that have no offset, such as UTC or America/New_York
    #[arg(long, value_name = "ZONE", value_parser = zone, help_heading = "Values")]
    pub time_zone: Option<jiff::tz::TimeZone>,
    /// One more spelling of NULL, such as n/a
    #[arg(long = "null", value_name = "TEXT", allow_hyphen_values = true, help_heading = "Values")]
    pub nulls: Vec<String>,
    /// Round values that have more decimal places than their column keeps, and take 5.92E+10 as exact
    #[arg(long, help_heading = "Values")]
    pub round: bool,
    /// Let numbers lose their leading zeros in a numeric column
    #[arg(long, help_heading = "Values")]
    pub drop_zeros: bool,
    /// Keep the apostrophe in "'=text", which `export` adds to guard against formulas
    #[arg(long, help_heading = "Values")]
    pub keep_apostrophes: bool,
}

impl Options {
    /// Gives each option that was left out the value that `--format` implies.
    pub(super) fn completed(mut self) -> Self {
        let Some(format) = self.format.filter(|_| self.is_copied()) else { return self };
        self.quotes.get_or_insert(if format == Format::CopyText {
            Quotes::None
        } else {
            Quotes::Csv
        });
        self.empty_rows.get_or_insert(EmptyRows::Null);
        Self { keep_last_row: true, keep_apostrophes: true, ..self }
    }

    /// The one that COPY writes unless it is told another.
    pub(super) fn copy_separator(&self) -> Option<u8> {
        self.format.filter(|_| self.is_copied()).map(Format::separator)
    }

    pub(super) fn is_copied(&self) -> bool {
        self.format.is_some_and(|it| it != Format::Plain)
    }

    /// Of `--again`, or empty.
    pub(super) fn label(&self) -> &str {
        self.again.as_deref().unwrap_or_default()
    }

    /// Those under which a stopped load may be that `--append` is to take over.
    pub(super) fn labels(&self) -> impl Iterator<Item = &str> {
        [self.label()].into_iter().filter(|label| !label.is_empty()).chain([""])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// A person, a spreadsheet or most programs: backslashes are text, and spaces are padding
    Plain,
    /// PostgreSQL's COPY, in its text format: backslashes escape, and \N alone is NULL
    CopyText,
    /// PostgreSQL's COPY, in its CSV format: spaces and \N are text
    CopyCsv,
}

impl Format {
    fn separator(self) -> u8 {
        if self == Self::CopyText { b'\t' } else { b',' }
    }

    /// The options that choose it, for a file with this separator.
    pub(super) fn spelt(self, separator: u8) -> String {
        let value = clap::ValueEnum::to_possible_value(&self).expect("no format is hidden");
        let format = format!("--format {}", value.get_name());
        match separator {
            _ if separator == self.separator() => format,
            b'\t' => format + " --separator tab",
            _ => format!("{format} --separator '{}'", char::from(separator)),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Decimal {
    /// 1,234.5
    Point,
    /// 1.234,5
    Comma,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Dates {
    /// 31/01/2024
    Dmy,
    /// 01/31/2024
    Mdy,
    /// 45322: a spreadsheet's days since 1899-12-30
    Serial,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Quotes {
    /// They enclose a field, which may then hold separators and line breaks, and is never NULL
    Csv,
    /// As csv, and those inside a field that does not start with one are text: 5" x 7"
    Outer,
    /// As outer, but the writer quoted NULLs too, so "" is one
    All,
    /// They are text like any other
    None,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum EmptyRows {
    /// A gap between rows
    Skip,
    /// A row of NULLs
    Null,
}

/// It is part of a request id, which may have 256.
fn load_name(text: &str) -> Result<String, &'static str> {
    (1..=200).contains(&text.len()).then(|| text.into()).ok_or("give a name of 1 to 200 bytes")
}

fn pair(text: &str) -> Result<(String, String), String> {
    let (left, right) = text.rsplit_once('=').ok_or("it has no equals sign")?;
    Ok((left.into(), right.into()))
}

fn typed(text: &str) -> Result<(String, Type), String> {
    let (column, name) = pair(text)?;
    let ty = Type::parse(&name).map_err(|error| error.message.clone())?;
    if ty.is_storable() {
        Ok((column, ty))
    } else {
        Err(format!("a column cannot be of type {ty}"))
    }
}

fn encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or("try utf-8, utf-16le, windows-1252, shift_jis, gbk or euc-kr")
}

fn separator(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        b"tab" | b"\\t" | b"\t" => Ok(b'\t'),
        &[byte] if byte.is_ascii_punctuation() && byte != b'"' => Ok(byte),
        &[byte] if byte.is_ascii_control() && !b"\0\n\r".contains(&byte) => Ok(byte),
        _ => Err("give one punctuation mark or control character, or the word tab"),
    }
}

fn zone(name: &str) -> Result<jiff::tz::TimeZone, String> {
    jiff::tz::TimeZoneDatabase::bundled().get(name).map_err(|error| error.to_string())
}
