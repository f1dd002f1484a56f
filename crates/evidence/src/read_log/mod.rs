//! The read log as evidence: its format, `daybook.reads` and `daybook.readers()`.
//!
//! Both tables depend on the entries alone, so a receipt may ask them, and a replay gives the same.

mod batch;
mod batches;
mod blocks;
mod columns;
mod corrected;
mod destroyed;
mod excerpt;
mod exclusion;
mod held;
mod kin;
mod meaning;
mod misdated;
mod passwords;
mod past;
mod reach;
mod readers;
mod refusals;
mod role_text;
mod settling;
mod summary;

use daybook_catalog::{Catalog, CatalogCache, Privileges, RoleId, SearchPath, spaces};
use daybook_format::{Actor, Position, Timestamp};
use daybook_query::{Bounds, Edition, Extensions, HostFunction, VirtualTable};
use daybook_store::Snapshot;
use daybook_value::{Result, Type, Value};

pub use batch::{
    COMPRESSED_FROM_BYTES, Kind, Name, Packer, Record, Scratch, Stored, VOID, keys_before,
    put_parameter, type_names,
};
use batches::Batches;
pub(crate) use blocks::BlockAudit;
pub use blocks::{Round, records_bytes_of_left};
pub use daybook_format::reads::KEY_BYTES;
pub use destroyed::is_destroyed;
pub use meaning::{Marks, meaning, meaning_of_query};
pub use passwords::{BLANK, CUT, sets_password};
use readers::{Certainty, Sieve};
pub use refusals::{MAX_REFUSED_BYTES, may_quote_rows};
pub use summary::Summary;

/// Above the ids of a session's own tables, and below those of `pg_catalog`.
const READS: u32 = 1 << 15;
const READERS: u32 = READS + 1;
/// As in PostgreSQL.
const MAX_KEY_COLUMNS: usize = 32;

/// Both tables have `time`, `position` and `entry` in these places.
const TIME: usize = 0;
const POSITION: usize = 5;
const ENTRY: usize = 10;

const READS_COLUMNS: &[(&str, Type)] = &[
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
    ("person", Type::Text),
    ("_types", Type::TEXT_ARRAY),
    ("_time_zone", Type::Text),
    ("_search_path", Type::Text),
    ("_relations", Type::TEXT_ARRAY),
];

const READERS_COLUMNS: &[(&str, Type)] = &[
    ("time", Type::TIMESTAMPTZ),
    ("role", Type::Text),
    ("person", Type::Text),
    ("certainty", Type::Text),
    ("address", Type::Text),
    ("position", Type::Int8),
    ("statement", Type::Text),
    ("parameters", Type::TEXT_ARRAY),
    ("session", Type::Int4),
    ("projection", Type::Text),
    ("entry", Type::Int8),
    ("_types", Type::TEXT_ARRAY),
    ("_time_zone", Type::Text),
    ("_search_path", Type::Text),
    ("_relations", Type::TEXT_ARRAY),
];

/// The declarations, for binding.
pub struct ReadLogNames;

impl ReadLogNames {
    pub fn has(id: u32) -> bool {
        id == READS || id == READERS
    }

    pub fn is_readers(id: u32) -> bool {
        id == READERS
    }

    /// What a role needs to see the statements and parameters of the records.
    pub fn check_privilege(today: &Catalog, role: RoleId) -> Result<()> {
        today.check(role, spaces::READ_LOG, "daybook.reads", Privileges::SELECT)?;
        today.check_never_guarded(role, "the record of reads")
    }
}

impl Extensions for ReadLogNames {
    fn table(&self, schema: Option<&str>, name: &str, args: Option<usize>) -> Option<VirtualTable> {
        let (id, columns) = match (schema?, name, args) {
            ("daybook", "reads", None) => (READS, READS_COLUMNS),
            ("daybook", "readers", Some(count)) if (2..=1 + MAX_KEY_COLUMNS).contains(&count) => {
                (READERS, READERS_COLUMNS)
            }
            _ => return None,
        };
        let columns = columns.iter().map(|&(name, ty)| (name.to_owned(), ty)).collect();
        let parameters = vec![Type::Text; args.unwrap_or(0)];
        Some(VirtualTable { id, parameters, columns, ordered_by: &[], keys: &[] })
    }

    fn function(&self, _: Option<&str>, _: &str, _: usize) -> Option<HostFunction> {
        None
    }
}

/// Gives the bytes of committed entries, in the order asked.
pub type EntriesAt<'a> = dyn Fn(&[Position]) -> Result<Vec<Vec<u8>>> + Sync + 'a;

/// The rows. The caller checks the privilege.
pub struct ReadLogRows<'a> {
    pub snapshot: &'a Snapshot,
    pub catalogs: &'a CatalogCache,
    /// The one in effect, for the table that `readers()` is given.
    pub path: &'a SearchPath,
    /// For the batches that have left the store.
    pub entries: &'a EntriesAt<'a>,
    /// Fails once the statement should stop.
    pub check: &'a (dyn Fn() -> Result<()> + Sync),
}

/// A record, and where it is.
struct Found<'a> {
    time: Timestamp,
    record: Record<'a>,
    projection: &'a str,
    entry: Position,
}

impl ReadLogRows<'_> {
    /// As [`daybook_query::Host::rows`].
    pub fn rows(
        &self,
        _: Edition,
        id: u32,
        args: &[Value],
        bounds: &Bounds,
        emit: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()> {
        let new_sieve = || Sieve::new(self.snapshot, self.catalogs, (self.path, args));
        let mut sieve = (id == READERS).then(new_sieve).transpose()?;
        let cut = destroyed::check_bounds(self.snapshot.view(), bounds)?;
        let bounds = (bounds.of(TIME), bounds.of(POSITION));
        let (mut batches, mut scratch) =
            (Batches::new(self, bounds, cut, sieve.is_some())?, Scratch::default());
        while let Some(batch) = batches.next(sieve.as_mut())? {
            let stored = Stored::new(&batch.key, &batch.value)?;
            let (projection, entry) = (stored.projection, batch.entry);
            let mut records = stored.unpack(&mut scratch)?;
            while let Some((time, record)) = records.next()? {
                (self.check)()?;
                let found = Found { time, record, projection, entry };
                let row = match &mut sieve {
                    Some(sieve) => found.judged(sieve)?,
                    None => Some(found.row(READS_COLUMNS, "")?),
                };
                if !row.map_or(Ok(true), |row| emit(&row))? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

impl Found<'_> {
    /// Its row in `readers()`, if it has one.
    fn judged(mut self, sieve: &mut Sieve<'_>) -> Result<Option<Vec<Value>>> {
        let Some(certainty) = sieve.judge(&self.record, self.entry)? else { return Ok(None) };
        if certainty == Certainty::Possible && sieve.would_mislead(&self.record)? {
            self.record.position = None;
        }
        self.row(READERS_COLUMNS, certainty.name()).map(Some)
    }

    fn row(&self, columns: &[(&str, Type)], certainty: &str) -> Result<Vec<Value>> {
        // Releases up to 0.3.0 stored some.
        self.record.without_passwords(|record| self.row_of(record, columns, certainty))
    }

    fn row_of(
        &self,
        record: &Record<'_>,
        columns: &[(&str, Type)],
        certainty: &str,
    ) -> Result<Vec<Value>> {
        let actor = Actor::decode(record.actor);
        let position = |position: Position| Value::Int(position.get() as i64);
        let value = |&(name, _): &(&str, Type)| {
            Ok(match name {
                "time" => self.time.into(),
                "kind" => record.kind.name().into(),
                "role" => text(actor.role),
                "person" => text(actor.person),
                "certainty" => text(certainty),
                "statement" => record.shown_statement(),
                "parameters" => record.shown_parameters()?,
                "_types" => types(record)?,
                "_time_zone" => text(record.time_zone),
                "_search_path" => shown(record.search_path()),
                "_relations" => record.relations().map_or(Value::Null, |ids| {
                    Value::Array(meaning::ids_in(ids).map(|id| id.0.to_string().into()).collect())
                }),
                "position" => record.position.map_or(Value::Null, position),
                "sqlstate" => text(record.sqlstate),
                "address" => text(record.address),
                "session" => record.session.into(),
                "projection" => text(self.projection),
                "entry" => position(self.entry),
                _ => unreachable!("no table has the column {name}"),
            })
        };
        columns.iter().map(value).collect()
    }
}

/// Call these on what [`Record::without_passwords`] gives.
impl Record<'_> {
    pub fn shown_statement(&self) -> Value {
        text(self.statement)
    }

    pub fn shown_parameters(&self) -> Result<Value> {
        Ok(Value::Array(self.parameters()?.into_iter().map(shown).collect()))
    }
}

/// NULL unless the record has one for each of its parameters.
fn types(record: &Record<'_>) -> Result<Value> {
    let names = Vec::from_iter(record.type_names().split_terminator(',').map(Value::from));
    let is_whole = !record.time_zone.is_empty() && names.len() == record.parameters()?.len();
    Ok(if is_whole { Value::Array(names.into_iter().collect()) } else { Value::Null })
}

fn text(text: &str) -> Value {
    shown((!text.is_empty()).then_some(text))
}

/// Earlier releases stored zero bytes, at which a client written in C would take the text to end.
fn shown(text: Option<&str>) -> Value {
    match text {
        Some(text) if text.contains('\0') => text.replace('\0', "\\x00").into(),
        text => text.into(),
    }
}
