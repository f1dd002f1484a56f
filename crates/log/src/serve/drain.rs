//! Seeing large entries through before a planned handover.
//!
//! In a new term a projection can propose only once it has applied its new link, and so every entry
//! before that. Under the old leader its writes pass a large entry that it is still fetching.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::protocol::LONGEST_DRAIN;
use daybook_format::{Position, Time};

use crate::ClientId;
use crate::core::Core;

/// A projection that has been silent for this long is not waited for.
const REPORT_LIFE: Duration = Duration::from_secs(1);
/// A proposal is held back for a second for each this many bytes. That is half of what its size adds
/// to its wait limit.
const BYTES_PER_HELD_SECOND: f64 = (4 << 20) as f64;

pub enum Draining {
    Finished,
    Waits,
    /// With the projections that still lack a large entry. If none does, a log replica lacks it.
    Overdue(Vec<ClientId>),
}

#[derive(Debug, Default)]
pub struct Drain {
    began: Option<Time>,
    /// The last entry that was large, or that made a run of smaller ones so before the drain began.
    last_large: Position,
    bytes_since: usize,
    /// What each projection has applied, and when it said so.
    applied: BTreeMap<ClientId, (Position, Time)>,
}

impl Drain {
    pub fn note_entry(&mut self, core: &Core, bytes: usize) {
        self.bytes_since += bytes;
        // Small writes go on during a drain, and must not keep moving its end.
        if is_large(core, if self.began.is_some() { bytes } else { self.bytes_since }) {
            (self.last_large, self.bytes_since) = (core.storage.last().position, 0);
        }
    }

    pub fn hear_applied(&mut self, now: Time, client: ClientId, position: Position) {
        self.applied.retain(|_, (_, heard)| now.since(*heard) < REPORT_LIFE);
        self.applied.insert(client, (position, now));
    }

    /// Whether to refuse a proposal of this size as busy.
    pub fn holds(&self, core: &Core, bytes: usize) -> bool {
        let longest = || Duration::from_secs_f64(bytes as f64 / BYTES_PER_HELD_SECOND);
        is_large(core, bytes) && self.began.is_some_and(|at| core.now.time.since(at) < longest())
    }

    /// Begins or goes on. `heir_holds` is the end of the heir's log.
    pub fn advance(&mut self, core: &Core, heir_holds: Position) -> Draining {
        let now = core.now.time;
        let began = *self.began.get_or_insert(now);
        let lagging = self.applied.iter().filter(|(_, (applied, heard))| {
            now.since(*heard) < REPORT_LIFE && *applied < self.last_large
        });
        let mut lagging = lagging.map(|(&client, _)| client).peekable();
        if lagging.peek().is_none() && heir_holds.min(core.storage.commit()) >= self.last_large {
            Draining::Finished
        } else if now.since(began) < LONGEST_DRAIN {
            Draining::Waits
        } else {
            Draining::Overdue(lagging.collect())
        }
    }

    pub fn end(&mut self) {
        self.began = None;
    }
}

fn is_large(core: &Core, bytes: usize) -> bool {
    bytes > 2 * core.config.sizes.message_bytes
}
