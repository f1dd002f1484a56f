//! Backups of a cluster under load, and clusters restored from them.

use std::fs;

use daybook_client::Rows;
use daybook_cluster::{Home, Membership, Peer};
use daybook_node::{Control, Founder, HeldHome};

use crate::harness::{Cluster, Ledger, Record, Signal, until};

const PROJECTIONS: [&str; 3] = ["proj1", "proj2", "proj3"];

async fn value(cluster: &Cluster, sql: &str) -> String {
    cluster.sql("proj1", sql).await.rows.remove(0).remove(0).unwrap()
}

/// Returns the position that the backup reaches, which covers all that was acknowledged before.
pub async fn back_up(cluster: &Cluster, acknowledged: &Record) -> u64 {
    let said = cluster.run("backup --to saved").await;
    let reached = said.split_once("reaches position ").unwrap().1.lines().next().unwrap();
    let reached = reached.parse().unwrap();
    assert!(acknowledged.acknowledged.values().all(|&position| position <= reached));
    reached
}

pub async fn answers_at(
    cluster: &Cluster,
    name: &str,
    position: u64,
) -> Vec<Vec<Vec<Option<String>>>> {
    let mut answers = Vec::new();
    for sql in [
        format!("SELECT *, _position, _time, _actor FROM ledger AS OF POSITION {position}"),
        format!("SELECT * FROM history('rx') AS OF POSITION {position}"),
        format!("SELECT * FROM daybook.log WHERE position <= {position}"),
        format!("SELECT * FROM daybook.inclusion_proof(2, {position})"),
    ] {
        let Rows { rows, .. } = cluster.sql(name, &sql).await;
        assert!(!rows.is_empty(), "{sql}");
        answers.push(rows);
    }
    answers
}

/// Stops the cluster, and keeps of it only the files that the manual says to keep, in `keys`.
async fn destroy(cluster: &mut Cluster, keys: &str) {
    for member in &cluster.config().roster.node {
        cluster.signal(&member.name.to_string(), Signal::KILL).await;
    }
    _ = cluster.last_spawned().kill().await;
    let kept = cluster.scratch().join(keys);
    fs::create_dir_all(kept.join("keys")).unwrap();
    for name in ["cluster.toml", "keys/operator"] {
        fs::rename(cluster.dir().join(name), kept.join(name)).unwrap();
    }
    fs::remove_dir_all(cluster.dir()).unwrap();
}

#[tokio::test]
async fn a_destroyed_cluster_comes_back_with_the_same_answers_and_its_receipts() {
    let mut cluster = Cluster::up(3, 3).await;
    let (old, port) = (cluster.config().cluster, cluster.base_port);
    cluster.sql("proj1", "CREATE TABLE rx (id TEXT PRIMARY KEY, drug TEXT)").await;
    cluster.sql("proj1", "INSERT INTO rx VALUES ('88-4410', 'warfarin')").await;
    cluster.run("receipt --out rx.json SELECT/**/drug/**/FROM/**/rx").await;
    let note = value(&cluster, "SELECT * FROM daybook.checkpoint()").await;
    fs::write(cluster.scratch().join("old.txt"), note).unwrap();

    let ledger = Ledger::start(&cluster, &PROJECTIONS).await;
    let first = back_up(&cluster, &ledger.record()).await;
    cluster.sql("proj1", "UPDATE rx SET drug = 'aspirin'").await;
    let leader = cluster.leader().await;
    cluster.signal(&leader, Signal::KILL).await;
    ledger.await_progress().await;
    let record = ledger.record();
    let (one, other) = tokio::join!(back_up(&cluster, &record), back_up(&cluster, &record));
    let second = one.max(other);
    ledger.await_progress().await;
    let mut record = ledger.stop().await;
    record.acknowledged.retain(|_, position| *position <= second);
    let early = answers_at(&cluster, "proj1", first).await;
    let late = answers_at(&cluster, "proj1", second).await;
    cluster.start(&leader);
    destroy(&mut cluster, "old").await;

    cluster.run("verify --data saved --keys old/cluster.toml --checkpoint old.txt").await;
    cluster.run("receipt verify rx.json --keys old/cluster.toml --log saved").await;
    let restore = "restore --from saved --keys old --dir daybook-data";
    cluster.run(&format!("{restore} --logs 3 --projections 3 --base-port {port}")).await;
    assert_ne!(cluster.config().cluster, old);
    let (keys, log) = ("--keys daybook-data/cluster.toml", "daybook-data/log1");
    cluster.run(&format!("verify --data {log} --checkpoint old.txt {keys} --log saved")).await;
    cluster.run(&format!("receipt verify rx.json {keys} --log {log}")).await;

    cluster.start_up("").await;
    for name in PROJECTIONS {
        assert!(answers_at(&cluster, name, first).await == early, "{name} at {first}");
        assert!(answers_at(&cluster, name, second).await == late, "{name} at {second}");
    }
    record.check(&cluster).await;
    cluster.sql("proj2", "UPDATE rx SET drug = 'heparin'").await;
    cluster.run("receipt --out new.json SELECT/**/drug/**/FROM/**/rx").await;
    cluster.expect_refusal("backup --to saved", &format!("is of cluster {old}")).await;
    cluster.run("backup --to heir").await;
    cluster.run(&format!("receipt verify new.json {keys} --log heir")).await;
    destroy(&mut cluster, "newer").await;

    // A restored cluster's backup restores too: to an earlier position, and laid out as by `init`.
    let layout = format!("--log 127.0.0.1:{} --projection 127.0.0.1:{port}", port + 100);
    let restore = format!("restore --from heir --keys newer --dir daybook-data {layout}");
    cluster.expect_refusal(&format!("{restore} --position 99999999"), "holds positions").await;
    cluster.run(&format!("{restore} --position {first}")).await;
    assert!(cluster.dir().join("bundles/log1.tar.gz").exists());
    cluster.run(&format!("receipt verify rx.json {keys} --log {log}")).await;
    ["log1", "proj1"].into_iter().for_each(|name| cluster.start(name));
    cluster.await_whole().await;
    assert!(answers_at(&cluster, "proj1", first).await == early);
    assert_eq!(value(&cluster, "SELECT drug FROM rx").await, "warfarin");
}

#[tokio::test]
async fn without_a_majority_what_is_committed_is_saved_and_the_command_says_so() {
    let cluster = Cluster::up(3, 1).await;
    for name in ["log1", "log2"] {
        cluster.signal(name, Signal::KILL).await;
    }
    cluster.expect_refusal("backup --to saved", "may lack the latest writes").await;
    cluster.run("verify --data saved").await;

    let part = "part-00000000000000000001";
    fs::write(cluster.scratch().join("saved").join(part), "").unwrap();
    let named = &format!("{part} is damaged");
    cluster.expect_refusal("verify --data saved", named).await;
    cluster.expect_refusal("restore --from saved --keys daybook-data --dir new", named).await;
    cluster.expect_refusal("backup --to saved", &format!("{part} has been mended")).await;
    cluster.run("verify --data saved --keys daybook-data").await;
    cluster.expect_refusal("restore --from saved --keys nowhere --dir new", "--keys names").await;
    cluster.expect_refusal("backup --to gs://bucket", "neither a folder nor s3").await;
}

#[tokio::test]
async fn an_auditor_checks_the_files_with_public_keys_and_the_entries_with_a_key_that_only_reads() {
    let cluster = Cluster::up(1, 2).await;
    let keep = |name: &str, text: String| fs::write(cluster.scratch().join(name), text).unwrap();
    cluster.sql("proj1", "CREATE TABLE rx (drug TEXT); INSERT INTO rx VALUES ('warfarin')").await;
    cluster.run("receipt --out rx.json SELECT/**/drug/**/FROM/**/rx").await;
    keep("then.txt", value(&cluster, "SELECT * FROM daybook.checkpoint()").await);
    keep("keys.txt", cluster.run("receipt keys").await);
    keep("reads.key", cluster.run("archive key").await);

    // The machine that backs up has no key but the one that reaches the nodes.
    fs::create_dir_all(cluster.scratch().join("host/keys/operator")).unwrap();
    for name in ["cluster.toml", "keys/ca.crt", "keys/operator/tls.key", "keys/operator/tls.crt"] {
        fs::copy(cluster.dir().join(name), cluster.scratch().join("host").join(name)).unwrap();
    }
    cluster.run("backup --config host --to saved").await;

    let said = cluster.run("verify --data saved --keys keys.txt").await;
    assert!(said.contains("these keys signed") && said.contains("not checked: the entries"));
    for words in [
        "verify --data saved --keys keys.txt --checkpoint then.txt",
        "receipt verify rx.json --keys keys.txt --log saved",
    ] {
        cluster.expect_refusal(words, "--archive-key").await;
        cluster.run(&format!("{words} --archive-key reads.key")).await;
    }
    cluster.run("init --dir other --log localhost:1 --projection localhost:2").await;
    keep("other.key", cluster.run("archive key --config other").await);
    cluster.expect_refusal("verify --data saved --archive-key other.key", "not among those").await;
}

fn layout(cluster: &Cluster) -> String {
    format!("--logs 1 --projections 1 --base-port {}", cluster.base_port + 10)
}

#[tokio::test]
async fn only_a_leader_that_hears_a_quorum_gives_a_backup_its_commit_point() {
    let cluster = Cluster::up(3, 1).await;
    let client = cluster.connect("proj1").await;
    daybook_client::run(&client, "CREATE TABLE rx (id INT)").await.unwrap();
    let saved = daybook_client::position(&client).await.unwrap().unwrap();
    let operator = Membership::load(&cluster.home(), Peer::Operator).unwrap();
    let ask = async |name: &str| {
        let control = Control::connect(&operator, name.parse().unwrap()).await;
        control.ok()?.fresh_commit().await.ok()?
    };
    let (leader, commit) = until("a fresh commit point", async || {
        let leader = cluster.leader().await;
        ask(&leader).await.map(|commit| (leader, commit))
    })
    .await;
    assert!(commit.get() >= saved);
    for name in ["log1", "log2", "log3"].into_iter().filter(|name| *name != leader) {
        cluster.signal(name, Signal::KILL).await;
    }
    assert_eq!(ask(&leader).await, None);
}

#[tokio::test]
async fn a_mistyped_bucket_is_refused_and_an_expiring_certificate_is_named() {
    let cluster = Cluster::up(1, 1).await;
    for place in ["s3:/records/pharmacy", "s3:records"] {
        cluster.expect_refusal(&format!("backup --to {place}"), "neither a folder nor s3").await;
    }
    for (days, is_warned) in [(5, true), (3650, false)] {
        cluster.run(&format!("renew --days {days}")).await;
        let output = cluster.command("backup --to saved").output().await.unwrap();
        assert!(output.status.success() && output.stderr.is_empty() != is_warned, "{output:?}");
    }
}

#[tokio::test]
async fn a_restore_refuses_another_clusters_key_or_configuration() {
    let cluster = Cluster::up(1, 1).await;
    let layout = layout(&cluster);
    cluster.run("backup --to saved").await;
    cluster.run(&format!("restore --from saved --keys daybook-data --dir heir {layout}")).await;
    let restore = format!("restore --from saved --keys heir --dir new {layout}");
    cluster.expect_refusal(&restore, "the cluster.toml in --keys is of").await;
    cluster.run(&format!("{restore} --accept-other-config")).await;

    cluster.run("init --dir other --log localhost:1 --projection localhost:2").await;
    let key = |folder| cluster.scratch().join(folder).join("keys/operator/cluster.key");
    fs::copy(key("other"), key("daybook-data")).unwrap();
    let restore = format!("restore --from saved --keys daybook-data --dir newer {layout}");
    cluster.expect_refusal(&restore, "cluster.key is not this backup's").await;
}

#[tokio::test]
async fn a_folder_has_one_founder_and_an_unfinished_restore_stays_one() {
    let mut cluster = Cluster::up(1, 1).await;
    let layout = layout(&cluster);
    let restore = format!("restore --from saved --keys daybook-data --dir new {layout}");
    let (up, init) =
        (format!("up --dir new {layout}"), "init --dir new --log a:1 --projection b:1");
    cluster.expect_refusal(&restore, "holds no backup").await;
    cluster.expect_refusal(&up, "daybook restore did not finish").await;

    for table in ["a", "b", "c"] {
        cluster.sql("proj1", &format!("CREATE TABLE {table} (id INT)")).await;
        cluster.run("backup --to saved").await;
    }
    let files = fs::read_dir(cluster.scratch().join("saved")).unwrap();
    let mut files: Vec<_> = files.map(|file| file.unwrap().path()).collect();
    files.sort();
    let aside = cluster.scratch().join("aside");
    fs::rename(&files[2], &aside).unwrap();
    cluster.expect_refusal(&restore, "is missing").await;
    for words in [&up, init] {
        cluster.expect_refusal(words, "daybook restore did not finish").await;
    }
    fs::rename(aside, &files[2]).unwrap();

    let new = Home::in_folder(&cluster.scratch().join("new")).unwrap();
    let stalled = HeldHome::take(&new, Founder::Restore).unwrap();
    for words in [&restore, &up, init] {
        cluster.expect_refusal(words, "end it first").await;
    }
    drop(stalled);
    // A child that another test is starting holds the lock too, until its `exec`.
    until("the lock to be free", async || {
        cluster.command(&restore).output().await.unwrap().status.success().then_some(())
    })
    .await;
    cluster.start_up("--dir new").await;
    cluster.run("sql --config new SELECT/**/id/**/FROM/**/c").await;
}

#[tokio::test]
async fn a_restore_takes_over_an_unfinished_up_and_can_be_repeated_until_its_last_step() {
    let cluster = Cluster::up(1, 1).await;
    let (layout, new) = (layout(&cluster), cluster.scratch().join("new"));
    let restore = format!("restore --from saved --keys daybook-data --dir new {layout}");
    let up = format!("up --dir new {layout}");
    fs::create_dir_all(new.join("log1/left")).unwrap();
    fs::write(new.join("unfinished"), "daybook up\nlog1\nproj1\nkeys").unwrap();
    cluster.expect_refusal(&restore, "holds no backup").await;
    assert!(fs::read_to_string(new.join("unfinished")).unwrap().starts_with("daybook restore"));

    cluster.run("backup --to saved").await;
    cluster.run(&restore).await;
    fs::rename(new.join("cluster.toml"), new.join("unfinished")).unwrap();
    cluster.expect_refusal(&up, "daybook restore did not finish").await;
    cluster.run(&restore).await;
    assert!(!new.join("unfinished").exists());
}

#[tokio::test]
async fn up_does_not_take_a_running_cluster_for_its_copy() {
    let cluster = Cluster::up(1, 1).await;
    let mut copy = std::process::Command::new("cp");
    fs::create_dir_all(cluster.scratch().join("copy/log1")).unwrap();
    copy.current_dir(cluster.dir()).args(["-rp", "cluster.toml", "keys", "../copy"]);
    assert!(copy.status().unwrap().success());
    let config = || fs::read(cluster.scratch().join("copy/cluster.toml")).unwrap();
    let before = config();
    for words in ["up --dir copy", "up --dir copy --base-port 1100"] {
        cluster.expect_refusal(words, "already runs from another folder").await;
        assert_eq!(config(), before);
    }
}
