//! What the main job's statements cost to execute, in memory, without committing.
//!
//! `cargo run --release -p daybook-write --example statement_cost`

use std::hint::black_box;
use std::time::{Duration, Instant};

use daybook_catalog::{CatalogCache, ClusterKey, RoleId, genesis};
use daybook_format::{Label, Position};
use daybook_projection::Transaction;
use daybook_projection::standalone::Standalone;
use daybook_query::{Context, NoExtensions, parse};
use daybook_runtime::block_on;
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, Value, text};
use daybook_write::{Drawn, Execution, Plan, WaitBudget, Writer, commit_error, read_error};

const WAIT_LIMIT: Duration = Duration::from_secs(60);
const DIRECTIONS: &str = "Take one tablet by mouth twice a day with food";

const SETUP: &str = "
    CREATE TABLE prescriptions (rx_id TEXT PRIMARY KEY, patient_id BIGINT NOT NULL,
      pharmacy_id INTEGER NOT NULL, prescriber TEXT NOT NULL, drug TEXT NOT NULL,
      quantity NUMERIC(8,2) NOT NULL, fills INTEGER NOT NULL, status TEXT NOT NULL,
      directions TEXT, written_at TIMESTAMPTZ NOT NULL);
    CREATE INDEX ON prescriptions (patient_id);
    CREATE TABLE dispensings (rx_id TEXT, dispensing_id BIGINT, pharmacy_id INTEGER NOT NULL,
      pharmacist TEXT NOT NULL, lot TEXT, quantity NUMERIC(8,2) NOT NULL,
      dispensed_at TIMESTAMPTZ NOT NULL, PRIMARY KEY (rx_id, dispensing_id));
    INSERT INTO prescriptions VALUES ('88-4410', 1, 1, 'Dr Maria Castellanos-Whitfield',
      'warfarin sodium 5 mg oral tablet', 30, 0, 'active', repeat('x', 80), '2026-03-03')";

const STATEMENTS: [(&str, &[&str]); 5] = [
    ("UPDATE prescriptions SET fills = fills + 1 WHERE rx_id = $1 AND _position > 0", &["88-4410"]),
    ("UPDATE prescriptions SET fills = fills + 1 WHERE rx_id = $1", &["88-4410"]),
    (
        "UPDATE prescriptions SET quantity = $2, directions = $3 WHERE rx_id = $1",
        &["88-4410", "60", DIRECTIONS],
    ),
    (
        "INSERT INTO dispensings VALUES ($1, $2, $3, $4, $5, $6, $7)",
        &["88-4410", "7", "1", "Jo Okafor", "A81X2", "30", "2026-03-03"],
    ),
    (
        "INSERT INTO prescriptions VALUES ($1, $2, $3, $4, $5, $6, 0, 'active', $7, $8)",
        &["88-4411", "2", "1", "Dr Lee", "aspirin", "30", DIRECTIONS, "2026-03-03"],
    ),
];

fn main() -> Result<()> {
    let key = ClusterKey::new([0; 32]);
    let cluster = Standalone::start(&genesis("admin", "unused", &key), 1);
    let (projection, catalogs) = (cluster.projection(0), CatalogCache::default());
    let (writer, settings) = (Writer::new(projection.clone(), key), Default::default());
    let context = Context::new(&settings);
    let execute = |plan: &Plan, txn: &mut Transaction, params: &[Value]| {
        plan.execute(&mut Execution {
            writer: &writer,
            txn,
            role: RoleId::ADMINISTRATOR,
            login: RoleId::ADMINISTRATOR,
            params,
            context: &context,
            extensions: &NoExtensions,
            drawn: &Drawn::default(),
            alone: false,
            past: None,
            waits: &WaitBudget::new(WAIT_LIMIT),
        })
    };

    let mut attempts = projection.attempts(WAIT_LIMIT);
    let mut txn = block_on(attempts.begin(Position::ORIGIN)).map_err(read_error)?;
    for parsed in parse(SETUP)? {
        let plan = Plan::new(&parsed.statement, &catalogs.read(&txn)?, &NoExtensions, Vec::new())?;
        execute(&plan, &mut txn, &[])?;
    }
    block_on(attempts.finish(&txn, Label::default())).map_err(commit_error)?;

    let snapshot = projection.view().latest();
    let catalog = catalogs.of(&snapshot)?;
    let mut row_key = Vec::new();
    let table = catalog
        .relation_in("public", "prescriptions")
        .and_then(|it| it.as_table())
        .expect("it was just made");
    table.encode_key(&[Value::text("88-4410")], &mut row_key);
    report("an empty transaction's read of the row", &snapshot, |txn| {
        black_box(txn.get(&row_key)?);
        Ok(())
    })?;
    for (sql, texts) in STATEMENTS {
        let plan = Plan::new(&parse(sql)?[0].statement, &catalog, &NoExtensions, Vec::new())?;
        let params =
            plan.parameters().iter().zip(texts).map(|(&ty, t)| text::parse(ty, t, &settings));
        let params = params.collect::<Result<Vec<_>>>()?;
        report(sql, &snapshot, |txn| execute(&plan, txn, &params).map(drop))?;
    }
    Ok(())
}

/// Prints the best of twenty rounds, which leaves out the machine's other work.
fn report(what: &str, at: &Snapshot, work: impl Fn(&mut Transaction) -> Result<()>) -> Result<()> {
    const RUNS: u32 = 20_000;
    let mut best = Duration::MAX;
    for _ in 0..20 {
        let started = Instant::now();
        (0..RUNS).try_for_each(|_| work(black_box(&mut Transaction::new(at.clone()))))?;
        best = best.min(started.elapsed() / RUNS);
    }
    println!("{:>6} ns  {what}", best.as_nanos());
    Ok(())
}
