//! What a run takes from its grant, and from the proposals before it in its chain.

use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use daybook_format::probe::reached;
use daybook_format::{Guess, KeyRange};

use crate::desk::Guesses;

/// Invariant: a run reads a key either always as one guess, or never as a guess.
#[derive(Debug)]
pub(super) struct Guessing {
    /// Given up when the run is proposed, so that the chain can add to it without a copy.
    offered: Option<Arc<Guesses>>,
    pub taken: Vec<Guess>,
    /// It has looked at something that the chain changes, and that cannot be guessed.
    pub is_spoilt: bool,
}

impl Guessing {
    pub fn new(offered: Arc<Guesses>) -> Self {
        Self { offered: Some(offered), taken: Vec::new(), is_spoilt: false }
    }

    /// The image to read in place of the snapshot's. The run then depends on it.
    pub fn take(&mut self, key: &[u8]) -> Option<Bytes> {
        if let Some(guess) = self.taken.iter().find(|guess| guess.key == key) {
            return Some(guess.image.clone());
        }
        let image = self.offered.as_ref()?.get(key)?.clone();
        self.is_spoilt |= image.is_none();
        let image = image?;
        reached("guess-taken");
        self.taken.push(Guess { key: key.to_vec(), image: image.clone() });
        Some(image)
    }

    /// Scans see only the snapshot, so the leader would refuse one over the chain's writes.
    pub fn note_scan(&mut self, range: &KeyRange) {
        let bounds = (Bound::Included(&range.start[..]), Bound::Excluded(&range.end[..]));
        let is_hit = |offered: &Arc<Guesses>| offered.range::<[u8], _>(bounds).next().is_some();
        self.is_spoilt |= !range.is_empty() && self.offered.as_ref().is_some_and(is_hit);
    }

    pub fn close(&mut self) {
        self.offered = None;
    }
}
