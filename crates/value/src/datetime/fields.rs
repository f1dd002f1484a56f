//! The named parts of dates and times: `extract` and `date_trunc`.

use super::calendar::Civil;
use super::interval::MONTH_DAYS;
use super::{DAY, HOUR, Interval, JULIAN_EPOCH, MINUTE, SECOND, TimeZone, Timestamp};
use crate::{Numeric, Result, SqlError, SqlState, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Epoch,
    Weekday,
    IsoWeekday,
    DayOfYear,
    IsoYear,
    Julian,
    Zone,
    ZoneHour,
    ZoneMinute,
}

impl Unit {
    pub fn named(name: &str) -> Option<Self> {
        let mut buffer = [0; 16];
        let lower = buffer.get_mut(..name.len())?;
        lower.copy_from_slice(name.as_bytes());
        lower.make_ascii_lowercase();
        Some(match str::from_utf8(lower).ok()? {
            "us" | "usec" | "usecs" | "microsecond" | "microseconds" => Self::Microsecond,
            "ms" | "msec" | "msecs" | "millisecond" | "milliseconds" => Self::Millisecond,
            "s" | "sec" | "secs" | "second" | "seconds" => Self::Second,
            "m" | "min" | "mins" | "minute" | "minutes" => Self::Minute,
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::Hour,
            "d" | "day" | "days" => Self::Day,
            "w" | "week" | "weeks" => Self::Week,
            "mon" | "mons" | "month" | "months" => Self::Month,
            "qtr" | "quarter" => Self::Quarter,
            "y" | "yr" | "yrs" | "year" | "years" => Self::Year,
            "dec" | "decs" | "decade" | "decades" => Self::Decade,
            "c" | "cent" | "century" | "centuries" => Self::Century,
            "mil" | "mils" | "millennium" | "millenniums" | "millennia" => Self::Millennium,
            "epoch" => Self::Epoch,
            "dow" => Self::Weekday,
            "isodow" => Self::IsoWeekday,
            "doy" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "julian" => Self::Julian,
            "timezone" => Self::Zone,
            "timezone_hour" => Self::ZoneHour,
            "timezone_minute" => Self::ZoneMinute,
            _ => return None,
        })
    }

    /// The length of a unit shorter than a day.
    pub(super) fn micros(self) -> Option<i64> {
        [1, 1000, SECOND, MINUTE, HOUR].get(self as usize).copied()
    }

    /// The length of a unit of whole months.
    pub(super) fn months(self) -> Option<i64> {
        let index = (self as usize).checked_sub(Self::Month as usize)?;
        [1, 3, 12, 120, 1200, 12_000].get(index).copied()
    }

    /// Whether the field grows without bound, and so is infinite for an infinite time.
    fn is_unbounded(self) -> bool {
        use Unit::{Century, Decade, Epoch, IsoYear, Julian, Millennium, Year};
        matches!(self, Year | Decade | Century | Millennium | Epoch | IsoYear | Julian)
    }
}

fn unrecognized(name: &str) -> SqlError {
    SqlError::invalid_parameter(format!("unit \"{name}\" not recognized"))
}

fn unsupported(name: &str, type_name: &str) -> SqlError {
    let message = format!("unit \"{name}\" not supported for type {type_name}");
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
}

/// A field's value: `None` for an oscillating field of an infinite time.
pub(crate) enum Field {
    Finite(Numeric),
    Infinite(Option<f64>),
}

pub(crate) fn extract(name: &str, value: &Value, zone: &TimeZone) -> Result<Field> {
    let unit = Unit::named(name).ok_or_else(|| unrecognized(name))?;
    let infinite =
        |sign: f64| Ok(Field::Infinite(unit.is_unbounded().then_some(sign * f64::INFINITY)));
    let (field, type_name) = match *value {
        Value::Date(date) if !date.is_finite() => return infinite(date.0.into()),
        Value::Timestamp(time) | Value::TimestampTz(time) if !time.is_finite() => {
            return infinite(time.0 as f64);
        }
        Value::Date(date) => (of_day(unit, date.0.into()).map(Numeric::from), "date"),
        Value::Time(time) if unit == Unit::Epoch => (Some(Numeric::new(time.0, 6)), "time"),
        Value::Time(time) => (of_clock(unit, time.0), "time without time zone"),
        Value::Timestamp(time) => (of_timestamp(unit, time, None)?, "timestamp without time zone"),
        Value::TimestampTz(time) => {
            (of_timestamp(unit, time, Some(zone.offset_at(time)))?, "timestamp with time zone")
        }
        Value::Interval(interval) => (of_interval(unit, interval), "interval"),
        _ => return Err(value.mistyped("timestamp")),
    };
    field.map(Field::Finite).ok_or_else(|| unsupported(name, type_name))
}

fn of_clock(unit: Unit, micros: i64) -> Option<Numeric> {
    Some(match unit {
        Unit::Microsecond => Numeric::new(micros % MINUTE, 0),
        Unit::Millisecond => Numeric::new(micros % MINUTE, 3),
        Unit::Second => Numeric::new(micros % MINUTE, 6),
        Unit::Minute => (micros / MINUTE % 60).into(),
        Unit::Hour => (micros / HOUR).into(),
        _ => return None,
    })
}

fn of_day(unit: Unit, days: i64) -> Option<i64> {
    let civil = Civil::from_days(days);
    let skipping_zero = |year: i64| if year > 0 { year } else { year - 1 };
    Some(match unit {
        Unit::Day => civil.day,
        Unit::Week => civil.iso_week().1,
        Unit::Month => civil.month,
        Unit::Quarter => (civil.month + 2) / 3,
        Unit::Year => skipping_zero(civil.year),
        Unit::Decade => civil.year.div_euclid(10),
        Unit::Century => civil.period(100),
        Unit::Millennium => civil.period(1000),
        Unit::Epoch => (days - Timestamp::UNIX_EPOCH.0 / DAY) * (DAY / SECOND),
        Unit::Weekday => civil.weekday(),
        Unit::IsoWeekday => civil.iso_weekday(),
        Unit::DayOfYear => civil.day_of_year(),
        Unit::IsoYear => skipping_zero(civil.iso_week().0),
        Unit::Julian => days + JULIAN_EPOCH,
        _ => return None,
    })
}

fn of_timestamp(unit: Unit, time: Timestamp, seconds_east: Option<i64>) -> Result<Option<Numeric>> {
    let local = time.plus_micros(seconds_east.unwrap_or(0) * SECOND)?;
    let (days, micros) = (i64::from(local.date().0), local.time().0);
    Ok(match unit {
        Unit::Epoch => {
            Some(Numeric::from_wide(i128::from(time.0) - i128::from(Timestamp::UNIX_EPOCH.0), 6))
        }
        Unit::Julian => {
            let fraction = Numeric::from(micros).divided_by(&DAY.into())?;
            Some(fraction.plus(&(days + JULIAN_EPOCH).into())?)
        }
        Unit::Zone => seconds_east.map(Numeric::from),
        Unit::ZoneHour => seconds_east.map(|seconds| (seconds / 3600).into()),
        Unit::ZoneMinute => seconds_east.map(|seconds| (seconds / 60 % 60).into()),
        _ => of_clock(unit, micros).or_else(|| of_day(unit, days).map(Numeric::from)),
    })
}

fn of_interval(unit: Unit, interval: Interval) -> Option<Numeric> {
    let (months, days) = (i64::from(interval.months), i64::from(interval.days));
    match unit {
        Unit::Day => Some(days.into()),
        Unit::Month => Some((months % 12).into()),
        Unit::Quarter => Some((months % 12 / 3 + 1).into()),
        Unit::Epoch => {
            // A year counts as 365.25 days.
            let quarter_days = months / 12 * 1461 + (months % 12 * MONTH_DAYS + days) * 4;
            let micros =
                i128::from(quarter_days) * i128::from(DAY / 4) + i128::from(interval.micros);
            Some(Numeric::from_wide(micros, 6))
        }
        _ => unit.months().map(|n| (months / n).into()).or_else(|| of_clock(unit, interval.micros)),
    }
}

/// `date_trunc`. A timestamp without a zone is truncated in UTC.
pub(crate) fn truncate(name: &str, time: Timestamp, zone: &TimeZone) -> Result<Timestamp> {
    let unit = Unit::named(name).ok_or_else(|| unrecognized(name))?;
    time.map_finite(|time| {
        let local = zone.to_local(time)?;
        if let Some(length) = unit.micros() {
            return time.plus_micros(-local.0.rem_euclid(length));
        }
        let civil = Civil::of(local.date());
        let days = match (unit, unit.months()) {
            (Unit::Day, _) => civil.days(),
            (Unit::Week, _) => civil.days() + 1 - civil.iso_weekday(),
            (_, Some(length)) => {
                // Centuries and millennia start in a year that ends in 1.
                let origin = if length > 120 { 12 } else { 0 };
                let past = (civil.year * 12 + civil.month - 1 - origin).rem_euclid(length);
                Civil { day: 1, ..civil }.plus_months(-past).days()
            }
            _ => return Err(unrecognized(name)),
        };
        zone.to_utc(Timestamp::from_parts(days, 0)?)
    })
}

impl Interval {
    pub(crate) fn truncated_to(self, name: &str) -> Result<Self> {
        self.truncated(Unit::named(name).ok_or_else(|| unrecognized(name))?)
    }

    pub(super) fn truncated(self, unit: Unit) -> Result<Self> {
        match (unit, unit.months(), unit.micros()) {
            (Unit::Day, ..) => Ok(Self { micros: 0, ..self }),
            (Unit::Week, ..) => Err(unsupported("week", "interval")),
            (_, Some(n), _) => {
                Ok(Self { months: self.months - self.months % n as i32, days: 0, micros: 0 })
            }
            (_, _, Some(n)) => Ok(Self { micros: self.micros - self.micros % n, ..self }),
            _ => Err(unrecognized(&format!("{unit:?}").to_lowercase())),
        }
    }
}
