//! Who saw one record: each recorded read, judged against its key.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_catalog::{Catalog, CatalogCache, Column, SearchPath, Table};
use daybook_format::Position;
use daybook_query::Edition;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Context, Result, SqlError, Type, Value, key, mentions_clock, text};
use foldhash::HashMap;

use super::corrected::{corrected_at, was_corrected};
use super::kin::Kin;
use super::meaning::{Names, ids_in};
use super::reach::{Operand, Reach, Subject, is_like};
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
    key: Vec<KeyPart>,
    kin: Kin,
    /// The catalog at the horizon has been in force since here.
    first_known: Position,
    corrected_at: Position,
    /// By the catalog's version.
    eras: BTreeMap<Position, Era>,
    judged_bytes: usize,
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
    can_be_settled: bool,
    was_corrected: bool,
}

struct KeyPart {
    column: Column,
    /// As the type writes it.
    text: String,
    encoded: Vec<u8>,
}

impl<'a> Sieve<'a> {
    /// `args` are the table's name, and then each value of its primary key.
    pub fn new(
        snapshot: &'a Snapshot,
        catalogs: &'a CatalogCache,
        edition: Edition,
        (path, args): (&SearchPath, &[Value]),
    ) -> Result<Self> {
        let given = args[1..].iter().map(Value::as_str).collect::<Option<Vec<_>>>();
        let given = given
            .filter(|_| !args[0].is_null())
            .ok_or_else(|| SqlError::invalid_parameter("a key cannot be NULL"))?;
        let table = Arc::clone(catalogs.of(snapshot)?.table_given(path, &args[0])?);
        let places = table.primary_key().map_or(&[][..], |(_, _, places)| places);
        if places.len() != given.len() {
            let (name, count) = (table.qualified_name(), places.len());
            let message = format!(
                "give a value for each of the {count} columns in the primary key of \"{name}\""
            );
            return Err(SqlError::invalid_parameter(message));
        }
        let part = |(&place, text): (&usize, &&str)| KeyPart::new(&table.columns[place], text);
        let key = places.iter().zip(&given).map(part).collect::<Result<_>>()?;
        let first_known = catalogs.of(&snapshot.snapshot_at(snapshot.horizon())?)?.version();
        Ok(Self {
            snapshot,
            catalogs,
            kin: Kin::of(snapshot, table.id)?,
            table,
            key,
            first_known,
            corrected_at: corrected_at(snapshot, edition)?,
            eras: BTreeMap::new(),
            judged_bytes: 0,
        })
    }

    /// `None` if it cannot have shown the record. `entry` is the one that holds it.
    pub fn judge(&mut self, record: &Record<'_>, entry: Position) -> Result<Option<Certainty>> {
        let version = match (record.kind, record.position) {
            (Kind::Read | Kind::CommittedRead, Some(position)) => self.version_at(position)?,
            (Kind::Read | Kind::CommittedRead | Kind::UnexplainedRead, _) => None,
            (Kind::Gap, _) => return Ok(Some(Certainty::Gap)),
            (Kind::Refusal, _) if may_quote_rows(record.sqlstate) => {
                let has_expired = entry < self.first_known && !record.statement.is_empty();
                let is_listed = has_expired || may_have_shown(record, &self.kin.names);
                return Ok(is_listed.then_some(Certainty::Possible));
            }
            _ => return Ok(None),
        };
        // Without the catalog that it was read under, its names could mean anything.
        let Some(version) = version else { return Ok(Some(Certainty::Possible)) };
        self.judge_statement(version, record)?;
        Ok(match &self.eras[&version].judged[record.statement][ids_of(record)].reach {
            Reach::None => None,
            Reach::Any => Some(Certainty::Possible),
            Reach::Keys(_) if record.is_cut() => Some(Certainty::Possible),
            Reach::Keys(allowed) => {
                let parameters = record.parameters()?;
                let parts = self.key.iter().zip(allowed);
                let answers = parts.map(|(part, it)| part.is_among(it.as_ref()?, &parameters));
                match answers.min_by_key(truth).flatten() {
                    Some(false) => None,
                    Some(true) => Some(Certainty::Certain),
                    None => Some(Certainty::Possible),
                }
            }
        })
    }

    /// Whether running it again, later or as someone else, could clear a reader who was shown the record.
    pub fn would_mislead(&mut self, record: &Record<'_>) -> Result<bool> {
        // An earlier cluster version keeps the rows that its receipts have.
        let has_marks = self.corrected_at > Position::ORIGIN;
        let is_judged = has_marks || !record.time_zone.is_empty();
        let Some(position) = record.position.filter(|_| is_judged) else { return Ok(false) };
        if record.kind != if has_marks { Kind::CommittedRead } else { Kind::Read }
            || record.is_cut()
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
        let column_then = |KeyPart { column, .. }: &KeyPart| {
            let [table] = tables[..] else { return None };
            let place = match table.id == self.table.id {
                true => table.place_of_cell(column.cell),
                false => table.place(&column.name),
            };
            Some(&table.columns[place?]).filter(|found| is_like(found.ty, column.ty))
        };
        let key = self.key.iter().map(column_then).collect::<Option<_>>().unwrap_or_default();
        let names = &Names { catalog, recorded: record.relations().map(|it| ids_in(it).collect()) };
        let reach = Subject { names, ids, key }.reach(sql);
        let has_horizon = self.snapshot.horizon() > Position::ORIGIN;
        let judged = Judged {
            reach,
            can_be_settled: can_be_settled(sql, names, has_horizon),
            was_corrected: was_corrected(sql, names),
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

fn ids_of<'a>(record: &Record<'a>) -> &'a str {
    record.relations().unwrap_or("unknown")
}

fn encoded(value: &Value) -> Vec<u8> {
    let mut bytes = Vec::new();
    key::put(&mut bytes, value);
    bytes
}

impl KeyPart {
    fn new(column: &Column, given: &str) -> Result<Self> {
        let (ty, context) = (column.ty.base(), Context::default());
        let value = text::parse(ty, given, &context)?;
        let text = text::to_string(ty, &value, &context);
        Ok(Self { column: column.clone(), text, encoded: encoded(&value) })
    }

    /// `None` if that cannot be told.
    fn is_among(&self, operands: &[Operand], parameters: &[Option<&str>]) -> Option<bool> {
        any(operands.iter().map(|operand| match *operand {
            Operand::Literal(ref text) => self.is(text),
            Operand::Parameter(index) => {
                parameters.get(index)?.map_or(Some(false), |it| self.is(it))
            }
            Operand::Items(index) => {
                let array =
                    text::parse(Type::TEXT_ARRAY, (*parameters.get(index)?)?, &Context::default());
                any(array.ok()?.as_array()?.iter().filter_map(Value::as_str).map(|it| self.is(it)))
            }
        }))
    }

    /// An early record has neither its parameters' types nor its time zone. So this says no only
    /// where none of them could have made `given` equal to the key.
    fn is(&self, given: &str) -> Option<bool> {
        if given == self.text {
            return Some(true);
        }
        let (ty, context) = (self.column.ty.base(), Context::default());
        let value = text::parse(ty, given, &context).ok()?;
        let is_equal = encoded(&value) == self.encoded;
        let is_sure = match ty {
            Type::Int2 | Type::Int4 | Type::Int8 | Type::Uuid | Type::Bool | Type::Bytea => true,
            // A CHAR(n) is compared without its padding, and a boolean is recorded as one letter.
            Type::Text | Type::Varchar(_) | Type::Bpchar(_) => {
                let is_boolean = matches!((given, &*self.text), ("t", "true") | ("f", "false"));
                is_equal || (given.trim_end() != self.text.trim_end() && !is_boolean)
            }
            Type::Numeric(_) => is_equal || given.parse::<f64>().ok() != self.text.parse().ok(),
            Type::Date | Type::Timestamp(_) => text::to_string(ty, &value, &context) == given,
            _ => false,
        };
        is_sure.then_some(is_equal)
    }
}

/// Puts unknown between false and true, so that `AND` is the least and `OR` the greatest.
fn truth(answer: &Option<bool>) -> u8 {
    answer.map_or(1, |is| 2 * u8::from(is))
}

fn any(answers: impl Iterator<Item = Option<bool>>) -> Option<bool> {
    answers.max_by_key(truth).unwrap_or(Some(false))
}
