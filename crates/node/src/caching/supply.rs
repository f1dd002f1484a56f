//! Fetching published bytes: from the publisher, then from another cache, and last from the archive.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use bytes::Bytes;
use daybook_archive::snapshot::{Excerpts, Loan};
use daybook_archive::{Keyring, Place, blocking};
use daybook_cluster::Membership;
use daybook_lock::{Mutex, RwLock};
use daybook_projection::Wanted;
use daybook_store::{Care, Chunk, Supplier};
use rand::seq::IteratorRandom;
use tokio::runtime::{Builder, Handle};

use super::Lending;
use crate::folder::step_aside;

/// S3's own faults are ridden out for far longer than a client should wait.
const ARCHIVE_LIMIT: Duration = Duration::from_secs(5);
/// At 60 ms each, about 2,000 requests a second.
const ARCHIVE_THREADS: usize = 128;

pub struct Supply {
    membership: Arc<Membership>,
    pub lending: Lending,
    /// Of this member's signing key, which the archive's keys are wrapped for.
    seed: [u8; 32],
    shelves: RwLock<Vec<(Vec<u8>, Arc<Shelf>)>>,
    /// Only its pool of blocking threads is used.
    threads: Handle,
    from_peers: AtomicU64,
    from_archive: AtomicU64,
}

impl Supply {
    pub fn new(membership: Arc<Membership>, lending: Lending, seed: [u8; 32]) -> io::Result<Self> {
        let mut pool = Builder::new_current_thread();
        let pool = pool.max_blocking_threads(ARCHIVE_THREADS).thread_name("db-borrow").build()?;
        // Dropping it would wait for a silent archive, and it is needed until the process ends.
        let threads = Box::leak(Box::new(pool)).handle().clone();
        let (shelves, from_peers, from_archive) = Default::default();
        Ok(Self { membership, lending, seed, shelves, threads, from_peers, from_archive })
    }

    /// The fetches that peers have answered, and that the archive has.
    pub fn counts(&self) -> [u64; 2] {
        [&self.from_peers, &self.from_archive].map(|it| it.load(Relaxed))
    }

    /// `label` is a [`Loan`]'s bytes.
    pub fn shelf(&self, label: &[u8]) -> Option<Arc<Shelf>> {
        let known = self.shelves.read().iter().find(|it| it.0 == label).map(|it| it.1.clone());
        known.or_else(|| {
            let (loan, (excerpts, failed)) = (Loan::decode(label)?, Default::default());
            let keys = loan.settings.keys_for(self.seed);
            self.shelves
                .write()
                .push((label.into(), Shelf { loan, keys, excerpts, failed }.into()));
            self.shelf(label)
        })
    }

    /// It takes no hold on the shelf, which must not be dropped by async code.
    pub fn problem(&self, label: &[u8]) -> Option<String> {
        self.shelves.read().iter().find(|it| it.0 == label)?.1.problem()
    }

    pub fn keep_only(&self, labels: &[Vec<u8>]) {
        let dropped: Vec<_> =
            self.shelves.write().extract_if(.., |it| !labels.contains(&it.0)).collect();
        // Closing an archive may wait for it.
        self.threads.spawn_blocking(move || drop(dropped));
    }

    fn ask_peers(&self, loan: &Loan, chunk: Chunk) -> Option<Bytes> {
        let (peers, roster) = (self.lending.peers(), self.membership.roster());
        let cache = peers.iter().filter(|&&peer| roster.caches(peer)).choose(&mut rand::rng());
        let publisher = peers.iter().find(|&&peer| Some(peer) == loan.publisher);
        let mut answers = (publisher.into_iter().chain(cache))
            .filter_map(|&peer| self.lending.ask(peer, Wanted::Bytes(chunk)));
        answers.find(|bytes| bytes.len() == chunk.length as usize)
    }

    fn ask_archive(&self, shelf: Arc<Shelf>, chunk: Chunk, care: Care) -> Result<Bytes, String> {
        let ((sender, answer), reader) = (sync_channel(1), shelf.clone());
        let job = self.threads.spawn_blocking(move || _ = sender.send(reader.read(chunk, care)));
        let outcome = answer.recv_timeout(ARCHIVE_LIMIT).unwrap_or_else(|_| {
            job.abort();
            Err(shelf.silence())
        });
        outcome.inspect_err(|why| *shelf.failed.lock() = Some((chunk, why.clone())))
    }

    fn fetch_here(&self, label: &[u8], chunk: Chunk, care: Care) -> Result<Bytes, String> {
        let shelf = self.shelf(label).ok_or("its store does not say where its snapshot is")?;
        if care == Care::Quick
            && let Some(bytes) = self.ask_peers(&shelf.loan, chunk)
        {
            self.from_peers.fetch_add(1, Relaxed);
            return Ok(bytes);
        }
        self.ask_archive(shelf, chunk, care)
            .inspect(|_| _ = self.from_archive.fetch_add(1, Relaxed))
    }
}

impl Supplier for Supply {
    fn fetch(&self, label: &[u8], chunk: Chunk, care: Care) -> Result<Bytes, String> {
        let mut outcome = None;
        step_aside(&mut || outcome = Some(self.fetch_here(label, chunk, care)));
        outcome.expect("it has been run")
    }
}

/// One snapshot in its archive. Reading it blocks, for as long as the archive likes.
pub struct Shelf {
    loan: Loan,
    keys: Option<Keyring>,
    excerpts: Mutex<Option<Arc<Excerpts<Place>>>>,
    /// The last read that failed, until it has worked.
    failed: Mutex<Option<(Chunk, String)>>,
}

impl Shelf {
    pub fn has_keys(&self) -> bool {
        self.keys.is_some()
    }

    fn silence(&self) -> String {
        format!("{} has not answered in {ARCHIVE_LIMIT:?}", self.loan.place)
    }

    pub fn open(&self) -> Result<Arc<Excerpts<Place>>, String> {
        let (asked_at, mut known) = (Instant::now(), self.excerpts.lock());
        if let Some(known) = &*known {
            return Ok(known.clone());
        }
        // Else every thread that has queued here would wait out a silent archive in its turn.
        if asked_at.elapsed() >= ARCHIVE_LIMIT {
            return Err(self.silence());
        }
        let keys =
            self.keys.clone().ok_or("the archive's key is not yet wrapped for this member")?;
        let opened = Place::open(Path::new(&self.loan.place))
            .and_then(|place| blocking(Excerpts::open(place, keys, &self.loan.named)));
        Ok(known.insert(opened.map_err(|it| it.to_string())?.into()).clone())
    }

    fn read(&self, Chunk { file, offset, length }: Chunk, care: Care) -> Result<Bytes, String> {
        let read =
            blocking(self.open()?.read(&file.to_string(), (offset, length), care == Care::Sure));
        read.map_err(|error| format!("{}: {error}", self.loan.place))
    }

    pub fn problem(&self) -> Option<String> {
        self.failed.lock().as_ref().map(|it| it.1.clone())
    }

    /// Repeats the read that failed, so that the problem ends even if no client asks again.
    pub fn probe(&self) {
        let chunk = self.failed.lock().as_ref().map(|it| it.0);
        if let Some(chunk) = chunk {
            let failure = self.read(chunk, Care::Quick).err();
            *self.failed.lock() = failure.map(|why| (chunk, why));
        }
    }
}
