//! Continuous archiving, under seeded faults. Set `SEEDS` to try more than usual.

mod log;
mod overlaps;
mod snapshots;
mod turns;
mod world;

use std::panic::{AssertUnwindSafe, catch_unwind};

use daybook_archive::bucket;
use daybook_archive::{Archive, ArchiveError, Copies, Damage, Objects, blocking};

use crate::log::{LENGTH, MadeLog};
use crate::world::{Process, World, poll};

fn with_seeds(usual: u64, test: impl Fn(&World)) {
    for seed in 0..std::env::var("SEEDS").map_or(usual, |it| it.parse().unwrap()) {
        let outcome = catch_unwind(AssertUnwindSafe(|| test(&World::new(seed))));
        assert!(outcome.is_ok(), "seed {seed} failed");
    }
}

/// Five processes race, stall and crash while the log grows. Returns them as they then are.
fn stir(world: &World, mut after_each: impl FnMut()) -> Vec<Process<'_>> {
    let (faults, is_locked) = ([0.0, 0.03, 0.15][world.below(3)], world.chance(0.25));
    world.bucket.contents.lock().faults = faults;
    world.bucket.contents.lock().is_locked = is_locked;
    let mut processes: Vec<_> = (0..5).map(|number| world.process(number)).collect();
    let (mut stalled, pace) = ([false; 5], [10, 40, 200][world.below(3)]);
    for _ in 0..12_000 {
        let number = world.below(5);
        stalled[number] ^= world.chance(if stalled[number] { 0.01 } else { 0.004 });
        if world.chance(0.002) {
            processes[number] = world.process(number);
        }
        if world.chance(0.004) {
            world.commit(1 + (world.below(4) * world.below(3)) as u64);
        }
        if world.chance(0.003) {
            world.bucket.contents.lock().deliver_one_late();
        }
        world.pass(if world.chance(0.0003) { 400_000 } else { world.below(pace) as u64 });
        if !stalled[number] {
            poll(&mut processes[number]);
        }
        after_each();
    }
    processes
}

#[test]
fn under_faults_the_archive_is_a_gapless_stretch_of_the_log_and_no_name_gets_other_bytes() {
    with_seeds(60, |world| {
        let mut processes = stir(world, || world.check());
        world.settle(&mut processes, || world.check());
        world.check_names();
        // No wrong answer was taken for damage.
        assert_eq!(*world.mended.borrow(), []);
        for error in &*world.errors.borrow() {
            use ArchiveError::{Ahead, Log, Storage};
            assert!(matches!(error, Storage { .. } | Log(_) | Ahead { .. }), "{error}");
        }
    });
}

#[test]
fn a_reader_that_gets_wrong_answers_fails_or_is_right() {
    let right = std::cell::Cell::new(0);
    with_seeds(20, |world| {
        drop(stir(world, || {}));
        // An old head cannot be told from an old archive, which is a good one.
        world.bucket.contents.lock().written.clear();
        world.bucket.contents.lock().faults = 0.1;
        for _ in 0..30 {
            match world.read(true) {
                Ok(last) => {
                    assert!(last.position.get() >= world.promised.get());
                    right.set(right.get() + 1);
                }
                Err(error) => assert!(
                    ["no reply", "answers differ"].iter().any(|it| error.to_string().contains(it)),
                    "{error}"
                ),
            }
        }
    });
    assert!(right.get() > 100);
}

#[test]
fn a_crash_at_any_step_loses_nothing() {
    for (victim, crash_at) in [0, 3].into_iter().flat_map(|it| (0..400).map(move |at| (it, at))) {
        let world = &World::new(0);
        let mut processes = [world.process(0), world.process(3)];
        for step in 0..400 {
            world.pass(150);
            world.commit(u64::from(step % 8 == 0));
            if step == crash_at {
                processes[victim / 3] = world.process(victim);
                world.check();
            }
            processes.iter_mut().for_each(poll);
        }
        let commit = world.log.commit.get();
        world.run(&mut processes, 10, || {});
        world.check();
        world.check_names();
        let ever = |prefix| {
            world.bucket.contents.lock().written.keys().filter(|it| it.starts_with(prefix)).count()
        };
        assert!(world.promised.get() == commit && ever("part-") > 2);
        assert!(
            crash_at < 399 || world.names("recent/").len() < ever("recent/"),
            "none was deleted"
        );
    }
}

#[test]
fn files_that_are_lost_under_faults_are_all_written_again() {
    with_seeds(40, |world| {
        let mut processes = stir(world, || {
            let names = world.names("");
            // An archive that has lost every part and its head is not started again.
            if world.chance(0.002) && world.names("part-").len() > 3 {
                let (name, is_lost) = (&names[world.below(names.len())], world.chance(0.5));
                let files = &mut world.bucket.contents.lock().files;
                match is_lost {
                    true => _ = files.remove(name),
                    false => files.get_mut(name).unwrap().0 = "decayed".into(),
                }
            }
        });
        world.settle(&mut processes, || {});
    });
}

fn archived(world: &World) {
    world.settle(&mut [world.process(0), world.process(3)], || {});
}

#[test]
fn only_its_own_small_parts_are_deleted() {
    let world = &World::new(0);
    let own = format!("recent/{:020}-{:020}-{:032x}", 3, 2, 7);
    let theirs = [format!("{own}.evidence"), "recent/12-01-notes".into(), "recent/3-2-7".into()];
    for name in theirs.iter().chain([&own]) {
        blocking(world.bucket.link(false, false).create(name, "text".into())).unwrap();
    }
    let mut processes = [world.process(0), world.process(3)];
    world.commit(LENGTH);
    world.run(&mut processes, 90, || {});
    assert_eq!(world.names("recent/"), theirs);
}

#[test]
fn archives_mend_each_other_when_the_log_no_longer_can() {
    let (world, other) = (&World::new(0), &World::new(1));
    archived(world);
    // Its parts are cut elsewhere.
    other.commit(2);
    other.run(&mut [other.process(0)], 3, || {});
    archived(other);
    let lost = world.names("part-").swap_remove(3);
    world.bucket.contents.lock().files.remove(&lost);
    world.log.floor.set(LENGTH);

    world.run(&mut [world.upkeeper(&world.log)], 20, || {});
    assert!(
        matches!(world.errors.borrow().last(), Some(ArchiveError::Unmended { file, .. }) if *file == lost)
    );
    let copy = Archive::open(other.bucket.link(false, false), other.keys.clone());
    world.run(&mut [world.upkeeper(&Copies::new(&world.log, copy.into_iter()))], 20, || {});
    assert_eq!(*world.mended.borrow(), [(lost, Damage::Missing)]);
    world.check();
    world.check_names();
}

#[test]
fn a_log_that_is_behind_the_archive_or_has_another_history_adds_nothing() {
    let mut world = World::new(0);
    world.commit(50);
    world.run(&mut [world.process(0)], 10, || {});
    let before = world.bucket.contents.lock().version;
    world.log = MadeLog::new("b");
    world.run(&mut [world.process(0)], 70, || {});
    assert!(matches!(world.errors.borrow().last(), Some(ArchiveError::Ahead { .. })));
    world.commit(LENGTH);
    world.run(&mut [world.process(0)], 10, || {});
    assert!(matches!(world.errors.borrow().last(), Some(ArchiveError::OtherHistory(_))));
    assert_eq!(world.bucket.contents.lock().version, before);
}

#[test]
fn another_history_adds_and_deletes_nothing_once_the_head_is_lost() {
    for commit in [2, LENGTH] {
        let mut world = World::new(0);
        let empty = world.bucket.contents.lock().files.clone();
        {
            let mut processes = [world.process(0)];
            for _ in 0..5 {
                world.commit(1);
                world.run(&mut processes, 2, || {});
            }
        }
        // Only the small parts then tell whose history it is.
        world.bucket.contents.lock().files.retain(|name, _| name.starts_with("recent/"));
        world.bucket.contents.lock().files.extend(empty);
        let small = world.names("recent/");
        world.log = MadeLog::new("b");
        world.commit(commit);
        world.run(&mut [world.process(0), world.process(3)], 90, || {});
        assert!(!small.is_empty() && !world.errors.borrow().is_empty());
        assert_eq!((world.names("recent/"), world.names("part-")), (small, vec![]));
    }
}

#[test]
fn a_part_that_seems_lost_is_not_written_again_from_another_history() {
    let mut world = World::new(0);
    archived(&world);
    let name = world.names("part-").swap_remove(3);
    world.bucket.contents.lock().files.get_mut(&name).unwrap().0 = "unread".into();
    world.log = MadeLog::new("b");
    world.commit(LENGTH);
    world.run(&mut [world.process(3)], 20, || {});
    assert_eq!(world.bucket.contents.lock().files[&name].0, "unread");
    assert!(matches!(world.errors.borrow().last(), Some(ArchiveError::Unmended { .. })));
}

#[test]
fn one_of_several_uploads_and_lists_nothing_and_another_steps_in() {
    let world = &World::new(0);
    let mut processes: Vec<_> = (0..3).map(|rank| world.process(rank)).collect();
    let second = |processes: &mut [Process<'_>]| {
        world.commit(1);
        world.run(processes, 1, || {});
        world.log.commit.get() - world.promised.get()
    };
    second(&mut processes);
    let lags: Vec<_> = (0..40).map(|_| second(&mut processes)).collect();
    assert!(lags.iter().all(|&lag| lag <= 1), "{lags:?}");
    let contents = world.bucket.contents.lock();
    let small_parts = contents.written.keys().filter(|it| it.starts_with("recent/")).count();
    assert!(contents.listed_names == 0 && small_parts <= 40, "{small_parts}");
    drop(contents);
    assert!((0..40).all(|_| second(&mut processes[1..]) <= 5));
    assert!(second(&mut processes[1..]) <= 1);
}
