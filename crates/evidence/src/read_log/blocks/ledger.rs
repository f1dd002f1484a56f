//! How far blocks have been made, and which of their batches the stores still keep.

use std::collections::VecDeque;

use daybook_format::{Position, Timestamp};
use daybook_store::{Reader, View};
use serde::{Deserialize, Serialize};

use super::{INVALID, Result};

/// The floor moves by about this share of the window. Each move rewrites a table in every store.
pub const STEPS_IN_WINDOW: u64 = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// Every batch that was written up to here is in a block.
    pub listed: Position,
    /// The next block's number.
    pub blocks: u64,
    /// No batch with a later time has left.
    pub latest_left: Option<Timestamp>,
    /// What is listed and above the floor, oldest first.
    window: VecDeque<Step>,
}

/// Batches that will leave together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub through: Position,
    /// Of their keys and values.
    pub bytes: u64,
    pub latest: Timestamp,
}

impl Ledger {
    pub const KEY: &[u8] = b"\0\0\0\x04\xfb";

    pub fn read(reader: &dyn Reader) -> Result<Self> {
        let found = reader.get(Self::KEY)?.map(|found| super::decode(&found.value));
        Ok(found.transpose()?.unwrap_or_default())
    }

    /// The one that accounts for all that the view lacks.
    pub fn of(view: &View) -> Result<Self> {
        let ledger = Self::read(&view.with_blocks())?;
        // What a cut has destroyed needs no block.
        if ledger.listed.max(view.cut()) < view.reads_floor() {
            Err(INVALID.into())
        } else {
            Ok(ledger)
        }
    }

    /// Takes newly listed batches. Returns the floor that keeps the rest within the window, if it
    /// must move.
    pub fn add(&mut self, new: Step, window_bytes: u64) -> Option<Position> {
        self.listed = new.through;
        match self.window.back_mut().filter(|last| last.bytes < window_bytes / STEPS_IN_WINDOW) {
            Some(last) => {
                let (bytes, latest) = (last.bytes + new.bytes, last.latest.max(new.latest));
                *last = Step { bytes, latest, ..new };
            }
            None => self.window.push_back(new),
        }
        let mut floor = None;
        while self.window.iter().map(|step| step.bytes).sum::<u64>() > window_bytes {
            let oldest = self.window.pop_front().expect("an empty window has no bytes");
            self.latest_left = self.latest_left.max(Some(oldest.latest));
            floor = Some(oldest.through);
        }
        floor
    }
}
