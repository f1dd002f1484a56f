//! What in a query can fail. Each kind of step and of term must be shown not to.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::Space;
use daybook_value::{Type, Value};

use crate::expr::{SubqueryKind, Test, is_sound_pattern};
use crate::tree::{
    Edge, Generator, Node, Source, WindowCall, WindowFunction, never_fails as takes_any_value,
};
use crate::{Comparison, Env, Expr, Slot, Slots, Subquery, with_stack};

/// The ways in which something can fail.
#[derive(Debug, Default)]
pub(crate) struct Risk {
    /// On the values of some row.
    pub is_by_row: bool,
    /// Terms that are the same for every row, such as the cast of a setting. Only an execution shows
    /// whether they fail.
    constants: Vec<Expr>,
}

impl Risk {
    pub fn exists(&self) -> bool {
        self.is_by_row || !self.constants.is_empty()
    }

    /// Whether it may come about in this execution.
    pub fn is_live(&self, env: &Env) -> bool {
        self.is_by_row || self.constants.iter().any(|term| term.eval(&[], env).is_err())
    }
}

/// Where the values of a query, and of its subqueries, come from.
#[derive(Default)]
pub(crate) struct Origins<'q> {
    pub tables: BTreeSet<Space>,
    /// What each computed slot is worked out from.
    inputs: BTreeMap<Slot, Vec<&'q Expr>>,
    /// The results of aggregates and window calls that may refuse those inputs.
    refusing: Slots,
    subqueries: BTreeSet<u64>,
}

impl<'q> Origins<'q> {
    pub fn of(node: &'q Node) -> Self {
        let mut origins = Self::default();
        origins.note(node, &[]);
        origins
    }

    /// How a row of `node` can come to be in doubt.
    pub fn risk_to_rows(&self, node: &Node) -> Risk {
        let mut search = Search::new(self);
        search.rows(node);
        search.risk
    }

    pub fn may_hold_failure(&self, slot: Slot) -> bool {
        let mut search = Search::new(self);
        search.slot(slot);
        search.risk.exists()
    }

    fn note(&mut self, root: &'q Node, outputs: &'q [Expr]) {
        for node in root.nodes() {
            for (slot, expr) in node.assignments() {
                self.note_slot(slot, [expr], true);
            }
            match node {
                Node::Scan(scan) => _ = self.tables.insert(scan.table.id),
                Node::Group { grouping, .. } => grouping.calls.iter().for_each(|(slot, call)| {
                    self.note_slot(*slot, call.exprs(), is_total_aggregate(&call.function));
                }),
                Node::Window { window, .. } => window.calls.iter().for_each(|(slot, call)| {
                    self.note_slot(*slot, call.exprs(), is_total_window_call(call));
                }),
                _ => {}
            }
        }
        for term in root.nodes().flat_map(Node::exprs).chain(outputs).flat_map(Expr::terms) {
            if let Expr::Subquery { query, .. } = term
                && self.subqueries.insert(query.id)
            {
                with_stack(|| self.note(&query.node, &query.outputs));
            }
        }
    }

    fn note_slot(&mut self, slot: Slot, from: impl IntoIterator<Item = &'q Expr>, is_total: bool) {
        self.inputs.entry(slot).or_default().extend(from);
        self.refusing.extend((!is_total).then_some(slot));
    }
}

/// Follows values back to where they could fail.
struct Search<'o> {
    origins: &'o Origins<'o>,
    risk: Risk,
    seen_slots: Slots,
    seen_subqueries: BTreeSet<u64>,
}

impl<'o> Search<'o> {
    fn new(origins: &'o Origins<'o>) -> Self {
        let (risk, seen_slots, seen_subqueries) = Default::default();
        Self { origins, risk, seen_slots, seen_subqueries }
    }

    /// Goes through all that decides which rows there are, and their order.
    fn rows(&mut self, root: &Node) {
        for node in root.nodes() {
            let (deciding, is_total) = match node {
                // Those are the positions of a history or a diff.
                Node::Scan(_) => (Vec::new(), node.exprs().is_empty()),
                Node::Generate(generator) => (node.exprs(), is_total_generator(generator)),
                Node::Join(_) | Node::Sort { .. } | Node::Recursive { .. } => (node.exprs(), true),
                Node::Limit { offset, count, .. } => {
                    (Vec::new(), [offset, count].into_iter().all(|it| is_at_least(it, 0)))
                }
                Node::Group { grouping, .. } => {
                    grouping.keys.iter().for_each(|&key| self.slot(key));
                    (Vec::new(), true)
                }
                Node::Window { window, .. } => {
                    let order = window.order.iter().map(|key| &key.expr);
                    (window.partition.iter().chain(order).collect(), true)
                }
                // A value with effects that fails puts its row in doubt.
                Node::Compute { .. } | Node::Append { .. } => {
                    (node.exprs().into_iter().filter(|it| it.is_volatile()).collect(), true)
                }
                Node::Number { .. } | Node::Fence(..) => (Vec::new(), true),
            };
            self.risk.is_by_row |= !is_total;
            deciding.into_iter().for_each(|expr| self.term(expr));
        }
    }

    fn slot(&mut self, slot: Slot) {
        if self.seen_slots.insert(slot) {
            let origins = self.origins;
            self.risk.is_by_row |= origins.refusing.contains(&slot);
            origins.inputs.get(&slot).into_iter().flatten().for_each(|expr| self.term(expr));
        }
    }

    fn term(&mut self, term: &Expr) {
        if self.risk.is_by_row {
            return;
        }
        with_stack(|| {
            match term {
                Expr::Slot(slot) => self.slot(*slot),
                Expr::Subquery { query, operands } if query.free.is_empty() => {
                    let whole = Expr::Subquery {
                        query: query.clone(),
                        operands: vec![Expr::NULL; operands.len()],
                    };
                    let mut inside = Search::new(self.origins);
                    inside.subquery(query);
                    match inside.risk.is_by_row {
                        true => self.risk.constants.push(whole),
                        false => self.risk.constants.extend(inside.risk.constants),
                    }
                }
                Expr::Subquery { query, .. } => self.subquery(query),
                // The cast of one side cannot fail there, unless a join works it out apart, as a key.
                Expr::Compare { op, left, right }
                    if let Some((input, other)) = widened_side(left, right)
                        && (*op != Comparison::Eq || other.slots().is_empty()) =>
                {
                    return [input, other].into_iter().for_each(|side| self.term(side));
                }
                _ if is_total(term) => {}
                _ if is_constant(term) => return self.risk.constants.push(term.clone()),
                _ => self.risk.is_by_row = true,
            }
            term.children().for_each(|child| self.term(child));
        });
    }

    fn subquery(&mut self, query: &Subquery) {
        if self.seen_subqueries.insert(query.id) {
            self.risk.is_by_row |= query.kind == SubqueryKind::Scalar && !is_single(&query.node);
            self.rows(&query.node);
            query.outputs.iter().for_each(|output| self.term(output));
        }
    }
}

/// What one side of a comparison widens to a timestamp, and the other side.
fn widened_side<'e>(left: &'e Expr, right: &'e Expr) -> Option<(&'e Expr, &'e Expr)> {
    let sides = [(left, right), (right, left)];
    sides.into_iter().find_map(|(side, other)| Some((side.as_widened_time()?.0, other)))
}

fn is_constant(term: &Expr) -> bool {
    term.slots().is_empty() && !term.is_volatile() && !term.any(|it| matches!(it, Expr::Held(_)))
}

/// Whether it has at most one row.
fn is_single(node: &Node) -> bool {
    match node {
        Node::Compute { input, .. } | Node::Fence(input, _) => is_single(input),
        Node::Join(join) => join.members.is_empty(),
        Node::Group { grouping, .. } => grouping.keys.is_empty(),
        Node::Limit { count, ties, .. } => integer(count) == Some(1) && ties.is_empty(),
        _ => false,
    }
}

fn integer(expr: &Expr) -> Option<i64> {
    match expr {
        Expr::Cast { input, .. } if is_total(expr) => integer(input),
        other => other.as_const().and_then(Value::as_int),
    }
}

fn is_at_least(number: &Expr, least: i64) -> bool {
    *number == Expr::NULL || integer(number) >= Some(least)
}

/// Whether a term has a result for any values of its operands.
pub(crate) fn is_total(term: &Expr) -> bool {
    const TOTAL: &str = "-> ->> #> #>> @> <@ && ? ?| ?& btrim ltrim rtrim lower upper length \
        cardinality now";
    const OF_ROLE: [&str; 4] = ["current_user", "current_role", "session_user", "user"];
    match term {
        Expr::Cast { cast, .. } => match (cast.from, cast.to) {
            (Type::Bytea | Type::Json | Type::Jsonb | Type::Array(_), _) => false,
            (_, Type::Text | Type::Varchar(None) | Type::Bpchar(None)) => true,
            (Type::Timestamp(_), Type::Date) => true,
            (Type::Int2, Type::Int4) | (Type::Float4, Type::Float8) => true,
            (from, to) => {
                from.is_integer() && [Type::Int8, Type::NUMERIC, Type::Float8].contains(&to)
            }
        },
        Expr::Quantified { test, .. } => matches!(test, Test::Compare(_)),
        Expr::Call { function, args } if ["~~", "!~~", "~~*", "!~~*"].contains(&function.name) => {
            args[1].as_const().is_some_and(is_sound_pattern)
        }
        // `JSON` is text, and is parsed for each call.
        Expr::Call { function, .. } => {
            TOTAL.split(' ').any(|it| it == function.name) && !function.args.contains(&Type::Json)
        }
        Expr::Host { name, function, args } => {
            OF_ROLE.contains(&&**name) || function.volatile && args.is_empty()
        }
        Expr::Subquery { .. } | Expr::Failing(_) => false,
        _ => true,
    }
}

fn is_total_aggregate(function: &daybook_value::Aggregate) -> bool {
    takes_any_value(function) || ["bool_and", "bool_or", "every"].contains(&function.name)
}

fn is_total_window_call(WindowCall { function, frame, args, filter: _ }: &WindowCall) -> bool {
    use WindowFunction::*;
    let is_total = match function {
        RowNumber | Rank | DenseRank | PercentRank | CumeDist => true,
        Lag | Lead | FirstValue | LastValue => true,
        Ntile | NthValue => args.last().is_some_and(|it| is_at_least(it, 1)),
        Aggregate(function) => is_total_aggregate(function),
    };
    is_total
        && [&frame.start, &frame.end].into_iter().all(|edge| match edge {
            Edge::Unbounded => true,
            Edge::Rows { distance, .. } | Edge::Groups { distance, .. } => {
                integer(distance) >= Some(0)
            }
            Edge::Range { .. } => false,
        })
}

fn is_total_generator(Generator { source, args, .. }: &Generator) -> bool {
    match source {
        Source::Values | Source::Work => true,
        Source::Functions(all) => all.iter().all(|it| {
            it.name == "unnest"
                || it.name == "generate_series" && it.args.len() == 2 && it.result.is_integer()
        }),
        Source::Virtual { .. } => args.is_empty(),
    }
}
