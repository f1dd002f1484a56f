//! Finding the steps that pick each record's latest version, which is retained however old it is.

use crate::tree::{Node, Scan, SortKey, WindowFunction};
use crate::{Comparison, Expr, Slot};

/// A test with no slots, which holds if nothing but latest versions get past `node` and the
/// `conditions` above it. Their numbers may be parameters, so only an execution can tell.
pub(super) fn picks_latest<'e>(
    node: &Node,
    conditions: impl Iterator<Item = &'e Expr>,
) -> Option<Expr> {
    use WindowFunction::{DenseRank, Rank, RowNumber};
    match node {
        Node::Sort { input, keys, distinct_on: Some(first) } => {
            let partition = keys.iter().take(*first).map(|key| &key.expr);
            is_latest_first(input, partition, keys.get(*first)?).then(|| Expr::constant(true))
        }
        Node::Window { input, window }
            if is_latest_first(input, window.partition.iter(), window.order.first()?) =>
        {
            let ranks = window
                .calls
                .iter()
                .filter(|it| matches!(it.1.function, RowNumber | Rank | DenseRank));
            let ranks = Vec::from_iter(ranks.map(|(slot, _)| *slot));
            let tests = Vec::from_iter(conditions.filter_map(|it| keeps_only_first(it, &ranks)));
            (!tests.is_empty()).then_some(Expr::Or(tests))
        }
        _ => None,
    }
}

/// A partition by a column that can change has a last version that is no record's last.
fn is_latest_first<'e>(
    input: &Node,
    partition: impl Iterator<Item = &'e Expr> + Clone,
    order: &SortKey,
) -> bool {
    let slot = order.expr.as_slot().filter(|_| order.descending);
    input.nodes().any(|node| {
        let Node::Scan(Scan { table, slots, .. }) = node else { return false };
        let mut places = partition.clone().flat_map(Expr::slots).filter_map(|it| slots.place(it));
        [slots.position(), slots.time()].map(Some).contains(&slot)
            && table.primary_key().is_none_or(|(.., key)| places.all(|it| key.contains(&it)))
    })
}

fn keeps_only_first(condition: &Expr, ranks: &[Slot]) -> Option<Expr> {
    let Expr::Compare { op, left, right } = condition else { return None };
    let rank = left.as_slot().or(right.as_slot()).filter(|slot| ranks.contains(slot))?;
    if *op == Comparison::NotEq || condition.slots().len() > 1 || condition.has_subquery() {
        return None;
    }
    let [first, second] = [1_i64, 2].map(|number| {
        let mut copy = condition.clone();
        copy.inline(&[(rank, Expr::constant(number))]);
        copy
    });
    Some(Expr::And(vec![first, second.negated_if(true)]))
}
