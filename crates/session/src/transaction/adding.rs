//! Adding a statement to a transaction.
//!
//! The ordinary one runs in place, on the run that is there or on the view that is at hand, and
//! waits for nothing. Each `Box::pin` here is a way off that path, whose size it does not pay for.

use daybook_format::Position;
use daybook_projection::{ReadAt, Script};
use daybook_value::{Result, SqlError, SqlState};

use super::{Current, Effect, Intent, Order, Step, Work, perform_patiently};
use crate::errors::is_transient;
use crate::job::Pace;
use crate::{RowStream, request};

/// What is left to the session once a statement has been added.
pub enum Added {
    Held,
    /// Every earlier result must be released first.
    Streaming(Box<RowStream>),
}

impl Work {
    /// Runs one more statement. An error that this returns is final, or transient.
    pub async fn add(&mut self, order: Order, floor: Position) -> Result<Added> {
        let is_recorded = order.is_in_block && !order.job.settings.request_id.is_empty();
        let copy = (is_recorded && !order.changes_savepoints()).then(|| Box::new(order.clone()));
        let added = self.add_step(order, floor).await;
        self.request.taken_back = copy.filter(|_| added.as_ref().is_err_and(is_transient));
        // That leaves no step.
        if added.as_ref().is_err_and(|error| error.code == SqlState::LOCK_NOT_AVAILABLE) {
            self.report.owe();
        }
        added
    }

    async fn add_step(&mut self, mut order: Order, floor: Position) -> Result<Added> {
        self.admit(&mut order, floor).await?;
        self.ready_run(&order, floor).await?;
        self.note_start();
        let mut result = self.run.get_mut().perform(&order, Pace::Brief).transpose();
        if matches!(&result, Some(Err(error)) if may_be_outdated(error))
            && !self.attempts.is_fresh()
        {
            self.run.spoil();
            result = Box::pin(self.fresh_run()).await?.perform(&order, Pace::Brief).transpose();
        }
        let mut stream = None;
        let result = match result {
            Some(result) => result,
            None => match Box::pin(self.perform_long(&order, &mut stream)).await {
                Err(error) if self.steps.has_failed() => return Err(error),
                result => result,
            },
        };
        self.steps.count(order.job.call.arguments.read_bytes());
        match &result {
            Ok(_) if stream.is_some() => {}
            Ok(effect) => self.charge(effect.outcome.memory_bytes())?,
            Err(error) if is_transient(error) => return Err(error.clone()),
            Err(_) => {}
        }
        let (takes_locks, is_write) = (order.job.call.takes_locks(), order.job.call.is_write());
        self.steps.push(order, result);
        if let Some(rows) = stream {
            return Ok(Added::Streaming(rows));
        }
        match self.follow_step(takes_locks, is_write).await {
            Err(error) if is_transient(&error) => {
                self.take_back_step();
                Err(error)
            }
            followed => followed.map(|()| Added::Held),
        }
    }

    /// Makes a statement part of the request, and finds room for it.
    pub(super) async fn admit(&mut self, order: &mut Order, floor: Position) -> Result<()> {
        let job = &order.job;
        self.attempts.note_statement(job.settings.wait_limit);
        self.name_request(&job.settings)?;
        if job.call.is_write() {
            self.intent.note_write();
        }
        if floor > self.floor {
            // A token that is refused binds no later statement.
            Box::pin(self.caller.snapshot(ReadAt::AtLeast(floor))).await?;
            self.floor = floor;
        }
        let earlier = self.steps.last().map_or(&self.settings, |step| &step.order.job.settings);
        let settings_bytes = job.settings.bytes_beside(earlier);
        self.charge(size_of::<Step>() + job.call.memory_bytes() + settings_bytes)?;
        order.fingerprint = (!self.request.id.is_empty()).then(|| self.fingerprint(job));
        // A record cannot speak for what follows the commit, so no constraint may be checked then.
        order.is_alone &= order.fingerprint.is_none();
        Ok(())
    }

    /// Makes sure of a run on which the statement may be performed.
    async fn ready_run(&mut self, order: &Order, floor: Position) -> Result<()> {
        let job = &order.job;
        self.reclaim();
        // Even a command's error is recorded. Drivers count on a savepoint's success.
        let may_be_recorded = order.fingerprint.is_some() && !order.changes_savepoints();
        // A lock moves the transaction itself, and its conflict is one to retry.
        let must_leave = may_be_recorded && !job.call.takes_locks();
        if let Some(horizon) = self.expired_at().filter(|_| must_leave) {
            Box::pin(self.leave_expired_snapshot(horizon)).await?;
        }
        if self.steps.is_empty() && !self.attempts.is_fresh() {
            let txn = match self.attempts.try_begin(self.floor) {
                Some(txn) => txn,
                None => Box::pin(self.begin(false)).await?,
            };
            self.run = Current::Own(self.new_run(txn)?);
        } else if order.changes_savepoints() && self.run.own().is_some() {
            // It reads nothing, and drivers count on its success.
        } else if self.attempts.is_fresh()
            || self.run.own().is_none_or(|run| run.position() < floor)
        {
            Box::pin(self.catch_up(job)).await?;
        }
        // A repeat must find its record before any statement whose error it could go on from.
        if order.fingerprint.is_some() && !self.attempts.is_fresh() && self.has_savepoint() {
            Box::pin(self.confirm()).await?;
        }
        Ok(())
    }

    /// Waits for what the last step needs: the client's last write, locks, or a final error.
    async fn follow_step(&mut self, takes_locks: bool, is_write: bool) -> Result<()> {
        if let Some(run) = self.run.own()
            && let Some(missed) = self.last_write.take_if(|write| run.txn.has_missed(write))
        {
            Box::pin(self.run_after(missed.position())).await?;
        }
        if takes_locks || self.steps.has_failed() {
            Box::pin(self.confirm()).await?;
        }
        if is_write && self.intent == Intent::WritesUnheard {
            let foreseen = Box::pin(self.foresee_commit()).await;
            if foreseen.as_ref().is_err_and(|it| !is_transient(it)) && !self.steps.has_failed() {
                self.take_back_step();
            }
            foreseen?;
        }
        self.note_catalog();
        Ok(())
    }

    /// Forgets the last step. Whatever it wrote stays in the run, until a savepoint is returned to.
    fn take_back_step(&mut self) {
        self.steps.forget_last();
        if let Some(run) = self.run.own_mut().filter(|_| !self.steps.has_failed()) {
            run.txn.keep_locks(run.earlier_locks);
        }
    }

    /// Long work is done on a fresh snapshot, so that it is seldom done twice. A query with too many
    /// rows to keep leaves them in `stream`.
    async fn perform_long(
        &mut self,
        order: &Order,
        stream: &mut Option<Box<RowStream>>,
    ) -> Result<Effect> {
        let was_long = std::mem::replace(&mut self.is_long, true);
        self.confirm().await?;
        let call = &order.job.call;
        if call.is_write() || call.locks_rows() || order.fingerprint.is_some() {
            let effect = self.lend_to_perform(order.clone(), perform_patiently).await?;
            self.is_long = was_long || !effect.only_draws;
            return Ok(effect);
        }
        let effect;
        (effect, *stream) = self.start_stream(&order.job).await?;
        Ok(effect)
    }
}

/// Whether a transient error depends on the snapshot, so that it may not leave a stale run.
fn may_be_outdated(error: &SqlError) -> bool {
    error.code == SqlState::BEYOND_COMMIT
        || error.code.as_str().starts_with("54")
        || *error == request::contested()
}
