//! Whether a scan would have noticed a change to one row of its table.
//!
//! It would not if its filter rejects the row both before and after, or if every column that the
//! statement takes from the row is the same. A transaction that scanned a busy table can then
//! commit without running again.

use std::sync::Arc;

use daybook_store::{Snapshot, Version, VersionRef, Watch};
use daybook_value::{Result, Value};
use hashbrown::HashSet;

use super::decode::Decoder;
use super::rescan::key_of;
use super::subquery::KeptAnswer;
use super::{Row, ScanPlan};
use crate::expr::{all_true, slots_of};
use crate::plan::JoinStep;
use crate::tree::{JoinKind, Scan};
use crate::{Context, Env, Expr, Slots};

/// The most that a watch keeps of one subquery, one join or one outer row.
const MAX_KEPT_BYTES: usize = 256 << 10;

/// A scan of live rows, with all that its filter needs once the statement has ended.
///
/// What the filter takes from other scans is kept as it was. Those have their own watches, so if
/// it is no longer so, the transaction runs again anyway.
pub(super) struct ScanWatch {
    scan: Scan,
    /// The conditions, from the first, that need only the row and what is kept here. One that
    /// comes after any other is left out, since that other might fail first.
    filter: Vec<Expr>,
    /// For each of those, its subqueries. A condition also counts as left out if one has no answer.
    answers: Vec<Vec<KeptAnswer>>,
    /// It comes after the whole filter.
    sieve: Option<Arc<Sieve>>,
    /// A row with the outer values that the filter reads.
    blank: Vec<Value>,
    /// Reads what the statement takes from a row, and what any of its conditions tests.
    decoder: Decoder,
    params: Vec<Value>,
    settings: daybook_value::Context,
}

/// The keys of a hash join's small side. The join drops a row of its scan that has none of them.
pub(super) struct Sieve {
    /// The address of that scan's plan.
    scan: usize,
    exprs: Vec<Expr>,
    keys: HashSet<Vec<u8>>,
}

impl Sieve {
    pub fn of<'k>(
        join: &JoinStep,
        exprs: &[Expr],
        keys: impl Iterator<Item = &'k [u8]>,
    ) -> Option<Arc<Self>> {
        let plan = join.outer.as_scan().filter(|plan| !plan.path.is_lookup())?;
        let own: Slots = plan.scan.slots.all().collect();
        let is_own = |it: &Expr| is_repeatable(it, &own) && !it.has_subquery();
        if !(matches!(join.kind, JoinKind::Inner | JoinKind::Semi) && exprs.iter().all(is_own)) {
            return None;
        }
        let mut room = MAX_KEPT_BYTES;
        let keys = keys.map(|key| {
            room = room.checked_sub(size_of::<Vec<u8>>() + key.len())?;
            Some(key.to_vec())
        });
        let keys = keys.collect::<Option<_>>()?;
        Some(Arc::new(Self { scan: std::ptr::from_ref(plan).addr(), exprs: exprs.to_vec(), keys }))
    }
}

pub(super) fn are_small<'v>(values: impl IntoIterator<Item = &'v Value>) -> bool {
    let take = |room: usize, it: &Value| room.checked_sub(size_of::<Value>() + it.heap_bytes());
    values.into_iter().try_fold(MAX_KEPT_BYTES, take).is_some()
}

/// Whether it can be evaluated later, from these slots and the answers of uncorrelated subqueries.
fn is_repeatable(expr: &Expr, known: &Slots) -> bool {
    expr.slots().is_subset(known)
        && !expr.any(|term| match term {
            Expr::Subquery { query, .. } => !query.free.is_empty(),
            other => matches!(other, Expr::Host { .. }),
        })
}

impl ScanWatch {
    /// `used` has the slots that later steps read. `only` has the outer values, if the scan is for
    /// those alone.
    pub fn of(plan: &ScanPlan, used: &Slots, only: Option<&Row>, env: &Env) -> Arc<dyn Watch> {
        let (scan, tested) = (&plan.scan, slots_of(&plan.filter));
        let mut known: Slots = scan.slots.all().collect();
        let mut blank = vec![Value::Null; scan.slots.first + scan.slots.width()];
        let outer = &tested - &known;
        if let Some(row) = only.filter(|row| are_small(outer.iter().map(|slot| &row[slot.0]))) {
            blank.resize(blank.len().max(row.len()), Value::Null);
            outer.iter().for_each(|slot| blank[slot.0] = row[slot.0].clone());
            known.extend(outer);
        }
        // It may meet a row that a policy hides.
        let may_meet_all = |it: &Expr| scan.guard.is_none() || it.is_plain();
        let own = plan.filter.iter().take_while(|it| is_repeatable(it, &known) && may_meet_all(it));
        let is_whole = own.clone().count() == plan.filter.len();
        let of_policies = scan.guard.iter().flat_map(|guard| guard.plain_parts(scan.slots));
        let filter: Vec<_> = of_policies.chain(own.cloned()).collect();
        let answers_of = |condition: &Expr| {
            let kept = condition.terms().filter_map(|term| match term {
                Expr::Subquery { query, .. } => Some(KeptAnswer::of(query, env)),
                _ => None,
            });
            kept.collect()
        };
        let sieve = only.and_then(|row| row.sieve.clone()).filter(|sieve| {
            sieve.scan == std::ptr::from_ref(plan).addr()
                && is_whole
                && sieve.exprs.iter().all(may_meet_all)
        });
        Arc::new(Self {
            scan: scan.clone(),
            answers: filter.iter().map(answers_of).collect(),
            filter,
            sieve,
            blank,
            decoder: Decoder::new(scan, &(&(used | &tested) | &scan.guarded_slots())),
            params: env.params.to_vec(),
            settings: env.context.settings.clone(),
        })
    }

    /// What the scan takes from a key's row: nothing if it has none, or if it is rejected by the
    /// first `conditions` or, after all of them, by the sieve.
    fn taken(
        &self,
        (key, row): (&[u8], Option<&Version>),
        conditions: usize,
        env: &Env,
    ) -> Result<Option<Vec<Value>>> {
        let Some(Version { position, op, value }) = row else { return Ok(None) };
        let mut values = self.blank.clone();
        let version = VersionRef { key, position: *position, op: *op, value };
        self.decoder.read(&self.scan, &version, None, &mut values, env)?;
        let mut passes = all_true(&self.filter[..conditions], &values, env)?;
        if let Some(sieve) =
            self.sieve.as_ref().filter(|_| passes && conditions == self.filter.len())
        {
            passes = key_of(&sieve.exprs, &values, env)?.is_some_and(|it| sieve.keys.contains(&it));
        }
        Ok(passes.then_some(values))
    }
}

impl Watch for ScanWatch {
    fn notices(&self, key: &[u8], rows: [Option<&Version>; 2], later: &Snapshot) -> bool {
        let context = Context::new(&self.settings);
        let env = Env::new(later, &self.params, &context);
        let is_answered = |answers: &&Vec<KeptAnswer>| answers.iter().all(|it| it.restore(&env));
        let conditions = self.answers.iter().take_while(is_answered).count();
        match rows.map(|row| self.taken((key, row), conditions, &env)) {
            [Ok(None), Ok(None)] => false,
            [Ok(Some(old)), Ok(Some(new))] => !old.iter().zip(&new).all(|(a, b)| a.is_identical(b)),
            _ => true,
        }
    }
}
