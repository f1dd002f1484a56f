//! Request ids: the record that makes a transaction safe to send again.
//!
//! The record is written by the transaction's own entry, under the key (role, id), and holds a
//! fingerprint and the result of each statement. Every attempt reads that key, so at most one
//! commits, and the others answer from the record. `docs/transactions.md` specifies the bytes.

use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::{RoleId, spaces};
use daybook_format::{DecodeError, Position, Space, Timestamp};
use daybook_store::Reader;
use daybook_value::{Context, Result, SqlError, Type, Value, binary};
use daybook_write::Stamp;
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::copy::take_binary_field;
use crate::job::Job;
use crate::statement::Action;
use crate::transaction::Effect;
use crate::{Column, Layout, Outcome, Rows, Table, Tag};

const RECORD_VERSION: u8 = 1;

pub fn key(role: RoleId, id: &str) -> Vec<u8> {
    [&spaces::REQUESTS.prefix(), &role.0.to_be_bytes(), id.as_bytes()].concat()
}

/// Whether a key's id is one of `daybook import`'s. Those are all that tells it, however much
/// later, that a file has been loaded.
pub fn is_permanent(key: &[u8]) -> bool {
    key[Space::PREFIX_BYTES + size_of::<u32>()..].starts_with(b"import/1/")
}

/// Stands for a statement and its arguments. It is keyed, since a statement may hold a password
/// and the log is shown to outsiders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 12]);

impl Fingerprint {
    pub fn of(job: &Job) -> Self {
        let mut hash = hmac::Context::with_key(&job.shared().secret);
        let mut part = |bytes: &[u8]| {
            hash.update(&(bytes.len() as u64).to_le_bytes());
            hash.update(bytes);
        };
        match job.call.action() {
            Action::Planned(source) => part(source.sql.as_bytes()),
            Action::Load { copy, data } => {
                copy.table.iter().chain(&copy.columns).for_each(|name| part(name.as_bytes()));
                part(data);
            }
            // Savepoints. Drivers number their names, so a repeat may use others.
            Action::Command(command) => part(command.savepoint_verb().unwrap_or("").as_bytes()),
        }
        let mut arguments = Vec::new();
        put_row(
            &mut arguments,
            job.call.statement.parameters().iter().copied(),
            &job.call.arguments,
        );
        part(&arguments);
        Self(*hash.sign().as_ref().first_chunk().expect("SHA-256 gives 32 bytes"))
    }
}

pub fn put_row(out: &mut Vec<u8>, types: impl Iterator<Item = Type>, row: &[Value]) {
    types.zip(row).for_each(|(ty, value)| binary::write_field(out, ty, value));
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub steps: Vec<(Fingerprint, Result<StoredEffect>)>,
    /// Its acknowledgement waited for every projection, so a repeat's must too.
    pub has_follow_up: bool,
}

#[derive(Serialize, Deserialize)]
pub struct StoredEffect {
    tag: Option<Tag>,
    table: Option<StoredTable>,
}

#[derive(Serialize, Deserialize)]
struct StoredTable {
    columns: Arc<[Column]>,
    position_columns: Vec<usize>,
    time_columns: Vec<usize>,
    row_count: u64,
    /// Row after row, each value as in binary COPY.
    values: Vec<u8>,
}

impl StoredEffect {
    pub fn new(effect: &Effect) -> Self {
        let stamped =
            |kind| effect.stamps.iter().filter(move |s| s.1 == kind).map(|s| s.0).collect();
        let table = effect.outcome.table.as_deref().map(|Table { layout, rows }| {
            let mut values = Vec::new();
            rows.iter()
                .for_each(|row| put_row(&mut values, layout.columns.iter().map(|c| c.ty), row));
            StoredTable {
                columns: Arc::clone(&layout.columns),
                position_columns: stamped(Stamp::Position),
                time_columns: stamped(Stamp::Time),
                row_count: rows.len() as u64,
                values,
            }
        });
        Self { tag: effect.outcome.tag.clone(), table }
    }

    pub fn restore(&self, context: Context) -> Result<Effect> {
        let mut effect = Effect::from(Outcome { tag: self.tag.clone(), ..Outcome::default() });
        let Some(stored) = &self.table else { return Ok(effect) };
        let (mut values, mut rows) = (stored.values.as_slice(), Rows::default());
        for _ in 0..stored.row_count {
            let row = stored.columns.iter().map(|column| take_binary_field(&mut values, column.ty));
            rows.push(&row.collect::<Result<Vec<_>>>()?);
        }
        let layout = Layout { columns: Arc::clone(&stored.columns), context };
        effect.outcome.table = Some(Arc::new(Table { layout, rows }));
        effect.stamps.extend(stored.position_columns.iter().map(|&c| (c, Stamp::Position)));
        effect.stamps.extend(stored.time_columns.iter().map(|&c| (c, Stamp::Time)));
        Ok(effect)
    }
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![RECORD_VERSION]).expect("a record always encodes")
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first().ok_or(DecodeError::Truncated)? {
            (&RECORD_VERSION, rest) => {
                postcard::from_bytes(rest).map_err(|_| DecodeError::Invalid("request record"))
            }
            (&version, _) => Err(DecodeError::UnknownVersion(version)),
        }
    }

    /// The record under `key` and its position, unless there is none or it has expired.
    pub fn find(
        reader: &dyn Reader,
        key: &[u8],
        lifetime: Duration,
    ) -> Result<Option<(Self, Position)>> {
        let Some(found) = reader.get(key)? else { return Ok(None) };
        let now = reader.stamp(reader.position())?.time;
        if reader.stamp(found.position)?.time < expired_before(now, lifetime) && !is_permanent(key)
        {
            return Ok(None);
        }
        Ok(Some((Self::decode(&found.value)?, found.position)))
    }
}

/// Records from before this time are forgotten.
pub fn expired_before(now: Timestamp, lifetime: Duration) -> Timestamp {
    Timestamp(now.0.saturating_sub(i64::try_from(lifetime.as_micros()).unwrap_or(i64::MAX)))
}

pub fn reused(id: &str, position: Position) -> SqlError {
    SqlError::invalid_parameter(format!(
        "request id \"{id}\" was used for different statements, at position {position}"
    ))
    .with_hint("Nothing was written. Give each transaction an id of its own.")
}
