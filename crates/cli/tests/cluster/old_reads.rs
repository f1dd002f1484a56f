//! Records of reads that have left every store and every log replica.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fs;

use daybook_evidence::compare::Finding;
use daybook_format::Hash;
use futures_util::future::join_all;

use crate::archives::{await_archived, keep_keys};
use crate::harness::{Cluster, Ledger, Signal, until};
use crate::trimming::{LOGS, PROJECTIONS, await_floors, begin, come_back_empty, fill, move_folder};

const READERS: &str = "SELECT/**/time,entry/**/FROM/**/daybook.readers('rx','7')WHERE/**/role>''";

/// Each read asks for a key of its own, and its record takes some 8 kB however it is compressed.
#[derive(Default)]
struct Reads {
    asked: Cell<u64>,
    answered: RefCell<Vec<u64>>,
}

impl Reads {
    async fn make(&self, cluster: &Cluster, name: &str, count: usize) {
        let client = cluster.connect(name).await;
        for _ in 0..count {
            let key = self.asked.replace(self.asked.get() + 1);
            let noise =
                (0..250).map(|it: u64| Hash::leaf(&(key << 8 | it).to_le_bytes()).to_string());
            let sql = format!(
                "SELECT id FROM rx WHERE id = '{key}' AND drug <> '{}'",
                String::from_iter(noise)
            );
            if daybook_client::run(&client, &sql).await.is_ok() {
                self.answered.borrow_mut().push(key);
            }
        }
    }

    async fn assert_recorded_once(&self, cluster: &Cluster, name: &str) {
        let sql = "SELECT coalesce(parameters[1], split_part(statement, '''', 2)) \
                   FROM daybook.reads WHERE statement LIKE 'SELECT id FROM rx%' AND kind = 'read'";
        let mut keys = BTreeSet::<u64>::new();
        for key in cluster.sql(name, sql).await.rows.into_iter().flatten() {
            assert!(keys.insert(key.unwrap().parse().unwrap()), "a read has two records");
        }
        assert!(self.answered.borrow().iter().all(|key| keys.contains(key)));
    }
}

#[tokio::test]
async fn records_are_the_same_from_the_stores_the_log_the_archives_and_a_restore() {
    let (mut cluster, reads) = (begin(3, 3).await, Reads::default());
    cluster.kill_everything().await;
    let mut config = cluster.config();
    config.settings.read_window_mib = 1;
    fs::write(cluster.dir().join("cluster.toml"), config.to_text()).unwrap();
    cluster.start_up("").await;
    cluster.run("archive set one two").await;
    keep_keys(&cluster, "safe");
    cluster.run("archive trim --keep-mib 0 --keys safe").await;

    join_all(PROJECTIONS.map(|name| reads.make(&cluster, name, 20))).await;
    let readers = cluster.sql("proj1", READERS).await.rows;
    let early = cluster.survey().await.commit_position().unwrap();
    let all = &format!("SELECT * FROM daybook.reads AS OF POSITION {early}");
    let records = cluster.sql("proj1", all).await.rows;
    assert!(readers.len() == 1 && records.len() >= 60);
    let assert_same = async |cluster: &Cluster, name| {
        assert!(cluster.sql(name, all).await.rows == records);
        assert_eq!(cluster.sql(name, READERS).await.rows, readers);
        reads.assert_recorded_once(cluster, name).await;
    };

    // proj1 dies with records in its folder, which the witnesses give to the log. They leave the
    // stores before it is back to offer them again.
    let ledger = Ledger::start(&cluster, &PROJECTIONS[1..]).await;
    let strike = async {
        until("more reads", async || (reads.answered.borrow().len() > 70).then_some(())).await;
        cluster.signal("proj1", Signal::KILL).await;
    };
    tokio::join!(reads.make(&cluster, "proj1", 1000), strike);
    let leader = cluster.leader().await;
    tokio::join!(
        join_all(["proj2", "proj3"].map(|name| reads.make(&cluster, name, 500))),
        cluster.signal(&leader, Signal::KILL)
    );
    let is_lean = async |cluster: &Cluster, name| {
        let has_dropped = cluster.counter(name, "daybook_store_dropped_versions_total").await > 0;
        let bytes = cluster.counter(name, "daybook_store_disk_bytes").await;
        let floor = cluster.counter(name, "daybook_store_reads_floor_position").await;
        (has_dropped && floor >= early && bytes < 4 << 20).then_some(())
    };
    let writes = ledger.stop().await;
    until("the records to leave", async || is_lean(&cluster, "proj2").await).await;
    ["proj1", &leader].into_iter().for_each(|name| cluster.start(name));
    come_back_empty(&mut cluster, &["proj3"]).await;
    for name in PROJECTIONS {
        assert_same(&cluster, name).await;
    }
    until("the records to leave", async || is_lean(&cluster, "proj1").await).await;

    let last = fill(&cluster, 16).await;
    await_floors(&cluster, &LOGS, early).await;
    until("all three to agree", async || {
        let survey = cluster.survey().await;
        let findings = survey.nodes.iter().filter_map(|it| it.projection()?.comparison.as_ref());
        let agrees = |it: &&_| matches!(it, Finding::Agreed { position } if position.get() >= last);
        (findings.filter(agrees).count() == 3).then_some(())
    })
    .await;
    cluster.run(&format!("receipt --out readers.json {READERS}")).await;
    cluster.run("archive snapshot").await;

    move_folder(&cluster, "one", "one-away");
    move_folder(&cluster, "two", "two-away");
    for name in LOGS {
        come_back_empty(&mut cluster, &[name]).await;
    }
    let client = cluster.connect("proj1").await;
    for sql in [all, READERS] {
        assert_eq!(daybook_client::run(&client, sql).await.unwrap_err().code(), Some("YD003"));
    }
    move_folder(&cluster, "one-away", "one");
    move_folder(&cluster, "two-away", "two");
    assert_same(&cluster, "proj2").await;

    // It ends first, since a batch of records could otherwise reach it and not the archive.
    cluster.signal("proj2", Signal::KILL).await;
    await_archived(&cluster).await;
    cluster.kill_the_rest(&["proj2"]).await;
    cluster.run("receipt verify readers.json --keys safe --log one").await;
    cluster.run("verify --data daybook-data/proj2 --log one --keys safe").await;
    fs::remove_dir_all(cluster.dir()).unwrap();
    let port = cluster.base_port;
    let layout = format!("--dir daybook-data --logs 1 --projections 1 --base-port {port}");
    let said = cluster.run(&format!("restore --from one --keys safe {layout}")).await;
    assert!(said.contains("snapshot of position"), "{said}");
    cluster.start_up("").await;
    assert_same(&cluster, "proj1").await;
    writes.check(&cluster).await;
}
