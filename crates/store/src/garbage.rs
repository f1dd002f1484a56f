//! Measures what a cleanup would drop, from a sample of the runs that it would rewrite.
//!
//! The manifest counts updates and deletes, but knows neither where in a run's span they fell, nor
//! how large the rows were that they replaced. A sample sees both.

use std::sync::Arc;

use daybook_format::{Position, Space};
use xxhash_rust::xxh3::xxh3_64;

use crate::run::Run;
use crate::table::{BlockReader, Table, Visit};
use crate::{Result, VersionRef, View, stamps};

/// With a tenth of the versions garbage, the standard error is 0.7% of the versions.
const SAMPLES: u64 = 2048;
const SAMPLES_PER_STEP: u64 = 64;

/// A weighted count of samples, and of those that were garbage.
#[derive(Default)]
struct Count {
    all: f64,
    dead: f64,
}

impl Count {
    fn add(&mut self, weight: f64, is_dead: bool) {
        self.all += weight;
        self.dead += if is_dead { weight } else { 0.0 };
    }

    fn share(&self) -> f64 {
        if self.all > 0.0 { self.dead / self.all } else { 0.0 }
    }
}

/// The shares of some runs that a cleanup would drop, from 0 to 1.
#[derive(Clone, Copy, Debug)]
pub struct Garbage {
    pub of_versions: f64,
    pub of_bytes: f64,
    /// What measuring it read, leaving out the lookups.
    pub read_bytes: u64,
}

/// A measurement that is under way. It keeps the files of its view until it is dropped.
pub struct Gauge {
    view: View,
    /// A version is garbage if it is not its key's live row at this position.
    horizon: Position,
    /// The tables that are left, last first, each with the bytes of all the tables before it.
    tables: Vec<(Table, u64)>,
    total_bytes: u64,
    taken: u64,
    versions: Count,
    bytes: Count,
    read_bytes: u64,
    /// The last block that was read, and what it showed. Several samples can fall on a large one.
    last: Option<((u64, u32), Sample)>,
}

/// What one block showed.
#[derive(Clone, Copy)]
struct Sample {
    block_bytes: u64,
    block_versions: u64,
    /// Whether one of its versions, drawn at random, is garbage.
    is_version_dead: bool,
    /// Whether one of its bytes, drawn at random, belongs to a version that is garbage.
    is_byte_dead: bool,
}

impl Gauge {
    /// `runs` are the oldest of `view`, and cover `horizon`.
    pub fn new(view: View, runs: &[Arc<Run>], horizon: Position) -> Self {
        let (mut tables, mut total_bytes) = (Vec::new(), 0);
        for table in runs.iter().flat_map(|run| &run.tables) {
            tables.push((table.clone(), total_bytes));
            total_bytes += table.meta.file.bytes;
        }
        tables.reverse();
        let (versions, bytes, taken, read_bytes, last) = Default::default();
        Self { view, horizon, tables, total_bytes, taken, versions, bytes, read_bytes, last }
    }

    /// Takes some more samples, which are evenly spaced in the files' bytes. After the last it gives the result.
    pub fn step(&mut self) -> Result<Option<Garbage>> {
        for _ in 0..SAMPLES_PER_STEP {
            let offset = (2 * self.taken + 1) * self.total_bytes / (2 * SAMPLES);
            while self.tables.pop_if(|(it, start)| *start + it.meta.file.bytes <= offset).is_some()
            {
            }
            let Some((table, start)) = self.tables.last().filter(|_| self.taken < SAMPLES) else {
                return Ok(Some(Garbage {
                    of_versions: self.versions.share(),
                    of_bytes: self.bytes.share(),
                    read_bytes: self.read_bytes,
                }));
            };
            let number = block_at(table, offset - start)?;
            let sample = match self.last {
                Some((place, sample)) if place == (*start, number) => sample,
                _ => {
                    let sample = self.sample(table, number)?;
                    self.read_bytes += sample.block_bytes;
                    sample
                }
            };
            self.last = Some(((*start, number), sample));
            // Every sample stands for as many bytes, and so for more versions where they are small.
            let density = sample.block_versions as f64 / sample.block_bytes as f64;
            self.versions.add(density, sample.is_version_dead);
            self.bytes.add(1.0, sample.is_byte_dead);
            self.taken += 1;
        }
        Ok(None)
    }

    fn sample(&self, table: &Table, number: u32) -> Result<Sample> {
        let (extent, mut reader) = (table.block(number)?.extent(), BlockReader::default());
        table.read_block(extent, Visit::Passing, &mut reader)?;
        let [mut by_count, mut by_size] = [Draw::default(), Draw::default()];
        while reader.step().map_err(|cause| table.undecodable(cause))? {
            let version = table.tallied(&mut reader)?;
            let random = xxh3_64(&(self.taken << 32 | by_count.total).to_le_bytes());
            by_count.offer(version, 1, random);
            by_size.offer(version, (version.key.len() + version.value.len()) as u64, random);
        }
        Ok(Sample {
            block_bytes: (extent.end - extent.start).into(),
            block_versions: by_count.total,
            is_version_dead: self.is_dead(&by_count)?,
            is_byte_dead: self.is_dead(&by_size)?,
        })
    }

    fn is_dead(&self, Draw { key, position, .. }: &Draw) -> Result<bool> {
        Ok(*position <= self.horizon
            && Space::of(key) != Some(stamps::SPACE)
            && self.view.live(key, self.horizon, None)?.is_none_or(|it| it.position != *position))
    }
}

/// The block at the same share of the table's blocks as `offset` is of its file.
fn block_at(table: &Table, offset: u64) -> Result<u32> {
    let (mut low, mut high) = (0, table.meta.blocks - 1);
    let wanted = offset * u64::from(table.block(high)?.extent().end) / table.meta.file.bytes;
    while low < high {
        let middle = low.midpoint(high);
        match u64::from(table.block(middle)?.extent().end) <= wanted {
            true => low = middle + 1,
            false => high = middle,
        }
    }
    Ok(low)
}

/// Picks one of the versions that it is offered, each as likely as its weight says.
#[derive(Default)]
struct Draw {
    total: u64,
    key: Vec<u8>,
    position: Position,
}

impl Draw {
    fn offer(&mut self, version: VersionRef<'_>, weight: u64, random: u64) {
        self.total += weight;
        if random % self.total.max(1) < weight {
            version.key.clone_into(&mut self.key);
            self.position = version.position;
        }
    }
}
