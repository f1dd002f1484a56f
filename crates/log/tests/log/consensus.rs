//! Elections, commits and reads when disks keep their word. Times are simulated.

use std::time::Duration;

use daybook_format::LinkName;
use daybook_format::protocol::{FromLog, ToLog};
use daybook_log::{Input, Role, Sizes};

use crate::cluster::Cluster;
use crate::proposals::Script;

/// The longest gap between a client's acknowledgements, across a fault to the leader.
fn longest_wait_ms(seed: u64, fault: impl Fn(&mut Cluster, usize)) -> u64 {
    let mut cluster = Cluster::running(5, seed);
    cluster.run(seed * 7);
    let leader = cluster.leader().unwrap();
    fault(&mut cluster, leader);
    cluster.run(2000);
    cluster.write(20);
    let gaps = cluster.clients.iter().flat_map(|client| client.acknowledged_ms.windows(2));
    gaps.map(|pair| pair[1] - pair[0]).max().unwrap()
}

#[test]
fn clients_wait_briefly_for_a_killed_paused_or_cut_off_leader() {
    for seed in 0..8 {
        assert!(longest_wait_ms(seed, Cluster::kill) <= 300);
        assert!(longest_wait_ms(seed, |it, leader| it.machines[leader].is_paused = true) <= 1000);
        assert!(longest_wait_ms(seed, |it, leader| it.split(&[leader])) <= 1000);
    }
}

/// Pauses a machine, which has told the others that it may be silent for four seconds.
fn begin_large_work(cluster: &mut Cluster, busy: usize) {
    cluster.machines[busy].is_paused = true;
    // Its earlier messages arrive first, as they do on a connection.
    cluster.run(20);
    let id = cluster.machines[busy].id;
    for other in (0..5).filter(|&other| other != busy) {
        cluster.give(other, Input::PeerBusy(id, Duration::from_secs(4)));
    }
}

#[test]
fn a_leader_that_projections_have_lost_gives_way_while_a_large_entry_is_still_announced() {
    let mut cluster = Cluster::quiet(5, 3, Sizes::default());
    let [leader, follower, ..] = cluster.cast();
    let (term, id) = (cluster.status(leader).term, cluster.machines[follower].id);
    for _ in 0..30 {
        if cluster.leader() == Some(leader) {
            cluster.give(leader, Input::PeerBusy(id, Duration::from_millis(500)));
        }
        cluster.send(follower, ToLog::Stranded { term });
        cluster.run(100);
    }
    assert_eq!(cluster.leader(), Some(follower));
}

#[test]
fn announced_work_causes_no_election() {
    let mut cluster = Cluster::running(5, 3);
    let [leader, a, b, c, _] = cluster.cast();
    let term = cluster.status(leader).term;
    for busy in [&[leader][..], &[a, b, c]] {
        busy.iter().for_each(|&it| begin_large_work(&mut cluster, it));
        cluster.run(3500);
        busy.iter().for_each(|&it| cluster.machines[it].is_paused = false);
        cluster.write(10);
        assert_eq!((cluster.leader(), cluster.status(leader).term), (Some(leader), term));
    }
}

#[test]
fn announced_work_allows_only_so_much_silence_and_no_death() {
    let waited_ms = |fault: fn(&mut Cluster, usize)| {
        let mut cluster = Cluster::running(5, 3);
        let old = cluster.leader().unwrap();
        begin_large_work(&mut cluster, old);
        fault(&mut cluster, old);
        cluster.until("another leads", 5000, |it| it.leader().is_some_and(|new| new != old))
    };
    assert!(waited_ms(|_, _| {}) > 4000);
    assert!(waited_ms(Cluster::kill) < 300);
    let pause_later = |cluster: &mut Cluster, leader: usize| {
        cluster.machines[leader].is_paused = false;
        cluster.write(10);
        cluster.machines[leader].is_paused = true;
    };
    assert!(waited_ms(pause_later) < 1000);
}

#[test]
fn a_stopping_leader_hands_over_at_once() {
    let mut cluster = Cluster::running(5, 1);
    let old = cluster.leader().unwrap();
    cluster.give(old, Input::HandOver);
    cluster.until("another leads", 30, |it| it.leader().is_some_and(|new| new != old));
    cluster.is_writing = false;
    cluster.until("it may stop", 100, |it| it.replica(old).can_stop());
}

#[test]
fn the_lead_goes_to_a_chosen_replica_before_what_is_in_flight_has_committed() {
    let mut cluster = Cluster::running(5, 1);
    let [old, _, _, heir, _] = cluster.cast();
    cluster.machines.iter_mut().for_each(|machine| machine.write_ms = 100);
    cluster.until("an entry is in flight", 500, |it| it.status(old).last > it.status(old).commit);
    cluster.give(old, Input::HandOverTo(cluster.machines[heir].id));
    cluster.until("the heir stands", 500, |it| it.status(heir).role == Role::Candidate);
    assert!(cluster.status(heir).last > cluster.history.tip().position);
    cluster.until("the heir leads", 500, |it| it.leader() == Some(heir));
    cluster.heal_and_check();
}

#[test]
fn a_handover_to_a_dead_replica_changes_nothing() {
    let mut cluster = Cluster::running(5, 1);
    let [old, heir, ..] = cluster.cast();
    let term = cluster.status(old).term;
    cluster.kill(heir);
    cluster.give(old, Input::HandOverTo(cluster.machines[heir].id));
    cluster.run(1000);
    cluster.write(20);
    assert_eq!((cluster.leader(), cluster.status(old).term), (Some(old), term));
}

#[test]
fn a_leader_with_a_slow_disk_does_not_slow_commits() {
    let mut cluster = Cluster::quiet(5, 2, Sizes::default());
    let mut script = Script::new(&mut cluster);
    cluster.machines[script.leader].write_ms = 5000;
    let position = script.put(&mut cluster, b"key", b"value");
    assert!(cluster.history.tip().position >= position);
    assert!(cluster.replica(script.leader).durable().position < position);
}

#[test]
fn stalls_and_false_hints_cause_no_election() {
    let mut cluster = Cluster::running(5, 3);
    let [leader, a, b, ..] = cluster.cast();
    let (term, leader_id) = (cluster.status(leader).term, cluster.machines[leader].id);
    for stalled in [&[a][..], &[a, b], &[0, 1, 2, 3, 4]] {
        stalled.iter().for_each(|&it| cluster.machines[it].is_paused = true);
        cluster.run(3000);
        stalled.iter().for_each(|&it| cluster.machines[it].is_paused = false);
        cluster.write(10);
    }
    cluster.give(a, Input::PeerDisconnected(leader_id));
    cluster.split(&[b]);
    cluster.run(3000);
    cluster.heal_and_check();
    assert_eq!(cluster.status(leader).term, term);
}

#[test]
fn writes_go_on_with_two_dead_and_stop_with_three() {
    let mut cluster = Cluster::running(5, 4);
    let [leader, a, b, ..] = cluster.cast();
    cluster.kill(leader);
    cluster.kill(a);
    cluster.write(50);
    cluster.kill(b);
    cluster.run(20);
    let tip = cluster.history.tip();
    cluster.run(3000);
    assert_eq!((cluster.history.tip(), cluster.leader()), (tip, None));
    cluster.start(a);
    cluster.write(50);
}

/// The cluster checks that no feed or commit point ever includes one of them.
#[test]
fn a_deposed_leaders_3000_uncommitted_entries_are_never_exposed() {
    let mut cluster = Cluster::quiet(5, 5, Sizes::default());
    let [old, ally, ..] = cluster.cast();
    cluster.split(&[old, ally]);
    for process in 0..3000 {
        cluster.send(old, ToLog::OpenLink(LinkName { process, count: 1 }));
    }
    cluster.run(20);
    assert!(cluster.status(ally).durable.since(cluster.history.tip().position) >= 3000);
    cluster.clients.push(crate::client::Client::new(u64::MAX));
    cluster.write(50);
    cluster.weather.duplication = 0.3;
    cluster.weather.delay = 0.3;
    cluster.split(&[]);
    cluster.run(3000);
    cluster.heal_and_check();
    assert!(cluster.history.tip().position.get() < 3000);
}

#[test]
fn old_heartbeat_replies_confirm_no_read() {
    let mut cluster = Cluster::running(5, 6);
    let old = cluster.leader().unwrap();
    cluster.tap = Some((old, Vec::new()));
    cluster.run(200);
    let (_, replies) = cluster.tap.take().unwrap();
    cluster.machines[old].is_paused = true;
    cluster.split(&[old]);
    cluster.run(1000);
    cluster.write(10);

    cluster.send(old, ToLog::AskCommit { ask: 1 });
    cluster.machines[old].is_paused = false;
    cluster.run(2);
    assert_eq!(cluster.status(old).role, Role::Leader);
    replies
        .into_iter()
        .for_each(|(from, message)| cluster.give(old, Input::Peer { from, message }));
    cluster.run(2000);
    assert!(matches!(cluster.heard[..], [FromLog::NotLeader(_)]), "{:?}", cluster.heard);
}
