//! Choosing a leader: the timer, the pre-vote that comes before a new term, and the vote.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::excuse::ExcuseId;
use daybook_format::probe::{planted, reached};
use daybook_format::{Incarnation, LogId, Position, Term, Time};
use rand::Rng;

use super::liveness::Liveness;
use crate::Trouble;
use crate::core::{Core, Member, ignores_incarnations};
use crate::message::{DiskState, Says, VoteReply, VoteRequest};

type Candidate = (LogId, Incarnation);

#[derive(Clone, Copy, Debug)]
pub struct Voter {
    pub member: Member,
    granted: bool,
    disk: DiskState,
}

/// The answers to one pre-vote, or to one term's request for votes.
#[derive(Debug)]
struct Tally {
    pre_vote: Option<u64>,
    voters: BTreeMap<LogId, Voter>,
    resend_at: Time,
    began: Time,
}

/// Why there is no leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Cause {
    Silence,
    Slowness,
    #[default]
    Other,
}

#[derive(Debug, Default)]
pub struct Election {
    pub cause: Cause,
    /// When to start a pre-vote.
    deadline: Time,
    /// This term's leader and when it last spoke, unless it is thought to have gone.
    heard: Option<(LogId, Time)>,
    liveness: Option<Liveness>,
    pre_vote: Option<Tally>,
    /// Stays open during the next pre-vote, since a late vote is still good.
    votes: Option<Tally>,
    /// The answers to the last pre-vote that failed, to explain why there is no leader.
    failed_pre_vote: Option<BTreeMap<LogId, Voter>>,
    /// A vote was given, and may be sent once it is on disk.
    owes_vote: bool,
    /// When a vote was sent. It may be electing a leader for one exchange, by the newest measure.
    voted_at: Option<Time>,
    /// When it last made way for each other replica's pre-vote.
    deferred: BTreeMap<LogId, Time>,
    /// Whether it has done so since it last began a pre-vote of its own.
    has_deferred: bool,
}

impl Election {
    /// Asks for pre-votes soon: a live leader's followers refuse, and a new cluster starts at once.
    pub fn new(core: &mut Core) -> Self {
        let wait = core.config.timing.heartbeat / 2 * u32::from(core.config.id.0);
        Self { deadline: core.now.time + wait, ..Self::default() }
    }

    pub fn leader(&self) -> Option<LogId> {
        self.heard.map(|(leader, _)| leader)
    }

    pub fn is_campaigning(&self) -> bool {
        self.pre_vote.is_some() || self.votes.is_some()
    }

    /// Takes an append of `bytes`, or a ping. A late one counts from when it was due, so that a
    /// lost leader's last messages do not put off the election.
    pub fn hear_message(&mut self, core: &mut Core, leader: LogId, sent: Time, bytes: usize) {
        // However late it is, it shows that this term has been won. A candidate with an old disk
        // could otherwise be confirmed by that leader, and then count its own vote against it.
        self.votes = None;
        let (now, slack) = (core.now.time, core.config.timing.heartbeat / 5);
        let has_grace = self.heard.is_some_and(|(_, at)| at > now);
        let liveness = match self.liveness.filter(|_| !has_grace) {
            Some(liveness) => liveness.after(now, sent, bytes, slack),
            None => Some(Liveness::on_time(now, sent)),
        };
        let Some(liveness) = liveness else { return };
        self.liveness = Some(liveness);
        if self.heard.is_some() || now.since(liveness.due) < patience(core, leader) {
            self.hear_leader(core, leader, liveness.due);
        }
    }

    /// Takes part of a message. Those behind it will come late through no fault of the leader's.
    pub fn hear_bytes(&mut self, core: &mut Core, leader: LogId) {
        self.liveness = None;
        self.hear_leader(core, leader, core.now.time);
    }

    /// Counts the leader's silence from `at`.
    pub fn hear_leader(&mut self, core: &mut Core, leader: LogId, at: Time) {
        let timeout = core.latencies.election_timeout(core.now.time, leader);
        // The pre-vote's round trip is part of the timeout, since hearing the leader ends it.
        let pre_vote = core.latencies.summary().quorum_distance.min(timeout / 4);
        let deadline = at + (timeout - pre_vote) + stagger(core, leader);
        let (heard, liveness, owes_vote) = (Some((leader, at)), self.liveness, self.owes_vote);
        *self = Self { deadline, heard, liveness, owes_vote, ..Self::default() };
    }

    /// Gives up on `peer`, if it is the leader.
    pub fn suspect(&mut self, core: &mut Core, peer: LogId, cause: Cause) {
        if self.heard.take_if(|(leader, _)| *leader == peer).is_some() {
            reached("log-leader-suspected");
            (self.deadline, self.cause) = (core.now.time + stagger(core, peer), cause);
        }
    }

    pub fn enter_term(&mut self, core: &mut Core) {
        *self = Self::default();
        self.wait_for_leader(core);
    }

    /// Gives an election in progress time to finish.
    pub fn wait_for_leader(&mut self, core: &mut Core) {
        let least = core.latencies.exchange() * 2;
        // At random, so that candidates which split one vote do not split the next.
        self.deadline = core.now.time + core.rng.random_range(least..=least * 2);
    }

    pub fn wait_until(&mut self, time: Time) {
        self.deadline = self.deadline.max(time);
    }

    /// Answers a pre-vote or a request for a vote. `term` is the candidate's, and not above ours.
    /// Returns whether it granted a pre-vote.
    pub fn answer(
        &mut self,
        core: &mut Core,
        from: Candidate,
        term: Term,
        request: VoteRequest,
        is_leading: bool,
    ) -> bool {
        let (theirs, ours) = ((request.last_term, request.last), log_rank(core));

        // The election restriction (Raft, section 5.4.1). A committed entry is on some voter of
        // every quorum, and that voter refuses any log that could lack it.
        let is_fit =
            term == core.term() && theirs >= ours && meets_pledge(core, theirs) && !is_leading;
        if request.pre_vote.is_some() {
            if let Some(clock) = request.leader_clock.filter(|_| term == core.term()) {
                self.compare_liveness(core, clock);
            }
            let now = core.now.time;
            // A replica that alone cannot hear the leader must not depose it (Ongaro's thesis,
            // section 9.6). Granting a pre-vote promises nothing, so it need not be saved.
            let has_leader = self.heard.is_some_and(|(id, at)| now.since(at) < patience(core, id));
            // Slow disks need no longer timeout: no new term can start until they have voted.
            let is_deciding = self.is_saving(core)
                || self.voted_at.is_some_and(|at| now.since(at) < core.latencies.exchange());
            let granted = is_fit && !has_leader && !is_deciding;
            if granted && (self.pre_vote.is_none() || theirs > ours || from.0 < core.config.id) {
                self.defer(core, from.0);
            }
            send_reply(core, from, request.pre_vote, granted);
            return granted;
        }
        // One vote in a term, so that two candidates cannot both have a quorum. It is given to an
        // incarnation: a candidate that lost its disk has forgotten what it appended in this term,
        // and must not win the term a second time.
        let is_free = core.me.vote.choice.is_none_or(|choice| {
            choice == from
                || (choice.0 == from.0
                    && (ignores_incarnations() || planted("no-incarnation-in-votes")))
        });
        if !is_fit || !is_free || self.heard.is_some() {
            send_reply(core, from, None, false);
            return false;
        }
        if core.me.vote.choice.replace(from).is_none() {
            self.pre_vote = None;
            self.wait_for_leader(core);
        }
        note_vote_for(core, request.last);
        self.owes_vote = true;
        false
    }

    /// Another replica may know that the append which this one took for news was a late one.
    fn compare_liveness(&mut self, core: &mut Core, leader_clock: Time) {
        let now = core.now.time;
        if let Some((leader, _)) = self.heard.filter(|&(_, at)| at <= now)
            && let Some(liveness) = &mut self.liveness
            && liveness.compare(now, leader_clock)
        {
            let due = liveness.due;
            self.hear_leader(core, leader, due);
        }
    }

    fn is_saving(&self, core: &Core) -> bool {
        core.me.vote.choice.is_some() && !core.storage.has_saved(core.me.vote)
    }

    /// Makes way for another's pre-vote, but leaves time for its own: the others may be unable to win.
    fn defer(&mut self, core: &Core, to: LogId) {
        let (now, exchange) = (core.now.time, core.latencies.exchange());
        if self.deferred.get(&to).is_none_or(|&at| now.since(at) >= core.config.timing.election) {
            self.deferred.insert(to, now);
            self.end_pre_vote(core);
            self.deadline = if std::mem::replace(&mut self.has_deferred, true) {
                self.deadline.max(now + exchange)
            } else {
                now + exchange * 2 + stagger(core, to)
            };
        }
    }

    /// Keeps the answers, unless the pre-vote was too brief to have had them all.
    fn end_pre_vote(&mut self, core: &Core) {
        let has_lasted =
            |it: &Tally| core.now.time.since(it.began) >= core.latencies.exchange() * 2;
        let failed = self.pre_vote.take().filter(has_lasted).map(|pre_vote| pre_vote.voters);
        self.failed_pre_vote = failed.or(self.failed_pre_vote.take());
    }

    /// A vote leaves only once it is on disk. Otherwise a restart could forget it, and give another
    /// in the same term.
    pub fn send_owed_vote(&mut self, core: &mut Core) {
        if self.owes_vote && core.storage.has_saved(core.me.vote) {
            self.owes_vote = false;
            if let Some(candidate) = core.me.vote.choice {
                send_reply(core, candidate, None, true);
                self.voted_at = Some(core.now.time);
                self.wait_until(core.now.time + core.latencies.exchange() * 2);
            }
        }
    }

    pub fn take_reply(
        &mut self,
        core: &mut Core,
        from: Candidate,
        is_current: bool,
        reply: VoteReply,
        excuse: Option<ExcuseId>,
    ) {
        // A reply counts only for the question that it answers. A pre-vote is not a vote, and an
        // earlier pre-vote's grant may date from before the leader was heard again.
        let tally = if reply.pre_vote.is_some() { &mut self.pre_vote } else { &mut self.votes };
        let Some(tally) = tally.as_mut().filter(|it| is_current && it.pre_vote == reply.pre_vote)
        else {
            return;
        };
        let (id, mut incarnation) = from;
        if planted("no-incarnation-in-votes") {
            incarnation = core
                .storage
                .incarnations
                .current(id)
                .filter(|_| reply.confirmed)
                .unwrap_or(incarnation);
        }
        let member = Member { id, incarnation, confirmed: reply.confirmed, excuse };
        // No ping may have arrived yet, and a leader must not rely on its own clock alone.
        core.clock.hear(id, reply.clock, tally.began, core.now.time);
        tally.voters.insert(id, Voter { member, granted: reply.granted, disk: reply.disk });
    }

    /// Asks for votes in the term just entered.
    pub fn stand(&mut self, core: &mut Core, cause: Cause) {
        let counters = &mut core.storage.counters;
        counters.elections_started += 1;
        counters.elections_for_silence += u64::from(cause == Cause::Silence);
        counters.elections_for_slowness += u64::from(cause == Cause::Slowness);
        core.me.vote.choice = Some((core.config.id, core.me.incarnation));
        note_vote_for(core, core.storage.last().position);
        self.votes.insert(Tally::new(None, core.now.time)).request_if_due(core, None);
    }

    pub fn request_if_due(&mut self, core: &mut Core) {
        if core.now.time >= self.deadline && !self.is_saving(core) {
            if self.heard.take().is_some() {
                self.cause = Cause::Silence;
            }
            let length = core.config.timing.election.max(core.latencies.exchange() * 2);
            self.deadline = core.now.time + length;
            self.end_pre_vote(core);
            (self.pre_vote, self.has_deferred) =
                (Some(Tally::new(Some(core.rng.random()), core.now.time)), false);
        }
        for tally in self.pre_vote.iter_mut().chain(&mut self.votes) {
            tally.request_if_due(core, self.liveness);
        }
    }

    /// An empty, refilling or pledged replica pre-votes only to learn what to report.
    pub fn has_won_pre_vote(&self, core: &Core) -> bool {
        core.storage.founded_at().is_some()
            && !core.storage.is_refilling()
            && meets_pledge(core, log_rank(core))
            && self.pre_vote.as_ref().is_some_and(|pre_vote| pre_vote.is_won(core, true))
    }

    pub fn is_pre_vote_unanimous(&self, core: &Core) -> bool {
        let voters = self.pre_vote.iter().flat_map(|pre_vote| pre_vote.voters.values());
        voters.filter(|voter| voter.granted).count() == core.config.replicas - 1
    }

    /// If the election is won, ends it and returns those who answered.
    /// Its own vote counts only once it is on disk, like any other.
    pub fn take_victory(&mut self, core: &Core) -> Option<Vec<Voter>> {
        let votes =
            self.votes.take_if(|it| it.is_won(core, core.storage.has_saved(core.me.vote)))?;
        *self = Self::default();
        Some(votes.voters.into_values().collect())
    }

    /// Why the last pre-vote could not have been won, whatever the answers.
    pub fn trouble(&self, core: &Core) -> Option<Trouble> {
        let voters = || {
            self.failed_pre_vote.iter().flat_map(BTreeMap::values).copied().chain([own_vote(core)])
        };
        let ids = |test: &dyn Fn(&Voter) -> bool| {
            let mut ids: Vec<_> = voters().filter(test).map(|voter| voter.member.id).collect();
            ids.sort();
            ids
        };
        let (answered, blank) = (self.failed_pre_vote.as_ref()?, ids(&is_blank_among(voters())));
        if blank.len() >= core.config.majority() {
            return Some(Trouble::MajorityBlank { blank });
        }
        let confirmed = ids(&|voter| voter.member.confirmed);
        let silent: Vec<_> = core.config.peers().filter(|id| !answered.contains_key(id)).collect();
        let unconfirmed = ids(&|voter| !voter.member.confirmed);
        (confirmed.len() < core.config.majority() && !silent.is_empty())
            .then_some(Trouble::NoQuorum { confirmed, unconfirmed, silent })
    }
}

impl Tally {
    fn new(pre_vote: Option<u64>, began: Time) -> Self {
        Self { pre_vote, voters: BTreeMap::new(), resend_at: began, began }
    }

    fn request_if_due(&mut self, core: &mut Core, liveness: Option<Liveness>) {
        if core.now.time < self.resend_at {
            return;
        }
        self.resend_at = core.now.time + core.config.timing.ping;
        let (last_term, last) = log_rank(core);
        let leader_clock = liveness.map(|liveness| liveness.leader_clock(core.now.time));
        let request = VoteRequest { pre_vote: self.pre_vote, last_term, last, leader_clock };
        for peer in core.config.peers() {
            // A pre-vote's refusal may not last. A vote's does.
            if self.voters.get(&peer).is_none_or(|voter| !voter.granted && self.pre_vote.is_some())
            {
                core.say(peer, Says::RequestVote(request));
            }
        }
    }

    /// Most disks being blank is past the bound, so even every replica's vote is then no quorum.
    fn is_won(&self, core: &Core, with_own_vote: bool) -> bool {
        let voters = self.voters.values().copied().chain(with_own_vote.then(|| own_vote(core)));
        let is_blank = is_blank_among(voters.clone());
        let granted = voters.filter(|voter| voter.granted);
        if planted("unconfirmed-vote-counted") || planted("plain-raft") {
            return granted.count() >= core.config.majority();
        }
        core.is_quorum(granted.clone().map(|voter| voter.member))
            && granted.filter(|voter| !is_blank(voter)).count() >= core.config.majority()
    }
}

fn own_vote(core: &Core) -> Voter {
    let disk = match core.storage.founded_at() {
        None => DiskState::Empty,
        Some(genesis) if core.storage.last().position > genesis => DiskState::Used,
        Some(_) if core.storage.is_founder => DiskState::Founding,
        Some(_) => DiskState::Unused,
    };
    Voter { member: core.member(), granted: true, disk }
}

/// Whether this disk is blank, given that there has been a leader.
pub fn is_blank_under_leader(core: &Core) -> bool {
    matches!(own_vote(core).disk, DiskState::Empty | DiskState::Unused)
}

/// Marks a disk that votes for a log which ends with the genesis, as the first leader's did.
fn note_vote_for(core: &mut Core, last: Position) {
    core.storage.is_founder |= core.storage.founded_at() == Some(last);
}

/// The test for a disk that stands in for a lost one. The first leader needed every disk's vote.
/// So once there has been a leader, an unused disk is not the one that its replica began with.
fn is_blank_among(mut voters: impl Iterator<Item = Voter>) -> impl Fn(&Voter) -> bool {
    let has_been_led = voters.any(|voter| voter.disk == DiskState::Used);
    move |voter| voter.disk == DiskState::Empty || (voter.disk == DiskState::Unused && has_been_led)
}

/// A replica refuses pre-votes for this long after it has heard its leader. It is less than the
/// timeout, so that the first follower to time out is not refused by one that heard a little later.
fn patience(core: &Core, leader: LogId) -> Duration {
    core.latencies.election_timeout(core.now.time, leader) * 3 / 4
}

/// The greater log is the more complete. The term comes first, because a long log of an old term
/// may consist of entries that a later leader has overwritten. One without the genesis has nothing
/// that a candidate could lack.
fn log_rank(core: &Core) -> (Term, Position) {
    let rank = |_| (core.storage.last_term, core.storage.last().position);
    core.storage.founded_at().map(rank).unwrap_or_default()
}

fn meets_pledge(core: &Core, rank: (Term, Position)) -> bool {
    core.me.pledge.is_none_or(|pledge| rank >= pledge)
}

fn send_reply(core: &mut Core, (id, to): Candidate, pre_vote: Option<u64>, granted: bool) {
    let (confirmed, disk, clock) = (core.me.confirmed, own_vote(core).disk, core.now.wall);
    core.say(id, Says::VoteReply(VoteReply { to, pre_vote, granted, confirmed, disk, clock }));
}

/// Lines the followers up behind a lost leader, so that they seldom split the vote.
/// Preferred ones go first, and those that would make poor leaders go last.
fn stagger(core: &Core, leader: LogId) -> Duration {
    let replicas = core.config.replicas;
    let turn = |id: LogId| {
        let after_leader = (id.index() + replicas - leader.index() - 1) % replicas;
        (id == leader, core.latencies.preference.ranks().of(id), after_leader)
    };
    let mut place = core.config.peers().filter(|&peer| turn(peer) < turn(core.config.id)).count();
    let is_ill_placed =
        core.latencies.is_poorly_placed() || core.latencies.stands_back(core.now.time);
    if !core.me.confirmed || core.storage.is_stalled() || is_ill_placed {
        place += replicas;
    }
    (core.config.timing.ping / 4 + core.latencies.summary().quorum_distance / 2) * place as u32
}
