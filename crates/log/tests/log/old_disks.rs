//! The old-disk rule: disks that come back empty or as an earlier copy, and doubled processes.

use daybook_disk::SimDisk;
use daybook_log::{Sizes, Trouble};

use crate::cluster::Cluster;

pub fn stays_leaderless(cluster: &mut Cluster, among: &[usize]) {
    for _ in 0..3000 {
        cluster.run(1);
        assert!(cluster.leader().is_none_or(|leader| !among.contains(&leader)));
    }
}

/// A, B and C commit; C's disk is replaced; C, D and E must not elect without those writes.
fn three_cannot_forget_a_commit(replace: impl Fn(&mut Cluster, usize, SimDisk)) {
    let mut cluster = Cluster::running(5, 1);
    let [a, b, c, d, e] = cluster.cast();
    let earlier = cluster.machines[c].disk.copy(0);
    cluster.split(&[d, e]);
    cluster.write(30);
    cluster.split(&[a, b]);
    replace(&mut cluster, c, earlier);
    stays_leaderless(&mut cluster, &[c, d, e]);
    let troubles = cluster.status(d).troubles;
    assert!(
        matches!(&troubles[..], [Trouble::NoQuorum { unconfirmed, .. }] if unconfirmed.len() == 1)
    );
    cluster.heal_and_check();
}

#[test]
fn a_wiped_replica_cannot_deny_what_it_acknowledged() {
    three_cannot_forget_a_commit(|cluster, c, _| cluster.swap_disk(c, SimDisk::new(0)));
}

#[test]
fn the_marker_exposes_an_old_copy() {
    three_cannot_forget_a_commit(Cluster::swap_disk);
}

#[test]
fn an_old_copy_after_a_reboot_is_not_trusted() {
    three_cannot_forget_a_commit(|cluster, c, earlier| {
        cluster.cut_power(c);
        cluster.swap_disk(c, earlier);
    });
}

#[test]
fn an_old_copy_catches_up_under_the_same_leader() {
    let mut cluster = Cluster::running(5, 2);
    let [leader, follower, ..] = cluster.cast();
    let (earlier, before) = (cluster.machines[follower].disk.copy(0), cluster.status(follower));
    cluster.write(300);
    cluster.swap_disk(follower, earlier);
    assert!(!cluster.status(follower).confirmed);
    cluster.heal_and_check();
    assert_ne!(cluster.status(follower).incarnation, before.incarnation);
    assert_eq!(cluster.status(leader).term, before.term);
}

#[test]
fn restarted_processes_keep_their_hard_state() {
    let mut cluster = Cluster::running(5, 3);
    (0..5).for_each(|machine| cluster.kill(machine));
    (0..3).for_each(|machine| cluster.start(machine));
    cluster.write(20);
}

#[test]
fn after_a_power_cut_four_wait_and_five_elect() {
    let mut cluster = Cluster::running(5, 4);
    (0..5).for_each(|machine| cluster.cut_power(machine));
    (0..4).for_each(|machine| cluster.start(machine));
    stays_leaderless(&mut cluster, &[0, 1, 2, 3]);
    cluster.swap_disk(4, SimDisk::new(0));
    cluster.heal_and_check();
}

/// Had the power failed everywhere when D and E lost it, B to E would start with these very disks,
/// and hold every write. Here two of them are old, which is allowed, and they lack saved writes.
#[test]
fn four_rebooted_replicas_cannot_know_that_they_hold_every_write() {
    let mut cluster = Cluster::running(5, 4);
    let [a, b, c, d, e] = cluster.cast();
    [d, e].into_iter().for_each(|machine| cluster.cut_power(machine));
    let earlier = [b, c].map(|machine| (machine, cluster.machines[machine].disk.copy(0)));
    cluster.write(100);
    let saved = cluster.history.tip().position;

    [a, b, c].into_iter().for_each(|machine| cluster.cut_power(machine));
    earlier.into_iter().for_each(|(machine, disk)| cluster.swap_disk(machine, disk));
    [d, e].into_iter().for_each(|machine| cluster.start(machine));
    stays_leaderless(&mut cluster, &[b, c, d, e]);
    assert!([b, c, d, e].iter().all(|&machine| cluster.status(machine).durable < saved));
    cluster.heal_and_check();
}

#[test]
fn nobody_waits_for_a_blank_disk_to_fill() {
    let mut cluster = Cluster::running(5, 5);
    cluster.write(500);
    (0..5).for_each(|machine| cluster.cut_power(machine));
    cluster.machines[4].write_ms = 200;
    cluster.swap_disk(4, SimDisk::new(0));
    (0..4).for_each(|machine| cluster.start(machine));
    cluster.run(50);
    cluster.write(10);
    assert!(cluster.status(4).durable.get() < 400 && !cluster.status(4).confirmed);
}

#[test]
fn three_blank_disks_never_elect() {
    let mut cluster = Cluster::running(5, 6);
    (0..5).for_each(|machine| cluster.kill(machine));
    (0..3).for_each(|machine| cluster.swap_disk(machine, SimDisk::new(0)));
    (3..5).for_each(|machine| cluster.start(machine));
    stays_leaderless(&mut cluster, &[0, 1, 2, 3, 4]);
    assert!(matches!(cluster.status(4).troubles[..], [Trouble::MajorityBlank { .. }]));
}

/// V and W hold nothing new, and their pledges commit the entry that names S's replacement. The old
/// S must not later make a quorum with them. Without that entry, the same three do elect.
#[test]
fn pledged_replicas_elect_no_log_without_the_entry() {
    for (seed, are_pledged) in (0..8).map(|seed| (seed, seed % 2 == 1)) {
        let mut cluster = Cluster::quiet(5, seed, Sizes::tiny());
        let [_, s, _, v, w] = cluster.cast();
        cluster.run(100);
        let before = cluster.history.tip();
        cluster.machines[v].write_ms = 60_000;
        cluster.machines[w].write_ms = 60_000;
        cluster.double(s, cluster.machines[s].disk.copy(0));
        cluster.split(&[5]);
        if are_pledged {
            cluster.until("it commits", 3000, |it| it.history.tip() != before);
        }
        // They restart with sound disks, and without the entry that they had only in memory.
        cluster.split(&[5, v, w]);
        cluster.run(10);
        for machine in [v, w] {
            cluster.kill(machine);
            cluster.machines[machine].write_ms = 1;
            cluster.start(machine);
            assert!(cluster.status(machine).confirmed && cluster.replica(machine).last() == before);
        }
        if are_pledged {
            stays_leaderless(&mut cluster, &[5, v, w]);
        } else {
            cluster.until("they elect", 3000, |it| {
                it.leader().is_some_and(|m| [5, v, w].contains(&m))
            });
        }
    }
}

#[test]
fn a_replaced_process_that_still_runs_no_longer_counts() {
    let mut cluster = Cluster::running(5, 8);
    let [leader, a, b, c, d] = cluster.cast();
    cluster.double(b, SimDisk::new(0));
    cluster.split(&[5]);
    cluster.until("the replacement is confirmed", 5000, Cluster::all_confirmed);
    cluster.run(100);
    cluster.split(&[5, c, d]);
    cluster.write(20);
    stays_leaderless(&mut cluster, &[5, c, d]);
    assert!(cluster.leader().is_some_and(|it| [leader, a, b].contains(&it)));
    cluster.heal_and_check();
}

#[test]
fn a_replaced_process_returns_only_when_its_replacement_has_gone() {
    let mut cluster = Cluster::running(5, 9);
    let [_, doubled, ..] = cluster.cast();
    cluster.double(doubled, SimDisk::new(0));
    cluster.split(&[5]);
    cluster.until("the replacement is confirmed", 5000, Cluster::all_confirmed);
    let incarnations = |it: &Cluster| [doubled, 5].map(|machine| it.status(machine).incarnation);
    let before = incarnations(&cluster);
    cluster.split(&[]);
    cluster.run(5000);
    assert_eq!(incarnations(&cluster), before);

    cluster.kill(doubled);
    cluster.until("the old process counts again", 5000, |it| {
        it.status(5).confirmed && it.status(5).incarnation != before[1]
    });
}
