//! What a statement may use. Passing any of these gives SQLSTATE `54000`.

use std::num::NonZero;
use std::sync::LazyLock;
use std::time::Duration;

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
