//! Runs: all stored versions of a range of positions, as tables in key order.

use daybook_format::{KeyHash, KeyRange, Position};
use serde::{Deserialize, Serialize};

use crate::table::Table;
use crate::tally::Tally;
use crate::{Result, keys};

/// The positions from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub first: Position,
    pub last: Position,
}

impl Span {
    pub fn contains(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }
}

/// What an unfinished merge needs to go on, after a restart too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Merging {
    pub horizon: Position,
    /// Of all the inputs when the merge began, corrected for each value that has been coded again.
    /// At its end, this is the output plus `dropped`. A repair of one of its tables leaves it empty,
    /// and it is counted again when the merge resumes.
    pub inputs: Tally,
    pub dropped: Tally,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunMeta {
    pub span: Span,
    /// Keys below this have moved to an unfinished merge's output, and must not be read here.
    pub from: Vec<u8>,
    /// Set in such an output, which holds exactly the keys below its inputs' `from`.
    pub merging: Option<Merging>,
}

impl RunMeta {
    pub fn whole(span: Span) -> Self {
        Self { span, from: Vec::new(), merging: None }
    }
}

#[derive(Clone)]
pub struct Run {
    pub meta: RunMeta,
    pub tables: Vec<Table>,
    pub tally: Tally,
    pub supersedes: u64,
    /// Each table's first key, as a [`keys::lead`].
    leads: Vec<u128>,
}

impl Run {
    pub fn new(meta: RunMeta, tables: Vec<Table>) -> Self {
        let tally = tables.iter().map(|table| table.meta.tally).sum();
        let supersedes = tables.iter().map(|table| table.meta.supersedes).sum();
        let leads = tables.iter().map(|table| keys::lead(&table.meta.first_key)).collect();
        Self { meta, tables, tally, supersedes, leads }
    }

    /// Some of its tables, as a run.
    pub fn part(&self, tables: std::ops::Range<usize>) -> Self {
        Self::new(self.meta.clone(), self.tables[tables].to_vec())
    }

    /// Widens a range of its tables, until they share no key with the others.
    pub fn with_whole_keys(&self, tables: std::ops::Range<usize>) -> std::ops::Range<usize> {
        let starts_key = |&number: &usize| self.tables[number].meta.first_fence == Position::ORIGIN;
        let count = self.tables.len();
        (0..=tables.start).rfind(starts_key).unwrap_or(0)
            ..(tables.end..count).find(starts_key).unwrap_or(count)
    }

    /// The last table that starts at or before the key and position. `lead` is the key's.
    #[inline]
    pub fn find_table(&self, key: &[u8], lead: u128, at: Position) -> Option<usize> {
        let mut count = self.leads.partition_point(|&first| first <= lead);
        if count > 0 && self.leads[count - 1] == lead {
            let starts_before =
                |table: &Table| (&*table.meta.first_key, table.meta.first_fence) <= (key, at);
            count = self.tables[..count].partition_point(starts_before);
        }
        count.checked_sub(1)
    }

    /// The only table that can hold the key's last version up to `at`.
    #[inline]
    pub fn table_for(&self, key: &[u8], lead: u128, at: Position) -> Option<&Table> {
        if !self.meta.from.is_empty() && *key < *self.meta.from {
            return None;
        }
        self.find_table(key, lead, at).map(|index| &self.tables[index])
    }

    /// False only if it has no key in `range`, whose keys all have the stem with this hash.
    pub fn may_have_stem(&self, range: &KeyRange, hash: KeyHash) -> Result<bool> {
        let first = self.tables.partition_point(|table| table.meta.last_key < range.start);
        let mut tables = self.tables[first..].iter().take_while(|it| it.meta.first_key < range.end);
        tables.try_fold(false, |found, table| Ok(found || table.may_have_stem(hash)?))
    }

    /// The tables that meet `range`, each with the numbers of the blocks that do.
    fn blocks_in(&self, range: &KeyRange) -> Result<Vec<(&Table, std::ops::RangeInclusive<u32>)>> {
        let start = range.start.as_slice().max(&self.meta.from);
        let mut found = Vec::new();
        let first = self.tables.partition_point(|table| *table.meta.last_key < *start);
        for table in self.tables[first..].iter().take_while(|it| it.meta.first_key < range.end) {
            let meta = &table.meta;
            if *start < *range.end {
                let block = |key| table.find_block(key, Position::ORIGIN).map(|place| place.number);
                let first = if *start <= *meta.first_key { 0 } else { block(start)? };
                let last =
                    if meta.last_key < range.end { meta.blocks - 1 } else { block(&range.end)? };
                found.push((table, first..=last));
            }
        }
        Ok(found)
    }

    /// Raises the start of `range` until this run has about `versions` in it, or the rest of a block.
    pub fn keep_last(&self, range: &mut KeyRange, versions: u64) -> Result<()> {
        let count = self.tables.partition_point(|table| table.meta.first_key < range.end);
        let table = self.tables[..count].last().filter(|it| it.may_meet(&range.start, &range.end));
        let Some(table) = table else { return Ok(()) };
        let start = table.start_of_last(&range.end, versions)?;
        if start > range.start {
            range.start = start;
        }
        Ok(())
    }

    pub fn estimate(&self, range: &KeyRange) -> Result<u64> {
        let versions = |(table, blocks): &(&Table, std::ops::RangeInclusive<u32>)| {
            // On average half of each end block is outside the range.
            let whole = u64::from(blocks.end() - blocks.start());
            (whole * table.meta.tally.versions / u64::from(table.meta.blocks)).max(1)
        };
        Ok(self.blocks_in(range)?.iter().map(versions).sum())
    }

    /// Adds about `count` evenly spaced keys in `range`, each with the versions that it stands for.
    pub fn sample(
        &self,
        range: &KeyRange,
        count: usize,
        out: &mut Vec<(Vec<u8>, u64)>,
    ) -> Result<()> {
        let tables = self.blocks_in(range)?;
        let total: usize = tables.iter().map(|(_, blocks)| blocks.clone().count()).sum();
        let stride = total.div_ceil(count).max(1);
        let mut skip = stride / 2;
        for (table, blocks) in tables {
            let length = blocks.clone().count();
            for number in blocks.skip(skip).step_by(stride) {
                let place = table.block(number)?;
                let versions =
                    stride as u64 * table.meta.tally.versions / u64::from(table.meta.blocks);
                out.push((place.page.fence_key(place.entry), versions));
            }
            skip = (skip + stride - length % stride) % stride;
        }
        Ok(())
    }
}
