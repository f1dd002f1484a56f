//! What a projection's sessions have done, for its metrics.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use daybook_query::Scratch;
use daybook_read_log::ReadLog;

use crate::Detour;

/// Figures for metrics. Counts run from when the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub connections: u64,
    /// Statements now running on threads of their own.
    pub long_statements: u64,
    pub reports: daybook_queue::Stats,
    pub logins: u64,
    pub failed_logins: u64,
    pub reads: u64,
    pub commits: u64,
    /// Times that a transaction's statements were run again.
    pub reruns: u64,
    pub errors: u64,
    pub straight_requests: u64,
    /// The other requests, in the order of [`Detour::ALL`].
    pub general_requests: [u64; Detour::ALL.len()],
    /// Records of reads that have not committed yet.
    pub read_log_bytes: u64,
    /// What running statements have on disk, and all that any have written there.
    pub spill_bytes: u64,
    pub spilled_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Counts {
    pub logins: AtomicU64,
    pub failed_logins: AtomicU64,
    pub reads: AtomicU64,
    pub commits: AtomicU64,
    pub reruns: AtomicU64,
    pub errors: AtomicU64,
    pub straight_requests: AtomicU64,
    pub general_requests: [AtomicU64; Detour::ALL.len()],
}

impl Counts {
    pub fn stats(
        &self,
        connections: usize,
        long_statements: usize,
        reports: daybook_queue::Stats,
        read_log: &ReadLog,
        scratch: Option<&Scratch>,
    ) -> Stats {
        Stats {
            connections: connections as u64,
            long_statements: long_statements as u64,
            reports,
            logins: self.logins.load(Relaxed),
            failed_logins: self.failed_logins.load(Relaxed),
            reads: self.reads.load(Relaxed),
            commits: self.commits.load(Relaxed),
            reruns: self.reruns.load(Relaxed),
            errors: self.errors.load(Relaxed),
            straight_requests: self.straight_requests.load(Relaxed),
            general_requests: self.general_requests.each_ref().map(|it| it.load(Relaxed)),
            read_log_bytes: read_log.waiting_bytes() as u64,
            spill_bytes: scratch.map_or(0, Scratch::used_bytes),
            spilled_bytes: scratch.map_or(0, Scratch::written_bytes),
        }
    }
}
