//! Refusing a question about a span of history that the horizon has cut.
//!
//! A bound on a version's stamp is tried on the horizon's own entry. The span is cut if it ends
//! before that entry, or if it has a start, and that start is not after it. Any other comparison of
//! a stamp with constants counts as cut, unless a bound beside it keeps it after the horizon.

mod contents;
mod floor;
mod term;

use std::cmp::Ordering;
use std::collections::BTreeSet;

use daybook_format::Position;
use daybook_value::{Result, SqlError, SqlState, Value};

pub(crate) use self::contents::Contents;
pub use self::floor::Floor;
pub(crate) use self::term::{Term, is_from_stamps, stamp_slots};
use self::term::{Trend, gives_stamps, trend};
use crate::expr::SubqueryKind;
use crate::tree::Scan;
use crate::{Comparison, Env, Expr, TableSlots, Test};

/// One stretch that conditions allow, as seen from the horizon. Of two that must both hold, the
/// greater decides.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stretch {
    /// It starts wherever the retained history does.
    Open,
    /// It has only records' last versions, or those that outlast the horizon.
    Lasting,
    Cut,
    /// It is wholly after the horizon, or empty.
    Retained,
}

/// A set of stretches, any of which a row may be in.
type Stretches = BTreeSet<Stretch>;

pub(crate) fn check(scan: &Scan, env: &Env) -> Result<()> {
    if scan.asked.is_empty() || env.reader.horizon() == Position::ORIGIN {
        return Ok(());
    }
    let mut so_far = [Stretch::Open].into();
    for conditions in scan.asked.iter().rev() {
        so_far = both(so_far, &Question { slots: scan.slots, env }.all(conditions, false)?);
        if so_far.contains(&Stretch::Cut) {
            return Err(expired(&format!("of \"{}\"", scan.table.name), env));
        }
    }
    Ok(())
}

pub(crate) fn expired(which: &str, env: &Env) -> SqlError {
    let horizon = env.reader.horizon();
    let message = format!(
        "the versions {which} up to position {horizon}, the retention horizon, have expired"
    );
    SqlError::new(SqlState::BEFORE_HORIZON, message).with_hint(format!(
        "Ask for _position > {horizon}, or give no start to see all that is retained."
    ))
}

fn both(one: Stretches, other: &Stretches) -> Stretches {
    itertools::iproduct!(one, other).map(|(a, b)| a.max(*b)).collect()
}

#[derive(Clone, Copy)]
struct Question<'a> {
    slots: TableSlots,
    env: &'a Env<'a>,
}

impl Question<'_> {
    fn all(self, conditions: &[Expr], negated: bool) -> Result<Stretches> {
        let mut each = conditions.iter().map(|condition| self.stretches(condition, negated));
        each.try_fold([Stretch::Open].into(), |so_far, next| Ok(both(so_far, &next?)))
    }

    fn stretches(self, condition: &Expr, negated: bool) -> Result<Stretches> {
        let open = || Ok([Stretch::Open].into());
        let equal = if negated { Comparison::NotEq } else { Comparison::Eq };
        match (condition, negated) {
            (Expr::Case(parts), _)
                if let [test, one, other] = &parts[..]
                    && test.slots().is_empty()
                    && !test.is_volatile() =>
            {
                let holds = matches!(test.eval(&[], self.env), Ok(Value::Bool(true)));
                self.stretches(if holds { one } else { other }, negated)
            }
            (Expr::Not(inner), _) => self.stretches(inner, !negated),
            (Expr::And(parts), false) | (Expr::Or(parts), true) => self.all(parts, negated),
            (Expr::And(parts) | Expr::Or(parts), _) => {
                let each = parts.iter().map(|part| self.stretches(part, negated));
                itertools::Itertools::flatten_ok(each).collect()
            }
            (Expr::Subquery { query, operands }, false)
                if query.kind == SubqueryKind::Any(Comparison::Eq) && query.free.is_empty() =>
            {
                let mut all = [Stretch::Open].into();
                for (place, term) in operands.iter().enumerate() {
                    if self.is_of_one_stamp(term)
                        && !gives_stamps(query, &query.outputs[place..=place])
                        && let Ok(columns) = query.columns(self.env)
                    {
                        all = both(all, &self.compared(term, equal, &columns[place])?);
                    }
                }
                Ok(all)
            }
            _ if !self.is_of_one_stamp(condition) => open(),
            (Expr::Subquery { .. }, _) => open(),
            (Expr::IsNull(inner), false) if inner.as_slot() == Some(self.slots.until()) => {
                Ok([Stretch::Lasting].into())
            }
            (Expr::IsNull(_), _) => open(),
            (Expr::Compare { op: Comparison::Eq, left, right } | Expr::Same(left, right), _)
                if right.slots().is_empty()
                    && let Ok(Value::Bool(wanted)) = right.eval(&[], self.env) =>
            {
                self.stretches(left, negated == wanted)
            }
            _ if condition.children().all(|part| self.names_no_cut_span(part)) => open(),
            (Expr::Compare { op, left, right }, _) => {
                self.bound(left, if negated { op.negated() } else { *op }, right)
            }
            (Expr::Same(left, right), _) => self.bound(left, equal, right),
            (Expr::In { input, set }, _) => self.compared(input, equal, set),
            (Expr::Quantified { test: Test::Compare(op), all, input, array }, _)
                if array.slots().is_empty() =>
            {
                let op = if negated { op.negated() } else { *op };
                let Ok(Value::Array(items)) = array.eval(&[], self.env) else { return open() };
                if *all == negated {
                    return self.compared(input, op, &items);
                }
                let mut each = items.chunks(1).map(|item| self.compared(input, op, item));
                each.try_fold([Stretch::Open].into(), |so_far, next| Ok(both(so_far, &next?)))
            }
            _ => Ok([Stretch::Cut].into()),
        }
    }

    /// Whether it looks at the stamp only in ways that an expired span is no part of.
    fn names_no_cut_span(self, expr: &Expr) -> bool {
        let is_test = |it: &Expr| matches!(it, Expr::Compare { .. });
        match expr {
            Expr::IsNull(_) => true,
            Expr::Slot(_) => false,
            _ if trend(expr, self.slots) == Some(Trend::Repeats) => true,
            Expr::Compare { .. } if !expr.children().any(|side| side.any(is_test)) => {
                let ways = [false, true].map(|negated| self.stretches(expr, negated));
                ways.into_iter().all(|it| it.is_ok_and(|it| !it.contains(&Stretch::Cut)))
            }
            other => other.children().all(|part| self.names_no_cut_span(part)),
        }
    }

    /// Other conditions compare versions with each other, or parts of one row.
    fn is_of_one_stamp(self, expr: &Expr) -> bool {
        let read = expr.slots();
        read.len() == 1
            && self.slots.stamps().iter().any(|stamp| read.contains(stamp))
            && !(expr.is_volatile() || expr.has_correlated_subquery())
    }

    fn bound(self, left: &Expr, op: Comparison, right: &Expr) -> Result<Stretches> {
        let (term, op, value) = match [left, right].map(|side| side.slots().is_empty()) {
            [false, true] => (left, op, right),
            [true, false] => (right, op.flipped(), left),
            _ => return Ok([Stretch::Open].into()),
        };
        let is_of_a_version = op == Comparison::Eq
            && value.any(|it| matches!(it, Expr::Subquery { query, .. } if query.has_stamps));
        // A value that fails is the statement's own error, if a row reaches it.
        match (!is_of_a_version).then(|| value.eval(&[], self.env)) {
            Some(Ok(value)) => self.compared(term, op, &[value]),
            _ => Ok([Stretch::Open].into()),
        }
    }

    /// What `term op value` allows, for any one of the values.
    fn compared(self, expr: &Expr, op: Comparison, values: &[Value]) -> Result<Stretches> {
        let slots = self.slots;
        let falls = match trend(expr, slots) {
            _ if op == Comparison::NotEq => return Ok([Stretch::Open].into()),
            Some(Trend::Repeats) => return Ok([Stretch::Open].into()),
            Some(trend) => trend == Trend::Falls,
            None => return Ok([Stretch::Cut].into()),
        };
        let (term, op) =
            (Term { expr: expr.clone(), slots, falls }, if falls { op.flipped() } else { op });
        let has_start = !op.holds(Ordering::Less);
        let at =
            if has_start { term.last_expired(self.env)? } else { term.first_retained(self.env)? };
        // A delete that has expired may have lasted beyond the horizon.
        let (is_end, stand_in) = (term.is_of_end(), term.without_end(self.env));
        let stretch = |value: &Value| {
            let ordering = if falls { value.cmp(&at) } else { at.cmp(value) };
            match (has_start, op.holds(ordering)) {
                _ if value.is_null() => Stretch::Retained,
                // As in `coalesce(_until, 0) = 0`, which asks only whether there is an end.
                _ if stand_in.as_ref() == Some(value)
                    && (op == Comparison::Eq || *value == Value::Int(0)) =>
                {
                    Stretch::Open
                }
                (true, false) if ordering.is_le() && is_end => Stretch::Lasting,
                (true, false) if ordering.is_le() => Stretch::Retained,
                (false, true) => Stretch::Open,
                _ => Stretch::Cut,
            }
        };
        Ok(values.iter().map(stretch).collect())
    }
}
