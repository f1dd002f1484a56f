//! A scan whose path needs a value that has failed. It takes another path, and tests each row.

use daybook_value::SqlError;

use super::{Flow, Out, Row, ScanPlan};
use crate::plan::{is_fixed, paths};
use crate::{Env, Expr, Slots};

impl ScanPlan {
    /// Runs in place of a path that gave `error` before any row.
    #[cold]
    pub(super) fn run_after(
        &self,
        error: SqlError,
        row: &mut Row,
        env: &Env,
        out: &mut Out,
    ) -> Flow {
        let mut bounds = self.path.exprs().into_iter();
        match bounds.find_map(|bound| Some(bound.defer(bound.eval(row, env).err()?))) {
            Some(deferred) => drop(deferred?),
            None => return Err(error.into()),
        }
        let own = self.scan.slots.all().collect();
        let all = [&self.ensured[..], &self.filter].concat();
        if row.is_ruled_out(&all, &own, env)? {
            return Ok(());
        }
        let usable = all.iter().filter(|it| !has_failed_part(it, &own, row, env));
        let usable: Vec<_> = usable.cloned().collect();
        let path = paths(&self.scan, &usable)
            .max_by_key(|it| (it.is_unique, it.equal.len(), it.narrows(), it.index.is_none()));
        let (plan, before) =
            (self.along(path.expect("the table's own key is always a path"), all), row.ticks);
        let flow = plan.run(row, env, out);
        env.waste(row.ticks.wrapping_sub(before) as usize);
        flow
    }

    /// Whether some part of its filter fails for every row that reaches it.
    pub(super) fn has_failed_part(&self, row: &Row, env: &Env) -> bool {
        let own = self.scan.slots.all().collect();
        self.filter.iter().any(|condition| has_failed_part(condition, &own, row, env))
    }
}

fn has_failed_part(expr: &Expr, own: &Slots, row: &Row, env: &Env) -> bool {
    match expr {
        Expr::Held(_) => false,
        Expr::Failing(_) => true,
        _ if is_fixed(expr, own) => expr.value(row, env).is_err(),
        _ => expr.children().any(|child| has_failed_part(child, own, row, env)),
    }
}
