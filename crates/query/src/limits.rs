//! What a statement may use. Passing any of these gives SQLSTATE `54000`.

use std::num::NonZero;
use std::sync::LazyLock;
use std::time::Duration;

use daybook_memory::{Account, Allowance};
use daybook_value::{Result, SqlError, SqlState, Value};

pub const MAX_STATEMENT_BYTES: usize = 16 << 20;

/// Words, signs and spaces in one statement.
pub const MAX_TOKENS: usize = 1_000_000;

/// Brackets within brackets, and views within views.
pub const MAX_NESTING: usize = 100;

/// Operators in one chain, such as `a + b + c`.
pub const MAX_CHAIN: usize = 1_000;

/// Joins, subqueries and other stages that one row passes through, once views are expanded.
pub const MAX_STAGES: usize = 300;

/// Columns of all the tables and subqueries of one statement.
pub const MAX_SLOTS: usize = 20_000;

/// Columns of one result, as in PostgreSQL.
pub const MAX_OUTPUT_COLUMNS: usize = 1_664;

/// Terms in one statement's expressions, once views and shorthands are expanded.
pub const MAX_TERMS: usize = 1_000_000;

/// The values of one row that is being computed, or the arguments of one call.
pub const MAX_ROW_BYTES: usize = 128 << 20;

/// Allocating and filling this much takes a millisecond or two.
const BRIEF_TURNOVER_BYTES: usize = 2 << 20;

/// Holds one list of values to [`MAX_ROW_BYTES`] as they are computed, one by one.
#[derive(Default)]
pub struct RowBytes(usize);

impl RowBytes {
    #[inline]
    pub fn add(&mut self, value: Value) -> Result<Value> {
        self.count(&value).map(|()| value)
    }

    #[inline]
    pub fn count(&mut self, value: &Value) -> Result<()> {
        self.0 += value.heap_bytes();
        if self.0 > MAX_ROW_BYTES { Err(Self::exceeded()) } else { Ok(daybook_memory::check()?) }
    }

    #[inline]
    pub(crate) fn total(&self) -> usize {
        self.0
    }

    #[cold]
    pub(crate) fn exceeded() -> SqlError {
        SqlError::limit(format!(
            "one row's values, or one call's arguments, may have at most {MAX_ROW_BYTES} bytes"
        ))
    }
}

/// Runs work that may take an error for an answer, as when it asks whether a view still binds. If it
/// was ever refused memory, that is its result, whatever it made of the refusal.
pub fn unless_refused<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    match daybook_memory::with_refusal(work) {
        (Err(error), _) if error.code == SqlState::PROGRAM_LIMIT_EXCEEDED => Err(error),
        (_, Some(refusal)) => Err(refusal.into()),
        (result, None) => result,
    }
}

/// The limits that an operator or a session may change. None of them changes an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// For all that one statement holds at once, while it is parsed, bound or run.
    pub memory_bytes: usize,
    /// The same, for all of this process's statements together.
    pub process_memory_bytes: usize,
    /// The most threads that one stage of a statement uses.
    pub cores: usize,
    /// Makes each thread spill once it holds this much, however much memory is free. That only
    /// costs time, so it is for tests, whose small tables then spill. See `journal/spilling.md`.
    pub spill_above_bytes: Option<usize>,
    /// A running statement keeps the files that it reads from being deleted, so it must end.
    pub time: Duration,
    /// For the stored records of all definitions, roles and grants.
    pub catalog_bytes: usize,
}

impl Limits {
    /// Each thread has rows on their way to the next step, so little memory allows few threads.
    pub(crate) fn usable_cores(&self) -> usize {
        const BYTES_PER_THREAD: usize = 16 << 20;
        self.cores.min(self.memory_bytes / BYTES_PER_THREAD).max(1)
    }

    /// An account for one statement. The caller runs the statement under it.
    #[inline]
    pub fn account(&self) -> Account {
        self.account_with(usize::MAX)
    }

    /// The same for a thread that others need back. Work that passes its turnover is to be done
    /// again elsewhere.
    #[inline]
    pub fn brief_account(&self) -> Account {
        self.account_with(BRIEF_TURNOVER_BYTES)
    }

    #[inline]
    fn account_with(&self, turnover_bytes: usize) -> Account {
        let (bytes, process_bytes) = (self.memory_bytes, self.process_memory_bytes);
        Account::new(Allowance { bytes, process_bytes: process_bytes.max(bytes), turnover_bytes })
    }
}

pub(crate) static MACHINE_CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get));

impl Default for Limits {
    fn default() -> Self {
        Self {
            memory_bytes: 1536 << 20,
            process_memory_bytes: 2 << 30,
            cores: *MACHINE_CORES,
            spill_above_bytes: None,
            time: Duration::from_secs(15 * 60),
            catalog_bytes: 512 << 20,
        }
    }
}
