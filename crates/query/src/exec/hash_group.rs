//! Groups whose parts can be merged in any order. Each thread sums up its own rows in a hash table,
//! and when memory is short writes its sums out and starts afresh.

use std::sync::OnceLock;

use daybook_memory::{Growth, is_short_of};
use daybook_value::{Accumulator, Result, Value};
use hashbrown::HashTable;
use parking_lot::Mutex;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::doubt::DoubtfulGroups;
use super::group::{accumulate_all, start};
use super::packing::put_whole;
use super::pile::Pile;
use super::records::{Records, head_of, put_key, values_in};
use super::sorted::Sorted;
use super::spill::{Pace, Spill};
use super::{Row, Stream, parallel};
use crate::expr::or_failed;
use crate::tree::{Grouping, Twin};
use crate::{Env, Rewrite};

/// Each thread's groups, and their accumulators.
type Sums = (Vec<Records>, Vec<Vec<Accumulator>>);

/// The sums of groupings that have twins, each with its size.
#[derive(Default)]
pub(crate) struct GroupCache(OnceLock<Box<boxcar::Vec<(Twin, usize, Sums)>>>);

impl GroupCache {
    /// Together they may take this share of the statement's memory.
    const MEMORY_SHARE: usize = 8;

    fn all(&self) -> impl Iterator<Item = &(Twin, usize, Sums)> {
        self.0.get().into_iter().flat_map(|all| all.iter()).map(|(_, known)| known)
    }

    fn keep(&self, twin: &Twin, bytes: usize, sums: &Sums, env: &Env) {
        let total = bytes + self.all().map(|known| known.1).sum::<usize>();
        if total <= env.context.limits.memory_bytes / Self::MEMORY_SHARE && !is_short_of(bytes) {
            self.0.get_or_init(Box::default).push((twin.clone(), bytes, sums.clone()));
        }
    }
}

/// The groups, if a twin has found them already.
pub(super) fn of_twin<'a>(grouping: &'a Grouping, env: &'a Env) -> Option<Result<Stream<'a>>> {
    let (.., sums) = env.groups.all().find(|it| Some(&it.0) == grouping.twin.as_ref())?;
    Rewrite::SharedGroups.take().then(|| from_memory(sums.clone(), grouping, env))
}

pub(super) fn open<'a>(
    input: &Stream,
    grouping: &'a Grouping,
    doubtful: &Mutex<DoubtfulGroups>,
    row: &Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let spill = Spill::new(env);
    let threads = input.fold(row, env, Groups::new, |groups, part, row| {
        // What an accumulator holds is not known, so the thread's own allocations stand for it.
        groups.bytes = groups.growth.bytes();
        let is_due = match groups.is_full(grouping) {
            true => spill.is_due_before(groups.bytes, groups.bytes),
            false => spill.is_due(groups.bytes, &mut groups.pace),
        };
        if is_due {
            std::mem::replace(groups, Groups::new()).write(grouping, &spill)?;
            groups.growth = Growth::from_now();
        }
        groups.add(grouping, part, row, env)
    })?;
    let bytes = threads.iter().map(|groups| groups.bytes).sum();
    if !spill.takes_the_rest(bytes, 0) {
        let sums = threads.into_iter().map(|groups| (groups.records, groups.accumulators)).unzip();
        if let Some(twin) = grouping.twin.as_ref().filter(|_| doubtful.lock().is_empty()) {
            env.groups.keep(twin, bytes, &sums, env);
        }
        return from_memory(sums, grouping, env);
    }
    parallel::map(threads, true, env, |groups| groups.write(grouping, &spill))?;
    from_disk(Sorted::Spilled(spill.finish()?), grouping, env)
}

/// One thread's groups. Group `n` has record `n`, which holds `n` and the keys' values.
struct Groups {
    records: Records,
    numbers: HashTable<(u64, usize)>,
    accumulators: Vec<Accumulator>,
    key: Vec<u8>,
    growth: Growth,
    /// About what it holds.
    bytes: usize,
    pace: Pace,
}

impl Groups {
    fn new() -> Self {
        let (records, numbers, accumulators, key, pace) = Default::default();
        Self { records, numbers, accumulators, key, growth: Growth::from_now(), bytes: 0, pace }
    }

    /// Whether another group would make a list double.
    #[inline]
    fn is_full(&self, grouping: &Grouping) -> bool {
        self.numbers.len() == self.numbers.capacity()
            || self.accumulators.len() + grouping.calls.len() > self.accumulators.capacity()
    }

    #[inline]
    fn add(&mut self, grouping: &Grouping, part: usize, row: &Row, env: &Env) -> Result<()> {
        let calls = grouping.calls.len();
        let Self { records, numbers, accumulators, key, .. } = self;
        numbers.reserve(1, |(hash, _)| *hash);
        accumulators.reserve(calls);
        key.clear();
        for value in values_in(&grouping.keys, row) {
            put_key(key, value, false);
            daybook_memory::check()?;
        }
        let hash = xxh3_64(key);
        let found = numbers.find(hash, |&(known, number)| {
            known == hash && records.record(&records.entries[number]).key == key.as_slice()
        });
        let number = match found {
            Some(&(_, number)) => number,
            None => {
                let number = records.entries.len();
                let label = Value::Int(number as i64);
                records.push(
                    head_of(key),
                    part,
                    key,
                    key.len(),
                    [&label].into_iter().chain(values_in(&grouping.keys, row)),
                )?;
                numbers.insert_unique(hash, (hash, number), |(hash, _)| *hash);
                accumulators.extend(start(grouping));
                number
            }
        };
        accumulate_all(&mut accumulators[number * calls..][..calls], grouping, row, env)
    }

    /// On disk, a record holds the keys' values and each accumulator's state.
    fn write(self, grouping: &Grouping, spill: &Spill) -> Result<()> {
        let calls = grouping.calls.len();
        drop(self.numbers);
        spill.write_with(self.records, |mut values, out| {
            let number = values.next_number();
            values.copy_whole(grouping.keys.len(), out);
            for accumulator in &self.accumulators[number * calls..][..calls] {
                accumulator.save().iter().for_each(|value| put_whole(out, value));
            }
        })
    }
}

fn from_memory<'a>(
    (records, partials): Sums,
    grouping: &'a Grouping,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let calls = grouping.calls.len();
    Pile(records).into_stream(env, move |pile, entries, row, out| {
        for group in pile.groups(entries) {
            row.tick(env)?;
            // Going backward leaves the keys as the group's first row had them.
            let mut parts = SmallVec::<[&[Accumulator]; 8]>::new();
            for entry in group.iter().rev() {
                let mut values = pile.record(entry).values;
                let number = values.next_number();
                parts.push(&partials[entry.owner as usize][number * calls..][..calls]);
                values.unpack(&grouping.keys, row);
            }
            for (place, (slot, _)) in grouping.calls.iter().enumerate() {
                let mut total = parts[0][place].clone();
                parts[1..].iter().try_for_each(|part| total.merge(part[place].clone()))?;
                row[slot.0] = or_failed(total.finish())?;
            }
            row.doubt = None;
            out(row)?;
        }
        Ok(())
    })
}

fn from_disk<'a>(sums: Sorted, grouping: &'a Grouping, env: &'a Env) -> Result<Stream<'a>> {
    sums.into_stream(env, move |rows, row, out| {
        let mut totals = Vec::new();
        while rows.next_group()? {
            totals.extend(start(grouping));
            let mut is_first = true;
            while let Some(mut values) = rows.next_in_group()?.map(|record| record.values) {
                row.tick(env)?;
                match std::mem::take(&mut is_first) {
                    true => values.unpack(&grouping.keys, row),
                    false => grouping.keys.iter().for_each(|_| drop(values.next_value())),
                }
                for (total, mut part) in totals.iter_mut().zip(start(grouping)) {
                    part.restore([values.next_value(), values.next_value()])?;
                    total.merge(part)?;
                }
            }
            for (total, (slot, _)) in totals.drain(..).zip(&grouping.calls) {
                row[slot.0] = or_failed(total.finish())?;
            }
            row.doubt = None;
            out(row)?;
        }
        Ok(())
    })
}
