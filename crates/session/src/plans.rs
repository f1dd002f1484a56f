//! Parsed statements and their plans, shared by every session.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::Catalog;
use daybook_format::Position;
use daybook_lock::RwLock;
use daybook_memory::Account;
use daybook_query::{Binder, Bound, Limits, OutputColumn, Parsed, ast};
use daybook_value::{Result, SqlError, Type};
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::host::WatchedNames;
use crate::permit::Needs;
use crate::{Column, Layout, Outcome, Rows, Tag, syntax};

/// About what a byte of SQL takes once it is a tree and a plan.
const MEMORY_PER_SQL_BYTE: usize = 150;
const CACHE_BYTES: u64 = 128 << 20;
/// Catalog versions that one statement keeps a plan for. Auditors read several at once.
const PLANS_PER_SOURCE: usize = 16;
/// Longer statements are not parsed or planned on a thread that serves other sessions.
pub const LONG_SQL_BYTES: usize = 8 << 10;

/// One statement's text and tree.
pub struct Source {
    pub sql: Box<str>,
    pub parsed: Parsed,
    pub outline: syntax::Outline,
    pub is_write: bool,
    /// It is a query with `FOR UPDATE`.
    pub locks_rows: bool,
    pub is_shared: bool,
    /// It sorts or groups by a bare parameter, where a number would have meant a column.
    pub has_parameter_as_key: bool,
    declared: Vec<Option<Type>>,
    limits: Limits,
    /// Oldest first.
    plans: RwLock<Vec<(Arc<Planned>, Surplus)>>,
}

/// What a kept plan takes beyond what its text suggests, as when it expands views.
struct Surplus(usize);

static SURPLUS_BYTES: AtomicUsize = AtomicUsize::new(0);

impl Surplus {
    /// `None` if all the plans' surpluses would be more than the cache itself.
    fn take(bytes: usize) -> Option<Self> {
        let grown = |all: usize| Some(all + bytes).filter(|&all| all as u64 <= CACHE_BYTES);
        SURPLUS_BYTES.fetch_update(Relaxed, Relaxed, grown).ok().map(|_| Self(bytes))
    }
}

impl Drop for Surplus {
    fn drop(&mut self) {
        SURPLUS_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// A statement bound against one catalog. It depends on no role or setting.
pub struct Planned {
    definitions_id: u64,
    /// The version of the catalog that it was first made with.
    pub made_at: Position,
    /// The catalog's version, if the plan depends on its roles and grants too.
    whole_version: Option<Position>,
    /// That catalog, kept only if the statement asks about it.
    pub catalog: Option<Arc<Catalog>>,
    pub plan: Plan,
    pub needs: Arc<Needs>,
    pub parameters: Vec<Type>,
    pub columns: Option<Arc<[Column]>>,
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

    pub fn outcome(&self, layout: Layout, rows: Rows) -> Outcome {
        let count = self.explain.is_none().then_some(rows.len() as u64);
        let outcome = Outcome::with_rows(Tag::new(self.command(), count), layout, rows);
        Outcome { needs: Some(Arc::clone(&self.needs)), ..outcome }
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
        source.memory_bytes() as u64
    }
}

pub struct Sources(Cache<Key, Arc<Source>, ByMemory>, Limits);

impl Sources {
    pub fn new(limits: Limits) -> Self {
        // Few shards, because a statement that is larger than a shard is not kept.
        let mut options = quick_cache::OptionsBuilder::new();
        options.shards(4).estimated_items_capacity(4096).weight_capacity(CACHE_BYTES);
        let options = options.build().expect("the cache's options are complete");
        Self(Cache::with_options(options, ByMemory, Default::default(), Default::default()), limits)
    }

    /// `sql` is one statement. `Unknown` in `declared` leaves a type to be inferred.
    pub fn get(&self, sql: &str, declared: &[Type]) -> Result<Arc<Source>> {
        let parse = |is_shared| Source::parse(sql, declared, is_shared, self.1).map(Arc::new);
        if !syntax::is_shareable(sql) {
            return parse(false);
        }
        let key = (sql.into(), declared.to_vec());
        if let Some(source) = self.0.get(&key) {
            return Ok(source);
        }
        parse(true).inspect(|source| self.0.insert(key, Arc::clone(source)))
    }
}

impl Source {
    fn parse(sql: &str, declared: &[Type], is_shared: bool, limits: Limits) -> Result<Self> {
        let [parsed] = limits
            .account()
            .charge(|| daybook_query::parse(sql))?
            .try_into()
            .map_err(|_| SqlError::syntax("expected one statement"))?;
        let mut declared = declared.iter().map(|&ty| (ty != Type::Unknown).then_some(ty)).collect();
        if let Some(clause) = &parsed.at {
            clause.declare(&mut declared);
        }
        let is_write = daybook_write::is_write(&parsed.statement);
        let locks_rows =
            matches!(&parsed.statement, ast::Statement::Query(query) if !query.locks.is_empty());
        Ok(Self {
            locks_rows,
            sql: sql.into(),
            has_parameter_as_key: syntax::has_parameter_as_key(&parsed.statement),
            parsed,
            outline: syntax::Outline::of(sql),
            is_write,
            is_shared,
            declared,
            limits,
            plans: RwLock::default(),
        })
    }

    pub fn memory_bytes(&self) -> usize {
        self.sql.len() * MEMORY_PER_SQL_BYTE + 4096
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

    fn cached_plan(&self, catalog: &Catalog) -> Option<Arc<Planned>> {
        let (plans, definitions_id) = (self.plans.read(), catalog.definitions_id());
        let fits = |plan: &&Arc<Planned>| {
            plan.definitions_id == definitions_id
                && plan.whole_version.is_none_or(|version| version == catalog.version())
        };
        plans.iter().rev().map(|(plan, _)| plan).find(fits).cloned()
    }

    /// It may take long.
    pub fn plan(&self, catalog: &Arc<Catalog>) -> Result<Arc<Planned>> {
        self.cached_plan(catalog).map_or_else(|| self.new_plan(catalog, &self.limits.account()), Ok)
    }

    /// `None` if that would hold up the other sessions of this thread.
    pub fn plan_briefly(&self, catalog: &Arc<Catalog>) -> Result<Option<Arc<Planned>>> {
        let cached = self.cached_plan(catalog);
        if cached.is_some() || self.sql.len() > LONG_SQL_BYTES {
            return Ok(cached);
        }
        let account = self.limits.brief_account();
        match self.new_plan(catalog, &account) {
            Err(_) if account.is_past_turnover() => Ok(None),
            planned => planned.map(Some),
        }
    }

    fn new_plan(&self, catalog: &Arc<Catalog>, account: &Account) -> Result<Arc<Planned>> {
        let planned = Arc::new(account.charge(|| self.bind(catalog, None))?);
        if catalog.version() != Position::UNCOMMITTED
            && let Some(surplus) =
                Surplus::take(account.bytes().saturating_sub(self.memory_bytes()))
        {
            let mut plans = self.plans.write();
            if plans.len() >= PLANS_PER_SOURCE {
                plans.remove(0);
            }
            plans.push((Arc::clone(&planned), surplus));
        }
        Ok(planned)
    }

    /// Whether `AS OF` in its text would be about a query inside a write.
    pub fn is_insert_with_clause(&self) -> bool {
        self.parsed.at.is_some() && daybook_write::is_insert(&self.parsed.statement)
    }

    /// The plan of such an insert. It is not kept, and may take long.
    pub fn plan_from_past(&self, catalog: &Arc<Catalog>, past: &Catalog) -> Result<Arc<Planned>> {
        self.limits.account().charge(|| self.bind(catalog, Some(past))).map(Arc::new)
    }

    fn bind(&self, catalog: &Arc<Catalog>, past: Option<&Catalog>) -> Result<Planned> {
        let (statement, declared) = (&self.parsed.statement, self.declared.clone());
        let (plan, parameters, columns): (_, Vec<Type>, Option<Arc<[Column]>>);
        let names = WatchedNames::default();
        let needs;
        if self.is_write {
            let write = daybook_write::Plan::bind(statement, (catalog, past), &names, declared)?;
            parameters = write.parameters().to_vec();
            columns = (!write.columns().is_empty()).then(|| to_columns(write.columns()));
            needs = Needs::new(write.reads(), catalog, names.calls_receipt.get());
            plan = Plan::Write(Box::new(write));
        } else {
            let (query, explain) = query_of(statement, &self.sql)?;
            let mut binder = Binder::new(catalog, &names, declared);
            let query = binder.statement(query)?;
            let bound = binder.finish()?;
            parameters = bound.parameters.clone();
            columns = Some(match explain {
                Some(_) => [Column { name: "QUERY PLAN".into(), ty: Type::Text }].into(),
                None => to_columns(&query.columns()[..query.columns().len() - bound.locked.len()]),
            });
            needs = Needs::new(bound.clone(), catalog, names.calls_receipt.get());
            let (uses_system, needs) = (names.is_used.get(), Arc::clone(&needs));
            plan = Plan::Read(Box::new(ReadPlan { query, bound, needs, explain, uses_system }));
        }
        let bound = match &plan {
            Plan::Read(read) => &read.bound,
            Plan::Write(write) => write.bound(),
        };
        self.parsed.at.as_ref().map_or(Ok(()), |clause| clause.check_mentions(bound))?;
        let shown = columns.iter().flat_map(|columns| columns.iter().map(|column| &column.ty));
        // A change of schema is bound only as it runs.
        let uses_names = bound.uses_names
            || self.is_write && !self.is_shared
            || shown.chain(&parameters).any(|ty| ty.is_object_name());
        let kept = (uses_names || names.reads_catalog.get()).then(|| Arc::clone(catalog));
        let whole_version = (self.is_write || kept.is_some()).then(|| catalog.version());
        let (definitions_id, made_at) = (catalog.definitions_id(), catalog.version());
        Ok(Planned {
            definitions_id,
            made_at,
            whole_version,
            catalog: kept,
            plan,
            needs,
            parameters,
            columns,
        })
    }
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
