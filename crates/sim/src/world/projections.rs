//! Driving the projections, their stores' background steps, and their clients.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use daybook_format::{ProjectionId, Time};
use daybook_log::ClientId;
use daybook_projection::{
    Config, Effect, Failure, FeedFrom, Host, Input, PeerInput, Projection, State, TICK,
};
use daybook_store::{Options, Progress, Store, StoreError};
use rand::Rng;

use super::tasks::{Pauser, Tasks};
use super::{Machine, Node, Work, World};
use crate::profile::Profile;

pub struct ProjectionNode {
    id: ProjectionId,
    pub machine: Machine,
    process: Option<Process>,
}

struct Process {
    tasks: Tasks,
    projection: Projection,
    clock: Arc<Clock>,
}

#[derive(Default)]
struct Clock(AtomicU64);

impl Host for Clock {
    fn now(&self) -> Time {
        Time(self.0.load(Relaxed))
    }

    /// The simulator flushes after every piece of work anyway.
    fn wake(&self) {}
}

impl ProjectionNode {
    pub fn new(rng: &mut impl Rng, profile: &Profile, id: ProjectionId) -> Self {
        Self { id, machine: Machine::new(rng, profile.disk_time), process: None }
    }

    pub fn projection(&self) -> Option<&Projection> {
        self.process.as_ref().map(|process| &process.projection)
    }

    /// How many clients' requests are under way.
    pub fn requests(&self) -> usize {
        self.process.as_ref().map_or(0, |process| process.tasks.len())
    }

    pub(super) fn stop(&mut self) {
        self.process = None;
    }
}

impl World {
    pub(super) fn start_projection(&mut self, index: usize) -> Result<(), String> {
        let (node, profile) = (&mut self.projections[index], &self.profile);
        let options = if profile.tiny { Options::tiny() } else { Options::default() };
        let open = || Store::open(Arc::new(node.machine.disk.clone()), options.clone());
        let store = match open() {
            Err(error @ StoreError::Damaged { .. }) => {
                assert!(node.machine.damaged, "{} found a healthy disk damaged: {error}", node.id);
                Store::erase(&node.machine.disk).and_then(|()| open())
            }
            opened => opened,
        };
        let peers = (0..profile.projections).map(ProjectionId).collect();
        let mut config = Config::new(node.id, profile.logs, peers, self.rng.random());
        (config.freshness, config.rebuild_backlog) = (profile.freshness, profile.rebuild_backlog);
        if profile.feed_from_leader {
            config.feed_from = FeedFrom::Leader;
        }
        if profile.tiny {
            (config.report_bytes, config.donor_wait) = (1 << 10, Duration::from_secs(1));
        }
        let clock = Arc::new(Clock(node.machine.clocks(self.now).time.0.into()));
        let store = store.map_err(|error| error.to_string())?;
        let projection = Projection::new(config, store, clock.clone());
        node.process = Some(Process { tasks: Tasks::default(), projection, clock });
        for work in [Work::Flush, Work::Merge, Work::Scrub] {
            self.schedule_own(Node::Projection(index), TICK, work);
        }
        Ok(())
    }

    /// Starts a client's request in a projection's process, if it runs.
    pub fn spawn<F>(&mut self, index: usize, request: impl FnOnce(Projection, Pauser) -> F)
    where
        F: Future<Output = ()> + 'static,
    {
        if let Some(Process { tasks, projection, .. }) = &mut self.projections[index].process {
            tasks.spawn(|pauser| request(projection.clone(), pauser));
            self.work(Node::Projection(index), Work::Resume(0));
        }
    }

    pub(super) fn work_projection(&mut self, index: usize, work: Work) {
        let (node, mut effects) = (Node::Projection(index), Vec::new());
        let now = self.projections[index].machine.clocks(self.now).time;
        let Some(process) = &self.projections[index].process else { return };
        process.clock.0.store(now.0, Relaxed);
        let projection = process.projection.clone();
        let store = projection.store();
        match work {
            Work::Tick => {
                self.schedule_own(node, TICK, Work::Tick);
                projection.step(Input::Tick, &mut effects);
                projection.step_peers(PeerInput::Tick, &mut effects);
            }
            Work::Projection(input) => {
                self.note(|| format!("{node:?} <- {:.300}", format!("{input:?}")));
                projection.step(input, &mut effects);
            }
            Work::Peer(input) => {
                self.note(|| format!("{node:?} <- {:.300}", format!("{input:?}")));
                projection.step_peers(input, &mut effects);
            }
            Work::Resume(task) => process.tasks.wake(task),
            Work::Flush => self.after_store_step(node, work, store.flush_step(now)),
            Work::Merge => self.after_store_step(node, work, store.merge_step(now)),
            Work::Scrub => self.after_store_step(node, work, store.scrub_step()),
            Work::Log(_) | Work::LogJob(_) => unreachable!("a log's work reached a projection"),
        }
        if self.machine(node).disk.has_crashed() {
            return;
        }
        if let Some(process) = &mut self.projections[index].process {
            for (task, pause) in process.tasks.poll() {
                self.schedule_own(node, pause, Work::Resume(task));
            }
        }
        projection.flush(&mut effects);
        effects.into_iter().for_each(|effect| self.send_from_projection(index, effect));
        let status = projection.status();
        if let State::Failed(Failure::Store(error)) = &status.state {
            return self.died(node, error);
        }
        let damaged = self.machine(node).damaged;
        assert!(damaged || store.damage().is_none(), "{node:?} found a healthy disk damaged");
        self.checker.borrow_mut().observe_projection(index, &status);
    }

    fn after_store_step(&mut self, node: Node, work: Work, step: Result<Progress, StoreError>) {
        let rest = match (&work, &step) {
            (Work::Scrub, Ok(Progress::Worked)) => TICK / 2,
            (Work::Scrub, _) => TICK * 50,
            (_, Ok(Progress::Worked)) => self.disk_time(node) / 4,
            _ => TICK * 2,
        };
        self.schedule_own(node, rest, work);
        if let Err(error) = step {
            self.schedule_own(node, Duration::ZERO, Work::Peer(PeerInput::StoreFailed(error)));
        }
    }

    fn send_from_projection(&mut self, index: usize, effect: Effect) {
        let (node, id) = (Node::Projection(index), self.projections[index].id);
        match effect {
            Effect::ToLog(to, message) => {
                self.send_to_log(node, to, || daybook_log::Input::Client {
                    from: ClientId(index as u64),
                    message: message.clone(),
                })
            }
            Effect::ToPeer(to, message) => {
                let work = || Work::Peer(PeerInput::FromPeer(id, message.clone()));
                self.send(node, Node::Projection(to.index()), work);
            }
        }
    }
}
