//! `daybook.log` and `daybook.applied`. Entries live on the log replicas, and are fetched.

use std::ops::RangeInclusive;

use daybook_catalog::{Privileges, spaces};
use daybook_format::protocol::{Answer, Query, Stretch};
use daybook_format::{Actor, Entry, Position, Tip};
use daybook_query::Bounds;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Type, Value};
use futures_util::future::try_join_all;

use crate::{Emit, System, SystemTable};

pub(crate) const LOG: SystemTable = SystemTable {
    name: "log",
    parameters: None,
    columns: &[
        ("position", Type::Int8),
        ("time", Type::TIMESTAMPTZ),
        ("actor", Type::Text),
        ("request_id", Type::Text),
        ("bytes", Type::Bytea),
        ("hash", Type::Bytea),
    ],
    rows: log,
};

pub(crate) const APPLIED: SystemTable = SystemTable {
    name: "applied",
    parameters: None,
    columns: &[("position", Type::Int8), ("hash", Type::Bytea)],
    rows: applied,
};

/// For a table that shows what the entries hold.
pub(crate) fn check_privilege(system: &System<'_>, table: &str) -> Result<()> {
    system.today.check(system.role, spaces::LOG, "daybook.log", Privileges::SELECT)?;
    system.today.check_never_guarded(system.role, table)?;
    (system.rely_on)(crate::Shown::Log);
    Ok(())
}

fn destroyed(entry: Position) -> SqlError {
    SqlError::new(SqlState::BEFORE_HORIZON, format!("entry {entry} has been destroyed"))
}

fn log(system: &System<'_>, _: &[Value], bounds: &Bounds, emit: &mut Emit<'_>) -> Result<()> {
    check_privilege(system, "daybook.log")?;
    // A replica may still have such an entry, but the answer must not depend on which is asked.
    let (wanted, cut) = (bounds.of(0), system.snapshot.view().destroyed_to()?);
    let first = Position::new(*wanted.start().max(&0) as u64).max(Position::ORIGIN.plus(2));
    if first <= cut && first.get() as i64 <= *wanted.end() {
        return Err(destroyed(first).with_hint(format!("Add WHERE position > {cut}.")));
    }
    system.for_each_entry(Position::ORIGIN, bounds.of(0), |entry, bytes, tip| {
        let label = entry.body.label;
        emit(&[
            position_value(tip.position),
            entry.header.time.into(),
            role_in(label.actor),
            text_or_null(label.request_id),
            Value::bytes(bytes),
            Value::bytes(&tip.hash.0),
        ])
    })
}

/// The position read, with its hash.
fn applied(system: &System<'_>, _: &[Value], _: &Bounds, emit: &mut Emit<'_>) -> Result<()> {
    let tip = system.tip_at(system.snapshot.position())?;
    emit(&[position_value(tip.position), Value::bytes(&tip.hash.0)]).map(drop)
}

pub(crate) fn position_value(position: Position) -> Value {
    Value::Int(position.get() as i64)
}

pub(crate) fn role_in(actor: &str) -> Value {
    text_or_null(Actor::decode(actor).role)
}

pub(crate) fn text_or_null(text: &str) -> Value {
    (!text.is_empty()).then_some(text).into()
}

impl System<'_> {
    /// The chain hash of a position that has been applied.
    pub(crate) fn tip_at(&self, position: Position) -> Result<Tip> {
        match self.snapshot.view().tip() {
            tip if tip.position == position => Ok(tip),
            _ => Ok(self.fetch(position, position)?.after),
        }
    }

    /// Visits the entries after `after` that are within `bounds`, up to the position read, until
    /// `visit` returns false.
    pub(crate) fn for_each_entry(
        &self,
        after: Position,
        bounds: RangeInclusive<i64>,
        mut visit: impl FnMut(&Entry<'_>, &[u8], Tip) -> Result<bool>,
    ) -> Result<()> {
        let clamped = |bound: i64| Position::new(bound.max(0) as u64);
        let mut after = after.max(clamped(*bounds.start()).previous());
        let last = self.snapshot.position().min(clamped(*bounds.end()));
        let mut reached = None;
        while after < last {
            (self.check)()?;
            let stretch = self.fetch(after, last)?;
            if reached.replace(stretch.after).is_some_and(|tip| tip != stretch.before) {
                return Err(mismatch(after));
            }
            let mut tip = stretch.before;
            for bytes in stretch.entries.entries() {
                let bytes = bytes?;
                tip = tip.extend(bytes);
                if !visit(&Entry::decode(bytes)?, bytes, tip)? {
                    return Ok(());
                }
            }
            after = tip.position;
        }
        Ok(())
    }

    /// Some of the entries after `after`, up to `last`, checked against their hashes, and against
    /// this projection's own if they come that far.
    pub fn fetch(&self, after: Position, last: Position) -> Result<Stretch> {
        Ok(self.fetch_all(&[(after, last)])?.remove(0))
    }

    /// The same for several spans, which are asked for together.
    pub(crate) fn fetch_all(&self, spans: &[(Position, Position)]) -> Result<Vec<Stretch>> {
        let answers = self.waits.ask(|left| {
            let ask =
                |&(after, last)| self.projection.ask_log(Query::Entries { after, last }, left);
            try_join_all(spans.iter().map(ask))
        })?;
        spans.iter().zip(answers).map(|(&span, answer)| self.checked(span, answer)).collect()
    }

    fn checked(&self, (after, last): (Position, Position), answer: Answer) -> Result<Stretch> {
        let own = self.snapshot.view().tip();
        match answer {
            Answer::Entries(stretch)
                if stretch.before.position == after
                    && stretch.after.position <= last
                    && stretch.entries.is_empty() == (after == last)
                    && stretch.entries.chain(stretch.before) == Ok(stretch.after)
                    && (stretch.after.position != own.position || stretch.after == own) =>
            {
                Ok(stretch)
            }
            Answer::Leaves(_) => Err(destroyed(after.next())),
            _ => Err(mismatch(after)),
        }
    }
}

fn mismatch(after: Position) -> SqlError {
    let message =
        format!("a log replica's entries after position {after} do not match their hashes");
    SqlError::new(SqlState::DATA_CORRUPTED, message)
}
