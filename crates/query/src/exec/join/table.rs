//! The inner side of a hash join.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_value::{Result, Value};
use hashbrown::{HashSet, HashTable};
use itertools::Itertools;

use super::keys::{Keys, hash_keys, put_keys};
use super::thinning::Recent;
use crate::env::Mode;
use crate::exec::pile::Pile;
use crate::exec::records::{Entry, Records, values_in};
use crate::exec::spill::{LOOK_BYTES, Pace, Spill, least_bytes};
use crate::exec::{Row, Stream, parallel};
use crate::plan::JoinStep;
use crate::{Env, Expr};

const SHARD_ROWS: usize = 16_384;
const MOST_SHARDS: usize = 512;

/// The most that a shard's hash table takes for each key.
const SHARD_BYTES_PER_ROW: usize = 40;

pub(super) enum Inner<'a> {
    Held(Table),
    /// In runs, by key.
    Spilled(Spill<'a>),
}

/// The values of a record. The carried ones are followed by the row's doubt and, if a key may fail,
/// by its number and whether its key did.
pub(super) fn inner_width(join: &JoinStep) -> usize {
    join.carried.len() + if join.fallible_keys.is_empty() { 1 } else { 3 }
}

/// Numbers that rise as the rows do, from one thread's rows.
#[derive(Default)]
pub(super) struct Numbering(u64);

impl Numbering {
    const PART_SHIFT: u32 = 40;

    #[inline]
    pub fn next(&mut self, part: usize) -> u64 {
        self.0 = self.0.max((part as u64) << Self::PART_SHIFT) + 1;
        self.0
    }

    pub fn part_of(number: u64) -> usize {
        (number >> Self::PART_SHIFT) as usize
    }
}

/// Whether an inner side may go to disk. That sends every outer row there too, however many.
struct Threshold {
    least_bytes: usize,
    /// What the threads have packed, until that is as much.
    bytes: AtomicUsize,
}

impl Threshold {
    fn new(env: &Env) -> Self {
        // A join on disk makes all its outer rows first, which would change what they draw.
        let least_bytes = if env.mode == Mode::Serial { usize::MAX } else { least_bytes(env) };
        Self { least_bytes, bytes: AtomicUsize::new(0) }
    }

    /// For a thread that holds `bytes`, of which `counted` are known here.
    #[inline]
    fn is_reached(&self, bytes: usize, counted: &mut usize) -> bool {
        if self.bytes.load(Relaxed) >= self.least_bytes {
            return true;
        }
        if bytes >= *counted + LOOK_BYTES {
            self.bytes.fetch_add(bytes - std::mem::replace(counted, bytes), Relaxed);
        }
        false
    }
}

/// In shards that are built side by side.
pub(in crate::exec) struct Table {
    pub pile: Pile,
    /// Their number is a power of two.
    shards: Vec<Shard>,
    /// The rows whose key failed, in their order. Each is a candidate for every outer row.
    pub failed: Vec<Entry>,
    all: OnceLock<Vec<Entry>>,
}

/// The head of a row whose key failed.
pub(super) const FAILED_KEY: [u64; 2] = [0, 1];

pub(super) fn arrival(entry: &Entry) -> (u32, (u32, u32)) {
    (entry.part, entry.at)
}

struct Shard {
    /// Sorted, so that one key's rows are together and in their order.
    entries: Vec<Entry>,
    keys: HashTable<(u64, Range<u32>)>,
}

/// Uses bits of the hash that `HashTable` does not.
#[inline]
fn shard_of(hash: u64, shards: usize) -> usize {
    (hash >> 32) as usize & (shards - 1)
}

impl Table {
    /// Rows whose hash is not among the `wanted` are left out.
    pub(super) fn build<'a>(
        inner: Stream,
        (keys, wanted): (&[Expr], Option<HashSet<u64>>),
        join: &JoinStep,
        row: &Row,
        env: &'a Env,
    ) -> Result<Inner<'a>> {
        let (spill, threshold) = (Spill::new(env), Threshold::new(env));
        let write = |mut records: Records| {
            records.restore_heads();
            spill.write(records, inner_width(join))
        };
        let wants_one = join.wants_one_match();
        let start = <(Records, Vec<u8>, Numbering, Pace, usize, Recent)>::default;
        let threads = inner.fold(
            row,
            env,
            start,
            |(records, key, numbering, pace, counted, recent), part, row| {
                let mut values = Keys::new();
                let head = match hash_keys(&mut values, keys, row, env) {
                    Ok(Some(hash)) if wanted.as_ref().is_none_or(|it| it.contains(&hash)) => {
                        [hash, 0]
                    }
                    Ok(_) => return Ok(()),
                    Err(error) if join.fallible_keys.is_empty() => return Err(error),
                    Err(_) => FAILED_KEY,
                };
                put_keys(key, &values);
                let key = if head == FAILED_KEY { &[] } else { &key[..] };
                if wants_one && head != FAILED_KEY && recent.has(head[0], key, records) {
                    return Ok(());
                }
                let doubt = row.doubt_as_value();
                let carried = values_in(&join.carried, row).chain([&doubt]);
                if join.fallible_keys.is_empty() {
                    records.push(head, part, key, key.len(), carried)?;
                } else {
                    let more =
                        [Value::Int(numbering.next(part) as i64), Value::Bool(head == FAILED_KEY)];
                    records.push(head, part, key, key.len(), carried.chain(&more))?;
                }
                let bytes = records.held_bytes();
                match threshold.is_reached(bytes, counted) && spill.is_due(bytes, pace) {
                    true => write(std::mem::take(records)),
                    false => Ok(()),
                }
            },
        )?;
        drop(inner);
        let pile = Pile(threads.into_iter().map(|thread| thread.0).collect());
        let bytes: usize = pile.0.iter().map(Records::held_bytes).sum();
        let may_spill = spill.has_begun() || bytes >= threshold.least_bytes;
        if may_spill && spill.takes_the_rest(bytes, pile.len() * SHARD_BYTES_PER_ROW) {
            parallel::map(pile.0, true, env, write)?;
            return Ok(Inner::Spilled(spill));
        }
        Self::of(pile, env).map(Inner::Held)
    }

    pub fn of(mut pile: Pile, env: &Env) -> Result<Self> {
        let count = (pile.len() / SHARD_ROWS).next_power_of_two().min(MOST_SHARDS);
        let shares = pile.deal(count, env, |_, entry| shard_of(entry.head[0], count))?;
        let shards = parallel::map(shares, count > 1, env, |shares| {
            let mut entries = shares.concat();
            pile.sort(&mut entries);
            let (mut keys, mut start) = (HashTable::new(), 0);
            for run in entries
                .chunk_by(|a, b| a.head == b.head && pile.record(a).key == pile.record(b).key)
            {
                let (hash, end) = (run[0].head[0], start + run.len() as u32);
                keys.insert_unique(hash, (hash, start..end), |(hash, _)| *hash);
                start = end;
            }
            Ok(Shard { entries, keys })
        })?;
        let failed = shards[0].entries.iter().filter(|it| it.head == FAILED_KEY).copied().collect();
        Ok(Self { pile, shards, failed, all: OnceLock::new() })
    }

    pub fn keys(&self) -> impl Iterator<Item = &[u8]> {
        self.shards.iter().flat_map(|shard| &shard.entries).map(|it| self.pile.record(it).key)
    }

    /// Every row, in order.
    pub fn all(&self) -> &[Entry] {
        let entries = self.shards.iter().flat_map(|shard| &shard.entries).copied();
        self.all.get_or_init(|| entries.sorted_unstable_by_key(arrival).collect())
    }

    /// `key` is scratch space. It is written only once a hash has matched.
    #[inline]
    pub fn find(
        &self,
        exprs: &[Expr],
        key: &mut Vec<u8>,
        row: &[Value],
        env: &Env,
    ) -> Result<&[Entry]> {
        let mut values = Keys::new();
        let Some(hash) = hash_keys(&mut values, exprs, row, env)? else { return Ok(&[]) };
        let Shard { entries, keys } = &self.shards[shard_of(hash, self.shards.len())];
        let found = keys.find(hash, |(known, run)| {
            *known == hash && {
                put_keys(key, &values);
                self.pile.record(&entries[run.start as usize]).key == key.as_slice()
            }
        });
        Ok(found.map_or(&[], |(_, run)| &entries[run.start as usize..run.end as usize]))
    }
}
