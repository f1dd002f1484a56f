//! What a prepared key lookup costs over the store's own read.
//!
//! `cargo run --release -p daybook-query --example lookup_speed`

#[allow(dead_code)]
#[path = "../tests/query/database.rs"]
mod database;

use std::hint::black_box;
use std::time::Instant;

use daybook_catalog::{encode_key, spaces};
use daybook_query::{Context, Env};
use daybook_store::Reader;
use daybook_value::Value;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROWS: usize = 100_000;
const ROUNDS: usize = 200;
const ROUND_LOOKUPS: usize = 500;

/// The best of many short rounds, since another process can only make one slower.
fn report(what: &str, ids: &[Value], mut look_up: impl FnMut(&Value)) {
    let rounds = ids.chunks(ROUND_LOOKUPS).cycle().take(ROUNDS).map(|ids| {
        let started = Instant::now();
        ids.iter().for_each(&mut look_up);
        started.elapsed()
    });
    println!(
        "{:>6} ns  {what}",
        rounds.min().unwrap_or_default().as_nanos() / ROUND_LOOKUPS as u128
    );
}

fn main() {
    let database = database::Database::new(&format!(
        "CREATE TABLE rx (rx_id TEXT, patient_id BIGINT, pharmacy_id INTEGER, prescriber TEXT,
           drug TEXT, quantity NUMERIC(8,2), fills INTEGER, status TEXT, directions TEXT,
           written_at TIMESTAMPTZ, PRIMARY KEY (rx_id));
         INSERT INTO rx SELECT 'rx-' || n, n / 5, n % 3000, 'prescriber ' || n % 9973,
           'drug number ' || n % 4999 || ' 50 mg tablet', n % 90, n % 4, 'active',
           'take one tablet by mouth ' || n % 977 || ' times daily', now()
         FROM generate_series(0, {ROWS} - 1) n"
    ));
    let ids: Vec<_> = (0..ROWS).map(|n| Value::text(format!("rx-{}", n * 7_919 % ROWS))).collect();
    let (snapshot, settings, mut key) =
        (database.latest(), daybook_value::Context::default(), Vec::new());
    report("the store's read alone", &ids, |id| {
        key.clear();
        encode_key(spaces::FIRST_USER, [id], &mut key);
        black_box(snapshot.get(&key).unwrap().unwrap());
    });
    for sql in ["SELECT * FROM rx WHERE rx_id = $1", "SELECT quantity FROM rx WHERE rx_id = $1"] {
        let ((plan, ..), context) = (database.prepare(sql).unwrap(), Context::new(&settings));
        report(sql, &ids, |id| {
            let env = Env::new(&snapshot, std::slice::from_ref(id), &context);
            let rows = plan.try_direct(&env, &mut |row| {
                black_box(row);
                Ok(())
            });
            assert_eq!(rows, Ok(Some(1)));
        });
        report("  parsing, binding and planning it", &ids, |_| {
            drop(black_box(database.prepare(sql)))
        });
    }
}
