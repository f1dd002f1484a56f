//! What a run takes from its grant, and from the proposals before it in its group.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use daybook_format::probe::reached;
use daybook_format::{KeyRange, SpeculativeRead};

use crate::desk::Uncommitted;

/// Invariant: a run reads a key either always as one speculative image, or never as one.
#[derive(Debug)]
pub(super) struct Speculation {
    /// Given up when the run is proposed, so that the group can add to it without a copy.
    offered: Option<Arc<Uncommitted>>,
    pub taken: Vec<SpeculativeRead>,
    /// It has looked at something that the group changes, and that has no image here.
    pub is_spoilt: bool,
}

impl Speculation {
    pub fn new(offered: Arc<Uncommitted>) -> Self {
        Self { offered: Some(offered), taken: Vec::new(), is_spoilt: false }
    }

    /// The image to read in place of the snapshot's. The run then depends on it.
    pub fn take(&mut self, key: &[u8]) -> Option<Bytes> {
        if let Some(read) = self.taken.iter().find(|read| read.key == key) {
            return Some(read.image.clone());
        }
        let image = self.offered.as_ref()?.get(key)?.clone();
        self.is_spoilt |= image.is_none();
        let image = image?;
        reached("speculative-read");
        self.taken.push(SpeculativeRead { key: key.to_vec(), image: image.clone() });
        Some(image)
    }

    /// Scans see only the snapshot, so the leader would refuse one over the group's writes.
    pub fn note_scan(&mut self, range: &KeyRange) {
        let bounds = (Bound::Included(&range.start[..]), Bound::Excluded(&range.end[..]));
        let is_hit = |offered: &Arc<Uncommitted>| offered.range::<[u8], _>(bounds).next().is_some();
        self.is_spoilt |= !range.is_empty() && self.offered.as_ref().is_some_and(is_hit);
    }

    pub fn close(&mut self) {
        self.offered = None;
    }
}
