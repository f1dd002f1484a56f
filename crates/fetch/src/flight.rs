//! Which bytes of a long transfer to move next, and when to take them for lost.
//!
//! Bytes are named by offset, so one that has arrived is never moved again, whichever way it came.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use daybook_format::Time;
use rangemap::RangeSet;

/// The window goes in this many. Bytes in flight cannot be called back, so a path that has proved
/// nothing gets that many of the least size, or up to eight times as much if it is long.
const PARTS: usize = 4;
const MOST_BYTES: usize = 16 << 20;
/// Parts of this size begin at a multiple of it, so that all who ask for the same bytes get the same ones.
pub const MAX_PART_BYTES: usize = 256 << 10;
/// Twice what has arrived in a round trip and this much may be in flight.
const SLACK: Duration = Duration::from_millis(10);
/// Beyond three round trips. It is twice this after a loss, and three times once one has proved false.
const PATIENCE: Duration = Duration::from_millis(200);
/// Bytes that others have overtaken by this long, beyond a round trip, are lost.
const REORDERING: Duration = Duration::from_millis(50);
/// Bytes that are given up may only be late, so for this long any others go first.
const DOUBT: Duration = Duration::from_secs(1);
/// A longer round trip is a queue.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);

#[derive(Debug)]
pub struct Flight {
    least_part_bytes: usize,
    distance: Duration,
    end: usize,
    missing: RangeSet<usize>,
    /// Invariant: all are missing.
    unsent: RangeSet<usize>,
    /// Those given up, and since when. Invariant: all are missing, and none is unsent.
    doubted: (RangeSet<usize>, Time),
    /// Those that only earlier paths were given, and when such a path last brought any. Invariant: all are missing.
    left: (RangeSet<usize>, Time),
    /// When bytes last arrived, or none were owed.
    fed_at: Time,
    advanced_at: Time,
    patience: Duration,
    path: Path,
}

/// What is known of the way that new parts take.
#[derive(Debug, Default)]
struct Path {
    /// By each part's offset. A part that is moved again is not timed, since either copy may be answered.
    sent_at: BTreeMap<usize, Time>,
    sent: RangeSet<usize>,
    /// Since when bytes have been missing before this offset, which has arrived.
    gap: Option<(Time, usize)>,
    round_trip: Option<Duration>,
    /// When something that went after the last part was answered, unless new bytes have come since.
    /// What is owed then waits in no queue, so neither a round trip nor a late copy excuses it.
    overtaken_at: Option<Time>,
    arrivals: VecDeque<(Time, usize)>,
    /// Invariant: the sum of those.
    arrived_bytes: usize,
}

impl Flight {
    pub fn new(least_part_bytes: usize) -> Self {
        let (distance, end, missing, unsent, doubted, left, fed_at, advanced_at, path) =
            Default::default();
        Self {
            least_part_bytes,
            distance,
            end,
            missing,
            unsent,
            doubted,
            left,
            fed_at,
            advanced_at,
            patience: PATIENCE,
            path,
        }
    }

    /// Adds some bytes to move, and returns their offsets. No part has bytes of two such calls.
    pub fn add(&mut self, length: usize) -> Range<usize> {
        let start = self.end.next_multiple_of(MAX_PART_BYTES) + 1;
        let bytes = start..start + length;
        self.end = bytes.end;
        self.missing.insert(bytes.clone());
        self.unsent.insert(bytes.clone());
        bytes
    }

    /// These need no longer be moved.
    pub fn remove(&mut self, bytes: Range<usize>) {
        self.missing.remove(bytes.clone());
        self.doubted.0.remove(bytes.clone());
        self.left.0.remove(bytes.clone());
        self.unsent.remove(bytes);
    }

    /// Takes about the least round trip, which stands for a path's own until that is measured.
    pub fn expect(&mut self, distance: Option<Duration>) {
        self.distance = distance.unwrap_or_default();
    }

    pub fn has_arrived(&self, bytes: &Range<usize>) -> bool {
        !self.missing.overlaps(bytes)
    }

    pub fn owed_bytes(&self) -> usize {
        let size = |set: &RangeSet<usize>| set.iter().map(Range::len).sum::<usize>();
        size(&self.missing) - size(&self.unsent) - size(&self.doubted.0)
    }

    /// The least on this path.
    pub fn round_trip(&self) -> Duration {
        self.path.round_trip.unwrap_or(self.distance).min(LONGEST_ROUND_TRIP)
    }

    /// The next part to move, if the path has room for it.
    pub fn next(&mut self, now: Time) -> Option<Range<usize>> {
        self.give_up_overtaken(now);
        self.give_up_left(now);
        if self.unsent.is_empty() || now.since(self.doubted.1) >= DOUBT {
            self.unsent.extend(std::mem::take(&mut self.doubted.0));
        }
        let (lately, owed) = (self.round_trip() + SLACK, self.owed_bytes());
        let path = &mut self.path;
        while let Some((_, bytes)) = path.arrivals.pop_front_if(|it| now.since(it.0) > lately) {
            path.arrived_bytes -= bytes;
        }
        let least_parts = (self.distance.as_millis() as usize / 4).clamp(PARTS, 8 * PARTS);
        let window =
            (2 * path.arrived_bytes).clamp(least_parts * self.least_part_bytes, MOST_BYTES);
        let first = self.unsent.first()?;
        let length = first.len().min(match window / PARTS {
            MAX_PART_BYTES.. => MAX_PART_BYTES - (first.start - 1) % MAX_PART_BYTES,
            less => less,
        });
        let part = (owed + length <= window).then_some(first.start..first.start + length)?;
        if owed == 0 {
            self.fed_at = now;
        }
        self.unsent.remove(part.clone());
        self.left.0.remove(part.clone());
        if !path.sent.overlaps(&part) {
            path.sent_at.insert(part.start, now);
        }
        path.sent.insert(part.clone());
        path.overtaken_at = None;
        Some(part)
    }

    /// Notes the answer to a question that took the present path after the last part.
    pub fn note_overtaken(&mut self, now: Time) {
        self.path.overtaken_at.get_or_insert(now);
    }

    fn give_up_overtaken(&mut self, now: Time) {
        let allowed = REORDERING + self.round_trip();
        if let Some((_, end)) = self.path.gap.take_if(|(since, _)| now.since(*since) >= allowed) {
            let owed = self.path.sent.intersection(&self.missing).filter(|it| it.start < end);
            for lost in owed {
                self.doubted.0.remove(lost.clone());
                self.unsent.insert(lost);
            }
            self.path.sent_at.retain(|&offset, _| offset > end);
        }
    }

    /// What the present path brings is no sign of life of the earlier ones.
    fn give_up_left(&mut self, now: Time) {
        if now.since(self.left.1) >= self.longest_silence() {
            let mut lost = std::mem::take(&mut self.left.0);
            self.doubted.0.iter().for_each(|doubted| lost.remove(doubted.clone()));
            self.unsent.extend(lost);
        }
    }

    fn longest_silence(&self) -> Duration {
        self.patience + self.round_trip() * 3
    }

    /// Notes a part that has come by the present path.
    pub fn arrived(&mut self, now: Time, part: Range<usize>) {
        self.skip_own_pause(now);
        if !part.is_empty() && self.missing.overlaps(&part) {
            let path = &mut self.path;
            let took = path.sent_at.remove(&part.start).map(|sent| now.since(sent));
            path.round_trip = path.round_trip.into_iter().chain(took).min();
            path.overtaken_at = None;
            path.arrivals.push_back((now, part.len()));
            path.arrived_bytes += part.len();
            if self.missing.first().is_some_and(|first| first.start < part.start) {
                path.gap.get_or_insert((now, part.start));
            }
        }
        self.note_arrival(now, part);
    }

    /// Notes a part that has come by an earlier path. It may have been in the others' way.
    pub fn arrived_otherwise(&mut self, now: Time, part: Range<usize>) {
        self.left.1 = now;
        self.note_arrival(now, part);
    }

    fn note_arrival(&mut self, now: Time, part: Range<usize>) {
        if !part.is_empty() {
            if self.patience > PATIENCE && self.has_arrived(&part) {
                self.patience = PATIENCE * 3;
            }
            self.remove(part);
            self.fed_at = now;
        }
    }

    /// How long bytes have been owed, and none have come.
    pub fn silence(&self, now: Time) -> Duration {
        if self.owed_bytes() > 0 { now.since(self.fed_at) } else { Duration::ZERO }
    }

    /// Whether bytes are owed, and none have come for too long. Call it at each tick, since a gap between
    /// calls is not counted.
    pub fn has_stopped(&mut self, now: Time) -> bool {
        self.skip_own_pause(now);
        match self.path.overtaken_at.filter(|_| self.owed_bytes() > 0) {
            Some(at) => self.silence(now) >= self.patience || now.since(at) >= PATIENCE,
            None => self.silence(now) >= self.longest_silence(),
        }
    }

    /// Time in which this process did not run is neither a silence nor part of a round trip.
    fn skip_own_pause(&mut self, now: Time) {
        if now.since(std::mem::replace(&mut self.advanced_at, now)) >= PATIENCE / 2 {
            (self.fed_at, self.left.1) = (now, now);
            self.path.sent_at.clear();
            self.path.overtaken_at = None;
        }
    }

    /// Whatever is owed will be moved again, unless it comes first.
    pub fn rewind(&mut self, now: Time) {
        let since = if self.doubted.0.is_empty() { now } else { self.doubted.1 };
        self.doubted = (self.missing.clone(), since);
        self.unsent.iter().for_each(|unsent| self.doubted.0.remove(unsent.clone()));
        self.path.sent_at.clear();
    }

    /// The same, after it has stopped for no known reason.
    pub fn give_up(&mut self, now: Time) {
        self.rewind(now);
        self.patience = self.patience.max(PATIENCE * 2);
    }

    /// Later parts take another path. What is owed on this one is still awaited.
    pub fn change_path(&mut self) {
        if self.left.0.is_empty() {
            self.left.1 = self.fed_at;
        }
        self.left.0.extend(std::mem::take(&mut self.path).sent.intersection(&self.missing));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all(flight: &mut Flight, ms: u64) -> Vec<Range<usize>> {
        std::iter::from_fn(|| flight.next(Time(ms * 1000))).collect()
    }

    fn started() -> Flight {
        let mut flight = Flight::new(1000);
        flight.add(100 << 20);
        flight
    }

    #[test]
    fn the_window_doubles_with_each_round_and_is_forgotten_in_a_silence() {
        let (mut flight, mut owed) = (started(), Vec::new());
        for round in 0..4 {
            let parts = all(&mut flight, round * 100);
            owed.push(flight.owed_bytes());
            parts.into_iter().for_each(|part| flight.arrived(Time((round + 1) * 100_000), part));
        }
        assert!(owed[0] == 4000 && owed.is_sorted_by(|one, next| one * 2 <= *next), "{owed:?}");
        all(&mut flight, 1000);
        assert_eq!(flight.owed_bytes(), 4000);
    }

    #[test]
    fn the_longest_parts_are_aligned_within_their_entry() {
        let mut flight = Flight::new(1000);
        let (_, entry, mut offsets) = (flight.add(777), flight.add(20 << 20), Vec::new());
        for round in 0..20 {
            for part in all(&mut flight, round) {
                offsets.extend((part.len() == MAX_PART_BYTES).then(|| part.start - entry.start));
                flight.arrived(Time((round + 1) * 1000), part);
            }
        }
        assert!(offsets.len() > 70 && offsets.iter().all(|it| it % MAX_PART_BYTES == 0));
    }

    #[test]
    fn only_what_has_not_arrived_by_any_path_is_moved_again() {
        let mut flight = started();
        let parts = all(&mut flight, 0);
        flight.arrived_otherwise(Time(0), parts[1].clone());
        flight.give_up(Time(0));
        flight.arrived_otherwise(Time(0), parts[2].clone());
        assert_eq!(flight.next(Time(0)), Some(4001..5001));
        assert_eq!(all(&mut flight, 1000), [1..1001, 3001..4001, 5001..6001]);
    }

    #[test]
    fn a_part_is_lost_once_a_later_one_has_long_overtaken_it_on_the_same_path() {
        let mut flight = Flight::new(1000);
        flight.add(4000);
        flight.next(Time(0));
        flight.change_path();
        let parts = all(&mut flight, 0);
        flight.arrived(Time(1000), parts[1].clone());
        assert_eq!((all(&mut flight, 50), all(&mut flight, 60)), (vec![], parts[..1].to_vec()));
    }

    #[test]
    fn any_byte_is_a_sign_of_life_and_a_pause_of_its_own_is_no_silence() {
        let mut flight = started();
        all(&mut flight, 0);
        let stopped_at = (0..900).chain(5000..9000).step_by(10).find(|&ms| {
            if ms % 150 == 0 && ms < 900 {
                flight.arrived_otherwise(Time(ms * 1000), ms as usize..ms as usize + 1);
            }
            flight.has_stopped(Time(ms * 1000))
        });
        assert_eq!(stopped_at, Some(5200));
    }

    #[test]
    fn late_copies_are_no_sign_of_life_once_a_later_question_has_been_answered() {
        let stopped_at = |is_answered: bool| {
            let mut flight = Flight::new(1000);
            flight.add(2000);
            let parts = all(&mut flight, 0);
            (0..2000).step_by(10).find(|&ms| {
                let now = Time(ms * 1000);
                if ms % 150 == 0 {
                    flight.arrived(now, parts[0].clone());
                }
                if is_answered && ms == 80 {
                    flight.note_overtaken(now);
                }
                flight.has_stopped(now)
            })
        };
        assert_eq!([true, false].map(stopped_at), [Some(280), None]);
    }

    #[test]
    fn a_pause_of_its_own_is_no_round_trip() {
        let mut flight = started();
        for part in all(&mut flight, 0) {
            flight.arrived(Time(1_500_000), part);
        }
        assert_eq!(flight.round_trip(), Duration::ZERO);
        let part = all(&mut flight, 1500).remove(0);
        flight.arrived(Time(1_520_000), part);
        assert_eq!(flight.round_trip(), Duration::from_millis(20));
    }

    #[test]
    fn a_part_that_an_earlier_path_has_lost_is_moved_again_while_later_ones_keep_coming() {
        let mut flight = Flight::new(1000);
        let lost = flight.add(1000);
        flight.next(Time(0));
        flight.change_path();
        let moved_at = (0..2000).step_by(50).find(|&ms| {
            flight.add(1000);
            let parts = all(&mut flight, ms);
            parts.iter().for_each(|part| flight.arrived(Time(ms * 1000), part.clone()));
            parts.contains(&lost)
        });
        assert_eq!(moved_at, Some(200));
    }
}
