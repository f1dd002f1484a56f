//! An error that comes before its statement runs is a result of the transaction like any other.

use daybook_session::{Freshness, Session, Then};

use crate::{Cluster, say};

/// The code of the error that a statement gets before it runs, if any.
async fn refusal(session: &mut Session, way: &str, sql: &str) -> Option<String> {
    let asked = async {
        if way == "execute" {
            let call = session.parse_script(sql).await?.remove(0);
            return session.execute(call, Then::More).await.map(drop);
        }
        let statement = session.prepare(sql, &[], Freshness::Current).await?;
        session.describe_statement(&statement).await.map(drop)
    };
    let error = asked.await.err()?;
    Some(session.abort(error).await.code.to_string())
}

#[tokio::test]
async fn a_transaction_commits_only_if_the_errors_that_it_caught_still_hold() {
    for (way, sql) in [
        ("prepare", "SELECT * FROM u WHERE k = $1"),
        ("prepare", "SELECT * FROM u AT LEAST POSITION $1"),
        ("prepare", "INSERT INTO u VALUES ($1)"),
        ("execute", "PREPARE p AS SELECT * FROM u"),
        ("execute", "COPY u FROM STDIN"),
        ("execute", "LOCK u IN ACCESS SHARE MODE"),
    ] {
        for (change, end) in [("u", "error 40001"), ("other", "COMMIT")] {
            for id in ["", "r"] {
                let cluster = Cluster::start();
                let a = &mut cluster.session(0, "admin").await;
                a.query("CREATE TABLE note (k INT)").await.unwrap();
                let start = format!("BEGIN; SET LOCAL daybook.request_id = '{id}'; SAVEPOINT s");
                a.query(&start).await.unwrap();
                assert_eq!(refusal(a, way, sql).await.as_deref(), Some("42P01"), "{sql}");
                a.query("ROLLBACK TO s").await.unwrap();
                let b = &mut cluster.session(1, "admin").await;
                b.query(&format!("CREATE TABLE {change} (k INT)")).await.unwrap();
                let answer = say(a, "INSERT INTO note VALUES (1); COMMIT").await;
                assert_eq!(answer.last().unwrap(), end, "{sql}");
            }
        }
    }
}

#[tokio::test]
async fn such_an_error_is_checked_at_its_own_place() {
    let cluster = Cluster::start();
    let (a, b) = (&mut cluster.session(0, "admin").await, &mut cluster.session(1, "admin").await);
    a.query("BEGIN; SAVEPOINT s").await.unwrap();
    assert_eq!(refusal(a, "prepare", "SELECT * FROM u").await.as_deref(), Some("42P01"));
    a.query("ROLLBACK TO s; CREATE TABLE u (k INT)").await.unwrap();
    b.query("CREATE TABLE other (k INT)").await.unwrap();
    assert_eq!(say(a, "COMMIT").await, ["COMMIT"]);
}

#[tokio::test]
async fn a_query_is_prepared_under_its_transactions_schema() {
    let cluster = Cluster::start();
    let (a, b) = (&mut cluster.session(0, "admin").await, &mut cluster.session(0, "admin").await);
    b.query("CREATE TABLE t (k INT, dose INT); INSERT INTO t VALUES (1, 5)").await.unwrap();
    a.query("BEGIN; SELECT 1").await.unwrap();
    b.query("ALTER TABLE t RENAME dose TO quantity").await.unwrap();
    for (sql, column) in [("SELECT dose FROM t", 0), ("SELECT * FROM t", 1)] {
        let statement = a.prepare(sql, &[], Freshness::Current).await.unwrap();
        let columns = a.describe_statement(&statement).await.unwrap().unwrap();
        assert_eq!(&*columns[column].name, "dose");
    }
    assert!(a.query_with("SELECT quantity FROM t WHERE k = $1", &[Some("1")]).await.is_err());
}

#[tokio::test]
async fn a_writer_is_given_the_error_of_the_newest_schema() {
    for (first, sql) in [
        ("INSERT INTO note VALUES (1)", "SELECT dose FROM u"),
        ("SELECT 1", "INSERT INTO u (dose) VALUES (1)"),
    ] {
        let cluster = Cluster::start();
        let (a, b) =
            (&mut cluster.session(0, "admin").await, &mut cluster.session(0, "admin").await);
        b.query("CREATE TABLE note (k INT)").await.unwrap();
        a.query(&format!("BEGIN; {first}; SAVEPOINT s")).await.unwrap();
        b.query("CREATE TABLE u (k INT)").await.unwrap();
        assert_eq!(refusal(a, "prepare", sql).await.as_deref(), Some("42703"));
        let answer = say(a, "ROLLBACK TO s; INSERT INTO u VALUES (1); COMMIT").await;
        assert_eq!(answer.last().unwrap(), "COMMIT", "{sql}");
    }
}
