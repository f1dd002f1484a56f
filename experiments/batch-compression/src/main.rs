//! Bytes and CPU for an entry, by the size of its batch and the way that it is compressed.
//!
//! `cargo run --release -- FOLDER`, on a stopped log replica's folder after `daybook bench`.
//! Dictionaries are made from the first third of the small entries, and tried on the rest.

use std::sync::Arc;

use daybook_disk::RealDisk;
use daybook_format::Position;
use daybook_format::codec::put_bytes;
use daybook_log::LogReader;
use rustix::time::{ClockId, clock_gettime};
use zstd::bulk::{Compressor, Decompressor};

const BATCH_ENTRIES: [usize; 6] = [1, 8, 25, 100, 300, 500];
const DICTIONARY_BYTES: usize = 110 << 10;

fn cpu_micros() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn small_entries(folder: &str) -> Vec<Vec<u8>> {
    let log = LogReader::open(Arc::new(RealDisk::read_only(folder).unwrap())).unwrap();
    let (mut after, mut entries) = (Position::ORIGIN, Vec::new());
    while after < log.committed() {
        let stretch = log.entries(after, log.committed()).unwrap();
        for entry in stretch.entries.entries().flatten().filter(|entry| entry.len() < 2000) {
            entries.push(Vec::new());
            put_bytes(entries.last_mut().unwrap(), entry);
        }
        after = stretch.after.position;
    }
    entries
}

fn measure(name: &str, level: i32, dictionary: &[u8], entries: &[Vec<u8>]) {
    let mut compressor = Compressor::with_dictionary(level, dictionary).unwrap();
    let mut decompressor = Decompressor::with_dictionary(dictionary).unwrap();
    print!("| {name} |");
    for size in BATCH_ENTRIES {
        let batches: Vec<Vec<u8>> = entries.chunks(size).map(<[_]>::concat).collect();
        let started = cpu_micros();
        let packed: Vec<_> = batches.iter().map(|it| compressor.compress(it).unwrap()).collect();
        let compressed = cpu_micros();
        for (packed, batch) in packed.iter().zip(&batches) {
            assert_eq!(decompressor.decompress(packed, batch.len()).unwrap().len(), batch.len());
        }
        let each = |total: f64| total / entries.len() as f64;
        let bytes = each(packed.iter().map(Vec::len).sum::<usize>() as f64);
        let (packing, unpacking) = (each(compressed - started), each(cpu_micros() - compressed));
        print!(" {bytes:.0} B, {packing:.2} + {unpacking:.2} |");
    }
    println!();
}

fn main() {
    let entries = small_entries(&std::env::args().nth(1).expect("a log replica's folder"));
    let (earlier, later) = entries.split_at(entries.len() / 3);
    let plain = later.iter().map(Vec::len).sum::<usize>() / later.len();
    println!("{} entries of {plain} bytes, in batches of {BATCH_ENTRIES:?}", later.len());
    let started = cpu_micros();
    let trained = zstd::dict::from_samples(earlier, DICTIONARY_BYTES).unwrap();
    println!("training took {:.0} ms", (cpu_micros() - started) / 1e3);
    for level in [-3, 1, 3] {
        measure(&format!("Level {level}"), level, &[], later);
    }
    for level in [1, 3] {
        measure(&format!("Level {level}, dictionary"), level, &trained, later);
    }
}
