//! All the reports that run or wait. It has no clock or thread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use daybook_lock::Mutex;
use daybook_runtime::Instant;
use tokio::sync::Notify;

use crate::room::{Resource, Room};
use crate::seats::Length;
use crate::turns::{Service, Turn};
use crate::{Capacity, Stats};

/// A report that has waited this long for its client, or a thread, no longer fills its seat.
pub(crate) const AWAY_AFTER: Duration = Duration::from_millis(100);

/// However many wait, they make the line look at the time only this often.
const REVIEW_GAP: Duration = Duration::from_millis(5);

/// The lower, the older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Number(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Role(pub u32);

/// What the line and a report's threads tell each other without its lock.
#[derive(Debug, Default)]
pub(crate) struct Bell {
    /// Since when it has waited for its client.
    pub absent_since: Mutex<Option<Instant>>,
    pub changed: Notify,
    /// Its run must end, and none of its later rows count. Only the end of the run clears it.
    is_recalled: AtomicBool,
}

impl Bell {
    pub fn is_recalled(&self) -> bool {
        self.is_recalled.load(SeqCst)
    }

    pub fn recall(&self) {
        self.is_recalled.store(true, SeqCst);
        self.changed.notify_waiters();
    }
}

/// What stays the same for a query.
#[derive(Clone, Debug)]
pub(crate) struct Identity {
    pub number: Number,
    pub role: Role,
    pub can_restart: bool,
    pub bell: Arc<Bell>,
}

pub(crate) struct Report {
    pub id: Identity,
    pub seat: Option<Length>,
    /// The seat that it needs. It never goes back to a short one.
    pub length: Length,
    /// Whether it is waiting for that seat.
    pub is_in_line: bool,
    pub room: Room,
    pub turn: Turn,
    /// When it was given its seat, until it has a thread there.
    pub called_at: Option<Instant>,
    /// Since when the line has held it up, and how long it had before.
    held_since: Option<Instant>,
    held_before: Duration,
}

/// What a report is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Seat,
    Room(Resource),
    Cores,
    Client,
}

impl Report {
    pub fn is_away(&self, now: Instant) -> bool {
        let since = self.called_at.or(*self.id.bell.absent_since.lock());
        since.is_some_and(|since| now >= since + AWAY_AFTER)
    }

    pub fn wait(&self) -> Option<Wait> {
        match self.room.lacks {
            Some(resource) if self.is_in_line || self.seat.is_some() => Some(Wait::Room(resource)),
            _ if self.is_in_line || self.called_at.is_some() => Some(Wait::Seat),
            _ if self.seat.is_none() || self.id.bell.absent_since.lock().is_some() => {
                Some(Wait::Client)
            }
            _ => self.turn.is_wanted.then_some(Wait::Cores),
        }
    }

    pub fn time_held_up(&self, now: Instant) -> Duration {
        self.held_before + self.held_since.map_or(Duration::ZERO, |since| now - since)
    }
}

pub(crate) struct Line {
    pub capacity: Capacity,
    pub reports: BTreeMap<Number, Report>,
    pub service: Service,
    settled: Option<Instant>,
    restarts: u64,
}

impl Line {
    pub fn new(capacity: Capacity) -> Self {
        let (reports, service) = Default::default();
        Self { capacity, reports, service, settled: None, restarts: 0 }
    }

    /// Makes the query a report, if it is not one yet.
    pub fn report(&mut self, id: &Identity) -> &mut Report {
        self.reports.entry(id.number).or_insert_with(|| Report {
            id: id.clone(),
            seat: None,
            length: Length::Short,
            is_in_line: false,
            room: Room::default(),
            turn: Turn::default(),
            called_at: None,
            held_since: None,
            held_before: Duration::ZERO,
        })
    }

    pub fn known(&mut self, number: Number) -> &mut Report {
        self.reports.get_mut(&number).expect("it was found under the same lock")
    }

    /// Takes back all that a report holds, and says whether it had been recalled.
    pub fn end_run(&mut self, id: &Identity, now: Instant) -> bool {
        let report = self.report(id);
        (report.seat, report.is_in_line, report.called_at) = (None, false, None);
        report.room.release();
        report.turn.end(now);
        let was_recalled = id.bell.is_recalled.swap(false, SeqCst);
        self.restarts += u64::from(was_recalled);
        self.settle(now);
        was_recalled
    }

    /// Hands out what is free. Call after each change.
    pub fn settle(&mut self, now: Instant) {
        self.settled = Some(now);
        self.fill_seats(now);
        self.give_turns(now);
        for report in self.reports.values_mut() {
            report.held_before = report.time_held_up(now);
            report.held_since = report.wait().filter(|wait| *wait != Wait::Client).map(|_| now);
        }
    }

    /// Hands out what has become free with time.
    pub fn review(&mut self, now: Instant) {
        if self.settled.is_none_or(|last| now - last >= REVIEW_GAP) {
            self.settle(now);
        }
    }

    pub fn stats(&self) -> Stats {
        let count = |test: fn(&&Report) -> bool| self.reports.values().filter(test).count() as u64;
        let (seated, waiting) = (count(|it| it.seat.is_some()), count(|it| it.is_in_line));
        Stats { seated, waiting, restarts: self.restarts }
    }
}
