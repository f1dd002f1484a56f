//! A bound query: what its rows are, and **in what order**.
//!
//! Each node's comment defines its order. That is part of the answer: it decides ties in a sort,
//! which rows a LIMIT keeps and what `string_agg` builds. The planner may reach it any way it
//! likes, and may ignore it only where nothing above could tell.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_catalog::Table;
use daybook_value::{Aggregate, Function, SetFunction, Text, Type, Value};

use crate::expr::slots_of;
use crate::view::FallibleView;
use crate::{Expr, Slot, Slots, VirtualTable};

#[derive(Clone, Debug)]
pub(crate) enum Node {
    /// In key order, then position order.
    Scan(Scan),
    /// In the order made.
    Generate(Generator),
    /// As nested loops over the members would give them, the first member outermost.
    Join(Join),
    /// Fills more slots. Keeps the order.
    Compute { input: Box<Node>, assignments: Vec<(Slot, Expr)> },
    /// In order of the keys.
    Group { input: Box<Node>, grouping: Grouping },
    /// In order of partition, then of the window's order. Ties keep theirs.
    Window { input: Box<Node>, window: Window },
    /// Ties keep their order. With `distinct_on`, only the first of the rows that agree in that
    /// many leading keys is kept.
    Sort { input: Box<Node>, keys: Vec<SortKey>, distinct_on: Option<usize> },
    /// Keeps the order. `ties` are the sort keys, for `WITH TIES`.
    Limit { input: Box<Node>, offset: Expr, count: Expr, ties: Vec<SortKey> },
    /// Numbers the rows from 1, keeping their order.
    Number { input: Box<Node>, slot: Slot },
    /// The same rows. No error from below quotes a value. Around a join, no condition from above
    /// gives an error for a row that the join drops.
    ///
    /// With a view, it is that view's top instead, and holds only for a restricted reader.
    Fence(Box<Node>, Option<Arc<FallibleView>>),
    /// One branch after another.
    Append { slots: Vec<Slot>, branches: Vec<Branch> },
    /// The seed's rows, then each round's. A round finds the last one's rows in `work`.
    Recursive {
        slots: Vec<Slot>,
        seed: Box<Branch>,
        round: Box<Branch>,
        work: Slot,
        distinct: bool,
    },
}

/// A query and the values that it gives.
#[derive(Clone, Debug)]
pub(crate) struct Branch {
    pub node: Node,
    pub outputs: Vec<Expr>,
}

#[derive(Clone, Debug)]
pub(crate) struct Scan {
    pub table: Arc<Table>,
    /// The same table under its own names, where a view knows it by others.
    pub undisguised: Arc<Table>,
    /// The path, if a statement's own `history()` or `diff()` found it by a bare name.
    pub found_on: Option<daybook_catalog::SearchPath>,
    pub slots: TableSlots,
    pub versions: Versions,
    /// What its policies ask of a version. To the rest of the statement, no other exists.
    pub guard: Option<Arc<crate::RowTest>>,
    /// The partial indexes, and those over expressions, that it may read. They are over its slots.
    pub computed: Vec<Arc<crate::BoundIndex>>,
    /// What it reads, if that is before its query's position. Invariant: it is then of live rows.
    pub earlier: Option<Arc<daybook_store::Snapshot>>,
}

impl Scan {
    /// Such indexes lead only to live rows, since an expression may fail on an earlier version.
    pub fn bind_indexes(
        &mut self,
        catalog: &daybook_catalog::Catalog,
    ) -> daybook_value::Result<()> {
        let (whole, is_live) = (&self.undisguised, self.versions == Versions::Live);
        let slot_of = |place: usize| {
            Some(self.slots.column(self.table.place_of_cell(whole.columns[place].cell)?))
        };
        for index in whole.indexes.iter().filter(|index| index.valid && is_live) {
            let bound = crate::BoundIndex::bind(catalog, whole, index)?;
            self.computed.extend(bound.and_then(|it| it.placed(slot_of)).map(Arc::new));
        }
        Ok(())
    }

    /// Whether it is a diff whose ends come from another row.
    pub fn is_lateral(&self) -> bool {
        matches!(&self.versions, Versions::Diff(ends) if !slots_of(ends.iter()).is_empty())
    }

    /// Those that its policies read.
    pub fn guarded_slots(&self) -> Slots {
        self.guard.iter().flat_map(|it| &it.places).map(|&place| self.slots.column(place)).collect()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Versions {
    Live,
    /// With its start, if it has one, which is the same for every row.
    History(Option<Box<Expr>>),
    Diff(Box<[Expr; 2]>),
}

impl Versions {
    pub fn is_history(&self) -> bool {
        matches!(self, Self::History(_))
    }
}

/// Where a table's columns are in a row: its own in order, then the hidden ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableSlots {
    pub(crate) first: usize,
    pub(crate) columns: usize,
}

impl TableSlots {
    pub(crate) const HIDDEN: [&str; 8] =
        ["_position", "_time", "_actor", "_reason", "_until", "_op", "_key", "_person"];

    pub fn column(self, place: usize) -> Slot {
        Slot(self.first + place)
    }

    /// The place of the table's own column that is in `slot`.
    pub fn place(self, slot: Slot) -> Option<usize> {
        slot.0.checked_sub(self.first).filter(|&place| place < self.columns)
    }

    /// NULL in a row that the reading transaction wrote, as are its time and actor.
    pub fn position(self) -> Slot {
        self.column(self.columns)
    }

    pub fn time(self) -> Slot {
        self.column(self.columns + 1)
    }

    pub fn actor(self) -> Slot {
        self.column(self.columns + 2)
    }

    pub fn reason(self) -> Slot {
        self.column(self.columns + 3)
    }

    pub(crate) fn until(self) -> Slot {
        self.column(self.columns + 4)
    }

    pub(crate) fn op(self) -> Slot {
        self.column(self.columns + 5)
    }

    /// The row's stored key. SQL can name only a hidden one, in `history()`.
    pub(crate) fn key(self) -> Slot {
        self.column(self.columns + 6)
    }

    pub fn person(self) -> Slot {
        self.column(self.columns + 7)
    }

    /// Where [`crate::label_values`] go.
    pub fn label(self) -> [Slot; 3] {
        [self.actor(), self.person(), self.reason()]
    }

    /// How many slots the table takes.
    pub fn width(self) -> usize {
        self.columns + Self::HIDDEN.len()
    }

    pub(crate) fn all(self) -> impl Iterator<Item = Slot> + Clone {
        (self.first..self.first + self.width()).map(Slot)
    }
}

/// Rows that come from no table.
#[derive(Clone, Debug)]
pub(crate) struct Generator {
    pub source: Source,
    pub args: Vec<Expr>,
    pub slots: Vec<Slot>,
}

#[derive(Clone, Debug)]
pub(crate) enum Source {
    /// The arguments themselves, row after row.
    Values,
    /// One function for each slot, side by side, each taking its share of the arguments.
    Functions(Vec<SetFunction>),
    Virtual {
        name: Text,
        table: VirtualTable,
        /// The names of a feed's tables as a view's text has them, or NULL for one that is no
        /// constant, and then that view's id or NULL. The host gets them after the arguments, but
        /// they are no part of a lineage.
        written: Vec<Value>,
        /// In a view, the zone in which the host writes instants into text.
        zone: daybook_value::OwnZone,
    },
    /// The items of the one argument, an array, row after row.
    Work,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Join {
    /// With none, there is one row.
    pub members: Vec<Member>,
    pub filter: Vec<Expr>,
}

impl Join {
    /// Whether it draws values for each of its rows. Taken apart, or given more members, it would
    /// draw for other items' rows too.
    pub fn draws_by_row(&self) -> bool {
        let mut conditions = self.members.iter().flat_map(|member| &member.on).chain(&self.filter);
        let reads_earlier = |place: usize| {
            let free = self.members[place].node.free(&[]);
            self.members[..place].iter().any(|earlier| !earlier.node.filled().is_disjoint(&free))
        };
        conditions.any(Expr::is_volatile)
            || (1..self.members.len()).any(|it| self.members[it].node.draws() && reads_earlier(it))
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Member {
    /// It may read the slots of the members before it.
    pub node: Node,
    pub kind: JoinKind,
    pub on: Vec<Expr>,
    /// Spare, for the planner to number the member's rows in.
    pub ordinal: Slot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum JoinKind {
    Inner,
    Left,
    /// Keeps the rows so far that have a match.
    Semi,
    /// Keeps those that have none.
    Anti,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct SortKey {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

impl SortKey {
    pub fn ascending(expr: Expr) -> Self {
        Self { expr, descending: false, nulls_first: false }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Grouping {
    /// Slots of the input, which hold each group's values afterwards. With none, there is exactly
    /// one group.
    pub keys: Vec<Slot>,
    /// Some key's type has equal values that are written differently. A group shows its first.
    pub has_spellings: bool,
    pub calls: Vec<(Slot, AggregateCall)>,
    pub twin: Option<Twin>,
}

/// Marks the groupings of a WITH query's uses. Those of one shape share their result.
#[derive(Clone, Debug)]
pub(crate) struct Twin {
    /// How often that query is used. Its address names the query.
    pub uses: Arc<AtomicUsize>,
    /// The planner fills it in.
    pub shape: Option<Arc<crate::plan::Shape>>,
}

impl Twin {
    pub fn has_others(&self) -> bool {
        self.uses.load(Relaxed) > 1
    }
}

impl PartialEq for Twin {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.uses, &other.uses) && self.shape.is_some() && self.shape == other.shape
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct AggregateCall {
    pub function: Aggregate,
    pub args: Vec<Expr>,
    pub distinct: bool,
    pub filter: Option<Expr>,
    pub order: Vec<SortKey>,
}

/// Short of a sum of 131,072 digits.
pub(crate) fn never_fails(function: &Aggregate) -> bool {
    let is_exact = |ty: &Type| ty.is_integer() || matches!(ty, Type::Numeric(_));
    let adds = ["sum", "avg"].contains(&function.name) && function.args.iter().all(is_exact);
    adds || ["count", "min", "max"].contains(&function.name)
}

impl AggregateCall {
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.args.iter().chain(&self.filter).chain(self.order.iter().map(|key| &key.expr))
    }

    pub fn never_fails(&self) -> bool {
        self.merges() && never_fails(&self.function)
    }

    /// Whether parts of a group may be summed up apart, and merged in any order.
    pub fn merges(&self) -> bool {
        !(self.function.order_dependent || self.distinct) && self.order.is_empty()
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Window {
    pub partition: Vec<Expr>,
    pub order: Vec<SortKey>,
    pub calls: Vec<(Slot, WindowCall)>,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct WindowCall {
    pub function: WindowFunction,
    pub args: Vec<Expr>,
    /// An aggregate's `FILTER`.
    pub filter: Option<Expr>,
    pub frame: Frame,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    Ntile,
    /// These two always have three arguments.
    Lag,
    Lead,
    FirstValue,
    LastValue,
    NthValue,
    Aggregate(Aggregate),
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Frame {
    pub start: Edge,
    pub end: Edge,
}

/// One end of a window frame. Distances are the same for every row.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Edge {
    Unbounded,
    Rows {
        distance: Expr,
        preceding: bool,
    },
    /// Counts groups of peers.
    Groups {
        distance: Expr,
        preceding: bool,
    },
    /// Where `key` passes `shift(key, distance)`.
    Range {
        key: Expr,
        distance: Expr,
        shift: Function,
    },
}

impl WindowCall {
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let edges = [&self.frame.start, &self.frame.end].into_iter().flat_map(|edge| match edge {
            Edge::Unbounded => [None, None],
            Edge::Rows { distance, .. } | Edge::Groups { distance, .. } => [Some(distance), None],
            Edge::Range { key, distance, .. } => [Some(distance), Some(key)],
        });
        self.args.iter().chain(&self.filter).chain(edges.flatten())
    }
}

impl Window {
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let calls = self.calls.iter().flat_map(|(_, call)| call.exprs());
        self.partition.iter().chain(self.order.iter().map(|key| &key.expr)).chain(calls)
    }
}

/// The slots that one node names, outside its expressions.
pub(crate) struct OwnSlots<'n> {
    pub reads: &'n [Slot],
    pub fills: Vec<Slot>,
}

/// What one stage adds to [`Node::depth`], where one operator of an expression adds 1.
pub(crate) const STAGE_DEPTH: usize = 8;

impl Node {
    pub fn inputs(&self) -> Vec<&Self> {
        match self {
            Self::Scan(_) | Self::Generate(_) => Vec::new(),
            Self::Join(join) => join.members.iter().map(|member| &member.node).collect(),
            Self::Compute { input, .. }
            | Self::Group { input, .. }
            | Self::Window { input, .. }
            | Self::Sort { input, .. }
            | Self::Limit { input, .. }
            | Self::Number { input, .. }
            | Self::Fence(input, _) => vec![input],
            Self::Append { branches, .. } => branches.iter().map(|branch| &branch.node).collect(),
            Self::Recursive { seed, round, .. } => vec![&seed.node, &round.node],
        }
    }

    pub fn inputs_mut(&mut self) -> Vec<&mut Self> {
        match self {
            Self::Scan(_) | Self::Generate(_) => Vec::new(),
            Self::Join(join) => join.members.iter_mut().map(|member| &mut member.node).collect(),
            Self::Compute { input, .. }
            | Self::Group { input, .. }
            | Self::Window { input, .. }
            | Self::Sort { input, .. }
            | Self::Limit { input, .. }
            | Self::Number { input, .. }
            | Self::Fence(input, _) => vec![input],
            Self::Append { branches, .. } => branches.iter_mut().map(|it| &mut it.node).collect(),
            Self::Recursive { seed, round, .. } => vec![&mut seed.node, &mut round.node],
        }
    }

    /// This node's own expressions.
    pub fn exprs(&self) -> Vec<&Expr> {
        match self {
            Self::Scan(Scan { versions: Versions::Diff(ends), .. }) => ends.iter().collect(),
            Self::Scan(Scan { versions: Versions::History(Some(start)), .. }) => vec![start],
            Self::Scan(_) | Self::Number { .. } | Self::Fence(..) => Vec::new(),
            Self::Generate(generator) => generator.args.iter().collect(),
            Self::Join(join) => {
                join.members.iter().flat_map(|m| &m.on).chain(&join.filter).collect()
            }
            Self::Compute { assignments, .. } => assignments.iter().map(|(_, expr)| expr).collect(),
            Self::Group { grouping, .. } => {
                grouping.calls.iter().flat_map(|(_, call)| call.exprs()).collect()
            }
            Self::Window { window, .. } => window.exprs().collect(),
            Self::Sort { keys, .. } => keys.iter().map(|key| &key.expr).collect(),
            Self::Limit { offset, count, .. } => vec![offset, count],
            Self::Append { branches, .. } => {
                branches.iter().flat_map(|branch| &branch.outputs).collect()
            }
            Self::Recursive { seed, round, .. } => {
                seed.outputs.iter().chain(&round.outputs).collect()
            }
        }
    }

    /// This node and all below it, outside subqueries.
    pub fn nodes(&self) -> impl Iterator<Item = &Self> {
        let mut pending = vec![self];
        std::iter::from_fn(move || pending.pop().inspect(|node| pending.extend(node.inputs())))
    }

    /// The views at or below it that have a trial, outside subqueries.
    pub fn views_with_trials(&self) -> impl Iterator<Item = &Arc<FallibleView>> {
        self.nodes().filter_map(|node| match node {
            Self::Fence(_, view) => view.as_ref().filter(|it| it.has_trial()),
            _ => None,
        })
    }

    /// Whether a second run may give other values.
    pub fn draws(&self) -> bool {
        self.nodes().flat_map(Self::exprs).any(Expr::is_volatile)
    }

    /// Each kind of node is taken apart whole here, so that no new field can be left out.
    pub fn own_slots(&self) -> OwnSlots<'_> {
        fn firsts<T>(pairs: &[(Slot, T)]) -> Vec<Slot> {
            pairs.iter().map(|(slot, _)| *slot).collect()
        }
        let mut reads = &[][..];
        let fills = match self {
            Self::Scan(scan) => scan.slots.all().collect(),
            Self::Generate(Generator { slots, source: _, args: _ })
            | Self::Append { slots, branches: _ } => slots.clone(),
            Self::Join(Join { members, filter: _ }) => {
                members.iter().map(|it| it.ordinal).collect()
            }
            Self::Compute { assignments, input: _ } => firsts(assignments),
            Self::Group { grouping, input: _ } => {
                let Grouping { keys, calls, has_spellings: _, twin: _ } = grouping;
                reads = keys;
                firsts(calls)
            }
            Self::Window { window: Window { calls, partition: _, order: _ }, input: _ } => {
                firsts(calls)
            }
            Self::Number { slot, input: _ } => vec![*slot],
            Self::Recursive { slots, work, seed: _, round: _, distinct: _ } => {
                [slots, &[*work][..]].concat()
            }
            Self::Sort { input: _, keys: _, distinct_on: _ }
            | Self::Limit { input: _, offset: _, count: _, ties: _ }
            | Self::Fence(..) => Vec::new(),
        };
        OwnSlots { reads, fills }
    }

    /// The slots that it or anything below it fills.
    pub fn filled(&self) -> Slots {
        self.nodes().flat_map(|node| node.own_slots().fills).collect()
    }

    /// The slots whose expressions, with those that they read, may give an error.
    pub fn fallible_slots(&self) -> Slots {
        let mut found = Slots::new();
        for node in Vec::from_iter(self.nodes()).into_iter().rev() {
            for (slot, expr) in node.assignments() {
                if !expr.never_fails() || expr.reads_any(&found) {
                    found.insert(slot);
                }
            }
        }
        found
    }

    /// The slots that this node fills from one expression each, or from one in each branch.
    pub fn assignments(&self) -> Vec<(Slot, &Expr)> {
        match self {
            Self::Compute { assignments, .. } => {
                assignments.iter().map(|it| (it.0, &it.1)).collect()
            }
            Self::Append { slots, branches } => {
                branches.iter().flat_map(|it| slots.iter().copied().zip(&it.outputs)).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The slots that it, or `outputs` above it, read and that something outside must fill.
    pub fn free(&self, outputs: &[Expr]) -> Slots {
        let mut read = slots_of(self.nodes().flat_map(Self::exprs).chain(outputs));
        read.extend(self.nodes().flat_map(|node| node.own_slots().reads));
        &read - &self.filled()
    }

    /// Bounds the recursion of anything that walks or runs it.
    pub fn depth(&self) -> usize {
        let stages = match self {
            Self::Join(join) => join.members.len().max(1),
            Self::Fence(_, Some(_)) => 0,
            _ => 1,
        };
        let inputs = self.inputs().into_iter().map(Self::depth);
        let below = inputs.chain(self.exprs().into_iter().map(Expr::depth)).max();
        stages * STAGE_DEPTH + below.unwrap_or(0)
    }
}
