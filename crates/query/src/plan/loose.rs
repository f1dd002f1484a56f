//! Limits on a key's column that a condition implies. The condition is still tested on each row.

use std::cmp::Ordering;

use daybook_value::{Cast, Coercion, Date, Value};

use super::path::{MOST_ARMS, bound_on, is_fixed};
use crate::{Comparison, Env, Expr, Slot, Slots};

#[derive(Clone, Debug)]
pub(crate) struct LooseBound {
    pub op: Comparison,
    pub value: Expr,
    /// To the column's type, if the comparison is in a finer one.
    rounding: Option<Cast>,
}

impl LooseBound {
    /// From a comparison that casts the column, or from an OR.
    pub(super) fn on(slot: Slot, condition: &Expr, own: &Slots) -> Vec<Self> {
        let (op, left, right) = match condition {
            Expr::Compare { op, left, right } => (op, left, right),
            Expr::Or(arms) if arms.len() <= MOST_ARMS && !condition.is_volatile() => {
                let sides = [Ordering::Less, Ordering::Greater].into_iter();
                return sides.filter_map(|side| Self::of_arms(slot, arms, side, own)).collect();
            }
            _ => return Vec::new(),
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
            let rounding = Some(rounding);
            let bound = |&op| Self { op, value: Expr::clone(value), rounding: rounding.clone() };
            bounds.extend(ops.iter().map(bound));
        }
        bounds
    }

    /// The widest of the arms' own limits on one side, if each has one. So a page that is asked for
    /// with `day > $1 OR day = $1 AND id > $2` starts at that day.
    fn of_arms(slot: Slot, arms: &[Expr], side: Ordering, own: &Slots) -> Option<Self> {
        let limit = |arm: &Expr| {
            let terms = if let Expr::And(terms) = arm { terms } else { std::slice::from_ref(arm) };
            let mut bounds = terms.iter().filter_map(|term| bound_on(slot, term, own));
            let (_, value) = bounds.find(|(op, value)| !op.holds(side) && !value.has_subquery())?;
            Some(value.clone())
        };
        let mut args: Vec<_> = arms.iter().map(limit).collect::<Option<_>>()?;
        args.dedup();
        // It passes over a NULL, as it should: that arm has no rows.
        let value =
            if args.len() == 1 { args.remove(0) } else { Expr::Extreme { wanted: side, args } };
        let op = if side == Ordering::Less { Comparison::GtEq } else { Comparison::LtEq };
        Some(Self { op, value, rounding: None })
    }

    /// `None` if there is no limit for this row.
    pub(super) fn limit(&self, row: &[Value], env: &Env) -> Option<Value> {
        let value = self.value.eval(row, env).ok()?;
        let Some(rounding) = &self.rounding else { return Some(value) };
        let has_zone = matches!(value, Value::TimestampTz(_));
        Some(match rounding.apply(value, env.context.settings).ok()? {
            // Where clocks change, a date's midnight can fall on the day before or after.
            Value::Date(date) if has_zone && date.is_finite() => {
                Value::Date(Date(date.0 + if self.op == Comparison::LtEq { 1 } else { -1 }))
            }
            rounded => rounded,
        })
    }
}
