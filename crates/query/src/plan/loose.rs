//! Limits on a key's column that a condition implies. The condition is still tested on each row.

use daybook_value::{Cast, Coercion, Date, Value};

use super::path::is_fixed;
use crate::{Comparison, Env, Expr, Slot, Slots};

#[derive(Clone, Debug)]
pub(crate) struct LooseBound {
    pub op: Comparison,
    pub value: Expr,
    /// To the column's type, from the finer one that the comparison is in.
    rounding: Cast,
}

impl LooseBound {
    /// From a comparison that casts the column.
    pub(super) fn on(slot: Slot, condition: &Expr, own: &Slots) -> Vec<Self> {
        let Expr::Compare { op, left, right } = condition else {
            return Vec::new();
        };
        let mut bounds = Vec::new();
        for (side, op, value) in [(left, *op, right), (right, op.flipped(), left)] {
            let Some((_, cast)) = side.as_widened_slot().filter(|it| it.0 == slot) else {
                continue;
            };
            let rounding = Cast::resolve(cast.to, cast.from, Coercion::Assignment)
                .expect("each finer type can be assigned to the coarser");
            let ops: &[_] = match op {
                _ if !is_fixed(value, own) || value.has_correlated_subquery() => &[],
                Comparison::Lt | Comparison::LtEq => &[Comparison::LtEq],
                Comparison::Gt | Comparison::GtEq => &[Comparison::GtEq],
                Comparison::Eq => &[Comparison::GtEq, Comparison::LtEq],
                Comparison::NotEq => &[],
            };
            let bound = |&op| Self { op, value: Expr::clone(value), rounding: rounding.clone() };
            bounds.extend(ops.iter().map(bound));
        }
        bounds
    }

    /// `None` if there is no limit for this row.
    pub(super) fn limit(&self, row: &[Value], env: &Env) -> Option<Value> {
        let value = self.value.eval(row, env).ok()?;
        let has_zone = matches!(value, Value::TimestampTz(_));
        Some(match self.rounding.apply(value, env.context.settings).ok()? {
            // Where clocks change, a date's midnight can fall on the day before or after.
            Value::Date(date) if has_zone && date.is_finite() => {
                Value::Date(Date(date.0 + if self.op == Comparison::LtEq { 1 } else { -1 }))
            }
            rounded => rounded,
        })
    }
}
