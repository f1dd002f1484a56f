//! Making a comparison of a version's stamp with another table's value check that value.
//!
//! A value that a version only looks up, in an outer join or a scalar subquery, asks for no span.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::latest::picks_latest;
use super::spans::inline_within_bounds;
use super::summaries::extremes;
use crate::expr::{SubqueryKind, slots_of};
use crate::horizon::{Floor, Term};
use crate::tree::{Generator, Join, JoinKind, Node, Scan, Source, Versions};
use crate::{Comparison, Expr, Slot, Slots};

/// `plain` are the slots whose values come from no version's stamp.
pub(super) fn put_in<'e>(
    node: &mut Node,
    outputs: impl IntoIterator<Item = &'e mut Expr>,
    plain: &Slots,
) {
    let joins = node.nodes().filter(|node| matches!(node, Node::Join(_)));
    let tests = joins.flat_map(Node::exprs).filter(|it| it.slots().len() == 1);
    let tests = Vec::from_iter(tests.cloned());
    let none = Guards {
        plain,
        tests: &tests,
        scans: Vec::new(),
        computed: Vec::new(),
        shared: Vec::new(),
    };
    put_below(node, &none);
    outputs.into_iter().for_each(|output| none.guard_output(output));
}

/// `none` has gathered nothing.
fn put_below(node: &mut Node, none: &Guards) {
    for input in node.inputs_mut() {
        crate::with_stack(|| put_below(input, none));
    }
    let mut all = none.clone();
    let (input, filters): (_, Vec<_>) = match node {
        Node::Join(join) => return put_in_join(join, none),
        Node::Group { input, grouping } => (
            input,
            grouping
                .calls
                .iter_mut()
                .flat_map(|(_, it)| tests_of(&mut it.args, &mut it.filter))
                .collect(),
        ),
        Node::Window { input, window } => {
            // Arguments and filters are worked out in one step, beneath all of a query's windows.
            let mut below = &mut **input;
            while let Node::Window { input, .. } = below {
                below = input;
            }
            let Node::Compute { input, assignments } = below else { return };
            let calls = window.calls.iter().map(|it| &it.1);
            let read = slots_of(calls.flat_map(|it| it.args.iter().chain(&it.filter)));
            let own = assignments.iter_mut().filter(|it| read.contains(&it.0));
            (input, own.flat_map(|it| it.1.tests_mut()).collect())
        }
        _ => return,
    };
    all.gather(input);
    filters.into_iter().for_each(|filter| all.guard_all(vec![filter]));
}

fn tests_of<'e>(
    args: &'e mut [Expr],
    filter: &'e mut Option<Expr>,
) -> impl Iterator<Item = &'e mut Expr> {
    args.iter_mut().flat_map(Expr::tests_mut).chain(filter)
}

fn put_in_join(join: &mut Join, none: &Guards) {
    let mut all = none.clone();
    for member in &mut join.members {
        let mut own = none.clone();
        own.gather(&member.node);
        if member.kind != JoinKind::Inner {
            own.guard_all(member.on.iter_mut().collect());
        }
        all.scans.extend(own.scans);
        all.computed.extend(own.computed);
        all.shared.extend(own.shared);
    }
    let inner = join.members.iter_mut().filter(|member| member.kind == JoinKind::Inner);
    all.guard_all(inner.flat_map(|member| &mut member.on).chain(&mut join.filter).collect());
}

#[derive(Clone)]
struct Guards<'a> {
    plain: &'a Slots,
    /// The query's conditions on one slot, of which some may pick latest versions.
    tests: &'a [Expr],
    scans: Vec<Scan>,
    /// Outermost first.
    computed: Vec<Vec<(Slot, Expr)>>,
    /// The uses of shared queries that give stamps.
    shared: Vec<Generator>,
}

impl Guards<'_> {
    /// For another query.
    fn within(&self, node: &Node) -> Self {
        let mut within =
            Self { scans: Vec::new(), computed: Vec::new(), shared: Vec::new(), ..*self };
        within.gather(node);
        within
    }

    fn gather(&mut self, node: &Node) {
        let mut pending = vec![(node, None::<Expr>)];
        while let Some((node, is_latest)) = pending.pop() {
            match node {
                Node::Scan(scan) if scan.versions == Versions::History => {
                    let last = Expr::IsNull(Box::new(Expr::Slot(scan.slots.until())));
                    let picked = |test| vec![Expr::Case(vec![test, last, Expr::constant(true)])];
                    let mut scan = scan.clone();
                    scan.asked.extend(is_latest.clone().map(picked));
                    self.scans.push(scan)
                }
                Node::Compute { assignments, .. } => self
                    .computed
                    .push(assignments.iter().filter(|it| it.1.is_cheap()).cloned().collect()),
                Node::Group { input, grouping } => self.computed.push(extremes(input, grouping)),
                Node::Generate(it @ Generator { source: Source::Work(_), args, .. }) if matches!(&args[..], [Expr::Subquery { query, .. }] if query.has_stamps) => {
                    self.shared.push(it.clone())
                }
                _ => {}
            }
            let is_latest = picks_latest(node, self.tests.iter()).or(is_latest);
            pending.extend(node.inputs().into_iter().map(|input| (input, is_latest.clone())));
        }
    }

    /// Conditions that must all hold.
    fn guard_all(&self, mut conditions: Vec<&mut Expr>) {
        conditions.iter_mut().for_each(|condition| self.guard_operands(condition));
        if self.scans.is_empty() && self.shared.is_empty() {
            return;
        }
        for condition in &mut conditions {
            if let Expr::Not(inner) = condition
                && let Expr::Compare { op, left, right } = &**inner
            {
                **condition = Expr::compare(op.negated(), (**left).clone(), (**right).clone());
            }
        }
        let mut ended = BTreeSet::new();
        for condition in &mut conditions {
            ended.extend(self.guard(condition, &|op, _| !is_start(op)));
        }
        // A start with no end asks what has changed since, which each record's last version says.
        for condition in conditions.into_iter().filter(|it| matches!(it, Expr::Compare { .. })) {
            self.guard(condition, &|op, term| {
                is_start(op) && ended.contains(&term.slots.first) && !term.is_of_end()
            });
        }
    }

    /// For a result's column, which is worked out only for the rows that the statement gives.
    fn guard_output(&self, output: &mut Expr) {
        output.children_mut().for_each(|part| crate::with_stack(|| self.guard_output(part)));
        if matches!(output, Expr::Subquery { .. }) {
            self.guard_operands(output);
        }
    }

    /// For `value IN (SELECT _position FROM history(...))`.
    fn guard_operands(&self, condition: &mut Expr) {
        let (query, operands) = match condition {
            Expr::Subquery { query, operands } => (query, operands),
            Expr::Not(_) | Expr::And(_) | Expr::Or(_) => {
                return condition.children_mut().for_each(|part| self.guard_operands(part));
            }
            _ => return,
        };
        if query.kind == SubqueryKind::Any(Comparison::Eq) && query.has_stamps {
            let within = self.within(&query.node);
            for (value, stamp) in operands.iter_mut().zip(&query.outputs) {
                if let Some(floor) = within.floor(stamp, Comparison::Eq, value) {
                    floor.put_under(value);
                }
            }
        }
    }

    /// If it was a comparison, gives the first slot of the history that it is now guarded for.
    fn guard(
        &self,
        condition: &mut Expr,
        wants: &dyn Fn(Comparison, &Term) -> bool,
    ) -> Option<usize> {
        match condition {
            Expr::And(parts) => self.guard_all(parts.iter_mut().collect()),
            Expr::Or(parts) => parts.iter_mut().for_each(|part| self.guard_all(vec![part])),
            Expr::Compare { op, left, right } if *op != Comparison::NotEq => {
                let (floor, value) = match self.floor(left, *op, right) {
                    Some(floor) => (floor, right),
                    None => (self.floor(right, op.flipped(), left)?, left),
                };
                let first = wants(floor.op, &floor.term).then_some(floor.term.slots.first);
                return first.inspect(|_| floor.put_under(value));
            }
            Expr::Same(left, right) => {
                let mut equal = Expr::compare(Comparison::Eq, (**left).clone(), (**right).clone());
                let first = self.guard(&mut equal, wants);
                if let Expr::Compare { left, right, .. } = equal {
                    *condition = Expr::Same(left, right);
                }
                return first;
            }
            Expr::Subquery { query, operands } if !query.free.is_empty() => match query.kind {
                SubqueryKind::Exists => {
                    if let Node::Join(join) = &mut Arc::make_mut(query).node {
                        // A version that looks for a later or an earlier row asks for no span.
                        let [starts, ends] = [true, false].map(|is_wanted| {
                            let each = join.filter.iter().filter_map(|condition| {
                                matches!(condition, Expr::Compare { .. }).then_some(())?;
                                let wants = |op, term: &Term| {
                                    is_start(op) == is_wanted && !term.is_of_end()
                                };
                                self.guard(&mut condition.clone(), &wants)
                            });
                            BTreeSet::from_iter(each)
                        });
                        let spanned = &starts & &ends;
                        for condition in &mut join.filter {
                            self.guard(condition, &|op, term| {
                                op == Comparison::Eq
                                    || spanned.contains(&term.slots.first) && !term.is_of_end()
                            });
                        }
                    }
                }
                SubqueryKind::Any(op @ Comparison::Eq) if !query.has_stamps => {
                    for (stamp, value) in operands.iter().zip(&mut Arc::make_mut(query).outputs) {
                        if let Some(floor) = self.floor(stamp, op, value) {
                            floor.put_under(value);
                        }
                    }
                }
                _ => {}
            },
            _ => {}
        }
        None
    }

    /// For `stamp op value`, unless the value comes from a version, or from the same row.
    fn floor(&self, stamp: &Expr, op: Comparison, value: &Expr) -> Option<Floor> {
        let read = value.slots();
        if read.is_empty() || !read.is_subset(self.plain) || matches!(value, Expr::Unexpired { .. })
        {
            return None;
        }
        let (term, scan, own) = self.rising(stamp)?;
        let value = self.inlined(value);
        let is_own = value.reads_any(&own);
        let is_guarded = match &value {
            // Any other subquery may be a join's key, which is tried on rows that are later dropped.
            Expr::Subquery { query, .. } => is_own && op == Comparison::Eq && !query.has_stamps,
            _ => !is_own && !value.has_subquery(),
        };
        is_guarded.then(|| Floor::new(term, op, &scan))
    }

    fn inlined(&self, expr: &Expr) -> Expr {
        let mut expr = expr.clone();
        self.computed.iter().for_each(|assignments| inline_within_bounds(&mut expr, assignments));
        expr
    }

    /// The history that `stamp` rises with, and the slots that its versions are in here.
    fn rising(&self, stamp: &Expr) -> Option<(Term, Scan, Slots)> {
        let mut stamp = self.inlined(stamp);
        for scan in &self.scans {
            if let Some(term) = Term::rising(&stamp, scan.slots) {
                return Some((term, scan.clone(), scan.slots.all().collect()));
            }
        }
        let read = Vec::from_iter(stamp.slots());
        let [read] = &read[..] else { return None };
        let Generator { source: Source::Work(asked), args, slots } =
            self.shared.iter().find(|it| it.slots.contains(read))?
        else {
            return None;
        };
        let [Expr::Subquery { query, .. }] = &args[..] else { return None };
        let outputs = Vec::from_iter(slots.iter().copied().zip(query.outputs.clone()));
        inline_within_bounds(&mut stamp, &outputs);
        // The first use has the same slots, and its conditions must exempt nothing here.
        let within = Self { tests: &[], ..self.clone() }.within(&query.node);
        let (term, mut scan, _) = crate::with_stack(|| within.rising(&stamp))?;
        if within.shared.is_empty() {
            let own = asked.iter().filter(|it| it.slots == term.slots);
            scan.asked.extend(own.flat_map(|it| it.asked.clone()));
        }
        Some((term, scan, slots.iter().copied().collect()))
    }
}

fn is_start(op: Comparison) -> bool {
    matches!(op, Comparison::Gt | Comparison::GtEq)
}
