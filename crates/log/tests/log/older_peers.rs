//! Beside 0.5.0, which gives no pledge, a replica that cannot write makes way for a rebooted one.

use daybook_log::Sizes;

use crate::cluster::Cluster;
use crate::old_disks::stays_leaderless;
use crate::sick_disks::hang;

#[test]
fn a_disk_that_is_only_slow_keeps_its_confirmation() {
    let mut cluster = Cluster::quiet(3, 1, Sizes::tiny());
    cluster.speaks_as_older = true;
    let [_, rebooted, slow, ..] = cluster.cast();
    let incarnation = cluster.status(slow).incarnation;
    cluster.machines[slow].write_ms = 1900;
    cluster.cut_power(rebooted);
    cluster.start(rebooted);
    assert!(cluster.until("it counts", 6000, Cluster::all_confirmed) > 1500);
    assert_eq!(cluster.status(slow).incarnation, incarnation);
}

#[test]
fn a_slow_disk_stays_confirmed_if_the_replica_that_would_replace_it_has_just_died() {
    let obstructed = || {
        let mut cluster = Cluster::running(3, 2);
        cluster.speaks_as_older = true;
        let [_, rebooted, slow, ..] = cluster.cast();
        hang(&mut cluster, slow);
        cluster.cut_power(rebooted);
        cluster.start(rebooted);
        (cluster, rebooted, slow)
    };
    let (mut cluster, _, slow) = obstructed();
    let ms = cluster.until("it makes way", 6000, |it| !it.status(slow).confirmed);
    let (mut cluster, rebooted, slow) = obstructed();
    cluster.run(ms - 20);
    cluster.kill(rebooted);
    cluster.run(2000);
    assert!(cluster.status(slow).confirmed);
}

/// V and W answer the leader but hold nothing new. If those answers could commit the entry that
/// names S's replacement, the old S could later elect V or W without it. So it waits until both
/// have given up their confirmations, which they do only for two others.
#[test]
fn confirmed_replicas_that_only_answer_do_not_commit_incarnations() {
    for makes_way in [false, true] {
        let mut cluster = Cluster::quiet(5, 7, Sizes::tiny());
        cluster.speaks_as_older = true;
        let [_, s, other, v, w] = cluster.cast();
        cluster.run(100);
        let before = cluster.history.tip();
        cluster.machines[v].write_ms = 60_000;
        cluster.machines[w].write_ms = 60_000;
        cluster.double(s, cluster.machines[s].disk.copy(0));
        cluster.split(&[5]);
        cluster.run(4000);
        assert!(cluster.status(s).durable > before.position);
        assert_eq!(cluster.history.tip(), before);
        if makes_way {
            cluster.cut_power(other);
            cluster.start(other);
            cluster.until("it commits", 3000, |it| it.history.tip() != before);
        }
        // They restart with sound disks, and without the entry that they had only in memory.
        cluster.split(&[5, v, w]);
        for machine in [v, w] {
            cluster.kill(machine);
            cluster.machines[machine].write_ms = 1;
            cluster.start(machine);
        }
        if makes_way {
            stays_leaderless(&mut cluster, &[5, v, w]);
            assert!(!cluster.status(v).confirmed && !cluster.status(w).confirmed);
        } else {
            cluster.until("they elect", 3000, |it| {
                it.leader().is_some_and(|m| [5, v, w].contains(&m))
            });
        }
    }
}
