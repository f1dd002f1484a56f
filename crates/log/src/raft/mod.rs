//! Consensus: Raft with pre-vote and check-quorum, and quorums that allow for old disks.
//!
//! A committed entry is never lost, for three reasons:
//!
//! 1. A term has at most one leader, since any two quorums share a replica that votes once in it.
//! 2. An entry commits when a quorum has synced it in the term that wrote it, or has so synced a
//!    later one (`leader`).
//! 3. A replica votes only for a log at least as complete as its own (`election`). The quorum that
//!    elects shares a replica with the one that committed, so every later leader has the entry.
//!
//! Each needs the shared replica to remember. One whose disk may be old cannot promise that, so it
//! takes a new incarnation and counts toward no majority until it is confirmed ([`Core::is_quorum`]).
//! Nothing here needs a clock to be right: timers decide only when an election is tried.
//!
//! This file routes messages and changes roles. `crates/log/README.md` lists the rules.

mod election;
mod follower;
mod handover;
mod invariants;
mod leader;
mod liveness;
mod pace;
mod progress;
mod retired;
mod slowness;
mod streak;

use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::protocol::Leadership;
use daybook_format::{Incarnation, LogId, Position, Term, Time};
use rand::Rng;

pub use election::is_blank_under_leader;
pub use leader::Leader;

use crate::core::{Core, Latencies, Member, ignores_incarnations, is_clearly_slower};
use crate::hard_state::HardState;
use crate::message::{Holding, Ping, Says};
use crate::serve::{Bequest, KeyTable};
use crate::storage::vote::Vote;
use crate::{LogError, Measurements, Role, Trouble};
use election::{Cause, Election, Voter};
use follower::Follower;
use invariants::Observed;
use retired::{PROBATION, RetiredPeers};
use slowness::Slowness;

/// No replica misses this many elections. Terms never fall, so one absurd term that was believed
/// could leave the cluster none to elect a leader in.
const MAX_TERM_JUMP: u64 = 1 << 32;

#[derive(Debug)]
pub struct Raft {
    pub leader: Option<Box<Leader>>,
    /// The leader has it, while there is one.
    key_table: KeyTable,
    /// The last leader's locks, while this replica stands as its heir.
    inheritance: Vec<Bequest>,
    follower: Follower,
    election: Election,
    /// Stopping: it will not lead again.
    pub is_retiring: bool,
    stepped_at: Time,
    was_paused: bool,
    retired: RetiredPeers,
    slowness: Slowness,
    /// Until then, this term's leader is not listened to. While its appends kept arriving, each
    /// candidate's log would be out of date by the time that it was compared.
    shuns_until: Time,
    observed: Observed,
}

impl Raft {
    pub fn new(core: &mut Core) -> Self {
        Self {
            leader: None,
            key_table: KeyTable::new(&core.config.sizes),
            inheritance: Vec::new(),
            follower: Follower::default(),
            election: Election::new(core),
            is_retiring: false,
            stepped_at: core.now.time,
            was_paused: false,
            retired: RetiredPeers::default(),
            slowness: Slowness::default(),
            shuns_until: Time::default(),
            observed: Observed::of(core, false),
        }
    }

    pub fn leadership(&self, core: &Core) -> Leadership {
        let leader =
            if self.leader.is_some() { Some(core.config.id) } else { self.election.leader() };
        Leadership { term: core.term(), leader }
    }

    pub fn role(&self) -> Role {
        match self.leader {
            Some(_) => Role::Leader,
            None if self.election.is_campaigning() => Role::Candidate,
            None => Role::Follower,
        }
    }

    pub(crate) fn holding(&self, core: &Core, ask: u64) -> Holding {
        let leader_last = self.leader.as_ref().map(|_| core.storage.last().position);
        let durable = match self.leader {
            _ if !core.counts(core.member()) => Position::ORIGIN,
            Some(_) => core.held(),
            None => self.follower.durable(core),
        };
        // A replaced process may be stopped at any time, and its successor may lag.
        let is_replaced = core.has_retired(core.config.id, core.me.incarnation);
        let settled = if is_replaced { Position::ORIGIN } else { core.storage.settled() };
        Holding { ask, term: core.term(), durable, settled, leader_last }
    }

    pub fn trouble(&self, core: &Core) -> Option<Trouble> {
        self.election.trouble(core)
    }

    pub fn measured(&self, core: &Core) -> Measurements {
        let (latencies, summary) = (&core.latencies, core.latencies.summary());
        // A replica that has always been far from the others is distant, and not slow.
        let has_worsened = |now| is_clearly_slower(now, summary.quorum_distance);
        let timeout = |leader| latencies.election_timeout(core.now.time, leader);
        Measurements {
            quorum_round_trip: summary.quorum_round_trip,
            is_slow: latencies.is_poorly_placed()
                && summary.quorum_round_trip.is_some_and(has_worsened),
            election_timeout: self.election.leader().map(timeout),
        }
    }

    pub fn receive(
        &mut self,
        core: &mut Core,
        from: LogId,
        term: Term,
        incarnation: Incarnation,
        says: Says,
    ) -> Result<(), LogError> {
        let (says, excuse) = says.split_excuse();
        // Pings only measure, and pass between all replicas whatever their terms. So their terms
        // are not adopted: only a vote or a leader ends a term.
        if let Says::Ping(ping) = says {
            self.hear_ping(core, (from, incarnation), term, ping);
            return Ok(());
        }
        if planted("trim-floor-without-leader")
            && let Says::Floor(floor) = says
        {
            if core.storage.founded_at().is_none() {
                core.storage.hear_floor(*floor);
            }
            return Ok(());
        }
        let is_absurd = term.0.saturating_sub(core.term().0) > MAX_TERM_JUMP;
        if is_absurd || !self.is_heeded(core, from, term, incarnation, &says) {
            return Ok(());
        }
        // Some replica has stood in that term, so a quorum may have left this one. Whatever this
        // replica led or was counting votes for is over. A pre-vote is sent in its sender's present
        // term, so it never raises one by itself.
        if term > core.term() {
            self.enter_term(core, term);
        }
        let is_current = term == core.term();
        match says {
            Says::RequestVote(request) => {
                let is_leading = self.leader.is_some();
                if self.election.answer(core, (from, incarnation), term, request, is_leading) {
                    self.shuns_until =
                        self.shuns_until.max(core.now.time + core.latencies.exchange());
                }
            }
            Says::VoteReply(reply) => {
                self.election.take_reply(core, (from, incarnation), is_current, reply, excuse)
            }
            Says::Retired(retired) if retired == core.me.incarnation => self.redraw(core),
            // A deposed leader must not be acknowledged, or it could commit over its successor.
            // Telling it spares its clients the wait for check-quorum.
            Says::Append(_) if !is_current => core.say(from, Says::Outdated),
            _ if !is_current => {}
            // Two leaders in one term mean that the old-disk rule's bound was passed.
            Says::Append(append) if self.leader.is_some() => {
                return Err(LogError::Forked { position: append.incarnations_at });
            }
            Says::Append(_) if core.now.time < self.shuns_until => {}
            Says::Append(append) => {
                if append.batch_bytes > 2 * core.config.sizes.message_bytes {
                    core.latencies.expect_large_entry(core.now.time);
                }
                core.end_excuse_unless_for((from, incarnation));
                self.slowness.hear_append(core, &append);
                self.election.hear_message(core, from, append.sent, append.piece.len_bytes());
                self.follower.receive(core, (from, incarnation), append)?;
            }
            Says::Ack(ack) => {
                if let Some(leader) = &mut self.leader {
                    let confirmed = ack.confirmed;
                    leader.take_ack(core, Member { id: from, incarnation, confirmed, excuse }, ack);
                }
            }
            Says::AskPledge(at) if core.me.must_hold == (term, at) => {
                core.me.pledge = Some((term, at));
                core.say(from, Says::Pledge { to: incarnation, at });
            }
            Says::Pledge { at, .. } => {
                if let Some(leader) = &mut self.leader {
                    leader.take_pledge((from, incarnation), at);
                }
            }
            // The heir skips the pre-vote, which followers of a live leader would refuse. It must
            // have the leader's whole log, or a follower that had more would refuse its vote, and
            // the term would be spent for nothing.
            Says::TakeOver { last, locks }
                if self.leader.is_none()
                    && (core.storage.last_term, core.storage.last().position) == (term, last)
                    && !self.is_retiring
                    && !core.storage.is_refilling()
                    && core.counts(core.member()) =>
            {
                reached("log-took-over");
                self.stand(core);
                self.inheritance = locks;
                if planted("heir-needs-no-vote") {
                    self.lead(core, &[]);
                }
            }
            // A floor makes a blank disk a used one. So it is taken only on the terms of a fetch.
            Says::Floor(floor)
                if self.election.leader() == Some(from)
                    && core.storage.catch_up.is_leader(from) =>
            {
                core.storage.hear_floor(*floor)
            }
            Says::Resigned => self.election.suspect(core, from, Cause::Other),
            Says::TakeOver { .. }
            | Says::Retired(_)
            | Says::InTheWay(_)
            | Says::AskPledge(_)
            | Says::Outdated
            | Says::ExcusedVoteReply(..)
            | Says::ExcusedAck(..)
            | Says::Floor(_)
            | Says::Ping(_) => {}
        }
        Ok(())
    }

    fn hear_ping(&mut self, core: &mut Core, from: (LogId, Incarnation), term: Term, ping: Ping) {
        if !core.has_retired(from.0, from.1) {
            Latencies::hear(core, from, term, ping);
        }
        if planted("trim-floor-without-leader") && !ping.confirmed {
            core.offer_floor(from.0);
        }
        let listens = self.leader.is_none() && core.now.time >= self.shuns_until;
        if ping.leads && term == core.term() && listens {
            self.election.hear_message(core, from.0, ping.sent, 0);
        }
    }

    /// Votes and acknowledgements count only between the incarnations that they name.
    fn is_heeded(
        &mut self,
        core: &mut Core,
        from: LogId,
        term: Term,
        incarnation: Incarnation,
        says: &Says,
    ) -> bool {
        let (to, round) = match says {
            Says::VoteReply(reply) => (Some(reply.to), None),
            Says::Ack(ack) => (Some(ack.to), Some(ack.round)),
            Says::RequestVote(_) => (None, None),
            Says::Pledge { to, .. } => return *to == core.me.incarnation,
            _ => return true,
        };
        let is_unchecked = planted("no-incarnation-in-votes") && !matches!(says, Says::Ack(_));
        if core.has_retired(from, incarnation) {
            reached("log-retired-incarnation-ignored");
            let alone = to.map(|_| self.retired.hear_retired(from, core.now.time, (term, round)));
            if alone >= Some(self.probation(core)) {
                core.say(from, Says::Retired(incarnation));
            }
            return is_unchecked;
        }
        self.retired.hear_living(from, (term, round));
        to.is_none_or(|to| to == core.me.incarnation) || is_unchecked || ignores_incarnations()
    }

    /// How long a retired incarnation must answer alone. While nothing can commit, not long.
    fn probation(&self, core: &Core) -> Duration {
        let brief = core.latencies.exchange() * 4;
        let is_needed = match &self.leader {
            Some(leader) => !leader.has_heard_quorum(core, brief),
            None => self.election.leader().is_none(),
        };
        if is_needed { brief } else { PROBATION }
    }

    /// That peer, if it was the leader, has probably gone.
    pub fn disconnected(&mut self, core: &mut Core, peer: LogId) {
        core.latencies.disconnected(peer);
        self.election.suspect(core, peer, Cause::Other);
    }

    /// Counts that peer's silence only from the end of the work that it has announced.
    pub fn allow_for_peer(&mut self, core: &mut Core, peer: LogId, limit: Duration) {
        let until = core.now.time + limit;
        core.latencies.expect_large_entry(core.now.time);
        match &mut self.leader {
            Some(leader) => leader.allow_silence(peer, until),
            None if self.election.leader() == Some(peer) => {
                self.election.hear_leader(core, peer, until)
            }
            None => {}
        }
    }

    /// A message may take any time to cross a slow link, and all else waits behind it. Its bytes
    /// show that the leader lives, and an acknowledgement shows the leader that it is heard.
    pub fn hear_bytes(&mut self, core: &mut Core, peer: LogId, message_bytes: usize) {
        if self.election.leader() == Some(peer) {
            self.slowness.hear_bytes(core, message_bytes);
            self.election.hear_bytes(core, peer);
            self.follower.owe_ack();
        }
    }

    /// The others get a whole timeout to be heard, since they may have the same work to do.
    pub fn allow_for_own_work(&mut self, core: &mut Core) {
        core.latencies.expect_large_entry(core.now.time);
        self.extend_grace(core.now.time + core.config.timing.election);
    }

    fn extend_grace(&mut self, until: Time) {
        self.election.wait_until(until);
        if let Some(leader) = &mut self.leader {
            leader.grace_until = leader.grace_until.max(until);
        }
    }

    /// Forgets all that held only for the last term. Above all, how far this log matched that
    /// term's leader says nothing about the next one's.
    fn enter_term(&mut self, core: &mut Core, term: Term) {
        self.slowness.end_term(core);
        self.inheritance.clear();
        self.shuns_until = Time::default();
        core.me.vote = Vote { term, choice: None };
        self.step_down(core);
        self.follower = Follower::default();
        self.election.enter_term(core);
    }

    fn lead(&mut self, core: &mut Core, voters: &[Voter]) {
        core.storage.catch_up.aim(None);
        let table = std::mem::take(&mut self.key_table);
        let leader = self.leader.insert(Box::new(Leader::new(core, voters, table)));
        leader.sequencer.inherit(core, std::mem::take(&mut self.inheritance));
    }

    fn step_down(&mut self, core: &mut Core) {
        if let Some(leader) = self.leader.take() {
            self.key_table = leader.end(core);
            self.election.wait_for_leader(core);
        }
    }

    /// Stays in the term and keeps its vote, so nobody else can lead it. Saying so spares the
    /// followers their timeout.
    fn resign(&mut self, core: &mut Core) {
        if self.leader.is_some() {
            self.step_down(core);
            core.config.peers().for_each(|peer| core.say(peer, Says::Resigned));
        }
    }

    /// Starts again as a new, unconfirmed incarnation.
    fn redraw(&mut self, core: &mut Core) {
        reached("log-incarnation-redrawn");
        self.resign(core);
        // It lacks whatever the process that replaced it has acknowledged.
        core.me = HardState::forgetful(core.me.vote, Incarnation(core.rng.random()));
        core.excuse = None;
        self.follower = Follower::default();
        self.election.enter_term(core);
    }

    /// Always in a new term, since this replica may have voted for another in the present one.
    fn stand(&mut self, core: &mut Core) {
        let cause = self.election.cause;
        self.enter_term(core, Term(core.term().0 + 1));
        self.election.stand(core, cause);
    }

    /// Runs the timers, and sends what this step's inputs have made due.
    pub fn advance(&mut self, core: &mut Core) {
        self.allow_for_pause(core);
        self.leave_slow_leader(core);
        if self.leader.is_none() {
            self.follower.advance(core);
            self.campaign(core);
        }
        if self.leader.as_mut().is_some_and(|leader| !leader.advance(core, self.is_retiring)) {
            self.resign(core);
        }
        core.end_spent_excuse();
        Latencies::ping_if_due(core, self.leader.is_some(), self.slowness.is_complaining());
        self.observed.advance(core, self.leader.is_some());
    }

    fn leave_slow_leader(&mut self, core: &mut Core) {
        if planted("stand-on-one-complaint") && self.slowness.is_complaining() {
            return self.stand(core);
        }
        if let Some(leader) = self.leadership(core).leader
            && self.slowness.advance(core, leader)
            && self.leader.is_none()
        {
            reached("log-slow-leader-left");
            self.election.suspect(core, leader, Cause::Slowness);
            self.shuns_until = core.now.time + core.latencies.exchange() * 4;
        }
    }

    /// Silence during this process's own pause says nothing about the others.
    fn allow_for_pause(&mut self, core: &Core) {
        let gap = core.now.time.since(std::mem::replace(&mut self.stepped_at, core.now.time));
        // Never twice running, or a replica that is always slow would never time out at all.
        self.was_paused = !self.was_paused && gap > core.config.timing.ping * 2;
        if self.was_paused {
            self.extend_grace(core.now.time + core.latencies.exchange() * 3);
        }
    }

    fn campaign(&mut self, core: &mut Core) {
        self.election.send_owed_vote(core);
        if self.is_retiring {
            return;
        }
        self.election.request_if_due(core);
        if core.has_retired(core.config.id, core.me.incarnation) {
            // It must not lead, and so name itself again. But if every other replica would
            // elect it, none of their logs has its successor, and they may need its log.
            if self.election.is_pre_vote_unanimous(core) {
                self.redraw(core);
            }
        } else if let Some(voters) = self.election.take_victory(core) {
            self.lead(core, &voters);
        } else if self.election.has_won_pre_vote(core) {
            self.stand(core);
        }
    }
}
