//! The leader knows no SQL, so a proposal depends on every cell that one of its formulas has read.

use daybook_value::SqlState;

use crate::cluster::{Cluster, survives};

fn add(column: &str) -> String {
    format!("UPDATE t SET {column} = {column} + 1 WHERE id = 1")
}

#[test]
fn increments_conflict_over_the_cells_that_an_index_reads() {
    for index in ["((a + b))", "(id) WHERE a + b = 2", "(a) WHERE b > 0", "((1)) WHERE a = b"] {
        let cluster = Cluster::with(&format!(
            "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, other INT);
             INSERT INTO t VALUES (1, 0, 0, 0); CREATE INDEX ON t {index}"
        ));
        for (slow, quick) in [("a", "b"), ("b", "a"), ("a", "a"), ("b", "b")] {
            assert!(!survives(&cluster, &add(slow), &add(quick)), "{index}: {slow}, {quick}");
        }
        for (slow, quick) in [("other", "a"), ("a", "other"), ("other", "other")] {
            assert!(survives(&cluster, &add(slow), &add(quick)), "{index}: {slow}, {quick}");
            assert_eq!(cluster.checked_indexes("t"), [true]);
        }
    }
}

#[test]
fn two_rows_cannot_both_enter_a_partial_unique_index() {
    let cluster = Cluster::with(
        "CREATE TABLE t (id INT PRIMARY KEY, name TEXT, n INT);
         CREATE UNIQUE INDEX ON t (lower(name)) WHERE n > 0;
         INSERT INTO t VALUES (1, 'a', 0), (2, 'A', 0)",
    );
    assert!(!survives(&cluster, &add("n"), "UPDATE t SET n = n + 1 WHERE id = 2"));
    assert_eq!(cluster.refusal(&add("n")), SqlState::UNIQUE_VIOLATION);
}

#[test]
fn a_read_through_a_partial_index_notices_a_row_that_enters_it() {
    let cluster = Cluster::with(
        "CREATE TABLE t (id INT PRIMARY KEY, name TEXT, n INT);
         CREATE INDEX ON t (name) WHERE n > 0;
         INSERT INTO t SELECT id, 'a', 0 FROM generate_series(1, 500) id",
    );
    let slow = "SELECT id FROM t WHERE name = 'a' AND n > 0; INSERT INTO t VALUES (0)";
    assert!(!survives(&cluster, slow, &add("n")));
}

#[test]
fn a_row_that_a_build_would_fail_on_can_change_during_it() {
    for (change, is_mended) in [
        ("UPDATE t SET n = 1 WHERE n = 0", true),
        ("DELETE FROM t WHERE id < 9", true),
        ("UPDATE t SET n = 0 WHERE id = 1", false),
    ] {
        let cluster = Cluster::with(
            "CREATE TABLE t (id INT PRIMARY KEY, n INT);
             INSERT INTO t SELECT id, id FROM generate_series(0, 9999) id",
        );
        let mut open = cluster.begin();
        open.run("CREATE INDEX CONCURRENTLY ON t ((100 / n)) WHERE id % 2 = 0").unwrap();
        let position = open.try_commit().unwrap();
        cluster.ok(change);
        cluster.ok("UPDATE t SET id = -id - 1, n = n + 1 WHERE id BETWEEN 20 AND 30");
        let built = cluster.nodes[1].follow_up(open.follow_up.take().unwrap(), position, false);
        let expected = if is_mended { Ok(()) } else { Err(SqlState::DIVISION_BY_ZERO) };
        assert_eq!(built.map_err(|error| error.code), expected);
        assert_eq!(cluster.checked_indexes("t"), Vec::from_iter(is_mended.then_some(true)));
    }
}

#[test]
fn increments_conflict_over_the_cells_that_a_generated_column_reads() {
    let cluster = Cluster::with(
        "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, other INT,
            total INT GENERATED ALWAYS AS (a + b) STORED);
         INSERT INTO t VALUES (1, 0, 0, 0)",
    );
    for slow in ["a", "b", "other"] {
        for quick in ["a", "b", "other"] {
            let is_apart = [slow, quick].contains(&"other");
            assert_eq!(survives(&cluster, &add(slow), &add(quick)), is_apart, "{slow}, {quick}");
            assert_eq!(cluster.ok("SELECT total - a - b FROM t"), "0");
        }
    }
    for change in ["a = 7", "total = DEFAULT"] {
        assert!(!survives(&cluster, &format!("UPDATE t SET {change} WHERE id = 1"), &add("b")));
    }
}

#[test]
fn a_generated_column_is_not_added_past_a_new_row() {
    let cluster = Cluster::with("CREATE TABLE t (id INT PRIMARY KEY)");
    let slow = "ALTER TABLE t ADD twice INT GENERATED ALWAYS AS (id * 2) STORED";
    assert!(!survives(&cluster, slow, "INSERT INTO t VALUES (1)"));
    assert_eq!(cluster.refusal(slow), SqlState::FEATURE_NOT_SUPPORTED);
}

#[test]
fn increments_cannot_together_break_a_domain() {
    for (rule, is_merged) in [("VALUE < 4", true), ("VALUE % 5 <> 4", false)] {
        let cluster = Cluster::with(&format!(
            "CREATE DOMAIN few AS INT NOT NULL CHECK ({rule});
             CREATE TABLE t (id INT PRIMARY KEY, n few); INSERT INTO t VALUES (1, 0)"
        ));
        assert_eq!(survives(&cluster, &add("n"), &add("n")), is_merged, "{rule}");
        cluster.ok("UPDATE t SET n = 2");
        assert!(!survives(&cluster, &add("n"), &add("n")), "{rule}");
        assert_eq!(cluster.refusal(&add("n")), SqlState::CHECK_VIOLATION);
    }
}

#[test]
fn a_new_rule_of_a_domain_and_an_increment_that_breaks_it_do_not_both_commit() {
    let (alter, add) = ("ALTER DOMAIN few ADD CHECK (VALUE < 1)", &*add("n"));
    for (slow, quick) in [(alter, add), (add, alter)] {
        let cluster = Cluster::with(
            "CREATE DOMAIN few INT; CREATE TABLE t (id INT PRIMARY KEY, n few); INSERT INTO t VALUES (1, 0)",
        );
        assert!(!survives(&cluster, slow, quick), "{slow}");
        assert_eq!(cluster.refusal(slow), SqlState::CHECK_VIOLATION);
    }
}
