//! Expressions, other than comparisons, calls and subqueries.

use daybook_value::{Coercion, Interval, Result, SqlError, SqlState, Type, Value};
use sqlparser::ast;

use super::compare::{array_of, fields, symbol};
use super::operators::{comparison_of, has_loosest_operator};
use super::{Binder, Typed, qualified_name, refuse, unsupported};
use crate::expr::SubqueryKind;
use crate::parse::parameter_index;
use crate::{Comparison, Expr, with_stack};

const BRACKETS: &str = "Put brackets around the part that is to be computed first.";

impl Binder<'_> {
    pub(super) fn bind_expr(&mut self, expr: &ast::Expr) -> Result<Typed> {
        self.count_terms(1)?;
        with_stack(|| {
            self.placing(expr, |binder| {
                binder.holding(|binder| match binder.predicate(expr)? {
                    Some(predicate) => Ok(Typed::boolean(predicate)),
                    None => binder.term(expr),
                })
            })
        })
    }

    pub(super) fn bind_exprs<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Vec<Typed>> {
        exprs.into_iter().map(|expr| self.bind_expr(expr)).collect()
    }

    /// Binds the forms that always give a boolean.
    fn predicate(&mut self, expr: &ast::Expr) -> Result<Option<Expr>> {
        use ast::BinaryOperator::{And, Or};
        use ast::Expr as E;
        Ok(Some(match expr {
            E::BinaryOp { op: And, .. } => Expr::And(self.chain(expr, &And)?),
            E::BinaryOp { op: Or, .. } => Expr::Or(self.chain(expr, &Or)?),
            E::UnaryOp { op: ast::UnaryOperator::Not, expr } => {
                self.boolean(expr, "NOT")?.negated_if(true)
            }
            E::IsNull(input) => self.null_test(input, false)?,
            E::IsNotNull(input) => self.null_test(input, true)?,
            E::IsTrue(input) => self.truth_test(input, Some(true))?,
            E::IsNotTrue(input) => self.truth_test(input, Some(true))?.negated_if(true),
            E::IsFalse(input) => self.truth_test(input, Some(false))?,
            E::IsNotFalse(input) => self.truth_test(input, Some(false))?.negated_if(true),
            E::IsUnknown(input) => self.truth_test(input, None)?,
            E::IsNotUnknown(input) => self.truth_test(input, None)?.negated_if(true),
            E::IsDistinctFrom(left, right) => self.not_distinct(left, right)?.negated_if(true),
            E::IsNotDistinctFrom(left, right) => self.not_distinct(left, right)?,
            E::Between { expr, negated, low, high } => {
                self.between(expr, low, high)?.negated_if(*negated)
            }
            E::In { expr, target: ast::InTarget::List(list), negated, global: false } => {
                self.in_list(expr, list)?.negated_if(*negated)
            }
            E::In { expr, target: ast::InTarget::Subquery(query), negated, global: false } => {
                self.any_subquery(Comparison::Eq, expr, query)?.negated_if(*negated)
            }
            E::AnyOp { left, compare_op, right, is_some: _ } => {
                self.any_or_all(&symbol(compare_op)?, false, left, right)?
            }
            E::AllOp { left, compare_op, right } => {
                self.any_or_all(&symbol(compare_op)?, true, left, right)?
            }
            E::Exists { subquery, negated } => {
                self.subquery(SubqueryKind::Exists, subquery)?.expr.negated_if(*negated)
            }
            E::Like { negated, any, expr: input, pattern, escape_char }
            | E::ILike { negated, any, expr: input, pattern, escape_char } => {
                let case = if matches!(expr, E::ILike { .. }) { "*" } else { "" };
                let symbol = format!("{}~~{case}", if *negated { "!" } else { "" });
                self.like(&symbol, *any, input, pattern, escape_char.as_deref())?
            }
            E::SimilarTo { negated, expr, pattern, escape_char } => {
                let input = self.bind_expr(expr)?;
                let pattern = self.call_of(
                    "similar_to_escape",
                    [&**pattern].into_iter().chain(escape_char.as_deref()),
                )?;
                self.operator("~", vec![input, pattern])?.expr.negated_if(*negated)
            }
            _ => return Ok(None),
        }))
    }

    fn term(&mut self, expr: &ast::Expr) -> Result<Typed> {
        use ast::Expr as E;
        match expr {
            E::Identifier(name) => self.column_or_keyword(name),
            E::CompoundIdentifier(parts) => self.column(parts),
            E::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            E::Value(literal) => self.literal(&literal.value),
            E::Nested(inner) => self.bind_expr(inner),
            E::BinaryOp { left, op, right } => match comparison_of(op) {
                Some(comparison) => {
                    let is_named = matches!(op, ast::BinaryOperator::PGCustomBinaryOperator(_));
                    self.refuse_new(
                        is_named && has_loosest_operator(right),
                        "another operator after a comparison that is written with OPERATOR()",
                        BRACKETS,
                    )?;
                    self.comparison(comparison, left, right).map(Typed::boolean)
                }
                None => self.operators(expr),
            },
            E::UnaryOp { .. } => self.operators(expr),
            E::Cast {
                kind: ast::CastKind::Cast | ast::CastKind::DoubleColon,
                expr,
                data_type,
                format: None,
            } => self.type_named(data_type).and_then(|ty| self.cast(expr, ty)),
            E::TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false }) => {
                let ty = match data_type {
                    // Only here does no length mean any length.
                    ast::DataType::Char(None) | ast::DataType::Character(None) => Type::BPCHAR,
                    other => self.type_named(other)?,
                };
                self.cast(&E::Value(value.clone()), ty)
            }
            E::Interval(interval) => self.interval(interval),
            E::Case { operand, conditions, else_result, case_token: _, end_token: _ } => self
                .without_sets("CASE", |binder| {
                    binder.case(operand.as_deref(), conditions, else_result.as_deref())
                }),
            E::Function(call) => self.call(call),
            E::Subquery(query) => self.subquery(SubqueryKind::Scalar, query),
            E::Array(ast::Array { elem, named: true }) => self.array(elem),
            E::Collate { expr, collation } => self.collate(expr, collation),
            _ => self.call_with_keywords(expr),
        }
    }

    /// The functions that have a syntax of their own.
    fn call_with_keywords(&mut self, expr: &ast::Expr) -> Result<Typed> {
        use ast::Expr as E;
        const WHOLE: ast::CeilFloorKind =
            ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime);
        match expr {
            E::AtTimeZone { timestamp, time_zone } => {
                self.call_of("timezone", [&**time_zone, timestamp])
            }
            E::Extract { field, syntax: ast::ExtractSyntax::From, expr } => {
                let field = field.to_string().trim_matches(['\'', '"']).to_ascii_lowercase();
                let args = vec![Typed::untyped(&field), self.bind_expr(expr)?];
                self.builtin("extract", args)
            }
            E::Ceil { expr, field } if *field == WHOLE => self.call_of("ceil", [&**expr]),
            E::Floor { expr, field } if *field == WHOLE => self.call_of("floor", [&**expr]),
            E::Position { expr, r#in } => self.call_of("position", [&**r#in, expr]),
            E::Substring { expr, substring_from, substring_for, special: _, shorthand } => {
                let one = E::value(ast::Value::Number("1".to_owned(), false));
                let from = substring_from.as_deref().or(substring_for.is_some().then_some(&one));
                let args = [Some(&**expr), from, substring_for.as_deref()];
                let args = self.bind_exprs(args.into_iter().flatten())?;
                self.scalar(None, if *shorthand { "substr" } else { "substring" }, args)
            }
            E::Trim { trim_where, trim_what, expr, trim_characters } => {
                let characters =
                    trim_what.as_deref().into_iter().chain(trim_characters.iter().flatten());
                self.call_of(
                    trim_function(trim_where.as_ref()),
                    [&**expr].into_iter().chain(characters),
                )
            }
            E::Overlay { expr, overlay_what, overlay_from, overlay_for } => self.call_of(
                "overlay",
                [&**expr, overlay_what, overlay_from].into_iter().chain(overlay_for.as_deref()),
            ),
            _ => Err(unsupported(expr)),
        }
    }

    fn call_of<'e>(
        &mut self,
        name: &str,
        args: impl IntoIterator<Item = &'e ast::Expr>,
    ) -> Result<Typed> {
        let args = self.bind_exprs(args)?;
        self.builtin(name, args)
    }

    /// The operands of `a AND b AND c`, which the parser nests to the left.
    fn chain(&mut self, mut expr: &ast::Expr, joiner: &ast::BinaryOperator) -> Result<Vec<Expr>> {
        let mut operands = Vec::new();
        while let ast::Expr::BinaryOp { left, op, right } = expr
            && op == joiner
        {
            operands.push(&**right);
            expr = left;
        }
        operands.push(expr);
        let construct = joiner.to_string();
        operands.into_iter().rev().map(|operand| self.boolean(operand, &construct)).collect()
    }

    fn null_test(&mut self, input: &ast::Expr, negated: bool) -> Result<Expr> {
        let mut tests = Vec::new();
        for field in fields(input) {
            // In `$1 IS NULL OR a = $1`, the second use gives the parameter its type.
            tests.push(Expr::IsNull(Box::new(self.bind_expr(field)?.expr)).negated_if(negated));
        }
        Ok(if tests.len() == 1 { tests.remove(0) } else { Expr::And(tests) })
    }

    fn truth_test(&mut self, input: &ast::Expr, truth: Option<bool>) -> Result<Expr> {
        Ok(Expr::Same(Box::new(self.boolean(input, "IS")?), Box::new(Expr::constant(truth))))
    }

    fn like(
        &mut self,
        symbol: &str,
        any: bool,
        input: &ast::Expr,
        pattern: &ast::Expr,
        escape: Option<&ast::Expr>,
    ) -> Result<Expr> {
        // The parser takes `ALL (...)` for a call.
        let all = match pattern {
            ast::Expr::Function(call) if call.name.to_string().eq_ignore_ascii_case("all") => {
                super::call::plain_arguments(call)?
            }
            _ => Vec::new(),
        };
        if let (true, patterns, []) | (false, _, [patterns]) = (any, &pattern, all.as_slice()) {
            refuse([(escape.is_some(), "LIKE ANY or ALL with ESCAPE")])?;
            let is_chain = any && matches!(pattern, ast::Expr::BinaryOp { .. });
            self.refuse_new(is_chain, "an operator after LIKE ANY (...)", BRACKETS)?;
            return self.any_or_all(symbol, !any, input, patterns);
        }
        let input = self.bind_expr(input)?;
        let pattern = match escape {
            Some(escape) => self.call_of("like_escape", [pattern, escape])?,
            None => self.bind_expr(pattern)?,
        };
        Ok(self.operator(symbol, vec![input, pattern])?.expr)
    }

    /// Every collation that is accepted sorts by bytes, as Daybook does.
    fn collate(&mut self, input: &ast::Expr, collation: &ast::ObjectName) -> Result<Typed> {
        let value = self.bind_expr(input)?;
        if !(value.ty == Type::Unknown || value.ty.element().unwrap_or(value.ty).is_string()) {
            let message = format!("collations are not supported by type {}", value.ty);
            return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
        }
        match qualified_name(collation)?.1.as_str() {
            "default" => {}
            "C" | "POSIX" | "ucs_basic" => self.has_ascii_collation = true,
            other => return Err(SqlError::unsupported(format_args!("collation \"{other}\""))),
        }
        Ok(value)
    }

    fn literal(&mut self, literal: &ast::Value) -> Result<Typed> {
        match literal {
            ast::Value::Number(digits, false) => number(digits),
            ast::Value::SingleQuotedString(text)
            | ast::Value::EscapedStringLiteral(text)
            | ast::Value::UnicodeStringLiteral(text)
            | ast::Value::DollarQuotedString(ast::DollarQuotedString { value: text, tag: _ }) => {
                daybook_value::text::utf8(text.as_bytes()).map(Typed::untyped)
            }
            ast::Value::Boolean(truth) => Ok(Typed::boolean(Expr::constant(*truth))),
            ast::Value::Null => Ok(Typed { expr: Expr::NULL, ty: Type::Unknown }),
            ast::Value::Placeholder(name) => {
                let index = parameter_index(name)?;
                self.parameters.resize(self.parameters.len().max(index + 1), None);
                let ty = self.parameters[index].unwrap_or(Type::Unknown);
                Ok(Typed { expr: self.parameter(index, ty)?, ty })
            }
            _ => Err(unsupported(literal)),
        }
    }

    fn cast(&mut self, input: &ast::Expr, ty: Type) -> Result<Typed> {
        let expr = match (input, ty.element()) {
            (ast::Expr::Array(ast::Array { elem, named: true }), Some(element)) => array_of(
                elem.iter()
                    .map(|item| Ok(self.cast(item, element)?.expr))
                    .collect::<Result<_>>()?,
            ),
            _ => {
                let value = self.bind_expr(input)?;
                self.coerce(value, ty, Coercion::Explicit)?
            }
        };
        Ok(Typed { expr, ty })
    }

    fn interval(&mut self, interval: &ast::Interval) -> Result<Typed> {
        let ast::Interval {
            value,
            leading_field,
            leading_precision: None,
            last_field: None,
            fractional_seconds_precision: None,
        } = interval
        else {
            return Err(unsupported(interval));
        };
        let Some(text) = string_literal(value) else { return Err(unsupported(interval)) };
        let Some(unit) = leading_field else { return self.cast(value, Type::Interval) };
        let interval = Interval::parse_in(text, &unit.to_string().to_ascii_lowercase())?;
        Ok(Typed { expr: Expr::constant(interval), ty: Type::Interval })
    }

    fn case(
        &mut self,
        operand: Option<&ast::Expr>,
        branches: &[ast::CaseWhen],
        otherwise: Option<&ast::Expr>,
    ) -> Result<Typed> {
        let operand = operand
            .map(|operand| self.bind_expr(operand).and_then(|value| self.settle(value)))
            .transpose()?;
        let operand = operand.map(|operand| self.hold(operand));
        let (mut conditions, mut results) = (Vec::new(), Vec::new());
        for ast::CaseWhen { condition, result } in branches {
            conditions.push(match &operand {
                Some(operand) => {
                    let (left, right) = (self.copy(operand)?, self.bind_expr(condition)?);
                    self.compare(Comparison::Eq, left, right)?
                }
                None => self.boolean(condition, "CASE/WHEN")?,
            });
            results.push(self.bind_expr(result)?);
        }
        // PostgreSQL weighs the ELSE result first in choosing the type.
        let null = || Ok(Typed { expr: Expr::NULL, ty: Type::Unknown });
        results.insert(0, otherwise.map_or_else(null, |otherwise| self.bind_expr(otherwise))?);
        let (mut results, ty) = self.unify("CASE", results)?;
        results.rotate_left(1);
        Ok(Typed { expr: Expr::Case(itertools::interleave(conditions, results).collect()), ty })
    }

    fn array(&mut self, items: &[ast::Expr]) -> Result<Typed> {
        if items.is_empty() {
            return Err(SqlError::new(
                SqlState::INDETERMINATE_DATATYPE,
                "cannot determine type of empty array",
            ));
        }
        let items = self.bind_exprs(items)?;
        let (items, element) = self.unify("ARRAY", items)?;
        Ok(Typed { expr: array_of(items), ty: array_type(element)? })
    }

    /// `table.column[index]`.
    fn access(&mut self, root: &ast::Expr, mut chain: &[ast::AccessExpr]) -> Result<Typed> {
        let mut value = match root {
            ast::Expr::Identifier(first) => {
                let mut parts = vec![first.clone()];
                while let [ast::AccessExpr::Dot(ast::Expr::Identifier(part)), rest @ ..] = chain {
                    parts.push(part.clone());
                    chain = rest;
                }
                self.column(&parts)?
            }
            _ => self.bind_expr(root)?,
        };
        for step in chain {
            if let Some(field) = self.expanded_field(&value, step)? {
                value = field;
                continue;
            }
            let ast::AccessExpr::Subscript(ast::Subscript::Index { index }) = step else {
                return Err(unsupported(step));
            };
            let mut index = self.bind_expr(index)?;
            if value.ty == Type::Name {
                self.new_form = Some("a subscript on a name");
                let name = Typed { expr: value.expr, ty: Type::Text };
                value = self.builtin("name[]", vec![name, index])?;
                continue;
            }
            if value.ty == Type::INT2VECTOR {
                let one = Typed { expr: Expr::constant(1), ty: Type::Int4 };
                index = self.operator("+", vec![index, one])?;
            }
            value = self.operator("[]", vec![value, index])?;
        }
        Ok(value)
    }
}

pub(super) fn number(digits: &str) -> Result<Typed> {
    Value::number_literal(digits).map(|(value, ty)| Typed { expr: Expr::constant(value), ty })
}

pub(super) fn array_type(element: Type) -> Result<Type> {
    element.array().ok_or_else(|| SqlError::unsupported(format_args!("an array of {element}")))
}

pub(super) fn string_literal(expr: &ast::Expr) -> Option<&str> {
    match expr {
        ast::Expr::Value(ast::ValueWithSpan {
            value: ast::Value::SingleQuotedString(text),
            ..
        }) => Some(text),
        _ => None,
    }
}

pub(super) fn trim_function(side: Option<&ast::TrimWhereField>) -> &'static str {
    match side {
        Some(ast::TrimWhereField::Leading) => "ltrim",
        Some(ast::TrimWhereField::Trailing) => "rtrim",
        Some(ast::TrimWhereField::Both) | None => "btrim",
    }
}
