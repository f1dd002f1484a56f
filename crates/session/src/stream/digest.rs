//! What stands for the rows of a transaction's long query, since they are not kept.

use std::sync::Arc;

use daybook_value::{Result, Value};
use xxhash_rust::xxh3::Xxh3;

use crate::Column;
use crate::errors::{canceled, is_transient};
use crate::request::put_row;

/// The most rows that a [`Lookahead`] goes beyond those that were taken.
const MAX_AHEAD_ROWS: u64 = 1 << 20;

/// The first rows of a result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Prefix {
    rows: u64,
    /// Of the columns, those rows, and the error that ended the result.
    hash: u128,
    is_whole: bool,
}

/// What stands for each prefix of a result, over a stretch of its rows.
#[derive(Default)]
pub struct Lookahead {
    /// How many rows the first of `hashes` stands for.
    first: u64,
    hashes: Vec<u64>,
    /// The whole result, if it ends in this stretch or before.
    end: Option<Prefix>,
}

impl Lookahead {
    /// Whether the result starts with these rows, and ends if they do. `None` beyond its stretch.
    pub fn agrees_with(&self, taken: Prefix) -> Option<bool> {
        if let Some(end) = self.end.filter(|end| taken.is_whole || taken.rows > end.rows) {
            return Some(end == taken);
        }
        let place = taken.rows.checked_sub(self.first)? as usize;
        match taken.is_whole {
            true => self.hashes.get(place + 1).map(|_| false),
            false => self.hashes.get(place).map(|&hash| hash == taken.hash as u64),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.hashes.capacity() * size_of::<u64>()
    }
}

pub struct Digest {
    columns: Arc<[Column]>,
    hash: Xxh3,
    rows: u64,
    scratch: Vec<u8>,
}

impl Digest {
    pub fn new(columns: Arc<[Column]>) -> Self {
        let mut hash = Xxh3::new();
        hash.update(format!("{columns:?}").as_bytes());
        Self { columns, hash, rows: 0, scratch: Vec::new() }
    }

    pub fn push(&mut self, row: &[Value]) {
        self.scratch.clear();
        put_row(&mut self.scratch, self.columns.iter().map(|column| column.ty), row);
        self.hash.update(&self.scratch);
        self.rows += 1;
    }

    pub fn so_far(&self) -> Prefix {
        Prefix { rows: self.rows, hash: self.hash.digest128(), is_whole: false }
    }

    /// A transient error is no part of a result, and is passed on.
    pub fn end(&mut self, result: &Result<()>) -> Result<Prefix> {
        match result {
            Err(error) if is_transient(error) => return Err(error.clone()),
            Err(error) => self.hash.update(error.message.as_bytes()),
            Ok(()) => {}
        }
        Ok(Prefix { is_whole: true, ..self.so_far() })
    }

    /// Runs `query` for some times as many rows as `taken` has, so that it seldom runs again.
    pub fn look_ahead(
        mut self,
        taken: Prefix,
        query: impl FnOnce(&mut daybook_query::Sink<'_>) -> Result<()>,
    ) -> Result<Lookahead> {
        let first = taken.rows;
        let last = first + (3 * first).clamp(1, MAX_AHEAD_ROWS);
        let mut hashes = Vec::from_iter((first == 0).then(|| self.so_far().hash as u64));
        let result = query(&mut |row| {
            self.push(row);
            hashes.extend((self.rows >= first).then(|| self.so_far().hash as u64));
            if self.rows >= last { Err(canceled()) } else { Ok(()) }
        });
        let end = (self.rows < last).then(|| self.end(&result)).transpose()?;
        hashes.shrink_to_fit();
        Ok(Lookahead { first, hashes, end })
    }

    /// Runs `query` for as many rows as `earlier` has, and returns what it gives now.
    pub fn repeat(
        mut self,
        earlier: Prefix,
        query: impl FnOnce(&mut daybook_query::Sink<'_>) -> Result<()>,
    ) -> Result<Prefix> {
        let is_enough = |digest: &Self| !earlier.is_whole && digest.rows >= earlier.rows;
        let result = query(&mut |row| {
            self.push(row);
            if is_enough(&self) { Err(canceled()) } else { Ok(()) }
        });
        if is_enough(&self) { Ok(self.so_far()) } else { self.end(&result) }
    }
}

#[cfg(test)]
mod tests {
    use daybook_value::Type;

    use super::*;

    fn digest() -> Digest {
        Digest::new([Column { name: "k".into(), ty: Type::Int8 }].into())
    }

    fn prefix(rows: &[i64], is_whole: bool) -> Prefix {
        let mut digest = digest();
        rows.iter().for_each(|&row| digest.push(&[Value::Int(row)]));
        Prefix { is_whole, ..digest.so_far() }
    }

    #[test]
    fn a_lookahead_judges_what_it_was_made_for_and_nothing_wrongly() {
        let results: Vec<Vec<i64>> = (0..8)
            .flat_map(|rows| {
                (0..=rows).map(move |odd| (0..rows).map(|it| (it == odd).into()).collect())
            })
            .collect();
        for (old, new) in results.iter().flat_map(|old| results.iter().map(move |new| (old, new))) {
            let takes: Vec<_> = (0..=old.len())
                .map(|rows| (prefix(&old[..rows], false), new.starts_with(&old[..rows])))
                .chain([(prefix(old, true), old == new)])
                .collect();
            for (place, &(taken, is_alike)) in takes.iter().enumerate() {
                let ahead = digest()
                    .look_ahead(taken, |sink| {
                        new.iter().try_for_each(|&it| sink(&[Value::Int(it)]))
                    })
                    .unwrap();
                assert_eq!(ahead.agrees_with(taken), Some(is_alike), "{old:?} {new:?} {place}");
                for &(later, is_alike) in &takes[place..] {
                    assert_ne!(
                        ahead.agrees_with(later),
                        Some(!is_alike),
                        "{old:?} {new:?} {place}"
                    );
                }
            }
        }
    }
}
