//! SQL text to syntax trees.
//!
//! `sqlparser` does the grammar. Daybook's own `AS OF` and `AT LEAST` clauses are taken out of
//! the token stream first, and the limits on size and nesting are checked there too, before any
//! tree exists that would be too deep to walk or to drop.

mod as_of;
mod carried;
mod conflict;
mod dumped;
mod masked;
mod nested;
mod read_clause;
mod respell;
mod shape;
mod tokens;
mod tuning;

use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

pub use carried::Carried;
pub use conflict::ConflictTarget;
pub use masked::{opening_keywords, without_constants};
pub use read_clause::{ReadClause, ReadPoint};
pub use tuning::Tuning;

use crate::limits::{MAX_CHAIN, MAX_NESTING, MAX_STATEMENT_BYTES};

const DIALECT: PostgreSqlDialect = PostgreSqlDialect {};

/// Above anything that `shape` passes, since the parser may report it as a syntax error.
const MAX_RECURSION: usize = 3 * MAX_NESTING + MAX_CHAIN;

/// About what a token adds to the tree. The shortest list has room for four items.
fn tree_bytes(token: &TokenWithSpan) -> usize {
    match &token.token {
        Token::Word(word)
            if matches!(word.keyword, Keyword::SELECT | Keyword::FROM | Keyword::JOIN) =>
        {
            8 << 10
        }
        Token::LParen => 2 << 10,
        _ => 512,
    }
}

/// One statement, and the position that it asks to be read at.
#[derive(Clone, Debug)]
pub struct Parsed {
    pub statement: ast::Statement,
    pub at: Option<ReadClause>,
}

/// Parses statements separated by semicolons. Empty statements are left out.
pub fn parse(sql: &str) -> Result<Vec<Parsed>> {
    tokenize(sql)?.into_iter().map(parse_tokens).collect()
}

/// Each statement's tokens, without white space and comments.
pub fn tokenize(sql: &str) -> Result<Vec<Vec<TokenWithSpan>>> {
    if sql.len() > MAX_STATEMENT_BYTES {
        return Err(SqlError::limit(format!(
            "the statement has {} bytes and the limit is {MAX_STATEMENT_BYTES}; \
             send large values as parameters or with COPY",
            sql.len()
        )));
    }
    let tokens = tokens::within_limits(sql)?;
    let mut statements = Vec::new();
    let mut current = Vec::new();
    for token in tokens {
        match token.token {
            Token::Whitespace(_) | Token::EOF => {}
            Token::SemiColon => statements.push(std::mem::take(&mut current)),
            Token::CustomBinaryOperator(ref operator) => {
                respell::push_operator(&mut current, operator, &token)
            }
            _ => current.push(token),
        }
    }
    statements.push(current);
    statements.retain(|statement| !statement.is_empty());
    statements.iter_mut().for_each(as_of::respell);
    Ok(statements)
}

/// Parses one of the statements that [`tokenize`] returned.
pub fn parse_tokens(tokens: Vec<TokenWithSpan>) -> Result<Parsed> {
    let (mut tokens, at) = read_clause::extract(tokens)?;
    as_of::refuse_others(&tokens)?;
    nested::refuse_by_opening(&tokens)?;
    respell::role_statement(&mut tokens);
    respell::role_path(&mut tokens);
    respell::all_on_columns(&mut tokens);
    respell::maintain(&mut tokens);
    respell::qualified_equals(&mut tokens);
    respell::is_null(&mut tokens);
    respell::not_exists(&mut tokens);
    respell::refuse_unicode_names(&tokens)?;
    respell::select_before_conflict(&mut tokens);
    conflict::move_expressions(&mut tokens);
    respell::random_uuids(&mut tokens);
    tuning::drop_options(&mut tokens);
    respell::drop_index(&mut tokens);
    respell::table_as(&mut tokens);
    respell::refuse_dropped_words(&tokens)?;
    respell::refuse_dropped_interval(&tokens)?;
    respell::key_locks(&mut tokens);
    respell::refuse_unknown_changes(&tokens)?;
    carried::wrap(&mut tokens);
    let sequence_names = carried::take_sequence_names(&mut tokens);
    let mut statement = parse_whole(tokens, Parser::parse_statement, nested::check_depth)?;
    carried::give_sequence_names(&mut statement, sequence_names)?;
    Ok(Parsed { statement, at })
}

/// Parses a stored expression, such as a default or a check.
pub fn parse_expr(sql: &str) -> Result<ast::Expr> {
    parse_whole(only_statement(sql)?, Parser::parse_expr, nested::check_depth)
}

/// Parses a stored query, such as a view.
pub fn parse_query(sql: &str) -> Result<Box<ast::Query>> {
    parse_whole(only_statement(sql)?, Parser::parse_query, |_| Ok(()))
}

/// The name that an identifier stands for: lower case, unless it was quoted.
pub fn identifier(ident: &ast::Ident) -> String {
    match ident.quote_style {
        Some(_) => ident.value.clone(),
        None => ident.value.to_ascii_lowercase(),
    }
}

/// The index that `$1`, `$2`... stands for, from 0.
pub(crate) fn parameter_index(placeholder: &str) -> Result<usize> {
    match placeholder.strip_prefix('$').and_then(|digits| digits.parse::<u16>().ok()) {
        Some(number @ 1..) => Ok(usize::from(number) - 1),
        _ => Err(SqlError::new(
            SqlState::UNDEFINED_PARAMETER,
            format!("there is no parameter {placeholder}"),
        )),
    }
}

fn only_statement(sql: &str) -> Result<Vec<TokenWithSpan>> {
    let [tokens] =
        tokenize(sql)?.try_into().map_err(|_| SqlError::syntax("expected one statement"))?;
    Ok(tokens)
}

fn parse_whole<T>(
    mut tokens: Vec<TokenWithSpan>,
    rule: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>,
    check: impl FnOnce(&T) -> Result<()>,
) -> Result<T> {
    shape::check_shape(&tokens)?;
    respell::qualified_calls(&mut tokens);
    let _room = daybook_memory::book(tokens.iter().map(tree_bytes).sum())?;
    let tokens = dumped::respell(tokens);
    let stack_bytes = nested::stack_bytes(&tokens);
    let mut parser = Parser::new(&DIALECT)
        .with_recursion_limit(MAX_RECURSION)
        .with_tokens_with_locations(tokens);
    // A tree that is refused is dropped on this stack too.
    stacker::maybe_grow(stack_bytes, stack_bytes, || {
        let tree = rule(&mut parser).map_err(|error| match error {
            ParserError::RecursionLimitExceeded => too_deep(),
            ParserError::TokenizerError(text) | ParserError::ParserError(text) => {
                SqlError::syntax(format!("syntax error: {text}"))
            }
        })?;
        match &parser.peek_token_ref().token {
            Token::EOF => check(&tree).map(|()| tree),
            token => Err(SqlError::syntax(format!("syntax error at or near \"{token}\""))),
        }
    })
}

pub(crate) fn too_deep() -> SqlError {
    SqlError::limit(format!("the statement is nested more than {MAX_NESTING} levels deep"))
}
