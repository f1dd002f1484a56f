//! The simulated cluster: its machines, and the queue of what happens next.

mod logs;
mod machine;
mod network;
mod projections;
mod tasks;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use daybook_format::{LogId, ProjectionId, Time};
use daybook_projection as projection;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::Xxh3Default;

use crate::check::Checker;
use crate::faults::Undo;
use crate::profile::{Profile, up_to};
pub use logs::LogNode;
pub use machine::{EPOCH, Machine};
pub use network::{Network, Weather};
pub use projections::ProjectionNode;
pub use tasks::Pauser;

/// A machine. Log machines past the cluster's size are replacements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Log(usize),
    Projection(usize),
}

/// Something for a running process to do.
pub enum Work {
    Tick,
    Log(daybook_log::Input),
    LogJob(daybook_log::Job),
    Projection(projection::Input),
    Peer(projection::PeerInput),
    Flush,
    Merge,
    Scrub,
    /// Wakes a client's paused request.
    Resume(u64),
}

pub enum Event {
    /// `life` is set for work that dies with the process. Messages reach whichever one runs.
    Work {
        node: Node,
        life: Option<u64>,
        work: Work,
    },
    Start(Node),
    Request,
    Fault,
    Undo(Undo),
}

pub struct World {
    pub profile: Profile,
    pub rng: ChaCha8Rng,
    pub now: Time,
    pub network: Network,
    pub logs: Vec<LogNode>,
    pub projections: Vec<ProjectionNode>,
    pub checker: Rc<RefCell<Checker>>,
    /// Whether clients keep making requests.
    pub loaded: bool,
    /// How often each fault was injected.
    pub injected: BTreeMap<&'static str, u64>,
    /// Whether to print each event.
    pub verbose: bool,
    /// The second part of a key keeps simultaneous events in order.
    events: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
    trace: Xxh3Default,
}

impl World {
    /// A new cluster with every node started, and no load or faults yet.
    pub fn new(seed: u64, profile: impl FnOnce(&mut ChaCha8Rng) -> Profile) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let profile = profile(&mut rng);
        let logs = (0..profile.logs).map(|id| LogNode::create(&mut rng, &profile, LogId(id)));
        let logs = logs.collect();
        let projections = (0..profile.projections)
            .map(|id| ProjectionNode::new(&mut rng, &profile, ProjectionId(id)));
        let mut world = Self {
            projections: projections.collect(),
            network: Network::new(profile.weather),
            checker: Rc::new(RefCell::new(Checker::new(&profile))),
            now: Time::default(),
            loaded: false,
            injected: BTreeMap::new(),
            verbose: false,
            events: BTreeMap::new(),
            scheduled: 0,
            trace: Xxh3Default::new(),
            logs,
            profile,
            rng,
        };
        world.nodes().into_iter().for_each(|node| world.start(node));
        world
    }

    pub fn nodes(&self) -> Vec<Node> {
        let logs = (0..self.logs.len()).map(Node::Log);
        logs.chain((0..self.projections.len()).map(Node::Projection)).collect()
    }

    pub fn machine(&mut self, node: Node) -> &mut Machine {
        match node {
            Node::Log(index) => &mut self.logs[index].machine,
            Node::Projection(index) => &mut self.projections[index].machine,
        }
    }

    pub fn is_running(&self, node: Node) -> bool {
        match node {
            Node::Log(index) => self.logs[index].replica.is_some(),
            Node::Projection(index) => self.projections[index].projection().is_some(),
        }
    }

    /// A digest of everything that has happened, and when.
    pub fn trace(&self) -> u64 {
        self.trace.digest()
    }

    pub fn note(&self, text: impl FnOnce() -> String) {
        if self.verbose {
            eprintln!("{:>10.6} {}", self.now.0 as f64 / 1e6, text());
        }
    }

    pub fn schedule(&mut self, after: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + after, self.scheduled), event);
    }

    /// Schedules work for the process that now runs on `node`, and no later one.
    fn schedule_own(&mut self, node: Node, after: Duration, work: Work) {
        let life = Some(self.machine(node).life);
        self.schedule(after, Event::Work { node, life, work });
    }

    fn send(&mut self, from: Node, to: Node, work: impl Fn() -> Work) {
        for arrival in self.network.arrivals(&mut self.rng, self.now, (from, to)) {
            let event = Event::Work { node: to, life: None, work: work() };
            self.schedule(arrival.since(self.now), event);
        }
    }

    fn disk_time(&mut self, node: Node) -> Duration {
        let usual = self.machine(node).disk_time;
        usual / 2 + up_to(&mut self.rng, usual)
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs until `done`, for at most `longest`. Returns whether it came to be done.
    pub fn run_until(&mut self, longest: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + longest;
        while !done(self) {
            let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = end;
                return false;
            };
            let ((time, number), event) = next.remove_entry();
            self.now = time;
            self.handle(event);
            let commit = self.checker.borrow().log.commit();
            self.trace.update(&[time.0.to_le_bytes(), number.to_le_bytes()].concat());
            self.trace.update(&commit.hash.0[..8]);
        }
        true
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Work { node, life, work } => {
                if life.is_none_or(|life| life == self.machine(node).life) {
                    self.work(node, work);
                }
            }
            Event::Start(node) => self.start(node),
            Event::Request => self.next_request(),
            Event::Fault => self.next_fault(),
            Event::Undo(undo) => self.undo(undo),
        }
    }

    pub fn work(&mut self, node: Node, work: Work) {
        if !self.is_running(node) {
            return;
        }
        if let Some(held) = &mut self.machine(node).held {
            return held.push(work);
        }
        match node {
            Node::Log(index) => self.work_log(index, work),
            Node::Projection(index) => self.work_projection(index, work),
        }
        self.stop_if_crashed(node);
    }

    fn stop_if_crashed(&mut self, node: Node) {
        let machine = self.machine(node);
        if machine.disk.has_crashed() {
            let power_lost = machine.crash_cuts_power;
            self.crash(node, power_lost);
        }
    }

    pub fn pause(&mut self, node: Node) {
        self.machine(node).held.get_or_insert_default();
    }

    pub fn resume(&mut self, node: Node) {
        for work in self.machine(node).held.take().unwrap_or_default() {
            self.schedule_own(node, Duration::ZERO, work);
        }
    }

    /// Starts the node's process, unless it runs or is kept down.
    pub fn start(&mut self, node: Node) {
        if self.is_running(node) || self.machine(node).kept_down {
            return;
        }
        self.note(|| format!("{node:?} starts"));
        let started = match node {
            Node::Log(index) => self.start_log(index),
            Node::Projection(index) => self.start_projection(index),
        };
        match started {
            Ok(()) => self.schedule_own(node, Duration::ZERO, Work::Tick),
            Err(error) => self.died(node, &error),
        }
    }

    /// Ends the node's process at once. It stays down until it is started.
    pub fn stop(&mut self, node: Node, power_lost: bool) {
        self.note(|| format!("{node:?} stops, power lost: {power_lost}"));
        self.machine(node).end_life(power_lost);
        match node {
            Node::Log(index) => self.stop_log(index, power_lost),
            Node::Projection(index) => self.projections[index].stop(),
        }
    }

    /// Stops the node, and starts it again within the profile's longest outage.
    pub fn crash(&mut self, node: Node, power_lost: bool) {
        self.stop(node, power_lost);
        let down = Duration::from_millis(1) + up_to(&mut self.rng, self.profile.outage);
        self.schedule(down, Event::Start(node));
    }

    /// A process stopped itself, which is right only if its disk gave it cause.
    fn died(&mut self, node: Node, error: &str) {
        self.note(|| format!("{node:?} died: {error}"));
        let machine = self.machine(node);
        let crashed = machine.disk.has_crashed();
        assert!(crashed || machine.may_fail, "{node:?} stopped with a healthy disk: {error}");
        let power_lost = crashed && machine.crash_cuts_power;
        self.crash(node, power_lost);
    }
}
