//! Driving the log replicas.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_format::{Body, ClusterId, LogId};
use daybook_log::{ClientId, Config, Effect, Genesis, Input, Replica, Role, Sizes, TICK};
use rand::Rng;

use super::{EPOCH, Machine, Node, Work, World};
use crate::profile::Profile;

const CLUSTER: ClusterId = ClusterId(*b"a simulated book");

pub struct LogNode {
    pub id: LogId,
    pub machine: Machine,
    /// Memory-backed: it outlives the process, but not the boot.
    pub marker: SimDisk,
    boot: u128,
    pub replica: Option<Replica>,
    /// Its disk was replaced by an old or empty one, and it has not been confirmed since.
    pub forgetful: bool,
    /// It was told to hand over, and will not lead again until it restarts.
    pub handing_over: bool,
    /// Its replacement has started. It may still run, but not for long.
    pub replaced: bool,
}

fn sizes(profile: &Profile) -> Sizes {
    if profile.tiny { Sizes::tiny() } else { Sizes::default() }
}

impl LogNode {
    /// A machine with an empty disk.
    pub fn blank(rng: &mut impl Rng, profile: &Profile, id: LogId) -> Self {
        let (machine, marker) = (Machine::new(rng, profile.disk_time), SimDisk::new(0));
        Self {
            id,
            machine,
            marker,
            boot: rng.random(),
            replica: None,
            forgetful: false,
            handing_over: false,
            replaced: false,
        }
    }

    /// A machine as `init` leaves it.
    pub fn create(rng: &mut impl Rng, profile: &Profile, id: LogId) -> Self {
        let node = Self::blank(rng, profile, id);
        let replicas = usize::from(profile.logs);
        let genesis = Genesis { cluster: CLUSTER, replicas, time: EPOCH, body: Body::EMPTY };
        daybook_log::create(Arc::new(node.machine.disk.clone()), genesis, sizes(profile))
            .expect("a new disk takes a log");
        node
    }

    pub fn reboot(&mut self) {
        (self.marker, self.boot) = (SimDisk::new(0), self.boot.wrapping_add(1));
    }
}

impl World {
    /// The machine of the running replica that leads in the highest term, if any does.
    pub fn leader(&self) -> Option<usize> {
        let statuses = self.logs.iter().enumerate();
        let statuses =
            statuses.filter_map(|(index, log)| Some((log.replica.as_ref()?.status(), index)));
        let leaders = statuses.filter(|(status, _)| status.role == Role::Leader);
        leaders.max_by_key(|(status, _)| status.term).map(|(_, index)| index)
    }

    /// Each log replica's machine, leaving out those that have been replaced.
    pub fn replicas(&self) -> Vec<usize> {
        (0..self.logs.len()).filter(|&index| !self.logs[index].replaced).collect()
    }

    pub(super) fn start_log(&mut self, index: usize) -> Result<(), String> {
        let (log, replicas) = (&mut self.logs[index], usize::from(self.profile.logs));
        let mut config = Config::new(CLUSTER, log.id, replicas, log.boot, self.rng.random());
        config.sizes = sizes(&self.profile);
        if self.profile.tiny {
            (config.timing.scrub_pause, config.timing.scrub_rest) = (TICK * 2, TICK * 100);
        }
        let (data, marker) = (Arc::new(log.machine.disk.clone()), Arc::new(log.marker.clone()));
        let replica = Replica::open(config, data, marker, log.machine.clocks(self.now));
        log.replica = Some(replica.map_err(|error| error.to_string())?);
        Ok(())
    }

    pub(super) fn stop_log(&mut self, index: usize, power_lost: bool) {
        let log = &mut self.logs[index];
        let (id, was_running) = (log.id, log.replica.take().is_some());
        log.handing_over = false;
        if power_lost {
            return log.reboot();
        }
        // The system closes a dead process's connections, so its peers hear of it.
        for to in self.nodes().into_iter().filter(|&to| was_running && to != Node::Log(index)) {
            self.send(Node::Log(index), to, || match to {
                Node::Log(_) => Work::Log(Input::PeerDisconnected(id)),
                Node::Projection(_) => {
                    Work::Projection(daybook_projection::Input::LogDisconnected(id))
                }
            });
        }
    }

    pub(super) fn work_log(&mut self, index: usize, work: Work) {
        let node = Node::Log(index);
        match work {
            Work::Tick => {
                self.schedule_own(node, TICK, Work::Tick);
                self.step_log(index, None);
            }
            Work::Log(input) => self.step_log(index, Some(input)),
            Work::LogJob(job) => {
                let (done, delay) = (Input::Done(job.run()), self.disk_time(node) / 8);
                self.schedule_own(node, delay, Work::Log(done));
            }
            _ => unreachable!("a projection's work reached a log replica"),
        }
    }

    pub fn step_log(&mut self, index: usize, input: Option<Input>) {
        let (node, mut effects) = (Node::Log(index), Vec::new());
        if let Some(input) = &input {
            self.note(|| format!("{node:?} <- {:.300}", format!("{input:?}")));
        }
        let log = &mut self.logs[index];
        let Some(replica) = &mut log.replica else { return };
        if let Err(error) = replica.step(log.machine.clocks(self.now), input, &mut effects) {
            return self.died(node, &error.to_string());
        }
        if log.machine.disk.has_crashed() {
            return;
        }
        let from = log.id;
        self.checker.borrow_mut().observe_replica(from, replica);
        log.forgetful = log.forgetful && !replica.status().confirmed;
        for effect in effects {
            match effect {
                Effect::SendPeer { to, message } => {
                    self.send_to_log(node, to, || Input::Peer { from, message: message.clone() });
                }
                Effect::SendClient { to: ClientId(to), message } => {
                    let input = || daybook_projection::Input::FromLog(from, message.clone());
                    self.send(node, Node::Projection(to as usize), || Work::Projection(input()));
                }
                Effect::Run(job) => {
                    let delay = self.disk_time(node);
                    self.schedule_own(node, delay, Work::LogJob(job));
                }
            }
        }
    }

    /// Sends to every machine that goes by this name. Cuts decide which of them hears it.
    pub(super) fn send_to_log(&mut self, from: Node, to: LogId, input: impl Fn() -> Input) {
        for index in 0..self.logs.len() {
            if self.logs[index].id == to && self.is_running(Node::Log(index)) {
                self.send(from, Node::Log(index), || Work::Log(input()));
            }
        }
    }
}
