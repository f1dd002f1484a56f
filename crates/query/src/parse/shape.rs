//! The limits on a statement's size and depth, checked before there is a tree to walk or drop.

use daybook_value::{Result, SqlError};
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::too_deep;
use crate::limits::{MAX_CHAIN, MAX_NESTING};

/// What is inside one pair of brackets, or between CASE and END.
#[derive(Default)]
struct Level {
    is_case: bool,
    /// The operators in this item of a list, and the depth of the deepest brackets among them.
    operators: usize,
    inner: usize,
    /// The greatest depth of any earlier item.
    deepest: usize,
    /// These chain across commas.
    set_operators: usize,
}

impl Level {
    fn next_item(&mut self) {
        self.deepest = self.deepest.max(self.operators + self.inner);
        (self.operators, self.inner) = (0, 0);
    }

    fn depth(&self) -> usize {
        self.deepest.max(self.operators + self.inner) + self.set_operators
    }

    /// Ends this level, and becomes the one around it.
    fn close(&mut self, outer: &mut Vec<Self>) {
        let depth = self.depth() + 1;
        if let Some(around) = outer.pop() {
            *self = Self { inner: around.inner.max(depth), ..around };
        }
    }
}

/// Bounds the depth of the tree that these tokens can make. The parser builds `a + b + c ...`
/// and `a UNION b UNION c ...` in a loop, so its own recursion limit does not.
pub(super) fn check_shape(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut outer, mut level) = (Vec::new(), Level::default());
    let (mut previous, mut after_operator) = (&Token::EOF, false);
    for TokenWithSpan { token, .. } in tokens {
        let operators = level.operators;
        match token {
            Token::LParen | Token::LBracket | Token::LBrace => {
                level.operators += usize::from(*token == Token::LBracket);
                outer.push(std::mem::take(&mut level));
            }
            Token::RParen | Token::RBracket | Token::RBrace => {
                // A CASE that is still open was a column's name.
                while level.is_case {
                    level.close(&mut outer);
                }
                level.close(&mut outer);
            }
            Token::Comma => level.next_item(),
            Token::Word(_) if *previous == Token::Period => {}
            Token::Word(word) => match word.keyword {
                Keyword::UNION | Keyword::EXCEPT | Keyword::INTERSECT | Keyword::MINUS => {
                    level.set_operators += 1
                }
                Keyword::CASE => outer.push(std::mem::replace(
                    &mut level,
                    Level { is_case: true, ..Level::default() },
                )),
                Keyword::WHEN if level.is_case && !after_operator => level.next_item(),
                Keyword::END if level.is_case && !after_operator => level.close(&mut outer),
                keyword => level.operators += usize::from(is_operator(keyword)),
            },
            Token::Number(..)
            | Token::SingleQuotedString(_)
            | Token::Placeholder(_)
            | Token::Period => {}
            _ => level.operators += 1,
        }
        let is_closing = matches!(token, Token::RParen | Token::RBracket)
            || matches!(token, Token::Word(word) if word.keyword == Keyword::END);
        (previous, after_operator) = (token, level.operators > operators && !is_closing);
        if outer.len() > MAX_NESTING {
            return Err(too_deep());
        }
        check_chain(&level)?;
    }
    while !outer.is_empty() {
        level.close(&mut outer);
    }
    check_chain(&level)
}

fn check_chain(level: &Level) -> Result<()> {
    if level.depth() <= MAX_CHAIN {
        return Ok(());
    }
    Err(SqlError::limit(format!("an expression chains more than {MAX_CHAIN} operators"))
        .with_hint("Use IN or = ANY for a long list."))
}

/// Whether a word can wrap what stands before it in a new node.
fn is_operator(keyword: Keyword) -> bool {
    use Keyword as K;
    matches!(
        keyword,
        K::AND
            | K::OR
            | K::XOR
            | K::NOT
            | K::IS
            | K::NOTNULL
            | K::IN
            | K::BETWEEN
            | K::LIKE
            | K::ILIKE
            | K::SIMILAR
            | K::RLIKE
            | K::REGEXP
            | K::MATCH
            | K::GLOB
            | K::MEMBER
            | K::AT
            | K::COLLATE
            | K::OPERATOR
            | K::OVERLAPS
            | K::DIV
            | K::JOIN
            | K::PIVOT
            | K::UNPIVOT
            | K::ARRAY
    )
}
