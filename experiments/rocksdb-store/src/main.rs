//! The projection's store on RocksDB, fed and asked exactly as `store_fill` feeds and asks ours.
//!
//! `cargo run --release -- FOLDER MILLIONS_OF_VERSIONS lz4|zstd [ENTRIES_A_SECOND]`
//! (Building needs a C++ compiler and libclang.)
//!
//! A version's key is the row's key, then its position inverted, so one seek finds the last version
//! up to a position. Bloom filters cover the row's key. RocksDB's own log is off, because Daybook's
//! log replaces it, and a flush each second stands for the manifest. It keeps no stamps or digests.

#[expect(dead_code, reason = "only part of the shared benchmark is needed")]
#[path = "../../../crates/bench/examples/store_fill/measure.rs"]
mod measure;
#[expect(dead_code, reason = "only part of the shared benchmark is needed")]
#[path = "../../../crates/bench/examples/store_fill/workload.rs"]
mod workload;

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use daybook_format::{Batch, Entry, Op, Position};
use measure::{cost, cpu, micros_each, thread_cpu};
use nix::time::ClockId;
use rocksdb::{
    BlockBasedOptions, Cache, DB, DBCompactionStyle, DBCompressionType, FlushOptions, Options,
    ReadOptions, SliceTransform, WaitForCompactOptions, WriteBatch,
};
use workload::{Lookup, Workload};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const PRELOAD: usize = 1_000_000;

fn row_key(version_key: &[u8]) -> &[u8] {
    &version_key[..version_key.len() - size_of::<u64>()]
}

fn version_key(key: &[u8], position: Position) -> Vec<u8> {
    [key, &(!position.get()).to_be_bytes()].concat()
}

fn open(folder: &Path, compression: DBCompressionType) -> Result<DB> {
    let mut tables = BlockBasedOptions::default();
    tables.set_bloom_filter(12.0, false);
    tables.set_whole_key_filtering(false);
    tables.set_block_cache(&Cache::new_lru_cache(256 << 20));
    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&tables);
    options.set_prefix_extractor(SliceTransform::create("row key", row_key, None));
    options.set_memtable_prefix_bloom_ratio(0.02);
    options.set_write_buffer_size(128 << 20);
    options.set_max_background_jobs(4);
    // Tiered, like ours: it rewrites less than the default.
    options.set_compaction_style(DBCompactionStyle::Universal);
    options.set_level_zero_file_num_compaction_trigger(16);
    options.set_level_zero_slowdown_writes_trigger(64);
    options.set_level_zero_stop_writes_trigger(128);
    options.set_compression_type(compression);
    Ok(DB::open(&options, folder)?)
}

fn apply(db: &DB, batch: &Batch) -> Result<()> {
    let mut writes = WriteBatch::default();
    for entry in batch.entries() {
        let Entry { header, body } = Entry::decode(entry?)?;
        for write in body.writes() {
            let value = [&[write.op as u8], write.value].concat();
            writes.put(version_key(write.key, header.position), value);
        }
    }
    Ok(db.write_without_wal(writes)?)
}

fn get(db: &DB, key: &[u8], at: Position) -> Option<Vec<u8>> {
    let mut options = ReadOptions::default();
    options.set_prefix_same_as_start(true);
    let mut versions = db.raw_iterator_opt(options);
    versions.seek(version_key(key, at));
    versions.status().expect("a read failed");
    let (&op, value) = versions.value()?.split_first()?;
    (op != Op::Delete as u8).then(|| value.to_vec())
}

fn fill(db: &DB, workload: &mut Workload, versions: u64, rate: Option<u32>) -> Result<()> {
    let (began, mut flushed, mut generating) = (Instant::now(), Instant::now(), Duration::ZERO);
    let mut in_background = FlushOptions::default();
    in_background.set_wait(false);
    while workload.versions < versions {
        let before = thread_cpu();
        let batches: Vec<_> = (0..16).map(|_| workload.next_batch().0).collect();
        let due = rate.map(|rate| Duration::from_secs(workload.position.get()) / rate);
        std::thread::sleep(due.unwrap_or_default().saturating_sub(began.elapsed()));
        generating += thread_cpu() - before;
        batches.iter().try_for_each(|batch| apply(db, batch))?;
        if flushed.elapsed() >= Duration::from_secs(1) {
            flushed = Instant::now();
            db.flush_opt(&in_background)?;
        }
    }
    db.flush()?;
    db.wait_for_compact(&WaitForCompactOptions::default())?;
    let entries = workload.position.get();
    let all = micros_each(cpu(ClockId::CLOCK_PROCESS_CPUTIME_ID) - generating, entries);
    let applying = micros_each(thread_cpu() - generating, entries);
    println!("entries a second: {:.0}", entries as f64 / began.elapsed().as_secs_f64());
    println!("CPU µs an entry: {all:.2} (apply {applying:.2})");
    let bytes = db.property_int_value("rocksdb.live-sst-files-size")?.unwrap_or_default();
    println!("bytes a version: {:.1}", bytes as f64 / workload.versions as f64);
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [folder, millions, codec, rate @ ..] = &arguments[..] else {
        return Err(
            "give a new folder, millions of versions, lz4 or zstd, and perhaps a rate".into()
        );
    };
    let compression = match codec.as_str() {
        "lz4" => DBCompressionType::Lz4,
        "zstd" => DBCompressionType::Zstd,
        other => return Err(format!("{other} is not lz4 or zstd").into()),
    };
    let (db, mut workload) = (open(folder.as_ref(), compression)?, Workload::new(PRELOAD));
    let rate = rate.first().map(|rate| rate.parse()).transpose()?;
    fill(&db, &mut workload, millions.parse::<u64>()? * 1_000_000, rate)?;

    let check = |lookup: &Lookup| {
        assert_eq!(get(&db, &lookup.key, lookup.at).as_ref(), Some(&lookup.value))
    };
    // The whole store comes into the system's cache, but these blocks not into RocksDB's.
    for file in std::fs::read_dir(folder)? {
        std::fs::read(file?.path())?;
    }
    let lookups = workload.lookups(50_000);
    println!("warm lookup: {:.2} µs of CPU", cost(&lookups, check).cpu);
    println!("the same lookups again: {:.2} µs of CPU", cost(&lookups, check).cpu);
    let tip = workload.position;
    let absent = cost(&workload.absent_keys(200_000), |key| assert_eq!(get(&db, key, tip), None));
    println!("absent key: {:.2} µs of CPU", absent.cpu);
    println!("peak memory: {} MiB", measure::peak_mebibytes());
    Ok(())
}
