//! Request ids: the record that makes a transaction safe to send again.
//!
//! The record is written by the transaction's own entry, under the key (role, id), and holds a
//! fingerprint and the result of each statement. Every attempt reads that key, so at most one
//! commits, and the others answer from the record. `docs/formats.md` specifies the bytes.

mod circumstances;
mod earlier;
mod effect;
mod fingerprint;
mod record;
mod repeat;
mod reservation;
pub mod succession;

use std::time::Duration;

use daybook_catalog::{RoleId, spaces};
use daybook_format::{Actor, Position, Space, Timestamp};
use daybook_store::{Reader, Stamp};
use daybook_value::{Result, SqlError, SqlState, Type, Value, binary};

pub use self::circumstances::{Circumstances, SettingsRead, UsualDigest};
pub use self::fingerprint::Fingerprint;
pub use self::record::{Part, Record, Recorded, Relied};
pub use self::repeat::Repeat;
pub use self::reservation::Marks;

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

/// What earlier tries have left under an id.
pub enum Found {
    /// Its outcome: committed, failed or closed.
    Ended(Box<Repeat>),
    Open(Marks),
}

/// The outcome under `key`, unless there is none or it has expired.
pub fn find(reader: &dyn Reader, key: &[u8], lifetime: Duration) -> Result<Option<Repeat>> {
    let Some(found) = reader.get(key)? else { return Ok(None) };
    let Some(stamp) = stamp_unless_expired(reader, key, found.position, lifetime)? else {
        return Ok(None);
    };
    let person = Actor::decode(&stamp.actor).person.into();
    Ok(Some(Repeat::new(Record::decode(&found.value)?, found.position, person)))
}

/// Marks are read from the second reader, so that a transaction need not depend on them.
pub fn look_up(
    (reader, snapshot): (&dyn Reader, &dyn Reader),
    key: &[u8],
    lifetime: Duration,
) -> Result<Found> {
    match find(reader, key, lifetime)? {
        Some(repeat) => Ok(Found::Ended(Box::new(repeat))),
        None => Marks::find(snapshot, key, lifetime).map(Found::Open),
    }
}

/// Whether an id may be used: it is the first of its series, or `YD004` has given it out.
pub fn is_due(reader: &dyn Reader, role: RoleId, id: &str, lifetime: Duration) -> Result<bool> {
    let Some(previous) = succession::previous(id) else { return Ok(true) };
    let outcome = find(reader, &key(role, &previous), lifetime)?;
    Ok(succession::next(&previous) == id && outcome.is_some_and(|it| it.record.is_closed()))
}

/// The stamp of the entry that wrote `key` at a position.
fn stamp_unless_expired(
    reader: &dyn Reader,
    key: &[u8],
    written: Position,
    lifetime: Duration,
) -> Result<Option<Stamp>> {
    let (now, stamp) = (reader.stamp(reader.position())?.time, reader.stamp(written)?);
    Ok((stamp.time >= expired_before(now, lifetime) || is_permanent(key)).then_some(stamp))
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

/// For the same statement as the record's, in other circumstances.
pub fn taken(id: &str, position: Position) -> SqlError {
    SqlError::invalid_parameter(format!(
        "request id \"{id}\" was used for another person or with other settings, whose outcome at \
         position {position} stands"
    ))
    .with_hint(
        "This try added nothing. A retry needs the first try's daybook.person, and the settings \
         that it read. Other work needs an id of its own.",
    )
}

pub fn closed(id: &str) -> SqlError {
    let message = format!("request id \"{id}\" is closed: nothing was or will be written under it");
    SqlError::new(SqlState::REQUEST_CLOSED, message).with_detail(succession::next(id)).with_hint(
        "Send the work again under the id in the detail, unless it has been reported as failed.",
    )
}

/// For a try that has met another's reservation, and has yet to close the id. It stands only if
/// the id is left without an outcome.
pub fn contested() -> SqlError {
    let message = "another try under this request id was under way";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("This try added nothing. Send it again under the same request id.")
}

/// For a try that has met another's reservation, and then its outcome.
pub fn overtaken() -> SqlError {
    let message = "another try under this request id has just committed or failed";
    SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
        .with_hint("This try added nothing. Send it again under the same id, to be told which.")
}

/// For an id that fails [`is_due`].
pub fn not_due(id: &str) -> SqlError {
    SqlError::invalid_parameter(format!(
        "request id \"{id}\" has the suffix that is reserved for the successor of a closed id"
    ))
    .with_hint(format!(
        "This try added nothing. Send it under \"{}\", and take a later id only from YD004.",
        succession::split(id).0
    ))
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
