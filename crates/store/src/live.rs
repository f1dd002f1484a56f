//! Scans of live rows, which use and leave [notes of gaps](crate::gaps).

use daybook_format::{KeyRange, Op, Position};

use crate::cursors::Latest;
use crate::gaps::Gap;
use crate::source::{Source, Window};
use crate::view::end_of;
use crate::{Cursor, Reader, Result, Snapshot, VersionRef, View};

/// Stepping over this many deleted keys costs about as much as using a note.
const LEAST_GAP_KEYS: usize = 24;

/// A scan that is already in a gap looks for a note again after this many more.
pub const ROUND_KEYS: usize = 256;

/// A note is made again after this many entries, so that little is ever written since.
const STALE_ENTRIES: u64 = 512;

/// The gap that a scan is in.
struct Crossing {
    /// Invariant: no live row is between this and the scan's key.
    start: Vec<u8>,
    /// Whether a note of it would say more than the one that was used.
    is_news: bool,
}

impl Crossing {
    /// Where to go on from `key`, if a note has it. No row between the two is live.
    fn jump(
        &mut self,
        key: &[u8],
        end: &[u8],
        at: Position,
        view: &View,
    ) -> Result<Option<Vec<u8>>> {
        let Some(gap) = view.parts.layout.gaps.around(key, at) else {
            self.is_news = true;
            return Ok(None);
        };
        self.is_news |= self.start < gap.keys.start
            || self.start == gap.keys.start && at.since(gap.position) >= STALE_ENTRIES;
        let keys = KeyRange { start: key.to_vec(), end: end.min(&gap.keys.end).to_vec() };
        let window = Window { after: gap.position, through: at };
        let mut written = Latest::new(view.sources(&keys, window)?, &keys.end, window);
        let Some(first) = written.next_live(ROUND_KEYS)? else { return Ok(Some(keys.end)) };
        self.is_news |= first.op() == Op::Delete;
        Ok(Some(first.key().to_vec()))
    }
}

pub struct Live {
    rows: Latest,
    /// `None` for a scan that leaves out some live rows, and so knows of no gap.
    view: Option<View>,
    /// Set until the first move, so that the note of a gap there starts where such scans do.
    crossing: Option<Crossing>,
    /// Whether to note even a gap that is known.
    pub notes_all: bool,
}

impl Live {
    pub fn new(view: &View, range: &KeyRange, window: Window) -> Result<Self> {
        let (end, is_whole) = (end_of(range), window.after == Position::ORIGIN);
        let (mut crossing, mut rest) = (None, None);
        if is_whole && *range.start < *end {
            let first = crossing.insert(Crossing { start: range.start.clone(), is_news: false });
            let start = first.jump(&range.start, end, window.through, view)?;
            first.is_news &= start.is_some();
            rest = start.map(|start| KeyRange { start, end: end.to_vec() });
        }
        let rows = Latest::new(view.sources(rest.as_ref().unwrap_or(range), window)?, end, window);
        Ok(Self { rows, view: is_whole.then(|| view.clone()), crossing, notes_all: false })
    }

    /// Moves to the next live row, unless `rounds` run out: it then stops on a deleted key.
    #[inline]
    pub fn advance(&mut self, rounds: &mut usize) -> Result<Option<&mut (dyn Source + 'static)>> {
        let patience = if self.view.is_some() { LEAST_GAP_KEYS } else { usize::MAX };
        let is_deleted = self.rows.next_live(patience)?.is_some_and(|top| top.op() == Op::Delete);
        let crossing = self.crossing.take();
        if is_deleted || crossing.as_ref().is_some_and(|first| first.is_news || self.notes_all) {
            self.cross(crossing, rounds)?;
        }
        Ok(self.rows.top())
    }

    #[cold]
    fn cross(&mut self, mut crossing: Option<Crossing>, rounds: &mut usize) -> Result<()> {
        let Self { rows, view: Some(view), notes_all, .. } = self else {
            unreachable!("only a whole scan crosses gaps")
        };
        let position = rows.window.through;
        while let Some(top) = rows.top().filter(|top| top.op() == Op::Delete && *rounds > 0) {
            let key = top.key().to_vec();
            let crossing =
                crossing.get_or_insert_with(|| Crossing { start: key.clone(), is_news: false });
            if let Some(later) = crossing.jump(&key, &rows.end, position, view)? {
                rows.skip_to(&later)?;
            }
            rows.next_live(ROUND_KEYS)?;
            *rounds -= 1;
        }
        let Some(Crossing { start, .. }) = crossing.filter(|it| it.is_news || *notes_all) else {
            return Ok(());
        };
        let end = rows.top().map(|top| top.key().to_vec());
        let keys = KeyRange { start, end: end.unwrap_or_else(|| rows.end.clone()) };
        if !keys.is_empty() {
            let versions = Snapshot::new(view.clone(), position).estimate(&keys)?;
            view.parts.layout.gaps.note(Gap { keys, position, versions });
        }
        Ok(())
    }
}

impl Cursor for Live {
    fn next(&mut self) -> Result<Option<VersionRef<'_>>> {
        self.advance(&mut { usize::MAX })?.map(Source::version).transpose()
    }

    fn skip_to(&mut self, key: &[u8]) -> Result<()> {
        self.crossing = None;
        self.rows.skip_to(key)
    }
}
