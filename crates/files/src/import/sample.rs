//! A sample of a file's rows that no sorting, spelling or order of columns changes: those with the
//! least hashes. Two files that share rows have the same ones in their samples.

use std::borrow::Cow;
use std::collections::BTreeMap;

use daybook_value::{Context, Value, text};
use jiff::Timestamp;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::cells::Reading;

/// Of the file at hand. It is large, so as to cover a noted file that is a small share of this one.
const HELD_ROWS: usize = 1 << 16;
const NOTED_ROWS: usize = 64;
const SOUGHT_ROWS: usize = 31;
/// Fewer say too little of a file that has more.
const LEAST_ROWS: usize = 16;
/// Fewer cannot tell a third from a fifth.
const LEAST_ROWS_FOR_A_THIRD: usize = 128;
/// Two small files may have fewer in common by chance.
const LEAST_SHARED_FOR_A_THIRD: usize = 4;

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
    /// A row, as its values under their columns' names.
    pub fn add(&mut self, readings: &[Reading], values: &[Value], texts: &[Cow<'_, str>]) {
        let fields = readings.iter().zip(values).zip(texts).filter(|((_, it), _)| !it.is_null());
        let hashes = fields.map(|((reading, value), text)| hash(reading, value, text));
        let sum = hashes.fold(0, u64::wrapping_add);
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

    /// A row, as the texts of its values under their columns' places in the table. That outlasts a
    /// change of a column's name and most changes of its type, and is the same in a file and a dump.
    pub fn add_ordered<'a>(&mut self, texts: impl Iterator<Item = (usize, &'a str)>) {
        let sum = sum_of(texts.map(|(place, text)| (place as u64, text)));
        // A note has many, so they are kept short.
        self.count(xxh3_64(&sum.to_le_bytes()) >> 24);
    }

    /// A dump's row, as the texts of its values under their columns' names, which outlasts a move.
    pub fn add_named<'a>(&mut self, texts: impl Iterator<Item = (&'a str, &'a str)>) {
        let sum = sum_of(texts.map(|(name, text)| (xxh3_64(name.as_bytes()), text)));
        self.count(xxh3_64(&sum.to_le_bytes()));
    }

    /// A dump's row or statement, as 0.4.0 noted it.
    pub fn add_text(&mut self, table: &str, text: &str) {
        self.count(xxh3_64_with_seed(text.as_bytes(), xxh3_64(table.as_bytes())));
    }

    fn count(&mut self, row: u64) {
        if row <= self.reach() {
            *self.counts.entry(row).or_default() += 1;
        }
        self.keep(HELD_ROWS);
    }

    pub fn keep(&mut self, most: usize) {
        while self.counts.len() > most {
            self.counts.pop_last();
            self.is_cut = true;
        }
    }

    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    /// The greatest hash that it can speak of.
    fn reach(&self) -> u64 {
        self.counts.keys().next_back().filter(|_| self.is_cut).map_or(u64::MAX, |last| *last)
    }

    /// Whether over half of either's rows are in the other, as often. Files whose rows come from a
    /// short list share them all by chance, but not how often each occurs.
    pub fn is_like(&self, noted: &Self) -> bool {
        self.shares_over(noted, 2, (LEAST_ROWS, 1))
    }

    /// The same, or over a third where there are enough rows to show it.
    pub fn shares_much_with(&self, noted: &Self) -> bool {
        self.is_like(noted)
            || self.shares_over(noted, 3, (LEAST_ROWS_FOR_A_THIRD, LEAST_SHARED_FOR_A_THIRD))
    }

    /// Whether over one in `every` of either's rows is in the other, as often.
    fn shares_over(
        &self,
        noted: &Self,
        every: usize,
        (least, least_shared): (usize, usize),
    ) -> bool {
        let within = ..=self.reach().min(noted.reach());
        let shared = noted.counts.iter().filter(|(row, count)| self.counts.get(row) == Some(count));
        let shared = shared.count();
        shared >= least_shared
            && [self, noted].into_iter().any(|it| {
                let rows = it.counts.range(within).count();
                let is_whole = !it.is_cut && rows == it.counts.len();
                (is_whole || rows >= least) && shared * every > rows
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

    /// One word, with as many rows as fit in `bytes`. A count of one is left out.
    pub fn text_within(&self, bytes: usize) -> String {
        let mut word = String::new();
        for (row, count) in &self.counts {
            let row = if *count == 1 { format!("{row:x},") } else { format!("{row:x}:{count},") };
            if word.len() + row.len() + "more".len() > bytes {
                return word + "more";
            }
            word += &row;
        }
        word + if self.is_cut { "more" } else { "all" }
    }

    pub fn read(word: &str) -> Self {
        let row = |it: &str| {
            let (row, count) = it.split_once(':').unwrap_or((it, "1"));
            u64::from_str_radix(row, 16).ok().zip(count.parse().ok())
        };
        let counts = word.split(',').filter_map(row).collect();
        Self { counts, is_cut: word.ends_with("more"), ..Self::default() }
    }
}

/// Each value as SQL writes it. NULL is empty.
pub fn texts<'a>(readings: &[Reading], values: &'a [Value]) -> Vec<Cow<'a, str>> {
    let text = |(reading, value): (&Reading, &'a Value)| match value.as_str() {
        Some(text) => text.into(),
        None if value.is_null() => "".into(),
        None => text::to_string(reading.column.ty, value, &Context::default()).into(),
    };
    readings.iter().zip(values).map(text).collect()
}

/// The same after the column is widened.
fn hash(reading: &Reading, value: &Value, text: &str) -> u64 {
    let text = match value {
        _ if value.as_str().is_some() => text.trim_end(),
        Value::Numeric(_) => without_zeros(text),
        _ => text,
    };
    xxh3_64_with_seed(text.as_bytes(), xxh3_64(reading.column.name.as_bytes()))
}

fn without_zeros(number: &str) -> &str {
    if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }
}

/// Of texts, each with a number for its column. An empty one counts as left out.
fn sum_of<'a>(texts: impl Iterator<Item = (u64, &'a str)>) -> u64 {
    let hash = |(column, text)| {
        let instant = in_utc(text);
        let text = plain(instant.as_deref().unwrap_or(text));
        if text.is_empty() { 0 } else { xxh3_64_with_seed(text.as_bytes(), column) }
    };
    texts.map(hash).fold(0, u64::wrapping_add)
}

/// `pg_dump` writes an instant in its server's zone. `None` for any other text.
fn in_utc(text: &str) -> Option<String> {
    let has_time = text.as_bytes().get(13) == Some(&b':');
    let instant: Timestamp = has_time.then(|| text.trim_end().parse().ok())??;
    Some(instant.strftime("%Y-%m-%d %H:%M:%S%.f+00").to_string())
}

/// Without what one type, or one form of dump, writes and another does not.
fn plain(text: &str) -> &str {
    match text.trim_end() {
        "true" => "t",
        "false" => "f",
        text if text.bytes().all(|it| it.is_ascii_digit() || b"-.".contains(&it)) => {
            without_zeros(text)
        }
        text => {
            let text = text.strip_suffix("+00").unwrap_or(text);
            text.strip_suffix(" 00:00:00").unwrap_or(text)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::sum_of;

    #[test]
    fn an_instant_is_the_same_in_any_zone() {
        let sum = |text| sum_of([(0, text)].into_iter());
        for (one, other) in [
            ("2024-01-02 09:00:00.25+00", "2024-01-02 14:30:00.25+05:30"),
            ("2024-01-02", "2024-01-01 19:00:00-05"),
            ("1900-01-01 12:00:00", "1900-01-01 12:09:21+00:09:21"),
        ] {
            assert_eq!(sum(one), sum(other), "{other}");
        }
        assert_ne!(sum("2024-01-02 09:00:00+00"), sum("2024-01-02 09:00:00+01"));
    }
}
