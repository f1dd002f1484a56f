//! `FULL JOIN`: the left join, and then the right side's rows that matched nothing.
//!
//! Each half has a copy of both sides. So whatever draws values is run once for each run of the
//! join, by a node that goes first, and both copies read the rows that it keeps.

use daybook_value::Result;

use super::Binder;
use super::scope::Scope;
use crate::expr::{SubqueryKind, slots_of};
use crate::tree::{Branch, Generator, Join, JoinKind, Node, Source};
use crate::{Comparison, Expr, Slot, Slots};

impl Binder<'_> {
    pub(super) fn full_join(
        &mut self,
        mut left: Node,
        mut right: Node,
        on: Vec<Expr>,
        scope: &Scope,
    ) -> Result<Node> {
        let copied = [&left, &right].into_iter().flat_map(Node::nodes);
        let terms =
            copied.map(|node| 100 + node.exprs().into_iter().flat_map(Expr::terms).count()).sum();
        self.count_terms(terms)?;
        let columns = scope.tables.iter().flat_map(|table| &table.columns).chain(&scope.columns);
        let shown = slots_of(columns.map(|column| &column.value.expr));
        let (read, mut first) = (&shown | &slots_of(&on), Vec::new());
        self.keep_drawn(&mut right, &read, &mut first)?;
        let of_left = left.filled();
        let [matched, unmatched] = if on.iter().any(Expr::is_volatile) {
            self.halves_by_kept_pairs(left, right, on, &shown, &mut first)?
        } else {
            self.keep_drawn(&mut left, &read, &mut first)?;
            let unmatched = self.attach(right.clone(), left.clone(), JoinKind::Anti, on.clone())?;
            [self.attach(left, right, JoinKind::Left, on)?, unmatched]
        };
        let only_right =
            |&slot: &Slot| if of_left.contains(&slot) { Expr::NULL } else { Expr::Slot(slot) };
        let branches = vec![
            Branch { node: matched, outputs: shown.iter().copied().map(Expr::Slot).collect() },
            Branch { node: unmatched, outputs: shown.iter().map(only_right).collect() },
        ];
        let both = Node::Append { slots: Vec::from_iter(shown), branches };
        if first.is_empty() {
            return Ok(both);
        }
        let members = first.into_iter().chain([both]);
        let members = members.map(|node| self.member(node, JoinKind::Inner, Vec::new()));
        Ok(Node::Join(Join { members: members.collect::<Result<_>>()?, filter: Vec::new() }))
    }

    /// A condition that draws cannot be tested again, so the pairs say which rows had a match.
    fn halves_by_kept_pairs(
        &mut self,
        left: Node,
        right: Node,
        on: Vec<Expr>,
        shown: &Slots,
        first: &mut Vec<Node>,
    ) -> Result<[Node; 2]> {
        let (number, paired) = (self.new_slot("row")?, self.new_slot("paired")?);
        let right = Node::Number { input: Box::new(right), slot: number };
        let pairs = self.attach(left, right.clone(), JoinKind::Left, on)?;
        let pairs = self.kept(pairs, &(shown | &Slots::from([number])), first)?;
        let mut again = pairs.clone();
        for slot in &mut again.slots {
            *slot = if *slot == number { paired } else { self.new_slot("pair")? };
        }
        let same = Expr::compare(Comparison::Eq, Expr::Slot(number), Expr::Slot(paired));
        let unmatched = self.attach(right, Node::Generate(again), JoinKind::Anti, vec![same])?;
        Ok([Node::Generate(pairs), unmatched])
    }

    /// Puts kept rows in place of the least parts of `node` that draw. `read` is read above it.
    /// A view is kept whole, with its fence.
    fn keep_drawn(&mut self, node: &mut Node, read: &Slots, first: &mut Vec<Node>) -> Result<()> {
        if !node.draws() {
            return Ok(());
        }
        let only_inputs_draw = match &*node {
            Node::Join(join) => !join.draws_by_row(),
            Node::Compute { assignments, .. } => !assignments.iter().any(|it| it.1.is_volatile()),
            _ => false,
        };
        if !only_inputs_draw {
            let whole = std::mem::replace(node, Node::Join(Join::default()));
            *node = Node::Generate(self.kept(whole, read, first)?);
            return Ok(());
        }
        let mut read = read | &slots_of(node.exprs());
        read.extend(node.inputs().into_iter().flat_map(|input| input.free(&[])));
        let mut inputs = node.inputs_mut().into_iter();
        inputs.try_for_each(|input| crate::with_stack(|| self.keep_drawn(input, &read, first)))
    }

    /// Adds a node that keeps the rows of `node` to `first`, and gives what reads them.
    fn kept(&mut self, node: Node, read: &Slots, first: &mut Vec<Node>) -> Result<Generator> {
        let (run, rows) = (self.new_slot("run")?, self.new_slot("rows")?);
        let mut slots = Vec::from_iter(read & &node.filled());
        // A subquery that reads no outer slot would run only once in the statement.
        let outputs = slots.iter().chain([&run]).copied().map(Expr::Slot).collect();
        slots.push(self.new_slot("run")?);
        let array = self.enclose(SubqueryKind::Array, Branch { node, outputs }, Vec::new())?;
        let steps = [(run, Expr::NULL), (rows, array)].into_iter();
        first.push(steps.fold(Node::Join(Join::default()), |input, step| Node::Compute {
            input: Box::new(input),
            assignments: vec![step],
        }));
        Ok(Generator { source: Source::Work, args: vec![Expr::Slot(rows)], slots })
    }
}
