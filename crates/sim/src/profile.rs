//! The shape of one run: its cluster, its load and its mix of faults, drawn from the seed.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::faults::FaultKind;
use crate::world::Weather;

#[derive(Clone, Debug)]
pub struct Profile {
    pub logs: u8,
    pub projections: u16,
    /// Whether files, windows and caches are so small that a short run reaches every bound.
    pub tiny: bool,
    pub feed_from_leader: bool,
    pub freshness: Duration,
    pub rebuild_backlog: u64,
    pub wait_limit: Duration,
    pub weather: Weather,
    /// The usual time of one disk job.
    pub disk_time: Duration,
    /// How many keys the clients share. Few keys make many conflicts.
    pub keys: u32,
    pub request_gap: Duration,
    pub moves_horizon: bool,
    /// The faults of this run, each with its weight.
    pub faults: Vec<(FaultKind, u32)>,
    pub fault_gap: Duration,
    /// The longest that one fault lasts.
    pub outage: Duration,
    pub duration: Duration,
}

impl Profile {
    /// Five log replicas and `projections` projections, with production sizes and no faults.
    pub fn calm(projections: u16) -> Self {
        Self {
            logs: 5,
            projections,
            tiny: false,
            feed_from_leader: false,
            freshness: Duration::from_secs(10),
            rebuild_backlog: 1_000_000,
            wait_limit: Duration::from_secs(5),
            weather: Weather::CALM,
            disk_time: Duration::from_micros(300),
            keys: 1000,
            request_gap: Duration::from_millis(5),
            moves_horizon: false,
            faults: Vec::new(),
            fault_gap: Duration::MAX,
            outage: Duration::ZERO,
            duration: Duration::ZERO,
        }
    }

    pub fn draw(rng: &mut impl Rng) -> Self {
        // Leaving most faults out of a run lets the others meet each other often.
        let share = pick(rng, &[0.15, 0.3, 0.6, 1.0]);
        let mut faults = Vec::new();
        for &kind in FaultKind::ALL {
            if rng.random_bool(share) {
                faults.push((kind, pick(rng, &[1, 3, 10])));
            }
        }
        Self {
            logs: pick(rng, &[1, 3, 3, 3, 5, 5, 5, 5]),
            tiny: rng.random_bool(0.9),
            feed_from_leader: rng.random_bool(0.1),
            freshness: millis(rng, &[1000, 2000, 10_000]),
            rebuild_backlog: pick(rng, &[20, 100, 1_000_000]),
            wait_limit: millis(rng, &[200, 1000, 5000]),
            weather: Weather {
                latency: Duration::from_micros(pick(rng, &[50, 500, 2000, 10_000])),
                loss: pick(rng, &[0.0, 0.0, 0.001, 0.02, 0.15]),
                duplication: pick(rng, &[0.0, 0.0, 0.01, 0.1]),
                straggling: pick(rng, &[0.0, 0.0, 0.005, 0.05]),
                in_order: rng.random_bool(0.6),
            },
            disk_time: Duration::from_micros(pick(rng, &[100, 1000, 5000])),
            keys: pick(rng, &[3, 20, 200]),
            request_gap: millis(rng, &[2, 5, 10, 50]),
            moves_horizon: rng.random_bool(0.6),
            faults,
            fault_gap: millis(rng, &[40, 150, 400, 1000]),
            outage: millis(rng, &[100, 800, 3000]),
            duration: millis(rng, &[3000, 6000, 12_000]),
            ..Self::calm(pick(rng, &[1, 2, 2, 3, 3, 3, 4, 12]))
        }
    }
}

pub fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

fn millis(rng: &mut impl Rng, choices: &[u64]) -> Duration {
    Duration::from_millis(pick(rng, choices))
}

/// A duration from zero to `longest`, evenly.
pub fn up_to(rng: &mut impl Rng, longest: Duration) -> Duration {
    Duration::from_micros(rng.random_range(0..=longest.as_micros() as u64))
}
