//! The sign that records may be lost, for a disk that is read-only or hung and so can take none.
//!
//! It is an empty file in memory that outlasts the process. A reboot takes it, and makes its own gap.

use std::sync::Arc;

use daybook_disk::Disk;
use daybook_lock::Mutex;

use crate::safe::Ticket;
use crate::spool::UNKEPT;

pub struct Sign {
    memory: Option<Arc<dyn Disk>>,
    /// It has the data folder's id, since projections share `memory`.
    name: String,
    /// With whether the file is there.
    state: Mutex<(Doubts, bool)>,
}

#[derive(Default)]
pub struct Doubts {
    /// An earlier process left the file, and its gap may not have committed.
    pub is_inherited: bool,
    /// The disk has failed to keep a batch that has not committed.
    pub has_failed: bool,
    /// The last record whose error may have been sent without waiting for it.
    pub given_up: Ticket,
    /// Every record up to this one is written or committed.
    pub written: Ticket,
}

impl Sign {
    pub fn new(memory: Option<Arc<dyn Disk>>, folder: u64) -> Self {
        let name = format!("{UNKEPT}-{folder:016x}");
        let is_inherited = memory.as_ref().is_some_and(|memory| memory.open(&name).is_ok());
        let doubts = Doubts { is_inherited, ..Doubts::default() };
        Self { memory, name, state: Mutex::new((doubts, is_inherited)) }
    }

    pub fn is_inherited(&self) -> bool {
        self.state.lock().0.is_inherited
    }

    /// Keeps the sign up until this record is written, since its error may leave before that.
    pub fn give_up(&self, ticket: Ticket) {
        self.update(|doubts| doubts.given_up = doubts.given_up.max(ticket));
    }

    /// Makes or removes the file to suit the change. It never waits for a disk.
    pub fn update(&self, change: impl FnOnce(&mut Doubts)) {
        let Some(memory) = &self.memory else { return };
        let (doubts, is_there) = &mut *self.state.lock();
        change(doubts);
        let is_due = doubts.is_inherited || doubts.has_failed || doubts.given_up > doubts.written;
        match (is_due, *is_there) {
            (true, false) => *is_there = memory.create(&self.name).is_ok(),
            (false, true) => *is_there = memory.remove(&self.name).is_err(),
            _ => {}
        }
    }
}

/// A wait for a record. Dropping it before the record is written raises the sign.
pub struct Wait<'a>(pub &'a Sign, pub Ticket);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.0.give_up(self.1);
    }
}
