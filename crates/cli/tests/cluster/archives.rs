//! Continuous archiving to folders. `tests/s3` has the same for a bucket.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::backups::answers_at;
use crate::harness::{Cluster, Ledger, Signal, until};

const PROJECTIONS: [&str; 3] = ["proj1", "proj2", "proj3"];

pub async fn status(cluster: &Cluster) -> Value {
    serde_json::from_str(&cluster.run("archive status --json").await).unwrap()
}

/// Waits until every archive holds all that has committed so far.
pub async fn await_archived(cluster: &Cluster) -> u64 {
    let commit = cluster.survey().await.commit_position().unwrap();
    until("the archives to catch up", async || {
        status(cluster).await["archived_position"].as_u64().filter(|&it| it >= commit)
    })
    .await
}

pub async fn await_advice(cluster: &Cluster, words: &str) {
    until(words, async || {
        status(cluster).await["advice"].to_string().contains(words).then_some(())
    })
    .await;
}

pub fn files(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut found = Vec::new();
    for path in fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()) {
        found.extend(if path.is_dir() {
            files(&path)
        } else {
            vec![(path.clone(), fs::read(path).unwrap())]
        });
    }
    found.sort();
    found
}

/// Copies what the manual says to keep off the site.
pub fn keep_keys(cluster: &Cluster, name: &str) {
    let mut copy = std::process::Command::new("cp");
    fs::create_dir(cluster.scratch().join(name)).unwrap();
    copy.current_dir(cluster.dir()).args(["-rp", "--parents", "cluster.toml", "keys/operator"]);
    assert!(copy.arg(cluster.scratch().join(name)).status().unwrap().success());
}

#[tokio::test]
async fn every_disk_is_destroyed_under_load_and_each_archive_gives_the_same_answers() {
    let mut cluster = Cluster::up(3, 3).await;
    let layout = format!("--logs 3 --projections 3 --base-port {}", cluster.base_port);
    cluster.sql("proj1", "CREATE TABLE rx (id TEXT PRIMARY KEY, drug TEXT)").await;
    cluster.sql("proj1", "INSERT INTO rx VALUES ('88-4410', 'warfarin')").await;
    keep_keys(&cluster, "stale");
    let none = status(&cluster).await;
    assert_eq!([&none["archived_position"], &none["snapshot_position"]], [0, 0]);
    cluster.run("archive set one two").await;
    keep_keys(&cluster, "old");
    cluster.run("archive rotate-key --keys old").await;

    // The leader dies, and so does each projection in turn, whichever was uploading.
    let ledger = Ledger::start(&cluster, &PROJECTIONS).await;
    let mut answers = Vec::new();
    for name in [&cluster.leader().await, "proj1", "proj2", "proj3"] {
        cluster.signal(name, Signal::KILL).await;
        ledger.await_progress().await;
        let position = await_archived(&cluster).await;
        cluster.start(name);
        cluster.await_whole().await;
        answers.push((position, answers_at(&cluster, "proj1", position).await));
    }
    cluster.run("verify --data one --keys old --log two").await;
    let promised = await_archived(&cluster).await;
    cluster.kill_everything().await;
    fs::remove_dir_all(cluster.dir()).unwrap();
    let record = ledger.stop().await;
    let saved = [files(&cluster.scratch().join("one")), files(&cluster.scratch().join("two"))];
    let is_plain = |bytes: &[u8]| bytes.windows(8).any(|it| it == b"warfarin");
    assert!(!saved.iter().flatten().any(|(_, bytes)| is_plain(bytes)));

    let restore =
        |from, keys| format!("restore --from {from} --keys {keys} --dir daybook-data {layout}");
    cluster.expect_refusal(&restore("one", "stale"), "not among those given").await;
    for archive in ["one", "two"] {
        cluster.run(&format!("verify --data {archive}")).await;
        let said = cluster.run(&restore(archive, "old")).await;
        let end = said.split_once(" to position ").and_then(|it| it.1.lines().next());
        let end: u64 = end.unwrap().parse().unwrap();
        assert!(end >= promised);
        cluster.start_up("").await;
        for (position, then) in &answers {
            assert!(answers_at(&cluster, "proj2", *position).await == *then, "at {position}");
        }
        let mut record = record.clone();
        record.acknowledged.retain(|_, position| *position <= end);
        record.check(&cluster).await;

        // The new cluster has its parent's settings in its log, and must not follow them.
        assert_eq!(status(&cluster).await["archives"], Value::Array(Vec::new()));
        cluster.expect_refusal(&format!("archive set {archive}"), "a place of its own").await;
        cluster.run(&format!("archive set heir-of-{archive}")).await;
        await_archived(&cluster).await;
        cluster.run(&format!("verify --data heir-of-{archive} --keys daybook-data")).await;
        cluster.kill_everything().await;
        fs::remove_dir_all(cluster.dir()).unwrap();
    }
    assert!(saved == ["one", "two"].map(|it| files(&cluster.scratch().join(it))));
}

#[tokio::test]
async fn an_outage_stops_no_commit_and_no_other_archive_and_shows_until_it_ends() {
    let cluster = Cluster::up(1, 2).await;
    cluster.run("archive set one two").await;
    let ledger = Ledger::start(&cluster, &PROJECTIONS[..2]).await;
    let path = |name| cluster.scratch().join(name);
    fs::rename(path("one"), path("away")).unwrap();
    await_advice(&cluster, "fails on proj1 and proj2").await;
    let commit = cluster.survey().await.commit_position();
    until("the other archive to go on", async || {
        ledger.await_progress().await;
        let archives = &status(&cluster).await["archives"];
        let is_lagging = archives[0]["lag_ms"].as_u64() > Some(2000);
        (is_lagging && archives[1]["archived_position"].as_u64() > commit).then_some(())
    })
    .await;
    assert!(cluster.run("status").await.contains("one fails on"));
    assert_eq!(cluster.counter("proj1", "daybook_archive_failing").await, 1);

    // A write that was under way may have made the folder again. No archive is started in it.
    assert!(!path("one/head").exists());
    _ = fs::remove_dir_all(path("one"));
    fs::rename(path("away"), path("one")).unwrap();
    ledger.stop().await.assert_no_errors();
    await_archived(&cluster).await;
    let is_well = async || (status(&cluster).await["advice"][0].is_null()).then_some(());
    until("the advice to end", is_well).await;
    cluster.run("verify --data one --keys daybook-data --log two").await;
}

#[tokio::test]
async fn lost_files_are_mended_and_a_swapped_one_is_reported_until_it_is_moved() {
    let cluster = Cluster::up(1, 1).await;
    cluster.run("archive set one two").await;
    cluster.sql("proj1", "CREATE TABLE rx (id INT)").await;
    await_archived(&cluster).await;
    let (folder, first) = (cluster.scratch().join("one"), "part-00000000000000000001");
    let await_mended = async |count| {
        let is_mended =
            async || cluster.counter("proj1", "daybook_archive_mended_total").await >= count;
        until("the file to be mended", async || is_mended().await.then_some(())).await;
        let verify = "verify --data one --keys daybook-data";
        until(verify, async || {
            cluster.command(verify).output().await.unwrap().status.success().then_some(())
        })
        .await;
    };
    let small = files(&folder.join("recent")).pop().unwrap();
    for (count, file) in (1..).zip([&small.0, &folder.join(first), &folder.join("head")]) {
        fs::remove_file(file).unwrap();
        await_mended(count).await;
    }
    assert!(cluster.run("archive status").await.contains(&format!("{first} is missing")));

    let other = files(&folder).into_iter().rfind(|it| it.0.to_string_lossy().contains("/part-"));
    fs::write(folder.join(first), other.unwrap().1).unwrap();
    await_advice(&cluster, "renamed or swapped").await;
    let is_told = async || cluster.counter("proj1", "daybook_archive_damaged").await == 1;
    until("the projection to find it too", async || is_told().await.then_some(())).await;
    cluster.sql("proj1", "INSERT INTO rx VALUES (1)").await;
    let commit = cluster.survey().await.commit_position().unwrap();
    let is_added = async || cluster.counter("proj1", "daybook_archive_position").await >= commit;
    until("the write to be added", async || is_added().await.then_some(())).await;
    assert_eq!(status(&cluster).await["archived_position"], 0, "no restore would get that far");
    fs::remove_file(folder.join(first)).unwrap();
    await_mended(4).await;
    await_archived(&cluster).await;
}

#[tokio::test]
async fn small_parts_are_joined_and_deleted_while_readers_and_backups_go_on() {
    let cluster = Cluster::up(1, 1).await;
    cluster.run("archive set one").await;
    cluster.sql("proj1", "CREATE TABLE scans (image TEXT)").await;
    await_archived(&cluster).await;
    let oldest = files(&cluster.scratch().join("one/recent")).remove(0).0;
    for round in 0..12 {
        let insert = "INSERT INTO scans SELECT repeat('x', 1000000) FROM generate_series(1, 6)";
        cluster.sql("proj1", insert).await;
        await_archived(&cluster).await;
        cluster
            .run(if round == 9 {
                "backup --to one"
            } else {
                "verify --data one --keys daybook-data"
            })
            .await;
    }
    until("a joined small part to go", async || {
        cluster.run("verify --data one").await;
        (!oldest.exists()).then_some(())
    })
    .await;
    cluster.run("verify --data one --keys daybook-data").await;
}

#[tokio::test]
async fn a_new_member_gets_the_key_from_the_others() {
    let mut cluster = Cluster::up(1, 1).await;
    cluster.run("archive set one").await;
    cluster.run(&format!("member add 127.0.0.1:{}", cluster.base_port + 1)).await;
    cluster.start("proj2");
    cluster.await_whole().await;
    let has_key = async || status(&cluster).await["archives"][0]["working"][1] == "proj2";
    until("proj2 to get the key", async || has_key().await.then_some(())).await;
    cluster.signal("proj1", Signal::KILL).await;
    cluster.sql("proj2", "CREATE TABLE rx (id INT)").await;
    await_archived(&cluster).await;
}

#[tokio::test]
async fn slips_are_refused_and_a_lost_key_has_a_way_on() {
    let cluster = Cluster::up(1, 1).await;
    fs::create_dir(cluster.scratch().join("papers")).unwrap();
    fs::write(cluster.scratch().join("papers/notes.txt"), "mine").unwrap();
    for (urls, reason) in [
        ("s3:/records", "neither a folder nor s3"),
        ("papers", "holds notes.txt"),
        ("one ./one/", "is named twice"),
        ("1 2 3 4 5 6 7 8 9", "at most 8"),
    ] {
        cluster.expect_refusal(&format!("archive set {urls}"), reason).await;
    }
    assert!(cluster.run("archive status").await.contains("has no archive"));

    cluster.run("archive set one").await;
    keep_keys(&cluster, "safe");
    cluster.run("archive rotate-key --keys safe").await;
    cluster.run("archive set one rotated").await;
    fs::remove_file(cluster.dir().join("keys/operator/archive.key")).unwrap();
    for place in ["one", "two"] {
        cluster.expect_refusal(&format!("archive set {place}"), "daybook archive stop").await;
    }
    cluster.run("archive stop").await;
    cluster.expect_refusal("archive set two", "rotate-key").await;
    fs::remove_file(cluster.scratch().join("safe/keys/operator/archive.key")).unwrap();
    cluster.run("archive rotate-key --keys safe").await;
    cluster.expect_refusal("archive set rotated", "not among those given").await;
    cluster.run("archive set two").await;
    let left = files(&cluster.scratch().join("one"));
    cluster.sql("proj1", "CREATE TABLE rx (id INT)").await;
    await_archived(&cluster).await;
    cluster.run("verify --data two --keys daybook-data").await;
    assert!(left == files(&cluster.scratch().join("one")));
}
