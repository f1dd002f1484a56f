//! Tree to steps: where conditions are tested, which index is read, in what order tables join.
//!
//! One pass goes down the tree, carrying what the node above wants ([`Wanted`]).

mod computed;
mod defer;
mod explain;
mod fence;
mod first_page;
mod implied;
mod join;
mod join_order;
mod listed;
mod loose;
mod newest;
mod path;
mod scan;
mod settled;
mod shape;
mod sound;
mod span;
mod step;
mod top;
mod unnest;

use daybook_value::{Result, Type, Value};

pub(crate) use explain::explain;
pub(crate) use path::{Path, Tail, is_fixed, paths};
pub(crate) use shape::Shape;
pub(crate) use span::Span;
pub(crate) use step::{Fenced, JoinStep, Method, Op, Planned, Step, cost};
pub(crate) use top::{MOST_TOP_ROWS, Shortcut, Ties, Walk};

use self::top::Top;
use crate::expr::slots_of;
use crate::tree::{
    AggregateCall, Branch, Generator, Grouping, Node, SortKey, Source, Twin, Window,
};
use crate::{Comparison, Env, Expr, Rewrite, Slot, Slots, VirtualTable, with_stack};

/// Guesses for a system table, whole and by a key, before any condition. True sizes would let
/// `EXPLAIN` count objects that its role does not see.
const LISTED_ROWS: f64 = 1000.0;
const SOUGHT_ROWS: f64 = 40.0;

/// Whether the bounds give one value for any of the table's keys.
fn is_sought(table: &VirtualTable, bounds: &[(usize, Comparison, Expr)]) -> bool {
    bounds.iter().any(|(column, op, _)| *op == Comparison::Eq && table.keys.contains(column))
}

impl Generator {
    fn keyed_table(&self) -> Option<&VirtualTable> {
        match &self.source {
            Source::Virtual { table, .. } if !table.keys.is_empty() => Some(table),
            _ => None,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Planner<'a> {
    /// Without one, there are no estimates, and the steps suit any execution.
    env: Option<&'a Env<'a>>,
    /// Gives the settings. Without one, whoever runs the steps must first try their constants,
    /// and see that no view's trial is due.
    session: Option<&'a Env<'a>>,
    /// Set while planning a second way to run a join's member, whose own members then get none.
    /// Otherwise nested subqueries would take exponential time to plan.
    is_second_try: bool,
    is_beneath_fence: bool,
}

/// What a node's consumer needs of it.
#[derive(Clone)]
pub(crate) struct Wanted {
    slots: Slots,
    /// Only rows that pass these, which are tried in this order.
    filter: Vec<Expr>,
    /// Whether the order of the rows can be seen.
    ordered: bool,
    /// No more than this many rows will be taken.
    first: Option<usize>,
    /// Rows outside it may be left out.
    top: Option<Top>,
}

impl Wanted {
    pub fn in_order(slots: Slots) -> Self {
        Self { slots, filter: Vec::new(), ordered: true, first: None, top: None }
    }

    /// Removes the conditions that a node must test itself, rather than pass to its input.
    fn hold_back(&mut self, can_pass: impl Fn(&Expr) -> bool) -> Vec<Expr> {
        let held: Vec<_> = self
            .filter
            .extract_if(.., |condition| {
                condition.is_volatile() || !(can_pass(condition) && Rewrite::PushedFilter.take())
            })
            .collect();
        self.slots.extend(slots_of(&held));
        if !held.is_empty() {
            (self.first, self.top) = (None, None);
        }
        held
    }
}

impl<'a> Planner<'a> {
    pub fn new(env: &'a Env<'a>) -> Self {
        Self { env: Some(env), ..Self::without_sizes(env) }
    }

    pub fn without_sizes(env: &'a Env<'a>) -> Self {
        Self { session: Some(env), ..Self::blind() }
    }

    pub fn blind() -> Self {
        Self { env: None, session: None, is_second_try: false, is_beneath_fence: false }
    }

    pub fn beneath_fence(self, is_beneath_fence: bool) -> Self {
        Self { is_beneath_fence, ..self }
    }

    pub fn branch(self, branch: Branch) -> Result<Planned> {
        self.branch_for(branch, Wanted::in_order(Slots::new()))
    }

    fn branch_for(self, branch: Branch, mut wanted: Wanted) -> Result<Planned> {
        let Branch { node, mut outputs } = branch;
        self.fold(&mut outputs);
        wanted.slots = slots_of(&outputs);
        Ok(Planned { step: self.plan(node, wanted)?, outputs })
    }

    fn fold<'e>(self, exprs: impl IntoIterator<Item = &'e mut Expr>) {
        if let Some(env) = self.env {
            exprs.into_iter().for_each(|expr| expr.fold(env));
        }
    }

    pub fn plan(self, node: Node, mut wanted: Wanted) -> Result<Step> {
        daybook_memory::check()?;
        daybook_value::interrupt::check()?;
        self.env.map_or(Ok(()), |env| env.check_time(0))?;
        if matches!(node, Node::Scan(_) | Node::Generate(_)) {
            self.keep_newest(&node, &mut wanted)?;
        }
        with_stack(|| match node {
            Node::Scan(scan) => self.scan(scan, wanted),
            Node::Generate(generator) => self.generate(generator, wanted),
            Node::Join(join) => self.join(join, wanted),
            Node::Compute { input, assignments } => self.compute(*input, assignments, wanted),
            Node::Group { input, grouping } => self.group(*input, grouping, wanted),
            Node::Window { input, window } => self.window(*input, window, wanted),
            Node::Sort { input, keys, distinct_on } => self.sort(*input, keys, distinct_on, wanted),
            Node::Limit { input, offset, count, ties } => {
                self.limit(*input, [offset, count], ties, wanted)
            }
            Node::Append { slots, branches } => self.append(slots, branches, wanted),
            Node::Fence(input, None) => self.fence(*input, wanted),
            Node::Fence(input, Some(view)) => self.fallible_view(*input, view, wanted),
            Node::Number { input, slot } => {
                let held = wanted.hold_back(|_| false);
                let carried = carried(&input, &wanted.slots);
                let input = self.plan(*input, Wanted::in_order(wanted.slots))?;
                Ok(input
                    .then(cost::ROW, |input| Op::Number { input, slot, carried, is_shown: true })
                    .filtered(held))
            }
            Node::Recursive { slots, seed, round, work, distinct } => {
                let (seed, round) = (Box::new(self.branch(*seed)?), Box::new(self.branch(*round)?));
                let (rows, cost) = (
                    seed.step.rows + 10.0 * round.step.rows,
                    seed.step.cost + 10.0 * round.step.cost,
                );
                Ok(Step::new(Op::Recursive { slots, seed, round, work, distinct }, rows, cost)
                    .filtered(wanted.filter))
            }
        })
    }

    fn generate(self, mut generator: Generator, wanted: Wanted) -> Result<Step> {
        let Wanted { slots: mut used, filter, .. } = wanted;
        self.fold(&mut generator.args);
        let (mut bounds, mut order, mut unused) = (Vec::new(), Vec::new(), Vec::new());
        let rows = match (&generator.source, generator.args.as_slice()) {
            (Source::Values, args) => (args.len() / generator.slots.len()) as f64,
            // Shared rows are found once anyway. An error is kept until they are needed.
            (Source::Work, [rows @ Expr::Subquery { .. }]) if let Some(env) = self.env => {
                let values =
                    rows.eval(&[], env).map_or(0, |all| all.as_array().map_or(0, <[_]>::len));
                (values / generator.slots.len()).max(1) as f64
            }
            (Source::Virtual { table, .. }, _) => {
                order.extend(table.ordered_by.iter().map(|&column| generator.slots[column]));
                used.extend(slots_of(&filter));
                let places = 0..generator.slots.len();
                unused.extend(places.filter(|&place| !used.contains(&generator.slots[place])));
                let own = generator.slots.iter().copied().collect();
                for (column, (&slot, (_, ty))) in
                    generator.slots.iter().zip(&table.columns).enumerate()
                {
                    let is_number =
                        [Type::Int2, Type::Int8, Type::Oid, Type::TIMESTAMPTZ].contains(ty);
                    if !is_number && !table.keys.contains(&column) {
                        continue;
                    }
                    let found =
                        filter.iter().filter_map(|condition| path::bound_on(slot, condition, &own));
                    bounds.extend(found.map(|(op, value)| (column, op, value.clone())));
                }
                if is_sought(table, &bounds) { SOUGHT_ROWS } else { LISTED_ROWS }
            }
            (_, [from, to])
                if let (Some(Value::Int(from)), Some(Value::Int(to))) =
                    (from.as_const(), to.as_const()) =>
            {
                (*to as f64 - *from as f64 + 1.0).max(1.0)
            }
            _ => 10.0,
        };
        // A table with keys makes each of its rows from a definition.
        let is_made = generator.keyed_table().is_some_and(|table| !is_sought(table, &bounds));
        let cost = rows * if is_made { cost::GET } else { cost::ROW };
        let step = Step::new(Op::Generate { generator, bounds, unused }, rows, cost);
        Ok(Step { order, ..step }.filtered(filter))
    }

    fn compute(
        self,
        input: Node,
        mut assignments: Vec<(Slot, Expr)>,
        mut wanted: Wanted,
    ) -> Result<Step> {
        self.fold(assignments.iter_mut().map(|(_, expr)| expr));
        let held = substitute(&mut wanted, &assignments);
        assignments.retain(|(slot, expr)| wanted.slots.contains(slot) || expr.is_volatile());
        wanted.slots.extend(slots_of(assignments.iter().map(|(_, expr)| expr)));
        if wanted.top.is_some() {
            let varying = input.filled();
            let is_safe = |(_, it): &(Slot, Expr)| !(it.can_fail(&varying) || it.is_volatile());
            wanted.top.take_if(|_| !assignments.iter().all(is_safe));
        }
        let input = self.plan(input, wanted)?;
        if assignments.is_empty() {
            return Ok(input.filtered(held));
        }
        let each = assignments.iter().map(|(_, expr)| cost::of(expr)).sum();
        Ok(input.then(each, |input| Op::Compute { input, assignments }).filtered(held))
    }

    fn group(self, mut input: Node, mut grouping: Grouping, mut wanted: Wanted) -> Result<Step> {
        let results = grouping.calls.iter().map(|(slot, _)| *slot).collect();
        let can_pass = !(grouping.keys.is_empty() || grouping.has_spellings);
        let mut held = wanted.hold_back(|condition| can_pass && !condition.reads_any(&results));
        // A doubt below would lose the group's results, by which another condition might reject it.
        let keys = grouping.keys.iter().copied().collect();
        let is_risky = |it: &&mut Expr| {
            it.can_fail(&keys)
                || !it.reads_any(&keys)
                || it.children().any(|side| side.reads_any(&keys) && side.has_subquery())
        };
        for condition in wanted.filter.iter_mut().filter(is_risky) {
            let tried = Expr::Tentative(Box::new(condition.clone()));
            held.push(std::mem::replace(condition, tried));
        }
        let is_whole = wanted.filter.is_empty() && !grouping.keys.is_empty();
        let is_harmless =
            |call: &AggregateCall| call.never_fails() && call.exprs().all(Expr::never_fails);
        let may_keep = |(slot, call): &(Slot, _)| wanted.slots.contains(slot) || is_harmless(call);
        // A key, like a call's argument, may be an outer query's column.
        let reads_no_outer_slot = || {
            let args = grouping.calls.iter().flat_map(|(_, call)| call.exprs()).cloned();
            let read: Vec<_> = args.chain(grouping.keys.iter().copied().map(Expr::Slot)).collect();
            input.free(&read).is_empty()
        };
        let twin = grouping.twin.take().filter(|twin| {
            twin.has_others()
                && is_whole
                && grouping.calls.iter().all(may_keep)
                && reads_no_outer_slot()
        });
        grouping.twin = twin.and_then(|twin| {
            Some(Twin { shape: Some(Shape::of(&input, &grouping)?.into()), ..twin })
        });
        grouping.calls.retain(|(slot, _)| grouping.twin.is_some() || wanted.slots.contains(slot));
        // One group would otherwise find its distinct values on one thread.
        if let ([], [(_, call @ AggregateCall { distinct: true, filter: None, .. })]) =
            (grouping.keys.as_slice(), grouping.calls.as_mut_slice())
            && let (&[Expr::Slot(slot)], true) = (call.args.as_slice(), call.order.is_empty())
        {
            call.distinct = false;
            let grouping =
                Grouping { keys: vec![slot], has_spellings: true, calls: Vec::new(), twin: None };
            input = Node::Group { input: Box::new(input), grouping };
        }
        self.fold(
            grouping
                .calls
                .iter_mut()
                .flat_map(|(_, call)| call.args.iter_mut().chain(&mut call.filter)),
        );
        let mut slots = slots_of(grouping.calls.iter().flat_map(|(_, call)| call.exprs()));
        slots.extend(&grouping.keys);
        let carried = carried(&input, &slots);
        let sees_order = |call: &AggregateCall| !call.merges() && call.function.name != "count";
        let ordered =
            grouping.has_spellings || grouping.calls.iter().any(|(_, call)| sees_order(call));
        let input = self.plan(
            input,
            Wanted {
                slots,
                filter: wanted.filter,
                ordered,
                first: None,
                top: Top::of_extremes(&grouping),
            },
        )?;
        let rows = if grouping.keys.is_empty() { 1.0 } else { input.rows.powf(0.75) };
        let order = grouping.keys.clone();
        let step = input.then(cost::HASH_BUILD, |input| Op::Group { input, grouping, carried });
        Ok(Step { rows, order, ..step }.filtered(held))
    }

    fn window(self, input: Node, mut window: Window, mut wanted: Wanted) -> Result<Step> {
        let mut varying = input.filled();
        varying.extend(window.calls.iter().map(|(slot, _)| *slot));
        let varying = &varying - &window.partition.iter().filter_map(Expr::as_slot).collect();
        // A comparison cannot tell apart two spellings of one partition's value.
        let is_comparison = |term: &Expr| {
            !matches!(
                term,
                Expr::Call { .. } | Expr::Cast { .. } | Expr::Subquery { .. } | Expr::Host { .. }
            )
        };
        let held = wanted.hold_back(|condition| {
            !condition.reads_any(&varying) && condition.terms().all(is_comparison)
        });
        window.calls.retain(|(slot, _)| wanted.slots.contains(slot));
        self.fold(window.calls.iter_mut().flat_map(|(_, call)| &mut call.args));
        wanted.slots.extend(slots_of(window.calls.iter().flat_map(|(_, call)| call.exprs())));
        wanted.slots.extend(slots_of(&window.partition));
        let carried = carried(&input, &wanted.slots);
        wanted.slots.extend(slots_of(window.exprs()));
        let input = self.plan(input, Wanted { ordered: true, first: None, top: None, ..wanted })?;
        let step = input.then(2.0 * cost::SORT, |input| Op::Window { input, window, carried });
        Ok(Step { order: Vec::new(), ..step }.filtered(held))
    }

    fn sort(
        self,
        input: Node,
        mut keys: Vec<SortKey>,
        distinct_on: Option<usize>,
        mut wanted: Wanted,
    ) -> Result<Step> {
        self.fold(keys.iter_mut().map(|key| &mut key.expr));
        let held = wanted.hold_back(|_| distinct_on.is_none());
        let (carried, first) = (carried(&input, &wanted.slots), wanted.first);
        wanted.slots.extend(slots_of(keys.iter().map(|key| &key.expr)));
        let top = wanted.top.take().filter(|_| distinct_on.is_none());
        let top = top.and_then(|top| top.sorted(&keys, &input.filled()));
        let input = self.plan(input, Wanted { ordered: true, first: None, top, ..wanted })?;
        if distinct_on.is_none() && input.is_sorted_by(&keys) && Rewrite::SkippedSort.take() {
            return Ok(input.filtered(held));
        }
        Ok(input.sorted(keys, distinct_on, carried, first).filtered(held))
    }

    fn limit(
        self,
        input: Node,
        mut numbers: [Expr; 2],
        ties: Vec<SortKey>,
        mut wanted: Wanted,
    ) -> Result<Step> {
        self.fold(&mut numbers);
        let held = wanted.hold_back(|_| false);
        let ties: Vec<_> = ties.into_iter().map(|key| key.expr).collect();
        wanted.slots.extend(slots_of(&ties));
        let [offset, count] = numbers;
        let known = |expr: &Expr| usize::try_from(expr.as_const()?.as_int()?).ok();
        let skipped = if offset == Expr::NULL { Some(0) } else { known(&offset) };
        let first = known(&count)
            .zip(skipped)
            .and_then(|(count, skipped)| count.checked_add(skipped))
            .filter(|_| ties.is_empty());
        let carried = carried(&input, &wanted.slots);
        let top = Top::of_limit(&offset, &count).filter(|_| ties.is_empty());
        let wanted = Wanted { first, top, ..Wanted::in_order(wanted.slots) };
        let page = first.zip(self.env).filter(|&(rows, env)| first_page::suits(&input, rows, env));
        let page = page.map(|(rows, _)| (rows, input.clone(), wanted.clone()));
        let mut input = self.plan(input, wanted)?;
        if let Some((rows, node, wanted)) = page
            && let Some(quick) = self.first_page(node, wanted, &input)?
            && Rewrite::FirstPage.take()
        {
            let (quick, carried) = (Box::new(quick), carried.clone());
            input = input.then(0.0, |whole| Op::FirstPage { quick, whole, rows, carried });
        }
        let rows = known(&count).map_or(input.rows, |count| input.rows.min(count as f64));
        let step = input.then(0.0, |input| Op::Limit { input, offset, count, ties, carried });
        Ok(Step { rows, ..step }.filtered(held))
    }

    fn append(self, slots: Vec<Slot>, branches: Vec<Branch>, mut wanted: Wanted) -> Result<Step> {
        let outputs = branches.iter().flat_map(|branch| slots.iter().zip(&branch.outputs));
        let costly = outputs.filter(|(_, expr)| !expr.is_cheap()).map(|(slot, _)| *slot).collect();
        let held = wanted
            .hold_back(|condition| !(condition.has_subquery() || condition.reads_any(&costly)));
        let mut planned = Vec::new();
        for Branch { node, outputs } in branches {
            let mut assignments: Vec<_> = slots.iter().copied().zip(outputs).collect();
            let mut below = wanted.clone();
            below.filter.iter_mut().for_each(|condition| condition.inline(&assignments));
            assignments.retain(|(slot, _)| wanted.slots.contains(slot));
            let outputs = assignments.into_iter().map(|(_, expr)| expr).collect();
            planned.push(self.branch_for(Branch { node, outputs }, below)?);
        }
        let rows = planned.iter().map(|branch| branch.step.rows).sum();
        let cost = planned.iter().map(|branch| branch.step.cost).sum();
        let slots = slots.into_iter().filter(|slot| wanted.slots.contains(slot)).collect();
        Ok(Step::new(Op::Append { slots, branches: planned }, rows, cost).filtered(held))
    }
}

/// The wanted slots that `input` fills, and that a step must therefore store with its rows.
fn carried(input: &Node, wanted: &Slots) -> Vec<Slot> {
    Vec::from_iter(wanted & &input.filled())
}

/// Rewrites conditions on computed slots as conditions on their inputs, and returns the rest.
fn substitute(wanted: &mut Wanted, assignments: &[(Slot, Expr)]) -> Vec<Expr> {
    // Copies of copies would otherwise grow without bound through nested subqueries.
    const LARGEST_CONDITION: usize = 64;
    let assigned = assignments.iter().map(|(slot, _)| *slot).collect();
    let costly =
        assignments.iter().filter(|(_, expr)| !expr.is_cheap()).map(|(slot, _)| *slot).collect();
    let held = wanted.hold_back(|condition| {
        let is_plain =
            !condition.has_subquery() && condition.terms().nth(LARGEST_CONDITION).is_none();
        !condition.reads_any(&assigned) || is_plain && !condition.reads_any(&costly)
    });
    wanted.filter.iter_mut().for_each(|condition| condition.inline(assignments));
    held
}
