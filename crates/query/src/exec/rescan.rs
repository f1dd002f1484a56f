//! A scan that is run again and again for an outer query's values, with no key or index to help.
//!
//! After a few runs it reads its versions once more, into a table on those values: in memory if
//! they fit, and else on disk.

use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_format::Position;
use daybook_store::VersionRef;
use daybook_value::{Result, Value, key};
use hashbrown::HashMap;

use super::decode::{Decoder, Held};
use super::packing::Packed;
use super::records::Records;
use super::spill::{Pace, Shelf, Spill};
use super::{Flow, Halt, Out, Row, ScanPlan};
use crate::expr::{all_true, slots_of};
use crate::scratch::is_for_want_of_room;
use crate::tree::Versions;
use crate::{Comparison, Context, Env, Expr, Slots};

/// Building the table costs about as much as this many runs. The other cores could each do one more.
const PLAIN_RUNS: usize = 3;

/// The table may take this share of the statement's memory. A larger one goes to disk.
const MEMORY_SHARE: usize = 4;

/// About what the table spends on a version besides its bytes.
const VERSION_BYTES: usize = 160;

/// By the values of the scan's own sides. Each list is in the scan's order.
enum Table {
    Held(HashMap<Vec<u8>, Vec<Held>>),
    Spilled(Shelf),
}

impl std::fmt::Debug for Table {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("Table")
    }
}

/// The versions that can pass for one row's outer values.
pub(super) enum Candidates<'t> {
    Held(&'t [Held]),
    Spilled(&'t Shelf, Vec<u8>),
}

impl Candidates<'_> {
    pub fn offer(&self, plan: &ScanPlan, row: &mut Row, env: &Env, out: &mut Out) -> Flow {
        match self {
            Self::Held(versions) => plan.offer_held(versions, row, env, out),
            Self::Spilled(shelf, key) => shelf.find(key, env, &mut |values| {
                let (version, until) = Held::restore(&mut Packed::whole(values.next_bytes()))?;
                plan.offer(&version, until, row, env, out)
            }),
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
        let fixed = safe.clone().filter(|it| is_own(it) && it.never_fails()).cloned().collect();
        let sides = safe.filter_map(|condition| {
            let Expr::Compare { op: Comparison::Eq, left, right } = condition else { return None };
            let pairs = [(left, right), (right, left)].into_iter();
            let (own, outer) = { pairs }.find(|(own, outer)| is_own(own) && is_outer(outer))?;
            Some((Expr::clone(own), Expr::clone(outer)))
        });
        let (own, outer): (Vec<_>, _) = sides.unzip();
        let (runs, table) = Default::default();
        (!own.is_empty()).then(|| Box::new(Self { own, outer, fixed, runs, table }))
    }

    /// The versions that can pass for the outer values in `row`. `None` if the scan must be run.
    pub(super) fn candidates(
        &self,
        plan: &ScanPlan,
        row: &mut Row,
        env: &Env,
    ) -> Result<Option<Candidates<'_>>> {
        if self.table.get().is_none() && self.runs.fetch_add(1, Relaxed) < PLAIN_RUNS + env.cores()
        {
            return Ok(None);
        }
        let table = self.table.get_or_init(|| self.build(plan, row, env));
        // If the outer side fails, the scan says whether a row gets as far as that.
        Ok(match (table.as_ref().map_err(Clone::clone)?, key_of(&self.outer, row, env)) {
            (Some(_), Ok(None)) => Some(Candidates::Held(&[])),
            (Some(Table::Held(table)), Ok(Some(key))) => {
                Some(Candidates::Held(table.get(&key).map_or(&[], Vec::as_slice)))
            }
            (Some(Table::Spilled(shelf)), Ok(Some(key))) => Some(Candidates::Spilled(shelf, key)),
            _ => None,
        })
    }

    fn build(&self, plan: &ScanPlan, row: &mut Row, env: &Env) -> Result<Option<Table>> {
        let Context { limits, scratch, .. } = env.context;
        let mut room = limits.spill_above_bytes.unwrap_or(limits.memory_bytes / MEMORY_SHARE);
        let mut table = HashMap::<_, Vec<_>>::new();
        let is_whole = self.each_keyed(plan, row, env, |key, version, until| {
            room = room.saturating_sub(VERSION_BYTES + 2 * version.key.len() + version.value.len());
            let versions = table.entry(key).or_insert_with(|| Vec::with_capacity(1));
            versions.push_mut(Held::of(version)).until = until;
            if room > 0 { Ok(()) } else { Err(Halt::Enough) }
        })?;
        if room > 0 || !scratch.is_some_and(|it| it.could_take(limits.memory_bytes as u64)) {
            return Ok(is_whole.then_some(Table::Held(table)));
        }
        drop(table);
        match self.shelve(plan, row, env) {
            // Without room on the disk it is only slower.
            Err(error) if is_for_want_of_room(&error) => env.check().map(|()| None),
            shelf => Ok(shelf?.map(Table::Spilled)),
        }
    }

    fn shelve(&self, plan: &ScanPlan, row: &mut Row, env: &Env) -> Result<Option<Shelf>> {
        let (spill, mut saved) = (Spill::new(env), Vec::new());
        let (mut records, mut pace) = (Records::default(), Pace::default());
        spill.file()?;
        let is_whole = self.each_keyed(plan, row, env, |key, version, until| {
            saved.clear();
            Held::save(version, until, &mut saved);
            records.push_bytes(&key, key.len(), &[&saved])?;
            Ok(spill.relieve(&mut records, 1, &mut pace)?)
        })?;
        spill.write(records, 1)?;
        is_whole.then(|| Shelf::new(spill.finish()?, env, |_| Ok(()))).transpose()
    }

    /// Gives `keep` each version that some run may want, with its key. False if it stopped early.
    fn each_keyed(
        &self,
        plan: &ScanPlan,
        row: &mut Row,
        env: &Env,
        mut keep: impl FnMut(Vec<u8>, &VersionRef, Option<Position>) -> Flow,
    ) -> Result<bool> {
        let decoder = Decoder::new(&plan.scan, &slots_of(self.own.iter().chain(&self.fixed)));
        let flow = plan.each_on_path(row, env, &mut |version, until, row| {
            row.tick(env)?;
            decoder.read(&plan.scan, version, until, row, env)?;
            if !all_true(&self.fixed, row, env)? {
                return Ok(());
            }
            let key = key_of(&self.own, row, env).map_err(|_| Halt::Enough)?;
            key.map_or(Ok(()), |key| keep(key, version, until))
        });
        let is_whole = flow.is_ok();
        Halt::finish(flow).map(|()| is_whole)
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
