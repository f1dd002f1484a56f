//! Disks that are full or hung, and stay so. Whoever could still commit or answer does.

use daybook_disk::SimDisk;
use daybook_format::protocol::{FromLog, ToLog};
use daybook_log::{Input, Trouble};

use crate::cluster::Cluster;

const HUNG_MS: u64 = 600_000;

pub fn fill(cluster: &mut Cluster, machine: usize) {
    let disk = &cluster.machines[machine].disk;
    disk.set_capacity(Some(disk.used_bytes()));
    cluster.until("the disk is full", 20_000, |it| {
        it.status(machine).troubles.contains(&Trouble::DiskFull)
    });
}

fn hang(cluster: &mut Cluster, machine: usize) {
    cluster.machines[machine].write_ms = HUNG_MS;
    cluster.run(100);
}

#[track_caller]
fn assert_fresh_reads_are_served(cluster: &mut Cluster) {
    cluster.run(3000);
    cluster.heard.clear();
    cluster.send(cluster.leader().expect("a replica leads"), ToLog::AskCommit { ask: 1 });
    cluster.run(100);
    let tip = cluster.history.tip();
    let is_fresh = matches!(cluster.heard[..], [FromLog::Commit { commit, .. }] if commit == tip);
    assert!(is_fresh, "{:?} at {tip:?}", cluster.heard);
}

#[test]
fn a_full_leader_stays_if_nobody_else_could_commit() {
    let mut cluster = Cluster::running(3, 1);
    let [leader, a, b, ..] = cluster.cast();
    let term = cluster.status(leader).term;
    fill(&mut cluster, a);
    fill(&mut cluster, leader);
    cluster.give(leader, Input::HandOverTo(cluster.machines[b].id));
    assert_fresh_reads_are_served(&mut cluster);
    assert_eq!((cluster.leader(), cluster.status(leader).term), (Some(leader), term));
    cluster.heal_and_check();
}

#[test]
fn reads_outlast_the_leader_while_most_disks_are_full() {
    for (seed, comes_back) in (0..12).map(|seed| (seed, seed % 2 == 0)) {
        let mut cluster = Cluster::running(3, seed);
        let [leader, a, b, ..] = cluster.cast();
        fill(&mut cluster, a);
        fill(&mut cluster, b);
        cluster.run(100);
        cluster.kill(leader);
        if comes_back {
            cluster.start(leader);
        }
        assert_fresh_reads_are_served(&mut cluster);
        cluster.heal_and_check();
    }
}

#[test]
fn reads_outlast_the_restarts_of_a_lone_replica_whose_disk_is_full() {
    for seed in 0..4 {
        let mut cluster = Cluster::running(1, seed);
        fill(&mut cluster, 0);
        cluster.is_writing = false;
        for _ in 0..5 {
            cluster.kill(0);
            cluster.machines[0].disk.set_capacity(Some(0));
            cluster.start(0);
            assert_fresh_reads_are_served(&mut cluster);
        }
        cluster.heal_and_check();
    }
}

#[test]
fn a_full_or_hung_disk_keeps_no_rebooted_replica_from_counting() {
    for (replicas, first_rebooted, seed) in [(3, 0, 1), (3, 1, 2), (5, 0, 3), (5, 1, 4)] {
        for sicken in [fill, hang] {
            let mut cluster = Cluster::running(replicas, seed);
            let cast = cluster.cast();
            sicken(&mut cluster, cast[replicas - 1]);
            // A hung disk cannot save a vote, which an election among these would need.
            let first = if cluster.machines[cast[replicas - 1]].write_ms == HUNG_MS {
                1
            } else {
                first_rebooted
            };
            let rebooted = &cast[first..][..replicas / 2];
            rebooted.iter().for_each(|&it| cluster.cut_power(it));
            rebooted.iter().for_each(|&it| cluster.start(it));
            cluster
                .until("they count", 6000, |it| rebooted.iter().all(|&m| it.status(m).confirmed));
            cluster.write(20);
        }
    }
}

#[test]
fn a_leader_whose_neighbour_cannot_help_gives_way_to_a_quorum_that_can_commit() {
    let refill: fn(&mut Cluster, usize) = |cluster, machine| {
        let disk = SimDisk::new(0);
        disk.set_capacity(Some(10_000));
        cluster.swap_disk(machine, disk);
        cluster.run(1000);
    };
    for sicken in [refill, fill, hang] {
        let mut cluster = Cluster::running(5, 2);
        cluster.write(500);
        let [leader, neighbour, middle, ..] = cluster.cast();
        sicken(&mut cluster, neighbour);
        cluster.split(&[leader, neighbour]);
        cluster.machines[middle].sides = 3;
        // Each ask starts a round, so no heartbeat is ever due.
        for ask in 0..400 {
            cluster.send(leader, ToLog::AskCommit { ask });
            cluster.run(10);
        }
        assert_eq!(cluster.leader(), Some(middle));
        cluster.write(20);
    }
}

#[test]
fn a_disk_that_is_only_slow_keeps_its_confirmation() {
    let mut cluster = Cluster::quiet(3, 1, daybook_log::Sizes::tiny());
    let [_, rebooted, slow, ..] = cluster.cast();
    let incarnation = cluster.status(slow).incarnation;
    cluster.machines[slow].write_ms = 1900;
    cluster.cut_power(rebooted);
    cluster.start(rebooted);
    cluster.until("it counts", 1500, Cluster::all_confirmed);
    assert!(cluster.status(slow).durable < cluster.status(rebooted).commit);
    cluster.run(6000);
    assert_eq!(cluster.status(slow).incarnation, incarnation);
}

#[test]
fn a_slow_disk_stays_confirmed_if_the_replica_that_would_replace_it_has_just_died() {
    for ms in (0..4000).step_by(200) {
        let mut cluster = Cluster::running(3, 2);
        let [_, rebooted, slow, ..] = cluster.cast();
        hang(&mut cluster, slow);
        cluster.cut_power(rebooted);
        cluster.start(rebooted);
        cluster.run(ms);
        cluster.kill(rebooted);
        cluster.run(2000);
        assert!(cluster.status(slow).confirmed);
    }
}

#[test]
fn the_leader_calls_no_full_hung_or_cut_off_replica_sound() {
    let cut_off: fn(&mut Cluster, usize) = |cluster, machine| cluster.split(&[machine]);
    for sicken in [fill, hang, cut_off] {
        let mut cluster = Cluster::running(3, 1);
        cluster.write(20);
        let [leader, sick, ..] = cluster.cast();
        assert_eq!(cluster.status(leader).sound.len(), 3);
        sicken(&mut cluster, sick);
        cluster.write(20);
        cluster.run(2500);
        let (sound, status) = (cluster.status(leader).sound, cluster.status(sick));
        assert!(sound.len() == 2 && !sound.contains(&cluster.machines[sick].id), "{sound:?}");
        assert!(status.confirmed && status.sound.is_empty());
        let is_hung = cluster.machines[sick].write_ms == HUNG_MS;
        assert_eq!(status.troubles.contains(&Trouble::DiskHung), is_hung);
    }
}

#[test]
fn two_full_disks_keep_their_confirmations_beside_one_rebooted_replica() {
    let mut cluster = Cluster::running(5, 1);
    let [leader, _, rebooted, a, b] = cluster.cast();
    fill(&mut cluster, a);
    fill(&mut cluster, b);
    cluster.cut_power(rebooted);
    cluster.start(rebooted);
    cluster.run(3000);
    cluster.write(20);
    cluster.is_writing = false;
    assert_fresh_reads_are_served(&mut cluster);
    cluster.kill(cluster.leader().unwrap_or(leader));
    [a, b].iter().for_each(|&it| cluster.machines[it].disk.set_capacity(None));
    cluster.until("the rebooted one counts", 10_000, |it| it.status(rebooted).confirmed);
    cluster.write(20);
}

#[test]
fn writes_go_on_beside_two_full_disks_while_the_others_reboot_in_turn() {
    for seed in 0..6 {
        let mut cluster = Cluster::running(5, seed);
        let [rest @ .., a, b] = cluster.cast();
        fill(&mut cluster, a);
        fill(&mut cluster, b);
        let incarnation = cluster.status(a).incarnation;
        if seed % 2 == 1 {
            cluster.kill(b);
        }
        for machine in rest.into_iter().rev() {
            cluster.cut_power(machine);
            cluster.start(machine);
            cluster.until("it counts", 3000, |it| it.status(machine).confirmed);
            cluster.write(20);
        }
        assert_eq!(cluster.status(a).incarnation, incarnation);
        cluster.heal_and_check();
    }
}

#[test]
fn a_full_leader_pledges_itself() {
    let mut cluster = Cluster::running(3, 1);
    let [leader, rebooted, ..] = cluster.cast();
    cluster.cut_power(rebooted);
    fill(&mut cluster, leader);
    assert_eq!(cluster.leader(), Some(leader));
    cluster.start(rebooted);
    cluster.until("it counts", 3000, Cluster::all_confirmed);
    cluster.write(20);
    cluster.heal_and_check();
}
