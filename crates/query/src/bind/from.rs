//! FROM lists and joins.

use daybook_value::{Coercion, Result, SqlError, SqlState};
use itertools::Itertools;
use sqlparser::ast;

use super::coerce::shared_type;
use super::scope::{Clause, Column, Level, Reach, Scope, find};
use super::{Binder, Typed, check_depth, qualified_name, refuse, unsupported};
use crate::tree::{Join, JoinKind, Node};
use crate::{Comparison, Expr};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Inner,
    Left,
    Right,
    Full,
}

impl Binder<'_> {
    pub(super) fn bind_from(&mut self, from: &[ast::TableWithJoins]) -> Result<(Join, Scope)> {
        check_depth(from.len() * crate::tree::STAGE_DEPTH)?;
        let (mut join, mut scope) = (Join::default(), Scope::default());
        for item in from {
            let (node, names) = self.beside(&mut scope, |binder| binder.join_tree(item))?;
            scope.extend(names)?;
            join.members.push(self.member(node, JoinKind::Inner, Vec::new())?);
        }
        Ok((join, scope))
    }

    /// Binds an item that follows those in `earlier`, which it sees only if it is LATERAL.
    fn beside<T>(
        &mut self,
        earlier: &mut Scope,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let level = Level {
            reach: Reach::Sibling,
            ..Level::new(std::mem::take(earlier), Clause::plain("FROM"))
        };
        let (bound, level) = self.within(level, bind)?;
        *earlier = level.scope;
        Ok(bound)
    }

    pub(super) fn join_tree(&mut self, item: &ast::TableWithJoins) -> Result<(Node, Scope)> {
        let (mut node, mut scope) = self.factor(&item.relation)?;
        for join in &item.joins {
            use ast::JoinOperator as J;
            let ast::Join { relation, global: false, join_operator } = join else {
                return Err(unsupported(join));
            };
            let (side, constraint) = match join_operator {
                J::CrossJoin(ast::JoinConstraint::None) => (Side::Inner, None),
                J::Join(constraint) | J::Inner(constraint) => (Side::Inner, Some(constraint)),
                J::Left(constraint) | J::LeftOuter(constraint) => (Side::Left, Some(constraint)),
                J::Right(constraint) | J::RightOuter(constraint) => (Side::Right, Some(constraint)),
                J::FullOuter(constraint) => (Side::Full, Some(constraint)),
                _ => return Err(unsupported(join)),
            };
            let (right, names) = self.beside(&mut scope, |binder| binder.factor(relation))?;
            let on;
            (scope, on) = self.join_condition(scope, (relation, names), side, constraint)?;
            node = self.join(node, right, side, on, &scope)?;
            check_depth(node.depth())?;
        }
        Ok((node, scope))
    }

    fn join_condition(
        &mut self,
        mut left: Scope,
        (written, right): (&ast::TableFactor, Scope),
        side: Side,
        constraint: Option<&ast::JoinConstraint>,
    ) -> Result<(Scope, Vec<Expr>)> {
        use ast::JoinConstraint as C;
        match constraint {
            None => left.extend(right).map(|()| (left, Vec::new())),
            Some(C::On(condition)) => {
                left.extend(right)?;
                let level = Level::new(left, Clause::plain("JOIN conditions"));
                let (on, level) =
                    self.within(level, |binder| binder.boolean(condition, "JOIN/ON"))?;
                Ok((level.scope, on.conjuncts()))
            }
            Some(C::Using(names)) => {
                let names =
                    names.iter().map(|name| Ok(qualified_name(name)?.1)).collect::<Result<_>>()?;
                self.using(left, right, side, names)
            }
            Some(C::Natural) => {
                let shared = left
                    .visible()
                    .filter(|column| right.visible().any(|other| other.name == column.name));
                let names = shared.map(|column| column.name.clone()).unique().collect_vec();
                self.note_natural_meant(written, &names);
                self.using(left, right, side, names)
            }
            Some(C::UsingAlias(..)) => Err(SqlError::unsupported("an alias for USING")),
            Some(C::None) => Err(SqlError::syntax("JOIN needs ON or USING")),
        }
    }

    fn using(
        &mut self,
        mut left: Scope,
        mut right: Scope,
        side: Side,
        names: Vec<String>,
    ) -> Result<(Scope, Vec<Expr>)> {
        if let Some(twice) = names.iter().duplicates().next() {
            let message = format!("column name \"{twice}\" appears more than once in USING clause");
            return Err(SqlError::new(SqlState::DUPLICATE_COLUMN, message));
        }
        let (mut scope, mut on) = (Scope::default(), Vec::new());
        for name in names {
            let take = |scope: &mut Scope, which| {
                let message = || {
                    format!(
                        "column \"{name}\" specified in USING clause does not exist in {which} table"
                    )
                };
                let place = find(&scope.columns, &name)?
                    .ok_or_else(|| SqlError::new(SqlState::UNDEFINED_COLUMN, message()))?;
                Ok::<_, SqlError>(scope.columns.remove(place).value)
            };
            let (first, second) = (take(&mut left, "left")?, take(&mut right, "right")?);
            [&first, &second].into_iter().for_each(|value| self.note_use(value));
            let copies = (self.copy(&first)?, self.copy(&second)?);
            on.push(self.compare(Comparison::Eq, copies.0, copies.1)?);
            let ty = shared_type("JOIN/USING", &[first.ty, second.ty])?;
            let expr = match side {
                Side::Inner if first.ty != ty && second.ty == ty => second.expr,
                Side::Inner | Side::Left => self.coerce(first, ty, Coercion::Implicit)?,
                Side::Right => self.coerce(second, ty, Coercion::Implicit)?,
                Side::Full => Expr::Coalesce(self.coerce_all(vec![first, second], [ty; 2])?),
            };
            scope.columns.push(Column::new(name, Typed { expr, ty }));
        }
        scope.extend(left)?;
        scope.extend(right).map(|()| (scope, on))
    }

    fn join(
        &mut self,
        left: Node,
        right: Node,
        side: Side,
        on: Vec<Expr>,
        scope: &Scope,
    ) -> Result<Node> {
        if matches!(side, Side::Right | Side::Full) && !right.free(&[]).is_disjoint(&left.filled())
        {
            let message =
                "a LATERAL item may refer to the other side only in an INNER or LEFT join";
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        match side {
            Side::Inner => self.attach(left, right, JoinKind::Inner, on),
            Side::Left => self.attach(left, right, JoinKind::Left, on),
            Side::Right => self.attach(right, left, JoinKind::Left, on),
            Side::Full => self.full_join(left, right, on, scope),
        }
    }

    pub(super) fn attach(
        &mut self,
        first: Node,
        second: Node,
        kind: JoinKind,
        on: Vec<Expr>,
    ) -> Result<Node> {
        let mut join = match first {
            Node::Join(join) if !join.draws_by_row() => join,
            other => Join {
                members: vec![self.member(other, JoinKind::Inner, Vec::new())?],
                filter: Vec::new(),
            },
        };
        join.members.push(self.member(second, kind, on)?);
        Ok(Node::Join(join))
    }

    fn factor(&mut self, factor: &ast::TableFactor) -> Result<(Node, Scope)> {
        use ast::TableFactor as F;
        match factor {
            // No table inherits from another, so ONLY changes nothing.
            F::Table {
                name,
                alias,
                args,
                with_hints,
                version,
                with_ordinality,
                partitions,
                json_path,
                sample,
                index_directives,
                inheritance: _,
            } => {
                refuse([
                    (!with_hints.is_empty() || !index_directives.is_empty(), "a table hint"),
                    (version.is_some(), "this form of AS OF"),
                    (!partitions.is_empty(), "PARTITION"),
                    (json_path.is_some(), "a path after a table's name"),
                    (sample.is_some(), "TABLESAMPLE"),
                    (args.as_ref().is_some_and(|args| args.settings.is_some()), "SETTINGS"),
                    (args.is_none() && *with_ordinality, "WITH ORDINALITY on a table"),
                ])?;
                match args {
                    Some(args) => self.function_in_from(
                        name,
                        &super::call::positional(&args.args)?,
                        *with_ordinality,
                        alias.as_ref(),
                    ),
                    None => self.table(name, alias.as_ref()),
                }
            }
            F::Function { lateral: _, name, args, with_ordinality, alias } => self
                .function_in_from(
                    name,
                    &super::call::positional(args)?,
                    *with_ordinality,
                    alias.as_ref(),
                ),
            F::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_offset_alias: None,
                with_ordinality,
            } => {
                let name = vec![ast::Ident::new("unnest")].into();
                self.function_in_from(
                    &name,
                    &array_exprs.iter().collect_vec(),
                    *with_ordinality,
                    alias.as_ref(),
                )
            }
            F::Derived { lateral, subquery, alias, sample: None } => {
                let bind = |binder: &mut Self| binder.bind_query(subquery, &[]);
                let query = if *lateral {
                    self.laterally(bind)?
                } else {
                    self.without_tables("FROM", bind)?
                };
                self.derived(query, "", alias.as_ref())
            }
            F::NestedJoin { table_with_joins, alias } => {
                let (node, scope) = crate::with_stack(|| self.join_tree(table_with_joins))?;
                if alias.is_none()
                    && scope.columns.iter().all(|column| column.value.expr.as_slot().is_some())
                {
                    return Ok((node, scope));
                }
                alias.iter().for_each(|alias| self.note_renamed(&scope, alias));
                // A column of USING may be computed, and must be NULL if the whole join is.
                let query = self.materialize(super::Query { node, columns: scope.columns })?;
                let merged = Scope::of("", query.columns, alias.as_ref())?;
                Ok((
                    query.node,
                    if alias.is_some() { merged } else { Scope { tables: scope.tables, ..merged } },
                ))
            }
            _ => Err(unsupported(factor)),
        }
    }
}
