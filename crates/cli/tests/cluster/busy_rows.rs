//! Transactions that all want one row.

use tokio::task::JoinSet;

use crate::harness::Cluster;

const BOTH: &[&str] = &["proj1", "proj2"];

async fn value(cluster: &Cluster, projection: &str, sql: &str) -> String {
    cluster.sql(projection, sql).await.rows[0][0].clone().unwrap()
}

async fn conflicts(cluster: &Cluster) -> u64 {
    cluster.counter("log1", "daybook_log_conflicts_total").await
}

#[tokio::test]
async fn children_of_a_busy_row_are_inserted_without_a_conflict() {
    let cluster = Cluster::up(1, 2).await;
    let schema = "CREATE TABLE parent (k INTEGER PRIMARY KEY, n INTEGER NOT NULL);
        CREATE TABLE child (k INTEGER PRIMARY KEY, parent INTEGER NOT NULL REFERENCES parent);
        INSERT INTO parent VALUES (1, 0)";
    cluster.sql("proj1", schema).await;
    for projection in BOTH {
        // So that it has applied the schema.
        cluster.sql(projection, "SELECT * FROM parent").await;
    }
    let (before, mut clients) = (conflicts(&cluster).await, JoinSet::new());
    for number in 0..16 {
        let client = cluster.connect(BOTH[number % 2]).await;
        clients.spawn(async move {
            for k in number * 20..(number + 1) * 20 {
                let both = format!(
                    "INSERT INTO child VALUES ({k}, 1); UPDATE parent SET n = n + 1 WHERE k = 1"
                );
                client.batch_execute(&both).await.unwrap();
            }
        });
    }
    clients.join_all().await;
    assert_eq!(conflicts(&cluster).await, before);
    let counts = "SELECT n || ' and ' || (SELECT count(*) FROM child) FROM parent";
    assert_eq!(value(&cluster, "proj2", counts).await, "320 and 320");
}

#[tokio::test]
async fn a_busy_counter_returns_each_number_once_without_a_conflict() {
    let cluster = Cluster::up(1, 2).await;
    let schema = "CREATE TABLE counter (k INTEGER PRIMARY KEY, n BIGINT NOT NULL);
        INSERT INTO counter VALUES (1, 0)";
    cluster.sql("proj1", schema).await;
    cluster.sql("proj2", "SELECT * FROM counter").await;
    let (before, mut clients) = (conflicts(&cluster).await, JoinSet::new());
    for number in 0..16 {
        let client = cluster.connect(BOTH[number % 2]).await;
        clients.spawn(async move {
            let next = "UPDATE counter SET n = n + 1 WHERE k = 1 RETURNING _position, k, n";
            let mut told = Vec::<(i64, i64)>::new();
            for _ in 0..20 {
                let row = client.query_one(next, &[]).await.unwrap();
                told.push((row.get("_position"), row.get("n")));
            }
            told
        });
    }
    let mut told = clients.join_all().await.concat();
    told.sort_unstable();
    assert!(told.iter().map(|&(_, n)| n).eq(1..=320), "{told:?}");
    assert_eq!(conflicts(&cluster).await, before);
}
