//! Stops a file whose fields are separated by a mark that is not among those tried.

use super::SEPARATORS;
use super::sample::Sample;
use crate::Column;
use crate::import::error::{ImportError, LineProblem};
use crate::import::records::Record;

/// These are seldom part of a name.
const LIKELY: &str = ",;|$~^¦";
/// These often are, so they count only if each row has as many.
const POSSIBLE: &str = ":#!@*%&+=§";

/// The header is the sample's row at `place`.
pub fn check(sample: &Sample, place: usize, table: &[Column]) -> Result<(), ImportError> {
    let count = |row: &Record, mark| row.filled().map(|it| it.matches(mark).count()).sum::<usize>();
    // A row above the header may be the true one, if a value below it holds a usual separator.
    for (above, row) in sample.rows[..=place].iter().enumerate() {
        let name = row.field(0);
        if row.extent() != 1 || name.is_quoted || table.iter().any(|it| it.name == name.text) {
            continue;
        }
        let below = &sample.rows[above + 1..];
        let separates = |&mark: &char| {
            let is_likely = LIKELY.contains(mark) || mark.is_ascii_control();
            let is_in_each_row =
                || !below.is_empty() && below.iter().all(|it| count(it, mark) >= count(row, mark));
            let is_tried = u8::try_from(mark).is_ok_and(|it| SEPARATORS.contains(&it));
            match above == place {
                true => is_likely || (POSSIBLE.contains(mark) && is_in_each_row()),
                false => is_likely && !is_tried && is_in_each_row(),
            }
        };
        if let Some(mark) = name.text.chars().find(separates) {
            return Err(LineProblem::OtherSeparator(mark).at(row.line));
        }
    }
    Ok(())
}
