//! Lets a ring's sync begin with the log's, where all the replicas share one disk.
//!
//! Five rings that sync back to back keep that disk flushing all the time, and commits wait behind
//! them. The replicas' logs write at about the same instants, so syncs that begin then share flushes.
//! It only chooses when a sync begins: each file is still synced for itself.

use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// A sync that begins this soon after the log's still shares its flush.
const IN_TIME: Duration = Duration::from_micros(100);
/// A log that has not written for this long is not waited for.
const IDLE: Duration = Duration::from_millis(5);
/// The time between a busy log's batches on one machine.
const LONGEST_WAIT: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Ride {
    last_write: Mutex<Option<Instant>>,
    has_begun: Condvar,
}

impl Ride {
    /// Call as the log begins a write.
    pub fn offer(&self) {
        *self.last_write.lock().expect("no holder panics") = Some(Instant::now());
        self.has_begun.notify_one();
    }

    /// Blocks until the log begins a write, if one is to be expected soon.
    pub fn wait(&self) {
        let last_write = self.last_write.lock().expect("no holder panics");
        if last_write.is_some_and(|it| (IN_TIME..IDLE).contains(&it.elapsed())) {
            drop(self.has_begun.wait_timeout(last_write, LONGEST_WAIT));
        }
    }
}
