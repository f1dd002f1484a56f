//! Scans of live rows, and the stretches of deleted keys that they have had to cross.
//!
//! A table marks its own blocks of deleted keys, but the head of a queue is behind rows in one run
//! and their deletes in many others. A scan that crosses such a gap leaves a note of it. The next
//! one need only ask what has been written there since.

use std::collections::VecDeque;

use daybook_format::{KeyRange, Op, Position};
use daybook_lock::RwLock;

use crate::cursors::{Deletes, Latest};
use crate::source::{Source, Window};
use crate::{Cursor, Result, VersionRef, View};

/// Stepping over this many deleted keys costs about as much as using a note.
const LEAST_GAP_KEYS: usize = 24;

const MOST_GAPS: usize = 256;

/// A note is made again after this many entries, so that little is ever written since.
const STALE_ENTRIES: u64 = 512;

/// No key in `keys` had a live row at `position`. That is a fact about the log, so it stays true
/// whatever becomes of the files.
#[derive(Clone)]
struct Gap {
    keys: KeyRange,
    position: Position,
}

/// Oldest first.
#[derive(Default)]
pub struct Gaps(RwLock<VecDeque<Gap>>);

impl Gaps {
    /// The newest that has `key`, and that a reader at `position` can use.
    fn around(&self, key: &[u8], position: Position) -> Option<Gap> {
        self.0
            .read()
            .iter()
            .rfind(|gap| gap.position <= position && gap.keys.contains(key))
            .cloned()
    }

    fn note(&self, gap: Gap) {
        /// Readers that are a little behind the newest note need an older one.
        const GENERATIONS: usize = 4;
        let mut gaps = self.0.write();
        let mut same = (0..gaps.len()).filter(|&at| gaps[at].keys.start == gap.keys.start);
        let oldest = same.next().filter(|_| same.count() + 1 >= GENERATIONS);
        if let Some(at) = oldest.or((gaps.len() == MOST_GAPS).then_some(0)) {
            gaps.remove(at);
        }
        gaps.push_back(gap);
    }
}

pub struct Live {
    rows: Latest,
    /// `None` for a scan that leaves out some live rows, and so knows of no gap.
    view: Option<View>,
}

impl Live {
    pub fn new(rows: Latest, view: &View) -> Self {
        Self { view: (rows.window.after == Position::ORIGIN).then(|| view.clone()), rows }
    }

    /// Goes from the deleted key that it stands on to the next live row, if there is one.
    #[cold]
    fn cross(&mut self, start: Vec<u8>) -> Result<bool> {
        let (Self { rows, view: Some(view) }, mut is_news) = (self, true) else {
            unreachable!("only a whole scan crosses gaps")
        };
        let position = rows.window.through;
        if let Some(gap) = view.parts.gaps.around(&start, position) {
            let keys = KeyRange { start: start.clone(), end: gap.keys.end.min(rows.end.clone()) };
            let window = Window { after: gap.position, through: position };
            let mut written = Latest::new(view.sources(&keys, window)?, &keys.end, window);
            rows.skip_to(written.next(Deletes::Skip)?.map_or(&keys.end, |live| live.key()))?;
            is_news = position.since(gap.position) >= STALE_ENTRIES;
        }
        let found = match rows.next_live(LEAST_GAP_KEYS)? {
            Some(top) if top.op() == Op::Delete => {
                is_news = true;
                rows.next(Deletes::Skip)?
            }
            found => found,
        };
        let end = found.map(|top| top.key().to_vec());
        let has_row = end.is_some();
        if is_news {
            let keys = KeyRange { start, end: end.unwrap_or_else(|| rows.end.clone()) };
            view.parts.gaps.note(Gap { keys, position });
        }
        Ok(has_row)
    }
}

impl Cursor for Live {
    fn next(&mut self) -> Result<Option<VersionRef<'_>>> {
        let patience = if self.view.is_some() { LEAST_GAP_KEYS } else { usize::MAX };
        let Some(top) = self.rows.next_live(patience)? else { return Ok(None) };
        if top.op() == Op::Delete {
            let start = top.key().to_vec();
            if !self.cross(start)? {
                return Ok(None);
            }
        }
        self.rows.top().map(Source::version).transpose()
    }

    fn skip_to(&mut self, key: &[u8]) -> Result<()> {
        self.rows.skip_to(key)
    }
}
