//! One statement's changes to one table, from rows to keys, before any is written.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use daybook_catalog::{Catalog, Index, RoleId, Table};
use daybook_format::{MAX_BODY_BYTES, Position, Space, Step};
use daybook_projection::TooLarge;
use daybook_query::{BoundFormula, BoundIndex, Env};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Value};
use smallvec::SmallVec;

use super::cascade::{Cascades, OwnRows};
use super::foreign::{self, References};
use super::holders::is_stray;
use super::late::LateRow;
use super::new_keys::NewKeys;
use super::reload::left_behind;
use super::returning::Returning;
use super::rules::{Rules, with_key, without_values};
use crate::errors::{too_large, write_error};
use crate::identity::OwnCounters;
use crate::limits::{self, MAX_KEY_BYTES, MAX_ROW_BYTES};
use crate::{Execution, Moved, keys};

/// Most keys and cells fit, so that a key or a row is allocated once.
pub(super) const KEY_CAPACITY: usize = 48;
pub(super) const CELL_CAPACITY: usize = 24;

/// About what an entry spends on a write besides its key and value.
const FRAME_BYTES: usize = 8;

pub(super) struct Staging<'s> {
    pub catalog: &'s Catalog,
    role: RoleId,
    pub rules: &'s Rules,
    pub counters: OwnCounters,
    returning: Option<&'s Returning>,
    writes: SmallVec<[Staged; 2]>,
    /// Of `writes`. It stops a statement that no entry could hold.
    bytes: usize,
    references: References,
    /// Kept only if a cascade could come back to this table.
    own_rows: Option<OwnRows>,
    count: u64,
    returned: Vec<Vec<Value>>,
    returned_bytes: usize,
    pub late: Option<Box<LateRow>>,
    pub moved: Moved,
    pub has_skipped: bool,
}

/// The key and the value of an entry in an index.
type Entry = (Vec<u8>, Vec<u8>);

struct Staged {
    kind: Kind,
    key: Vec<u8>,
    value: Vec<u8>,
}

enum Kind {
    Remove,
    /// A row that a change of type has made too large to log. Its stored bytes stand for it.
    RemoveAsStored,
    /// The entry of an index that is being built, which may not be there yet.
    RemoveUnbuilt,
    /// A key that no other row can have.
    Add,
    /// A key that must be absent.
    AddUnique,
    Replace(Option<Vec<Step>>),
}

impl<'s> Staging<'s> {
    #[inline]
    pub fn new(
        (catalog, role): (&'s Catalog, RoleId),
        rules: &'s Rules,
        returning: Option<&'s Returning>,
    ) -> Self {
        let may_be_reached = !(rules.referrers.is_empty() || rules.table.foreign_keys.is_empty());
        Self {
            catalog,
            role,
            rules,
            counters: OwnCounters::default(),
            returning: returning.filter(|returning| !returning.columns.is_empty()),
            writes: SmallVec::new(),
            bytes: 0,
            references: References::default(),
            own_rows: may_be_reached.then(OwnRows::new),
            count: 0,
            returned: Vec::new(),
            returned_bytes: 0,
            late: None,
            moved: Moved::Nothing,
            has_skipped: false,
        }
    }

    pub fn table(&self) -> &'s Table {
        &self.rules.table
    }

    /// Tests a whole row against `NOT NULL` and the checks.
    #[inline]
    pub fn test(&self, run: &Execution<'_>, env: &Env<'_>, row: &[Value]) -> Result<()> {
        let verdict = self.rules.test(row, None, env);
        verdict.map_err(|broken| broken.into_error(run, self.catalog, self.table(), row))
    }

    /// Stages a row that has passed [`Staging::test`].
    pub fn insert(&mut self, run: &Execution<'_>, row: &[Value]) -> Result<()> {
        let (mut key, mut kind) = (self.key(row), Kind::AddUnique);
        if self.table().key.is_empty() {
            put_hidden_key(run, &mut key);
            kind = Kind::Add;
            if !run.drawn.hidden_keys.is_empty()
                && let Some(index) = self.table().added_key()
                && let Some((entry, _)) = self.entry(index, row, &key)?
                && let Some(given) = run.drawn.hidden_keys.get(&entry)
            {
                key.clone_from(given);
            }
        }
        self.references.note(self.rules, None, Some(row));
        self.add(kind, key, row, self.image(row)?)
    }

    /// Stages the change of a whole row, which may change its key.
    pub fn update(&mut self, key: &[u8], old: &[Value], new: &[Value]) -> Result<()> {
        if !differ(&self.table().key, old, new) {
            return self.replace(key.to_vec(), old, new, self.image(new)?, None);
        }
        self.references.note(self.rules, Some(old), Some(new));
        self.moved = Moved::Own;
        self.remove(key, old)?;
        let (new_key, image) = (self.key(new), self.image(new)?);
        self.note_own(key, Some((&new_key, &image)));
        self.add(Kind::AddUnique, new_key, new, image)
    }

    /// Stages a new image for a key. `old` and `new` need only the places of the indexes and
    /// foreign keys that change.
    #[inline]
    pub fn replace(
        &mut self,
        key: Vec<u8>,
        old: &[Value],
        new: &[Value],
        image: Vec<u8>,
        rebase: Option<Vec<Step>>,
    ) -> Result<()> {
        self.references.note(self.rules, Some(old), Some(new));
        for index in &self.table().indexes {
            // An expression can tell 1.0 from 1.00.
            if index.columns.iter().all(|&place| old[place].is_identical(&new[place])) {
                continue;
            }
            let (was, is) = (self.stored_entry(index, old, &key)?, self.entry(index, new, &key)?);
            if was != is {
                if self.table().primary_key().is_some_and(|(_, space, _)| space == index.space) {
                    self.moved = Moved::Own;
                }
                self.remove_entry(index, was)?;
                self.add_entry(is)?;
            }
        }
        self.note_own(&key, Some((&key, &image)));
        self.push(Kind::Replace(rebase), key, image)
    }

    pub fn delete(&mut self, key: &[u8], old: &[Value]) -> Result<()> {
        self.references.note(self.rules, Some(old), None);
        self.note_own(key, None);
        self.remove(key, old)
    }

    #[inline]
    fn note_own(&mut self, key: &[u8], new: Option<(&[u8], &[u8])>) {
        if let Some(rows) = &mut self.own_rows {
            rows.insert(key.to_vec(), new.map(|(key, image)| (key.to_vec(), image.to_vec())));
        }
    }

    /// Counts a row as affected, and evaluates `RETURNING` on its slots.
    #[inline]
    pub fn report(
        &mut self,
        run: &Execution<'_>,
        env: &Env<'_>,
        slots: &mut [Value],
    ) -> Result<()> {
        self.count += 1;
        let Some(returning) = self.returning else { return Ok(()) };
        let row = returning.eval(slots, run.actor(self.catalog), env)?;
        self.returned_bytes += row.iter().map(Value::heap_bytes).sum::<usize>();
        self.returned_bytes += size_of_val(&row[..]);
        self.returned.push(row);
        limits::check(self.returned_bytes, run.context.limits.memory_bytes, "RETURNING", "bytes")
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn into_results(self) -> (u64, Vec<Vec<Value>>) {
        (self.count, self.returned)
    }

    fn add(&mut self, kind: Kind, key: Vec<u8>, row: &[Value], image: Vec<u8>) -> Result<()> {
        let first = self.writes.len();
        for index in &self.table().indexes {
            self.add_entry(self.entry(index, row, &key)?)?;
        }
        self.push(kind, key, image)?;
        // A duplicate of both the key and an index is reported as the key's.
        self.writes[first..].rotate_right(1);
        Ok(())
    }

    fn remove(&mut self, key: &[u8], old: &[Value]) -> Result<()> {
        for index in &self.table().indexes {
            self.remove_entry(index, self.stored_entry(index, old, key)?)?;
        }
        match self.image(old)? {
            image if image.len() <= MAX_ROW_BYTES => self.push(Kind::Remove, key.to_vec(), image),
            _ => self.push(Kind::RemoveAsStored, key.to_vec(), Vec::new()),
        }
    }

    fn entry(&self, index: &Index, row: &[Value], row_key: &[u8]) -> Result<Option<Entry>> {
        if let Some(bound) = self.rules.formulas_of(index.space) {
            return bound.entry(row, row_key).map_err(|error| self.index_failure(bound, error));
        }
        let mut key = Vec::with_capacity(KEY_CAPACITY);
        let value = index.encode_entry(row, row_key, &mut key).to_vec();
        Ok(Some((key, value)))
    }

    /// A row on which an unfinished index fails has no entry, and must be free to change or go.
    fn stored_entry(&self, index: &Index, row: &[Value], row_key: &[u8]) -> Result<Option<Entry>> {
        match self.entry(index, row, row_key) {
            Err(error) if !index.valid && BoundFormula::is_fault_of_row(&error) => Ok(None),
            entry => entry,
        }
    }

    #[cold]
    pub fn index_failure(&self, bound: &BoundIndex, error: SqlError) -> SqlError {
        self.failure(error, format_args!("index \"{}\"", bound.index.name))
    }

    /// The error of a formula, as this role may see it.
    #[cold]
    pub fn failure(&self, error: SqlError, what: std::fmt::Arguments<'_>) -> SqlError {
        let may_read = self.catalog.reads_whole(self.role, self.table().id);
        if may_read { error } else { without_values(error, what) }
    }

    fn add_entry(&mut self, entry: Option<Entry>) -> Result<()> {
        let Some((key, value)) = entry else { return Ok(()) };
        self.push(if value.is_empty() { Kind::Add } else { Kind::AddUnique }, key, value)
    }

    fn remove_entry(&mut self, index: &Index, entry: Option<Entry>) -> Result<()> {
        let Some((key, value)) = entry else { return Ok(()) };
        self.push(if index.valid { Kind::Remove } else { Kind::RemoveUnbuilt }, key, value)
    }

    fn key(&self, row: &[Value]) -> Vec<u8> {
        let mut key = Vec::with_capacity(KEY_CAPACITY);
        self.table().encode_key(row, &mut key);
        key
    }

    fn image(&self, row: &[Value]) -> Result<Vec<u8>> {
        let long: usize = row.iter().map(Value::heap_bytes).sum();
        let mut image = Vec::with_capacity(CELL_CAPACITY * row.len() + long);
        self.table().encode_value(row, &mut image)?;
        Ok(image)
    }

    #[inline]
    fn push(&mut self, kind: Kind, key: Vec<u8>, value: Vec<u8>) -> Result<()> {
        if !matches!(kind, Kind::Remove | Kind::RemoveUnbuilt) {
            limits::check(key.len(), MAX_KEY_BYTES, "a key or an index entry", "bytes")?;
            limits::check(value.len(), MAX_ROW_BYTES, "a row", "bytes")?;
        }
        self.bytes += key.len() + value.len() + FRAME_BYTES;
        if self.bytes > MAX_BODY_BYTES {
            return Err(too_large(TooLarge));
        }
        self.writes.push(Staged { kind, key, value });
        Ok(())
    }

    /// Writes the changes, with all that foreign keys make of them.
    #[inline]
    pub fn write(&mut self, run: &mut Execution<'_>) -> Result<()> {
        if self.references.is_empty() {
            return self.write_own(run).map(drop);
        }
        let own_rows = self.own_rows.take().unwrap_or_default();
        let cascades = Cascades::plan(run, self.catalog, self.rules, &self.references, own_rows)?;
        if cascades.moves_keys() {
            self.moved = Moved::Others;
        }
        let own = self.write_own(run)?;
        let followed = cascades.write(run)?;
        foreign::test(run, self.catalog, (self.rules, own), followed)
    }

    /// Writes this table's changes, and returns what is left to test of foreign keys.
    pub fn write_own(&mut self, run: &mut Execution<'_>) -> Result<References> {
        self.write_keys(run)?;
        self.counters.save(run.txn)?;
        Ok(std::mem::take(&mut self.references))
    }

    /// Writes the keys staged so far. All removals go first, so that rows may trade unique values.
    pub fn write_keys(&mut self, run: &mut Execution<'_>) -> Result<()> {
        for Staged { kind, key, value } in &mut self.writes {
            match kind {
                Kind::Remove => {
                    let (key, value) = (std::mem::take(key), std::mem::take(value));
                    run.txn.delete(key, value).map_err(write_error)?;
                }
                Kind::RemoveAsStored => drop(keys::set(run.txn, std::mem::take(key), None)?),
                Kind::RemoveUnbuilt => remove_unbuilt(run, key, value)?,
                _ => {}
            }
        }
        for Staged { kind, key, value } in std::mem::take(&mut self.writes) {
            match kind {
                Kind::Remove | Kind::RemoveAsStored | Kind::RemoveUnbuilt => Ok(()),
                Kind::AddUnique => {
                    self.add_unique(run, key, value)?;
                    continue;
                }
                Kind::Add => run.txn.insert(key, value),
                Kind::Replace(Some(steps)) => run.txn.update_rebasable(key, value, steps),
                Kind::Replace(None) => run.txn.update(key, value),
            }
            .map_err(too_large)?;
        }
        Ok(())
    }

    /// Takes out the keys staged so far, which must all be inserts.
    pub fn move_new_keys(&mut self, to: &mut NewKeys) {
        for Staged { kind, key, value } in self.writes.drain(..) {
            to.push(&key, &value, matches!(kind, Kind::AddUnique));
        }
    }

    /// Takes over the rest of a piece of the same load, whose keys have been moved out.
    pub fn absorb(&mut self, piece: Self) {
        self.count += piece.count;
        self.references.absorb_inserts(piece.references);
        self.counters.absorb(piece.counters);
    }

    /// Writes moved keys from the greatest down. Each then goes at the front of the transaction's
    /// tree, for one comparison a level and no cache miss.
    pub fn write_new_keys(&self, run: &mut Execution<'_>, pieces: Vec<NewKeys>) -> Result<()> {
        NewKeys::descending(pieces, |key, value, is_unique| match is_unique {
            true => self.add_unique(run, key.to_vec(), value),
            false => run.txn.insert(key.to_vec(), value).map_err(too_large),
        })
    }

    /// Refuses a key that a row has. It may replace a stray entry, or a row that the transaction
    /// has truncated.
    #[inline]
    fn add_unique(
        &self,
        run: &mut Execution<'_>,
        key: Vec<u8>,
        value: impl Into<Bytes>,
    ) -> Result<()> {
        match run.txn.get_for_row(&key)? {
            Some(found) if !is_stray(run.txn.snapshot(), self.table(), &key, &found)? => {
                Err(self.duplicate(run, &key))
            }
            Some(_) => run.txn.update(key, value).map_err(too_large),
            None if self.catalog.version() == Position::UNCOMMITTED
                && let Some(old) = left_behind(run, self.table(), Space::of(&key))? =>
            {
                run.txn.put_back(key, value, old).map_err(write_error)
            }
            None => run.txn.insert(key, value).map_err(too_large),
        }
    }

    #[cold]
    fn duplicate(&self, run: &Execution<'_>, key: &[u8]) -> SqlError {
        let table = self.table();
        let (name, parts): (_, Vec<_>) = match Space::of(key).and_then(|space| table.index(space)) {
            Some(index) => (&index.name, table.parts_of(index).collect()),
            None => (&table.key_name, table.parts_at(&table.key).collect()),
        };
        let message = format!("duplicate key value violates unique constraint \"{name}\"");
        let error = SqlError::new(SqlState::UNIQUE_VIOLATION, message);
        let error = error.with_table(&table.name).with_constraint(name);
        with_key(error, (run, self.catalog), (table, parts), key, "already exists")
    }
}

#[inline]
pub(super) fn differ(places: &[usize], old: &[Value], new: &[Value]) -> bool {
    places.iter().any(|&place| old[place] != new[place])
}

/// Leaves a delete on the entry's key even if it is absent, to stop a backfill that has already
/// read the row (see `ddl::backfill`).
fn remove_unbuilt(run: &mut Execution<'_>, key: &[u8], value: &[u8]) -> Result<()> {
    // Until a unique index is valid, its entry may be that of another row with the same values.
    // Whoever wrote that entry has stopped the backfill already.
    if !value.is_empty() && run.txn.get_for_row(key)?.is_some_and(|entry| entry.value != value) {
        return Ok(());
    }
    // The first delete may only cancel this transaction's own insert.
    (0..2).try_for_each(|_| run.txn.delete(key.to_vec(), value.to_vec()).map_err(write_error))
}

/// The snapshot's position, then a count that each writer starts at random. A session's rows
/// therefore sort in the order of their insertion, and no two inserts read a common key.
fn put_hidden_key(run: &Execution<'_>, key: &mut Vec<u8>) {
    key.extend_from_slice(&run.txn.position().get().to_be_bytes());
    key.extend_from_slice(&run.writer.hidden_keys.fetch_add(1, Ordering::Relaxed).to_be_bytes());
}
