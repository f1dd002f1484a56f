//! What a request id means for the session, outside its transaction's steps.

use daybook_catalog::split_name;
use daybook_format::Position;
use daybook_query::ReadPoint;
use daybook_store::Reader;
use daybook_value::{Result, SqlError};

use super::{Session, TransactionStatus};
use crate::copy_source::CopySource;
use crate::errors::is_transient;
use crate::plans::Source;
use crate::request::{self, Fingerprint, Record, Recorded, Repeat};
use crate::statement::Action;
use crate::syntax::{self, Outline};
use crate::table_lock::TableLock;
use crate::transaction::Work;
use crate::witness::may_quote_value;
use crate::{Call, Outcome, Reply, Statement};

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
        let repeat = request::find(&latest, &key, lifetime)?;
        Ok(repeat.map(|repeat| (repeat.record, repeat.position)))
    }

    /// Whether a statement would be among its request's, and not a query that stands alone.
    pub(super) fn would_join_request(&self, source: &Source) -> bool {
        source.is_write || self.status() != TransactionStatus::Idle || self.work.is_some()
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
        let has_rows = |step: &Recorded| step.result.as_ref().is_ok_and(|it| it.has_rows());
        rest.iter().chain(passed).find(|step| step.shape == shape && has_rows(step))
    }

    /// `Some` if the record can answer a write that has no stored rows, with the step if that is
    /// known. One that failed is known only once its arguments have come.
    pub(super) fn rowless_write<'a>(
        &self,
        record: &'a Record,
        source: &Source,
    ) -> Option<Option<&'a Recorded>> {
        let shape = Some(Fingerprint::shape(self.shared(), &source.outline));
        let step = record.steps.iter().find(|step| step.shape == shape && step.result.is_ok());
        let has_failed = record.steps.iter().any(|it| it.shape.is_none() && it.result.is_err());
        (source.is_write && (step.is_some() || has_failed)).then_some(step)
    }

    /// The query by which an earlier try copied a whole table, whose columns may have changed since.
    pub(super) fn query_of_first_copy(
        &mut self,
        source: &CopySource,
        outer: &Call,
    ) -> Result<Option<String>> {
        let Some(whole_name) = source.whole_table().filter(|_| self.settings().as_of.is_none())
        else {
            return Ok(None);
        };
        let Some((record, first)) = self.repeated_request()? else { return Ok(None) };
        let (job, (schema, name)) = (self.job(outer.clone()), split_name(whole_name)?);
        let (shared, view) = (self.shared(), self.shared().projection.view());
        let was_sent = |sql: &str| {
            let shape = Some(Fingerprint::shape(shared, &Outline::of(sql)));
            record.steps.iter().any(|step| step.shape == shape)
        };
        for snapshot in [first.previous(), first].into_iter().flat_map(|at| view.at(at)) {
            let catalog = shared.catalogs.of(&snapshot)?;
            let table = catalog.resolve(&job.path(&catalog, &catalog), schema, name);
            let sql = source.sql(table.and_then(|it| it.as_table()).map(|it| &**it));
            if was_sent(&sql) {
                return Ok(Some(sql));
            }
        }
        // That definition may have expired, but the stored rows have its columns.
        let results = record.steps.iter().flat_map(|step| &step.result);
        let by_results = results.filter(|stored| stored.has_rows()).map(|stored| {
            let columns = stored.columns().iter().map(|it| it.name.clone()).collect();
            CopySource::Table { name: whole_name.to_vec(), columns }.sql(None)
        });
        Ok(by_results.chain([source.sql(None)]).find(|sql| was_sent(sql)))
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
        let reply = self.read(call.continuing(&job), point).await;
        let at = match &reply {
            Ok(Reply::Done(outcome)) => outcome.at.map(|at| at.position),
            Err(error) if may_quote_value(error) => {
                self.snapshot(point).await.ok().map(|it| it.position())
            }
            _ => None,
        };
        let work = self.work.as_mut().expect("a query ends no transaction");
        match &reply {
            Ok(Reply::Done(outcome)) => work.note_past(&job, Ok(outcome), at),
            Err(error) if !crate::is_stale(error) => work.note_past(&job, Err(error), at),
            _ => {}
        }
        reply
    }

    /// The same for a lock that only checks its tables.
    pub(super) async fn check_lock_in_request(
        &mut self,
        lock: &TableLock,
        call: &Call,
    ) -> Result<Outcome> {
        let job = self.job(call.clone());
        let begin = || Work::new(&job.caller, &job.settings, self.last_write.take());
        if let Some(outcome) = self.work.get_or_insert_with(begin).recall(&job).await? {
            return Ok(outcome);
        }
        let checked = self.check_lock(lock, call).await;
        let Some(work) = &mut self.work else { return checked };
        work.note_past(&job, checked.as_ref(), None);
        // Earlier versions of a record have no such locks.
        let is_unrecorded = work.repeat().is_some_and(Repeat::may_lack_locks);
        checked.or_else(|error| match is_unrecorded && !is_transient(&error) {
            true => Ok(Outcome::of("LOCK TABLE")),
            false => Err(error),
        })
    }

    /// Call when a statement fails before it can run, as at Bind.
    pub fn note_failure_of(&mut self, statement: &Statement) {
        if let (Action::Planned(source), Err(error)) =
            (&statement.0.action, &statement.0.description)
        {
            self.note_unprepared(&source.sql, error);
        }
    }

    /// Call when text in a block could not be prepared. By a repeat's time, it may be possible.
    pub(super) fn note_unprepared(&mut self, sql: &str, error: &SqlError) {
        let has_id = !self.settings().request_id.is_empty();
        if has_id && self.status() == TransactionStatus::Open && syntax::split(sql).count() == 1 {
            let outline = Outline::of(syntax::split(sql).next().unwrap_or_default());
            let text = Fingerprint::text(self.shared(), &outline);
            self.work.iter_mut().for_each(|work| work.note_unprepared(text, error));
        }
    }
}
