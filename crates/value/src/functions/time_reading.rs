//! Reading a date or a time by a template: `to_date` and `to_timestamp`.

use super::resolve::params::*;
use super::time_format::{Field, Part, split, unsupported};
use super::{ScalarFn, Scalars};
use crate::Dependence::Settings;
use crate::datetime::calendar::{Civil, MONTHS, WEEKDAYS};
use crate::datetime::{DAY, HOUR, MINUTE, SECOND, out_of_range};
use crate::{Date, Result, SqlError, SqlState, TimeOfDay, Value};

const NUMBERS: [&str; 13] =
    ["YYYY", "YYY", "YY", "Y", "MM", "DD", "HH24", "HH12", "HH", "MI", "SS", "MS", "US"];
const NAMES: [&str; 8] = ["MONTH", "MON", "DAY", "DY", "AM", "PM", "A.M.", "P.M."];

pub(super) fn register(r: &mut Scalars) {
    r.add("to_date", [TEXT; 2], DATE, f!(|text: &str, f: &str| Reading::of(text, f)?.date()?));
    let body: ScalarFn = f!(cx, |text: &str, f: &str| {
        let reading = Reading::of(text, f)?;
        Value::TimestampTz(cx.zone.to_utc(reading.date()?.at(reading.time()?)?)?)
    });
    r.add("to_timestamp", [TEXT; 2], TIMESTAMPTZ, body).reads(Settings);
}

/// The fields that a text gave for a template. As in PostgreSQL, zero stands for none.
#[derive(Default)]
struct Reading {
    year: i64,
    month: i64,
    day: i64,
    weekday: i64,
    hour: i64,
    minute: i64,
    second: i64,
    millis: i64,
    micros: i64,
    /// 0 or 1.
    half_day: i64,
    is_twelve_hour: bool,
}

fn is_space(character: char) -> bool {
    matches!(character, ' ' | '\t'..='\r')
}

/// Takes white space from the start of `text`, and counts it.
fn skip_spaces(text: &mut &str) -> isize {
    let before = text.len();
    *text = text.trim_start_matches(is_space);
    (before - text.len()) as isize
}

/// Whether a number that stands before this part must have its full width.
fn starts_with_digit(part: &Part<'_>) -> bool {
    match part {
        Part::Field(field) => NUMBERS.contains(&field.pattern),
        Part::Literal(character) | Part::Quoted(character) => character.is_ascii_digit(),
    }
}

impl Reading {
    fn of(mut text: &str, template: &str) -> Result<Self> {
        let (mut reading, parts) = (Self::default(), split(template));
        for part in &parts {
            if let Part::Field(field) = part
                && (field.has_suffix || ![&NUMBERS[..], &NAMES].concat().contains(&field.pattern))
            {
                return Err(unsupported(field));
            }
        }
        // White space that has been passed, and that no part of the template has stood for yet.
        let mut spare = 0;
        for (index, part) in parts.iter().enumerate() {
            if text.is_empty() {
                break;
            }
            if index == 0 || matches!(part, Part::Field(_)) {
                spare += skip_spaces(&mut text);
            }
            let is_separator = |c: char| is_space(c) || c.is_ascii_punctuation();
            match part {
                Part::Literal(character) if is_separator(*character) => {
                    match text.strip_prefix(is_separator) {
                        Some(rest) => text = rest,
                        None => spare -= 1,
                    }
                }
                Part::Literal(_) | Part::Quoted(_) if spare > 0 => spare -= 1,
                Part::Literal(_) | Part::Quoted(_) => {
                    text = text.strip_prefix(|_| true).unwrap_or(text);
                }
                Part::Field(field) => {
                    let is_packed =
                        !field.is_bare && parts.get(index + 1).is_some_and(starts_with_digit);
                    text = reading.take(field, is_packed, text)?;
                    spare = skip_spaces(&mut text);
                }
            }
        }
        Ok(reading)
    }

    /// Reads one field, and gives the rest. A number that another follows at once has a fixed width.
    fn take<'a>(&mut self, field: &Field<'_>, is_packed: bool, text: &'a str) -> Result<&'a str> {
        let invalid = || {
            let message = format!("invalid value \"{text}\" for \"{}\"", field.spelling);
            SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message)
        };
        let name = |first: i64, names: &mut dyn Iterator<Item = &str>| {
            let starts = |(_, name): &(i64, &str)| {
                text.get(..name.len()).is_some_and(|s| s.eq_ignore_ascii_case(name))
            };
            let found = (first..).zip(names).find(starts);
            found.map(|(number, name)| (number, name.len())).ok_or_else(invalid)
        };
        let digits = |width: usize| {
            if text.starts_with(['+', '-']) {
                return Err(SqlError::unsupported("a sign before a field of a date or a time"));
            }
            let most = if is_packed { width } else { text.len() };
            let length = text.bytes().take(most).take_while(u8::is_ascii_digit).count();
            let number =
                text[..length].parse::<i32>().ok().filter(|_| !is_packed || length == width);
            number.map(|number| (i64::from(number), length)).ok_or_else(invalid)
        };
        let fraction = |width: usize| {
            let scale = |length: usize| 10_i64.pow(width.saturating_sub(length) as u32);
            digits(width).map(|(number, length)| (number * scale(length), length))
        };
        self.is_twelve_hour |=
            matches!(field.pattern, "HH" | "HH12" | "AM" | "PM" | "A.M." | "P.M.");
        let (slot, (value, length)) = match field.pattern {
            "YYY" | "YY" | "Y" if self.year != 0 => return Err(invalid()),
            "DAY" | "DY" if self.weekday != 0 => return Err(invalid()),
            "YYYY" => (&mut self.year, digits(4)?),
            "YYY" | "YY" | "Y" => {
                let (year, length) = digits(field.pattern.len())?;
                (&mut self.year, (if length < 4 { year_near_2020(year) } else { year }, length))
            }
            "MM" => (&mut self.month, digits(2)?),
            "MONTH" => (&mut self.month, name(1, &mut MONTHS.into_iter())?),
            "MON" => (&mut self.month, name(1, &mut MONTHS.iter().map(|month| &month[..3]))?),
            "DD" => (&mut self.day, digits(2)?),
            "DAY" => (&mut self.weekday, name(1, &mut WEEKDAYS.into_iter())?),
            "DY" => (&mut self.weekday, name(1, &mut WEEKDAYS.iter().map(|day| &day[..3]))?),
            "HH24" | "HH12" | "HH" => (&mut self.hour, digits(2)?),
            "MI" => (&mut self.minute, digits(2)?),
            "SS" => (&mut self.second, digits(2)?),
            "MS" => (&mut self.millis, fraction(3)?),
            "US" => (&mut self.micros, fraction(6)?),
            "AM" | "PM" => (&mut self.half_day, name(0, &mut ["AM", "PM"].into_iter())?),
            _ => (&mut self.half_day, name(0, &mut ["A.M.", "P.M."].into_iter())?),
        };
        if ![0, value].contains(&std::mem::replace(slot, value)) {
            return Err(invalid());
        }
        Ok(&text[length..])
    }

    /// A missing field is the first of its kind; for the year, that is 1 BC.
    fn date(&self) -> Result<Date> {
        let civil = Civil { year: self.year, month: self.month.max(1), day: self.day.max(1) };
        self.time()?;
        if civil.is_valid() {
            Date::checked(civil.days())
        } else {
            Err(out_of_range("date/time field value"))
        }
    }

    fn time(&self) -> Result<TimeOfDay> {
        let Self { mut hour, minute, second, .. } = *self;
        let micros = self.millis * 1000 + self.micros;
        if self.is_twelve_hour {
            if !(1..=12).contains(&hour) {
                let message = format!("hour \"{hour}\" is invalid for the 12-hour clock");
                return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message));
            }
            hour = hour % 12 + 12 * self.half_day;
        }
        if hour >= DAY / HOUR || minute > 59 || second > 59 || micros >= SECOND {
            return Err(out_of_range("date/time field value"));
        }
        Ok(TimeOfDay(hour * HOUR + minute * MINUTE + second * SECOND + micros))
    }
}

/// Completes a year of up to three digits.
fn year_near_2020(year: i64) -> i64 {
    year + match year {
        70..100 => 1900,
        520.. => 1000,
        _ => 2000,
    }
}
