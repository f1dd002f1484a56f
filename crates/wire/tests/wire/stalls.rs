//! Clients that stall or go in the middle of a statement.

use std::time::Duration;

use daybook_session::Options;
use tokio::time::{sleep, timeout};

use crate::Cluster;

/// Longer than a busy machine takes, and shorter than any wait that is to be ended.
const PATIENCE: Duration = Duration::from_secs(50);

async fn with_limit(time: Duration) -> Cluster {
    let mut options = Options::default();
    options.limits.time = time;
    Cluster::with(options).await
}

async fn until_sessions(cluster: &Cluster, count: u64) {
    let waiting = async {
        while cluster.engine.stats().connections != count {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(PATIENCE, waiting).await.expect("the session is still there");
}

#[tokio::test]
async fn a_silent_copy_ends_at_its_timeout_or_the_servers_limit() {
    for (limit, set, code) in [(900, "SET LOCAL statement_timeout = 50;", 57014), (2, "", 54000)] {
        let cluster = with_limit(Duration::from_secs(limit)).await;
        let mut a = cluster.client().await;
        // A busy machine may take the whole limit over this.
        while a.script("CREATE TABLE t (k TEXT)").answer().await.contains("54000") {}
        a.script(&format!("{set} COPY t FROM STDIN")).until("copy in", 1).await;
        let answer = timeout(PATIENCE, a.raw(b'd', b"row\n").answer()).await.unwrap();
        assert_eq!(answer, format!("error {code}, ready I"));
        a.raw(b'd', b"late\n").raw(b'c', &[]).script("SELECT k FROM t WHERE k = 'row'");
        assert!(!a.answer().await.contains("[row]"));
    }
}

#[tokio::test]
async fn a_client_that_reads_nothing_loses_its_connection() {
    let cluster = with_limit(Duration::from_secs(2)).await;
    let mut a = cluster.client().await;
    // Any one of these fills the sockets' buffers.
    for _ in 0..100 {
        a.script("SELECT repeat('x', 60000), generate_series(1, 100000)");
    }
    a.flush().await;
    until_sessions(&cluster, 0).await;
}

#[tokio::test]
async fn a_client_that_reads_slowly_keeps_its_connection() {
    let cluster = with_limit(Duration::from_secs(3)).await;
    let mut a = cluster.client().await;
    // Each is over before its output is, so that only the stall limit can end anything.
    for _ in 0..200 {
        a.script("SELECT repeat('x', 40000)");
    }
    // A third of the socket's buffer takes longer than the limit to drain.
    for number in 0..200 {
        assert!(a.answer().await.ends_with("SELECT 1, ready I"), "{number}");
        sleep(Duration::from_millis(if number < 50 { 150 } else { 0 })).await;
    }
}

#[tokio::test]
async fn a_query_ends_on_time_while_its_output_waits_and_the_output_stays_whole() {
    let cluster = with_limit(Duration::from_secs(900)).await;
    let (mut a, mut b) = (cluster.client().await, cluster.client().await);
    a.script("SET statement_timeout = 2000; SET application_name = 'slow'").answer().await;
    a.script("BEGIN").answer().await;
    a.script("SELECT repeat('x', 60000), generate_series(1, 100000)").flush().await;
    let state = "SELECT state FROM pg_stat_activity WHERE application_name = 'slow'";
    let ended = async {
        while !b.script(state).answer().await.contains("aborted") {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(PATIENCE, ended).await.expect("the query is still running");
    assert!(a.answer().await.ends_with("error 57014, ready E"));
    assert_eq!(a.script("ROLLBACK").answer().await, "ROLLBACK, ready I");
}

#[tokio::test]
async fn a_client_that_stalls_in_a_long_message_loses_its_connection() {
    let cluster = with_limit(Duration::from_millis(100)).await;
    let mut a = cluster.client().await;
    a.bytes(b"Q\x01\0\0\0SELECT").flush().await;
    until_sessions(&cluster, 0).await;
}

#[tokio::test]
async fn a_write_that_waits_for_a_lock_ends_with_its_client() {
    let cluster = Cluster::start().await;
    let (mut a, mut holder) = (cluster.client().await, cluster.client().await);
    a.script("CREATE TABLE t (k TEXT); SET daybook.wait_limit = '1h'").answer().await;
    holder.script("BEGIN; LOCK TABLE t").answer().await;
    a.script("INSERT INTO t VALUES ('late')").flush().await;
    drop(a);
    until_sessions(&cluster, 1).await;
    let left = holder.script("COMMIT; SELECT k FROM t").answer().await;
    assert_eq!(left, "COMMIT, 1 columns, SELECT 0, ready I");
}
