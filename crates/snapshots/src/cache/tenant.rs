//! Choosing what a cache rests on.
//!
//! That is the newest snapshot. If replaying from there would take long, it takes an **advance**: a
//! full peer's present state, whose files that peer keeps for it until a snapshot has got as far.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use daybook_archive::snapshot::{Advance, Loan, Named, Register, Registry};
use daybook_format::probe::reached;
use daybook_format::{ClusterId, Hash, Position, ProjectionId};
use daybook_projection::{Effect, Projection, ReadAt, Wanted};

use super::{Reach, Supply, current};
use crate::namings::{Known, entries, namings};
use crate::{Cause, commit_in_touch};

/// While it has no snapshot, and then once it has.
const FIRST_GAP: Duration = Duration::from_millis(50);
const LOOK_GAP: Duration = Duration::from_millis(500);
/// It takes an advance in place of a replay that is longer.
const LONGEST_REPLAY: Duration = Duration::from_secs(2);
/// With no lender for this long, it stops serving, and replays from a snapshot after all. So it does
/// if it cannot read the rows by which it would ask for a newer one.
const LONGEST_UNLENT: Duration = Duration::from_secs(10);

pub struct Tenant<R: Reach> {
    supply: Arc<Supply<R>>,
    projection: Projection,
    cluster: ClusterId,
    known: Known,
    /// When it last looked, and the entries that it lacked, if it was out of touch.
    behind: Option<(Duration, u64)>,
    unlent_since: Option<Duration>,
    unread_since: Option<Duration>,
    /// Since when it has had nothing to rest on, and could not take the newest snapshot.
    refused_since: Option<Duration>,
    /// How far its files go, and since when, while it can neither apply nor finish adopting.
    jammed: Option<(Position, Duration)>,
    /// A snapshot whose manifest this step has found damaged.
    spoiled: Option<Loan>,
    /// The snapshot that it has called damaged, until it no longer meets damage.
    doubted: Option<Named>,
    /// The labels that this step has tried. A manifest that was slow to come is there for the next.
    tried: Vec<Vec<u8>>,
    /// The label that it last gave the store.
    offered: Vec<u8>,
    effects: Vec<Effect>,
}

impl<R: Reach> Tenant<R> {
    pub fn new(supply: Arc<Supply<R>>, projection: Projection, cluster: ClusterId) -> Self {
        let (known, behind, unlent_since, doubted, tried, offered, effects) = Default::default();
        Self {
            supply,
            projection,
            cluster,
            known,
            behind,
            unlent_since,
            unread_since: None,
            refused_since: None,
            jammed: None,
            spoiled: None,
            doubted,
            tried,
            offered,
            effects,
        }
    }

    /// Returns what to send, and how long to rest. `registry` gives that of a place, if the log is in touch.
    pub async fn step<G: Registry>(
        &mut self,
        now: impl Fn() -> Duration,
        registry: impl Fn(&str) -> Option<G>,
    ) -> (Vec<Effect>, Duration) {
        let problem = self.look(&now).await.err().map(|it| it.to_string());
        let before = std::mem::replace(&mut *self.supply.unadopted.lock(), problem.clone());
        if let Some(problem) = problem.filter(|_| before.is_none()) {
            tracing::info!(problem, "waiting for a snapshot");
        }
        self.ask_for_successor(registry).await;
        self.behind = self.backlog().map(|backlog| (now(), backlog));
        let store = self.projection.store();
        self.supply.keep_only(&[store.labels_in_use(), std::mem::take(&mut self.tried)].concat());
        let gap = if store.label().is_some() { LOOK_GAP } else { FIRST_GAP };
        (std::mem::take(&mut self.effects), gap)
    }

    async fn look(&mut self, now: impl Fn() -> Duration) -> Result<(), Cause> {
        let is_slow = self.is_slow(now());
        let shelf = self.projection.store().label().and_then(|it| self.supply.shelf(&it));
        // A member that was given a new key and kept its disk starts again.
        let shelf = shelf.filter(|it| it.has_keys()).inspect(|it| it.probe());
        let is_unlent = shelf.as_ref().is_some_and(|it| it.has_lost_lender.load(Relaxed));
        let is_failing = is_unlent || shelf.as_ref().is_some_and(|it| it.failure().is_some());
        // While the log is away no peer lends, and nothing could be replayed.
        let is_stranded = is_unlent && commit_in_touch(&self.projection).is_some();
        self.unlent_since = is_stranded.then(|| self.unlent_since.unwrap_or(now()));
        let is_unread =
            is_failing && !is_unlent && namings(&self.projection.view().latest()).is_err();
        self.unread_since = is_unread.then(|| self.unread_since.unwrap_or(now()));

        let (loan, learned) = (shelf.as_ref().map(|it| &it.loan), self.learn().await);
        let moved = self.adopt_first(self.successors(loan, is_failing));
        let moved = moved.or_else(|_| self.adopt_first(self.successors(loan, true)));
        let is_refused = loan.is_none() && moved.is_err();
        self.refused_since = is_refused.then(|| self.refused_since.unwrap_or(now()));
        if matches!(moved, Ok(true)) || self.projection.store().is_adopting(&self.offered) {
            return self.see_adoption_through(now());
        }
        self.jammed = None;
        let Some(loan) = loan else {
            // An older one means a longer replay, so a failure that is not damage must have lasted.
            let unfit = match self.refused_since.is_some_and(|it| now() - it >= LONGEST_UNLENT) {
                true => self.successors(None, true),
                false => Vec::from_iter(self.spoiled.clone()),
            };
            if self.adopt_first(unfit.into_iter().filter_map(|it| self.before(it)).collect())? {
                return Ok(());
            }
            return learned.and(moved).and(Err("no archive has a snapshot yet".into()));
        };
        if self.unread_since.is_some_and(|since| now() - since >= LONGEST_UNLENT) {
            let mut others = self.successors(None, true);
            others.retain(|it| it.place != loan.place);
            if self.go_back(&others).is_ok() {
                return Ok(());
            }
        }
        if is_slow || is_unlent {
            let snapshot = Loan { advance: None, ..loan.clone() };
            let mut snapshots = self.successors(Some(&snapshot), true);
            snapshots.push(snapshot);
            if !self.take_advance(&snapshots[0], loan.advance.filter(|_| is_unlent)).await?
                && self.unlent_since.is_some_and(|since| now() - since >= LONGEST_UNLENT)
            {
                self.go_back(&snapshots)?;
            }
        }
        learned.and(moved).map(drop)
    }

    /// Adopting needs room to write what is in memory, and only adopting may be able to free that room.
    fn see_adoption_through(&mut self, now: Duration) -> Result<(), Cause> {
        let store = self.projection.store();
        let durable = store.durable().position;
        let since = self.jammed.filter(|it| it.0 == durable).map_or(now, |it| it.1);
        self.jammed = (store.label().is_some() && store.is_full()).then_some((durable, since));
        if self.jammed.is_none() || now - since < LONGEST_REPLAY {
            return Ok(());
        }
        if now - since < LONGEST_UNLENT {
            Err("its own disk takes no writes, so it cannot yet move to the newest")?;
        }
        self.go_back(&self.successors(None, true)).inspect(|()| self.jammed = None)
    }

    fn backlog(&self) -> Option<u64> {
        let status = self.projection.status();
        commit_in_touch(&self.projection).is_none().then(|| status.commit.since(status.replayed))
    }

    /// Whether it is out of touch, and at the rate since its last look will be for long.
    fn is_slow(&self, now: Duration) -> bool {
        self.behind.zip(self.backlog()).is_some_and(|((then, before), backlog)| {
            let gained = u128::from(before.saturating_sub(backlog));
            u128::from(backlog) * (now - then).as_micros() > gained * LONGEST_REPLAY.as_micros()
        })
    }

    fn ask(&self, peer: ProjectionId, wanted: Wanted) -> Option<Bytes> {
        self.supply.reach.patiently(|patience| self.supply.reach.ask(peer, wanted, patience))
    }

    /// Its own rows may be old, or rest on a snapshot that is gone. It then goes by a peer's.
    async fn learn(&mut self) -> Result<(), Cause> {
        let own = commit_in_touch(&self.projection);
        let own = own.and_then(|_| namings(&self.projection.view().latest()).ok());
        let found = own.or_else(|| {
            let peers = self.supply.reach.peers();
            let ask = |peer| postcard::from_bytes(&self.ask(peer, Wanted::Namings)?).ok();
            peers.full.into_iter().chain(peers.caches).find_map(ask)
        });
        let found = found.ok_or("no projection that is serving answers")?;
        self.known.learn(&self.projection, found).await
    }

    fn successors(&self, loan: Option<&Loan>, is_failing: bool) -> Vec<Loan> {
        let archives = self.known.archives(self.cluster);
        archives.map(|it| Loan::successors(loan, is_failing, &it.0, &it.1)).unwrap_or_default()
    }

    fn before(&self, spoiled: Loan) -> Option<Loan> {
        let (settings, registers) = self.known.archives(self.cluster)?;
        let register = &registers[settings.places.iter().position(|it| *it == spoiled.place)?];
        Some(Loan { named: register.kept().rfind(|it| *it != spoiled.named)?, ..spoiled })
    }

    /// Returns whether there was any.
    fn adopt_first(&mut self, loans: Vec<Loan>) -> Result<bool, Cause> {
        let mut outcome = Ok(false);
        for loan in loans {
            outcome = self.adopt_snapshot(&loan).map(|()| true);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    fn manifest(&mut self, snapshot: &Loan) -> Result<Vec<u8>, String> {
        self.tried.push(snapshot.encode());
        let shelf = self.supply.shelf(&snapshot.encode()).expect("it has just been encoded");
        shelf.layout().map_err(|failure| {
            if failure.is_damage {
                self.spoiled.get_or_insert_with(|| snapshot.clone());
            }
            failure.why
        })
    }

    /// Starts again from the first of these that can be read.
    fn go_back(&mut self, snapshots: &[Loan]) -> Result<(), Cause> {
        let readable = snapshots.iter().find(|it| self.manifest(it).is_ok());
        let snapshot = readable.ok_or("no peer lends its files, and no snapshot can be read")?;
        reached("cache-goes-back");
        self.projection.start_again(&mut self.effects)?;
        self.adopt_snapshot(snapshot)
    }

    fn adopt_snapshot(&mut self, loan: &Loan) -> Result<(), Cause> {
        if self.projection.store().is_adopting(&loan.encode()) {
            return Ok(());
        }
        let manifest = self.manifest(loan)?;
        self.adopt(loan, &manifest)?;
        tracing::info!(archive = loan.place, position = %loan.position(), "adopting a snapshot");
        Ok(())
    }

    fn adopt(&mut self, loan: &Loan, manifest: &[u8]) -> Result<(), Cause> {
        self.offered = loan.encode();
        Ok(self.projection.adopt(manifest, self.offered.clone(), &mut self.effects)?)
    }

    /// Takes a peer's state in place of one that is `lost`, or else to skip entries. Returns whether any lent one.
    async fn take_advance(
        &mut self,
        snapshot: &Loan,
        lost: Option<Advance>,
    ) -> Result<bool, Cause> {
        let from = lost.map_or(self.projection.view().tip().position.next(), |it| it.position);
        let mut peers = self.supply.reach.peers().full;
        // The archive has the publisher's older files too.
        peers.sort_by_key(|&peer| {
            (lost.is_some_and(|it| it.lender == peer), Some(peer) != snapshot.publisher)
        });
        let ask = |peer| Some((peer, self.ask(peer, Wanted::Advance { from })?));
        let Some((lender, manifest)) = peers.into_iter().find_map(ask) else { return Ok(false) };
        let tip = self.projection.store().published(&manifest, snapshot.encode())?.tip();
        let position = tip.position;
        if entries(&self.projection, position, position).await?.after != tip {
            Err(format!("{lender}'s history is not the log's"))?;
        }
        // Skipping entries would leave its clients' writes in doubt.
        if commit_in_touch(&self.projection).is_some() {
            _ = self.projection.read(ReadAt::AtLeast(position), LONGEST_REPLAY).await;
        }
        let advance = Some(Advance { lender, position, manifest: Hash::leaf(&manifest) });
        self.adopt(&Loan { advance, ..snapshot.clone() }, &manifest)?;
        reached("cache-takes-advance");
        tracing::info!(%lender, %position, "resting on a peer's files until the next snapshot");
        Ok(true)
    }

    /// Has the full projections make what it could move to, if it cannot stay as it is.
    async fn ask_for_successor<G: Registry>(&mut self, registry: impl Fn(&str) -> Option<G>) {
        let spoiled = self.spoiled.take();
        let Some(loan) = current(self.projection.store()) else { return };
        let failure = self.supply.shelf(&loan.encode()).and_then(|it| it.failure());
        let own = failure.as_ref().is_some_and(|it| it.is_damage).then(|| loan.clone());
        let damaged = own.or(spoiled);
        self.doubted.take_if(|_| damaged.is_none() && failure.is_none());
        // Only once, since the fault may be in this machine's way to the archive.
        if let Some(Loan { place, named, .. }) = damaged
            && self.doubted != Some(named)
            && let Some(registry) = registry(&place)
            && registry.change(|it, _| it.doubt(named)).await.is_ok()
        {
            reached("cache-doubts-snapshot");
            self.doubted = Some(named);
        }
        let Some((settings, registers)) = self.known.archives(self.cluster) else { return };
        let must_leave = failure.is_some() || !settings.places.contains(&loan.place);
        let is_old = |it: &Register| it.position() < loan.position() && it.is_idle();
        for (place, register) in settings.places.iter().zip(&registers) {
            let is_wanted = if *place == loan.place { loan.advance.is_some() } else { must_leave };
            if let Some(registry) = registry(place).filter(|_| is_wanted && is_old(register)) {
                _ = registry.change(|it, applied| is_old(it).then(|| it.request(applied))).await;
            }
        }
    }
}
