//! A retry is recognised however it was sent, and an error tells the truth about the write.

use std::time::Duration;

use daybook_catalog::spaces;
use daybook_format::{Label, Position};
use daybook_session::{Call, Freshness, Options, Reply, Session, Then};
use daybook_value::{SqlState, Type, Value};

use crate::{Cluster, lines, say};

const STOCK: &str = "CREATE TABLE st (id INT PRIMARY KEY, n INT); INSERT INTO st VALUES (1, 100)";
const DISPENSE: &str = "UPDATE st SET n = n - 1 WHERE id = 1 RETURNING n";

/// The ways in which drivers send [`DISPENSE`].
#[derive(Clone, Copy, Debug)]
enum Way {
    Script,
    Prepared,
    Inferred,
    Typed,
    Commented,
}

const WAYS: [Way; 5] = [Way::Script, Way::Prepared, Way::Inferred, Way::Typed, Way::Commented];

async fn dispense(session: &mut Session, id: &str, way: Way) -> Vec<String> {
    session.query(&format!("SET daybook.request_id = '{id}'")).await.unwrap();
    let with_parameters = "UPDATE st SET n = n - $1 WHERE id = $2 RETURNING n";
    let outcome = match way {
        Way::Script => return say(session, DISPENSE).await,
        Way::Commented => {
            return say(session, "update st set n=n-1 /* try 2 */ where id=1 returning n").await;
        }
        Way::Prepared => session.query_with(DISPENSE, &[]).await,
        Way::Inferred => session.query_with(with_parameters, &[Some("1"); 2]).await,
        Way::Typed => {
            let statement = session.prepare(with_parameters, &[Type::Int2; 2], Freshness::Current);
            let call = Call::new(statement.await.unwrap(), vec![Value::Int(1); 2]);
            session.execute(call, Then::Sync).await.map(|reply| match reply {
                Reply::Done(outcome) => outcome,
                _ => panic!("a lone write is done at once"),
            })
        }
    };
    outcome.map_or_else(|error| vec![format!("error {}", error.code)], |outcome| lines(&outcome))
}

#[tokio::test]
async fn a_retry_is_recognised_however_it_is_sent_and_whatever_became_of_its_table() {
    let cluster = Cluster::start();
    let (a, b) = (&mut cluster.session(0, "admin").await, &mut cluster.session(1, "admin").await);
    a.query(STOCK).await.unwrap();
    for (number, way) in WAYS.into_iter().enumerate() {
        dispense(a, &number.to_string(), way).await;
    }
    a.query("RESET daybook.request_id").await.unwrap();
    for change in ["SELECT", "ALTER TABLE st RENAME TO old", "DROP TABLE old", "expire"] {
        let expire = format!("CALL daybook.advance_horizon({})", a.position().unwrap());
        a.query(if change == "expire" { &expire } else { change }).await.unwrap();
        for (number, first) in WAYS.into_iter().enumerate() {
            for way in WAYS {
                let answer = dispense(b, &number.to_string(), way).await;
                assert_eq!(answer, [format!("| {}", 99 - number)], "{first:?}, {way:?}, {change}");
            }
        }
    }
}

#[tokio::test]
async fn a_script_that_makes_its_own_table_can_be_sent_twice() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    for _ in 0..2 {
        let answer = say(session, &format!("SET daybook.request_id = 'x'; {STOCK}")).await;
        assert_eq!(answer, ["SET", "CREATE TABLE", "INSERT 0 1"]);
    }
    let other = session.query(&format!("SET daybook.request_id = 'x'; {DISPENSE}")).await;
    let refusal = other.unwrap_err();
    assert_eq!(refusal.code, SqlState::INVALID_PARAMETER_VALUE);
    assert!(refusal.message.ends_with("stands"), "{refusal}");
}

/// What 0.2.0 stored for [`DISPENSE`] in a script, and prepared.
const VERSION_1: [&[u8]; 2] = [
    b"\x01\x01\xc6d.\x81\xb0\x9fj\xe6\xb6P\xca\x87\0\x01\x06UPDATE\x01\x01\x01\x01\x01n\x17\x01\0\0\
      \x01\x08\0\0\0\x04\0\0\0c\0",
    b"\x01\x012\xcf&\xd6\xee\xb2X\xa9\xf3\xd7\x9d\xb2\0\x01\x06UPDATE\x01\x01\x01\x01\x01n\x17\x01\0\0\
      \x01\x08\0\0\0\x04\0\0\0b\0",
];

#[tokio::test]
async fn an_id_that_version_1_recorded_is_still_recognised() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    session.query(STOCK).await.unwrap();
    let mut attempts = cluster.running.projection(0).attempts(Duration::from_secs(60));
    let mut txn = attempts.begin_fresh(Position::ORIGIN).await.unwrap();
    for (id, record) in [b"0", b"1"].into_iter().zip(VERSION_1) {
        let key = [&spaces::REQUESTS.prefix()[..], &1u32.to_be_bytes(), id].concat();
        txn.put(key, record).unwrap();
    }
    attempts.finish(&txn, Label::default()).await.unwrap();
    for way in [Way::Script, Way::Prepared] {
        assert_eq!(dispense(session, "0", way).await, ["| 99"]);
        assert_eq!(dispense(session, "1", way).await, ["| 98"]);
    }
    assert_eq!(say(session, "SET daybook.request_id = '0'; DELETE FROM st").await, ["error 22023"]);
    assert_eq!(say(session, "SELECT n FROM st").await, ["| 100"]);
}

/// Sends `script`, which builds the index `i`, and does `meanwhile` once its entry has committed.
async fn during_a_build(script: &'static str, meanwhile: &str) -> (Vec<String>, Vec<String>) {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_millis(2));
    let (mut a, b) = (cluster.session(0, "admin").await, &mut cluster.session(1, "admin").await);
    let fill = "CREATE TABLE big (k INT PRIMARY KEY, v TEXT); CREATE TABLE t (k INT);
        INSERT INTO big SELECT n, n FROM generate_series(1, 100000) n";
    b.query(fill).await.unwrap();
    let key = a.cancel_key();
    let building = tokio::spawn(async move { say(&mut a, script).await });
    while say(b, "SELECT count(*) FROM pg_class WHERE relname = 'i'").await == ["| 0"] {}
    match meanwhile {
        "cancel" => cluster.engines[0].cancel(key),
        sql => drop(b.query(sql).await.unwrap()),
    }
    (building.await.unwrap(), say(b, "SELECT count(*) FROM t").await)
}

#[tokio::test]
async fn after_a_commit_the_answer_is_success_or_in_doubt() {
    let script = "BEGIN; INSERT INTO t VALUES (1); CREATE INDEX i ON big (v); COMMIT";
    for meanwhile in ["DROP INDEX i", "DROP TABLE big"] {
        let (answer, rows) = during_a_build(script, meanwhile).await;
        assert_eq!(answer, ["BEGIN", "INSERT 0 1", "CREATE INDEX", "COMMIT"]);
        assert_eq!(rows, ["| 1"]);
    }
    let (answer, rows) = during_a_build(script, "cancel").await;
    assert!(answer == ["error 40003"] || answer.len() == 4, "{answer:?}");
    assert_eq!(rows, ["| 1"]);
}

#[tokio::test]
async fn rows_that_refuse_an_index_fail_only_a_statement_that_stands_alone() {
    let cluster = Cluster::start();
    let session = &mut cluster.session(0, "admin").await;
    let fill = "CREATE TABLE big (k INT PRIMARY KEY, v TEXT);
        INSERT INTO big SELECT n, repeat('x', n / 2000 * 9000) FROM generate_series(1, 2000) n";
    session.query(fill).await.unwrap();
    assert_eq!(say(session, "CREATE INDEX ON big (v)").await, ["error 54000"]);
    let both = "INSERT INTO big VALUES (0); CREATE INDEX ON big (v)";
    assert_eq!(say(session, both).await, ["error 40003"]);
}
