//! A projection that caches: where its store gets published bytes, and which state it rests on.

mod holders;
mod shelf;
mod supply;
mod tenant;

use std::time::Duration;

use bytes::Bytes;
use daybook_archive::snapshot::Loan;
use daybook_archive::tail::Access;
use daybook_format::ProjectionId;
use daybook_projection::Wanted;
use daybook_store::Store;
use serde::{Deserialize, Serialize};

pub use supply::Supply;
pub use tenant::Tenant;

/// How a cache reaches its peers and the archives. Each call blocks, until its patience ends at most.
pub trait Reach: Access<Objects: Sync> + 'static {
    type Patience;

    /// Gives `work` the patience of whoever this thread is working for.
    fn patiently<T>(&self, work: impl FnOnce(&Self::Patience) -> T) -> T;

    fn peers(&self) -> Peers;

    /// `None` if the peer refuses, or is silent, or has been lately.
    fn ask(&self, peer: ProjectionId, wanted: Wanted, patience: &Self::Patience) -> Option<Bytes>;

    /// Runs work that an archive may hold up for ever. That must hold up no other archive's.
    fn visit<T: Send + 'static>(
        &self,
        place: &str,
        limits: Limits<'_, Self>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T>;

    /// Waits for another thread's fetch.
    fn wait<T>(&self, patience: &Self::Patience, fetch: impl Future<Output = T>) -> Option<T>;

    /// Waits a moment, and returns whether there is patience for another try.
    fn pause(&self, patience: &Self::Patience) -> bool;

    /// Whether it is a statement's. The node's own threads must not wait for a change of lender, which they make.
    fn is_for_client(&self, patience: &Self::Patience) -> bool;

    /// Drops what may wait for an archive as it closes.
    fn close(&self, place: &str, unused: impl Send + 'static);
}

/// A patience, and perhaps a shorter time.
pub type Limits<'a, R> = (&'a <R as Reach>::Patience, Option<Duration>);

/// The projections that are connected, in a random order.
#[derive(Clone, Default)]
pub struct Peers {
    pub full: Vec<ProjectionId>,
    pub caches: Vec<ProjectionId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheReport {
    /// Of the snapshot that it rests on. Zero until it has one.
    pub snapshot_position: u64,
    pub archive: Option<String>,
    /// The projection whose later files it rests on too, until the next snapshot.
    pub lender: Option<String>,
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

/// What the store's newest view rests on.
fn current(store: &Store) -> Option<Loan> {
    Loan::decode(&store.label()?)
}
