//! `ON CONFLICT (lower(name)) WHERE active`. The parser takes only names in those brackets, but any
//! expression after `WHERE`. So expressions travel there, in a row that ends with the condition.

use sqlparser::ast;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::respell::{closing, is_word, starts_with};

/// It stands in the brackets meanwhile. It is too long for a column's name.
const MARK: &str = "the expressions of this conflict target are in the row that follows WHERE";

/// What the unique indexes that an `ON CONFLICT` is for must be over.
pub struct ConflictTarget<'a> {
    pub parts: Vec<ast::Expr>,
    pub predicate: Option<&'a ast::Expr>,
}

impl<'a> ConflictTarget<'a> {
    pub fn of(columns: &[ast::Ident], predicate: Option<&'a ast::Expr>) -> Self {
        if let ([only], Some(ast::Expr::Tuple(row))) = (columns, predicate)
            && only.value == MARK
            && let Some((predicate, parts)) = row.split_last()
        {
            return Self { parts: parts.to_vec(), predicate: Some(predicate) };
        }
        Self { parts: columns.iter().cloned().map(ast::Expr::Identifier).collect(), predicate }
    }
}

pub(super) fn move_expressions(tokens: &mut Vec<TokenWithSpan>) {
    let is_start = |three: &[TokenWithSpan]| {
        three[2].token == Token::LParen && starts_with(three, "on conflict")
    };
    let Some(first) = tokens.windows(3).position(is_start).map(|at| at + 3) else { return };
    let Some(close) = closing(tokens, first - 1) else { return };
    let is_action =
        |&at: &usize| ["do nothing", "do update"].iter().any(|it| starts_with(&tokens[at..], it));
    let Some(action) = (close..tokens.len()).find(is_action) else { return };
    let parts = &tokens[first..close];
    let always = [TokenWithSpan::wrap(Token::make_keyword("TRUE"))];
    let condition = match &tokens[close + 1..action] {
        _ if parts.iter().all(|it| it.token != Token::LParen) => return,
        [] => &always[..],
        [word, condition @ ..] if is_word(word, "where") => condition,
        _ => return,
    };
    let new = |tokens: &[Token]| Vec::from_iter(tokens.iter().cloned().map(TokenWithSpan::wrap));
    let mark = Token::make_word(MARK, Some('"'));
    let moved = [
        &new(&[mark, Token::RParen, Token::make_keyword("WHERE"), Token::LParen]),
        parts,
        &new(&[Token::Comma, Token::LParen]),
        condition,
        &new(&[Token::RParen, Token::RParen]),
    ];
    let moved = moved.concat();
    tokens.splice(first..action, moved);
}
