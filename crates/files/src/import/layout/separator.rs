//! Which separator a file has. Nothing is scored: one reading is left, or the file is refused.

use std::fs::File;

use super::header::{self, Known};
use super::sample::Sample;
use crate::import::error::{ImportError, LineProblem};
use crate::import::options::{Options, Quotes};
use crate::import::records::Record;

/// A separator and a header under which the rows make a table of several columns.
#[derive(Clone, Copy)]
struct Reading<'a> {
    sample: &'a Sample,
    /// Of the header, or else of the first row.
    line: u64,
    /// Every row fits. A reading that is not whole loads nothing. It counts so that one damaged
    /// row cannot hand the file to another separator.
    is_whole: bool,
    /// The header has the table's names.
    is_named: bool,
    is_set_apart: bool,
    /// The header could be a title, such as `Refills, March`.
    is_prose: bool,
}

impl<'a> Reading<'a> {
    /// `split` is `sample`, or the same rows with their quotes as text, if those stopped it.
    fn of(sample: &'a Sample, split: &Sample, options: &Options, known: &Known) -> Option<Self> {
        let has_header = options.columns.is_empty();
        let at = |place: usize| {
            let first = split.rows.get(place).filter(|row| !has_header || row.width() > 1)?;
            let names = if has_header { first.extent() } else { options.columns.len() };
            let data = &split.rows[place + usize::from(has_header)..];
            let fits = |row: &&Record| row.width() >= names.max(2) && row.extent() <= names;
            let fitting = data.iter().filter(fits).count();
            let is_in_every_row = data.iter().all(|row| row.width() > 1);
            let is_named = has_header && known.is_header(first);
            // Values often have commas, and seldom tabs.
            let may_be_meant = match sample.separator {
                b',' => is_in_every_row && fitting * 2 >= data.len(),
                b'\t' => is_in_every_row || fitting * 2 >= data.len(),
                _ => fitting * 2 >= data.len(),
            };
            (is_named || may_be_meant).then(|| Self {
                sample,
                line: first.line,
                is_whole: fitting == data.len() && sample.error.is_none(),
                is_named,
                is_set_apart: split.is_set_apart(place),
                is_prose: first.is_prose(),
            })
        };
        if !has_header || options.header_line.is_some() {
            return at(0);
        }
        at(header::find(split, known))
            .or_else(|| at(header::first_full_row(split)?))
            .or_else(|| (0..split.rows.len().div_ceil(2)).filter_map(at).find(|it| it.is_whole))
    }

    /// Whether the other could only cut through its quoted fields.
    fn encloses(&self, other: &Self) -> bool {
        self.is_whole && self.sample.encloses(other.sample.separator)
    }

    /// Whether it has as a row what the other could only pass over, with no sign of a title.
    fn beats(&self, other: &Self) -> bool {
        self.is_whole && self.line < other.line && !self.is_prose && !other.is_set_apart
    }
}

/// `samples` has one for each separator, from `first_line` on.
pub fn choose(
    (file, first_line): (&File, u64),
    samples: &[Sample],
    options: &Options,
    known: &Known,
) -> Result<u8, ImportError> {
    let unquoted = Options { quotes: Some(Quotes::None), ..options.clone() };
    let all = Vec::from_iter(samples.iter().filter_map(|sample| {
        let again = |_| Sample::take(file, &unquoted, sample.separator, first_line);
        let split = sample.error.as_ref().map(again);
        Reading::of(sample, split.as_ref().unwrap_or(sample), options, known)
    }));
    let left = narrow(&all, |it| it.is_named);
    let left = narrow(&left, |it| !left.iter().any(|other| other.encloses(it)));
    let left = narrow(&left, |it| !left.iter().any(|other| other.beats(it)));
    match left[..] {
        [only] => Ok(only.sample.separator),
        [one, other, ..] if left.iter().any(|it| it.is_whole) => {
            let [a, b] = [one, other].map(|it| it.sample.separator.into());
            Err(LineProblem::TwoSeparators(a, b).at(one.line.min(other.line)))
        }
        // It has one column, or is refused under any separator. This one names the likeliest line.
        _ => {
            let split = |it: &&Sample| it.rows.iter().filter(|row| row.width() > 1).count();
            Ok(samples.iter().rev().max_by_key(split).expect("there are separators").separator)
        }
    }
}

/// Those that pass a test, or all if none does.
fn narrow<'a>(readings: &[Reading<'a>], test: impl Fn(&Reading<'a>) -> bool) -> Vec<Reading<'a>> {
    let passed = Vec::from_iter(readings.iter().copied().filter(test));
    if passed.is_empty() { readings.to_vec() } else { passed }
}
