//! A short result that a cursor or a portal gives in parts. Only the rows that have been asked for
//! bind a later run. If that run has changed others, asking for those is the conflict.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use daybook_projection::CommitError;
use daybook_value::Result;
use daybook_write::commit_error;

use super::{Effect, Step, Work};
use crate::Outcome;

#[derive(Default)]
pub struct Fetched {
    /// By the cursor's number. Invariant: each is of a step that has been seen.
    places: BTreeMap<u64, usize>,
    results: BTreeMap<usize, InParts>,
}

struct InParts {
    /// What its cursor holds. Invariant: up to `asked`, the step's result is the same.
    first: Outcome,
    /// It may be more than there are, which shows the client their end.
    asked: usize,
}

impl Work {
    /// Call when the last result has been released to a cursor that ends with the transaction.
    pub fn give_in_parts(&mut self, cursor: u64) {
        if let Some(Step { order, result: Ok(effect) }) = self.steps.last()
            && order.job.call.is_query()
            && !order.job.call.locks_rows()
        {
            let (place, first) = (self.steps.len() - 1, effect.outcome.clone());
            self.fetched.places.insert(cursor, place);
            self.fetched.results.insert(place, InParts { first, asked: 0 });
        }
    }

    /// Call before up to `count` more rows are taken from any cursor.
    pub fn confirm_part(&mut self, cursor: u64, count: u64) -> Result<()> {
        let Some(&place) = self.fetched.places.get(&cursor) else { return Ok(()) };
        let InParts { first, asked } = self.fetched.results.get_mut(&place).expect("each has one");
        let end = asked.saturating_add(count.try_into().unwrap_or(usize::MAX));
        let is_same = |now: &Effect| have_same_rows(first, &now.outcome, *asked..end);
        if !self.steps[place].result.as_ref().is_ok_and(is_same) {
            return Err(commit_error(CommitError::Changed));
        }
        *asked = end;
        Ok(())
    }

    /// Whether a later run's effect is the same to its client. A reader's must be so in full, since
    /// its next fetch could not be refused as a conflict.
    pub(super) fn looks_same(&self, place: usize, before: &Effect, now: &Effect) -> bool {
        match self.fetched.results.get(&place).filter(|_| self.intent.writes() || self.has_locks())
        {
            Some(part) => have_same_rows(&before.outcome, &now.outcome, 0..part.asked),
            None => before.is_identical(now),
        }
    }
}

fn have_same_rows(one: &Outcome, other: &Outcome, places: Range<usize>) -> bool {
    let Some((one, other)) = one.table.as_ref().zip(other.table.as_ref()) else { return false };
    let [end, other_end] = [one, other].map(|table| table.rows.len().min(places.end));
    let is_same =
        |at| one.rows.row(at).iter().zip(other.rows.row(at)).all(|(a, b)| a.is_identical(b));
    Arc::ptr_eq(one, other)
        || one.layout.columns == other.layout.columns
            && end == other_end
            && (places.start..end).all(is_same)
}
