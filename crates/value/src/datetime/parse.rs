//! Reading dates and times as PostgreSQL does with `DateStyle` at `ISO, MDY`.

use super::calendar::{Civil, MONTHS, WEEKDAYS};
use super::tokens::{self, Flaw, Token, clock_micros, join_clock, split_fraction, whole};
use super::{DAY, Date, HOUR, SECOND, TimeOfDay, TimeZone, Timestamp};
use crate::{Context, Result, SqlError, SqlState};

/// The words whose meaning depends on when they are read, with their distance in days.
const RELATIVE_DAYS: [(&str, i64); 4] =
    [("now", 0), ("today", 0), ("tomorrow", 1), ("yesterday", -1)];

/// Whether reading this text may consult the clock.
pub fn mentions_clock(text: &str) -> bool {
    let mut words = text.split(|c: char| !c.is_ascii_alphabetic());
    words.any(|word| RELATIVE_DAYS.iter().any(|(known, _)| known.eq_ignore_ascii_case(word)))
}

pub(crate) fn date(text: &str, context: &Context) -> Result<Date> {
    let read = |fields: Fields| match fields.special {
        Some(time) => Ok(time.date()),
        None => Ok(Date::checked(fields.days()?)?),
    };
    Fields::read(text, context).and_then(read).map_err(|flaw| flaw.explain("date", text))
}

pub(crate) fn time(text: &str, context: &Context) -> Result<TimeOfDay> {
    let read = || {
        let mut fields = Fields { wants_time: true, ..Fields::default() };
        fields.take_all(text, context)?;
        if fields.month.is_some() || fields.year.is_some() {
            fields.days()?;
        }
        fields.micros.map(TimeOfDay).ok_or(Flaw::Syntax)
    };
    read().map_err(|flaw: Flaw| flaw.explain("time", text))
}

/// Like PostgreSQL, this checks a zone in the text and does not apply it.
pub(crate) fn timestamp(text: &str, context: &Context) -> Result<Timestamp> {
    let fields = Fields::read(text, context);
    fields.and_then(|fields| fields.local()).map_err(|flaw| flaw.explain("timestamp", text))
}

pub(crate) fn timestamptz(text: &str, context: &Context) -> Result<Timestamp> {
    let read = |fields: Fields| match (fields.special, &fields.zone) {
        (Some(time), _) => Ok(time),
        (_, Some(Place::East(seconds))) => Ok(Timestamp::from_parts(
            fields.days()?,
            fields.micros.unwrap_or(0) - seconds * SECOND,
        )?),
        (_, Some(Place::Zone(zone))) => Ok(zone.to_utc(fields.local()?)?),
        (_, None) => Ok(context.zone.to_utc(fields.local()?)?),
    };
    let time = Fields::read(text, context).and_then(read);
    time.map_err(|flaw| flaw.explain("timestamp with time zone", text))
}

/// The index of the name that `word` is, or abbreviates in a usual way.
fn named(names: &[&str], word: &str) -> Option<usize> {
    let is_usual = |name: &str| {
        word.len() == 3
            || word.len() == name.len()
            || ["sept", "tues", "thur", "thurs"].iter().any(|w| w.eq_ignore_ascii_case(word))
    };
    names.iter().position(|name| {
        name.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
            && is_usual(name)
    })
}

pub(super) fn month_named(word: &str) -> Option<i64> {
    named(&MONTHS, word).map(|index| index as i64 + 1)
}

/// The seconds in `H`, `HHMM` or `H:M[:S]`.
fn offset_seconds(text: &str) -> Result<i64, Flaw> {
    let mut parts = text.split(':').map(whole);
    let (hours, minutes, seconds) = match (parts.next(), parts.next(), parts.next(), parts.next()) {
        (Some(Ok(packed)), None, ..) if text.len() > 2 => (packed / 100, packed % 100, 0),
        (Some(h), m, s, None) => (h?, m.unwrap_or(Ok(0))?, s.unwrap_or(Ok(0))?),
        _ => return Err(Flaw::Syntax),
    };
    if hours > 15 || minutes > 59 || seconds > 59 {
        let message = format!("time zone displacement out of range: \"{text}\"");
        return Err(SqlError::new(SqlState::INVALID_TIME_ZONE_DISPLACEMENT_VALUE, message).into());
    }
    Ok(hours * 3600 + minutes * 60 + seconds)
}

/// Fills a field that may be given only once.
fn set<T>(field: &mut Option<T>, value: T) -> Result<(), Flaw> {
    field.replace(value).map_or(Ok(()), |_| Err(Flaw::Syntax))
}

enum Place {
    /// Seconds east of Greenwich.
    East(i64),
    Zone(TimeZone),
}

#[derive(Default)]
struct Fields {
    /// Bare digits are a time, not a date.
    wants_time: bool,
    year: Option<i64>,
    is_short_year: bool,
    month: Option<i64>,
    is_named_month: bool,
    day: Option<i64>,
    day_of_year: Option<i64>,
    micros: Option<i64>,
    is_pm: Option<bool>,
    is_bc: Option<bool>,
    zone: Option<Place>,
    /// `epoch` or an infinity.
    special: Option<Timestamp>,
}

impl Fields {
    fn read(text: &str, context: &Context) -> Result<Self, Flaw> {
        let mut fields = Self::default();
        fields.take_all(text, context).map(|()| fields)
    }

    fn take_all(&mut self, text: &str, context: &Context) -> Result<(), Flaw> {
        let tokens = tokens::split(text)?;
        for &token in &tokens {
            self.take(token, context)?;
        }
        if self.special.is_some() && tokens.len() > 1 {
            return Err(Flaw::Syntax);
        }
        match (&mut self.micros, self.is_pm) {
            (Some(micros), Some(is_pm)) if *micros < 13 * HOUR => {
                *micros = *micros % (12 * HOUR) + i64::from(is_pm) * 12 * HOUR;
            }
            (Some(..=DAY) | None, None) => {}
            (None, Some(_)) => return Err(Flaw::Syntax),
            _ => return Err(Flaw::Range),
        }
        Ok(())
    }

    fn take(&mut self, token: Token<'_>, context: &Context) -> Result<(), Flaw> {
        match token {
            Token::Clock(text) => set(&mut self.micros, clock_micros(text)?),
            Token::Number(text) => self.take_number(text),
            Token::Word(word) => self.take_word(&word.to_ascii_lowercase(), context),
            Token::Signed(negative, word) if word.eq_ignore_ascii_case("infinity") => {
                let time = if negative { Timestamp::NEG_INFINITY } else { Timestamp::INFINITY };
                set(&mut self.special, time)
            }
            Token::Signed(negative, text) => {
                let seconds = offset_seconds(text)?;
                set(&mut self.zone, Place::East(if negative { -seconds } else { seconds }))
            }
            Token::Joined(text) if self.has_day() || self.wants_time && self.micros.is_some() => {
                match text.split_once('-') {
                    Some((time, offset)) if whole(time).is_ok() => {
                        self.take_number(time)?;
                        self.take(Token::Signed(true, offset), context)
                    }
                    _ => set(&mut self.zone, Place::Zone(TimeZone::lookup(text)?)),
                }
            }
            Token::Joined(text) => self.take_date(text),
        }
    }

    fn has_day(&self) -> bool {
        self.month.is_some() && self.day.is_some() || self.day_of_year.is_some()
    }

    fn take_date(&mut self, text: &str) -> Result<(), Flaw> {
        let parts = text.split(['-', '/', '.']);
        let is_word = |part: &&str| part.starts_with(|c: char| c.is_ascii_alphabetic());
        for word in parts.clone().filter(is_word) {
            self.take_month(month_named(word).ok_or(Flaw::Syntax)?)?;
        }
        for digits in parts.filter(|part| !is_word(part)) {
            self.take_date_part(digits)?;
        }
        if self.has_day() && self.year.is_some() { Ok(()) } else { Err(Flaw::Syntax) }
    }

    fn take_month(&mut self, month: i64) -> Result<(), Flaw> {
        // In "8 January", the number was taken for a month.
        if !self.is_named_month && self.day.is_none() {
            self.day = self.month.take();
        }
        self.is_named_month = true;
        set(&mut self.month, month)
    }

    fn take_year(&mut self, digits: &str) -> Result<(), Flaw> {
        self.is_short_year = digits.len() <= 2;
        set(&mut self.year, whole(digits)?)
    }

    fn take_date_part(&mut self, digits: &str) -> Result<(), Flaw> {
        let (number, is_long) = (whole(digits)?, digits.len() >= 3);
        match (self.year, self.month, self.day) {
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&number) => {
                set(&mut self.day_of_year, number)
            }
            (None, None, None) if is_long => self.take_year(digits),
            (None, Some(_), None) if is_long && self.is_named_month => self.take_year(digits),
            (None, Some(_), Some(_)) => self.take_year(digits),
            (_, None, _) if self.day_of_year.is_none() => set(&mut self.month, number),
            (_, Some(_), None) => set(&mut self.day, number),
            _ => Err(Flaw::Syntax),
        }
    }

    fn take_number(&mut self, text: &str) -> Result<(), Flaw> {
        let (digits, fraction) = split_fraction(text)?;
        if self.wants_time || self.has_day() && self.year.is_some() {
            let packed = match digits.len() {
                4 => whole(digits)? * 100,
                6 => whole(digits)?,
                _ => return Err(Flaw::Syntax),
            };
            let micros = join_clock(packed / 10_000, packed / 100 % 100, packed % 100, fraction)?;
            return set(&mut self.micros, micros);
        }
        if text.contains('.') {
            return self.take_date(text);
        }
        if digits.len() >= 6 && self.month.is_none() {
            let (year, rest) = digits.split_at(digits.len() - 4);
            self.take_year(year)?;
            set(&mut self.month, whole(&rest[..2])?)?;
            return set(&mut self.day, whole(&rest[2..])?);
        }
        self.take_date_part(digits)
    }

    fn take_word(&mut self, word: &str, context: &Context) -> Result<(), Flaw> {
        match word {
            "t" | "at" | "on" => Ok(()),
            "am" | "pm" => set(&mut self.is_pm, word == "pm"),
            "ad" | "bc" => set(&mut self.is_bc, word == "bc"),
            "epoch" => set(&mut self.special, Timestamp::UNIX_EPOCH),
            "infinity" => set(&mut self.special, Timestamp::INFINITY),
            "allballs" => set(&mut self.micros, 0).and(set(&mut self.zone, Place::East(0))),
            "z" | "utc" => set(&mut self.zone, Place::East(0)),
            _ => {
                if let Some(month) = month_named(word) {
                    self.take_month(month)
                } else if named(&WEEKDAYS, word).is_some() {
                    Ok(())
                } else if let Some((_, days)) = RELATIVE_DAYS.iter().find(|(w, _)| *w == word) {
                    self.take_relative(*days, word == "now", context)
                } else {
                    let zone = TimeZone::lookup(word).map_err(|_| Flaw::Syntax)?;
                    set(&mut self.zone, Place::Zone(zone))
                }
            }
        }
    }

    fn take_relative(&mut self, days: i64, with_time: bool, context: &Context) -> Result<(), Flaw> {
        let now = context.zone.to_local(context.now)?;
        let civil = Civil::of(now.date().plus_days(days)?);
        set(&mut self.year, civil.year)?;
        set(&mut self.month, civil.month)?;
        set(&mut self.day, civil.day)?;
        if with_time {
            set(&mut self.micros, now.time().0)?;
            set(&mut self.zone, Place::East(context.zone.offset_at(context.now)))?;
        }
        Ok(())
    }

    fn days(&self) -> Result<i64, Flaw> {
        let year = match self.year.ok_or(Flaw::Syntax)? {
            year @ 1.. if self.is_bc == Some(true) => 1 - year,
            year if self.is_short_year && self.is_bc != Some(true) => 1970 + (year + 30) % 100,
            0 => return Err(Flaw::Range),
            year => year,
        };
        let (civil, later) = match (self.month, self.day, self.day_of_year) {
            (Some(month), Some(day), None) => (Civil { year, month, day }, 0),
            (None, None, Some(day)) => (Civil::new_year(year), day - 1),
            _ => return Err(Flaw::Syntax),
        };
        if civil.is_valid() { Ok(civil.days() + later) } else { Err(Flaw::Range) }
    }

    fn local(&self) -> Result<Timestamp, Flaw> {
        match self.special {
            Some(time) => Ok(time),
            None => Ok(Timestamp::from_parts(self.days()?, self.micros.unwrap_or(0))?),
        }
    }
}
