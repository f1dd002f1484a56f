//! Fills one store with billions of narrow versions, while cleanup races checked readers.
//!
//! `cargo run --release -p daybook-bench --example store_scale -- FOLDER --millions 2000`
//!
//! Every version follows from arithmetic, so the model takes no memory, and a run on a folder
//! that exists goes on from where the last one stopped.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use daybook_disk::RealDisk;
use daybook_format::{
    BatchBuilder, Body, Header, KeyRange, Kind, Label, Op, Position, Space, Term, Time, Timestamp,
    Tip, Write, key,
};
use daybook_store::{Options, Progress, Reader, Store, View};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TABLE: Space = Space(100);
const ENTRIES_PER_BATCH: u64 = 256;
/// The horizon moves this often, to a twentieth of the position.
const ENTRIES_PER_HORIZON: u64 = 1 << 20;
const SCANNED_KEYS: u32 = 8;

#[derive(Parser)]
struct Arguments {
    folder: PathBuf,
    /// Stops once the store's files hold this many million versions.
    #[arg(long)]
    millions: u64,
    /// Goes on checking, merging and cleaning up for this many minutes after that.
    #[arg(long, default_value_t = 0)]
    linger: u64,
    #[arg(long, default_value_t = 1 << 16)]
    keys: u32,
    /// Versions in each entry. It must divide `--keys`.
    #[arg(long, default_value_t = 2)]
    width: u32,
}

/// Entry `p` writes the next `width` keys, going round and round.
#[derive(Clone, Copy)]
struct Model {
    keys: u32,
    width: u32,
}

fn key_of(number: u32) -> Vec<u8> {
    [TABLE.prefix(), number.to_be_bytes()].concat()
}

impl Model {
    fn entries_per_lap(self) -> u64 {
        (self.keys / self.width).into()
    }

    /// Where key `number` was last written, at or before `at`.
    fn written(self, number: u32, at: u64) -> Option<u64> {
        let first = u64::from(number / self.width) + 1;
        at.checked_sub(first).map(|since| at - since % self.entries_per_lap())
    }

    fn value(self, number: u32, position: u64) -> [u8; 1] {
        [(u64::from(number) + position / self.entries_per_lap()) as u8]
    }

    fn push_entry(self, position: u64, entry: &mut Vec<u8>, batch: &mut BatchBuilder) {
        let first = ((position - 1) % self.entries_per_lap()) as u32 * self.width;
        let rows = (first..first + self.width).map(|n| (key_of(n), self.value(n, position)));
        let rows: Vec<_> = rows.collect();
        let horizon = key::horizon_value(Position::new(position / 20));
        let moves = position.is_multiple_of(ENTRIES_PER_HORIZON);
        let horizon = moves.then_some(Write { op: Op::Update, key: key::HORIZON, value: &horizon });
        let op = if position <= self.entries_per_lap() { Op::Insert } else { Op::Update };
        let writes = rows.iter().map(|(key, value)| Write { op, key, value });
        let time = Timestamp(position as i64 / 25 * 1000);
        entry.clear();
        Header { position: Position::new(position), term: Term(1), time, kind: Kind::Mark }
            .encode(entry);
        Body::encode(Label::default(), horizon.into_iter().chain(writes), entry);
        batch.push(entry);
    }

    /// One lookup and one short scan. Half are near the horizon, where cleanup is at work.
    fn check(self, view: &View) -> daybook_store::Result<()> {
        let (horizon, tip) = (view.latest().horizon().get(), view.tip().position.get());
        let latest = if rand::random() { tip } else { tip.min(horizon + self.entries_per_lap()) };
        let at = rand::random_range(horizon..=latest);
        let refuses = |below| view.at(Position::new(below)).is_err();
        assert!(horizon.checked_sub(1).is_none_or(refuses), "answered below horizon {horizon}");
        let snapshot = view.at(Position::new(at))?;
        let expected = |n| self.written(n, at).map(|p| (p, self.value(n, p).to_vec()));
        let first = rand::random_range(0..self.keys - SCANNED_KEYS);
        let found = snapshot.get(&key_of(first))?.map(|it| (it.position.get(), it.value.to_vec()));
        assert_eq!(found, expected(first), "key {first} as of {at}");
        let range = KeyRange { start: key_of(first), end: key_of(first + SCANNED_KEYS) };
        let (mut cursor, mut rows) = (snapshot.scan(&range)?, Vec::new());
        while let Some(row) = cursor.next()? {
            rows.push((row.position.get(), row.value.to_vec()));
        }
        let expected: Vec<_> = (first..first + SCANNED_KEYS).filter_map(expected).collect();
        assert_eq!(rows, expected, "keys from {first} as of {at}");
        Ok(())
    }
}

fn report(store: &Store, elapsed: Duration, checks: u64) {
    let (stats, position) = (store.stats(), store.view().tip().position);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim();
    println!(
        "{elapsed:.0?}: position {position}, {} million versions in {} MB and {} runs, cleaned to \
         {}, {checks} checks, peak {peak}",
        stats.disk_versions / 1_000_000,
        stats.disk_bytes / 1_000_000,
        stats.runs,
        stats.cleaned,
    );
}

fn main() -> Result<(), Box<dyn Error>> {
    let Arguments { folder, millions, linger, keys, width } = Arguments::parse();
    if width == 0 || keys <= SCANNED_KEYS || !keys.is_multiple_of(width) {
        return Err(format!("--keys must be over {SCANNED_KEYS}, and a multiple of --width").into());
    }
    let (model, started) = (Model { keys, width }, Instant::now());
    let store = &Store::open(Arc::new(RealDisk::new(&folder)?), Options::default())?;
    model.check(&store.view())?;
    println!("opened, and gave a first answer, in {:.1?}", started.elapsed());
    let cleaned_before = store.stats().cleaned;
    let (is_done, checks) = (&AtomicBool::new(false), &AtomicU64::new(0));
    let repeat = |step: &dyn Fn(Time) -> daybook_store::Result<Progress>| {
        while !is_done.load(Relaxed) {
            if step(Time(0) + started.elapsed()).expect("the store failed") == Progress::Idle {
                thread::sleep(Duration::from_millis(2));
            }
        }
    };
    // A view is kept for a while, so that cleanup replaces its files beneath it.
    let read = |_| {
        let view = store.view();
        (0..1000).try_for_each(|_| model.check(&view))?;
        checks.fetch_add(1000, Relaxed);
        Ok(Progress::Idle)
    };
    // Any thread's failure ends the run, which would otherwise go on unchecked.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report_panic(panic);
        std::process::exit(1);
    }));
    thread::scope(|scope| {
        scope.spawn(|| repeat(&|now| store.flush_step(now)));
        scope.spawn(|| repeat(&|now| store.merge_step(now)));
        scope.spawn(|| repeat(&read));
        let (mut position, mut told) = (store.view().tip().position.get(), started);
        let (mut entry, mut batch) = (Vec::new(), BatchBuilder::default());
        while store.stats().disk_versions < millions * 1_000_000 {
            for _ in 0..ENTRIES_PER_BATCH {
                position += 1;
                model.push_entry(position, &mut entry, &mut batch);
            }
            while store.is_full() {
                thread::sleep(Duration::from_millis(1));
            }
            let tip = Tip { position: Position::new(position), ..Tip::ORIGIN };
            store.apply(&batch.finish(), tip).expect("the batch is sound");
            if told.elapsed() > Duration::from_secs(60) {
                told = Instant::now();
                report(store, started.elapsed(), checks.load(Relaxed));
            }
        }
        for _ in 0..linger {
            report(store, started.elapsed(), checks.load(Relaxed));
            thread::sleep(Duration::from_secs(60));
        }
        is_done.store(true, Relaxed);
    });
    store.flush()?;
    report(store, started.elapsed(), checks.load(Relaxed));
    if store.stats().cleaned == cleaned_before {
        let message = "no cleanup ran, so no reader raced one; give more --millions or --linger";
        return Err(message.into());
    }
    Ok(())
}
