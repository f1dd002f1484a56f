//! `/metrics`, the example alerts, and what the nodes print.

use std::collections::BTreeSet;

use daybook_cluster::{KeyFile, Peer};
use daybook_node::report::NodeState;

use rustix::process::{Signal, kill_process};

use crate::harness::{Cluster, until};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

#[tokio::test]
async fn every_metric_that_an_alert_names_is_served() {
    let cluster = Cluster::up(1, 1).await;
    let mut served = BTreeSet::new();
    for member in cluster.config().roster.node {
        let page = daybook_node::survey::get(&member.address, "/metrics").await.unwrap();
        for line in str::from_utf8(&page).unwrap().lines().filter(|line| !line.starts_with('#')) {
            let (name, value) = line.split_once(' ').unwrap();
            assert!(value.parse::<f64>().is_ok(), "{line}");
            served.extend(name.split('{').next().map(String::from));
        }
    }
    let words = ALERTS.split(|c: char| !c.is_ascii_lowercase() && c != '_');
    let named: BTreeSet<_> =
        words.filter(|word| word.starts_with("daybook_")).map(String::from).collect();
    assert!(named.len() > 10);
    assert_eq!(named.difference(&served).next(), None);
}

#[tokio::test]
async fn metrics_show_clients_waits_and_a_replica_that_hears_no_quorum() {
    let cluster = Cluster::up(3, 1).await;
    let requests = async || cluster.counter("proj1", "daybook_sql_wait_seconds_count").await;
    let before = requests().await;
    cluster.sql("proj1", "SELECT 1").await;
    assert!(requests().await > before);

    let pids = [cluster.pid("log2").await, cluster.pid("log3").await];
    for (signal, expected) in [(Signal::STOP, 1), (Signal::CONT, 0)] {
        pids.iter().for_each(|&pid| kill_process(pid, signal).unwrap());
        let flag = async || cluster.counter("log1", "daybook_log_cut_off").await;
        until("the flag changes", async || (flag().await == expected).then_some(())).await;
    }
}

#[tokio::test]
async fn status_warns_of_markers_that_were_deleted_while_their_replicas_ran() {
    let mut cluster = Cluster::up(3, 1).await;
    let warning = "will count as a lost disk on log1, log2 and log3";
    assert!(!cluster.run("status").await.contains(warning));
    cluster.lose_markers();
    assert!(cluster.run("status").await.contains(warning));
}

#[tokio::test]
async fn nodes_print_no_secret_and_no_record() {
    let cluster = Cluster::up(1, 1).await;
    let client = cluster.connect("proj1").await;
    for sql in [
        "CREATE TABLE t (k TEXT PRIMARY KEY, n INTEGER)",
        "INSERT INTO t VALUES ('private-value', 1)",
        "INSERT INTO t VALUES ('private-value', 2)",
        "INSERT INTO t VALUES ('other', 'private-value')",
        "CREATE ROLE auditor LOGIN PASSWORD 'private-value'",
        "SELECT private-value FROM",
    ] {
        _ = daybook_client::run(&client, sql).await;
    }
    let password = cluster.home().key_text(Peer::Operator, KeyFile::AdminPassword).unwrap();
    let printed = cluster.printed();
    assert_eq!(printed.len(), 3);
    for (path, text) in printed {
        assert!(!text.contains("private-value") && !text.contains(password.trim()), "{path:?}");
    }
}

#[tokio::test]
async fn replicas_do_not_echo_each_others_busy_notices_after_a_large_entry() {
    let cluster = Cluster::up(3, 1).await;
    cluster.sql("proj1", "CREATE TABLE t (k INTEGER PRIMARY KEY, v TEXT)").await;
    let insert = "INSERT INTO t SELECT g, repeat('x', 100000) FROM generate_series(1, 400) g";
    cluster.sql("proj1", insert).await;

    let writes = async || cluster.counter("log1", "daybook_peer_writes_total").await;
    let (started, before) = (std::time::Instant::now(), writes().await);
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let per_second = (writes().await - before) as f64 / started.elapsed().as_secs_f64();
    // A tick's busy notice goes over six connections, a hundred times a second.
    assert!(per_second < 3000.0, "{per_second} writes a second");
}

#[tokio::test]
async fn a_projection_that_has_lost_the_log_is_unavailable_until_it_is_back() {
    let cluster = Cluster::up(1, 1).await;
    let log = cluster.pid("log1").await;
    kill_process(log, Signal::STOP).unwrap();
    cluster.await_state("proj1", NodeState::Unavailable).await;
    kill_process(log, Signal::CONT).unwrap();
    cluster.await_whole().await;
}
