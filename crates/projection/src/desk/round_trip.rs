//! How long the log takes to answer, which sets how long leases last and when to ask again.

use std::collections::VecDeque;
use std::time::Duration;

/// The median of this many is taken, so that one election or stall changes nothing.
const SAMPLES: usize = 9;
/// A holder needs its grant's journey here, its last entry's commit and feed, and its proposal's
/// journey back. That is at most two commit points' time, wherever the leader is.
const COMMIT_POINTS_PER_LEASE: u32 = 3;
/// Below this, a busy machine's pauses matter more than the network.
const LEAST_PATIENCE: Duration = Duration::from_millis(100);
const MOST_PATIENCE: Duration = Duration::from_secs(2);

/// The time from asking for a commit point to hearing it: to the leader, to a quorum, and back.
#[derive(Default)]
pub(super) struct RoundTrip {
    latest: VecDeque<Duration>,
    least: Option<Duration>,
}

impl RoundTrip {
    pub fn record(&mut self, sample: Duration) {
        if self.latest.len() == SAMPLES {
            self.latest.pop_front();
        }
        self.latest.push_back(sample);
        self.least = Some(self.least.map_or(sample, |least| least.min(sample)));
    }

    /// The least ever, once there are enough that one was not held up.
    pub fn distance(&self) -> Option<Duration> {
        self.least.filter(|_| self.latest.len() == SAMPLES)
    }

    /// How long to allow for an entry that the leader has appended to be applied here, and for
    /// an answer to that to reach the leader.
    pub fn patience(&self) -> Duration {
        self.usual().saturating_mul(COMMIT_POINTS_PER_LEASE).clamp(LEAST_PATIENCE, MOST_PATIENCE)
    }

    pub fn usual(&self) -> Duration {
        let mut sorted = [Duration::ZERO; SAMPLES];
        sorted.iter_mut().zip(&self.latest).for_each(|(place, sample)| *place = *sample);
        sorted[..self.latest.len()].sort_unstable();
        sorted[self.latest.len() / 2]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn patience_after(millis: &[u64]) -> u128 {
        let mut round_trip = RoundTrip::default();
        millis.iter().for_each(|&millis| round_trip.record(Duration::from_millis(millis)));
        round_trip.patience().as_millis()
    }

    #[test]
    fn patience_follows_the_usual_round_trip_within_bounds() {
        assert_eq!(patience_after(&[]), 100);
        assert_eq!(patience_after(&[2, 900, 3, 2]), 100);
        assert_eq!(patience_after(&[2, 2, 2, 2, 2, 2, 100, 104, 98, 101, 99]), 294);
        assert_eq!(patience_after(&[60_000]), 2000);
    }
}
