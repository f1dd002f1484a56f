//! Reads that cost what they return give what a scan of everything would.

use std::collections::{BTreeMap, BTreeSet};

use daybook_query::Limits;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::database::{Database, answer};
use crate::distorted::Distorted;
use crate::random::seeds;

/// Tables under each kind of key, in several runs and the tail, with NULLs, ties and spellings.
fn database() -> Database {
    let columns = "a INT, b INT, c TEXT, d NUMERIC, e INT";
    let mut database = Database::new(&format!(
        "CREATE TABLE one ({columns}, PRIMARY KEY (a));
         CREATE TABLE two ({columns}, PRIMARY KEY (e, a));
         CREATE TABLE heap ({columns})"
    ));
    for table in ["one", "two", "heap"] {
        database.write(&format!(
            "CREATE INDEX {table}_b ON {table} (b); CREATE INDEX {table}_c_b ON {table} (c, b);
             CREATE INDEX {table}_d ON {table} (d)"
        ));
    }
    database.write("CREATE UNIQUE INDEX one_e ON one (e)");
    for round in 0..5 {
        for (table, e) in [("one", "nullif(-a, -a / 9 * 9)"), ("two", "a % 7"), ("heap", "a % 3")] {
            database.write(&format!(
                "INSERT INTO {table} SELECT a, nullif((a + {round}) % 23, 5), nullif('w' || a % 4, 'w2'),
                   round(nullif(a % 11, 0), a % 3), {e} FROM generate_series({round} * 20, 400, {round} + 1) a;
                 DELETE FROM {table} WHERE a % 13 = {round} AND '{table}' <> 'heap' OR a > 360 AND '{table}' = 'one'"
            ));
        }
        if round < 4 {
            database.flush();
        }
    }
    database
}

const CONDITIONS: [&str; 16] = [
    "true",
    "true",
    "b = 7",
    "b IS NULL",
    "b > 19",
    "b IN (1, 22, 8)",
    "c = 'w1'",
    "c IS NULL",
    "c IS NULL AND b IS NULL",
    "c LIKE 'w%'",
    "e = 2",
    "e IS NULL",
    "a BETWEEN 50 AND 90",
    "(b = 3 OR d = 4)",
    "(a = 17 OR b IS NULL AND a > 99 OR c = 'w3' AND b < 2)",
    "d > 100",
];

/// A query, and one with the same rows that no key or index can help.
fn queries(random: &mut ChaCha8Rng) -> [String; 2] {
    let table = *["one", "two", "heap"].choose(random).unwrap();
    let condition =
        CONDITIONS.choose_multiple(random, 2).take(random.random_range(1..3)).join(" AND ");
    let source = match random.random_range(0..8) {
        0 => format!("history('{table}')"),
        1 => format!("diff('{table}', 4, 25)"),
        2 => format!("{table} AS OF POSITION {}", random.random_range(1..30)),
        _ => table.to_owned(),
    };
    let mut column = || *["a", "b", "b", "c", "d", "e"].choose(random).unwrap();
    let columns = [column(), column(), column()];
    let (list, rest) = if random.random_ratio(1, 4) {
        let calls = columns[..random.random_range(1..3)].iter();
        (
            calls.map(|it| format!("{}({it})", ["min", "max"].choose(random).unwrap())).join(", "),
            String::new(),
        )
    } else {
        let directions = ["", "", " DESC", " DESC", " DESC NULLS LAST", " NULLS FIRST"];
        let keys = columns[..random.random_range(0..4)].iter();
        let keys = keys.map(|it| format!("{it}{}", directions.choose(random).unwrap())).join(", ");
        let (count, offset) = ([1, 3, 30, 500].choose(random).unwrap(), random.random_range(0..3));
        let order = if keys.is_empty() { keys } else { format!("ORDER BY {keys}") };
        ("*".to_owned(), format!("{order} LIMIT {count} OFFSET {offset}"))
    };
    // A subquery keeps a statement from being planned without estimates.
    let planned = ["", "AND (SELECT true)"].choose(random).unwrap();
    [
        format!("SELECT {list} FROM {source} WHERE {condition} {planned} {rest}"),
        format!("SELECT {list} FROM (SELECT * FROM {source} OFFSET 0) t WHERE {condition} {rest}"),
    ]
}

#[test]
fn no_shortcut_changes_a_row_or_its_place() {
    let (database, mut steps) = (database(), BTreeMap::<_, usize>::new());
    for seed in seeds(1500) {
        let [sql, plain] = queries(&mut ChaCha8Rng::seed_from_u64(seed));
        let (expected, (plan, _, snapshot)) =
            (database.run(&plain), database.prepare(&sql).unwrap());
        let explained = database.explain(&sql);
        assert_eq!(database.run(&sql), expected, "{sql}\n{explained}");
        let distorted = Distorted { snapshot, seed };
        assert_eq!(answer(&plan, &distorted, &[], Limits::default()), expected, "{sql}");
        for step in
            ["backward along the key", "backward along one_", "forward along two_", " IS NULL"]
        {
            *steps.entry(step).or_default() += usize::from(explained.contains(step));
        }
    }
    assert!(steps.values().all(|&count| count > 0), "{steps:?}");
}

#[test]
fn the_head_of_a_queue_is_right_at_every_position_whatever_was_read_before() {
    let mut database = Database::new(
        "CREATE TABLE queue (id INT, PRIMARY KEY (id)); INSERT INTO queue SELECT generate_series(1, 3000)",
    );
    let (mut random, mut ids) = (ChaCha8Rng::seed_from_u64(1), BTreeSet::from_iter(1..=3000));
    let mut states = vec![BTreeSet::new(), ids.clone()];
    for _ in 0..400 {
        let (id, count) = (random.random_range(1..=3000), random.random_range(1..60));
        let (first, last) = match random.random_range(0..6) {
            0 => (id, 0),
            1 => (id, id + count),
            _ => ids.first().map_or((id, 0), |&first| (first, first + count / 3)),
        };
        if last == 0 {
            database.write(&format!("INSERT INTO queue VALUES ({id})"));
            ids.insert(id);
        } else {
            database.write(&format!("DELETE FROM queue WHERE id BETWEEN {first} AND {last}"));
            ids.retain(|id| !(first..=last).contains(id));
        }
        states.push(ids.clone());
        if random.random_ratio(1, 25) {
            database.flush();
        }
        for position in [states.len() - 1, random.random_range(1..states.len())] {
            let (from, state) =
                ([0, id].choose(&mut random).unwrap().to_owned(), &states[position]);
            let sql = format!("SELECT id FROM queue AS OF POSITION {position} WHERE id >= {from}");
            let shown = |ids: &mut dyn Iterator<Item = &i32>| {
                ids.take(40).map(i32::to_string).collect_vec()
            };
            assert_eq!(
                database.rows(&format!("{sql} LIMIT 40")),
                shown(&mut state.range(from..)),
                "{sql}"
            );
            let last = database.rows(&format!("{sql} ORDER BY id DESC LIMIT 40"));
            assert_eq!(last, shown(&mut state.range(from..).rev()), "{sql}");
        }
    }
}
