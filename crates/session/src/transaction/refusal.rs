//! An error under a request id is committed before it leaves, so that no stalled try commits later.
//!
//! One that ends a transaction which has written is the request's record. Any other is a
//! [`Refusal`], in an entry of its own, and its try may go on. A try that goes on from it commits
//! only if the error is still true. If it fails with `40001`, it takes the refusal back, since its
//! client will try again.

use daybook_format::{Label, Position};
use daybook_projection::{CommitError, Transaction};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};
use daybook_write::{commit_error, write_error};

use super::run::Earlier;
use super::{Effect, Order, Step, Work};
use crate::arguments::is_about_parameter;
use crate::request::{self, Identity, Refusal, Stored};

impl Work {
    /// Commits the error of this step, if it must be. Returns false if the run has gone stale.
    pub(super) async fn record_failure(&mut self, place: usize) -> Result<bool> {
        let Step { order, result: Err(error) } = &self.steps[place] else {
            unreachable!("it has failed")
        };
        let has_run = !crate::is_stale(error) && !is_about_parameter(error);
        let may_write = self.tried_to_write || !order.job.settings.is_read_only();
        let Some(fingerprint) = order.fingerprint.filter(|_| has_run && may_write) else {
            return Ok(true);
        };
        if self.repeat().is_some() {
            return Ok(true);
        }
        if let Some((_, at)) =
            self.refusal_of(order, place).filter(|(refusal, _)| refusal.error == *error)
        {
            self.refusal = Some(at);
            return Ok(true);
        }
        self.settings = order.job.settings.clone();
        if self.tried_to_write && !self.has_savepoint() {
            return self.record_only(place + 1).await;
        }
        if order.changes_savepoints() {
            return Ok(true);
        }
        let statement = Identity::of(&order.job, fingerprint);
        self.refuse(Refusal { place: self.ordinal(place), statement, error: error.clone() }).await
    }

    async fn refuse(&mut self, refusal: Refusal) -> Result<bool> {
        self.check_fence()?;
        let known = Some(self.current().position()).max(self.refusal);
        let value = Stored::Refusal(refusal).encode();
        let (newer, at) = self
            .edit_request(|txn, key| {
                let newer = txn.get(key)?.map(|it| it.position).filter(|&it| Some(it) > known);
                if newer.is_none() {
                    txn.put(key.to_vec(), value.clone()).map_err(write_error)?;
                }
                Ok(newer)
            })
            .await?;
        match newer {
            Some(newer) => self.floor = self.floor.max(newer),
            None => (self.refusal, self.fence) = (Some(at), Some(at)),
        }
        Ok(newer.is_none())
    }

    /// Frees the request of the refusal that this try was given. Failing to costs another `40001`.
    pub(super) async fn take_refusal_back(&mut self) {
        let Some(at) = self.refusal.take() else { return };
        let withdrawn = self.edit_request(|txn, key| match txn.get(key)? {
            Some(found) if found.position == at => {
                txn.delete(key.to_vec(), found.value).map_err(write_error)
            }
            _ => Ok(()),
        });
        _ = withdrawn.await;
    }

    /// Changes what is under the request's key, in a transaction of its own.
    async fn edit_request<T>(
        &self,
        mut edit: impl FnMut(&mut Transaction, &[u8]) -> Result<T>,
    ) -> Result<(T, Position)> {
        let (caller, key) = (&self.caller, request::key(self.caller.role, &self.request_id));
        // The id names the request's own entry, and no other.
        let label = Label { actor: &caller.actor(&self.settings.person), ..Label::default() };
        let (projection, floor) = (&caller.engine.0.projection, self.refusal.unwrap_or_default());
        let done = caller
            .waits
            .spend(|left| projection.transact((floor, label, left), |txn| edit(txn, &key)));
        match done.await {
            Ok((result, at)) => Ok((result?, at)),
            Err(CommitError::Unknown) => {
                let message = "the statement failed, and its error could not be recorded in time";
                Err(SqlError::new(SqlState::WAIT_LIMIT, message)
                    .with_hint("Nothing was written. Send it again under the same request id."))
            }
            Err(error) => Err(commit_error(error)),
        }
    }

    /// Gives a statement that the client has not seen the error that an earlier try got for it.
    pub(super) fn or_refused(
        &mut self,
        order: &Order,
        place: usize,
        result: Result<Effect>,
    ) -> Result<Effect> {
        let refused =
            self.refusal_of(order, place).filter(|_| result.is_ok() && place >= self.seen);
        let Some(error) = refused.map(|(refusal, _)| refusal.error.clone()) else { return result };
        let run = self.current();
        run.txn.keep_locks(run.earlier_locks);
        run.has_borrowed_error = true;
        Err(error)
    }

    /// Refuses a try that another's error has overtaken, or that went on from an untrue one.
    pub(super) fn check_fence(&self) -> Result<()> {
        let Some(run) = &self.run else { return Ok(()) };
        let is_overtaken =
            matches!(run.earlier, Earlier::Refusal(_, at) if self.fence.is_some_and(|it| at > it));
        if is_overtaken || run.has_borrowed_error {
            return Err(commit_error(CommitError::Changed));
        }
        Ok(())
    }

    fn refusal_of(&self, order: &Order, place: usize) -> Option<(&Refusal, Position)> {
        let Earlier::Refusal(refusal, at) = &self.run.as_ref()?.earlier else { return None };
        let is_it = refusal.statement.fits(&order.job, order.fingerprint?);
        (is_it && refusal.place == self.ordinal(place)).then_some((refusal, *at))
    }

    /// How many of the request's statements come before a step, without those of its driver.
    fn ordinal(&self, place: usize) -> usize {
        let is_own = |Step { order, result }: &&Step| {
            let is_drivers = result.as_ref().map_or_else(crate::is_stale, |it| it.is_drivers);
            order.fingerprint.is_some() && !order.changes_savepoints() && !is_drivers
        };
        self.steps[..place].iter().filter(is_own).count()
    }
}
