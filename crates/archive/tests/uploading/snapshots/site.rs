//! Three projections that take snapshots beside an uploader, and what must hold after each step.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use daybook_archive::snapshot::{Lease, Manifest, Named, Seat, Snapshotter, hold};
use daybook_archive::{Archive, ArchiveError, blocking, reached};
use daybook_format::{Position, ProjectionId};

use super::registry::InLog;
use super::rows::{OwnRows, Store, read_all, truth};
use crate::bucket::give_way;
use crate::log::MadeLog;
use crate::world::{Process, World, poll};

const PIECE_BYTES: u32 = 16;
/// What the manual promises a reader, after its last renewal or after it chose a kept snapshot.
const GRACE: Duration = Duration::from_secs(30);
pub const PROJECTIONS: usize = 3;

pub struct Site<'a> {
    pub world: &'a World,
    pub registry: InLog<'a>,
    pub stores: [Store; PROJECTIONS],
    /// Every snapshot that has been confirmed, by its generation, with its files' names.
    pub confirmed: RefCell<BTreeMap<u64, BTreeSet<String>>>,
    /// The files that the test itself has destroyed, each with the last generation of that time.
    pub destroyed: RefCell<BTreeMap<String, u64>>,
    /// The generation that the reader has a lease on, and when it last renewed that.
    leased: Cell<Option<(u64, Duration)>>,
    /// The snapshots that a restore may have chosen, each with when it stopped being kept.
    promised: RefCell<BTreeMap<u64, Option<Duration>>>,
    /// The leased reads that went on after their snapshot was retired, and finished.
    pub late_reads: Cell<usize>,
    pub is_reader_a_cache: bool,
    checked: Cell<(u64, usize)>,
}

impl<'a> Site<'a> {
    pub fn new(world: &'a World, log: &'a MadeLog) -> Self {
        Self {
            world,
            registry: InLog::new(world, log),
            stores: [0, 1, 2].map(Store::new),
            confirmed: RefCell::default(),
            destroyed: RefCell::default(),
            leased: Cell::default(),
            promised: RefCell::default(),
            late_reads: Cell::default(),
            is_reader_a_cache: false,
            checked: Cell::default(),
        }
    }

    fn projection(&self, number: usize) -> Process<'_> {
        Box::pin(async move {
            let (world, log, link) =
                (self.world, self.registry.log, &self.world.bucket.link(true, true));
            let rows = OwnRows { world, log, store: &self.stores[number], link };
            let mut snapshotter = Snapshotter::new(rows, PIECE_BYTES);
            let seat = Seat { me: ProjectionId(number as u16), rank: number as u32, others: 2 };
            loop {
                give_way().await;
                if snapshotter.is_due(world.now.get()) {
                    let writer = world.writer(link, log);
                    let outcome = snapshotter.step(&writer, &self.registry, seat).await;
                    world.errors.borrow_mut().extend(outcome.err());
                }
            }
        })
    }

    /// Leases the newest snapshot, and takes minutes to read it.
    fn reader(&self) -> Process<'_> {
        let read = async move || {
            let Some(mut lease) = Lease::take(&self.registry, ProjectionId(9)).await? else {
                return Ok(());
            };
            let until = self.world.now.get() + Duration::from_secs(self.world.below(900) as u64);
            while self.world.now.get() < until {
                self.leased.set(Some((lease.named.generation, lease.renewed_at)));
                give_way().await;
                if !lease.keep(&self.registry).await.unwrap_or(true) {
                    return Ok(());
                }
            }
            let is_kept = self.registry.latest().register.kept().any(|it| it == lease.named);
            self.late_reads.set(self.late_reads.get() + usize::from(!is_kept));
            self.leased.set(None);
            lease.release(&self.registry).await
        };
        Box::pin(async move {
            loop {
                _ = read().await;
                give_way().await;
            }
        })
    }

    /// Rests on the newest snapshot for minutes. It is owed that for as long as it stays in touch.
    fn cache(&self) -> Process<'_> {
        /// A lease is renewed once it is a third spent. With two of these, that makes a whole term.
        const IN_TOUCH: Duration = Duration::from_secs(10);
        let (now, kept) =
            (|| self.world.now.get(), || Vec::from_iter(self.registry.latest().register.kept()));
        Box::pin(async move {
            loop {
                give_way().await;
                let Some(named) = kept().pop() else { continue };
                let (until, mut heard_at) =
                    (now() + Duration::from_secs(self.world.below(900) as u64), now());
                while now() < until && now() < heard_at + IN_TOUCH {
                    self.leased.set(Some((named.generation, heard_at.saturating_sub(IN_TOUCH))));
                    give_way().await;
                    let (began, stale_reads) = (now(), self.registry.stale_reads.get());
                    let is_held = hold(&self.registry, named, ProjectionId(9)).await.is_ok();
                    if is_held
                        && stale_reads == self.registry.stale_reads.get()
                        && now() < heard_at + IN_TOUCH
                    {
                        heard_at = began;
                    }
                }
                self.late_reads.set(self.late_reads.get() + usize::from(!kept().contains(&named)));
            }
        })
    }

    /// The projections, an uploader, and then a reader.
    pub fn process(&self, number: usize) -> Process<'_> {
        match number {
            ..PROJECTIONS => self.projection(number),
            PROJECTIONS => self.world.uploader(0),
            _ if self.is_reader_a_cache => self.cache(),
            _ => self.reader(),
        }
    }

    pub fn processes(&self) -> Vec<Process<'_>> {
        (0..=PROJECTIONS).map(|number| self.process(number)).collect()
    }

    pub fn flush(&self, merged: usize) {
        self.stores.iter().for_each(|store| store.flush(self.registry.log, merged));
    }

    /// The processes race, stall and crash while the log grows and snapshots are asked for. Returns
    /// them as they then are.
    pub fn stir(&self, mut after_each: impl FnMut()) -> Vec<Process<'_>> {
        let (world, mut processes) = (self.world, self.processes());
        processes.push(self.process(processes.len()));
        let (faults, is_locked) = ([0.0, 0.03, 0.15][world.below(3)], world.chance(0.2));
        world.bucket.contents.lock().faults = faults;
        world.bucket.contents.lock().is_locked = is_locked;
        self.stores[0].is_wrong.set(world.chance(0.3));
        let (mut stalled, pace) = (vec![false; processes.len()], [20, 60, 200][world.below(3)]);
        for _ in 0..30_000 {
            let number = world.below(processes.len());
            stalled[number] ^= world.chance(if stalled[number] { 0.004 } else { 0.001 });
            if world.chance(0.0004) {
                processes[number] = self.process(number);
            }
            if world.chance(0.002) {
                self.registry.log.append(None);
            }
            if world.chance(0.02) {
                let merged = [0, 0, 1, 1, 1, 2, 2, 3][world.below(8)];
                self.stores[world.below(PROJECTIONS)].flush(self.registry.log, merged);
            }
            if world.chance(0.002) {
                self.registry.request();
            }
            if world.chance(0.002) {
                world.bucket.contents.lock().deliver_one_late();
                self.registry.deliver_one_late();
            }
            let leap = [40_000, 400_000, 4_000_000, 600_000_000][world.below(7) / 2];
            world.pass(if world.chance(0.0005) { leap } else { world.below(pace) as u64 });
            if !stalled[number] {
                poll(&mut processes[number]);
            }
            self.check();
            after_each();
        }
        processes.pop();
        processes
    }

    pub fn manifest(&self, named: &Named) -> Result<Manifest, ArchiveError> {
        blocking(Manifest::read(&self.world.bucket.link(false, false), &self.world.keys, named))
    }

    /// Each snapshot equals the model when it is confirmed. It keeps its files while the log or the
    /// archived log has it, and while it is promised to a reader.
    pub fn check(&self) {
        let state =
            (self.world.bucket.contents.lock().version, self.registry.history.borrow().len());
        if self.checked.replace(state) == state {
            return;
        }
        let now = self.world.now.get();
        self.promised.borrow_mut().retain(|_, since| now < *since.get_or_insert(now) + GRACE);
        for named in self.registry.latest().register.kept() {
            let mut confirmed = self.confirmed.borrow_mut();
            confirmed.entry(named.generation).or_insert_with(|| self.check_new(&named));
            // A restore may choose it now.
            self.promised.borrow_mut().insert(named.generation, None);
        }
        let archived =
            blocking(reached(&self.world.bucket.link(false, false), crate::log::CLUSTER)).unwrap();
        let mut needed: Vec<_> = self.promised.borrow().keys().copied().collect();
        needed.extend(self.leased.get().filter(|it| now < it.1 + GRACE).map(|it| it.0));
        needed.extend(self.registry.as_of(archived).register.kept().map(|it| it.generation));

        let (contents, destroyed) = (self.world.bucket.contents.lock(), self.destroyed.borrow());
        for generation in needed {
            for name in &self.confirmed.borrow()[&generation] {
                // An attempt that began after the loss must have noticed it.
                let is_excused = || destroyed.get(name).is_some_and(|&it| generation <= it);
                assert!(
                    contents.files.contains_key(name) || is_excused(),
                    "a named snapshot lacks a file: {name}"
                );
            }
        }
    }

    fn check_new(&self, named: &Named) -> BTreeSet<String> {
        let link = self.world.bucket.link(false, false);
        let manifest = self.manifest(named).expect("a named snapshot lacks a file");
        assert_eq!(named.tip, self.registry.log.tip(named.tip.position.get()));
        // `check` reports a missing file.
        if let Ok(rows) = blocking(read_all((&link, &self.world.keys), &manifest)) {
            assert!(
                rows == truth(self.registry.log, named.tip.position),
                "a named snapshot is wrong"
            );
        }
        manifest.piece_names().chain([named.file_name()]).collect()
    }

    /// What a restore to any archived position would start from is right, and is the newest.
    pub fn check_restore(&self) {
        let (link, keys) = (|| self.world.bucket.link(false, false), &self.world.keys);
        let archive = Archive::open(link(), keys.clone()).unwrap();
        let Ok(end) = archive.last().map(|it| it.after.position) else { return };
        for last in [end, Position::new(self.world.below(end.get() as usize) as u64 + 1)] {
            let found = archive.snapshots(last).unwrap().next().map(Result::unwrap);
            if last == end {
                let newest = self.registry.as_of(end).register.kept().last();
                let is_newest = |it: Named| found.is_some_and(|found| found.named == it);
                assert!(newest.is_none_or(is_newest), "a restore would miss the newest snapshot");
            }
            let Some(found) = found else { continue };
            assert!(
                found.named.tip.position < found.naming.position && found.naming.position <= last
            );
            let is_named = self.confirmed.borrow().contains_key(&found.named.generation);
            assert!(is_named, "a restore would use a snapshot that was not confirmed");
            let manifest = archive.manifest(&found.named).unwrap();
            if let Ok(rows) = blocking(read_all((&link(), keys), &manifest)) {
                assert!(rows == truth(self.registry.log, found.named.tip.position));
            }
        }
    }

    /// With the faults over, only the kept snapshots' files are left, and they are whole.
    pub fn check_tidy(&self, processes: &mut [Process<'_>]) {
        while !self.world.bucket.contents.lock().is_quiet() {
            self.world.bucket.contents.lock().deliver_one_late();
        }
        // Nothing may be deleted before its decision is archived, and these parts hold an entry each.
        let has_caught_up = (0..600).any(|_| {
            self.run(processes, 1);
            self.world.promised.get() == self.registry.log.commit.get()
        });
        assert!(has_caught_up, "the archive stays behind");
        for _ in 0..3 {
            self.world.pass(700_000);
            self.run(processes, 40);
        }
        let (register, confirmed) = (self.registry.latest().register, self.confirmed.borrow());
        let needed: BTreeSet<_> =
            register.kept().flat_map(|it| confirmed[&it.generation].clone()).collect();
        let left: BTreeSet<_> =
            ["store/", "snapshots/"].iter().flat_map(|it| self.world.names(it)).collect();
        assert!(!needed.is_empty() && needed.is_subset(&left), "a loss went unnoticed");
        assert!(
            self.world.bucket.contents.lock().is_locked || left == needed,
            "{} files were left by {register:?}, with {} of {} entries archived",
            left.difference(&needed).count(),
            self.world.promised.get(),
            self.registry.log.commit.get()
        );
    }

    /// Runs them in turn with no faults, for this long.
    pub fn run(&self, processes: &mut [Process<'_>], seconds: u64) {
        for _ in 0..seconds {
            self.registry.deliver_one_late();
            self.flush(0);
            self.world.run(processes, 1, || self.check());
        }
    }

    /// Lets each go on by half a request, in a fifth of a second.
    pub fn step(&self, processes: &mut [Process<'_>]) {
        self.flush(0);
        self.world.pass(200);
        processes.iter_mut().for_each(poll);
        self.check();
    }

    pub fn begin_snapshot(&self, processes: &mut [Process<'_>], steps: usize) {
        self.registry.request();
        (0..steps).for_each(|_| self.step(processes));
    }

    /// With the faults over, a snapshot that is asked for comes.
    pub fn take_snapshot(&self, processes: &mut [Process<'_>]) {
        let wanted = self.registry.request();
        let has_come = (0..600).any(|_| {
            self.run(processes, 1);
            self.registry.latest().register.position() >= wanted
        });
        assert!(has_come, "no snapshot came: {:?}", self.registry.latest());
    }
}
