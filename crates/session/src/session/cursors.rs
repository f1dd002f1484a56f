//! Statements that hold a query: DECLARE with its FETCH, and `COPY ... TO`.

use std::sync::Arc;

use daybook_catalog::{Table, split_name};
use daybook_copy::CopyOptions;
use daybook_format::Position;
use daybook_format::probe::planted;
use daybook_query::ReadPoint;
use daybook_value::{Result, SqlError, SqlState, Value};

use super::odbc::is_drivers_cursor;
use super::prepare::unprepared;
use super::{EarlyCommit, Session, Then, TransactionStatus};
use crate::copy_source::CopySource;
use crate::errors::{is_transient, needs_block};
use crate::position::Basis;
use crate::statement::Action;
use crate::syntax::{Command, Hold};
use crate::transaction::Work;
use crate::witness::Refused;
use crate::{
    Call, Claim, CopyEncoder, CopyOut, Outcome, Permit, Reply, RowStream, Statement, Tag, TrueAt,
};

const MAX_CURSORS: usize = 100;
const UNCOUNTED_ARGUMENT_BYTES: usize = 1024;
const UNCOUNTED_TEXT_BYTES: usize = 4096;

/// The error of a query that was started before its client asked.
pub struct Spoilt {
    pub(super) error: SqlError,
    /// For the rows that it may quote.
    pub(super) permit: Option<Permit>,
}

pub(super) struct Cursor {
    pub rows: RowStream,
    number: u64,
    life: Life,
    _claim: Option<Claim>,
    /// If it may show writes that have no position yet, the number of the last job before it opened.
    awaits_position: Option<u64>,
    /// It may show NULL for what the commit fills in, such as `_position`.
    lacks_stamps: bool,
    /// psqlODBC has declared it for a query.
    pub is_drivers: bool,
    /// It gives no more rows, and is kept only because psqlODBC takes it for open.
    has_failed: bool,
}

impl Cursor {
    pub fn outlives_rollback(&self) -> bool {
        self.life == Life::Session
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    Transaction,
    /// `WITH HOLD`, in a transaction that may yet roll back.
    SessionIfCommitted,
    Session,
}

impl Session {
    /// The number of a new portal. It lasts until [`Session::take_closed_portals`] says otherwise.
    pub fn open_portal(&mut self, name: &str) -> Result<u64> {
        if !self.cursors.is_empty() && self.cursors.get(name).is_some_and(|it| !it.has_failed) {
            let message = format!("cursor \"{name}\" already exists");
            return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, message));
        }
        self.next_portal += 1;
        Ok(self.next_portal - 1)
    }

    /// Counts what a portal or a cursor keeps besides rows, unless that is small. It may outlive
    /// its statement and its settings. Keep the claim as long as the call.
    pub fn claim_portal(&self, name: &str, call: &Call) -> Result<Option<Claim>> {
        let arguments: usize = call.arguments.given().1.iter().map(Value::heap_bytes).sum();
        let rest = name.len() + call.statement.memory_bytes() + self.settings().custom_bytes();
        let is_counted = arguments > UNCOUNTED_ARGUMENT_BYTES || rest > UNCOUNTED_TEXT_BYTES;
        is_counted.then(|| Claim::new(self.caller(), arguments + rest)).transpose()
    }

    /// Whether the call writes, outside `BEGIN`, and would be the first part of its transaction.
    pub fn is_lone_write(&self, call: &Call) -> bool {
        self.status() == TransactionStatus::Idle
            && self.work.is_none()
            && self.names_write(&call.statement)
    }

    fn names_write(&self, statement: &Statement) -> bool {
        match &statement.0.action {
            Action::Planned(source) => source.is_write,
            Action::Load { .. } => true,
            Action::Command(Command::Execute { name, .. }) => {
                let action = self.statements.get(name.as_str()).map(|named| &named.0.action);
                matches!(action, Some(Action::Planned(source)) if source.is_write)
            }
            Action::Command(_) => false,
        }
    }

    /// Call when such a write has committed before its request's end, so that its rows could leave.
    /// Its portal lasts until then, and no error until then may say that nothing was written.
    pub fn note_early_commit(&mut self, had_label: bool) {
        self.early_commit = if had_label { EarlyCommit::Labelled } else { EarlyCommit::Unlabelled };
        self.closed_from = None;
    }

    /// Whether the next write would have a request id or a reason.
    pub fn has_label(&self) -> bool {
        self.settings().has_label()
    }

    /// A later write of that request would have neither, and each repeat would save it again.
    pub(super) fn check_label_not_spent(&self) -> Result<()> {
        if self.early_commit != EarlyCommit::Labelled {
            return Ok(());
        }
        Err(SqlError::unsupported(
            "a write between a cursor's write with a request id or a reason and the next Sync",
        )
        .with_hint("Send both inside BEGIN."))
    }

    /// Counts rows that the client has left for later.
    pub fn set_aside(&self, rows: &mut RowStream) -> Result<()> {
        rows.set_aside(self.caller())
    }

    /// Call when the client comes back for such rows. An error is then their query's.
    pub fn take_up(&mut self, rows: &RowStream) {
        (self.at_fault, self.error_permit) = (self.prepare_to_fetch(rows), rows.permit().cloned());
    }

    /// Call when the client comes back for the error of a query that was started early.
    pub fn take_up_error(&mut self, spoilt: &Spoilt) -> SqlError {
        self.error_permit.clone_from(&spoilt.permit);
        spoilt.error.clone()
    }

    fn prepare_to_fetch(&self, rows: &RowStream) -> Option<Refused> {
        if self.work.as_ref().is_some_and(Work::has_locks) {
            rows.leave_queue();
        }
        rows.running_call().map(Refused::Call)
    }

    /// The number from which portals have ended since the last call, if any have.
    pub fn take_closed_portals(&mut self) -> Option<u64> {
        self.closed_from.take()
    }

    pub(super) fn close_portals_from(&mut self, first: u64) {
        self.cursors.retain(|_, cursor| cursor.number < first || cursor.life == Life::Session);
        self.closed_from = Some(self.closed_from.map_or(first, |earlier| earlier.min(first)));
    }

    /// Call when the transaction has committed.
    pub(super) fn keep_held_cursors(&mut self) {
        let landed = self.work.as_ref().and_then(Work::landed);
        self.take_position();
        let position = self.position().unwrap_or(Position::ORIGIN);
        let held = self.cursors.values_mut().filter(|cursor| cursor.life != Life::Transaction);
        for cursor in held {
            cursor.life = Life::Session;
            cursor.rows.note_commit(position);
            if let Some(job) = cursor.awaits_position.take()
                && let Some((work, needs)) = self.work.as_ref().zip(cursor.rows.needs())
                && let Some(position) = landed
                && !planted("sql-held-cursor-false-position")
            {
                let is_between = cursor.lacks_stamps
                    || work.may_have_changed(needs, job) && !planted("sql-held-cursor-other-row");
                let basis = if is_between { Basis::Between } else { Basis::Present };
                cursor.rows.at = Some(TrueAt { position, basis });
            }
        }
    }

    pub(super) async fn declare(
        &mut self,
        name: &str,
        sql: &str,
        hold: Hold,
        call: &Call,
        then: Then,
    ) -> Result<Outcome> {
        let (with_hold, is_drivers) = (hold != Hold::No, is_drivers_cursor(name, hold));
        let is_outside = self.status() == TransactionStatus::Idle && !self.is_in_script;
        if is_outside && !with_hold {
            return Err(needs_block("DECLARE CURSOR"));
        }
        let number = self.open_portal(name)?;
        if self.cursors.len() >= MAX_CURSORS {
            return Err(SqlError::limit(format!("at most {MAX_CURSORS} cursors may be open")));
        }
        // Alone, the query reads a snapshot that it can keep. Rows that are read in a transaction
        // are part of what its commit vouches for, so all must be read before it.
        let is_alone = is_outside && self.work.is_none() && then == Then::Sync;
        let then = if is_alone { Then::Sync } else { Then::More };
        let query = self.inner_query(sql, call, None)?;
        let mut rows = self.start_cursor(query, then, (!with_hold).then_some(number)).await?;
        if with_hold && !is_alone {
            rows = rows.collect(u64::MAX).await?.into();
            self.work.iter_mut().for_each(Work::note_held_cursor);
        }
        let life = if with_hold { Life::SessionIfCommitted } else { Life::Transaction };
        self.set_aside(&mut rows)?;
        let _claim = self.claim_portal(name, call)?;
        let is_present = rows.at.is_none_or(|at| at.basis != Basis::Past);
        let read = self.work.as_ref().zip(rows.needs()).filter(|_| is_present);
        let awaits_position =
            read.is_some_and(|(work, it)| work.shows_own(it)).then_some(self.jobs);
        let lacks_stamps = read.is_some_and(|(work, it)| work.shows_own_stamps(it));
        let cursor = Cursor {
            rows,
            number,
            life,
            _claim,
            awaits_position,
            lacks_stamps,
            is_drivers,
            has_failed: false,
        };
        self.cursors.insert(name.into(), cursor);
        Ok(Outcome::of("DECLARE CURSOR"))
    }

    /// The columns of a cursor that DECLARE opened. Drivers ask for them as for a portal's.
    pub fn cursor_columns(&self, name: &str) -> Option<&[crate::Column]> {
        self.cursors.get(name).map(|cursor| &*cursor.rows.layout().columns)
    }

    /// An error closes the cursor, since rows may have been lost with it.
    pub(super) async fn fetch(&mut self, name: &str, count: u64, is_move: bool) -> Result<Outcome> {
        let taken = self.take_rows(name, count, is_move).await;
        self.confirm_rows(taken).await.inspect_err(|_| self.fail_cursor(name))
    }

    /// `MOVE`, for a portal's rows.
    pub async fn skip_rows(&mut self, rows: &mut RowStream, count: u64) -> Result<Outcome> {
        self.release().await?;
        self.take_up(rows);
        rows.pause();
        let skipped = skip(rows, count).await;
        self.confirm_rows(skipped).await
    }

    /// Call when rows with this permit have been dropped unsent. Their cursor would go on past them.
    pub fn note_withheld(&mut self, permit: &Permit) {
        let has_lost = |it: &Cursor| it.rows.permit().is_some_and(|it| it.is_shared_with(permit));
        let lost = self.cursors.iter().find(|(_, cursor)| has_lost(cursor));
        if let Some(name) = lost.map(|(name, _)| name.clone()) {
            self.fail_cursor(&name);
        }
    }

    fn fail_cursor(&mut self, name: &str) {
        let Some(cursor) = self.cursors.get_mut(name).filter(|it| it.is_drivers) else {
            return self.close_cursor(name);
        };
        let (tag, layout) = (cursor.rows.tag(0), cursor.rows.layout().clone());
        cursor.rows = Outcome::with_rows(tag, layout, Default::default()).into();
        cursor.has_failed = true;
    }

    /// Call when more rows have been taken from a cursor or a portal, before they leave. An error
    /// that ends them is as much a part of the result, and may quote a row.
    pub async fn confirm_rows<T>(&mut self, taken: Result<T>) -> Result<T> {
        if let Some(work) = &mut self.work
            && !taken.as_ref().is_err_and(is_transient)
            && !planted("sql-cursor-outlives-snapshot")
        {
            work.confirm_rows().await?;
        }
        taken
    }

    async fn take_rows(&mut self, name: &str, count: u64, is_move: bool) -> Result<Outcome> {
        self.cursors.values_mut().for_each(|cursor| cursor.rows.return_collected());
        self.at_fault = self.cursors.get(name).and_then(|it| self.prepare_to_fetch(&it.rows));
        if let Some(cursor) = self.cursors.get(name) {
            self.error_permit = cursor.rows.permit().cloned();
            self.confirm_part(cursor.number, count)?;
        }
        let cursor = self.cursors.get_mut(name).filter(|cursor| !cursor.has_failed);
        let rows = &mut cursor.ok_or_else(|| no_cursor(name))?.rows;
        rows.pause();
        if is_move {
            return skip(rows, count).await;
        }
        let outcome = rows.collect(count).await?;
        rows.pause();
        if !planted("sql-fetch-reports-other-position") {
            self.note_position(outcome.at);
        }
        let fetched = outcome.table.as_ref().map_or(0, |table| table.rows.len() as u64);
        Ok(Outcome { tag: Some(Tag::counted("FETCH", fetched)), ..outcome })
    }

    /// Does nothing if there is no such cursor.
    pub fn close_cursor(&mut self, name: &str) {
        self.cursors.remove(name);
    }

    pub(super) fn close(&mut self, name: Option<&str>) -> Result<Outcome> {
        let Some(name) = name else {
            self.cursors.clear();
            self.close_portals_from(0);
            return Ok(Outcome::of("CLOSE CURSOR ALL"));
        };
        self.cursors
            .remove(name)
            .map(|_| Outcome::of("CLOSE CURSOR"))
            .ok_or_else(|| no_cursor(name))
    }

    pub(super) async fn copy_out(
        &mut self,
        source: &CopySource,
        options: &CopyOptions,
        outer: &Call,
        then: Then,
    ) -> Result<Reply> {
        let mut sql = source.sql(self.copied_table(source, outer).await?.as_deref());
        if self.status() != TransactionStatus::Idle || self.work.is_some() || then == Then::More {
            sql = self.query_of_first_copy(source, outer)?.unwrap_or(sql);
        }
        let query = self.inner_query(&sql, outer, Some(Arc::new(options.clone())))?;
        let rows = self.start_rows(query, then).await?;
        let encoder = CopyEncoder::new(options.clone(), rows.layout().clone())?;
        Ok(Reply::CopyOut(Box::new(CopyOut::new(rows, encoder))))
    }

    /// Its [`CopySource::whole_table`], at the position that its query will read.
    async fn copied_table(
        &mut self,
        source: &CopySource,
        outer: &Call,
    ) -> Result<Option<Arc<Table>>> {
        let Some(name) = source.whole_table() else { return Ok(None) };
        let today = self.catalog(self.settings().as_of.is_some()).await?;
        let catalog = match self.settings().as_of {
            None if today.version() == Position::UNCOMMITTED => Arc::clone(&today),
            None => self.snapshot_catalog().unwrap_or_else(|| Arc::clone(&today)),
            Some(position) => {
                let past = self.snapshot(Some(ReadPoint::AsOf(position))).await?;
                self.shared().catalogs.of(&past)?
            }
        };
        let (schema, name) = split_name(name)?;
        let path = self.job(outer.clone()).path(&catalog, &today);
        Ok(catalog.resolve(&path, schema, name).and_then(|it| it.as_table()).cloned())
    }

    /// The query inside a COPY or a DECLARE, which has the outer statement's arguments.
    fn inner_query(&self, sql: &str, outer: &Call, copy: Option<Arc<CopyOptions>>) -> Result<Call> {
        let call = match outer.statement.parameters() {
            [] => unprepared(self.shared(), sql, (self.role(), &self.settings().search_path))?,
            types => {
                let action = Action::Planned(self.shared().sources.get(sql, types)?);
                let statement = Statement::new(action, types.to_vec(), Ok(None));
                Call::with(statement, Arc::clone(&outer.arguments))
            }
        };
        if !call.is_query() {
            return Err(SqlError::unsupported("anything but a query in COPY or DECLARE"));
        }
        let is_untyped = copy.as_ref().is_some_and(|it| it.format == daybook_copy::Format::Binary);
        let described = self.statements.described.as_ref().filter(|_| is_untyped);
        let expected = described.and_then(|it| it.expected_of(sql)).unwrap_or(crate::Expected::Any);
        Ok(Call { copy, expected, ..call })
    }

    /// Starts a query whose rows are final, and can be set aside.
    pub(super) async fn start_rows(&mut self, call: Call, then: Then) -> Result<RowStream> {
        self.start_cursor(call, then, None).await
    }

    /// The same, with the number of its cursor if that ends with the transaction.
    pub(super) async fn start_cursor(
        &mut self,
        call: Call,
        then: Then,
        cursor: Option<u64>,
    ) -> Result<RowStream> {
        // Its error may be set aside, and their records must not be forgotten with its own.
        self.release_lookups().await?;
        match Box::pin(self.execute(call, then)).await? {
            Reply::Streaming(rows) => Ok(*rows),
            Reply::Done(outcome) => Ok(outcome.into()),
            _ => Ok(self.release_to(cursor).await?.into()),
        }
    }

    /// Call before up to `count` more rows are taken from the cursor or portal with this number.
    pub fn confirm_part(&mut self, number: u64, count: u64) -> Result<()> {
        self.work.iter_mut().try_for_each(|work| work.confirm_part(number, count))
    }
}

async fn skip(rows: &mut RowStream, count: u64) -> Result<Outcome> {
    let mut moved = 0;
    while moved < count && rows.next().await?.is_some() {
        moved += 1;
    }
    rows.pause();
    Ok(Outcome { tag: Some(Tag::counted("MOVE", moved)), ..Outcome::default() })
}

fn no_cursor(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_CURSOR_NAME, format!("cursor \"{name}\" does not exist"))
}
