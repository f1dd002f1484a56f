//! `FOR UPDATE`, `FOR SHARE` and `LOCK TABLE`.

use std::time::Duration;

use daybook_session::{Options, Session};
use tokio::task::JoinSet;

use crate::{Cluster, say};

const CLIENTS: usize = 12;
const ROUNDS: usize = 12;
const SCHEMA: &str = "CREATE TABLE t (k INT PRIMARY KEY, v INT, name TEXT, code TEXT UNIQUE);
    INSERT INTO t SELECT k, 0, k, k FROM generate_series(0, 9) k; CREATE TABLE u (n INT)";

async fn start() -> (Cluster, [Session; 2]) {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_micros(200));
    let mut sessions = [cluster.session(0, "admin").await, cluster.session(1, "admin").await];
    sessions[0].query(SCHEMA).await.unwrap();
    (cluster, sessions)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_that_read_for_update_never_conflict_however_they_find_the_row() {
    let (cluster, [mut admin, _]) = start().await;
    let mut clients = JoinSet::new();
    for client in 0..CLIENTS {
        let mut session = cluster.session(client, "admin").await;
        clients.spawn(async move {
            for round in 0..ROUNDS {
                let (k, column) = (round % 3, ["k", "name", "code"][client % 3]);
                if client < 2 {
                    let add = format!("UPDATE t SET v = v + 1 WHERE k = {k}");
                    assert_eq!(say(&mut session, &add).await, ["UPDATE 1"]);
                    continue;
                }
                let read = format!("BEGIN; SELECT v FROM t WHERE {column} = '{k}' FOR UPDATE");
                let next = say(&mut session, &read).await[1][2..].parse::<usize>().unwrap() + 1;
                say(&mut session, &format!("UPDATE t SET v = {next} WHERE k = {k}")).await;
                assert_eq!(say(&mut session, "COMMIT").await, ["COMMIT"]);
            }
        });
    }
    clients.join_all().await;
    let total = say(&mut admin, "SELECT sum(v) FROM t").await;
    assert_eq!(total, [format!("| {}", CLIENTS * ROUNDS)]);
}

#[tokio::test]
async fn only_the_rows_that_are_returned_from_the_named_tables_are_locked() {
    let (_cluster, [mut holder, mut other]) = start().await;
    say(&mut holder, "INSERT INTO u VALUES (7)").await;
    for (query, locked) in [
        ("SELECT name FROM t WHERE v = 0 ORDER BY name DESC LIMIT 2 FOR UPDATE", &[8, 9][..]),
        ("SELECT 1 FROM t WHERE k = 3 AND v = 1 FOR UPDATE", &[]),
        ("SELECT * FROM u JOIN t ON k = n FOR UPDATE OF u", &[]),
        ("SELECT * FROM u JOIN t ON k = n FOR UPDATE", &[7]),
        ("SELECT * FROM u LEFT JOIN t ON k = -n FOR UPDATE", &[]),
        ("DECLARE c CURSOR FOR SELECT k FROM t WHERE k < 2 FOR UPDATE", &[0, 1]),
    ] {
        let plain = query.split(" FOR UPDATE").next().unwrap();
        let expected = say(&mut holder, &format!("BEGIN; {plain}")).await;
        say(&mut holder, "ROLLBACK").await;
        assert_eq!(say(&mut holder, &format!("BEGIN; {query}")).await, expected);
        for k in 0..10 {
            let probe = format!("SELECT k FROM t WHERE k = {k} FOR UPDATE NOWAIT");
            let answer = if locked.contains(&k) { "error 55P03".into() } else { format!("| {k}") };
            assert_eq!(say(&mut other, &probe).await, [answer], "{query}");
        }
        assert_eq!(say(&mut holder, "COMMIT").await, ["COMMIT"]);
    }
}

#[tokio::test]
async fn a_refused_nowait_can_be_rolled_back_and_keeps_the_earlier_locks() {
    let (_cluster, [mut first, mut second]) = start().await;
    let lock = |k| format!("SELECT k FROM t WHERE k = {k} FOR UPDATE NOWAIT");
    say(&mut first, &format!("BEGIN; {}", lock(1))).await;
    let both = format!("BEGIN; {}; SAVEPOINT s; {}", lock(2), lock(1));
    assert_eq!(say(&mut second, &both).await, ["error 55P03"]);
    assert_eq!(say(&mut second, "ROLLBACK TO s").await, ["ROLLBACK"]);
    assert_eq!(say(&mut first, &lock(2)).await, ["error 55P03"]);
    // The first has failed, and so has let go.
    let rest = "UPDATE t SET v = 5 WHERE k IN (1, 2); COMMIT";
    assert_eq!(say(&mut second, rest).await, ["UPDATE 2", "COMMIT"]);
}

#[tokio::test]
async fn an_idle_holder_loses_its_row_to_a_waiter_and_then_fails_even_if_it_wrote_nothing() {
    let (cluster, [mut holder, mut other]) = start().await;
    let mut unwanted = cluster.session(0, "admin").await;
    say(&mut unwanted, "BEGIN; SELECT v FROM t WHERE k = 2 FOR UPDATE").await;
    say(&mut holder, "BEGIN; SELECT v FROM t WHERE k = 1 FOR UPDATE").await;
    assert_eq!(say(&mut other, "SELECT v FROM t WHERE k = 1 FOR UPDATE").await, ["| 0"]);
    assert_eq!(say(&mut holder, "COMMIT").await, ["error 40001"]);
    let rest = "UPDATE t SET v = 1 WHERE k = 2; COMMIT";
    assert_eq!(say(&mut unwanted, rest).await, ["UPDATE 1", "COMMIT"]);
}

#[tokio::test]
async fn of_two_in_a_deadlock_one_fails_and_the_other_commits() {
    let (_cluster, [mut first, mut second]) = start().await;
    say(&mut first, "BEGIN; SELECT v FROM t WHERE k = 1 FOR UPDATE").await;
    say(&mut second, "BEGIN; SELECT v FROM t WHERE k = 2 FOR UPDATE").await;
    let (first, second) = tokio::join!(
        say(&mut first, "SELECT v FROM t WHERE k = 2 FOR UPDATE; COMMIT"),
        say(&mut second, "UPDATE t SET v = 0 WHERE k = 1; COMMIT")
    );
    let mut ends = [first.last().unwrap(), second.last().unwrap()];
    ends.sort();
    assert_eq!(ends, ["COMMIT", "error 40001"]);
}

#[tokio::test]
async fn transactions_that_have_shown_nothing_run_again_after_a_deadlock() {
    let (cluster, [mut admin, _]) = start().await;
    let mut clients = JoinSet::new();
    for client in 0..CLIENTS {
        let (mut session, k) = (cluster.session(client, "admin").await, client % 2);
        let sql = format!(
            "SELECT k FROM t WHERE k = {k} FOR UPDATE; UPDATE t SET v = v + 1 WHERE k = 1 - {k}"
        );
        clients.spawn(async move {
            for _ in 0..ROUNDS {
                assert_eq!(say(&mut session, &sql).await, [format!("| {k}"), "UPDATE 1".into()]);
            }
        });
    }
    clients.join_all().await;
    let total = say(&mut admin, "SELECT sum(v) FROM t").await;
    assert_eq!(total, [format!("| {}", CLIENTS * ROUNDS)]);
}

#[tokio::test]
async fn a_locked_table_makes_its_writers_wait_and_nobody_else() {
    let (_cluster, [mut owner, mut other]) = start().await;
    assert_eq!(say(&mut owner, "BEGIN; LOCK TABLE t IN SHARE MODE").await, ["BEGIN", "LOCK TABLE"]);
    say(&mut other, "SET daybook.wait_limit = '1s'").await;
    for (sql, last) in [
        ("INSERT INTO t VALUES (50, 1)", "error YD003"),
        ("SELECT k FROM t WHERE k = 1 FOR UPDATE NOWAIT", "error 55P03"),
        ("SELECT count(*) FROM t", "| 10"),
        ("INSERT INTO u VALUES (1)", "INSERT 0 1"),
        ("BEGIN; LOCK t IN SHARE MODE NOWAIT; COMMIT", "COMMIT"),
        ("BEGIN; LOCK t NOWAIT", "error 55P03"),
        ("ROLLBACK; RESET daybook.wait_limit", "RESET"),
    ] {
        assert_eq!(say(&mut other, sql).await.last().unwrap(), last, "{sql}");
    }
    let sum = "INSERT INTO u SELECT sum(v) FROM t, pg_sleep(0.2) RETURNING n; COMMIT";
    let (summed, added) =
        tokio::join!(say(&mut owner, sum), say(&mut other, "UPDATE t SET v = 9 WHERE k = 1"));
    assert_eq!([summed, added].concat(), ["| 0", "COMMIT", "UPDATE 1"]);
}

#[tokio::test]
async fn locks_need_the_privilege_and_the_present() {
    let cluster = Cluster::start();
    let schema = "CREATE TABLE t (k INT PRIMARY KEY); CREATE TABLE u (k INT);
        CREATE VIEW v AS SELECT * FROM t; CREATE ROLE ann LOGIN PASSWORD 'p';
        GRANT SELECT ON t, u, v TO ann; GRANT UPDATE ON u TO ann";
    cluster.session(0, "admin").await.query(schema).await.unwrap();
    for (sql, code) in [
        ("SELECT * FROM t FOR UPDATE", "42501"),
        ("SELECT * FROM u JOIN t USING (k) FOR UPDATE", "42501"),
        ("SELECT * FROM u mine JOIN t USING (k) FOR UPDATE OF mine", ""),
        ("SELECT * FROM u FOR UPDATE OF t", "42P01"),
        ("SELECT * FROM u AS OF POSITION 1 FOR UPDATE", "25006"),
        ("BEGIN READ ONLY; SELECT * FROM u FOR UPDATE", "25006"),
        ("SELECT * FROM v FOR UPDATE", "0A000"),
        ("SELECT * FROM u FOR UPDATE SKIP LOCKED", "0A000"),
        ("SELECT count(*) FROM u FOR UPDATE", "0A000"),
        ("SELECT * FROM u FOR SHARE SKIP LOCKED", "0A000"),
        ("LOCK TABLE u IN ACCESS SHARE MODE", "25P01"),
        ("BEGIN READ ONLY; LOCK TABLE t, public.v IN ACCESS SHARE MODE", ""),
        ("BEGIN; LOCK TABLE nothing IN ACCESS SHARE MODE", "42P01"),
        ("BEGIN; LOCK TABLE u", "42501"),
        ("BEGIN; LOCK u IN SHARE MODE", "42501"),
        ("BEGIN; LOCK u IN ROW SHARE MODE", "0A000"),
        ("SELECT * FROM (SELECT * FROM u FOR UPDATE) it", "0A000"),
    ] {
        let error = cluster.session(0, "ann").await.query(sql).await.err();
        assert_eq!(error.as_ref().map_or("", |error| error.code.as_str()), code, "{sql}");
    }
}

#[tokio::test]
async fn a_transaction_that_locks_too_much_is_refused_and_keeps_what_it_had() {
    let (_cluster, [mut holder, mut other]) = start().await;
    // Each of these keys weighs 4.
    let fill = "CREATE TABLE long (n INT, pad TEXT, PRIMARY KEY (n, pad));
        INSERT INTO long SELECT n, repeat('x', 1600) FROM generate_series(0, 16383) n";
    holder.query(fill).await.unwrap();
    let more = "INSERT INTO long SELECT n, repeat('x', 1600) FROM generate_series(16384, 32768) n";
    holder.query(more).await.unwrap();
    say(&mut holder, "BEGIN").await;
    for first in (0..32768).step_by(4096) {
        let lock = format!("SELECT FROM long WHERE n >= {first} AND n < {first} + 4096 FOR UPDATE");
        assert_eq!(say(&mut holder, &lock).await.len(), 4096);
    }
    let last = "SELECT n FROM long WHERE n = 32768 FOR UPDATE NOWAIT";
    assert_eq!(say(&mut holder, &format!("SAVEPOINT s; {last}")).await, ["error 54000"]);
    assert_eq!(say(&mut other, last).await, ["| 32768"]);
    assert_eq!(say(&mut holder, "ROLLBACK TO s; COMMIT").await, ["ROLLBACK", "COMMIT"]);
}

#[tokio::test]
async fn shared_locks_admit_each_other_and_no_writer() {
    let (_cluster, [mut holder, mut other]) = start().await;
    say(&mut other, "SET lock_timeout = 1").await;
    let lock = |kind| format!("SELECT k FROM t WHERE k = 1 FOR {kind}");
    let kinds = [("KEY SHARE", true), ("SHARE", true), ("NO KEY UPDATE", false), ("UPDATE", false)];
    for (held, is_shared) in kinds {
        assert_eq!(say(&mut holder, &format!("BEGIN; {}", lock(held))).await, ["BEGIN", "| 1"]);
        for (asked, shares) in kinds {
            let expected = if is_shared && shares { "| 1" } else { "error 55P03" };
            assert_eq!(say(&mut other, &lock(asked)).await, [expected], "{asked} beside {held}");
        }
        assert_eq!(say(&mut other, "DELETE FROM t WHERE k = 1").await, ["error 55P03"]);
        let written = say(&mut holder, "UPDATE t SET v = v + 1 WHERE k = 1; COMMIT").await;
        assert_eq!(written, ["UPDATE 1", "COMMIT"]);
        // The leader may not yet have heard that the other's place has ended.
        say(&mut holder, &lock("UPDATE")).await;
    }
}

#[tokio::test]
async fn a_holder_keeps_its_lock_for_its_lease_and_a_lock_timeout_outwaits_it() {
    const TAKE: &str = "BEGIN; SELECT k FROM t WHERE k = 1 FOR UPDATE";
    const WRITE: &str = "UPDATE t SET v = v + 1 WHERE k = 1";
    let (_cluster, [mut holder, mut other]) = start().await;
    say(&mut holder, &format!("SET daybook.lock_lease = '100ms'; {TAKE}")).await;
    assert_eq!(say(&mut other, WRITE).await, ["UPDATE 1"]);
    assert_eq!(say(&mut holder, "COMMIT").await, ["error 40001"]);

    say(&mut holder, &format!("SET daybook.lock_lease = 0; {TAKE}")).await;
    say(&mut other, "SET daybook.wait_limit = '2s'").await;
    assert_eq!(say(&mut other, WRITE).await, ["error YD003"]);
    say(&mut other, "SET lock_timeout = '1min'").await;
    let finish = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        say(&mut holder, &format!("{WRITE}; COMMIT")).await
    };
    let (waited, finished) = tokio::join!(say(&mut other, WRITE), finish);
    assert_eq!([waited, finished].concat(), ["UPDATE 1", "UPDATE 1", "COMMIT"]);
}
