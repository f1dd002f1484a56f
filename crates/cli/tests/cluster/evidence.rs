//! Proofs, receipts, `verify` and the standing comparison, on real processes and folders.

use std::fs;
use std::sync::Arc;

use daybook_cluster::{Authority, Home};
use daybook_disk::RealDisk;
use daybook_evidence::compare::Finding;
use daybook_evidence::{LogCopy, LogFolder};
use daybook_format::{Batch, Hash, Tip};
use daybook_node::report::NodeState;
use daybook_proof::{Checkpoint, Frontier, TreeFiles, Walk};
use daybook_store::{Options, Store};

use crate::harness::{Cluster, Ledger, Signal, until};

async fn value(cluster: &Cluster, name: &str, sql: &str) -> String {
    cluster.sql(name, sql).await.rows.remove(0).remove(0).unwrap()
}

/// Returns the position of the one prescription.
async fn prescribe(cluster: &Cluster) -> String {
    cluster.sql("proj1", "CREATE TABLE rx (id TEXT PRIMARY KEY, drug TEXT)").await;
    value(cluster, "proj1", "INSERT INTO rx VALUES ('88-4410', 'warfarin') RETURNING _position")
        .await
}

/// Comments stand for spaces, so that it is one word of a command.
const QUERY: &str = "SELECT/**/drug/**/FROM/**/rx/**/WHERE/**/id=$1 88-4410";

fn swap_drug(bytes: &mut [u8]) -> Option<usize> {
    let at = bytes.windows(8).position(|word| word == b"warfarin")?;
    bytes[at..at + 8].copy_from_slice(b"morphine");
    Some(at)
}

#[tokio::test]
async fn a_receipt_outlives_the_horizon_and_needs_the_callers_privileges() {
    let cluster = Cluster::up(1, 3).await;
    let position = prescribe(&cluster).await;
    let later =
        value(&cluster, "proj2", "UPDATE rx SET drug = 'aspirin' RETURNING _position").await;
    cluster.run(&format!("receipt --position {position} --out rx.json {QUERY}")).await;
    fs::write(cluster.scratch().join("keys.txt"), cluster.run("receipt keys").await).unwrap();

    cluster.sql("proj1", "CREATE ROLE clerk LOGIN PASSWORD 'secret'").await;
    let admin = fs::read_to_string(cluster.home().admin_url_path()).unwrap();
    let clerk = format!("postgresql://clerk:secret@{}", admin.split_once('@').unwrap().1.trim());
    cluster.expect_refusal(&format!("receipt --url {clerk} {QUERY}"), "42501").await;
    cluster.sql("proj1", "GRANT SELECT ON rx TO clerk").await;
    assert!(cluster.run(&format!("receipt --url {clerk} {QUERY}")).await.contains("\"clerk\""));
    cluster.sql("proj1", "REVOKE SELECT ON rx FROM clerk").await;
    cluster
        .expect_refusal(&format!("receipt --url {clerk} --position {later} {QUERY}"), "42501")
        .await;

    cluster.sql("proj1", &format!("CALL daybook.advance_horizon({later})")).await;
    cluster.expect_refusal(&format!("receipt --position {position} {QUERY}"), "YD002").await;
    cluster.expect_refusal(&format!("receipt --position 999999 {QUERY}"), "YD001").await;
    cluster.expect_refusal("receipt DELETE/**/FROM/**/rx", "0A000").await;
    cluster.signal("proj3", Signal::TERM).await;
    cluster.expect_refusal(&format!("receipt {QUERY}"), "only 2 of the 3").await;

    let verify = "receipt verify rx.json --keys keys.txt --log daybook-data/log1";
    cluster.expect_refusal(verify, "a node is running").await;
    cluster.signal("log1", Signal::TERM).await;
    let said = cluster.run(verify).await;
    assert!(said.contains("warfarin") && said.contains("gives the same answer"), "{said}");

    // A restored cluster has new keys for its projections, and still vouches for the old ones'.
    let heir = Home::in_folder(&cluster.scratch().join("heir")).unwrap();
    let old = daybook_cluster::Ancestor {
        home: &cluster.home(),
        keeps_authority: false,
        keeps_secrets: true,
    };
    let config = Authority::found(&heir, &cluster.config().layout(), Some(old));
    heir.save_config(&config.unwrap()).unwrap();
    cluster.run("receipt verify rx.json --keys heir/cluster.toml --signers 3").await;

    let path = cluster.scratch().join("rx.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("warfarin", "morphine")).unwrap();
    cluster.expect_refusal(verify, "`answer` is not what the projections signed").await;
}

#[tokio::test]
async fn checkpoints_under_load_and_crashes_all_hold_on_every_replica() {
    let mut cluster = Cluster::up(3, 2).await;
    let ledger = Ledger::start(&cluster, &["proj1", "proj2"]).await;
    let mut kept = String::new();
    for (round, victim) in ["log1", "log2", "log3"].into_iter().enumerate() {
        cluster.signal(victim, Signal::KILL).await;
        ledger.await_progress().await;
        let note = value(&cluster, "proj1", "SELECT * FROM daybook.checkpoint()").await;
        fs::write(cluster.scratch().join(format!("{round}.txt")), note).unwrap();
        kept += &format!(" --checkpoint {round}.txt");
        if round == 1 {
            fs::remove_dir_all(cluster.dir().join(victim)).unwrap();
        }
        cluster.start(victim);
        cluster.await_whole().await;
    }
    ledger.await_progress().await;
    ledger.stop().await;

    let client = cluster.connect("proj2").await;
    for (call, code) in [
        ("checkpoint(99999999)", "YD001"),
        ("inclusion_proof(1, 99999999)", "YD001"),
        ("inclusion_proof(0, 5)", "22023"),
        ("consistency_proof(6, 5)", "22023"),
        ("consistency_proof(NULL, 5)", "22023"),
    ] {
        let outcome = daybook_client::run(&client, &format!("SELECT * FROM daybook.{call}")).await;
        assert_eq!(outcome.unwrap_err().code(), Some(code), "{call}");
    }

    for name in ["log1", "log2", "log3"] {
        cluster.signal(name, Signal::TERM).await;
        let keys = "--keys daybook-data/cluster.toml";
        let said = cluster.run(&format!("verify --data daybook-data/{name} {keys}{kept}")).await;
        assert!(said.contains("matches the checkpoints"), "{said}");
    }
}

/// Stops a replica, and flips a bit of the last leaf in its saved tree under a good checksum.
async fn restart_with_a_wrong_tree(cluster: &mut Cluster, name: &str) {
    let path = cluster.dir().join(name).join(TreeFiles::HEAD);
    until("the tree to be saved", async || path.exists().then_some(())).await;
    cluster.signal(name, Signal::TERM).await;
    let mut head = fs::read(&path).unwrap();
    let (content, checksum) = head.split_last_chunk_mut().unwrap();
    *content.last_mut().unwrap() ^= 1;
    *checksum = xxhash_rust::xxh3::xxh3_64(content).to_le_bytes();
    fs::write(&path, head).unwrap();
    cluster.start(name);
    cluster.await_state(name, NodeState::Serving).await;
}

async fn expect_true_checkpoint(cluster: &Cluster, name: &str) {
    let note = value(cluster, name, "SELECT daybook.checkpoint()").await;
    let Checkpoint { size, root, .. } = Checkpoint::unchecked(&note).unwrap();
    let sql = format!("SELECT encode(bytes, 'hex') FROM daybook.log WHERE position <= {size}");
    let mut edge = Frontier::default();
    for row in cluster.sql(name, &sql).await.rows {
        edge.push(Hash::leaf(&hex::decode(row[0].as_ref().unwrap()).unwrap()), |_, _| {});
    }
    assert_eq!(root, edge.root(), "{name} gave a false root");
}

#[tokio::test]
async fn a_wrong_tree_signs_nothing_and_is_named_and_made_again() {
    for (logs, victim) in [(3, "log2"), (1, "log1")] {
        let mut cluster = Cluster::up(logs, 3).await;
        prescribe(&cluster).await;
        restart_with_a_wrong_tree(&mut cluster, victim).await;
        // With one other replica left, no third tree can settle it.
        if logs == 3 {
            cluster.signal("log3", Signal::TERM).await;
        }
        for name in ["proj1", "proj2", "proj3"] {
            expect_true_checkpoint(&cluster, name).await;
        }
        let named = format!("{victim}'s Merkle tree was wrong");
        let mut status = String::new();
        until("status to name it", async || {
            let output = cluster.command("status").output().await.unwrap();
            status = String::from_utf8(output.stdout).unwrap();
            (status.contains(&named) && status.contains("has made the tree again")).then_some(())
        })
        .await;
        assert_eq!(status.matches("Merkle").count(), 1, "{status}");
    }
}

#[tokio::test]
async fn a_lone_survivor_with_a_wrong_tree_is_still_backed_up() {
    let mut cluster = Cluster::up(3, 1).await;
    prescribe(&cluster).await;
    // Without projections, nobody finds the fault before the backup does.
    cluster.signal("proj1", Signal::TERM).await;
    restart_with_a_wrong_tree(&mut cluster, "log1").await;
    for name in ["log2", "log3"] {
        cluster.signal(name, Signal::KILL).await;
    }
    cluster.expect_refusal("backup --to saved", "the backup is good, but may lack").await;
    cluster.run("verify --data saved --keys daybook-data/cluster.toml").await;
}

#[tokio::test]
async fn a_frame_that_is_edited_under_a_new_checksum_is_named() {
    let cluster = Cluster::up(3, 1).await;
    let position = prescribe(&cluster).await;
    let committed = async || {
        let has_it = |commit: Option<u64>| commit >= position.parse().ok();
        cluster.survey().await.logs().all(|(_, log)| has_it(log.commit_position)).then_some(())
    };
    until("every replica to commit it", committed).await;
    for name in ["log1", "log2"] {
        cluster.signal(name, Signal::TERM).await;
    }
    let files = fs::read_dir(cluster.dir().join("log1")).unwrap().map(|file| file.unwrap().path());
    let segment =
        files.filter(|path| path.extension().is_some_and(|it| it == "open")).min().unwrap();
    let mut bytes = fs::read(&segment).unwrap();
    let edited = swap_drug(&mut bytes).unwrap();

    // A frame has its salt, its checksum, its entries' length, and 105 more bytes before them.
    let start = bytes[..edited].windows(8).rposition(|salt| salt == &bytes[..8]).unwrap();
    let salt = u64::from_le_bytes(bytes[..8].try_into().unwrap());
    let length = u32::from_le_bytes(bytes[start + 16..start + 20].try_into().unwrap()) as usize;
    let checked = &bytes[start + 16..start + 125 + length];
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(checked, salt ^ start as u64);
    bytes[start + 8..start + 16].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&segment, bytes).unwrap();

    cluster.run("verify --data daybook-data/log2").await;
    cluster.expect_refusal("verify --data daybook-data/log1", "do not have the").await;
    let both = "verify --data daybook-data/log1 --log daybook-data/log2";
    cluster.expect_refusal(both, &format!("first differ at position {position}")).await;
}

#[tokio::test]
async fn a_projection_with_a_forged_row_stops_and_stays_stopped_until_it_is_emptied() {
    let mut cluster = Cluster::up(1, 3).await;
    let position = prescribe(&cluster).await;
    for name in ["proj3", "log1"] {
        cluster.signal(name, Signal::TERM).await;
    }
    let verify = "verify --data daybook-data/proj3 --log daybook-data/log1";
    assert!(cluster.run(verify).await.contains("match a replay"));

    let folder = cluster.dir().join("proj3");
    fs::remove_dir_all(&folder).unwrap();
    let store = Store::open(Arc::new(RealDisk::new(&folder).unwrap()), Options::default()).unwrap();
    let log = Arc::new(RealDisk::read_only(cluster.dir().join("log1")).unwrap());
    let log = LogFolder::open(log).unwrap().unwrap();
    let mut walk = Walk::new(&log, Tip::ORIGIN);
    while let Some(stretch) = walk.next(log.last()).unwrap() {
        let mut entries = stretch.entries.bytes().to_vec();
        swap_drug(&mut entries);
        store.apply(&Batch::new(entries.into()), stretch.after).unwrap();
    }
    store.flush().unwrap();
    let differ = format!("position {position}: a version was altered");
    cluster.expect_refusal(verify, &differ).await;

    cluster.start("log1");
    for _ in 0..2 {
        cluster.start("proj3");
        let problem = cluster.await_state("proj3", NodeState::Failed).await.problem.unwrap();
        assert!(
            problem.starts_with(&format!("its rows at position {position} differ")),
            "{problem}"
        );
        assert!(cluster.target(&["proj3"]).connect().await.is_err());
        cluster.signal("proj3", Signal::KILL).await;
    }
    fs::remove_dir_all(&folder).unwrap();
    cluster.start("proj3");
    until("all three to agree", async || {
        let survey = cluster.survey().await;
        let findings =
            survey.nodes.iter().filter_map(|node| node.projection()?.comparison.as_ref());
        (findings.filter(|it| matches!(it, Finding::Agreed { .. })).count() == 3).then_some(())
    })
    .await;
    assert_eq!(value(&cluster, "proj3", "SELECT drug FROM rx").await, "warfarin");
}

#[tokio::test]
async fn no_two_entries_have_the_same_salt_across_restarts_and_clusters() {
    let mut salts = Vec::new();
    for _ in 0..2 {
        let mut cluster = Cluster::up(1, 2).await;
        prescribe(&cluster).await;
        cluster.signal("log1", Signal::KILL).await;
        cluster.start("log1");
        cluster.await_whole().await;
        cluster.sql("proj1", "UPDATE rx SET drug = 'aspirin'").await;
        let sql = "SELECT encode(bytes, 'hex') FROM daybook.log WHERE position > 1";
        for row in cluster.sql("proj1", sql).await.rows {
            let entry = row[0].as_ref().unwrap().strip_prefix("02").expect("version 2");
            salts.push(entry[..24].to_owned());
        }
    }
    let distinct: std::collections::BTreeSet<_> = salts.iter().collect();
    assert!(salts.len() >= 10 && distinct.len() == salts.len(), "{salts:?}");
}
