//! A try that is stopped half way is never told a false outcome, or shown what it has lost.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_runtime::{Simulated, spawn};
use daybook_session::Options;

use crate::{Cluster, say};

const SCHEMA: &str = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1);
    CREATE ROLE ann LOGIN; GRANT ALL ON t TO ann";
const BEGIN: &str = "BEGIN; SET LOCAL daybook.request_id = 'r'";

#[test]
fn an_error_that_never_left_does_not_fail_its_request() {
    Simulated::run(0, async {
        let options = Options { disk: Some(Arc::new(SimDisk::new(0))), ..Options::default() };
        let cluster = Cluster::with_each([options, Options::default()], Duration::ZERO);
        let mut admin = cluster.session(1, "admin").await;
        say(&mut admin, SCHEMA).await;
        // Nothing commits its records yet, so the duplicate key cannot be shown.
        let mut late = cluster.session(0, "admin").await;
        say(&mut late, &format!("SET daybook.wait_limit = '1s'; {BEGIN}; SAVEPOINT s")).await;
        let told = say(&mut late, "INSERT INTO t VALUES (1)").await;
        spawn(cluster.engines[0].clone().housekeep());
        assert_eq!(say(&mut late, "ROLLBACK").await, ["ROLLBACK"]);
        assert_eq!(say(&mut admin, "SELECT daybook.request_succeeded('r')").await, ["| NULL"]);
        assert_eq!(told, ["error 40001"]);
    });
}

#[test]
fn a_repeat_that_is_stopped_is_told_that_its_request_committed() {
    for (next, moves_horizon) in [("FETCH c", false), ("SELECT 1", true)] {
        Simulated::run(0, async {
            let cluster = Cluster::start();
            let mut admin = cluster.session(1, "admin").await;
            say(&mut admin, SCHEMA).await;
            let mut ann = cluster.session(0, "ann").await;
            let start = format!("{BEGIN}; DECLARE c CURSOR FOR SELECT * FROM t");
            let first = format!("{start}; {next}; INSERT INTO t VALUES (2); COMMIT");
            assert_eq!(say(&mut ann, &first).await.last().unwrap(), "COMMIT");

            assert_eq!(say(&mut ann, &start).await.last().unwrap(), "DECLARE CURSOR");
            say(&mut admin, "REVOKE SELECT ON t FROM ann").await;
            if moves_horizon {
                let advance =
                    format!("CALL daybook.advance_horizon({})", admin.position().unwrap());
                assert_eq!(say(&mut admin, &advance).await, ["CALL"]);
            }
            assert_eq!(say(&mut ann, next).await, ["error 40003"], "{next}");
        });
    }
}

#[test]
fn a_repeat_gets_no_past_rows_that_were_revoked_before_its_commit() {
    for source in ["t", "history('t')", "daybook.changes(1, 't')"] {
        Simulated::run(0, async {
            let cluster = Cluster::start();
            let mut admin = cluster.session(1, "admin").await;
            say(&mut admin, SCHEMA).await;
            let at = admin.position().unwrap();
            let start = format!("{BEGIN}; SELECT count(*) FROM {source} AS OF POSITION {at}");
            let mut ann = cluster.session(0, "ann").await;
            assert_eq!(say(&mut ann, &start).await.last().unwrap(), "| 1");
            say(&mut admin, "REVOKE SELECT ON t FROM ann").await;
            assert_eq!(say(&mut ann, "INSERT INTO t VALUES (2); COMMIT").await[1], "COMMIT");
            assert_eq!(say(&mut ann, &start).await, ["error 40003"], "{source}");
        });
    }
}

#[test]
fn a_reader_gets_its_own_error_though_what_it_read_has_changed() {
    for first in
        ["SELECT count(*) FROM t", "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM t; FETCH 2 c"]
    {
        Simulated::run(0, async {
            let cluster = Cluster::start();
            let mut admin = cluster.session(1, "admin").await;
            say(&mut admin, SCHEMA).await;
            let mut ann = cluster.session(0, "ann").await;
            for id in [2, 3] {
                assert_eq!(
                    say(&mut ann, &format!("{BEGIN}; {first}")).await.last().unwrap(),
                    "| 1"
                );
                say(&mut admin, &format!("INSERT INTO t VALUES ({id})")).await;
                assert_eq!(say(&mut ann, "SELECT id / 0 FROM t").await, ["error 22012"], "{first}");
                say(&mut ann, "ROLLBACK").await;
                assert_eq!(
                    say(&mut admin, "SELECT count(*) FROM daybook.log WHERE request_id = 'r'")
                        .await,
                    ["| 1"]
                );
                assert_eq!(say(&mut ann, "SELECT daybook.request_succeeded('r')").await, ["| f"]);
            }
        });
    }
}
