//! Operators and functions on dates, times and intervals.

use super::call::Rest;
use super::resolve::params::*;
use super::{ScalarFn, Scalars};
use crate::Dependence::{Clock, Settings};
use crate::datetime::calendar::Civil;
use crate::datetime::fields::{self, Field};
use crate::datetime::{DAY, HOUR, MINUTE, SECOND, out_of_range};
use crate::functions::call::Arg;
use crate::numeric::division_by_zero;
use crate::{
    Context, Date, Interval, Result, SqlError, SqlState, TimeOfDay, TimeZone, Timestamp, Value,
};

const UTC: &TimeZone = &TimeZone::UTC;

pub(super) fn register(r: &mut Scalars) {
    date_operators(r);
    timestamp_operators(r);
    interval_operators(r);
    clock(r);
    parts(r);
    zones(r);
    constructors(r);
}

fn plain(time: Result<Timestamp>) -> Result<Value> {
    time.map(Value::Timestamp)
}

fn zoned(time: Result<Timestamp>) -> Result<Value> {
    time.map(Value::TimestampTz)
}

fn date_operators(r: &mut Scalars) {
    r.add("+", [DATE, INT4], DATE, f!(|date: Date, days: i64| date.plus_days(days)?));
    r.add("+", [INT4, DATE], DATE, f!(|days: i64, date: Date| date.plus_days(days)?));
    r.add("-", [DATE, INT4], DATE, f!(|date: Date, days: i64| date.plus_days(-days)?));
    r.add("-", [DATE, DATE], INT4, f!(|a: Date, b: Date| days_between(a, b)?));
    r.add("+", [DATE, TIME], TIMESTAMP, f!(|date: Date, time: TimeOfDay| plain(date.at(time))?));
    r.add("+", [TIME, DATE], TIMESTAMP, f!(|time: TimeOfDay, date: Date| plain(date.at(time))?));
    r.add(
        "+",
        [DATE, INTERVAL],
        TIMESTAMP,
        f!(|d: Date, i: Interval| plain(d.midnight()?.plus_in(i, UTC))?),
    );
    r.add(
        "+",
        [INTERVAL, DATE],
        TIMESTAMP,
        f!(|i: Interval, d: Date| plain(d.midnight()?.plus_in(i, UTC))?),
    );
    r.add(
        "-",
        [DATE, INTERVAL],
        TIMESTAMP,
        f!(|d: Date, i: Interval| plain(d.midnight()?.minus_in(i, UTC))?),
    );
    r.add(
        "+",
        [TIME, INTERVAL],
        TIME,
        f!(|t: TimeOfDay, i: Interval| on_clock(t.0 + i.micros % DAY)),
    );
    r.add(
        "+",
        [INTERVAL, TIME],
        TIME,
        f!(|i: Interval, t: TimeOfDay| on_clock(t.0 + i.micros % DAY)),
    );
    r.add(
        "-",
        [TIME, INTERVAL],
        TIME,
        f!(|t: TimeOfDay, i: Interval| on_clock(t.0 - i.micros % DAY)),
    );
    r.add(
        "-",
        [TIME, TIME],
        INTERVAL,
        f!(|a: TimeOfDay, b: TimeOfDay| Interval::from_micros(a.0 - b.0)),
    );
    r.add("isfinite", [DATE], BOOL, f!(|date: Date| date.is_finite()));
}

fn on_clock(micros: i64) -> TimeOfDay {
    TimeOfDay(micros.rem_euclid(DAY))
}

fn days_between(later: Date, earlier: Date) -> Result<i32> {
    if later.is_finite() && earlier.is_finite() {
        return Ok(later.0 - earlier.0);
    }
    Err(SqlError::new(SqlState::DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates"))
}

fn timestamp_operators(r: &mut Scalars) {
    let (ts, tz) = (TIMESTAMP, TIMESTAMPTZ);
    r.add("+", [ts, INTERVAL], ts, f!(|t: Timestamp, i: Interval| plain(t.plus_in(i, UTC))?));
    r.add("+", [INTERVAL, ts], ts, f!(|i: Interval, t: Timestamp| plain(t.plus_in(i, UTC))?));
    r.add("-", [ts, INTERVAL], ts, f!(|t: Timestamp, i: Interval| plain(t.minus_in(i, UTC))?));
    let in_zone: [(_, _, ScalarFn); 3] = [
        ("+", [tz, INTERVAL], f!(cx, |t: Timestamp, i: Interval| zoned(t.plus_in(i, &cx.zone))?)),
        ("+", [INTERVAL, tz], f!(cx, |i: Interval, t: Timestamp| zoned(t.plus_in(i, &cx.zone))?)),
        ("-", [tz, INTERVAL], f!(cx, |t: Timestamp, i: Interval| zoned(t.minus_in(i, &cx.zone))?)),
    ];
    for (symbol, params, body) in in_zone {
        r.add(symbol, params, tz, body).reads(Settings);
    }
    for param in [ts, tz] {
        r.add("-", [param; 2], INTERVAL, f!(|a: Timestamp, b: Timestamp| a.since(b)?));
        r.add("isfinite", [param], BOOL, f!(|time: Timestamp| time.is_finite()));
    }
    r.add("age", [ts; 2], INTERVAL, f!(|a: Timestamp, b: Timestamp| a.age(b)?));
    let age: ScalarFn = f!(cx, |a: Timestamp, b: Timestamp| age_in_zone(a, b, cx)?);
    r.add("age", [tz; 2], INTERVAL, age).reads(Settings);
}

/// The difference of two local times. Where clocks went back, the later instant may have the
/// earlier one, and then it is the time that passed.
fn age_in_zone(to: Timestamp, from: Timestamp, context: &Context) -> Result<Interval> {
    let (local_to, local_from) = (context.zone.to_local(to)?, context.zone.to_local(from)?);
    if local_to.cmp(&local_from) == to.cmp(&from) {
        local_to.age(local_from)
    } else {
        to.since(from)
    }
}

fn interval_operators(r: &mut Scalars) {
    let span = INTERVAL;
    r.add("+", [span; 2], span, f!(|a: Interval, b: Interval| a.plus(b)?));
    r.add("-", [span; 2], span, f!(|a: Interval, b: Interval| a.plus(b.negated()?)?));
    r.add("-", [span], span, f!(|a: Interval| a.negated()?));
    r.add("*", [span, FLOAT8], span, f!(|a: Interval, n: f64| a.scaled(|part| part * n)?));
    r.add("*", [FLOAT8, span], span, f!(|n: f64, a: Interval| a.scaled(|part| part * n)?));
    let divide: ScalarFn = f!(|a: Interval, n: f64| {
        if n == 0.0 { Err(division_by_zero())? } else { a.scaled(|part| part / n)? }
    });
    r.add("/", [span, FLOAT8], span, divide);
    r.add("justify_hours", [span], span, f!(|a: Interval| a.justify_hours()?));
    r.add("justify_days", [span], span, f!(|a: Interval| a.justify_days()?));
    r.add("justify_interval", [span], span, f!(|a: Interval| a.justify()?));
}

fn local_now(context: &Context) -> Result<Timestamp> {
    context.zone.to_local(context.now)
}

fn clock(r: &mut Scalars) {
    for name in ["now", "current_timestamp", "transaction_timestamp", "statement_timestamp"] {
        r.add(name, [], TIMESTAMPTZ, |_, cx| Ok(Value::TimestampTz(cx.now))).reads(Clock);
    }
    r.add("localtimestamp", [], TIMESTAMP, |_, cx| plain(local_now(cx))).reads(Clock);
    r.add("current_date", [], DATE, |_, cx| Ok(local_now(cx)?.date().into())).reads(Clock);
    r.add("localtime", [], TIME, |_, cx| Ok(local_now(cx)?.time().into())).reads(Clock);
    let age: ScalarFn = f!(cx, |time: Timestamp| local_now(cx)?.date().midnight()?.age(time)?);
    r.add("age", [TIMESTAMP], INTERVAL, age).reads(Clock);
    let age: ScalarFn =
        f!(cx, |time: Timestamp| local_now(cx)?.date().midnight()?.age(cx.zone.to_local(time)?)?);
    r.add("age", [TIMESTAMPTZ], INTERVAL, age).reads(Clock);
}

fn extract(unit: &str, value: &Value, context: &Context) -> Result<Value> {
    match fields::extract(unit, value, &context.zone)? {
        Field::Finite(number) => Ok(number.into()),
        Field::Infinite(None) => Ok(Value::Null),
        Field::Infinite(Some(_)) => Err(SqlError::unsupported("an infinite numeric")),
    }
}

fn date_part(unit: &str, value: &Value, context: &Context) -> Result<Value> {
    match fields::extract(unit, value, &context.zone)? {
        Field::Finite(number) => Ok(number.to_f64().into()),
        Field::Infinite(infinity) => Ok(infinity.into()),
    }
}

fn parts(r: &mut Scalars) {
    for param in [DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL] {
        let reads = if param == TIMESTAMPTZ { Settings } else { Default::default() };
        r.add("extract", [TEXT, param], NUMERIC, f!(cx, |u: &str, v: &Value| extract(u, v, cx)?))
            .reads(reads);
        let body: ScalarFn = match param {
            DATE => f!(cx, |u: &str, date: Date| date_part(u, &plain(date.midnight())?, cx)?),
            _ => f!(cx, |u: &str, v: &Value| date_part(u, v, cx)?),
        };
        r.add("date_part", [TEXT, param], FLOAT8, body).reads(reads);
    }
    let (ts, tz) = (TIMESTAMP, TIMESTAMPTZ);
    r.add(
        "date_trunc",
        [TEXT, ts],
        ts,
        f!(|u: &str, t: Timestamp| plain(fields::truncate(u, t, UTC))?),
    );
    let truncate: ScalarFn = f!(cx, |unit: &str, time: Timestamp, zone: Option<&str>| {
        let zone = zone.map(TimeZone::lookup).transpose()?;
        zoned(fields::truncate(unit, time, zone.as_ref().unwrap_or(&cx.zone)))?
    });
    r.add("date_trunc", [TEXT, tz, TEXT], tz, truncate).optional(1).reads(Settings);
    r.add("date_trunc", [TEXT, INTERVAL], INTERVAL, f!(|u: &str, i: Interval| i.truncated_to(u)?));
    r.add("date_bin", [INTERVAL, ts, ts], ts, f!(|all: Rest| plain(bin(all.0))?));
    r.add("date_bin", [INTERVAL, tz, tz], tz, f!(|all: Rest| zoned(bin(all.0))?));
    r.add("date", [ts], DATE, f!(|time: Timestamp| time.date()));
    r.add("date", [tz], DATE, f!(cx, |time: Timestamp| cx.zone.to_local(time)?.date()))
        .reads(Settings);
}

fn bin(mut args: &[Value]) -> Result<Timestamp> {
    let stride = Interval::read(&mut args)?;
    let (time, origin) = (Timestamp::read(&mut args)?, Timestamp::read(&mut args)?);
    time.map_finite(|time| {
        if stride.months != 0 {
            return Err(SqlError::unsupported("binning by months or years"));
        }
        if stride.span() <= 0 || !origin.is_finite() {
            return Err(out_of_range("stride or origin"));
        }
        let past = (i128::from(time.0) - i128::from(origin.0)).rem_euclid(stride.span());
        time.plus_micros(i64::try_from(-past).map_err(|_| out_of_range("interval"))?)
    })
}

fn zone_of(zone: &Value) -> Result<TimeZone> {
    match zone {
        Value::Interval(Interval { months: 0, days: 0, micros }) => {
            TimeZone::fixed(micros / SECOND)
        }
        Value::Text(name) => return TimeZone::lookup(name),
        _ => None,
    }
    .ok_or_else(|| SqlError::invalid_parameter("a time zone's interval must be less than a day"))
}

fn zones(r: &mut Scalars) {
    for zone in [TEXT, INTERVAL] {
        let to_local: ScalarFn =
            f!(|zone: &Value, t: Timestamp| plain(zone_of(zone)?.to_local(t))?);
        r.add("timezone", [zone, TIMESTAMPTZ], TIMESTAMP, to_local);
        let to_utc: ScalarFn = f!(|zone: &Value, t: Timestamp| zoned(zone_of(zone)?.to_utc(t))?);
        r.add("timezone", [zone, TIMESTAMP], TIMESTAMPTZ, to_utc);
    }
}

/// Takes a year, a month and a day. A negative year is BC.
fn make_date(args: &mut &[Value]) -> Result<Date> {
    let (year, month, day) = (i64::read(args)?, i64::read(args)?, i64::read(args)?);
    let civil = Civil { year: year + i64::from(year < 0), month, day };
    if year != 0 && civil.is_valid() {
        Date::checked(civil.days())
    } else {
        Err(out_of_range("date field value"))
    }
}

/// Takes an hour, a minute and seconds.
fn make_time(args: &mut &[Value]) -> Result<TimeOfDay> {
    let (hour, minute, seconds) = (i64::read(args)?, i64::read(args)?, f64::read(args)?);
    let is_valid =
        (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60.0).contains(&seconds);
    let micros =
        is_valid.then(|| hour * HOUR + minute * MINUTE + (seconds * 1e6).round_ties_even() as i64);
    micros
        .filter(|&micros| micros <= DAY)
        .map(TimeOfDay)
        .ok_or_else(|| out_of_range("time field value"))
}

fn make_timestamp(args: &mut &[Value]) -> Result<Timestamp> {
    make_date(args)?.at(make_time(args)?)
}

fn make_timestamptz(mut args: &[Value], context: &Context) -> Result<Value> {
    let local = make_timestamp(&mut args)?;
    let zone = match <Option<&str>>::read(&mut args)? {
        Some(name) if name.starts_with(['+', '-']) => {
            return Err(SqlError::unsupported("a numeric zone in make_timestamptz"));
        }
        Some(name) => TimeZone::lookup(name)?,
        None => context.zone.clone(),
    };
    zoned(zone.to_utc(local))
}

/// Takes years, months, weeks, days, hours, minutes and seconds, each of which may be left out.
fn make_interval(mut args: &[Value], _: &Context) -> Result<Value> {
    let mut next = |unit: i64| {
        <Option<i64>>::read(&mut args).map(|n| i128::from(n.unwrap_or(0)) * i128::from(unit))
    };
    let (months, days, micros) =
        (next(12)? + next(1)?, next(7)? + next(1)?, next(HOUR)? + next(MINUTE)?);
    let seconds = <Option<f64>>::read(&mut args)?.unwrap_or(0.0);
    Ok(Interval::checked(months, days, micros + i128::from(micros_of(seconds)?))?.into())
}

fn micros_of(seconds: f64) -> Result<i64> {
    num_traits::cast((seconds * 1e6).round_ties_even()).ok_or_else(|| out_of_range("seconds"))
}

fn from_unix(seconds: f64) -> Result<Timestamp> {
    match seconds {
        f64::INFINITY => Ok(Timestamp::INFINITY),
        f64::NEG_INFINITY => Ok(Timestamp::NEG_INFINITY),
        _ => Timestamp::from_parts(
            0,
            micros_of(seconds + (Timestamp::UNIX_EPOCH.0 / SECOND) as f64)?,
        ),
    }
}

fn constructors(r: &mut Scalars) {
    let n = INT4;
    r.add("make_date", [n; 3], DATE, |mut args, _| Ok(make_date(&mut args)?.into()));
    r.add("make_time", [n, n, FLOAT8], TIME, |mut args, _| Ok(make_time(&mut args)?.into()));
    r.add("make_timestamp", [n, n, n, n, n, FLOAT8], TIMESTAMP, |mut args, _| {
        plain(make_timestamp(&mut args))
    });
    r.add("make_timestamptz", [n, n, n, n, n, FLOAT8, TEXT], TIMESTAMPTZ, make_timestamptz)
        .optional(1)
        .reads(Settings);
    r.add("make_interval", [n, n, n, n, n, n, FLOAT8], INTERVAL, make_interval).optional(7);
    r.add("to_timestamp", [FLOAT8], TIMESTAMPTZ, f!(|seconds: f64| zoned(from_unix(seconds))?));
}
