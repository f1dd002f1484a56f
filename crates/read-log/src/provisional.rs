//! A record that is being synced before it is known to be true.
//!
//! A fresh read waits for a commit point, and then for its record, which names that position.
//! While the log stands still the position can be guessed, and the two waits overlap. A wrong guess
//! is made void, in memory and in the spool, before the read's true record is added.

use daybook_evidence::read_log::Record;

use crate::{Allowance, Batch, Outlive, ReadLog, Ticket};

/// Dropping it makes the record void.
pub struct Provisional<'a> {
    log: &'a ReadLog,
    batch: u64,
    /// Where it starts in its batch's records.
    offset: usize,
    ticket: Ticket,
}

impl ReadLog {
    /// Adds a record to outlive a power cut. It counts only once it is [kept](Provisional::keep).
    pub fn add_provisional(&self, record: &Record<'_>, allowance: Allowance) -> Provisional<'_> {
        let provisional = record.fit_to_keep(|record| {
            let mut queue = self.queue.lock();
            let (batch, offset) = self.enqueue(&mut queue, record, allowance);
            batch.provisional.push(offset);
            Provisional { log: self, batch: batch.number, offset, ticket: batch.last }
        });
        self.spool.iter().for_each(|spool| spool.start_saving(Outlive::PowerCut));
        provisional
    }

    /// For a batch whose bytes are about to leave this process.
    pub(crate) fn void_provisional(&self, batch: &mut Batch) {
        for offset in std::mem::take(&mut batch.provisional) {
            self.make_void(batch, offset);
        }
    }

    fn make_void(&self, batch: &mut Batch, offset: usize) {
        batch.packer.make_void(offset);
        let in_file = batch.opening_bytes + offset;
        self.spool.iter().for_each(|spool| spool.push_void(batch.number, in_file));
    }
}

impl Provisional<'_> {
    /// `None` if it is void already, because its bytes have left.
    pub fn keep(self) -> Option<Ticket> {
        let ticket = self.settle(|_| self.ticket);
        std::mem::forget(self);
        ticket
    }

    fn settle<T>(&self, then: impl FnOnce(&mut Batch) -> T) -> Option<T> {
        let mut queue = self.log.queue.lock();
        let batch = queue.batches.iter_mut().rfind(|batch| batch.number == self.batch)?;
        batch.provisional.remove(batch.provisional.iter().position(|&it| it == self.offset)?);
        Some(then(batch))
    }
}

impl Drop for Provisional<'_> {
    fn drop(&mut self) {
        self.settle(|batch| self.log.make_void(batch, self.offset));
    }
}
