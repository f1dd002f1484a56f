//! Definitions that release 0.5.0 could store. `tests/old-definitions/record` made a cluster with each.

use std::path::Path;

use crate::harness::Cluster;
use crate::mended::answer;
use crate::stored::untar;

/// The query that the changelog gives for finding the definitions that look a name up.
const FIND_LOOKUPS: &str = "SELECT name FROM (
      SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint
      UNION ALL SELECT table_name || '.' || column_name, column_default FROM information_schema.columns
      UNION ALL SELECT typname, typdefault FROM pg_type
      UNION ALL SELECT viewname, definition FROM pg_views WHERE schemaname NOT IN ('pg_catalog', 'information_schema')
    ) AS stored (name, text) WHERE text ~* 'to_reg(class|type)|table_id|pg_get_serial_sequence|_is_visible' ORDER BY 1";

async fn opened() -> Cluster {
    let mut cluster =
        untar(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/old-definitions")).await;
    cluster.start_up(&format!("--base-port {}", cluster.base_port)).await;
    cluster
}

async fn ask(cluster: &Cluster, setting: &str, sql: &str) -> String {
    answer(cluster.command("sql --csv"), &format!("SET {setting}; {sql}")).await
}

#[tokio::test]
async fn a_bare_name_is_found_in_the_one_schema_that_has_it() {
    let cluster = opened().await;
    let found = ask(&cluster, "search_path = public", FIND_LOOKUPS).await;
    assert_eq!(found, "is_free; is_table; notes.stock; stocked");
    let note = "INSERT INTO public.notes (about) VALUES ('free')
        RETURNING stock = daybook.table_id('north.stock')";
    for path in ["search_path = ''", "search_path = public", "search_path = north"] {
        for (sql, expected) in [
            ("INSERT INTO public.free VALUES ('free')", "(23514)"),
            ("INSERT INTO public.free VALUES ('stock')", "(23514)"),
            ("INSERT INTO public.free VALUES ('unused') RETURNING name", "unused"),
            ("INSERT INTO public.notes VALUES ('unused', 0)", "(23514)"),
            (note, "t"),
            ("SELECT * FROM public.stocked", "t"),
        ] {
            assert_eq!(ask(&cluster, path, sql).await, expected, "{path}: {sql}");
        }
    }

    cluster.sql("proj1", "CREATE TABLE public.stock (n int)").await;
    let whole_name = "INSERT INTO free VALUES ('north.stock')";
    assert_eq!(ask(&cluster, "search_path = public", whole_name).await, "(23514)");
    for (sql, definition) in [
        ("INSERT INTO free VALUES ('stock')", "check \"is_free\" of table \"free\""),
        ("INSERT INTO notes VALUES ('stock', 0)", "check \"is_table\" of a domain"),
        (note, "the default of column \"stock\""),
        ("SELECT * FROM stocked", "view \"stocked\""),
    ] {
        let output = cluster.command("sql").arg(sql).output().await.unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(error.contains("0A000") && error.contains(definition), "{sql}: {error}");
    }
}

/// Rows that other zones have written might break it in its author's.
#[tokio::test]
async fn an_old_check_keeps_its_writers_zone_when_it_is_saved_again() {
    let cluster = opened().await;
    let [utc, tokyo] = ["TimeZone = 'UTC'", "TimeZone = 'Asia/Tokyo'"];
    let insert = |seen| format!("INSERT INTO fill VALUES ('{seen}+00', '2024-03-10') RETURNING 1");
    for _ in 0..2 {
        // The constant is midnight in Tokyo.
        assert_eq!(ask(&cluster, utc, &insert("2024-03-09 14:00")).await, "(23514)");
        assert_eq!(ask(&cluster, utc, &insert("2024-03-09 16:00")).await, "1");
        assert_eq!(ask(&cluster, utc, &insert("2024-03-10 20:00")).await, "1");
        assert_eq!(ask(&cluster, tokyo, &insert("2024-03-10 20:00")).await, "(23514)");
        let shown = "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'in_time'";
        let shown = ask(&cluster, tokyo, shown).await;
        let again =
            format!("ALTER TABLE fill DROP CONSTRAINT in_time, ADD CONSTRAINT in_time {shown}");
        assert_eq!(ask(&cluster, "TimeZone = 'America/New_York'", &again).await, "");
    }
}
