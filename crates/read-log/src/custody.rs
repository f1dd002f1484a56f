//! Which folder may hold records that the log lacks, so that none is lost in silence.
//!
//! The log has a *claim* for each projection, which names its folder. No answer relies on a folder
//! before that folder's claim has committed. Whoever finds that a claimed folder is gone, older or
//! damaged commits a gap, in the entry that replaces the claim.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use daybook_catalog::{Catalog, CatalogCache, ReadLogMode, spaces};
use daybook_disk::Disk;
use daybook_evidence::read_log::{Kind, Name};
use daybook_format::{ClusterVersion, Position, Timestamp};
use daybook_projection::{Config, Projection, Transaction};
use daybook_runtime::{sleep, spawn_blocking, timeout};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError};
use daybook_write::write_error;

use crate::boot::Restart;
use crate::entries::has_version;
use crate::gap::{self, add_gaps_of_restores};
use crate::keepsake::{Keepsake, KeepsakeFile, numbers};
use crate::{Outlive, ReadLog, Start, transact, wall_clock};

/// A copy of a folder is told from the folder itself once it is this old.
const RENEWAL_GAP: Duration = Duration::from_secs(10);
/// How soon an idle projection sees that a role has been given a weaker mode.
const IDLE_GAP: Duration = Duration::from_secs(1);
/// How far a projection's clock may be from the log's.
const CLOCK_MARGIN_MICROS: i64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Custody {
    Untaken,
    /// Answers may rely on the folder.
    Held,
    Ended,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Claim {
    folder: u64,
    age: u64,
    /// Every earlier record of this projection has committed, or is in a gap.
    since: Timestamp,
}

#[derive(Clone, Copy)]
enum Loss {
    Folder,
    Damage,
    Power,
    /// No sign of [`Loss::Unkept`] could have lasted.
    Container,
    Removal,
    Unkept,
    /// The same, by a folder that no answer has relied on.
    UnkeptBeforeClaim,
}

/// A projection that loses its place `now` may be cut off, and answer until it is no longer fresh.
fn last_answer(now: Timestamp) -> Timestamp {
    Timestamp(now.0 + Config::FRESHNESS.as_micros() as i64 + CLOCK_MARGIN_MICROS)
}

/// After every batch's key.
fn key_of(projection: &str) -> Vec<u8> {
    [&spaces::READ_LOG.prefix()[..], &[0xff], projection.as_bytes()].concat()
}

/// Call before anything else changes a folder that a release before 0.4.0 has used.
pub fn adopt_folder(disk: Arc<dyn Disk>) {
    KeepsakeFile::open(disk, true);
}

/// For the entry that upgrades a log from before there were claims. Any of these projections may
/// hold records, so whoever finds that its folder is gone must commit a gap.
pub fn claim_earlier_folders(txn: &mut Transaction, projections: &[String]) -> Result<()> {
    projections.iter().try_for_each(|name| Claim::EARLIER.write(txn, name))
}

impl Claim {
    /// Stands for whatever folder a release before 0.4.0 used.
    const EARLIER: Self = Self { folder: 0, age: 0, since: Timestamp(0) };

    fn read(txn: &Transaction, projection: &str) -> Result<Option<Self>> {
        let Some(found) = txn.get(&key_of(projection))? else { return Ok(None) };
        let invalid = || SqlError::internal("the read log has an invalid claim");
        let [folder, age, since] = numbers(&found.value).ok_or_else(invalid)?;
        Ok(Some(Self { folder, age, since: Timestamp(since as i64) }))
    }

    fn bytes(self) -> Vec<u8> {
        [self.folder, self.age, self.since.0 as u64].map(u64::to_be_bytes).concat()
    }

    fn write(self, txn: &mut Transaction, projection: &str) -> Result<()> {
        txn.put(key_of(projection), self.bytes()).map_err(write_error)
    }

    fn delete(self, txn: &mut Transaction, projection: &str) -> Result<()> {
        txn.delete(key_of(projection), self.bytes()).map_err(write_error)
    }
}

impl ReadLog {
    /// Returns once the log has this folder's claim, and a gap for whatever has been lost.
    pub async fn take_custody(&self, projection: &Projection) {
        let Some(file) = &self.keepsake else { return };
        if *self.custody.borrow() != Custody::Untaken {
            return;
        }
        let (Keepsake { folder, age, boot }, now) = (file.found, wall_clock());
        let restart = self.boot.since(boot);
        let is_torn = self.queue.lock().inherited.iter().any(|file| !file.is_whole);
        let may_have_lost_power = matches!(restart, Restart::OfMachine | Restart::AfterStop);
        let has_lost_batch = self.queue.lock().inherited.iter().any(|file| file.has_lost_batch);
        transact(projection, Start::Fresh, |txn| {
            self.note_version(txn.snapshot());
            add_gaps_of_restores(txn, now)?;
            let own = Claim { folder, age, since: now };
            let claim = Claim::read(txn, &self.name)?;
            let Some(claim) = claim.filter(|claim| *claim != Claim::EARLIER) else {
                let since = Claim::EARLIER.since;
                // Files from before 0.4.0 have stale bytes, so they are not expected to be whole.
                if has_lost_batch {
                    self.add_gap(txn, &self.name, Loss::Damage, (since, now))?;
                } else if claim.is_some() && age == 0 {
                    self.add_gap(txn, &self.name, Loss::Folder, (since, last_answer(now)))?;
                } else if self.has_found_unkept {
                    self.add_gap(txn, &self.name, Loss::UnkeptBeforeClaim, (since, now))?;
                }
                return own.write(txn, &self.name);
            };
            if claim.folder == folder && claim.since == now {
                // An earlier try has committed.
                Ok(())
            } else if claim.folder != folder {
                self.add_gap(txn, &self.name, Loss::Folder, (claim.since, last_answer(now)))?;
                own.write(txn, &self.name)
            } else if claim.age > age {
                self.add_gap(txn, &self.name, Loss::Folder, (claim.since, now))?;
                own.write(txn, &self.name)
            } else if self.has_found_damage || is_torn && !may_have_lost_power {
                self.add_gap(txn, &self.name, Loss::Damage, (claim.since, now))
            } else if restart == Restart::OfMachine || is_torn {
                self.add_gap(txn, &self.name, Loss::Power, (claim.since, now))
            } else if self.has_found_unkept {
                self.add_gap(txn, &self.name, Loss::Unkept, (claim.since, now))
            } else if restart == Restart::OfContainer {
                self.add_gap(txn, &self.name, Loss::Container, (claim.since, now))
            } else {
                Ok(())
            }
        })
        .await;
        self.custody.send_if_modified(|custody| {
            let is_untaken = *custody == Custody::Untaken;
            *custody = if is_untaken { Custody::Held } else { *custody };
            is_untaken
        });
    }

    /// Returns once [`ReadLog::take_custody`] has, or never needs to.
    pub async fn wait_for_custody(&self) {
        _ = self.custody.subscribe().wait_for(|custody| *custody != Custody::Untaken).await;
    }

    /// From now on, every answer waits for its record's commit.
    pub fn end_custody(&self) {
        self.custody.send_replace(Custody::Ended);
    }

    /// Ends custody, and returns once a power cut could lose nothing.
    pub async fn close(&self) {
        let was_taken = self.custody.send_replace(Custody::Ended) != Custody::Untaken;
        let newest = self.queue.lock().newest;
        self.spool.iter().for_each(|spool| spool.start_saving(Outlive::PowerCut));
        self.wait_until_safe(newest, Outlive::PowerCut).await;
        // Until custody is taken, the file is the only sign of an earlier power cut.
        if let Some(file) = self.keepsake.clone().filter(|_| was_taken) {
            _ = spawn_blocking(move || file.renew(|| 0)).await;
        }
    }

    /// Ends custody, commits every record, and tells the log that this folder is no longer needed.
    pub async fn give_up_custody(&self, projection: &Projection) {
        self.wait_for_custody().await;
        self.end_custody();
        self.flush().await;
        transact(projection, Start::Fresh, |txn| {
            Claim::read(txn, &self.name)?.map_or(Ok(()), |claim| claim.delete(txn, &self.name))
        })
        .await;
    }

    /// Commits a gap for a removed projection, unless it gave up its custody.
    pub async fn account_for(&self, projection: &Projection, removed: &str) {
        let now = wall_clock();
        transact(projection, Start::Fresh, |txn| {
            let Some(claim) = Claim::read(txn, removed)? else { return Ok(()) };
            self.add_gap(txn, removed, Loss::Removal, (claim.since, last_answer(now)))?;
            claim.delete(txn, removed)
        })
        .await;
    }

    /// Makes the folder older for as long as batches wait or commit, or reads may come to rely on it. An
    /// idle folder must age too, or its copy would pass for it after a read that never committed.
    pub(crate) async fn keep_renewing(&self, projection: &Projection, catalogs: &CatalogCache) {
        let Some(file) = &self.keepsake else { return };
        let mut commits = self.commits.subscribe();
        let is_at_risk = || {
            let today = catalogs.of(&projection.view().latest());
            !self.queue.lock().batches.is_empty()
                || self.may_rely_on_folder() && today.is_ok_and(|today| has_role(&today, WEAKER))
        };
        loop {
            let is_seventh =
                has_version(&projection.view().latest(), ClusterVersion::SEVENTH).unwrap_or(false);
            let (file, custody, boot) =
                (Arc::clone(file), self.custody.subscribe(), self.boot.number(is_seventh));
            let renew = move || {
                let is_held = || *custody.borrow() == Custody::Held;
                file.renew(|| if is_held() { boot } else { file.saved().boot });
            };
            _ = spawn_blocking(renew).await;
            self.note_version(&projection.view().latest());
            if is_at_risk() {
                self.is_claim_due.store(true, SeqCst);
                self.has_work.notify_one();
            }
            sleep(RENEWAL_GAP - IDLE_GAP).await;
            while timeout(IDLE_GAP, commits.changed()).await.is_err() && !is_at_risk() {}
        }
    }

    /// Brings the claim up to date, unless it is. Every record from before `since` has committed.
    pub(crate) fn renew_claim(&self, txn: &mut Transaction, since: Timestamp) -> Result<bool> {
        let Some(file) = &self.keepsake else { return Ok(false) };
        let Keepsake { folder, age, .. } = file.saved();
        match Claim::read(txn, &self.name)? {
            Some(claim) if claim.folder == folder && claim.age < age => {
                Claim { folder, age, since }.write(txn, &self.name).map(|()| true)
            }
            _ => Ok(false),
        }
    }

    fn add_gap(
        &self,
        txn: &mut Transaction,
        projection: &str,
        loss: Loss,
        (from, until): (Timestamp, Timestamp),
    ) -> Result<()> {
        let (at_risk, cause): (&[_], _) = match loss {
            Loss::Folder => (WEAKER, "its data folder was lost, or replaced by an older one"),
            Loss::Damage => (WEAKER, "a file of records was damaged or missing"),
            Loss::Removal => (WEAKER, "it was removed before it had committed its records"),
            Loss::Power => (&[ReadLogMode::Batched], "its machine lost power"),
            Loss::Container => {
                (&[ReadLogMode::Batched], "it lost its marker folder without a clean stop")
            }
            // A failed sync may drop what was only written.
            Loss::Unkept => (&[ReadLogMode::Batched], "its disk failed to keep them"),
            Loss::UnkeptBeforeClaim => (&[], "its disk failed to keep them"),
        };
        // That projection's clock may have been fast. The log's own time for the claim was not.
        let from = match txn.get(&key_of(projection))? {
            Some(claim) => {
                let log = txn.snapshot();
                from.min(log.stamp(claim.position.max(log.horizon()))?.time)
            }
            None => from,
        };
        // Before there were claims, `synced` was the default.
        let has_reads = !at_risk.is_empty()
            && (from == Claim::EARLIER.since || had_role(txn.snapshot(), at_risk, from)?);
        let (kind, what) = match has_reads {
            true => (Kind::Gap, "reads"),
            false => (Kind::GapInLogins, "logins and refusals"),
        };
        let statement = &format!("records of {what} may be missing: {cause}");
        tracing::warn!(projection, "{statement}");
        // The same on every try, and unlike that of any other gap or batch.
        let process = self.process ^ u64::from(crc32fast::hash(projection.as_bytes()));
        let name = Name { projection, process, sequence: 0 };
        let ends = gap::ends(name, (kind, statement), (from, until));
        ends.into_iter().try_for_each(|(key, value)| txn.put(key, value).map_err(write_error))
    }
}

/// The modes whose answers rely on a folder.
const WEAKER: &[ReadLogMode] = &[ReadLogMode::Batched, ReadLogMode::Synced];

fn has_role(catalog: &Catalog, modes: &[ReadLogMode]) -> bool {
    catalog.roles().any(|role| modes.contains(&role.read_log_mode()))
}

/// Whether any role may have had one of these modes since that time.
fn had_role(today: &Snapshot, modes: &[ReadLogMode], since: Timestamp) -> Result<bool> {
    let (catalogs, horizon) = (CatalogCache::default(), today.horizon());
    let mut position = today.position();
    loop {
        let catalog = catalogs.of(&today.snapshot_at(position)?)?;
        if has_role(&catalog, modes) {
            return Ok(true);
        }
        let first = catalog.version().max(horizon);
        if first <= Position::ORIGIN.next()
            || today.stamp(first)?.time.0 + CLOCK_MARGIN_MICROS < since.0
        {
            return Ok(false);
        }
        if first == horizon {
            return Ok(true);
        }
        position = first.previous();
    }
}
