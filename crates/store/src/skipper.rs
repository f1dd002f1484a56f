//! Takes a cursor past the blocks that have no version in its window.

use crate::Result;
use crate::run::Run;
use crate::source::Window;
use crate::table::blocks_in_group;

pub struct Skipper {
    /// Of the cursor's range.
    end: Vec<u8>,
    /// A short range is quicker to read than a timeline.
    blocks_read: u32,
    /// A table's number, and what its timeline says.
    known: Option<(usize, Option<Vec<u32>>)>,
}

impl Skipper {
    pub fn new(end: &[u8]) -> Self {
        Self { end: end.to_vec(), blocks_read: 0, known: None }
    }

    /// The numbers of the next table and block to read, from these on. `None` ends the range.
    pub fn next(
        &mut self,
        run: &Run,
        window: Window,
        (first, mut block): (usize, u32),
    ) -> Result<Option<(usize, u32)>> {
        self.blocks_read = self.blocks_read.saturating_add(1);
        let tables = run.tables[first..].iter().take_while(|it| it.meta.first_key < self.end);
        for (table, number) in tables.zip(first..) {
            let (from, size) =
                (std::mem::take(&mut block), blocks_in_group(table.meta.blocks_per_page));
            if self.blocks_read < size {
                return Ok(Some((number, from)));
            }
            if !window.meets(table.meta.oldest, table.meta.newest) {
                continue;
            }
            let (_, groups) = match &mut self.known {
                Some(known) if known.0 == number => known,
                known => known.insert((number, table.groups_written(window)?)),
            };
            let Some(groups) = groups else { return Ok(Some((number, from))) };
            if let Some(group) = groups.get(groups.partition_point(|&it| it < from / size)) {
                return Ok(Some((number, from.max(group * size))));
            }
        }
        Ok(None)
    }
}
