//! When a projection refuses to let clients in.

use rustix::process::kill_process;
use tokio::process::Command;

use crate::harness::{Cluster, Signal, until};
use daybook_node::report::NodeState;

#[tokio::test]
async fn a_projection_refuses_logins_once_it_refuses_reads() {
    let cluster = Cluster::up(1, 1).await;
    crate::read_log::weaken(&cluster).await;
    let (client, log) = (cluster.connect("proj1").await, cluster.pid("log1").await);
    let terms = "SET daybook.wait_limit = '100ms'; SET daybook.min_position = 1";
    daybook_client::run(&client, terms).await.unwrap();
    kill_process(log, Signal::STOP).unwrap();
    cluster.await_state("proj1", NodeState::Unavailable).await;
    let read = daybook_client::run(&client, "SELECT 1").await.err();
    let refusal = cluster.target(&["proj1"]).connect().await.err();
    kill_process(log, Signal::CONT).unwrap();
    assert_eq!(read.expect("a refused read").code(), Some("YD003"));
    assert_eq!(refusal.expect("a refusal").code(), Some("57P03"));
    until("a login", async || cluster.target(&["proj1"]).connect().await.ok()).await;
}

#[tokio::test]
async fn sessions_leave_the_node_the_descriptors_that_it_needs() {
    let cluster = Cluster::up(1, 1).await;
    cluster.signal("proj1", Signal::TERM).await;
    let usual = cluster.command("node --name proj1");
    let (usual, mut limited) = (usual.as_std(), Command::new("sh"));
    limited.args(["-c", r#"ulimit -n 512 && exec "$@""#, "sh"]).arg(usual.get_program());
    limited.args(usual.get_args()).current_dir(cluster.scratch()).kill_on_drop(true);
    limited.envs(usual.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let _node = limited.stderr(std::process::Stdio::null()).spawn().unwrap();
    cluster.await_state("proj1", NodeState::Serving).await;

    let (target, mut clients) = (cluster.target(&["proj1"]), Vec::new());
    let refusal = loop {
        match tokio::time::timeout(std::time::Duration::from_secs(20), target.connect()).await {
            Ok(Ok(client)) => clients.push(client),
            other => break other.expect("an answer").err().unwrap(),
        }
    };
    assert_eq!(refusal.code(), Some("54000"));
    let fill = "CREATE TABLE t (k INT PRIMARY KEY);
        INSERT INTO t SELECT generate_series(1, 1000)";
    daybook_client::run(&clients[0], fill).await.unwrap();
    cluster.await_whole().await;
}
