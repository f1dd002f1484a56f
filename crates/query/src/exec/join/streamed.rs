//! Joins whose inner side is on disk, and whose outer rows pass straight through.

use daybook_value::Result;

use super::keys::{Keys, hash_keys, put_keys};
use super::matches::{Candidates, Strays};
use super::pair;
use crate::exec::spill::{Found, Runs, Shelf, Spill, Walker};
use crate::exec::{Flow, Out, Row, Stream};
use crate::plan::JoinStep;
use crate::{Env, Expr};

/// For outer rows that rise in their keys, none of which can fail.
pub(super) fn by_walking<'a>(
    join: &'a JoinStep,
    outer: Stream<'a>,
    keys: &'a [Expr],
    inner: Runs,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let candidates = Candidates::new(Spill::new(env), Strays::new(join, false, env))?;
    // Each part begins by reading a block of every run.
    let each = outer.parts.div_ceil(inner.parts()).max(1);
    Ok(Stream::new(outer.parts.div_ceil(each), move |part, row, out| {
        let (mut walker, mut key) = (Walker::new(&inner, env), Vec::new());
        (part * each..outer.parts.min((part + 1) * each)).try_for_each(|part| {
            (outer.run)(part, row, &mut |row| {
                pair(join, row, env, out, |row, found| {
                    let find = |key: &[u8], each: &mut Found| walker.find(key, each);
                    search((join, keys, &candidates), &mut key, find, row, env, found)
                })
            })
        })
    }))
}

/// For a consumer that wants few rows. Each outer row costs a read.
pub(super) fn by_lookups<'a>(
    join: &'a JoinStep,
    outer: Stream<'a>,
    keys: &'a [Expr],
    inner: Runs,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let strays = Strays::new(join, !join.fallible_keys.is_empty(), env);
    let shelf = Shelf::new(inner, env, |record| strays.note(record))?;
    let candidates = Candidates::new(Spill::new(env), strays)?;
    Ok(outer.each(move |row, out| {
        pair(join, row, env, out, |row, found| {
            let find = |key: &[u8], each: &mut Found| shelf.find(key, env, each);
            search((join, keys, &candidates), &mut Vec::new(), find, row, env, found)
        })
    }))
}

/// Puts each of an outer row's candidates in it. `key` is scratch space.
#[inline]
fn search(
    (join, keys, candidates): (&JoinStep, &[Expr], &Candidates),
    key: &mut Vec<u8>,
    find: impl FnOnce(&[u8], &mut Found) -> Flow,
    row: &mut Row,
    env: &Env,
    found: &mut Out,
) -> Flow {
    let mut values = Keys::new();
    let hash = hash_keys(&mut values, keys, row, env);
    put_keys(key, &values);
    drop(values);
    match hash {
        Ok(Some(_)) => candidates.offer_found(|each| find(key, each), row, found),
        Ok(None) => candidates.offer_found(|_| Ok(()), row, found),
        Err(error) if join.fallible_keys.is_empty() => Err(error.into()),
        Err(_) => candidates.offer_all(row, found),
    }
}
