//! Dates and times in the ISO output style.

use super::calendar::Civil;
use super::{DAY, Date, HOUR, MINUTE, SECOND, TimeZone, Timestamp};

/// Appends `number` with leading zeros up to `width`.
pub(crate) fn padded(out: &mut Vec<u8>, number: u64, width: usize) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number).as_bytes();
    out.resize(out.len() + width.saturating_sub(digits.len()), b'0');
    out.extend_from_slice(digits);
}

fn infinity(out: &mut Vec<u8>, negative: bool) {
    out.extend_from_slice(if negative { b"-infinity" } else { b"infinity" });
}

/// Appends the day, then whatever `rest` appends, then the era.
fn day_then(out: &mut Vec<u8>, civil: Civil, rest: impl FnOnce(&mut Vec<u8>)) {
    padded(out, civil.era_year() as u64, 4);
    for part in [civil.month, civil.day] {
        out.push(b'-');
        padded(out, part as u64, 2);
    }
    rest(out);
    if civil.year <= 0 {
        out.extend_from_slice(b" BC");
    }
}

pub(crate) fn date(out: &mut Vec<u8>, date: Date) {
    if date.is_finite() {
        day_then(out, Civil::of(date), |_| {})
    } else {
        infinity(out, date.0 < 0)
    }
}

/// `HH:MM:SS`, and a fraction without trailing zeros.
pub(crate) fn clock(out: &mut Vec<u8>, micros: u64) {
    padded(out, micros / HOUR as u64, 2);
    for unit in [MINUTE, SECOND] {
        out.push(b':');
        padded(out, micros / unit as u64 % 60, 2);
    }
    let fraction = micros % SECOND as u64;
    if fraction != 0 {
        out.push(b'.');
        padded(out, fraction, 6);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

/// `+HH`, with minutes if `always_minutes` or there are any, and seconds if there are any.
pub(crate) fn offset(out: &mut Vec<u8>, seconds_east: i64, always_minutes: bool) {
    let seconds = seconds_east.unsigned_abs();
    out.push(if seconds_east < 0 { b'-' } else { b'+' });
    padded(out, seconds / 3600, 2);
    if always_minutes || !seconds.is_multiple_of(3600) {
        out.push(b':');
        padded(out, seconds / 60 % 60, 2);
    }
    if !seconds.is_multiple_of(60) {
        out.push(b':');
        padded(out, seconds % 60, 2);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Style {
    Sql,
    /// With a `T`, and minutes in the offset.
    Json,
}

/// With a `zone`, writes the wall-clock time there and the offset.
pub(crate) fn timestamp(out: &mut Vec<u8>, time: Timestamp, zone: Option<&TimeZone>, style: Style) {
    if !time.is_finite() {
        return infinity(out, time.0 < 0);
    }
    let seconds_east = zone.map(|zone| zone.offset_at(time));
    let local = time.0.saturating_add(seconds_east.unwrap_or(0) * SECOND);
    day_then(out, Civil::from_days(local.div_euclid(DAY)), |out| {
        out.push(if style == Style::Json { b'T' } else { b' ' });
        clock(out, local.rem_euclid(DAY) as u64);
        if let Some(seconds_east) = seconds_east {
            offset(out, seconds_east, style == Style::Json);
        }
    });
}
