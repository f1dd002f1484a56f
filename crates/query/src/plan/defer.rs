//! Putting off the decoding of a join's first table until most of its rows have been dropped.

use super::join_order::{Access, Choice, Graph};
use crate::expr::slots_of;
use crate::tree::JoinKind;
use crate::{Rewrite, Slots};

/// Holding a version costs a copy, so it must be likely to save some decoding.
const MOST_SURVIVORS: f64 = 0.75;

/// For each turn, the slots of the first member to decode just after it. The scan itself decodes
/// the rest of `wanted`.
pub(super) fn deferred(graph: &Graph, choices: &[Choice], wanted: &Slots) -> Vec<Slots> {
    let first = &graph.relations[choices[0].member];
    let mut later = vec![Slots::new(); choices.len()];
    let is_scan = first.alone.as_scan().is_some_and(|plan| !plan.scan.is_lateral());
    let mut left = if first.kind == JoinKind::Inner && is_scan {
        wanted & &first.filled
    } else {
        Slots::new()
    };
    for turn in 0..=choices.len() {
        let needed = choices
            .get(turn)
            .and_then(|choice| reads(graph, choice))
            .map_or_else(|| left.clone(), |read| &left & &read);
        left = &left - &needed;
        if turn > 1
            && choices[turn - 1].rows <= MOST_SURVIVORS * choices[0].rows
            && !needed.is_empty()
            && Rewrite::DeferredDecoding.take()
        {
            later[turn - 1] = needed;
        }
    }
    later
}

/// The slots that a turn reads. `None` if they are hidden in a member's own steps.
fn reads(graph: &Graph, choice: &Choice) -> Option<Slots> {
    let relation = &graph.relations[choice.member];
    let keys = match &choice.access {
        Access::Driven => return None,
        Access::Repeated => Vec::new(),
        Access::Keyed { path, .. } => path.exprs(),
        Access::Hash { outer_keys, .. } => outer_keys.iter().collect(),
    };
    let conditions = choice.conditions.iter().chain(&choice.afterwards).chain(&relation.last);
    let conditions = conditions.chain(&choice.fallible_keys);
    Some(&slots_of(conditions.chain(keys)) | &relation.node.free(&[]))
}
