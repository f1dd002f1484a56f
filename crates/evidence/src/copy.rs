//! Copies of the log that can be read offline.

use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{ClusterId, Position, Tip};
use daybook_log::{ArchivedLog, Floor, LogError, LogReader};
use daybook_proof::{Entries, EntriesError, Kept, TreeFiles};

/// A log from position 1 that nothing is writing: a stopped replica's folder, or a backup.
pub trait LogCopy: Entries + Sync {
    /// The last entry that it holds.
    fn last(&self) -> Position;

    /// How far its entries are known to be committed. Later ones may have been replaced.
    fn committed(&self) -> Position {
        self.last()
    }

    /// The tree that is stored with it, if one is.
    fn tree(&self) -> Option<TreeFiles> {
        None
    }

    /// Checks whatever it stores that reading every entry does not.
    fn check_files(&self) -> Result<(), EntriesError>;
}

/// A stopped log replica's folder.
pub struct LogFolder {
    reader: LogReader,
    disk: Arc<dyn Disk>,
    archives: Option<Arc<dyn ArchivedLog>>,
}

fn unreadable(error: LogError) -> EntriesError {
    EntriesError::Unreadable(error.to_string())
}

impl LogFolder {
    pub const FLOOR_FILES: [&str; 2] = daybook_log::FLOOR_FILES;

    /// `None` if the folder has none of a log replica's files.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Option<Self>, EntriesError> {
        if !LogReader::recognises(&*disk).map_err(unreadable)? {
            return Ok(None);
        }
        Ok(Some(Self {
            reader: LogReader::open(disk.clone()).map_err(unreadable)?,
            disk,
            archives: None,
        }))
    }

    /// Whose log it is and what it leaves to the archives, if it has been trimmed.
    pub fn trimmed(&self) -> Option<(ClusterId, &Floor)> {
        self.reader.cluster().zip(self.reader.floor())
    }

    /// Without this, the entries below its floor cannot be read.
    pub fn read_from(&mut self, archives: Arc<dyn ArchivedLog>) {
        self.archives = Some(archives);
    }

    fn floor_tip(&self) -> Tip {
        self.reader.floor().map_or(Tip::ORIGIN, Floor::tip)
    }

    /// Whether only one of the two copies in its `vote` can be read.
    pub fn has_half_a_vote(&self) -> Result<bool, EntriesError> {
        LogReader::has_half_a_vote(&*self.disk).map_err(unreadable)
    }
}

impl Entries for LogFolder {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let floor = self.floor();
        match self.archives.as_ref().filter(|_| after < floor && last > Position::ORIGIN) {
            Some(archives) => {
                let answer = archives.read(self.floor_tip(), after, last.min(floor));
                let answer =
                    answer.map_err(|cause| unreadable(LogError::Archived { floor, cause }))?;
                Kept::in_answer(answer).expect("it has entries or leaves").into_entries()
            }
            None => self.reader.entries(after, last).map_err(unreadable),
        }
    }

    fn cut(&self) -> Result<Option<LoggedCut>, EntriesError> {
        Ok(self.archives.as_ref().and_then(|it| it.cut()))
    }

    fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        let archives = self.archives.as_ref().ok_or_else(|| EntriesError::no_base(cut))?;
        let failure = |cause| unreadable(LogError::Archived { floor: self.floor(), cause });
        archives.base_piece(cut, number).map_err(failure)
    }

    fn floor(&self) -> Position {
        self.floor_tip().position
    }
}

impl LogCopy for LogFolder {
    fn last(&self) -> Position {
        self.reader.last().position
    }

    fn committed(&self) -> Position {
        self.reader.committed()
    }

    fn tree(&self) -> Option<TreeFiles> {
        Some(TreeFiles::new(self.disk.clone()))
    }

    fn check_files(&self) -> Result<(), EntriesError> {
        self.reader.verify().map(drop).map_err(unreadable)
    }
}
