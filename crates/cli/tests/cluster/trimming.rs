//! Log replicas that keep a tail.

use std::fs;
use std::path::{Path, PathBuf};

use daybook_node::report::NodeState;

use crate::archives::{await_advice, await_archived, files, keep_keys, status};
use crate::backups::answers_at;
use crate::harness::{Cluster, Ledger, Signal, until};

pub const LOGS: [&str; 3] = ["log1", "log2", "log3"];
pub const PROJECTIONS: [&str; 3] = ["proj1", "proj2", "proj3"];
const TRIM: &str = "archive trim --keep-mib 0 --keys safe";

pub async fn begin(logs: usize, projections: usize) -> Cluster {
    let cluster = Cluster::up(logs, projections).await;
    cluster.sql("proj1", "CREATE TABLE rx (id TEXT PRIMARY KEY, drug TEXT)").await;
    cluster.sql("proj1", "INSERT INTO rx VALUES ('88-4410', 'warfarin')").await;
    cluster.sql("proj1", "CREATE TABLE filler (id UUID PRIMARY KEY, text TEXT)").await;
    cluster
}

/// Writes about that much, in few entries. Segments take 1, 4, 16 and then 64 MiB.
pub async fn fill(cluster: &Cluster, mib: usize) -> u64 {
    let sql = "INSERT INTO filler SELECT gen_random_uuid(), string_agg(gen_random_uuid()::text, '') \
               FROM generate_series(1, 15000)";
    for _ in 0..mib * 4 {
        cluster.sql("proj1", sql).await;
    }
    cluster.survey().await.commit_position().unwrap()
}

async fn floor(cluster: &Cluster, name: &str) -> u64 {
    cluster.counter(name, "daybook_log_floor_position").await
}

pub async fn await_floors(cluster: &Cluster, names: &[&str], least: u64) {
    for name in names {
        until("a floor to rise", async || (floor(cluster, name).await >= least).then_some(()))
            .await;
    }
}

fn segments(cluster: &Cluster, name: &str, kind: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.dir().join(name)).unwrap().map(|file| file.unwrap().path());
    let mut found: Vec<_> =
        files.filter(|it| it.extension().is_some_and(|it| it == kind)).collect();
    found.sort();
    found
}

fn has_first_entry(cluster: &Cluster, name: &str) -> bool {
    let mut files = ["sealed", "open"].into_iter().flat_map(|kind| segments(cluster, name, kind));
    files.any(|path| path.to_string_lossy().contains("/0000000000000001-"))
}

pub fn move_folder(cluster: &Cluster, from: &str, to: &str) {
    fs::rename(cluster.scratch().join(from), cluster.scratch().join(to)).unwrap();
}

pub async fn come_back_empty(cluster: &mut Cluster, names: &[&str]) {
    for name in names {
        cluster.signal(name, Signal::KILL).await;
        fs::remove_dir_all(cluster.dir().join(name)).unwrap();
    }
    names.iter().for_each(|name| cluster.start(name));
    cluster.await_whole().await;
}

#[tokio::test]
async fn answers_and_evidence_outlast_every_disk_that_had_the_entries() {
    let mut cluster = begin(3, 3).await;
    let ledger = Ledger::start(&cluster, &PROJECTIONS).await;
    ledger.await_progress().await;
    let early = cluster.survey().await.commit_position().unwrap();
    let answers = answers_at(&cluster, "proj1", early).await;
    let note = cluster.sql("proj1", "SELECT daybook.checkpoint()").await.rows.remove(0).remove(0);
    fs::write(cluster.scratch().join("early.txt"), note.unwrap()).unwrap();
    fill(&cluster, 8).await;
    cluster.run("archive set one two").await;
    keep_keys(&cluster, "safe");
    cluster.run(TRIM).await;
    await_floors(&cluster, &LOGS, early).await;

    // No archive is needed for a new replica to count, or for a write.
    move_folder(&cluster, "one", "one-away");
    move_folder(&cluster, "two", "two-away");
    for name in LOGS {
        come_back_empty(&mut cluster, &[name]).await;
        ledger.await_progress().await;
        assert!(floor(&cluster, name).await >= early && !has_first_entry(&cluster, name));
    }
    await_advice(&cluster, "log2 has stopped trimming").await;
    let (client, sql) = (cluster.connect("proj1").await, "SELECT count(*) FROM daybook.log");
    assert_eq!(daybook_client::run(&client, sql).await.unwrap_err().code(), Some("YD003"));
    assert_eq!(cluster.counter("log1", "daybook_log_damaged").await, 0);
    let record = ledger.stop().await;

    // One is enough to read from.
    move_folder(&cluster, "two-away", "two");
    come_back_empty(&mut cluster, &PROJECTIONS).await;
    assert!(answers_at(&cluster, "proj2", early).await == answers);
    record.check(&cluster).await;
    cluster.run(&format!("receipt --position {early} --out rx.json SELECT*FROM/**/rx")).await;
    cluster.run("backup --to saved").await;
    cluster.run("verify --data saved --keys safe --checkpoint early.txt").await;

    let head = cluster.dir().join("log1/tree-head");
    until("the tree to be saved", async || head.exists().then_some(())).await;
    cluster.signal("log1", Signal::TERM).await;
    let said =
        cluster.run("verify --data daybook-data/log1 --keys safe --checkpoint early.txt").await;
    assert!(said.contains("matches the checkpoints") && said.contains("its stored tree"), "{said}");
    cluster.run("receipt verify rx.json --keys safe --log daybook-data/log1").await;
    move_folder(&cluster, "daybook-data/log1", "alone");
    assert!(cluster.run("verify --data alone").await.contains("not checked: earlier entries"));
    cluster.expect_refusal("verify --data alone --checkpoint early.txt", "--archive-key").await;
    move_folder(&cluster, "two", "moved");
    cluster.expect_refusal("verify --data alone --keys safe", "cannot be checked").await;
    cluster.run("verify --data alone --keys safe --log moved").await;
}

#[tokio::test]
async fn trimming_needs_two_shared_archives_and_keys_off_the_site() {
    let mut cluster = begin(3, 1).await;
    keep_keys(&cluster, "stale");
    cluster.expect_refusal("archive rotate-key --keys stale", "has no archive").await;
    cluster.run("archive set one").await;
    keep_keys(&cluster, "safe");
    cluster.expect_refusal(TRIM, "needs two archives").await;
    cluster.run("archive set one two").await;
    cluster.run("archive rotate-key --keys safe").await;
    for command in ["archive trim --keep-mib 0", "archive rotate-key"] {
        cluster.expect_refusal(&format!("{command} --keys stale"), "they lack key").await;
        cluster.expect_refusal(&format!("{command} --keys daybook-data"), "own folder").await;
        cluster.expect_refusal(&format!("{command} --keys nowhere"), "there is no").await;
    }
    keep_keys(&cluster, "partial");
    fs::remove_file(cluster.scratch().join("partial/keys/operator/cluster.key")).unwrap();
    cluster.expect_refusal("archive trim --keep-mib 0 --keys partial", "would not restore").await;
    cluster.signal("log3", Signal::KILL).await;
    cluster.expect_refusal(TRIM, "log3 has not shown").await;
    assert!(status(&cluster).await["keep_mib"].is_null());
    cluster.start("log3");
    cluster.run("archive trim --keep-mib 7 --keys safe").await;
    until("the size", async || (status(&cluster).await["keep_mib"] == 7).then_some(())).await;
    for command in ["archive stop", "archive set one", "archive set one three"] {
        cluster.expect_refusal(command, "two must stay").await;
    }
}

#[tokio::test]
async fn archives_and_keys_are_replaced_and_a_restore_has_everything_and_does_not_trim() {
    let mut cluster = begin(1, 1).await;
    let ledger = Ledger::start(&cluster, &["proj1"]).await;
    ledger.await_progress().await;
    let record = ledger.stop().await;
    let early = cluster.survey().await.commit_position().unwrap();
    let answers = answers_at(&cluster, "proj1", early).await;
    fill(&cluster, 8).await;
    cluster.run("archive set one two").await;
    keep_keys(&cluster, "safe");
    keep_keys(&cluster, "stale");
    cluster.run(TRIM).await;
    await_floors(&cluster, &["log1"], early).await;
    cluster.run("archive rotate-key --keys safe").await;

    // One is lost, and no folder can be made there.
    move_folder(&cluster, "one", "lost");
    fs::write(cluster.scratch().join("one"), "").unwrap();
    cluster.run("archive set one two three").await;
    cluster.run("archive set two three").await;
    cluster.run("archive set two three four").await;
    cluster.run("archive set three four").await;
    move_folder(&cluster, "two", "left");
    cluster.signal("log1", Signal::KILL).await;
    cluster.start("log1");
    cluster.await_whole().await;
    assert!(answers_at(&cluster, "proj1", early).await == answers);

    await_archived(&cluster).await;
    cluster.kill_everything().await;
    fs::remove_dir_all(cluster.dir()).unwrap();
    let layout =
        format!("--dir daybook-data --logs 1 --projections 1 --base-port {}", cluster.base_port);
    let restore = |keys| format!("restore --from four --keys {keys} {layout}");
    cluster.expect_refusal(&restore("stale"), "not among those given").await;
    cluster.run(&restore("safe")).await;
    move_folder(&cluster, "three", "three-away");
    move_folder(&cluster, "four", "four-away");
    cluster.start_up("").await;
    cluster.run("archive set five six").await;
    await_archived(&cluster).await;
    assert!(answers_at(&cluster, "proj1", early).await == answers);
    record.check(&cluster).await;
    assert!(status(&cluster).await["keep_mib"].is_null() && has_first_entry(&cluster, "log1"));
}

#[tokio::test]
async fn a_lost_floor_is_damage_that_mends_itself() {
    let mut cluster = begin(3, 1).await;
    fill(&cluster, 8).await;
    cluster.run("archive set one two").await;
    keep_keys(&cluster, "safe");
    cluster.run(TRIM).await;
    await_floors(&cluster, &LOGS, 1).await;
    until("all to go", async || segments(&cluster, "log1", "sealed").is_empty().then_some(()))
        .await;
    let before = floor(&cluster, "log1").await;
    cluster.signal("log1", Signal::KILL).await;
    for name in ["floor", "floor-copy"] {
        cluster.run("verify --data daybook-data/log1").await;
        fs::remove_file(cluster.dir().join("log1").join(name)).unwrap();
    }
    cluster.expect_refusal("verify --data daybook-data/log1", "damaged at position 1").await;
    cluster.start("log1");
    cluster.await_state("log1", NodeState::Serving).await;
    await_floors(&cluster, &["log1"], before).await;
}

#[tokio::test]
async fn a_restore_may_leave_the_log_in_the_archive_until_it_has_two_of_its_own() {
    let mut cluster = begin(1, 2).await;
    let ledger = Ledger::start(&cluster, &["proj1"]).await;
    ledger.await_progress().await;
    let record = ledger.stop().await;
    let early = cluster.survey().await.commit_position().unwrap();
    let answers = answers_at(&cluster, "proj1", early).await;
    // Each new uploader ends a part.
    let is_part = |path: &Path| path.to_string_lossy().contains("/part-");
    until("four parts", async || {
        cluster.kill_everything().await;
        cluster.start_up("").await;
        cluster.run("archive set one").await;
        await_archived(&cluster).await;
        let saved = fs::read_dir(cluster.scratch().join("one")).unwrap();
        (saved.filter(|it| is_part(&it.as_ref().unwrap().path())).count() >= 4).then_some(())
    })
    .await;
    cluster.run("archive stop").await;
    cluster.run("archive set one").await;
    await_archived(&cluster).await;
    cluster.run("archive snapshot").await;
    keep_keys(&cluster, "old");
    cluster.kill_everything().await;
    fs::remove_dir_all(cluster.dir()).unwrap();

    // It does not read the second part.
    let saved = files(&cluster.scratch().join("one"));
    let mut parts = saved.iter().filter(|(path, _)| is_part(path));
    let (second, bytes) = parts.nth(1).unwrap();
    fs::remove_file(second).unwrap();
    let restore = format!(
        "restore --from one --keys old --dir daybook-data --logs 3 --projections 1 --base-port {}",
        cluster.base_port
    );
    cluster.expect_refusal(&restore, "is missing").await;
    cluster.run(&format!("{restore} --leave-log")).await;
    cluster.start_up("").await;
    record.check(&cluster).await;
    let (client, sql) = (cluster.connect("proj1").await, "SELECT count(*) FROM daybook.log");
    assert_eq!(daybook_client::run(&client, sql).await.unwrap_err().code(), Some("YD003"));
    fs::write(second, bytes).unwrap();

    for name in LOGS {
        come_back_empty(&mut cluster, &[name]).await;
        assert!(!has_first_entry(&cluster, name));
    }
    assert!(answers_at(&cluster, "proj1", early).await == answers);
    cluster.signal("log1", Signal::TERM).await;
    cluster.run("verify --data daybook-data/log1 --keys old").await;
    cluster.start("log1");
    let filled = fill(&cluster, 1).await;
    fill(&cluster, 7).await;
    cluster.run("archive set two three").await;
    await_archived(&cluster).await;
    await_advice(&cluster, "depend on the old cluster's archive").await;
    keep_keys(&cluster, "safe");
    cluster.run(TRIM).await;
    await_floors(&cluster, &LOGS, filled).await;
    until("no advice", async || status(&cluster).await["advice"][0].is_null().then_some(())).await;
    assert!(files(&cluster.scratch().join("one")) == saved, "it wrote to its parent's archive");

    fs::remove_dir_all(cluster.scratch().join("one")).unwrap();
    for name in ["log1", "log2", "log3", "proj1"] {
        come_back_empty(&mut cluster, &[name]).await;
    }
    assert!(answers_at(&cluster, "proj1", early).await == answers);
    assert_eq!(cluster.counter("log1", "daybook_log_needs_parent").await, 0);
}
