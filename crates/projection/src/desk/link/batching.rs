//! When queued proposals leave for the leader.
//!
//! A message costs both machines the same packets and wake-ups however few proposals it has, so
//! under load they should gather. No timer is set for them: they wait only while others are out,
//! and every answer and every new proposal asks the question again.

use std::time::Duration;

use daybook_format::Time;

/// With fewer than this many proposals out, the next one leaves at once.
const FEW: usize = 8;
/// Otherwise a batch leaves once it is this share of the proposals that are out. At any steady rate
/// and round trip, about this many are then on their way, evenly spaced. A count of batches would
/// not space them: their answers come together, and the next ones would leave together.
const BATCHES_OUT: usize = 2;
/// It also leaves if the last one left this long ago, so that a distant leader adds no wait here.
const LONGEST_GAP: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct Batching {
    last_sent: Time,
    is_hurried: bool,
}

impl Batching {
    pub fn is_due(&self, now: Time, queued: usize, out: usize) -> bool {
        (queued > 0 && (out < FEW || self.is_hurried))
            || queued * BATCHES_OUT > out
            || now.since(self.last_sent) >= LONGEST_GAP
    }

    /// What is queued must leave at once.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn sent(&mut self, now: Time) {
        (self.last_sent, self.is_hurried) = (now, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of the batches, when a proposal comes every `gap` µs and each is out for `round`.
    fn batches(gap: u64, round: u64) -> Vec<usize> {
        let (mut batching, mut queued) = (Batching::default(), 0);
        let mut sent: Vec<(u64, usize)> = Vec::new();
        for now in (1..=2000).map(|count| count * gap) {
            queued += 1;
            let out = sent.iter().filter(|(at, _)| now < at + round).map(|(_, size)| size).sum();
            if batching.is_due(Time(now), queued, out) {
                batching.sent(Time(now));
                sent.push((now, std::mem::take(&mut queued)));
            }
        }
        sent.into_iter().map(|(_, size)| size).collect()
    }

    #[test]
    fn a_few_clients_never_wait() {
        assert!(batches(600, 4000).iter().all(|&size| size == 1));
    }

    #[test]
    fn a_crowd_goes_in_even_batches() {
        let sizes = batches(40, 4000);
        assert!(sizes[sizes.len() / 2..].iter().all(|size| (33..=51).contains(size)), "{sizes:?}");
    }

    #[test]
    fn a_hurried_batch_leaves_at_once_and_the_next_does_not() {
        let mut batching = Batching::default();
        batching.hurry();
        assert!(batching.is_due(Time(0), 1, 100));
        batching.sent(Time(0));
        assert!(!batching.is_due(Time(0), 1, 100));
    }

    #[test]
    fn a_distant_leader_does_not_stretch_the_gaps() {
        assert_eq!(batches(40, 60_000).iter().max(), Some(&50));
    }
}
