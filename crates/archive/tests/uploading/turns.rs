//! Projections that tell each other of their turns, on a clock that moves in tenths of a second.

use std::cell::Cell;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use daybook_archive::{ArchiveError, Listed, Objects, Turn, Uploader, Writer};
use daybook_format::Position;

use crate::bucket::{Bucket, give_way};
use crate::world::{Process, World, poll};

const HUNG: Duration = Duration::MAX;

struct Projection<'a> {
    world: &'a World,
    link: Bucket,
    /// What each write takes.
    delay: Cell<Duration>,
    /// What a part or a small part takes besides, though a trial write does not.
    part_delay: Cell<Duration>,
    /// How many entries it has yet to apply.
    unapplied: Cell<u64>,
    /// With when it runs out.
    turn: Cell<(Turn, Duration)>,
    is_uploading: Cell<bool>,
    part_bytes: usize,
}

impl<'a> Projection<'a> {
    fn all(world: &'a World, count: usize) -> Vec<Self> {
        let new = |_| {
            let (delay, part_delay, unapplied, turn, is_uploading) = Default::default();
            let link = world.bucket.link(false, false);
            Self {
                world,
                link,
                delay,
                part_delay,
                unapplied,
                turn,
                is_uploading,
                part_bytes: 1 << 20,
            }
        };
        (0..count).map(new).collect()
    }

    async fn delayed(&self, name: &str) -> &Bucket {
        let began = self.world.now.get();
        let is_part = ["part-", "recent/00"].iter().any(|it| name.starts_with(it));
        let delay = || self.delay.get().max(self.part_delay.get() * u32::from(is_part));
        while self.world.now.get() - began < delay() {
            give_way().await;
        }
        &self.link
    }

    async fn upload(&self, rank: usize, all: &[Self]) {
        let (World { log, keys, now, .. }, mut uploader) = (self.world, Uploader::default());
        let writer =
            Writer { objects: self, log, keys, part_bytes: self.part_bytes, is_plain: false };
        loop {
            give_way().await;
            let (began, commit) = (now.get(), Position::new(log.commit.get()));
            if !uploader.is_due(began, commit) {
                continue;
            }
            let ready = Position::new(commit.get().saturating_sub(self.unapplied.get()));
            let commit = if uploader.is_uploading() { ready } else { commit };
            let (turn, length) = uploader.turn(began, commit);
            self.turn.set((turn, began + length));
            give_way().await;
            uploader.yields = all.iter().enumerate().any(|(at, other)| {
                let (theirs, until) = other.turn.get();
                at != rank && began < until && turn.yields_to(theirs, at < rank)
            });
            self.turn.set((turn.after_asking(uploader.yields), began + length));
            uploader.step(&writer, began, (commit, rank as u32)).await.unwrap();
            uploader.note_took(now.get() - began);
            self.is_uploading.set(uploader.is_uploading());
            let reached = uploader.reached().unwrap_or_default().get();
            self.world.promised.update(|it| it.max(reached));
            uploader.keep_deadline(&writer, ready, || now.get()).await.unwrap();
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
        self.link.get(name).await
    }

    async fn create(&self, name: &str, bytes: Bytes) -> Outcome<bool> {
        self.delayed(name).await.create(name, bytes).await
    }

    async fn overwrite(&self, name: &str, bytes: Bytes) -> Outcome<()> {
        self.delayed(name).await.overwrite(name, bytes).await
    }

    async fn update(
        &self,
        name: &str,
        change: impl Fn(Option<Bytes>) -> Outcome<Option<Bytes>>,
    ) -> Outcome<()> {
        self.delayed(name).await.update(name, change).await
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
    let tenth = |tenth| {
        world.commit(u64::from(tenth % 10 == 0));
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
