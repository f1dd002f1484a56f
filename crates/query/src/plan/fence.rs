//! Planning a view's fence, which keeps its reader's risky conditions away from the rows below it.

use daybook_value::Result;

use super::{Planner, Step, Wanted};
use crate::exec::without_values;
use crate::tree::Node;

impl Planner<'_> {
    pub(super) fn fence(self, input: Node, mut wanted: Wanted) -> Result<Step> {
        self.fold(&mut wanted.filter);
        // Below, a condition on a computed column would take in that column's expression.
        let risky = input.fallible_slots();
        // Any other step passes on only conditions on what it shows of every row.
        let held = match input {
            Node::Join(_) => wanted.hold_back(|it| it.never_fails() && !it.reads_any(&risky)),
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
