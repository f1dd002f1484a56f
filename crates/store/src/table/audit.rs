//! Checks all that lets a read skip part of a table against the versions that the table holds.
//!
//! It reaches each block by its number, so it relies on none of what it checks.

use daybook_format::{KeyHash, Position};
use daybook_memory::prefetch;

use super::filter::{Filter, LINES_PER_PAGE, Probe, STEM_BYTES};
use super::index::{DeadFrom, Fence};
use super::timeline::{Marks, blocks_in_group};
use super::{BlockPlace, BlockReader, Table, TableMeta, Visit};
use crate::Result;

pub struct TableAudit {
    filter: Filter,
    /// What the block in hand needs the filter to have. Its lines load while the block is read.
    hashes: Vec<KeyHash>,
    marks: Marks,
    next_block: u32,
    /// The last version so far, and whether its block said that its key goes on.
    last: Fence,
    key_continues: bool,
}

impl Table {
    fn require(&self, holds: bool, hint: &str) -> Result<()> {
        let problem = || self.stored.damaged(format_args!("its versions do not match its {hint}"));
        holds.then_some(()).ok_or_else(problem)
    }
}

impl TableAudit {
    pub fn new(table: &Table) -> Result<Self> {
        let (meta, root) = (&table.meta, table.root()?);
        let pages = meta.blocks.div_ceil(meta.blocks_per_page) as usize;
        table.require(root.pages.len() == pages && root.pages.is_well_made(), "index")?;
        let pages = (meta.filter_lines as usize).div_ceil(LINES_PER_PAGE);
        table.require(pages > 0 && root.filter_checksums.len() == pages, "filter")?;
        let filter = table.read_filter()?;
        let (hashes, marks, last) = Default::default();
        Ok(Self { filter, hashes, marks, next_block: 0, last, key_continues: false })
    }

    /// Checks about `bytes` more, and returns whether it is done. `next` follows `table` in its run.
    pub fn step(&mut self, table: &Table, next: Option<&TableMeta>, bytes: usize) -> Result<bool> {
        let (mut reader, mut read) = (BlockReader::default(), 0);
        while self.next_block < table.meta.blocks {
            if read >= bytes {
                return Ok(false);
            }
            let place = table.block(self.next_block)?;
            check_listing(table, &place)?;
            table.read_block(place.extent(), Visit::Passing, &mut reader)?;
            self.check_block(table, &place, &mut reader)?;
            read += place.extent().len();
            self.next_block += 1;
        }
        table.require(table.has_marks(std::mem::take(&mut self.marks))?, "timeline")?;
        let is_followed_rightly = next.map_or(!self.key_continues, |next| {
            self.is_passed_by(&Fence { key: next.first_key.clone(), position: next.first_fence })
        });
        let holds = self.last.key == table.meta.last_key && is_followed_rightly;
        table.require(holds, "range of keys").map(|()| true)
    }

    /// Whether a search for any version so far stops short of `fence`.
    fn is_passed_by(&self, fence: &Fence) -> bool {
        match self.key_continues {
            true => fence.key == self.last.key && fence.position > self.last.position,
            false => fence.key > self.last.key,
        }
    }

    fn check_block(
        &mut self,
        table: &Table,
        place: &BlockPlace,
        reader: &mut BlockReader,
    ) -> Result<()> {
        let (meta, fence) = (&table.meta, place.page.fence(place.entry));
        let step = |reader: &mut BlockReader, is_first| {
            reader.step_strictly(is_first).map_err(|cause| table.undecodable(cause))
        };
        table.require(step(reader, true)?, "index")?;
        let is_exact = (&fence.key, fence.position) == (&reader.key, reader.position);
        let is_before_key = fence.key <= reader.key && fence.position == Position::ORIGIN;
        table.require(is_exact || is_before_key && !self.key_continues, "index")?;
        if place.number == 0 {
            let holds = reader.key == meta.first_key
                && (&fence.key, fence.position) == (&meta.first_key, meta.first_fence);
            table.require(holds, "range of keys")?;
        } else {
            table.require(self.is_passed_by(&fence), "index")?;
        }

        let (mut dead_from, mut key_dead_from) = (DeadFrom::default(), DeadFrom::default());
        let group = place.number / blocks_in_group(meta.blocks_per_page);
        loop {
            if reader.key != self.last.key {
                self.note_key(&reader.key);
                self.last.key.clone_from(&reader.key);
                dead_from = dead_from.max(key_dead_from);
            }
            let is_in_range = (meta.oldest..=meta.newest).contains(&reader.position);
            table.require(is_in_range, "range of positions")?;
            self.marks.add(reader.position, group);
            self.last.position = reader.position;
            key_dead_from = DeadFrom::after(reader.op, reader.position);
            if !step(reader, false)? {
                break;
            }
        }
        let is_in_filter = |hash| self.filter.line(hash).may_have(&Probe::new(hash));
        table.require(self.hashes.drain(..).all(is_in_filter), "filter")?;
        self.key_continues = reader.key_continues;
        let least = if self.key_continues { DeadFrom::NEVER } else { dead_from.max(key_dead_from) };
        table.require(place.page.dead_from(place.entry) >= least, "marks of deleted keys")
    }

    /// Call it before `key` becomes the last.
    fn note_key(&mut self, key: &[u8]) {
        let is_new = |stem: &&[u8]| self.filter.has_stems && !self.last.key.starts_with(stem);
        for bytes in key.get(..STEM_BYTES).filter(is_new).into_iter().chain([key]) {
            let hash = KeyHash::of(bytes);
            prefetch(self.filter.line(hash));
            self.hashes.push(hash);
        }
    }
}

/// Checks what the root says of a block, and at its page's first block the page itself.
fn check_listing(table: &Table, place: &BlockPlace) -> Result<()> {
    let (meta, root) = (&table.meta, table.root()?);
    let page = (place.number / meta.blocks_per_page) as usize;
    if place.entry == 0 {
        let blocks = (meta.blocks - place.number).min(meta.blocks_per_page) as usize;
        let holds = place.page.len() == blocks
            && place.page.is_well_made()
            && root.pages.fence(page) == place.page.fence(0);
        table.require(holds, "index")?;
    }
    let holds = root.pages.dead_from(page) >= place.page.dead_from(place.entry);
    table.require(holds, "marks of deleted keys")
}

#[cfg(test)]
mod tests;
