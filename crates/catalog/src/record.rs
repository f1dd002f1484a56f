//! The catalog as keys and values.
//!
//! A key is [`spaces::CATALOG`], a letter for the kind of record, and a big-endian id. A value
//! is [`CATALOG_VERSION`], then JSON, so that a reader of the log needs no Daybook to see who
//! was granted what.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_format::{Body, DecodeError, KeyRange, Op, Position, Space, key};
use daybook_store::{Reader, Snapshot};
use daybook_value::SqlError;
use rpds::RedBlackTreeMapSync;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::edits::is_same;
use crate::{Catalog, Relation, RoleId, spaces};

pub const CATALOG_VERSION: u8 = 1;

pub(crate) const ACCESS: u8 = b'a';
const ISSUED: u8 = b'i';
pub(crate) const POLICIES: u8 = b'p';
pub(crate) const ROLE: u8 = b'r';
pub(crate) const SCHEMA: u8 = b's';
pub(crate) const RELATION: u8 = b't';

/// A key to write, or to delete if it has no value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub key: Vec<u8>,
    pub value: Option<Vec<u8>>,
}

/// One record of the catalog. The position that last wrote it outlasts the horizon.
#[derive(Clone, Copy, Debug)]
pub enum RecordOf {
    Definition(Space),
    Access(Space),
    Role(RoleId),
}

impl RecordOf {
    /// Whether it exists, and nothing after `position` wrote it.
    pub fn dates_from(self, position: Position, reader: &dyn Reader) -> Result<bool, SqlError> {
        let (kind, id) = match self {
            Self::Definition(Space(id)) => (RELATION, id),
            Self::Access(Space(id)) => (ACCESS, id),
            Self::Role(RoleId(id)) => (ROLE, id),
        };
        let found = reader.get(&change::<()>(kind, id, None).key)?;
        Ok(found.is_some_and(|record| record.position <= position))
    }
}

/// What the records that an entry wrote are about.
#[derive(Debug, Default)]
pub struct Touched {
    pub roles: BTreeSet<RoleId>,
    /// Relations, schemas, and whatever else takes grants.
    pub objects: BTreeSet<Space>,
}

/// Which records a catalog has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Scope {
    #[default]
    Whole,
    /// Tables and views only.
    Definitions,
}

impl Scope {
    fn range(self) -> KeyRange {
        match self {
            Self::Whole => spaces::CATALOG.range(),
            Self::Definitions => relations_range(),
        }
    }
}

pub(crate) fn relations_range() -> KeyRange {
    KeyRange::prefixed(&[&spaces::CATALOG.prefix()[..], &[RELATION]].concat())
}

pub(crate) fn access_key(relation: Space) -> Vec<u8> {
    [&spaces::CATALOG.prefix()[..], &[ACCESS], &relation.prefix()].concat()
}

pub(crate) fn role_in(write: &daybook_format::Write<'_>) -> Option<crate::Role> {
    let is_role = write.key.starts_with(&[&spaces::CATALOG.prefix()[..], &[ROLE]].concat());
    is_role.then(|| decode(write.value).ok())?
}

pub(crate) fn kind_and_id(key: &[u8]) -> Result<(u8, u32), DecodeError> {
    match *key {
        [_, _, _, _, kind, a, b, c, d] => Ok((kind, u32::from_be_bytes([a, b, c, d]))),
        _ => Err(DecodeError::Invalid("catalog key")),
    }
}

impl Catalog {
    /// Reads the catalog that has this version.
    pub(crate) fn load(
        reader: &dyn Reader,
        version: Position,
        scope: Scope,
    ) -> Result<Self, SqlError> {
        let mut catalog = Self::empty(version, scope);
        let mut records = reader.scan(&scope.range())?;
        while let Some(record) = records.next()? {
            catalog.absorb(record.key, record.value)?;
        }
        catalog.recall_dropped(reader).map(|()| catalog)
    }

    /// The catalog of `to`, which has this version, given that this is the one at `from`.
    pub(crate) fn moved(
        &self,
        from: Position,
        to: &Snapshot,
        version: Position,
    ) -> Result<Self, SqlError> {
        let (early, late) = (from.min(to.position()), from.max(to.position()));
        let mut changed = to.view().latest().diff(&self.scope.range(), early, late)?;
        let (mut catalog, mut keys) = (self.clone(), Vec::new());
        (catalog.version, catalog.decoded_bytes) = (version, 0);
        // All go before any comes, since two may have swapped names.
        while let Some(record) = changed.next()? {
            catalog.forget(record.key)?;
            keys.push(record.key.to_vec());
        }
        for key in keys {
            if let Some(record) = to.get(&key)? {
                catalog.absorb(&key, &record.value)?;
            }
        }
        catalog.recall_dropped(to).map(|()| catalog)
    }

    /// Takes in the records that the next entry writes. That costs what they do, and needs no store.
    /// It keeps its version, and learns nothing of the definitions of dropped tables.
    pub fn follow(&mut self, entry: &Body<'_>) -> Result<Touched, DecodeError> {
        let space = |key| Space::of(key).unwrap_or(Space::RESERVED);
        let writes = || {
            let early = entry.writes().take_while(|it| space(it.key) <= spaces::CATALOG);
            early.filter(|it| space(it.key) == spaces::CATALOG)
        };
        let mut touched = Touched::default();
        // All go before any comes, since two may have swapped names.
        for write in writes() {
            self.forget(write.key)?;
            match kind_and_id(write.key)? {
                (ISSUED, _) => {}
                (ROLE, id) => _ = touched.roles.insert(RoleId(id)),
                (_, id) => _ = touched.objects.insert(Space(id)),
            }
        }
        for write in writes().filter(|write| write.op != Op::Delete) {
            self.absorb(write.key, write.value)?;
        }
        Ok(touched)
    }

    /// Removes a key's record.
    fn forget(&mut self, key: &[u8]) -> Result<(), DecodeError> {
        let (kind, id) = kind_and_id(key)?;
        self.sizes.set((kind, id), 0);
        self.edits = None;
        match kind {
            ACCESS => drop(self.access.remove_mut(&Space(id))),
            POLICIES => drop(self.security.remove_mut(&Space(id))),
            ROLE => self.remove_role(RoleId(id)),
            SCHEMA => self.take_schema(Space(id)),
            RELATION => drop(self.take_relation(Space(id))),
            _ => self.issued = Default::default(),
        }
        Ok(())
    }

    pub(crate) fn absorb(&mut self, key: &[u8], value: &[u8]) -> Result<(), DecodeError> {
        let (kind, id) = kind_and_id(key)?;
        self.decoded_bytes += value.len() as u64;
        self.edits = None;
        if self.is_whole() {
            self.sizes.set((kind, id), value.len());
        }
        match kind {
            ACCESS => self.access.insert_mut(Space(id), Arc::new(decode(value)?)),
            ISSUED => self.issued = decode(value)?,
            POLICIES => self.security.insert_mut(Space(id), Arc::new(decode(value)?)),
            ROLE => self.put_role(decode(value)?),
            SCHEMA => self.insert_schema(decode(value)?),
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
        for id in self.touched_since(old) {
            changes.extend(difference(ACCESS, id, &old.access, &self.access));
            changes.extend(difference(RELATION, id, &old.relations, &self.relations));
        }
        if self.issued != old.issued {
            changes.push(change(ISSUED, 0, Some(&self.issued)));
        }
        changes.extend(differences(POLICIES, &old.security, &self.security, |id| id.0));
        changes.extend(differences(ROLE, &old.roles, &self.roles, |id| id.0));
        changes.extend(differences(SCHEMA, &old.schemas, &self.schemas, |id| id.0));
        if changes.len() == 1 {
            changes.clear();
        }
        changes.sort_by(|a, b| a.key.cmp(&b.key));
        changes
    }
}

fn difference<V: PartialEq + Serialize>(
    kind: u8,
    id: Space,
    old: &RedBlackTreeMapSync<Space, V>,
    new: &RedBlackTreeMapSync<Space, V>,
) -> Option<Change> {
    (!is_same(old.get(&id), new.get(&id))).then(|| change(kind, id.0, new.get(&id)))
}

fn differences<K: Ord, V: PartialEq + Serialize>(
    kind: u8,
    old: &RedBlackTreeMapSync<K, V>,
    new: &RedBlackTreeMapSync<K, V>,
    number: fn(&K) -> u32,
) -> Vec<Change> {
    if old.ptr_eq(new) {
        return Vec::new();
    }
    let (mut old, mut changes) =
        (old.iter().map(|(id, was)| (number(id), was)).peekable(), Vec::new());
    for (id, record) in new.iter().map(|(id, record)| (number(id), record)) {
        while let Some((gone, _)) = old.next_if(|(earlier, _)| *earlier < id) {
            changes.push(change::<V>(kind, gone, None));
        }
        if !is_same(old.next_if(|(same, _)| *same == id).map(|(_, was)| was), Some(record)) {
            changes.push(change(kind, id, Some(record)));
        }
    }
    changes.extend(old.map(|(gone, _)| change::<V>(kind, gone, None)));
    changes
}

fn change<V: Serialize>(kind: u8, id: u32, record: Option<&V>) -> Change {
    let key = [&spaces::CATALOG.prefix()[..], &[kind], &id.to_be_bytes()].concat();
    Change { key, value: record.map(encode) }
}

pub(crate) fn encode<V: Serialize>(record: &V) -> Vec<u8> {
    let mut value = vec![CATALOG_VERSION];
    serde_json::to_writer(&mut value, record).expect("a catalog record always encodes");
    value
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
