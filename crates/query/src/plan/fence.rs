//! Planning a view's fence, which keeps the rows below it from giving errors to its reader's conditions.

use daybook_value::Result;

use super::{Planner, Step, Wanted};
use crate::Expr;
use crate::exec::without_values;
use crate::tree::Node;

impl Planner<'_> {
    pub(super) fn fence(self, input: Node, mut wanted: Wanted) -> Result<Step> {
        self.fold(&mut wanted.filter);
        // Below, a condition on a computed column would take in that column's expression.
        let risky = input.fallible_slots();
        let varying = input.filled();
        let may_fail = (input.nodes().flat_map(Node::exprs))
            .any(|it| it.can_fail(&varying) || it.has_subquery());
        let is_plain = |it: &Expr| it.never_fails() && !it.reads_any(&risky);
        // A join may look rows up by such a condition. Its error is dropped with a hidden row.
        let is_quiet =
            |it: &Expr| self.is_in_join && !(may_fail || it.may_be_slow() || it.any(is_of_host));
        // Any other step passes on only conditions on what it shows of every row.
        let held = match input {
            Node::Join(_) => wanted.hold_back(|it| is_plain(it) || is_quiet(it)),
            _ => Vec::new(),
        };
        for condition in held
            .iter()
            .filter(|it| self.is_in_join && !(it.is_volatile() || it.has_correlated_subquery()))
        {
            match condition {
                Expr::Tentative(_) => wanted.filter.push(condition.clone()),
                _ if condition.can_fail(&varying) => {
                    wanted.filter.push(Expr::Tentative(Box::new(condition.clone())))
                }
                _ => {}
            }
        }
        let given = may_fail.then(|| Vec::from_iter(&wanted.slots & &varying));
        let mut step = self.plan(input, wanted).map_err(without_values)?;
        step.fenced = given.or(step.fenced);
        Ok(step.filtered(held))
    }
}

fn is_of_host(term: &Expr) -> bool {
    matches!(term, Expr::Host { .. })
}
