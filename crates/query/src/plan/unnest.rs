//! Making one flat join out of nested ones, and out of EXISTS and IN.

use daybook_value::Result;

use super::Planner;
use super::settled::settled;
use crate::expr::{SubqueryKind, defer};
use crate::tree::{Join, JoinKind, Member, Node};
use crate::{Comparison, Expr, Rewrite, Slot, Subquery};

/// An IN over a subquery that seems no larger than this is worked out first, so that its values
/// can be looked up by key.
pub(super) const LISTED_ROWS: f64 = 20_000.0;

impl Planner<'_> {
    /// Afterwards no inner member has conditions of its own, or is a join that can be taken apart.
    pub(super) fn flatten(self, join: Join) -> Result<Join> {
        let mut flat = Join::default();
        self.splice(join, &mut flat)?;
        Ok(flat)
    }

    fn splice(self, join: Join, flat: &mut Join) -> Result<()> {
        for member in join.members {
            self.add_member(member, flat)?;
        }
        join.filter.into_iter().try_for_each(|condition| self.add_condition(condition, flat))
    }

    fn add_member(self, mut member: Member, flat: &mut Join) -> Result<()> {
        if member.kind == JoinKind::Inner {
            let on = std::mem::take(&mut member.on);
            match member.node {
                Node::Join(inner) if !inner.draws_by_row() => {
                    crate::with_stack(|| self.splice(inner, flat))?
                }
                _ => flat.members.push(member),
            }
            return on.into_iter().try_for_each(|condition| self.add_condition(condition, flat));
        }
        while let Node::Join(inner) = &mut member.node
            && !inner.draws_by_row()
        {
            // A condition on the outer side is the join's, so that the rest can be run once.
            let own = Node::Join(inner.clone()).filled();
            let is_alone = matches!(&inner.members[..], [only] if only.kind == JoinKind::Inner);
            let lifted = inner
                .filter
                .extract_if(.., |condition| is_alone || !condition.slots().is_subset(&own));
            member.on.splice(0..0, lifted);
            if !is_alone {
                break;
            }
            let only = inner.members.remove(0);
            member.on.splice(0..0, only.on);
            member.node = only.node;
        }
        self.fold(&mut member.on);
        flat.members.push(member);
        Ok(())
    }

    fn add_condition(self, mut condition: Expr, flat: &mut Join) -> Result<()> {
        self.fold([&mut condition]);
        let condition = settled(condition);
        let (kind, tested) = match &condition {
            Expr::Not(inner) => (JoinKind::Anti, &**inner),
            other => (JoinKind::Semi, other),
        };
        match tested {
            Expr::Subquery { query, .. }
                if query.kind == SubqueryKind::Exists
                    && !query.free.is_empty()
                    && Rewrite::UnnestedSubquery.take() =>
            {
                self.add_member(member_of(query, kind, Vec::new()), flat)
            }
            Expr::Subquery { query, operands }
                if query.kind == SubqueryKind::Any(Comparison::Eq)
                    && kind == JoinKind::Semi
                    && !operands.iter().chain(&query.outputs).any(Expr::is_volatile)
                    && !(query.draws && query.free.is_empty() && self.env.is_none())
                    && Rewrite::UnnestedSubquery.take() =>
            {
                // One that draws has one answer in the statement, however often this join runs.
                if let Some(env) = self.env.filter(|_| query.free.is_empty())
                    && (query.draws || query.estimated_rows(env)? <= LISTED_ROWS)
                {
                    match query.columns(env) {
                        Ok(sets) => {
                            let list = |(operand, set): (&Expr, _)| Expr::In {
                                input: Box::new(operand.clone()),
                                set,
                            };
                            flat.filter.extend(operands.iter().zip(sets).map(list));
                            // Each field being in its list is not enough for a row to be.
                            flat.filter.extend((operands.len() > 1).then_some(condition));
                            return Ok(());
                        }
                        Err(error) if query.draws => return Err(error),
                        // As a join, it fails only for the rows that come to need what failed.
                        Err(error) => drop(defer(error)?),
                    }
                }
                let pairs = operands.iter().cloned().zip(query.outputs.iter().cloned());
                let on =
                    pairs.map(|(left, right)| Expr::compare(Comparison::Eq, left, right)).collect();
                let mut member = member_of(query, kind, on);
                let mut exprs = query.node.nodes().flat_map(Node::exprs);
                if query.free.is_empty() && exprs.any(Expr::has_subquery) {
                    // Its own subqueries must become joins, and so fail, just as they would in a list.
                    self.fold(&mut member.on);
                    flat.members.push(member);
                    return Ok(());
                }
                self.add_member(member, flat)
            }
            _ => {
                flat.filter.extend(condition.conjuncts());
                Ok(())
            }
        }
    }
}

fn member_of(query: &Subquery, kind: JoinKind, on: Vec<Expr>) -> Member {
    Member { node: query.node.clone(), kind, on, ordinal: Slot(query.width - 1) }
}
