//! Two small summaries of a stream of durations.

use std::time::Duration;

use daybook_format::Time;

const RECENT: usize = 7;
/// A peak is remembered for between one and two of these.
pub const PEAK_PERIOD: Duration = Duration::from_secs(30);

/// The last few samples.
#[derive(Debug, Default)]
pub struct Recent {
    samples: [Duration; RECENT],
    count: usize,
}

impl Recent {
    pub fn record(&mut self, sample: Duration) {
        self.samples[self.count % RECENT] = sample;
        self.count += 1;
    }

    /// The least of the last seven, once there are so many. No pause or straggler raises it.
    pub fn floor(&self) -> Option<Duration> {
        self.samples.iter().copied().min().filter(|_| self.count >= RECENT)
    }

    /// What three of the last seven reach, or both of the last two. Unlike a mean, it is not moved by
    /// one long stall. Unlike a median, it sees a process that is prompt whenever it gets to run,
    /// and rises soon when a full link makes samples rare. For the same reason the next sample
    /// counts before it comes, as `next_at_least`.
    pub fn level(&self, next_at_least: Duration) -> Option<Duration> {
        let mut samples = self.samples;
        let latest = |back| self.count.checked_sub(back).map(|index| self.samples[index % RECENT]);
        let samples = &mut samples[..self.count.min(RECENT)];
        samples.sort_unstable();
        let third_highest = samples.get(samples.len().saturating_sub(3)).copied();
        third_highest.max(latest(1).min(latest(2).max(Some(next_at_least))))
    }
}

/// The greatest sample of this period and the one before it.
#[derive(Debug, Default)]
pub struct Peak {
    period: u64,
    current: Duration,
    previous: Duration,
}

impl Peak {
    pub fn record(&mut self, now: Time, sample: Duration) {
        let (current, previous) = self.at(now);
        *self = Self { period: period(now), current: current.max(sample), previous };
    }

    pub fn get(&self, now: Time) -> Duration {
        let (current, previous) = self.at(now);
        current.max(previous)
    }

    fn at(&self, now: Time) -> (Duration, Duration) {
        match period(now).saturating_sub(self.period) {
            0 => (self.current, self.previous),
            1 => (Duration::ZERO, self.current),
            _ => Default::default(),
        }
    }
}

fn period(now: Time) -> u64 {
    now.since(Time::default()).as_secs() / PEAK_PERIOD.as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_follows_a_lasting_change_and_ignores_a_stall() {
        let mut recent = Recent::default();
        assert_eq!(recent.level(Duration::MAX), None);
        let mut after = |samples: &[u64]| {
            samples.iter().for_each(|&millis| recent.record(Duration::from_millis(millis)));
            recent.level(Duration::ZERO).unwrap().as_millis()
        };
        assert_eq!(after(&[1, 1, 1, 1, 1, 1, 900]), 1);
        assert_eq!(after(&[1, 30, 30]), 30);
        assert_eq!(after(&[1, 1, 1, 30, 1, 30, 1, 30, 1]), 30);
    }

    #[test]
    fn a_floor_rises_only_when_every_sample_has() {
        let (mut recent, second) = (Recent::default(), Duration::from_secs(1));
        recent.record(second);
        assert_eq!(recent.floor(), None);
        recent.record(second / 1000);
        (1..RECENT).for_each(|_| recent.record(second));
        assert_eq!(recent.floor(), Some(second / 1000));
        recent.record(second);
        assert_eq!(recent.floor(), Some(second));
    }

    #[test]
    fn silence_raises_a_level_only_after_a_long_sample() {
        let (mut recent, millis) = (Recent::default(), Duration::from_millis);
        (0..RECENT).for_each(|_| recent.record(millis(1)));
        assert_eq!(recent.level(millis(90)), Some(millis(1)));
        recent.record(millis(30));
        assert_eq!(
            [0, 20, 90].map(|it| recent.level(millis(it))),
            [1, 20, 30].map(millis).map(Some)
        );
    }

    #[test]
    fn a_peak_is_forgotten_after_two_periods() {
        let (mut peak, high, low) =
            (Peak::default(), Duration::from_secs(2), Duration::from_secs(1));
        peak.record(Time(0), high);
        peak.record(Time(0) + PEAK_PERIOD, low);
        let seen = [1, 2, 3].map(|periods| peak.get(Time(0) + PEAK_PERIOD * periods));
        assert_eq!(seen, [high, low, Duration::ZERO]);
    }
}
