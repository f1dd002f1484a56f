//! No statement waits, or runs long, on the thread that serves the other sessions.

use std::time::Duration;

use crate::{Cluster, say};

/// The test's runtime has one thread. So the cancel can come only if the statement has left it.
#[tokio::test]
async fn a_statement_that_waits_leaves_its_thread_to_others() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    let setup = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1); \
                 CREATE TABLE checked (s INT PRIMARY KEY CHECK (pg_sleep(s)::text = '')); \
                 INSERT INTO checked VALUES (0); PREPARE p (text) AS SELECT $1";
    session.query(setup).await.unwrap();
    let slow = "SELECT length(pg_sleep(20)::text)";
    for statement in [
        "EXECUTE p (pg_sleep(20)::text)".into(),
        format!("UPDATE t SET n = 2 WHERE id = ({slow})"),
        format!("DELETE FROM t WHERE id = ({slow})"),
        "INSERT INTO checked VALUES (20)".into(),
        "UPDATE checked SET s = 20 WHERE s = 0".into(),
    ] {
        let interrupter = session.interrupter();
        let cancel = tokio::spawn(async move {
            while !interrupter.has_long_work() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            interrupter.cancel();
        });
        assert_eq!(say(session, &statement).await, ["error 57014"], "{statement}");
        cancel.await.unwrap();
    }
}

#[tokio::test]
async fn lists_that_the_protocol_cannot_count_are_refused() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    let list = |item: &str| vec![item; 70_000].join(",");
    for statement in [
        format!("SELECT {}", list("current_setting('timezone')")),
        format!("PREPARE p ({}) AS SELECT 1", list("int")),
    ] {
        assert_eq!(say(session, &statement).await, ["error 54000"]);
    }
}
