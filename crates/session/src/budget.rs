//! What one run of a statement may spend: its time, its waits, its memory, and the thread that it
//! is on.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use daybook_format::probe::planted;
use daybook_memory::Account;
use daybook_query::Limits;
use daybook_system::LogWaits;
use daybook_value::interrupt::{self, Interrupt};
use daybook_value::{Result, SqlError};

use crate::caller::Caller;
use crate::job::{Job, Pace};
use crate::settings::Settings;

pub struct Budget<'a> {
    job: &'a Job,
    pace: Pace,
    pub limits: Limits,
    pub log_waits: LogWaits<'a>,
    /// Kept apart from the error, which an expression may swallow.
    has_declined: AtomicBool,
    /// How many random values the run has drawn, in its query of the past too.
    pub draws: AtomicU64,
}

impl<'a> Budget<'a> {
    /// For a run that starts now.
    pub fn new(job: &'a Job, pace: Pace) -> Self {
        Self {
            job,
            pace,
            limits: job.shared().options.limits,
            log_waits: LogWaits::new(&job.caller.waits),
            has_declined: AtomicBool::new(false),
            draws: AtomicU64::new(0),
        }
    }

    /// Runs `work` so that a cancel or the statement's time stops it. A brief run ends sooner.
    pub fn watch<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let Job { caller, number, settings, .. } = self.job;
        if self.pace == Pace::Brief {
            return work();
        }
        // A streamed query has a clock of its own, and an inner query shares its statement's.
        let running = interrupt::current().filter(|it| it.statement == Some(*number));
        let start = || caller.interrupt(Some(*number), settings.statement_timeout);
        running.unwrap_or_else(start).run(work)
    }

    /// Call before anything that may wait. A shared thread may be the very one that is waited for.
    pub fn may_block(&self) -> Result<()> {
        if self.pace == Pace::Patient || planted("sql-wait-on-the-shared-thread") {
            return Ok(());
        }
        self.has_declined.store(true, Relaxed);
        Err(SqlError::internal("the statement would wait on a thread that serves other sessions"))
    }

    /// Runs work that has no effects. `None` if it must be done again, on a thread of its own.
    pub fn attempt<T>(&self, work: impl FnOnce() -> Result<T>) -> Option<Result<T>> {
        let account = self.account();
        let result = account.charge(work);
        (!account.is_past_turnover() && !self.has_declined.load(Relaxed)).then_some(result)
    }

    fn account(&self) -> Account {
        match self.pace {
            Pace::Brief => self.limits.brief_account(),
            Pace::Patient => self.limits.account(),
        }
    }
}

/// The settings of a session's current statement, in microseconds, for work that has no [`Job`].
#[derive(Default)]
pub struct Timeouts {
    statement: AtomicU64,
    lock: AtomicU64,
}

impl Caller {
    /// Starts on another statement.
    pub fn renew_budget(&self, settings: &Settings) {
        self.waits.renew(settings.wait_limit);
        self.set_timeouts(settings);
    }

    pub fn set_timeouts(&self, settings: &Settings) {
        self.timeouts.statement.store(settings.statement_timeout.as_micros() as u64, Relaxed);
        self.timeouts.lock.store(settings.lock_timeout.as_micros() as u64, Relaxed);
    }

    /// Zero is none.
    pub fn statement_timeout(&self) -> Duration {
        Duration::from_micros(self.timeouts.statement.load(Relaxed))
    }

    /// For work that starts now.
    pub fn interrupt(&self, statement: Option<u64>, timeout: Duration) -> Arc<Interrupt> {
        let interrupt = Interrupt::new(statement, Arc::clone(&self.is_canceled));
        interrupt.start_clock(timeout, self.engine.0.options.limits.time);
        interrupt
    }

    /// For an index's build. Its transactions are short, so the server sets it no limit.
    pub fn interrupt_after_commit(&self) -> Arc<Interrupt> {
        let interrupt = Interrupt::new(None, Arc::clone(&self.is_canceled));
        interrupt.start_clock(self.statement_timeout(), Duration::MAX);
        interrupt
    }
}

impl daybook_projection::Client for Caller {
    fn wait_left(&self) -> Duration {
        self.waits.left()
    }

    fn note_wait(&self, waited: Duration) {
        self.waits.take(waited);
    }

    fn note_commit(&self) {
        self.owe_outcome();
    }

    fn is_owed_outcome(&self) -> bool {
        self.is_owed_outcome.load(Relaxed)
    }

    fn is_canceled(&self) -> bool {
        self.is_canceled.load(Relaxed)
    }

    fn canceled(&self) -> std::pin::Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {
            // Its connection then watches for the client's going.
            let _long_work = Arc::clone(&self.long_work);
            _ = self.unless_canceled(std::future::pending::<Result<()>>()).await;
        })
    }

    fn run_timeout(&self) -> Option<Duration> {
        Some(self.statement_timeout()).filter(|it| !it.is_zero())
    }

    fn lock_timeout(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.timeouts.lock.load(Relaxed))).filter(|it| !it.is_zero())
    }
}
