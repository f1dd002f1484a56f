//! Queries about the past in one request wait once for all of their records. Without housekeeping
//! nothing commits the records, as when the log is away.

use std::time::Duration;

use daybook_disk::SimDisk;

use crate::Cluster;
use crate::client::Client;

struct Pair {
    cluster: Cluster,
    /// Its answers wait only for the projection's disk, so none is held.
    synced: Client,
    strict: Client,
    /// Queries whose answers are `old` and `new`.
    lookups: [String; 2],
}

impl Pair {
    async fn start(wait_limit: &str) -> Self {
        let cluster = Cluster::synced_on(&SimDisk::new(0)).await;
        let mut synced = cluster.client().await;
        let setup = "CREATE ROLE ann LOGIN SUPERUSER PASSWORD 'p';
            ALTER ROLE ann SET daybook.read_log = strict; CREATE TABLE t (k INT PRIMARY KEY, v TEXT)";
        synced.script(setup).answer().await;
        let mut lookups = Vec::new();
        for write in ["INSERT INTO t VALUES (1, 'old')", "UPDATE t SET v = 'new'"] {
            synced.script(write).answer().await;
            let position = cluster.running.projection(0).status().commit;
            lookups.push(format!("SELECT v FROM t AS OF POSITION {position} WHERE k = 1"));
        }
        synced.script("INSERT INTO t VALUES (3, 'later')").answer().await;
        let mut strict = Client::connect(&cluster, false).await;
        strict.log_in("ann", "p", None).await;
        strict.script(&format!("SET daybook.wait_limit = '{wait_limit}'")).answer().await;
        Self { cluster, synced, strict, lookups: lookups.try_into().unwrap() }
    }
}

async fn pipeline(client: &mut Client, statements: &[&str]) -> String {
    statements.iter().for_each(|sql| _ = client.run(sql));
    client.sync().answer().await
}

/// The changes among those reported that are of the past. Records move the present on.
fn positions(client: &Client, lookups: &[String; 2]) -> Vec<u64> {
    let is_past = |at: &u64| lookups.iter().any(|it| it.contains(&format!("POSITION {at} ")));
    let mut positions = Vec::from_iter(client.positions.iter().copied().filter(is_past));
    positions.dedup();
    positions
}

/// What may come between or after them.
const OTHERS: [&str; 9] = [
    "SELECT v FROM t WHERE k = 2",
    "SELECT 1 / 0",
    "SELEC",
    "SELECT v::int FROM t AS OF POSITION 999999999999999999999",
    "SET application_name = 'later'",
    "PREPARE later AS SELECT 1",
    "BEGIN",
    "COPY (SELECT k FROM t WHERE k = 2) TO STDOUT",
    "INSERT INTO t VALUES (1, 'again')",
];

#[tokio::test(flavor = "multi_thread")]
async fn all_run_before_the_first_record_is_safe_and_none_is_answered() {
    let Pair { cluster, mut strict, lookups, .. } = Pair::start("1min").await;
    let before = cluster.engine.stats().reads;
    let asking = tokio::spawn(async move {
        pipeline(&mut strict, &[lookups[0].as_str(), &lookups[1]].repeat(10)).await
    });
    while cluster.engine.stats().reads < before + 20 {
        assert!(!asking.is_finished(), "{}", asking.await.unwrap());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(!asking.is_finished());

    tokio::spawn(cluster.engine.clone().housekeep());
    let answer = asking.await.unwrap();
    let rows = answer.split(", ").filter(|it| it.starts_with('['));
    assert_eq!(Vec::from_iter(rows), ["[old]", "[new]"].repeat(10));
}

#[tokio::test(flavor = "multi_thread")]
async fn sharing_a_wait_changes_no_message() {
    let Pair { cluster, mut synced, mut strict, lookups } = Pair::start("1min").await;
    let [old, new] = &lookups;
    tokio::spawn(cluster.engine.clone().housekeep());
    let long = old.replace("SELECT v", "SELECT repeat(v, 2000)");
    let mut requests = vec![vec![old.as_str(); 600], vec![&*long; 400]];
    for other in OTHERS {
        requests.extend([vec![old, new, other], vec![new, other, old, new]]);
    }
    for request in requests {
        let mut answers = Vec::new();
        for client in [&mut synced, &mut strict] {
            client.positions.clear();
            let piped = (pipeline(client, &request).await, positions(client, &lookups));
            client.script("ROLLBACK").answer().await;
            client.script("DEALLOCATE ALL").answer().await;
            answers.push((piped, client.script(&request.join(";")).answer().await));
            client.script("ROLLBACK").answer().await;
            client.script("DEALLOCATE ALL").answer().await;
        }
        assert_eq!(answers[0], answers[1], "{:?}", &request[..3]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn if_the_wait_fails_the_first_gets_the_error_and_nothing_later_takes_effect() {
    let Pair { mut strict, lookups: [old, new], cluster: _cluster, .. } =
        Pair::start("100ms").await;
    let alone = pipeline(&mut strict, &[&old]).await;
    assert!(alone.ends_with("error YD003, ready I") && !alone.contains('['), "{alone}");
    for other in OTHERS.into_iter().chain([&*old]) {
        assert_eq!(pipeline(&mut strict, &[&old, &new, other]).await, alone, "{other}");
    }
    strict.run(&old).run(&new).parse("later", "SELECT 1");
    assert_eq!(strict.sync().answer().await, alone);
    let flushed = strict.run(&old).run(&new).raw(b'H', &[]).until("error", 1).await;
    assert_eq!(flushed + ", " + &strict.sync().answer().await, alone);
    assert_eq!(strict.parse("later", "SELECT 1").sync().answer().await, "ready I");
    assert!(!strict.script("SHOW application_name").answer().await.contains("later"));

    let in_block = pipeline(&mut strict, &["BEGIN", &old, &new, "COMMIT"]).await;
    assert!(in_block.ends_with("error YD003, ready E") && !in_block.contains('['), "{in_block}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_declared_lookup_reports_its_position() {
    let Pair { cluster, mut strict, lookups, .. } = Pair::start("1min").await;
    tokio::spawn(cluster.engine.clone().housekeep());
    strict.script("BEGIN").answer().await;
    strict.script(&format!("DECLARE c CURSOR FOR {}", lookups[0])).answer().await;
    let reported = strict.positions.last().unwrap();
    assert!(lookups[0].contains(&format!("POSITION {reported} ")), "{reported}");
}
