//! Once access has been taken away, no session, cursor or past position shows the value.

use std::time::{Duration, Instant};

use daybook_format::ProjectionId;
use daybook_session::{Reply, Session, Then};

use crate::{Cluster, say};

const SCHEMA: &str = "
    CREATE TABLE rx (k INT PRIMARY KEY, v TEXT);
    INSERT INTO rx SELECT n, 'marked' FROM generate_series(1, 12000) n;
    CREATE VIEW shown AS SELECT * FROM rx";

/// How the role `r` gets to read, from what, and how that ends.
const WAYS: [(&str, &str, &str); 11] = [
    ("GRANT SELECT ON rx TO r", "rx", "REVOKE SELECT ON rx FROM r"),
    ("GRANT SELECT ON rx TO PUBLIC", "rx", "REVOKE ALL ON rx FROM PUBLIC"),
    ("CREATE ROLE g ROLE r; GRANT SELECT ON rx TO g", "rx", "REVOKE g FROM r"),
    ("CREATE ROLE h ROLE r; GRANT SELECT ON rx TO h", "rx", "DROP ROLE h"),
    ("ALTER TABLE rx OWNER TO r", "rx", "ALTER TABLE rx OWNER TO admin"),
    ("ALTER TABLE rx OWNER TO r; GRANT ALL ON rx TO r", "rx", "ALTER TABLE rx OWNER TO admin"),
    ("ALTER ROLE r SUPERUSER", "rx", "ALTER ROLE r NOSUPERUSER"),
    ("GRANT SELECT ON rx TO r", "rx", "ALTER ROLE r NOLOGIN; ALTER ROLE r LOGIN"),
    ("GRANT SELECT ON rx TO r", "rx", "DROP ROLE r; CREATE ROLE r LOGIN SUPERUSER"),
    ("GRANT SELECT ON rx TO r", "daybook.changes(0)", "REVOKE SELECT ON rx FROM r"),
    (
        "GRANT SELECT ON shown TO r",
        "shown",
        "CREATE OR REPLACE VIEW shown AS SELECT * FROM rx WHERE k < 0",
    ),
];

async fn shows(session: &mut Session, script: &str) -> bool {
    say(session, script).await.iter().any(|line| line.contains("marked"))
}

#[tokio::test]
async fn no_way_to_read_outlasts_any_way_to_take_access_away() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin.query(&format!("{SCHEMA}; GRANT CREATE ON SCHEMA public TO PUBLIC")).await.unwrap();
    for (grant, source, revocation) in WAYS {
        admin.query(&format!("DROP ROLE IF EXISTS r; CREATE ROLE r LOGIN; {grant}")).await.unwrap();
        let (all, position) = (format!("SELECT * FROM {source}"), admin.position().unwrap());
        let mut readers = Vec::new();
        for (opening, reading) in [
            (String::new(), format!("{all} LIMIT 1")),
            (format!("SET daybook.as_of_position = {position}"), format!("{all} LIMIT 1")),
            (format!("BEGIN; DECLARE c CURSOR FOR {all}"), "FETCH c".into()),
            (format!("BEGIN; DECLARE c CURSOR FOR {all} LIMIT 5"), "FETCH c".into()),
            (
                format!("BEGIN; CREATE TABLE own (k INT); DECLARE c CURSOR FOR {all}"),
                "FETCH c".into(),
            ),
            (format!("DECLARE c CURSOR WITH HOLD FOR {all}"), "FETCH c".into()),
            (format!("BEGIN; DECLARE c CURSOR WITH HOLD FOR {all}; COMMIT"), "FETCH c".into()),
        ] {
            let mut reader = cluster.session(1, "r").await;
            reader.query(&opening).await.unwrap();
            assert!(shows(&mut reader, &reading).await, "{grant}; {opening}");
            readers.push((reader, opening, reading));
        }
        admin.query(revocation).await.unwrap();
        for (mut reader, opening, reading) in readers {
            assert!(!shows(&mut reader, &reading).await, "{opening}; {revocation}; {reading}");
        }
    }
}

#[tokio::test]
async fn a_long_result_that_is_on_its_way_stops() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin.query(&format!("{SCHEMA}; CREATE ROLE r LOGIN; GRANT SELECT ON rx TO r")).await.unwrap();
    let mut reader = cluster.session(1, "r").await;
    let call = reader.parse_script("SELECT k, repeat(v, 100) FROM rx").await.unwrap().remove(0);
    let Ok(Reply::Streaming(mut rows)) = reader.execute(call, Then::Sync).await else { panic!() };
    admin.query("REVOKE SELECT ON rx FROM r").await.unwrap();
    assert_eq!(rows.collect(u64::MAX).await.unwrap_err().code.as_str(), "42501");
}

#[tokio::test]
async fn a_cursor_goes_on_through_changes_that_take_nothing_from_it() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    let grants =
        "CREATE ROLE r LOGIN; GRANT SELECT ON rx, shown TO r; GRANT CREATE ON SCHEMA public TO r";
    admin.query(&format!("{SCHEMA}; {grants}")).await.unwrap();
    let mut reader = cluster.session(1, "r").await;
    let own = "BEGIN; CREATE TABLE own (k INT PRIMARY KEY); INSERT INTO own VALUES (1);
               CREATE VIEW joined AS SELECT v FROM own JOIN rx USING (k);
               DECLARE o CURSOR FOR SELECT * FROM joined; FETCH o";
    assert!(shows(&mut reader, own).await);
    reader.query("ROLLBACK").await.unwrap();
    reader.query("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM rx").await.unwrap();
    for change in [
        "REVOKE SELECT ON shown FROM r",
        "ALTER ROLE r PASSWORD 'new' LOGIN",
        "ALTER TABLE rx RENAME TO old",
        "DROP TABLE old CASCADE",
    ] {
        admin.query(change).await.unwrap();
        assert!(shows(&mut reader, "FETCH 2000 c").await, "{change}");
    }
}

#[tokio::test]
async fn a_locked_out_role_writes_no_entry_takes_no_lock_and_keeps_no_pass() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin.query("CREATE TABLE t (k INT); CREATE ROLE r LOGIN SUPERUSER").await.unwrap();
    let engine = &cluster.engines[1];
    let (mut writer, mut locker) = (cluster.session(1, "r").await, cluster.session(1, "r").await);
    let login = engine.begin_login("r", None).await.unwrap();
    let pass = login.into_pass(Duration::from_secs(3600)).await.unwrap();
    writer.query("SET daybook.request_id = 'once'").await.unwrap();
    locker.query("BEGIN").await.unwrap();
    admin.query("ALTER ROLE r NOLOGIN").await.unwrap();
    assert_eq!(say(&mut writer, "DELETE FROM t").await, ["error 42501"]);
    assert_eq!(say(&mut locker, "LOCK TABLE t").await, ["error 42501"]);
    assert_eq!(
        say(&mut admin, "SELECT count(*) FROM daybook.log WHERE actor = 'r'").await,
        ["| 0"]
    );
    admin.query("ALTER ROLE r LOGIN").await.unwrap();
    assert!(engine.resume(&pass, &[]).await.is_err());

    let mut later = cluster.session(1, "r").await;
    tokio::spawn(engine.clone().housekeep());
    let ended = async {
        while !locker.interrupter().is_terminated() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), ended).await.expect("the session goes on");
    assert_eq!(say(&mut later, "SELECT 1").await, ["| 1"]);
    assert!(!later.interrupter().is_terminated());
}

#[tokio::test]
async fn the_kind_of_statement_decides_whether_it_waits_for_a_projection_that_lags() {
    const LAG: Duration = Duration::from_millis(300);
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin
        .query("CREATE TABLE t (k INT); CREATE VIEW v AS SELECT * FROM t; CREATE ROLE r")
        .await
        .unwrap();
    for statement in [
        "DROP ROLE IF EXISTS gone",
        "ALTER ROLE r SET daybook.read_log = 'strict'",
        "REVOKE ALL ON t FROM r",
        "CREATE OR REPLACE VIEW v AS SELECT * FROM t WHERE k > 0",
    ] {
        cluster.running.starve(Some(ProjectionId(1)));
        admin.query("INSERT INTO t VALUES (1)").await.unwrap();
        let began = Instant::now();
        let (took, ()) = tokio::join!(
            async { admin.query(statement).await.map(|_| began.elapsed()).unwrap() },
            async {
                tokio::time::sleep(LAG).await;
                cluster.running.starve(None);
            }
        );
        assert!(took >= LAG, "{statement}");
    }
}

#[tokio::test]
async fn a_name_whose_password_is_not_proved_is_no_session() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    let _stranger = cluster.engines[0].begin_login("a mistyped password", None).await.unwrap();
    assert_eq!(say(&mut admin, "SELECT usename FROM pg_stat_activity").await, ["| admin"]);
}

#[tokio::test]
async fn a_cursor_outlives_a_wider_view_and_ends_after_another() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin
        .query(&format!("{SCHEMA}; CREATE ROLE r LOGIN; GRANT SELECT ON shown TO r"))
        .await
        .unwrap();
    let mut reader = cluster.session(1, "r").await;
    reader.query("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM shown").await.unwrap();
    let wider = "CREATE OR REPLACE VIEW shown AS SELECT *, length(v) FROM rx";
    admin.query(wider).await.unwrap();
    assert!(shows(&mut reader, "FETCH 5000 c").await);
    admin.query(&format!("{wider} WHERE k < 0")).await.unwrap();
    assert_eq!(say(&mut reader, "FETCH c").await, ["error 55000"]);
}

#[tokio::test]
async fn a_cursor_may_rest_on_its_own_transactions_grant_until_that_is_revoked() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    admin
        .query(&format!("{SCHEMA}; CREATE ROLE app; ALTER VIEW shown OWNER TO app"))
        .await
        .unwrap();
    let opening =
        "BEGIN; GRANT SELECT ON rx TO app; DECLARE c CURSOR WITH HOLD FOR SELECT * FROM shown";
    admin.query(opening).await.unwrap();
    assert!(shows(&mut admin, "FETCH c").await);
    admin.query("COMMIT").await.unwrap();
    assert!(shows(&mut admin, "FETCH c").await);
    admin.query("REVOKE SELECT ON rx FROM app").await.unwrap();
    assert_eq!(say(&mut admin, "FETCH c").await, ["error 42501"]);
}

#[tokio::test]
async fn a_repeat_shows_nothing_that_has_been_taken_away() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    let schema = "CREATE TABLE rx (k INT PRIMARY KEY, v TEXT); INSERT INTO rx VALUES (1, 'marked');
        CREATE TABLE done (k INT); GRANT ALL ON done TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC";
    admin.query(&format!("{schema}; CREATE VIEW shown AS SELECT * FROM rx")).await.unwrap();
    let undone = |query| {
        format!("SAVEPOINT s; CREATE VIEW own AS {query}; SELECT * FROM own; ROLLBACK TO s")
    };
    let (revoke, narrow) = (
        "REVOKE ALL ON rx FROM PUBLIC",
        "CREATE OR REPLACE VIEW shown AS SELECT * FROM rx WHERE k < 0",
    );
    let ways = [
        ("rx", "SELECT * FROM daybook.changes(0)".into(), revoke),
        ("rx", undone("SELECT * FROM rx"), revoke),
        ("shown", undone("SELECT * FROM shown"), narrow),
        (
            "rx",
            "SELECT v FROM rx".into(),
            "REVOKE ALL ON rx FROM PUBLIC; ALTER TABLE rx RENAME v TO w",
        ),
    ];
    for (number, (source, read, revocation)) in ways.into_iter().enumerate() {
        let role = format!("r{number}");
        admin
            .query(&format!("CREATE ROLE {role} LOGIN; GRANT SELECT ON {source} TO PUBLIC"))
            .await
            .unwrap();
        let script = format!(
            "BEGIN; SET LOCAL daybook.request_id = 'once'; {read}; INSERT INTO done VALUES (1); COMMIT"
        );
        let send = async || say(&mut cluster.session(1, &role).await, &script).await;
        let first = send().await;
        assert!(first.iter().any(|line| line.contains("marked")), "{read}: {first:?}");
        admin.query(&format!("CREATE TABLE other{number} (k INT)")).await.unwrap();
        assert_eq!(send().await, first, "{read}");
        admin.query(revocation).await.unwrap();
        if revocation.contains("RENAME") {
            let now = admin.position().unwrap();
            admin.query(&format!("CALL daybook.advance_horizon({now})")).await.unwrap();
        }
        assert_eq!(send().await, ["error 40003"], "{read}");
    }
}

#[tokio::test]
async fn a_repeat_past_the_horizon_is_withheld_only_for_what_it_may_have_read() {
    let swap =
        "ALTER TABLE rx RENAME TO old; ALTER TABLE pay RENAME TO rx; GRANT SELECT ON rx TO r";
    let narrow = "CREATE OR REPLACE VIEW shown AS SELECT k, v FROM rx WHERE k < 0";
    let anew = "DROP TABLE rx CASCADE; CREATE TABLE rx (v TEXT); GRANT SELECT ON rx TO r";
    for (source, change, is_given) in [
        ("rx", "CREATE TABLE new (k INT); DROP TABLE pay; CREATE ROLE other".into(), true),
        ("rx", "ALTER TABLE rx ADD n INT; ALTER TABLE pay ADD n INT".into(), true),
        ("rx", "ALTER TABLE rx ADD n INT; DROP TABLE pay".into(), true),
        ("rx", "DROP VIEW shown; ALTER TABLE rx RENAME TO old; DROP TABLE pay".into(), true),
        ("shown", "ALTER TABLE rx ADD n INT; DROP TABLE pay".into(), true),
        ("shown", "REVOKE ALL ON shown FROM readers; DROP TABLE pay".into(), false),
        ("shown", "REVOKE ALL ON rx FROM readers".into(), true),
        ("rx", "REVOKE ALL ON rx FROM readers".into(), false),
        ("rx", format!("REVOKE ALL ON rx FROM readers; {swap}"), false),
        ("rx", format!("REVOKE readers FROM r; {swap}"), false),
        ("rx", format!("REVOKE ALL ON rx FROM readers; {anew}"), false),
        ("shown", format!("REVOKE ALL ON rx FROM readers; {narrow}"), false),
    ] {
        let cluster = Cluster::start();
        let mut admin = cluster.session(0, "admin").await;
        let schema =
            "CREATE TABLE rx (k INT PRIMARY KEY, v TEXT); INSERT INTO rx VALUES (1, 'marked');
            CREATE TABLE pay (v TEXT); CREATE TABLE done (k INT); GRANT ALL ON done TO PUBLIC;
            CREATE VIEW shown AS SELECT k, v FROM rx; CREATE ROLE r LOGIN; CREATE ROLE readers;
            GRANT readers TO r; GRANT SELECT ON rx, shown TO readers";
        admin.query(schema).await.unwrap();
        let script = format!(
            "BEGIN; SET LOCAL daybook.request_id = 'once'; SELECT v FROM {source}; INSERT INTO done VALUES (1); COMMIT"
        );
        let send = async || say(&mut cluster.session(1, "r").await, &script).await;
        let first = send().await;
        assert!(first.iter().any(|line| line.contains("marked")), "{first:?}");
        admin.query(&change).await.unwrap();
        let now = admin.position().unwrap();
        admin.query(&format!("CALL daybook.advance_horizon({now})")).await.unwrap();
        assert_eq!(
            send().await,
            if is_given { first } else { vec!["error 40003".into()] },
            "{change}"
        );
    }
}

#[tokio::test]
async fn one_wait_serves_a_whole_transaction() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    cluster.running.starve(Some(ProjectionId(1)));
    // A wait for each would take a quarter of an hour.
    let script = format!("CREATE ROLE r; {}", "ALTER ROLE r NOLOGIN;".repeat(100));
    let done = tokio::time::timeout(Duration::from_secs(120), admin.query(&script)).await;
    done.expect("it waits again").unwrap();
}

#[tokio::test]
async fn the_sessions_of_others_are_shown_only_while_the_role_is_a_superuser() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    let roles = "CREATE ROLE r LOGIN SUPERUSER; CREATE ROLE plain LOGIN; CREATE ROLE marked LOGIN;
        CREATE TABLE t (k INT); GRANT ALL ON t TO r";
    admin.query(roles).await.unwrap();
    let _other = cluster.session(1, "marked").await;
    let (mut reader, mut plain) =
        (cluster.session(1, "r").await, cluster.session(1, "plain").await);
    let query = "SELECT usename FROM pg_stat_activity";
    let request = format!(
        "SET daybook.request_id = 'x'; INSERT INTO t VALUES (1) RETURNING ({query} ORDER BY 1 LIMIT 1)"
    );
    assert!(shows(&mut reader, &request).await);
    for session in [&mut reader, &mut plain] {
        session.query(&format!("DECLARE c CURSOR WITH HOLD FOR {query}")).await.unwrap();
    }
    admin.query("ALTER ROLE r NOSUPERUSER").await.unwrap();
    assert_eq!(say(&mut reader, "FETCH ALL c").await, ["error 42501"]);
    assert_eq!(say(&mut reader, &request).await.last().unwrap(), "error 40003");
    assert_eq!(say(&mut plain, "FETCH ALL c").await, ["| plain"]);
}

#[tokio::test]
async fn no_result_or_error_of_a_running_statement_outlasts_its_access() {
    const RUNNING: [(&str, &str); 8] = [
        ("BEGIN", "UPDATE rx SET v = v || pg_sleep(4)::text WHERE k = 1 RETURNING v"),
        ("BEGIN", "DELETE FROM rx WHERE k = 2 RETURNING v; SELECT pg_sleep(4)"),
        ("", "SELECT v FROM rx WHERE k = 3; SELECT pg_sleep(4)"),
        ("BEGIN; SELECT 1", "SELECT v FROM rx WHERE k = 3; SELECT pg_sleep(4)"),
        ("", "SELECT (v || pg_sleep(4)::text)::int FROM rx WHERE k = 4"),
        (
            "BEGIN; SET LOCAL daybook.request_id = 'a'; SELECT 1",
            "SELECT (v || pg_sleep(4)::text)::int FROM rx WHERE k = 4",
        ),
        ("", "UPDATE rx SET k = nullif(length(pg_sleep(4)::text), 0) WHERE k = 5"),
        (
            "",
            "SELECT CASE k WHEN 12000 THEN (v || pg_sleep(4)::text)::int END, lpad('', 99) FROM rx",
        ),
    ];
    let try_way = async |grant: &str, revocation: &str| {
        let cluster = Cluster::start();
        let mut admin = cluster.session(0, "admin").await;
        admin.query(&format!("{SCHEMA}; CREATE ROLE r LOGIN; {grant}")).await.unwrap();
        let (mut watcher, mut running) = (cluster.session(1, "admin").await, Vec::new());
        for (opening, script) in RUNNING {
            let mut reader = cluster.session(1, "r").await;
            reader.query(opening).await.unwrap();
            running.push(tokio::spawn(async move {
                let told = match reader.query(script).await {
                    Ok(outcomes) => outcomes.iter().flat_map(crate::lines).collect(),
                    Err(error) => format!("{error:?}"),
                };
                (script, told.contains("marked"), Instant::now())
            }));
        }
        let sleeping =
            "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%pg_sleep(' || '4%'";
        while say(&mut watcher, sleeping).await != [format!("| {}", RUNNING.len())] {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        tokio::time::sleep(Duration::from_millis(1200)).await;
        admin.query(revocation).await.unwrap();
        let (revoked, mut shown) = (Instant::now(), Vec::new());
        for task in running {
            let (script, has_shown, at) = task.await.unwrap();
            // On a busy machine, the statement may have ended first.
            let is_late = revocation.is_empty() || at > revoked + Duration::from_secs(2);
            shown.extend((has_shown && is_late).then_some(script));
        }
        shown
    };
    let (kept, revoked, left, guarded) = tokio::join!(
        try_way("GRANT ALL ON rx TO r", ""),
        try_way("GRANT ALL ON rx TO r", "REVOKE SELECT ON rx FROM r"),
        try_way("CREATE ROLE g ROLE r; GRANT ALL ON rx TO g", "REVOKE g FROM r"),
        try_way("GRANT ALL ON rx TO r", "ALTER TABLE rx ENABLE ROW LEVEL SECURITY"),
    );
    assert_eq!(kept, RUNNING.map(|it| it.1));
    assert_eq!([revoked, left, guarded], [[""; 0]; 3]);
}
