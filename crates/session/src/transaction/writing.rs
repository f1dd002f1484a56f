//! Executing a write's plan: on all of its rows, or as one part of work in parts.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_format::{ClusterVersion, KeyRange, Space};
use daybook_projection::{CommitError, Portion, Transaction};
use daybook_query::Env;
use daybook_store::Reader;
use daybook_value::{Result, Value};
use daybook_write::{Execution, Outcome, Plan, commit_error};

use super::Order;
use super::mending::Sweep;
use super::run::Attempt;
use crate::job::{Pace, Target};
use crate::parts::{Meaning, Parts};
use crate::plans::Planned;

type Executed = (Outcome, Option<Arc<Sweep>>);

impl Attempt {
    #[inline]
    pub(super) fn execute(
        &mut self,
        order: &Order,
        (planned, plan): (&Arc<Planned>, &Plan),
        arguments: &[Value],
        pace: Pace,
    ) -> Result<Executed> {
        if let Some(parts) = &order.job.call.parts {
            return self.execute_part(parts, order, (planned, plan));
        }
        let is_long = pace == Pace::Patient;
        let sweep = is_long.then(|| self.begin_sweep(order, (planned, plan), None)).flatten();
        let target = Target { pace, ..self.target(order) };
        Ok((order.job.write(target, arguments, |run| plan.execute(run))?, sweep))
    }

    #[cold]
    fn execute_part(
        &mut self,
        parts: &Parts,
        order: &Order,
        (planned, plan): (&Arc<Planned>, &Plan),
    ) -> Result<Executed> {
        let job = &order.job;
        plan.check(job.role())?;
        let driver = plan.driver_for_parts()?;
        let mut progress = parts.start.or_stored(&parts.name, &self.txn)?;
        if progress.now() != job.now {
            // Another caller has begun the work meanwhile.
            return Err(commit_error(CommitError::Changed));
        }
        let catalog = Arc::clone(order.past().map_or(&self.catalog, |past| &past.catalog));
        progress.check_meaning(job, plan, &catalog)?;
        let read = order.past().map_or(self.txn.snapshot(), |past| &past.snapshot);
        // Nobody can insert into the past.
        let may_use_key = order.past().is_none()
            && suits_added_key(plan)
            && job.shared().has_version(ClusterVersion::SEVENTH);
        let (rows, keys) = (driver.space(), progress.settle_order(driver, may_use_key)?);
        let range = parts.cut(&progress, keys, read)?;
        let (sweep, portion) = if keys == rows {
            let portion = match driver.added_key().filter(|_| order.past().is_none()) {
                Some(index) => parts.unless_covered((driver, index), &range, &self.txn)?,
                None => Portion { rows, range: range.clone(), keys: None },
            };
            // Mending knows only the range.
            let is_whole = portion.keys.is_none();
            (
                is_whole.then(|| self.begin_sweep(order, (planned, plan), Some(&range))).flatten(),
                portion,
            )
        } else {
            (None, holders(&self.txn, &range, rows)?)
        };
        let done =
            job.write(self.target(order), &[], |run| execute_on(portion, order, plan, run))?;
        parts.check_size(self.txn.written_bytes())?;
        let (count, meaning) = (done.count.unwrap_or_default(), Meaning::of(job, plan, &catalog)?);
        progress.after((keys, &range.end), count, meaning).store(&parts.name, &mut self.txn)?;
        Ok((done, sweep))
    }
}

/// Not if a row could move ahead in that key, or if the order of rows decides what is kept.
fn suits_added_key(plan: &Plan) -> bool {
    let target = plan.target().expect("a part writes one table");
    let may_change = |place: &usize| {
        let is_generated = target.table.columns[*place].generated.is_some();
        target.assigned.contains(place) || (is_generated && !target.assigned.is_empty())
    };
    let mut key = target.table.added_key().into_iter().flat_map(|it| &it.columns);
    !target.passes_conflicts && !key.any(may_change)
}

/// The rows that a range of a unique index names.
fn holders(txn: &Transaction, entries: &KeyRange, rows: Space) -> Result<Portion> {
    let (mut cursor, mut keys) = (txn.scan(entries)?, BTreeSet::new());
    while let Some(entry) = cursor.next()? {
        keys.insert([&rows.prefix(), entry.value].concat());
    }
    Ok(Portion { rows, range: rows.range(), keys: Some(Arc::new(keys)) })
}

/// Executes `plan` as if its driver had only this portion.
fn execute_on(
    portion: Portion,
    order: &Order,
    plan: &Plan,
    run: &mut Execution<'_>,
) -> Result<Outcome> {
    let Some((past, whole)) = order.past().zip(run.past) else {
        run.txn.pick_among(portion);
        return plan.execute(run);
    };
    let mut reader = Transaction::new(past.snapshot.clone());
    reader.pick_among(portion);
    let past = Env::new(&reader, whole.params, whole.context);
    plan.execute(&mut Execution { txn: run.txn, past: Some(&past), ..*run })
}
