//! Random queries give the same rows with every rewrite, with none, and with all but one.

use std::collections::BTreeMap;

use daybook_query::{Limits, Rewrite};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::database::{Database, answer};
use crate::distorted::Distorted;
use crate::random::{Generator, TABLES, seeds};

/// `@` stands for a table or a random query, `#` for a column of integers, and `?` for a digit.
const FORMS: [&str; 15] = [
    "SELECT * FROM @ x",
    "SELECT x.a, y.c FROM @ x JOIN @ y ON x.# IS NOT DISTINCT FROM y.#",
    "SELECT x.a, y.c FROM @ x, @ y WHERE x.a = y.a AND x.b = ? OR x.a = y.a AND x.# < ?",
    "SELECT * FROM (SELECT # k, sum(d) FROM @ x GROUP BY 1) g JOIN @ y ON y.# = k WHERE y.a = ?",
    "SELECT * FROM @ y LEFT JOIN (SELECT a, max(c) FROM @ x GROUP BY a) g ON y.# = g.a",
    "SELECT * FROM @ x JOIN @ y ON x.# = y.# ORDER BY x.a LIMIT 1 + ?",
    "SELECT a, sum(b) OVER (ORDER BY a) FROM @ x ORDER BY a LIMIT 1 + ?",
    "SELECT * FROM @ x ORDER BY # DESC LIMIT 1 + ?",
    "SELECT * FROM @ x WHERE a > ? OR # = ? AND b > ? OR a = ? ORDER BY a, b LIMIT 1 + ?",
    "SELECT * FROM @ x WHERE (? < 3 OR # <= ?) AND (nullif(?, 2) < 9 AND ? > 1 OR # = ?)",
    "SELECT x.a, y.b FROM @ x JOIN @ y ON (y.a > x.# OR y.a = x.a AND y.b > ?) AND ? > 0",
    "SELECT #, sum(d::float8 / 3) FROM @ x GROUP BY 1",
    "SELECT a, (SELECT count(*) FROM @ y WHERE y.d = x.d GROUP BY x.#) FROM @ x",
    "SELECT * FROM @ x JOIN LATERAL (SELECT a, c, count(*) FROM @ y GROUP BY a, c, x.#) g USING (a)",
    "SELECT * FROM @ x WHERE # < ? AND NOT EXISTS (SELECT FROM @ y WHERE y.d = x.d AND y.a > ?)",
];

/// Each may show one column under two names.
const BASES: [&str; 3] = [
    "base AS (SELECT # a, # b, c, d FROM @ x)",
    "base AS MATERIALIZED (SELECT # a, # b, c, d FROM @ x)",
    "f AS (SELECT * FROM @ x), base AS (SELECT # a, # b, c, d FROM f WHERE a >= (SELECT min(a) FROM f))",
];
const TOTALS: [&str; 3] = [
    "SELECT sum(a) a, sum(b) b, c, sum(d) d FROM base GROUP BY c",
    "SELECT a, b, c, sum(d) d FROM base GROUP BY a, b, c",
    "SELECT a, max(b) b, min(c) c, sum(d) d FROM (SELECT DISTINCT * FROM base) x GROUP BY a",
];
const USES: [&str; 4] = [
    "SELECT * FROM totals UNION ALL SELECT * FROM totals UNION ALL SELECT * FROM totals",
    ", again AS (SELECT * FROM totals) SELECT * FROM totals UNION ALL SELECT * FROM again",
    ", grand AS (SELECT sum(d) FROM totals) SELECT * FROM totals, grand",
    "SELECT x.d, y.c FROM totals x JOIN totals y ON x.# = y.#",
];

fn query(database: &Database, random: &mut ChaCha8Rng) -> String {
    let [plain, base, totals, uses] =
        [&FORMS[..], &BASES, &TOTALS, &USES].map(|forms| *forms.choose(random).unwrap());
    let shared = format!("WITH {base}, totals AS ({totals}) {uses}");
    let form = if random.random_ratio(1, 4) { &shared } else { plain };
    let fill = |c| match c {
        '@' if random.random_ratio(1, 4) => loop {
            let sql = Generator::new(random.random(), true).query();
            if database.run(&sql).is_ok_and(|it| (1..100).contains(&it.rows.len())) {
                break format!("({sql})");
            }
        },
        '@' => ["one", "two", "heap", "word"].choose(random).unwrap().to_string(),
        '#' => ["a", "b"].choose(random).unwrap().to_string(),
        '?' => random.random_range(0..10).to_string(),
        c => c.to_string(),
    };
    form.chars().map(fill).collect()
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no switches")]
fn no_rewrite_changes_a_row_or_its_place() {
    let (database, seeds) = (Database::new(TABLES), seeds(600));
    let mut counts = BTreeMap::from(Rewrite::ALL.map(|rewrite| (rewrite, 0)));
    // It needs a history, and `newest.rs` tries it in the same way.
    counts.remove(&Rewrite::NewestRows);
    let mut with_rows = 0;
    for seed in seeds.clone() {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let sql = query(&database, random);
        let run = |off: &[Rewrite], seed| {
            Rewrite::without(off, || {
                let (plan, _, snapshot) = database.prepare(&sql).expect(&sql);
                let limits = Limits { cores: 1, ..Limits::default() };
                answer(&plan, &Distorted { snapshot, seed }, &[], limits).expect(&sql)
            })
        };
        let (expected, taken) = run(&Rewrite::ALL, 0);
        assert_eq!(taken, [], "{sql}");
        with_rows += u64::from(!expected.rows.is_empty());
        for estimates in random.random::<[u64; 3]>() {
            let (rows, taken) = run(&[], estimates);
            assert_eq!(rows, expected, "seed {seed}, with {taken:?}: {sql}");
            for rewrite in taken {
                *counts.get_mut(&rewrite).unwrap() += 1;
                let (rows, _) = run(&[rewrite], estimates);
                assert_eq!(rows, expected, "seed {seed}, without {rewrite:?}: {sql}");
            }
        }
    }
    println!("{with_rows} queries had rows; {counts:?}");
    assert!(with_rows > seeds.end * 3 / 4, "only {with_rows} queries had rows");
    assert!(counts.values().all(|&count| count >= 5), "{counts:?}");
}
