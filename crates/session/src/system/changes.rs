//! The change feed: `daybook.changes(after)` and `daybook.changes(after, table)`.
//!
//! The log gives the changes in order, and the store gives the rows that they replaced. Each row
//! is read with the schema of its own day.

use daybook_catalog::{Catalog, Privileges, Table};
use daybook_format::{Entry, Op, Position, Space, Write};
use daybook_projection::ReadError;
use daybook_query::Bounds;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Function, Json, Result, SqlError, SqlState, Type, Value};
use daybook_write::read_error;

use super::log::{position_value, text_or_null};
use super::{Emit, System, SystemTable};

pub(super) const OF_ALL: SystemTable = SystemTable {
    schema: "daybook",
    name: "changes",
    parameters: Some(&[Type::Int8]),
    columns: &[
        ("position", Type::Int8),
        ("time", Type::TIMESTAMPTZ),
        ("actor", Type::Text),
        ("reason", Type::Text),
        ("table_name", Type::Text),
        ("op", Type::Text),
        ("old", Type::Jsonb),
        ("new", Type::Jsonb),
    ],
    rows: changes,
};

pub(super) const OF_ONE: SystemTable =
    SystemTable { parameters: Some(&[Type::Int8, Type::Text]), ..OF_ALL };

fn changes(
    system: &System<'_>,
    args: &[Value],
    bounds: &Bounds,
    emit: &mut Emit<'_>,
) -> Result<()> {
    let after = start(system.snapshot, &args[0])?;
    let only = args.get(1).map(|name| named_table(system, name)).transpose()?;
    let role = system.job.caller.role;
    let is_shown = |space: Space| {
        space >= daybook_catalog::spaces::FIRST_USER
            && only.is_none_or(|only| only == space)
            && system.today.allows(role, space, Privileges::SELECT)
    };
    system.for_each_entry(after, bounds.of(0), |entry, _, _| {
        for write in entry.body.writes() {
            if Space::of(write.key).is_some_and(is_shown)
                && let Some(row) = change(system, entry, write)?
                && !emit(&row)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    })
}

/// A feed that cannot be complete is refused, never shortened.
fn start(snapshot: &Snapshot, after: &Value) -> Result<Position> {
    let requested = after.as_int().and_then(|after| u64::try_from(after).ok()).map(Position::new);
    let requested =
        requested.ok_or_else(|| SqlError::invalid_parameter("changes needs a position"))?;
    let (horizon, commit) = (snapshot.horizon(), snapshot.position());
    match requested {
        _ if requested < horizon => {
            Err(read_error(ReadError::BeforeHorizon { requested, horizon }))
        }
        _ if requested > commit => Err(read_error(ReadError::BeyondCommit { requested, commit })),
        _ => Ok(requested),
    }
}

fn named_table(system: &System<'_>, name: &Value) -> Result<Space> {
    let name = name.as_str().unwrap_or_default();
    let catalog = system.job.shared().catalogs.of(system.snapshot)?;
    let table = catalog.table(name).ok_or_else(|| {
        SqlError::new(SqlState::UNDEFINED_TABLE, format!("table \"{name}\" does not exist"))
    })?;
    system.today.check(system.job.caller.role, table.id, name, Privileges::SELECT)?;
    Ok(table.id)
}

/// `None` for a write that is not to a table's rows.
fn change(system: &System<'_>, entry: &Entry<'_>, write: Write<'_>) -> Result<Option<[Value; 8]>> {
    let (position, view) = (entry.header.position, system.snapshot.view());
    let (before, catalogs) = (view.at(position.previous())?, &system.job.shared().catalogs);
    let (old_catalog, new_catalog) = (catalogs.of(&before)?, catalogs.of(&view.at(position)?)?);
    let table_in = |catalog: &Catalog| catalog.table_by_id(Space::of(write.key)?).cloned();
    let (old_table, new_table) = (table_in(&old_catalog), table_in(&new_catalog));
    let Some(table) = new_table.as_ref().or(old_table.as_ref()) else { return Ok(None) };
    // The entry's own copy of a deleted row is in the schema that its transaction had by then.
    let old = match old_table.as_ref().filter(|_| write.op != Op::Insert) {
        Some(table) => before.get(write.key)?.map(|old| (table, old.value)),
        None => None,
    };
    let old =
        old.map(|(table, value)| row_document(system, table, write.key, &value)).transpose()?;
    let (op, new) = match (write.op, &new_table) {
        (Op::Delete, _) => ("delete", None),
        // The same entry dropped the table, so no position has this row.
        (_, None) => return Ok(None),
        (op, Some(table)) => {
            let new = row_document(system, table, write.key, write.value)?;
            (if op == Op::Insert { "insert" } else { "update" }, Some(new))
        }
    };
    Ok(Some([
        position_value(position),
        entry.header.time.into(),
        text_or_null(entry.body.label.actor),
        text_or_null(entry.body.label.reason),
        Value::text(&table.name),
        op.into(),
        old.into(),
        new.into(),
    ]))
}

fn row_document(system: &System<'_>, table: &Table, key: &[u8], value: &[u8]) -> Result<Json> {
    let (mut values, context) = (Vec::new(), system.job.context());
    table.decode(key, value, None, &mut values)?;
    let members = table.columns.iter().zip(values).map(|(column, value)| {
        let json = match Function::resolve("to_jsonb", &[column.ty])?.apply(&[value], &context)? {
            Value::Jsonb(json) => std::sync::Arc::unwrap_or_clone(json),
            _ => Json::Null,
        };
        Ok((column.name.as_str().into(), json))
    });
    Ok(Json::object(members.collect::<Result<_>>()?))
}
