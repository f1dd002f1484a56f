//! A cache's way to its peers and the archives. A fetch is answered or fails at once.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use bytes::Bytes;
use daybook_archive::tail::Access;
use daybook_archive::{ArchiveError, Keyring, Settings};
use daybook_format::ProjectionId;
use daybook_projection::Wanted;
use daybook_snapshots::{Lender, Peers, Reach};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::FULL;
use super::node::Clock;
use crate::archives::{Link, Links};
use crate::world::Weather;

pub struct Outside {
    links: Links,
    clock: Arc<Clock>,
    routes: Mutex<Routes>,
}

/// As they were at the cache's last tick.
pub struct Routes {
    pub lenders: Vec<(ProjectionId, Weak<Lender>)>,
    pub weather: Weather,
    rng: ChaCha8Rng,
}

impl Outside {
    pub fn new(links: Links, clock: Arc<Clock>, seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        let routes = Mutex::new(Routes { lenders: Vec::new(), weather: Weather::CALM, rng });
        Self { links, clock, routes }
    }

    pub fn routes(&self) -> MutexGuard<'_, Routes> {
        self.routes.lock().expect("one thread")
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
        let (full, caches) = lenders.iter().map(|it| it.0).partition(|it| it.index() < FULL);
        Peers { full, caches }
    }

    fn ask(&self, peer: ProjectionId, wanted: Wanted, (): &()) -> Option<Bytes> {
        let lender = self.routes().lenders.iter().find(|it| it.0 == peer)?.1.upgrade()?;
        let mut answer = lender.answer(wanted, self.clock.now())?.to_vec();
        let Routes { weather, rng, .. } = &mut *self.routes();
        if !answer.is_empty() && rng.random_bool(weather.garbling) {
            let at = rng.random_range(0..answer.len());
            answer[at] ^= 1;
        }
        (!rng.random_bool(weather.loss)).then(|| answer.into())
    }

    fn visit<T>(&self, _: &str, (): &(), work: impl FnOnce() -> T) -> Option<T> {
        Some(work())
    }

    fn pause(&self, (): &()) -> bool {
        false
    }

    fn close(&self, _: &str, _: impl Send) {}
}
