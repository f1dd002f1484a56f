//! Rules out, for one key or stem, nearly all the runs that do not have it.
//!
//! A lookup asks dozens of runs, and between lookups other work empties the processor's cache. So
//! what leads to each run's filter lies here in three flat arrays, and not behind its pointers.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use daybook_format::{KeyHash, KeyRange};
use daybook_memory::prefetch;

use crate::run::{Run, Span};
use crate::source::Window;
use crate::table::{Filter, Probe};
use crate::{Result, keys};

/// How many filters' lines are fetched together: about as many as a core can wait for at once.
const WAVE: usize = 16;

/// One key, or keys that share a stem.
#[derive(Clone, Copy)]
pub struct Sought {
    /// No key's [`keys::lead`] is below the first or above the second.
    pub leads: [u128; 2],
    /// Of the key, or of the stem.
    pub hash: KeyHash,
    pub is_stem: bool,
}

impl Sought {
    #[inline]
    pub fn key(key: &[u8]) -> Self {
        Self { leads: [keys::lead(key); 2], hash: KeyHash::of(key), is_stem: false }
    }

    /// `None` if filters can say nothing of the range.
    pub fn range(range: &KeyRange) -> Option<Self> {
        if let Some(key) = range.as_single() {
            return Some(Self::key(key));
        }
        keys::only_stem(range).map(|stem| Self {
            leads: [&range.start, &range.end].map(|key| keys::lead(key)),
            hash: KeyHash::of(stem),
            is_stem: true,
        })
    }
}

#[derive(Clone, Default)]
pub struct Directory {
    /// For each run, its span and its tables' places in the other two arrays.
    runs: Vec<(Span, Range<usize>)>,
    /// Each table's first key, as a [`keys::lead`].
    leads: Vec<u128>,
    /// Each table's filter, once it has been seen to be in memory.
    filters: Vec<OnceLock<Filter>>,
}

impl Directory {
    pub fn new(runs: &[Arc<Run>]) -> Self {
        let mut directory = Self::default();
        for run in runs {
            let start = directory.leads.len();
            for table in &run.tables {
                directory.leads.push(keys::lead(&table.meta.first_key));
                let filter = table.filter_in_memory().cloned();
                directory.filters.push(filter.map(OnceLock::from).unwrap_or_default());
            }
            directory.runs.push((run.meta.span, start..directory.leads.len()));
        }
        directory
    }

    /// Offers `search` the runs that may have what is sought, newest first, until it finds
    /// something. Takes the runs that it was made from.
    #[inline]
    pub fn search<T>(
        &self,
        runs: &[Arc<Run>],
        window: Window,
        Sought { leads: [least, lead], hash, is_stem }: Sought,
        mut search: impl FnMut(&Arc<Run>) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let probe = Probe::new(hash);
        let mut waiting = runs.iter().zip(&self.runs).rev().filter_map(|(run, (span, tables))| {
            let leads = window.meets(span.first, span.last).then(|| &self.leads[tables.clone()])?;
            let table = leads.partition_point(|&first| first <= lead).checked_sub(1)?;
            // Otherwise the table before may have some of the keys.
            let filter = (leads[table] < least).then(|| self.filter(run, table, tables.start));
            let filter = filter.flatten().filter(|filter| filter.has_stems || !is_stem);
            let line = filter.map(|filter| filter.line(hash));
            Some((run, line.inspect(|line| prefetch(*line))))
        });
        loop {
            let mut wave = [None; WAVE];
            wave.iter_mut().for_each(|place| *place = waiting.next());
            for place in wave {
                let Some((run, line)) = place else { return Ok(None) };
                if line.is_none_or(|line| line.may_have(&probe))
                    && let Some(found) = search(run)?
                {
                    return Ok(Some(found));
                }
            }
        }
    }

    /// That of one of a run's tables, the first of which has place `start`.
    #[inline]
    fn filter(&self, run: &Run, table: usize, start: usize) -> Option<&Filter> {
        let known = &self.filters[start + table];
        known.get().or_else(|| {
            let filter = run.tables[table].filter_in_memory()?;
            Some(known.get_or_init(|| filter.clone()))
        })
    }
}
