//! Projections that tell each other of their turns, on a clock that moves in tenths of a second.

use std::cell::Cell;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use daybook_archive::{
    ArchiveError, Listed, Objects, RENEWAL_GAP, TURN_LENGTH, Turn, Uploader, Writer, renew_turn,
};
use daybook_format::Position;
use futures_util::future::join3;
use rand::RngCore;

use crate::bucket::{Bucket, give_way};
use crate::log::MadeLog;
use crate::world::{Joins, Process, World, poll};

const HUNG: Duration = Duration::MAX;

/// One direction of a link that all use. Each transfer gets an equal share.
#[derive(Default)]
struct Shared {
    transfers: Cell<usize>,
    carried_bytes: Cell<usize>,
}

impl Shared {
    const BYTES_A_SECOND: f64 = 750e3;

    async fn carry(&self, world: &World, bytes: usize) {
        let (mut left, mut then) = (bytes as f64 - 1500.0, world.now.get());
        self.transfers.update(|it| it + 1);
        self.carried_bytes.update(|it| it + bytes);
        while left > 0.0 {
            give_way().await;
            let passed = world.now.get() - std::mem::replace(&mut then, world.now.get());
            left -= passed.as_secs_f64() * Self::BYTES_A_SECOND / self.transfers.get() as f64;
        }
        self.transfers.update(|it| it - 1);
    }
}

struct Projection<'a> {
    world: &'a World,
    link: Bucket,
    /// Up and down.
    shared: Option<&'a [Shared; 2]>,
    /// What each write takes.
    delay: Cell<Duration>,
    /// What a part or a small part takes besides, though a trial write does not.
    part_delay: Cell<Duration>,
    /// How many entries it has yet to apply.
    unapplied: Cell<u64>,
    /// With when it runs out.
    turn: Cell<(Turn, Duration)>,
    /// When it began the step that it is in, if it has the turn.
    step_began: Cell<Option<Duration>>,
    is_uploading: Cell<bool>,
    part_bytes: usize,
}

impl<'a> Projection<'a> {
    fn all(world: &'a World, count: usize) -> Vec<Self> {
        let new = |_| {
            let (delay, part_delay, unapplied, turn, step_began, is_uploading) = Default::default();
            let link = world.bucket.link(false, false);
            Self {
                world,
                link,
                shared: None,
                delay,
                part_delay,
                unapplied,
                turn,
                step_began,
                is_uploading,
                part_bytes: 1 << 20,
            }
        };
        (0..count).map(new).collect()
    }

    async fn delayed(&self, name: &str, bytes: usize) -> &Bucket {
        if let Some([up, _]) = self.shared {
            up.carry(self.world, bytes).await;
        }
        let began = self.world.now.get();
        let is_part = ["part-", "recent/00"].iter().any(|it| name.starts_with(it));
        let delay = || self.delay.get().max(self.part_delay.get() * u32::from(is_part));
        while self.world.now.get() - began < delay() {
            give_way().await;
        }
        &self.link
    }

    async fn upload(&self, rank: usize, all: &[Self]) {
        let World { log, keys, .. } = self.world;
        let writer = Writer { objects: self, log, keys, part_bytes: self.part_bytes };
        let joins = Joins::default();
        join3(self.step_on(&writer, &joins, (rank, all)), joins.run(&writer), self.keep_turn())
            .await;
    }

    async fn keep_turn(&self) {
        let (now, mut tried_at) = (&self.world.now, Duration::ZERO);
        loop {
            give_way().await;
            if self.step_began.get().is_some_and(|it| now.get() >= it.max(tried_at) + RENEWAL_GAP) {
                let length = renew_turn(self, || now.get()).await.unwrap();
                tried_at = now.get();
                if self.step_began.get().is_some() {
                    self.turn.set((Turn::Held, tried_at + length));
                }
            }
        }
    }

    async fn step_on(
        &self,
        writer: &Writer<'_, Self, MadeLog>,
        joins: &Joins,
        (rank, all): (usize, &[Self]),
    ) {
        let (World { log, now, .. }, mut uploader) = (self.world, Uploader::default());
        loop {
            give_way().await;
            joins.exchange(&mut uploader);
            let (began, commit) = (now.get(), Position::new(log.commit.get()));
            if !uploader.is_due(began, commit) {
                continue;
            }
            let ready = Position::new(commit.get().saturating_sub(self.unapplied.get()));
            let commit = if uploader.is_uploading() { ready } else { commit };
            let turn = uploader.turn(began, commit);
            self.turn.set((turn, began + TURN_LENGTH));
            give_way().await;
            uploader.is_watched = uploading(all) > 0;
            uploader.yields = all.iter().enumerate().any(|(at, other)| {
                let (theirs, until) = other.turn.get();
                at != rank && began < until && turn.yields_to(theirs, at < rank)
            });
            let turn = turn.after_asking(uploader.yields);
            self.turn.set((turn, began + TURN_LENGTH));
            self.step_began.set((turn == Turn::Held).then_some(began));
            uploader.step(writer, began, (commit, rank as u32)).await.unwrap();
            self.step_began.set(None);
            uploader.note_took(now.get() - began);
            self.is_uploading.set(uploader.is_uploading());
            let reached = uploader.reached().unwrap_or_default().get();
            self.world.promised.update(|it| it.max(reached));
            uploader.keep_deadline(writer, (ready, rank as u32), || now.get()).await.unwrap();
        }
    }
}

impl fmt::Display for Projection<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.link.fmt(f)
    }
}

type Outcome<T> = Result<T, ArchiveError>;

impl Objects for Projection<'_> {
    async fn get(&self, name: &str) -> Outcome<Option<Bytes>> {
        self.get_range(name, 0..u64::MAX).await
    }

    async fn get_range(&self, name: &str, range: Range<u64>) -> Outcome<Option<Bytes>> {
        let found = self.link.get_range(name, range).await?;
        if let Some(([_, down], bytes)) = self.shared.zip(found.as_ref()) {
            down.carry(self.world, bytes.len()).await;
        }
        Ok(found)
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Outcome<bool> {
        self.delayed(name, bytes.len()).await.create(name, bytes).await
    }

    async fn overwrite(&self, name: &str, bytes: Bytes) -> Outcome<()> {
        self.delayed(name, bytes.len()).await.overwrite(name, bytes).await
    }

    async fn update(
        &self,
        name: &str,
        change: impl Fn(Option<Bytes>) -> Outcome<Option<Bytes>>,
    ) -> Outcome<()> {
        self.delayed(name, 0).await.update(name, change).await
    }

    async fn list(&self, prefix: &str, after: &str, limit: usize) -> Outcome<Vec<Listed>> {
        self.link.list(prefix, after, limit).await
    }

    async fn delete(&self, names: &[String]) -> Outcome<()> {
        self.link.delete(names).await
    }

    async fn any_file(&self) -> Outcome<Option<String>> {
        self.link.any_file().await
    }

    async fn pause(&self, _: Duration) {}
}

fn start<'a>(all: &'a [Projection<'a>]) -> Vec<Process<'a>> {
    all.iter().enumerate().map(|(rank, it)| Box::pin(it.upload(rank, all)) as Process<'_>).collect()
}

/// Commits an entry each second. Returns the most seconds that the archive was behind.
fn run(world: &World, processes: &mut [Process<'_>], seconds: u64) -> u64 {
    run_with(world, processes, seconds, || world.commit(1))
}

fn run_with(world: &World, processes: &mut [Process<'_>], seconds: u64, write: impl Fn()) -> u64 {
    let tenth = |tenth| {
        if tenth % 10 == 0 {
            write();
        }
        world.pass(100);
        (0..10).for_each(|_| processes.iter_mut().for_each(poll));
        world.log.commit.get() - world.promised.get()
    };
    (0..10 * seconds).map(tenth).max().unwrap()
}

fn uploading(all: &[Projection<'_>]) -> usize {
    all.iter().filter(|it| it.is_uploading.get()).count()
}

#[test]
fn one_steps_in_as_soon_however_many_hang() {
    for hung in [1, 2, 3, 20] {
        let world = &World::new(0);
        let all = Projection::all(world, hung + 3);
        let mut processes = start(&all);
        assert!(run(world, &mut processes, 5) <= 1);
        all[..hung].iter().for_each(|it| it.delay.set(HUNG));
        assert!(run(world, &mut processes, 15) <= 8, "beside {hung}");
        assert_eq!(uploading(&all[hung..]), 1);

        // The long wait is not taken for slow storage.
        assert!(all[hung].is_uploading.get());
        all[hung].delay.set(HUNG);
        assert!(run(world, &mut processes, 15) <= 8, "beside {hung} and one more");
        world.check();
    }
}

#[test]
fn one_whose_own_path_gets_ever_slower_is_overtaken() {
    let world = &World::new(0);
    let all = Projection::all(world, 3);
    let mut processes = start(&all);
    run(world, &mut processes, 3);
    for second in 0..60 {
        all[0].delay.set(Duration::from_millis(200 * second));
        assert!(run(world, &mut processes, 1) <= 14, "after {second} s");
    }
    assert!(run(world, &mut processes, 10) <= 1);
}

#[test]
fn on_slow_storage_one_is_left_to_upload_alone() {
    let world = &World::new(0);
    let all = Projection::all(world, 12);
    let mut processes = start(&all);
    run(world, &mut processes, 3);
    all.iter().for_each(|it| it.delay.set(Duration::from_secs(5)));
    run(world, &mut processes, 30);
    for _ in 0..40 {
        assert!(run(world, &mut processes, 1) <= 21);
        assert_eq!(uploading(&all), 1);
    }
}

#[test]
fn those_whose_trials_pass_and_whose_parts_hang_cost_no_time_each() {
    for hung in [2, 20] {
        let world = &World::new(0);
        let all = Projection::all(world, hung + 3);
        let mut processes = start(&all);
        run(world, &mut processes, 5);
        all[..hung].iter().for_each(|it| it.part_delay.set(HUNG));
        assert!(run(world, &mut processes, 30) <= 8, "beside {hung}");
        assert_eq!(uploading(&all[hung..]), 1);
        assert!(world.names("recent/").iter().all(|it| !it.contains("trial")));
        world.check();
    }
}

#[test]
fn one_whose_applying_falls_behind_is_overtaken() {
    let world = &World::new(0);
    let all = Projection::all(world, 3);
    let mut processes = start(&all);
    run(world, &mut processes, 3);
    for second in 0..60 {
        all[0].unapplied.set(second / 3);
        assert!(run(world, &mut processes, 1) <= 8, "after {second} s");
    }
    assert!(run(world, &mut processes, 10) <= 1);
}

#[test]
fn a_slow_one_with_a_backlog_is_overtaken() {
    for seconds in [7, 16, 100] {
        let world = &World::new(0);
        let mut all = Projection::all(world, 2);
        all.iter_mut().for_each(|it| it.part_bytes = 130);
        let mut processes = start(&all);
        all[0].part_delay.set(Duration::from_secs(seconds));
        world.commit(100);
        run(world, &mut processes[..1], seconds + 1);
        assert_eq!(world.names("part-").len(), 1);
        run(world, &mut processes, 8);
        assert!(run(world, &mut processes, 1) <= 1, "beside parts of {seconds} s");
        world.check();
    }
}

/// A fifth of what the shared link carries in a second.
const SCAN_BYTES: usize = 150_000;

fn write_scan(world: &World) {
    let mut scan = vec![0; SCAN_BYTES];
    world.bucket.contents.lock().random.fill_bytes(&mut scan);
    world.log.append(Some((b"scan", &scan)));
}

/// Twelve, for whom a part takes 11 s each way.
fn sharing<'a>(world: &'a World, link: &'a [Shared; 2]) -> Vec<Projection<'a>> {
    let mut all = Projection::all(world, 12);
    // So that the tree's edge makes headers long.
    (0..130).for_each(|_| _ = world.log.append(None));
    all.iter_mut().for_each(|it| (it.shared, it.part_bytes) = (Some(link), 8 << 20));
    all
}

#[test]
fn on_a_shared_link_no_join_holds_up_the_newest_entries() {
    let (world, link) = (&World::new(0), &Default::default());
    let all = sharing(world, link);
    let mut processes = start(&all);
    run_with(world, &mut processes, 5, || {});
    for second in 0..200 {
        assert!(run_with(world, &mut processes, 1, || write_scan(world)) <= 4, "at {second} s");
    }
    assert!(world.names("part-").len() > 3 && uploading(&all) == 1);

    // Each of the 200 goes up twice, with parity. Once they stop, not all read the small parts.
    run_with(world, &mut processes, 60, || {});
    let [up, down] = link.each_ref().map(|it| it.carried_bytes.get() / SCAN_BYTES);
    assert!(up < 450 && down < 800, "{up} and {down}");
    world.check();
}

#[test]
fn on_a_shared_link_one_works_off_a_backlog_alone() {
    for hung in [0, 1] {
        let (world, link) = (&World::new(0), &Default::default());
        let all = sharing(world, link);
        let mut processes = start(&all);
        run_with(world, &mut processes, 5, || write_scan(world));
        (0..150).for_each(|_| write_scan(world));
        all[..hung].iter().for_each(|it| it.delay.set(HUNG));
        for second in 0..240 {
            run_with(world, &mut processes, 1, || write_scan(world));
            let at_work = all[hung..].iter().filter(|it| it.step_began.get().is_some());
            assert!(at_work.count() <= 1, "at {second} s, beside {hung}");
        }
        assert!(run_with(world, &mut processes, 10, || write_scan(world)) <= 4, "beside {hung}");
        world.check();
    }
}
