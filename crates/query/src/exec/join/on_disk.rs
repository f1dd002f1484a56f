//! A hash join whose inner side does not fit in memory.
//!
//! The outer rows are numbered, and sorted among the inner ones by key. Each then takes a copy of
//! its key's inner rows, and they are sorted back by number. Only then are they paired, so
//! conditions are tried, and errors met, just as they would have been in memory.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use daybook_value::{Result, SqlError};
use parking_lot::Mutex;

use super::keys::{Keys, hash_keys, put_keys};
use super::matches::{Candidates, Matches, Strays};
use super::pair;
use super::table::Numbering;
use crate::exec::packing::{Packed, put_whole};
use crate::exec::records::{Records, values_in};
use crate::exec::sorted::Rows;
use crate::exec::spill::{Pace, Runs, Spill};
use crate::exec::{Halt, Row, Stream, parallel};
use crate::plan::JoinStep;
use crate::tree::JoinKind;
use crate::{Env, Expr};

/// `by_key` has the inner rows.
pub(super) fn open<'a>(
    join: &'a JoinStep,
    outer: Stream,
    keys: &[Expr],
    by_key: Spill<'a>,
    row: &Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let joining = Joining {
        join,
        env,
        by_number: Spill::new(env),
        has_failed_key: AtomicBool::new(false),
        failure: Mutex::new(None),
    };
    let mut held = joining.add_outer(outer, keys, &by_key, row)?;
    let strays = Strays::new(join, joining.has_failed_key.load(Relaxed), env);
    let (shared, by_key) = (Spill::new(env), by_key.finish()?);
    held.extend(joining.match_up(by_key, &shared, &strays, row)?);
    let candidates = Candidates::new(shared, strays)?;
    let failure = joining.failure.into_inner();
    let last_part = failure.as_ref().map_or(usize::MAX, |(part, _)| *part);
    let rows = joining.by_number.sorted(held, 2)?.into_stream(env, move |rows, row, out| {
        let mut buffer = Vec::new();
        while let Some(mut record) = rows.next()? {
            let number = record.key.try_into().expect("the key is a number");
            if Numbering::part_of(u64::from_be_bytes(number)) > last_part {
                break;
            }
            row.tick(env)?;
            let mut own = Packed::whole(record.values.next_bytes());
            row.unpack(&join.outer_carried, &mut own);
            join.deferred.iter().try_for_each(|scan| row.restore_held(scan, &mut own))?;
            let matches = record.values.next_bytes();
            pair(join, row, env, out, |row, found| {
                candidates.offer(matches, &mut buffer, row, found)
            })?;
        }
        Ok(())
    })?;
    Ok(match failure {
        None => rows,
        Some((_, error)) => {
            Stream::new(rows.parts + 1, move |part, row, out| match part < rows.parts {
                true => (rows.run)(part, row, out),
                false => Err(Halt::Failed(error.clone())),
            })
        }
    })
}

struct Joining<'a> {
    join: &'a JoinStep,
    env: &'a Env<'a>,
    /// Outer rows, each with its [`Matches`].
    by_number: Spill<'a>,
    has_failed_key: AtomicBool,
    /// The outer side's first error, and its part. The rows before it are still joined.
    failure: Mutex<Option<(usize, SqlError)>>,
}

/// One thread's records for one of the sorts.
#[derive(Default)]
struct Hand(Records, Pace);

impl Hand {
    fn push(&mut self, spill: &Spill, key: &[u8], group: usize, values: &[&[u8]]) -> Result<()> {
        self.0.push_bytes(key, group, values)?;
        spill.relieve(&mut self.0, values.len(), &mut self.1)
    }
}

impl Joining<'_> {
    /// Puts each outer row after the inner ones of its key. Returns what is held for `by_number`.
    fn add_outer(
        &self,
        outer: Stream,
        keys: &[Expr],
        by_key: &Spill,
        row: &Row,
    ) -> Result<Vec<Records>> {
        let (join, env) = (self.join, self.env);
        let start = || (Hand::default(), Hand::default(), row.clone());
        let threads = parallel::share(outer.parts, env, start, |(keyed, keyless, row), part| {
            if self.failure.lock().as_ref().is_some_and(|(failed, _)| *failed < part) {
                return Ok(());
            }
            let (mut numbering, mut key, mut own) = (Numbering::default(), Vec::new(), Vec::new());
            let mut stored = Ok(());
            let flow = (outer.run)(part, row, &mut |row| {
                let (number, mut values) = (numbering.next(part).to_be_bytes(), Keys::new());
                own.clear();
                values_in(&join.outer_carried, row).for_each(|value| put_whole(&mut own, value));
                put_whole(&mut own, &row.doubt_as_value());
                join.deferred.iter().for_each(|scan| row.save_held(scan, &mut own));
                stored = match hash_keys(&mut values, keys, row, env) {
                    Ok(Some(_)) => {
                        put_keys(&mut key, &values);
                        key.extend(number);
                        keyed.push(by_key, &key, key.len() - number.len(), &[&own])
                    }
                    Ok(None) => self.add(keyless, &number, &own, Matches::NONE),
                    Err(error) if join.fallible_keys.is_empty() => return Err(error.into()),
                    Err(_) => {
                        self.has_failed_key.store(true, Relaxed);
                        self.add(keyless, &number, &own, Matches::ALL)
                    }
                };
                if stored.is_ok() { Ok(()) } else { Err(Halt::Enough) }
            });
            if let Err(error) = Halt::finish(flow) {
                let mut failure = self.failure.lock();
                if failure.as_ref().is_none_or(|(failed, _)| part < *failed) {
                    *failure = Some((part, error));
                }
            }
            stored
        })?;
        drop(outer);
        parallel::map(threads, true, env, |(keyed, keyless, _)| {
            by_key.write(keyed.0, 1).map(|()| keyless.0)
        })
    }

    fn add(&self, hand: &mut Hand, number: &[u8], own: &[u8], matches: &[u8]) -> Result<()> {
        let needs_match = matches!(self.join.kind, JoinKind::Inner | JoinKind::Semi);
        if needs_match && self.join.fallible_keys.is_empty() && matches == Matches::NONE {
            return Ok(());
        }
        hand.push(&self.by_number, number, number.len(), &[own, matches])
    }

    /// Gives each outer row its matches. Returns what is held for `by_number`.
    fn match_up(
        &self,
        by_key: Runs,
        shared: &Spill,
        strays: &Strays,
        row: &Row,
    ) -> Result<Vec<Records>> {
        let env = self.env;
        let start = || (Hand::default(), Matches::new(self.join, shared, env), row.clone());
        let threads = parallel::share(by_key.parts(), env, start, |(hand, matches, row), part| {
            let mut rows = Rows::Spilled { merger: by_key.part(part, env)?, group: None };
            while rows.next_group()? {
                matches.clear();
                while let Some(mut record) = rows.next_in_group()? {
                    row.tick(env)?;
                    match &record.key[record.group.len()..] {
                        [] => {
                            strays.note(record)?;
                            matches.push(record.values.bytes)?;
                        }
                        number => {
                            self.add(hand, number, record.values.next_bytes(), matches.packed()?)?
                        }
                    }
                }
            }
            Ok(())
        })?;
        Ok(threads.into_iter().map(|(hand, ..)| hand.0).collect())
    }
}
