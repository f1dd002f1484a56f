//! A digest of what a query's names were bound to.
//!
//! The same text can read other columns once the schema has changed. The digest goes through all
//! that decides the rows and one output, and leaves out what is only passed along beside it.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::Xxh3;

use crate::tree::{Branch, Node};
use crate::{Expr, Slot, with_stack};

/// One for the rows alone, and then one for each output.
pub(crate) fn digests(Branch { node, outputs }: &Branch) -> Vec<u64> {
    let each = [None].into_iter().chain(outputs.iter().map(Some)).map(|output| {
        let mut trace = Trace::default();
        trace.read(output);
        trace.node(node);
        trace.hash.digest()
    });
    each.collect()
}

/// Whether one of `slots` decides the rows or an output.
pub(crate) fn depends_on(Branch { node, outputs }: &Branch, slots: &[Slot]) -> bool {
    let mut trace = Trace::default();
    trace.read(outputs);
    trace.node(node);
    slots.iter().any(|slot| trace.live.contains_key(slot))
}

#[derive(Default)]
struct Trace {
    hash: Xxh3,
    /// The slots that matter, numbered as they were met. Their own numbers move with every new column.
    live: BTreeMap<Slot, u64>,
    /// The subqueries that have been gone through, likewise.
    seen: BTreeMap<u64, u64>,
}

impl Trace {
    fn put(&mut self, tag: u8, number: u64) {
        self.hash.update(&[tag]);
        self.hash.update(&number.to_be_bytes());
    }

    fn slot(&mut self, slot: Slot) {
        let next = self.live.len() as u64;
        let number = *self.live.entry(slot).or_insert(next);
        self.put(b'r', number);
    }

    /// Notes that `slot` is filled here, if it matters.
    fn fills(&mut self, slot: Slot) -> bool {
        self.live.get(&slot).copied().inspect(|&number| self.put(b'f', number)).is_some()
    }

    fn fills_from(&mut self, slot: Slot, origin: u64) {
        if self.fills(slot) {
            self.put(b'o', origin);
        }
    }

    fn read<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) {
        for term in exprs.into_iter().flat_map(Expr::terms) {
            match term {
                Expr::Slot(slot) => self.slot(*slot),
                Expr::Const(constant) => self.hash.update(format!("{:?}", constant.0).as_bytes()),
                Expr::Subquery { query, .. } => {
                    let next = self.seen.len() as u64;
                    let number = *self.seen.entry(query.id).or_insert(next);
                    self.put(b'q', number);
                    if number == next {
                        self.read(&query.outputs);
                        self.node(&query.node);
                    }
                }
                Expr::Cast { cast, .. } if let Some(id) = cast.to.enum_id() => {
                    self.put(b'y', id.into());
                }
                _ => self.put(b'e', 0),
            }
        }
    }

    fn node(&mut self, node: &Node) {
        match node {
            Node::Scan(scan) => {
                self.put(b't', scan.table.id.0.into());
                let cells = scan.table.columns.iter().map(|column| u64::from(column.cell));
                let origins = cells.chain(u64::from(u16::MAX) + 1..);
                scan.slots.all().zip(origins).for_each(|(slot, it)| self.fills_from(slot, it));
                self.read(node.exprs());
            }
            Node::Generate(generator) => {
                generator.slots.iter().zip(0..).for_each(|(&slot, it)| self.fills_from(slot, it));
                self.read(node.exprs());
            }
            Node::Compute { assignments, .. } => {
                for (slot, expr) in assignments {
                    if self.fills(*slot) {
                        self.read([expr]);
                    }
                }
            }
            Node::Group { grouping, .. } => {
                grouping.keys.iter().for_each(|&key| self.slot(key));
                for (slot, call) in &grouping.calls {
                    if self.fills(*slot) {
                        self.read(call.exprs());
                    }
                }
            }
            Node::Window { window, .. } => {
                for (slot, call) in &window.calls {
                    if self.fills(*slot) {
                        let order = window.order.iter().map(|key| &key.expr);
                        self.read(window.partition.iter().chain(order).chain(call.exprs()));
                    }
                }
            }
            Node::Append { slots, branches } => {
                for (place, &slot) in slots.iter().enumerate() {
                    if self.fills(slot) {
                        self.read(branches.iter().map(|branch| &branch.outputs[place]));
                    }
                }
            }
            Node::Recursive { slots, .. } => {
                slots.iter().for_each(|&slot| self.slot(slot));
                self.read(node.exprs());
            }
            Node::Number { slot, .. } => _ = self.fills(*slot),
            Node::Join(_) | Node::Sort { .. } | Node::Limit { .. } | Node::Fence(..) => {
                self.read(node.exprs())
            }
        }
        // A later member may read an earlier one's slots.
        node.inputs().into_iter().rev().for_each(|input| with_stack(|| self.node(input)));
    }
}
