//! Keeps uncommitted records on the projection's disk, in syncs that readers share.
//!
//! One thread writes all that has gathered and syncs it, again and again. A record is *safe*
//! once it is synced here or committed in the log, whichever comes first. So a slow, full or
//! failing disk costs readers a commit, and no more.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use daybook_disk::{Disk, File};
use daybook_lock::Mutex;
use tokio::time::timeout;

use super::safe::{Safe, Ticket};
use super::sheet::{Sheet, void_chunk, voided_by};

/// One batch is being filled while another commits.
const SPARES: usize = 2;
/// A reader whose record is not synced in this time asks for its commit as well. Each such commit
/// ends a batch and starts another file, so it must be rare on a disk that is merely busy.
const PATIENCE: Duration = Duration::from_millis(10);

pub struct Spool {
    shared: Arc<Shared>,
    /// The syncing thread ends when this is dropped.
    wake: mpsc::SyncSender<()>,
}

struct Shared {
    disk: Arc<dyn Disk>,
    unwritten: Mutex<Unwritten>,
    /// Taken before `unwritten`, and never held during a sync.
    sheets: Mutex<Sheets>,
    safe: Safe,
    /// From when a reader or a sync outlasts [`PATIENCE`], until a sync is quick again.
    is_slow: AtomicBool,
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
    has_unsynced_names: bool,
    written: Ticket,
    /// Batches up to this one are in the log.
    committed: u64,
    /// The last batch that the disk failed to keep. No sync makes anything safe until it commits.
    failed: u64,
}

impl Spool {
    pub fn start(disk: Arc<dyn Disk>, before_sync: fn()) -> Self {
        let (unwritten, sheets, safe, is_slow) = Default::default();
        let shared = Arc::new(Shared { disk, unwritten, sheets, safe, is_slow });
        let (wake, woken) = mpsc::sync_channel(1);
        let syncer = Arc::clone(&shared);
        let sync_when_woken = move || {
            while woken.recv().is_ok() {
                before_sync();
                // This sync serves whoever asked meanwhile.
                _ = woken.try_recv();
                syncer.sync();
            }
        };
        std::thread::Builder::new()
            .name("db-read-log".into())
            .spawn(sync_when_woken)
            .expect("a starting process can have one more thread");
        Self { shared, wake }
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.shared.disk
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

    /// Makes what is queued outlive the process, though not the machine's power.
    pub fn write(&self) {
        self.shared.write(&mut self.shared.sheets.lock());
    }

    /// Asks for a sync of all that is queued, and does not wait for it.
    pub fn start_sync(&self) {
        // If the channel is full, a sync has yet to begin.
        _ = self.wake.try_send(());
    }

    pub fn safe(&self) -> &Safe {
        &self.shared.safe
    }

    /// Waits for a record for as long as a sound disk needs, and not at all for a slow one.
    pub async fn is_soon_safe(&self, ticket: Ticket) -> bool {
        if self.shared.is_slow.load(Relaxed) {
            return false;
        }
        let Some(safe) = self.safe().wait_for(ticket) else { return true };
        let is_safe = timeout(PATIENCE, safe).await == Ok(Ok(()));
        if !is_safe {
            self.shared.is_slow.store(true, Relaxed);
        }
        is_safe
    }

    /// Frees a committed batch's file. It may wait for the disk.
    pub fn release(&self, batch: u64) {
        let mut sheets = self.shared.sheets.lock();
        sheets.committed = sheets.committed.max(batch);
        sheets.unsynced.remove(&batch);
        let has_failed = batch <= sheets.failed;
        if let Some(mut sheet) = sheets.in_use.remove(&batch) {
            if !has_failed && sheets.spares.len() < SPARES && sheet.clear() {
                return sheets.spares.push(sheet);
            }
            drop(sheets);
            // One that stays behind is sent again by the next process, and found to have committed.
            _ = self.shared.disk.remove(&sheet.name);
        }
        if has_failed {
            self.start_sync();
        }
    }
}

impl Shared {
    fn write(&self, sheets: &mut Sheets) {
        let (chunks, last) = {
            let mut unwritten = self.unwritten.lock();
            (std::mem::take(&mut unwritten.chunks), unwritten.last)
        };
        for (batch, chunk) in chunks {
            if batch > sheets.committed.max(sheets.failed)
                && let Err(error) = sheets.append(&*self.disk, batch, &chunk)
            {
                sheets.fail(batch, &error);
            }
        }
        sheets.written = last;
    }

    fn sync(&self) {
        let started = Instant::now();
        let mut sheets = self.sheets.lock();
        self.write(&mut sheets);
        let (files, written) = (std::mem::take(&mut sheets.unsynced), sheets.written);
        let has_new_names = std::mem::take(&mut sheets.has_unsynced_names);
        drop(sheets);
        let mut synced = files.values().try_for_each(|file| file.sync());
        if has_new_names {
            synced = synced.and_then(|()| self.disk.sync());
        }
        let mut sheets = self.sheets.lock();
        if let Err(error) = synced {
            // A failed sync is never tried again, so no file of that time is trusted.
            let newest = sheets.in_use.keys().next_back().copied().unwrap_or(sheets.committed);
            sheets.fail(newest, &error);
            sheets.spares.drain(..).for_each(|spare| _ = self.disk.remove(&spare.name));
        } else if sheets.failed <= sheets.committed {
            drop(sheets);
            self.is_slow.store(started.elapsed() >= PATIENCE, Relaxed);
            self.safe.raise(written);
        }
    }
}

impl Sheets {
    fn append(&mut self, disk: &dyn Disk, batch: u64, chunk: &[u8]) -> io::Result<()> {
        if !self.in_use.contains_key(&batch) {
            self.has_unsynced_names |= self.spares.is_empty();
            let sheet = self.spares.pop().map_or_else(|| Sheet::create(disk), Ok)?;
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
