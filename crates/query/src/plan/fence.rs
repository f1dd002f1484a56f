//! Planning a view's fence, which keeps its reader's risky conditions away from the rows below it.

use std::sync::Arc;

use daybook_format::probe::planted;
use daybook_value::Result;

use super::{Fenced, Planner, Step, Wanted};
use crate::Expr;
use crate::expr::{defer, slots_of};
use crate::tree::{Generator, Node, Source};
use crate::view::{FallibleView, Trial, is_total, without_values};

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
        let mut held = match input {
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
        let slots = Vec::from_iter(&wanted.slots & &varying);
        let mut step = self.beneath_fence(true).plan(input, wanted).map_err(without_values)?;
        step.may_be_hidden = self.is_beneath_fence;
        step.fenced.extend(may_fail.then_some(Fenced { slots, view: None, is_held: false }));
        Ok(step.filtered(held))
    }

    pub(super) fn fallible_view(
        self,
        mut input: Node,
        view: Arc<FallibleView>,
        mut wanted: Wanted,
    ) -> Result<Step> {
        let read = &wanted.slots | &slots_of(&wanted.filter);
        if !view.doubt.exists() && view.failing_columns.is_disjoint(&read) {
            return self.plan(input, wanted);
        }
        self.fold(&mut wanted.filter);
        let varying = input.filled();
        let on_trial = self.session.filter(|env| match view.is_in_policy {
            true => planted("sql-policy-hides-good-rows") && view.is_restricted(env),
            false => view.is_trial_due(env) && !planted("sql-view-lets-rows-be-probed"),
        });
        let (mut failed_trial, mut is_held) = (None, false);
        match (on_trial, &view.trial) {
            (Some(env), Trial::Before(whole)) => {
                let failure = whole.eval(&[], env).err().map(defer).transpose()?;
                failed_trial = failure.map(|_| whole.clone());
            }
            (Some(_), Trial::Held) => is_held = true,
            _ => {}
        }
        let held = if failed_trial.is_some() || is_held {
            (wanted.first, wanted.top) = (None, None);
            wanted.hold_back(|_| false)
        } else if self.session.is_none_or(|env| view.is_restricted(env)) {
            // Her own errors keep their values.
            wanted.hold_back(|it| !it.can_fail(&varying) || it.terms().all(is_total))
        } else {
            Vec::new()
        };
        let slots = Vec::from_iter(&wanted.slots & &varying);
        if let Some(whole) = failed_trial {
            // A generator that fails gives one doubtful row, of unknown values.
            let slots = Vec::from_iter(varying);
            input = Node::Generate(Generator { source: Source::Work, args: vec![whole], slots });
        }
        let mut step = self.plan(input, wanted).map_err(|error| match self.session {
            Some(env) => view.discreet(error, env),
            None => error,
        })?;
        step.fenced.push(Fenced { slots, view: Some(view), is_held });
        Ok(step.filtered(held))
    }
}

fn merges_rows(node: &Node) -> bool {
    matches!(node, Node::Group { .. } | Node::Window { .. })
}
