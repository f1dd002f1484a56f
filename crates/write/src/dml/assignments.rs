//! Where a column's new value comes from, and `SET` lists.

use std::collections::{BTreeMap, BTreeSet};

use daybook_catalog::{Column, Identity};
use daybook_query::limits::RowBytes;
use daybook_query::{Env, Expr, TableSlots};
use daybook_value::{Result, SqlError, SqlState, Value};
use sqlparser::ast;

use super::generated::{Generated, generate};
use super::rules::Rules;
use super::staging::Staging;
use super::{Scope, bind_default, columns_of, is_brief, policies};
use crate::{Execution, names};

#[derive(Clone)]
pub(super) enum Fill {
    Null,
    /// Already cast to the column's type.
    Expr(Expr),
    Identity(Identity),
}

impl Fill {
    pub fn default_of(column: &Column, scope: &Scope<'_, '_>) -> Result<Self> {
        Ok(match column.identity {
            Some(identity) => Self::Identity(identity),
            None => bind_default(scope.catalog, scope.extensions, column)?
                .map_or(Self::Null, Self::Expr),
        })
    }

    pub fn as_expr(&self) -> Option<&Expr> {
        if let Self::Expr(expr) = self { Some(expr) } else { None }
    }

    pub fn is_brief(&self) -> bool {
        !matches!(self, Self::Identity(_)) && self.as_expr().is_none_or(is_brief)
    }

    /// Whether it is brief in a later run, which has its identity value and makes the same UUID.
    pub fn is_brief_again(&self) -> bool {
        let may_block = |term: &Expr| match term {
            Expr::Host { name, function, .. } => function.volatile && &**name != crate::RANDOM_UUID,
            _ => false,
        };
        self.as_expr().is_none_or(|expr| !expr.may_be_slow() && !expr.any(may_block))
    }

    #[inline]
    pub fn eval(
        &self,
        place: usize,
        row: &[Value],
        (run, env): (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<Value> {
        match self {
            Self::Null => Ok(Value::Null),
            Self::Expr(expr) => {
                let value = expr.eval(row, env)?;
                value.check_limits().map(|()| value)
            }
            Self::Identity(identity) => {
                let column = &staging.table().columns[place];
                staging.counters.draw(run, staging.catalog, column, *identity)
            }
        }
    }
}

/// The parser reads the keyword `DEFAULT` as a name.
pub(super) fn is_default(written: &ast::Expr) -> bool {
    matches!(written, ast::Expr::Identifier(word)
        if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
}

/// Refuses a value for a column that is `GENERATED ALWAYS`.
pub(super) fn check_assignable(column: &Column, is_overriding: bool) -> Result<()> {
    let refusal = || {
        let message = format!("column \"{}\" can only be given DEFAULT", column.name);
        SqlError::new(SqlState::GENERATED_ALWAYS, message)
    };
    if column.generated.is_some() {
        return Err(refusal().with_detail("It is a generated column."));
    }
    if column.identity.is_some_and(|identity| identity.always) && !is_overriding {
        return Err(refusal().with_hint("An INSERT may override it with OVERRIDING SYSTEM VALUE."));
    }
    Ok(())
}

/// A `SET` list, in order of place.
pub(super) struct Assignments {
    /// Every place that gets a value: those named, and those generated from them.
    pub places: Vec<usize>,
    pub named: Vec<usize>,
    /// One for each that is named.
    pub fills: Vec<Fill>,
    pub generated: Vec<Generated>,
    slots: TableSlots,
}

impl Assignments {
    pub fn bind(
        written: &[ast::Assignment],
        (Rules { table, generated, .. }, slots): (&Rules, TableSlots),
        scope: &mut Scope<'_, '_>,
    ) -> Result<Self> {
        let mut bound = BTreeMap::new();
        for assignment in written {
            for (name, value) in pairs(assignment)? {
                let place = names::place(table, &names::bare(name)?)?;
                let column = &table.columns[place];
                let fill = if is_default(value) {
                    Fill::default_of(column, scope)?
                } else {
                    check_assignable(column, false)?;
                    Fill::Expr(scope.binder.expr_as(value, column.ty)?)
                };
                if bound.insert(place, fill).is_some() {
                    let message =
                        format!("multiple assignments to same column \"{}\"", column.name);
                    return Err(SqlError::syntax(message));
                }
            }
        }
        let (named, fills): (Vec<_>, _) = bound.into_iter().unzip();
        let is_reached = |it: &&Generated| it.reads_any(&named) || named.contains(&it.place);
        let generated = Vec::from_iter(generated.iter().filter(is_reached).cloned());
        let places = named.iter().copied().chain(generated.iter().map(|it| it.place));
        let places = BTreeSet::from_iter(places).into_iter().collect();
        Ok(Self { places, named, fills, generated, slots })
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.fills.iter().filter_map(Fill::as_expr)
    }

    /// Whether a second run gives each row the same values.
    pub fn draws_nothing(&self) -> bool {
        !self.fills.iter().any(|fill| matches!(fill, Fill::Identity(_)))
            && !self.exprs().any(Expr::is_volatile)
    }

    /// `old`, a row of slots, with the assignments made.
    #[inline]
    pub fn apply(
        &self,
        old: &[Value],
        context: (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<Vec<Value>> {
        let (mut new, mut bytes) = (old.to_vec(), RowBytes::default());
        for (&place, fill) in self.named.iter().zip(&self.fills) {
            new[self.slots.column(place).0] =
                bytes.add(fill.eval(place, old, context, staging)?)?;
        }
        generate(&self.generated, &mut new[columns_of(self.slots)], staging)?;
        Ok(new)
    }

    /// Updates the whole row at `key`, whose slots are `old`, and returns the new slots.
    pub fn stage(
        &self,
        key: &[u8],
        old: &[Value],
        (run, env): (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<Vec<Value>> {
        let (mut new, columns) = (self.apply(old, (run, env), staging)?, columns_of(self.slots));
        policies::require(
            &staging.rules.policies.updated,
            (staging.table(), &new[columns.clone()]),
            env,
        )?;
        staging.test(run, env, &new[columns.clone()])?;
        staging.update(key, &old[columns.clone()], &new[columns])?;
        staging.report(run, env, &mut new)?;
        Ok(new)
    }
}

/// `a = 1`, or `(a, b) = (1, 2)`.
fn pairs(assignment: &ast::Assignment) -> Result<Vec<(&ast::ObjectName, &ast::Expr)>> {
    match (&assignment.target, &assignment.value) {
        (ast::AssignmentTarget::ColumnName(name), value) => Ok(vec![(name, value)]),
        (ast::AssignmentTarget::Tuple(names), ast::Expr::Tuple(values)) => {
            if names.len() != values.len() {
                return Err(SqlError::syntax("number of columns does not match number of values"));
            }
            Ok(names.iter().zip(values).collect())
        }
        _ => {
            Err(SqlError::unsupported("assigning a list of columns anything but a list of values"))
        }
    }
}
