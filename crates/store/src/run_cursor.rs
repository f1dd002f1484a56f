//! Walks a run's versions across its blocks and tables.

use std::sync::Arc;

use daybook_format::{DecodeError, Op, Position};

use crate::run::{Run, RunMeta, Span};
use crate::skipper::Skipper;
use crate::source::{Keyed, Source, Window};
use crate::table::{BlockPlace, BlockReader, Table, Visit};
use crate::{Result, VersionRef, keys};

/// A cursor that keeps going reads ever more blocks at once, up to this.
const MAX_READ_BYTES: usize = 32 << 10;

/// Stepping over this many versions costs about as much as finding a block by the index.
const STEPS_BEFORE_SEEK: usize = 128;

/// And over this many, as asking the index page that is at hand.
const STEPS_BEFORE_LOOKING: usize = 2;

pub struct RunCursor {
    run: Arc<Run>,
    /// Blocks with nothing in this window may be passed over.
    window: Window,
    /// Only for a window that starts after the origin.
    skipper: Option<Skipper>,
    table: usize,
    place: BlockPlace,
    reader: BlockReader,
    /// Unchecked bytes of the current table, from `ahead_start`.
    ahead: Vec<u8>,
    ahead_start: u32,
    /// Whether it has left the block that it sought. A short scan often needs the next one too.
    has_moved_on: bool,
}

impl RunCursor {
    /// Stands on the first version whose key is at least `start`, if that is below `end`.
    /// It does not heed the run's `from`.
    pub fn open(run: &Arc<Run>, start: &[u8], end: &[u8], window: Window) -> Result<Option<Self>> {
        let table = Self::first_table(run, start, window);
        let Some(table) = table.filter(|&it| run.tables[it].may_meet(start, end)) else {
            return Ok(None);
        };
        let place = run.tables[table].find_block(start, Position::ORIGIN)?;
        let (reader, ahead) = Default::default();
        let mut cursor = Self {
            run: run.clone(),
            window,
            skipper: (window.after > Position::ORIGIN).then(|| Skipper::new(end)),
            table,
            place,
            reader,
            ahead,
            ahead_start: 0,
            has_moved_on: false,
        };
        Ok((cursor.read_from(start, Visit::Sought)? && cursor.key() < end).then_some(cursor))
    }

    fn first_table(run: &Run, start: &[u8], window: Window) -> Option<usize> {
        let first = run.tables.partition_point(|table| *table.meta.last_key < *start);
        Self::next_table(run, first, window)
    }

    fn next_table(run: &Run, first: usize, window: Window) -> Option<usize> {
        let meets = |table: &Table| window.meets(table.meta.oldest, table.meta.newest);
        Some(first + run.tables[first..].iter().position(meets)?)
    }

    /// Stands on a table's first version, and holds no other table.
    pub fn over(table: Table) -> Result<Self> {
        let span = Span { first: table.meta.oldest, last: table.meta.newest };
        let run = Arc::new(Run::new(RunMeta::whole(span), vec![table]));
        let end = [&run.tables[0].meta.last_key[..], &[0]].concat();
        Self::open(&run, &[], &end, Window::ALL)?
            .ok_or_else(|| run.tables[0].stored.damaged("it is empty"))
    }

    /// The table that it stands in.
    pub fn table(&self) -> &Table {
        &self.run.tables[self.table]
    }

    /// See [`Table::tallied`].
    #[inline]
    pub fn tallied(&mut self) -> Result<VersionRef<'_>> {
        self.run.tables[self.table].tallied(&mut self.reader)
    }

    /// Whether its values are stored as a writer with this dictionary would code them.
    pub fn is_coded_with(&self, dictionary: Option<crate::FileId>) -> bool {
        !self.reader.is_format_1 && self.table().meta.dictionary.map(|file| file.id) == dictionary
    }

    #[inline]
    fn read<T>(
        &mut self,
        step: impl FnOnce(&mut BlockReader) -> Result<T, DecodeError>,
    ) -> Result<T> {
        step(&mut self.reader).map_err(|cause| self.run.tables[self.table].undecodable(cause))
    }

    /// Reads the block at `place`, and moves to the first key that is at least `start`.
    fn read_from(&mut self, start: &[u8], visit: Visit) -> Result<bool> {
        self.ahead.clear();
        self.has_moved_on = false;
        self.run.tables[self.table].read_block(self.place.extent(), visit, &mut self.reader)?;
        Ok(self.read(|reader| reader.seek(start))? || self.next_block()?)
    }

    fn next_block(&mut self) -> Result<bool> {
        let (meta, number) = (&self.run.tables[self.table].meta, self.place.number + 1);
        let mut next = Some((self.table, number));
        if number == meta.blocks {
            next = Self::next_table(&self.run, self.table + 1, self.window).map(|it| (it, 0));
        }
        if let Some((skipper, from)) = self.skipper.as_mut().zip(next) {
            next = skipper.next(&self.run, self.window, from)?;
        }
        let Some((table, block)) = next else { return Ok(false) };
        if (table, block) != (self.table, number) {
            (self.table, self.place) = (table, self.run.tables[table].block(block)?);
            self.ahead.clear();
        } else if number.is_multiple_of(meta.blocks_per_page) {
            self.place = self.run.tables[self.table].block(number)?;
        } else {
            (self.place.number, self.place.entry) = (number, self.place.entry + 1);
        }
        let (table, extent) = (&self.run.tables[self.table], self.place.extent());
        if !std::mem::replace(&mut self.has_moved_on, true) {
            table.read_block(extent, Visit::Sought, &mut self.reader)?;
            return self.read(BlockReader::step);
        }
        if self.ahead.is_empty()
            || extent.end as usize > self.ahead_start as usize + self.ahead.len()
        {
            let left = (self.place.page.end() - extent.start) as usize;
            let length = (2 * self.ahead.len()).min(MAX_READ_BYTES).clamp(extent.len(), left);
            self.ahead.resize(length, 0);
            self.ahead_start = extent.start;
            table.stored.read_at(extent.start.into(), &mut self.ahead)?;
        }
        let bytes = &self.ahead[(extent.start - self.ahead_start) as usize..][..extent.len()];
        table.open_block(extent, Visit::Passing, &mut self.reader, |buffer| {
            buffer.copy_from_slice(bytes);
            Ok(())
        })?;
        self.read(BlockReader::step)
    }

    fn seek(&mut self, start: &[u8], visit: Visit) -> Result<bool> {
        let Some(table) = Self::first_table(&self.run, start, self.window) else {
            return Ok(false);
        };
        (self.table, self.place) =
            (table, self.run.tables[table].find_block(start, Position::ORIGIN)?);
        self.read_from(start, visit)
    }

    /// Whether `key` is known to be past the next block.
    fn is_far(&self, key: &[u8]) -> bool {
        self.place.page.find(key, Position::ORIGIN) > self.place.entry + 1
    }

    /// Whether the current key goes on past this block.
    fn key_continues(&self) -> bool {
        self.reader.key_continues && self.reader.at_end()
    }
}

impl Keyed for RunCursor {
    #[inline]
    fn key(&self) -> &[u8] {
        &self.reader.key
    }
}

impl Source for RunCursor {
    #[inline]
    fn position(&self) -> Position {
        self.reader.position
    }

    #[inline]
    fn op(&self) -> Op {
        self.reader.op
    }

    #[inline]
    fn version(&mut self) -> Result<VersionRef<'_>> {
        self.run.tables[self.table].version(&mut self.reader)
    }

    #[inline]
    fn advance(&mut self) -> Result<bool> {
        Ok(self.read(BlockReader::step)? || self.next_block()?)
    }

    fn skip_key(&mut self) -> Result<bool> {
        self.read(|reader| reader.settle(Position::UNCOMMITTED))?;
        if !self.key_continues() {
            return self.advance();
        }
        self.seek(&[self.key(), &[0]].concat(), Visit::Skimmed)
    }

    fn skip_towards(&mut self, key: &[u8]) -> Result<bool> {
        for step in 0..STEPS_BEFORE_SEEK {
            if step == STEPS_BEFORE_LOOKING && self.is_far(key) {
                break;
            }
            if !self.advance()? {
                return Ok(false);
            }
            if self.key() >= key {
                return Ok(true);
            }
        }
        self.seek(key, Visit::Sought)
    }

    fn is_among_dead(&self, at: Position) -> bool {
        self.place.page.is_dead(self.place.entry, at)
    }

    fn skip_dead(&mut self, at: Position, limit: &[u8]) -> Result<bool> {
        if self.place.page.find(limit, Position::ORIGIN) == self.place.entry {
            return self.skip_key();
        }
        let end = self.table().end_of_dead(&self.place, at)?;
        self.seek(limit.min(&end), Visit::Sought)
    }

    fn settle(&mut self, at: Position) -> Result<()> {
        self.read(|reader| reader.settle(at))?;
        if !self.key_continues() {
            return Ok(());
        }
        let key = self.key().to_vec();
        let table = self.run.find_table(&key, keys::lead(&key), at).unwrap_or(self.table);
        let place = self.run.tables[table].find_block(&key, at)?;
        if (table, place.number) != (self.table, self.place.number) {
            (self.table, self.place) = (table, place);
            self.read_from(&key, Visit::Skimmed)?;
            self.read(|reader| reader.settle(at))?;
        }
        Ok(())
    }
}
