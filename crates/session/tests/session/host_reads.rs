//! What system tables and functions read is checked at the commit, like any other read.

use std::time::Duration;

use daybook_session::Options;
use tokio::task::JoinSet;

use crate::{Cluster, say};

#[tokio::test]
async fn the_feed_and_a_sequence_are_reads_of_their_transaction() {
    const LAST: &str = "SELECT pg_sequence_last_value('t_k_seq'::regclass)";
    const OF_T: &str = "SELECT count(*) FROM daybook.changes({p}, 't')";
    const INSERT: &str = "INSERT INTO t DEFAULT VALUES";
    const NOTE: &str = "INSERT INTO u VALUES (1)";
    for (read, other, write, end) in [
        (OF_T, INSERT, NOTE, "error 40001"),
        ("SELECT count(*) FROM daybook.changes({p})", NOTE, NOTE, "error 40001"),
        ("INSERT INTO u SELECT 1 FROM daybook.changes({p}, 't')", INSERT, NOTE, "error 40001"),
        (OF_T, NOTE, NOTE, "COMMIT"),
        (&format!("{OF_T} WHERE position <= {{p}}"), INSERT, NOTE, "COMMIT"),
        ("SELECT count(*) FROM daybook.log", INSERT, NOTE, "COMMIT"),
        (LAST, INSERT, "SELECT setval('t_k_seq', 1)", "error 40001"),
        (LAST, INSERT, NOTE, "error 40001"),
        (LAST, NOTE, INSERT, "COMMIT"),
    ] {
        let cluster = Cluster::start();
        let (a, b) =
            (&mut cluster.session(0, "admin").await, &mut cluster.session(1, "admin").await);
        a.query("CREATE TABLE t (k SERIAL); CREATE TABLE u (k INT)").await.unwrap();
        let read = read.replace("{p}", &a.position().unwrap().to_string());
        a.query(&format!("BEGIN; {read}")).await.unwrap();
        b.query(other).await.unwrap();
        a.query(write).await.unwrap();
        assert_eq!(say(a, "COMMIT").await, [end], "{read}, {other}, {write}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_busy_row_a_query_names_the_position_that_it_read() {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_micros(500));
    let admin = &mut cluster.session(0, "admin").await;
    admin
        .query("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0)")
        .await
        .unwrap();
    let mut clients = JoinSet::new();
    for client in 0..8 {
        let mut session = cluster.session(client, "admin").await;
        clients.spawn(async move {
            let script = "SELECT v, current_setting('daybook.position') FROM t WHERE k = 1;
                UPDATE t SET v = v + 1 WHERE k = 1";
            let mut shown = Vec::new();
            for _ in 0..10 {
                shown.push(say(&mut session, script).await.remove(0));
            }
            shown
        });
    }
    for shown in clients.join_all().await.concat() {
        let (value, position) = shown.rsplit_once(" | ").expect(&shown);
        let then = say(admin, &format!("SELECT v FROM t AS OF POSITION {position}")).await;
        assert_eq!(then, [value]);
    }
}
