//! All tries under one request id are runs of one transaction, which has one outcome.
//!
//! - The outcome is the request's record: a commit, or an error that its client has not gone on from.
//!   It never changes. A try that finds it gets its answers, and no others.
//! - Any other error may yet turn out to be its client's last answer. So it is committed as a
//!   [`Refusal`] before it leaves. That stops the tries that had begun, and later ones get it too.
//! - Only a try that asks to commit shows that the request has not failed. So nothing else takes a
//!   refusal back, and until then no refusal may be the cause of an error that a retry would meet too.
//! - No try commits on an answer that is not true of the state that it commits in. It gets `40001`, as
//!   any run does whose answers have changed, and takes the refusals back, so that the next is free.

use daybook_format::{KeyRange, Label, Position};
use daybook_projection::{CommitError, Transaction};
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};
use daybook_write::{commit_error, write_error};

use super::following::Footing;
use super::{Step, Work};
use crate::arguments::is_about_parameter;
use crate::request::{self, Fingerprint, Identity, Record, Refusal, Refusals, Repeat, Stored};

/// The last refusal that a try's client has been given.
#[derive(Clone, Copy)]
pub struct Refused {
    pub step: usize,
    /// Where that error and the results before it are true.
    read_at: Position,
    /// The number of the next refusal.
    next: u32,
}

/// How an error that has yet to leave is in the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Logged {
    AsRefusal,
    AsOutcome,
}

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
        if let Some(repeat) = self.repeat() {
            let is_beyond = *error == request::reused(&self.request_id, repeat.position);
            return Ok(!(is_beyond && self.resume().await?));
        }
        let refusal = self.refusal_of(order, place);
        let (is_known, footing) = (refusal.is_some_and(|it| it.error == *error), self.footing());
        let read_at = self.run.as_ref().expect("a run has failed").position();
        if is_known {
            self.note_refused(place, read_at);
            return Ok(true);
        }
        // A new error should be today's, if the earlier results allow.
        if matches!(footing, Footing::Earlier { steps } if place >= steps) {
            return Ok(false);
        }
        self.settings = order.job.settings.clone();
        if self.tried_to_write && !self.has_savepoint() && !self.has_untrue_answer() {
            return self.record_only(place + 1).await;
        }
        if order.changes_savepoints() {
            return Ok(true);
        }
        let refusal = Refusal {
            place: self.ordinal(place),
            statement: Identity::of(&order.job, fingerprint),
            error: error.clone(),
            shape: Fingerprint::shape_of(&order.job),
            read_at: Some(read_at),
            answers: self.answers_before(place),
            skips: self.skips(place, Some(order)),
            has_skips: true,
        };
        let is_put = self.put_next(Stored::Refusal(refusal)).await?;
        if is_put {
            self.note_refused(place, read_at);
            self.logged = Some(Logged::AsRefusal);
        }
        Ok(is_put)
    }

    fn note_refused(&mut self, step: usize, read_at: Position) {
        self.refused = Some(Refused { step, read_at, next: self.next_refusal() });
        self.caller.failed_id.lock().clone_from(&self.request_id);
    }

    /// Commits a value under the next number. Returns false if another try has come first.
    async fn put_next(&mut self, value: Stored) -> Result<bool> {
        self.check_not_overtaken()?;
        // Its own refusal is no reason to run again.
        let (next, must_be_found) = (self.next_refusal(), !matches!(value, Stored::Refusal(_)));
        let (is_put, at) = self.put_unless_overtaken(next, value).await?;
        if is_put {
            self.fence = Some(next + 1);
        }
        if !is_put || must_be_found {
            self.floor = self.floor.max(at);
        }
        Ok(is_put)
    }

    /// Call when a repeat goes past its record. Returns true if that was of a try that left off at a
    /// handled error. It must then run again, and really.
    pub(super) async fn resume(&mut self) -> Result<bool> {
        if !self.repeat().is_some_and(Repeat::may_go_on) {
            return Ok(false);
        }
        // What it has seen came from the record, and is not compared with the answers of a try that
        // failed further on.
        let seen = self.ordinal(self.seen);
        let mut standing = self.run.iter().flat_map(|run| &run.refusals.standing);
        self.has_followed |= seen > 0 && standing.any(|it| it.place >= seen);
        self.put_next(Stored::Resumption).await?;
        (self.run, self.is_following) = (None, true);
        Ok(true)
    }

    /// Call when a commit gets `40001`. Frees the request of the refusals that this try has known of
    /// from its start, or made, if it has been given them. Failing to costs another `40001`.
    pub(super) async fn take_refusals_back(&mut self) {
        let has_failed_step = self.steps[..self.seen].iter().any(|step| step.result.is_err());
        let has_met_one = self.refused.is_some() || self.is_following && has_failed_step;
        if let Some(next) = self.fence.filter(|_| has_met_one && !self.has_strayed) {
            _ = self.put_unless_overtaken(next, Stored::Withdrawal).await;
        }
    }

    /// Call when its client rolls back. If that follows an error, its answers are recorded.
    /// Should this fail, the refusal still stands.
    pub async fn give_up(&mut self) {
        let last = self.steps.iter().rposition(|step| !step.order.changes_savepoints());
        let Some(Refused { step, read_at, next }) = self.refused else { return };
        if last != Some(step) || !self.tried_to_write || self.has_gone_on {
            return;
        }
        let record = Record { read_at: Some(read_at), ..self.record(step + 1) };
        // A client that has returned to a savepoint may have handled the error, and have another
        // reason to roll back.
        let has_returned = self.steps[step + 1..].iter().any(|it| it.result.is_ok());
        let value = if has_returned { Stored::LeftOff(record) } else { Stored::Record(record) };
        if let Ok((true, at)) = self.put_unless_overtaken(next, value).await {
            self.position = Some(at);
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

    /// Refuses to commit on an answer that is no longer true.
    pub(super) fn check_answers_are_true(&self) -> Result<()> {
        if !self.has_untrue_answer() {
            return Ok(());
        }
        self.check_not_overtaken()?;
        self.check_is_same_request()?;
        Err(commit_error(CommitError::Changed))
    }

    /// Refuses a try that another's error has overtaken.
    pub(super) fn check_not_overtaken(&self) -> Result<()> {
        let Some(run) = &self.run else { return Ok(()) };
        let is_overtaken = !run.refusals.standing.is_empty()
            && self.fence.is_some_and(|fence| run.refusals.next > fence);
        if is_overtaken { Err(commit_error(CommitError::Changed)) } else { Ok(()) }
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
}

/// Whether the statement got as far as running. If not, its error is no outcome.
fn has_run(error: &SqlError) -> bool {
    !crate::is_stale(error) && !is_about_parameter(error) && !crate::lockout::is_lockout(error)
}
