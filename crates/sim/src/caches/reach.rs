//! A cache's way to its peers and the archives. A fetch is answered or fails at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use bytes::Bytes;
use daybook_archive::tail::Access;
use daybook_archive::{ArchiveError, Keyring, Settings, blocking};
use daybook_disk::{Disk, SimDisk};
use daybook_format::{Hash, ProjectionId};
use daybook_projection::Wanted;
use daybook_snapshots::{Lender, Limits, Peers, Reach};
use daybook_store::Store;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::FULL;
use super::node::Clock;
use crate::archives::{Link, Links};
use crate::world::Weather;

pub struct Outside {
    pub links: Links,
    clock: Arc<Clock>,
    routes: Mutex<Routes>,
    /// The files of each advance, by its manifest's hash.
    advances: Mutex<BTreeMap<[u8; 32], Vec<String>>>,
}

#[derive(Clone)]
pub struct Peer {
    pub id: ProjectionId,
    pub lender: Weak<Lender>,
    pub store: Store,
    pub disk: SimDisk,
    /// It lends bytes unchecked.
    pub is_damaged: bool,
}

/// As they were at the cache's last tick.
pub struct Routes {
    pub lenders: Vec<Peer>,
    pub weather: Weather,
    /// The peers that have given no answer, or a garbled one, since this was last cleared.
    pub let_down_by: BTreeSet<ProjectionId>,
    /// The advances that were not renewed when it last asked, by their manifests' hashes.
    pub unrenewed: BTreeSet<[u8; 32]>,
    rng: ChaCha8Rng,
}

impl Outside {
    pub fn new(links: Links, clock: Arc<Clock>, seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let (lenders, let_down_by, unrenewed) = Default::default();
        let routes =
            Mutex::new(Routes { lenders, let_down_by, unrenewed, weather: Weather::CALM, rng });
        Self { links, clock, routes, advances: Mutex::default() }
    }

    pub fn routes(&self) -> MutexGuard<'_, Routes> {
        self.routes.lock().expect("one thread")
    }

    fn answer_of(&self, peer: ProjectionId, wanted: Wanted) -> Option<Bytes> {
        let peer = self.routes().lenders.iter().find(|it| it.id == peer)?.clone();
        let mut answer = peer.lender.upgrade()?.answer(wanted, self.clock.now())?.to_vec();
        self.check(&peer, wanted, &answer);
        let Routes { weather, rng, let_down_by, .. } = &mut *self.routes();
        let_down_by.extend(peer.is_damaged.then_some(peer.id));
        if !answer.is_empty() && rng.random_bool(weather.garbling) {
            let at = rng.random_range(0..answer.len());
            answer[at] ^= 1;
            let_down_by.insert(peer.id);
        }
        (!rng.random_bool(weather.loss)).then(|| answer.into())
    }

    /// A lender that renews an advance has all of its files.
    fn check(&self, peer: &Peer, wanted: Wanted, answer: &[u8]) {
        let mut advances = self.advances.lock().expect("one thread");
        match wanted {
            Wanted::Advance { .. } => {
                let files = peer.store.export().files().map(|it| it.0.to_string()).collect();
                advances.insert(Hash::leaf(answer).0, files);
            }
            Wanted::Renewal(manifest) if let Ok(present) = peer.disk.list() => {
                let lost = advances
                    .get(&manifest.0)
                    .into_iter()
                    .flatten()
                    .find(|it| !present.contains(it));
                assert_eq!(
                    lost, None,
                    "{} renews an advance, and has removed a file of it",
                    peer.id
                );
            }
            _ => {}
        }
    }
}

impl Access for Outside {
    type Objects = Link;

    fn open(&self, url: &str) -> Result<Link, ArchiveError> {
        self.links.open(url)
    }

    fn keys(&self, settings: &Settings) -> Option<Keyring> {
        self.links.keys(settings)
    }
}

impl Reach for Outside {
    type Patience = ();

    fn patiently<T>(&self, work: impl FnOnce(&()) -> T) -> T {
        work(&())
    }

    fn peers(&self) -> Peers {
        let Routes { lenders, rng, .. } = &mut *self.routes();
        lenders.shuffle(rng);
        let (full, caches) = lenders.iter().map(|it| it.id).partition(|it| it.index() < FULL);
        Peers { full, caches }
    }

    fn ask(&self, peer: ProjectionId, wanted: Wanted, (): &()) -> Option<Bytes> {
        let (answer, mut routes) = (self.answer_of(peer, wanted), self.routes());
        routes.let_down_by.extend(answer.is_none().then_some(peer));
        match wanted {
            Wanted::Renewal(manifest) if answer.is_none() => {
                _ = routes.unrenewed.insert(manifest.0)
            }
            Wanted::Renewal(manifest) => _ = routes.unrenewed.remove(&manifest.0),
            _ => {}
        }
        answer
    }

    fn visit<T>(&self, _: &str, _: Limits<'_, Self>, work: impl FnOnce() -> T) -> Option<T> {
        Some(work())
    }

    fn wait<T>(&self, (): &(), fetch: impl Future<Output = T>) -> Option<T> {
        Some(blocking(fetch))
    }

    fn pause(&self, (): &()) -> bool {
        false
    }

    fn is_for_client(&self, (): &()) -> bool {
        false
    }

    fn close(&self, _: &str, _: impl Send) {}
}
