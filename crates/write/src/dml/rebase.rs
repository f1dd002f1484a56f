//! What an update of one row depends on, as steps that the leader can replay on a newer row.
//!
//! The contract: on any row that the steps accept, they build exactly the image that running the
//! statement on that row would, and the statement would have given the same results and touched
//! the same other keys. That holds because each column is one of these:
//!
//! - **Expected:** something was computed from its old value, such as a policy's verdict, an
//!   index's entry or a generated column, so that must not have changed.
//! - **Set:** its new value comes only from parameters and expected columns.
//! - **Added to:** `column ± amount`, where nothing else reads the column, except comparisons with
//!   values that do not depend on the row. Those become limits on the sum.
//! - **Untouched:** the newer row's value stays. That row met every constraint when it was written,
//!   under this same schema, so tests that read only untouched columns need no repeating.

use std::collections::BTreeSet;

use daybook_catalog::Table;
use daybook_format::Step;
use daybook_format::row::{self, Cell};
use daybook_query::{Comparison, Env, Expr, Target};
use daybook_value::cell::IntegerCell;
use daybook_value::{Dependence, Type, Value};

use super::assignments::{Assignments, Fill};
use super::is_brief;
use super::returning::Returning;
use super::rules::Rules;

/// The part of the analysis that needs no parameters.
pub(super) struct Shape {
    expected: BTreeSet<usize>,
    set: Vec<usize>,
    sums: Vec<Sum>,
    /// Every place that the statement or a check of it looks at.
    read: BTreeSet<usize>,
}

/// `column = column ± amount`.
struct Sum {
    place: usize,
    cell: IntegerCell,
    amount: Expr,
    subtracts: bool,
    limits: Vec<Limit>,
}

/// `column op value`, which must hold.
struct Limit {
    op: Comparison,
    value: Expr,
    side: Side,
}

/// Which of a column's two values a test is about.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Old,
    New,
}

impl Shape {
    /// `None` if the statement must depend on its whole row. Unless `keeps_result`, the steps
    /// allow the returned values to change.
    pub fn of(
        rules: &Rules,
        target: &Target,
        assignments: &Assignments,
        returning: &Returning,
        keeps_result: bool,
    ) -> Option<Self> {
        let (table, assigned) = (&rules.table, &assignments.places);
        let is_assigned = |place: &usize| assigned.contains(place);
        let is_own = |expr: &Expr| is_brief(expr) && places(expr).all(|p| p < table.columns.len());
        let mut exprs =
            target.residual().iter().chain(assignments.exprs()).chain(returning.exprs());
        let is_plain = target.is_point()
            && returning.slots.column(0).0 == 0
            && assignments.fills.iter().all(Fill::is_brief)
            && exprs.all(is_own);
        if !is_plain || table.key.iter().any(is_assigned) {
            return None;
        }

        // `old` and `new` gather the places whose exact value matters, before and after.
        let (mut old, mut new, mut sums) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for (&place, fill) in assignments.named.iter().zip(&assignments.fills) {
            let Some(expr) = fill.as_expr() else { continue };
            match Sum::of(place, table.columns[place].ty, expr) {
                Some(sum) => sums.push(sum),
                None => old.extend(places(expr)),
            }
        }
        new.extend(returning.exprs().filter(|_| keeps_result).flat_map(places));
        new.extend(assignments.generated.iter().flat_map(|it| &it.formula.places));
        old.extend(rules.policies.found.iter().flat_map(|test| &test.places));
        new.extend(rules.policies.updated.iter().flat_map(|test| &test.places));
        let indexed = table.indexes.iter().map(|index| &index.columns);
        let keyed = indexed.chain(table.foreign_keys.iter().map(|foreign| &foreign.columns));
        old.extend(keyed.filter(|places| places.iter().any(is_assigned)).flatten());
        for test in target.residual() {
            if !fold_limit(&mut sums, test, Side::Old) {
                old.extend(places(test));
            }
        }
        let checks = || rules.checks.iter().filter(|check| check.is_affected_by(assigned));
        for test in checks().flat_map(|check| check.test.clone().conjuncts()) {
            let is_settled = test.dependence() == Dependence::Immutable
                && !places(&test).any(|place| is_assigned(&place));
            // The leader adds only to a number, and so never makes a NULL.
            let is_met = matches!(&test, Expr::Not(null) if matches!(&**null, Expr::IsNull(column)
                if sums.iter().any(|sum| Some(sum.place) == exact_place(column))));
            if !is_settled && !is_met && !fold_limit(&mut sums, &test, Side::New) {
                new.extend(places(&test));
            }
        }

        // A sum whose exact value matters is set from its expected old value, which also settles
        // the limits that it had gathered.
        let exact = sums.extract_if(.., |sum| old.contains(&sum.place) || new.contains(&sum.place));
        let exact: Vec<_> = exact.map(|sum| sum.place).collect();
        let mut expected = old;
        expected
            .extend(exact.into_iter().chain(new.into_iter().filter(|place| !is_assigned(place))));
        let set =
            assigned.iter().copied().filter(|&place| sums.iter().all(|sum| sum.place != place));
        let mut read = expected.clone();
        read.extend(sums.iter().map(|sum| sum.place));
        read.extend(checks().flat_map(|check| &check.places));
        Some(Self { expected, set: set.collect(), sums, read })
    }

    pub fn reads(&self, place: usize) -> bool {
        self.read.contains(&place)
    }

    /// The steps for one execution, from the old row's cells and the new row's values. `None` if
    /// a sum involves a NULL, or a number that its cell cannot count exactly.
    #[inline]
    pub fn steps(
        &self,
        table: &Table,
        old: &[Cell<'_>],
        new: &[Value],
        env: &Env<'_>,
    ) -> Option<Vec<Step>> {
        let cell_of = |place: usize| table.columns[place].cell;
        let mut steps = Vec::with_capacity(self.expected.len() + self.set.len() + self.sums.len());
        steps.extend(self.expected.iter().map(|&place| cell_of(place)).map(|column| {
            Step::Expect { column, cell: old[usize::from(column)].map(<[u8]>::to_vec) }
        }));
        steps.extend(self.set.iter().map(|&place| Step::Set { column: cell_of(place) }));
        for sum in &self.sums {
            let column = cell_of(sum.place);
            steps.push(sum.step(column, old[usize::from(column)]?, &new[sum.place], env)?);
        }
        Some(steps)
    }
}

impl Sum {
    fn of(place: usize, ty: Type, assigned: &Expr) -> Option<Self> {
        let mut cell = IntegerCell::of(ty)?;
        let sum = match assigned {
            Expr::Cast { cast, input } if cast.to == ty => input,
            other => other,
        };
        let Expr::Call { function, args } = sum else { return None };
        let (amount, subtracts) = match (function.name, args.as_slice()) {
            ("+", [amount, column]) if exact_place(column) == Some(place) => (amount, false),
            (op @ ("+" | "-"), [column, amount]) if exact_place(column) == Some(place) => {
                (amount, op == "-")
            }
            _ => return None,
        };
        match function.result.integer_range() {
            Some((min, max)) if ty.is_integer() => {
                (cell.min, cell.max) = (cell.min.max(min), cell.max.min(max));
            }
            _ if function.result == Type::NUMERIC => {}
            _ => return None,
        }
        let is_fixed = places(amount).next().is_none();
        is_fixed.then(|| Self {
            place,
            cell,
            amount: amount.clone(),
            subtracts,
            limits: Vec::new(),
        })
    }

    fn step(&self, column: u16, old: &[u8], new: &Value, env: &Env<'_>) -> Option<Step> {
        let in_units = |expr: &Expr| self.cell.delta(&expr.eval(&[], env).ok()?);
        let amount = in_units(&self.amount)?;
        let delta = if self.subtracts { amount.checked_neg()? } else { amount };
        if row::integer(old).ok()?.checked_add(delta) != Some(self.cell.delta(new)?) {
            return None;
        }
        let (mut min, mut max) = (i128::from(self.cell.min), i128::from(self.cell.max));
        for limit in &self.limits {
            let shift = if limit.side == Side::Old { delta } else { 0 };
            let edge = i128::from(in_units(&limit.value)?) + i128::from(shift);
            match limit.op {
                Comparison::Lt => max = max.min(edge - 1),
                Comparison::LtEq => max = max.min(edge),
                Comparison::Gt => min = min.max(edge + 1),
                Comparison::GtEq => min = min.max(edge),
                Comparison::Eq | Comparison::NotEq => return None,
            }
        }
        Some(Step::Add { column, delta, min: min.try_into().ok()?, max: max.try_into().ok()? })
    }
}

/// Makes `test` a limit of one of the sums, if it is an inequality between that sum's column and a
/// value that does not depend on the row.
fn fold_limit(sums: &mut [Sum], test: &Expr, side: Side) -> bool {
    let Expr::Compare { op, left, right } = test else { return false };
    if matches!(op, Comparison::Eq | Comparison::NotEq) {
        return false;
    }
    [(*op, left, right), (op.flipped(), right, left)].into_iter().any(|(op, column, value)| {
        let sum = sums.iter_mut().find(|sum| Some(sum.place) == exact_place(column));
        let sum = sum.filter(|_| places(value).next().is_none());
        sum.map(|sum| sum.limits.push(Limit { op, value: Expr::clone(value), side })).is_some()
    })
}

/// The place whose number an expression is, with nothing lost.
fn exact_place(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Cast { cast, input } if cast.from.is_integer() && cast.to == Type::NUMERIC => {
            exact_place(input)
        }
        other => other.as_slot().map(|slot| slot.0),
    }
}

/// The table has the first slots, so a slot of one of its columns is that column's place.
fn places(expr: &Expr) -> impl Iterator<Item = usize> + use<> {
    expr.slots().into_iter().map(|slot| slot.0)
}
