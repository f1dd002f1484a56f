//! Arguments of `EXECUTE` that each run of their statement computes, from its own snapshot and clock.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::Catalog;
use daybook_query::{Env, Expr};
use daybook_value::{Dependence, Result, Type};

use super::{Arguments, Origin, Reading, about_parameter, assign};
use crate::budget::Budget;
use crate::host::HostView;
use crate::job::{Job, Pace};
use crate::plans::Planned;

/// The statement's own draws count from 0, and must give other values.
const FIRST_DRAW: u64 = 1 << 63;

pub(crate) struct Expression {
    pub place: usize,
    pub expr: Expr,
    pub ty: Type,
}

impl Arguments {
    /// The values given for their places only stand in for them.
    pub fn with_expressions(self, expressions: Vec<Expression>) -> Self {
        Self { expressions, ..self }
    }

    pub fn need_computing(&self) -> bool {
        !self.expressions.is_empty()
    }

    pub fn are_volatile(&self) -> bool {
        self.expressions.iter().any(|it| it.expr.is_volatile())
    }

    pub fn need_clock(&self) -> bool {
        self.expressions.iter().any(|it| it.expr.dependence() == Dependence::Clock)
    }
}

impl Job {
    /// Call before [`Job::arguments`] in each run, if they [`Arguments::need_computing`]. It may block.
    pub fn compute_arguments(
        &self,
        planned: &Planned,
        (view, today): (HostView<'_>, &Catalog),
        catalog: &Arc<Catalog>,
    ) -> Result<()> {
        let (arguments, types) = (&self.call.arguments, &planned.parameters);
        let (budget, settings) =
            (&Budget::new(self, Pace::Patient), &self.context_with(Some(catalog))?);
        budget.draws.store(FIRST_DRAW, Relaxed);
        let (given, mut values) = (&arguments.given.types, arguments.given.values.clone());
        // They have no subquery, so only their host reads.
        let unread = &self.shared().projection.view().latest();
        let values = self.within_budget(budget, (view, today), (catalog, settings), |context| {
            context.limits.account().charge(|| {
                for &Expression { place, ref expr, ty } in &arguments.expressions {
                    let value = expr.eval(&[], &Env::new(unread, &[], context));
                    let value = value.and_then(|it| assign(&it, (ty, given[place]), settings));
                    values[place] = value.map_err(|error| about_parameter(error, place))?;
                }
                let whole = Arguments::new(Origin::Execute(self.context()), given.clone(), values);
                self.check_arguments(&whole, types, settings)?;
                Ok(whole.convert(types, settings)?.into_owned())
            })
        })?;
        if arguments.typed() != (types, &values) {
            arguments.latest().next.get_or_init(|| Box::new(Reading::new(types.clone(), values)));
        }
        Ok(())
    }
}
