//! A cluster laid out by `init`, each node in a folder of its own, changed while under load.

use std::fs;
use std::process::Command;

use daybook_cluster::{Authority, KeyFile, Membership, Peer};
use daybook_node::report::NodeState;

use crate::harness::{Cluster, Ledger, Signal, until};

const NODES: [&str; 5] = ["log1", "log2", "log3", "proj1", "proj2"];
const BOTH: &[&str] = &["proj1", "proj2"];

/// Unpacks a node's bundle into the folder `machine`, and lists what it holds.
fn unpack(cluster: &Cluster, name: &str, machine: &str) -> String {
    let (bundle, folder) = (format!("bundles/{name}.tar.gz"), cluster.scratch().join(machine));
    fs::create_dir(&folder).unwrap();
    let mut tar = Command::new("tar");
    let output =
        tar.arg("-xvzf").arg(cluster.dir().join(bundle)).current_dir(folder).output().unwrap();
    assert!(output.status.success());
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

fn start(cluster: &mut Cluster, name: &str, machine: &str) {
    cluster.spawn(&format!("node --config {machine}/cluster.toml --name {name}"));
}

async fn deploy() -> Cluster {
    let mut cluster = Cluster::empty();
    let at = |offset: u16| format!("localhost:{}", cluster.base_port + offset);
    let (logs, projections) = ([0, 1, 2].map(at).join(" --log "), [3, 4].map(at).join(" "));
    cluster.run(&format!("init --dir daybook-data --log {logs} --projection {projections}")).await;
    for name in NODES {
        let held = unpack(&cluster, name, name);
        for other in NODES.into_iter().filter(|other| *other != name).chain(["operator", "admin"]) {
            assert!(!held.contains(other), "{name}'s bundle holds {held}");
        }
        assert_eq!(held.contains("cluster.key"), name.starts_with("proj"));
        assert_eq!(held.contains("checkpoint.key"), name.starts_with("log"));
        start(&mut cluster, name, name);
    }
    cluster.run("status --wait 100").await;
    cluster
}

#[tokio::test]
async fn a_rolling_restart_and_a_renewal_cost_only_connections() {
    let mut cluster = deploy().await;
    let ledger = Ledger::start(&cluster, BOTH).await;
    let expiries = async |cluster: &Cluster| -> Vec<u64> {
        let nodes = cluster.survey().await.nodes;
        nodes.into_iter().map(|node| node.process.unwrap().certificate_expires).collect()
    };
    let before = expiries(&cluster).await;
    cluster.run("renew --days 10").await;
    let after = expiries(&cluster).await;
    assert!(after.iter().max() < before.iter().min());
    assert!(cluster.run("status").await.contains("A certificate expires within 30 days"));

    for name in NODES {
        cluster.signal(name, Signal::TERM).await;
        ledger.await_progress().await;
        start(&mut cluster, name, name);
        cluster.run("status --wait 100").await;
    }
    assert_eq!(expiries(&cluster).await, after);
    let record = ledger.stop().await;
    record.assert_only_dropped_connections();
    record.check(&cluster).await;
}

#[tokio::test]
async fn projections_come_and_go_and_a_log_replica_moves() {
    let mut cluster = deploy().await;
    let ledger = Ledger::start(&cluster, BOTH).await;
    let port = cluster.base_port;

    // This one misses the change, and must learn of it from its peers.
    cluster.signal("log3", Signal::TERM).await;
    cluster.run(&format!("member add localhost:{}", port + 5)).await;
    unpack(&cluster, "proj3", "proj3");
    start(&mut cluster, "proj3", "proj3");
    start(&mut cluster, "log3", "log3");
    cluster.await_whole().await;
    until("every node to agree", async || {
        cluster.run("status").await.contains("All is well").then_some(())
    })
    .await;

    let leader = cluster.leader().await;
    cluster.run(&format!("member replace {leader} localhost:{}", port + 6)).await;
    unpack(&cluster, &leader, "spare");
    start(&mut cluster, &leader, "spare");
    cluster.await_whole().await;
    let old = format!("node --config {leader}/cluster.toml --name {leader}");
    cluster.expect_refusal(&old, "has been revoked").await;

    cluster.run("member remove proj1").await;
    assert!(
        !fs::read_to_string(cluster.home().admin_url_path())
            .unwrap()
            .contains(&format!(":{}", port + 3))
    );
    let other = NODES.into_iter().find(|name| *name != leader).unwrap();
    cluster.signal(other, Signal::KILL).await;
    ledger.await_progress().await;
    let record = ledger.stop().await;
    record.assert_only_dropped_connections();
    record.check(&cluster).await;
}

#[tokio::test]
async fn unsafe_changes_are_refused_and_change_nothing() {
    let cluster = Cluster::up(3, 1).await;
    let (before, port) = (cluster.config(), cluster.base_port);
    let key = || cluster.home().key_text("log1".parse::<Peer>().unwrap(), KeyFile::Tls).unwrap();
    let key_before = key();
    cluster.expect_refusal("member remove log1", "member replace log1").await;
    cluster.expect_refusal("member remove proj1", "1 to 100 projections").await;
    cluster.expect_refusal("member remove proj9", "not a member").await;
    cluster
        .expect_refusal(&format!("member replace log1 127.0.0.1:{port}"), "share the address")
        .await;

    cluster.signal("log2", Signal::KILL).await;
    cluster.await_state("log2", NodeState::Down).await;
    let replace = format!("member replace log1 127.0.0.1:{}", port + 50);
    cluster.expect_refusal(&replace, "may hold the last copy").await;
    assert_eq!(cluster.config(), before);
    assert!(key() == key_before);
}

#[tokio::test]
async fn the_lead_goes_to_each_chosen_replica_and_no_write_fails() {
    let cluster = Cluster::up(3, 2).await;
    let ledger = Ledger::start(&cluster, &["proj1", "proj2"]).await;
    for heir in ["log2", "log3", "log1"] {
        assert_eq!(cluster.run(&format!("lead {heir}")).await.trim(), format!("{heir} leads."));
        ledger.await_progress().await;
    }
    let record = ledger.stop().await;
    record.assert_no_errors();
    record.check(&cluster).await;

    cluster.expect_refusal("lead proj1", "only a log replica can lead").await;
    cluster.signal("log3", Signal::KILL).await;
    cluster.expect_refusal("lead log3", "log3 is down").await;
}

#[tokio::test]
async fn a_replacement_that_stops_before_its_list_is_saved_leaves_the_keys() {
    let cluster = Cluster::up(1, 1).await;
    let home = cluster.home();
    let key = || home.key_text("proj1".parse().unwrap(), KeyFile::Tls).unwrap();
    let before = key();
    fs::remove_file(home.browser_certificate_path()).unwrap();
    fs::create_dir(home.browser_certificate_path()).unwrap();
    cluster.expect_refusal("member replace proj1 localhost:1", "console.crt").await;
    assert_eq!(key(), before);
}

#[tokio::test]
async fn a_node_takes_its_new_keys_if_the_replacement_stops_once_its_list_is_saved() {
    let cluster = Cluster::up(1, 1).await;
    let (home, mut config, name) = (cluster.home(), cluster.config(), "proj1".parse().unwrap());
    let authority = Authority::open(&home, config.cluster).unwrap();
    let (member, keys) = authority.draft(name, "localhost:1".parse().unwrap()).unwrap();
    keys.set_aside(&home).unwrap();
    Membership::load(&home, name).expect("the old keys are still the listed ones");
    config.roster.admit(member);
    authority.seal(&mut config.roster).unwrap();
    home.save_config(&config).unwrap();
    Membership::load(&home, name).expect("the new keys take their place");
}
