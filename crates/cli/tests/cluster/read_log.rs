//! The record of reads, through stops, kills and a log that is away.

use std::cell::Cell;

use daybook_client::{Client, Target};
use rustix::process::{kill_process, test_kill_process};

use crate::harness::{Cluster, Signal, until};

const SCHEMA: &str = "CREATE TABLE t (k INTEGER PRIMARY KEY); INSERT INTO t VALUES (1)";
const STRICT: &str = "ALTER ROLE CURRENT_USER SET daybook.read_log = 'strict'";

/// Makes the administrator a `synced` role, which only another superuser may do.
pub async fn weaken(cluster: &Cluster) {
    cluster.sql("proj1", "CREATE ROLE deputy LOGIN SUPERUSER PASSWORD 'pw'").await;
    let url = cluster
        .home()
        .admin_url(&[cluster.config().member("proj1".parse().unwrap()).unwrap().address.clone()])
        .unwrap();
    let (_, place) = url.split_once('@').unwrap();
    let deputy: Target = format!("postgresql://deputy:pw@{place}").parse().unwrap();
    let sql = "ALTER ROLE admin SET daybook.read_log = 'synced'";
    daybook_client::run(&deputy.connect().await.unwrap(), sql).await.unwrap();
}

async fn look(client: &Client, sql: &str, times: usize) {
    for _ in 0..times {
        assert_eq!(daybook_client::run(client, sql).await.unwrap()[0].rows.len(), 1);
    }
}

/// How many reads of `t` the log holds, as proj2 tells it.
async fn recorded(cluster: &Cluster) -> usize {
    let sql = "SELECT 1 FROM daybook.reads \
               WHERE kind = 'read' AND projection = 'proj1' AND statement LIKE 'SELECT k FROM t%'";
    cluster.sql("proj2", sql).await.rows.len()
}

#[tokio::test]
async fn a_clean_stop_loses_no_record_and_a_kill_loses_none_of_a_strict_role() {
    let mut cluster = Cluster::up(3, 2).await;
    cluster.sql("proj1", SCHEMA).await;
    weaken(&cluster).await;
    look(&cluster.connect("proj1").await, "SELECT k FROM t WHERE k = 1", 50).await;
    cluster.signal("proj1", Signal::TERM).await;
    assert_eq!(recorded(&cluster).await, 50);

    cluster.start("proj1");
    cluster.await_whole().await;
    cluster.sql("proj1", STRICT).await;
    let pid = cluster.pid("proj1").await;
    look(&cluster.connect("proj1").await, "SELECT k FROM t WHERE k = 1", 50).await;
    kill_process(pid, Signal::KILL).unwrap();
    assert_eq!(recorded(&cluster).await, 100);
}

#[tokio::test]
async fn the_past_is_answered_while_the_log_is_away_and_recorded_when_it_returns() {
    let cluster = Cluster::up(1, 2).await;
    weaken(&cluster).await;
    let client = cluster.connect("proj1").await;
    daybook_client::run(&client, SCHEMA).await.unwrap();
    let position = daybook_client::position(&client).await.unwrap().unwrap();
    let log = cluster.pid("log1").await;
    kill_process(log, Signal::STOP).unwrap();
    look(&client, &format!("SELECT k FROM t AS OF POSITION {position}"), 20).await;
    kill_process(log, Signal::CONT).unwrap();
    let all = async || Some(recorded(&cluster).await).filter(|&count| count >= 20);
    assert_eq!(until("the records to commit", all).await, 20);
}

#[tokio::test]
async fn each_read_is_recorded_once_while_leaders_die() {
    let mut cluster = Cluster::up(3, 2).await;
    let client = cluster.connect("proj1").await;
    daybook_client::run(&client, SCHEMA).await.unwrap();
    daybook_client::run(&client, "SET daybook.wait_limit = '2min'").await.unwrap();
    // A strict reader keeps a batch in flight, so that a leader's death leaves one in doubt.
    daybook_client::run(&client, STRICT).await.unwrap();
    let (answered, is_over) = (Cell::new(0), Cell::new(false));
    let reading = async {
        while !is_over.get() {
            look(&client, "SELECT k FROM t WHERE k = 1", 1).await;
            answered.set(answered.get() + 1);
        }
    };
    let killing = async {
        for _ in 0..3 {
            let (leader, before) = (cluster.leader().await, answered.get());
            until("more reads", async || (answered.get() > before + 10).then_some(())).await;
            cluster.signal(&leader, Signal::KILL).await;
            cluster.start(&leader);
            cluster.await_whole().await;
        }
        is_over.set(true);
    };
    tokio::join!(reading, killing);
    assert_eq!(recorded(&cluster).await, answered.get());
}

#[tokio::test]
async fn a_killed_projection_commits_its_records_when_it_starts_again() {
    let mut cluster = Cluster::up(1, 2).await;
    cluster.sql("proj1", SCHEMA).await;
    weaken(&cluster).await;
    let mut answered = 0;
    for (reads, is_log_away) in [(50, false), (30_000, true), (1, false)] {
        let (log, pid) = (cluster.pid("log1").await, cluster.pid("proj1").await);
        let client = cluster.connect("proj1").await;
        look(&client, "SELECT k FROM t", 1).await;
        let position = daybook_client::position(&client).await.unwrap().unwrap();
        if is_log_away {
            kill_process(log, Signal::STOP).unwrap();
        }
        let script =
            format!("SELECT k FROM t AS OF POSITION {position} WHERE k = 1;").repeat(reads);
        answered += 1 + daybook_client::run(&client, &script).await.unwrap().len();
        kill_process(pid, Signal::KILL).unwrap();
        kill_process(log, Signal::CONT).unwrap();
        cluster.start("proj1");
        let all = async || Some(recorded(&cluster).await).filter(|&count| count >= answered);
        assert_eq!(until("the records to commit", all).await, answered);
        cluster.await_whole().await;
    }
}

#[tokio::test]
async fn a_removal_loses_no_record_of_an_open_transaction_or_says_that_it_may_have() {
    let cluster = Cluster::up(1, 3).await;
    cluster.sql("proj1", SCHEMA).await;
    weaken(&cluster).await;
    let client = cluster.connect("proj1").await;
    daybook_client::run(&client, "SET daybook.wait_limit = '2min'; BEGIN").await.unwrap();
    look(&client, "SELECT k FROM t", 1).await;
    let reading = async {
        let mut answered = 1;
        while daybook_client::run(&client, "SELECT k FROM t").await.is_ok() {
            answered += 1;
            tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        }
        answered
    };
    let (answered, said) = tokio::join!(reading, cluster.run("member remove proj1"));
    // Only a very busy machine keeps it from finishing in time.
    if said.contains("can be deleted") {
        assert!(recorded(&cluster).await >= answered);
    } else {
        await_gap(&cluster, "proj1").await;
    }

    look(&cluster.connect("proj3").await, "SELECT k FROM t", 1).await;
    cluster.signal("proj3", Signal::KILL).await;
    assert!(cluster.run("member remove proj3").await.contains("Keep its data folder"));
    await_gap(&cluster, "proj3").await;
}

#[tokio::test]
async fn a_projection_that_began_to_leave_does_so_though_the_command_is_killed() {
    let mut cluster = Cluster::up(1, 2).await;
    let (client, pid) = (cluster.connect("proj2").await, cluster.pid("proj2").await);
    daybook_client::run(&client, "BEGIN; SELECT 1").await.unwrap();
    cluster.spawn("member remove proj2");
    let refuses = async || cluster.target(&["proj2"]).connect().await.err();
    until("proj2 to refuse clients", refuses).await;
    _ = cluster.last_spawned().start_kill();
    until("proj2 to exit", async || test_kill_process(pid).err()).await;
    assert!(cluster.config().member("proj2".parse().unwrap()).is_err());
}

async fn await_gap(cluster: &Cluster, name: &str) {
    let sql = format!(
        "SELECT 1 FROM daybook.readers('t', '1') WHERE certainty = 'gap' AND projection = '{name}'"
    );
    until("a gap", async || cluster.sql("proj2", &sql).await.rows.pop()).await;
}
