//! The queue for conflicts. [`daybook_format::queue`] says what a place and a claim are.
//!
//! A first claim is granted once no conflicting one is ahead of it, held or waiting, so each key
//! is served in order of arrival and first claims never deadlock. A further claim waits only for
//! holders, since those who wait may be waiting for its own place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::protocol::FromLog;
use daybook_format::protocol::LONGEST_WORK;
use daybook_format::queue::{Claim, Denial, LONGEST_SILENCE, MAX_SPANS, News, Note};
use daybook_format::{Position, Proposed, Refusal, Time};

use super::certifier::Certifier;
use super::lines::{Lines, Mark};
use crate::ClientId;
use crate::core::Core;

/// Past this many spans in all, a claim ends its place.
const MAX_QUEUED_SPANS: usize = 1 << 18;
const ENDED: News = News { step: 0, answer: Err(Denial::Ended) };

/// A link, and a place's number on it.
pub type PlaceName = (Position, u64);

#[derive(Debug)]
struct Place {
    name: PlaceName,
    client: ClientId,
    heard: Time,
    /// Each with the end of its lease.
    held: Vec<(Claim, Time)>,
    wanted: Option<Claim>,
    /// The last step that was asked for, and its denial if it had one.
    step: u32,
    denial: Option<Denial>,
}

impl Place {
    fn has_lock(&self) -> bool {
        self.held.iter().any(|(claim, _)| claim.is_lock)
    }
}

#[derive(Debug, Default)]
pub struct Queue {
    /// By ticket, which is the order of arrival.
    places: BTreeMap<u64, Place>,
    tickets: BTreeMap<PlaceName, u64>,
    last_ticket: u64,
    /// Each link's highest place. A late copy of a note must not bring an ended one back.
    joined: BTreeMap<Position, u64>,
    lines: Lines,
    spans: usize,
    /// The places that hold one claim and wait for another.
    growing: BTreeSet<u64>,
    /// Waiters that a departure may have let through.
    hopeful: BTreeSet<u64>,
    /// Places whose last step has an answer to send.
    answered: BTreeSet<u64>,
    swept: Time,
}

impl Queue {
    pub fn hear(&mut self, core: &mut Core, client: ClientId, link: Position, note: Note) {
        let (Note::Join { place, .. } | Note::Keep { place, .. } | Note::Leave { place }) = note;
        let (name, now) = ((link, place), core.now.time);
        let highest = self.joined.entry(link).or_default();
        let is_new = std::mem::replace(highest, place.max(*highest)) < place;
        let ticket = match (self.tickets.get(&name), &note) {
            (Some(&ticket), _) => ticket,
            (None, Note::Join { step: 0, .. }) if is_new => self.admit(name, client),
            (None, Note::Leave { .. }) => return,
            (None, _) => return tell(core, client, name, ENDED),
        };
        let place = self.places.get_mut(&ticket).expect("a ticket has a place");
        place.heard = now;
        match note {
            Note::Leave { .. } => self.remove(ticket),
            Note::Join { step, claim, .. } if is_new || step > place.step => {
                let spans = claim.spans.len();
                let fits = spans <= MAX_SPANS && self.spans + spans <= MAX_QUEUED_SPANS;
                if !fits || place.wanted.is_some() && !place.has_lock() {
                    return self.evict(core, ticket);
                }
                place.step = step;
                self.withdraw(ticket);
                self.claim(now, ticket, claim);
            }
            Note::Keep { awaited: Some(step), .. } if step > place.step => {
                reached("log-claim-unheard");
                (place.step, place.denial) = (step, Some(Denial::Unheard));
                self.withdraw(ticket);
                self.answered.insert(ticket);
            }
            Note::Keep { awaited: None, .. } if place.has_lock() => self.withdraw(ticket),
            Note::Keep { awaited: Some(_), .. } if place.wanted.is_none() => {
                self.answered.insert(ticket);
            }
            Note::Join { .. } | Note::Keep { .. } => {}
        }
    }

    fn admit(&mut self, name: PlaceName, client: ClientId) -> u64 {
        self.last_ticket += 1;
        let (heard, held) = Default::default();
        let place = Place { name, client, heard, held, wanted: None, step: 0, denial: None };
        let ticket =
            if planted("queue-served-backward") { !self.last_ticket } else { self.last_ticket };
        self.places.insert(ticket, place);
        self.tickets.insert(name, ticket);
        ticket
    }

    fn claim(&mut self, now: Time, ticket: u64, mut claim: Claim) {
        claim.spans.retain(|span| !span.range.is_empty());
        let is_blocked = self.blockers(ticket, &claim).next().is_some();
        let denial = match is_blocked {
            true if !claim.may_wait => Some(Denial::Taken),
            true if self.would_deadlock(ticket, &claim) => Some(Denial::Deadlock),
            _ => None,
        };
        let place = self.places.get_mut(&ticket).expect("a ticket has a place");
        place.denial = denial;
        if denial.is_some() {
            reached("log-claim-denied");
            self.answered.insert(ticket);
            return;
        }
        self.spans += claim.spans.len();
        if !is_blocked {
            return self.hold(now, ticket, claim);
        }
        self.lines.add(&claim.spans, Mark::Waits(ticket));
        self.growing.extend((!place.held.is_empty()).then_some(ticket));
        self.answered.remove(&ticket);
        place.wanted = Some(claim);
    }

    /// Ends a place's wait, and leaves it what it holds. If a late note caused that, and the claim is
    /// still wanted, it is made again.
    fn withdraw(&mut self, ticket: u64) {
        let place = self.places.get_mut(&ticket).expect("a ticket has a place");
        if let Some(claim) = place.wanted.take() {
            place.denial = Some(Denial::Unheard);
            self.growing.remove(&ticket);
            self.release(&claim, Mark::Waits(ticket));
        }
    }

    fn hold(&mut self, now: Time, ticket: u64, claim: Claim) {
        self.lines.add(&claim.spans, Mark::Holds(ticket));
        self.answered.insert(ticket);
        let ends = now + claim.lease.min(Duration::from_secs(u32::MAX.into()));
        self.places.get_mut(&ticket).expect("a ticket has a place").held.push((claim, ends));
    }

    /// The places that this one must wait for, if it is to have `claim`.
    fn blockers<'a>(&'a self, ticket: u64, claim: &'a Claim) -> impl Iterator<Item = u64> {
        let is_first = self.places[&ticket].held.is_empty();
        let own = if is_first { Mark::Waits(ticket) } else { Mark::FIRST_WAITER };
        let ahead = self.lines.opposed(&claim.spans).flat_map(move |marks| marks.range(..own));
        ahead.map(|mark| mark.ticket()).filter(move |&other| other != ticket)
    }

    fn would_deadlock(&self, ticket: u64, claim: &Claim) -> bool {
        if self.places[&ticket].held.is_empty() {
            return false;
        }
        let (mut next, mut seen): (Vec<_>, _) =
            (self.blockers(ticket, claim).collect(), BTreeSet::new());
        while let Some(other) = next.pop() {
            if seen.insert(other)
                && let Some(wanted) = &self.places[&other].wanted
            {
                next.extend(self.blockers(other, wanted));
            }
        }
        seen.contains(&ticket)
    }

    fn remove(&mut self, ticket: u64) {
        let place = self.places.remove(&ticket).expect("a ticket has a place");
        self.tickets.remove(&place.name);
        self.growing.remove(&ticket);
        place.held.iter().for_each(|(claim, _)| self.release(claim, Mark::Holds(ticket)));
        place.wanted.iter().for_each(|claim| self.release(claim, Mark::Waits(ticket)));
    }

    fn release(&mut self, claim: &Claim, mark: Mark) {
        self.spans -= claim.spans.len();
        self.lines.remove(&claim.spans, mark);
        self.hopeful.extend(self.lines.fronts(&claim.spans).chain(self.growing.iter().copied()));
    }

    fn evict(&mut self, core: &mut Core, ticket: u64) {
        let Place { client, name, .. } = self.places[&ticket];
        self.remove(ticket);
        tell(core, client, name, ENDED);
    }

    pub fn allow_silence(&mut self, link: Position, now: Time, silence: Duration) {
        let own = self.places.values_mut().filter(|place| place.name.0 == link);
        own.for_each(|place| place.heard = now + silence.min(LONGEST_WORK));
    }

    /// Passes a link's places to the one that replaces it.
    pub fn relink(&mut self, earlier: Position, link: Position) {
        let own = self.places.iter_mut().filter(|(_, place)| place.name.0 == earlier);
        for (&ticket, place) in own.filter(|_| !planted("reconnection-ends-locks")) {
            self.tickets.remove(&place.name);
            place.name.0 = link;
            self.tickets.insert(place.name, ticket);
        }
        let highest = self.joined.remove(&earlier);
        self.joined.extend(highest.map(|highest| (link, highest)));
    }

    /// Refuses a proposal whose place has ended, or that writes what another place holds.
    pub fn check(&self, link: Position, proposal: &Proposed<'_>) -> Result<(), Refusal> {
        let own = proposal.place.map(|place| self.tickets.get(&(link, place)));
        if own == Some(None) && !planted("lapsed-lock-commits") {
            return Err(Refusal::Lapsed);
        }
        if self.lines.is_empty() || planted("held-row-written") {
            return Ok(());
        }
        let keys = proposal.writes.iter().map(|write| write.key(proposal.body));
        let mut holders = keys.flat_map(|key| self.lines.holders_of(key));
        if holders.any(|holder| Some(&holder) != own.flatten()) {
            return Err(Refusal::Held);
        }
        Ok(())
    }

    /// A proposal that names this place has been accepted.
    pub fn used(&mut self, name: PlaceName) {
        if let Some(&ticket) = self.tickets.get(&name)
            && self.places[&ticket].has_lock()
        {
            self.remove(ticket);
        }
    }

    /// Ends the places whose time is up, grants what can now be granted, and says so.
    pub fn advance(&mut self, core: &mut Core, certifier: &Certifier) {
        let now = core.now.time;
        if !self.places.is_empty() && now.since(self.swept) >= crate::TICK {
            // This replica's own pause is not the others' silence.
            if now.since(std::mem::replace(&mut self.swept, now)) >= LONGEST_SILENCE / 4 {
                self.places.values_mut().for_each(|place| place.heard = place.heard.max(now));
            }
            self.sweep(core);
        }
        while let Some(ticket) = self.hopeful.pop_first() {
            let wanted = self.places.get(&ticket).and_then(|place| place.wanted.as_ref());
            if wanted.is_some_and(|claim| self.blockers(ticket, claim).next().is_none())
                && let Some(claim) = self.places.get_mut(&ticket).and_then(|it| it.wanted.take())
            {
                self.lines.remove(&claim.spans, Mark::Waits(ticket));
                self.growing.remove(&ticket);
                self.hold(now, ticket, claim);
            }
        }
        while let Some(ticket) = self.answered.pop_first() {
            let Some(place) = self.places.get(&ticket) else { continue };
            let answer = match (place.denial, place.held.last()) {
                (None, Some((claim, _))) => Ok(certifier.grant(&core.storage, claim)),
                (denial, _) => Err(denial.unwrap_or(Denial::Taken)),
            };
            tell(core, place.client, place.name, News { step: place.step, answer });
        }
    }

    fn sweep(&mut self, core: &mut Core) {
        let now = core.now.time;
        let mut lapsed = Vec::new();
        for (&ticket, place) in &self.places {
            let is_wanted = |claim: &Claim| {
                let opposed = self.lines.opposed(&claim.spans);
                opposed
                    .flat_map(|it| it.range(Mark::FIRST_WAITER..))
                    .any(|it| it.ticket() != ticket)
            };
            let over = place.held.iter().filter(|(claim, ends)| now >= *ends && is_wanted(claim));
            let is_lock_over = over.map(|(claim, _)| claim.is_lock).max();
            if now.since(place.heard) >= LONGEST_SILENCE {
                lapsed.push((ticket, false));
            } else if let Some(is_lock_over) = is_lock_over {
                lapsed.push((ticket, !is_lock_over && place.has_lock()));
            }
        }
        for (ticket, keeps_locks) in lapsed {
            if keeps_locks && !planted("brief-claim-ends-locks") {
                reached("log-claim-lapsed");
                self.keep_only_locks(ticket);
            } else {
                reached("log-place-lapsed");
                self.evict(core, ticket);
            }
        }
    }

    fn keep_only_locks(&mut self, ticket: u64) {
        let held = &mut self.places.get_mut(&ticket).expect("a ticket has a place").held;
        let brief: Vec<_> = held.extract_if(.., |(claim, _)| !claim.is_lock).collect();
        brief.iter().for_each(|(claim, _)| self.release(claim, Mark::Holds(ticket)));
        // Claims may overlap, and a place has one mark in a line.
        for (lock, _) in &self.places[&ticket].held {
            self.lines.add(&lock.spans, Mark::Holds(ticket));
        }
    }
}

fn tell(core: &mut Core, client: ClientId, (link, place): PlaceName, news: News) {
    core.out.client(client, FromLog::Place { link, place, news });
}
