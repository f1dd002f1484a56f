//! A question about the newest rows costs what they do, and its answer is that of the plain plan.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use daybook_query::{
    Binder, Bounds, Context, Env, Extensions, Host, HostFunction, Limits, Rewrite, VirtualTable,
    parse_query,
};
use daybook_value::{Result, Type, Value};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::database::{Database, answer};

const ENTRIES: i64 = 120;

/// Its history is in many runs, and in memory. Some entries write to another table.
fn database(random: &mut ChaCha8Rng) -> Database {
    let mut database = Database::new(
        "CREATE TABLE rx (id INT, n INT, PRIMARY KEY (id)); CREATE TABLE other (id INT)",
    );
    for entry in 0..ENTRIES {
        let (first, count) = (random.random_range(0..500), random.random_range(0..90));
        database.write(&match random.random_range(0..6) {
            0 => "INSERT INTO other VALUES (1)".to_owned(),
            1 => format!("DELETE FROM rx WHERE id BETWEEN {first} AND {first} + 20"),
            _ => format!(
                "INSERT INTO rx SELECT {first} + g, {entry} FROM generate_series(0, {count}) g"
            ),
        });
        if random.random_ratio(1, 9) {
            database.flush();
        }
    }
    database
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "a release build has no switches")]
fn the_newest_versions_are_those_of_the_whole_history() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let (database, mut taken_count) = (database(random), 0);
    for _ in 0..400 {
        let at = random.random_range(ENTRIES / 2..ENTRIES);
        let (from, number) = (random.random_range(1..at), random.random_range(0..ENTRIES));
        let source = [
            "history('rx')".to_owned(),
            format!("history('rx') AS OF POSITION {at}"),
            format!("history('rx', {from})"),
        ];
        let condition = [
            "true".to_owned(),
            format!("n < {number}"),
            format!("_position <= {number}"),
            format!("_position > {number} AND id < 200"),
            format!("id = {number}"),
            "_op = 'delete'".to_owned(),
            "_until IS NOT NULL".to_owned(),
        ];
        let rows = format!(
            "FROM {} WHERE {}",
            source.choose(random).unwrap(),
            condition.choose(random).unwrap()
        );
        let (count, offset) = (random.random_range(1..300), random.random_range(0..40));
        let sql = match random.random_range(0..4) {
            0 => format!("SELECT max(_position) {rows}"),
            1 => format!("SELECT * {rows} ORDER BY _position DESC, id DESC LIMIT {count}"),
            _ => format!(
                "SELECT *, _until {rows} ORDER BY _position DESC LIMIT {count} OFFSET {offset}"
            ),
        };
        let run = |off: &[Rewrite]| {
            let (plan, _, snapshot) = database.prepare(&sql).expect(&sql);
            let limits = Limits { cores: 1, ..Limits::default() };
            Rewrite::without(off, || answer(&plan, &snapshot, &[], limits).expect(&sql))
        };
        let (found, taken) = run(&[]);
        assert_eq!(found, run(&[Rewrite::NewestRows]).0, "{sql}");
        taken_count += u32::from(taken.contains(&Rewrite::NewestRows));
    }
    assert!(taken_count > 150, "only {taken_count} took the shortcut");
}

/// A table with a row at each position, which counts the rows that it makes.
#[derive(Default)]
struct Log(AtomicI64);

impl Extensions for Log {
    fn table(&self, _: Option<&str>, _: &str, _: Option<usize>) -> Option<VirtualTable> {
        let columns = ["position", "tenth"].map(|name| (name.to_owned(), Type::Int8)).into();
        Some(VirtualTable { id: 0, parameters: Vec::new(), columns, ordered_by: &[0], keys: &[] })
    }

    fn function(&self, _: Option<&str>, _: &str, _: usize) -> Option<HostFunction> {
        None
    }
}

impl Host for Log {
    fn call(&self, _: u32, _: &[Value]) -> Result<Value> {
        unreachable!("it declares no function")
    }

    fn rows(
        &self,
        _: u32,
        _: &[Value],
        bounds: &Bounds,
        emit: &mut dyn FnMut(&[Value]) -> Result<bool>,
    ) -> Result<()> {
        for position in (1..=ENTRIES).filter(|it| bounds.of(0).contains(it)) {
            self.0.fetch_add(1, Relaxed);
            if !emit(&[Value::Int(position), Value::Int(position % 10)])? {
                break;
            }
        }
        Ok(())
    }
}

#[test]
fn the_end_of_the_log_is_read_without_its_start() {
    let mut database = Database::new("CREATE TABLE other (id INT)");
    (0..ENTRIES).for_each(|_| database.write("INSERT INTO other VALUES (1)"));
    let cases: [(&str, &[i64], i64); 6] = [
        ("position FROM log ORDER BY position DESC LIMIT 3", &[120, 119, 118], 6),
        ("max(position) FROM log", &[120], 2),
        ("max(position) FROM log WHERE position < 50", &[49], 6),
        ("position FROM log WHERE tenth = 5 ORDER BY 1 DESC LIMIT 1 OFFSET 1", &[105], 64),
        (
            "position FROM log WHERE tenth = 5 AND position < 20 ORDER BY 1 DESC LIMIT 3",
            &[15, 5],
            40,
        ),
        ("position FROM log WHERE tenth = 10 ORDER BY 1 DESC LIMIT 3", &[], 2 * ENTRIES),
    ];
    for (sql, expected, most_made) in cases {
        let (log, settings, mut found) = (Log::default(), Default::default(), Vec::new());
        let query = parse_query(&format!("SELECT {sql}")).unwrap();
        let plan = Binder::new(&database.catalog, &log, Vec::new()).query(&query).unwrap();
        let context = Context { host: &log, ..Context::new(&settings) };
        plan.execute(&Env::new(&database.latest(), &[], &context), &mut |row| {
            found.extend(row[0].as_int());
            Ok(())
        })
        .unwrap();
        assert_eq!(found, expected, "{sql}");
        assert!(log.0.load(Relaxed) <= most_made, "{sql} made {:?} rows", log.0);
    }
}

#[test]
fn an_index_of_waiting_rows_is_used_however_many_have_passed_through_it() {
    let mut database = Database::new(
        "CREATE TABLE job (id INT, state INT, PRIMARY KEY (id)); CREATE INDEX job_state ON job (state);
         INSERT INTO job SELECT g, 0 FROM generate_series(1, 60000) g",
    );
    let sql = "SELECT id FROM job WHERE state = 0 ORDER BY id LIMIT 2";
    assert_eq!(database.rows(sql), ["1", "2"]);
    database.write("INSERT INTO job SELECT g, 1 FROM generate_series(1, 59990) g");
    database.flush();
    assert!(database.explain("SELECT id FROM job WHERE state = 0").contains("using job_state"));
    assert!(!database.explain("SELECT id FROM job WHERE state = 1").contains("using job_state"));
    assert_eq!(database.rows(sql), ["59991", "59992"]);
}
