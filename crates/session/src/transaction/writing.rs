//! Executing a write's plan: on all of its rows, or as one part of work in parts.

use std::sync::Arc;

use daybook_projection::{CommitError, Portion, Transaction};
use daybook_query::Env;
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
        let rows = plan.driver_for_parts()?.space();
        let progress = parts.start.or_stored(&parts.name, &self.txn)?;
        if progress.now() != job.now {
            // Another caller has begun the work meanwhile.
            return Err(commit_error(CommitError::Changed));
        }
        let catalog = Arc::clone(order.past().map_or(&self.catalog, |past| &past.catalog));
        progress.check_meaning(job, plan, &catalog)?;
        let read = order.past().map_or(self.txn.snapshot(), |past| &past.snapshot);
        let range = parts.cut(&progress, rows, read)?;
        let sweep = self.begin_sweep(order, (planned, plan), Some(&range));
        let portion = Portion { rows, range: range.clone(), keys: None };
        let done =
            job.write(self.target(order), &[], |run| execute_on(portion, order, plan, run))?;
        parts.check_size(self.txn.written_bytes())?;
        let (count, meaning) = (done.count.unwrap_or_default(), Meaning::of(job, plan, &catalog)?);
        progress.after((rows, &range.end), count, meaning).store(&parts.name, &mut self.txn)?;
        Ok((done, sweep))
    }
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
