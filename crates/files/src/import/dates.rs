//! Dates and times as people write them.

use daybook_value::{Date, Timestamp};
use jiff::civil;
use jiff::tz::{Offset, TimeZone};

use super::error::ValueProblem;
use super::options::Dates;

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];
const EPOCH: civil::DateTime = civil::datetime(2000, 1, 1, 0, 0, 0, 0);
/// Day numbers from 1 March 1900, before which spreadsheets disagree, to the end of 9999, their last.
const SERIALS: std::ops::Range<f64> = 61.0..2_958_466.0;
/// 1 January 2200.
pub const FIRST_FAR_SERIAL: f64 = 109_575.0;
/// SQL's last year is 5874897.
const MOST_YEAR_DIGITS: usize = 7;
const SERIAL_OF_EPOCH: i64 = 36_526;
const SECONDS_A_DAY: i64 = 86_400;
const MICROS: i64 = 1_000_000;
/// In seconds, the offsets that zones have, and those that local mean times had before them.
const ZONES: std::ops::RangeInclusive<i32> = -12 * 3600..=14 * 3600;
const MEAN_TIMES: std::ops::RangeInclusive<i32> = -16 * 3600 + 1..=16 * 3600 - 1;
const FIRST_YEAR_OF_ZONES: u32 = 1912;
const NOT_A_DATE: ValueProblem = ValueProblem::Not("a date or time in a known spelling");

/// Text that has the shape of a date, perhaps with a time.
#[derive(Clone, Copy, Debug)]
pub struct Spelling {
    year: u32,
    year_digits: usize,
    is_before_christ: bool,
    month: u32,
    day: u32,
    /// The month and the day, which are as written, may be the other way round.
    is_order_open: bool,
    /// All three are as they would be in `24-01-31`.
    may_have_year_first: bool,
    /// The mark after its first piece.
    gap: u8,
    pub time: Option<civil::Time>,
    pub offset: Option<Offset>,
    /// The time and the offset are as in `08:00-12:00`.
    pub may_be_span: bool,
}

struct Cursor<'a>(&'a [u8]);

impl Cursor<'_> {
    fn eat(&mut self, word: &str) -> bool {
        let is_there =
            self.0.get(..word.len()).is_some_and(|s| s.eq_ignore_ascii_case(word.as_bytes()));
        self.0 = &self.0[if is_there { word.len() } else { 0 }..];
        is_there
    }

    /// Up to `most` digits, and how many there were.
    fn digits(&mut self, most: usize) -> Option<(u32, usize)> {
        let count = self.0.iter().take(most).take_while(|byte| byte.is_ascii_digit()).count();
        let digits = self.0.split_off(..count).filter(|_| count > 0)?;
        Some((digits.iter().fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0')), count))
    }

    fn pair(&mut self) -> Option<u32> {
        self.digits(2).filter(|&(_, count)| count == 2).map(|(value, _)| value)
    }

    fn piece(&mut self) -> Option<Piece> {
        if let Some((value, count)) = self.digits(MOST_YEAR_DIGITS) {
            return Some(if count > 2 {
                Piece::Year(value, count)
            } else {
                Piece::Small(value, count)
            });
        }
        let count = self.0.iter().take_while(|byte| byte.is_ascii_alphabetic()).count();
        let word = self.0.split_off(..count).filter(|_| count >= 3)?;
        let starts = |name: &&str| {
            name.as_bytes().get(..count).is_some_and(|s| s.eq_ignore_ascii_case(word))
        };
        MONTHS.iter().position(starts).map(|place| Piece::Month(place as u32 + 1))
    }

    /// The mark between two pieces.
    fn gap(&mut self) -> Option<u8> {
        let mark = *self.0.split_off_first().filter(|mark| b"-/., ".contains(mark))?;
        self.eat(" ");
        Some(mark)
    }

    fn time(&mut self) -> Option<civil::Time> {
        let mut hour = self.digits(2)?.0;
        let minute = self.eat(":").then(|| self.pair())??;
        let has_seconds = self.eat(":");
        let second = if has_seconds { self.pair()? } else { 0 };
        // In `14:05.5` the fraction may be of a minute, or the whole may be minutes and seconds.
        let (fraction, count) =
            if has_seconds && (self.eat(".") || self.eat(",")) { self.digits(9)? } else { (0, 0) };
        _ = self.eat(" ") || self.eat("\u{202f}");
        if let Some(half) = ["am", "pm"].iter().position(|half| self.eat(half)) {
            hour = (1..=12).contains(&hour).then_some(hour % 12 + 12 * half as u32)?;
            self.eat(" ");
        }
        let nanos = fraction * 10_u32.pow(9 - count as u32);
        civil::Time::new(hour as i8, minute as i8, second as i8, nanos as i32).ok()
    }

    /// Abbreviations such as IST and CST are not read: each stands for several zones.
    fn offset(&mut self) -> Option<Offset> {
        if (self.eat("z") || self.eat("utc") || self.eat("gmt")) && self.0.is_empty() {
            return Some(Offset::UTC);
        }
        let sign = if self.eat("-") { -1 } else { self.eat("+").then_some(1)? };
        let mut seconds = self.digits(2)?.0 * 3600;
        for unit in [60, 1] {
            if self.eat(":") || !self.0.is_empty() {
                seconds += unit * self.pair().filter(|&value| value < 60)?;
            }
        }
        Offset::from_seconds(sign * seconds as i32).ok()
    }
}

/// Numbers come with their count of digits.
#[derive(Clone, Copy)]
enum Piece {
    Small(u32, usize),
    Year(u32, usize),
    Month(u32),
}

impl Spelling {
    /// Where no date need be expected. There `123-04-05` or `1.2.345` is more likely a code.
    pub fn of(text: &str) -> Option<Self> {
        Self::in_any_year(text)
            .filter(|it| !it.is_before_christ && [2, 4].contains(&it.year_digits))
    }

    pub fn in_any_year(text: &str) -> Option<Self> {
        use Piece::{Month, Small, Year};
        let (text, is_before_christ) = without_era(text);
        let mut at = Cursor(text.as_bytes());
        let (first, gap, second, next_gap, third) =
            (at.piece()?, at.gap()?, at.piece()?, at.gap()?, at.piece()?);
        let is_numeric_gap = gap == next_gap && b"-/.".contains(&gap);
        let (year, month, day, is_order_open) = match (first, second, third) {
            (year @ Year(..), Small(month, _), Small(day, _)) if is_numeric_gap => {
                (year, month, day, false)
            }
            (Small(a, _), Small(b, _), year) if is_numeric_gap => (year, a, b, true),
            (year @ Year(..), Month(month), Small(day, _))
            | (Small(day, _), Month(month), year)
            | (Month(month), Small(day, _), year) => (year, month, day, false),
            _ => return None,
        };
        let (Year(year, year_digits) | Small(year, year_digits)) = year else { return None };
        let (mut time, mut offset, mut may_be_span) = (None, None, false);
        let has_t = at.eat("t");
        if has_t || at.eat(", ") || at.eat(" ") {
            let start = at.0;
            time = Some(at.time()?);
            may_be_span = !has_t && is_end_of_span(&start[..start.len() - at.0.len()], at.0);
            offset = if at.0.is_empty() { None } else { Some(at.offset()?) };
        }
        let is_possible = day.min(month) >= 1 && day.min(month) <= 12 && day.max(month) <= 31;
        let is_year_short = year_digits <= 2;
        let has_month_between = if is_order_open { day <= 12 } else { day != year };
        let may_have_year_first = has_month_between
            && is_year_short
            && matches!(first, Small(_, 2))
            && (1..=31).contains(&year);
        let has_zones = !is_before_christ && (is_year_short || year >= FIRST_YEAR_OF_ZONES);
        let offsets = if has_zones { ZONES } else { MEAN_TIMES };
        let is_year = year_digits > 1 || is_before_christ;
        let is_offset_real = offset.is_none_or(|it| offsets.contains(&it.seconds()));
        (at.0.is_empty() && is_possible && is_year && is_offset_real).then_some(Self {
            may_have_year_first,
            gap,
            may_be_span,
            year,
            year_digits,
            is_before_christ,
            month,
            day,
            is_order_open,
            time,
            offset,
        })
    }

    /// `20240625`, which is a date only where one is expected. With a year from 1300 last, its month
    /// would read as 13 or more, so the order is not in doubt.
    pub fn compact(text: &str) -> Option<Self> {
        let (digits, is_before_christ) = without_era(text);
        let year_digits = digits.len().checked_sub(4)?;
        let is_plain = (4..=MOST_YEAR_DIGITS).contains(&year_digits)
            && digits.bytes().all(|byte| byte.is_ascii_digit());
        let number: u64 = is_plain.then(|| digits.parse().ok())??;
        let (year, month, day) = (number / 10_000, number / 100 % 100, number % 100);
        // As in `2024010112`.
        let may_end_in_hour = digits.len() == 10
            && day <= 24
            && Self::compact(&digits[..8]).is_some_and(|it| it.is_near());
        let is_possible = year > 0 && (1..=12).contains(&month) && (1..=31).contains(&day);
        (is_possible && !may_end_in_hour).then_some(Self {
            year: year as u32,
            year_digits,
            is_before_christ,
            month: month as u32,
            day: day as u32,
            is_order_open: false,
            may_have_year_first: false,
            gap: 0,
            may_be_span: false,
            time: None,
            offset: None,
        })
    }

    /// Whether its year is one that records commonly have.
    pub fn is_near(&self) -> bool {
        !self.is_before_christ && (1800..2200).contains(&self.year)
    }

    /// Whether its year is one that only SQL can reckon with.
    fn is_far(&self) -> bool {
        self.is_before_christ || self.year > 9999
    }

    /// For a far year, what it resolved to, as SQL writes that.
    pub fn far_text(&self, Moment { local, offset }: &Moment) -> Option<String> {
        self.is_far().then(|| {
            let (month, day, time) = (local.month(), local.day(), local.time());
            let offset = offset.map(|it| it.to_string()).unwrap_or_default();
            let era = if self.is_before_christ { " BC" } else { "" };
            format!("{:04}-{month:02}-{day:02} {time}{offset}{era}", self.year)
        })
    }

    /// The order that it shows to be in use.
    pub fn proves(&self) -> Option<Dates> {
        match (self.is_order_open && !self.may_have_year_first, self.month, self.day) {
            (true, 13.., _) => Some(Dates::Dmy),
            (true, _, 13..) => Some(Dates::Mdy),
            _ => None,
        }
    }

    /// The mark between its pieces, if it shows that dates with that mark end with a short year.
    pub fn proves_year_last(&self) -> Option<u8> {
        (self.year_digits <= 2 && self.proves().is_some()).then_some(self.gap)
    }

    /// The mark between its pieces, if only such a proof can say where its year is.
    pub fn needs_year_last(&self) -> Option<u8> {
        self.may_have_year_first.then_some(self.gap)
    }

    /// A far year gives way to a leap year, and [`Spelling::far_text`] puts it back.
    pub fn resolve(
        &self,
        order: Option<Dates>,
        years_from: Option<i32>,
    ) -> Result<Moment, ValueProblem> {
        let year = match (self.year_digits <= 2, years_from) {
            _ if self.is_far() => 2000,
            (false, _) => self.year as i32,
            (true, Some(first)) => first + (self.year as i32 - first).rem_euclid(100),
            (true, None) => return Err(ValueProblem::WhichCentury),
        };
        let (month, day) = match order {
            None | Some(Dates::Serial) if self.may_have_year_first => {
                return Err(ValueProblem::MaybeYearFirst);
            }
            _ if !self.is_order_open || self.month == self.day => (self.month, self.day),
            Some(Dates::Mdy) => (self.month, self.day),
            Some(Dates::Dmy) => (self.day, self.month),
            _ => return Err(ValueProblem::WhichOrder),
        };
        let date = civil::Date::new(year as i16, month as i8, day as i8).ok().filter(|_| year > 0);
        let date = date.ok_or(ValueProblem::Not("a day of the calendar"))?;
        Ok(Moment { local: date.to_datetime(self.time.unwrap_or_default()), offset: self.offset })
    }
}

/// Whether the offset after a time could be another time. The end of a span has seconds if its
/// start has, which tells it from `08:00:00-05:00` as programs write it.
fn is_end_of_span(time: &[u8], offset: &[u8]) -> bool {
    let colons = |text: &[u8]| text.iter().filter(|&&byte| byte == b':').count();
    offset.strip_prefix(b"-").is_some_and(|end| match colons(end) {
        0 => end.len() <= 2 && colons(time) == 1,
        count => count >= colons(time),
    })
}

/// A date and time with nothing left open but, perhaps, its zone.
pub struct Moment {
    pub local: civil::DateTime,
    pub offset: Option<Offset>,
}

impl Moment {
    /// From a spreadsheet's day number, whose fraction is good to the second.
    pub fn of_serial(text: &str) -> Result<Self, ValueProblem> {
        let serial = serial(text).ok_or(NOT_A_DATE)?;
        let seconds =
            (serial * SECONDS_A_DAY as f64).round() as i64 - SERIAL_OF_EPOCH * SECONDS_A_DAY;
        let local = EPOCH.checked_add(jiff::SignedDuration::from_secs(seconds));
        Ok(Self { local: local.map_err(|_| NOT_A_DATE)?, offset: None })
    }

    pub fn date(&self) -> Result<Date, ValueProblem> {
        match self.local.time() == civil::Time::midnight() {
            true => Ok(Date(self.timestamp().0.div_euclid(SECONDS_A_DAY * MICROS) as i32)),
            false => Err(ValueProblem::Loses("time of day")),
        }
    }

    /// As on the wall, to the nearest microsecond.
    pub fn timestamp(&self) -> Timestamp {
        let since = self.local.duration_since(EPOCH);
        let micros = (since.subsec_nanos() + 500).div_euclid(1000);
        Timestamp(since.as_secs() * MICROS + i64::from(micros))
    }

    pub fn instant(&self, zone: Option<&TimeZone>) -> Result<Timestamp, ValueProblem> {
        let offset = match (
            self.offset,
            zone.map(|zone| zone.to_ambiguous_timestamp(self.local).offset()),
        ) {
            (Some(offset), _) | (_, Some(jiff::tz::AmbiguousOffset::Unambiguous { offset })) => {
                offset
            }
            (None, Some(_)) => return Err(ValueProblem::ClockChange),
            (None, None) => return Err(ValueProblem::WhichZone),
        };
        Ok(Timestamp(self.timestamp().0 - i64::from(offset.seconds()) * MICROS))
    }
}

pub fn serial(text: &str) -> Option<f64> {
    let is_plain =
        text.len() < 24 && text.bytes().all(|b| b.is_ascii_digit() || b == b'.' || b == b',');
    // No spreadsheet pads one, so `01022024` is a date in another spelling.
    let number = (is_plain && !text.starts_with('0')).then(|| text.replace(',', "."))?;
    number.parse().ok().filter(|serial| SERIALS.contains(serial))
}

/// A time of day with nothing else.
pub fn time_of_day(text: &str) -> Result<civil::Time, ValueProblem> {
    let mut at = Cursor(text.as_bytes());
    match at.time() {
        Some(time) if at.0.is_empty() => Ok(time),
        Some(_) if at.offset().is_some() => Err(ValueProblem::Loses("UTC offset")),
        None if Spelling::of(text).is_some() => Err(ValueProblem::Loses("date")),
        _ => Err(ValueProblem::Not("a time of day")),
    }
}

/// Takes `BC` from its end, and says whether it was there.
fn without_era(text: &str) -> (&str, bool) {
    match text.split_at_checked(text.len().saturating_sub(3)) {
        Some((rest, era)) if era.eq_ignore_ascii_case(" bc") => (rest, true),
        _ => (text, false),
    }
}

/// Why a text that has no [`Spelling`] is refused.
pub fn refusal(text: &str) -> ValueProblem {
    if serial(text).is_some() { ValueProblem::MaybeSerial } else { NOT_A_DATE }
}
