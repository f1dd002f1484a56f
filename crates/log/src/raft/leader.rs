//! Leading one term: committing, confirming reads, and knowing when to stop.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use daybook_format::excuse::ExcuseId;
use daybook_format::poll::{Footprint, LeaderReport, MAX_FOOTPRINTS};
use daybook_format::probe::{planted, reached};
use daybook_format::protocol::{FromLog, Leadership, ToLog};
use daybook_format::{Body, Incarnation, Kind, LogId, Position, QueueTimer, Time, Tip};

use super::election::Voter;
use super::handover::Handover;
use super::progress::{Notice, Progress, Report};
use crate::ClientId;
use crate::core::{Core, HeldExcuse, Latencies, Member};
use crate::message::{Ack, Says};
use crate::serve::{Appender, KeyTable, Sequencer};

/// Asks beyond this many are dropped, as if lost.
const MAX_WAITING_ASKS: usize = 1 << 16;

/// An ask for a fresh commit point.
#[derive(Debug)]
struct Ask {
    client: ClientId,
    number: u64,
    /// A quorum must answer this round first.
    round: u64,
    /// The commit point when it arrived, or when this leader was first informed. A later one would be no
    /// fresher, and its reader would wait longer for it to be applied.
    commit: Option<Tip>,
}

#[derive(Debug)]
pub struct Leader {
    /// After every vote for it was given.
    pub elected_at: Time,
    /// This term's first entry. No earlier one commits by being counted.
    first: Position,
    /// Whether its commit point is known to hold all that earlier terms have committed, or ever will.
    is_informed: bool,
    /// The last incarnation entry.
    incarnations_at: Position,
    /// The first round that was sent once a majority held it.
    held_round: Option<u64>,
    /// The last excuse that it has recorded, and where.
    excuse: Option<(ExcuseId, Position)>,
    /// When to ask for pledges, if they are needed.
    pledges_due: Time,
    /// What happens now is announced in this round or a later one.
    round: u64,
    /// Whether `round` has been sent, so that an answer to it may predate what happens now.
    is_round_sent: bool,
    heartbeat_at: Time,
    closed_at: Time,
    in_draft: QueueTimer,
    replicating: QueueTimer,
    followers: Vec<Progress>,
    asks: VecDeque<Ask>,
    appender: Appender,
    pub sequencer: Sequencer,
    pub handover: Handover,
    pub grace_until: Time,
    /// For each blank disk that has answered, the first round that was sent after that.
    blanks: BTreeMap<(LogId, Incarnation), u64>,
}

impl Leader {
    pub fn new(core: &mut Core, voters: &[Voter], table: KeyTable) -> Self {
        let (last, now) = (core.storage.last().position, core.now.time);
        // A new incarnation is named at once only if the election needed every vote.
        let counted = voters.iter().map(|voter| voter.member).chain([core.member()]);
        let needs_all = counted.filter(|&it| core.counts(it)).count() < core.config.majority();
        let follow = |id| {
            let voter = voters.iter().find(|voter| voter.member.id == id);
            let voter = voter.filter(|it| !core.has_retired(id, it.member.incarnation))?;
            let (member, durable) = (voter.member, Position::ORIGIN);
            let is_named = core.storage.incarnations.current(id) == Some(member.incarnation);
            (is_named || needs_all).then_some(Report {
                member,
                round: 0,
                durable,
                pledged: Position::ORIGIN,
                stored: None,
                commit: Position::ORIGIN,
                stalled: false,
                heard_at: now,
            })
        };
        let mut leader = Self {
            elected_at: now,
            first: last.next(),
            is_informed: false,
            incarnations_at: last.next(),
            held_round: None,
            excuse: None,
            pledges_due: now,
            round: 1,
            is_round_sent: false,
            heartbeat_at: now,
            closed_at: Time::default(),
            in_draft: QueueTimer::default(),
            replicating: QueueTimer::default(),
            followers: core.config.peers().map(|id| Progress::new(core, id, follow(id))).collect(),
            asks: VecDeque::new(),
            appender: Appender::new(core),
            sequencer: Sequencer::new(last, table),
            handover: Handover::new(core),
            grace_until: now,
            blanks: BTreeMap::new(),
        };
        // This is also Raft's first entry of a term. Until it commits, the leader does not know
        // which of the entries that it inherited are committed (section 8).
        leader.append_incarnations(core);
        leader
    }

    /// Tells the projections that were writing here to look elsewhere.
    pub fn end(self, core: &mut Core) -> KeyTable {
        core.storage.tail.close();
        let mut clients: Vec<_> =
            self.sequencer.clients().chain(self.asks.iter().map(|ask| ask.client)).collect();
        clients.sort();
        clients.dedup();
        let leadership = Leadership { term: core.term(), leader: None };
        clients
            .into_iter()
            .for_each(|client| core.out.client(client, FromLog::NotLeader(leadership)));
        self.sequencer.into_table()
    }

    /// A round that has not been sent yet.
    fn fresh_round(&mut self) -> u64 {
        self.round += u64::from(std::mem::take(&mut self.is_round_sent));
        self.round
    }

    /// Sets the time of the next entries. With no agreed time, the cluster's own take the last one's.
    fn date(&mut self, core: &Core) {
        let (agreed, last) = (core.agreed_time(), core.storage.last_time);
        self.appender.time = agreed.unwrap_or(last).max(last).whole_millisecond();
        self.appender.is_time_agreed = agreed.is_some();
    }

    /// Names every replica: as it has answered in this term, or else as it was named before.
    /// The same entry records an excuse that this leader has not recorded yet.
    fn append_incarnations(&mut self, core: &mut Core) {
        let name = |id| {
            let answered = self.reports(core).find(|report| report.member.id == id);
            answered
                .map(|report| report.member.incarnation)
                .or(core.storage.incarnations.current(id))
        };
        let names = (0..core.config.replicas as u8).map(LogId).map(name).collect();
        self.date(core);
        core.end_excuse_if_replaced(self.reports(core).map(|report| report.member));
        let (position, mut body) = (core.storage.last().position.next(), Body::EMPTY.to_vec());
        if let Some(HeldExcuse { excuse, reason }) = self.unrecorded_excuse(core) {
            reached("log-excuse-recorded");
            (self.excuse, body) = (Some((excuse.id, position)), excuse.body(position, reason));
            self.sequencer.note_own_writes(position, &body);
        }
        self.incarnations_at = self.appender.append(core, Kind::Incarnations(names), &body);
        self.held_round = None;
        self.fresh_round();
        core.me.must_hold = (core.term(), self.incarnations_at);
    }

    fn unrecorded_excuse<'a>(&self, core: &'a Core) -> Option<&'a HeldExcuse> {
        let is_new = |it: &&HeldExcuse| self.excuse.is_none_or(|(id, _)| id != it.excuse.id);
        core.usable_excuse().filter(|it| is_new(it) && !planted("excuse-not-recorded"))
    }

    /// The followers that have answered, and this replica.
    fn reports<'a>(&'a self, core: &Core) -> impl Iterator<Item = Report> + Clone + use<'a> {
        let pledge = core.me.pledge.filter(|&(term, _)| term == core.term());
        let own = Report {
            member: core.member(),
            round: self.round,
            durable: core.held(),
            pledged: pledge.map_or(Position::ORIGIN, |(_, at)| at),
            stored: Some(core.held()),
            commit: core.storage.commit(),
            stalled: core.storage.is_stalled(),
            heard_at: core.now.time,
        };
        self.followers.iter().filter_map(|follower| follower.report).chain([own])
    }

    /// The replicas that an operator may rely on while another is away. Quorums do not use it.
    pub fn sound(&self, core: &Core) -> Vec<LogId> {
        let is_sound = |it: &Report| {
            core.counts(it.member)
                && core.now.time.since(it.heard_at) < Self::patience(core)
                && it.durable >= self.incarnations_at
                && Latencies::is_ready(core, it.member.id)
        };
        self.reports(core).filter(is_sound).map(|report| report.member.id).collect()
    }

    fn has_quorum(&self, core: &Core, test: impl Fn(&Report) -> bool) -> bool {
        core.is_quorum(self.reports(core).filter(&test).map(|report| report.member))
    }

    pub fn take_ack(&mut self, core: &mut Core, member: Member, ack: Ack) {
        let Member { id, incarnation, .. } = member;
        if ack.is_blank && !self.may_fill(core, (id, incarnation)) {
            return;
        }
        let Some(follower) = self.followers.iter_mut().find(|follower| follower.id == id) else {
            return;
        };
        follower.take_ack(core, member, &ack);
        let answered = follower.report.map(|report| report.member.incarnation);
        if answered.is_some() && answered != core.storage.incarnations.current(id) {
            reached("log-incarnation-named");
            self.append_incarnations(core);
        }
    }

    /// A blank disk is ignored until a majority of others has answered since. If most disks are
    /// lost, they may have elected another leader and committed more. This one, which never heard
    /// of that, would fill them with its own log and hide the loss.
    fn may_fill(&mut self, core: &Core, blank: (LogId, Incarnation)) -> bool {
        let round = self.blanks.get(&blank).copied().unwrap_or_else(|| self.fresh_round());
        self.blanks.insert(blank, round);
        self.reports(core).filter(|report| report.round >= round).count() >= core.config.majority()
    }

    /// Counts a follower's silence from `until`, unless it answers sooner.
    pub fn allow_silence(&mut self, id: LogId, until: Time) {
        let follower = self.followers.iter_mut().find(|follower| follower.id == id);
        if let Some(report) = follower.and_then(|follower| follower.report.as_mut()) {
            report.heard_at = until;
        }
    }

    /// Handles a message that only the leader can act on.
    pub fn serve(&mut self, core: &mut Core, client: ClientId, message: ToLog) {
        if let ToLog::AskCommit { ask } = message {
            let round = if planted("stale-read-index") { 0 } else { self.fresh_round() };
            if self.asks.len() < MAX_WAITING_ASKS {
                self.asks.push_back(Ask { client, number: ask, round, commit: None });
            }
            return;
        }
        let with_room = self.reports(core).filter(|report| !report.stalled).count();
        let is_open = !self.handover.is_under_way() && with_room >= core.config.majority();
        self.date(core);
        self.sequencer.serve(core, &mut self.appender, client, message, is_open);
    }

    /// Answers at once: the projection hears from the followers itself whether this term is over.
    /// Until this leader is informed there is nothing to report, so the poll waits as an ask.
    pub fn poll(
        &mut self,
        core: &mut Core,
        client: ClientId,
        ask: u64,
        footprints: &[Footprint],
    ) -> Option<LeaderReport> {
        if !self.is_informed && !planted("poll-before-first-commit") {
            self.serve(core, client, ToLog::AskCommit { ask });
            return None;
        }
        let (storage, replicas) = (&core.storage, (0..core.config.replicas as u8).map(LogId));
        let footprints = footprints.iter().take(MAX_FOOTPRINTS);
        Some(LeaderReport {
            commit: storage.commit_tip(),
            clock: core.agreed_time(),
            incarnations: replicas.map(|id| storage.incarnations.current(id)).collect(),
            unchanged: footprints.map(|it| self.sequencer.is_unchanged(storage, it)).collect(),
        })
    }

    /// Commits, answers and sends. Returns whether to go on leading.
    pub fn advance(&mut self, core: &mut Core, is_retiring: bool) -> bool {
        if self.unrecorded_excuse(core).is_some() {
            self.append_incarnations(core);
        }
        self.advance_commit(core);
        self.learn_inherited_commit(core);
        self.close_batch_if_due(core);
        self.time_entries(core);
        core.confirm_if_ready(core.held());
        self.sequencer.announce_commits(core);
        self.answer_asks(core);
        self.advance_queue(core);
        if core.now.time >= self.heartbeat_at {
            self.fresh_round();
        }
        if !std::mem::replace(&mut self.is_round_sent, true) {
            self.heartbeat_at = core.now.time + core.config.timing.heartbeat;
        }
        let notice = Notice {
            round: self.round,
            commit: core.storage.commit(),
            incarnations_at: self.incarnations_at,
        };
        self.followers.iter_mut().for_each(|follower| follower.send(core, notice));
        let (now, patience) = (core.now.time, Self::patience(core));
        let reports = self.followers.iter().filter_map(|follower| follower.report);
        let live = reports.filter(|report| now.since(report.heard_at) < patience);
        self.handover.review(core, live.clone());
        self.handover.advance(core, live, is_retiring, &mut self.sequencer)
            && self.is_in_touch(core)
    }

    /// No lock is granted or ended while an heir could still lead with an older list of them.
    fn advance_queue(&mut self, core: &mut Core) {
        if self.handover.is_under_way() {
            return;
        }
        let bequeathed_at = self.handover.bequeathed_at;
        if bequeathed_at == Some(core.storage.last().position) {
            self.date(core);
            self.appender.append(core, Kind::Mark, Body::EMPTY);
        }
        if bequeathed_at.is_none_or(|last| last < core.storage.commit()) {
            self.sequencer.advance_queue(core);
        }
    }

    /// The draft goes out when the last batch has committed, or else in the first step that
    /// comes long enough after that batch. So a lone write never waits, and no timer is needed.
    fn close_batch_if_due(&mut self, core: &mut Core) {
        let commit = core.storage.commit();
        let tail = &mut core.storage.tail;
        let is_due = commit >= tail.closed()
            || core.now.time.since(self.closed_at) >= core.config.timing.batch_gap;
        if is_due && tail.draft_bytes() > 0 {
            tail.close();
            self.closed_at = core.now.time;
        }
    }

    fn time_entries(&mut self, core: &mut Core) {
        let (now, storage) = (core.now.time, &mut core.storage);
        let (commit, last) = (storage.commit(), storage.last().position);
        let closed = storage.tail.closed().max(commit);
        storage.counters.in_draft += self.in_draft.note(now, last.since(closed));
        storage.counters.replicating += self.replicating.note(now, closed.since(commit));
    }

    /// Commits the highest position that a quorum has synced, if it is of this term. An older entry
    /// can be on a majority and still be overwritten, by a candidate whose last term is later
    /// (Raft, figure 8). Once an entry of this term is on a quorum, no such candidate can win, and
    /// everything before that entry commits with it.
    fn advance_commit(&mut self, core: &mut Core) {
        let first = if planted("commit-old-term") { Position::ORIGIN } else { self.first };
        // So nothing commits by an excuse unless its record does.
        let recorded_at = self.excuse.map(|(_, position)| position).unwrap_or_default();
        let least = first.max(recorded_at).max(core.storage.commit().next());
        let held = self.reports(core).map(|report| report.durable).filter(|&it| it >= least);
        let commit = held.filter(|&it| self.has_quorum(core, |report| report.durable >= it)).max();
        core.storage.commit_to(commit.unwrap_or_default());
        if core.storage.commit() >= self.incarnations_at {
            return;
        }
        if !self.are_incarnations_held(core) {
            self.held_round = None;
            return;
        }
        let held_round = self.held_round.unwrap_or_else(|| self.fresh_round());
        self.held_round = Some(held_round);
        self.ask_for_pledges(core);
        if self.are_incarnations_assured(core, held_round) {
            reached("log-roster-committed-by-answers");
            core.storage.commit_to(self.incarnations_at);
        }
    }

    /// Finds out how much of the inherited log has committed, even if full disks keep this term's
    /// first entry from committing. Every quorum has a disk with each committed entry. So if one has
    /// entered this term with nothing past the commit point, no earlier term can have committed more.
    fn learn_inherited_commit(&mut self, core: &mut Core) {
        if self.is_informed {
            return;
        }
        let commit = self.reports(core).map(|report| report.commit).max().unwrap_or_default();
        core.storage.commit_to(commit);
        self.is_informed = commit >= self.first
            || self.has_quorum(core, |report| report.stored.is_some_and(|end| end <= commit));
    }

    /// Lets the last incarnation entry commit although some disks are full, or still filling. A
    /// majority must hold it, and no quorum may be left that could elect a log without it. So either
    /// a quorum holds it or is pledged to it, or all the rest have promised, by answering while
    /// unconfirmed, not to count until they hold it.
    ///
    /// Such an answer must be later than the majority's. An excuse lets the unconfirmed count, so an
    /// earlier one could be from a replica that has since helped to elect another leader.
    fn are_incarnations_assured(&self, core: &Core, held_round: u64) -> bool {
        let backs = |it: &Report| self.backs_incarnations(it);
        let abstains = |it: &Report| !it.member.confirmed && it.round >= held_round;
        let bound = self.reports(core).filter(|it| backs(it) || abstains(it));
        self.has_quorum(core, backs) || core.is_everyone(bound.map(|it| it.member))
    }

    fn are_incarnations_held(&self, core: &Core) -> bool {
        let holders = self.reports(core).filter(|it| it.durable >= self.incarnations_at);
        holders.count() >= core.config.majority()
    }

    fn backs_incarnations(&self, report: &Report) -> bool {
        report.durable.max(report.pledged) >= self.incarnations_at
    }

    /// Not before a majority holds the entry. It could then be lost with one disk, and those who
    /// were pledged to it would never vote again.
    fn ask_for_pledges(&mut self, core: &mut Core) {
        if core.now.time < self.pledges_due {
            return;
        }
        self.pledges_due = core.now.time + core.config.timing.heartbeat;
        let lacking = self.reports(core).filter(|it| !self.backs_incarnations(it));
        for Member { id, .. } in lacking.map(|it| it.member).filter(|it| it.confirmed) {
            if id == core.config.id {
                core.me.pledge = Some(core.me.must_hold);
            } else {
                core.say(id, Says::AskPledge(self.incarnations_at));
            }
        }
    }

    pub fn take_pledge(&mut self, from: (LogId, Incarnation), at: Position) {
        let mut reports = self.followers.iter_mut().filter_map(|it| it.report.as_mut());
        if let Some(report) = reports.find(|it| (it.member.id, it.member.incarnation) == from) {
            reached("log-pledge-taken");
            report.pledged = report.pledged.max(at);
        }
    }

    /// Raft's read index (Ongaro's thesis, section 6.4). A quorum that answers a round sent after
    /// the ask had elected nobody else when the ask arrived, so nothing newer had committed. Until
    /// this leader is informed, its commit point may be behind the last leader's, so asks wait for
    /// that too.
    fn answer_asks(&mut self, core: &mut Core) {
        if self.asks.is_empty() || !self.is_informed {
            return;
        }
        let arrived = self.asks.iter_mut().rev().take_while(|ask| ask.commit.is_none());
        arrived.for_each(|ask| ask.commit = Some(core.storage.commit_tip()));
        let rounds = self.reports(core).map(|report| report.round);
        let answered =
            rounds.filter(|&it| self.has_quorum(core, |report| report.round >= it)).max();
        let clock = core.agreed_time();
        let leader = Leadership { term: core.term(), leader: Some(core.config.id) };
        while let Some(Ask { client, number: ask, commit: Some(commit), .. }) =
            self.asks.pop_front_if(|ask| Some(ask.round) <= answered)
        {
            core.out.client(client, FromLog::Commit { ask, commit, clock, leader });
        }
    }

    /// How long a follower may be silent.
    fn patience(core: &Core) -> Duration {
        core.latencies.quorum_timeout(core.now.time)
    }

    /// Whether a quorum has answered lately, counting those that will be confirmed once they
    /// catch up.
    pub fn has_heard_quorum(&self, core: &Core, within: Duration) -> bool {
        let hopeful = |Report { member, .. }| {
            let named_at = core.storage.incarnations.named_at(member.id, member.incarnation);
            let confirmed =
                member.confirmed || named_at.is_some_and(|at| at <= core.storage.commit());
            Member { confirmed, ..member }
        };
        let live =
            self.reports(core).filter(|report| core.now.time.since(report.heard_at) < within);
        core.is_quorum(live.map(hopeful))
    }

    /// Check-quorum. A leader that can send but not hear would commit nothing, while its heartbeats
    /// kept the followers from electing another. Safety does not depend on it.
    fn is_in_touch(&self, core: &Core) -> bool {
        let is_in_touch =
            core.now.time < self.grace_until || self.has_heard_quorum(core, Self::patience(core));
        if !is_in_touch {
            reached("log-leader-lost-quorum");
        }
        is_in_touch
    }
}
