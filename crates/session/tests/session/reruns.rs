//! A schema change between any two steps of a write. It commits as it was answered, or not at all.

use daybook_format::ProjectionId;
use daybook_session::{Reply, Session, Then};

use crate::{Cluster, say};

const TABLES: &str = "
    CREATE TABLE dose (id INT PRIMARY KEY, old INT, am INT, pm INT, note TEXT);
    CREATE TABLE intake (id INT PRIMARY KEY, old INT, am INT);
    CREATE TABLE fill (dose INT REFERENCES dose);
    CREATE VIEW recent AS SELECT id FROM intake;
    CREATE INDEX by_pm ON dose (pm); CREATE ROLE ann;
    INSERT INTO intake VALUES (2, 900, 5); INSERT INTO dose VALUES (1, 1, 1, 1)";
const SWAP: &str = "ALTER TABLE dose RENAME am TO x; ALTER TABLE dose RENAME pm TO am;
    ALTER TABLE dose RENAME x TO pm";
const REPLACE_FILL: &str = "DROP TABLE fill; CREATE TABLE fill (dose INT REFERENCES dose)";
const UPSERT: &str = "INSERT INTO dose (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET";
const NEW_TABLE: &str = "CREATE TABLE other (dose INT REFERENCES dose)";

/// The commit's answer, which must be the same if its projection has yet to hear of the change.
async fn commit_after(write: &str, change: &str) -> Vec<String> {
    let answer = commit_with_lag(write, change, None).await;
    assert_eq!(commit_with_lag(write, change, Some(ProjectionId(0))).await, answer, "{write}");
    answer
}

async fn commit_with_lag(write: &str, change: &str, lagging: Option<ProjectionId>) -> Vec<String> {
    let cluster = Cluster::start();
    let (a, b) = (&mut cluster.session(0, "admin").await, &mut cluster.session(1, "admin").await);
    a.query(TABLES).await.unwrap();
    a.query(&format!("SET client_min_messages = error; BEGIN; {write}; DELETE FROM intake"))
        .await
        .unwrap();
    cluster.running.starve(lagging);
    b.query(change).await.unwrap();
    // The commit is polled first, and so is proposed before the feed goes on.
    tokio::join!(biased; say(a, "COMMIT"), async { cluster.running.starve(None) }).0
}

#[tokio::test]
async fn an_answered_write_never_commits_as_other_work() {
    for (write, change) in [
        ("INSERT INTO dose VALUES (2, 900, 5)", "ALTER TABLE dose DROP old"),
        ("INSERT INTO dose SELECT * FROM intake", "ALTER TABLE dose DROP old"),
        ("INSERT INTO dose SELECT * FROM intake", "ALTER TABLE intake DROP old, ADD x INT"),
        ("INSERT INTO dose SELECT * FROM intake", "ALTER TABLE intake ADD x INT"),
        ("INSERT INTO dose (id, am) VALUES (2, '007')", "ALTER TABLE dose ALTER am TYPE TEXT"),
        ("INSERT INTO dose (id, am) VALUES (2, 5)", SWAP),
        ("UPDATE dose SET am = 5", SWAP),
        ("UPDATE dose SET am = (SELECT pm FROM intake)", "ALTER TABLE intake ADD pm INT"),
        (
            "INSERT INTO fill SELECT d.id FROM dose d NATURAL LEFT JOIN intake",
            "ALTER TABLE intake ADD pm INT",
        ),
        (
            "UPDATE dose SET pm = (SELECT am FROM (SELECT * FROM intake) i) WHERE am > 0",
            "ALTER TABLE intake RENAME am TO x",
        ),
        (
            "UPDATE dose SET am = (SELECT pm FROM (SELECT * FROM intake) i) WHERE pm > 0",
            "ALTER TABLE intake RENAME old TO pm",
        ),
        (
            "INSERT INTO fill SELECT d.id
            FROM (SELECT * FROM dose) d NATURAL LEFT JOIN (SELECT * FROM intake) i",
            "ALTER TABLE intake RENAME am TO x",
        ),
        ("UPDATE dose SET am = 5", "ALTER TABLE dose DROP am, ADD am INT"),
        ("INSERT INTO fill VALUES (1)", REPLACE_FILL),
        (
            "INSERT INTO dose SELECT id FROM recent",
            "CREATE OR REPLACE VIEW recent AS SELECT am AS id FROM intake",
        ),
        ("DROP TABLE IF EXISTS other", NEW_TABLE),
        ("CREATE TABLE IF NOT EXISTS other (k INT)", NEW_TABLE),
        ("TRUNCATE dose CASCADE", NEW_TABLE),
        ("TRUNCATE fill", REPLACE_FILL),
        ("DROP TABLE fill", REPLACE_FILL),
        ("GRANT SELECT ON fill TO ann", REPLACE_FILL),
        ("ALTER TABLE dose DROP am", SWAP),
        ("DROP INDEX by_pm", "DROP INDEX by_pm; CREATE UNIQUE INDEX by_pm ON dose (am)"),
        ("DROP ROLE ann", "DROP ROLE ann; CREATE ROLE ann"),
    ] {
        assert_eq!(commit_after(write, change).await, ["error 40001"], "{write}, {change}");
    }
}

#[tokio::test]
async fn a_change_that_leaves_its_work_alone_fails_no_write() {
    let own = "CREATE TABLE own (k SERIAL, v INT); INSERT INTO own VALUES (1, 1);
        ALTER TABLE own DROP v; CREATE INDEX ON own (k); GRANT SELECT ON own TO ann; TRUNCATE own";
    for (write, change) in [
        ("INSERT INTO dose VALUES (2, 900, 5)", "ALTER TABLE dose ADD x INT"),
        ("INSERT INTO dose VALUES (2, 900, 5)", "ALTER TABLE dose DROP note"),
        ("UPDATE dose SET am = 5", "ALTER TABLE dose DROP old"),
        ("UPDATE dose SET am = 5", "ALTER TABLE dose RENAME note TO remark"),
        ("INSERT INTO dose SELECT id FROM intake", "ALTER TABLE intake ADD x INT"),
        ("ALTER TABLE dose ADD y INT; ALTER TABLE dose DROP y", "ALTER TABLE dose ADD x INT"),
        ("TRUNCATE fill", "INSERT INTO fill SELECT 1 FROM generate_series(1, 2000); DROP ROLE ann"),
        ("INSERT INTO dose SELECT id FROM intake", "ALTER TABLE intake DROP old"),
        ("INSERT INTO dose SELECT id FROM intake", "ALTER TABLE intake RENAME old TO x"),
        (own, NEW_TABLE),
        (
            "DROP INDEX by_pm",
            "INSERT INTO dose SELECT generate_series(2, 2000); TRUNCATE dose, fill",
        ),
        ("INSERT INTO dose (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET old = 2", SWAP),
    ] {
        assert_eq!(commit_after(write, change).await, ["COMMIT"], "{write}, {change}");
    }
}

/// Loads one row, with `change` made just before its step `at`.
async fn copy(a: &mut Session, b: &mut Session, change: &str, at: usize) -> Result<(), String> {
    let mut reach = async |step| _ = b.query(if step == at { change } else { "" }).await.unwrap();
    let code = |error: daybook_value::SqlError| error.code.to_string();
    a.query("BEGIN; CREATE TABLE own (k INT)").await.unwrap();
    let call = a.parse_script("COPY dose FROM STDIN").await.unwrap().remove(0);
    let Ok(Reply::CopyIn(mut copy)) = a.execute(call, Then::More).await else { panic!("no COPY") };
    reach(0).await;
    copy.push(b"2\t900\t5\t7\t8\n").unwrap();
    a.execute(copy.finish(), Then::More).await.map_err(code)?;
    reach(1).await;
    a.release().await.map_err(code)?;
    reach(2).await;
    a.query("COMMIT").await.map(drop).map_err(code)
}

#[tokio::test]
async fn a_copy_keeps_the_columns_that_it_invited() {
    for (change, is_harmless) in [
        ("ALTER TABLE dose DROP old, ADD x INT", false),
        ("ALTER TABLE dose ALTER am TYPE TEXT", false),
        (SWAP, false),
        (NEW_TABLE, true),
    ] {
        for at in 0..3 {
            let cluster = Cluster::start();
            let a = &mut cluster.session(0, "admin").await;
            a.query(TABLES).await.unwrap();
            let ended = copy(a, &mut cluster.session(1, "admin").await, change, at).await;
            assert_eq!(ended, if is_harmless { Ok(()) } else { Err("40001".into()) }, "{change}");
        }
    }
}

#[tokio::test]
async fn a_statement_keeps_its_identity_values_when_an_earlier_one_is_left_out() {
    let cluster = Cluster::start();
    let (a, b) = (&mut cluster.session(0, "admin").await, &mut cluster.session(1, "admin").await);
    let tables = "CREATE TABLE fill (id SERIAL, note TEXT);
        CREATE TABLE counter (id INT PRIMARY KEY, n INT); INSERT INTO counter VALUES (1, 1)";
    a.query(tables).await.unwrap();
    a.query("BEGIN; SAVEPOINT s").await.unwrap();
    let too_large = "INSERT INTO fill (note) VALUES ('a'), (repeat('x', 1000000000))";
    assert_eq!(say(a, too_large).await, ["error 54000"]);
    let shown = say(a, "ROLLBACK TO s; INSERT INTO fill (note) VALUES ('b') RETURNING id").await;
    assert_ne!(shown[1], "| 1");
    a.query("UPDATE counter SET n = n * 2 WHERE id = 1").await.unwrap();
    b.query("UPDATE counter SET n = n + 1 WHERE id = 1").await.unwrap();
    assert_eq!(say(a, "COMMIT").await, ["COMMIT"]);
    assert_eq!(say(b, "SELECT id FROM fill").await, shown[1..]);
}

#[tokio::test]
async fn a_replaced_or_widened_column_stops_only_a_write_that_uses_it() {
    for change in ["DROP old, ADD old INT DEFAULT 1", "ALTER old TYPE BIGINT"] {
        for (write, expected) in [
            ("UPDATE dose SET am = 2 WHERE id = 1", "COMMIT"),
            ("INSERT INTO dose (id, am) VALUES (5, 1)", "COMMIT"),
            ("DELETE FROM dose WHERE am = 1", "COMMIT"),
            ("INSERT INTO dose (id) VALUES (1) ON CONFLICT DO NOTHING", "COMMIT"),
            (&format!("{UPSERT} am = dose.am + excluded.pm WHERE dose.pm = 1"), "COMMIT"),
            (&format!("{UPSERT} am = dose.old"), "error 40001"),
            (&format!("{UPSERT} am = excluded.old"), "error 40001"),
            (&format!("{UPSERT} am = 2 WHERE dose.old = 1"), "error 40001"),
            (&format!("{UPSERT} (am, old) = (2, 2)"), "error 40001"),
            ("INSERT INTO fill SELECT id FROM dose", "COMMIT"),
            ("UPDATE dose SET old = 2 WHERE id = 1", "error 40001"),
            ("UPDATE dose SET am = old WHERE id = 1", "error 40001"),
            ("UPDATE dose SET am = 2 WHERE old = 1", "error 40001"),
            ("UPDATE dose SET am = 2 WHERE id = 1 RETURNING old::text", "error 40001"),
            ("DELETE FROM dose WHERE old = 1", "error 40001"),
            ("INSERT INTO dose (id, old) VALUES (5, 1)", "error 40001"),
            (
                "INSERT INTO dose (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET old = 2",
                "error 40001",
            ),
            ("INSERT INTO fill SELECT old FROM dose", "error 40001"),
            (
                "INSERT INTO fill SELECT 1 FROM dose JOIN (SELECT 1 AS old) o USING (old)",
                "error 40001",
            ),
            ("CREATE TABLE kept AS SELECT old FROM dose", "error 40001"),
        ] {
            let answer = commit_after(write, &format!("ALTER TABLE dose {change}")).await;
            assert_eq!(answer, [expected], "{write} beside {change}");
        }
    }
}

#[tokio::test]
async fn on_conflict_keeps_its_columns_beside_a_query_of_the_past() {
    for (action, expected) in [
        ("(id) DO UPDATE SET old = 2", "COMMIT"),
        ("(id) DO UPDATE SET am = 2", "error 40001"),
        ("(id) DO UPDATE SET old = dose.am", "error 40001"),
        ("(pm) DO NOTHING", "error 40001"),
    ] {
        let cluster = Cluster::start();
        let a = &mut cluster.session(0, "admin").await;
        a.query(&format!("{TABLES}; ALTER TABLE dose ADD UNIQUE (am), ADD UNIQUE (pm)"))
            .await
            .unwrap();
        let past = format!("SELECT id FROM intake AS OF POSITION {}", a.position().unwrap());
        a.query(&format!("BEGIN; INSERT INTO dose (id) {past} ON CONFLICT {action}"))
            .await
            .unwrap();
        cluster.session(1, "admin").await.query(SWAP).await.unwrap();
        assert_eq!(say(a, "COMMIT").await, [expected], "{action}");
    }
}

#[tokio::test]
async fn a_renamed_column_stops_only_a_copy_whose_output_it_changes() {
    let long = "(SELECT *, repeat('x', 100000) FROM dose, generate_series(1, 30))";
    for source in ["dose", long] {
        for (options, expected) in [
            ("FORMAT text", "COMMIT"),
            ("FORMAT binary", "COMMIT"),
            ("FORMAT csv, FORCE_QUOTE (old)", "COMMIT"),
            ("FORMAT csv, FORCE_QUOTE (am)", "error 40001"),
            ("FORMAT csv, HEADER", "error 40001"),
        ] {
            let copy = format!("COPY {source} TO STDOUT ({options})");
            let cluster = Cluster::start();
            let a = &mut cluster.session(0, "admin").await;
            a.query(&format!("{TABLES}; COMMIT; BEGIN; DELETE FROM intake")).await.unwrap();
            let call = a.parse_script(&copy).await.unwrap().remove(0);
            let Ok(Reply::CopyOut(mut out)) = a.execute(call, Then::More).await else { panic!() };
            a.release().await.unwrap();
            while out.next().await.unwrap().is_some() {}
            cluster.session(1, "admin").await.query(SWAP).await.unwrap();
            assert_eq!(say(a, "COMMIT").await, [expected], "{copy}");
        }
    }
}

#[tokio::test]
async fn a_lock_does_not_pass_to_a_table_that_takes_its_tables_name() {
    let remake = "DROP TABLE dose CASCADE; CREATE TABLE dose (id INT PRIMARY KEY);
        INSERT INTO dose VALUES (1)";
    let own = "CREATE TABLE own (k INT PRIMARY KEY); INSERT INTO own VALUES (1); LOCK TABLE own;
        SELECT k FROM own FOR UPDATE";
    for (lock, change, expected) in [
        ("SELECT id FROM dose FOR UPDATE", remake, "error 40001"),
        ("LOCK TABLE fill", REPLACE_FILL, "error 40001"),
        ("SELECT id FROM dose WHERE id = 7 FOR UPDATE", remake, "COMMIT"),
        ("SELECT id FROM dose FOR UPDATE", "ALTER TABLE dose ADD x INT", "COMMIT"),
        (own, NEW_TABLE, "COMMIT"),
    ] {
        assert_eq!(commit_after(lock, change).await, [expected], "{lock} beside {change}");
    }
}
