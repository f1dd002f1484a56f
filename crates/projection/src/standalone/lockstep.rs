//! Real log replicas and projections in memory, stepped in rounds on the caller's thread.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_format::protocol::FromLog;
use daybook_format::{ClusterId, LogId, Now, ProjectionId};
use daybook_log::{self as log, ArchivedLog, ClientId, Genesis, LogError, Replica, Sizes};
use daybook_store::Progress;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Effect, Input, PeerInput, Projection};

const CLUSTER: ClusterId = Lockstep::CLUSTER;
/// The most flush and merge steps that a store gets in a round.
const STORE_STEPS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    ToLog,
    FromLog,
    BetweenLogs,
    BetweenProjections,
}

/// Where a test can take part in a round. By default, nothing goes wrong.
pub trait Surroundings {
    /// What arrives when this message is sent.
    fn arrivals<T: Serialize + DeserializeOwned>(&mut self, _: Route, message: T) -> Vec<T> {
        vec![message]
    }

    fn run(&mut self, job: log::Job) -> log::Done {
        job.run()
    }

    /// Called between a projection's inputs and its flush.
    fn poll_clients(&mut self, _: ProjectionId) {}

    fn log_stopped(&mut self, error: LogError) {
        panic!("a log replica stopped: {error}");
    }
}

struct LogNode {
    disk: SimDisk,
    marker: SimDisk,
    /// `None` until it starts, and once it has stopped with an error.
    replica: Option<Replica>,
    inbox: Vec<log::Input>,
}

struct ProjectionNode {
    projection: Projection,
    from_logs: Vec<(LogId, FromLog)>,
    from_peers: Vec<PeerInput>,
}

pub struct Lockstep {
    sizes: Sizes,
    logs: Vec<LogNode>,
    projections: Vec<ProjectionNode>,
    /// Its feed's messages wait in its inbox.
    pub starved: Option<ProjectionId>,
    /// All of the log's messages wait in the projections' inboxes.
    pub are_deaf: bool,
    /// For the replicas that start from now on.
    pub archives: Option<Arc<dyn ArchivedLog>>,
}

impl Lockstep {
    pub const CLUSTER: ClusterId = ClusterId([1; 16]);

    /// Makes the replicas' disks. Nothing is started.
    pub fn new(replicas: usize, sizes: Sizes, body: &[u8]) -> Self {
        let disks = (0..replicas).map(|_| {
            let (disk, genesis) = (SimDisk::new(0), Genesis { cluster: CLUSTER, replicas, body });
            log::create(Arc::new(disk.clone()), genesis, sizes).expect("a log is created");
            disk
        });
        Self::on_disks(disks, sizes)
    }

    /// The same with replicas' disks that already hold a log of [`Self::CLUSTER`].
    pub fn on_disks(disks: impl IntoIterator<Item = SimDisk>, sizes: Sizes) -> Self {
        let node =
            |disk| LogNode { disk, marker: SimDisk::new(0), replica: None, inbox: Vec::new() };
        let logs = disks.into_iter().map(node);
        Self {
            sizes,
            logs: logs.collect(),
            projections: Vec::new(),
            starved: None,
            are_deaf: false,
            archives: None,
        }
    }

    /// Starts a replica on its disk, in place of any that runs there.
    pub fn start_log(&mut self, id: LogId, seed: u64, now: Now) {
        let config = log::Config::new(CLUSTER, id, self.logs.len(), 0, seed);
        let config = log::Config { sizes: self.sizes, archives: self.archives.clone(), ..config };
        let node = &mut self.logs[id.index()];
        let (disk, marker) = (Arc::new(node.disk.clone()), Arc::new(node.marker.clone()));
        node.inbox.clear();
        node.replica = Replica::open(config, disk, marker, now).ok();
    }

    /// Adds the next projection, or replaces the one with its number.
    pub fn start_projection(&mut self, projection: Projection) {
        let index = projection.config().id.index();
        let node = ProjectionNode { projection, from_logs: Vec::new(), from_peers: Vec::new() };
        match self.projections.get_mut(index) {
            Some(old) => *old = node,
            None => self.projections.push(node),
        }
    }

    pub fn replicas(&self) -> impl Iterator<Item = &Replica> {
        self.logs.iter().filter_map(|node| node.replica.as_ref())
    }

    pub fn projections(&self) -> impl Iterator<Item = &Projection> {
        self.projections.iter().map(|node| &node.projection)
    }

    /// Steps each replica, then each projection. Returns whether work is left for the next round.
    pub fn round(&mut self, now: Now, is_tick: bool, around: &mut impl Surroundings) -> bool {
        (0..self.logs.len()).for_each(|index| self.step_log(LogId(index as u8), now, around));
        let mut is_busy = false;
        for index in 0..self.projections.len() {
            is_busy |= self.step_projection(ProjectionId(index as u16), now, is_tick, around);
        }
        is_busy
            || self.logs.iter().any(|node| !node.inbox.is_empty())
            || self.projections.iter().any(|node| !node.from_peers.is_empty())
    }

    fn step_log(&mut self, from: LogId, now: Now, around: &mut impl Surroundings) {
        let (node, mut effects) = (&mut self.logs[from.index()], Vec::new());
        let Some(replica) = &mut node.replica else { return node.inbox.clear() };
        if let Err(error) = replica.step(now, node.inbox.drain(..), &mut effects) {
            node.replica = None;
            return around.log_stopped(error);
        }
        for effect in effects {
            match effect {
                log::Effect::Run(job) => {
                    self.logs[from.index()].inbox.push(log::Input::Done(around.run(job)));
                }
                log::Effect::SendPeer { to, message } => {
                    for message in around.arrivals(Route::BetweenLogs, message) {
                        self.logs[to.index()].inbox.push(log::Input::Peer { from, message });
                    }
                }
                log::Effect::SendClient { to, message } => {
                    for message in around.arrivals(Route::FromLog, message) {
                        self.projections[to.0 as usize].from_logs.push((from, message));
                    }
                }
            }
        }
    }

    /// Returns whether its store had work.
    fn step_projection(
        &mut self,
        id: ProjectionId,
        Now { time, .. }: Now,
        is_tick: bool,
        around: &mut impl Surroundings,
    ) -> bool {
        let node = &mut self.projections[id.index()];
        let (projection, mut effects) = (&node.projection, Vec::new());
        let is_starved = self.starved == Some(id);
        let is_due = |it: &mut (_, FromLog)| {
            !(self.are_deaf
                || is_starved && matches!(it.1, FromLog::Feed { .. } | FromLog::Offer { .. }))
        };
        for (from, message) in node.from_logs.extract_if(.., is_due) {
            projection.step(Input::FromLog(from, message), &mut effects);
        }
        around.poll_clients(id);
        if is_tick {
            projection.handle(Input::Tick, &mut effects);
        }
        projection.flush(&mut effects);
        let (store, mut has_worked) = (projection.store(), false);
        for step in (0..STORE_STEPS).flat_map(|_| [store.flush_step(time), store.merge_step(time)])
        {
            match step {
                Ok(progress) => has_worked |= progress == Progress::Worked,
                Err(error) => node.from_peers.push(PeerInput::StoreFailed(error)),
            }
        }
        for input in node.from_peers.drain(..).chain(is_tick.then_some(PeerInput::Tick)) {
            projection.step_peers(input, &mut effects);
        }
        effects.into_iter().for_each(|effect| self.send(id, effect, around));
        has_worked
    }

    fn send(&mut self, from: ProjectionId, effect: Effect, around: &mut impl Surroundings) {
        match effect {
            Effect::ToLog(to, message) => {
                let from = ClientId(from.0.into());
                let inputs = around.arrivals(Route::ToLog, message).into_iter();
                // As over a network, a message to a replica that does not exist is lost.
                if let Some(node) = self.logs.get_mut(to.index()) {
                    node.inbox.extend(inputs.map(|message| log::Input::Client { from, message }));
                }
            }
            Effect::ToPeer(to, message) => {
                for message in around.arrivals(Route::BetweenProjections, message) {
                    self.projections[to.index()]
                        .from_peers
                        .push(PeerInput::FromPeer(from, message));
                }
            }
        }
    }
}
