//! Projections that are short of a cut, while messages are lost and the archives come and go.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::protocol::cut::{BaseIndex, Cut, Leaves, LoggedCut};
use daybook_format::protocol::{Answer, Stretch};
use daybook_format::{
    Batch, BatchBuilder, Body, Hash, Header, Kind, Label, LogId, Now, Op, Position, ProjectionId,
    Term, Time, Timestamp, Tip, Write, key,
};
use daybook_log::{ArchivedLog, Genesis, LogBuilder, Sizes};
use daybook_projection::standalone::{Lockstep, Route, Surroundings};
use daybook_projection::{Config, Failure, Host, Projection, State, TICK};
use daybook_store::{BaseSizes, BaseWriter, Options, Store, View};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

const LOGS: u8 = 3;
const PROJECTIONS: [ProjectionId; 2] = [ProjectionId(0), ProjectionId(1)];
const CUT: usize = 300;
const LENGTH: usize = 400;

/// Entries that write random rows. The last moves the horizon to the cut.
#[derive(Debug)]
struct History {
    entries: Vec<Vec<u8>>,
    tips: Vec<Tip>,
}

fn header(position: usize) -> Header {
    let (position, time) = (Position::new(position as u64), Timestamp(position as i64));
    Header { position, term: Term(1), time, kind: Kind::Mark }
}

impl History {
    fn new(seed: u64) -> Self {
        let (mut random, mut tips) = (ChaCha8Rng::seed_from_u64(seed), vec![Tip::ORIGIN]);
        let entry = |position| {
            let (row, value): (u8, [u8; 8]) = (random.random_range(0..90), random.random());
            let op = if random.random_bool(0.3) { Op::Delete } else { Op::Update };
            let horizon = &key::horizon_value(Position::new(CUT as u64));
            let write = match position {
                LENGTH => Write { op: Op::Insert, key: key::HORIZON, value: horizon },
                _ => Write { op, key: &[0, 0, 0, 9, row], value: &value },
            };
            let mut bytes = Vec::new();
            header(position).encode(&mut bytes);
            Body::encode(Label { actor: "nurse", ..Label::default() }, [write], &mut bytes);
            tips.push(tips[position - 1].extend(&bytes));
            bytes
        };
        Self { entries: (1..=LENGTH).map(entry).collect(), tips }
    }

    fn batch(&self, after: usize, last: usize) -> Batch {
        let mut batch = BatchBuilder::default();
        self.entries[after..last].iter().for_each(|entry| batch.push(entry));
        batch.finish()
    }

    /// The disk of a store that has applied every entry up to `last`.
    fn store(&self, last: usize) -> SimDisk {
        let disk = SimDisk::new(0);
        let store = open(&disk);
        store.apply(&self.batch(0, last), self.tips[last]).unwrap();
        store.flush().unwrap();
        disk
    }
}

fn open(disk: &SimDisk) -> Store {
    Store::open(Arc::new(disk.clone()), Options::tiny()).unwrap()
}

#[derive(Debug)]
struct Archives {
    history: History,
    index: BaseIndex,
    pieces: Vec<Vec<u8>>,
    gives_base: AtomicBool,
    pieces_asked: AtomicU64,
}

impl ArchivedLog for Archives {
    fn read(&self, _: Tip, after: Position, last: Position) -> Result<Answer, String> {
        let [start, end] = [after, last].map(|it| it.get() as usize);
        let end = if start == 0 { end.min(1) } else { end };
        let (before, after) = (self.history.tips[start], self.history.tips[end]);
        let entries = self.history.batch(start, end);
        if start == 0 || start == end {
            return Ok(Answer::Entries(Stretch { before, entries, after }));
        }
        let hashes = entries.entries().flatten().map(Hash::leaf).collect();
        Ok(Answer::Leaves(Leaves { before, hashes, after }))
    }

    fn cut(&self) -> Option<LoggedCut> {
        let entry = Position::new(LENGTH as u64 + 1);
        Some(LoggedCut { cluster: Lockstep::CLUSTER, cut: self.index.cut(), entry })
    }

    /// It fails now and then, or gives another piece.
    fn base_piece(&self, _: &Cut, number: u64) -> Result<Vec<u8>, String> {
        match (self.pieces_asked.fetch_add(1, Relaxed) % 7, number) {
            _ if !self.gives_base.load(Relaxed) => Err("they are away".into()),
            (2, _) => Err("no reply".into()),
            (0, _) => Ok(self.pieces[number as usize % self.pieces.len()].clone()),
            (_, BaseIndex::NUMBER) => Ok(self.index.encode()),
            _ => Ok(self.pieces[number as usize - 1].clone()),
        }
    }
}

#[derive(Default)]
struct Clock(AtomicU64);

impl Host for Clock {
    fn now(&self) -> Time {
        Time(self.0.load(Relaxed))
    }

    fn wake(&self) {}
}

struct Lossy(ChaCha8Rng);

impl Surroundings for Lossy {
    fn arrivals<T: Serialize + DeserializeOwned>(&mut self, route: Route, message: T) -> Vec<T> {
        let is_lost = matches!(route, Route::ToLog | Route::FromLog) && self.0.random_bool(0.05);
        if is_lost { Vec::new() } else { vec![message] }
    }
}

struct Cluster {
    clock: Arc<Clock>,
    nodes: Lockstep,
    archives: Arc<Archives>,
    network: Lossy,
}

impl Cluster {
    /// Its log starts at the cut. Neither projection runs.
    fn new(seed: u64) -> Self {
        let (history, sizes) =
            (History::new(seed), BaseSizes { piece_bytes: 100, ..Default::default() });
        let mut writer = BaseWriter::new(open(&history.store(CUT)).view(), sizes).unwrap();
        let pieces = std::iter::from_fn(|| writer.next_piece().unwrap()).collect();
        let disks = (0..LOGS).map(|_| {
            let (disk, cluster) = (SimDisk::new(0), Lockstep::CLUSTER);
            let mut log = LogBuilder::new(Arc::new(disk.clone()), Sizes::tiny()).unwrap();
            log.start_at(cluster, (history.tips[CUT], &header(CUT)), Default::default()).unwrap();
            log.append(&history.batch(CUT, LENGTH)).unwrap();
            log.finish(Genesis { cluster, replicas: LOGS.into(), body: Body::EMPTY }).unwrap();
            disk
        });
        let mut nodes = Lockstep::on_disks(disks, Sizes::tiny());
        let (index, gives_base, pieces_asked) = (writer.finish().unwrap(), true.into(), 0.into());
        let archives = Arc::new(Archives { history, index, pieces, gives_base, pieces_asked });
        nodes.archives = Some(archives.clone());
        let start = Now { time: Time(0), wall: Timestamp(0) };
        (0..LOGS).for_each(|id| nodes.start_log(LogId(id), seed + u64::from(id), start));
        let network = Lossy(ChaCha8Rng::seed_from_u64(seed));
        let mut cluster = Self { clock: Arc::default(), nodes, archives, network };
        (0..2).for_each(|id| cluster.stop(id));
        cluster
    }

    fn start(&mut self, id: usize, disk: &SimDisk) -> Projection {
        let process = (self.clock.0.fetch_add(1, Relaxed) + 1) << 20;
        let config = Config::new(PROJECTIONS[id], LOGS, PROJECTIONS.into(), process);
        let config = Config { rebuild_backlog: 5, ..config };
        let projection = Projection::new(config, open(disk), self.clock.clone());
        self.nodes.start_projection(projection.clone());
        projection
    }

    fn stop(&mut self, id: usize) {
        self.start(id, &SimDisk::new(0)).fail(Failure::Store("it is stopped".into()));
    }

    fn round(&mut self) {
        self.clock.0.fetch_add(TICK.as_micros() as u64, Relaxed);
        let time = self.clock.now();
        self.nodes.round(Now { time, wall: Timestamp(time.0 as i64) }, true, &mut self.network);
    }

    fn run(&mut self, time: Duration) {
        (0..time.as_micros() / TICK.as_micros()).for_each(|_| self.round());
    }

    /// Waits until it serves, checks its rows, and returns the cut that its store was made from.
    fn await_serving(&mut self, projection: &Projection) -> u64 {
        let end = self.clock.now() + Duration::from_secs(60);
        while projection.status().state != State::Serving {
            assert!(self.clock.now() < end, "it does not serve: {:?}", projection.status());
            self.round();
        }
        let (ours, whole) = (projection.view(), open(&self.archives.history.store(LENGTH)).view());
        let digest = |view: &View, other: &View| {
            let view = view.comparable_with(other.cut()).unwrap();
            let mut digest = view.digest(whole.tip().position, whole.horizon()).unwrap();
            std::iter::repeat_with(|| digest.step().unwrap()).flatten().next()
        };
        assert_eq!(digest(&ours, &whole), digest(&whole, &ours));
        ours.cut().get()
    }
}

#[test]
fn a_store_that_is_empty_or_short_of_the_cut_loads_the_base_however_often_it_crashes() {
    for seed in 0..30 {
        let mut cluster = Cluster::new(seed);
        let disk = cluster.archives.history.store([0, 1, 150, CUT - 1][seed as usize % 4]);
        for _ in 0..seed % 5 {
            let projection = cluster.start(0, &disk);
            for _ in 0..cluster.network.0.random_range(0..150) {
                cluster.round();
                let status = projection.status();
                assert!(
                    status.applied.is_none_or(|it| it.position.get() > LENGTH as u64),
                    "{status:?}"
                );
            }
            cluster.stop(0);
            disk.lose_power();
        }
        let projection = cluster.start(0, &disk);
        assert_eq!(cluster.await_serving(&projection), CUT as u64, "seed {seed}");
    }
}

#[test]
fn a_store_that_has_reached_the_cut_needs_no_base() {
    let mut cluster = Cluster::new(1);
    let projection = cluster.start(0, &cluster.archives.history.store(CUT));
    assert_eq!(cluster.await_serving(&projection), 0);
    assert_eq!(cluster.archives.pieces_asked.load(Relaxed), 0);
}

#[test]
fn a_store_of_another_history_is_kept() {
    let (mut cluster, disk) = (Cluster::new(1), History::new(2).store(150));
    let projection = cluster.start(0, &disk);
    cluster.run(Duration::from_secs(20));
    assert!(matches!(projection.status().state, State::Failed(Failure::Diverged { .. })));
    assert_eq!(open(&disk).durable(), History::new(2).tips[150]);
}

#[test]
fn a_peer_of_the_same_base_is_copied_with_no_archive() {
    let mut cluster = Cluster::new(1);
    let first = cluster.start(0, &SimDisk::new(0));
    cluster.await_serving(&first);
    cluster.archives.gives_base.store(false, Relaxed);
    let second = cluster.start(1, &SimDisk::new(0));
    assert_eq!(cluster.await_serving(&second), CUT as u64);
}

#[test]
fn a_peer_that_still_has_what_was_destroyed_is_copied_only_if_the_base_cannot_be_had() {
    for (seconds_away, cut) in [(3, CUT as u64), (40, 0)] {
        let mut cluster = Cluster::new(1);
        let old = cluster.start(0, &cluster.archives.history.store(LENGTH));
        cluster.await_serving(&old);
        cluster.archives.gives_base.store(false, Relaxed);
        let new = cluster.start(1, &SimDisk::new(0));
        cluster.run(Duration::from_secs(seconds_away));
        cluster.archives.gives_base.store(true, Relaxed);
        assert_eq!(cluster.await_serving(&new), cut);
    }
}

#[test]
fn a_stale_store_makes_room_for_the_base() {
    let mut cluster = Cluster::new(1);
    let disk = cluster.archives.history.store(CUT - 1);
    disk.set_capacity(Some(disk.used_bytes() + 1000));
    let projection = cluster.start(0, &disk);
    assert_eq!(cluster.await_serving(&projection), CUT as u64);
}
