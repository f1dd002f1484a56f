//! `daybook excuse`, with a site that has lost power while clients write and read.

use std::fs;
use std::time::Duration;

use daybook_node::report::NodeState;
use futures_util::future::join_all;

use crate::crashes::copy_folder;
use crate::harness::{Cluster, Ledger, Signal, end_all, until};
use crate::witnesses::{Reads, SCHEMA, gaps};

/// A process that is killed under load may leave a torn write.
const EXCUSE: &str = "excuse log1 log2 --accept-torn log3,log4,log5 --reason outage";
const REASON: &str = "site \"east\" has no power;\n  ticket №4711 ";

/// Starts stopped log replicas as after a reboot of their machines.
async fn boot(cluster: &mut Cluster, names: &[&str]) {
    cluster.lose_markers();
    for name in names {
        cluster.start(name);
        cluster.await_state(name, NodeState::Recovering).await;
    }
}

async fn assert_stopped(cluster: &Cluster) {
    let before = cluster.survey().await.commit_position();
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let survey = cluster.survey().await;
    assert_eq!((survey.leader(), survey.commit_position()), (None, before));
}

#[tokio::test]
async fn an_excused_site_costs_no_write_and_no_record_of_a_read() {
    let (mut cluster, reads) = (Cluster::up(5, 2).await, Reads::default());
    cluster.sql("proj1", SCHEMA).await;
    cluster.await_whole().await;
    // Only witnesses have proj1's last records, and three of them then lose power with it.
    let pids = join_all(["proj1", "log1", "log2", "log3"].map(|name| cluster.pid(name))).await;
    reads.until_killed(&cluster, end_all(&pids, Signal::KILL)).await;
    boot(&mut cluster, &["log3"]).await;
    assert_stopped(&cluster).await;
    let is_torn = cluster.survey().await.logs().any(|(_, log)| log.dropped_write);
    let advice = if is_torn { "--accept-torn" } else { "`daybook excuse log1 log2 --reason" };
    assert!(cluster.run("status").await.contains(advice));
    let words = "excuse log2 log1 --accept-torn log3 --config daybook-data --reason";
    let mut command = cluster.command(words);
    let output = command.arg(REASON).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(
        said.contains("not checked: proj1") && said.contains("without log1 and log2"),
        "{said}"
    );
    until("proj2 to serve", async || cluster.target(&["proj2"]).connect().await.ok()).await;
    assert!(reads.logged(&cluster, "").await.is_some(), "an answered read has no record");
    let position = said.split_once("Its entry ").unwrap().1.split(' ').next().unwrap();

    // Each of the three then reboots under load, and last all of them at once.
    cluster.start("proj1");
    cluster.await_state("proj1", NodeState::Serving).await;
    let ledger = Ledger::start(&cluster, &["proj1", "proj2"]).await;
    for names in [&["log4"][..], &["log5"], &["log3"], &["log3", "log4", "log5"]] {
        end_all(&join_all(names.iter().map(|name| cluster.pid(name))).await, Signal::KILL).await;
        boot(&mut cluster, names).await;
        assert_stopped(&cluster).await;
        cluster.run(EXCUSE).await;
        ledger.await_progress().await;
        assert!(reads.logged(&cluster, "").await.is_some());
    }
    cluster.lose_markers();
    ["log1", "log2"].iter().for_each(|name| cluster.start(name));
    cluster.await_whole().await;
    // The site has caught up with its own disks, so it can stand in for two others.
    end_all(&join_all(["log4", "log5"].map(|name| cluster.pid(name))).await, Signal::KILL).await;
    ledger.await_progress().await;
    ledger.stop().await.check(&cluster).await;
    assert_eq!(gaps(&cluster).await, [""; 0]);

    cluster.signal("log1", Signal::TERM).await;
    let report = cluster.run("verify --data daybook-data/log1").await;
    let lines: Vec<_> = report.lines().filter(|it| it.contains("excuses log1 and log2")).collect();
    assert!(lines.len() >= 5, "{report}");
    let is_first = lines[0].starts_with(&format!("  entry {position}, at 20"));
    assert!(is_first && lines[0].ends_with(&format!("{REASON:?}")), "{report}");
}

#[tokio::test]
async fn an_excuse_that_is_needless_or_known_to_be_false_is_refused() {
    let mut cluster = Cluster::up(5, 1).await;
    let ledger = Ledger::start(&cluster, &["proj1"]).await;
    cluster.await_whole().await;
    for (words, reason) in [
        (EXCUSE, "are a quorum as they are"),
        ("excuse log1 log2 log3 --reason outage", "only a minority"),
        ("excuse proj1 --reason outage", "is a projection"),
        ("excuse log6 --reason outage", "log6"),
        ("excuse log1 --reason=", "--reason is empty"),
    ] {
        cluster.expect_refusal(words, reason).await;
    }
    let [own, old, whole] = ["log3", "old", "whole"].map(|name| cluster.dir().join(name));
    cluster.signal("log3", Signal::TERM).await;
    copy_folder(&own, &old);
    cluster.start("log3");
    cluster.await_whole().await;
    // The last writes are only in the site and on log3.
    end_all(&join_all(["log4", "log5"].map(|name| cluster.pid(name))).await, Signal::KILL).await;
    ledger.await_progress().await;
    let record = ledger.stop().await;
    let site = join_all(["log1", "log2", "log3"].map(|name| cluster.pid(name))).await;
    end_all(&site, Signal::KILL).await;
    ["log4", "log5"].iter().for_each(|name| cluster.start(name));
    join_all(["log4", "log5"].map(|name| cluster.pid(name))).await;
    cluster.expect_refusal(EXCUSE, "log3 is not excused, and takes no part").await;

    fs::rename(&own, &whole).unwrap();
    fs::rename(&old, &own).unwrap();
    cluster.start("log3");
    cluster.await_state("log3", NodeState::Recovering).await;
    cluster.expect_refusal(EXCUSE, "log3 has an empty or old disk").await;
    cluster.signal("log3", Signal::KILL).await;
    boot(&mut cluster, &["log3"]).await;
    cluster.expect_refusal(EXCUSE, "proj1 has reached position").await;
    assert_stopped(&cluster).await;

    cluster.signal("log3", Signal::KILL).await;
    fs::rename(&own, &old).unwrap();
    fs::rename(&whole, &own).unwrap();
    boot(&mut cluster, &["log3"]).await;
    cluster.run(EXCUSE).await;
    until("proj1 to serve", async || cluster.target(&["proj1"]).connect().await.ok()).await;
    record.check(&cluster).await;
}

#[tokio::test]
async fn an_archive_exposes_old_disks_when_no_projection_runs() {
    let mut cluster = Cluster::up(3, 1).await;
    let archive = cluster.scratch().join("archive");
    cluster.run(&format!("archive set {}", archive.display())).await;
    let ledger = Ledger::start(&cluster, &["proj1"]).await;
    let [own, old] = ["log2", "old"].map(|name| cluster.dir().join(name));
    cluster.signal("log2", Signal::TERM).await;
    copy_folder(&own, &old);
    cluster.start("log2");
    cluster.await_whole().await;
    cluster.signal("log3", Signal::KILL).await;
    ledger.await_progress().await;
    let last = ledger.stop().await.acknowledged.into_values().max();
    let is_archived = async || {
        let reached = cluster.survey().await.archives().first()?.whole.archived_position;
        (Some(reached) >= last).then_some(())
    };
    until("the archive to have every write", is_archived).await;
    end_all(&join_all(["proj1", "log1", "log2"].map(|name| cluster.pid(name))).await, Signal::KILL)
        .await;
    fs::remove_dir_all(&own).unwrap();
    fs::rename(&old, &own).unwrap();
    boot(&mut cluster, &["log2", "log3"]).await;
    cluster.expect_refusal("excuse log1 --reason outage", "archive has reached position").await;
}

#[tokio::test]
async fn a_replica_that_stopped_in_good_order_has_no_torn_write_to_accept() {
    let mut cluster = Cluster::up(3, 1).await;
    cluster.await_whole().await;
    let ledger = Ledger::start(&cluster, &["proj1"]).await;
    cluster.signal("log1", Signal::KILL).await;
    ledger.await_progress().await;
    let record = ledger.stop().await;
    cluster.signal("log2", Signal::TERM).await;
    boot(&mut cluster, &["log2"]).await;
    assert_stopped(&cluster).await;
    assert!(cluster.run("status").await.contains("`daybook excuse log1 --reason"));
    cluster.run("excuse log1 --reason outage").await;
    until("proj1 to serve", async || cluster.target(&["proj1"]).connect().await.ok()).await;
    record.check(&cluster).await;
}
