//! Tiles from below the floor. Other threads read them, so that the tree never waits for an archive.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use daybook_format::protocol::Stretch;
use daybook_format::{Position, Tip};
use daybook_proof::{Entries, EntriesError, Frontier, Tile, TileId, read_tile};

use crate::process::{Priority, spawn_worker};

/// Nothing queues for them. A tile is begun only when a question that still waits asks for it.
const THREADS: usize = 8;
/// Each takes 8 KiB.
const KEPT: usize = 256;
/// After this long a tile is begun again, since another archive may answer sooner.
const OVERDUE: Duration = Duration::from_secs(2);
/// A failure is the answer for this long.
const RETRY_GAP: Duration = Duration::from_millis(200);

/// Filled once the reading has ended, with when that was.
pub type Reading = Arc<OnceLock<(Result<Option<Tile>, EntriesError>, Instant)>>;

struct Fetch {
    id: TileId,
    /// The floor, if how much of the tile is read depends on it.
    floor: Option<Position>,
    /// When it is next begun again. Each wait is twice the last.
    due: (Instant, Duration),
    reading: Reading,
}

/// What a question has to wait for.
pub enum Awaited {
    Tile(Reading, Instant),
    Thread,
}

pub struct OldTiles<L> {
    /// Each thread that reads has a share in it.
    pub log: Arc<L>,
    fetches: RefCell<VecDeque<Fetch>>,
    /// Set whenever a tile is not ready.
    pub awaited: Cell<Option<Awaited>>,
}

impl<L: Entries + Send + Sync + 'static> OldTiles<L> {
    pub fn new(log: L) -> Self {
        Self { log: log.into(), fetches: RefCell::default(), awaited: Cell::default() }
    }

    /// Whether a question that waits for this should be put again.
    pub fn has_come(&self, awaited: &Awaited) -> bool {
        match awaited {
            Awaited::Tile(reading, _) if reading.get().is_some() => true,
            Awaited::Tile(_, due) => Instant::now() >= *due && self.has_thread(),
            Awaited::Thread => self.has_thread(),
        }
    }

    /// A tile that does not fit the tree may be the one at fault.
    pub fn forget(&self) {
        self.fetches.take();
    }

    fn has_thread(&self) -> bool {
        Arc::strong_count(&self.log) <= THREADS
    }

    fn fetch(&self, id: TileId) -> Result<Result<Option<Tile>, EntriesError>, Awaited> {
        let (mut fetches, now) = (self.fetches.borrow_mut(), Instant::now());
        fetches.retain(|it| {
            it.reading.get().is_none_or(|(tile, at)| tile.is_ok() || now < *at + RETRY_GAP)
        });
        let floor = Some(self.floor()).filter(|&floor| id.level > 1 && floor < id.last());
        let known = fetches.iter().position(|it| (it.id, it.floor) == (id, floor));
        let mut fetch = match known.and_then(|place| fetches.remove(place)) {
            Some(fetch) => fetch,
            None if self.has_thread() => {
                Fetch { id, floor, due: (now, OVERDUE), reading: Reading::default() }
            }
            None => return Err(Awaited::Thread),
        };
        let (ready, (due, wait)) = (fetch.reading.get().map(|it| it.0.clone()), fetch.due);
        if ready.is_none() && now >= due && self.has_thread() {
            let (log, reading) = (self.log.clone(), fetch.reading.clone());
            spawn_worker("tile", Priority::Normal, move || {
                _ = reading.set((read_tile(&*log, id), Instant::now()));
            });
            fetch.due = (now + wait, 2 * wait);
        }
        let outcome = ready.ok_or_else(|| Awaited::Tile(fetch.reading.clone(), fetch.due.0));
        fetches.push_front(fetch);
        fetches.truncate(KEPT);
        outcome
    }
}

impl<L: Entries + Send + Sync + 'static> Entries for OldTiles<L> {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        self.log.read(after, last)
    }

    fn floor(&self) -> Position {
        self.log.floor()
    }

    /// Only a tree that is behind the floor asks, and it can answer nothing until it has this.
    /// So it waits, but begins again as for a tile.
    fn edge(&self, size: Position) -> Result<(Tip, Frontier), EntriesError> {
        let ((sender, answers), mut wait) = (mpsc::channel(), OVERDUE);
        loop {
            let (log, sender) = (self.log.clone(), sender.clone());
            spawn_worker("edge", Priority::Normal, move || _ = sender.send(log.edge(size)));
            if let Ok(answer) = answers.recv_timeout(wait) {
                return answer;
            }
            wait *= 2;
        }
    }

    fn fetched_tile(&self, id: TileId) -> Option<Result<Option<Tile>, EntriesError>> {
        Some(self.fetch(id).unwrap_or_else(|awaited| {
            self.awaited.set(Some(awaited));
            Err(EntriesError::Unreadable(format!("{id} is being read from an archive")))
        }))
    }
}
