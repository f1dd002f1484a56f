//! Entries' times, as a driver that keeps only milliseconds sees them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::harness::Cluster;

fn in_milliseconds(time: SystemTime) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(time.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64)
}

#[tokio::test]
async fn a_time_finds_its_version_and_a_clients_clock_falls_between_its_writes() {
    let cluster = Cluster::up(1, 1).await;
    let schema = "CREATE TABLE t (k INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 0)";
    cluster.sql("proj1", schema).await;
    let client = cluster.connect("proj1").await;
    let update = client.prepare("UPDATE t SET n = $1 WHERE k = 1").await.unwrap();
    let mut times = Vec::new();
    for n in 1..=200 {
        client.execute(&update, &[&n]).await.unwrap();
        times.push((SystemTime::now(), n));
    }
    for version in client.query("SELECT _time, n FROM history('t')", &[]).await.unwrap() {
        times.push((in_milliseconds(version.get(0)), version.get(1)));
    }
    assert_eq!(times.len(), 401);
    let read = client.prepare("SELECT n FROM t AS OF TIME $1").await.unwrap();
    for (time, n) in times {
        assert_eq!(client.query_one(&read, &[&time]).await.unwrap().get::<_, i32>(0), n);
    }
}
