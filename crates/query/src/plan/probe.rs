//! Checking a join's values against the horizon where they meet no version.
//!
//! [`Expr::Unexpired`] fails on a finished row, and a record that has wholly expired gives none. So
//! a probe first looks for such a value in the rest of the join, without the history.

use std::sync::atomic::{AtomicU64, Ordering};

use daybook_value::Result;

use super::join_order::{Edge, Relation};
use super::{Op, Planner, Probe, Step, Wanted};
use crate::horizon::Contents;
use crate::tree::{Grouping, Join, JoinKind, Member, Node};
use crate::{Comparison, Env, Expr, Slot, Slots};

impl Planner<'_> {
    /// For a flat join. With no horizon, folding has left no value to check.
    pub(super) fn join_probes(self, join: &Join) -> Result<Vec<Probe>> {
        self.probes(join, join.members.iter().flat_map(|member| &member.on).chain(&join.filter))
    }

    /// For a group's `FILTER`s, arguments and `having`. Its rows are those of `input` that pass `filter`.
    pub(super) fn group_probes(
        self,
        input: &Node,
        [filter, having]: [&[Expr]; 2],
        grouping: &Grouping,
    ) -> Result<Vec<Probe>> {
        let calls = grouping.calls.iter();
        let mut having = Vec::from_iter(having.iter().filter(|it| has_check(it)).cloned());
        for (slot, call) in calls.clone().filter(|it| ["min", "max"].contains(&it.1.function.name))
        {
            having.iter_mut().for_each(|it| it.inline(&[(*slot, call.args[0].clone())]));
        }
        let asked = calls.flat_map(|(_, call)| call.args.iter().chain(&call.filter));
        self.probes_beneath(input, filter, asked.flat_map(Expr::tests).chain(&having))
    }

    /// For tests that are `asked` of the rows of `input` that pass `filter`.
    pub(super) fn probes_beneath<'e>(
        self,
        mut input: &Node,
        filter: &[Expr],
        asked: impl Iterator<Item = &'e Expr> + Clone,
    ) -> Result<Vec<Probe>> {
        while let Node::Compute { input: below, .. } = input {
            input = below;
        }
        match input {
            Node::Join(join) if asked.clone().any(has_check) => {
                let filter = [&join.filter, filter].concat();
                let flat = self.flatten(Join { members: join.members.clone(), filter })?;
                self.probes(&self.open_members(flat)?, asked)
            }
            _ => Ok(Vec::new()),
        }
    }

    fn probes<'e>(self, join: &Join, asked: impl Iterator<Item = &'e Expr>) -> Result<Vec<Probe>> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let mut probes = Vec::new();
        // Each comes with the conditions that stand beside it, in its arm of an OR.
        let mut pending =
            Vec::from_iter(asked.filter(|it| has_check(it)).map(|it| (it, Vec::new())));
        while let Some((condition, mut beside)) = pending.pop() {
            let (left, right) = match condition {
                Expr::Compare { left, right, .. } | Expr::Same(left, right) => (left, right),
                Expr::And(parts) | Expr::Or(parts) => {
                    beside.extend(parts.iter().filter(|_| matches!(condition, Expr::And(_))));
                    let checked = parts.iter().filter(|part| has_check(part));
                    pending.extend(checked.map(|part| (part, beside.clone())));
                    continue;
                }
                _ => continue,
            };
            for (stamp, checked) in [(left, right), (right, left)] {
                if let Expr::Unexpired { value, .. } = &**checked
                    && let Some(is_expired) = is_expired(checked)
                    && let Some(history) =
                        join.members.iter().position(|it| stamp.reads_any(&it.node.filled()))
                    && let Some(rest) = without(join, &beside, history, value)
                {
                    for mut rest in without_others(rest, join, value) {
                        let own: Slots =
                            rest.members.iter().flat_map(|it| it.node.filled()).collect();
                        let only_if =
                            rest.filter.extract_if(.., |it| !it.reads_any(&own)).collect();
                        rest.filter.push(is_expired.clone());
                        let wanted = Wanted { ordered: false, ..Wanted::in_order(value.slots()) };
                        let outer = Node::Join(rest.clone()).free(std::slice::from_ref(&**checked));
                        probes.push(Probe {
                            only_if,
                            once: outer.is_empty().then(|| NEXT_ID.fetch_add(1, Ordering::Relaxed)),
                            step: self.join(rest, wanted)?,
                            checked: (**checked).clone(),
                        });
                    }
                }
            }
        }
        Ok(probes)
    }
}

impl Step {
    pub(super) fn probed(self, probes: Vec<Probe>) -> Self {
        if probes.is_empty() { self } else { self.then(0.0, |input| Op::Probed { input, probes }) }
    }
}

/// Tries the conditions that follow a check ahead of it, so that it meets no row that they drop.
pub(super) fn spare_dropped_rows(filter: &mut Vec<Expr>) {
    let Some(first) = filter.iter().position(has_check) else { return };
    let later = filter[first..].iter();
    let later = later.filter(|it| !(has_check(it) || it.is_volatile() || it.has_subquery()));
    let early = Vec::from_iter(later.cloned().map(tried));
    filter.splice(first..first, early);
}

/// The same for members. One that checks the outer row comes after all that can drop that row.
/// Unless `at_any_cost`, one with conditions of its own may still narrow a join with a large member.
pub(super) fn look_up_last(
    relations: &mut [Relation],
    edges: &[Edge],
    at_any_cost: bool,
    env: &Env,
) {
    const LARGE_ROWS: f64 = 1000.0;
    let looks_up = |it: &Relation| {
        !it.after.is_empty()
            && (it.last.iter().any(has_check)
                || it.is_lateral && Contents::of(&it.node).may_refuse(env))
    };
    let lookups = Vec::from_iter((0..relations.len()).filter(|&it| looks_up(&relations[it])));
    for &lookup in &lookups {
        let narrows = !(at_any_cost || relations[lookup].local.is_empty());
        let mut before = relations[lookup].after.clone();
        while let Some(next) = (0..relations.len()).find(|member| {
            let is_tie = |edge: &Edge| {
                edge.members.contains(member)
                    && edge.members.iter().all(|it| it == member || before.contains(it))
            };
            let Relation { kind, after, alone, .. } = &relations[*member];
            let may_multiply = matches!(kind, JoinKind::Inner | JoinKind::Left);
            let goes_later = narrows && may_multiply && alone.rows > LARGE_ROWS;
            !(before.contains(member) || lookups.contains(member) || goes_later)
                && after.iter().all(|it| before.contains(it))
                && (*kind != JoinKind::Inner || edges.iter().any(is_tie))
        }) {
            before.push(next);
        }
        relations[lookup].after = before;
    }
}

/// The conditions within `node` that each of its rows has passed, and that run no query.
fn passed_within(mut node: &Node) -> Vec<Expr> {
    let mut found = Vec::new();
    loop {
        node = match node {
            Node::Join(Join { members, filter }) => {
                found.extend(filter.iter().filter(|it| !it.has_subquery()).map(unchecked));
                match &members[..] {
                    [only] if only.kind == JoinKind::Inner => &only.node,
                    _ => return found,
                }
            }
            Node::Compute { input, .. }
            | Node::Window { input, .. }
            | Node::Sort { input, .. }
            | Node::Fence(input, _) => input,
            _ => return found,
        };
    }
}

pub(super) fn has_check(condition: &Expr) -> bool {
    condition.any(|term| matches!(term, Expr::Unexpired { .. }))
}

/// A join that has each `value` that a version of the member `history` could have met.
fn without(
    Join { members, filter }: &Join,
    beside: &[&Expr],
    history: usize,
    value: &Expr,
) -> Option<Join> {
    let mut gone = members[history].node.filled();
    let required = members.iter().filter(|it| is_required(it)).flat_map(|it| &it.on);
    let mut conditions = Vec::from_iter(required.chain(filter).map(unchecked));
    if !is_required(&members[history]) {
        // Those test the row that has no version too, which an expired one would become.
        conditions.retain(|condition| !condition.reads_any(&gone));
        conditions.extend(members[history].on.iter().map(unchecked));
    }
    conditions.extend(beside.iter().copied().map(unchecked));
    let known = equal_to(&conditions, &gone);
    conditions.extend(passed_within(&members[history].node));
    conditions.iter_mut().for_each(|condition| condition.inline(&known));
    let mut rest = Vec::new();
    for (place, member) in members.iter().enumerate() {
        let mut member = member.clone();
        member.on = member.on.iter().filter(|_| !is_required(&member)).map(unchecked).collect();
        member.on.iter_mut().for_each(|condition| condition.inline(&known));
        if place == history
            || member.node.draws()
            || !member.node.free(&[]).is_disjoint(&gone)
            || member.on.iter().any(|it| it.is_volatile() || it.reads_any(&gone))
        {
            gone.extend(member.node.filled());
        } else {
            member.kind = if is_required(&member) { JoinKind::Inner } else { member.kind };
            rest.push(member);
        }
    }
    if value.reads_any(&gone) || value.is_volatile() {
        return None;
    }
    conditions.retain(|it| !(it.is_volatile() || it.reads_any(&gone)));
    Some(connected(rest, conditions, value.slots()))
}

/// The condition on which an [`Expr::Unexpired`] fails.
fn is_expired(checked: &Expr) -> Option<Expr> {
    let Expr::Unexpired { value, floor, or_equal } = checked else { return None };
    let op = if *or_equal { Comparison::Lt } else { Comparison::LtEq };
    Some(tried(Expr::compare(op, (**value).clone(), (**floor).clone())))
}

/// `rest`, and what is left of it without each set of the other histories that `join` checks.
///
/// One is left out only for the rows that ask it for an expired version too. For any other row,
/// it still says whether there is a match.
fn without_others(rest: Join, join: &Join, value: &Expr) -> Vec<Join> {
    /// Enough for every set of four histories.
    const MOST_JOINS: usize = 8;
    let required = join.members.iter().filter(|it| is_required(it)).flat_map(|it| &it.on);
    let sides = required.chain(&join.filter).filter_map(|condition| match condition {
        Expr::Compare { left, right, .. } | Expr::Same(left, right) => {
            Some([(left, right), (right, left)])
        }
        _ => None,
    });
    let mut all = vec![rest];
    for (stamp, checked) in sides.flatten() {
        let Some(is_expired) = is_expired(checked) else { continue };
        let fewer = all.iter().filter_map(|rest| {
            let is_asked = |it: &Member| is_required(it) && stamp.reads_any(&it.node.filled());
            let history = rest.members.iter().position(is_asked)?;
            without(rest, &[&is_expired], history, value)
                .filter(|it| it.filter.contains(&is_expired))
        });
        all.extend(Vec::from_iter(fewer.take(MOST_JOINS - all.len())));
    }
    all
}

fn is_required(member: &Member) -> bool {
    matches!(member.kind, JoinKind::Inner | JoinKind::Semi)
}

/// Leaves out the members that nothing ties to `reached`, which would only multiply the rows.
fn connected(mut members: Vec<Member>, mut conditions: Vec<Expr>, mut reached: Slots) -> Join {
    let whole = |member: &Member| &member.node.filled() | &member.node.free(&member.on);
    let all: Slots = members.iter().flat_map(|member| member.node.filled()).collect();
    let ties = conditions.iter().map(Expr::slots).chain(members.iter().map(whole));
    let mut ties = Vec::from_iter(ties.map(|tie| &tie & &all));
    while let Some(place) = ties.iter().position(|tie| !tie.is_disjoint(&reached)) {
        reached.extend(ties.swap_remove(place));
    }
    members.retain(|member| !member.node.filled().is_disjoint(&reached));
    conditions.retain(|condition| (&condition.slots() & &all).is_subset(&reached));
    Join { members, filter: conditions.into_iter().map(tried).collect() }
}

/// What the conditions make each of `slots` equal to, in terms of the others.
fn equal_to(conditions: &[Expr], slots: &Slots) -> Vec<(Slot, Expr)> {
    let pairs = conditions.iter().filter_map(|condition| {
        let Expr::Compare { op: Comparison::Eq, left, right } = condition else { return None };
        [(left, right), (right, left)].into_iter().find_map(|(own, other)| {
            let slot = own.as_slot().filter(|slot| slots.contains(slot))?;
            (other.is_cheap() && !other.reads_any(slots)).then(|| (slot, (**other).clone()))
        })
    });
    pairs.collect()
}

fn unchecked(condition: &Expr) -> Expr {
    let mut plain = condition.clone();
    plain.replace(&mut |term| match term {
        Expr::Unexpired { value, .. } => Some((**value).clone()),
        _ => None,
    });
    plain
}

/// A probe meets rows that the join would not, and must not fail on them.
fn tried(condition: Expr) -> Expr {
    if condition.never_fails() { condition } else { Expr::Tentative(Box::new(condition)) }
}
