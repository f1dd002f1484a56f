//! What `CASCADE`, `SET NULL` and `RESTRICT` make of a statement's changes.
//!
//! All of it is worked out before anything is written, so a row follows the parent that it had
//! before the statement, and never one that has taken that parent's key. Deletes go first, and win.
//! Each column of each row is given at most one value, so the work ends, whatever the cycles.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use daybook_catalog::{Action, Catalog, Table};
use daybook_format::Space;
use daybook_store::Reader;
use daybook_value::{Cast, Coercion, Result, SqlError, SqlState, Type, Value};

use super::foreign::{Departures, References, parent_key};
use super::generated::generate;
use super::rules::{Referrer, Rules};
use super::staging::{Staging, differ};
use crate::Execution;

/// The rows that the statement itself changes, by the key that each had: its new key and image,
/// or `None` for a delete.
pub(super) type OwnRows = BTreeMap<Vec<u8>, Option<(Vec<u8>, Vec<u8>)>>;

/// Keys that go in one step, by the parent's table and a place in its [`Rules::referrers`].
type Wave = BTreeMap<(Space, usize), Departures>;

pub(super) struct Cascades<'c> {
    catalog: &'c Catalog,
    own_rows: OwnRows,
    /// By table, and then by the key that the row had before the statement.
    fates: BTreeMap<Space, BTreeMap<Vec<u8>, Fate>>,
    /// The foreign keys that point at each table reached, in the order of [`Rules::referrers`].
    referrers: BTreeMap<Space, Vec<Referrer>>,
    deletes: Wave,
    /// They wait until every delete is known.
    moves: Wave,
}

enum Fate {
    Deleted,
    /// New values, with their places.
    Changed(Vec<(usize, Value)>),
}

impl<'c> Cascades<'c> {
    /// Call it before any of the statement's rows that `references` stand for is written.
    pub fn plan(
        run: &Execution<'_>,
        catalog: &'c Catalog,
        rules: &Rules,
        references: &References,
        own_rows: OwnRows,
    ) -> Result<Self> {
        let (fates, referrers, deletes, moves) = Default::default();
        let mut plan = Self { catalog, own_rows, fates, referrers, deletes, moves };
        for (&number, keys) in &references.departed {
            let referrer = &rules.referrers[number];
            plan.referrers.entry(rules.table.id).or_insert_with(|| rules.referrers.clone());
            for (key, new) in
                keys.iter().filter(|(_, new)| referrer.action(new) != Action::NoAction)
            {
                let wave = if new.is_some() { &mut plan.moves } else { &mut plan.deletes };
                wave.entry((rules.table.id, number)).or_default().insert(key.clone(), new.clone());
            }
        }
        loop {
            let next = if plan.deletes.is_empty() { &mut plan.moves } else { &mut plan.deletes };
            let wave = std::mem::take(next);
            if wave.is_empty() {
                return Ok(plan);
            }
            plan.follow(run, wave)?;
        }
    }

    /// Whether any row is to get another primary key.
    pub fn moves_keys(&self) -> bool {
        self.fates.iter().any(|(&id, fates)| {
            let key = self.catalog.table_by_id(id).and_then(|table| table.primary_key());
            let is_of_key = |place| key.is_some_and(|(_, _, places)| places.contains(place));
            fates.values().any(|fate| {
                matches!(fate, Fate::Changed(values) if values.iter().any(|it| is_of_key(&it.0)))
            })
        })
    }

    /// `RESTRICT` goes first, so that no cascade of the same step can take away what it protects.
    fn follow(&mut self, run: &Execution<'_>, wave: Wave) -> Result<()> {
        let mut steps = Vec::new();
        for ((parent, number), keys) in wave {
            let referrer = self.referrers[&parent][number].clone();
            let action = keys.values().next().map(|new| referrer.action(new));
            steps.extend(action.map(|action| (action == Action::Restrict, referrer, keys)));
        }
        steps.sort_by_key(|(restricts, ..)| !restricts);
        for (restricts, referrer, keys) in steps {
            let env = run.env();
            referrer.for_each_child(run, &keys, |key, before, parent| {
                env.check()?;
                let Some(mut now) = self.child_now(&referrer, key, before)? else { return Ok(()) };
                if restricts {
                    if differ(&referrer.foreign.columns, before, &now) {
                        return Ok(());
                    }
                    let code = SqlState::RESTRICT_VIOLATION;
                    return Err(referrer.still_referenced(run, self.catalog, code, parent));
                }
                let child = &referrer.child;
                match self.new_values(run, &referrer, before, &keys[parent])? {
                    None => {
                        self.fates.entry(child.id).or_default().insert(key.to_vec(), Fate::Deleted);
                        self.depart(child, before, None);
                    }
                    Some(values) => {
                        if self.assign(&referrer, key, values, &mut now)? {
                            self.depart(child, before, Some(&now));
                        }
                    }
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// A child with all its changes so far. `None` if it has been deleted, or if the statement
    /// itself has said what it points at.
    fn child_now(
        &self,
        referrer: &Referrer,
        key: &[u8],
        before: &[Value],
    ) -> Result<Option<Vec<Value>>> {
        let mut now = Vec::new();
        match self.own_rows.get(key) {
            None => now.extend_from_slice(before),
            Some(None) => return Ok(None),
            Some(Some((key, image))) => referrer.child.decode(key, image, None, &mut now)?,
        }
        if differ(&referrer.foreign.columns, before, &now) {
            return Ok(None);
        }
        match self.fates.get(&referrer.child.id).and_then(|fates| fates.get(key)) {
            Some(Fate::Deleted) => return Ok(None),
            Some(Fate::Changed(values)) => set(&mut now, values),
            None => {}
        }
        Ok(Some(now))
    }

    /// The columns of a child that change with its parent, or `None` if it goes too.
    fn new_values(
        &self,
        run: &Execution<'_>,
        referrer: &Referrer,
        before: &[Value],
        parent: &Option<Vec<Value>>,
    ) -> Result<Option<Vec<(usize, Value)>>> {
        let Referrer { child, foreign } = referrer;
        if referrer.action(parent) == Action::SetNull {
            return Ok(Some(foreign.columns.iter().map(|&place| (place, Value::Null)).collect()));
        }
        let Some(parent) = parent else { return Ok(None) };
        let mut values = Vec::new();
        for (&place, value) in foreign.columns.iter().zip(parent) {
            // The child's column may be narrower than the parent's.
            let ty = child.columns[place].ty;
            let from = if ty.is_integer() { Type::Int8 } else { ty.base() };
            let cast = Cast::resolve(from, ty, Coercion::Assignment)?;
            let fitted = cast.apply(value.clone(), run.context.settings)?;
            if fitted != *value {
                // Rounded, it would name no parent or another one.
                let key = parent_key(foreign, before).expect("the row has a parent");
                let code = SqlState::FOREIGN_KEY_VIOLATION;
                return Err(referrer.still_referenced(run, self.catalog, code, &key));
            }
            values.extend((!fitted.is_identical(&before[place])).then_some((place, fitted)));
        }
        Ok(Some(values))
    }

    /// Adds to a child's changes, and to `now`. Says whether any of them is new.
    fn assign(
        &mut self,
        Referrer { child, foreign }: &Referrer,
        key: &[u8],
        values: Vec<(usize, Value)>,
        now: &mut [Value],
    ) -> Result<bool> {
        let fate = self.fates.entry(child.id).or_default().entry(key.to_vec());
        let Fate::Changed(known) = fate.or_insert(Fate::Changed(Vec::new())) else {
            unreachable!("a deleted row is nobody's child")
        };
        let count = known.len();
        for (place, value) in values {
            match known.iter().find(|(other, _)| *other == place) {
                None => known.push((place, value)),
                Some((_, given)) if *given == value => {}
                Some(_) => {
                    let (column, table) = (&child.columns[place].name, &child.name);
                    let message = format!(
                        "two foreign keys would give column \"{column}\" of one row of \"{table}\" \
                         different values"
                    );
                    let error = SqlError::new(SqlState::TRIGGERED_DATA_CHANGE_VIOLATION, message);
                    return Err(error.with_table(table).with_constraint(&foreign.name));
                }
            }
        }
        set(now, &known[count..]);
        Ok(known.len() > count)
    }

    /// Passes a row's change on to the next wave. It replaces what was passed on before.
    fn depart(&mut self, table: &Table, before: &[Value], now: Option<&[Value]>) {
        let referrers = match self.referrers.entry(table.id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Referrer::all(self.catalog, table)),
        };
        for (number, referrer) in referrers.iter().enumerate() {
            let Some((key, new)) = referrer.departure(table, before, now) else { continue };
            let link = (table.id, number);
            if let (None, Some(moves)) = (&new, self.moves.get_mut(&link)) {
                moves.remove(&key);
            }
            if referrer.action(&new) != Action::NoAction {
                let wave = if new.is_some() { &mut self.moves } else { &mut self.deletes };
                wave.entry(link).or_default().insert(key, new);
            }
        }
    }

    /// Writes each row once, after the statement's own. As in PostgreSQL, it needs no privilege.
    /// Returns what is left to test, for each table.
    pub fn write(self, run: &mut Execution<'_>) -> Result<Vec<(Rules, References)>> {
        let mut written = Vec::new();
        for (id, fates) in self.fates {
            let table = self.catalog.table_by_id(id).expect("a cascade reached it");
            let rules = Rules::new(self.catalog, run.extensions, table)?;
            let (mut staging, env) =
                (Staging::new((self.catalog, run.role), &rules, None), run.env());
            for (key, fate) in &fates {
                env.check()?;
                let moved = self.own_rows.get(key).and_then(Option::as_ref);
                let key = moved.map_or(key, |(key, _)| key);
                let lost = || SqlError::internal("a cascade lost its row");
                let (stored, mut old) = (run.txn.get(key)?.ok_or_else(lost)?, Vec::new());
                table.decode(key, &stored.value, None, &mut old)?;
                let Fate::Changed(values) = fate else {
                    staging.delete(key, &old)?;
                    continue;
                };
                let mut new = old.clone();
                set(&mut new, values);
                generate(&rules.generated, &mut new, &staging)?;
                staging.test(run, &env, &new)?;
                staging.update(key, &old, &new)?;
            }
            drop(env);
            let references = staging.write_own(run)?;
            drop(staging);
            written.push((rules, references));
        }
        Ok(written)
    }
}

fn set(row: &mut [Value], values: &[(usize, Value)]) {
    values.iter().for_each(|(place, value)| row[*place] = value.clone());
}
