//! Joins. Every method gives each outer row's matches in the inner side's own order.

use std::borrow::Cow;
use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::OnceLock;

use daybook_value::{Result, Value, key};
use foldhash::quality::FixedState;
use hashbrown::HashTable;
use itertools::Itertools;
use smallvec::SmallVec;

use super::merge::Merge;
use super::pile::Pile;
use super::records::{Entry, Records, values_in};
use super::watch::Sieve;
use super::{Flow, Halt, Out, Row, Stream, open_for, parallel};
use crate::env::Mode;
use crate::expr::all_true;
use crate::limits::RowBytes;
use crate::plan::{JoinStep, Method};
use crate::tree::JoinKind;
use crate::{Env, Expr};

const SHARD_ROWS: usize = 16_384;
const MOST_SHARDS: usize = 512;

pub(super) fn open<'a>(
    join: &'a JoinStep,
    work: f64,
    row: &mut Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let outer = open_for(&join.outer, work, row, env)?;
    Ok(match (&join.method, join.inner.as_scan()) {
        (Method::Hash { outer_keys, inner_keys }, _) => {
            let table =
                Table::build(&super::open(&join.inner, row, env)?, inner_keys, join, row, env)?;
            let entries = table.shards.iter().flat_map(|shard| &shard.entries);
            let keys = entries.map(|it| table.pile.record(it).key);
            // A row whose key failed is paired with every outer row.
            let sieve = Sieve::of(join, outer_keys, keys).filter(|_| table.failed.is_empty());
            Stream::new(outer.parts, move |part, row, out| {
                let mut key = Vec::new();
                let earlier = std::mem::replace(&mut row.sieve, sieve.clone());
                let flow = (outer.run)(part, row, &mut |row| {
                    let (matches, failed) = match table.find(outer_keys, &mut key, row, env) {
                        Err(_) if !join.guards.is_empty() => (table.all(), &[][..]),
                        matches => (matches?, &table.failed[..]),
                    };
                    pair(join, row, env, out, |row, found| {
                        matches
                            .iter()
                            .merge_by(failed, |a, b| arrival(a) < arrival(b))
                            .try_for_each(|entry| {
                                row.tick(env)?;
                                table.pile.record(entry).values.unpack(&join.carried, row);
                                found(row)
                            })
                    })
                });
                row.sieve = earlier;
                flow
            })
        }
        (Method::Merge, Some(scan)) => Stream::new(outer.parts, move |part, row, out| {
            let mut merge = Merge::new(scan, matches!(join.kind, JoinKind::Inner | JoinKind::Semi));
            (outer.run)(part, row, &mut |row| {
                pair(join, row, env, out, |row, found| merge.matches(row, env, found))
            })
        }),
        (Method::Loop, Some(scan)) if scan.is_point && env.mode != Mode::Analyze => {
            Stream::new(outer.parts, move |part, row, out| {
                let (mut get, mut key) = (env.reader.getter(), Vec::new());
                (outer.run)(part, row, &mut |row| {
                    pair(join, row, env, out, |row, found| {
                        key.clear();
                        let version =
                            if scan.put_prefix(&mut key, row, env)? { get(&key)? } else { None };
                        scan.offer_found(&key, version, row, env, found)
                    })
                })
            })
        }
        _ => outer.each(move |row, out| {
            pair(join, row, env, out, |row, found| match join.inner.as_small_scan(env) {
                Some(scan) => scan.run(row, env, found),
                None => {
                    super::open(&join.inner, row, env)?.in_order(&join.carried, row, env, found)
                }
            })
        }),
    })
}

/// Joins one outer row with the candidates that `search` puts in it.
#[inline]
fn pair(
    join: &JoinStep,
    row: &mut Row,
    env: &Env,
    out: &mut Out,
    search: impl FnOnce(&mut Row, &mut Out) -> Flow,
) -> Flow {
    match &join.whole {
        Some(whole) if join.guards.iter().any(|key| key.value(row, env).is_err()) => {
            pair_among(join, row, env, out, |row, found| {
                super::open(whole, row, env)?.in_order(&join.carried, row, env, found)
            })
        }
        _ => pair_among(join, row, env, out, search),
    }
}

#[inline]
fn pair_among(
    join: &JoinStep,
    row: &mut Row,
    env: &Env,
    out: &mut Out,
    search: impl FnOnce(&mut Row, &mut Out) -> Flow,
) -> Flow {
    if join.kind == JoinKind::Inner && join.conditions.is_empty() {
        return search(row, out);
    }
    let only_tests = matches!(join.kind, JoinKind::Semi | JoinKind::Anti);
    let mut matched = false;
    let flow = search(row, &mut |row| {
        if !all_true(&join.conditions, row, env)? {
            return Ok(());
        }
        matched = true;
        if only_tests { Err(Halt::Enough) } else { out(row) }
    });
    if only_tests {
        Halt::finish(flow)?;
    } else {
        flow?;
    }
    match (join.kind, matched) {
        (JoinKind::Semi, true) | (JoinKind::Anti, false) => out(row),
        (JoinKind::Left, false) => {
            join.carried.iter().for_each(|slot| row[slot.0] = Value::Null);
            out(row)
        }
        _ => Ok(()),
    }
}

/// The values of a row's keys. Most are columns, which need no copy.
type Keys<'a> = SmallVec<[Cow<'a, Value>; 2]>;

/// Appends the keys' values, and hashes them. `None` if one is NULL, which matches nothing.
#[inline]
fn hash_keys<'a>(
    values: &mut Keys<'a>,
    keys: &'a [Expr],
    row: &'a [Value],
    env: &Env,
) -> Result<Option<u64>> {
    let (mut hasher, mut bytes) = (FixedState::default().build_hasher(), RowBytes::default());
    for expr in keys {
        let value = expr.value(row, env)?;
        match &*value {
            Value::Null => return Ok(None),
            Value::Int(_) => {}
            other => bytes.count(other)?,
        }
        value.hash(&mut hasher);
        values.push(value);
    }
    Ok(Some(hasher.finish()))
}

#[inline]
fn put_keys(key: &mut Vec<u8>, values: &Keys) {
    key.clear();
    values.iter().for_each(|value| key::put(key, value));
}

/// The inner side of a hash join, in shards that are built side by side.
struct Table {
    pile: Pile,
    /// Their number is a power of two.
    shards: Vec<Shard>,
    /// The rows whose key failed, in their order. Each is a candidate for every outer row.
    failed: Vec<Entry>,
    all: OnceLock<Vec<Entry>>,
}

/// The heads of the rows that have no key. They are kept only if a key may fail.
const FAILED_KEY: [u64; 2] = [0, 1];
const NULL_KEY: [u64; 2] = [0, 2];

fn arrival(entry: &Entry) -> (u32, (u32, u32)) {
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
    fn build(inner: &Stream, keys: &[Expr], join: &JoinStep, row: &Row, env: &Env) -> Result<Self> {
        let threads = inner.fold(
            row,
            env,
            || (Records::default(), Vec::new()),
            |(records, key), part, row| {
                let mut values = Keys::new();
                let head = match (hash_keys(&mut values, keys, row, env), join.guards.is_empty()) {
                    (Ok(Some(hash)), _) => [hash, 0],
                    (none, true) => return none.map(drop),
                    (Ok(None), false) => NULL_KEY,
                    (Err(_), false) => FAILED_KEY,
                };
                put_keys(key, &values);
                let key = if head[1] == 0 { &key[..] } else { &[] };
                records.push(head, part, key, key.len(), values_in(&join.carried, row))
            },
        )?;
        let mut pile = Pile(threads.into_iter().map(|(records, _)| records).collect());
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

    /// Every row, in order.
    fn all(&self) -> &[Entry] {
        let entries = self.shards.iter().flat_map(|shard| &shard.entries).copied();
        self.all.get_or_init(|| entries.sorted_unstable_by_key(arrival).collect())
    }

    /// `key` is scratch space. It is written only once a hash has matched.
    #[inline]
    fn find(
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
