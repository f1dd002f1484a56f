//! The descriptions of a text that a pooler's client may hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, PUBLIC, SearchPath};
use daybook_format::Position;
use daybook_store::Reader;
use daybook_value::{Column, Result, Type};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_128};

use super::ledger::Ledgers;
use super::mark::{Age, Mark};
use super::{MAX_DEFINITIONS, definitions_of};
use crate::errors::unless_final;
use crate::plans::{Plan, Planned, Source};
use crate::statement::{Action, has_fixed_past};
use crate::syntax::Command;
use crate::transaction::Work;
use crate::{Expected, Session, Statement};

const MAX_PATHS: usize = 1 << 12;
const MAX_COMMANDS: usize = 1 << 16;
const HISTORY_BYTES: u64 = 16 << 20;

#[derive(Clone)]
pub struct Shape {
    pub parameters: Vec<Type>,
    pub columns: Arc<[Column]>,
}

impl Shape {
    fn of(planned: &Planned) -> Self {
        let columns = planned.columns.clone().unwrap_or_default();
        Self { parameters: planned.parameters.clone(), columns }
    }

    pub(super) fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.parameters) + size_of_val(&*self.columns)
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
pub(super) type TextId = u128;

/// A text's shapes from an age on, up to the catalog of this version.
type HistoryKey = (TextId, Age, Position);

#[derive(Clone)]
struct ByMemory;

impl<Key> Weighter<Key, Shapes> for ByMemory {
    fn weight(&self, _: &Key, shapes: &Shapes) -> u64 {
        (128 + shapes.iter().flat_map(|all| all.iter()).map(Shape::bytes).sum::<usize>()) as u64
    }
}

/// What the marks of a projection's clients refer to.
pub struct Descriptions {
    paths: Cache<u64, SearchPath>,
    pub(super) ledgers: Ledgers,
    commands: Cache<(u64, TextId), u64>,
    histories: Cache<HistoryKey, Shapes, ByMemory>,
    /// A text's first shape from an age on. A client with no renewal was told no other.
    firsts: Cache<(TextId, Age), Shapes, ByMemory>,
}

impl Default for Descriptions {
    fn default() -> Self {
        Self {
            paths: Cache::new(MAX_PATHS),
            ledgers: Ledgers::default(),
            commands: Cache::new(MAX_COMMANDS),
            histories: Cache::with_weighter(4096, HISTORY_BYTES, ByMemory),
            firsts: Cache::with_weighter(4096, HISTORY_BYTES, ByMemory),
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
        let Action::Planned(source) = &statement.0.action else {
            return self.note_shared_command(statement).await;
        };
        if !goes_by_marks(source) {
            return Ok(());
        }
        let now = self.age_of(statement)?;
        let version = self.shared().local_catalog()?.version();
        let mut mark = *self.mark_for(statement)?;
        if has_parameters && mark.typed_at == Position::ORIGIN {
            mark.typed_at = version;
        }
        mark.leaves_types_open |= has_parameters && !source.has_given_types;
        self.guest.mark = Some(mark);
        let columns = statement.0.description.clone().ok().flatten().unwrap_or_default();
        for part in
            [Described::Columns].into_iter().chain(has_parameters.then_some(Described::Parameters))
        {
            let known = self.shapes_on_record(source, part).await?;
            if matches!(known.as_deref(), Some([only]) if only.is(statement.parameters(), &columns))
            {
                continue;
            }
            let client = mark.identify();
            mark.has_renewals = true;
            if has_parameters {
                mark.typed_at = version;
            }
            // Should the renewal be forgotten, nothing else would show that the paths differ.
            if mark.age.path != now.path && known.is_none_or(|all| !all.is_empty()) {
                mark.age.path = 0;
            }
            self.guest.mark = Some(mark);
            let told =
                Shape { parameters: statement.parameters().into(), columns: Arc::clone(&columns) };
            self.change_entry((client, id_of(source)), |entry, _| entry.renew(part, told));
        }
        Ok(())
    }

    /// The columns of a `FETCH` or an `EXECUTE` have no history, so a hash of them is kept.
    async fn note_shared_command(&mut self, statement: &Statement) -> Result<()> {
        let Some((text, columns)) = self.shared_command(statement).await? else { return Ok(()) };
        let client = self.mark_for(statement)?.identify();
        self.shared().descriptions.commands.insert((client, text), hash_of(&columns));
        Ok(())
    }

    pub(super) async fn expected_of_command(&mut self, statement: &Statement) -> Result<Expected> {
        let Some((text, columns)) = self.shared_command(statement).await? else {
            return Ok(Expected::Any);
        };
        let told = self
            .guest
            .mark
            .and_then(|it| self.shared().descriptions.commands.get(&(it.client, text)));
        Ok(match told.is_none_or(|told| told == hash_of(&columns)) {
            true => Expected::Columns(columns),
            false => Expected::Unsure,
        })
    }

    async fn shared_command(
        &mut self,
        statement: &Statement,
    ) -> Result<Option<(TextId, Arc<[Column]>)>> {
        let Action::Command(command @ (Command::Fetch { .. } | Command::Execute { .. })) =
            &statement.0.action
        else {
            return Ok(None);
        };
        let Some(text) = id_of_command(command).filter(|_| statement.is_shared()) else {
            return Ok(None);
        };
        let columns = unless_final(Box::pin(self.describe_statement(statement)).await)?.flatten();
        Ok(columns.map(|it| (text, it)))
    }

    /// Call when a statement that is not shared is described. asyncpg uses two kinds of description
    /// apart from their statements: an unnamed one's, and that of its query of a table, for a load.
    pub async fn note_own_description(&mut self, statement: &Statement, name: &str) -> Result<()> {
        match &statement.0.action {
            Action::Planned(source)
                if !source.has_given_types
                    && (name.is_empty() || source.sql.ends_with("\" LIMIT 1")) =>
            {
                self.note_shared_description(statement, true).await
            }
            _ => Ok(()),
        }
    }

    /// The shapes that asyncpg may have kept from its query of a table.
    pub(in crate::session) async fn shapes_probed(&self, probe: &Arc<Source>) -> Result<Shapes> {
        match self.guest.mark {
            Some(_) => self.shapes_told(probe, Described::Columns).await,
            None => Ok(Some(Arc::default())),
        }
    }

    /// No later than the catalog that a statement was prepared with.
    pub(super) fn age_of(&self, statement: &Statement) -> Result<Age> {
        let today = self.shared().local_catalog()?;
        let work = self.work.as_ref();
        let own = work.and_then(Work::snapshot_catalog).or(work.and_then(Work::committed_catalog));
        let older = own.map(|it| it.version()).into_iter().chain(self.settings().as_of);
        let since =
            older.fold(statement.0.told.lock().taken.map_or(today.version(), |it| it.1), Ord::min);
        Ok(Age { since, path: self.path_id(&today) })
    }

    pub(super) fn present_age(&self) -> Result<Age> {
        let today = self.shared().local_catalog()?;
        Ok(Age { since: today.version(), path: self.path_id(&today) })
    }

    /// A text's shape under just the path and the catalog of an age, unless it did not fit them.
    pub(super) async fn shapes_at(&self, source: &Arc<Source>, age: Age) -> Result<Shapes> {
        let (catalogs, latest) =
            (&self.shared().catalogs, self.shared().projection.view().latest());
        let path = self.shared().descriptions.paths.get(&age.path);
        let Some(path) = path.filter(|_| age.since <= latest.position()) else { return Ok(None) };
        let then = latest.view().at(age.since.max(latest.horizon()))?;
        if then.position() > age.since && catalogs.of(&then)?.version() > age.since {
            return Ok(None);
        }
        let planned = Box::pin(self.plan_under(source, path, catalogs.definitions(&then)?)).await;
        Ok(Some(unless_final(planned)?.iter().map(|it| Shape::of(it)).collect()))
    }

    fn path_id(&self, today: &Catalog) -> u64 {
        let path = self.path(today, today);
        let (id, paths) = (xxh3_64(path.to_string().as_bytes()), &self.shared().descriptions.paths);
        if paths.get(&id).is_none() {
            paths.insert(id, path);
        }
        id
    }

    /// Each shape in which the client may have had this part described, on any connection. With no
    /// mark, that is any which is retained.
    pub(in crate::session) async fn shapes_told(
        &self,
        source: &Arc<Source>,
        part: Described,
    ) -> Result<Shapes> {
        match (self.shapes_on_record(source, part).await?, self.guest.mark) {
            // It was described under another path, and that renewal is not known here.
            (Some(shapes), Some(Mark { age, .. })) if shapes.is_empty() => {
                let today = self.shared().local_catalog()?;
                let planned = unless_final(self.plan(source, Arc::clone(&today)).await)?;
                if planned.is_some_and(|it| names_in(&it).any(|name| has_namesakes(&today, &name)))
                {
                    return Ok(None);
                }
                self.shapes_from(source, Age { path: self.path_id(&today), ..age }).await
            }
            (shapes, _) => Ok(shapes),
        }
    }

    async fn shapes_on_record(&self, source: &Arc<Source>, part: Described) -> Result<Shapes> {
        let latest = self.shared().projection.view().latest();
        let path = self.path_id(&*self.shared().catalogs.of(&latest)?);
        let renewal = self.read_entry(id_of(source), |entry| entry.renewal(part)).flatten();
        let age = match self.guest.mark {
            Some(mark) if mark.typed_at > latest.position() => return Ok(None),
            Some(_) if renewal.is_some() => return Ok(renewal),
            Some(mark) => mark.age,
            None => Age { since: latest.horizon(), path },
        };
        let shapes = self.shapes_from(source, age).await?;
        if shapes.is_none() && self.guest.mark.is_some_and(|it| !it.has_renewals) {
            return Ok(self.shared().descriptions.firsts.get(&(id_of(source), age)).flatten());
        }
        Ok(shapes)
    }

    pub(super) async fn shapes_from(&self, source: &Arc<Source>, age: Age) -> Result<Shapes> {
        let (known, latest) =
            (&self.shared().descriptions, self.shared().projection.view().latest());
        let today = self.shared().catalogs.of(&latest)?;
        let key = (id_of(source), age, today.version());
        if let Some(shapes) = known.histories.get(&key) {
            return Ok(shapes);
        }
        let path = known.paths.get(&age.path).filter(|_| age.since <= latest.position());
        let Some(path) = path else { return Ok(None) };
        let shapes = Box::pin(self.shapes_since(source, (age.since, &path), today)).await?;
        known.histories.insert(key, shapes.clone());
        if let Some([_]) = shapes.as_deref() {
            known.firsts.insert((key.0, age), shapes.clone());
        }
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
        // The schema that it began with has expired.
        if has_changed
            && since < horizon
            && self.shared().catalogs.of(&latest.view().at(horizon)?)?.version() > since
            && !self.is_same_at_horizon(source, (since, path), horizon).await?
        {
            return Ok(None);
        }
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
                        due.extend((!done.contains(&start)).then_some(start));
                    }
                }
            }
            let Some(position) = due.pop_first() else { return Ok(Some(shapes.into())) };
            if done.len() + due.len() > MAX_DEFINITIONS {
                return Ok(None);
            }
            done.insert(position);
            catalog = self.shared().catalogs.definitions(&latest.view().at(position)?)?;
        }
    }

    /// Whether a text is known to have named the same definitions from `since` up to the horizon.
    async fn is_same_at_horizon(
        &self,
        source: &Arc<Source>,
        (since, path): (Position, &SearchPath),
        horizon: Position,
    ) -> Result<bool> {
        let oldest = self.shared().projection.view().at(horizon)?;
        let catalog = self.shared().catalogs.definitions(&oldest)?;
        let planned = self.plan_under(source, path.clone(), Arc::clone(&catalog)).await;
        let Some(planned) = unless_final(planned)? else { return Ok(false) };
        let names = BTreeSet::from_iter(names_in(&planned));
        // A namesake in an earlier schema leaves no trace once it has been dropped and has expired.
        let may_have_been_hidden = |name: &String| {
            let found = catalog.resolve(path, None, name);
            found.is_some_and(|it| path.iter().next() != Some(it.schema()))
        };
        if names.iter().any(may_have_been_hidden) {
            return Ok(false);
        }
        let starts = self.caller().on_thread(move || definitions_of(&oldest, &names)).await??;
        Ok(starts.iter().flatten().all(|start| *start <= since))
    }
}

/// A query of one fixed past has only one shape.
pub(in crate::session) fn goes_by_marks(source: &Source) -> bool {
    source.is_write || !has_fixed_past(source)
}

fn names_in(planned: &Planned) -> impl Iterator<Item = String> {
    let target = if let Plan::Write(write) = &planned.plan { write.target() } else { None };
    let read = planned.plan.bound().relations.iter().map(|used| used.name.clone());
    read.chain(target.map(|it| it.table.name.clone()))
}

fn has_namesakes(catalog: &Catalog, name: &str) -> bool {
    let others = catalog.schemas().map(|it| &*it.name).filter(|it| *it != PUBLIC);
    others.chain([PUBLIC]).filter_map(|it| catalog.relation_in(it, name)).nth(1).is_some()
}

fn hash_of(columns: &[Column]) -> u64 {
    let mut hash = Xxh3::new();
    for column in columns {
        hash.update(column.name.as_bytes());
        hash.update(&u64::from(column.ty.oid()).to_be_bytes());
    }
    hash.digest()
}

/// `None` unless the command's description depends on a query.
pub(super) fn id_of_command(command: &Command) -> Option<TextId> {
    matches!(command, Command::Declare { .. } | Command::Fetch { .. } | Command::Execute { .. })
        .then(|| xxh3_128(format!("{command:?}").as_bytes()))
}

pub(super) fn id_of(source: &Source) -> TextId {
    let mut hash = Xxh3::new();
    hash.update(source.sql.as_bytes());
    source.declared_types().iter().for_each(|ty| hash.update(&ty.oid().to_le_bytes()));
    hash.digest128()
}
