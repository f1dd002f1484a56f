//! Three log replicas and two projections on one thread, with one kind of message mangled.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Waker};
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::protocol::{FromLog, ToLog};
use daybook_format::{
    Body, ClusterId, Entry, KeyRange, Label, LogId, Now, Op, Position, ProjectionId, Time,
    Timestamp, Tip,
};
use daybook_fuzz::mangle_message;
use daybook_log::{self as log, ClientId, Genesis, Replica, Sizes};
use daybook_projection::{Config, Effect, Finish, Host, Input, PeerInput, Projection, TICK};
use daybook_store::{Options, Reader, Store};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

const CLUSTER: ClusterId = ClusterId([1; 16]);
const LOGS: u8 = 3;
const PROJECTIONS: [ProjectionId; 2] = [ProjectionId(0), ProjectionId(1)];
const WRITERS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    ToLog,
    FromLog,
    BetweenLogs,
    BetweenProjections,
}

#[derive(Default)]
struct Clock(AtomicU64);

impl Host for Clock {
    fn now(&self) -> Time {
        Time(self.0.load(Relaxed))
    }

    fn wake(&self) {}
}

struct LogNode {
    disk: SimDisk,
    marker: SimDisk,
    /// `None` once it has stopped with an error.
    replica: Option<Replica>,
    inbox: Vec<log::Input>,
}

struct ProjectionNode {
    projection: Projection,
    writers: Vec<Pin<Box<dyn Future<Output = ()>>>>,
    from_logs: Vec<(LogId, FromLog)>,
    from_peers: Vec<PeerInput>,
}

pub struct Cluster<'a> {
    pub mangling: Option<Route>,
    /// How many mangled messages decoded, and so were delivered.
    pub mangled: usize,
    random: &'a mut ChaCha8Rng,
    clock: Arc<Clock>,
    logs: Vec<LogNode>,
    projections: Vec<ProjectionNode>,
}

/// Rewrites a few rows for ever, so that there are conflicts and turns too.
async fn write(projection: Projection, writer: usize) {
    for round in 0usize.. {
        let mut attempts = projection.attempts(Duration::from_millis(300));
        while let Ok(mut run) = attempts.begin(Position::ORIGIN).await {
            let key = vec![0, 0, 0, 9, ((round * (writer + 1)) % 5) as u8];
            let value = round.to_le_bytes().repeat(writer * 8);
            let written = match run.get(&key) {
                Ok(Some(_)) => run.update(key, value).is_ok(),
                Ok(None) => run.insert(key, value).is_ok(),
                Err(_) => false,
            };
            if !written
                || !matches!(attempts.finish(&run, Label::default()).await, Ok(Finish::RunAgain))
            {
                break;
            }
        }
        // A refusal may come at once, and the others need their turn.
        let mut has_waited = false;
        std::future::poll_fn(|_| match std::mem::replace(&mut has_waited, true) {
            true => std::task::Poll::Ready(()),
            false => std::task::Poll::Pending,
        })
        .await;
    }
}

impl<'a> Cluster<'a> {
    pub fn new(random: &'a mut ChaCha8Rng) -> Self {
        let (clock, logs, projections) = (Arc::default(), Vec::new(), Vec::new());
        let mut cluster = Self { mangling: None, mangled: 0, random, clock, logs, projections };
        let (replicas, time) = (LOGS.into(), Timestamp(0));
        let genesis = Genesis { cluster: CLUSTER, replicas, time, body: Body::EMPTY };
        for id in 0..LOGS {
            let (disk, marker) = (SimDisk::new(0), SimDisk::new(0));
            log::create(Arc::new(disk.clone()), genesis, Sizes::tiny()).unwrap();
            cluster.logs.push(LogNode { disk, marker, replica: None, inbox: Vec::new() });
            cluster.restart_log(id);
        }
        cluster.projections = PROJECTIONS.map(|id| cluster.empty_projection(id)).into();
        cluster
    }

    fn now(&self) -> Now {
        let time = self.clock.now();
        Now { time, wall: Timestamp(time.0 as i64) }
    }

    fn restart_log(&mut self, id: u8) {
        let config = log::Config::new(CLUSTER, LogId(id), LOGS.into(), 0, self.random.random());
        let (config, now) = (log::Config { sizes: Sizes::tiny(), ..config }, self.now());
        let node = &mut self.logs[usize::from(id)];
        let (disk, marker) = (Arc::new(node.disk.clone()), Arc::new(node.marker.clone()));
        node.inbox.clear();
        node.replica = Replica::open(config, disk, marker, now).ok();
    }

    fn empty_projection(&mut self, id: ProjectionId) -> ProjectionNode {
        let store = Store::open(Arc::new(SimDisk::new(0)), Options::tiny()).unwrap();
        let config = Config::new(id, LOGS, PROJECTIONS.into(), self.random.random());
        let config = Config { rebuild_backlog: 5, ..config };
        let projection = Projection::new(config, store, self.clock.clone());
        let writers = (0..WRITERS).map(|it| Box::pin(write(projection.clone(), it)) as _).collect();
        ProjectionNode { projection, writers, from_logs: Vec::new(), from_peers: Vec::new() }
    }

    /// Restarts a log replica and empties a projection, so that elections and rebuilds happen.
    pub fn shake(&mut self) {
        let id = self.random.random_range(0..LOGS);
        self.restart_log(id);
        self.projections[1] = self.empty_projection(PROJECTIONS[1]);
    }

    /// What arrives: the message, and perhaps a mangled copy just before it.
    fn arrivals<T: Serialize + DeserializeOwned>(&mut self, route: Route, message: T) -> Vec<T> {
        let share = if route == Route::BetweenProjections { 1.0 } else { 0.2 };
        let is_hit = self.mangling == Some(route) && self.random.random_bool(share);
        let copy = is_hit.then(|| mangle_message(self.random, &message)).flatten();
        self.mangled += usize::from(copy.is_some());
        copy.into_iter().chain([message]).collect()
    }

    pub fn run(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.clock.0.fetch_add(TICK.as_micros() as u64, Relaxed);
            (0..LOGS).for_each(|id| self.step_log(LogId(id)));
            PROJECTIONS.into_iter().for_each(|id| self.step_projection(id));
        }
    }

    fn step_log(&mut self, from: LogId) {
        let (now, node, mut effects) = (self.now(), &mut self.logs[from.index()], Vec::new());
        let Some(replica) = &mut node.replica else { return node.inbox.clear() };
        if let Err(error) = replica.step(now, node.inbox.drain(..), &mut effects) {
            assert_eq!(self.mangling, Some(Route::BetweenLogs), "{error}");
            return node.replica = None;
        }
        for effect in effects {
            match effect {
                log::Effect::Run(job) => {
                    self.logs[from.index()].inbox.push(log::Input::Done(job.run()));
                }
                log::Effect::SendPeer { to, message } => {
                    for message in self.arrivals(Route::BetweenLogs, message) {
                        self.logs[to.index()].inbox.push(log::Input::Peer { from, message });
                    }
                }
                log::Effect::SendClient { to, message } => {
                    for message in self.arrivals(Route::FromLog, message) {
                        self.projections[to.0 as usize].from_logs.push((from, message));
                    }
                }
            }
        }
    }

    fn step_projection(&mut self, id: ProjectionId) {
        let (now, node) = (self.clock.now(), &mut self.projections[id.index()]);
        let (projection, mut effects) = (&node.projection, Vec::new());
        for (from, message) in node.from_logs.drain(..) {
            projection.step(Input::FromLog(from, message), &mut effects);
        }
        for writer in &mut node.writers {
            assert!(writer.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        }
        projection.step(Input::Tick, &mut effects);
        let store = projection.store();
        let steps = (0..8).flat_map(|_| [store.flush_step(now), store.merge_step(now)]);
        node.from_peers.extend(steps.filter_map(Result::err).map(PeerInput::StoreFailed));
        for input in node.from_peers.drain(..).chain([PeerInput::Tick]) {
            projection.step_peers(input, &mut effects);
        }
        for effect in effects {
            match effect {
                Effect::ToLog(to, message) => self.send_to_log(id, to, message),
                Effect::ToPeer(to, message) => {
                    for message in self.arrivals(Route::BetweenProjections, message) {
                        let input = PeerInput::FromPeer(id, message);
                        self.projections[to.index()].from_peers.push(input);
                    }
                }
            }
        }
    }

    /// As over a network, a message to a replica that does not exist is lost.
    fn send_to_log(&mut self, from: ProjectionId, to: LogId, message: ToLog) {
        let from = ClientId(from.0.into());
        let inputs = self.arrivals(Route::ToLog, message).into_iter();
        if let Some(node) = self.logs.get_mut(to.index()) {
            node.inbox.extend(inputs.map(|message| log::Input::Client { from, message }));
        }
    }

    pub fn commit(&self) -> Position {
        self.furthest().commit().position
    }

    fn furthest(&self) -> &Replica {
        let replicas = self.logs.iter().filter_map(|node| node.replica.as_ref());
        replicas.max_by_key(|replica| replica.commit().position).unwrap()
    }

    /// Each projection holds just what the committed log gives, up to its own position.
    pub fn check_rows(&self) {
        for view in self.projections.iter().map(|node| node.projection.view()) {
            let (mut tip, mut rows, last) = (Tip::ORIGIN, BTreeMap::new(), view.tip().position);
            assert!(last <= self.commit());
            while tip.position < last {
                let entries = self.furthest().entries(tip.position, last).unwrap().entries;
                for entry in entries.entries().map(Result::unwrap) {
                    tip = tip.extend(entry);
                    for write in Entry::decode(entry).unwrap().body.writes() {
                        let value = (write.op != Op::Delete).then(|| write.value.to_vec());
                        rows.insert(write.key.to_vec(), value);
                    }
                }
            }
            assert_eq!(view.tip(), tip);
            let all = KeyRange::all();
            rows.retain(|key, value| value.is_some() && *key < all.end);
            let mut cursor = view.latest().scan(&all).unwrap();
            while let Some(row) = cursor.next().unwrap() {
                assert_eq!(rows.remove(row.key).flatten().as_deref(), Some(row.value));
            }
            assert_eq!(rows, BTreeMap::new());
        }
    }
}
