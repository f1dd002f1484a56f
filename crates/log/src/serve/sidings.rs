//! Where a slow projection's claims stand aside after each of its turns.
//!
//! A turn lasts a round trip or more. In order of arrival, ten slow claims would cost everyone behind
//! them ten slow turns. So after one, the others go to the back, together and in their order. Each
//! pass still gives the slow projection a turn. See `journal/slow-projection.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use daybook_format::Time;
use daybook_format::queue::{LONGEST_SILENCE, Span};

use super::lines::{Lines, Mark};
use crate::ClientId;

/// A projection is slow beside another if its round trip is over twice that one's, plus this.
const CLEAR_GAP: Duration = Duration::from_millis(100);
/// A writer that was held up is refused, queues and proposes again, and may have to do so twice.
const ROUND_TRIPS_TO_PASS: u32 = 6;

#[derive(Debug, Default)]
pub struct Sidings {
    /// What each projection last reported, and when.
    round_trips: BTreeMap<ClientId, (Duration, Time)>,
    open: Option<Siding>,
}

#[derive(Debug)]
struct Siding {
    /// Those of the turns, and of every claim that it has taken. So no slow claim passes an earlier one.
    keys: Lines,
    /// It takes the claims of projections whose round trip is longer.
    slow_from: Duration,
    closes: Time,
    tickets: BTreeSet<u64>,
}

impl Sidings {
    pub fn hear_round_trip(&mut self, now: Time, client: ClientId, round_trip: Duration) {
        self.round_trips.retain(|_, (_, heard)| now.since(*heard) < LONGEST_SILENCE);
        self.round_trips.insert(client, (round_trip, now));
    }

    pub fn round_trip(&self, client: Option<ClientId>) -> Option<Duration> {
        self.round_trips.get(&client?).map(|&(round_trip, _)| round_trip)
    }

    pub fn may_be_slow(&self, client: Option<ClientId>) -> bool {
        self.round_trip(client) > Some(CLEAR_GAP)
    }

    /// Opens it for `spans`, if their `holder` is slow beside the `quickest` of those who wait.
    pub fn open(
        &mut self,
        now: Time,
        holder: Option<ClientId>,
        spans: &[Span],
        quickest: Duration,
    ) -> bool {
        let slow_from = quickest.saturating_mul(2).saturating_add(CLEAR_GAP);
        if self.round_trip(holder) <= Some(slow_from) {
            return false;
        }
        let passing = quickest.saturating_mul(ROUND_TRIPS_TO_PASS).min(LONGEST_SILENCE);
        let (closes, (keys, tickets)) = (now + CLEAR_GAP + passing, Default::default());
        let siding = self.open.get_or_insert(Siding { keys, slow_from, closes, tickets });
        siding.keys.add(spans, Mark::FIRST_WAITER);
        true
    }

    /// Returns whether that place's claim must stand aside. Ask in order of ticket.
    pub fn take(&mut self, ticket: u64, client: Option<ClientId>, spans: &[Span]) -> bool {
        let is_taken = self.open.as_ref().is_some_and(|siding| {
            self.round_trip(client) > Some(siding.slow_from)
                && siding.keys.opposed(spans).any(|marks| !marks.is_empty())
        });
        if let Some(siding) = self.open.as_mut().filter(|_| is_taken) {
            siding.keys.add(spans, Mark::FIRST_WAITER);
            siding.tickets.insert(ticket);
        }
        is_taken
    }

    /// The tickets whose time aside is over.
    pub fn close(&mut self, now: Time) -> BTreeSet<u64> {
        self.open.take_if(|it| it.closes <= now).map(|it| it.tickets).unwrap_or_default()
    }
}
