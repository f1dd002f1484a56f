//! Filling a new index.
//!
//! Once the entry that adds the index has committed, every write maintains it. The rows that were
//! there before get their entries in small transactions, and a last entry marks the index valid.
//!
//! Those transactions do not depend on the rows that they read, or one busy row would fail them
//! for ever. They depend on the entry keys that they write. A statement that changes a row's
//! indexed columns, or deletes it, always writes a delete to the old entry key, present or not, so
//! it fails exactly the batch that would write a stale entry. It also writes the row's new entry,
//! which the next try finds and skips. So each row costs at most one conflict.

mod lanes;

use daybook_catalog::{Catalog, Index, Lineage, Privileges, Table};
use daybook_format::{Position, Space};
use daybook_projection::Transaction;
use daybook_query::{BoundFormula, BoundIndex};
use daybook_store::{Reader, Snapshot, VersionRef};
use daybook_value::{Result, SqlError, SqlState, Value};

use super::{denied, past_entries};
use crate::dml::reload::left_behind;
use crate::dml::without_values;
use crate::errors::{too_large, write_error};
use crate::limits::{self, MAX_KEY_BYTES};
use crate::writer::{AfterCommit, Builder, Terms};
use crate::{Execution, Stopped, Writer, keys};

/// An index that is maintained, but not yet valid.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Build {
    pub table: Space,
    pub index: Space,
    /// [`Index::resumed`], as the statement left it.
    pub resumed: u32,
    /// Whether it is an error if the index goes before it is valid.
    pub is_required: bool,
}

/// The builds of a request whose record does not list them, from its entry at `position`. `None`
/// if that has expired.
pub(crate) fn begun_at(
    writer: &Writer,
    latest: &Snapshot,
    position: Position,
) -> Result<Option<Vec<Build>>> {
    if position <= latest.horizon() {
        return Ok(None);
    }
    let definitions = |at| writer.catalogs.definitions(&latest.snapshot_at(at)?);
    let (before, after) = (definitions(position.previous())?, definitions(position)?);
    let mut builds = Vec::new();
    for table in after.tables() {
        let earlier = before.table_by_id(table.id);
        let is_begun = |index: &&Index| {
            let earlier = earlier.and_then(|table| table.index(index.space));
            !index.valid && earlier.is_none_or(|earlier| earlier.resumed != index.resumed)
        };
        let begun = table.indexes.iter().filter(is_begun);
        builds.extend(begun.map(|index| Build::repeated(table.id, index.space)));
    }
    Ok(Some(builds))
}

/// Fills an index in the statement's own transaction, and says whether it covers the past.
pub(super) fn at_once(
    run: &mut Execution<'_>,
    catalog: &Catalog,
    table: &Table,
    index: Space,
) -> Result<bool> {
    let index = table.index(index).expect("the caller has added the index");
    let mut rows = run.txn.scan(&table.space().range())?;
    let mut entries = Entries::of(catalog, table, index)?;
    let old = left_behind(run, table, Some(index.space))?;
    while let Some(row) = rows.next()? {
        crate::run::count_row()?;
        let Some((key, value)) = entries.of_row(row)? else { continue };
        if let Some(entry) = run.txn.get(&key)? {
            check_holder(index, &entry.value, &value)?;
        } else {
            let advice = "Create the index, or add the constraint, in a statement of its own.";
            match old {
                Some(old) => run.txn.put_back(key, value, old).map_err(write_error),
                None => run.txn.insert(key, value).map_err(too_large),
            }
            .map_err(|error| error.with_hint(advice))?;
        }
    }
    past_entries::at_once(run.txn, table, index, !run.alone)
}

/// Makes one index's entries from stored rows.
struct Entries<'a> {
    table: &'a Table,
    index: &'a Index,
    formulas: Option<BoundIndex>,
    wanted: Vec<bool>,
    values: Vec<Value>,
}

impl<'a> Entries<'a> {
    fn of(catalog: &Catalog, table: &'a Table, index: &'a Index) -> Result<Self> {
        let wanted = (0..table.columns.len()).map(|place| index.columns.contains(&place));
        let formulas = BoundIndex::bind(catalog, table, index)?;
        Ok(Self { table, index, formulas, wanted: wanted.collect(), values: Vec::new() })
    }

    fn of_row(&mut self, row: VersionRef<'_>) -> Result<Option<(Vec<u8>, Vec<u8>)>> {
        const USUAL_KEY_BYTES: usize = 48;
        self.values.clear();
        self.table.decode(row.key, row.value, Some(&self.wanted), &mut self.values)?;
        let entry = if let Some(formulas) = &self.formulas {
            formulas.entry(&self.values, row.key).map_err(|error| self.failure(error))?
        } else {
            let mut key = Vec::with_capacity(USUAL_KEY_BYTES);
            let value = self.index.encode_entry(&self.values, row.key, &mut key).to_vec();
            Some((key, value))
        };
        let bytes = entry.as_ref().map_or(0, |(key, _)| key.len());
        limits::check(bytes, MAX_KEY_BYTES, "an index entry", "bytes").map(|()| entry)
    }

    /// A build is not recorded as a read, so its error shows no value.
    #[cold]
    fn failure(&self, error: SqlError) -> SqlError {
        if !BoundFormula::is_fault_of_row(&error) {
            return error;
        }
        without_values(error, format_args!("index \"{}\"", self.index.name))
            .with_constraint(&self.index.name)
            .with_hint("A query of the same expression shows the value.")
    }
}

/// Refuses if these values, of entries with one key, stand for two rows.
fn check_holder(index: &Index, found: &[u8], own: &[u8]) -> Result<()> {
    if found == own {
        return Ok(());
    }
    let message = format!("could not create unique index \"{}\"", index.name);
    Err(SqlError::new(SqlState::UNIQUE_VIOLATION, message)
        .with_detail("Two rows have the same values in its columns.")
        .with_constraint(&index.name))
}

impl Build {
    /// A repeat cannot tell whether the first try dropped the index, so it requires each.
    pub fn repeated(table: Space, index: Space) -> Self {
        Self { table, index, resumed: 0, is_required: true }
    }

    /// The build as a transaction's last catalog has it, unless a later statement has undone,
    /// finished or taken over the work.
    pub fn left_in(self, catalog: &Catalog) -> Option<Self> {
        let (_, index) = self.find(catalog).ok()?;
        let is_left = !index.valid && index.resumed == self.resumed;
        is_left.then_some(Self { is_required: index.unique, ..self })
    }

    /// If the index has been valid, whatever has become of it since, a position no later than that.
    fn finished_at(
        self,
        begun: Position,
        latest: &Snapshot,
        today: &Catalog,
    ) -> Result<Option<Position>> {
        let lineage = Lineage::read(latest, self.table)?;
        let valid_at = lineage.first(|table| table.index(self.index).is_some_and(|it| it.valid));
        if valid_at != Position::UNCOMMITTED {
            return Ok(Some(valid_at));
        }
        let has_come_and_gone = begun <= latest.horizon()
            && self.find(today).is_err()
            && latest.get(&keys::abandoned(self.index))?.is_none();
        Ok(has_come_and_gone.then_some(begun))
    }

    /// Fills the index and marks it valid. If the rows do not allow it, drops it. If anything else
    /// stops the work, the index stays maintained and unused, and the work can be done again.
    pub async fn finish(
        self,
        begun: Position,
        after: &AfterCommit<'_>,
    ) -> Result<Position, Stopped> {
        let writer = after.writer;
        let latest = after.latest().await.map_err(interrupted)?;
        let today = writer.catalogs.of(&latest).map_err(interrupted)?;
        if let Some(position) = self.finished_at(begun, &latest, &today).map_err(interrupted)? {
            return Ok(after.terms.position.max(position));
        }
        // A transaction that has itself given the table up still gets its index.
        let then = latest.snapshot_at(begun).ok().and_then(|it| writer.catalogs.of(&it).ok());
        let builder = after
            .terms
            .builder
            .filter(|_| then.is_none_or(|it| self.find_for(&after.terms, &it).is_ok()));
        let after = &AfterCommit { writer, terms: after.terms.clone().with_builder(builder) };
        // `TRUNCATE` cannot move the rows during a build.
        let rows = today.table_by_id(self.table).map_or(self.table, |table| table.space());
        let ranges = lanes::cut(&latest, rows).map_err(interrupted)?;
        drop(latest);
        let filled = match lanes::fill(self, ranges, after).await {
            Err(error) if !is_final(&error) => return Err(interrupted(error)),
            filled => filled,
        };
        let outcome = (filled.is_ok(), filled == Ok(true));
        match after.terms.transact(|txn| self.end(after, txn, outcome)).await {
            Ok((_, position)) => filled.map(|_| position).map_err(Stopped::Undone),
            // It is as if it had been dropped just after, unless its success would vouch for rows.
            Err(error) if error.code == SqlState::UNDEFINED_OBJECT => {
                if self.is_required {
                    Err(Stopped::Undone(error))
                } else {
                    Ok(after.terms.position)
                }
            }
            Err(error) => Err(interrupted(error)),
        }
    }

    fn end(
        self,
        AfterCommit { writer, terms }: &AfterCommit<'_>,
        txn: &mut Transaction,
        (is_filled, is_traced): (bool, bool),
    ) -> Result<()> {
        let before = writer.catalogs.of(txn.snapshot())?;
        let mut table = self.find_for(terms, &before)?.0.clone();
        table.indexes.retain_mut(|index| {
            if is_filled && index.space == self.index && !index.valid {
                (index.valid, index.unfinished_at) = (true, Some(txn.position()));
            }
            index.covers_past |= is_traced && index.space == self.index;
            index.valid || index.space != self.index
        });
        let mut catalog = Catalog::clone(&before);
        catalog.put_relation(table);
        keys::write_catalog(txn, &before, &mut catalog).map(drop)
    }

    fn find_for<'c>(self, terms: &Terms, catalog: &'c Catalog) -> Result<(&'c Table, &'c Index)> {
        let (table, index) = self.find(catalog)?;
        if let Some(Builder { login, role }) = terms.builder {
            let keeps_role = login == role || catalog.may_act_as(login, role);
            let may_log_in = catalog.role(login).is_some_and(|it| it.login);
            if !may_log_in || !keeps_role || !catalog.owns(role, table.id) {
                return Err(denied(format!("must be owner of relation {}", table.name)));
            }
            let mut schema = catalog.schema(&table.schema).into_iter();
            schema.try_for_each(|it| catalog.check_schema(role, it, Privileges::USAGE))?;
        }
        Ok((table, index))
    }

    fn find(self, catalog: &Catalog) -> Result<(&Table, &Index)> {
        let table = catalog.table_by_id(self.table);
        table.and_then(|table| Some((&**table, table.index(self.index)?))).ok_or_else(|| {
            SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                "the index was dropped while it was being built",
            )
        })
    }
}

/// Whether another try would fail in the same way. If a row is at fault, the error names the index.
fn is_final(error: &SqlError) -> bool {
    use SqlState as S;
    error.constraint.is_some()
        || matches!(error.code, S::PROGRAM_LIMIT_EXCEEDED | S::UNDEFINED_OBJECT)
}

pub(crate) fn interrupted(error: SqlError) -> Stopped {
    let hint = "The index is unfinished: reads do not use it, but if it is unique it may refuse a \
                duplicate. Run the statement that added it again, or drop it.";
    Stopped::Unfinished(error.with_hint(hint))
}
