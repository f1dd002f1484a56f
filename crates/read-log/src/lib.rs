//! The record of reads, refusals and logins, on its way from sessions to the log.
//!
//! Sessions add records to a queue of batches in memory, and one task commits the
//! batches. Nothing ever leaves the queue uncommitted: whoever adds to it first waits for room.
//! Each batch has a copy in the spool, which the next process commits if this one ends first.
//! Where that copy is lost, `custody` commits a gap in its place. The records that must outlive
//! the disk also go to witnesses, from which `recovery` commits them if this process does not.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod blocks;
mod boot;
mod committer;
mod custody;
mod entries;
mod figures;
mod gap;
mod keepsake;
mod linger;
mod pace;
mod provisional;
mod recovery;
mod safe;
mod sectors;
mod sheet;
mod sign;
mod spool;
mod witnessed;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use daybook_catalog::{CatalogCache, ReadRate};
use daybook_disk::Disk;
use daybook_evidence::read_log::{Name, Packer, Record};
use daybook_format::{Actor, ClusterVersion, Timestamp};
use daybook_lock::Mutex;
use daybook_projection::Projection;
use daybook_runtime::{Instant, only_when_woken, random, since_1970, spawn_blocking};
use daybook_store::Reader;
use tokio::sync::{Notify, watch};

pub use self::blocks::{keep_making_blocks, make_blocks};
use self::boot::Boot;
use self::custody::Custody;
pub use self::custody::{adopt_folder, claim_earlier_folders};
use self::entries::{Start, has_version, insert_inherited, transact};
pub use self::figures::WitnessFigures;
use self::keepsake::KeepsakeFile;
pub use self::pace::Allowance;
use self::pace::Pace;
pub use self::provisional::Provisional;
use self::safe::Safe;
pub use self::safe::Ticket;
use self::sheet::Inherited;
use self::sign::{Sign, Wait};
use self::spool::{Spool, UNKEPT};
pub use self::witnessed::Witnesses;
use self::witnessed::{Sent, Witnessed};

/// A batch of this size is sent without waiting.
const BATCH_BYTES: usize = 256 << 10;

/// What a record must outlive before its answer leaves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outlive {
    Process,
    PowerCut,
    /// The loss of this projection's disk. That takes a majority of the witnesses, or a commit.
    Disk,
}

/// Where records wait for their commit.
#[derive(Clone, Debug)]
pub struct Folder {
    pub disk: Arc<dyn Disk>,
    /// A folder that outlasts the process, does not fail with `disk`, and never blocks.
    pub memory: Option<Arc<dyn Disk>>,
    /// Called before each sync, which it may hold back.
    pub before_sync: fn(),
    /// Changes when the machine starts, and is never 0.
    pub boot: u64,
    /// Changes when `memory` is made anew, as a container's is.
    pub memory_id: u32,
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
    keepsake: Option<Arc<KeepsakeFile>>,
    boot: Boot,
    /// An earlier process ended with records that its disk had failed to keep.
    has_found_unkept: bool,
    /// A file is not whole, though it had been synced.
    has_found_damage: bool,
    custody: watch::Sender<Custody>,
    /// Of the batches in `queue` and those being committed.
    waiting_bytes: AtomicUsize,
    limit_bytes: usize,
    committed: Safe,
    /// As far as records have committed, or would be recovered from witnesses.
    kept: Safe,
    witnessed: Option<Witnessed>,
    /// Changes with each batch that commits.
    commits: watch::Sender<()>,
    /// The ticket of the last record whose commit somebody is waiting for.
    awaited: AtomicU64,
    /// There is a batch, or a claim is due.
    has_work: Notify,
    is_urgent: Notify,
    /// The log must hear of the folder's age, even with no batch to carry it.
    is_claim_due: AtomicBool,
}

#[derive(Default)]
struct Queue {
    /// Oldest first. Records are added to the last.
    batches: VecDeque<Batch>,
    newest: Ticket,
    batches_made: u64,
    pace: Pace,
    /// What earlier processes may not have committed.
    inherited: Vec<Inherited>,
}

struct Batch {
    packer: Packer,
    /// They count from 1.
    number: u64,
    began: Timestamp,
    first: Ticket,
    last: Ticket,
    /// What its file has before the records.
    opening_bytes: usize,
    /// The offsets of the records that are neither kept nor void yet.
    provisional: Vec<usize>,
    /// `None` if witnesses have been sent none of it.
    sent: Option<Sent>,
}

impl ReadLog {
    /// Without a folder nothing is kept, and only a record that must outlive the disk is waited for.
    pub fn new(
        name: String,
        folder: Option<Folder>,
        witnesses: Option<Arc<dyn Witnesses>>,
        limit_bytes: usize,
    ) -> Self {
        let process = random();
        let disk = folder.as_ref().map(|folder| Arc::clone(&folder.disk));
        let mut inherited = disk.as_deref().map(sheet::inherited).unwrap_or_default();
        let open = |disk| Arc::new(KeepsakeFile::open(disk, !inherited.is_empty()));
        let keepsake = disk.clone().map(open);
        let listed = keepsake.as_ref().map(|file| file.listed()).unwrap_or_default();
        let mut missing = listed.clone();
        inherited.iter().flat_map(|file| file.id).for_each(|id| _ = missing.remove(&id));
        if inherited.iter().all(|file| file.id.is_some()) {
            inherited.extend(missing.into_iter().map(|id| Inherited::lost(Some(id))));
        }
        let has_found_damage =
            inherited.iter().any(|it| !it.is_whole && it.id.is_none_or(|id| listed.contains(&id)));
        // Linux tells of a write-back that failed unseen at the file's next sync, in any process.
        let fails_to_sync = |disk: &Arc<dyn Disk>| {
            let mut names = inherited.iter().flat_map(|file| file.id).map(sheet::name_of);
            names.any(|name| disk.open(&name).is_ok_and(|file| file.sync().is_err()))
        };
        let has_failed =
            disk.as_ref().is_some_and(|it| it.open(UNKEPT).is_ok() || fails_to_sync(it));
        let memory = folder.as_ref().and_then(|folder| folder.memory.clone());
        let sign = Sign::new(memory, keepsake.as_ref().map_or(0, |file| file.found.folder));
        sign.update(|doubts| doubts.is_inherited |= has_failed);
        Self {
            witnessed: witnesses.map(|link| Witnessed::new(link, &name, process)),
            kept: Safe::default(),
            name,
            process,
            waiting_bytes: AtomicUsize::new(inherited.iter().map(|file| file.batch.len()).sum()),
            queue: Mutex::new(Queue { inherited, ..Queue::default() }),
            boot: folder.as_ref().map(Boot::of).unwrap_or_default(),
            has_found_damage,
            has_found_unkept: sign.is_inherited() || has_failed,
            custody: watch::Sender::new(if disk.is_some() {
                Custody::Untaken
            } else {
                Custody::Held
            }),
            spool: folder.zip(keepsake.clone()).map(|(folder, keepsake)| {
                Arc::new(Spool::start(folder.disk, keepsake, sign, folder.before_sync))
            }),
            keepsake,
            is_claim_due: AtomicBool::new(false),
            limit_bytes,
            committed: Safe::default(),
            commits: watch::Sender::default(),
            awaited: AtomicU64::new(0),
            has_work: Notify::new(),
            is_urgent: Notify::new(),
        }
    }

    /// Call with the projection's latest state, before the first record and then now and again.
    pub fn note_version(&self, latest: &dyn Reader) {
        if has_version(latest, ClusterVersion::SEVENTH).unwrap_or(false) {
            self.spool.iter().for_each(|spool| spool.use_sectors());
        }
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes.load(Relaxed)
    }

    pub fn has(&self, room: Room) -> bool {
        self.waiting_bytes() < self.limit_bytes * room as usize
    }

    /// Starts to make a record outlive this much. It waits for nothing.
    pub fn add(&self, record: &Record<'_>, outlive: Outlive, allowance: Allowance) -> Ticket {
        let ticket =
            record.fit_to_keep(|it| self.enqueue(&mut self.queue.lock(), it, allowance).0.last);
        match outlive {
            Outlive::Disk => self.want_kept(ticket),
            _ => self.spool.iter().for_each(|spool| spool.start_saving(outlive)),
        }
        ticket
    }

    /// Adds a record that nothing will wait for. Until it is written, a kill leaves a gap.
    pub fn add_unawaited(&self, record: &Record<'_>) {
        let ticket = self.add(record, Outlive::Process, Allowance::Usual);
        self.spool.iter().for_each(|spool| spool.sign().give_up(ticket));
    }

    /// When a role's next answer may leave, if its records have used up its allowance.
    pub fn turn_of(&self, role: &str, allowance: Allowance) -> Option<Instant> {
        self.queue.lock().pace.turn_of(role, allowance)
    }

    /// Counts one record against a role's rate.
    pub fn count_read(&self, role: &str, rate: ReadRate) {
        self.queue.lock().pace.count_read(role, rate);
    }

    /// When a role's next answer may leave, if its records are ahead of its rate.
    pub fn turn_to_read(&self, role: &str) -> Option<Instant> {
        self.queue.lock().pace.turn_to_read(role)
    }

    /// Counts an entry against [`Allowance::Ungranted`]. Returns false if that has no room for it.
    pub fn admit_entry(&self, role: &str, bytes: usize) -> bool {
        self.queue.lock().pace.charge_if_room(role, Allowance::Ungranted, bytes)
    }

    /// Whether an answer may leave with its record only in the folder. Ask once that has been added.
    pub fn may_rely_on_folder(&self) -> bool {
        *self.custody.borrow() == Custody::Held
    }

    /// Returns the batch that now ends with it, and where it starts in that batch's records.
    fn enqueue<'q>(
        &self,
        queue: &'q mut Queue,
        record: &Record<'_>,
        allowance: Allowance,
    ) -> (&'q mut Batch, usize) {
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
                began: now,
                first: Ticket(previous.0 + 1),
                last: previous,
                opening_bytes,
                provisional,
                sent: None,
            });
            if queue.batches.len() == 1 { &self.has_work } else { &self.is_urgent }.notify_one();
        }
        let ticket = Ticket(previous.0 + 1);
        let batch = queue.batches.back_mut().expect("there is a batch to add to");
        let offset = batch.packer.bytes();
        let added = batch.packer.push(now, record);
        copy(batch.number, added, ticket);
        self.waiting_bytes.fetch_add(added.len(), Relaxed);
        queue.pace.charge(Actor::decode(record.actor).role, allowance, added.len());
        batch.last = ticket;
        queue.newest = ticket;
        (batch, offset)
    }

    /// Whether a record is safe within the time that a sound disk needs. If not, go on to
    /// [`ReadLog::wait_until_safe`].
    pub async fn is_soon_safe(&self, ticket: Ticket, outlive: Outlive) -> bool {
        match &self.spool {
            _ if outlive == Outlive::Disk => self.kept.covers(ticket),
            Some(spool) => spool.is_soon_safe(ticket, outlive).await,
            None => true,
        }
    }

    /// Asks that every record so far be made to outlive the process, and does not wait.
    pub fn start_writing(&self) {
        self.spool.iter().for_each(|spool| spool.start_saving(Outlive::Process));
    }

    /// Hurries a record, and returns once it would outlive this much.
    pub async fn wait_until_safe(&self, ticket: Ticket, outlive: Outlive) {
        let safe = match &self.spool {
            _ if outlive == Outlive::Disk => &self.kept,
            Some(spool) => spool.safe(outlive),
            None => return,
        };
        if let Some(safe) = safe.wait_for(ticket) {
            if outlive == Outlive::Disk {
                self.want_kept(ticket)
            } else {
                self.hurry(ticket)
            }
            let spool = self.spool.as_ref().filter(|_| outlive != Outlive::Disk);
            let _wait = spool.map(|spool| Wait(spool.sign(), ticket));
            safe.await.expect("a waiter is dropped only once it is answered");
        }
    }

    pub async fn wait_for(&self, room: Room) {
        let mut commits = self.commits.subscribe();
        while !self.has(room) {
            self.hurry(self.queue.lock().newest);
            commits.changed().await.expect("the sender is a field of this");
        }
    }

    /// Returns once every record that has been added or inherited has committed.
    pub async fn flush(&self) {
        let (newest, mut commits) = (self.queue.lock().newest, self.commits.subscribe());
        self.hurry(newest);
        while !self.committed.covers(newest) || !self.queue.lock().inherited.is_empty() {
            commits.changed().await.expect("the sender is a field of this");
        }
    }

    fn hurry(&self, ticket: Ticket) {
        if self.awaited.fetch_max(ticket.0, SeqCst) < ticket.0 {
            self.is_urgent.notify_one();
        }
    }

    /// Commits batches for ever. Run it once.
    pub async fn deliver(&self, projection: &Projection, catalogs: &CatalogCache) {
        self.take_custody(projection).await;
        self.commit_inherited(projection).await;
        let committing = async {
            tokio::join!(self.keep_renewing(projection, catalogs), self.commit_batches(projection))
        };
        tokio::join!(only_when_woken(committing), self.keep_witnessed(projection));
    }

    async fn commit_inherited(&self, projection: &Projection) {
        let take = |file: &mut Inherited| (file.id, std::mem::take(&mut file.batch));
        let files: Vec<_> = self.queue.lock().inherited.iter_mut().map(take).collect();
        for (_, batch) in &files {
            if !batch.is_empty() {
                transact(projection, Start::Applied, |txn| insert_inherited(txn, batch)).await;
            }
            self.waiting_bytes.fetch_sub(batch.len(), Relaxed);
            self.queue.lock().inherited.pop();
            self.commits.send_replace(());
        }
        if let Some(spool) = self.spool.clone() {
            spawn_blocking(move || spool.discard(files.into_iter().filter_map(|(id, _)| id)));
        }
    }
}

/// The time that records get, and that statements see.
pub fn wall_clock() -> Timestamp {
    Timestamp(since_1970().as_micros() as i64)
}
