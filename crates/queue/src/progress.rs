//! How far a query has got, for other sessions to see.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use crate::Ticket;

/// Of a query's present run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// A row counts at each step that reads or makes it.
    pub rows: u64,
    /// How many times it has begun to go through rows that are cut into parts.
    pub passes: u64,
    /// Of the latest pass's parts.
    pub percent_done: Option<u64>,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// Whether these tell of rows that its role may not see.
    pub is_of_hidden_rows: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Meter {
    pub rows: AtomicU64,
    /// Of each resource.
    pub bytes: [AtomicU64; 2],
    /// It outlasts a reset.
    pub is_of_hidden_rows: AtomicBool,
    passes: AtomicU64,
    parts: AtomicU64,
    parts_done: AtomicU64,
    is_in_pass: AtomicBool,
}

impl Meter {
    pub fn read(&self) -> Progress {
        let [memory_bytes, disk_bytes] = self.bytes.each_ref().map(|it| it.load(Relaxed));
        let [rows, passes, parts, done] = self.counts().map(|it| it.load(Relaxed));
        let percent_done = (100 * done.min(parts)).checked_div(parts);
        // Last, since it is set before such a row is counted.
        let is_of_hidden_rows = self.is_of_hidden_rows.load(Relaxed);
        Progress { rows, passes, percent_done, memory_bytes, disk_bytes, is_of_hidden_rows }
    }

    pub fn reset(&self) {
        self.counts().into_iter().chain(&self.bytes).for_each(|it| it.store(0, Relaxed));
    }

    fn counts(&self) -> [&AtomicU64; 4] {
        [&self.rows, &self.passes, &self.parts, &self.parts_done]
    }
}

impl Ticket {
    /// Call before it meets a row that its role may not see.
    pub fn note_hidden_rows(&self) {
        self.meter.is_of_hidden_rows.store(true, Relaxed);
    }
}

/// One pass, until it is dropped.
pub struct Pass(Arc<Ticket>);

impl Pass {
    /// `None` within another, as for a subquery.
    pub fn begin(ticket: Arc<Ticket>, parts: usize) -> Option<Self> {
        let meter = &ticket.meter;
        if meter.is_in_pass.swap(true, Relaxed) {
            return None;
        }
        meter.passes.fetch_add(1, Relaxed);
        meter.parts_done.store(0, Relaxed);
        meter.parts.store(parts as u64, Relaxed);
        Some(Self(ticket))
    }

    pub fn end_part(&self) {
        self.0.meter.parts_done.fetch_add(1, Relaxed);
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.0.meter.is_in_pass.store(false, Relaxed);
    }
}
