//! Definitions and grants that release 0.1.0 stored, and views of 0.3.0 behind a horizon. The scripts
//! `tests/first-release/record` and `tests/expired-views/record` made the clusters.

use std::fs;
use std::path::Path;

use crate::mended::answer;
use crate::stored::untar;

async fn tell(story: &[(&str, &str, &str)]) {
    tell_of("tests/first-release", story).await;
}

/// Runs each statement as the administrator, or as the role `ana`. `:mark` is a position at which
/// the dropped views exist.
async fn tell_of(folder: &str, story: &[(&str, &str, &str)]) {
    let record = Path::new(env!("CARGO_MANIFEST_DIR")).join(folder);
    let mut cluster = untar(&record).await;
    cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
    let mark = answer(cluster.command("sql --csv"), "SELECT _position FROM marks").await;
    let admin_url = fs::read_to_string(cluster.home().admin_url_path()).unwrap();
    let (_, place) = admin_url.trim_end().split_once('@').unwrap();
    for (role, sql, expected) in story {
        let mut command = cluster.command("sql --csv");
        if *role == "ana" {
            command.arg("--url").arg(format!("postgresql://ana:ana@{place}"));
        }
        assert_eq!(answer(command, &sql.replace(":mark", &mark)).await, *expected, "{sql}");
    }
}

#[tokio::test]
async fn a_view_that_a_member_gave_to_a_superuser_reads_as_her_until_a_superuser_adopts_it() {
    tell(&[
        ("ana", "SELECT * FROM given", "(42501)"),
        ("ana", "SELECT * FROM replaced", "(42501)"),
        ("ana", "SELECT * FROM gone AS OF POSITION :mark", "(42501)"),
        ("ana", "SELECT * FROM adopted, renamed", "hidden|hidden"),
        ("ana", "ALTER VIEW given OWNER TO dba", "(42501)"),
        ("admin", "ALTER VIEW given OWNER TO dba", ""),
        ("admin", "CREATE OR REPLACE VIEW replaced AS SELECT * FROM secret", ""),
        ("ana", "SELECT * FROM given, replaced", "hidden|hidden"),
    ])
    .await;
}

#[tokio::test]
async fn a_view_changes_its_reader_only_if_retained_history_shows_a_members_change() {
    let story = [
        ("ana", "SELECT * FROM by_gone", "hidden"),
        ("ana", "SELECT * FROM by_demoted", "hidden"),
        ("ana", "SELECT * FROM by_resigned", "hidden"),
        ("ana", "SELECT * FROM granted", "hidden"),
        ("ana", "SELECT * FROM renamed", "hidden"),
        ("ana", "SELECT * FROM adopted", "hidden"),
        ("ana", "SELECT * FROM replaced", "(42501)"),
        ("ana", "SELECT * FROM given", "(42501)"),
    ];
    tell_of("tests/expired-views", &story).await;
}

#[tokio::test]
async fn a_grant_on_a_narrowed_and_dropped_view_does_not_open_its_wider_query() {
    let sql = "SELECT * FROM narrowed AS OF POSITION :mark";
    tell(&[("ana", sql, "(42501)"), ("admin", sql, "hidden")]).await;
}

#[tokio::test]
async fn a_view_of_a_system_relation_keeps_its_columns() {
    tell(&[
        ("admin", "SELECT DISTINCT word FROM who_read", "hidden"),
        ("admin", "SELECT conname, contype, convalidated FROM rules", "rx_line_pkey|p|t"),
    ])
    .await;
}

#[tokio::test]
async fn each_sequence_has_a_name_of_its_own() {
    let names = "SELECT relname FROM pg_class WHERE relkind = 'S' ORDER BY 1";
    tell(&[
        ("admin", names, "rx_line_id_seq; rx_line_id_seq1; rx_n_seq1"),
        ("admin", "SELECT setval(pg_get_serial_sequence('rx', 'line_id'), 1)", "1"),
        ("admin", "INSERT INTO rx_line DEFAULT VALUES RETURNING id > 2", "t"),
        ("admin", "INSERT INTO rx DEFAULT VALUES RETURNING line_id", "2"),
        ("admin", "ALTER TABLE rx_line RENAME TO rx_lin; CREATE TABLE rx_line_id_seq (n INT)", ""),
        ("admin", "ALTER TABLE rx_lin RENAME TO rx_line", ""),
        ("admin", names, "rx_line_id_seq1; rx_line_id_seq2; rx_n_seq1"),
    ])
    .await;
}
