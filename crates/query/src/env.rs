//! One execution's surroundings, and how it notices that it must stop.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Value, interrupt};

use crate::exec::{GroupCache, PastCache, StampCache, StartCache, SubqueryCache};
use crate::{Bound, Edition, Host, Limits, NoExtensions, Scratch};

/// What a session gives each of its statements.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The time zone, and what `now()` returns.
    pub settings: &'a daybook_value::Context,
    pub limits: Limits,
    pub host: &'a dyn Host,
    /// Where rows go that do not fit in memory. Without it the statement is refused.
    pub scratch: Option<&'a Scratch>,
    /// What policies go by instead, if the statement's time is not the present.
    pub of_policies: Option<&'a Context<'a>>,
}

impl<'a> Context<'a> {
    /// The default limits, and no host or disk.
    pub fn new(settings: &'a daybook_value::Context) -> Self {
        Self {
            settings,
            limits: Limits::default(),
            host: &NoExtensions,
            scratch: None,
            of_policies: None,
        }
    }
}

/// One execution of one statement. It remembers the results of uncorrelated subqueries, so make
/// a new one each time.
pub struct Env<'a> {
    pub reader: &'a dyn Reader,
    pub params: &'a [Value],
    pub context: &'a Context<'a>,
    /// Where policies get their time and their lookups, if not where the statement does.
    present: Option<Present<'a>>,
    /// Whether its reader is a [`crate::policy::Noted`].
    pub(crate) is_noted: bool,
    pub(crate) mode: Mode,
    pub(crate) subqueries: SubqueryCache,
    pub(crate) groups: GroupCache,
    pub(crate) stamps: StampCache,
    pub(crate) pasts: PastCache,
    pub(crate) starts: StartCache,
    /// The work that it has spent on failed keys, in rows tried.
    pub(crate) wasted: AtomicUsize,
    pub(crate) has_hidden_rows: AtomicBool,
    checks: AtomicUsize,
}

#[derive(Clone)]
enum Present<'a> {
    Beside(&'a Env<'a>),
    /// The same reader, under [`Context::of_policies`].
    Own(Arc<Env<'a>>),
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

/// Loops call [`Env::check`] at least once in this many rows. It is a power of two.
pub(crate) const ROWS_PER_CHECK: u32 = 256;

const BRIEF_CHECKS: usize = 3;

impl<'a> Env<'a> {
    #[inline]
    pub fn new(reader: &'a dyn Reader, params: &'a [Value], context: &'a Context<'a>) -> Self {
        Self {
            reader,
            params,
            context,
            present: context.of_policies.map(|it| Present::Own(Self::new(reader, &[], it).into())),
            is_noted: false,
            mode: Mode::Parallel,
            subqueries: SubqueryCache::default(),
            groups: GroupCache::default(),
            stamps: StampCache::default(),
            pasts: PastCache::default(),
            starts: StartCache::default(),
            wasted: AtomicUsize::new(0),
            has_hidden_rows: AtomicBool::new(false),
            checks: AtomicUsize::new(0),
        }
    }

    /// Readies it for the expressions and the [`crate::Target`] of a write.
    #[inline]
    pub fn for_write(mut self, bound: &Bound) -> Self {
        if bound.has_steps_that_draw {
            self.mode = Mode::Serial;
        }
        self
    }

    /// A fresh execution with the same inputs.
    pub(crate) fn in_mode(&self, mode: Mode) -> Self {
        let mut env = Self::new(self.reader, self.params, self.context);
        (env.mode, env.present) = (mode, self.present.clone());
        env
    }

    /// A fresh execution whose policies go by `present`.
    pub fn beside<'p>(&'p self, present: &'p Env<'p>) -> Env<'p> {
        let mut env = self.in_mode(self.mode);
        env.present = Some(Present::Beside(present.of_policies()));
        env
    }

    #[inline]
    pub(crate) fn of_policies(&self) -> &Self {
        match &self.present {
            None => self,
            Some(Present::Beside(env)) => env,
            Some(Present::Own(env)) => env,
        }
    }

    pub(crate) fn noted_by<'r>(&'r self, reader: &'r dyn Reader) -> Env<'r> {
        let mut env = self.in_mode(self.mode);
        (env.reader, env.is_noted) = (reader, true);
        env
    }

    pub fn edition(&self) -> Result<Edition> {
        self.context.host.edition()
    }

    pub(crate) fn cores(&self) -> usize {
        match self.mode {
            Mode::Parallel | Mode::Analyze => self.context.limits.usable_cores(),
            Mode::Serial | Mode::Brief => 1,
        }
    }

    /// Fails if the statement was cancelled or has had its time or its memory.
    pub fn check(&self) -> Result<()> {
        self.check_after(1)
    }

    pub(crate) fn check_after(&self, rows: u32) -> Result<()> {
        daybook_memory::check()?;
        self.check_time(rows)
    }

    /// A report may wait here for others.
    pub(crate) fn check_time(&self, rows: u32) -> Result<()> {
        if self.mode == Mode::Brief && self.checks.fetch_add(1, Relaxed) >= BRIEF_CHECKS {
            let message = "canceling statement due to its size";
            return Err(SqlError::new(SqlState::QUERY_CANCELED, message));
        }
        interrupt::advance(rows.into())
    }

    /// Ends a brief execution, whose thread must not wait.
    pub(crate) fn may_wait(&self) -> Result<()> {
        if self.mode == Mode::Brief {
            self.checks.fetch_add(BRIEF_CHECKS, Relaxed);
        }
        self.check_time(0)
    }

    /// Whether a brief execution ended because it was not brief.
    pub(crate) fn gave_up(&self) -> bool {
        self.checks.load(Relaxed) > BRIEF_CHECKS
    }
}
