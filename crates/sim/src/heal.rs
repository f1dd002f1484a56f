//! The end of a run: heal a majority, leave the rest broken, and require progress.

use std::time::Duration;

use daybook_format::Position;
use daybook_projection::State;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::workload::{Program, Statement, check_whole_state};
use crate::world::{Node, Weather, World};

/// How long a healed quorum may take to commit again, refills and repairs included.
const LOG_RECOVERY: Duration = Duration::from_secs(10);
/// `A - w` in the catch-up bound, in entries a second. Tiny windows and files, the slowest
/// simulated disk and the longest round trip set it, since applying takes no simulated time.
const CATCH_UP_RATE: f64 = 500.0;
/// A damaged store is outside the bound: it must first be found and replaced.
const REPAIR: Duration = Duration::from_secs(10);

impl World {
    /// Ends the faults, checks the catch-up bound, and then that every projection is whole.
    pub fn heal_and_check(&mut self) {
        self.heal();
        let commit = self.checker.borrow().commit();
        self.start_load();
        let committing =
            self.run_until(LOG_RECOVERY, |world| world.checker.borrow().commit() > commit);
        assert!(committing, "nothing committed within {LOG_RECOVERY:?} of healing");
        self.check_catch_up();
        self.loaded = false;
        let idle = |world: &Self| world.projections.iter().all(|node| node.requests() == 0);
        assert!(self.run_until(Duration::from_secs(60), idle), "a request never ended");
        for index in 0..self.projections.len() {
            self.check_works(index);
        }
    }

    fn heal(&mut self) {
        self.note(|| "HEAL".to_owned());
        self.profile.faults.clear();
        self.profile.outage = Duration::ZERO;
        self.network.cut.clear();
        self.network.weather = Weather { latency: self.network.weather.latency, ..Weather::CALM };
        for node in self.nodes() {
            self.mend_disk(node);
            self.resume(node);
            self.machine(node).disk.disarm();
            if matches!(node, Node::Log(index) if self.logs[index].handing_over || self.logs[index].replaced)
            {
                self.retire(node);
            }
            self.start(node);
        }
        // With too few confirmed replicas, every replica is needed: the old-disk rule's price.
        let replicas = self.replicas();
        let mut sound: Vec<_> = replicas.iter().filter(|&&index| self.is_sound(index)).collect();
        sound.shuffle(&mut self.rng);
        if let Some(core) = sound.get(..=replicas.len() / 2).filter(|_| self.rng.random_bool(0.7)) {
            replicas
                .iter()
                .filter(|index| !core.contains(index))
                .for_each(|&index| self.maroon(index));
        }
    }

    fn is_sound(&self, index: usize) -> bool {
        let confirmed = self.logs[index].replica.as_ref().is_some_and(|log| log.status().confirmed);
        confirmed && !self.is_unreliable(index)
    }

    /// Breaks a log replica for good.
    fn maroon(&mut self, index: usize) {
        let node = Node::Log(index);
        self.note(|| format!("{node:?} stays broken"));
        match self.rng.random_range(0..3) {
            0 => {
                self.machine(node).kept_down = true;
                self.stop(node, true);
            }
            1 => self.pause(node),
            // Projections still reach it, and it has nothing new for them.
            _ => {
                let others = (0..self.logs.len()).map(Node::Log);
                self.network.cut.extend(others.flat_map(|other| [(node, other), (other, node)]));
            }
        }
    }

    /// Whether a projection serves, and has applied `position`.
    pub fn has_applied(&self, index: usize, position: Position) -> bool {
        let status = self.projections[index].projection().map(|projection| projection.status());
        status.is_some_and(|status| status.state == State::Serving && status.replayed >= position)
    }

    /// Each projection, `B` entries behind, is current within `1 s + B / (A - w)`.
    pub fn check_catch_up(&mut self) {
        let (started, commit) = (self.now, self.checker.borrow().commit());
        let mut bounds: Vec<(Duration, usize)> = (self.projections.iter().zip(0..))
            .map(|(node, index)| {
                let replayed = node.projection().map(|projection| projection.status().replayed);
                let behind = commit.since(replayed.unwrap_or_default());
                let repair = if node.machine.damaged { REPAIR } else { Duration::ZERO };
                (repair + Duration::from_secs_f64(1.0 + behind as f64 / CATCH_UP_RATE), index)
            })
            .collect();
        bounds.sort();
        for (bound, index) in bounds {
            let left = bound.saturating_sub(self.now.since(started));
            let current = self.run_until(left, |world| world.has_applied(index, commit));
            assert!(current, "proj{} had not reached {commit} {bound:?} after healing", index + 1);
        }
    }

    /// A projection commits a write, and then holds exactly the model's state.
    fn check_works(&mut self, index: usize) {
        self.profile.wait_limit = REPAIR;
        // A damaged store may meet its damage now, and must then be mended.
        for _ in 0..if self.projections[index].machine.damaged { 3 } else { 1 } {
            let before = self.checker.borrow().transactions.acknowledged;
            self.transact(index, Program(vec![Statement::Put { row: 0, note: 0, open: true }]));
            self.run_until(REPAIR * 2, |world| world.projections[index].requests() == 0);
            let view = self.projections[index].projection().map(|projection| projection.view());
            let checker = self.checker.borrow();
            if checker.transactions.acknowledged > before
                && view.is_some_and(|view| check_whole_state(&view.latest(), &checker).is_ok())
            {
                return;
            }
            drop(checker);
            self.run_for(REPAIR);
        }
        panic!("proj{} cannot commit and read after healing", index + 1);
    }
}
