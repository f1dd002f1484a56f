//! Window functions. The rows are sorted, and each partition is worked out on its own.

use std::ops::Range;

use daybook_value::{Aggregate, Result, SqlError, SqlState, Value};

use super::group::accumulate;
use super::pile::Pile;
use super::records::Entry;
use super::sliding::Sliding;
use super::sort::{Order, sorted};
use super::{Row, Stream};
use crate::tree::{Edge, SortKey, Window, WindowCall, WindowFunction};
use crate::{Env, Expr, Slot};

pub(super) fn open<'a>(
    input: Stream,
    window: &'a Window,
    carried: &'a [Slot],
    row: &Row,
    env: &'a Env,
) -> Result<Stream<'a>> {
    let keys: Vec<_> = window
        .partition
        .iter()
        .cloned()
        .map(SortKey::ascending)
        .chain(window.order.iter().cloned())
        .collect();
    // What the calls read comes first in each record, so that it can be unpacked alone.
    let read = crate::expr::slots_of(window.calls.iter().flat_map(|(_, call)| call.exprs()));
    let (inputs, others): (Vec<_>, Vec<_>) = carried.iter().partition(|slot| read.contains(slot));
    let (input_count, slots) = (inputs.len(), [inputs, others].concat());
    let group_keys = window.partition.len();
    let order = Order { keys: &keys, group_keys, first: None, is_read_whole: group_keys == 0 };
    let rows = sorted(&input, order, &slots, row, env)?;
    drop(input);
    rows.into_stream(env, move |rows, row, out| {
        let (mut results, mut peers) = (Vec::new(), Vec::new());
        while let Some((pile, entries)) = rows.whole_group()? {
            peers.clear();
            peers.extend((0..entries.len()).filter(|&i| {
                i == 0 || pile.record(&entries[i - 1]).key != pile.record(&entries[i]).key
            }));
            peers.push(entries.len());
            let descending = window.order.first().is_some_and(|key| key.descending);
            let mut partition = Partition {
                pile,
                entries,
                peers: &peers,
                inputs: &slots[..input_count],
                descending,
                row,
                env,
            };
            results.clear();
            for (_, call) in &window.calls {
                partition.work_out(call, &mut results)?;
            }
            for (index, entry) in entries.iter().enumerate() {
                row.tick(env)?;
                pile.record(entry).values.unpack(&slots, row);
                for (place, (slot, _)) in window.calls.iter().enumerate() {
                    row[slot.0] = std::mem::take(&mut results[place * entries.len() + index]);
                }
                out(row)?;
            }
        }
        Ok(())
    })
}

struct Partition<'p> {
    pile: &'p Pile,
    entries: &'p [Entry],
    /// Where each group of peers starts, and then the number of rows.
    peers: &'p [usize],
    inputs: &'p [Slot],
    descending: bool,
    /// Scratch space for evaluating.
    row: &'p mut Row,
    env: &'p Env<'p>,
}

/// A row, and the number of its group of peers.
#[derive(Clone, Copy)]
struct Place {
    index: usize,
    group: usize,
}

impl Partition<'_> {
    fn load(&mut self, index: usize) -> Result<()> {
        self.pile.record(&self.entries[index]).values.unpack(self.inputs, self.row);
        self.row.tick(self.env)
    }

    fn at(&mut self, expr: &Expr, index: usize) -> Result<Value> {
        if !matches!(expr, Expr::Const(_)) {
            self.load(index)?;
        }
        expr.eval(self.row, self.env)
    }

    /// Appends the call's result for each row.
    fn work_out(&mut self, call: &WindowCall, results: &mut Vec<Value>) -> Result<()> {
        if call.function == WindowFunction::Ntile {
            return self.tiles(&call.args[0], results);
        }
        let mut running = None;
        for (group, bounds) in self.peers.windows(2).enumerate() {
            for index in bounds[0]..bounds[1] {
                self.row.tick(self.env)?;
                results.push(self.result(call, Place { index, group }, &mut running)?);
            }
        }
        Ok(())
    }

    /// As in PostgreSQL, the numbering starts at the first row whose argument is not NULL.
    fn tiles(&mut self, argument: &Expr, results: &mut Vec<Value>) -> Result<()> {
        let (count, mut start) = (self.entries.len(), None);
        for index in 0..count {
            self.row.tick(self.env)?;
            if start.is_none() {
                let given = self.at(argument, index)?;
                let tiles = positive(&given, "ntile", SqlState::INVALID_ARGUMENT_FOR_NTILE)?;
                start = tiles.map(|tiles| (index, tiles));
            }
            let tile = start.map(|(first, tiles)| tile_of(index - first, count, tiles));
            results.push(tile.map_or(Value::Null, |tile| Value::Int(tile as i64 + 1)));
        }
        Ok(())
    }

    fn result(
        &mut self,
        call: &WindowCall,
        place: Place,
        running: &mut Option<Sliding>,
    ) -> Result<Value> {
        let (Place { index, group }, count, args) =
            (place, self.entries.len(), call.args.as_slice());
        let number = |from_zero: usize| Value::Int(from_zero as i64 + 1);
        let chosen = match &call.function {
            WindowFunction::RowNumber => return Ok(number(index)),
            WindowFunction::Rank => return Ok(number(self.peers[group])),
            WindowFunction::DenseRank => return Ok(number(group)),
            WindowFunction::PercentRank => {
                return Ok((self.peers[group] as f64 / (count - 1).max(1) as f64).into());
            }
            WindowFunction::CumeDist => {
                return Ok((self.peers[group + 1] as f64 / count as f64).into());
            }
            WindowFunction::Ntile => unreachable!("tiles are numbered all at once"),
            WindowFunction::Aggregate(function) => {
                return self.aggregate(function, call, place, running);
            }
            WindowFunction::Lag | WindowFunction::Lead => {
                let Some(steps) = self.at(&args[1], index)?.as_int() else {
                    return Ok(Value::Null);
                };
                let steps = if call.function == WindowFunction::Lag { -steps } else { steps };
                return match index.checked_add_signed(steps as isize).filter(|&other| other < count)
                {
                    Some(other) => self.at(&args[0], other),
                    None => self.at(&args[2], index),
                };
            }
            WindowFunction::FirstValue => self.frame(call, place)?.next(),
            WindowFunction::LastValue => self.frame(call, place)?.next_back(),
            WindowFunction::NthValue => {
                let nth = positive(
                    &self.at(&args[1], index)?,
                    "nth_value",
                    SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE,
                )?;
                let mut frame = self.frame(call, place)?;
                nth.and_then(|nth| frame.nth(nth - 1))
            }
        };
        chosen.map_or(Ok(Value::Null), |other| self.at(&args[0], other))
    }

    fn aggregate(
        &mut self,
        function: &Aggregate,
        call: &WindowCall,
        place: Place,
        running: &mut Option<Sliding>,
    ) -> Result<Value> {
        let frame = self.frame(call, place)?;
        running.get_or_insert_with(|| Sliding::new(function)).over(function, frame, |sum, index| {
            self.load(index)?;
            accumulate(sum, &call.args, call.filter.as_ref(), self.row, self.env)
        })
    }

    fn frame(&mut self, call: &WindowCall, place: Place) -> Result<Range<usize>> {
        Ok(self.edge(&call.frame.start, false, place)?..self.edge(&call.frame.end, true, place)?)
    }

    /// The frame's first row, or with `is_end` the row after its last.
    fn edge(&mut self, edge: &Edge, is_end: bool, place: Place) -> Result<usize> {
        let (count, past) = (self.entries.len(), usize::from(is_end));
        let mut step = |from: usize, distance: &Expr, preceding: bool| {
            let distance = self.distance(distance)?.as_int().unwrap_or_default() as usize;
            Ok::<_, SqlError>(if preceding {
                (from + past).saturating_sub(distance)
            } else {
                (from + past).saturating_add(distance)
            })
        };
        match edge {
            Edge::Unbounded => Ok(if is_end { count } else { 0 }),
            Edge::Rows { distance, preceding } => {
                Ok(step(place.index, distance, *preceding)?.min(count))
            }
            Edge::Groups { distance, preceding } => {
                let group = step(place.group, distance, *preceding)?;
                Ok(self.peers.get(group).copied().unwrap_or(count))
            }
            Edge::Range { key, distance, shift } => {
                let args = [self.at(key, place.index)?, self.distance(distance)?];
                if args[0].is_null() {
                    return Ok(self.peers[place.group + past]);
                }
                self.search(
                    key,
                    &shift.apply(&args, self.env.context.settings)?,
                    is_end,
                    place.index,
                )
            }
        }
    }

    /// The first row whose key reaches `bound`, or with `is_end` passes it. Row `own` is not NULL.
    fn search(&mut self, key: &Expr, bound: &Value, is_end: bool, own: usize) -> Result<usize> {
        let (mut low, mut high) = (0, self.entries.len());
        while low < high {
            let middle = low.midpoint(high);
            let side = match self.at(key, middle)? {
                Value::Null => middle.cmp(&own),
                value if self.descending => bound.cmp(&value),
                value => value.cmp(bound),
            };
            if side.is_lt() || is_end && side.is_eq() { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }

    fn distance(&mut self, expr: &Expr) -> Result<Value> {
        let distance = expr.eval(self.row, self.env)?;
        let zero = match &distance {
            Value::Null => {
                return Err(SqlError::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "frame offset must not be null",
                ));
            }
            Value::Numeric(_) => Value::Numeric(0.into()),
            Value::Float8(_) => Value::Float8(0.0),
            Value::Interval(_) => Value::Interval(daybook_value::Interval::default()),
            _ => Value::Int(0),
        };
        if distance < zero {
            return Err(SqlError::new(
                SqlState::INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                "frame offset must not be negative",
            ));
        }
        Ok(distance)
    }
}

fn positive(value: &Value, function: &str, code: SqlState) -> Result<Option<usize>> {
    match value.as_int() {
        Some(..=0) => {
            Err(SqlError::new(code, format!("argument of {function} must be greater than zero")))
        }
        number => Ok(number.map(|number| number as usize)),
    }
}

/// Tiles differ by at most one row, and the larger come first.
fn tile_of(index: usize, count: usize, tiles: usize) -> usize {
    let (size, larger) = (count / tiles, count % tiles);
    match index.checked_sub(larger * (size + 1)) {
        Some(beyond) => larger + beyond / size,
        None => index / (size + 1),
    }
}
