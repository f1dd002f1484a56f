//! Records that have left the stores, and the filters that find them.

use std::time::Duration;

use daybook_format::{Time, reads};
use daybook_projection::ReadAt;
use daybook_read_log::make_blocks;
use daybook_session::Session;
use daybook_store::{Progress, Reader};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;

use crate::{Cluster, say};

const SCHEMA: &str =
    "CREATE TABLE rx (id TEXT PRIMARY KEY, patient INTEGER, code CHAR(3), dose NUMERIC);
    INSERT INTO rx VALUES ('1', 1, '1', 1), ('2', 2, '2', 2.0), ('true', NULL, 't', 3);
    CREATE TABLE fills (rx TEXT, n SMALLINT, lot BIGINT, PRIMARY KEY (rx, n));
    INSERT INTO fills VALUES ('1', 1, 3), ('2', 1, 1);
    CREATE VIEW every_rx AS SELECT id FROM rx;
    CREATE ROLE ann LOGIN SUPERUSER;
    CREATE ROLE officer LOGIN SUPERUSER;
    ALTER ROLE officer SET daybook.read_log = 'off'";

/// Housekeeping ends with the set. On a cluster that has gone, a sweep would block its thread for
/// ever, and the test's end would wait for that.
async fn start() -> (Cluster, JoinSet<()>, Session, Session) {
    let cluster = Cluster::start();
    let housekeeping = cluster.engines.iter().map(|it| it.clone().housekeep()).collect();
    cluster.session(0, "admin").await.query(SCHEMA).await.unwrap();
    let (officer, ann) = (cluster.session(0, "officer").await, cluster.session(1, "ann").await);
    (cluster, housekeeping, officer, ann)
}

impl Cluster {
    /// Every record so far leaves the stores.
    pub async fn let_reads_go(&self) {
        let projection = &self.running.projection(0);
        let tip = async || {
            projection.read(ReadAt::Fresh, Duration::from_secs(60)).await.unwrap().position()
        };
        for window_bytes in [16_000, 0] {
            // The floor moves only with a new block, so there must be a new record.
            self.session(0, "admin").await;
            self.flush().await;
            let (flushed, mut before) = (tip().await, None);
            // It stops early if one of its own entries was in doubt, as if another had taken over.
            while before.replace(tip().await) != before {
                make_blocks(projection, window_bytes).await.unwrap();
            }
            assert!(window_bytes > 0 || projection.view().reads_floor() >= flushed);
        }
        for projection in [0, 1].map(|index| self.running.projection(index)) {
            projection.read(ReadAt::Fresh, Duration::from_secs(60)).await.unwrap();
            let store = projection.store();
            store.flush().unwrap();
            while store.merge_step(Time::default()).unwrap() == Progress::Worked {}
            let view = store.view();
            let mut kept = view.latest().scan(&reads::batches()).unwrap();
            while let Some(batch) = kept.next().unwrap() {
                assert!(!reads::has_left(batch.key, batch.position, view.reads_floor()));
            }
        }
    }
}

#[tokio::test]
async fn blocks_change_no_answer() {
    const READS: &[&str] = &[
        "SELECT * FROM rx WHERE id = $1",
        "SELECT * FROM rx WHERE id = $1 AND patient = 9",
        "SELECT * FROM rx WHERE id IN ('2', $1)",
        "SELECT * FROM rx WHERE id = $1::bool::text",
        "SELECT * FROM rx WHERE patient = $1",
        "SELECT * FROM rx WHERE patient = $1::bigint",
        "SELECT * FROM rx WHERE code = $1",
        "SELECT * FROM rx WHERE dose = $1",
        "SELECT * FROM history('rx', daybook.horizon()) WHERE patient = $1",
        "SELECT * FROM rx WHERE patient = ANY ($1)",
        "SELECT * FROM rx WHERE id = ANY ($1)",
        "SELECT * FROM every_rx WHERE id = $1",
        "SELECT * FROM fills WHERE rx = $1 AND n = 1",
        "SELECT * FROM fills WHERE n = $1::integer",
        "SELECT * FROM fills WHERE lot = $1",
    ];
    const VALUES: &[&str] =
        &["1", "2", "3", "4", "01", "1 ", "2.0", "t", "true", "70000", "5000000000"];
    const CHANGES: &[&str] = &[
        "UPDATE rx SET patient = patient + 1",
        "DELETE FROM rx WHERE id = '2'",
        "ALTER TABLE rx ADD COLUMN note TEXT",
        "ALTER TABLE fills RENAME n TO x; ALTER TABLE fills RENAME lot TO n; ALTER TABLE fills RENAME x TO lot",
        "TRUNCATE fills",
        "CALL daybook.advance_horizon(HALF)",
    ];
    for seed in 0..24 {
        let (cluster, _housekeeping, mut officer, mut ann) = start().await;
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..150 {
            let (sql, value) = (READS.choose(random).unwrap(), VALUES.choose(random).unwrap());
            let value =
                if sql.contains("ANY") { format!("{{9,{value}}}") } else { (*value).into() };
            _ = ann.query_with(sql, &[random.random_bool(0.95).then_some(&value)]).await;
            cluster.flush().await;
            if random.random_bool(0.04) {
                let half = cluster.running.projection(0).view().tip().position.get() / 2;
                let change = CHANGES.choose(random).unwrap().replace("HALF", &half.to_string());
                say(&mut officer, &change).await;
            }
        }
        cluster.flush().await;
        let middle = "SELECT time FROM daybook.reads OFFSET 70 LIMIT 1";
        let middle = say(&mut officer, middle).await.concat().replace("| ", "");
        let records = ["'rx', '1'", "'rx', '2'", "'rx', 'true'", "'rx', '4'", "'fills', '1', '1'"];
        let tables = records.map(|it| format!("readers({it})")).into_iter().chain(["reads".into()]);
        let tip = officer.position().unwrap().get();
        let ends = [
            &format!("WHERE entry <= {tip}"),
            &format!("AS OF POSITION {}", tip * 3 / 4),
            &format!("WHERE position = {}", tip / 2),
            &format!("WHERE time >= '{middle}' AND entry <= {tip}"),
        ];
        let questions =
            tables.flat_map(|it| ends.map(|end| format!("SELECT * FROM daybook.{it} {end}")));
        let (questions, mut before) = (Vec::from_iter(questions), Vec::new());
        for question in &questions {
            before.push(say(&mut officer, question).await);
        }
        assert_eq!(before.iter().flatten().find(|line| !line.starts_with('|')), None);
        assert!(before[0].len() > 10);
        cluster.let_reads_go().await;
        for (question, expected) in questions.iter().zip(before) {
            assert_eq!(say(&mut officer, question).await, expected, "seed {seed}: {question}");
        }
    }
}

#[tokio::test]
async fn a_search_by_another_column_is_listed_only_if_it_may_have_found_the_record() {
    let (cluster, _housekeeping, mut officer, mut ann) = start().await;
    officer.query("UPDATE rx SET patient = 7 WHERE id = '1'").await.unwrap();
    let moved = officer.position().unwrap();
    let before = moved.previous();
    let own_write = "BEGIN; UPDATE rx SET patient = 8 WHERE id = '2'";
    // Whether each is listed, and whether it is once the first version has expired.
    let reads = [
        (true, true, "SELECT * FROM rx WHERE patient = 7".to_owned()),
        (true, true, format!("SELECT * FROM rx AS OF POSITION {before} WHERE patient = 1")),
        (true, true, "SELECT * FROM history('rx') WHERE patient = 1".into()),
        (true, true, format!("SELECT * FROM diff('rx', {before}, {moved}) WHERE patient = 7")),
        (true, true, "SELECT * FROM rx WHERE patient IN (2, 7) AND code = '1 '".into()),
        (true, true, "SELECT * FROM rx WHERE dose = 1.00".into()),
        (true, true, "SELECT * FROM rx WHERE patient = 7.0".into()),
        (true, true, "SELECT * FROM rx WHERE patient = 2 OR true".into()),
        (true, true, "SELECT * FROM rx, (SELECT 2 AS patient) x WHERE x.patient = 2".into()),
        (true, true, format!("{own_write}; SELECT * FROM rx WHERE patient = 8; ROLLBACK")),
        (false, false, "SELECT * FROM rx WHERE patient = 2".into()),
        (false, false, "SELECT * FROM rx WHERE patient = 7 AND code = '2'".into()),
        (false, false, "SELECT * FROM rx r JOIN fills ON lot = patient WHERE r.dose = 2".into()),
        (false, true, format!("SELECT * FROM rx AS OF POSITION {before} WHERE patient = 2")),
        (false, true, "SELECT * FROM history('rx') WHERE patient = 2".into()),
    ];
    for (number, (is_listed, _, sql)) in reads.iter().enumerate() {
        ann.query(&format!("SET daybook.person = '{number}'")).await.unwrap();
        let shown = say(&mut ann, sql).await;
        cluster.flush().await;
        assert!(!shown.concat().contains("error"), "{sql}");
        assert!(*is_listed || shown.iter().all(|row| !row.starts_with("| 1 |")), "{sql}");
    }
    for step in 0..3 {
        match step {
            0 => cluster.flush().await,
            1 => cluster.let_reads_go().await,
            _ => {
                _ = officer.query(&format!("CALL daybook.advance_horizon({moved})")).await.unwrap()
            }
        }
        let listed = say(&mut officer, "SELECT person FROM daybook.readers('rx', '1')").await;
        for (number, (at_first, at_last, sql)) in reads.iter().enumerate() {
            let expected = if step == 2 { at_last } else { at_first };
            assert_eq!(listed.contains(&format!("| {number}")), *expected, "step {step}: {sql}");
        }
    }
}

#[tokio::test]
async fn readers_needs_the_log_only_for_batches_that_may_list_someone() {
    let (cluster, _housekeeping, mut officer, mut ann) = start().await;
    for value in (10..60).map(|it: u32| it.to_string()).chain(["2".into()]) {
        ann.query_with("SELECT * FROM rx WHERE id = $1", &[Some(&value)]).await.unwrap();
        ann.query_with("SELECT * FROM rx WHERE patient = $1", &[Some(&value)]).await.unwrap();
    }
    cluster.let_reads_go().await;
    let tip = cluster.running.projection(0).view().tip().position;
    let count =
        |id| format!("SELECT count(*) FROM daybook.readers('rx', '{id}') AS OF POSITION {tip}");
    assert_eq!(say(&mut officer, &count(2)).await, ["| 2"]);
    officer.query("SET daybook.wait_limit = '200ms'").await.unwrap();
    cluster.running.deafen(true);
    assert_eq!(say(&mut officer, &count(1)).await, ["| 0"]);
    assert_eq!(say(&mut officer, &count(2)).await, ["error YD003"]);
}
