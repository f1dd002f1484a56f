//! Fills one store with the main job's data, and measures it at several sizes.
//!
//! `cargo run --release -p daybook-bench --example store_fill -- FOLDER --millions 10,100,500`

mod measure;
mod shapes;
mod workload;

use std::error::Error;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use daybook_disk::RealDisk;
use daybook_evidence::compare::{Place, Slice};
use daybook_format::{KeyRange, Position, Time};
use daybook_store::{Cursor, Options, Progress, Reader, Store};
use measure::{cost, micros_each, thread_cpu};
use workload::{Lookup, Workload};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// On the store's clock. A cleanup that pays waits under six hours for each billion versions.
const MAX_IDLE_HOURS: u32 = 1000;

/// What one window of the comparison holds, at 100,000 entries a second.
const WINDOW_ENTRIES: u64 = 400_000;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// A new folder for the store. It is left for you to delete.
    folder: PathBuf,
    /// The sizes at which to measure, in millions of versions.
    #[arg(long, value_delimiter = ',', default_value = "10,30")]
    millions: Vec<u64>,
    /// Prescriptions written before the main job starts.
    #[arg(long, default_value_t = 1_000_000)]
    preload: usize,
    /// Entries a second. Without it, as many as the store takes.
    #[arg(long)]
    rate: Option<u32>,
    /// Memory for whole filters, in MiB. Zero shows a history whose filters are all paged.
    #[arg(long)]
    filter_mib: Option<usize>,
    /// Measures a key with a million versions, and many deleted keys, instead.
    #[arg(long)]
    shapes: bool,
}

struct Bench {
    arguments: Arguments,
    store: Store,
    workload: Workload,
    started: Instant,
}

fn open(arguments: &Arguments) -> Result<Store> {
    let mut options = Options::default();
    options.borrowed_tail_bytes = options.tail_bytes;
    options.filter_bytes = arguments.filter_mib.map_or(options.filter_bytes, |mib| mib << 20);
    Ok(Store::open(Arc::new(RealDisk::new(&arguments.folder)?), options)?)
}

/// Steps until there is nothing to do and `done` is set. Returns the CPU time taken.
fn drive(
    started: Instant,
    done: &AtomicBool,
    step: impl Fn(Time) -> daybook_store::Result<Progress>,
) -> Duration {
    loop {
        let last = done.load(Ordering::Acquire);
        match step(Time(0) + started.elapsed()).expect("a step failed") {
            Progress::Idle if last => return thread_cpu(),
            Progress::Idle => thread::sleep(Duration::from_millis(2)),
            Progress::Worked => {}
        }
    }
}

fn count(mut cursor: Box<dyn Cursor>) -> u64 {
    std::iter::from_fn(|| cursor.next().expect("a read failed").map(drop)).count() as u64
}

fn look_up(store: &Store, title: &str, lookups: &[Lookup]) {
    let reads = store.stats().reads;
    let cost = cost(lookups, |lookup| {
        let found = store.view().at(lookup.at).and_then(|snapshot| snapshot.get(&lookup.key));
        assert_eq!(found.expect("a read failed").expect("a row is missing").value, lookup.value);
    });
    let reads = (store.stats().reads - reads) as f64 / lookups.len() as f64;
    println!("  {title}: {:.2} µs ({:.2} of CPU), {reads:.2} reads", cost.wall, cost.cpu);
}

impl Bench {
    /// Applies, flushes and merges on three threads, as a projection does, until no merge is due.
    fn fill(&mut self, versions: u64) -> Result<()> {
        let (store, workload, started) = (&self.store, &mut self.workload, self.started);
        let (first, before, began) = (workload.position, store.stats(), Instant::now());
        let (done, rate) = (AtomicBool::new(false), self.arguments.rate);
        let (sender, receiver) = mpsc::sync_channel(64);
        let (apply, flush, merge) = thread::scope(|scope| {
            let named = |name: &str| thread::Builder::new().name(name.into());
            named("generate")
                .spawn_scoped(scope, move || {
                    while workload.versions < versions {
                        let batches: Vec<_> = (0..16).map(|_| workload.next_batch()).collect();
                        sender.send(batches).expect("the applier is running");
                        let due = rate
                            .map(|rate| Duration::from_secs(workload.position.since(first)) / rate);
                        thread::sleep(due.unwrap_or_default().saturating_sub(began.elapsed()));
                    }
                })
                .expect("a thread starts");
            let flush = named("flush")
                .spawn_scoped(scope, || drive(started, &done, |now| store.flush_step(now)))
                .expect("a thread starts");
            let merge = named("merge")
                .spawn_scoped(scope, || drive(started, &done, |now| store.merge_step(now)))
                .expect("a thread starts");
            let cpu = thread_cpu();
            for (batch, tip) in receiver.iter().flatten() {
                while store.is_full() {
                    thread::sleep(Duration::from_millis(1));
                }
                store.apply(&batch, tip).expect("the batch is sound");
            }
            store.flush().expect("the flush failed");
            done.store(true, Ordering::Release);
            (thread_cpu() - cpu, flush.join(), merge.join())
        });
        let (flush, merge) =
            (flush.map_err(|_| "flushing failed")?, merge.map_err(|_| "merging failed")?);
        let (entries, after) = (self.workload.position.since(first), self.store.stats());
        let [apply, flush, merge] = [apply, flush, merge].map(|cpu| micros_each(cpu, entries));
        println!(
            "{} million versions, {} runs, {} files",
            versions / 1_000_000,
            after.runs,
            after.files
        );
        println!(
            "  entries a second, merges included: {:.0}",
            entries as f64 / began.elapsed().as_secs_f64()
        );
        println!(
            "  CPU µs an entry: {:.2} (apply {apply:.2}, flush {flush:.2}, merge {merge:.2})",
            apply + flush + merge
        );
        let (flushed, merged) =
            (after.flushed_bytes - before.flushed_bytes, after.merged_bytes - before.merged_bytes);
        println!(
            "  bytes written an entry: {} flushed, {} merged",
            flushed / entries,
            merged / entries
        );
        println!(
            "  bytes a version: {:.1}",
            after.disk_bytes as f64 / self.workload.versions as f64
        );
        Ok(())
    }

    /// Reads the entries after `first` as the comparison with a peer does.
    fn compare(&self, first: Position) -> Result<()> {
        let (view, cpu, mut horizon) = (self.store.view(), thread_cpu(), first);
        while horizon < self.workload.position {
            let position = horizon.plus(WINDOW_ENTRIES).min(self.workload.position);
            let mut next = Some(Place::before(Vec::new()));
            while let Some(after) = next {
                next = Slice { position, horizon, is_recent: true, after }.summary(&view)?.end;
            }
            horizon = position;
        }
        let each = micros_each(thread_cpu() - cpu, horizon.since(first));
        println!("  comparing: {each:.2} µs of CPU an entry");
        Ok(())
    }

    fn scrub(&self) -> Result<()> {
        let cpu = thread_cpu();
        while self.store.scrub_step()? == Progress::Worked {}
        let each = micros_each(thread_cpu() - cpu, self.workload.versions);
        println!("  first scrub: {each:.3} µs of CPU a version");
        Ok(())
    }

    fn measure_reads(&mut self) -> Result<()> {
        let restart = Instant::now();
        measure::evict(&self.arguments.folder)?;
        let evicted = restart.elapsed();
        self.store = open(&self.arguments)?;
        look_up(&self.store, "first lookup after a cold restart", &self.workload.lookups(1));
        println!("  restart to that answer: {:.1?}", restart.elapsed() - evicted);
        look_up(&self.store, "next thousand", &self.workload.lookups(1000));

        let lookups = self.workload.lookups(50_000);
        look_up(&self.store, "next 50,000", &lookups);
        look_up(&self.store, "the same, warm", &lookups);
        let latest = self.store.view().latest();
        let keys = self.workload.absent_keys(200_000);
        for title in ["absent key, false alarms read cold", "absent key, warm"] {
            let reads = self.store.stats().reads;
            let cost = cost(&keys, |key| assert!(latest.get(key).is_ok_and(|row| row.is_none())));
            let reads = (self.store.stats().reads - reads) as f64 / keys.len() as f64;
            println!("  {title}: {:.2} µs of CPU, {reads:.3} reads", cost.cpu);
        }
        for title in ["a patient's index entries, cold", "a patient's index entries, warm"] {
            let cost = cost(&lookups[..lookups.len().min(1000)], |lookup| {
                let range = KeyRange::prefixed(&lookup.patient);
                let entries =
                    self.store.view().at(lookup.at).and_then(|snapshot| snapshot.scan(&range));
                assert!((1..=4).contains(&count(entries.expect("a read failed"))));
            });
            println!("  {title}: {:.1} µs of CPU", cost.cpu);
        }
        measure::evict(&self.arguments.folder)?;
        look_up(&self.store, "cold lookup", &self.workload.lookups(2000));
        println!("  peak memory: {} MiB", measure::peak_mebibytes());
        Ok(())
    }

    /// Moves the horizon to the middle of the history, and rewrites everything below it.
    fn clean_up(&mut self) -> Result<()> {
        let horizon = Position::new(self.workload.position.get() / 2);
        let (batch, tip) = self.workload.move_horizon(horizon);
        self.store.apply(&batch, tip)?;
        self.store.flush()?;
        let (before, began, cpu, mut now) =
            (self.store.stats(), Instant::now(), thread_cpu(), Time(0));
        let mut idle_hours = 0;
        loop {
            let (progress, cleaned) = (self.store.merge_step(now)?, self.store.stats().cleaned);
            idle_hours = if progress == Progress::Worked { 0 } else { idle_hours + 1 };
            if progress == Progress::Idle && cleaned >= horizon {
                break;
            }
            if idle_hours > MAX_IDLE_HOURS {
                return Err(format!(
                    "the store is cleaned to position {cleaned}, and no cleanup to {horizon} pays: \
                     too few of its versions have expired. Give a smaller --preload or more --millions"
                )
                .into());
            }
            now = now + Duration::from_secs(3600);
        }
        let (after, seconds) = (self.store.stats(), began.elapsed().as_secs_f64());
        let dropped = before.disk_versions - after.disk_versions;
        println!(
            "cleanup to the middle: {seconds:.1} s ({:.1?} of CPU), {} runs left",
            thread_cpu() - cpu,
            after.runs
        );
        println!("  dropped {dropped} versions, {:.0} a second", dropped as f64 / seconds);
        let [from, to, written] =
            [before.disk_bytes, after.disk_bytes, after.merged_bytes - before.merged_bytes]
                .map(|bytes| bytes / 1_000_000);
        println!("  {from} MB became {to} MB, writing {written} MB");
        look_up(&self.store, "checked lookups", &self.workload.lookups(10_000));

        let cpu = thread_cpu();
        let rows = count(self.store.view().latest().scan(&workload::PRESCRIPTIONS.range())?);
        println!(
            "scan of {rows} prescriptions: {:.2} µs of CPU a row",
            micros_each(thread_cpu() - cpu, rows)
        );
        println!("peak memory: {} MiB", measure::peak_mebibytes());
        Ok(())
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if arguments.folder.exists() {
        return Err(format!("{} exists; name a new folder", arguments.folder.display()).into());
    }
    let store = open(&arguments)?;
    if arguments.shapes {
        return shapes::measure(&store);
    }
    let workload = Workload::new(arguments.preload);
    let mut bench = Bench { arguments, store, workload, started: Instant::now() };
    for millions in bench.arguments.millions.clone() {
        let first = bench.workload.position;
        bench.fill(millions * 1_000_000)?;
        bench.compare(first)?;
        bench.scrub()?;
        bench.measure_reads()?;
    }
    bench.clean_up()
}
