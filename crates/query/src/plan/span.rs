//! The positions that a scan's conditions on `_position` and `_time` leave possible.
//!
//! The store keeps versions in runs of positions, and times never fall, so such a scan can pass
//! over whole runs. The conditions are still tested on every version that is read.

use daybook_format::{Position, Timestamp};
use daybook_value::{Result, Value};

use crate::tree::Scan;
use crate::{Comparison, Env, Expr};

/// No zone is further from UTC, in either direction, than this many days.
const ZONE_DAYS: i64 = 2;
const DAY_MICROS: i64 = 86_400_000_000;

/// Later than `after`, up to and including `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub after: Position,
    pub through: Position,
}

impl Span {
    /// `None` if the conditions leave every position.
    pub(super) fn of(scan: &Scan, conditions: &[Expr], env: &Env) -> Result<Option<Self>> {
        let all = Self { after: Position::ORIGIN, through: env.reader.position() };
        let mut span = all;
        for condition in conditions.iter().take_while(|it| !it.is_volatile()) {
            let Some((op, equal)) = bound(scan, condition, env)? else { continue };
            if !op.holds(std::cmp::Ordering::Less) {
                span.after = span.after.max(equal.after);
            }
            if !op.holds(std::cmp::Ordering::Greater) {
                span.through = span.through.min(equal.through);
            }
        }
        Ok((span != all).then_some(span))
    }

    /// Roughly what share of the retained positions it has.
    pub(super) fn share(self, env: &Env) -> f64 {
        let retained = env.reader.position().since(env.reader.horizon()).max(1);
        (self.through.since(self.after.min(self.through)) as f64 / retained as f64).min(1.0)
    }
}

/// For a comparison of a version's position, time or day with a constant: the comparison, and a
/// span such that the versions before it are less than the constant, and those after it greater.
fn bound(scan: &Scan, condition: &Expr, env: &Env) -> Result<Option<(Comparison, Span)>> {
    let Expr::Compare { op, left, right } = condition else { return Ok(None) };
    let (term, op, value) = match (left.as_const(), right.as_const()) {
        (None, Some(value)) => (&**left, *op, value),
        (Some(value), None) => (&**right, op.flipped(), value),
        _ => return Ok(None),
    };
    let (first, last) = match *value {
        Value::Int(number) if term.as_slot() == Some(scan.slots.position()) => {
            let at = |number: i64| Position::new(number.max(0) as u64);
            return Ok(Some((
                op,
                Span { after: at(number.saturating_sub(1)), through: at(number) },
            )));
        }
        Value::TimestampTz(time) if term.as_slot() == Some(scan.slots.time()) => (time.0, time.0),
        Value::Date(date) if term.is_day_of(scan.slots.time()) => {
            let midnight = |days: i64| (i64::from(date.0) + days).saturating_mul(DAY_MICROS);
            (midnight(-ZONE_DAYS), midnight(1 + ZONE_DAYS))
        }
        _ => return Ok(None),
    };
    let at =
        |micros: i64| env.reader.position_at(Timestamp::from(daybook_value::Timestamp(micros)));
    let ends = at(first.saturating_sub(1))?.zip(at(last)?);
    Ok(ends.map(|(after, through)| (op, Span { after, through })))
}
