//! Refusing a question about a span of history that the horizon has cut.
//!
//! A bound on `_position` or `_time` is tried on the horizon's own entry. The span is cut if it
//! ends before that entry, or if it has a start, and that start is not after it.

use std::cmp::Ordering;

use daybook_format::Position;
use daybook_value::{Result, SqlError, SqlState, Type, Value};

use crate::tree::{Scan, Versions};
use crate::{Comparison, Env, Expr, Slots, Test};

/// The conditions on one scan of `history()` that may bound its positions.
#[derive(Clone, Debug, Default)]
pub(crate) struct AskedSpan(Vec<Expr>);

/// One stretch that conditions allow, as seen from the horizon. Of two that must both hold, the
/// greater decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stretch {
    /// It starts wherever the retained history does.
    Open,
    Cut,
    /// It is wholly after the horizon, or empty.
    Retained,
}

/// A set of stretches, any of which a row may be in.
type Stretches = std::collections::BTreeSet<Stretch>;

impl AskedSpan {
    pub fn of(scan: &Scan, conditions: &[Expr]) -> Self {
        let stamp: Slots = [scan.slots.position(), scan.slots.time()].into();
        let asked = conditions.iter().filter(|_| scan.versions == Versions::History);
        Self(asked.filter(|condition| condition.reads_any(&stamp)).cloned().collect())
    }

    pub fn check(&self, scan: &Scan, env: &Env) -> Result<()> {
        let horizon = env.reader.horizon();
        if self.0.is_empty() || horizon == Position::ORIGIN {
            return Ok(());
        }
        let mut row = vec![Value::Null; scan.slots.first + scan.slots.width()];
        row[scan.slots.position().0] = Value::Int(horizon.get() as i64);
        row[scan.slots.time().0] = env.reader.stamp(horizon)?.time.into();
        if !(Horizon { scan, row, env }).all(&self.0).contains(&Stretch::Cut) {
            return Ok(());
        }
        let message = format!(
            "the versions of \"{}\" up to position {horizon}, the retention horizon, have expired",
            scan.table.name
        );
        Err(SqlError::new(SqlState::BEFORE_HORIZON, message).with_hint(format!(
            "Ask for _position > {horizon}, or give no start to see all that is retained."
        )))
    }
}

struct Horizon<'a> {
    scan: &'a Scan,
    /// With the horizon's position and time in the scan's slots.
    row: Vec<Value>,
    env: &'a Env<'a>,
}

impl Horizon<'_> {
    fn all(&self, conditions: &[Expr]) -> Stretches {
        conditions.iter().fold([Stretch::Open].into(), |so_far, condition| {
            let next = self.stretches(condition);
            itertools::iproduct!(so_far, &next).map(|(a, b)| a.max(*b)).collect()
        })
    }

    fn stretches(&self, condition: &Expr) -> Stretches {
        let each = |term: &Expr, op, values: &[Value]| {
            let at = self.at_horizon(term)?;
            Some(values.iter().map(|value| stretch(&at, op, value)).collect())
        };
        let bound = |term, op, value| {
            self.at_horizon(term).and_then(|_| each(term, op, &[self.fixed(value)?]))
        };
        let found = match condition {
            Expr::Tentative(inner) => return self.stretches(inner),
            Expr::And(parts) => return self.all(parts),
            Expr::Or(parts) => return parts.iter().flat_map(|part| self.stretches(part)).collect(),
            Expr::Compare { op, left, right } if *op != Comparison::NotEq => {
                bound(left, *op, right).or_else(|| bound(right, op.flipped(), left))
            }
            Expr::In { input, set, is_written: true } => each(input, Comparison::Eq, set),
            Expr::Quantified { test: Test::Compare(Comparison::Eq), all: false, input, array } => {
                self.fixed(array).and_then(|array| each(input, Comparison::Eq, array.as_array()?))
            }
            _ => None,
        };
        found.unwrap_or_else(|| [Stretch::Open].into())
    }

    /// The value of an expression that is the same for every row.
    fn fixed(&self, expr: &Expr) -> Option<Value> {
        (expr.slots().is_empty() && !expr.is_volatile()).then(|| expr.eval(&[], self.env).ok())?
    }

    fn at_horizon(&self, term: &Expr) -> Option<Value> {
        self.rises_with_position(term).then(|| term.eval(&self.row, self.env).ok())?
    }

    fn rises_with_position(&self, term: &Expr) -> bool {
        match term {
            Expr::Slot(slot) => [self.scan.slots.position(), self.scan.slots.time()].contains(slot),
            Expr::Cast { cast, input } => {
                let keeps_order = cast.to.is_integer()
                    || matches!(
                        cast.to,
                        Type::Numeric(_) | Type::Date | Type::Timestamp(_) | Type::TimestampTz(_)
                    );
                keeps_order && self.rises_with_position(input)
            }
            Expr::Call { function, args }
                if ["date_trunc", "timezone"].contains(&function.name) =>
            {
                args[0].slots().is_empty() && self.rises_with_position(&args[1])
            }
            _ => false,
        }
    }
}

/// What `term op value` allows, where `at` is the term's value at the horizon.
fn stretch(at: &Value, op: Comparison, value: &Value) -> Stretch {
    let (has_start, ordering) = (!op.holds(Ordering::Less), at.cmp(value));
    match (has_start, op.holds(ordering)) {
        _ if value.is_null() => Stretch::Retained,
        (true, false) if ordering.is_le() => Stretch::Retained,
        (false, true) => Stretch::Open,
        _ => Stretch::Cut,
    }
}
