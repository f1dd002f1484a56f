//! One group's running state.

use std::sync::Arc;

use super::Kind;
use super::collection::Collection;
use super::moments::{ExactMoments, FloatMoments, Statistic};
use crate::cast::{fit_integer, narrow_float};
use crate::functions::call::Arg;
use crate::{Context, Interval, Numeric, OwnZone, Result, SqlError, Type, Value};

/// One group's running state.
#[derive(Clone, Debug)]
pub struct Accumulator {
    kind: Kind,
    /// The rows that were not skipped for being NULL.
    count: i64,
    state: State,
}

#[derive(Clone, Debug)]
enum State {
    /// The result so far, or for a mean, the sum.
    Value(Value),
    Exact(Box<ExactMoments>),
    Float(FloatMoments),
    /// Wider than an interval, so that overflow cannot depend on the order of the rows.
    Interval(Box<[i128; 3]>),
    Collection(Box<Collection>),
    Failed(Arc<SqlError>),
}

impl Accumulator {
    pub(super) fn new(kind: Kind, zone: &OwnZone) -> Self {
        let state = match kind {
            Kind::Exact(Statistic::Spread { .. }) => State::Exact(Box::default()),
            Kind::Float(Statistic::Spread { .. }) => State::Float(FloatMoments::default()),
            Kind::IntervalSum | Kind::IntervalMean => State::Interval(Box::default()),
            Kind::Collect(shape) => {
                State::Collection(Box::new(Collection::new(shape, zone.clone())))
            }
            _ => State::Value(Value::Null),
        };
        Self { kind, count: 0, state }
    }

    /// Adds one row's arguments. NULLs are handled here.
    #[inline]
    pub fn update(&mut self, mut args: &[Value], context: &Context) -> Result<()> {
        match (&mut self.state, args.first()) {
            (State::Collection(collection), _) => return collection.push(args, context),
            (State::Failed(_), _) | (_, Some(Value::Null)) => return Ok(()),
            (_, None) => {}
            (State::Value(so_far), Some(value)) => combine(self.kind, so_far, value)?,
            (State::Exact(moments), Some(value)) => moments.push(&exact(value)?)?,
            (State::Float(moments), _) => moments.push(f64::read(&mut args)?, self.count)?,
            (State::Interval(sum), _) => add_parts(sum, Interval::read(&mut args)?.parts()),
        }
        self.count += 1;
        Ok(())
    }

    /// Makes its result a [`Value::Failed`], whatever else is added.
    pub fn fail(&mut self, error: Arc<SqlError>) {
        if !matches!(&self.state, State::Failed(known) if known.goes_before(&error)) {
            self.state = State::Failed(error);
        }
    }

    /// Adds the rows that `later` saw.
    pub fn merge(&mut self, later: Self) -> Result<()> {
        match (&mut self.state, later.state) {
            (_, State::Failed(error)) => self.fail(error),
            (State::Failed(_), _) | (State::Value(_), State::Value(Value::Null)) => {}
            (State::Value(so_far), State::Value(value)) => combine(self.kind, so_far, &value)?,
            (State::Exact(moments), State::Exact(other)) => moments.merge(&other)?,
            (State::Float(moments), State::Float(other)) => {
                moments.merge(self.count, other, later.count)?
            }
            (State::Interval(sum), State::Interval(other)) => add_parts(sum, *other),
            (State::Collection(collection), State::Collection(other)) => {
                collection.merge(*other)?
            }
            _ => return Err(SqlError::internal("merged the states of different aggregates")),
        }
        self.count += later.count;
        Ok(())
    }

    /// The state as two values, for [`Accumulator::restore`].
    ///
    /// # Panics
    ///
    /// If the aggregate is `order_dependent`.
    pub fn save(&self) -> [Value; 2] {
        let state = match &self.state {
            State::Value(value) => value.clone(),
            State::Failed(error) => Value::Failed(Arc::clone(error)),
            State::Exact(moments) => {
                Value::Array([moments.sum.clone().into(), moments.squares.clone().into()].into())
            }
            State::Interval(sum) => Value::bytes(sum.map(i128::to_le_bytes).as_flattened()),
            State::Float(_) | State::Collection(_) => panic!("{:?} is fed in order", self.kind),
        };
        [Value::Int(self.count), state]
    }

    /// Takes the state that another of the same aggregate saved.
    pub fn restore(&mut self, saved: [Value; 2]) -> Result<()> {
        let wrong = || SqlError::internal("restored the state of a different aggregate");
        let [count, state] = saved;
        self.count = count.as_int().ok_or_else(wrong)?;
        match (&mut self.state, state) {
            (state, Value::Failed(error)) => *state = State::Failed(error),
            (State::Value(so_far), value) => *so_far = value,
            (State::Exact(moments), Value::Array(ref both)) if let [sum, squares] = &**both => {
                **moments = ExactMoments { sum: exact(sum)?, squares: exact(squares)? }
            }
            (State::Interval(sum), Value::Bytes(bytes)) if let [a, b, c] = *bytes.as_chunks().0 => {
                **sum = [a, b, c].map(i128::from_le_bytes)
            }
            _ => return Err(wrong()),
        }
        Ok(())
    }

    /// The result so far; a window may go on updating afterwards.
    pub fn finish(&self) -> Result<Value> {
        let count = self.count;
        Ok(match (&self.state, self.kind) {
            (State::Failed(error), _) => Value::Failed(Arc::clone(error)),
            (_, Kind::Count) => Value::Int(count),
            (State::Collection(collection), _) => collection.finish()?,
            _ if count == 0 => Value::Null,
            (State::Value(Value::Numeric(sum)), Kind::SmallSum) => {
                fit_integer(sum.small(), Type::Int8)?
            }
            (State::Value(sum), Kind::Exact(Statistic::Sum)) => exact(sum)?.into(),
            (State::Value(sum), Kind::Exact(_)) => exact(sum)?.divided_by(&count.into())?.into(),
            (State::Value(Value::Float8(sum)), Kind::Float(Statistic::Mean)) => {
                ((0.0 + sum) / count as f64).into()
            }
            (State::Value(value), _) => value.clone(),
            (State::Exact(moments), Kind::Exact(statistic)) => {
                moments.spread(statistic, count)?.into()
            }
            (State::Float(moments), Kind::Float(statistic)) => {
                moments.spread(statistic, count).into()
            }
            (State::Interval(sum), kind) => {
                let sum = Interval::checked(sum[0], sum[1], sum[2])?;
                if kind == Kind::IntervalSum {
                    sum
                } else {
                    sum.scaled(|part| part / count as f64)?
                }
                .into()
            }
            _ => return Err(SqlError::internal("an aggregate has the wrong state")),
        })
    }
}

#[inline]
fn exact(value: &Value) -> Result<Numeric> {
    match value {
        Value::Int(number) => Ok((*number).into()),
        Value::Numeric(number) => Ok(number.clone()),
        _ => Err(value.mistyped("numeric")),
    }
}

fn add_parts(sum: &mut [i128; 3], parts: [i128; 3]) {
    sum.iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
}

/// Folds `value`, which is not NULL, into `so_far`, which is NULL at first.
#[inline]
fn combine(kind: Kind, so_far: &mut Value, value: &Value) -> Result<()> {
    let float = |value| f64::read(&mut std::slice::from_ref(value));
    *so_far = match (kind, &*so_far, value) {
        (Kind::Count, ..) => return Ok(()),
        (Kind::Float(_), Value::Null, _) => float(value)?.into(),
        (_, Value::Null, _) => value.clone(),
        (Kind::SmallSum | Kind::Exact(_), Value::Int(a), Value::Int(b))
            if let Some(sum) = a.checked_add(*b) =>
        {
            sum.into()
        }
        (Kind::SmallSum | Kind::Exact(_), ..) => exact(so_far)?.plus(&exact(value)?)?.into(),
        (Kind::Min | Kind::Max, ..) => {
            // Of equal values, such as 1.0 and 1.00, the choice must not depend on the order.
            let order = if kind == Kind::Max { value.cmp(so_far) } else { (*so_far).cmp(value) };
            if order.then_with(|| value.cmp_spelling(so_far)).is_le() {
                return Ok(());
            }
            value.clone()
        }
        (Kind::BitAnd, Value::Int(a), Value::Int(b)) => (a & b).into(),
        (Kind::BitOr, Value::Int(a), Value::Int(b)) => (a | b).into(),
        (Kind::Float4Sum, ..) => narrow_float(float(so_far)? + float(value)?)?.into(),
        _ => crate::functions::float::sum(float(so_far)?, float(value)?)?.into(),
    };
    Ok(())
}
