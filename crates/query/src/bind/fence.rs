//! Keeping a view's hidden rows away from its reader's expressions.
//!
//! A reader may hold a grant on the view alone. If one of its expressions ran on a row that the
//! view leaves out, an error could quote that row, or just by happening tell that it exists.
//! The view's own columns are therefore computed only for the rows that it keeps.

use std::sync::Arc;

use daybook_value::Result;

use super::group::compute;
use super::query::slots_in;
use super::{Binder, Query};
use crate::expr::{SubqueryKind, slots_of};
use crate::tree::{Branch, Join, JoinKind, Member, Node};
use crate::view::{FallibleView, Origins, Trial};
use crate::{Expr, Slot, Slots};

/// Columns that were taken out of a node, in the order in which they must be computed.
type Lifted = Vec<Vec<(Slot, Expr)>>;

/// The slots that are read between a node and its fence.
#[derive(Clone, Default)]
struct Uses {
    /// They must stay where they are computed.
    pinned: Slots,
    /// A join's conditions read them, and could compute them for themselves.
    tested: Slots,
}

impl Binder<'_> {
    pub(super) fn fence_view(&mut self, mut query: Query) -> Result<Query> {
        self.put_up_fences(&mut query.node, false)?;
        self.hides_rows |= query.columns.iter().any(|it| it.value.expr.has_subquery());
        Ok(query)
    }

    /// Marks the top of a view's query, if anything in it can fail.
    pub(super) fn mark_if_fallible(&mut self, query: Query) -> Result<Query> {
        let Query { node, columns } = self.materialize(query)?;
        let origins = Origins::of(&node);
        let doubt = origins.risk_to_rows(&node);
        let failing_columns: Slots =
            slots_in(&columns).into_iter().filter(|&it| origins.may_hold_failure(it)).collect();
        if !doubt.exists() && failing_columns.is_empty() {
            return Ok(Query { node, columns });
        }
        let hides_rows = node.nodes().any(|it| matches!(it, Node::Fence(_, None)));
        let trial = if !(hides_rows && doubt.exists()) {
            Trial::Needless
        } else if node.draws() {
            Trial::Held
        } else {
            let whole = Branch { node: node.clone(), outputs: Vec::new() };
            Trial::Before(self.enclose(SubqueryKind::Array, whole, Vec::new())?)
        };
        let named_by = self.views.last().and_then(|outer| outer.id).or(self.policy_of);
        let (tables, is_in_policy) = (origins.tables, self.policy_of.is_some());
        let view = Arc::new(FallibleView {
            tables,
            failing_columns,
            doubt,
            trial,
            named_by,
            is_in_policy,
        });
        self.reads_view_whole |= view.is_read_whole();
        if is_in_policy && view.has_trial() {
            self.guards.tried.push(Arc::clone(&view));
        }
        Ok(Query { node: Node::Fence(Box::new(node), Some(view)), columns })
    }

    /// Fences each join in a view's query that may leave rows out. A join within a join needs no
    /// fence of its own. A step that merges or picks rows gets one too, for its errors.
    fn put_up_fences(&mut self, node: &mut Node, is_in_join: bool) -> Result<()> {
        self.hides_rows |= match node {
            Node::Fence(_, None) => return Ok(()),
            Node::Fence(input, Some(_)) => {
                return crate::with_stack(|| self.put_up_fences(input, is_in_join));
            }
            Node::Join(join) if hides_rows(join) => true,
            ref other if merges_or_picks(other) => true,
            ref other => other.exprs().into_iter().any(Expr::has_subquery),
        };
        let (is_join, hides_rows) = match node {
            Node::Join(join) => (true, hides_rows(join)),
            _ => (false, false),
        };
        for input in node.inputs_mut() {
            crate::with_stack(|| self.put_up_fences(input, is_join && (is_in_join || hides_rows)))?;
        }
        if hides_rows && !is_in_join {
            let lifted = self.lift(node, Uses::default())?;
            *node = lifted.into_iter().fold(Node::Fence(Box::new(take(node)), None), compute);
        } else if merges_or_picks(node) {
            *node = Node::Fence(Box::new(take(node)), None);
        }
        Ok(())
    }

    /// Takes out the computed columns that can wait until a row has passed the fence.
    fn lift(&mut self, node: &mut Node, mut uses: Uses) -> Result<Lifted> {
        crate::with_stack(|| match node {
            Node::Join(join) => self.lift_from_join(join, uses),
            Node::Fence(input, view) if view.is_some() || merges_or_picks(input) => {
                self.lift(input, uses)
            }
            Node::Sort { input, keys, .. } => {
                uses.pinned.extend(slots_of(keys.iter().map(|key| &key.expr)));
                self.lift(input, uses)
            }
            Node::Compute { input, assignments } => {
                let can_wait = |(slot, expr): &mut (Slot, Expr)| {
                    !(uses.pinned.contains(slot) || expr.is_volatile())
                        && (!uses.tested.contains(slot) || expr.is_cheap() && !expr.never_fails())
                };
                let own: Vec<_> = assignments.extract_if(.., can_wait).collect();
                let copied = own.iter().filter(|(slot, _)| uses.tested.contains(slot));
                uses.pinned.extend(slots_of(assignments.iter().chain(copied).map(|it| &it.1)));
                let mut lifted = self.lift(input, uses)?;
                lifted.push(own);
                *node = compute(take(input), std::mem::take(assignments));
                Ok(lifted)
            }
            _ => Ok(Lifted::new()),
        })
    }

    fn lift_from_join(&mut self, join: &mut Join, mut uses: Uses) -> Result<Lifted> {
        for condition in join.members.iter().flat_map(|member| &member.on).chain(&join.filter) {
            let slots = if condition.has_correlated_subquery() {
                &mut uses.pinned
            } else {
                &mut uses.tested
            };
            slots.extend(condition.slots());
        }
        uses.pinned.extend(join.members.iter().flat_map(|member| member.node.free(&[])));
        let mut lifted = Lifted::new();
        for Member { node, kind, .. } in &mut join.members {
            if *kind == JoinKind::Inner {
                lifted.extend(self.lift(node, uses.clone())?);
            } else if *kind == JoinKind::Left && !node.fallible_slots().is_empty() {
                // A row that has no match must still have NULL in them.
                let (mut own, matched) =
                    (self.lift(node, uses.clone())?, self.new_slot("matched")?);
                for (_, expr) in own.iter_mut().flatten() {
                    let value = std::mem::replace(expr, Expr::NULL);
                    *expr = Expr::Case(vec![Expr::Slot(matched), value, Expr::NULL]);
                }
                *node = compute(take(node), vec![(matched, Expr::constant(true))]);
                lifted.extend(own);
            }
        }
        let on = join.members.iter_mut().flat_map(|member| &mut member.on);
        for condition in on.chain(&mut join.filter) {
            lifted.iter().for_each(|assignments| condition.inline(assignments));
        }
        Ok(lifted)
    }
}

fn take(node: &mut Node) -> Node {
    std::mem::replace(node, Node::Join(Join::default()))
}

fn merges_or_picks(node: &Node) -> bool {
    matches!(
        node,
        Node::Sort { distinct_on: Some(_), .. }
            | Node::Group { .. }
            | Node::Limit { .. }
            | Node::Recursive { .. }
    )
}

fn hides_rows(join: &Join) -> bool {
    let is_bare = |member: &Member| member.kind == JoinKind::Inner && member.on.is_empty();
    !join.filter.is_empty() || join.members.len() > 1 || !join.members.iter().all(is_bare)
}
