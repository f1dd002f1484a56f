//! A lock is taken, holds off every writer, and lasts. A merged update passes every test.

use std::time::Duration;

use daybook_runtime::{Simulated, sleep};
use daybook_session::{Session, Then};

use crate::{Cluster, say};

const TABLES: &str = "CREATE TABLE t (k INT PRIMARY KEY, a TEXT, b TEXT);
    INSERT INTO t SELECT generate_series(1, 2000);
    CREATE TABLE u (k INT PRIMARY KEY); INSERT INTO u VALUES (1)";
const IS_FREE: &str = "SELECT k FROM t WHERE k = 1 FOR UPDATE NOWAIT";

async fn start() -> (Cluster, [Session; 3]) {
    let cluster = Cluster::start();
    let session = async |projection| cluster.session(projection, "admin").await;
    let mut sessions = [session(0).await, session(1).await, session(1).await];
    sessions[0].query(TABLES).await.unwrap();
    (cluster, sessions)
}

#[tokio::test]
async fn a_large_truncate_waits_for_a_lock() {
    for lock in ["LOCK TABLE t", "LOCK TABLE t IN SHARE MODE"] {
        let (_cluster, [mut holder, mut other, _]) = start().await;
        holder.query(&format!("BEGIN; {lock}")).await.unwrap();
        other.query("SET daybook.wait_limit = 500").await.unwrap();
        assert_eq!(say(&mut other, "TRUNCATE t").await, ["error YD003"]);
        assert_eq!(say(&mut holder, "TRUNCATE t; COMMIT").await, ["TRUNCATE TABLE", "COMMIT"]);
    }
}

#[tokio::test]
async fn a_lock_after_a_large_truncate_is_on_the_rows_that_others_see() {
    let (_cluster, [mut holder, mut other, _]) = start().await;
    holder.query("BEGIN; TRUNCATE t; LOCK TABLE t").await.unwrap();
    assert_eq!(say(&mut other, IS_FREE).await, ["error 55P03"]);
    assert_eq!(say(&mut holder, "COMMIT").await, ["COMMIT"]);
}

#[tokio::test]
async fn a_wait_that_runs_out_costs_no_other_lock() {
    let (_cluster, [mut holder, mut second, mut other]) = start().await;
    second.query("BEGIN; LOCK TABLE u").await.unwrap();
    holder.query("BEGIN; LOCK TABLE t; SAVEPOINT s").await.unwrap();
    for _ in 0..2 {
        let wait = "SET LOCAL daybook.wait_limit = 200; SELECT * FROM u FOR UPDATE";
        assert_eq!(say(&mut holder, wait).await, ["error YD003"]);
        holder.query("ROLLBACK TO s").await.unwrap();
        assert_eq!(say(&mut other, IS_FREE).await, ["error 55P03"]);
    }
    // Its last claim is withdrawn by the time that the next is granted.
    holder.query("SELECT k FROM t WHERE k = 1 FOR UPDATE").await.unwrap();
    second.query("COMMIT").await.unwrap();
    assert_eq!(say(&mut other, "SELECT * FROM u FOR UPDATE NOWAIT").await, ["| 1"]);
    assert_eq!(say(&mut holder, "COMMIT").await, ["COMMIT"]);
}

#[tokio::test]
async fn the_loser_of_a_deadlock_lets_go_though_it_has_a_savepoint() {
    let (_cluster, [mut first, mut second, _]) = start().await;
    first.query("BEGIN; SAVEPOINT s; LOCK TABLE t").await.unwrap();
    second.query("BEGIN; SAVEPOINT s; LOCK TABLE u").await.unwrap();
    // A table's lease is as long as their wait limits, so the winner cannot just outwait it.
    let wait = "SET daybook.wait_limit = '50s'; LOCK TABLE t, u";
    let (first, second) = tokio::join!(say(&mut first, wait), say(&mut second, wait));
    let mut ends = [first.last().unwrap(), second.last().unwrap()];
    ends.sort();
    assert_eq!(ends, ["LOCK TABLE", "error 40001"]);
}

#[tokio::test]
async fn a_full_join_refuses_to_lock_its_own_tables() {
    let (_cluster, [mut holder, mut other, _]) = start().await;
    let join = "SELECT t.k FROM u FULL JOIN u v USING (k) JOIN t USING (k) FOR UPDATE";
    for of in ["", "OF u", "OF v"] {
        assert_eq!(say(&mut holder, &format!("{join} {of}")).await, ["error 0A000"]);
    }
    assert_eq!(say(&mut holder, &format!("BEGIN; {join} OF t")).await, ["BEGIN", "| 1"]);
    assert_eq!(say(&mut other, IS_FREE).await, ["error 55P03"]);
}

#[tokio::test]
async fn a_merged_update_meets_the_row_limit_and_its_transactions_own_checks() {
    let (_cluster, [mut one, mut two, _]) = start().await;
    let large = "x".repeat(10 << 20);
    for (session, column) in [(&mut one, "a"), (&mut two, "b")] {
        session.query("BEGIN").await.unwrap();
        let update = format!("UPDATE t SET {column} = $1 WHERE k = 1");
        session.query_with(&update, &[Some(&large)]).await.unwrap();
    }
    assert_eq!(say(&mut one, "COMMIT").await, ["COMMIT"]);
    assert_eq!(say(&mut two, "COMMIT").await, ["error 54000"]);

    let check = "ALTER TABLE t ADD CHECK (b <> 'bad') NOT VALID";
    one.query(&format!("BEGIN; {check}; UPDATE t SET a = 'x' WHERE k = 2")).await.unwrap();
    two.query("UPDATE t SET b = 'bad' WHERE k = 2").await.unwrap();
    assert_eq!(say(&mut one, "COMMIT").await, ["error 40001"]);
}

#[tokio::test]
async fn a_truncate_that_was_undone_waits_for_nobody() {
    let (_cluster, [mut holder, mut other, _]) = start().await;
    holder.query("BEGIN; LOCK TABLE t").await.unwrap();
    let undone = "BEGIN; SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; DELETE FROM u; COMMIT";
    other.query(&format!("SET daybook.wait_limit = '50s'; {undone}")).await.unwrap();
}

#[tokio::test]
async fn a_bulk_write_neither_waits_for_nor_ends_a_lock_between_its_rows() {
    for rows in [1000, 6000] {
        let (_cluster, [mut bystander, mut holder, mut bulk]) = start().await;
        bulk.query("INSERT INTO t SELECT generate_series(2001, 12000)").await.unwrap();
        let odd = "SELECT k FROM t WHERE k IN (1001, 1003, 1005) FOR UPDATE";
        bystander.query(&format!("BEGIN; {odd}")).await.unwrap();
        holder.query("BEGIN; SELECT k FROM t WHERE k = 1500 FOR UPDATE").await.unwrap();
        let even = format!("UPDATE t SET a = 'x' WHERE k % 2 = 0 AND k <= 2 * {rows}");
        assert_eq!(say(&mut bulk, &even).await, [format!("UPDATE {rows}")]);
        assert_eq!(say(&mut holder, "COMMIT").await, ["error 40001"]);
        assert_eq!(say(&mut bystander, "COMMIT").await, ["COMMIT"]);
    }
}

/// A second holder, or a cursor `WITH HOLD`, makes it claim all its rows at once.
#[tokio::test]
async fn a_bulk_write_that_joins_its_rows_spares_a_lock_between_them() {
    for before in ["", "DECLARE c CURSOR WITH HOLD FOR SELECT 1;"] {
        let (cluster, [mut bystander, mut holder, mut bulk]) = start().await;
        let mut second = cluster.session(0, "admin").await;
        bulk.query("INSERT INTO t SELECT generate_series(2001, 12000)").await.unwrap();
        let odd = "SELECT k FROM t WHERE k IN (1001, 1003, 1005) FOR UPDATE";
        bystander.query(&format!("BEGIN; {odd}")).await.unwrap();
        holder.query("BEGIN; SELECT k FROM t WHERE k = 1500 FOR UPDATE").await.unwrap();
        second.query("BEGIN; SELECT k FROM t WHERE k = 4000 FOR UPDATE").await.unwrap();
        bulk.query(&format!("SET daybook.wait_limit = '15s'; BEGIN; {before}")).await.unwrap();
        bulk.query("UPDATE t SET a = 'x' WHERE k % 2 = 0").await.unwrap();
        assert_eq!(say(&mut bulk, "COMMIT").await, ["COMMIT"]);
        assert_eq!(say(&mut second, "COMMIT").await, ["error 40001"]);
        assert_eq!(say(&mut bystander, "COMMIT").await, ["COMMIT"], "{before}");
    }
}

#[tokio::test]
async fn a_bulk_write_spares_more_locks_than_a_denial_names_and_waits_for_one_beyond_them() {
    let (_cluster, [mut bystander, mut holder, mut bulk]) = start().await;
    bulk.query("INSERT INTO t SELECT generate_series(2001, 16000)").await.unwrap();
    let odd = "SELECT k FROM t WHERE k % 2 = 1 AND k";
    let locks = format!("{odd} < 6000 FOR UPDATE; {odd} BETWEEN 6000 AND 12000 FOR UPDATE");
    bystander.query(&format!("BEGIN; {locks}")).await.unwrap();
    holder.query("BEGIN; SELECT k FROM t WHERE k = 9000 FOR UPDATE").await.unwrap();
    let cursor = "DECLARE c CURSOR WITH HOLD FOR SELECT 1";
    bulk.query(&format!("SET daybook.wait_limit = '60s'; BEGIN; {cursor}")).await.unwrap();
    bulk.query("UPDATE t SET a = 'x' WHERE k % 2 = 0").await.unwrap();
    assert_eq!(say(&mut holder, "COMMIT").await, ["error 40001"]);
    assert_eq!(say(&mut bulk, "COMMIT").await, ["COMMIT"]);
    assert_eq!(say(&mut bystander, "COMMIT").await, ["COMMIT"]);
}

/// Each locker comes back at once for more rows than a denial names, so the last is never named.
/// On a virtual clock, since a busy machine would make the batches outlast their leases.
#[test]
fn a_bulk_write_gets_its_turn_among_batches_and_ends_an_idle_lock_beyond_them() {
    (0..4).for_each(|seed| Simulated::run(seed, write_among_batches()));
}

async fn write_among_batches() {
    let (cluster, [mut idle, first, mut bulk]) = start().await;
    bulk.query("INSERT INTO t SELECT generate_series(2001, 6400)").await.unwrap();
    idle.query("BEGIN; SELECT k FROM t WHERE k = 6400 FOR UPDATE").await.unwrap();
    let (second, third) = (cluster.session(0, "admin").await, cluster.session(0, "admin").await);
    let batches = std::cell::Cell::new(0);
    let work = async |mut own: Session, from: u32| loop {
        let rows = format!("k BETWEEN {from} AND {from} + 2099");
        say(&mut own, &format!("BEGIN; SELECT k FROM t WHERE {rows} FOR UPDATE")).await;
        batches.set(batches.get() + 1);
        sleep(Duration::from_millis(1000 + u64::from(from) / 10)).await;
        say(&mut own, "ROLLBACK").await;
    };
    let write = async {
        while batches.get() < 3 {
            sleep(Duration::from_millis(10)).await;
        }
        bulk.query("SET daybook.wait_limit = '30s'").await.unwrap();
        say(&mut bulk, "UPDATE t SET a = 'x'").await
    };
    tokio::select! {
        biased;
        answer = write => assert_eq!(answer, ["UPDATE 6400"]),
        _ = async { tokio::join!(work(first, 1), work(second, 2101), work(third, 4201)) } => {}
    }
    assert_eq!(say(&mut idle, "COMMIT").await, ["error 40001"]);
}

#[tokio::test]
async fn a_lock_in_one_piece_shows_no_earlier_result_before_the_commit() {
    for lock in ["LOCK TABLE u", "LOCK u IN ACCESS SHARE MODE", "SELECT FROM u FOR UPDATE NOWAIT"] {
        let (_cluster, [mut session, mut other, _]) = start().await;
        for sql in ["BEGIN", "UPDATE t SET a = concat(a, 'x') WHERE k = 1 RETURNING a", lock] {
            let call = session.parse_script(sql).await.unwrap().remove(0);
            session.execute(call, Then::More).await.unwrap();
        }
        assert_eq!(session.take_released().len(), 0, "{lock}");
        other.query("UPDATE t SET a = 'y' WHERE k = 1").await.unwrap();
        session.query("COMMIT").await.unwrap();
        assert_eq!(say(&mut other, "SELECT a FROM t WHERE k = 1").await, ["| yx"]);
    }
}
