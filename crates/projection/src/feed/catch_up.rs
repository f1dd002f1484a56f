//! Fetching entries while the feed's source finds this projection too far behind to feed.

use std::collections::VecDeque;
use std::time::Duration;

use daybook_fetch::{Block, Demand, EntryFetch, Found};
use daybook_format::parts::Offer;
use daybook_format::protocol::ToLog;
use daybook_format::pull::{Piece, WantedEntries};
use daybook_format::{LogId, Position, Time};

use crate::packed::Packed;
use crate::{Config, Effect};

/// Parcels that may be waiting to be applied.
const MAX_UNAPPLIED: usize = 4;
/// Losing this much of a parcel suggests a large entry.
const LOST_BYTES: usize = 64 << 10;

pub(crate) struct CatchUp {
    fetch: EntryFetch,
    goal: Option<Goal>,
    /// Rises each time that what was fetched is given up.
    attempt: u64,
    applied: Position,
    /// Where each parcel that waits to be applied ends.
    unapplied: VecDeque<Position>,
    packed: Packed,
    is_store_full: bool,
    /// Set when part of a parcel is lost. An entry that is gathered outlasts its source, but costs
    /// more round trips.
    wants_offers: bool,
    /// The fetch has stopped at this, until the entries before it have been applied.
    offer: Option<(LogId, Offer)>,
}

pub(crate) struct Goal {
    pub last: Position,
    pub write_rate: u64,
    pub sources: Vec<LogId>,
}

impl Goal {
    /// The replicas from `first` on, with the leader last.
    pub fn sources(config: &Config, first: LogId, leader: Option<LogId>) -> Vec<LogId> {
        let mut logs: Vec<_> = (0..config.logs).map(LogId).collect();
        logs.sort_by_key(|&log| (Some(log) == leader, log.0.wrapping_sub(first.0)));
        logs
    }
}

impl CatchUp {
    pub fn new(config: &Config) -> Self {
        let (goal, attempt, applied, unapplied, is_store_full) = Default::default();
        Self {
            fetch: EntryFetch::new(config.process),
            goal,
            attempt,
            applied,
            unapplied,
            packed: Packed::default(),
            is_store_full,
            wants_offers: false,
            offer: None,
        }
    }

    /// The end of what has been applied, or is about to be.
    pub fn fetched(&self) -> Position {
        self.packed.start().unwrap_or(self.taken())
    }

    /// The same, with what waits to be unpacked.
    fn taken(&self) -> Position {
        self.unapplied.back().copied().unwrap_or(self.applied)
    }

    pub fn round_trip(&self) -> Duration {
        self.fetch.round_trip()
    }

    pub fn expect(&mut self, distance: Duration) {
        self.fetch.expect(distance);
    }

    pub fn aim(&mut self, goal: Option<Goal>) {
        if goal.is_none() && self.goal.is_some() {
            self.fetch.finish();
            (self.wants_offers, self.offer) = (false, None);
            if let Some(end) = self.packed.start() {
                self.packed.forget_waiting();
                self.unapplied.iter_mut().for_each(|parcel| *parcel = end.min(*parcel));
            }
        }
        self.goal = goal;
    }

    pub fn note_applied(&mut self, applied: Position) {
        self.applied = applied;
        while self.unapplied.pop_front_if(|end| *end <= applied).is_some() {}
    }

    pub fn note_store(&mut self, is_full: bool) -> &mut Self {
        self.is_store_full = is_full;
        self
    }

    /// The entries that waited will not be applied.
    pub fn start_over(&mut self) {
        self.attempt += 1;
        self.offer = None;
        self.unapplied.clear();
        self.packed = Packed::default();
    }

    /// Some entries from `source` could not be applied.
    pub fn reject(&mut self, attempt: u64, source: LogId) {
        if attempt == self.attempt {
            self.fetch.pass_over(source);
            self.start_over();
        }
    }

    pub fn take(&mut self, now: Time, from: LogId, piece: Piece) {
        for found in self.fetch.take(now, from, piece) {
            if let Found::Blocks(blocks) = found {
                self.unapplied.extend(blocks.last().map(|block| block.after.position));
                self.packed.add(from, blocks);
            } else if let Found::Offer(offer) = found
                && offer.before.position == self.taken()
            {
                self.offer = Some((from, offer));
            }
        }
    }

    /// The offer at which the fetch stopped, and its sender, once the applying has got there.
    pub fn due_offer(&mut self) -> Option<(LogId, Offer)> {
        self.offer.take_if(|(_, offer)| offer.before.position <= self.applied)
    }

    /// Returns the attempt, and the blocks that there is room for. They must be applied in order,
    /// or rejected.
    pub fn release(&mut self) -> (u64, Vec<(LogId, Block)>) {
        if !self.is_store_full {
            self.packed.note_stored(self.applied);
        }
        (self.attempt, self.packed.release())
    }

    pub fn has_packed(&self) -> bool {
        self.packed.start().is_some()
    }

    pub fn advance(&mut self, now: Time, effects: &mut Vec<Effect>) {
        if let Some(Goal { last, write_rate, sources }) = &self.goal
            && self.offer.is_none()
        {
            let in_hand = self.fetch.partial_bytes();
            let wanted = WantedEntries { after: self.taken(), last: *last, hash: None };
            let least_rate = EntryFetch::outrunning(*write_rate);
            let has_room = self.unapplied.len() < MAX_UNAPPLIED && !self.is_store_full;
            self.fetch.advance(now, wanted, Demand { sources, least_rate, has_room });
            self.wants_offers |= in_hand >= self.fetch.partial_bytes() + LOST_BYTES;
        }
        let message = if self.wants_offers { ToLog::PullOffers } else { ToLog::Pull };
        effects.extend(self.fetch.pulls().map(|(to, pull)| Effect::ToLog(to, message(pull))));
    }
}
