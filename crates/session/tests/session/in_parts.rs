//! `daybook.in_parts` changes each row once, however its callers race and stop.

use std::time::Duration;

use daybook_runtime::{Random, Simulated, sleep, spawn, timeout};
use daybook_session::{Options, Session};
use rand::Rng;
use tokio::sync::mpsc;

use crate::{Cluster, say};

const SCHEMA: &str =
    "CREATE TABLE rx (id INT PRIMARY KEY, kind INT, n INT, bumps INT, at TIMESTAMPTZ);
    CREATE INDEX ON rx (kind); CREATE TABLE copy (id INT, at TIMESTAMPTZ);
    CREATE TABLE kinds (kind INT PRIMARY KEY, step INT);
    INSERT INTO kinds SELECT g, 1 FROM generate_series(0, 2) g;
    INSERT INTO rx SELECT g, g % 4, 0, 0 FROM generate_series(1, 4000) g";

/// A statement, its count, and what is true once each of its rows has been changed once.
const WORKS: [(&str, u32, &str); 6] = [
    (
        "UPDATE rx SET n = n + 1, at = now()",
        4000,
        "SELECT bool_and(n = 1) AND count(DISTINCT at) = 1 FROM rx",
    ),
    (
        "UPDATE rx SET kind = kind + 1, n = n + 1 WHERE kind >= 3",
        1000,
        "SELECT bool_and(n = id % 4 / 3) FROM rx",
    ),
    (
        "UPDATE rx SET n = n + step FROM kinds WHERE kinds.kind = rx.kind AND gen_random_uuid() IS NOT NULL",
        3000,
        "SELECT bool_and(n = 1 - kind / 3) FROM rx",
    ),
    (
        "DELETE FROM rx WHERE kind = 1",
        1000,
        "SELECT count(*) = 3000 AND bool_and(kind <> 1) FROM rx",
    ),
    (
        "INSERT INTO copy SELECT id + 0 * bumps, now() FROM rx LEFT JOIN kinds USING (kind)",
        4000,
        "SELECT (count(*), count(DISTINCT id), count(DISTINCT at)) = (4000, 4000, 1) FROM copy",
    ),
    (
        "INSERT INTO rx SELECT -id, kind, bumps, 0 FROM rx AS OF POSITION @",
        4000,
        "SELECT (count(*), sum(n)) = (4000, 0) FROM rx WHERE id < 0",
    ),
];

fn call(name: &str, sql: &str) -> String {
    format!("CALL daybook.in_parts('{name}', $${sql}$$)")
}

async fn start() -> (Cluster, Session) {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_micros(100));
    let mut admin = cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    (cluster, admin)
}

/// Calls from one session after another, most of which are canceled or dropped on the way.
async fn call_until_done(cluster: &Cluster, call: &str) -> (Vec<String>, u32) {
    for stops in 0.. {
        let mut session = cluster.session(Random.random_range(0..2), "admin").await;
        let life = Duration::from_micros(Random.random_range(0..2500 + 100 * u64::from(stops)));
        let interrupter = session.interrupter();
        let answer = if Random.random() {
            timeout(life, say(&mut session, call)).await.ok()
        } else {
            spawn(async move {
                sleep(life).await;
                interrupter.cancel();
            });
            Some(say(&mut session, call).await)
        };
        if let Some(answer) = answer.filter(|it| it != &["error 57014"] && it != &["error 40003"]) {
            return (answer, stops);
        }
    }
    unreachable!()
}

async fn race(seed: u64) -> u32 {
    let (cluster, mut admin) = start().await;
    let (sql, count, check) = WORKS[seed as usize % WORKS.len()];
    let call = call("work", &sql.replace('@', &admin.position().unwrap().to_string()));
    let (mut writer, (ended, mut end)) = (cluster.session(1, "admin").await, mpsc::channel(1));
    spawn(async move {
        for _ in 0..60 {
            let id = Random.random_range(1..=1000) * 4;
            writer
                .query(&format!("UPDATE rx SET bumps = bumps + 1 WHERE id = {id}"))
                .await
                .unwrap();
        }
        ended.send(()).await.unwrap();
    });
    let (first, second) =
        tokio::join!(call_until_done(&cluster, &call), call_until_done(&cluster, &call));
    end.recv().await.unwrap();
    let expected = [format!("| {count}")];
    assert_eq!([first.0, second.0], [&expected; 2], "seed {seed}: {sql}");
    assert_eq!(say(&mut admin, &call).await, expected, "seed {seed}: {sql}");
    assert_eq!(say(&mut admin, check).await, ["| t"], "seed {seed}: {sql}");
    assert_eq!(say(&mut admin, "SELECT sum(bumps) FROM rx").await, ["| 60"], "seed {seed}: {sql}");
    first.1 + second.1
}

#[test]
fn two_callers_that_keep_stopping_change_each_row_once() {
    let seeds = std::env::var("SEEDS").map_or(18, |seeds| seeds.parse().unwrap());
    let stops: u32 = (0..seeds).map(|seed| Simulated::run(seed, race(seed))).sum();
    assert!(u64::from(stops) > 2 * seeds, "only {stops} calls were stopped");
}

#[test]
fn the_count_follows_a_part_that_is_mended() {
    Simulated::run(1, async {
        let (cluster, mut admin) = start().await;
        let mut writer = cluster.session(1, "admin").await;
        spawn(async move {
            for turn in 0..60 {
                let some = format!("UPDATE rx SET bumps = 1 WHERE id % 100 = {turn}");
                writer.query(&some).await.unwrap();
            }
        });
        let count = say(&mut admin, &call("a", "UPDATE rx SET n = 1 WHERE bumps = 0")).await;
        assert_eq!(count, say(&mut admin, "SELECT sum(n) FROM rx").await);
        assert_ne!(count, ["| 4000"]);
    });
}

#[tokio::test]
async fn what_has_no_clear_meaning_in_parts_is_refused_and_takes_no_name() {
    let (_cluster, mut admin) = start().await;
    let tree = "CREATE TABLE tree (id INT PRIMARY KEY, up INT REFERENCES tree ON DELETE SET NULL);
        CREATE TABLE fill (rx INT REFERENCES rx ON DELETE CASCADE); CREATE VIEW v AS TABLE rx";
    admin.query(tree).await.unwrap();
    for sql in [
        "",
        "SELECT 1",
        "TRUNCATE rx",
        "COMMIT",
        "DELETE FROM rx; DELETE FROM copy",
        "DELETE FROM rx WHERE id = $1 ",
        "DELETE FROM rx RETURNING id",
        "DELETE FROM tree WHERE up IS NULL",
        "DELETE FROM rx WHERE id > (SELECT min(rx) FROM fill)",
        "DELETE FROM rx WHERE id < (SELECT max(position) FROM daybook.log)",
        "UPDATE rx SET id = id + 5000",
        "UPDATE rx SET n = (SELECT max(n) + 1 FROM v)",
        "UPDATE rx SET n = o.n FROM rx o WHERE o.id = rx.id - 1",
        "INSERT INTO copy VALUES (1)",
        "INSERT INTO copy SELECT generate_series(1, 5)",
        "INSERT INTO copy SELECT count(*) FROM rx",
        "INSERT INTO copy SELECT DISTINCT kind FROM rx",
        "INSERT INTO copy SELECT id FROM rx LIMIT 5",
        "INSERT INTO copy SELECT row_number() OVER () FROM rx",
        "INSERT INTO copy SELECT id FROM rx UNION ALL SELECT 1",
        "INSERT INTO copy SELECT id FROM rx FULL JOIN kinds USING (kind)",
        "INSERT INTO copy SELECT id FROM rx WHERE n = (SELECT max(n) FROM rx)",
        "INSERT INTO copy WITH r AS MATERIALIZED (TABLE rx) SELECT a.id FROM r a JOIN r b ON a.id = b.kind",
        "INSERT INTO copy SELECT id FROM rx WHERE id NOT IN (SELECT id FROM copy)",
        "INSERT INTO copy SELECT id FROM rx WHERE id > (SELECT count(*) FROM history('copy'))",
        "INSERT INTO rx SELECT id + 5000 FROM rx",
        "INSERT INTO kinds SELECT id, n FROM rx ON CONFLICT (kind) DO UPDATE SET step = 2",
    ] {
        let error = admin.query(&call("a", sql)).await.err().unwrap_or_else(|| panic!("{sql}"));
        assert_eq!((error.code.as_str(), error.hint.is_some()), ("0A000", true), "{sql}: {error}");
    }
    // The way on from the last.
    let update = call("a", "UPDATE kinds SET step = 2 FROM rx WHERE rx.id = kinds.kind");
    assert_eq!(say(&mut admin, &update).await, ["| 2"]);
    let insert = call("b", "INSERT INTO kinds SELECT id, n FROM rx ON CONFLICT DO NOTHING");
    assert_eq!(say(&mut admin, &insert).await, ["| 3998"]);

    let all = call("c", "DELETE FROM rx");
    for (script, code) in [
        (format!("BEGIN; {all}"), "error 25001"),
        (format!("DELETE FROM copy; {all}"), "error 25001"),
        (format!("{all}; SELECT 1"), "error 25001"),
        (format!("SET daybook.request_id = 'r'; {all}"), "error 0A000"),
        (format!("SET TRANSACTION READ ONLY; {all}"), "error 25006"),
        (call("", "DELETE FROM rx"), "error 22023"),
    ] {
        assert_eq!(say(&mut admin, &script).await, [code], "{script}");
        say(&mut admin, "ROLLBACK; RESET ALL").await;
    }
    assert_eq!(say(&mut admin, "SELECT count(*) FROM rx").await, ["| 4000"]);
}

#[tokio::test]
async fn stopped_work_goes_on_only_as_what_it_was() {
    let (cluster, mut admin) = start().await;
    let setup = "ALTER TABLE rx ADD CONSTRAINT low CHECK (n = 0 OR id <> 3000); SET app.step = 1;
        CREATE ROLE clerk LOGIN; SET daybook.reason = 'recall'";
    admin.query(setup).await.unwrap();
    let raise = call("a", "UPDATE rx SET n = n + current_setting('app.step')::int");
    let with_reason = format!("SET daybook.reason = 'recall'; {raise}");
    let error = admin.query(&with_reason).await.err().unwrap();
    assert_eq!(error.code.as_str(), "40003");
    assert!(error.detail.as_ref().unwrap().contains("\"low\""), "{error:?}");
    admin.query("RESET daybook.reason; ALTER TABLE rx DROP CONSTRAINT low").await.unwrap();

    let mut clerk = cluster.session(1, "clerk").await;
    assert_eq!(say(&mut clerk, &raise).await, ["error 22023"]);
    assert_eq!(say(&mut clerk, &call("b", "DELETE FROM rx")).await, ["error 42501"]);
    assert_eq!(say(&mut admin, &call("a", "UPDATE rx SET n = n + 1")).await, ["error 22023"]);
    let swap = "ALTER TABLE rx RENAME n TO x; ALTER TABLE rx RENAME bumps TO n;
        ALTER TABLE rx RENAME x TO bumps";
    for (change, undo) in [
        ("SET app.step = 2", "SET app.step = 1"),
        ("SET TIME ZONE 'Asia/Tokyo'", "RESET TIME ZONE"),
        (swap, swap),
    ] {
        admin.query(change).await.unwrap();
        assert_eq!(say(&mut admin, &raise).await, ["error 22023"], "{change}");
        admin.query(undo).await.unwrap();
    }
    assert_eq!(say(&mut admin, &with_reason).await, ["SET", "| 4000"]);
    let each = "SELECT n, _reason, count(*), count(DISTINCT _position) > 3 FROM rx GROUP BY 1, 2";
    assert_eq!(say(&mut admin, each).await, ["| 1 | recall | 4000 | t"]);
    assert_eq!(say(&mut admin, "DROP TABLE rx").await, ["error 55000"]);
    admin.query("RESET daybook.reason; DROP TABLE rx").await.unwrap();
    assert_eq!(say(&mut admin, &raise).await, ["| 4000"]);
}

#[tokio::test]
async fn what_one_entry_cannot_hold_goes_in_small_parts_as_its_refusal_says() {
    let (_cluster, mut admin) = start().await;
    admin.query("ALTER TABLE rx ADD scan TEXT").await.unwrap();
    // The parts have grown by the time that they come to these rows.
    let sql = "UPDATE rx SET scan = repeat('x', 100000) WHERE id > 3300";
    let error = admin.query(sql).await.err().unwrap();
    assert!(error.code.as_str() == "54000" && error.hint.as_ref().unwrap().contains("in_parts"));
    let done = admin.query_with("CALL daybook.in_parts($1, $2)", &[Some("a"), Some(sql)]).await;
    assert_eq!(crate::lines(&done.unwrap()), ["| 700"]);
    let largest = "SELECT max(bytes) < 4200000 FROM
        (SELECT sum(length(scan)) AS bytes FROM rx GROUP BY _position) parts";
    assert_eq!(say(&mut admin, largest).await, ["| t"]);
}

#[tokio::test]
async fn work_takes_no_added_key_twice() {
    for (sql, done) in [
        ("UPDATE dose SET n = n + 1 / days", "SELECT id, n FROM dose"),
        ("UPDATE dose SET n = n + 1 / days WHERE n < 9", "SELECT id, n FROM dose"),
        (
            "INSERT INTO billed SELECT id, 1 / days FROM dose ON CONFLICT DO NOTHING",
            "SELECT id, sum(n) FROM billed GROUP BY id",
        ),
    ] {
        let cluster = Cluster::start();
        let admin = &mut cluster.session(0, "admin").await;
        admin
            .query(
                "CREATE TABLE dose (id INT, n INT, days INT); CREATE TABLE billed (id INT, n INT);
                 INSERT INTO dose SELECT g, 0, (g <> 2000)::int FROM generate_series(1, 3000) g",
            )
            .await
            .unwrap();
        admin.query("ALTER TABLE dose ADD PRIMARY KEY (id)").await.unwrap();
        assert_eq!(say(admin, &call("work", sql)).await, ["error 40003"], "{sql}");
        // Rows that are done and rows that are not are saved again, in one entry or in two.
        admin.query("CREATE TABLE saved AS SELECT * FROM dose WHERE id % 3 = 0").await.unwrap();
        admin.query("DELETE FROM dose WHERE id % 6 = 0").await.unwrap();
        let again = "DELETE FROM dose WHERE id % 3 = 0; INSERT INTO dose SELECT * FROM saved";
        admin.query(again).await.unwrap();
        admin.query("UPDATE dose SET days = 1 WHERE id = 2000").await.unwrap();
        assert_eq!(say(admin, &call("work", sql)).await[0], "| 3000", "{sql}");
        let once = format!("SELECT count(*) FROM ({done}) done (id, n) WHERE n = 1");
        assert_eq!(say(admin, &once).await[0], "| 3000", "{sql}");
    }
}

/// 3,000 rows that are stored against the order of their ids. Dividing by `days` stops at id 2,000.
async fn doses(cluster: &Cluster) -> Session {
    let mut admin = cluster.session(0, "admin").await;
    let tables = "CREATE TABLE dose (id INT, n INT, days INT); CREATE TABLE billed (id INT, n INT);
        INSERT INTO dose SELECT g, 0, (g <> 2000)::int FROM generate_series(3000, 1, -1) g";
    admin.query(tables).await.unwrap();
    admin
}

const ADD_KEY: &str = "ALTER TABLE dose ADD PRIMARY KEY (id)";
const BILL: &str = "INSERT INTO billed SELECT id, 1 / days FROM dose ON CONFLICT DO NOTHING";

#[tokio::test]
async fn of_rows_that_conflict_the_lowest_added_key_is_kept_in_the_past_too() {
    let cluster = Cluster::start();
    let admin = &mut doses(&cluster).await;
    admin.query(ADD_KEY).await.unwrap();
    let position = say(admin, "SELECT max(position) FROM daybook.log").await[0][2..].to_owned();
    for (name, past) in [("now", String::new()), ("then", format!("AS OF POSITION {position}"))] {
        admin
            .query(&format!("CREATE TABLE t_{name} (kind INT PRIMARY KEY, id INT)"))
            .await
            .unwrap();
        let sql = format!(
            "INSERT INTO t_{name} SELECT id % 10, id FROM dose {past} ON CONFLICT DO NOTHING"
        );
        assert_eq!(say(admin, &call(name, &sql)).await, ["| 10"]);
        let kept = format!("SELECT min(id), max(id) FROM t_{name}");
        assert_eq!(say(admin, &kept).await[0], "| 1 | 10", "{name}");
        admin.query("DELETE FROM dose WHERE id < 500").await.unwrap();
    }
}

#[tokio::test]
async fn work_that_began_before_its_key_is_refused_with_its_positions() {
    let cluster = Cluster::start();
    let admin = &mut doses(&cluster).await;
    assert_eq!(say(admin, &call("work", BILL)).await, ["error 40003"]);
    admin.query("UPDATE dose SET days = 1").await.unwrap();
    admin.query(ADD_KEY).await.unwrap();
    let done = "SELECT 'It has done ' || sum(n) || ' rows. Its parts are at positions '
        || string_agg(at::text, ', ' ORDER BY at) || '.'
        FROM (SELECT _position AS at, count(*) AS n FROM billed GROUP BY 1) parts";
    let before = say(admin, done).await;
    for _ in 0..2 {
        let error = admin.query(&call("work", BILL)).await.err().unwrap();
        assert_eq!(error.code.as_str(), "22023");
        assert_eq!(format!("| {}", error.detail.as_ref().unwrap()), before[0]);
    }
    assert_eq!(say(admin, done).await, before);
}
