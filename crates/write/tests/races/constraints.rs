//! Two transactions that are each right alone must not both commit a broken constraint.

use std::collections::BTreeSet;
use std::thread;

use crate::cluster::{Cluster, survives};

fn pharmacy() -> Cluster {
    Cluster::with(
        "CREATE TABLE rx (id INT PRIMARY KEY, code TEXT UNIQUE, dose INT);
         CREATE TABLE fills (rx INT REFERENCES rx, n INT, PRIMARY KEY (rx, n));
         CREATE TABLE labels (rx INT REFERENCES rx ON DELETE CASCADE);
         CREATE TABLE claims (id INT PRIMARY KEY, code TEXT REFERENCES rx (code));
         CREATE INDEX ON claims (code);
         INSERT INTO rx VALUES (1, 'a', 1), (2, 'b', 2)",
    )
}

#[test]
fn of_two_that_break_a_constraint_together_only_the_first_commits() {
    let pairs = [
        ("INSERT INTO rx VALUES (3)", "INSERT INTO rx VALUES (3)"),
        ("INSERT INTO rx VALUES (3, 'c')", "INSERT INTO rx VALUES (4, 'c')"),
        ("INSERT INTO rx VALUES (3, 'c')", "UPDATE rx SET code = 'c' WHERE id = 1"),
        ("UPDATE rx SET id = 3 WHERE id = 1", "UPDATE rx SET id = 3 WHERE id = 2"),
        ("INSERT INTO rx VALUES (3) ON CONFLICT DO NOTHING", "INSERT INTO rx VALUES (3)"),
        ("INSERT INTO fills VALUES (1, 1)", "DELETE FROM rx WHERE id = 1"),
        ("INSERT INTO labels VALUES (1)", "DELETE FROM rx WHERE id = 1"),
        ("INSERT INTO claims VALUES (1, 'a')", "UPDATE rx SET code = 'z' WHERE id = 1"),
        ("INSERT INTO rx VALUES (3)", "ALTER TABLE rx ALTER dose SET NOT NULL"),
        ("UPDATE rx SET dose = dose + 9 WHERE id = 1", "ALTER TABLE rx ADD CHECK (dose < 5)"),
        ("UPDATE rx SET dose = 2 WHERE id = 1", "CREATE UNIQUE INDEX ON rx (dose)"),
        (
            "INSERT INTO rx VALUES (3, 'c', 9)",
            "ALTER TABLE rx ADD FOREIGN KEY (dose) REFERENCES rx",
        ),
        ("INSERT INTO rx VALUES (3)", "ALTER TABLE rx ADD UNIQUE (id, dose), ADD CHECK (id < 3)"),
        ("INSERT INTO fills VALUES (1, 1)", "TRUNCATE rx CASCADE"),
        ("CREATE TABLE t (a INT)", "CREATE VIEW t AS SELECT 1"),
    ];
    for (one, other) in pairs {
        for (slow, quick) in [(one, other), (other, one)] {
            assert!(!survives(&pharmacy(), slow, quick), "{slow} committed after {quick}");
        }
    }
}

#[test]
fn unrelated_writes_do_not_conflict() {
    let pairs = [
        ("INSERT INTO rx VALUES (3, 'c')", "INSERT INTO rx VALUES (4, 'd')"),
        ("INSERT INTO labels VALUES (1)", "INSERT INTO labels VALUES (1)"),
        ("INSERT INTO fills VALUES (1, 1)", "DELETE FROM rx WHERE id = 2"),
        ("INSERT INTO claims VALUES (1, 'a')", "UPDATE rx SET code = 'z' WHERE id = 2"),
    ];
    for (one, other) in pairs {
        for (slow, quick) in [(one, other), (other, one)] {
            assert!(survives(&pharmacy(), slow, quick), "{slow} conflicted with {quick}");
        }
    }
}

#[test]
fn identity_values_are_unique_and_cause_no_conflicts() {
    let cluster = Cluster::with("CREATE TABLE tickets (id SERIAL PRIMARY KEY)");
    let draw = |node: usize| {
        let ids = (0..200).map(|_| {
            let mut open = cluster.nodes[node].begin("admin");
            let id = open.run("INSERT INTO tickets DEFAULT VALUES RETURNING id").unwrap();
            assert!(open.try_commit().is_some(), "an insert conflicted");
            id
        });
        ids.collect::<Vec<_>>()
    };
    let ids: BTreeSet<_> = thread::scope(|scope| {
        let threads = [0, 1, 0, 1].map(|node| scope.spawn(move || draw(node)));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(ids.len(), 800);
}

#[test]
fn a_transaction_that_runs_again_draws_the_same_values() {
    let cluster = Cluster::with("CREATE TABLE tickets (id SERIAL PRIMARY KEY)");
    let (mut open, insert) = (cluster.begin(), "INSERT INTO tickets DEFAULT VALUES RETURNING id");
    open.run("SELECT * FROM tickets").unwrap();
    let first = open.run(insert);
    cluster.ok(insert);
    assert_eq!(open.try_commit(), None);
    open.restart();
    assert_eq!(open.run(insert), first);
}
