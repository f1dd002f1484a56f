//! Telling a cluster where to archive to.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use daybook_archive::{KeyId, Keyring, ReadBack, Settings, Unsafe};
use daybook_cluster::{Home, KeyFile, Membership, Peer};
use daybook_format::Position;
use daybook_node::report::{ArchiveState, Report};
use daybook_node::{Change, Control, ControlError, Survey, wrapped_for};
use tokio::runtime::Runtime;

use crate::keys::{archive_keys, backup_keys, writing_keys};
use crate::restorable::restorable;
use crate::{BackupError, Chosen, LiveLog, Restorable, Source, live, operators_keys};

/// Each has five threads on every projection.
const MAX_ARCHIVES: usize = 8;
/// It outlasts an election, or the rise of the cluster's version after the last restart.
pub(crate) const PATIENCE: Duration = Duration::from_secs(15);
pub(crate) const ROUND_GAP: Duration = Duration::from_millis(200);
/// How long `stop` reads each archive.
const READ_LIMIT: Duration = Duration::from_secs(15);

pub struct Stopped {
    /// The last entry that each archive should hold.
    pub commit: Position,
    /// What each was then found to hold, or why that is in doubt.
    pub archives: Vec<(String, Result<Restorable, String>)>,
}

pub struct Archiving {
    pub(crate) operator: Arc<Membership>,
    pub(crate) runtime: Runtime,
}

impl Archiving {
    pub fn open(home: &Home) -> Result<Self, BackupError> {
        Ok(Self { operator: Membership::load(home, Peer::Operator)?, runtime: live::runtime()? })
    }

    /// Makes these the cluster's archives, in place of any others.
    ///
    /// Only this claims a place. A node never starts an archive by itself, so a folder that is not
    /// mounted, or is not shared, shows as a problem instead of filling a local disk.
    pub fn set(&self, urls: &[PathBuf], starts_again: bool) -> Result<Chosen, BackupError> {
        if urls.len() > MAX_ARCHIVES {
            return Err(BackupError::ManyArchives(MAX_ARCHIVES));
        }
        let home = self.operator.home();
        let backups = backup_keys(home, self.operator.first_config())?;
        let (is_saved, own) = (archive_keys(home)?.is_some(), writing_keys(home)?);
        // If 0.5.0 restored this cluster, its parent's key is only in the off-site copy of this
        // file, which a new one would replace.
        let stays_unsaved = !is_saved && self.may_be_restored()?;
        let (old, commit) = self.settings()?;
        let keep_bytes = old.as_ref().and_then(|old| old.keep_bytes);
        let keys = own.clone().and(backups);
        // A file that lacks a key in use would pass for the right one in a copy of this folder.
        let is_stopped = old.as_ref().is_some_and(|old| old.places.is_empty());
        let named = old.iter().flat_map(|old| &old.key_ids);
        let mut in_use = named.take(if is_stopped { 1 } else { usize::MAX });
        let lacks_key = in_use.any(|&key| keys.ids().all(|it| it != key));
        if !is_stopped && !is_saved && lacks_key {
            return Err(BackupError::KeyElsewhere(home.key_path(Peer::Operator, KeyFile::Archive)));
        }
        if is_stopped && lacks_key {
            return Err(BackupError::KeyUnknown(home.key_path(Peer::Operator, KeyFile::Archive)));
        }
        let (names, chosen) = self.choose((urls, starts_again), old.as_ref(), &keys)?;
        if !is_saved && !stays_unsaved {
            home.save_key(Peer::Operator, KeyFile::Archive, &own.expose())?;
        }
        let new = wrapped_for(&self.operator, names, keep_bytes, &keys);
        let read_back = match old.as_ref().filter(|old| old.is_left_by(&new)) {
            Some(old) => self.read_back((old, commit), &new, &keys)?,
            None => ReadBack::default(),
        };
        let leaves_one = old.iter().flat_map(|it| &it.places).any(|it| !new.places.contains(it));
        self.commit(Change { old, new, read_back })?;
        // A cache that is stopped may rest on that one, and cannot ask without it. The places are
        // set whatever becomes of this, and `archive snapshot` asks again.
        if leaves_one && self.operator.roster().has_caches() {
            _ = self.request_snapshot();
        }
        Ok(chosen)
    }

    /// Such a cluster has retired members, and its first entry names another cluster. That entry
    /// is not fetched from an archive, which may be the very one that is failing.
    pub(crate) fn may_be_restored(&self) -> Result<bool, BackupError> {
        if self.operator.roster().retired.is_empty() {
            return Ok(false);
        }
        if self.survey().nodes.iter().filter_map(Report::log).any(|it| it.trim.floor_position > 0) {
            return Ok(true);
        }
        Ok(LiveLog::open(self.operator.home())?.founder()? != Some(self.operator.cluster()))
    }

    /// Settings with no archive. They name the keys, so that no later archive or backup gets a retired one.
    pub(crate) fn stopped(&self, key_ids: Vec<KeyId>) -> Settings {
        let mut settings = wrapped_for(&self.operator, Vec::new(), None, &Keyring::default());
        settings.key_ids = key_ids;
        settings
    }

    /// Ends archiving, once the archives hold every write that was acknowledged before this call.
    /// It waits only so long, so that a broken one can be left.
    pub fn stop(&self) -> Result<Stopped, BackupError> {
        let (old, _) = self.settings()?;
        if old.as_ref().is_some_and(|old| old.keep_bytes.is_some()) {
            return Err(Unsafe::LosesEntries.into());
        }
        if self.operator.roster().has_caches() {
            return Err(Unsafe::HasCaches.into());
        }
        let log = LiveLog::open(self.operator.home())?;
        let commit = log.commit_point()?;
        let places = old.as_ref().map(|it| it.places.clone()).unwrap_or_default();
        let reported = self.watch(PATIENCE, |archives| {
            let has_all = |it: &&ArchiveState| it.whole.archived_position >= commit.get();
            places.iter().all(|url| archives.iter().filter(has_all).any(|it| it.whole.url == *url))
        });
        let new = self.stopped(old.as_ref().map(|it| it.key_ids.clone()).unwrap_or_default());
        self.commit(Change { old, new, read_back: ReadBack::default() })?;

        // A key that cannot be read shows as a part that cannot.
        let keys = operators_keys(self.operator.home()).unwrap_or_default();
        let read = |url: &String| {
            let found =
                restorable(url, (&log, &keys), commit, READ_LIMIT).map_err(|it| it.to_string())?;
            let report = reported.iter().find(|it| it.whole.url == *url && !found.is_all_read);
            report.and_then(|it| it.whole.damage.clone()).map_or(Ok(found), Err)
        };
        let archives = places.iter().map(|url| (url.clone(), read(url))).collect();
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
        let deadline = Instant::now() + limit;
        loop {
            let archives = self.survey().archives();
            if is_done(&archives) || Instant::now() >= deadline {
                return archives;
            }
            std::thread::sleep(ROUND_GAP);
        }
    }

    pub(crate) fn survey(&self) -> Survey {
        self.runtime.block_on(Survey::take(self.operator.cluster(), &self.operator.roster()))
    }

    /// Those in force at a fresh commit point, and that point.
    pub(crate) fn settings(&self) -> Result<(Option<Settings>, Position), BackupError> {
        self.ask_in_turn(async |control| control.archives().await).map_err(BackupError::NotSet)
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
