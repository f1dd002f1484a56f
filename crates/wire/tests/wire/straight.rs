//! Which requests take the straight path, and what their clients get when they leave it halfway.
//!
//! In a debug build, the general path also shadows each one that commits there.

use std::time::Duration;

use daybook_format::ProjectionId;
use daybook_session::{Detour, Options};

use crate::Cluster;
use crate::client::Client;

const STRAIGHT: Result<(), Detour> = Ok(());
const STATEMENTS: &[(&str, &str)] = &[
    ("begin", "BEGIN"),
    ("commit", "COMMIT"),
    ("add", "INSERT INTO t VALUES ($1, 0)"),
    ("raise", "UPDATE t SET n = n + 1 WHERE k = $1"),
    ("double", "UPDATE t SET n = n * n + 2 WHERE k = $1"),
    ("fill", "INSERT INTO t VALUES ($1, 0), ($2, 0) ON CONFLICT DO NOTHING"),
    ("child", "INSERT INTO children VALUES ($1, $2)"),
    ("number", "INSERT INTO numbered (n) VALUES ($1)"),
    ("return", "UPDATE t SET n = 5 WHERE k = $1 RETURNING n"),
    ("zone", "SELECT set_config('TimeZone', $1, false)"),
    ("tenant", "SELECT set_config('app.tenant', $1, false)"),
    (
        "label",
        "SELECT set_config('daybook.request_id', $1, true), set_config('daybook.reason', $2, true)",
    ),
];

/// Each word is a statement's name, and then its arguments after colons. `?` asks for a description.
fn request<'a>(client: &'a mut Client, words: &str) -> &'a mut Client {
    for word in words.split(' ') {
        let parts = Vec::from_iter(word.trim_end_matches('?').split(':'));
        client.bind(parts[0], &parts[1..]);
        if word.ends_with('?') {
            client.describe("P");
        }
        client.execute(0);
    }
    client
}

async fn prepared(cluster: &Cluster) -> Client {
    let mut a = cluster.client().await;
    let schema = "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (0, 0);
        CREATE TABLE children (k INT PRIMARY KEY, parent INT REFERENCES t);
        CREATE TABLE numbered (k INT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n INT)";
    assert!(!a.script(schema).answer().await.contains("error"));
    STATEMENTS.iter().for_each(|(name, sql)| _ = a.parse(name, sql));
    assert_eq!(a.sync().answer().await, "ready I");
    a
}

/// The answer to what has been queued, and the one path that was counted meanwhile.
async fn answer(cluster: &Cluster, client: &mut Client) -> (String, Result<(), Detour>) {
    let before = cluster.engine.stats();
    let answer = client.sync().answer().await;
    let after = cluster.engine.stats();
    let general = Detour::ALL.iter().filter(|&&detour| {
        after.general_requests[detour as usize] > before.general_requests[detour as usize]
    });
    let straight = (after.straight_requests > before.straight_requests).then_some(STRAIGHT);
    let paths = Vec::from_iter(general.copied().map(Err).chain(straight));
    assert_eq!(paths.len(), 1, "{answer}: {paths:?}");
    (answer, paths[0])
}

async fn shows(client: &mut Client, sql: &str, rows: &str) {
    let answer = client.script(sql).answer().await;
    assert!(answer.contains(&format!("columns, {rows}, ")), "{sql}: {answer}");
}

#[tokio::test]
async fn each_request_takes_its_path_and_gets_its_usual_answer() {
    let cluster = Cluster::start().await;
    let mut a = prepared(&cluster).await;
    for (words, expected, path) in [
        ("add:1", "INSERT 0 1", STRAIGHT),
        ("add:2? raise:2?", "no data, INSERT 0 1, no data, UPDATE 1", STRAIGHT),
        ("begin add:3 raise:0 commit", "BEGIN, INSERT 0 1, UPDATE 1, COMMIT", STRAIGHT),
        ("label:r1:why? add:4", "2 columns, [r1 why], SELECT 1, INSERT 0 1", STRAIGHT),
        ("label:r1:why add:4", "[r1 why], SELECT 1, INSERT 0 1", Err(Detour::Repeat)),
        (
            "begin label:r2:why add:5 commit",
            "BEGIN, [r2 why], SELECT 1, INSERT 0 1, COMMIT",
            STRAIGHT,
        ),
        ("begin child:1:5 commit", "BEGIN, INSERT 0 1, COMMIT", STRAIGHT),
        ("fill:5:6", "INSERT 0 1", STRAIGHT),
        ("child:2:99", "error 23503", Err(Detour::Outcome)),
        ("add:7 add:7", "INSERT 0 1, error 23505", Err(Detour::Outcome)),
        ("add:x", "error 22P02 (parameter $1)", Err(Detour::Outcome)),
        ("add:7 raise:99", "INSERT 0 1, UPDATE 0", Err(Detour::Outcome)),
        ("add:8 number:1", "INSERT 0 1, INSERT 0 1", Err(Detour::Work)),
        ("return:8", "[5], UPDATE 1", Err(Detour::Statement)),
        ("zone:UTC add:9", "[UTC], SELECT 1, INSERT 0 1", Err(Detour::Statement)),
        ("add:10? add:11", "no data, INSERT 0 1, INSERT 0 1", Err(Detour::Messages)),
    ] {
        // No request need then wait for the one before it to be applied.
        a.script("RESET ALL; SELECT count(*) FROM t").answer().await;
        let answer = answer(&cluster, request(&mut a, words)).await;
        assert_eq!(answer, (format!("{expected}, ready I"), path), "{words}");
    }
    shows(&mut a, "SELECT count(*), sum(n), count(_reason) FROM t", "[12 7 2]").await;
}

#[tokio::test]
async fn a_session_that_holds_something_is_not_plain() {
    let cluster = Cluster::start().await;
    let mut a = prepared(&cluster).await;
    for (before, detour, after) in [
        ("BEGIN", Detour::Part, "COMMIT"),
        ("DECLARE c CURSOR WITH HOLD FOR SELECT 1", Detour::Session, "CLOSE c"),
        ("SET daybook.as_of_position = 1", Detour::Session, "RESET ALL"),
    ] {
        a.script(before).answer().await;
        assert_eq!(answer(&cluster, request(&mut a, "raise:0")).await.1, Err(detour), "{before}");
        a.script(after).answer().await;
        a.script("SELECT n FROM t").answer().await;
        assert_eq!(answer(&cluster, request(&mut a, "raise:0")).await.1, STRAIGHT, "{after}");
    }
}

#[tokio::test]
async fn a_request_that_leaves_halfway_keeps_its_labels_and_sets_nothing() {
    let cluster = Cluster::start().await;
    let mut a = prepared(&cluster).await;
    a.script("SET daybook.reason = 'kept'; SET app.tenant = 'old'").answer().await;
    assert_eq!(answer(&cluster, request(&mut a, "add:1 number:1")).await.1, Err(Detour::Work));
    shows(&mut a, "SELECT _reason FROM t WHERE k = 1", "[kept]").await;
    a.script("RESET daybook.reason").answer().await;
    assert_eq!(answer(&cluster, request(&mut a, "tenant:new add:1")).await.1, Err(Detour::Outcome));
    shows(&mut a, "SHOW app.tenant", "[old]").await;

    a.script("SET daybook.reason = 'once'").answer().await;
    assert_eq!(answer(&cluster, request(&mut a, "tenant:new add:2")).await.1, STRAIGHT);
    shows(&mut a, "SHOW app.tenant", "[new]").await;
    assert_eq!(answer(&cluster, request(&mut a, "add:3")).await.0, "error 55000, ready I");
}

#[tokio::test]
async fn a_refused_proposal_runs_again_and_commits_once() {
    let cluster = Cluster::with_projections(Options::default(), 2).await;
    let mut a = prepared(&cluster).await;
    a.script("SELECT n FROM t").answer().await;
    let other =
        daybook_session::Engine::new(cluster.running.projection(1), crate::KEY, Options::default());
    let mut b = other.begin_login("admin", None).await.unwrap().accept(&[]).unwrap();
    cluster.running.starve(Some(ProjectionId(0)));
    b.query("UPDATE t SET n = 3").await.unwrap();
    let fed = async {
        while cluster.engine.stats().general_requests[Detour::Refused as usize] == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        cluster.running.starve(None);
    };
    let (answer, ()) = tokio::join!(answer(&cluster, request(&mut a, "label:r:why double:0")), fed);
    assert_eq!(answer, ("[r why], SELECT 1, UPDATE 1, ready I".into(), Err(Detour::Refused)));
    shows(&mut a, "SELECT n, _reason FROM t", "[11 why]").await;
}

#[tokio::test]
async fn a_cancel_before_a_refusal_is_not_hidden_from_a_later_commit() {
    let cluster = Cluster::with_projections(Options::default(), 2).await;
    let mut a = prepared(&cluster).await;
    a.script("SELECT n FROM t").answer().await;
    let other =
        daybook_session::Engine::new(cluster.running.projection(1), crate::KEY, Options::default());
    let mut b = other.begin_login("admin", None).await.unwrap().accept(&[]).unwrap();
    cluster.running.starve(Some(ProjectionId(0)));
    b.query("UPDATE t SET n = 3").await.unwrap();
    cluster.running.deafen(true);
    let key = crate::endings::key(&a);
    let cancel = async {
        while cluster.running.projection(0).status().pending_writes == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        cluster.engine.cancel(key);
        cluster.running.deafen(false);
    };
    let (answer, ()) =
        tokio::join!(answer(&cluster, request(&mut a, "begin double:0 commit")), cancel);
    assert_eq!(answer, ("BEGIN, error 57014, ready E".into(), Err(Detour::Refused)));
    assert_eq!(a.script("COMMIT").answer().await, "error 40001, ready I");
}

#[tokio::test]
async fn a_proposal_in_doubt_never_runs_again() {
    for (words, expected) in [
        ("raise:0", "error 40003, ready I"),
        ("begin raise:0 commit", "BEGIN, error 40003, ready E"),
    ] {
        let cluster = Cluster::start().await;
        let mut a = prepared(&cluster).await;
        a.script("SELECT n FROM t; SET daybook.wait_limit = '200ms'").answer().await;
        cluster.running.deafen(true);
        let answer = answer(&cluster, request(&mut a, words)).await;
        assert_eq!(answer, (expected.into(), Err(Detour::InDoubt)));
        cluster.running.deafen(false);
        let end = if expected.ends_with('E') { "error 40003" } else { "notice, COMMIT" };
        assert_eq!(a.script("COMMIT").answer().await, format!("{end}, ready I"));
    }
}

#[tokio::test]
async fn a_connection_whose_passes_are_all_in_vain_seldom_tries() {
    let cluster = Cluster::start().await;
    let mut a = prepared(&cluster).await;
    let mut paths = Vec::new();
    for _ in 0..32 {
        paths.push(answer(&cluster, request(&mut a, "number:1")).await.1);
    }
    assert_eq!(paths.iter().filter(|&&path| path == Err(Detour::Work)).count(), 8 + 3);
    assert_eq!(answer(&cluster, request(&mut a, "add:1")).await.1, STRAIGHT);
    assert_eq!(answer(&cluster, request(&mut a, "add:2")).await.1, STRAIGHT);
}
