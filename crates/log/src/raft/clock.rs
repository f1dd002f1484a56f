//! The leader's clock for entries: its own, held near the median of the replicas'.

use std::collections::BTreeMap;

use daybook_format::probe::planted;
use daybook_format::{LogId, Now, Time, Timestamp};
use smallvec::SmallVec;

use crate::MAX_REPLICAS;

/// How far the leader's own clock may differ from the median and still be used as it is.
/// Rounding up to a whole millisecond makes it 100 ms.
const TOLERANCE_MICROS: i64 = 99_000;

/// Another machine's wall clock less this process's monotonic one, which cannot jump.
/// A delayed message makes it too low, and an early time expires nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reading(i64);

impl Reading {
    pub fn new(received: Time, wall: Timestamp) -> Self {
        Self(wall.0.saturating_sub(received.0 as i64))
    }
}

#[derive(Debug, Default)]
pub struct Clock(BTreeMap<LogId, Reading>);

impl Clock {
    pub fn hear(&mut self, from: LogId, reading: Reading) {
        self.0.insert(from, reading);
    }

    pub fn read(&self, now: Now) -> Timestamp {
        let mut readings: SmallVec<[Reading; MAX_REPLICAS]> = self.0.values().copied().collect();
        readings.push(Reading::new(now.time, now.wall));
        readings.sort_unstable();
        let median = readings[(readings.len() - 1) / 2].0.saturating_add(now.time.0 as i64);
        let (low, high) =
            (median.saturating_sub(TOLERANCE_MICROS), median.saturating_add(TOLERANCE_MICROS));
        if planted("leader-trusts-its-clock") {
            now.wall
        } else {
            Timestamp(now.wall.0.clamp(low, high))
        }
    }
}
