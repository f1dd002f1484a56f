//! Comparisons: of values, of rows, and with lists and arrays.

use daybook_value::{Coercion, Function, Result, SqlError, SqlState, Type, Value};
use sqlparser::ast;

use super::coerce::shared_type;
use super::{Binder, Typed, unsupported};
use crate::{Comparison, Expr, Slots, Test, identifier};

/// An operator's name in PostgreSQL.
pub(super) fn symbol(op: &ast::BinaryOperator) -> Result<String> {
    let symbol = match op {
        ast::BinaryOperator::PGCustomBinaryOperator(parts) => match parts.as_slice() {
            [symbol] => symbol.clone(),
            [schema, symbol] if schema == "pg_catalog" => symbol.clone(),
            _ => return Err(unsupported(op)),
        },
        other => other.to_string(),
    };
    if symbol.starts_with(char::is_alphabetic) {
        return Err(unsupported(op));
    }
    Ok(if symbol == "!=" { "<>".to_owned() } else { symbol })
}

/// Resolves a boolean operator, and says what types its sides must have.
pub(super) fn resolve_test(symbol: &str, left: Type, right: Type) -> Result<(Test, [Type; 2])> {
    let function = Function::operator(symbol, &[left, right])?;
    let (&[left, right], Type::Bool) = (function.args.as_slice(), function.result) else {
        let message = format!("operator {symbol} does not give a boolean");
        return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
    };
    let is_text = |ty: Type| matches!(ty, Type::Text | Type::Varchar(_) | Type::Name);
    let is_number = |ty: Type| ty.is_integer() || ty.is_oid();
    let alike = left.base() == right.base()
        || is_number(left) && is_number(right)
        || is_text(left) && is_text(right);
    let op = Comparison::from_symbol(symbol).filter(|_| alike);
    Ok((op.map_or(Test::Call(function), Test::Compare), [left, right]))
}

/// Resolves a comparison that must be one of values as they are, to hash or sort by.
pub(super) fn comparable_types(op: Comparison, left: Type, right: Type) -> Result<[Type; 2]> {
    match resolve_test(op.symbol(), left, right)? {
        (Test::Compare(_), types) => Ok(types),
        (Test::Call(_), _) => shared_type(op.symbol(), &[left, right]).map(|ty| [ty; 2]),
    }
}

/// The fields of `(a, b)` or `ROW(a, b)`; anything else is a row of one.
pub(super) fn fields(expr: &ast::Expr) -> Vec<&ast::Expr> {
    match expr {
        ast::Expr::Tuple(fields) => fields.iter().collect(),
        ast::Expr::Function(call) if is_row(call) => match super::call::plain_arguments(call) {
            Ok(fields) if fields.len() > 1 => fields,
            _ => vec![expr],
        },
        _ => vec![expr],
    }
}

fn is_row(call: &ast::Function) -> bool {
    matches!(call.name.0.as_slice(), [part] if part.as_ident().is_some_and(|name| identifier(name) == "row"))
}

impl Binder<'_> {
    fn test(&mut self, symbol: &str, left: Type, right: Type) -> Result<(Test, [Type; 2])> {
        Ok(match resolve_test(symbol, left, right)? {
            (Test::Call(function), types) => {
                (Test::Call(self.zoned(function.under(self.reading()))), types)
            }
            comparison => comparison,
        })
    }

    pub(super) fn compare(&mut self, op: Comparison, left: Typed, right: Typed) -> Result<Expr> {
        let (test, [left_type, right_type]) = self.test(op.symbol(), left.ty, right.ty)?;
        let left = self.coerce(left, left_type, Coercion::Implicit)?;
        let right = self.coerce(right, right_type, Coercion::Implicit)?;
        Ok(match test {
            Test::Compare(op) => Expr::compare(op, left, right),
            Test::Call(function) => Expr::Call { function, args: vec![left, right] },
        })
    }

    fn paired_fields(
        &mut self,
        left: &ast::Expr,
        right: &ast::Expr,
    ) -> Result<Vec<(Typed, Typed)>> {
        let (left, right) = (fields(left), fields(right));
        if left.len() != right.len() {
            let subquery = matches!(right[..], [ast::Expr::Subquery(_)]);
            super::refuse([(subquery, "comparing a row with a subquery, other than by IN,")])?;
            return Err(SqlError::syntax("unequal number of entries in row expressions"));
        }
        left.into_iter()
            .zip(right)
            .map(|(left, right)| Ok((self.bind_expr(left)?, self.bind_expr(right)?)))
            .collect()
    }

    /// Compares two values, or two rows field by field.
    pub(super) fn comparison(
        &mut self,
        op: Comparison,
        left: &ast::Expr,
        right: &ast::Expr,
    ) -> Result<Expr> {
        let mut pairs = self.paired_fields(left, right)?;
        let (left, right) = pairs.pop().ok_or_else(|| SqlError::unsupported("an empty row"))?;
        let last = self.compare(op, left, right)?;
        if pairs.is_empty() {
            return Ok(last);
        }
        let strict = match op {
            Comparison::Eq | Comparison::NotEq => {
                let earlier = pairs.into_iter().map(|(left, right)| self.compare(op, left, right));
                let parts = earlier.chain([Ok(last)]).collect::<Result<_>>()?;
                return Ok(if op == Comparison::Eq { Expr::And(parts) } else { Expr::Or(parts) });
            }
            Comparison::Lt | Comparison::LtEq => Comparison::Lt,
            Comparison::Gt | Comparison::GtEq => Comparison::Gt,
        };
        let held = pairs.into_iter().map(|(left, right)| (self.hold(left), self.hold(right)));
        let pairs: Vec<_> = held.collect();
        // The first field that differs decides. The bound on the first field lets a key be used.
        let (left, right) = (self.copy(&pairs[0].0)?, self.copy(&pairs[0].1)?);
        let bound = self.compare(strict.flipped().negated(), left, right)?;
        let mut parts = Vec::new();
        for (left, right) in pairs {
            let copies = (self.copy(&left)?, self.copy(&right)?);
            let equal = self.compare(Comparison::Eq, copies.0, copies.1)?;
            parts
                .push(Expr::Same(Box::new(equal), Box::new(Expr::constant(true))).negated_if(true));
            parts.push(self.compare(strict, left, right)?);
        }
        parts.push(last);
        Ok(Expr::And(vec![bound, Expr::Case(parts)]))
    }

    pub(super) fn not_distinct(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<Expr> {
        let mut parts = Vec::new();
        for (left, right) in self.paired_fields(left, right)? {
            let [left_type, right_type] = comparable_types(Comparison::Eq, left.ty, right.ty)?;
            let left = self.coerce(left, left_type, Coercion::Implicit)?;
            let right = self.coerce(right, right_type, Coercion::Implicit)?;
            parts.push(Expr::Same(Box::new(left), Box::new(right)));
        }
        Ok(Expr::And(parts))
    }

    pub(super) fn between(
        &mut self,
        input: &ast::Expr,
        low: &ast::Expr,
        high: &ast::Expr,
    ) -> Result<Expr> {
        let (input, low, high) =
            (self.bind_expr(input)?, self.bind_expr(low)?, self.bind_expr(high)?);
        let input = self.hold(input);
        let again = self.copy(&input)?;
        Ok(Expr::And(vec![
            self.compare(Comparison::GtEq, input, low)?,
            self.compare(Comparison::LtEq, again, high)?,
        ]))
    }

    pub(super) fn in_list(&mut self, input: &ast::Expr, list: &[ast::Expr]) -> Result<Expr> {
        if fields(input).len() > 1 {
            let parts = list.iter().map(|item| self.comparison(Comparison::Eq, input, item));
            return parts.collect::<Result<_>>().map(Expr::Or);
        }
        let input = self.bind_expr(input).map(|input| self.hold(input))?;
        let mut items = list.iter().map(|item| self.bind_expr(item)).collect::<Result<Vec<_>>>()?;
        // The items that read no column of their own query share a type.
        let is_mixed = items.iter().any(|item| item.ty != input.ty);
        let is_wanted = is_mixed && !self.reading().is_first();
        let outer = if is_wanted { self.outer_slots() } else { Slots::default() };
        let is_fixed = |item: &Typed| item.expr.slots().is_subset(&outer);
        let fixed = items.iter().filter(|item| is_fixed(item)).map(|item| item.ty);
        let types: Vec<_> = [input.ty].into_iter().chain(fixed).collect();
        let mut parts = Vec::new();
        if types.len() > 2
            && (!self.reading().is_first() || items.iter().all(is_fixed))
            && let Ok(ty) = shared_type("IN", &types).map(Type::base)
            && ty.array().is_some()
        {
            let fixed = items.extract_if(.., |item| is_fixed(item)).collect();
            let (test, [input_type, item_type]) = self.test("=", input.ty, ty)?;
            let input = if items.is_empty() { input.clone() } else { self.copy(&input)? };
            let input = self.coerce(input, input_type, Coercion::Implicit)?;
            let fixed = self.coerce_all(fixed, std::iter::repeat(item_type))?;
            parts.push(quantified(test, false, input, array_of(fixed)));
        }
        for item in items {
            let input = self.copy(&input)?;
            parts.push(self.compare(Comparison::Eq, input, item)?);
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { Expr::Or(parts) })
    }

    /// `input op ANY (right)` or `ALL`, over an array or a subquery.
    pub(super) fn any_or_all(
        &mut self,
        symbol: &str,
        all: bool,
        input: &ast::Expr,
        right: &ast::Expr,
    ) -> Result<Expr> {
        if let ast::Expr::Subquery(query) = right {
            let op = Comparison::from_symbol(symbol);
            let op = op.ok_or_else(|| {
                SqlError::unsupported(format_args!("{symbol} ANY or ALL of a subquery"))
            })?;
            return Ok(self
                .any_subquery(if all { op.negated() } else { op }, input, query)?
                .negated_if(all));
        }
        let (input, array) = (self.bind_expr(input)?, self.bind_expr(right)?);
        let not_an_array =
            || SqlError::new(SqlState::WRONG_OBJECT_TYPE, "ANY and ALL need an array on the right");
        let element = if array.ty == Type::Unknown {
            array.ty
        } else {
            array.ty.element().ok_or_else(not_an_array)?
        };
        let (test, [input_type, element]) = self.test(symbol, input.ty, element)?;
        let input = self.coerce(input, input_type, Coercion::Implicit)?;
        let array =
            self.coerce(array, element.array().ok_or_else(not_an_array)?, Coercion::Implicit)?;
        Ok(quantified(test, all, input, array))
    }
}

fn quantified(test: Test, all: bool, input: Expr, array: Expr) -> Expr {
    let mut expr = Expr::Quantified { test, all, input: Box::new(input), array: Box::new(array) };
    expr.sort_list();
    expr
}

pub(super) fn array_of(items: Vec<Expr>) -> Expr {
    let constants: Option<Vec<Value>> = items.iter().map(|item| item.as_const().cloned()).collect();
    constants.map_or(Expr::Array(items), Expr::constant)
}
