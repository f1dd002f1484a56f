//! A scan that is run again and again for an outer query's values, with no key or index to help.
//!
//! After a few runs it reads its versions once more, into a table on those values: in memory if
//! they fit, and else on disk.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_value::{Result, SqlError, Value, key};

use super::decode::Held;
use super::join::{Keys, Table as HashTable, hash_keys, put_keys};
use super::packing::Packed;
use super::pile::Pile;
use super::records::{Entry, Records};
use super::spill::{Pace, Shelf, Spill, share_bytes};
use super::{Flow, Out, Row, ScanPlan, parallel};
use crate::expr::{defer, slots_of};
use crate::scratch::is_for_want_of_room;
use crate::tree::Versions;
use crate::{Comparison, Env, Expr, Rewrite, Slots};

/// Building the table costs about as much as this many runs.
const PLAIN_RUNS: usize = 3;

/// Versions, by the values of the scan's own sides. Those of one key are in the scan's order.
enum Table {
    Held(HashTable),
    Spilled(Shelf),
}

impl std::fmt::Debug for Table {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("Table")
    }
}

/// The versions that can pass for one row's outer values.
pub(super) enum Candidates<'t> {
    Held(&'t Pile, &'t [Entry]),
    /// `None` if a value is NULL.
    Spilled(&'t Shelf, Option<Vec<u8>>),
}

impl Candidates<'_> {
    pub fn offer(&self, plan: &ScanPlan, row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        let mut offer = |values: &mut Packed| {
            let (version, until) = Held::restore(&mut Packed::whole(values.next_bytes()))?;
            plan.offer(&version, until, row, env, out)
        };
        match self {
            Self::Held(pile, all) => {
                all.iter().try_for_each(|it| offer(&mut pile.record(it).values))
            }
            Self::Spilled(shelf, key) => {
                key.iter().try_for_each(|it| shelf.find(it, env, &mut offer))
            }
        }
    }
}

/// It belongs to one execution.
#[derive(Debug)]
pub(crate) struct Rescan {
    /// The two sides of the equalities.
    own: Vec<Expr>,
    outer: Vec<Expr>,
    /// Conditions that are the same in every run. The table leaves out what fails them.
    fixed: Vec<Expr>,
    cost: f64,
    runs: AtomicUsize,
    table: OnceLock<Result<Option<Table>>>,
}

impl Rescan {
    /// `cost` is that of one run.
    pub fn of(plan: &ScanPlan, cost: f64) -> Option<Box<Self>> {
        let slots: Slots = plan.scan.slots.all().collect();
        let mut read = plan.path.exprs();
        if let Versions::Diff(ends) = &plan.scan.versions {
            read.extend(ends.iter());
        }
        if plan.path.is_indirect() || !slots_of(read).is_empty() {
            return None;
        }
        let safe = plan.filter.iter().take_while(|it| !it.is_volatile());
        let safe = safe.filter(|it| !it.can_fail(&slots));
        let is_own = |side: &Expr| side.reads_any(&slots) && side.slots().is_subset(&slots);
        let is_outer = |side: &Expr| !(side.reads_any(&slots) || side.slots().is_empty());
        let fixed = safe.clone().filter(|it| is_own(it) && it.never_fails()).cloned().collect();
        let sides = safe.filter_map(|condition| {
            let Expr::Compare { op: Comparison::Eq, left, right } = condition else { return None };
            let pairs = [(left, right), (right, left)].into_iter();
            let (own, outer) = { pairs }.find(|(own, outer)| is_own(own) && is_outer(outer))?;
            Some((Expr::clone(own), Expr::clone(outer)))
        });
        let (own, outer): (Vec<_>, _) = sides.unzip();
        let (runs, table) = Default::default();
        (!own.is_empty() && Rewrite::HashedRescan.take())
            .then(|| Box::new(Self { own, outer, fixed, cost, runs, table }))
    }

    /// The versions that can pass for the outer values in `row`. `None` if the scan must be run.
    pub(super) fn candidates(
        &self,
        plan: &ScanPlan,
        row: &mut Row,
        env: &Env,
    ) -> Result<Option<Candidates<'_>>> {
        if self.table.get().is_none() && self.runs.fetch_add(1, Relaxed) < PLAIN_RUNS {
            return Ok(None);
        }
        let table = self.table.get_or_init(|| self.try_to_build(plan, row, env));
        // If the outer side fails, the scan says whether a row gets as far as that.
        Ok(match table.as_ref().map_err(Clone::clone)? {
            Some(Table::Held(table)) => {
                let found = table.find(&self.outer, &mut Vec::new(), row, env);
                found.ok().map(|entries| Candidates::Held(&table.pile, entries))
            }
            Some(Table::Spilled(shelf)) => {
                key_of(&self.outer, row, env).ok().map(|key| Candidates::Spilled(shelf, key))
            }
            None => None,
        })
    }

    /// `None` if neither memory nor the disk has room, or a key fails. The statement is then only slower.
    fn try_to_build(&self, plan: &ScanPlan, row: &Row, env: &Env) -> Result<Option<Table>> {
        match self.build(plan, &mut row.clone(), env) {
            Err(error) if is_for_want_of_room(&error) => env.check().map(|()| None),
            Err(error) => defer(error).map(|_| None),
            Ok(table) => Ok(Some(table)),
        }
    }

    fn build(&self, plan: &ScanPlan, row: &mut Row, env: &Env) -> Result<Table> {
        let (whole, spill) =
            (plan.holding(self.fixed.clone(), &slots_of(&self.own)), Spill::new(env));
        let write = |mut records: Records| {
            env.context.scratch.ok_or_else(|| SqlError::limit("there is no disk to spill to"))?;
            records.restore_heads();
            spill.write(records, 1)
        };
        let start = <(Records, Pace, [Vec<u8>; 2])>::default;
        let share = share_bytes(env);
        let versions = whole.open(self.cost, row, env)?;
        let threads =
            versions.fold(row, env, start, |(records, pace, [key, saved]), part, row| {
                let mut values = Keys::new();
                let Some(hash) = hash_keys(&mut values, &self.own, row, env)? else {
                    return Ok(());
                };
                put_keys(key, &values);
                saved.clear();
                row.save_held(&plan.scan, saved);
                records.push([hash, 0], part, key, key.len(), [])?;
                records.add_bytes(saved);
                // The table stays until the statement ends, so it must leave room for other steps.
                let bytes = records.held_bytes();
                if bytes >= share || spill.is_due(bytes, pace) {
                    write(std::mem::take(records))
                } else {
                    Ok(())
                }
            })?;
        let pile = Pile(threads.into_iter().map(|thread| thread.0).collect());
        let bytes = pile.0.iter().map(Records::held_bytes).sum();
        if spill.takes_the_rest(bytes, bytes) {
            parallel::map(pile.0, true, env, write)?;
            return Shelf::new(spill.finish()?, env, |_| Ok(())).map(Table::Spilled);
        }
        HashTable::of(pile, env).map(Table::Held)
    }
}

/// `None` if a value is NULL, which nothing equals.
pub(super) fn key_of(sides: &[Expr], row: &[Value], env: &Env) -> Result<Option<Vec<u8>>> {
    let mut bytes = Vec::new();
    for side in sides {
        match &*side.value(row, env)? {
            Value::Null => return Ok(None),
            value => key::put(&mut bytes, value),
        }
    }
    Ok(Some(bytes))
}
