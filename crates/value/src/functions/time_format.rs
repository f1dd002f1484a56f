//! Templates for dates and times: `to_char`, `to_date` and `to_timestamp`.

use super::resolve::params::*;
use super::{ScalarFn, Scalars};
use crate::Dependence::Settings;
use crate::datetime::calendar::{Civil, MONTHS, WEEKDAYS};
use crate::datetime::{DAY, HOUR, JULIAN_EPOCH, MINUTE, SECOND, out_of_range, write};
use crate::{Date, Result, SqlError, SqlState, TimeOfDay, TimeZone, Timestamp, Value, text};

/// PostgreSQL's patterns. One that starts another comes after it.
const PATTERNS: &str = "A.D. A.M. B.C. P.M. AD AM BC PM CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX \
    HH24 HH12 HH IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF Q RM SSSSS SSSS SS TM TZH TZM TZ US \
    WW W Y,YYY YYYY YYY YY Y";

pub(super) fn register(r: &mut Scalars) {
    r.add("to_char", [TIMESTAMP, TEXT], TEXT, f!(|t: Timestamp, f: &str| to_char(t, None, f)?));
    let body: ScalarFn = f!(cx, |t: Timestamp, f: &str| to_char(t, Some(&cx.zone), f)?);
    r.add("to_char", [TIMESTAMPTZ, TEXT], TEXT, body).reads(Settings);
    r.add("to_date", [TEXT; 2], DATE, f!(|text: &str, f: &str| Reading::of(text, f)?.date()?));
    let body: ScalarFn = f!(cx, |text: &str, f: &str| {
        let reading = Reading::of(text, f)?;
        Value::TimestampTz(cx.zone.to_utc(reading.date()?.at(reading.time()?)?)?)
    });
    r.add("to_timestamp", [TEXT; 2], TIMESTAMPTZ, body).reads(Settings);
}

enum Part<'a> {
    Literal(char),
    Field(Field<'a>),
}

struct Field<'a> {
    pattern: &'static str,
    /// As the template has it: names are written in the same case.
    spelling: &'a str,
    /// `FM`: no padding.
    is_bare: bool,
    /// `TH` or `th`.
    ordinal: Option<&'a str>,
}

fn take_either<'a>(rest: &mut &'a str, upper: &str) -> Option<&'a str> {
    let (start, after) = rest.split_at_checked(upper.len())?;
    let is_name = ["DAY", "DY", "MONTH", "MON"].contains(&upper)
        && start.ends_with(&upper[1..].to_lowercase());
    let matches = start.eq_ignore_ascii_case(upper)
        && (start == upper || is_name || start == upper.to_lowercase());
    matches.then(|| *rest = after).map(|()| start)
}

fn split(mut rest: &str) -> Vec<Part<'_>> {
    let (mut parts, mut in_quotes) = (Vec::new(), false);
    while !rest.is_empty() {
        let is_bare = !in_quotes && take_either(&mut rest, "FM").is_some();
        let mut patterns = PATTERNS.split(' ').filter(|_| !in_quotes);
        if let Some((pattern, spelling)) =
            patterns.find_map(|p| Some((p, take_either(&mut rest, p)?)))
        {
            let ordinal = take_either(&mut rest, "TH");
            parts.push(Part::Field(Field { pattern, spelling, is_bare, ordinal }));
            continue;
        }
        let mut characters = rest.chars();
        match characters.next() {
            Some('"') => in_quotes = !in_quotes,
            Some('\\') if in_quotes || rest.starts_with("\\\"") => {
                parts.extend(characters.next().map(Part::Literal))
            }
            other => parts.extend(other.map(Part::Literal)),
        }
        rest = characters.as_str();
    }
    parts
}

fn unsupported(field: &Field<'_>) -> SqlError {
    SqlError::unsupported(format_args!("the template pattern {} here", field.spelling))
}

fn to_char(time: Timestamp, zone: Option<&TimeZone>, template: &str) -> Result<Option<String>> {
    if !time.is_finite() || template.is_empty() {
        return Ok(None);
    }
    let east = zone.map_or(0, |zone| zone.offset_at(time));
    let local = time.plus_micros(east * SECOND)?;
    let (civil, micros) = (Civil::of(local.date()), local.time().0);
    let mut out = String::new();
    for part in split(template) {
        let field = match part {
            Part::Literal(character) => {
                out.push(character);
                continue;
            }
            Part::Field(field) => field,
        };
        out += &match (field.pattern, number(field.pattern, civil, micros)) {
            (_, Some((number, width))) => field.write_number(number, width),
            ("OF", _) => text::collect(|out| write::offset(out, east - east % 60, false)),
            ("TZH", _) => text::collect(|out| write::offset(out, east - east % 3600, false)),
            ("TZM", _) => format!("{:02}", east.abs() / 60 % 60),
            ("TZ", _) => {
                field.write_name(&zone.map(|z| z.abbreviation_at(time)).unwrap_or_default(), 0)
            }
            _ => {
                let (name, width) =
                    name(field.pattern, civil, micros).ok_or_else(|| unsupported(&field))?;
                field.write_name(name, width)
            }
        };
    }
    Ok(Some(out))
}

/// A numeric field's value and width.
fn number(pattern: &str, civil: Civil, micros: i64) -> Option<(i64, usize)> {
    let year = |year: i64| match pattern.len() {
        4 => (Civil::new_year(year).era_year(), 4),
        width => (Civil::new_year(year).era_year() % 10_i64.pow(width as u32), width),
    };
    let fraction = |width: usize| (micros % SECOND / 10_i64.pow(6 - width as u32), width);
    Some(match pattern {
        "YYYY" | "YYY" | "YY" | "Y" => year(civil.year),
        "IYYY" | "IYY" | "IY" | "I" => year(civil.iso_week().0),
        "CC" => (civil.period(100), if civil.year > 0 { 2 } else { 3 }),
        "Q" => ((civil.month + 2) / 3, 1),
        "MM" => (civil.month, 2),
        "WW" => ((civil.day_of_year() + 6) / 7, 2),
        "W" => ((civil.day + 6) / 7, 1),
        "IW" => (civil.iso_week().1, 2),
        "DDD" => (civil.day_of_year(), 3),
        "IDDD" => ((civil.iso_week().1 - 1) * 7 + civil.iso_weekday(), 3),
        "DD" => (civil.day, 2),
        "D" => (civil.weekday() + 1, 1),
        "ID" => (civil.iso_weekday(), 1),
        "J" => (civil.days() + JULIAN_EPOCH, 1),
        "HH24" => (micros / HOUR, 2),
        "HH12" | "HH" => ((micros / HOUR + 11) % 12 + 1, 2),
        "MI" => (micros / MINUTE % 60, 2),
        "SS" => (micros / SECOND % 60, 2),
        "SSSS" | "SSSSS" => (micros / SECOND, 1),
        "MS" => fraction(3),
        "US" => fraction(6),
        _ => fraction(pattern.strip_prefix("FF")?.parse().ok()?),
    })
}

/// A textual field's value and width.
fn name(pattern: &str, civil: Civil, micros: i64) -> Option<(&'static str, usize)> {
    let (month, day) = (MONTHS[civil.month as usize - 1], WEEKDAYS[civil.weekday() as usize]);
    let (is_pm, is_ad) = (usize::from(micros >= 12 * HOUR), usize::from(civil.year > 0));
    Some(match pattern {
        "MONTH" => (month, 9),
        "MON" => (&month[..3], 0),
        "DAY" => (day, 9),
        "DY" => (&day[..3], 0),
        "AM" | "PM" => (["AM", "PM"][is_pm], 0),
        "A.M." | "P.M." => (["A.M.", "P.M."][is_pm], 0),
        "AD" | "BC" => (["BC", "AD"][is_ad], 0),
        "A.D." | "B.C." => (["B.C.", "A.D."][is_ad], 0),
        _ => return None,
    })
}

impl Field<'_> {
    fn write_number(&self, number: i64, width: usize) -> String {
        let is_fraction = matches!(self.pattern, "MS" | "US") || self.pattern.starts_with("FF");
        let width = if self.is_bare && !is_fraction { 0 } else { width };
        let suffix = match (number.abs() / 10 % 10, number.abs() % 10) {
            (1, _) | (_, 0 | 4..) => "th",
            (_, last) => ["st", "nd", "rd"][last as usize - 1],
        };
        match self.ordinal {
            None => format!("{number:0width$}"),
            Some("th") => format!("{number:0width$}{suffix}"),
            Some(_) => format!("{number:0width$}{}", suffix.to_uppercase()),
        }
    }

    fn write_name(&self, name: &str, width: usize) -> String {
        let padded = format!("{name:0$}", if self.is_bare { 0 } else { width });
        match self.spelling {
            upper if upper == self.pattern => padded.to_uppercase(),
            lower if lower.starts_with(|c: char| c.is_ascii_lowercase()) => padded.to_lowercase(),
            _ => padded,
        }
    }
}

/// The fields that a text gave for a template.
#[derive(Default)]
struct Reading {
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    hour: Option<i64>,
    minute: Option<i64>,
    second: Option<i64>,
    micros: Option<i64>,
    /// 0 or 1.
    half_day: Option<i64>,
    is_twelve_hour: bool,
}

impl Reading {
    fn of(mut text: &str, template: &str) -> Result<Self> {
        let (mut reading, parts) = (Self::default(), split(template));
        for (index, part) in parts.iter().enumerate() {
            if text.is_empty() {
                break;
            }
            match part {
                Part::Literal(character) if character.is_alphanumeric() => {
                    text = text.strip_prefix(|_| true).unwrap_or(text);
                }
                Part::Literal(_) => {
                    text = text.strip_prefix(|c: char| !c.is_alphanumeric()).unwrap_or(text)
                }
                Part::Field(field) => {
                    let is_packed = matches!(parts.get(index + 1), Some(Part::Field(next)) if number(next.pattern, Civil::new_year(1), 0).is_some());
                    text = reading
                        .take(field, is_packed && !field.is_bare, text.trim_start())?
                        .trim_start();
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
        let name = |names: &mut dyn Iterator<Item = &str>| {
            let starts = |(_, name): &(i64, &str)| {
                text.get(..name.len()).is_some_and(|s| s.eq_ignore_ascii_case(name))
            };
            (0..)
                .zip(names)
                .find(starts)
                .map(|(index, name)| (index, name.len()))
                .ok_or_else(invalid)
        };
        let digits = |width: usize| {
            let length = text
                .bytes()
                .take(if is_packed { width } else { 9 })
                .take_while(u8::is_ascii_digit)
                .count();
            let number =
                text[..length].parse::<i64>().ok().filter(|_| !is_packed || length == width);
            number.map(|number| (number, length)).ok_or_else(invalid)
        };
        let fraction = |width: usize| {
            digits(width).map(|(n, length)| (n * 10_i64.pow(6 - length.min(width) as u32), length))
        };
        self.is_twelve_hour |= matches!(field.pattern, "HH" | "HH12" | "AM" | "PM");
        let (slot, (value, length)) = match field.pattern {
            _ if field.ordinal.is_some() => return Err(unsupported(field)),
            "YYYY" => (&mut self.year, digits(4)?),
            "YY" => (
                &mut self.year,
                digits(2)
                    .map(|(n, l)| (if n < 100 && l < 4 { 1970 + (n + 30) % 100 } else { n }, l))?,
            ),
            "MM" => (&mut self.month, digits(2)?),
            "MONTH" => (&mut self.month, name(&mut MONTHS.into_iter()).map(|(i, l)| (i + 1, l))?),
            "MON" => (
                &mut self.month,
                name(&mut MONTHS.iter().map(|m| &m[..3])).map(|(i, l)| (i + 1, l))?,
            ),
            "DD" => (&mut self.day, digits(2)?),
            "DAY" => (&mut None, name(&mut WEEKDAYS.into_iter())?),
            "DY" => (&mut None, name(&mut WEEKDAYS.iter().map(|day| &day[..3]))?),
            "HH24" | "HH12" | "HH" => (&mut self.hour, digits(2)?),
            "MI" => (&mut self.minute, digits(2)?),
            "SS" => (&mut self.second, digits(2)?),
            "MS" => (&mut self.micros, fraction(3)?),
            "US" => (&mut self.micros, fraction(6)?),
            "AM" | "PM" => (&mut self.half_day, name(&mut ["AM", "PM"].into_iter())?),
            _ => return Err(unsupported(field)),
        };
        if slot.replace(value).is_some_and(|earlier| earlier != value) {
            return Err(invalid());
        }
        Ok(&text[length..])
    }

    /// A missing or zero field is the first of its kind; for the year, that is 1 BC.
    fn date(&self) -> Result<Date> {
        let first = |field: Option<i64>| field.unwrap_or(0).max(1);
        let civil =
            Civil { year: self.year.unwrap_or(0), month: first(self.month), day: first(self.day) };
        self.time()?;
        if civil.is_valid() {
            Date::checked(civil.days())
        } else {
            Err(out_of_range("date/time field value"))
        }
    }

    fn time(&self) -> Result<TimeOfDay> {
        let [mut hour, minute, second, micros] =
            [self.hour, self.minute, self.second, self.micros].map(|f| f.unwrap_or(0));
        if self.is_twelve_hour {
            if !(1..=12).contains(&hour) {
                let message = format!("hour \"{hour}\" is invalid for the 12-hour clock");
                return Err(SqlError::new(SqlState::INVALID_DATETIME_FORMAT, message));
            }
            hour = hour % 12 + 12 * self.half_day.unwrap_or(0);
        }
        if hour >= DAY / HOUR || minute > 59 || second > 59 || micros >= SECOND {
            return Err(out_of_range("date/time field value"));
        }
        Ok(TimeOfDay(hour * HOUR + minute * MINUTE + second * SECOND + micros))
    }
}
