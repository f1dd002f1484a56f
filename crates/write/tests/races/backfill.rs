//! Building an index on a full table while it is written.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use daybook_format::{Position, ProjectionId};
use daybook_query::Edition;
use daybook_value::SqlState;
use daybook_write::FollowUp;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;

const ROWS: u32 = 10_000;

fn full_table() -> Cluster {
    Cluster::with(&format!(
        "CREATE TABLE t (id INT PRIMARY KEY, a INT, u INT, hits INT);
         INSERT INTO t SELECT n, n % 100, n, 0 FROM generate_series(1, {ROWS}) n"
    ))
}

/// Leaves the index maintained but not built.
fn interrupt(cluster: &Cluster, sql: &str) -> Position {
    let mut open = cluster.begin();
    open.run(sql).unwrap();
    let position = open.try_commit().unwrap();
    let stopped = cluster.nodes[1].follow_up(open.follow_up.unwrap(), position, true);
    assert_eq!(stopped.unwrap_err().code, SqlState::QUERY_CANCELED);
    position
}

/// Keeps `u` unique among the rows, by moving it to values that are this writer's own.
fn churn(cluster: &Cluster, writer: u32, done: &AtomicBool) {
    let mut rng = ChaCha8Rng::seed_from_u64(writer.into());
    for round in (1..).take_while(|_| !done.load(Ordering::Relaxed)) {
        let (id, fresh) = (rng.random_range(1..=ROWS), ROWS + round * 4 + writer);
        let sql = match rng.random_range(0..6) {
            0 => format!("DELETE FROM t WHERE id = {id}"),
            1 => format!("INSERT INTO t VALUES ({id}, 1, {fresh}) ON CONFLICT (id) DO NOTHING"),
            2 => format!("UPDATE t SET id = {fresh} WHERE id = {id}"),
            3 => format!("UPDATE t SET a = a + 1, u = {fresh} WHERE id = {id}"),
            4 => "UPDATE t SET hits = hits + 1 WHERE id = 1".to_owned(),
            _ => "UPDATE t SET a = a + 1 WHERE id = 2".to_owned(),
        };
        cluster.nodes[1].run("admin", &sql).unwrap();
    }
}

#[test]
fn indexes_built_under_writes_have_exactly_their_rows_entries() {
    let (cluster, done) = (&full_table(), &AtomicBool::new(false));
    let built = thread::scope(|scope| {
        for writer in 0..3 {
            scope.spawn(move || churn(cluster, writer, done));
        }
        let indexes = ["INDEX ON t (a)", "UNIQUE INDEX ON t (u)", "UNIQUE INDEX ON t (a, u)"];
        let built = indexes.map(|index| cluster.run(&format!("CREATE {index}")));
        done.store(true, Ordering::Relaxed);
        built
    });
    assert!(built.iter().all(Result::is_ok), "{built:?}");
    assert_eq!(cluster.checked_indexes("t"), [true; 3]);
}

#[test]
fn an_interrupted_build_changes_no_answer_and_can_be_finished() {
    let cluster = full_table();
    interrupt(&cluster, "CREATE INDEX ON t (a)");
    cluster.ok("UPDATE t SET a = 7 WHERE id = 1");
    cluster.ok("DELETE FROM t WHERE id = 2");
    assert_eq!(cluster.checked_indexes("t"), [false]);
    assert_eq!(cluster.ok("SELECT count(*) FROM t WHERE a = 7"), "101");
    cluster.ok("CREATE INDEX ON t (a)");
    assert_eq!(cluster.checked_indexes("t"), [true]);
    assert_eq!(cluster.ok("SELECT count(*) FROM t WHERE a = 7"), "101");
}

#[test]
fn a_duplicate_written_during_a_build_fails_it_and_leaves_no_index() {
    let cluster = full_table();
    interrupt(&cluster, "CREATE UNIQUE INDEX ON t (u)");
    cluster.ok("INSERT INTO t VALUES (0, 0, 9000)");
    assert_eq!(cluster.refusal("CREATE UNIQUE INDEX ON t (u)"), SqlState::UNIQUE_VIOLATION);
    assert!(cluster.checked_indexes("t").is_empty());
}

#[test]
fn deleting_one_of_two_duplicates_during_a_build_keeps_the_other_s_entry() {
    let cluster = full_table();
    interrupt(&cluster, "CREATE UNIQUE INDEX ON t (u)");
    cluster.ok("INSERT INTO t VALUES (0, 0, 9000)");
    cluster.ok("DELETE FROM t WHERE id = 9000");
    assert_eq!(cluster.refusal("INSERT INTO t VALUES (-1, 0, 9000)"), SqlState::UNIQUE_VIOLATION);
    cluster.ok("CREATE UNIQUE INDEX ON t (u)");
    assert_eq!(cluster.checked_indexes("t"), [true]);
}

/// Two rows have the id 1, and the key on it is unfinished.
fn unfinished_key() -> Cluster {
    let cluster = Cluster::with(&format!(
        "CREATE TABLE t (id INT NOT NULL, n INT);
         INSERT INTO t SELECT n, 0 FROM generate_series(1, {ROWS}) n; INSERT INTO t VALUES (1, 1)"
    ));
    interrupt(&cluster, "ALTER TABLE t ADD PRIMARY KEY (id)");
    cluster
}

#[test]
fn an_unfinished_key_decides_no_answer_and_skips_no_row() {
    let cluster = unfinished_key();
    assert_eq!(cluster.refusal("SELECT id, n FROM t GROUP BY id"), SqlState::GROUPING_ERROR);
    assert_eq!(cluster.ok("INSERT INTO t VALUES (0, 0) ON CONFLICT DO NOTHING"), "1");
    let again = cluster.refusal("INSERT INTO t VALUES (0, 1) ON CONFLICT DO NOTHING");
    assert_eq!(again, SqlState::UNIQUE_VIOLATION);
}

#[test]
fn an_unfinished_key_is_the_only_one_and_the_same_statement_finishes_it() {
    let cluster = unfinished_key();
    for sql in
        ["ADD PRIMARY KEY (id, n)", "ADD CONSTRAINT k PRIMARY KEY (id)", "ALTER id DROP NOT NULL"]
    {
        let refusal = cluster.refusal(&format!("ALTER TABLE t {sql}"));
        assert_eq!(refusal, SqlState::INVALID_TABLE_DEFINITION, "{sql}");
    }
    cluster.ok("DELETE FROM t WHERE n = 1");
    interrupt(&cluster, "ALTER TABLE t ADD CONSTRAINT u UNIQUE (id, n)");
    cluster.ok("ALTER TABLE t ADD PRIMARY KEY (id)");
    assert_eq!(cluster.checked_indexes("t"), [true, false]);
    cluster.ok("ALTER TABLE t ADD CONSTRAINT u UNIQUE (id, n)");
    assert_eq!(cluster.checked_indexes("t"), [true, true]);
}

#[test]
fn a_repeat_finishes_its_own_build_or_says_that_it_failed() {
    let cluster = full_table();
    let repeat = |position| cluster.nodes[0].follow_up(FollowUp::of_repeat(None), position, false);
    interrupt(&cluster, "CREATE INDEX ON t (hits)");
    interrupt(&cluster, "CREATE INDEX ON t (a)");
    let resumed = interrupt(&cluster, "CREATE INDEX ON t (a)");
    let doomed = interrupt(&cluster, "CREATE UNIQUE INDEX ON t (a)");
    for _ in 0..2 {
        repeat(resumed).unwrap();
        repeat(doomed).unwrap_err();
        assert_eq!(cluster.checked_indexes("t"), [false, true]);
    }
}

#[test]
fn a_repeat_of_a_finished_build_succeeds_whatever_became_of_the_index() {
    let cluster = full_table();
    let begun = interrupt(&cluster, "CREATE UNIQUE INDEX i ON t (u)");
    for later in ["SELECT 1", "TRUNCATE t", "DROP INDEX i"] {
        cluster.ok(later);
        cluster.nodes[0].follow_up(FollowUp::of_repeat(None), begun, false).unwrap();
    }
}

#[test]
fn past_the_horizon_a_repeat_has_its_own_builds_and_their_outcomes() {
    let cluster = full_table();
    let begin = |sql| {
        let mut open = cluster.begin();
        open.run(sql).unwrap();
        let position = open.try_commit().unwrap();
        (Vec::from_iter(open.follow_up.unwrap().builds()), position)
    };
    let repeat = |(builds, position): &(Vec<_>, Position)| {
        cluster.nodes[0].follow_up(FollowUp::of_repeat(Some(builds)), *position, false)
    };
    let finished = begin("CREATE UNIQUE INDEX i ON t (u)");
    repeat(&finished).unwrap();
    cluster.ok("DROP INDEX i");
    let failed = begin("CREATE UNIQUE INDEX ON t (a)");
    repeat(&failed).unwrap_err();
    let unfinished = begin("CREATE INDEX ON t (hits)");
    begin("CREATE UNIQUE INDEX ON t (a)");
    cluster.ok("GRANT SELECT ON t TO PUBLIC");
    let revoke = begin("REVOKE ALL ON t FROM PUBLIC");
    let last = interrupt(&cluster, "CREATE INDEX ON t (a, u)");
    cluster.ok(&format!("CALL daybook.advance_horizon({last})"));

    repeat(&revoke).unwrap();
    repeat(&finished).unwrap();
    repeat(&failed).unwrap_err();
    let unlisted = cluster.nodes[0].follow_up(FollowUp::of_repeat(None), failed.1, false);
    assert_eq!(unlisted.unwrap_err().code, SqlState::STATEMENT_COMPLETION_UNKNOWN);
    assert_eq!(cluster.checked_indexes("t"), [false, false, false]);
    repeat(&unfinished).unwrap();
    assert_eq!(cluster.checked_indexes("t"), [true, false, false]);
}

#[test]
fn a_projection_whose_view_is_from_before_a_truncate_builds_from_the_rows_of_today() {
    let cluster = full_table();
    cluster.nodes[1].run("admin", "SELECT 1 FROM t LIMIT 1").unwrap();
    cluster.running.starve(Some(ProjectionId(1)));
    cluster.ok("TRUNCATE t");
    cluster.ok(&format!("INSERT INTO t SELECT n, 0, -n, 0 FROM generate_series(1, {ROWS}) n"));
    let mut open = cluster.nodes[0].begin("admin");
    open.run("CREATE INDEX i ON t (u)").unwrap();
    let position = open.try_commit().unwrap();
    let work = open.follow_up.unwrap();
    thread::scope(|scope| {
        scope.spawn(|| cluster.nodes[1].follow_up(work, position, false).unwrap());
        thread::sleep(Duration::from_millis(300));
        cluster.running.starve(None);
    });
    assert_eq!(cluster.ok("SELECT id FROM t WHERE u = -77"), cluster.ok("SELECT 77"));
}

#[test]
fn a_key_changed_during_its_build_is_an_update_and_then_initial_past_the_horizon() {
    let cluster = unfinished_key();
    cluster.ok("UPDATE t SET id = -1 WHERE n = 1");
    cluster.ok("ALTER TABLE t ADD PRIMARY KEY (id)");
    let question = "SELECT _op FROM history('t') WHERE id = -1";
    assert_eq!(cluster.ok(question), "update");
    let last = daybook_store::Reader::position(&cluster.latest());
    cluster.ok(&format!("CALL daybook.advance_horizon({last})"));
    assert_eq!(cluster.ok(question), "initial");
    // Before version 6, and in the replay of its receipts, the answer is 0.4.0's.
    for edition in [Edition::Interim, Edition::Replayed] {
        let mut open = cluster.begin();
        open.edition = edition;
        assert_eq!(open.run(question).unwrap(), "update");
    }
}
