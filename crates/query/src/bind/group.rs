//! GROUP BY and DISTINCT.

use daybook_value::{Result, SqlError, SqlState, Type, key};
use sqlparser::ast;

use super::coerce::check_ordered;
use super::scope::{Clause, Column, find};
use super::select::output_named;
use super::{Binder, Query, Typed, unsupported};
use crate::expr::slots_of;
use crate::tree::{Grouping, Node};
use crate::{Expr, Slots, identifier};

#[derive(Default)]
pub(super) struct Keys {
    keys: Vec<Typed>,
    /// What fills the slots of those that name an output which draws.
    drawn: Vec<(crate::Slot, Expr)>,
}

fn has_spellings(ty: Type) -> bool {
    !ty.is_keyable() || !key::round_trips(ty)
}

impl Binder<'_> {
    /// The slots of this query's own FROM clause.
    pub(super) fn own_slots(&mut self) -> Slots {
        let scope = &self.level().scope;
        let columns = scope.tables.iter().flat_map(|table| &table.columns).chain(&scope.columns);
        slots_of(columns.map(|column| &column.value.expr))
    }

    /// `None` if there is no GROUP BY.
    pub(super) fn group_keys(
        &mut self,
        group_by: &ast::GroupByExpr,
        outputs: &mut [Column],
    ) -> Result<Option<Keys>> {
        let items = match group_by {
            ast::GroupByExpr::Expressions(items, modifiers) if modifiers.is_empty() => items,
            _ => return Err(unsupported(group_by)),
        };
        let mut keys = Vec::new();
        for item in items.iter().flat_map(super::compare::fields) {
            // Unlike in ORDER BY, a column of the input wins over an output of the same name.
            let is_input = matches!(item, ast::Expr::Identifier(name) if find(&self.level().scope.columns, &identifier(name))?.is_some());
            self.refuse_bracketed_name(item, outputs)?;
            let key = match if is_input { None } else { output_named(item, outputs, "GROUP BY")? } {
                Some(place) => self.key_of(&mut outputs[place])?,
                None => self.in_clause(Clause::plain("GROUP BY"), |b| {
                    b.bind_expr(item).and_then(|key| b.settle(key))
                })?,
            };
            let level = self.level();
            let read = slots_of(level.drawn.iter().map(|(_, expr)| expr).chain([&key.expr]));
            let calls = level.aggregates.iter().map(|call| call.0);
            if !read.is_disjoint(
                &calls
                    .chain(level.windows.iter().flat_map(|w| &w.calls).map(|call| call.0))
                    .collect(),
            ) {
                return Err(SqlError::new(
                    SqlState::GROUPING_ERROR,
                    "aggregate and window functions are not allowed in GROUP BY",
                ));
            }
            super::refuse([(
                !read.is_disjoint(&level.sets.iter().map(|set| set.0).collect()),
                "a set-returning function in GROUP BY",
            )])?;
            check_ordered(key.ty)?;
            keys.push(key);
        }
        let drawn = std::mem::take(&mut self.level().drawn);
        Ok((!items.is_empty()).then_some(Keys { keys, drawn }))
    }

    /// PostgreSQL takes it for the input's column. In stored views it is the output's.
    fn refuse_bracketed_name(&mut self, item: &ast::Expr, outputs: &[Column]) -> Result<()> {
        let ast::Expr::Nested(inner) = item else { return Ok(()) };
        let ast::Expr::Identifier(name) = &**inner else {
            return crate::with_stack(|| self.refuse_bracketed_name(inner, outputs));
        };
        let (name, inputs) = (identifier(name), &self.level().scope.columns);
        let differ = inputs.iter().filter(|input| input.name == name).any(|input| {
            outputs.iter().any(|output| output.name == name && output.value != input.value)
        });
        let form = "grouping by a name in brackets that is both an input and another output";
        self.refuse_new(differ, form, "Leave out the brackets, or give the output's number.")
    }

    /// Groups `input`, and rewrites the expressions `above` to read the groups' slots.
    pub(super) fn group(
        &mut self,
        input: Node,
        Keys { keys, drawn }: Keys,
        mut above: Vec<&mut Expr>,
    ) -> Result<Node> {
        let has_spellings = keys.iter().any(|key| has_spellings(key.ty));
        let (mut slots, mut assignments) = (Slots::new(), drawn);
        let mut grouping = Grouping {
            keys: Vec::new(),
            has_spellings,
            calls: std::mem::take(&mut self.level().aggregates),
            twin: None,
        };
        // An outer query's column is the same in every row, so it tells no groups apart.
        let (outer, has_keys) = (self.outer_slots(), !keys.is_empty());
        let is_own = |key: &Typed| key.expr.as_slot().is_none_or(|slot| !outer.contains(&slot));
        for Typed { expr, .. } in keys.into_iter().filter(is_own) {
            let slot = expr.as_slot().map_or_else(|| self.new_slot(expr.show(&self.names)), Ok)?;
            if expr.as_slot().is_none() {
                assignments.push((slot, expr));
            }
            grouping.keys.extend(slots.insert(slot).then_some(slot));
        }
        for expr in &mut above {
            expr.replace(&mut |term| {
                assignments.iter().find(|(_, key)| key == term).map(|(slot, _)| Expr::Slot(*slot))
            });
        }
        if has_keys && grouping.keys.is_empty() {
            // With no key at all, even no rows would make a group.
            let slot = self.new_slot("NULL")?;
            assignments.push((slot, Expr::NULL));
            grouping.keys.push(slot);
        }
        let ungrouped = &(&slots_of(above.iter().map(|expr| &**expr)) & &self.own_slots()) - &slots;
        for slot in ungrouped {
            // A table's primary key decides its other columns, so they can be keys as well.
            let Some(table) = self.level().scope.tables.iter().find_map(|item| {
                let (own, key) = item.key.as_ref()?;
                let has_key = key.iter().all(|part| slots.contains(part));
                item.table.filter(|_| has_key && own.all().any(|own| own == slot))
            }) else {
                let message = format!(
                    "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                    self.names[slot.0]
                );
                return Err(SqlError::new(SqlState::GROUPING_ERROR, message));
            };
            self.note_key_meant(table);
            grouping.keys.push(slot);
        }
        let inputs = std::mem::take(&mut self.level().aggregate_inputs);
        let filled: Slots = inputs.iter().map(|(slot, _)| *slot).collect();
        let (filtered, first): (Vec<_>, Vec<_>) =
            inputs.into_iter().partition(|(_, expr)| !expr.slots().is_disjoint(&filled));
        assignments.extend(first);
        let input = compute(compute(input, assignments), filtered);
        Ok(Node::Group { input: Box::new(input), grouping })
    }

    /// Puts each of a query's columns in a slot that the query itself fills.
    pub(super) fn materialize(&mut self, query: Query) -> Result<Query> {
        let Query { node, mut columns } = self.settle_query(query)?;
        let (filled, mut assignments) = (node.filled(), Vec::new());
        for column in &mut columns {
            if !column.value.expr.as_slot().is_some_and(|slot| filled.contains(&slot)) {
                let slot = self.new_slot(column.name.as_str())?;
                assignments
                    .push((slot, std::mem::replace(&mut column.value.expr, Expr::Slot(slot))));
            }
        }
        Ok(Query { node: compute(node, assignments), columns })
    }

    /// Groups a query by all of its columns.
    pub(super) fn distinct(
        &mut self,
        query: Query,
        calls: Vec<(crate::Slot, crate::tree::AggregateCall)>,
    ) -> Result<Query> {
        let Query { node, columns } = self.materialize(query)?;
        super::refuse([(columns.is_empty(), "DISTINCT without columns")])?;
        columns.iter().try_for_each(|column| check_ordered(column.value.ty))?;
        let keys = columns.iter().filter_map(|column| column.value.expr.as_slot()).collect();
        let has_spellings = columns.iter().any(|column| has_spellings(column.value.ty));
        Ok(Query {
            node: Node::Group {
                input: Box::new(node),
                grouping: Grouping { keys, has_spellings, calls, twin: None },
            },
            columns,
        })
    }
}

pub(super) fn compute(input: Node, assignments: Vec<(crate::Slot, Expr)>) -> Node {
    if assignments.is_empty() {
        input
    } else {
        Node::Compute { input: Box::new(input), assignments }
    }
}
