//! A cache's way to its peers and to the archives.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use daybook_archive::tail::Access;
use daybook_archive::{ArchiveError, Keyring, Place, Settings};
use daybook_cluster::{KeyFile, Membership};
use daybook_format::ProjectionId;
use daybook_lock::Mutex;
use daybook_projection::Wanted;
use daybook_snapshots::{Limits, Peers, Reach};
use daybook_value::patience::{CHECK_GAP, Patience};
use rand::seq::SliceRandom;
use tokio::runtime::{Builder, Handle};

use super::Lending;
use crate::NodeError;
use crate::folder::step_aside;

/// For each archive. At 60 ms each, that is about 2,000 requests a second.
const THREADS: usize = 128;

pub struct Outside {
    membership: Arc<Membership>,
    lending: Lending,
    /// Of this member's signing key, which the archive's keys are wrapped for.
    seed: [u8; 32],
    /// By place. Only their pools of blocking threads are used.
    pools: Mutex<BTreeMap<String, Handle>>,
}

impl Outside {
    pub fn new(membership: Arc<Membership>, lending: Lending) -> Result<Self, NodeError> {
        let seed = membership.home().secret(membership.me(), KeyFile::Signing)?.expose();
        Ok(Self { membership, lending, seed, pools: Mutex::default() })
    }

    fn pool(&self, place: &str) -> Handle {
        let start = || {
            let mut pool = Builder::new_current_thread();
            let pool = pool.max_blocking_threads(THREADS).thread_name("db-borrow").build();
            // Dropping it would wait for a silent archive. Idle threads end by themselves.
            Box::leak(Box::new(pool.expect("it has no driver to fail"))).handle().clone()
        };
        self.pools.lock().entry(place.into()).or_insert_with(start).clone()
    }
}

impl Access for Outside {
    type Objects = Place;

    fn open(&self, url: &str) -> Result<Place, ArchiveError> {
        Place::open(Path::new(url)).map(Place::unguarded)
    }

    fn keys(&self, settings: &Settings) -> Option<Keyring> {
        settings.keys_for(self.seed)
    }
}

impl Reach for Outside {
    type Patience = Patience;

    fn patiently<T>(&self, work: impl FnOnce(&Patience) -> T) -> T {
        let (patience, mut work, mut outcome) = (Patience::begin(), Some(work), None);
        step_aside(&mut || outcome = work.take().map(|work| work(&patience)));
        outcome.expect("it has been run")
    }

    fn peers(&self) -> Peers {
        let (mut peers, roster) = (self.lending.peers(), self.membership.roster());
        peers.shuffle(&mut rand::rng());
        let (caches, full) = peers.iter().partition(|&&peer| roster.caches(peer));
        Peers { full, caches }
    }

    fn ask(&self, peer: ProjectionId, wanted: Wanted, patience: &Patience) -> Option<Bytes> {
        self.lending.ask(peer, wanted, patience)
    }

    fn visit<T: Send + 'static>(
        &self,
        place: &str,
        (patience, longest): Limits<'_, Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let mut job = self.pool(place).spawn_blocking(work);
        let outcome = patience.wait(longest, &mut job);
        job.abort();
        outcome?.ok()
    }

    fn wait<T>(&self, patience: &Patience, fetch: impl Future<Output = T>) -> Option<T> {
        patience.wait(None, fetch)
    }

    fn pause(&self, patience: &Patience) -> bool {
        patience.wait(Some(CHECK_GAP), std::future::pending::<()>());
        !patience.has_ended()
    }

    fn is_for_client(&self, patience: &Patience) -> bool {
        patience.is_for_client()
    }

    fn close(&self, place: &str, unused: impl Send + 'static) {
        self.pool(place).spawn_blocking(move || drop(unused));
    }
}
