//! Scans and slow statements beside other writers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use daybook_format::probe::take_reached;
use daybook_session::{Options, Session};
use tokio::task::JoinSet;

use crate::{Cluster, say};

const SCHEMA: &str = "CREATE TABLE big (k INT PRIMARY KEY, kind INT, a INT, b INT, note TEXT);
    CREATE TABLE answers (n INT PRIMARY KEY, answer TEXT); CREATE TABLE kinds (kind INT PRIMARY KEY);
    INSERT INTO big SELECT k, k % 100, k, 0, 'x' FROM generate_series(1, 3000) k;
    INSERT INTO kinds VALUES (7), (8)";

async fn start(delay: Duration) -> (Cluster, Session) {
    let cluster = Cluster::with_delay(Options::default(), delay);
    let mut admin = cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    (cluster, admin)
}

/// Clients of the second projection, each of which repeats a statement until it is stopped.
struct Writers {
    stop: Arc<AtomicBool>,
    clients: JoinSet<usize>,
}

impl Writers {
    async fn start(cluster: &Cluster, count: usize, statement: &'static str) -> Self {
        let mut writers = Self { stop: Arc::default(), clients: JoinSet::new() };
        for _ in 0..count {
            let (mut session, stop) = (cluster.session(1, "admin").await, writers.stop.clone());
            writers.clients.spawn(async move {
                let mut done = 0;
                while !stop.load(Relaxed) {
                    assert_eq!(say(&mut session, statement).await, ["UPDATE 1"]);
                    done += 1;
                }
                done
            });
        }
        writers
    }

    async fn stop(self) -> usize {
        self.stop.store(true, Relaxed);
        self.clients.join_all().await.into_iter().sum()
    }
}

#[tokio::test]
async fn a_scan_runs_again_only_for_a_change_that_it_would_have_noticed() {
    let sum = "SELECT sum(a)::text FROM big WHERE kind = 7";
    let cases = [
        (sum, "UPDATE big SET a = a + 1 WHERE k = 8", false),
        (sum, "UPDATE big SET note = 'y', b = 1 WHERE k = 7", false),
        (sum, "INSERT INTO big VALUES (5001, 1, 1, 0, '')", false),
        (sum, "DELETE FROM big WHERE k = 9", false),
        (sum, "UPDATE big SET a = a + 1 WHERE k = 7", true),
        (sum, "UPDATE big SET kind = 7 WHERE k = 10", true),
        (sum, "UPDATE big SET kind = 1 WHERE k = 107", true),
        (sum, "INSERT INTO big VALUES (5002, 7, 1, 0, '')", true),
        (sum, "DELETE FROM big WHERE k = 207", true),
        ("SELECT count(*)::text FROM big", "UPDATE big SET a = 0 WHERE k = 1", false),
        ("SELECT count(*)::text FROM big", "DELETE FROM big WHERE k = 1", true),
        ("SELECT max(_position)::text FROM big", "UPDATE big SET a = a WHERE k = 2", true),
        ("SELECT max(_time)::text FROM big", "UPDATE big SET a = a WHERE k = 2", true),
        // The note is decoded only for the rows that survive the sort.
        (
            "SELECT note FROM big WHERE a < 100 ORDER BY a DESC LIMIT 1",
            "UPDATE big SET note = 'z' WHERE k = 99",
            true,
        ),
        (
            "SELECT sum(a)::text FROM big JOIN kinds USING (kind)",
            "UPDATE big SET kind = 8 WHERE k = 11",
            true,
        ),
        (
            "SELECT count(*)::text FROM big WHERE EXISTS (SELECT FROM kinds WHERE kind > big.b)",
            "UPDATE big SET b = 9 WHERE k = 12",
            true,
        ),
        (
            "SELECT count(*)::text FROM big WHERE (SELECT min(kind) FROM kinds) > b",
            "UPDATE big SET b = 9 WHERE k = 13",
            true,
        ),
    ];
    let (cluster, mut scanner) = start(Duration::ZERO).await;
    let other = &mut cluster.session(1, "admin").await;
    for (n, (query, change, is_noticed)) in cases.into_iter().enumerate() {
        say(&mut scanner, &format!("BEGIN; INSERT INTO answers VALUES ({n}, ({query}))")).await;
        assert!(say(other, change).await[0].ends_with(" 1"), "{change}");
        let reruns = cluster.engines[0].stats().reruns;
        assert_eq!(say(&mut scanner, "COMMIT").await, ["COMMIT"]);
        let has_run_again = cluster.engines[0].stats().reruns > reruns;
        let stored = say(other, &format!("SELECT answer FROM answers WHERE n = {n}")).await;
        assert_eq!((has_run_again, stored), (is_noticed, say(other, query).await), "{change}");
    }
}

#[tokio::test]
async fn a_row_that_would_have_failed_the_filter_is_noticed() {
    let (cluster, mut scanner) = start(Duration::ZERO).await;
    say(&mut scanner, "BEGIN; DELETE FROM big WHERE 3000 / a = 1000").await;
    say(&mut cluster.session(1, "admin").await, "UPDATE big SET a = 0 WHERE k = 9").await;
    assert_eq!(say(&mut scanner, "COMMIT").await, ["error 40001"]);
}

#[tokio::test]
async fn a_change_to_any_of_very_many_keys_read_is_found() {
    let (cluster, mut loader) = start(Duration::ZERO).await;
    let other = &mut cluster.session(1, "admin").await;
    say(other, "CREATE TABLE child (n INT PRIMARY KEY, k INT REFERENCES big)").await;
    let load = "BEGIN; INSERT INTO child SELECT n, 1 + n / 7 FROM generate_series(0, 20999) n";

    say(&mut loader, load).await;
    say(other, "DELETE FROM big WHERE k = 3000").await;
    assert_eq!(say(&mut loader, "COMMIT").await, ["error 40001"]);

    say(other, "INSERT INTO big VALUES (3000)").await;
    say(&mut loader, load).await;
    say(other, "UPDATE big SET a = 1 WHERE k = 3000").await;
    let reruns = cluster.engines[0].stats().reruns;
    assert_eq!(say(&mut loader, "COMMIT").await, ["COMMIT"]);
    assert_eq!(cluster.engines[0].stats().reruns, reruns);
}

#[tokio::test]
async fn a_slow_update_of_a_few_rows_commits_in_one_run_beside_writers_of_others() {
    let (cluster, mut slow) = start(Duration::from_millis(1)).await;
    let writers = Writers::start(&cluster, 4, "UPDATE big SET a = a + 1 WHERE k = 1").await;
    let update = "SELECT pg_sleep(0.3); UPDATE big SET b = 1 WHERE kind = 7 AND a < 600";
    say(&mut slow, "BEGIN").await;
    assert_eq!(say(&mut slow, update).await[1], "UPDATE 6");
    let reruns = cluster.engines[0].stats().reruns;
    assert_eq!(say(&mut slow, "COMMIT").await, ["COMMIT"]);
    assert_eq!(cluster.engines[0].stats().reruns, reruns);
    let total = 1 + writers.stop().await;
    let found = say(&mut slow, "SELECT sum(b), max(a) FILTER (WHERE k = 1) FROM big").await;
    assert_eq!(found, [format!("| 6 | {total}")]);
}

#[tokio::test]
async fn constraints_are_added_in_one_run_beside_writers_who_keep_them() {
    let (cluster, mut owner) = start(Duration::from_millis(1)).await;
    say(&mut owner, "INSERT INTO kinds SELECT generate_series(0, 99) ON CONFLICT DO NOTHING").await;
    let writers = Writers::start(&cluster, 4, "UPDATE big SET a = a + 1 WHERE k = 1").await;
    for change in
        ["ADD CHECK (a > 0)", "ALTER a SET NOT NULL", "ADD FOREIGN KEY (kind) REFERENCES kinds"]
    {
        say(&mut owner, &format!("BEGIN; ALTER TABLE big {change}; SELECT pg_sleep(0.2)")).await;
        let reruns = cluster.engines[0].stats().reruns;
        assert_eq!(say(&mut owner, "COMMIT").await, ["COMMIT"], "{change}");
        assert_eq!(cluster.engines[0].stats().reruns, reruns, "{change}");
    }
    let total = 1 + writers.stop().await;
    assert_eq!(say(&mut owner, "SELECT a FROM big WHERE k = 1").await, [format!("| {total}")]);
}

#[tokio::test]
async fn a_slow_sum_of_changing_rows_fails_alone_with_a_hint_that_works() {
    let (cluster, mut slow) = start(Duration::from_millis(1)).await;
    let writers = Writers::start(&cluster, 4, "UPDATE big SET a = a + 1 WHERE k = 1").await;
    say(&mut slow, "SET daybook.wait_limit = '2s'").await;
    take_reached();
    let sum = "INSERT INTO answers SELECT 1, sum(a) || pg_sleep(0.3)::text FROM big";
    let error = slow.query(sum).await.map(drop).unwrap_err();
    assert_eq!(error.code.to_string(), "YD003");
    assert!(error.hint.as_ref().is_some_and(|hint| hint.contains("AS OF")), "{error:?}");
    assert!(!take_reached().contains_key("place-taken"));
    assert_eq!(say(&mut slow, "SELECT count(*) FROM answers").await, ["| 0"]);

    let at = slow.position().unwrap();
    let past = format!("{sum} AS OF POSITION {at} RETURNING answer");
    let expected = say(&mut slow, &format!("SELECT sum(a) FROM big AS OF POSITION {at}")).await;
    assert_eq!(say(&mut slow, &past).await, expected);
    let locked = format!("BEGIN; LOCK TABLE big; DELETE FROM answers; {sum}; COMMIT");
    assert_eq!(say(&mut slow, &locked).await.last().unwrap(), "COMMIT");
    writers.stop().await;
}

#[tokio::test]
async fn a_lease_is_long_enough_for_a_distant_log() {
    let (cluster, mut reader) = start(Duration::from_millis(60)).await;
    let writers = Writers::start(&cluster, 16, "UPDATE big SET a = a + 1 WHERE k = 1").await;
    say(&mut reader, "SET daybook.wait_limit = '20s'").await;
    for n in 0..2 {
        let copy = format!("INSERT INTO answers VALUES ({n}, (SELECT a FROM big WHERE k = 1))");
        assert_eq!(say(&mut reader, &copy).await, ["INSERT 0 1"]);
        let before = reader.position().unwrap().previous();
        let read = format!("SELECT a FROM big AS OF POSITION {before} WHERE k = 1");
        let stored = say(&mut reader, &format!("SELECT answer FROM answers WHERE n = {n}")).await;
        assert_eq!(stored, say(&mut reader, &read).await);
    }
    writers.stop().await;
}

#[tokio::test]
async fn a_slow_write_commits_beside_endless_changes_of_schema() {
    let (cluster, mut slow) = start(Duration::from_millis(1)).await;
    say(&mut slow, "CREATE TABLE own (id SERIAL); SET daybook.wait_limit = '20s'").await;
    let writers = Writers::start(&cluster, 2, "UPDATE big SET a = a + 1 WHERE k = 1").await;
    let (mut changer, is_done) = (cluster.session(1, "admin").await, AtomicBool::new(false));
    let change = async {
        while !is_done.load(Relaxed) {
            assert_eq!(say(&mut changer, "SELECT setval('own_id_seq', 1)").await, ["| 1"]);
        }
    };
    let write = async {
        let mut answers = Vec::new();
        for sql in [
            "INSERT INTO answers SELECT 1, pg_sleep(0.3)::text",
            "LOCK TABLE answers; INSERT INTO answers SELECT 2, pg_sleep(0.3)::text",
            "UPDATE big SET note = pg_sleep(0.1)::text WHERE kind = 7 AND a < 300",
            "INSERT INTO answers SELECT 3, pg_sleep(0.03)::text",
            "INSERT INTO answers SELECT 4, pg_sleep(0.3)::text; CREATE TABLE new (n INT)",
        ] {
            answers.extend(say(&mut slow, sql).await.pop());
        }
        is_done.store(true, Relaxed);
        answers
    };
    let (answers, ()) = tokio::join!(write, change);
    assert_eq!(answers, ["INSERT 0 1", "INSERT 0 1", "UPDATE 3", "INSERT 0 1", "CREATE TABLE"]);
    writers.stop().await;
}

#[tokio::test]
async fn a_scan_that_is_filtered_by_another_table_runs_again_only_if_it_could_differ() {
    let (cluster, mut scanner) = start(Duration::ZERO).await;
    let other = &mut cluster.session(1, "admin").await;
    let queries = [
        ("big WHERE kind + 0 = (SELECT min(kind) FROM kinds)", true),
        ("big WHERE kind + 0 IN (SELECT kind FROM kinds)", true),
        ("big WHERE kind + 0 = ANY (ARRAY(SELECT kind FROM kinds))", true),
        ("big JOIN kinds ON big.kind + 0 = kinds.kind + 0", true),
        ("kinds JOIN big ON big.kind + 0 = kinds.kind + 0", true),
        ("big JOIN kinds ON big.kind + 0 = kinds.kind", true),
        ("big JOIN kinds USING (kind) WHERE kinds.kind + 0 < 8", true),
        ("kinds, LATERAL (SELECT a FROM big WHERE big.kind = kinds.kind OFFSET 0) it", true),
        ("big LEFT JOIN kinds ON big.kind + 0 = kinds.kind + 0", false),
        ("big WHERE NOT EXISTS (SELECT FROM kinds WHERE kinds.kind + 0 = big.kind)", false),
    ];
    let changes = [
        "UPDATE big SET a = a + 1 WHERE k = 50",
        "UPDATE big SET a = a + 1 WHERE k = 7",
        "UPDATE big SET a = a + 1 WHERE k = 8",
        "UPDATE big SET kind = 58 - kind WHERE k = 51",
        "UPDATE big SET kind = 58 - kind WHERE k = 51",
        "INSERT INTO kinds VALUES (3)",
        "DELETE FROM kinds WHERE kind = 3",
    ];
    for (from, ignores_others) in queries {
        let query = format!("SELECT sum(a)::text FROM {from}");
        for (n, change) in changes.into_iter().enumerate() {
            let begin = format!("BEGIN; INSERT INTO answers VALUES ({n}, ({query}))");
            scanner.query(&begin).await.unwrap();
            other.query(change).await.unwrap();
            let reruns = cluster.engines[0].stats().reruns;
            assert_eq!(say(&mut scanner, "COMMIT").await, ["COMMIT"]);
            let has_run_again = cluster.engines[0].stats().reruns > reruns;
            assert!(n > 0 || has_run_again != ignores_others, "{query}");
            let stored = say(other, "DELETE FROM answers RETURNING answer").await;
            assert_eq!(stored, say(other, &query).await, "{query}, beside {change}");
        }
    }
}
