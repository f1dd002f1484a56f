//! Deciding that a replica may unlink its oldest segments.
//!
//! An entry goes only once this replica has just read it back from every archive of the settings in
//! force at that entry, or later ones. No other node's word and no earlier reading counts.
//! [`crate::Settings::check_successor`] relies on that.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use daybook_disk::Disk;
use daybook_format::probe::planted;
use daybook_format::{Position, Tip};
use daybook_log::{Floor, LogError, Surplus, Trim};
use daybook_proof::{Entries, EntriesError};
use parking_lot::Mutex;

use super::shelf::join;
use super::{Shelves, Watch};
use crate::{ArchiveError, Keyring, Objects, Settings, Site};

/// A step searches this much at most. The watch is saved each time that as much has been searched.
const SEARCH_BYTES: usize = 256 << 20;

/// How a node reaches archives.
pub trait Access: Send + Sync {
    /// They must block.
    type Objects: Objects + Send + Sync;

    fn open(&self, url: &str) -> Result<Self::Objects, ArchiveError>;

    /// See [`Site::check_apart`].
    fn check_apart(&self, urls: &[&str]) -> Result<(), ArchiveError> {
        Site::check_apart(urls)
    }

    /// `None` unless this node has every key that the settings name.
    fn keys(&self, settings: &Settings) -> Option<Keyring>;
}

#[derive(Debug, thiserror::Error)]
pub enum TrimError {
    #[error("the archive {url} cannot be read back: {cause}")]
    Archive { url: String, cause: ArchiveError },

    #[error(transparent)]
    NotApart(ArchiveError),

    #[error(
        "it lacks the archives' key; if this lasts, copy keys/operator/archive.key to its own keys, \
         and restart it"
    )]
    NoKey,

    #[error("it has not yet found these archives in its log")]
    Unaware,

    #[error(transparent)]
    Folder(#[from] LogError),
}

impl TrimError {
    pub(super) fn at(url: &str) -> impl FnOnce(ArchiveError) -> Self {
        move |cause| Self::Archive { url: url.into(), cause }
    }
}

/// One log replica's. Its calls block, and [`Trimmer::search`] never waits for an archive or for
/// another call. So a silent archive can still be replaced.
pub struct Trimmer<A: Access> {
    shelves: Arc<Shelves<A>>,
    disk: Arc<dyn Disk>,
    /// Invariant: `shelves` has its settings, or later ones.
    watch: Mutex<Watch>,
    /// Locked while the watch is saved.
    unsaved_bytes: Mutex<usize>,
    /// For a floor.
    has_room: AtomicBool,
}

impl<A: Access> Trimmer<A> {
    pub fn new(shelves: Arc<Shelves<A>>, disk: Arc<dyn Disk>) -> Self {
        let watch = Watch::load(&*disk, shelves.cluster, None);
        shelves.follow(&watch);
        let (unsaved_bytes, has_room) = Default::default();
        Self { shelves, disk, watch: Mutex::new(watch), unsaved_bytes, has_room }
    }

    pub fn watch(&self) -> Watch {
        self.watch.lock().clone()
    }

    /// Looks for newer settings among the committed entries up to `last`. Call it from one thread.
    pub fn search(
        &self,
        log: &dyn Entries,
        floor: Option<&Floor>,
        last: Position,
    ) -> Result<(), EntriesError> {
        let (mut watch, mut bytes, mut outcome) = (self.watch(), 0, Ok(()));
        floor.into_iter().for_each(|floor| watch.catch_up(&floor.note));
        while outcome.is_ok() && watch.searched < last && bytes < SEARCH_BYTES {
            outcome = watch.search(log, last).map(|more| bytes += more);
        }
        let known = self.watch();
        let is_news = (&known.settings, &known.parent, known.cut)
            != (&watch.settings, &watch.parent, watch.cut);
        if is_news {
            self.shelves.follow(&watch);
        }
        // Once the disk is full, it is too late. After a failure, the next search tries again.
        let may_trim =
            watch.settings.as_ref().is_some_and(|it| it.places.len() >= Settings::COPIES);
        if may_trim && !self.has_room.load(Relaxed) {
            self.has_room.store(Floor::reserve(&*self.disk).is_ok(), Relaxed);
        }
        *self.watch.lock() = watch;
        *self.unsaved_bytes.lock() += bytes;
        if is_news || *self.unsaved_bytes.lock() >= SEARCH_BYTES {
            self.save();
        }
        outcome
    }

    /// A failure costs only a longer search, and a full disk must not stop trimming.
    fn save(&self) {
        let mut unsaved_bytes = self.unsaved_bytes.lock();
        _ = self.disk.replace(Watch::FILE, &self.watch().note());
        *unsaved_bytes = 0;
    }

    /// Shows that each of `places` is the one that the projections write, and no copy: it reaches
    /// `least`, in this log's history, and the keys open it.
    pub fn prove_shared(
        &self,
        log: &dyn Entries,
        places: &[String],
        least: Position,
    ) -> Result<(), TrimError> {
        let watch = self.watch();
        let is_known = |url| watch.settings.as_ref().is_some_and(|it| it.places.contains(url));
        if watch.searched < least || !places.iter().all(is_known) {
            return Err(TrimError::Unaware);
        }
        self.shelves.check_each(
            |url| places.contains(url),
            |shelf| {
                let head = shelf.reached()?;
                let (reached, joined) =
                    (head.reached.position, head.joined.max(Position::ORIGIN.next()));
                if reached < least {
                    return Err(ArchiveError::Outside { requested: least, last: reached });
                }
                if log.read(reached, reached)?.after != head.reached {
                    return Err(ArchiveError::OtherHistory(reached));
                }
                join(&shelf.holding(joined, false)?, log.read(joined, joined)?.after)
            },
        )
    }

    /// How far every archive says that its parts go, which must be as far as the floor.
    fn joined(&self, log: &dyn Entries, floor: Tip) -> Result<Position, TrimError> {
        let mut joined = Position::UNCOMMITTED;
        self.shelves.check_each(
            |_| true,
            |shelf| {
                let head = shelf.reached()?;
                let at = Some(head.reached.position)
                    .filter(|&at| at >= floor.position && !planted("trim-joins-nothing"));
                if at
                    .and_then(|at| log.read(at, at).ok())
                    .is_some_and(|own| own.after != head.reached)
                {
                    return Err(ArchiveError::OtherHistory(head.reached.position));
                }
                joined = joined.min(head.joined);
                let lacks = ArchiveError::Outside { requested: floor.position, last: joined };
                (joined >= floor.position).then_some(()).ok_or(lacks)
            },
        )?;
        Ok(joined)
    }

    /// The next order for the replica, if it has too much and the archives have joined that.
    /// Its tree can do without the entries up to `spared`.
    pub fn next(
        &self,
        log: &dyn Entries,
        floor: Tip,
        spared: Position,
    ) -> Result<Option<Trim>, TrimError> {
        let watch = self.watch();
        let Some(keep_bytes) = watch.trims_to() else {
            return Ok(None);
        };
        let joined = match planted("trim-one-archive-is-enough") {
            true => Position::UNCOMMITTED,
            false => self.joined(log, floor)?,
        };
        // Its own archives take the parent's place only once they have given all of that back.
        let surplus = match watch.parent {
            Some(_) if floor != Tip::ORIGIN => {
                Some(Surplus { after: Position::ORIGIN, tip: floor })
            }
            _ => Surplus::find(&*self.disk, self.shelves.cluster, floor, keep_bytes)?,
        };
        let limit = joined.min(watch.searched).min(spared.max(floor.position));
        let Some(surplus) = surplus.filter(|it| it.tip.position <= limit) else {
            return Ok(None);
        };
        let mut is_proved = planted("trim-trusts-the-head");
        self.shelves.check_each(
            |_| true,
            |shelf| {
                if !is_proved {
                    shelf.read_back(surplus.after, surplus.tip)?;
                }
                is_proved |= planted("trim-one-archive-is-enough");
                Ok(())
            },
        )?;
        self.save();
        Ok(Some(Trim { surplus, note: Watch { parent: None, ..watch }.note() }))
    }
}
