//! Limits, expiry and cancelling.

use std::time::Duration;

use daybook_session::Options;
use daybook_value::SqlState;

use crate::{Cluster, say};

#[tokio::test]
async fn a_full_projection_refuses_until_a_session_ends() {
    let cluster = Cluster::with(Options { max_connections: 1, ..Options::default() });
    let first = cluster.session(0, "admin").await;
    let refusal = cluster.engines[0].session("admin").await.err().unwrap();
    assert_eq!(refusal.code, SqlState::PROGRAM_LIMIT_EXCEEDED);
    drop(first);
    assert!(cluster.engines[0].session("admin").await.is_ok());
}

#[tokio::test]
async fn large_transactions_share_one_budget_and_small_ones_need_none() {
    let cluster =
        Cluster::with(Options { transaction_memory_bytes: 1 << 20, ..Options::default() });
    let (first, second) =
        (&mut cluster.session(0, "admin").await, &mut cluster.session(0, "admin").await);
    say(first, "CREATE TABLE t (k INT PRIMARY KEY, v TEXT)").await;
    let large = |k: u32| format!("INSERT INTO t VALUES ({k}, repeat('x', 1000000))");
    say(first, &format!("BEGIN; {}", large(1))).await;
    let refusal = say(second, &large(2)).await.concat();
    assert!(refusal.contains("54000"), "{refusal}");
    say(second, "INSERT INTO t VALUES (3, 'small')").await;
    say(first, "COMMIT").await;
    say(second, &large(4)).await;
    assert_eq!(say(second, "SELECT k FROM t ORDER BY k").await, ["| 1", "| 3", "| 4"]);
}

/// The log's clock moves only with its entries. The read waits until the new one is applied.
async fn pass_time(session: &mut daybook_session::Session) {
    say(session, "SELECT pg_sleep(0.01); INSERT INTO t VALUES (2)").await;
    say(session, "SELECT count(*) FROM t").await;
}

#[tokio::test]
async fn an_expired_request_id_is_free_again_and_then_deleted() {
    let cluster =
        Cluster::with(Options { request_id_lifetime: Duration::ZERO, ..Options::default() });
    let session = &mut cluster.session(0, "admin").await;
    say(session, "CREATE TABLE t (k INT)").await;
    for _ in 0..2 {
        say(session, "BEGIN; SET LOCAL daybook.request_id = 'x'; INSERT INTO t VALUES (1); COMMIT")
            .await;
        pass_time(session).await;
    }
    assert_eq!(say(session, "SELECT count(*) FROM t WHERE k = 1").await, ["| 2"]);
    assert_eq!(cluster.engines[0].delete_expired_requests().await, Ok(1));
    assert_eq!(cluster.engines[0].delete_expired_requests().await, Ok(0));
    // The next sweep starts where that one ended, and misses nothing.
    for id in ["a", "x", "z"] {
        say(session, &format!("SET daybook.request_id = '{id}'; INSERT INTO t VALUES (3)")).await;
    }
    say(session, "RESET daybook.request_id").await;
    pass_time(session).await;
    assert_eq!(cluster.engines[0].delete_expired_requests().await, Ok(3));
}

#[tokio::test]
async fn an_expired_reservation_does_not_take_a_later_one_with_it() {
    let lifetime = Duration::from_secs(3600);
    let cluster = Cluster::with(Options { request_id_lifetime: lifetime, ..Options::default() });
    let session = &mut cluster.session(0, "admin").await;
    say(session, "CREATE TABLE t (k INT)").await;
    let guard = "BEGIN; SET LOCAL daybook.request_id = 'x'; SAVEPOINT s; SELECT 1 / 0";
    for lifetimes in [0, 2] {
        cluster.running.set_clock_ahead(lifetime * lifetimes);
        pass_time(session).await;
        assert_eq!(say(session, guard).await, ["error 22012"]);
        say(session, "ROLLBACK TO s; ROLLBACK").await;
    }
    cluster.engines[0].delete_expired_requests().await.unwrap();
    assert_eq!(say(session, guard).await, ["error YD004"]);
    say(session, "ROLLBACK").await;
    cluster.running.set_clock_ahead(lifetime * 4);
    pass_time(session).await;
    assert_eq!(cluster.engines[0].delete_expired_requests().await, Ok(3));
}

#[tokio::test]
async fn the_id_of_an_import_never_expires() {
    let cluster =
        Cluster::with(Options { request_id_lifetime: Duration::ZERO, ..Options::default() });
    let session = &mut cluster.session(0, "admin").await;
    say(session, "CREATE TABLE t (k INT)").await;
    for _ in 0..2 {
        say(session, "SET daybook.request_id = 'import/1/x/0'; INSERT INTO t VALUES (1)").await;
        say(session, "SELECT pg_sleep(0.01); INSERT INTO t VALUES (2)").await;
        assert_eq!(cluster.engines[0].delete_expired_requests().await, Ok(0));
    }
    assert_eq!(say(session, "SELECT count(*) FROM t WHERE k = 1").await, ["| 1"]);
}

#[tokio::test]
async fn a_live_request_id_is_not_deleted() {
    let cluster = Cluster::start();
    say(
        &mut cluster.session(0, "admin").await,
        "SET daybook.request_id = 'x'; CREATE TABLE t (k INT)",
    )
    .await;
    assert_eq!(cluster.engines[0].delete_expired_requests().await, Ok(0));
}

/// On one thread, so the short statements can only finish if the long one is elsewhere.
#[tokio::test]
async fn a_long_query_delays_no_other_and_can_be_canceled() {
    let cluster = Cluster::start();
    let (mut slow, quick) =
        (cluster.session(0, "admin").await, &mut cluster.session(0, "admin").await);
    let key = slow.cancel_key();
    let running = tokio::spawn(async move {
        let canceled =
            say(&mut slow, "SELECT count(*) FROM generate_series(1, 1000000000000)").await;
        [canceled, say(&mut slow, "SELECT 1").await].concat()
    });
    while cluster.engines[0].stats().long_statements == 0 {
        assert_eq!(say(quick, "SELECT 2").await, ["| 2"]);
    }
    assert_eq!(say(quick, "SELECT 3").await, ["| 3"]);
    cluster.engines[0].cancel(key);
    assert_eq!(running.await.unwrap(), ["error 57014", "| 1"]);
}

#[tokio::test]
async fn a_role_that_does_not_exist_looks_the_same_everywhere() {
    let cluster = Cluster::start();
    let mut verifiers = Vec::new();
    for (projection, role) in [(0, "nobody"), (1, "nobody"), (0, "admin")] {
        verifiers.push(
            cluster.engines[projection].begin_login(role, None).await.unwrap().verifier().clone(),
        );
    }
    assert_eq!(verifiers[0].salt, verifiers[1].salt);
    let shapes: Vec<_> = verifiers.iter().map(|v| (v.salt.len(), v.iterations)).collect();
    assert_eq!(shapes[0], shapes[2]);
    assert_eq!(
        cluster.engines[0].session("nobody").await.err().unwrap().code,
        SqlState::INVALID_PASSWORD
    );
}

/// The statement waits for a thread, and then for its record. With a limit for each, the second
/// would still be running when the record commits.
#[tokio::test]
async fn all_of_a_statements_waits_share_one_limit() {
    let cluster = Cluster::with(Options { max_long_statements: 1, ..Options::default() });
    let mut admin = cluster.session(0, "admin").await;
    let role = "CREATE ROLE ann LOGIN; ALTER ROLE ann SET daybook.read_log = 'strict'";
    admin.query(role).await.unwrap();
    let mut ann = cluster.session(0, "ann").await;
    ann.query("SET daybook.wait_limit = '3s'").await.unwrap();
    tokio::spawn(async move { admin.query("SELECT pg_sleep(2.8)").await });
    while cluster.engines[0].stats().long_statements == 0 {
        tokio::task::yield_now().await;
    }
    let asked = tokio::spawn(async move { ann.query("SELECT 1").await });
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.deliver();
    let refusal = asked.await.unwrap().unwrap_err();
    assert_eq!(refusal.code, SqlState::WAIT_LIMIT);
    assert!(refusal.message.starts_with("waited 3s for"), "{refusal}");
}

#[tokio::test]
async fn a_password_that_changes_during_a_login_no_longer_opens_it() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin.query("CREATE ROLE ann LOGIN PASSWORD 'old'").await.unwrap();
    for change in ["ALTER ROLE ann PASSWORD 'new'", "DROP ROLE ann; CREATE ROLE ann LOGIN"] {
        let login = cluster.engines[1].begin_login("ann", None).await.unwrap();
        admin.query(change).await.unwrap();
        let refusal = login.judge(|| Some(())).await.err().unwrap();
        assert_eq!(refusal.code, SqlState::INVALID_PASSWORD);
    }
}

#[tokio::test]
async fn each_of_many_rows_can_have_a_savepoint() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    session.query("CREATE TABLE t (k INT PRIMARY KEY, n INT); BEGIN").await.unwrap();
    let row = |k: usize| {
        let ending = ["RELEASE s", "ROLLBACK TO s", "SELECT 1"][k % 3];
        let before = k.saturating_sub(1);
        format!(
            "SAVEPOINT s; INSERT INTO t VALUES ({k}, 0); UPDATE t SET n = n + 1 WHERE k = {before}; {ending};"
        )
    };
    session.query(&(0..9000).map(row).collect::<String>()).await.unwrap();
    let all = say(session, "COMMIT; SELECT count(*), sum(n) FROM t").await;
    assert_eq!(all, ["COMMIT", "| 6000 | 3000"]);
}
