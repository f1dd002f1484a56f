//! Another session changes the schema between any two messages, here or on another projection.

use std::time::Duration;

use daybook_format::ProjectionId;
use daybook_session::{Engine, Options, Session};

use crate::client::Client;
use crate::{Cluster, KEY};

const STALE: &str = "error 0A000 (prepare again), ready I";
const TABLE: &str = "CREATE TABLE t (k INT PRIMARY KEY, code INT, day DATE)";
const WIDEN: &str = "ALTER TABLE t ALTER code TYPE TEXT, ALTER day TYPE TIMESTAMP";
const INSERT: &str = "INSERT INTO t VALUES (1, $1, $2)";
/// As a binary `NUMERIC`.
const ONE_AND_A_HALF: &[u8] = &[0, 2, 0, 0, 0, 0, 0, 1, 0, 1, 0x13, 0x88];
const ONE: &[u8] = &[0, 1, 0, 0, 0, 0, 0, 0, 0, 1];

/// The client's projection, and a session on another.
struct Scene {
    cluster: Cluster,
    client: Client,
    other: Session,
}

impl Scene {
    async fn new(setup: &str) -> Self {
        let cluster = Cluster::with_projections(Options::default(), 2).await;
        let engine = Engine::new(cluster.running.projection(1), KEY, Options::default());
        let login = engine.begin_login("admin", None).await.unwrap();
        let other = login.accept(&[("daybook.wait_limit".into(), "1min".into())]).unwrap();
        let mut client = cluster.client().await;
        client.script(setup).answer().await;
        client.script("SELECT 1").answer().await;
        Self { cluster, client, other }
    }

    /// If `lags`, the client's projection does not hear of it until [`Scene::answer`].
    async fn change(&mut self, sql: &str, lags: bool) -> u64 {
        self.cluster.running.starve(lags.then_some(ProjectionId(0)));
        self.other.query(sql).await.unwrap();
        self.other.position().unwrap().get()
    }

    /// Lets the projection catch up once it has had time to answer from its old schema.
    async fn answer(&mut self) -> String {
        self.client.sync().flush().await;
        tokio::time::sleep(Duration::from_millis(30)).await;
        self.cluster.running.starve(None);
        self.client.answer().await
    }

    async fn say(&mut self, sql: &str) -> String {
        self.client.script(sql).answer().await
    }
}

#[tokio::test]
async fn text_arguments_are_read_by_the_plan_that_runs() {
    for lags in [false, true] {
        for change_before in 0..4 {
            let mut scene = Scene::new(TABLE).await;
            for step in 0..4 {
                if step == change_before {
                    scene.change(WIDEN, lags).await;
                }
                match step {
                    0 => scene.client.parse("", INSERT),
                    1 => scene.client.describe("S"),
                    2 => scene.client.bind("", &["007", "2020-01-01 14:30"]),
                    _ => scene.client.execute(0),
                };
                scene.client.raw(b'H', &[]).flush().await;
                tokio::time::sleep(Duration::from_millis(30)).await;
            }
            assert!(scene.answer().await.ends_with("INSERT 0 1, ready I"));
            let saved = scene.say("SELECT code, day FROM t").await;
            assert!(saved.contains("[007 2020-01-01 14:30:00]"), "{change_before} {lags}: {saved}");
        }
    }
}

#[tokio::test]
async fn a_binary_argument_keeps_the_type_that_its_client_was_told() {
    let mut scene = Scene::new("CREATE TABLE t (n INT); INSERT INTO t VALUES (1), (2)").await;
    let then = scene.client.positions.last().unwrap().to_be_bytes();
    scene.change("ALTER TABLE t ALTER n TYPE NUMERIC", false).await;
    let query = "SELECT count(*) FROM t AS OF POSITION $1 WHERE n > $2";
    scene.say("SELECT 1").await;
    scene.client.parse("q", query).describe("Sq").sync().answer().await;
    scene.client.bind_portal(("", "q"), true, &[&then, ONE_AND_A_HALF]).execute(0);
    assert_eq!(scene.answer().await, STALE);
    scene.client.bind_portal(("", "q"), true, &[&then, ONE]).execute(0);
    assert_eq!(scene.answer().await, "[1], SELECT 1, ready I");

    scene.client.parse("d", "DELETE FROM t WHERE n = $1").describe("Sd").sync().answer().await;
    let replace = "ALTER TABLE t ADD m INT; UPDATE t SET m = n; ALTER TABLE t DROP n; \
                   ALTER TABLE t RENAME m TO n";
    scene.change(replace, true).await;
    scene.client.bind_portal(("", "d"), true, &[ONE_AND_A_HALF]).execute(0);
    assert_eq!(scene.answer().await, "DELETE 0, ready I");

    scene.change("ALTER TABLE t ALTER n TYPE TEXT", false).await;
    scene.client.bind_portal(("", "d"), true, &[ONE_AND_A_HALF]).execute(0);
    assert_eq!(scene.answer().await, STALE);
}

#[tokio::test]
async fn a_projection_that_lags_does_not_guess_a_binary_arguments_type() {
    let mut scene = Scene::new(TABLE).await;
    scene.change(WIDEN, true).await;
    scene.client.parse("i", "INSERT INTO t (k, code) VALUES (1, $1)").sync().answer().await;
    scene.client.bind_portal(("", "i"), true, &[b"ABCD"]).execute(0);
    assert_eq!(scene.answer().await, STALE);
    scene.client.describe("Si").bind_portal(("", "i"), true, &[b"ABCD"]).execute(0);
    assert_eq!(scene.answer().await, "1 parameters, no data, INSERT 0 1, ready I");
    assert!(scene.say("SELECT code FROM t").await.contains("[ABCD]"));
}

#[tokio::test]
async fn the_arguments_of_execute_are_not_cut_to_an_earlier_type() {
    let mut scene =
        Scene::new("CREATE TABLE t (n INT, code INT); INSERT INTO t VALUES (2, 7)").await;
    let then = *scene.client.positions.last().unwrap();
    scene.say("PREPARE i AS INSERT INTO t VALUES ($1, $2) RETURNING *").await;
    assert!(scene.say("EXECUTE i (4.6, '007')").await.contains("[5 7]"));
    scene.change("ALTER TABLE t ALTER n TYPE NUMERIC, ALTER code TYPE TEXT", false).await;
    assert!(scene.say("EXECUTE i (4.6, '007')").await.contains("[4.6 007]"));
    scene.say("PREPARE q AS SELECT count(*) FROM t AS OF POSITION $1 WHERE n = $2").await;
    assert_eq!(scene.say(&format!("EXECUTE q ({then}, 1.5)")).await, STALE);
    assert!(scene.say(&format!("EXECUTE q ({then}, 2.0)")).await.contains("[1]"));
}

#[tokio::test]
async fn a_result_is_compared_with_the_description_that_was_sent() {
    for change in ["ALTER code TYPE BIGINT", "RENAME code TO other", "ADD other INT"] {
        let mut scene = Scene::new(&format!("{TABLE}; INSERT INTO t VALUES (1, 30)")).await;
        let before = scene.client.positions.last().unwrap().to_string();
        let after = scene.change(&format!("ALTER TABLE t {change}"), false).await.to_string();
        scene.say("SELECT 1").await;
        let client = &mut scene.client;
        client.parse("q", "SELECT * FROM t AS OF POSITION $1");
        client.bind("q", &[&before]).describe("P").execute(0).sync().answer().await;
        assert_eq!(client.bind("q", &[&after]).execute(0).sync().answer().await, STALE);
        let same = client.bind("q", &[&before]).execute(0).sync().answer().await;
        assert_eq!(same, "[1 30 NULL], SELECT 1, ready I");

        // A portal that is described apart from its Execute has its own description.
        client.bind("q", &[&after]).describe("P").raw(b'H', &[]).until("", 1).await;
        assert!(client.execute(0).sync().answer().await.ends_with("SELECT 1, ready I"));
        // Which of the two does the client go by now?
        assert_eq!(client.bind("q", &[&before]).execute(0).sync().answer().await, STALE);
    }
}

#[tokio::test]
async fn a_batch_goes_by_the_description_of_its_first_result() {
    let mut scene = Scene::new(TABLE).await;
    scene.change("ALTER TABLE t DROP day", true).await;
    scene.client.parse("i", "INSERT INTO t VALUES ($1) RETURNING *");
    scene.client.bind("i", &["1"]).describe("P").execute(0).bind("i", &["2"]).execute(0);
    let answer = scene.answer().await;
    assert_eq!(answer, "2 columns, [1 NULL], INSERT 0 1, [2 NULL], INSERT 0 1, ready I");
}

#[tokio::test]
async fn fetch_and_execute_are_compared_too() {
    let setup = format!("{TABLE}; INSERT INTO t VALUES (1, 30); PREPARE p AS SELECT code FROM t");
    let mut scene = Scene::new(&setup).await;
    scene.say("DECLARE c CURSOR WITH HOLD FOR SELECT code FROM t").await;
    for (name, sql) in [("f", "FETCH 1 FROM c"), ("e", "EXECUTE p")] {
        scene.client.parse(name, sql).describe(&format!("S{name}")).sync().answer().await;
    }
    scene.change(WIDEN, false).await;
    scene.say("CLOSE c").await;
    scene.say("DECLARE c CURSOR WITH HOLD FOR SELECT code FROM t").await;
    for (name, sql) in [("f", "FETCH 1 FROM c"), ("e", "EXECUTE p")] {
        scene.client.bind(name, &[]).execute(0);
        assert_eq!(scene.answer().await, STALE, "{sql}");
        scene.client.parse("", sql).describe("S").bind("", &[]).execute(0);
        assert!(scene.answer().await.contains("[30]"), "{sql}");
    }
}

#[tokio::test]
async fn a_stale_writes_id_and_reason_are_neither_passed_on_nor_dropped() {
    let insert = "INSERT INTO t VALUES ($1) RETURNING *";
    let name = "SET daybook.request_id = 'r'; SET daybook.reason = 'why'";
    let send = async |scene: &mut Scene, key: &str| {
        scene.client.parse("", insert).describe("S").bind("", &[key]).execute(0);
        scene.answer().await
    };
    // The key that comes next with no label, as a driver's own retry does.
    let lookup = ("SELECT typname FROM pg_type WHERE oid = 23", Some("1"));
    for (between, next) in [("", Some("1")), ("SELECT 1", Some("1")), lookup, ("", None)] {
        let mut scene = Scene::new(TABLE).await;
        scene.client.parse("i", insert).describe("Si").sync().answer().await;
        scene.change("ALTER TABLE t ADD other INT", false).await;
        scene.say(name).await;
        scene.client.bind("i", &["1"]).execute(0);
        assert_eq!(scene.answer().await, STALE);
        scene.say(between).await;
        if let Some(key) = next {
            assert!(send(&mut scene, "3").await.ends_with("error 55000, ready I"));
            assert!(send(&mut scene, key).await.ends_with("error 55000, ready I"), "{key}");
        }
        for _ in 0..2 {
            scene.say(name).await;
            assert!(send(&mut scene, "1").await.ends_with("INSERT 0 1, ready I"));
        }
        assert!(send(&mut scene, "2").await.ends_with("error 55000, ready I"));
        scene.say("RESET daybook.request_id; RESET daybook.reason").await;
        assert!(send(&mut scene, "2").await.ends_with("INSERT 0 1, ready I"));
        let saved = scene.say("SELECT k, _reason FROM t ORDER BY k").await;
        assert!(saved.contains("[1 why], [2 NULL], SELECT 2"), "{saved}");
    }
}

#[tokio::test]
async fn a_repeat_is_read_by_the_types_and_columns_of_its_first_try() {
    let mut scene = Scene::new(TABLE).await;
    let insert = format!("{INSERT} RETURNING *");
    let send = async |scene: &mut Scene, arguments: [&str; 2]| {
        scene.say("SET daybook.request_id = 'r'").await;
        scene.client.parse("", &insert).describe("S").bind("", &arguments).execute(0);
        scene.answer().await
    };
    let first = send(&mut scene, ["007", "today"]).await;
    assert!(first.ends_with("INSERT 0 1, ready I"), "{first}");
    scene.change(&format!("{WIDEN}, ADD other INT"), false).await;
    for same in ["007", "7"] {
        assert_eq!(send(&mut scene, [same, "today"]).await, first);
    }
    // The column is now text, where these are other values.
    for other in ["8", " +7"] {
        assert!(send(&mut scene, [other, "today"]).await.ends_with("error 22023, ready I"));
    }

    // The record has the columns, even once that day's schema has expired.
    let position = scene.change("INSERT INTO t VALUES (2)", false).await;
    scene.change(&format!("CALL daybook.advance_horizon({position})"), false).await;
    assert_eq!(send(&mut scene, ["007", "today"]).await, first);
    scene.say("SET daybook.request_id = 'r'").await;
    scene.client.parse("", &insert).bind("", &["007", "today"]).describe("P").execute(0);
    assert!(first.ends_with(&scene.answer().await));
}

#[tokio::test]
async fn a_portal_goes_by_a_description_that_comes_after_its_bind() {
    let mut scene = Scene::new(&format!("{TABLE}; INSERT INTO t VALUES (1, 30)")).await;
    scene.client.parse("q", "SELECT * FROM t").sync().answer().await;
    scene.change("ALTER TABLE t DROP day", false).await;
    scene.client.bind("q", &[]).describe("Sq").execute(0);
    assert_eq!(scene.answer().await, "0 parameters, 2 columns, [1 30], SELECT 1, ready I");
}

#[tokio::test]
async fn a_value_that_rounds_to_the_first_is_no_repeat() {
    let two: &[u8] = &[0, 1, 0, 0, 0, 0, 0, 0, 0, 2];
    let (day, noon) = (&b"2020-01-01"[..], &b"2020-01-01 12:00"[..]);
    for (narrow, wide, is_binary, first, same, other) in [
        ("INT", "NUMERIC", true, &2i32.to_be_bytes()[..], two, ONE_AND_A_HALF),
        ("DATE", "TIMESTAMP", false, day, b"2020-01-01 00:00", noon),
        ("DATE", "TIMESTAMP", false, noon, noon, b"2020-01-01 13:00"),
    ] {
        let mut scene = Scene::new(&format!("CREATE TABLE t (v {narrow})")).await;
        let send = async |scene: &mut Scene, statement: &str, value: &[u8]| {
            scene.say("SET daybook.request_id = 'r'").await;
            scene.client.bind_portal(("", statement), is_binary, &[value]).execute(0);
            scene.answer().await
        };
        scene.client.parse("old", "INSERT INTO t VALUES ($1)").sync().answer().await;
        assert_eq!(send(&mut scene, "old", first).await, "INSERT 0 1, ready I");
        scene.change(&format!("ALTER TABLE t ALTER v TYPE {wide}"), false).await;
        scene.client.parse("new", "INSERT INTO t VALUES ($1)").describe("Snew");
        scene.answer().await;
        for statement in if is_binary { &["new"][..] } else { &["old", "new"] } {
            assert_eq!(send(&mut scene, statement, same).await, "INSERT 0 1, ready I");
            assert_eq!(send(&mut scene, statement, other).await, "error 22023, ready I");
        }
    }
}

#[tokio::test]
async fn a_repeat_is_described_by_the_step_that_will_answer_it() {
    let migration = [
        "BEGIN",
        "SELECT * FROM t",
        "ALTER TABLE t ADD a INT",
        "UPDATE t SET code = 2 RETURNING *",
        "SELECT * FROM t",
        "ALTER TABLE t ADD b INT",
        "COMMIT",
    ];
    let look_then_write = ["SELECT * FROM t", "UPDATE t SET code = 2 RETURNING *"];
    for (request, first_same) in [(&migration[..], 0), (&look_then_write, 1)] {
        let mut scene = Scene::new(&format!("{TABLE}; INSERT INTO t VALUES (1)")).await;
        let send = async |scene: &mut Scene| {
            scene.say("SET daybook.request_id = 'r'").await;
            let mut answers = Vec::new();
            for sql in request {
                scene.client.parse("", sql).describe("S").bind("", &[]).execute(0);
                answers.push(scene.answer().await);
            }
            assert!(answers.iter().all(|answer| !answer.contains("error")), "{answers:?}");
            answers.split_off(first_same)
        };
        let first = send(&mut scene).await;
        scene.change("ALTER TABLE t ADD other INT", false).await;
        assert_eq!(send(&mut scene).await, first);
    }
}

#[tokio::test]
async fn an_unreadable_argument_leaves_its_id_free() {
    let mut scene = Scene::new(TABLE).await;
    for (code, answer) in [("x", "error 22P02 (parameter $1)"), ("1", "INSERT 0 1")] {
        scene.say("SET daybook.request_id = 'r'").await;
        scene.client.parse("", INSERT).bind("", &[code, "2020-01-01"]).execute(0);
        assert_eq!(scene.answer().await, format!("{answer}, ready I"));
    }
}
