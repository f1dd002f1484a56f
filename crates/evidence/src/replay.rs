//! Building a projection's state from a copy of the log.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::Disk;
use daybook_format::{Hash, Position, Time, Tip};
use daybook_proof::{EntriesError, Frontier, Walk};
use daybook_store::{Options, Progress, Store, StoreError, View};

use crate::LogCopy;

#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    #[error("the log ends at position {last}, before position {wanted}; use a later copy")]
    Short { last: Position, wanted: Position },

    #[error(transparent)]
    Log(#[from] EntriesError),

    #[error("the replay's scratch store failed: {0}")]
    Scratch(#[from] StoreError),
}

/// The state after entries `1..=position`.
pub struct Replay {
    pub view: View,
    /// Of the Merkle tree over those entries.
    pub root: Hash,
}

impl Replay {
    /// `scratch` must be empty, and needs about as much room as a projection.
    pub fn run(
        log: &dyn LogCopy,
        position: Position,
        scratch: Arc<dyn Disk>,
    ) -> Result<Self, ReplayError> {
        if log.last() < position {
            return Err(ReplayError::Short { last: log.last(), wanted: position });
        }
        let store = Store::open(scratch, Options::default())?;
        let (mut walk, mut tree) = (Walk::new(log, Tip::ORIGIN), Frontier::default());
        let mut now = Time::default();
        while let Some(stretch) = walk.next(position)? {
            store.apply(&stretch.entries, stretch.after)?;
            walk.leaves().iter().for_each(|&leaf| tree.push(leaf, |_, _| {}));
            if store.is_full() {
                store.flush()?;
                now = now + Duration::from_secs(1);
                while store.merge_step(now)? == Progress::Worked {}
            }
        }
        Ok(Self { view: store.view(), root: tree.root() })
    }
}
