//! One process's snapshotters, or its tenancy. Each step of those is a task, as a client's request is.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use daybook_archive::bucket::Bucket;
use daybook_archive::snapshot::{Loan, Register, Registry, Seat, Seen, Snapshotter};
use daybook_archive::{ArchiveError, Writer};
use daybook_format::protocol::Stretch;
use daybook_format::{BatchBuilder, Position, ProjectionId};
use daybook_projection::{Effect, Projection};
use daybook_proof::{Entries, EntriesError};
use daybook_snapshots::{InLog, Lender, OwnRows, Stock, Supply, Tenant};
use daybook_store::Caching;
use rand::Rng;

use super::check::Owed;
use super::fetches::Judged;
use super::reach::{Outside, Peer};
use super::{FULL, HASTE};
use crate::archives::{PLACES, Signing, keys, signers};
use crate::check::{Checker, count_to};
use crate::profile::pick;
use crate::world::{CLUSTER, Node, World};

const PIECE_BYTES: u32 = 1 << 10;

/// The true time, hastened.
#[derive(Default)]
pub struct Clock(AtomicU64);

impl Clock {
    pub fn now(&self) -> Duration {
        const START: Duration = Duration::from_secs(1 << 30);
        START + Duration::from_micros(self.0.load(Relaxed)) * HASTE
    }
}

/// Empty while a task has it.
type Slot<T> = Rc<Cell<Option<T>>>;

fn slot<T>(worker: T) -> Slot<T> {
    Rc::new(Cell::new(Some(worker)))
}

#[derive(Default)]
pub struct SnapshotNode {
    clock: Arc<Clock>,
    lender: Option<Arc<Lender>>,
    /// One for each place.
    snapshotters: Vec<Slot<Snapshotter<OwnRows<Bucket>>>>,
    stock: Stock,
    cache: Option<Cache>,
    has_failed_fetch: Arc<AtomicBool>,
    pub(super) owed: Rc<RefCell<Owed>>,
    pub effects: Rc<RefCell<Vec<Effect>>>,
}

impl SnapshotNode {
    /// Whether a fetch has failed with cause since the last call.
    pub fn take_failed_fetch(&self) -> bool {
        self.has_failed_fetch.swap(false, Relaxed)
    }

    pub(super) fn has_lost_lender(&self, loan: &Loan) -> bool {
        let lent = self.cache.as_ref().zip(loan.advance);
        lent.is_some_and(|(cache, it)| cache.outside.routes().unrenewed.contains(&it.manifest.0))
    }
}

#[derive(Clone)]
struct Cache {
    outside: Arc<Outside>,
    supply: Arc<Supply<Outside>>,
    /// With when it is due.
    tenant: Slot<(Tenant<Outside>, Duration)>,
    renewing: Slot<()>,
}

struct Hastened(InLog, Arc<Clock>);

impl Hastened {
    fn new(projection: &Projection, clock: &Arc<Clock>, place: &str) -> Option<Self> {
        Some(Self(InLog::new(projection, CLUSTER, place)?, clock.clone()))
    }
}

impl Registry for Hastened {
    fn now(&self) -> Duration {
        self.1.now()
    }

    fn seen(&self) -> Result<Seen, ArchiveError> {
        self.0.seen()
    }

    fn since(&self, position: Position) -> Result<Option<Vec<Register>>, ArchiveError> {
        self.0.since(position)
    }

    async fn change<T>(
        &self,
        change: impl Fn(&mut Register, Position) -> Option<T>,
    ) -> Result<Option<T>, ArchiveError> {
        self.0.change(change).await
    }
}

/// A snapshotter reads the log only to see that the archive is of the same history.
struct Committed(Rc<RefCell<Checker>>);

impl Entries for Committed {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let (log, mut batch) = (&self.0.borrow().log, BatchBuilder::default());
        log.entries().take(count_to(last)).skip(count_to(after)).for_each(|it| batch.push(it));
        Ok(Stretch { before: log.tip_at(after), entries: batch.finish(), after: log.tip_at(last) })
    }
}

impl World {
    /// For a projection whose store is about to be opened.
    pub fn prepare_snapshots(&mut self, index: usize) -> Option<Caching> {
        let mut node = SnapshotNode::default();
        let caching = self.profile.caches(index).then(|| {
            let outside =
                Arc::new(Outside::new(self.links(), node.clock.clone(), self.rng.random()));
            let supply = Arc::new(Supply::new(outside.clone()));
            let (tenant, renewing) = (Slot::default(), slot(()));
            node.cache =
                Some(Cache { outside: outside.clone(), supply: supply.clone(), tenant, renewing });
            let bytes = pick(&mut self.rng, &[2 << 10, 64 << 10]);
            let checker = self.checker.borrow();
            let (failed, may_fail) = (checker.failed_fetches.clone(), checker.may_fail_fetches);
            let has_failed = node.has_failed_fetch.clone();
            let supplier = Arc::new(Judged { supply, outside, failed, has_failed, may_fail });
            Caching { bytes, page_bytes: 256, supplier }
        });
        self.projections[index].snapshots = node;
        caching
    }

    pub fn start_snapshots(&mut self, index: usize, projection: &Projection) {
        if !self.profile.has_caches {
            return;
        }
        let stock = self.projections[index].snapshots.stock.clone();
        let snapshotter = |place| {
            let (bucket, store) = (self.bucket(place, true), projection.store().clone());
            let open = Box::new(move || Ok(bucket.link(false, true)));
            slot(Snapshotter::new(
                OwnRows { store, open, keys: keys(), stock: stock.clone() },
                PIECE_BYTES,
            ))
        };
        let snapshotters = (0..PLACES).filter(|_| index < FULL).map(snapshotter).collect();
        let node = &mut self.projections[index].snapshots;
        node.snapshotters = snapshotters;
        node.lender = Some(Lender::new(projection.clone()).into());
        if let Some(Cache { supply, tenant, .. }) = &node.cache {
            tenant.set(Some((
                Tenant::new(supply.clone(), projection.clone(), CLUSTER),
                Duration::ZERO,
            )));
        }
    }

    pub(super) fn has_advance(&self, index: usize) -> bool {
        let label = self.projections[index].projection().and_then(|it| it.store().label());
        label.and_then(|it| Loan::decode(&it)?.advance).is_some()
    }

    /// The other projections that would answer it now.
    fn lenders(&self, index: usize) -> impl Iterator<Item = Peer> {
        let is_open = |from, to| {
            let route = (Node::Projection(from), Node::Projection(to));
            !self.network.cut.contains(&route) && !self.network.clogged.contains_key(&route)
        };
        self.projections.iter().enumerate().filter_map(move |(peer, node)| {
            let answers =
                node.machine.held.is_none() && is_open(index, peer) && is_open(peer, index);
            let lender = node.snapshots.lender.as_ref().filter(|_| answers && peer != index)?;
            let (store, disk) = (node.projection()?.store().clone(), node.machine.disk.clone());
            Some(Peer {
                id: ProjectionId(peer as u16),
                lender: Arc::downgrade(lender),
                store,
                disk,
                is_damaged: node.machine.damaged,
            })
        })
    }

    pub(super) fn step_snapshots(&mut self, index: usize) {
        let node = &self.projections[index].snapshots;
        node.clock.0.store(self.now.0, Relaxed);
        node.lender.iter().for_each(|lender| lender.tick(node.clock.now()));
        let Some(cache) = node.cache.clone() else {
            // One keeps none, so that the archives are read more often.
            let projection = self.projections[index].projection();
            projection.inspect(|it| node.stock.review(it.store(), index > 0));
            let commit = self.checker.borrow().commit();
            return self
                .listed_at(commit)
                .into_iter()
                .for_each(|it| self.step_snapshotter(index, it));
        };
        let mut routes = cache.outside.routes();
        routes.lenders = self.lenders(index).collect();
        routes.weather = self.network.weather;
        drop(routes);
        self.step_tenant(index, cache.tenant);
        self.renew(index, cache.supply, cache.renewing);
    }

    fn step_snapshotter(&mut self, index: usize, place: usize) {
        let node = &self.projections[index].snapshots;
        let (clock, slot) = (node.clock.clone(), node.snapshotters[place].clone());
        let Some(mut snapshotter) = slot.take() else { return };
        let full = |end| self.lenders(index).filter(|it| it.id.index() < end).count() as u32;
        let seat = Seat { me: ProjectionId(index as u16), rank: full(index), others: full(FULL) };
        let (objects, log) = (self.bucket(place, true), Committed(self.checker.clone()));
        let steps = self.rng.random_range(1..100);
        self.spawn(index, |projection, _| async move {
            let (objects, log, keys) = (&objects, &Signing(&log, signers()), &keys());
            let writer = Writer { objects, log, keys, part_bytes: 0 };
            for _ in 0..steps {
                let registry = Hastened::new(&projection, &clock, &place.to_string());
                let Some(registry) = registry.filter(|it| snapshotter.is_due(it.now())) else {
                    break;
                };
                _ = snapshotter.step(&writer, &registry, seat).await;
            }
            slot.set(Some(snapshotter));
        });
    }

    fn step_tenant(&mut self, index: usize, slot: Slot<(Tenant<Outside>, Duration)>) {
        let node = &self.projections[index].snapshots;
        let (clock, outbox) = (node.clock.clone(), node.effects.clone());
        let mut tenant = match slot.take() {
            Some((tenant, due)) if due <= clock.now() => tenant,
            resting => return slot.set(resting),
        };
        self.spawn(index, |projection, around| async move {
            let (effects, rest) = {
                let registry = |place: &str| Hastened::new(&projection, &clock, place);
                let mut step = pin!(tenant.step(|| clock.now(), registry));
                std::future::poll_fn(|task| {
                    let (before, outcome) = (projection.view().tip(), step.as_mut().poll(task));
                    if projection.view().tip() != before {
                        around.note_rebuild();
                    }
                    outcome
                })
                .await
            };
            outbox.borrow_mut().extend(effects);
            slot.set(Some((tenant, clock.now() + rest)));
        });
    }

    fn renew(&mut self, index: usize, supply: Arc<Supply<Outside>>, slot: Slot<()>) {
        let Some(()) = slot.take() else { return };
        let node = &self.projections[index].snapshots;
        let (clock, owed, began) = (node.clock.clone(), node.owed.clone(), self.now);
        self.spawn(index, |projection, _| async move {
            let registry = |place: &str| Hastened::new(&projection, &clock, place);
            if supply.renew(&projection, registry).await.is_ok() {
                owed.borrow_mut().renewed_at = began;
            }
            slot.set(Some(()));
        });
    }
}
