//! Parsed statements and their plans, shared by every session.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use daybook_catalog::{Catalog, SearchPath};
use daybook_evidence::read_log::meaning_of_query;
use daybook_format::Position;
use daybook_memory::Account;
use daybook_query::limits::unless_refused;
use daybook_query::{
    Binder, Bound, Carried, Earlier, EarlierPoints, Guards, Limits, OutputColumn, Parsed,
    ReadClause, ReadPoint, Viewer, ast,
};
use daybook_value::{Context, Result, SqlError, Type, Value};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::derived::{Derived, Keeper};
use crate::host::WatchedNames;
use crate::permit::{Needs, Permit};
use crate::pool::CommonShare;
use crate::request::Fingerprint;
use crate::transaction::Binding;
use crate::witness::meaning_of_write;
use crate::{Column, Layout, Outcome, Rows, Tag, syntax};

/// For the statements' texts. Their trees and plans are the [`Keeper`]'s.
const CACHE_BYTES: u64 = 32 << 20;
/// A longer statement seldom comes again.
const MAX_CACHED_SQL_BYTES: usize = 256 << 10;
/// Longer statements are not parsed or planned on a thread that serves other sessions.
pub const LONG_SQL_BYTES: usize = 8 << 10;

/// One statement's text, and what is always known of it.
pub struct Source {
    pub sql: Box<str>,
    pub at: Option<ReadClause>,
    pub outline: syntax::Outline,
    /// See [`Fingerprint::shape_of`].
    pub shape: OnceLock<Fingerprint>,
    pub is_write: bool,
    /// Set for the query that computes an argument of `EXECUTE`.
    pub(crate) argument_of: Option<Executed>,
    is_insert: bool,
    /// It is `SET CONSTRAINTS`, which counts as a write since it may test earlier ones.
    pub sets_constraints: bool,
    /// It is a query with `FOR UPDATE`.
    pub locks_rows: bool,
    pub is_shared: bool,
    /// It means the same with literals in place of its parameters.
    pub binds_like_literals: bool,
    declared: Vec<Option<Type>>,
    /// Whether its client gave any of those types.
    pub has_given_types: bool,
    /// It has been bound, so each of its names stands for something.
    has_known_names: AtomicBool,
    limits: Limits,
    derived: Arc<Derived>,
    keeper: Arc<Keeper>,
    /// Held by the sessions that have given it a name.
    pub(crate) text_share: CommonShare,
    /// The same for the description that was last given a name with it.
    pub(crate) columns_share: CommonShare,
}

/// The kind of statement that an `EXECUTE` names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Executed {
    Write,
    Other,
}

/// A statement bound against one catalog, under one path and one set of policies. It depends on no role
/// or other setting.
pub struct Planned {
    definitions_id: u64,
    pub(crate) path: SearchPath,
    /// The version of the catalog that it was first made with.
    pub made_at: Position,
    /// The catalog's version, if the plan depends on its roles and grants too.
    whole_version: Option<Position>,
    /// That catalog, kept only if the statement asks about it.
    pub catalog: Option<Arc<Catalog>>,
    pub plan: Plan,
    /// Set for a write whose catalog had committed. It runs under no other version of that.
    pub binding: Option<Arc<Binding>>,
    pub needs: Arc<Needs>,
    pub parameters: Vec<Type>,
    pub columns: Option<Arc<[Column]>>,
    /// 0 for an insert from the past.
    pub memory_bytes: usize,
    /// Held by the queries that keep it from being evicted.
    pub(crate) share: CommonShare,
}

impl Planned {
    pub fn guards(&self) -> &Guards {
        match &self.plan {
            Plan::Read(read) => &read.bound.guards,
            Plan::Write(write) => &write.bound().guards,
        }
    }
}

pub enum Plan {
    Read(Box<ReadPlan>),
    Write(Box<daybook_write::Plan>),
}

pub struct ReadPlan {
    pub query: daybook_query::Plan,
    pub bound: Bound,
    pub needs: Arc<Needs>,
    pub explain: Option<Explain>,
    /// Whether it names a system table or function, which may look at more than the rows.
    pub uses_system: bool,
}

impl ReadPlan {
    pub fn command(&self) -> &'static str {
        if self.explain.is_some() { "EXPLAIN" } else { "SELECT" }
    }

    /// Whether it gives the same rows each time that it runs at one position.
    pub fn is_repeatable(&self) -> bool {
        self.explain.is_none() && !self.query.is_volatile()
    }

    pub fn outcome(&self, layout: Layout, rows: Rows, permit: Permit) -> Outcome {
        let count = self.explain.is_none().then_some(rows.len() as u64);
        let outcome = Outcome::with_rows(Tag::new(self.command(), count), layout, rows);
        Outcome { permit: Some(permit), ..outcome }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Explain {
    Plan,
    Analyze,
}

type Key = (Box<str>, Vec<Type>);

#[derive(Clone)]
struct ByMemory;

impl Weighter<Key, Arc<Source>> for ByMemory {
    fn weight(&self, _: &Key, source: &Arc<Source>) -> u64 {
        (source.sql.len() + source.memory_bytes()) as u64
    }
}

pub struct Sources(Cache<Key, Arc<Source>, ByMemory>, Limits, Arc<Keeper>);

impl Sources {
    pub fn new(limits: Limits, plan_bytes: usize) -> Self {
        // Few shards, because a statement that is larger than a shard is not kept.
        let mut options = quick_cache::OptionsBuilder::new();
        options.shards(4).estimated_items_capacity(4096).weight_capacity(CACHE_BYTES);
        let options = options.build().expect("the cache's options are complete");
        let cache = Cache::with_options(options, ByMemory, Default::default(), Default::default());
        Self(cache, limits, Arc::new(Keeper::new(plan_bytes)))
    }

    /// `sql` is one statement. `Unknown` in `declared` leaves a type to be inferred.
    pub fn get(&self, sql: &str, declared: &[Type]) -> Result<Arc<Source>> {
        let parse = |is_shared| Source::parse(sql, declared, is_shared, self).map(Arc::new);
        if !syntax::is_shareable(sql) {
            return parse(false);
        }
        if sql.len() > MAX_CACHED_SQL_BYTES {
            return parse(true);
        }
        let key = (sql.into(), declared.to_vec());
        if let Some(source) = self.0.get(&key) {
            return Ok(source);
        }
        parse(true).inspect(|source| self.0.insert(key, Arc::clone(source)))
    }

    /// The query for an argument of `EXECUTE`. It is kept apart from a client's with the same text.
    pub(crate) fn argument(&self, sql: &str, of: Executed) -> Result<Arc<Source>> {
        let mut source = Source::parse(sql, &[], syntax::is_shareable(sql), self)?;
        source.argument_of = Some(of);
        Ok(Arc::new(source))
    }
}

impl Source {
    /// Whether its text has an `AS OF`.
    pub fn names_past(&self) -> bool {
        // Any arguments will do to tell a token.
        let arguments = || vec![Value::Int(0); self.declared_types().len()];
        let point = self.at.as_ref().map(|it| it.resolve(&arguments(), &<_>::default()));
        point.is_some_and(|it| !matches!(it, Ok(ReadPoint::AtLeast(_))))
    }

    /// Whether its text alone does not show that it reads only one position.
    pub fn may_name_several(&self) -> bool {
        self.at.as_ref().is_some_and(ReadClause::may_name_several)
    }

    /// What its clauses ask for. Only a query may have earlier points too.
    pub fn points(
        &self,
        arguments: &[Value],
        context: &Context,
    ) -> Result<Option<(ReadPoint, EarlierPoints)>> {
        let points = |clause: &ReadClause| match self.is_write {
            true => Ok((clause.resolve(arguments, context)?, EarlierPoints::default())),
            false => clause.resolve_all(arguments, context),
        };
        self.at.as_ref().map(points).transpose()
    }

    fn parse(sql: &str, declared: &[Type], is_shared: bool, sources: &Sources) -> Result<Self> {
        let Sources(_, limits, keeper) = sources;
        let (Parsed { statement, at }, tree_bytes) = parse_one(sql, *limits)?;
        let has_given_types = declared.iter().any(|&ty| ty != Type::Unknown);
        let mut declared = declared.iter().map(|&ty| (ty != Type::Unknown).then_some(ty)).collect();
        if let Some(clause) = &at {
            clause.declare(&mut declared);
        }
        let source = Self {
            locks_rows: matches!(&statement, ast::Statement::Query(it) if !it.locks.is_empty()),
            sql: sql.into(),
            binds_like_literals: syntax::binds_like_literals(&statement, &declared),
            at,
            outline: syntax::Outline::of(sql),
            shape: OnceLock::new(),
            is_write: daybook_write::is_write(&statement),
            argument_of: None,
            is_insert: daybook_write::is_insert(&statement),
            sets_constraints: Carried::of(&statement).is_some_and(|it| it.tag == "SET CONSTRAINTS"),
            is_shared,
            declared,
            has_given_types,
            has_known_names: AtomicBool::new(false),
            limits: *limits,
            derived: Arc::default(),
            keeper: Arc::clone(keeper),
            text_share: CommonShare::default(),
            columns_share: CommonShare::default(),
        };
        keeper.keep_tree(&source.derived, Arc::new(statement), tree_bytes);
        Ok(source)
    }

    /// About the first `max_bytes` of its text, for a role that may see none of its data.
    pub(crate) fn without_constants(&self, max_bytes: usize) -> String {
        let is_known = self.has_known_names.load(Ordering::Relaxed);
        let whole = is_known.then(|| daybook_query::without_constants(&self.sql, max_bytes));
        whole.flatten().unwrap_or_else(|| daybook_query::opening_keywords(&self.sql) + " ...")
    }

    /// Without its tree and its plans.
    pub fn memory_bytes(&self) -> usize {
        let parts = self.sql.len() + self.outline.memory_bytes() + size_of_val(&self.declared[..]);
        size_of::<Self>() + size_of::<Derived>() + parts
    }

    /// It is parsed again if it has been evicted.
    fn tree(&self) -> Result<Arc<ast::Statement>> {
        if let Some(tree) = self.derived.tree() {
            return Ok(tree);
        }
        let (parsed, bytes) = parse_one(&self.sql, self.limits)?;
        let tree = Arc::new(parsed.statement);
        self.keeper.keep_tree(&self.derived, Arc::clone(&tree), bytes);
        Ok(tree)
    }

    /// The parameters' types, as far as they are known without a catalog.
    pub fn declared_types(&self) -> Vec<Type> {
        let count = syntax::count_parameters(&self.sql).max(self.declared.len());
        (0..count).map(|place| self.declared_type(place)).collect()
    }

    /// `Unknown` if it is left to be inferred.
    pub fn declared_type(&self, place: usize) -> Type {
        self.declared.get(place).copied().flatten().unwrap_or(Type::Unknown)
    }

    fn cached_plan(
        &self,
        catalog: &Catalog,
        path: &SearchPath,
        viewer: Option<Viewer>,
    ) -> Option<Arc<Planned>> {
        self.derived.plan(path, |plan| {
            plan.definitions_id == catalog.definitions_id()
                && plan.whole_version.is_none_or(|version| version == catalog.version())
                && plan.guards().fit(viewer)
        })
    }

    /// A plan to describe the statement by. It has no policies, so a role that is under any cannot run it.
    pub fn plan(&self, catalog: &Arc<Catalog>, path: &SearchPath) -> Result<Arc<Planned>> {
        self.plan_for(catalog, path, None)
    }

    /// `path` is the one in effect. It may take long.
    pub fn plan_for(
        &self,
        catalog: &Arc<Catalog>,
        path: &SearchPath,
        viewer: Option<Viewer>,
    ) -> Result<Arc<Planned>> {
        self.cached_plan(catalog, path, viewer)
            .map_or_else(|| self.new_plan(catalog, (path, viewer), &self.limits.account()), Ok)
    }

    /// `None` if that would hold up the other sessions of this thread.
    pub fn plan_briefly(
        &self,
        catalog: &Arc<Catalog>,
        path: &SearchPath,
        viewer: Option<Viewer>,
    ) -> Result<Option<Arc<Planned>>> {
        let cached = self.cached_plan(catalog, path, viewer);
        if cached.is_some() || self.sql.len() > LONG_SQL_BYTES {
            return Ok(cached);
        }
        let account = self.limits.brief_account();
        match self.new_plan(catalog, (path, viewer), &account) {
            Err(_) if account.is_past_turnover() => Ok(None),
            planned => planned.map(Some),
        }
    }

    fn new_plan(
        &self,
        catalog: &Arc<Catalog>,
        asker: (&SearchPath, Option<Viewer>),
        account: &Account,
    ) -> Result<Arc<Planned>> {
        let tree = self.tree()?;
        let planned = account.charge(|| self.bind(&tree, catalog, asker, None, &[]))?;
        // The binder may have passed over an interruption, so such a plan is not kept.
        daybook_value::interrupt::check()?;
        let memory_bytes = account.bytes().max(self.sql.len());
        let planned = Arc::new(Planned { memory_bytes, ..planned });
        if catalog.version() != Position::UNCOMMITTED {
            self.keeper.keep_plan(&self.derived, &planned, catalog);
        }
        Ok(planned)
    }

    /// Whether `AS OF` in its text would be about a query inside a write.
    pub fn is_insert_with_clause(&self) -> bool {
        self.at.is_some() && self.is_insert
    }

    /// The plan of such an insert. It is not kept, and may take long.
    pub fn plan_from_past(
        &self,
        catalog: &Arc<Catalog>,
        asker: (&SearchPath, Option<Viewer>),
        past: &Catalog,
    ) -> Result<Arc<Planned>> {
        let tree = self.tree()?;
        self.limits
            .account()
            .charge(|| self.bind(&tree, catalog, asker, Some(past), &[]))
            .map(Arc::new)
    }

    /// The plan of a query of several positions. It is not kept, and may take long.
    pub fn plan_with_earlier(
        &self,
        latest: &Arc<Catalog>,
        asker: (&SearchPath, Option<Viewer>),
        earlier: &[Earlier],
    ) -> Result<Arc<Planned>> {
        let (tree, account) = (self.tree()?, self.limits.account());
        let planned = account.charge(|| self.bind(&tree, latest, asker, None, earlier))?;
        Ok(Arc::new(Planned { memory_bytes: account.bytes(), ..planned }))
    }

    fn bind(
        &self,
        statement: &ast::Statement,
        catalog: &Arc<Catalog>,
        asker: (&SearchPath, Option<Viewer>),
        past: Option<&Catalog>,
        earlier: &[Earlier],
    ) -> Result<Planned> {
        let bind = || self.bind_loosely(statement, catalog, asker, past, earlier);
        let planned = unless_refused(bind)?;
        self.has_known_names.store(!self.is_bound_as_it_runs(), Ordering::Relaxed);
        Ok(planned)
    }

    /// True of a change of schema.
    fn is_bound_as_it_runs(&self) -> bool {
        self.is_write && !self.is_shared
    }

    /// It may pass over a lack of memory.
    fn bind_loosely(
        &self,
        statement: &ast::Statement,
        catalog: &Arc<Catalog>,
        (path, viewer): (&SearchPath, Option<Viewer>),
        past: Option<&Catalog>,
        earlier: &[Earlier],
    ) -> Result<Planned> {
        let declared = self.declared.clone();
        let (plan, parameters, columns): (_, Vec<Type>, Option<Arc<[Column]>>);
        let names = WatchedNames::under(path);
        let needs;
        if self.is_write {
            let write =
                daybook_write::Plan::bind(statement, (catalog, past), (&names, viewer), declared)?;
            parameters = write.parameters().to_vec();
            columns = (!write.columns().is_empty()).then(|| to_columns(write.columns()));
            let meant = meaning_of_write(&write, Some(path));
            needs = Needs::new((write.reads(), meant), names.calls_receipt.get());
            plan = Plan::Write(Box::new(write));
        } else {
            let (query, explain) = query_of(statement, &self.sql)?;
            let mut binder =
                Binder::new(catalog, &names, declared).with_viewer(viewer).with_earlier(earlier);
            let query = binder.statement(query)?;
            let bound = binder.finish()?;
            parameters = bound.parameters.clone();
            columns = Some(match explain {
                Some(_) => [Column { name: "QUERY PLAN".into(), ty: Type::Text }].into(),
                None => to_columns(&query.columns()[..query.columns().len() - bound.locked.len()]),
            });
            let meant = meaning_of_query(&bound, path);
            needs = Needs::new((bound.clone(), meant), names.calls_receipt.get());
            let (uses_system, needs) = (names.is_used.get(), Arc::clone(&needs));
            plan = Plan::Read(Box::new(ReadPlan { query, bound, needs, explain, uses_system }));
        }
        let target = if let Plan::Write(write) = &plan { write.target() } else { None };
        let (bound, target) = (plan.bound(), target.map(|it| it.table));
        // Any other write is refused for having the clause at all.
        if let Some(clause) = self.at.as_ref().filter(|_| !self.is_write || self.is_insert) {
            clause.check_mentions(bound, target)?;
        }
        let shown = columns.iter().flat_map(|columns| columns.iter().map(|column| &column.ty));
        let uses_names = bound.uses_names
            || bound.uses_type_names
            || self.is_bound_as_it_runs()
            || shown.chain(&parameters).any(|ty| ty.is_object_name());
        let kept = (uses_names || names.reads_catalog.get()).then(|| Arc::clone(catalog));
        let whole_version = (self.is_write || kept.is_some()).then(|| catalog.version());
        let (definitions_id, made_at) = (catalog.definitions_id(), catalog.version());
        let binding = match &plan {
            Plan::Write(write) if made_at != Position::UNCOMMITTED => {
                Some(Arc::new(Binding::of_plan(write, catalog, past.is_some())))
            }
            _ => None,
        };
        Ok(Planned {
            definitions_id,
            path: path.clone(),
            made_at,
            whole_version,
            catalog: kept,
            plan,
            binding,
            needs,
            parameters,
            columns,
            memory_bytes: 0,
            share: CommonShare::default(),
        })
    }
}

impl Plan {
    pub fn bound(&self) -> &Bound {
        match self {
            Self::Read(read) => &read.bound,
            Self::Write(write) => write.bound(),
        }
    }
}

/// One statement, and the memory that its tree takes.
fn parse_one(sql: &str, limits: Limits) -> Result<(Parsed, usize)> {
    let account = limits.account();
    let [parsed] = account
        .charge(|| daybook_query::parse(sql))?
        .try_into()
        .map_err(|_| SqlError::syntax("expected one statement"))?;
    Ok((parsed, account.bytes().max(sql.len())))
}

pub fn to_columns(outputs: &[OutputColumn]) -> Arc<[Column]> {
    outputs.iter().map(|output| Column { name: output.name.clone(), ty: output.ty }).collect()
}

fn query_of<'a>(
    statement: &'a ast::Statement,
    sql: &str,
) -> Result<(&'a ast::Query, Option<Explain>)> {
    match statement {
        ast::Statement::Query(query) => Ok((query, None)),
        ast::Statement::Explain {
            statement,
            analyze,
            verbose: false,
            format: None,
            options,
            ..
        } => {
            let ast::Statement::Query(query) = &**statement else {
                return Err(SqlError::unsupported("EXPLAIN of anything but a query"));
            };
            let mut explain = if *analyze { Explain::Analyze } else { Explain::Plan };
            for option in options.iter().flatten() {
                match option.to_string().to_ascii_lowercase().as_str() {
                    "analyze" | "analyze true" | "analyze on" => explain = Explain::Analyze,
                    "costs off" | "costs false" | "format text" => {}
                    other => return Err(SqlError::unsupported(format!("EXPLAIN ({other})"))),
                }
            }
            Ok((query, Some(explain)))
        }
        _ => Err(syntax::refusal(sql)),
    }
}
