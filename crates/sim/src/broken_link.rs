//! Broken links in a healthy cluster of three sites. If some replica reaches a quorum and every
//! projection, all must soon serve. In any case the lead must come to rest. Then a projection is
//! cut off, and the horizon moves without it.

use std::ops::Range;
use std::time::Duration;

use daybook_format::Position;
use daybook_log::Input;
use daybook_projection::ReadAt;
use rand::Rng;

use crate::lone_fault::NO_PAUSE;
use crate::profile::{Plot, Profile, millis, pick, up_to};
use crate::workload::{Outcome, Program, Question, Statement};
use crate::world::{Node, World};

pub const BROKEN_LINK_SEEDS: Range<u64> = 7_000_000_000_000..8_000_000_000_000;

const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// The lead moves only to serve more projections, so by then it has stopped.
const SETTLING: Duration = Duration::from_secs(6);
const WATCHED: Duration = Duration::from_secs(4);
const REQUEST_GAP: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
enum Damage {
    /// All that passes between two sites.
    Link,
    /// All that one site sends to another.
    OneWay,
    /// The same as `Link`, while a projection is dead.
    LinkAndProjection,
    /// Each site's projections lose the log replicas of the next, so that none reaches them all.
    Ring,
    /// A projection is dead, and no link is broken.
    Projection,
}

impl Profile {
    pub fn broken_link(rng: &mut impl Rng) -> Self {
        Self {
            plot: Plot::BrokenLink,
            projections: pick(rng, &[3, 4, 6]),
            site_round_trip: millis(rng, &[0, 2, 40, 40]),
            ..Self::lone_fault(rng)
        }
    }
}

impl World {
    pub fn suffer_broken_links(&mut self) {
        use Damage::*;
        self.await_whole();
        let calm = up_to(&mut self.rng, Duration::from_millis(200));
        self.run_for(calm);
        let damage =
            pick(&mut self.rng, &[Link, Link, OneWay, LinkAndProjection, Ring, Projection]);
        let (term, mut rows) = (self.term(), 0);
        let dead = self.do_damage(damage);
        let live: Vec<_> = self.members().into_iter().filter(|&it| Some(it) != dead).collect();
        let leader = self.leader().expect("a whole cluster has a leader");
        let stays = self.could_serve(leader, &live) && matches!(damage, Link | Projection);
        let can_serve = (0..self.logs.len()).any(|log| self.could_serve(log, &live));
        let served = if can_serve { &live[..] } else { &[] };

        self.expect_service(served, SETTLING, &mut rows);
        let settled = self.term();
        self.expect_service(served, WATCHED, &mut rows);
        assert_eq!(self.term(), settled, "the lead went on moving after {damage:?}");
        assert!(!stays || settled == term, "{damage:?} deposed a leader that reached all");

        self.mend_network();
        dead.into_iter().for_each(|index| self.start(Node::Projection(index)));
        self.move_horizon_without_one();
        self.mend_network();
        self.await_whole();
        self.check_whole();
    }

    /// The move must outwait a projection that is cut off, even under a leader that had not heard
    /// from it while the links were broken. It must not wait again for time that has passed.
    fn move_horizon_without_one(&mut self) {
        let (members, commit) = (self.members(), self.checker.borrow().commit());
        let victim = pick(&mut self.rng, &members);
        let (node, via) = (Node::Projection(victim), (victim + 1) % members.len());
        let others = self.nodes().into_iter().filter(|&other| other != node);
        self.network.cut.extend(others.flat_map(|it| [(node, it), (it, node)]));
        self.run_for(Duration::from_secs(1));
        let heir = Node::Log(self.rng.random_range(0..self.logs.len()));
        self.move_lead(heir, Input::HandOverTo);
        let freshness = self.profile.freshness;
        let passed = up_to(&mut self.rng, freshness);
        // A leader that is poorly placed is voted out in this time.
        self.run_for(Duration::from_secs(3) + passed);

        let moved = self.transact(via, Program(vec![Statement::AdvanceHorizon(commit)]));
        let limit = freshness.saturating_sub(passed) + Duration::from_millis(500);
        self.run_until(limit, |_| moved.outcome().is_some());
        let is_done = matches!(moved.outcome(), Some(Outcome::Acknowledged(_)));
        assert!(is_done, "{passed:?} into a silence, the horizon did not move in {limit:?}");
        // The reader checks its answer against the horizon that is in force.
        self.read(victim, ReadAt::AsOf(Position::ORIGIN.next()), Question::Row(0), NO_PAUSE);
        self.run_for(REQUEST_GAP);
    }

    /// Returns the projection that it has killed.
    fn do_damage(&mut self, damage: Damage) -> Option<usize> {
        let one = self.rng.random_range(0..3);
        let other = (one + self.rng.random_range(1..3)) % 3;
        self.note(|| format!("FAULT {damage:?}, with sites {one} and {other}"));
        *self.tally.faults.entry("broken-link").or_default() += 1;
        let is_cut = |from: Node, to: Node| match (damage, from, to) {
            (Damage::Link | Damage::LinkAndProjection | Damage::OneWay, ..) => {
                (from.site(), to.site()) == (one, other)
            }
            (Damage::Ring, Node::Projection(_), Node::Log(_)) => (from.site() + 1) % 3 == to.site(),
            _ => false,
        };
        let nodes = self.nodes();
        for (&from, &to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
            if is_cut(from, to) {
                self.network.cut.insert((from, to));
                self.network.cut.extend((!matches!(damage, Damage::OneWay)).then_some((to, from)));
            }
        }
        matches!(damage, Damage::LinkAndProjection | Damage::Projection).then(|| {
            let (members, loses_power) = (self.members(), self.rng.random());
            let victim = pick(&mut self.rng, &members);
            self.stop(Node::Projection(victim), loses_power);
            victim
        })
    }

    /// Whether that replica reaches a quorum, and all of those projections, both ways.
    pub fn could_serve(&self, log: usize, projections: &[usize]) -> bool {
        let (own, cut) = (Node::Log(log), &self.network.cut);
        let reaches = |other| !cut.contains(&(own, other)) && !cut.contains(&(other, own));
        let replicas = (0..self.logs.len()).filter(|&it| reaches(Node::Log(it))).count();
        replicas > self.logs.len() / 2
            && projections.iter().all(|&it| reaches(Node::Projection(it)))
    }

    /// Writes and reads through each of these projections, and bounds every wait.
    pub fn expect_service(&mut self, projections: &[usize], time: Duration, rows: &mut u32) {
        let (end, mut waiting) = (self.now + time, Vec::new());
        while self.now < end || !waiting.is_empty() {
            let (now, sends) = (self.now, self.now < end);
            for &via in projections.iter().filter(|_| sends) {
                *rows += 1;
                let write = self.transact(via, Program::put(*rows, 0));
                let read = self.read(via, ReadAt::Fresh, Question::Row(*rows - 1), NO_PAUSE);
                waiting.extend([write, read].map(|receipt| (receipt, via, now)));
            }
            self.run_for(REQUEST_GAP);
            waiting.retain(|(receipt, via, began)| match receipt.outcome() {
                Some(Outcome::Acknowledged(_) | Outcome::Answered(_)) => false,
                Some(other) => panic!("a broken link failed a request: {}", other.name()),
                None => {
                    assert!(
                        self.now.since(*began) < LONGEST_WAIT,
                        "a replica reaches all, but proj{} has not served for {LONGEST_WAIT:?}",
                        via + 1
                    );
                    true
                }
            });
        }
    }
}
