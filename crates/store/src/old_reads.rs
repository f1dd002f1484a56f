//! Records of reads leave the store once the log's [floor](reads::FLOOR) has passed them.
//!
//! Every merge drops them. An old run may never merge again, so the tables that hold them are also
//! written again by themselves. They lie together in key order, so those are few.

use std::cmp::max_by_key;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use daybook_format::{Position, key, reads};

use crate::layout::Layout;
use crate::run::{Run, Span};
use crate::run_cursor::RunCursor;
use crate::source::{Keyed, Source, Window};
use crate::{FileId, Reader, Result, Snapshot, StoreError, View};

impl View {
    /// Histories leave out the batches up to here, and a lookup or a scan may lack them.
    pub fn reads_floor(&self) -> Position {
        self.head.reads_floor
    }

    /// A state whose blocks list every batch up to that floor. It is past the tip only if the view
    /// has been [renewed](Snapshot::renewed).
    pub fn with_blocks(&self) -> Snapshot {
        let head = max_by_key(self.parts.layout.head, self.head, |head| head.tip.position);
        Snapshot::new(Self { head, parts: self.parts.clone() }, head.tip.position)
    }

    /// The entry that last moved that floor.
    pub fn reads_floor_moved(&self) -> Result<Position> {
        Ok(self.latest().get(reads::FLOOR)?.map_or(Position::ORIGIN, |found| found.position))
    }

    /// As the entries set it. A store that was made from a later cut's base has a higher one.
    pub(crate) fn reads_floor_at(&self, position: Position) -> Result<Position> {
        let found = self.at(position)?.get(reads::FLOOR)?;
        let floor = found.and_then(|it| Some(key::horizon_from(&it.value)?.min(it.position)));
        Ok(floor.unwrap_or_default())
    }

    /// Refuses if any batch written after `after` has left since `position`.
    pub fn check_reads_kept(&self, after: Position, position: Position) -> Result<()> {
        let floor = self.reads_floor();
        let are_kept = floor <= after || floor == self.reads_floor_at(position)?.max(self.cut());
        are_kept.then_some(()).ok_or(StoreError::ReadsLeft { floor })
    }
}

/// Finds the tables to write again.
#[derive(Default)]
pub struct Finder {
    /// Where each table's first batch was written. That one stands for all, as they are in order of
    /// time. If it was late, the others stay for one more window at most.
    first_batches: BTreeMap<FileId, Option<Position>>,
}

impl Finder {
    /// A run, and adjacent tables of it that share no key with the others.
    pub fn next(
        &mut self,
        layout: &Layout,
        busy: impl Fn(&Run) -> bool,
    ) -> Result<Option<(Span, Range<usize>)>> {
        let (floor, known) = (layout.head.reads_floor, std::mem::take(&mut self.first_batches));
        let reached = layout.runs.iter().take_while(|run| run.meta.span.first <= floor);
        let is_free =
            |run: &&Arc<Run>| !busy(run) && run.meta.merging.is_none() && run.meta.from.is_empty();
        for run in reached.filter(is_free) {
            for (number, table) in run.tables.iter().enumerate() {
                let meta = &table.meta;
                if meta.oldest > floor || !reads::meets_batches(&meta.first_key, &meta.last_key) {
                    continue;
                }
                let first = match known.get(&meta.file.id) {
                    Some(&first) => first,
                    None => first_batch(&Arc::new(run.part(number..number + 1)))?,
                };
                self.first_batches.insert(meta.file.id, first);
                if first.is_some_and(|first| first <= floor) {
                    self.first_batches.extend(known);
                    return Ok(Some((run.meta.span, run.with_whole_keys(number..number + 1))));
                }
            }
        }
        Ok(None)
    }
}

fn first_batch(run: &Arc<Run>) -> Result<Option<Position>> {
    let keys = reads::batches();
    let Some(mut cursor) = RunCursor::open(run, &keys.start, &keys.end, Window::ALL)? else {
        return Ok(None);
    };
    while !reads::may_leave(cursor.key()) {
        if !cursor.advance()? || !keys.contains(cursor.key()) {
            return Ok(None);
        }
    }
    Ok(Some(cursor.position()))
}
