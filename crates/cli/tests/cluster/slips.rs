//! An operator's slip, or a small fault in a folder, is named and leaves nothing behind.

use std::fs;
use std::net::TcpListener;

use daybook_cluster::{KeyFile, Peer};

use crate::harness::{Cluster, until};

#[tokio::test]
async fn verify_names_damage_that_touches_no_entry() {
    let mut cluster = Cluster::up(1, 1).await;
    let dir = cluster.dir();
    until("a stored tree", async || dir.join("log1/tree-head").exists().then_some(())).await;
    cluster.kill_everything().await;
    for (node, file, words) in [
        ("log1", "label", "label is missing or damaged"),
        ("proj1", "label", "label is missing or damaged"),
        ("log1", "vote", "copies in its vote is damaged"),
        ("log1", "tree-head", "there is no tree-head"),
    ] {
        let (verify, path) =
            (format!("verify --data daybook-data/{node}"), dir.join(node).join(file));
        assert!(!cluster.run(&verify).await.contains(words), "{words}");
        let mut bytes = fs::read(&path).unwrap();
        bytes[20] ^= 1;
        if file == "tree-head" { fs::remove_file(path) } else { fs::write(path, bytes) }.unwrap();
        assert!(cluster.run(&verify).await.contains(words), "{words}");
    }
}

#[tokio::test]
async fn restore_warns_of_another_password() {
    let cluster = Cluster::up(1, 1).await;
    cluster.run("backup --to saved").await;
    for (dir, is_other) in [("same", false), ("other", true)] {
        if is_other {
            cluster.home().save_key(Peer::Operator, KeyFile::AdminPassword, "other\n").unwrap();
        }
        let layout = "--log localhost:1 --projection localhost:2";
        let words = format!("restore --from saved --keys daybook-data --dir {dir} {layout}");
        let done = cluster.command(&words).output().await.unwrap();
        let said = String::from_utf8_lossy(&done.stderr);
        assert!(done.status.success() && said.contains("admin.password") == is_other, "{said}");
    }
}

#[tokio::test]
async fn restore_into_a_backup_is_refused_and_writes_nothing() {
    let cluster = Cluster::up(1, 1).await;
    cluster.run("backup --to saved").await;
    let files = || fs::read_dir(cluster.scratch().join("saved")).unwrap().count();
    let before = files();
    for from in ["new", "saved"] {
        let words = format!("restore --from {from} --keys daybook-data --dir saved");
        cluster.expect_refusal(&words, "--dir saved holds a backup").await;
        assert_eq!(files(), before);
    }
}

#[tokio::test]
async fn up_does_not_save_ports_that_are_taken() {
    let mut cluster = Cluster::up(1, 1).await;
    cluster.kill_everything().await;
    let (before, taken) = (cluster.config().roster, TcpListener::bind("127.0.0.1:0").unwrap());
    let port = taken.local_addr().unwrap().port();
    let reason = format!("cannot listen on port {port}");
    cluster.expect_refusal(&format!("up --base-port {port}"), &reason).await;
    assert_eq!(cluster.config().roster, before);
}
