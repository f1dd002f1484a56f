//! A real cluster, as the commands that destroy expired records reach it.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use daybook_archive::{ArchiveError, Keyring, Log, Place, Settings};
use daybook_cluster::{Home, Peer};
use daybook_destruction::{Cluster, DestroyError, Members, Progress, State};
use daybook_disk::{Disk, RealDisk};
use daybook_format::{ProjectionId, Timestamp};
use daybook_node::{Control, ControlError};

use crate::{Archiving, BackupError, LiveLog, operators_keys};

/// Its methods block, so run a command with [`daybook_archive::blocking`].
pub struct Destroying {
    archiving: Archiving,
    log: LiveLog,
    scratch: Scratch,
    progress: Box<Progress>,
}

/// A replay holds the very records that are to go. So its folder always has the same name, and
/// whatever a killed command has left there is removed by the next.
struct Scratch {
    folder: PathBuf,
    lent: AtomicU32,
    /// Keeps a second command out.
    _lock: fs::File,
}

impl Scratch {
    fn take(parent: &Path) -> std::io::Result<Self> {
        // `daybook up` has the lock on the folder itself.
        let lock = fs::File::create(parent.join("destroy.lock"))?;
        lock.try_lock()
            .map_err(|_| std::io::Error::other("another `daybook destroy` is using it"))?;
        let scratch = Self { folder: parent.join("destroy-scratch"), lent: 0.into(), _lock: lock };
        scratch.remove().map(|()| scratch)
    }

    fn remove(&self) -> std::io::Result<()> {
        if self.folder.try_exists()? { fs::remove_dir_all(&self.folder) } else { Ok(()) }
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        _ = self.remove();
    }
}

fn stopped(cause: impl ToString) -> DestroyError {
    DestroyError::Stopped(cause.to_string())
}

impl Destroying {
    /// Replays keep their rows in a folder under `scratch`.
    pub fn open(home: &Home, scratch: &Path, progress: Box<Progress>) -> Result<Self, BackupError> {
        let taken =
            Scratch::take(scratch).map_err(ArchiveError::failed("use", scratch.display()))?;
        Ok(Self {
            archiving: Archiving::open(home)?,
            log: LiveLog::open(home)?,
            scratch: taken,
            progress,
        })
    }

    fn home(&self) -> &Home {
        self.archiving.operator.home()
    }

    fn ask<T>(
        &self,
        member: Peer,
        ask: impl AsyncFnOnce(&mut Control) -> Result<T, ControlError>,
    ) -> Result<T, String> {
        let asking =
            async { ask(&mut Control::connect(&self.archiving.operator, member).await?).await };
        self.archiving.runtime.block_on(asking).map_err(|it| it.to_string())
    }
}

impl Cluster for Destroying {
    type Objects = Place;

    fn clock(&self) -> Timestamp {
        daybook_node::clock::now().wall
    }

    fn progress(&self) -> &Progress {
        &*self.progress
    }

    async fn members(&self) -> Result<Members, DestroyError> {
        self.archiving.operator.reload().map_err(stopped)?;
        let (roster, survey) = (self.archiving.operator.roster(), self.archiving.survey());
        for node in &survey.nodes {
            if node.process.as_ref().is_some_and(|it| it.generation > roster.generation) {
                let name = node.name;
                Err(stopped(format!(
                    "{name} has a newer list of members; copy its cluster.toml here"
                )))?;
            }
        }
        let is_cache = |&id: &ProjectionId| {
            roster.member(Peer::Projection(id)).is_some_and(|it| it.cache_mib.is_some())
        };
        let (caches, full) = roster.projections().partition(is_cache);
        let rest_on_parent = survey
            .nodes
            .iter()
            .filter_map(|it| it.log())
            .any(|it| it.trim.parent_archive.is_some());
        Ok(Members { logs: roster.logs().collect(), full, caches, rest_on_parent })
    }

    async fn state(&self, of: ProjectionId) -> Result<State, String> {
        self.ask(Peer::Projection(of), async |it| it.destruction_state().await)
    }

    fn log(&self) -> &impl Log {
        &self.log
    }

    fn open(&self, url: &str) -> Result<Place, ArchiveError> {
        Place::open(Path::new(url))
    }

    fn keys(&self, settings: &Settings) -> Result<Keyring, DestroyError> {
        let (own, newest) =
            (operators_keys(self.home()).map_err(stopped)?, settings.key_ids.first());
        let lacking = || stopped("keys/operator/archive.key lacks the archives' newest key");
        newest.and_then(|&id| own.led_by(id)).ok_or_else(lacking)
    }

    fn scratch(&self) -> Result<Arc<dyn Disk>, DestroyError> {
        let folder = self.scratch.folder.join(self.scratch.lent.fetch_add(1, Relaxed).to_string());
        let disk = RealDisk::new(&folder).map_err(ArchiveError::failed("make", folder.display()));
        Ok(Arc::new(disk.map_err(stopped)?))
    }
}
