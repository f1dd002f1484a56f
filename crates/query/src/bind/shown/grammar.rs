//! Puts a definition into PostgreSQL's grammar, where Daybook's parser takes more than that.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use daybook_value::quote_identifier;
use sqlparser::ast::{self, Expr, FunctionArguments, Ident, TableFactor, VisitMut, VisitorMut};
use sqlparser::tokenizer::Location;

use super::respell::alias_of;
use crate::bind::call::is_value_word;
use crate::{identifier, parse_query};

pub(super) fn conform(tree: &mut impl VisitMut) {
    let ControlFlow::Continue(()) = tree.visit(&mut Conforming::default());
}

/// In `CREATE TABLE`, PostgreSQL ends a default at a word such as `IN`, `NOT` or `AT`.
pub(super) fn may_follow_default(expr: &Expr) -> bool {
    use Expr::{Cast, Function, Nested, TypedString, Value};
    matches!(expr, Value(_) | TypedString(_) | Function(_) | Cast { .. } | Nested(_))
}

#[derive(Default)]
struct Conforming {
    /// Where functions are named. Some, such as `coalesce`, exist only without quotes.
    calls: BTreeSet<Location>,
    subqueries: usize,
}

impl Conforming {
    fn note_call(&mut self, name: &ast::ObjectName) {
        self.calls.extend(words(name).map(|word| word.span.start));
    }
}

fn words(name: &ast::ObjectName) -> impl Iterator<Item = &Ident> {
    name.0.iter().filter_map(ast::ObjectNamePart::as_ident)
}

fn is_comparison(expr: &Expr) -> bool {
    use ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    matches!(expr, Expr::BinaryOp { op: Eq | NotEq | Lt | LtEq | Gt | GtEq, .. })
}

impl VisitorMut for Conforming {
    type Break = Infallible;

    /// There a set operation is sorted only by its bare columns.
    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Infallible> {
        let is_bare =
            |key: &ast::OrderByExpr| matches!(key.expr, Expr::Identifier(_) | Expr::Value(_));
        if let ast::SetExpr::SetOperation { .. } = &*query.body
            && let Some(ast::OrderByKind::Expressions(keys)) =
                query.order_by.as_ref().map(|it| &it.kind)
            && !keys.iter().all(is_bare)
            && let Ok(whole) = parse_query(&format!("SELECT * FROM ({}) AS query", query.body))
        {
            query.body = whole.body;
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        match factor {
            TableFactor::Table { name, args: Some(_), .. } | TableFactor::Function { name, .. } => {
                self.note_call(name);
            }
            TableFactor::Derived { alias: alias @ None, .. } => {
                self.subqueries += 1;
                alias_of(alias, &format!("unnamed_subquery_{}", self.subqueries));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        let compares = is_comparison(expr);
        match expr {
            Expr::Function(call) => {
                self.note_call(&call.name);
                if words(&call.name).all(is_value_word)
                    && matches!(&call.args, FunctionArguments::List(it) if it.args.is_empty())
                {
                    call.args = FunctionArguments::None;
                }
            }
            Expr::Substring { shorthand: true, substring_from: Some(_), special, .. } => {
                *special = true;
            }
            Expr::BinaryOp { left, .. } if compares && is_comparison(left) => {
                let inner = std::mem::replace(&mut **left, Expr::value(ast::Value::Null));
                **left = Expr::Nested(Box::new(inner));
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_ident(&mut self, word: &mut Ident) -> ControlFlow<Infallible> {
        let name = identifier(word);
        let is_name = !is_value_word(word) && !self.calls.contains(&word.span.start);
        if is_name && word.quote_style.is_none() && quote_identifier(&name) != name {
            *word = Ident::with_quote('"', name);
        }
        ControlFlow::Continue(())
    }
}
