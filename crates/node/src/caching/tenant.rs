//! Moving from snapshot to snapshot, and holding those that are still being read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use daybook_archive::snapshot::{Loan, Register, Registry, hold};
use daybook_archive::{Settings, blocking};
use daybook_format::protocol::{Answer, OWN_WAIT_LIMIT, Query};
use daybook_format::{Entry, KeyRange, Position};
use daybook_projection::Wanted;
use daybook_store::{Reader, StoreError};
use rand::seq::SliceRandom;

use super::{Cache, current};
use crate::archiver::{InLog, Surroundings, agreed_time};
use crate::process::{Priority, spawn_worker};
use crate::projection_driver::send;
use crate::survey::Cause;

/// While it has no snapshot, and then once it has.
const FIRST_GAP: Duration = Duration::from_millis(50);
const LOOK_GAP: Duration = Duration::from_millis(500);

/// The positions of the entries that last wrote the archives' settings and registers.
pub fn namings(rows: &dyn Reader) -> Result<Vec<Position>, StoreError> {
    let mut positions = Vec::from_iter(rows.get(Settings::KEY)?.map(|it| it.position));
    let mut registers = rows.scan(&KeyRange::prefixed(Register::KEY_PREFIX))?;
    while let Some(register) = registers.next()? {
        positions.push(register.position);
    }
    positions.sort();
    positions.dedup();
    Ok(positions)
}

/// Leases have a thread of their own, which never waits for an archive.
pub fn start(cache: Cache, around: Arc<Surroundings>) {
    let mut tenant = Tenant { cache, around: around.clone(), known: Known::default() };
    spawn_worker("adopt", Priority::Normal, move || tenant.run());
    spawn_worker("lease", Priority::Normal, move || {
        loop {
            let labels = around.projection.store().labels_in_use();
            for loan in labels.iter().filter_map(|it| Loan::decode(it)) {
                let Some(registry) = registry(&around, &loan.place) else { break };
                if let Err(error) =
                    blocking(hold(&registry, loan.named, around.projection.config().id))
                {
                    tracing::debug!(%error, "a snapshot's lease was not renewed");
                }
            }
            sleep(LOOK_GAP);
        }
    });
}

fn registry<'a>(around: &'a Surroundings, place: &'a str) -> Option<InLog<'a>> {
    let begun_at = around.commit().and_then(|_| agreed_time(&around.projection))?;
    Some(InLog { around, place, begun_at })
}

/// What the log says about the archives.
#[derive(Default)]
struct Known {
    /// The entries that were read last.
    read: Vec<Position>,
    /// Each key's latest value among all that were ever read, so a peer that lags takes nothing back.
    values: BTreeMap<Vec<u8>, (Position, Vec<u8>)>,
}

struct Tenant {
    cache: Cache,
    around: Arc<Surroundings>,
    known: Known,
}

impl Tenant {
    fn run(&mut self) {
        let store = self.around.projection.store().clone();
        loop {
            let problem = self.step().err().map(|it| it.to_string());
            let before = std::mem::replace(&mut *self.cache.unadopted.lock(), problem.clone());
            if let Some(problem) = problem.filter(|_| before.is_none()) {
                tracing::info!(problem, "waiting for a snapshot");
            }
            self.cache.supply.keep_only(&store.labels_in_use());
            sleep(if store.label().is_some() { LOOK_GAP } else { FIRST_GAP });
        }
    }

    /// Its own rows may be old, or rest on a snapshot that is gone. It then goes by a peer's.
    fn namings(&self) -> Option<Vec<Position>> {
        let (projection, lending) = (&self.around.projection, &self.cache.supply.lending);
        let own = self.around.commit().and_then(|_| namings(&projection.view().latest()).ok());
        own.or_else(|| {
            let mut peers = lending.peers();
            peers.shuffle(&mut rand::rng());
            let ask = |peer| postcard::from_bytes(&lending.ask(peer, Wanted::Namings)?).ok();
            peers.into_iter().find_map(ask)
        })
    }

    /// Only the log's word counts. A peer says no more than where to look.
    fn learn(&mut self) -> Result<(), Cause> {
        let positions = self.namings().ok_or("no projection that is serving answers")?;
        for &last in positions.iter().filter(|it| !self.known.read.contains(it)) {
            let query = Query::Entries { after: last.previous(), last };
            let asking = self.around.projection.ask_log(query, OWN_WAIT_LIMIT);
            let Answer::Entries(stretch) = self.around.runtime.block_on(asking)? else {
                Err("a log replica answered another question")?
            };
            for entry in stretch.entries.entries() {
                for write in Entry::decode(entry?)?.body.writes() {
                    let known = self.known.values.entry(write.key.into()).or_default();
                    if known.0 < last {
                        *known = (last, write.value.into());
                    }
                }
            }
        }
        self.known.read = positions;
        Ok(())
    }

    fn archives(&self) -> Option<(Settings, Vec<Register>)> {
        let cluster = self.around.membership.cluster();
        let value = |key: &[u8]| self.known.values.get(key).map(|it| &it.1[..]);
        let settings = Settings::decode(value(Settings::KEY)?, cluster)?;
        let registers = settings.places.iter().map(|place| {
            let found = value(&Register::key(place)).and_then(|it| Register::decode(it, cluster));
            found.unwrap_or_else(|| Register::new(cluster, place))
        });
        Some((settings.clone(), registers.collect()))
    }

    fn step(&mut self) -> Result<(), Cause> {
        let loan = current(self.around.projection.store());
        let shelf = loan.as_ref().and_then(|it| self.cache.supply.shelf(&it.encode()));
        // A member that was given a new key and kept its disk starts again.
        let (loan, shelf) = loan.zip(shelf.filter(|it| it.has_keys())).unzip();
        let is_unread = shelf.inspect(|it| it.probe()).is_some_and(|it| it.problem().is_some());
        self.learn()?;
        let (settings, registers) = self.archives().ok_or("the cluster has no archive")?;
        let successors =
            |is_failing| Loan::successors(loan.as_ref(), is_failing, &settings, &registers);
        let outcome = self.adopt_first(successors(is_unread));
        let outcome = outcome.or_else(|_| self.adopt_first(successors(true)));
        match &loan {
            Some(loan) if is_unread || !settings.places.contains(&loan.place) => {
                self.ask_for_successor(loan, &settings, &registers);
            }
            None if matches!(outcome, Ok(false)) => Err("no archive has a snapshot yet")?,
            _ => {}
        }
        outcome.map(drop)
    }

    /// Returns whether there was any.
    fn adopt_first(&self, loans: Vec<Loan>) -> Result<bool, Cause> {
        let mut outcome = Ok(false);
        for loan in loans {
            outcome = self.adopt(&loan).map(|()| true);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    fn adopt(&self, loan: &Loan) -> Result<(), Cause> {
        let (label, Surroundings { projection, network, .. }) = (loan.encode(), &*self.around);
        if projection.store().is_adopting(&label) {
            return Ok(());
        }
        let shelf = self.cache.supply.shelf(&label).expect("it has just been encoded");
        let mut effects = Vec::new();
        let adopted = projection.adopt(&shelf.open()?.manifest().layout, label, &mut effects);
        send(network, &mut effects);
        adopted?;
        tracing::info!(archive = loan.place, position = %loan.position(), "adopting a snapshot");
        Ok(())
    }

    /// It never goes back, so another archive can take over only with a snapshot that is no older.
    fn ask_for_successor(&self, loan: &Loan, settings: &Settings, registers: &[Register]) {
        let is_old = |it: &Register| it.position() < loan.position() && it.is_idle();
        let others = settings.places.iter().zip(registers).filter(|it| *it.0 != loan.place);
        for registry in
            others.filter(|it| is_old(it.1)).filter_map(|it| registry(&self.around, it.0))
        {
            _ = blocking(registry.change(|it, applied| is_old(it).then(|| it.request(applied))));
        }
    }
}
