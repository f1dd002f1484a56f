//! A view, read at one position.

use daybook_format::{KeyRange, Position, Timestamp};

use crate::caching::Needs;
use crate::cursors::{Diff, History, Inserts, Latest};
use crate::live::Live;
use crate::source::Window;
use crate::table::Trail;
use crate::view::end_of;
use crate::{Cursor, Getter, Reader, Result, Stamp, StoreError, Version, View};

#[derive(Clone, Debug)]
pub struct Snapshot {
    view: View,
    /// Invariant: from the view's horizon to its tip.
    position: Position,
}

impl Snapshot {
    pub(crate) fn new(view: View, position: Position) -> Self {
        Self { view, position }
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    /// The keys that were written between two positions, even below the horizon. For keys that are
    /// written once.
    pub fn scan_within(
        &self,
        range: &KeyRange,
        after: Position,
        through: Position,
    ) -> Result<Box<dyn Cursor>> {
        let window = Window { after, through: through.min(self.position) };
        self.live(range, window)
    }

    fn live(&self, range: &KeyRange, window: Window) -> Result<Box<dyn Cursor>> {
        self.view.cursor_on_any_base(range, self.position, move |view, range| {
            Ok(Box::new(Live::new(view, range, window)?))
        })
    }

    fn window(&self) -> Window {
        Window::through(self.position)
    }

    fn changes(
        &self,
        range: &KeyRange,
        from: Position,
        to: Position,
        inserts: Inserts,
    ) -> Result<Box<dyn Cursor>> {
        self.view.check(from, self.position)?;
        self.view.check(to, self.position)?;
        if from > to {
            return Err(StoreError::Backward { from, to });
        }
        let window = Window { after: from, through: to };
        self.view.cursor_on_any_base(range, from, move |view, range| {
            let changes = Latest::new(view.sources(range, window)?, end_of(range), window);
            Ok(Box::new(Diff::new(changes, view.clone(), inserts)))
        })
    }

    /// The last position before each of the store's runs and segments, the newest first. A history
    /// within two of these reads only what is between them. They differ between projections.
    pub fn ends_of_runs(&self) -> impl Iterator<Item = Position> {
        let segments = self.view.segments(self.window()).rev().map(|it| it.first);
        let runs = self.view.runs(self.window()).rev().map(|it| it.meta.span.first);
        segments.chain(runs).map(Position::previous)
    }

    fn tail_sample(&self, range: &KeyRange) -> impl Iterator<Item = (&[u8], u64)> {
        self.view.segments(self.window()).flat_map(|segment| segment.sample(range, self.position))
    }
}

impl Reader for Snapshot {
    fn position(&self) -> Position {
        self.position
    }

    fn horizon(&self) -> Position {
        self.view.horizon()
    }

    fn snapshot_at(&self, position: Position) -> Result<Snapshot> {
        self.view.check(position, self.position).map(|()| Self::new(self.view.clone(), position))
    }

    fn get(&self, key: &[u8]) -> Result<Option<Version>> {
        self.view.live(key, self.position, None)
    }

    fn getter(&self) -> Box<Getter<'_>> {
        let mut trail = Trail::default();
        Box::new(move |key| self.view.live(key, self.position, Some(&mut trail)))
    }

    fn scan(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.live(range, self.window())
    }

    fn history(&self, range: &KeyRange) -> Result<Box<dyn Cursor>> {
        self.history_within(range, Position::ORIGIN, self.position)
    }

    fn scan_after(&self, range: &KeyRange, after: Position) -> Result<Box<dyn Cursor>> {
        self.live(range, Window { after, through: self.position })
    }

    fn history_within(
        &self,
        range: &KeyRange,
        after: Position,
        through: Position,
    ) -> Result<Box<dyn Cursor>> {
        // Only the versions up to the horizon can tell which of them was live at it.
        let (horizon, through) = (self.horizon(), through.clamp(self.horizon(), self.position));
        let window = Window { after: after.max(horizon), through };
        let open = if after < horizon { History::with_start } else { History::within };
        self.view.cursor_on_any_base(range, window.after, move |view, range| {
            Ok(Box::new(open(view, range, window)?))
        })
    }

    fn position_at(&self, time: Timestamp) -> Result<Option<Position>> {
        Ok(Some(self.view.position_at(time)?.min(self.position)))
    }

    fn diff(&self, range: &KeyRange, from: Position, to: Position) -> Result<Box<dyn Cursor>> {
        self.changes(range, from, to, Inserts::Anywhere)
    }

    fn diff_of_rows(
        &self,
        range: &KeyRange,
        from: Position,
        to: Position,
    ) -> Result<Box<dyn Cursor>> {
        self.changes(range, from, to, Inserts::OnlyNew)
    }

    fn stamp(&self, position: Position) -> Result<Stamp> {
        if position > self.position {
            Err(StoreError::BeyondTip { requested: position, tip: self.position })
        } else if position == Position::ORIGIN {
            Ok(Stamp::default())
        } else {
            self.view.with_stamps(position, |stamps| stamps[0].to_stamp())
        }
    }

    fn stamps(
        &self,
        mut first: Position,
        last: Position,
        visit: &mut dyn FnMut(Timestamp, &str, &str),
    ) -> Result<()> {
        if last > self.position {
            return Err(StoreError::BeyondTip { requested: last, tip: self.position });
        }
        while first <= last {
            first = first.plus(self.view.with_stamps(first, |stamps| {
                let wanted = &stamps[..stamps.len().min(last.since(first) as usize + 1)];
                for stamp in wanted {
                    visit(
                        stamp.time,
                        &String::from_utf8_lossy(stamp.actor),
                        &String::from_utf8_lossy(stamp.reason),
                    );
                }
                wanted.len() as u64
            })?);
        }
        Ok(())
    }

    fn split(&self, range: &KeyRange, parts: usize) -> Result<Vec<KeyRange>> {
        const SAMPLES_PER_PART: usize = 4;
        let parts = parts.clamp(1, 1 << 16);
        let mut samples: Vec<_> =
            self.tail_sample(range).map(|(key, versions)| (key.to_vec(), versions)).collect();
        let of_tail = samples.len();
        self.view.on_any_base(Needs::NO_VERSION, |view| {
            samples.truncate(of_tail);
            let mut runs = view.runs(self.window());
            runs.try_for_each(|run| run.sample(range, SAMPLES_PER_PART * parts, &mut samples))
        })?;
        samples.sort_unstable();
        let total: u64 = samples.iter().map(|(_, versions)| versions).sum();
        let (mut ranges, mut start, mut passed) = (Vec::new(), range.start.clone(), 0);
        for (key, versions) in samples {
            let cuts = ranges.len() + 1;
            if cuts < parts
                && passed * parts as u64 >= total * cuts as u64
                && start < key
                && key < range.end
            {
                ranges
                    .push(KeyRange { start: std::mem::replace(&mut start, key.clone()), end: key });
            }
            passed += versions;
        }
        ranges.push(KeyRange { start, end: range.end.clone() });
        Ok(ranges)
    }

    fn start_of_last(&self, range: &KeyRange, versions: u64) -> Result<Vec<u8>> {
        let mut rest = range.clone();
        for segment in self.view.segments(self.window()) {
            segment.keep_last(&mut rest, versions, self.position);
        }
        self.view.on_any_base(Needs::NO_VERSION, |view| {
            view.runs(self.window()).try_for_each(|run| run.keep_last(&mut rest, versions))
        })?;
        Ok(rest.start)
    }

    fn estimate(&self, range: &KeyRange) -> Result<u64> {
        self.view.on_any_base(Needs::NO_VERSION, |view| {
            let tail = self.tail_sample(range).map(|(_, versions)| Ok(versions));
            view.runs(self.window()).map(|run| run.estimate(range)).chain(tail).sum()
        })
    }
}
