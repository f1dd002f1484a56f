//! Power cuts, failed syncs, full disks and damage.

use std::ops::Range;

use daybook_disk::{Disk, SimDisk};
use daybook_log::{LogError, Role, Sizes, Trouble};

use crate::cluster::Cluster;

fn files(disk: &SimDisk, suffix: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.ends_with(suffix)).collect()
}

/// Tiny, except that a test's entries all stay in the first segment.
fn one_segment() -> Sizes {
    Sizes { first_segment_bytes: 1 << 20, segment_bytes: 1 << 20, ..Sizes::tiny() }
}

/// Flips a bit in each kilobyte of part of the first segment.
fn damage_open_segment(cluster: &Cluster, machine: usize, bytes: Range<u64>) {
    let disk = &cluster.machines[machine].disk;
    bytes.step_by(1000).for_each(|at| assert!(disk.flip_bit(&files(disk, ".open")[0], at, 0)));
    assert_eq!(cluster.verified(machine), None);
}

#[test]
fn all_five_recover_unaided_from_a_power_cut_at_any_write() {
    for changes in 0..30 {
        let mut cluster = Cluster::running(5, changes);
        cluster.machines.iter().for_each(|machine| machine.disk.crash_after(changes));
        cluster.run(200);
        (0..5).for_each(|machine| cluster.cut_power(machine));
        cluster.heal_and_check();
    }
}

#[test]
fn what_reads_back_after_a_failed_sync_is_made_durable_before_it_counts() {
    for seed in 0..20 {
        let mut cluster = Cluster::running(1, seed);
        cluster.machines[0].disk.fail_next_sync();
        cluster.until("the node stops", 1000, |it| it.machines[0].replica.is_none());
        cluster.start(0);
        cluster.write(3);
        cluster.cut_power(0);
        cluster.heal_and_check();
    }
}

#[test]
fn damage_on_two_replicas_loses_nothing_though_they_must_lead() {
    let mut cluster = Cluster::running_with(5, 1, one_segment());
    let [a, b, c, d, e] = cluster.cast();
    cluster.kill(d);
    cluster.kill(e);
    cluster.write(300);
    cluster.is_writing = false;
    cluster.run(1000);
    let tip = cluster.history.tip();
    for machine in [a, b] {
        cluster.kill(machine);
        damage_open_segment(&cluster, machine, 20_000..30_000);
    }

    // C has the only good copy of those entries. Without it, they wait and cut nothing.
    cluster.split(&[c]);
    [a, b, d, e].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run(5000);
    assert_eq!([a, b].map(|it| cluster.status(it).role), [Role::Mending; 2]);

    cluster.split(&[]);
    cluster.until("both have mended", 5000, |it| it.status(a).confirmed && it.status(b).confirmed);
    assert!(cluster.replica(a).durable().position >= tip.position);
    cluster.heal_and_check();
}

/// The leader's segment cannot be sealed, and so repaired, until the laggard helps it commit.
#[test]
fn a_leader_borrows_what_it_cannot_read_for_a_follower() {
    let mut cluster = Cluster::running_with(3, 1, one_segment());
    let leader = cluster.leader().unwrap();
    let (rebooted, laggard) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.kill(laggard);
    cluster.write(400);
    cluster.cut_power(rebooted);
    cluster.start(rebooted);
    cluster.run(100);
    damage_open_segment(&cluster, leader, 20_000..30_000);
    cluster.start(laggard);
    cluster.write(10);
    cluster.heal_and_check();
}

#[test]
fn damage_that_no_other_replica_ever_held_is_given_up() {
    let mut cluster = Cluster::running_with(5, 1, one_segment());
    let leader = cluster.leader().unwrap();
    cluster.split(&[leader]);
    cluster.run(500);
    (0..5).for_each(|machine| cluster.cut_power(machine));
    let disk = &cluster.machines[leader].disk;
    let name = &files(disk, ".open")[0];
    let end = disk.read(name).unwrap().unwrap().iter().rposition(|&byte| byte != 0).unwrap() as u64;
    damage_open_segment(&cluster, leader, end - 3000..end - 2999);
    cluster.start(leader);
    assert_eq!(cluster.status(leader).role, Role::Mending);
    cluster.heal_and_check();
}

#[test]
fn a_sealed_file_that_does_not_open_is_replaced_while_running_and_at_a_start() {
    let mut cluster = Cluster::running(3, 2);
    cluster.write(600);
    let [_, running, starting, ..] = cluster.cast();
    cluster.kill(starting);
    for machine in [running, starting] {
        let disk = &cluster.machines[machine].disk;
        let sealed = files(disk, ".sealed");
        disk.spoil_inode(if machine == running { &sealed[0] } else { sealed.last().unwrap() })
            .unwrap();
    }
    cluster.start(starting);
    cluster.heal_and_check();
    assert_eq!(cluster.status(running).counters.segments_repaired, 1);
    for disk in [running, starting].map(|it| &cluster.machines[it].disk) {
        assert!(files(disk, ".sealed").iter().all(|name| disk.open(name).is_ok()));
    }
}

#[test]
fn every_replica_may_be_damaged_in_a_different_place() {
    let mut cluster = Cluster::running(3, 2);
    cluster.write(600);
    for (machine, disk) in cluster.machines.iter().map(|it| &it.disk).enumerate() {
        let sealed = files(disk, ".sealed");
        assert!(disk.flip_bit(&sealed[2 * machine], 130, 3));
    }
    cluster.heal_and_check();
    assert!((0..3).all(|machine| cluster.status(machine).counters.segments_repaired == 1));
}

#[test]
fn the_scrub_replaces_a_missing_segment() {
    let mut cluster = Cluster::running(3, 3);
    cluster.write(400);
    let disk = cluster.machines[1].disk.clone();
    let lost = files(&disk, ".sealed").swap_remove(1);
    disk.remove(&lost).unwrap();
    cluster.until("it is back", 10_000, |_| disk.list().unwrap().contains(&lost));
    cluster.heal_and_check();
}

#[test]
fn a_lone_replica_refuses_to_cut_off_damage() {
    let mut cluster = Cluster::running_with(1, 4, one_segment());
    cluster.is_writing = false;
    cluster.run(1000);
    cluster.kill(0);
    damage_open_segment(&cluster, 0, 500..3000);
    assert!(matches!(cluster.try_start(0), Err(LogError::Damaged { .. })));
}

#[test]
fn a_lone_replica_refuses_to_go_on_behind_its_marker() {
    let mut cluster = Cluster::running_with(1, 4, one_segment());
    let earlier = cluster.machines[0].disk.copy(0);
    cluster.write(50);
    cluster.kill(0);
    let (whole, tip) = (cluster.machines[0].disk.copy(0), cluster.history.tip());
    for disk in [earlier, SimDisk::new(0)] {
        cluster.machines[0].disk = disk;
        let refusal = cluster.try_start(0);
        assert!(matches!(refusal, Err(LogError::Forgotten { had }) if had >= tip.position));
    }
    cluster.swap_disk(0, whole);
    cluster.heal_and_check();
}

#[test]
fn a_lone_replica_that_has_rebooted_sees_a_loss_by_a_later_segment() {
    let mut cluster = Cluster::running(1, 4);
    cluster.machines[0].is_upkeep_held = true;
    cluster.until("two segments are open", 20_000, |it| it.status(0).open_segments > 1);
    cluster.cut_power(0);
    let disk = &cluster.machines[0].disk;
    files(disk, ".open").iter().for_each(|name| disk.open(name).unwrap().resize(0).unwrap());
    assert!(matches!(cluster.try_start(0), Err(LogError::Damaged { .. })));
}

#[test]
fn a_lone_replica_that_has_rebooted_misses_its_open_segments() {
    let mut cluster = Cluster::running(1, 4);
    cluster.write(200);
    cluster.cut_power(0);
    let disk = &cluster.machines[0].disk;
    files(disk, ".open").iter().for_each(|name| disk.remove(name).unwrap());
    assert!(matches!(cluster.try_start(0), Err(LogError::Damaged { .. })));
}

#[test]
fn a_lone_replica_mends_any_footer_from_its_own_entries() {
    let mut cluster = Cluster::running(1, 4);
    cluster.write(400);
    cluster.is_writing = false;
    cluster.run(1000);
    cluster.kill(0);
    let disk = &cluster.machines[0].disk;
    let sealed = files(disk, ".sealed");
    for name in [&sealed[0], sealed.last().unwrap()] {
        assert!(disk.flip_bit(name, disk.open(name).unwrap().size().unwrap() - 12, 0));
    }
    assert_eq!(cluster.verified(0), None);
    cluster.heal_and_check();
}

#[test]
fn a_repair_that_no_peer_can_help_writes_nothing_until_it_can_end() {
    for replicas in [1, 3] {
        let mut cluster = Cluster::running(replicas, 4);
        cluster.write(400);
        cluster.is_writing = false;
        cluster.run(1000);
        cluster.split(&[0]);
        let disk = cluster.machines[0].disk.clone();
        let name = files(&disk, ".sealed").swap_remove(2);
        let middle = disk.open(&name).unwrap().size().unwrap() / 2;
        assert!(disk.flip_bit(&name, middle, 0));
        let is_damaged = |it: &Cluster| {
            it.status(0).troubles.iter().any(|it| matches!(it, Trouble::Damaged { .. }))
        };
        cluster.until("the scrub finds it", 100_000, is_damaged);
        cluster.run(5000);
        let (changes, passes) = (disk.changes(), cluster.status(0).counters.scrub_passes);
        cluster.run(60_000);
        assert_eq!(disk.changes(), changes);
        assert!(cluster.status(0).counters.scrub_passes > passes);

        // The sector reads again, or the peers come back.
        assert!(replicas > 1 || disk.flip_bit(&name, middle, 0));
        cluster.split(&[]);
        cluster.until("it is mended", 5000, |it| !is_damaged(it));
        cluster.heal_and_check();
    }
}

#[test]
fn full_disks_stop_writes_and_freeing_space_resumes_them() {
    let mut cluster = Cluster::running(5, 5);
    cluster.machines.iter().for_each(|it| it.disk.set_capacity(Some(it.disk.used_bytes())));
    let is_full = |it: &Cluster, machine| it.status(machine).troubles.contains(&Trouble::DiskFull);
    cluster
        .until("most disks are full", 20_000, |it| (0..5).filter(|&m| is_full(it, m)).count() >= 3);
    cluster.run(2000);
    assert!((0..5).map(|it| cluster.status(it).counters.refused_busy).sum::<u64>() > 0);
    cluster.machines.iter().for_each(|machine| machine.disk.set_capacity(None));
    cluster.write(50);
    assert!((0..5).all(|machine| cluster.status(machine).troubles.is_empty()));
}

#[test]
fn a_leader_with_a_full_disk_makes_way() {
    let mut cluster = Cluster::running(5, 6);
    let old = cluster.leader().unwrap();
    cluster.machines[old].disk.set_capacity(Some(0));
    cluster.write(500);
    assert_ne!(cluster.leader(), Some(old));
    cluster.heal_and_check();
}

#[test]
fn starting_and_finding_a_position_take_a_few_reads_however_long_the_log() {
    let mut cluster = Cluster::running(1, 7);
    cluster.write(3000);
    cluster.kill(0);
    let disk = cluster.machines[0].disk.clone();
    let before = disk.reads();
    cluster.start(0);
    assert!(cluster.status(0).sealed_segments > 30 && disk.reads() - before <= 8);

    let (before, position) = (disk.reads(), daybook_format::Position::new(1234));
    let found = cluster.replica(0).entries(position, position.next()).unwrap();
    cluster.history.assert_committed(found.after);
    assert_eq!(disk.reads() - before, 3);
}
