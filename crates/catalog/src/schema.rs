//! Schemas. A cluster starts with `public`, which has no record until a statement needs to change it.

use std::sync::{Arc, LazyLock};

use daybook_format::Space;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Privileges, RoleId, spaces};

/// The name of the schema that a cluster starts with.
pub const PUBLIC: &str = "public";
/// These have no records, and no statement may change them.
pub const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "daybook"];

static FIRST: LazyLock<Schema> = LazyLock::new(|| Schema::new(spaces::PUBLIC_SCHEMA, public()));

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Holds no keys. Names the schema in grants.
    pub id: Space,
    /// Invariant: its relations' definitions have it too, so that each tells its whole name.
    pub name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub comment: Option<String>,
    /// Its record and its grants stay, to govern the past of what was dropped in it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_dropped: bool,
}

impl Schema {
    pub fn new(id: Space, name: String) -> Self {
        Self { id, name, comment: None, is_dropped: false }
    }
}

pub(crate) fn public() -> String {
    PUBLIC.to_owned()
}

pub(crate) fn is_public(schema: &str) -> bool {
    schema == PUBLIC
}

/// Only a whole catalog has schemas.
impl Catalog {
    /// The first schema, for as long as it has no record. Until then every role has `USAGE` on it,
    /// though its grants do not say so.
    pub fn unrecorded_schema(&self) -> Option<&Schema> {
        (!self.schemas.contains_key(&spaces::PUBLIC_SCHEMA)).then(|| &*FIRST)
    }

    pub fn schema(&self, name: &str) -> Option<&Schema> {
        match self.schema_names.get(name) {
            Some(&id) => self.schema_by_id(id),
            None => self.unrecorded_schema().filter(|_| is_public(name)),
        }
    }

    /// It may have been dropped.
    pub fn schema_by_id(&self, id: Space) -> Option<&Schema> {
        let first = || self.unrecorded_schema().filter(|first| first.id == id);
        self.schemas.get(&id).map(Arc::as_ref).or_else(first)
    }

    /// In order of creation.
    pub fn schemas(&self) -> impl Iterator<Item = &Schema> {
        let recorded = self.schemas.values().map(Arc::as_ref).filter(|it| !it.is_dropped);
        self.unrecorded_schema().into_iter().chain(recorded)
    }

    pub fn dropped_schemas(&self) -> impl Iterator<Item = &Schema> {
        self.schemas.values().map(Arc::as_ref).filter(|it| it.is_dropped)
    }

    /// Where a relation is, or was when it was dropped. `None` for Daybook's own tables.
    pub fn schema_of(&self, relation: Space) -> Option<&Schema> {
        if relation < spaces::FIRST_USER || self.schemas.contains_key(&relation) {
            return None;
        }
        self.schema_by_id(self.access(relation)?.schema)
    }

    /// Adds a schema, or replaces the one with its id. It needs cluster version 6.
    pub fn put_schema(&mut self, schema: Schema) {
        if self.unrecorded_schema().is_some_and(|first| first.id == schema.id) {
            let grants = &mut self.access_mut(schema.id).grants;
            grants.entry(RoleId::PUBLIC).or_default().insert(Privileges::USAGE);
        }
        self.insert_schema(schema);
    }

    pub(crate) fn insert_schema(&mut self, schema: Schema) {
        self.take_schema(schema.id);
        if !schema.is_dropped {
            self.schema_names.insert_mut(schema.name.clone(), schema.id);
        }
        self.schemas.insert_mut(schema.id, Arc::new(schema));
    }

    pub(crate) fn take_schema(&mut self, id: Space) {
        if let Some(old) = self.schemas.get(&id).filter(|old| !old.is_dropped) {
            self.schema_names.remove_mut(&old.name);
        }
        self.schemas.remove_mut(&id);
    }
}
