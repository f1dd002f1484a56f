//! What a replica measures of its peers, and the timeouts that follow.
//!
//! Every replica pings every other, and each ping echoes one from the other side. Pings are made
//! and read by the core, and queue behind appends. So a round trip includes whatever would delay
//! an entry: distance, a full link, or a process that does not get to run.

use std::cmp::Reverse;
use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::{Incarnation, LogId, Term, Time};
use smallvec::SmallVec;

use super::clock::DRIFT_DIVISOR;
use super::reach::WIDENING_PATIENCE;
use super::samples::{Peak, Recent};
use super::{Core, Member, Preference};
use crate::message::{Echo, Ping, Says};
use crate::{Config, MAX_REPLICAS, TICK, Timing};

/// No two sites on Earth are further apart. A longer round trip is a queue, and will pass.
const LONGEST_DISTANCE: Duration = Duration::from_millis(300);
/// The longest round trip that waits are stretched for.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
/// How long a leader that had to give way is thought a poor choice, however well it is placed.
const STAND_BACK: Duration = Duration::from_secs(600);
/// After a sign of a very large entry, gaps and round trips say nothing about a peer for this long.
const LARGE_ENTRY_GRACE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
struct Heard {
    at: Time,
    term: Term,
    member: Member,
    ping: Ping,
}

#[derive(Debug, Default)]
struct Latency {
    heard: Option<Heard>,
    /// The ping to echo next.
    owed: Option<Heard>,
    round_trips: Recent,
    /// The least round trip ever measured.
    distance: Option<Duration>,
    /// The least round trip to a quorum that it has told of.
    quorum_distance: Option<Duration>,
    gaps: Peak,
}

#[derive(Debug)]
pub struct Latencies {
    timing: Timing,
    /// By replica. This one's own is unused.
    latencies: Vec<Latency>,
    /// Gaps in the pings of whoever led. One that cost a live leader its place teaches the
    /// followers to wait longer for the next, which has the same work to do.
    leader_gaps: Peak,
    ping_due: Time,
    large_entry_until: Time,
    slow_message_until: Time,
    stands_back_until: Time,
    summary: Summary,
    pub preference: Preference,
}

/// Worked out at each ping, since every append needs it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Summary {
    /// What a commit would spend on the network if this replica led.
    pub quorum_round_trip: Option<Duration>,
    /// The same with nothing in the way.
    pub quorum_distance: Duration,
    /// What an answer from a quorum took when one was last heard, which may be every replica.
    answer_time: Duration,
    /// The least `quorum_round_trip` of any follower that could lead, this one included.
    pub best_round_trip: Option<Duration>,
    /// The longest silence that a healthy leader has been seen to keep, or its like.
    usual_gap: Duration,
}

/// Whether one round trip is so much longer than another that the difference is not noise, and
/// is worth an election.
pub fn is_clearly_slower(round_trip: Duration, than: Duration) -> bool {
    round_trip > than * 2 + Duration::from_millis(8)
}

impl Latencies {
    pub fn new(config: &Config) -> Self {
        Self {
            timing: config.timing,
            latencies: (0..config.replicas).map(|_| Latency::default()).collect(),
            leader_gaps: Peak::default(),
            ping_due: Time::default(),
            large_entry_until: Time::default(),
            slow_message_until: Time::default(),
            stands_back_until: Time::default(),
            summary: Summary::default(),
            preference: Preference::default(),
        }
    }

    pub fn summary(&self) -> Summary {
        self.summary
    }

    pub fn round_trip(&self, now: Time, peer: LogId) -> Option<Duration> {
        self.latencies[peer.index()].round_trips.level(self.overdue(now, peer))
    }

    /// How late that peer's next ping is already. Its round trip will be no shorter.
    pub fn overdue(&self, now: Time, peer: LogId) -> Duration {
        let silence = self.latencies[peer.index()].heard.map(|heard| now.since(heard.at));
        silence.unwrap_or_default().saturating_sub(self.timing.ping + TICK)
    }

    /// How long `leader` may be silent.
    pub fn election_timeout(&self, now: Time, leader: LogId) -> Duration {
        self.timeout(now, self.latencies[leader.index()].distance.unwrap_or(LONGEST_DISTANCE))
    }

    /// How long a leader's followers may be silent. It is longer than theirs, so that a leader
    /// does not resign over a stall that they would have sat out.
    pub fn quorum_timeout(&self, now: Time) -> Duration {
        self.timeout(now, self.summary.quorum_distance) + self.exchange() * 3
    }

    /// A message of any size may need a few round trips to open its sender's congestion window.
    fn timeout(&self, now: Time, distance: Duration) -> Duration {
        let Timing { ping, election, .. } = self.timing;
        if self.carries_large_entry(now) {
            return election;
        }
        let gap = self.summary.usual_gap.max(ping + TICK);
        election.min(gap + gap.max(ping * 4) + distance * 3)
    }

    /// Ample time for a quorum to answer one message.
    pub fn exchange(&self) -> Duration {
        self.timing.heartbeat + self.summary.quorum_distance.max(self.summary.answer_time)
    }

    /// Whether a quorum is clearly further from this replica than from some other.
    pub fn is_poorly_placed(&self) -> bool {
        let Summary { quorum_round_trip, best_round_trip, .. } = self.summary;
        quorum_round_trip
            .zip(best_round_trip)
            .is_some_and(|(own, best)| is_clearly_slower(own, best))
    }

    /// Otherwise the followers could find the next leader slow beside this one, and bring it back.
    pub fn stand_back(&mut self, now: Time) {
        self.stands_back_until = now + STAND_BACK;
    }

    pub fn stands_back(&self, now: Time) -> bool {
        now < self.stands_back_until
    }

    pub fn expect_large_entry(&mut self, now: Time) {
        self.large_entry_until = now + LARGE_ENTRY_GRACE;
    }

    /// A long message is slow to arrive. It may be a large entry, or a backlog on a slow link.
    pub fn expect_slow_message(&mut self, now: Time) {
        self.slow_message_until = now + LARGE_ENTRY_GRACE;
    }

    /// Whether there has been either sign.
    pub fn carries_large_entry(&self, now: Time) -> bool {
        self.is_sure_of_large_entry(now) || now < self.slow_message_until
    }

    pub fn is_sure_of_large_entry(&self, now: Time) -> bool {
        now < self.large_entry_until
    }

    /// The leader's gaps turned out to be its machine's fault, so the next need not be allowed them.
    pub fn forget_leader_gaps(&mut self) {
        self.leader_gaps = Peak::default();
    }

    /// The silence that follows a closed connection is an outage, and no sample of the usual.
    pub fn disconnected(&mut self, peer: LogId) {
        if let Some(latency) = self.latencies.get_mut(peer.index()) {
            (latency.heard, latency.owed) = (None, None);
        }
    }

    /// The peers whose last ping is too recent for them to be thought gone.
    fn live(&self, now: Time) -> impl Iterator<Item = &Heard> + Clone {
        let heard = self.latencies.iter().filter_map(|latency| latency.heard.as_ref());
        heard.filter(move |it| now.since(it.at) < self.election_timeout(now, it.member.id))
    }

    /// The peers that say that this term's leader is slow.
    pub fn complainants(&self, now: Time, term: Term) -> impl Iterator<Item = Member> + Clone {
        let complains = move |it: &&Heard| it.ping.finds_leader_slow && it.term == term;
        self.live(now).filter(complains).map(|it| it.member)
    }

    /// A peer that could lead, and date entries, when this replica cannot for its clock.
    pub fn better_timekeeper(core: &Core) -> Option<LogId> {
        let now = core.now.time;
        // With too few readings, as behind a large entry, nothing says that a clock is wrong.
        if core.agreed_time().is_some() || core.clock.witnesses(now) + 1 < core.config.majority() {
            return None;
        }
        let is_fit = |it: &&Heard| it.ping.has_time && !it.ping.stalled && core.counts(it.member);
        core.latencies.live(now).find(is_fit).map(|it| it.member.id)
    }

    /// Whether that follower of this leader could commit in its place.
    pub fn could_commit(core: &Core, follower: LogId) -> bool {
        let heard = core.latencies.latencies[follower.index()].heard;
        heard.is_some_and(|it| {
            Self::with_own(core, it.ping.ready_followers) >= core.config.majority()
        })
    }

    /// Whether that follower of this leader could commit and date entries in its place.
    pub fn could_lead(core: &Core, follower: LogId) -> bool {
        Self::ready(core).any(|it| it.member.id == follower && it.ping.has_time)
            && Self::could_commit(core, follower)
    }

    /// Whether that follower of this leader hears as many ready replicas as it does.
    pub fn hears_as_many(core: &Core, follower: LogId) -> bool {
        let heard = core.latencies.latencies[follower.index()].heard;
        heard.is_some_and(|it| it.ping.ready_followers >= Self::ready(core).count())
    }

    /// Whether that follower is near enough to a quorum that it would not be found slow as leader.
    pub fn is_as_well_placed(core: &Core, follower: LogId) -> bool {
        let (this, latency) = (&core.latencies, &core.latencies.latencies[follower.index()]);
        // One that stands back does not say. If it is as quick as ever from here, it is taken to be so
        // from everywhere.
        let is_as_ever = (this.round_trip(core.now.time, follower).zip(latency.distance))
            .is_some_and(|(now, least)| !is_clearly_slower(now, least));
        let told = latency.heard.and_then(|it| it.ping.quorum_round_trip);
        let theirs = told.or(latency.quorum_distance.filter(|_| is_as_ever));
        let rivals = [this.summary.quorum_round_trip, this.summary.best_round_trip];
        let best = rivals.into_iter().flatten().min();
        theirs.zip(best).is_some_and(|(theirs, best)| !is_clearly_slower(theirs, best))
    }

    /// A count of ready replicas, with this one if it is.
    fn with_own(core: &Core, others: usize) -> usize {
        others + usize::from(core.counts(core.member()) && core.storage.is_ready(core.now.time))
    }

    /// Whether some projection reaches a peer, and not this replica, which leads.
    pub fn hears_of_stranded(core: &Core) -> bool {
        Self::ready(core).any(|it| it.ping.stranded > 0)
    }

    /// A peer that `follows` and could commit as leader, when this one cannot, or serves fewer
    /// projections than reach only that peer, or serves none that does not reach that peer too.
    /// The next leader serves more, so the lead does not come back.
    /// Also returns how long that must be so.
    pub fn better_leader(
        core: &Core,
        follows: impl Fn(LogId) -> bool,
    ) -> Option<(LogId, Duration)> {
        let now = core.now.time;
        let is_fit = |it: &&Heard| follows(it.member.id) && Self::could_commit(core, it.member.id);
        let merit = |it: &&Heard| (it.ping.stranded, it.ping.quorum_round_trip.map(Reverse));
        let best = Self::ready(core).filter(is_fit).max_by_key(merit)?;
        let is_short = Self::with_own(core, Self::ready(core).count()) < core.config.majority();
        let is_cut_off = best.ping.stranded > core.reach.served(now, core.term());
        // A large entry keeps disks busy long after it commits, but projections' asks no longer wait.
        let is_committing = || {
            core.storage.tail.bytes_after(core.storage.commit()) > core.config.sizes.message_bytes
        };
        let this = &core.latencies;
        let carries_large_entry = this.carries_large_entry(now);
        if carries_large_entry && is_committing() {
            return None;
        }
        let timeout = this.timeout(now, this.summary.quorum_distance);
        if is_cut_off {
            return Some((best.member.id, timeout));
        }
        let is_wider = |it: &&Heard| {
            it.ping.stranded > 0
                && it.term == core.term()
                && !planted("link-left-broken")
                && (core.reach.all_served_reach(now, core.term(), it.member.id)
                    || planted("link-heir-may-reach-fewer"))
        };
        if let Some(wider) = Self::ready(core).filter(is_wider).filter(is_fit).max_by_key(merit) {
            reached("log-follower-reaches-more");
            return Some((wider.member.id, timeout.max(WIDENING_PATIENCE)));
        }
        (is_short && !carries_large_entry).then_some((best.member.id, this.timing.election))
    }

    /// Whether that replica, which may be this one, would help to commit an entry.
    pub fn is_ready(core: &Core, id: LogId) -> bool {
        match id == core.config.id {
            true => Self::with_own(core, 0) > 0,
            false => Self::ready(core).any(|it| it.member.id == id),
        }
    }

    /// The peers that would help to commit an entry.
    fn ready(core: &Core) -> impl Iterator<Item = &Heard> {
        core.latencies.live(core.now.time).filter(|it| it.ping.is_ready && core.counts(it.member))
    }

    /// Makes the next ping go out in this step.
    pub fn hurry(&mut self) {
        self.ping_due = Time::default();
    }

    pub fn hear(core: &mut Core, (id, incarnation): (LogId, Incarnation), term: Term, ping: Ping) {
        let (now, this) = (core.now.time, &mut core.latencies);
        let is_usual = !this.carries_large_entry(now);
        let latency = &mut this.latencies[id.index()];
        if let Some(last) = latency.heard.filter(|last| last.member.incarnation == incarnation) {
            if ping.sent < last.ping.sent {
                return;
            }
            let gap = now.since(last.at);
            // No timeout would have covered a longer one, so it was an outage too.
            if is_usual && gap < this.timing.election {
                latency.gaps.record(now, gap);
                if last.ping.leads {
                    this.leader_gaps.record(now, gap);
                }
            }
        }
        // A ping does not say what it was sent under, and only timing depends on it.
        let excuse = core.excuse.as_ref().map(|held| held.excuse.id);
        let member = Member { id, incarnation, confirmed: ping.confirmed, excuse };
        let heard = Heard { at: now, term, member, ping };
        (latency.heard, latency.owed) = (Some(heard), latency.owed.or(Some(heard)));
        latency.quorum_distance =
            latency.quorum_distance.into_iter().chain(ping.quorum_round_trip).min();
        let echo = ping.echo.filter(|it| it.to == core.me.incarnation && it.sent <= now);
        if let Some(echo) = echo {
            // The peer timed its hold by a clock that may run a little faster than this one.
            core.clock.hear(
                id,
                ping.clock,
                echo.sent + (echo.held - echo.held / DRIFT_DIVISOR),
                now,
            );
            let round_trip = now.since(echo.sent).saturating_sub(echo.held);
            latency.round_trips.record(round_trip);
            latency.distance = Some(latency.distance.unwrap_or(LONGEST_DISTANCE).min(round_trip));
        }
    }

    pub fn ping_if_due(core: &mut Core, leads: bool, finds_leader_slow: bool) {
        let now = core.now.time;
        if now < core.latencies.ping_due {
            return;
        }
        // Half a tick early, or a driver that steps only on ticks would often miss by a hair.
        core.latencies.ping_due = now + (core.config.timing.ping - TICK / 2);
        core.latencies.summary = Self::summarize(core, leads);
        let has_time = core.agreed_time().is_some();
        let ready_followers =
            Self::with_own(core, Self::ready(core).filter(|it| !it.ping.leads).count());
        for peer in core.config.peers() {
            let echo = core.latencies.latencies[peer.index()].owed.take().map(|owed| Echo {
                to: owed.member.incarnation,
                sent: owed.ping.sent,
                held: now.since(owed.at),
            });
            let ping = Ping {
                sent: now,
                clock: core.now.wall,
                has_time,
                echo,
                leads,
                finds_leader_slow,
                confirmed: core.me.confirmed,
                stalled: core.storage.is_stalled(),
                is_ready: core.storage.is_ready(now),
                ready_followers,
                stranded: core.reach.stranded(now, core.term()),
                quorum_round_trip: core
                    .latencies
                    .summary
                    .quorum_round_trip
                    .filter(|_| !core.latencies.stands_back(now)),
            };
            core.say(peer, Says::Ping(ping));
        }
    }

    /// The round trip within which the live peers make a quorum with this replica.
    fn answer_time(core: &Core) -> Option<Duration> {
        let this = &core.latencies;
        let timed = |it: &Heard| {
            let floor = this.latencies[it.member.id.index()].round_trips.floor()?;
            Some((floor.min(LONGEST_ROUND_TRIP), it.member))
        };
        let peers = this.live(core.now.time).filter_map(timed);
        let all: SmallVec<[_; MAX_REPLICAS]> =
            peers.chain([(Duration::ZERO, core.member())]).collect();
        let within = |time| all.iter().filter(move |it| it.0 <= time).map(|it| it.1);
        all.iter().map(|it| it.0).filter(|&time| core.is_quorum(within(time))).min()
    }

    fn summarize(core: &Core, leads: bool) -> Summary {
        let (now, this) = (core.now.time, &core.latencies);
        let fit = || this.live(now).filter(|it| core.counts(it.member) && !it.ping.stalled);
        // With itself, a leader needs one fewer than a majority.
        let of_quorum = |times| ranked(times, core.config.majority() - 1);
        let quorum_round_trip =
            of_quorum(fit().filter_map(|it| this.round_trip(now, it.member.id)).collect());
        let distances = this.latencies.iter().filter_map(|latency| latency.distance).collect();
        let could_lead = !leads
            && !this.stands_back(now)
            && core.counts(core.member())
            && !core.storage.is_stalled();
        let others = fit().filter(|it| !it.ping.leads).map(|it| it.ping.quorum_round_trip);
        // One peer's gaps may be its own fault. What two show, the leader may show next.
        let gaps = this.latencies.iter().map(|latency| latency.gaps.get(now)).collect();
        let shared_gap = ranked(gaps, this.latencies.len() - 1).unwrap_or_default();
        Summary {
            quorum_round_trip,
            answer_time: Self::answer_time(core).unwrap_or(this.summary.answer_time),
            quorum_distance: of_quorum(distances).unwrap_or_default(),
            best_round_trip: others.chain(could_lead.then_some(quorum_round_trip)).flatten().min(),
            usual_gap: this.leader_gaps.get(now).max(shared_gap),
        }
    }
}

/// The least time that `count` of these do not exceed.
fn ranked(mut times: SmallVec<[Duration; MAX_REPLICAS]>, count: usize) -> Option<Duration> {
    times.sort_unstable();
    count.checked_sub(1).map_or(Some(Duration::ZERO), |index| times.get(index).copied())
}
