//! Times as people type them.
//!
//! SQL's rules are traps here: it takes `UTC+1` for an hour behind, and `05/01/2027` for May.

use daybook_format::Timestamp;
use daybook_value::{Context, Type, Value, text};
use serde::Serialize;

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;
#[rustfmt::skip]
const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June", "July", "August", "September",
    "October", "November", "December",
];

/// The day, minute or second that was named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub start: Timestamp,
    pub end: Timestamp,
}

#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Unclear {
    pub message: String,
    /// What may have been meant, each in words that are clear.
    pub choices: Vec<String>,
}

fn unreadable(typed: &str) -> Unclear {
    let message = format!(
        "“{typed}” cannot be read as a time. Write it like 2026-03-03 14:05, \
         3 March 2026 14:05 UTC-5, or 14:05 for today."
    );
    Unclear { message, choices: Vec::new() }
}

/// In UTC, unless it gives a zone. A time with no date is today's, in its zone.
pub fn read(typed: &str, now: Timestamp) -> Result<Span, Unclear> {
    let typed = typed.trim();
    let mut words: Vec<_> = with_plain_offset(typed).split_whitespace().map(String::from).collect();
    let clock = words.iter().position(|word| word.contains(':'));
    let is_posix_zone = |word: &String| {
        word.starts_with(char::is_alphabetic) && word.contains(['+', '-']) && !word.contains('/')
    };
    if clock.is_some_and(|clock| words[clock..].iter().any(is_posix_zone)) {
        return Err(unreadable(typed));
    }
    if let Some((place, days)) = words
        .iter()
        .map(|word| days_meant(word))
        .enumerate()
        .find_map(|(place, days)| Some((place, days?)))
    {
        let mut with = |day: &String| {
            words[place].clone_from(day);
            words.join(" ")
        };
        let choices: Vec<_> = days.iter().map(&mut with).collect();
        match choices.len() {
            0 => return Err(unreadable(typed)),
            1 => {}
            _ => return Err(Unclear { message: format!("Which day is “{typed}”?"), choices }),
        }
    }
    let whole = words.join(" ");
    let start = instant(&whole, now).or_else(|| today_at(&whole, now));
    let start = start.ok_or_else(|| unreadable(typed))?;
    Ok(Span { start: Timestamp(start), end: Timestamp(start.saturating_add(precision(&whole))) })
}

/// As `2026-03-03 19:05:00 UTC`.
pub fn show(time: Timestamp) -> String {
    text::to_string(Type::TIMESTAMPTZ, &time.into(), &Context::default()).replace("+00", " UTC")
}

/// `UTC+1` and `GMT +1` become `+1`.
fn with_plain_offset(typed: &str) -> String {
    let lower = typed.to_ascii_lowercase();
    let mut names = lower.match_indices("utc").chain(lower.match_indices("gmt"));
    let found = names.find(|&(at, _)| {
        !lower[..at].ends_with('/') && lower[at + 3..].trim_start().starts_with(['+', '-', '−'])
    });
    found.map_or(typed.to_owned(), |(at, _)| {
        format!("{} {}", &typed[..at], typed[at + 3..].replace('−', "-").replace(' ', ""))
    })
}

/// The days that a word such as `05/01/2027` may mean. `None` if it is of another form.
fn days_meant(word: &str) -> Option<Vec<String>> {
    let parts: Vec<_> = word.trim_end_matches(',').split(['/', '.', '-']).collect();
    let [first, second, year] = parts[..] else { return None };
    let (a, b) = (first.parse::<usize>().ok().filter(|_| first.len() <= 2)?, second.parse().ok()?);
    let has_century = year.len() == 4 && year.parse::<u16>().is_ok();
    let spelled = |(day, month): (usize, usize)| {
        Some(format!("{day} {} {year}", MONTHS.get(month.checked_sub(1)?)?))
    };
    let mut days: Vec<_> =
        [(a, b), (b, a)].into_iter().filter(|_| has_century).filter_map(spelled).collect();
    days.dedup();
    Some(days)
}

fn parse(ty: Type, text: &str, now: Timestamp) -> Option<i64> {
    match text::parse(ty, text, &Context { now: now.into(), ..Context::default() }).ok()? {
        Value::TimestampTz(time) | Value::Timestamp(time) => Some(Timestamp::from(time).0),
        _ => unreachable!("parsing gives the type asked for"),
    }
}

fn instant(text: &str, now: Timestamp) -> Option<i64> {
    parse(Type::TIMESTAMPTZ, text, now)
}

fn today_at(clock: &str, now: Timestamp) -> Option<i64> {
    let on = |day: i64| format!("{} {clock}", &show(Timestamp(day))[.."2026-03-03".len()]);
    let offset = parse(Type::TIMESTAMP, &on(now.0), now)? - instant(&on(now.0), now)?;
    instant(&on(now.0 + offset), now).filter(|_| clock.contains(':'))
}

fn precision(text: &str) -> i64 {
    let Some((_, rest)) = text.split_once(':') else { return DAY };
    let has_seconds = rest.trim_start_matches(|it: char| it.is_ascii_digit()).starts_with(':');
    if has_seconds { SECOND } else { 60 * SECOND }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(typed: &str) -> Result<Span, Unclear> {
        read(typed, Timestamp(instant("2027-01-05 23:30", Timestamp(0)).unwrap()))
    }

    #[test]
    fn a_time_means_what_a_person_means_by_it() {
        for (typed, meant) in [
            ("2027-01-05 08:42 UTC+1", "2027-01-05 07:42:00"),
            ("2027-01-05T08:42gmt-5", "2027-01-05 13:42:00"),
            ("5 January 2027 08:42 UTC + 5:30", "2027-01-05 03:12:00"),
            ("2027-01-05 08:42 Etc/GMT+1", "2027-01-05 09:42:00"),
            ("2027-01-05 08:42 Europe/Paris", "2027-01-05 07:42:00"),
            (" 2027-01-05 07:42:00.25 UTC ", "2027-01-05 07:42:00.25"),
            ("25/01/2027", "2027-01-25 00:00:00"),
            ("1/25/2027, 2:05 PM", "2027-01-25 14:05:00"),
            ("5.5.2027 10:00", "2027-05-05 10:00:00"),
            ("09:42", "2027-01-05 09:42:00"),
            ("09:12 UTC+10", "2027-01-05 23:12:00"),
        ] {
            assert_eq!(reading(typed).map(|span| show(span.start)), Ok(format!("{meant} UTC")));
        }
    }

    #[test]
    fn what_is_unclear_is_asked_about() {
        let choices = reading("05/01/2027 08:42 UTC+1").unwrap_err().choices;
        assert_eq!(choices, ["5 January 2027 08:42 +1", "1 May 2027 08:42 +1"]);
        for typed in ["05/01/27", "13/13/2027", "2027-01-05 08:42 CET+1", "", "soon", "7"] {
            assert_eq!(reading(typed), Err(unreadable(typed)));
        }
    }

    #[test]
    fn a_span_is_as_long_as_the_last_unit_given() {
        let length = |typed| reading(typed).map(|span| (span.end.0 - span.start.0) / SECOND);
        let typed = ["2027-01-05", "2027-01-05 08:42+01:00", "2027-01-05 08:42:07"];
        assert_eq!(typed.map(length), [Ok(86_400), Ok(60), Ok(1)]);
    }
}
