//! Telling each scan of `history()` what span the statement asks of it. See [`crate::horizon`].

use std::sync::Arc;

use super::latest::picks_latest;
use super::summaries::{also, asked_of_input};
use super::{Binder, guards};
use crate::expr::SubqueryKind;
use crate::horizon::stamp_slots;
use crate::tree::{Generator, JoinKind, Node, Scan, Source, Versions};
use crate::{Comparison, Expr, Slot, Slots, Test};

/// Conditions are followed through this many shared queries, each of which may double the work.
const SHARED_DEPTH: usize = 4;

/// Copies of copies would otherwise grow without bound through nested subqueries.
const LARGEST_INLINED: usize = 256;

impl Binder<'_> {
    /// For a whole query or subquery. `outputs` are the columns of a statement's result.
    pub(super) fn note_spans<'e>(
        &self,
        node: &mut Node,
        outputs: impl IntoIterator<Item = &'e mut Expr>,
    ) {
        if !self.reads_history {
            return;
        }
        make_inner(node, &Slots::new());
        pass_down(node, vec![Vec::new()], SHARED_DEPTH);
        pass_into_subqueries(node);
        // The log has every entry, so a join with it asks for none, unless it names a request.
        let mut plain = &node.filled() - &stamp_slots(node);
        for log in logs(node).filter(|log| !asks_for_one(node, log.request_id)) {
            plain = &plain - &[log.position, log.time].into();
        }
        for (slots, ..) in &self.scanned {
            plain.extend((0..slots.columns).map(|place| slots.column(place)));
        }
        guards::put_in(node, outputs, &plain);
    }
}

/// A left join is an inner one if a condition above it drops the rows that have no match.
fn make_inner(node: &mut Node, not_null: &Slots) {
    crate::with_stack(|| match node {
        Node::Join(join) => {
            let inner = join.members.iter().filter(|member| member.kind == JoinKind::Inner);
            let mut not_null = not_null.clone();
            not_null.extend(inner.flat_map(|it| &it.on).chain(&join.filter).flat_map(needs_values));
            for member in &mut join.members {
                if member.kind == JoinKind::Left
                    && !member.node.filled().is_disjoint(&not_null)
                    && !member.on.iter().any(Expr::is_volatile)
                {
                    member.kind = JoinKind::Inner;
                }
                let none = Slots::new();
                make_inner(
                    &mut member.node,
                    if member.kind == JoinKind::Inner { &not_null } else { &none },
                );
            }
        }
        Node::Compute { input, .. } => make_inner(input, not_null),
        other => other.inputs_mut().into_iter().for_each(|it| make_inner(it, &Slots::new())),
    });
}

/// The slots in which a NULL keeps the condition from holding.
fn needs_values(condition: &Expr) -> Vec<Slot> {
    let sides = match condition {
        Expr::Compare { left, right, .. } => vec![left, right],
        Expr::In { input, .. }
        | Expr::Quantified { test: Test::Compare(_), all: false, input, .. } => vec![input],
        Expr::Not(test) if let Expr::IsNull(input) = &**test => vec![input],
        _ => Vec::new(),
    };
    sides.into_iter().filter_map(|side| side.as_slot()).collect()
}

/// Columns of `daybook.log`.
struct Log {
    position: Slot,
    time: Slot,
    request_id: Slot,
}

fn logs(node: &Node) -> impl Iterator<Item = Log> {
    node.nodes().filter_map(|node| match node {
        Node::Generate(Generator { source: Source::Virtual { name, .. }, slots, .. })
            if &**name == "log"
                && let [position, time, _, request_id, ..] = slots[..] =>
        {
            Some(Log { position, time, request_id })
        }
        _ => None,
    })
}

/// Whether some condition lists the values that it wants in `slot`.
fn asks_for_one(node: &Node, slot: Slot) -> bool {
    let joins = node.nodes().filter(|node| matches!(node, Node::Join(_)));
    joins.flat_map(Node::exprs).flat_map(Expr::terms).any(|condition| {
        let is_listing = matches!(
            condition,
            Expr::Compare { op: Comparison::Eq, .. }
                | Expr::In { .. }
                | Expr::Quantified { test: Test::Compare(Comparison::Eq), .. }
        );
        is_listing && needs_values(condition).contains(&slot)
    })
}

/// The conditions of `node` and of the inner joins in it, which all of its rows have passed.
pub(super) fn passed(node: &Node) -> Vec<Expr> {
    let (mut pending, mut found) = (vec![node], Vec::new());
    while let Some(node) = pending.pop() {
        match node {
            Node::Join(join) => {
                let inner = join.members.iter().filter(|member| member.kind == JoinKind::Inner);
                found.extend(inner.clone().flat_map(|it| &it.on).chain(&join.filter).cloned());
                pending.extend(inner.map(|member| &member.node));
            }
            Node::Compute { .. } | Node::Fence(..) | Node::Sort { .. } | Node::Limit { .. } => {
                pending.extend(node.inputs())
            }
            _ => {}
        }
    }
    found
}

/// The position and the time of each log in `node`, and of each table.
fn stamp_pairs(node: &Node) -> [Vec<[Slot; 2]>; 2] {
    let of_tables = node.nodes().filter_map(|node| match node {
        Node::Scan(scan) => Some([scan.slots.position(), scan.slots.time()]),
        _ => None,
    });
    [logs(node).map(|log| [log.position, log.time]).collect(), of_tables.collect()]
}

/// What the conditions ask of the log's entries, they ask of the versions that are joined to those.
fn through_log(conditions: &[Expr], [logs, tables]: &[Vec<[Slot; 2]>; 2]) -> Vec<Expr> {
    let log: Slots = logs.iter().flatten().copied().collect();
    let mut joined = Vec::new();
    for condition in conditions {
        let Expr::Compare { op: Comparison::Eq, left, right } = condition else { continue };
        let Some((left, right)) = left.as_slot().zip(right.as_slot()) else { continue };
        for (entry, version) in [(left, right), (right, left)] {
            joined.extend(log.contains(&entry).then_some((entry, Expr::Slot(version))));
            let time_at =
                |pairs: &[[Slot; 2]], at| pairs.iter().find(|it| it[0] == at).map(|it| it[1]);
            joined.extend(time_at(logs, entry).zip(time_at(tables, version).map(Expr::Slot)));
        }
    }
    let of_log = conditions.iter().filter(|it| it.reads_any(&log) && it.slots().len() == 1);
    let mut copies = Vec::from_iter(of_log.cloned());
    copies.iter_mut().for_each(|copy| copy.inline(&joined));
    copies
}

fn may_read_history(node: &Node) -> bool {
    node.nodes().any(|node| match node {
        Node::Scan(scan) => scan.versions == Versions::History,
        Node::Generate(Generator { source: Source::Work(_), args, .. }) => {
            matches!(&args[..], [Expr::Subquery { query, .. }] if query.has_stamps)
        }
        _ => false,
    })
}

fn pass_down(node: &mut Node, mut asked: Vec<Vec<Expr>>, shares: usize) {
    if !may_read_history(node) {
        return;
    }
    let filled = node.filled();
    asked.iter_mut().for_each(|list| list.retain(|condition| condition.reads_any(&filled)));
    if let Some(is_latest) = picks_latest(node, asked.iter().flatten()) {
        for condition in asked.iter_mut().flatten() {
            let plain = std::mem::replace(condition, Expr::NULL);
            *condition = Expr::Case(vec![is_latest.clone(), Expr::constant(true), plain]);
        }
    }
    let pairs = stamp_pairs(node);
    let within = if pairs[0].is_empty() { Vec::new() } else { passed(node) };
    crate::with_stack(|| match node {
        Node::Scan(scan) => {
            let stamps = scan.slots.stamps().into();
            asked.iter_mut().for_each(|list| list.retain(|condition| condition.reads_any(&stamps)));
            asked.retain(|list| !list.is_empty());
            scan.asked = asked;
        }
        Node::Generate(Generator { source: Source::Work(scans), args, slots }) => {
            if let [Expr::Subquery { query, .. }] = &args[..]
                && shares > 0
                && asked.iter().any(|list| !list.is_empty())
            {
                let mut shared = query.node.clone();
                let outputs = slots.iter().copied().zip(query.outputs.clone()).collect();
                pass_down(&mut shared, inlined(asked, outputs), shares - 1);
                *scans = shared.nodes().flat_map(scans_in).cloned().collect();
            }
        }
        Node::Join(join) => {
            let inner = join.members.iter().filter(|member| member.kind == JoinKind::Inner);
            let own = Vec::from_iter(inner.flat_map(|it| &it.on).chain(&join.filter).cloned());
            for member in &mut join.members {
                let mut asked = asked.clone();
                let on = member.on.iter().filter(|_| member.kind != JoinKind::Inner);
                let nearest = asked.last_mut().expect("there is a list");
                nearest.extend(own.iter().chain(on).cloned());
                nearest.extend(through_log(&[&nearest[..], &within].concat(), &pairs));
                pass_down(&mut member.node, asked, shares);
            }
        }
        Node::Compute { input, assignments } => {
            pass_down(input, inlined(asked, assignments.clone()), shares)
        }
        Node::Append { slots, branches } => {
            for branch in branches {
                let assignments = slots.iter().copied().zip(branch.outputs.clone()).collect();
                pass_down(&mut branch.node, inlined(asked.clone(), assignments), shares);
            }
        }
        Node::Fence(input, _) | Node::Sort { input, distinct_on: None, .. } => {
            pass_down(input, asked, shares)
        }
        other => {
            asked.push(asked_of_input(other, &asked));
            asked.push(Vec::new());
            other
                .inputs_mut()
                .into_iter()
                .for_each(|input| pass_down(input, asked.clone(), shares));
        }
    });
}

/// A comparison with a subquery's one aggregate is a condition on that subquery's one row.
fn pass_into_subqueries(node: &mut Node) {
    if let Node::Join(join) = node {
        let on = join.members.iter_mut().flat_map(|member| &mut member.on);
        on.chain(&mut join.filter).for_each(|condition| pass_into_total(condition, false));
    }
    node.inputs_mut().into_iter().for_each(|it| crate::with_stack(|| pass_into_subqueries(it)));
}

fn pass_into_total(condition: &mut Expr, negated: bool) {
    match condition {
        Expr::And(parts) | Expr::Or(parts) => {
            return parts.iter_mut().for_each(|part| pass_into_total(part, negated));
        }
        Expr::Not(inner) => return pass_into_total(inner, !negated),
        Expr::Compare { .. } | Expr::Same(..) | Expr::In { .. } | Expr::Quantified { .. } => {}
        _ => return,
    }
    let is_total =
        |it: &Node| matches!(it, Node::Group { grouping, .. } if grouping.keys.is_empty());
    let mut asked = condition.clone();
    let Some(Expr::Subquery { query, .. }) =
        condition.children_mut().find(|it| matches!(it, Expr::Subquery { .. }))
    else {
        return;
    };
    let is_own = |it: &Expr| matches!(it, Expr::Subquery { query: other, .. } if other == query);
    if query.kind == SubqueryKind::Scalar
        && query.has_stamps
        && asked.children().all(|it| is_own(it) || it.slots().is_empty())
        && query.node.nodes().any(is_total)
    {
        asked.replace(&mut |it| is_own(it).then(|| query.outputs[0].clone()));
        let asked = vec![vec![also(asked.negated_if(negated))]];
        pass_down(&mut Arc::make_mut(query).node, asked, SHARED_DEPTH);
    }
}

fn scans_in(node: &Node) -> &[Scan] {
    match node {
        Node::Scan(scan) if !scan.asked.is_empty() => std::slice::from_ref(scan),
        Node::Generate(Generator { source: Source::Work(scans), .. }) => scans,
        _ => &[],
    }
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
