//! Queries inside expressions.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use daybook_value::{Coercion, Result, SqlError, Type};
use sqlparser::ast;

use super::compare::{comparable_types, fields};
use super::expr::array_type;
use super::{Binder, Typed, check_depth, refuse};
use crate::expr::SubqueryKind;
use crate::plan::Planner;
use crate::statement::is_simple;
use crate::tree::{Branch, STAGE_DEPTH};
use crate::{Comparison, Expr, Subquery};

impl Binder<'_> {
    pub(super) fn subquery(&mut self, kind: SubqueryKind, query: &ast::Query) -> Result<Typed> {
        let mut query = self.settled_query(query)?;
        let ty = match (kind, query.columns.as_slice()) {
            (SubqueryKind::Exists, _) => Type::Bool,
            (SubqueryKind::Array, [column]) => array_type(column.value.ty)?,
            (_, [column]) => column.value.ty,
            _ => return Err(SqlError::syntax("subquery must return only one column")),
        };
        if kind == SubqueryKind::Exists {
            query.columns.clear();
        }
        Ok(Typed { expr: self.enclose(kind, query.into_branch(), Vec::new())?, ty })
    }

    /// `input op ANY (query)`, where `input` may be a row.
    pub(super) fn any_subquery(
        &mut self,
        op: Comparison,
        input: &ast::Expr,
        query: &ast::Query,
    ) -> Result<Expr> {
        let inputs = self.bind_exprs(fields(input))?;
        let query = self.settled_query(query)?;
        refuse([(
            inputs.len() > 1 && op != Comparison::Eq,
            "comparing a row with a subquery, other than by IN,",
        )])?;
        if inputs.len() != query.columns.len() {
            let how = if inputs.len() < query.columns.len() { "many" } else { "few" };
            return Err(SqlError::syntax(format!("subquery has too {how} columns")));
        }
        let (mut operands, mut outputs) = (Vec::new(), Vec::new());
        for (input, column) in inputs.into_iter().zip(query.columns) {
            let [left, right] = comparable_types(op, input.ty, column.value.ty)?;
            operands.push(self.coerce(input, left, Coercion::Implicit)?);
            outputs.push(self.coerce(column.value, right, Coercion::Implicit)?);
        }
        self.enclose(SubqueryKind::Any(op), Branch { node: query.node, outputs }, operands)
    }

    pub(super) fn enclose(
        &mut self,
        kind: SubqueryKind,
        query: Branch,
        operands: Vec<Expr>,
    ) -> Result<Expr> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let Branch { node, outputs } = query;
        let depth = STAGE_DEPTH + outputs.iter().map(Expr::depth).fold(node.depth(), usize::max);
        check_depth(depth)?;
        // The planner may make the subquery a member of a join, which needs a spare slot.
        let width = self.new_slot("row")?.0 + 1;
        let (id, free) = (NEXT_ID.fetch_add(1, Ordering::Relaxed), node.free(&outputs));
        let is_of_view = self.stored_view().is_some();
        let draws = node.draws() || outputs.iter().any(Expr::is_volatile);
        self.has_steps_that_draw |= draws;
        let (is_of_policy, mut point) = (!self.open_policies.is_empty(), None);
        let query = Branch { node, outputs };
        if is_of_policy && is_simple(&query) && query.node.views_with_trials().next().is_none() {
            let planned = Planner::blind().branch(query.clone())?;
            point = planned.step.is_point().then(|| Arc::new(planned));
        }
        let Branch { node, outputs } = query;
        let query = Arc::new(Subquery {
            id,
            kind,
            node,
            outputs,
            free,
            width,
            depth,
            draws,
            is_of_view,
            is_of_policy,
            point,
        });
        Ok(Expr::Subquery { query, operands })
    }
}
