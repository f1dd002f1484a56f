//! A year of prescriptions, fills, corrections and deletions. Each row follows from its number.

use jiff::civil::{Date, date};
use jiff::{Span, ToSpan};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const DAYS: usize = 365;

/// Entries get the time of loading, and question 5 compares that with the dates. So the year lies
/// in the future, apart from the fills that are meant to be backdated.
const FIRST_DAY: Date = date(2100, 1, 1);
const BACKDATED_YEARS: i16 = 90;

/// A row's number is its prescription's, times this, plus its fill's.
const MOST_FILLS: u64 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Pharmacy,
    Drug,
    Prescriber,
    Rx,
    Fill,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Insert,
    Update,
    Delete,
}

impl Op {
    pub const ALL: [Self; 3] = [Self::Insert, Self::Update, Self::Delete];

    pub fn name(self) -> &'static str {
        ["insert", "update", "delete"][self as usize]
    }
}

impl Table {
    pub const ALL: [Self; 5] = [Self::Pharmacy, Self::Drug, Self::Prescriber, Self::Rx, Self::Fill];

    pub fn name(self) -> &'static str {
        ["pharmacy", "drug", "prescriber", "rx", "fill"][self as usize]
    }

    pub fn columns(self) -> &'static str {
        match self {
            Self::Pharmacy => "pharmacy INTEGER",
            Self::Drug => "ndc TEXT, name TEXT, schedule INTEGER",
            Self::Prescriber => "prescriber INTEGER, active BOOLEAN",
            Self::Rx => {
                "rx_id TEXT, patient BIGINT, prescriber INTEGER, ndc TEXT, quantity NUMERIC(8,2), refills INTEGER, written DATE"
            }
            Self::Fill => {
                "rx_id TEXT, fill_no INTEGER, pharmacy INTEGER, filled DATE, qty NUMERIC(8,2), days INTEGER"
            }
        }
    }

    pub fn column_names(self) -> impl Iterator<Item = &'static str> {
        self.columns().split(", ").filter_map(|column| column.split(' ').next())
    }

    pub fn key(self) -> &'static str {
        ["pharmacy", "ndc", "prescriber", "rx_id", "rx_id, fill_no"][self as usize]
    }

    /// What a correction does. [`Year::row`] gives the same outcome.
    pub fn correction(self) -> &'static str {
        ["", "schedule = 4", "active = false", "quantity = quantity + 5", "qty = qty + 1"]
            [self as usize]
    }
}

pub fn date_of(day: usize) -> Date {
    FIRST_DAY + Span::new().days(day as i64)
}

#[derive(Clone, Copy)]
pub struct Year {
    pub prescriptions: u64,
}

/// A number below `bound` that depends only on a row's number and on what it is for.
fn draw(number: u64, purpose: &str, bound: u64) -> u64 {
    xxh3_64_with_seed(purpose.as_bytes(), number) % bound
}

fn one_in(number: u64, purpose: &str, chances: u64) -> bool {
    draw(number, purpose, chances) == 0
}

impl Year {
    /// How many numbers a table's rows are drawn from.
    pub fn numbers(self, table: Table) -> u64 {
        match table {
            Table::Pharmacy => (self.prescriptions / 100).clamp(20, 3_000),
            Table::Drug => (self.prescriptions / 100).clamp(50, 5_000),
            Table::Prescriber => (self.prescriptions / 100).max(100),
            Table::Rx => self.prescriptions,
            Table::Fill => self.prescriptions * MOST_FILLS,
        }
    }

    /// Ids are scattered, so that the order of keys is not the order of writing.
    pub fn rx_id(rx: u64) -> String {
        let scattered = rx * 6_180_339_887 % 10_000_000_000;
        format!("{:02}-{:08}", scattered / 100_000_000, scattered % 100_000_000)
    }

    /// One prescription in fifty goes to one of a few patients who get very many.
    pub fn patient(self, rx: u64) -> u64 {
        let patients = self.prescriptions / if one_in(rx, "frequent", 50) { 5_000 } else { 5 };
        draw(rx, "patient", patients.max(1))
    }

    fn written(self, rx: u64) -> u64 {
        rx * DAYS as u64 / self.prescriptions
    }

    /// Most prescriptions have no refill, and one in two hundred is filled once too often.
    fn fills(rx: u64) -> (u64, u64) {
        let refills = [0, 0, 0, 0, 0, 0, 0, 1, 2, 3][draw(rx, "refills", 10) as usize];
        (refills, 1 + refills + u64::from(one_in(rx, "excess", 200)))
    }

    fn filled(self, number: u64) -> u64 {
        let (rx, fill) = (number / MOST_FILLS, number % MOST_FILLS);
        self.written(rx) + 30 * fill + draw(number, "delay", 3)
            - if fill > 0 && one_in(number, "early", 50) { 10 } else { 0 }
    }

    /// The days of a row's insert, correction and deletion, where they fall within the year.
    pub fn days(self, table: Table, number: u64) -> [Option<usize>; 3] {
        let (inserted, corrected, deleted) = match table {
            Table::Pharmacy => (0, 0, 0),
            Table::Drug => (0, 100, 0),
            Table::Prescriber => (0, 200, 0),
            Table::Rx => (self.written(number), 25, 500),
            Table::Fill if number % MOST_FILLS < Self::fills(number / MOST_FILLS).1 => {
                (self.filled(number), 50, 200)
            }
            Table::Fill => return [None; 3],
        };
        let longest_wait = if matches!(table, Table::Rx | Table::Fill) { 20 } else { DAYS as u64 };
        let after = |day: u64, purpose| day + 1 + draw(number, purpose, longest_wait);
        let happens = |purpose, chances| chances > 0 && one_in(number, purpose, chances);
        let correction = happens("corrected", corrected).then(|| after(inserted, "correction"));
        let deletion =
            happens("deleted", deleted).then(|| after(correction.unwrap_or(inserted), "deletion"));
        [Some(inserted), correction, deletion]
            .map(|day| day.map(|day| day as usize).filter(|&day| day < DAYS))
    }

    /// A row's key, as SQL.
    pub fn key(table: Table, number: u64) -> String {
        match table {
            Table::Pharmacy | Table::Prescriber => number.to_string(),
            Table::Drug => format!("'{}'", ndc(number)),
            Table::Rx => format!("'{}'", Self::rx_id(number)),
            Table::Fill => {
                format!("'{}', {}", Self::rx_id(number / MOST_FILLS), number % MOST_FILLS)
            }
        }
    }

    /// A row in COPY's text format, without the end of its line.
    pub fn row(self, table: Table, number: u64, corrected: bool) -> String {
        let quantity = |rx| 10 * (1 + draw(rx, "quantity", 12));
        match table {
            Table::Pharmacy => number.to_string(),
            Table::Prescriber => format!("{number}\t{}", !corrected),
            Table::Drug => {
                // One drug in five is controlled.
                let schedule = ["2", "3", "4", "5"]
                    .get(draw(number, "schedule", 20) as usize)
                    .unwrap_or(&"\\N");
                format!(
                    "{}\tdrug {:x} {} mg\t{}",
                    ndc(number),
                    draw(number, "name", 1 << 32),
                    5 + number % 95,
                    if corrected { "4" } else { schedule }
                )
            }
            Table::Rx => {
                let prescriber = draw(number, "prescriber", self.numbers(Table::Prescriber));
                let (id, patient, ndc) = (
                    Self::rx_id(number),
                    self.patient(number),
                    ndc(draw(number, "drug", self.numbers(Table::Drug))),
                );
                let (quantity, written) = (
                    quantity(number) + 5 * u64::from(corrected),
                    date_of(self.written(number) as usize),
                );
                format!(
                    "{id}\t{patient}\t{prescriber}\t{ndc}\t{quantity}\t{}\t{written}",
                    Self::fills(number).0
                )
            }
            Table::Fill => {
                let (rx, fill) = (number / MOST_FILLS, number % MOST_FILLS);
                let backdating =
                    if one_in(number, "backdated", 1_000) { BACKDATED_YEARS } else { 0 };
                let filled = date_of(self.filled(number) as usize) - backdating.years();
                let pharmacy = draw(rx, "pharmacy", self.numbers(Table::Pharmacy));
                format!(
                    "{}\t{fill}\t{pharmacy}\t{filled}\t{}\t30",
                    Self::rx_id(rx),
                    quantity(rx) + u64::from(corrected)
                )
            }
        }
    }
}

fn ndc(drug: u64) -> String {
    format!("{:05}-{drug:04}-01", draw(drug, "maker", 100_000))
}
