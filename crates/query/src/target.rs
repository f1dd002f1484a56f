//! The rows that an UPDATE or a DELETE picks.

use std::sync::Arc;

use daybook_value::{Result, SqlError, Value};

use crate::exec::{self, Halt, Row, ScanPlan};
use crate::expr::defer;
use crate::plan::{Planner, Step, Wanted};
use crate::tree::Node;
use crate::{Env, Expr, RowTest, Slots, TableSlots};

/// Takes a stored key and its row.
type Visit<'a> = dyn FnMut(&[u8], &[Value]) -> Result<()> + 'a;

/// A table joined to a statement's FROM or USING list, under its WHERE.
#[derive(Debug)]
pub struct Target {
    /// A join whose first member is the table, so that its rows come in key order.
    node: Node,
    slots: TableSlots,
    needed: Slots,
    width: usize,
    /// The lookup, if the condition gives the whole of a unique key and there is no other table.
    point: Option<Step>,
}

impl Target {
    pub(crate) fn new(
        node: Node,
        slots: TableSlots,
        mut needed: Slots,
        width: usize,
    ) -> Result<Self> {
        needed
            .extend((0..slots.columns).map(|place| slots.column(place)).chain([slots.position()]));
        let mut target = Self { node, slots, needed, width, point: None };
        target.plan_point()?;
        Ok(target)
    }

    /// Makes [`Target::for_each`] fill the slots that `expr` reads. It fills the table's columns,
    /// its `_position` and the visible columns of FROM anyway; other hidden ones cost a read.
    pub fn also_read(&mut self, expr: &Expr) -> Result<()> {
        let before = self.needed.len();
        self.needed.extend(expr.slots());
        if self.needed.len() > before { self.plan_point() } else { Ok(()) }
    }

    /// Leaves out the rows that `guard` does not admit.
    pub fn set_guard(&mut self, guard: Option<Arc<RowTest>>) -> Result<()> {
        let Some(Node::Scan(scan)) = self.node.inputs_mut().into_iter().next() else {
            unreachable!("the first member is the table")
        };
        scan.guard = guard;
        if scan.guard.is_some() { self.plan_point() } else { Ok(()) }
    }

    fn plan_point(&mut self) -> Result<()> {
        if matches!(&self.node, Node::Join(join) if join.members.len() == 1) {
            let step =
                Planner::blind().plan(self.node.clone(), Wanted::in_order(self.needed.clone()))?;
            self.point =
                Some(step).filter(|step| step.as_scan().is_some_and(ScanPlan::names_one_row));
        }
        Ok(())
    }

    /// Whether the condition gives the whole of a unique key, and there is no other table.
    pub fn is_point(&self) -> bool {
        self.point.is_some()
    }

    /// Appends the one key that can match, without reading its row. False if the target is not
    /// a point, or if no row can match.
    pub fn point_key(&self, env: &Env, key: &mut Vec<u8>) -> Result<bool> {
        match self.point.as_ref().and_then(Step::as_scan) {
            Some(scan) => scan.put_row_key(key, &[], env),
            None => Ok(false),
        }
    }

    /// Every condition, those that give a point's key included.
    pub fn conditions(&self) -> impl Iterator<Item = &Expr> {
        self.node.nodes().flat_map(Node::exprs)
    }

    /// What a point's row must satisfy besides having the key, and being admitted. Empty for other targets.
    pub fn residual(&self) -> &[Expr] {
        self.point.as_ref().and_then(Step::as_scan).map_or(&[], |scan| &scan.filter)
    }

    /// Visits each picked row once, in key order, with its stored key. Where FROM matches a row
    /// several times, the first match is given. Collect the rows before writing any. A column of FROM
    /// may have failed, so read it only through an [`Expr`].
    pub fn for_each(&self, env: &Env, visit: &mut Visit) -> Result<()> {
        let mut row = Row::new(self.width);
        if let Some(scan) = self.point.as_ref().and_then(Step::as_scan) {
            let mut key = Vec::with_capacity(64);
            match scan.put_row_key(&mut key, &row, env) {
                Ok(false) => return Ok(()),
                Ok(true) => {
                    return Halt::finish(scan.fetch(&key, &mut row, env, &mut |row| {
                        row.require_sure()?;
                        Ok(visit(&key, row)?)
                    }));
                }
                // Another condition may leave every row out.
                Err(error) => drop(defer(error)?),
            }
        }
        let key_slot = self.slots.key();
        let needed: Slots = self.needed.iter().copied().chain([key_slot]).collect();
        let carried = Vec::from_iter(&needed & &self.node.filled());
        let step = Planner::new(env).plan(self.node.clone(), Wanted::in_order(needed))?;
        let stream = exec::open(&step, &mut row, env)?;
        let mut last = Value::Null;
        Halt::finish(stream.in_order(&carried, &mut row, env, &mut |row| {
            row.require_sure()?;
            if last == row[key_slot.0] {
                return Ok(());
            }
            last = row[key_slot.0].clone();
            let key =
                last.as_bytes().ok_or_else(|| SqlError::internal("a target row has no key"))?;
            Ok(visit(key, row)?)
        }))
    }
}
