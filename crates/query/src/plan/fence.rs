//! Planning a view's fence, which keeps its reader's risky conditions away from the rows below it.

use daybook_value::Result;

use super::{Fenced, Planner, Step, Wanted};
use crate::Expr;
use crate::exec::without_values;
use crate::tree::Node;

impl Planner<'_> {
    pub(super) fn fence(self, input: Node, mut wanted: Wanted) -> Result<Step> {
        self.session.inspect(|env| env.note_hidden_rows());
        self.fold(&mut wanted.filter);
        // Below, a condition on a computed column would take in that column's expression.
        let risky = input.fallible_slots();
        let varying = input.filled();
        let may_fail = (input.nodes().flat_map(Node::exprs))
            .any(|it| it.can_fail(&varying) || it.has_subquery());
        let is_plain = |it: &Expr| it.never_fails() && !it.reads_any(&risky);
        // Any other step passes on only conditions on what it shows of every row.
        let is_steered = matches!(input, Node::Join(_)) && self.is_steered(&input);
        let mut held = match input {
            Node::Join(_) if is_steered => wanted.hold_back(|_| false),
            Node::Join(_) => wanted.hold_back(is_plain),
            _ => Vec::new(),
        };
        // An outer value may have failed. Its doubt would keep a hidden group from being rejected.
        if input.nodes().any(merges_rows) {
            for condition in wanted.filter.iter_mut().filter(|it| !it.slots().is_subset(&varying)) {
                if !matches!(condition, Expr::Tentative(_)) {
                    wanted.slots.extend(condition.slots());
                    let tried = Expr::Tentative(Box::new(condition.clone()));
                    held.push(std::mem::replace(condition, tried));
                    (wanted.first, wanted.top) = (None, None);
                }
            }
        }
        let given = (may_fail || is_steered)
            .then(|| Fenced { slots: Vec::from_iter(&wanted.slots & &varying), is_steered });
        wanted.top.take_if(|_| is_steered);
        let mut step = self.beneath_fence(true).plan(input, wanted).map_err(without_values)?;
        step.may_be_hidden = self.is_beneath_fence;
        step.fenced = given.or(step.fenced);
        step.order.retain(|_| !is_steered);
        Ok(step.filtered(held))
    }
}

fn merges_rows(node: &Node) -> bool {
    matches!(node, Node::Group { .. } | Node::Window { .. })
}
