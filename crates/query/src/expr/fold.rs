//! Working out once what is the same for every row.

use std::sync::Arc;

use daybook_value::{Context, Dependence, Result, TimeZone, Type, Value};

use super::{Comparison, Expr, Test, defer};
use crate::Env;

/// A plan keeps every folded value at once, so a call's larger result is computed for each row.
const MAX_FOLDED_BYTES: usize = 4096;

impl Expr {
    /// Replaces parameters, and terms made only of constants, with their values in this
    /// execution. A term that fails is left to fail if a row ever reaches it.
    pub(crate) fn fold(&mut self, env: &Env) {
        if matches!(self, Self::Failing(_)) {
            return;
        }
        self.children_mut().for_each(|child| child.fold(env));
        let is_constant = match &*self {
            Self::Slot(_) | Self::Const(_) | Self::Subquery { .. } | Self::Held(_) => false,
            Self::Host { function, .. } if function.volatile => false,
            other => other.children().all(|it| matches!(it, Self::Const(_) | Self::Failing(_))),
        };
        match is_constant.then(|| self.eval(&[], env)) {
            Some(Ok(value))
                if !matches!(self, Self::Call { .. })
                    || value.as_array().is_some()
                    || value.heap_bytes() <= MAX_FOLDED_BYTES =>
            {
                *self = Self::constant(value)
            }
            Some(Err(error)) if !error.is_passing() => {
                *self = Self::Failing(Box::new(std::mem::replace(self, Self::NULL)))
            }
            _ => {}
        }
        self.sort_list();
    }

    /// Fixes the constants that depend on a time zone, so that no writer's own zone can move them.
    pub fn in_zone(mut self, zone: &str) -> Result<Self> {
        let settings = Context { zone: TimeZone::parse(zone)?, ..Context::default() };
        let mut stop = None;
        self.replace(&mut |term| {
            let Self::Cast { cast, input } = term else { return None };
            let constant = input.as_const().filter(|_| cast.from == Type::Unknown)?;
            let fixed = match cast.apply(constant.clone(), &settings) {
                Ok(fixed) => fixed,
                // A constant that is wrong in itself fails only for a row that reaches it.
                Err(error) => {
                    stop = defer(error).err().or(stop.take());
                    return None;
                }
            };
            (cast.dependence_for(constant) == Dependence::Settings).then(|| Self::constant(fixed))
        });
        stop.map_or(Ok(self), Err)
    }

    /// Makes every cast and call work in `zone`, whatever the session's is. It does not reach into subqueries.
    pub fn work_in(&mut self, zone: &TimeZone) {
        match self {
            Self::Cast { cast, .. } if cast.dependence() > Dependence::Immutable => {
                cast.zone = Some(zone.clone());
            }
            Self::Call { function, .. } if function.dependence > Dependence::Immutable => {
                function.zone = Some(zone.clone());
            }
            _ => {}
        }
        self.children_mut().for_each(|child| crate::with_stack(|| child.work_in(zone)));
    }

    /// Turns a search through a constant list into a binary search.
    pub(crate) fn sort_list(&mut self) {
        if let Self::Quantified { test: Test::Compare(op), all, input, array } = self
            && matches!((*op, *all), (Comparison::Eq, false) | (Comparison::NotEq, true))
            && let Some(items) = array.as_const().and_then(Value::as_array)
        {
            let set = sorted_set(items.to_vec());
            let input = Box::new(std::mem::replace(&mut **input, Self::NULL));
            *self = Self::In { input, set }.negated_if(*all);
        }
    }
}

pub(crate) fn sorted_set(mut values: Vec<Value>) -> Arc<[Value]> {
    values.sort_unstable();
    values.dedup();
    values.into()
}
