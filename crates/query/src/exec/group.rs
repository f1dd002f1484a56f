//! Aggregates.
//!
//! Where parts of a group can be merged in any order, each thread sums up its own rows in a hash
//! table. Otherwise each group's rows are fed to one accumulator in order: as they come, if it has a
//! running total, or else after a sort.

use daybook_value::{Accumulator, Result, Value};
use parking_lot::Mutex;

use super::doubt::{DoubtfulGroups, contained};
use super::feed::Feed;
use super::records::values_in;
use super::running_totals::{self, Totals};
use super::sort::{Order, sorted};
use super::{Halt, Row, Stream, hash_group};
use crate::expr::{defer, or_failed};
use crate::tree::{Grouping, SortKey};
use crate::{Env, Expr, Rewrite, Slot};

pub(super) fn open<'a>(
    input: Stream,
    grouping: &'a Grouping,
    carried: &'a [Slot],
    row: &mut Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let merges = grouping.calls.iter().all(|(_, call)| call.merges());
    if grouping.keys.is_empty() {
        let slots = grouping.calls.iter().map(|(slot, _)| *slot);
        let results = match merges {
            true => total_apart(&input, grouping, row, env),
            false => total_in_order(&input, grouping, carried, row, env),
        };
        let only_row = results.map(|results| {
            let slots = slots.clone();
            Stream::new(1, move |_, row, out| {
                slots.clone().zip(&results).for_each(|(slot, value)| row[slot.0] = value.clone());
                row.doubt = None;
                out(row)
            })
        });
        return contained(only_row, slots);
    }
    // Nothing with effects is run for a doubtful row.
    let draws = grouping.calls.iter().flat_map(|(_, call)| call.exprs()).any(Expr::is_volatile);
    let input = if draws { input.sure() } else { input };
    let doubtful = Mutex::default();
    let input = DoubtfulGroups::watch(&doubtful, input, (&grouping.keys, &[]), env);
    let groups = match merges {
        true => hash_group::open(&input, grouping, &doubtful, row, env)?,
        false => by_sort(&input, grouping, carried, row, env)?,
    };
    drop(input);
    Ok(doubtful.into_inner().mark(groups, grouping.keys.clone(), &grouping.calls))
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
        && !Expr::all_hold(std::slice::from_ref(filter), row, env)?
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

pub(super) fn start(grouping: &Grouping) -> impl Iterator<Item = Accumulator> {
    grouping.calls.iter().map(|(_, call)| call.function.start())
}

/// A call's error becomes its result, since the group may not be wanted.
#[inline]
pub(super) fn accumulate_all(
    accumulators: &mut [Accumulator],
    grouping: &Grouping,
    row: &[Value],
    env: &Env,
) -> Result<()> {
    let mut calls = accumulators.iter_mut().zip(&grouping.calls);
    calls.try_for_each(|(accumulator, (_, call))| {
        accumulate(accumulator, &call.args, call.filter.as_ref(), row, env)
            .or_else(|error| defer(error).map(|failure| accumulator.fail(failure)))
    })
}

fn total_apart(input: &Stream, grouping: &Grouping, row: &Row, env: &Env) -> Result<Vec<Value>> {
    let fresh = || start(grouping).collect::<Vec<_>>();
    let mut totals = fresh();
    let add = |partial: &mut Vec<Accumulator>, _, row: &Row| {
        row.require_sure()?;
        partial.iter_mut().zip(&grouping.calls).try_for_each(|(accumulator, (_, call))| {
            accumulate(accumulator, &call.args, call.filter.as_ref(), row, env)
        })
    };
    for partial in input.fold(row, env, fresh, add)? {
        totals.iter_mut().zip(partial).try_for_each(|(total, part)| total.merge(part))?;
    }
    totals.iter().map(|total| or_failed(total.finish())).collect()
}

fn total_in_order(
    input: &Stream,
    grouping: &Grouping,
    carried: &[Slot],
    row: &mut Row,
    env: &Env,
) -> Result<Vec<Value>> {
    let mut feeds: Vec<_> = grouping.calls.iter().map(|(_, call)| Feed::new(call, env)).collect();
    Halt::finish(input.in_order(carried, row, env, &mut |row| {
        row.require_sure()?;
        Ok(feeds.iter_mut().try_for_each(|feed| feed.add(row))?)
    }))?;
    feeds.iter_mut().map(Feed::finish).collect()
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
    let are_suited = grouping.calls.iter().all(|(_, call)| running_totals::suit(call));
    let (totals, rows) = match are_suited && Rewrite::RunningTotals.take() {
        true => Totals::gather(input, grouping, carried, row, env)?,
        false => (Totals::default(), sorted(input, order, carried, row, env)?),
    };
    rows.into_stream(env, move |rows, row, out| {
        let mut feeds: Vec<_> =
            grouping.calls.iter().map(|(_, call)| Feed::new(call, env)).collect();
        // The keys as the group's first row had them.
        let mut spellings = Vec::new();
        'groups: while rows.next_group()? {
            while let Some(mut record) = rows.next_in_group()? {
                row.tick(env)?;
                record.values.unpack(carried, row);
                if let Some(total) = totals.of(record.group) {
                    total.finish(grouping, row)?;
                    out(row)?;
                    continue 'groups;
                }
                if grouping.has_spellings && spellings.is_empty() {
                    spellings.extend(values_in(&grouping.keys, row).cloned());
                }
                feeds.iter_mut().try_for_each(|feed| feed.add_or_fail(row))?;
            }
            grouping.keys.iter().zip(spellings.drain(..)).for_each(|(slot, it)| row[slot.0] = it);
            for (feed, (slot, _)) in feeds.iter_mut().zip(&grouping.calls) {
                row[slot.0] = feed.finish()?;
            }
            out(row)?;
        }
        Ok(())
    })
}
