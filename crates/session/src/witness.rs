//! The one place that every login, read, commit and refusal passes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use daybook_format::Position;
use daybook_query::RelationUse;
use daybook_value::{SqlError, Value};

use crate::caller::Caller;

pub(crate) enum Event<'a> {
    Login,
    FailedLogin,
    /// A query is about to run. In a transaction that runs again, it passes again.
    Read {
        sql: &'a str,
        arguments: &'a [Value],
        relations: &'a [RelationUse],
        at: Position,
    },
    Commit {
        at: Position,
    },
    RunAgain,
    /// The client is about to be given this error.
    Refusal(&'a SqlError),
}

/// Figures for metrics. Counts run from when the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub connections: u64,
    /// Statements now running on threads of their own.
    pub long_statements: u64,
    pub logins: u64,
    pub failed_logins: u64,
    pub reads: u64,
    pub commits: u64,
    /// Times that a transaction's statements were run again.
    pub reruns: u64,
    pub errors: u64,
}

#[derive(Default)]
pub(crate) struct Witness {
    logins: AtomicU64,
    failed_logins: AtomicU64,
    reads: AtomicU64,
    commits: AtomicU64,
    reruns: AtomicU64,
    errors: AtomicU64,
}

impl Witness {
    pub fn stats(&self, connections: usize, long_statements: usize) -> Stats {
        Stats {
            connections: connections as u64,
            long_statements: long_statements as u64,
            logins: self.logins.load(Relaxed),
            failed_logins: self.failed_logins.load(Relaxed),
            reads: self.reads.load(Relaxed),
            commits: self.commits.load(Relaxed),
            reruns: self.reruns.load(Relaxed),
            errors: self.errors.load(Relaxed),
        }
    }
}

impl Caller {
    /// Statements and messages can hold a patient's data, so the process's log gets neither.
    pub fn witness(&self, event: Event<'_>) {
        let (counts, role, peer) = (&self.engine.0.witness, &self.name, self.peer);
        let count = match event {
            Event::Login => {
                tracing::debug!(role, ?peer, "login");
                &counts.logins
            }
            Event::FailedLogin => {
                tracing::warn!(role, ?peer, "failed login");
                &counts.failed_logins
            }
            Event::Read { sql, arguments, relations, at } => {
                let (sql_bytes, arguments) = (sql.len(), arguments.len());
                tracing::trace!(role, %at, ?relations, sql_bytes, arguments, "read");
                &counts.reads
            }
            Event::Commit { at } => {
                tracing::trace!(role, %at, "commit");
                &counts.commits
            }
            Event::RunAgain => &counts.reruns,
            Event::Refusal(error) => {
                tracing::debug!(role, code = %error.code, "refusal");
                &counts.errors
            }
        };
        count.fetch_add(1, Relaxed);
    }
}
