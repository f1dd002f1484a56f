//! The simulated cluster: its machines, and the queue of what happens next.

mod logs;
mod machine;
mod network;
mod port;
mod projections;
mod tasks;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use daybook_format::{LogId, Position, ProjectionId, Time};
use daybook_projection as projection;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::Xxh3Default;

use crate::archives::Archives;
use crate::caches::Contents;
use crate::check::Checker;
use crate::excuses::Excuses;
use crate::faults::{Ambush, FaultKind, Undo};
use crate::profile::{Profile, up_to};
use crate::run::Tally;
use crate::sql::Clients;
use crate::workload::Stream;
pub use logs::{CLUSTER, LogNode};
pub use machine::{EPOCH, Machine};
pub use network::{Network, Route, Weather};
pub use projections::ProjectionNode;
pub use tasks::{Stopwatch, Surroundings, Tasks};

/// How a simulated disk words the failures that may stop a node.
const DISK_FAILURES: [&str; 2] = ["simulated sync failure", "simulated read failure"];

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
    /// Takes the inputs that have gathered.
    LogStep,
    /// With the replica's floor when it asked for it.
    LogJob(daybook_log::Job, Option<Position>),
    WitnessJob(daybook_witness::Job),
    WitnessDone(daybook_witness::Done),
    Projection(projection::Input),
    /// Takes the first input that waits.
    ProjectionStep,
    Peer(projection::PeerInput),
    /// Sends a piece of a file, which a slow donor has now read.
    Donate(ProjectionId, projection::PeerMessage),
    Flush,
    Merge,
    Scrub,
    /// Wakes a client's paused request.
    Resume(u64),
    /// Lets an engine's tasks and threads run.
    Turns,
}

pub enum Event {
    /// `life` is set for work that dies with the process. Messages reach whichever one runs.
    Work {
        node: Node,
        life: Option<u64>,
        work: Box<Work>,
    },
    Start(Node),
    Request,
    /// Wakes a SQL client.
    Client(u64),
    Stream,
    Fault,
    Strike(FaultKind, Node),
    Undo(Undo),
}

pub struct World {
    pub profile: Profile,
    pub rng: ChaCha8Rng,
    pub now: Time,
    pub network: Network,
    pub logs: Vec<LogNode>,
    pub projections: Vec<ProjectionNode>,
    pub archives: Option<Archives>,
    pub snapshots: Contents,
    pub checker: Rc<RefCell<Checker>>,
    /// Whether clients keep making requests.
    pub loaded: bool,
    pub stream: Option<Stream>,
    pub clients: Clients,
    pub ambushes: Vec<Ambush>,
    /// When the last job of a slowed disk will have ended, and the last straggler have arrived.
    pub delays_end: Time,
    pub excuses: Excuses,
    pub tally: Tally,
    /// Whether to print each event.
    verbose: bool,
    /// The second part of a key keeps simultaneous events in order.
    events: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
    trace: Xxh3Default,
}

impl World {
    /// A new cluster with no node started yet.
    pub fn new(seed: u64, profile: impl FnOnce(&mut ChaCha8Rng) -> Profile, verbose: bool) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let profile = profile(&mut rng);
        let logs = (0..profile.logs).map(|id| LogNode::create(&mut rng, &profile, LogId(id)));
        let logs = logs.collect();
        let projections = (0..profile.projections)
            .map(|id| ProjectionNode::new(&mut rng, &profile, ProjectionId(id)));
        let world = Self {
            projections: projections.collect(),
            archives: profile.archiving.map(|how| Archives::new(&mut rng, how)),
            snapshots: Contents::default(),
            network: Network::new(&profile),
            checker: Rc::new(RefCell::new(Checker::new(&profile))),
            now: Time::default(),
            loaded: false,
            stream: None,
            clients: Clients::default(),
            ambushes: Vec::new(),
            delays_end: Time::default(),
            excuses: Excuses::new(profile.logs),
            tally: Tally::default(),
            verbose,
            events: BTreeMap::new(),
            scheduled: 0,
            trace: Xxh3Default::new(),
            logs,
            profile,
            rng,
        };
        world.note(|| format!("{:?}", world.profile));
        world
    }

    pub fn start_all(&mut self) {
        self.nodes().into_iter().for_each(|node| self.start(node));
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

    pub fn note_in_trace(&mut self, text: String) {
        self.trace.update(text.as_bytes());
        self.note(|| format!("{text:.1000}"));
    }

    pub fn schedule(&mut self, after: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + after, self.scheduled), event);
    }

    /// Schedules work for the process that now runs on `node`, and no later one.
    pub fn schedule_own(&mut self, node: Node, after: Duration, work: Work) {
        let life = Some(self.machine(node).life);
        self.schedule(after, Event::Work { node, life, work: Box::new(work) });
    }

    pub fn send(&mut self, from: Node, to: Node, work: impl Fn() -> Work) {
        for arrival in self.network.arrivals(&mut self.rng, self.now, (from, to), &work()) {
            if let Some(kept) = self.network.clogged.get_mut(&(from, to)) {
                kept.push((self.now, work()));
            } else {
                if arrival.since(self.now) > self.network.weather.latency * 2 {
                    self.delays_end = self.delays_end.max(arrival);
                }
                self.machine(from).heard_until = self.machine(from).heard_until.max(arrival);
                let event = Event::Work { node: to, life: None, work: Box::new(work()) };
                self.schedule(arrival.since(self.now), event);
                for (early, hint) in self.network.progress((from, to), &work()) {
                    let event = Event::Work { node: to, life: None, work: Box::new(hint) };
                    self.schedule(arrival.since(self.now).saturating_sub(early), event);
                }
            }
        }
    }

    /// Opens a route again, and delivers what a clog had kept.
    pub fn mend_route(&mut self, route: Route) {
        self.network.cut.remove(&route);
        self.unclog(route);
    }

    /// Delivers what a clog had kept, even if the route has been cut since.
    pub fn unclog(&mut self, route: Route) {
        let kept = self.network.clogged.remove(&route).unwrap_or_default();
        if let ((Node::Log(from), Node::Log(to)), Some(&(sent, _))) = (route, kept.first()) {
            let ids = (self.logs[from].id, self.logs[to].id);
            self.checker.borrow_mut().clocks.end_clog(ids, self.now, self.now.since(sent));
        }
        for (_, work) in kept {
            self.machine(route.0).heard_until = self.machine(route.0).heard_until.max(self.now);
            let event = Event::Work { node: route.1, life: None, work: Box::new(work) };
            self.schedule(Duration::ZERO, event);
        }
    }

    pub fn mend_network(&mut self) {
        let routes = self.network.cut.iter().chain(self.network.clogged.keys());
        routes.copied().collect::<Vec<_>>().into_iter().for_each(|route| self.mend_route(route));
    }

    /// Runs a checker's own reading of files, which must not count as reaching rare paths.
    fn unprobed(&mut self, check: impl FnOnce(&Self)) {
        self.tally.collect_probes();
        check(self);
        daybook_format::probe::take_reached();
    }

    /// Does some background work, whose first read may fail if the disk is flaky.
    fn in_background<T>(&mut self, node: Node, work: impl FnOnce() -> T) -> T {
        let fail = self.machine(node).flaky && self.rng.random_bool(0.3);
        self.machine(node).disk.fail_next_read(fail);
        let result = work();
        self.machine(node).disk.fail_next_read(false);
        result
    }

    pub fn disk_time(&mut self, node: Node) -> Duration {
        let usual = self.machine(node).disk_time;
        let time = usual / 2 + up_to(&mut self.rng, usual);
        if usual > self.profile.disk_time {
            self.delays_end = self.delays_end.max(self.now + time);
        }
        time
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
            self.trace.update([time.0.to_le_bytes(), number.to_le_bytes()].as_flattened());
            self.trace.update(&commit.hash.0[..8]);
        }
        true
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Work { node, life, work } => {
                if life.is_none_or(|life| life == self.machine(node).life) {
                    self.work(node, *work);
                }
            }
            Event::Start(node) => self.start(node),
            Event::Request => self.next_request(),
            Event::Client(task) => self.wake_client(task),
            Event::Stream => self.continue_stream(),
            Event::Fault => self.next_fault(),
            Event::Strike(kind, node) => self.strike(kind, node),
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
        let now = self.now;
        let wait = self.machine(node).wait_to_run(now);
        if !wait.is_zero() {
            return self.schedule_own(node, wait, work);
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
            Ok(()) => {
                self.tell_placement(node);
                self.schedule_own(node, Duration::ZERO, Work::Tick)
            }
            Err(error) => self.died(node, &error, true),
        }
    }

    /// Ends the node's process at once. It stays down until it is started.
    pub fn stop(&mut self, node: Node, power_lost: bool) {
        self.note(|| format!("{node:?} stops, power lost: {power_lost}"));
        if let Node::Projection(index) = node {
            self.kill_server(index);
        }
        self.machine(node).end_life(power_lost);
        match node {
            Node::Log(index) => self.stop_log(index, power_lost),
            Node::Projection(index) => self.projections[index].stop(),
        }
    }

    /// Stops the node, and starts it again within the profile's longest outage.
    pub fn crash(&mut self, node: Node, power_lost: bool) {
        self.stop(node, power_lost);
        // A quick restart meets the messages that were meant for the last process.
        let longest = self.profile.outage / if self.rng.random_bool(0.3) { 100 } else { 1 };
        let down = Duration::from_millis(1) + up_to(&mut self.rng, longest);
        self.schedule(down, Event::Start(node));
    }

    /// A process stopped itself. That is right only after its disk failed, or if it cannot
    /// start on a full one. One that refuses another cluster's files is given an empty folder.
    fn died(&mut self, node: Node, error: &str, starting: bool) {
        self.note(|| format!("{node:?} died: {error}"));
        let machine = self.machine(node);
        if machine.has_foreign_file && error == daybook_log::LogError::ForeignLog.to_string() {
            return self.come_back_with(node, &daybook_disk::SimDisk::new(0));
        }
        let crashed = machine.disk.has_crashed();
        let disk_failed = DISK_FAILURES.iter().any(|failure| error.contains(failure));
        let has_cause = crashed || disk_failed || (starting && machine.full);
        assert!(has_cause, "{node:?} stopped without cause: {error}");
        let power_lost = crashed && machine.crash_cuts_power;
        self.crash(node, power_lost);
    }
}
