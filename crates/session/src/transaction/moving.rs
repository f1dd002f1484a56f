//! Beginning a run, and moving a transaction to a later snapshot.

use std::sync::Arc;

use daybook_format::Position;
use daybook_projection::{ReadAt, ReadError, Script, Transaction};
use daybook_value::Result;
use daybook_write::read_error;

use super::run::Attempt;
use super::{Current, Work};
use crate::errors::ends_transaction;
use crate::job::Job;
use crate::statement::Action;

impl Work {
    pub(super) async fn begin(&mut self, is_fresh: bool) -> Result<Transaction> {
        let Self { caller, attempts, floor, .. } = self;
        caller
            .unless_canceled(async {
                let txn = match is_fresh {
                    true => attempts.begin_fresh(*floor).await,
                    false => attempts.begin(*floor).await,
                };
                txn.map_err(read_error)
            })
            .await
    }

    /// Its next statement runs at `position` or later.
    pub fn raise_floor(&mut self, position: Position) {
        self.floor = self.floor.max(position);
    }

    pub(super) fn new_run(&self, txn: Transaction) -> Result<Box<Attempt>> {
        let mut run = Box::new(Attempt::new(&self.caller.engine.0, txn, Arc::clone(&self.drawn))?);
        run.reservation = self.request.reservation;
        run.shown_errors.clone_from(&self.request.shown_errors);
        Ok(run)
    }

    /// The run, once its results are final: for an answer that is no step.
    pub(super) async fn fresh_run(&mut self) -> Result<&mut Attempt> {
        self.reclaim();
        if self.run.own().is_none() {
            self.run_again().await?;
        }
        self.confirm().await?;
        Ok(self.run.get_mut())
    }

    /// Readies the run for a statement that comes after the client has waited for a result.
    pub(super) async fn catch_up(&mut self, job: &Job) -> Result<()> {
        let shared = job.shared();
        // This also refuses if the projection has been cut off for too long to know its roles.
        let today = self.caller.snapshot(ReadAt::AtLeast(self.floor)).await?;
        let schema_changed = today.view().schema_changed();
        // A write must be made under the newest schema. A read needs only its privileges.
        let needed = if self.intent.writes() { self.floor.max(schema_changed) } else { self.floor };
        if self.run.own().is_none_or(|run| run.position() < needed) {
            self.run_again().await?;
            self.settle().await?;
        }
        if !matches!(job.call.action(), Action::Command(_)) {
            self.leave_expired_snapshot(today.view().horizon()).await?;
        }
        let run = self.run.get_mut();
        run.txn.raise_horizon(today.view().horizon())?;
        run.today =
            (schema_changed > run.position()).then(|| shared.catalogs.of(&today)).transpose()?;
        Ok(())
    }

    /// Nothing is answered below the horizon. One that only reads cannot get `40001` for that.
    pub(super) async fn leave_expired_snapshot(&mut self, horizon: Position) -> Result<()> {
        let Some(expired) = self.run.take_if(|run| run.position() < horizon) else { return Ok(()) };
        let requested = expired.position();
        if self.move_from(expired).await? {
            return Ok(());
        }
        // They are of the expired snapshot too.
        self.give_up_held_results();
        Err(read_error(ReadError::BeforeHorizon { requested, horizon }))
    }

    /// One that only reads keeps its old run unless it has moved. Returns false if its results differ.
    async fn move_from(&mut self, old: Box<Attempt>) -> Result<bool> {
        match self.run_again().await {
            Err(error) if !self.intent.writes() && !old.txn.has_locks() => {
                self.run = Current::Own(old);
                if ends_transaction(&error) {
                    return Ok(false);
                }
                // The run that failed may have replaced some.
                self.give_up_held_results();
                Err(error)
            }
            moved => {
                moved?;
                self.settle().await.map(|()| true)
            }
        }
    }

    fn give_up_held_results(&mut self) {
        if self.steps.held().iter().any(|step| !step.order.changes_savepoints()) {
            self.note_failed_output();
        }
    }

    /// Performs every step once `position` has been applied. The run stays stale.
    pub(super) async fn run_after(&mut self, position: Position) -> Result<()> {
        self.floor = self.floor.max(position);
        let txn = self.begin(false).await?;
        self.replay(txn).await
    }
}
