//! The figures for a span of a round. A request belongs to the second in which it was due.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;

use crate::bench::Round;
use crate::engine::{Class, Outcome, Sample};
use crate::load::{Load, Micros, SECOND};

pub const WRITE_LIMIT_MS: f64 = 25.0;
const LOOKUP_LIMIT_MS: f64 = 10.0;
const LAG_LIMIT_MS: f64 = 1000.0;

/// Whose requests and lag count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clients {
    /// All but the others.
    Usual,
    /// Those first sent to a host that is counted apart.
    Apart,
}

impl Clients {
    pub fn of(load: &Load, host: Option<usize>) -> Self {
        if host.is_some_and(|host| load.apart.contains(&host)) { Self::Apart } else { Self::Usual }
    }

    pub fn sent(self, load: &Load, sample: &Sample) -> bool {
        self == Self::of(load, sample.host.map(usize::from))
    }
}

/// Exact percentiles, not a histogram's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Waits {
    pub count: u64,
    pub median_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub longest_ms: f64,
}

impl Waits {
    pub fn of(mut waits: Vec<Micros>) -> Self {
        waits.par_sort_unstable();
        let thousandth = |n: usize| {
            let rank = (waits.len() * n).div_ceil(1000);
            rank.checked_sub(1).map_or(0.0, |index| f64::from(waits[index]) / 1000.0)
        };
        Self {
            count: waits.len() as u64,
            median_ms: thousandth(500),
            p99_ms: thousandth(990),
            p999_ms: thousandth(999),
            longest_ms: thousandth(1000),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    /// Counted from the start of the round, warm-up included.
    pub from_second: u32,
    pub seconds: f64,
    /// Absent in a closed loop.
    pub offered_a_second: Option<u64>,
    /// These two count answers by when they arrived.
    pub acknowledged_a_second: f64,
    pub lookups_a_second: f64,
    /// Waits include requests that failed or were never sent, up to when they were given up.
    pub writes: Waits,
    pub first_reads: Waits,
    pub busy_row_writes: Waits,
    pub lookups: Waits,
    /// Without the lookups of histories.
    pub longest_as_of_ms: f64,
    pub longest_lag_ms: f64,
    pub failed: u64,
    pub unsent: u64,
}

/// The waits of the requests that one host was sent first, in a whole round.
#[derive(Debug, Serialize)]
pub struct HostWaits {
    /// Its place in the URL, from 0.
    pub host: u8,
    pub writes: Waits,
    pub lookups: Waits,
    /// Each second's longest lookup, which shows whether a stall was on one host or on all.
    pub longest_lookup_ms: Vec<f64>,
}

impl HostWaits {
    pub fn of(samples: &[Sample]) -> Vec<Self> {
        let mut hosts = BTreeMap::<u8, (Vec<_>, Vec<_>, Vec<f64>)>::new();
        for sample in samples {
            let Some(host) = sample.host else { continue };
            let (writes, lookups, longest) = hosts.entry(host).or_default();
            writes.extend(sample.class.is_write().then_some(sample.wait));
            if sample.class != Class::Lookup {
                continue;
            }
            lookups.push(sample.wait);
            let second = (sample.due / SECOND) as usize;
            longest.resize(longest.len().max(second + 1), 0.0);
            longest[second] = longest[second].max(f64::from(sample.wait) / 1000.0);
        }
        let figures = |(host, (writes, lookups, longest_lookup_ms))| Self {
            host,
            writes: Waits::of(writes),
            lookups: Waits::of(lookups),
            longest_lookup_ms,
        };
        hosts.into_iter().map(figures).collect()
    }
}

impl Figures {
    pub fn over(round: &Round, clients: Clients, seconds: Range<u32>) -> Self {
        Self::of(round, clients, seconds, &round.record.samples)
    }

    /// One item for each second of the round.
    pub fn timeline(round: &Round, clients: Clients) -> Vec<Self> {
        let last = round.record.samples.iter().map(|sample| sample.due / SECOND).max();
        let mut buckets = vec![Vec::new(); last.map_or(0, |last| last as usize + 1)];
        for sample in &round.record.samples {
            let (due, answered) = (sample.due / SECOND, (sample.due + sample.wait) / SECOND);
            buckets[due as usize].push(*sample);
            if let Some(bucket) = buckets.get_mut(answered as usize).filter(|_| answered != due) {
                bucket.push(*sample);
            }
        }
        let figures = |(second, samples): (usize, &Vec<_>)| {
            Self::of(round, clients, second as u32..second as u32 + 1, samples)
        };
        buckets.par_iter().enumerate().map(figures).collect()
    }

    fn of(round: &Round, clients: Clients, seconds: Range<u32>, samples: &[Sample]) -> Self {
        let load = &round.plan.load;
        let span = seconds.start * SECOND..seconds.end * SECOND;
        let theirs = || samples.iter().filter(|sample| clients.sent(load, sample));
        let due = || theirs().filter(|sample| span.contains(&sample.due));
        let waits = |class| {
            Waits::of(
                due().filter(|sample| sample.class == class).map(|sample| sample.wait).collect(),
            )
        };
        let count = |outcome| due().filter(|sample| sample.outcome == outcome).count() as u64;
        let offered_a_second = load.writes.rate_at(seconds.start);
        // A closed loop with a bound on its requests may end early.
        let last_answer = samples.iter().map(|sample| sample.due + sample.wait + 1).max();
        let ended_early =
            last_answer.filter(|last| load.writes.is_bounded() && span.contains(last));
        let length =
            f64::from((ended_early.unwrap_or(span.end) - span.start).max(1)) / f64::from(SECOND);
        let rate = |counts: fn(Class) -> bool| {
            let answered = theirs().filter(|sample| {
                counts(sample.class)
                    && sample.outcome == Outcome::Answered
                    && span.contains(&(sample.due + sample.wait))
            });
            answered.count() as f64 / length
        };
        let as_of = due().filter(|sample| sample.class == Class::Lookup && !sample.is_fresh);
        let lags = round.watched.lags.iter().filter(|sample| {
            span.contains(&sample.at) && clients == Clients::of(load, Some(sample.host))
        });
        Self {
            from_second: seconds.start,
            seconds: length,
            offered_a_second,
            acknowledged_a_second: rate(Class::is_write),
            lookups_a_second: rate(|class| class == Class::Lookup),
            writes: waits(Class::Write),
            first_reads: waits(Class::FirstRead),
            busy_row_writes: waits(Class::BusyWrite),
            lookups: waits(Class::Lookup),
            longest_as_of_ms: Waits::of(as_of.map(|sample| sample.wait).collect()).longest_ms,
            longest_lag_ms: Waits::of(lags.map(|sample| sample.lag).collect()).longest_ms,
            failed: count(Outcome::Failed),
            unsent: count(Outcome::Unsent),
        }
    }

    /// The busy row's writes if there were any, or else the ordinary ones.
    pub fn chief_writes(&self) -> Waits {
        if self.busy_row_writes.count > 0 { self.busy_row_writes } else { self.writes }
    }

    /// Which of the main job's limits were missed.
    pub fn misses(&self) -> Vec<&'static str> {
        let checks = [
            (self.writes.p99_ms.max(self.busy_row_writes.p99_ms) > WRITE_LIMIT_MS, "writes"),
            (self.first_reads.p99_ms > WRITE_LIMIT_MS, "first reads"),
            (self.lookups.p99_ms > LOOKUP_LIMIT_MS, "lookups"),
            (self.longest_lag_ms > LAG_LIMIT_MS, "lag"),
            (self.failed > 0, "failures"),
            (self.unsent > 0, "backlog"),
        ];
        checks.into_iter().filter_map(|(missed, limit)| missed.then_some(limit)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::{Record, Watched};
    use crate::load::{Flow, Plan};

    #[test]
    fn percentiles_are_by_nearest_rank() {
        let waits = Waits::of((1..=200).rev().map(|ms| ms * 1000).collect());
        assert_eq!((waits.median_ms, waits.p99_ms, waits.longest_ms), (100.0, 198.0, 200.0));
        assert_eq!(Waits::of(Vec::new()), Waits::default());
    }

    #[test]
    fn a_stall_shows_on_its_own_host_and_second() {
        let lookup = |host, due, wait| Sample {
            due,
            wait,
            class: Class::Lookup,
            is_fresh: false,
            outcome: Outcome::Answered,
            host,
        };
        let samples =
            [lookup(Some(3), SECOND, 9000), lookup(Some(0), 0, 1000), lookup(None, 0, SECOND)];
        let hosts = HostWaits::of(&samples).into_iter();
        let longest: Vec<_> = hosts.map(|host| (host.host, host.longest_lookup_ms)).collect();
        assert_eq!(longest, [(0, vec![1.0]), (3, vec![0.0, 9.0])]);
    }

    #[test]
    fn a_host_counted_apart_spoils_only_its_own_figures() {
        let write = |host, wait, outcome| Sample {
            due: 0,
            wait,
            class: Class::Write,
            is_fresh: false,
            outcome,
            host,
        };
        let samples =
            vec![write(Some(0), 1000, Outcome::Answered), write(Some(1), SECOND, Outcome::Failed)];
        let mut round = Round {
            plan: Plan::example(1, Flow::steady(Some(1), 2)),
            record: Record { samples, ..Record::default() },
            watched: Watched::default(),
            started_at: std::time::UNIX_EPOCH,
        };
        let misses = |round: &Round, clients| Figures::over(round, clients, 0..2).misses();
        assert_eq!(misses(&round, Clients::Usual), ["writes", "failures"]);
        round.plan.load.apart.push(1);
        assert!(misses(&round, Clients::Usual).is_empty());
        assert_eq!(misses(&round, Clients::Apart), ["writes", "failures"]);
    }

    #[test]
    fn a_stall_counts_where_it_was_due_and_its_answer_where_it_arrived() {
        let sample = |due, wait, outcome| Sample {
            due,
            wait,
            class: Class::Write,
            is_fresh: false,
            outcome,
            host: None,
        };
        let samples =
            vec![sample(10, SECOND, Outcome::Answered), sample(SECOND, 5, Outcome::Unsent)];
        let round = Round {
            plan: Plan::example(1, Flow::steady(Some(1), 2)),
            record: Record { samples, ..Record::default() },
            watched: Watched::default(),
            started_at: std::time::UNIX_EPOCH,
        };
        let seconds = Figures::timeline(&round, Clients::Usual);
        assert_eq!((seconds[0].acknowledged_a_second, seconds[0].misses()), (0.0, vec!["writes"]));
        assert_eq!((seconds[1].acknowledged_a_second, seconds[1].misses()), (1.0, vec!["backlog"]));
    }
}
