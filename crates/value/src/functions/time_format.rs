//! Templates for dates and times, and writing by one: `to_char`.

use std::sync::LazyLock;

use super::resolve::params::*;
use super::{ScalarFn, Scalars};
use crate::Dependence::Settings;
use crate::datetime::calendar::{Civil, MONTHS, WEEKDAYS};
use crate::datetime::{HOUR, JULIAN_EPOCH, MINUTE, SECOND, write};
use crate::{Result, SqlError, TimeZone, Timestamp, text};

/// PostgreSQL's patterns. One that starts another comes after it.
const PATTERNS: &str = "A.D. A.M. B.C. P.M. AD AM BC PM CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX \
    HH24 HH12 HH IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF Q RM SSSSS SSSS SS TM TZH TZM TZ US \
    WW W Y,YYY YYYY YYY YY Y";

pub(super) fn register(r: &mut Scalars) {
    r.add("to_char", [TIMESTAMP, TEXT], TEXT, f!(|t: Timestamp, f: &str| to_char(t, None, f)?));
    let body: ScalarFn = f!(cx, |t: Timestamp, f: &str| to_char(t, Some(&cx.zone), f)?);
    r.add("to_char", [TIMESTAMPTZ, TEXT], TEXT, body).reads(Settings);
}

pub(super) enum Part<'a> {
    Literal(char),
    /// Between double quotes, where even a space or a dash stands for any one character.
    Quoted(char),
    Field(Field<'a>),
}

pub(super) struct Field<'a> {
    pub pattern: &'static str,
    /// As the template has it: names are written in the same case.
    pub spelling: &'a str,
    /// `FM`: no padding.
    pub is_bare: bool,
    /// `TH` or `th`.
    ordinal: Option<&'a str>,
    /// That, or `SP`, which has no effect.
    pub has_suffix: bool,
}

fn take_either<'a>(rest: &mut &'a str, upper: &str) -> Option<&'a str> {
    let (start, after) = rest
        .split_at_checked(upper.len())
        .filter(|(start, _)| start.eq_ignore_ascii_case(upper))?;
    let is_name = ["DAY", "DY", "MONTH", "MON"].contains(&upper)
        && start.ends_with(&upper[1..].to_lowercase());
    let matches = start == upper || is_name || start == upper.to_lowercase();
    matches.then(|| *rest = after).map(|()| start)
}

pub(super) fn split(mut rest: &str) -> Vec<Part<'_>> {
    static EACH: LazyLock<Vec<&str>> = LazyLock::new(|| PATTERNS.split(' ').collect());
    let (mut parts, mut in_quotes) = (Vec::new(), false);
    while !rest.is_empty() {
        let is_bare = !in_quotes && take_either(&mut rest, "FM").is_some();
        let letter = rest.bytes().next().map(|it| it.to_ascii_uppercase());
        let mut patterns =
            EACH.iter().copied().filter(|it| !in_quotes && it.bytes().next() == letter);
        if let Some((pattern, spelling)) =
            patterns.find_map(|p| Some((p, take_either(&mut rest, p)?)))
        {
            let ordinal = take_either(&mut rest, "TH");
            let spelled = rest.strip_prefix("SP").filter(|_| ordinal.is_none());
            let has_suffix = ordinal.is_some() || spelled.is_some();
            rest = spelled.unwrap_or(rest);
            parts.push(Part::Field(Field { pattern, spelling, is_bare, ordinal, has_suffix }));
            continue;
        }
        let mut characters = rest.chars();
        let literal = if in_quotes { Part::Quoted } else { Part::Literal };
        match characters.next() {
            Some('"') => in_quotes = !in_quotes,
            Some('\\') if in_quotes || rest.starts_with("\\\"") => {
                parts.extend(characters.next().map(literal))
            }
            other => parts.extend(other.map(literal)),
        }
        rest = characters.as_str();
    }
    parts
}

pub(super) fn unsupported(field: &Field<'_>) -> SqlError {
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
            Part::Literal(character) | Part::Quoted(character) => {
                out.push(character);
                continue;
            }
            Part::Field(field) => field,
        };
        out += &match (field.pattern, number(field.pattern, civil, micros)) {
            (_, Some((number, width))) => field.write_number(number, width),
            ("OF", _) => {
                let mut offset = text::collect(|out| write::offset(out, east - east % 60, false));
                if field.is_bare && offset[1..].starts_with('0') {
                    offset.remove(1);
                }
                offset
            }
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
