//! No plan decides whether a query fails, and no rows that it gives depend on a value that failed.

use daybook_query::{Limits, Rewrite, Scratch, ScratchLimits};
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::database::{Database, answer_with};
use crate::distorted::Distorted;
use crate::random::{Generator, TABLES, seeds};
use crate::same_rows::{CHANGES, ODD_VALUES};
use crate::watched_disk::WatchedDisk;

/// Those that estimates and indexes choose. The others are taken on every projection alike.
const CHOSEN: [Rewrite; 12] = [
    Rewrite::NarrowedPath,
    Rewrite::NarrowedMember,
    Rewrite::DrivenMember,
    Rewrite::ReorderedJoin,
    Rewrite::HashJoin,
    Rewrite::MergeJoin,
    Rewrite::ThinnedJoin,
    Rewrite::HashedRescan,
    Rewrite::DeferredDecoding,
    Rewrite::TopWalk,
    Rewrite::FirstPage,
    Rewrite::RunningTotals,
];

fn with_and_without_indexes(script: &str) -> [Database; 2] {
    let bare = script.split(';').filter(|statement| !statement.contains(" INDEX ")).join(";");
    [script, &bare].map(Database::new)
}

/// Its rows, or `None` if it fails, which must be the same in each of many plans.
fn only_outcome(databases: &[Database; 2], sql: &str, tries: u64) -> Option<Vec<String>> {
    let scratch = Scratch::new(WatchedDisk::new(1), ScratchLimits::default());
    let run = |database: &Database, off: &[Rewrite], seed: u64| {
        let (plan, _, snapshot) = database.prepare(sql).expect(sql);
        let reader = Distorted { snapshot, seed: seed ^ (sql.len() as u64) << 8 };
        let spill_above_bytes = (seed % 4 == 3).then_some(500);
        let limits =
            Limits { cores: 1 + seed as usize % 3, spill_above_bytes, ..Limits::default() };
        let (outcome, taken) =
            Rewrite::without(off, || answer_with(&plan, &reader, &[], limits, Some(&scratch)));
        let outcome = outcome.inspect_err(|error| {
            let is_out_of_tries = error.message.ends_with("for join keys that failed");
            let is_of_values = ["21", "22"].contains(&&error.code.as_str()[..2]);
            assert!(is_of_values || is_out_of_tries, "{sql}: {error}");
        });
        (outcome.ok().map(|answer| answer.rows), taken)
    };
    let (expected, _) = run(&databases[1], &CHOSEN, 0);
    for (database, seed) in databases.iter().cartesian_product(0..tries) {
        let (outcome, taken) = run(database, &[], seed);
        assert_eq!(outcome, expected, "estimates {seed}, with {taken:?}: {sql}");
    }
    expected
}

/// `with` gives a seed's query, in which one value of some columns is replaced as it is told.
fn check_random(count: u64, with: impl Fn(u64, &'static str) -> String) {
    const FAILING: [&str; 4] = ["1 / (@ - @)", "1 / (@ - @)", "1 / 0", "(SELECT 1 / 0)"];
    let (databases, seeds) = (with_and_without_indexes(&[TABLES, CHANGES].concat()), seeds(count));
    let (mut failed, mut answered) = (0, 0);
    for seed in seeds.clone() {
        let (sql, total) = (with(seed, FAILING[seed as usize % 4]), with(seed, "0"));
        if sql == total || databases[0].run(&total).is_err() {
            continue;
        }
        let Some(rows) = only_outcome(&databases, &sql, 4) else {
            failed += 1;
            continue;
        };
        answered += u64::from(!rows.is_empty());
        for value in ["NULL", "0", "2", "7"] {
            let found = databases[0].rows(&with(seed, value));
            assert_eq!(found, rows, "seed {seed}, with {value}: {sql}");
        }
    }
    println!("{failed} queries failed, and {answered} had rows");
    assert!(failed.min(answered) > seeds.end / 15, "{failed} failed, and {answered} had rows");
}

#[test]
fn a_random_query_has_one_outcome_and_its_rows_need_no_value_that_failed() {
    check_random(400, |seed, value| Generator::new(seed, true).with_odd_value(value).query());
}

/// Each gives `a` and `b`. `@` is a table or another of these, `X` and `Y` are an integer of `x` and
/// `y` that may fail, `#` is a column, and `?` a digit.
const STEPS: [&str; 27] = [
    "SELECT X a, X b FROM @ x",
    "SELECT a, X b FROM @ x WHERE X < ? AND # > ? - 5",
    "SELECT a, b FROM @ x WHERE X = ? OR # = ? AND X > 1",
    "SELECT a, b FROM @ x WHERE # = ?",
    "SELECT a, b FROM @ x ORDER BY #, X DESC",
    "SELECT a, b FROM @ x ORDER BY X DESC LIMIT ?",
    "SELECT a, b FROM @ x ORDER BY a LIMIT ?",
    "SELECT DISTINCT a, X b FROM @ x",
    "SELECT DISTINCT ON (a) a, X b FROM @ x",
    "SELECT X a, max(X) b FROM @ x GROUP BY 1",
    "SELECT # a, count(DISTINCT X) b FROM @ x GROUP BY 1",
    "SELECT a, sum(X::float8)::int b FROM @ x GROUP BY 1",
    "SELECT min(#) a, max(#) b FROM @ x WHERE X <> ?",
    "SELECT a, max(X) OVER (PARTITION BY X ORDER BY X) b FROM @ x",
    "SELECT a, X b FROM @ x UNION ALL SELECT Y, b FROM @ y",
    "SELECT a, X b FROM @ x EXCEPT SELECT a, Y FROM @ y",
    "SELECT x.a, y.b FROM @ x JOIN @ y ON X = Y WHERE x.# < ?",
    "SELECT y.a, x.b FROM @ x JOIN @ y ON X = y.a AND x.# = Y",
    "SELECT x.a, y.b FROM @ x JOIN @ y ON X = y.a JOIN @ z ON z.# = x.# WHERE z.# = ?",
    "SELECT x.a, y.b FROM @ x LEFT JOIN @ y ON X = y.a AND Y < ?",
    "SELECT x.a, y.b FROM @ x FULL JOIN @ y ON x.a = Y",
    "SELECT x.a, y.b FROM @ x, LATERAL (SELECT Y b FROM @ y WHERE y.# = X) y, @ z WHERE z.a = x.#",
    "SELECT x.a, n b FROM @ x, generate_series(X, 3) WITH ORDINALITY g (v, n)",
    "SELECT a, (SELECT max(Y) FROM @ y WHERE y.# = X) b FROM @ x",
    "SELECT a, b FROM @ x WHERE NOT EXISTS (SELECT FROM @ y WHERE Y = X AND Y > ?)",
    "SELECT a, b FROM @ x WHERE X IN (SELECT Y FROM @ y)",
    "SELECT a, b FROM @ x WHERE (X, a, b) IN (SELECT Y, a, b FROM @ y)",
];

fn stacked(random: &mut ChaCha8Rng, depth: u32, odd_value: &str) -> String {
    let step = STEPS.choose(random).unwrap();
    let mut fill = |c: char| {
        let (name, digit) = (["a", "b"].choose(random).unwrap(), random.random_range(0..10));
        let column = format!("{}.{name}", c.to_ascii_lowercase());
        match c {
            '@' if random.random_ratio(depth, 3) => {
                format!("({})", stacked(random, depth - 1, odd_value))
            }
            '@' => ["one", "two", "heap", "word"].choose(random).unwrap().to_string(),
            'X' | 'Y' if random.random_ratio(1, 3) => {
                let value = odd_value.replace('@', &column);
                format!("CASE WHEN {column} = {digit} THEN {value} ELSE {column} END")
            }
            'X' | 'Y' => column,
            '#' => name.to_string(),
            '?' => digit.to_string(),
            c => c.to_string(),
        }
    };
    // A keyword's own letters stay as they are.
    let mut sql = String::new();
    for (before, c, after) in format!(" {step} ").chars().tuple_windows() {
        sql += &if before.is_alphabetic() || after.is_alphabetic() { c.into() } else { fill(c) };
    }
    sql
}

#[test]
fn so_does_a_random_stack_of_steps() {
    check_random(600, |seed, value| stacked(&mut ChaCha8Rng::seed_from_u64(seed), 3, value));
}

/// `@` stands for a prescription's id. Only that of 5 has a code that is no number.
#[test]
fn a_failure_in_a_subquery_or_an_outer_join_is_raised_just_for_a_row_that_needs_it() {
    let databases = with_and_without_indexes(ODD_VALUES);
    let members = [
        "SELECT id, code::int v FROM rx",
        "SELECT id, code::int v FROM rx ORDER BY 2",
        "SELECT DISTINCT id, code::int v FROM rx",
        "SELECT id, code::int v FROM rx UNION ALL SELECT 0, 0",
        "SELECT id, code::int v FROM rx EXCEPT SELECT 0, 0",
        "SELECT id, (SELECT code::int) v FROM rx",
        "SELECT id, id v FROM rx WHERE code::int > 0",
        "SELECT patient id, min(code::int) v FROM rx GROUP BY 1",
        "SELECT patient id, min(DISTINCT code::int) v FROM rx GROUP BY 1",
        "SELECT patient id, sum(code::float8) - 785 v FROM rx GROUP BY 1",
        "SELECT patient id, min(id) v FROM rx WHERE code::int > 0 GROUP BY 1",
        "SELECT id, min(code::int) OVER (PARTITION BY patient) v FROM rx",
        "SELECT id, min(id) OVER (PARTITION BY patient ORDER BY code::int) v FROM rx",
        "SELECT id, v FROM rx, generate_series(code::int, id) v",
        "SELECT id, v FROM rx, LATERAL (SELECT max(id) v FROM fill WHERE id = rx.code::int) f",
        "SELECT rx.id, f.id v FROM rx LEFT JOIN fill f ON f.code = rx.code::int",
        "SELECT id, id + 0 v FROM rx WHERE id IN (SELECT id FROM rx WHERE code::int > 0)",
        "SELECT id, id v FROM rx WHERE NOT EXISTS (SELECT FROM fill WHERE id = -rx.code::int)",
    ];
    for (member, kind) in members.into_iter().cartesian_product(["", "LEFT"]) {
        let sql = format!("SELECT v FROM rx o {kind} JOIN ({member}) m USING (id) WHERE o.id = @");
        let outcomes = ["7", "5"].map(|id| only_outcome(&databases, &sql.replace('@', id), 12));
        assert_eq!(outcomes, [Some(vec!["7".to_owned()]), None], "{sql}");
    }
}
