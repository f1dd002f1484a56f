//! Shapes of report whose plans were once far slower than they need be.

use daybook_query::{Context, Env, Limits};

use crate::database::{Database, answer};
use crate::distorted::Distorted;

const TABLES: &str = "
    CREATE TABLE rx (id INT, patient INT, day DATE, PRIMARY KEY (id));
    CREATE INDEX rx_patient ON rx (patient);
    CREATE INDEX rx_day ON rx (day);
    CREATE TABLE fill (id INT, rx INT, qty INT, PRIMARY KEY (id));
    CREATE TABLE few (id INT, k INT, at TIMESTAMP, PRIMARY KEY (id));
    INSERT INTO rx SELECT n, nullif(n * 7919 % 20011, 7), nullif(DATE '2000-01-01' + n / 9, '2000-01-05')
        FROM generate_series(1, 90000) n;
    INSERT INTO rx VALUES (-1, 1, '300000-01-01'), (-2, 1, 'infinity'), (-3, 1, '-infinity');
    INSERT INTO fill SELECT n, n * 7919 % 100003, nullif(n % 1000, 3) FROM generate_series(1, 90000) n;
    INSERT INTO few SELECT n, nullif(n, 4), TIMESTAMP '2000-01-01' + nullif(n, 2) * INTERVAL '12 h'
        FROM generate_series(1, 9) n";

/// Each has what its plan must show. `{x}` is `x`, or in the query that it is compared with, a form of
/// `x` that no planner sees through.
const CASES: &[(&str, &str)] = &[
    ("few, fill WHERE {k = qty AND fill.id < 5000 OR qty = k AND few.id > 7}", "Key: "),
    (
        "few LEFT JOIN fill ON {k = qty + 1 AND rx < 900 OR (k = qty + 1 AND rx > 99000 OR qty + 1 = k AND rx = 5)}",
        "Key: ",
    ),
    ("few JOIN fill ON {k IS NOT DISTINCT FROM qty}", "Key: "),
    ("few JOIN fill ON {k = qty OR qty IS NULL AND k IS NULL}", "Key: "),
    ("few JOIN fill ON {k = qty OR qty IS NULL}", "Join"),
    ("few WHERE NOT EXISTS (SELECT FROM fill WHERE {qty * 2 IS NOT DISTINCT FROM k})", "Key: "),
    (
        "(SELECT id, qty FROM fill UNION ALL SELECT id, patient FROM rx) u JOIN few ON {u.id = k}",
        "Key Range on rx",
    ),
    (
        "(SELECT patient, count(*) FROM rx GROUP BY 1) g, few WHERE {k = patient} AND few.id > 2",
        "using rx_patient",
    ),
    ("few JOIN rx ON {rx.id = k OR patient = k}", "Union Scan"),
    (
        "rx WHERE {day >= DATE '2001-01-01' AND day < DATE '2001-01-01' + INTERVAL '1 day'}",
        "AND day <=",
    ),
    ("rx WHERE {day <= TIMESTAMP '2000-01-07'}", "using rx_day"),
    ("rx WHERE {day = TIMESTAMP '2000-01-07 00:01'}", "using rx_day"),
    ("rx WHERE {TIMESTAMPTZ '2027-05-17 23:00Z' < day}", "using rx_day"),
    ("rx WHERE {day >= TIMESTAMP 'infinity'}", "using rx_day"),
    ("rx WHERE {id > 10.5 AND id < 20.5}", "Key Range"),
    ("rx WHERE {id >= -2.5 AND id <= 1.4}", "Key Range"),
    ("rx WHERE {id = 7.0}", "Key Range"),
    (
        "rx WHERE {(7 IS NULL OR patient = 8) AND (NULL::int IS NULL OR id = NULL)}",
        "using rx_patient",
    ),
    ("rx WHERE 1 / (id - 5) > 0 AND {patient > 0 AND 1 = 0}", "Limit"),
    ("few, fill WHERE {qty < k AND NULL}", "Limit"),
    ("rx WHERE {id > 89000 OR id = 89000 AND patient > 5} ORDER BY id LIMIT 5", "id >= 89000"),
    (
        "rx WHERE {day < '2001-01-01' OR day = '2001-01-01' AND id < 3300} ORDER BY day DESC, id DESC LIMIT 20",
        "day <= ",
    ),
    ("rx WHERE {id > 89990 OR id >= 89980 AND patient > 9000 OR id > NULL}", "Key Range"),
    ("rx WHERE {id > 89990.0 AND id < 1e30}", "Key Range"),
    ("few LEFT JOIN rx ON {day >= at AND day < at + INTERVAL '2 days'}", "using rx_day"),
    ("few JOIN rx ON {rx.id BETWEEN k - 1 AND k + 1}", "Key Range"),
    ("fill JOIN rx ON rx = rx.id ORDER BY {fill.id} DESC LIMIT 5 OFFSET 2", "Try First Rows"),
    ("rx JOIN fill ON rx = rx.id ORDER BY {fill.id} LIMIT 5", "Try First Rows"),
    (
        "fill JOIN rx ON rx = rx.id WHERE patient = qty ORDER BY {fill.id} DESC LIMIT 3",
        "Try First Rows",
    ),
    ("(SELECT day, qty FROM rx JOIN fill ON {rx} = rx.id LIMIT 5) page", "Try First Rows"),
    ("rx JOIN fill USING (id) ORDER BY {day} DESC, qty LIMIT 14", "Try First Rows"),
    ("fill LEFT JOIN rx ON rx = rx.id ORDER BY {rx.id} DESC LIMIT 5", "Join"),
    ("(SELECT {patient}, count(*), max(day) FROM rx GROUP BY 1 LIMIT 9) g", "Try First Rows"),
    (
        "(SELECT id, sum(patient) OVER w, lag(id, 2) OVER w FROM rx WINDOW w AS (ORDER BY {day}) LIMIT 9) g",
        "Try First Rows",
    ),
    (
        "(SELECT id, rank() OVER (PARTITION BY {patient} ORDER BY day) FROM rx LIMIT 9) g",
        "Try First Rows",
    ),
    ("(SELECT id, lag(id, -900) OVER (ORDER BY {id}) FROM rx LIMIT 9) g", "Window"),
    (
        "(SELECT count(*) OVER (ORDER BY {id} ROWS BETWEEN 1 PRECEDING AND 900 FOLLOWING) FROM rx LIMIT 9) g",
        "Window",
    ),
    ("(SELECT id, count(*) OVER (ORDER BY id) FROM rx) g ORDER BY {id} DESC LIMIT 9", "Window"),
    (
        "(SELECT id, count(*) OVER (), rank() OVER (ORDER BY id) FROM rx) g ORDER BY {id} LIMIT 9",
        "Window",
    ),
];

#[test]
fn each_has_a_plan_that_scales_and_gives_the_rows_of_the_plain_one() {
    let (database, settings) = (Database::new(TABLES), Default::default());
    let mut unplanned = Vec::new();
    for (case, wanted) in CASES {
        let spelt =
            |open, close| format!("SELECT * FROM {}", case.replace('{', open).replace('}', close));
        let expected = database.rows(&spelt("coalesce(", ", NULL)"));
        let (plan, _, snapshot) = database.prepare(&spelt("", "")).unwrap();
        let steps = plan.explain(&Env::new(&snapshot, &[], &Context::new(&settings)), false);
        let steps = steps.unwrap().join("\n");
        unplanned.extend((!steps.contains(wanted)).then(|| format!("{case}\n{steps}")));
        assert_eq!(database.rows(&spelt("", "")), expected, "{case}");
        for seed in 0..6 {
            let reader = Distorted { snapshot: snapshot.clone(), seed };
            let limits = Limits { cores: 1 + seed as usize, ..Limits::default() };
            assert_eq!(answer(&plan, &reader, &[], limits).unwrap().rows, expected, "{case}");
        }
    }
    assert!(unplanned.is_empty(), "{}", unplanned.join("\n\n"));
}

#[test]
fn running_totals_of_floats_are_those_of_the_sorted_rows() {
    let database = Database::new(TABLES);
    for key in ["qty", "rx", "round(qty % 7, id % 3)", "repeat('x', qty % 200)"] {
        let sql = |order| {
            format!(
                "SELECT {key}, sum(1 / id::float8 {order}), stddev(rx / 7::float8), count(*) FROM fill GROUP BY 1"
            )
        };
        let expected = database.run(&sql("ORDER BY id")).unwrap();
        let (plan, _, snapshot) = database.prepare(&sql("")).unwrap();
        for cores in [1, 3, 8] {
            let limits = Limits { cores, ..Limits::default() };
            assert!(answer(&plan, &snapshot, &[], limits).unwrap() == expected, "{key}");
        }
    }
}
