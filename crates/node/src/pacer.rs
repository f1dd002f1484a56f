//! Spacing out batches, in proportion to the load.
//!
//! Each batch costs dozens of packets and wake-ups across the cluster, however small it is. So
//! after a batch of several items, the next waits a little. After a batch of one it does not
//! wait at all: a quiet cluster, or a lone client, never meets a timer.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

pub(crate) struct Pacer {
    /// The gap after a batch of two. It grows as the square root of the size, so that a steady
    /// load settles at one gap instead of running away.
    step: Duration,
    longest: Duration,
    due: Instant,
}

impl Pacer {
    /// For a projection's proposals.
    pub fn for_proposals() -> Self {
        Self::new(Duration::from_micros(500), Duration::from_millis(1))
    }

    fn new(step: Duration, longest: Duration) -> Self {
        Self { step, longest, due: Instant::now() }
    }

    pub fn is_due(&self) -> bool {
        Instant::now() >= self.due
    }

    pub async fn due(&self) {
        if !self.is_due() {
            sleep_until(self.due).await;
        }
    }

    pub fn sent(&mut self, items: usize) {
        if let Some(others) = items.checked_sub(1) {
            self.due = Instant::now() + self.step.mul_f64((others as f64).sqrt()).min(self.longest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_batch_of_several_delays_the_next() {
        let mut pacer = Pacer::new(Duration::from_secs(3600), Duration::from_secs(7200));
        for items in [0, 1] {
            pacer.sent(items);
            assert!(pacer.is_due());
        }
        pacer.sent(usize::MAX >> 20);
        assert!(!pacer.is_due());
        assert!(pacer.due <= Instant::now() + pacer.longest);
    }
}
