//! The clock for entries: this replica's own, as far as a majority of all the replicas bears it out.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use daybook_format::probe::planted;
use daybook_format::{LogId, Now, Time, Timestamp};
use smallvec::SmallVec;

use crate::MAX_REPLICAS;

/// How far a time may be from a clock that bears it out.
/// Rounding up to a whole millisecond makes it 100 ms.
const TOLERANCE_MICROS: i64 = 99_000;

/// Monotonic clocks gain on each other by at most one part in this many.
pub const DRIFT_DIVISOR: u32 = 50;

/// A wall clock less this process's monotonic one, which cannot jump.
type Offset = i64;

fn offset(wall: Timestamp, at: Time) -> Offset {
    wall.0.saturating_sub(at.0 as i64)
}

/// Where a clock's offset is known to lie. A message's delay widens that, and never moves it.
#[derive(Clone, Copy, Debug)]
struct Bounds {
    least: Offset,
    most: Offset,
}

impl Bounds {
    /// The offsets that are certainly within `tolerance`. If the bounds are further apart than
    /// that, all between them too, or a distant clock could overrule one that agrees with it.
    fn bears_out(self, tolerance: i64) -> RangeInclusive<Offset> {
        let low = self.most.saturating_sub(tolerance).min(self.least);
        low..=self.least.saturating_add(tolerance).max(self.most)
    }
}

/// What is known of one peer's clock.
#[derive(Clone, Copy, Debug)]
struct Peer {
    bounds: Bounds,
    /// The last reading that was used lies between these two times.
    asked: Time,
    heard: Time,
}

#[derive(Debug, Default)]
pub struct Clock(BTreeMap<LogId, Peer>);

impl Clock {
    /// Takes a peer's clock, which it read no sooner than `asked` and before `now`.
    pub fn hear(&mut self, from: LogId, wall: Timestamp, asked: Time, now: Time) {
        let asked = if planted("late-clock-believed") { now } else { asked.min(now) };
        let read = Bounds { least: offset(wall, now), most: offset(wall, asked) };
        let known = self.0.get(&from);
        // A straggler has wide bounds, which drift may have moved off the known ones. In their
        // place, it would bear out any clock that is wrong by less than its delay.
        if known.is_some_and(|known| asked < known.asked) {
            return;
        }
        let both = known.map(|Peer { bounds: known, .. }| Bounds {
            least: known.least.max(read.least),
            most: known.most.min(read.most),
        });
        // If nothing fits both, that clock has been set or has drifted.
        let bounds = both.filter(|it| it.least <= it.most).unwrap_or(read);
        self.0.insert(from, Peer { bounds, asked, heard: now });
    }

    /// What each peer bears out. A silent one's clock is carried forward on this replica's, which
    /// may drift. That uses up the tolerance, so after five seconds it has no say.
    fn ranges(&self, now: Time) -> impl Iterator<Item = (LogId, RangeInclusive<Offset>)> {
        self.0.iter().filter_map(move |(&id, &Peer { bounds, heard, .. })| {
            let tolerance =
                TOLERANCE_MICROS - (now.since(heard) / DRIFT_DIVISOR).as_micros() as i64;
            (tolerance >= 0).then(|| (id, bounds.bears_out(tolerance)))
        })
    }

    /// The best round trip in which it has read that peer's clock, since that was set or drifted away.
    pub fn round_trip(&self, peer: LogId) -> Duration {
        let width = |it: &Peer| it.bounds.most.abs_diff(it.bounds.least);
        Duration::from_micros(self.0.get(&peer).map_or(0, width))
    }

    /// How many peers' clocks have a say.
    pub fn witnesses(&self, now: Time) -> usize {
        self.ranges(now).count()
    }

    /// While a majority agrees, the clocks that could be part of none. If there are none such,
    /// those that could be part of none with one other replica away. `me` is this replica.
    pub fn outliers(&self, me: LogId, now: Now, majority: usize) -> Vec<LogId> {
        let own = offset(now.wall, now.time);
        let own = (me, Bounds { least: own, most: own }.bears_out(TOLERANCE_MICROS));
        let all: Vec<_> = self.ranges(now.time).chain([own]).collect();
        let meeting = |a: &RangeInclusive<Offset>| {
            all.iter().filter(|(_, b)| a.start() <= b.end() && b.start() <= a.end()).count()
        };
        let meeting_under = |least| -> Vec<_> {
            all.iter().filter(|(_, range)| meeting(range) < least).map(|(id, _)| *id).collect()
        };
        match meeting_under(majority) {
            _ if self.read(now, majority).is_none() => Vec::new(),
            none if none.is_empty() && all.len() > majority => meeting_under(majority + 1),
            outliers => outliers,
        }
    }

    /// The time nearest to this replica's own that `majority` clocks bear out, if there is one.
    pub fn read(&self, now: Now, majority: usize) -> Option<Timestamp> {
        if planted("leader-trusts-its-clock") {
            return Some(now.wall);
        }
        let own = offset(now.wall, now.time);
        let own_range = Bounds { least: own, most: own }.bears_out(TOLERANCE_MICROS);
        let ranges: SmallVec<[_; MAX_REPLICAS]> =
            self.ranges(now.time).map(|(_, range)| range).chain([own_range]).collect();
        let is_agreed = |it: &Offset| ranges.iter().filter(|r| r.contains(it)).count() >= majority;
        let agreed = Some(own).filter(is_agreed).or_else(|| {
            let ends = ranges.iter().flat_map(|range| [*range.start(), *range.end()]);
            ends.filter(is_agreed).min_by_key(|end| end.abs_diff(own))
        });
        agreed.map(|it| Timestamp(it.saturating_add(now.time.0 as i64)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3_600_000;
    const PEERS: [LogId; 2] = [LogId(1), LogId(2)];

    fn wall(ms: i64) -> Timestamp {
        Timestamp(ms * 1000)
    }

    fn time(ms: i64) -> Time {
        Time(ms as u64 * 1000)
    }

    /// An exchange from `ms`, which takes `delay` each way, with a clock that is `wrong_by` ahead.
    fn hear(clock: &mut Clock, peer: LogId, ms: i64, delay: i64, wrong_by: i64) {
        clock.hear(peer, wall(ms + delay + wrong_by), time(ms), time(ms + 2 * delay));
    }

    /// How far ahead one of three replicas would date an entry, if its own clock is `wrong_by`.
    fn error(clock: &Clock, ms: i64, wrong_by: i64) -> Option<i64> {
        let read = clock.read(Now { time: time(ms), wall: wall(ms + wrong_by) }, 2);
        read.map(|it| it.0 / 1000 - ms)
    }

    #[test]
    fn no_delay_overrules_a_right_clock() {
        for delay in [0, 1, 49, 50, 99, 200, 5000] {
            let mut clock = Clock::default();
            PEERS.into_iter().for_each(|peer| hear(&mut clock, peer, 1000, delay, 0));
            assert_eq!(error(&clock, 2000 + 2 * delay, 0), Some(0), "{delay}");
        }
    }

    #[test]
    fn one_wrong_clock_moves_the_time_by_at_most_the_tolerance_however_late_it_hears() {
        let mut clock = Clock::default();
        for (ms, delay) in [(1000, 25), (2000, 3000)] {
            PEERS.into_iter().for_each(|peer| hear(&mut clock, peer, ms, delay, 0));
        }
        for wrong_by in [-HOUR, -150, 150, HOUR] {
            assert!(error(&clock, 9000, wrong_by).unwrap().abs() <= 99, "{wrong_by}");
        }
    }

    #[test]
    fn two_clocks_that_differ_give_no_time_once_the_third_has_long_been_silent() {
        for (own, peers) in [(0, -HOUR), (0, HOUR), (-HOUR, 0), (HOUR, 0)] {
            let mut clock = Clock::default();
            hear(&mut clock, PEERS[0], 1000, 0, 0);
            hear(&mut clock, PEERS[1], 2000, 0, peers);
            assert!(error(&clock, 2000, own).unwrap().abs() <= 99);
            hear(&mut clock, PEERS[1], 60_000, 0, peers);
            assert_eq!(error(&clock, 60_000, own), None);
        }
    }

    #[test]
    fn a_dead_peer_does_not_bear_out_a_drifting_clock() {
        let mut clock = Clock::default();
        hear(&mut clock, PEERS[0], 0, 0, 0);
        for ms in (0..40_000).step_by(100) {
            // This machine runs 2% slow, so the live peer's right clock gains on it.
            hear(&mut clock, PEERS[1], ms, 0, ms / 50);
            assert!(error(&clock, ms, 0).is_none_or(|it| (it - ms / 50).abs() <= 100), "{ms}");
        }
    }

    #[test]
    fn a_clock_is_an_outlier_once_it_could_not_agree_with_a_right_one() {
        let outliers = |delay, own: i64, peers| {
            let mut clock = Clock::default();
            hear(&mut clock, PEERS[0], 1000, delay, 0);
            hear(&mut clock, PEERS[1], 1000, delay, peers);
            let ms = 1000 + 2 * delay;
            clock.outliers(LogId(0), Now { time: time(ms), wall: wall(ms + own) }, 2)
        };
        for delay in [0, 1, 50, 200, 5000] {
            assert_eq!(outliers(delay, 0, 0), [], "{delay}");
            assert_eq!(outliers(delay, 0, HOUR), [PEERS[1]], "{delay}");
        }
        for wrong_by in [-250, 250] {
            assert_eq!(outliers(1, 0, wrong_by), [PEERS[1]]);
            assert_eq!(outliers(1, wrong_by, 0), [LogId(0)]);
            assert_eq!(outliers(1, wrong_by, -wrong_by), [], "no clock is known to be right");
        }
    }

    #[test]
    fn clocks_that_agree_only_through_a_third_are_outliers() {
        let outliers = |peers: &[i64]| {
            let mut clock = Clock::default();
            PEERS.into_iter().zip(peers).for_each(|(id, &by)| hear(&mut clock, id, 1000, 1, by));
            clock.outliers(LogId(0), Now { time: time(1002), wall: wall(1002) }, 2)
        };
        assert_eq!(outliers(&[150, -150]), PEERS);
        assert_eq!(outliers(&[150, 300]), [PEERS[1], LogId(0)]);
        assert_eq!(outliers(&[150, 150]), []);
        assert_eq!(outliers(&[150]), [], "a silent replica accuses nobody");
    }

    #[test]
    fn a_straggler_does_not_bear_out_a_wrong_clock() {
        let mut clock = Clock::default();
        // The peer's clock gains 1%, so its reading at 1000 fits none that it gives at 1500.
        hear(&mut clock, PEERS[0], 1500, 0, 5);
        clock.hear(PEERS[0], wall(1000), time(1000), time(1585));
        hear(&mut clock, PEERS[1], 1585, 0, HOUR);
        assert_eq!(error(&clock, 1585, 0), Some(0));
        assert!(error(&clock, 1585, -215).is_none_or(|it| it.abs() <= 100));
    }

    #[test]
    fn a_clock_that_was_set_right_leaves_nothing_behind() {
        let mut clock = Clock::default();
        hear(&mut clock, PEERS[0], 1000, 10, 0);
        hear(&mut clock, PEERS[1], 1000, 10, 1000);
        hear(&mut clock, PEERS[1], 2000, 10, 0);
        assert!(error(&clock, 3000, 1000).unwrap() <= 99);
    }
}
