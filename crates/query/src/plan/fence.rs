//! Planning a view's fence, and checking the rows below it against the horizon.
//!
//! Whether a view shows a row can depend on a version that has expired. Refusing only a statement
//! that picks such a row would let a reader search the hidden ones. So the view is first run by
//! itself, with every check and none of the reader's conditions, and then for the reader with no
//! check. A reader who may read its tables has nothing to learn, and gets it as a plain subquery.

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError};

use daybook_catalog::RoleId;
use daybook_format::Position;
use daybook_value::{Result, SqlError, SqlState};

use super::probe::has_check;
use super::{Planner, Step, Wanted};
use crate::exec::{Halt, Row, project, without_values};
use crate::expr::slots_of;
use crate::horizon::{Contents, expired};
use crate::tree::{Branch, Cover, Node};
use crate::{Env, Expr, Slot, Slots, Subquery, with_stack};

impl<'a> Planner<'a> {
    /// The execution, if any of its history has expired.
    pub(super) fn with_horizon(self) -> Option<&'a Env<'a>> {
        self.env.filter(|env| env.reader.horizon() != Position::ORIGIN)
    }

    /// Whether the fence around `input` hides nothing from the caller, and is in the way of a check.
    pub(super) fn is_open(self, input: &Node, filter: &[Expr]) -> bool {
        self.with_horizon().is_some_and(|env| {
            let contents = Contents::of(input);
            contents.scans().all(|scan| env.context.host.may_read(scan.table.id))
                && (filter.iter().any(has_check) || contents.may_refuse(env))
        })
    }

    pub(super) fn fence(
        self,
        mut input: Node,
        cover: Option<Cover>,
        mut wanted: Wanted,
    ) -> Result<Step> {
        self.fold(&mut wanted.filter);
        // Below, a condition on a computed column would take in that column's expression.
        let risky = input.fallible_slots();
        let is_safe = |it: &Expr| it.never_fails() && !it.reads_any(&risky);
        if let Some((cover, env)) = cover.zip(self.with_horizon()) {
            if self.is_open(&input, &wanted.filter) {
                // Early tries narrow the checks, and fail on no row that the view leaves out.
                let held = wanted.hold_back(|it| is_safe(it) || has_check(it));
                let early = held.iter().filter(|it| !it.is_volatile()).cloned();
                wanted.filter.extend(early.map(|it| Expr::Tentative(Box::new(it))));
                return Ok(self.plan(opened(input, cover.owner), wanted)?.filtered(held));
            }
            let contents = Contents::of(&input);
            contents.check_spans(env).map_err(without_values)?;
            if contents.may_refuse(env) {
                if contents.draws() {
                    return Err(refusal(env));
                }
                let columns = &(&wanted.slots | &slots_of(&wanted.filter)) & &checked_slots(&input);
                check_alone(&input, cover, columns, env)?;
                Rewrite::new(Change::Uncheck).node(&mut input);
            }
        }
        // Any other step passes on only conditions on what it shows of every row.
        let held = match input {
            Node::Join(_) => wanted.hold_back(is_safe),
            _ => Vec::new(),
        };
        let varying = input.filled();
        let is_fenced = (input.nodes().flat_map(Node::exprs))
            .any(|it| it.can_fail(&varying) || it.has_subquery());
        let mut step = self.plan(input, wanted).map_err(without_values)?;
        step.is_fenced |= is_fenced;
        Ok(step.filtered(held))
    }
}

/// The slots that `node` fills and that may take a check to work out. Any other can only add its errors.
fn checked_slots(node: &Node) -> Slots {
    let mut slots = Slots::new();
    for node in Vec::from_iter(node.nodes()).into_iter().rev() {
        let sources: Vec<(Slot, &Expr)> = match node {
            Node::Group { grouping, .. } => {
                let calls = grouping.calls.iter();
                calls.flat_map(|(slot, call)| call.exprs().map(|it| (*slot, it))).collect()
            }
            Node::Window { window, .. } => {
                let calls = window.calls.iter();
                calls.flat_map(|(slot, _)| window.exprs().map(|it| (*slot, it))).collect()
            }
            other => other.assignments(),
        };
        for (slot, expr) in sources {
            if has_check(expr) || expr.has_subquery() || expr.reads_any(&slots) {
                slots.insert(slot);
            }
        }
    }
    &slots & &node.filled()
}

/// Works out `columns` for all of a view's rows, once in an execution.
fn check_alone(input: &Node, cover: Cover, columns: Slots, env: &Env) -> Result<()> {
    let passed = || env.passed_views.lock().unwrap_or_else(PoisonError::into_inner);
    let key = (cover.id, columns);
    if passed().contains(&key) {
        return Ok(());
    }
    let outputs = key.1.iter().copied().map(Expr::Slot).collect();
    let whole = Branch { node: opened(input.clone(), cover.owner), outputs };
    let wanted = Wanted { ordered: false, ..Wanted::in_order(Slots::new()) };
    let planner = Planner { checks_view: true, ..Planner::new(env) };
    let outcome = planner.branch_for(whole, wanted).and_then(|planned| {
        let row = &mut Row::new(cover.width);
        Halt::finish(project(&planned.step, &planned.outputs, row, env, &mut |_| Ok(())))
    });
    outcome.map_err(|error| match error.code {
        SqlState::BEFORE_HORIZON => refusal(env),
        _ => without_values(error),
    })?;
    passed().insert(key);
    Ok(())
}

fn refusal(env: &Env) -> SqlError {
    expired("that a view asks for,", env).with_hint(
        "A reader's conditions do not narrow this check. The view's own query must leave out the rows that ask for expired versions.",
    )
}

/// Takes down the fences of `owner`'s views, so that the conditions of one narrow the checks of
/// those beneath it. Another role's stay: anyone may write a view over what it has been granted.
pub(super) fn opened(mut node: Node, owner: RoleId) -> Node {
    Rewrite::new(Change::Open(owner)).node(&mut node);
    node
}

#[derive(Clone, Copy)]
enum Change {
    Open(RoleId),
    Uncheck,
}

/// Changes a query and its subqueries. Each method says whether it has changed anything.
struct Rewrite {
    change: Change,
    /// By its address, each subquery that has been gone through, and what it became if it changed.
    done: BTreeMap<*const Subquery, (Arc<Subquery>, Option<Arc<Subquery>>)>,
}

impl Rewrite {
    fn new(change: Change) -> Self {
        Self { change, done: BTreeMap::new() }
    }

    fn node(&mut self, node: &mut Node) -> bool {
        with_stack(|| {
            let mut is_changed = false;
            match (self.change, &mut *node) {
                (Change::Open(owner), Node::Fence(input, Some(cover))) if cover.owner == owner => {
                    *node = std::mem::replace(input, Node::Join(Default::default()));
                    self.node(node);
                    return true;
                }
                (Change::Open(_), Node::Fence(..)) => return false,
                (Change::Uncheck, Node::Fence(_, cover)) => is_changed = cover.take().is_some(),
                _ => {}
            }
            node.exprs_mut().into_iter().for_each(|expr| is_changed |= self.expr(expr));
            node.inputs_mut().into_iter().for_each(|input| is_changed |= self.node(input));
            is_changed
        })
    }

    fn expr(&mut self, expr: &mut Expr) -> bool {
        with_stack(|| {
            let mut is_changed = false;
            expr.children_mut().for_each(|child| is_changed |= self.expr(child));
            match (self.change, &mut *expr) {
                (Change::Uncheck, Expr::Unexpired { value, .. }) => {
                    *expr = std::mem::replace(value, Expr::NULL);
                }
                (_, Expr::Subquery { query, .. }) if let Some(new) = self.subquery(query) => {
                    *query = new;
                }
                _ => return is_changed,
            }
            true
        })
    }

    fn subquery(&mut self, query: &Arc<Subquery>) -> Option<Arc<Subquery>> {
        if let Some((_, new)) = self.done.get(&Arc::as_ptr(query)) {
            return new.clone();
        }
        let mut new = (**query).clone();
        let mut is_changed = self.node(&mut new.node);
        new.outputs.iter_mut().for_each(|output| is_changed |= self.expr(output));
        // An execution keeps a subquery's plan under its id, and may run it in each form.
        new.id |= match self.change {
            Change::Open(_) => 1 << 62,
            Change::Uncheck => 1 << 63,
        };
        let new = is_changed.then(|| Arc::new(new));
        self.done.insert(Arc::as_ptr(query), (Arc::clone(query), new.clone()));
        new
    }
}
