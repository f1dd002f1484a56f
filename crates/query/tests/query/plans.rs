//! The plans that speed depends on.

use daybook_query::{Context, Env};
use daybook_value::{Type, Value};

use crate::database::Database;

fn pharmacy() -> Database {
    Database::new(
        "CREATE TABLE rx (rx_id TEXT, patient INT, status TEXT, PRIMARY KEY (rx_id));
         CREATE INDEX rx_patient ON rx (patient);
         CREATE INDEX rx_status ON rx (status);
         CREATE TABLE fill (rx_id TEXT, fill_no INT, qty INT, PRIMARY KEY (rx_id, fill_no));
         CREATE VIEW filled AS SELECT *, qty * 2 AS twice FROM fill JOIN rx USING (rx_id);
         INSERT INTO rx SELECT 'rx' || n, n / 3, 'open' FROM generate_series(1, 10000) n;
         INSERT INTO fill SELECT rx_id, n, patient % 90 FROM rx, generate_series(0, 1) n",
    )
}

#[test]
fn conditions_reach_keys_and_indexes_through_views_and_joins() {
    let database = pharmacy();
    for (sql, wanted) in [
        ("SELECT * FROM rx WHERE 'rx7' = rx_id", &["Key Lookup on rx"][..]),
        ("SELECT * FROM rx WHERE rx_id LIKE 'rx77%'", &["Key Range on rx"]),
        (
            "SELECT * FROM fill WHERE (rx_id, fill_no) > ('rx9990', 0) ORDER BY rx_id LIMIT 5",
            &["Key Range on fill"],
        ),
        (
            "SELECT * FROM fill WHERE (rx_id, fill_no) IN (('rx1', 0), ('rx2', 1))",
            &["Key Range on fill"],
        ),
        (
            "SELECT * FROM fill WHERE (rx_id, fill_no) IN (VALUES ('rx1', 0))",
            &["Key Range on fill"],
        ),
        ("SELECT * FROM rx ORDER BY rx_id DESC LIMIT 10", &["backward along the key"]),
        ("SELECT * FROM rx ORDER BY patient LIMIT 10", &["forward along rx_patient"]),
        (
            "SELECT min(patient), max(rx_id) FROM rx",
            &["forward along rx_patient, backward along the key"],
        ),
        ("SELECT * FROM rx WHERE patient IS NULL", &["Index Scan using rx_patient"]),
        ("SELECT * FROM rx WHERE patient = 5 OR status = 'held' OR rx_id = 'rx1'", &["Union Scan"]),
        ("SELECT * FROM history('rx') WHERE patient = 5", &["using rx_patient on history(rx)"]),
        ("SELECT * FROM diff('rx', 0, 2) WHERE patient = 5", &["using rx_patient on diff(rx"]),
        ("SELECT * FROM history('fill') WHERE rx_id = 'rx7'", &["Key Range on history(fill)"]),
        (
            "SELECT * FROM diff('fill', 0, 2) WHERE rx_id = 'rx7'",
            &["Key Range on diff(fill, 0, 2)"],
        ),
        (
            "SELECT * FROM filled WHERE patient = 5",
            &["Index Scan using rx_patient", "Key Range on fill"],
        ),
        (
            "SELECT * FROM rx LEFT JOIN filled USING (rx_id) WHERE rx.patient = 5",
            &["Key Range on fill"],
        ),
        (
            "SELECT * FROM fill WHERE rx_id IN (SELECT rx_id FROM rx WHERE patient = 5)",
            &["Key Range on fill"],
        ),
    ] {
        let plan = database.explain(sql);
        assert!(
            wanted.iter().all(|step| plan.contains(step)) && !plan.contains("Full Scan"),
            "{sql}\n{plan}"
        );
    }
}

#[test]
fn whole_tables_are_scanned_and_merged_without_a_sort() {
    let database = pharmacy();
    for (sql, wanted) in [
        ("SELECT * FROM rx WHERE status = 'open'", "Full Scan on rx"),
        ("SELECT * FROM filled ORDER BY rx_id, fill_no", "Merge Join"),
        (
            "SELECT * FROM history('rx') h WHERE EXISTS (SELECT 1 FROM history('fill') f WHERE f.rx_id = h.rx_id AND f._position < h._position)",
            "Merge Semi Join",
        ),
    ] {
        let plan = database.explain(sql);
        assert!(plan.contains(wanted) && !plan.contains("Sort"), "{sql}\n{plan}");
    }
}

#[test]
fn a_direct_plan_gives_up_silently_when_it_turns_out_large() {
    let (database, settings) = (pharmacy(), daybook_value::Context::default());
    let try_direct = |sql, param: Value| {
        let ((plan, _, snapshot), mut seen) = (database.prepare(sql).unwrap(), 0);
        let outcome =
            plan.try_direct(&Env::new(&snapshot, &[param], &Context::new(&settings)), &mut |_| {
                seen += 1;
                Ok(())
            });
        (plan.is_direct(), outcome.unwrap(), seen)
    };
    assert_eq!(try_direct("SELECT * FROM rx WHERE rx_id = $1", "rx7".into()), (true, Some(1), 1));
    assert_eq!(try_direct("SELECT * FROM rx WHERE patient = $1", 7.into()), (true, Some(3), 3));
    assert_eq!(try_direct("SELECT * FROM rx WHERE status = $1", "open".into()), (true, None, 0));
    assert_eq!(try_direct("SELECT * FROM filled WHERE patient = $1", 7.into()), (true, Some(6), 6));
    assert_eq!(
        try_direct("SELECT * FROM rx ORDER BY patient DESC LIMIT $1", 7.into()),
        (true, Some(7), 7)
    );
    assert_eq!(try_direct("SELECT * FROM fill WHERE qty = $1", 7.into()), (false, None, 0));
}

#[test]
fn parameters_take_their_types_from_their_uses() {
    let database = pharmacy();
    let sql = "SELECT $1 FROM rx WHERE ($2 IS NULL OR patient = $2) AND rx_id = ANY ($3) AND now()::date BETWEEN $4 AND $5 LIMIT $6";
    let expected = [Type::Text, Type::Int4, Type::TEXT_ARRAY, Type::Date, Type::Date, Type::Int8];
    assert_eq!(database.prepare(sql).unwrap().1, expected);
    assert_eq!(database.prepare("SELECT $2").unwrap_err().code.as_str(), "42P18");
}
