//! What has become of the role's own requests. `daybook import` goes by these answers.

use std::collections::{BTreeMap, BTreeSet};

use daybook_catalog::Privileges;
use daybook_format::{KeyRange, Op, Position};
use daybook_store::{Cursor, Reader};
use daybook_value::{Result, Type, Value};

use super::{SessionFunction, SessionHost};
use crate::request::{self, Repeat};

/// How many more rows are looked at, once one would do as proof.
const CHOICES: usize = 4096;

pub(super) const SUCCEEDED: SessionFunction = SessionFunction {
    schema: "daybook",
    name: "request_succeeded",
    parameters: &[Type::Text],
    result: Type::Bool,
    may_block: false,
    call: |host, args| {
        Ok(find(host, &args[0])?.map_or(Value::Null, |ended| ended.record.has_succeeded().into()))
    },
};

pub(super) const ROWS: SessionFunction = SessionFunction {
    schema: "daybook",
    name: "request_rows",
    parameters: &[Type::Text, Type::Text],
    result: Type::Text,
    may_block: true,
    call: rows,
};

pub(super) fn find(host: &SessionHost<'_>, id: &Value) -> Result<Option<Repeat>> {
    let Some(id) = id.as_str() else { return Ok(None) };
    let lifetime = host.job.shared().options.request_id_lifetime;
    let key = request::key(host.job.caller.role, id);
    host.view.depend_on(KeyRange::single(&key));
    request::find(host.view.snapshot(), &key, lifetime)
}

/// `kept` if a row that the request inserted has never been deleted, or else `empty` if the table
/// is, or else `refilled` if it has been since, or else `expired` if the horizon hides where some
/// row came from, or else `replaced` if one may have another key now, or else `unknown`. NULL if the
/// request or the table is missing.
fn rows(host: &SessionHost<'_>, args: &[Value]) -> Result<Value> {
    let catalog = host.job.shared().catalogs.definitions(host.view.snapshot())?;
    let table = host.table_called(&catalog, args[1].as_str().unwrap_or_default())?;
    let (Some(table), Some(Repeat { position: at, .. })) = (table, find(host, &args[0])?) else {
        return Ok(Value::Null);
    };
    host.today.check_columns(host.job.role(), table, Privileges::INSERT, &[])?;
    // Rows that `TRUNCATE` has left behind are in another space.
    let (range, now) = (table.space().range(), host.view.snapshot().position());
    let recent = host.view.snapshot().history_within(&range, at.previous(), now)?;
    // One row is proof enough, so that each part of a load can ask beside other writers.
    if let Some(key) = quiet_survivor(recent, at)? {
        host.view.depend_on(KeyRange::single(&key));
        return Ok(Value::text("kept"));
    }
    host.view.depend_on(range.clone());
    let whole = || host.view.snapshot().history(&range);
    Ok(Value::text(match () {
        () if !any_life(whole()?, |_, died| died.is_none())? => "empty",
        () if was_emptied(host, &range, at)? => "refilled",
        () if hides_origin(host, &range, at)? => "expired",
        () if may_have_moved(host, &range, at)? => "replaced",
        () => "unknown",
    }))
}

/// The key of a row that was inserted at `at` and is still there. Any write to it conflicts with the
/// asker, so it is the one that has gone longest unchanged, and the last of equals, since jobs tend
/// to work from the first key on.
pub(super) fn quiet_survivor(versions: Box<dyn Cursor>, at: Position) -> Result<Option<Vec<u8>>> {
    let (mut best, mut seen) = (None::<(Position, Vec<u8>)>, 0);
    visit_lives(versions, |key, Life { born, changed, died }| {
        if born == at && died.is_none() && best.as_ref().is_none_or(|it| changed <= it.0) {
            best = Some((changed, key.to_vec()));
        }
        seen += usize::from(best.is_some());
        seen > CHOICES
    })?;
    Ok(best.map(|(_, key)| key))
}

/// Whether a row of today may be one inserted at `at`. A new key is a delete and an insert at once.
fn may_have_moved(host: &SessionHost<'_>, range: &KeyRange, at: Position) -> Result<bool> {
    let snapshot = host.view.snapshot();
    let mut lives = BTreeSet::new();
    any_life(snapshot.history_within(range, at.previous(), snapshot.position())?, |born, died| {
        lives.insert((born, died));
        false
    })?;
    let mut moves = BTreeSet::from([at]);
    for (born, died) in lives {
        if moves.contains(&born) {
            let Some(died) = died else { return Ok(true) };
            moves.insert(died);
        }
    }
    Ok(false)
}

/// Whether a row of today was updated after `at`, and the versions before that have expired.
fn hides_origin(host: &SessionHost<'_>, range: &KeyRange, at: Position) -> Result<bool> {
    let snapshot = host.view.snapshot();
    if snapshot.horizon() <= at {
        return Ok(false);
    }
    let (mut versions, mut key, mut is_hidden) = (snapshot.history(range)?, Vec::new(), false);
    while let Some(version) = versions.next()? {
        daybook_value::interrupt::check()?;
        if version.key != key {
            if is_hidden {
                break;
            }
            version.key.clone_into(&mut key);
            is_hidden = version.op == Op::Update && version.position > at;
        }
        is_hidden &= version.op != Op::Delete;
    }
    Ok(is_hidden)
}

/// Whether the range had no rows at some retained position from `since` on.
fn was_emptied(host: &SessionHost<'_>, range: &KeyRange, since: Position) -> Result<bool> {
    let since = since.max(host.view.snapshot().horizon());
    let mut changes = BTreeMap::from([(since, 0_i64)]);
    let has_lasting_row = any_life(host.view.snapshot().history(range)?, |born, died| {
        *changes.entry(born.max(since)).or_default() += 1;
        died.inspect(|&died| *changes.entry(died.max(since)).or_default() -= 1);
        born <= since && died.is_none()
    })?;
    let mut rows = 0;
    let leaves_none = |change| {
        rows += change;
        rows == 0
    };
    Ok(!has_lasting_row && changes.into_values().any(leaves_none))
}

/// `test` gets the positions of a row's first version and its delete.
fn any_life(
    versions: Box<dyn Cursor>,
    mut test: impl FnMut(Position, Option<Position>) -> bool,
) -> Result<bool> {
    visit_lives(versions, |_, life| test(life.born, life.died))
}

/// The positions of a row's first version, its last, and its delete.
#[derive(Clone, Copy)]
struct Life {
    born: Position,
    changed: Position,
    died: Option<Position>,
}

/// Shows each row to `is_enough`, with its key, until that says so.
fn visit_lives(
    mut versions: Box<dyn Cursor>,
    mut is_enough: impl FnMut(&[u8], Life) -> bool,
) -> Result<bool> {
    let (mut key, mut life) = (Vec::new(), None::<Life>);
    while let Some(version) = versions.next()? {
        daybook_value::interrupt::check()?;
        if version.key != key {
            if life.take().is_some_and(|it| is_enough(&key, it)) {
                return Ok(true);
            }
            version.key.clone_into(&mut key);
        }
        let at = version.position;
        if version.op != Op::Delete {
            life = Some(Life { born: life.map_or(at, |it| it.born), changed: at, died: None });
        } else if life.take().is_some_and(|it| is_enough(&key, Life { died: Some(at), ..it })) {
            return Ok(true);
        }
    }
    Ok(life.is_some_and(|it| is_enough(&key, it)))
}
