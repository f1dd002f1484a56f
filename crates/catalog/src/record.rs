//! The catalog as keys and values.
//!
//! A key is [`spaces::CATALOG`], a letter for the kind of record, and a big-endian id. A value
//! is [`CATALOG_VERSION`], then JSON, so that a reader of the log needs no Daybook to see who
//! was granted what.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_format::{DecodeError, Position, Space, key};
use daybook_store::Reader;
use daybook_value::SqlError;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Catalog, Relation, spaces};

pub const CATALOG_VERSION: u8 = 1;

const ACCESS: u8 = b'a';
const ISSUED: u8 = b'i';
const ROLE: u8 = b'r';
pub(crate) const RELATION: u8 = b't';

/// A key to write, or to delete if it has no value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub key: Vec<u8>,
    pub value: Option<Vec<u8>>,
}

impl Catalog {
    /// Reads the catalog whose [`key::SCHEMA`] has this version.
    pub(crate) fn load(reader: &dyn Reader, version: Position) -> Result<Self, SqlError> {
        let mut catalog = Self::default();
        catalog.version = version;
        let mut records = reader.scan(&spaces::CATALOG.range())?;
        while let Some(record) = records.next()? {
            catalog.absorb(record.key, record.value)?;
        }
        Ok(catalog)
    }

    fn absorb(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let &[_, _, _, _, kind, a, b, c, d] = key else {
            return Err(DecodeError::Invalid("catalog key"));
        };
        match kind {
            ACCESS => {
                let relation = Space(u32::from_be_bytes([a, b, c, d]));
                self.access.insert(relation, Arc::new(decode(value)?));
            }
            ISSUED => self.issued = decode(value)?,
            ROLE => self.put_role(decode(value)?),
            RELATION => self.put_relation(decode::<Relation>(value)?),
            _ => return Err(DecodeError::Invalid("catalog key")),
        }
        Ok(())
    }

    /// The writes that turn `old` into this catalog, in key order, starting with
    /// [`key::SCHEMA`]. Empty if the two are the same.
    pub fn changes_since(&self, old: &Self) -> Vec<Change> {
        let schema = Change { key: key::SCHEMA.to_vec(), value: Some(vec![CATALOG_VERSION]) };
        let mut changes = vec![schema];
        changes.extend(differences(ACCESS, &old.access, &self.access, |id| id.0));
        if self.issued != old.issued {
            changes.push(change(ISSUED, 0, Some(&self.issued)));
        }
        changes.extend(differences(ROLE, &old.roles, &self.roles, |id| id.0));
        changes.extend(differences(RELATION, &old.relations, &self.relations, |id| id.0));
        if changes.len() == 1 {
            changes.clear();
        }
        changes.sort_by(|a, b| a.key.cmp(&b.key));
        changes
    }
}

fn differences<'a, K: Ord, V: PartialEq + Serialize>(
    kind: u8,
    old: &'a BTreeMap<K, V>,
    new: &'a BTreeMap<K, V>,
    number: fn(&K) -> u32,
) -> impl Iterator<Item = Change> {
    let written = new.iter().filter(|(id, record)| old.get(id) != Some(record));
    let removed = old.keys().filter(|id| !new.contains_key(id));
    written
        .map(move |(id, record)| change(kind, number(id), Some(record)))
        .chain(removed.map(move |id| change::<V>(kind, number(id), None)))
}

fn change<V: Serialize>(kind: u8, id: u32, record: Option<&V>) -> Change {
    let value = record.map(|record| {
        let mut value = vec![CATALOG_VERSION];
        serde_json::to_writer(&mut value, record).expect("a catalog record always encodes");
        value
    });
    Change { key: [&spaces::CATALOG.prefix()[..], &[kind], &id.to_be_bytes()].concat(), value }
}

pub(crate) fn decode<V: DeserializeOwned>(value: &[u8]) -> Result<V, DecodeError> {
    match value.split_first() {
        Some((&CATALOG_VERSION, json)) => {
            serde_json::from_slice(json).map_err(|_| DecodeError::Invalid("catalog record"))
        }
        Some((&version, _)) => Err(DecodeError::UnknownVersion(version)),
        None => Err(DecodeError::Truncated),
    }
}
