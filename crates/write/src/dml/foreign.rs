//! Foreign keys. A new child reads its parent's key, and a parent that goes reads the range that
//! its children would be in, so of two that race, one runs again and sees the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_catalog::{Action, Catalog, ForeignKey, Table, encode_key};
use daybook_format::{KeyRange, Space};
use daybook_store::{Reader, Snapshot, Version, Watch};
use daybook_value::{Result, SqlError, SqlState, Value};

use super::holders::{holder, is_held};
use super::rules::{Referrer, Rules, with_key};
use super::staging::{KEY_CAPACITY, differ};
use crate::Execution;

/// Parent keys that went, each with the values that took its place, or `None` for a delete.
pub(super) type Departures = BTreeMap<Vec<u8>, Option<Vec<Value>>>;

/// What staged rows mean for foreign keys.
#[derive(Default)]
pub(super) struct References {
    /// Parent keys that must exist, by place in [`Table::foreign_keys`], and for how many rows.
    required: BTreeMap<(usize, Vec<u8>), usize>,
    /// By place in [`Rules::referrers`].
    pub departed: BTreeMap<usize, Departures>,
}

impl References {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.required.is_empty() && self.departed.is_empty()
    }

    /// Takes over what other inserts require.
    pub fn absorb_inserts(&mut self, other: Self) {
        for (parent, rows) in other.required {
            *self.required.entry(parent).or_default() += rows;
        }
    }

    #[inline]
    pub fn note(&mut self, rules: &Rules, old: Option<&[Value]>, new: Option<&[Value]>) {
        for (number, foreign) in rules.table.foreign_keys.iter().enumerate() {
            let new = new.filter(|new| old.is_none_or(|old| differ(&foreign.columns, old, new)));
            if let Some(key) = new.and_then(|new| parent_key(foreign, new)) {
                *self.required.entry((number, key)).or_default() += 1;
            }
        }
        let Some(old) = old else { return };
        for (number, referrer) in rules.referrers.iter().enumerate() {
            if let Some((key, values)) = referrer.departure(&rules.table, old, new) {
                self.departed.entry(number).or_default().insert(key, values);
            }
        }
    }
}

/// The key that a child row points at. A row with a NULL in those columns points at none.
pub(crate) fn parent_key(foreign: &ForeignKey, child: &[Value]) -> Option<Vec<u8>> {
    key_over(foreign.parent_key, &foreign.columns, child)
}

/// The key in `space` of a row's values at `places`, unless one is NULL.
pub(super) fn key_over(space: Space, places: &[usize], row: &[Value]) -> Option<Vec<u8>> {
    let parts = places.iter().map(|&place| &row[place]);
    (!parts.clone().any(Value::is_null)).then(|| {
        let mut key = Vec::with_capacity(KEY_CAPACITY);
        encode_key(space, parts, &mut key);
        key
    })
}

/// Refuses if one of these keys is missing while a row points at it.
pub(super) fn require_parents_of_children(
    run: &Execution<'_>,
    catalog: &Catalog,
    child: &Arc<Table>,
    foreign: &ForeignKey,
    keys: impl Iterator<Item = Vec<u8>>,
) -> Result<()> {
    let mut missing = Departures::new();
    for key in keys {
        if !is_held(run.txn, parent_of(catalog, foreign), &key, None)? {
            missing.insert(key, None);
        }
    }
    let referrer = Referrer { child: Arc::clone(child), foreign: foreign.clone() };
    let refuse = |_: &_, _: &_, key: &_| Err(no_parent(run, catalog, child, foreign, key));
    referrer.for_each_child(run, &missing, refuse)
}

pub(crate) fn no_parent(
    run: &Execution<'_>,
    catalog: &Catalog,
    child: &Table,
    foreign: &ForeignKey,
    key: &[u8],
) -> SqlError {
    let (name, table) = (&foreign.name, &child.name);
    let message =
        format!("insert or update on table \"{table}\" violates foreign key constraint \"{name}\"");
    let error = SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message);
    let parent = catalog.table_by_id(foreign.parent).map_or("", |parent| &parent.name);
    let predicate = format!("is not present in table \"{parent}\"");
    let error = error.with_table(table).with_constraint(name);
    with_key(error, (run, catalog), (child, child.parts_at(&foreign.columns)), key, &predicate)
}

fn parent_of<'c>(catalog: &'c Catalog, foreign: &ForeignKey) -> &'c Table {
    catalog.table_by_id(foreign.parent).expect("a foreign key has a parent")
}

/// Tests the references of a statement's own rows, and of those that its cascades changed.
pub(super) fn test(
    run: &Execution<'_>,
    catalog: &Catalog,
    (rules, own): (&Rules, References),
    followed: Vec<(Rules, References)>,
) -> Result<()> {
    let is_changed_again = followed.iter().any(|(other, _)| other.table.id == rules.table.id);
    let followed = followed.iter().map(|(rules, references)| (rules, references, false));
    let all = Vec::from_iter([(rules, &own, is_changed_again)].into_iter().chain(followed));
    for (rules, references, _) in &all {
        for (&number, keys) in &references.departed {
            require_no_children(run, catalog, &rules.referrers[number], keys)?;
        }
    }
    for (Rules { table: child, .. }, references, is_changed_again) in all {
        let mut doubted = BTreeMap::<usize, Vec<Vec<u8>>>::new();
        for ((number, key), &rows) in &references.required {
            let foreign = &child.foreign_keys[*number];
            if is_held(run.txn, parent_of(catalog, foreign), key, Some(rows))?
                || run.drawn.deferred.accepts(child, foreign, key)
            {
                continue;
            }
            if !is_changed_again {
                return Err(no_parent(run, catalog, child, foreign, key));
            }
            doubted.entry(*number).or_default().push(key.clone());
        }
        // A cascade may have completed a reference that the statement changed only part of.
        for (number, keys) in doubted {
            let foreign = &child.foreign_keys[number];
            require_parents_of_children(run, catalog, child, foreign, keys.into_iter())?;
        }
    }
    Ok(())
}

/// `NO ACTION`, which is content if another row has the key now.
fn require_no_children(
    run: &Execution<'_>,
    catalog: &Catalog,
    referrer: &Referrer,
    keys: &Departures,
) -> Result<()> {
    let (parent, mut gone) = (parent_of(catalog, &referrer.foreign), Departures::new());
    for (key, new) in keys {
        if referrer.action(new) == Action::NoAction
            && (run.txn.get_for_row(key)?.is_none() || holder(run.txn, parent, key)?.is_none())
        {
            gone.insert(key.clone(), None);
        }
    }
    referrer.for_each_child(run, &gone, |_, _, key| {
        if run.drawn.deferred.accepts(&referrer.child, &referrer.foreign, key) {
            return Ok(());
        }
        Err(referrer.still_referenced(run, catalog, SqlState::FOREIGN_KEY_VIOLATION, key))
    })
}

impl Referrer {
    /// The key that a parent row gives up, if any, and what takes its place.
    pub fn departure(
        &self,
        parent: &Table,
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Option<(Vec<u8>, Option<Vec<Value>>)> {
        let places = self.referred(parent);
        // As in PostgreSQL, 2.50 becoming 2.5 is a change.
        if new.is_some_and(|new| places.iter().all(|&it| old[it].is_identical(&new[it]))) {
            return None;
        }
        let values = new.map(|new| places.iter().map(|&place| new[place].clone()).collect());
        Some((key_over(self.foreign.parent_key, places, old)?, values))
    }

    pub fn still_referenced(
        &self,
        run: &Execution<'_>,
        catalog: &Catalog,
        code: SqlState,
        key: &[u8],
    ) -> SqlError {
        let (name, child) = (&self.foreign.name, &self.child.name);
        let parent = parent_of(catalog, &self.foreign);
        let message = format!(
            "update or delete on table \"{}\" violates foreign key constraint \"{name}\" on table \
             \"{child}\"",
            parent.name
        );
        let error = SqlError::new(code, message).with_table(child).with_constraint(name);
        let predicate = format!("is still referenced from table \"{child}\"");
        with_key(
            error,
            (run, catalog),
            (parent, parent.parts_at(self.referred(parent))),
            key,
            &predicate,
        )
    }

    pub fn action(&self, new: &Option<Vec<Value>>) -> Action {
        if new.is_some() { self.foreign.on_update } else { self.foreign.on_delete }
    }

    /// Visits the key and values of each row that points at one of `parents`, with that parent.
    /// Without a key or an index that starts with the referring columns, it reads the whole table.
    pub fn for_each_child(
        &self,
        run: &Execution<'_>,
        parents: &Departures,
        mut visit: impl FnMut(&[u8], &[Value], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (child, places) = (&self.child, &self.foreign.columns);
        let by_key = child.key.starts_with(places);
        let index = child.valid_indexes().find(|i| !by_key && i.columns.starts_with(places));
        if !by_key && index.is_none() && !parents.is_empty() {
            let watch = || {
                let (child, foreign) = (Arc::clone(child), self.foreign.clone());
                Arc::new(Children { child, foreign, parents: parents.keys().cloned().collect() })
                    as _
            };
            let rows = run.txn.scan_watched(&child.space().range(), &watch)?;
            return run.visit_rows(child, rows, |key, row| match parent_key(&self.foreign, row) {
                Some(parent) if parents.contains_key(&parent) => visit(key, row, &parent),
                _ => Ok(()),
            });
        }
        let space = index.map_or(child.space(), |index| index.space).prefix();
        for parent in parents.keys() {
            let prefix = [&space, &parent[Space::PREFIX_BYTES..]].concat();
            let mut found = run.txn.scan(&KeyRange::prefixed(&prefix))?;
            while let Some(entry) = found.next()? {
                crate::run::count_row()?;
                let (mut key, mut row) = (Vec::new(), Vec::new());
                if let Some(index) = index {
                    child.row_key(index, entry.key, entry.value, &mut key)?;
                    let Some(stored) = run.txn.get(&key)? else { continue };
                    if !child.has_entry((&key, &stored.value), index, entry.key)? {
                        continue;
                    }
                    child.decode(&key, &stored.value, None, &mut row)?;
                } else {
                    key.extend_from_slice(entry.key);
                    child.decode(&key, entry.value, None, &mut row)?;
                }
                visit(&key, &row, parent)?;
            }
        }
        Ok(())
    }
}

/// Watches a whole table for the rows that point at some parents.
struct Children {
    child: Arc<Table>,
    foreign: ForeignKey,
    parents: BTreeSet<Vec<u8>>,
}

impl Watch for Children {
    fn notices(&self, key: &[u8], rows: [Option<&Version>; 2], _: &Snapshot) -> bool {
        rows.into_iter().flatten().any(|stored| {
            let mut row = Vec::new();
            self.child.decode(key, &stored.value, None, &mut row).is_err()
                || parent_key(&self.foreign, &row).is_some_and(|it| self.parents.contains(&it))
        })
    }
}
