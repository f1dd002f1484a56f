//! Advisory locks as keys of the log, and the rule for when one may be taken over. It has no I/O
//! and no clock.

use std::fmt;
use std::time::Duration;

use daybook_catalog::spaces::{ADVISORY_LOCKS, RETENTION};
use daybook_format::{DecodeError, KeyRange, Position, Timestamp, key};
use daybook_projection::Transaction;
use daybook_store::{Reader, Snapshot};
use daybook_value::Result;
use daybook_write::write_error;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const RENEW_AFTER: Duration = Duration::from_secs(5);
/// Two renewals may fail before others take over.
const LAPSE_AFTER: Duration = Duration::from_secs(15);

const LOCK: u8 = b'l';
const LEASE: u8 = b'p';
const VERSION: u8 = 1;

/// As in PostgreSQL, a pair of integers never names the same lock as a `bigint`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LockId {
    /// How many numbers the client gave: 1 or 2.
    pub parts: u8,
    pub bits: u64,
}

impl LockId {
    pub fn key(self) -> Vec<u8> {
        [&ADVISORY_LOCKS.prefix()[..], &[LOCK, self.parts], &self.bits.to_be_bytes()].concat()
    }

    fn of_key(key: &[u8]) -> Option<Self> {
        let (&[.., parts], bits) = key.split_last_chunk()? else { return None };
        Some(Self { parts, bits: u64::from_be_bytes(*bits) })
    }

    pub fn halves(self) -> [u32; 2] {
        [(self.bits >> 32) as u32, self.bits as u32]
    }
}

impl fmt::Display for LockId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.parts, self.halves()) {
            (1, _) => (self.bits as i64).fmt(f),
            (_, [high, low]) => write!(f, "({}, {})", high as i32, low as i32),
        }
    }
}

/// One run of a projection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub projection: String,
    /// Drawn at random.
    pub run: u64,
}

/// The value of a lock's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub process: Process,
    pub session: u32,
    /// Its process never uses one twice.
    pub token: u64,
    /// The position at which the lock was found free.
    pub after: Position,
}

/// One for each projection. It stands for all the locks of the process that last wrote it.
#[derive(Serialize, Deserialize)]
struct Lease {
    run: u64,
    renewed_micros: i64,
}

impl Process {
    fn lease_key(&self) -> Vec<u8> {
        [&ADVISORY_LOCKS.prefix()[..], &[LEASE], self.projection.as_bytes()].concat()
    }

    /// A renewal that was dated far ahead has lapsed too, or a wrong clock could keep a lock for years.
    fn has_renewed(&self, within: Duration, reader: &dyn Reader, now: Timestamp) -> Result<bool> {
        let Some(lease) = read::<Lease>(reader, &self.lease_key())? else { return Ok(false) };
        let age = Duration::from_micros(now.0.abs_diff(lease.renewed_micros));
        Ok(lease.run == self.run && age < within)
    }

    pub fn must_renew(&self, reader: &dyn Reader, now: Timestamp) -> Result<bool> {
        self.has_renewed(RENEW_AFTER, reader, now).map(|has_renewed| !has_renewed)
    }

    pub fn renew(&self, txn: &mut Transaction, now: Timestamp) -> Result<()> {
        write(txn, self.lease_key(), &Lease { run: self.run, renewed_micros: now.0 })
    }
}

impl Holder {
    pub fn of(id: LockId, reader: &dyn Reader) -> Result<Option<Self>> {
        read(reader, &id.key())
    }

    /// Every lock that has a key, in force or not.
    pub fn all(reader: &dyn Reader) -> Result<Vec<(LockId, Self)>> {
        let range = KeyRange::prefixed(&[&ADVISORY_LOCKS.prefix()[..], &[LOCK]].concat());
        let (mut locks, mut all) = (reader.scan(&range)?, Vec::new());
        while let Some(lock) = locks.next()? {
            let id = LockId::of_key(lock.key).ok_or(DecodeError::Invalid("advisory lock"))?;
            all.push((id, decode(lock.value)?));
        }
        Ok(all)
    }

    pub fn is(&self, process: &Process, token: u64) -> bool {
        self.process == *process && self.token == token
    }

    /// Whether others must leave its lock alone. `reader` reads `snapshot`, in which no restore can
    /// come between a read and its commit.
    pub fn is_in_force(
        &self,
        reader: &dyn Reader,
        snapshot: &Snapshot,
        now: Timestamp,
    ) -> Result<bool> {
        let restores = KeyRange { start: key::restore_after(self.after), ..RETENTION.range() };
        let is_restored = snapshot.scan(&restores)?.next()?.is_some();
        Ok(!is_restored && self.process.has_renewed(LAPSE_AFTER, reader, now)?)
    }

    pub fn take(&self, id: LockId, txn: &mut Transaction) -> Result<()> {
        write(txn, id.key(), self)
    }
}

/// Removes a lock's key if it has this holder, and says whether it had.
pub fn free(id: LockId, process: &Process, token: u64, txn: &mut Transaction) -> Result<bool> {
    match txn.get(&id.key())? {
        Some(old) if decode::<Holder>(&old.value)?.is(process, token) => {
            txn.delete(id.key(), old.value).map(|()| true).map_err(write_error)
        }
        _ => Ok(false),
    }
}

fn read<T: DeserializeOwned>(reader: &dyn Reader, key: &[u8]) -> Result<Option<T>> {
    reader.get(key)?.map(|found| decode(&found.value)).transpose()
}

fn decode<T: DeserializeOwned>(value: &[u8]) -> Result<T> {
    let json = value.strip_prefix(&[VERSION]).and_then(|json| serde_json::from_slice(json).ok());
    Ok(json.ok_or(DecodeError::Invalid("advisory lock"))?)
}

fn write(txn: &mut Transaction, key: Vec<u8>, record: &impl Serialize) -> Result<()> {
    let mut value = vec![VERSION];
    serde_json::to_writer(&mut value, record).expect("a lock's record always encodes");
    txn.put(key, value).map_err(write_error)
}
