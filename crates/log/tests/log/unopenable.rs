//! A vote or an open segment whose inode is damaged.

use daybook_disk::{Disk, SimDisk};
use daybook_format::ClusterId;
use daybook_log::{Sizes, Trouble};

use crate::cluster::Cluster;
use crate::sick_disks::fill;

/// Spoils the last file whose name ends so, and returns that name.
fn spoil(cluster: &mut Cluster, machine: usize, ending: &str, reboots: bool) -> String {
    if reboots {
        cluster.cut_power(machine)
    } else {
        cluster.kill(machine)
    }
    let disk = &cluster.machines[machine].disk;
    let name = disk.list().unwrap().into_iter().rfind(|it| it.ends_with(ending)).unwrap();
    disk.spoil_inode(&name).unwrap();
    cluster.try_start(machine).unwrap();
    name
}

#[test]
fn the_file_is_set_aside_and_the_others_mend_the_replica() {
    for seed in 0..24 {
        let mut cluster = Cluster::running(3, seed);
        cluster.write(100);
        let (victim, ending) = (seed as usize % 3, ["vote", ".open"][seed as usize % 2]);
        let name = spoil(&mut cluster, victim, ending, seed >= 12);
        cluster.until("it counts again", 5000, Cluster::all_confirmed);
        assert!(cluster.machines[victim].disk.list().unwrap().contains(&format!("{name}.aside")));
        cluster.write(20);
        cluster.heal_and_check();
    }
}

#[test]
fn nothing_is_set_aside_until_the_others_have_a_quorum() {
    let mut cluster = Cluster::running(5, 1);
    let [_, a, b, absent, _] = cluster.cast();
    cluster.kill(absent);
    let files = [a, b].map(|it| (it, spoil(&mut cluster, it, ".open", true)));
    cluster.run(10_000);
    for (machine, file) in files {
        assert!(cluster.machines[machine].disk.list().unwrap().contains(&file));
        assert_eq!(cluster.status(machine).troubles, [Trouble::Unopenable { file }]);
    }
    cluster.start(absent);
    cluster.until("all count again", 5000, Cluster::all_confirmed);
    cluster.heal_and_check();
}

#[test]
fn nothing_is_set_aside_while_a_peer_that_completes_the_quorum_lags() {
    for replicas in [3, 5] {
        let mut cluster = Cluster::running(replicas, 1);
        cluster.write(100);
        let cast = cluster.cast();
        let (holders, laggards) = cast[1..replicas].split_at(replicas / 2);
        laggards.iter().for_each(|&it| fill(&mut cluster, it));
        cluster.write(20);
        holders.iter().for_each(|&it| _ = spoil(&mut cluster, it, ".open", false));
        cluster.run(10_000);
        for &machine in holders {
            assert!(matches!(cluster.status(machine).troubles[..], [Trouble::Unopenable { .. }]));
        }
        // The leader's disk is lost, and the fault passes.
        cluster.swap_disk(cast[0], SimDisk::new(0));
        holders.iter().for_each(|&it| cluster.swap_disk(it, cluster.machines[it].disk.copy(0)));
        cluster.heal_and_check();
    }
}

#[test]
fn a_vote_is_replaced_by_one_as_late_even_with_no_leader() {
    for (seed, reboots) in (0..8).map(|seed| (seed, seed % 2 == 0)) {
        let mut cluster = Cluster::running(5, seed);
        let before = cluster.status(0);
        (0..5).for_each(|it| cluster.kill(it));
        let spoiled = 0..if seed < 4 { 1 } else { 5 };
        spoiled.for_each(|it| _ = spoil(&mut cluster, it, "vote", reboots));
        cluster.until("it takes part", 6000, |it| it.status(0).incarnation.is_some());
        let after = cluster.status(0);
        assert!(after.durable >= before.durable);
        if reboots {
            assert!(after.term > before.term && !after.confirmed);
        } else {
            assert_eq!((after.term, after.incarnation), (before.term, before.incarnation));
        }
        cluster.heal_and_check();
    }
}

/// Had the power failed everywhere when D and E lost it, all five would see just what they see here,
/// and could do without A's segment. Here two disks are old, which is allowed, and only it has the writes.
#[test]
fn after_a_power_cut_nobody_can_know_that_a_segment_is_spare() {
    let mut cluster = Cluster::running(5, 4);
    let [a, b, c, d, e] = cluster.cast();
    [d, e].into_iter().for_each(|machine| cluster.cut_power(machine));
    let earlier = [b, c].map(|machine| (machine, cluster.machines[machine].disk.copy(0)));
    let names = cluster.machines[a].disk.list().unwrap();
    cluster.machines[a].is_upkeep_held = true;
    let had = cluster.status(a).last;
    cluster.until("more is saved", 1000, |it| it.history.tip().position > had);
    assert_eq!(cluster.machines[a].disk.list().unwrap(), names);

    spoil(&mut cluster, a, ".open", true);
    [b, c].into_iter().for_each(|machine| cluster.cut_power(machine));
    earlier.into_iter().for_each(|(machine, disk)| cluster.swap_disk(machine, disk));
    [d, e].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run(20_000);
    assert_eq!(cluster.leader(), None);
    assert!([b, c, d, e].iter().all(|&machine| cluster.status(machine).durable <= had));
    cluster.swap_disk(a, cluster.machines[a].disk.copy(0));
    cluster.heal_and_check();
}

#[test]
fn a_replaced_process_vouches_for_nothing() {
    let mut cases = 0;
    for seed in 0..12 {
        let mut cluster = Cluster::running(3, seed);
        let [leader, victim, doubled, ..] = cluster.cast();
        let (id, old) =
            (cluster.machines[doubled].id, cluster.status(doubled).incarnation.unwrap());
        cluster.double(doubled, SimDisk::new(0));
        cluster.split(&[3]);
        cluster.until("it is retired", 5000, |it| it.replica(leader).has_retired(id, old));
        // The old process takes all that is sent to its successor, whose disk then fills.
        cluster.split(&[]);
        cluster.until("the successor is confirmed", 5000, Cluster::all_confirmed);
        fill(&mut cluster, doubled);
        cluster.is_writing = false;
        cluster.run(1000);
        let last = cluster.status(leader).last;
        if cluster.status(3).durable == last && cluster.status(doubled).durable < last {
            cases += 1;
            spoil(&mut cluster, victim, ".open", false);
            cluster.run(10_000);
            assert!(matches!(cluster.status(victim).troubles[..], [Trouble::Unopenable { .. }]));
        }
    }
    assert!(cases > 0, "the old process never held more than its successor");
}

#[test]
fn a_full_disk_replaces_its_vote_and_keeps_its_ceiling() {
    let mut cluster = Cluster::running(3, 2);
    // The first jump in the term makes the full disk raise its ceiling, which the second needs.
    for victim in [0, 2] {
        cluster.machines[2].disk.set_capacity(Some(0));
        let before = cluster.status(victim).term;
        (0..3).for_each(|it| cluster.cut_power(it));
        (0..3).filter(|&it| it != victim).for_each(|it| cluster.start(it));
        spoil(&mut cluster, victim, "vote", true);
        cluster.until("there is a leader", 8000, |it| it.leader().is_some());
        cluster.run(500);
        assert!((0..3).all(|it| cluster.status(it).term.0 > before.0 + 2048));
    }
    cluster.heal_and_check();
}

#[test]
fn a_ceiling_that_found_no_room_is_made_once_there_is_some() {
    let mut cluster = Cluster::running(3, 3);
    let has_both = |cluster: &Cluster| {
        let size = |name| cluster.machines[2].disk.open(name).and_then(|it| it.size()).unwrap_or(0);
        size("ceiling") > 0 && size("vote.room") > 0
    };
    cluster.kill(2);
    for name in ["ceiling", "vote.room"] {
        cluster.machines[2].disk.remove(name).unwrap();
    }
    cluster.machines[2].disk.set_capacity(Some(0));
    cluster.start(2);
    cluster.run(5000);
    assert!(!has_both(&cluster));
    cluster.machines[2].disk.set_capacity(None);
    cluster.until("it has both", 3000, has_both);
}

#[test]
fn with_no_ceiling_the_markers_vote_is_taken_only_in_this_clusters_folder() {
    let mut cluster = Cluster::running(3, 4);
    let before = cluster.status(0);
    (0..3).for_each(|it| cluster.kill(it));
    let foreign = Cluster::installed(ClusterId([9; 16]), 3, 4, Sizes::default()).started();
    cluster.machines[1].disk = foreign.machines[1].disk.copy(0);
    for machine in [0, 1] {
        _ = cluster.machines[machine].disk.remove("ceiling");
        spoil(&mut cluster, machine, "vote", false);
    }
    cluster.run(8000);
    assert_eq!(cluster.status(0).incarnation, before.incarnation);
    assert_eq!(cluster.status(1).troubles, [Trouble::Unopenable { file: "vote".into() }]);
}
