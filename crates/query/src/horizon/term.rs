//! Expressions of a version's position or time, and their values at the horizon.

use daybook_format::Timestamp;
use daybook_value::{Result, Type, Value};

use crate::tree::Node;
use crate::{Env, Expr, Slots, Subquery, TableSlots};

/// Clocks go back only on a quarter of an hour, and by no more than this many of them.
const REPEATED_QUARTERS: i64 = 12;
const QUARTER_MICROS: i64 = 15 * 60 * 1_000_000;

/// Text in any start of this format sorts as its time does.
const SORTED_FORMAT: &str = "YYYY-MM-DD HH24:MI:SS.US";

/// How an expression moves from one entry to a later one, an hour that a clock repeats aside.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trend {
    Rises,
    Falls,
    /// As the hour of the day does. It names no span.
    Repeats,
}

/// An expression of one history's stamp that rises or falls with it.
#[derive(Debug, PartialEq)]
pub(crate) struct Term {
    pub(super) expr: Expr,
    pub(crate) slots: TableSlots,
    pub(super) falls: bool,
}

impl Term {
    pub(crate) fn rising(expr: &Expr, slots: TableSlots) -> Option<Self> {
        (trend(expr, slots)? == Trend::Rises).then(|| Self {
            expr: expr.clone(),
            slots,
            falls: false,
        })
    }

    /// Whether it is of `_until`.
    pub(crate) fn is_of_end(&self) -> bool {
        self.expr.slots().contains(&self.slots.until())
    }

    /// What it gives for a record's last version, if it is of `_until`.
    pub(super) fn without_end(&self, env: &Env) -> Option<Value> {
        let row = vec![Value::Null; self.slots.first + self.slots.width()];
        self.is_of_end().then(|| self.expr.eval(&row, env).ok())?
    }

    /// The furthest that it got in any entry up to the horizon.
    pub(super) fn last_expired(&self, env: &Env) -> Result<Value> {
        let time = env.reader.stamp(env.reader.horizon())?.time;
        let quarter = time.0 - time.0.rem_euclid(QUARTER_MICROS);
        let mut furthest = self.at(time, 0, env)?;
        for back in 0..REPEATED_QUARTERS {
            let value = self.at(Timestamp(quarter - back * QUARTER_MICROS - 1), 0, env)?;
            furthest = if self.falls { furthest.min(value) } else { furthest.max(value) };
        }
        Ok(furthest)
    }

    /// Its value for the version that is current at the horizon, at the least.
    pub(super) fn first_retained(&self, env: &Env) -> Result<Value> {
        self.at(env.reader.stamp(env.reader.horizon())?.time, 1, env)
    }

    fn at(&self, time: Timestamp, lasts: i64, env: &Env) -> Result<Value> {
        let (slots, horizon) = (self.slots, env.reader.horizon().get() as i64);
        let mut row = vec![Value::Null; slots.first + slots.width()];
        row[slots.position().0] = Value::Int(horizon);
        row[slots.until().0] = Value::Int(horizon + lasts);
        row[slots.time().0] = time.into();
        self.expr.eval(&row, env)
    }
}

/// `None` if it is not known.
pub(super) fn trend(expr: &Expr, slots: TableSlots) -> Option<Trend> {
    let is_fixed = |expr: &Expr| expr.slots().is_empty() && !expr.is_volatile();
    let word = |expr: &Expr| Some(expr.as_const()?.as_str()?.to_ascii_uppercase());
    let of = |expr| trend(expr, slots);
    let opposite = |expr| {
        of(expr).map(|trend| match trend {
            Trend::Rises => Trend::Falls,
            Trend::Falls => Trend::Rises,
            Trend::Repeats => Trend::Repeats,
        })
    };
    match expr {
        Expr::Slot(slot) => slots.stamps().contains(slot).then_some(Trend::Rises),
        Expr::Coalesce(args) if args[1..].iter().all(is_fixed) => of(&args[0]),
        Expr::Cast { cast, input } => match cast.to {
            Type::Numeric(_)
            | Type::Float8
            | Type::Date
            | Type::Timestamp(_)
            | Type::TimestampTz(_) => of(input),
            Type::Time(_) => of(input).and(Some(Trend::Repeats)),
            ty => of(input).filter(|_| ty.is_integer() && !cast.from.is_string()),
        },
        Expr::Call { function, args } => match (function.name, &args[..]) {
            ("date_trunc" | "timezone" | "+", [fixed, term, rest @ ..])
                if is_fixed(fixed) && rest.iter().all(is_fixed) =>
            {
                of(term)
            }
            ("+" | "-" | "age", [term, fixed]) if is_fixed(fixed) => of(term),
            ("-" | "age", [fixed, term]) if is_fixed(fixed) => opposite(term),
            ("-", [term, start]) if is_start_of(start, term) => of(term).and(Some(Trend::Repeats)),
            ("%" | "mod", [term, fixed]) if is_fixed(fixed) => of(term).and(Some(Trend::Repeats)),
            ("-" | "age", [term]) => opposite(term),
            ("date" | "floor" | "ceil" | "round" | "trunc", [term]) => of(term),
            ("extract" | "date_part", [unit, term]) => match &*word(unit)? {
                "EPOCH" | "JULIAN" | "YEAR" | "YEARS" | "ISOYEAR" | "DECADE" | "CENTURY"
                | "MILLENNIUM" => of(term),
                _ => of(term).and(Some(Trend::Repeats)),
            },
            ("to_char", [term, format]) => {
                let format = word(format)?;
                let names_year = ["YY", "IY", "J", "CC"].iter().any(|it| format.contains(it));
                if !names_year {
                    return of(term).and(Some(Trend::Repeats));
                }
                let rest = SORTED_FORMAT.strip_prefix(&format)?;
                of(term).filter(|_| !rest.starts_with(char::is_alphanumeric))
            }
            _ => None,
        },
        _ => None,
    }
}

/// Whether `start` is `date_trunc` of `term`.
fn is_start_of(start: &Expr, term: &Expr) -> bool {
    matches!(start, Expr::Call { function, args } if function.name == "date_trunc" && args.get(1) == Some(term))
}

/// The slots that hold some version's stamp, or something worked out from one.
pub(crate) fn stamp_slots(node: &Node) -> Slots {
    let mut found = Slots::new();
    for node in Vec::from_iter(node.nodes()).into_iter().rev() {
        let is_stamp = |expr: &Expr| is_from_stamps(expr, &found);
        let more: Vec<_> = match node {
            Node::Scan(scan) => scan.slots.stamps().into(),
            Node::Group { grouping, .. } => {
                let calls =
                    grouping.calls.iter().filter(|(_, call)| call.args.iter().any(is_stamp));
                calls.map(|(slot, _)| *slot).collect()
            }
            Node::Window { window, .. } => {
                let calls = window.calls.iter().filter(|(_, call)| call.args.iter().any(is_stamp));
                calls.map(|(slot, _)| *slot).collect()
            }
            Node::Generate(it) if it.args.iter().any(is_stamp) => it.slots.clone(),
            Node::Recursive { slots, .. } if node.exprs().into_iter().any(is_stamp) => {
                slots.clone()
            }
            _ => {
                node.assignments().into_iter().filter(|it| is_stamp(it.1)).map(|it| it.0).collect()
            }
        };
        found.extend(more);
    }
    found
}

pub(super) fn gives_stamps(query: &Subquery, outputs: &[Expr]) -> bool {
    query.has_stamps && {
        let stamps = stamp_slots(&query.node);
        outputs.iter().any(|output| is_from_stamps(output, &stamps))
    }
}

/// A subquery's answer is kept with it, since one may be shared by many others.
pub(crate) fn is_from_stamps(expr: &Expr, stamps: &Slots) -> bool {
    expr.reads_any(stamps)
        || expr.any(|it| matches!(it, Expr::Subquery { query, .. } if query.has_stamps))
}
