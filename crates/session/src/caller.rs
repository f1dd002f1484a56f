//! Who a session is, and how another connection interrupts it.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use daybook_catalog::RoleId;
use daybook_format::Timestamp;
use daybook_lock::Mutex;
use daybook_projection::{ReadAt, ReadError};
use daybook_runtime::{Instant, Random, first, random, sleep_until, timeout};
use daybook_store::{Snapshot, View};
use daybook_value::interrupt::Interrupt;
use daybook_value::patience;
use daybook_value::{Result, SqlError};
use daybook_write::{Cause, WaitBudget};
use rand::Rng;
use tokio::sync::Notify;

use crate::activity::Activity;
use crate::budget::Timeouts;
use crate::holdings::SessionHoldings;
use crate::lockout::Admission;
use crate::permit::Finders;
use crate::pins::Pins;
use crate::request::UsualDigest;
use crate::twin::Twinning;
use crate::witness::{KnownAllowance, Unsent};
use crate::{Engine, errors};

const CANCEL_GRACE: Duration = Duration::from_millis(250);

/// What a cancel does to a wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cancel {
    Ends,
    /// It may be meant for a later statement, and should not take an earlier one's result with it.
    EndsLate,
    /// No statement is under way, so only the end of the session counts.
    OnlyOfSession,
    Ignored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CancelKey {
    /// What `pg_backend_pid()` gives.
    pub session: u32,
    pub secret: u32,
}

pub(crate) struct Caller {
    pub engine: Engine,
    pub role: RoleId,
    pub name: String,
    /// Set once its password has been proved.
    pub admission: OnceLock<Admission>,
    /// As of its last query of a table that shows other tables' rows.
    pub finders: Finders,
    /// `None` within the process.
    pub peer: Option<SocketAddr>,
    /// The peer's host as text, or empty.
    pub address: String,
    pub key: CancelKey,
    /// What the current statement may still wait.
    pub waits: WaitBudget,
    /// Its request has an outcome, which `40003` would have to stand for. So a projection that sheds
    /// its clients lets this one wait. Cleared once that has been told.
    pub is_owed_outcome: AtomicBool,
    pub timeouts: Timeouts,
    pub holdings: SessionHoldings,
    pub pins: Pins,
    /// Whether it holds or is taking one. The engine has the list.
    pub has_advisory_locks: AtomicBool,
    /// Set by a cancel request, and cleared by an error or once the session has been idle.
    pub is_canceled: Arc<AtomicBool>,
    pub canceled: Notify,
    pub is_terminated: AtomicBool,
    /// The task of its connection.
    pub task: Mutex<Option<Waker>>,
    pub activity: Mutex<Activity>,
    /// For its statements' random values.
    pub seed: [u8; 32],
    pub usual_digest: UsualDigest,
    pub unsent: Unsent,
    pub allowance: KnownAllowance,
    /// Each thread that is working for the caller holds a clone.
    pub long_work: Arc<()>,
    pub twinning: Twinning,
}

/// Lets whoever holds a session's connection stop its work when the client has gone.
#[derive(Clone)]
pub struct Interrupter(pub(crate) Arc<Caller>);

impl Interrupter {
    /// Whether a statement is running on a thread of its own.
    pub fn has_long_work(&self) -> bool {
        Arc::strong_count(&self.0.long_work) > 1
    }

    /// Whether another session has asked for the end of this one.
    pub fn is_terminated(&self) -> bool {
        self.0.is_terminated.load(SeqCst)
    }

    /// Names the task to wake when that happens.
    pub fn set_task(&self, task: Waker) {
        *self.0.task.lock() = Some(task);
    }

    /// Runs a turn of the connection, so that its reads of the store heed the session's limits.
    #[inline]
    pub fn serve<T>(&self, turn: impl FnOnce() -> T) -> T {
        patience::serving(self.0.clone(), turn)
    }

    /// As a cancel request.
    pub fn cancel(&self) {
        self.0.cancel();
    }
}

impl Caller {
    pub fn new(
        engine: &Engine,
        (role, name): (RoleId, &str),
        peer: Option<SocketAddr>,
        (key, seed): (CancelKey, [u8; 32]),
    ) -> Self {
        Self {
            engine: engine.clone(),
            role,
            name: name.to_owned(),
            admission: OnceLock::new(),
            finders: Finders::default(),
            peer,
            address: peer.map(|peer| peer.ip().to_string()).unwrap_or_default(),
            key,
            waits: WaitBudget::default(),
            is_owed_outcome: AtomicBool::new(false),
            timeouts: Timeouts::default(),
            holdings: SessionHoldings::default(),
            pins: Pins::default(),
            has_advisory_locks: AtomicBool::new(false),
            is_canceled: Arc::default(),
            canceled: Notify::new(),
            is_terminated: AtomicBool::new(false),
            task: Mutex::default(),
            activity: Mutex::new(Activity::new()),
            seed,
            usual_digest: UsualDigest::default(),
            unsent: Unsent::default(),
            allowance: KnownAllowance::default(),
            long_work: Arc::default(),
            twinning: Twinning::default(),
        }
    }

    pub fn cancel(&self) {
        self.is_canceled.store(true, SeqCst);
        self.canceled.notify_waiters();
    }

    pub fn terminate(&self) {
        self.is_terminated.store(true, SeqCst);
        self.cancel();
        self.task.lock().iter().for_each(Waker::wake_by_ref);
    }

    pub fn check_canceled(&self) -> Result<()> {
        if self.is_canceled.load(Relaxed) { Err(errors::canceled()) } else { Ok(()) }
    }

    pub fn forget_cancel(&self) {
        if self.is_canceled.load(Relaxed) {
            self.is_canceled.store(false, SeqCst);
            self.is_canceled.fetch_or(self.is_terminated.load(SeqCst), SeqCst);
        }
    }

    /// [`WaitBudget::wait`], under the current statement's limit.
    pub fn wait<T, F: Future<Output = Result<T>>>(
        &self,
        (cause, cancel): (Cause, Cancel),
        wait: impl FnOnce(Duration) -> F,
    ) -> impl Future<Output = Result<T>> {
        self.waits.wait(cause, self.until_canceled(cancel), wait)
    }

    /// [`Caller::wait`], for something that cannot fail.
    pub async fn wait_for<T>(
        &self,
        how: (Cause, Cancel),
        it: impl Future<Output = T>,
    ) -> Result<T> {
        self.wait(how, |_| async { Ok(it.await) }).await
    }

    /// [`Caller::wait`], for the projection's answer.
    pub fn ask<T, F: Future<Output = Result<T, ReadError>>>(
        &self,
        cancel: Cancel,
        mut ask: impl FnMut(Duration) -> F,
    ) -> impl Future<Output = Result<T>> {
        self.wait((Cause::SelfTimed, cancel), move |mut left| async move {
            let whole = self.is_owed_outcome.load(Relaxed).then(|| (Instant::now(), left));
            loop {
                let error = match ask(left).await {
                    Ok(answer) => return Ok(answer),
                    Err(error) => error,
                };
                left = whole
                    .map_or(Duration::ZERO, |(began, all)| all.saturating_sub(began.elapsed()));
                if left.is_zero() || !matches!(error, ReadError::WaitLimit { .. }) {
                    return Err(self.waits.refusal(error));
                }
            }
        })
    }

    pub fn owe_outcome(&self) {
        self.is_owed_outcome.store(true, Relaxed);
    }

    pub async fn snapshot(&self, at: ReadAt) -> Result<Snapshot> {
        self.ask(Cancel::Ends, |left| self.engine.0.projection.read(at, left)).await
    }

    /// Waits for an entry that is later than `time`, which has passed.
    pub async fn view_after(&self, time: Timestamp) -> Result<View> {
        self.ask(Cancel::Ends, |left| self.engine.0.projection.view_after(time, left)).await
    }

    /// [`Caller::unless_canceled`], for a wait that also counts toward its statement's time.
    pub async fn in_time<T>(&self, clock: &Interrupt, wait: impl Future<Output = T>) -> Result<T> {
        self.unless_canceled(until_stopped(clock, wait)).await
    }

    /// For waits that can be given up without leaving anything half done.
    pub async fn unless_canceled<T>(&self, wait: impl Future<Output = Result<T>>) -> Result<T> {
        first(wait, self.until_canceled(Cancel::Ends)).await
    }

    async fn until_canceled<T>(&self, cancel: Cancel) -> Result<T> {
        let (flag, grace_ends) = match cancel {
            Cancel::Ends => (&*self.is_canceled, None),
            Cancel::EndsLate => (&*self.is_canceled, Some(Instant::now() + CANCEL_GRACE)),
            Cancel::OnlyOfSession => (&self.is_terminated, None),
            Cancel::Ignored => return std::future::pending().await,
        };
        loop {
            let notified = self.canceled.notified();
            if flag.load(SeqCst) {
                break;
            }
            notified.await;
            if cancel != Cancel::OnlyOfSession {
                break;
            }
        }
        // Every lookup waits for its record, so only one that is canceled pays for a timer.
        if let Some(grace_ends) = grace_ends {
            sleep_until(grace_ends).await;
        }
        Err(errors::canceled())
    }
}

impl patience::Client for Caller {
    fn wait_left(&self) -> Duration {
        self.waits.left()
    }

    fn note_vain_wait(&self, waited: Duration) {
        self.waits.take(waited);
    }

    /// A connection's turns have no clock, and nearly all of their time is in waits.
    fn interrupt(&self) -> Arc<Interrupt> {
        let (timeout, waited) =
            (self.statement_timeout(), self.waits.limit().saturating_sub(self.waits.left()));
        let least = timeout.min(Duration::from_micros(1));
        Caller::interrupt(self, None, timeout.saturating_sub(waited).max(least))
    }
}

/// Ends a wait when the clock runs out, which may be started again meanwhile.
pub async fn until_stopped<T>(clock: &Interrupt, wait: impl Future<Output = T>) -> Result<T> {
    let mut wait = std::pin::pin!(wait);
    loop {
        match timeout(clock.time_left(), &mut wait).await {
            Ok(output) => return Ok(output),
            Err(_) => clock.check()?,
        }
    }
}

/// A place among a projection's sessions. Dropping it stops whatever still runs for the caller.
pub(crate) struct Seat(pub Arc<Caller>);

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.cancel();
        if !self.0.is_twin() {
            self.0.abandon_advisory_locks();
            self.0.engine.0.callers.0.lock().remove(&self.0.key.session);
        }
    }
}

#[derive(Default)]
pub(crate) struct Callers(Mutex<HashMap<u32, Arc<Caller>>>);

impl Callers {
    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    pub fn get(&self, session: u32) -> Option<Arc<Caller>> {
        self.0.lock().get(&session).cloned()
    }

    /// Runs `admit` if fewer than `limit` have been admitted as the role, and says whether it did.
    /// The two are one step, so that logins which race cannot pass the limit together.
    pub fn admit_below(&self, role: RoleId, limit: usize, admit: impl FnOnce()) -> bool {
        let all = self.0.lock();
        let admitted = all.values().filter(|it| it.role == role && it.is_admitted()).count();
        (admitted < limit).then(admit).is_some()
    }

    /// In order of number.
    pub fn all(&self) -> Vec<Arc<Caller>> {
        let mut all: Vec<_> = self.0.lock().values().cloned().collect();
        all.sort_by_key(|caller| caller.key.session);
        all
    }

    pub fn cancel(&self, key: CancelKey) {
        if let Some(caller) = self.0.lock().get(&key.session).filter(|caller| caller.key == key) {
            caller.cancel();
        }
    }
}

impl Engine {
    pub(crate) fn seat(&self, role: RoleId, name: &str, peer: Option<SocketAddr>) -> Result<Seat> {
        let (mut callers, limit) = (self.0.callers.0.lock(), self.0.options.max_connections);
        if callers.len() >= limit {
            return Err(SqlError::limit(format!("a projection takes at most {limit} connections"))
                .with_hint("Close some, or use another projection."));
        }
        loop {
            let session = Random.random_range(1..=i32::MAX as u32);
            if let Entry::Vacant(free) = callers.entry(session) {
                let key = CancelKey { session, secret: random() };
                let caller = Caller::new(self, (role, name), peer, (key, random()));
                return Ok(Seat(Arc::clone(free.insert(Arc::new(caller)))));
            }
        }
    }
}
