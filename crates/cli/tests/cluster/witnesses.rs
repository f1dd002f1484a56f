//! Records that only witnesses hold, through the loss of projections, replicas and power.

use std::cell::RefCell;
use std::fs;
use std::time::Duration;

use futures_util::future::join_all;

use crate::harness::{Cluster, Signal, end_all, until};

pub const SCHEMA: &str =
    "CREATE TABLE t (k INTEGER PRIMARY KEY); CREATE VIEW looks AS TABLE daybook.reads";
const READERS: u64 = 4;
/// It asks for no barrier, so it shows only what has committed by itself.
const COMMITTED: &str = "AS OF TIME 'now'";

/// Every read asks for a key of its own.
#[derive(Default)]
pub struct Reads {
    asked: RefCell<u64>,
    answered: RefCell<Vec<u64>>,
}

impl Reads {
    async fn look(&self, client: &daybook_client::Client) -> bool {
        let key = self.asked.replace_with(|last| *last + 1);
        let answer = daybook_client::run(client, &format!("SELECT k FROM t WHERE k = {key}")).await;
        answer.map(|_| self.answered.borrow_mut().push(key)).is_ok()
    }

    /// Reads on proj1 until `fault`, which comes once they rely on witnesses, has killed it.
    pub async fn until_killed(&self, cluster: &Cluster, fault: impl Future<Output = ()>) {
        let clients = join_all((0..READERS).map(|_| cluster.connect("proj1"))).await;
        let reading = join_all(clients.iter().map(async |it| while self.look(it).await {}));
        let are_witnessed = async || {
            let commit = async || cluster.survey().await.commit_position();
            let (before, answered) = (commit().await, self.answered.borrow().len());
            tokio::time::sleep(Duration::from_millis(50)).await;
            // Each reader's first answer may have had an earlier entry.
            let has_read = self.answered.borrow().len() > answered + 2 * READERS as usize;
            (has_read && commit().await == before).then_some(())
        };
        let striking = async {
            until("reads that wait for no entry", are_witnessed).await;
            fault.await;
        };
        tokio::join!(reading, striking);
    }

    /// The last entry that holds a record, if every answered read has one. None may have two.
    pub async fn logged(&self, cluster: &Cluster, clause: &str) -> Option<u64> {
        let sql = format!(
            "SELECT coalesce(parameters[1], split_part(statement, '= ', 2)), entry \
             FROM daybook.reads {clause} WHERE statement LIKE 'SELECT k FROM t%' AND kind = 'read'"
        );
        let rows = cluster.sql("proj2", &sql).await.rows;
        let column = |place: usize| {
            rows.iter().map(move |row| row[place].as_ref().unwrap().parse::<u64>().unwrap())
        };
        let mut keys = Vec::from_iter(column(0));
        keys.sort_unstable();
        assert_eq!(keys.windows(2).find(|pair| pair[0] == pair[1]), None, "it has two records");
        let is_whole = self.answered.borrow().iter().all(|key| keys.binary_search(key).is_ok());
        column(1).max().filter(|_| is_whole)
    }
}

pub async fn gaps(cluster: &Cluster) -> Vec<String> {
    let sql = "SELECT statement FROM daybook.readers('t', '0') WHERE certainty = 'gap'";
    cluster.sql("proj2", sql).await.rows.into_iter().flatten().flatten().collect()
}

fn wipe(cluster: &Cluster, name: &str) {
    fs::remove_dir_all(cluster.dir().join(name)).unwrap();
}

#[tokio::test]
async fn a_lost_projection_and_a_lost_minority_lose_no_answered_read() {
    let (mut cluster, reads) = (Cluster::up(5, 2).await, Reads::default());
    cluster.sql("proj1", SCHEMA).await;
    let mut was_recovered = false;
    for lost in [["log1", "log2"], ["log3", "log4"], ["log5", "log1"]] {
        let names = ["proj1", lost[0], lost[1]];
        let pids = join_all(names.map(|name| cluster.pid(name))).await;
        reads.until_killed(&cluster, end_all(&pids, Signal::KILL)).await;
        let at_death = cluster.survey().await.commit_position().unwrap();
        names.iter().for_each(|name| wipe(&cluster, name));
        let last = until("a recovery", async || reads.logged(&cluster, COMMITTED).await).await;
        was_recovered |= last > at_death;
        names.iter().for_each(|name| cluster.start(name));
        cluster.await_whole().await;
    }
    assert!(was_recovered, "every record had committed before its projection died");
    assert!(reads.logged(&cluster, "").await.is_some());
    assert_eq!(gaps(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn metrics_show_witnessed_records_and_their_recovery() {
    let (cluster, reads) = (Cluster::up(3, 2).await, Reads::default());
    cluster.sql("proj1", SCHEMA).await;
    let metric = async |node, name| cluster.counter(node, &format!("daybook_{name}")).await;
    let look_and_kill = async {
        let late = metric("proj1", "read_log_chunks_committed_first_total").await;
        assert!(metric("proj1", "read_log_chunks_total").await > late);
        let has_all = async || (metric("proj1", "read_log_witnesses").await == 3).then_some(());
        until("a stream of three", has_all).await;
        let has_synced = async || (metric("log2", "witness_syncs_total").await > 0).then_some(());
        until("a sync", has_synced).await;
        cluster.signal("proj1", Signal::KILL).await;
    };
    reads.until_killed(&cluster, look_and_kill).await;
    let is_over = async || {
        let is_recovered = metric("proj2", "read_log_recoveries_total").await > 0;
        (is_recovered && metric("log2", "witness_held_bytes").await == 0).then_some(())
    };
    until("a recovery", is_over).await;
    assert_eq!(metric("log2", "witness_sound").await, 1);
    assert_eq!(metric("log2", "witness_failing").await, 0);
}

#[tokio::test]
async fn records_outlast_the_end_of_every_process_and_marker() {
    let (mut cluster, reads) = (Cluster::up(3, 2).await, Reads::default());
    cluster.sql("proj1", SCHEMA).await;
    let names = ["proj1", "proj2", "log1", "log2", "log3"];
    let pids = join_all(names.map(|name| cluster.pid(name))).await;
    reads.until_killed(&cluster, end_all(&pids, Signal::KILL)).await;
    cluster.lose_markers();
    ["proj1", "log1"].iter().for_each(|name| wipe(&cluster, name));
    names.iter().for_each(|name| cluster.start(name));
    cluster.await_whole().await;
    assert!(reads.logged(&cluster, "").await.is_some());
    assert_eq!(gaps(&cluster).await, [""; 0]);
}

#[tokio::test]
async fn a_question_about_readers_sees_every_read_that_was_answered_before_it() {
    let (cluster, reads) = (Cluster::up(3, 2).await, Reads::default());
    cluster.sql("proj1", SCHEMA).await;
    cluster.sql("proj1", "CREATE TABLE copied (n BIGINT)").await;
    let (reader, auditor) = (cluster.connect("proj1").await, cluster.connect("proj2").await);
    let ours = "WHERE statement LIKE 'SELECT k FROM t%'";
    let questions = [
        format!("SELECT count(*) FROM daybook.reads {ours}"),
        format!("SELECT count(*) FROM looks {ours}"),
        format!("SELECT count(*) FROM looks AT LEAST POSITION 1 {ours}"),
        format!(
            "SELECT daybook.receipt($$SELECT count(*) FROM looks AT LEAST POSITION 1 {ours}$$, '{{}}', NULL)
                ::jsonb #>> '{{answer,rows,0,0}}'"
        ),
        format!("BEGIN; SELECT 1 FROM copied; SELECT count(*) FROM looks {ours}"),
        format!("BEGIN; DECLARE c CURSOR FOR SELECT count(*) FROM looks {ours}; FETCH c"),
        format!("INSERT INTO copied SELECT count(*) FROM looks {ours} RETURNING n"),
    ];
    for (round, sql) in questions.iter().cycle().take(42).enumerate() {
        // A witness's long reply is decoded on another thread than a short one.
        let long = format!("SELECT length('{}')", "x".repeat(30_000 * (round % 3)));
        daybook_client::run(&reader, &long).await.unwrap();
        for _ in 0..10 {
            assert!(reads.look(&reader).await);
        }
        let count = daybook_client::run(&auditor, sql).await.unwrap().pop().unwrap().rows.remove(0);
        assert_eq!(count, [Some(reads.answered.borrow().len().to_string())], "{sql}");
        daybook_client::run(&auditor, "COMMIT; DELETE FROM copied").await.unwrap();
    }
    assert!(reads.logged(&cluster, "").await.is_some());
}

#[tokio::test]
async fn a_backup_has_every_read_that_was_answered_before_it() {
    let (cluster, reads) = (Cluster::up(3, 2).await, Reads::default());
    cluster.sql("proj1", SCHEMA).await;
    reads.until_killed(&cluster, cluster.signal("proj1", Signal::KILL)).await;
    let said = cluster.run("backup --to saved").await;
    let reached = said.split_once("reaches position ").unwrap().1.lines().next().unwrap();
    assert!(reads.logged(&cluster, &format!("AS OF POSITION {reached}")).await.is_some());
}

#[tokio::test]
async fn the_loss_of_most_rings_leaves_a_gap() {
    let (mut cluster, reads) = (Cluster::up(3, 2).await, Reads::default());
    cluster.sql("proj1", SCHEMA).await;
    let names = ["proj1", "proj2", "log1", "log2", "log3"];
    let pids = join_all(names.map(|name| cluster.pid(name))).await;
    reads.until_killed(&cluster, end_all(&pids, Signal::KILL)).await;
    for file in ["log1/witness-0", "log1/witness-1", "log2/witness-0", "log2/witness-1"] {
        fs::write(cluster.dir().join(file), "spoilt").unwrap();
    }
    names.iter().for_each(|name| cluster.start(name));
    cluster.await_whole().await;
    let (gaps, cause) = (gaps(&cluster).await, "most of the log replicas lost their disks");
    assert!(!gaps.is_empty() && gaps.iter().all(|gap| gap.ends_with(cause)), "{gaps:?}");
}
