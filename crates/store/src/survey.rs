//! Crosses gaps in the background, so that no reader has to be the first.
//!
//! Flushes and merges tell it where they have written whole blocks of deleted keys. It scans from
//! there, and from the start of each wide gap already known, to the next live row.

use std::collections::BTreeSet;

use daybook_format::{KeyRange, Op, probe};

use crate::live::{Live, ROUND_KEYS};
use crate::source::Window;
use crate::store::Shared;
use crate::{Progress, Result};

/// More starts than this are dropped. A later merge will offer them again.
const MOST_STARTS: usize = 1 << 16;

/// A gap that rows have been written into is noted again in up to this many pieces.
const MOST_PIECES: usize = 8;

/// What it has learnt waits for the next manifest, unless that took this many whole steps.
const UNSAVED_STEPS: usize = 4;

#[derive(Default)]
pub struct Survey {
    starts: BTreeSet<Vec<u8>>,
    /// Steps that ended inside a gap, since it last had nothing to do.
    long_steps: usize,
}

impl Survey {
    /// Call it once the manifest has the tables that `starts` came from.
    pub fn add(&mut self, starts: impl IntoIterator<Item = Vec<u8>>) {
        self.starts.extend(starts.into_iter().take(MOST_STARTS - self.starts.len()));
    }

    pub fn step(&mut self, store: &Shared) -> Result<Progress> {
        let Some(start) = self.starts.pop_first() else {
            if std::mem::take(&mut self.long_steps) < UNSAVED_STEPS {
                return Ok(Progress::Idle);
            }
            return store.commit(|_| {}).map(|()| Progress::Worked);
        };
        let view = store.durable_view();
        let (gaps, position) = (&view.parts.layout.gaps, view.tip().position);
        let known = gaps.around(&start, position).map(|gap| gap.keys.end);
        let range = KeyRange { start, ..KeyRange::all() };
        let mut scan = Live::new(&view, &range, Window::through(position))?;
        scan.notes_all = known.is_some();
        let mut rounds = store.options.step_versions.div_ceil(ROUND_KEYS);
        let (mut reached, mut intruder) = (range.end.clone(), None);
        for _ in 0..MOST_PIECES {
            let Some(top) = scan.advance(&mut rounds)? else {
                reached.clone_from(&range.end);
                break;
            };
            top.key().clone_into(&mut reached);
            if top.op() == Op::Delete && intruder.is_none() {
                probe::reached("store-survey-paused");
                self.starts.insert(range.start);
                self.long_steps += 1;
                return Ok(Progress::Worked);
            }
            if top.op() == Op::Delete || known.as_ref().is_none_or(|end| reached >= *end) {
                break;
            }
            intruder.get_or_insert_with(|| reached.clone());
        }
        intruder.inspect(|key| gaps.forget(key, position));
        self.starts = self.starts.split_off(&reached);
        Ok(Progress::Worked)
    }
}
