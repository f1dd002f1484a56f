//! Aggregates.
//!
//! Where parts of a group can be merged in any order, each thread sums up its own rows in a hash
//! table. Otherwise the rows are sorted, and each group's are fed to one accumulator in order.

use daybook_value::{Accumulator, Result, Value, key};
use hashbrown::HashTable;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::records::{Records, head_of, put_sort_keys, values_in};
use super::pile::Pile;
use super::sort::{Order, sorted};
use super::{Halt, Row, Stream};
use crate::tree::{AggregateCall, Grouping, SortKey};
use crate::{Env, Expr, Slot};

pub(super) fn open<'a>(
    input: Stream,
    grouping: &'a Grouping,
    carried: &'a [Slot],
    row: &mut Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let merges = grouping.calls.iter().all(|(_, call)| call.merges());
    match (grouping.keys.is_empty(), merges) {
        (false, true) => by_hash(&input, grouping, row, env),
        (false, false) => by_sort(&input, grouping, carried, row, env),
        (true, _) => {
            let results = if merges {
                total_apart(&input, grouping, row, env)?
            } else {
                total_in_order(&input, grouping, carried, row, env)?
            };
            Ok(Stream::new(1, move |_, row, out| {
                grouping
                    .calls
                    .iter()
                    .zip(&results)
                    .for_each(|((slot, _), value)| row[slot.0] = value.clone());
                out(row)
            }))
        }
    }
}

/// Gives an accumulator one row, if the row passes `filter`.
#[inline]
pub(super) fn accumulate(
    accumulator: &mut Accumulator,
    args: &[Expr],
    filter: Option<&Expr>,
    row: &[Value],
    env: &Env,
) -> Result<()> {
    if let Some(filter) = filter
        && !filter.is_true(row, env)?
    {
        return Ok(());
    }
    let settings = env.context.settings;
    match args {
        [] => accumulator.update(&[], settings),
        [only] => accumulator.update(std::slice::from_ref(&*only.value(row, env)?), settings),
        _ => accumulator.update(&Expr::eval_all(args, row, env)?, settings),
    }
}

fn start(grouping: &Grouping) -> impl Iterator<Item = Accumulator> {
    grouping.calls.iter().map(|(_, call)| call.function.start())
}

#[inline]
fn accumulate_all(
    accumulators: &mut [Accumulator],
    grouping: &Grouping,
    row: &[Value],
    env: &Env,
) -> Result<()> {
    let mut calls = accumulators.iter_mut().zip(&grouping.calls);
    calls.try_for_each(|(accumulator, (_, call))| {
        accumulate(accumulator, &call.args, call.filter.as_ref(), row, env)
    })
}

fn total_apart(input: &Stream, grouping: &Grouping, row: &Row, env: &Env) -> Result<Vec<Value>> {
    let fresh = || start(grouping).collect::<Vec<_>>();
    let mut totals = fresh();
    for partial in input
        .fold(row, env, fresh, |partial, _, row| accumulate_all(partial, grouping, row, env))?
    {
        totals.iter_mut().zip(partial).try_for_each(|(total, part)| total.merge(part))?;
    }
    totals.iter().map(Accumulator::finish).collect()
}

fn total_in_order(
    input: &Stream,
    grouping: &Grouping,
    carried: &[Slot],
    row: &mut Row,
    env: &Env,
) -> Result<Vec<Value>> {
    let mut feeds: Vec<_> = grouping.calls.iter().map(|(_, call)| Feed::new(call)).collect();
    Halt::finish(input.in_order(carried, row, env, &mut |row| {
        Ok(feeds.iter_mut().try_for_each(|feed| feed.add(row, env))?)
    }))?;
    feeds.iter_mut().map(|feed| feed.finish(env)).collect()
}

/// One thread's groups. Group `n` has record `n`, which holds `n` and the keys' values.
#[derive(Default)]
struct Groups {
    records: Records,
    numbers: HashTable<(u64, usize)>,
    accumulators: Vec<Accumulator>,
    key: Vec<u8>,
}

impl Groups {
    #[inline]
    fn add(&mut self, grouping: &Grouping, part: usize, row: &Row, env: &Env) -> Result<()> {
        let Self { records, numbers, accumulators, key } = self;
        key.clear();
        for value in values_in(&grouping.keys, row) {
            key::put(key, value);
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
        let calls = grouping.calls.len();
        accumulate_all(&mut accumulators[number * calls..][..calls], grouping, row, env)
    }
}

fn by_hash<'a>(
    input: &Stream,
    grouping: &'a Grouping,
    row: &Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let threads = input.fold(row, env, Groups::default, |groups, part, row| {
        groups.add(grouping, part, row, env)
    })?;
    let (records, partials): (_, Vec<_>) =
        threads.into_iter().map(|groups| (groups.records, groups.accumulators)).unzip();
    let calls = grouping.calls.len();
    Pile(records).into_stream(env, move |pile, entries, row, out| {
        for group in pile.groups(entries) {
            row.tick(env)?;
            // Going backward leaves the keys as the group's first row had them.
            let mut parts = SmallVec::<[&[Accumulator]; 8]>::new();
            for entry in group.iter().rev() {
                let mut record = pile.record(entry).values;
                let number = record.next_value().as_int().unwrap_or_default() as usize;
                parts.push(&partials[entry.owner as usize][number * calls..][..calls]);
                record.unpack(&grouping.keys, row);
            }
            for (place, (slot, _)) in grouping.calls.iter().enumerate() {
                let mut total = parts[0][place].clone();
                parts[1..].iter().try_for_each(|part| total.merge(part[place].clone()))?;
                row[slot.0] = total.finish()?;
            }
            out(row)?;
        }
        Ok(())
    })
}

fn by_sort<'a>(
    input: &Stream,
    grouping: &'a Grouping,
    carried: &'a [Slot],
    row: &Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let keys: Vec<_> =
        grouping.keys.iter().copied().map(Expr::Slot).map(SortKey::ascending).collect();
    let order = Order { keys: &keys, group_keys: keys.len(), first: None };
    sorted(input, order, carried, row, env)?.into_stream(env, move |rows, row, out| {
        let mut feeds: Vec<_> = grouping.calls.iter().map(|(_, call)| Feed::new(call)).collect();
        // The keys as the group's first row had them.
        let mut spellings = Vec::new();
        while rows.next_group()? {
            while let Some(mut record) = rows.next_in_group()? {
                row.tick(env)?;
                record.values.unpack(carried, row);
                if grouping.has_spellings && spellings.is_empty() {
                    spellings.extend(values_in(&grouping.keys, row).cloned());
                }
                feeds.iter_mut().try_for_each(|feed| feed.add(row, env))?;
            }
            grouping.keys.iter().zip(spellings.drain(..)).for_each(|(slot, it)| row[slot.0] = it);
            for (feed, (slot, _)) in feeds.iter_mut().zip(&grouping.calls) {
                row[slot.0] = feed.finish(env)?;
            }
            out(row)?;
        }
        Ok(())
    })
}

/// One call's view of a group's rows, which it takes in order.
struct Feed<'a> {
    call: &'a AggregateCall,
    accumulator: Accumulator,
    /// For DISTINCT or ORDER BY, each row's sort key and arguments, until the group ends.
    held: Vec<(Vec<u8>, SmallVec<[Value; 1]>)>,
    /// How many rows may be held before duplicates are next thrown out.
    tidy_at: usize,
}

impl<'a> Feed<'a> {
    const FIRST_TIDYING: usize = 4_096;

    fn new(call: &'a AggregateCall) -> Self {
        let accumulator = call.function.start();
        Self { call, accumulator, held: Vec::new(), tidy_at: Self::FIRST_TIDYING }
    }

    fn add(&mut self, row: &[Value], env: &Env) -> Result<()> {
        let AggregateCall { args, distinct, filter, order, function: _ } = self.call;
        if !distinct && order.is_empty() {
            return accumulate(&mut self.accumulator, args, filter.as_ref(), row, env);
        }
        if let Some(filter) = filter
            && !filter.is_true(row, env)?
        {
            return Ok(());
        }
        let mut held = (Vec::new(), SmallVec::new());
        put_sort_keys(&mut held.0, order, row, env)?;
        for arg in args {
            held.1.push(arg.eval(row, env)?);
        }
        self.held.push(held);
        if *distinct && self.held.len() >= self.tidy_at {
            self.tidy();
            self.tidy_at = Self::FIRST_TIDYING.max(4 * self.held.len());
        }
        Ok(daybook_memory::check()?)
    }

    fn tidy(&mut self) {
        if self.call.distinct {
            self.held.sort_by(|a, b| if a.0.is_empty() { a.1.cmp(&b.1) } else { a.cmp(b) });
            self.held.dedup_by(|a, b| a.1 == b.1);
        } else {
            self.held.sort_by(|a, b| a.0.cmp(&b.0));
        }
    }

    /// The group's result. The feed is then ready for the next group.
    fn finish(&mut self, env: &Env) -> Result<Value> {
        self.tidy();
        self.held
            .drain(..)
            .try_for_each(|(_, args)| self.accumulator.update(&args, env.context.settings))?;
        std::mem::replace(&mut self.accumulator, self.call.function.start()).finish()
    }
}
