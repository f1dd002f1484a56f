//! The record of reads, refusals and logins, on its way from sessions to the log.
//!
//! Sessions add records to a queue of batches in memory, and one task commits the batches in
//! order. Nothing ever leaves the queue uncommitted: whoever adds to it first waits for room.
//! Each batch has a copy in the spool, which the next process commits if this one is killed.

mod batch;
mod spool;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_format::{Label, Position, Timestamp};
use daybook_lock::Mutex;
use daybook_projection::{Finish, Projection};
use daybook_store::Reader;
use daybook_value::Result;
use daybook_write::{commit_error, read_error, write_error};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use zstd::bulk::Compressor;

use self::batch::{COMPRESSED_FROM_BYTES, KEY_BYTES, Name, Packer};
pub use self::batch::{Kind, Record, Scratch, Stored, keys_during, put_parameter};
use self::spool::{Sheet, Spool};
use crate::engine::{Options, wall_clock};

/// How long a record waits for company. Every projection applies every batch, so few is cheap.
const LINGER: Duration = Duration::from_millis(200);
/// A batch of this size is sent without waiting.
const BATCH_BYTES: usize = 256 << 10;
const ATTEMPT_LIMIT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Names a batch, and so the records up to its last. Batches count from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// How full the queue may be for a record to be added.
#[derive(Clone, Copy)]
pub enum Room {
    Usual = 1,
    /// For refusals, since a read that found no room becomes one.
    Reserve = 2,
}

pub struct ReadLog {
    /// The projection's.
    name: String,
    /// With a batch's ticket, names it for good.
    process: u64,
    queue: Mutex<Queue>,
    /// Of the batches in `queue` and the one being committed.
    waiting_bytes: AtomicUsize,
    limit_bytes: usize,
    /// Invariant: every batch up to this one has committed.
    committed: watch::Sender<Ticket>,
    has_records: Notify,
    is_urgent: Notify,
}

#[derive(Default)]
struct Queue {
    /// Oldest first. Records are added to the last.
    batches: VecDeque<Batch>,
    newest: Ticket,
    spool: Spool,
    /// What earlier processes may not have committed.
    inherited: Vec<Sheet>,
}

struct Batch {
    packer: Packer,
    /// Invariant: it holds the packer's opening, and then all its records.
    copy: Option<Sheet>,
}

impl Batch {
    fn push(&mut self, time: Timestamp, record: &Record<'_>) -> usize {
        let added = self.packer.push(time, record);
        copy_to(&mut self.copy, added);
        added.len()
    }
}

/// A copy that cannot grow stays on the disk as it is.
fn copy_to(copy: &mut Option<Sheet>, bytes: &[u8]) {
    if let Some(Err(error)) = copy.as_mut().map(|sheet| sheet.append(bytes)) {
        tracing::warn!(%error, "a long record of a read is kept only in memory until it commits");
        *copy = None;
    }
}

impl ReadLog {
    pub fn new(options: &Options) -> Self {
        let (spool, inherited) = options.folder.as_deref().map(Spool::open).unwrap_or_default();
        Self {
            name: options.name.clone(),
            process: rand::random(),
            waiting_bytes: AtomicUsize::new(inherited.iter().map(|s| s.contents().len()).sum()),
            queue: Mutex::new(Queue { spool, inherited, ..Queue::default() }),
            limit_bytes: options.read_log_bytes,
            committed: watch::Sender::default(),
            has_records: Notify::new(),
            is_urgent: Notify::new(),
        }
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes.load(Relaxed)
    }

    pub fn has(&self, room: Room) -> bool {
        self.waiting_bytes() < self.limit_bytes * room as usize
    }

    pub fn add(&self, record: &Record<'_>) -> Ticket {
        let mut queue = self.queue.lock();
        let now = wall_clock();
        let has_room = |last: &Batch| last.packer.covers(now) && last.packer.bytes() < BATCH_BYTES;
        if !queue.batches.back().is_some_and(has_room) {
            queue.newest.0 += 1;
            let name =
                Name { projection: &self.name, process: self.process, sequence: queue.newest.0 };
            let (packer, mut copy) = (Packer::new(now), queue.spool.take());
            copy_to(&mut copy, &packer.opening(name));
            queue.batches.push_back(Batch { packer, copy });
            if queue.batches.len() == 1 { &self.has_records } else { &self.is_urgent }.notify_one();
        }
        let batch = queue.batches.back_mut().expect("there is a batch to add to");
        self.waiting_bytes.fetch_add(batch.push(now, record), Relaxed);
        queue.newest
    }

    pub async fn wait_for(&self, room: Room) {
        self.hurry_until(|_| self.has(room)).await;
    }

    pub async fn wait_for_commit(&self, ticket: Ticket) {
        self.hurry_until(|committed| *committed >= ticket).await;
    }

    /// Returns once every record that has been added has committed.
    pub async fn flush(&self) {
        let newest = self.queue.lock().newest;
        self.wait_for_commit(newest).await;
    }

    async fn hurry_until(&self, is_done: impl Fn(&Ticket) -> bool) {
        let mut committed = self.committed.subscribe();
        while !is_done(&committed.borrow_and_update()) {
            self.is_urgent.notify_one();
            committed.changed().await.expect("the sender is a field of this");
        }
    }

    /// Commits batches for ever. Run it once.
    pub async fn deliver(&self, projection: &Projection) {
        let inherited = std::mem::take(&mut self.queue.lock().inherited);
        for sheet in inherited {
            commit(projection, sheet.contents()).await;
            self.waiting_bytes.fetch_sub(sheet.contents().len(), Relaxed);
            self.committed.send_modify(|_| {});
            sheet.remove();
        }
        let compressor = Arc::new(Mutex::new(Compressor::new(1).expect("1 is a level of zstd")));
        for sequence in 1.. {
            let Batch { packer, copy } = self.next_batch().await;
            let (bytes, process) = (packer.bytes(), self.process);
            let (name, compressor) = (self.name.clone(), Arc::clone(&compressor));
            let finish = move || {
                packer.finish(Name { projection: &name, process, sequence }, &mut compressor.lock())
            };
            let is_brief = bytes < COMPRESSED_FROM_BYTES;
            let batch = if is_brief { Ok(finish()) } else { spawn_blocking(finish).await };
            // That fails only when the process is ending, and the next one has the copy.
            let Ok(batch) = batch else { return };
            commit(projection, &batch).await;
            let surplus = copy.and_then(|sheet| self.queue.lock().spool.give_back(sheet));
            self.waiting_bytes.fetch_sub(bytes, Relaxed);
            self.committed.send_replace(Ticket(sequence));
            if let Some(sheet) = surplus {
                spawn_blocking(move || sheet.remove());
            }
        }
    }

    async fn next_batch(&self) -> Batch {
        while self.queue.lock().batches.is_empty() {
            self.has_records.notified().await;
        }
        if self.queue.lock().batches.len() == 1 {
            _ = timeout(LINGER, self.is_urgent.notified()).await;
        }
        self.queue.lock().batches.pop_front().expect("only this task takes batches")
    }
}

/// Returns once a batch, given as its key and then its value, is in the log.
async fn commit(projection: &Projection, batch: &[u8]) {
    let (key, value) = batch.split_at(KEY_BYTES);
    while !try_commit(projection, key, value).await.unwrap_or_else(|error| {
        tracing::debug!(%error, "a batch of the read log must be sent again");
        false
    }) {
        sleep(RETRY_PAUSE).await;
    }
}

/// Whether the batch is now in the log. It reads no key but its own, so it conflicts with no
/// other batch, and one whose fate was unknown is not written twice.
async fn try_commit(projection: &Projection, key: &[u8], value: &[u8]) -> Result<bool> {
    let mut attempts = projection.attempts(ATTEMPT_LIMIT);
    let mut txn = attempts.begin(Position::ORIGIN).await.map_err(read_error)?;
    if txn.get(key)?.is_some() {
        return Ok(true);
    }
    txn.insert(key.to_vec(), value.to_vec()).map_err(|error| write_error(error.into()))?;
    let label = Label { reason: "read log", ..Label::default() };
    Ok(attempts.finish(&txn, label).await.map_err(commit_error)? != Finish::RunAgain)
}
