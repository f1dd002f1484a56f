//! Chains of operators, grouped as PostgreSQL groups them.
//!
//! `sqlparser` ranks a few differently: it reads `-2 ^ 2` as `-(2 ^ 2)`, and `~1 + 1` as
//! `(~1) + 1`. So a chain is put back in written order, and grouped again as it is bound.

use daybook_value::Result;
use sqlparser::ast::{self, BinaryOperator as Binary, UnaryOperator as Unary};

use super::compare::symbol;
use super::expr::number;
use super::{Binder, Typed, unsupported};
use crate::{Comparison, with_stack};

/// From the loosest. Comparisons, AND, OR and NOT are looser still, and are no part of a chain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Other,
    Sum,
    Product,
    Power,
    Sign,
}

enum Item<'e> {
    Operand(&'e ast::Expr),
    Prefix(&'e Unary),
    Infix(&'e Binary),
}

pub(super) fn comparison_of(op: &Binary) -> Option<Comparison> {
    Comparison::from_symbol(&symbol(op).ok()?)
}

fn rank(op: &Binary) -> Rank {
    match op {
        Binary::Plus | Binary::Minus => Rank::Sum,
        Binary::Multiply | Binary::Divide | Binary::Modulo => Rank::Product,
        Binary::PGExp => Rank::Power,
        _ => Rank::Other,
    }
}

/// Whether the chain has an operator of the rank that PostgreSQL gives every `OPERATOR()`.
pub(super) fn has_loosest_operator(chain: &ast::Expr) -> bool {
    flatten(chain).iter().any(|item| matches!(item, Item::Infix(op) if rank(op) == Rank::Other))
}

/// The chain's items, last first.
fn flatten(chain: &ast::Expr) -> Vec<Item<'_>> {
    let (mut items, mut waiting) = (Vec::new(), vec![Item::Operand(chain)]);
    while let Some(item) = waiting.pop() {
        match item {
            Item::Operand(ast::Expr::BinaryOp { left, op, right })
                if !matches!(op, Binary::And | Binary::Or) && comparison_of(op).is_none() =>
            {
                waiting.extend([Item::Operand(left), Item::Infix(op), Item::Operand(right)]);
            }
            Item::Operand(ast::Expr::UnaryOp { op, expr }) if *op != Unary::Not => {
                waiting.extend([Item::Prefix(op), Item::Operand(expr)]);
            }
            item => items.push(item),
        }
    }
    items
}

impl Binder<'_> {
    /// `chain` must have an operator of some [`Rank`] at its top.
    pub(super) fn operators(&mut self, chain: &ast::Expr) -> Result<Typed> {
        let mut items = flatten(chain);
        self.count_terms(items.len() / 2)?;
        self.tighter_than(None, &mut items)
    }

    /// Takes an operand, and each following operator that ranks above `floor`.
    fn tighter_than(&mut self, floor: Option<Rank>, items: &mut Vec<Item>) -> Result<Typed> {
        let mut value = with_stack(|| self.operand(items))?;
        while let Some(&Item::Infix(op)) = items.last()
            && Some(rank(op)) > floor
        {
            items.pop();
            let right = self.tighter_than(Some(rank(op)), items)?;
            value = self.operator(&symbol(op)?, vec![value, right])?;
        }
        Ok(value)
    }

    fn operand(&mut self, items: &mut Vec<Item>) -> Result<Typed> {
        let op = match items.pop() {
            Some(Item::Operand(operand)) => return self.bind_expr(operand),
            Some(Item::Prefix(op)) => op,
            _ => unreachable!("an operand follows each operator"),
        };
        // So that the least integer of each width has that width.
        if let (Unary::Minus, Some(&Item::Operand(ast::Expr::Value(literal)))) = (op, items.last())
            && let ast::Value::Number(digits, false) = &literal.value
        {
            items.pop();
            return number(&format!("-{digits}"));
        }
        let rank = match op {
            Unary::Minus | Unary::Plus => Rank::Sign,
            Unary::PGPostfixFactorial | Unary::BangNot => return Err(unsupported(op)),
            _ => Rank::Other,
        };
        let input = self.tighter_than(Some(rank), items)?;
        self.operator(&op.to_string(), vec![input])
    }
}
