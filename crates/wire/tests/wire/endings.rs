//! Every way for a request to end, at every step of its commit. What its client is told must agree
//! with the log.

use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_session::{CancelKey, Session};

use crate::Cluster;
use crate::client::Client;

const FIRST: &str = "INSERT INTO t VALUES ('first')";
const WRITE: &str = "INSERT INTO t VALUES ('once') RETURNING k";
const SYNC: &str = "";

/// The ways to send [`WRITE`]. Each is a script, or else statements of the extended protocol.
const REQUESTS: &[&[&str]] = &[
    &["INSERT INTO t VALUES ('once') RETURNING k"],
    &["BEGIN; SAVEPOINT s; INSERT INTO t VALUES ('once'); COMMIT"],
    &["INSERT INTO t VALUES ('once'); CREATE INDEX ON t (k)"],
    &[WRITE, SYNC],
    &["BEGIN", SYNC, FIRST, SYNC, WRITE, SYNC, "COMMIT", SYNC],
    &[FIRST, "BEGIN", SYNC, WRITE, "COMMIT", SYNC],
    &["BEGIN", "SAVEPOINT s", FIRST, SYNC, "ROLLBACK TO s", WRITE, SYNC, "COMMIT", SYNC],
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The leader has refused it for now, since another holds its table.
    Queued,
    /// It has been sent, and no verdict has come.
    Proposed,
    /// It has committed, and its projection has yet to apply it.
    Unapplied,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Timeout,
    Cancel,
    Terminate,
    FailedDisk,
    /// The wait runs out, and then the record of its read cannot be saved either.
    TimeoutAndFailedDisk,
}

/// Returns the number of `ReadyForQuery` that it asks for.
fn send(client: &mut Client, request: &[&str]) -> usize {
    if let [script] = request {
        client.script(script);
        return 1;
    }
    for &sql in request {
        _ = if sql == SYNC { client.sync() } else { client.run(sql) };
    }
    request.iter().filter(|&&sql| sql == SYNC).count()
}

pub fn key(client: &Client) -> CancelKey {
    let word = |at: usize| u32::from_be_bytes(client.cancel_key[at..at + 4].try_into().unwrap());
    CancelKey { session: word(0), secret: word(4) }
}

async fn operator(cluster: &Cluster) -> Session {
    let options = [("daybook.wait_limit".into(), "1min".into())];
    cluster.engine.begin_login("admin", None).await.unwrap().accept(&options).unwrap()
}

async fn count(session: &mut Session, sql: &str) -> usize {
    session.query(sql).await.unwrap().pop().unwrap().table.unwrap().rows.len()
}

async fn end(request: &'static [&'static str], step: Step, ending: Ending) {
    let disk = SimDisk::new(0);
    let cluster = Cluster::synced_on(&disk).await;
    let (mut client, mut holder) = (cluster.client().await, cluster.client().await);
    let (mut operator, projection) = (operator(&cluster).await, cluster.running.projection(0));
    client.script("CREATE TABLE t (k TEXT)").answer().await;
    if !matches!(ending, Ending::Cancel | Ending::Terminate) {
        client.script("SET daybook.wait_limit = 500").answer().await;
    }
    match step {
        Step::Queued => _ = holder.script("BEGIN; LOCK TABLE t").answer().await,
        Step::Proposed => cluster.running.deafen(true),
        Step::Unapplied => cluster.running.starve(Some(projection.config().id)),
    }
    if matches!(ending, Ending::FailedDisk | Ending::TimeoutAndFailedDisk) {
        disk.fail_next_sync();
    }
    let (syncs, key) = (send(&mut client, request), key(&client));
    let answer = tokio::spawn(async move { client.until("ready", syncs).await });
    // The rule holds wherever the request has got to. These waits only aim at one step.
    let patience = tokio::time::Instant::now() + Duration::from_millis(200);
    while projection.status().pending_writes == 0 && tokio::time::Instant::now() < patience {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    match ending {
        Ending::Cancel => cluster.engine.cancel(key),
        Ending::Terminate => {
            let sql = format!("SELECT pg_terminate_backend({}) AT LEAST POSITION 1", key.session);
            _ = operator.query(&sql).await;
        }
        Ending::FailedDisk => {}
        Ending::Timeout | Ending::TimeoutAndFailedDisk => {
            tokio::time::sleep(Duration::from_millis(750)).await;
        }
    }
    cluster.running.deafen(false);
    cluster.running.starve(None);
    holder.script("ROLLBACK").answer().await;
    let answer = answer.await.unwrap();

    tokio::spawn(cluster.engine.clone().housekeep());
    // Proposals commit in order, so any that is in doubt is settled by this one.
    operator.query("INSERT INTO t VALUES ('last')").await.unwrap();
    let rows = count(&mut operator, "SELECT FROM t WHERE k = 'once'").await;
    let allowed = match answer.find("error") {
        None => 1..=1,
        Some(_) if answer.contains("error 40003") => 0..=1,
        Some(_) => 0..=0,
    };
    assert!(allowed.contains(&rows), "{request:?}, {step:?}, {ending:?}: {rows} after {answer}");
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_client_is_told_agrees_with_the_log() {
    use Ending::*;
    for ending in [Timeout, Cancel, Terminate, FailedDisk, TimeoutAndFailedDisk] {
        let mut cases = tokio::task::JoinSet::new();
        for step in [Step::Queued, Step::Proposed, Step::Unapplied] {
            REQUESTS.iter().for_each(|request| _ = cases.spawn(end(request, step, ending)));
        }
        cases.join_all().await;
    }
}

#[tokio::test]
async fn an_error_after_the_commit_is_that_of_the_statement_which_committed() {
    let cluster = Cluster::start().await;
    let mut a = cluster.client().await;
    a.script(
        "CREATE TABLE t (k TEXT); CREATE TABLE big (v TEXT);
        INSERT INTO big SELECT repeat('x', n / 2000 * 9000) FROM generate_series(1, 2000) n",
    );
    a.answer().await;
    let request = ["BEGIN", SYNC, "CREATE INDEX ON big (v)", SYNC, WRITE, SYNC, "COMMIT", SYNC];
    let syncs = send(&mut a, &request);
    assert_eq!(
        a.until("ready", syncs).await,
        "BEGIN, ready T, CREATE INDEX, ready T, [once], INSERT 0 1, ready T, error 40003, ready I"
    );
    a.script(&format!("{FIRST}; COPY t TO STDOUT (FORMAT csv, FORCE_QUOTE (absent))"));
    assert_eq!(a.answer().await, "INSERT 0 1, error 42P10, ready I");
    a.script("SELECT k FROM t ORDER BY k");
    assert_eq!(a.answer().await, "1 columns, [once], SELECT 1, ready I");
}

#[tokio::test]
async fn an_ending_that_replaces_an_error_is_recorded_in_its_place() {
    let cluster = Cluster::start().await;
    let (mut a, mut operator) = (cluster.client().await, operator(&cluster).await);
    a.script("SELECT count(*) AS endless FROM generate_series(1, 1000000000000)").flush().await;
    let running =
        format!("FROM pg_stat_activity WHERE state = 'active' AND pid = {}", key(&a).session);
    while count(&mut operator, &format!("SELECT {running}")).await == 0 {}
    operator.query(&format!("SELECT pg_terminate_backend({})", key(&a).session)).await.unwrap();
    let answer = a.answer().await;
    assert!(answer.contains("error 57P01"), "{answer}");
    tokio::spawn(cluster.engine.clone().housekeep());
    cluster.engine.flush_read_log().await;
    let refusals = "SELECT FROM daybook.reads WHERE kind = 'refusal'";
    let as_given = format!("{refusals} AND sqlstate = '57P01' AND statement LIKE '%endless%'");
    assert_eq!(count(&mut operator, refusals).await, 1);
    assert_eq!(count(&mut operator, &as_given).await, 1);
}

#[tokio::test]
async fn a_cancel_lasts_until_the_request_has_ended() {
    let cluster = Cluster::start().await;
    let mut a = cluster.client().await;
    a.script("CREATE TABLE t (k TEXT)").answer().await;
    for next in [&[WRITE, SYNC][..], &["COMMIT", SYNC], &[SYNC, SYNC]] {
        assert_eq!(a.run(FIRST).raw(b'H', &[]).until("INSERT", 1).await, "INSERT 0 1");
        cluster.engine.cancel(key(&a));
        let syncs = send(&mut a, next);
        assert!(a.until("ready", syncs).await.starts_with("error 57014, ready I"), "{next:?}");
    }
    a.script("COPY t FROM STDIN").until("copy in", 1).await;
    cluster.engine.cancel(key(&a));
    assert_eq!(a.raw(b'd', b"row\n").answer().await, "error 57014, ready I");

    a.script("SET LOCAL statement_timeout = 1; COPY t FROM STDIN").until("copy in", 1).await;
    tokio::time::sleep(Duration::from_millis(2)).await;
    assert_eq!(a.raw(b'd', b"row\n").raw(b'c', &[]).answer().await, "error 57014, ready I");

    // One that comes while the session is idle is for no request.
    cluster.engine.cancel(key(&a));
    assert_eq!(a.script("SELECT k FROM t").answer().await, "1 columns, SELECT 0, ready I");
}

#[tokio::test]
async fn no_statement_of_a_failed_block_runs_on_its_own() {
    const HELD: &str = "INSERT INTO held VALUES (1)";
    for (request, is_deaf) in [
        (&["SELECT 1", "BEGIN", HELD, SYNC, WRITE, SYNC, "COMMIT", SYNC], false),
        (&["SELECT 1", "BEGIN", FIRST, SYNC, WRITE, "LOCK held", "COMMIT", SYNC], false),
        (&["SELECT 1", "BEGIN", FIRST, SYNC, WRITE, SYNC, "ROLLBACK", SYNC], true),
        (&["BEGIN", SYNC, FIRST, SYNC, WRITE, SYNC, "ROLLBACK", SYNC], true),
    ] {
        let cluster = Cluster::start().await;
        let (mut a, mut holder) = (cluster.client().await, cluster.client().await);
        holder.script("CREATE TABLE t (k TEXT); CREATE TABLE held (k INT)").answer().await;
        holder.script("BEGIN; LOCK TABLE held").answer().await;
        a.script("SET daybook.wait_limit = 200").answer().await;
        let (errors, syncs) = (cluster.engine.stats().errors, send(&mut a, request));
        cluster.running.deafen(is_deaf);
        a.flush().await;
        while cluster.engine.stats().errors == errors {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        cluster.running.deafen(false);
        let answer = a.until("ready", syncs).await;
        let left =
            holder.script("ROLLBACK; INSERT INTO t VALUES ('last')").script("SELECT k FROM t");
        assert!(
            left.until("ready", 2).await.ends_with("1 columns, [last], SELECT 1, ready I"),
            "{answer}"
        );
    }
}
