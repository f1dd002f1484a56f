//! Statements within statements, and joins within joins. They need no brackets, so `shape` does
//! not see how deep they go.

use std::ops::ControlFlow;

use daybook_value::{Result, SqlError};
use sqlparser::ast::{self, Visit, Visitor};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::respell::is_word;
use super::{MAX_RECURSION, too_deep};
use crate::limits::{MAX_CHAIN, MAX_NESTING};

const WITH_A_BODY: [&str; 4] = ["function", "procedure", "rule", "trigger"];
/// What `CREATE` makes here. A word after one of these may be a name.
const WITHOUT_A_BODY: [&str; 6] = ["table", "view", "index", "sequence", "role", "user"];
const EXPLAINED: [&str; 7] = ["select", "with", "values", "table", "insert", "update", "delete"];

fn is_among(token: &TokenWithSpan, words: &[&str]) -> bool {
    words.iter().any(|word| is_word(token, word))
}

/// Gives the usual ones a clear refusal, by their first words. The stack does not depend on it.
pub(super) fn refuse_by_opening(tokens: &[TokenWithSpan]) -> Result<()> {
    let Some((verb, rest)) = tokens.split_first() else { return Ok(()) };
    if is_among(verb, &["case", "desc", "describe", "if", "while"]) {
        return Err(SqlError::syntax(format!("syntax error at or near \"{verb}\"")));
    }
    if is_among(verb, &["begin", "prepare"]) {
        return Err(SqlError::unsupported(format!("{} here", verb.to_string().to_uppercase())));
    }
    if is_word(verb, "create")
        && let Some(noun) =
            rest.iter().find(|it| is_among(it, &WITH_A_BODY) || is_among(it, &WITHOUT_A_BODY))
        && is_among(noun, &WITH_A_BODY)
    {
        return Err(SqlError::unsupported(format!("CREATE {}", noun.to_string().to_uppercase()))
            .with_hint("Send the statements from the application. history() shows every change."));
    }
    if is_word(verb, "explain")
        && let Some(first) = after_options(rest).first()
        && !(first.token == Token::LParen || is_among(first, &EXPLAINED))
    {
        return Err(SqlError::unsupported("EXPLAIN of anything but a query"));
    }
    Ok(())
}

/// The statement that an `EXPLAIN` is about.
fn after_options(mut tokens: &[TokenWithSpan]) -> &[TokenWithSpan] {
    if tokens.first().is_some_and(|first| first.token == Token::LParen) {
        let mut depth = 0;
        let end = tokens.iter().position(|it| {
            depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
            depth == 0
        });
        return end.map_or(&[], |end| &tokens[end + 1..]);
    }
    for option in ["analyze", "verbose"] {
        if let [first, rest @ ..] = tokens
            && is_word(first, option)
        {
            tokens = rest;
        }
    }
    tokens
}

/// The stack that the parser needs in one piece. It grows its own only on some of its ways down,
/// so none of them is relied on. Whichever it takes, each level uses up a token, and is counted
/// either by its own limit or, for joins, by `shape`.
pub(super) fn stack_bytes(tokens: &[TokenWithSpan]) -> usize {
    const LEVEL_BYTES: usize = 64 << 10;
    const BASE_LEVELS: usize = 4;
    (BASE_LEVELS + tokens.len().min(MAX_RECURSION + MAX_CHAIN)) * LEVEL_BYTES
}

/// Refuses those that the parser has read, as in `INSERT INTO t INSERT INTO t ...`, before
/// anything copies or binds the tree.
pub(super) fn check_depth(tree: &impl Visit) -> Result<()> {
    match tree.visit(&mut Depth::default()) {
        ControlFlow::Continue(()) => Ok(()),
        ControlFlow::Break(error) => Err(error),
    }
}

/// `EXPLAIN WITH w AS (INSERT ...) ...` has three, and the binder has more to say about it.
const MAX_STATEMENT_DEPTH: usize = 4;
/// Each pair of brackets may hold a join and a subquery.
const MAX_TABLE_DEPTH: usize = 2 * MAX_NESTING;

#[derive(Default)]
struct Depth {
    statements: usize,
    tables: usize,
    exprs: usize,
}

impl Visitor for Depth {
    type Break = SqlError;

    fn pre_visit_statement(&mut self, _: &ast::Statement) -> ControlFlow<SqlError> {
        self.statements += 1;
        match self.statements {
            ..=MAX_STATEMENT_DEPTH => ControlFlow::Continue(()),
            _ => ControlFlow::Break(SqlError::unsupported("a write within a write")),
        }
    }

    fn post_visit_statement(&mut self, _: &ast::Statement) -> ControlFlow<SqlError> {
        self.statements -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<SqlError> {
        self.exprs += 1;
        match self.exprs {
            ..=MAX_RECURSION => ControlFlow::Continue(()),
            _ => ControlFlow::Break(too_deep()),
        }
    }

    fn post_visit_expr(&mut self, _: &ast::Expr) -> ControlFlow<SqlError> {
        self.exprs -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, _: &ast::TableFactor) -> ControlFlow<SqlError> {
        self.tables += 1;
        match self.tables {
            ..=MAX_TABLE_DEPTH => ControlFlow::Continue(()),
            _ => ControlFlow::Break(too_deep()),
        }
    }

    fn post_visit_table_factor(&mut self, _: &ast::TableFactor) -> ControlFlow<SqlError> {
        self.tables -= 1;
        ControlFlow::Continue(())
    }
}
