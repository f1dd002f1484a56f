//! What is sure not to fail, so that a join need not prepare for it.

use super::Planner;
use crate::tree::{JoinKind, Member, Node};
use crate::{Expr, Slots, with_stack};

pub(super) fn is_sound(expr: &Expr, sound: &Slots) -> bool {
    expr.never_fails() && expr.slots().is_subset(sound)
}

/// The slots of these members that never hold a failed value.
pub(super) fn sound_in(members: &[Member]) -> Slots {
    let mut sound = Slots::new();
    for Member { node, kind, on, .. } in members {
        let with_own = &sound | &sound_slots(node);
        if *kind != JoinKind::Left || on.iter().all(|it| is_sound(it, &with_own)) {
            sound = with_own;
        }
    }
    sound
}

fn sound_slots(node: &Node) -> Slots {
    with_stack(|| match node {
        Node::Scan(scan) if !scan.is_lateral() => scan.slots.all().collect(),
        Node::Join(join) if !node.draws() => sound_in(&join.members),
        Node::Compute { input, assignments } => {
            let mut sound = sound_slots(input);
            let own = assignments.iter().filter(|(_, expr)| is_sound(expr, &sound));
            sound.extend(Vec::from_iter(own.map(|(slot, _)| *slot)));
            sound
        }
        Node::Group { input, grouping } => {
            &sound_slots(input) & &grouping.keys.iter().copied().collect()
        }
        Node::Fence(_, Some(view)) if view.has_trial() => Slots::new(),
        Node::Sort { input, distinct_on: None, .. }
        | Node::Window { input, .. }
        | Node::Fence(input, _) => sound_slots(input),
        Node::Append { slots, branches } => {
            let mut sound: Slots = slots.iter().copied().collect();
            for branch in branches {
                let below = sound_slots(&branch.node);
                let unsound =
                    slots.iter().zip(&branch.outputs).filter(|it| !is_sound(it.1, &below));
                unsound.for_each(|(slot, _)| _ = sound.remove(slot));
            }
            sound
        }
        _ => Slots::new(),
    })
}

impl Planner<'_> {
    /// Whether one of an outer row's matches may be in doubt, and another not. The first of them
    /// decides an EXISTS, so their order then matters.
    pub(super) fn may_doubt_some(self, node: &Node, on: &[Expr], sound: &Slots) -> bool {
        let is_plain = |node: &Node| match node {
            Node::Scan(scan) => !scan.is_lateral(),
            Node::Group { grouping, .. } => grouping.calls.iter().all(|it| it.1.never_fails()),
            Node::Generate(_) | Node::Window { .. } | Node::Limit { .. } => false,
            _ => true,
        };
        let known = sound | &node.filled();
        let is_even = |expr: &Expr| {
            let mut folded = expr.clone();
            self.fold([&mut folded]);
            is_sound(&folded, &known)
        };
        !(node.nodes().all(is_plain) && node.nodes().flat_map(Node::exprs).chain(on).all(is_even))
    }
}
