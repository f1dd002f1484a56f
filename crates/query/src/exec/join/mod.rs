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
use self::table::{Inner, arrival};
use super::merge::Merge;
use super::watch::Sieve;
use super::{Flow, Halt, Out, Row, Stream, open_for};
use crate::Env;
use crate::env::Mode;
use crate::expr::all_true;
use crate::plan::{JoinStep, Method};
use crate::tree::JoinKind;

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
                    if join.guards.is_empty() && join.outer.rises_in(outer_keys) =>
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
                let (mut get, mut key) = (scan.scan.reader(env).getter(), Vec::new());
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
