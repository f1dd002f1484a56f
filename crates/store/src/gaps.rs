//! Notes of the stretches of deleted keys that scans have had to cross.
//!
//! A table marks its own blocks of deleted keys, but the head of a queue is behind rows in one run
//! and their deletes in many others. A scan that crosses such a gap leaves a note of it. The next
//! one need only ask what has been written there since. The manifest keeps the widest notes.

use std::cmp::Reverse;
use std::sync::OnceLock;

use daybook_format::{KeyRange, Position};
use daybook_lock::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use crate::StoreError;
use crate::layout::MANIFEST;

const MOST_GAPS: usize = 128;

/// No more notes than this go in the manifest, and none with longer keys.
const MOST_WIDE_GAPS: usize = 32;
const MOST_WIDE_KEY_BYTES: usize = 256;

/// Readers that are a little behind the newest note need one that it covers.
const OLDER_GENERATIONS: usize = 2;

/// No key in `keys` had a live row at `position`. That is a fact about the log, so it stays true
/// whatever becomes of the files.
#[derive(Clone, Serialize, Deserialize)]
pub struct Gap {
    pub keys: KeyRange,
    pub position: Position,
    /// Roughly how many a scan would pass without the note.
    pub versions: u64,
}

impl Gap {
    fn covers(&self, other: &Self) -> bool {
        self.keys.start <= other.keys.start && other.keys.end <= self.keys.end
    }
}

#[derive(Default)]
pub struct Gaps {
    /// In the order of their making.
    notes: RwLock<Vec<Gap>>,
    /// What the audit has yet to cross of those that a manifest gave.
    unchecked: Mutex<Vec<Gap>>,
    damage: OnceLock<StoreError>,
}

impl Gaps {
    pub fn new(mut gaps: Vec<Gap>) -> Self {
        gaps.truncate(MOST_GAPS);
        Self { unchecked: Mutex::new(gaps.clone()), notes: RwLock::new(gaps), ..Self::default() }
    }

    pub fn unchecked(&self) -> Option<Gap> {
        self.unchecked.lock().last().cloned()
    }

    /// What [`Self::unchecked`] gave is true: all of it, or up to where the `rest` starts.
    pub fn checked(&self, rest: Option<Vec<u8>>) {
        let mut unchecked = self.unchecked.lock();
        if let Some((mut gap, rest)) = unchecked.pop().zip(rest) {
            gap.keys.start = rest;
            unchecked.push(gap);
        }
    }

    /// It is false, and scans may have made other notes from it.
    pub fn refute(&self) -> StoreError {
        self.unchecked.lock().clear();
        self.notes.write().clear();
        let problem = "a note of deleted keys hides a live row";
        self.damage.get_or_init(|| StoreError::damaged(MANIFEST, problem)).clone()
    }

    pub fn damage(&self) -> Option<StoreError> {
        self.damage.get().cloned()
    }

    /// The latest that has `key`, and that a reader at `position` can use.
    pub fn around(&self, key: &[u8], position: Position) -> Option<Gap> {
        let gaps = self.notes.read();
        let usable = gaps.iter().filter(|gap| gap.position <= position && gap.keys.contains(key));
        usable.max_by_key(|gap| (gap.position, &gap.keys.end)).cloned()
    }

    pub fn note(&self, gap: Gap) {
        let mut gaps = self.notes.write();
        let is_outdated = |old: &Gap| old.position <= gap.position && gap.covers(old);
        let mut excess = gaps.iter().filter(|old| is_outdated(old)).count();
        gaps.retain(|old| {
            let goes = excess > OLDER_GENERATIONS && is_outdated(old);
            excess -= usize::from(goes);
            !goes
        });
        if gaps.len() == MOST_GAPS {
            let mut widths: Vec<_> = gaps.iter().map(|old| old.versions).collect();
            let median = *widths.select_nth_unstable(MOST_GAPS / 2).1;
            let narrow = gaps.iter().position(|old| old.versions <= median);
            gaps.remove(narrow.expect("the median is among them"));
        }
        gaps.push(gap);
    }

    /// Drops the notes from before `position` whose stretch has since had `key` written into it.
    pub fn forget(&self, key: &[u8], position: Position) {
        self.notes.write().retain(|gap| !(gap.position < position && gap.keys.contains(key)));
    }

    /// The widest notes from up to `position`, leaving out those that a later one covers.
    pub fn widest(&self, position: Position) -> Vec<Gap> {
        let fits = |gap: &&Gap| {
            gap.position <= position
                && gap.keys.start.len().max(gap.keys.end.len()) <= MOST_WIDE_KEY_BYTES
        };
        let mut gaps: Vec<_> = self.notes.read().iter().rev().filter(fits).cloned().collect();
        gaps.sort_by_key(|gap| Reverse(gap.position));
        let mut widest: Vec<Gap> = Vec::new();
        for gap in gaps {
            if !widest.iter().any(|later| later.covers(&gap)) {
                widest.push(gap);
            }
        }
        widest.sort_by_key(|gap| Reverse(gap.versions));
        widest.truncate(MOST_WIDE_GAPS);
        widest
    }
}
