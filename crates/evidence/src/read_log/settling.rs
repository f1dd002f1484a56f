//! Whether a statement gives its position's rows whoever runs it, and whenever.
//!
//! Only what is known to depend on nothing else passes, so a new function or system table does not.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use daybook_query::ast::{self, Expr, SetExpr, Statement, TableFactor, Visit, Visitor};
use daybook_query::sqlparser::tokenizer::Token;
use daybook_query::{Parsed, identifier, is_value_word, parse};
use daybook_value::{Aggregate, Function, SetFunction, mentions_clock};

use super::meaning::Names;
use crate::words::{name_in, tokens, views_in};

/// Constants, and calls that the binder makes by itself.
const PLAIN: &str = "true false null default current_catalog current_database \
    array row grouping coalesce greatest least nullif pg_typeof date text int2 int4 int8 float8 bool";

/// That goes for every view beneath it too. Once there is a horizon, `history()` may have lost rows.
pub fn can_be_settled(sql: &str, meant: &Names<'_>, has_horizon: bool) -> bool {
    let names: BTreeSet<_> = tokens(sql).iter().flatten().filter_map(name_in).collect();
    let relations = names.iter().flat_map(|name| meant.called(name));
    let mut views = relations.flat_map(|relation| views_in(relation, meant.catalog));
    is_plain(sql, meant, has_horizon) && views.all(|view| is_plain(&view.sql, meant, has_horizon))
}

fn is_plain(sql: &str, meant: &Names<'_>, has_horizon: bool) -> bool {
    use Statement::{Copy, Declare, Delete, Explain, Insert, Query, Update};
    let (Some(tokens), Ok(Ok([Parsed { statement, .. }]))) =
        (tokens(sql), parse(sql).map(<[Parsed; 1]>::try_from))
    else {
        return false;
    };
    // Any string may be read as a time, such as 'today'.
    let is_of_clock = |it: &Token| !matches!(it, Token::Word(_)) && mentions_clock(&it.to_string());
    matches!(
        statement,
        Query(_)
            | Copy { .. }
            | Declare { .. }
            | Explain { .. }
            | Insert(_)
            | Update(_)
            | Delete(_)
    ) && !tokens.iter().any(is_of_clock)
        && statement.visit(&mut Doubts { meant, has_horizon, own: Vec::new() }).is_continue()
}

/// Stops at whatever is not known to be plain.
struct Doubts<'a> {
    meant: &'a Names<'a>,
    has_horizon: bool,
    /// The names that a `WITH` has defined.
    own: Vec<String>,
}

impl Doubts<'_> {
    fn is_relation(&self, name: &[&str]) -> bool {
        match *name {
            [.., schema, name] => self.meant.catalog.relation_in(schema, name).is_some(),
            // Outside its `WITH`, such a name is a system table's.
            [name] if self.own.iter().any(|it| it == name) && !name.starts_with("pg_") => true,
            [name] => self.meant.called(name).next().is_some(),
            _ => false,
        }
    }

    /// No visitor is shown the name in `TABLE name`.
    fn has_plain_tables(&self, body: &SetExpr) -> bool {
        match body {
            SetExpr::Table(table) => {
                let parts = table.schema_name.iter().chain(&table.table_name).cloned();
                is_named(&Vec::from_iter(parts).into(), |name| self.is_relation(name))
            }
            SetExpr::SetOperation { left, right, .. } => {
                self.has_plain_tables(left) && self.has_plain_tables(right)
            }
            _ => true,
        }
    }
}

fn is_function(name: &[&str], arguments: usize) -> bool {
    match *name {
        // Up to 0.4.0, the feed of all tables left out those that its caller could not read.
        ["daybook", "changes"] => arguments >= 2,
        ["history" | "diff"] | ["daybook", "history" | "diff"] => true,
        [name] | ["pg_catalog", name] => {
            PLAIN.split(' ').any(|it| it == name)
                || Function::exists_without_clock(name, arguments)
                || Aggregate::exists(name)
                || SetFunction::exists(name)
        }
        _ => false,
    }
}

fn is_named(name: &ast::ObjectName, test: impl FnOnce(&[&str]) -> bool) -> bool {
    let parts: Option<Vec<_>> = name.0.iter().map(|it| it.as_ident().map(identifier)).collect();
    parts.is_some_and(|parts| test(&Vec::from_iter(parts.iter().map(String::as_str))))
}

fn go_on_if(is_plain: bool) -> ControlFlow<()> {
    if is_plain { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}

impl Visitor for Doubts<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let defined = query.with.iter().flat_map(|with| &with.cte_tables);
        self.own.extend(defined.map(|it| identifier(&it.alias.name)));
        go_on_if(self.has_plain_tables(&query.body))
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        go_on_if(match factor {
            TableFactor::Table { name, args: None, .. } => {
                is_named(name, |name| self.is_relation(name))
            }
            TableFactor::Table {
                name, args: Some(ast::TableFunctionArgs { args, .. }), ..
            }
            | TableFactor::Function { name, args, .. } => {
                let is_cut = |name: &[&str]| self.has_horizon && name.last() == Some(&"history");
                is_named(name, |name| is_function(name, args.len()) && !is_cut(name))
            }
            TableFactor::Derived { .. }
            | TableFactor::NestedJoin { .. }
            | TableFactor::UNNEST { .. } => true,
            _ => false,
        })
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        go_on_if(match expr {
            Expr::Identifier(word) if is_value_word(word) => is_function(&[&identifier(word)], 0),
            // Only an aggregate or a window function can have a window.
            Expr::Function(ast::Function { name, args, over: None, .. }) => {
                let count = match args {
                    ast::FunctionArguments::List(list) => list.args.len(),
                    _ => 0,
                };
                is_named(name, |name| is_function(name, count))
            }
            _ => true,
        })
    }
}
