//! Statements that are too large, too deep, too hungry or too slow end with a clear refusal.

use std::time::Duration;

use daybook_query::limits::{MAX_CHAIN, MAX_NESTING};
use daybook_query::{Context, Env, Limits};
use daybook_value::SqlError;
use daybook_value::interrupt::Interrupt;
use itertools::Itertools;

use crate::database::Database;
use crate::distorted::Distorted;
use crate::random::TABLES;

/// Statements that grow with `n`, each in its own way.
fn growing(n: usize) -> Vec<String> {
    let nested = |open: &str, core: &str, close: &str| {
        format!("{}{core}{}", open.repeat(n), close.repeat(n))
    };
    let steps = |step: fn(usize) -> String| {
        format!("WITH c0 AS (SELECT 1 AS a), {} SELECT a FROM c{n}", (1..=n).map(step).join(", "))
    };
    vec![
        format!("SELECT {}", nested("(", "1", ")")),
        format!("SELECT {}", nested("(SELECT ", "1", ")")),
        format!("SELECT {}", nested("abs(", "1", ")")),
        format!("SELECT {}", nested("NOT ", "true", "")),
        format!("SELECT {}", nested("- ", "1", "")),
        format!("SELECT {}", nested("CASE WHEN true THEN ", "1", " END")),
        format!("SELECT {}", nested("nullif(", "1", ", 2)")),
        format!("SELECT {}", nested("(", "true", " BETWEEN false AND true)")),
        format!("SELECT a{} FROM one", " + 1".repeat(n)),
        format!("SELECT a{} FROM one", "::text::int".repeat(n / 2)),
        format!("SELECT a{} FROM one", " IS NULL".repeat(n)),
        format!("SELECT * FROM one WHERE true{}", " OR a = 1".repeat(n / 2)),
        format!("SELECT 1, 2{}", " UNION SELECT 1, 2".repeat(n)),
        format!("SELECT 1, 2{}", " EXCEPT SELECT 1, 2".repeat(n)),
        format!("WITH c AS (SELECT a{} FROM one) SELECT * FROM c, c d", " + 1".repeat(n)),
        format!(
            "SELECT * FROM {}",
            nested("(SELECT a + a AS a FROM ", "(SELECT 0 AS a) t", ") t WHERE a = 0")
        ),
        format!(
            "SELECT a FROM one {}",
            (0..n).map(|i| format!("JOIN one t{i} USING (a)")).join(" ")
        ),
        format!(
            "SELECT a FROM one {}",
            (0..n).map(|i| format!("FULL JOIN one t{i} USING (a)")).join(" ")
        ),
        steps(|i| format!("c{i} AS (SELECT DISTINCT a FROM c{})", i - 1)),
        steps(|i| format!("c{i} AS (SELECT a FROM c{0} JOIN c{0} x USING (a))", i - 1)),
    ]
}

#[test]
fn with_queries_that_each_use_the_last_twice_answer() {
    let step = |i| format!("c{i} AS (SELECT x.a + y.a AS a FROM c{0} x, c{0} y)", i - 1);
    for n in [12, 60] {
        let steps = (1..=n).map(step).join(", ");
        let sql = format!("WITH c0 AS (SELECT 1::bigint AS a), {steps} SELECT a FROM c{n}");
        assert_eq!(Database::new(TABLES).run(&sql).unwrap().rows, [(1_i64 << n).to_string()]);
    }
}

#[test]
fn growing_statements_run_or_are_refused_on_an_ordinary_stack() {
    let check = || {
        let database = Database::new(TABLES);
        for n in [5, MAX_NESTING - 5, 280, MAX_CHAIN - 5, 20_000] {
            for sql in growing(n) {
                let refusal = database.run(&sql).err();
                let start: String = sql.chars().take(80).collect();
                assert!(
                    refusal.as_ref().is_none_or(|error| n > 5 && error.code.as_str() == "54000"),
                    "{n}: {start}: {refusal:?}"
                );
                assert!(refusal.is_some() || n < 20_000, "{n}: {start} ran");
            }
        }
    };
    std::thread::Builder::new().stack_size(2 << 20).spawn(check).unwrap().join().unwrap();
}

#[test]
fn long_lists_are_not_nesting() {
    let database = Database::new(TABLES);
    let list = (0..50_000).join(", ");
    assert_eq!(database.rows(&format!("SELECT count(*) FROM one WHERE a IN ({list})")), ["21"]);
    let branches = (0..5_000).map(|n| format!("WHEN a = {n} THEN (-{n})")).join(" ");
    assert_eq!(database.rows(&format!("SELECT min(CASE {branches} END) FROM one")), ["-23"]);
    let refusal = database.run(&format!("SELECT 1 IN ({})", (0..400_000).join(", "))).unwrap_err();
    assert_eq!(refusal.code.as_str(), "54000");
}

#[test]
fn whatever_holds_rows_counts_against_the_memory_limit() {
    let database = Database::new(TABLES);
    let limits = Limits { memory_bytes: 1 << 20, ..Limits::default() };
    let many = "generate_series(1, 200000) n";
    for sql in [
        format!("SELECT n FROM {many} ORDER BY -n"),
        format!("SELECT n FROM {many} GROUP BY n"),
        format!("SELECT count(DISTINCT n) FROM {many}"),
        format!("SELECT array_agg(n) FROM {many}"),
        format!("SELECT rank() OVER (ORDER BY n) FROM {many}"),
        format!("SELECT 0 NOT IN (SELECT n FROM {many})"),
        format!("SELECT * FROM {many} JOIN generate_series(1, 200000) m ON m = n"),
        "WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) SELECT count(*) FROM r"
            .to_owned(),
    ] {
        assert_eq!(database.run_within(&sql, limits).unwrap_err().code.as_str(), "54000", "{sql}");
    }
    for sql in [
        format!("SELECT n FROM {many} ORDER BY -n LIMIT 3"),
        format!("SELECT sum(n) FROM {many} GROUP BY n % 3"),
    ] {
        assert_eq!(database.run_within(&sql, limits).unwrap().rows.len(), 3, "{sql}");
    }
}

/// Narrow rows have the most overhead. Each of these takes 50 bytes in the sort.
#[test]
fn a_sort_whose_rows_take_two_thirds_of_the_limit_fits() {
    let database = Database::new(TABLES);
    let arms =
        (0..8).map(|_| "SELECT n FROM generate_series(100001, 180000) n").join(" UNION ALL ");
    let sql = format!("SELECT n FROM ({arms}) t ORDER BY -n OFFSET 639999");
    for cores in [1, 3, 8] {
        let limits = Limits { memory_bytes: 48_000_000, cores, ..Limits::default() };
        assert_eq!(database.run_within(&sql, limits).unwrap().rows, ["100001"], "{cores}");
    }
}

#[test]
fn wide_rows_that_wait_for_a_slow_client_fit_on_any_number_of_cores() {
    let database = Database::new(TABLES);
    let arm = "SELECT repeat('x', 2000000 + n) FROM generate_series(1, 20) n";
    let (plan, _, snapshot) = database.prepare(&[arm; 8].join(" UNION ALL ")).unwrap();
    let settings = daybook_value::Context::default();
    for cores in [1, 8] {
        let limits = Limits { memory_bytes: 128 << 20, cores, ..Limits::default() };
        let context = Context { limits, ..Context::new(&settings) };
        let rows = limits.account().charge(|| {
            plan.execute(&Env::new(&snapshot, &[], &context), &mut |_| {
                std::thread::sleep(Duration::from_millis(5));
                Ok(())
            })
        });
        assert_eq!(rows, Ok(160), "{cores}");
    }
}

const ENDLESS: &str = "SELECT a.a FROM two a, two b, two c, two d, two e, two f, two g";

#[test]
fn an_endless_statement_ends_at_the_time_limit() {
    let (database, interrupt) = (Database::new(TABLES), Interrupt::new(None, Default::default()));
    let (plan, _, snapshot) =
        database.prepare(&format!("SELECT count(*) FROM ({ENDLESS}) t")).unwrap();
    let settings = daybook_value::Context::default();
    let context = Context::new(&settings);
    interrupt.start_clock(Duration::ZERO, Duration::from_millis(1));
    let refusal =
        interrupt.watch(|| plan.execute(&Env::new(&snapshot, &[], &context), &mut |_| Ok(())));
    assert_eq!(refusal.unwrap_err().code.as_str(), "54000");
}

#[test]
fn rows_stream_and_stop_when_cancelled_or_when_the_client_goes() {
    let database = Database::new(TABLES);
    let ((plan, _, snapshot), settings) =
        (database.prepare(ENDLESS).unwrap(), daybook_value::Context::default());
    let reader = Distorted { snapshot, seed: 0 };
    for cores in [1, 4] {
        let interrupt = Interrupt::new(None, Default::default());
        let context =
            Context { limits: Limits { cores, ..Limits::default() }, ..Context::new(&settings) };
        let gone = SqlError::internal("the client has gone");
        assert_eq!(
            plan.execute(&Env::new(&reader, &[], &context), &mut |_| Err(gone.clone())),
            Err(gone.clone())
        );
        let outcome = interrupt.watch(|| {
            plan.execute(&Env::new(&reader, &[], &context), &mut |_| {
                interrupt.cancel();
                Ok(())
            })
        });
        assert_eq!(outcome.unwrap_err().code.as_str(), "57014");
    }
}
