//! One wrong clock cannot put entries in the future, and so cannot expire history. Nor can late
//! messages put them in the past.

use std::time::Duration;

use daybook_format::{LogId, Time, Timestamp};

use crate::world::EPOCH;

/// How far the leader may stay from the median.
const TOLERANCE_MICROS: i64 = 100_000;
/// The leader carries a silent peer's clock forward for five seconds on its own, which drifts.
const CARRIED_MICROS: i64 = 5_000_000;

fn drift(now: Time) -> i64 {
    (now.0 as i64).min(CARRIED_MICROS) / 100
}

pub struct Clocks {
    /// The furthest ahead of true time that each log replica's clock has ever been.
    ahead: Vec<i64>,
    /// The same behind.
    behind: Vec<i64>,
    /// The most that a slow link has ever added to what it sends.
    delays: Vec<i64>,
}

impl Clocks {
    pub fn new(logs: u8) -> Self {
        let zeros = vec![0; usize::from(logs)];
        Self { ahead: zeros.clone(), behind: zeros.clone(), delays: zeros }
    }

    pub fn note_delay(&mut self, id: LogId, delay: Duration) {
        self.delays[id.index()] = self.delays[id.index()].max(delay.as_micros() as i64);
    }

    /// The promise allows a round trip between replicas, if that is longer.
    fn tolerance(&self) -> i64 {
        let longest =
            |(first, second): (i64, i64), &it: &i64| (first.max(it), second.max(first.min(it)));
        let (first, second) = self.delays.iter().fold((0, 0), longest);
        TOLERANCE_MICROS.max(first + second)
    }

    /// `wall` is what the replica's clock shows, and `latest` the latest time in any entry.
    pub fn observe(&mut self, id: LogId, now: Time, wall: Timestamp, latest: Timestamp) {
        let true_time = EPOCH.0 + now.0 as i64;
        self.ahead[id.index()] = self.ahead[id.index()].max(wall.0 - true_time);
        self.behind[id.index()] = self.behind[id.index()].max(true_time - wall.0);
        let ahead = latest.0 - true_time - self.tolerance() - drift(now);
        let witnesses = self.ahead.iter().filter(|&&furthest| furthest >= ahead).count();
        assert!(
            witnesses >= self.ahead.len().min(2),
            "one clock put an entry {ahead} µs in the future"
        );
    }

    /// Whether two clocks have ever shown errors that are further apart than the tolerance. Until
    /// then, a leader's word that they disagree excuses nothing.
    pub fn have_differed(&self) -> bool {
        let furthest = |errors: &[i64]| errors.iter().copied().max().unwrap_or_default();
        furthest(&self.ahead) + furthest(&self.behind) > TOLERANCE_MICROS
    }

    /// Call it when a leader dates an entry. `latest` is as above.
    pub fn expect_recent(&self, now: Time, latest: Timestamp) {
        let early = EPOCH.0 + now.0 as i64 - drift(now) - latest.0;
        let witnesses = |early| self.behind.iter().filter(|&&furthest| furthest >= early).count();
        assert!(witnesses(early) >= 1, "an entry is dated before any clock, {early} µs early");
        assert!(
            witnesses(early - self.tolerance()) >= self.behind.len().min(2),
            "one clock put an entry {early} µs in the past"
        );
    }
}
