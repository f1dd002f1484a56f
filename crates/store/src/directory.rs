//! Rules out, for one key, nearly all the runs that do not have it.
//!
//! A lookup asks dozens of runs, and between lookups other work empties the processor's cache. So
//! what leads to each run's filter lies here in three flat arrays, and not behind its pointers.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use daybook_format::KeyHash;
use smallvec::SmallVec;

use crate::keys;
use crate::memory::prefetch;
use crate::run::{Run, Span};
use crate::source::Window;
use crate::table::{Filter, Line, Probe};

#[derive(Clone, Default)]
pub struct Directory {
    /// For each run, its span and its tables' places in the other two arrays.
    runs: Vec<(Span, Range<usize>)>,
    /// Each table's first key, as a [`keys::lead`].
    leads: Vec<u128>,
    /// Each table's filter, once it has been seen to be in memory.
    filters: Vec<OnceLock<Filter>>,
}

/// The runs that a key must be looked for in, whose filters' lines are on their way to the cache.
pub struct Suspects<'a>(SmallVec<[(&'a Arc<Run>, Option<&'a Line>); 64]>);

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

    /// Takes the runs that it was made from. `lead` and `hash` are the key's.
    #[inline]
    pub fn suspects<'a>(
        &'a self,
        runs: &'a [Arc<Run>],
        window: Window,
        lead: u128,
        hash: KeyHash,
        out: &mut Suspects<'a>,
    ) {
        for (run, (span, tables)) in runs.iter().zip(&self.runs).rev() {
            if !window.meets(span.first, span.last) {
                continue;
            }
            let leads = &self.leads[tables.clone()];
            let Some(table) = leads.partition_point(|&first| first <= lead).checked_sub(1) else {
                continue;
            };
            // With equal leads, only the whole key can choose the table.
            let known = (leads[table] != lead).then(|| &self.filters[tables.start + table]);
            let filter = known.and_then(|known| {
                known.get().or_else(|| {
                    let filter = run.tables[table].filter_in_memory()?;
                    Some(known.get_or_init(|| filter.clone()))
                })
            });
            out.0.push((
                run,
                filter.map(|filter| filter.line(hash)).inspect(|line| prefetch(*line)),
            ));
        }
    }
}

impl<'a> Suspects<'a> {
    #[inline]
    pub fn none() -> Self {
        Self(SmallVec::new())
    }

    /// Those that their line does not rule out, newest first.
    #[inline]
    pub fn remaining(&self, hash: KeyHash) -> impl Iterator<Item = &'a Arc<Run>> {
        let probe = Probe::new(hash);
        let stays = move |line: &Option<&Line>| line.is_none_or(|line| line.may_have(&probe));
        self.0.iter().filter(move |(_, line)| stays(line)).map(|&(run, _)| run)
    }
}
