//! Request ids: the record that makes a transaction safe to send again.
//!
//! The record is written by the transaction's own entry, under the key (role, id), and holds a
//! fingerprint and the result of each statement. Every attempt reads that key, so at most one
//! commits, and the others answer from the record. `docs/transactions.md` specifies the bytes.

mod earlier;
mod effect;
mod fingerprint;
mod record;
mod refusals;
mod repeat;

use std::time::Duration;

use daybook_catalog::{RoleId, spaces};
use daybook_format::{Position, Space, Timestamp};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, Type, Value, binary};

pub use self::fingerprint::Fingerprint;
pub use self::record::{Identity, Part, Record, Recorded, Relied, Stored};
pub use self::refusals::{Answer, Refusal, Refusals};
pub use self::repeat::Repeat;

/// Where the id starts in its key.
const ID_OFFSET: usize = Space::PREFIX_BYTES + size_of::<u32>();

pub fn key(role: RoleId, id: &str) -> Vec<u8> {
    [&spaces::REQUESTS.prefix(), &role.0.to_be_bytes(), id.as_bytes()].concat()
}

/// Whether a key's id is one of `daybook import`'s. Those are all that tells it, however much
/// later, that a file has been loaded.
pub fn is_permanent(key: &[u8]) -> bool {
    key[ID_OFFSET..].starts_with(b"import/1/")
}

pub fn put_row(out: &mut Vec<u8>, types: impl Iterator<Item = Type>, row: &[Value]) {
    types.zip(row).for_each(|(ty, value)| binary::write_field(out, ty, value));
}

/// What is under `key` and its position, unless there is nothing or it has expired.
pub fn find(
    reader: &dyn Reader,
    key: &[u8],
    lifetime: Duration,
) -> Result<Option<(Stored, Position)>> {
    let Some(found) = reader.get(key)? else { return Ok(None) };
    let now = reader.stamp(reader.position())?.time;
    if reader.stamp(found.position)?.time < expired_before(now, lifetime) && !is_permanent(key) {
        return Ok(None);
    }
    Ok(Some((Stored::decode(&found.value)?, found.position)))
}

/// What earlier tries have left: a record to answer from, and the refusals, unless the request has
/// ended. Those are read from the second reader, so that a transaction need not depend on them.
pub fn look_up(
    (reader, snapshot): (&dyn Reader, &dyn Reader),
    key: &[u8],
    lifetime: Duration,
) -> Result<(Option<Repeat>, Refusals)> {
    if let Some((Stored::Record(record), at)) = find(reader, key, lifetime)? {
        return Ok((Some(Repeat::new(record, at, true)), Refusals::default()));
    }
    let (refusals, left_off) = Refusals::find(snapshot, key, lifetime)?;
    Ok((left_off.map(|(record, at)| Repeat::new(record, at, false)), refusals))
}

/// Records from before this time are forgotten.
pub fn expired_before(now: Timestamp, lifetime: Duration) -> Timestamp {
    Timestamp(now.0.saturating_sub(i64::try_from(lifetime.as_micros()).unwrap_or(i64::MAX)))
}

pub fn reused(id: &str, position: Position) -> SqlError {
    SqlError::invalid_parameter(format!(
        "request id \"{id}\" was used for different statements, whose outcome at position \
         {position} stands"
    ))
    .with_hint(
        "This try added nothing. If it is a retry, do not send it under a new id, which could \
         write twice. Other work needs an id of its own.",
    )
}

/// For a try that would commit without having met a [`Refusal`].
pub fn passed_by(id: &str, position: Position) -> SqlError {
    SqlError::invalid_parameter(format!(
        "request id \"{id}\" was used for different statements, whose error at position {position} \
         this try has not met"
    ))
    .with_detail(
        "The request may have failed with that error, so only a try that meets it commits.",
    )
    .with_hint(
        "This try added nothing. Use a new id only once no other try is still open, and \
         daybook.request_succeeded is not true of this one.",
    )
}

/// For a try that a [`Record::is_ambiguous`] record can neither vouch for nor rule out.
pub fn ambiguous(id: &str, position: Position) -> SqlError {
    SqlError::invalid_parameter(format!(
        "request id \"{id}\" committed at position {position}, under a release that did not record \
         which savepoint it returned to"
    ))
    .with_hint(
        "This try added nothing. If it is a retry, its work is saved: do not send it under a new id.",
    )
}
