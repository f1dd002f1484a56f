//! A whole cluster on one background thread, in memory: one real log replica and some
//! projections. For the tests of the crates above, which need commits but no sockets.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant, SystemTime};

use daybook_disk::SimDisk;
use daybook_format::{ClusterId, LogId, Now, ProjectionId, Time, Timestamp};
use daybook_log::{self as log, ClientId, Genesis, Replica, Sizes};
use daybook_store::{Options, Progress, Store};

use crate::{Config, Effect, Host, Input, PeerInput, Projection, State, TICK};

/// The cluster runs until this is dropped.
pub struct Standalone {
    projections: Vec<Projection>,
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Standalone {
    /// Starts a cluster whose first entry has this encoded body, and waits until it serves.
    pub fn start(genesis_body: &[u8], projections: u16) -> Self {
        Self::with_delay(genesis_body, projections, Duration::ZERO)
    }

    /// The same, resting between rounds of messages as if they crossed a network. Clients'
    /// transactions then overlap, however few cores there are.
    pub fn with_delay(genesis_body: &[u8], projections: u16, delay: Duration) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        let (body, stopped) = (genesis_body.to_vec(), stop.clone());
        let (ready, serving) = std::sync::mpsc::channel();
        let thread = thread::spawn(move || {
            let mut cluster = Cluster::new(&body, projections);
            while cluster.projections.iter().any(|each| each.status().state != State::Serving) {
                cluster.turn();
            }
            ready.send(cluster.projections.clone()).expect("the starter waits");
            while !stopped.load(Ordering::Relaxed) {
                cluster.turn();
                thread::sleep(delay);
            }
        });
        Self {
            projections: serving.recv().expect("the cluster starts"),
            stop,
            thread: Some(thread),
        }
    }

    /// The projection with this number, counted from 0.
    pub fn projection(&self, index: usize) -> Projection {
        self.projections[index].clone()
    }
}

impl Drop for Standalone {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        let ended = self.thread.take().map(JoinHandle::join);
        assert!(thread::panicking() || matches!(ended, Some(Ok(()))), "the cluster panicked");
    }
}

struct Clock {
    started: Instant,
    driver: Thread,
}

impl Clock {
    fn both(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { time: self.now(), wall: Timestamp(wall.as_micros() as i64) }
    }
}

impl Host for Clock {
    fn now(&self) -> Time {
        Time::default() + self.started.elapsed()
    }

    fn wake(&self) {
        self.driver.unpark();
    }
}

struct Cluster {
    clock: Arc<Clock>,
    replica: Replica,
    projections: Vec<Projection>,
    to_log: Vec<log::Input>,
    ticked: Time,
}

impl Cluster {
    fn new(body: &[u8], projections: u16) -> Self {
        let clock = Arc::new(Clock { started: Instant::now(), driver: thread::current() });
        let (cluster, disk) = (ClusterId([1; 16]), Arc::new(SimDisk::new(1)));
        let genesis = Genesis { cluster, replicas: 1, time: clock.both().wall, body };
        log::create(disk.clone(), genesis, Sizes::default()).expect("a log is created");
        let config = log::Config::new(cluster, LogId(0), 1, 1, 1);
        let replica = Replica::open(config, disk, Arc::new(SimDisk::new(2)), clock.both());
        let ids: Vec<_> = (0..projections).map(ProjectionId).collect();
        let projections = ids.iter().map(|&id| {
            let store = Store::open(Arc::new(SimDisk::new(3)), Options::default());
            let config = Config::new(id, 1, ids.clone(), (u64::from(id.0) + 1) << 40);
            Projection::new(config, store.expect("a store opens"), clock.clone())
        });
        let (projections, replica) = (projections.collect(), replica.expect("a log opens"));
        Self { clock, replica, projections, to_log: Vec::new(), ticked: Time::default() }
    }

    /// Does what is waiting, or sleeps until there is something.
    fn turn(&mut self) {
        let (now, mut busy) = (self.clock.both(), false);
        let tick = now.time.since(self.ticked) >= TICK;
        if tick {
            self.ticked = now.time;
        }
        for index in 0..self.projections.len() {
            self.drive(index, |projection, effects| {
                if tick {
                    projection.step(Input::Tick, effects);
                    projection.step_peers(PeerInput::Tick, effects);
                }
                projection.flush(effects);
            });
            let store = self.projections[index].store();
            for step in [store.flush_step(now.time), store.merge_step(now.time)] {
                busy |= step.expect("memory does not fail") == Progress::Worked;
            }
        }
        let mut effects = Vec::new();
        self.replica.step(now, self.to_log.drain(..), &mut effects).expect("the log steps");
        for effect in effects {
            match effect {
                log::Effect::Run(job) => {
                    self.to_log.push(log::Input::Done(job.run_and_rest(|| self.clock.both().wall)))
                }
                log::Effect::SendPeer { .. } => unreachable!("a lone replica has no peers"),
                log::Effect::SendClient { to, message } => {
                    let input = Input::FromLog(LogId(0), message);
                    self.drive(to.0 as usize, |projection, out| projection.step(input, out));
                }
            }
        }
        if !busy && self.to_log.is_empty() {
            thread::park_timeout(TICK);
        }
    }

    /// Runs one step of a projection, and delivers what follows from it.
    fn drive(&mut self, index: usize, step: impl FnOnce(&Projection, &mut Vec<Effect>)) {
        let mut effects = Vec::new();
        step(&self.projections[index], &mut effects);
        let mut queue: VecDeque<_> = effects.drain(..).map(|effect| (index, effect)).collect();
        while let Some((from, effect)) = queue.pop_front() {
            match effect {
                Effect::ToLog(_, message) => {
                    self.to_log.push(log::Input::Client { from: ClientId(from as u64), message });
                }
                Effect::ToPeer(to, message) => {
                    let input = PeerInput::FromPeer(ProjectionId(from as u16), message);
                    self.projections[to.index()].step_peers(input, &mut effects);
                    queue.extend(effects.drain(..).map(|effect| (to.index(), effect)));
                }
            }
        }
    }
}
