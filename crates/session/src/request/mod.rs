//! Request ids: the record that makes a transaction safe to send again.
//!
//! The record is written by the transaction's own entry, under the key (role, id), and holds a
//! fingerprint and the result of each statement. Every attempt reads that key, so at most one
//! commits, and the others answer from the record. `docs/transactions.md` specifies the bytes.

mod fingerprint;

use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::{RoleId, spaces};
use daybook_copy::take_binary_field;
use daybook_format::{DecodeError, Position, Space, Timestamp};
use daybook_store::Reader;
use daybook_value::{Context, Result, SqlError, Type, Value, binary};
use daybook_write::Stamp;
use serde::{Deserialize, Serialize};

pub use self::fingerprint::Fingerprint;
use crate::job::Job;
use crate::transaction::Effect;
use crate::{Column, Layout, Outcome, Rows, Table, Tag};

/// Version 2 lacks the arguments' types. Version 1 also has other fingerprints.
const RECORD_VERSION: u8 = 3;

pub fn key(role: RoleId, id: &str) -> Vec<u8> {
    [&spaces::REQUESTS.prefix(), &role.0.to_be_bytes(), id.as_bytes()].concat()
}

/// Whether a key's id is one of `daybook import`'s. Those are all that tells it, however much
/// later, that a file has been loaded.
pub fn is_permanent(key: &[u8]) -> bool {
    key[Space::PREFIX_BYTES + size_of::<u32>()..].starts_with(b"import/1/")
}

pub fn put_row(out: &mut Vec<u8>, types: impl Iterator<Item = Type>, row: &[Value]) {
    types.zip(row).for_each(|(ty, value)| binary::write_field(out, ty, value));
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub steps: Vec<(Fingerprint, Result<StoredEffect>)>,
    /// Its acknowledgement waited for every projection, so a repeat's must too.
    pub has_follow_up: bool,
    /// For each step, the types that its arguments were read as. It is stored after the rest.
    #[serde(skip)]
    pub argument_types: Vec<Vec<Type>>,
    #[serde(skip)]
    pub is_version_1: bool,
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

    pub fn columns(&self) -> &[Column] {
        self.table.as_ref().map_or(&[], |table| &table.columns)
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
        let whole = (self, &self.argument_types);
        postcard::to_extend(&whole, vec![RECORD_VERSION]).expect("a record always encodes")
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.split_first().ok_or(DecodeError::Truncated)? {
            (&version @ 1..=RECORD_VERSION, rest) => {
                let invalid = |_| DecodeError::Invalid("request record");
                let (record, tail) = postcard::take_from_bytes(rest).map_err(invalid)?;
                let types = (version > 2).then(|| postcard::from_bytes(tail));
                let argument_types = types.transpose().map_err(invalid)?.unwrap_or_default();
                Ok(Self { is_version_1: version == 1, argument_types, ..record })
            }
            (&version, _) => Err(DecodeError::UnknownVersion(version)),
        }
    }

    /// What the first attempt got at this place, if it sent the same statement there.
    pub fn result_of(
        &self,
        place: usize,
        job: &Job,
        fingerprint: Fingerprint,
    ) -> Option<&Result<StoredEffect>> {
        let (first, result) = self.steps.get(place)?;
        // The first try may have had literals, or be older than recorded types.
        let prepared = job.call.statement.parameters();
        let recorded = self.argument_types.get(place).filter(|types| types.len() == prepared.len());
        let is_same = *first == fingerprint
            || Fingerprint::read_as(job, recorded.map_or(prepared, |types| types)) == Some(*first)
            || self.is_version_1 && first.fits_version_1(job);
        is_same.then_some(result)
    }

    /// The error that the first attempt's commit got, if it came at this place.
    pub fn error_of_commit(&self, place: usize) -> Option<&SqlError> {
        self.steps.get(place).filter(|step| step.0 == Fingerprint::COMMIT)?.1.as_ref().err()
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
        "request id \"{id}\" was used for different statements, whose outcome at position \
         {position} stands"
    ))
    .with_hint(
        "This try added nothing. If it is a retry, do not send it under a new id, which could \
         write twice. Other work needs an id of its own.",
    )
}
