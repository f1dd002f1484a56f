//! Running the subqueries that are still inside expressions.
//!
//! Each is planned once for an execution. An uncorrelated one is also run only once.

use std::sync::{Arc, OnceLock};

use daybook_value::{Result, SqlError, SqlState, Value};

use super::watch::are_small;
use super::{Halt, Row, project};
use crate::expr::{SubqueryKind, sorted_set};
use crate::plan::{Planned, Planner};
use crate::policy::Noted;
use crate::tree::Branch;
use crate::view::without_values;
use crate::{Comparison, Env, Expr, Subquery, with_stack};

/// Threads read it for every row, so it takes no lock.
#[derive(Default)]
pub(crate) struct SubqueryCache(OnceLock<Box<boxcar::Vec<Cached>>>);

struct Cached {
    id: u64,
    planned: OnceLock<Result<Planned>>,
    answer: OnceLock<Result<Arc<Answer>>>,
    /// The same, if it is small enough to outlive the execution.
    kept: Arc<OnceLock<Arc<Answer>>>,
}

/// An uncorrelated subquery's answer, if its execution comes to have one, for use afterwards.
pub(super) struct KeptAnswer(Arc<Subquery>, Arc<OnceLock<Arc<Answer>>>);

impl KeptAnswer {
    pub fn of(query: &Arc<Subquery>, env: &Env) -> Self {
        Self(Arc::clone(query), Arc::clone(&query.cached(env).kept))
    }

    /// Gives the answer to a new execution. Returns false if there is none.
    pub fn restore(&self, env: &Env) -> bool {
        self.1.get().is_some_and(|answer| {
            self.0.cached(env).answer.get_or_init(|| Ok(Arc::clone(answer))).is_ok()
        })
    }
}

enum Answer {
    Value(Value),
    /// The rows of an ANY over one column, sorted, so that a NULL is last.
    Set(Arc<[Value]>),
    /// The rows of an IN over several: those without a NULL, sorted, and the others.
    Rows {
        whole: Vec<Vec<Value>>,
        partial: Vec<Vec<Value>>,
    },
}

impl Answer {
    fn is_small(&self) -> bool {
        match self {
            Self::Value(value) => are_small([value]),
            Self::Set(set) => are_small(&set[..]),
            Self::Rows { whole, partial } => are_small(whole.iter().chain(partial).flatten()),
        }
    }
}

impl Subquery {
    fn cached<'e>(&self, env: &'e Env) -> &'e Cached {
        let all = env.subqueries.0.get_or_init(Box::default);
        let found = all.iter().map(|(_, cached)| cached).find(|cached| cached.id == self.id);
        // Two threads may both add one. That only repeats work.
        found.unwrap_or_else(|| {
            &all[all.push(Cached {
                id: self.id,
                planned: OnceLock::new(),
                answer: OnceLock::new(),
                kept: Arc::default(),
            })]
        })
    }

    /// A view's subquery meets rows that the view does not show.
    fn discreet(&self, error: SqlError) -> SqlError {
        if self.is_of_view { without_values(error) } else { error }
    }

    fn planned<'e>(&'e self, env: &'e Env) -> Result<&'e Planned> {
        if let Some(point) = &self.point {
            return Ok(point);
        }
        let plan = || {
            Planner::new(env)
                .beneath_fence(self.is_of_view || self.is_of_policy)
                .branch(Branch { node: self.node.clone(), outputs: self.outputs.clone() })
                .map_err(|error| self.discreet(error))
        };
        self.cached(env).planned.get_or_init(plan).as_ref().map_err(Clone::clone)
    }

    fn only_answer<'e>(&self, env: &'e Env) -> Result<&'e Answer> {
        let cached = self.cached(env);
        let run = || {
            let answer = Arc::new(self.answer(&[], env)?);
            if answer.is_small() {
                cached.kept.get_or_init(|| Arc::clone(&answer));
            }
            Ok(answer)
        };
        cached.answer.get_or_init(run).as_deref().map_err(Clone::clone)
    }

    pub(crate) fn estimated_rows(&self, env: &Env) -> Result<f64> {
        Ok(self.planned(env)?.step.rows)
    }

    /// For an uncorrelated IN, a sorted set for each column of the values that a match can have.
    pub(crate) fn columns(&self, env: &Env) -> Result<Vec<Arc<[Value]>>> {
        match self.only_answer(env)? {
            Answer::Set(set) => Ok(vec![Arc::clone(set)]),
            Answer::Rows { whole, .. } => {
                let column =
                    |place: usize| sorted_set(whole.iter().map(|row| row[place].clone()).collect());
                Ok((0..self.outputs.len()).map(column).collect())
            }
            Answer::Value(_) => Err(SqlError::internal("the subquery does not give a set")),
        }
    }

    /// False if it is an uncorrelated IN over several columns, and no row can match the operands
    /// that have not failed.
    pub(crate) fn may_have_row(&self, operands: &[Expr], row: &[Value], env: &Env) -> Result<bool> {
        let env = if self.is_of_policy { env.of_policies() } else { env };
        let answer = self.free.is_empty().then(|| self.only_answer(env));
        let Some(Ok(Answer::Rows { whole, .. })) = answer else { return Ok(true) };
        let values = operands.iter().map(|operand| operand.eval_or_failed(row, env));
        let values = values.collect::<Result<Vec<_>>>()?;
        let may_equal = |(own, other): (&Value, &Value)| own.as_failure().is_some() || own == other;
        Ok(whole.iter().any(|found| values.iter().zip(found).all(may_equal)))
    }

    pub(crate) fn eval(&self, operands: &[Expr], row: &[Value], env: &Env) -> Result<Value> {
        let env = if self.is_of_policy { env.of_policies() } else { env };
        let fresh;
        let answer = if self.free.is_empty() {
            self.only_answer(env)?
        } else {
            fresh = self.answer(row, env)?;
            &fresh
        };
        Ok(match (answer, self.kind) {
            (Answer::Set(set), SubqueryKind::Any(op)) => {
                any_of(op, &*operands[0].value(row, env)?, set).into()
            }
            (Answer::Set(set), _) => Value::Array(Arc::clone(set)),
            (Answer::Value(value), _) => value.clone(),
            (Answer::Rows { whole, partial }, _) => {
                row_in(&Expr::eval_all(operands, row, env)?, whole, partial).into()
            }
        })
    }

    fn answer(&self, outer: &[Value], env: &Env) -> Result<Answer> {
        if self.point.is_none() {
            env.check()?;
        }
        let planned = with_stack(|| self.planned(env))?;
        let occasion = self.is_of_policy.then(|| env.context.host.occasion()).flatten();
        match occasion.filter(|it| it.notes_lookups() && !env.is_noted) {
            Some(occasion) => {
                self.run(planned, outer, &env.noted_by(&Noted { reader: env.reader, occasion }))
            }
            None => self.run(planned, outer, env),
        }
    }

    fn run(
        &self,
        Planned { step, outputs }: &Planned,
        outer: &[Value],
        env: &Env,
    ) -> Result<Answer> {
        let mut row = Row::new(self.width);
        self.free.iter().for_each(|slot| row[slot.0] = outer[slot.0].clone());
        let most = match self.kind {
            SubqueryKind::Exists => 1,
            SubqueryKind::Scalar => 2,
            SubqueryKind::Array | SubqueryKind::Any(_) => usize::MAX,
        };
        let (mut values, mut rows) = (Vec::new(), 0);
        with_stack(|| {
            Halt::finish(project(step, outputs, &mut row, env, &mut |found| {
                values.extend(found.iter_mut().map(std::mem::take));
                rows += 1;
                if rows == most { Err(Halt::Enough) } else { Ok(()) }
            }))
            .map_err(|error| self.discreet(error))
        })?;
        Ok(match (self.kind, self.outputs.len()) {
            (SubqueryKind::Exists, _) => Answer::Value(Value::Bool(rows > 0)),
            (SubqueryKind::Scalar, _) if rows > 1 => {
                let message = "more than one row returned by a subquery used as an expression";
                return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message));
            }
            (SubqueryKind::Scalar, _) => Answer::Value(values.pop().unwrap_or_default()),
            (SubqueryKind::Array, _) => Answer::Value(values.into()),
            (SubqueryKind::Any(_), 1) => Answer::Set(sorted_set(values)),
            (SubqueryKind::Any(_), width) => {
                let (partial, mut whole): (_, Vec<_>) = values
                    .chunks(width)
                    .map(<[Value]>::to_vec)
                    .partition(|row| row.iter().any(Value::is_null));
                whole.sort_unstable();
                Answer::Rows { whole, partial }
            }
        })
    }
}

/// Runs the uncorrelated subqueries in `exprs` now, on this thread, which can still share out
/// their work. An error is kept until a row needs the subquery.
pub(super) fn run_ahead<'e>(exprs: impl IntoIterator<Item = &'e Expr>, env: &Env) {
    for term in exprs.into_iter().flat_map(Expr::terms) {
        if let Expr::Subquery { query, .. } = term
            && query.free.is_empty()
        {
            drop(query.only_answer(env));
        }
    }
}

/// `value op ANY (set)`. Unless `op` is `=`, only the least and the greatest item can matter.
fn any_of(op: Comparison, value: &Value, set: &[Value]) -> Option<bool> {
    let has_null = set.last().is_some_and(Value::is_null);
    let items = &set[..set.len() - usize::from(has_null)];
    let holds = match op {
        _ if value.is_null() => return set.is_empty().then_some(false),
        Comparison::Eq => items.binary_search(value).is_ok(),
        _ => items.first().into_iter().chain(items.last()).any(|item| op.holds(value.cmp(item))),
    };
    (holds || !has_null).then_some(holds)
}

fn row_in(values: &[Value], whole: &[Vec<Value>], partial: &[Vec<Value>]) -> Option<bool> {
    let has_null = values.iter().any(Value::is_null);
    if !has_null && whole.binary_search_by(|row| row.as_slice().cmp(values)).is_ok() {
        return Some(true);
    }
    let may_equal = |row: &Vec<Value>| {
        row.iter().zip(values).all(|(a, b)| a.is_null() || b.is_null() || a == b)
    };
    let is_unknown = partial.iter().any(may_equal) || has_null && whole.iter().any(may_equal);
    (!is_unknown).then_some(false)
}
