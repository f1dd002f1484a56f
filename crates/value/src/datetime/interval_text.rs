//! Intervals as text: PostgreSQL's own style, and ISO 8601 durations.

use std::fmt;
use std::str::FromStr;

use super::fields::Unit;
use super::interval::MONTH_DAYS;
use super::tokens::{self, Flaw, Token, clock_micros, split_fraction, whole};
use super::{DAY, Interval, write};
use crate::text::display;
use crate::{Result, SqlError};

impl Interval {
    /// `INTERVAL '3' DAY`: reads `text`, taking a bare number in `unit` and dropping smaller fields.
    pub fn parse_in(text: &str, unit: &str) -> Result<Self> {
        match Unit::named(unit) {
            Some(Unit::Second) => text.parse(),
            Some(unit @ (Unit::Minute | Unit::Hour | Unit::Day | Unit::Month | Unit::Year)) => {
                read(text, unit)?.truncated(unit)
            }
            _ => Err(SqlError::unsupported(format_args!("INTERVAL ... {unit}"))),
        }
    }

    /// Such as `P1Y2M-3DT4H5M6.5S`. Each part has its own sign.
    pub(crate) fn write_iso(self, out: &mut Vec<u8>) {
        const MINUTE: i64 = 60_000_000;
        let write_parts = |out: &mut Vec<u8>, parts: &[(i64, char)]| {
            for (count, unit) in parts.iter().filter(|(count, _)| *count != 0) {
                display(out, format_args!("{count}{unit}"));
            }
        };
        let (months, minutes, rest) =
            (i64::from(self.months), self.micros / MINUTE, self.micros % MINUTE);
        let is_zero = months == 0 && self.days == 0 && self.micros == 0;
        out.push(b'P');
        write_parts(out, &[(months / 12, 'Y'), (months % 12, 'M'), (self.days.into(), 'D')]);
        out.extend((self.micros != 0 || is_zero).then_some(b'T'));
        write_parts(out, &[(minutes / 60, 'H'), (minutes % 60, 'M')]);
        if rest != 0 || is_zero {
            let (sign, rest) = (if rest < 0 { "-" } else { "" }, rest.abs());
            let fraction = format!(".{:06}", rest % 1_000_000);
            let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
            display(out, format_args!("{sign}{}{fraction}S", rest / 1_000_000));
        }
    }
}

impl FromStr for Interval {
    type Err = SqlError;

    fn from_str(text: &str) -> Result<Self> {
        read(text, Unit::Second)
    }
}

fn read(text: &str, bare_unit: Unit) -> Result<Interval> {
    let mut sum = Sum::default();
    let outcome = match text.strip_prefix('P') {
        Some(duration) => sum.read_iso(duration),
        None => sum.read_words(text, bare_unit),
    };
    let outcome = outcome.and_then(|()| match sum.seen {
        0 => Err(Flaw::Syntax),
        _ => Interval::checked(sum.months, sum.days, sum.micros).map_err(|error| {
            if i32::try_from(sum.months).is_ok() { Flaw::Range } else { error.into() }
        }),
    });
    outcome.map_err(|flaw| flaw.explain("interval", text))
}

/// A number's whole part and its fraction.
fn split_number(number: &str) -> Result<(i64, f64), Flaw> {
    let (digits, fraction) = split_fraction(number)?;
    Ok((if digits.is_empty() && number.len() > 1 { 0 } else { whole(digits)? }, fraction))
}

/// PostgreSQL reads an ISO duration's number as one float, which decides how half a microsecond
/// rounds. That is followed only for seconds, and only while a float has every microsecond.
fn split_iso_number(number: &str, unit: Unit) -> Result<(i64, f64), Flaw> {
    let (count, fraction) = split_number(number)?;
    let float = number.parse::<f64>().ok().filter(|_| unit == Unit::Second && count < 100_000_000);
    Ok((count, float.map_or(fraction, |float| float - count as f64)))
}

#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    /// A bit for each unit that has been given.
    seen: u32,
}

impl Sum {
    fn mark(&mut self, unit: Unit) -> Result<(), Flaw> {
        let bit = 1 << unit as u32;
        let is_repeated = self.seen & bit != 0;
        self.seen |= bit;
        if is_repeated { Err(Flaw::Syntax) } else { Ok(()) }
    }

    fn add(&mut self, negative: bool, number: &str, unit: Unit) -> Result<(), Flaw> {
        self.add_split(negative, split_number(number)?, unit)
    }

    fn add_split(&mut self, negative: bool, number: (i64, f64), unit: Unit) -> Result<(), Flaw> {
        self.mark(unit)?;
        let (count, fraction) = number;
        let (count, fraction) =
            if negative { (-i128::from(count), -fraction) } else { (count.into(), fraction) };
        match (unit, unit.months(), unit.micros()) {
            (Unit::Month, ..) => {
                self.months += count;
                self.add_days(fraction * MONTH_DAYS as f64);
            }
            (Unit::Day | Unit::Week, ..) => {
                let days = if unit == Unit::Week { 7 } else { 1 };
                self.days += count * i128::from(days);
                self.add_days(fraction * f64::from(days));
            }
            (Unit::Quarter, ..) | (_, None, None) => return Err(Flaw::Syntax),
            (_, Some(months), _) => {
                self.months += count * i128::from(months);
                self.months += (fraction * months as f64).round_ties_even() as i128;
            }
            (_, _, Some(micros)) => {
                self.micros += count * i128::from(micros);
                self.add_micros(fraction * micros as f64);
            }
        }
        Ok(())
    }

    fn add_days(&mut self, days: f64) {
        self.days += days as i128;
        self.add_micros(days.fract() * DAY as f64);
    }

    /// An exact half rounds toward zero.
    fn add_micros(&mut self, micros: f64) {
        self.micros += micros as i128 + micros.fract().round_ties_even() as i128;
    }

    /// Reads from the right, where each number's unit has already been seen.
    fn read_words(&mut self, text: &str, bare_unit: Unit) -> Result<(), Flaw> {
        let mut tokens = tokens::split(text)?;
        let is_ago =
            |token: &mut Token| matches!(token, Token::Word(w) if w.eq_ignore_ascii_case("ago"));
        let ago = tokens.pop_if(is_ago).is_some();
        let (mut unit, mut awaits_number) = (bare_unit, false);
        for token in tokens.into_iter().rev() {
            let (negative, text) = match token {
                Token::Word(_) if awaits_number => return Err(Flaw::Syntax),
                Token::Word(word) => {
                    (unit, awaits_number) = (Unit::named(word).ok_or(Flaw::Syntax)?, true);
                    continue;
                }
                Token::Signed(negative, text) => (negative != ago, text),
                Token::Number(text) | Token::Clock(text) | Token::Joined(text) => (ago, text),
            };
            if text.contains(':') {
                [Unit::Hour, Unit::Minute, Unit::Second]
                    .into_iter()
                    .try_for_each(|u| self.mark(u))?;
                self.micros += i128::from(clock_micros(text)?) * if negative { -1 } else { 1 };
                unit = Unit::Day;
            } else if let Some((years, months)) = text.split_once('-') {
                if whole(months)? > 11 {
                    return Err(Flaw::Range);
                }
                self.add(negative, years, Unit::Year)?;
                self.add(negative, months, Unit::Month)?;
            } else {
                self.add(negative, text, unit)?;
                unit = if unit == Unit::Hour { Unit::Day } else { unit };
            }
            awaits_number = false;
        }
        if awaits_number { Err(Flaw::Syntax) } else { Ok(()) }
    }

    fn read_iso(&mut self, duration: &str) -> Result<(), Flaw> {
        let mut in_time = false;
        for part in duration.split_inclusive(|c: char| c.is_ascii_alphabetic()) {
            let (number, letter) = part.split_at_checked(part.len() - 1).ok_or(Flaw::Syntax)?;
            let unit = match (letter, in_time) {
                ("T", false) if number.is_empty() => {
                    in_time = true;
                    continue;
                }
                ("Y", false) => Unit::Year,
                ("M", false) => Unit::Month,
                ("W", false) => Unit::Week,
                ("D", false) => Unit::Day,
                ("H", true) => Unit::Hour,
                ("M", true) => Unit::Minute,
                ("S", true) => Unit::Second,
                _ => return Err(Flaw::Syntax),
            };
            let size = split_iso_number(number.strip_prefix('-').unwrap_or(number), unit)?;
            self.add_split(number.starts_with('-'), size, unit)?;
        }
        Ok(())
    }
}

/// Such as `1 year 2 mons -3 days +04:05:06`: a part after a negative one shows its sign.
impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut space, mut plus) = ("", "");
        let parts = [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")];
        for (count, unit) in parts.into_iter().filter(|(count, _)| *count != 0) {
            let (sign, plural) =
                (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
            write!(f, "{space}{sign}{count} {unit}{plural}")?;
            (space, plus) = (" ", if count < 0 { "+" } else { "" });
        }
        if space.is_empty() || self.micros != 0 {
            let mut clock = Vec::new();
            write::clock(&mut clock, self.micros.unsigned_abs());
            let sign = if self.micros < 0 { "-" } else { plus };
            write!(f, "{space}{sign}{}", String::from_utf8_lossy(&clock))?;
        }
        Ok(())
    }
}
