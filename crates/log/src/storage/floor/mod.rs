//! The floor: the last entry that this replica leaves to the archives.
//!
//! It rises in two ways. A [`Trim`] says that this replica has read its oldest segments back from
//! the archives. Or the leader gives its own floor to a follower whose log ends below it. Only a
//! trim unlinks a committed entry, so that follower's older files wait for its next one.

mod file;
mod raising;
mod recall;
mod trim;

use std::sync::Arc;

use daybook_format::probe::reached;
use daybook_format::{Position, Tip};

pub use file::{FILES, Floor};
pub use raising::Raising;
pub use recall::{ArchivedLog, Recall};
pub use trim::{Surplus, Trim};

use super::Storage;
use super::chore::Chore;
use super::writer::Placement;

impl Storage {
    pub fn floor(&self) -> Option<&Arc<Floor>> {
        self.catalog.floor.as_ref()
    }

    pub fn floor_tip(&self) -> Tip {
        self.catalog.floor_tip()
    }

    /// Takes an order, unless another is under way or it does not fit the log as it now is.
    pub fn trim(&mut self, Trim { surplus: Surplus { after, tip }, note }: Trim) {
        if self.raising.is_some() {
            return;
        }
        let cluster = self.config.cluster;
        let newest = self.catalog.find(tip.position).filter(|it| it.is_sealed());
        let last = tip.position;
        self.raising = match self.floor() {
            Some(floor) if floor.tip() == tip => {
                let floor = Arc::new(Floor::new(cluster, floor.summary(), note));
                Some(Raising::Sweep { after, last, floor })
            }
            // The leader has given a higher one, with its own note, while these were read back.
            Some(floor) if floor.tip().position > last => {
                Some(Raising::Sweep { after, last, floor: floor.clone() })
            }
            _ => newest.map(|newest| Raising::Trim { cluster, after, newest, tip, note }),
        };
    }

    /// Takes the floor of a leader that has told this replica to fetch.
    pub fn hear_floor(&mut self, floor: Floor) {
        let tip = floor.tip();
        if tip.position <= self.commit
            || self.raising.is_some()
            || floor.cluster != self.config.cluster
        {
            return;
        }
        if self.tail.tip_at(tip.position) == Some(tip) {
            return self.commit_to(tip.position);
        }
        self.raising = Some(Raising::Install(Arc::new(floor)));
    }

    /// While it is, nothing is added to the log, in memory or on disk.
    pub(super) fn is_installing(&self) -> bool {
        matches!(self.raising, Some(Raising::Install(_)))
    }

    /// Whether work on the segment that ends here would be wasted.
    pub(super) fn is_leaving(&self, last: Position) -> bool {
        self.is_installing() || self.raising.as_ref().is_some_and(|it| last <= it.position())
    }

    pub(super) fn raising_chore(&self) -> Option<Chore> {
        let is_writing = self.writing_since.is_some() || self.catch_up.is_writing();
        let raising = self.raising.clone().filter(|_| !(self.is_installing() && is_writing))?;
        Some(Chore::Raise { disk: self.catalog.disk.clone(), raising, sizes: self.config.sizes })
    }

    /// `floor` is on the disk. There is none if the order was declined.
    pub(super) fn finish_raising(&mut self, floor: Option<Arc<Floor>>) {
        let was_installing = self.is_installing();
        self.raising = None;
        let Some(floor) = floor else { return };
        self.catalog.raise(floor.clone());
        if was_installing {
            reached("trim-floor-installed");
            self.catalog.open.clear();
            (self.placement, self.is_all_marked) = (Placement::new(None), true);
            self.upkeep.forget_below(Position::UNCOMMITTED);
            self.catch_up.start_again();
            self.end_with(floor.summary());
        } else {
            reached("trim-floor-raised");
            self.upkeep.forget_below(floor.tip().position);
        }
    }
}
