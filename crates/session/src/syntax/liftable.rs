//! Whether a statement's parameters all stand where a literal is known to bind the same.
//!
//! The two differ in three ways. A number can name a column. Two equal literals make equal
//! expressions, and two parameters do not. And a quoted literal takes a type for each use, while a
//! parameter keeps its first.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use daybook_query::ast::{self, Expr, Visit, Visitor};
use daybook_value::Type;

/// `types` has `None` for each quoted literal.
pub fn binds_like_literals(statement: &ast::Statement, types: &[Option<Type>]) -> bool {
    let mut walk = Walk { types, ..Walk::default() };
    statement.visit(&mut walk).is_continue() && walk.quoted.len() == walk.used_once
}

#[derive(Default)]
struct Walk<'t> {
    types: &'t [Option<Type>],
    /// The places of the quoted literals that have been met.
    quoted: BTreeSet<usize>,
    /// How many of them stand where the binder gives them just one type.
    used_once: usize,
    /// The expressions still to come that the binder compares with others.
    compared: BTreeSet<*const Expr>,
    /// The outermost of those that the walk is in.
    within: Option<*const Expr>,
}

fn place_of(expr: &Expr) -> Option<usize> {
    let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr else {
        return None;
    };
    name.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1)
}

impl Walk<'_> {
    fn is_quoted(&self, place: usize) -> bool {
        self.types.get(place).is_none_or(Option::is_none)
    }

    fn use_once<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) {
        let places = exprs.into_iter().filter_map(place_of);
        self.used_once += places.filter(|&place| self.is_quoted(place)).count();
    }

    fn compare<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) {
        self.compared.extend(exprs.into_iter().map(std::ptr::from_ref));
    }
}

impl Visitor for Walk<'_> {
    type Break = ();

    fn pre_visit_statement(&mut self, statement: &ast::Statement) -> ControlFlow<()> {
        let assignments = match statement {
            ast::Statement::Update(update) => &update.assignments[..],
            ast::Statement::Insert(insert)
                if let Some(ast::OnInsert::OnConflict(conflict)) = &insert.on
                    && let ast::OnConflictAction::DoUpdate(update) = &conflict.action =>
            {
                &update.assignments
            }
            _ => &[],
        };
        self.use_once(assignments.iter().map(|assignment| &assignment.value));
        ControlFlow::Continue(())
    }

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        if let ast::SetExpr::Values(values) = &*query.body {
            self.use_once(values.rows.iter().flat_map(|row| &row.content));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        if let Some(ast::Distinct::On(keys)) = &select.distinct {
            self.compare(keys);
        }
        if let ast::GroupByExpr::Expressions(keys, _) = &select.group_by {
            self.compare(keys);
        }
        for ast::NamedWindowDefinition(_, window) in &select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(window) = window {
                self.compare(&window.partition_by);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_order_by_expr(&mut self, key: &ast::OrderByExpr) -> ControlFlow<()> {
        self.compare([&key.expr]);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let compared = self.compared.take(&std::ptr::from_ref(expr));
        self.within = self.within.or(compared);
        match expr {
            Expr::BinaryOp { left, right, .. } => self.use_once([&**left, right]),
            Expr::Cast { expr, .. } => self.use_once([&**expr]),
            Expr::In { target: ast::InTarget::List(items), .. } => self.use_once(items),
            Expr::Function(call) if let Some(ast::WindowType::WindowSpec(window)) = &call.over => {
                self.compare(&window.partition_by);
            }
            _ if let Some(place) = place_of(expr)
                && (self.within.is_some()
                    || self.is_quoted(place) && !self.quoted.insert(place)) =>
            {
                return ControlFlow::Break(());
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        self.within.take_if(|within| std::ptr::eq(*within, expr));
        ControlFlow::Continue(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::syntax::lift;

    fn is_lifted(sql: &str) -> bool {
        let lifted = lift(sql).unwrap();
        let types = lifted.types.iter().map(|&ty| (ty != Type::Unknown).then_some(ty));
        let parsed = daybook_query::parse(&lifted.sql).unwrap().remove(0);
        binds_like_literals(&parsed.statement, &Vec::from_iter(types))
    }

    #[test]
    fn everyday_writes_and_lookups_share_their_plans() {
        for sql in [
            "INSERT INTO rx VALUES (1, 'warfarin', -2.5, '2026-03-01'::date), (2, 'x', 0, NULL)",
            "INSERT INTO rx VALUES (1, 'a') ON CONFLICT (id) DO UPDATE SET drug = 'b'",
            "UPDATE rx SET fills = fills + 1 WHERE id = 7 RETURNING _position",
            "UPDATE rx SET quantity = 30, directions = 'daily' WHERE id = 7",
            "DELETE FROM rx WHERE drug IN ('a', 'b') AND issued >= '2026-03-01'",
            "SELECT * FROM rx AS OF POSITION 9 WHERE patient = 7 ORDER BY 1",
            "SELECT info->>'day' FROM history('rx') WHERE id = '7' ORDER BY _position",
        ] {
            assert!(is_lifted(sql), "{sql}");
        }
    }

    #[test]
    fn a_literal_stays_if_it_may_get_two_types_or_be_compared_with_another() {
        for sql in [
            "UPDATE rx SET valid = '2026-03-01 18:00' BETWEEN issued AND expires",
            "INSERT INTO rx VALUES ('1' IN (1, 2.5))",
            "SELECT rank() OVER (ORDER BY info->>'day') FROM rx",
            "SELECT rank() OVER (PARTITION BY n + 1) FROM rx",
            "SELECT rank() OVER w FROM rx WINDOW w AS (PARTITION BY n + 1)",
            "SELECT DISTINCT ON (n + 1) n FROM rx",
            "SELECT n + 1 FROM rx GROUP BY id, n + 1",
        ] {
            assert!(!is_lifted(sql), "{sql}");
        }
    }
}
