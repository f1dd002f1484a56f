//! Planning a join: sorting out its conditions, and building the steps of the order chosen.

use daybook_value::Result;

use super::defer::deferred;
use super::implied::{asked_of_one, bring_out_keys};
use super::join_order::{Access, Choice, Edge, Graph, Relation, is_key_of};
use super::scan::scan_step;
use super::settled::{never_run, rejects_all};
use super::sound::sound_in;
use super::{JoinStep, Method, Op, Planner, Step, Wanted, cost};
use crate::exec::Decoder;
use crate::expr::slots_of;
use crate::tree::{Generator, Join, JoinKind, Member, Node, SortKey, Source};
use crate::{Comparison, Expr, Slot, Slots};

/// A join that seems to cost more than this is worth sampling its tables for.
const SAMPLING_COST: f64 = 20e6;

/// A join on disk that is to give no more rows than this looks each up, rather than sort them all.
const MOST_LOOKED_UP_ROWS: usize = 1_000_000;

impl Member {
    fn draws(&self) -> bool {
        self.node.draws() || self.on.iter().any(Expr::is_volatile)
    }
}

/// Whether it joins a system table that has keys to another. If it were run for each outer row, it
/// might seem cheap for finding one by its key, and yet list the other every time.
fn joins_catalogs(node: &Node) -> bool {
    let tables = Vec::from_iter(node.nodes().filter_map(|node| match node {
        Node::Generate(Generator { source: Source::Virtual { table, .. }, .. }) => Some(table),
        _ => None,
    }));
    tables.len() > 1 && tables.iter().any(|table| !table.keys.is_empty())
}

impl Planner<'_> {
    pub(super) fn join(self, mut join: Join, mut wanted: Wanted) -> Result<Step> {
        join.filter.append(&mut wanted.filter);
        let join = self.flatten(join)?;
        let is_empty = self.env.is_some()
            && rejects_all(&join.filter)
            && !join.members.iter().any(Member::draws);
        let step = self.flat_join(join, wanted)?;
        Ok(if is_empty { never_run(step) } else { step })
    }

    fn flat_join(self, Join { mut members, mut filter }: Join, wanted: Wanted) -> Result<Step> {
        let filled: Vec<_> = members.iter().map(|member| member.node.filled()).collect();
        let varying = filled.iter().flatten().copied().collect();
        match members.as_slice() {
            [] => return Ok(Step::new(Op::OneRow, 1.0, 0.0).filtered(filter)),
            [only] if only.kind == JoinKind::Inner => {
                filter.sort_by_cached_key(|condition| {
                    condition.is_volatile() || condition.can_fail(&varying)
                });
                return self.plan(members.remove(0).node, Wanted { filter, ..wanted });
            }
            _ => {}
        }
        let mut slots = wanted.slots.clone();
        slots.extend(slots_of(members.iter().flat_map(|member| &member.on).chain(&filter)));
        slots.extend(members.iter().flat_map(|member| member.node.free(&[])));
        let sorter = Sorter { filled: &filled, varying: &varying };
        let (edges, last) = sorter.sort_out(filter);
        let graph = self.graph(members, edges, &sorter, &slots, wanted.ordered)?;
        let (choices, in_order) = graph.choose(wanted.ordered);
        let first = &graph.relations[0];
        let written_order =
            (wanted.ordered && first.kind == JoinKind::Inner).then(|| first.alone.order.clone());
        let gives_few = in_order && wanted.first.is_some_and(|it| it <= MOST_LOOKED_UP_ROWS);
        let sound = graph.sound.clone();
        let (mut step, identities) = self.build(graph, choices, slots, [!in_order, gives_few])?;
        step = step.filtered(last);
        (step.ends_join, step.may_be_hidden) = (true, self.is_beneath_fence);
        if !in_order {
            let carried = Vec::from_iter(&wanted.slots & &varying);
            let keys = identities.into_iter().map(Expr::Slot).map(SortKey::ascending).collect();
            step = step.sorted(keys, None, carried, wanted.first);
        }
        // This order is one plan's alone, and a failed value may stand where no sort would put it.
        step.order.truncate(
            step.order.iter().take_while(|it| !wanted.ordered || sound.contains(it)).count(),
        );
        step.order = written_order.filter(|order| !order.is_empty()).unwrap_or(step.order);
        Ok(step)
    }

    fn graph(
        self,
        members: Vec<Member>,
        mut edges: Vec<Edge>,
        sorter: &Sorter,
        slots: &Slots,
        ordered: bool,
    ) -> Result<Graph> {
        let mut relations = Vec::<Relation>::new();
        let sound =
            if members.iter().any(Member::draws) { Slots::new() } else { sound_in(&members) };
        for (index, Member { node, kind, on, ordinal }) in members.into_iter().enumerate() {
            let ordered = match kind {
                JoinKind::Inner | JoinKind::Left => ordered,
                JoinKind::Semi | JoinKind::Anti => self.may_doubt_some(&node, &on, &sound),
            };
            let (mut on, last) = sorter.sort_out(on);
            let lateral = sorter.members_of(&node.free(&[]));
            let mut after = lateral.clone();
            after.extend(
                on.iter()
                    .flat_map(|edge| edge.members.clone())
                    .chain(sorter.members_of(&slots_of(&last))),
            );
            // A lateral member draws for each row of those written before it, and of no others.
            let draws = node.draws();
            let draws_by_row = draws && !lateral.is_empty() || last.iter().any(Expr::is_volatile);
            after.extend((0..index).filter(|&it| draws_by_row || relations[it].draws_by_row));
            after.retain(|&other| other != index);
            let own_edges = if kind == JoinKind::Inner { &mut edges } else { &mut on };
            let local: Vec<_> = own_edges
                .extract_if(.., |edge| edge.members == [index])
                .map(|edge| edge.condition)
                .collect();
            let wanted = Wanted {
                slots: slots.clone(),
                filter: local.clone(),
                ordered,
                first: None,
                top: None,
            };
            let alone = self.plan(node.clone(), wanted.clone())?;
            let driven = self.driven(&node, index, own_edges, wanted)?;
            let versions = if let Node::Scan(scan) = &node {
                self.table_versions(scan)?
            } else {
                alone.rows.max(1.0)
            };
            let (filled, is_lateral) = (sorter.filled[index].clone(), !lateral.is_empty());
            relations.push(Relation {
                node,
                kind,
                ordinal,
                filled,
                after,
                is_lateral,
                draws,
                draws_by_row,
                local,
                on,
                last,
                alone,
                driven,
                versions,
            });
        }
        if let Some(env) = self
            .env
            .filter(|_| relations.iter().any(|relation| relation.alone.cost > SAMPLING_COST))
        {
            for Relation { alone, .. } in &mut relations {
                alone.rows =
                    alone.as_scan().and_then(|scan| scan.sampled_rows(env)).unwrap_or(alone.rows);
            }
        }
        let wanted = Wanted { ordered, ..Wanted::in_order(slots.clone()) };
        self.narrow_by_later_members(&mut relations, &edges, &wanted)?;
        Ok(Graph { relations, edges, sound })
    }

    /// Plans a subquery in FROM a second way: to be run for each row of the members before it,
    /// with the join's equalities inside it.
    fn driven(
        self,
        node: &Node,
        index: usize,
        edges: &[Edge],
        mut wanted: Wanted,
    ) -> Result<Option<(Step, Vec<usize>)>> {
        let own = node.filled();
        let is_key =
            |edge: &&Edge| edge.members.last() == Some(&index) && is_key_of(&edge.condition, &own);
        let keys: Vec<_> = edges.iter().filter(is_key).collect();
        if self.is_second_try
            || keys.is_empty()
            || matches!(node, Node::Scan(_))
            || joins_catalogs(node)
        {
            return Ok(None);
        }
        wanted.filter.extend(keys.iter().map(|edge| edge.condition.clone()));
        let after = keys
            .iter()
            .flat_map(|edge| &edge.members)
            .copied()
            .filter(|&other| other != index)
            .collect();
        Ok(Some((Self { is_second_try: true, ..self }.plan(node.clone(), wanted)?, after)))
    }

    /// With `numbered`, also gives the slots to sort by to reach the order as written.
    fn build(
        self,
        graph: Graph,
        choices: Vec<Choice>,
        mut slots: Slots,
        [numbered, gives_few]: [bool; 2],
    ) -> Result<(Step, Vec<Slot>)> {
        let mut identities = vec![Vec::new(); graph.relations.len()];
        for choice in choices.iter().filter(|choice| numbered && !choice.follows_from_earlier) {
            identities[choice.member] = identity(&graph.relations[choice.member]);
        }
        slots.extend(identities.iter().flatten());
        let (later, mut first_scan) = (deferred(&graph, &choices, &slots), None);
        let all_later: Slots = later.iter().flatten().copied().collect();
        let is_repeatable = !graph.relations.iter().any(|it| it.draws || it.draws_by_row);
        let mut relations: Vec<_> = graph.relations.into_iter().map(Some).collect();
        let (mut outer, mut earlier): (Option<Step>, Vec<Slot>) = (None, Vec::new());
        for (choice, later) in choices.into_iter().zip(later) {
            let Choice {
                member,
                access,
                mut conditions,
                ensured,
                fallible_keys,
                afterwards,
                rows,
                cost,
                ..
            } = choice;
            let relation = relations[member].take().expect("each member is chosen once");
            let Relation { kind, ordinal, draws_by_row, .. } = relation;
            let mut carried = Vec::from_iter(&slots & &relation.filled);
            conditions.extend(relation.last.iter().cloned());
            let is_keyed = matches!(access, Access::Keyed { .. });
            let (mut inner, method, mut whole) =
                inner_side(relation, access, ensured, &slots, numbered);
            if identities[member] == [ordinal] {
                if let (true, Op::Scan(plan)) = (is_keyed, &mut inner.op) {
                    // Each lookup gives other rows, so their numbers could not be compared.
                    plan.rank = Some(ordinal);
                } else {
                    // Marks depend on the cuts into parts, so those of two runs cannot be compared.
                    let runs_once = outer.is_none() || matches!(method, Method::Hash { .. });
                    let number = |input| Op::Number {
                        input,
                        slot: ordinal,
                        carried: carried.clone(),
                        is_shown: false,
                    };
                    inner = inner.then(cost::ROW, |input| match runs_once {
                        true => Op::Mark { input, slot: ordinal },
                        false => number(input),
                    });
                    whole = whole.map(|whole| whole.then(cost::ROW, number));
                }
                carried.push(ordinal);
            }
            let (outer_carried, deferred) = (earlier.clone(), first_scan.clone());
            earlier.extend(&carried);
            if let (None, Op::Scan(plan), false) = (&outer, &mut inner.op, all_later.is_empty()) {
                plan.defer(&slots, &all_later);
                first_scan = Some(plan.scan.clone());
            }
            let mut step = match outer {
                None if kind == JoinKind::Inner && matches!(method, Method::Loop) => {
                    inner.filtered(conditions)
                }
                _ => {
                    let outer = outer.unwrap_or_else(|| Step::new(Op::OneRow, 1.0, 0.0));
                    let (order, cost) = (outer.order.clone(), outer.cost + cost);
                    let join = JoinStep {
                        outer,
                        inner,
                        kind,
                        method,
                        conditions,
                        fallible_keys,
                        whole,
                        carried,
                        outer_carried,
                        deferred,
                        gives_few,
                        is_repeatable,
                        draws_by_row,
                    };
                    Step { order, ..Step::new(Op::Join(Box::new(join)), rows, cost) }
                }
            }
            .filtered(afterwards);
            if let Some(scan) = first_scan.clone().filter(|_| !later.is_empty()) {
                let decoder = Decoder::new(&scan, &later);
                step = step.then(cost::ROW, |input| Op::Decode { input, scan, decoder });
            }
            outer = Some(step);
        }
        Ok((outer.expect("the join has members"), identities.concat()))
    }
}

/// `ensured` are the join's conditions that `access` stands in for. Also gives [`JoinStep::whole`].
fn inner_side(
    relation: Relation,
    access: Access,
    ensured: Vec<Expr>,
    slots: &Slots,
    numbered: bool,
) -> (Step, Method, Option<Step>) {
    let Relation { node, local, alone, driven, .. } = relation;
    let whole = |node, local| match (node, alone.as_scan()) {
        // The same path again, now also reading the row's identity.
        (Node::Scan(scan), Some(plan)) if numbered => Step {
            rows: alone.rows,
            ..scan_step(scan, plan.path.clone(), local, slots, 0.0, alone.cost)
        },
        _ => alone,
    };
    match (access, node) {
        (Access::Keyed { path, merges, versions, cost }, Node::Scan(scan)) => {
            let mut step = scan_step(scan, *path, local, slots, versions, cost);
            if let Op::Scan(plan) = &mut step.op {
                plan.ensured.extend(ensured);
            }
            (step, if merges { Method::Merge } else { Method::Loop }, None)
        }
        (Access::Driven, node) if let Some((step, _)) = driven => {
            (step, Method::Loop, Some(whole(node, local)))
        }
        (Access::Hash { outer_keys, inner_keys }, node) => {
            (whole(node, local), Method::Hash { outer_keys, inner_keys }, None)
        }
        (_, node) => (whole(node, local), Method::Loop, None),
    }
}

/// The slots that put a member's rows in their order.
fn identity(relation: &Relation) -> Vec<Slot> {
    let scan = match &relation.node {
        Node::Scan(scan) if scan.added_key().is_none() => scan,
        _ => return vec![relation.ordinal],
    };
    let mut slots: Vec<_> = scan.table.key.iter().map(|&place| scan.slots.column(place)).collect();
    slots.extend(scan.table.key.is_empty().then(|| scan.slots.key()));
    slots.extend(scan.versions.is_history().then(|| scan.slots.position()));
    slots
}

/// Tells which members a condition is about, and when it may be tested.
struct Sorter<'a> {
    filled: &'a [Slots],
    varying: &'a Slots,
}

impl Sorter<'_> {
    fn members_of(&self, slots: &Slots) -> Vec<usize> {
        (0..self.filled.len()).filter(|&member| !self.filled[member].is_disjoint(slots)).collect()
    }

    /// The conditions to test as early as possible, and those that draw or are costly, to test last.
    fn sort_out(&self, mut conditions: Vec<Expr>) -> (Vec<Edge>, Vec<Expr>) {
        bring_out_keys(&mut conditions, |condition| self.is_key(condition));
        let (mut edges, mut last) = (Vec::new(), Vec::new());
        for condition in conditions {
            let members = self.members_of(&condition.slots());
            if condition.is_volatile()
                || condition.has_correlated_subquery() && !self.is_key(&condition)
            {
                last.push(condition);
            } else {
                for &member in members.iter().filter(|_| members.len() > 1) {
                    let is_own = |term: &Expr| self.members_of(&term.slots()) == [member];
                    let implied = asked_of_one(&condition, |it| is_own(it) && it.never_fails());
                    edges
                        .extend(implied.map(|condition| Edge { condition, members: vec![member] }));
                }
                edges.push(Edge { condition, members });
            }
        }
        edges.sort_by_key(|edge| edge.condition.can_fail(self.varying));
        (edges, last)
    }

    /// Whether it is an equality between different members, which a join can hash or look up.
    fn is_key(&self, condition: &Expr) -> bool {
        let Expr::Compare { op: Comparison::Eq, left, right } = condition else { return false };
        let [left, right] = [left, right].map(|side| self.members_of(&side.slots()));
        !(left.is_empty() || right.is_empty() || left.iter().any(|member| right.contains(member)))
    }
}
