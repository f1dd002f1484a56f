//! The start of `history()`, and what the rule in [`crate::history`] must know of each use.

use daybook_value::{Coercion, Result, SqlError, Type, Value};
use sqlparser::ast;

use super::{Binder, Query, Typed};
use crate::history::{Floor, Use};
use crate::tree::{JoinKind, Node, Scan, Versions};
use crate::{Comparison, Expr, Slots, TableSlots};

impl Binder<'_> {
    /// A position or a time.
    pub(super) fn history_start(&mut self, start: &ast::Expr) -> Result<Expr> {
        self.new_form = Some("history() with a start");
        let value = self.bind_expr(start)?;
        let is_time = match value.ty {
            Type::Date | Type::Timestamp(_) | Type::TimestampTz(_) => true,
            Type::Unknown => (value.expr.as_const().and_then(Value::as_str))
                .is_some_and(|text| text.trim().parse::<i64>().is_err()),
            _ => false,
        };
        self.uses_clock |= is_time;
        let ty = if is_time { Type::TIMESTAMPTZ } else { Type::Int8 };
        let start = self.coerce(value, ty, Coercion::Implicit).map_err(|error| {
            error.with_hint("The start of history() is a position, as a bigint, or a timestamptz.")
        })?;
        if !start.slots().is_empty() || start.is_volatile() {
            return Err(SqlError::unsupported("a start of history() that differs from row to row")
                .with_hint("Give the earliest start, and compare _position or _until in WHERE."));
        }
        Ok(start)
    }

    pub(super) fn horizon(&mut self) -> Typed {
        self.new_form = Some("daybook.horizon()");
        Typed { expr: Expr::Horizon, ty: Type::Int8 }
    }

    pub(super) fn note_history(&mut self, scan: &Scan) {
        let Versions::History(start) = &scan.versions else { return };
        self.history.uses.push(Use {
            table: scan.table.id,
            name: scan.undisguised.qualified_name(),
            view: self.stored_view().map(|view| view.qualified_name().to_string()),
            slots: scan.slots,
            start: start.as_deref().cloned(),
            floors: Vec::new(),
            depth: 0,
        });
    }

    /// How many uses there have been. The methods below take this from before a query's `FROM`.
    pub(super) fn history_mark(&self) -> usize {
        self.history.uses.len()
    }

    /// `conditions` are those of the query's `WHERE`.
    pub(super) fn note_floors(&mut self, mark: usize, conditions: &[Expr]) {
        for it in self.history.uses[mark..].iter_mut().filter(|it| it.depth == 0) {
            it.floors.extend(conditions.iter().filter_map(|test| floor(test, it.slots)));
        }
    }

    pub(super) fn leave_query(&mut self, mark: usize) {
        self.history.uses[mark..].iter_mut().for_each(|it| it.depth += 1);
    }

    /// A view that passes versions on one by one counts as part of the query that reads it.
    pub(super) fn expand_view(&mut self, mark: usize, view: &Node) {
        for it in self.history.uses[mark..].iter_mut().filter(|it| it.depth == 1) {
            it.depth = usize::from(!passes_on(view, it.slots));
        }
    }

    /// For a query that is a whole statement.
    pub(super) fn note_listing(&mut self, Query { node, columns }: &Query) {
        let is_one = matches!(&self.history.uses[..], [Use { start: None, depth: 1, .. }]);
        self.history.is_listing =
            is_one && !columns.iter().any(|it| it.value.expr.has_subquery()) && is_listing(node);
    }
}

fn floor(condition: &Expr, slots: TableSlots) -> Option<Floor> {
    use Comparison::{Eq, Gt, GtEq};
    let Expr::Compare { op, left, right } = condition else { return None };
    let is_stamp = |side: &Expr| match side {
        // As beside a parameter that a driver sends as a decimal.
        Expr::Cast { cast, input } if [Type::NUMERIC, Type::Float8].contains(&cast.to) => {
            input.as_slot() == Some(slots.position())
        }
        _ => [slots.position(), slots.time()].map(Some).contains(&side.as_slot()),
    };
    let varies = |term: &Expr| {
        matches!(term, Expr::Slot(_) | Expr::Subquery { .. } | Expr::Host { .. } | Expr::Horizon)
    };
    let (stamp, op, value) = [(left, *op, right), (right, op.flipped(), left)].into_iter().find(
        |(stamp, op, value)| matches!(op, Eq | Gt | GtEq) && is_stamp(stamp) && !value.any(varies),
    )?;
    Some(Floor { stamp: Expr::clone(stamp), op, value: Expr::clone(value) })
}

/// Whether each row of `node` depends on at most one version of the scan in `slots`.
fn passes_on(node: &Node, slots: TableSlots) -> bool {
    match node {
        Node::Scan(scan) => scan.slots == slots,
        Node::Join(_)
        | Node::Compute { .. }
        | Node::Fence(..)
        | Node::Sort { distinct_on: None, .. } => {
            crate::with_stack(|| node.inputs().into_iter().any(|input| passes_on(input, slots)))
        }
        _ => false,
    }
}

/// Whether it gives every version of some records of one table, and nothing else.
fn is_listing(mut node: &Node) -> bool {
    let mut tested = Slots::new();
    loop {
        if node.exprs().into_iter().any(Expr::has_subquery) {
            return false;
        }
        node = match node {
            Node::Scan(Scan { table, slots, .. }) => {
                let key = table.primary_key().into_iter().flat_map(|(.., places)| places);
                let key = key.map(|&place| slots.column(place)).chain([slots.key()]);
                return tested.is_subset(&key.collect());
            }
            Node::Join(join) => match &join.members[..] {
                [only] if only.kind == JoinKind::Inner => {
                    tested.extend(node.exprs().into_iter().flat_map(Expr::slots));
                    &only.node
                }
                _ => return false,
            },
            Node::Compute { input, .. }
            | Node::Fence(input, _)
            | Node::Sort { input, distinct_on: None, .. } => input,
            _ => return false,
        };
    }
}
