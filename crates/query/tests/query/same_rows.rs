//! One statement at one position gives the same rows in the same order, however it is run.

use std::collections::BTreeSet;

use daybook_query::{Context, Env, Limits};

use crate::agreement::{CORPUS, lines};
use crate::database::{Database, answer};
use crate::distorted::Distorted;
use crate::random::{Generator, TABLES, seeds};

pub const CHANGES: &str = "
    INSERT INTO one SELECT a, b + 1, c, d FROM one WHERE a % 3 = 0;
    DELETE FROM two WHERE d = 1;
    INSERT INTO two SELECT a, b + 2, 'w4', d FROM two WHERE a % 4 = 1;
    DELETE FROM one WHERE a % 5 = 0;
    INSERT INTO one VALUES (5, 5, 'w5', 5);
";

/// Checks each query against its answer on one core, and returns the kinds of step that were used.
fn compare(
    database: &Database,
    queries: impl Iterator<Item = String>,
    tries: u64,
) -> BTreeSet<String> {
    let (settings, mut steps) = (daybook_value::Context::default(), BTreeSet::new());
    for sql in queries {
        let Ok((plan, _, snapshot)) = database.prepare(&sql) else { continue };
        let expected = answer(&plan, &snapshot, &[], Limits { cores: 1, ..Limits::default() });
        for seed in 0..tries {
            let reader = Distorted { snapshot: snapshot.clone(), seed: seed ^ sql.len() as u64 };
            let limits = Limits { cores: 1 + seed as usize % 4, ..Limits::default() };
            let explained = plan
                .explain(&Env::new(&reader, &[], &Context::new(&settings)), false)
                .unwrap_or_default();
            assert_eq!(
                answer(&plan, &reader, &[], limits),
                expected,
                "{sql}\n{}",
                explained.join("\n")
            );
            let titles = explained
                .iter()
                .filter_map(|line| line.trim_start_matches([' ', '-', '>']).split_once("  (rows"));
            steps.extend(titles.map(|(title, _)| title.split(" on ").next().unwrap().to_owned()));
        }
    }
    steps
}

#[test]
fn estimates_cuts_and_cores_change_the_plan_but_never_the_rows() {
    let mut database = Database::new(TABLES);
    database.write(CHANGES);
    let random = seeds(400).map(|seed| Generator::new(seed, true).query());
    let steps = compare(&database, lines(CORPUS).map(str::to_owned).chain(random), 4);
    for method in ["Hash", "Merge", "Nested Loop"] {
        for kind in ["", " Left", " Semi", " Anti"] {
            assert!(
                steps.contains(&format!("{method}{kind} Join")),
                "{method}{kind} is not in {steps:?}"
            );
        }
    }
    assert!(steps.contains("Index Scan using two_c_d"), "{steps:?}");
}

#[test]
fn sorts_groups_and_hash_tables_too_large_for_one_bucket_keep_their_order() {
    let database = Database::new(
        "CREATE TABLE big (id INT, k INT, n NUMERIC, PRIMARY KEY (id));
         INSERT INTO big SELECT id, id * 7919 % 20011, round(id % 3, id % 4) FROM generate_series(1, 50000) id",
    );
    let queries = [
        "SELECT id FROM big ORDER BY k % 100 DESC",
        "SELECT id FROM big ORDER BY k % 100 DESC LIMIT 700 OFFSET 3",
        "SELECT k, count(*), min(n), sum(n) FROM big GROUP BY k",
        "SELECT n, count(DISTINCT k), sum(id::float8 / 7) FROM big GROUP BY n",
        "SELECT DISTINCT k % 5000, n FROM big",
        "SELECT id, lag(id) OVER (PARTITION BY k % 999 ORDER BY n) FROM big",
        "SELECT x.id, y.id FROM big x JOIN big y USING (k)",
    ];
    compare(&database, queries.into_iter().map(str::to_owned), 8);
    let sorted = database.rows("SELECT k FROM big ORDER BY k");
    assert!(sorted.len() == 50_000 && sorted.iter().map(|k| k.parse::<i32>().unwrap()).is_sorted());
}

/// The planner expects one row of `rule`, and so runs the subquery before it once for each.
#[test]
fn a_subquery_that_a_reordered_join_runs_several_times_keeps_its_order() {
    let database = Database::new(
        "CREATE TABLE big (id INT, k INT, PRIMARY KEY (id));
         CREATE TABLE rule (id INT, a INT, b INT, c INT, PRIMARY KEY (id));
         CREATE TABLE owner (id INT, PRIMARY KEY (id));
         INSERT INTO big SELECT id, id * 7919 % 20011 FROM generate_series(1, 24000) id;
         INSERT INTO rule SELECT id, 1, 1, 1 FROM generate_series(1, 5) id;
         INSERT INTO owner SELECT generate_series(1, 20)",
    );
    let rules = "JOIN rule r ON r.id < t.k + 9 WHERE r.a = 1 AND r.b = 1 AND r.c = 1";
    let queries = [
        format!("SELECT t.k, r.id FROM (SELECT k FROM big GROUP BY k) t {rules} ORDER BY t.k"),
        format!("SELECT t.k, r.id FROM (SELECT k FROM big ORDER BY k DESC) t {rules}"),
        "SELECT t.id, r.id FROM owner o
         CROSS JOIN LATERAL (SELECT id, k / 5000 AS n FROM big WHERE k % 20 + 1 = o.id) t
         JOIN rule r ON r.a = o.id WHERE r.b = 1 AND r.c = 1 ORDER BY t.n DESC LIMIT 9"
            .to_owned(),
        "SELECT t.id, r.id FROM owner o
         CROSS JOIN LATERAL (SELECT id, k + 1 FROM big WHERE k = o.id * 7919 OR o.id = 1) t
         JOIN rule r ON r.a = o.id WHERE r.b = 1 AND r.c = 1"
            .to_owned(),
    ];
    assert!(compare(&database, queries.into_iter(), 12).contains("Number Rows"));
}

#[test]
fn a_join_gives_its_rows_as_nested_loops_over_the_tables_as_written() {
    let database = Database::new(TABLES);
    let join = "SELECT two.a, two.b, word.c FROM two JOIN word ON word.b = two.b WHERE word.a > 5";
    assert_eq!(database.rows(join), database.rows(&format!("{join} ORDER BY 1, 2, 3")));
}

#[test]
fn a_condition_that_fails_only_on_rows_that_the_join_drops_fails_in_no_plan() {
    let database = Database::new(TABLES);
    let sql = "SELECT * FROM one JOIN two USING (a) WHERE 10 / two.a > 1 AND one.a IN (1, 2)";
    assert!(!database.rows(sql).is_empty());
    compare(&database, [sql.to_owned()].into_iter(), 32);
}

/// Row 5 of `rx` has a code that is no number, and no fill. Fills 290 and up have such days.
pub const ODD_VALUES: &str = "
    CREATE TABLE rx (id INT, code TEXT, patient INT, PRIMARY KEY (id));
    CREATE INDEX rx_patient ON rx (patient);
    CREATE TABLE fill (id INT, rx INT, code INT, days TEXT, PRIMARY KEY (id));
    CREATE INDEX fill_rx ON fill (rx);
    CREATE INDEX fill_code ON fill (code);
    INSERT INTO rx SELECT n, CASE n WHEN 5 THEN 'n/a' WHEN 6 THEN NULL ELSE n::text END, n % 50
      FROM generate_series(1, 300) n;
    INSERT INTO fill SELECT n, n, n, CASE WHEN n >= 290 THEN 'prn' ELSE n::text END
      FROM generate_series(1, 300) n WHERE n <> 5";

#[test]
fn a_key_or_a_condition_that_fails_for_some_rows_has_one_outcome_in_every_plan() {
    let database = Database::new(ODD_VALUES);
    let (both, by_code) = ("rx.id = f.rx AND rx.code::int = f.code", "f.code = rx.code::int");
    let grouped = "(SELECT code, max(rx) AS rx FROM fill GROUP BY code) f";
    let cases = [
        (format!("SELECT count(*) FROM fill f JOIN rx ON {both}"), Ok("298")),
        (format!("SELECT count(*) FROM rx JOIN fill f ON {both}"), Ok("298")),
        (format!("SELECT count(f.id) FROM rx LEFT JOIN fill f ON {both}"), Ok("298")),
        (format!("SELECT count(*) FROM rx JOIN {grouped} ON {both}"), Ok("298")),
        (format!("SELECT count(*) FROM rx WHERE EXISTS (SELECT FROM fill f WHERE {both})"), Ok("298")),
        (format!("SELECT count(*) FROM rx JOIN fill f ON {by_code} AND f.rx < 0"), Ok("0")),
        (format!("SELECT count(*) FROM rx JOIN fill f ON {by_code}"), Err("22P02")),
        (format!("SELECT count(*) FROM fill f JOIN rx ON {by_code} AND f.id = 9"), Err("22P02")),
        (format!("SELECT count(*) FROM rx JOIN {grouped} ON {by_code}"), Err("22P02")),
        (format!("SELECT f.id FROM rx JOIN fill f ON {by_code} LIMIT 1 OFFSET 3"), Ok("4")),
        (format!("SELECT rx.id FROM fill f JOIN rx ON {by_code} LIMIT 1"), Ok("1")),
        (format!("SELECT rx.id FROM fill f JOIN rx ON {by_code} LIMIT 2"), Err("22P02")),
        (
            "SELECT f.id FROM fill f JOIN rx ON rx.id = f.rx WHERE patient = 45 AND days::int > 7 LIMIT 1".into(),
            Ok("45"),
        ),
    ];
    for (sql, expected) in cases {
        let outcome = database.run(&sql).map(|answer| answer.rows.concat());
        assert_eq!(outcome.as_deref().map_err(|error| error.code.as_str()), expected, "{sql}");
        compare(&database, [sql].into_iter(), 64);
    }
}

#[test]
fn an_index_changes_no_outcome_on_one_table() {
    let database = Database::new(
        r"CREATE TABLE t (shop INT, n INT, status TEXT, days TEXT, pattern TEXT, dose NUMERIC, PRIMARY KEY (shop, n));
          CREATE INDEX t_status ON t (status);
          CREATE INDEX t_dose ON t (dose, shop);
          INSERT INTO t SELECT 1, n, 'done', '30', 'x%', 1.0 FROM generate_series(1, 200) n;
          INSERT INTO t VALUES (1, 201, 'held', '30', 'x%', 1.000), (1, 202, 'held', 'prn', 'x%', 1.0),
            (1, 203, 'done', '30', '3\', 1.0)",
    );
    let cases = [
        (
            "SELECT n FROM t WHERE shop = 1 AND status = 'held' AND days::int > 7 ORDER BY n LIMIT 1",
            "201",
        ),
        ("SELECT count(*) FROM t WHERE days NOT LIKE pattern AND status = 'held'", "2"),
        ("SELECT max(dose) FROM t WHERE dose = 1 AND shop = 1", "1.000"),
    ];
    for (sql, expected) in cases {
        assert_eq!(database.rows(sql), [expected], "{sql}");
        compare(&database, [sql.to_owned()].into_iter(), 64);
    }
}

/// A view's fence moves its columns and holds conditions back.
#[test]
fn a_view_gives_the_rows_of_its_query() {
    let mut database = Database::new(TABLES);
    database.write(CHANGES);
    let mut compared = 0;
    for seed in seeds(300) {
        let query = Generator::new(seed, true).query();
        let whole = format!("SELECT * FROM ({query}) v");
        if database.run(&whole).is_err() {
            continue;
        }
        let catalog = database.catalog.clone();
        database.write(&format!("CREATE VIEW v AS {query}"));
        for rest in ["", "WHERE a > 1 AND b < 9"] {
            let of_view = database.run(&format!("SELECT * FROM v {rest}"));
            assert_eq!(of_view, database.run(&format!("{whole} {rest}")), "{whole} {rest}");
        }
        (database.catalog, compared) = (catalog, compared + 1);
    }
    assert!(compared > 250, "only {compared} queries ran");
}
