//! All tries under one request id are runs of one transaction, which has one outcome.
//!
//! - The outcome is the request's record: a commit, or an error that its client cannot go on from,
//!   or has rolled back after. A try that finds it gets its answers, and no others.
//! - Any other error may yet turn out to be its client's last answer. So it is committed as a
//!   [`Refusal`] before it leaves. That stops the tries that had begun, and later ones get it too.
//! - No try commits on an error that is not true of the state that it reads. It gets `40001`, as
//!   any run does whose answers have changed, and takes the refusals back, so that the next is free.

use daybook_format::{KeyRange, Label, Position};
use daybook_projection::{CommitError, Transaction};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};
use daybook_write::{commit_error, write_error};

use super::{Effect, Order, Step, Work};
use crate::arguments::is_about_parameter;
use crate::errors::is_transient;
use crate::request::{self, Identity, Refusal, Refusals, Stored};

impl Work {
    /// Commits the error of this step, if it must be. Returns false if the run has gone stale.
    pub(super) async fn record_failure(&mut self, place: usize) -> Result<bool> {
        let Step { order, result: Err(error) } = &self.steps[place] else {
            unreachable!("it has failed")
        };
        let may_write = self.tried_to_write || !order.job.settings.is_read_only();
        let Some(fingerprint) = order.fingerprint.filter(|_| has_run(error) && may_write) else {
            return Ok(true);
        };
        if self.repeat().is_some() {
            return Ok(true);
        }
        if self.refusal_of(order, place).is_some_and(|refusal| refusal.error == *error) {
            self.refused_before = Some(self.next_refusal());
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
        let next = self.next_refusal();
        let (is_put, at) = self.put_unless_overtaken(next, Stored::Refusal(refusal)).await?;
        match is_put {
            true => (self.refused_before, self.fence) = (Some(next + 1), Some(next + 1)),
            false => self.floor = self.floor.max(at),
        }
        Ok(is_put)
    }

    /// Frees the request of the refusals that this try was given. Failing to costs another `40001`.
    pub(super) async fn take_refusal_back(&mut self) {
        if let Some(next) = self.refused_before.take() {
            _ = self.put_unless_overtaken(next, Stored::Withdrawal).await;
        }
    }

    /// Call when its client rolls back. If that follows an error, the request has ended with it.
    /// Should this fail, the refusal still stands.
    pub async fn give_up(&mut self) {
        let last = self.steps.iter().rposition(|step| !step.order.changes_savepoints());
        let is_outcome = |step: &Step| step.result.as_ref().is_err_and(has_run);
        if let Some(last) =
            last.filter(|&last| self.tried_to_write && is_outcome(&self.steps[last]))
            && !self.has_gone_on
            && let Some(next) = self.refused_before
        {
            let record = Stored::Record(self.record(last + 1));
            if let Ok((true, at)) = self.put_unless_overtaken(next, record).await {
                self.position = Some(at);
            }
        }
    }

    /// Commits a value by itself, unless the request has a record or the refusal `next`. Returns
    /// whether it has, and a position at which that is so.
    async fn put_unless_overtaken(&self, next: u32, value: Stored) -> Result<(bool, Position)> {
        let (caller, request) = (&self.caller, request::key(self.caller.role, &self.request_id));
        let (shared, refusal, bytes) =
            (&caller.engine.0, Refusals::key(&request, next), value.encode());
        let actor = &caller.actor(&self.settings.person);
        // The id names the entry of the request's record, and no other.
        let (key, label) = match value {
            Stored::Record(_) => (
                &request,
                Label { actor, request_id: &self.request_id, reason: &self.settings.reason },
            ),
            _ => (&refusal, Label { actor, ..Label::default() }),
        };
        let put = |txn: &mut Transaction| -> Result<bool> {
            let record = request::find(txn, &request, shared.options.request_id_lifetime)?;
            let is_free = record.is_none() && txn.get(&refusal)?.is_none();
            if is_free {
                txn.put(key.clone(), bytes.clone()).map_err(write_error)?;
            }
            Ok(is_free)
        };
        let done = caller
            .waits
            .spend(|left| shared.projection.transact((Position::ORIGIN, label, left), put));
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
        let may_differ = place >= self.seen && !result.as_ref().is_err_and(is_transient);
        let refused = self.refusal_of(order, place).map(|refusal| &refusal.error);
        let refused = refused.filter(|&error| may_differ && result.as_ref().err() != Some(error));
        let Some(error) = refused.cloned() else { return result };
        let run = self.current();
        run.txn.keep_locks(run.earlier_locks);
        run.has_borrowed_error = true;
        Err(error)
    }

    /// Refuses to commit on an error that is no longer true. Other statements must still run: they
    /// may be on the way to a rollback, and `40001` would free a request that has failed.
    pub(super) fn check_errors_are_true(&self) -> Result<()> {
        let is_untrue = self.run.as_ref().is_some_and(|run| run.has_borrowed_error);
        if is_untrue { Err(commit_error(CommitError::Changed)) } else { Ok(()) }
    }

    /// Refuses a try that another's error has overtaken, or that went on from an untrue one.
    pub(super) fn check_fence(&self) -> Result<()> {
        let Some(run) = &self.run else { return Ok(()) };
        let is_overtaken = !run.refusals.standing.is_empty()
            && self.fence.is_some_and(|fence| run.refusals.next > fence);
        if is_overtaken {
            return Err(commit_error(CommitError::Changed));
        }
        self.check_errors_are_true()
    }

    /// Makes the run lose to any refusal that it does not know of.
    pub(super) fn depend_on_refusals(&self, request: &[u8]) {
        let next = KeyRange::single(&Refusals::key(request, self.next_refusal()));
        self.run.iter().for_each(|run| run.txn.depend_on(&next));
    }

    /// Its own refusals may be newer than the run.
    fn next_refusal(&self) -> u32 {
        self.run.as_ref().map(|run| run.refusals.next).max(self.fence).unwrap_or(0)
    }

    fn refusal_of(&self, order: &Order, place: usize) -> Option<&Refusal> {
        let standing = &self.run.as_ref()?.refusals.standing;
        let (fingerprint, place) =
            (order.fingerprint?, standing.first().map(|_| self.ordinal(place))?);
        standing.iter().find(|it| it.place == place && it.statement.fits(&order.job, fingerprint))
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

/// Whether the statement got as far as running. If not, its error is no outcome.
fn has_run(error: &SqlError) -> bool {
    !crate::is_stale(error) && !is_about_parameter(error) && !crate::lockout::is_lockout(error)
}
