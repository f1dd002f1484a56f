//! What must have happened before a revocation is reported.

use std::time::{Duration, Instant};

use daybook_node::report::NodeState;

use crate::harness::Cluster;

#[tokio::test]
async fn a_low_limit_on_staleness_does_not_shorten_the_wait_for_a_silent_projection() {
    let mut cluster = Cluster::up(1, 2).await;
    cluster.kill_everything().await;
    let mut config = cluster.config();
    config.settings.stale_after_ms = 2000;
    cluster.home().save_config(&config).unwrap();
    // The new leader cannot know whom the last one answered.
    let began = Instant::now();
    cluster.start("log1");
    cluster.start("proj1");
    cluster.await_state("proj1", NodeState::Serving).await;
    cluster.sql("proj1", "DROP ROLE IF EXISTS gone").await;
    assert!(began.elapsed() >= Duration::from_secs(10));
}

#[tokio::test]
async fn a_removal_fails_until_the_log_has_saved_it() {
    let mut cluster = Cluster::up(1, 2).await;
    cluster.kill_everything().await;
    for _try in 0..2 {
        cluster.expect_refusal("member remove proj2", "only 0 of 1 log replicas").await;
    }
    cluster.start("log1");
    cluster.await_state("log1", NodeState::Serving).await;
    assert!(cluster.run("member remove proj2").await.contains("generation 2: told 1 of 2"));
}
