//! When a column with a default came to be. A version from before then never had that value.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::{Lineage, Table, defined_by};
use daybook_format::{Entry, Op, Position, row};
use daybook_store::{Reader, VersionRef};
use daybook_value::Result;
use parking_lot::Mutex;

use crate::Env;

/// After this many questions to the log, one scan of the table is likely to cost less than the rest.
const MOST_QUESTIONS: u32 = 32;

pub(super) struct Added {
    pub place: usize,
    /// The first retained definition that has the column. Up to the horizon, that is only a bound.
    pub by: Position,
    /// No entry before this one added it.
    not_before: AtomicU64,
    search: Mutex<Search>,
}

#[derive(Default)]
struct Search {
    questions: u32,
    found: Option<Position>,
}

impl Added {
    pub fn new(place: usize, by: Position) -> Self {
        Self { place, by, not_before: AtomicU64::new(0), search: Mutex::default() }
    }

    /// Whether the column came after the row was as a version in `history()` shows it.
    pub fn is_after(
        &self,
        version: &VersionRef,
        (table, lineage): (&Table, &Lineage),
        env: &Env,
    ) -> Result<bool> {
        if version.op == Op::Delete {
            return Ok(version.position <= self.by);
        }
        let column = &table.columns[self.place];
        if version.position >= self.by || has_cell(version, column.cell) {
            return Ok(false);
        }
        if column.widened_rows || self.by > env.reader.horizon() {
            return Ok(true);
        }
        Ok(!self.was_added_at(version.position, (table, lineage), env)?)
    }

    /// Releases before 0.3.0 left a row without the cell even in the entry that added the column.
    /// Once that definition has expired, only the log knows which entry it was. An `initial` row has
    /// the column either way, so this serves only 0.4.0's answers, as in its receipts.
    fn was_added_at(
        &self,
        position: Position,
        (table, lineage): (&Table, &Lineage),
        env: &Env,
    ) -> Result<bool> {
        let is_ruled_out = || position.get() < self.not_before.load(Relaxed);
        if is_ruled_out() {
            return Ok(false);
        }
        env.may_wait()?;
        let (cell, mut search) = (table.columns[self.place].cell, self.search.lock());
        if search.found.is_none() && !is_ruled_out() {
            search.questions += 1;
            // Every later row has the cell, so of those that lack it only the newest is in doubt.
            let suspect = match search.questions {
                ..=MOST_QUESTIONS => position,
                _ => newest_without(cell, lineage, env)?,
            };
            let entry = env.context.host.entry(suspect)?;
            let defined = defined_by(&Entry::decode(&entry)?.body, table.id)?;
            if defined.is_some_and(|table| table.place_of_cell(cell).is_some()) {
                search.found = Some(suspect);
            }
            let first_possible = search.found.unwrap_or(suspect.next());
            self.not_before.store(first_possible.get(), Relaxed);
        }
        Ok(search.found == Some(position))
    }
}

fn has_cell(version: &VersionRef, cell: u16) -> bool {
    row::cells(version.value).nth(usize::from(cell)).is_some()
}

/// The position of the newest row at the horizon that lacks the cell.
fn newest_without(cell: u16, lineage: &Lineage, env: &Env) -> Result<Position> {
    let horizon = env.reader.snapshot_at(env.reader.horizon())?;
    let table = lineage.at(horizon.position()).expect("a version is older than the horizon");
    let (mut rows, mut newest) = (horizon.scan(&table.space().range())?, Position::ORIGIN);
    while let Some(row) = rows.next()? {
        env.check()?;
        if !has_cell(&row, cell) {
            newest = newest.max(row.position);
        }
    }
    Ok(newest)
}
