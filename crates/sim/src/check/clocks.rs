//! One wrong clock cannot put entries in the future, and so cannot expire history.

use daybook_format::{LogId, Time, Timestamp};

use crate::world::EPOCH;

/// How far the leader may stay from the median.
const TOLERANCE_MICROS: i64 = 100_000;

/// The furthest ahead of true time that each log replica's clock has ever been.
pub struct Clocks(Vec<i64>);

impl Clocks {
    pub fn new(logs: u8) -> Self {
        Self(vec![0; usize::from(logs)])
    }

    /// `wall` is what the replica's clock shows, and `latest` the latest time in any entry.
    pub fn observe(&mut self, id: LogId, now: Time, wall: Timestamp, latest: Timestamp) {
        let true_time = EPOCH.0 + now.0 as i64;
        self.0[id.index()] = self.0[id.index()].max(wall.0 - true_time);
        // The leader carries old readings forward on its own clock, which drifts.
        let ahead = latest.0 - true_time - TOLERANCE_MICROS - now.0 as i64 / 100;
        let witnesses = self.0.iter().filter(|&&furthest| furthest >= ahead).count();
        assert!(
            witnesses >= self.0.len().min(2),
            "one clock put an entry {ahead} µs in the future"
        );
    }
}
