//! Uploaders and upkeepers on one thread, from one seed, and what must hold after each of their steps.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::Duration;

use daybook_archive::{
    Archive, ArchiveError, Damage, Join, Joined, Keyring, Log, Objects, Upkeep, Uploader, Writer,
    blocking, claim,
};
use daybook_format::{Position, Tip};
use daybook_proof::Walk;
use futures_util::future::join;
use rand::Rng;

use crate::bucket::{Bucket, give_way};
use crate::log::{CLUSTER, LENGTH, MadeLog};

/// About eight entries.
const PART_BYTES: usize = 130;

pub type Process<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

pub fn poll(process: &mut Process<'_>) {
    assert!(process.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
}

/// Runs an uploader's joins beside its steps.
#[derive(Default)]
pub struct Joins {
    due: Cell<Option<Join>>,
    done: Cell<Option<Joined>>,
}

impl Joins {
    pub fn exchange(&self, uploader: &mut Uploader) {
        uploader.take_join().into_iter().for_each(|it| self.due.set(Some(it)));
        self.done.take().into_iter().for_each(|it| uploader.note_joined(it));
    }

    pub async fn run(&self, writer: &Writer<'_, impl Objects, impl Log>) {
        loop {
            give_way().await;
            if let Some(join) = self.due.take() {
                self.done.set(Some(join.run(writer).await));
            }
        }
    }
}

pub struct World {
    pub bucket: Bucket,
    pub log: MadeLog,
    pub keys: Keyring,
    pub now: Cell<Duration>,
    /// The furthest that any uploader has reported.
    pub promised: Cell<u64>,
    pub mended: RefCell<Vec<(String, Damage)>>,
    pub errors: RefCell<Vec<ArchiveError>>,
    checked: Cell<(u64, u64)>,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let bucket = Bucket::new(seed);
        blocking(claim(&bucket, CLUSTER)).unwrap();
        Self {
            bucket,
            log: MadeLog::new("a"),
            keys: Keyring::of_backups([3; 32]),
            now: Cell::new(Duration::from_secs(20_000 * 86_400)),
            promised: Cell::new(0),
            mended: RefCell::default(),
            errors: RefCell::default(),
            checked: Cell::default(),
        }
    }

    pub fn chance(&self, share: f64) -> bool {
        self.bucket.contents.lock().random.random_bool(share)
    }

    pub fn below(&self, limit: usize) -> usize {
        self.bucket.contents.lock().random.random_range(0..limit)
    }

    pub fn pass(&self, millis: u64) {
        self.now.set(self.now.get() + Duration::from_millis(millis));
    }

    pub fn commit(&self, entries: u64) {
        self.log.commit.set(LENGTH.min(self.log.commit.get() + entries));
    }

    pub fn writer<'a, L>(&'a self, objects: &'a Bucket, log: &'a L) -> Writer<'a, Bucket, L> {
        Writer { objects, log, keys: &self.keys, part_bytes: PART_BYTES }
    }

    pub fn uploader(&self, rank: u32) -> Process<'_> {
        Box::pin(async move {
            let (link, mut uploader) = (self.bucket.link(true, true), Uploader::default());
            let (writer, joins) = (self.writer(&link, &self.log), Joins::default());
            let steps = async {
                loop {
                    let commit = Position::new(self.log.commit.get());
                    give_way().await;
                    joins.exchange(&mut uploader);
                    if uploader.is_due(self.now.get(), commit) {
                        let outcome = uploader.step(&writer, self.now.get(), (commit, rank)).await;
                        let reached = uploader.reached().unwrap_or_default().get();
                        self.promised.set(self.promised.get().max(reached));
                        self.mended.borrow_mut().append(&mut uploader.mended);
                        self.errors.borrow_mut().extend(outcome.err());
                    }
                }
            };
            join(steps, joins.run(&writer)).await;
        })
    }

    pub fn upkeeper<'a>(&'a self, log: &'a impl Log) -> Process<'a> {
        Box::pin(async move {
            let (link, mut upkeep) = (self.bucket.link(true, true), Upkeep::default());
            loop {
                give_way().await;
                if upkeep.is_due(self.now.get()) {
                    let outcome = upkeep.step(&self.writer(&link, log), self.now.get()).await;
                    self.mended.borrow_mut().append(&mut upkeep.checked.mended);
                    self.errors.borrow_mut().extend(outcome.err());
                }
            }
        })
    }

    /// Ranks 0 to 2 upload, and the others keep up.
    pub fn process(&self, number: usize) -> Process<'_> {
        if number < 3 { self.uploader(number as u32) } else { self.upkeeper(&self.log) }
    }

    /// Where a restore would end, having checked every entry. The origin if it is empty.
    pub fn read(&self, is_faulty: bool) -> Result<Tip, ArchiveError> {
        let archive = Archive::open(self.bucket.link(false, is_faulty), self.keys.clone())?;
        if let Some(damage) = archive.lost_head() {
            return Err(damage.of("head"));
        }
        let last = match archive.last() {
            Err(ArchiveError::Empty(_)) => return Ok(Tip::ORIGIN),
            last => last?.after,
        };
        let mut walk = Walk::new(&archive, Tip::ORIGIN);
        while walk.next(last.position)?.is_some() {}
        assert_eq!((walk.tip(), last), (last, self.log.tip(last.position.get())));
        assert!(last.position.get() <= self.log.commit.get());
        Ok(last)
    }

    /// The archive is a gapless stretch of the committed log, and has all that was reported.
    pub fn check(&self) {
        let state = (self.bucket.contents.lock().version, self.promised.get());
        if self.checked.replace(state) != state {
            assert!(self.read(false).unwrap().position.get() >= self.promised.get());
        }
    }

    pub fn check_names(&self) {
        for (name, all) in &self.bucket.contents.lock().written {
            let is_replaced = ["head", "sampled"].contains(&&**name);
            assert!(is_replaced || all.iter().all(|it| *it == all[0]), "{name} got other bytes");
        }
    }

    pub fn names(&self, prefix: &str) -> Vec<String> {
        let contents = self.bucket.contents.lock();
        contents.files.keys().filter(|name| name.starts_with(prefix)).cloned().collect()
    }

    /// Runs them in turn with no faults, for this long.
    pub fn run(&self, processes: &mut [Process<'_>], seconds: u64, mut after_each: impl FnMut()) {
        self.bucket.contents.lock().faults = 0.0;
        for _ in 0..seconds {
            self.pass(1000);
            self.bucket.contents.lock().deliver_one_late();
            for _ in 0..40 {
                processes.iter_mut().for_each(|process| {
                    poll(process);
                    after_each();
                });
            }
        }
    }

    /// With the faults over, everything is archived and joined, and the small parts are gone.
    pub fn settle(&self, processes: &mut [Process<'_>], after_each: impl FnMut() + Copy) {
        self.commit(LENGTH);
        self.run(processes, 30, after_each);
        assert_eq!(self.promised.get(), LENGTH, "{:?}", self.errors.borrow().last());
        for _ in 0..3 {
            self.pass(600_000);
            self.run(processes, 30, after_each);
        }
        assert_eq!(self.read(false).unwrap().position.get(), LENGTH);
        assert!(self.bucket.contents.lock().is_locked || self.names("recent/").is_empty());
    }
}
