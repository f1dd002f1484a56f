//! Every fault of a whole file of the floor, and a floor that rises on a full disk.

use daybook_disk::{Disk, SimDisk};
use daybook_format::{ClusterId, Position, Tip};
use daybook_log::{FLOOR_FILES, Floor, Input, Role, Sizes, Surplus, Trim};

use crate::cluster::{CLUSTER, Cluster, OTHER_CLUSTER};
use crate::sick_disks::fill;

fn filled(id: ClusterId, replicas: usize) -> Cluster {
    let mut cluster = Cluster::installed(id, replicas, 0, Sizes::tiny()).started().with_clients();
    while cluster.status(0).sealed_segments < 5 {
        cluster.write(50);
    }
    cluster.is_writing = false;
    cluster.run(2000);
    cluster
}

/// Has a replica unlink its oldest segment, and returns its floor.
fn trim(cluster: &mut Cluster, machine: usize) -> Position {
    let (disk, id) = (cluster.machines[machine].disk.clone(), cluster.id);
    let floor = cluster.replica(machine).floor().map_or(Tip::ORIGIN, |it| it.tip());
    let surplus = Surplus::find(&disk, id, floor, 0).unwrap().unwrap();
    cluster.give(machine, Input::Trim(Trim { surplus, note: "note".into() }));
    cluster.until("it has trimmed", 2000, |it| it.status(machine).floor == surplus.tip.position);
    let next = Surplus::find(&disk, id, surplus.tip, 0).unwrap().unwrap();
    assert_eq!(next.after, surplus.tip.position, "a file is left below the floor");
    next.after
}

fn restart(cluster: &mut Cluster, floor: Position) {
    cluster.kill(0);
    cluster.try_start(0).unwrap();
    assert_eq!(cluster.status(0).floor, floor);
}

#[test]
fn no_fault_of_one_copy_stops_a_replica_or_lowers_its_floor_and_each_is_mended() {
    let mut other = filled(OTHER_CLUSTER, 1);
    (0..3).for_each(|_| _ = trim(&mut other, 0));
    let read = |disk: &SimDisk, name| disk.read(name).unwrap().unwrap();
    let faults = ["missing", "empty", "flipped", "older", "foreign", "unopenable"];
    let cases = faults.into_iter().flat_map(|fault| (0..8).map(move |bits| (fault, bits)));
    for (fault, bits) in cases {
        let (name, twin) = (FLOOR_FILES[bits & 1], FLOOR_FILES[!bits & 1]);
        let mut cluster = filled(CLUSTER, 1 + (bits & 2));
        let disk = cluster.machines[0].disk.clone();
        trim(&mut cluster, 0);
        let (older, mut floor) = (read(&disk, name), trim(&mut cluster, 0));
        match fault {
            "missing" => disk.remove(name).unwrap(),
            "empty" => disk.replace(name, &[]).unwrap(),
            "flipped" => assert!(disk.flip_bit(name, 20, 0)),
            "older" => disk.replace(name, &older).unwrap(),
            "foreign" => disk.replace(name, &read(&other.machines[0].disk, name)).unwrap(),
            _ => disk.spoil_inode(name).unwrap(),
        }
        match bits & 4 {
            0 => restart(&mut cluster, floor),
            _ => floor = trim(&mut cluster, 0),
        }
        disk.remove(twin).unwrap();
        restart(&mut cluster, floor);
        cluster.heal_and_check();
    }
}

#[test]
fn a_full_disk_takes_its_first_floor_and_starts_with_one_copy() {
    let mut cluster = filled(CLUSTER, 3);
    let disk = cluster.machines[0].disk.clone();
    Floor::reserve(&disk).unwrap();
    disk.set_capacity(Some(disk.used_bytes()));
    let floor = trim(&mut cluster, 0);
    for name in FLOOR_FILES {
        disk.remove(name).unwrap();
        disk.set_capacity(Some(disk.used_bytes()));
        restart(&mut cluster, floor);
        disk.set_capacity(None);
        restart(&mut cluster, floor);
    }
    cluster.heal_and_check();
}

#[test]
fn an_order_to_trim_outlasts_a_sealing_that_finds_no_room() {
    for ms in (0..300).step_by(50) {
        let mut cluster = filled(CLUSTER, 1);
        let disk = cluster.machines[0].disk.clone();
        Floor::reserve(&disk).unwrap();
        cluster.machines[0].is_upkeep_held = true;
        while cluster.status(0).open_segments < 3 {
            cluster.write(10);
        }
        cluster.is_writing = false;
        disk.set_capacity(Some(0));
        cluster.machines[0].is_upkeep_held = false;
        cluster.run(500 + ms);
        // The order comes while the next try is under way, unless that is the scrub's turn.
        cluster.machines[0].is_upkeep_held = true;
        cluster.run(300);
        cluster.machines[0].is_upkeep_held = false;
        trim(&mut cluster, 0);
    }
}

#[test]
fn what_follows_a_hole_below_the_floor_is_kept_until_a_majority_of_others_has_it() {
    let mut cluster = Cluster::running(3, 1);
    let [leader, holder, laggard, ..] = cluster.cast();
    cluster.machines[holder].is_upkeep_held = true;
    cluster.write(100);
    let disk = cluster.machines[holder].disk.clone();
    let oldest = disk.list().unwrap().into_iter().find(|it| it.ends_with(".open")).unwrap();
    let past_hole = cluster.status(holder).last;
    cluster.write(1000);
    for machine in [leader, laggard] {
        while trim(&mut cluster, machine) < past_hole {}
    }
    fill(&mut cluster, laggard);
    cluster.write(20);
    cluster.kill(holder);
    assert!(disk.flip_bit(&oldest, 130, 0));
    cluster.machines[holder].is_upkeep_held = false;
    cluster.start(holder);
    cluster.run(10_000);
    assert_eq!(cluster.status(holder).role, Role::Mending);
    cluster.machines[laggard].disk.set_capacity(None);
    cluster.until("it counts again", 10_000, Cluster::all_confirmed);
}

#[test]
fn after_a_power_cut_a_log_with_a_hole_is_given_up_if_the_others_have_committed_past_its_end() {
    let mut cluster = Cluster::running(3, 1);
    let [a, b, absent, ..] = cluster.cast();
    cluster.machines[absent].is_upkeep_held = true;
    cluster.write(100);
    let (disk, end) = (cluster.machines[absent].disk.clone(), cluster.status(absent).last);
    cluster.kill(absent);
    cluster.write(1000);
    for machine in [a, b] {
        while trim(&mut cluster, machine) < end {}
    }
    (0..3).for_each(|it| cluster.cut_power(it));
    let oldest = disk.list().unwrap().into_iter().find(|it| it.ends_with(".open")).unwrap();
    assert!(disk.flip_bit(&oldest, 130, 0));
    cluster.machines[absent].is_upkeep_held = false;
    (0..3).for_each(|it| cluster.start(it));
    assert_eq!(cluster.status(absent).role, Role::Mending);
    cluster.until("all count again", 10_000, Cluster::all_confirmed);
}

#[test]
fn a_catch_up_does_not_outrun_the_sealing() {
    for is_needed in [false, true] {
        let mut cluster = Cluster::running(3, 1);
        let [_, other, absent, ..] = cluster.cast();
        cluster.write(200);
        cluster.kill(absent);
        cluster.write(3000);
        if is_needed {
            cluster.kill(other);
        }
        cluster.machines[absent].is_upkeep_held = true;
        cluster.start(absent);
        cluster.run(5000);
        let open = cluster.status(absent).open_segments;
        assert!((3..=4).contains(&open), "{open} segments are open");
        cluster.heal_and_check();
    }
}

#[test]
fn segments_that_are_overdue_for_sealing_count_as_kept() {
    let mut cluster = filled(CLUSTER, 1);
    let disk = cluster.machines[0].disk.clone();
    let keep_bytes = disk.used_bytes();
    let surplus = || Surplus::find(&disk, CLUSTER, Tip::ORIGIN, keep_bytes).unwrap();
    assert_eq!(surplus(), None);
    cluster.machines[0].is_upkeep_held = true;
    while cluster.status(0).open_segments < 10 {
        cluster.write(50);
    }
    assert!(surplus().is_some());
}

#[test]
fn a_burst_leaves_the_sealing_its_room() {
    for (replicas, segments) in [(1, 6), (1, 9), (3, 6), (3, 9)] {
        let mut cluster = Cluster::running(replicas, 1);
        for machine in &mut cluster.machines {
            machine.disk.set_capacity(Some(8192 + segments * Sizes::tiny().segment_bytes as u64));
            machine.is_upkeep_held = true;
        }
        cluster.run(10_000);
        let sealed = cluster.status(0).counters.segments_sealed;
        cluster.machines.iter_mut().for_each(|it| it.is_upkeep_held = false);
        cluster.until("it seals", 5000, |it| it.status(0).counters.segments_sealed > sealed + 1);
        cluster.heal_and_check();
    }
}
