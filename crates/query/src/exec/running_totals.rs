//! Groups whose totals are small but depend on the rows' order, as a sum of floats does.
//!
//! Each of the first few thousand groups gets a number and a running total. Threads note their parts'
//! rows by number, and the notes are added in order of part. Only other groups' rows are sorted.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use daybook_value::{Accumulator, Result, Type, Value};
use hashbrown::HashMap;
use parking_lot::{Condvar, Mutex};
use smallvec::SmallVec;

use super::group::{accumulate_all, start};
use super::records::{Records, head_of, put_key, values_in};
use super::sorted::Sorted;
use super::spill::{Pace, Spill, share_bytes};
use super::{Halt, Row, Stream, parallel};
use crate::expr::{or_failed, slots_of};
use crate::limits::RowBytes;
use crate::tree::{AggregateCall, Grouping};
use crate::{Env, Slot};

const MOST_GROUPS: usize = 1 << 14;
const LONGEST_KEY_BYTES: usize = 128;
/// About what a group takes for each call, and once more for its key.
const BYTES_PER_TOTAL: usize = 256;
const MOST_NOTES_BYTES: usize = 2 << 20;

pub(super) fn suit(call: &AggregateCall) -> bool {
    let result = call.function.result;
    let is_float = matches!(result, Type::Float4 | Type::Float8);
    let is_small = !result.is_string() && result.element().is_none();
    !call.distinct && call.order.is_empty() && (is_float || call.merges() && is_small)
}

pub(super) struct Total {
    /// As the group's first row had them, if they can be spelt in several ways.
    keys: Vec<Value>,
    /// An error waits until its group is reached, as it would if the rows were sorted.
    accumulators: Result<Vec<Accumulator>>,
}

impl Total {
    /// `row` is one of the group's.
    pub fn finish(&self, grouping: &Grouping, row: &mut Row) -> Result<()> {
        let accumulators = self.accumulators.as_ref().map_err(Clone::clone)?;
        grouping.keys.iter().zip(&self.keys).for_each(|(slot, it)| row[slot.0] = it.clone());
        for (accumulator, (slot, _)) in accumulators.iter().zip(&grouping.calls) {
            row[slot.0] = or_failed(accumulator.finish())?;
        }
        Ok(())
    }
}

type Numbers = HashMap<SmallVec<[u8; 16]>, u32>;

#[derive(Default)]
pub(super) struct Totals {
    numbers: Numbers,
    totals: Vec<Option<Total>>,
}

impl Totals {
    pub fn of(&self, key: &[u8]) -> Option<&Total> {
        self.totals[*self.numbers.get(key)? as usize].as_ref()
    }

    /// Also gives the sorted rows of the other groups, and one row of each of these.
    pub fn gather(
        input: &Stream,
        grouping: &Grouping,
        carried: &[Slot],
        row: &Row,
        env: &Env,
    ) -> Result<(Self, Sorted)> {
        let mut read = slots_of(grouping.calls.iter().flat_map(|(_, call)| call.exprs()));
        read.extend(grouping.keys.iter().filter(|_| grouping.has_spellings));
        let noted: Vec<_> = carried.iter().copied().filter(|slot| read.contains(slot)).collect();
        let share = share_bytes(env);
        let most = MOST_GROUPS.min(share / BYTES_PER_TOTAL / (grouping.calls.len() + 1));
        let register = Register { most, open: Mutex::default(), full: OnceLock::new() };
        let (adder, spill) = (Adder::new(grouping, &noted, row, env), Spill::new(env));
        let start = || (Numbers::new(), Records::default(), Pace::default(), row.clone());
        let threads =
            parallel::share(input.parts, env, start, |(known, records, pace, row), part| {
                let (mut turn, mut key) = (Turn::new(&adder, part), Vec::new());
                Halt::finish((input.run)(part, row, &mut |row| {
                    let mut bytes = RowBytes::default();
                    key.clear();
                    for value in values_in(&grouping.keys, row) {
                        bytes.count(value)?;
                        put_key(&mut key, value, false);
                    }
                    let number = register.number(&key, known);
                    if number.is_none_or(|(_, is_new)| is_new) {
                        records.push(
                            head_of(&key),
                            part,
                            &key,
                            key.len(),
                            values_in(carried, row),
                        )?;
                        spill.relieve(records, carried.len(), pace)?;
                    }
                    if let Some((number, _)) = number {
                        turn.note(number, row, MOST_NOTES_BYTES.min(share / 16));
                    }
                    Ok(())
                }))?;
                turn.end();
                Ok(())
            })?;
        let totals =
            Self { numbers: register.open.into_inner(), totals: adder.state.into_inner().totals };
        Ok((totals, spill.sorted(threads.into_iter().map(|it| it.1).collect(), carried.len())?))
    }
}

/// Gives out the numbers. A key has one for all its rows or for none.
struct Register {
    most: usize,
    open: Mutex<Numbers>,
    /// A copy that needs no lock, once no more will be added.
    full: OnceLock<Numbers>,
}

impl Register {
    /// The key's number, and whether this is its first use. `known` is the thread's own.
    #[inline]
    fn number(&self, key: &[u8], known: &mut Numbers) -> Option<(u32, bool)> {
        let full = self.full.get();
        let found = full.unwrap_or(known).get(key);
        if found.is_some() || full.is_some() || key.len() > LONGEST_KEY_BYTES {
            return found.map(|&number| (number, false));
        }
        let mut open = self.open.lock();
        let next = open.len() as u32;
        if open.len() >= self.most {
            return self.full.get_or_init(|| open.clone()).get(key).map(|&number| (number, false));
        }
        let number = *open.entry(key.into()).or_insert(next);
        known.insert(key.into(), number);
        Some((number, number == next))
    }
}

/// Some of one part's rows, in order.
#[derive(Default)]
struct Notes {
    numbers: Vec<u32>,
    values: Vec<Value>,
    bytes: usize,
}

struct Adder<'a> {
    grouping: &'a Grouping,
    noted: &'a [Slot],
    env: &'a Env<'a>,
    state: Mutex<State>,
    moved_on: Condvar,
}

struct State {
    totals: Vec<Option<Total>>,
    row: Row,
    /// All before it have been added.
    next_part: usize,
    /// Later parts that have ended.
    early: BTreeMap<usize, Notes>,
    has_failed: bool,
}

impl<'a> Adder<'a> {
    #[expect(clippy::disallowed_methods, reason = "only the threads of a parallel runtime wait")]
    fn new(grouping: &'a Grouping, noted: &'a [Slot], row: &Row, env: &'a Env) -> Self {
        let (totals, next_part, early, has_failed) = Default::default();
        let state = Mutex::new(State { totals, row: row.clone(), next_part, early, has_failed });
        Self { grouping, noted, env, state, moved_on: Condvar::new() }
    }

    fn add(&self, State { totals, row, .. }: &mut State, notes: Notes) {
        let (grouping, mut values) = (self.grouping, notes.values.into_iter());
        for number in notes.numbers.into_iter().map(|number| number as usize) {
            self.noted.iter().zip(&mut values).for_each(|(slot, value)| row[slot.0] = value);
            if totals.len() <= number {
                totals.resize_with(number + 1, || None);
            }
            let total = totals[number].get_or_insert_with(|| {
                let keys = values_in(&grouping.keys, row).filter(|_| grouping.has_spellings);
                Total { keys: keys.cloned().collect(), accumulators: Ok(start(grouping).collect()) }
            });
            if let Ok(accumulators) = &mut total.accumulators
                && let Err(error) = accumulate_all(accumulators, grouping, row, self.env)
            {
                total.accumulators = Err(error);
            }
        }
    }
}

/// One part's place in the order. The earliest never waits, and if one is dropped unfinished none does.
struct Turn<'t> {
    adder: &'t Adder<'t>,
    part: usize,
    notes: Notes,
    has_ended: bool,
}

impl<'t> Turn<'t> {
    fn new(adder: &'t Adder<'t>, part: usize) -> Self {
        Self { adder, part, notes: Notes::default(), has_ended: false }
    }

    #[inline]
    fn note(&mut self, number: u32, row: &Row, most_bytes: usize) {
        self.notes.numbers.push(number);
        self.notes.bytes += size_of_val(&number);
        for value in values_in(self.adder.noted, row) {
            self.notes.bytes += size_of_val(value) + value.heap_bytes();
            self.notes.values.push(value.clone());
        }
        if self.notes.bytes >= most_bytes {
            let mut state = self.adder.state.lock();
            self.adder
                .moved_on
                .wait_while(&mut state, |it| it.next_part < self.part && !it.has_failed);
            self.adder.add(&mut state, std::mem::take(&mut self.notes));
        }
    }

    fn end(mut self) {
        let (adder, mut state) = (self.adder, self.adder.state.lock());
        adder.moved_on.wait_while(&mut state, |it| {
            it.next_part < self.part && !it.has_failed && it.early.len() >= adder.env.cores()
        });
        let state = &mut *state;
        state.early.insert(self.part, std::mem::take(&mut self.notes));
        while let Some(notes) = state.early.remove(&state.next_part) {
            adder.add(state, notes);
            state.next_part += 1;
        }
        self.has_ended = true;
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if !self.has_ended {
            self.adder.state.lock().has_failed = true;
        }
        self.adder.moved_on.notify_all();
    }
}
