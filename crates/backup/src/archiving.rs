//! Telling a cluster where to archive to.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use daybook_archive::{Archive, ArchiveError, Keyring, Place, blocking, claim};
use daybook_cluster::{Home, KeyFile, Membership, Peer};
use daybook_format::ClusterVersion;
use daybook_node::{Control, ControlError, wrapped_for};
use tokio::runtime::Runtime;

use crate::keys::{archive_keys, backup_keys};
use crate::{BackupError, live};

/// Each has two threads on every projection.
const MAX_ARCHIVES: usize = 8;
/// It outlasts an election, or the rise of the cluster's version after the last restart.
const PATIENCE: Duration = Duration::from_secs(15);
const ROUND_GAP: Duration = Duration::from_millis(200);

pub struct Archiving {
    operator: Arc<Membership>,
    runtime: Runtime,
}

impl Archiving {
    pub fn open(home: &Home) -> Result<Self, BackupError> {
        Ok(Self { operator: Membership::load(home, Peer::Operator)?, runtime: live::runtime()? })
    }

    /// Makes these the cluster's archives, in place of any others. Returns their full names.
    ///
    /// Only this claims a place. A node never starts an archive by itself, so a folder that is not
    /// mounted, or is not shared, shows as a problem instead of filling a local disk.
    pub fn set(&self, urls: &[PathBuf]) -> Result<Vec<String>, BackupError> {
        if urls.len() > MAX_ARCHIVES {
            return Err(BackupError::ManyArchives(MAX_ARCHIVES));
        }
        let (home, mut names) = (self.operator.home(), Vec::new());
        let backups = backup_keys(home, self.operator.first_config())?;
        self.ask_in_turn(async |control| {
            let version = control.cluster_version();
            let refusal = format!("it is at cluster version {version}; upgrade every node first");
            (version >= ClusterVersion::SIXTH).then_some(()).ok_or(ControlError::Refused(refusal))
        })?;
        let saved = archive_keys(home)?;
        let own = saved.clone().unwrap_or_else(Keyring::generate);
        let keys = own.clone().and(backups);
        for url in urls {
            let place = Place::create(url)?;
            let name = place.full_name()?;
            if names.contains(&name) {
                return Err(BackupError::SameArchive(name));
            }
            self.check_contents(Place::open(url)?, &keys)?;
            blocking(claim(&place, self.operator.cluster(), false))?;
            names.push(name);
        }
        // It is on the disk before anything is encrypted with it.
        if saved.is_none() {
            home.save_key(Peer::Operator, KeyFile::Archive, &own.expose())?;
        }
        self.commit(names.clone(), &keys).map(|()| names)
    }

    /// Ends archiving. What has been archived stays where it is.
    pub fn stop(&self) -> Result<(), BackupError> {
        self.commit(Vec::new(), &Keyring::default())
    }

    /// A place may hold this cluster's earlier archive or backup, if that is encrypted with these keys.
    fn check_contents(&self, place: Place, keys: &Keyring) -> Result<(), BackupError> {
        let name = place.to_string();
        let found = Archive::open(place, keys.clone())
            .and_then(|archive| Ok((archive.cluster(), archive.last()?, archive)));
        match found {
            // Claiming it names the other cluster, and the projections mend what is damaged.
            Err(ArchiveError::Empty(_) | ArchiveError::Damaged { .. }) => Ok(()),
            Ok((cluster, ..)) if cluster != self.operator.cluster() => Ok(()),
            Ok((_, last, _)) if last.has_plain_parts() => Err(BackupError::PlainBackup(name)),
            Ok((_, last, archive)) => Ok(archive.holding(last.after.position).map(drop)?),
            Err(error) => Err(error.into()),
        }
    }

    fn commit(&self, places: Vec<String>, keys: &Keyring) -> Result<(), BackupError> {
        let settings = wrapped_for(&self.operator, places, keys);
        self.ask_in_turn(async |control| control.set_archives(settings.clone()).await)
    }

    fn ask_in_turn(
        &self,
        ask: impl AsyncFn(&mut Control) -> Result<(), ControlError>,
    ) -> Result<(), BackupError> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let mut reasons = Vec::new();
            for name in self.operator.roster().projections().map(Peer::Projection) {
                let asking =
                    async { ask(&mut Control::connect(&self.operator, name).await?).await };
                match self.runtime.block_on(asking) {
                    Ok(()) => return Ok(()),
                    Err(error) => reasons.push(format!("{name}: {error}")),
                }
            }
            if Instant::now() >= deadline {
                return Err(BackupError::NotSet(reasons.join("; ")));
            }
            std::thread::sleep(ROUND_GAP);
        }
    }
}
