//! The descriptions of a text that a pooler's client may hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, SearchPath};
use daybook_format::{ClusterVersion, Position};
use daybook_query::ReadPoint;
use daybook_store::Reader;
use daybook_value::{Column, Result, Type};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::mark::{Age, Mark};
use super::{MAX_DEFINITIONS, definitions_of};
use crate::errors::unless_final;
use crate::plans::{Plan, Planned, Source};
use crate::statement::{Action, has_fixed_past};
use crate::transaction::Work;
use crate::{Expected, Session, Statement};

const MAX_RENEWALS: usize = 1 << 18;
const MAX_PATHS: usize = 1 << 12;
const HISTORY_BYTES: u64 = 16 << 20;

pub struct Shape {
    pub parameters: Vec<Type>,
    pub columns: Arc<[Column]>,
}

impl Shape {
    fn of(planned: &Planned) -> Self {
        let columns = planned.columns.clone().unwrap_or_default();
        Self { parameters: planned.parameters.clone(), columns }
    }

    fn is(&self, parameters: &[Type], columns: &[Column]) -> bool {
        self.parameters == parameters
            && Expected::Columns(Arc::clone(&self.columns)).allows(columns)
    }
}

/// `None` if they cannot all be found.
pub type Shapes = Option<Arc<[Shape]>>;

/// A portal's description renews only the columns.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Described {
    Columns,
    Parameters,
}

/// A hash of a text, and of the types that were declared with it.
type TextId = u128;

/// A text's shapes from an age on, up to the catalog of this version.
type HistoryKey = (TextId, Age, Position);

#[derive(Clone)]
struct ByMemory;

impl Weighter<HistoryKey, Shapes> for ByMemory {
    fn weight(&self, _: &HistoryKey, shapes: &Shapes) -> u64 {
        let bytes = |it: &Shape| size_of_val(&*it.parameters) + size_of_val(&*it.columns);
        (128 + shapes.iter().flat_map(|all| all.iter()).map(bytes).sum::<usize>()) as u64
    }
}

/// What the marks of a projection's clients refer to.
pub struct Descriptions {
    paths: Cache<u64, SearchPath>,
    renewals: Cache<(u64, TextId, Described), Age>,
    histories: Cache<HistoryKey, Shapes, ByMemory>,
}

impl Default for Descriptions {
    fn default() -> Self {
        Self {
            paths: Cache::new(MAX_PATHS),
            renewals: Cache::new(MAX_RENEWALS),
            histories: Cache::with_weighter(4096, HISTORY_BYTES, ByMemory),
        }
    }
}

impl Session {
    /// Call when a shared statement, or a portal of it, is described. A portal has no parameters.
    pub async fn note_shared_description(
        &mut self,
        statement: &Statement,
        has_parameters: bool,
    ) -> Result<()> {
        let Action::Planned(source) = &statement.0.action else { return Ok(()) };
        if !self.goes_by_marks(source) {
            return Ok(());
        }
        let now = self.age_of(statement)?;
        let mut mark = *self.guest.mark.get_or_insert(Mark { age: now, client: 0 });
        let columns = statement.0.description.clone().ok().flatten().unwrap_or_default();
        for part in
            [Described::Columns].into_iter().chain(has_parameters.then_some(Described::Parameters))
        {
            let known = self.shapes_told(source, part).await?;
            if matches!(known.as_deref(), Some([only]) if only.is(statement.parameters(), &columns))
            {
                continue;
            }
            if mark.client == 0 {
                mark.client = daybook_runtime::random::<u64>().max(1);
            }
            // Should the renewal be forgotten, nothing else would show that the paths differ.
            if mark.age.path != now.path && known.is_none_or(|all| !all.is_empty()) {
                mark.age.path = 0;
            }
            self.guest.mark = Some(mark);
            self.shared().descriptions.renewals.insert((mark.client, id_of(source), part), now);
        }
        Ok(())
    }

    /// No later than the catalog that a statement was prepared with.
    fn age_of(&self, statement: &Statement) -> Result<Age> {
        let today = self.shared().local_catalog()?;
        let work = self.work.as_ref();
        let own = work.and_then(Work::snapshot_catalog).or(work.and_then(Work::committed_catalog));
        let older = own.map(|it| it.version()).into_iter().chain(self.settings().as_of);
        let since =
            older.fold(statement.0.told.lock().taken.map_or(today.version(), |it| it.1), Ord::min);
        Ok(Age { since, path: self.path_id(&today) })
    }

    fn path_id(&self, today: &Catalog) -> u64 {
        let path = self.path(today, today);
        let (id, paths) = (xxh3_64(path.to_string().as_bytes()), &self.shared().descriptions.paths);
        if paths.get(&id).is_none() {
            paths.insert(id, path);
        }
        id
    }

    /// A projection of 0.5.0 would refuse a mark. A query of one fixed past has only one shape.
    pub(in crate::session) fn goes_by_marks(&self, source: &Source) -> bool {
        self.shared().has_version(ClusterVersion::SEVENTH)
            && (source.is_write || !has_fixed_past(source))
    }

    /// Each shape in which the client may have had this part described, on any connection. With no
    /// mark, that is any which is retained.
    pub(in crate::session) async fn shapes_told(
        &self,
        source: &Arc<Source>,
        part: Described,
    ) -> Result<Shapes> {
        let (known, text) = (&self.shared().descriptions, id_of(source));
        let latest = self.shared().projection.view().latest();
        let today = self.shared().catalogs.of(&latest)?;
        let path = self.path_id(&today);
        let age = match self.guest.mark {
            Some(Mark { age, client }) => known.renewals.get(&(client, text, part)).unwrap_or(age),
            None => Age { since: latest.horizon(), path },
        };
        let key = (text, age, today.version());
        if let Some(shapes) = known.histories.get(&key) {
            return Ok(shapes);
        }
        let path = known.paths.get(&age.path).filter(|_| age.since <= latest.position());
        let Some(path) = path else { return Ok(None) };
        let shapes = Box::pin(self.shapes_since(source, (age.since, &path), today)).await?;
        known.histories.insert(key, shapes.clone());
        Ok(shapes)
    }

    async fn shapes_since(
        &self,
        source: &Arc<Source>,
        (since, path): (Position, &SearchPath),
        mut catalog: Arc<Catalog>,
    ) -> Result<Shapes> {
        let (mut shapes, mut names) = (Vec::<Shape>::new(), BTreeSet::new());
        let (mut due, mut done) = (BTreeSet::new(), BTreeSet::new());
        let (has_changed, latest) =
            (since < catalog.version(), self.shared().projection.view().latest());
        let horizon = latest.horizon();
        due.extend(has_changed.then(|| since.max(horizon)));
        loop {
            if let Some(then) = unless_final(self.plan_under(source, path.clone(), catalog).await)?
            {
                let shape = Shape::of(&then);
                if !shapes.iter().any(|it| it.is(&shape.parameters, &shape.columns)) {
                    shapes.push(shape);
                }
                // A view may have read other tables then.
                let new =
                    BTreeSet::from_iter(names_in(&then).filter(|it| names.insert(it.clone())));
                if has_changed && !new.is_empty() {
                    let latest = latest.clone();
                    let starts = self.caller().on_thread(move || definitions_of(&latest, &new));
                    for start in starts.await??.into_iter().flatten().filter(|it| *it > since) {
                        // The definition before it has expired.
                        if start <= horizon {
                            return Ok(None);
                        }
                        due.extend((!done.contains(&start)).then_some(start));
                    }
                }
            }
            let Some(position) = due.pop_first() else { return Ok(Some(shapes.into())) };
            if done.len() + due.len() > MAX_DEFINITIONS {
                return Ok(None);
            }
            done.insert(position);
            catalog = self.definitions_at(Some(ReadPoint::AsOf(position))).await?;
        }
    }
}

fn names_in(planned: &Planned) -> impl Iterator<Item = String> {
    let target = if let Plan::Write(write) = &planned.plan { write.target() } else { None };
    let read = planned.plan.bound().relations.iter().map(|used| used.name.clone());
    read.chain(target.map(|it| it.table.name.clone()))
}

fn id_of(source: &Source) -> TextId {
    let mut hash = Xxh3::new();
    hash.update(source.sql.as_bytes());
    source.declared_types().iter().for_each(|ty| hash.update(&ty.oid().to_le_bytes()));
    hash.digest128()
}
