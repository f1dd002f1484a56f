//! `daybook.reads`: the read log's batches, unpacked.

use daybook_catalog::{Privileges, spaces};
use daybook_query::Bounds;
use daybook_store::Reader;
use daybook_value::{Result, Type, Value};

use super::log::{position_value, text_or_null};
use super::{Emit, System, SystemTable};
use crate::read_log::{Scratch, Stored, keys_during};

const TIME: usize = 0;
const POSITION: usize = 5;

pub(super) const READS: SystemTable = SystemTable {
    schema: "daybook",
    name: "reads",
    parameters: None,
    columns: &[
        ("time", Type::TIMESTAMPTZ),
        ("kind", Type::Text),
        ("role", Type::Text),
        ("statement", Type::Text),
        ("parameters", Type::TEXT_ARRAY),
        ("position", Type::Int8),
        ("sqlstate", Type::Text),
        ("address", Type::Text),
        ("session", Type::Int4),
        ("projection", Type::Text),
        ("entry", Type::Int8),
    ],
    rows: reads,
};

fn reads(system: &System<'_>, _: &[Value], bounds: &Bounds, emit: &mut Emit<'_>) -> Result<()> {
    let role = system.job.caller.role;
    system.today.check(role, spaces::READ_LOG, "daybook.reads", Privileges::SELECT)?;
    let (times, wanted) = (bounds.of(TIME), bounds.of(POSITION));
    let is_any_position = wanted == Bounds::ALL;
    let (least, most) = ((*wanted.start()).max(0) as u64, (*wanted.end()).max(0) as u64);
    let mut scratch = Scratch::default();
    let mut batches = system.snapshot.scan(&keys_during(&times))?;
    while let Some(stored) = batches.next()? {
        system.check()?;
        let batch = Stored::new(stored.key, stored.value)?;
        if !is_any_position && (*batch.positions.end() < least || *batch.positions.start() > most) {
            continue;
        }
        let mut records = batch.unpack(&mut scratch)?;
        while let Some((time, record)) = records.next()? {
            let parameters = record.parameters()?.into_iter().map(Value::from).collect();
            let row = [
                time.into(),
                record.kind.name().into(),
                text_or_null(record.role),
                text_or_null(record.statement),
                Value::Array(parameters),
                record.position.map_or(Value::Null, position_value),
                text_or_null(record.sqlstate),
                text_or_null(record.address),
                record.session.into(),
                text_or_null(batch.projection),
                position_value(stored.position),
            ];
            if !emit(&row)? {
                return Ok(());
            }
        }
    }
    Ok(())
}
