//! What a server and its connections share: whether clients are being sent away, and how long
//! their requests wait.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use daybook_runtime::Instant;

/// The upper edges of the histogram of waits. One more bucket takes the rest.
pub const WAIT_BUCKETS_MS: [u64; 11] = [1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 5000];
const NOT_WAITING: u64 = u64::MAX;

/// From reading a request to having its answer ready, for every request since the start.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    pub counts: [u64; WAIT_BUCKETS_MS.len() + 1],
    pub total: Duration,
}

impl Waits {
    /// How many were in buckets that lie wholly above `millis`.
    pub fn longer_than(&self, millis: u64) -> u64 {
        self.counts.iter().skip(WAIT_BUCKETS_MS.partition_point(|&edge| edge < millis) + 1).sum()
    }
}

pub(crate) struct Attendance {
    pub is_draining: AtomicBool,
    pub is_shedding: AtomicBool,
    started: Instant,
    counts: [AtomicU64; WAIT_BUCKETS_MS.len() + 1],
    total_micros: AtomicU64,
}

impl Attendance {
    pub fn new() -> Self {
        let (is_draining, is_shedding, counts, total_micros) = Default::default();
        Self { is_draining, is_shedding, started: Instant::now(), counts, total_micros }
    }

    /// Why new and idle clients must go elsewhere, if they must.
    pub fn dismissal(&self) -> Option<&'static str> {
        if self.is_draining.load(SeqCst) {
            return Some("this projection is shutting down; connect to another");
        }
        let slow = "this projection cannot answer in time, and others can; connect to another";
        self.is_shedding.load(SeqCst).then_some(slow)
    }

    pub fn waits(&self) -> Waits {
        let total = Duration::from_micros(self.total_micros.load(Relaxed));
        Waits { counts: self.counts.each_ref().map(|count| count.load(Relaxed)), total }
    }

    fn micros(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}

/// One connection's part. Only that connection starts and stops it.
pub(crate) struct Attendee {
    pub all: Arc<Attendance>,
    since_micros: AtomicU64,
    /// The token that it logged in with has expired.
    pub has_expired: AtomicBool,
}

impl Attendee {
    pub fn new(all: Arc<Attendance>) -> Self {
        Self { all, since_micros: AtomicU64::new(NOT_WAITING), has_expired: false.into() }
    }

    /// Why this client must go once it is idle, if it must.
    pub fn dismissal(&self) -> Option<&'static str> {
        let expired = "this session's token has expired; connect again with a new one";
        self.has_expired.load(SeqCst).then_some(expired).or_else(|| self.all.dismissal())
    }

    /// Does nothing if a wait has begun already.
    pub fn begin_wait(&self) {
        if self.since_micros.load(Relaxed) == NOT_WAITING {
            self.since_micros.store(self.all.micros(), Relaxed);
        }
    }

    pub fn end_wait(&self) {
        let Some(waited) = self.waited() else { return };
        self.since_micros.store(NOT_WAITING, Relaxed);
        let bucket = WAIT_BUCKETS_MS.partition_point(|&edge| Duration::from_millis(edge) < waited);
        self.all.counts[bucket].fetch_add(1, Relaxed);
        self.all.total_micros.fetch_add(waited.as_micros() as u64, Relaxed);
    }

    /// How long its present request has waited.
    pub fn waited(&self) -> Option<Duration> {
        let since = Some(self.since_micros.load(Relaxed)).filter(|&since| since != NOT_WAITING)?;
        Some(Duration::from_micros(self.all.micros().saturating_sub(since)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_of_many_messages_is_one_wait() {
        let attendee = Attendee::new(Arc::new(Attendance::new()));
        attendee.end_wait();
        attendee.begin_wait();
        attendee.begin_wait();
        assert!(attendee.waited().is_some());
        attendee.end_wait();
        assert_eq!((attendee.waited(), attendee.all.waits().counts.iter().sum()), (None, 1u64));
    }

    #[test]
    fn waits_longer_than_an_edge_leave_out_its_own_bucket() {
        let waits = Waits { counts: [1; 12], ..Waits::default() };
        assert_eq!(waits.longer_than(250), 4);
    }
}
