//! The ways to read a range: each key's last version, history and differences.

use daybook_format::protocol::cut::base_leaves_out;
use daybook_format::{KeyRange, Op, Position, reads};

use crate::heap::{Heap, Mark};
use crate::source::{Held, Source, Window};
use crate::table::Trail;
use crate::view::end_of;
use crate::{Cursor, Result, SameRow, VersionRef, View};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Deletes {
    Keep,
    Skip,
}

/// Each key's last version in a window.
pub struct Latest {
    /// Newest source first.
    heap: Heap<dyn Source>,
    pub end: Vec<u8>,
    pub window: Window,
    /// The key last returned. Empty at first, which no key is.
    done: Mark,
    /// The position of that key's first version in the source that it came from.
    first: Position,
    limit: Vec<u8>,
}

impl Latest {
    /// Takes sources oldest first.
    pub fn new(mut sources: Vec<Box<dyn Source>>, end: &[u8], window: Window) -> Self {
        sources.reverse();
        Self {
            heap: Heap::below(sources, end),
            end: end.to_vec(),
            window,
            done: Mark::new(&[]),
            first: Position::ORIGIN,
            limit: Vec::new(),
        }
    }

    /// Moves to the next such version, without decoding its value.
    pub fn next(&mut self, deletes: Deletes) -> Result<Option<&mut (dyn Source + 'static)>> {
        self.next_live(if deletes == Deletes::Skip { usize::MAX } else { 0 })
    }

    /// The same for a live row, unless that is past more than `patience` deleted keys: it then
    /// stops on one of those.
    #[inline]
    pub fn next_live(
        &mut self,
        mut patience: usize,
    ) -> Result<Option<&mut (dyn Source + 'static)>> {
        let at = self.window.through;
        loop {
            let is_done = self.heap.top_is_at(&self.done);
            let Some(first) = self.heap.top().map(|top| top.position()) else { return Ok(None) };
            if first <= at && !is_done {
                self.first = first;
                self.heap.mark_top(&mut self.done);
                let top = self.heap.top().expect("it has just been seen");
                top.settle(at)?;
                if top.op() == Op::Delete && patience > 0 {
                    patience -= 1;
                    if top.is_among_dead(at) && self.skip_dead()? {
                        continue;
                    }
                } else if top.position() > self.window.after {
                    return Ok(self.heap.top());
                }
            }
            let window = self.window;
            if window.after == Position::ORIGIN {
                self.heap.move_top(Source::skip_key)?;
            } else {
                self.heap.move_top(|top| top.skip_into(window))?;
            }
        }
    }

    /// Where [`Self::next`] left it.
    #[inline]
    pub fn top(&mut self) -> Option<&mut (dyn Source + 'static)> {
        self.heap.top()
    }

    pub fn skip_to(&mut self, key: &[u8]) -> Result<()> {
        self.heap.skip_to(key).map(drop)
    }

    /// Jumps over deleted keys, as far as no older source has a row for them to hide.
    /// Returns whether it moved.
    fn skip_dead(&mut self) -> Result<bool> {
        if self.heap.is_tied() {
            return Ok(false);
        }
        let limit = self.heap.least_after_top().unwrap_or(&self.end);
        limit.clone_into(&mut self.limit);
        self.heap.move_top(|top| top.skip_dead(self.window.through, &self.limit)).map(|()| true)
    }
}

/// Which keys an insert may have been written to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Inserts {
    Anywhere,
    OnlyNew,
}

pub struct Diff {
    /// The keys written after the earlier position, up to the later one.
    changes: Latest,
    view: View,
    inserts: Inserts,
    is_same: Box<SameRow>,
    passes_idle_writes: bool,
    trail: Trail,
    found: Held,
}

impl Diff {
    pub fn new(changes: Latest, view: View, inserts: Inserts) -> Self {
        let is_same = Box::new(|_: &[u8], old: &[u8], new: &[u8]| old == new);
        let (passes_idle_writes, trail, found) = Default::default();
        Self { changes, view, inserts, is_same, passes_idle_writes, trail, found }
    }
}

impl Cursor for Diff {
    fn compare_rows_by(&mut self, is_same: Box<SameRow>) {
        self.is_same = is_same;
    }

    fn pass_over_idle_writes(&mut self) {
        self.passes_idle_writes = true;
    }

    fn next(&mut self) -> Result<Option<VersionRef<'_>>> {
        let from = self.changes.window.after;
        while self.changes.next(Deletes::Keep)?.is_some() {
            let (first, is_tied) = (self.changes.first, self.changes.heap.is_tied());
            let new = self.changes.heap.top().expect("it stands on a change").version()?;
            // An insert that is the key's only change had no row before it.
            let is_new = self.inserts == Inserts::OnlyNew
                && new.op == Op::Insert
                && new.position == first
                && !is_tied;
            let mut live_at = |at| self.view.live(new.key, at, Some(&mut self.trail));
            let mut position = new.position;
            let old = if is_new {
                None
            } else if self.passes_idle_writes && new.op != Op::Delete {
                // A key that was written once in the span takes one lookup, as it does below.
                loop {
                    match live_at(position.previous())? {
                        Some(old) if old.position <= from => break Some(old),
                        Some(earlier) if (self.is_same)(new.key, &earlier.value, new.value) => {
                            position = earlier.position;
                        }
                        _ => break live_at(from)?,
                    }
                }
            } else {
                live_at(from)?
            };
            let (op, value) = match (&old, new.op) {
                (None, Op::Delete) => continue,
                (None, _) => (Op::Insert, new.value),
                (Some(old), Op::Delete) => (Op::Delete, &*old.value),
                (Some(old), _) if (self.is_same)(new.key, &old.value, new.value) => continue,
                (Some(_), _) => (Op::Update, new.value),
            };
            self.found.set(VersionRef { op, value, position, ..new });
            return Ok(Some(self.found.get()));
        }
        Ok(None)
    }
}

/// What a horizon retains. It hides whatever cleanup may drop, so it never shows cleanup's progress.
pub struct History {
    /// Oldest source first.
    heap: Heap<dyn Source>,
    /// From the horizon, or later, to the position read, or earlier.
    window: Window,
    /// Whether it starts with the row that was live at the window's start.
    shows_start: bool,
    /// Whether its sources pass what is outside the window by themselves, which spares the heap.
    /// One key's history would only walk on into other keys.
    is_sparse: bool,
    /// Whether the top source's version was returned by the last call.
    top_is_spent: bool,
    at_horizon: Held,
    reads_floor: Position,
    cut: Position,
}

impl History {
    /// Starts with the rows that were live at the window's start.
    pub fn with_start(view: &View, range: &KeyRange, window: Window) -> Result<Self> {
        let whole = Self::within(view, range, Window::through(window.through))?;
        Ok(Self { window, shows_start: true, is_sparse: false, ..whole })
    }

    /// Gives only the versions inside its window.
    pub fn within(view: &View, range: &KeyRange, window: Window) -> Result<Self> {
        Ok(Self {
            heap: Heap::below(view.sources(range, window)?, end_of(range)),
            window,
            shows_start: false,
            is_sparse: window.after > Position::ORIGIN && range.as_single().is_none(),
            top_is_spent: false,
            at_horizon: Held::default(),
            reads_floor: view.reads_floor(),
            cut: view.cut(),
        })
    }

    /// Passes the top key's versions up to the horizon, and keeps the last.
    fn pass_horizon(&mut self, horizon: Position) -> Result<()> {
        while let Some(top) = self.heap.top() {
            top.settle(horizon)?;
            self.at_horizon.set(top.version()?);
            self.heap.move_top(Source::advance)?;
            let key = &self.at_horizon.key;
            if !self.heap.top().is_some_and(|top| top.position() <= horizon && top.key() == key) {
                break;
            }
        }
        Ok(())
    }
}

impl Cursor for History {
    fn skip_to(&mut self, key: &[u8]) -> Result<()> {
        self.heap.skip_to(key).map(|moved| self.top_is_spent &= !moved)
    }

    fn next(&mut self) -> Result<Option<VersionRef<'_>>> {
        if std::mem::take(&mut self.top_is_spent) {
            let (window, is_sparse) = (self.window, self.is_sparse);
            self.heap
                .move_top(|top| if is_sparse { top.advance_into(window) } else { top.advance() })?;
        }
        loop {
            let Some(top) = self.heap.top() else { return Ok(None) };
            let position = top.position();
            if position > self.window.through {
                self.heap.move_top(Source::skip_key)?;
            } else if position <= self.reads_floor
                && (reads::may_leave(top.key()) || base_leaves_out(top.key(), position, self.cut))
            {
                self.heap.move_top(Source::advance)?;
            } else if position > self.window.after {
                self.top_is_spent = true;
                return self.heap.top().map(Source::version).transpose();
            } else if !self.shows_start {
                let window = self.window;
                self.heap.move_top(|top| top.settle(window.after).and_then(|()| top.advance()))?;
            } else {
                self.pass_horizon(self.window.after)?;
                if self.at_horizon.op != Op::Delete {
                    return Ok(Some(self.at_horizon.get()));
                }
            }
        }
    }
}
