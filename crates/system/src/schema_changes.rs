//! `daybook.schema_changes(table)`: what has been done to a table's name and columns.

use daybook_catalog::{Column, Definitions, Privileges, Table};
use daybook_query::Bounds;
use daybook_store::Reader;
use daybook_value::{Result, Type, Value, cell, text};

use crate::changes::table_called;
use crate::log::{position_value, role_in, text_or_null};
use crate::{Emit, System, SystemTable};

pub(crate) const SCHEMA_CHANGES: SystemTable = SystemTable {
    name: "schema_changes",
    parameters: Some(&[Type::Text]),
    columns: &[
        ("position", Type::Int8),
        ("time", Type::TIMESTAMPTZ),
        ("actor", Type::Text),
        ("reason", Type::Text),
        ("op", Type::Text),
        ("column_name", Type::Text),
        ("old", Type::Text),
        ("new", Type::Text),
    ],
    rows: schema_changes,
};

/// The last four columns.
type Event = [Value; 4];

fn schema_changes(
    system: &System<'_>,
    args: &[Value],
    _: &Bounds,
    emit: &mut Emit<'_>,
) -> Result<()> {
    let table = table_called(system, &args[0])?;
    system.today.check(system.role, table.id, &table.name, Privileges::SELECT)?;
    (system.rely_on)(crate::Shown::SchemaOf(table.id));
    let (mut definitions, mut earlier) = (Definitions::of(system.snapshot, table.id)?, None);
    while let Some((position, table)) = definitions.read_next()? {
        let events = match earlier.replace(table.clone()) {
            _ if position <= system.snapshot.horizon() => continue,
            Some(earlier) => differences(system, &earlier, &table)?,
            None => vec![event("create table", None, None, Some(&table.name))],
        };
        let stamp = system.snapshot.stamp(position)?;
        let (actor, reason) = (role_in(&stamp.actor), text_or_null(&stamp.reason));
        let entry = [position_value(position), stamp.time.into(), actor, reason];
        for event in events {
            if !emit(&[entry.clone(), event].concat())? {
                return Ok(());
            }
        }
    }
    Ok(())
}

fn event(op: &str, column: Option<&Column>, old: Option<&str>, new: Option<&str>) -> Event {
    [op.into(), column.map(|column| column.name.as_str()).into(), old.into(), new.into()]
}

fn differences(system: &System<'_>, old: &Table, new: &Table) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    if old.schema != new.schema {
        events.push(event("set schema", None, Some(&old.schema), Some(&new.schema)));
    }
    if old.name != new.name {
        events.push(event("rename table", None, Some(&old.name), Some(&new.name)));
    }
    for was in &old.columns {
        let Some(is) = new.place_of_cell(was.cell).map(|place| &new.columns[place]) else {
            events.push(event("drop column", Some(was), Some(&was.ty.to_string()), None));
            continue;
        };
        if was.name != is.name {
            events.push(event("rename column", Some(is), Some(&was.name), Some(&is.name)));
        }
        if was.ty != is.ty {
            let [from, to] = [was.ty, is.ty].map(|ty| ty.to_string());
            events.push(event("change type", Some(is), Some(&from), Some(&to)));
        }
    }
    for added in new.columns.iter().filter(|column| old.place_of_cell(column.cell).is_none()) {
        let ty = added.earlier.first().map_or(added.ty, |earlier| earlier.ty);
        let value = cell::get(ty, added.missing.as_deref())?;
        let given = (!value.is_null()).then(|| text::to_string(ty, &value, &system.context));
        events.push(event("add column", Some(added), None, given.as_deref()));
    }
    Ok(events)
}
