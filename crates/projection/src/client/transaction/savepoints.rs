//! Taking back a run's writes, while its reads stand.

use super::Transaction;
use super::pending::{Writes, undo_size};

/// A transaction's writes at one moment. It lasts until an earlier one is returned to, or all are
/// released.
#[derive(Clone, Debug)]
pub struct Savepoint {
    replaced: usize,
    left_behind: usize,
    successions: usize,
    sweeps_begun: usize,
}

impl Transaction {
    /// Drops every write and keeps every read, so that an error can be checked like an answer.
    pub fn discard_writes(&mut self) {
        self.writes = Writes::default();
        self.left_behind.clear();
        self.successions.clear();
        self.forget_sweeps();
        self.reads.get_mut().forget_rebases();
    }

    pub fn savepoint(&mut self) -> Savepoint {
        let replaced = self.writes.undo.get_or_insert_default().replaced.len();
        Savepoint {
            replaced,
            left_behind: self.left_behind.len(),
            successions: self.successions.len(),
            sweeps_begun: self.sweeps_begun(),
        }
    }

    pub fn release_savepoints(&mut self) {
        self.writes.undo = None;
    }

    /// Drops the writes made since, and keeps every read.
    pub fn roll_back_to(&mut self, savepoint: &Savepoint) {
        let mut undo = self.writes.undo.take().unwrap_or_default();
        for (key, old) in undo.replaced.drain(savepoint.replaced.min(undo.replaced.len())..).rev() {
            undo.bytes -= undo_size(&key, old.as_ref());
            self.writes.replace(key, old);
        }
        self.writes.undo = Some(undo);
        self.left_behind.truncate(savepoint.left_behind);
        self.successions.truncate(savepoint.successions);
        self.forget_sweeps_from(savepoint.sweeps_begun);
        // A later update of the same key must not pass for one that was undone.
        self.reads.get_mut().forget_rebases();
    }
}
