//! What a session is shown belongs to one state, which is neither stale nor expired.

use std::time::Duration;

use daybook_format::ProjectionId;
use daybook_session::{Freshness, Session};

use crate::{Cluster, say};

async fn start() -> (Cluster, Session, Session) {
    let cluster = Cluster::start();
    let (mut a, mut b) = (cluster.session(0, "admin").await, cluster.session(1, "admin").await);
    b.query("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)")
        .await
        .unwrap();
    a.query("SELECT 1").await.unwrap();
    (cluster, a, b)
}

/// Runs `script` on a projection that is starved until it has had to wait.
async fn say_while_behind(cluster: &Cluster, session: &mut Session, script: &str) -> Vec<String> {
    let feed = async { cluster.running.starve(None) };
    tokio::join!(biased; say(session, script), feed).0
}

#[tokio::test]
async fn a_cursor_shows_nothing_that_its_transaction_has_moved_past() {
    for (changed, last) in [(50_000, "error 40001"), (0, "| 100")] {
        let (_cluster, mut a, mut b) = start().await;
        let fill = "CREATE TABLE u (k INT PRIMARY KEY, v INT);
            INSERT INTO u SELECT generate_series(1, 50000), 100";
        b.query(fill).await.unwrap();
        a.query("BEGIN; DECLARE c CURSOR FOR SELECT v FROM u ORDER BY k; FETCH 1 c").await.unwrap();
        let transfer = format!("UPDATE u SET v = 90 WHERE k = {changed}; UPDATE t SET v = 10");
        b.query(&transfer).await.unwrap();
        assert_eq!(say(&mut a, "SELECT v FROM t WHERE k = 1 FOR UPDATE").await, ["| 10"]);
        assert_eq!(say(&mut a, "FETCH ALL c").await.last().unwrap(), last);
    }
}

#[tokio::test]
async fn a_readers_cursor_is_checked_where_the_horizon_has_moved_it() {
    for (changed, last) in [(50_000, "error YD002"), (0, "| 100")] {
        let (_cluster, mut a, mut b) = start().await;
        let fill = "CREATE TABLE u (k INT PRIMARY KEY, v INT);
            INSERT INTO u SELECT generate_series(1, 50000), 100";
        b.query(fill).await.unwrap();
        a.query("BEGIN; DECLARE c CURSOR FOR SELECT v FROM u ORDER BY k; FETCH 1 c").await.unwrap();
        b.query(&format!("UPDATE u SET v = 90 WHERE k = {changed}; UPDATE t SET v = 10"))
            .await
            .unwrap();
        b.query(&format!("CALL daybook.advance_horizon({})", b.position().unwrap())).await.unwrap();
        a.query("SELECT v FROM t; SAVEPOINT s").await.unwrap();
        b.query("UPDATE t SET v = 11; UPDATE u SET v = 80").await.unwrap();
        assert_eq!(say(&mut a, "FETCH ALL c").await.last().unwrap(), last);
        assert_eq!(say(&mut a, "ROLLBACK TO s; COMMIT").await, ["ROLLBACK", "COMMIT"]);
    }
}

#[tokio::test]
async fn a_writer_depends_on_the_rows_that_it_took_after_it_moved() {
    for (changed, end) in [(50_000, "error 40001"), (0, "COMMIT")] {
        let (_cluster, mut a, mut b) = start().await;
        let fill = "CREATE TABLE u (k INT PRIMARY KEY, v INT);
            INSERT INTO u SELECT generate_series(1, 50000), 100";
        b.query(fill).await.unwrap();
        a.query("BEGIN; DECLARE c CURSOR FOR SELECT v FROM u ORDER BY k").await.unwrap();
        b.query("CREATE TABLE other (k INT)").await.unwrap();
        // The cursor does not see its transaction's later writes, nor does its check.
        a.query("UPDATE u SET v = 1 WHERE k = 40000").await.unwrap();
        for _ in 0..10 {
            assert_eq!(say(&mut a, "FETCH 5000 c").await, ["| 100"; 5000]);
        }
        b.query(&format!("UPDATE u SET v = 90 WHERE k = {changed}")).await.unwrap();
        assert_eq!(say(&mut a, "COMMIT").await, [end]);
    }
}

#[tokio::test]
async fn rows_that_a_reader_was_refused_do_not_count_as_taken() {
    let (_cluster, mut a, mut b) = start().await;
    let fill = "CREATE TABLE u (k INT PRIMARY KEY, v INT);
        INSERT INTO u SELECT generate_series(1, 50000), 100";
    b.query(fill).await.unwrap();
    a.query("BEGIN READ ONLY").await.unwrap();
    for (name, column) in [("c", "v"), ("d", "v"), ("same", "1")] {
        let declare = format!("DECLARE {name} CURSOR FOR SELECT {column} FROM u ORDER BY k");
        a.query(&declare).await.unwrap();
    }
    b.query("UPDATE u SET v = 90 WHERE k = 50000").await.unwrap();
    b.query(&format!("CALL daybook.advance_horizon({})", b.position().unwrap())).await.unwrap();
    a.query("SELECT v FROM u WHERE k = 1; SAVEPOINT s").await.unwrap();
    assert_eq!(say(&mut a, "FETCH 20000 c").await, ["| 100"; 20000]);
    for name in ["c", "d"] {
        assert_eq!(say(&mut a, &format!("FETCH ALL {name}")).await, ["error YD002"]);
        a.query("ROLLBACK TO s").await.unwrap();
    }
    assert_eq!(say(&mut a, "FETCH ALL same").await, vec!["| 1"; 50000]);
    b.query("UPDATE u SET v = 80").await.unwrap();
    assert_eq!(say(&mut a, "COMMIT").await, ["COMMIT"]);
}

#[tokio::test]
async fn an_open_transaction_is_not_answered_below_the_horizon() {
    for (seen, answer) in [("SELECT 1", "| 1"), ("SELECT v FROM t", "error YD002")] {
        let (_cluster, mut a, mut b) = start().await;
        a.query(&format!("BEGIN; {seen}; SAVEPOINT s")).await.unwrap();
        b.query("UPDATE t SET v = 1").await.unwrap();
        b.query(&format!("CALL daybook.advance_horizon({})", b.position().unwrap())).await.unwrap();
        assert_eq!(say(&mut a, "SELECT v FROM t").await, [answer]);
        assert_eq!(say(&mut a, "ROLLBACK TO s; COMMIT").await, ["ROLLBACK", "COMMIT"]);
    }
}

#[tokio::test]
async fn a_transaction_knows_its_own_table_and_when_it_began() {
    let (_cluster, mut a, _) = start().await;
    let old = say(&mut a, "SELECT daybook.table_id('t')").await;
    a.query("BEGIN").await.unwrap();
    let begun = daybook_read_log::wall_clock().0;
    tokio::time::sleep(Duration::from_millis(5)).await;
    let is_early = format!("SELECT extract(epoch FROM now()) * 1000000 < {begun} + 1000");
    assert_eq!(say(&mut a, &is_early).await, ["| t"]);
    a.query("DROP TABLE t; CREATE TABLE t (k INT)").await.unwrap();
    let own = say(&mut a, "SELECT daybook.table_id('t')").await;
    assert_ne!(own, old);
    assert_eq!(say(&mut a, "COMMIT; SELECT daybook.table_id('t')").await[1..], own);
}

#[tokio::test]
async fn an_acknowledged_position_is_not_beyond_a_transactions_snapshot() {
    let (cluster, mut a, mut b) = start().await;
    let first = b.position().unwrap();
    cluster.running.starve(Some(ProjectionId(0)));
    b.query("UPDATE t SET v = 1 WHERE k = 1").await.unwrap();
    let last = b.position().unwrap();
    let diff = format!("BEGIN; SELECT k FROM diff('t', {first}, {last}) WHERE k = 1; COMMIT");
    assert_eq!(say_while_behind(&cluster, &mut a, &diff).await, ["BEGIN", "| 1", "COMMIT"]);
}

#[tokio::test]
async fn a_projection_that_is_behind_does_not_deny_a_table() {
    let (cluster, mut a, mut b) = start().await;
    cluster.running.starve(Some(ProjectionId(0)));
    b.query("CREATE TABLE u (k INT)").await.unwrap();
    a.query("SET daybook.wait_limit = 100").await.unwrap();
    let prepared = a.prepare("SELECT k FROM u AT LEAST POSITION $1", &[], Freshness::Current).await;
    assert_eq!(prepared.err().map(|error| error.code.to_string()).as_deref(), Some("YD003"));
}

#[tokio::test]
async fn a_refused_token_is_undone_with_its_savepoint() {
    let (_cluster, mut a, _) = start().await;
    a.query("BEGIN; INSERT INTO t VALUES (2); SAVEPOINT s").await.unwrap();
    assert_eq!(say(&mut a, "SELECT k FROM t AT LEAST POSITION 1000000").await, ["error YD001"]);
    let end = say(&mut a, "ROLLBACK TO s; COMMIT; SELECT count(*) FROM t").await;
    assert_eq!(end, ["ROLLBACK", "COMMIT", "| 2"]);
}

#[tokio::test]
async fn now_goes_by_the_logs_clock_and_not_by_the_projections() {
    let (cluster, mut a, _) = start().await;
    cluster.running.set_clock_ahead(Duration::from_secs(600));
    let asked = daybook_read_log::wall_clock().0 / 1_000_000 + 600;
    let is_recent = format!("SELECT extract(epoch FROM now()) > {asked} - 2");
    assert_eq!(say(&mut a, &is_recent).await, ["| t"]);
}

#[tokio::test]
async fn a_write_gets_its_result_though_the_horizon_has_passed_it() {
    let (cluster, mut a, mut b) = start().await;
    let mut update = Box::pin(say(&mut a, "UPDATE t SET v = v + 1 WHERE k = 1 RETURNING v"));
    // It is proposed, and then not polled again until the horizon has moved everywhere.
    cluster.running.starve(Some(ProjectionId(0)));
    let is_saved = async { while say(&mut b, "SELECT v FROM t").await != ["| 1"] {} };
    tokio::select! {
        early = &mut update => panic!("answered before it was applied: {early:?}"),
        () = is_saved => cluster.running.starve(None),
    }
    b.query("UPDATE t SET v = 7").await.unwrap();
    b.query(&format!("CALL daybook.advance_horizon({})", b.position().unwrap())).await.unwrap();
    assert_eq!(update.await, ["| 1"]);
}
