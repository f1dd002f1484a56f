//! The queries that may grow without being reports yet. Nothing grants their memory, so they are few.

use std::sync::atomic::Ordering::Relaxed;

use crate::Ticket;
use crate::ticket::REPORT_BYTES;

const LEAST_TRIALS: u64 = 8;

impl Ticket {
    /// Whether the query is one of those, or can become one. Together they may fill half of the memory.
    pub(crate) fn has_trial(&self) -> bool {
        let most = (self.queue.capacity.memory_bytes / 2 / REPORT_BYTES).max(LEAST_TRIALS);
        if !self.is_on_trial.swap(true, Relaxed)
            && self.queue.trials.fetch_add(1, Relaxed) >= most as i64
        {
            self.end_trial();
            return false;
        }
        true
    }

    pub(crate) fn end_trial(&self) {
        if self.is_on_trial.swap(false, Relaxed) {
            self.queue.trials.fetch_sub(1, Relaxed);
        }
    }
}
