//! Writes' waits in each tenth of a second, which show when a fault began to hurt and for how long.

use rayon::prelude::*;
use serde::Serialize;

use super::Waits;
use super::figures::WRITE_LIMIT_MS;
use crate::engine::Sample;
use crate::load::{Micros, SECOND};

const TENTH: Micros = SECOND / 10;
/// A stall has ended once this many tenths in a row are within the limit.
const CALM_TENTHS: usize = 10;
/// How far from a moment a write may be due, and still count as near it.
const NEAR_SECONDS: f64 = 2.0;

/// One item in each list for each tenth of a second in which writes were due.
#[derive(Default, Serialize)]
pub struct Tenths {
    p99_ms: Vec<f64>,
    longest_ms: Vec<f64>,
}

/// A span in which the slowest 1% of writes were over their limit.
#[derive(Debug, PartialEq, Serialize)]
pub struct Stall {
    /// Counted from the start of the round, warm-up included.
    pub from_second: f64,
    pub seconds: f64,
    pub longest_ms: f64,
}

impl Tenths {
    pub fn of<'a>(samples: impl Iterator<Item = &'a Sample>) -> Self {
        let mut waits = Vec::new();
        for sample in samples.filter(|sample| sample.class.is_write()) {
            let tenth = (sample.due / TENTH) as usize;
            waits.resize_with(waits.len().max(tenth + 1), Vec::new);
            waits[tenth].push(sample.wait);
        }
        let waits = waits.into_par_iter().map(Waits::of);
        let (p99_ms, longest_ms) = waits.map(|waits| (waits.p99_ms, waits.longest_ms)).unzip();
        Self { p99_ms, longest_ms }
    }

    pub fn stalls(&self) -> Vec<Stall> {
        let tenths = 0..self.p99_ms.len();
        let slow: Vec<_> = tenths.filter(|tenth| self.p99_ms[*tenth] > WRITE_LIMIT_MS).collect();
        let stall = |tenths: &[usize]| {
            let span = tenths[0]..tenths[tenths.len() - 1] + 1;
            Stall {
                from_second: span.start as f64 / 10.0,
                seconds: span.len() as f64 / 10.0,
                longest_ms: self.longest_ms[span].iter().copied().fold(0.0, f64::max),
            }
        };
        slow.chunk_by(|earlier, later| later - earlier <= CALM_TENTHS).map(stall).collect()
    }

    /// The longest write due near `second`, unless none was due then.
    pub fn longest_near(&self, second: f64) -> Option<f64> {
        let [first, end] =
            [(second - NEAR_SECONDS) * 10.0, ((second + NEAR_SECONDS) * 10.0).ceil()];
        let near = self.longest_ms.iter().take(end as usize).skip(first as usize);
        near.copied().reduce(f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::Class;
    use crate::engine::Outcome;

    #[test]
    fn slow_tenths_less_than_a_second_apart_are_one_stall() {
        let write = |(tenth, ms): (u32, u32)| Sample {
            due: tenth * TENTH,
            wait: ms * 1000,
            class: Class::Write,
            is_fresh: false,
            outcome: Outcome::Answered,
            host: None,
        };
        let samples = [(1, 5), (10, 300), (19, 30), (25, 25), (60, 90), (99, 4)].map(write);
        let tenths = Tenths::of(samples.iter());
        let stall = |from_second, seconds, longest_ms| Stall { from_second, seconds, longest_ms };
        assert_eq!(tenths.stalls(), [stall(1.0, 1.0, 300.0), stall(6.0, 0.1, 90.0)]);
        let near = [0.0, 3.5, 4.5, 9.0, 13.0].map(|second| tenths.longest_near(second));
        assert_eq!(near, [Some(300.0), Some(30.0), Some(90.0), Some(4.0), None]);
    }
}
