//! A log replica's use of the archives. One thread follows the settings and trims, so no fault of an
//! archive holds up the replica.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use daybook_archive::tail::{Access, Shelves, TrimError, Trimmer};
use daybook_archive::{ArchiveError, Keyring, Place, Settings};
use daybook_cluster::{KeyFile, Membership};
use daybook_disk::Disk;
use daybook_format::protocol::Stretch;
use daybook_format::{ClusterVersion, LogId, Position, Tip};
use daybook_lock::Mutex;
use daybook_log::{Floor, Trim};
use daybook_proof::{Entries, EntriesError, Frontier};
use serde::{Deserialize, Serialize};
use tokio::sync::{oneshot, watch};

use crate::NodeError;
use crate::archiver::signers;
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
    /// Why it cannot trim, and may be unable to read old entries.
    pub problem: Option<String>,
}

pub(crate) struct Places {
    /// Of this member's signing key.
    seed: [u8; 32],
}

impl Access for Places {
    type Objects = Place;

    fn open(&self, url: &str) -> Result<Place, ArchiveError> {
        Place::open(Path::new(url))
    }

    fn keys(&self, settings: &Settings) -> Option<Keyring> {
        settings.keys_for(self.seed)
    }
}

/// That these archives reach this position.
type Challenge = (Vec<String>, Position, oneshot::Sender<Result<(), TrimError>>);

pub(crate) struct Trimming {
    pub shelves: Arc<Shelves<Places>>,
    challenges: mpsc::SyncSender<Challenge>,
    /// The replica's floor and commit point.
    standing: Mutex<(Option<Arc<Floor>>, Position)>,
    report: Mutex<TrimReport>,
}

/// What the thread needs, until the replica has opened.
pub(crate) struct Unstarted {
    shared: Arc<Trimming>,
    challenges: mpsc::Receiver<Challenge>,
    version: watch::Receiver<ClusterVersion>,
}

impl Trimming {
    pub fn new(id: LogId, membership: &Membership) -> Result<(Arc<Self>, Unstarted), NodeError> {
        let seed = membership.home().secret(membership.me(), KeyFile::Signing)?.expose();
        let (cluster, signers) = (membership.cluster(), Some(signers(membership)));
        let shelves = Arc::new(Shelves::new(Places { seed }, cluster, signers, id.index()));
        let ((challenges, queue), (standing, report)) = (mpsc::sync_channel(1), Default::default());
        let shared = Arc::new(Self { shelves, challenges, standing, report });
        let version = membership.watch_version();
        Ok((shared.clone(), Unstarted { shared, challenges: queue, version }))
    }

    pub fn heard(&self, floor: Option<Arc<Floor>>, commit: Position) {
        *self.standing.lock() = (floor, commit);
    }

    fn floor(&self) -> Tip {
        self.standing.lock().0.as_ref().map_or(Tip::ORIGIN, |floor| floor.tip())
    }

    pub fn report(&self) -> TrimReport {
        TrimReport { floor_position: self.floor().position.get(), ..self.report.lock().clone() }
    }

    /// See [`Trimmer::prove_shared`].
    pub async fn prove_shared(&self, places: Vec<String>, least: Position) -> Result<(), String> {
        let ((reply, outcome), busy) = (oneshot::channel(), "it is still waiting for an archive");
        self.challenges.try_send((places, least, reply)).map_err(|_| busy)?;
        outcome.await.map_err(|_| busy)?.map_err(|error| error.to_string())
    }
}

impl Unstarted {
    pub fn start(self, disk: Arc<dyn Disk>, log: RemoteLog, order: impl Fn(Trim) + Send + 'static) {
        // A disk that fills stops commits, so this must keep up under any load.
        spawn_worker("trim", Priority::Normal, move || {
            while *self.version.borrow() < ClusterVersion::SIXTH {
                std::thread::sleep(LOOK_GAP);
            }
            self.run(Trimmer::new(self.shared.shelves.clone(), disk), &log, order)
        });
    }

    fn run(&self, mut trimmer: Trimmer<Places>, log: &RemoteLog, order: impl Fn(Trim)) {
        let mut looked = None::<(Tip, Instant)>;
        let mut gap = Duration::ZERO;
        loop {
            let challenge = self.challenges.recv_timeout(gap).ok();
            let (floor, commit) = self.shared.standing.lock().clone();
            // A log that cannot answer yet is ordinary, and it reports its own damage.
            let has_read = trimmer.search(log, floor.as_deref(), commit).is_ok();
            let watch = trimmer.watch();
            gap = if has_read && watch.searched < commit { Duration::ZERO } else { LOOK_GAP };
            let keep_bytes = watch.settings.as_ref().and_then(Settings::trims_to);
            self.shared.report.lock().keep_mib = keep_bytes.map(|bytes| bytes >> 20);
            if let Some((places, least, reply)) = challenge {
                _ = reply.send(trimmer.prove_shared(log, &places, least));
            }
            let floor = floor.map_or(Tip::ORIGIN, |floor| floor.tip());
            let is_due =
                looked.is_none_or(|(then, at)| then != floor || at.elapsed() >= ARCHIVE_GAP);
            if keep_bytes.is_some() && is_due {
                let outcome = trimmer.next(log, floor);
                self.note(outcome.map(|trim| trim.map(&order)).err());
                looked = Some((floor, Instant::now()));
            }
        }
    }

    fn note(&self, failure: Option<TrimError>) {
        let problem = failure.map(|error| error.to_string());
        let before = std::mem::replace(&mut self.shared.report.lock().problem, problem.clone());
        if let (None, Some(problem)) = (before, problem) {
            tracing::warn!(problem, "trimming is held up");
        }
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
