//! Whether a view's reader may have put its hidden rows in doubt, as by a bad setting.
//!
//! Her conditions must not reject such a row, or the queries that fail would spell it out.

use super::Planner;
use crate::expr::SubqueryKind;
use crate::tree::Node;
use crate::{Expr, Slots, with_stack};

/// Whether [`Planner::is_steered`] may hold in some execution.
pub(crate) fn may_be_steered(node: &Node) -> bool {
    let is_open = |term: &Expr| is_setting(term) || matches!(term, Expr::Subquery { .. });
    node.nodes().flat_map(Node::exprs).any(|expr| expr.any(is_open))
}

fn is_setting(term: &Expr) -> bool {
    matches!(term, Expr::Host { name, .. } if &**name == "current_setting")
}

/// `chosen` are the slots whose values come from settings.
fn is_chosen(expr: &Expr, chosen: &Slots) -> bool {
    expr.any(|term| match term {
        Expr::Slot(slot) => chosen.contains(slot),
        Expr::Subquery { query, .. } => query.outputs.iter().any(|it| is_chosen(it, chosen)),
        _ => is_setting(term),
    })
}

impl Planner<'_> {
    /// Whether a part that is the same for every row fails, or a setting decides which rows do.
    pub(super) fn is_steered(self, node: &Node) -> bool {
        may_be_steered(node) && self.steers(node, &[], (Slots::new(), Slots::new()))
    }

    fn steers(self, node: &Node, outputs: &[Expr], outer: (Slots, Slots)) -> bool {
        let (mut varying, mut chosen) = outer;
        varying.extend(node.filled());
        for node in Vec::from_iter(node.nodes()).into_iter().rev() {
            if let Node::Generate(generator) = node
                && generator.args.iter().any(|it| is_chosen(it, &chosen))
            {
                chosen.extend(&generator.slots);
            }
            for (slot, expr) in node.assignments() {
                chosen.extend(is_chosen(expr, &chosen).then_some(slot));
            }
        }
        let mut exprs = node.nodes().flat_map(Node::exprs).chain(outputs);
        exprs.any(|expr| self.term_steers(expr, &varying, &chosen))
    }

    fn term_steers(self, term: &Expr, varying: &Slots, chosen: &Slots) -> bool {
        let in_parts = || term.children().any(|it| self.term_steers(it, varying, chosen));
        with_stack(|| match term {
            Expr::Subquery { query, .. }
                if !query.free.is_empty() || matches!(query.kind, SubqueryKind::Any(_)) =>
            {
                in_parts()
                    || self.steers(&query.node, &query.outputs, (varying.clone(), chosen.clone()))
            }
            Expr::Subquery { query, .. } => {
                query.draws || self.session.is_none_or(|env| term.eval(&[], env).is_err())
            }
            Expr::Cast { .. } | Expr::Call { .. } | Expr::Host { .. } | Expr::Quantified { .. } => {
                let mut folded = term.clone();
                self.session.into_iter().for_each(|env| folded.fold(env));
                folded.has_failing_constant()
                    || is_chosen(term, chosen) && folded.can_fail(&(varying - chosen))
                    || term.reads_any(chosen) && !term.never_fails()
                    || term.has_subquery() && in_parts()
            }
            _ => in_parts(),
        })
    }
}
