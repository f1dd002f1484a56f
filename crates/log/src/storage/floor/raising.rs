//! The disk's part in raising the floor.

use std::sync::Arc;

use bytes::Bytes;
use daybook_disk::Disk;
use daybook_format::{ClusterId, Position, Tip};

use super::Floor;
use crate::storage::sealed;
use crate::storage::segment::{Segment, remove_if_present, sync_folder};
use crate::{LogError, Sizes};

#[derive(Clone, Debug)]
pub enum Raising {
    /// The archives have been seen to hold `after + 1..=tip`, and `newest` should end there.
    Trim { cluster: ClusterId, after: Position, newest: Segment, tip: Tip, note: Bytes },
    /// The same for `after + 1..=last`, which the floor has already passed.
    Sweep { after: Position, last: Position, floor: Arc<Floor> },
    /// The leader's, which this log does not lead to.
    Install(Arc<Floor>),
}

impl Raising {
    pub fn position(&self) -> Position {
        match self {
            Self::Trim { tip, .. } => tip.position,
            Self::Sweep { floor, .. } | Self::Install(floor) => floor.tip().position,
        }
    }

    /// Returns the floor that is now durable, or `None` if it has changed nothing.
    pub fn run(self, disk: &dyn Disk, sizes: &Sizes) -> Result<Option<Arc<Floor>>, LogError> {
        let (position, files) = (self.position(), Segment::list(disk)?);
        let (after, last, floor) = match self {
            Self::Sweep { after, last, floor } => (after, last, floor),
            Self::Trim { cluster, after, newest, tip, note } => {
                let summary = sealed::read_summary(disk, &newest).ok().flatten();
                let Some(summary) = summary.filter(|it| it.tip == tip) else { return Ok(None) };
                (after, position, Arc::new(Floor::new(cluster, summary, note)))
            }
            Self::Install(floor) => {
                // These can never commit, and would pass for what follows the floor. The newest
                // goes first, so that a crash leaves a shorter log, never one with a gap.
                for segment in files.iter().rev().filter(|it| it.after >= position) {
                    remove_if_present(disk, &segment.name())?;
                    sync_folder(disk)?;
                }
                (position, position, floor)
            }
        };
        floor.save(disk, sizes)?;
        for segment in files.iter().filter(|it| it.after >= after && it.is_below(last)) {
            remove_if_present(disk, &segment.name())?;
        }
        sync_folder(disk).map(|()| Some(floor))
    }
}
