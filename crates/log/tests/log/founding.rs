//! A cluster's first election, and disks that are installed again from their bundles.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_format::{Body, ClusterId, Position};
use daybook_log::{Genesis, Input, LogBuilder, LogReader, Sizes, Trouble};

use crate::cluster::{CLUSTER, Cluster, OTHER_CLUSTER};

/// The folder that `restore` makes of the first `position` entries on `old`.
pub fn restore(old: &SimDisk, position: u64, cluster: ClusterId, replicas: usize) -> SimDisk {
    let (old, disk) = (LogReader::open(Arc::new(old.copy(0))).unwrap(), SimDisk::new(0));
    let mut builder = LogBuilder::new(Arc::new(disk.clone()), Sizes::tiny()).unwrap();
    let (mut after, last) = (Position::ORIGIN, Position::new(position));
    while after < last {
        after = builder.append(&old.entries(after, last).unwrap().entries).unwrap().position;
    }
    builder.finish(Genesis { cluster, replicas, body: Body::EMPTY }).unwrap();
    disk
}

/// A cluster that has not run, made from this bundle.
pub fn unpacked(bundle: &SimDisk, replicas: usize, seed: u64) -> Cluster {
    let mut cluster = Cluster::installed(CLUSTER, replicas, seed, Sizes::tiny());
    cluster.machines.iter_mut().for_each(|machine| machine.disk = bundle.copy(seed));
    cluster
}

/// Clusters that have not run, after `init` and after `restore`, each with its bundle.
fn new_clusters() -> impl Iterator<Item = (Cluster, SimDisk)> {
    let mut old = Cluster::installed(OTHER_CLUSTER, 1, 1, Sizes::tiny()).started().with_clients();
    old.write(200);
    let shapes = [3, 5].into_iter().flat_map(|replicas| [(replicas, 0), (replicas, 150)]);
    shapes.map(move |(replicas, position)| {
        let bundle = restore(&old.machines[0].disk, position, CLUSTER, replicas);
        (unpacked(&bundle, replicas, 2), bundle)
    })
}

fn reinstall(cluster: &mut Cluster, machine: usize, bundle: &SimDisk) {
    cluster.cut_power(machine);
    cluster.swap_disk(machine, bundle.copy(0));
}

fn reboot_all(cluster: &mut Cluster) {
    (0..cluster.replicas).for_each(|machine| cluster.cut_power(machine));
    (0..cluster.replicas).for_each(|machine| cluster.start(machine));
}

/// Starts a new cluster, and returns its first leader before any other has heard from it.
fn elect_first_leader(cluster: &mut Cluster) -> usize {
    (0..cluster.replicas).for_each(|machine| cluster.start(machine));
    cluster.until("one leads", 3000, |it| it.leader().is_some());
    cluster.leader().unwrap()
}

fn assert_never_led(cluster: &mut Cluster, witness: usize) {
    for _ in 0..3000 {
        cluster.run(1);
        assert_eq!(cluster.leader(), None);
    }
    assert!(matches!(cluster.status(witness).troubles[..], [Trouble::MajorityBlank { .. }]));
}

#[test]
fn a_majority_from_bundles_elects_nobody() {
    for (cluster, bundle) in new_clusters() {
        let mut cluster = cluster.started().with_clients();
        let (cast, majority) = (cluster.cast(), cluster.replicas / 2 + 1);
        let (lost, behind) = cast[..cluster.replicas].split_at(majority);
        behind.iter().for_each(|&machine| cluster.kill(machine));
        cluster.write(10);
        let whole = cluster.machines[lost[0]].disk.clone();
        lost.iter().for_each(|&machine| reinstall(&mut cluster, machine, &bundle));
        behind.iter().for_each(|&machine| cluster.start(machine));
        assert_never_led(&mut cluster, behind[0]);

        // They have now heard of later terms, which changes nothing.
        reboot_all(&mut cluster);
        assert_never_led(&mut cluster, lost[0]);

        cluster.swap_disk(lost[0], whole);
        cluster.heal_and_check();
    }
}

#[test]
fn a_deposed_leader_does_not_fill_a_majority_of_lost_disks() {
    for (is_empty, was_far) in [(false, false), (true, false), (false, true), (true, true)] {
        for (cluster, bundle) in new_clusters().filter(|(it, _)| it.replicas == 3) {
            let mut cluster = cluster.started().with_clients();
            let [old, a, b, ..] = cluster.cast();
            if was_far {
                cluster.kill(b);
                cluster.write(400);
                cluster.start(b);
            }
            cluster.split(&[old]);
            cluster.machines[old].is_paused = true;
            cluster.write(10);
            let whole = cluster.machines[a].disk.clone();
            let blank = if is_empty { SimDisk::new(0) } else { bundle };
            [a, b].into_iter().for_each(|machine| cluster.kill(machine));
            [a, b].into_iter().for_each(|machine| reinstall(&mut cluster, machine, &blank));
            cluster.split(&[]);
            cluster.machines[old].is_paused = false;
            // Its own long pause earns it time, as a busy spell does.
            for _ in 0..10 {
                cluster.give(old, Input::WasBusy);
                cluster.run(100);
            }
            cluster.run(2000);
            assert_never_led(&mut cluster, old);
            cluster.swap_disk(a, whole);
            cluster.heal_and_check();
        }
    }
}

#[test]
fn a_minority_from_bundles_is_filled_again() {
    for (cluster, bundle) in new_clusters() {
        let mut cluster = cluster.started().with_clients();
        (0..cluster.replicas).for_each(|machine| cluster.cut_power(machine));
        (0..cluster.replicas / 2).for_each(|machine| reinstall(&mut cluster, machine, &bundle));
        cluster.heal_and_check();
    }
}

#[test]
fn a_cluster_starts_though_its_first_leader_died_with_the_only_copy_of_its_entry() {
    for (mut cluster, _) in new_clusters() {
        let leader = elect_first_leader(&mut cluster);
        let others: Vec<_> = (0..cluster.replicas).filter(|&it| it != leader).collect();
        let genesis = cluster.status(others[0]).last;
        others.iter().for_each(|&machine| cluster.cut_power(machine));
        cluster.until("its entry is synced", 100, |it| it.status(leader).durable > genesis);
        cluster.run(10);
        reboot_all(&mut cluster);
        assert!(others.iter().all(|&machine| cluster.status(machine).last == genesis));
        cluster.with_clients().heal_and_check();
    }
}

/// Its disk has no entry that a bundle lacks, yet only one disk has been lost.
#[test]
fn a_replica_that_only_ever_voted_is_not_taken_for_a_lost_one() {
    for (mut cluster, bundle) in new_clusters().filter(|(it, _)| it.replicas == 3) {
        let leader = elect_first_leader(&mut cluster);
        let (slow, genesis) = ((leader + 1) % 3, cluster.status(leader).commit);
        cluster.machines[slow].write_ms = 60_000;
        let mut cluster = cluster.with_clients();
        assert_eq!(cluster.status(slow).durable, genesis);
        cluster.machines[slow].write_ms = 1;
        reinstall(&mut cluster, leader, &bundle);
        reboot_all(&mut cluster);
        cluster.heal_and_check();
    }
}
