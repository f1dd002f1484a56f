//! One direction of a machine's link, which all its connections and both lanes share.

use std::time::Duration;

use daybook_format::Time;

/// What the link's own queue holds. The rest of a backlog waits in its connection.
const QUEUE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Live,
    Bulk,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Port {
    /// `None` is no limit.
    pub bytes_per_second: Option<u64>,
    /// What the bulk lane has carried.
    pub bulk_bytes: u64,
    /// The longest that the bulk lane has delayed a live message.
    pub longest_delay: Duration,
    /// When everything that it has taken will have passed, and the live part alone.
    free_at: Time,
    live_free_at: Time,
}

impl Port {
    /// When a message that is sent now will have passed. A live one waits behind all the live
    /// bytes before it, and behind the bulk ones that fit in the link's queue.
    pub fn pass(&mut self, now: Time, lane: Lane, bytes: usize) -> Time {
        self.bulk_bytes += if lane == Lane::Bulk { bytes as u64 } else { 0 };
        let Some(rate) = self.bytes_per_second else { return now };
        let time = Duration::from_micros((bytes as u64 * 1_000_000).div_ceil(rate));
        self.free_at = self.free_at.max(now) + time;
        if lane == Lane::Bulk {
            return self.free_at;
        }
        self.live_free_at = self.live_free_at.max(now) + time;
        let passed = self.live_free_at.max(self.free_at.min(now + QUEUE + time));
        self.longest_delay = self.longest_delay.max(passed.since(self.live_free_at));
        passed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_bytes_delay_live_ones_by_no_more_than_the_queue() {
        let mut port = Port { bytes_per_second: Some(1_000_000), ..Port::default() };
        assert_eq!(port.pass(Time(0), Lane::Bulk, 20_000), Time(20_000));
        assert_eq!(port.pass(Time(0), Lane::Live, 100), Time(20_100));
        assert_eq!(port.pass(Time(0), Lane::Bulk, 1_000_000), Time(1_020_100));
        assert_eq!(port.pass(Time(0), Lane::Live, 100), Time(100_100));
    }
}
