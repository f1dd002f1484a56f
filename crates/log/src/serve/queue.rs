//! The queue for conflicts. [`daybook_format::queue`] says what a place and a claim are.
//!
//! A first claim is granted once no conflicting one is ahead of it, held or waiting, so each key
//! is served in order of arrival and first claims never deadlock. A further claim waits only for
//! holders, since those who wait may be waiting for its own place.
//!
//! The leader has one thread, so an idle claim costs it nothing, and a large place goes in pieces.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::protocol::FromLog;
use daybook_format::protocol::LONGEST_WORK;
use daybook_format::queue::{
    Claim, Denial, LONGEST_SILENCE, MAX_LOCKED_WEIGHT, MAX_SPANS, MAX_TAKEN, MAX_TAKEN_BYTES, News,
    Note, Span,
};
use daybook_format::{KeyRange, Position, Proposed, Refusal, Time};
use serde::{Deserialize, Serialize};

use super::certifier::Certifier;
use super::lines::{Lines, Mark};
use crate::ClientId;
use crate::core::Core;

/// Past this weight in all, a claim needs the room of an idle holder, or else ends its own place.
const MAX_QUEUED_WEIGHT: usize = 2 * MAX_LOCKED_WEIGHT;
/// Claims up to this weight have some more room, which large ones cannot take from them.
const SMALL_WEIGHT: usize = 64;
/// The most that an heir is sent. It takes them in while every writer waits.
const MAX_BEQUEATHED_WEIGHT: usize = 2 * MAX_SPANS;
const ENDED: News = News { step: 0, answer: Err(Denial::Ended) };

/// A link, and a place's number on it.
pub type PlaceName = (Position, u64);

/// A place's locks, as a leader passes them to its heir.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bequest {
    pub process: u64,
    pub name: PlaceName,
    /// Each with its step, and what is left of its lease.
    locks: Vec<(u32, Claim)>,
}

#[derive(Debug)]
struct Held {
    claim: Claim,
    step: u32,
    lease_ends: Time,
}

#[derive(Debug)]
struct Place {
    name: PlaceName,
    /// `None` for an inherited place, until its projection speaks of it.
    client: Option<ClientId>,
    heard: Time,
    /// In order of step.
    held: Vec<Held>,
    wanted: Option<Claim>,
    /// Of `held` and `wanted`.
    weight: usize,
    /// The last step that was asked for, and its denial if it had one.
    step: u32,
    denial: Option<Denial>,
}

impl Place {
    fn has_lock(&self) -> bool {
        self.held.iter().any(|held| held.claim.is_lock)
    }

    /// Lets a lock on rows last as long as the first on a table, since its end would end that too.
    /// Returns its new end, if that is still to come.
    fn prolong(&mut self, step: u32, now: Time) -> Option<Time> {
        let is_on_table = |held: &&Held| held.claim.is_lock && !locks_rows(&held.claim);
        let ends = self.held.iter().find(is_on_table)?.lease_ends;
        let held = self.held.iter_mut().find(|held| held.step == step)?;
        (ends > now && locks_rows(&held.claim)).then(|| {
            held.lease_ends = ends;
            ends
        })
    }

    fn held_by(&self, step: u32) -> Option<&Held> {
        self.held.binary_search_by_key(&step, |held| held.step).ok().map(|at| &self.held[at])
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
    /// Of all of `places`.
    weight: usize,
    /// The held claims that may have a waiter: each one's end of lease, ticket and step.
    due: BTreeSet<(Time, u64, u32)>,
    /// Claims of ended places that are still in `lines`, where they hold nothing.
    leaving: VecDeque<(Claim, Mark)>,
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
            (None, Note::Join { step: 0, .. }) if is_new => self.admit(name),
            (None, Note::Leave { .. }) => return,
            (None, _) => return tell(core, Some(client), name, ENDED),
        };
        let place = self.places.get_mut(&ticket).expect("a ticket has a place");
        (place.heard, place.client) = (now, Some(client));
        match note {
            Note::Leave { .. } => self.remove(ticket),
            Note::Join { step, claim, .. } if is_new || step > place.step => {
                if claim.spans.len() > MAX_SPANS || place.wanted.is_some() && !place.has_lock() {
                    return self.evict(core, ticket);
                }
                place.step = step;
                self.withdraw(ticket);
                if !self.make_room(core, ticket, claim.weight()) {
                    return self.evict(core, ticket);
                }
                self.clear_away(claim.spans.len());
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

    fn admit(&mut self, name: PlaceName) -> u64 {
        self.last_ticket += 1;
        let (client, heard, held, wanted, denial) = Default::default();
        let place = Place { name, client, heard, held, wanted, weight: 0, step: 0, denial };
        let ticket =
            if planted("queue-served-backward") { !self.last_ticket } else { self.last_ticket };
        self.places.insert(ticket, place);
        self.tickets.insert(name, ticket);
        ticket
    }

    /// Ends the largest other places that have outstayed all their leases, until `weight` fits.
    fn make_room(&mut self, core: &mut Core, ticket: u64, weight: usize) -> bool {
        let reserve = if weight <= SMALL_WEIGHT { MAX_QUEUED_WEIGHT / 4 } else { 0 };
        while self.weight + weight > MAX_QUEUED_WEIGHT + reserve {
            let is_idle = |place: &Place| {
                place.wanted.is_none()
                    && place.held.last().is_some_and(|last| last.lease_ends <= core.now.time)
            };
            let idle = self.places.iter().filter(|&(&it, place)| it != ticket && is_idle(place));
            let Some((&largest, _)) = idle.max_by_key(|(_, place)| place.weight) else {
                return false;
            };
            self.evict(core, largest);
        }
        true
    }

    fn claim(&mut self, now: Time, ticket: u64, mut claim: Claim) {
        claim.spans.retain(|span| !span.range.is_empty());
        let is_blocked = self.blockers(ticket, &claim).next().is_some();
        let denial = match is_blocked {
            true if !claim.may_wait => Some(Denial::Taken(self.taken(ticket, &claim))),
            true if self.would_deadlock(ticket, &claim) => Some(Denial::Deadlock),
            _ => None,
        };
        let place = self.places.get_mut(&ticket).expect("a ticket has a place");
        place.denial = denial;
        if place.denial.is_some() {
            reached("log-claim-denied");
            self.answered.insert(ticket);
            return;
        }
        place.weight += claim.weight();
        self.weight += claim.weight();
        if !is_blocked {
            return self.hold(now, ticket, claim);
        }
        self.lines.add(&claim.spans, Mark::Waits(ticket));
        self.growing.extend((!place.held.is_empty()).then_some(ticket));
        self.answered.remove(&ticket);
        let holders =
            self.lines.opposed(&claim.spans).flat_map(|it| it.range(..Mark::FIRST_WAITER));
        for &mark in holders {
            if let Mark::Holds(holder, step) = mark
                && let Some(held) = self.places.get(&holder).and_then(|it| it.held_by(step))
            {
                self.due.insert((held.lease_ends, holder, step));
            }
        }
        self.places.get_mut(&ticket).expect("a ticket has a place").wanted = Some(claim);
    }

    /// Ends a place's wait, and leaves it what it holds. If a late note caused that, and the claim is
    /// still wanted, it is made again.
    fn withdraw(&mut self, ticket: u64) {
        let place = self.places.get_mut(&ticket).expect("a ticket has a place");
        if let Some(claim) = place.wanted.take() {
            place.denial = Some(Denial::Unheard);
            place.weight -= claim.weight();
            self.weight -= claim.weight();
            self.growing.remove(&ticket);
            self.release(&claim, Mark::Waits(ticket));
        }
    }

    fn hold(&mut self, now: Time, ticket: u64, claim: Claim) {
        let place = self.places.get_mut(&ticket).expect("a ticket has a place");
        let step = place.step;
        let lease_ends = now + claim.lease.min(Duration::from_secs(u32::MAX.into()));
        self.lines.add(&claim.spans, Mark::Holds(ticket, step));
        self.answered.insert(ticket);
        self.due.insert((lease_ends, ticket, step));
        place.held.push(Held { claim, step, lease_ends });
    }

    /// The places that this one must wait for, if it is to have `claim`.
    fn blockers<'a>(&'a self, ticket: u64, claim: &'a Claim) -> impl Iterator<Item = u64> {
        let is_first = self.places[&ticket].held.is_empty();
        let own = if is_first { Mark::Waits(ticket) } else { Mark::FIRST_WAITER };
        let ahead = claim.spans.iter().flat_map(move |span| {
            let marks = self.lines.opposed(std::slice::from_ref(span));
            let marks = marks.flat_map(move |marks| marks.range(..own));
            marks.filter(move |&&mark| !self.passes(claim, span, mark))
        });
        let ahead = ahead.map(|mark| mark.ticket());
        ahead.filter(move |other| *other != ticket && self.places.contains_key(other))
    }

    /// Whether this span of `claim` need not wait for `mark`, though the two conflict.
    fn passes(&self, claim: &Claim, span: &Span, mark: Mark) -> bool {
        passes_locks(claim, span) && is_held_lock(&self.places, mark)
    }

    /// The parts of `claim` that other places hold or wait for, as many as a denial has room for.
    fn taken(&self, ticket: u64, claim: &Claim) -> Vec<KeyRange> {
        let is_other = |it: &Mark| it.ticket() != ticket && self.places.contains_key(&it.ticket());
        let mut room = MAX_TAKEN_BYTES;
        let fits = |range: &KeyRange| {
            room = room.saturating_sub(range.start.len() + range.end.len());
            room > 0
        };
        let taken = claim.spans.iter().flat_map(|span| {
            self.lines.taken(span, move |mark| is_other(mark) && !self.passes(claim, span, *mark))
        });
        taken.take(MAX_TAKEN).take_while(fits).collect()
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
        self.weight -= place.weight;
        for Held { claim, step, lease_ends } in place.held {
            self.due.remove(&(lease_ends, ticket, step));
            if place.weight <= SMALL_WEIGHT {
                self.release(&claim, Mark::Holds(ticket, step));
            } else {
                self.leaving.push_back((claim, Mark::Holds(ticket, step)));
            }
        }
        place.wanted.iter().for_each(|claim| self.release(claim, Mark::Waits(ticket)));
    }

    /// Takes about `spans` of `leaving` out of the lines.
    fn clear_away(&mut self, mut spans: usize) {
        while let Some((claim, mark)) = self.leaving.pop_front_if(|_| spans > 0) {
            spans = spans.saturating_sub(claim.spans.len());
            self.release(&claim, mark);
        }
    }

    fn release(&mut self, claim: &Claim, mark: Mark) {
        self.lines.remove(&claim.spans, mark);
        self.note_fronts(&claim.spans);
        self.hopeful.extend(&self.growing);
    }

    fn note_fronts(&mut self, spans: &[Span]) {
        let places = &self.places;
        self.hopeful.extend(self.lines.fronts(spans, |mark| is_held_lock(places, mark)));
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

    /// The locks to pass on. `process_of` gives a link's process.
    pub fn bequeath(
        &self,
        now: Time,
        process_of: impl Fn(Position) -> Option<u64>,
    ) -> Vec<Bequest> {
        let mut room = MAX_BEQUEATHED_WEIGHT;
        let bequest = |place: &Place| {
            let process = process_of(place.name.0)?;
            let locks = place.held.iter().filter(|held| held.claim.is_lock);
            locks.clone().next()?;
            room = room.checked_sub(place.weight)?;
            let rest = |it: &Held| {
                (it.step, Claim { lease: it.lease_ends.since(now), ..it.claim.clone() })
            };
            Some(Bequest { process, name: place.name, locks: locks.map(rest).collect() })
        };
        self.places.values().filter_map(bequest).collect()
    }

    pub fn inherit(&mut self, now: Time, Bequest { name, locks, .. }: Bequest) {
        reached("log-locks-inherited");
        let highest = self.joined.entry(name.0).or_default();
        *highest = name.1.max(*highest);
        let ticket = self.admit(name);
        for (step, claim) in locks {
            let place = self.places.get_mut(&ticket).expect("a ticket has a place");
            (place.heard, place.step) = (now, step);
            place.weight += claim.weight();
            self.weight += claim.weight();
            self.hold(now, ticket, claim);
        }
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
        let is_other = |holder| Some(&holder) != own.flatten() && self.places.contains_key(&holder);
        let mut keys = proposal.writes.iter().map(|write| write.key(proposal.body));
        let held = keys.position(|key| self.lines.holders_of(key).any(is_other));
        held.map_or(Ok(()), |write| Err(Refusal::Held { write: write as u32 }))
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
        self.clear_away(MAX_SPANS);
        while let Some(ticket) = self.hopeful.pop_first() {
            let wanted = self.places.get(&ticket).and_then(|place| place.wanted.as_ref());
            if wanted.is_some_and(|claim| self.blockers(ticket, claim).next().is_none())
                && let Some(claim) = self.places.get_mut(&ticket).and_then(|it| it.wanted.take())
            {
                self.lines.remove(&claim.spans, Mark::Waits(ticket));
                self.growing.remove(&ticket);
                // A scan that waited behind it passes it now.
                let locked = if claim.is_lock { claim.spans.clone() } else { Vec::new() };
                self.hold(now, ticket, claim);
                self.note_fronts(&locked);
            }
        }
        while let Some(ticket) = self.answered.pop_first() {
            let Some(place) = self.places.get(&ticket) else { continue };
            let answer = match (place.denial.clone(), place.held.last()) {
                (None, Some(held)) => Ok(certifier.grant(&core.storage, &held.claim)),
                (denial, _) => Err(denial.unwrap_or(Denial::Taken(Vec::new()))),
            };
            tell(core, place.client, place.name, News { step: place.step, answer });
        }
    }

    fn sweep(&mut self, core: &mut Core) {
        let now = core.now.time;
        // For each place, whether it ends. If not, only its brief claims do.
        let silent = self.places.iter().filter(|(_, it)| now.since(it.heard) >= LONGEST_SILENCE);
        let mut lapsed: BTreeMap<_, _> = silent.map(|(&ticket, _)| (ticket, true)).collect();
        // The waiters that meet a holder only with joined spans, and so may not need its rows.
        let (mut unsure, mut exact) = (BTreeSet::new(), BTreeMap::new());
        let (mut stopped, mut overdue) = (BTreeMap::new(), Vec::new());
        while let Some(&(_, ticket, step)) = self.due.first().filter(|due| due.0 <= now) {
            self.due.pop_first();
            reached("log-lease-reviewed");
            let place = &self.places[&ticket];
            let claim = &place.held_by(step).expect("a claim that is due is held").claim;
            let marks =
                self.lines.opposed(&claim.spans).flat_map(|it| it.range(Mark::FIRST_WAITER..));
            let (mut seen, mut met) = (BTreeSet::new(), BTreeSet::new());
            let mut is_stopped = |waiter| {
                let find = || {
                    let wanted = self.places[&waiter].wanted.as_ref()?;
                    part_without(wanted, |span| passes_locks(wanted, span))
                };
                !claim.is_lock || meets(stopped.entry(waiter).or_insert_with(find), claim)
            };
            let others = marks.map(|it| it.ticket()).filter(|&it| it != ticket && seen.insert(it));
            let mut waiters = others.filter(|&it| is_stopped(it) && met.insert(it));
            let locks_rows = locks_rows(claim);
            let is_sure = |waiter| {
                let find = || {
                    let wanted = self.places[&waiter].wanted.as_ref()?;
                    part_without(wanted, |span| span.is_joined() || passes_locks(wanted, span))
                };
                !locks_rows || meets(exact.entry(waiter).or_insert_with(find), claim)
            };
            if waiters.any(is_sure) {
                overdue.push((ticket, step, claim.is_lock || !place.has_lock()));
            } else if !met.is_empty() {
                unsure.insert((ticket, met));
            }
        }
        for (ticket, step, ends_place) in overdue {
            match self.places.get_mut(&ticket).and_then(|it| it.prolong(step, now)) {
                Some(ends) => _ = self.due.insert((ends, ticket, step)),
                None => *lapsed.entry(ticket).or_default() |= ends_place,
            }
        }
        // Another of a holder's locks may end it, and then they lose nothing by waiting.
        unsure.retain(|(holder, _)| lapsed.get(holder) != Some(&true));
        for waiter in unsure.into_iter().flat_map(|(_, waiters)| waiters) {
            self.withdraw(waiter);
            self.answered.insert(waiter);
        }
        for (ticket, ends) in lapsed {
            if ends || planted("brief-claim-ends-locks") {
                reached("log-place-lapsed");
                self.evict(core, ticket);
            } else {
                reached("log-claim-lapsed");
                self.keep_only_locks(ticket);
            }
        }
    }

    fn keep_only_locks(&mut self, ticket: u64) {
        let place = self.places.get_mut(&ticket).expect("a ticket has a place");
        let brief: Vec<_> = place.held.extract_if(.., |held| !held.claim.is_lock).collect();
        let weight: usize = brief.iter().map(|held| held.claim.weight()).sum();
        place.weight -= weight;
        self.weight -= weight;
        for Held { claim, step, lease_ends } in brief {
            self.due.remove(&(lease_ends, ticket, step));
            self.release(&claim, Mark::Holds(ticket, step));
        }
    }
}

fn locks_rows(claim: &Claim) -> bool {
    claim.is_lock && claim.spans.iter().all(|span| span.range.as_single().is_some())
}

fn passes_locks(claim: &Claim, span: &Span) -> bool {
    !claim.is_lock && span.is_scan()
}

fn is_held_lock(places: &BTreeMap<u64, Place>, mark: Mark) -> bool {
    let Mark::Holds(ticket, step) = mark else { return false };
    places.get(&ticket).and_then(|place| place.held_by(step)).is_some_and(|held| held.claim.is_lock)
}

/// The other spans of `claim`, if any is left out.
fn part_without(claim: &Claim, is_left_out: impl Fn(&Span) -> bool) -> Option<Lines> {
    claim.spans.iter().any(&is_left_out).then(|| {
        let rest: Vec<_> = claim.spans.iter().filter(|span| !is_left_out(span)).cloned().collect();
        let mut lines = Lines::default();
        lines.add(&rest, Mark::FIRST_WAITER);
        lines
    })
}

/// Whether a waiter that conflicts with `held` does so in this part of its claim. `None` is all of it.
fn meets(part: &Option<Lines>, held: &Claim) -> bool {
    part.as_ref().is_none_or(|lines| lines.opposed(&held.spans).any(|marks| !marks.is_empty()))
}

fn tell(core: &mut Core, client: Option<ClientId>, (link, place): PlaceName, news: News) {
    if let Some(client) = client {
        core.out.client(client, FromLog::Place { link, place, news });
    }
}
