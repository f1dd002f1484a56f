//! Whole queries: set operations, VALUES, ORDER BY and LIMIT.

use std::cmp::Ordering;

use daybook_value::{Aggregate, Coercion, Function, Reading, Result, SetFunction, SqlError, Type};
use sqlparser::ast;
use sqlparser::tokenizer::Location;

use super::coerce::shared_type;
use super::group::compute;
use super::scope::{Clause, Column, Level, Scope};
use super::{Binder, Part, Query, Typed, check_depth, refuse, unsupported};
use crate::tree::{AggregateCall, Branch, Generator, Node, SortKey, Source};
use crate::{Comparison, Expr, Slot, with_stack};

impl Binder<'_> {
    pub(super) fn settled_query(&mut self, query: &ast::Query) -> Result<Query> {
        let query = self.bind_query(query, &[])?;
        self.settle_query(query)
    }

    /// Columns of no type are left so. `expected` gives a bare VALUES list its types.
    pub(super) fn bind_query(&mut self, query: &ast::Query, expected: &[Type]) -> Result<Query> {
        let ast::Query {
            with,
            body,
            order_by,
            limit_clause,
            fetch,
            locks,
            for_clause,
            settings,
            format_clause,
            pipe_operators,
        } = query;
        let may_lock =
            std::mem::take(&mut self.may_lock) && matches!(**body, ast::SetExpr::Select(_));
        if !locks.is_empty() && !may_lock {
            return Err(SqlError::unsupported("FOR UPDATE or FOR SHARE here")
                .with_hint("Only the outermost SELECT of a statement takes FOR UPDATE."));
        }
        refuse([
            (for_clause.is_some(), "FOR XML or FOR JSON"),
            (settings.is_some(), "SETTINGS"),
            (format_clause.is_some(), "FORMAT"),
            (!pipe_operators.is_empty(), "a pipe operator"),
        ])?;
        let order_by = match order_by {
            None => &[][..],
            Some(ast::OrderBy {
                kind: ast::OrderByKind::Expressions(items),
                interpolate: None,
            }) => items,
            Some(other) => return Err(unsupported(other)),
        };
        self.refuse_new(
            comes_before_inner_limit(query),
            "ORDER BY or OFFSET after brackets that hold a LIMIT",
            "Put the clauses together, or make the inner query an item of FROM.",
        )?;
        // Only a bare `VALUES` takes its types from the columns that it is inserted into.
        let is_bare = with.is_none() && limit_clause.is_none() && fetch.is_none();
        let expected = if is_bare { expected } else { &[] };
        with_stack(|| {
            let (outer_ctes, mark) = (self.ctes.len(), self.history_mark());
            with.iter().try_for_each(|with| self.bind_with(with))?;
            let (mut query, keys) = self.ordered_body(body, order_by, locks, expected)?;
            let is_sorted = matches!(&**body, ast::SetExpr::Select(select) if matches!(select.distinct, Some(ast::Distinct::On(_))));
            if !(keys.is_empty() || is_sorted) {
                query.node = Node::Sort {
                    input: Box::new(query.node),
                    keys: keys.clone(),
                    distinct_on: None,
                };
            }
            query.node = self.limit(query.node, limit_clause.as_ref(), fetch.as_ref(), keys)?;
            self.ctes.truncate(outer_ctes);
            self.leave_query(mark);
            let outputs = query.columns.iter().map(|column| column.value.expr.depth());
            check_depth(outputs.fold(query.node.depth(), usize::max)).map(|()| query)
        })
    }

    fn ordered_body(
        &mut self,
        body: &ast::SetExpr,
        order_by: &[ast::OrderByExpr],
        locks: &[ast::LockClause],
        expected: &[Type],
    ) -> Result<(Query, Vec<SortKey>)> {
        if let ast::SetExpr::Select(select) = body {
            return self.select(select, order_by, locks);
        }
        let query = self.body(body, if order_by.is_empty() { expected } else { &[] })?;
        if order_by.is_empty() {
            return Ok((query, Vec::new()));
        }
        let mut query = self.materialize(query)?;
        let level =
            Level::new(Scope::of("", query.columns.clone(), None)?, Clause::plain("ORDER BY"));
        let (keys, level) = self.within(level, |binder| {
            binder.sort_keys(order_by, |binder, expr| {
                binder.output_or_expr(expr, &mut query.columns, "ORDER BY")
            })
        })?;
        query.node = compute(query.node, level.drawn);
        Ok((query, keys))
    }

    pub(super) fn body(&mut self, body: &ast::SetExpr, expected: &[Type]) -> Result<Query> {
        with_stack(|| match body {
            ast::SetExpr::Select(select) => Ok(self.select(select, &[], &[])?.0),
            ast::SetExpr::Query(query) => self.bind_query(query, expected),
            ast::SetExpr::Values(values) => {
                self.without_tables("VALUES", |binder| binder.values(values, expected))
            }
            ast::SetExpr::SetOperation { op, set_quantifier, .. } => {
                self.set_operation(body, *op, *set_quantifier)
            }
            ast::SetExpr::Table(table) => {
                let parts: Vec<_> =
                    table.schema_name.iter().chain(&table.table_name).cloned().collect();
                let at = parts.last().map_or(Location::empty(), |name| name.span.start);
                let (node, scope) =
                    self.in_part(Part::Select(at), |binder| binder.table(&parts.into(), None))?;
                scope.visible().for_each(|column| self.note_use(&column.value));
                Ok(Query { node, columns: scope.visible().cloned().collect() })
            }
            ast::SetExpr::Insert(_)
            | ast::SetExpr::Update(_)
            | ast::SetExpr::Delete(_)
            | ast::SetExpr::Merge(_) => Err(SqlError::unsupported("a write inside a query")),
        })
    }

    fn values(&mut self, values: &ast::Values, expected: &[Type]) -> Result<Query> {
        let ast::Values { explicit_row, value_keyword, rows } = values;
        refuse([(*explicit_row, "VALUES ROW"), (*value_keyword, "VALUE")])?;
        let width = rows.first().map_or(0, |row| row.content.len());
        if width == 0 || rows.iter().any(|row| row.content.len() != width) {
            return Err(SqlError::syntax(
                "VALUES lists must all be the same length, and not empty",
            ));
        }
        let items = self.bind_exprs(rows.iter().flat_map(|row| &row.content))?;
        let mut columns = Vec::new();
        for place in 0..width {
            let types: Vec<_> = items[place..].iter().step_by(width).map(|item| item.ty).collect();
            let ty =
                expected.get(place).map_or_else(|| shared_type("VALUES", &types), |ty| Ok(*ty))?;
            let name = format!("column{}", place + 1);
            columns.push(Column::in_slot(&name, self.new_slot(name.as_str())?, ty));
        }
        let types = columns.iter().map(|column| column.value.ty).cycle();
        let args = items
            .into_iter()
            .zip(types)
            .map(|(item, ty)| self.assign(item, ty))
            .collect::<Result<_>>()?;
        let node =
            Node::Generate(Generator { source: Source::Values, args, slots: slots_in(&columns) });
        Ok(Query { node, columns })
    }

    fn limit(
        &mut self,
        input: Node,
        clause: Option<&ast::LimitClause>,
        fetch: Option<&ast::Fetch>,
        keys: Vec<SortKey>,
    ) -> Result<Node> {
        let (limit, offset) = match clause {
            None if fetch.is_none() => return Ok(input),
            None => (None, None),
            Some(ast::LimitClause::LimitOffset { limit, offset, limit_by })
                if limit_by.is_empty() =>
            {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(other) => return Err(unsupported(other)),
        };
        let mut bind = |construct, expr: Option<&ast::Expr>, default| match expr {
            Some(expr) => self.without_tables(construct, |b| {
                b.argument_of(construct, expr, Type::Int8, Coercion::Assignment)
            }),
            None => Ok(default),
        };
        let (count, ties) = match fetch {
            None => (bind("LIMIT", limit, Expr::NULL)?, Vec::new()),
            Some(_) if limit.is_some() => {
                return Err(SqlError::syntax("multiple LIMIT clauses not allowed"));
            }
            Some(ast::Fetch { percent: true, .. }) => {
                return Err(SqlError::unsupported("FETCH ... PERCENT"));
            }
            Some(ast::Fetch { with_ties: true, .. }) if keys.is_empty() => {
                return Err(SqlError::syntax(
                    "WITH TIES cannot be specified without ORDER BY clause",
                ));
            }
            Some(ast::Fetch { with_ties, percent: false, quantity }) => (
                bind("LIMIT", quantity.as_ref(), Expr::constant(1))?,
                if *with_ties { keys } else { Vec::new() },
            ),
        };
        Ok(Node::Limit {
            input: Box::new(input),
            offset: bind("OFFSET", offset, Expr::NULL)?,
            count,
            ties,
        })
    }

    fn set_operation(
        &mut self,
        mut body: &ast::SetExpr,
        op: ast::SetOperator,
        quantifier: ast::SetQuantifier,
    ) -> Result<Query> {
        refuse([(op == ast::SetOperator::Minus, "MINUS")])?;
        let all = keeps_duplicates(quantifier)?;
        // A run of like unions becomes one node, however long it is.
        let mut arms = Vec::new();
        while let ast::SetExpr::SetOperation { left, op: next, set_quantifier, right } = body
            && (arms.is_empty()
                || op == ast::SetOperator::Union && *next == op && *set_quantifier == quantifier)
        {
            arms.push(&**right);
            body = left;
        }
        arms.push(body);
        let arms = arms.into_iter().rev().map(|arm| self.body(arm, &[])).collect::<Result<_>>()?;
        let (columns, branches) = self.align(&op.to_string(), arms)?;
        if branches.len() > 2 {
            self.note_first_arm(body, &columns);
        }
        let query = if op == ast::SetOperator::Union {
            let query =
                Query { node: Node::Append { slots: slots_in(&columns), branches }, columns };
            if all { query } else { self.distinct(query, Vec::new())? }
        } else {
            self.count_sides(columns, branches, op == ast::SetOperator::Except, all)?
        };
        check_depth(query.node.depth()).map(|()| query)
    }

    /// Gives the arms of a set operation one type for each column, and new slots to share.
    fn align(&mut self, construct: &str, arms: Vec<Query>) -> Result<(Vec<Column>, Vec<Branch>)> {
        let mut columns = Vec::new();
        for (place, first) in arms[0].columns.iter().enumerate() {
            let types: Vec<_> = arms
                .iter()
                .filter_map(|arm| arm.columns.get(place))
                .map(|column| column.value.ty)
                .collect();
            // PostgreSQL types by pairs, so two constants make text, which drops later padding.
            let is_text =
                types.starts_with(&[Type::Unknown; 2]) && self.reading() >= Reading::Fifth;
            let ty = match shared_type(construct, &types)? {
                Type::BPCHAR if is_text => Type::Text,
                ty => ty,
            };
            columns.push(Column::in_slot(&first.name, self.new_slot(first.name.as_str())?, ty));
        }
        let branches = arms
            .into_iter()
            .map(|arm| self.branch_as(construct, arm, &columns))
            .collect::<Result<_>>()?;
        Ok((columns, branches))
    }

    pub(super) fn branch_as(
        &mut self,
        construct: &str,
        arm: Query,
        columns: &[Column],
    ) -> Result<Branch> {
        if arm.columns.len() != columns.len() {
            return Err(SqlError::syntax(format!(
                "each {construct} query must have the same number of columns"
            )));
        }
        let values = arm.columns.into_iter().map(|column| column.value).collect();
        Ok(Branch {
            node: arm.node,
            outputs: self.coerce_all(values, columns.iter().map(|column| column.value.ty))?,
        })
    }

    /// EXCEPT and INTERSECT: groups both sides' rows together, counting each side's.
    fn count_sides(
        &mut self,
        columns: Vec<Column>,
        mut branches: Vec<Branch>,
        except: bool,
        all: bool,
    ) -> Result<Query> {
        let side = self.new_slot("side")?;
        let mut calls = Vec::new();
        for (number, (branch, name)) in
            (0_i64..).zip(branches.iter_mut().zip(["left rows", "right rows"]))
        {
            branch.outputs.push(Expr::constant(number));
            let filter =
                Some(Expr::compare(Comparison::Eq, Expr::Slot(side), Expr::constant(number)));
            let function = Aggregate::resolve("count", &[])?;
            calls.push((
                self.new_slot(name)?,
                AggregateCall {
                    function,
                    args: Vec::new(),
                    distinct: false,
                    filter,
                    order: Vec::new(),
                },
            ));
        }
        let [left, right] = [0, 1].map(|side| Expr::Slot(calls[side].0));
        let node = Node::Append { slots: [slots_in(&columns), vec![side]].concat(), branches };
        let Query { node, columns } = self.distinct(Query { node, columns }, calls)?;
        let least = |args| Expr::Extreme { wanted: Ordering::Less, args };
        let node = if all {
            let args = vec![left, right];
            let copies = if except {
                Expr::Call { function: Function::operator("-", &[Type::Int8; 2])?, args }
            } else {
                least(args)
            };
            let source = Source::Functions(vec![SetFunction::resolve(
                "generate_series",
                &[Type::Int8; 2],
                self.reading(),
            )?]);
            let slots = vec![self.new_slot("copy")?];
            self.expand(node, Generator { source, args: vec![Expr::constant(1), copies], slots })?
        } else if except {
            self.filter(node, Expr::compare(Comparison::Eq, right, Expr::constant(0)))?
        } else {
            self.filter(
                node,
                Expr::compare(Comparison::Gt, least(vec![left, right]), Expr::constant(0)),
            )?
        };
        Ok(Query { node, columns })
    }

    /// New slots for columns of the same names and types.
    pub(super) fn fresh_columns(&mut self, like: &[Column]) -> Result<Vec<Column>> {
        let fresh = like.iter().map(|column| {
            let expr = Expr::Slot(self.new_slot(column.name.as_str())?);
            Ok(Column::new(&column.name, Typed { expr, ty: column.value.ty }))
        });
        fresh.collect()
    }
}

/// PostgreSQL joins the clauses after brackets to those inside, and so applies these ones first.
fn comes_before_inner_limit(outer: &ast::Query) -> bool {
    let offsets = |query: &ast::Query| {
        matches!(query.limit_clause, Some(ast::LimitClause::LimitOffset { offset: Some(_), .. }))
    };
    let (mut sorts, mut skips) = (outer.order_by.is_some(), offsets(outer));
    let mut body = &*outer.body;
    while let ast::SetExpr::Query(inner) = body {
        // It refuses a clause that is given twice.
        sorts &= inner.order_by.is_none();
        skips &= !offsets(inner);
        if (sorts || skips) && (inner.limit_clause.is_some() || inner.fetch.is_some()) {
            return true;
        }
        body = &inner.body;
    }
    false
}

pub(super) fn keeps_duplicates(quantifier: ast::SetQuantifier) -> Result<bool> {
    match quantifier {
        ast::SetQuantifier::All => Ok(true),
        ast::SetQuantifier::Distinct | ast::SetQuantifier::None => Ok(false),
        _ => Err(unsupported(&quantifier)),
    }
}

pub(super) fn slots_in(columns: &[Column]) -> Vec<Slot> {
    columns.iter().filter_map(|column| column.value.expr.as_slot()).collect()
}
