//! A sample of a file's rows that no sorting, spelling or order of columns changes: those with the
//! least hashes. Two files that share rows have the same ones in their samples.

use std::collections::BTreeMap;

use daybook_value::{Context, Value, text};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::cells::Reading;

/// Of the file at hand. It is large, so as to cover a noted file that is a small share of this one.
const HELD_ROWS: usize = 1 << 16;
const NOTED_ROWS: usize = 64;
const SOUGHT_ROWS: usize = 31;
/// Fewer say too little of a file that has more.
const LEAST_ROWS: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Sample {
    /// How often the file has each row. Invariant: no row below the last is left out.
    counts: BTreeMap<u64, u64>,
    /// Rows above the last are left out.
    is_cut: bool,
    /// The values of the first few, to look for in the table. A note lacks them.
    values: BTreeMap<u64, Vec<Value>>,
}

impl Sample {
    pub fn add(&mut self, readings: &[Reading], values: &[Value]) {
        let fields = readings.iter().zip(values).filter(|(_, value)| !value.is_null());
        let sum = fields.map(|(reading, value)| hash(reading, value)).fold(0, u64::wrapping_add);
        let row = xxh3_64(&sum.to_le_bytes());
        self.count(row);
        let is_least = self.values.last_key_value().is_some_and(|(last, _)| row < *last);
        if is_least || self.values.len() < SOUGHT_ROWS {
            self.values.insert(row, values.to_vec());
            if self.values.len() > SOUGHT_ROWS {
                self.values.pop_last();
            }
        }
    }

    /// A dump's row, which has one spelling.
    pub fn add_text(&mut self, table: &str, text: &str) {
        self.count(xxh3_64_with_seed(text.as_bytes(), xxh3_64(table.as_bytes())));
    }

    fn count(&mut self, row: u64) {
        if row <= self.reach() {
            *self.counts.entry(row).or_default() += 1;
        }
        if self.counts.len() > HELD_ROWS {
            self.counts.pop_last();
            self.is_cut = true;
        }
    }

    /// The greatest hash that it can speak of.
    fn reach(&self) -> u64 {
        self.counts.keys().next_back().filter(|_| self.is_cut).map_or(u64::MAX, |last| *last)
    }

    /// Whether over half of either's rows are in the other, as often. Files whose rows come from a
    /// short list share them all by chance, but not how often each occurs.
    pub fn is_like(&self, noted: &Self) -> bool {
        let within = ..=self.reach().min(noted.reach());
        let shared = noted.counts.iter().filter(|(row, count)| self.counts.get(row) == Some(count));
        let shared = shared.count();
        [self, noted].into_iter().any(|it| {
            let rows = it.counts.range(within).count();
            let is_whole = !it.is_cut && rows == it.counts.len();
            (is_whole || rows >= LEAST_ROWS) && shared * 2 > rows
        })
    }

    /// Some rows, and how often the file has each.
    pub fn sought(&self) -> impl Iterator<Item = (&[Value], u64)> {
        self.values.iter().map(|(row, values)| (values.as_slice(), self.counts[row]))
    }

    /// One word.
    pub fn text(&self) -> String {
        let rows =
            self.counts.iter().take(NOTED_ROWS).map(|(row, count)| format!("{row:x}:{count},"));
        let is_cut = self.is_cut || self.counts.len() > NOTED_ROWS;
        rows.chain([if is_cut { "more" } else { "all" }.into()]).collect()
    }

    pub fn read(word: &str) -> Self {
        let row = |it: &str| {
            let (row, count) = it.split_once(':')?;
            u64::from_str_radix(row, 16).ok().zip(count.parse().ok())
        };
        let counts = word.split(',').filter_map(row).collect();
        Self { counts, is_cut: word.ends_with("more"), ..Self::default() }
    }
}

/// The same after the column is widened.
fn hash(reading: &Reading, value: &Value) -> u64 {
    let of =
        |text: &str| xxh3_64_with_seed(text.as_bytes(), xxh3_64(reading.column.name.as_bytes()));
    if let Some(text) = value.as_str() {
        return of(text.trim_end());
    }
    let text = text::to_string(reading.column.ty, value, &Context::default());
    match value {
        Value::Numeric(_) if text.contains('.') => {
            of(text.trim_end_matches('0').trim_end_matches('.'))
        }
        _ => of(&text),
    }
}
