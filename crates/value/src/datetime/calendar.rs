//! Years, months and days. SQL's dates reach far beyond the ±9999 years of date libraries.

use super::Date;

pub(crate) const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];

pub(crate) const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// The calendar repeats after 400 years, which have this many days.
pub(super) const CYCLE_DAYS: i64 = 146_097;
/// From 2000-01-01 to 2000-03-01. Counting years from March puts the leap day last.
const MARCH: i64 = 60;

/// A calendar date. Year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl Civil {
    pub fn of(date: Date) -> Self {
        Self::from_days(date.0.into())
    }

    pub fn from_days(days: i64) -> Self {
        let (cycle, day) =
            ((days - MARCH).div_euclid(CYCLE_DAYS), (days - MARCH).rem_euclid(CYCLE_DAYS));
        let year = (day - day / 1460 + day / 36_524 - day / (CYCLE_DAYS - 1)) / 365;
        let day = day - (365 * year + year / 4 - year / 100);
        let month = (5 * day + 2) / 153;
        Self {
            year: 2000 + cycle * 400 + year + i64::from(month >= 10),
            month: (month + 2) % 12 + 1,
            day: day - (153 * month + 2) / 5 + 1,
        }
    }

    /// Days since 2000-01-01.
    pub fn days(self) -> i64 {
        let year = self.year - 2000 - i64::from(self.month <= 2);
        let (cycle, year) = (year.div_euclid(400), year.rem_euclid(400));
        let day = (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1;
        cycle * CYCLE_DAYS + year * 365 + year / 4 - year / 100 + day + MARCH
    }

    pub fn new_year(year: i64) -> Self {
        Self { year, month: 1, day: 1 }
    }

    pub fn is_valid(self) -> bool {
        i32::try_from(self.year).is_ok()
            && (1..=12).contains(&self.month)
            && (1..=self.days_in_month()).contains(&self.day)
    }

    pub fn days_in_month(self) -> i64 {
        let is_leap = self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0);
        match self.month {
            2 => 28 + i64::from(is_leap),
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    /// A day past the end of the new month becomes its last.
    pub fn plus_months(self, months: i64) -> Self {
        let months = self.year * 12 + self.month - 1 + months;
        let moved = Self { year: months.div_euclid(12), month: months.rem_euclid(12) + 1, ..self };
        Self { day: self.day.min(moved.days_in_month()), ..moved }
    }

    /// The year as it is written, before any "BC".
    pub fn era_year(self) -> i64 {
        if self.year > 0 { self.year } else { 1 - self.year }
    }

    /// Sunday is 0.
    pub fn weekday(self) -> i64 {
        (self.days() + 6).rem_euclid(7)
    }

    /// Monday is 1.
    pub fn iso_weekday(self) -> i64 {
        (self.weekday() + 6) % 7 + 1
    }

    pub fn day_of_year(self) -> i64 {
        self.days() - Self::new_year(self.year).days() + 1
    }

    /// The ISO year and week: those of the week's Thursday.
    pub fn iso_week(self) -> (i64, i64) {
        let thursday = Self::from_days(self.days() + 4 - self.iso_weekday());
        (thursday.year, (thursday.day_of_year() + 6) / 7)
    }

    /// Which century or millennium this is, for `years` of 100 or 1000. There is no zeroth.
    pub fn period(self, years: i64) -> i64 {
        let ordinal = (self.era_year() + years - 1) / years;
        if self.year > 0 { ordinal } else { -ordinal }
    }
}
