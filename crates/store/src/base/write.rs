//! Making a base's pieces from a store.

use daybook_format::protocol::cut::{BaseIndex, base_leaves_out};
use daybook_format::{Hash, KeyRange, Op, Position, Tip};

use super::piece;
use crate::cursors::History;
use crate::source::Window;
use crate::stamps::{self, StampRef};
use crate::{Cursor, Reader, Result, Stamp, StoreError, VersionRef, View};

/// Only tests need other sizes than the default ones.
#[derive(Clone, Copy, Debug)]
pub struct BaseSizes {
    /// A piece ends with the version that brings it to this size. It is part of the format, since
    /// the base's hash depends on it.
    pub piece_bytes: usize,
    /// How many entries' labels are settled by one pass over the rows. Each takes a bit of memory.
    pub marked_entries: u64,
}

impl Default for BaseSizes {
    fn default() -> Self {
        Self { piece_bytes: 4 << 20, marked_entries: 1 << 30 }
    }
}

/// Gives the pieces in order, and then their index. It holds one piece, 128 MiB of marks at most,
/// and 32 bytes for each piece so far.
pub struct BaseWriter {
    view: View,
    sizes: BaseSizes,
    index: BaseIndex,
    /// `None` once they have all been given.
    rows: Option<History>,
    marks: Marks,
    stamped: Position,
}

/// Which entries of a stretch wrote a version that the base keeps.
struct Marks {
    after: Position,
    last: Position,
    bits: Vec<u64>,
}

impl Marks {
    fn new(after: Position, cut: Position, sizes: BaseSizes) -> Self {
        let last = after.plus(sizes.marked_entries).min(cut);
        Self { after, last, bits: vec![0; last.since(after).div_ceil(64) as usize] }
    }

    fn place(&self, position: Position) -> (usize, u64) {
        let offset = position.previous().since(self.after);
        ((offset / 64) as usize, 1 << (offset % 64))
    }

    fn set(&mut self, position: Position) {
        if self.after < position && position <= self.last {
            let (word, bit) = self.place(position);
            self.bits[word] |= bit;
        }
    }

    fn has(&self, position: Position) -> bool {
        let (word, bit) = self.place(position);
        self.bits[word] & bit != 0
    }
}

/// They are read as a history, which heeds hardly any of the hints that let a scan skip data.
fn rows_at(view: &View, cut: Position) -> Result<History> {
    History::with_start(view, &KeyRange::all(), Window { after: cut, through: cut })
}

impl BaseWriter {
    /// The base at the tip of `view`, which a replay of the log up to the cut gives.
    pub fn new(view: View, sizes: BaseSizes) -> Result<Self> {
        let tip = view.tip();
        Self::at(view, tip, sizes)
    }

    /// The base at an earlier `tip`, whose hash the caller has from the log. The horizon must not have
    /// passed it.
    pub fn at(view: View, tip: Tip, sizes: BaseSizes) -> Result<Self> {
        let cut = tip.position;
        assert!(cut > Position::ORIGIN, "a base stands for at least one entry");
        if view.parts.layout.base.is_some() {
            return Err(StoreError::Caching);
        }
        let time = view.at(cut)?.stamp(cut)?.time;
        Ok(Self {
            index: BaseIndex { tip, time, versions: 0, pieces: Vec::new() },
            rows: Some(rows_at(&view, cut)?),
            marks: Marks::new(Position::ORIGIN, cut, sizes),
            stamped: Position::ORIGIN,
            view,
            sizes,
        })
    }

    /// Do not call it again after an error.
    pub fn next_piece(&mut self) -> Result<Option<Vec<u8>>> {
        let (cut, mut piece) = (self.index.tip.position, Vec::new());
        while piece.len() < self.sizes.piece_bytes && self.stamped < cut {
            let Some(rows) = &mut self.rows else {
                self.put_stamps(&mut piece)?;
                continue;
            };
            match rows.next()? {
                Some(row) if base_leaves_out(row.key, row.position, cut) => {}
                Some(row) => {
                    piece::put(&mut piece, row);
                    self.marks.set(row.position);
                    self.index.versions += 1;
                }
                None => self.rows = None,
            }
        }
        self.index.pieces.extend((!piece.is_empty()).then(|| Hash::leaf(&piece)));
        Ok(Some(piece).filter(|it| !it.is_empty()))
    }

    /// Passes over any pieces that are left, and returns the index.
    pub fn finish(mut self) -> Result<BaseIndex> {
        while self.next_piece()?.is_some() {}
        Ok(self.index)
    }

    /// Adds the next pack. It is cut where the positions say, and not where this store's was.
    fn put_stamps(&mut self, piece: &mut Vec<u8>) -> Result<()> {
        let first = self.stamped.next();
        let last = stamps::pack_end(first).min(self.index.tip.position);
        let found = self.view.stamps(self.stamped).take(last.since(self.stamped) as usize);
        let mut kept = Vec::new();
        for (position, stamp) in found.collect::<Result<Vec<_>>>()? {
            if position > self.marks.last {
                self.mark_next_stretch()?;
            }
            let unlabelled = Stamp { time: stamp.time, ..Stamp::default() };
            kept.push(if self.marks.has(position) { stamp } else { unlabelled });
        }
        let value = &stamps::encode(kept.iter().map(|Stamp { time, actor, reason }| StampRef {
            time: *time,
            actor: actor.as_bytes(),
            reason: reason.as_bytes(),
        }));
        let key = &stamps::key(first);
        piece::put(piece, VersionRef { key, position: first, op: Op::Insert, value });
        (self.stamped, self.index.versions) = (last, self.index.versions + 1);
        Ok(())
    }

    fn mark_next_stretch(&mut self) -> Result<()> {
        let cut = self.index.tip.position;
        self.marks.bits = Vec::new();
        self.marks = Marks::new(self.marks.last, cut, self.sizes);
        let mut rows = rows_at(&self.view, cut)?;
        while let Some(row) = rows.next()? {
            if !base_leaves_out(row.key, row.position, cut) {
                self.marks.set(row.position);
            }
        }
        Ok(())
    }
}
