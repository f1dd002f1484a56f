//! Telling a cluster where to archive to.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use daybook_archive::{
    Archive, ArchiveError, Keyring, Place, ReadBack, Settings, Site, Unsafe, blocking, claim,
};
use daybook_cluster::{Home, KeyFile, Membership, Peer};
use daybook_format::{ClusterVersion, Position};
use daybook_node::report::ArchiveState;
use daybook_node::{Change, Control, ControlError, Survey, wrapped_for};
use tokio::runtime::Runtime;

use crate::keys::{archive_keys, backup_keys};
use crate::{BackupError, LiveLog, Source, live};

/// Each has three threads on every projection.
const MAX_ARCHIVES: usize = 8;
/// It outlasts an election, or the rise of the cluster's version after the last restart.
pub(crate) const PATIENCE: Duration = Duration::from_secs(15);
pub(crate) const ROUND_GAP: Duration = Duration::from_millis(200);

pub struct Stopped {
    /// The last entry that each archive should hold.
    pub commit: Position,
    pub archives: Vec<ArchiveState>,
}

pub struct Chosen {
    /// The full names of the archives that were found in order, or begun.
    pub working: Vec<String>,
    /// Those that were not, and stay because log replicas have left entries to them.
    pub failing: Vec<(String, BackupError)>,
}

pub struct Archiving {
    pub(crate) operator: Arc<Membership>,
    pub(crate) runtime: Runtime,
}

/// The archive that `url` names, if it is listed. It keeps that name, wherever that has come to lead.
fn listed_name(settings: &Settings, url: &Path) -> Option<String> {
    let full = std::path::absolute(url).ok()?;
    let is_it = |name: &&String| [url, &full].contains(&Path::new(name));
    settings.places.iter().find(is_it).cloned()
}

impl Archiving {
    pub fn open(home: &Home) -> Result<Self, BackupError> {
        Ok(Self { operator: Membership::load(home, Peer::Operator)?, runtime: live::runtime()? })
    }

    /// Makes these the cluster's archives, in place of any others.
    ///
    /// Only this claims a place. A node never starts an archive by itself, so a folder that is not
    /// mounted, or is not shared, shows as a problem instead of filling a local disk.
    pub fn set(&self, urls: &[PathBuf]) -> Result<Chosen, BackupError> {
        if urls.len() > MAX_ARCHIVES {
            return Err(BackupError::ManyArchives(MAX_ARCHIVES));
        }
        let home = self.operator.home();
        let backups = backup_keys(home, self.operator.first_config())?;
        self.ask_in_turn(async |control| {
            let version = control.cluster_version();
            let refusal = format!("it is at cluster version {version}; upgrade every node first");
            (version >= ClusterVersion::SIXTH).then_some(()).ok_or(ControlError::Refused(refusal))
        })
        .map_err(BackupError::NotSet)?;
        let (old, commit) = self.settings()?;
        let keep_bytes = old.as_ref().and_then(|old| old.keep_bytes);
        let saved = archive_keys(home)?;
        let own = saved.clone().unwrap_or_else(Keyring::generate);
        let keys = own.clone().and(backups);
        let (names, chosen) = self.choose(urls, old.as_ref(), &keys)?;
        // A second key would be refused, and then pass for the right one in a copy of this folder.
        if saved.is_none() && old.as_ref().is_some_and(|old| !old.places.is_empty()) {
            return Err(BackupError::KeyElsewhere(home.key_path(Peer::Operator, KeyFile::Archive)));
        }
        // It is on the disk before anything is encrypted with it.
        if saved.is_none() {
            home.save_key(Peer::Operator, KeyFile::Archive, &own.expose())?;
        }
        let new = wrapped_for(&self.operator, names, keep_bytes, &keys);
        let read_back = match old.as_ref().filter(|old| old.is_left_by(&new)) {
            Some(old) => self.read_back((old, commit), &new, &keys)?,
            None => ReadBack::default(),
        };
        self.commit(Change { old, new, read_back })?;
        Ok(chosen)
    }

    /// Claims each place. Returns all their names too, in order.
    ///
    /// An archive that log replicas have left entries to may stay whatever is wrong with it, since
    /// it cannot be left until its successor has been added.
    fn choose(
        &self,
        urls: &[PathBuf],
        old: Option<&Settings>,
        keys: &Keyring,
    ) -> Result<(Vec<String>, Chosen), BackupError> {
        let is_relied_on = |name: &String| {
            old.is_some_and(|it| it.keep_bytes.is_some() && it.places.contains(name))
        };
        let (mut names, mut working, mut failing) = (Vec::new(), Vec::new(), Vec::new());
        for url in urls {
            let (name, mut problem) =
                match (old.and_then(|old| listed_name(old, url)), self.claim(url, keys)) {
                    (Some(name), Err(error)) if is_relied_on(&name) => (name, Some(error)),
                    (listed, claimed) => (listed.unwrap_or(claimed?), None),
                };
            if names.contains(&name) {
                return Err(BackupError::SameArchive(name));
            }
            let is_claimed = problem.is_none();
            for other in working.iter().filter(|_| is_claimed) {
                match Site::check_apart(&[other, &name]) {
                    Err(error) if is_relied_on(other) && is_relied_on(&name) => {
                        problem = Some(error.into());
                    }
                    checked => checked?,
                }
            }
            names.push(name.clone());
            match problem {
                Some(error) => failing.push((name, error)),
                None => working.push(name),
            }
        }
        Ok((names, Chosen { working, failing }))
    }

    /// Returns the place's full name.
    fn claim(&self, url: &Path, keys: &Keyring) -> Result<String, BackupError> {
        let place = Place::create(url)?;
        self.check_contents(Place::open(url)?, keys)?;
        blocking(claim(&place, self.operator.cluster(), false))?;
        Ok(place.full_name()?)
    }

    /// Ends archiving, once the archives hold every write that was acknowledged before this call.
    /// It waits only so long, so that a broken one can be left.
    pub fn stop(&self) -> Result<Stopped, BackupError> {
        let (old, _) = self.settings()?;
        if old.as_ref().is_some_and(|old| old.keep_bytes.is_some()) {
            return Err(Unsafe::LosesEntries.into());
        }
        if self.operator.roster().has_caches() {
            return Err(BackupError::HasCaches);
        }
        let commit = LiveLog::open(self.operator.home())?.commit_point()?;
        let has_all = |it: &ArchiveState| it.whole.archived_position >= commit.get();
        let archives = self.watch(PATIENCE, |archives| archives.iter().all(has_all));
        let new = wrapped_for(&self.operator, Vec::new(), None, &Keyring::default());
        self.commit(Change { old, new, read_back: ReadBack::default() })?;
        Ok(Stopped { commit, archives })
    }

    /// Asks for a snapshot in each archive. Returns the position that they will have at least, which
    /// covers every write that was acknowledged before this call.
    pub fn request_snapshot(&self) -> Result<Position, BackupError> {
        if self.operator.roster().projections().count() < 2 {
            return Err(BackupError::NoConfirmer);
        }
        let asked = self.ask_in_turn(async |control| control.request_snapshot().await);
        asked.map_err(BackupError::NotRequested)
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

    /// Those in force at a fresh commit point, and that point.
    pub(crate) fn settings(&self) -> Result<(Option<Settings>, Position), BackupError> {
        self.ask_in_turn(async |control| control.archives().await).map_err(BackupError::NotSet)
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

    pub(crate) fn commit(&self, change: Change) -> Result<(), BackupError> {
        self.ask_in_turn(async |control| control.set_archives(change.clone()).await)
            .map_err(BackupError::NotSet)
    }

    /// An error has each projection's reason.
    fn ask_in_turn<T>(
        &self,
        ask: impl AsyncFn(&mut Control) -> Result<T, ControlError>,
    ) -> Result<T, String> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let mut reasons = Vec::new();
            for name in self.operator.roster().projections().map(Peer::Projection) {
                let asking =
                    async { ask(&mut Control::connect(&self.operator, name).await?).await };
                match self.runtime.block_on(asking) {
                    Ok(answer) => return Ok(answer),
                    Err(error) => reasons.push(format!("{name}: {error}")),
                }
            }
            if Instant::now() >= deadline {
                return Err(reasons.join("; "));
            }
            std::thread::sleep(ROUND_GAP);
        }
    }
}
