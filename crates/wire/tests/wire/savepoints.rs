//! Drivers put a `SAVEPOINT` before each statement, under one name, and return to it after an error.

use crate::Cluster;
use crate::client::Client;

async fn with_locked_table() -> (Cluster, Client, Client) {
    let cluster = Cluster::start().await;
    let (mut a, mut holder) = (cluster.client().await, cluster.client().await);
    a.script("CREATE TABLE t (k INT PRIMARY KEY); CREATE TABLE held (k INT PRIMARY KEY)");
    a.script("INSERT INTO held VALUES (1)").until("ready", 2).await;
    holder.script("BEGIN; LOCK TABLE held").answer().await;
    (cluster, a, holder)
}

#[tokio::test]
async fn no_error_displaces_the_savepoint_before_it() {
    let (_cluster, mut a, _holder) = with_locked_table().await;
    for (setting, failing, code) in [
        ("", "INSERT INTO t VALUES (1)", "23505"),
        ("", "SELECT * FROM t AS OF POSITION 999999999", "YD001"),
        ("", "SELECT repeat('x', 2000000000)", "54000"),
        ("", "SELECT * FROM held FOR UPDATE NOWAIT", "55P03"),
        ("", "LISTEN news", "0A000"),
        ("", "SELEC 1", "42601"),
        ("statement_timeout = 50", "SELECT pg_sleep(600)", "57014"),
        ("daybook.wait_limit = 300", "SELECT * FROM held FOR UPDATE", "YD003"),
    ] {
        for is_script in [true, false] {
            a.script("DELETE FROM t").script("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1)");
            a.until("ready", 2).await;
            let set = format!("SET LOCAL {setting}");
            let statements = ["SAVEPOINT s"].into_iter();
            let statements =
                statements.chain((!setting.is_empty()).then_some(&*set)).chain([failing]);
            let statements: Vec<_> = statements.collect();
            match is_script {
                true => a.script(&statements.join("; ")),
                false => statements.iter().fold(&mut a, |a, sql| a.run(sql)).sync(),
            };
            let answer = a.answer().await.replace("SET, ", "");
            assert_eq!(answer, format!("SAVEPOINT, error {code}, ready E"), "{failing}");
            a.script("ROLLBACK TO s; INSERT INTO t VALUES (2); COMMIT").script("SELECT k FROM t");
            assert_eq!(
                a.until("ready", 2).await,
                "ROLLBACK, INSERT 0 1, COMMIT, ready I, 1 columns, [1], [2], SELECT 2, ready I",
                "{failing}"
            );
        }
    }
}

#[tokio::test]
async fn nothing_undoes_a_conflict_or_hides_it_from_the_commit() {
    let (cluster, mut a, _holder) = with_locked_table().await;
    a.script("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1)").answer().await;
    // A change of schema makes its next statement run the transaction again.
    let mut b = cluster.client().await;
    b.script("CREATE TABLE other (k INT); INSERT INTO t VALUES (1)").answer().await;
    assert_eq!(a.script("SAVEPOINT s; SELECT 1").answer().await, "error 40001, ready E");
    // Not even once all that it saw is true again.
    b.script("DELETE FROM t").answer().await;
    assert_eq!(a.script("ROLLBACK TO s").answer().await, "error 40001, ready E");
    assert_eq!(a.script("COMMIT").answer().await, "error 40001, ready I");
}

#[tokio::test]
async fn a_reader_keeps_its_snapshot_past_a_timeout() {
    let (cluster, mut a, _holder) = with_locked_table().await;
    a.script("BEGIN READ ONLY; SELECT count(*) FROM t; SAVEPOINT s").answer().await;
    cluster.client().await.script("INSERT INTO t VALUES (1)").answer().await;
    a.script("SELECT k FROM t WHERE k = 1; SET statement_timeout = 50; SELECT pg_sleep(600)");
    assert_eq!(a.answer().await, "1 columns, SELECT 0, SET, error 57014, ready E");
    a.script("ROLLBACK TO s; SELECT count(*) FROM t; COMMIT");
    assert_eq!(a.answer().await, "ROLLBACK, 1 columns, [0], SELECT 1, COMMIT, ready I");
}
