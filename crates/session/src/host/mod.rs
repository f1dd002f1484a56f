//! What a statement may name outside the catalog. The tables and functions that ask about sessions
//! are here, in `TABLES` and `FUNCTIONS`. The rest are passed on to the crates that have them.

mod dump;
mod functions;
mod loads;
mod locks;
mod old_lookups;
mod policies;
mod read_log;
mod reads;
mod receipt;
mod requests;
mod sessions;

use std::cell::Cell;
use std::sync::{Arc, LazyLock, OnceLock};

use daybook_catalog::{Catalog, SearchPath, Table, spaces};
use daybook_evidence::read_log::ReadLogNames;
use daybook_format::{Position, Space};
use daybook_pgcatalog::{Dump, FIRST_ID, Listing, PgCatalog, Server};
use daybook_projection::ReadAt;
use daybook_query::{Bounds, Edition, Extensions, Host, HostFunction, Occasion, VirtualTable};
use daybook_store::{Reader, Snapshot};
use daybook_system::{Shown, System, SystemNames};
use daybook_value::{Context, Result, TimeZone, Type, Value, interrupt};

use self::functions::FUNCTIONS;
pub use self::functions::asks_only_session;
pub use self::reads::{HostReads, HostView};
use crate::budget::Budget;
use crate::job::Job;
use crate::permit::Ground;
use crate::plans::{ReadPlan, Source};

/// Takes a row, and says whether to go on.
type Emit<'a> = dyn FnMut(&[Value]) -> Result<bool> + 'a;

/// One in `pg_catalog`.
struct SessionTable {
    name: &'static str,
    /// `None` for a table, which is named without brackets.
    parameters: Option<&'static [Type]>,
    columns: &'static [(&'static str, Type)],
    /// Runs on a thread that may block. It checks privileges itself.
    rows: fn(&SessionHost<'_>, &[Value], &Bounds, &mut Emit<'_>) -> Result<()>,
}

static TABLES: &[SessionTable] = &[
    functions::SETTINGS,
    functions::KEYWORDS,
    sessions::ACTIVITY,
    dump::OPTIONS,
    dump::SEQUENCE,
    locks::LOCKS,
];

struct SessionFunction {
    schema: &'static str,
    name: &'static str,
    parameters: &'static [Type],
    result: Type,
    may_block: bool,
    call: fn(&SessionHost<'_>, &[Value]) -> Result<Value>,
}

/// The declarations, for binding under the path in effect.
pub struct HostNames(pub SearchPath);

fn is_named(schema: &str, asked: Option<&str>) -> bool {
    schema == asked.unwrap_or("pg_catalog")
}

impl Extensions for HostNames {
    fn search_path(&self) -> &SearchPath {
        &self.0
    }

    fn table(&self, schema: Option<&str>, name: &str, args: Option<usize>) -> Option<VirtualTable> {
        OwnNames
            .table(schema, name, args)
            .or_else(|| SystemNames.table(schema, name, args))
            .or_else(|| ReadLogNames.table(schema, name, args))
            .or_else(|| PgCatalog.table(schema, name, args))
    }

    fn function(&self, schema: Option<&str>, name: &str, args: usize) -> Option<HostFunction> {
        OwnNames
            .function(schema, name, args)
            .or_else(|| SystemNames.function(schema, name, args))
            .or_else(|| PgCatalog.function(schema, name, args))
            .or_else(|| old_lookups::declaration(schema, name))
    }

    fn hides_column(&self, table: u32, place: usize) -> bool {
        let is_activity = |it: &SessionTable| it.name == sessions::ACTIVITY.name;
        PgCatalog.hides_column(table, place)
            || TABLES.get(table as usize).is_some_and(is_activity)
                && place >= sessions::SHOWN_COLUMNS
    }

    fn view(&self, schema: Option<&str>, name: &str) -> Option<&str> {
        PgCatalog.view(schema, name)
    }
}

/// [`HostNames`], noting whether a statement uses any, and whether it reads `pg_catalog`.
pub struct WatchedNames {
    names: HostNames,
    pub is_used: Cell<bool>,
    pub reads_catalog: Cell<bool>,
    pub calls_receipt: Cell<bool>,
}

impl WatchedNames {
    pub fn under(path: &SearchPath) -> Self {
        let (is_used, reads_catalog, calls_receipt) = Default::default();
        Self { names: HostNames(path.clone()), is_used, reads_catalog, calls_receipt }
    }

    fn note(&self, id: u32) {
        self.is_used.set(true);
        self.reads_catalog.update(|reads| reads || id >= FIRST_ID);
    }
}

impl Extensions for WatchedNames {
    fn search_path(&self) -> &SearchPath {
        &self.names.0
    }

    fn table(&self, schema: Option<&str>, name: &str, args: Option<usize>) -> Option<VirtualTable> {
        self.names.table(schema, name, args).inspect(|table| self.note(table.id))
    }

    fn function(&self, schema: Option<&str>, name: &str, args: usize) -> Option<HostFunction> {
        let function = self.names.function(schema, name, args)?;
        self.note(function.id);
        // The path in effect depends on the schemas of the position read.
        let uses_schemas = name == "current_schema" || function.id == old_lookups::ID;
        self.reads_catalog.update(|reads| reads || uses_schemas);
        self.calls_receipt.update(|calls| calls || name == receipt::RECEIPT.name);
        Some(function)
    }

    fn hides_column(&self, table: u32, place: usize) -> bool {
        self.names.hides_column(table, place)
    }

    fn view(&self, schema: Option<&str>, name: &str) -> Option<&str> {
        self.names.view(schema, name)
    }
}

/// psqlODBC sends this before it asks `pg_catalog` about a table.
const SCHEMA_QUERY: &str = "select current_schema()";

/// Whether a query is such as drivers send unasked: of `pg_catalog` alone, and naming no position.
/// One for an argument of `EXECUTE` is no statement of its client's either.
pub fn is_drivers_query(source: &Source, plan: &ReadPlan) -> bool {
    let (bound, is_catalogs) = (&plan.bound, |id| id >= FIRST_ID || id < TABLES.len() as u32);
    source.argument_of.is_some()
        || source.at.is_none()
            && bound.relations.is_empty()
            && (!bound.virtual_tables.is_empty() || &*source.sql == SCHEMA_QUERY)
            && bound.virtual_tables.iter().all(|&(id, _)| is_catalogs(id))
}

/// Whether a virtual table is `pg_stat_activity`.
pub fn is_activity(id: u32) -> bool {
    TABLES.get(id as usize).is_some_and(|table| table.name == sessions::ACTIVITY.name)
}

/// What `TABLES` and `FUNCTIONS` declare.
struct OwnNames;

impl Extensions for OwnNames {
    fn table(&self, schema: Option<&str>, name: &str, args: Option<usize>) -> Option<VirtualTable> {
        let (id, table) = TABLES.iter().enumerate().find(|(_, table)| {
            is_named("pg_catalog", schema)
                && table.name == name
                && table.parameters.map(<[_]>::len) == args
        })?;
        Some(VirtualTable {
            id: id as u32,
            parameters: table.parameters.unwrap_or_default().to_vec(),
            columns: table.columns.iter().map(|&(name, ty)| (name.to_owned(), ty)).collect(),
            ordered_by: &[],
            keys: &[],
        })
    }

    fn function(&self, schema: Option<&str>, name: &str, args: usize) -> Option<HostFunction> {
        let (id, function) = FUNCTIONS.iter().enumerate().find(|(_, function)| {
            is_named(function.schema, schema)
                && function.name == name
                && function.parameters.len() == args
        })?;
        Some(HostFunction {
            id: id as u32,
            parameters: function.parameters.to_vec(),
            result: function.result,
            volatile: function.may_block || function.name == daybook_write::RANDOM_UUID,
        })
    }
}

/// What one statement's system tables and functions may look at.
pub struct SessionHost<'a> {
    pub job: &'a Job,
    pub view: HostView<'a>,
    pub today: &'a Catalog,
    /// The catalog at the position read, if the statement reads `pg_catalog`.
    pub catalog: &'a Catalog,
    pub budget: &'a Budget<'a>,
    /// With the path in effect in `catalog`, once that is asked for.
    pub names: OnceLock<HostNames>,
    pub asked_roles: policies::AskedRoles,
}

impl SessionHost<'_> {
    fn path(&self) -> &SearchPath {
        self.names().search_path()
    }

    /// The table that a function is given by name, in the catalog of the position read.
    fn table_called<'c>(&self, catalog: &'c Catalog, name: &str) -> Result<Option<&'c Arc<Table>>> {
        catalog.table_called(&self.job.path(catalog, self.today), name)
    }

    fn listing(&self) -> Listing<'_> {
        let settings = &self.job.settings;
        let dump = if settings.allows_partial_dump { Dump::Partial } else { Dump::Whole };
        Listing {
            catalog: self.catalog,
            today: self.today,
            role: self.job.role(),
            path: self.path(),
            server: Some(self),
            dump: settings.is_dumping.then_some(dump),
            sought: None,
            bounds: None,
        }
    }

    fn with_log<T>(&self, work: impl FnOnce(&System<'_>) -> Result<T>) -> Result<T> {
        self.with_log_in(&self.job.settings.zone, work)
    }

    fn with_log_in<T>(
        &self,
        zone: &TimeZone,
        work: impl FnOnce(&System<'_>) -> Result<T>,
    ) -> Result<T> {
        self.budget.may_block()?;
        let (job, shared) = (self.job, self.job.shared());
        work(&System {
            projection: &shared.projection,
            catalogs: &shared.catalogs,
            snapshot: self.view.snapshot(),
            depend_on: &|rows| self.view.depend_on(rows.range()),
            rely_on: &|shown| {
                job.rely_on(match shown {
                    Shown::Log => Ground::Log(spaces::LOG),
                    Shown::Events => Ground::Select(spaces::EVENTS),
                    Shown::Records => Ground::Log(spaces::READ_LOG),
                    Shown::AllChanges => Ground::Log(spaces::FEED),
                    Shown::ChangesOf(table) => Ground::Feed(table),
                    Shown::SchemaOf(table) => Ground::Select(table),
                });
            },
            today: self.today,
            role: job.role(),
            search_path: &job.settings.search_path,
            context: Context { zone: zone.clone(), ..job.context() },
            waits: &self.budget.log_waits,
            check: &|| interrupt::advance(1),
        })
    }

    /// Where the records of reads are read: in the statement's snapshot, unless the barrier is later.
    fn snapshot_of_records(&self) -> Result<Snapshot> {
        let (own, shared, waits) =
            (self.view.snapshot(), self.job.shared(), &self.budget.log_waits);
        let Some(barrier) = self.view.barrier else { return Ok(own.clone()) };
        self.budget.may_block()?;
        let whole =
            waits.ask(|left| async move { Ok(barrier.pass(&self.job.caller, left).await) })??;
        match whole > own.position() {
            true => waits.ask(|left| shared.projection.read(ReadAt::AsOf(whole), left)),
            false => Ok(own.clone()),
        }
    }

    /// The log knows a table by the name that has committed, which this transaction may have given away.
    fn check_names_have_committed(&self, args: &[Value]) -> Result<()> {
        if self.today.version() != Position::UNCOMMITTED {
            return Ok(());
        }
        let committed = self.job.shared().catalogs.of(self.view.snapshot())?;
        for name in args.iter().filter_map(Value::as_str) {
            let [was, is] = [&committed, self.catalog].map(|it| self.table_called(it, name));
            if was?.zip(is?).is_some_and(|(was, is)| was.id != is.id) {
                let what = format_args!(
                    "the changes of \"{name}\", in the transaction that gave it that name,"
                );
                return Err(
                    daybook_value::SqlError::unsupported(what).with_hint("Ask after COMMIT.")
                );
            }
        }
        Ok(())
    }
}

impl Server for SessionHost<'_> {
    fn names(&self) -> &dyn Extensions {
        self.names.get_or_init(|| HostNames(self.job.path(self.catalog, self.today)))
    }

    fn edition(&self) -> Result<Edition> {
        self.view.edition()
    }

    fn database(&self) -> &str {
        self.job.shared().options.database()
    }
}

impl Host for SessionHost<'_> {
    fn call(&self, id: u32, args: &[Value]) -> Result<Value> {
        static HAS_ROLE: LazyLock<Option<u32>> =
            LazyLock::new(|| PgCatalog.function(None, "pg_has_role", 2).map(|it| it.id));
        if Some(id) == *HAS_ROLE
            && let (Some(group), Some(kinds)) = (args[0].as_str(), args[1].as_str())
        {
            return self.has_role(group, kinds).map(Value::from);
        }
        if id >= FIRST_ID {
            return self.listing().call(id, args);
        }
        if id == old_lookups::ID {
            return old_lookups::call(self, args);
        }
        if SystemNames::has(id) {
            return self.with_log(|log| log.call(id, args));
        }
        let function = &FUNCTIONS[id as usize];
        if function.may_block {
            self.budget.may_block()?;
        }
        (function.call)(self, args)
    }

    fn shows_whole(&self, table: Space) -> bool {
        self.today.check_whole(self.job.role(), table, "").is_ok()
    }

    fn rows(&self, id: u32, args: &[Value], bounds: &Bounds, emit: &mut Emit<'_>) -> Result<()> {
        if id >= FIRST_ID {
            return self.listing().rows(id, args, bounds, emit);
        }
        if ReadLogNames::has(id) {
            return self.records(id, args, bounds, emit);
        }
        if SystemNames::has(id) {
            return self.rows_in(&self.job.settings.zone, id, args, bounds, emit);
        }
        (TABLES[id as usize].rows)(self, args, bounds, emit)
    }

    fn rows_in(
        &self,
        zone: &TimeZone,
        id: u32,
        args: &[Value],
        bounds: &Bounds,
        emit: &mut Emit<'_>,
    ) -> Result<()> {
        self.check_names_have_committed(args)?;
        self.with_log_in(zone, |log| log.rows(id, args, bounds, emit))
    }

    fn entries(&self, positions: &[Position]) -> Result<Vec<Vec<u8>>> {
        self.with_log(|log| log.entries(positions))
    }

    fn path_at(&self, then: &Snapshot) -> Result<Option<SearchPath>> {
        let (job, catalogs) = (self.job, &self.job.shared().catalogs);
        let catalog = catalogs.definitions_under(then, &job.settings.search_path, job.role())?;
        Ok(Some(job.path(&catalog, self.today)))
    }

    fn occasion(&self) -> Option<&dyn Occasion> {
        Some(self)
    }

    fn edition(&self) -> Result<Edition> {
        self.view.edition()
    }
}

#[cfg(test)]
mod tests {
    use daybook_pgcatalog::views;
    use daybook_query::{Binder, parse_query};

    use super::*;

    #[test]
    fn every_system_view_binds() {
        let source = include_str!("../../../pgcatalog/src/views.sql");
        assert_eq!(views().count(), source.matches("CREATE VIEW").count());
        for (name, query) in views() {
            let (catalog, names) = (Catalog::default(), HostNames(SearchPath::default()));
            let bound =
                Binder::new(&catalog, &names, Vec::new()).query(&parse_query(query).unwrap());
            assert_eq!(bound.err().map(|error| error.to_string()), None, "{name:?}");
        }
    }
}
