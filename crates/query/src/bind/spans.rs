//! Telling each scan of `history()` what span the statement asks of it. See [`crate::horizon`].

use super::{Binder, guards};
use crate::expr::slots_of;
use crate::horizon::stamp_slots;
use crate::tree::{JoinKind, Node, Scan, SortKey, Source, Versions, WindowFunction};
use crate::{Comparison, Expr, Slot, Slots};

/// Copies of copies would otherwise grow without bound through nested subqueries.
const LARGEST_INLINED: usize = 256;

impl Binder<'_> {
    /// For a whole query or subquery.
    pub(super) fn note_spans(&self, node: &mut Node) {
        if !self.reads_history {
            return;
        }
        pass_down(node, vec![Vec::new()]);
        let mut plain = &(&node.filled() - &stamp_slots(node)) - &log_stamps(node);
        for (slots, ..) in &self.scanned {
            plain.extend((0..slots.columns).map(|place| slots.column(place)));
        }
        guards::put_in(node, &plain);
    }
}

/// The position and the time of `daybook.log`. It has every entry, so a join with it asks for none.
fn log_stamps(node: &Node) -> Slots {
    let each = node.nodes().filter_map(|node| match node {
        Node::Generate(it) if matches!(&it.source, Source::Virtual { name, .. } if &**name == "log") => {
            it.slots.get(..2)
        }
        _ => None,
    });
    each.flatten().copied().collect()
}

/// What the conditions ask of the log's entries, they ask of the versions that are joined to those.
fn through_log(conditions: &[Expr], log: &Slots) -> Vec<Expr> {
    let joined = conditions.iter().filter_map(|condition| {
        let Expr::Compare { op: Comparison::Eq, left, right } = condition else { return None };
        [(left, right), (right, left)].into_iter().find_map(|(entry, version)| {
            Some((entry.as_slot().filter(|it| log.contains(it))?, Expr::Slot(version.as_slot()?)))
        })
    });
    let joined = Vec::from_iter(joined);
    let of_log = conditions.iter().filter(|it| it.reads_any(log) && it.slots().len() == 1);
    let mut copies = Vec::from_iter(of_log.cloned());
    copies.iter_mut().for_each(|copy| copy.inline(&joined));
    copies
}

/// Whether it picks or ranks versions from the newest back. The newest is retained however old it is.
pub(super) fn latest_first(node: &Node) -> bool {
    let is_latest = |key: Option<&SortKey>, input: &Node| {
        let slot = key.filter(|key| key.descending).and_then(|key| key.expr.as_slot());
        input.nodes().any(|node| {
            matches!(node, Node::Scan(scan) if [scan.slots.position(), scan.slots.time()].map(Some).contains(&slot))
        })
    };
    match node {
        Node::Sort { input, keys, distinct_on: Some(first) } => is_latest(keys.get(*first), input),
        Node::Window { input, window } => {
            !ranks(node).is_empty() && is_latest(window.order.first(), input)
        }
        _ => false,
    }
}

fn ranks(node: &Node) -> Slots {
    use WindowFunction::{DenseRank, Rank, RowNumber};
    let Node::Window { window, .. } = node else { return Slots::new() };
    let calls =
        window.calls.iter().filter(|it| matches!(it.1.function, RowNumber | Rank | DenseRank));
    calls.map(|(slot, _)| *slot).collect()
}

fn pass_down(node: &mut Node, mut asked: Vec<Vec<Expr>>) {
    if !node.nodes().any(|it| matches!(it, Node::Scan(Scan { versions: Versions::History, .. }))) {
        return;
    }
    let filled = node.filled();
    asked.iter_mut().for_each(|list| list.retain(|condition| condition.reads_any(&filled)));
    let is_picked =
        |ranks: Slots| ranks.is_empty() || !ranks.is_disjoint(&slots_of(asked.iter().flatten()));
    if latest_first(node) && is_picked(ranks(node)) {
        asked.clear();
    }
    let log = log_stamps(node);
    crate::with_stack(|| match node {
        Node::Scan(scan) => {
            let stamps = scan.slots.stamps().into();
            asked.iter_mut().for_each(|list| list.retain(|condition| condition.reads_any(&stamps)));
            asked.retain(|list| !list.is_empty());
            scan.asked = asked;
        }
        Node::Join(join) => {
            let inner = join.members.iter().filter(|member| member.kind == JoinKind::Inner);
            let own = Vec::from_iter(inner.flat_map(|it| &it.on).chain(&join.filter).cloned());
            for member in &mut join.members {
                let mut asked = asked.clone();
                let on = member.on.iter().filter(|_| member.kind != JoinKind::Inner);
                let nearest = asked.last_mut().expect("there is a list");
                nearest.extend(own.iter().chain(on).cloned());
                nearest.extend(through_log(nearest, &log));
                pass_down(&mut member.node, asked);
            }
        }
        Node::Compute { input, assignments } => {
            pass_down(input, inlined(asked, assignments.clone()))
        }
        Node::Append { slots, branches } => {
            for branch in branches {
                let assignments = slots.iter().copied().zip(branch.outputs.clone()).collect();
                pass_down(&mut branch.node, inlined(asked.clone(), assignments));
            }
        }
        Node::Fence(input) | Node::Sort { input, distinct_on: None, .. } => pass_down(input, asked),
        other => {
            if let Node::Group { grouping, .. } = other {
                let filters =
                    Vec::from_iter(grouping.calls.iter().filter_map(|it| it.1.filter.clone()));
                // An aggregate with no filter takes every row, and any row makes its group appear.
                let takes_all = filters.len() < grouping.calls.len() || !grouping.keys.is_empty();
                let others = takes_all.then(|| Expr::constant(true));
                asked.push(vec![Expr::Or(filters.into_iter().chain(others).collect())]);
            }
            asked.push(Vec::new());
            other.inputs_mut().into_iter().for_each(|input| pass_down(input, asked.clone()));
        }
    });
}

fn inlined(mut asked: Vec<Vec<Expr>>, mut assignments: Vec<(Slot, Expr)>) -> Vec<Vec<Expr>> {
    assignments.retain(|(_, expr)| expr.is_cheap());
    asked.iter_mut().flatten().for_each(|it| inline_within_bounds(it, &assignments));
    asked
}

pub(super) fn inline_within_bounds(expr: &mut Expr, assignments: &[(Slot, Expr)]) {
    if expr.terms().filter(|it| it.as_slot().is_some()).nth(LARGEST_INLINED).is_none() {
        expr.inline(assignments);
    }
}
