//! A cluster whose transactions run one step at a time, and never run again by themselves.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use daybook_catalog::{CatalogCache, ClusterKey, genesis};
use daybook_format::{Label, Position};
use daybook_projection::standalone::Standalone;
use daybook_projection::{Attempts, Finish, Projection, ReadAt, Transaction};
use daybook_query::{Binder, Bounds, Context, Edition, Env, Host, NoExtensions, parse};
use daybook_runtime::block_on;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, SqlState, Type, Value, text};
use daybook_write::{
    Drawn, Execution, FollowUp, Plan, Stopped, WaitBudget, Writer, commit_error, is_write,
};

/// Longer than a busy machine could make any step take.
const WAIT_LIMIT: Duration = Duration::from_secs(120);

pub struct Cluster {
    pub nodes: [Node; 2],
    pub running: Standalone,
}

pub struct Node {
    pub projection: Projection,
    pub writer: Writer,
    catalogs: CatalogCache,
}

/// One run of a transaction.
pub struct Open<'a> {
    node: &'a Node,
    role: &'a str,
    attempts: Attempts,
    pub txn: Transaction,
    drawn: Drawn,
    pub follow_up: Option<FollowUp>,
    pub edition: Edition,
}

/// It has no system tables, and cannot read the log.
struct OfEdition(Edition);

impl Host for OfEdition {
    fn call(&self, id: u32, args: &[Value]) -> Result<Value> {
        NoExtensions.call(id, args)
    }

    fn rows(
        &self,
        id: u32,
        args: &[Value],
        bounds: &Bounds,
        emit: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()> {
        NoExtensions.rows(id, args, bounds, emit)
    }

    fn edition(&self) -> Result<Edition> {
        Ok(self.0)
    }
}

impl Cluster {
    pub fn with(statements: &str) -> Self {
        let key = ClusterKey::new([7; 32]);
        let standalone = Standalone::start(&genesis("admin", "secret", &key), 2);
        let nodes = [0, 1].map(|number| Node {
            projection: standalone.projection(number),
            writer: Writer::new(standalone.projection(number), key.clone()),
            catalogs: CatalogCache::default(),
        });
        let cluster = Self { nodes, running: standalone };
        statements.split(';').for_each(|sql| drop(cluster.ok(sql)));
        cluster
    }

    /// Starts a transaction on the second projection. Whole statements run on the first.
    pub fn begin(&self) -> Open<'_> {
        self.nodes[1].begin("admin")
    }

    pub fn run(&self, sql: &str) -> Result<String> {
        self.nodes[0].run("admin", sql)
    }

    #[track_caller]
    pub fn ok(&self, sql: &str) -> String {
        self.run(sql).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    #[track_caller]
    pub fn refusal(&self, sql: &str) -> SqlState {
        self.run(sql).expect_err(sql).code
    }

    pub fn latest(&self) -> Snapshot {
        block_on(self.nodes[0].projection.read(ReadAt::Fresh, WAIT_LIMIT)).unwrap()
    }

    /// Whether each of a table's indexes is valid. A valid one must have exactly its rows' entries.
    #[track_caller]
    pub fn checked_indexes(&self, table: &str) -> Vec<bool> {
        let snapshot = self.latest();
        let catalog = self.nodes[0].catalogs.of(&snapshot).unwrap();
        let table = catalog.relation_in("public", table).unwrap().as_table().unwrap();
        let contents = |space: daybook_format::Space| {
            let (mut cursor, mut all) = (snapshot.scan(&space.range()).unwrap(), BTreeSet::new());
            while let Some(found) = cursor.next().unwrap() {
                all.insert((found.key.to_vec(), found.value.to_vec()));
            }
            all
        };
        for index in table.indexes.iter().filter(|index| index.valid) {
            let formulas = daybook_query::BoundIndex::bind(&catalog, table, index).unwrap();
            let wanted = contents(table.id).into_iter().filter_map(|(key, value)| {
                let (mut row, mut entry) = (Vec::new(), Vec::new());
                table.decode(&key, &value, None, &mut row).unwrap();
                if let Some(formulas) = &formulas {
                    return formulas.entry(&row, &key).unwrap();
                }
                let value = index.encode_entry(&row, &key, &mut entry).to_vec();
                Some((entry, value))
            });
            assert!(contents(index.space) == wanted.collect(), "{} is wrong", index.name);
        }
        table.indexes.iter().map(|index| index.valid).collect()
    }
}

impl Node {
    pub fn begin<'a>(&'a self, role: &'a str) -> Open<'a> {
        let mut attempts = self.projection.attempts(WAIT_LIMIT);
        let txn = block_on(attempts.begin_fresh(Position::ORIGIN)).unwrap();
        Open {
            node: self,
            role,
            attempts,
            txn,
            drawn: Drawn::default(),
            follow_up: None,
            edition: Edition::Current,
        }
    }

    /// Runs one statement until it commits or fails.
    pub fn run(&self, role: &str, sql: &str) -> Result<String> {
        let mut open = self.begin(role);
        loop {
            let answer = open.run(sql)?;
            if let Some(position) = open.try_commit() {
                let work = open.follow_up.take().unwrap_or_default();
                return self.follow_up(work, position, false).map(|()| answer);
            }
            open.restart();
        }
    }

    pub fn follow_up(&self, work: FollowUp, position: Position, cancelled: bool) -> Result<()> {
        let (label, cancel) = (Label::default(), AtomicBool::new(cancelled));
        let interrupt = daybook_value::interrupt::Interrupt::new(None, cancel.into());
        let done =
            interrupt.watch(|| block_on(self.writer.follow_up(work, position, &label, WAIT_LIMIT)));
        done.map(drop).map_err(|stopped| match stopped {
            Stopped::Undone(error) | Stopped::Unfinished(error) => error,
            Stopped::Unknown => SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, "unknown"),
        })
    }
}

impl Open<'_> {
    /// The rows, as `1|a; 2|b`, after a write's count.
    pub fn run(&mut self, sql: &str) -> Result<String> {
        let statement = &parse(sql)?[0].statement;
        let catalog = self.node.catalogs.read(&self.txn)?;
        let role = catalog.role_named(self.role).unwrap().id;
        let settings = daybook_value::Context::default();
        let context = &Context { host: &OfEdition(self.edition), ..Context::new(&settings) };
        let show = |types: Vec<Type>, row: &[Value]| {
            let cells =
                row.iter().zip(types).map(|(value, ty)| text::to_string(ty, value, &settings));
            cells.collect::<Vec<_>>().join("|")
        };
        if !is_write(statement) {
            let daybook_query::ast::Statement::Query(query) = statement else {
                return Err(SqlError::unsupported(sql));
            };
            let mut binder = Binder::new(&catalog, &NoExtensions, Vec::new());
            let (plan, mut rows) = (binder.query(query)?, Vec::new());
            binder.finish()?.check(&catalog, role)?;
            plan.execute(&Env::new(&self.txn, &[], context), &mut |row| {
                rows.push(show(plan.columns().iter().map(|column| column.ty).collect(), row));
                Ok(())
            })?;
            return Ok(rows.join("; "));
        }
        let plan = Plan::new(statement, &catalog, &NoExtensions, Vec::new())?;
        let outcome = plan.execute(&mut Execution {
            writer: &self.node.writer,
            txn: &mut self.txn,
            role,
            login: role,
            params: &[],
            context,
            extensions: &NoExtensions,
            drawn: &self.drawn,
            alone: true,
            past: None,
            waits: &WaitBudget::new(WAIT_LIMIT),
        })?;
        self.follow_up = outcome.follow_up;
        let types = || plan.columns().iter().map(|column| column.ty).collect();
        let rows = outcome.rows.iter().map(|row| show(types(), row));
        let count = outcome.count.map(|count| count.to_string());
        Ok(count.into_iter().chain(rows).collect::<Vec<_>>().join("; "))
    }

    /// Where it committed or held, or `None` after a conflict.
    pub fn try_commit(&mut self) -> Option<Position> {
        let label = Label { actor: self.role, ..Label::default() };
        match block_on(self.attempts.finish(&self.txn, label)).map_err(commit_error).unwrap() {
            Finish::Committed(position) | Finish::Held(position) => Some(position),
            Finish::RunAgain => None,
        }
    }

    pub fn restart(&mut self) {
        self.txn = block_on(self.attempts.begin(Position::ORIGIN)).unwrap();
        self.drawn.rewind();
    }
}

/// Runs `slow`, then runs and commits `quick`, and says whether `slow` could still commit.
#[track_caller]
pub fn survives(cluster: &Cluster, slow: &str, quick: &str) -> bool {
    let mut open = cluster.begin();
    for sql in slow.split(';') {
        open.run(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
    cluster.ok(quick);
    open.try_commit().is_some()
}
