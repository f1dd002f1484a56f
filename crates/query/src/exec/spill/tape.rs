//! A list of packed items that only grows, and can be read in any order.

use std::collections::VecDeque;

use daybook_value::Result;

use super::{Spill, block_bytes};
use crate::Env;
use crate::exec::packing::Packed;
use crate::scratch::Block;

/// The first pages stay in memory. Later ones go to the file of the [`Spill`] that every call is
/// given, and those that were last read are kept too. Each kind takes about `room_bytes`.
pub(in crate::exec) struct Tape {
    room_bytes: usize,
    page_bytes: usize,
    kept: Vec<Page>,
    kept_bytes: usize,
    /// Each with the number of its first item.
    written: Vec<(usize, Block)>,
    /// The last used is first.
    cached: VecDeque<Page>,
    last: Page,
}

/// On disk it is its items, where each starts, and their number.
#[derive(Default)]
struct Page {
    first: usize,
    bytes: Vec<u8>,
    starts: Vec<u32>,
}

impl Page {
    fn end(&self) -> usize {
        self.first + self.starts.len()
    }

    fn size(&self) -> usize {
        self.bytes.len() + size_of_val(self.starts.as_slice())
    }

    fn write(mut self, spill: &Spill) -> Result<Block> {
        let count = self.starts.len() as u32;
        self.bytes.extend(self.starts.iter().chain([&count]).flat_map(|it| it.to_le_bytes()));
        spill.file()?.append(&mut self.bytes)
    }

    fn read(first: usize, block: Block, spill: &Spill) -> Result<Self> {
        let mut bytes = Vec::new();
        spill.file()?.read(block, &mut bytes)?;
        let (rest, count) = bytes.split_last_chunk().expect("a page ends with its count");
        let (starts, _) = rest[rest.len() - 4 * u32::from_le_bytes(*count) as usize..].as_chunks();
        let starts = starts.iter().copied().map(u32::from_le_bytes).collect();
        Ok(Self { first, bytes, starts })
    }
}

impl Tape {
    pub fn new(room_bytes: usize, env: &Env) -> Self {
        let (kept, kept_bytes, written, cached, last) = Default::default();
        Self { room_bytes, page_bytes: block_bytes(env), kept, kept_bytes, written, cached, last }
    }

    pub fn len(&self) -> usize {
        self.last.end()
    }

    pub fn clear(&mut self) {
        self.kept.clear();
        self.written.clear();
        self.cached.clear();
        self.last.bytes.clear();
        self.last.starts.clear();
        (self.kept_bytes, self.last.first) = (0, 0);
    }

    #[inline]
    pub fn push(&mut self, spill: &Spill, put: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        self.last.starts.push(self.last.bytes.len() as u32);
        put(&mut self.last.bytes);
        if self.last.size() < self.page_bytes { Ok(()) } else { self.turn_page(spill) }
    }

    fn turn_page(&mut self, spill: &Spill) -> Result<()> {
        let next = Page { first: self.len(), ..Page::default() };
        let mut page = std::mem::replace(&mut self.last, next);
        if self.written.is_empty() && self.kept_bytes + page.size() <= self.room_bytes {
            page.bytes.shrink_to_fit();
            self.kept_bytes += page.size();
            self.kept.push(page);
        } else {
            self.written.push((page.first, page.write(spill)?));
        }
        Ok(())
    }

    #[inline]
    pub fn get(&mut self, index: usize, spill: &Spill) -> Result<Packed<'_>> {
        let page = if index >= self.last.first {
            &self.last
        } else if self.written.first().is_none_or(|(first, _)| index < *first) {
            &self.kept[self.kept.partition_point(|page| page.end() <= index)]
        } else {
            self.bring(index, spill)?;
            &self.cached[0]
        };
        Ok(Packed::whole(&page.bytes[page.starts[index - page.first] as usize..]))
    }

    /// Puts a written item's page first in the cache.
    fn bring(&mut self, index: usize, spill: &Spill) -> Result<()> {
        /// A search of a window's frame comes back to some dozens of pages.
        const MOST_CACHED: usize = 96;
        let page = match self.cached.iter().position(|it| (it.first..it.end()).contains(&index)) {
            Some(0) => return Ok(()),
            Some(place) => self.cached.remove(place).expect("it was just found"),
            None => {
                let after = self.written.partition_point(|(first, _)| *first <= index);
                let (first, block) = self.written[after - 1];
                let mut bytes = 0;
                let fits = |page: &&Page| {
                    bytes += page.size();
                    bytes <= self.room_bytes
                };
                let staying = self.cached.iter().take_while(fits).count();
                self.cached.truncate(staying.clamp(1, MOST_CACHED));
                Page::read(first, block, spill)?
            }
        };
        self.cached.push_front(page);
        Ok(())
    }
}
