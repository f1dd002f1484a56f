//! The record of reads, refusals and logins, on its way from sessions to the log.
//!
//! Sessions add records to a queue of batches in memory, and one task commits the batches in
//! order. Nothing ever leaves the queue uncommitted: whoever adds to it first waits for room.
//! Each batch has a copy in the spool, which the next process commits if this one ends first.

mod provisional;
mod safe;
mod sheet;
mod spool;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use daybook_disk::Disk;
use daybook_evidence::read_log::{COMPRESSED_FROM_BYTES, KEY_BYTES, Name, Packer, Record};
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

pub use self::provisional::Provisional;
pub use self::safe::Ticket;
use self::spool::Spool;

/// How long a record waits for company. Every projection applies every batch, so few is cheap.
const LINGER: Duration = Duration::from_millis(200);
/// A batch of this size is sent without waiting.
const BATCH_BYTES: usize = 256 << 10;
const ATTEMPT_LIMIT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What a record must outlive before its answer leaves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outlive {
    Process,
    /// The caller then waits with [`ReadLog::is_soon_safe`].
    PowerCut,
}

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
    /// With a batch's number, names it for good.
    process: u64,
    queue: Mutex<Queue>,
    spool: Option<Arc<Spool>>,
    /// Of the batches in `queue` and the one being committed.
    waiting_bytes: AtomicUsize,
    limit_bytes: usize,
    /// Invariant: every record up to this one has committed.
    committed: watch::Sender<Ticket>,
    has_records: Notify,
    is_urgent: Notify,
}

#[derive(Default)]
struct Queue {
    /// Oldest first. Records are added to the last.
    batches: VecDeque<Batch>,
    newest: Ticket,
    batches_made: u64,
    /// What earlier processes may not have committed, each after its file's name.
    inherited: Vec<(String, Vec<u8>)>,
}

struct Batch {
    packer: Packer,
    /// They count from 1.
    number: u64,
    last: Ticket,
    /// What its file has before the records.
    opening_bytes: usize,
    /// The offsets of the records that are neither kept nor void yet.
    provisional: Vec<usize>,
}

impl ReadLog {
    /// The thread that syncs calls `before_sync` each time, which may hold it back.
    pub fn new(
        name: String,
        disk: Option<Arc<dyn Disk>>,
        before_sync: fn(),
        limit_bytes: usize,
    ) -> Self {
        let inherited = disk.as_deref().map(sheet::inherited).unwrap_or_default();
        Self {
            name,
            process: rand::random(),
            waiting_bytes: AtomicUsize::new(inherited.iter().map(|(_, batch)| batch.len()).sum()),
            queue: Mutex::new(Queue { inherited, ..Queue::default() }),
            spool: disk.map(|disk| Arc::new(Spool::start(disk, before_sync))),
            limit_bytes,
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

    pub fn add(&self, record: &Record<'_>, outlive: Outlive) -> Ticket {
        let ticket = record.without_passwords(|it| self.enqueue(&mut self.queue.lock(), it).0.last);
        match (&self.spool, outlive) {
            (Some(spool), Outlive::Process) => spool.write(),
            (Some(spool), Outlive::PowerCut) => spool.start_sync(),
            (None, _) => {}
        }
        ticket
    }

    /// Returns the batch that now ends with it, and where it starts in that batch's records.
    fn enqueue<'q>(&self, queue: &'q mut Queue, record: &Record<'_>) -> (&'q mut Batch, usize) {
        let (now, previous) = (wall_clock(), queue.newest);
        let copy = |batch, bytes: &[u8], ticket| {
            self.spool.iter().for_each(|spool| spool.push(batch, bytes, ticket));
        };
        let has_room = |last: &Batch| last.packer.covers(now) && last.packer.bytes() < BATCH_BYTES;
        if !queue.batches.back().is_some_and(has_room) {
            queue.batches_made += 1;
            let (packer, number) = (Packer::new(now), queue.batches_made);
            let name = Name { projection: &self.name, process: self.process, sequence: number };
            let opening = packer.opening(name);
            copy(number, &opening, previous);
            let (opening_bytes, provisional) = (opening.len(), Vec::new());
            queue.batches.push_back(Batch {
                packer,
                number,
                last: previous,
                opening_bytes,
                provisional,
            });
            if queue.batches.len() == 1 { &self.has_records } else { &self.is_urgent }.notify_one();
        }
        let ticket = Ticket(previous.0 + 1);
        let batch = queue.batches.back_mut().expect("there is a batch to add to");
        let offset = batch.packer.bytes();
        let added = batch.packer.push(now, record);
        copy(batch.number, added, ticket);
        self.waiting_bytes.fetch_add(added.len(), Relaxed);
        batch.last = ticket;
        queue.newest = ticket;
        (batch, offset)
    }

    /// Whether a record that was added to outlive a power cut is safe within the time that a sound
    /// disk needs. If not, go on to [`ReadLog::wait_until_safe`].
    pub async fn is_soon_safe(&self, ticket: Ticket) -> bool {
        match &self.spool {
            Some(spool) => spool.is_soon_safe(ticket).await,
            None => true,
        }
    }

    /// Hurries the commit of such a record, and returns once it is synced or committed.
    pub async fn wait_until_safe(&self, ticket: Ticket) {
        let Some(safe) = self.spool.as_ref().and_then(|spool| spool.safe().wait_for(ticket)) else {
            return;
        };
        tokio::select! {
            biased;
            Ok(()) = safe => {}
            () = self.wait_for_commit(ticket) => {}
        }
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
        for (name, batch) in inherited {
            commit(projection, &batch).await;
            self.waiting_bytes.fetch_sub(batch.len(), Relaxed);
            self.committed.send_modify(|_| {});
            self.spool.iter().for_each(|spool| _ = spool.disk().remove(&name));
        }
        let compressor = Arc::new(Mutex::new(Compressor::new(1).expect("1 is a level of zstd")));
        loop {
            let Batch { packer, number: sequence, last, .. } = self.next_batch().await;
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
            self.waiting_bytes.fetch_sub(bytes, Relaxed);
            self.committed.send_replace(last);
            if let Some(spool) = self.spool.clone() {
                spool.safe().raise(last);
                spawn_blocking(move || spool.release(sequence));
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
        let mut queue = self.queue.lock();
        let mut batch = queue.batches.pop_front().expect("only this task takes batches");
        // It waits for no reader, and its own entry would have spoilt their guess.
        for offset in std::mem::take(&mut batch.provisional) {
            self.make_void(&mut batch, offset);
        }
        batch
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

/// The time that records get, and that statements see.
pub fn wall_clock() -> Timestamp {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp(since_1970.as_micros() as i64)
}
