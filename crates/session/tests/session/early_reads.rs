//! Plain reads on a projection that hears from the leader, but whose feed is held back.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::{Position, ProjectionId};
use daybook_session::{Engine, Options, Session};

use crate::{Cluster, KEY, say};

const SCHEMA: &str = "CREATE TABLE rx (id INT PRIMARY KEY, patient INT, dose INT);
    CREATE INDEX ON rx (patient); INSERT INTO rx VALUES (1, 10, 5), (2, 20, 5), (3, 30, 5);
    CREATE TABLE notes (id TEXT PRIMARY KEY);
    CREATE ROLE ann LOGIN PASSWORD 'hunter2'; GRANT SELECT ON rx, notes TO ann";
const WAITED: [&str; 1] = ["error YD003"];

/// Gives `ann`, on a projection that has not been fed `write`, and that write's position.
async fn behind(write: &str) -> (Cluster, Session, Position) {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    let mut ann = cluster.session(1, "ann").await;
    ann.query("SELECT 1").await.unwrap();
    cluster.running.starve(Some(ProjectionId(1)));
    admin.query(write).await.unwrap();
    let written = admin.position().unwrap();
    (cluster, ann, written)
}

async fn say_briefly(session: &mut Session, query: &str) -> Vec<String> {
    session.query("SET daybook.wait_limit = '100ms'").await.unwrap();
    let said = say(session, query).await;
    session.query("SET daybook.wait_limit = '1min'").await.unwrap();
    said
}

#[tokio::test]
async fn a_read_of_unchanged_rows_is_answered_and_recorded_at_the_commit_point() {
    let (cluster, mut ann, written) = behind("UPDATE rx SET dose = 6 WHERE id = 2").await;
    for query in [
        "SELECT dose FROM rx WHERE id = 1",
        "SELECT dose FROM history('rx') WHERE id = 1",
        "SELECT dose FROM rx WHERE patient = 30",
    ] {
        assert_eq!(say(&mut ann, query).await, ["| 5"], "{query}");
        assert_eq!(ann.position(), Some(written), "{query}");
    }
    assert!(cluster.running.projection(1).view().tip().position < written);
    cluster.running.starve(None);
    cluster.deliver();
    cluster.flush().await;
    let recorded = "SELECT position FROM daybook.reads WHERE statement LIKE 'SELECT dose%'";
    let recorded = say(&mut cluster.session(0, "admin").await, recorded).await;
    assert_eq!(recorded, vec![format!("| {written}"); 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_has_one_record_at_its_own_position_however_that_was_guessed() {
    const RECORDED: &str = "SELECT position FROM daybook.reads WHERE statement LIKE 'SELECT dose%'";
    for loses_power in [false, true] {
        let on =
            |disk: &SimDisk| Options { disk: Some(Arc::new(disk.clone())), ..Options::default() };
        let (cluster, disk) = (Cluster::start(), SimDisk::new(0));
        let mut admin = cluster.session(0, "admin").await;
        admin.query(SCHEMA).await.unwrap();
        admin.query("ALTER ROLE ann SET daybook.read_log = synced").await.unwrap();
        let mut engine = Engine::new(cluster.running.projection(1), KEY, on(&disk));
        engine.read_log().take_custody(&cluster.running.projection(1)).await;
        let login = engine.begin_login("ann", None).await.unwrap();
        let mut ann = login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap();
        let (query, mut expected) = ("SELECT dose FROM rx WHERE id = 1", Vec::new());
        // The log stands still, and then moves: beside the row, and then over it.
        for id in [2, 1] {
            for round in 0..4 {
                if round == 3 {
                    cluster.running.starve(Some(ProjectionId(1)));
                    admin.query(&format!("UPDATE rx SET dose = 6 WHERE id = {id}")).await.unwrap();
                }
                let said = match (round, id) {
                    (3, 1) => say_briefly(&mut ann, query).await,
                    _ => say(&mut ann, query).await,
                };
                expected.extend((said != WAITED).then(|| format!("| {}", ann.position().unwrap())));
            }
            cluster.running.starve(None);
            ann.query("SELECT 1").await.unwrap();
        }
        assert_eq!(expected.len(), 7);
        ann.wait_for_records().await.unwrap();
        if loses_power {
            engine = Engine::new(cluster.running.projection(1), KEY, on(&disk.copy_synced(0)));
        }
        tokio::spawn(engine.clone().housekeep());
        // Its record commits after those that were inherited.
        engine.begin_login("ann", None).await.unwrap().accept(&[]).unwrap();
        engine.flush_read_log().await;
        let reads = format!("{RECORDED} AND kind = 'read'");
        assert_eq!(say(&mut admin, &reads).await, expected, "{loses_power}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn guesses_that_race_writes_and_their_batch_leave_one_true_record_each() {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_millis(1));
    let mut admin = cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    tokio::spawn(cluster.engines[1].clone().housekeep());
    let mut readers = tokio::task::JoinSet::new();
    for reader in 0..4 {
        let mut ann = cluster.session(1, "ann").await;
        readers.spawn(async move {
            let mut seen = Vec::new();
            for trace in (0..150).map(|round| format!("{reader}.{round}")) {
                let query = "SELECT dose, $1::text FROM rx WHERE id = 1";
                ann.query_with(query, &[Some(&trace)]).await.unwrap();
                seen.push(format!("| {trace} | {}", ann.position().unwrap()));
            }
            seen
        });
    }
    let mut expected = Vec::new();
    for id in [1, 2].into_iter().cycle() {
        tokio::time::sleep(Duration::from_millis(15)).await;
        admin.query(&format!("UPDATE rx SET dose = dose + 1 WHERE id = {id}")).await.unwrap();
        tokio::time::sleep(Duration::from_millis(15)).await;
        cluster.engines[1].flush_read_log().await;
        expected.extend(readers.try_join_next().into_iter().flat_map(Result::unwrap));
        if readers.is_empty() {
            break;
        }
    }
    cluster.engines[1].flush_read_log().await;
    let recorded =
        "SELECT parameters[1], position FROM daybook.reads WHERE statement LIKE 'SELECT dose,%'";
    let mut recorded = say(&mut admin, recorded).await;
    recorded.sort();
    expected.sort();
    assert_eq!(recorded, expected);
}

#[tokio::test]
async fn a_read_that_a_later_entry_could_change_waits_for_it() {
    let (update, insert) =
        ("UPDATE rx SET dose = 6 WHERE id = 2", "INSERT INTO rx VALUES (4, 10, 7)");
    let cases: [(&str, &str, &[&str]); 9] = [
        (update, "SELECT dose FROM rx WHERE id = 2", &["| 6"]),
        (update, "SELECT dose FROM history('rx') WHERE id = 2", &["| 5", "| 6"]),
        (update, "SELECT dose FROM rx WHERE patient = 20", &["| 6"]),
        (update, "SELECT 1 / (dose - 5) FROM rx WHERE id = 2", &["| 1"]),
        (insert, "SELECT dose FROM rx WHERE id = 4", &["| 7"]),
        (insert, "SELECT dose FROM rx WHERE patient = 10", &["| 5", "| 7"]),
        (insert, "SELECT id FROM rx ORDER BY id DESC LIMIT 1", &["| 4"]),
        ("ALTER TABLE rx DROP dose", "SELECT * FROM rx WHERE id = 1", &["| 1 | 10"]),
        ("CREATE TABLE other (id INT PRIMARY KEY)", "SELECT * FROM other WHERE id = 1", &[]),
    ];
    for (write, query, expected) in cases {
        let (cluster, mut ann, _) = behind(write).await;
        assert_eq!(say_briefly(&mut ann, query).await, WAITED, "{query}");
        cluster.running.starve(None);
        let mut admin = cluster.session(1, "admin").await;
        assert_eq!(say(&mut admin, query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn a_read_too_large_to_describe_to_the_leader_waits() {
    let (_cluster, mut ann, _) = behind("UPDATE rx SET dose = 6 WHERE id = 2").await;
    let between = |end: &str| format!("SELECT * FROM notes WHERE id BETWEEN 'a' AND '{end}'");
    assert!(say(&mut ann, &between("z")).await.is_empty());
    assert_eq!(say_briefly(&mut ann, &between(&"z".repeat(2000))).await, WAITED);
}

#[tokio::test]
async fn a_read_that_depends_on_its_position_waits_for_it() {
    let (_cluster, mut ann, _) = behind("UPDATE rx SET dose = 6 WHERE id = 2").await;
    for output in ["current_setting('daybook.position')", "now()"] {
        let query = format!("SELECT {output} FROM rx WHERE id = 1");
        assert_eq!(say_briefly(&mut ann, &query).await, WAITED, "{query}");
    }
    assert_eq!(say_briefly(&mut ann, "SELECT 1").await, WAITED);
}
