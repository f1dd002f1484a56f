//! Errors that wait until a finished row needs them, so that no plan decides whether a query fails.
//!
//! A value that cannot be worked out is a [`Value::Failed`], and reading it gives its error again.
//! A row that no condition rejects, and on which one fails, goes on with that error as its *doubt*.
//! So conditions may be tested in any order, and on rows that another plan would never have read.

use std::sync::Arc;

use daybook_value::{Result, SqlError, SqlState, Value};

use super::Expr;
use crate::Env;

pub(crate) type Failure = Arc<SqlError>;

/// Why it is not known whether a row belongs where it is.
pub(crate) type Doubt = Option<Failure>;

enum Verdict {
    Holds,
    /// It is false or NULL, whatever its failed parts might have been.
    Rejects,
    Failed(Failure),
}

/// Keeps an error that values alone can give. One that tells of the node's state is raised.
#[cold]
pub(crate) fn defer(error: SqlError) -> Result<Failure> {
    let is_of_values = matches!(&error.code.as_str()[..2], "0A" | "21" | "22" | "23" | "3F" | "42")
        || matches!(
            error.code,
            SqlState::BEYOND_COMMIT
                | SqlState::BEFORE_HORIZON
                | SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
        );
    if is_of_values { Ok(Arc::new(error)) } else { Err(error) }
}

#[inline]
pub(crate) fn or_failed(value: Result<Value>) -> Result<Value> {
    value.or_else(|error| defer(error).map(Value::Failed))
}

#[cold]
pub(crate) fn raised(failure: &Failure) -> SqlError {
    SqlError::clone(failure)
}

/// Whether no condition rejects the row. The first that fails gives it a doubt, unless it has one.
#[inline]
pub(crate) fn may_pass(
    conditions: &[Expr],
    (row, doubt): (&[Value], &mut Doubt),
    env: &Env,
) -> Result<bool> {
    for condition in conditions {
        // Nothing with effects is run for a doubtful row, which may be one that a view hides.
        if doubt.is_some() && condition.is_volatile() {
            continue;
        }
        match condition.verdict(row, env)? {
            Verdict::Holds => {}
            Verdict::Rejects => return Ok(false),
            Verdict::Failed(failure) => _ = doubt.get_or_insert(failure),
        }
    }
    Ok(true)
}

impl Expr {
    /// Whether a finished row passes every condition. It fails only if none of them rejects it.
    #[inline]
    pub fn all_hold(conditions: &[Self], row: &[Value], env: &Env) -> Result<bool> {
        let mut doubt = None;
        let passes = may_pass(conditions, (row, &mut doubt), env)?;
        doubt.filter(|_| passes).map_or(Ok(passes), |failure| Err(raised(&failure)))
    }

    #[inline]
    pub(crate) fn eval_or_failed(&self, row: &[Value], env: &Env) -> Result<Value> {
        match self {
            Self::Slot(slot) => Ok(row[slot.0].clone()),
            _ => self.eval(row, env).or_else(|error| self.defer(error).map(Value::Failed)),
        }
    }

    /// As [`defer`], but a value that is too large can wait too. A subquery's want of memory cannot,
    /// nor can a lack that others have caused.
    #[cold]
    pub(crate) fn defer(&self, error: SqlError) -> Result<Failure> {
        let is_of_size = error.code == SqlState::PROGRAM_LIMIT_EXCEEDED
            && !error.is_passing()
            && !self.has_subquery();
        if is_of_size { Ok(Arc::new(error)) } else { defer(error) }
    }

    #[inline]
    fn verdict(&self, row: &[Value], env: &Env) -> Result<Verdict> {
        let holds = match self {
            Self::And(parts) => return verdict_of_all(parts, false, row, env),
            Self::Or(parts) => return verdict_of_all(parts, true, row, env),
            Self::Compare { op, left, right }
                if left.at_hand(row).is_none() || right.at_hand(row).is_none() =>
            {
                match (left.side(right, row, env), right.side(left, row, env)) {
                    (Ok(side), _) | (_, Ok(side)) if side.is_null() => Ok(false),
                    (Ok(left), Ok(right)) => Ok(op.holds(left.cmp(&right))),
                    (Err(error), _) | (_, Err(error)) => Err(error),
                }
            }
            _ => self.is_true(row, env),
        };
        match holds {
            Ok(true) => Ok(Verdict::Holds),
            Ok(false) => Ok(Verdict::Rejects),
            Err(error) => self.verdict_after(error, row, env),
        }
    }

    /// An `IN` may be run as a join, where a failed operand counts only beside a row that could match.
    #[cold]
    fn verdict_after(&self, error: SqlError, row: &[Value], env: &Env) -> Result<Verdict> {
        let failure = self.defer(error)?;
        let may_match = match self {
            Self::In { set, .. } => set.first().is_some_and(|least| !least.is_null()),
            Self::Subquery { query, operands } => query.may_have_row(operands, row, env)?,
            _ => true,
        };
        Ok(if may_match { Verdict::Failed(failure) } else { Verdict::Rejects })
    }
}

/// OR if `any_will_do`, and otherwise AND.
fn verdict_of_all(parts: &[Expr], any_will_do: bool, row: &[Value], env: &Env) -> Result<Verdict> {
    let mut outcome = if any_will_do { Verdict::Rejects } else { Verdict::Holds };
    for part in parts {
        let has_failed = matches!(outcome, Verdict::Failed(_));
        if has_failed && part.is_volatile() {
            continue;
        }
        match (part.verdict(row, env)?, any_will_do) {
            (decisive @ Verdict::Holds, true) | (decisive @ Verdict::Rejects, false) => {
                return Ok(decisive);
            }
            (failed @ Verdict::Failed(_), _) if !has_failed => outcome = failed,
            _ => {}
        }
    }
    Ok(outcome)
}
