//! Reading a log, wherever it is kept.

use daybook_format::protocol::cut::{Cut, Leaves, LoggedCut};
use daybook_format::protocol::{Answer, Stretch};
use daybook_format::{Hash, Position, Tip};

use crate::{Frontier, Tile, TileId};

/// A log from position 1: a running replica, a stopped one's folder, or a backup.
pub trait Entries {
    /// Some of the first entries of `after + 1..=last`, and at least one unless `after == last`,
    /// which asks only for the hash there. The hashes are the stored ones; [`Walk`] checks them.
    /// If the first has been destroyed, the error is [`EntriesError::Destroyed`].
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError>;

    /// The latest cut, up to which it may have only leaves.
    fn cut(&self) -> Result<Option<LoggedCut>, EntriesError> {
        Ok(None)
    }

    /// One piece of a cut's base. The caller checks it against the cut.
    fn base_piece(&self, cut: &Cut, _number: u64) -> Result<Vec<u8>, EntriesError> {
        Err(EntriesError::no_base(cut))
    }

    /// The entries up to here are left to archives, and are slow to read.
    fn floor(&self) -> Position {
        Position::ORIGIN
    }

    /// The chain's tip and the tree's edge at a size up to the floor. A signed checkpoint must
    /// vouch for them.
    fn edge(&self, size: Position) -> Result<(Tip, Frontier), EntriesError> {
        Err(EntriesError::Unreadable(format!("the tree of size {size} is not kept")))
    }

    /// What [`crate::read_tile`] gives for one that begins below the floor, if this log has that done
    /// elsewhere. Until it is done, that is an error. `None` has the caller do it, and wait.
    fn fetched_tile(&self, _: TileId) -> Option<Result<Option<Tile>, EntriesError>> {
        None
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EntriesError {
    /// The words name the position or the file.
    #[error("{0}")]
    Unreadable(String),

    #[error("the hash that the log stores at position {0} is not that of the entries before it")]
    Unjoined(Position),

    #[error(
        "the entries at positions {first} to {last} do not have the hash stored after them, so one \
         was altered, dropped, added or moved"
    )]
    Unchained { first: Position, last: Position },

    /// It has what is left of the first few that were asked for. [`Walk::next_kept`] goes on with that.
    #[error(
        "entry {} has been destroyed, and only its hash is kept", .0.before.position.next()
    )]
    Destroyed(Box<Leaves>),
}

impl EntriesError {
    pub fn no_base(cut: &Cut) -> Self {
        Self::Unreadable(format!("the base at position {} cannot be read", cut.position()))
    }
}

/// What a log still has of consecutive entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kept {
    Entries(Stretch),
    Leaves(Leaves),
}

impl Kept {
    /// From what [`Entries::read`] gave.
    pub fn of(read: Result<Stretch, EntriesError>) -> Result<Self, EntriesError> {
        match read {
            Err(EntriesError::Destroyed(leaves)) => Ok(Self::Leaves(*leaves)),
            read => read.map(Self::Entries),
        }
    }

    /// From a replica's answer, if that is one to [`daybook_format::protocol::Query::Entries`].
    pub fn in_answer(answer: Answer) -> Option<Self> {
        match answer {
            Answer::Entries(stretch) => Some(Self::Entries(stretch)),
            Answer::Leaves(leaves) => Some(Self::Leaves(leaves)),
            _ => None,
        }
    }

    pub fn into_answer(self) -> Answer {
        match self {
            Self::Entries(stretch) => Answer::Entries(stretch),
            Self::Leaves(leaves) => Answer::Leaves(leaves),
        }
    }

    /// As [`Entries::read`] gives it.
    pub fn into_entries(self) -> Result<Stretch, EntriesError> {
        match self {
            Self::Entries(stretch) => Ok(stretch),
            Self::Leaves(leaves) => Err(EntriesError::Destroyed(leaves.into())),
        }
    }

    pub fn before(&self) -> Tip {
        let (Self::Entries(Stretch { before, .. }) | Self::Leaves(Leaves { before, .. })) = self;
        *before
    }

    pub fn after(&self) -> Tip {
        let (Self::Entries(Stretch { after, .. }) | Self::Leaves(Leaves { after, .. })) = self;
        *after
    }
}

/// Goes forward through a log, recomputing the chain.
pub struct Walk<'a> {
    log: &'a dyn Entries,
    tip: Tip,
    /// If not, only the position of `tip` is known so far.
    has_hash: bool,
    /// Of the stretch last returned.
    leaves: Vec<Hash>,
}

impl<'a> Walk<'a> {
    pub fn new(log: &'a dyn Entries, after: Tip) -> Self {
        Self { log, tip: after, has_hash: true, leaves: Vec::new() }
    }

    /// Starts in the middle, taking the log's word for the hash there.
    pub fn from_position(log: &'a dyn Entries, after: Position) -> Self {
        Self { has_hash: false, ..Self::new(log, Tip { position: after, ..Tip::ORIGIN }) }
    }

    /// After [`Walk::from_position`], its hash means nothing until a stretch has been read.
    pub fn tip(&self) -> Tip {
        self.tip
    }

    /// The next entries up to `last`, or `None` once it is there.
    pub fn next(&mut self, last: Position) -> Result<Option<Stretch>, EntriesError> {
        if self.tip.position >= last {
            return Ok(None);
        }
        let stretch = self.log.read(self.tip.position, last)?;
        self.pass(Kept::Entries(stretch), last)?.into_entries().map(Some)
    }

    /// The same for a caller that can do with leaves, where the entries have been destroyed.
    pub fn next_kept(&mut self, last: Position) -> Result<Option<Kept>, EntriesError> {
        if self.tip.position >= last {
            return Ok(None);
        }
        let kept = Kept::of(self.log.read(self.tip.position, last))?;
        self.pass(kept, last).map(Some)
    }

    fn pass(&mut self, kept: Kept, last: Position) -> Result<Kept, EntriesError> {
        if !std::mem::replace(&mut self.has_hash, true) {
            self.tip.hash = kept.before().hash;
        }
        if kept.before() != self.tip {
            return Err(EntriesError::Unjoined(self.tip.position));
        }
        let first = self.tip.position.next();
        let unchained = EntriesError::Unchained { first, last: kept.after().position.max(first) };
        self.leaves.clear();
        match &kept {
            Kept::Entries(stretch) => {
                for entry in stretch.entries.entries() {
                    self.leaves.push(Hash::leaf(entry.map_err(|_| unchained.clone())?));
                }
            }
            Kept::Leaves(leaves) => self.leaves.extend_from_slice(&leaves.hashes),
        }
        let tip = self.leaves.iter().fold(self.tip, |tip, &leaf| tip.extend_leaf(leaf));
        if tip != kept.after() || !(first..=last).contains(&tip.position) {
            return Err(unchained);
        }
        self.tip = tip;
        Ok(kept)
    }

    /// The leaf hashes of the stretch last returned.
    pub fn leaves(&self) -> &[Hash] {
        &self.leaves
    }
}
