//! What a request id means for the session, outside its transaction's steps.

use std::sync::Arc;

use daybook_format::Position;
use daybook_query::ReadPoint;
use daybook_value::{Result, SqlError, SqlState};

use super::{Session, TransactionStatus};
use crate::plans::Source;
use crate::request::{self, Fingerprint, Record, Recorded, Repeat};
use crate::statement::Action;
use crate::syntax::{self, Outline};
use crate::transaction::Work;
use crate::{Call, Reply};

/// What may have been the first part of a batch, and has just been answered as a repeat.
pub(super) struct RepeatedBatch {
    position: Position,
    /// If it was one statement, only more of the same can be its rest.
    statement: Option<Arc<Source>>,
}

impl Session {
    /// The record of the session's request id and its position, if there is one.
    pub(super) fn repeated_request(&self) -> Result<Option<(Record, Position)>> {
        let (shared, id) = (self.shared(), &self.settings().request_id);
        if id.is_empty() {
            return Ok(None);
        }
        let (latest, key) =
            (shared.projection.view().latest(), request::key(self.caller().role, id));
        let lifetime = shared.options.request_id_lifetime;
        let (repeat, _) = request::look_up((&latest, &latest), &key, lifetime)?;
        Ok(repeat.map(|repeat| (repeat.record, repeat.position)))
    }

    /// Whether a statement would be among its request's, and not a query that stands alone.
    pub(super) fn would_join_request(&self, source: &Source) -> bool {
        source.is_write || self.status != TransactionStatus::Idle || self.work.is_some()
    }

    /// The step that is likeliest to answer a statement with rows, whose arguments are yet to come.
    pub(super) fn likely_step<'a>(
        &self,
        record: &'a Record,
        source: &Source,
    ) -> Option<&'a Recorded> {
        let shape = Some(Fingerprint::shape(self.shared(), &source.outline));
        let next = self.work.as_ref().and_then(Work::repeat).map_or(0, Repeat::next);
        let (passed, rest) = record.steps.split_at(next.min(record.steps.len()));
        rest.iter().chain(passed).find(|step| step.shape == shape && step.result.is_ok())
    }

    /// A query of the past is no part of its transaction, but a repeat must be able to get past it.
    pub(super) async fn read_in_request(
        &mut self,
        call: Call,
        point: Option<ReadPoint>,
    ) -> Result<Reply> {
        let job = self.job(call.clone());
        let begin = || Work::new(&job.caller, &job.settings, self.last_write.take());
        if let Some(outcome) = self.work.get_or_insert_with(begin).recall(&job).await? {
            self.note_position(outcome.at);
            return Ok(Reply::Done(outcome));
        }
        let reply = self.read(call, point).await;
        let work = self.work.as_mut().expect("a query ends no transaction");
        match &reply {
            Ok(Reply::Done(outcome)) => work.note_past(&job, Ok(outcome)),
            Err(error) if !crate::is_stale(error) => work.note_past(&job, Err(error)),
            _ => {}
        }
        reply
    }

    /// Call when text in a block could not be prepared. By a repeat's time, it may be possible.
    pub(super) fn note_unprepared(&mut self, sql: &str, error: &SqlError) {
        let has_id = !self.settings().request_id.is_empty();
        if has_id && self.status == TransactionStatus::Open && syntax::split(sql).count() == 1 {
            let outline = Outline::of(syntax::split(sql).next().unwrap_or_default());
            let text = Fingerprint::text(self.shared(), &outline);
            self.work.iter_mut().for_each(|work| work.note_unprepared(text, error));
        }
    }

    /// Call when statements outside `BEGIN` have committed. Some drivers cut a long batch into
    /// transactions, of which only the first has the id.
    pub(super) fn notice_repeated_batch(&mut self) {
        let Some(work) = self.work.as_ref().filter(|work| work.tried_to_write()) else { return };
        let Some(repeat) = work.repeat() else { return };
        // A driver that commits each row of a batch by itself sends one prepared statement.
        let statement = match work.lone_call().map(|call| (call.action(), &call.arguments)) {
            None => None,
            Some((Action::Planned(it), arguments)) if !arguments.are_literals() => {
                Some(Arc::clone(it))
            }
            Some(_) => return,
        };
        let mut after = self.scopes.clone();
        after.commit();
        if !after.current.request_id.is_empty() {
            self.repeated_batch = Some(RepeatedBatch { position: repeat.position, statement });
        }
    }

    /// Refuses what may be the rest of such a batch, which its first try may have saved.
    pub(super) fn check_not_rest_of_batch(&mut self, write: &Call) -> Result<()> {
        let is_same =
            |first: &Source| matches!(write.action(), Action::Planned(it) if it.sql == first.sql);
        // A driver that commits each row by itself sends no `BEGIN`.
        let is_in_block = self.status != TransactionStatus::Idle;
        self.repeated_batch.take_if(|batch| {
            batch.statement.as_deref().is_some_and(|it| is_in_block || !is_same(it))
        });
        let batch = self.repeated_batch.as_ref().filter(|_| self.settings().request_id.is_empty());
        let Some(RepeatedBatch { position, .. }) = batch else { return Ok(()) };
        let message = format!(
            "this write has no request id, and follows a repeated batch of which only the first \
             part, at position {position}, is known to be saved"
        );
        Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
            .with_detail(
                "A driver may cut a batch into transactions, and an id names only the first.",
            )
            .with_hint("Send a batch inside BEGIN. To write on, set or reset daybook.request_id."))
    }
}
