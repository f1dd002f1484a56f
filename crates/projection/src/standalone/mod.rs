//! A whole cluster on one background thread, in memory: one real log replica and some
//! projections. For the tests of the crates above, which need commits but no sockets.

mod lockstep;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::{LogId, Now, ProjectionId, Time, Timestamp};
use daybook_lock::Mutex;
use daybook_log::{Done, Job, Sizes};
use daybook_runtime::{Instant, block_at_most, block_for, block_on, since_1970, spawn_thread};
use daybook_store::{Options, Store};
use futures_channel::oneshot;
use tokio::sync::Notify;

use crate::{Config, Host, Projection, State, TICK};
pub use lockstep::{Lockstep, Route, Surroundings};

/// The cluster runs until this is dropped.
pub struct Standalone {
    projections: Vec<Projection>,
    stop: Arc<AtomicBool>,
    starved: Arc<Mutex<Option<ProjectionId>>>,
    are_deaf: Arc<Mutex<bool>>,
    clock_error: Arc<Mutex<Duration>>,
    thread: Option<daybook_runtime::Job<()>>,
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
        let starved = Arc::new(Mutex::new(None));
        let to_starve = starved.clone();
        let are_deaf = Arc::new(Mutex::new(false));
        let to_deafen = are_deaf.clone();
        let clock_error = Arc::new(Mutex::new(Duration::ZERO));
        let ahead = clock_error.clone();
        let (ready, serving) = oneshot::channel();
        let thread = spawn_thread("standalone", move || {
            let mut cluster = Cluster::new(&body, projections, ahead);
            while cluster.nodes.projections().any(|each| each.status().state != State::Serving) {
                cluster.turn();
            }
            _ = ready.send(cluster.nodes.projections().cloned().collect());
            while !stopped.load(Ordering::Relaxed) {
                cluster.nodes.starved = *to_starve.lock();
                cluster.nodes.are_deaf = *to_deafen.lock();
                cluster.turn();
                block_for(delay);
            }
        });
        Self {
            projections: block_on(serving).expect("the cluster starts"),
            stop,
            starved,
            are_deaf,
            clock_error,
            thread: Some(thread),
        }
    }

    /// Holds back this projection's feed, from before any later write commits, and no other's.
    pub fn starve(&self, projection: Option<ProjectionId>) {
        *self.starved.lock() = projection;
    }

    /// Holds back all that the log says, from before its verdict on any later write.
    pub fn deafen(&self, are_deaf: bool) {
        *self.are_deaf.lock() = are_deaf;
    }

    /// Puts the log's clock this far ahead of the true time.
    pub fn set_clock_ahead(&self, by: Duration) {
        *self.clock_error.lock() = by;
    }

    /// The projection with this number, counted from 0.
    pub fn projection(&self, index: usize) -> Projection {
        self.projections[index].clone()
    }
}

impl Drop for Standalone {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
        let ended = self.thread.take().map(block_on);
        assert!(std::thread::panicking() || matches!(ended, Some(Ok(()))), "the cluster panicked");
    }
}

struct Clock {
    started: Instant,
    has_work: Notify,
    ahead: Arc<Mutex<Duration>>,
}

impl Clock {
    fn both(&self) -> Now {
        let wall = since_1970() + *self.ahead.lock();
        Now { time: self.now(), wall: Timestamp(wall.as_micros() as i64) }
    }
}

impl Host for Clock {
    fn now(&self) -> Time {
        Time::default() + self.started.elapsed()
    }

    fn wake(&self) {
        self.has_work.notify_one();
    }
}

impl Surroundings for &Clock {
    fn run(&mut self, job: Job) -> Done {
        job.run_and_rest(|| self.both().wall, block_for)
    }
}

struct Cluster {
    clock: Arc<Clock>,
    nodes: Lockstep,
    ticked: Time,
}

impl Cluster {
    fn new(body: &[u8], projections: u16, ahead: Arc<Mutex<Duration>>) -> Self {
        let clock = Arc::new(Clock { started: Instant::now(), has_work: Notify::new(), ahead });
        let mut nodes = Lockstep::new(1, Sizes::default(), body);
        nodes.start_log(LogId(0), 1, clock.both());
        assert_eq!(nodes.replicas().count(), 1, "the log opens");
        let ids: Vec<_> = (0..projections).map(ProjectionId).collect();
        for &id in &ids {
            let store = Store::open(Arc::new(SimDisk::new(3)), Options::default());
            let config = Config::new(id, 1, ids.clone(), (u64::from(id.0) + 1) << 40);
            nodes.start_projection(Projection::new(
                config,
                store.expect("a store opens"),
                clock.clone(),
            ));
        }
        Self { clock, nodes, ticked: Time::default() }
    }

    /// Does what is waiting, or sleeps until there is something.
    fn turn(&mut self) {
        let now = self.clock.both();
        let is_tick = now.time.since(self.ticked) >= TICK;
        if is_tick {
            self.ticked = now.time;
        }
        if !self.nodes.round(now, is_tick, &mut &*self.clock) {
            block_at_most(TICK, self.clock.has_work.notified());
        }
    }
}
