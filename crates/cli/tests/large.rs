//! A transaction near the size limit.
//!
//! A node that gets no CPU for an election timeout is replaced, whatever it was doing. So this test
//! is a program of its own, which cargo does not run beside the other tests' dozens of clusters.

#[allow(dead_code, unused_imports, reason = "the other tests use the rest")]
#[path = "cluster/harness/mod.rs"]
mod harness;

use harness::{Cluster, Ledger};

async fn term(cluster: &Cluster) -> Option<u64> {
    let leader = cluster.leader().await.parse().unwrap();
    match &cluster.survey().await.node(leader)?.role {
        daybook_node::report::RoleReport::Log(log) => log.term,
        daybook_node::report::RoleReport::Projection(_) => None,
    }
}

#[tokio::test]
async fn a_transaction_near_the_limit_commits_without_an_election() {
    let cluster = Cluster::up(3, 2).await;
    cluster.sql("proj1", "CREATE TABLE large (k BIGINT PRIMARY KEY, v TEXT NOT NULL)").await;
    let ledger = Ledger::start(&cluster, &["proj1", "proj2"]).await;
    let before = term(&cluster).await.unwrap();

    let insert = "INSERT INTO large SELECT g, repeat('x', 190) FROM generate_series(1, 300000) g";
    cluster.sql("proj1", insert).await;
    ledger.await_progress().await;

    assert_eq!(term(&cluster).await, Some(before));
    let rows = "SELECT count(*) || ' at ' || count(DISTINCT _position) FROM large";
    assert_eq!(cluster.sql("proj2", rows).await.rows[0][0].as_deref(), Some("300000 at 1"));
    ledger.stop().await.check(&cluster).await;
}
