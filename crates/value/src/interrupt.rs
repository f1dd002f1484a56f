//! What stops a running statement: a cancel, its own timeout, or the server's limit. A report
//! also waits here for its turn.
//!
//! A thread works for one [`Interrupt`] at a time, as it does for one account of memory. So any
//! loop can ask [`check`] or [`spend`], however deep it is, without being handed anything.

use std::cell::{Cell, RefCell};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use daybook_queue::Ticket;
use daybook_runtime::Instant;

use crate::{Result, SqlError, SqlState};

/// [`spend`] reads the clock once in this many steps. A step is about one byte's worth of work.
const STEPS_PER_CHECK: usize = 1 << 16;
const STEPS_PER_ROW: usize = 256;
const NEVER: u64 = u64::MAX;

thread_local! {
    static CURRENT: RefCell<Option<Arc<Interrupt>>> = const { RefCell::new(None) };
    static STEPS_LEFT: Cell<usize> = const { Cell::new(0) };
}

#[derive(Debug)]
pub struct Interrupt {
    /// The statement that it is for, among those of its session.
    pub statement: Option<u64>,
    /// For each read of the store. It is what the thread that made this had left.
    pub(crate) wait_limit: Duration,
    is_canceled: Arc<AtomicBool>,
    made: Instant,
    /// In microseconds from `made`.
    timeout_at: AtomicU64,
    /// The same, without the time that it has waited for other reports.
    limit_at: AtomicU64,
    limit_micros: AtomicU64,
    /// The same two for the current stretch of work, which [`Interrupt::start_clock`] leaves alone.
    stretch_at: AtomicU64,
    stretch_micros: AtomicU64,
    is_detached: AtomicBool,
    /// Once it has stopped any work, it stops all, whatever becomes of the flag and the clock.
    fired: OnceLock<SqlError>,
    /// Without one, it never waits for reports.
    ticket: OnceLock<Arc<Ticket>>,
}

impl Interrupt {
    /// Only the flag stops the work, until [`Interrupt::start_clock`].
    pub fn new(statement: Option<u64>, is_canceled: Arc<AtomicBool>) -> Arc<Self> {
        Arc::new(Self {
            statement,
            wait_limit: crate::patience::wait_left(),
            is_canceled,
            made: Instant::now(),
            timeout_at: NEVER.into(),
            limit_at: NEVER.into(),
            limit_micros: NEVER.into(),
            stretch_at: NEVER.into(),
            stretch_micros: NEVER.into(),
            is_detached: false.into(),
            fired: OnceLock::new(),
            ticket: OnceLock::new(),
        })
    }

    pub fn set_ticket(&self, ticket: Arc<Ticket>) {
        self.ticket.get_or_init(|| ticket);
    }

    fn time_held_up(&self) -> Duration {
        self.ticket.get().map_or(Duration::ZERO, |ticket| ticket.time_held_up())
    }

    fn running_time(&self) -> Duration {
        self.made.elapsed().saturating_sub(self.time_held_up())
    }

    /// Counts both from now. A `timeout` of zero is none, as in `statement_timeout`.
    pub fn start_clock(&self, timeout: Duration, limit: Duration) {
        let now = micros(self.made.elapsed());
        let timeout = if timeout.is_zero() { NEVER } else { micros(timeout) };
        self.timeout_at.store(now.saturating_add(timeout), Relaxed);
        self.limit_at.store(micros(self.running_time().saturating_add(limit)), Relaxed);
        self.limit_micros.store(micros(limit), Relaxed);
    }

    /// Limits the work from now until [`Interrupt::end_stretch`], whatever becomes of the clock.
    pub fn begin_stretch(&self, limit: Duration) {
        self.stretch_micros.store(micros(limit), Relaxed);
        self.stretch_at.store(micros(self.running_time().saturating_add(limit)), Relaxed);
    }

    pub fn end_stretch(&self) {
        self.stretch_at.store(NEVER, Relaxed);
    }

    /// From now on, the work may run beside its session's later statements.
    pub fn detach(&self) {
        self.is_detached.store(true, Relaxed);
    }

    pub fn cancel(&self) {
        self.is_canceled.store(true, Relaxed);
        self.ticket.get().inspect(|ticket| ticket.wake());
    }

    /// Until its clock stops the work, unless that is started again.
    pub fn time_left(&self) -> Duration {
        let limit_at = self.limit_at.load(Relaxed).min(self.stretch_at.load(Relaxed));
        let at = limit_at.saturating_add(micros(self.time_held_up()));
        let at = at.min(self.timeout_at.load(Relaxed));
        Duration::from_micros(at).saturating_sub(self.made.elapsed())
    }

    /// It never blocks.
    pub fn check(&self) -> Result<()> {
        self.check_at(Instant::now())
    }

    fn advance(&self, rows: u64) -> Result<()> {
        let now = Instant::now();
        self.check_at(now)?;
        self.ticket.get().map_or(Ok(()), |ticket| ticket.advance(rows, now, || self.check()))
    }

    fn check_at(&self, now: Instant) -> Result<()> {
        if let Some(error) = self.fired.get() {
            return Err(error.clone());
        }
        let now = micros(now - self.made);
        let has_run_to = |at: &AtomicU64| {
            let over = now.checked_sub(at.load(Relaxed));
            over.is_some_and(|over| over >= micros(self.time_held_up()))
        };
        let error = match () {
            () if self.is_canceled.load(Relaxed) => canceled(),
            () if now >= self.timeout_at.load(Relaxed) => timed_out(),
            () if has_run_to(&self.limit_at) => ran_past(&self.limit_micros),
            () if has_run_to(&self.stretch_at) => ran_past(&self.stretch_micros),
            () => return Ok(()),
        };
        Err(self.fired.get_or_init(|| error).clone())
    }

    /// Runs `work` with this thread's checks going to this interrupt.
    pub fn watch<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Arc<Interrupt>>);

        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0.take());
            }
        }

        let _restore = Restore(CURRENT.replace(Some(Arc::clone(self))));
        work()
    }

    /// [`Interrupt::watch`], for work that may pass over an error. No result of that counts.
    pub fn run<T>(self: &Arc<Self>, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let result = self.watch(work);
        match (self.fired.get(), &result) {
            (Some(fired), Err(error)) if error.code == fired.code => result,
            (Some(fired), _) => Err(fired.clone()),
            (None, _) => result,
        }
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros().try_into().unwrap_or(NEVER)
}

fn ran_past(limit_micros: &AtomicU64) -> SqlError {
    let limit = Duration::from_micros(limit_micros.load(Relaxed));
    SqlError::passing_limit(format!("the statement ran past its limit of {limit:?}"))
}

pub fn canceled() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "canceling statement due to user request")
}

pub fn timed_out() -> SqlError {
    SqlError::new(SqlState::QUERY_CANCELED, "canceling statement due to statement timeout")
}

pub fn current() -> Option<Arc<Interrupt>> {
    CURRENT.with_borrow(Clone::clone)
}

/// Whether this thread's work may have outlasted its statement.
pub fn is_detached() -> bool {
    CURRENT.with_borrow(|current| current.as_ref().is_some_and(|it| it.is_detached.load(Relaxed)))
}

/// `work`, for other threads to do under this one's interrupt.
pub fn inherited<T>(work: impl Fn() -> T + Sync) -> impl Fn() -> T + Sync {
    let interrupt = current();
    move || interrupt.as_ref().map_or_else(&work, |interrupt| interrupt.watch(&work))
}

/// That of this thread's query.
pub fn ticket() -> Option<Arc<Ticket>> {
    CURRENT.with_borrow(|current| current.as_ref()?.ticket.get().cloned())
}

/// Fails if this thread's statement must stop. It reads the clock. A report may wait in it, so hold
/// no lock that other statements need.
pub fn check() -> Result<()> {
    advance(0)
}

/// [`check`], after work on about this many rows.
pub fn advance(rows: u64) -> Result<()> {
    CURRENT.with_borrow(|current| current.as_ref().map_or(Ok(()), |it| it.advance(rows)))
}

/// [`check`], for loops whose turns are too short for that. It counts `steps` of work.
#[inline]
pub fn spend(steps: usize) -> Result<()> {
    #[cold]
    fn check_and_renew() -> Result<()> {
        STEPS_LEFT.set(0);
        advance((STEPS_PER_CHECK / STEPS_PER_ROW) as u64).map(|()| STEPS_LEFT.set(STEPS_PER_CHECK))
    }

    match STEPS_LEFT.get().checked_sub(steps) {
        Some(left) => {
            STEPS_LEFT.set(left);
            Ok(())
        }
        None => check_and_renew(),
    }
}
