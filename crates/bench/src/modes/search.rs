//! Finding the number: short probes close in on it, and a full-length round confirms it.

use super::Sitting;
use crate::args::MOST_RATE;
use crate::error::{Error, Result};

const LOWEST_RATE: u64 = 25;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trial {
    Probe,
    Confirmation,
}

impl Sitting<'_> {
    pub(super) fn search(&mut self) -> Result<()> {
        let mut acknowledged = 0.0;
        find(self.args.from.unwrap_or(8000), |trial, rate| {
            let (name, seconds) = match trial {
                Trial::Probe => ("probe", self.args.probe_seconds.unwrap_or(5)),
                Trial::Confirmation => ("confirmation", self.args.seconds()),
            };
            let load = self.steady(Some(rate), seconds);
            let window = (name, self.args.warmup..load.seconds());
            let round = self.report.add(self.bench.round(load)?, &[window])?;
            acknowledged = round.lines[0].figures.acknowledged_a_second;
            Ok(round.failed == 0 && round.lines[0].limits_missed.is_empty())
        })?;
        self.report.number = Some(acknowledged as u64);
        Ok(())
    }
}

/// The highest rate found for which a confirmation passes. That confirmation is the last trial.
fn find(first: u64, mut passes: impl FnMut(Trial, u64) -> Result<bool>) -> Result<u64> {
    let (mut good, mut bad) = (None, None);
    let mut rate = first;
    loop {
        // One stall can spoil a short probe, and would cap the whole search, so it gets a second try.
        if passes(Trial::Probe, rate)? || passes(Trial::Probe, rate)? {
            good = Some(rate);
        } else {
            bad = Some(rate);
        }
        rate = match (good, bad) {
            (Some(good), None) if good < MOST_RATE => MOST_RATE.min(good * 2),
            (Some(good), Some(bad)) if bad - good > (good / 16).max(1) => good.midpoint(bad),
            (None, _) if rate / 2 >= LOWEST_RATE => rate / 2,
            _ => break,
        };
    }
    let mut rate = good.ok_or(Error::NoNumber(rate))?;
    // Long rounds meet merges and checkpoints that probes miss. Each failure backs off further.
    for percent in [94, 90, 85].into_iter().chain(std::iter::repeat(70)) {
        if passes(Trial::Confirmation, rate)? {
            return Ok(rate);
        }
        if rate * percent / 100 < LOWEST_RATE {
            break;
        }
        rate = rate * percent / 100;
    }
    Err(Error::NoNumber(rate))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closes_in_from_either_side() {
        for limit in [900, 8000, 250_000] {
            let found = find(8000, |_, rate| Ok(rate <= limit)).unwrap();
            assert!((limit * 15 / 16..=limit).contains(&found), "{found} for {limit}");
        }
    }

    #[test]
    fn only_a_confirmed_rate_counts() {
        let limit = |trial| if trial == Trial::Probe { 100_000 } else { 80_000 };
        let found = find(8000, |trial, rate| Ok(rate <= limit(trial))).unwrap();
        assert!((68_000..=80_000).contains(&found), "{found}");
        assert!(matches!(
            find(8000, |trial, _| Ok(trial == Trial::Probe)),
            Err(Error::NoNumber(_))
        ));
        assert!(matches!(find(8000, |_, _| Ok(false)), Err(Error::NoNumber(_))));
    }
}
