//! The records of a gap, and the gap that a restore leaves whatever the roles' modes.

use daybook_catalog::spaces;
use daybook_evidence::read_log::{KEY_BYTES, Kind, Name, Packer, Record, put_parameter};
use daybook_format::{Space, Timestamp};
use daybook_projection::Transaction;
use daybook_store::Reader;
use daybook_value::{Context, Result, Type, text};
use daybook_witness::Stream;
use daybook_write::write_error;
use zstd::bulk::Compressor;

use crate::recovery::census;

/// A read may be recorded this long before the entry that holds its record, and still be answered.
/// That includes its wait with the witnesses. One that waited longer is in its stream's own gap.
const RESTORE_MARGIN_MICROS: i64 = 60_000_000;
const RESTORED: &str = "the log was restored from a backup";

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

/// For records that only the witnesses of this stream may have had.
pub fn add_for_stream(
    txn: &mut Transaction,
    stream: &Stream,
    cause: &str,
    until: Timestamp,
) -> Result<()> {
    let (projection, since) = (&*stream.opening.projection, stream.opening.since);
    let statement = &format!("records of reads may be missing: {cause}");
    tracing::warn!(projection, "{statement}");
    // No batch or other gap has such a number.
    let name = Name { projection, process: stream.epoch.get(), sequence: u64::MAX };
    let ends = ends(name, (Kind::Gap, statement), (since.min(until), until));
    ends.into_iter().try_for_each(|(key, value)| txn.put(key, value).map_err(write_error))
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
        let statement = &format!("records of reads may be missing: {RESTORED}");
        let ends = ends(name, (Kind::Gap, statement), (Timestamp(from), until));
        if txn.get(&ends[0].0)?.is_none() {
            ends.into_iter()
                .try_for_each(|(key, value)| txn.put(key, value).map_err(write_error))?;
        }
        // Their witnesses were the old cluster's.
        for stream in census(&log)?.open.iter().filter(|stream| stream.epoch < restore) {
            if stream.seal(txn).map_err(write_error)? && stream.opening.since.0 < from {
                add_for_stream(txn, stream, RESTORED, Timestamp(from))?;
            }
        }
    }
    Ok(())
}
