//! The records of writes. One is a read too, unless its committed versions show all that it learned.

use daybook_catalog::{ReadLogMode, SearchPath};
use daybook_evidence::read_log::{Kind, Marks, may_quote_rows, meaning, meaning_of_query};
use daybook_format::probe::planted;
use daybook_format::{Position, Space};
use daybook_query::Bound;
use daybook_value::{SqlError, SqlState};
use daybook_write::{Moved, Outcome, Plan};

use super::{Asked, fit_to_record};
use crate::errors::is_transient;
use crate::job::Job;
use crate::statement::Action;

/// A count of stored rows that has no record yet. It needs one if no version will stand behind it.
#[derive(Clone, Copy)]
pub struct Matched {
    pub rows: u64,
    table: Space,
    is_of_own_schema: bool,
}

/// Whether a write shows rows, or takes values from others than its target's.
pub fn is_read(plan: &Plan) -> bool {
    let bound = plan.bound();
    shows_rows(plan) || !bound.relations.is_empty() || !bound.virtual_tables.is_empty()
}

fn shows_rows(plan: &Plan) -> bool {
    plan.columns().len() > plan.stamps().len()
}

/// Empty unless it writes the rows of one table, which it may create.
pub fn meaning_of_write(plan: &Plan, path: Option<&SearchPath>) -> String {
    let target = plan.target().map(|target| target.table.id);
    if target.is_none() && !plan.creates_table_from_query() {
        return String::new();
    }
    let read = plan.bound().relations.iter().map(|used| used.id);
    meaning(read.chain(target), Marks::of(plan.bound()), path)
}

/// Whether an error of a running statement may be about a value, and not about its try or its role.
pub(super) fn may_be_of_value(error: &SqlError) -> bool {
    error.code != SqlState::INSUFFICIENT_PRIVILEGE
        && matches!(&error.code.as_str()[..2], "42" | "54" | "XX")
}

/// Whether an error with this code may show what a row holds.
pub fn may_quote_value(error: &SqlError) -> bool {
    may_quote_rows(error.code.as_str()) || may_be_of_value(error)
}

/// Whether a function or a system table may have refused a row's value, such as a position.
fn may_be_of_argument(error: &SqlError, bound: &Bound) -> bool {
    let is_about_argument = [SqlState::BEYOND_COMMIT, SqlState::BEFORE_HORIZON]
        .contains(&error.code)
        || !is_transient(error) && error.code != SqlState::INSUFFICIENT_PRIVILEGE;
    is_about_argument && !(bound.host_calls.is_empty() && bound.virtual_tables.is_empty())
}

/// One that skips all its rows has a count of none, and is recorded for that.
fn skips_some(done: &Outcome) -> bool {
    done.has_skipped && done.count != Some(0) && !planted("sql-skipped-rows-unrecorded")
}

impl Job {
    /// Call when a write has run, in a transaction that `is_of_own_schema` or not.
    pub fn witness_write(
        &self,
        (plan, done): (&Plan, Result<&Outcome, &SqlError>),
        (at, is_of_own_schema): (Position, bool),
    ) -> Option<Matched> {
        let Action::Planned(source) = self.call.action() else { return None };
        // A record at a past position does not account for the rows that its target has today.
        let is_of_past = source.names_past() && !shows_rows(plan);
        let is_recorded = is_read(plan) && !is_of_past;
        let record = |is_unexplained| {
            self.witness_late_as(Some(at), is_unexplained, &meaning_of_write(plan, None))
        };
        match done {
            // The transaction can go on to read those rows under other keys.
            Ok(done) if done.moved == Moved::Others => record(true),
            Ok(done) if (done.moved == Moved::Own || skips_some(done)) && !is_recorded => {
                record(is_of_own_schema);
            }
            Ok(_) if plan.counts_stored_rows() && is_of_past => record(is_of_own_schema),
            Ok(done) if plan.counts_stored_rows() && !is_recorded => {
                let table = plan.target()?.table.id;
                return done.count.map(|rows| Matched { rows, table, is_of_own_schema });
            }
            // Its refusal is enough, if that will say which tables it used.
            Err(error) if !is_recorded && may_quote_rows(error.code.as_str()) => {
                let is_of_rows = matches!(&error.code.as_str()[..2], "22" | "23");
                let is_unclear = is_of_own_schema || fit_to_record(&source.sql) != *source.sql;
                if is_unclear && (source.is_shared || is_of_rows && is_of_own_schema) {
                    record(is_of_own_schema);
                }
            }
            // Its code does not say that it got as far as the rows, which a function can quote.
            Err(error)
                if !is_recorded
                    && source.is_shared
                    && (may_be_of_value(error) || may_be_of_argument(error, plan.bound())) =>
            {
                record(is_of_own_schema);
            }
            _ => {}
        }
        None
    }

    /// A query's error may quote a row that its `WHERE` leaves out, under a code that a refusal's
    /// record would pass off as one of its text.
    pub fn witness_failed_read(&self, error: &SqlError, bound: &Bound, at: Position) {
        let code = error.code.as_str();
        let may_quote = code.starts_with("42") && may_be_of_value(error)
            || !bound.relations.is_empty() && may_be_of_argument(error, bound);
        if may_quote && !may_quote_rows(code) {
            // A policy or a receipt reads other tables than the query's own, and may quote them.
            let has_others = !(bound.guards.is_empty() && bound.host_calls.is_empty());
            let meaning = if has_others { String::new() } else { meaning_of_query(bound, None) };
            self.witness_late_as(Some(at), true, &meaning);
        }
    }

    pub fn witness_count(&self, matched: Matched, at: Option<Position>) {
        self.witness_late_as(
            at,
            matched.is_of_own_schema,
            &meaning(
                [matched.table].into_iter(),
                Marks { is_guarded: false, is_closed: true },
                None,
            ),
        );
    }

    /// Records a read by a statement that has already run, so that it cannot wait for room.
    pub fn witness_late(&self, at: Option<Position>, is_unexplained: bool) {
        self.witness_late_as(at, is_unexplained, "");
    }

    /// The same, with [`Asked::meaning`].
    pub(super) fn witness_late_as(
        &self,
        at: Option<Position>,
        is_unexplained: bool,
        meaning: &str,
    ) {
        let (caller, Action::Planned(source)) = (&*self.caller, self.call.action()) else { return };
        let mode = caller.local_read_log_mode();
        if mode != ReadLogMode::Off {
            // A change of the schema may be one of a role, and so hold a password.
            let sql =
                if source.is_shared { (&*source.sql).into() } else { fit_to_record(&source.sql) };
            let kind = if is_unexplained { Kind::UnexplainedRead } else { Kind::Read };
            let asked = Asked { sql: &sql, meaning, ..self.call.asking(source) };
            self.with_record(asked, (kind, at), |record| caller.add_record(record, mode));
        }
    }
}
