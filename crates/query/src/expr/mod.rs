//! Bound expressions: names and types are resolved, and every conversion is spelt out.

mod deferred;
mod display;
mod eval;
mod fold;
mod implies;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_value::{Cast, Dependence, Function, Type, Value};

pub(crate) use deferred::{Doubt, Failure, defer, may_pass, or_failed, raised};
pub(crate) use eval::all_true;
pub(crate) use fold::sorted_set;

use crate::HostFunction;
use crate::tree::Node;

/// A place in a statement's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub usize);

pub type Slots = BTreeSet<Slot>;

#[derive(Clone, Debug, PartialEq)]
pub enum Expr {
    Slot(Slot),
    /// `$1` is 0.
    Param(usize),
    Const(Constant),
    /// Both sides have types whose values compare as they are.
    Compare {
        op: Comparison,
        left: Box<Expr>,
        right: Box<Expr>,
    },
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    IsNull(Box<Expr>),
    /// `IS NOT DISTINCT FROM`.
    Same(Box<Expr>, Box<Expr>),
    Cast {
        cast: Cast,
        input: Box<Expr>,
    },
    Call {
        function: Function,
        args: Vec<Expr>,
    },
    Host {
        name: Arc<str>,
        function: HostFunction,
        args: Vec<Expr>,
    },
    /// Conditions and results in turn, then the result if none holds.
    Case(Vec<Expr>),
    Coalesce(Vec<Expr>),
    /// `GREATEST` or `LEAST`: the argument that compares as `wanted` to the others.
    Extreme {
        wanted: Ordering,
        args: Vec<Expr>,
    },
    Array(Vec<Expr>),
    /// `input test ANY (array)`, or `ALL`.
    Quantified {
        test: Test,
        all: bool,
        input: Box<Expr>,
        array: Box<Expr>,
    },
    /// `input IN (set)`. Invariant: `set` is sorted, so that a NULL comes last.
    In {
        input: Box<Expr>,
        set: Arc<[Value]>,
    },
    /// `operands` are the left side of `IN` or `ANY`.
    Subquery {
        query: Arc<Subquery>,
        operands: Vec<Expr>,
    },
    /// True unless the condition rejects the row. The real test comes later.
    Tentative(Box<Expr>),
    /// A constant term that has been found to fail.
    Failing(Box<Expr>),
    /// `daybook.horizon()`.
    Horizon,
    /// Works out `value` once, for each [`Expr::Held`] of that name in `body`.
    Let {
        name: usize,
        value: Box<Expr>,
        body: Box<Expr>,
    },
    Held(usize),
}

/// A value in an expression. Unlike values, `1.0` and `1.00` are different constants.
#[derive(Clone, Debug)]
pub struct Constant(pub Value);

impl PartialEq for Constant {
    fn eq(&self, other: &Self) -> bool {
        self.0.is_identical(&other.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Eq,
    NotEq,
    Lt,
    LtEq,
    Gt,
    GtEq,
}

/// A boolean operator between two values.
#[derive(Clone, Debug, PartialEq)]
pub enum Test {
    Compare(Comparison),
    Call(Function),
}

/// A query inside an expression.
#[derive(Clone, Debug)]
pub struct Subquery {
    /// Unique in the process. Names the subquery in an execution's cache.
    pub(crate) id: u64,
    pub(crate) kind: SubqueryKind,
    pub(crate) node: Node,
    pub(crate) outputs: Vec<Expr>,
    /// The outer queries' slots that it reads. Empty if it is uncorrelated.
    pub(crate) free: Slots,
    /// A row of this many slots holds all that it reads and fills.
    pub(crate) width: usize,
    pub(crate) depth: usize,
    /// Whether a second run may give other values.
    pub(crate) draws: bool,
    /// Whether a stored view's text has it. Its errors must then quote no value.
    pub(crate) is_of_view: bool,
    pub(crate) is_of_policy: bool,
    /// Its steps, if it is a policy's lookup of one row. It then counts as brief.
    pub(crate) point: Option<Arc<crate::plan::Planned>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SubqueryKind {
    Scalar,
    Exists,
    Array,
    /// With several operands, the comparison is `=`.
    Any(Comparison),
}

impl PartialEq for Subquery {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Comparison {
    #[inline]
    pub fn holds(self, ordering: Ordering) -> bool {
        match self {
            Self::Eq => ordering.is_eq(),
            Self::NotEq => ordering.is_ne(),
            Self::Lt => ordering.is_lt(),
            Self::LtEq => ordering.is_le(),
            Self::Gt => ordering.is_gt(),
            Self::GtEq => ordering.is_ge(),
        }
    }

    /// The same test with its sides swapped.
    pub fn flipped(self) -> Self {
        match self {
            Self::Eq | Self::NotEq => self,
            Self::Lt => Self::Gt,
            Self::LtEq => Self::GtEq,
            Self::Gt => Self::Lt,
            Self::GtEq => Self::LtEq,
        }
    }

    pub fn negated(self) -> Self {
        match self {
            Self::Eq => Self::NotEq,
            Self::NotEq => Self::Eq,
            Self::Lt => Self::GtEq,
            Self::LtEq => Self::Gt,
            Self::Gt => Self::LtEq,
            Self::GtEq => Self::Lt,
        }
    }

    pub fn symbol(self) -> &'static str {
        match self {
            Self::Eq => "=",
            Self::NotEq => "<>",
            Self::Lt => "<",
            Self::LtEq => "<=",
            Self::Gt => ">",
            Self::GtEq => ">=",
        }
    }

    pub(crate) fn from_symbol(symbol: &str) -> Option<Self> {
        let all = [Self::Eq, Self::NotEq, Self::Lt, Self::LtEq, Self::Gt, Self::GtEq];
        all.into_iter().find(|op| op.symbol() == symbol)
    }
}

/// An expression's operands, as up to two boxes and a list, shared or mutable.
macro_rules! operands {
    ($expr:expr, $($borrow:tt)+) => {{
        let (first, second, list) = match $expr {
            Expr::Slot(_) | Expr::Param(_) | Expr::Const(_) | Expr::Horizon | Expr::Held(_) => {
                (None, None, None)
            }
            Expr::Not(input)
            | Expr::IsNull(input)
            | Expr::Tentative(input)
            | Expr::Failing(input)
            | Expr::Cast { input, .. }
            | Expr::In { input, .. } => (Some(input), None, None),
            Expr::Compare { left, right, .. }
            | Expr::Same(left, right)
            | Expr::Let { value: left, body: right, .. }
            | Expr::Quantified { input: left, array: right, .. } => (Some(left), Some(right), None),
            Expr::And(args)
            | Expr::Or(args)
            | Expr::Case(args)
            | Expr::Coalesce(args)
            | Expr::Array(args)
            | Expr::Call { args, .. }
            | Expr::Host { args, .. }
            | Expr::Extreme { args, .. }
            | Expr::Subquery { operands: args, .. } => (None, None, Some(args)),
        };
        let boxes = first.into_iter().chain(second);
        boxes.map(|boxed| $($borrow)+ **boxed).chain(list.into_iter().flatten())
    }};
}

impl Expr {
    pub const NULL: Self = Self::Const(Constant(Value::Null));

    pub fn constant(value: impl Into<Value>) -> Self {
        Self::Const(Constant(value.into()))
    }

    pub fn compare(op: Comparison, left: Self, right: Self) -> Self {
        Self::Compare { op, left: Box::new(left), right: Box::new(right) }
    }

    pub(crate) fn negated_if(self, negated: bool) -> Self {
        if negated { Self::Not(Box::new(self)) } else { self }
    }

    pub fn as_slot(&self) -> Option<Slot> {
        if let Self::Slot(slot) = self { Some(*slot) } else { None }
    }

    /// Whether it is the date, in the session's zone, of the `timestamptz` in `slot`.
    pub(crate) fn is_day_of(&self, slot: Slot) -> bool {
        matches!(self, Self::Cast { cast, input } if cast.to == Type::Date && cast.zone.is_none() && input.as_slot() == Some(slot))
    }

    /// A slot under a cast that keeps its order: an integer as a numeric, or a date as a timestamp.
    pub(crate) fn as_widened_slot(&self) -> Option<(Slot, &Cast)> {
        let Self::Cast { cast, input } = self else { return None };
        let widens = match cast.to {
            Type::Timestamp(_) | Type::TimestampTz(_) => {
                cast.from == Type::Date && cast.zone.is_none()
            }
            to => to == Type::NUMERIC && cast.from.is_integer(),
        };
        Some((input.as_slot().filter(|_| widens)?, cast))
    }

    /// A date as a timestamp, or a local time as an instant. It fails only at the ends of time.
    pub(crate) fn as_widened_time(&self) -> Option<(&Self, &Cast)> {
        let Self::Cast { cast, input } = self else { return None };
        let widens = matches!(
            (cast.from, cast.to),
            (Type::Date, Type::Timestamp(_) | Type::TimestampTz(_))
                | (Type::Timestamp(_), Type::TimestampTz(_))
        );
        (widens && !input.slots().is_empty()).then_some((input, cast))
    }

    /// The other side of a comparison, if just one is a widened slot. That one then cannot fail.
    fn opposite_widened<'e>(left: &'e Self, right: &'e Self) -> Option<&'e Self> {
        match (left.as_widened_slot(), right.as_widened_slot()) {
            (Some(_), None) => Some(right),
            (None, Some(_)) => Some(left),
            _ => None,
        }
    }

    pub fn as_const(&self) -> Option<&Value> {
        if let Self::Const(Constant(value)) = self { Some(value) } else { None }
    }

    /// The direct operands. What is inside a subquery is not among them.
    pub fn children(&self) -> impl Iterator<Item = &Self> {
        operands!(self, &)
    }

    pub fn children_mut(&mut self) -> impl Iterator<Item = &mut Self> {
        operands!(self, &mut)
    }

    /// This expression and everything in it, parents first, outside subqueries.
    pub fn terms(&self) -> impl Iterator<Item = &Self> {
        let mut pending = smallvec::SmallVec::<[&Self; 8]>::from_slice(&[self]);
        std::iter::from_fn(move || pending.pop().inspect(|expr| pending.extend(expr.children())))
    }

    /// Whether any of [`Expr::terms`] passes the test.
    pub fn any(&self, test: impl FnMut(&Self) -> bool) -> bool {
        self.terms().any(test)
    }

    /// The slots that it reads, its subqueries' included.
    pub fn slots(&self) -> Slots {
        slots_of([self])
    }

    pub(crate) fn reads_any(&self, slots: &Slots) -> bool {
        self.any(|term| match term {
            Self::Slot(slot) => slots.contains(slot),
            Self::Subquery { query, .. } => !query.free.is_disjoint(slots),
            _ => false,
        })
    }

    /// The conditions that must all hold for this one to.
    pub fn conjuncts(self) -> Vec<Self> {
        match self {
            Self::And(parts) => parts.into_iter().flat_map(Self::conjuncts).collect(),
            Self::Const(Constant(Value::Bool(true))) => Vec::new(),
            other => vec![other],
        }
    }

    pub fn has_subquery(&self) -> bool {
        self.any(|term| matches!(term, Self::Subquery { .. }))
    }

    pub(crate) fn has_correlated_subquery(&self) -> bool {
        self.any(|term| matches!(term, Self::Subquery { query, .. } if !query.free.is_empty()))
    }

    /// Whether it may give another value for the same row. An uncorrelated subquery runs only once.
    pub fn is_volatile(&self) -> bool {
        self.any(|term| match term {
            Self::Host { function, .. } => function.volatile,
            Self::Subquery { query, .. } => query.draws && !query.free.is_empty(),
            _ => false,
        })
    }

    /// Whether one evaluation can take long, or give a large value, even from short values.
    pub fn may_be_slow(&self) -> bool {
        self.any(|term| match term {
            Self::Call { function, .. } | Self::Quantified { test: Test::Call(function), .. } => {
                function.may_be_slow()
            }
            Self::Subquery { query, .. } => query.point.is_none(),
            _ => false,
        })
    }

    /// How much of the settings the result may depend on, besides slots and parameters.
    /// Subqueries and the host's functions count as depending on everything.
    pub fn dependence(&self) -> Dependence {
        self.terms().map(Self::own_dependence).max().unwrap_or_default()
    }

    pub(crate) fn own_dependence(&self) -> Dependence {
        match self {
            Self::Cast { cast, input } => {
                input.as_const().map_or(cast.dependence(), |value| cast.dependence_for(value))
            }
            Self::Call { function, .. } | Self::Quantified { test: Test::Call(function), .. } => {
                function.dependence
            }
            Self::Host { .. } | Self::Subquery { .. } | Self::Horizon => Dependence::Clock,
            _ => Dependence::Immutable,
        }
    }

    /// Whether some values in `varying` may raise an error that others do not.
    pub(crate) fn can_fail(&self, varying: &Slots) -> bool {
        const TOTAL: [&str; 3] = ["lower", "upper", "length"];
        let is_like = |function: &Function| ["~~", "!~~", "~~*", "!~~*"].contains(&function.name);
        let is_doubtful = |patterns: &Self| match patterns.as_const() {
            Some(Value::Array(all)) => !all.iter().all(is_sound_pattern),
            Some(one) => !is_sound_pattern(one),
            None => patterns.reads_any(varying),
        };
        let risky = match self {
            Self::Tentative(_) => return false,
            Self::Failing(_) => return true,
            // Unless it may be a join's key, whose sides are worked out apart.
            Self::Compare { op, left, right }
                if let Some(other) = Self::opposite_widened(left, right)
                    && (*op != Comparison::Eq || other.slots().is_empty()) =>
            {
                return other.can_fail(varying);
            }
            Self::Cast { cast, .. } => !(cast.from.is_integer() && cast.to == Type::NUMERIC),
            Self::Call { function, args } if is_like(function) => is_doubtful(&args[1]),
            Self::Quantified { test: Test::Call(function), array, .. } if is_like(function) => {
                is_doubtful(array)
            }
            Self::Call { function, .. } | Self::Quantified { test: Test::Call(function), .. } => {
                !TOTAL.contains(&function.name)
            }
            Self::Subquery { query, .. } => !query.free.is_empty(),
            Self::Host { .. } => true,
            _ => false,
        };
        if risky {
            self.reads_any(varying) || self.has_failing_constant()
        } else {
            self.children().any(|child| child.can_fail(varying))
        }
    }

    pub(crate) fn has_failing_constant(&self) -> bool {
        self.any(|term| matches!(term, Self::Failing(_)))
    }

    /// Stricter than not [`Expr::can_fail`]: it gives no error on any row, or for any parameters.
    pub(crate) fn never_fails(&self) -> bool {
        let is_total = match self {
            Self::Cast { cast, .. } => cast.from.is_integer() && cast.to == Type::NUMERIC,
            Self::Call { function, args } if ["~~", "~~*"].contains(&function.name) => {
                args[1].as_const().is_some_and(is_sound_pattern)
            }
            Self::Quantified { test, .. } => matches!(test, Test::Compare(_)),
            Self::Call { .. } | Self::Host { .. } | Self::Subquery { .. } | Self::Array(_) => false,
            _ => true,
        };
        is_total && self.children().all(Self::never_fails)
    }

    /// Whether it only compares and picks values, and so may be tried on a row that a policy hides.
    pub(crate) fn is_plain(&self) -> bool {
        self.never_fails() && !self.any(|term| matches!(term, Self::Horizon))
    }

    /// Replaces each outermost term for which `replacement` gives another.
    pub fn replace(&mut self, replacement: &mut impl FnMut(&Self) -> Option<Self>) {
        match replacement(self) {
            Some(new) => *self = new,
            None => self.children_mut().for_each(|child| child.replace(replacement)),
        }
    }

    /// Whether it may be copied into a condition.
    pub(crate) fn is_cheap(&self) -> bool {
        self.terms().nth(8).is_none() && !self.has_subquery() && !self.is_volatile()
    }

    /// Puts the expressions in place of their slots, outside subqueries.
    pub(crate) fn inline(&mut self, assignments: &[(Slot, Self)]) {
        self.replace(&mut |term| {
            let slot = term.as_slot()?;
            assignments.iter().find(|(assigned, _)| *assigned == slot).map(|(_, expr)| expr.clone())
        });
    }

    pub(crate) fn depth(&self) -> usize {
        let inner = if let Self::Subquery { query, .. } = self { query.depth } else { 0 };
        1 + self.children().map(Self::depth).fold(inner, usize::max)
    }
}

/// A longer pattern can pass the limit on a LIKE's steps, and one that ends in `\` is wrong.
pub(crate) fn is_sound_pattern(pattern: &Value) -> bool {
    pattern.is_null() || pattern.as_str().is_some_and(|it| it.len() <= 256 && !it.ends_with('\\'))
}

pub(crate) fn slots_of<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Slots {
    let mut slots = Slots::new();
    for term in exprs.into_iter().flat_map(Expr::terms) {
        match term {
            Expr::Slot(slot) => slots.extend([slot]),
            Expr::Subquery { query, .. } => slots.extend(&query.free),
            _ => {}
        }
    }
    slots
}
