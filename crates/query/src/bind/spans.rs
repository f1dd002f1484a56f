//! Telling each scan of `history()` what span the statement asks of it. See [`crate::horizon`].

use std::sync::Arc;

use super::Binder;
use crate::horizon::{Term, stamp_slots};
use crate::tree::{JoinKind, Node, Scan, Versions};
use crate::{Comparison, Expr, Slot, Slots};

/// Copies of copies would otherwise grow without bound through nested subqueries.
const LARGEST_INLINED: usize = 256;

impl Binder<'_> {
    /// For a whole query or subquery.
    pub(super) fn note_spans(&self, node: &mut Node) {
        if self.histories.is_empty() {
            return;
        }
        let mut plain = &node.filled() - &stamp_slots(node);
        for (slots, ..) in &self.scanned {
            plain.extend((0..slots.columns).map(|place| slots.column(place)));
        }
        self.guard_matches(node, &plain);
        pass_down(node, vec![Vec::new()]);
    }

    /// Makes each `=` between a version's stamp and another table's value check that value.
    fn guard_matches(&self, node: &mut Node, plain: &Slots) {
        if let Node::Join(join) = node {
            let on = join.members.iter_mut().flat_map(|member| &mut member.on);
            on.chain(&mut join.filter).for_each(|condition| self.guard(condition, plain));
        }
        for input in node.inputs_mut() {
            crate::with_stack(|| self.guard_matches(input, plain));
        }
    }

    fn guard(&self, condition: &mut Expr, plain: &Slots) {
        let guarded = |stamp: &Expr, value: &Expr| {
            let read = value.slots();
            if read.is_empty() || !read.is_subset(plain) || value.has_subquery() {
                return None;
            }
            let term = self.histories.iter().find_map(|&slots| Term::rising(stamp, slots))?;
            term.slots.all().all(|own| !read.contains(&own)).then(|| Expr::Unexpired {
                value: Box::new(value.clone()),
                floor: Box::new(Expr::AtHorizon(Arc::new(term))),
            })
        };
        match condition {
            Expr::And(parts) | Expr::Or(parts) => {
                parts.iter_mut().for_each(|it| self.guard(it, plain))
            }
            Expr::Compare { op: Comparison::Eq, left, right } => {
                if let Some(value) = guarded(left, right) {
                    **right = value;
                } else if let Some(value) = guarded(right, left) {
                    **left = value;
                }
            }
            _ => {}
        }
    }
}

fn pass_down(node: &mut Node, mut asked: Vec<Vec<Expr>>) {
    if !node.nodes().any(|it| matches!(it, Node::Scan(Scan { versions: Versions::History, .. }))) {
        return;
    }
    let filled = node.filled();
    asked.iter_mut().for_each(|list| list.retain(|condition| condition.reads_any(&filled)));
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
                asked.last_mut().expect("there is a list").extend(own.iter().chain(on).cloned());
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
            asked.push(Vec::new());
            other.inputs_mut().into_iter().for_each(|input| pass_down(input, asked.clone()));
        }
    });
}

fn inlined(mut asked: Vec<Vec<Expr>>, mut assignments: Vec<(Slot, Expr)>) -> Vec<Vec<Expr>> {
    assignments.retain(|(_, expr)| expr.is_cheap());
    for condition in asked.iter_mut().flatten() {
        if condition.terms().filter(|it| it.as_slot().is_some()).nth(LARGEST_INLINED).is_none() {
            condition.inline(&assignments);
        }
    }
    asked
}
