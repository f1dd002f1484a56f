//! The records of a gap, and the gap that a restore leaves whatever the roles' modes.

use daybook_catalog::spaces;
use daybook_evidence::read_log::{KEY_BYTES, Kind, Name, Packer, Record, put_parameter};
use daybook_format::{Space, Timestamp};
use daybook_projection::Transaction;
use daybook_store::Reader;
use daybook_value::{Context, Result, Type, text};
use daybook_write::write_error;
use zstd::bulk::Compressor;

/// A read may be recorded this long before the entry that holds its record, and still be answered.
const RESTORE_MARGIN_MICROS: i64 = 60_000_000;

/// The key and the value for each end, so that a search by time from either side meets one.
pub fn ends(
    name: Name<'_>,
    (kind, statement): (Kind, &str),
    (from, until): (Timestamp, Timestamp),
) -> [(Vec<u8>, Vec<u8>); 2] {
    let mut parameters = Vec::new();
    for time in [from, until] {
        let time = text::to_string(Type::TIMESTAMPTZ, &time.into(), &Context::default());
        put_parameter(&mut parameters, Some(time.as_bytes()));
    }
    let (actor, address, sqlstate, parameters) = ("", "", "", &parameters);
    let record = Record {
        kind,
        actor,
        address,
        session: 0,
        statement,
        parameters,
        position: None,
        sqlstate,
        time_zone: "",
        types: "",
    };
    [from, until].map(|time| {
        let mut packer = Packer::new(time);
        packer.push(time, &record);
        let mut key = packer.finish(name, &mut Compressor::default());
        let value = key.split_off(KEY_BYTES);
        (key, value)
    })
}

/// A restore cuts the log, and so loses even the records that had committed. Every projection makes
/// the same first key of a restore's gap, so only one of them writes it.
pub fn add_gaps_of_restores(txn: &mut Transaction, now: Timestamp) -> Result<()> {
    let log = txn.snapshot().clone();
    let mut keys = log.scan(&spaces::RETENTION.range())?;
    while let Some(key) = keys.next()? {
        let restore = key.position;
        if key.key.len() == Space::PREFIX_BYTES || restore <= log.horizon() {
            continue;
        }
        let from = (log.stamp(restore.previous())?.time.0 - RESTORE_MARGIN_MICROS).max(0);
        // The restore's own entry has a time of the old cluster's.
        let undated = log.view().position_at(log.stamp(restore)?.time)?;
        let until = if undated < log.position() { log.stamp(undated.next())?.time } else { now };
        let name = Name { projection: "", process: restore.get(), sequence: 0 };
        let statement = "records of reads may be missing: the log was restored from a backup";
        let ends = ends(name, (Kind::Gap, statement), (Timestamp(from), until));
        if txn.get(&ends[0].0)?.is_none() {
            ends.into_iter()
                .try_for_each(|(key, value)| txn.put(key, value).map_err(write_error))?;
        }
    }
    Ok(())
}
