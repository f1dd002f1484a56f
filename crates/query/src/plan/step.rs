//! What the planner gives the executor.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use daybook_value::Result;

use crate::exec::{Decoder, ScanPlan};
use crate::tree::{Generator, Grouping, JoinKind, Scan, SortKey, Source, Window};
use crate::view::FallibleView;
use crate::{Comparison, Env, Expr, Slot};

/// Rough nanoseconds of one core, for each row. Only their ratios choose a plan; their sum
/// chooses the number of threads.
pub(crate) mod cost {
    use crate::Expr;

    pub const ROW: f64 = 20.0;
    pub const SCAN: f64 = 100.0;
    /// One key.
    pub const GET: f64 = 2_000.0;
    /// Opening a cursor, in each of the store's runs.
    pub const SEEK: f64 = 20_000.0;
    pub const HASH_BUILD: f64 = 150.0;
    pub const HASH_PROBE: f64 = 60.0;
    pub const SORT: f64 = 300.0;
    /// The least work that is worth handing to another thread.
    pub const PART: f64 = 200_000.0;

    pub fn of(expr: &Expr) -> f64 {
        if expr.has_correlated_subquery() { SEEK } else { ROW }
    }
}

#[derive(Debug)]
pub(crate) struct Step {
    pub op: Op,
    pub rows: f64,
    /// Of this step and all below it.
    pub cost: f64,
    /// Slots that the rows are known to rise in, the first most slowly, NULL last.
    pub order: Vec<Slot>,
    /// The rows given so far, when EXPLAIN ANALYZE counts them.
    pub seen: AtomicU64,
    /// The fences just above it, innermost first, if it may fail on a value that a view leaves out.
    pub fenced: Vec<Fenced>,
    /// Its rows have passed all the conditions of a join.
    pub ends_join: bool,
    /// A view may yet leave its rows out.
    pub may_be_hidden: bool,
}

#[derive(Debug)]
pub(crate) struct Fenced {
    /// Those that its rows give to the steps above.
    pub slots: Vec<Slot>,
    /// If it is the top of this view, and so only for a restricted reader.
    pub view: Option<Arc<FallibleView>>,
    /// See [`crate::view::Trial::Held`].
    pub is_held: bool,
}

#[derive(Debug)]
pub(crate) struct Planned {
    pub step: Step,
    pub outputs: Vec<Expr>,
}

/// `carried` are the slots that a step stores with each row, or passes between threads.
#[derive(Debug)]
pub(crate) enum Op {
    OneRow,
    Scan(Box<ScanPlan>),
    /// `bounds` and `unused` are about a virtual table's columns, by their places.
    Generate {
        generator: Generator,
        bounds: Vec<(usize, Comparison, Expr)>,
        unused: Vec<usize>,
    },
    Filter {
        input: Box<Step>,
        conditions: Vec<Expr>,
    },
    Compute {
        input: Box<Step>,
        assignments: Vec<(Slot, Expr)>,
    },
    Join(Box<JoinStep>),
    /// Decodes more columns of a scan below it.
    Decode {
        input: Box<Step>,
        scan: Scan,
        decoder: Decoder,
    },
    Group {
        input: Box<Step>,
        grouping: Grouping,
        carried: Vec<Slot>,
    },
    Window {
        input: Box<Step>,
        window: Window,
        carried: Vec<Slot>,
    },
    /// With `first`, rows after that many may be left out.
    Sort {
        input: Box<Step>,
        keys: Vec<SortKey>,
        distinct_on: Option<usize>,
        carried: Vec<Slot>,
        first: Option<usize>,
    },
    Limit {
        input: Box<Step>,
        offset: Expr,
        count: Expr,
        ties: Vec<Expr>,
        carried: Vec<Slot>,
    },
    /// The first `rows` of `whole`. Those of `quick` are the same, if it has as many.
    FirstPage {
        quick: Box<Step>,
        whole: Box<Step>,
        rows: usize,
        carried: Vec<Slot>,
    },
    /// Unless `is_shown`, the numbers serve only to restore an order.
    Number {
        input: Box<Step>,
        slot: Slot,
        carried: Vec<Slot>,
        is_shown: bool,
    },
    /// Gives the rows rising numbers with gaps, which threads can do independently. Another run
    /// may give other numbers.
    Mark {
        input: Box<Step>,
        slot: Slot,
    },
    Append {
        slots: Vec<Slot>,
        branches: Vec<Planned>,
    },
    Recursive {
        slots: Vec<Slot>,
        seed: Box<Planned>,
        round: Box<Planned>,
        work: Slot,
        distinct: bool,
    },
}

/// For each outer row in order, its matches in the inner side's order.
#[derive(Debug)]
pub(crate) struct JoinStep {
    pub outer: Step,
    pub inner: Step,
    pub kind: JoinKind,
    pub method: Method,
    /// What a pair must also pass to be a match.
    pub conditions: Vec<Expr>,
    /// Each key, as `outer = inner`, if a side of any may fail.
    pub fallible_keys: Vec<Expr>,
    /// If `inner` is a subquery with the keys inside it, its steps without them, for when one fails.
    pub whole: Option<Step>,
    /// The inner side's wanted slots.
    pub carried: Vec<Slot>,
    /// The outer side's, and the scan that some of them are yet to be decoded from.
    pub outer_carried: Vec<Slot>,
    pub deferred: Option<Scan>,
    /// A LIMIT is likely to stop it early.
    pub gives_few: bool,
    /// No member draws values, so a second run of either side gives the same rows.
    pub is_repeatable: bool,
    /// The inner side, or a condition, draws anew for each outer row.
    pub draws_by_row: bool,
}

impl JoinStep {
    /// Whether any one inner row with the key settles the matter.
    pub fn wants_one_match(&self) -> bool {
        matches!(self.kind, JoinKind::Semi | JoinKind::Anti) && self.conditions.is_empty()
    }
}

#[derive(Debug)]
pub(crate) enum Method {
    /// Runs the inner side again for each outer row.
    Loop,
    /// The same for a scan by the start of the table's key, with one cursor that moves forward
    /// for as long as the outer rows do.
    Merge,
    /// Runs the inner side once. With no keys, every pair is tried.
    Hash { outer_keys: Vec<Expr>, inner_keys: Vec<Expr> },
}

/// A guess at the share of rows that pass a condition.
pub(super) fn selectivity(condition: &Expr) -> f64 {
    match condition {
        Expr::Compare { op: Comparison::Eq, .. } | Expr::Same(..) | Expr::IsNull(_) => 0.05,
        Expr::In { set, .. } => (0.05 * set.len() as f64).min(0.5),
        Expr::Not(inner) => 1.0 - selectivity(inner),
        Expr::And(parts) => parts.iter().map(selectivity).product(),
        _ => 0.4,
    }
}

impl Step {
    pub(super) fn new(op: Op, rows: f64, cost: f64) -> Self {
        // Products of many guesses must stay finite.
        let (rows, cost) = (rows.min(1e30), cost.min(1e35));
        Self {
            op,
            rows,
            cost,
            order: Vec::new(),
            seen: AtomicU64::new(0),
            fenced: Vec::new(),
            ends_join: false,
            may_be_hidden: false,
        }
    }

    /// A step above this one that keeps its rows and their order, and costs `each` for a row.
    pub(super) fn then(self, each: f64, op: impl FnOnce(Box<Self>) -> Op) -> Self {
        let (rows, cost, order) = (self.rows, self.cost + self.rows * each, self.order.clone());
        Self { order, ..Self::new(op(Box::new(self)), rows, cost) }
    }

    pub(super) fn filtered(self, conditions: Vec<Expr>) -> Self {
        if conditions.is_empty() {
            return self;
        }
        let rows = self.rows * conditions.iter().map(selectivity).product::<f64>();
        Self {
            rows,
            ..self.then(conditions.iter().map(cost::of).sum(), |input| Op::Filter {
                input,
                conditions,
            })
        }
    }

    pub(super) fn sorted(
        self,
        keys: Vec<SortKey>,
        distinct_on: Option<usize>,
        carried: Vec<Slot>,
        first: Option<usize>,
    ) -> Self {
        let (order, first) =
            (keys.iter().map_while(rising_slot).collect(), first.filter(|_| distinct_on.is_none()));
        Self {
            order,
            ..self.then(cost::SORT, |input| Op::Sort { input, keys, distinct_on, carried, first })
        }
    }

    pub(super) fn is_sorted_by(&self, keys: &[SortKey]) -> bool {
        keys.len() <= self.order.len()
            && keys.iter().zip(&self.order).all(|(key, slot)| rising_slot(key) == Some(*slot))
    }

    pub fn rises_in(&self, exprs: &[Expr]) -> bool {
        !exprs.is_empty()
            && self.is_sorted_by(&Vec::from_iter(exprs.iter().cloned().map(SortKey::ascending)))
    }

    pub fn as_scan(&self) -> Option<&ScanPlan> {
        if let (Op::Scan(scan), []) = (&self.op, &self.fenced[..]) { Some(scan) } else { None }
    }

    /// A scan that is not worth threads, and so can be run without being opened.
    pub fn as_small_scan(&self, env: &Env) -> Option<&ScanPlan> {
        let is_small = self.cost < 2.0 * cost::PART || env.cores() == 1;
        self.as_scan().filter(|scan| {
            is_small
                && scan.shortcut.is_none()
                && !scan.scan.is_lateral()
                && env.mode != crate::env::Mode::Analyze
        })
    }

    /// The step that the rows come from, through steps that have one input.
    fn source(&self) -> &Op {
        match &self.op {
            Op::Filter { input, .. }
            | Op::Compute { input, .. }
            | Op::Decode { input, .. }
            | Op::Mark { input, .. }
            | Op::Number { input, .. }
            | Op::Group { input, .. }
            | Op::Window { input, .. }
            | Op::Sort { input, .. }
            | Op::Limit { input, .. } => input.source(),
            other => other,
        }
    }

    /// Whether it reads at most one stored row.
    pub fn is_point(&self) -> bool {
        match self.source() {
            Op::OneRow => true,
            Op::Scan(scan) => scan.is_point,
            _ => false,
        }
    }

    /// Whether its rows start from a system table that is found by a key.
    pub(super) fn is_sought(&self) -> bool {
        match self.source() {
            Op::Generate { generator, bounds, .. } => {
                generator.keyed_table().is_some_and(|table| super::is_sought(table, bounds))
            }
            Op::Join(join) => join.outer.is_sought(),
            _ => false,
        }
    }

    /// Whether it is likely to read few rows, however large the tables are.
    pub fn is_short(&self) -> bool {
        match self.source() {
            Op::OneRow
            | Op::Generate { generator: Generator { source: Source::Values, .. }, .. } => true,
            Op::Scan(scan) => scan.is_short(),
            Op::Join(join) => join.outer.is_short() && join.inner.is_short(),
            _ => false,
        }
    }

    /// [`ScanPlan::check_question`] for each scan of a short step.
    pub fn check_questions(&self, env: &Env) -> Result<()> {
        match self.source() {
            Op::Scan(scan) => scan.check_question(env),
            Op::Join(join) => join.outer.check_questions(env).and(join.inner.check_questions(env)),
            _ => Ok(()),
        }
    }
}

fn rising_slot(key: &SortKey) -> Option<Slot> {
    key.expr.as_slot().filter(|_| !(key.descending || key.nulls_first))
}
