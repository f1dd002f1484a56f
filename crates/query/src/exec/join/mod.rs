//! Joins. Every method gives each outer row's matches in the inner side's own order.

mod keys;
mod matches;
mod on_disk;
mod streamed;
mod table;
mod thinning;

use daybook_value::{Result, Value};
use itertools::Itertools;

pub(super) use self::keys::{Keys, hash_keys, put_keys};
pub(super) use self::table::Table;
use self::table::{FAILED_KEY, Inner, arrival};
use super::merge::Merge;
use super::watch::Sieve;
use super::{Flow, Halt, Out, Row, Stream, open_for};
use crate::Env;
use crate::env::Mode;
use crate::expr::{Failure, defer, raised};
use crate::plan::{JoinStep, Method, cost};
use crate::tree::JoinKind;

/// The most that one estimate counts for, so that a wrong one cannot use up a statement's tries.
const MOST_GUESSED_ROWS: f64 = 250_000.0;

pub(super) fn open<'a>(
    join: &'a JoinStep,
    work: f64,
    row: &mut Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let outer = open_for(&join.outer, work, row, env)?;
    Ok(match (&join.method, join.inner.as_scan()) {
        (Method::Hash { outer_keys, inner_keys }, _) => {
            let wanted = thinning::outer_hashes(join, outer_keys, row, env);
            let inner = super::open(&join.inner, row, env)?;
            let table = match Table::build(inner, (inner_keys, wanted), join, row, env)? {
                Inner::Held(table) => table,
                Inner::Spilled(spill)
                    if join.fallible_keys.is_empty() && join.outer.rises_in(outer_keys) =>
                {
                    return streamed::by_walking(join, outer, outer_keys, spill.finish()?, env);
                }
                Inner::Spilled(spill) if join.gives_few => {
                    return streamed::by_lookups(join, outer, outer_keys, spill.finish()?, env);
                }
                Inner::Spilled(spill) => {
                    return on_disk::open(join, outer, outer_keys, spill, row, env);
                }
            };
            // A row whose key failed is paired with every outer row.
            let sieve =
                Sieve::of(join, outer_keys, table.keys()).filter(|_| table.failed.is_empty());
            Stream::new(outer.parts, move |part, row, out| {
                let mut key = Vec::new();
                let earlier = std::mem::replace(&mut row.sieve, sieve.clone());
                let flow = (outer.run)(part, row, &mut |row| {
                    let (matches, failed, has_key) = match table
                        .find(outer_keys, &mut key, row, env)
                    {
                        Err(_) if !join.fallible_keys.is_empty() => (table.all(), &[][..], false),
                        matches => (matches?, &table.failed[..], true),
                    };
                    pair(join, row, env, out, |row, found| {
                        matches
                            .iter()
                            .merge_by(failed, |a, b| arrival(a) < arrival(b))
                            .try_for_each(|entry| {
                                row.tick(env)?;
                                row.unpack(&join.carried, &mut table.pile.record(entry).values);
                                match has_key && entry.head != FAILED_KEY {
                                    true => found(row),
                                    false => offer_stray(join, row, env, found),
                                }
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
                let (mut get, mut key) = (scan.scan.reader(env).getter(), Vec::new());
                (outer.run)(part, row, &mut |row| {
                    pair(join, row, env, out, |row, found| {
                        key.clear();
                        let version = match scan.put_prefix(&mut key, row, env) {
                            Ok(true) => get(&key)?,
                            Ok(false) => None,
                            Err(error) => return scan.run_after(error, row, env, found),
                        };
                        scan.offer_found(&key, version, row, env, found)
                    })
                })
            })
        }
        _ => outer.each(move |row, out| {
            let inner = join.whole.as_ref().filter(|_| lacks_key(join, row, env));
            let inner = inner.inspect(|whole| {
                env.waste((whole.cost / cost::SCAN).min(MOST_GUESSED_ROWS) as usize)
            });
            let inner = inner.unwrap_or(&join.inner);
            pair(join, row, env, out, |row, found| match inner.as_small_scan(env) {
                Some(scan) => scan.run(row, env, found),
                None => super::open(inner, row, env)?.in_order(&join.carried, row, env, found),
            })
        }),
    })
}

/// Whether the outer side of a key fails for this row.
fn lacks_key(join: &JoinStep, row: &Row, env: &Env) -> bool {
    let mut outer_sides = join.fallible_keys.iter().filter_map(|key| key.children().next());
    outer_sides.any(|side| side.value(row, env).is_err())
}

/// Offers a pair that a hash table could not compare, because a key of one side has failed.
#[cold]
fn offer_stray(join: &JoinStep, row: &mut Row, env: &Env, found: &mut Out) -> Flow {
    env.waste(1);
    if row.may_pass(&join.fallible_keys, env)? { found(row) } else { Ok(()) }
}

/// Joins one outer row with the candidates that `search` puts in it.
#[inline]
fn pair(
    join: &JoinStep,
    row: &mut Row,
    env: &Env,
    out: &mut Out,
    mut search: impl FnMut(&mut Row, &mut Out) -> Flow,
) -> Flow {
    // With no key it would be tried with every inner row.
    let has_no_match = !join.conditions.is_empty()
        && lacks_key(join, row, env)
        && row.is_ruled_out(&join.conditions, &join.carried.iter().copied().collect(), env)?;
    let mut search =
        |row: &mut Row, found: &mut Out| if has_no_match { Ok(()) } else { search(row, found) };
    match row.doubt.take() {
        None => pair_sure(join, row, env, out, search),
        Some(failure) => pair_doubtful(join, failure, row, env, out, &mut search),
    }
}

/// The outer row's error takes the place of any other, which might quote what a view hides.
#[cold]
fn pair_doubtful(
    join: &JoinStep,
    failure: Failure,
    row: &mut Row,
    env: &Env,
    out: &mut Out,
    search: &mut dyn FnMut(&mut Row, &mut Out) -> Flow,
) -> Flow {
    if join.draws_by_row {
        row.make_unknown(join.carried.iter().copied(), failure);
        return out(row);
    }
    let mut is_from_above = false;
    let mut give = |row: &mut Row| {
        row.doubt = Some(failure.clone());
        out(row).inspect_err(|_| is_from_above = true)
    };
    match pair_sure(join, row, env, &mut give, search) {
        Err(Halt::Failed(error)) if !is_from_above => {
            Err(defer(error).map(|_| raised(&failure))?.into())
        }
        flow => flow,
    }
}

#[inline]
fn pair_sure(
    join: &JoinStep,
    row: &mut Row,
    env: &Env,
    out: &mut Out,
    search: impl FnOnce(&mut Row, &mut Out) -> Flow,
) -> Flow {
    match join.kind {
        JoinKind::Inner if join.conditions.is_empty() => search(row, out),
        JoinKind::Inner => search(row, &mut |row| {
            if row.may_pass(&join.conditions, env)? { out(row) } else { Ok(()) }
        }),
        JoinKind::Left => pair_left(join, row, env, out, search),
        // The first match settles it, or leaves it in doubt.
        JoinKind::Semi | JoinKind::Anti => {
            let mut first = None;
            Halt::finish(search(row, &mut |row| {
                first = row.may_pass(&join.conditions, env)?.then(|| row.doubt.take());
                if first.is_some() { Err(Halt::Enough) } else { Ok(()) }
            }))?;
            let is_kept = first.is_some() == (join.kind == JoinKind::Semi);
            row.doubt = first.flatten();
            if is_kept || row.doubt.is_some() { out(row) } else { Ok(()) }
        }
    }
}

#[inline]
fn pair_left(
    join: &JoinStep,
    row: &mut Row,
    env: &Env,
    out: &mut Out,
    search: impl FnOnce(&mut Row, &mut Out) -> Flow,
) -> Flow {
    let (mut is_matched, mut doubt, mut is_keyless) = (false, None, false);
    let flow = search(row, &mut |row| {
        if !row.may_pass(&join.conditions, env)? {
            return Ok(());
        }
        is_matched |= row.doubt.is_none();
        if row.doubt.is_some() && doubt.is_none() {
            doubt.clone_from(&row.doubt);
            is_keyless = lacks_key(join, row, env);
        }
        if is_keyless { Err(Halt::Enough) } else { out(row) }
    });
    // With no key, every match would be in doubt. One row stands for them all.
    if let Some(failure) = doubt.take_if(|_| is_keyless) {
        Halt::finish(flow)?;
        row.make_unknown(join.carried.iter().copied(), failure);
        return out(row);
    }
    flow?;
    if is_matched {
        return Ok(());
    }
    join.carried.iter().for_each(|slot| row[slot.0] = Value::Null);
    row.doubt = doubt;
    out(row)
}
