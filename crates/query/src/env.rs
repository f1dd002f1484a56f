//! One execution's surroundings, and its accounts of time and memory.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Instant;

use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Value};

use crate::exec::{StampCache, SubqueryCache};
use crate::{Host, Limits, NoExtensions};

/// What a session gives each of its statements.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The time zone, and what `now()` returns.
    pub settings: &'a daybook_value::Context,
    pub limits: Limits,
    /// Once it is set, the statement soon ends with `57014`.
    pub cancel: &'a AtomicBool,
    /// The session's own `statement_timeout`, which also gives `57014`.
    pub deadline: Option<Instant>,
    pub host: &'a dyn Host,
}

impl<'a> Context<'a> {
    /// The default limits, no host, and no way to cancel.
    pub fn new(settings: &'a daybook_value::Context) -> Self {
        static NEVER: AtomicBool = AtomicBool::new(false);
        let limits = Limits::default();
        Self { settings, limits, cancel: &NEVER, deadline: None, host: &NoExtensions }
    }
}

/// One execution of one statement. It remembers the results of uncorrelated subqueries, so make
/// a new one each time.
pub struct Env<'a> {
    pub reader: &'a dyn Reader,
    pub params: &'a [Value],
    pub context: &'a Context<'a>,
    pub(crate) mode: Mode,
    pub(crate) subqueries: SubqueryCache,
    pub(crate) stamps: StampCache,
    /// The first check, which is soon after the start. A lookup never reads the clock.
    started: OnceLock<Instant>,
    checks: AtomicUsize,
    memory_bytes: AtomicUsize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    Parallel,
    /// Parallel, and each step counts its rows.
    Analyze,
    /// On one thread, because the statement calls a volatile function.
    Serial,
    /// On a thread that others need back: give up after [`BRIEF_CHECKS`].
    Brief,
}

/// Loops call [`Env::check`] once in this many rows.
pub(crate) const ROWS_PER_CHECK: u32 = 256;

const BRIEF_CHECKS: usize = 3;

impl<'a> Env<'a> {
    #[inline]
    pub fn new(reader: &'a dyn Reader, params: &'a [Value], context: &'a Context<'a>) -> Self {
        Self {
            reader,
            params,
            context,
            mode: Mode::Parallel,
            subqueries: SubqueryCache::default(),
            stamps: StampCache::default(),
            started: OnceLock::new(),
            checks: AtomicUsize::new(0),
            memory_bytes: AtomicUsize::new(0),
        }
    }

    /// A fresh execution with the same inputs.
    pub(crate) fn in_mode(&self, mode: Mode) -> Self {
        let mut env = Self::new(self.reader, self.params, self.context);
        env.mode = mode;
        env
    }

    pub(crate) fn cores(&self) -> usize {
        match self.mode {
            Mode::Parallel | Mode::Analyze => self.context.limits.cores.max(1),
            Mode::Serial | Mode::Brief => 1,
        }
    }

    /// Fails if the statement was cancelled or has had its time.
    pub fn check(&self) -> Result<()> {
        let cancelled = |why| {
            SqlError::new(SqlState::QUERY_CANCELED, format!("canceling statement due to {why}"))
        };
        if self.context.cancel.load(Relaxed) {
            return Err(cancelled("user request"));
        }
        if self.mode == Mode::Brief && self.checks.fetch_add(1, Relaxed) >= BRIEF_CHECKS {
            return Err(cancelled("its size"));
        }
        let (now, limit) = (Instant::now(), self.context.limits.time);
        if self.context.deadline.is_some_and(|deadline| now >= deadline) {
            return Err(cancelled("statement timeout"));
        }
        if now.saturating_duration_since(*self.started.get_or_init(|| now)) > limit {
            return Err(SqlError::limit(format!("the statement ran past its limit of {limit:?}")));
        }
        Ok(())
    }

    /// Whether a brief execution ended because it was not brief.
    pub(crate) fn gave_up(&self) -> bool {
        self.checks.load(Relaxed) > BRIEF_CHECKS
    }

    pub(crate) fn reservation(&self) -> Reservation<'_> {
        Reservation { statement: &self.memory_bytes, limits: &self.context.limits, bytes: 0 }
    }
}

impl Drop for Env<'_> {
    #[inline]
    fn drop(&mut self) {
        // What is left was kept for the results of subqueries.
        let kept = *self.memory_bytes.get_mut();
        if kept > 0 {
            PROCESS_MEMORY_BYTES.fetch_sub(kept, Relaxed);
        }
    }
}

static PROCESS_MEMORY_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Memory that counts against the limits until this is dropped.
pub(crate) struct Reservation<'a> {
    statement: &'a AtomicUsize,
    limits: &'a Limits,
    bytes: usize,
}

impl Reservation<'_> {
    /// Growth below this is not reported, so that threads seldom touch the shared counters.
    const STEP_BYTES: usize = 64 << 10;

    /// Raises the reservation to `bytes` in all.
    #[inline]
    pub fn cover(&mut self, bytes: usize) -> Result<()> {
        if bytes < self.bytes + Self::STEP_BYTES { Ok(()) } else { self.grow(bytes) }
    }

    /// Lets the memory count until the execution ends.
    pub fn keep(mut self) {
        self.bytes = 0;
    }

    #[cold]
    fn grow(&mut self, bytes: usize) -> Result<()> {
        let more = bytes - std::mem::replace(&mut self.bytes, bytes);
        let statement = self.statement.fetch_add(more, Relaxed) + more;
        let process = PROCESS_MEMORY_BYTES.fetch_add(more, Relaxed) + more;
        let Limits { memory_bytes, process_memory_bytes, .. } = *self.limits;
        if statement > memory_bytes {
            let message =
                format!("the statement needs more than its {memory_bytes} bytes of memory");
            return Err(SqlError::limit(message)
                .with_hint("Sort, group or join fewer rows or columns, or raise the limit."));
        }
        if process > process_memory_bytes.max(memory_bytes) {
            let message =
                format!("running statements need more than {process_memory_bytes} bytes of memory");
            return Err(SqlError::limit(message).with_hint("Try later, or on another projection."));
        }
        Ok(())
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        if self.bytes > 0 {
            self.statement.fetch_sub(self.bytes, Relaxed);
            PROCESS_MEMORY_BYTES.fetch_sub(self.bytes, Relaxed);
        }
    }
}
