//! Foreign keys. A new child reads its parent's key, and a parent that goes reads the range that
//! its children would be in, so of two that race, one runs again and sees the other.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use daybook_catalog::{Action, Catalog, ForeignKey, Table, encode_key};
use daybook_format::{DecodeError, KeyRange, Space};
use daybook_store::Reader;
use daybook_value::{Cast, Coercion, Result, SqlError, SqlState, Type, Value};

use super::rules::{Referrer, Rules, with_key};
use super::staging::{Staging, differ};
use crate::Execution;

/// Parent keys that went, each with the values that took its place, or `None` for a delete.
type Departures = BTreeMap<Vec<u8>, Option<Vec<Value>>>;

/// What staged rows mean for foreign keys.
#[derive(Default)]
pub(super) struct References {
    /// Parent keys that must exist, by place in [`Table::foreign_keys`].
    required: BTreeSet<(usize, Vec<u8>)>,
    /// By place in [`Rules::referrers`].
    departed: BTreeMap<usize, Departures>,
}

impl References {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.required.is_empty() && self.departed.is_empty()
    }

    /// Takes over what other inserts require.
    pub fn absorb_inserts(&mut self, other: Self) {
        self.required.extend(other.required);
    }

    #[inline]
    pub fn note(&mut self, rules: &Rules, old: Option<&[Value]>, new: Option<&[Value]>) {
        for (number, foreign) in rules.table.foreign_keys.iter().enumerate() {
            let new = new.filter(|new| old.is_none_or(|old| differ(&foreign.columns, old, new)));
            self.required.extend(new.and_then(|new| parent_key(foreign, new)).map(|k| (number, k)));
        }
        let Some(old) = old else { return };
        for (number, referrer) in rules.referrers.iter().enumerate() {
            let places = referrer.referred(&rules.table);
            if new.is_none_or(|new| differ(places, old, new))
                && let Some(key) = key_over(referrer.foreign.parent_key, places, old)
            {
                let values =
                    new.map(|new| places.iter().map(|&place| new[place].clone()).collect());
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
        let mut key = Vec::new();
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
        if !run.txn.exists(&key)? {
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
    with_key(error, (run, catalog), (child, &foreign.columns), key, &predicate)
}

/// Carries out every cascade that follows from written rows, then tests what is left.
pub(super) fn settle(
    run: &mut Execution<'_>,
    catalog: &Catalog,
    rules: &Rules,
    references: References,
) -> Result<()> {
    let (mut required, mut departed) = (Vec::new(), VecDeque::new());
    let mut enqueue = |rules: &Rules, references: References, departed: &mut VecDeque<_>| {
        required.push((Arc::clone(&rules.table), references.required));
        let by_referrer = references.departed.into_iter();
        departed.extend(by_referrer.map(|(n, keys)| (rules.referrers[n].clone(), keys)));
    };
    enqueue(rules, references, &mut departed);
    let (mut unclaimed, mut rules_by_table) = (Vec::new(), BTreeMap::new());
    while let Some((referrer, mut keys)) = departed.pop_front() {
        run.env().check()?;
        let follows = |_: &_, new: &mut Option<_>| {
            matches!(referrer.action(new), Action::Cascade | Action::SetNull)
        };
        let followed: Departures = keys.extract_if(.., follows).collect();
        if !followed.is_empty() {
            let rules = match rules_by_table.entry(referrer.child.id) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    new.insert(Rules::new(catalog, run.extensions, &referrer.child)?)
                }
            };
            enqueue(rules, cascade(run, catalog, rules, &referrer, &followed)?, &mut departed);
        }
        unclaimed.push((referrer, keys));
    }
    for (referrer, keys) in unclaimed {
        require_no_children(run, catalog, &referrer, keys)?;
    }
    for (child, keys) in required {
        for (number, key) in keys {
            let foreign = &child.foreign_keys[number];
            if !run.txn.exists(&key)? && !run.drawn.deferred.accepts(&child, foreign, &key) {
                return Err(no_parent(run, catalog, &child, foreign, &key));
            }
        }
    }
    Ok(())
}

/// Deletes or updates the children of departed keys. As in PostgreSQL, it needs no privilege.
fn cascade(
    run: &mut Execution<'_>,
    catalog: &Catalog,
    rules: &Rules,
    referrer: &Referrer,
    keys: &Departures,
) -> Result<References> {
    let mut staging = Staging::new(catalog, rules, None);
    let env = run.env();
    referrer.for_each_child(run, keys, |key, old, parent| {
        let mut new = old.to_vec();
        let places = &referrer.foreign.columns;
        match (referrer.action(&keys[parent]), &keys[parent]) {
            (Action::SetNull, _) => places.iter().for_each(|&place| new[place] = Value::Null),
            (_, None) => return staging.delete(key, old),
            (_, Some(values)) => {
                for (&place, value) in places.iter().zip(values) {
                    // The child's column may be narrower than the parent's.
                    let ty = referrer.child.columns[place].ty;
                    let from = if ty.is_integer() { Type::Int8 } else { ty.base() };
                    let cast = Cast::resolve(from, ty, Coercion::Assignment)?;
                    new[place] = cast.apply(value.clone(), run.context.settings)?;
                }
            }
        }
        staging.test(run, &env, &new)?;
        staging.update(key, old, &new)
    })?;
    drop(env);
    staging.write_own(run)
}

fn require_no_children(
    run: &Execution<'_>,
    catalog: &Catalog,
    referrer: &Referrer,
    keys: Departures,
) -> Result<()> {
    let mut gone = Departures::new();
    for (key, new) in keys {
        // NO ACTION, unlike RESTRICT, is content if another row has the key now.
        if referrer.action(&new) == Action::Restrict || run.txn.get(&key)?.is_none() {
            gone.insert(key, new);
        }
    }
    let parent = catalog.table_by_id(referrer.foreign.parent).expect("a foreign key has a parent");
    referrer.for_each_child(run, &gone, |_, _, key| {
        let is_restricted = referrer.action(&gone[key]) == Action::Restrict;
        if !is_restricted && run.drawn.deferred.accepts(&referrer.child, &referrer.foreign, key) {
            return Ok(());
        }
        let (name, child) = (&referrer.foreign.name, &referrer.child.name);
        let message = format!(
            "update or delete on table \"{}\" violates foreign key constraint \"{name}\" on table \
             \"{child}\"",
            parent.name
        );
        let code = match is_restricted {
            true => SqlState::RESTRICT_VIOLATION,
            false => SqlState::FOREIGN_KEY_VIOLATION,
        };
        let error = SqlError::new(code, message).with_table(child).with_constraint(name);
        let predicate = format!("is still referenced from table \"{child}\"");
        Err(with_key(error, (run, catalog), (parent, referrer.referred(parent)), key, &predicate))
    })
}

impl Referrer {
    fn action(&self, new: &Option<Vec<Value>>) -> Action {
        if new.is_some() { self.foreign.on_update } else { self.foreign.on_delete }
    }

    /// Visits the key and values of each row that points at one of `parents`, with that parent.
    /// Without a key or an index that starts with the referring columns, it reads the whole table.
    fn for_each_child(
        &self,
        run: &Execution<'_>,
        parents: &Departures,
        mut visit: impl FnMut(&[u8], &[Value], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let (child, places) = (&self.child, &self.foreign.columns);
        let by_key = child.key.starts_with(places);
        let index = child.valid_indexes().find(|i| !by_key && i.columns.starts_with(places));
        if !by_key && index.is_none() && !parents.is_empty() {
            return run.for_each_row(child, |key, row| match parent_key(&self.foreign, row) {
                Some(parent) if parents.contains_key(&parent) => visit(key, row, &parent),
                _ => Ok(()),
            });
        }
        let space = index.map_or(child.space(), |index| index.space).prefix();
        for parent in parents.keys() {
            let prefix = [&space, &parent[Space::PREFIX_BYTES..]].concat();
            let mut found = run.txn.scan(&KeyRange::prefixed(&prefix))?;
            while let Some(entry) = found.next()? {
                let (mut key, mut row) = (Vec::new(), Vec::new());
                if let Some(index) = index {
                    child.row_key(index, entry.key, entry.value, &mut key)?;
                    let stored = run.txn.get(&key)?.ok_or(DecodeError::Invalid("index entry"))?;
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
