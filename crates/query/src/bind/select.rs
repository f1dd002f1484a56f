//! One SELECT, from its FROM clause to its ORDER BY.

use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;

use super::coerce::check_ordered;
use super::expr::trim_function;
use super::group::{Keys, compute};
use super::scope::{Clause, Column, Level};
use super::{Binder, Part, Query, Typed, refuse, type_from, unsupported};
use crate::limits::MAX_OUTPUT_COLUMNS;
use crate::tree::{Generator, Join, JoinKind, Node, SortKey, Source};
use crate::{Expr, Slot, identifier};

/// The expressions of a SELECT that are worked out after grouping.
struct Upper {
    columns: Vec<Column>,
    having: Option<Expr>,
    order: Vec<SortKey>,
    distinct_on: Vec<Expr>,
    drawn: Vec<(Slot, Expr)>,
}

impl Upper {
    /// As in PostgreSQL, a sorted DISTINCT ON goes before the functions that it does not sort by.
    fn picks_rows_before(&self, sets: &Generator) -> bool {
        let made = sets.slots.iter().copied().collect();
        let keys = self.order.iter().map(|key| &key.expr).chain(&self.distinct_on);
        let mut keys = keys.chain(self.drawn.iter().map(|(_, expr)| expr));
        !(self.order.is_empty()
            || self.distinct_on.is_empty()
            || keys.any(|key| key.reads_any(&made)))
    }
}

impl Binder<'_> {
    /// Gives the query before its sort, unless DISTINCT ON needed that, and the sort's keys.
    pub(super) fn select(
        &mut self,
        select: &ast::Select,
        order_by: &[ast::OrderByExpr],
        locks: &[ast::LockClause],
    ) -> Result<(Query, Vec<SortKey>)> {
        let part = Part::Select(select.select_token.0.span.start);
        self.in_part(part, |binder| binder.select_clauses(select, order_by, locks))
    }

    fn select_clauses(
        &mut self,
        select: &ast::Select,
        order_by: &[ast::OrderByExpr],
        locks: &[ast::LockClause],
    ) -> Result<(Query, Vec<SortKey>)> {
        refuse_foreign_clauses(select)?;
        let mark = self.history_mark();
        let (mut join, scope) =
            self.without_tables("FROM", |binder| binder.bind_from(&select.from))?;
        let level = Level::new(scope, Clause::SELECT);
        let bound = self.within(level, |binder| {
            binder.name_windows(&select.named_window)?;
            let mut columns = binder.bind_items(&select.projection)?;
            if let Some(selection) = &select.selection {
                let condition =
                    binder.in_clause(Clause::plain("WHERE"), |b| b.boolean(selection, "WHERE"))?;
                join.filter.extend(condition.conjuncts());
                binder.note_floors(mark, &join.filter);
            }
            let keys = binder.group_keys(&select.group_by, &mut columns)?;
            let mut upper = binder.upper(select, order_by, columns)?;
            for clause in locks {
                let keys = binder.locked_keys(select, clause)?;
                for member in &mut join.members {
                    binder.guard_locked(&mut member.node, &keys)?;
                }
                upper.columns.extend(keys);
            }
            let (mut node, mut sets) = binder.stack(Node::Join(join), keys, &mut upper)?;
            if let Some(sets) = sets.take_if(|sets| !upper.picks_rows_before(sets)) {
                node = binder.expand(node, sets)?;
            }
            node = compute(node, std::mem::take(&mut upper.drawn));
            let (mut query, order) =
                binder.apply_distinct(node, upper, select.distinct.as_ref())?;
            if let Some(sets) = sets {
                query.node = binder.expand(query.node, sets)?;
            }
            Ok((query, order))
        });
        Ok(bound?.0)
    }

    fn upper(
        &mut self,
        select: &ast::Select,
        order_by: &[ast::OrderByExpr],
        mut columns: Vec<Column>,
    ) -> Result<Upper> {
        let having = select.having.as_ref().map(|having| {
            self.in_clause(Clause::with_aggregates("HAVING"), |binder| {
                binder.boolean(having, "HAVING")
            })
        });
        let having = having.transpose()?;
        let order = self.sort_keys(order_by, |binder, expr| {
            binder.output_or_expr(expr, &mut columns, "ORDER BY")
        })?;
        let mut distinct_on = Vec::new();
        if let Some(ast::Distinct::On(exprs)) = &select.distinct {
            for expr in exprs {
                let value = self.output_or_expr(expr, &mut columns, "DISTINCT ON")?;
                check_ordered(value.ty)?;
                distinct_on.push(self.settle(value)?.expr);
            }
        }
        let drawn = std::mem::take(&mut self.level().drawn);
        Ok(Upper { columns, having, order, distinct_on, drawn })
    }

    /// Puts grouping, HAVING and windows on top of `node`. Also gives the set-returning functions.
    fn stack(
        &mut self,
        mut node: Node,
        keys: Option<Keys>,
        upper: &mut Upper,
    ) -> Result<(Node, Option<Generator>)> {
        let mut window_inputs = std::mem::take(&mut self.level().window_inputs);
        let mut sets = std::mem::take(&mut self.level().sets);
        if keys.is_some() || upper.having.is_some() || !self.level().aggregates.is_empty() {
            let above = (upper.columns.iter_mut().map(|column| &mut column.value.expr))
                .chain(&mut upper.having)
                .chain(upper.order.iter_mut().map(|key| &mut key.expr))
                .chain(&mut upper.distinct_on)
                .chain(window_inputs.iter_mut().chain(&mut upper.drawn).map(|(_, expr)| expr))
                .chain(sets.iter_mut().flat_map(|(_, _, args)| args));
            node = self.group(node, keys.unwrap_or_default(), above.collect())?;
        }
        if let Some(having) = upper.having.take() {
            node = self.filter(node, having)?;
        }
        window_inputs.retain(|(slot, expr)| expr.as_slot() != Some(*slot));
        node = compute(node, window_inputs);
        let windows = std::mem::take(&mut self.level().windows);
        super::check_depth(windows.len() * crate::tree::STAGE_DEPTH)?;
        for window in windows {
            node = Node::Window { input: Box::new(node), window };
        }
        let sets = (!sets.is_empty()).then(|| {
            let (slots, functions, args): (Vec<_>, Vec<_>, Vec<_>) = sets.into_iter().collect();
            Generator { source: Source::Functions(functions), args: args.concat(), slots }
        });
        Ok((node, sets))
    }

    pub(super) fn filter(&mut self, node: Node, condition: Expr) -> Result<Node> {
        let members = vec![self.member(node, JoinKind::Inner, Vec::new())?];
        Ok(Node::Join(Join { members, filter: condition.conjuncts() }))
    }

    /// Gives each row of `node` once for each row that `generator` makes from it.
    pub(super) fn expand(&mut self, node: Node, generator: Generator) -> Result<Node> {
        let members = [node, Node::Generate(generator)]
            .map(|node| self.member(node, JoinKind::Inner, Vec::new()));
        Ok(Node::Join(Join {
            members: members.into_iter().collect::<Result<_>>()?,
            filter: Vec::new(),
        }))
    }

    fn apply_distinct(
        &mut self,
        node: Node,
        upper: Upper,
        distinct: Option<&ast::Distinct>,
    ) -> Result<(Query, Vec<SortKey>)> {
        let Upper { columns, mut order, distinct_on, .. } = upper;
        let misordered = |message| SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message);
        match distinct {
            None | Some(ast::Distinct::All) => Ok((Query { node, columns }, order)),
            Some(ast::Distinct::Distinct) => {
                let places = order
                    .iter()
                    .map(|key| columns.iter().position(|column| column.value.expr == key.expr));
                let places: Vec<_> = places.collect::<Option<_>>().ok_or_else(|| {
                    misordered(
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list",
                    )
                })?;
                let query = self.distinct(Query { node, columns }, Vec::new())?;
                for (key, place) in order.iter_mut().zip(places) {
                    key.expr = query.columns[place].value.expr.clone();
                }
                Ok((query, order))
            }
            Some(ast::Distinct::On(_)) => {
                let mut keys = order.clone();
                let mut leading =
                    keys.iter().take_while(|key| distinct_on.contains(&key.expr)).count();
                for expr in distinct_on {
                    if keys[..leading].iter().any(|key| key.expr == expr) {
                        continue;
                    }
                    if leading < keys.len() {
                        return Err(misordered(
                            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions",
                        ));
                    }
                    keys.push(SortKey::ascending(expr));
                    leading += 1;
                }
                let node = Node::Sort { input: Box::new(node), keys, distinct_on: Some(leading) };
                Ok((Query { node, columns }, order))
            }
        }
    }

    pub(super) fn sort_keys(
        &mut self,
        order_by: &[ast::OrderByExpr],
        mut bind: impl FnMut(&mut Self, &ast::Expr) -> Result<Typed>,
    ) -> Result<Vec<SortKey>> {
        let keys = order_by.iter().map(|item| {
            let ast::OrderByExpr {
                expr,
                options: ast::OrderByOptions { sort, nulls_first },
                with_fill,
            } = item;
            refuse([
                (with_fill.is_some(), "WITH FILL"),
                (matches!(sort, Some(ast::OrderBySort::Using(_))), "ORDER BY ... USING"),
            ])?;
            let value = bind(self, expr)?;
            check_ordered(value.ty)?;
            let descending = matches!(sort, Some(ast::OrderBySort::Desc));
            Ok(SortKey {
                expr: self.settle(value)?.expr,
                descending,
                nulls_first: nulls_first.unwrap_or(descending),
            })
        });
        keys.collect()
    }

    pub(super) fn output_or_expr(
        &mut self,
        expr: &ast::Expr,
        outputs: &mut [Column],
        clause: &str,
    ) -> Result<Typed> {
        match output_named(expr, outputs, clause)? {
            Some(place) => self.key_of(&mut outputs[place]),
            None => self.written_key(expr, outputs),
        }
    }

    pub(super) fn bind_items(&mut self, items: &[ast::SelectItem]) -> Result<Vec<Column>> {
        let mut columns = Vec::new();
        for item in items {
            match item {
                ast::SelectItem::UnnamedExpr(expr) => {
                    columns.push(Column::new(
                        implied_name(expr).unwrap_or_else(|| "?column?".to_owned()),
                        self.bind_expr(expr)?,
                    ));
                }
                ast::SelectItem::ExprWithAlias { alias, .. } if alias.quote_style == Some('\'') => {
                    return Err(SqlError::syntax(format!("syntax error at or near \"{alias}\"")));
                }
                ast::SelectItem::ExprWithAlias { expr, alias } => {
                    columns.push(Column::new(identifier(alias), self.bind_expr(expr)?))
                }
                ast::SelectItem::Wildcard(options) if options.to_string().is_empty() => {
                    self.note_star_meant(&[], options);
                    let scope = &self.level().scope;
                    if scope.tables.is_empty() && scope.columns.is_empty() {
                        return Err(SqlError::syntax(
                            "SELECT * with no tables specified is not valid",
                        ));
                    }
                    columns.extend(scope.visible().cloned());
                }
                ast::SelectItem::QualifiedWildcard(
                    ast::SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if options.to_string().is_empty() => {
                    let qualifier: Vec<_> =
                        name.0.iter().filter_map(ast::ObjectNamePart::as_ident).cloned().collect();
                    self.note_star_meant(&qualifier, options);
                    columns.extend(
                        self.named_table(&qualifier)?
                            .columns
                            .iter()
                            .filter(|column| !column.hidden)
                            .cloned(),
                    );
                }
                _ => return Err(unsupported(item)),
            }
            if columns.len() > MAX_OUTPUT_COLUMNS {
                return Err(SqlError::limit(format!(
                    "a result may have at most {MAX_OUTPUT_COLUMNS} columns"
                )));
            }
        }
        columns.iter().for_each(|column| self.note_use(&column.value));
        Ok(columns)
    }
}

/// The output column that a number or a bare name stands for in `clause`.
pub(super) fn output_named(
    expr: &ast::Expr,
    outputs: &[Column],
    clause: &str,
) -> Result<Option<usize>> {
    match expr {
        ast::Expr::Nested(inner) => output_named(inner, outputs, clause),
        ast::Expr::Identifier(name) => {
            let name = identifier(name);
            let mut named = (0..outputs.len()).filter(|&place| outputs[place].name == name);
            let Some(first) = named.next() else { return Ok(None) };
            if named.any(|place| outputs[place].value != outputs[first].value) {
                return Err(SqlError::new(
                    SqlState::AMBIGUOUS_COLUMN,
                    format!("{clause} \"{name}\" is ambiguous"),
                ));
            }
            Ok(Some(first))
        }
        ast::Expr::Value(literal) => match &literal.value {
            ast::Value::Placeholder(_) => Ok(None),
            ast::Value::Number(digits, _) if let Ok(number) = digits.parse::<usize>() => {
                if (1..=outputs.len()).contains(&number) {
                    return Ok(Some(number - 1));
                }
                let message = format!("{clause} position {number} is not in select list");
                Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message))
            }
            _ => Err(SqlError::syntax(format!("non-integer constant in {clause}"))),
        },
        _ => Ok(None),
    }
}

/// The name that PostgreSQL gives a column without an alias.
pub fn implied_name(expr: &ast::Expr) -> Option<String> {
    use ast::Expr as E;
    own_name(expr).or_else(|| match expr {
        E::Nested(inner) | E::Collate { expr: inner, .. } => implied_name(inner),
        E::Cast { data_type, .. } | E::TypedString(ast::TypedString { data_type, .. }) => {
            let built_in = type_from(data_type).map(|ty| ty.element().unwrap_or(ty).catalog_name());
            let own =
                || daybook_catalog::name_in_text(data_type.to_string().trim_end_matches("[]"));
            built_in.ok().or_else(|| Some(own()?.1))
        }
        E::Interval(_) => Some("interval".to_owned()),
        E::Case { .. } => Some("case".to_owned()),
        _ => None,
    })
}

/// A name that survives a cast.
fn own_name(mut expr: &ast::Expr) -> Option<String> {
    use ast::Expr as E;
    while let E::Nested(inner)
    | E::Cast { expr: inner, .. }
    | E::Collate { expr: inner, .. }
    | E::Case { else_result: Some(inner), .. } = expr
    {
        expr = inner;
    }
    let word = match expr {
        E::Identifier(name) => return Some(identifier(name)),
        E::CompoundIdentifier(parts) => return parts.last().map(identifier),
        E::Function(call) => return call.name.0.last()?.as_ident().map(identifier),
        E::CompoundFieldAccess { root, access_chain } => {
            let field = access_chain.iter().rev().find_map(|step| {
                if let ast::AccessExpr::Dot(field) = step { Some(field) } else { None }
            });
            return own_name(field.unwrap_or(root));
        }
        E::Subquery(query) => {
            let ast::SetExpr::Select(select) = &*query.body else { return None };
            return match select.projection.first()? {
                ast::SelectItem::UnnamedExpr(expr) => implied_name(expr),
                ast::SelectItem::ExprWithAlias { alias, .. } => Some(identifier(alias)),
                _ => None,
            };
        }
        E::Exists { negated: false, .. } => "exists",
        E::Array(_) => "array",
        E::AtTimeZone { .. } => "timezone",
        E::Extract { .. } => "extract",
        E::Ceil { .. } => "ceil",
        E::Floor { .. } => "floor",
        E::Position { .. } => "position",
        E::Substring { shorthand: true, .. } => "substr",
        E::Substring { .. } => "substring",
        E::Trim { trim_where, .. } => trim_function(trim_where.as_ref()),
        E::Overlay { .. } => "overlay",
        _ => return None,
    };
    Some(word.to_owned())
}

fn refuse_foreign_clauses(select: &ast::Select) -> Result<()> {
    let ast::Select {
        distinct: _,
        projection: _,
        from: _,
        selection: _,
        group_by: _,
        having: _,
        named_window: _,
        select_token: _,
        top_before_distinct: _,
        window_before_qualify: _,
        optimizer_hints,
        select_modifiers,
        top,
        exclude,
        into,
        lateral_views,
        prewhere,
        connect_by,
        cluster_by,
        distribute_by,
        sort_by,
        qualify,
        value_table_mode,
        flavor,
    } = select;
    refuse([
        (!optimizer_hints.is_empty(), "an optimizer hint"),
        (select_modifiers.is_some(), "a SELECT modifier"),
        (top.is_some(), "TOP"),
        (exclude.is_some(), "EXCLUDE"),
        (into.is_some(), "SELECT INTO"),
        (!lateral_views.is_empty(), "LATERAL VIEW"),
        (prewhere.is_some(), "PREWHERE"),
        (!connect_by.is_empty(), "CONNECT BY"),
        (!cluster_by.is_empty(), "CLUSTER BY"),
        (!distribute_by.is_empty(), "DISTRIBUTE BY"),
        (!sort_by.is_empty(), "SORT BY"),
        (qualify.is_some(), "QUALIFY"),
        (value_table_mode.is_some(), "SELECT AS"),
        (*flavor != ast::SelectFlavor::Standard, "FROM before SELECT"),
    ])
}
