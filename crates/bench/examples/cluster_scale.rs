//! Takes a running cluster past a position with small transactions, and asks about the past.
//!
//! `cargo run --release -p daybook-bench --example cluster_scale -- D/admin.url MODEL`
//!
//! Most transactions add one to a counter, through any of the URL's hosts. One pharmacy refills
//! prescription 88-4410, and saves each acknowledged position in the file `MODEL`, against which an
//! auditor checks old answers. A second run with the same file goes on where the first stopped.

use std::error::Error;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use daybook_bench::{Cell, Connection, Connector, Type};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const PATIENCE: Duration = Duration::from_secs(120);
const WRITING_THREADS: u32 = 6;
/// Transactions that a connection is sent at once. The server commits them one after another.
const PIPELINE: u64 = 32;
const REFILL_PAUSE: Duration = Duration::from_millis(10);
const REPORT_PAUSE: Duration = Duration::from_secs(30);
const TOTAL: &str = "SELECT sum(n)::bigint FROM counters";

#[derive(Parser)]
struct Arguments {
    url_file: PathBuf,
    model: PathBuf,
    /// The position to pass, and to ask about.
    #[arg(long, default_value_t = 1_204_557_310)]
    position: u64,
    #[arg(long, default_value_t = 3000)]
    connections: u32,
    #[arg(long, default_value_t = 16)]
    counters: u32,
}

/// The prescription's acknowledged versions. At `positions[n]` it has had `n` fills.
struct Model {
    positions: Vec<u64>,
    file: File,
}

impl Model {
    fn open(path: &PathBuf) -> Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        let positions = fs::read_to_string(path)?.lines().map(str::parse).collect::<Vec<_>>();
        Ok(Self { positions: positions.into_iter().collect::<std::result::Result<_, _>>()?, file })
    }

    fn push(&mut self, position: u64) -> Result<()> {
        self.positions.push(position);
        Ok(self.file.write_all(format!("{position}\n").as_bytes())?)
    }

    /// Asks what the prescription said at `at`, and returns its fills and position if they are right.
    fn check(&self, auditor: &mut Connection, at: u64) -> Result<(u64, u64)> {
        let mut ask = |column| {
            let sql =
                format!("SELECT {column} FROM prescriptions AS OF POSITION $1 WHERE rx_id = $2");
            auditor.query(&sql, &[Cell::Bigint(at as i64), Cell::Text("88-4410")])?.integer()
        };
        let fills = self.positions.partition_point(|position| *position <= at) - 1;
        let (found, expected) =
            ((ask("fills")?, ask("_position")?), (fills as u64, self.positions[fills]));
        assert_eq!(found, expected, "fills and position as of {at}");
        Ok(found)
    }
}

/// Makes the tables, or adds to the model a refill whose acknowledgement the last run missed.
fn prepare(admin: &mut Connection, model: &mut Model, counters: u32) -> Result<()> {
    if model.positions.is_empty() {
        admin.execute(&format!(
            "CREATE TABLE counters (id INTEGER PRIMARY KEY, n BIGINT NOT NULL);
             CREATE TABLE prescriptions (rx_id TEXT PRIMARY KEY, drug TEXT, fills BIGINT);
             INSERT INTO counters SELECT id, 0 FROM generate_series(1, {counters}) id;
             INSERT INTO prescriptions VALUES ('88-4410', 'warfarin 5 mg', 0)"
        ))?;
    }
    let unseen = "SELECT _position FROM prescriptions WHERE fills = $1";
    let unseen = admin.query(unseen, &[Cell::Bigint(model.positions.len() as i64)])?.integers()?;
    unseen.into_iter().try_for_each(|position| model.push(position))
}

/// Keeps the connections busy, each with its counter, until `is_done`.
fn count(
    mut writers: Vec<(Connection, u32)>,
    acknowledged: &AtomicU64,
    is_done: &AtomicBool,
) -> Result<()> {
    let send = |(writer, counter): &mut (Connection, u32)| {
        for _ in 0..PIPELINE {
            writer.queue_call("add", &[Cell::Integer(*counter as i32)]);
            writer.queue_sync();
        }
        writer.flush()
    };
    writers.iter_mut().try_for_each(send)?;
    loop {
        let is_last = is_done.load(Relaxed);
        for writer in &mut writers {
            for _ in 0..PIPELINE {
                assert_eq!(writer.0.reply()?.affected, 1, "rows changed by one transaction");
            }
            acknowledged.fetch_add(PIPELINE, Relaxed);
            if !is_last {
                send(writer)?;
            }
        }
        if is_last {
            return Ok(());
        }
    }
}

/// Refills the prescription, with one checked lookup after each refill, until it is past `goal`.
fn refill(pharmacy: &mut Connection, model: &mut Model, goal: u64) -> Result<()> {
    let (started, mut told) = (Instant::now(), (Instant::now(), 0));
    let mut lookups = Vec::new();
    loop {
        pharmacy.execute("UPDATE prescriptions SET fills = fills + 1 WHERE rx_id = '88-4410'")?;
        let position = pharmacy.position().0;
        model.push(position)?;
        let asked = Instant::now();
        model.check(pharmacy, rand::random_range(model.positions[0]..=position))?;
        lookups.push(asked.elapsed() / 2);
        if told.0.elapsed() > REPORT_PAUSE || position > goal {
            lookups.sort();
            println!(
                "{:.0?}: position {position}, {:.0} a second, {} refills, median lookup {:.1?}",
                started.elapsed(),
                (position - told.1) as f64 / told.0.elapsed().as_secs_f64(),
                model.positions.len() - 1,
                lookups[lookups.len() / 2],
            );
            (told, lookups) = ((Instant::now(), position), Vec::new());
        }
        if position > goal {
            return Ok(());
        }
        thread::sleep(REFILL_PAUSE);
    }
}

fn main() -> Result<()> {
    let Arguments { url_file, model, position, connections, counters } = Arguments::parse();
    let connector = Connector::new(fs::read_to_string(url_file)?.parse()?)?;
    let (mut admin, mut model) = (connector.connect(0, PATIENCE)?, Model::open(&model)?);
    prepare(&mut admin, &mut model, counters)?;
    let before = admin.query(TOTAL, &[])?.integer()?;
    let (acknowledged, is_done) = (&AtomicU64::new(0), &AtomicBool::new(false));
    let writer = |number: u32| -> Result<_> {
        let mut writer = connector.connect(number as usize % connector.host_count(), PATIENCE)?;
        writer.prepare("add", "UPDATE counters SET n = n + 1 WHERE id = $1", &[Type::Integer])?;
        Ok((writer, number % counters + 1))
    };
    thread::scope(|scope| {
        for first in 0..WRITING_THREADS {
            let writers = (first..connections).step_by(WRITING_THREADS as usize).map(writer);
            scope.spawn(|| {
                let writers = writers.collect::<Result<_>>();
                if let Err(error) = writers.and_then(|it| count(it, acknowledged, is_done)) {
                    eprintln!("a writer failed: {error}");
                    std::process::exit(1);
                }
            });
        }
        let outcome = refill(&mut admin, &mut model, position);
        is_done.store(true, Relaxed);
        outcome
    })?;
    let added = admin.query(TOTAL, &[])?.integer()? - before;
    assert_eq!(added, acknowledged.load(Relaxed), "the counters against the acknowledgements");
    let (fills, written) = model.check(&mut admin, position)?;
    println!("{added} transactions acknowledged and counted");
    println!("as of position {position}, 88-4410 had {fills} fills, written at {written}");
    Ok(())
}
