//! What a question about a group, a window or a recursion asks of the rows beneath it.
//!
//! But for a `FILTER`, such a condition drops no row there, so it can only add a refusal.

use super::latest::{has_only_last, is_by_record};
use super::spans::inline_within_bounds;
use crate::horizon::Term;
use crate::tree::{Edge, Frame, Grouping, Node, TableSlots, Window, WindowFunction};
use crate::{Expr, Slot};

/// `above` are the conditions on the node's own rows.
pub(super) fn asked_of_input(node: &Node, above: &[Vec<Expr>]) -> Vec<Expr> {
    let through = |assignments: &[(Slot, Expr)]| {
        let mut all = Expr::And(above.concat());
        let is_read = all.reads_any(&assignments.iter().map(|it| it.0).collect());
        all.replace(&mut |term| {
            let is_compound = matches!(term, Expr::And(_) | Expr::Or(_) | Expr::Not(_));
            (!is_compound).then(|| {
                let mut test = term.clone();
                // A test of two values compares versions with each other, and names no span.
                if test.slots().len() == 1 {
                    inline_within_bounds(&mut test, assignments);
                }
                test
            })
        });
        is_read.then(|| also(all))
    };
    match node {
        Node::Group { input, grouping } => {
            let calls = || grouping.calls.iter().map(|it| &it.1);
            // Any row makes its group appear.
            let filters = any_of(calls().map(|it| &it.filter), !grouping.keys.is_empty());
            let args = calls().flat_map(|call| tests_in(&call.args, &call.filter));
            [filters].into_iter().chain(args).chain(through(&extremes(input, grouping))).collect()
        }
        Node::Window { input, window } => {
            let calls = || window.calls.iter().map(|it| &it.1);
            let args = calls().flat_map(|call| {
                let args = Vec::from_iter(call.args.iter().map(|arg| written(arg, input).clone()));
                tests_in(&args, &call.filter)
            });
            let filters = any_of(calls().map(|it| &it.filter), true);
            [filters].into_iter().chain(args).chain(through(&borrowed(input, window))).collect()
        }
        Node::Recursive { slots, seed, round, .. } => {
            let each = [seed, round]
                .map(|it| Vec::from_iter(slots.iter().copied().zip(it.outputs.clone())));
            each.iter().filter_map(|assignments| through(assignments)).collect()
        }
        _ => Vec::new(),
    }
}

/// A window's argument as it was written. It is worked out beneath all of a query's windows.
fn written<'e>(arg: &'e Expr, mut input: &'e Node) -> &'e Expr {
    while let Node::Window { input: below, .. } = input {
        input = below;
    }
    let Node::Compute { assignments, .. } = input else { return arg };
    assignments.iter().find(|it| arg.as_slot() == Some(it.0)).map_or(arg, |it| &it.1)
}

/// Allows every row, and still has the span that `condition` names.
pub(super) fn also(condition: Expr) -> Expr {
    Expr::Or(vec![condition, Expr::constant(true)])
}

fn any_of<'e>(filters: impl Iterator<Item = &'e Option<Expr>>, shows_all: bool) -> Expr {
    let all = filters.chain(shows_all.then_some(&None));
    Expr::Or(all.map(|it| it.clone().unwrap_or(Expr::constant(true))).collect())
}

fn tests_in(args: &[Expr], filter: &Option<Expr>) -> Vec<Expr> {
    let tests = args.iter().flat_map(Expr::tests);
    tests.map(|test| also(Expr::And(filter.iter().chain([test]).cloned().collect()))).collect()
}

/// The results that are one row's value, other than that of a record's last version.
pub(super) fn extremes(input: &Node, grouping: &Grouping) -> Vec<(Slot, Expr)> {
    let keys = Vec::from_iter(grouping.keys.iter().copied().map(Expr::Slot));
    let each = grouping.calls.iter().filter_map(|(slot, call)| {
        let (value, is_of_all) = taken(&call.args, &call.filter)?;
        let is_latest = || is_of_all && is_by_record(input, keys.iter(), stamp_in(input, value));
        let counts = call.function.name == "min" || call.function.name == "max" && !is_latest();
        (counts && !is_of_last_versions(input, value)).then(|| (*slot, value.clone()))
    });
    each.collect()
}

/// The results that are the value of a row that may be earlier than their own.
fn borrowed(input: &Node, window: &Window) -> Vec<(Slot, Expr)> {
    let is_latest_first = window.order.first().is_some_and(|key| key.descending);
    let each = window.calls.iter().filter_map(|(slot, call)| {
        let (value, is_of_all) = taken(&call.args, &call.filter)?;
        let is_by_record =
            is_of_all && is_by_record(input, window.partition.iter(), stamp_in(input, value));
        let counts = match &call.function {
            WindowFunction::Aggregate(it) => {
                let Frame { start, end } = &call.frame;
                let has_peers_only = window.order.is_empty() && !matches!(end, Edge::Rows { .. });
                let has_latest = *start == Edge::Unbounded
                    && (*end == Edge::Unbounded || has_peers_only || is_latest_first);
                it.name == "min" || it.name == "max" && !(is_by_record && has_latest)
            }
            WindowFunction::Lag | WindowFunction::FirstValue => !(is_latest_first && is_by_record),
            WindowFunction::Lead | WindowFunction::LastValue => is_latest_first || !is_by_record,
            other => *other == WindowFunction::NthValue,
        };
        counts.then(|| (*slot, value.clone()))
    });
    each.collect()
}

/// The value that a call takes, as in `min(CASE WHEN ... THEN value END)`, and whether of every row.
fn taken<'e>(args: &'e [Expr], filter: &Option<Expr>) -> Option<(&'e Expr, bool)> {
    let (value, is_of_all) = match args.first()? {
        Expr::Case(parts) => {
            let mut results = parts.chunks(2).filter_map(<[Expr]>::last);
            (results.find(|it| !it.slots().is_empty())?, false)
        }
        value => (value, filter.is_none()),
    };
    value.is_cheap().then_some((value, is_of_all))
}

fn tables(input: &Node) -> impl Iterator<Item = TableSlots> {
    input
        .nodes()
        .filter_map(|node| if let Node::Scan(scan) = node { Some(scan.slots) } else { None })
}

/// Whether `value` comes from a history of which only versions with no end are left in `input`.
fn is_of_last_versions(input: &Node, value: &Expr) -> bool {
    tables(input)
        .any(|slots| value.slots().is_subset(&slots.all().collect()) && has_only_last(input, slots))
}

/// The stamp that `value` rises with, if there is one.
fn stamp_in<'e>(input: &Node, value: &'e Expr) -> &'e Expr {
    let rises =
        value.slots().len() == 1 && tables(input).any(|it| Term::rising(value, it).is_some());
    value.terms().find(|term| rises && term.as_slot().is_some()).unwrap_or_else(|| uncast(value))
}

fn uncast(mut value: &Expr) -> &Expr {
    while let Expr::Cast { input, .. } = value {
        value = input;
    }
    value
}
