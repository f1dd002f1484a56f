//! Choosing a leader: the timer, the poll that comes before a new term, and the vote.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::{Incarnation, LogId, Position, Term, Time};
use rand::Rng;

use super::clock::Reading;
use super::pulse::Pulse;
use crate::Trouble;
use crate::core::{Core, Member, ignores_incarnations};
use crate::message::{Append, Ballot, Canvass, Says};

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
    sends: u32,
}

#[derive(Debug, Default)]
pub struct Election {
    /// When to start a poll.
    deadline: Time,
    /// This term's leader and when it last spoke, unless it is thought to have gone.
    heard: Option<(LogId, Time)>,
    pulse: Option<Pulse>,
    poll: Option<Tally>,
    /// Stays open during the next poll, since a late vote is still good.
    votes: Option<Tally>,
    /// The answers to the last poll that failed, to explain why there is no leader.
    failed_poll: Option<BTreeMap<LogId, Voter>>,
    /// A vote was given, and may be sent once it is on disk.
    owes_vote: bool,
    /// Until then, a vote that was just sent may be electing a leader.
    deciding_until: Time,
    /// When it last made way for each other replica's poll.
    deferred: BTreeMap<LogId, Time>,
    /// Whether it has done so since it last began a poll of its own.
    has_deferred: bool,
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

    /// A late append counts from when it was due, so that a lost leader's last messages do not
    /// put off the election.
    pub fn hear_append(&mut self, core: &mut Core, leader: LogId, append: &Append) {
        let (now, slack) = (core.now.time, core.config.timing.heartbeat / 5);
        let is_excused = self.heard.is_some_and(|(_, at)| at > now);
        let pulse = match self.pulse.filter(|_| !is_excused) {
            Some(pulse) => pulse.after(now, append.sent, append.piece.len_bytes(), slack),
            None => Some(Pulse::on_time(now, append.sent)),
        };
        let Some(pulse) = pulse else { return };
        self.pulse = Some(pulse);
        if self.heard.is_some() || now.since(pulse.due) < patience(core) {
            self.hear_leader(core, leader, pulse.due);
        }
    }

    /// Counts the leader's silence from `at`.
    pub fn hear_leader(&mut self, core: &mut Core, leader: LogId, at: Time) {
        let deadline = at + core.config.timing.election + stagger(core, leader);
        let (heard, pulse, owes_vote) = (Some((leader, at)), self.pulse, self.owes_vote);
        *self = Self { deadline, heard, pulse, owes_vote, ..Self::default() };
    }

    pub fn suspect(&mut self, core: &mut Core, peer: LogId) {
        if self.heard.take_if(|(leader, _)| *leader == peer).is_some() {
            reached("log-leader-suspected");
            self.deadline = core.now.time + stagger(core, peer);
        }
    }

    pub fn enter_term(&mut self, core: &mut Core) {
        *self = Self::default();
        self.wait_for_leader(core);
    }

    /// Gives an election in progress time to finish.
    pub fn wait_for_leader(&mut self, core: &mut Core) {
        let least = core.config.timing.heartbeat * 2;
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
            if let Some(clock) = canvass.leader_clock.filter(|_| term == core.term()) {
                self.compare_pulse(core, clock);
            }
            let now = core.now.time;
            let has_leader = self.heard.is_some_and(|(_, at)| now.since(at) < patience(core));
            // Slow disks need no longer timeout: no new term can start until they have voted.
            let is_deciding = self.is_saving(core) || now < self.deciding_until;
            let granted = is_fit && !has_leader && !is_deciding;
            if granted && (self.poll.is_none() || theirs > ours || from.0 < core.config.id) {
                self.defer(core, from.0);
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

    /// Another replica may know that the append which this one took for news was a late one.
    fn compare_pulse(&mut self, core: &mut Core, leader_clock: Time) {
        let now = core.now.time;
        if let Some((leader, _)) = self.heard.filter(|&(_, at)| at <= now)
            && let Some(pulse) = &mut self.pulse
            && pulse.compare(now, leader_clock)
        {
            let due = pulse.due;
            self.hear_leader(core, leader, due);
        }
    }

    fn is_saving(&self, core: &Core) -> bool {
        core.me.vote.choice.is_some() && !core.storage.has_saved(core.me.vote)
    }

    /// Makes way for another's poll, but leaves time for its own: the others may be unable to win.
    fn defer(&mut self, core: &Core, to: LogId) {
        let (now, timing) = (core.now.time, &core.config.timing);
        if self.deferred.get(&to).is_none_or(|&at| now.since(at) >= timing.election) {
            self.deferred.insert(to, now);
            self.end_poll();
            self.deadline = if std::mem::replace(&mut self.has_deferred, true) {
                self.deadline.max(now + timing.heartbeat)
            } else {
                now + timing.heartbeat * 2 + stagger(core, to)
            };
        }
    }

    /// Keeps the answers, unless the poll was too brief to have had them all.
    fn end_poll(&mut self) {
        let failed = self.poll.take().filter(|poll| poll.sends > 2).map(|poll| poll.voters);
        self.failed_poll = failed.or(self.failed_poll.take());
    }

    pub fn send_owed_vote(&mut self, core: &mut Core) {
        if self.owes_vote && core.storage.has_saved(core.me.vote) {
            self.owes_vote = false;
            if let Some(candidate) = core.me.vote.choice {
                send_ballot(core, candidate, None, true);
                self.deciding_until = core.now.time + core.config.timing.heartbeat;
                self.wait_until(core.now.time + core.config.timing.heartbeat * 2);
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
    }

    /// Asks for votes in the term just entered.
    pub fn stand(&mut self, core: &mut Core) {
        core.storage.counters.elections_started += 1;
        core.me.vote.choice = Some((core.config.id, core.me.incarnation));
        self.votes.insert(Tally::new(None)).canvass_if_due(core, None);
    }

    pub fn canvass_if_due(&mut self, core: &mut Core) {
        if core.now.time >= self.deadline && !self.is_saving(core) {
            self.heard = None;
            self.deadline = core.now.time + core.config.timing.election;
            self.end_poll();
            (self.poll, self.has_deferred) = (Some(Tally::new(Some(core.rng.random()))), false);
        }
        for tally in self.poll.iter_mut().chain(&mut self.votes) {
            tally.canvass_if_due(core, self.pulse);
        }
    }

    /// A blank or refilling replica polls only to learn what to report.
    pub fn has_won_poll(&self, core: &Core) -> bool {
        core.storage.last().position > Position::ORIGIN
            && !core.storage.is_refilling()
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
        Self { poll, voters: BTreeMap::new(), resend_at: Time::default(), sends: 0 }
    }

    fn canvass_if_due(&mut self, core: &mut Core, pulse: Option<Pulse>) {
        if core.now.time < self.resend_at {
            return;
        }
        self.resend_at = core.now.time + core.config.timing.heartbeat;
        self.sends += 1;
        let (last_term, last) = log_rank(core);
        let leader_clock = pulse.map(|pulse| pulse.leader_clock(core.now.time));
        let canvass = Canvass { poll: self.poll, last_term, last, leader_clock };
        for peer in core.config.peers() {
            // A poll's refusal may not last. A vote's does.
            if self.voters.get(&peer).is_none_or(|voter| !voter.granted && self.poll.is_some()) {
                core.say(peer, Says::Canvass(canvass));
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

/// A replica refuses polls for this long after it has heard its leader.
fn patience(core: &Core) -> Duration {
    core.config.timing.election * 3 / 4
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
