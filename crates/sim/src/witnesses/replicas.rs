//! Driving each log replica's witness.

use std::collections::BTreeSet;

use daybook_format::protocol::FromLog;
use daybook_format::witness::{FromWitness, Life, ToWitness};
use daybook_format::{Position, ProjectionId, Time};
use daybook_witness::{Config, Done, Witness};
use rand::Rng;

use super::RECOVERY;
use crate::world::{CLUSTER, Node, Work, World};

#[derive(Default)]
pub struct WitnessNode {
    pub running: Option<Witness>,
    /// The commit point when it last opened.
    since: Position,
    /// The lives whose acknowledgements this disk truly has.
    pub remembered: BTreeSet<Life>,
    /// When the faults healed, until it is sound. `None` too if some replica stays broken.
    pub unsound_since: Option<Time>,
}

impl World {
    /// Whether an open stream relies on a disk that this replica has lost.
    pub fn has_forgotten_records(&self, index: usize) -> bool {
        let (log, checker) = (&self.logs[index], self.checker.borrow());
        let mut named = checker.records.open.values().filter_map(|it| it.life_of(log.id));
        named.any(|life| !log.witness.remembered.contains(&life))
    }

    /// By its own account.
    pub fn is_sound_witness(&self, index: usize) -> bool {
        let WitnessNode { running, since, .. } = &self.logs[index].witness;
        self.profile.witnessing.is_none()
            || running.as_ref().is_some_and(|it| it.keeper().is_sound(*since))
    }

    /// Call at each tick.
    pub fn open_witness(&mut self, index: usize) {
        self.checker.borrow_mut().records.doubled = self.doubled().collect();
        let log = &mut self.logs[index];
        let Some(witnessing) = self.profile.witnessing.filter(|_| log.witness.running.is_none())
        else {
            return;
        };
        let config = Config {
            file_bytes: witnessing.file_bytes,
            silence: witnessing.silence,
            ..Config::new(CLUSTER, log.id, log.boot, self.rng.random())
        };
        let node = &mut log.witness;
        node.running = Witness::open(&config, &log.machine.disk, &log.marker).ok();
        node.remembered.extend(node.running.as_ref().map(|it| it.keeper().life()));
        let mut checker = self.checker.borrow_mut();
        // A replaced process may start again for a while, but its disk does not come back.
        match log.replaced {
            true => checker.records.lost.extend(&node.remembered),
            false => checker.records.lost.retain(|life| !node.remembered.contains(life)),
        }
        node.since = checker.commit();
    }

    pub fn ask_witness(&mut self, index: usize, from: ProjectionId, message: ToWitness) {
        let log = &mut self.logs[index];
        let Some(witness) = &mut log.witness.running else { return };
        let reply = witness.hear(log.machine.clocks(self.now).time, from, message);
        self.end_witness_step(index, reply.expect("a marker is kept").map(|reply| (from, reply)));
    }

    pub fn finish_witness_job(&mut self, index: usize, done: Done) {
        let witness = self.logs[index].witness.running.as_mut().expect("its job was out");
        let replies = witness.finish(done).expect("a marker is kept");
        self.end_witness_step(index, replies);
    }

    fn end_witness_step(
        &mut self,
        index: usize,
        replies: impl IntoIterator<Item = (ProjectionId, FromWitness)>,
    ) {
        if self.is_sound_witness(index) {
            let unsound_since = &mut self.logs[index].witness.unsound_since;
            unsound_since.take_if(|healed| self.now.since(*healed) <= RECOVERY);
        }
        let log = &mut self.logs[index];
        let tidy = log.witness.running.as_mut().and_then(|it| it.end_doubt(log.witness.since));
        tidy.into_iter().for_each(|tidy| tidy(&log.machine.disk));
        let (node, from) = (Node::Log(index), self.logs[index].id);
        for (to, reply) in replies {
            let input =
                || daybook_projection::Input::FromLog(from, FromLog::Witness(reply.clone()));
            self.send(node, Node::Projection(to.index()), || Work::Projection(input()));
        }
        if let Some(job) = self.logs[index].witness.running.as_mut().and_then(Witness::next_job) {
            let delay = self.disk_time(node);
            self.schedule_own(node, delay, Work::WitnessJob(job));
        }
    }
}
