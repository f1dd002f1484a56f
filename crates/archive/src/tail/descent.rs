//! Proving that an archived tip is one of this log's, from the floor down.
//!
//! Keys and signatures cannot, since a copy of the cluster that went another way has them too. But
//! a part that has a proved tip is of this log up to there. So are the tip before that part, and
//! the hashes over earlier entries in its edge of the tree, and those prove an earlier part. Two
//! steps leave a 256th of the way.

use std::collections::BTreeMap;

use daybook_format::{Hash, Position, Tip};
use parking_lot::Mutex;

use super::shelf::Shelf;
use crate::stored::Header;
use crate::{ArchiveError, Objects};

const KEPT_TIPS: usize = 1 << 16;

/// Tips of the committed log. They hold for every archive, and under every later floor.
#[derive(Default)]
pub struct Proved(Mutex<BTreeMap<Position, Hash>>);

impl Proved {
    /// The first at `position` or later, which is at most the floor's.
    pub fn nearest(&self, floor: Tip, position: Position) -> Tip {
        let tips = self.0.lock();
        let found = tips.range(position..floor.position).next();
        found.map_or(floor, |(&position, &hash)| Tip { position, hash })
    }

    pub fn add(&self, tip: Tip) {
        let mut tips = self.0.lock();
        if tips.len() >= KEPT_TIPS {
            tips.clear();
        }
        tips.insert(tip.position, tip.hash);
    }
}

/// The header of a part that has `known`.
pub fn header_at<O: Objects>(shelf: &Shelf<O>, known: Tip) -> Result<Header, ArchiveError> {
    let (header, tip) = shelf.tip_at(known.position)?;
    (tip == known).then_some(header).ok_or(ArchiveError::OtherHistory(known.position))
}

/// An earlier tip of the log that has `known`, but none before `goal`. The header may be from
/// another archive.
pub fn step_down<O: Objects>(
    shelf: &Shelf<O>,
    (known, header): (Tip, &Header),
    goal: Position,
) -> Result<Tip, ArchiveError> {
    if header.before.position < goal {
        return shelf.tip_before(known, goal);
    }
    let end = header.edge.end_of_hash_over(goal);
    if end >= header.before.position {
        return Ok(header.before);
    }
    let (earlier, tip) = shelf.tip_at(end)?;
    if earlier.edge.agrees_up_to(&header.edge, end) {
        return Ok(if earlier.before.position >= goal { earlier.before } else { tip });
    }
    // Parts may overlap, and the edge of one that ends later may have merged those hashes.
    let ends_later = earlier.after.position > header.after.position;
    ends_later.then_some(header.before).ok_or(ArchiveError::OtherHistory(end))
}
