//! A table's *timeline*: which of its blocks each position wrote to.
//!
//! A large run has many positions in every block, so a range of positions for each would rule out
//! nothing. With this, a short window costs what was written in it.

use daybook_format::Position;
use serde::{Deserialize, Serialize};

use super::Table;
use crate::Result;
use crate::folder::Extent;
use crate::source::Window;

/// Blocks are told apart in groups, of which an index page has this many.
const GROUPS_IN_PAGE: u32 = 4;
/// A mark is a position and then a group, in this many bits.
const GROUP_BITS: u32 = 20;
/// A page of marks is about as large as an index page.
const MARKS_FOR_BLOCK_IN_PAGE: usize = 16;
/// A window with more pages of marks has written to nearly every group.
const MOST_PAGES_READ: usize = 16;

pub fn blocks_in_group(blocks_per_page: u32) -> u32 {
    blocks_per_page.div_ceil(GROUPS_IN_PAGE)
}

/// Each page's first number, and where the steps to its later ones are.
#[derive(Serialize, Deserialize)]
struct Directory(Vec<(u64, Extent)>);

#[derive(Default)]
pub struct Marks(Vec<u64>);

impl Marks {
    #[inline]
    pub fn add(&mut self, position: Position, group: u32) {
        let mark = position.get() << GROUP_BITS | u64::from(group);
        if self.0.last() != Some(&mark) {
            self.0.push(mark);
        }
    }

    /// In memory, where a writer and an audit hold all of a table's. The file has a quarter or less.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }

    /// Whether a mark has room for every position and group of such a table.
    pub fn can_hold(newest: Position, groups: u32) -> bool {
        groups <= 1 << GROUP_BITS && newest.get().leading_zeros() >= GROUP_BITS
    }

    /// Each as `position * groups + group`, rising.
    fn numbers(mut self, groups: u32) -> Vec<u64> {
        self.0.sort_unstable();
        self.0.dedup();
        let number = |mark| (mark >> GROUP_BITS) * u64::from(groups) + mark % (1 << GROUP_BITS);
        self.0.into_iter().map(number).collect()
    }

    /// Appends the pages and then the directory, and returns where that is.
    pub fn write(
        self,
        (groups, blocks_per_page): (u32, usize),
        mut append: impl FnMut(&[u8]) -> Result<Extent>,
    ) -> Result<Extent> {
        let mut directory = Directory(Vec::new());
        for page in self.numbers(groups).chunks(MARKS_FOR_BLOCK_IN_PAGE * blocks_per_page) {
            let steps = Vec::from_iter(page.windows(2).map(|pair| pair[1] - pair[0]));
            directory.0.push((page[0], append(&encode(&steps))?));
        }
        append(&encode(&directory))
    }
}

/// Keys that were written in order give equal steps, which compress to nearly nothing.
fn encode(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("numbers can be encoded");
    zstd::bulk::compress(&plain, 1).expect("any bytes can be compressed")
}

impl Table {
    fn groups(&self) -> u32 {
        self.meta.blocks.div_ceil(blocks_in_group(self.meta.blocks_per_page))
    }

    fn read_decoded<T: for<'a> Deserialize<'a>>(&self, extent: Extent) -> Result<T> {
        let plain = zstd::decode_all(&*self.stored.read(extent)?);
        let plain = plain.map_err(|cause| self.stored.damaged(cause))?;
        postcard::from_bytes(&plain).map_err(|cause| self.stored.damaged(cause))
    }

    fn directory(&self) -> Result<Option<Directory>> {
        self.root()?.timeline.map(|extent| self.read_decoded(extent)).transpose()
    }

    fn numbers_in(&self, pages: &[(u64, Extent)]) -> Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for &(mut number, extent) in pages {
            numbers.push(number);
            for step in self.read_decoded::<Vec<u64>>(extent)? {
                number = number.wrapping_add(step);
                numbers.push(number);
            }
        }
        Ok(numbers)
    }

    /// The groups that may have a version in `window`, rising. `None` if any may.
    pub fn groups_written(&self, window: Window) -> Result<Option<Vec<u32>>> {
        if window.after < self.meta.oldest && self.meta.newest <= window.through {
            return Ok(None);
        }
        let Some(Directory(pages)) = self.directory()? else { return Ok(None) };
        let groups = u64::from(self.groups());
        let [first, last] = [window.after.next(), window.through].map(Position::get);
        let start = pages.partition_point(|page| page.0 / groups < first).saturating_sub(1);
        let count = pages[start..].partition_point(|page| page.0 / groups <= last);
        if count > MOST_PAGES_READ {
            return Ok(None);
        }
        let numbers = self.numbers_in(&pages[start..][..count])?.into_iter();
        let within = numbers.filter(|number| (first..=last).contains(&(number / groups)));
        let mut found = Vec::from_iter(within.map(|number| (number % groups) as u32));
        found.sort_unstable();
        Ok(Some(found))
    }

    /// Whether its timeline, if it has one, has just these marks.
    pub(super) fn has_marks(&self, marks: Marks) -> Result<bool> {
        let Some(Directory(pages)) = self.directory()? else { return Ok(true) };
        Ok(self.numbers_in(&pages)? == marks.numbers(self.groups()))
    }
}
