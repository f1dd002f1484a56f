//! A try that is stopped half way is never told a false outcome, or shown what it has lost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use daybook_disk::SimDisk;
use daybook_format::ProjectionId;
use daybook_runtime::{Instant, Simulated, sleep, spawn};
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
fn a_late_record_of_a_readers_error_is_no_conflict() {
    Simulated::run(0, async {
        let options = Options { disk: Some(Arc::new(SimDisk::new(0))), ..Options::default() };
        let cluster = Cluster::with_each([options, Options::default()], Duration::ZERO);
        let mut admin = cluster.session(1, "admin").await;
        say(&mut admin, SCHEMA).await;
        let past = format!("SELECT absent FROM t AS OF POSITION {}", admin.position().unwrap());
        let mut late = cluster.session(0, "admin").await;
        say(&mut late, &format!("SET daybook.wait_limit = '1s'; {BEGIN}")).await;
        assert_eq!(say(&mut late, &past).await, ["error YD003"]);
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

#[test]
fn an_error_with_no_position_loses_its_text_once_a_privilege_has_gone() {
    for revokes in [false, true] {
        Simulated::run(0, async {
            let cluster = Cluster::start();
            let mut admin = cluster.session(1, "admin").await;
            say(&mut admin, SCHEMA).await;
            let mut ann = cluster.session(0, "ann").await;
            let start = format!("{BEGIN}; SAVEPOINT s; SELECT repeat('x', id * 2000000000) FROM t");
            let first = ann.query(&start).await.err().unwrap();
            if revokes {
                say(&mut admin, "REVOKE SELECT ON t FROM ann").await;
            }
            let rest = "ROLLBACK TO s; INSERT INTO t VALUES (2); COMMIT";
            assert_eq!(say(&mut ann, rest).await[2], "COMMIT");
            let repeated = ann.query(&start).await.err().unwrap();
            assert_eq!((repeated.code, repeated.message == first.message), (first.code, !revokes));
            assert_eq!(say(&mut ann, rest).await[2], "COMMIT");
        });
    }
}

#[test]
fn a_wait_that_runs_out_never_calls_a_failed_request_free() {
    let endings = (10..200).step_by(10).map(|limit| {
        Simulated::run(0, async move {
            let cluster = Cluster::with_delay(Options::default(), Duration::from_millis(20));
            let mut admin = cluster.session(1, "admin").await;
            say(&mut admin, SCHEMA).await;
            let mut late = cluster.session(0, "admin").await;
            say(&mut late, &format!("{BEGIN}; SELECT * FROM t")).await;
            say(&mut late, &format!("SET LOCAL daybook.wait_limit = '{limit}ms'")).await;
            let told = say(&mut late, "SELECT id / 0 FROM t").await;
            sleep(Duration::from_secs(1)).await;
            [told, say(&mut admin, "SELECT daybook.request_succeeded('r')").await]
                .concat()
                .join(" ")
        })
    });
    let mut endings = BTreeSet::from_iter(endings);
    endings.retain(|it| !["error YD003 | NULL", "error 40003 | NULL"].contains(&&**it));
    assert_eq!(Vec::from_iter(endings), ["error 22012 | f", "error 40003 | f"]);
}

#[test]
fn a_try_that_is_too_late_to_close_an_id_is_not_told_of_a_conflict() {
    let endings = (0..120).step_by(5).map(|pause| {
        Simulated::run(0, async move {
            let cluster = Cluster::with_delay(Options::default(), Duration::from_millis(20));
            let mut first = cluster.session(1, "admin").await;
            say(&mut first, SCHEMA).await;
            let mut second = cluster.session(0, "admin").await;
            let start = format!("{BEGIN}; SAVEPOINT s; INSERT INTO t VALUES (1)");
            assert_eq!(say(&mut first, &start).await, ["error 23505"]);
            say(&mut first, "ROLLBACK TO s; INSERT INTO t VALUES (2)").await;
            let retry = async {
                sleep(Duration::from_millis(40)).await;
                say(&mut second, &start).await
            };
            let commit = async {
                sleep(Duration::from_millis(pause)).await;
                say(&mut first, "COMMIT").await;
                say(&mut first, "SELECT daybook.request_succeeded('r')").await
            };
            <[_; 2]>::from(tokio::join!(retry, commit)).concat().join(" ")
        })
    });
    let mut endings = BTreeSet::from_iter(endings);
    // It came late enough to be a repeat.
    endings.remove("error 23505 | t");
    assert_eq!(Vec::from_iter(endings), ["error 40003 | t", "error YD004 | f"]);
}

#[test]
fn a_reader_keeps_its_snapshot_when_a_wait_runs_out() {
    const ROW: &str = "SELECT id FROM t WHERE id = 1";
    const LONG: &str = "SELECT repeat('x', 1000) FROM generate_series(1, 100000)";
    // The first two wait for their record, and the last for a thread.
    let told = [("BEGIN", ROW, 4), ("BEGIN", LONG, 4), (BEGIN, LONG, 0)].map(|case| {
        Simulated::run(0, async move {
            let (begin, query, max_long_statements) = case;
            let disk = Arc::new(SimDisk::new(0));
            let options = Options { disk: Some(disk), max_long_statements, ..Options::default() };
            let cluster = Cluster::with_each([options, Options::default()], Duration::ZERO);
            spawn(cluster.engines[0].clone().housekeep());
            let mut admin = cluster.session(1, "admin").await;
            say(&mut admin, SCHEMA).await;
            let mut ann = cluster.session(0, "ann").await;
            let start = format!("SET daybook.wait_limit = '1s'; {begin}; SAVEPOINT s; {ROW}");
            assert_eq!(say(&mut ann, &start).await.last().unwrap(), "| 1");
            say(&mut admin, "DELETE FROM t").await;
            cluster.running.deafen(true);
            assert_eq!(say(&mut ann, query).await, ["error YD003"]);
            cluster.running.deafen(false);
            say(&mut ann, &format!("ROLLBACK TO s; {ROW}; COMMIT")).await.join(" ")
        })
    });
    assert_eq!(told, ["ROLLBACK | 1 COMMIT"; 3]);
}

#[test]
fn a_reader_goes_on_after_an_error_has_skipped_its_savepoint_commands() {
    const ROW: &str = "SELECT id FROM t WHERE id = 1";
    const LONG: &str = "SELECT repeat('x', 1000) FROM generate_series(1, 100000)";
    for (lost, savepoint) in [
        (format!("{ROW}; RELEASE s; SAVEPOINT u"), "s"),
        (format!("RELEASE s; SAVEPOINT t; {ROW}; RELEASE t; SAVEPOINT u"), "t"),
        (format!("SAVEPOINT t; {LONG}"), "t"),
    ] {
        Simulated::run(0, async move {
            let options = Options { disk: Some(Arc::new(SimDisk::new(0))), ..Options::default() };
            let cluster = Cluster::with_each([options, Options::default()], Duration::ZERO);
            spawn(cluster.engines[0].clone().housekeep());
            let mut admin = cluster.session(1, "admin").await;
            say(&mut admin, SCHEMA).await;
            let mut ann = cluster.session(0, "ann").await;
            say(&mut ann, &format!("SET daybook.wait_limit = '1s'; BEGIN; SAVEPOINT s; {ROW}"))
                .await;
            say(&mut admin, "DELETE FROM t").await;
            cluster.running.deafen(true);
            assert_eq!(say(&mut ann, &lost).await, ["error YD003"], "{lost}");
            cluster.running.deafen(false);
            assert_eq!(say(&mut ann, "ROLLBACK TO u").await, ["error 3B001"], "{lost}");
            let rest = say(&mut ann, &format!("ROLLBACK TO {savepoint}; {ROW}; COMMIT")).await;
            assert_eq!(rest, ["ROLLBACK", "| 1", "COMMIT"], "{lost}");
        });
    }
}

#[test]
fn a_repeat_whose_record_is_late_is_not_told_that_its_id_is_free() {
    for write in ["INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2) RETURNING id"] {
        Simulated::run(0, async move {
            let options = Options { disk: Some(Arc::new(SimDisk::new(0))), ..Options::default() };
            let cluster = Cluster::with_each([options, Options::default()], Duration::ZERO);
            let mut admin = cluster.session(1, "admin").await;
            say(&mut admin, SCHEMA).await;
            say(&mut admin, &format!("{BEGIN}; {write}; COMMIT")).await;
            // Nothing commits this projection's records.
            let mut late = cluster.session(0, "admin").await;
            let repeat = format!("SET daybook.wait_limit = '1s'; {BEGIN}; {write}");
            assert_eq!(say(&mut late, &repeat).await, ["error 40003"], "{write}");
        });
    }
}

#[test]
fn shedding_ends_no_wait_of_a_request_that_has_an_outcome() {
    let write = format!("{BEGIN}; INSERT INTO t VALUES (2)");
    let (first_try, other) = (format!("{write}; COMMIT"), "BEGIN; DELETE FROM t; COMMIT");
    let (then_read, future) =
        (format!("{other}; SELECT id FROM t"), "SELECT id FROM t AS OF POSITION 99999");
    let then_write = format!("{other}; DELETE FROM t RETURNING id");
    for (elsewhere, before, script, is_shed) in [
        ("", &*write, future, true),
        (&*first_try, &*write, future, false),
        ("", "", &*then_read, false),
        ("", "", &*then_write, false),
        ("", "", &*format!("{other}; SELECT count(*) FROM daybook.reads"), false),
        ("", other, future, true),
    ] {
        Simulated::run(0, async {
            let cluster = Cluster::start();
            say(&mut cluster.session(1, "admin").await, &format!("{SCHEMA}; COMMIT; {elsewhere}"))
                .await;
            let mut late = cluster.session(0, "admin").await;
            say(&mut late, &format!("SET daybook.wait_limit = '2s'; SELECT 1; {before}")).await;
            // As the protocol does, once it has sent the answer.
            late.wait_for_records().await.unwrap();
            late.rest();
            cluster.running.starve(Some(ProjectionId(0)));
            cluster.running.deafen(script == future);
            let (projection, began) = (cluster.running.projection(0), Instant::now());
            spawn(async move {
                loop {
                    sleep(Duration::from_millis(500)).await;
                    projection.end_waits_to_catch_up();
                }
            });
            let (told, took) = (say(&mut late, script).await, began.elapsed());
            let limit = Duration::from_secs(2);
            assert!(told == ["error YD003"] || !is_shed && told == ["error 40003"], "{told:?}");
            assert_eq!(took < limit, is_shed, "{script} took {took:?}");
            assert!(took < limit + limit / 10, "{script} took {took:?}");
        });
    }
}

#[test]
fn a_stored_error_never_stands_in_for_a_committed_answer() {
    Simulated::run(0, async {
        let options = Options { disk: Some(Arc::new(SimDisk::new(0))), ..Options::default() };
        let cluster = Cluster::with_each([options, Options::default()], Duration::ZERO);
        let mut admin = cluster.session(1, "admin").await;
        say(&mut admin, SCHEMA).await;
        let expired = admin.position().unwrap();
        say(&mut admin, "INSERT INTO t VALUES (2)").await;
        let advance = format!("CALL daybook.advance_horizon({})", admin.position().unwrap());
        assert_eq!(say(&mut admin, &advance).await, ["CALL"]);
        let request = format!(
            "{BEGIN}; DELETE FROM t RETURNING id; SAVEPOINT s; SELECT * FROM t AS OF POSITION {expired}"
        );
        for _first_try_then_repeat in 0..2 {
            assert_eq!(say(&mut admin, &request).await, ["error YD002"]);
            assert_eq!(say(&mut admin, "ROLLBACK TO s; COMMIT").await, ["ROLLBACK", "COMMIT"]);
        }

        // Nothing commits this projection's records, so the deleted rows cannot be shown.
        let mut late = cluster.session(0, "admin").await;
        say(&mut late, "SET daybook.wait_limit = '1s'").await;
        assert_eq!(say(&mut late, &request).await, ["error 40003"]);
    });
}
