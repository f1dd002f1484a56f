//! Getting up to speed on a long path, where growing by half in each round would take seconds.
//!
//! While the path is mostly idle, each budget's bytes come in a burst, at the rate of its narrowest
//! part. That shows how much more it would carry.

use std::time::Duration;

use daybook_format::Time;

/// On a shorter path rounds cost little, and gaps between bursts are hard to tell from noise.
const LONG_PATH: Duration = Duration::from_millis(20);
/// A link may let a shorter burst through at any rate.
const LEAST_BURST_BYTES: f64 = (128 << 10) as f64;
/// The share of a burst's rate that is taken to be free, since live traffic waited behind it.
const FREE_SHARE: f64 = 0.5;
const MOST_GROWTH: f64 = 4.0;

#[derive(Debug)]
pub struct Start {
    round_trip: Duration,
    burst: Option<Burst>,
}

#[derive(Debug)]
struct Burst {
    began: Time,
    latest: Time,
    /// Those of the first piece crossed before `began`.
    first_bytes: usize,
    bytes: usize,
}

impl Start {
    pub fn on_path_of(round_trip: Duration) -> Option<Self> {
        (round_trip >= LONG_PATH).then_some(Self { round_trip, burst: None })
    }

    /// Takes a piece of `bytes`. Returns a budget that the path has shown room for, or zero.
    pub fn hear(&mut self, now: Time, bytes: usize) -> f64 {
        self.burst.take_if(|burst| now.since(burst.latest) > self.round_trip / 4);
        let first = Burst { began: now, latest: now, first_bytes: bytes, bytes: 0 };
        let burst = self.burst.get_or_insert(first);
        (burst.latest, burst.bytes) = (now, burst.bytes + bytes);
        let timed = (burst.bytes - burst.first_bytes) as f64;
        if timed < LEAST_BURST_BYTES {
            return 0.0;
        }
        let rate = timed / now.since(burst.began).as_secs_f64().max(1e-6);
        (rate * FREE_SHARE * self.round_trip.as_secs_f64()).min(burst.bytes as f64 * MOST_GROWTH)
    }
}
