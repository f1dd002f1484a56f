//! Three log replicas and two projections on one thread, with one kind of message mangled.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Waker};
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::{
    Body, Entry, KeyRange, Label, LogId, Now, Op, Position, ProjectionId, Time, Timestamp, Tip,
};
use daybook_fuzz::mangle_message;
use daybook_log::{LogError, Replica, Sizes};
use daybook_projection::standalone::{Lockstep, Route, Surroundings};
use daybook_projection::{Config, Finish, Host, Projection, TICK};
use daybook_store::{Options, Reader, Store};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

const LOGS: u8 = 3;
const PROJECTIONS: [ProjectionId; 2] = [ProjectionId(0), ProjectionId(1)];
const WRITERS: usize = 3;

#[derive(Default)]
struct Clock(AtomicU64);

impl Host for Clock {
    fn now(&self) -> Time {
        Time(self.0.load(Relaxed))
    }

    fn wake(&self) {}
}

type Writers = Vec<Pin<Box<dyn Future<Output = ()>>>>;

pub struct Mangler<'a> {
    pub route: Option<Route>,
    /// How many mangled messages decoded, and so were delivered.
    pub mangled: usize,
    random: &'a mut ChaCha8Rng,
    writers: [Writers; PROJECTIONS.len()],
}

impl Surroundings for Mangler<'_> {
    /// The message, and perhaps a mangled copy just before it.
    fn arrivals<T: Serialize + DeserializeOwned>(&mut self, route: Route, message: T) -> Vec<T> {
        let share = if route == Route::BetweenProjections { 1.0 } else { 0.2 };
        let is_hit = self.route == Some(route) && self.random.random_bool(share);
        let copy = is_hit.then(|| mangle_message(self.random, &message)).flatten();
        self.mangled += usize::from(copy.is_some());
        copy.into_iter().chain([message]).collect()
    }

    fn poll_clients(&mut self, id: ProjectionId) {
        for writer in &mut self.writers[id.index()] {
            assert!(writer.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        }
    }

    fn log_stopped(&mut self, error: LogError) {
        assert_eq!(self.route, Some(Route::BetweenLogs), "{error}");
    }
}

pub struct Cluster<'a> {
    pub mangler: Mangler<'a>,
    clock: Arc<Clock>,
    nodes: Lockstep,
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
        let mangler = Mangler { route: None, mangled: 0, random, writers: Default::default() };
        let nodes = Lockstep::new(LOGS.into(), Sizes::tiny(), Body::EMPTY);
        let mut cluster = Self { mangler, clock: Arc::default(), nodes };
        (0..LOGS).for_each(|id| cluster.restart_log(id));
        PROJECTIONS.into_iter().for_each(|id| cluster.empty_projection(id));
        cluster
    }

    fn now(&self) -> Now {
        let time = self.clock.now();
        Now { time, wall: Timestamp(time.0 as i64) }
    }

    fn restart_log(&mut self, id: u8) {
        self.nodes.start_log(LogId(id), self.mangler.random.random(), self.now());
    }

    fn empty_projection(&mut self, id: ProjectionId) {
        let store = Store::open(Arc::new(SimDisk::new(0)), Options::tiny()).unwrap();
        let config = Config::new(id, LOGS, PROJECTIONS.into(), self.mangler.random.random());
        let config = Config { rebuild_backlog: 5, ..config };
        let projection = Projection::new(config, store, self.clock.clone());
        self.mangler.writers[id.index()] =
            (0..WRITERS).map(|it| Box::pin(write(projection.clone(), it)) as _).collect();
        self.nodes.start_projection(projection);
    }

    /// Restarts a log replica and empties a projection, so that elections and rebuilds happen.
    pub fn shake(&mut self) {
        let id = self.mangler.random.random_range(0..LOGS);
        self.restart_log(id);
        self.empty_projection(PROJECTIONS[1]);
    }

    pub fn run(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.clock.0.fetch_add(TICK.as_micros() as u64, Relaxed);
            self.nodes.round(self.now(), true, &mut self.mangler);
        }
    }

    pub fn commit(&self) -> Position {
        self.furthest().commit().position
    }

    fn furthest(&self) -> &Replica {
        self.nodes.replicas().max_by_key(|replica| replica.commit().position).unwrap()
    }

    /// Each projection holds just what the committed log gives, up to its own position.
    pub fn check_rows(&self) {
        for view in self.nodes.projections().map(Projection::view) {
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
