//! Shares a projection's cores, memory and disk among its reports.
//!
//! Each query has a [`Ticket`], and starts at once. Only if it turns out to be long does it become a
//! *report*, which needs three things:
//!
//! - A *seat*. There are few, so that each report has enough memory. Short reports have their own.
//! - *Room*: memory and disk, granted as it grows.
//! - *Turns* on the cores. A turn runs out by itself, so a report that is blocked keeps no core.
//!
//! Nothing deadlocks, because a report that must wait for a seat or for room first lets go of all
//! that it holds, and later runs again from its start. It loses its room only to an older report or
//! to a role that has less, so each ends. One that cannot run again waits where it is, but only
//! for those that can.
//!
//! Nothing leaks, because a query holds these only while it has a [`Run`].
//!
//! A report's thread may lose its core for long while it has the line's lock. So a thread that serves
//! clients waits for that lock only to show what a report waits for. Otherwise it leaves a note, or
//! asks again later.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod helpers;
mod line;
mod progress;
mod room;
mod run;
mod seats;
mod ticket;
mod trials;
mod turns;

use std::sync::atomic::{AtomicI64, AtomicU64};

use daybook_lock::Mutex;
use daybook_runtime::Instant;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

pub use helpers::Helpers;
use helpers::Lent;
pub use line::Wait;
use line::{Line, Note};
pub use progress::{Pass, Progress};
pub use room::Resource;
pub use run::Run;
pub use ticket::{Stop, Ticket};

/// What a projection has for its statements.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub cores: usize,
    pub memory_bytes: u64,
    /// What one statement may take of that. So may one role's reports together.
    pub role_memory_bytes: u64,
    pub disk_bytes: u64,
}

pub struct Queue {
    capacity: Capacity,
    line: Mutex<Line>,
    notes: UnboundedSender<Note>,
    lent: Mutex<Lent>,
    /// No report's thread takes this.
    last_stats: Mutex<Stats>,
    tickets_issued: AtomicU64,
    /// How many tickets are on trial. Two threads of one query may briefly take it below zero.
    trials: AtomicI64,
}

/// Figures for metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub seated: u64,
    /// For a seat or for room.
    pub waiting: u64,
    /// The memory and the disk that reports have been granted.
    pub granted_bytes: [u64; 2],
    /// Times that a report let go of what it held, to run again later.
    pub restarts: u64,
}

impl Queue {
    pub fn new(capacity: Capacity) -> Self {
        let (lent, last_stats, tickets_issued, trials) = Default::default();
        let (notes, unread) = unbounded_channel();
        Self {
            capacity,
            line: Mutex::new(Line::new(capacity, unread)),
            notes,
            lent,
            last_stats,
            tickets_issued,
            trials,
        }
    }

    /// What spill files could grow to as things stand. The store uses the same disk.
    pub fn set_disk_bytes(&self, bytes: u64) {
        self.leave(Note::DiskBytes(bytes));
    }

    /// While the line is locked it repeats its last answer, since the thread that serves metrics also
    /// has the links to the log.
    pub fn stats(&self) -> Stats {
        let mut last = self.last_stats.lock();
        *last = self.try_with_line(|line, _| line.stats()).unwrap_or(*last);
        *last
    }

    fn with_line<T>(&self, work: impl FnOnce(&mut Line, Instant) -> T) -> T {
        self.line.lock().amid_notes(work)
    }

    fn try_with_line<T>(&self, work: impl FnOnce(&mut Line, Instant) -> T) -> Option<T> {
        Some(self.line.try_lock()?.amid_notes(work))
    }

    /// It takes effect before anything else is asked of the line. Those who wait keep asking.
    fn leave(&self, note: Note) {
        self.notes.send(note).expect("the line has the other end");
        self.try_with_line(|_, _| ());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::time::Duration;

    use super::*;

    #[test]
    fn figures_come_while_a_report_stands_still_with_the_lock() {
        let capacity = Capacity { cores: 1, memory_bytes: 1, role_memory_bytes: 1, disk_bytes: 1 };
        let (queue, (done, figures)) = (&Queue::new(capacity), channel());
        let meanwhile = std::thread::scope(|scope| {
            let _held = queue.line.lock();
            scope.spawn(move || done.send(queue.stats()));
            figures.recv_timeout(Duration::from_secs(20))
        });
        assert_eq!(meanwhile, Ok(Stats::default()));
    }
}
