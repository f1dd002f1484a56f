//! Catalogs already decoded. A new one is made from a near one and the records that differ.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use daybook_format::{Position, key};
use daybook_lock::RwLock;
use daybook_store::{Reader, Snapshot};
use daybook_value::Result;

use crate::record::{Scope, relations_range};
use crate::{Catalog, RoleId, SearchPath};

/// Few but today's are wanted.
const WHOLE_CAPACITY: usize = 16;
/// These share all that they have in common.
const DEFINITIONS_CAPACITY: usize = 8192;
const MAX_AGE_BYTES: u64 = 128 << 20;

/// One for each process. It must only ever see readers of one cluster.
#[derive(Debug)]
pub struct CatalogCache {
    /// A catalog goes once this much has been decoded after it, since it may hold what that replaced.
    max_age_bytes: u64,
    whole: RwLock<Versions>,
    definitions: RwLock<Versions>,
    timeline: RwLock<Timeline>,
    decoded_bytes: AtomicU64,
}

#[derive(Debug, Default)]
struct Versions {
    by_version: BTreeMap<Position, Arc<Catalog>>,
    /// In order of arrival.
    order: VecDeque<Position>,
}

/// The entries that changed a table's or a view's definition.
#[derive(Clone, Debug, Default)]
struct Timeline {
    /// Rising. The first stands for all that came before it, and is a horizon.
    changes: Vec<Position>,
    through: Position,
}

impl Default for CatalogCache {
    fn default() -> Self {
        Self::beside(usize::MAX)
    }
}

impl CatalogCache {
    /// One that stays well below the memory that the process gives its statements.
    pub fn beside(statement_bytes: usize) -> Self {
        let (whole, definitions, timeline, decoded_bytes) = Default::default();
        let max_age_bytes = MAX_AGE_BYTES.min(statement_bytes as u64 / 16);
        Self { max_age_bytes, whole, definitions, timeline, decoded_bytes }
    }

    /// The catalog at a snapshot's position. For a recent one, it usually reads nothing.
    pub fn of(&self, snapshot: &Snapshot) -> Result<Arc<Catalog>> {
        let version = match snapshot.view().schema_changed() {
            changed if changed <= snapshot.position() => changed,
            _ => version_in(snapshot)?,
        };
        self.find(snapshot, version, Scope::Whole)
    }

    /// The tables and views at a snapshot's position, perhaps without the roles and grants. Changes
    /// to those cost it nothing.
    pub fn definitions(&self, snapshot: &Snapshot) -> Result<Arc<Catalog>> {
        if snapshot.view().schema_changed() <= snapshot.position() {
            return self.of(snapshot);
        }
        let known = self.timeline.read().version_at(snapshot.position());
        let version = match known {
            Some(version) => Some(version),
            None => self.extend_timeline(snapshot)?,
        };
        match version {
            Some(version) => self.find(snapshot, version, Scope::Definitions),
            None => self.of(snapshot),
        }
    }

    /// The same, with all that [`SearchPath::in_effect`] needs. Only a whole catalog tells whether a
    /// name that the path would skip was then that of a schema which the role may use.
    pub fn definitions_under(
        &self,
        snapshot: &Snapshot,
        path: &SearchPath,
        role: RoleId,
    ) -> Result<Arc<Catalog>> {
        let then = self.definitions(snapshot)?;
        if then.is_whole() {
            return Ok(then);
        }
        let today = self.of(&snapshot.view().latest())?;
        let kept = path.in_effect(role, &then, &today);
        let needs_id = |name: &str| {
            then.relation_names.contains_key(name)
                && (kept.iter().all(|it| it != name) || today.schema(name).is_none())
        };
        if path.names(role, &today).any(needs_id) { self.of(snapshot) } else { Ok(then) }
    }

    /// It holds no lock while it reads. A read may wait for a peer's answer, which only the thread
    /// that next wants the lock could deliver.
    fn extend_timeline(&self, snapshot: &Snapshot) -> Result<Option<Position>> {
        let mut longer = self.timeline.read().clone();
        let version = longer.extend(snapshot)?;
        let mut timeline = self.timeline.write();
        if timeline.through <= longer.through {
            *timeline = longer;
        }
        Ok(version)
    }

    /// The catalog that any reader sees, with a transaction's own changes. It may read all of it.
    pub fn read(&self, reader: &dyn Reader) -> Result<Arc<Catalog>> {
        let version = version_in(reader)?;
        match self.whole.read().by_version.get(&version) {
            Some(cached) => Ok(Arc::clone(cached)),
            None => Catalog::load(reader, version, Scope::Whole).map(Arc::new),
        }
    }

    fn find(&self, snapshot: &Snapshot, version: Position, scope: Scope) -> Result<Arc<Catalog>> {
        let (versions, capacity) = match scope {
            Scope::Whole => (&self.whole, WHOLE_CAPACITY),
            Scope::Definitions => (&self.definitions, DEFINITIONS_CAPACITY),
        };
        if let Some(cached) = versions.read().by_version.get(&version) {
            return Ok(Arc::clone(cached));
        }
        daybook_memory::uncharged(|| {
            let near = versions.read().near(version, snapshot);
            let mut catalog = match near {
                Some((at, near)) => near.moved(at, snapshot, version)?,
                None => Catalog::load(snapshot, version, scope)?,
            };
            let bytes = catalog.decoded_bytes;
            catalog.age_bytes = self.decoded_bytes.fetch_add(bytes, Relaxed) + bytes;
            Ok(versions.write().insert(catalog, capacity, self.max_age_bytes))
        })
    }
}

fn version_in(reader: &dyn Reader) -> Result<Position> {
    Ok(reader.get(key::SCHEMA)?.map_or(Position::ORIGIN, |found| found.position))
}

impl Versions {
    /// A neighbour of `version`, with a position that has it and that `snapshot` can compare with.
    fn near(&self, version: Position, snapshot: &Snapshot) -> Option<(Position, Arc<Catalog>)> {
        let readable = snapshot.horizon()..=snapshot.view().tip().position;
        let sides = self.by_version.range(..version).next_back().into_iter();
        let sides = sides.chain(self.by_version.range(version..).next());
        let sides = sides.filter(|(at, _)| readable.contains(at));
        let (&at, near) = sides.min_by_key(|(at, _)| at.get().abs_diff(version.get()))?;
        Some((at, Arc::clone(near)))
    }

    /// The newest version is never the one to go.
    fn insert(&mut self, catalog: Catalog, capacity: usize, max_age_bytes: u64) -> Arc<Catalog> {
        let version = catalog.version();
        if let Some(first) = self.by_version.get(&version) {
            return Arc::clone(first);
        }
        let newest = self.by_version.keys().next_back().copied();
        let is_aged = |old: &Catalog| old.age_bytes + max_age_bytes < catalog.age_bytes;
        while let Some(place) = self.order.iter().position(|&old| Some(old) != newest)
            && (self.order.len() >= capacity || is_aged(&self.by_version[&self.order[place]]))
            && let Some(old) = self.order.remove(place)
        {
            self.by_version.remove(&old);
        }
        self.order.push_back(version);
        Arc::clone(self.by_version.entry(version).or_insert(Arc::new(catalog)))
    }
}

impl Timeline {
    fn version_at(&self, position: Position) -> Option<Position> {
        let last = self.changes.partition_point(|&change| change <= position).checked_sub(1)?;
        (position <= self.through).then(|| self.changes[last])
    }

    /// Brings it up to the snapshot's view. `None` if the snapshot is older than all of it.
    fn extend(&mut self, snapshot: &Snapshot) -> Result<Option<Position>> {
        let latest = snapshot.view().latest();
        if snapshot.position() > self.through || self.changes.is_empty() {
            if self.changes.is_empty() || self.through < latest.horizon() {
                *self = Self { changes: vec![latest.horizon()], through: latest.horizon() };
            }
            let (after, through) = (self.through, latest.position());
            let (mut records, mut changes) =
                (latest.history_within(&relations_range(), after, through)?, Vec::new());
            while let Some(record) = records.next()? {
                changes.extend(Some(record.position).filter(|&position| position > after));
            }
            changes.sort_unstable();
            changes.dedup();
            self.changes.append(&mut changes);
            self.through = through;
        }
        Ok(self.version_at(snapshot.position()))
    }
}
