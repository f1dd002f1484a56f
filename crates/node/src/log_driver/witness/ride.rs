//! Lets a ring's sync begin with the log's, where all the replicas share one disk.
//!
//! Five rings that sync back to back keep that disk flushing all the time, and commits wait behind
//! them. The replicas' logs write at about the same instants, so syncs that begin then share flushes.
//! It only chooses when a sync begins: each file is still synced for itself.

use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// A sync that begins this soon after the log's still shares its flush.
const IN_TIME: Duration = Duration::from_micros(100);
/// A log that has not written for this long, or seldom writes more often, is not waited for.
const IDLE: Duration = Duration::from_millis(5);
/// The time between a busy log's batches on one machine.
const LONGEST_WAIT: Duration = Duration::from_millis(2);
/// How many writes show the log's pace. One is no sign of another: readers' own batches come alone.
const RECENT: usize = 8;

#[derive(Default)]
pub(super) struct Ride {
    writes: Mutex<Writes>,
    has_begun: Condvar,
}

impl Ride {
    /// Call as the log begins a write.
    pub fn offer(&self) {
        self.writes.lock().expect("no holder panics").note(Instant::now());
        self.has_begun.notify_one();
    }

    /// Blocks until the log begins a write, if one is to be expected soon.
    pub fn wait(&self) {
        let writes = self.writes.lock().expect("no holder panics");
        if writes.is_next_worth_waiting_for(Instant::now()) {
            drop(self.has_begun.wait_timeout(writes, LONGEST_WAIT));
        }
    }
}

/// When the log's last writes began, newest first.
#[derive(Default)]
struct Writes([Option<Instant>; RECENT]);

impl Writes {
    fn note(&mut self, now: Instant) {
        self.0.rotate_right(1);
        self.0[0] = Some(now);
    }

    fn is_next_worth_waiting_for(&self, now: Instant) -> bool {
        let [Some(newest), .., Some(oldest)] = self.0 else { return false };
        (IN_TIME..IDLE).contains(&(now - newest)) && now - oldest < IDLE * RECENT as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a sync would wait, `since` µs after writes with these gaps in ms.
    fn waits(gaps: &[u64], since: u64) -> bool {
        let (mut writes, mut now) = (Writes::default(), Instant::now());
        for &gap in gaps {
            now += Duration::from_millis(gap);
            writes.note(now);
        }
        writes.is_next_worth_waiting_for(now + Duration::from_micros(since))
    }

    #[test]
    fn a_busy_log_is_waited_for_unless_it_has_just_begun_or_has_stopped() {
        assert_eq!([50, 500, 6000].map(|since| waits(&[2; 20], since)), [false, true, false]);
    }

    #[test]
    fn one_pause_does_not_make_a_busy_log_idle() {
        assert!(waits(&[2, 2, 2, 2, 2, 2, 2, 2, 15], 500));
    }

    #[test]
    fn a_log_that_writes_now_and_then_is_not_waited_for() {
        assert!(!waits(&[100; 20], 500));
        assert!(!waits(&[100, 1].repeat(10), 500));
    }
}
