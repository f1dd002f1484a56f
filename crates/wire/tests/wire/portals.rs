//! A portal gives all the rows that were true at its Bind, or an error.

use crate::Cluster;
use crate::client::Client;

async fn in_block(cluster: &Cluster, query: &str) -> Client {
    let mut client = cluster.client().await;
    let setup = "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 9000)";
    client.script(setup).answer().await;
    client.script("BEGIN").answer().await;
    client.parse("q", query).bind_portal(("p", "q"), false, &[]).sync().answer().await;
    client
}

async fn fetch(client: &mut Client, rows: u32) -> String {
    client.execute_portal("p", rows).sync().answer().await
}

#[tokio::test]
async fn a_fetch_that_is_refused_in_a_failed_transaction_takes_nothing() {
    let cluster = Cluster::start().await;
    let client = &mut in_block(&cluster, "SELECT k FROM t ORDER BY k").await;
    for next in 1..=2 {
        client.script("SAVEPOINT s; SELECT 1 / 0").answer().await;
        assert_eq!(fetch(client, 1).await, "error 25P02, ready E");
        client.script("ROLLBACK TO s").answer().await;
        assert_eq!(fetch(client, 1).await, format!("[{next}], suspended, ready T"));
    }
}

#[tokio::test]
async fn a_portal_stays_failed_wherever_its_error_came() {
    let write = "INSERT INTO t VALUES (0)";
    for (bad_row, cause) in [(1, None), (8999, None), (1, Some(write))] {
        let cluster = Cluster::start().await;
        let query = format!("SELECT repeat('x', 500), 1 / ({bad_row} - k) FROM t");
        let client = &mut in_block(&cluster, &query).await;
        if bad_row > 1 {
            assert!(fetch(client, 1).await.ends_with("suspended, ready T"));
        }
        client.script("SAVEPOINT s").answer().await;
        let failed = match cause {
            Some(write) => client.script(write).answer().await,
            None => fetch(client, 0).await,
        };
        assert!(failed.ends_with("error 22012, ready E"), "{bad_row}, {cause:?}");
        client.script("ROLLBACK TO s").answer().await;
        assert_eq!(fetch(client, 0).await, "error 55000, ready E");
    }
}

#[tokio::test]
async fn a_portal_keeps_the_settings_of_its_bind() {
    let cluster = Cluster::start().await;
    let client = &mut cluster.client().await;
    client.script("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)").answer().await;
    let then = *client.positions.last().unwrap();
    client.script("UPDATE t SET k = 2").answer().await;
    let query = "SELECT k, current_setting('daybook.person'), \
                 extract(hour FROM $1::timestamptz AT TIME ZONE 'UTC')::int, \
                 extract(hour FROM timestamptz '2020-01-01 12:00Z')::int FROM t";
    client.script("BEGIN; SET daybook.person = ana").answer().await;
    let noon: &[&[u8]] = &[b"2020-01-01 12:00"];
    client.parse("q", query).bind_portal(("present", "q"), false, noon).sync().answer().await;
    let look_back = format!("SET daybook.as_of_position = {then}; SET TimeZone = 'Asia/Tokyo'");
    client.script(&look_back).answer().await;
    client.bind_portal(("past", "q"), false, noon).sync().answer().await;
    let later = "RESET daybook.as_of_position; SET daybook.person = bo; SET TimeZone = 'Chile/Continental'; \
                 SET daybook.request_id = 'r'; SELECT 1";
    client.script(later).answer().await;
    assert_eq!(
        client.execute_portal("present", 0).execute_portal("past", 0).sync().answer().await,
        "[2 ana 12 12], SELECT 1, [1 ana 3 21], SELECT 1, ready T"
    );
}

#[tokio::test]
async fn statements_cannot_execute_each_other() {
    let cluster = Cluster::start().await;
    let client = &mut cluster.client().await;
    client.parse("p", "SELECT 1").parse("q", "EXECUTE p").raw(b'C', b"Sp\0");
    client.parse("p", "EXECUTE q").bind("p", &[]).execute(0);
    assert_eq!(client.sync().answer().await, "error 0A000, ready I");
}
