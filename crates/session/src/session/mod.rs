//! One client's state, and the calls that change it.
//!
//! The calls follow PostgreSQL's protocol. Statements between two [`Session::sync`]s are one
//! transaction unless BEGIN and COMMIT say otherwise. After *any* error, from a session or from
//! the code around it, call [`Session::abort`] before anything else.

mod abort;
mod barrier;
mod bind;
mod browse;
mod calls;
mod commands;
mod copy_in;
mod cursors;
mod dump;
mod early;
mod footprint;
mod named;
mod odbc;
mod pooled;
mod prepare;
mod read;
mod requests;
mod savepoints;
mod set_show;
mod simple;
mod straight;
mod waiting;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_format::Position;
use daybook_projection::{CommitError, LastWrite};
use daybook_query::ReadPoint;
use daybook_read_log::wall_clock;
use daybook_runtime::Instant;
use daybook_store::Reader;
use daybook_value::{Context, Result, SqlError, SqlState, Timestamp};
use daybook_write::commit_error;
use foldhash::HashMap;

pub use self::browse::Moment;
pub use self::calls::Calls;
use self::cursors::Cursor;
pub(crate) use self::pooled::Descriptions;
pub use self::prepare::Freshness;
use self::straight::Handover;
pub use self::straight::{Checkpoint, Proposed, Shape};
use crate::barrier::Barrier;
use crate::caller::{Caller, Seat};
use crate::engine::Shared;
use crate::fate::{Fate, Replaces, Untold};
use crate::job::Job;
use crate::past_insert::Past;
use crate::position::{Positions, Reported};
use crate::request::SettingsRead;
use crate::settings::{POSITION, Pooling, STAMP, Scopes, Settings, Usage};
use crate::statement::Action;
use crate::syntax::Command;
use crate::transaction::{Added, Order, Work};
use crate::witness::Refused;
use crate::{Call, CancelKey, Interrupter, Outcome, OwnChange, Permit, Reply, RowStream, TrueAt};

/// What the client has asked for after a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Then {
    /// The end of its request. An implicit transaction can commit at once.
    Sync,
    /// More statements, or nothing yet.
    More,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    /// Outside BEGIN and COMMIT.
    Idle,
    Open,
    /// Only the end of the transaction, or a return to a savepoint, is accepted.
    Failed,
}

pub struct Session {
    seat: Seat,
    status: TransactionStatus,
    /// `None` until a transaction reads or writes.
    work: Option<Work>,
    /// The transaction's. `None` if there are no witnesses.
    barrier: Option<Arc<Barrier>>,
    /// What `now()` gives in the transaction, from BEGIN or once something has asked.
    began: Option<Timestamp>,
    /// The status that it had when its commit or rollback began. Only an error leaves this set.
    ending: Option<TransactionStatus>,
    /// Why the transaction cannot go on, even from a savepoint. Invariant: if set, `status` is
    /// `Failed` and there is no `work`.
    doom: Option<SqlError>,
    /// An error has kept a command about a savepoint from taking effect. Drivers send those unasked
    /// and hide their errors, so every later statement gets the `doom` too.
    has_lost_savepoint: bool,
    usage: Usage,
    untold: Untold,
    /// What the next error is about, unless that is a statement whose result is held.
    at_fault: Option<Refused>,
    /// For the rows that the next error may quote, if those are a cursor's or a lone query's.
    error_permit: Option<Permit>,
    own_change: Option<Box<OwnChange>>,
    released: Vec<Outcome>,
    /// The last statement's result has not been released.
    is_last_held: bool,
    scopes: Scopes,
    /// What RESET returns to.
    baseline: Arc<Settings>,
    /// The settings that the client was last told of.
    reported: Option<Arc<Settings>>,
    guest: pooled::Guest,
    positions: Positions,
    /// The last write, until the next transaction takes it.
    last_write: Option<LastWrite>,
    statements: named::Named,
    cursors: HashMap<String, Cursor>,
    /// Cursors and portals are numbered in the order of opening.
    next_portal: u64,
    jobs: u64,
    /// The portals from this number on have ended, and their holder has not been told.
    closed_from: Option<u64>,
    /// The transaction has run a statement, so it can no longer stop being read-only.
    has_queried: bool,
    /// The request is a script of several statements, which is a block of its own.
    is_in_script: bool,
    /// The request is a pooler's, which announces a client.
    is_changing_hands: bool,
    pooling: Pooling,
    next_review: Instant,
    /// See [`Session::note_early_commit`].
    has_committed_early: bool,
    /// That commit had a request id or a reason.
    has_spent_label_early: bool,
    opening: odbc::Opening,
    /// By `SET`, since the last block ended.
    has_set_row_security: bool,
    /// What became of the request's proposal on the straight path, until the general one takes it up.
    handover: Option<Handover>,
}

/// Where a statement stands in its transaction.
#[derive(Clone, Copy)]
struct Standing {
    /// It is the whole of it.
    is_alone: bool,
    /// The commit follows it at once.
    is_last: bool,
}

impl Standing {
    const INSIDE: Self = Self { is_alone: false, is_last: false };
}

impl Session {
    pub(crate) fn new(seat: Seat, settings: Settings) -> Self {
        seat.0.renew_budget(&settings);
        let scopes = Scopes::new(Arc::new(settings));
        Self {
            barrier: seat.0.engine.0.options.witnesses.is_some().then(Arc::default),
            seat,
            status: TransactionStatus::Idle,
            work: None,
            began: None,
            ending: None,
            doom: None,
            has_lost_savepoint: false,
            usage: Usage::default(),
            untold: Untold::default(),
            at_fault: None,
            error_permit: None,
            own_change: None,
            released: Vec::new(),
            is_last_held: false,
            baseline: scopes.baseline(),
            scopes,
            reported: None,
            positions: Positions::default(),
            last_write: None,
            statements: Default::default(),
            cursors: HashMap::default(),
            next_portal: 0,
            jobs: 0,
            closed_from: None,
            has_queried: false,
            is_in_script: false,
            is_changing_hands: false,
            pooling: Pooling::default(),
            guest: Default::default(),
            next_review: Instant::now(),
            has_committed_early: false,
            has_spent_label_early: false,
            has_set_row_security: false,
            opening: Default::default(),
            handover: None,
        }
    }

    pub fn status(&self) -> TransactionStatus {
        self.status
    }

    /// Where the last write landed, or the position that the last answer is true at.
    pub fn position(&self) -> Option<Position> {
        self.positions.last()
    }

    pub fn interrupter(&self) -> Interrupter {
        Interrupter(Arc::clone(self.caller()))
    }

    pub fn engine(&self) -> &crate::Engine {
        &self.caller().engine
    }

    pub fn cancel_key(&self) -> CancelKey {
        self.caller().key
    }

    /// What the text of an argument is read with.
    pub fn context(&mut self) -> Context {
        let now = self.now();
        self.settings().context(now)
    }

    /// How long the client may now stay silent. `None` while the session holds nothing. One in a
    /// `COPY` is not idle, so only the server's limit applies.
    pub fn idle_limit(&self, is_copying: bool) -> Option<Duration> {
        let (asked, most) =
            (self.settings().idle_timeout, self.shared().options.max_idle_in_transaction);
        let is_holding = self.status != TransactionStatus::Idle || self.work.is_some();
        is_holding.then(|| if asked.is_zero() || is_copying { most } else { asked.min(most) })
    }

    /// How long the client may take none of its output, or stall in a long message.
    pub fn stall_limit(&self) -> Duration {
        self.shared().options.limits.time
    }

    /// Call when the client is told that it may send its next request.
    pub fn rest(&mut self) {
        (self.is_changing_hands, self.guest.is_asyncpgs_copy) = (false, false);
        if self.status == TransactionStatus::Idle {
            self.guest.end_turn();
        }
        self.handover = None;
        self.release_unused_memory();
        self.note_told(Replaces::Request);
        self.caller().activity.lock().rest(self.status, &self.scopes.current);
    }

    /// Call when the client has been given this much. [`Session::execute`], [`Session::rest`] and
    /// [`Session::wait_for_records`] each do so for their part.
    pub fn note_told(&self, part: Replaces) {
        self.untold.tell(part);
        let is_owed = &self.caller().is_owed_outcome;
        if part == Replaces::Statement && self.work.is_none() && is_owed.load(Relaxed) {
            is_owed.store(self.fate_of(Replaces::Output) != Fate::Unwritten, Relaxed);
        }
    }

    /// The error that a client may be given: `40003` if it replaces the answer to a write that may
    /// have committed, or a request's outcome. [`Session::abort`] does this for a statement's error.
    pub fn qualify(&self, error: SqlError, replaces: Replaces) -> SqlError {
        let open = self.work.as_ref().map(Work::fate_of_request).filter(|it| *it == Fate::Ended);
        self.untold.of(replaces).max(open.unwrap_or_default()).qualify(error)
    }

    /// Gives `report` each parameter that has changed since the last call.
    pub fn report_parameters(&mut self, mut report: impl FnMut(&str, &str)) {
        let current = &self.scopes.current;
        if !self.reported.as_ref().is_some_and(|reported| Arc::ptr_eq(reported, current)) {
            for (name, value) in current.reported(self.reported.as_deref()) {
                match name {
                    "search_path" => {
                        self.path_to_report(value).iter().for_each(|it| report(name, it))
                    }
                    _ => report(name, value),
                }
            }
            self.reported = Some(Arc::clone(current));
        }
        // A connection changes hands only between transactions.
        if self.status == TransactionStatus::Idle
            && let Some(stamp) = self.guest.take_report(self.settings().stamp(&self.baseline))
        {
            report(STAMP, &stamp);
        }
        match self.positions.take_unreported() {
            Some(Reported::At(at)) => report(POSITION, itoa::Buffer::new().format(at.get())),
            Some(nowhere) => report(POSITION, &nowhere.to_string()),
            None => {}
        }
    }

    /// Call when output has been dropped, since reports may have gone with it.
    pub fn forget_reports(&mut self) {
        (self.reported, self.guest.reported) = (None, None);
        self.positions.report_again();
    }

    /// Call when a held result has been sent with this position.
    pub fn note_reported(&mut self, position: Reported) {
        self.positions.note_reported(position);
    }

    /// Call before any of these rows leave.
    pub fn note_rows(&mut self, rows: &RowStream) {
        self.note_position(rows.at);
    }

    pub async fn execute(&mut self, call: Call, then: Then) -> Result<Reply> {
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

    fn begin_call(&mut self, call: &Call) -> Result<()> {
        self.note_told(Replaces::Statement);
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
    fn renew_wait_limit(&mut self) {
        self.is_last_held = false;
        self.caller().renew_budget(self.settings());
    }

    /// Checks that rows which were set aside may still be read.
    pub fn resume(&self) -> Result<()> {
        if self.status != TransactionStatus::Failed {
            return Ok(());
        }
        if let Some(doom) = self.doom.as_ref().filter(|_| self.has_lost_savepoint) {
            return Err(doom.clone());
        }
        let message =
            "current transaction is aborted, commands ignored until end of transaction block";
        Err(SqlError::new(SqlState::IN_FAILED_SQL_TRANSACTION, message))
    }

    /// Runs a statement that reads or writes.
    async fn run(&mut self, call: Call, then: Then) -> Result<Reply> {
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
        if !call.is_write() && !call.locks_rows() && (is_alone || is_past) {
            return match is_alone || self.settings().request_id.is_empty() {
                true => Box::pin(self.read(call, point)).await,
                false => Box::pin(self.read_in_request(call, point)).await,
            };
        }
        let floor = match self.work.is_none() && self.barrier.is_some() && !call.is_write() {
            true => floor.max(Box::pin(self.floor_for_records(&call)).await?),
            false => floor,
        };
        self.add(call, floor.unwrap_or_default(), standing, None).await
    }

    /// Call before a query or a write.
    fn check_may_run(&self) -> Result<()> {
        if let Some(Handover::Doubt) = self.handover {
            return Err(commit_error(CommitError::Unknown));
        }
        self.resume()?;
        self.caller().check_canceled()?;
        self.settings().check_person_is_known()
    }

    /// Gives a query or a write its place under the transaction's labels, and any point that it reads.
    fn place_statement(
        &mut self,
        call: &Call,
        then: Then,
    ) -> Result<(Option<ReadPoint>, Standing)> {
        self.usage.note_statement(call.is_write());
        let point = self.read_point(call)?;
        let is_last = then == Then::Sync && self.status == TransactionStatus::Idle;
        if is_last {
            self.usage.check_locals_were_used()?;
        }
        if call.is_write() {
            self.check_label_not_spent()?;
            self.settings().check_label_is_not_spent(self.status != TransactionStatus::Idle)?;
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
    async fn add(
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
    fn order(
        &mut self,
        call: Call,
        Standing { is_alone, .. }: Standing,
        past: Option<Arc<Result<Past>>>,
    ) -> (&mut Work, Order) {
        let is_command = matches!(call.action(), Action::Command(_));
        let (scopes, job) = (is_command.then(|| Arc::new(self.scopes.clone())), self.job(call));
        let job = Job { barrier: self.barrier.clone(), ..job };
        let begin = || Work::new(&job.caller, &job.settings, self.last_write.take());
        let work = self.work.get_or_insert_with(begin);
        if let Some(Handover::Try(first)) = self.handover.take() {
            work.take_up(first);
        }
        let is_in_block = self.status != TransactionStatus::Idle;
        let follows_error = self.status == TransactionStatus::Failed;
        let order =
            Order { job, is_alone, is_in_block, follows_error, fingerprint: None, scopes, past };
        (work, order)
    }

    fn check_writable(&self, is_past: bool) -> Result<()> {
        let why = match () {
            () if is_past => "cannot write AS OF a position: the past does not change",
            () if self.settings().is_read_only() => "cannot write in a read-only transaction",
            () => return Ok(()),
        };
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, why))
    }

    /// Ends a request: commits the implicit transaction, if there is one.
    pub async fn sync(&mut self) -> Result<()> {
        (self.at_fault, self.error_permit) = (None, None);
        match (self.status, &self.work) {
            (TransactionStatus::Idle, Some(_)) => Box::pin(self.commit()).await?,
            (TransactionStatus::Idle, None) => {
                self.usage.check_locals_were_used()?;
                self.end_committed();
            }
            _ => {}
        }
        (self.is_in_script, self.has_committed_early) = (false, false);
        if self.work.is_none() || !self.is_last_held {
            self.renew_wait_limit();
        }
        Ok(())
    }

    /// Makes the results that are held final, because the client is waiting for them.
    pub async fn release(&mut self) -> Result<()> {
        let earlier = self.released.len();
        if let Some(work) = &mut self.work {
            work.release(&mut self.released).await?;
        }
        self.take_position();
        // That wait was the held statements', even if another has ended since.
        if self.is_last_held || self.released.len() > earlier {
            self.renew_wait_limit();
        }
        Ok(())
    }

    /// Releases between statements, where only a held one can take an error.
    pub async fn release_for_output(&mut self) -> Result<()> {
        let released = self.release().await;
        released.inspect_err(|_| self.work.iter_mut().for_each(Work::note_failed_output))
    }

    /// Releases, and returns the result of the call that has just been held.
    pub async fn release_last(&mut self) -> Result<Outcome> {
        self.release_to(None).await
    }

    /// The same, with the number of any cursor that gives it in parts and ends with the transaction.
    pub async fn release_to(&mut self, cursor: Option<u64>) -> Result<Outcome> {
        self.release().await?;
        self.work.iter_mut().zip(cursor).for_each(|(work, cursor)| work.give_in_parts(cursor));
        Ok(self.released.pop().expect("the last call was held"))
    }

    /// The held results that have become final. After [`Session::abort`], any that are missing
    /// never will be: the error belongs to the first of them.
    pub fn take_released(&mut self) -> impl ExactSizeIterator<Item = Outcome> {
        self.released.drain(..)
    }

    /// What the last commit has taken away, if anything. Call it once its results have been taken.
    pub fn take_own_change(&mut self) -> Option<Box<OwnChange>> {
        self.own_change.take()
    }

    async fn commit(&mut self) -> Result<()> {
        self.usage.check_locals_were_used()?;
        // A commit that fails still ends the block.
        let status = std::mem::replace(&mut self.status, TransactionStatus::Idle);
        if let Some(work) = &mut self.work {
            self.ending = Some(status);
            let committed = work.commit_with(&self.scopes.current, &mut self.released).await;
            self.untold.note(work.fate());
            self.own_change = work.own_change();
            committed?;
            self.last_write = work.as_last_write();
        }
        self.end_committed();
        Ok(())
    }

    fn end_committed(&mut self) {
        self.keep_held_cursors();
        self.end(Scopes::commit);
    }

    fn end(&mut self, end_scopes: fn(&mut Scopes)) {
        self.take_position();
        end_scopes(&mut self.scopes);
        self.work = None;
        self.renew_barrier();
        self.opening = Default::default();
        self.scopes.spend_label(&std::mem::take(&mut self.usage));
        (self.status, self.began) = (TransactionStatus::Idle, None);
        (self.ending, self.doom) = (None, None);
        (self.has_lost_savepoint, self.has_queried) = (false, false);
        self.close_portals_from(0);
    }

    /// Call when a request comes to a session that was idle. Any later cancel is meant for it.
    pub fn forget_cancel(&self) {
        self.caller().forget_cancel();
    }

    fn take_position(&mut self) {
        if let Some((at, statement)) = self.work.as_mut().and_then(Work::take_position) {
            self.positions.note(at, statement.unwrap_or(self.jobs));
        }
    }

    /// For a result that comes after all that are held.
    fn note_position(&mut self, at: Option<TrueAt>) {
        self.jobs += 1;
        at.into_iter().for_each(|at| self.positions.note(at, self.jobs));
    }

    fn job(&mut self, call: Call) -> Job {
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

    fn now(&mut self) -> Timestamp {
        let began = self.began.unwrap_or_else(|| self.present());
        *self.began.insert(began)
    }

    fn present(&self) -> Timestamp {
        self.shared().projection.present(wall_clock()).into()
    }

    pub(crate) fn caller(&self) -> &Arc<Caller> {
        &self.seat.0
    }

    /// The role whose privileges and policies apply.
    fn role(&self) -> daybook_catalog::RoleId {
        self.caller().role_under(self.settings())
    }

    fn shared(&self) -> &Shared {
        &self.seat.0.engine.0
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.scopes.current
    }
}
