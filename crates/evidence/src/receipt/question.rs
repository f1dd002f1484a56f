//! A receipt's question, and the one way in which it is answered.
//!
//! A projection and the offline replay both come through here. An answer depends on the entries,
//! the position, the horizon, the path and the [`Edition`], and on nothing else: the time zone is
//! UTC, `now()` is the time asked for or else the position's, and there is no `current_user`, and no
//! system table but the read log's. Only policies may ask more, and [`super::Policies`] keeps that.

use daybook_catalog::{Catalog, CatalogCache, SearchPath};
use daybook_format::Timestamp;
use daybook_query::{
    Binder, Bound, Context, EarlierPoints, Edition, Env, Parsed, Plan, ReadPoint, Viewer, ast,
    parse,
};
use daybook_store::{Reader, Snapshot};
use daybook_value::{self as value, Result, SqlError, Type, Value, text};
use serde::{Deserialize, Serialize};

use super::Present;
use super::host::{ReceiptHost, ReceiptNames};
use crate::read_log::{EntriesAt, ReadLogRows};

/// The most text in an answer.
pub const MAX_ANSWER_BYTES: usize = 16 << 20;
/// What a cell counts for besides its text, so that empty ones are bounded too.
const CELL_BYTES: usize = 8;
const ANOTHER_DAY_MICROS: i64 = 100 * 86_400_000_000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    pub statement: String,
    /// `$1`, `$2`... as text. `None` is NULL.
    pub parameters: Vec<Option<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Column {
    pub name: String,
    #[serde(rename = "type")]
    pub ty: String,
}

/// Rows in PostgreSQL's text format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Answer {
    pub columns: Vec<Column>,
    pub rows: Vec<Vec<Option<String>>>,
}

/// A question bound to one position's catalog.
pub struct Prepared<'a> {
    pub(super) snapshot: &'a Snapshot,
    pub(super) edition: Edition,
    pub path: SearchPath,
    /// Of the entry at the position.
    time: Timestamp,
    plan: Plan,
    /// Whether its statement has `AS OF`.
    is_past: bool,
    /// What it reads, for the caller to check privileges against.
    pub bound: Bound,
    pub arguments: Vec<Value>,
    pub settings: value::Context,
}

impl Question {
    fn parsed(&self) -> Result<Parsed> {
        let one = <[Parsed; 1]>::try_from(parse(&self.statement)?);
        one.map(|[parsed]| parsed)
            .map_err(|_| SqlError::unsupported("a receipt for other than one statement"))
    }

    fn arguments(&self, types: &[Type], settings: &value::Context) -> Result<Vec<Value>> {
        if self.parameters.len() != types.len() {
            let (wanted, given) = (types.len(), self.parameters.len());
            let message =
                format!("the statement takes {wanted} parameters, and {given} were given");
            return Err(SqlError::invalid_parameter(message));
        }
        let argument = |(given, &ty): (&Option<String>, _)| {
            given.as_ref().map_or(Ok(Value::Null), |given| text::parse(ty, given, settings))
        };
        self.parameters.iter().zip(types).map(argument).collect()
    }

    /// What the statement's own `AS OF` or `AT LEAST` asks for, or the latest of several.
    pub fn read_point(&self) -> Result<Option<ReadPoint>> {
        Ok(self.read_points()?.map(|(latest, _)| latest))
    }

    fn read_points(&self) -> Result<Option<(ReadPoint, EarlierPoints)>> {
        let Some(clause) = self.parsed()?.at else { return Ok(None) };
        let mut declared = vec![None; self.parameters.len()];
        clause.declare(&mut declared);
        let types: Vec<_> = declared.into_iter().map(|ty| ty.unwrap_or(Type::Text)).collect();
        let asked_at = |now| {
            let settings = value::Context { now: Timestamp(now).into(), ..Default::default() };
            clause.resolve_all(&self.arguments(&types, &settings)?, &settings)
        };
        let point = asked_at(0)?;
        if point != asked_at(ANOTHER_DAY_MICROS)? {
            let error = SqlError::unsupported("a receipt as of a time that depends on the clock");
            return Err(error.with_hint("Nobody could check it later. Give a date and a time."));
        }
        Ok(Some(point))
    }

    /// Refuses what a session would. A receipt that was signed earlier is still checked without this.
    pub fn check_new(&self, bound: &Bound) -> Result<()> {
        self.parsed()?.at.map_or(Ok(()), |clause| clause.check_mentions(bound, None))
    }

    /// `catalog` is the snapshot's, and `path` is the one in effect.
    pub fn prepare<'a>(
        &self,
        snapshot: &'a Snapshot,
        (catalog, path): (&Catalog, &SearchPath),
        edition: Edition,
        viewer: Option<Viewer>,
    ) -> Result<Prepared<'a>> {
        self.prepare_by_paths(snapshot, (catalog, &|_| path.clone()), edition, viewer)
    }

    /// The same, with the path in effect under each catalog. A name must mean the same by all of
    /// them, since the receipt keeps only the latest.
    pub fn prepare_by_paths<'a>(
        &self,
        snapshot: &'a Snapshot,
        (catalog, path_in): (&Catalog, &dyn Fn(&Catalog) -> SearchPath),
        edition: Edition,
        viewer: Option<Viewer>,
    ) -> Result<Prepared<'a>> {
        let path = &path_in(catalog);
        let Parsed { statement: ast::Statement::Query(query), at } = self.parsed()? else {
            return Err(SqlError::unsupported("a receipt for a statement that is not a query"));
        };
        let mut declared = Vec::new();
        let is_past = at.as_ref().is_some_and(|clause| clause.is_past());
        at.inspect(|clause| clause.declare(&mut declared));
        let names = ReceiptNames(path);
        let ((point, earlier), catalogs) = (self.read_points()?.unzip(), CatalogCache::default());
        let names_at = |then: &Snapshot| {
            let catalog = catalogs.of(then)?;
            let path = path_in(&catalog);
            Ok((catalog, path))
        };
        let earlier = earlier.unwrap_or_default().open(snapshot, edition, names_at)?;
        let mut binder = Binder::new(catalog, &names, declared)
            .with_viewer(viewer)
            .with_policies_of(edition)
            .with_earlier(&earlier);
        let (plan, bound) = (binder.query(&query)?, binder.finish()?);
        bound.check_storable(edition, "a receipt")?;
        let time = snapshot.stamp(snapshot.position())?.time;
        let now = match point {
            Some(ReadPoint::AsOfTime(asked)) if edition.is_corrected() => asked,
            _ => time,
        };
        let settings = value::Context { now: now.into(), ..Default::default() };
        let arguments = self.arguments(&bound.parameters, &settings)?;
        Ok(Prepared {
            snapshot,
            edition,
            path: path.clone(),
            time,
            plan,
            is_past,
            bound,
            arguments,
            settings,
        })
    }
}

impl Prepared<'_> {
    /// Only the limits, the disk, the deadline, the way to cancel, the log and earlier paths are taken from `within`.
    pub fn answer(&self, within: &Context<'_>, present: Option<Present>) -> Result<Answer> {
        self.answer_from(&|positions| within.host.entries(positions), within, present)
    }

    pub(super) fn answer_from(
        &self,
        entries: &EntriesAt<'_>,
        within: &Context<'_>,
        present: Option<Present>,
    ) -> Result<Answer> {
        let (catalogs, watch) = (&CatalogCache::default(), Env::new(self.snapshot, &[], within));
        let check = &|| watch.check();
        let reads =
            ReadLogRows { snapshot: self.snapshot, catalogs, path: &self.path, entries, check };
        let host = &ReceiptHost {
            reads,
            edition: self.edition,
            occasion: present.map(|it| it.occasion),
            asker: within.host,
        };
        let context = Context { settings: &self.settings, host, ..*within };
        let (columns, mut rows, mut bytes) = (self.plan.columns(), Vec::new(), 0);
        let (snapshot, now) =
            present.map_or((self.snapshot, self.settings.now), |it| (it.snapshot, it.now));
        let of_policies =
            Context { settings: &value::Context { now, ..Default::default() }, ..context };
        let (own, of_policies) = (
            Env::new(self.snapshot, &self.arguments, &context),
            Env::new(snapshot, &[], &of_policies),
        );
        let env = &own.beside(&of_policies);
        self.bound.guards.enter(env)?;
        self.bound.history.check(env, !self.is_past)?;
        self.plan.execute(env, &mut |row| {
            let cells = row.iter().zip(columns).map(|(cell, column)| {
                (!cell.is_null()).then(|| text::to_string(column.ty, cell, &self.settings))
            });
            let cells: Vec<_> = cells.collect();
            bytes += CELL_BYTES * cells.len().max(1);
            bytes += cells.iter().flatten().map(String::len).sum::<usize>();
            if bytes > MAX_ANSWER_BYTES {
                let message = format!("a receipt holds at most {} MiB", MAX_ANSWER_BYTES >> 20);
                return Err(SqlError::limit(message).with_hint("Ask for the rows in parts."));
            }
            rows.push(cells);
            Ok(())
        })?;
        let columns =
            columns.iter().map(|it| Column { name: it.name.clone(), ty: it.ty.to_string() });
        Ok(Answer { columns: columns.collect(), rows })
    }

    /// The time of the position, as a receipt writes it.
    pub fn time(&self) -> String {
        text::to_string(Type::TIMESTAMPTZ, &self.time.into(), &self.settings)
    }

    /// The same for what `now()` gave. Version 1 has no such field.
    pub fn now(&self) -> Option<String> {
        let now = Value::TimestampTz(self.settings.now);
        self.edition
            .is_corrected()
            .then(|| text::to_string(Type::TIMESTAMPTZ, &now, &self.settings))
    }
}
