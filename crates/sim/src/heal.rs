//! The end of a run: heal a majority, leave the rest broken, and require progress.

use std::time::Duration;

use daybook_format::{Position, Time};
use daybook_projection::State;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::workload::{Outcome, Program, check_whole_state};
use crate::world::{Node, Weather, World};

/// How long a healed quorum may take to commit again, refills and repairs included.
const LOG_RECOVERY: Duration = Duration::from_secs(10);
/// `A - w` in the catch-up bound, in entries a second. Tiny windows and files, the slowest
/// simulated disk and the longest round trip set it.
const CATCH_UP_RATE: f64 = 500.0;
/// A damaged store is outside the bound: it must first be found and replaced. So is a cache, for
/// as much of this time as it needs a snapshot or a lender.
const REPAIR: Duration = Duration::from_secs(10);
/// How long a replacement that its old process displaced waits, to be sure that it is alone.
const REJOIN: Duration = Duration::from_secs(3);
/// A projection is current if it has everything that committed this long ago.
const CURRENT_WITHIN: Duration = Duration::from_millis(100);

/// When one projection must be current.
pub struct Deadline {
    index: usize,
    /// The commit point when it was set.
    commit: Position,
    from: Time,
    bound: Duration,
    /// How much longer the bound has grown, while it was a cache with nothing to rest on.
    baseless: Duration,
}

impl World {
    /// Ends the faults, checks the catch-up bound, and then that every projection is whole.
    pub fn heal_and_check(&mut self) {
        self.heal();
        self.start_load();
        let (healed, commit) = (self.now, self.checker.borrow().commit());
        // A delay has healed once the last message or disk job that it held up is through.
        let mut deadlines = self.catch_up_deadlines(self.delays_end.max(healed), CATCH_UP_RATE);
        let mut rejoin = Some(REJOIN);
        while self.checker.borrow().commit() == commit {
            let in_time = self.now.since(healed) < LOG_RECOVERY;
            assert!(in_time, "nothing committed within {LOG_RECOVERY:?} of healing");
            let displaced = self.replicas().iter().any(|&index| self.logs[index].is_displaced());
            if let Some(wait) = rejoin.take_if(|_| displaced) {
                deadlines.iter_mut().for_each(|deadline| deadline.bound += wait);
            }
            self.watch(&mut deadlines);
        }
        // A projection that had everything has only now something to follow.
        deadlines.extend(self.catch_up_deadlines(self.now, CATCH_UP_RATE));
        self.meet(deadlines);
        self.check_whole();
    }

    /// Ends the load, and checks that every projection commits and holds the model's state.
    pub fn check_whole(&mut self) {
        (self.loaded, self.stream) = (false, None);
        let idle = |world: &Self| world.projections.iter().all(|node| node.requests() == 0);
        assert!(self.run_until(Duration::from_secs(60), idle), "a request never ended");
        for index in self.members() {
            self.check_works(index);
        }
    }

    pub fn heal(&mut self) {
        self.profile.faults.clear();
        let longest_pause = std::mem::take(&mut self.profile.outage);
        self.note(|| "HEAL".to_owned());
        self.mend_network();
        self.network.weather = Weather { latency: self.network.weather.latency, ..Weather::CALM };
        for node in self.nodes() {
            self.mend_disk(node);
            self.speed_up(node);
            self.machine(node).disk.disarm();
            self.resume(node);
            if let Node::Log(index) = node
                && (self.logs[index].handing_over || self.logs[index].replaced)
            {
                self.retire(node);
            }
            self.start(node);
        }
        // With too few confirmed replicas, every replica is needed: the old-disk rule's price.
        let replicas = self.replicas();
        let mut sound: Vec<_> = replicas.iter().filter(|&&index| self.is_sound(index)).collect();
        // A replaced process is a fault until its last message has been read.
        sound.retain(|&&index| {
            let mut old = self.logs.iter().filter(|it| it.replaced && it.id == self.logs[index].id);
            old.all(|old| old.machine.heard_until + longest_pause < self.now)
        });
        sound.shuffle(&mut self.rng);
        let core = sound.get(..=replicas.len() / 2).filter(|_| self.rng.random_bool(0.7));
        // Writes are refused until a majority of the clocks in touch agrees. The others stay wrong.
        let mut in_touch = core.map_or_else(|| replicas.iter().collect(), <[_]>::to_vec);
        // A stream that is still being opened may need every witness, so none may stay broken.
        for &index in replicas.iter().filter(|_| core.is_none()) {
            self.logs[index].witness.unsound_since = self.profile.witnessing.map(|_| self.now);
        }
        in_touch.shuffle(&mut self.rng);
        in_touch.sort_by_key(|&&index| !self.logs[index].machine.has_right_clock());
        for &index in in_touch.into_iter().take(replicas.len() / 2 + 1) {
            let machine = &mut self.logs[index].machine;
            if !machine.has_right_clock() {
                (machine.wall_offset_micros, machine.has_time_service) = (0, true);
            }
        }
        if let Some(core) = core {
            let rest = replicas.iter().filter(|index| !core.contains(index));
            rest.for_each(|&index| self.maroon(index));
        }
    }

    pub fn is_sound(&self, index: usize) -> bool {
        let confirmed = self.logs[index].replica.as_ref().is_some_and(|log| log.status().confirmed);
        confirmed && !self.is_unreliable(index) && self.is_sound_witness(index)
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

    /// How many committed entries a projection lacks.
    pub fn backlog(&self, index: usize) -> u64 {
        let replayed = self.projections[index].projection().map(|it| it.view().tip().position);
        self.checker.borrow().commit().since(replayed.unwrap_or_default())
    }

    /// Each projection, `B` entries behind, must be current within `1 s + B / (A - w)` of `from`.
    /// `rate` is `A - w`.
    pub fn catch_up_deadlines(&self, from: Time, rate: f64) -> Vec<Deadline> {
        let commit = self.checker.borrow().commit();
        let deadline = |index: usize| {
            let is_repaired = self.projections[index].needs_repair;
            let repair = if is_repaired { REPAIR } else { Duration::ZERO };
            let bound = repair + Duration::from_secs_f64(1.0 + self.backlog(index) as f64 / rate);
            Deadline { index, commit, from, bound, baseless: Duration::ZERO }
        };
        self.members().into_iter().map(deadline).collect()
    }

    pub fn meet(&mut self, mut deadlines: Vec<Deadline>) {
        while !deadlines.is_empty() {
            self.watch(&mut deadlines);
        }
    }

    /// Runs for a moment, drops the deadlines that are met, and asserts that none has passed.
    fn watch(&mut self, deadlines: &mut Vec<Deadline>) {
        let moment = Duration::from_millis(2);
        self.run_for(moment);
        let lately = Time(self.now.0.saturating_sub(CURRENT_WITHIN.as_micros() as u64));
        let recent = self.checker.borrow().commit_at(lately);
        deadlines.retain(|due| !self.has_applied(due.index, recent.max(due.commit)));
        for Deadline { index, from, bound, baseless, .. } in deadlines {
            if *baseless < REPAIR && self.needs_base(*index) {
                (*baseless, *bound) = (*baseless + moment, *bound + moment);
            }
            let in_time = self.now.since(*from) < *bound;
            assert!(in_time, "proj{} was not current {bound:?} after healing", *index + 1);
        }
    }

    /// A projection commits a write, and then holds exactly the model's state.
    fn check_works(&mut self, index: usize) {
        self.profile.wait_limit = REPAIR;
        let mut outcome = None;
        // A damaged store may meet its damage now, and must then be mended.
        for _ in 0..if self.projections[index].machine.damaged { 3 } else { 1 } {
            let receipt = self.transact(index, Program::put(0, 0));
            self.run_until(REPAIR * 2, |_| receipt.outcome().is_some());
            let view = self.projections[index].projection().map(|projection| projection.view());
            let whole = |view: daybook_store::View| {
                check_whole_state(&view.latest(), &self.checker.borrow()).is_ok()
            };
            outcome = receipt.outcome();
            if matches!(outcome, Some(Outcome::Acknowledged(_))) && view.is_some_and(whole) {
                return;
            }
            self.run_for(REPAIR);
        }
        panic!("proj{} cannot commit and read after healing: {outcome:?}", index + 1);
    }
}
