//! A scan that is run again and again for an outer query's values, with no key or index to help.
//!
//! After a few runs it reads its versions once more, into a hash table on those values.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_value::{Result, Value, key};
use hashbrown::HashMap;

use super::decode::{Decoder, Held};
use super::{Halt, Row, ScanPlan};
use crate::expr::slots_of;
use crate::tree::Versions;
use crate::{Comparison, Env, Expr, Slots};

/// Building the table costs about as much as this many runs.
const PLAIN_RUNS: usize = 3;

/// The table may take this share of the statement's memory. A larger one is not kept.
const MEMORY_SHARE: usize = 4;

/// About what the table spends on a version besides its bytes.
const VERSION_BYTES: usize = 160;

/// By the values of the scan's own sides. Each list is in the scan's order.
type Table = HashMap<Vec<u8>, Vec<Held>>;

/// It belongs to one execution.
#[derive(Debug)]
pub(crate) struct Rescan {
    /// The two sides of the equalities.
    own: Vec<Expr>,
    outer: Vec<Expr>,
    runs: AtomicUsize,
    table: OnceLock<Result<Option<Table>>>,
}

impl Rescan {
    pub fn of(plan: &ScanPlan) -> Option<Box<Self>> {
        let slots: Slots = plan.scan.slots.all().collect();
        let mut read = plan.path.exprs();
        if let Versions::Diff(ends) = &plan.scan.versions {
            read.extend(ends.iter());
        }
        if plan.path.is_indirect() || !slots_of(read).is_empty() {
            return None;
        }
        // A row that is passed over must have had no error to give.
        let safe = plan.filter.iter().take_while(|it| !(it.can_fail(&slots) || it.is_volatile()));
        // The table has the rows that a policy hides too.
        let may_meet_all = |side: &Expr| plan.scan.guard.is_none() || side.is_plain();
        let is_own = |side: &Expr| {
            side.reads_any(&slots) && side.slots().is_subset(&slots) && may_meet_all(side)
        };
        let is_outer = |side: &Expr| !(side.reads_any(&slots) || side.slots().is_empty());
        let sides = safe.filter_map(|condition| {
            let Expr::Compare { op: Comparison::Eq, left, right } = condition else { return None };
            let pairs = [(left, right), (right, left)].into_iter();
            let (own, outer) = { pairs }.find(|(own, outer)| is_own(own) && is_outer(outer))?;
            Some((Expr::clone(own), Expr::clone(outer)))
        });
        let (own, outer): (Vec<_>, _) = sides.unzip();
        let (runs, table) = Default::default();
        (!own.is_empty()).then(|| Box::new(Self { own, outer, runs, table }))
    }

    /// The versions that can pass for the outer values in `row`. `None` if the scan must be run.
    pub(super) fn candidates(
        &self,
        plan: &ScanPlan,
        row: &mut Row,
        env: &Env,
    ) -> Result<Option<&[Held]>> {
        if self.table.get().is_none() && self.runs.fetch_add(1, Relaxed) < PLAIN_RUNS {
            return Ok(None);
        }
        let table = self.table.get_or_init(|| self.build(plan, row, env));
        // If the outer side fails, the scan says whether a row gets as far as that.
        Ok(match (table.as_ref().map_err(Clone::clone)?, key_of(&self.outer, row, env)) {
            (Some(table), Ok(key)) => {
                Some(key.and_then(|key| table.get(&key)).map_or(&[], Vec::as_slice))
            }
            _ => None,
        })
    }

    fn build(&self, plan: &ScanPlan, row: &mut Row, env: &Env) -> Result<Option<Table>> {
        let decoder = Decoder::new(&plan.scan, &slots_of(&self.own));
        let (mut table, mut room) =
            (Some(Table::new()), env.context.limits.memory_bytes / MEMORY_SHARE);
        Halt::finish(plan.each_on_path(row, env, &mut |version, until, row| {
            row.tick(env)?;
            decoder.read(&plan.scan, version, until, row, env)?;
            room = room.saturating_sub(VERSION_BYTES + 2 * version.key.len() + version.value.len());
            let (Some(table), Ok(key), 1..) = (&mut table, key_of(&self.own, row, env), room)
            else {
                table = None;
                return Err(Halt::Enough);
            };
            if let Some(key) = key {
                let held =
                    table.entry(key).or_insert_with(|| Vec::with_capacity(1)).push_mut(Held::EMPTY);
                held.set(version);
                held.until = until;
            }
            Ok(())
        }))?;
        Ok(table)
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
