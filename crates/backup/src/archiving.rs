//! Telling a cluster where to archive to.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use daybook_archive::{Archive, ArchiveError, Keyring, Place, blocking, claim};
use daybook_cluster::{Home, KeyFile, Membership, Peer};
use daybook_format::{ClusterVersion, Position};
use daybook_node::report::ArchiveState;
use daybook_node::{Control, ControlError, Survey, wrapped_for};
use tokio::runtime::Runtime;

use crate::keys::{archive_keys, backup_keys};
use crate::{BackupError, LiveLog, Source, live};

/// Each has two threads on every projection.
const MAX_ARCHIVES: usize = 8;
/// It outlasts an election, or the rise of the cluster's version after the last restart.
const PATIENCE: Duration = Duration::from_secs(15);
const ROUND_GAP: Duration = Duration::from_millis(200);

pub struct Stopped {
    /// The last entry that each archive should hold.
    pub commit: Position,
    pub archives: Vec<ArchiveState>,
}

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
        // A second key would be refused, and then pass for the right one in a copy of this folder.
        if saved.is_none() && !self.has_no_archive() {
            return Err(BackupError::KeyElsewhere(home.key_path(Peer::Operator, KeyFile::Archive)));
        }
        // It is on the disk before anything is encrypted with it.
        if saved.is_none() {
            home.save_key(Peer::Operator, KeyFile::Archive, &own.expose())?;
        }
        self.commit(names.clone(), &keys).map(|()| names)
    }

    /// Ends archiving, once the archives hold every write that was acknowledged before this call.
    /// It waits only so long, so that a broken one can be left.
    pub fn stop(&self) -> Result<Stopped, BackupError> {
        let commit = LiveLog::open(self.operator.home())?.commit_point()?;
        let has_all = |it: &ArchiveState| it.whole.archived_position >= commit.get();
        let archives = self.watch(PATIENCE, |archives| archives.iter().all(has_all));
        self.commit(Vec::new(), &Keyring::default())?;
        Ok(Stopped { commit, archives })
    }

    /// The archives once `is_done`, or as they are after `limit`.
    fn watch(
        &self,
        limit: Duration,
        is_done: impl Fn(&[ArchiveState]) -> bool,
    ) -> Vec<ArchiveState> {
        let (deadline, roster) = (Instant::now() + limit, self.operator.roster());
        loop {
            let survey = self.runtime.block_on(Survey::take(self.operator.cluster(), &roster));
            let archives = survey.archives();
            if is_done(&archives) || Instant::now() >= deadline {
                return archives;
            }
            std::thread::sleep(ROUND_GAP);
        }
    }

    /// The projections take a moment to notice a `stop`.
    fn has_no_archive(&self) -> bool {
        self.watch(PATIENCE, <[_]>::is_empty).is_empty()
    }

    /// A place may hold this cluster's earlier archive or backup, if that is encrypted with these keys.
    fn check_contents(&self, place: Place, keys: &Keyring) -> Result<(), BackupError> {
        let name = place.to_string();
        let archive = match Archive::open(place, keys.clone()) {
            Ok(archive) if archive.cluster() == self.operator.cluster() => archive,
            // Claiming it names the other cluster, or the damage.
            Ok(_) | Err(ArchiveError::Empty(_) | ArchiveError::Damaged { .. }) => return Ok(()),
            Err(error) => return Err(error.into()),
        };
        // Either end tells, so damage to one hides nothing. The projections mend that.
        let last = archive.last().and_then(|last| archive.holding(last.after.position));
        for part in [last, archive.load(Position::ORIGIN)] {
            use ArchiveError::{Cold, Damaged, Empty};
            match part {
                Ok(part) if part.header.has_plain_parts() => {
                    return Err(BackupError::PlainBackup(name));
                }
                Ok(_) | Err(Empty(_) | Damaged { .. } | Cold(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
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
