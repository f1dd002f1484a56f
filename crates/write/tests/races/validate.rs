//! Constraints added beside writes: only a write that breaks one is a conflict.

use daybook_value::SqlState;

use crate::cluster::{Cluster, survives};

const CHECK: &str = "ALTER TABLE fills ADD CHECK (n < 10)";
const NOT_NULL: &str = "ALTER TABLE fills ALTER n SET NOT NULL";
const FOREIGN: &str = "ALTER TABLE fills ADD FOREIGN KEY (rx) REFERENCES rx";
const BY_CODE: &str = "ALTER TABLE fills ADD FOREIGN KEY (n) REFERENCES rx (code)";

fn pharmacy() -> Cluster {
    Cluster::with(
        "CREATE TABLE rx (id INT PRIMARY KEY, code INT UNIQUE, dose INT);
         CREATE TABLE fills (id INT PRIMARY KEY, rx INT, n INT);
         INSERT INTO rx VALUES (1, 5), (2, 6), (3, 7); INSERT INTO fills VALUES (1, 1, 5), (2, 1, 5)",
    )
}

#[test]
fn a_write_conflicts_with_a_new_constraint_only_if_it_breaks_it() {
    let after_delete = format!("DELETE FROM rx WHERE id = 2; {FOREIGN}");
    let after_increment = format!("UPDATE fills SET n = n + 1 WHERE id = 1; {CHECK}");
    for (slow, quick, expected) in [
        (CHECK, "INSERT INTO fills VALUES (3, 1, 9)", true),
        (CHECK, "UPDATE fills SET n = n + 1", true),
        (CHECK, "DELETE FROM fills", true),
        (CHECK, "UPDATE fills SET n = n + 5 WHERE id = 2", false),
        (&after_increment, "UPDATE fills SET n = 9 WHERE id = 1", false),
        (NOT_NULL, "INSERT INTO fills VALUES (3, NULL, 1)", true),
        (NOT_NULL, "INSERT INTO fills VALUES (3, 1, NULL)", false),
        (FOREIGN, "INSERT INTO fills VALUES (3, 2, 1), (4, NULL, 1)", true),
        (FOREIGN, "UPDATE rx SET dose = 1", true),
        (FOREIGN, "DELETE FROM rx WHERE id = 3", true),
        (FOREIGN, "DELETE FROM rx WHERE id = 1", false),
        (FOREIGN, "UPDATE rx SET id = 4 WHERE id = 1", false),
        (FOREIGN, "UPDATE fills SET rx = 4 WHERE id = 1", false),
        (&after_delete, "INSERT INTO fills VALUES (3, 2, 1)", false),
        (BY_CODE, "UPDATE rx SET code = 8 WHERE id = 2", true),
        (BY_CODE, "UPDATE rx SET code = 8 WHERE id = 1", false),
    ] {
        assert_eq!(survives(&pharmacy(), slow, quick), expected, "{slow}, beside {quick}");
    }
}

#[test]
fn a_table_of_several_parts_is_tested_whole_and_its_first_bad_row_is_named() {
    let cluster = pharmacy();
    cluster.ok("INSERT INTO fills SELECT n, 1 + n % 3, 5 FROM generate_series(3, 220000) n");
    cluster.ok("UPDATE fills SET rx = 300000 - id WHERE id IN (150000, 220000)");
    let refusal = cluster.run(FOREIGN).unwrap_err();
    assert_eq!(refusal.code, SqlState::FOREIGN_KEY_VIOLATION);
    assert!(refusal.detail.as_ref().unwrap().starts_with("Key (rx)=(150000)"), "{refusal:?}");
    cluster.ok("DELETE FROM fills WHERE id = 150000");
    assert_eq!(cluster.refusal(FOREIGN), SqlState::FOREIGN_KEY_VIOLATION);
    cluster.ok("INSERT INTO rx VALUES (80000)");
    cluster.ok(FOREIGN);
}

#[test]
fn a_type_does_not_change_while_any_retained_version_lacks_a_value_in_it() {
    let cluster = Cluster::with(
        "CREATE TABLE v (id INT PRIMARY KEY, day DATE);
         INSERT INTO v SELECT n, '2027-01-05' FROM generate_series(1, 2000) n",
    );
    let alter = "ALTER TABLE v ALTER day TYPE TIMESTAMP";
    assert!(!survives(&cluster, alter, "UPDATE v SET day = '302027-01-05' WHERE id = 7"));
    for later in ["SELECT 1", "UPDATE v SET day = NULL WHERE id = 7", "TRUNCATE v"] {
        cluster.ok(later);
        assert_eq!(cluster.refusal(alter).to_string(), "22008", "after {later}");
    }
}

#[test]
fn a_parent_that_goes_conflicts_only_with_writes_of_its_own_children() {
    for (parent, quick, expected) in [
        (2, "UPDATE fills SET n = 6", true),
        (2, "INSERT INTO fills VALUES (3, 3, 1), (4, NULL, 1)", true),
        (2, "DELETE FROM fills", true),
        (2, "INSERT INTO fills VALUES (3, 2, 1)", false),
        (2, "UPDATE fills SET rx = 2 WHERE id = 1", false),
        (1, "INSERT INTO fills VALUES (3, 2, 1)", true),
        (1, "UPDATE fills SET rx = 2 WHERE id = 1", false),
        (1, "UPDATE fills SET n = 6 WHERE id = 1", false),
    ] {
        let cluster = pharmacy();
        cluster.ok(&format!("{FOREIGN} ON DELETE SET NULL"));
        let slow = format!("DELETE FROM rx WHERE id = {parent}");
        assert_eq!(survives(&cluster, &slow, quick), expected, "{slow}, beside {quick}");
    }
}

#[test]
fn a_deleted_parent_that_matches_the_filter_is_a_conflict_only_if_it_has_children() {
    const INDEX: &str = "CREATE INDEX ON fills (rx)";
    let own_child = format!("INSERT INTO fills VALUES (9, 1, 1); {FOREIGN}");
    for (slow, fills, expected) in
        [(FOREIGN, "true", true), (FOREIGN, "id = 1", false), (&own_child, "true", false)]
    {
        let cluster = pharmacy();
        cluster.ok(INDEX);
        let mut open = cluster.begin();
        slow.split(';').for_each(|sql| drop(open.run(sql).unwrap()));
        cluster.ok(&format!("DELETE FROM fills WHERE {fills}"));
        cluster.ok("DELETE FROM rx WHERE id = 1");
        assert_eq!(open.try_commit().is_some(), expected, "{slow}, without fills where {fills}");
    }
}
