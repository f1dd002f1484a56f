//! How many bytes may be in flight: enough to fill what live traffic leaves of the path, and a
//! short queue.
//!
//! A round trip runs from allowing a byte to receiving it, so it shows every queue on the way: in
//! the source's threads, on both links, and in the receiver's thread.

use std::time::Duration;

use daybook_format::Time;
use daybook_format::probe::planted;

use crate::start::Start;

const LEAST_BYTES: f64 = (16 << 10) as f64;
const MOST_BYTES: f64 = (16 << 20) as f64;
/// In bytes a second, from the first round trip on. Growing to this would take a long path many rounds.
const FIRST_RATE: f64 = 8e6;
const MOST_FIRST_BYTES: f64 = (1 << 20) as f64;
const PIECE_TIME: Duration = Duration::from_millis(100);
/// The queue that a fetch may add, or a quarter of a longer round trip.
const QUEUE: Duration = Duration::from_millis(2);
/// Links carry bytes in bursts, and on a slow one those alone would use that up. So the queue may be
/// longer by one burst's time, up to a limit.
const BURST_BYTES: f64 = (64 << 10) as f64;
const MOST_FOR_BURSTS: Duration = Duration::from_millis(3);
/// Delay may also be other traffic's, or a busy thread's. Bytes in flight cannot queue for longer than
/// it takes to carry them, so the budget is at least what the path has lately carried in the base
/// and this much more.
const HARMLESS_QUEUE: Duration = Duration::from_millis(5);
/// In this time, what the path has carried loses about two thirds of its weight.
const MEMORY: Duration = Duration::from_secs(3);
/// This many very long round trips in a row mean a slower path. Fewer may be a wait for a processor.
const LONG_ROUNDS: u32 = 3;
/// The queue, while that is what it takes to reach the least rate.
const PRESSED_QUEUE: Duration = Duration::from_millis(30);

#[derive(Debug)]
pub struct Budget {
    bytes: f64,
    /// The round trip without a queue of this fetch's making.
    base: Option<Duration>,
    round_trip: Duration,
    /// The most bytes a second that the path has lately carried.
    proven_rate: f64,
    long_rounds: u32,
    /// Whether a round trip was known beforehand. On a slow link, the first that is measured is mostly queue.
    is_expected: bool,
    /// Until a round shows a queue.
    start: Option<Start>,
}

impl Default for Budget {
    fn default() -> Self {
        let (base, round_trip, proven_rate, long_rounds, is_expected, start) = Default::default();
        Self { bytes: LEAST_BYTES, base, round_trip, proven_rate, long_rounds, is_expected, start }
    }
}

impl Budget {
    pub fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    /// The most to send in one piece. One that is long in coming looks like silence.
    pub fn piece_bytes(&self) -> u64 {
        LEAST_BYTES.max(self.proven_rate * PIECE_TIME.as_secs_f64()) as u64
    }

    /// The last one measured, or zero.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// The round trip without a queue of this fetch's making, or zero.
    pub fn base(&self) -> Duration {
        self.base.unwrap_or_default()
    }

    /// Takes a round trip that is known already, which spares a long path a round at the least budget.
    pub fn expect(&mut self, round_trip: Duration) {
        if self.base.is_none() {
            self.bytes = self.bytes.max(first_bytes(round_trip));
            (self.is_expected, self.start) = (true, Start::on_path_of(round_trip));
        }
    }

    pub fn hear_piece(&mut self, now: Time, bytes: usize) {
        if let Some(start) = &mut self.start {
            self.bytes = self.bytes.max(start.hear(now, bytes)).min(MOST_BYTES);
        }
    }

    /// Takes the quickest round trip of one budget's worth of bytes, and the `rate` at which they came.
    /// The budget grows only if it `was_spent`. Rates are in bytes a second.
    pub fn adjust(&mut self, round_trip: Duration, rate: f64, was_spent: bool, least_rate: f64) {
        self.round_trip = round_trip;
        let is_first = self.base.is_none();
        // A delay that remains at the least budget is the path's, or other traffic's.
        let known = self.base.filter(|_| self.bytes > LEAST_BYTES);
        let base = *self.base.insert(known.map_or(round_trip, |base| base.min(round_trip)));
        let burst = round_trip.mul_f64(BURST_BYTES / self.bytes).min(MOST_FOR_BURSTS);
        let steady_queue = QUEUE.max(base / 4);
        let queue = steady_queue.max(QUEUE + burst);
        self.start.take_if(|_| round_trip > base + queue);
        let seconds = round_trip.as_secs_f64().max(1e-6);
        let keeping = |queue: Duration| self.bytes * (base + queue).as_secs_f64() / seconds;
        let is_clear = known.is_some() && round_trip <= base + steady_queue / 4;
        let is_clear = is_clear || planted("fetch-ignores-delay");
        // Half of the way, since a round trip shows the budget of the round before.
        let yielding = if is_clear { MOST_BYTES } else { (self.bytes * keeping(queue)).sqrt() };
        let least_rate = if planted("fetch-has-no-least-rate") { 0.0 } else { least_rate };
        let pressing = (least_rate * seconds).min(keeping(PRESSED_QUEUE));
        let most = if was_spent { self.bytes * 1.5 } else { self.bytes };
        let is_long = round_trip > base + steady_queue.max(PRESSED_QUEUE);
        self.long_rounds = if is_long { self.long_rounds.saturating_add(1) } else { 0 };
        let has_narrowed = self.long_rounds >= LONG_ROUNDS;
        let kept = if has_narrowed { 0.5 } else { 1.0 - seconds / MEMORY.as_secs_f64() };
        self.proven_rate = rate.max(self.proven_rate * kept);
        let harmless = self.proven_rate * (base + HARMLESS_QUEUE).as_secs_f64();
        let harmless = if planted("fetch-yields-to-jitter") { 0.0 } else { harmless };
        self.bytes = yielding.max(pressing).max(harmless).clamp(self.bytes / 2.0, most);
        let first = if is_first && !self.is_expected { first_bytes(round_trip) } else { 0.0 };
        self.bytes = self.bytes.max(first).clamp(LEAST_BYTES, MOST_BYTES);
    }
}

fn first_bytes(round_trip: Duration) -> f64 {
    MOST_FIRST_BYTES.min(FIRST_RATE * round_trip.as_secs_f64())
}
