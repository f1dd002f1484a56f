//! A commit that was mended, merged or speculated is worked out again the plain way, and must be equal.
//!
//! Only the simulator and debug builds do it. It never waits for the entry to be applied, since that
//! would hide the bugs of an early answer. So it passes over some commits.

use std::sync::Arc;

use daybook_catalog::spaces;
use daybook_format::Position;
use daybook_format::probe::reached;
use daybook_projection::Transaction;
use daybook_query::Bound;
use daybook_runtime::spawn_blocking;
use daybook_value::{Result, Value};

use super::run::Attempt;
use super::{Effect, Order, Step, Work};
use crate::Rows;
use crate::job::Pace;
use crate::plans::Plan;
use crate::statement::Action;

/// Whether two runs at one position must give the same.
fn is_fixed(bound: &Bound) -> bool {
    !bound.is_volatile && bound.virtual_tables.is_empty()
}

/// The same for a write. Each run draws other hidden keys.
pub(super) fn is_fixed_write(plan: &daybook_write::Plan) -> bool {
    is_fixed(plan.bound()) && plan.target().is_some_and(|it| !it.table.key.is_empty())
}

/// What a statement tells its client.
#[derive(Default)]
struct Told {
    count: Option<u64>,
    rows: Rows,
}

impl Told {
    fn is(&self, Effect { outcome, late, .. }: &Effect) -> bool {
        // A late row is read from the entry itself.
        let table = outcome.table.as_ref().filter(|_| late.is_none());
        outcome.tag.as_ref().and_then(|tag| tag.count) == self.count
            && table.is_none_or(|table| table.rows.is_identical(&self.rows))
    }
}

impl Work {
    /// Call once the run has committed `at`. It panics if a plain run there differs.
    pub(super) async fn shadow(&mut self, at: Position) -> Option<()> {
        let (run, view) = (self.run.own()?, self.caller.engine.0.projection.view());
        let state = |position| (position <= view.tip().position).then(|| view.at(position).ok())?;
        let (before, after) = (state(at.previous()), state(at));
        let (shortcut, before, after) = match before.zip(after) {
            around if self.steps.effects().any(|it| it.is_mended) => {
                let (before, after) = around.unzip();
                ("mended-run-shadowed", before.unwrap_or_else(|| run.txn.snapshot().clone()), after)
            }
            _ if run.txn.has_speculated() => {
                let (before, after) = (state(at.previous())?, state(at));
                // Only its entry has the rows that the leader has also rebased.
                let after = if run.txn.was_rebased(&before) { Some(after?) } else { None };
                ("speculative-run-shadowed", before, after)
            }
            Some((before, after)) if run.txn.was_rebased(&before) => {
                ("merged-run-shadowed", before, Some(after))
            }
            _ => return None,
        };
        let orders: Vec<_> = self.steps.iter().map(Step::order_to_shadow).collect::<Option<_>>()?;
        let (engine, drawn) = (self.caller.engine.clone(), Arc::clone(&self.drawn));
        let plainly = move || {
            let mut plain = Attempt::new(&engine.0, Transaction::new(before), drawn)?;
            let told = orders.iter().map(|order| plain.perform_unrecorded(order));
            let told = told.collect::<Result<Option<Vec<_>>>>();
            told.map(|told| told.map(|told| (told, plain.txn)))
        };
        let (told, plain) = match spawn_blocking(plainly).await.ok()? {
            Ok(done) => done?,
            Err(error) => {
                let is_of_rows = matches!(&error.code.as_str()[..2], "21" | "22" | "23");
                assert!(!is_of_rows, "{shortcut}: a plain run at {at} gives {}", error.code);
                return None;
            }
        };
        let place = told.iter().zip(self.steps.effects()).position(|(told, it)| !told.is(it));
        assert_eq!(place, None, "{shortcut}: a plain run at {at} gives this step another result");
        let key =
            self.run.get().txn.differs_from(&plain, spaces::FIRST_USER, after.as_ref()).ok()?;
        assert_eq!(key, None, "{shortcut}: a plain run at {at} writes this key otherwise");
        reached(shortcut);
        Some(())
    }
}

impl Step {
    fn order_to_shadow(&self) -> Option<Order> {
        let is_plain = self.result.as_ref().is_ok_and(|effect| effect.streamed.is_none())
            && self.order.past.is_none()
            && self.order.job.call.parts.is_none();
        is_plain.then(|| Order { fingerprint: None, ..self.order.clone() })
    }
}

impl Attempt {
    /// Leaves no record of a read. `None` if two runs at one position may rightly differ.
    fn perform_unrecorded(&mut self, order: &Order) -> Result<Option<Told>> {
        let job = &order.job;
        let planned = match job.call.action() {
            Action::Planned(_) => self.query(job)?.1,
            Action::Command(_) => {
                return Ok(self.perform(order, Pace::Patient)?.map(|_| Told::default()));
            }
            Action::Load { .. } => return Ok(None),
        };
        match &planned.plan {
            Plan::Read(plan) if is_fixed(&plan.bound) && plan.explain.is_none() => {
                let (mut rows, keys) = (Rows::default(), plan.bound.locked.len());
                self.stream(job, true, &mut |row: &[Value]| rows.keep(&row[..row.len() - keys]))?;
                Ok(Some(Told { count: Some(rows.len() as u64), rows }))
            }
            Plan::Write(plan) if is_fixed_write(plan) => {
                let arguments = job.arguments(&planned, &job.context(), Pace::Patient)?;
                let arguments = arguments.expect("a patient job reads its arguments");
                let done = job.write(self.target(order), &arguments, |run| plan.execute(run))?;
                Ok(Some(Told { count: done.count, rows: done.rows.iter().collect() }))
            }
            _ => Ok(None),
        }
    }
}
