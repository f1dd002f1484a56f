//! What has become of the role's own requests. `daybook import` goes by these answers.

use std::collections::{BTreeMap, BTreeSet};

use daybook_catalog::Privileges;
use daybook_format::{KeyRange, Op, Position};
use daybook_store::{Cursor, Reader};
use daybook_value::{Result, Type, Value};

use super::{SessionFunction, SessionHost};
use crate::request::{self, Repeat};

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
    let table = args[1].as_str().and_then(|name| catalog.table(name));
    let (Some(table), Some(Repeat { position: at, .. })) = (table, find(host, &args[0])?) else {
        return Ok(Value::Null);
    };
    host.today.check(host.job.caller.role, table.id, &table.name, Privileges::INSERT)?;
    // Rows that `TRUNCATE` has left behind are in another space.
    let (range, now) = (table.space().range(), host.view.snapshot().position());
    let recent = host.view.snapshot().history_within(&range, at.previous(), now)?;
    // One row is proof enough, so that each part of a load can ask beside other writers.
    if let Some(key) = find_life(recent, |born, died| born == at && died.is_none())? {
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

fn any_life(
    versions: Box<dyn Cursor>,
    test: impl FnMut(Position, Option<Position>) -> bool,
) -> Result<bool> {
    Ok(find_life(versions, test)?.is_some())
}

/// The key of a row that passes `test`, which gets the positions of its first version and its delete.
fn find_life(
    mut versions: Box<dyn Cursor>,
    mut test: impl FnMut(Position, Option<Position>) -> bool,
) -> Result<Option<Vec<u8>>> {
    let (mut key, mut born) = (Vec::new(), None);
    while let Some(version) = versions.next()? {
        daybook_value::interrupt::check()?;
        if version.key != key {
            if born.take().is_some_and(|born| test(born, None)) {
                return Ok(Some(key));
            }
            version.key.clone_into(&mut key);
        }
        if version.op != Op::Delete {
            born.get_or_insert(version.position);
        } else if born.take().is_some_and(|born| test(born, Some(version.position))) {
            return Ok(Some(key));
        }
    }
    Ok(born.is_some_and(|born| test(born, None)).then_some(key))
}
