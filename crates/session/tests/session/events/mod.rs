//! `daybook.events`.

mod model;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use daybook_catalog::{ClusterKey, genesis};
use daybook_format::excuse::{Excuse, ExcuseId, Vouched};
use daybook_format::{Body, ClusterVersion, Incarnation, Position, Tip, Write, key};
use daybook_projection::standalone::Standalone;
use daybook_session::{Engine, Options, Session};
use serde_json::{Value, json};

use self::model::Model;
use crate::{Cluster, KEY, say};

/// Stands wherever a patient's value could.
const MARK: &str = "jane_doe";
const NOT_RECORDS: &str = "kind NOT IN ('read', 'refusal', 'login', 'failed login', 'gap')";

async fn run(session: &mut Session, sql: &str) -> u64 {
    session.query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    session.position().map_or(0, |it| it.get())
}

/// Every visible column of the events after one position, up to another.
async fn between(session: &mut Session, after: u64, last: u64) -> Vec<String> {
    say(session, &format!("SELECT * FROM daybook.events({after}) WHERE position <= {last}")).await
}

/// The kind, object and detail of each change that a script makes.
async fn changes_of(session: &mut Session, script: &str) -> Vec<String> {
    let after = run(session, "SELECT * FROM daybook.applied").await;
    run(session, script).await;
    let sql =
        format!("SELECT kind, object, detail FROM daybook.events({after}) WHERE {NOT_RECORDS}");
    say(session, &sql).await
}

fn position_in(line: &str) -> u64 {
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

#[tokio::test]
async fn drawn_statements_give_the_models_events_from_any_start_on_either_projection() {
    let mut kinds = BTreeSet::new();
    for seed in 0..8 {
        let (cluster, mut model) = (Cluster::start(), Model::new(seed));
        let (mut admin, mut other) =
            (cluster.session(0, "admin").await, cluster.session(1, "admin").await);
        cluster.deliver();
        run(&mut admin, "SET daybook.person = 'officer 7'").await;
        let (mut expected, mut script, mut last) = (BTreeMap::new(), BTreeMap::new(), 1);
        for _ in 0..150 {
            let (sql, mut events) = model.next(last);
            let position = run(&mut admin, &format!("SET daybook.reason = '{MARK}'; {sql}")).await;
            model.committed(position);
            events.sort_by_key(Value::to_string);
            kinds.extend(events.iter().map(|it| it[0].to_string()));
            if !events.is_empty() {
                expected.insert(position, events);
                script.insert(position, sql);
                last = position;
            }
        }
        cluster.flush().await;

        let sql = format!(
            "SELECT jsonb_build_array(position, role, person, jsonb_build_array(kind, object, detail))
            FROM daybook.events(1) WHERE {NOT_RECORDS}"
        );
        let mut found = BTreeMap::<u64, Vec<Value>>::new();
        for line in say(&mut other, &sql).await {
            let row: Value = serde_json::from_str(&line[2..]).unwrap();
            assert_eq!([&row[1], &row[2]], [&json!("admin"), &json!("officer 7")]);
            found.entry(row[0].as_u64().unwrap()).or_default().push(row[3].clone());
        }
        for (position, events) in &mut found {
            events.sort_by_key(Value::to_string);
            let sql = script.get(position);
            assert_eq!(Some(&*events), expected.get(position), "seed {seed}: {sql:?}");
        }
        assert_eq!(found, expected, "seed {seed}");

        let end = other.position().unwrap().get();
        let whole = between(&mut admin, 0, end).await;
        assert!(!whole.concat().contains(MARK), "seed {seed}");
        for entry in whole.chunk_by(|a, b| position_in(a) == position_in(b)) {
            let numbers =
                entry.iter().map(|line| line.split(' ').nth(3).unwrap().parse::<usize>().unwrap());
            assert!(numbers.eq(1..=entry.len()), "{entry:?}");
        }
        run(&mut admin, "RESET daybook.reason; CALL daybook.set_retention(NULL)").await;
        for hold in say(&mut admin, "SELECT name FROM daybook.holds").await {
            run(&mut admin, &format!("CALL daybook.release_hold('{}')", &hold[2..])).await;
        }
        for after in (seed..end).step_by(23) {
            let rest = Vec::from_iter(whole.iter().filter(|it| position_in(it) > after).cloned());
            let bounded = format!(
                "SELECT * FROM daybook.events(daybook.horizon()) WHERE position BETWEEN {after} + 1 AND {end}"
            );
            assert_eq!(say(&mut admin, &bounded).await, rest, "seed {seed}, after {after}");
            run(&mut admin, &format!("CALL daybook.advance_horizon({after})")).await;
            assert_eq!(between(&mut other, after, end).await, rest, "seed {seed}, after {after}");
            if after > 0 {
                assert_eq!(between(&mut other, after - 1, end).await, ["error YD002"]);
            }
        }
    }
    assert_eq!(kinds.len(), 25, "{kinds:?}");
}

#[tokio::test]
async fn each_other_definition_shows_what_changed_and_none_of_its_values() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    assert_eq!(
        say(&mut admin, "SELECT position, n, kind, role, object FROM daybook.events(0)").await,
        ["| 1 | 1 | create cluster | NULL | NULL", "| 1 | 2 | create role | NULL | admin"]
    );
    let story = include_str!("definitions.txt");
    let mut lines = story.lines().filter(|it| !it.is_empty() && !it.starts_with('#')).peekable();
    while let Some(script) = lines.next() {
        let expected =
            Vec::from_iter(std::iter::from_fn(|| lines.next_if(|it| it.starts_with('|'))));
        let found = changes_of(&mut admin, script).await;
        assert_eq!(found, expected, "{script}");
    }
    let whole = say(&mut admin, "SELECT * FROM daybook.events(3)").await.concat();
    assert!(whole.contains("create view") && !whole.contains(MARK) && !whole.contains("88441007"));
}

/// `ann` has read and been refused, and `siem` may read the events alone.
async fn with_records() -> (Cluster, Session, Session) {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    let schema = format!(
        "CREATE TABLE rx (id TEXT PRIMARY KEY); INSERT INTO rx VALUES ('{MARK}');
        CREATE VIEW recent AS SELECT * FROM rx; CREATE ROLE ann LOGIN PASSWORD 'hunter2';
        GRANT ALL ON rx, recent TO ann; CREATE ROLE siem LOGIN;
        GRANT SELECT ON daybook.events TO siem"
    );
    run(&mut admin, &schema).await;
    cluster.deliver();
    let mut ann = cluster.session(1, "ann").await;
    run(&mut ann, "SET daybook.person = 'user 1042'").await;
    ann.query_with("SELECT * FROM rx WHERE id = $1", &[Some(MARK)]).await.unwrap();
    for sql in [
        "SELECT id AS jane_doe FROM recent -- jane_doe",
        "SELECT count(*) FROM daybook.changes(0, 'rx')",
        "INSERT INTO rx VALUES ('jane_doe')",
        "SELECT * FROM daybook.jane_doe",
        "SET jane_doe = 1",
    ] {
        say(&mut ann, sql).await;
    }
    for name in ["ann", MARK] {
        cluster.engines[1].begin_login(name, None).await.unwrap().refuse();
    }
    cluster.flush().await;
    let siem = cluster.session(0, "siem").await;
    (cluster, admin, siem)
}

#[tokio::test]
async fn records_are_events_without_their_texts() {
    let (_cluster, mut admin, mut siem) = with_records().await;
    let sql =
        "SELECT kind, role, person, object, sqlstate, detail - 'session' - 'as_of' - 'projection'
        FROM daybook.events(2) WHERE role = 'ann' OR kind = 'failed login'";
    assert_eq!(
        say(&mut siem, sql).await,
        [
            "| login | ann | NULL | NULL | NULL | {}",
            r#"| read | ann | user 1042 | rx | NULL | {"relations": [256]}"#,
            r#"| read | ann | user 1042 | rx, recent | NULL | {"relations": [256, 257]}"#,
            r#"| read | ann | user 1042 | daybook.changes | NULL | {"relations": [], "may_show_more": true}"#,
            "| refusal | ann | user 1042 | NULL | 23505 | {}",
            "| refusal | ann | user 1042 | NULL | 42P01 | {}",
            "| refusal | ann | user 1042 | NULL | 42704 | {}",
            "| failed login | ann | NULL | NULL | 28P01 | {}",
            "| failed login | NULL | NULL | NULL | 28P01 | {}",
        ]
    );
    assert!(!say(&mut siem, "SELECT * FROM daybook.events(0)").await.concat().contains(MARK));

    let sql =
        "SELECT position, time, kind, role, person, address, sqlstate, _statement, _parameters,
            detail ->> 'as_of', detail ->> 'session' FROM daybook.events(2) WHERE role = 'ann'";
    let events = say(&mut admin, sql).await;
    let sql = "SELECT entry, time, kind, role, person, address, sqlstate, statement, parameters,
            position, session FROM daybook.reads WHERE role = 'ann'";
    assert_eq!(events, say(&mut admin, sql).await);
    assert!(events.concat().contains(MARK));
}

#[tokio::test]
async fn the_texts_need_the_read_logs_privilege_and_its_rule_for_row_security() {
    let (cluster, mut admin, mut siem) = with_records().await;
    let plain = [
        "SELECT * FROM daybook.events(0) e JOIN daybook.events(0) f USING (position, n)",
        "WITH e AS MATERIALIZED (SELECT * FROM daybook.events(0)) SELECT count(*) FROM e",
        "SELECT _hash, kind FROM daybook.events(0) ORDER BY time",
    ];
    let with_texts = [
        "SELECT _statement FROM daybook.events(0)",
        "SELECT count(*) FROM daybook.events(0) WHERE _parameters = '{jane_doe}'",
        "SELECT kind FROM daybook.events(0) ORDER BY _statement",
        "SELECT count(*) FROM daybook.events(0) GROUP BY _parameters",
        "SELECT 1 FROM daybook.events(0) e WHERE EXISTS (SELECT WHERE e._statement LIKE '%doe%')",
        "SELECT 1 FROM daybook.events(0) e JOIN (VALUES ('a'), ('b')) v (s) ON s = e._statement",
        "SELECT * FROM texts",
    ];
    let mut ann = cluster.session(1, "ann").await;
    assert_eq!(say(&mut ann, plain[2]).await, ["error 42501"]);
    let view = "CREATE VIEW texts AS SELECT _statement FROM daybook.events(0);
        GRANT SELECT ON texts TO siem";
    for (change, may_see_texts) in [
        (view, false),
        ("GRANT SELECT ON daybook.reads TO siem", true),
        ("ALTER TABLE rx ENABLE ROW LEVEL SECURITY", false),
        ("ALTER ROLE siem BYPASSRLS", true),
    ] {
        run(&mut admin, change).await;
        for sql in plain {
            run(&mut siem, sql).await;
        }
        for sql in with_texts {
            let code = siem.query(sql).await.err().map(|it| it.code.to_string());
            assert_eq!(code.as_deref(), (!may_see_texts).then_some("42501"), "{change}: {sql}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_stops_an_open_cursor() {
    for (column, lost) in [("kind", "events"), ("_statement", "reads")] {
        let (_cluster, mut admin, mut siem) = with_records().await;
        run(&mut admin, "GRANT SELECT ON daybook.reads TO siem").await;
        let open = format!(
            "BEGIN; DECLARE c CURSOR FOR SELECT {column} FROM daybook.events(0), generate_series(1, 9999);
            FETCH 1 c"
        );
        run(&mut siem, &open).await;
        run(&mut admin, &format!("REVOKE SELECT ON daybook.{lost} FROM siem")).await;
        assert_eq!(say(&mut siem, "FETCH ALL c").await, ["error 42501"]);
    }
}

#[tokio::test]
async fn a_start_must_be_in_this_log_and_the_rows_need_no_sort() {
    let (_cluster, _, mut siem) = with_records().await;
    let hash = say(&mut siem, "SELECT hash FROM daybook.applied AS OF POSITION 1").await;
    let hash = &hash[0][2..];
    for (given, answer) in [
        (format!("1, '{hash}'"), "| t"),
        (format!("0, '{hash}'"), "error 55000"),
        ("1, '\\x00'".into(), "error 55000"),
        ("2, NULL".into(), "error 22023"),
        ("NULL".into(), "error 22023"),
        ("-1".into(), "error 22023"),
        ("999999".into(), "error YD001"),
    ] {
        let sql = format!("SELECT count(*) > 0 FROM daybook.events({given})");
        assert_eq!(say(&mut siem, &sql).await, [answer], "{sql}");
    }
    let sql = format!("SELECT DISTINCT _hash = '{hash}' FROM daybook.events(0) WHERE position = 1");
    assert_eq!(say(&mut siem, &sql).await, ["| t"]);
    let plan = "EXPLAIN SELECT * FROM daybook.events(0) ORDER BY position, n LIMIT 3";
    let plan = say(&mut siem, plan).await.concat();
    assert!(plan.contains("events") && !plan.contains("Sort"), "{plan}");
}

#[tokio::test]
async fn what_an_older_build_would_misread_is_not_stored_before_cluster_version_8() {
    let (newest, mut first) = (genesis("admin", "secret", &ClusterKey::new(KEY)), Vec::new());
    let body = Body::decode(&newest).unwrap();
    let lowered = |it| match it {
        Write { key: key::VERSION, .. } => Write { value: &[ClusterVersion::SEVENTH.0], ..it },
        _ => it,
    };
    Body::encode(body.label, body.writes().map(lowered), &mut first);
    let running = Standalone::with_delay(&first, 2, Duration::ZERO);
    let engines = [0, 1].map(|n| Engine::new(running.projection(n), KEY, Options::default()));
    let cluster = Cluster { engines, running };
    let mut admin = cluster.session(0, "admin").await;
    let stored = [
        "GRANT SELECT ON daybook.events TO PUBLIC",
        "CREATE VIEW v AS SELECT kind FROM daybook.events(0)",
        "CREATE VIEW w AS SELECT kind FROM daybook.events(0, '')",
        "CREATE ROLE brief VALID UNTIL '2030-01-01'",
        "CREATE ROLE few CONNECTION LIMIT 5",
        "ALTER ROLE usual CREATEROLE",
        "CREATE ROLE team ADMIN usual",
        "GRANT pg_monitor TO usual",
        "ALTER ROLE usual SET daybook.login = 'token'",
        "GRANT EXECUTE ON PROCEDURE daybook.place_hold TO usual",
    ];
    run(&mut admin, "CREATE ROLE usual VALID UNTIL 'infinity' CONNECTION LIMIT -1").await;
    for sql in stored {
        assert_eq!(say(&mut admin, sql).await, ["error 0A000"], "{sql}");
    }
    cluster.engines[0].raise_cluster_version(ClusterVersion::EIGHTH).await.unwrap();
    let upgrades = "SELECT detail FROM daybook.events(0) WHERE kind = 'upgrade'";
    assert_eq!(say(&mut admin, upgrades).await, [r#"| {"version": [7, 8]}"#]);
    for sql in stored {
        run(&mut admin, sql).await;
    }
}

#[tokio::test]
async fn an_excuse_names_its_replicas_and_not_its_reason() {
    let cluster = Cluster::start();
    let vouched = Some(Vouched { incarnation: Incarnation(1), life: None });
    let replicas = vec![None, vouched, None, vouched, vouched];
    let excuse = Excuse { id: ExcuseId(1), replicas, best: Tip::ORIGIN, torn: Vec::new() };
    let body = excuse.body(Position::new(3), MARK);
    let body = Body::decode(&body).unwrap();
    let mut attempts = cluster.running.projection(0).attempts(Duration::from_secs(60));
    let mut txn = attempts.begin_fresh(Position::ORIGIN).await.unwrap();
    body.writes().for_each(|it| txn.insert(it.key.to_vec(), it.value.to_vec()).unwrap());
    attempts.finish(&txn, body.label).await.unwrap();
    let sql = "SELECT n, kind, role, object, detail FROM daybook.events(1)";
    let found = say(&mut cluster.session(1, "admin").await, sql).await;
    assert_eq!(found, ["| 1 | excuse | NULL | log1, log3 | {}"]);
}
