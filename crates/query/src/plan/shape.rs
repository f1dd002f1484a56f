//! All that decides a grouping's sums and how they are laid out, apart from which slots it uses.

use std::collections::BTreeMap;

use daybook_format::{Position, Space};
use daybook_store::Reader;
use daybook_value::{Aggregate, OwnZone, Type};

use crate::expr::SubqueryKind;
use crate::tree::{AggregateCall, Generator, Grouping, JoinKind, Node, SortKey, Source, Versions};
use crate::{Expr, Slot, with_stack};

/// Within one execution, two groupings of equal shape that read no outer slot have the same sums.
#[derive(Debug, PartialEq)]
pub(crate) struct Shape(Vec<Part>);

#[derive(Debug, PartialEq)]
enum Part {
    Node(std::mem::Discriminant<Node>),
    End,
    Expr(Expr),
    Slots(Vec<Slot>),
    Number(usize),
    Subquery(SubqueryKind, usize),
    /// A table's policies are the same wherever one WITH query's text reads it.
    Table(Space, std::mem::Discriminant<Versions>, Option<Position>),
    Source(std::mem::Discriminant<Source>),
    Function(&'static str, Vec<Type>, OwnZone),
    Member(JoinKind, usize),
    Call {
        function: Aggregate,
        distinct: bool,
        has_filter: bool,
    },
    Order(Vec<[bool; 2]>),
}

impl Shape {
    /// `None` if it has a part that is not compared.
    pub fn of(input: &Node, grouping: &Grouping) -> Option<Self> {
        let mut walk = Walk::default();
        walk.grouping(grouping);
        walk.exprs(grouping.calls.iter().flat_map(|(_, call)| call.exprs()))?;
        walk.node(input)?;
        Some(Self(walk.parts))
    }
}

/// Slots and subqueries are numbered as they are met.
#[derive(Default)]
struct Walk {
    parts: Vec<Part>,
    slots: BTreeMap<Slot, Slot>,
    subqueries: BTreeMap<u64, usize>,
}

impl Walk {
    fn renumber(&mut self, slot: Slot) -> Slot {
        let next = Slot(self.slots.len());
        *self.slots.entry(slot).or_insert(next)
    }

    fn slots(&mut self, slots: impl IntoIterator<Item = Slot>) {
        let slots = slots.into_iter().map(|slot| self.renumber(slot)).collect();
        self.parts.push(Part::Slots(slots));
    }

    fn order(&mut self, keys: &[SortKey]) {
        let directions = keys.iter().map(|key| [key.descending, key.nulls_first]);
        self.parts.push(Part::Order(directions.collect()));
    }

    fn exprs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Option<()> {
        for mut expr in exprs.into_iter().cloned() {
            self.rewrite(&mut expr)?;
            self.parts.push(Part::Expr(expr));
        }
        Some(())
    }

    fn rewrite(&mut self, expr: &mut Expr) -> Option<()> {
        expr.children_mut().try_for_each(|child| with_stack(|| self.rewrite(child)))?;
        match expr {
            Expr::Slot(slot) => *slot = self.renumber(*slot),
            Expr::Subquery { query, operands } => {
                let next = self.subqueries.len();
                let number = *self.subqueries.entry(query.id).or_insert(next);
                self.parts.push(Part::Subquery(query.kind, number));
                if number == next {
                    self.exprs(&query.outputs)?;
                    self.node(&query.node)?;
                }
                // No bound expression has this form.
                *expr = Expr::Tentative(Box::new(Expr::Array(std::mem::take(operands))));
            }
            Expr::Host { function, .. } if function.volatile => return None,
            _ => {}
        }
        Some(())
    }

    fn grouping(&mut self, Grouping { keys, calls, has_spellings: _, twin: _ }: &Grouping) {
        self.slots(keys.iter().copied());
        for (_, AggregateCall { function, args: _, distinct, filter, order }) in calls {
            let (function, has_filter) = (function.clone(), filter.is_some());
            self.parts.push(Part::Call { function, distinct: *distinct, has_filter });
            self.order(order);
        }
    }

    fn node(&mut self, node: &Node) -> Option<()> {
        use std::mem::discriminant;
        self.parts.push(Part::Node(discriminant(node)));
        match node {
            Node::Scan(scan) => {
                let earlier = scan.earlier.as_ref().map(|it| it.position());
                self.parts.push(Part::Table(scan.table.id, discriminant(&scan.versions), earlier));
            }
            Node::Window { .. }
            | Node::Generate(Generator { source: Source::Virtual { .. }, .. }) => return None,
            Node::Generate(Generator { source: Source::Functions(all), .. }) => {
                let each =
                    all.iter().map(|it| Part::Function(it.name, it.args.clone(), it.zone.clone()));
                self.parts.extend(each);
            }
            Node::Generate(it) => self.parts.push(Part::Source(discriminant(&it.source))),
            Node::Join(join) => {
                self.parts.extend(join.members.iter().map(|it| Part::Member(it.kind, it.on.len())));
            }
            Node::Group { grouping, .. } => self.grouping(grouping),
            Node::Sort { keys, distinct_on, .. } => {
                self.order(keys);
                self.parts.extend(distinct_on.map(Part::Number));
            }
            Node::Recursive { distinct, .. } => self.parts.push(Part::Number((*distinct).into())),
            Node::Limit { ties, .. } => self.exprs(ties.iter().map(|key| &key.expr))?,
            Node::Compute { .. } | Node::Number { .. } | Node::Fence(..) | Node::Append { .. } => {}
        }
        self.slots(node.own_slots().fills);
        self.exprs(node.exprs())?;
        node.inputs().into_iter().try_for_each(|input| with_stack(|| self.node(input)))?;
        self.parts.push(Part::End);
        Some(())
    }
}
