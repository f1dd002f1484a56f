//! Spans of time and their arithmetic.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use super::{DAY, out_of_range};
use crate::Result;

/// The days in a month wherever a month's length must be assumed.
pub(super) const MONTH_DAYS: i64 = 30;

/// Months, days and microseconds, kept apart because their lengths vary. Comparisons take a
/// month as 30 days and a day as 24 hours.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    pub(crate) fn checked(months: i128, days: i128, micros: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(out_of_range("interval")),
        }
    }

    pub(crate) fn from_micros(micros: i64) -> Self {
        Self { micros, ..Self::default() }
    }

    /// Months, days and microseconds, wide enough to add without overflow.
    pub(crate) fn parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    /// The microseconds by which intervals compare.
    pub fn span(self) -> i128 {
        let days = i64::from(self.months) * MONTH_DAYS + i64::from(self.days);
        i128::from(days) * i128::from(DAY) + i128::from(self.micros)
    }

    pub(crate) fn plus(self, other: Self) -> Result<Self> {
        let (a, b) = (self.parts(), other.parts());
        Self::checked(a[0] + b[0], a[1] + b[1], a[2] + b[2])
    }

    pub(crate) fn negated(self) -> Result<Self> {
        let [months, days, micros] = self.parts();
        Self::checked(-months, -days, -micros)
    }

    /// Multiplies or divides each part with `scale`. Fractions spill into the next smaller part.
    pub(crate) fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let to_micros = |x: f64| (x * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilt_days = to_micros(months.fract() * MONTH_DAYS as f64);
        let seconds = to_micros((days.fract() + spilt_days - spilt_days.trunc()) * 86_400.0);
        let carried_days = (seconds / 86_400.0).trunc();
        let micros = scale(self.micros as f64) + (seconds - carried_days * 86_400.0) * 1e6;
        if !micros.is_finite() {
            return Err(out_of_range("interval"));
        }
        let days = days.trunc() + carried_days + spilt_days.trunc();
        Self::checked(months as i128, days as i128, micros.round_ties_even() as i128)
    }

    /// Turns each 24 hours into a day.
    pub(crate) fn justify_hours(self) -> Result<Self> {
        let [months, days, micros] = self.parts();
        let (total, day) = (days * i128::from(DAY) + micros, i128::from(DAY));
        Self::checked(months, total / day, total % day)
    }

    /// Turns each 30 days into a month.
    pub(crate) fn justify_days(self) -> Result<Self> {
        let [months, days, micros] = self.parts();
        let (total, month) = (months * i128::from(MONTH_DAYS) + days, i128::from(MONTH_DAYS));
        Self::checked(total / month, total % month, micros)
    }

    /// Does both, leaving all parts with one sign.
    pub(crate) fn justify(self) -> Result<Self> {
        let (span, day, month) = (self.span(), i128::from(DAY), i128::from(MONTH_DAYS));
        Self::checked(span / day / month, span / day % month, span % day)
    }
}

impl Ord for Interval {
    fn cmp(&self, other: &Self) -> Ordering {
        self.span().cmp(&other.span())
    }
}

impl PartialOrd for Interval {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Interval {
    fn eq(&self, other: &Self) -> bool {
        self.span() == other.span()
    }
}

impl Eq for Interval {}

impl Hash for Interval {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.span().hash(state);
    }
}
