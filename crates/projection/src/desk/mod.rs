//! The desk: the state that clients and the driver share, under one briefly held lock.

mod backpressure;
mod clock;
mod commit_points;
mod contacts;
mod groups;
mod kinship;
mod large_entry;
mod link;
mod roll_call;
mod round_trip;
mod tally;
mod vigil;
mod waiter;

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::poll::{Footprint, Standing};
use daybook_format::probe::{planted, reached};
use daybook_format::protocol::{Answer, Leadership, Query, ToLog};
use daybook_format::{Header, Kind, LogId, Position, Refusal, Time, Timestamp, Tip};
use daybook_store::View;

use crate::{Config, Effect, Failure, ProposalTimes, Repairs, State};
use backpressure::Backpressure;
pub(crate) use commit_points::CommitPoint;
use commit_points::{Ask, CommitPoints};
use contacts::{Contacts, OUT_OF_REACH};
use groups::Groups;
pub(crate) use groups::{Call, Loser, MAX_RUNNING, Permit, Proposed, Seat, Uncommitted};
use kinship::Uncompared;
use large_entry::LargeEntry;
use link::Link;
pub(crate) use link::{Places, Verdict};
use roll_call::RollCall;
use round_trip::RoundTrip;
use vigil::{LONG_MESSAGE_BYTES, Vigil};
pub(crate) use waiter::{Reply, Waiter};

/// A projection further behind than this makes its clients wait until it has applied their
/// writes. So writers cannot run away from the projections.
const NOTICE_LEAD_ENTRIES: u64 = 50_000;

pub(crate) struct Desk {
    logs: u8,
    freshness: Duration,
    state: State,
    /// What clients read. Invariant: while `state` is `Serving`, its tip never moves backward,
    /// and is at least as far as any that this projection has ever served.
    view: View,
    /// The highest commit point heard of.
    commit: Position,
    /// The leader of the highest term heard to have one.
    leadership: Leadership,
    commit_points: CommitPoints,
    contacts: Contacts,
    /// The leader wants to know which replicas are in reach.
    owes_poll: bool,
    vigil: Vigil,
    /// Left here for the feed, which may be busy.
    pub new_placement: Option<crate::Placement>,
    /// The last time that the log's clocks were heard to agree on.
    clock: Option<clock::Agreed>,
    round_trip: RoundTrip,
    link: Link,
    backpressure: Backpressure,
    groups: Groups,
    roll_call: RollCall,
    /// Set while a damaged store is emptied and filled again. It keeps `state` from returning to `Serving`.
    repairing: bool,
    /// Whether a fresh commit point has shown that the log is no shorter than the store.
    has_met_log: bool,
    uncompared: Option<Uncompared>,
    /// Each waits to be serving at a position. The second part only makes keys differ.
    positions: BTreeMap<(Position, u64), Waiter<View>>,
    queries: BTreeMap<u64, Waiter<Answer>>,
    next_number: u64,
    outbox: Vec<Effect>,
    /// Whether the host has been woken since the last flush.
    woken: bool,
    pub conflicts: u64,
    pub repairs: Repairs,
    pub large_entry: LargeEntry,
}

impl Desk {
    pub fn new(config: &Config, view: View) -> Self {
        let mut roll_call = RollCall::new(config.freshness);
        roll_call.set_members(config.id, &config.peers);
        let first_number = config.process >> 1;
        Self {
            roll_call,
            repairing: false,
            has_met_log: false,
            uncompared: Uncompared::new(view.tip(), first_number),
            logs: config.logs,
            freshness: config.freshness.min(config.own_freshness),
            state: State::Recovering,
            commit: view.tip().position,
            view,
            leadership: Leadership::default(),
            commit_points: CommitPoints::new(config.process),
            contacts: Contacts::default(),
            owes_poll: false,
            vigil: Vigil::new(),
            new_placement: None,
            clock: None,
            round_trip: RoundTrip::default(),
            link: Link::new(config),
            backpressure: Backpressure::default(),
            groups: Groups::default(),
            positions: BTreeMap::new(),
            queries: BTreeMap::new(),
            next_number: first_number,
            outbox: Vec::new(),
            woken: false,
            conflicts: 0,
            repairs: Repairs::default(),
            large_entry: LargeEntry::default(),
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn commit(&self) -> Position {
        self.commit
    }

    pub fn leader(&self) -> Option<LogId> {
        self.leadership.leader
    }

    pub fn pending_writes(&self) -> usize {
        self.link.pending()
    }

    pub fn proposal_times(&self) -> ProposalTimes {
        self.link.times
    }

    pub fn staleness(&self, now: Time) -> Option<Duration> {
        self.commit_points.complete_at().map(|time| now.since(time))
    }

    pub fn clock(&self) -> Option<clock::Agreed> {
        self.clock
    }

    pub fn patience(&self) -> Duration {
        self.round_trip.patience()
    }

    pub fn distance(&self) -> Option<Duration> {
        self.round_trip.distance()
    }

    /// The view, if it may be shown and has reached `position`.
    pub fn serving(&self, position: Position) -> Option<&View> {
        (self.state == State::Serving && self.view.tip().position >= position).then_some(&self.view)
    }

    /// As [`Desk::serving`], and recent enough to have any horizon or revocation in force.
    pub fn serving_lately(&self, position: Position, now: Time) -> Option<&View> {
        let lately = self.staleness(now).is_some_and(|staleness| staleness < self.freshness);
        self.serving(position).filter(|_| lately || planted("endless-freshness"))
    }

    /// Whether a login would fail. One that finds the view stale asks the log, so a very short
    /// `freshness` alone stops nobody.
    pub fn is_cut_off(&self, now: Time) -> bool {
        self.staleness(now).is_none_or(|age| age >= self.freshness.max(Duration::from_secs(2)))
    }

    /// A query whose footprint no poll would carry would only run twice.
    pub fn for_early_read(&self) -> Option<&View> {
        self.serving(Position::ORIGIN).filter(|_| self.commit_points.has_room_for_footprint())
    }

    /// A number that no other ask of this process, or of an earlier one, has.
    pub fn number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    /// Call it after each new proposal.
    pub fn has_proposals_due(&mut self, now: Time) -> bool {
        self.link.time_proposals(now);
        self.link.is_due(now)
    }

    /// Whether the caller is the first to leave work since the last flush.
    pub fn needs_waking(&mut self) -> bool {
        !std::mem::replace(&mut self.woken, true)
    }
}

/// Requests from clients.
impl Desk {
    pub fn await_position(&mut self, position: Position, deadline: Time) -> Reply<View> {
        let (waiter, reply) = Waiter::until(deadline);
        if let Some(view) = self.serving(position) {
            waiter.answer(view.clone());
        } else {
            let number = self.number();
            self.positions.insert((position, number), waiter);
        }
        reply
    }

    pub fn await_commit_point(
        &mut self,
        footprint: Option<Footprint>,
        deadline: Time,
    ) -> Reply<CommitPoint> {
        self.commit_points.wait(footprint, deadline)
    }

    pub fn places(&mut self) -> &mut Places {
        self.link.places()
    }

    pub fn groups(&mut self) -> &mut Groups {
        &mut self.groups
    }

    /// Ends a member's part in its group. The next may then run on its `writes`.
    pub fn pass_on(&mut self, seat: Seat, writes: Proposed, now: Time) {
        if let Some(place) = self.groups.pass_on(seat, writes, now) {
            self.places().leave(place);
        }
    }

    pub fn roll_call(&mut self) -> &mut RollCall {
        &mut self.roll_call
    }

    pub fn ask_mark(&mut self, after: Timestamp) {
        self.outbox.extend(self.leader().map(|to| Effect::ToLog(to, ToLog::AskMark { after })));
    }

    pub fn query(&mut self, to: LogId, query: Query, deadline: Time) -> Reply<Answer> {
        let (ask, (waiter, reply)) = (self.number(), Waiter::until(deadline));
        self.queries.insert(ask, waiter);
        self.outbox.push(Effect::ToLog(to, ToLog::Query { ask, query }));
        reply
    }
}

/// News from the driver.
impl Desk {
    pub fn flush(&mut self, now: Time, effects: &mut Vec<Effect>) {
        self.woken = false;
        if matches!(self.state, State::Failed(_)) {
            self.outbox.clear();
            return;
        }
        effects.append(&mut self.outbox);
        effects.extend(self.uncompared.as_mut().and_then(|it| it.question(now, self.logs)));
        self.roll_call.flush(now, self.leader(), effects);
        if let (Some(leader), State::Serving) = (self.leader(), &self.state) {
            self.link.flush(now, |message| {
                if matches!(message, ToLog::Propose { .. } | ToLog::ProposeAhead { .. })
                    && message.payload_bytes() >= LONG_MESSAGE_BYTES
                {
                    self.vigil.sent_long_message(self.commit_points.next_number());
                }
                effects.push(Effect::ToLog(leader, message));
            });
            if self.link.pending() > 0 {
                self.backpressure.proposed = Some(now);
            }
            if let Some(link) = self.link.position()
                && self.backpressure.is_due(now, self.commit_points.lag(now))
            {
                effects.push(Effect::ToLog(leader, ToLog::Behind { link }));
            }
        }
        self.link.time_proposals(now);
        let applied = self.view.tip().position;
        let owes_poll = std::mem::take(&mut self.owes_poll);
        let poll = match self.vigil.take_poll(|| self.round_trip.usual()) || owes_poll {
            true => Some(self.commit_points.send(now, applied)),
            false => self.commit_points.poll(now, applied),
        };
        if let Some((ask, footprints)) = poll {
            // The leader's goes first, since no answer can stand in for its own.
            let leader = self.leader();
            effects.extend(leader.map(|log| Effect::ToLog(log, ToLog::Poll { ask, footprints })));
            let others = (0..self.logs).map(LogId).filter(|&log| Some(log) != leader);
            let poll = ToLog::Poll { ask, footprints: Vec::new() };
            effects.extend(others.map(|log| Effect::ToLog(log, poll.clone())));
        }
        if let Some(ask) = self.commit_points.ask(now, applied) {
            let leader = self.leader().filter(|_| !self.commit_points.is_searching(now));
            let asked = (0..self.logs).map(LogId).filter(|&log| leader.is_none_or(|to| to == log));
            effects.extend(asked.map(|log| Effect::ToLog(log, ToLog::AskCommit { ask })));
            if self.state == State::Serving {
                let report = ToLog::Pace { applied };
                effects.extend(self.leader().map(|log| Effect::ToLog(log, report)));
            }
            if leader.is_none() && self.link.pending() > 0 {
                let others = (0..self.logs).map(LogId).filter(|&log| Some(log) != self.leader());
                effects.extend(others.map(|log| Effect::ToLog(log, self.link.open_next())));
            }
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.vigil.tick(now, self.link.pending() > 0 || !self.commit_points.silence(now).is_zero());
        self.end_overdue_waits(now);
    }

    pub fn end_waits_to_catch_up(&mut self) {
        self.commit_points.expire(Time(u64::MAX));
        self.positions.clear();
    }

    pub fn heard_of(&mut self, leadership: Leadership) {
        let known = leadership.leader.is_some_and(|leader| leader.0 < self.logs);
        if known && (leadership.term > self.leadership.term || self.leader().is_none()) {
            self.leader().into_iter().for_each(|old| self.vigil.change_leader(old));
            self.leadership = leadership;
            self.link.leader_changed(leadership.term);
            self.commit_points.hurry();
            self.vigil.rest_until(self.commit_points.next_number());
        }
    }

    /// A message, or part of one, has come from that replica.
    pub fn heard_from(&mut self, log: LogId) {
        self.vigil.hear_replica(log);
        if self.leader() == Some(log) {
            self.vigil.hear();
        }
    }

    pub fn heard_of_long_work(&mut self, now: Time, log: LogId) {
        if self.leader() == Some(log) {
            self.link.held_up_at = now;
            self.vigil.rest_until(self.commit_points.next_number());
        }
    }

    /// Takes a follower's word on who leads, and tells it if that leader is out of reach. The
    /// leader is told too, since it may hear the asks whose answers are lost.
    pub fn redirected(&mut self, now: Time, follower: LogId, leadership: Leadership) {
        self.heard_of(leadership);
        self.contacts.hear_redirect(now, follower);
        if let Some(leader) = leadership.leader.filter(|_| leadership == self.leadership)
            && self.has_lost(now, leader)
        {
            reached("leader-out-of-reach");
            let complaint = |to| Effect::ToLog(to, ToLog::Stranded { term: leadership.term });
            self.outbox.extend([leader, follower].map(complaint));
        }
    }

    /// Tells that replica whom the last polls reached, and polls again for its next question.
    pub fn asked_for_reach(&mut self, now: Time, log: LogId) {
        self.outbox.push(Effect::ToLog(log, ToLog::Reach(self.contacts.in_reach(now))));
        self.owes_poll = true;
    }

    fn has_lost(&self, now: Time, leader: LogId) -> bool {
        self.vigil.has_lost_leader(self.patience())
            || (self.commit_points.silence(now) >= OUT_OF_REACH
                && self.contacts.has_lost(now, leader))
    }

    pub fn contacts(&mut self) -> &mut Contacts {
        &mut self.contacts
    }

    pub fn heard_commit(&mut self, commit: Position) {
        self.commit = self.commit.max(commit);
    }

    pub fn disconnected(&mut self, log: LogId) {
        self.contacts.set_connected(log, false);
        if self.leader() == Some(log) {
            self.link.abandon();
            self.vigil.lose_connection();
        }
    }

    pub fn link(&mut self) -> &mut Link {
        &mut self.link
    }

    pub fn refused(&mut self, now: Time, link: Position, refusals: Vec<(u64, Refusal)>) {
        for (sequence, refusal) in refusals {
            match refusal {
                Refusal::Conflict { .. } => self.conflicts += 1,
                Refusal::TooOld { .. } => self.backpressure.too_old = Some(now),
                Refusal::Busy | Refusal::Held { .. } | Refusal::Lapsed | Refusal::Malformed => {}
            }
            self.link.refused(link, sequence, refusal);
        }
    }

    /// Takes the leader's notice that proposals have committed. Returns verdicts, as `applied` does.
    pub fn committed(
        &mut self,
        link: Position,
        commits: &[(u64, Position)],
        times: &[(Position, Timestamp)],
    ) -> Vec<(Waiter<Verdict>, Verdict)> {
        let furthest = self.view.tip().position.plus(NOTICE_LEAD_ENTRIES);
        let near = commits.iter().take_while(|(_, position)| *position <= furthest);
        let settle = |&(sequence, position)| {
            self.heard_commit(position);
            let (_, time) =
                *times[..times.partition_point(|&(from, _)| from <= position)].last()?;
            Some((self.link.take_on_notice(link, sequence)?, Verdict::Committed(position, time)))
        };
        near.filter_map(settle).collect()
    }

    pub fn answered(&mut self, ask: u64, answer: Answer) {
        if let Some(waiter) = self.queries.remove(&ask) {
            waiter.answer(answer);
        } else if let Some(store) = self.uncompared.as_mut().filter(|it| it.ask == ask) {
            let ours = store.tip;
            match answer {
                // It has no entries, so two tips that differ have been garbled.
                Answer::Entries(it) if it.before == it.after => {
                    self.compare(ours, it.after).unwrap_or_else(|failure| self.fail(failure))
                }
                _ => store.refusals += u32::from(self.has_met_log),
            }
        }
    }

    /// Compares a tip of the store with a committed one, if they are at one position.
    fn compare(&mut self, ours: Tip, theirs: Tip) -> Result<(), Failure> {
        let position = ours.position;
        if ours == theirs {
            self.uncompared = None;
        } else if position == theirs.position {
            return Err(Failure::Diverged { position, ours: ours.hash, theirs: theirs.hash });
        }
        Ok(())
    }

    pub fn commit_point(&mut self, now: Time, ask: u64, commit: Tip, clock: Option<Timestamp>) {
        let Some(ask) = self.commit_points.take(ask) else { return };
        self.round_trip.record(now.since(ask.sent));
        (self.link.patience, self.link.distance) = (self.patience(), self.distance());
        self.accept(now, &ask, (commit, clock), &[]);
    }

    pub fn polled(&mut self, now: Time, ask: u64, from: LogId, standing: Standing) {
        self.heard_of(standing.leadership);
        self.contacts.hear_polled(now, from);
        if let Some(report) = self.commit_points.polled(ask, (from, standing), self.logs)
            && let Some(ask) = self.commit_points.take(ask)
        {
            self.accept(now, &ask, (report.commit, report.clock), &report.unchanged);
        }
    }

    /// Takes a commit point that is known to be fresh.
    fn accept(
        &mut self,
        now: Time,
        ask: &Ask,
        (commit, clock): (Tip, Option<Timestamp>),
        unchanged: &[bool],
    ) {
        let (applied, position) = (self.view.tip(), commit.position);
        if position < ask.applied {
            return self.fail(Failure::LogRolledBack { applied: ask.applied, commit: position });
        }
        if let Err(failure) = self.compare(applied, commit) {
            return self.fail(failure);
        }
        self.has_met_log = true;
        self.vigil.answered(ask.number);
        self.heard_commit(position);
        self.clock =
            clock.map(|time| clock::Agreed { time, asked: ask.sent, heard: now }).or(self.clock);
        self.commit_points.answered(now, ask, (position, clock), unchanged);
        self.take_stock(now);
    }

    /// Publishes a view, with the headers of the entries that it adds. Returns the verdicts
    /// that follow, for the caller to give once it has let go of the lock.
    pub fn applied(
        &mut self,
        now: Time,
        view: View,
        headers: &[Header],
    ) -> Vec<(Waiter<Verdict>, Verdict)> {
        let (old, new) = (self.view.tip().position, view.tip().position);
        assert!(old <= new, "applied moved backward: {old} to {new}");
        self.view = view;
        if old < new {
            self.backpressure.applied = Some(now);
            self.large_entry.advanced(now, old);
            // The feed applies only entries that join on.
            self.uncompared = None;
        }
        self.heard_commit(new);
        let mut settled = Vec::new();
        for header in headers {
            match header.kind {
                Kind::Transaction { link, .. } if self.link.position() != Some(link) => {}
                _ => self.link.applied(header, &mut settled),
            }
        }
        self.take_stock(now);
        settled
    }

    /// Publishes a view that came from a peer, or an emptied one.
    pub fn replaced(&mut self, now: Time, view: View) {
        if view.tip().position < self.view.tip().position {
            self.stop_serving();
        }
        (self.view, self.uncompared) = (view, None);
        self.link.skipped_entries();
        self.take_stock(now);
    }

    /// Answers nothing until [`Desk::end_repair`].
    pub fn begin_repair(&mut self) {
        self.stop_serving();
        self.repairing = true;
    }

    pub fn has_met_log(&self) -> bool {
        self.has_met_log
    }

    /// Whether the log has shown, by its hash, that it has all that the store holds.
    pub fn is_of_log(&self) -> bool {
        self.uncompared.is_none() && !matches!(self.state, State::Failed(_))
    }

    /// Whether the log is as long as the store, and cannot give its hash there.
    pub fn cannot_compare(&self) -> bool {
        self.uncompared.as_ref().is_some_and(Uncompared::is_out_of_reach)
            && !matches!(self.state, State::Failed(_))
    }

    /// The log may have lost entries since it last showed them.
    pub fn compare_again(&mut self) {
        self.has_met_log = false;
        self.uncompared = Uncompared::new(self.view.tip(), self.number());
        self.stop_serving();
    }

    pub fn is_repairing(&self) -> bool {
        self.repairing
    }

    pub fn end_repair(&mut self, now: Time) {
        self.repairing = false;
        self.take_stock(now);
    }

    /// Answers nothing more until a commit point asked for from now on has been applied.
    fn stop_serving(&mut self) {
        if self.state == State::Serving {
            reached("serving-suspended");
            self.state = State::Recovering;
        }
        self.commit_points.start_over();
    }

    pub fn fail(&mut self, failure: Failure) {
        if !matches!(self.state, State::Failed(_)) {
            reached("projection-failed");
            self.state = State::Failed(failure);
        }
        let never = Time(u64::MAX);
        self.end_waits_to_catch_up();
        self.groups = Groups::default();
        self.link.expire(never, None);
        self.queries.clear();
    }

    /// Notes the commit points that have been applied, and starts serving once it has caught up.
    fn take_stock(&mut self, now: Time) {
        let applied = self.view.tip().position;
        self.commit_points.applied(now, applied);
        let caught_up = self.commit_points.has_caught_up(now) || planted("serve-before-catch-up");
        if self.state == State::Recovering && caught_up && !self.repairing {
            self.state = State::Serving;
        }
        while self.state == State::Serving
            && let Some(first) = self.positions.first_entry().filter(|e| e.key().0 <= applied)
        {
            first.remove().answer(self.view.clone());
        }
    }
}
