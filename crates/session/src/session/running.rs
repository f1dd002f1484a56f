//! Running one statement: by itself, or as the next step of the transaction.

use std::sync::Arc;

use daybook_format::Position;
use daybook_projection::CommitError;
use daybook_query::ReadPoint;
use daybook_runtime::Instant;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};
use daybook_write::commit_error;

use super::straight::Handover;
use super::{Session, Then, TransactionStatus};
use crate::job::Job;
use crate::past_insert::Past;
use crate::request::SettingsRead;
use crate::statement::Action;
use crate::syntax::Command;
use crate::transaction::{Added, Order, Work};
use crate::witness::Refused;
use crate::{Call, Reply};

/// Where a statement stands in its transaction.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    /// It is the whole of it.
    is_alone: bool,
    /// The commit follows it at once.
    is_last: bool,
}

impl Standing {
    pub const INSIDE: Self = Self { is_alone: false, is_last: false };
}

impl Session {
    pub async fn execute(&mut self, call: Call, then: Then) -> Result<Reply> {
        if !call.is_query() || call.locks_rows() {
            self.release_lookups().await?;
        }
        self.begin_call(&call)?;
        let reply = match call.action() {
            Action::Command(_) => Box::pin(self.command(call, then)).await?,
            _ => self.run(call, then).await?,
        };
        match reply {
            Reply::Held => self.is_last_held = true,
            _ => self.renew_wait_limit(),
        }
        Ok(reply)
    }

    pub(super) fn begin_call(&mut self, call: &Call) -> Result<()> {
        self.note_statement_told();
        self.caller().activity.lock().begin(call);
        self.at_fault.take_if(|refused| matches!(refused, Refused::Call(_)));
        self.error_permit = None;
        if !call.is_query() || call.locks_rows() {
            self.caller().check_role_now()?;
        }
        self.note_opening(call);
        self.note_dump(call)?;
        // A commit that a held result depends on is part of that statement's wait.
        if self.is_last_held && !matches!(call.action(), Action::Command(Command::Commit { .. })) {
            self.renew_wait_limit();
        }
        self.caller().set_timeouts(self.settings());
        Ok(())
    }

    /// Call when a statement has ended, so that preparing the next counts toward that one's limit.
    pub(super) fn renew_wait_limit(&mut self) {
        self.is_last_held = false;
        self.caller().renew_budget(self.settings());
    }

    /// Checks that rows which were set aside may still be read.
    pub fn resume(&self) -> Result<()> {
        self.state.check_may_go_on()
    }

    /// Runs a statement that reads or writes.
    pub(super) async fn run(&mut self, call: Call, then: Then) -> Result<Reply> {
        let mut reply = self.dispatch(call.clone(), then).await;
        if !matches!(reply, Err(_) | Ok(Reply::Held)) {
            reply = self.caller().wait_to_release().await.and(reply);
        }
        if matches!(reply, Err(_) | Ok(Reply::Streaming(_))) {
            self.at_fault = Some(Refused::Call(call));
        }
        if let Ok(Reply::Streaming(rows)) = &reply {
            self.error_permit = rows.permit().cloned();
        }
        reply
    }

    async fn dispatch(&mut self, call: Call, then: Then) -> Result<Reply> {
        self.check_may_run()?;
        self.caller().keep_pace().await?;
        self.has_queried = true;
        let sets_constraints = matches!(call.action(), Action::Planned(it) if it.sets_constraints);
        if sets_constraints && self.never_writes() {
            return Box::pin(self.check_constraint_names(&call)).await.map(Reply::Done);
        }
        let (point, standing) = self.place_statement(&call, then)?;
        let is_alone = standing.is_alone;
        let floor = match point {
            Some(ReadPoint::AtLeast(floor)) => Some(floor),
            _ => None,
        };
        let is_past = point.is_some() && floor.is_none();
        if self.may_be_drivers_block() {
            Box::pin(self.check_not_beside_result(&call, point)).await?;
        }
        if is_past && call.is_insert_with_clause() {
            return Box::pin(self.insert_from_past(call, point, standing)).await;
        }
        if (call.is_write() || call.locks_rows()) && (is_past || !sets_constraints) {
            self.check_writable(is_past)?;
        }
        let is_apart = !call.is_write() && !call.locks_rows() && (is_alone || is_past);
        if is_apart && (is_alone || self.settings().request_id.is_empty()) {
            return Box::pin(self.look_up(call, point, then)).await;
        }
        self.release_lookups().await?;
        if is_apart {
            return Box::pin(self.read_in_request(call, point)).await;
        }
        let floor = match self.work.is_none() && self.barrier.is_some() && !call.is_write() {
            true => floor.max(Box::pin(self.floor_for_records(&call)).await?),
            false => floor,
        };
        self.add(call, floor.unwrap_or_default(), standing, None).await
    }

    /// Call before a query or a write.
    pub(super) fn check_may_run(&self) -> Result<()> {
        if let Some(Handover::Doubt) = self.handover {
            return Err(commit_error(CommitError::Unknown));
        }
        self.resume()?;
        self.caller().check_canceled()?;
        self.settings().check_person_is_known()
    }

    /// Gives a query or a write its place under the transaction's labels, and any point that it reads.
    pub(super) fn place_statement(
        &mut self,
        call: &Call,
        then: Then,
    ) -> Result<(Option<ReadPoint>, Standing)> {
        self.usage.note_statement(call.is_write());
        let point = self.read_point(call)?;
        let is_last = then == Then::Sync && self.status() == TransactionStatus::Idle;
        if is_last {
            self.usage.check_locals_were_used()?;
        }
        if call.is_write() {
            self.check_label_not_spent()?;
            self.settings().check_label_is_not_spent(self.status() != TransactionStatus::Idle)?;
            self.scopes.note_write();
        }
        Ok((point, Standing { is_alone: is_last && self.work.is_none(), is_last }))
    }

    async fn insert_from_past(
        &mut self,
        call: Call,
        point: Option<ReadPoint>,
        standing: Standing,
    ) -> Result<Reply> {
        self.check_writable(self.settings().as_of.is_some())?;
        let past = self.snapshot(point).await.and_then(|it| Past::new(self.shared(), it));
        let floor = past.as_ref().ok().map(|past| past.snapshot.position());
        let floor = floor.max(self.settings().floor).unwrap_or_default();
        self.add(call, floor, standing, Some(Arc::new(past))).await
    }

    /// Makes a statement part of the transaction.
    pub(super) async fn add(
        &mut self,
        call: Call,
        floor: Position,
        standing: Standing,
        past: Option<Arc<Result<Past>>>,
    ) -> Result<Reply> {
        let (work, order) = self.order(call, standing, past);
        match work.add(order, floor).await? {
            Added::Streaming(rows) => {
                Box::pin(self.release()).await?;
                Ok(Reply::Streaming(rows))
            }
            Added::Held if standing.is_last => {
                self.commit().await?;
                Ok(Reply::Done(self.released.pop().expect("a commit releases every result")))
            }
            Added::Held => Ok(Reply::Held),
        }
    }

    /// The transaction, which may begin here, and its next statement.
    pub(super) fn order(
        &mut self,
        call: Call,
        Standing { is_alone, .. }: Standing,
        past: Option<Arc<Result<Past>>>,
    ) -> (&mut Work, Order) {
        assert!(self.lookups.is_empty(), "a transaction's results would overtake held ones");
        let is_command = matches!(call.action(), Action::Command(_));
        let (scopes, job) = (is_command.then(|| Arc::new(self.scopes.clone())), self.job(call));
        let job = Job { barrier: self.barrier.clone(), ..job };
        let begin = || Work::new(&job.caller, &job.settings, self.last_write.take());
        let work = self.work.get_or_insert_with(begin);
        if let Some(Handover::Try(first)) = self.handover.take() {
            work.take_up(first);
        }
        let is_in_block = self.state.status() != TransactionStatus::Idle;
        let follows_error = self.state.status() == TransactionStatus::Failed;
        let order =
            Order { job, is_alone, is_in_block, follows_error, fingerprint: None, scopes, past };
        (work, order)
    }

    pub(super) fn check_writable(&self, is_past: bool) -> Result<()> {
        let why = match () {
            () if is_past => "cannot write AS OF a position: the past does not change",
            () if self.settings().is_read_only() => "cannot write in a read-only transaction",
            () => return Ok(()),
        };
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, why))
    }

    pub(super) fn job(&mut self, call: Call) -> Job {
        self.jobs += 1;
        let (now, settings) = (self.now(), self.settings_of(&call));
        // A part's `now` is that of the work's first call.
        let began = if call.parts.is_some() { self.present() } else { now };
        Job {
            caller: Arc::clone(&self.seat.0),
            settings_read: call
                .settings_read
                .clone()
                .unwrap_or_else(|| SettingsRead::under(&settings)),
            call,
            settings,
            now,
            began,
            started: Instant::now(),
            number: self.jobs,
            activity: <_>::default(),
            barrier: None,
        }
    }
}
