//! Which row has the columns' names, and whether what is above it may be passed over.

use std::collections::HashSet;

use super::sample::Sample;
use crate::NULL_MARK;
use crate::import::error::{ImportError, LineProblem};
use crate::import::mapping::simplified;
use crate::import::records::{Field, Record};
use crate::import::survey::{is_bool, is_uuid};
use crate::import::{dates, numbers};

/// Names to look for, simplified. A new table has none.
pub struct Known(HashSet<String>);

impl Known {
    pub fn new<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        Self(names.map(simplified).collect())
    }

    fn has(&self, name: &str) -> bool {
        self.0.contains(&simplified(name))
    }

    pub fn count_in(&self, row: &Record) -> usize {
        row.filled().filter(|name| self.has(name)).count()
    }

    pub fn is_header(&self, row: &Record) -> bool {
        self.count_in(row) * 2 > row.filled().count()
    }
}

/// The header's place among the rows: the first, unless there is evidence for another.
pub fn find(sample: &Sample, known: &Known) -> usize {
    let (rows, is_full) = (&sample.rows, fullness(sample));
    if let Some(place) = rows.iter().position(|row| known.is_header(row) && is_full(row)) {
        return place;
    }
    let is_evident = |&place: &usize| {
        !known.is_header(&rows[0])
            && data_in(&rows[place]).is_none()
            && (sample.is_set_apart(place) || heads_data(sample, place))
    };
    first_full_row(sample).filter(is_evident).unwrap_or(0)
}

/// Of those that have a row below them.
pub fn first_full_row(sample: &Sample) -> Option<usize> {
    sample.rows.split_last()?.1.iter().position(fullness(sample))
}

/// Tells whether a row fills all of the file's columns, or all but one of three or more.
fn fullness(sample: &Sample) -> impl Fn(&Record) -> bool {
    let as_wide = |width| sample.rows.iter().filter(move |row| row.width() == width);
    let widths = sample.rows.iter().map(Record::width).filter(|&width| width > 1);
    let usual = widths.max_by_key(|&width| (as_wide(width).count(), width)).unwrap_or(1);
    let width = as_wide(usual).map(Record::extent).max().unwrap_or(1);
    let is_spaced = sample.rows.last().is_some_and(Record::is_prose);
    move |row| {
        row.filled().count() >= width.saturating_sub(1).max(width.min(2))
            && (is_spaced || !row.is_prose() || row.width() >= width)
    }
}

/// Refuses if the row at `place` may be no header, or one above it no title. `others` has the same
/// lines, split at other separators. `required` has the columns that refuse NULL.
pub fn check(
    sample: &Sample,
    place: usize,
    (known, required): (&Known, &Known),
    others: &[Sample],
) -> Result<(), ImportError> {
    let (top, header) = (&sample.rows[0], &sample.rows[place]);
    let start = |row: &Record| row.filled().next().unwrap_or_default().to_owned();
    if let Some(row) = data_above(sample, place, required, others) {
        return Err(
            LineProblem::AboveHeader { start: start(row), header: header.line }.at(row.line)
        );
    }
    if known.is_header(header) {
        return Ok(());
    }
    if let Some(row) = header_with_blanks(sample, place) {
        let (line, next) = (row.line, header.line);
        return Err(LineProblem::TitleOrHeader { start: start(row), line, next }.at(line));
    }
    let next = sample.rows.get(place + 1).filter(|_| may_be_title(sample, place));
    let problem = match (data_in(header), next) {
        (Some(text), _) => LineProblem::HeaderIsData(text.into()),
        (_, Some(next)) => {
            let (line, next) = (header.line, next.line);
            return Err(LineProblem::TitleOrHeader { start: start(header), line, next }.at(line));
        }
        _ if place > 0 && may_be_one_column(sample, place, others) => {
            LineProblem::TitleOrColumn { start: start(top), header: header.line }
        }
        _ => return Ok(()),
    };
    Err(problem.at(top.line))
}

/// A row above `place` that may be the header, with some names left blank. Any that is as wide as the
/// table may, since a padded title has the same bytes. It is a title only with two of three signs: it starts
/// where the table does and stops short of its last column, an empty line is below it, and the row at
/// `place` has a word above nothing but values in each of several columns.
fn header_with_blanks(sample: &Sample, place: usize) -> Option<&Record> {
    let header = &sample.rows[place];
    let first = header.fields().position(|it| !it.text.is_empty())?;
    let gap = sample.rows[below_gap(sample, place)].line;
    let is_unlike_data = columns_of_values(&sample.rows[place + 1..], header) > 1;
    sample.rows[..place].iter().find(|row| {
        let is_placed = !row.field(first).text.is_empty() && row.extent() < header.extent();
        let is_title =
            [is_placed, row.line < gap, is_unlike_data].into_iter().filter(|&it| it).count() > 1;
        row.width() >= header.extent() && !is_title && !has_label(row)
    })
}

/// How many of the columns that `header` names have values, and no word.
fn columns_of_values(below: &[Record], header: &Record) -> usize {
    let has_only_values = |&at: &usize| {
        let texts = || below.iter().map(|row| row.field(at).text).filter(|it| !is_null(it));
        texts().next().is_some() && texts().all(|it| Spelling::of(it).is_some())
    };
    (0..header.extent())
        .filter(|&at| !header.field(at).text.is_empty())
        .filter(has_only_values)
        .count()
}

/// The first of the rows that no empty line parts from the one at `place`.
fn below_gap(sample: &Sample, place: usize) -> usize {
    (1..=place).rfind(|&at| sample.is_set_apart(at)).unwrap_or(0)
}

/// As in `Exported:,2024-03-01`.
fn has_label(row: &Record) -> bool {
    row.field(0).text.ends_with(':')
}

/// Whether the next row could be the header, and is parted from this one or written another way.
fn may_be_title(sample: &Sample, place: usize) -> bool {
    let (row, next) = (&sample.rows[place], &sample.rows[place + 1]);
    let (is_parted, is_prose) =
        (sample.is_set_apart(place + 1), row.is_prose() && !next.is_prose());
    let has_sign = if data_in(next).is_none() {
        is_parted || is_prose
    } else {
        is_parted && (is_prose || row.extent() == 1)
    };
    has_sign && next.filled().count() >= row.extent()
}

/// Whether the top row could be the name of one column, whose values have the separator.
fn may_be_one_column(sample: &Sample, place: usize, others: &[Sample]) -> bool {
    let is_one = |it: &Sample| {
        it.separator == b',' && it.error.is_none() && it.rows.iter().all(|row| row.width() == 1)
    };
    let may_be_value = match sample.separator {
        b',' => sample.rows[place].is_prose(),
        b'\t' => false,
        _ => others.iter().any(is_one) && !sample.is_set_apart(place),
    };
    may_be_value
        && sample.rows[0].width() == 1
        && !(sample.is_set_apart(place) && heads_data(sample, place))
}

/// A row above the header that may be one of this table's, or of another that was joined to it.
fn data_above<'a>(
    sample: &'a Sample,
    place: usize,
    required: &Known,
    others: &'a [Sample],
) -> Option<&'a Record> {
    let (above, header) = (&sample.rows[..place], &sample.rows[place]);
    let below = &sample.rows[place + 1..];
    let unlabelled = || above.iter().filter(|row| !has_label(row) || below.iter().any(has_label));
    let names = Known::new(header.filled());
    let earlier_header = || above.iter().skip_while(|row| !names.is_header(row)).nth(1);
    let split_otherwise = |other: &'a Sample| {
        first_of_table(other.rows.iter().filter(|row| row.line < header.line && !row.is_prose()))
    };
    let gap = sample.rows[below_gap(sample, place)].line;
    let is_storable = |row: &&Record| {
        let lacks = |(at, name): (usize, Field<'_>)| {
            row.field(at).text.is_empty() && required.has(name.text)
        };
        !header.fields().enumerate().any(lacks)
    };
    unlabelled()
        .find(|row| may_be_data(row, row.line < gap, (header, below)))
        .or_else(|| sparse_row(unlabelled().filter(is_storable), gap, (header, below)))
        .or_else(earlier_header)
        .or_else(|| first_of_table(unlabelled()))
        .or_else(|| others.iter().find_map(split_otherwise))
}

/// Whether it is as wide as the data and mostly filled, or has values like those of its columns.
fn may_be_data(row: &Record, is_past_gap: bool, (header, below): (&Record, &[Record])) -> bool {
    let (filled, is_as_wide) = (row.filled().count(), row.width() >= header.extent());
    let is_prose = row.is_prose() && !header.is_prose() && (is_past_gap || !is_as_wide);
    if (filled == 1 || is_prose) && row.filled().next().and_then(Spelling::of).is_none() {
        return header.extent() == 1;
    }
    // As in `Exported by,Jane,,,`.
    let is_detail = is_past_gap && data_in(row).is_none();
    (is_as_wide && filled * 2 > header.extent()) || (!is_detail && fits(row, below))
}

/// A row of one value and NULLs, which is also how a spreadsheet pads a title. It may be data if it
/// fits its column, and shows two of three signs: no empty line parts it from the header, there is
/// another like it, and a row of data has the same NULLs. `gap` is the first line below the last
/// empty one.
fn sparse_row<'a>(
    above: impl Iterator<Item = &'a Record>,
    gap: u64,
    (header, below): (&Record, &[Record]),
) -> Option<&'a Record> {
    let is_sparse = |row: &&Record| row.filled().count() == 1 && row.width() >= header.extent();
    let rows = Vec::from_iter(above.filter(is_sparse).filter(|row| fits(row, below)));
    rows.iter().copied().find(|row| {
        let empty = (0..header.extent()).filter(|&it| row.field(it).text.is_empty());
        let has_its_nulls = |it: &Record| empty.clone().all(|at| is_null(it.field(at).text));
        let signs = [row.line >= gap, rows.len() > 1, below.iter().any(has_its_nulls)];
        signs.into_iter().filter(|&it| it).count() >= 2
    })
}

/// Whether each of its values is spelt like one of that column's.
fn fits(row: &Record, below: &[Record]) -> bool {
    row.fields().enumerate().all(|(column, field)| {
        let values = || below.iter().map(|it| it.field(column).text).filter(|it| !is_null(it));
        let is_alike = |text| Spelling::of(text) == Spelling::of(field.text);
        is_null(field.text) || values().next().is_none() || values().any(is_alike)
    })
}

fn is_null(text: &str) -> bool {
    ["", NULL_MARK].contains(&text)
}

/// The first of two rows that have several fields, and as many as each other.
fn first_of_table<'a>(rows: impl Iterator<Item = &'a Record>) -> Option<&'a Record> {
    let rows = Vec::from_iter(rows.filter(|row| row.filled().count() > 1));
    // A spreadsheet pads every row to one width, which says nothing unless a row fills it.
    let are_alike = |a: &Record, b: &Record| {
        a.extent() == b.extent()
            || (a.width() == b.width() && a.extent().max(b.extent()) == a.width())
    };
    let has_fellow = |&at: &usize| rows[at + 1..].iter().any(|it| are_alike(rows[at], it));
    (0..rows.len()).find(has_fellow).map(|at| rows[at])
}

fn heads_data(sample: &Sample, place: usize) -> bool {
    sample.rows[place + 1..].iter().any(|row| data_in(row).is_some())
}

fn data_in(row: &Record) -> Option<&str> {
    row.filled().find(|text| Spelling::of(text).is_some())
}

/// One that makes a text a value, rather than a name.
#[derive(PartialEq)]
enum Spelling {
    Number,
    Date,
    Time,
    Uuid,
    Bool,
    Null,
}

impl Spelling {
    fn of(text: &str) -> Option<Self> {
        Some(match text {
            NULL_MARK => Self::Null,
            _ if numbers::Spelling::of(text).is_some() => Self::Number,
            _ if dates::Spelling::of(text).is_some() => Self::Date,
            _ if dates::time_of_day(text).is_ok() => Self::Time,
            _ if is_uuid(text) => Self::Uuid,
            _ if is_bool(text) => Self::Bool,
            _ => return None,
        })
    }
}
