//! Why a line or a value of a file cannot be read. Each message names a way on.

use daybook_client::ClientError;
use daybook_value::SqlError;

use super::error::ImportError;
use crate::shown;

const QUOTING: &str = "a quote inside a quoted field is written twice, and a file that quotes \
                       no fields needs --quotes none";

const QUOTED_NULL: &str =
    "add --quotes csv if what is quoted is never NULL, as for COPY, or else --quotes all";

#[derive(Debug, thiserror::Error)]
pub enum LineProblem {
    #[error("the text is not valid {0}; name its encoding, as in --encoding windows-1252")]
    Encoding(&'static str),
    #[error(
        "it has a NUL character, which text cannot hold; if the file is UTF-16 without a byte \
         order mark, add --encoding utf-16le"
    )]
    Nul,
    #[error("a quote opens here and never closes; {QUOTING}")]
    UnclosedQuote,
    #[error("text follows a closing quote; {QUOTING}")]
    AfterQuote,
    #[error(
        "the quotation marks around {} could enclose a field, or be part of the text; add \
         --quotes csv or --quotes none", shown(.0)
    )]
    QuotesOrText(String),
    #[error(
        "{} has a quotation mark inside it, which COPY would pair with another. To keep such marks \
         as text, add --quotes outer, or --quotes none if the file quotes no fields", shown(.0)
    )]
    InnerQuotes(String),
    #[error("its fields are all \"\", which could be empty text or a gap; {QUOTED_NULL}")]
    QuotedGap,
    #[error(
        "it is empty, and could be a gap or a row of NULLs; add --empty-rows skip or \
         --empty-rows null"
    )]
    GapOrNulls,
    #[error("the row is over the limit of {0} MiB; is a quote left open?")]
    TooLong(usize),
    #[error("the row is over the limit of {0} fields")]
    TooWide(usize),
    #[error("both {0:?} and {1:?} could separate its fields; choose one with --separator")]
    TwoSeparators(char, char),
    #[error(
        "{0:?} may separate its fields. If so, name it with --separator. If it is part of the text, \
         name the file's own separator, as in --separator ,"
    )]
    OtherSeparator(char),
    #[error(
        "if PostgreSQL's COPY wrote this file, it has the value {} here, which other files do not \
         write so. If it did, add {options}. If not, add --format plain", shown(.value)
    )]
    MaybeCopied { value: String, options: String },
    #[error("a backslash starts no valid text: {0}; if backslashes are text, use --format plain")]
    BadEscape(String),
    #[error("there is no row here for --header-line")]
    NoHeader,
    #[error(
        "{} looks like data, not a column's name; give the names with --columns, or their line \
         with --header-line", shown(.0)
    )]
    HeaderIsData(String),
    #[error(
        "{} could be a column's name, or a value as it is on line {again}. If the file has no \
         header, give the names with --columns. If this is the header, add --header-line {header}",
        shown(.name)
    )]
    NameIsValue { name: String, header: u64, again: u64 },
    #[error(
        "{} makes {found} field(s), but there are {expected} columns. Quote values that hold the \
         separator, leave the line out with --skip-lines, or set --separator, --quotes or \
         --header-line",
        shown(.start)
    )]
    Width { start: String, found: usize, expected: usize },
    #[error(
        "it has {found} fields, but line {other} has {expected}. Quote values that hold the \
         separator, end each row alike, or leave the line out with --skip-lines"
    )]
    Uneven { found: usize, other: u64, expected: usize },
    #[error(
        "it has {found} fields, not {expected}. Quote values that hold the separator, or leave \
         the line out with --skip-lines. If no value holds one, and every row ends with as many \
         separators, add --trailing-separators {extra}"
    )]
    Wider { found: usize, expected: usize, extra: usize },
    #[error(
        "it has {extra} separator(s) after its last column, but --trailing-separators says \
         {said}. Quote values that hold the separator, end each row alike, or leave the line out \
         with --skip-lines"
    )]
    OtherEnding { extra: usize, said: usize },
    #[error(
        "{} looks like a row of totals; leave it out with --skip-lines {line}, or load it with \
         --keep-last-row", shown(.label)
    )]
    Totals { label: String, line: u64 },
    #[error(
        "the header appears again; leave it out with --skip-lines {0} if its columns are in the \
         same order, or else import each file alone"
    )]
    SecondHeader(u64),
    #[error(
        "it starts with a byte order mark, which COPY writes only as part of a value; remove the mark if an editor added it, or else load the file with COPY"
    )]
    MarkOrValue,
    #[error("it starts with a byte order mark, as a second file would; import each file alone")]
    SecondFile,
    #[error(
        "the table has no column {}; use --rename {number}=NAME or --ignore {number}. Its \
         columns are {known}", shown(.name)
    )]
    NoSuchColumn { name: String, number: usize, known: String },
    #[error(
        "column {number} ({}) needs a name of 1 to 63 bytes that no other has; use --rename \
         {number}=NAME or --ignore {number}", shown(.name)
    )]
    BadName { name: String, number: usize },
    #[error(
        "the row goes on to line {last}, inside quotes. To leave it out, give --skip-lines all \
         of lines {first} to {last}; if a quote is astray, correct it"
    )]
    PartlySkipped { first: u64, last: u64 },
    #[error(
        "{} could be a title, or a row of data above the header on line {header}. If it is data, \
         move the header to the top. If not, pass over it with --header-line {header}", shown(.start)
    )]
    AboveHeader { start: String, header: u64 },
    #[error(
        "{} could be a title, or the name of one column whose values hold the separator. Quote \
         those values, or pass over the title with --header-line {header}", shown(.start)
    )]
    TitleOrColumn { start: String, header: u64 },
    #[error(
        "{} could be a title, or the header. Give the header's line, as in \
         --header-line {line} or --header-line {next}", shown(.start)
    )]
    TitleOrHeader { start: String, line: u64, next: u64 },
    #[error(
        "it has only \\., which ends the data for COPY. Leave it out with --skip-lines {0}, or put \
         it in quotes if it is a value"
    )]
    EndMark(u64),
    #[error("no column is left to load")]
    NoColumns,
    #[error(
        "its key is the same as line {0}'s; add a column to --key, or leave --key out for a \
         hidden one"
    )]
    SameKey(u64),
    #[error(transparent)]
    Refused(ClientError),
}

impl LineProblem {
    pub(super) fn at(self, line: u64) -> ImportError {
        ImportError::Line { line, problem: self }
    }
}

/// Each message goes on from the value.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ValueProblem {
    #[error(
        "is not {0}. Correct it, make it NULL with --null, or leave the line out with --skip-lines"
    )]
    Not(&'static str),
    #[error(
        "is not {0}, as the rest of the column is. Correct it, make it NULL with --null, leave \
         the line out with --skip-lines, or keep the column as written with --type COL=text"
    )]
    Odd(&'static str),
    #[error(
        "is not {0}, as the rest of the column is, so its line may belong to the header. If so, \
         use --skip-lines or --header-line. If it is data, add --type COL=text"
    )]
    MaybeHeading(&'static str),
    #[error(
        "could have a decimal comma or be a list, among numbers with a decimal point; add --type \
         COL=numeric or --type COL=text"
    )]
    MaybeList,
    #[error("is in quotes, and could be a value or NULL; {QUOTED_NULL}")]
    QuotedNull,
    #[error(
        "could have a decimal mark or a thousands mark; add --decimal point or --decimal comma"
    )]
    WhichDecimal,
    #[error("could have the day or the month first; add --dates dmy or --dates mdy")]
    WhichOrder,
    #[error(
        "could have the year first; write its year with four digits, or add --dates dmy or \
         --dates mdy"
    )]
    MaybeYearFirst,
    #[error(
        "could end in a UTC offset, or be a span of hours; add --type COL=timestamptz or \
         --type COL=text"
    )]
    MaybeSpan,
    #[error(
        "is written another way than {} on line {line}; make them agree, or choose with {option}",
        shown(.other)
    )]
    Disagrees { other: String, line: u64, option: &'static str },
    #[error("has a two-digit year; say where the hundred years start, as in --years-from 1950")]
    WhichCentury,
    #[error(
        "could be a spreadsheet's day number; if so add --dates serial. A new table can keep it \
         as a number with --type COL=numeric"
    )]
    MaybeSerial,
    #[error("has no UTC offset; name its zone with --time-zone, as in --time-zone UTC")]
    WhichZone,
    #[error("is in a year for which no zone is known; write its UTC offset")]
    FarZone,
    #[error("is skipped or repeated when that zone's clocks change; write its UTC offset")]
    ClockChange,
    #[error("would lose its {0} in this column; change the column's type, or the value")]
    Loses(&'static str),
    #[error("would lose its leading zeros in this column; make it TEXT, or add --drop-zeros")]
    LosesZeros,
    #[error(
        "has more decimal places or digits than the column keeps; widen the column, or add --round"
    )]
    NeedsRounding,
    #[error(
        "may be a longer number that a spreadsheet cut short. Save the file again with that \
         column as text, or add --round if it is exact"
    )]
    CutShort,
    #[error(
        "is in another currency than {} on line {line}; make them agree, or make the column text",
        shown(.other)
    )]
    OtherCurrency { other: String, line: u64 },
    #[error("is empty, and a key cannot be; choose another --key, or none for a hidden one")]
    EmptyKey,
    #[error("does not fit the column: {}", .0.message.escape_debug())]
    Invalid(#[from] SqlError),
}
