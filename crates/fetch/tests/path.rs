//! A fetch over one modelled path, whose queue it shares with live traffic.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use daybook_fetch::{Demand, EntryFetch, Fetch, Lender};
use daybook_format::Time;
use daybook_format::probe::{self, CAN_PLANT};
use daybook_format::pull::{Piece, Pull};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP: Duration = Duration::from_micros(100);
const PARCEL: &[u8] = &[7; 1 << 20];

#[derive(Clone, Copy)]
struct Path {
    bytes_per_second: f64,
    round_trip: Duration,
    /// The share of the path that live traffic takes.
    live_share: f64,
    /// A queue that other traffic keeps for all but one of every `cycle` tenths of a second.
    other_queue: Duration,
    cycle: u64,
    /// The mean of a further delay, which is drawn again every two milliseconds.
    jitter: Duration,
    least_rate: f64,
}

const SLOW: Path = Path {
    bytes_per_second: 7.5e6,
    round_trip: Duration::from_millis(1),
    live_share: 0.5,
    other_queue: Duration::ZERO,
    cycle: 4,
    jitter: Duration::ZERO,
    least_rate: 0.0,
};
const FAST: Path = Path { bytes_per_second: 250e6, live_share: 0.1, ..SLOW };
const DISTANT: Path =
    Path { bytes_per_second: 25e6, round_trip: Duration::from_millis(50), ..SLOW };

#[derive(Debug)]
struct Outcome {
    /// Whole parcels, as a share of what live traffic left.
    used: f64,
    bytes_per_second: f64,
    /// Bytes sent for each byte of a whole parcel.
    sent: f64,
    longest_queue: Duration,
}

impl Path {
    fn run(self, seconds: f64) -> Outcome {
        let (mut fetch, mut lender) =
            (Fetch::new(1, Duration::from_millis(200)), Lender::default());
        let mut pulls: VecDeque<(Time, Pull<()>)> = VecDeque::new();
        let mut pieces: VecDeque<(Time, Piece)> = VecDeque::new();
        let (mut now, mut free_at, mut longest_queue) = (Time(0), Time(0), Duration::ZERO);
        let (mut sent_bytes, mut taken_bytes) = (0, 0);
        let (mut rng, mut noise) = (ChaCha8Rng::seed_from_u64(1), Duration::ZERO);
        while now.since(Time(0)).as_secs_f64() < seconds {
            now = now + STEP;
            free_at = free_at.max(now) + STEP.mul_f64(self.live_share);
            longest_queue = longest_queue.max(free_at.since(now));
            while let Some((_, pull)) = pulls.pop_front_if(|(at, _)| *at <= now) {
                lender.hear(now, (), pull);
            }
            while let Some((loan, ())) = lender.next_read() {
                lender.supply(loan, Bytes::from_static(PARCEL), Some(()));
            }
            let is_crowded = !(now.0 / 100_000).is_multiple_of(self.cycle);
            if now.0.is_multiple_of(2000) {
                noise = self.jitter.mul_f64(-(1.0 - rng.random::<f64>()).ln());
            }
            let delay = self.round_trip / 2 + noise + self.other_queue * u32::from(is_crowded);
            lender.send(now, |(), piece| {
                sent_bytes += piece.bytes.len();
                free_at = free_at
                    + Duration::from_secs_f64(piece.bytes.len() as f64 / self.bytes_per_second);
                pieces.push_back((free_at + delay, piece));
            });
            while let Some((_, piece)) = pieces.pop_front_if(|(at, _)| *at <= now) {
                taken_bytes += fetch.take(now, 0, piece).iter().map(Bytes::len).sum::<usize>();
            }
            let demand = Demand { sources: &[0], least_rate: self.least_rate, has_room: true };
            fetch.advance(now, demand, || ());
            pulls.extend(fetch.pulls().map(|(_, pull)| (now + self.round_trip / 2, pull)));
        }
        let bytes_per_second = taken_bytes as f64 / seconds;
        let used = bytes_per_second / (self.bytes_per_second * (1.0 - self.live_share));
        Outcome {
            used,
            bytes_per_second,
            sent: sent_bytes as f64 / taken_bytes as f64,
            longest_queue,
        }
    }
}

fn fills_the_path_once_with_a_short_queue() -> Result<(), String> {
    for (path, seconds, queue_ms) in [(SLOW, 8.0, 12), (FAST, 1.0, 6), (DISTANT, 10.0, 50)] {
        let outcome = path.run(seconds);
        let is_short = outcome.longest_queue <= Duration::from_millis(queue_ms);
        if !(outcome.used >= 0.9 && outcome.sent <= 1.05 && is_short) {
            return Err(format!("{outcome:?}"));
        }
    }
    Ok(())
}

fn fills_an_unsteady_path() -> Result<(), String> {
    let jittery = Path { jitter: Duration::from_millis(3), ..FAST };
    for path in [jittery, Path { other_queue: Duration::from_millis(5), ..FAST }] {
        let outcome = path.run(3.0);
        if outcome.used < 0.7 || outcome.longest_queue > Duration::from_millis(30) {
            return Err(format!("{outcome:?}"));
        }
    }
    Ok(())
}

fn outruns_the_log_behind_other_traffic() -> Result<(), String> {
    let crowded = Path { other_queue: Duration::from_millis(20), ..FAST };
    for path in [crowded, Path { cycle: 20, ..crowded }] {
        let outcome = Path { least_rate: EntryFetch::outrunning(100_000_000), ..path }.run(2.0);
        if outcome.bytes_per_second < 110e6 {
            return Err(format!("{outcome:?}"));
        }
    }
    Ok(())
}

#[test]
fn the_budget_holds() {
    assert_eq!(fills_the_path_once_with_a_short_queue(), Ok(()));
    assert_eq!(fills_an_unsteady_path(), Ok(()));
    assert_eq!(outruns_the_log_behind_other_traffic(), Ok(()));
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn planted_bugs_are_caught() {
    let fills: fn() -> _ = fills_the_path_once_with_a_short_queue;
    for (bug, check) in [
        ("fetch-ignores-delay", fills),
        ("fetch-budget-leaks", fills),
        ("fetch-gives-up-by-time", fills),
        ("fetch-budget-ignored", fills),
        ("fetch-yields-to-jitter", fills_an_unsteady_path),
        ("fetch-has-no-least-rate", outruns_the_log_behind_other_traffic),
    ] {
        probe::plant(bug);
        assert_eq!(check().is_err(), CAN_PLANT, "{bug}");
    }
}
