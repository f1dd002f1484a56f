//! Choosing a leader: the timer, the poll that comes before a new term, and the vote.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::{Incarnation, LogId, Position, Term, Time};
use rand::Rng;

use super::clock::Reading;
use crate::Trouble;
use crate::core::{Core, Member, ignores_incarnations};
use crate::message::{Ballot, Canvass, Says};

/// The wait for a vote doubles at most this often, for disks that are slow to save one.
const MAX_DOUBLINGS: u32 = 5;

type Candidate = (LogId, Incarnation);

#[derive(Clone, Copy, Debug)]
pub struct Voter {
    pub member: Member,
    pub clock: Reading,
    granted: bool,
    blank: bool,
}

/// The answers to one poll, or to one term's canvass.
#[derive(Debug)]
struct Tally {
    poll: Option<u64>,
    voters: BTreeMap<LogId, Voter>,
    resend_at: Time,
}

#[derive(Debug, Default)]
pub struct Election {
    /// When to start a poll.
    deadline: Time,
    /// This term's leader and when it last spoke, unless it is thought to have gone.
    heard: Option<(LogId, Time)>,
    poll: Option<Tally>,
    /// Stays open during the next poll, since a late vote is still good.
    votes: Option<Tally>,
    /// The answers to the last poll that failed, to explain why there is no leader.
    failed_poll: Option<BTreeMap<LogId, Voter>>,
    /// A vote was given, and may be sent once it is on disk.
    owes_vote: bool,
    has_deferred: bool,
    terms_without_leader: u32,
}

impl Election {
    /// Polls soon: a live leader's followers refuse, and a new cluster starts at once.
    pub fn new(core: &mut Core) -> Self {
        let wait = core.config.timing.heartbeat / 2 * u32::from(core.config.id.0);
        Self { deadline: core.now.time + wait, ..Self::default() }
    }

    pub fn leader(&self) -> Option<LogId> {
        self.heard.map(|(leader, _)| leader)
    }

    pub fn is_campaigning(&self) -> bool {
        self.poll.is_some() || self.votes.is_some()
    }

    /// Counts the leader's silence from `at`.
    pub fn hear_leader(&mut self, core: &mut Core, leader: LogId, at: Time) {
        let deadline = at + core.config.timing.election + stagger(core, leader);
        let (heard, owes_vote) = (Some((leader, at)), self.owes_vote);
        *self = Self { deadline, heard, owes_vote, ..Self::default() };
    }

    pub fn suspect(&mut self, core: &mut Core, peer: LogId) {
        if self.heard.take_if(|(leader, _)| *leader == peer).is_some() {
            reached("log-leader-suspected");
            self.deadline = core.now.time + stagger(core, peer);
        }
    }

    pub fn enter_term(&mut self, core: &mut Core) {
        let terms_without_leader = self.terms_without_leader + 1;
        *self = Self { deadline: self.deadline, terms_without_leader, ..Self::default() };
        self.wait_for_leader(core);
    }

    /// Gives an election in progress time to finish.
    pub fn wait_for_leader(&mut self, core: &mut Core) {
        let doublings = self.terms_without_leader.saturating_sub(1).min(MAX_DOUBLINGS);
        let least = core.config.timing.heartbeat * (2 << doublings);
        self.deadline = core.now.time + core.rng.random_range(least..=least * 2);
    }

    pub fn wait_until(&mut self, time: Time) {
        self.deadline = self.deadline.max(time);
    }

    /// Answers a poll or a request for a vote. `term` is the candidate's, and not above ours.
    pub fn answer(
        &mut self,
        core: &mut Core,
        from: Candidate,
        term: Term,
        canvass: Canvass,
        is_leading: bool,
    ) {
        let (theirs, ours) = ((canvass.last_term, canvass.last), log_rank(core));

        let is_fit = term == core.term() && theirs >= ours && !is_leading;
        if canvass.poll.is_some() {
            let patience = core.config.timing.election * 3 / 4;
            let has_leader = self.heard.is_some_and(|(_, at)| core.now.time.since(at) < patience);
            let granted = is_fit && !has_leader;
            if granted && (self.poll.is_none() || theirs > ours || from.0 < core.config.id) {
                self.defer(core);
            }
            return send_ballot(core, from, canvass.poll, granted);
        }
        let is_free = core.me.vote.choice.is_none_or(|choice| {
            choice == from
                || (choice.0 == from.0
                    && (ignores_incarnations() || planted("no-incarnation-in-votes")))
        });
        if !is_fit || !is_free || self.heard.is_some() {
            return send_ballot(core, from, None, false);
        }
        if core.me.vote.choice.replace(from).is_none() {
            self.poll = None;
            self.wait_for_leader(core);
        }
        self.owes_vote = true;
    }

    /// Makes way for another's poll, but only once: that replica may be unable to win.
    fn defer(&mut self, core: &Core) {
        if !std::mem::replace(&mut self.has_deferred, true) {
            self.poll = None;
            self.deadline = core.now.time + core.config.timing.heartbeat * 2;
        }
    }

    pub fn send_owed_vote(&mut self, core: &mut Core) {
        if self.owes_vote && core.storage.has_saved(core.me.vote) {
            self.owes_vote = false;
            if let Some(candidate) = core.me.vote.choice {
                send_ballot(core, candidate, None, true);
            }
        }
    }

    pub fn take_ballot(&mut self, core: &Core, from: Candidate, is_current: bool, ballot: Ballot) {
        let tally = if ballot.poll.is_some() { &mut self.poll } else { &mut self.votes };
        let Some(tally) = tally.as_mut().filter(|it| is_current && it.poll == ballot.poll) else {
            return;
        };
        let (id, mut incarnation) = from;
        if planted("no-incarnation-in-votes") {
            incarnation =
                core.storage.roster.current(id).filter(|_| ballot.confirmed).unwrap_or(incarnation);
        }
        let member = Member { id, incarnation, confirmed: ballot.confirmed };
        let clock = Reading::new(core.now.time, ballot.clock);
        tally
            .voters
            .insert(id, Voter { member, clock, granted: ballot.granted, blank: ballot.blank });
        // With every vote in, no slow disk is left to wait for. Candidates try again in turn.
        if ballot.poll.is_none() && tally.voters.len() == core.config.replicas - 1 {
            let wait = core.config.timing.heartbeat * (2 + u32::from(core.config.id.0));
            self.deadline = self.deadline.min(core.now.time + wait);
        }
    }

    /// Asks for votes in the term just entered.
    pub fn stand(&mut self, core: &mut Core) {
        core.storage.counters.elections_started += 1;
        core.me.vote.choice = Some((core.config.id, core.me.incarnation));
        self.votes.insert(Tally::new(None)).canvass_if_due(core);
    }

    pub fn canvass_if_due(&mut self, core: &mut Core) {
        let is_saving = !core.storage.has_saved(core.me.vote) && core.me.vote.choice.is_some();
        if core.now.time >= self.deadline && !is_saving {
            self.heard = None;
            self.deadline = core.now.time + core.config.timing.election;
            let failed = self.poll.replace(Tally::new(Some(core.rng.random())));
            self.failed_poll = failed.map(|tally| tally.voters).or(self.failed_poll.take());
        }
        self.poll.iter_mut().chain(&mut self.votes).for_each(|tally| tally.canvass_if_due(core));
    }

    /// A blank replica polls only to learn what to report.
    pub fn has_won_poll(&self, core: &Core) -> bool {
        core.storage.last().position > Position::ORIGIN
            && self.poll.as_ref().is_some_and(|poll| poll.is_won(core, true))
    }

    pub fn is_poll_unanimous(&self, core: &Core) -> bool {
        let voters = self.poll.iter().flat_map(|poll| poll.voters.values());
        voters.filter(|voter| voter.granted).count() == core.config.replicas - 1
    }

    /// If the election is won, ends it and returns those who answered.
    pub fn take_victory(&mut self, core: &Core) -> Option<Vec<Voter>> {
        let votes =
            self.votes.take_if(|it| it.is_won(core, core.storage.has_saved(core.me.vote)))?;
        *self = Self::default();
        Some(votes.voters.into_values().collect())
    }

    /// Why the last poll could not have been won, whatever the answers.
    pub fn trouble(&self, core: &Core) -> Option<Trouble> {
        let voters =
            || self.failed_poll.iter().flat_map(BTreeMap::values).copied().chain([own_vote(core)]);
        let ids = |test: &dyn Fn(&Voter) -> bool| {
            let mut ids: Vec<_> = voters().filter(test).map(|voter| voter.member.id).collect();
            ids.sort();
            ids
        };
        let (answered, blank) = (self.failed_poll.as_ref()?, ids(&|voter| voter.blank));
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
    fn new(poll: Option<u64>) -> Self {
        Self { poll, voters: BTreeMap::new(), resend_at: Time::default() }
    }

    fn canvass_if_due(&mut self, core: &mut Core) {
        if core.now.time < self.resend_at {
            return;
        }
        self.resend_at = core.now.time + core.config.timing.heartbeat;
        let (last_term, last) = log_rank(core);
        for peer in core.config.peers() {
            // A poll's refusal may not last. A vote's does.
            if self.voters.get(&peer).is_none_or(|voter| !voter.granted && self.poll.is_some()) {
                core.say(peer, Says::Canvass(Canvass { poll: self.poll, last_term, last }));
            }
        }
    }

    /// Most disks being blank is past the bound, so even every replica's vote is then no quorum.
    fn is_won(&self, core: &Core, with_own_vote: bool) -> bool {
        let voters = self.voters.values().copied().chain(with_own_vote.then(|| own_vote(core)));
        let granted = voters.filter(|voter| voter.granted);
        if planted("unconfirmed-vote-counted") || planted("plain-raft") {
            return granted.count() >= core.config.majority();
        }
        core.is_quorum(granted.clone().map(|voter| voter.member))
            && granted.filter(|voter| !voter.blank).count() >= core.config.majority()
    }
}

fn own_vote(core: &Core) -> Voter {
    let clock = Reading::new(core.now.time, core.now.wall);
    let blank = core.storage.last().position == Position::ORIGIN;
    Voter { member: core.member(), clock, granted: true, blank }
}

/// The greater log is the more complete.
fn log_rank(core: &Core) -> (Term, Position) {
    (core.storage.last_term, core.storage.last().position)
}

fn send_ballot(core: &mut Core, (id, to): Candidate, poll: Option<u64>, granted: bool) {
    let (confirmed, blank, clock) = (core.me.confirmed, own_vote(core).blank, core.now.wall);
    core.say(id, Says::Ballot(Ballot { to, poll, granted, confirmed, blank, clock }));
}

/// Lines the followers up behind a lost leader, so that they seldom split the vote.
/// Those that would make poor leaders go last.
fn stagger(core: &Core, leader: LogId) -> Duration {
    let replicas = core.config.replicas;
    let mut place = (core.config.id.index() + replicas - leader.index() - 1) % replicas;
    if !core.me.confirmed || core.storage.is_stalled() {
        place += replicas;
    }
    core.config.timing.heartbeat / 3 * place as u32
}
