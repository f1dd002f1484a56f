//! Bad states that release 0.3.0 could store. `tests/mended/record` made a cluster with each.

use std::path::Path;

use tokio::process::Command;

use crate::stored::untar;

/// Runs each statement, which must give these rows, as `1|a; 2|b`, or this SQLSTATE in brackets.
async fn tell(story: &[(&str, &str)]) {
    let mut cluster = untar(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/mended")).await;
    cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
    for (sql, expected) in story {
        assert_eq!(answer(cluster.command("sql --csv"), sql).await, *expected, "{sql}");
    }
    cluster.kill_everything().await;
    cluster.run("verify --data daybook-data/proj1 --log daybook-data/log1").await;
}

/// `command` is `daybook sql --csv`.
pub async fn answer(mut command: Command, sql: &str) -> String {
    let output = command.arg(sql).output().await.unwrap();
    if !output.status.success() {
        let error = String::from_utf8(output.stderr).unwrap();
        let is_code = |word: &&str| word.len() == 7 && word.starts_with('(') && word.ends_with(')');
        return error.split_whitespace().find(is_code).unwrap_or(&error).to_owned();
    }
    let rows = String::from_utf8(output.stdout).unwrap().replace(',', "|");
    Vec::from_iter(rows.lines().skip(1)).join("; ")
}

#[tokio::test]
async fn oversize_values_are_read_fed_and_deleted() {
    let sizes = "SELECT id, length(raw::text), cardinality(amounts), cardinality(docs)";
    tell(&[
        (&format!("{sizes} FROM large"), "1|||1; 2|402||; 3||5000|"),
        ("SELECT new -> 'id' FROM daybook.changes(0) WHERE table_name = 'large'", "1; 2; 3"),
        ("UPDATE large SET n = id RETURNING n", "1; 2; 3"),
        ("UPDATE large SET raw = raw WHERE id = 2", "(54000)"),
        ("DELETE FROM large RETURNING id", "1; 2; 3"),
        (
            &format!("{sizes} FROM history('large') WHERE _op = 'delete'"),
            "1|||1; 2|402||; 3||5000|",
        ),
    ])
    .await;
}

#[tokio::test]
async fn a_value_that_a_change_of_type_could_not_convert_is_read_overwritten_and_deleted() {
    let corrected = "insert|infinity; update|2027-01-05 00:00:00";
    tell(&[
        ("SELECT _op, day FROM history('visits') WHERE id = 3", corrected),
        ("UPDATE visits SET day = '2027-01-05' WHERE id = 1 RETURNING id", "1"),
        ("SELECT _op, day FROM history('visits') WHERE id = 1", corrected),
        ("DELETE FROM visits WHERE id = 2 RETURNING day", "infinity"),
        ("DELETE FROM sums RETURNING 1", "1"),
        ("SELECT _op, amounts IS NULL FROM history('sums')", "insert|f; delete|f"),
    ])
    .await;
}

#[tokio::test]
async fn a_corrupted_index_decides_no_answer_and_no_write() {
    tell(&[
        ("SELECT count(*) FROM rx WHERE code = 5", "0"),
        ("SELECT count(*) FROM rx WHERE n = 5", "0"),
        ("SELECT count(*) FROM rx WHERE code IN (5, 6) OR n = 6", "0"),
        ("SELECT count(*) FROM wards JOIN rx ON code = wards.id WHERE wards.id < 9", "0"),
        ("SELECT id FROM rx WHERE code < 90000 ORDER BY code LIMIT 2", "6"),
        ("SELECT id FROM rx ORDER BY code LIMIT 2", "6; 5"),
        ("SELECT id FROM rx WHERE n >= 5 ORDER BY n LIMIT 2", "6; 5"),
        ("UPDATE rx SET n = 1 WHERE code = 5 RETURNING id", ""),
        ("DELETE FROM rx WHERE code = 5 RETURNING id", ""),
        ("DELETE FROM wards WHERE id IN (4, 5) RETURNING id", "4; 5"),
        ("INSERT INTO fills VALUES (5)", "(23503)"),
        ("CREATE TABLE refills (code INT); INSERT INTO refills VALUES (17)", ""),
        ("ALTER TABLE refills ADD FOREIGN KEY (code) REFERENCES rx (code)", "(23503)"),
        ("ALTER TABLE refills ADD CONSTRAINT f FOREIGN KEY (code) REFERENCES rx (code) NOT VALID", ""),
        ("ALTER TABLE refills VALIDATE CONSTRAINT f", "(23503)"),
        ("UPDATE refills SET code = 99999; ALTER TABLE refills VALIDATE CONSTRAINT f", ""),
        ("INSERT INTO rx VALUES (1, 1, 1) ON CONFLICT DO NOTHING RETURNING id", "1"),
        (
            "INSERT INTO rx VALUES (2, 5, 2) ON CONFLICT (code) DO UPDATE SET n = 1 RETURNING id",
            "2",
        ),
        ("INSERT INTO rx VALUES (3, 6, 3); INSERT INTO fills VALUES (5), (6)", ""),
        ("INSERT INTO rx VALUES (4, 6, 3)", "(23505)"),
        ("SELECT id FROM rx ORDER BY code LIMIT 5", "1; 2; 3; 6; 5"),
    ])
    .await;
}

#[tokio::test]
async fn an_unfinished_key_is_not_called_enforced_and_the_same_statement_finishes_it() {
    let state = "SELECT convalidated, enforced FROM pg_constraint \
        JOIN information_schema.table_constraints ON constraint_name = conname \
        WHERE conname = 'scans_pkey'";
    let grouped = "SELECT n FROM scans WHERE id = 20000 GROUP BY id";
    tell(&[
        (state, ""),
        (
            "SELECT indexrelid::regclass, indisprimary FROM pg_index WHERE NOT indisvalid",
            "scans_pkey|f",
        ),
        (grouped, "(42803)"),
        ("DELETE FROM scans WHERE n = 1; COMMIT; ALTER TABLE scans ADD PRIMARY KEY (id)", ""),
        (state, "t|YES"),
        (grouped, "0"),
        ("INSERT INTO scans VALUES (19999, 1)", "(23505)"),
    ])
    .await;
}

#[tokio::test]
async fn stored_definitions_bind_and_keep_their_meaning() {
    tell(&[
        ("INSERT INTO given VALUES ('{1}') RETURNING 1", "1"),
        ("INSERT INTO given VALUES ('{0}')", "(23514)"),
        ("SELECT * FROM east", "2026-03-04 01:30:00"),
        ("ALTER TABLE holds ALTER id TYPE TEXT", "(2BP01)"),
        ("CREATE OR REPLACE VIEW held AS SELECT id, urgent FROM holds", ""),
        ("SELECT * FROM pressing", "1"),
    ])
    .await;
}

#[tokio::test]
async fn a_table_with_a_catalog_s_name_no_longer_stands_in_for_it() {
    tell(&[
        ("SELECT rolname FROM pg_roles", "admin"),
        ("SELECT rolname FROM public.pg_roles", "forged"),
        ("SELECT rolname FROM own_roles", "forged"),
        ("CREATE VIEW mixed AS SELECT 1 FROM pg_roles, public.pg_roles own", "(0A000)"),
        ("ALTER TABLE pg_roles RENAME TO roles", ""),
        ("SELECT rolname FROM own_roles", "forged"),
    ])
    .await;
}
