//! Reading entries from below the floor.
//!
//! A failure here says nothing about the log. It is never damage, and never absence.

use std::fmt::Debug;
use std::sync::Arc;

use daybook_format::probe::reached;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::protocol::{Answer, Query, Stretch};
use daybook_format::{Position, Tip};

use crate::LogError;
use crate::storage::Storage;

/// Reads that may be waiting for the archives at once. More are turned away.
const MAX_RECALLS: usize = 32;

/// The archives, as a replica reads them.
pub trait ArchivedLog: Debug + Send + Sync {
    /// Some of the first entries of `after + 1..=last`, or only the tip if the two are equal. They
    /// are of the log that leads to `floor`, which is at `last` or later. It blocks.
    ///
    /// The answer is [`Answer::Entries`], or [`Answer::Leaves`] if the first has been destroyed.
    fn read(&self, floor: Tip, after: Position, last: Position) -> Result<Answer, String>;

    /// The latest cut that has been found in this replica's log. It does not block.
    fn cut(&self) -> Option<LoggedCut>;

    /// One piece of a cut's base, unchecked. It blocks.
    fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, String>;
}

/// One job's right to read the archives.
#[derive(Debug)]
pub struct Recall {
    archives: Arc<dyn ArchivedLog>,
    floor: Tip,
    _counted: Arc<()>,
}

impl Recall {
    /// As [`ArchivedLog::read`], up to the floor, for a caller that has no use for leaves.
    pub fn read(&self, after: Position, last: Position) -> Result<Stretch, LogError> {
        match self.read_kept(after, last)? {
            Answer::Entries(stretch) => Ok(stretch),
            _ => Err(self.failure(format!("entry {} has been destroyed", after.next()))),
        }
    }

    /// Answers a query for entries or for a piece of a base.
    pub fn answer(&self, query: &Query) -> Answer {
        let answer = match *query {
            Query::Entries { after, last } => self.read_kept(after, last).ok(),
            Query::Base { cut, number } => {
                self.archives.base_piece(&cut, number).ok().map(|piece| Answer::Base(piece.into()))
            }
            _ => None,
        };
        answer.unwrap_or(Answer::Unavailable)
    }

    fn read_kept(&self, after: Position, last: Position) -> Result<Answer, LogError> {
        if last == Position::ORIGIN {
            return Ok(Answer::Entries(Stretch::default()));
        }
        reached("trim-archive-read");
        self.archives.read(self.floor, after, last.min(self.floor.position)).map_err(|cause| {
            reached("trim-archive-failed");
            self.failure(cause)
        })
    }

    fn failure(&self, cause: String) -> LogError {
        LogError::Archived { floor: self.floor.position, cause }
    }
}

impl Storage {
    /// Whether only the archives have the entry that follows `after`.
    pub fn is_archived(&self, after: Position) -> bool {
        after < self.floor_tip().position.min(self.tail.base())
    }

    /// See [`ArchivedLog::cut`].
    pub fn cut(&self) -> Option<LoggedCut> {
        self.config.archives.as_ref()?.cut()
    }

    /// `None` if too many are under way.
    pub fn recall(&self) -> Option<Recall> {
        let has_room = Arc::strong_count(&self.recalls) <= MAX_RECALLS;
        let archives = self.config.archives.clone().filter(|_| has_room)?;
        Some(Recall { archives, floor: self.floor_tip(), _counted: self.recalls.clone() })
    }
}
