//! What one run of a statement may spend: its time, its memory, and the thread that it is on.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use daybook_memory::Account;
use daybook_query::Limits;
use daybook_value::{Result, SqlError};

use crate::errors;
use crate::job::{Job, Pace};

pub struct Budget<'a> {
    pace: Pace,
    pub limits: Limits,
    pub cancel: &'a AtomicBool,
    /// The session's own `statement_timeout`.
    pub deadline: Option<Instant>,
    /// Kept apart from the error, which an expression may swallow.
    has_declined: AtomicBool,
    /// How many random values the run has drawn, in its query of the past too.
    pub draws: AtomicU64,
}

impl<'a> Budget<'a> {
    /// For a run that starts now.
    pub fn new(job: &'a Job, pace: Pace) -> Self {
        let timeout = job.settings.statement_timeout;
        Self {
            pace,
            limits: job.shared().options.limits,
            cancel: &job.caller.is_canceled,
            deadline: (!timeout.is_zero()).then(|| Instant::now() + timeout),
            has_declined: AtomicBool::new(false),
            draws: AtomicU64::new(0),
        }
    }

    /// For loops that may give no row for a long time.
    pub fn check(&self) -> Result<()> {
        if self.cancel.load(Relaxed) {
            return Err(errors::canceled());
        }
        if self.deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            return Err(errors::timed_out());
        }
        Ok(())
    }

    /// Call before anything that may wait. A shared thread may be the very one that is waited for.
    pub fn may_block(&self) -> Result<()> {
        if self.pace == Pace::Patient {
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
