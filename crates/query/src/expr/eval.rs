//! The one evaluator, for queries and writes alike.

use std::borrow::Cow;
use std::cmp::Ordering;

use daybook_value::{Function, Result, SqlError, SqlState, Timestamp, Type, Value};
use smallvec::SmallVec;

use super::{Comparison, Constant, Expr, Test, may_pass, raised};
use crate::Env;
use crate::limits::RowBytes;

/// Whether a row passes every condition. They are tried in order, until one does not hold.
#[inline]
pub(crate) fn all_true(conditions: &[Expr], row: &[Value], env: &Env) -> Result<bool> {
    for condition in conditions {
        if !condition.is_true(row, env)? {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Expr {
    /// `row` must reach as far as the last of [`Expr::slots`].
    #[inline]
    pub fn eval(&self, row: &[Value], env: &Env) -> Result<Value> {
        match self.at_hand(row) {
            Some(value) => Ok(value.clone()),
            None => self.compute(row, env),
        }
    }

    /// Like [`Expr::eval`], without copying a value that is already there.
    #[inline(always)]
    pub fn value<'a>(&'a self, row: &'a [Value], env: &Env) -> Result<Cow<'a, Value>> {
        match self.at_hand(row) {
            Some(value) => Ok(Cow::Borrowed(value)),
            None => self.compute(row, env).map(Cow::Owned),
        }
    }

    #[inline]
    pub fn is_true(&self, row: &[Value], env: &Env) -> Result<bool> {
        Ok(self.truth(row, env)? == Some(true))
    }

    #[inline(always)]
    pub(super) fn at_hand<'a>(&'a self, row: &'a [Value]) -> Option<&'a Value> {
        match self {
            Self::Slot(slot) => Some(&row[slot.0]).filter(|it| it.as_failure().is_none()),
            Self::Const(Constant(value)) => Some(value),
            _ => None,
        }
    }

    /// Its value for a comparison with `other`.
    #[inline(always)]
    pub(super) fn side<'a>(
        &'a self,
        other: &Self,
        row: &'a [Value],
        env: &Env,
    ) -> Result<Cow<'a, Value>> {
        let stand_in = |error| self.beyond_timestamps(error, other, row, env).map(Cow::Owned);
        self.value(row, env).or_else(stand_in)
    }

    /// A date or a local time that no timestamp can hold still compares with them all, as in PostgreSQL.
    #[cold]
    fn beyond_timestamps(
        &self,
        error: SqlError,
        other: &Self,
        row: &[Value],
        env: &Env,
    ) -> Result<Value> {
        let is_beyond = error.code == SqlState::DATETIME_FIELD_OVERFLOW;
        let Some((input, cast)) = self.as_widened_time().filter(|_| is_beyond) else {
            return Err(error);
        };
        let is_early = match input.eval(row, env)? {
            Value::Date(date) => date.0 < 0,
            Value::Timestamp(time) => time.0 < 0,
            _ => return Err(error),
        };
        // Two such values could not be told apart.
        if other.as_widened_time().is_some()
            && let Err(its_own) = other.eval(row, env)
        {
            return Err(if its_own.is_passing() { its_own } else { error });
        }
        let time = Timestamp(if is_early { i64::MIN + 1 } else { i64::MAX - 1 });
        let has_zone = matches!(cast.to, Type::TimestampTz(_));
        Ok(if has_zone { Value::TimestampTz(time) } else { Value::Timestamp(time) })
    }

    /// A boolean expression's value, where `None` is NULL.
    pub fn truth(&self, row: &[Value], env: &Env) -> Result<Option<bool>> {
        match self {
            Self::Compare { op, left, right } => {
                let compare = |left: &Value, right: &Value| match (left, right) {
                    (Value::Int(left), Value::Int(right)) => Some(op.holds(left.cmp(right))),
                    (Value::Date(left), Value::Date(right)) => Some(op.holds(left.cmp(right))),
                    (Value::Text(left), Value::Text(right)) if *op == Comparison::Eq => {
                        Some(left == right)
                    }
                    (Value::Null, _) | (_, Value::Null) => None,
                    _ => Some(op.holds(left.cmp(right))),
                };
                Ok(match (left.at_hand(row), right.at_hand(row)) {
                    (Some(left), Some(right)) => compare(left, right),
                    _ => compare(&*left.side(right, row, env)?, &*right.side(left, row, env)?),
                })
            }
            Self::And(parts) => decide(false, parts.iter().map(|part| part.truth(row, env))),
            Self::Or(parts) => decide(true, parts.iter().map(|part| part.truth(row, env))),
            Self::Not(input) => Ok(input.truth(row, env)?.map(|truth| !truth)),
            Self::IsNull(input) => Ok(Some(input.value(row, env)?.is_null())),
            Self::Same(left, right) => Ok(Some(left.value(row, env)? == right.value(row, env)?)),
            Self::In { input, set, .. } => Ok(is_in(&*input.value(row, env)?, set)),
            Self::Quantified { test, all, input, array } => {
                quantify(test, *all, &*input.value(row, env)?, &*array.value(row, env)?, env)
            }
            Self::Tentative(condition) => {
                may_pass(std::slice::from_ref(condition), (row, &mut None), env).map(Some)
            }
            _ => Ok(self.value(row, env)?.as_bool()),
        }
    }

    fn compute(&self, row: &[Value], env: &Env) -> Result<Value> {
        match self {
            Self::Slot(slot) => match &row[slot.0] {
                Value::Failed(failure) => Err(raised(failure)),
                value => Ok(value.clone()),
            },
            Self::Const(Constant(value)) => Ok(value.clone()),
            Self::Param(index) => env.params.get(*index).cloned().ok_or_else(|| no_value(*index)),
            Self::Cast { cast, input } => cast.apply(input.eval(row, env)?, env.context.settings),
            Self::Call { function, args } => call(function, args, row, env),
            Self::Host { function, args, .. } => {
                crate::policy::call(function.id, &Self::eval_all(args, row, env)?, env)
            }
            Self::Case(parts) => choose(parts, row, env)?.eval(row, env),
            Self::Coalesce(args) => {
                let mut values = args.iter().map(|arg| arg.eval(row, env));
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))
            }
            Self::Extreme { wanted, args } => extreme(*wanted, args, row, env),
            Self::Array(items) => Self::eval_all(items, row, env).map(Value::from),
            Self::Subquery { query, operands } => query.eval(operands, row, env),
            Self::Failing(term) => term.eval(row, env),
            Self::Let { name, value, body } => {
                let (value, mut body) = (Self::constant(value.eval(row, env)?), body.clone());
                body.replace(&mut |term| (*term == Self::Held(*name)).then(|| value.clone()));
                body.eval(row, env)
            }
            Self::Held(_) => Err(SqlError::internal("a held value is used outside its expression")),
            Self::Horizon => crate::history::horizon(env),
            Self::Compare { .. }
            | Self::And(_)
            | Self::Or(_)
            | Self::Not(_)
            | Self::IsNull(_)
            | Self::Same(..)
            | Self::In { .. }
            | Self::Quantified { .. }
            | Self::Tentative(_) => self.truth(row, env).map(Value::from),
        }
    }

    pub fn eval_all(exprs: &[Self], row: &[Value], env: &Env) -> Result<Vec<Value>> {
        let mut bytes = RowBytes::default();
        exprs.iter().map(|expr| bytes.add(expr.eval(row, env)?)).collect()
    }
}

#[inline]
fn call(function: &Function, args: &[Expr], row: &[Value], env: &Env) -> Result<Value> {
    let settings = env.context.settings;
    match args {
        [only] => function.apply(std::slice::from_ref(&*only.value(row, env)?), settings),
        [left, right] => function.apply(&[left.eval(row, env)?, right.eval(row, env)?], settings),
        _ => call_with_list(function, args, row, env),
    }
}

#[inline(never)]
fn call_with_list(function: &Function, args: &[Expr], row: &[Value], env: &Env) -> Result<Value> {
    let (mut bytes, mut values) =
        (RowBytes::default(), SmallVec::<[Value; 4]>::with_capacity(args.len()));
    for arg in args {
        values.push(bytes.add(arg.eval(row, env)?)?);
    }
    function.apply(&values, env.context.settings)
}

/// Three-valued OR if `decisive` is true, AND if it is false.
#[inline]
fn decide(
    decisive: bool,
    truths: impl Iterator<Item = Result<Option<bool>>>,
) -> Result<Option<bool>> {
    let mut outcome = Some(!decisive);
    for truth in truths {
        match truth? {
            Some(truth) if truth == decisive => return Ok(Some(decisive)),
            Some(_) => {}
            None => outcome = None,
        }
    }
    Ok(outcome)
}

fn is_in(value: &Value, set: &[Value]) -> Option<bool> {
    match set.last() {
        None => Some(false),
        Some(_) if value.is_null() => None,
        Some(_) if set.binary_search(value).is_ok() => Some(true),
        Some(last) => (!last.is_null()).then_some(false),
    }
}

#[inline(never)]
fn quantify(
    test: &Test,
    all: bool,
    value: &Value,
    array: &Value,
    env: &Env,
) -> Result<Option<bool>> {
    let Some(items) = array.as_array() else { return Ok(None) };
    daybook_value::interrupt::spend(items.len())?;
    let truths = items.iter().map(|item| match test {
        Test::Compare(_) if value.is_null() || item.is_null() => Ok(None),
        Test::Compare(op) => Ok(Some(op.holds(value.cmp(item)))),
        Test::Call(function) => {
            Ok(function.apply(&[value.clone(), item.clone()], env.context.settings)?.as_bool())
        }
    });
    decide(!all, truths)
}

fn choose<'a>(mut parts: &'a [Expr], row: &[Value], env: &Env) -> Result<&'a Expr> {
    while let [condition, result, rest @ ..] = parts {
        if condition.is_true(row, env)? {
            return Ok(result);
        }
        parts = rest;
    }
    Ok(&parts[0])
}

#[inline(never)]
fn extreme(wanted: Ordering, args: &[Expr], row: &[Value], env: &Env) -> Result<Value> {
    let mut best = Value::Null;
    for arg in args {
        let value = arg.eval(row, env)?;
        if !value.is_null() && (best.is_null() || value.cmp(&best) == wanted) {
            best = value;
        }
    }
    Ok(best)
}

#[cold]
fn no_value(index: usize) -> SqlError {
    SqlError::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter ${}", index + 1))
}
