//! Cursors that are left open: what they hold, and what they give when their client comes back.

use std::time::Duration;

use daybook_session::{Options, Reply, Session, Then};

use crate::{Cluster, say};

const ROWS: usize = 60_000;
const DECLARE: &str = "BEGIN; DECLARE c CURSOR FOR SELECT k, v FROM big";

async fn start(options: Options) -> (Cluster, Session) {
    let cluster = Cluster::with(options);
    let mut admin = cluster.session(0, "admin").await;
    let schema = format!(
        "CREATE TABLE big (k INT PRIMARY KEY, v INT); CREATE TABLE ids (id SERIAL PRIMARY KEY);
         INSERT INTO big SELECT n, 0 FROM generate_series(1, {ROWS}) n;
         CREATE ROLE ann LOGIN; GRANT SELECT ON big TO ann"
    );
    admin.query(&schema).await.unwrap();
    (cluster, admin)
}

async fn until_no_thread_runs(cluster: &Cluster) {
    let idle = async {
        while cluster.engines[0].stats().long_statements > 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), idle).await.expect("a thread is still held");
}

#[tokio::test]
async fn an_idle_cursor_holds_no_thread_and_goes_on_where_it_stopped() {
    let (cluster, mut admin) = start(Options::default()).await;
    for opening in [DECLARE, &format!("{DECLARE} AS OF POSITION {}", admin.position().unwrap())] {
        let (mut ann, mut rows) = (cluster.session(0, "ann").await, Vec::new());
        ann.query(opening).await.unwrap();
        let reads = cluster.engines[0].stats().reads;
        while rows.len() < ROWS {
            until_no_thread_runs(&cluster).await;
            rows.extend(say(&mut ann, "FETCH 7000 c").await);
            admin.query(&format!("UPDATE big SET v = 1 WHERE k = {ROWS}")).await.unwrap();
        }
        assert!(rows.into_iter().eq((1..=ROWS).map(|k| format!("| {k} | 0"))));
        assert_eq!(say(&mut ann, "FETCH c; COMMIT").await, ["COMMIT"]);
        assert_eq!(cluster.engines[0].stats().reads, reads, "it is one read");
        admin.query(&format!("UPDATE big SET v = 0 WHERE k = {ROWS}")).await.unwrap();
    }
}

#[tokio::test]
async fn more_open_cursors_than_threads_leave_inserts_and_scans_their_turn() {
    let (cluster, mut admin) =
        start(Options { max_long_statements: 4, ..Options::default() }).await;
    let mut idle = Vec::new();
    for _ in 0..12 {
        let mut ann = cluster.session(0, "ann").await;
        assert_eq!(say(&mut ann, &format!("{DECLARE}; FETCH c")).await.last().unwrap(), "| 1 | 0");
        idle.push(ann);
    }
    assert_eq!(say(&mut admin, "INSERT INTO ids DEFAULT VALUES").await, ["INSERT 0 1"]);
    assert_eq!(say(&mut admin, "SELECT count(*) FROM big").await, [format!("| {ROWS}")]);
    for ann in &mut idle {
        assert_eq!(say(ann, "FETCH c").await, ["| 2 | 0"]);
    }
}

#[tokio::test]
async fn a_copy_whose_client_stalls_gives_the_same_bytes() {
    let (cluster, mut admin) = start(Options::default()).await;
    let sql = "COPY (SELECT k, repeat('x', k % 100) FROM big) TO STDOUT";
    let call = admin.parse_script(sql).await.unwrap().remove(0);
    let Ok(Reply::CopyOut(mut copy)) = admin.execute(call, Then::Sync).await else { panic!() };
    let (mut bytes, mut stalls) = (Vec::new(), 0);
    while let Some(rows) = copy.next().await.unwrap() {
        rows.for_each(|row| bytes.extend_from_slice(row));
        if bytes.len() > stalls * 500_000 {
            until_no_thread_runs(&cluster).await;
            stalls += 1;
        }
    }
    let expected: String = (1..=ROWS).map(|k| format!("{k}\t{}\n", "x".repeat(k % 100))).collect();
    assert!(bytes == expected.as_bytes());
}

/// Each run of the query is cut into other parts, and may have another plan.
#[tokio::test]
async fn pauses_and_indexes_do_not_change_the_rows_of_a_reordered_join() {
    let (cluster, mut admin) = start(Options::default()).await;
    let rules = "CREATE TABLE rule (id INT PRIMARY KEY, a INT, b INT, c INT);
                 INSERT INTO rule SELECT generate_series(1, 3), 0, 0, 0";
    admin.query(rules).await.unwrap();
    let sql = "SELECT t.n, r.id FROM (SELECT k * 7919 % 20011 n FROM big WHERE v = 0 GROUP BY 1) t
               JOIN rule r ON r.id < t.n + 9 WHERE r.a = 0 AND r.b = 0 AND r.c = 0";
    let expected = || (0..20_011).flat_map(|n| (1..=3).map(move |id| format!("| {n} | {id}")));
    for change in ["SELECT 1", "CREATE INDEX ON big (v); CREATE INDEX ON rule (a)"] {
        admin.query(change).await.unwrap();
        admin.query(&format!("BEGIN; DECLARE c CURSOR FOR {sql}")).await.unwrap();
        let mut rows = Vec::new();
        for _ in 0..5 {
            until_no_thread_runs(&cluster).await;
            rows.extend(say(&mut admin, "FETCH 13000 c").await);
        }
        assert!(rows.into_iter().eq(expected()), "after {change}");
        admin.query("COMMIT").await.unwrap();
    }
}

#[tokio::test]
async fn a_paused_cursor_lists_the_sessions_that_there_were_when_it_began() {
    let (cluster, mut admin) = start(Options::default()).await;
    let mut others = Vec::new();
    for _ in 0..30 {
        others.push(cluster.session(0, "ann").await);
    }
    let pids = say(&mut admin, "SELECT pid FROM pg_stat_activity").await;
    let long = "SELECT pid, repeat('x', 200000 + pid % 2) FROM pg_stat_activity";
    let mut rows = say(&mut admin, &format!("BEGIN; DECLARE c CURSOR FOR {long}; FETCH c")).await;
    until_no_thread_runs(&cluster).await;
    drop(others);
    rows.extend(say(&mut admin, "FETCH ALL c").await);
    let found = rows[2..].iter().map(|row| row.rsplit_once(" | ").map_or(&**row, |it| it.0));
    assert_eq!(Vec::from_iter(found), pids);
}

#[tokio::test]
async fn a_cursor_sees_the_writes_before_it_and_none_after() {
    let (cluster, mut admin) = start(Options::default()).await;
    let update = |v| format!("UPDATE big SET v = {v} WHERE k = {ROWS}");
    admin.query(&format!("{}; {DECLARE}; {}", update(1), update(2))).await.unwrap();
    until_no_thread_runs(&cluster).await;
    let rest = say(&mut admin, &format!("MOVE {} c; FETCH c; COMMIT", ROWS - 1)).await;
    assert_eq!(rest[1..], [format!("| {ROWS} | 1"), "COMMIT".into()]);
    assert_eq!(say(&mut admin, "SELECT sum(v) FROM big").await, ["| 2"]);
}

/// The cursor reaches `late` only after the transaction has gone on to other statements.
#[tokio::test]
async fn a_writer_depends_on_the_rows_that_it_has_fetched_and_no_others() {
    let (cluster, mut admin) = start(Options::default()).await;
    let mut other = cluster.session(1, "admin").await;
    other
        .query("CREATE TABLE late (k INT PRIMARY KEY); INSERT INTO late VALUES (0)")
        .await
        .unwrap();
    for (count, expected) in [("ALL", "error 40001"), ("10", "COMMIT")] {
        let declare = "DECLARE c CURSOR FOR SELECT k FROM big UNION ALL SELECT k FROM late";
        admin.query(&format!("BEGIN; {declare}; INSERT INTO ids DEFAULT VALUES")).await.unwrap();
        admin.query(&format!("MOVE {count} c")).await.unwrap();
        other.query("UPDATE late SET k = k + 1").await.unwrap();
        assert_eq!(say(&mut admin, "COMMIT").await, [expected]);
    }
}

#[tokio::test]
async fn whoever_holds_too_much_is_refused_and_no_one_else() {
    let (cluster, mut admin) =
        start(Options { cursor_memory_bytes: 16 << 20, ..Options::default() }).await;
    let (mut greedy, mut refusals) = (Vec::new(), Vec::new());
    for _ in 0..4 {
        let mut ann = cluster.session(0, "ann").await;
        ann.query("BEGIN").await.unwrap();
        for name in 0..100 {
            if let Err(error) =
                ann.query(&format!("DECLARE c{name} CURSOR FOR SELECT * FROM big")).await
            {
                refusals.push(format!("{}: {}", error.code, error.message));
                break;
            }
        }
        greedy.push(ann);
    }
    assert_eq!(refusals.len(), 4);
    assert!(refusals.iter().all(|refusal| refusal.starts_with("54000")), "{refusals:?}");
    assert_eq!(say(&mut admin, &format!("{DECLARE}; FETCH ALL c")).await.len(), ROWS + 2);
    let mut modest = cluster.session(0, "ann").await;
    assert_eq!(say(&mut modest, "SELECT k FROM big").await.len(), ROWS);
}

#[tokio::test]
async fn queries_take_no_thread_from_writes_or_the_last_from_other_roles() {
    let (cluster, mut admin) =
        start(Options { max_long_statements: 4, ..Options::default() }).await;
    let mut keys = Vec::new();
    for role in ["ann", "ann", "ann", "ann", "admin"] {
        let mut session = cluster.session(0, role).await;
        if role == "admin" {
            assert_eq!(say(&mut admin, "SELECT count(*) FROM big").await, [format!("| {ROWS}")]);
        }
        keys.push(session.cancel_key());
        tokio::spawn(async move { session.query("SELECT pg_sleep(600)").await });
        let running = if role == "admin" { 4 } else { keys.len().min(3) as u64 };
        while cluster.engines[0].stats().long_statements < running {
            tokio::task::yield_now().await;
        }
    }
    assert_eq!(say(&mut admin, "INSERT INTO ids DEFAULT VALUES").await, ["INSERT 0 1"]);
    keys.into_iter().for_each(|key| cluster.engines[0].cancel(key));
}
