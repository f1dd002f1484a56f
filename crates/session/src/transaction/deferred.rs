//! The test of deferred foreign keys, which each run that broke one must pass before it commits.

use std::sync::Arc;

use daybook_value::{Result, SqlError};

use super::run::Attempt;
use super::{Effect, Order, Work};
use crate::errors::is_transient;

impl Work {
    /// Returns false if the transaction must run again. An error is final, or transient.
    pub(super) async fn check_deferred(&mut self) -> Result<bool> {
        let Some(last) = self.steps.last() else { return Ok(true) };
        let check = |run: &mut Attempt, order: &Order| {
            let catalog = Arc::clone(&run.catalog);
            let check = |run: &mut daybook_write::Execution<'_>| {
                daybook_write::check_deferred(run, &catalog)
            };
            order.job.write(run.target(order), &[], check).map(|()| Effect::default())
        };
        let error = match self.lend(last.order.clone(), check).await {
            Ok(_) => return Ok(true),
            Err(error) if is_transient(&error) => return Err(error),
            Err(_) if !self.attempts.is_fresh() => return Ok(false),
            Err(error) => error,
        };
        if self.has_loss_for(&self.steps).await? {
            return Ok(false);
        }
        // With no `COMMIT`, the refusal names a statement that need not name the quoted row's table.
        if let Some(last) = self.steps.last().filter(|last| !last.order.is_in_block) {
            last.order.job.witness_late(self.run.own().map(Attempt::position), true);
        }
        self.request.commit_error = Some(error.clone());
        match self.record_only(self.steps.len()).await? {
            true => Err(self.fail_commit(error)),
            false => Ok(false),
        }
    }

    /// Without a `COMMIT` to carry the error, no result may say that its statement succeeded.
    pub(super) fn fail_commit(&mut self, error: SqlError) -> SqlError {
        if !self.steps.ends_in_block() {
            self.steps.forget_held();
        }
        error
    }
}
