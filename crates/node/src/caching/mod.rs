//! A projection that caches: where its store gets published bytes, and which snapshot it rests on.

mod lending;
mod supply;
mod tenant;

use std::sync::Arc;

use daybook_archive::snapshot::Loan;
use daybook_cluster::{KeyFile, Membership};
use daybook_lock::Mutex;
use daybook_store::{Caching, Store};
use serde::{Deserialize, Serialize};

pub(crate) use lending::Lending;
use supply::Supply;

use crate::NodeError;
use crate::archiver::Surroundings;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheReport {
    /// Of the snapshot that it rests on. Zero until it has one.
    pub snapshot_position: u64,
    pub archive: Option<String>,
    pub limit_bytes: u64,
    pub kept_bytes: u64,
    /// These count from when the process started.
    pub peer_fetches: u64,
    pub archive_fetches: u64,
    pub failed_fetches: u64,
    pub wrong_reads: u64,
    /// Why it cannot read its snapshot, or move to the next.
    pub problem: Option<String>,
}

#[derive(Clone)]
pub(crate) struct Cache {
    bytes: u64,
    supply: Arc<Supply>,
    unadopted: Arc<Mutex<Option<String>>>,
}

impl Cache {
    /// `None` unless the roster says that this member caches.
    pub fn new(membership: &Arc<Membership>, lending: &Lending) -> Result<Option<Self>, NodeError> {
        let mib = membership.roster().member(membership.me()).and_then(|it| it.cache_mib);
        let Some(mib) = mib else { return Ok(None) };
        let seed = membership.home().secret(membership.me(), KeyFile::Signing)?.expose();
        let supply = Arc::new(Supply::new(membership.clone(), lending.clone(), seed)?);
        Ok(Some(Self { bytes: u64::from(mib) << 20, supply, unadopted: Arc::default() }))
    }

    pub fn for_store(&self) -> Caching {
        Caching {
            bytes: self.bytes,
            page_bytes: Caching::PAGE_BYTES,
            supplier: self.supply.clone(),
        }
    }

    pub fn start(&self, around: Surroundings) {
        tenant::start(self.clone(), Arc::new(around));
    }

    pub fn report(&self, store: &Store) -> CacheReport {
        let (stats, loan) = (store.cache_stats().unwrap_or_default(), current(store));
        let [peer_fetches, archive_fetches] = self.supply.counts();
        let unread = loan.as_ref().and_then(|it| self.supply.problem(&it.encode()));
        CacheReport {
            snapshot_position: stats.base.get(),
            archive: loan.map(|it| it.place),
            limit_bytes: stats.limit_bytes,
            kept_bytes: stats.kept_bytes,
            peer_fetches,
            archive_fetches,
            failed_fetches: stats.failed_fetches,
            wrong_reads: stats.wrong_reads,
            problem: unread.or_else(|| self.unadopted.lock().clone()),
        }
    }
}

/// What the store's newest view rests on.
fn current(store: &Store) -> Option<Loan> {
    Loan::decode(&store.label()?)
}
