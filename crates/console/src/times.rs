//! Times as people type them.
//!
//! SQL's rules are traps here: it takes `UTC+1` for an hour behind, and `05/01/2027` for May.

use std::ops::Range;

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
    /// The start of its date in the zone that was typed, as if that were UTC.
    pub day: Timestamp,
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

/// In UTC, unless it gives a zone. "Today", and a time with no date, are of the day in that zone.
pub fn read(typed: &str, now: Timestamp) -> Result<Span, Unclear> {
    let typed = typed.trim();
    let text = with_plain_offset(typed).split_whitespace().collect::<Vec<_>>().join(" ");
    let clock = clock_in(&text);
    // SQL takes `14:05.30` for minutes and seconds.
    let lacks_hour = |clock: &str| clock.contains('.') && clock.matches(':').count() == 1;
    if text.split(' ').any(has_posix_zone) || clock.clone().is_some_and(|it| lacks_hour(&text[it]))
    {
        return Err(unreadable(typed));
    }
    let choices = meanings(&text);
    if choices.len() > 1 {
        return Err(Unclear { message: format!("Which day is “{typed}”?"), choices });
    }
    let whole = choices.first().ok_or_else(|| unreadable(typed))?;
    let today = || span_of(&format!("today {whole}"), now).filter(|_| clock.is_some());
    span_of(whole, now).or_else(today).ok_or_else(|| unreadable(typed))
}

/// As in `CET+1`, which SQL takes for an hour behind. `Jan-5-2027` and `2:05pm+1` have none.
fn has_posix_zone(word: &str) -> bool {
    let is_zone = |run: Range<usize>| {
        let name = word[run.clone()].to_ascii_lowercase();
        word[run.end..].starts_with(['+', '-']) && !is_month(&name) && name != "am" && name != "pm"
    };
    !(is_name(word) && word.contains('/'))
        && runs(word, char::is_alphabetic).into_iter().any(is_zone)
}

fn span_of(text: &str, now: Timestamp) -> Option<Span> {
    let local = |now| parse(Type::TIMESTAMP, text, now);
    let offset = local(now)?.checked_sub(instant(text, now)?)?;
    let there = Timestamp(now.0 + offset);
    let (start, local) = (instant(text, there)?, local(there)?);
    let of_day = local.rem_euclid(DAY);
    let day = local.saturating_sub(of_day);
    let has_seconds = |clock: Range<usize>| text[clock].matches(':').count() > 1;
    let end = match clock_in(text).map(has_seconds) {
        None if of_day == 0 => start_in_zone_of(text, day.saturating_add(DAY), now)
            .unwrap_or(start.saturating_add(DAY)),
        None | Some(false) if of_day % (60 * SECOND) == 0 => start.saturating_add(60 * SECOND),
        _ => start.saturating_add(SECOND),
    };
    Some(Span { start: Timestamp(start), end: Timestamp(end), day: Timestamp(day) })
}

/// When `day` starts in the zone that `text` names, where a day need not have 24 hours.
fn start_in_zone_of(text: &str, day: i64, now: Timestamp) -> Option<i64> {
    let day = show_day(Timestamp(day));
    let start = |zone: &str| instant(&format!("{day} {zone}"), now);
    text.split(' ').filter(|word| is_name(word) && word.contains('/')).find_map(start)
}

fn is_name(word: &str) -> bool {
    word.starts_with(char::is_alphabetic)
}

/// As `2026-03-03`.
pub fn show_day(day: Timestamp) -> String {
    show(day).replace(" 00:00:00 UTC", "")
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

/// Each longest run of the characters that pass `test`.
fn runs(text: &str, test: impl Fn(char) -> bool) -> Vec<Range<usize>> {
    let mut runs = Vec::<Range<usize>>::new();
    for (at, found) in text.match_indices(test) {
        match runs.last_mut().filter(|run| run.end == at) {
            Some(run) => run.end += found.len(),
            None => runs.push(at..at + found.len()),
        }
    }
    runs
}

/// Where the time of day is. An offset such as `+5:30` is not one.
fn clock_in(text: &str) -> Option<Range<usize>> {
    let mut all = runs(text, |it| it.is_ascii_digit() || it == ':' || it == '.').into_iter();
    all.find(|run| {
        let before = &text[..run.start];
        text[run.clone()].contains(':') && !before.ends_with('+') && !before.ends_with(" -")
    })
}

fn is_month(word: &str) -> bool {
    let word = word.to_ascii_lowercase();
    word.len() >= 3 && MONTHS.iter().any(|month| month.to_ascii_lowercase().starts_with(&word))
}

/// The text with spaces in place of its time of day and its zone.
fn date_part(text: &str) -> String {
    let mut date = text.to_owned();
    let clock = clock_in(text).map_or(text.len(), |clock| clock.start);
    for word in runs(text, |it| it != ' ') {
        let said = &text[word.clone()];
        let first = said.split(|it: char| !it.is_alphabetic()).next().unwrap_or_default();
        let is_zone = said.starts_with(['+', '-']) || is_name(said) && !is_month(first);
        let start = if is_zone { word.start } else { clock };
        if word.contains(&start) {
            date.replace_range(start..word.end, &" ".repeat(word.end - start));
        }
    }
    date
}

/// What a text may mean, each in clear words. A date in numbers that does not start with its year
/// has two meanings, one or none, whatever stands between the numbers.
fn meanings(text: &str) -> Vec<String> {
    let date = date_part(text);
    let numbers = runs(&date, |it| it.is_ascii_digit());
    let names_month = runs(&date, char::is_alphabetic).into_iter().any(|it| is_month(&date[it]));
    if names_month || numbers.first().is_none_or(|first| matches!(first.len(), 4 | 8)) {
        return vec![text.to_owned()];
    }
    let [first, second, year, ..] = &numbers[..] else { return Vec::new() };
    let whole = first.start..year.end;
    if year.len() != 4 || text[whole.clone()].contains(|it: char| it == ':' || it.is_alphabetic()) {
        return Vec::new();
    }
    let number = |run: &Range<usize>| date[run.clone()].parse::<usize>().ok();
    let spelled = |(day, month)| {
        let (day, month) = (number(day)?, MONTHS.get(number(month)?.checked_sub(1)?)?);
        Some(format!("{}{day} {month} {}", &text[..whole.start], &text[year.start..]))
    };
    let mut days: Vec<_> =
        [(first, second), (second, first)].into_iter().filter_map(spelled).collect();
    days.dedup();
    days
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
            ("25 01 2027 08:42", "2027-01-25 08:42:00"),
            ("Jan-5-2027", "2027-01-05 00:00:00"),
            ("05-Jan-2027 2:05pm+1", "2027-01-05 13:05:00"),
            ("2027-01-05 America/Port-au-Prince", "2027-01-05 05:00:00"),
            ("20270105", "2027-01-05 00:00:00"),
            ("Tuesday 5 Jan 2027", "2027-01-05 00:00:00"),
            ("today 04:47:30 Asia/Tokyo", "2027-01-05 19:47:30"),
            ("Yesterday UTC+9", "2027-01-04 15:00:00"),
            ("today", "2027-01-05 00:00:00"),
            ("now", "2027-01-05 23:30:00"),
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
        for typed in ["05 01 2027", "05 / 01 / 2027", "05 - 01 - 2027", "5, 1, 2027", "5/1 2027"] {
            assert_eq!(reading(typed).unwrap_err().choices, ["5 January 2027", "1 May 2027"]);
        }
        assert_eq!(reading("08:42 05 01 2027").unwrap_err().choices[1], "08:42 1 May 2027");
        for typed in ["05 01 27", "050127", "05 01 08:42 2027"] {
            assert_eq!(reading(typed), Err(unreadable(typed)));
        }
        for typed in ["05/01/27", "13/13/2027", "2027-01-05 08:42 CET+1", "", "soon", "7"] {
            assert_eq!(reading(typed), Err(unreadable(typed)));
        }
        for rest in ["CET+1", "EST-5 08:42", "08:42CET+1", "14:05.30"] {
            let typed = &format!("2027-01-05 {rest}");
            assert_eq!(reading(typed), Err(unreadable(typed)));
        }
    }

    #[test]
    fn a_span_is_as_long_as_the_last_unit_given() {
        let length = |typed| reading(typed).map(|span| (span.end.0 - span.start.0) / SECOND);
        let typed = ["2027-01-05", "2027-01-05 08:42+01:00", "2027-01-05 08:42:07"];
        assert_eq!(typed.map(length), [Ok(86_400), Ok(60), Ok(1)]);
        let typed = ["2026-03-03 UTC+5:30", "2026-03-03 -5:30", "29 March 2026 Europe/Paris"];
        assert_eq!(typed.map(length), [Ok(86_400), Ok(86_400), Ok(82_800)]);
        assert_eq!(length("2027-01-05 0842"), Ok(60));
    }

    #[test]
    fn the_day_is_the_one_that_was_typed_in_any_zone() {
        for typed in ["2026-03-03 UTC+1", "3 March 2026 Europe/Paris", "2026-03-03 23:00 UTC-8"] {
            assert_eq!(reading(typed).map(|span| show_day(span.day)).unwrap(), "2026-03-03");
        }
    }
}
