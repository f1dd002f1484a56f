//! Dates, times and intervals on the proleptic Gregorian calendar, with PostgreSQL's ranges.

pub(crate) mod calendar;
pub(crate) mod fields;
mod interval;
mod interval_text;
pub(crate) mod parse;
mod tokens;
pub(crate) mod write;
mod zone;

use self::calendar::Civil;
pub use self::interval::Interval;
pub use self::zone::TimeZone;
use crate::{Result, SqlError, SqlState};

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;

/// The Julian day of 2000-01-01. Julian day 0, in 4714 BC, is the first date.
pub(crate) const JULIAN_EPOCH: i64 = 2_451_545;
/// 5874898-01-01 and 294277-01-01: the first days too late for a date and for a timestamp.
const DATE_END: i64 = 2_145_031_949;
const TIMESTAMP_END: i64 = 106_751_983;

/// Days since 2000-01-01. The extremes of `i32` are the infinities.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Date(pub i32);

/// Microseconds since midnight, up to and including 24:00:00.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeOfDay(pub i64);

/// Microseconds since 2000-01-01 (not 1970: convert with `From`). The extremes are the infinities.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(pub i64);

pub(crate) fn out_of_range(what: &str) -> SqlError {
    SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, format!("{what} out of range"))
}

/// Rounds microseconds, half away from zero, to `digits` places of a second.
pub(crate) fn round_micros(micros: i64, digits: u8) -> i64 {
    let unit = 10_i64.pow(6 - u32::from(digits.min(6)));
    (micros + micros.signum() * (unit / 2)) / unit * unit
}

impl Date {
    pub const INFINITY: Self = Self(i32::MAX);
    pub const NEG_INFINITY: Self = Self(i32::MIN);

    pub(crate) fn checked(days: i64) -> Result<Self> {
        let valid = (-JULIAN_EPOCH..DATE_END).contains(&days);
        if valid { Ok(Self(days as i32)) } else { Err(out_of_range("date")) }
    }

    pub fn is_finite(self) -> bool {
        self != Self::INFINITY && self != Self::NEG_INFINITY
    }

    pub(crate) fn plus_days(self, days: i64) -> Result<Self> {
        if self.is_finite() { Self::checked(i64::from(self.0) + days) } else { Ok(self) }
    }

    pub(crate) fn at(self, time: TimeOfDay) -> Result<Timestamp> {
        match self {
            Self::INFINITY => Ok(Timestamp::INFINITY),
            Self::NEG_INFINITY => Ok(Timestamp::NEG_INFINITY),
            _ => Timestamp::from_parts(self.0.into(), time.0),
        }
    }

    pub(crate) fn midnight(self) -> Result<Timestamp> {
        self.at(TimeOfDay(0))
    }
}

impl Timestamp {
    pub const INFINITY: Self = Self(i64::MAX);
    pub const NEG_INFINITY: Self = Self(i64::MIN);
    pub(crate) const UNIX_EPOCH: Self = Self(-10_957 * DAY);

    /// `micros` may be of any size or sign.
    pub(crate) fn from_parts(days: i64, micros: i64) -> Result<Self> {
        let valid = -JULIAN_EPOCH * DAY..TIMESTAMP_END * DAY;
        let total = i64::try_from(i128::from(days) * i128::from(DAY) + i128::from(micros));
        total.ok().filter(|t| valid.contains(t)).map(Self).ok_or_else(|| out_of_range("timestamp"))
    }

    pub fn is_finite(self) -> bool {
        self != Self::INFINITY && self != Self::NEG_INFINITY
    }

    /// Applies `change` unless the timestamp is infinite.
    pub(crate) fn map_finite(self, change: impl FnOnce(Self) -> Result<Self>) -> Result<Self> {
        if self.is_finite() { change(self) } else { Ok(self) }
    }

    pub(crate) fn date(self) -> Date {
        match self {
            Self::INFINITY => Date::INFINITY,
            Self::NEG_INFINITY => Date::NEG_INFINITY,
            _ => Date(self.0.div_euclid(DAY) as i32),
        }
    }

    pub(crate) fn time(self) -> TimeOfDay {
        TimeOfDay(self.0.rem_euclid(DAY))
    }

    pub(crate) fn plus_micros(self, micros: i64) -> Result<Self> {
        self.map_finite(|time| {
            Self::from_parts(
                0,
                time.0.checked_add(micros).ok_or_else(|| out_of_range("timestamp"))?,
            )
        })
    }

    /// Adds months, then days, on the wall clock of `zone`, then the rest as elapsed time.
    pub fn plus_in(self, interval: Interval, zone: &TimeZone) -> Result<Self> {
        let mut time = self;
        for (months, days) in [(interval.months, 0), (0, interval.days)] {
            if (months, days) != (0, 0) && time.is_finite() {
                let local = zone.to_local(time)?;
                let mut day = i64::from(local.date().0) + i64::from(days);
                if months != 0 {
                    day = Civil::from_days(day).plus_months(months.into()).days();
                }
                time = zone.to_utc(Self::from_parts(day, local.time().0)?)?;
            }
        }
        time.plus_micros(interval.micros)
    }

    pub fn minus_in(self, interval: Interval, zone: &TimeZone) -> Result<Self> {
        self.plus_in(interval.negated()?, zone)
    }

    /// The time that elapsed since `earlier`, in days of 24 hours.
    pub(crate) fn since(self, earlier: Self) -> Result<Interval> {
        if !self.is_finite() || !earlier.is_finite() {
            let message = "cannot subtract infinite timestamps";
            return Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, message));
        }
        let micros = self.0.checked_sub(earlier.0).ok_or_else(|| out_of_range("interval"))?;
        Interval::from_micros(micros).justify_hours()
    }

    /// The difference in calendar years, months and days.
    pub(crate) fn age(self, earlier: Self) -> Result<Interval> {
        if !self.is_finite() || !earlier.is_finite() {
            return Err(out_of_range("timestamp"));
        }
        if self < earlier {
            return earlier.age(self)?.negated();
        }
        let (to, from) = (Civil::of(self.date()), Civil::of(earlier.date()));
        let micros = self.time().0 - earlier.time().0;
        let mut days = to.day - from.day + micros.div_euclid(DAY);
        let mut months = (to.year - from.year) * 12 + to.month - from.month;
        if days < 0 {
            (days, months) = (days + from.days_in_month(), months - 1);
        }
        Interval::checked(months.into(), days.into(), micros.rem_euclid(DAY).into())
    }
}

impl From<daybook_format::Timestamp> for Timestamp {
    fn from(time: daybook_format::Timestamp) -> Self {
        Self(time.0.saturating_add(Self::UNIX_EPOCH.0))
    }
}

impl From<Timestamp> for daybook_format::Timestamp {
    fn from(time: Timestamp) -> Self {
        Self(time.0.saturating_sub(Timestamp::UNIX_EPOCH.0))
    }
}
