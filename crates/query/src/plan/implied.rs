//! Keys and filters for a join that its conditions hold without showing them.

use crate::{Comparison, Expr, Rewrite};

/// Comparing each arm's terms with the first's takes the square of their number.
const MOST_TERMS: usize = 32;

/// Rewrites and adds to the conditions, so that each equality which `is_key` stands alone.
pub(super) fn bring_out_keys(conditions: &mut Vec<Expr>, is_key: impl Fn(&Expr) -> bool) {
    let as_key = |condition: &Expr| {
        // Within arrays, NULL equals NULL.
        let boxed = |side: &Expr| Expr::Array(vec![side.clone()]);
        let key = match condition {
            _ if condition.has_subquery() || condition.is_volatile() => return None,
            Expr::Same(left, right) => Expr::compare(Comparison::Eq, boxed(left), boxed(right)),
            Expr::Compare { op: Comparison::Eq, .. } => condition.clone(),
            _ => return None,
        };
        (is_key(&key) && Rewrite::ImpliedKey.take()).then_some(key)
    };
    let mut implied = Vec::new();
    for condition in conditions.iter_mut() {
        match &*condition {
            Expr::Same(..) if let Some(key) = as_key(condition) => *condition = key,
            Expr::Or(arms) => implied.extend(common_to(arms).iter().filter_map(as_key)),
            _ => {}
        }
    }
    conditions.append(&mut implied);
}

/// What an OR asks of one member alone, if each of its arms has terms that `is_own`.
pub(super) fn asked_of_one(condition: &Expr, is_own: impl Fn(&Expr) -> bool) -> Option<Expr> {
    let Expr::Or(arms) = condition else { return None };
    let own_part = |arm: &Expr| {
        let own: Vec<_> = arm.clone().conjuncts().into_iter().filter(&is_own).collect();
        (!own.is_empty()).then_some(Expr::And(own))
    };
    arms.iter()
        .map(own_part)
        .collect::<Option<_>>()
        .map(Expr::Or)
        .filter(|_| Rewrite::ImpliedFilter.take())
}

/// The equalities that hold in every arm. `a = b` and `a IS NULL AND b IS NULL` have `Same` in common.
fn common_to(arms: &[Expr]) -> Vec<Expr> {
    let arms: Vec<_> = arms.iter().map(terms_of).collect();
    let equalities = arms.iter().flatten().filter_map(sides).take(MOST_TERMS);
    let mut common = Vec::<Expr>::new();
    for (left, right) in equalities {
        let is_of_these = |it: &Expr| [(left, right), (right, left)].map(Some).contains(&sides(it));
        let is_equal = |it: &Expr| is_of_these(it) && matches!(it, Expr::Compare { .. });
        let has_null = |arm: &[Expr], side: &Expr| {
            arm.iter().any(|it| matches!(it, Expr::IsNull(input) if **input == *side))
        };
        let is_same = |arm: &Vec<Expr>| {
            arm.iter().any(is_of_these) || has_null(arm, left) && has_null(arm, right)
        };
        if common.iter().any(is_of_these) {
            continue;
        }
        if arms.iter().all(|arm| arm.iter().any(is_equal)) {
            common.push(Expr::compare(Comparison::Eq, left.clone(), right.clone()));
        } else if arms.iter().all(is_same) {
            common.push(Expr::Same(Box::new(left.clone()), Box::new(right.clone())));
        }
    }
    common
}

/// Equalities and tests for NULL that hold wherever the condition does.
fn terms_of(condition: &Expr) -> Vec<Expr> {
    match condition {
        Expr::And(parts) => parts.iter().flat_map(terms_of).collect(),
        Expr::Or(arms) => crate::with_stack(|| common_to(arms)),
        Expr::IsNull(_) => vec![condition.clone()],
        _ => Vec::from_iter(sides(condition).map(|_| condition.clone())),
    }
}

fn sides(condition: &Expr) -> Option<(&Expr, &Expr)> {
    match condition {
        Expr::Compare { op: Comparison::Eq, left, right } | Expr::Same(left, right) => {
            Some((left, right))
        }
        _ => None,
    }
}
