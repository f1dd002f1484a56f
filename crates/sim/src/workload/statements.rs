//! A program's statements, run on a projection's transaction.

use std::sync::Arc;

use daybook_format::{KeyRange, Step};
use daybook_projection::{Lock, Transaction, WriteError};
use daybook_store::{Reader, Snapshot, StoreError, Version, Watch};

use super::program::count_of;
use super::reads::all_rows;
use super::{Outputs, Pairs, Program, Tables};
use crate::check::Row;

/// For a scan that uses nothing of its rows but their counts.
struct CountWatch;

impl Watch for CountWatch {
    fn notices(&self, _: &[u8], rows: [Option<&Version>; 2], _: &Snapshot) -> bool {
        let [old, new] = rows.map(|row| row.map(|row| count_of(&row.value)));
        old != new
    }
}

impl Tables for Transaction {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(Reader::get(self, key)?.map(|version| version.value.into()))
    }

    fn scan(&mut self, range: &KeyRange) -> Result<Pairs, StoreError> {
        let rows = all_rows(Reader::scan(self, range)?)?;
        Ok(rows.into_iter().map(|row| (row.key, row.value)).collect())
    }

    fn scan_counts(&mut self, range: &KeyRange) -> Result<Pairs, StoreError> {
        let rows = all_rows(self.scan_watched(range, &|| Arc::new(CountWatch))?)?;
        Ok(rows.into_iter().map(|row| (row.key, row.value)).collect())
    }

    fn history(&mut self, range: &KeyRange) -> Result<Vec<Row>, StoreError> {
        all_rows(Reader::history(self, range)?)
    }

    fn write(
        &mut self,
        key: &[u8],
        old: Option<&[u8]>,
        new: Option<Vec<u8>>,
    ) -> Result<(), StoreError> {
        let written = match (old, new) {
            (None, Some(new)) => self.insert(key.to_vec(), new).map_err(WriteError::from),
            (Some(_), Some(new)) => self.update(key.to_vec(), new).map_err(WriteError::from),
            (old, None) => self.delete(key.to_vec(), old.unwrap_or_default().to_vec()),
        };
        written.map_err(|error| match error {
            WriteError::Store(error) => error,
            WriteError::TooLarge(error) => panic!("{error}"),
        })
    }

    fn undoing(&mut self, program: &Program) -> Result<Outputs, StoreError> {
        let savepoint = self.savepoint();
        let outputs = program.run(self);
        self.roll_back_to(&savepoint);
        outputs
    }

    fn lock(&mut self, lock: Lock) {
        Transaction::lock(self, lock)
    }

    fn peek(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(Transaction::peek(self, key)?.map(|version| version.value.into()))
    }

    fn rebase(&mut self, key: &[u8], new: Vec<u8>, steps: Vec<Step>) -> Result<(), StoreError> {
        self.update_rebasable(key.to_vec(), new, steps).expect("a row is small");
        Ok(())
    }
}
