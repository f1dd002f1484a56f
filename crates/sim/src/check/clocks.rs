//! One wrong clock cannot put entries in the future, and so cannot expire history. Nor can late
//! messages put them in the past.

use std::time::Duration;

use daybook_format::{LogId, Time, Timestamp};

use crate::world::EPOCH;

/// How far the leader may stay from the median.
const TOLERANCE_MICROS: i64 = 100_000;
/// The leader carries a silent peer's clock forward for five seconds on its own, which drifts.
const CARRIED_MICROS: i64 = 5_000_000;

fn drift(now: Time) -> i64 {
    (now.0 as i64).min(CARRIED_MICROS) / 100
}

/// What a slow link adds to all that a replica sends.
struct Delay {
    replica: usize,
    micros: i64,
    ended: Option<Time>,
}

/// The longest that a clog kept a message from one replica to another.
struct Clog {
    route: (usize, usize),
    micros: i64,
    ended: Time,
}

fn is_carried(read: Time, now: Time) -> bool {
    now.0 as i64 - read.0 as i64 <= CARRIED_MICROS
}

pub struct Clocks {
    /// The furthest ahead of true time that each log replica's clock has ever been.
    ahead: Vec<i64>,
    /// The same behind.
    behind: Vec<i64>,
    delays: Vec<Delay>,
    clogs: Vec<Clog>,
    /// The round trips in which the replica that has just stepped says that it read each clock.
    round_trips: Vec<i64>,
    /// The latest time in any entry that has been judged.
    judged: Timestamp,
}

impl Clocks {
    pub fn new(logs: u8) -> Self {
        let zeros = vec![0; usize::from(logs)];
        Self {
            ahead: zeros.clone(),
            behind: zeros.clone(),
            delays: Vec::new(),
            clogs: Vec::new(),
            round_trips: zeros,
            judged: Timestamp::default(),
        }
    }

    pub fn begin_delay(&mut self, id: LogId, now: Time, delay: Duration) {
        self.end_delay(id, now);
        let micros = delay.as_micros() as i64;
        self.delays.push(Delay { replica: id.index(), micros, ended: None });
    }

    pub fn end_delay(&mut self, id: LogId, now: Time) {
        for delay in self.delays.iter_mut().filter(|it| it.replica == id.index()) {
            delay.ended.get_or_insert(now);
        }
    }

    /// Call when a clog delivers messages, the first of which it has `kept` for so long.
    pub fn end_clog(&mut self, (from, to): (LogId, LogId), now: Time, kept: Duration) {
        self.clogs.retain(|it| is_carried(it.ended, now));
        let (route, micros) = ((from.index(), to.index()), kept.as_micros() as i64);
        self.clogs.push(Clog { route, micros, ended: now });
    }

    /// Call after each step of a replica, before its times are judged.
    pub fn note_round_trips(&mut self, to: impl Fn(LogId) -> Duration) {
        for (peer, micros) in (0..).map(LogId).zip(&mut self.round_trips) {
            *micros = to(peer).as_micros() as i64;
        }
    }

    /// The longest round trip in which the leader may have read that peer's clock. A clog counts only
    /// until the leader has a better reading, which is usually at once.
    fn round_trip(&self, leader: usize, peer: usize, now: Time) -> i64 {
        let kept = |route| {
            let clogs =
                self.clogs.iter().filter(|it| it.route == route && is_carried(it.ended, now));
            clogs.map(|it| it.micros).max().unwrap_or_default()
        };
        let slow = self.delay(leader, now) + self.delay(peer, now);
        let clogged = slow + kept((leader, peer)) + kept((peer, leader));
        slow.max(clogged.min(self.round_trips[peer]))
    }

    /// The longest delay under which a clock that still has a say may have been read.
    fn delay(&self, replica: usize, now: Time) -> i64 {
        let counts =
            |it: &&Delay| it.replica == replica && it.ended.is_none_or(|end| is_carried(end, now));
        self.delays.iter().filter(counts).map(|it| it.micros).max().unwrap_or_default()
    }

    /// The promise allows a round trip to the majority that bears a time out, if that is longer.
    /// Any majority may do so, but its nearest peer then binds the leader.
    fn tolerance(&self, leader: LogId, now: Time) -> i64 {
        let peers = (0..self.ahead.len()).filter(|&it| it != leader.index());
        let mut trips: Vec<_> = peers.map(|it| self.round_trip(leader.index(), it, now)).collect();
        trips.sort_unstable();
        let nearest = trips.into_iter().rev().take(self.ahead.len() / 2).min();
        TOLERANCE_MICROS.max(nearest.unwrap_or_default())
    }

    /// `wall` is what the replica's clock shows, and `latest` the latest time in any entry.
    pub fn observe(&mut self, id: LogId, now: Time, wall: Timestamp, latest: Timestamp) {
        let true_time = EPOCH.0 + now.0 as i64;
        self.ahead[id.index()] = self.ahead[id.index()].max(wall.0 - true_time);
        self.behind[id.index()] = self.behind[id.index()].max(true_time - wall.0);
        // A time is first seen at the leader that chose it, and is judged by that one's links.
        if std::mem::replace(&mut self.judged, latest) == latest {
            return;
        }
        let ahead = latest.0 - true_time - self.tolerance(id, now) - drift(now);
        let witnesses = self.ahead.iter().filter(|&&furthest| furthest >= ahead).count();
        assert!(
            witnesses >= self.ahead.len().min(2),
            "one clock put an entry {ahead} µs in the future"
        );
    }

    /// Whether two clocks have ever shown errors that are further apart than the tolerance. Until
    /// then, a leader's word that they disagree excuses nothing.
    pub fn have_differed(&self) -> bool {
        let furthest = |errors: &[i64]| errors.iter().copied().max().unwrap_or_default();
        furthest(&self.ahead) + furthest(&self.behind) > TOLERANCE_MICROS
    }

    /// Call it when a leader dates an entry. `latest` is as above.
    pub fn expect_recent(&self, leader: LogId, now: Time, latest: Timestamp) {
        let early = EPOCH.0 + now.0 as i64 - drift(now) - latest.0;
        let witnesses = |early| self.behind.iter().filter(|&&furthest| furthest >= early).count();
        assert!(witnesses(early) >= 1, "an entry is dated before any clock, {early} µs early");
        assert!(
            witnesses(early - self.tolerance(leader, now)) >= self.behind.len().min(2),
            "one clock put an entry {early} µs in the past"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::Profile;
    use crate::run::observe;
    use crate::workload::Program;
    use crate::world::{Node, World};

    fn slowed(logs: u8, slow: &[u8]) -> Clocks {
        let mut clocks = Clocks::new(logs);
        for &id in slow {
            clocks.begin_delay(LogId(id), Time(0), Duration::from_millis(150));
        }
        clocks
    }

    #[test]
    fn a_delay_counts_until_five_seconds_after_its_end() {
        let mut clocks = slowed(3, &[0, 1]);
        clocks.end_delay(LogId(1), Time(10_000_000));
        (0..3).for_each(|id| clocks.end_delay(LogId(id), Time(12_000_000)));
        let times = [15_000_000, 15_000_001, 17_000_001];
        assert_eq!(
            times.map(|it| clocks.tolerance(LogId(0), Time(it))),
            [300_000, 150_000, 100_000]
        );
    }

    #[test]
    fn a_clog_counts_only_on_the_leaders_links_and_until_it_has_a_better_reading() {
        let tolerance = |from, read_in, at| {
            let mut clocks = Clocks::new(3);
            clocks.end_clog((LogId(from), LogId(2)), Time(0), Duration::from_millis(300));
            clocks.note_round_trips(|_| Duration::from_millis(read_in));
            clocks.tolerance(LogId(0), Time(at)) / 1000
        };
        assert_eq!([1, 250, 900].map(|read_in| tolerance(0, read_in, 1)), [100, 250, 300]);
        assert_eq!([tolerance(1, 900, 1), tolerance(0, 900, 5_000_001)], [100, 100]);
    }

    /// The leader's only reading of one peer's clock waits in a clog, and its own clock then jumps.
    #[test]
    fn a_reading_that_waited_in_a_clog_may_bear_out_a_wrong_clock() {
        let calm = |rng: &mut _| Profile {
            logs: 3,
            site_round_trip: Duration::ZERO,
            ..Profile::lone_fault(rng)
        };
        let report = observe(World::new(1, calm, false), |world| {
            world.start_all();
            world.await_whole();
            let leader = world.leader().unwrap();
            let route @ (peer, leader) = (Node::Log((leader + 1) % 3), Node::Log(leader));
            world.machine(peer).wall_offset_micros -= 30_000;
            world.network.clogged.entry(route).or_default();
            world.run_for(Duration::from_millis(50));
            world.network.cut.insert(route);
            world.run_for(Duration::from_millis(400));
            world.unclog(route);
            world.machine(leader).wall_offset_micros -= 315_000;
            world.transact(0, Program::put(0, 0));
            world.run_for(Duration::from_millis(50));
        });
        assert_eq!(report.violation, None);
    }

    #[test]
    fn a_delay_counts_only_between_the_leader_and_a_majority() {
        let tolerance = |logs, slow: &[u8]| slowed(logs, slow).tolerance(LogId(0), Time(1));
        assert_eq!(tolerance(1, &[0]), 100_000);
        assert_eq!(tolerance(3, &[1, 2]), 150_000);
        assert_eq!(tolerance(5, &[1]), 100_000);
        assert_eq!(tolerance(5, &[0, 1]), 150_000);
        assert_eq!(tolerance(5, &[0, 1, 2]), 300_000);
    }
}
