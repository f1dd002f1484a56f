//! Snapshots in folders. `tests/s3` has the same for a bucket.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use daybook_archive::{Archive, Place};
use daybook_backup::operators_keys;

use crate::archives::{await_advice, await_archived, files, keep_keys, status};
use crate::backups::answers_at;
use crate::harness::{Cluster, Ledger, Signal, until};

const PROJECTIONS: [&str; 3] = ["proj1", "proj2", "proj3"];

async fn position(cluster: &Cluster) -> u64 {
    status(cluster).await["snapshot_position"].as_u64().unwrap()
}

/// Returns its position, which covers every earlier write.
pub async fn take_snapshot(cluster: &Cluster) -> u64 {
    let commit = cluster.survey().await.commit_position().unwrap();
    cluster.run("archive snapshot").await;
    let position = position(cluster).await;
    assert!(position >= commit);
    position
}

pub fn names(cluster: &Cluster, folder: &str) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.scratch().join(folder)).into_iter().flatten();
    let mut names: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    names.retain(|name| !name.to_string_lossy().contains('#'));
    names.sort();
    names
}

/// About 10 MB that do not compress, so that a file has several pieces.
pub async fn fill(cluster: &Cluster) {
    cluster.sql("proj1", "CREATE TABLE rx (id TEXT PRIMARY KEY, drug TEXT)").await;
    let noise = "md5(n::text) || md5((-n)::text) || md5((n * 1.5)::text) || md5((n * 2.5)::text)";
    let insert =
        format!("INSERT INTO rx SELECT 'warfarin' || n, {noise} FROM generate_series(1, 60000) n");
    cluster.sql("proj1", &insert).await;
    cluster.sql("proj1", "DELETE FROM rx WHERE id >= 'warfarin2'").await;
}

#[tokio::test]
async fn snapshots_go_on_under_load_as_each_node_dies_and_copy_only_what_is_new() {
    let mut cluster = Cluster::up(3, 3).await;
    cluster.expect_refusal("archive snapshot", "has no archive").await;
    fill(&cluster).await;
    cluster.run("archive set one two").await;
    assert_eq!(position(&cluster).await, 0);
    take_snapshot(&cluster).await;
    let size =
        || files(&cluster.scratch().join("one/store")).iter().map(|it| it.1.len()).sum::<usize>();
    let first = size();
    take_snapshot(&cluster).await;
    assert!(first > 4 << 20 && size() < first + first / 10, "{first} and then {}", size());

    let ledger = Ledger::start(&cluster, &PROJECTIONS).await;
    for name in [&cluster.leader().await, "proj1", "proj2"] {
        let before = names(&cluster, "one/store");
        let asking = cluster.command("archive snapshot").spawn().unwrap();
        let has_begun =
            async || (names(&cluster, "one/store").last() > before.last()).then_some(());
        until("a piece to be published", has_begun).await;
        cluster.signal(name, Signal::KILL).await;
        assert!(asking.wait_with_output().await.unwrap().status.success(), "without {name}");
        cluster.start(name);
        cluster.await_whole().await;
    }
    take_snapshot(&cluster).await;
    ledger.stop().await.check(&cluster).await;
    assert!(status(&cluster).await["advice"][0].is_null());
    assert!(cluster.counter("proj3", "daybook_archive_snapshot_position").await > 0);
    let is_plain = |bytes: &[u8]| bytes.windows(8).any(|it| it == b"warfarin");
    assert!(!files(&cluster.scratch().join("two/store")).iter().any(|it| is_plain(&it.1)));
    assert!(!files(&cluster.scratch().join("two/snapshots")).iter().any(|it| is_plain(&it.1)));
}

#[tokio::test]
async fn one_projection_takes_none_and_with_a_second_they_come_by_themselves() {
    let mut cluster = Cluster::up(1, 1).await;
    cluster.run("archive set one").await;
    let ledger = Ledger::start(&cluster, &PROJECTIONS[..1]).await;
    let is_long = async || cluster.survey().await.commit_position().filter(|&it| it > 1000);
    until("a thousand entries", is_long).await;
    ledger.stop().await;
    cluster.expect_refusal("archive snapshot", "member add").await;
    assert!(names(&cluster, "one/store").is_empty());

    cluster.run(&format!("member add 127.0.0.1:{}", cluster.base_port + 1)).await;
    cluster.start("proj2");
    cluster.await_whole().await;
    until("a snapshot", async || (position(&cluster).await > 1000).then_some(())).await;
}

#[tokio::test]
async fn a_snapshot_that_would_rest_on_a_lost_file_is_rejected_and_made_afresh() {
    let cluster = Cluster::up(1, 2).await;
    fill(&cluster).await;
    cluster.run("archive set one").await;
    take_snapshot(&cluster).await;
    let largest =
        names(&cluster, "one/store").into_iter().max_by_key(|it| it.metadata().unwrap().len());
    fs::remove_file(largest.unwrap()).unwrap();
    tokio::join!(take_snapshot(&cluster), await_advice(&cluster, "is missing"));
    assert!(status(&cluster).await["advice"][0].is_null());
}

#[tokio::test]
async fn a_lost_site_comes_back_the_same_from_a_snapshot_from_an_older_one_and_by_replay() {
    let mut cluster = Cluster::up(1, 2).await;
    fill(&cluster).await;
    cluster.run("archive set one").await;
    keep_keys(&cluster, "old");
    let (ledger, mut answers, mut snapshots) =
        (Ledger::start(&cluster, &PROJECTIONS[..2]).await, vec![], vec![]);
    for _ in 0..2 {
        ledger.await_progress().await;
        let position = take_snapshot(&cluster).await;
        snapshots.push((position, await_archived(&cluster).await));
    }
    let promised = await_archived(&cluster).await;
    for position in [snapshots[0].0, snapshots[1].0, snapshots[1].0 + 1, promised] {
        answers.push((position, answers_at(&cluster, "proj1", position).await));
    }
    let authority = fs::read(cluster.home().ca_path()).unwrap();
    cluster.kill_everything().await;
    fs::remove_dir_all(cluster.dir()).unwrap();
    let record = ledger.stop().await;

    let layout = format!("--logs 1 --projections 2 --base-port {}", cluster.base_port);
    let restore = format!("restore --from one --keys old --dir daybook-data {layout}");
    cluster.expect_refusal(&format!("{restore} --keep-ca"), "copy the cluster's ca.crt").await;
    fs::write(cluster.scratch().join("old/keys/ca.crt"), &authority).unwrap();
    let (older, newest) = (Some(snapshots[0].0), Some(snapshots[1].0));
    assert!(cluster.run("verify --data one --keys old").await.contains("snapshot of position"));
    let mut check = async |flags: &str, damaged: Option<PathBuf>, start: Option<u64>| {
        if let Some(piece) = damaged {
            fs::write(piece, "decayed").unwrap();
            cluster.expect_refusal("verify --data one --keys old", "store/").await;
        }
        let before = files(&cluster.scratch().join("one"));
        let said = cluster.run(&format!("{restore} {flags}")).await;
        let number =
            |words| Some(said.split_once(words)?.1.lines().next()?.parse::<u64>().unwrap());
        assert_eq!(number("snapshot of position "), start, "{flags}: {said}");
        let end = said.rsplit_once(" to position ").and_then(|it| it.1.lines().next());
        let end: u64 = end.unwrap().parse().unwrap();
        assert_eq!(fs::read(cluster.home().ca_path()).unwrap() == authority, flags == "--keep-ca");
        cluster.run("verify --data daybook-data/proj2 --log daybook-data/log1").await;
        cluster.start_up("").await;
        for (position, then) in answers.iter().filter(|it| it.0 <= end) {
            assert!(answers_at(&cluster, "proj2", *position).await == *then, "at {position}");
        }
        if !flags.starts_with("--position") {
            let mut record = record.clone();
            record.acknowledged.retain(|_, position| *position <= end);
            record.check(&cluster).await;
        }
        assert_eq!(position(&cluster).await, 0);
        cluster.kill_everything().await;
        fs::remove_dir_all(cluster.dir()).unwrap();
        assert!(before == files(&cluster.scratch().join("one")));
        names(&cluster, "one/store")
    };
    check("--keep-ca", None, newest).await;
    check("--replay", None, None).await;
    // The newest is of this very position, but is named only after it.
    let pieces = check(&format!("--position {}", snapshots[1].0), None, older).await;
    let of_newest =
        pieces.iter().rfind(|it| it.to_string_lossy().contains("-00000000000000000002-"));
    check("", of_newest.cloned(), older).await;
    let shared = pieces.into_iter().max_by_key(|it| it.metadata().unwrap().len());
    check("", shared, None).await;
}

#[tokio::test]
async fn old_snapshots_are_deleted_while_drills_go_on_and_the_last_two_stay_whole() {
    let mut cluster = Cluster::up(1, 3).await;
    fill(&cluster).await;
    cluster.run("archive set one").await;
    let ledger = Ledger::start(&cluster, &PROJECTIONS[1..]).await;
    take_snapshot(&cluster).await;
    let first = names(&cluster, "one/store");
    // Another publisher shares few files with this one.
    cluster.signal("proj1", Signal::KILL).await;
    let older = take_snapshot(&cluster).await;
    let is_older_named = await_archived(&cluster).await;
    let newest = take_snapshot(&cluster).await;
    ledger.stop().await;
    cluster.start("proj1");
    assert!(first.iter().all(|it| it.exists()));

    let (folder, keys) = (cluster.scratch().join("one"), operators_keys(&cluster.home()).unwrap());
    let list = move || {
        let archive = Archive::open(Place::open(&folder).unwrap(), keys).unwrap();
        let kept = archive.snapshots(archive.last().unwrap().after.position).unwrap().take(2);
        let manifests: Vec<_> =
            kept.map(|it| archive.manifest(&it.unwrap().named).unwrap()).collect();
        let pieces = manifests.iter().flat_map(|it| it.piece_names()).map(|it| folder.join(it));
        Vec::from_iter(pieces.collect::<BTreeSet<_>>())
    };
    let needed = std::thread::spawn(list).join().unwrap();
    assert!(first.iter().any(|it| !needed.contains(it)), "no piece is due to be deleted");

    let drill = async |flags: &str, start: u64| {
        let restore = format!(
            "restore --from one --keys daybook-data --dir drill --logs 1 --projections 1 {flags}"
        );
        assert!(cluster.run(&restore).await.contains(&format!("snapshot of position {start}\n")));
        cluster.run("verify --data drill/proj1 --log drill/log1").await;
        fs::remove_dir_all(cluster.scratch().join("drill")).unwrap();
    };
    until("the first snapshot to go", async || {
        drill("", newest).await;
        let is_tidy = names(&cluster, "one/store") == needed;
        (is_tidy && names(&cluster, "one/snapshots").len() == 2).then_some(())
    })
    .await;
    drill("", newest).await;
    drill(&format!("--position {is_older_named}"), older).await;
}
