//! Fetching published bytes: from a peer that has the file, then from another cache, and last from the archive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use daybook_archive::snapshot::{Loan, Registry, hold};
use daybook_format::ProjectionId;
use daybook_format::probe::reached;
use daybook_lock::{Mutex, RwLock};
use daybook_projection::{Projection, Wanted};
use daybook_store::{Care, Chunk, FileId, Store, Supplier};
use tokio::sync::OnceCell;

use super::holders::Holders;
use super::shelf::Shelf;
use super::{CacheReport, Peers, Reach, current};
use crate::Cause;

/// With its label, which is its [`Loan`]'s bytes.
type Labelled<R> = (Vec<u8>, Arc<Shelf<R>>);

/// A publisher that was silent for a moment is asked again once the archive has taken this long.
const FIRST_VISIT: Duration = Duration::from_secs(1);

pub struct Supply<R: Reach> {
    pub(super) reach: Arc<R>,
    shelves: RwLock<Vec<Labelled<R>>>,
    /// Every client misses a new snapshot's filters at once, and they share one fetch of each.
    under_way: Mutex<BTreeMap<Chunk, Arc<OnceCell<Bytes>>>>,
    holders: Mutex<Holders<FileId>>,
    from_peers: AtomicU64,
    from_archive: AtomicU64,
    /// Why it could not move on, when it last looked.
    pub(super) unadopted: Mutex<Option<String>>,
}

impl<R: Reach> Supply<R> {
    pub fn new(reach: Arc<R>) -> Self {
        let (shelves, under_way, from_peers, from_archive, unadopted) = Default::default();
        let holders = Mutex::new(Holders::new());
        Self { reach, shelves, under_way, holders, from_peers, from_archive, unadopted }
    }

    pub(super) fn shelf(&self, label: &[u8]) -> Option<Arc<Shelf<R>>> {
        let known = self.shelves.read().iter().find(|it| it.0 == label).map(|it| it.1.clone());
        known.or_else(|| {
            let shelf = Shelf::new(self.reach.clone(), Loan::decode(label)?);
            self.shelves.write().push((label.into(), shelf.into()));
            self.shelf(label)
        })
    }

    pub(super) fn keep_only(&self, labels: &[Vec<u8>]) {
        let unused =
            Vec::from_iter(self.shelves.write().extract_if(.., |it| !labels.contains(&it.0)));
        for (_, shelf) in unused {
            self.reach.close(&shelf.loan.place.clone(), shelf);
        }
    }

    /// Keeps all that the store may still read from being deleted. Call it every few seconds. It never
    /// waits for an archive.
    pub async fn renew<G: Registry>(
        &self,
        projection: &Projection,
        registry: impl Fn(&str) -> Option<G>,
    ) -> Result<(), Cause> {
        let labels = projection.store().labels_in_use();
        let (shelves, mut outcome) = (labels.iter().filter_map(|it| self.shelf(it)), Ok(()));
        for shelf in shelves {
            let Loan { place, named, advance, .. } = &shelf.loan;
            shelf.is_left.store(projection.store().label() != Some(shelf.loan.encode()), Relaxed);
            if let Some(advance) = advance {
                let wanted = Wanted::Renewal(advance.manifest);
                let ask = || self.reach.patiently(|it| self.reach.ask(advance.lender, wanted, it));
                let answer = self.is_connected(advance.lender).then(ask).flatten();
                shelf.has_lost_lender.store(answer.is_none(), Relaxed);
            }
            outcome = outcome.and(match registry(place) {
                Some(it) => hold(&it, *named, projection.config().id).await.map_err(Cause::from),
                None => Err("it is out of touch with the log".into()),
            });
        }
        outcome
    }

    pub fn report(&self, store: &Store) -> CacheReport {
        let (stats, loan) = (store.cache_stats().unwrap_or_default(), current(store));
        // It takes no hold on the shelf, which must not be dropped by async code.
        let unread = loan.as_ref().map(Loan::encode).and_then(|label| {
            let shelves = self.shelves.read();
            let shelf = &shelves.iter().find(|it| it.0 == label)?.1;
            let lapsed = shelf.has_lost_lender.load(Relaxed).then(|| unlent(&shelf.loan));
            shelf.failure().map(|it| it.why).or(lapsed)
        });
        CacheReport {
            snapshot_position: loan.as_ref().map_or(0, |it| it.named.tip.position.get()),
            lender: loan.as_ref().and_then(|it| Some(it.advance?.lender.to_string())),
            archive: loan.map(|it| it.place),
            limit_bytes: stats.limit_bytes,
            kept_bytes: stats.kept_bytes,
            peer_fetches: self.from_peers.load(Relaxed),
            archive_fetches: self.from_archive.load(Relaxed),
            failed_fetches: stats.failed_fetches,
            wrong_reads: stats.wrong_reads,
            problem: unread.or_else(|| self.unadopted.lock().clone()),
        }
    }

    fn is_connected(&self, lender: ProjectionId) -> bool {
        self.reach.peers().full.contains(&lender)
    }

    fn fetch_from(
        &self,
        shelf: &Arc<Shelf<R>>,
        (chunk, care): (Chunk, Care),
        patience: &R::Patience,
    ) -> Result<Bytes, String> {
        let ask = |peer| {
            let bytes = self.reach.ask(peer, Wanted::Bytes(chunk), patience);
            let bytes = bytes.filter(|it| it.len() == chunk.length as usize);
            self.holders.lock().note(chunk.file, peer, bytes.is_some());
            bytes.inspect(|_| _ = self.from_peers.fetch_add(1, Relaxed))
        };
        let lender = shelf.loan.advance.map(|it| it.lender);
        let peers = if care == Care::Quick { self.reach.peers() } else { Peers::default() };
        let owner = lender.or(shelf.loan.publisher).filter(|it| peers.full.contains(it));
        if care == Care::Sure {
            self.holders.lock().forget(&chunk.file);
        }
        let all = peers.full.iter().chain(&peers.caches).copied();
        let first = self.holders.lock().choose(&chunk.file, owner, all);
        if let Some(bytes) = first.and_then(ask) {
            if first != owner {
                reached("cache-spares-publisher");
            }
            return Ok(bytes);
        }
        let rest = owner.into_iter().chain(peers.caches.first().copied());
        if let Some(bytes) = rest.filter(|&peer| Some(peer) != first).find_map(ask) {
            return Ok(bytes);
        }
        let mut outcome = shelf.read(chunk, care, (patience, owner.map(|_| FIRST_VISIT)));
        if let Some(owner) = owner.filter(|_| outcome.is_none()) {
            if let Some(bytes) = ask(owner) {
                return Ok(bytes);
            }
            outcome = shelf.read(chunk, care, (patience, None));
        }
        let problem = match outcome.unwrap_or_else(|| shelf.silence()) {
            Ok(Some(bytes)) => {
                self.from_archive.fetch_add(1, Relaxed);
                return Ok(bytes);
            }
            Ok(None) => unlent(&shelf.loan),
            Err(failure) => failure.why,
        };
        // The wrong bytes may have been another peer's.
        let publisher = shelf.loan.publisher.filter(|_| care == Care::Sure && lender.is_none());
        if let Some(bytes) = publisher.filter(|&it| self.is_connected(it)).and_then(ask) {
            return Ok(bytes);
        }
        // Nobody else need have this file, so a lender that is only busy is waited for. If it has
        // gone, its successor is: the store then goes on with the read from that one's files.
        let Some(lender) = lender else { return Err(problem) };
        loop {
            let has_gone = shelf.is_left.load(Relaxed) && shelf.has_lost_lender.load(Relaxed);
            let is_connected = self.is_connected(lender);
            // One that missed a renewal may be back, so it is asked at least once.
            if is_connected
                && (!has_gone || owner.is_none())
                && let Some(bytes) = ask(lender)
            {
                return Ok(bytes);
            }
            let may_wait = is_connected || self.reach.is_for_client(patience);
            if has_gone || !(may_wait && self.reach.pause(patience)) {
                break;
            }
        }
        Err(problem)
    }
}

fn unlent(loan: &Loan) -> String {
    match loan.advance {
        Some(advance) => format!("{} has stopped lending its newest files", advance.lender),
        None => "its snapshot has no such file".into(),
    }
}

impl<R: Reach> Supplier for Supply<R> {
    fn fetch(&self, label: &[u8], chunk: Chunk, care: Care) -> Result<Bytes, String> {
        self.reach.patiently(|patience| {
            let shelf = self.shelf(label).ok_or("its store does not say where its snapshot is")?;
            let fetch = || self.fetch_from(&shelf, (chunk, care), patience);
            if care == Care::Sure {
                return fetch();
            }
            // If one reader gives up, the next goes on with its own patience.
            let shared = self.under_way.lock().entry(chunk).or_default().clone();
            let outcome = self.reach.wait(patience, shared.get_or_try_init(async || fetch()));
            self.under_way.lock().remove(&chunk);
            outcome.ok_or("nothing has answered in time")?.cloned()
        })
    }
}
