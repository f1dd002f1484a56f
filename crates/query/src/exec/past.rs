//! What a table's changes of schema mean for `history()` and `diff()`.
//!
//! Both give rows in the columns of the position read. They must still agree with what `AS OF`
//! shows in the columns of its own day.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use daybook_catalog::{Column, Lineage, SearchPath, Table, bearers, namesakes};
use daybook_format::probe::planted;
use daybook_format::{KeyRange, Position, Space};
use daybook_store::{Cursor, Reader, Snapshot, StoreError, VersionRef};
use daybook_value::{Result, SqlError, SqlState, Type, Value};

use super::added::Added;
use super::by_key::IndexAge;
use super::eras::{Era, SplicedDiff, moved};
use crate::tree::{Scan, Versions};
use crate::{Env, Expr, Slots};

/// Threads read it for every row, so it takes no lock.
#[derive(Default)]
pub(crate) struct PastCache(OnceLock<Box<boxcar::Vec<Past>>>);

pub(crate) struct Past {
    /// As the statement sees it: a view may know it by other names.
    table: Arc<Table>,
    pub lineage: Lineage,
    /// The columns that were added with a default. Any other reads as NULL in an earlier row by itself.
    defaulted: Vec<Added>,
    pub(super) index_age: IndexAge,
    /// For the statement's name of it, and for its own.
    namesakes: [OnceLock<Result<Vec<Range<Position>>>>; 2],
    /// For each schema that has been asked about.
    bearers: boxcar::Vec<Bearers>,
}

/// All that have had a table's name in one schema.
struct Bearers {
    schema: String,
    spans: Vec<(Space, Range<Position>)>,
}

/// What is read through this is no part of a transaction's reads.
pub(super) fn committed(env: &Env) -> Result<Snapshot> {
    Ok(env.reader.snapshot_at(env.reader.position())?)
}

impl Past {
    pub fn of<'e>(table: &Arc<Table>, env: &'e Env) -> Result<&'e Self> {
        let all = env.pasts.0.get_or_init(Box::default);
        if let Some((_, past)) = all.iter().find(|(_, past)| Arc::ptr_eq(&past.table, table)) {
            return Ok(past);
        }
        let lineage = Lineage::read(&committed(env)?, table.id)?;
        let added = |column: &Column| lineage.first(|then| has(then, column));
        let columns = table.columns.iter().enumerate();
        let defaulted = columns.filter(|(_, column)| column.missing.is_some());
        let defaulted = defaulted.map(|(place, column)| Added::new(place, added(column))).collect();
        let (table, (index_age, namesakes, bearers)) = (Arc::clone(table), Default::default());
        Ok(&all[all.push(Self { table, lineage, defaulted, index_age, namesakes, bearers })])
    }

    /// Those that have begun by `through`, each with a definition that has committed: the reading
    /// transaction's own indexes lead to no committed version. A table with none has no past to miss.
    pub(super) fn eras(&self, through: Position) -> Vec<Era> {
        match self.lineage.definitions().is_empty() || planted("sql-new-index-hides-history") {
            true => vec![Era { table: Arc::clone(&self.table), ended: None }],
            false => Era::all(&self.lineage, through),
        }
    }

    /// Empties the slots of the columns that did not exist when the row was as `version` shows it.
    pub(super) fn hide_later_columns(
        scan: &Scan,
        version: &VersionRef,
        values: &mut [Value],
        env: &Env,
    ) -> Result<()> {
        let (past, start) = (Self::of(&scan.table, env)?, scan.start(env)?);
        for added in &past.defaulted {
            let is_later = match &scan.versions {
                Versions::Live => false,
                Versions::Diff(ends) => position(&ends[1], values, env)? < added.by,
                Versions::History(_) if start >= version.position => start < added.by,
                Versions::History(_) => {
                    added.is_after(version, (&past.table, &past.lineage), env)?
                }
            };
            if is_later {
                values[scan.slots.column(added.place).0] = Value::Null;
            }
        }
        Ok(())
    }

    /// Refuses a bare name by which `AS OF` would find another schema's table at `end`.
    fn check_path(&self, own: &SearchPath, end: Position, env: &Env) -> Result<()> {
        // A schema may have left the path since, by a rename or a drop.
        let then = env.context.host.path_at(&committed(env)?.snapshot_at(end)?)?;
        let table = &self.table;
        for schema in then.as_ref().unwrap_or(own).iter() {
            match self.bearer(schema, end, env)? {
                None => {}
                Some(id) if id == table.id || schema == table.schema => break,
                Some(_) => return Err(table.qualified_name().rivalled_in(schema)),
            }
        }
        Ok(())
    }

    /// What had its name in a schema.
    fn bearer(&self, schema: &str, at: Position, env: &Env) -> Result<Option<Space>> {
        let place = match self.bearers.iter().find(|(_, known)| known.schema == schema) {
            Some((place, _)) => place,
            None => {
                let spans = bearers(&committed(env)?, Some(schema), &self.table.name)?;
                self.bearers.push(Bearers { schema: schema.to_owned(), spans })
            }
        };
        Ok(self.bearers[place].spans.iter().find(|(_, span)| span.contains(&at)).map(|it| it.0))
    }

    /// Refuses a diff whose rows, in the columns read, could not tell the two states apart.
    fn check_diff(
        &self,
        (scan, read): (&Scan, &Slots),
        from: Position,
        to: Position,
        env: &Env,
    ) -> Result<()> {
        let name = &self.table.name;
        let refuse = |reason: String, change: Position| {
            let message = format!("diff('{name}', {from}, {to}) has no true answer here: {reason}");
            let hint = if change > to {
                format!("Add AS OF POSITION {to} after the call.")
            } else {
                let before = change.previous();
                format!(
                    "Take one diff up to {before}, AS OF POSITION {before}, and another from {change}."
                )
            };
            Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(hint))
        };
        let first_after = |end: Position, test: &dyn Fn(&Table) -> bool| {
            let later = self.lineage.definitions().iter().filter(|(since, _)| *since > end);
            { later }.find(|(_, table)| test(table)).map_or(Position::UNCOMMITTED, |found| found.0)
        };
        let misnamed = |end: Position,
                        named: &Table,
                        cache: &OnceLock<Result<Vec<Range<Position>>>>| {
            let then = self.lineage.at(end);
            if then.is_none_or(|then| then.name != named.name || then.schema != named.schema) {
                let spans = cache.get_or_init(|| namesakes(&committed(env)?, named));
                let spans = spans.as_ref().map_err(Clone::clone)?;
                if let Some(span) = spans.iter().find(|span| span.contains(&end)) {
                    let reason = format!("at position {end}, that was another table's name");
                    return refuse(reason, span.end);
                }
            }
            for column in then.iter().flat_map(|then| &then.columns) {
                let is_other = |table: &Table| {
                    table.place(&column.name).is_some_and(|p| table.columns[p].cell != column.cell)
                };
                let is_read = |place| read.contains(&scan.slots.column(place));
                let matters = || {
                    first_after(end, &is_other) <= to
                        || self.table.place(&column.name).is_none_or(is_read)
                };
                if is_other(named) && matters() {
                    let reason =
                        format!("column \"{}\" is not the one of position {end}", column.name);
                    return refuse(reason, first_after(end, &is_other));
                }
            }
            Ok(())
        };
        // A view follows renames, so its names of the table are as good as today's.
        for end in [to, from] {
            scan.found_on.iter().try_for_each(|path| self.check_path(path, end, env))?;
            misnamed(end, &self.table, &self.namesakes[0])
                .or_else(|_| misnamed(end, &scan.undisguised, &self.namesakes[1]))?;
        }
        let (Some(old), Some(new)) = (self.lineage.at(from), self.lineage.at(to)) else {
            return Ok(());
        };
        if let Some(gone) = old.columns.iter().find(|column| !has(new, column)) {
            let change = first_after(from, &|table| !has(table, gone));
            return refuse(format!("column \"{}\" was dropped at {change}", gone.name), change);
        }
        if let Some(added) = new.columns.iter().find(|c| c.missing.is_some() && !has(old, c)) {
            let change = first_after(from, &|table| has(table, added));
            let reason = format!("every row got a value for column \"{}\" at {change}", added.name);
            return refuse(reason, change);
        }
        // 0.1 becomes 0.10000000149011612. Every other change of type keeps the values.
        for column in old.columns.iter().filter(|column| column.ty == Type::Float4) {
            let is_rewritten = |table: &Table| {
                let later = table.place_of_cell(column.cell).map(|place| table.columns[place].ty);
                later == Some(Type::Float8)
            };
            let change = first_after(from, &is_rewritten);
            if change <= to {
                let reason = format!("column \"{}\" got another type at {change}", column.name);
                return refuse(reason, change);
            }
        }
        Ok(())
    }
}

fn has(table: &Table, column: &Column) -> bool {
    table.place_of_cell(column.cell).is_some()
}

/// The two states that a diff compares.
pub(super) struct Ends {
    pub from: Position,
    pub to: Position,
    /// The table at `to`. A column that has been dropped since still tells rows apart.
    pub table: Arc<Table>,
    /// 0.4.0 named a row's last write, even one that changed nothing.
    pub passes_idle_writes: bool,
}

impl Ends {
    /// `read` has the slots of the columns that the query uses.
    pub fn of(
        (scan, read): (&Scan, &Slots),
        ends: &[Expr; 2],
        row: &[Value],
        env: &Env,
    ) -> Result<Self> {
        let (from, to) = (position(&ends[0], row, env)?, position(&ends[1], row, env)?);
        env.reader.snapshot_at(from)?;
        env.reader.snapshot_at(to)?;
        if from > to {
            return Err(StoreError::Backward { from, to }.into());
        }
        let past = Past::of(&scan.table, env)?;
        scan.check_span(from, env)?;
        past.check_diff((scan, read), from, to, env)?;
        let table = Arc::clone(past.lineage.at(to).unwrap_or(&scan.table));
        Ok(Self { from, to, table, passes_idle_writes: env.edition()?.is_corrected() })
    }

    /// The changes in a range of the scan's table.
    pub fn changes(self, scan: &Scan, range: &KeyRange, env: &Env) -> Result<Box<dyn Cursor>> {
        let lineage = &Past::of(&scan.table, env)?.lineage;
        let created = lineage.definitions().first().filter(|(since, _)| *since <= self.to);
        let first = lineage.at(self.from).or(created.map(|(_, table)| table));
        if first.is_some_and(|first| first.space() != self.table.space()) {
            let (eras, last) = (Era::all(lineage, self.to), env.reader.snapshot_at(self.to)?);
            return Ok(Box::new(SplicedDiff::new(&eras, range, &last, self)?));
        }
        let Self { from, to, table, passes_idle_writes } = self;
        let mut diff = env.reader.diff_of_rows(&moved(range, table.space()), from, to)?;
        diff.compare_rows_by(Box::new(move |key, old, new| table.is_same_row(key, old, new)));
        if passes_idle_writes {
            diff.pass_over_idle_writes();
        }
        Ok(diff)
    }
}

fn position(expr: &Expr, row: &[Value], env: &Env) -> Result<Position> {
    match expr.eval(row, env)? {
        Value::Int(number @ 0..) => Ok(Position::new(number as u64)),
        Value::Null => {
            Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, "a position of diff() is NULL"))
        }
        _ => Err(SqlError::invalid_parameter("a position is a whole number, from 0")),
    }
}
