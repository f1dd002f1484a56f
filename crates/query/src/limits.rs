//! What a statement may use. Passing any of these gives SQLSTATE `54000`.

use std::num::NonZero;
use std::sync::LazyLock;
use std::time::Duration;

use daybook_value::{Result, SqlError, Value};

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

/// Computed operands that wait, at every depth of one expression, for later ones.
pub const MAX_WAITING_BYTES: usize = 256 << 20;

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
        if self.0 > MAX_ROW_BYTES { Err(Self::exceeded()) } else { Ok(()) }
    }

    #[cold]
    fn exceeded() -> SqlError {
        SqlError::limit(format!(
            "one row's values, or one call's arguments, may have at most {MAX_ROW_BYTES} bytes"
        ))
    }
}

/// The limits that an operator or a session may change. None of them changes an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// For one statement's sorts, hash tables and groups.
    pub memory_bytes: usize,
    /// The same, for all of this process's statements together.
    pub process_memory_bytes: usize,
    /// The most threads that one stage of a statement uses.
    pub cores: usize,
    /// A running statement keeps the files that it reads from being deleted, so it must end.
    pub time: Duration,
}

pub(crate) static MACHINE_CORES: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get));

impl Default for Limits {
    fn default() -> Self {
        Self {
            memory_bytes: 1 << 30,
            process_memory_bytes: 2 << 30,
            cores: *MACHINE_CORES,
            time: Duration::from_secs(15 * 60),
        }
    }
}
