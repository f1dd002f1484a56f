//! A projection's copies and repairs, on disks that are small, damaged or slow.

use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use daybook_disk::{Disk, File, SimDisk};
use daybook_format::key::{HORIZON, horizon_value};
use daybook_format::{Body, Label, LogId, Now, Position, ProjectionId, Time, Timestamp};
use daybook_log::Sizes;
use daybook_projection::standalone::{Lockstep, Surroundings};
use daybook_projection::{Config, Failure, Finish, Host, Input, Projection, State, TICK};
use daybook_store::{Options, Store};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const PROJECTIONS: [ProjectionId; 2] = [ProjectionId(0), ProjectionId(1)];

#[derive(Default)]
struct Clock(AtomicU64);

impl Host for Clock {
    fn now(&self) -> Time {
        Time(self.0.load(Relaxed))
    }

    fn wake(&self) {}
}

struct Calm;

impl Surroundings for Calm {}

/// A disk that calls a test at each sync of its folder.
struct Watched(SimDisk, Box<dyn Fn() + Send + Sync>);

impl std::fmt::Debug for Watched {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(out)
    }
}

impl Disk for Watched {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn sync(&self) -> io::Result<()> {
        self.1();
        self.0.sync()
    }
}

struct Cluster {
    clock: Arc<Clock>,
    nodes: Lockstep,
    /// The first projection, which takes the writes.
    first: Projection,
    disk: SimDisk,
}

fn start(nodes: &mut Lockstep, clock: &Arc<Clock>, id: usize, disk: Arc<dyn Disk>) -> Projection {
    let store = Store::open(disk, Options::tiny()).unwrap();
    let process = (clock.now().0 + id as u64 + 1) << 20;
    let config = Config::new(PROJECTIONS[id], 1, PROJECTIONS.into(), process);
    let projection = Projection::new(Config { rebuild_backlog: 5, ..config }, store, clock.clone());
    nodes.start_projection(projection.clone());
    projection
}

fn runs(disk: &SimDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(".run")).collect()
}

impl Cluster {
    /// With this many rows written and flushed.
    fn with_rows(rows: u16) -> Self {
        let (clock, disk) = (Arc::default(), SimDisk::new(0));
        let mut nodes = Lockstep::new(1, Sizes::tiny(), Body::EMPTY);
        nodes.start_log(LogId(0), 1, Now { time: Time(0), wall: Timestamp(0) });
        let first = start(&mut nodes, &clock, 0, Arc::new(disk.clone()));
        start(&mut nodes, &clock, 1, Arc::new(SimDisk::new(0)));
        let mut cluster = Self { clock, nodes, first, disk };
        cluster.until("it serves", |it| it.first.status().state == State::Serving);
        (0..rows).for_each(|row| cluster.insert(row));
        (0..1000).for_each(|_| cluster.round());
        cluster
    }

    fn start_second(&mut self, disk: impl Disk + 'static) -> Projection {
        start(&mut self.nodes, &self.clock, 1, Arc::new(disk))
    }

    fn round(&mut self) {
        self.clock.0.fetch_add(TICK.as_micros() as u64, Relaxed);
        let time = self.clock.now();
        self.nodes.round(Now { time, wall: Timestamp(time.0 as i64) }, true, &mut Calm);
    }

    fn until(&mut self, what: &str, test: impl Fn(&Self) -> bool) {
        let end = self.clock.now() + Duration::from_secs(20);
        while !test(self) {
            assert!(self.clock.now() < end, "waited too long until {what}");
            self.round();
        }
    }

    fn insert(&mut self, row: u16) {
        self.write_row(row, row.into());
    }

    fn write_row(&mut self, row: u16, seed: u64) {
        let value: [u8; 32] = ChaCha8Rng::seed_from_u64(seed).random();
        self.put(&[&[0, 0, 0, 9][..], &row.to_be_bytes()].concat(), &value);
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let first = self.first.clone();
        let mut write = pin!(async {
            let mut attempts = first.attempts(Duration::from_secs(10));
            let mut run = attempts.begin(Position::ORIGIN).await.unwrap();
            run.put(key.to_vec(), value.to_vec()).unwrap();
            let finish = attempts.finish(&run, Label::default()).await.unwrap();
            assert!(!matches!(finish, Finish::RunAgain));
        });
        while write.as_mut().poll(&mut Context::from_waker(Waker::noop())) == Poll::Pending {
            self.round();
        }
    }
}

#[test]
fn the_files_of_a_copy_go_when_the_disk_is_full() {
    let mut cluster = Cluster::with_rows(400);
    // A copy was cut short by a restart, and has filled the disk.
    let (disk, export) = (SimDisk::new(0), cluster.first.store().export());
    let store = Store::open(Arc::new(disk.clone()), Options::tiny()).unwrap();
    let importer = store.import(&export.manifest()).unwrap();
    for chunk in importer.missing(usize::MAX) {
        importer.accept(chunk, &export.read(chunk).unwrap()).unwrap();
    }
    while !importer.is_complete() {
        importer.step().unwrap();
    }
    drop((importer, store));
    let theirs = runs(&disk);
    disk.set_capacity(Some(disk.used_bytes()));
    cluster.first.fail(Failure::Store("so that there is no donor".into()));
    let second = cluster.start_second(disk.clone());
    cluster.until("the copy's files go", |_| runs(&disk).iter().all(|it| !theirs.contains(it)));
    cluster.until("it flushes", |_| second.store().durable().position > Position::new(100));
}

#[test]
fn an_empty_store_keeps_its_copy_while_the_disk_is_full_if_history_has_expired() {
    let mut cluster = Cluster::with_rows(100);
    (0..3000).for_each(|n| cluster.write_row(n % 100, 100 + u64::from(n)));
    let horizon = cluster.first.view().tip().position;
    cluster.put(HORIZON, &horizon_value(horizon));
    cluster.until("cleanup ends", |it| it.first.store().stats().cleaned == horizon);
    let (disk, size) = (SimDisk::new(0), cluster.first.store().export().total_bytes());
    disk.set_capacity(Some(size / 2));
    let second = cluster.start_second(disk.clone());
    let freed = cluster.clock.now() + Duration::from_secs(3);
    cluster.until("space is freed", |it| it.clock.now() >= freed);
    assert_eq!(second.status().state, State::Recovering);
    // Room for a copy, but not for the history.
    disk.set_capacity(Some(size * 5));
    cluster.until("it serves", |_| second.status().state == State::Serving);
    assert_eq!(second.view().tip(), cluster.first.view().tip());
}

/// A cluster with much expired history, and a second projection's disk that has replayed some of it.
fn with_partial_replay() -> (Cluster, SimDisk) {
    let mut cluster = Cluster::with_rows(100);
    let disk = SimDisk::new(0);
    let second = cluster.start_second(disk.clone());
    (0..2000).for_each(|n| cluster.write_row(n % 100, 100 + u64::from(n)));
    cluster.until("it flushes", |it| second.store().durable() == it.first.view().tip());
    let disk = disk.copy(0);
    second.fail(Failure::Store("so that it stays behind".into()));
    (2000..3000).for_each(|n| cluster.write_row(n % 100, 100 + u64::from(n)));
    let horizon = cluster.first.view().tip().position;
    cluster.put(HORIZON, &horizon_value(horizon));
    cluster.until("cleanup ends", |it| it.first.store().stats().cleaned == horizon);
    (cluster, disk)
}

#[test]
fn a_replay_that_has_filled_the_disk_gives_way_to_a_copy() {
    for free in [0, 300, 3000] {
        let (mut cluster, disk) = with_partial_replay();
        disk.set_capacity(Some(disk.used_bytes() + free));
        let second = cluster.start_second(disk.clone());
        cluster.until("it serves", |_| second.status().state == State::Serving);
        assert_eq!(second.view().tip(), cluster.first.view().tip());
        assert!(!second.store().is_under_repair());
    }
}

/// The write that finds the disk full leaves its unfinished file there for a moment.
#[test]
fn unfinished_files_count_as_room_for_a_copy() {
    let mut cluster = Cluster::with_rows(100);
    let disk = cluster.disk.copy(0);
    (100..1000).for_each(|row| cluster.insert(row));
    let size = 2 * cluster.disk.used_bytes();
    disk.set_capacity(Some(disk.used_bytes()));
    let second = cluster.start_second(disk.clone());
    disk.set_capacity(Some(disk.used_bytes() + size));
    disk.create("999999.part").unwrap().resize(size).unwrap();
    let kept = second.store().durable();
    cluster.until("it makes way", |_| second.store().durable().position < kept.position);
    disk.remove("999999.part").unwrap();
    cluster.until("it serves", |_| second.status().state == State::Serving);
}

#[test]
fn a_store_on_a_full_disk_is_kept_unless_a_copy_would_fit_in_its_place() {
    let mut cluster = Cluster::with_rows(100);
    let disk = cluster.disk.copy(0);
    (100..1000).for_each(|row| cluster.insert(row));
    disk.set_capacity(Some(disk.used_bytes()));
    let second = cluster.start_second(disk.clone());
    let (kept, freed) = (second.store().durable(), cluster.clock.now() + Duration::from_secs(8));
    cluster.until("space is freed", |it| it.clock.now() >= freed);
    disk.set_capacity(Some(1 << 30));
    cluster.until("it serves", |_| {
        assert!(second.store().durable().position >= kept.position);
        second.status().state == State::Serving
    });
}

#[test]
fn a_copy_needs_room_for_what_is_missing_and_some_to_spare() {
    let cluster = Cluster::with_rows(400);
    let (disk, export) = (SimDisk::new(0), cluster.first.store().export());
    let store = Store::open(Arc::new(disk.clone()), Options::tiny()).unwrap();
    let importer = store.import(&export.manifest()).unwrap();
    for (room, fits) in [(export.total_bytes(), false), (export.total_bytes() * 5 / 4, true)] {
        disk.set_capacity(Some(disk.used_bytes() + room));
        assert_eq!(importer.check_room().is_ok(), fits);
    }
}

#[test]
fn a_damaged_store_that_is_ahead_of_the_log_is_kept() {
    let disk = Cluster::with_rows(400).disk.copy(0);
    disk.remove(&runs(&disk)[0]).unwrap();
    let (mut cluster, kept) = (Cluster::with_rows(5), runs(&disk));
    let second = cluster.start_second(disk.clone());
    let listed = second.store().durable();
    cluster.until("it fails", |_| {
        matches!(second.status().state, State::Failed(Failure::LogRolledBack { .. }))
    });
    assert_eq!((second.store().durable(), runs(&disk)), (listed, kept));
}

#[test]
fn ticks_go_on_while_a_repair_waits_for_the_disk() {
    let mut cluster = Cluster::with_rows(400);
    let disk = cluster.disk.copy(0);
    runs(&disk).iter().for_each(|name| disk.remove(name).unwrap());
    let (slot, ticks) = (Arc::new(Mutex::new(None::<Projection>)), Arc::new(AtomicU64::new(0)));
    let (projection, count, folder) = (slot.clone(), ticks.clone(), disk.clone());
    let tick = move || {
        let is_repairing = folder.list().unwrap().iter().any(|name| name == "repair");
        let Some(projection) = projection.lock().clone().filter(|_| is_repairing) else { return };
        let (done, wait) = mpsc::channel();
        std::thread::spawn(move || {
            projection.handle(Input::Tick, &mut Vec::new());
            done.send(())
        });
        wait.recv_timeout(Duration::from_secs(60)).expect("the tick waits for the disk");
        count.fetch_add(1, Relaxed);
    };
    let second = cluster.start_second(Watched(disk, Box::new(tick)));
    *slot.lock() = Some(second.clone());
    cluster.until("it serves", |_| second.status().state == State::Serving);
    assert!(ticks.load(Relaxed) >= 3 && second.store().damage().is_none());
    assert_eq!(second.view().tip(), cluster.first.view().tip());
}

/// A second projection whose disk is a copy of the first's, less one table.
fn with_missing_table(cluster: &mut Cluster) -> (Projection, SimDisk) {
    let disk = cluster.disk.copy(0);
    let is_table = |name: &String| disk.read(name).unwrap().unwrap().starts_with(b"daytabl");
    disk.remove(&runs(&disk).into_iter().find(is_table).unwrap()).unwrap();
    (cluster.start_second(disk.clone()), disk)
}

fn digest(projection: &Projection, position: Position) -> daybook_format::Hash {
    let mut digest = projection.view().digest(position, Position::ORIGIN).unwrap();
    std::iter::repeat_with(|| digest.step().unwrap()).flatten().next().unwrap()
}

#[test]
fn one_missing_file_is_repaired_alone() {
    let mut cluster = Cluster::with_rows(400);
    let (second, disk) = with_missing_table(&mut cluster);
    let kept = second.store().durable().position;
    cluster.until("it is repaired", |_| {
        assert!(second.store().durable().position >= kept, "it was emptied");
        second.repairs().repaired_files == 1
    });
    assert!(second.store().damage().is_none() && second.status().state == State::Serving);
    assert!(second.repairs().fetched_bytes < disk.used_bytes() / 10);
    assert_eq!(digest(&second, kept), digest(&cluster.first, kept));
}

#[test]
fn a_file_that_no_peer_can_repair_leads_to_a_rebuild() {
    let mut cluster = Cluster::with_rows(400);
    let kept = cluster.first.store().durable().position;
    let expected = digest(&cluster.first, kept);
    cluster.first.fail(Failure::Store("so that there is no donor".into()));
    let (second, _) = with_missing_table(&mut cluster);
    cluster.until("it is emptied", |_| second.store().is_under_repair());
    cluster.until("it serves", |_| second.status().state == State::Serving);
    assert!(second.store().damage().is_none() && second.repairs().repaired_files == 0);
    assert_eq!(digest(&second, kept), expected);
}
