//! One run of a transaction: a snapshot, what was read from it, and the writes to propose.

mod claims;
mod pending;
mod portion;
mod proposal;
mod put_back;
mod reading;
mod savepoints;
mod shadow;
mod speculative;
mod staleness;
mod superseded;
mod sweeps;
mod writing;

use daybook_format::probe::planted;
use daybook_format::{KeyRange, Position, Space};
use daybook_store::{Reader, Result, Snapshot, View};
use parking_lot::Mutex;

use self::pending::Writes;
pub use self::portion::Portion;
pub use self::savepoints::Savepoint;
use self::sweeps::Sweeps;
use super::read_set::ReadSet;
use super::speculation::Speculation;
use crate::Lock;

/// Reads through [`Reader`] are recorded, and see the transaction's own writes, at
/// [`Position::UNCOMMITTED`]. `history` and `diff` show committed versions only.
///
/// In a speculative run, a key's row may be at [`Position::SPECULATIVE`]. Whoever needs more of
/// such a row than its value must ask for its stamp, which fails.
///
/// A write is not a read. Whoever calls `insert`, `update` or `delete` must have read something
/// that proves the key absent or present: the key itself, or the row that an index key is for.
#[derive(Debug)]
pub struct Transaction {
    snapshot: Snapshot,
    /// The newest that is known. It may have passed the snapshot.
    horizon: Position,
    reads: Mutex<ReadSet>,
    writes: Writes,
    /// Of every rebase that it has had.
    rebase_bytes: usize,
    speculation: Option<Box<Mutex<Speculation>>>,
    locks: Vec<Lock>,
    /// Rows that it does away with, though it writes none of their keys.
    left_behind: Vec<KeyRange>,
    /// Each old space that it has put a key back from, with the new one.
    successions: Vec<(Space, Space)>,
    sweeps: Option<Box<Sweeps>>,
    /// All that a statement is shown of one table, while it picks its rows.
    portion: Option<Box<Portion>>,
}

impl Transaction {
    pub fn new(snapshot: Snapshot) -> Self {
        let (horizon, writes) = (snapshot.horizon(), Writes::default());
        Self {
            snapshot,
            horizon,
            reads: Mutex::default(),
            writes,
            rebase_bytes: 0,
            speculation: None,
            locks: Vec::new(),
            left_behind: Vec::new(),
            successions: Vec::new(),
            sweeps: None,
            portion: None,
        }
    }

    /// From now on, its reads of the past leave out or refuse what expires at `horizon`.
    pub fn raise_horizon(&mut self, horizon: Position) -> Result<()> {
        if horizon > self.horizon {
            let position = self.position();
            self.snapshot =
                self.snapshot.view().with_horizon(horizon.min(position))?.at(position)?;
            self.horizon = horizon;
        }
        Ok(())
    }

    /// Moves its snapshot to the files and the tail of `newest`. If the horizon has passed it and it
    /// `may_expire`, later reads are refused instead. Returns whether it has let go of its own.
    pub fn renew(&mut self, newest: &View, may_expire: bool) -> bool {
        let expired = || self.snapshot.expired(newest).filter(|_| may_expire);
        let Some(snapshot) = self.snapshot.renewed(newest).or_else(expired) else { return false };
        (self.horizon, self.snapshot) = (self.horizon.max(snapshot.horizon()), snapshot);
        true
    }

    /// Reads from this are not recorded. It is for the catalog, which every transaction
    /// depends on anyway.
    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    /// Notes a lock that must be held before the results so far may leave.
    pub fn lock(&mut self, lock: Lock) {
        self.locks.push(lock);
    }

    /// Notes that its commit does away with these rows, so that it waits for whoever has locked any.
    pub fn leave_behind(&mut self, rows: KeyRange) {
        if !planted("sql-truncate-passes-lock") {
            self.left_behind.push(rows);
        }
    }

    pub(super) fn leaves_rows_behind(&self) -> bool {
        !self.left_behind.is_empty()
    }

    pub fn lock_count(&self) -> usize {
        self.locks.len()
    }

    /// No longer asks for any but its first `count` locks.
    pub fn keep_locks(&mut self, count: usize) {
        self.locks.truncate(count);
    }

    pub fn has_locks(&self) -> bool {
        !self.locks.is_empty()
    }

    pub(super) fn locks(&self) -> &[Lock] {
        &self.locks
    }

    /// A copy with the same reads and writes. It must not be in a group.
    pub fn fork(&self) -> Self {
        assert!(self.speculation.is_none(), "a run in a group is never copied");
        Self {
            snapshot: self.snapshot.clone(),
            reads: Mutex::new(self.reads.lock().clone()),
            writes: self.writes.clone(),
            speculation: None,
            locks: self.locks.clone(),
            left_behind: self.left_behind.clone(),
            successions: self.successions.clone(),
            sweeps: self.sweeps.clone(),
            portion: None,
            ..*self
        }
    }
}
