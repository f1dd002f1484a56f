//! The clock for entries: this replica's own, held near the median of the replicas'.

use std::collections::BTreeMap;

use daybook_format::probe::planted;
use daybook_format::{LogId, Now, Time, Timestamp};
use smallvec::SmallVec;

use super::samples::PEAK_PERIOD;
use crate::MAX_REPLICAS;

/// How far the leader's own clock may differ from the median and still be used as it is.
/// Rounding up to a whole millisecond makes it 100 ms.
const TOLERANCE_MICROS: i64 = 99_000;

/// A wall clock less this process's monotonic one, which cannot jump.
type Offset = i64;

fn offset(wall: Timestamp, at: Time) -> Offset {
    wall.0.saturating_sub(at.0 as i64)
}

/// Each peer's offset, and when it was last heard.
#[derive(Debug, Default)]
pub struct Clock(BTreeMap<LogId, (Offset, Time)>);

impl Clock {
    /// Takes a peer's clock, which it read before `now` and after `asked`.
    ///
    /// A late message makes that clock look slow, and believing it would date entries before they
    /// were sent. So an offset falls only as far as `asked` proves that it must.
    pub fn hear(&mut self, from: LogId, wall: Timestamp, asked: Option<Time>, now: Time) {
        let (least, most) = (offset(wall, now), asked.map_or(Offset::MAX, |at| offset(wall, at)));
        let known = self.0.get(&from).filter(|_| !planted("late-clock-believed"));
        let known = known.map_or(least, |&(known, _)| known);
        self.0.insert(from, (known.min(most).max(least), now));
    }

    pub fn read(&self, now: Now) -> Timestamp {
        // Counted from the last that was heard, so that being cut off leaves the others a say.
        let latest = self.0.values().map(|&(_, heard)| heard).max().unwrap_or_default();
        let live = self.0.values().filter(|&&(_, heard)| latest.since(heard) < PEAK_PERIOD);
        let mut offsets: SmallVec<[Offset; MAX_REPLICAS]> = live.map(|&(it, _)| it).collect();
        offsets.push(offset(now.wall, now.time));
        offsets.sort_unstable();
        let median = offsets[(offsets.len() - 1) / 2].saturating_add(now.time.0 as i64);
        let (low, high) =
            (median.saturating_sub(TOLERANCE_MICROS), median.saturating_add(TOLERANCE_MICROS));
        if planted("leader-trusts-its-clock") {
            now.wall
        } else {
            Timestamp(now.wall.0.clamp(low, high))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    #[test]
    fn a_late_reading_changes_nothing_and_a_clock_that_was_set_back_is_believed() {
        let (mut clock, peer) = (Clock::default(), LogId(1));
        let wall = |second: u64| Timestamp((second * SECOND) as i64);
        let time = |second: u64| Time(second * SECOND);
        clock.hear(peer, wall(10), Some(time(10)), time(10));
        clock.hear(peer, wall(11), Some(time(11)), time(15));
        assert_eq!(clock.read(Now { time: time(15), wall: wall(15) }), wall(15));
        clock.hear(peer, wall(6), Some(time(16)), time(16));
        let held = clock.read(Now { time: time(16), wall: wall(16) });
        assert_eq!(held.0 - wall(6).0, TOLERANCE_MICROS);
    }
}
