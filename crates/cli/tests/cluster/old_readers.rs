//! What `readers()` makes of older releases' records, and a replay of their receipts. See
//! `tests/old-readers/record`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use daybook_disk::{RealDisk, SimDisk};
use daybook_evidence::LogFolder;
use daybook_evidence::receipt::{Receipt, ReceiptError};

use crate::harness::{Cluster, until};
use crate::stored::untar;

const ROLES: &str =
    "SELECT DISTINCT role FROM daybook.readers('rx', '2') WHERE role <> 'admin' ORDER BY 1";

fn record(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/old-readers").join(release)
}

fn receipt(release: &str, name: &str) -> Receipt {
    Receipt::from_json(&fs::read_to_string(record(release).join(name)).unwrap()).unwrap()
}

fn replay(cluster: &Cluster, receipt: &Receipt) -> Result<(), ReceiptError> {
    let disk = RealDisk::read_only(cluster.dir().join("log1")).unwrap();
    let log = LogFolder::open(Arc::new(disk)).unwrap().unwrap();
    receipt.reproduce(&log, Arc::new(SimDisk::new(1))).map(drop)
}

async fn start(release: &str) -> Cluster {
    let mut cluster = untar(&record(release)).await;
    cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
    until("cluster version 8", async || {
        cluster.printed().iter().any(|(_, text)| text.contains("has risen version=8")).then_some(())
    })
    .await;
    cluster
}

async fn column(cluster: &Cluster, sql: &str) -> Vec<String> {
    cluster.sql("proj1", sql).await.rows.into_iter().flatten().flatten().collect()
}

#[tokio::test]
async fn a_position_that_would_hide_a_failed_fetch_is_refused() {
    let cluster = start("0.5.0").await;
    assert_eq!(column(&cluster, ROLES).await, ["fetcher", "follower"]);
    let then = receipt("0.5.0", "readers.json").position;
    let past = format!("SELECT role FROM daybook.readers('rx', '2') AS OF POSITION {then}");
    let output = cluster.command("sql").arg(past).output().await.unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("before cluster version 7") && said.contains("0A000"), "{said}");
}

#[tokio::test]
async fn the_records_of_the_last_release_rule_tables_out_beyond_the_horizon() {
    let cluster = start("0.6.0").await;
    assert_eq!(column(&cluster, ROLES).await, ["follower"]);
    cluster.sql("proj1", "CREATE TABLE unrelated (id INT)").await;
    let now = column(&cluster, "SELECT position FROM daybook.applied").await.remove(0);
    cluster.sql("proj1", &format!("CALL daybook.advance_horizon({now})")).await;
    // The fetcher used this table, and its columns of that day are no longer known. Of the clerk's
    // reads only the feed counts: it began at the origin, and the names of that time have expired.
    assert_eq!(column(&cluster, ROLES).await, ["clerk", "fetcher", "follower"]);
    let clerks = "SELECT statement FROM daybook.readers('rx', '2') WHERE role = 'clerk'";
    let listed = column(&cluster, clerks).await;
    assert!(
        matches!(&listed[..], [it] if it.starts_with("SELECT * FROM daybook.changes(0")),
        "{listed:?}"
    );
}

#[tokio::test]
async fn a_receipt_whose_question_has_changed_is_unproven_whether_it_is_true_or_forged() {
    for release in ["0.5.0", "0.6.0"] {
        let cluster = untar(&record(release)).await;
        for name in ["keys.txt", "readers.json"] {
            fs::copy(record(release).join(name), cluster.scratch().join(name)).unwrap();
        }
        let verify = "receipt verify readers.json --keys keys.txt --signers 1";
        cluster.expect_refusal(&format!("{verify} --log daybook-data/log1"), "unproven").await;

        let mut forged = receipt(release, "readers.json");
        forged.answer.rows.clear();
        let error = replay(&cluster, &forged).unwrap_err();
        assert!(matches!(error, ReceiptError::Corrected | ReceiptError::NowRefused(_)), "{error}");
        forged.chain_hash = "0".repeat(64);
        assert!(matches!(replay(&cluster, &forged), Err(ReceiptError::Refuted("chain_hash"))));
    }
}

#[tokio::test]
async fn a_forged_receipt_of_another_question_or_a_later_position_is_false() {
    let is_false = |outcome| matches!(outcome, Err(ReceiptError::Refuted("answer")));
    let mut cluster = start("0.6.0").await;
    let output = cluster.command("receipt").arg(ROLES).output().await.unwrap();
    let new = Receipt::from_json(str::from_utf8(&output.stdout).unwrap()).unwrap();
    cluster.sql("proj1", "INSERT INTO stock VALUES (1)").await;
    cluster.kill_everything().await;
    for mut receipt in [receipt("0.6.0", "rows.json"), new] {
        replay(&cluster, &receipt).unwrap();
        receipt.answer.rows.clear();
        assert!(is_false(replay(&cluster, &receipt)), "{}", receipt.statement);
    }
}
