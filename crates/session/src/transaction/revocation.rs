//! Results and errors that have been held for long leave only under today's privileges.
//!
//! A commit needs no such check, since it conflicts with any change of the catalog.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, RoleId};
use daybook_format::Position;
use daybook_projection::ReadAt;
use daybook_runtime::Instant;
use daybook_value::Result;

use super::{Attempt, Step, Work};
use crate::errors::unless_final;
use crate::failure::CommitStatus;
use crate::permit::{OwnChange, PROMPT_ANSWER, Permit, check_nothing_lost};
use crate::statement::Action;
use crate::witness::may_quote_value;

/// When the first of the held statements began.
pub struct HeldSince {
    time: Instant,
    /// The catalog whose privileges applied, if that was newer than the snapshot's.
    today: Option<Arc<Catalog>>,
    /// A loss has made them run again, which happens only once.
    has_run_again: bool,
}

struct Change {
    then: Arc<Catalog>,
    today: Arc<Catalog>,
}

impl Work {
    /// Call before each statement is first performed.
    pub(super) fn note_start(&mut self) {
        if self.steps.held().is_empty() {
            let today = self.run.get().today.clone();
            self.held_since = Some(HeldSince { time: Instant::now(), today, has_run_again: false });
        }
    }

    pub(super) fn has_held_long(&self) -> bool {
        self.steps.held().iter().any(|step| !step.order.changes_savepoints())
            && self.held_since.as_ref().is_some_and(|since| since.time.elapsed() > PROMPT_ANSWER)
    }

    /// Whether another run should find what the held statements give today. A reader that has
    /// answered keeps its snapshot, and so do rows that are being streamed.
    pub(super) async fn must_run_under_today(&mut self) -> Result<bool> {
        let is_streamed = |step: &Step| step.result.as_ref().is_ok_and(|it| it.streamed.is_some());
        let may_move = (self.intent.writes() || !self.has_answered())
            && !self.steps.held().iter().any(is_streamed);
        let is_first = self.held_since.as_ref().is_some_and(|since| !since.has_run_again);
        let must = may_move && is_first && unless_final(self.check_held().await)?.is_none();
        self.held_since.iter_mut().for_each(|since| since.has_run_again |= must);
        Ok(must)
    }

    /// Refuses the held results if any of their statements would be refused today.
    pub(super) async fn check_held(&self) -> Result<()> {
        let Some(Change { then, today }) = self.change().await? else { return Ok(()) };
        for step in self.steps.held() {
            if step.order.job.call.is_write() && step.result.as_ref().is_err_and(may_quote_value) {
                // A constraint or a cascade can quote a row that the plan does not read.
                check_nothing_lost((&then, &today), self.answerable(step, &then))?;
            }
            self.permit_of(step).await?.map_or(Ok(()), |permit| permit.check_by(&today))?;
        }
        Ok(())
    }

    /// Whether the role of one of these steps has lost anything since they were allowed.
    pub(super) async fn has_loss_for(&self, steps: &[Step]) -> Result<bool> {
        let Some(Change { then, today }) = self.change().await? else { return Ok(false) };
        let roles = steps.iter().map(|step| self.answerable(step, &then)).chain([self.caller.role]);
        let has_lost = |role| {
            check_nothing_lost((&then, &today), role).is_err()
                || self.caller.check_acting_as(role, &today).is_err()
        };
        Ok(BTreeSet::from_iter(roles).into_iter().any(has_lost))
    }

    /// The step's role, unless its transaction made that. Another role may have that id today.
    fn answerable(&self, step: &Step, then: &Catalog) -> RoleId {
        then.role(step.order.job.role()).map_or(self.caller.role, |role| role.id)
    }

    /// `None` unless the catalog has changed since the held statements were allowed.
    async fn change(&self) -> Result<Option<Change>> {
        let Some(run) = self.run.any() else { return Ok(None) };
        let then = Arc::clone(self.allowed_by(run));
        let snapshot = self.caller.snapshot(ReadAt::AtLeast(Position::ORIGIN)).await?;
        let today = self.caller.engine.0.catalogs.of(&snapshot)?;
        Ok((today.version() > then.version()).then_some(Change { then, today }))
    }

    /// The committed catalog whose privileges applied to the held statements.
    fn allowed_by<'a>(&'a self, run: &'a Attempt) -> &'a Arc<Catalog> {
        let noted = self.held_since.as_ref().and_then(|since| since.today.as_ref());
        noted.filter(|it| it.version() > run.committed.version()).unwrap_or(&run.committed)
    }

    /// For an error of the held statements or of the commit. `None` if nothing has run.
    pub fn permit_of_error(&self) -> Option<Permit> {
        let step = self.steps.failure().map_or(self.steps.last(), |it| self.steps.get(it));
        let job = &step.map(|it| &it.order).or(self.request.taken_back.as_deref())?.job;
        let run = self.run.any()?;
        let then = self.allowed_by(run);
        let has_own = run.catalog.version() == Position::UNCOMMITTED;
        Some(Permit::of_error(job, [if has_own { &run.catalog } else { then }, then]))
    }

    /// Gives a permit to each held count of rows, since that tells of the rows too. A count that comes
    /// with its commit needs none.
    pub(super) async fn permit_counts(&mut self) -> Result<()> {
        for place in self.steps.seen()..self.steps.len() {
            if self.steps[place].result.as_ref().is_ok_and(|it| it.matched.is_some()) {
                let permit = self.permit_of(&self.steps[place]).await?;
                self.steps[place]
                    .result
                    .iter_mut()
                    .for_each(|it| it.outcome.permit = permit.clone());
            }
        }
        Ok(())
    }

    /// What its commit has changed of the privileges or the horizon.
    pub fn own_change(&self) -> Option<Box<OwnChange>> {
        let (run, CommitStatus::Committed(_)) = (self.run.own()?, self.commit_status) else {
            return None;
        };
        let has_own = run.catalog.version() == Position::UNCOMMITTED;
        let catalogs = has_own.then(|| [&run.committed, &run.catalog].map(Arc::clone));
        let horizon = self.own_horizon.unwrap_or_default();
        (has_own || self.own_horizon.is_some()).then(|| Box::new(OwnChange { catalogs, horizon }))
    }

    /// `None` if it has no plan, and so has met no row.
    async fn permit_of(&self, Step { order, result }: &Step) -> Result<Option<Permit>> {
        if let Some(permit) = result.as_ref().ok().and_then(|it| it.outcome.permit.clone()) {
            return Ok(Some(permit));
        }
        let (Action::Planned(source), Some(run)) = (order.job.call.action(), self.run.any()) else {
            return Ok(None);
        };
        let noted = self.held_since.as_ref().and_then(|since| since.today.as_ref());
        let rules = noted.unwrap_or(&run.catalog);
        let planned =
            unless_final(order.job.plan_anywhere_by_rules(source, (&run.catalog, rules)).await)?;
        Ok(planned.map(|it| Permit::belated(&order.job, &it.needs, [rules, &run.committed])))
    }
}
