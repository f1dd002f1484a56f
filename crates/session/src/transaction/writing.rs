//! Executing a write's plan: on all of its rows, or as one part of work in parts.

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
        let mut progress = parts.start.or_stored(&parts.name, &self.txn)?;
        let driver = plan.driver_for_parts();
        // An update of the key is refused too, but its caller must learn which parts are done.
        let updated = plan.target().filter(|it| !it.assigned.is_empty()).map(|it| it.table);
        if let Some(table) = driver.as_ref().map_or(updated, |it| Some(&***it))
            // No row of the past can be saved again.
            && order.past().is_none()
        {
            progress.check_key(&parts.name, table, self.txn.snapshot())?;
        }
        let driver = driver?;
        if progress.now() != job.now {
            // Another caller has begun the work meanwhile.
            return Err(commit_error(CommitError::Changed));
        }
        let catalog = Arc::clone(order.past().map_or(&self.catalog, |past| &past.catalog));
        progress.check_meaning(job, plan, &catalog)?;
        let read = order.past().map_or(self.txn.snapshot(), |past| &past.snapshot);
        // 0.6.0 would look for the keys of the past in today's index.
        let may_use_key =
            order.past().is_none() || job.shared().has_version(ClusterVersion::EIGHTH);
        let (rows, keys) = (driver.space(), progress.settle_order(driver, may_use_key)?);
        let range = parts.cut(&progress, keys, read)?;
        let (sweep, portion) = if keys == rows {
            let sweep = self.begin_sweep(order, (planned, plan), Some(&range));
            (sweep, Portion { rows, range: range.clone(), keys: None, order: None })
        } else {
            let reader: &dyn Reader = if order.past().is_some() { read } else { &self.txn };
            (None, holders(reader, &range, rows, plan)?)
        };
        let done =
            job.write(self.target(order), &[], |run| execute_on(portion, order, plan, run))?;
        parts.check_size(self.txn.written_bytes())?;
        let (count, meaning) = (done.count.unwrap_or_default(), Meaning::of(job, plan, &catalog)?);
        progress.after((keys, &range.end), count, meaning).store(&parts.name, &mut self.txn)?;
        Ok((done, sweep))
    }
}

/// The rows that a range of a unique index names.
fn holders(reader: &dyn Reader, entries: &KeyRange, rows: Space, plan: &Plan) -> Result<Portion> {
    let (mut cursor, mut keys) = (reader.scan(entries)?, Vec::new());
    while let Some(entry) = cursor.next()? {
        keys.push([&rows.prefix(), entry.value].concat());
    }
    // Of rows that conflict, the first is kept.
    let order = plan.target().filter(|it| it.passes_conflicts).map(|_| keys[..].into());
    Ok(Portion {
        rows,
        range: rows.range(),
        keys: Some(Arc::new(keys.into_iter().collect())),
        order,
    })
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
