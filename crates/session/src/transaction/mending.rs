//! One pass of mending: running a transaction's sweeps on the rows that have changed under it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_catalog::Table;
use daybook_format::{KeyRange, Space};
use daybook_projection::{CommitError, Portion, Transaction};
use daybook_store::{Reader, Snapshot, View};
use daybook_value::{Result, interrupt};
use daybook_write::{Drawn, Moved, commit_error};

use super::run::Attempt;
use super::{Current, Order, Work};
use crate::job::Pace;
use crate::plans::{Plan, Planned};
use crate::witness;

/// A statement that went through the rows of one table one by one.
pub struct Sweep {
    planned: Arc<Planned>,
    driver: Arc<Table>,
    /// The keys of the rows that it was shown.
    range: KeyRange,
}

/// A sweep, with its place among the steps.
struct Standing {
    place: usize,
    order: Order,
    sweep: Arc<Sweep>,
}

/// For each sweep, how many of the changed rows it counted before, and counts now.
type Counts = [Vec<u64>; 2];

impl Work {
    /// See [`daybook_projection::Script::mend`].
    pub(super) async fn mend_run(&mut self, view: View) -> Result<bool> {
        let mut run = self.run.take();
        let numbers: BTreeSet<_> = run.txn.sweeps().collect();
        let steps = self.steps.iter().enumerate();
        let steps = steps.filter(|(_, step)| numbers.contains(&step.order.job.number));
        let standing = steps.filter_map(|(place, step)| {
            let sweep = step.result.as_ref().ok()?.sweep.clone()?;
            Some(Standing { place, order: step.order.clone(), sweep })
        });
        let sweeps: Vec<_> = standing.collect();
        // What a statement has learnt of the snapshot itself, such as its position, would go stale.
        let may_move = sweeps.len() == numbers.len() && !run.host_reads.has_used_snapshot();
        let pass =
            move || (if may_move { run.mend(&sweeps, &view) } else { Ok(None) }, sweeps, run);
        let (counts, sweeps, mut run) = self.caller.on_thread(pass).await?;
        let Some([before, now]) = counts? else {
            self.run = Current::Own(run);
            return Ok(false);
        };
        for (Standing { place, order, .. }, (before, now)) in
            sweeps.iter().zip(before.into_iter().zip(now))
        {
            if before != now && *place < self.steps.seen() {
                return Err(commit_error(CommitError::Changed));
            }
            let effect = self.steps[*place].result.as_mut().expect("a sweep has succeeded");
            let tagged = effect.outcome.tag.as_mut().and_then(|tag| tag.count.as_mut());
            let counts = tagged.into_iter().chain(effect.matched.as_mut().map(|it| &mut it.rows));
            counts.for_each(|count| *count = *count - before + now);
            effect.is_mended |= before + now > 0;
            if let Some(parts) = &order.job.call.parts {
                let mut progress = parts.start.or_stored(&parts.name, &run.txn)?;
                progress.rows = progress.rows - before + now;
                progress.store(&parts.name, &mut run.txn)?;
            }
        }
        self.run = Current::Own(run);
        Ok(true)
    }

    /// A mended statement's read was recorded at a snapshot which lacks some of the rows that it used.
    pub(super) fn witness_mended_reads(&self) {
        for step in self.steps.iter() {
            if let Ok(effect) = &step.result
                && let Some(sweep) = effect.sweep.as_ref().filter(|_| effect.is_mended)
                && witness::is_read(sweep.plan())
            {
                step.order.job.witness_late(self.read_position(), false);
            }
        }
    }
}

impl Sweep {
    fn plan(&self) -> &daybook_write::Plan {
        let Plan::Write(plan) = &self.planned.plan else { unreachable!("a sweep writes") };
        plan
    }
}

impl Attempt {
    /// Call just before a write runs on the rows in `range`, or else on all.
    pub(super) fn begin_sweep(
        &mut self,
        order: &Order,
        (planned, plan): (&Arc<Planned>, &daybook_write::Plan),
        range: Option<&KeyRange>,
    ) -> Option<Arc<Sweep>> {
        let driver = Arc::clone(plan.driver_for_mending().filter(|_| order.past.is_none())?);
        let indexes = driver.indexes.iter().map(|index| index.space);
        self.txn.begin_sweep(order.job.number, driver.space(), indexes);
        let range = range.cloned().unwrap_or_else(|| driver.space().range());
        Some(Arc::new(Sweep { planned: Arc::clone(planned), driver, range }))
    }

    /// `None` if the transaction must run again.
    fn mend(&mut self, sweeps: &[Standing], view: &View) -> Result<Option<Counts>> {
        let mut judged = 0_u32;
        let must_stop = &mut || {
            judged = judged.wrapping_add(1);
            judged.is_multiple_of(256) && interrupt::check().is_err()
        };
        let later = view.latest();
        if let Some(keys) = self.txn.changed_picks(view, must_stop)?
            && let rows = Arc::new(rows_behind(keys, sweeps, &later)?)
            && let Some((old, before)) = self.sweep_as_before(&rows, sweeps)
            && let Some((new, now)) = sweep_only(&rows, sweeps, &later, Drawn::default())
            && self.txn.splice(&rows, [&old, &new], must_stop)?
        {
            return Ok(Some([before, now]));
        }
        interrupt::check().map(|()| None)
    }

    /// [`sweep_only`] on its own snapshot. Each run makes up other hidden keys, so if there are any,
    /// a second is given those under which this one has the same primary keys.
    fn sweep_as_before(
        &self,
        rows: &Arc<BTreeSet<Vec<u8>>>,
        sweeps: &[Standing],
    ) -> Option<(Transaction, Vec<u64>)> {
        let first = sweep_only(rows, sweeps, self.txn.snapshot(), Drawn::default())?;
        let mut keys = BTreeMap::new();
        for table in sweeps.iter().filter_map(|it| Some(it.sweep.plan().target()?.table)) {
            let Some(index) = table.added_key() else { continue };
            for (entry, _) in first.0.pending_in(&index.space.range()) {
                if let Some((_, Some(own))) = self.txn.pending_in(&KeyRange::single(entry)).next() {
                    let mut row = Vec::new();
                    table.row_key(index, entry, own, &mut row).ok()?;
                    keys.insert(entry.to_vec(), row);
                }
            }
        }
        if keys.is_empty() {
            return Some(first);
        }
        sweep_only(rows, sweeps, self.txn.snapshot(), Drawn::with_hidden_keys(keys))
    }
}

/// An index's entry that has gone needs no tracing: its row was read, and has changed too.
fn rows_behind(
    keys: Vec<Vec<u8>>,
    sweeps: &[Standing],
    later: &Snapshot,
) -> Result<BTreeSet<Vec<u8>>> {
    let mut rows = BTreeSet::new();
    for key in keys {
        let mut drivers = sweeps.iter().map(|it| &it.sweep.driver);
        match drivers.find_map(|table| Some((table, table.index(Space::of(&key)?)?))) {
            None => _ = rows.insert(key),
            Some((table, index)) => {
                let (Some(entry), mut row) = (later.get(&key)?, Vec::new()) else { continue };
                table.row_key(index, &key, &entry.value, &mut row)?;
                rows.insert(row);
            }
        }
    }
    Ok(rows)
}

/// Runs the sweeps on `rows` alone in a blank transaction, and gives each one's count. Whatever
/// goes wrong here may be for want of the other statements, so only a whole run can report it.
fn sweep_only(
    rows: &Arc<BTreeSet<Vec<u8>>>,
    sweeps: &[Standing],
    snapshot: &Snapshot,
    drawn: Drawn,
) -> Option<(Transaction, Vec<u64>)> {
    let txn = Transaction::new(snapshot.clone());
    if rows.is_empty() {
        return Some((txn, vec![0; sweeps.len()]));
    }
    let mut run = Attempt::new(sweeps.first()?.order.job.shared(), txn, Arc::new(drawn)).ok()?;
    let mut counts = Vec::new();
    for Standing { order, sweep, .. } in sweeps {
        let (job, plan) = (&order.job, sweep.plan());
        let arguments = job.arguments(&sweep.planned, &job.context(), Pace::Patient).ok()??;
        run.begin_sweep(order, (&sweep.planned, plan), None);
        let (range, keys) = (sweep.range.clone(), Some(Arc::clone(rows)));
        run.txn.pick_among(Portion { rows: sweep.driver.space(), range, keys, order: None });
        let done = job.write(run.target(order), &arguments, |it| plan.execute(it)).ok()?;
        // A change of key counts as a read, which only a whole run records.
        counts.push(done.count.filter(|_| done.moved == Moved::Nothing)?);
    }
    run.host_reads.pass_to(&run.txn, |_| true);
    let is_plain = !run.drawn.deferred.is_pending() && !run.host_reads.has_used_snapshot();
    is_plain.then_some((run.txn, counts))
}
