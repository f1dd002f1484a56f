//! Finding the steps that pick each record's latest version, which is retained however old it is.

use super::spans::passed;
use crate::expr::slots_of;
use crate::tree::{Node, Scan, WindowFunction};
use crate::{Comparison, Expr, Slot, Slots, TableSlots};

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
            let order = keys.get(*first)?;
            (order.descending && is_by_record(input, partition, &order.expr))
                .then(|| Expr::constant(true))
        }
        Node::Window { input, window }
            if let Some(order) = window.order.first().filter(|key| key.descending)
                && is_by_record(input, window.partition.iter(), &order.expr) =>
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

/// Whether the greatest `stamp` of each partition is of a record's last version. It need not be if
/// the partition is by a column that can change, or if a condition in `input` tests one.
pub(super) fn is_by_record<'e>(
    input: &Node,
    partition: impl Iterator<Item = &'e Expr>,
    stamp: &Expr,
) -> bool {
    let read = slots_of(partition);
    input.nodes().any(|node| {
        let Node::Scan(Scan { table, slots, .. }) = node else { return false };
        if ![slots.position(), slots.time()].map(Some).contains(&stamp.as_slot()) {
            return false;
        }
        let is_of_key = |slot: Slot| match slots.place(slot) {
            Some(place) => table.primary_key().is_none_or(|(.., key)| key.contains(&place)),
            None => slot == slots.key(),
        };
        let changing: Slots = slots.all().filter(|&slot| !is_of_key(slot)).collect();
        // A bound on a stamp is checked where it stands.
        let values = with_computed(input, &changing - &slots.stamps().into());
        let joins = input.nodes().filter(|node| matches!(node, Node::Join(_)));
        let mut tests = joins.flat_map(Node::exprs).filter(|it| !drops_deletes(it, *slots));
        with_computed(input, changing).is_disjoint(&read)
            && (has_only_last(input, *slots) || !tests.any(|it| it.reads_any(&values)))
    })
}

/// Whether only versions with no end are left in `input`.
pub(super) fn has_only_last(input: &Node, slots: TableSlots) -> bool {
    passed(input).contains(&Expr::IsNull(Box::new(Expr::Slot(slots.until()))))
}

/// What comes before a retained delete is retained too.
fn drops_deletes(condition: &Expr, slots: TableSlots) -> bool {
    *condition == Expr::compare(Comparison::NotEq, Expr::Slot(slots.op()), Expr::constant("delete"))
}

/// `slots`, and those in `node` that are computed from them.
fn with_computed(node: &Node, mut slots: Slots) -> Slots {
    for node in Vec::from_iter(node.nodes()).into_iter().rev() {
        for (slot, expr) in node.assignments() {
            if expr.reads_any(&slots) {
                slots.insert(slot);
            }
        }
    }
    slots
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
