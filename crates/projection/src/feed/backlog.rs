//! Long entries whose parts are being gathered, and the stretches that wait behind them.
//!
//! A feed only offers such an entry. Its bytes are the same on every replica, so each part is kept
//! whoever sent it, and the feed may change its source meanwhile. The feed's window bounds all this.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use daybook_fetch::{Flight, Gathering};
use daybook_format::parts::{Offer, Part, WantedPart};
use daybook_format::probe::reached;
use daybook_format::protocol::{Stretch, ToLog};
use daybook_format::{Batch, LogId, Position, Time};

use super::lenders::Lenders;
use crate::{Config, Effect};

/// How long a lender may say that it is reading.
const LONGEST_READ: Duration = Duration::from_secs(2);
/// A silent lender is asked this often whether it is there. Its answer shows that what it owes is
/// not on its way, whatever round trip and patience an earlier fault has left.
const PROBE_EVERY: Duration = Duration::from_millis(80);
/// A lender that is left keeps what it owes, unless that would take it over a second and is more than this.
const LITTLE_BYTES: usize = 64 << 10;
/// While less than this waits, the feed is told that it has arrived, so that no new source sends it again.
const REPORTED_BYTES: usize = 8 << 20;
/// An entry this long holds the followers up, and so drives many feeds to the first one that answers.
/// That one alone would take several times as long to lend it to them all.
const SPREAD_BYTES: usize = 8 << 20;

pub(crate) struct Backlog {
    /// Invariant: they join on to each other, and the first is long, unless it is being applied.
    items: VecDeque<Item>,
    /// Its offsets run through all the long entries.
    flight: Flight,
    lenders: Lenders,
    is_lender_reading: bool,
    /// How many parts have been asked for. A probe's answer gives that as its offset.
    asks: usize,
    probed_at: Time,
    /// An entry must be fetched instead.
    is_archived: bool,
}

enum Item {
    Long { offer: Offer, place: Range<usize>, bytes: Gathering },
    Whole(Stretch),
}

impl Item {
    fn last(&self) -> Position {
        match self {
            Self::Long { offer, .. } => offer.after.position,
            Self::Whole(stretch) => stretch.after.position,
        }
    }
}

impl Backlog {
    pub fn new(config: &Config, from: LogId) -> Self {
        Self {
            items: VecDeque::new(),
            flight: Flight::new(config.least_part_bytes),
            lenders: Lenders::new(config.logs, from),
            is_lender_reading: false,
            asks: 0,
            probed_at: Time::default(),
            is_archived: false,
        }
    }

    /// The position of its last entry, unless it is empty.
    pub fn end(&self) -> Option<Position> {
        self.items.back().map(Item::last)
    }

    /// The same, unless that would let too much more come.
    pub fn end_to_report(&self) -> Option<Position> {
        let bytes = self.items.iter().map(|item| match item {
            Item::Long { offer, .. } => offer.bytes,
            Item::Whole(stretch) => stretch.entries.len_bytes(),
        });
        self.end().filter(|_| bytes.sum::<usize>() < REPORTED_BYTES)
    }

    /// The size of that entry, or zero if it is not being gathered.
    pub fn bytes_of(&self, entry: Position) -> usize {
        match self.items.get(self.items.partition_point(|item| item.last() < entry)) {
            Some(Item::Long { offer, .. }) if offer.after.position == entry => offer.bytes,
            _ => 0,
        }
    }

    /// As [`Lenders::improvement`].
    pub fn improvement(&self, now: Time) -> Option<(LogId, LogId)> {
        self.lenders.improvement(now)
    }

    pub fn clear(&mut self) {
        self.items.clear();
    }

    /// Gives all up if the first entry has come by another way, since nothing would apply the rest.
    pub fn note_applied(&mut self, applied: Position) {
        if self.is_archived || self.items.front().is_some_and(|first| first.last() <= applied) {
            self.clear();
        }
    }

    pub fn note_cluster(&mut self, leader: Option<LogId>, distance: Option<Duration>) -> &mut Self {
        self.lenders.leader = leader;
        self.flight.expect(distance);
        self
    }

    /// `preferred` is the follower that has this projection in its even share.
    pub fn add_offer(&mut self, offer: Offer, preferred: LogId) {
        if offer.bytes >= SPREAD_BYTES {
            self.lenders.prefer(preferred);
        }
        let place = self.flight.add(offer.bytes);
        self.items.push_back(Item::Long { offer, place, bytes: Gathering::new(offer.bytes) });
    }

    pub fn add_stretch(&mut self, stretch: Stretch) {
        self.items.push_back(Item::Whole(stretch));
    }

    /// Returns whether that has made the first entry whole.
    pub fn take(&mut self, now: Time, from: LogId, entry: Position, part: Part) -> bool {
        let (was_ready, is_current) = (self.is_ready(), from == self.lenders.current());
        let at = self.items.partition_point(|item| item.last() < entry);
        let item = self.items.get_mut(at).filter(|item| item.last() == entry);
        let Some(Item::Long { place, bytes: all, .. }) = item else { return false };
        self.lenders.heard(now, from);
        match part {
            Part::Bytes { offset, bytes } if bytes.is_empty() => {
                if is_current && offset == self.asks && !self.is_lender_reading {
                    self.flight.note_overtaken(now);
                }
            }
            Part::Bytes { offset, bytes } => {
                let length = bytes.len_bytes();
                let Some(()) = all.put(offset, bytes.bytes()) else { return false };
                let part = place.start + offset..place.start + offset + length;
                if is_current {
                    self.is_lender_reading = false;
                    self.lenders.brought(length);
                    self.flight.arrived(now, part);
                } else {
                    reached("part-kept-from-an-earlier-lender");
                    self.flight.arrived_otherwise(now, part);
                }
            }
            Part::Reading => self.is_lender_reading |= is_current,
            Part::Archived => self.is_archived |= is_current,
        }
        !was_ready && self.is_ready()
    }

    fn is_ready(&self) -> bool {
        self.items.front().is_some_and(|first| match first {
            Item::Long { place, .. } => self.flight.has_arrived(place),
            Item::Whole(_) => true,
        })
    }

    /// The next stretch to apply, if it is whole. Nothing has checked it.
    pub fn pop(&mut self) -> Option<Stretch> {
        self.is_ready().then(|| self.items.pop_front())?.map(|item| match item {
            Item::Long { offer: Offer { before, after, .. }, bytes, .. } => {
                Stretch { before, entries: Batch::new(bytes.finish()), after }
            }
            Item::Whole(stretch) => stretch,
        })
    }

    /// Asks for what the path has room for. Call it after each part, and at each tick.
    pub fn advance(&mut self, now: Time, effects: &mut Vec<Effect>) {
        let is_long = |item: &&Item| matches!(item, Item::Long { .. });
        let Some(entry) = self.items.iter().find(is_long).map(Item::last) else { return };
        self.review_lender(now);
        let call =
            |log, at| Effect::ToLog(log, ToLog::AskPart(WantedPart { entry, bytes: at..at }));
        let silence = self.flight.silence(now);
        effects.extend(self.lenders.call(now, silence).into_iter().map(|log| call(log, 0)));
        if silence.min(now.since(self.probed_at)) >= PROBE_EVERY {
            self.probed_at = now;
            effects.push(call(self.lenders.current(), self.asks));
        }
        while let Some(part) = self.flight.next(now) {
            let wanted = self.items.iter().find_map(|item| match item {
                Item::Long { place, .. } if place.contains(&part.start) => Some(WantedPart {
                    entry: item.last(),
                    bytes: part.start - place.start..part.end - place.start,
                }),
                _ => None,
            });
            let ask = ToLog::AskPart(wanted.expect("only these are missing"));
            effects.push(Effect::ToLog(self.lenders.current(), ask));
            self.lenders.asked(now);
            self.asks += 1;
        }
    }

    fn review_lender(&mut self, now: Time) {
        let is_reading = self.is_lender_reading && self.lenders.tried_for(now) < LONGEST_READ;
        if self.flight.has_stopped(now)
            || (!is_reading
                && self.lenders.is_outrun(now, self.flight.silence(now), self.flight.round_trip()))
        {
            self.is_lender_reading = false;
            if is_reading {
                self.flight.rewind(now);
            } else {
                reached("lender-of-parts-fell-silent");
                self.flight.give_up(now);
                self.flight.change_path();
                self.lenders.pass_over(now);
            }
        } else if let Some(rate) = self.lenders.review(now, self.flight.round_trip()) {
            self.flight.change_path();
            if self.flight.owed_bytes() > LITTLE_BYTES.max(rate as usize) {
                self.flight.rewind(now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::{ProjectionId, Tip};

    use super::*;

    /// The bytes that each replica lends of an entry that the first offers, if all answer at once.
    fn lent(bytes: usize, preferred: LogId) -> [usize; 3] {
        let mut backlog = Backlog::new(&Config::new(ProjectionId(0), 3, Vec::new(), 1), LogId(0));
        let offer = Offer { before: Tip::ORIGIN, after: Tip::ORIGIN.extend(b""), bytes };
        backlog.add_offer(offer, preferred);
        let (mut lent, mut effects) = ([0; 3], Vec::new());
        for now in (0..50).map(|ms| Time(ms * 1000)) {
            backlog.advance(now, &mut effects);
            for effect in effects.drain(..) {
                let Effect::ToLog(log, ToLog::AskPart(wanted)) = effect else { continue };
                lent[log.index()] += wanted.bytes.len();
                let bytes = Batch::new(vec![7; wanted.bytes.len()].into());
                let part = Part::Bytes { offset: wanted.bytes.start, bytes };
                backlog.take(now, log, wanted.entry, part);
            }
        }
        assert!(*backlog.pop().unwrap().entries.bytes() == vec![7; bytes]);
        lent
    }

    #[test]
    fn a_round_trip_that_a_fault_has_stretched_does_not_put_off_asking_again() {
        // The first parts take 100 ms. Then asks are lost for a moment, and the rest are answered at once.
        for echoes in [true, false] {
            let mut backlog =
                Backlog::new(&Config::new(ProjectionId(0), 1, Vec::new(), 1), LogId(0));
            let offer =
                Offer { before: Tip::ORIGIN, after: Tip::ORIGIN.extend(b""), bytes: 99_000 };
            backlog.add_offer(offer, LogId(0));
            let mut effects = Vec::new();
            let whole_at = (0..3000).step_by(10).find(|&ms| {
                let now = Time(ms * 1000);
                backlog.advance(now, &mut effects);
                match ms {
                    ..100 => return false,
                    110..200 => effects.clear(),
                    _ => {}
                }
                for effect in effects.drain(..) {
                    let Effect::ToLog(log, ToLog::AskPart(wanted)) = effect else { continue };
                    let bytes = Batch::new(vec![7; wanted.bytes.len()].into());
                    let offset = if echoes || !bytes.is_empty() { wanted.bytes.start } else { 0 };
                    backlog.take(now, log, wanted.entry, Part::Bytes { offset, bytes });
                }
                backlog.is_ready()
            });
            assert_eq!(whole_at.unwrap() < 500, echoes, "it was whole at {whole_at:?} ms");
        }
    }

    #[test]
    fn a_very_long_entry_comes_once_and_from_the_preferred_follower_whoever_offers_it() {
        let [source, other, preferred] = lent(SPREAD_BYTES, LogId(2));
        assert!(source < 100_000 && other == 0 && source + preferred == SPREAD_BYTES);
        assert_eq!(lent(1 << 20, LogId(2)), [1 << 20, 0, 0]);
    }
}
