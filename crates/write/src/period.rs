//! The retention period: how it is stored, and when it has passed.

use daybook_catalog::spaces;
use daybook_format::{DecodeError, Timestamp};
use daybook_projection::Transaction;
use daybook_store::Reader;
use daybook_value::{Interval, Result, SqlError, TimeZone};

use crate::keys;

const PERIOD_VERSION: u8 = 1;
const DAY_MICROS: i64 = 86_400_000_000;

/// `None` keeps history for ever.
pub fn period(reader: &dyn Reader) -> Result<Option<Interval>> {
    let Some(found) = reader.get(&spaces::RETENTION.prefix())? else { return Ok(None) };
    let mut input = daybook_format::codec::Decoder(&found.value);
    match input.byte()? {
        PERIOD_VERSION if input.is_empty() => Ok(None),
        PERIOD_VERSION => Ok(Some(Interval {
            months: i32::from_be_bytes(input.array()?),
            days: i32::from_be_bytes(input.array()?),
            micros: i64::from_be_bytes(input.array()?),
        })),
        version => Err(DecodeError::UnknownVersion(version).into()),
    }
}

pub(crate) fn set_period(txn: &mut Transaction, period: Option<Interval>) -> Result<()> {
    let mut value = vec![PERIOD_VERSION];
    if let Some(period @ Interval { months, days, micros }) = period {
        if months < 0 || days < 0 || micros < 0 || period == Interval::default() {
            return Err(SqlError::invalid_parameter("a retention period must be positive")
                .with_hint("NULL keeps history for ever."));
        }
        expiry(txn.snapshot().view().time(), period)?;
        value.extend(
            [&months.to_be_bytes()[..], &days.to_be_bytes(), &micros.to_be_bytes()].concat(),
        );
    }
    keys::set(txn, spaces::RETENTION.prefix().to_vec(), Some(value)).map(drop)
}

/// Whether the cluster has been restored since its period was last set.
pub(crate) fn is_paused(reader: &dyn Reader) -> Result<bool> {
    let Some(period) = reader.get(&spaces::RETENTION.prefix())? else { return Ok(false) };
    let mut keys = reader.scan(&spaces::RETENTION.range())?;
    while let Some(key) = keys.next()? {
        crate::run::count_row()?;
        if key.position > period.position {
            return Ok(true);
        }
    }
    Ok(false)
}

/// When the period has passed over `time` and over every earlier time. It never falls as `time`
/// rises. Months and days are those of UTC.
pub(crate) fn expiry(time: Timestamp, period: Interval) -> Result<Timestamp> {
    let utc = &TimeZone::default();
    let months = Interval { months: period.months, ..Interval::default() };
    let mut later = daybook_value::Timestamp::from(time).plus_in(months, utc)?;
    // A month after any hour of 28 to 31 January is 28 February, so the last three wait for its end.
    if later.minus_in(months, utc)? != time.into() {
        later.0 += DAY_MICROS - later.0.rem_euclid(DAY_MICROS);
    }
    Ok(later.plus_in(Interval { months: 0, ..period }, utc)?.into())
}

/// The latest time whose [`expiry`] has come by `now`.
pub(crate) fn cutoff(now: Timestamp, period: Interval) -> Option<Timestamp> {
    let has_expired = |time| expiry(Timestamp(time), period).is_ok_and(|due| due <= now);
    let (mut expired, mut kept) = (has_expired(0).then_some(0)?, now.0);
    while kept - expired > 1 {
        let middle = expired.midpoint(kept);
        *(if has_expired(middle) { &mut expired } else { &mut kept }) = middle;
    }
    Some(Timestamp(expired))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every third hour of fifteen months with a leap day, against the plain sum that the manual promises.
    #[test]
    fn nothing_expires_before_its_time_plus_the_period_or_a_day_after() {
        const STEP_MICROS: i64 = DAY_MICROS / 8;
        const DECEMBER_2027: i64 = 21_153 * DAY_MICROS;
        for period in ["1 month", "1 month 5 days", "1 month 15 days 1 hour", "7 years", "36 hours"]
        {
            let period: Interval = period.parse().unwrap();
            let mut latest_sum = Timestamp(0);
            for step in 0..8 * 460 {
                let time = Timestamp(DECEMBER_2027 + step * STEP_MICROS);
                let sum =
                    daybook_value::Timestamp::from(time).plus_in(period, &TimeZone::default());
                latest_sum = latest_sum.max(sum.unwrap().into());
                let due = expiry(time, period).unwrap();
                assert!((0..=DAY_MICROS).contains(&(due.0 - latest_sum.0)), "{time:?} {period:?}");
                assert!(
                    cutoff(Timestamp(due.0 - 1), period).unwrap() < time,
                    "{time:?} {period:?}"
                );
                assert!(cutoff(due, period).unwrap() >= time, "{time:?} {period:?}");
            }
        }
    }
}
