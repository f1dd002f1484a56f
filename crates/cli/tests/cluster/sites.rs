//! Labelling nodes with their sites, and preferring some for the lead.

use serde_json::{Value, json};

use crate::harness::{Cluster, until};

async fn status(cluster: &Cluster) -> Value {
    serde_json::from_str(&cluster.run("status --json").await).unwrap()
}

/// Each node's site, in order.
async fn sites(cluster: &Cluster) -> String {
    let status = status(cluster).await;
    let sites = status["nodes"].as_array().unwrap().iter().map(|it| it["site"].as_str());
    Vec::from_iter(sites.map(|site| site.unwrap_or("-"))).join(" ")
}

async fn up_in_three_sites() -> Cluster {
    let mut cluster = Cluster::empty();
    let port = cluster.base_port;
    let flags = format!("--logs 3 --projections 2 --sites east,north,west --base-port {port}");
    cluster.start_up(&flags).await;
    cluster
}

#[tokio::test]
async fn the_lead_goes_to_a_preferred_site() {
    let cluster = up_in_three_sites().await;
    cluster.await_whole().await;
    cluster.run("lead log1").await;
    cluster.expect_refusal("lead --prefer south", "no log replica is in site south").await;
    cluster.expect_refusal("lead --prefer west,west", "named twice").await;
    let output = cluster.run("lead --prefer west,north").await;
    assert!(output.contains("will move from log1 to west or north"), "{output}");
    assert_eq!(status(&cluster).await["preferred_sites"], json!(["west", "north"]));
    until("log3 to lead", async || (cluster.leader().await == "log3").then_some(())).await;

    assert!(cluster.run("lead log2").await.contains("will move from log2 to west,"));
    cluster.run("lead --no-preference").await;
    assert_eq!(cluster.run("lead log2").await, "log2 leads.\n");
}

#[tokio::test]
async fn labels_change_while_the_cluster_runs_and_a_majority_in_one_site_is_warned_of() {
    let cluster = up_in_three_sites().await;
    assert_eq!(sites(&cluster).await, "east north west east north");
    assert_eq!(status(&cluster).await["site_warnings"], json!([]));

    let warning = "Site east holds 2 of the 3 log replicas";
    for command in ["member site log3 East", "member list", "status"] {
        let output = cluster.run(command).await;
        assert!(output.contains(warning) && output.contains("member replace log3"), "{output}");
    }
    assert!(!cluster.run("member site log3 south").await.contains(warning));
    assert!(cluster.run("member site proj2 --none").await.contains("No site is known for proj2."));
    cluster.expect_refusal("member site proj9 east", "not a member").await;

    let address = |offset| format!("127.0.0.1:{}", cluster.base_port + offset);
    cluster.run(&format!("member add {}@west", address(2))).await;
    cluster.run(&format!("member replace proj3 {}", address(3))).await;
    cluster.run(&format!("member replace proj2 {}@south", address(4))).await;
    assert_eq!(sites(&cluster).await, "east north south east south west");
    let generation = cluster.config().roster.generation;
    let survey = cluster.survey().await;
    assert!(survey.logs().all(|(it, _)| it.process.as_ref().unwrap().generation == generation));
}

#[tokio::test]
async fn init_and_restore_label_a_new_cluster() {
    let cluster = Cluster::up(1, 1).await;
    let layout = "--log a:1@east b:1@east c:1@west --projection d:1@east";
    cluster.run("member site proj1 east").await;
    cluster.run("backup --to saved").await;
    let restore = "restore --from saved --keys daybook-data --dir";
    for command in ["init --dir new".into(), format!("{restore} restored")] {
        let output = cluster.run(&format!("{command} {layout}")).await;
        for words in ["SITE", "east holds 2 of the 3", "east holds every projection"] {
            assert!(output.contains(words), "{output}");
        }
    }
    assert!(cluster.run(&format!("{restore} plain")).await.contains("and these have none"));
    cluster.expect_refusal("init --dir bad --log a:1@ --projection b:1", "not a site's name").await;
}
