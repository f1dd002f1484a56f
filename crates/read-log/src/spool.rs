//! Keeps uncommitted records on the projection's disk, in syncs that readers share.
//!
//! One thread writes all that has gathered and syncs it, again and again. Another writes for those
//! who need no sync, and frees files. No caller ever touches the disk. A record is *safe* once it is
//! here or committed in the log, whichever comes first. So a slow, full, stalled or failing disk costs
//! readers a commit, and no more.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use daybook_disk::{Disk, File};
use daybook_lock::Mutex;
use daybook_runtime::{Instant, block_on, spawn_thread, timeout};
use tokio::sync::mpsc;

use super::Outlive;
use super::keepsake::KeepsakeFile;
use super::safe::{Safe, Ticket};
use super::sheet::{Sheet, name_of, void_chunk, voided_by};
use super::sign::Sign;

/// Making or removing a file takes several syncs, so steady use must need neither.
const SPARES: usize = 3 + super::committer::MOST_OUT;
/// A reader whose record is not synced in this time asks for its commit as well. Each such commit
/// ends a batch and starts another file, so it must be rare on a disk that is merely busy.
const PATIENCE: Duration = Duration::from_millis(10);
/// An empty file, there while the disk has failed to keep records that the log lacks too. Most
/// errors leave without waiting for theirs, so a process that finds it must commit a gap.
pub const UNKEPT: &str = "read-log-unkept";

pub struct Spool {
    shared: Arc<Shared>,
    /// Each thread ends when its sender is dropped. If a channel is full, a turn has yet to begin.
    syncer: mpsc::Sender<()>,
    writer: mpsc::Sender<()>,
}

struct Shared {
    disk: Arc<dyn Disk>,
    keepsake: Arc<KeepsakeFile>,
    sign: Sign,
    unwritten: Mutex<Unwritten>,
    /// Only for threads that may block. Taken before `unwritten`, and never held during a sync.
    sheets: Mutex<Sheets>,
    written: Safe,
    synced: Safe,
    /// Batches up to this one are in the log.
    committed: AtomicU64,
    is_write_due: AtomicBool,
    /// From when a reader or a sync outlasts [`PATIENCE`], until a sync is quick again.
    is_slow: AtomicBool,
    /// The cluster's version allows them.
    has_sectors: AtomicBool,
}

#[derive(Default)]
struct Unwritten {
    /// Each after its batch's number, oldest first.
    chunks: VecDeque<(u64, Vec<u8>)>,
    last: Ticket,
}

#[derive(Default)]
struct Sheets {
    /// By batch.
    in_use: BTreeMap<u64, Sheet>,
    spares: Vec<Sheet>,
    unsynced: BTreeMap<u64, Arc<dyn File>>,
    /// Files that the keepsake does not list yet. Each is synced first, even if it is free by then.
    unlisted: BTreeMap<u64, Arc<dyn File>>,
    /// Files to strike off its list, and then remove.
    spent: Vec<u64>,
    /// The last batch that the disk failed to keep. No sync makes anything safe until it commits.
    failed: u64,
    /// Whether [`UNKEPT`] is this process's to remove.
    is_marked: bool,
}

impl Spool {
    pub fn start(
        disk: Arc<dyn Disk>,
        keepsake: Arc<KeepsakeFile>,
        sign: Sign,
        before_sync: fn(),
    ) -> Self {
        let (unwritten, sheets, written, synced, committed, is_write_due, is_slow) =
            Default::default();
        let shared = Arc::new(Shared {
            disk,
            keepsake,
            sign,
            unwritten,
            sheets,
            written,
            synced,
            committed,
            is_write_due,
            is_slow,
            has_sectors: AtomicBool::new(false),
        });
        let (for_syncer, for_writer) = (Arc::clone(&shared), Arc::clone(&shared));
        let syncer = spawn("db-read-log", before_sync, move || {
            for_syncer.sync();
            for_syncer.remove_spent();
        });
        let wake_syncer = syncer.clone();
        let writer = spawn(
            "db-read-write",
            || {},
            move || {
                if for_writer.is_write_due.swap(false, SeqCst) {
                    for_writer.write(&mut for_writer.sheets.lock());
                }
                if for_writer.free_committed() {
                    _ = wake_syncer.try_send(());
                }
            },
        );
        Self { shared, syncer, writer }
    }

    /// Queues the next bytes of a batch, which end with the record `ticket`.
    pub fn push(&self, batch: u64, bytes: &[u8], ticket: Ticket) {
        let mut unwritten = self.shared.unwritten.lock();
        match unwritten.chunks.back_mut() {
            Some((last, chunk)) if *last == batch && voided_by(chunk).is_none() => {
                chunk.extend_from_slice(bytes);
            }
            _ => unwritten.chunks.push_back((batch, bytes.to_vec())),
        }
        unwritten.last = ticket;
    }

    /// Queues word that the record at `offset` in a batch is void.
    pub fn push_void(&self, batch: u64, offset: usize) {
        self.shared.unwritten.lock().chunks.push_back((batch, void_chunk(offset)));
    }

    /// Asks that all that is queued be made to outlive this much, and does not wait.
    pub fn start_saving(&self, outlive: Outlive) {
        if outlive == Outlive::Process {
            self.shared.is_write_due.store(true, SeqCst);
            _ = self.writer.try_send(());
        } else {
            _ = self.syncer.try_send(());
        }
    }

    /// Call once the cluster has version 7.
    pub fn use_sectors(&self) {
        if !self.shared.has_sectors.swap(true, Relaxed) {
            _ = self.writer.try_send(());
        }
    }

    pub fn sign(&self) -> &Sign {
        &self.shared.sign
    }

    pub fn safe(&self, outlive: Outlive) -> &Safe {
        if outlive == Outlive::Process { &self.shared.written } else { &self.shared.synced }
    }

    /// Waits for a record for as long as a sound disk needs, and not at all for a slow sync.
    pub async fn is_soon_safe(&self, ticket: Ticket, outlive: Outlive) -> bool {
        let needs_sync = outlive != Outlive::Process;
        if needs_sync && self.shared.is_slow.load(Relaxed) {
            return false;
        }
        let Some(safe) = self.safe(outlive).wait_for(ticket) else { return true };
        let is_safe = timeout(PATIENCE, safe).await == Ok(Ok(()));
        if needs_sync && !is_safe {
            self.shared.is_slow.store(true, Relaxed);
        }
        is_safe
    }

    /// Removes files of earlier processes. It may wait for the disk.
    pub fn discard(&self, files: impl Iterator<Item = u64>) {
        self.shared.sign.update(|doubts| doubts.is_inherited = false);
        let mut sheets = self.shared.sheets.lock();
        sheets.spent.extend(files);
        sheets.is_marked |= self.shared.disk.open(UNKEPT).is_ok();
        self.shared.mark(&mut sheets);
        _ = self.syncer.try_send(());
    }

    /// This batch, which ends with the record `last`, has committed, and so have all before it.
    pub fn release(&self, batch: u64, last: Ticket) {
        self.shared.committed.store(batch, SeqCst);
        self.shared.unwritten.lock().chunks.retain(|(of, _)| *of > batch);
        self.shared.raise_written(last);
        self.shared.synced.raise(last);
        _ = self.writer.try_send(());
    }
}

/// Starts a thread that takes a turn when it is woken.
fn spawn(name: &str, before: fn(), turn: impl Fn() + Send + 'static) -> mpsc::Sender<()> {
    let (wake, mut woken) = mpsc::channel(1);
    let take_turns = move || {
        while block_on(woken.recv()).is_some() {
            before();
            // This turn serves whoever asked meanwhile.
            _ = woken.try_recv();
            turn();
        }
    };
    spawn_thread(name, take_turns);
    wake
}

impl Shared {
    /// Returns the last record that it took.
    fn write(&self, sheets: &mut Sheets) -> Ticket {
        let (chunks, last) = {
            let mut unwritten = self.unwritten.lock();
            (std::mem::take(&mut unwritten.chunks), unwritten.last)
        };
        for (batch, chunk) in chunks {
            if batch > self.committed.load(SeqCst).max(sheets.failed)
                && let Err(error) = sheets.append(self, batch, &chunk)
            {
                sheets.fail(batch, &error);
            }
        }
        self.mark(sheets);
        if self.is_sound(sheets) {
            self.raise_written(last);
        }
        last
    }

    fn raise_written(&self, last: Ticket) {
        self.sign.update(|doubts| doubts.written = doubts.written.max(last));
        self.written.raise(last);
    }

    fn is_sound(&self, sheets: &Sheets) -> bool {
        sheets.failed <= self.committed.load(SeqCst)
    }

    /// Makes or removes [`UNKEPT`]. That needs no free block, and outlives a kill without a sync.
    fn mark(&self, sheets: &mut Sheets) {
        let is_sound = self.is_sound(sheets);
        self.sign.update(|doubts| doubts.has_failed = !is_sound);
        match (is_sound, sheets.is_marked) {
            (false, false) => sheets.is_marked = self.disk.create(UNKEPT).is_ok(),
            (true, true) => sheets.is_marked = self.disk.remove(UNKEPT).is_err(),
            _ => {}
        }
    }

    fn sync(&self) {
        let started = Instant::now();
        let mut sheets = self.sheets.lock();
        let written = self.write(&mut sheets);
        let files = std::mem::take(&mut sheets.unsynced);
        let unlisted = std::mem::take(&mut sheets.unlisted);
        drop(sheets);
        let idle = unlisted.values().filter(|new| !files.values().any(|it| Arc::ptr_eq(it, new)));
        let mut synced = files.values().chain(idle).try_for_each(|file| file.sync());
        if !unlisted.is_empty() {
            let list = |()| self.keepsake.relist(|listed| listed.extend(unlisted.keys()));
            synced = synced.and_then(|()| self.disk.sync()).and_then(list);
        }
        let mut sheets = self.sheets.lock();
        if let Err(error) = synced {
            // A failed sync is never tried again, so no file of that time is trusted.
            let newest = sheets.in_use.keys().next_back().copied();
            sheets.fail(newest.unwrap_or(self.committed.load(SeqCst)), &error);
            let Sheets { spares, spent, .. } = &mut *sheets;
            spent.extend(spares.drain(..).map(|spare| spare.id));
            self.mark(&mut sheets);
        } else if self.is_sound(&sheets) {
            drop(sheets);
            self.is_slow.store(started.elapsed() >= PATIENCE, Relaxed);
            self.synced.raise(written);
        }
    }

    /// One that stays behind is sent again by the next process, and found to have committed.
    fn remove_spent(&self) {
        let mut sheets = self.sheets.lock();
        let spent = std::mem::take(&mut sheets.spent);
        sheets.unlisted.retain(|id, _| !spent.contains(id));
        drop(sheets);
        if spent.is_empty() {
            return;
        }
        match self.keepsake.relist(|listed| listed.retain(|id| !spent.contains(id))) {
            Ok(()) => spent.into_iter().for_each(|id| _ = self.disk.remove(&name_of(id))),
            Err(_) => self.sheets.lock().spent.extend(spent),
        }
    }

    /// Frees the files of committed batches. Returns whether there is work for a sync: the list of
    /// files has changed, or a failure has passed, so that later records may be made safe.
    fn free_committed(&self) -> bool {
        let mut sheets = self.sheets.lock();
        let (committed, mut is_sync_due) =
            (self.committed.load(SeqCst), !sheets.unlisted.is_empty());
        sheets.unsynced.retain(|&batch, _| batch > committed);
        let later = sheets.in_use.split_off(&(committed + 1));
        for (batch, mut sheet) in std::mem::replace(&mut sheets.in_use, later) {
            if batch > sheets.failed && sheets.spares.len() < SPARES && sheet.clear() {
                sheets.spares.push(sheet);
            } else {
                sheets.spent.push(sheet.id);
                is_sync_due = true;
            }
        }
        // A power cut could tear the clearing of a bare file, which would then look damaged.
        is_sync_due |= sheets.retire_spares(self.has_sectors.load(Relaxed));
        self.mark(&mut sheets);
        is_sync_due
    }
}

impl Sheets {
    /// Gives up the free files of the other kind, and returns whether there were any.
    fn retire_spares(&mut self, has_sectors: bool) -> bool {
        let before = self.spent.len();
        let outdated = self.spares.extract_if(.., |it| it.has_sectors() != has_sectors);
        self.spent.extend(outdated.map(|it| it.id));
        self.spent.len() > before
    }

    fn append(&mut self, shared: &Shared, batch: u64, chunk: &[u8]) -> io::Result<()> {
        if !self.in_use.contains_key(&batch) {
            let has_sectors = shared.has_sectors.load(Relaxed);
            self.retire_spares(has_sectors);
            let create = || {
                Sheet::create(&*shared.disk, has_sectors)
                    .inspect(|new| _ = self.unlisted.insert(new.id, Arc::clone(&new.file)))
            };
            let sheet = self.spares.pop().map_or_else(create, Ok)?;
            self.in_use.insert(batch, sheet);
        }
        let sheet = self.in_use.get_mut(&batch).expect("it was just put there");
        self.unsynced.insert(batch, Arc::clone(&sheet.file));
        sheet.append(chunk)
    }

    fn fail(&mut self, batch: u64, error: &io::Error) {
        if self.failed == 0 || self.failed + 1 < batch {
            tracing::warn!(%error, "the disk cannot keep records of reads, so they wait for the log");
        }
        self.failed = self.failed.max(batch);
    }
}
