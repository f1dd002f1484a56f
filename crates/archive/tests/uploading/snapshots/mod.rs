//! Snapshots, under seeded faults.

mod loans;
#[cfg(feature = "planted-bugs")]
mod planted;
mod registry;
mod rows;
mod site;

use std::cell::Cell;
use std::collections::BTreeSet;

use daybook_archive::ArchiveError;
use daybook_format::{ClusterId, Position};

use crate::log::MadeLog;
use crate::with_seeds;
use crate::world::{World, poll};
use site::{PROJECTIONS, Site};

thread_local!(static LATE_READS: Cell<usize> = const { Cell::new(0) });

fn faults(world: &World) {
    let site = Site::new(world, &world.log);
    let mut processes = site.stir(|| {
        if world.chance(0.002) {
            site.check_restore();
        }
    });
    site.take_snapshot(&mut processes);
    site.check_tidy(&mut processes);
    LATE_READS.set(LATE_READS.get() + site.late_reads.get());
    world.check();
    world.check_names();
    for error in &*world.errors.borrow() {
        assert!(matches!(error, ArchiveError::Storage { .. } | ArchiveError::Log(_)), "{error}");
    }
    // No wrong answer was taken for damage.
    for (position, _) in &*site.registry.history.borrow() {
        let register = format!("{:?}", site.registry.as_of(*position).register);
        assert!(!register.contains("its file"), "a file was blamed: {register}");
    }
    let is_plain = |bytes: &[u8]| bytes.windows(8).any(|it| it == b"warfarin");
    assert!(!world.bucket.contents.lock().written.values().flatten().any(|it| is_plain(it)));
}

#[test]
fn under_faults_every_named_snapshot_is_whole_and_equals_the_model() {
    with_seeds(40, faults);
    assert!(LATE_READS.get() > 0, "no lease held anything back");
}

/// A lifecycle rule, say, takes pieces away.
fn losses(world: &World) {
    let site = Site::new(world, &world.log);
    let mut processes = site.stir(|| {
        let names = if world.chance(0.0005) { world.names("store/") } else { Vec::new() };
        if let Some(name) = names.get(world.below(names.len() + 1)) {
            world.bucket.contents.lock().files.remove(name);
            let generation = site.registry.latest().register.generation();
            site.destroyed.borrow_mut().insert(name.clone(), generation);
        }
    });
    site.take_snapshot(&mut processes);
    site.check_tidy(&mut processes);
}

#[test]
fn no_new_snapshot_rests_on_a_file_that_has_been_lost() {
    with_seeds(40, losses);
}

#[test]
fn the_same_holds_with_several_pieces_on_their_way_at_once() {
    with_seeds(40, |world| {
        world.bucket.contents.lock().width = 2 + world.below(7);
        if world.chance(0.5) { faults(world) } else { losses(world) }
    });
}

#[test]
fn a_crash_at_any_step_costs_only_time() {
    let crashes = (0..PROJECTIONS - 1).flat_map(|victim| (0..420).map(move |at| (victim, at)));
    for (victim, crash_at) in crashes {
        let world = &World::new(0);
        let site = Site::new(world, &world.log);
        let mut processes = site.processes();
        for step in 0..420 {
            if step % 5 == 0 && site.registry.latest().register.is_idle() {
                site.registry.request();
            }
            site.flush(usize::from(step % 50 == 0));
            world.pass(200);
            if step == crash_at {
                processes[victim] = site.process(victim);
                site.check_restore();
            }
            processes.iter_mut().for_each(poll);
            site.check();
        }
        assert!(crash_at < 419 || site.confirmed.borrow().len() > 3, "few steps were reached");
        site.take_snapshot(&mut processes);
        site.check_tidy(&mut processes);
    }
}

#[test]
fn they_come_by_themselves_copy_only_what_is_new_and_leave_an_idle_log_alone() {
    let world = &World::new(0);
    let site = Site::new(world, &world.log);
    let mut processes = site.processes();
    let pieces = || {
        world.bucket.contents.lock().written.keys().filter(|it| it.starts_with("store/")).count()
    };
    let position = || site.registry.latest().register.position();
    site.run(&mut processes, 5);
    assert_eq!(position(), Position::ORIGIN);
    (0..1000).for_each(|_| _ = world.log.append(None));
    site.run(&mut processes, 60);
    assert!(position().get() >= 1000);

    let before = pieces();
    site.take_snapshot(&mut processes);
    assert!(before > 60 && pieces() < before + 6, "{before} and then {}", pieces());

    let last = position();
    world.pass(3 * 86_400_000);
    site.run(&mut processes, 20);
    assert_eq!(position(), last);
}

#[test]
fn old_files_are_read_again_within_a_week_and_mended_or_replaced() {
    let world = &World::new(0);
    let site = Site::new(world, &world.log);
    let mut processes = site.processes();
    site.take_snapshot(&mut processes);
    let (name, first) = (&world.names("store/")[0], site.registry.latest().register.position());
    let sound = world.bucket.contents.lock().files[name].0.clone();
    let mut decay = |bytes: Vec<u8>| {
        world.bucket.contents.lock().files.get_mut(name).unwrap().0 = bytes.into();
        world.pass(6 * 86_400_000);
        site.run(&mut processes, 30);
        site.registry.latest().register
    };
    assert_eq!(decay([&sound[..40], &[!sound[40]], &sound[41..]].concat()).position(), first);
    assert_eq!(world.bucket.contents.lock().files[name].0, sound);
    let register = decay(sound[..40].to_vec());
    assert!(register.kept().count() == 1 && register.position() > first);
    site.check_tidy(&mut processes);
}

#[test]
fn damage_is_acted_on_though_newer_snapshots_overtake_the_reading() {
    let world = &World::new(0);
    let site = Site::new(world, &world.log);
    let mut processes = site.processes();
    (0..4000).for_each(|_| _ = world.log.append(None));
    site.take_snapshot(&mut processes);
    let first = site.registry.latest().register.kept().last().unwrap();
    let name = site.manifest(&first).unwrap().piece_names().next().unwrap();
    // Another size would show in the listing, before any reading.
    let decayed = vec![0; world.bucket.contents.lock().files[&name].0.len()];
    world.bucket.contents.lock().files.get_mut(&name).unwrap().0 = decayed.into();
    world.pass(6 * 86_400_000);
    let is_replaced = (0..600).any(|_| {
        site.registry.request();
        site.run(&mut processes, 1);
        let kept: Vec<_> = site.registry.latest().register.kept().collect();
        !kept.is_empty()
            && kept.iter().all(|it| !site.confirmed.borrow()[&it.generation].contains(&name))
    });
    assert!(is_replaced && site.confirmed.borrow().len() > 3);
}

#[test]
fn a_decayed_manifest_is_mended() {
    let world = &World::new(0);
    let site = Site::new(world, &world.log);
    let mut processes = site.processes();
    site.take_snapshot(&mut processes);
    let name = &world.names("snapshots/")[0];
    let sound = world.bucket.contents.lock().files[name].0.clone();
    let decayed = [&sound[..40], &[!sound[40]], &sound[41..]].concat();
    world.bucket.contents.lock().files.get_mut(name).unwrap().0 = decayed.into();
    world.pass(6 * 86_400_000);
    site.run(&mut processes, 30);
    assert_eq!(world.bucket.contents.lock().files[name].0, sound);
}

/// As a bad sector or cold storage would have it. No answer shows damage.
#[test]
fn files_that_turn_unreadable_at_any_step_are_done_without() {
    let cases =
        ["store/", "snapshots/"].into_iter().flat_map(|it| (0..150).map(move |at| (it, at)));
    for (folder, step) in cases {
        let world = &World::new(0);
        let site = Site::new(world, &world.log);
        let mut processes = site.processes();
        site.take_snapshot(&mut processes);
        site.begin_snapshot(&mut processes, step);
        let unreadable = BTreeSet::from_iter(world.names(folder));
        world.bucket.contents.lock().unreadable.clone_from(&unreadable);
        site.take_snapshot(&mut processes);
        world.pass(6 * 86_400_000);
        site.run(&mut processes, 120);
        let newest = site.registry.latest().register.kept().last().unwrap();
        let files = &site.confirmed.borrow()[&newest.generation];
        assert!(files.is_disjoint(&unreadable), "{folder} at step {step}");
    }
}

#[test]
fn a_long_copy_after_a_setback_shows_that_it_goes_on() {
    let world = &World::new(0);
    let site = Site::new(world, &world.log);
    let mut processes = site.processes();
    (0..1000).for_each(|_| _ = world.log.append(None));
    site.begin_snapshot(&mut processes, 150);
    processes[0] = site.process(0);
    let mut states = Vec::new();
    for _ in 0..400 {
        site.step(&mut processes);
        let (register, now) = (site.registry.latest().register, world.now.get());
        states.push((register.is_advancing(now), register.problem(now).is_some()));
    }
    states.dedup();
    assert_eq!(states, [(true, false), (false, false), (false, true), (true, true)]);
}

#[test]
fn a_listing_that_outlasts_a_turn_costs_no_turn_and_no_whole_copy() {
    let world = &World::new(0);
    let site = Site::new(world, &world.log);
    let mut processes = site.processes();
    site.take_snapshot(&mut processes);
    let (first, old) = (site.registry.latest().register, world.names("store/"));
    // They are of an attempt that has not begun, so no sweep deletes them.
    let series = old[0].split('-').next().unwrap();
    let others =
        (0..500).map(|it| (format!("{series}-{:020}-{it:064x}", 1_000_000), (vec![0].into(), 0)));
    world.bucket.contents.lock().files.extend(others);
    world.bucket.contents.lock().page_names = 1;
    // A sweep is due, and the last publisher is listing when the snapshot is asked for.
    world.pass(700_000);
    (0..50).for_each(|_| site.step(&mut processes));
    let (wanted, began) = (site.registry.request(), world.now.get());
    let has_come = (0..5000).any(|_| {
        site.step(&mut processes);
        site.registry.latest().register.position() >= wanted
    });
    let register = site.registry.latest().register;
    assert!(has_come && register.generation() == first.generation() + 1, "{register:?}");
    assert!((world.now.get() - began).as_secs() > 90, "the listing was too short to test anything");
    let newest = &site.confirmed.borrow()[&register.generation()];
    assert!(old.iter().any(|it| newest.contains(it)), "the store was copied whole");
}

/// The projections stand still for 40 seconds, at each step of a snapshot that retires another.
fn stalls() {
    for stall_at in 0..150 {
        let world = &World::new(0);
        let site = Site::new(world, &world.log);
        let mut processes = site.processes();
        (0..2).for_each(|_| site.take_snapshot(&mut processes));
        site.begin_snapshot(&mut processes, stall_at);
        for _ in 0..40 {
            world.log.append(None);
            site.run(&mut processes[PROJECTIONS..], 1);
        }
        site.run(&mut processes, 60);
        assert!(site.confirmed.borrow().len() > 2);
    }
}

#[test]
fn a_stall_at_any_step_takes_no_time_from_a_restore() {
    stalls();
}

/// A drill's cluster has its parent's log, register and keys, and is pointed at the parent's archive.
fn heir(world: &World) {
    let parent = Site::new(world, &world.log);
    let mut processes = parent.processes();
    parent.take_snapshot(&mut processes);
    let (mut log, history) = (world.log.copy(), parent.registry.history.clone());
    parent.flush(9);
    parent.take_snapshot(&mut processes);
    log.cluster = ClusterId([2; 16]);
    let mut heir = Site::new(world, &log);
    heir.registry.history = history;

    let before = world.bucket.contents.lock().version;
    let mut processes: Vec<_> = (0..PROJECTIONS).map(|it| heir.process(it)).collect();
    for _ in 0..10 {
        heir.registry.request();
        heir.flush(9);
        world.pass(3_600_000);
        world.run(&mut processes, 20, || {});
    }
    assert!(
        world.bucket.contents.lock().version == before,
        "the heir changed its parent's archive"
    );
    assert!(matches!(world.errors.borrow().last(), Some(ArchiveError::OtherCluster { .. })));
}

#[test]
fn a_restored_cluster_changes_nothing_in_its_parents_archive() {
    heir(&World::new(0));
}

#[test]
fn a_log_that_was_rolled_back_changes_nothing_in_the_archive() {
    let world = &World::new(0);
    let site = Site::new(world, &world.log);
    let mut processes = site.processes();
    site.take_snapshot(&mut processes);
    site.run(&mut processes, 5);
    let (before, log) = (world.bucket.contents.lock().version, MadeLog::new("b"));
    let site = Site::new(world, &log);
    let mut processes: Vec<_> = (0..PROJECTIONS).map(|it| site.process(it)).collect();
    for _ in 0..20 {
        site.registry.request();
        site.run(&mut processes, 10);
    }
    assert_eq!(world.bucket.contents.lock().version, before);
    assert!(matches!(world.errors.borrow().last(), Some(ArchiveError::OtherHistory(_))));
}

#[test]
fn nor_does_it_add_a_snapshot_once_the_head_is_lost() {
    let mut world = World::new(0);
    world.commit(50);
    world.run(&mut [world.process(0)], 10, || {});
    world.bucket.contents.lock().files.remove("head");
    world.log = MadeLog::new("b");
    let site = Site::new(&world, &world.log);
    let mut processes = site.processes();
    for _ in 0..5 {
        site.registry.request();
        site.flush(0);
        world.run(&mut processes, 10, || {});
    }
    assert_eq!([world.names("store/"), world.names("snapshots/")], [[""; 0]; 2]);
    assert!(world.errors.borrow().iter().any(|it| matches!(it, ArchiveError::Ahead { .. })));
}
