//! What each window function gives for the rows of one partition.

use std::ops::Range;

use daybook_value::{Aggregate, Result, SqlError, SqlState, Value};

use super::sliding::Sliding;
use super::store::Store;
use crate::exec::Row;
use crate::exec::group::accumulate;
use crate::expr::or_failed;
use crate::tree::{Edge, WindowCall, WindowFunction};
use crate::{Env, Expr, Slot};

pub(super) struct Partition<'p, S> {
    pub store: &'p mut S,
    pub inputs: &'p [Slot],
    pub descending: bool,
    /// Scratch space for evaluating.
    pub row: &'p mut Row,
    pub env: &'p Env<'p>,
}

/// A row, and the number of its group of peers.
#[derive(Clone, Copy)]
struct Place {
    index: usize,
    group: usize,
}

/// What a call keeps from one row to the next.
#[derive(Default)]
struct Running {
    sliding: Option<Sliding>,
    /// The first row that has a tile, and the number of tiles.
    tiles: Option<(usize, usize)>,
}

impl<S: Store> Partition<'_, S> {
    fn load(&mut self, index: usize) -> Result<()> {
        self.store.load(index, self.inputs, self.row)?;
        self.row.tick(self.env)
    }

    fn at(&mut self, expr: &Expr, index: usize) -> Result<Value> {
        if !matches!(expr, Expr::Const(_)) {
            self.load(index)?;
        }
        expr.eval(self.row, self.env)
    }

    /// Stores the result for each row of the call at this `place`. After one fails, so do the rest.
    pub fn work_out(&mut self, call: &WindowCall, place: usize) -> Result<()> {
        let (mut running, mut failed) = (Running::default(), None);
        for group in 0..self.store.groups() {
            for index in self.store.start_of(group)?..self.store.start_of(group + 1)? {
                self.row.tick(self.env)?;
                let result = match failed {
                    Some(failure) => Value::Failed(failure),
                    None => or_failed(self.result(call, Place { index, group }, &mut running))?,
                };
                failed = result.as_failure().cloned();
                self.store.push_result(place, result)?;
            }
        }
        Ok(())
    }

    /// As in PostgreSQL, the numbering starts at the first row whose argument is not NULL.
    fn tile(&mut self, argument: &Expr, index: usize, running: &mut Running) -> Result<Value> {
        if running.tiles.is_none() {
            let given = self.at(argument, index)?;
            let tiles = positive(&given, "ntile", SqlState::INVALID_ARGUMENT_FOR_NTILE)?;
            running.tiles = tiles.map(|tiles| (index, tiles));
        }
        let count = self.store.rows();
        let tile = running.tiles.map(|(first, tiles)| tile_of(index - first, count, tiles));
        Ok(tile.map_or(Value::Null, |tile| Value::Int(tile as i64 + 1)))
    }

    fn result(&mut self, call: &WindowCall, place: Place, running: &mut Running) -> Result<Value> {
        let (Place { index, group }, count, args) =
            (place, self.store.rows(), call.args.as_slice());
        let number = |from_zero: usize| Value::Int(from_zero as i64 + 1);
        let chosen = match &call.function {
            WindowFunction::RowNumber => return Ok(number(index)),
            WindowFunction::Rank => return Ok(number(self.store.start_of(group)?)),
            WindowFunction::DenseRank => return Ok(number(group)),
            WindowFunction::PercentRank => {
                return Ok((self.store.start_of(group)? as f64 / (count - 1).max(1) as f64).into());
            }
            WindowFunction::CumeDist => {
                return Ok((self.store.start_of(group + 1)? as f64 / count as f64).into());
            }
            WindowFunction::Ntile => return self.tile(&args[0], index, running),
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
        running: &mut Running,
    ) -> Result<Value> {
        let frame = self.frame(call, place)?;
        let sliding = running.sliding.get_or_insert_with(|| Sliding::new(function));
        sliding.over(function, frame, |sum, index| {
            self.load(index)?;
            accumulate(sum, &call.args, call.filter.as_ref(), self.row, self.env)
        })
    }

    fn frame(&mut self, call: &WindowCall, place: Place) -> Result<Range<usize>> {
        Ok(self.edge(&call.frame.start, false, place)?..self.edge(&call.frame.end, true, place)?)
    }

    /// The frame's first row, or with `is_end` the row after its last.
    fn edge(&mut self, edge: &Edge, is_end: bool, place: Place) -> Result<usize> {
        let (count, past) = (self.store.rows(), usize::from(is_end));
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
                self.store.start_of(group)
            }
            Edge::Range { key, distance, shift } => {
                let args = [self.at(key, place.index)?, self.distance(distance)?];
                if args[0].is_null() {
                    return self.store.start_of(place.group + past);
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
        let (mut low, mut high) = (0, self.store.rows());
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
