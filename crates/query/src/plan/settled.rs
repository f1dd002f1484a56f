//! Conditions that constants decide, in whole or in part.
//!
//! A search form asks `($1 IS NULL OR patient = $1)`. Once the parameter is known, that is either
//! `true` or `patient = $1`, which an index can answer.

use super::{Op, Step};
use crate::{Expr, Rewrite, with_stack};

/// Whether a constant holds. As a condition, NULL is as good as false.
fn constant_truth(condition: &Expr) -> Option<bool> {
    Some(condition.as_const()?.as_bool() == Some(true))
}

/// The same condition without its constant arms. It is only for a condition on rows: there an arm
/// that decides also overrules another's error, and NULL need not be told from false.
pub(super) fn settled(condition: Expr) -> Expr {
    let (parts, decisive) = match condition {
        Expr::Or(parts) if Rewrite::SettledCondition.is_on() => (parts, true),
        Expr::And(parts) if Rewrite::SettledCondition.is_on() => (parts, false),
        other => return other,
    };
    let (written, mut kept) = (parts.len(), Vec::new());
    for part in parts.into_iter().map(|part| with_stack(|| settled(part))) {
        match constant_truth(&part) {
            Some(truth) if truth != decisive => {}
            // An earlier arm that has an effect must still run.
            Some(_) if !kept.iter().any(Expr::is_volatile) => {
                Rewrite::SettledCondition.note_if(true);
                return Expr::constant(decisive);
            }
            _ => kept.push(part),
        }
    }
    Rewrite::SettledCondition.note_if(kept.len() < written);
    match kept.len() {
        0 => Expr::constant(!decisive),
        1 => kept.remove(0),
        _ if decisive => Expr::Or(kept),
        _ => Expr::And(kept),
    }
}

/// Whether no row can pass, and testing one would have no effect.
pub(super) fn rejects_all(conditions: &[Expr]) -> bool {
    conditions.iter().any(|it| constant_truth(it) == Some(false))
        && !conditions.iter().any(Expr::is_volatile)
        && Rewrite::SettledCondition.take()
}

/// A step that gives no row, and so never runs `input`.
pub(super) fn never_run(input: Step) -> Step {
    let (offset, count, order) = (Expr::NULL, Expr::constant(0), input.order.clone());
    let (input, ties, carried) = (Box::new(input), Vec::new(), Vec::new());
    Step { order, ..Step::new(Op::Limit { input, offset, count, ties, carried }, 0.0, 0.0) }
}
