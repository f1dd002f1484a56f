//! Whether a view's reader may have put its hidden rows in doubt, as by a bad setting.
//!
//! Her conditions must not reject such a row, or the queries that fail would spell it out.

use super::Planner;
use crate::expr::SubqueryKind;
use crate::tree::Node;
use crate::{Expr, Slots, with_stack};

/// Whether [`Planner::is_steered`] may hold in some execution.
pub(crate) fn may_be_steered(node: &Node) -> bool {
    let is_open = |term: &Expr| matches!(term, Expr::Host { .. } | Expr::Subquery { .. });
    node.nodes().flat_map(Node::exprs).any(|expr| expr.any(is_open))
}

/// Whether it asks the session for anything but its role.
fn asks_session(node: &Node, outputs: &[Expr]) -> bool {
    const OF_ROLE: [&str; 5] =
        ["current_user", "current_role", "session_user", "user", "pg_has_role"];
    node.nodes().flat_map(Node::exprs).chain(outputs).flat_map(Expr::terms).any(|term| match term {
        Expr::Host { name, .. } => !OF_ROLE.contains(&&**name),
        Expr::Subquery { query, .. } => with_stack(|| asks_session(&query.node, &query.outputs)),
        _ => false,
    })
}

impl Planner<'_> {
    /// Whether a part that is the same for every row fails. If it asks the session, whether any can.
    pub(super) fn is_steered(self, node: &Node) -> bool {
        may_be_steered(node) && self.may_fail(node, &[], Slots::new(), asks_session(node, &[]))
    }

    fn may_fail(self, node: &Node, outputs: &[Expr], mut varying: Slots, by_row: bool) -> bool {
        varying.extend(node.filled());
        let mut exprs = node.nodes().flat_map(Node::exprs).chain(outputs);
        exprs.any(|expr| self.term_may_fail(expr, &varying, by_row))
    }

    fn term_may_fail(self, term: &Expr, varying: &Slots, by_row: bool) -> bool {
        let in_parts = || term.children().any(|it| self.term_may_fail(it, varying, by_row));
        let fails = || self.session.is_none_or(|env| term.eval(&[], env).is_err());
        with_stack(|| match term {
            Expr::Subquery { query, .. }
                if !query.free.is_empty() || matches!(query.kind, SubqueryKind::Any(_)) =>
            {
                by_row && query.kind == SubqueryKind::Scalar
                    || in_parts()
                    || self.may_fail(&query.node, &query.outputs, varying.clone(), by_row)
            }
            Expr::Subquery { query, .. } => query.draws || fails(),
            Expr::Cast { .. } | Expr::Call { .. } | Expr::Host { .. } | Expr::Quantified { .. } => {
                let mut folded = term.clone();
                self.session.into_iter().for_each(|env| folded.fold(env));
                let stands_alone = term.slots().is_empty()
                    && !term.is_volatile()
                    && !term.any(|it| matches!(it, Expr::Held(_)));
                folded.has_failing_constant()
                    || by_row && folded.can_fail(varying)
                    || term.has_subquery() && (in_parts() || stands_alone && fails())
            }
            _ => in_parts(),
        })
    }
}
