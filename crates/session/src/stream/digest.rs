//! What stands for the rows of a transaction's long query, since they are not kept.

use std::sync::Arc;

use daybook_value::{Result, Value};
use xxhash_rust::xxh3::Xxh3;

use crate::Column;
use crate::errors::{canceled, is_transient};
use crate::request::put_row;

/// The first rows of a result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Prefix {
    rows: u64,
    /// Of the columns, those rows, and the error that ended the result.
    hash: u128,
    is_whole: bool,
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
