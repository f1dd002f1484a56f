//! Who looked. Until a test starts an engine's housekeeping, its records stay in memory, as they
//! do while the log is away.

use daybook_session::{Options, Session};

use crate::{Cluster, say};

const SCHEMA: &str = "CREATE TABLE rx (id TEXT PRIMARY KEY, drug TEXT);
    INSERT INTO rx VALUES ('a', 'warfarin'), ('b', 'insulin');
    CREATE ROLE ann LOGIN PASSWORD 'hunter2'; GRANT ALL ON rx TO ann";
const LOOKUP: &str = "SELECT drug FROM rx WHERE id = $1";

/// The administrator on one projection, and `ann` on the other.
async fn start(options: Options) -> (Cluster, Session, Session) {
    let cluster = Cluster::with(options);
    let mut admin = cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    let ann = cluster.session(1, "ann").await;
    (cluster, admin, ann)
}

impl Cluster {
    pub fn deliver(&self) {
        self.engines.iter().for_each(|engine| drop(tokio::spawn(engine.clone().housekeep())));
    }

    pub async fn flush(&self) {
        for engine in &self.engines {
            engine.flush_read_log().await;
        }
    }
}

async fn of_ann(admin: &mut Session, columns: &str, condition: &str) -> Vec<String> {
    say(admin, &format!("SELECT {columns} FROM daybook.reads WHERE role = 'ann' AND {condition}"))
        .await
}

#[tokio::test]
async fn logins_reads_and_refusals_are_recorded_once_each() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    ann.query_with(LOOKUP, &[Some("a")]).await.unwrap();
    let position = ann.position().unwrap();
    ann.query_with("SELECT count(*) FROM rx WHERE drug <> $1", &[None]).await.unwrap();
    say(&mut ann, "SELECT * FROM daybook.reads").await;
    say(&mut ann, "SELECT * FROM rx AS OF POSITION 999 WHERE id = 'b'").await;
    ann.query_with("SELECT * FROM nowhere", &[]).await.unwrap_err();
    cluster.engines[1].begin_login("ann", None).await.unwrap().refuse();
    cluster.flush().await;
    assert_eq!(
        of_ann(&mut admin, "kind, statement, parameters, sqlstate", "true").await,
        [
            "| login | NULL | {} | NULL",
            "| read | SELECT drug FROM rx WHERE id = $1 | {a} | NULL",
            "| read | SELECT count(*) FROM rx WHERE drug <> $1 | {NULL} | NULL",
            "| read | SELECT * FROM daybook.reads | {} | NULL",
            "| refusal | SELECT * FROM daybook.reads | {} | 42501",
            "| refusal | SELECT * FROM rx AS OF POSITION  $1  WHERE id =  $2  | {999,b} | YD001",
            "| refusal | SELECT * FROM nowhere | {} | 42P01",
            "| failed login | NULL | {} | 28P01",
        ]
    );
    let first = of_ann(&mut admin, "position, entry > position", "parameters = '{a}'").await;
    assert_eq!(first, [format!("| {position} | t")]);

    say(&mut admin, "GRANT SELECT ON daybook.reads TO ann").await;
    assert_eq!(of_ann(&mut ann, "count(*)", "kind = 'login'").await, ["| 1"]);
}

#[tokio::test]
async fn a_write_that_shows_or_copies_rows_is_a_read_even_if_rolled_back() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    for script in [
        "UPDATE rx SET drug = 'x' WHERE id = 'a' RETURNING _position",
        "BEGIN; DELETE FROM rx RETURNING drug; ROLLBACK",
        "INSERT INTO rx SELECT id || id, drug FROM rx",
    ] {
        ann.query(script).await.unwrap();
    }
    cluster.flush().await;
    assert_eq!(
        of_ann(&mut admin, "DISTINCT statement", "kind = 'read' ORDER BY 1").await,
        ["| DELETE FROM rx RETURNING drug", "| INSERT INTO rx SELECT id || id, drug FROM rx"]
    );
}

#[tokio::test]
async fn a_count_of_rows_is_a_read_unless_the_log_has_their_versions() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    let probe = |id: &str| format!("UPDATE rx SET drug = 'x' WHERE id IN ('a', '{id}')");
    for script in [
        probe("written"),
        format!("BEGIN; {}; COMMIT", probe("written")),
        format!("BEGIN; {}; ROLLBACK", probe("undone")),
        format!("BEGIN; SAVEPOINT s; {}; ROLLBACK TO s; DELETE FROM rx; COMMIT", probe("saved")),
        "INSERT INTO rx VALUES ('a', 'x'); DELETE FROM rx WHERE id = 'absent'".into(),
        format!("{}; SELECT 1 / 0", probe("failed")),
    ] {
        say(&mut ann, &script).await;
    }
    cluster.flush().await;
    let mut found = Vec::new();
    for id in ["written", "undone", "saved", "absent", "failed"] {
        let names_it = format!("statement || parameters::text LIKE '%{id}%' AND kind = 'read'");
        found.extend(of_ann(&mut admin, "count(*)", &names_it).await);
    }
    assert_eq!(found, ["| 0", "| 1", "| 1", "| 1", "| 1"]);
}

#[tokio::test]
async fn no_password_reaches_the_log() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    for refused in [
        "ALTER ROLE admin PASSWORD 'hunter2'",
        "ALTER ROLE ann PASWORD $$hunter2$$ -- hunter2",
        "ALTER ROLE ann PASSWORD hunter2",
        "ALTER ROLE ann PASSWORD 'hunter2",
        "SELECT 1; CRATE ROLE bob PASWORD E'hunter2'",
        "SELECT 1 CREATE ROLE bob PASSWORD 'hunter2'",
    ] {
        ann.query(refused).await.unwrap_err();
        ann.query_with(refused, &[]).await.unwrap_err();
    }
    ann.query_with("ALTER ROLE admin PASSWORD $1", &[Some("hunter2")]).await.unwrap_err();
    cluster.engines[0].begin_login("hunter2", None).await.unwrap().refuse();
    cluster.flush().await;
    let refusals = of_ann(&mut admin, "statement", "kind = 'refusal'").await;
    assert_eq!((refusals.len(), &*refusals[0]), (13, "| ALTER ROLE admin PASSWORD ..."));
    let entries = admin.query("SELECT bytes FROM daybook.log").await.unwrap();
    for entry in entries[0].table.as_ref().unwrap().rows.iter() {
        assert!(!entry[0].as_bytes().unwrap().windows(7).any(|text| text == b"hunter2"));
    }
}

#[tokio::test]
async fn no_password_reaches_the_log_wherever_its_quotes_fall() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    let create = "CREATE ROLE bob PASSWORD 'hunter2'";
    for script in [
        format!("INSERT INTO rx VALUES ('O'Brien'); {create}"),
        format!("BEGIN; INSERT INTO rx VALUES ('O'Brien'); {create}"),
        format!("BEGIN; INSERT INTO rx VALUES ('O'Brien'); {create}; SELECT 'O'Hara'"),
        "BEGIN; INSERT INTO rx VALUES ('open); CREATE ROLE bob PASWORD 'hunter2'".into(),
        format!("SELECT $${create}$$ WHERE NOT EXISTS (SELECT FROM pg_roles WHERE false)"),
        format!("SELECT 1 / 0 WHERE 'x' <> $${create}$$"),
        format!("SELECT 1 FROM rx WHERE id = '{}'", create.replace('\'', "''")),
        format!("-- {create}\nSELECT 1"),
        "INSERT INTO rx VALUES ('O'Brien'); CREATE USER bob IDENTIFIED BY 'hunter2'".into(),
        "INSERT INTO rx VALUES ('O'Brien'); CRATE ROLE bob PASWORD 'hunter2'; SELECT 'O'Hara'"
            .into(),
        "CREATE ROLE bob PASWORD \"hunter2\"".into(),
        "CREATE ROLE bob PASSWORD\u{a0}$$hunter2$$".into(),
        "CREATE ROLE bob\u{a0}PASSWORD\u{a0}‘hunter2’".into(),
        "ALTER\u{a0}ROLE\u{a0}bob\u{a0}PASSWORD\u{a0}$$hunter2$$".into(),
        "SELECT format('%s ROLE bob PASSWORD %s', 'ALTER', quote_literal('hunter2'))".into(),
        "SELECT format('%1$s ROLE bob PASSWORD %2$L', 'ALTER', 'hunter2')".into(),
        "SELECT 'ALTER' || ' ROLE bob PASSWORD''hunter2'''".into(),
        "SELECT concat_ws(' ', 'ALTER ROLE', 'bob', 'PASSWORD', quote_literal('hunter2'))".into(),
        "SELECT format('ALTER ROLE bob PASSWORD %L', 'hunter2')".into(),
        "WITH p(it) AS (VALUES ('hunter2')) SELECT 'ALTER USER bob' || ' PASSWORD' || it FROM p"
            .into(),
    ] {
        _ = ann.query(&script).await;
        _ = ann.query_with(&script, &[]).await;
        // Each batch stays too small to be compressed.
        cluster.flush().await;
    }
    for sql in [
        "SELECT 'ALTER ROLE bob PASSWORD ' || $1",
        "SELECT 'ALTER ROLE bob PASSWORD ' || $1::text::int",
    ] {
        _ = ann.query_with(sql, &[Some("hunter2")]).await;
    }
    cluster.flush().await;
    let leaks =
        "SELECT count(*) FROM daybook.log WHERE encode(bytes, 'hex') LIKE '%68756e74657232%'";
    assert_eq!(say(&mut admin, leaks).await, ["| 0"]);
    let hidden = "SELECT DISTINCT certainty FROM daybook.readers('rx', 'a') WHERE statement LIKE '%FROM rx%withheld%'";
    assert_eq!(say(&mut admin, hidden).await, ["| possible"]);
}

#[tokio::test]
async fn a_long_refusal_is_judged_by_all_of_its_text() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    let rows = ["('hunter2')"; 2000].join(", ");
    let build = "SELECT format('CREATE ROLE bob PASSWORD %L', p) FROM v WHERE typo";
    ann.query(&format!("WITH v(p) AS (VALUES {rows}) {build}")).await.unwrap_err();
    cluster.flush().await;
    let leaks = "statement || parameters::text LIKE '%hunter2%'";
    assert_eq!(of_ann(&mut admin, leaks, "kind = 'refusal'").await, ["| f"]);
}

#[tokio::test]
async fn a_refusal_keeps_a_name_that_has_password_in_it() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    let sql = "SELECT password_hash FROM rx WHERE id = 'ceo'";
    ann.query_with(sql, &[]).await.unwrap_err();
    cluster.flush().await;
    assert_eq!(of_ann(&mut admin, "statement", "kind = 'refusal'").await, [format!("| {sql}")]);
}

#[tokio::test]
async fn filters_on_time_and_position_lose_no_record() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    for _ in 0..3 {
        ann.query("SELECT * FROM rx AS OF POSITION 0").await.unwrap_err();
        ann.query("SELECT 1; SELECT 2").await.unwrap();
        cluster.flush().await;
    }
    for column in ["time", "position"] {
        let value = of_ann(&mut admin, column, "kind = 'read'").await[2][2..].to_owned();
        for operator in ["<", "<=", "=", ">=", ">"] {
            let condition = format!("{column} {operator} '{value}'");
            let expected = of_ann(&mut admin, "*", &format!("({condition}) IS TRUE")).await;
            assert!(!expected.is_empty() && expected[0].starts_with('|'), "{expected:?}");
            assert_eq!(of_ann(&mut admin, "*", &condition).await, expected, "{condition}");
        }
    }
}

#[tokio::test]
async fn a_full_queue_stops_readers_and_loses_nothing() {
    let (cluster, mut admin, mut ann) =
        start(Options { read_log_bytes: 2000, ..Options::default() }).await;
    let mut answered = 0;
    while cluster.engines[1].stats().read_log_bytes < 2000 {
        ann.query_with(LOOKUP, &[Some("a")]).await.unwrap();
        answered += 1;
    }
    let refused = say(&mut ann, "SET daybook.wait_limit = '50ms'; SELECT 1").await;
    assert_eq!(refused, ["error YD003"]);
    let login = cluster.engines[1].begin_login("ann", None).await;
    assert_eq!(login.err().unwrap().code.as_str(), "57P03");

    cluster.deliver();
    for _ in 0..500 {
        ann.query_with(LOOKUP, &[Some("a")]).await.unwrap();
    }
    cluster.flush().await;
    let counts = of_ann(&mut admin, "kind, count(*)", "true GROUP BY 1 ORDER BY 1").await;
    assert_eq!(counts, ["| login | 1", &format!("| read | {}", answered + 500), "| refusal | 1"]);
}

#[tokio::test]
async fn an_error_that_finds_no_room_ends_its_session_at_the_limit_or_a_cancel() {
    for limit in ["10ms", "1h"] {
        let (cluster, mut admin, mut ann) =
            start(Options { read_log_bytes: 2000, ..Options::default() }).await;
        ann.query(&format!("SET daybook.wait_limit = '{limit}'")).await.unwrap();
        while cluster.engines[1].stats().read_log_bytes < 4000 {
            assert_eq!(say(&mut ann, "SELEC 1").await, ["error 42601"]);
        }
        let (interrupter, waiting) = (ann.interrupter(), cluster.engines[1].stats().read_log_bytes);
        let cancel = async { interrupter.cancel() };
        let (said, ()) = tokio::join!(biased; say(&mut ann, "SELEC 1"), cancel);
        assert_eq!(said, [if limit == "1h" { "error 57014" } else { "error YD003" }]);
        let with_ending = cluster.engines[1].stats().read_log_bytes;
        assert!(with_ending < waiting + 128, "{with_ending} bytes wait, after {waiting}");
        if limit == "10ms" {
            assert_eq!(say(&mut ann, "SELEC 1").await, said);
            assert_eq!(cluster.engines[1].stats().read_log_bytes, with_ending);
        }

        cluster.deliver();
        let ending = ann.wait_for_records().await.expect_err("an unrecorded error must not leave");
        ann.witness_ending(&ending);
        cluster.flush().await;
        let endings = of_ann(&mut admin, "sqlstate", "sqlstate NOT IN ('', '42601')").await;
        assert_eq!(endings, [said[0].replace("error", "|")]);
    }
}

#[tokio::test]
async fn a_role_with_no_privileges_is_bounded_until_it_is_granted_one() {
    let (cluster, mut admin, _) = start(Options::default()).await;
    admin.query("CREATE ROLE guest LOGIN; CREATE ROLE staff; GRANT staff TO guest").await.unwrap();
    let mut guest = cluster.session(1, "guest").await;
    // No output leaves before the script's end, so holding that back would bound nothing.
    let script = String::from_iter((0..15_000).map(|it| format!("SELECT length('{it:900}');")));
    assert_eq!(guest.query(&script).await.err().unwrap().code.as_str(), "54000");
    let waiting = cluster.engines[1].stats().read_log_bytes;
    assert!((8 << 20..900 * 15_000).contains(&waiting), "{waiting}");

    admin.query("GRANT INSERT ON rx TO staff").await.unwrap();
    guest.query(&script).await.unwrap();
}

#[tokio::test]
async fn a_strict_role_gets_no_answer_until_its_record_has_committed() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    admin.query("ALTER ROLE ann SET daybook.read_log = 'strict'").await.unwrap();
    ann.query("SET daybook.wait_limit = '50ms'").await.unwrap();
    for script in [
        "SELECT drug FROM rx WHERE id = 'a'",
        "SELECT * FROM history('rx')",
        "UPDATE rx SET drug = drug::int WHERE id = 'a'",
        "SELECT chr(length(drug) * 1000000) FROM rx WHERE id = 'a'",
        "BEGIN; SELECT drug FROM rx WHERE id = 'a'",
    ] {
        assert_eq!(say(&mut ann, script).await, ["error YD003"], "{script}");
    }
    // A write does not wait to commit. Only its rows wait.
    ann.query("ROLLBACK").await.unwrap();
    let write = "UPDATE rx SET drug = drug WHERE id = 'a' RETURNING drug";
    let said = say(&mut ann, write).await;
    assert!(said == ["error 40003"] || said == ["error YD003"], "{said:?}");

    cluster.deliver();
    let mut ann = cluster.session(1, "ann").await;
    for count in 1..=20 {
        ann.query_with(LOOKUP, &[Some("b")]).await.unwrap();
        let recorded = of_ann(&mut admin, "count(*)", "parameters = '{b}'").await;
        assert_eq!(recorded, [format!("| {count}")]);
    }
}

#[tokio::test]
async fn no_role_weakens_its_own_mode() {
    let (cluster, mut admin, _) = start(Options::default()).await;
    cluster.deliver();
    admin.query("ALTER ROLE ann SET daybook.read_log = strict").await.unwrap();
    let mut ann = cluster.session(1, "ann").await;
    assert_eq!(say(&mut ann, "RESET ALL; SHOW daybook.read_log").await, ["RESET", "| strict"]);
    assert_eq!(say(&mut ann, "SET daybook.read_log = off").await, ["error 55P02"]);
    assert_eq!(say(&mut ann, "ALTER ROLE ann RESET ALL").await, ["error 42501"]);
    let login = cluster.engines[1].begin_login("ann", None).await.unwrap();
    assert!(login.accept(&[("daybook.read_log".into(), "off".into())]).is_err());
    for (mode, code) in [("off", "error 42501"), ("sometimes", "error 22023")] {
        let script = format!("ALTER ROLE admin SET daybook.read_log = '{mode}'");
        assert_eq!(say(&mut admin, &script).await, [code]);
    }

    admin.query("ALTER ROLE ann SET daybook.read_log = 'off'").await.unwrap();
    ann.query_with(LOOKUP, &[Some("a")]).await.unwrap();
    cluster.flush().await;
    assert_eq!(of_ann(&mut admin, "count(*)", "kind = 'read'").await, ["| 0"]);
}

#[tokio::test]
async fn an_idle_cluster_writes_nothing() {
    let (cluster, admin, _) = start(Options::default()).await;
    cluster.deliver();
    cluster.flush().await;
    let before = admin.locate(None).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(600)).await;
    cluster.flush().await;
    assert_eq!(admin.locate(None).await.unwrap(), before);
}

#[tokio::test]
async fn many_lookups_take_few_bytes_each_and_are_all_found() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    for number in 0..1000 {
        ann.query_with(LOOKUP, &[Some(&format!("88-{number}"))]).await.unwrap();
    }
    let waiting = cluster.engines[1].stats().read_log_bytes;
    cluster.deliver();
    cluster.flush().await;
    assert_eq!(of_ann(&mut admin, "count(DISTINCT parameters)", "kind = 'read'").await, ["| 1000"]);
    let sql = format!("SELECT sum(length(bytes)) < {waiting} FROM daybook.log WHERE actor IS NULL");
    assert_eq!(say(&mut admin, &sql).await, ["| t"]);
}

#[tokio::test]
async fn an_insert_that_skips_only_some_rows_is_a_read() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    for (rows, action) in [
        ("('c', 'new'), ('d', 'new')", "NOTHING"),
        ("('a', 'one'), ('e', 'new')", "NOTHING"),
        ("('b', 'two'), ('f', 'new')", "UPDATE SET drug = '' WHERE rx.drug = 'warfarin'"),
        ("('c', 'all'), ('g', 'new')", "UPDATE SET drug = ''"),
    ] {
        let insert = format!("INSERT INTO rx VALUES {rows} ON CONFLICT (id) DO {action}");
        ann.query(&insert).await.unwrap();
    }
    cluster.flush().await;
    let said = "DISTINCT substring(statement || parameters::text FROM 'one|two|all|new')";
    assert_eq!(of_ann(&mut admin, said, "kind = 'read' ORDER BY 1").await, ["| one", "| two"]);
}

#[tokio::test]
async fn a_possible_read_that_asks_about_its_session_has_no_position_to_be_settled_at() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    let views = "CREATE VIEW mine AS SELECT id FROM rx WHERE current_user = 'ann'; \
        CREATE VIEW over_mine AS SELECT id FROM mine; GRANT SELECT ON over_mine TO ann";
    admin.query(views).await.unwrap();
    let reads = [
        ("SELECT id FROM over_mine", "| possible | t"),
        ("SELECT id FROM rx WHERE USER = 'ann'", "| possible | t"),
        ("SELECT id FROM rx WHERE drug > current_setting('daybook.person')", "| possible | t"),
        ("SELECT id FROM rx WHERE has_table_privilege('rx', 'select')", "| possible | t"),
        ("SELECT id AS \"user\" FROM rx WHERE drug <> 'current_user'", "| possible | f"),
        ("SELECT current_user FROM rx WHERE id = 'a'", "| certain | f"),
    ];
    for (query, _) in reads {
        ann.query(query).await.unwrap();
    }
    cluster.flush().await;
    let listed = "SELECT certainty, position IS NULL FROM daybook.readers('rx', 'a') \
        WHERE role = 'ann' ORDER BY time";
    assert_eq!(say(&mut admin, listed).await, reads.map(|it| it.1));
    assert_eq!(of_ann(&mut admin, "count(position)", "kind = 'read'").await, ["| 6"]);
}

#[tokio::test]
async fn only_a_read_that_is_known_to_depend_on_its_position_alone_can_be_settled() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    let views = "CREATE VIEW due AS SELECT id FROM rx WHERE now() > '2020-01-01'; \
        CREATE VIEW plain AS SELECT id, upper(drug) AS drug FROM rx; \
        GRANT SELECT ON due, plain TO ann";
    admin.query(views).await.unwrap();
    let reads = [
        ("SELECT id FROM due", "| f"),
        ("SELECT id FROM rx UNION TABLE due", "| f"),
        ("SELECT id FROM rx WHERE current_date > '2020-01-01'", "| f"),
        ("SELECT id FROM rx WHERE date 'Today' > '2020-01-01'", "| f"),
        ("SELECT id FROM rx WHERE 'now'::timestamptz > '2020-01-01'", "| f"),
        ("SELECT id FROM rx WHERE age(timestamp '2020-01-01') > '1 day'", "| f"),
        ("SELECT id FROM rx WHERE daybook.request_succeeded(id)", "| f"),
        ("SELECT id FROM rx WHERE current_role = 'ann'", "| f"),
        ("SELECT id, drug FROM rx UNION TABLE pg_settings", "| f"),
        ("SELECT id FROM rx, pg_catalog.pg_stat_activity", "| f"),
        ("SELECT table_name FROM daybook.changes(0)", "| f"),
        ("SELECT table_name FROM daybook.changes(0, 'rx')", "| t"),
        ("SELECT id FROM history('rx')", "| t"),
        ("SELECT id, drug FROM rx UNION TABLE plain", "| t"),
        ("SELECT id FROM rx WHERE age(timestamp '2021-01-01', '2020-01-01') > '1 day'", "| t"),
        ("WITH w AS (SELECT * FROM public.rx) SELECT count(*), max(lower(id)) FROM w", "| t"),
        ("SELECT rank() OVER (ORDER BY coalesce(drug, id)) FROM rx, generate_series(1, 2)", "| t"),
    ];
    for (query, _) in reads {
        ann.query(query).await.unwrap();
    }
    cluster.flush().await;
    let listed = "SELECT position IS NOT NULL FROM daybook.readers('rx', 'a') \
        WHERE role = 'ann' ORDER BY time";
    assert_eq!(say(&mut admin, listed).await, reads.map(|it| it.1));
}

#[tokio::test]
async fn a_read_is_settled_by_its_recorded_zone_and_types() {
    let (cluster, mut admin, mut ann) = start(Options::default()).await;
    cluster.deliver();
    let query = "SELECT 45 / 30.0 > 1, extract(day FROM timestamptz '2026-03-02 20:00Z'), drug \
        FROM rx WHERE id = 'a' AND 45 / length(drug) < 5.5 AND length(drug) < 5000000000";
    ann.query("SET TimeZone = 'Asia/Kolkata'").await.unwrap();
    let shown = say(&mut ann, query).await;
    assert_eq!(shown, ["| t | 3 | warfarin"]);
    cluster.flush().await;
    let script = "format('SET TimeZone = %L; PREPARE s (%s) AS %s; EXECUTE s (%s)', _time_zone, \
        array_to_string(_types, ','), statement, \
        (SELECT string_agg(quote_nullable(p), ',') FROM unnest(parameters) p))";
    let script = of_ann(&mut admin, script, "kind = 'read'").await.remove(0);
    assert_eq!(say(&mut admin, &script[2..]).await.last(), shown.last(), "{script}");
    let whole = of_ann(&mut admin, "*", "kind = 'read'").await.remove(0);
    assert!(!whole.contains("Kolkata"), "stored views and receipts keep their columns");
    assert_eq!(of_ann(&mut admin, "_types, _time_zone", "kind = 'login'").await, ["| NULL | NULL"]);
}
