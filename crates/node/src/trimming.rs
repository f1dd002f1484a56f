//! A log replica's use of the archives. One thread follows the settings and another trims, so no
//! fault of an archive holds up the replica.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use daybook_archive::tail::{Access, Shelves, Trimmer, Watch};
use daybook_archive::{ArchiveError, Keyring, Place, Settings};
use daybook_cluster::{KeyFile, Membership};
use daybook_disk::Disk;
use daybook_format::protocol::Stretch;
use daybook_format::{LogId, Position, Tip};
use daybook_lock::Mutex;
use daybook_log::{Floor, Trim};
use daybook_proof::{Entries, EntriesError, Frontier};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::NodeError;
use crate::process::{Priority, spawn_worker};
use crate::remote_log::RemoteLog;

/// Short enough that the entries to be searched are still in the replica's memory.
const LOOK_GAP: Duration = Duration::from_millis(200);
/// Between looks at the archives while there is nothing to trim, after a failure, and before an
/// order is given again.
const ARCHIVE_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrimReport {
    /// It leaves the entries up to here to the archives.
    pub floor_position: u64,
    /// `None` unless the cluster trims.
    pub keep_mib: Option<u64>,
    /// The archive that the cluster was restored from, while it needs that.
    pub parent_archive: Option<String>,
    /// Why it cannot trim, and may be unable to read old entries.
    pub problem: Option<String>,
}

pub(crate) struct Places {
    /// Of this member's signing key, and of the checkpoint key, for which a restore wraps.
    seeds: [[u8; 32]; 2],
    /// Those that it joined with. Wrapping them for it takes a projection, which may be waiting for
    /// the very entries that they open.
    issued: Keyring,
}

impl Places {
    fn new(membership: &Membership) -> Result<Self, NodeError> {
        let (home, me) = (membership.home(), membership.me());
        let seed = |file| home.secret(me, file).map(|it| it.expose());
        let (signing, checkpoint) = (seed(KeyFile::Signing)?, seed(KeyFile::Checkpoint)?);
        // Most replicas have no such file. One that needs it says so.
        let saved = home.key_text(me, KeyFile::Archive).ok().and_then(|it| Keyring::parse(&it));
        let derived = Keyring::of_backups(checkpoint).and(Keyring::of_archives(checkpoint));
        let issued = saved.unwrap_or_default().and(derived);
        Ok(Self { seeds: [signing, checkpoint], issued })
    }
}

impl Access for Places {
    type Objects = Place;

    fn open(&self, url: &str) -> Result<Place, ArchiveError> {
        Place::open(Path::new(url))
    }

    fn keys(&self, settings: &Settings) -> Option<Keyring> {
        let has_all = settings.key_ids.iter().all(|&id| self.issued.ids().any(|it| it == id));
        let wrapped = self.seeds.iter().find_map(|&seed| settings.keys_for(seed));
        wrapped.or_else(|| has_all.then(|| self.issued.clone()))
    }
}

pub(crate) struct Trimming {
    pub shelves: Arc<Shelves<Places>>,
    trimmer: Trimmer<Places>,
    /// The replica's floor and commit point.
    standing: Mutex<(Option<Arc<Floor>>, Position)>,
    /// See [`daybook_proof::Keeper::spared`].
    spared: Mutex<Position>,
    problem: Mutex<Option<String>>,
}

impl Trimming {
    pub fn new(
        id: LogId,
        membership: &Membership,
        disk: Arc<dyn Disk>,
    ) -> Result<Arc<Self>, NodeError> {
        let places = Places::new(membership)?;
        let key = Some(membership.first_config().checkpoint_key.0);
        let shelves = Arc::new(Shelves::new(places, membership.cluster(), key, id.index()));
        let trimmer = Trimmer::new(shelves.clone(), disk);
        let (standing, spared, problem) = Default::default();
        Ok(Arc::new(Self { shelves, trimmer, standing, spared, problem }))
    }

    pub fn start(
        self: &Arc<Self>,
        log: impl Fn() -> RemoteLog,
        order: impl Fn(Trim) + Send + 'static,
    ) {
        let [(watching, searched), (trimming, read)] = [(); 2].map(|()| (self.clone(), log()));
        // A disk that fills stops commits, so these must keep up under any load.
        spawn_worker("watch", Priority::Normal, move || watching.watch(&searched));
        spawn_worker("trim", Priority::Normal, move || trimming.trim(&read, order));
    }

    /// The archives' settings, as far as the log has been searched.
    pub fn found(&self) -> Watch {
        self.trimmer.watch()
    }

    fn watch(&self, log: &RemoteLog) {
        loop {
            let (floor, commit) = self.standing.lock().clone();
            // A log that cannot answer yet is ordinary, and it reports its own damage.
            let has_more = self.trimmer.search(log, floor.as_deref(), commit).is_ok()
                && self.trimmer.watch().searched < commit;
            if !has_more {
                std::thread::sleep(LOOK_GAP);
            }
        }
    }

    fn trim(&self, log: &RemoteLog, order: impl Fn(Trim)) {
        // Until then it may have a floor that this has not heard of, and all below would be read back.
        while self.standing.lock().1 == Position::ORIGIN {
            std::thread::sleep(LOOK_GAP);
        }
        loop {
            let (floor, spared) = (self.floor(), *self.spared.lock());
            let outcome = self.trimmer.next(log, floor, spared).map(|trim| trim.map(&order));
            let problem = outcome.err().map(|error| error.to_string());
            let before = std::mem::replace(&mut *self.problem.lock(), problem.clone());
            if let (None, Some(problem)) = (before, problem) {
                tracing::warn!(problem, "trimming is held up");
            }
            let due = Instant::now() + ARCHIVE_GAP;
            while self.floor() == floor && Instant::now() < due {
                std::thread::sleep(LOOK_GAP);
            }
        }
    }

    pub fn heard(&self, floor: Option<Arc<Floor>>, commit: Position) {
        *self.standing.lock() = (floor, commit);
    }

    pub fn spare(&self, position: Position) {
        *self.spared.lock() = position;
    }

    fn floor(&self) -> Tip {
        self.standing.lock().0.as_ref().map_or(Tip::ORIGIN, |floor| floor.tip())
    }

    pub fn report(&self) -> TrimReport {
        TrimReport {
            floor_position: self.floor().position.get(),
            keep_mib: self.trimmer.watch().trims_to().map(|bytes| bytes >> 20),
            parent_archive: self.trimmer.watch().parent.and_then(|mut it| it.places.pop()),
            problem: self.problem.lock().clone(),
        }
    }

    /// See [`Trimmer::prove_shared`].
    pub async fn prove_shared(
        self: Arc<Self>,
        log: RemoteLog,
        places: Vec<String>,
        least: Position,
    ) -> Result<(), String> {
        let (reply, outcome) = oneshot::channel();
        spawn_worker("prove", Priority::Normal, move || {
            _ = reply.send(self.trimmer.prove_shared(&log, &places, least));
        });
        outcome.await.expect("it replies").map_err(|error| error.to_string())
    }
}

/// A replica's log as its tree reads it.
pub(crate) struct WithFloor(pub RemoteLog, pub Arc<Trimming>);

impl Entries for WithFloor {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        self.0.read(after, last)
    }

    fn floor(&self) -> Position {
        self.1.floor().position
    }

    fn edge(&self, size: Position) -> Result<(Tip, Frontier), EntriesError> {
        self.1.shelves.edge(self.1.floor(), size).map_err(EntriesError::Unreadable)
    }
}
