//! The two clocks. Cores never read one: their driver passes the time in.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Microseconds on one process's monotonic clock. For timeouts only.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// The time that has passed since `earlier`; zero if `earlier` is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(wait.as_micros()).unwrap_or(u64::MAX)))
    }
}

/// Microseconds since 1970-01-01 00:00 UTC. A machine's reading may jump or be wrong.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub i64);

impl Timestamp {
    pub const MILLISECOND: i64 = 1000;

    /// The first whole millisecond that is not before it.
    pub fn whole_millisecond(self) -> Self {
        Self(self.0.saturating_add(self.0.wrapping_neg().rem_euclid(Self::MILLISECOND)))
    }
}

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub time: Time,
    pub wall: Timestamp,
}

/// Times a queue by its length alone, so that its members need carry no time.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueTimer {
    length: u32,
    since: Time,
}

impl QueueTimer {
    /// Call it when the length may have changed. Returns what the members have waited since the
    /// last call, added together.
    pub fn note(&mut self, now: Time, length: u64) -> Duration {
        let waited = now.since(self.since).saturating_mul(self.length);
        *self = Self { length: length.try_into().unwrap_or(u32::MAX), since: now.max(self.since) };
        waited
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_s_lengths_give_the_sum_of_its_members_waits() {
        // One waits from 100 to 400, and two from 150 to 500. A thread that is late tells of 140.
        let lengths = [(100, 1), (150, 3), (140, 3), (400, 2), (500, 0), (900, 0)];
        let mut timer = QueueTimer::default();
        let waits = lengths.map(|(now, length)| timer.note(Time(now), length));
        assert_eq!(waits.iter().sum::<Duration>(), Duration::from_micros(300 + 2 * 350));
    }
}
