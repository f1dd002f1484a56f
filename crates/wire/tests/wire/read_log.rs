//! No answer leaves ahead of its record. Without housekeeping nothing commits the records, as
//! when the log is away.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_session::{Engine, Options, Then};

use crate::client::Client;
use crate::{Cluster, KEY};

fn on(disk: &SimDisk) -> Options {
    Options { disk: Some(Arc::new(disk.clone())), ..Options::default() }
}

async fn start(disk: &SimDisk) -> (Cluster, Client) {
    let cluster = Cluster::synced_on(disk).await;
    let mut client = cluster.client().await;
    client.script("CREATE TABLE t (k TEXT PRIMARY KEY); INSERT INTO t VALUES ('a')").answer().await;
    (cluster, client)
}

/// How many records name `word`, once a new process has started on what a power cut leaves.
async fn records_after_power_cut(cluster: &Cluster, disk: &SimDisk, word: &str) -> String {
    let engine = Engine::new(cluster.running.projection(0), KEY, on(&disk.copy_synced(0)));
    let housekeeping = tokio::spawn(engine.clone().housekeep());
    let mut session = engine.begin_login("admin", None).await.unwrap().accept(&[]).unwrap();
    engine.flush_read_log().await;
    housekeeping.abort();
    let count = "SELECT count(*) > 0 FROM daybook.reads WHERE statement LIKE '%' || $1 || '%'";
    let found = session.query_with(count, &[Some(word)]).await.unwrap();
    found.table.unwrap().text_rows().flatten().flatten().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_right_after_an_answer_loses_no_record() {
    for script in [
        "SELECT k AS seen FROM t WHERE k = 'a'",
        "SELECT count(*) AS seen FROM t, generate_series(1, 1000)",
        "BEGIN; SELECT k AS seen FROM t",
        "BEGIN; DECLARE c CURSOR FOR SELECT k AS seen FROM t; FETCH 1 c",
        "UPDATE t SET k = k RETURNING k AS seen",
        "DELETE FROM t seen WHERE k = 'absent'",
        "UPDATE t seen SET k = k::int",
    ] {
        let disk = SimDisk::new(0);
        let (cluster, mut client) = start(&disk).await;
        client.script(script).answer().await;
        assert_eq!(records_after_power_cut(&cluster, &disk, "seen").await, "t", "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_power_cut_loses_no_record_that_was_synced_during_its_poll() {
    let disk = SimDisk::new(0);
    let (cluster, mut client) = start(&disk).await;
    for name in ["first", "second", "seen"] {
        client.script(&format!("SELECT k AS {name} FROM t WHERE k = 'a'")).answer().await;
    }
    assert_eq!(records_after_power_cut(&cluster, &disk, "seen").await, "t");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batched_roles_record_outlives_the_process_only() {
    for (keeps_power, found) in [(true, "t"), (false, "f")] {
        let disk = SimDisk::new(0);
        let (cluster, mut admin) = start(&disk).await;
        admin.script("CREATE ROLE ann LOGIN PASSWORD 'p'").answer().await;
        admin.script("ALTER ROLE ann SET daybook.read_log = batched").answer().await;
        let mut ann = Client::connect(&cluster, false).await;
        ann.log_in("ann", "p", None).await;
        assert!(ann.script("SELECT 1 AS seen").answer().await.contains("[1]"));
        let left = if keeps_power { disk.copy(0) } else { disk };
        assert_eq!(records_after_power_cut(&cluster, &left, "seen").await, found);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn when_a_sync_fails_only_the_commit_lets_an_answer_leave() {
    let disk = SimDisk::new(0);
    let (cluster, mut reader) = start(&disk).await;
    let (mut writer, mut patient) = (cluster.client().await, cluster.client().await);
    writer.script("SET daybook.wait_limit = '2s'").answer().await;
    reader.script("SET daybook.wait_limit = '2s'").answer().await;
    patient.script("SET daybook.wait_limit = '1min'").answer().await;
    disk.fail_next_sync();
    assert_eq!(reader.script("SELECT * FROM t").answer().await, "error YD003");
    writer.script("INSERT INTO t VALUES ('b') RETURNING k");
    assert_eq!(writer.answer().await, "error 40003");

    tokio::spawn(cluster.engine.clone().housekeep());
    for _ in 0..3 {
        assert!(patient.script("SELECT count(*) FROM t").answer().await.contains("[2]"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_strict_read_that_cannot_be_recorded_fails_and_keeps_its_connection() {
    let (cluster, mut admin) = start(&SimDisk::new(0)).await;
    let role = "CREATE ROLE ann LOGIN SUPERUSER PASSWORD 'p'; ALTER ROLE ann SET daybook.read_log = strict";
    admin.script(role).answer().await;
    let mut ann = Client::connect(&cluster, false).await;
    ann.log_in("ann", "p", None).await;
    ann.script("SET daybook.wait_limit = '100ms'").answer().await;
    for script in [
        "SELECT k FROM t WHERE k = 'a'",
        "SELECT k FROM t; SELECT k FROM t",
        "SELECT k FROM t, generate_series(1, 100000)",
        "COPY t TO STDOUT",
        "SELECT k::int FROM t",
        "SELECT k FROM t; SELECT k::int FROM t",
        "DELETE FROM t WHERE k = 'absent'",
        "BEGIN; SELECT k FROM t",
        "BEGIN; SELECT k FROM t; SAVEPOINT s; SELECT 1 / 0",
        "BEGIN; UPDATE t SET k = k",
        "BEGIN; UPDATE t SET k = k RETURNING k",
        "BEGIN; DECLARE c CURSOR FOR SELECT k FROM t; FETCH 1 c",
        "DECLARE held CURSOR WITH HOLD FOR SELECT k FROM t",
    ] {
        let answer = ann.script(script).answer().await;
        let rest = answer.split_once("error YD003").map(|(before, _)| before.replace("BEGIN", ""));
        assert!(rest.is_some_and(|it| !it.contains(['[', '1'])), "{script}: {answer}");
        assert!(ann.script("ROLLBACK").answer().await.ends_with("ready I"), "{script}");
    }

    // It costs no savepoint. If an earlier statement's failure does, the error says so.
    ann.script("BEGIN; INSERT INTO t VALUES ('new')").answer().await;
    let answer = ann.script("SAVEPOINT s; SELECT k FROM t").answer().await;
    assert_eq!(answer, "SAVEPOINT, error YD003, ready E");
    let answer =
        ann.script("ROLLBACK TO s; SELECT k FROM t; SAVEPOINT s; SELECT 1 / 0").answer().await;
    assert!(answer.ends_with("error 40001, ready E"), "{answer}");
    ann.script("ROLLBACK").answer().await;

    tokio::spawn(cluster.engine.clone().housekeep());
    ann.script("SET daybook.wait_limit = '1min'").answer().await;
    assert!(ann.script("FETCH 1 held").answer().await.contains("error 34000"));
    assert!(ann.script("SELECT k FROM t").answer().await.contains("[a]"));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_says_that_the_id_of_a_failed_request_is_free() {
    let (cluster, mut admin) = start(&SimDisk::new(0)).await;
    let role = "CREATE ROLE ann LOGIN SUPERUSER; ALTER ROLE ann SET daybook.read_log = strict";
    admin.script(role).answer().await;
    let login =
        async || cluster.engine.begin_login("ann", None).await.unwrap().accept(&[]).unwrap();
    let request = |id, limit| {
        format!(
            "SET daybook.wait_limit = '{limit}'; SET daybook.request_id = '{id}';
             SELECT k FROM t WHERE k = 'a'; INSERT INTO t VALUES ('a')"
        )
    };
    let late = login().await.query(&request("late", "1s")).await.unwrap_err();

    let (mut ann, mut failure) = (login().await, None);
    for call in ann.parse_script(&request("canceled", "1min")).await.unwrap() {
        failure = ann.execute(call, Then::More).await.err();
    }
    ann.interrupter().cancel();
    let engine = cluster.engine.clone();
    tokio::spawn(async move {
        // Long enough for a cancel to have ended the wait, if it could.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        engine.housekeep().await
    });
    assert_eq!(ann.abort(failure.unwrap()).await.code.as_str(), "23505");

    // On a busy machine, the first may have run out of time before it had an outcome.
    let is_free = "SELECT daybook.request_succeeded('late') IS NULL";
    let is_free = ann.query_with(is_free, &[]).await.unwrap().table.unwrap();
    let is_free: String = is_free.text_rows().flatten().flatten().collect();
    assert!(late.code.as_str() == "40003" || is_free == "t", "{late}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_error_that_ends_a_connection_is_recorded() {
    let disk = SimDisk::new(0);
    let (cluster, mut reader) = start(&disk).await;
    let mut officer = cluster.client().await;
    officer.script("SET daybook.wait_limit = '1min'").answer().await;
    reader.script("SET daybook.wait_limit = '2s'").answer().await;
    disk.fail_next_sync();
    assert_eq!(reader.script("SELECT * FROM t").answer().await, "error YD003");

    tokio::spawn(cluster.engine.clone().housekeep());
    cluster.engine.flush_read_log().await;
    let refusals = "SELECT sqlstate FROM daybook.reads WHERE kind = 'refusal'";
    assert!(officer.script(refusals).answer().await.contains("[YD003]"));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_pass_is_given_before_its_login_is_synced() {
    let disk = SimDisk::new(0);
    let (cluster, _) = start(&disk).await;
    let login = cluster.engine.begin_login("admin", None).await.unwrap();
    disk.fail_next_sync();
    let pass = login.into_pass(std::time::Duration::from_secs(60)).await;
    assert_eq!(pass.err().unwrap().code.as_str(), "YD003");
}

/// Otherwise it would follow the end of its request, and the client would take it for the next's.
#[tokio::test(flavor = "multi_thread")]
async fn a_wait_that_fails_at_the_output_replaces_a_result_though_the_record_then_commits() {
    let (cluster, mut admin) = start(&SimDisk::new(0)).await;
    let role = "CREATE ROLE ann LOGIN SUPERUSER; ALTER ROLE ann SET daybook.read_log = strict";
    admin.script(role).answer().await;
    let mut ann = cluster.engine.begin_login("ann", None).await.unwrap().accept(&[]).unwrap();
    ann.query("BEGIN; INSERT INTO t VALUES ('b'); SET daybook.wait_limit = 100").await.unwrap();
    for call in ann.parse_script("SAVEPOINT s; SELECT k FROM t WHERE k = 'a'").await.unwrap() {
        ann.execute(call, Then::More).await.unwrap();
    }
    let error = ann.release_for_output().await.unwrap_err();
    tokio::spawn(cluster.engine.clone().housekeep());
    cluster.engine.flush_read_log().await;
    assert_eq!(ann.abort(error).await.code.as_str(), "YD003");
    assert_eq!(ann.take_released().len(), 1);
}
