//! Many sessions at once, on both projections.

use std::collections::BTreeSet;

use tokio::task::JoinSet;

use crate::{Cluster, say};

const CLIENTS: usize = 8;
const ROUNDS: usize = 20;

/// Each client's answers to the scripts that `script(client, round)` gives it.
async fn race(cluster: &Cluster, script: fn(usize, usize) -> String) -> Vec<Vec<String>> {
    let mut clients = JoinSet::new();
    for client in 0..CLIENTS {
        let mut session = cluster.session(client, "admin").await;
        clients.spawn(async move {
            let mut answers = Vec::new();
            for round in 0..ROUNDS {
                answers.push(say(&mut session, &script(client, round)).await);
            }
            answers
        });
    }
    clients.join_all().await.concat()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_transactions_on_one_row_each_see_a_different_value() {
    let cluster = Cluster::start();
    let admin = &mut cluster.session(0, "admin").await;
    say(admin, "CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)").await;
    let script = |_, _| {
        "BEGIN; SELECT v FROM t WHERE k = 1; UPDATE t SET v = v + 1 WHERE k = 1; COMMIT".into()
    };
    let seen: BTreeSet<_> =
        race(&cluster, script).await.iter().map(|answer| answer.join(" ")).collect();
    let expected = (0..CLIENTS * ROUNDS).map(|v| format!("BEGIN | {v} UPDATE 1 COMMIT")).collect();
    assert_eq!(seen, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_racing_inserts_one_wins_and_the_rest_are_told_why() {
    let cluster = Cluster::start();
    say(&mut cluster.session(0, "admin").await, "CREATE TABLE t (k INT PRIMARY KEY)").await;
    let answers =
        race(&cluster, |_, round| format!("INSERT INTO t VALUES ({round})")).await.concat();
    let count = |line| answers.iter().filter(|&answer| answer == line).count();
    assert_eq!((count("INSERT 0 1"), count("error 23505")), (ROUNDS, (CLIENTS - 1) * ROUNDS));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_repeats_of_a_request_write_once_and_agree() {
    let cluster = Cluster::start();
    let admin = &mut cluster.session(0, "admin").await;
    say(admin, "CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)").await;
    let script = |_, round| {
        format!(
            "SET daybook.request_id = '{round}'; UPDATE t SET v = v + 1 WHERE k = 1 RETURNING v, _position"
        )
    };
    let answers = race(&cluster, script).await;
    assert!(answers.chunks(ROUNDS).all(|client| client == &answers[..ROUNDS]), "{answers:?}");
    assert_eq!(say(admin, "SELECT v FROM t").await, [format!("| {ROUNDS}")]);
}

#[tokio::test]
async fn reads_errors_and_no_ops_see_a_write_acknowledged_elsewhere() {
    let cluster = Cluster::start();
    let (a, b) = (&mut cluster.session(0, "admin").await, &mut cluster.session(1, "admin").await);
    say(a, "CREATE TABLE t (k INT PRIMARY KEY)").await;
    for k in 0..ROUNDS {
        say(a, &format!("INSERT INTO t VALUES ({k})")).await;
        assert_eq!(say(b, &format!("DELETE FROM t WHERE k = {k}")).await, ["DELETE 1"]);
        assert_eq!(say(a, &format!("INSERT INTO t VALUES ({k})")).await, ["INSERT 0 1"]);
        assert_eq!(
            say(b, &format!("BEGIN; SELECT k FROM t WHERE k = {k}; END")).await[1],
            format!("| {k}")
        );
    }
}

#[tokio::test]
async fn a_transaction_sees_its_clients_last_write_however_soon_it_follows() {
    let cluster = Cluster::start();
    let client = &mut cluster.session(0, "admin").await;
    say(client, "CREATE TABLE t (k INT PRIMARY KEY, v INT, w INT); CREATE INDEX ON t (w)").await;
    for k in 0..10 * ROUNDS {
        for (statement, expected) in [
            (format!("INSERT INTO t VALUES ({k}, 1, {k})"), "INSERT 0 1"),
            (format!("UPDATE t SET v = v + 2 WHERE k = {k}"), "UPDATE 1"),
            (format!("UPDATE t SET v = v * 2, w = -1 WHERE k = {k}"), "UPDATE 1"),
            ("DELETE FROM t WHERE w = -1 RETURNING v".into(), "| 6"),
            (format!("UPDATE t SET v = 0 WHERE k = {k}"), "UPDATE 0"),
        ] {
            assert_eq!(say(client, &statement).await, [expected], "{statement}");
        }
    }
}
