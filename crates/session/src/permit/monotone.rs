//! Whether policies can only admit more when their lookups gain rows, or their role joins a group.

use daybook_query::ast::{
    BinaryOperator, Expr, GroupByExpr, InTarget, JoinConstraint, JoinOperator, Query, SetExpr,
    TableFactor,
};
use daybook_query::{Bound, parse_expr, parse_query};

use crate::plans::LONG_SQL_BYTES;

/// False unless that is plain from their form.
pub fn only_widen(bound: &Bound) -> bool {
    let guards = &bound.guards;
    let policies = guards.by_table().flat_map(|(_, guard)| guard.into_iter().flatten());
    let mut texts = policies.flat_map(|policy| policy.conditions()).map(|it| &it.sql);
    guards.views.is_empty()
        && views_only_grow(bound)
        && texts.all(|sql| {
            sql.len() <= LONG_SQL_BYTES && parse_expr(sql).is_ok_and(|it| stays_true(&it))
        })
}

/// A view may leave a row out because a policy beneath it admits another.
fn views_only_grow(bound: &Bound) -> bool {
    let mut tables = bound.guards.by_table();
    !bound.hides_rows
        || !tables.any(|(used, guard)| used.through.is_some() && guard.is_some())
        || bound.views.iter().all(|view| {
            view.sql.len() <= LONG_SQL_BYTES
                && parse_query(&view.sql).is_ok_and(|it| only_grows(&it))
        })
}

fn stays_true(test: &Expr) -> bool {
    match test {
        Expr::Nested(inner) => stays_true(inner),
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            stays_true(left) && stays_true(right)
        }
        Expr::Exists { subquery, negated: false } => only_grows(subquery),
        Expr::In { expr, target: InTarget::Subquery(subquery), negated: false, .. } => {
            is_fixed(expr) && only_grows(subquery)
        }
        Expr::Function(call) => is_fixed(&call.args),
        other => is_fixed(other),
    }
}

fn only_grows(query: &Query) -> bool {
    let SetExpr::Select(select) = &*query.body else { return false };
    let is_table = |it: &TableFactor| matches!(it, TableFactor::Table { args: None, .. });
    let mut joins = select.from.iter().flat_map(|from| &from.joins);
    query.with.is_none()
        && query.limit_clause.is_none()
        && query.fetch.is_none()
        && select.distinct.is_none()
        && select.having.is_none()
        && matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty())
        && select.projection.iter().all(|item| !item.to_string().contains('('))
        && select.from.iter().all(|from| is_table(&from.relation))
        && joins.all(|join| match &join.join_operator {
            JoinOperator::Join(JoinConstraint::On(on))
            | JoinOperator::Inner(JoinConstraint::On(on)) => {
                is_table(&join.relation) && stays_true(on)
            }
            _ => false,
        })
        && select.selection.as_ref().is_none_or(stays_true)
}

/// Whether it reads no table and asks about no role.
fn is_fixed(part: &impl ToString) -> bool {
    let text = part.to_string().to_ascii_lowercase();
    !["select", "table ", "pg_has_role"].iter().any(|word| text.contains(word))
}
