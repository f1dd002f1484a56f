//! Projections that cache.

use std::fs;
use std::time::Duration;

use daybook_client::{Client, ClientError, Rows};
use daybook_node::report::{CacheReport, NodeState};

use crate::archives::{await_advice, files, status};
use crate::backups::answers_at;
use crate::harness::{Cluster, Ledger, Signal, until};
use crate::snapshots::{fill, names, take_snapshot};

const FULL: [&str; 3] = ["proj1", "proj2", "proj3"];
const ALL_DRUGS: &str =
    "SELECT count(*), md5(string_agg(drug, '' ORDER BY id, _position)) FROM history('rx')";

/// With a store of several times what it keeps.
async fn with_cache(logs: usize, archives: &str) -> Cluster {
    let mut cluster = Cluster::up(logs, 3).await;
    fill(&cluster).await;
    cluster.run(&format!("archive set {archives}")).await;
    add_cache(&mut cluster, 4).await;
    cluster
}

async fn add_cache(cluster: &mut Cluster, number: u16) {
    let port = cluster.base_port + number - 1;
    cluster.run(&format!("member add 127.0.0.1:{port} --cache-mib 1")).await;
    restart(cluster, &format!("proj{number}")).await;
}

async fn restart(cluster: &mut Cluster, name: &str) {
    cluster.start(name);
    cluster.await_state(name, NodeState::Serving).await;
}

async fn cache(cluster: &Cluster, name: &str) -> CacheReport {
    let report = cluster.await_state(name, NodeState::Serving).await;
    report.projection().unwrap().cache.clone().expect("it caches")
}

async fn adopt_new_snapshot(cluster: &Cluster, name: &str) {
    let position = take_snapshot(cluster).await;
    let has_it = async || (cache(cluster, name).await.snapshot_position >= position).then_some(());
    until("the snapshot to be adopted", has_it).await;
}

async fn assert_same_drugs(cluster: &Cluster, name: &str) {
    assert_eq!(cluster.sql(name, ALL_DRUGS).await.rows, cluster.sql("proj3", ALL_DRUGS).await.rows);
}

async fn query(client: &Client, sql: &str) -> Result<Rows, ClientError> {
    daybook_client::run(client, sql).await.map(|mut results| results.pop().unwrap())
}

fn store_bytes(cluster: &Cluster, name: &str) -> u64 {
    let files = fs::read_dir(cluster.dir().join(name)).unwrap().map(|it| it.unwrap().path());
    let files =
        files.filter(|it| it.ends_with("cache") || it.extension().is_some_and(|it| it == "run"));
    files.flat_map(|it| it.metadata()).map(|it| it.len()).sum()
}

#[tokio::test]
async fn caches_give_the_same_answers_from_a_small_disk_as_each_node_dies() {
    let mut cluster = with_cache(3, "one").await;
    add_cache(&mut cluster, 5).await;
    assert_same_drugs(&cluster, "proj4").await;
    assert!(cache(&cluster, "proj4").await.peer_fetches > 0);

    let ledger = Ledger::start(&cluster, &["proj4", "proj5", "proj3"]).await;
    let leader = cluster.leader().await;
    for (name, is_emptied) in [("proj4", false), ("proj5", true), (&leader, false), ("proj1", true)]
    {
        ledger.await_progress().await;
        let position = cluster.survey().await.commit_position().unwrap();
        adopt_new_snapshot(&cluster, "proj4").await;
        cluster.signal(name, Signal::KILL).await;
        if is_emptied {
            fs::remove_dir_all(cluster.dir().join(name)).unwrap();
        }
        ledger.await_progress().await;
        restart(&mut cluster, name).await;
        let wanted = answers_at(&cluster, "proj3", position).await;
        for name in ["proj4", "proj5", "proj1"] {
            assert!(answers_at(&cluster, name, position).await == wanted, "{name} at {position}");
        }
    }
    let record = ledger.stop().await;
    record.assert_only_dropped_connections();
    record.check(&cluster).await;
    adopt_new_snapshot(&cluster, "proj4").await;
    let is_small = async || {
        (store_bytes(&cluster, "proj4") * 3 < store_bytes(&cluster, "proj3")).then_some(())
    };
    until("its own runs to go", is_small).await;
    assert!(cluster.dir().join("proj4/cache").metadata().unwrap().len() <= 1 << 20);
    assert_eq!(cluster.counter("proj4", "daybook_cache_wrong_reads_total").await, 0);
    until("all to be well", async || {
        cluster.run("status").await.contains("All is well").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_failed_or_wrong_fetch_gives_yd003_and_is_not_damage() {
    let mut cluster = with_cache(1, "one").await;
    let wanted = cluster.sql("proj3", ALL_DRUGS).await.rows;
    for name in FULL {
        cluster.signal(name, Signal::KILL).await;
    }
    // It needs no peer to start again, or to read.
    cluster.signal("proj4", Signal::KILL).await;
    restart(&mut cluster, "proj4").await;
    let client = cluster.connect("proj4").await;
    assert_eq!(query(&client, ALL_DRUGS).await.unwrap().rows, wanted);
    assert!(cache(&cluster, "proj4").await.archive_fetches > 0);

    let pieces = files(&cluster.scratch().join("one/store"));
    for fault in ["missing", "cut", "swapped"] {
        for (number, (path, bytes)) in pieces.iter().enumerate() {
            match fault {
                "missing" => fs::remove_file(path),
                "cut" => fs::write(path, &bytes[..bytes.len() / 2]),
                _ => fs::write(path, &pieces[(number + 1) % pieces.len()].1),
            }
            .unwrap();
        }
        let error = query(&client, ALL_DRUGS).await.unwrap_err();
        assert_eq!(error.code(), Some("YD003"), "{fault}: {error}");
        assert!(cache(&cluster, "proj4").await.problem.is_some());
    }
    // Decay is mended from the parity.
    for (path, mut bytes) in pieces {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    assert_eq!(query(&client, ALL_DRUGS).await.unwrap().rows, wanted);
    until("the problem to end", async || {
        cache(&cluster, "proj4").await.problem.is_none().then_some(())
    })
    .await;
    assert_eq!(cluster.counter("proj4", "daybook_store_damage_total").await, 0);
    assert!(!cluster.dir().join("proj4/repair").exists());
}

#[tokio::test]
async fn decayed_pages_are_fetched_again_and_a_damaged_own_file_makes_it_start_again() {
    let mut cluster = with_cache(1, "one").await;
    // A scan of the whole table may evict each decayed page before it gets there.
    let some = "SELECT * FROM rx WHERE id < 'warfarin11'";
    let is_kept = async || {
        let fetches = |it: CacheReport| it.peer_fetches + it.archive_fetches;
        let before = fetches(cache(&cluster, "proj4").await);
        cluster.sql("proj4", some).await;
        (fetches(cache(&cluster, "proj4").await) == before).then_some(())
    };
    until("those rows to be kept", is_kept).await;
    fs::write(cluster.dir().join("proj4/cache"), vec![7; 1 << 20]).unwrap();
    assert!(cluster.sql("proj4", some).await.rows == cluster.sql("proj3", some).await.rows);
    assert_same_drugs(&cluster, "proj4").await;
    assert!(cache(&cluster, "proj4").await.wrong_reads > 0);
    assert_eq!(cluster.counter("proj4", "daybook_store_damage_total").await, 0);

    for lost in [".run", "manifest"] {
        cluster.sql("proj4", "UPDATE rx SET drug = drug || '!' WHERE id < 'warfarin11'").await;
        cluster.signal("proj4", Signal::TERM).await;
        let mut own = files(&cluster.dir().join("proj4"));
        own.retain(|it| it.0.to_string_lossy().ends_with(lost));
        assert!(!own.is_empty());
        own.iter().for_each(|it| fs::write(&it.0, "decayed").unwrap());
        restart(&mut cluster, "proj4").await;
        assert_same_drugs(&cluster, "proj4").await;
        assert!(store_bytes(&cluster, "proj4") * 2 < store_bytes(&cluster, "proj3"));
    }
}

#[tokio::test]
async fn it_moves_to_another_archive_when_its_own_is_lost_or_dropped() {
    let cluster = with_cache(1, "one two").await;
    adopt_new_snapshot(&cluster, "proj4").await;
    let lost = cache(&cluster, "proj4").await.archive.unwrap();
    let client = cluster.connect("proj4").await;
    cluster.signal("proj1", Signal::KILL).await;
    fs::rename(&lost, cluster.scratch().join("lost")).unwrap();
    assert_eq!(query(&client, ALL_DRUGS).await.unwrap_err().code(), Some("YD003"));
    let moves = async |from: &str| {
        until("a move", async || cache(&cluster, "proj4").await.archive.filter(|it| it != from))
            .await
    };
    let second = moves(&lost).await;
    assert_same_drugs(&cluster, "proj4").await;

    cluster.run("archive set three").await;
    assert!(moves(&second).await.ends_with("three"));
    fs::remove_dir_all(second).unwrap();
    cluster.signal("proj2", Signal::KILL).await;
    assert_same_drugs(&cluster, "proj4").await;
    assert!(status(&cluster).await["advice"][0].is_null());
}

#[tokio::test]
async fn a_reader_keeps_its_snapshot_and_a_cache_that_was_away_finds_a_new_one() {
    let mut cluster = with_cache(1, "one").await;
    add_cache(&mut cluster, 5).await;
    adopt_new_snapshot(&cluster, "proj5").await;
    cluster.signal("proj5", Signal::KILL).await;
    let unread = names(&cluster, "one/snapshots").pop().unwrap();
    adopt_new_snapshot(&cluster, "proj4").await;
    let read = names(&cluster, "one/snapshots").pop().unwrap();

    let (reader, all) = (cluster.connect("proj4").await, "SELECT id, drug FROM history('rx')");
    let wanted = cluster.sql("proj3", all).await.rows;
    query(&reader, &format!("BEGIN READ ONLY; DECLARE drugs CURSOR FOR {all}")).await.unwrap();
    let mut rows = query(&reader, "FETCH 1 FROM drugs").await.unwrap().rows;
    // Another publisher's snapshots share nothing with that one, and no peer has its files.
    cluster.signal("proj1", Signal::KILL).await;
    adopt_new_snapshot(&cluster, "proj4").await;
    let later = names(&cluster, "one/snapshots").pop().unwrap();
    for _ in 0..2 {
        adopt_new_snapshot(&cluster, "proj4").await;
    }
    for _ in 0..30 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        rows.extend(query(&reader, "FETCH 1 FROM drugs").await.unwrap().rows);
    }
    until("the others to be deleted", async || (!unread.exists() && !later.exists()).then_some(()))
        .await;
    assert!(read.exists());
    rows.extend(query(&reader, "FETCH ALL FROM drugs").await.unwrap().rows);
    assert!(rows == wanted);
    drop(reader);

    restart(&mut cluster, "proj5").await;
    let newest = cache(&cluster, "proj4").await.snapshot_position;
    until("a new snapshot", async || {
        (cache(&cluster, "proj5").await.snapshot_position == newest).then_some(())
    })
    .await;
    assert_same_drugs(&cluster, "proj5").await;
}

#[tokio::test]
async fn a_cache_never_counts_as_a_full_projection() {
    let mut cluster = Cluster::up(1, 2).await;
    let address = |number: u16| format!("127.0.0.1:{}", cluster.base_port + number - 1);
    let (third, fourth) = (address(3), address(4));
    cluster.expect_refusal(&format!("member add {third} --cache-mib 1"), "needs 3").await;
    cluster.run(&format!("member add {third}")).await;
    restart(&mut cluster, "proj3").await;
    cluster.expect_refusal(&format!("member add {fourth} --cache-mib 0"), "1..=1048576").await;
    cluster.expect_refusal(&format!("member add {fourth} --cache-mib 1"), "archive set").await;
    fill(&cluster).await;
    cluster.run("archive set one").await;
    add_cache(&mut cluster, 4).await;
    cluster.expect_refusal("member remove proj2", "need 3").await;
    cluster.expect_refusal("archive stop", "member remove").await;
    assert!(cluster.run("member list").await.contains("1 MiB"));

    // One that is replaced still caches, even if it keeps a disk that has only the old key's loan.
    cluster.signal("proj4", Signal::TERM).await;
    cluster.expect_refusal("verify --data daybook-data/proj4", "caching projection").await;
    cluster.run(&format!("member replace proj4 {fourth}")).await;
    restart(&mut cluster, "proj4").await;
    assert_eq!(cache(&cluster, "proj4").await.limit_bytes, 1 << 20);
    assert_same_drugs(&cluster, "proj4").await;

    // Beside a cache alone, a full projection has nobody to copy, to compare with, or to confirm it.
    for name in FULL {
        cluster.signal(name, Signal::KILL).await;
    }
    fs::remove_dir_all(cluster.dir().join("proj3")).unwrap();
    restart(&mut cluster, "proj3").await;
    assert_same_drugs(&cluster, "proj4").await;
    let (before, asking) =
        (names(&cluster, "one/snapshots"), cluster.command("archive snapshot").spawn());
    let is_alone =
        async || (cluster.counter("proj3", "daybook_comparison_unable").await == 1).then_some(());
    until("it to lack a peer", is_alone).await;
    assert_eq!(cluster.counter("proj3", "daybook_comparison_items_total").await, 0);
    assert_eq!(names(&cluster, "one/snapshots"), before);
    drop(asking);

    fs::rename(cluster.scratch().join("one/store"), cluster.scratch().join("lost")).unwrap();
    query(&cluster.connect("proj4").await, ALL_DRUGS).await.unwrap_err();
    await_advice(&cluster, "proj4 caches, and cannot read").await;
    cluster.run("member remove proj4").await;
    cluster.run("member remove proj2").await;
    cluster.run("archive stop").await;
}
