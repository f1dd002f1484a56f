//! Catalogs already decoded, by version.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_format::{Position, key};
use daybook_lock::RwLock;
use daybook_store::{Reader, Snapshot};
use daybook_value::SqlError;

use crate::Catalog;

/// How many catalogs are kept. The oldest version goes first.
const CAPACITY: usize = 64;

/// One for each process. It must only ever see readers of one cluster.
#[derive(Debug, Default)]
pub struct CatalogCache {
    by_version: RwLock<BTreeMap<Position, Cached>>,
}

#[derive(Debug)]
struct Cached {
    catalog: Arc<Catalog>,
    /// It is the catalog of every position from its version up to here.
    through: Position,
}

impl CatalogCache {
    /// The catalog at a snapshot's position. Usually reads nothing.
    pub fn of(&self, snapshot: &Snapshot) -> Result<Arc<Catalog>, SqlError> {
        let (position, changed) = (snapshot.position(), snapshot.view().schema_changed());
        if let Some((&version, cached)) = self.by_version.read().range(..=position).next_back()
            && (version == changed || position <= cached.through)
        {
            return Ok(Arc::clone(&cached.catalog));
        }
        let catalog = self.read(snapshot)?;
        if let Some(cached) = self.by_version.write().get_mut(&catalog.version()) {
            cached.through = cached.through.max(position);
        }
        Ok(catalog)
    }

    /// The catalog that any reader sees, with a transaction's own changes. Reads one key.
    pub fn read(&self, reader: &dyn Reader) -> Result<Arc<Catalog>, SqlError> {
        let version = reader.get(key::SCHEMA)?.map_or(Position::ORIGIN, |found| found.position);
        if let Some(cached) = self.by_version.read().get(&version) {
            return Ok(Arc::clone(&cached.catalog));
        }
        let catalog = Arc::new(Catalog::load(reader, version)?);
        if version == Position::UNCOMMITTED {
            return Ok(catalog);
        }
        let mut by_version = self.by_version.write();
        if by_version.len() >= CAPACITY {
            by_version.pop_first();
        }
        let cached = by_version.entry(version).or_insert(Cached { catalog, through: version });
        Ok(Arc::clone(&cached.catalog))
    }
}
