//! Which uses of `history()` the horizon allows.
//!
//! An answer must not change when the horizon moves. So a use names its start, and is refused once
//! that has expired. A use with no start is refused once the horizon has cut its table's history,
//! unless its own `WHERE` keeps it after the horizon, or the whole statement is a plain listing.
//! The statement and the horizon decide that before any row is read, so it tells nothing of rows.

use daybook_catalog::{PUBLIC, QualifiedName, existed_before, spaces};
use daybook_format::{Position, Space, Timestamp, key};
use daybook_store::Reader;
use daybook_value::{Context, Result, SqlError, SqlState, Value, quote_identifier};

use crate::{Comparison, Env, Expr, TableSlots};

/// How far a start may be after `now()`, which lags a client's clock by up to a second.
const CLOCK_SLACK_MICROS: i64 = 5_000_000;

/// Every use in one statement, those in its views too.
#[derive(Clone, Debug, Default)]
pub struct HistoryUses {
    pub(crate) uses: Vec<Use>,
    /// Whether the statement only lists its one use, which has no start.
    pub(crate) is_listing: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Use {
    pub table: Space,
    pub name: QualifiedName,
    /// The stored view whose text has it.
    pub view: Option<String>,
    pub slots: TableSlots,
    pub start: Option<Expr>,
    pub floors: Vec<Floor>,
    /// How many of the queries around it have been bound. Only the nearest has its own `WHERE`.
    pub depth: usize,
}

/// A condition `stamp op value` that is false for every earlier entry, once it is for one.
#[derive(Clone, Debug)]
pub(crate) struct Floor {
    /// The position or the time, perhaps cast.
    pub stamp: Expr,
    pub op: Comparison,
    /// It reads no row.
    pub value: Expr,
}

/// The last entry whose history has expired, or will have.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub position: Position,
    pub time: Timestamp,
}

impl HistoryUses {
    pub fn is_empty(&self) -> bool {
        self.uses.is_empty()
    }

    /// Gives `YD002` if the answer could depend on an expired version. `may_list` is false for a
    /// write, and for a query of a past position, whose answer must never change.
    pub fn check(&self, env: &Env, may_list: bool) -> Result<()> {
        for it in &self.uses {
            match &it.start {
                Some(start) => _ = start_position(start, env).map_err(|error| it.blamed(error))?,
                None if self.is_listing && may_list => {}
                None if it.is_cut(env.reader)? && env.edition()?.refuses() => {
                    let position = env.reader.horizon();
                    let cut = Cut { position, time: env.reader.stamp(position)?.time };
                    if !it.is_after(cut, env)? {
                        return Err(it.blamed(expired(position)));
                    }
                }
                None => {}
            }
        }
        Ok(())
    }

    /// What to tell the reader of a listing that the horizon has cut.
    pub fn notice(&self, reader: &dyn Reader) -> Result<Option<String>> {
        let Some(only) = self.uses.first().filter(|_| self.is_listing) else { return Ok(None) };
        Ok(only.is_cut(reader)?.then(|| {
            let (name, horizon) = (&only.name, reader.horizon());
            format!(
                "the history of \"{name}\" starts at the retention horizon, position {horizon}: \
                 earlier versions have expired"
            )
        }))
    }

    /// Describes a use that has no start and reaches back to `cut`, in a table that `is_older`.
    pub fn first_without_start(
        &self,
        cut: Cut,
        is_older: impl Fn(Space) -> Result<bool>,
        env: &Env,
    ) -> Result<Option<String>> {
        for it in self.uses.iter().filter(|it| it.start.is_none()) {
            if is_older(it.table)? && !it.is_after(cut, env).unwrap_or(false) {
                return Ok(Some(it.written("")));
            }
        }
        Ok(None)
    }
}

impl Use {
    fn is_cut(&self, reader: &dyn Reader) -> Result<bool> {
        is_cut(self.table, reader)
    }

    /// Whether its `WHERE` leaves out every version up to `cut`.
    fn is_after(&self, cut: Cut, env: &Env) -> Result<bool> {
        let mut row = vec![Value::Null; self.slots.first + self.slots.width()];
        row[self.slots.position().0] = position_value(cut.position);
        row[self.slots.time().0] = cut.time.into();
        for Floor { stamp, op, value } in &self.floors {
            let (last, value) = (stamp.eval(&row, env)?, value.eval(&[], env)?);
            if value.is_null() || value > last || value == last && *op == Comparison::Gt {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Adds the way on to a refusal for the horizon.
    fn blamed(&self, error: SqlError) -> SqlError {
        if error.code != SqlState::BEFORE_HORIZON {
            return error;
        }
        let why = if self.start.is_some() { "starts too early" } else { "has no start" };
        error.with_detail(format!("{} {why}.", self.written(""))).with_hint(format!(
            "Write {} for all that is retained, or give a later position or time as the start. \
             Rows from before it have _op = 'initial'.",
            self.written(", daybook.horizon()")
        ))
    }

    /// The call, with `start` after the table's name, and where it stands.
    fn written(&self, start: &str) -> String {
        let name = if self.name.schema == PUBLIC {
            quote_identifier(&self.name.name)
        } else {
            self.name.quoted()
        };
        let name = name.replace('\'', "''");
        let schema = if self.table < spaces::FIRST_USER { "daybook." } else { "" };
        let place = self.view.as_ref().map_or(String::new(), |it| format!(" in view \"{it}\""));
        format!("history('{schema}{name}'{start}){place}")
    }
}

fn expired(horizon: Position) -> SqlError {
    let message = format!(
        "the answer may depend on versions up to position {horizon}, the retention horizon, \
         which have expired"
    );
    SqlError::new(SqlState::BEFORE_HORIZON, message)
}

/// Whether the table is older than the horizon.
pub(crate) fn is_cut(table: Space, reader: &dyn Reader) -> Result<bool> {
    let horizon = reader.horizon();
    if horizon == Position::ORIGIN {
        return Ok(false);
    }
    existed_before(&reader.snapshot_at(reader.position())?.snapshot_at(horizon)?, table)
}

/// `daybook.horizon()`.
pub(crate) fn horizon(env: &Env) -> Result<Value> {
    // A transaction that has asked conflicts with a move.
    env.reader.get(key::HORIZON)?;
    Ok(position_value(env.reader.horizon()))
}

fn position_value(position: Position) -> Value {
    Value::Int(i64::try_from(position.get()).unwrap_or(i64::MAX))
}

/// The position that a start names, from the horizon up to the position read. Errors do not quote
/// it, since a view may have worked it out from rows that it hides.
pub(crate) fn start_position(start: &Expr, env: &Env) -> Result<Position> {
    let (reader, Context { now, .. }) = (env.reader, env.context.settings);
    let too_late = || {
        let read = reader.position();
        let message = format!("the start of history() is after position {read}, which is read");
        SqlError::new(SqlState::BEYOND_COMMIT, message)
    };
    let position = match start.eval(&[], env)? {
        Value::Int(number @ 0..) => Position::new(number.unsigned_abs()),
        Value::TimestampTz(time) if time.0 > now.0.saturating_add(CLOCK_SLACK_MICROS) => {
            return Err(too_late());
        }
        Value::TimestampTz(time) => {
            let found = reader.snapshot_at(reader.position())?.view().position_at(time.into())?;
            // The store may have later entries than the position read. They must not decide the answer.
            found.min(reader.position())
        }
        Value::Null => {
            let message = "the start of history() is NULL";
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        _ => return Err(SqlError::invalid_parameter("a position is a whole number, from 0")),
    };
    if position < reader.horizon() {
        return Err(expired(reader.horizon()));
    }
    if position > reader.position() { Err(too_late()) } else { Ok(position) }
}
