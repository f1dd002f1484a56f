//! Statements whose work once grew faster than their input. Each counts the calls of a function.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use daybook_query::{
    Binder, Bounds, Context, Env, Extensions, Host, HostFunction, VirtualTable, parse_query,
};
use daybook_value::{Result, Type, Value};
use itertools::Itertools;

use crate::database::Database;

const ROWS: u64 = 2000;

/// `seen(x)` gives `x`, and `slowly(x)` does so after 5 ms.
#[derive(Default)]
struct Counter(AtomicU64);

impl Extensions for Counter {
    fn table(&self, _: Option<&str>, _: &str, _: Option<usize>) -> Option<VirtualTable> {
        None
    }

    fn function(&self, _: Option<&str>, name: &str, _: usize) -> Option<HostFunction> {
        let id = ["seen", "slowly"].iter().position(|known| *known == name)? as u32;
        Some(HostFunction { id, parameters: vec![Type::Int4], result: Type::Int4, volatile: false })
    }
}

impl Host for Counter {
    fn call(&self, id: u32, args: &[Value]) -> Result<Value> {
        self.0.fetch_add(1, Relaxed);
        std::thread::sleep(Duration::from_millis(5) * id);
        Ok(args[0].clone())
    }

    fn rows(
        &self,
        _: u32,
        _: &[Value],
        _: &Bounds,
        _: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()> {
        unreachable!("it declares no table")
    }
}

fn database() -> Database {
    let table = |name| {
        format!(
            "CREATE TABLE {name} (id INT, k INT, PRIMARY KEY (id));
             INSERT INTO {name} SELECT n, nullif(n * 7 % {ROWS}, 14) FROM generate_series(1, {ROWS}) n;"
        )
    };
    Database::new(&["a", "b", "c"].map(table).concat())
}

/// The one value that a query gives, and its calls.
fn count(database: &Database, sql: &str, deadline: Option<Instant>) -> (Result<Value>, u64) {
    let (counter, settings) = (Counter::default(), daybook_value::Context::default());
    let plan =
        Binder::new(&database.catalog, &counter, Vec::new()).query(&parse_query(sql).unwrap());
    let (context, mut value) = (Context { host: &counter, ..Context::new(&settings) }, Value::Null);
    let interrupt = daybook_value::interrupt::Interrupt::new(None, Default::default());
    let left = deadline.map_or(Duration::MAX, |it| it.saturating_duration_since(Instant::now()));
    interrupt.start_clock(left.max(Duration::from_micros(1)), Duration::MAX);
    let outcome = interrupt.run(|| {
        plan.unwrap().execute(&Env::new(&database.latest(), &[], &context), &mut |row| {
            value = row[0].clone();
            Ok(())
        })
    });
    (outcome.map(|_| value), counter.0.load(Relaxed))
}

#[test]
fn a_moving_frame_reads_each_row_a_few_times() {
    let database = database();
    for frame in ["ROWS 999 PRECEDING", "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"] {
        let sql = format!(
            "SELECT max(s) FROM (SELECT sum(seen(id)) OVER (ORDER BY id {frame}) s FROM a) t"
        );
        let (value, calls) = count(&database, &sql, None);
        assert!(
            [1_500_500, 2_001_000].map(|sum| Ok(Value::Int(sum))).contains(&value),
            "{value:?}"
        );
        assert!(calls <= 2 * ROWS, "{frame}: {calls} calls");
    }
}

#[test]
fn with_queries_that_each_use_the_last_twice_are_not_run_for_each_use() {
    let step =
        |n: usize| format!("c{n} AS (SELECT id, x.k FROM c{0} x JOIN c{0} y USING (id))", n - 1);
    let sql = format!(
        "WITH c0 AS (SELECT id, k FROM a WHERE seen(id) > 5), {} SELECT count(k) FROM c20",
        (1..=20).map(step).join(", ")
    );
    let (value, calls) = count(&database(), &sql, None);
    assert_eq!(value, Ok(Value::Int(ROWS as i64 - 5)));
    assert!(calls <= 100 * ROWS, "{calls} calls");
}

#[test]
fn a_correlated_subquery_without_an_index_does_not_scan_for_each_row() {
    let database = database();
    let sql = "SELECT count(*) FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k
               AND NOT EXISTS (SELECT 1 FROM c WHERE c.k = a.id AND c.id + 0 > b.id))";
    let joined = "SELECT count(*) FROM a JOIN b USING (k) LEFT JOIN c ON c.k = a.id AND c.id > b.id
                  WHERE c.id IS NULL";
    assert_eq!(database.rows(sql), database.rows(joined));
    // It reads no row of its own, so it is called once for each version tried.
    let (_, calls) = count(&database, &sql.replace("c.k = a.id", "c.k = seen(a.id)"), None);
    assert!((ROWS..100 * ROWS).contains(&calls), "{calls} calls");
}

#[test]
fn slow_rows_are_not_given_many_more_turns_after_the_deadline() {
    let sql = "SELECT sum(slowly(n)) FROM generate_series(1, 1000) n";
    let (value, calls) = count(&database(), sql, Some(Instant::now() + Duration::from_millis(150)));
    assert_eq!(value.unwrap_err().code.as_str(), "57014");
    assert!(calls <= 40, "{calls} calls");
}

#[test]
fn the_uses_of_a_with_query_share_its_groups_unless_a_condition_narrows_them() {
    let database = database();
    let with = "WITH g AS (SELECT k / 100 AS band, count(*) n, min(id) FROM a WHERE seen(id) > 0 GROUP BY 1)";
    for (query, expected, scans) in [
        ("SELECT count(min) FROM g WHERE n = (SELECT max(n) FROM g)", 19, 1),
        ("SELECT (SELECT sum(n) FROM g WHERE band = 0) + (SELECT sum(n) FROM g)", 2099, 2),
    ] {
        let (value, calls) = count(&database, &format!("{with} SELECT ({query})::int"), None);
        assert_eq!((value, calls), (Ok(Value::Int(expected)), scans * ROWS), "{query}");
    }
    let by_row = "SELECT sum((WITH g AS (SELECT k, count(*) FROM b WHERE b.id <= a.id GROUP BY k)
                  SELECT count(*) FROM g x, g y))::int FROM a WHERE id < 4";
    assert_eq!(database.rows(by_row), ["14"]);
}
