//! Logging in to a projection that cannot know today's roles.

use rustix::process::kill_process;

use crate::harness::{Cluster, Signal, until};

#[tokio::test]
async fn a_projection_refuses_logins_once_it_refuses_reads() {
    let cluster = Cluster::up(1, 1).await;
    let (client, log) = (cluster.connect("proj1").await, cluster.pid("log1").await);
    let terms = "SET daybook.wait_limit = '100ms'; SET daybook.min_position = 1";
    daybook_client::run(&client, terms).await.unwrap();
    kill_process(log, Signal::STOP).unwrap();
    until("a refusal", async || daybook_client::run(&client, "SELECT 1").await.err()).await;
    let refusal = cluster.target(&["proj1"]).connect().await.err();
    kill_process(log, Signal::CONT).unwrap();
    assert_eq!(refusal.expect("a refusal").code(), Some("57P03"));
    until("a login", async || cluster.target(&["proj1"]).connect().await.ok()).await;
}
