//! Snapshots that are kept between statements, and the store's old tails and files.

use daybook_session::{Options, Session};
use daybook_store::Reader;

use crate::{Cluster, say};

async fn start(pinned_memory_bytes: u64) -> (Cluster, Session) {
    let cluster = Cluster::with(Options { pinned_memory_bytes, ..Options::default() });
    let mut admin = cluster.session(0, "admin").await;
    let schema = "CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0), (2, 0);
        CREATE TABLE big (k INT PRIMARY KEY, v TEXT); CREATE ROLE ann LOGIN; CREATE ROLE bob LOGIN;
        GRANT ALL ON t, big TO ann, bob";
    admin.query(schema).await.unwrap();
    (cluster, admin)
}

/// Runs `sql`, and flushes the tail that has it. The views of new statements no longer hold that.
async fn flush_after(cluster: &Cluster, admin: &mut Session, sql: &str) {
    admin.query(sql).await.unwrap();
    admin.query("SELECT count(*) FROM t").await.unwrap();
    let projection = cluster.running.projection(0);
    projection.store().flush().unwrap();
    while !projection.view().shares_parts(&projection.store().view()) {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
}

/// Which of the sessions may go on.
fn survivors(cluster: &Cluster, sessions: &mut [Session]) -> Vec<bool> {
    sessions.iter_mut().for_each(|session| session.review_snapshots().unwrap());
    cluster.engines[0].mark_oldest_pins();
    sessions.iter_mut().map(|session| session.review_snapshots().is_ok()).collect()
}

async fn opened(cluster: &Cluster, role: &str, sql: &str) -> Session {
    let mut session = cluster.session(0, role).await;
    session.query(&format!("BEGIN; {sql}")).await.unwrap();
    session
}

#[tokio::test]
async fn an_idle_transaction_holds_no_old_tail_and_still_sees_its_own_state() {
    let (cluster, mut admin) = start(0).await;
    let mut sessions = [
        opened(&cluster, "ann", "SELECT v FROM t").await,
        opened(&cluster, "ann", "SAVEPOINT s; UPDATE t SET v = 7 WHERE k = 2").await,
        opened(&cluster, "ann", "SELECT v FROM t WHERE k = 1; INSERT INTO t VALUES (3, 0)").await,
    ];
    flush_after(&cluster, &mut admin, "UPDATE t SET v = 1 WHERE k = 1").await;
    assert_eq!(survivors(&cluster, &mut sessions), [true; 3]);
    let [reader, writer, loser] = &mut sessions;
    assert_eq!(say(reader, "SELECT sum(v) FROM t; COMMIT").await, ["| 0", "COMMIT"]);
    assert_eq!(say(writer, "COMMIT; SELECT sum(v) FROM t").await, ["COMMIT", "| 8"]);
    assert_eq!(say(loser, "COMMIT").await, ["error 40001"]);
}

/// What each of these gives after the horizon has passed its transaction, which has read one row.
async fn after_the_horizon(is_reviewed: bool) -> Vec<Vec<String>> {
    let next = [
        "COMMIT",
        "ROLLBACK",
        "SELECT v FROM t WHERE k = 1",
        "SELECT nothing FROM t",
        "SAVEPOINT s; SELECT now() > '2000-01-01'; ROLLBACK TO s; COMMIT",
        "LOCK TABLE t IN ACCESS SHARE MODE",
        "LOCK TABLE big; COMMIT",
        "SET LOCAL daybook.request_id = 'r'; SAVEPOINT s; INSERT INTO t VALUES (5, 0); COMMIT",
        "INSERT INTO t VALUES (6, 0); COMMIT",
    ];
    let named = [
        "LOCK TABLE t IN ACCESS SHARE MODE; COMMIT",
        "SELECT sum(v) FROM t AS OF POSITION HORIZON; COMMIT",
        "SAVEPOINT s; RELEASE s; COMMIT",
        "SAVEPOINT s; ROLLBACK TO nothing",
        "SAVEPOINT s; SELECT 1",
        "SAVEPOINT s; UPDATE big SET v = ''; COMMIT",
    ];
    // Each of those follows a read of the row that changes, and one of the row that does not.
    let named = named.into_iter().flat_map(|sql| [(1, sql), (2, sql)]).zip(0..);
    let named =
        named.map(|((k, sql), n)| (k, format!("SET LOCAL daybook.request_id = 'r{n}'; {sql}")));
    let next = next.into_iter().map(|sql| (2, sql.into())).chain([(1, "SELECT 1".into())]);
    let next: Vec<(i32, String)> = next.chain(named).collect();
    let ((cluster, mut admin), mut sessions) = (start(0).await, Vec::new());
    for (k, _) in &next {
        sessions.push(opened(&cluster, "admin", &format!("SELECT v FROM t WHERE k = {k}")).await);
    }
    admin.query("UPDATE t SET v = 1 WHERE k = 1").await.unwrap();
    let horizon = admin.position().unwrap().to_string();
    let advance = format!("CALL daybook.advance_horizon({horizon})");
    flush_after(&cluster, &mut admin, &advance).await;
    assert!(!is_reviewed || !survivors(&cluster, &mut sessions).contains(&false));
    let mut answers = Vec::new();
    for (session, (_, sql)) in sessions.iter_mut().zip(next) {
        answers.push(say(session, &sql.replace("HORIZON", &horizon)).await);
    }
    answers
}

#[tokio::test]
async fn a_reader_that_the_horizon_has_passed_holds_nothing_and_is_answered_as_before() {
    let answers = after_the_horizon(true).await;
    assert_eq!(answers, after_the_horizon(false).await);
    assert_eq!((&*answers[2][0], &*answers[9][0]), ("| 1", "error YD002"));
}

#[tokio::test]
async fn an_expired_snapshot_refuses_to_read() {
    let (cluster, mut admin) = start(0).await;
    flush_after(&cluster, &mut admin, "UPDATE t SET v = 1").await;
    let projection = cluster.running.projection(0);
    let (old, all) = (projection.view().latest(), daybook_format::KeyRange::all());
    assert!(old.expired(&projection.view()).is_none());
    admin.query("UPDATE t SET v = 2").await.unwrap();
    let advance = format!("CALL daybook.advance_horizon({})", admin.position().unwrap());
    flush_after(&cluster, &mut admin, &advance).await;
    assert!(old.renewed(&projection.view()).is_none());
    let old = old.expired(&projection.view()).unwrap();
    assert!(old.get(daybook_format::key::SCHEMA).is_err() && old.stamp(old.position()).is_err());
    assert!(old.scan(&all).is_err() && old.history(&all).is_err());
}

#[tokio::test]
async fn the_oldest_cursors_of_the_role_that_holds_most_are_ended() {
    let ((cluster, mut admin), mut sessions) = (start(14 << 20).await, Vec::new());
    let cursor = "DECLARE c CURSOR FOR SELECT n FROM t, generate_series(1, 1000000) n";
    flush_after(&cluster, &mut admin, "SELECT 1").await;
    for (k, role) in ["bob"].into_iter().chain(["ann"; 9]).enumerate() {
        admin.query(&format!("INSERT INTO big VALUES ({k}, repeat('x', 2000000))")).await.unwrap();
        // The cursor begins while the tail has this row. A flush that comes first would spoil that.
        loop {
            let session = opened(&cluster, role, cursor).await;
            if cluster.running.projection(0).store().stats().tail_bytes > 2_000_000 {
                break sessions.push(session);
            }
            admin.query(&format!("UPDATE big SET v = v || 'y' WHERE k = {k}")).await.unwrap();
        }
        flush_after(&cluster, &mut admin, "SELECT 1").await;
    }
    let survivors = survivors(&cluster, &mut sessions);
    assert_eq!((survivors[0], survivors[1], survivors[9]), (true, false, true));
    assert_eq!(say(&mut sessions[0], "FETCH 1 c").await.len(), 1);
}

#[tokio::test]
async fn a_closed_cursor_holds_no_tail_of_the_snapshot_that_its_transaction_moved_to() {
    let (cluster, mut admin) = start(0).await;
    let cursor = "DECLARE c CURSOR FOR SELECT n FROM generate_series(1, 1000000) n; FETCH 1 c";
    let mut sessions = [opened(&cluster, "ann", cursor).await];
    admin.query("CREATE TABLE x (k INT); INSERT INTO big VALUES (1, 'a')").await.unwrap();
    admin.query("SELECT count(*) FROM x").await.unwrap();
    sessions[0].query("INSERT INTO t VALUES (3, 0); FETCH 5000 c; CLOSE c").await.unwrap();
    flush_after(&cluster, &mut admin, "UPDATE big SET v = 'b'").await;
    assert_eq!(survivors(&cluster, &mut sessions), [true]);
    assert_eq!(say(&mut sessions[0], "COMMIT; SELECT count(*) FROM t").await, ["COMMIT", "| 3"]);
}

#[tokio::test]
async fn a_cursor_stops_counting_when_it_is_closed_though_its_query_has_yet_to_end() {
    let cursor = "DECLARE c CURSOR FOR SELECT n FROM t, generate_series(1, 1000000) n; FETCH 1 c";
    for before in ["SELECT 1", "INSERT INTO t VALUES (3, 0)"] {
        let (cluster, mut admin) = start(0).await;
        let mut sessions = [opened(&cluster, "ann", &format!("{before}; {cursor}")).await];
        flush_after(&cluster, &mut admin, "INSERT INTO big VALUES (1, 'a')").await;
        // The query leaves its thread for a task, which has no turn after the `CLOSE`.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        sessions[0].query("CLOSE c").await.unwrap();
        assert_eq!(survivors(&cluster, &mut sessions), [true], "{before}");
    }
}
