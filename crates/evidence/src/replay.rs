//! Building a projection's state from a copy of the log.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::Disk;
use daybook_format::protocol::cut::{BaseIndex, Cut, LoggedCut};
use daybook_format::{Hash, Position, Time, Tip};
use daybook_proof::{EntriesError, Frontier, Walk};
use daybook_store::{Options, Progress, Store, StoreError, View};

use crate::LogCopy;
use crate::read_log::BlockAudit;

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error("the log ends at position {last}, before position {wanted}; use a later copy")]
    Short { last: Position, wanted: Position },

    #[error(
        "this copy of the log is known to be committed only up to position {committed}, and the \
         cluster may have discarded what it holds at position {wanted}; use a later copy"
    )]
    Uncommitted { committed: Position, wanted: Position },

    #[error(
        "entry {0} has a block that misstates its records of reads, so daybook.reads and \
         readers() may leave some out"
    )]
    FalseBlock(Position),

    #[error(
        "entries 2 to {cut} were destroyed by entry {entry}, so the state at position {wanted} \
         cannot be replayed"
    )]
    Destroyed { wanted: Position, cut: Position, entry: Position },

    #[error(transparent)]
    Log(#[from] EntriesError),

    #[error("the replay's scratch store failed: {0}")]
    Scratch(#[from] StoreError),
}

impl ReplayError {
    /// Only a copy's committed entries can contradict anything, or vouch for it.
    pub(crate) fn require_committed(log: &dyn LogCopy, wanted: Position) -> Result<(), Self> {
        match (log.committed(), log.last()) {
            (_, last) if last < wanted => Err(Self::Short { last, wanted }),
            (committed, _) if committed < wanted => Err(Self::Uncommitted { committed, wanted }),
            _ => Ok(()),
        }
    }
}

/// The state after entries `1..=position`. If the log has a cut, its base stands for those up to there.
pub struct Replay {
    pub view: View,
    /// The state at a later position, if one was asked for, or else the same.
    pub later: View,
    /// Of the Merkle tree over those entries.
    pub root: Hash,
    /// The first [`ReplayError::FalseBlock`]. It casts no doubt on any table.
    pub false_block: Option<ReplayError>,
}

impl Replay {
    /// `scratch` must be empty, and needs about as much room as a projection.
    pub fn run(
        log: &dyn LogCopy,
        position: Position,
        scratch: Arc<dyn Disk>,
    ) -> Result<Self, ReplayError> {
        Self::run_on(log, [position; 2], scratch)
    }

    /// The same, going on to a second position for [`Replay::later`].
    pub(crate) fn run_on(
        log: &dyn LogCopy,
        positions: [Position; 2],
        scratch: Arc<dyn Disk>,
    ) -> Result<Self, ReplayError> {
        Self::with(Options::default(), log, positions, scratch)
    }

    /// The same as if no horizon beyond the cut had ever been set, in place of an earlier replay on `scratch`.
    pub(crate) fn again_with_all_history(
        log: &dyn LogCopy,
        positions: [Position; 2],
        scratch: Arc<dyn Disk>,
    ) -> Result<Self, ReplayError> {
        let cleared =
            scratch.list().and_then(|names| names.iter().try_for_each(|it| scratch.remove(it)));
        cleared.map_err(|cause| StoreError::Io {
            file: "of the last replay".into(),
            cause: cause.into(),
        })?;
        Self::with(Options { keeps_history: true, ..Options::default() }, log, positions, scratch)
    }

    fn with(
        options: Options,
        log: &dyn LogCopy,
        [position, later]: [Position; 2],
        scratch: Arc<dyn Disk>,
    ) -> Result<Self, ReplayError> {
        if log.last() < later {
            return Err(ReplayError::Short { last: log.last(), wanted: later });
        }
        let store = Store::open(scratch, options)?;
        let (mut walk, mut tree) = (Walk::new(log, Tip::ORIGIN), Frontier::default());
        if let Some(LoggedCut { cut, entry, .. }) = log.cut()? {
            if position < cut.position() {
                return Err(ReplayError::Destroyed {
                    wanted: position,
                    cut: cut.position(),
                    entry,
                });
            }
            while walk.next_kept(cut.position())?.is_some() {
                walk.leaves().iter().for_each(|&leaf| tree.push(leaf, |_, _| {}));
            }
            if walk.tip() != cut.tip {
                return Err(EntriesError::Unjoined(cut.position()).into());
            }
            load_base(log, &cut, &store)?;
        }
        let (mut now, mut audit) = (Time::default(), BlockAudit::after(&store.view().latest())?);
        let mut go_to = |position| -> Result<Self, ReplayError> {
            while let Some(stretch) = walk.next(position)? {
                store.apply(&stretch.entries, stretch.after)?;
                audit.take(&stretch.entries, &store.view().latest())?;
                walk.leaves().iter().for_each(|&leaf| tree.push(leaf, |_, _| {}));
                if store.is_full() {
                    store.flush()?;
                    now = now + Duration::from_secs(1);
                    while store.merge_step(now)? == Progress::Worked {}
                }
            }
            let false_block = audit.first_false.map(ReplayError::FalseBlock);
            Ok(Self { view: store.view(), later: store.view(), root: tree.root(), false_block })
        };
        let first = go_to(position)?;
        Ok(Self { later: go_to(later)?.view, ..first })
    }
}

fn load_base(log: &dyn LogCopy, cut: &Cut, store: &Store) -> Result<(), ReplayError> {
    let index = BaseIndex::open(cut, &log.base_piece(cut, BaseIndex::NUMBER)?);
    let mut loader = store.load_base(index.map_err(|_| EntriesError::no_base(cut))?)?;
    for number in loader.wanted() {
        match loader.take(&log.base_piece(cut, number)?) {
            Err(StoreError::BadTransfer { .. }) => return Err(EntriesError::no_base(cut).into()),
            taken => taken?,
        }
    }
    Ok(loader.install()?)
}
