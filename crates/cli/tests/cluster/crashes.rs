//! Nodes die under load. That may cost time, but never an acknowledged write.

use std::fs;
use std::path::Path;

use daybook_node::report::NodeState;
use rustix::process::kill_process;

use crate::harness::{Cluster, Ledger, Record, Signal, until};

const BOTH: &[&str] = &["proj1", "proj2"];

pub fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir(to).unwrap();
    for file in fs::read_dir(from).unwrap().flatten() {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[tokio::test]
async fn every_acknowledged_write_outlives_sigkill_of_everything() {
    let mut cluster = Cluster::up(5, 2).await;
    let ledger = Ledger::start(&cluster, BOTH).await;
    for reboot in [false, true] {
        cluster.kill_everything().await;
        if reboot {
            cluster.lose_markers();
        }
        cluster.start_up("").await;
        ledger.await_progress().await;
    }
    ledger.stop().await.check(&cluster).await;
}

#[tokio::test]
async fn writes_go_on_with_two_log_replicas_dead_and_are_refused_with_three() {
    let mut cluster = Cluster::up(5, 2).await;
    let ledger = Ledger::start(&cluster, BOTH).await;
    let mut dead = Vec::new();
    for _ in 0..2 {
        dead.push(cluster.leader().await);
        cluster.signal(dead.last().unwrap(), Signal::KILL).await;
        ledger.await_progress().await;
    }
    ledger.record().assert_no_errors();

    // A follower, so that the leader lives on without a majority.
    let leader = cluster.leader().await;
    let mut logs = (1..=5).map(|number| format!("log{number}"));
    dead.push(logs.find(|log| *log != leader && !dead.contains(log)).unwrap());
    cluster.signal(&dead[2], Signal::KILL).await;
    let first_doomed = ledger.record().last_id() + 1;
    let is_refused = |record: &Record| record.refused.range(first_doomed..).next().is_some();
    let record = until("a refusal", async || Some(ledger.record()).filter(is_refused)).await;
    assert_eq!(record.acknowledged.range(first_doomed..).next(), None);
    assert!(record.refused.values().all(|code| code == "YD003"), "{:?}", record.refused);
    let status = cluster.run("status").await;
    assert!(status.contains("Writes are stopped: 2 of 5 log replicas run"), "{status}");

    cluster.start(&dead[0]);
    ledger.await_progress().await;
    ledger.stop().await.check(&cluster).await;
}

#[tokio::test]
async fn clients_see_no_error_when_the_leader_is_paused() {
    let cluster = Cluster::up(3, 2).await;
    let ledger = Ledger::start(&cluster, BOTH).await;
    let leader = cluster.pid(&cluster.leader().await).await;
    kill_process(leader, Signal::STOP).unwrap();
    ledger.await_progress().await;
    kill_process(leader, Signal::CONT).unwrap();
    cluster.await_whole().await;
    ledger.await_progress().await;
    let record = ledger.stop().await;
    record.assert_no_errors();
    record.check(&cluster).await;
}

#[tokio::test]
async fn nodes_that_come_back_with_empty_or_old_disks_refill_themselves() {
    let mut cluster = Cluster::up(5, 2).await;
    let ledger = Ledger::start(&cluster, BOTH).await;
    let (dir, old) = (cluster.dir(), cluster.scratch().join("old"));
    cluster.signal("log2", Signal::KILL).await;
    copy_folder(&dir.join("log2"), &old);
    cluster.start("log2");
    cluster.await_whole().await;
    ledger.await_progress().await;

    for name in ["log1", "log2", "proj2"] {
        cluster.signal(name, Signal::KILL).await;
        fs::remove_dir_all(dir.join(name)).unwrap();
    }
    fs::rename(old, dir.join("log2")).unwrap();
    ledger.await_progress().await;
    ["log1", "log2", "proj2"].into_iter().for_each(|name| cluster.start(name));
    cluster.await_whole().await;

    // Now the refilled replicas are most of what is left.
    cluster.signal("log3", Signal::KILL).await;
    cluster.signal("log4", Signal::KILL).await;
    ledger.await_progress().await;
    ledger.stop().await.check(&cluster).await;
}

#[tokio::test]
async fn a_projection_that_is_ahead_of_a_rolled_back_log_stops_and_keeps_its_data() {
    let mut cluster = Cluster::up(1, 2).await;
    let (dir, old) = (cluster.dir(), cluster.scratch().join("old"));
    cluster.signal("log1", Signal::TERM).await;
    copy_folder(&dir.join("log1"), &old);
    cluster.start("log1");
    Ledger::start(&cluster, &["proj1"]).await.stop().await;

    cluster.signal("log1", Signal::KILL).await;
    fs::remove_dir_all(dir.join("log1")).unwrap();
    fs::rename(old, dir.join("log1")).unwrap();
    // As after a reboot. With its marker, the replica itself would refuse to start.
    cluster.lose_markers();
    cluster.start("log1");
    cluster.await_state("proj1", NodeState::Failed).await;
    assert!(cluster.target(&["proj1"]).connect().await.is_err());
    assert!(cluster.run("status").await.contains("Its data is kept as evidence"));
}
