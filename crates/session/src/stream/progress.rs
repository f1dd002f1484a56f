//! How much of a result has been given, so that a query which runs again can skip just that.

use std::hash::Hash;

use daybook_value::{Result, SqlError, Value};
use xxhash_rust::xxh3::Xxh3Default;

/// Sizes are in bytes if the rows are packed, since each run cuts those differently, or else in rows.
#[derive(Default)]
pub(super) struct Progress {
    given: usize,
    /// Of all that has been given.
    given_hash: u128,
    /// How far this run has come, and the hash of that.
    passed: usize,
    hash: Box<Xxh3Default>,
}

impl Progress {
    /// Begins a run.
    pub fn restart(&mut self) {
        if self.passed >= self.given {
            (self.given, self.given_hash) = (self.passed, self.hash.digest128());
        }
        self.passed = 0;
        self.hash.reset();
    }

    /// Whether the run's next row is a new one.
    pub fn pass_row(&mut self, row: &[Value]) -> Result<bool> {
        row.hash(&mut self.hash);
        let is_new = self.passed >= self.given;
        self.passed += 1;
        self.compare().map(|()| is_new)
    }

    /// The part of the run's next bytes that is new.
    pub fn pass_bytes<'b>(&mut self, bytes: &'b [u8]) -> Result<&'b [u8]> {
        let (old, new) = bytes.split_at(self.given.saturating_sub(self.passed).min(bytes.len()));
        for part in [old, new].into_iter().filter(|part| !part.is_empty()) {
            self.hash.update(part);
            self.passed += part.len();
            self.compare()?;
        }
        Ok(new)
    }

    /// For a run that has given its last row.
    pub fn end(&self) -> Result<()> {
        if self.passed < self.given { Err(other_rows()) } else { Ok(()) }
    }

    fn compare(&self) -> Result<()> {
        let differs = self.passed == self.given && self.hash.digest128() != self.given_hash;
        if differs { Err(other_rows()) } else { Ok(()) }
    }
}

fn other_rows() -> SqlError {
    SqlError::internal("the query gave other rows when it went on after a pause")
        .with_hint("Run it again, and read its result without pausing.")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The new rows of each run.
    fn rows(runs: &[&[i64]]) -> Result<Vec<i64>> {
        let (mut progress, mut new) = (Progress::default(), Vec::new());
        for run in runs {
            progress.restart();
            for &row in *run {
                new.extend(progress.pass_row(&[Value::Int(row)])?.then_some(row));
            }
            progress.end()?;
        }
        Ok(new)
    }

    fn bytes(runs: &[&[&str]]) -> Result<Vec<u8>> {
        let (mut progress, mut new) = (Progress::default(), Vec::new());
        for run in runs {
            progress.restart();
            for piece in *run {
                new.extend_from_slice(progress.pass_bytes(piece.as_bytes())?);
            }
            progress.end()?;
        }
        Ok(new)
    }

    #[test]
    fn a_run_goes_on_only_after_the_very_rows_that_were_given() {
        assert_eq!(rows(&[&[1, 2], &[1, 2, 3], &[1, 2, 3], &[1, 2, 3, 4]]).unwrap(), [1, 2, 3, 4]);
        for other in [&[2, 1, 3][..], &[1, 3, 4], &[1], &[]] {
            assert_eq!(rows(&[&[1, 2], other]), Err(other_rows()), "{other:?}");
        }
    }

    #[test]
    fn packed_rows_may_be_cut_anywhere_but_must_be_the_same_bytes() {
        assert_eq!(bytes(&[&["ab", "c"], &["a", "bcd"], &["abcd", "e"]]).unwrap(), b"abcde");
        for other in [&["ab", "xd"][..], &["xbc", "d"], &["ab"]] {
            assert_eq!(bytes(&[&["abc"], other]), Err(other_rows()), "{other:?}");
        }
    }
}
