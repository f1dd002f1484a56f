//! Who saw one record: each recorded read, judged against its key.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_catalog::{Catalog, CatalogCache, SearchPath, Table};
use daybook_format::Position;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError, Value, mentions_clock};
use foldhash::HashMap;

use super::blocks::{Filter, Groups, Shape};
use super::corrected::{corrected_at, fetches_named_at, was_corrected};
use super::exclusion::Exclusions;
use super::held::{Held, all};
use super::kin::Kin;
use super::meaning::{Names, ids_in};
use super::misdated::{can_show_rows, crosses_positions};
use super::past::Past;
use super::reach::{Asked, Operand, Reach, Subject, is_like};
use super::refusals::may_have_shown;
use super::settling::can_be_settled;
use super::{Kind, Record, may_quote_rows};

/// Judged statements are forgotten when their texts come to this much.
const MAX_JUDGED_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Certainty {
    /// It asked for this key.
    Certain,
    Possible,
    /// Not a read: records of reads may be missing here.
    Gap,
}

impl Certainty {
    pub fn name(self) -> &'static str {
        match self {
            Self::Certain => "certain",
            Self::Possible => "possible",
            Self::Gap => "gap",
        }
    }
}

pub struct Sieve<'a> {
    snapshot: &'a Snapshot,
    catalogs: &'a CatalogCache,
    table: Arc<Table>,
    key: Vec<Held>,
    past: Option<Past>,
    kin: Kin,
    exclusions: Exclusions,
    /// The catalog at the horizon has been in force since here.
    first_known: Position,
    corrected_at: Position,
    fetches_named_at: Position,
    /// By the catalog's version.
    eras: BTreeMap<Position, Era>,
    judged_bytes: usize,
}

/// What can be said of a record without its parameters.
enum Outline<'a> {
    Settled(Option<Certainty>),
    /// It is possible, unless its record rules the table out.
    Doubtful,
    /// What it allows each column of the key, and the rest of its judgment.
    Asks(&'a [Option<Vec<Operand>>], &'a Judged),
}

/// The positions that have one catalog.
struct Era {
    /// The latest that is known to be one of them.
    through: Position,
    /// By statement, and then by the ids in its record.
    judged: HashMap<Box<str>, HashMap<Box<str>, Judged>>,
}

struct Judged {
    reach: Reach,
    tests: Vec<Test>,
    can_be_settled: bool,
    was_corrected: bool,
    /// Its record is like that of a repeat whose request changed the schema.
    may_be_repeat: bool,
}

/// A query's test for equality of a column outside the key.
struct Test {
    /// All that the record has had there.
    values: Vec<Held>,
    operands: Vec<Operand>,
    /// An earlier read may have met a version that has expired.
    known_from: Position,
}

impl<'a> Sieve<'a> {
    /// `args` are the table's name, and then each value of its primary key.
    pub fn new(
        snapshot: &'a Snapshot,
        catalogs: &'a CatalogCache,
        (path, args): (&SearchPath, &[Value]),
    ) -> Result<Self> {
        let given = args[1..].iter().map(Value::as_str).collect::<Option<Vec<_>>>();
        let given = given
            .filter(|_| !args[0].is_null())
            .ok_or_else(|| SqlError::invalid_parameter("a key cannot be NULL"))?;
        let catalog = catalogs.of(snapshot)?;
        let table = Arc::clone(catalog.table_given(path, &args[0])?);
        let places = table.primary_key().map_or(&[][..], |(_, _, places)| places);
        if places.len() != given.len() {
            let (name, count) = (table.qualified_name(), places.len());
            let message = format!(
                "give a value for each of the {count} columns in the primary key of \"{name}\""
            );
            return Err(SqlError::invalid_parameter(message));
        }
        let part =
            |(&place, text): (&usize, &&str)| Held::parse(&catalog, &table.columns[place], text);
        let key = places.iter().zip(&given).map(part).collect::<Result<Vec<_>>>()?;
        let first_known = catalogs.of(&snapshot.snapshot_at(snapshot.horizon())?)?.version();
        Ok(Self {
            snapshot,
            catalogs,
            kin: Kin::of(snapshot, table.id)?,
            exclusions: Exclusions::default(),
            past: Past::of(snapshot, &table, &key)?,
            table,
            key,
            first_known,
            corrected_at: corrected_at(snapshot)?,
            fetches_named_at: fetches_named_at(snapshot)?,
            eras: BTreeMap::new(),
            judged_bytes: 0,
        })
    }

    /// `None` if it cannot have shown the record. `entry` is the one that holds it.
    pub fn judge(&mut self, record: &Record<'_>, entry: Position) -> Result<Option<Certainty>> {
        if self.may_have_had_own_schema(record)? {
            return Ok(Some(Certainty::Possible));
        }
        let version = self.prepare(record)?;
        let (allowed, judged) = match self.outline(record, entry, version) {
            Outline::Settled(certainty) => return Ok(certainty),
            Outline::Doubtful => return Ok(self.unless_ruled_out(record)),
            Outline::Asks(allowed, judged) => (allowed, judged),
        };
        let parameters = record.parameters()?;
        let parts = self.key.iter().zip(allowed);
        let fails = |Test { values, operands, .. }: &Test| {
            values.iter().all(|value| value.is_among(operands, &parameters) == Some(false))
        };
        Ok(match all(parts.map(|(part, it)| part.is_among(it.as_ref()?, &parameters))) {
            Some(false) => None,
            Some(true) => Some(Certainty::Certain),
            None => (!judged.tests_for(record).any(fails)).then_some(Certainty::Possible),
        })
    }

    /// Outside these groups of a block, [`Self::judge`] lists no record.
    pub fn groups(&mut self, filter: &Filter<'_>) -> Result<Groups> {
        let mut groups = filter.unfiltered;
        for (number, shape @ Shape { positions, .. }) in filter.shapes.iter().enumerate() {
            // Under one catalog, the earliest read is the hardest to clear.
            let mut rest = *positions;
            loop {
                let mut earliest = None;
                if let Some((least, most)) = rest {
                    let since = self.version_at(most)?.unwrap_or(least).max(least).min(most);
                    earliest = Some(since);
                    if self.may_have_had_own_schema(&shape.record(Some(most))?)? {
                        groups |= shape.groups;
                    }
                    rest = (least < since).then(|| (least, since.previous()));
                }
                groups |=
                    shape.groups & self.groups_of(&shape.record(earliest)?, filter, number)?;
                if rest.is_none() {
                    break;
                }
            }
        }
        Ok(groups)
    }

    fn groups_of(
        &mut self,
        like: &Record<'_>,
        filter: &Filter<'_>,
        shape: usize,
    ) -> Result<Groups> {
        let version = self.prepare(like)?;
        let (allowed, judged) = match self.outline(like, filter.first_entry, version) {
            Outline::Settled(certainty) => return Ok(certainty.map_or(0, |_| Groups::MAX)),
            Outline::Doubtful => return Ok(self.unless_ruled_out(like).map_or(0, |_| Groups::MAX)),
            Outline::Asks(allowed, judged) => (allowed, judged),
        };
        let parts = self.key.iter().zip(allowed);
        let by_key = parts.filter_map(|(part, it)| Some(part.groups(it.as_ref()?, filter, shape)));
        // Whoever asked for the whole key is listed, whatever else they asked.
        let tests = judged.tests_for(like).filter(|_| allowed.contains(&None));
        let by_test = tests.map(|Test { values, operands, .. }| {
            values.iter().fold(0, |all, value| all | value.groups(operands, filter, shape))
        });
        Ok(by_key.chain(by_test).fold(Groups::MAX, |all, groups| all & groups))
    }

    fn unless_ruled_out(&mut self, record: &Record<'_>) -> Option<Certainty> {
        (!self.exclusions.rules_out(record, &self.kin)).then_some(Certainty::Possible)
    }

    /// 0.5.0 recorded a repeat just before its request's entry, even if that changed the schema.
    fn may_have_had_own_schema(&mut self, record: &Record<'_>) -> Result<bool> {
        let since_ids = self.corrected_at..self.snapshot.position();
        let position = record.position.filter(|it| since_ids.contains(it));
        let (Kind::Read, None, Some(position)) = (record.kind, record.relations(), position) else {
            return Ok(false);
        };
        let Some(version) = self.prepare(record)? else { return Ok(false) };
        Ok(self.eras[&version].judged[record.statement][ids_of(record)].may_be_repeat
            && self.version_at(position.next())? != Some(version)
            && self.unless_ruled_out(record).is_some())
    }

    /// Judges a read's statement, and returns its catalog's version, if it has one that is known.
    fn prepare(&mut self, record: &Record<'_>) -> Result<Option<Position>> {
        let (Kind::Read | Kind::CommittedRead, Some(position)) = (record.kind, record.position)
        else {
            return Ok(None);
        };
        let version = self.version_at(position)?;
        version.map_or(Ok(()), |version| self.judge_statement(version, record)).map(|()| version)
    }

    fn outline(
        &self,
        record: &Record<'_>,
        entry: Position,
        version: Option<Position>,
    ) -> Outline<'_> {
        Outline::Settled(match (record.kind, version) {
            (_, Some(version)) => {
                let judged = &self.eras[&version].judged[record.statement][ids_of(record)];
                match &judged.reach {
                    Reach::None => None,
                    Reach::Keys(asked) if !record.is_cut() => {
                        return Outline::Asks(&asked.key, judged);
                    }
                    _ => return Outline::Doubtful,
                }
            }
            (Kind::Read | Kind::CommittedRead | Kind::UnexplainedRead, _) => {
                return Outline::Doubtful;
            }
            (Kind::Gap, _) => Some(Certainty::Gap),
            (Kind::Refusal, _) if may_quote_rows(record.sqlstate) => {
                let known_from = match record.statement {
                    "" => self.fetches_named_at,
                    _ => self.first_known,
                };
                match may_have_shown(record, &self.kin.names) {
                    false if entry < known_from => return Outline::Doubtful,
                    is_listed => is_listed.then_some(Certainty::Possible),
                }
            }
            _ => None,
        })
    }

    /// Whether running it again, later or as someone else, could clear a reader who was shown the record.
    pub fn would_mislead(&mut self, record: &Record<'_>) -> Result<bool> {
        let Some(position) = record.position else { return Ok(false) };
        if record.kind != Kind::CommittedRead
            || record.is_cut()
            || record.was_under_policy()
            || record.parameters()?.into_iter().flatten().any(mentions_clock)
        {
            return Ok(true);
        }
        // An expired position is refused.
        let Some(version) = self.version_at(position)? else { return Ok(false) };
        self.judge_statement(version, record)?;
        let judged = &self.eras[&version].judged[record.statement][ids_of(record)];
        Ok(!judged.can_be_settled || judged.was_corrected && position < self.corrected_at)
    }

    fn catalog_at(&self, position: Position) -> Result<Arc<Catalog>> {
        let retained = position.clamp(self.snapshot.horizon(), self.snapshot.position());
        self.catalogs.definitions(&self.snapshot.snapshot_at(retained)?)
    }

    /// The version of the tables and views at a position, unless they have expired.
    fn version_at(&mut self, position: Position) -> Result<Option<Position>> {
        if position < self.first_known {
            return Ok(None);
        }
        let position = position.max(self.snapshot.horizon());
        let known = self.eras.range(..=position).next_back();
        if let Some((&version, _)) = known.filter(|(_, era)| position <= era.through) {
            return Ok(Some(version));
        }
        let version = self.catalog_at(position)?.version();
        let new = || Era { through: version, judged: HashMap::default() };
        let era = self.eras.entry(version).or_insert_with(new);
        era.through = era.through.max(position);
        Ok(Some(version))
    }

    fn judge_statement(&mut self, version: Position, record: &Record<'_>) -> Result<()> {
        let (sql, recorded) = (record.statement, ids_of(record));
        if self.eras[&version].judged.get(sql).is_some_and(|it| it.contains_key(recorded)) {
            return Ok(());
        }
        let catalog = &*self.catalog_at(version)?;
        let kin = self.kin.tables.iter().filter(|(_, until)| version < **until);
        let tables: Vec<_> = kin.filter_map(|(&id, _)| catalog.table_by_id(id)).collect();
        let ids = tables.iter().map(|table| table.id).collect();
        // A table that was replaced by a copy has the same records, under the same names.
        let column_then = |Held { column, .. }: &Held| {
            let [table] = tables[..] else { return None };
            let place = match table.id == self.table.id {
                true => table.place_of_cell(column.cell),
                false => table.place(&column.name),
            };
            Some(&table.columns[place?]).filter(|found| is_like(found.ty, column.ty))
        };
        let key = self.key.iter().map(column_then).collect::<Option<_>>().unwrap_or_default();
        let names = &Names { catalog, recorded: record.relations().map(|it| ids_in(it).collect()) };
        let own = Some(&tables[..]).and_then(|tables| match tables {
            [only] if only.id == self.table.id => Some(&***only),
            _ => None,
        });
        let columns = own.map_or(&[][..], |table| &table.columns);
        // At its other positions, its names may have stood for other tables, views and columns.
        let earliest = record.earliest_position();
        let elsewhere = names.recorded.iter().flatten().filter(|_| earliest.is_some());
        let has_expired = earliest.is_some_and(|it| it < self.first_known);
        let has_other_views = elsewhere.clone().any(|&id| catalog.table_by_id(id).is_none());
        let is_misdated = crosses_positions(sql, names.recorded.is_some(), &self.kin.names);
        let reach = match has_expired
            || is_misdated
            || elsewhere.clone().any(|id| self.kin.tables.contains_key(id))
        {
            true => Reach::Any,
            false => Subject { names, ids, key, columns }.reach(sql),
        };
        let tests = match (&reach, own, &self.past) {
            (Reach::Keys(asked), Some(table), Some(past)) => tests_of(asked, table, past),
            _ => Vec::new(),
        };
        let has_horizon = self.snapshot.horizon() > Position::ORIGIN;
        // Whoever reads such a view today gets only the rows that its owner does.
        let (today, read) = (self.catalogs.of(self.snapshot)?, names.recorded.iter().flatten());
        let mut views = read.clone().filter(|&&id| catalog.table_by_id(id).is_none());
        let is_narrowed =
            views.any(|&view| read.clone().any(|&id| today.is_guarded(today.reader(view), id)));
        let judged = Judged {
            reach,
            tests,
            can_be_settled: !(is_narrowed || has_other_views)
                && can_be_settled(sql, names, has_horizon),
            was_corrected: was_corrected(sql, names),
            may_be_repeat: names.recorded.is_none() && can_show_rows(sql),
        };

        self.judged_bytes += sql.len() + recorded.len();
        if self.judged_bytes > MAX_JUDGED_BYTES {
            self.eras.values_mut().for_each(|era| era.judged.clear());
            self.judged_bytes = 0;
        }
        let era = self.eras.get_mut(&version).expect("it was looked up");
        era.judged.entry(sql.into()).or_default().insert(recorded.into(), judged);
        Ok(())
    }
}

fn tests_of(asked: &Asked, table: &Table, past: &Past) -> Vec<Test> {
    let known_from =
        if asked.reads_versions { past.versions_known_from } else { past.rows_known_from };
    let test = |(place, operands): &(usize, Vec<Operand>)| {
        Some(Test { values: past.values(table, *place)?, operands: operands.clone(), known_from })
    };
    asked.others.iter().filter_map(test).collect()
}

impl Judged {
    /// Those that can clear this read. One that saw its own writes may have met any value.
    fn tests_for(&self, record: &Record<'_>) -> impl Iterator<Item = &Test> {
        let position = record.position.filter(|_| record.kind == Kind::CommittedRead);
        self.tests.iter().filter(move |test| Some(test.known_from) <= position)
    }
}

fn ids_of<'a>(record: &Record<'a>) -> &'a str {
    record.relations().unwrap_or("unknown")
}
