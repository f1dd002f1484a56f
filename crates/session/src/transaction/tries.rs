//! A transaction as one try of a request. An id gets one outcome, which never changes.
//!
//! - A commit is an outcome, and so is an error that its client cannot go on from, or has not.
//! - Any other error may yet be its client's last answer. So it reserves the id before it leaves.
//! - Only the try that has reserved an id can commit under it. If that commit gets `40001`, the
//!   request has not failed, and the id is free again.
//! - Any other try closes the id. That is an outcome too, so nothing can commit under it later.

use std::collections::BTreeMap;

use daybook_format::probe::planted;
use daybook_format::{Label, Position};
use daybook_projection::{CommitError, Transaction};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Text};
use daybook_write::{Cause, commit_error, write_error};

use super::recording::Asides;
use super::run::Earlier;
use super::{Order, Step, Work};
use crate::arguments::is_about_parameter;
use crate::caller::Cancel;
use crate::failure::CommitStatus;
use crate::job::Job;
use crate::request::{self, Fingerprint, Found, Marks, Record};
use crate::settings::Settings;

#[derive(Default)]
pub struct Try {
    /// Empty if the transaction is no try.
    pub id: Text,
    /// Its first statement, but for commands about savepoints.
    first: Option<Fingerprint>,
    /// The number of the mark by which it has reserved the id.
    pub reservation: Option<u32>,
    pub asides: Asides,
    /// The statement that has just failed with a transient error.
    pub taken_back: Option<Box<Order>>,
    /// The broken constraint that the next record must end with.
    pub commit_error: Option<SqlError>,
    /// Set if the error under way has been committed.
    pub logged: Option<Logged>,
    pub shown_errors: ShownErrors,
}

/// The errors that a repeat's client has been given, by the position of the record and the number of
/// the job. How much of a stored error is shown depends on today's privileges, so a later run takes
/// these as they are. Otherwise a change of any grant could look like a conflict.
pub type ShownErrors = BTreeMap<(Position, u64), SqlError>;

/// How an error that has yet to leave is in the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Logged {
    AsReservation,
    AsOutcome,
}

impl Work {
    /// A request covers the statements from the one after its id was set.
    pub(super) fn name_request(&mut self, settings: &Settings) -> Result<()> {
        if self.request.id == settings.request_id {
            return Ok(());
        }
        if self.intent.writes() || !self.request.id.is_empty() {
            let message =
                "daybook.request_id can be set only once in a transaction, before it writes";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.request.id = settings.request_id.clone();
        Ok(())
    }

    /// What stands for one of the request's statements.
    pub(super) fn fingerprint(&mut self, job: &Job) -> Fingerprint {
        let fingerprint = Fingerprint::of(job);
        if !job.call.changes_savepoints() {
            self.request.first.get_or_insert(fingerprint);
        }
        fingerprint
    }

    /// Call as the client is given the error of the first step that it has not seen.
    pub(super) fn see_error(&mut self) {
        let Step { order, result } = &self.steps[self.steps.seen()];
        if let (Some(repeat), Err(error)) = (self.repeat(), result) {
            self.request.shown_errors.insert((repeat.position, order.job.number), error.clone());
        }
        self.steps.see(1);
    }

    pub fn has_reserved_id(&self) -> bool {
        self.request.reservation.is_some()
    }

    /// [`Work::commit_status`], or else any outcome that it has recorded or is being answered from.
    pub fn request_status(&self) -> CommitStatus {
        let has_ended = self.request.logged == Some(Logged::AsOutcome)
            || self.repeat().is_some_and(|repeat| repeat.has_answered);
        match has_ended && !planted("sql-canceled-request-keeps-error") {
            true => self.commit_status.max(CommitStatus::Ended),
            false => self.commit_status,
        }
    }

    pub(super) fn request_key(&self) -> Vec<u8> {
        request::key(self.caller.role, &self.request.id)
    }

    /// Commits the error of this step, if it must be. Returns false if the run has gone stale.
    pub(super) async fn record_failure(&mut self, place: usize) -> Result<bool> {
        if !self.binds_request(&self.steps[place]) {
            return Ok(true);
        }
        self.settings = self.steps[place].order.job.settings.clone();
        if self.has_savepoint() {
            return self.reserve().await;
        }
        if self.intent.writes() || self.run.get().txn.has_locks() || !self.has_answered() {
            return self.record_only(place + 1).await;
        }
        // A reader keeps its snapshot, so what it has seen need not be true at the entry.
        let (is_put, at) = self.record_at_snapshot(self.next_mark(), place + 1).await?;
        match is_put {
            true => self.request.logged = Some(Logged::AsOutcome),
            false => self.floor = self.floor.max(at),
        }
        Ok(is_put)
    }

    /// Fails the request with its first `steps`, as [`Work::put_unless_overtaken`] does.
    async fn record_at_snapshot(&mut self, next: u32, steps: usize) -> Result<(bool, Position)> {
        let record = Record { read_at: Some(self.run.get().position()), ..self.record(steps) };
        let put = self.put_unless_overtaken(next, Put::Outcome(record.encode())).await;
        put.inspect(|_| self.caller.owe_outcome())
    }

    /// Whether a step has failed in a way that its request may end with.
    fn binds_request(&self, Step { order, result }: &Step) -> bool {
        order.fingerprint.is_some()
            // That first error decides, and a transient one may be why a savepoint is missing.
            && !order.follows_error
            && result.as_ref().is_err_and(has_run)
            && (self.intent.writes() || !order.job.settings.is_read_only())
            && self.run.own().is_some_and(|run| matches!(run.earlier, Earlier::Nothing(_)))
    }

    /// Returns false if another try has come first.
    async fn reserve(&mut self) -> Result<bool> {
        let number = self.next_mark();
        if self.request.reservation.is_some_and(|own| own + 1 == number) {
            return Ok(true);
        }
        let mark = Marks::reserving(self.request.first.unwrap_or(Fingerprint::NONE));
        let (is_put, at) = self.put_unless_overtaken(number, Put::Mark(mark)).await?;
        if is_put {
            self.request.reservation = Some(number);
            self.request.logged = Some(Logged::AsReservation);
        } else {
            self.floor = self.floor.max(at);
        }
        Ok(is_put)
    }

    /// Call when its commit gets `40001`. Should this fail, the next try closes the id.
    pub(super) async fn free_id(&mut self) {
        if let Some(own) = self.request.reservation.take() {
            _ = self.put_unless_overtaken(own + 1, Put::Mark(Marks::freeing())).await;
        }
    }

    /// Call when its client rolls back. Straight after an error, that fails the request. Should
    /// this fail, the next try closes the id.
    pub async fn give_up(&mut self) {
        let Some(own) = self.request.reservation else { return };
        let Some(last) = self.steps.last().filter(|last| self.binds_request(last)) else { return };
        self.settings = last.order.job.settings.clone();
        if let Ok((true, at)) = self.record_at_snapshot(own + 1, self.steps.len()).await {
            (self.report.landed, self.request.logged) = (Some(at), Some(Logged::AsOutcome));
        }
    }

    /// Call when it has met another try's reservation. Gives `YD004` once the id is closed, and
    /// `40003` if it may be, or if that try has given it an outcome first. `None` if it has none.
    pub(super) async fn close_id(&mut self) -> Option<SqlError> {
        let (key, closed) = (self.request_key(), request::closed(&self.request.id));
        let first = self.request.first.unwrap_or(Fingerprint::NONE);
        let record = Record::refusing(first, closed.clone()).encode();
        let lifetime = self.caller.engine.0.options.request_id_lifetime;
        let close = |txn: &mut Transaction| match request::look_up((txn, txn), &key, lifetime)? {
            Found::Ended(repeat) if repeat.record.is_closed() => Ok(Some(closed.clone())),
            Found::Ended(_) => Ok(Some(request::overtaken())),
            Found::Open(Marks { is_reserved: false, .. }) => Ok(None),
            Found::Open(_) => {
                txn.put(key.clone(), record.clone()).map_err(write_error)?;
                Ok(Some(closed.clone()))
            }
        };
        match self.transact(true, close).await {
            Ok((answer, _)) => answer,
            Err(error) => (error.code == SqlState::STATEMENT_COMPLETION_UNKNOWN).then_some(error),
        }
    }

    /// Makes the run lose to any mark that it does not know of.
    pub(super) fn depend_on_marks(&self, request: &[u8]) {
        let next = Marks::key(request, self.next_mark());
        self.run.get().txn.depend_on_key(&next);
    }

    /// Its own mark may be newer than the run.
    fn next_mark(&self) -> u32 {
        let found = match self.run.own().map(|run| &run.earlier) {
            Some(Earlier::Nothing(marks)) => marks.count,
            _ => 0,
        };
        found.max(self.request.reservation.map_or(0, |own| own + 1))
    }

    /// Commits a value by itself, unless the request has an outcome or the mark `next`. Returns
    /// whether it has, and a position at which that is so.
    async fn put_unless_overtaken(&self, next: u32, put: Put) -> Result<(bool, Position)> {
        let request = self.request_key();
        let mark = Marks::key(&request, next);
        let (key, value) = match &put {
            Put::Mark(value) => (&mark, value),
            Put::Outcome(value) => (&request, value),
        };
        let lifetime = self.caller.engine.0.options.request_id_lifetime;
        let work = |txn: &mut Transaction| {
            let has_ended = request::find(txn, &request, lifetime)?.is_some();
            let is_free = !has_ended && txn.get(&mark)?.is_none();
            if is_free {
                txn.put(key.clone(), value.clone()).map_err(write_error)?;
            }
            Ok(is_free)
        };
        self.transact(matches!(put, Put::Outcome(_)), work).await
    }

    /// Runs a transaction beside its own. The id names the entry of the outcome, and no other.
    async fn transact<T>(
        &self,
        is_outcome: bool,
        mut work: impl FnMut(&mut Transaction) -> Result<T>,
    ) -> Result<(T, Position)> {
        let (caller, actor) = (&self.caller, &self.caller.actor(&self.settings.person));
        let label = match is_outcome {
            true => Label { actor, request_id: &self.request.id, reason: &self.settings.reason },
            false => Label { actor, ..Label::default() },
        };
        let (projection, committed) =
            (&caller.engine.0.projection, caller.engine.0.local_catalog()?);
        let work = |txn: &mut Transaction| {
            let result = work(txn)?;
            caller.admit_writes(txn, label, &committed).inspect_err(|_| txn.discard_writes())?;
            Ok::<_, SqlError>(result)
        };
        let done = |left| async move {
            Ok(projection.transact((Position::ORIGIN, label, left), work).await)
        };
        match caller.wait((Cause::SelfTimed, Cancel::Ignored), done).await? {
            Ok((result, at)) => Ok((result?, at)),
            Err(CommitError::Unknown) => {
                let message = "the statement failed, and its error could not be recorded in time";
                // `YD003` would say that the id has no outcome.
                let code = match is_outcome {
                    true => SqlState::STATEMENT_COMPLETION_UNKNOWN,
                    false => SqlState::WAIT_LIMIT,
                };
                Err(SqlError::new(code, message)
                    .with_hint("Nothing was written. Send it again under the same request id."))
            }
            Err(error) => Err(commit_error(error)),
        }
    }
}

enum Put {
    Mark(Vec<u8>),
    Outcome(Vec<u8>),
}

/// Whether the statement got as far as running. If not, its error is no outcome.
fn has_run(error: &SqlError) -> bool {
    !crate::is_stale(error) && !is_about_parameter(error) && !crate::lockout::is_lockout(error)
}
