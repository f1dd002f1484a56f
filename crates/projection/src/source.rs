//! Which log replica feeds this projection.
//!
//! It moves only to a replica that has just shown that it holds the newest known commit point.
//! So a dead replica never costs a pause, and in a partition the choice stays where it is.
//! Of those that show it at about the same time, it takes the best by its [`Placement`].
//! It takes a replica that has its fill of feeds only if nothing better has come for a while.

use std::time::Duration;

use daybook_format::probe::{planted, reached};
use daybook_format::{LogId, Position, Time};

use crate::driver::ONE_ENTRY_BYTES;
use crate::placement::Demerit;
use crate::{Config, FeedFrom, Placement, TICK};

/// A source that is silent or behind for this long is replaced. The limit doubles with each
/// move that brings nothing, because a very large entry looks like silence.
const PATIENCE: Duration = Duration::from_millis(120);
const MAX_PATIENCE: Duration = Duration::from_millis(480);
/// A source that has never been this far behind in [`STEADY`] gets no patience once it is. One
/// that often is, because it is distant or because this projection is slow, gets the usual.
const STUMBLE: Duration = Duration::from_millis(15);
const STEADY: Duration = Duration::from_secs(1);
/// A source that keeps stumbling is raced against the other followers, since it may be slow. If
/// this projection is the slow one, none of them will win. A stumble scores 2, and a prompt feed -1.
const SCORE_TO_RACE: u32 = 5;
const PROBE_EVERY: Duration = Duration::from_millis(50);
/// How often a healthy source is compared with the preferred one. The wait grows fourfold each
/// time that the preferred one has to be left again, since the link to it may be too slow.
const RETURN_EVERY: Duration = Duration::from_secs(2);
const MAX_RETURN_EVERY: Duration = Duration::from_secs(128);
/// The same for a projection that is fed from another site, which costs a wide link all the while.
const MAX_FAR_RETURN_EVERY: Duration = Duration::from_secs(8);
/// After a change of leader, the comparison waits for a commit point of the new one's. A deposed
/// leader that is cut off holds every earlier one.
const SETTLE: Duration = Duration::from_millis(500);
/// Two moves within this time suggest that the slow link is this projection's own.
const RESTLESS: Duration = Duration::from_secs(3);
/// It then stays for that long with one whose bytes arrive, and twice as long each time that the
/// others have done no better, up to this.
const LONGEST_STAY: Duration = Duration::from_secs(24);
/// A large entry that comes more slowly than this may come sooner from another source.
const FAIR_BYTES_PER_MICROSECOND: u64 = 8;
/// How long an answer to a probe waits for a better one. If it would take the feed out of its site,
/// the others are first probed once more.
const BID_WAIT: Duration = TICK;
const FAR_BID_WAIT: Duration = PROBE_EVERY.saturating_add(BID_WAIT);
/// The same for a crowded replica, unless the source is known to be gone. A source that is only late
/// mostly catches up meanwhile.
const CROWDED_BID_WAIT: Duration = MAX_PATIENCE;

pub(crate) struct Source {
    logs: u8,
    placement: Placement,
    /// The best answer since the source has been in trouble, and when the first came.
    bid: Option<(Demerit, LogId, Time)>,
    feed_from: FeedFrom,
    current: LogId,
    /// The last time at which it was both heard and not behind. `None` once disconnected.
    healthy_at: Option<Time>,
    /// Its connection has broken, or its entries were unsound, since it was last healthy.
    is_distrusted: bool,
    /// The highest commit point known when it was last heard. It must have that by next time.
    owed: Position,
    /// The highest commit point that it has sent.
    commit: Position,
    /// It has committed nothing since the leader changed. Every leader commits something.
    is_doubted: bool,
    /// A commit point that it has not sent yet, and since when that has been known.
    awaited: Option<(Position, Time)>,
    /// Since when it has sent each awaited commit point within [`STUMBLE`].
    steady_since: Option<Time>,
    score: u32,
    race: Race,
    patience: Duration,
    return_every: Duration,
    return_due: Time,
    /// When it last went back to the preferred source.
    returned_at: Option<Time>,
    probed_at: Time,
    reviewed_at: Time,
    /// When it last left a source that was in trouble.
    moved_at: Option<Time>,
    /// Until then, arriving bytes are reason enough to stay. Only keeping up puts it off.
    stays_until: Time,
    /// The length of the last stay, or zero.
    stay: Duration,
    /// That stay has kept a source that was long behind.
    has_endured: bool,
    /// The first sign of a long stretch since it was last heard and not behind.
    arriving_since: Option<Time>,
    /// The last sign of one.
    bytes_heard_at: Option<Time>,
    probe: Option<u64>,
    leader: Option<LogId>,
}

/// One probe, sent to the source and its rivals at once.
#[derive(Clone, Copy)]
enum Race {
    NotBefore(Time),
    Began(Time),
    /// That replica answered then, and the source has not yet.
    LedBy(LogId, Time),
    /// Its next answer makes it the source.
    WonBy(LogId, Time),
}

impl Source {
    pub fn new(config: &Config, now: Time) -> Self {
        let placement = Placement::without_sites(config.id, config.logs, &config.peers);
        Self {
            logs: config.logs,
            bid: None,
            feed_from: config.feed_from,
            current: placement.home(None),
            placement,
            healthy_at: Some(now),
            is_distrusted: false,
            owed: Position::ORIGIN,
            commit: Position::ORIGIN,
            is_doubted: false,
            awaited: None,
            steady_since: None,
            score: 0,
            race: Race::NotBefore(now),
            patience: PATIENCE,
            return_every: RETURN_EVERY,
            return_due: now + RETURN_EVERY,
            returned_at: None,
            probed_at: now,
            reviewed_at: now,
            moved_at: None,
            stays_until: now,
            stay: Duration::ZERO,
            has_endured: false,
            arriving_since: None,
            bytes_heard_at: None,
            probe: None,
            leader: None,
        }
    }

    pub fn current(&self) -> LogId {
        self.current
    }

    pub fn preferred(&self) -> LogId {
        let leader = self.leader.filter(|_| self.feed_from == FeedFrom::Leader);
        leader.unwrap_or_else(|| self.placement.home(self.leader))
    }

    /// With no feed running, it goes home at once. Otherwise it does so once that replica answers.
    pub fn place(&mut self, placement: Placement, is_fed: bool) {
        if placement != self.placement {
            self.current = if is_fed { self.current } else { placement.home(self.leader) };
            (self.placement, self.bid, self.returned_at) = (placement, None, None);
            (self.return_every, self.return_due) = (RETURN_EVERY, Time::default());
        }
    }

    fn wait_to_return(&self, source: LogId) -> Duration {
        match self.demerit(source).is_far {
            true => self.return_every.min(MAX_FAR_RETURN_EVERY),
            false => self.return_every,
        }
    }

    /// The least that it can have, which is with no other feeds.
    fn demerit(&self, log: LogId) -> Demerit {
        self.placement.demerit(self.leader, log, 0)
    }

    /// The source sent something usable, and has committed up to `commit`, while some replica
    /// is known to have reached `known`.
    pub fn heard(&mut self, now: Time, commit: Position, known: Position) {
        if commit >= self.owed {
            if now < self.stays_until && self.arriving_since.is_some() {
                self.stays_until = self.stays_until.max(now + RESTLESS);
            }
            (self.healthy_at, self.owed, self.arriving_since) = (Some(now), known, None);
            self.is_distrusted = false;
        }
        if commit > self.commit {
            (self.commit, self.is_doubted) = (commit, false);
        }
        if let Some((_, since)) = self.awaited.take_if(|(awaited, _)| *awaited <= commit) {
            self.score = if now.since(since) >= STUMBLE {
                self.score + 2
            } else {
                self.score.saturating_sub(1)
            };
            self.steady_since.get_or_insert(now);
        }
        // It speaks, so no large entry is in the way.
        self.patience = PATIENCE;
    }

    /// `log` has announced work on a large entry. Another source would only have to do it again.
    pub fn allow_silence(&mut self, log: LogId, until: Time) {
        if log == self.current {
            self.healthy_at = self.healthy_at.map(|_| until);
            self.steady_since = None;
        }
    }

    /// Part of a stretch of `bytes` has come from `log`. If other sources have done no better, each
    /// further one would only queue the same entries again. A large entry gets time at a fair rate,
    /// but not from a source that is on trial, or the trials could be too far apart to end.
    pub fn hear_bytes(&mut self, now: Time, log: LogId, bytes: usize) {
        if log != self.current {
            return;
        }
        self.bytes_heard_at = Some(now);
        let taken = now.since(*self.arriving_since.get_or_insert(now));
        let fair = Duration::from_micros(bytes as u64 / FAIR_BYTES_PER_MICROSECOND);
        let is_on_trial = self.has_just_moved(now);
        let has_time = bytes >= ONE_ENTRY_BYTES && taken < fair && !is_on_trial;
        self.has_endured |= now < self.stays_until && taken >= RESTLESS / 2;
        // That time may outlast a stay, which must still double the next.
        if has_time && self.has_endured && now.since(self.stays_until) < RESTLESS {
            self.stays_until = self.stays_until.max(now);
        }
        if now < self.stays_until || has_time {
            self.allow_silence(log, now);
        }
    }

    fn begin_stay(&mut self, now: Time) {
        if now >= self.stays_until {
            let is_again =
                std::mem::take(&mut self.has_endured) && now.since(self.stays_until) < RESTLESS;
            self.stay = if is_again { self.stay * 2 } else { Duration::ZERO };
            self.stay = self.stay.clamp(RESTLESS, LONGEST_STAY);
        }
        self.stays_until = now + self.stay;
    }

    fn has_just_moved(&self, now: Time) -> bool {
        self.moved_at.is_some_and(|last| now.since(last) < RESTLESS)
    }

    /// A feed on a slow link would hold up the leader's verdicts and commit points. So a source that
    /// is only slow is left for the leader once no follower answers, or none has done better twice.
    fn spares_leader(&self, now: Time) -> bool {
        let is_within = |at: Option<Time>, time| at.is_some_and(|at| now.since(at) < time);
        is_within(self.bytes_heard_at, PATIENCE)
            && is_within(self.healthy_at, self.patience + MAX_PATIENCE)
            && !self.has_tried_all(now)
    }

    fn has_tried_all(&self, now: Time) -> bool {
        self.stay > RESTLESS && now.since(self.stays_until) < RESTLESS
    }

    pub fn made_progress(&mut self) {
        self.patience = PATIENCE;
    }

    /// `rival` has lent a long entry far more quickly than `log` did.
    pub fn outrun(&mut self, now: Time, log: LogId, rival: LogId) {
        if log == self.current && matches!(self.race, Race::NotBefore(_)) {
            self.race = Race::LedBy(rival, now);
        }
    }

    pub fn distrust(&mut self, log: LogId) {
        if log == self.current {
            (self.healthy_at, self.is_distrusted) = (None, true);
        }
    }

    fn is_troubled(&self, now: Time) -> bool {
        self.healthy_at.is_none_or(|healthy| now.since(healthy) >= self.patience)
    }

    /// Whether a steady source has just fallen behind the commit point `known`.
    fn has_stumbled(&mut self, now: Time, known: Position) -> bool {
        if known <= self.commit {
            return false;
        }
        let (_, since) = *self.awaited.get_or_insert((known, now));
        now.since(since) >= STUMBLE
            && self.steady_since.take().is_some_and(|steady| now.since(steady) >= STEADY)
    }

    /// The replicas to probe now, under the number `ask`, for the commit point `known`.
    pub fn probe(
        &mut self,
        now: Time,
        leader: Option<LogId>,
        known: Position,
        ask: u64,
    ) -> Vec<LogId> {
        // This process has stood still, so the silence was not the source's.
        if now.since(std::mem::replace(&mut self.reviewed_at, now)) >= MAX_PATIENCE {
            self.allow_silence(self.current, now);
        }
        let old_leader = std::mem::replace(&mut self.leader, leader);
        if old_leader != leader {
            self.is_doubted |= old_leader.is_some();
            (self.return_due, self.probe) = (now + SETTLE, None);
        }
        // It has probably been left behind with the old leader, so patience would be wasted.
        if self.is_doubted && known > self.commit {
            (self.healthy_at, self.owed, self.is_doubted) = (None, known, false);
        }
        if self.has_stumbled(now, known) {
            reached("source-stumbled");
            // Its link is fast enough as a rule, so there is no reason to stay away for long.
            (self.healthy_at, self.owed, self.returned_at) = (None, known, None);
        }
        let current = self.current;
        let others = (0..self.logs).map(LogId).filter(|&log| log != current);
        let targets: Vec<LogId> = if let Some(runners) = self.run_race(now) {
            runners
        } else if !self.is_troubled(now) {
            // The preferred source may be the slow one, and would be stayed with.
            let due = now >= self.return_due.max(self.stays_until);
            if due {
                self.return_due = now + self.wait_to_return(current);
            }
            others.filter(|&log| due && log == self.preferred()).collect()
        } else if now.since(self.probed_at) < PROBE_EVERY {
            Vec::new()
        } else if self.logs == 1 {
            vec![self.current]
        } else {
            others.filter(|&log| Some(log) != leader || !self.spares_leader(now)).collect()
        };
        if !targets.is_empty() {
            self.probed_at = now;
            // A round trip may be longer than the gap between probes, so the number stays.
            self.probe.get_or_insert(ask);
        }
        targets
    }

    /// The replicas to probe, if a race begins now or has been won.
    fn run_race(&mut self, now: Time) -> Option<Vec<LogId>> {
        match self.race {
            _ if self.is_troubled(now) => self.race = Race::NotBefore(now + PROBE_EVERY),
            Race::NotBefore(due) if now >= due && self.score >= SCORE_TO_RACE => {
                (self.race, self.probe, self.score) = (Race::Began(now), None, 0);
                let may_run = |log: &LogId| *log == self.current || Some(*log) != self.leader;
                return Some((0..self.logs).map(LogId).filter(may_run).collect());
            }
            Race::Began(since) | Race::WonBy(_, since) if now.since(since) >= STEADY => {
                self.race = Race::NotBefore(now)
            }
            Race::LedBy(rival, since) if now.since(since) >= STUMBLE => {
                reached("source-outrun");
                (self.race, self.probe) = (Race::WonBy(rival, now), None);
                return Some(vec![rival]);
            }
            _ => {}
        }
        None
    }

    pub fn probe_number(&self) -> Option<u64> {
        self.probe
    }

    /// `log` answered the probe, and has so many other `feeds`. Returns whether to pass that on to
    /// [`Self::offered`] now. If not, [`Self::due_bid`] may return it later.
    pub fn weigh(&mut self, now: Time, log: LogId, feeds: usize) -> bool {
        if log == self.current {
            return true;
        }
        let is_shared_out = self.feed_from == FeedFrom::Followers;
        let theirs =
            self.placement.demerit(self.leader, log, if is_shared_out { feeds } else { 0 });
        if !self.is_troubled(now) {
            return !theirs.is_crowded || theirs.is_better_placed_than(self.demerit(self.current));
        }
        let mut others = (0..self.logs).map(LogId).filter(|&it| it != self.current);
        let is_best = others.all(|other| theirs <= self.demerit(other));
        // Once the best have done no better, only the quickest is of use.
        let is_quickest = self.has_tried_all(now) && !theirs.is_crowded;
        if is_best || is_quickest || planted("site-first-answer-wins") {
            return true;
        }
        let (best, bidder, since) = *self.bid.get_or_insert((theirs, log, now));
        if theirs < best || log == bidder {
            self.bid = Some((theirs, log, since));
        }
        false
    }

    /// The replica whose answer has waited long enough for a better one.
    pub fn due_bid(&mut self, now: Time) -> Option<LogId> {
        let (best, log, since) = self.bid.take().filter(|_| self.is_troubled(now))?;
        let leaves_site = best.is_far && !self.demerit(self.current).is_far;
        let wait = match best.is_crowded {
            true if !self.is_distrusted => CROWDED_BID_WAIT,
            false if !leaves_site => BID_WAIT,
            _ => FAR_BID_WAIT,
        };
        let is_due = now.since(since) >= wait;
        self.bid = (!is_due).then_some((best, log, since));
        is_due.then_some(log)
    }

    /// `log` can feed this projection. Returns whether it is now the source.
    pub fn offered(&mut self, now: Time, log: LogId) -> bool {
        if self.is_troubled(now) || matches!(self.race, Race::WonBy(winner, _) if winner == log) {
            reached("source-replaced");
            // One that was only silent says nothing of this projection's link.
            if self.has_just_moved(now) && self.arriving_since.is_some() {
                self.begin_stay(now);
            }
            self.moved_at = Some(now);
            self.patience = MAX_PATIENCE.min(self.patience * 2);
            if let Some(returned) = self.returned_at.take() {
                let has_lasted = now.since(returned) >= MAX_RETURN_EVERY;
                self.return_every = if has_lasted {
                    RETURN_EVERY
                } else {
                    MAX_RETURN_EVERY.min(self.return_every * 4)
                };
            }
            self.return_due = now + self.wait_to_return(log);
        } else if let Race::Began(_) | Race::LedBy(..) = self.race {
            if log == self.current {
                (self.race, self.probe) = (Race::NotBefore(now + PROBE_EVERY), None);
            } else if let Race::Began(_) = self.race {
                self.race = Race::LedBy(log, now);
            }
            return false;
        } else if log != self.preferred() || log == self.current {
            return false;
        } else {
            self.returned_at = Some(now);
        }
        (self.current, self.healthy_at, self.probe) = (log, Some(now), None);
        (self.awaited, self.steady_since, self.score, self.is_distrusted) = (None, None, 0, false);
        (self.race, self.arriving_since, self.bid) = (Race::NotBefore(now), None, None);
        true
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::ProjectionId;

    use super::*;

    /// The milliseconds at which it moves, in 90 s of stretches of `bytes`. One ends each second,
    /// and brings `share` of what commits in that time.
    fn moves_while_bringing(share: f64, bytes: usize) -> Vec<u64> {
        let mut source = Source::new(&Config::new(ProjectionId(0), 3, Vec::new(), 7), Time(0));
        let moves = |&ms: &u64| {
            let (now, known) = (Time(ms * 1000), Position::new(ms));
            source.hear_bytes(now, source.current(), bytes);
            if ms % 1000 == 990 && share > 0.0 {
                source.heard(now, Position::new((ms as f64 * share) as u64), known);
            }
            let probed = source.probe(now, Some(LogId(2)), Position::ORIGIN, 1);
            probed.last().is_some_and(|&log| source.offered(now, log))
        };
        (0..90_000).step_by(10).filter(moves).collect()
    }

    fn moves_while_arriving(bytes: usize) -> Vec<u64> {
        moves_while_bringing(0.0, bytes)
    }

    #[test]
    fn it_stops_changing_source_when_every_one_is_as_slow_and_keeps_up() {
        for (bytes, moves) in [(100_000, 2), (1_300_000, 2), (60_000_000, 0)] {
            assert_eq!(moves_while_bringing(1.0, bytes).len(), moves, "{bytes}");
        }
    }

    #[test]
    fn it_tries_the_others_again_ever_more_rarely_while_its_source_loses_ground() {
        // The largest also gets 7 s from a source that it comes to after a long stay.
        let (small, large) = (&[3, 6, 12, 24, 24][..], &[7, 7, 12, 7, 24, 7][..]);
        for (bytes, expected) in [(100_000, small), (1_300_000, small), (60_000_000, large)] {
            let moves = moves_while_arriving(bytes);
            let stays = moves.windows(2).map(|pair| (pair[1] - pair[0]) / 1000).filter(|&s| s > 0);
            assert_eq!(stays.collect::<Vec<_>>(), expected, "{moves:?}");
        }
        let moves = moves_while_bringing(0.1, 100_000);
        assert!(moves.len() < 16 && moves.last() > Some(&65_000), "{moves:?}");
    }

    #[test]
    fn a_slow_source_is_left_for_the_leader_only_if_no_follower_answers() {
        let mut source = Source::new(&Config::new(ProjectionId(0), 3, Vec::new(), 7), Time(0));
        let mut probed = Vec::from_iter((0..100).map(|tick| {
            source.hear_bytes(Time(tick * 10_000), LogId(0), 100_000);
            source.probe(Time(tick * 10_000), Some(LogId(2)), Position::ORIGIN, 1)
        }));
        probed.retain(|logs| !logs.is_empty());
        probed.dedup();
        assert_eq!(probed, [vec![LogId(1)], vec![LogId(1), LogId(2)]]);
    }

    #[test]
    fn a_large_entry_keeps_its_source_only_while_it_comes_at_a_fair_rate() {
        assert!(moves_while_arriving(1_300_000)[0] < 500);
        assert!(moves_while_arriving(60_000_000)[0] > 7000);
    }

    #[test]
    fn it_does_not_go_to_a_deposed_leader_on_the_strength_of_an_old_commit_point() {
        let config = Config::new(ProjectionId(0), 3, Vec::new(), 1);
        let (mut source, known) = (Source::new(&config, Time(0)), Position::new(5));
        assert_eq!(source.probe(Time(0), Some(LogId(0)), known, 1), []);
        assert!(source.offered(Time(0), LogId(1)));
        source.heard(Time(0), known, known);
        assert_eq!(source.probe(Time(0), Some(LogId(2)), known, 2), []);
        source.heard(Time(0) + SETTLE, known.next(), known.next());
        assert_eq!(source.probe(Time(0) + SETTLE, Some(LogId(2)), known.next(), 3), [LogId(0)]);
    }

    #[test]
    fn it_waits_longer_each_time_before_going_back_to_a_source_that_fell_behind() {
        let config = Config::new(ProjectionId(0), 3, Vec::new(), 1);
        let (mut source, mut now) = (Source::new(&config, Time(0)), Time(0));
        let mut waits = Vec::new();
        for _ in 0..5 {
            source.distrust(LogId(0));
            assert!(source.offered(now, LogId(1)));
            let left = now;
            while source.probe(now, None, Position::ORIGIN, 1).is_empty() {
                now = now + Duration::from_secs(1);
                source.heard(now, Position::ORIGIN, Position::ORIGIN);
            }
            assert!(source.offered(now, LogId(0)));
            waits.push(now.since(left).as_secs());
        }
        assert_eq!(waits, [2, 8, 32, 128, 128]);
    }

    #[test]
    fn a_source_that_is_always_late_is_left_only_for_one_that_answers_sooner() {
        for (source_answers, expected) in [(true, LogId(0)), (false, LogId(2))] {
            let mut source = Source::new(&Config::new(ProjectionId(0), 3, Vec::new(), 1), Time(0));
            for tick in 1..100 {
                let (now, known) = (Time(0) + crate::TICK * tick as u32, Position::new(tick));
                source.heard(now, Position::new(tick.saturating_sub(4)), known);
                let mut asked = source.probe(now, None, known, tick);
                asked.retain(|&log| log == LogId(2) || (log == LogId(0) && source_answers));
                for log in asked.into_iter().rev() {
                    source.offered(now, log);
                }
            }
            assert_eq!(source.current(), expected);
        }
    }

    /// That of the first of 48 projections, which is at home with log1 and turns first to log4.
    fn one_of_a_crowd() -> Source {
        let all = Vec::from_iter((0..48).map(ProjectionId));
        let mut source = Source::new(&Config::new(ProjectionId(0), 5, all, 1), Time(0));
        source.probe(Time(0), Some(LogId(4)), Position::ORIGIN, 1);
        source
    }

    /// Its next source and the wait for that, when these replicas answer with these counts of feeds.
    fn choice(is_gone: bool, answers: &[(u8, usize)]) -> Option<(u8, Duration)> {
        let (mut source, began) = (one_of_a_crowd(), Time(0) + PATIENCE);
        if is_gone {
            source.distrust(source.current());
        }
        (0..100).find_map(|tick| {
            let now = began + TICK * tick;
            let at_once = answers.iter().find(|it| source.weigh(now, LogId(it.0), it.1));
            let log = at_once.map(|it| it.0).or_else(|| Some(source.due_bid(now)?.0))?;
            Some((log, now.since(began)))
        })
    }

    #[test]
    fn a_crowded_replica_is_taken_only_when_no_other_follower_answers() {
        assert_eq!(choice(false, &[(1, 0), (3, 15)]), Some((3, Duration::ZERO)));
        assert_eq!(choice(false, &[(1, 15), (3, 16)]), Some((1, BID_WAIT)));
        assert_eq!(choice(false, &[(2, 16), (4, 0)]), Some((2, CROWDED_BID_WAIT)));
        assert_eq!(choice(true, &[(2, 47)]), Some((2, FAR_BID_WAIT)));
    }

    #[test]
    fn only_the_leader_is_left_for_a_crowded_home_while_it_feeds_well() {
        for (current, leaves) in [(LogId(1), false), (LogId(4), true)] {
            let mut source = Source { current, ..one_of_a_crowd() };
            assert_eq!(source.weigh(Time(0), LogId(0), 16), leaves);
            assert!(source.weigh(Time(0), LogId(0), 15));
        }
    }

    /// How long a source is waited for once it falls silent, after two seconds of `lag_ticks`.
    fn patience_after(lag_ticks: u64) -> Duration {
        let mut source = Source::new(&Config::new(ProjectionId(0), 5, Vec::new(), 1), Time(0));
        let at = |tick: u64| Time(0) + crate::TICK * tick as u32;
        let probes_all = |source: &mut Source, tick| {
            source.probe(at(tick), None, Position::new(tick), 1).len() == 4
        };
        for tick in 1..200 {
            assert!(!probes_all(&mut source, tick));
            source.heard(
                at(tick),
                Position::new(tick.saturating_sub(lag_ticks)),
                Position::new(tick),
            );
        }
        at((200..).find(|&tick| probes_all(&mut source, tick)).unwrap()).since(at(200))
    }

    #[test]
    fn only_a_source_that_has_been_prompt_is_left_at_its_first_stumble() {
        assert!(patience_after(0) < STUMBLE + crate::TICK);
        assert!(patience_after(4) > PATIENCE / 2);
    }
}
