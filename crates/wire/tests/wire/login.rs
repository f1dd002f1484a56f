//! Getting in, being kept out, and being sent away.

use ring::digest::{SHA384, digest};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::Cluster;
use crate::client::{Client, opening};

#[tokio::test]
async fn a_login_can_start_with_tls_and_be_bound_to_the_certificate() {
    let cluster = Cluster::start().await;
    // The hash of the certificate's own signature.
    let ours = digest(&SHA384, &cluster.certificate);
    for (end_point, expected) in [(ours.as_ref(), "ready I"), (&[0; 32], "error 28P01")] {
        let mut client = Client::connect(&cluster, true).await;
        assert_eq!(client.log_in("admin", "secret", Some(end_point)).await, expected);
    }
}

#[tokio::test]
async fn a_wrong_password_and_a_wrong_role_get_the_same_answer() {
    let cluster = Cluster::start().await;
    for role in ["admin", "nobody"] {
        let mut client = Client::connect(&cluster, false).await;
        assert_eq!(client.log_in(role, "guess", None).await, "error 28P01");
    }
    assert_eq!(cluster.engine.stats().failed_logins, 2);
}

#[tokio::test]
async fn a_client_without_tls_is_refused_before_any_password() {
    let cluster = Cluster::start().await;
    let mut socket = TcpStream::connect(cluster.address).await.unwrap();
    socket.write_all(&opening(b"\0\x03\0\0user\0admin\0\0")).await.unwrap();
    let mut reply = String::new();
    socket.read_to_string(&mut reply).await.unwrap();
    assert!(reply.starts_with('E') && reply.contains("C28000"), "{reply}");
}

#[tokio::test]
async fn a_statement_is_canceled_by_its_key() {
    let cluster = Cluster::start().await;
    let mut client = cluster.client().await;
    client.script("SELECT pg_sleep(120)").flush().await;
    while cluster.engine.stats().long_statements == 0 {
        tokio::task::yield_now().await;
    }
    let request = opening(&[&80_877_102u32.to_be_bytes()[..], &client.cancel_key].concat());
    TcpStream::connect(cluster.address).await.unwrap().write_all(&request).await.unwrap();
    assert_eq!(client.answer().await, "error 57014, ready I");
}

#[tokio::test]
async fn a_long_statement_stops_when_its_client_goes() {
    let cluster = Cluster::start().await;
    let await_running = async |count| {
        while cluster.engine.stats().long_statements != count {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    let mut client = cluster.client().await;
    client.script("SELECT pg_sleep(600)").flush().await;
    await_running(1).await;
    drop(client);
    let patience = std::time::Duration::from_secs(120);
    tokio::time::timeout(patience, await_running(0)).await.expect("it still runs");
}

#[tokio::test]
async fn a_malformed_message_ends_the_statement_and_an_oversized_one_the_connection() {
    let cluster = Cluster::start().await;
    let mut client = cluster.client().await;
    assert_eq!(client.raw(b'B', b"\0").sync().answer().await, "error 08P01, ready I");
    assert_eq!(client.raw(b'Q', b"SELECT '\xff'\0").answer().await, "error 22021, ready I");
    assert_eq!(client.bytes(b"Q\x7f\0\0\0").answer().await, "error 54000");
}

#[tokio::test]
async fn an_idle_transaction_is_ended() {
    let cluster = Cluster::start().await;
    let mut client = cluster.client().await;
    client.script("SET idle_in_transaction_session_timeout = 1; BEGIN");
    assert_eq!(client.until("error", 1).await, "SET, BEGIN, ready T, error 25P03");
}

#[tokio::test]
async fn draining_lets_an_open_transaction_finish() {
    let cluster = Cluster::start().await;
    let (mut idle, mut busy) = (cluster.client().await, cluster.client().await);
    busy.script("BEGIN; CREATE TABLE t (k INT)").answer().await;
    let server = cluster.server.clone();
    let drained = tokio::spawn(async move { server.drain().await });
    assert_eq!(idle.answer().await, "error 57P01");
    let mut late = Client::connect(&cluster, false).await;
    assert_eq!(late.log_in("admin", "secret", None).await, "error 57P03");
    assert_eq!(busy.script("COMMIT").until("error", 1).await, "COMMIT, ready I, error 57P01");
    drained.await.unwrap();
}

#[tokio::test]
async fn a_wait_that_ends_while_clients_are_sent_away_ends_the_session() {
    let cluster = Cluster::start().await;
    let (mut holder, mut waiter) = (cluster.client().await, cluster.client().await);
    holder.script("CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)").answer().await;
    holder.script("BEGIN; LOCK TABLE t").answer().await;
    waiter.script("SET daybook.wait_limit = '50ms'; BEGIN").answer().await;
    cluster.server.shed(true);
    assert_eq!(waiter.script("LOCK TABLE t").until("error", 1).await, "error 57P01");
}
