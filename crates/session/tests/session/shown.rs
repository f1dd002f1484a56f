//! Whatever a statement is, and however it ends: if a record's marked value reached the client,
//! `readers()` lists that client, also once the table has been renamed and replaced.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use daybook_session::{Session, Then};

use crate::{Cluster, lines, say};

const MARK: &str = "marked";
const SCHEMA: &str = "CREATE TABLE owners (id INT PRIMARY KEY);
    CREATE TABLE rx (owner INT NOT NULL REFERENCES owners ON UPDATE CASCADE, secret TEXT,
        n INT CHECK (n > 0), PRIMARY KEY (owner), CHECK (owner <> 13));
    CREATE TABLE notes (id INT PRIMARY KEY, note TEXT, n INT);
    INSERT INTO owners VALUES (1), (2), (9);
    INSERT INTO rx VALUES (1, 'marked', 1), (2, '2', 1);
    INSERT INTO notes VALUES (1, '', 1);
    CREATE VIEW v AS SELECT * FROM rx;
    CREATE ROLE ann LOGIN SUPERUSER";

/// Each leaves the tables as they were, but for `notes`.
const WAYS: &[&str] = &[
    "SELECT * FROM rx WHERE owner = 1",
    "SELECT * FROM v",
    "SELECT * FROM history('rx')",
    "SELECT * FROM daybook.changes(0)",
    "SELECT * FROM rx WHERE owner = 1 FOR UPDATE",
    "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM rx; FETCH ALL c; CLOSE c",
    "PREPARE p(int) AS SELECT secret FROM rx WHERE owner = $1; EXECUTE p(1)",
    "SELECT secret::int FROM v",
    "SELECT * FROM rx FULL JOIN notes ON notes.n = secret::int WHERE owner IS NULL",
    "SELECT * FROM rx WHERE owner = 2 AND n = (SELECT max(secret::int) FROM rx)",
    "UPDATE rx SET n = n WHERE owner = 1 RETURNING secret",
    "UPDATE rx SET n = -1 WHERE owner = 1",
    "UPDATE rx SET n = secret::int",
    "UPDATE rx SET secret = convert_from('a', secret) WHERE owner = 1",
    "UPDATE rx SET secret = (secret || '(')::regtype::text WHERE owner = 1",
    "UPDATE {padding} rx SET n = secret::int WHERE owner = 1",
    "WITH w AS (SELECT 1 AS password) UPDATE rx SET n = secret::int",
    "DELETE FROM rx WHERE owner = 1 AND secret::int = 0",
    "DELETE FROM rx WHERE owner = 1 RETURNING secret; INSERT INTO rx VALUES (1, 'marked', 1)",
    "INSERT INTO rx VALUES (1, '', 1) ON CONFLICT (owner) DO UPDATE SET n = -1",
    "INSERT INTO rx VALUES (1, '', 1) ON CONFLICT (owner) DO UPDATE SET n = 1 RETURNING secret",
    "UPDATE notes SET note = secret, n = 1FROM rx WHERE owner = 1; SELECT * FROM notes",
    "UPDATE notes SET note = (SELECT max(secret) FROM v); SELECT * FROM notes",
    "UPDATE rx SET owner = 9 WHERE owner = 1; SELECT * FROM rx WHERE owner = 9;
        UPDATE rx SET owner = 1 WHERE owner = 9",
    "INSERT INTO rx VALUES (1, '', 1) ON CONFLICT (owner) DO UPDATE SET owner = 9;
        SELECT * FROM rx WHERE owner = 9;
        INSERT INTO rx VALUES (9, '', 1) ON CONFLICT (owner) DO UPDATE SET owner = 1",
    "UPDATE owners SET id = 7 WHERE id = 1; SELECT * FROM rx WHERE owner = 7;
        UPDATE owners SET id = 1 WHERE id = 7",
    "UPDATE owners SET id = 13 WHERE id = 1",
    "ALTER TABLE notes RENAME TO x; ALTER TABLE rx RENAME TO notes; UPDATE notes SET n = -1",
    "SELECT secret, '{padding}' FROM rx",
];

/// Each is what comes before and after, and whether statements are sent one by one.
const ENDINGS: &[(&str, &str, bool)] = &[
    ("", "", false),
    ("BEGIN;", ";COMMIT", true),
    ("BEGIN;", ";ROLLBACK", true),
    ("BEGIN; SAVEPOINT s;", "; ROLLBACK TO s; COMMIT", true),
];

async fn is_shown(session: &mut Session, script: &str) -> bool {
    match session.query(script).await {
        Ok(outcomes) => outcomes.iter().flat_map(lines).any(|line| line.contains(MARK)),
        Err(error) => format!("{error:?}").contains(MARK),
    }
}

async fn listed(cluster: &Cluster, admin: &mut Session, table: &str) -> BTreeSet<String> {
    cluster.flush().await;
    let sql = format!("SELECT DISTINCT person FROM daybook.readers('{table}', '1')");
    say(admin, &sql).await.into_iter().map(|line| line.replace("| ", "")).collect()
}

/// The same for tries of one request, which have one person. `names` has each one's session.
async fn listed_sessions(
    cluster: &Cluster,
    admin: &mut Session,
    table: &str,
    names: &RefCell<BTreeMap<String, &'static str>>,
) -> BTreeSet<&'static str> {
    cluster.flush().await;
    let sql = format!("SELECT DISTINCT session FROM daybook.readers('{table}', '1')");
    let sessions = say(admin, &sql).await;
    sessions.iter().map(|line| names.borrow().get(line).copied().unwrap_or("another")).collect()
}

async fn start() -> (Cluster, Session) {
    let cluster = Cluster::start();
    cluster.deliver();
    let mut admin = cluster.session(0, "admin").await;
    admin.query(SCHEMA).await.unwrap();
    (cluster, admin)
}

async fn person(cluster: &Cluster, role: &str, name: &str) -> Session {
    let mut session = cluster.session(1, role).await;
    session.query(&format!("SET daybook.person = '{name}'")).await.unwrap();
    session
}

#[tokio::test]
async fn whoever_was_shown_a_marked_value_is_listed() {
    let (cluster, mut admin) = start().await;
    let (mut people, mut idle) = (Vec::new(), Vec::new());
    for way in WAYS {
        for &(before, after, is_split) in ENDINGS {
            let name = people.len().to_string();
            let mut ann = person(&cluster, "ann", &name).await;
            let script = format!("{before}{way}{after}");
            let (padded, mut was_shown) = (script.replace("{padding}", &" ".repeat(70_000)), false);
            for part in padded.split(|it| it == ';' && is_split) {
                was_shown |= is_shown(&mut ann, part).await;
            }
            idle.extend((!was_shown).then(|| script.clone()));
            people.push((name, script));
        }
    }
    assert!(idle.is_empty(), "these showed nothing, so they test nothing: {idle:#?}");
    let replace = "CREATE TABLE copy (owner INT PRIMARY KEY); DROP TABLE b CASCADE;
        ALTER TABLE copy RENAME TO b";
    for (change, table) in [
        ("SELECT 1", "rx"),
        ("ALTER TABLE rx RENAME TO b", "b"),
        (replace, "b"),
        ("ALTER TABLE b RENAME TO c", "c"),
    ] {
        admin.query(change).await.unwrap();
        let listed = listed(&cluster, &mut admin, table).await;
        let missing: Vec<_> = people.iter().filter(|it| !listed.contains(&it.0)).collect();
        assert!(missing.is_empty(), "after {change}: {missing:#?}");
    }
}

#[tokio::test]
async fn ordinary_work_on_other_records_is_not_listed() {
    let (cluster, mut admin) = start().await;
    let mut ann = person(&cluster, "ann", "idle").await;
    for script in [
        "BEGIN; UPDATE rx SET owner = 2, n = 2 WHERE owner = 2; ROLLBACK",
        "UPDATE rx SET owner = 9 WHERE owner = 2",
        "UPDATE owners SET id = id WHERE id = 1",
        "INSERT INTO rx VALUES (2, '', 1) ON CONFLICT (owner) DO UPDATE SET n = 1",
        "INSERT INTO notes VALUES (1)",
        "SELECT typo FROM rx",
        "SELECT * FROM nowhere",
        "WITH w AS (SELECT 1) SELECT * FROM w, pg_class, information_schema.tables LIMIT 1",
        "SELECT * FROM generate_series(1, 2), public.notes, history('notes')",
    ] {
        say(&mut ann, script).await;
    }
    let long = "x".repeat(1 << 20);
    ann.query_with("SELECT * FROM notes WHERE note = $1", &[Some(&long)]).await.unwrap();
    assert!(!listed(&cluster, &mut admin, "rx").await.contains("idle"));
}

#[tokio::test]
async fn a_name_that_two_tables_were_staged_under_does_not_join_their_readers() {
    let (cluster, mut admin) = start().await;
    for name in ["a", "b"] {
        let stage =
            format!("CREATE TABLE new (id INT PRIMARY KEY); ALTER TABLE new RENAME TO x{name}");
        admin.query("CREATE TABLE new (id INT PRIMARY KEY)").await.unwrap();
        admin.query(&format!("ALTER TABLE new RENAME TO {name}; {stage}")).await.unwrap();
        person(&cluster, "ann", name).await.query(&format!("SELECT * FROM {name}")).await.unwrap();
    }
    assert_eq!(listed(&cluster, &mut admin, "b").await, ["b".into()].into());
}

#[tokio::test]
async fn a_repeat_is_a_read_and_needs_todays_privilege() {
    let (cluster, mut admin) = start().await;
    admin.query("CREATE ROLE app LOGIN; GRANT SELECT, UPDATE ON rx TO app").await.unwrap();
    let names = &RefCell::new(BTreeMap::new());
    let send = async |name| {
        let mut app = person(&cluster, "app", "ann").await;
        names.borrow_mut().insert(format!("| {}", app.cancel_key().session), name);
        app.query("SET daybook.request_id = 'once'").await.unwrap();
        say(&mut app, "UPDATE rx SET n = n + 1 WHERE owner = 1 RETURNING secret, n").await
    };
    assert_eq!(send("first").await, ["| marked | 2"]);
    admin.query("ALTER TABLE rx RENAME TO b").await.unwrap();
    assert_eq!(send("second").await, ["| marked | 2"]);
    admin.query("REVOKE SELECT ON b FROM app").await.unwrap();
    assert_eq!(send("third").await, ["error 40003"]);
    assert_eq!(listed_sessions(&cluster, &mut admin, "b", names).await, ["first", "second"].into());
}

#[tokio::test]
async fn a_repeated_error_that_quotes_a_value_is_a_read_and_needs_todays_privilege() {
    let (cluster, mut admin) = start().await;
    admin.query("CREATE ROLE app LOGIN; GRANT SELECT, UPDATE ON rx TO app").await.unwrap();
    let names = &RefCell::new(BTreeMap::new());
    let send = async |name| {
        let mut app = person(&cluster, "app", "ann").await;
        names.borrow_mut().insert(format!("| {}", app.cancel_key().session), name);
        app.query("SET daybook.request_id = 'once'").await.unwrap();
        say(&mut app, "UPDATE rx SET secret = (secret || '(')::regtype::text").await
    };
    assert_eq!(send("first").await, ["error 42601"]);
    assert_eq!(send("second").await, ["error 42601"]);
    admin.query("REVOKE SELECT ON rx FROM app").await.unwrap();
    assert_eq!(send("third").await, ["error 42501"]);
    assert_eq!(
        listed_sessions(&cluster, &mut admin, "rx", names).await,
        ["first", "second"].into()
    );
}

#[tokio::test]
async fn a_long_record_is_cut_and_stays_possible() {
    let (cluster, mut admin) = start().await;
    let mut ann = person(&cluster, "ann", "long").await;
    let key = format!("{}1", " ".repeat(1 << 20));
    let sql = "SELECT secret FROM rx WHERE owner = $1 AND secret <> $2";
    ann.query_with(sql, &[Some("1"), Some(&key)]).await.unwrap();
    cluster.flush().await;
    let kept = "SELECT certainty, parameters[1], length(parameters[2]), statement LIKE '%SHA-256%'
        FROM daybook.readers('rx', '1') WHERE person = 'long'";
    assert_eq!(say(&mut admin, kept).await, ["| possible | 1 | 32768 | t"]);
}

#[tokio::test]
async fn a_login_with_a_refused_setting_is_recorded() {
    let (cluster, mut admin) = start().await;
    let login = cluster.engines[1].begin_login("ann", None).await.unwrap();
    assert!(login.admit(&[("client_encoding".into(), "LATIN1".into())]).await.is_err());
    cluster.flush().await;
    let kinds = say(&mut admin, "SELECT kind FROM daybook.reads WHERE role = 'ann'").await;
    assert_eq!(kinds, ["| login", "| refusal"]);
}

#[tokio::test]
async fn a_review_of_the_read_log_does_not_conflict_with_its_own_records() {
    let (cluster, _) = start().await;
    let mut ann = cluster.session(1, "ann").await;
    ann.query("BEGIN").await.unwrap();
    ann.query("SELECT count(*) FROM daybook.reads").await.unwrap();
    cluster.flush().await;
    ann.query("INSERT INTO notes VALUES (2); COMMIT").await.unwrap();
}

#[tokio::test]
async fn a_value_that_is_returned_from_the_commit_is_recorded_where_it_existed() {
    let (cluster, mut admin) = start().await;
    let mut ann = person(&cluster, "ann", "late").await;
    ann.query("SELECT * FROM notes").await.unwrap();
    let update = "UPDATE notes SET n = 2 WHERE id = 1 RETURNING note";
    let call = ann.parse_script(update).await.unwrap().remove(0);
    ann.execute(call, Then::More).await.unwrap();
    admin.query("UPDATE notes SET note = 'marked' WHERE id = 1").await.unwrap();
    let written = admin.position().unwrap();
    ann.sync().await.unwrap();
    assert_eq!(lines(&ann.take_released().next().unwrap()), ["| marked"]);
    cluster.flush().await;
    let since = format!(
        "SELECT DISTINCT person FROM daybook.readers('notes', '1') WHERE position >= {written}"
    );
    assert_eq!(say(&mut admin, &since).await, ["| late"]);
}

#[tokio::test]
async fn a_deferred_key_that_an_error_quotes_is_listed() {
    let (cluster, mut admin) = start().await;
    let schema = "CREATE TABLE drugs (name TEXT PRIMARY KEY); INSERT INTO drugs VALUES ('marked');
        ALTER TABLE notes ADD drug TEXT REFERENCES drugs DEFERRABLE INITIALLY DEFERRED;
        UPDATE notes SET drug = 'marked'";
    admin.query(schema).await.unwrap();
    let ways = [
        &["BEGIN", "DELETE FROM drugs", "COMMIT"][..],
        &["BEGIN", "DELETE FROM drugs", "SET CONSTRAINTS ALL IMMEDIATE"],
        &["BEGIN; DELETE FROM drugs; COMMIT"],
        &["DELETE FROM drugs"],
        &["DELETE FROM drugs; SELECT 1"],
    ];
    let mut missing: Vec<&&[&str]> = Vec::new();
    for (number, way) in ways.iter().enumerate() {
        let (name, mut was_shown) = (number.to_string(), false);
        let mut ann = person(&cluster, "ann", &name).await;
        for script in *way {
            was_shown |= is_shown(&mut ann, script).await;
        }
        assert!(was_shown, "{way:?}");
        missing
            .extend((!listed(&cluster, &mut admin, "notes").await.contains(&name)).then_some(way));
    }
    assert!(missing.is_empty(), "{missing:?}");
}
