//! The first few rows of a join, a grouping or a window, without making all the others.
//!
//! If the rows go by a column that can be walked, those up to any value of it are the first ones.
//! So the query is tried with such a limit, and is run whole only if that gives too few.

use daybook_value::{Result, Value};

use super::top::Top;
use super::{MOST_TOP_ROWS, Op, Planner, Step, Wanted};
use crate::exec::{self, Halt, Row};
use crate::tree::{
    Edge, Frame, Join, JoinKind, Member, Node, Scan, SortKey, Versions, WindowCall, WindowFunction,
    never_fails,
};
use crate::{Comparison, Env, Expr, Slot, Slots};

/// A try must seem this many times cheaper than the whole. That lets it scan a join's inner side,
/// if it keeps little.
const LEAST_GAIN: f64 = 2.0;
const LEAST_WHOLE_COST: f64 = 10e6;

/// How many of the table's rows are let through for each row wanted.
const ROWS_PER_WANTED: usize = 30;

impl Planner<'_> {
    /// Steps that give some of the first rows of `input`, and likely as many as `wanted.first`.
    pub(super) fn first_page(
        self,
        mut input: Node,
        mut wanted: Wanted,
        whole: &Step,
    ) -> Result<Option<Step>> {
        let (Some(env), Some(rows @ 1..), Some(key)) =
            (self.env, wanted.first, leading_key(&input))
        else {
            return Ok(None);
        };
        let slot = key.expr.as_slot().expect("a leading key is a slot");
        let scan = input.nodes().find_map(|node| match node {
            Node::Scan(scan) => Some((scan, scan.slots.place(slot)?)),
            _ => None,
        });
        let Some((scan, place)) = scan.filter(|_| whole.cost >= LEAST_WHOLE_COST) else {
            return Ok(None);
        };
        let (rank, most_cost) = (rows * ROWS_PER_WANTED, whole.cost / LEAST_GAIN);
        let walk = self.walk(&input, scan, &key, rank.min(MOST_TOP_ROWS as usize))?;
        if walk.cost > most_cost {
            return Ok(None);
        }
        let Some(last) = last_value(&walk, scan, &key, env)? else { return Ok(None) };
        let op = if key.descending { Comparison::GtEq } else { Comparison::LtEq };
        let mut limit = Expr::compare(op, key.expr.clone(), Expr::constant(last));
        let is_required = scan.table.columns[place].not_null || scan.table.key.contains(&place);
        if key.nulls_first && (!is_required || is_optional(&input, slot)) {
            limit = Expr::Or(vec![limit, Expr::IsNull(Box::new(key.expr.clone()))]);
        }
        if !has_window(&input) {
            wanted.filter.push(limit);
        } else if !limit_below_windows(&mut input, &key, limit) {
            return Ok(None);
        }
        Ok(Some(self.plan(input, wanted)?).filter(|step| step.cost <= most_cost))
    }

    /// The first `rows` of the table by the key, among those that pass its own conditions.
    fn walk(self, input: &Node, scan: &Scan, key: &SortKey, rows: usize) -> Result<Step> {
        let own: Slots = scan.slots.all().collect();
        let joins = input.nodes().filter(|node| matches!(node, Node::Join(_)));
        let is_own =
            |it: &&Expr| it.reads_any(&own) && it.slots().is_subset(&own) && !it.has_subquery();
        let mut filter: Vec<_> = joins.flat_map(Node::exprs).filter(is_own).cloned().collect();
        self.fold(&mut filter);
        let (offset, count) = (Expr::NULL, Expr::constant(rows as i64));
        let (first, top) = (Some(rows), Top::of_limit(&offset, &count));
        let wanted = Wanted { filter, first, top, ..Wanted::in_order(key.expr.slots()) };
        let sorted = self.sort(Node::Scan(scan.clone()), vec![key.clone()], None, wanted)?;
        let (ties, carried) = (Vec::new(), Vec::from_iter(key.expr.slots()));
        // A scan in the table's own order stops as soon as it has enough.
        let stops =
            sorted.as_scan().is_some_and(|it| !it.path.is_indirect() && it.shortcut.is_none());
        let cost = sorted.cost * if stops { (rows as f64 / sorted.rows).min(1.0) } else { 1.0 };
        Ok(Step {
            cost,
            ..sorted.then(0.0, |input| Op::Limit { input, offset, count, ties, carried })
        })
    }
}

/// Whether it is more than a scan, and no row that is left out could have given an error.
pub(super) fn suits(input: &Node, rows: usize, env: &Env) -> bool {
    let is_plain = |node: &Node| match node {
        Node::Scan(scan) => scan.versions == Versions::Live,
        Node::Group { grouping, .. } => grouping.calls.iter().all(|(_, call)| call.never_fails()),
        Node::Join(_)
        | Node::Compute { .. }
        | Node::Sort { .. }
        | Node::Fence(..)
        | Node::Window { .. } => true,
        _ => false,
    };
    let combines = |node: &Node| {
        node.inputs().len() > 1 || matches!(node, Node::Group { .. } | Node::Window { .. })
    };
    if rows > MOST_TOP_ROWS as usize || !input.nodes().all(is_plain) || !input.nodes().any(combines)
    {
        return false;
    }
    let varying = input.filled();
    let is_safe = |expr: &Expr| {
        let mut folded = expr.clone();
        folded.fold(env);
        !(folded.can_fail(&varying) || folded.is_volatile())
    };
    input.nodes().flat_map(Node::exprs).all(is_safe) && input.free(&[]).is_empty()
}

/// The slot that a node's rows go by first.
fn leading_key(node: &Node) -> Option<SortKey> {
    let rising = |slot: Slot| SortKey::ascending(Expr::Slot(slot));
    match node {
        Node::Scan(scan) => Some(rising(scan.slots.column(*scan.table.key.first()?))),
        Node::Group { grouping, .. } => grouping.keys.first().copied().map(rising),
        Node::Sort { keys, .. } => keys.first().filter(|it| it.expr.as_slot().is_some()).cloned(),
        Node::Window { window, .. } => {
            let by_partition = window.partition.first().cloned().map(SortKey::ascending);
            by_partition.or(window.order.first().cloned()).filter(|it| it.expr.as_slot().is_some())
        }
        Node::Compute { input, .. } | Node::Fence(input, _) => leading_key(input),
        Node::Join(join) => {
            leading_key(&join.members.first().filter(|it| it.kind == JoinKind::Inner)?.node)
        }
        _ => None,
    }
}

fn has_window(node: &Node) -> bool {
    node.nodes().any(|node| matches!(node, Node::Window { .. }))
}

/// Puts the limit under the lowest window. False if any window's result could tell.
fn limit_below_windows(mut node: &mut Node, key: &SortKey, limit: Expr) -> bool {
    while has_window(node) {
        let passes = match &*node {
            Node::Window { window, .. } => {
                leading_key(node).as_ref() == Some(key)
                    && window.calls.iter().all(|(_, call)| only_looks_back(call))
            }
            Node::Sort { distinct_on, .. } => distinct_on.is_none(),
            Node::Join(join) => matches!(&join.members[..], [only] if only.kind == JoinKind::Inner),
            other => matches!(other, Node::Compute { .. } | Node::Fence(..)),
        };
        if !passes {
            return false;
        }
        node = node.inputs_mut().remove(0);
    }
    let input = std::mem::replace(node, Node::Join(Join::default()));
    // A lone member is never numbered, so any slot will do.
    let ordinal = key.expr.as_slot().expect("a leading key is a slot");
    let member = Member { node: input, kind: JoinKind::Inner, on: Vec::new(), ordinal };
    *node = Node::Join(Join { members: vec![member], filter: vec![limit] });
    true
}

/// Whether it cannot fail, and reads no row after the current one's peers.
fn only_looks_back(call: &WindowCall) -> bool {
    let steps = |distance: &Expr| {
        let number = match distance {
            Expr::Cast { input, .. } => input,
            other => other,
        };
        number.as_const().and_then(Value::as_int).filter(|&steps| steps >= 0)
    };
    let is_behind = |edge: &Edge| match edge {
        Edge::Rows { distance, preceding } | Edge::Groups { distance, preceding } => {
            steps(distance).is_some_and(|steps| *preceding || steps == 0)
        }
        Edge::Unbounded | Edge::Range { .. } => false,
    };
    let Frame { start, end } = &call.frame;
    match &call.function {
        WindowFunction::RowNumber | WindowFunction::Rank | WindowFunction::DenseRank => true,
        WindowFunction::Lag => steps(&call.args[1]).is_some(),
        WindowFunction::Aggregate(function) => {
            never_fails(function)
                && is_behind(end)
                && (*start == Edge::Unbounded || is_behind(start))
        }
        _ => false,
    }
}

/// Whether an outer join may leave the slot NULL.
fn is_optional(input: &Node, slot: Slot) -> bool {
    input.nodes().any(|node| {
        matches!(node, Node::Join(join)
            if join.members.iter().any(|it| it.kind != JoinKind::Inner && it.node.filled().contains(&slot)))
    })
}

fn last_value(walk: &Step, scan: &Scan, key: &SortKey, env: &Env) -> Result<Option<Value>> {
    let (row, mut last) = (&mut Row::new(scan.slots.first + scan.slots.width()), None);
    Halt::finish(exec::project(walk, std::slice::from_ref(&key.expr), row, env, &mut |values| {
        last = Some(std::mem::take(&mut values[0])).filter(|it| !it.is_null()).or(last.take());
        Ok(())
    }))?;
    Ok(last)
}
