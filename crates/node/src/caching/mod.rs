//! The threads of a projection that caches.

mod lending;
mod reach;

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use daybook_cluster::{Membership, Network};
use daybook_format::ClusterId;
use daybook_projection::Projection;
use daybook_runtime::block_on;
use daybook_snapshots::{CacheReport, InLog, Supply, Tenant};
use daybook_store::{Caching, Store};

pub(crate) use lending::Lending;
use reach::Outside;

use crate::NodeError;
use crate::process::{Priority, spawn_worker};
use crate::projection_driver::send;

const RENEWAL_GAP: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(crate) struct Cache {
    bytes: u64,
    supply: Arc<Supply<Outside>>,
}

impl Cache {
    /// `None` unless the roster says that this member caches.
    pub fn new(membership: &Arc<Membership>, lending: &Lending) -> Result<Option<Self>, NodeError> {
        let mib = membership.roster().member(membership.me()).and_then(|it| it.cache_mib);
        let Some(mib) = mib else { return Ok(None) };
        let supply = Supply::new(Outside::new(membership.clone(), lending.clone())?.into());
        Ok(Some(Self { bytes: u64::from(mib) << 20, supply: supply.into() }))
    }

    pub fn for_store(&self) -> Caching {
        Caching {
            bytes: self.bytes,
            page_bytes: Caching::PAGE_BYTES,
            supplier: self.supply.clone(),
        }
    }

    /// Leases have a thread of their own, so that no archive holds them up.
    pub fn start(&self, projection: &Projection, cluster: ClusterId, network: &Network) {
        let (own, network, started) = (projection.clone(), network.clone(), Instant::now());
        let mut tenant = Tenant::new(self.supply.clone(), own.clone(), cluster);
        spawn_worker("adopt", Priority::Normal, move || {
            let registry = |place: &str| InLog::new(&own, cluster, place);
            loop {
                let (mut effects, rest) = block_on(tenant.step(|| started.elapsed(), registry));
                send(&network, &mut effects);
                sleep(rest);
            }
        });
        let (own, supply) = (projection.clone(), self.supply.clone());
        spawn_worker("lease", Priority::Normal, move || {
            let registry = |place: &str| InLog::new(&own, cluster, place);
            loop {
                if let Err(error) = block_on(supply.renew(&own, registry)) {
                    tracing::debug!(%error, "a snapshot's lease was not renewed");
                }
                sleep(RENEWAL_GAP);
            }
        });
    }

    pub fn report(&self, store: &Store) -> CacheReport {
        self.supply.report(store)
    }
}
